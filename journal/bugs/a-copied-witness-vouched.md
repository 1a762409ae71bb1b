# A copied witness vouched for an old disk

**Found by** a tester, in three ways.

**How it showed.** One replica of three went back with its lasting witness, voted, and a saved job was gone. The witness was a copy from the last minute that `cp -a` wrote over it, or a `tar` of any age where files have no birth time, or was on the data's disk, which the chart allowed.

**Cause.** The witness knew itself only by its inode and birth time.

**Fix.** Each record also has the latest that the file's change time can be, which no tool can set, and a digest of what sysfs calls its disks and its machine. A witness with no birth time, or on the data's disk, even through another partition or a volume, counts as none: the replica keeps one in memory, and the status names it. `--witness-shares-device` now only lets the replica start.

The bound comes from the file's own last change time and the monotonic clock, so a file server's clock does no harm. Keeping such a witness on its disk, tied to the boot, was rejected: a volume can be reverted with no reboot.

**Tests.** `a_copy_from_the_last_minute_that_is_written_over_a_lasting_witness_vouches_for_nothing`, `a_lasting_witness_in_an_image_of_its_disk_vouches_for_nothing`, those of `devices`, and `witness_on_the_datas_disk`.

**Cost.** One `fstat` for each write. A `chown` or a rename of the file makes the next start like a reboot without a witness, as can a power cut that keeps the inode's newer time and loses the write. Compose on one disk has no lasting witness.

**What is left.** A revert in place, where nothing outside the image differs. The last record that 0.4.0 wrote is believed as it was then. A witness that does not last is not checked for copies, so it belongs in memory.

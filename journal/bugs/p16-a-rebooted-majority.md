# P16: a majority on intact disks does not serve after a reboot, while a replica is missing

## How it showed

Of five, two are down and a third is rebooted; or one is down and two are rebooted. Writes are refused until the missing ones return. The brief asks for service within 5 s.

## Cause, and why there is no fix while old disks are survived

A reboot erases the witness, so a rebooted replica has only its disk, and an old copy of that is a disk that it really once had.

- **Two down, one rebooted.** `c`, `d` and `e` commit X; `d` and `e` go down; `c` reboots on a copy from before X. For `a`, `b` and `c`, every byte is as in a run with no X and an intact `c`.
- **One down, two rebooted.** `c`, `d` and `e` commit X; `e` goes down; `c` and `d` reboot on copies from before X. That is two lost disks, which five must survive. For `a` to `d`, every byte is as in a run with no X and intact disks.

In each pair, serving loses X in one run, and refusing is late in the other. Gavel refuses. `--trust-disk` chooses the other way: it keeps all five of the brief's promises under crashes, pauses and partitions, and gives up surviving
a disk that was set back across a reboot.

## Fix, for those with a second device

`--lasting-witness` syncs the witness before each acknowledgement, and leaves the machine's boot out of its checksum. A reboot is then a restart, for which the argument is unchanged: a disk that reaches the mark has all that was acknowledged.
A torn mark fails its checksum, and counts as none.

One danger is new. A witness that was set aside for a while keeps an old mark, through which every later copy of the disk passes, and no reboot clears it any more. So a witness is not believed if the log shows a later start with another generation.
A copy from before that start does not show it, but has a generation that the others know to be old, as in [L1](l1-a-directory-that-was-left.md).

## Cost

One more sync in each write, for those who choose it; that was not measured. It is only as good as the promise that the two devices are never restored together.

## Test

`rebooted_majority_never_serves`, in `regressions/`, is expected to fail. `lasting_witness_outlives_a_reboot` gives the replica a new boot id, once on its own disk and once on an old copy.
No test cuts the power of the witness's device, though one shows that it is synced, and the simulator has no lasting witness. `a_lasting_witness_is_not_believed_once_a_run_has_done_without_it` covers the new danger.

## Attack

Both pairs of runs were read, and hold.

## Attack on the lasting witness

The witness was put on a loop device with ext4, whose power was cut by going on with a copy of its image, under a new boot id. A file that was not synced was lost each time.
Twelve cuts under load each left a bare majority serving within 5 s. After twelve more, a copy of the disk that lacked one saved job was found out each time, and counted for nothing, even after a further cut.
Nor did an old copy count after the flag had been turned off, the power cut, and the flag turned on again. A witness on the data's file system is refused.

Nothing tested that the mark is synced: `a_mark_is_synced_only_if_the_witness_is_lasting_and_a_failure_is_reported` fails if it is not. The test of a witness that was set aside fails without its rule.

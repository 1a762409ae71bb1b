# A torn persist record cost a rebuild

**Found by** a model reviewing the log.

**How it showed.** In a reused file, a persist record that was part old and part new made the disk stale.

**Cause.** With no record, nothing told the file's old frames from damaged new ones.

**Fix.** A torn record keeps one half, its checksum or its body. A start tries each record that would cover exactly the intact frames, and takes one that shares such a half. The format is unchanged.
A record that is garbled in any other way matches none, and is damage as before.

**Not chosen.** Taking a header of zeros for the end would let a hole hide acknowledged writes. A second copy of the record needs a format that 0.2.0 cannot read.

**What is left.** A sector that is written from its end backwards can leave neither half whole. One that cannot be read at all takes the preamble with it. Both are still damage.

**Tests.** `a_persist_record_that_is_torn_within_its_sector_does_not_make_the_disk_stale`, `a_persist_record_that_is_itself_torn_costs_nothing_in_a_reused_file` and `a_rotten_persist_record_is_not_mended_to_fit_damaged_frames`.

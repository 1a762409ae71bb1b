# A snapshot that did not decode passed for damage

**Found by** a model reviewing rolling upgrades, with mismatched builds. A model testing storage repeated it.

**How it showed.** Every replica said that its snapshot failed its checksum, and set all its data aside. The cluster then served nothing.

**Cause.** `frame::take` gives nothing both for a wrong checksum and for bytes that do not decode. In the log, such a write was cut as torn or damaged.

**Fix.** Where the snapshot, the file of generations, a segment's preamble or a write does not decode, the checksum is looked at again. If that passes, the start is refused, and no file is changed.

**Tests.** `a_file_that_is_intact_and_does_not_decode_stops_the_start_and_loses_nothing`, and `a_write_or_a_preamble_that_is_intact_and_does_not_decode_is_neither_torn_nor_damaged`.
The fuzzer `a_mutated_segment_with_good_checksums`, which looks for panics, now accepts that refusal too.

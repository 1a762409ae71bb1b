# Tests that changed between a0f2cf02 and 89804475

By a model that wrote none of these changes, from the diffs. Its own are in [another review](looser-tests-made-strict-again.md). Tests that were only added are left out.

| test | verdict |
| --- | --- |
| `reads_takes_and_listings_on_a_stream_have_small_bounds_of_their_own` | As strict. It demands one exact code, which is now the documented `invalid`, and the same bound |
| conformance, `test_full_replicas.py` | Stricter. Its own client no longer skips the limit on streams, and each test must see newcomers let in again |
| five cases and `every_disk_is_nearly_full`, which fill a disk at one stroke | As strict in what they demand, with the same room left. They no longer race a disk that fills while a snapshot is being saved, which they met only by chance |
| a planted bug, "delayed jobs that start before the reopening" | It follows code that moved |
| `slow_reads_everywhere_pass_the_leadership_round`, stopping a leader on slow disks, a timeout just after a machine vanishes | Stricter: only the marks went |
| `second_restore_forgets_a_missing_shard`; `seeds_that_once_failed` | The same checks; two more seeds |
| fixtures, `test_formats.py` | Stricter. Format 5 keeps every check, and format 6 has them too |
| `the_leadership_comes_to_rest_if_every_disk_reads_slowly`, `slow_reads_are_forgotten…` | **Looser than their first form, of the same day.** They follow a changed design: a fourth leader need no longer wait 64 s, and slow reads are remembered for two minutes. That cost is [recorded](../bugs/slow-reads-passed-the-leadership-round.md) |
| `nor_does_it_after_thousands_of_puts_of_another_schedule` | **Eased, and put back.** The other puts had moved to before the deletion. They now come both before and after |
| late losses' order; an HTTP timeout at a call about a newer neighbour | Their fixes were undone, in whole and in part, so each is marked again and is a known issue. A test that came with the first fix went with it |

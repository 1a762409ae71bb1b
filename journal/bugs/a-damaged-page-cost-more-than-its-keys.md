# A damaged page cost more than its own keys

**Found by** a model testing storage, and by reading the documents' own limits.

**How it showed.**
1. One flipped bit and a restart had 2,454 of 3,000 finished keys refused, for good in a group of one.
2. A page with no good copy stopped every backup, and would have stopped every rebuild.
3. A damaged page that the others had expired stopped the replica. So did a damaged snapshot that it was asked to send.

**Cause.** The index of the newest million keys was only in memory, so a start could not tell which keys a damaged page had held. A copy had no way to say that a page is missing.
And a replica gave up its directory where a new snapshot would have done.

**Fix.**
1. Each snapshot first writes an *interim run*: an ordinary index file for the pages since the last. Only a start reads it. 0.2.0 reads it too.
2. Once every peer has been asked in vain, a copy carries a *stand-in* for the page. It reads as damaged, so it can still be repaired, and it lists its keys' hashes, so the index can be built past it.
   Such a backup never replaces a file, and the command still exits with 1.
3. The replica takes a snapshot. Repairs also ask the peer that last helped first, so a frozen one delays only the first.

**Not chosen.** The finder suggested indexing around the damaged block. Any key that is found nowhere else may then be in it, so every new untimed key would stay refused for good.
Closing the table at each snapshot would have needed no second kind of file, but would have made more runs to probe and merge.

**Cost.** At each snapshot, a scan of each archive's table, during which its writer waits, and one small file for each.

**What is left.** A page is still in the way of its neighbours if its index file is lost too, or if it is met at the first start after 0.2.0. Nothing writes off [a page of shelved jobs](../../docs/known-issues/page-with-no-good-copy.md).

**Tests.** In `regressions/`: `damaged_page_refuses_other_pages_keys`, `damaged_page_stops_backups`, `expired_damaged_page_stops_a_replica` and `damaged_snapshot_stops_its_sender`.
In the archive: `damaged_pages_cost_no_more_keys_after_a_start_than_before` and `a_copy_with_stand_ins_refuses_the_same_keys_until_it_is_repaired`.

**The first start after 0.2.0** was later tried on real processes, and is a [known issue](../../docs/known-issues/page-with-no-good-copy.md). It cannot be mended in full: nothing on that disk says which keys the page held, so no key that is missing elsewhere can be called new.
Serving the keys of later pages would be sound, but not those of earlier ones, which the page may have superseded. That was not built.

# A standby lost its group, left pages rotten, and stopped exporting

**Found by** two testers.

| how it showed | cause | fix |
| --- | --- | --- |
| with its source replaced last, it asked three removed replicas for ever | it read the members only after a failure | it reads them each second |
| of two rotten pages, one stayed for an hour | any mend barred the next for an hour | the hour holds only for the damage that a finished mend has left |
| one read-only chain stopped all exports | a failure to delete ended the export | it is logged, and the other chains are still deleted |

**Tests.** `standby_follows_a_replaced_group` and `it_mends_each_page_that_rots`.

**Cost.** One request for the status each second.

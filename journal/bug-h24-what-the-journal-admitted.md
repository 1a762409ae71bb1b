# H24: what the journal admitted

Earlier reviews left these under "found and not fixed", most of them from reading alone. Two are now fixed. The rest are open, and no fix was tried for them.

## Fixed

- **Prepares out of order after a write-off.** They are no longer renumbered: see [W2](bug-w2-commit-on-a-lost-vote.md).
- **Buffers of keys that were bounded in number, and not in size.** See `bug-h24-a-slow-transfer-pinned-buffers.md`.

## Open, with a test that is expected to fail

| how it shows | cause | a fix would be | test |
| --- | --- | --- | --- |
| A new worker's only address is a replica that is cut off. It does not find the majority. | Only a gateway that serves lists the others' addresses. | to list them in `Unavailable` too, and learn them in all three SDKs | `only_address_is_cut_off` |
| One entry takes longer than the failure timeout of 80 ms. | While a snapshot is saved, each first write to a page copies its 64 rows, and an entry may write to 8,192 pages. Hash tables also grow all at once. | smaller pages, or charging an entry for what it copies; and tables that grow by steps | `known_issue_an_entry_during_a_snapshot…` |
| A follower whose packets are 20 ms late sends new streams away at first. After 100 s it keeps them. | The least round trip rises by 1 ms a second, since a route can get longer for good. From outside, a steady queue and a longer route look alike. | to be told which replicas are distant | `known_issue_a_follower_whose_link…` |
| A removed replica that returns at another address runs on, refusing. | Its peers answer at the address that they know. | to answer on the connection that it opened | `removed_replica_is_never_told` |

The entries had not been timed since they were limited to 8,192 rows. `state/tests/worst_entries.rs` now keeps to that limit, but for 10,000 failures. These are one run's processor times, in a debug build on a busy machine, with about a million rows:

| the slowest entry | ms |
| --- | --- |
| votes or acknowledgements | 25 |
| beginning or enqueueing | 44 |
| adopting strays after a restore | 88 |
| 10,000 failures, while a snapshot is saved | 127 |
| scattered cancellations or acknowledgements, while a snapshot is saved | 200 |

## With no test

- **A replica that died within the failure timeout can be given its vote.** No leader can rule that out, since a replica can as well die just after it has got the vote. It then counts as any dead voter does.
- **A shard on an embedded gateway waits for a replica that is slow** but not slow enough to be found so. A stopping gateway does not ask its streams for slack. Both are from reading.
- **A restarted laggard once served nothing for 24 s** ([lab-findings.md](lab-findings.md)). Its logs were not kept, and the cause is unknown. `retry_storm` fails if it happens again.

# A review of bounded entries

Work that grows with the state had just become *due work*, done within a budget at the end of each entry. Somebody who
had not written that read every command and directive, timed the costliest entries, and put disasters in the middle of
due work. Each fix has a test in `state/tests/bounds.rs` that failed before it.

## Fixed

**A refused transaction could be committed after a restore.** A vote that finds no budget left is recorded, and its
decision becomes due work. A backup from that moment has a no vote and no decision, which could not happen before. The
restore put the transaction in doubt. If the shard that refused and one other had applied the lost cluster's abort,
nothing proved it, and an operator's `commit` was accepted. The restore now aborts it. One whose votes are all yes stays
in doubt, as it would in a backup from one entry earlier: deciding it would mean enqueueing and completing jobs, for
no gain in safety. It was missed because no test restored with a decision due.

**Vote timeouts could starve.** A deferred decision got the deadline zero, and so went before every timeout. While votes
came faster than the budget, a transaction on a dead shard never timed out. It now gets the present time, and waits its
turn. The tests had used one burst of votes, which ends.

**One claim could free a million listed parts.** A new process of a shard cleared its predecessor's unfinished
inventory at once, and one entry can hold such a claim for every shard. The list is now discarded as due work, and the
shard is then challenged and asked again. Setting the old list aside and collecting the new one meanwhile would spare
that round trip, but lists can arrive faster than a budget frees them.

**Snapshots copied inventories and verdicts.** Taking an image cloned each inventory in hand, on the core's thread. And
the first verdict after an image cloned all the verdicts, inside an entry. Both are now persistent maps from `rpds`.
`imbl` has the closer interface, but its licence is not among those allowed. `Table` would have needed an index beside
each, and an order for the digest.

## Measurements

`state/tests/worst_entries.rs` says how to run them. They are one thread's processor time in a release build, to within
4 ms, from single runs on a machine whose other cores were all busy. Each state has about a million rows.

| The slowest entry, in ms | Before | After |
|---|---|---|
| Taking an image with one inventory in hand (not an entry) | 462 | under 4 |
| Replacing the process that sent it | 148 | 4 |
| Settling one doubt while a snapshot is saved | 72 | 4 |
| Adopting strays | 56 | 92 |

The fixes do not touch these:

| The slowest entry | ms |
|---|---|
| Delays ending, deadlines restarted, jobs assigned, every worker lost | 4 to 16 |
| Enqueueing or beginning | 36 |
| 330 KB of votes | 168 |
| 260 KB of acknowledgements | 268 |
| The same while a snapshot is saved | 656 |
| 300 KB of job failures while a snapshot is saved | 568 |
| 280 KB of cancellations while a snapshot is saved | 476 |
| A front reading the dispatches of 100 workers that attach in one entry | 596 |

## Fixed afterwards

**An entry was limited in bytes, and two bytes can finish a transaction.** So 131,000 acknowledgements fitted in one
entry, which then outlasted the 200 ms failure timeout. During a snapshot, 16,384 scattered writes copied a table of a
million. Deferring them in the state would need a queue that nothing limits. Instead, long reports are split, parcels
count the rows that they change, and the sequencer closes an entry at 8,192.

**All of a worker's dispatches were read when it attached,** for every worker in an entry at once. Attaching now stops
for the moment after 4,096 dispatches. The last table above was not measured again after these two changes.

## Found and not fixed

- **A paced front now sends a shard one message in each interval,** where it used to send all that was owed. At the
  slowest pace that is 2.6 MB, or 8,700 deliveries, a second. This comes from reading, and was not measured.
- **Hash tables grow all at once.** That is the likely cause of the 36 and 92 ms above.
- **Vote details and deferred results are counted, but cannot be refused.** A part is admitted as 512 bytes and may gain
  4 KB, and a pinned job may gain 64 KB. A backlog that was admitted before any of them came can pass its limit several
  times over.
- **Two timed keys with one digest share a verdict.** If a shard lists both and one is settled, a replica that is
  rebuilt from an image settles the other too, and a running one does not. It takes a restored cluster, a hostile shard
  and about 2^36 hashes, so there is no test.
- **A write-off now spans entries,** so new prepares can get numbers before renumbered ones. Shards that take locks in
  order may then wait for each other until a vote times out. Deliveries in flight could already cause that.

## What held

`state/tests/recoveries.rs` has models of shards that keep the ledger's rules and read by cursor. They restart, lose
reports, lose data and send half of an inventory, while the cluster is backed up, restored and settled, with budgets of
1, 2 and 5 steps. Every entry is also applied to a twin that was rebuilt from an image, whose tables have other seeds.
In 60,000 runs there was no gap, no delivery that an effect had not announced, no contradicted decision on shards that
kept their data, no divergence, no panic and nothing left open. In 60,000 more, a tiny budget gave the same decisions,
doubts and disks as an unlimited one. `properties.rs` now also restores from the end of an arbitrary log of jobs, pins
and workers, which passed 20,000 runs.

Of seven bugs planted to check these tests, they first caught three. With more losses, more runs and one more story they
catch six. The seventh takes a part whose number equals the shard's highest for one that was never asked. That differs
only for a prepare that was skipped, whose transaction aborts either way, or on a shard that has lost data.

Reading found nothing wrong with the retention window, with leases, with cancellation, with the PostgreSQL book under a
cursor, or with numbers at the limits that requests allow. Each kind of due work uses up something finite, so the leader
stops appending.

Two guesses were wrong. The budget does change how much memory a refused transaction holds, but harmlessly: votes that
arrive before a deferred decision are kept. And restarting a queue's check cannot starve a job, since it restarts only
after the queue has been empty.

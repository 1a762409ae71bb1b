# The PostgreSQL shard

The SDK's ledger acts on one delivery at a time, and saves one number with each effect. PostgreSQL cannot be used that way: parts
must run on many connections, a part may wait a long time for a key, and `COMMIT PREPARED` can share a transaction with nothing.

## What the position means

The cluster quarantines a shard whose position is below one that it reported. So the position must rise with *every* answer, and a
database that has the position must have the work.

| candidate | why not |
| --- | --- |
| the last delivery before the first unfinished one | it stands still behind a part that waits for a key, so a backup from that time passes although later commits are missing |
| the same, holding answers back until it passes them | one dead shard elsewhere then stalls every part here |
| the highest delivery finished | an earlier one can finish later, and change nothing |
| a count of marker rows, taken at each start | a finished part whose reply was lost makes up for an answered one that the backup lacks |
| a counter, raised before each answer | repeats raise it past the number of deliveries; clamping it hides losses again |

What was chosen is the *set* of finished deliveries, stored as ranges by a synchronous write, the checkpoint, that follows the work and
precedes the answer. Its size is the position. One checkpoint covers whatever finished during the last. The set also serves as every
abort's tombstone, so the order of arrival matters only for keys, and a part's rows are deleted with its acknowledgement rather than
when the floor passes. The floor is needed only after an accepted loss, to fill holes and to release parts whose decisions were lost.

The checkpoint costs one more sync in each direction. In return the functions can commit without waiting for the disk, which frees a hot
row sooner; and a prepared transaction with no saved vote was never voted for, so a start can simply roll it back.

An adapter that reconnects keeps its session, unless the database is behind what it last saved. Then it claims as a stranger, and the
cluster judges. Always claiming afresh was rejected: an old adapter whose server came back would take the name from its successor.

## Two adapters

Every connection shares an advisory lock and then checks a token. A takeover, in one statement, ends all that hold the lock and changes the token.

- **The database first, then the cluster.** The other way round, a live predecessor moves the position between the newcomer's reading
  and its claim, and the newcomer is quarantined for nothing.
- **Only a process's first takeover is unconditional.** Otherwise two adapters would end each other's connections for ever.
- **A claim waits for a checkpoint.** Otherwise an adapter that paused between its takeover and its claim could wake, take the name
  from its successor, and then find that it had lost the database. Both would exit.
- The token stands for the process, not for the epoch. Old epochs are rejected as messages arrive, so an election costs no reconnecting.

Found on the way: a takeover first locked the shard's row, which a paused adapter could be holding; a reserve vote that was read back
could exceed the limit on a result; and "serving" was logged before an accepted loss was saved, so that the next start was quarantined again.

## An attack on it

A reader who had not written the shard tried to break it. Each of these was first seen as a failing test,
except the last, which had been a stated limit.

| attack | what happened | now |
| --- | --- | --- |
| `pg_cancel_backend` during `PREPARE TRANSACTION`, with statements logged | the server prepared it and then reported an error. The shard voted no, and left the transaction prepared | after a cancellation it rolls back what may be prepared, and looks for a try that committed |
| a function runs `SET LOCAL ROLE`, as for row security | the transaction belonged to that role, so the commit could never be applied | the role is reset before preparing |
| a second restore soon after `--accept-data-loss` | it was trusted, because the position stood still until the floor moved | [see below](#a-second-loss) |
| a function ends its own connection | every tenure ran it again, until a vote timeout that the client chooses | the third loss makes it a no vote |
| a confirm does the same | a slower part never got its vote | the confirm waits ever longer between tries |
| a result that is not UTF-8 | the adapter panicked | the result is empty |
| a result of megabytes | it was cut when sent, but held and saved whole | it is cut first |
| a transaction with two parts here, when `max_prepared_transactions` is used up | its second part waited for a place held by later transactions, which can be waiting for it elsewhere, although all declared their keys | an eighth of the places, up to 64, is kept for the oldest parts |
| a function never returns | it kept a connection and its keys, even after the abort | `--statement-timeout` |

NULs, bad UTF-8, lone surrogates, JSON 400,000 deep and a megabyte of quotes in a payload did no harm. Reading found no way to apply a
part twice, to pass SQL in a name, to act after a takeover, or to end another program's prepared transaction.

- **Deleting records at the acknowledgement is sound.** The danger in deleting early is a late prepare that finds no tombstone. Here the
  write that deletes a part's rows also adds it to the set, which is never trimmed and which closes into one range as the floor rises.
- **What could stay for ever.** An unvoted prepared transaction is rolled back by the next tenure; a try saves its vote as it commits; an abort
  that overtakes its prepare writes nothing but the set. One case was real: after an accepted loss, a part whose decision was lost is released by the
  floor, and the floor travelled only with deliveries. On an idle shard its transaction stayed prepared. A front now sends the floor by itself
  until it has passed everything from before the shard attached. That serves the ledger too.

## A second loss

After `--accept-data-loss` a shard takes the position that it had reported. Some of the deliveries which that position counts come again, because their
answers never reached the log, and answering them could not raise it. A backup from just before such an answer was then trusted, and the floor aborted a
part that had been reported as applied. Tests showed this in the PostgreSQL shard, and in the Rust and Go ledgers, and so in the stock shard.

| option | why not, or why |
| --- | --- |
| count what was forgotten, and cap the sum at the highest number done | what we had. At the cap, work that finishes out of order adds nothing |
| the cluster lowers its record to what the disk has | the lost copy would pass if it came back, and a ledger that crashed before saving would face a gap for ever |
| let a position pass the number of deliveries made | it blunts the check for a disk from another history, and does nothing for the ledger |
| a separate count of writes in claims and reports | sound, but it changes the protocol, the log's format and every shard library |
| the cluster renumbers whatever is unanswered at or below that position | chosen. Shards write off all those numbers, and every later answer has one of its own |

A renumbered prepare is a new part. If the backup holds the old one, the floor releases it. It runs after parts that were behind it, so it can wait
for them across shards until a vote timeout. A renumbered commit may have been applied in the backup, so the log says to check it, and no longer to redo it.

## Speed

`gavel-lab versus postgres --seconds 3`, with PostgreSQL 15 and syncing on, 100,000 rows on each of two servers, and five replicas, all on one
disk and 32 cores. It was a debug build, and other work was using about a quarter of the cores. The direct client has 128 transactions in
flight, and keeps no record of its decisions; Gavel has 512, and waits for `applied`. The sides alternated. No row was wrong in any trial.

| keys | side | transactions a second, in order | median | of direct | p50, ms | p99, ms |
| --- | --- | --- | --: | --: | --- | --- |
| uncontended | direct | 12,676 11,630 11,604 12,309 13,912 12,380 | 12,345 | | 9 to 11 | 20 to 25 |
| | prepared | 8,263 8,564 9,595 9,029 10,106 8,855 | 8,942 | 72% | 50 to 61 | 68 to 94 |
| | reserve | 9,383 10,519 11,485 11,750 11,381 10,532 | 10,957 | 89% | 43 to 54 | 65 to 85 |
| Zipf 0.99 | direct | 3,351 3,184 1,408 | 3,184 | | 4 to 11 | 889 to 1,633 |
| | prepared | 1,804 1,637 1,668 | 1,668 | 52% | 234 to 281 | 723 to 759 |
| | reserve | 9,934 5,807 10,365 | 9,934 | 312% | 33 to 63 | 233 to 360 |

The aim was 70% on uncontended rows. In these runs prepared mode met it narrowly (but see below): round by round it was between 65% and 83%. With a single-threaded adapter,
which used a whole core, it was 62% to 68% with the machine otherwise idle. On a hot row it must lose, since the lock is held through consensus.

- **A later run missed the aim,** with other work on nearly half of the cores. Direct gave 6,908, 9,666 and 11,772; prepared 3,024, 6,022 and 7,724,
  or 62% by the medians; and reserve 7,686, 4,030 and 10,207, or 80%. One client alone then waited 10 ms for `applied`, against 1 ms directly.
- In prepared mode the server's connections mostly wait for its log and for its lock on two-phase state. 128 of them did no better than 64.
- Leaving out the row that each prepared transaction writes gave 8% to 20% more, in three pairs of runs. It stayed at first, to
  tell a transaction that this shard committed from one that was rolled back by hand or left out of a dump.
- **Unexplained:** with 1,024 in flight and the single-threaded adapter, reserve mode ran at about 2,700 a second in three trials of nine,
  and prepared mode at 4,000 to 6,700 just before each. It never happened while being watched.

**Measured again,** in a release build on an idle machine at `4783ed1`, after the attack's fixes. Three rounds of `gavel-lab versus postgres`, in transactions a second; no row was wrong.
**Prepared mode missed the 70%.**

| | direct | prepared | reserve |
| --- | --- | --- | --- |
| uncontended | 17,428 17,288 14,315 | 11,618 10,320 11,076: 64% | 14,523 14,093 12,465: 82% |
| Zipf 0.99 | 3,160 3,382 3,157 | 1,749 1,953 1,472: 55% | 12,679 12,628 11,772: 400% |

### Less work for each transaction

Sampling showed both sides waiting for the same two things, the log's sync and the lock on two-phase state, with about half of the cores idle. Gavel's side
wrote 15 log records for a transaction against 8, and used a fifth more of the server's time. Each idea was then tried in a release build on a second, idle
machine of 32 cores, some as unsafe sketches that only show the most that they could give. Three runs of 2.4 s, on uncontended rows:

| | transactions a second | |
| --- | --- | --- |
| direct | 11,146 12,076 11,160 | |
| direct, beside 200 idle prepared transactions | 11,455 12,406 11,232 | so their mere number, which is Gavel's, costs nothing |
| prepared, as it was | 8,993 9,757 8,986 | |
| **no row in each prepared transaction** | 9,620 10,213 9,502 | kept. The rest build on it |
| no rows for votes either | 9,849 9,808 9,553 | the most that one row for each checkpoint could give |
| no checkpoints at all | 9,585 9,372 9,588 | the most that any cheaper bookkeeping could give |
| two requests in flight on each connection | 10,797 9,500 10,068 | and 10,353 8,680 9,763 with half the connections |
| no `RESET ROLE` | 10,639 9,815 9,786 | |
| the adapter's loop on a worker thread | 10,355 9,965 9,434 | |
| at most 220 prepared | 10,369 9,220 8,953 | |
| 128 connections | 10,252 9,450 9,559 | |

Only the first change won in every run. We had guessed that the checkpoints were the cost, and they are not. Preparing several parts as one transaction
would spare the lock, but one abort would then undo the others' yes votes.

The row's job is now done by the transaction's id, which is saved with the vote and looked up with `pg_xact_status`. An id means nothing after a dump, so the vote
also records which transaction wrote it, and is believed only while its `xmin` agrees. If the server has forgotten the id, a commit is treated as lost.
One thing is given up: a prepared transaction that had no vote yet, and that somebody commits by hand, is no longer noticed when its part runs again.

**The result,** on that second machine, in five runs of `gavel-lab versus postgres --rounds 1` that alternated with the code before. No row was wrong.

| keys | side | transactions a second | median | of direct |
| --- | --- | --- | --: | --: |
| uncontended, before | direct | 10,346 12,343 12,241 13,236 13,450 | 12,343 | |
| | prepared | 8,044 9,282 8,931 9,465 9,290 | 9,282 | 75% |
| uncontended | direct | 11,554 12,030 12,510 12,838 12,786 | 12,510 | |
| | prepared | 9,183 9,238 9,811 10,500 10,332 | 9,811 | 78% |
| | reserve | 11,430 11,612 11,804 12,752 12,394 | 11,804 | 94% |
| | direct, with 64 in flight | 11,648 12,430 13,160 14,000 13,312 | 13,160 | |
| | direct, with 32 | 10,599 11,497 11,762 11,992 11,552 | 11,552 | |
| | prepared, with the replicas' logs in memory | 9,908 10,134 10,655 10,635 10,280 | 10,280 | 82% |
| Zipf 0.99 | direct | 3,042 2,996 3,206 3,375 3,183 | 3,183 | |
| | prepared | 1,484 1,475 1,614 1,562 1,514 | 1,514 | 48% |
| | reserve | 9,686 10,321 10,804 11,456 11,243 | 10,804 | 339% |

There prepared mode meets the 70% in every run, and has 74% to 79% of the direct client's best setting. **The machine matters more than the change,** which gave
about 6%: the old code had 75% there, and 64% on the first machine, where the direct client is faster. Another 6% would leave it just short on that one.

## An attack on the renumbering and on transaction ids

By somebody who wrote neither. No way was found to apply a part twice, to leave half a transaction unreported or to hold a part for ever, short of the last three rows.

| attack | what happens | known by |
| --- | --- | --- |
| a crash between `COMMIT PREPARED` and its checkpoint; a copy of the files; `VACUUM (FULL, FREEZE)` | the commit is recognised, and applied once | a new test |
| an id that is used again after a crash or on a promoted standby | it cannot be in a saved vote, which follows its `PREPARE` in the server's log | reading |
| ids wrap around | the saved one has 64 bits. `xmin` is only compared for equality, and freezing keeps it | reading |
| the commit log is truncated, or a dump is taken just after the commit | the shard stops and reports a loss, although there was none | reading |
| a dump is restored by a transaction whose id happens to equal `written` | the id is believed, so a part that the dump left out can pass as committed. Plausible only between two nearly new servers | reading; left |
| the lost database comes back after its loss was accepted | if it had saved more than it reported, its count can pass for current. Its open parts are then aborted, and logged. A ledger is caught as soon as it has answered anything that was renumbered | reading; left |
| a loss is accepted after the cluster's backup, and the cluster is lost before the floor has released the old part | the shard lists the old part and the renumbered one under one key, and settling it as committed applies both | reading; left |

Renumbering after an inventory was done whether or not a loss had been accepted. A decision that a healthy shard had applied then came under a new number, which a ledger
logs as a possible loss, and which would stop this shard. The review of restores has since replaced that code.

**The rewritten test of `Book::open`** demands exact positions where the old one allowed ranges. But its floor filled no hole, so it passed with the floor's
write-off deleted, which the old one caught. A second test now covers that, a backup with work beyond the reported position, and old numbers that come again.

## A lone order, and one hot row

The aims were a lone order within 1.5 times the direct client's wait, and 75% of its rate on one row. **Both are missed, by far.** Two changes were made, and timed only together:

- The adapter's loop runs on a worker thread, so that passing a part to a connection's task wakes no other thread.
- Acknowledgements wait up to 2 ms for a running prepare's vote, and share its checkpoint. On a hot row each commit starts the next prepare, whose vote waited behind that commit's checkpoint.

`gavel-lab versus postgres --rounds 1 --seconds 1.2 --connections 16`, alternated on a quiet machine of 32 cores, before the servers' hot path was rewritten. Gavel's side waits for `applied`. No row was wrong.

| | direct | prepared, before | direct | prepared, after |
| --- | --- | --- | --- | --- |
| one client: p50, ms | 0.9, 0.9, 1.0 | 8.9, 9.7, 9.8 | 0.9, 1.1, 0.9 | 8.6, 9.8, 8.5 |
| `--keys hot`, eight clients: a second | 870, 790, 664 | 198, 198, 166: 23% to 25% | 929, 621, 870 | 248, 202, 237: 27% to 33% |

The direct client makes two synced writes in a row, and records no decision. Until `applied`, Gavel makes those two, two checkpoints and three rounds of consensus. One round, a lone enqueue on three replicas, took 1.3 ms there, which is more than the direct client's whole order.
So no change to the adapter can reach 1.5 times on such a disk. A hot row is held for a prepare, a checkpoint, a round of consensus and a commit, where the direct client holds it for three writes, or 1.1 ms; one round alone exceeds the 0.4 ms more that 75% allows.

A second design was weighed and not built: write the vote unsynced before `PREPARE TRANSACTION`, whose sync would cover both. It saves one write of the seven, but a crash could leave a saved yes with nothing prepared, which today means a loss.
Reserve mode, which holds no lock through consensus, remains the answer to a hot row.

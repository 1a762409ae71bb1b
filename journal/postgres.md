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
when the floor passes. The floor is needed only to fill the holes that an accepted loss leaves. Until it has, they are counted as if done.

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
| a second restore soon after `--accept-data-loss` | it was trusted, because the position stood still until the floor moved | what was forgotten is added to the position, so new work raises it |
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
- **A second loss is not always seen, even now.** The cluster says how many deliveries were forgotten, and not which. One that comes again
  is counted twice, so the position is capped at the highest number done. Work that finishes out of order can then leave it unchanged,
  until there is a moment with nothing unfinished. Closing that needs the cluster to say which deliveries have answers.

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
- Leaving out the row that each prepared transaction writes gave 8% to 20% more, in three pairs of runs. It stays, because nothing else
  tells a transaction that this shard committed from one that was rolled back by hand or left out of a dump.
- **Unexplained:** with 1,024 in flight and the single-threaded adapter, reserve mode ran at about 2,700 a second in three trials of nine,
  and prepared mode at 4,000 to 6,700 just before each. It never happened while being watched.

**Measured again,** in a release build on an idle machine at `4783ed1`, after the attack's fixes. Three rounds of `gavel-lab versus postgres`, in transactions a second; no row was wrong.
**Prepared mode misses the 70%.**

| | direct | prepared | reserve |
| --- | --- | --- | --- |
| uncontended | 17,428 17,288 14,315 | 11,618 10,320 11,076: 64% | 14,523 14,093 12,465: 82% |
| Zipf 0.99 | 3,160 3,382 3,157 | 1,749 1,953 1,472: 55% | 12,679 12,628 11,772: 400% |

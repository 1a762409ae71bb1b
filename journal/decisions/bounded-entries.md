# One entry must not be able to stop the cluster

Every replica applies every entry, and applies it again after a restart. So one slow entry stops all five at once, and restarting does not help. Checks from outside found three ways to do it with valid input.

| on three real replicas | before | after |
| --- | --- | --- |
| a shard lists 300,000 parts under one key, in a cluster that has been restored | nothing saved again, also after restarting all | slowest write 11 ms; 2.0 s across the restart |
| 800,000 running attempts with a 500 ms timeout, and their workers hang and die | nothing saved again, also after restarting all | slowest write 66 ms; 3.9 s across the restart |
| 500,000 jobs each fail once with a 4 KiB error | 8.2 GiB resident, gauge 245 MiB, snapshots of 1.2 to 2.0 GiB | 1.2 GiB resident, gauge 368 MiB, snapshots of 175 MiB |

One run each, on a machine that was busy with other work.

## Why they were missed

The first bounds ([bounds](bounds.md)) limited *queues*, and the reviews that tested them attacked from outside. Nobody asked what applying costs. The simulator applied any entry in no time, never restored, and had a few dozen rows. The comment on `deadlines_restarted` said that restarting every deadline "costs nothing", which was true of the directive and false of the entry in which the deadlines came up: that took over 750 ms, which the leader took for a stall, so it restarted the deadlines again.

## The rule

A command does only work in proportion to its own size. Whatever grows with the state becomes *due work*, which the end of each entry does within a budget. The leader appends entries until none is due. Going through every command and directive gave this list:

| what grew with the state | now |
| --- | --- |
| vote deadlines, job timers and delays that fall due together | due work |
| the last votes of many transactions with 64 jobs each, in one report | decided at once while the budget lasts, and then as due work |
| a worker's end, with up to 10,000 attempts | the session ends at once; its attempts are due work |
| assignment, which compared every pool with every queue at every entry | a queue's first ready job or a pool's first free slot queues a check; checks are due work |
| an inventory, against up to a million open parts; each judged its key by reading all the key's rows | due work; each key keeps counts of its evidence |
| a verdict on a key with many rows | recorded at once, applied as due work |
| renumbering what a shard writes off | due work; the shard is sent nothing meanwhile |
| removing a part from the middle of a shard's sorted list | a B-tree |
| an epoch's opening, which touched every shard | done for each shard at its next delivery |
| building all that a shard is owed when it attaches | read by cursor, a message at a time |
| maps keyed by clients' names, with a fixed hash seed | seeded at random, and never iterated |

[The review](../reviews/review-of-bounded-entries.md) found more: see there.

## Options

- **Mend the three.** The quadratic loop is one line. But the list above has eight more, and the next feature would add its own.
- **Apply an entry in slices,** returning to the event loop between them. Heartbeats would flow, but nothing would commit until the slow entry was done, and every half-applied state would have to be kept from snapshots and readers.
- **Refuse such input.** An inventory with more than 64 parts under one key is nonsense, but a hostile shard could then get an honest one refused, and 800,000 timers are honest.
- **A budget in time.** Not deterministic.
- **One budget for all kinds.** A long inventory would stop dispatching. Each kind has its own.

The budget is a setting that goes through the log, 4,096 steps, mainly so that the simulator and the property tests can make it 1.

## Memory

Errors, vote details, results that wait for a transaction, long keys and unfinished inventories now count as backlog. Counting is not enough for errors: a report cannot be refused, and an error is eight times the size of a small job. Reserving 4 KiB for each job would have cut the backlog to a ninth. So errors may take an eighth of the backlog's limit, and beyond that a waiting job keeps the first 128 bytes. A final error is always whole.

**Left as it is:** a vote's detail can be neither refused nor shortened, since the client must get it. It counts, so new work stops, but what was already admitted can grow about ninefold if every shard answers with 4 KiB while another keeps the transactions waiting. A hash table that doubles, and an index that is dropped, still cost time in proportion to what earlier entries built.

## A wrong guess

I gave a deferred decision the deadline zero, to put it first. Under a steady flow of votes that starved real timeouts, and a backup taken at that moment held a no vote in a transaction that a restore then called doubtful. The review caught both.

# Idempotency keys

**The problem.** The peak makes 3.9 billion keys a day, so they live on disk. But whether a key is new must be decided identically on every replica, in log
order, on a thread that may not wait for a disk.

| option | |
| --- | --- |
| Every replica reads its disk while applying | Five reads for each key, on the thread that must not wait. |
| The leader reads before appending | One read, all on the busiest machine, and a new leader must first apply everything. |
| The front reads, and says as of which entry; the state checks what has finished since | Chosen. One read, spread over the fronts. |

The state keeps the last 100,000 to 200,000 finished keys for this, in two generations. If a front's look is older than they cover, it is told to look again. A fixed table of "last
finished" indexes would have needed no eviction, but by arithmetic it sends about 1% of requests round again at ten times the peak, which is the 99th percentile.

Because a record is final and the same everywhere, the store may be *ahead* of the snapshot. So it needs no rollback, and another replica's keys can be poured
straight into it.

**The first store was wrong.** It wrote through fjall's journal and memtable, and kept a "complete through" mark in a keyspace of its own. A review broke it
three ways on a real file system:

- deleting one 25-byte file made the engine recreate the records empty, with the mark intact: 1,000,000 of 1,000,000 keys gone, and no error;
- one zeroed page in a sealed journal silently dropped about 50 keys that had been checkpointed;
- a hole in the *unsynced* journal, which any power cut can leave, counted as damage in 15 of 20 tries, and so threw away a good log.

The replicated log is already a journal. Records now gather in memory, and are written as one sorted table, mark included, before each snapshot. The same review
then lost nothing in 25 kills, or with any one file damaged.

**Catching up could never end.** A transfer chose its snapshot and then scanned every key. At a day's keys the scan outlasts the log, so the snapshot is useless
when it lands. It now streams newly written keys alongside the scan, and picks the snapshot last. The scan still reads every key, however short the absence.

**One request killed every replica.** A timed key's id has 71 bits of hash, since the time takes the rest. We reasoned that a collision would harm only whoever
made it. A reviewer found one in three minutes, put both keys in one transaction as jobs, and the state machine's own assertion stopped every replica, again at
each restart. Validation had compared the keys, and the state used the ids. The state now checks its own invariant, and a property test feeds it arbitrary logs.

**Random keys fell off a cliff.** Every test had used timed keys, which are new at one end of the store. A key with no time is looked for at every level, and fjall
by default reads a large table's whole filter for each look, because it is too big to stay in the cache. We learnt this from the shard's store, and then measured
it here: one thread, looking for absent keys, on a busy machine, one run each. The figures are p50 / p99 in µs.

| filters | 10 million keys | 30 million | |
| --- | --- | --- | --- |
| the default | 414 / 603 | 535 / 809 | About 2,000 new keys a second for each replica. |
| all held in memory | 1.8 / 14 | 10 / 44 | The fastest, but memory would grow with history. |
| in pieces, through the cache | 5.3 / 24 | 20 / 72 | Chosen. |

**The engine trusts its own manifest.** An attack on the shard's store, which uses fjall in the same way, got wrong contents from 32 different one-bit flips there, and
three other failures. `crates/tables` holds the guards for both stores.

**Far-future keys** are accepted. They are only remembered for longer, which an untimed key is anyway.

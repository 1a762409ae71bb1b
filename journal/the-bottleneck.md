# Following the bottleneck

In the order in which they were found. [docs/performance.md](../docs/performance.md) has where things stand.

1. **The core thread, rebuilding deadlines.** See [overload](overload.md). With that gone, throughput stopped falling as the load rose.
2. **The core thread, applying.** Every replica applies every operation on one thread, at about 6.6 µs each in all, of which applying alone is 3 to 4.
   That puts the ceiling near 150,000 a second, which is what was measured.
   - We guessed that the allocator was the cost. Changing it made little difference.
   - On these virtual machines a cache miss costs about 200 ns once the data passes 4 MB, and an operation touches many small objects. So names and
     small lists are now held inline, effects are built only for the front that wants them, and recent keys are two plain generations.
3. **Packets.** With 22,600 connections on one machine, the peak leaves it 88% busy: replicas 12 cores, shards 7, workers 4.5 and clients 3. Each message
   is alone in its packet, so batching has nothing to work with. The Raft library announced each commit with an empty append, which every follower
   answered; a one-way message does it now. A busy front holds a decision briefly, to travel with the shard's next prepare.
4. **Syncs.** A small append that lengthens a file also syncs the file system's journal. The log now writes zeros ahead of small appends. The same run on a
   memory file system gave a p50 / p99 of 28 / 72 ms against 86 / 354, so five replicas sharing one disk is most of the wait on one machine.
5. **The lab's own shards and clients.** See [shard storage](shard-storage.md) and [what clients cost](client-cost.md).
6. **The key store's filters,** for keys with no time in them. See [keys](keys.md).

Looking at the core's loop also found a bug: an input could be stamped with a time from before it arrived, so a delayed job could start early.

## What we would try next

- **Ten times the peak needs more than one thread to apply.** Jobs and transactions share little but the key table, and could be applied side by side. Beyond
  that, shards could be divided among appliers. Either way, five replicas on one machine do that work five times.
- **A lone client waits for three syncs in a row:** the begin, the vote and the decision. Sending prepares before the begin has committed would save one, and
  give up "only committed work leaves a replica". We would rather keep that.

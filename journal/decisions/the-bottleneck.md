# Following the bottleneck

In the order in which they were found. [docs/performance.md](../runs/performance-before-gateways.md) has where things stand.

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
7. **The network, in a failover.** See [carrying the peak through one](surviving-a-failover.md).
8. **Page faults.** The allocator gave freed memory back after a second, and each core thread took 4,000 to 10,000 faults a second to get it again. Offered 157,000 a second,
   the cluster carried 120,000; keeping the memory, 145,000, with 8 faults a second. The price is that resident memory falls only five minutes after a spike.
   - We first blamed huge pages, whose first touch takes 3 ms here, and turned them off. Stalls were shorter in one run, but the core then saturated sooner: at 112,000 a second, p99 was 647 ms
     against 123. They are on again.
9. **What is open.** In an overload, votes queued behind new work, three times for each transaction, so 100,000 were open and none stayed in a cache. New work now waits in a lobby while
   applying is behind, and 3,000 to 10,000 are open. We expected that to raise the rate much more than it did: from 110,000 to 120,000, in runs that also differed in huge pages.
10. **The core thread, still.** A dependent read from 16 MB of memory takes 160 ns here, and independent ones 5 ns each. The profile is flat: copying rows 14%, counting votes 8%, allocating 4%, and then
    nothing over 3%. Sorted lists in place of trees, and pages that are written without an atomic operation, gained too little to measure on a busy machine. Optimising the whole program as one unit saved
    roughly a tenth of the replicas' time in one run, and took the build from one minute to over four, so it is off.
11. **Overlapping the misses did not help.** In `aefb53d`, each parcel was decoded first, and the rows and key slots that it names were read in tight loops before any was changed. Offered 165,000
    a second, the cluster carried 125,000, 140,000 and 123,000 with it, and 136,000, 142,000 and 115,000 without, alternately on a noisy machine. The second run with it failed its check after the host had
    withheld the processors for 182 s; its waits show calls that were unanswered when the drain ended, and its report was not kept. Holding the decoded commands may cost what the overlap saves. The next commit removes it.

Looking at the core's loop also found a bug: an input could be stamped with a time from before it arrived, so a delayed job could start early.

## What we would try next

- **Smaller rows.** A row is about 500 bytes, and could be under 200 if it pointed into the entry instead of copying from it.
- **Ten times the peak needs more than one thread to apply.** Jobs and transactions share little but the key table, and could be applied side by side. Beyond
  that, shards could be divided among appliers. Either way, five replicas on one machine do that work five times.
- **A lone client waits for three syncs in a row:** the begin, the vote and the decision. Sending prepares before the begin has committed would save one, and
  give up "only committed work leaves a replica". We would rather keep that.

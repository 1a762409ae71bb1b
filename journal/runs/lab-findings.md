# The lab: what it found, and what it got wrong

All runs were on one 32-core machine that was also compiling and fuzzing, at load averages from 30 to 100. The counts below are sound.
The latencies are pessimistic, and are not benchmarks. Each line is one run.

## The three failures, at full size

600 shards in 12 processes, 2,000 workers in 8, 45,000 operations a second, default server settings.

| workload | commit | what arose | outcome |
| --- | --- | --- | --- |
| `leader-stall` | before 989332f | 14,142 decisions undelivered when the leader was paused, for 8.05 s. 48,284 stale messages then arrived, and the shards' fences counted 42,220 of them; the rest went to workers, or came too late to be counted. | 1,349,808 keys, no violation. Longest gap 758 ms, of which 700 is the patience that the workload sets. |
| `orphan-suffix` | before 989332f | 20,001 keys in the ex-leader's files were never committed, and 20,000 abandoned operations ended absent everywhere. It led again. | 1,369,808 keys, no violation. No participant received an orphan. |
| `retry-storm` | b2c3fe2 | The laggard missed 2,106,207 operations. All 20,000 clients had a call unanswered when their connections were dropped. | No violation, but **two expectations missed**: commits stopped for 1,883 ms under the new leader (limit 99), and the laggard served after 20,007 ms (limit 20,000). |

The first two passed again at 9d99b3c, on an otherwise idle machine. In `leader-stall`, 13,490 decisions were undelivered and 37,606 stale messages arrived. In
`orphan-suffix`, 20,001 orphans were on disk and 20,000 ended absent.

`retry-storm` passed once, at 6c25835 on an idle machine, with a gap of 30 ms and the laggard serving after 17.2 s. But its participants then shared connections.
With those [restored](../reviews/changed-tests.md), it [fails](against-the-baseline.md). Before that, it was run three other times:
- With the leader killed rather than paused, the failover was so quick that only 12,348 clients were still waiting. The gap was 99 ms, and the laggard served after 15.4 s. The leader is now paused, which is harsher.
- Before the lab's shortage of ports was found (below), 83,104 calls went unanswered.
- With 80 load processes instead of 15, to see whether the generator caused the gap, the machine was overloaded from the start. That run found items 5 and 6.

`tallowbrook-failover --scale 0.1` (06f9a74) kept every promise over 428,451 keys. For kill, pause, isolate, split and deafen the gaps were
51, 209, 219, 231 and 231 ms, and `p99_next_5s` was 84, 277, 481, 261 and 271 ms. `tallowbrook-peak --scale 0.1` kept them over 179,057 keys.

The first drafts of the scenarios had a process for every shard and worker, and 2,000 clients on the leader. One replica could not carry that many packets, so the runs
showed overload instead of their situations. They were changed to share connections before any had passed.

## Bugs in Gavel

No run lost acknowledged work, applied a decision twice, or got the stock wrong. These were found. The first three are fixed; 4 is in [overload](../decisions/overload.md); and 6c25835 fixed 5, and the cause that we found for 6.

1. **Overload stopped all progress, for good.** At 225,000 operations a second, decisions per second went 7,853, 1,538, 233, 22, 0, with no election and no log line. A profile showed
   every replica rebuilding its deadlines. A leader that noticed a stall restarted all deadlines, which with enough open work was itself the next stall.
2. **A closed socket, not the fence, could be what stopped an old leader.** The SDK kept reading only the *last* stream that it had given up, and a shard can move twice in
   one election. `leader-stall` at small scale broke no promise, but failed its expectation of stale messages; `ss` showed 200 kB queued behind a closed socket. It now keeps one for each replica.
3. **Two replicas claimed to lead one epoch.** A new leader reported its role at once, and its epoch only after applying the opening entry. Harmless inside, but
   anyone who picks the leader by the highest epoch could pick wrong. The check was loosened for a few commits, and restored when the status was fixed.
4. **The full peak, with 22,600 connections, saturated the machine and then collapsed**: followers lost the leader's heartbeats, sent their streams away, and 20,000 clients redialled
   and resent. How much of the collapse was Gavel's is not known, because of the lab's shortage of ports.
5. **Shards acted on epoch 2 after a message of epoch 3 had reached them**, 1,312 times in one overloaded run. The work was committed and in order, so no harm followed. By the code, the
   SDK discards a late answer to an open, and its epoch with it, if it comes on a stream that was given up.
6. **Overload reran jobs**: in that run, 31,039 whose workers had no fault. The laggard never caught up, and 31,420 calls had no answer 30 s after the load had ended.

**A laggard that sometimes did not serve.** The small `retry_storm` test failed once at cfb9404, because the restarted replica saved no probe in 24 s, although it
agreed with the others at the end. The full-size run showed the same. Its logs were not kept. In 14 runs made to catch it again, with a release build, the laggard served
after 1.1 to 1.6 s. The test is unchanged, and [the cause was found later](../decisions/catching-up.md#a-laggard-that-never-arrived).

## Bugs in the lab

- **It ran out of ports, and blamed the cluster.** Binding to a source address, for the firewall's sake, keeps each closed connection's port for a minute. After 14,000 redials a
  bind took 1.6 ms instead of 30 µs, and at 28,232 it failed. The clue was a generator 50 s late while the replicas were idle. The lab now binds only in its own namespace, with TIME_WAIT off.
- **A killed lab could leave a frozen disk behind.** The thread that proved the disk was stalled could not die, so the pipe that wakes the janitor never closed. The test for
  leftovers found it. The proof is now a separate process.
- **It deadlocked on its first line of output**, by reading the progress bar's clock while the bar was locked.
- **A burst of one operation for each client missed a few of them**, because it was divided evenly among processes and the clients were not.

## The checker's own speed

| history | size | time | peak memory |
| --- | --- | --- | --- |
| 3.49 million keys, from `retry-storm` | 0.5 GB | 4.0 s | 3.2 GB |
| 80 million keys, made up in the shape of 30 minutes at the peak, in `/dev/shm` | 11.9 GB | 122 s (988 CPU-seconds) | 7.8 GB |

The generator has not been shown to reach 450,000 operations a second: the cluster gave way first. The most that it was asked for was 225,000.

# Naps, and three trials that gained nothing

## The problem

At 45,000 operations a second (row D) the replicas' loops take 83 µs for each, half of the replicas' cores, against about 20 at five times the rate. Every packet wakes a loop, and passes through the gateway, the link's reader and the handler by itself.
It then waits, because a handler that has three parcels on their way sends the next only half a millisecond after the last.

[Polling at intervals](event-loops.md) had been tried. At 0.2 ms it saved 0.7 cores and added 0.5 ms, since a loop that sleeps blindly also holds up answers, and wakes just after a parcel has left.

At 300,000 a second the applying thread is 70% busy, and the busiest loop 80%. The aim was 400,000.

## What was chosen

**A loop naps until its handler's next parcel can leave.** Mail from the applier ends the nap at once. When it ends by the clock, the sockets are read before the parcel is sealed.
So a request waits in its socket in place of in the draft, and an answer does not wait at all.

- Only the embedded gateway's handler plans one, and only while no other link carries work. Each link has its own time for parcels.
- A lone caller has fewer than three parcels on their way, so it meets no nap, and an idle cluster has no new timer. That is by design. The lone caller was [timed later](#on-an-idle-machine), and the idle cluster was not.
- Whatever needs no parcel can wait up to 1 ms longer on such a replica: a handshake, a ping, or the disk's answer about a key.
- Loops that are already paced, for a crowd or a heavy load, keep their pace.

**Frames to the embedded gateway are no longer spaced,** except under a heavy load. They take no packets, and the timer for each acknowledgement would cut naps short.

## How it was measured

The 32-core machine was busy with builds, at a load average of 130 to 1,400. There, one replica fell behind at 40,000 a second, and seven runs showed only that it was overloaded.

So the figures are from five replicas on virtual machines of their own, with 8 cores each, 2 ms apart, whose hosts took up to 45% of their time. The build was `--release`, without LTO.
Every trial is behind a knob in feb080c8, and variants took turns each 2 s within **one run for each rate.** Both runs kept every promise. Times are µs an operation, over all five.

| | loops | applying | all threads |
| --- | --: | --: | --: |
| **45,000 a second,** about 10 s each | 47.9 | 21.1 | 107.9 |
| naps, with unspaced frames | **40.7** | 21.2 | **101.0** |
| **250,000 a second,** 14 s each | 18.9 | 13.3 | 43.8 |
| lists that are handed over (1 and 2, below) | 19.1 | 13.3 | 44.3 |
| those, and a cache of freed blocks (3) | 18.5 | 13.1 | 43.0 |

The four followers' loops each saved 10 to 24%, and the leader's nothing. A commit took 20 ms there, so parcels were further apart than on one machine, and naps were at their longest. Its mean rose by 0.3 to 0.7 ms on each replica, for no known reason.
Callers' medians were 52 to 88 ms by the second without, and 46 to 86 with, which cannot show an effect of under a millisecond.
**So these runs do not show the cost in waiting, and neither half was timed by itself.** They are separate commits. Both together were [timed later](#on-an-idle-machine).

## What gained nothing

1. **Lists that never grow.** In the first profile `memmove` was a quarter of the applying thread, and in another half of it was under `realloc`. Finished records, mail and replies then got room for their recent peak.
   But that profile was of an overloaded cluster, whose batches are huge and whose memory is new. In a healthy one `memmove` is 4%.
2. **Claiming their room ahead,** with `prefetchw`, since another core has read and freed it. With 1, the five appliers changed by −2 to +2%.
3. **Each thread keeping the small blocks that it frees,** in front of mimalloc, which hands a block back to the thread that made it. The allocator was a fifth of the loops in that same profile, and [7% in a better one](lean-edges.md).
   The loops' 3% is within the noise, and does not pay for an unsafe allocator of our own.

The wrong guess behind all three was that the applier pays mostly for memory that it shares with other cores. An applier with no participants takes 2.3 to 2.6 µs on those machines, and 1,300 of them add about a tenth.

**A profile-guided build was not made.** The toolchain here lacks its `llvm-tools` component, and the system's `llvm-profdata` is LLVM 14's, while the compiler has 22. It would also double the longest build in CI.

## Why one loop is the busiest

By reading `crates/server/src/loops/scaling.rs`: that is its purpose. A replica uses as few loops as keep up, adds one only when one is 85% busy, and gives one up when the rest would stay below that.
So 80% does not show that the loops are nearly full, as [an earlier run](../runs/against-0-3-0-after-the-control-loop.md) supposed. Four more are there. On machines of their own the busiest loop was about half busy, at 25,000 a second and at 300,000 alike.
When those were offered 450,000 they carried 314,000, and only the applying threads were full.

## Each stage beside its floor

In µs an operation, over five replicas, from the runs above. The floors are [the earlier ones](../runs/where-the-time-goes-in-0-3-0.md), for 225,000 a second on one machine.

| stage | at 45,000, with naps | at 250,000 | floor | what is between |
| --- | --: | --: | --- | --- |
| loops | 40.7 | 18.9 | 3.4 for sends, and 8 for checking and the handler as they stand | the gateway's rules, copies, and wake-ups |
| applying | 21.2 | 13.3 | 6, for the state alone with warm caches | cache misses, and at 45,000 a cold start for each entry |
| the log, consensus, peers and the archive | 39.1 | 11.6 | about 6, without the archive | a sync and several wake-ups for each entry |
| **in all** | **101** | **43.8** | about 23 | |

**Neither target is met.** 400,000 a second needs every applier under about 2 µs, and they take 2.2 to 3.1. Row D's 5 cores need a third off, and naps took 6%.

## What is left

- In `apply_batch`, over half of the samples were at the read of a row's page, just before its prefetch, which was 8% of the thread. That was under overload. Each vote and acknowledgement fetches eight lines, so the likely cause is a full queue of misses, and the cure a smaller row.
- Each row holds a counted reference to its entry. Dropping those is 2 to 4% of the thread, and taking them probably as much.
- No other line has more than 3%. A third off needs applying in parallel.
- A follower's parcels could be timed to reach the leader just before its next entry. By arithmetic that saves up to half a millisecond of a transaction.

## Not in the product yet

The two changes, 82d2eb3c and ad730185, were taken out again: nothing had measured what they do to callers' waits, and most of the simulator's seeds had not been run on them.

## On an idle machine

dfb5ca34, without the two changes, and 462904ed, with them, then took turns on 32 idle cores, three times, built as for a release. No run broke a promise. [The runs](../runs/against-0-3-0-after-the-windows.md#with-and-without-naps) have the other figures. Waits are in ms, until decided.

| | without | with | |
| --- | --- | --- | --- |
| `D`: loops, µs an operation | 86.5; 83.2; 82.7 | 62.7; 61.6; 64.7 | **gain** |
| replicas' cores | 7.70; 7.26; 7.12 | 6.39; 6.19; 6.54 | **gain** |
| p50 / p99 | 6.9 / 23.4; 6.6 / 11.2; 6.4 / 10.5 | 6.8 / 10.4; 6.4 / 9.9; 6.7 / 10.6 | overlap |
| `F`, lone callers: p50 / p99 | 4.1 / 5.6; 3.1 / 4.6; 3.1 / 4.4 | 3.5 / 4.9; 3.2 / 4.6; 3.5 / 4.9 | overlap |
| `A@300000`: p50 / p99 | 55 / **593**; 34 / 50; 35 / 50 | 37 / **991**; 36 / 53; 54 / **1,078** | overlap |
| loops, µs an operation | 20.9; 17.7; 18.1 | 19.2; 18.9; 21.0 | overlap |
| seconds marked `steal` | 5; 0; 0 | 0; 0; 1 | |
| `tenfold-failover`: the worst p99 after a fault | 116; 250; 245 | 111; 281; 249 | overlap |

At 45,000 a second, naps take a quarter off the loops and an eighth off the replicas, by the medians, with no cost in waiting that shows. At 225,000 and 300,000 they save nothing that shows.

**The recommendation is to leave them out for now, and to bring them back after two checks.**

1. At 300,000 a second, two runs of three with naps had a p99 of a second, one of them with no mark. The only slow run without them had 5 s of steal. Three runs cannot tell that from chance, and a stall near capacity would cost more than a core at a light load is worth.
   Run that row ten times each. If the stalls follow the naps, time the two commits apart, and plan no nap under a heavy load, where it gains nothing.
2. These runs do not replace the simulator's seeds, which are still to be run on them.

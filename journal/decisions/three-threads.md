# Calls, consensus and applying on threads of their own

## The problem

One thread applied the log, tracked every call and drove Raft. At 73,000 operations a second its profile showed 8.5 µs an operation for applying, and 3.4 for the handler, mostly in six B-trees.
Raft's messages waited behind both: near saturation, replicating took 16 ms with syncs of 1.8. At 450,000 a second the applying thread has 2.2 µs in all, so even a free state would not have been enough.
The thread also woke every 4 ms, and every 0.2 ms while it held a frame.

## The design

Three pure parts in a ring: a handler for each link, the replica, and the applier. `crates/core/src/mail.rs` lists what they send each other.

| question | chosen | rejected, and why (reasoned; none was built) |
| --- | --- | --- |
| who numbers parcels | the replica, which sends the applier a *manifest* of each before any entry can hold it | each link: the leader would track every link, and each would need the epoch in order with its verdicts |
| "refused" or "unknown" at a closing | closings are numbered. The replica drops a proposal from before the last; the applier names the calls in doubt; the handler refuses the rest | calling everything that has left the handler unknown: safe, but a replica without a majority would seldom give a definite error |
| a read of an absent key | goes back to the applier for its error | copying the rules for expiry and restores into the view |
| repeats and refusals | the state finds them as it applies. A handler that meets them asks the applier first, for 32 submissions after each, for a second after a change of home or an outage, and for large payloads | always asking: two more hand-offs for every call. A shared filter of open keys: a contended cache line for each operation on the applying thread |
| limits across links | each handler posts what it holds on a board, once a step | fixed shares, which waste the window when one gateway is busy |
| leases | on the applying thread, fed by mail | a copy of the workers' table for consensus, which costs as much to make as the check does |
| waits' deadlines | a dense array, scanned when the earliest is due | a tree or a heap, which costs every call although nearly none reaches its deadline |
| waking | mail is urgent or quiet. Progress, manifests, heartbeats and credit are usually quiet | waking for each message, at about 15 µs of processor each |

Handlers use the monotonic clock, and only the replica leaves pauses out. That closed the known issue of waits that ran over on a starved replica.

## What failed

- **A message for each parcel.** Parcels had been limited to four in flight. Paced by time there are more, and the leader drops any that overtakes another.
  On the simulator's reordering network each resend got only one or two through, so votes were 2 s late, and 3 seeds in 400 missed their 5 s. Small parcels now share a message.
- **A window that grew with the rate alone** ignored an operator's small setting, and the overload scenario saw no refusals. It now grows to at most eight times the setting.
- **A worker's going was logged by the applier,** so a later job on the same link could overtake it, and be given to that worker. An end-to-end test found it. The handler now logs it in order, and screens submissions while a departure is being checked.
- **Tokio's timers** count in milliseconds, and frames are spaced by less. Short waits use a timerfd.

## What it gained

It has not been timed on a quiet machine. It landed as one commit, f4265202, to be compared with a3026c6f, so calls and consensus were not timed apart.
The spacing of frames and parcels in `crates/core/src/tuning.rs` is reasoned, and not tuned.

## What it still costs

A cluster that was upgraded from format 4 asks the applier about each key that could have been stored in another letter case, such as a random UUID. That is two hand-offs and a second look-up. Timed keys from the SDKs are spared.

# Checking the gateways from outside

**The problem.** [The outside checker](release-check.md) spoke version 1 of the protocol to replicas. It was ported from the documents and `proto/` alone, and now runs each scenario through standalone gateways and through embedded ones.
[The tests that changed](changed-tests-gateways-promises.md) are listed apart.

## What else is promised

[The first list](release-check.md#what-is-promised) stands, less its rows on paces, ignored dials and `Leave`. These are new, or were not checked before.

| promise | check |
| --- | --- |
| a refused try has no effect, even if another try of its key succeeds, and through a change of home | only a try that was not refused takes effect; a gateway keeps the rules for relaying |
| overload is refused with a code, and old work still finishes | every kind of refusal was given; every check, in `overload` |
| a retry may differ in its trace, delay, vote timeout, spelt-out defaults and JSON spelling, and the first try stands | a retry may differ in trace delay and spelling; the first try to be saved stands |
| `duplicate` means that the key was on record before this request | a duplicate has an original |
| a cancellation's answer is the job's final state. One that is refused or `not_found` does nothing | a cancellation is final; a job ends as its last attempt did |
| a gateway never restamps, merges or reorders deliveries, drops those of a link that it has left, and never claims a session | a gateway relays in order; a gateway keeps the rules for relaying |
| only a worker's own heartbeat renews its lease | only a heartbeat renews a lease; a gateway keeps the rules for relaying |
| a session's buffer is bounded, and its overflow spares other streams | a gateway keeps the rules for relaying |
| losing a gateway loses nothing, and reruns no job | every check, under faults on gateways |
| a gateway that reaches no majority gives an error within 2 s, and its streams go elsewhere | writes are refused within 2 s; most streams leave a minority within 5 s |
| a gateway exits soon after SIGTERM | a gateway stops within 5 s |
| replicas and gateways need no capability | replicas and gateways need no privilege |

**Which try took effect?** A check by key cannot tell, once a later try has succeeded. Each try therefore has its own trace, which is no part of the request and comes with each delivery and dispatch.
That covers every job that starts, and every transaction with a part on one of our own shards. Chance seldom gives the worst order of events, so `relaying` also plays both replicas to a real gateway.

**Not checked,** besides what the first list leaves out: that slow replicas and gateways are left or drained; that an outage closes no connection (moves are only counted); what a stolen gateway can do; balancers; and SDKs other than Rust's.

## What was found

`promises/run` with a release build of the gateways as they were when this checker joined them, seed 1, took 14 min 7 s and exited with 1. The machine had 32 cores and a load average of 40 to 234.
No work was lost, repeated or half done, and no refused try took effect. Outside `crowd`, the longest gap was 1.33 s and the slowest refusal 0.84 s.

**1. A first and only try is answered `duplicate`.** A standalone gateway sends a call again when it changes home, and passes on the second copy's answer. In `faults` that befell 7,569 keys. Embedded gateways never did it.

**2. Gateways that are short of packets stop serving, though the replicas are well.** Their links share a queue with the answers to their clients. A gateway then takes its replicas for silent and answers `no_quorum`, and the retries and
searches keep the queue full. With nine gateways the crowd was served for 12 s, collapsed at 24 s, and did not recover until the load ended 100 s later. No replica dropped a packet. One run of `crowd` each:

| gateways | packets a second, each | calls that succeeded | longest gap; for the crowd | errors over 2 s; the slowest | healthy workers' attempts that were lost |
| --- | --: | --: | --: | --: | --: |
| embedded only | 2,000 | 38,738 | **44 s; 44 s** | **40** of 1,877; 5.25 s | 0 |
| 3, as operations.md says | 2,000 | 57,538 | **9.15 s; 12.66 s** | **262** of 1,208; 7.02 s | **103** |
| 9 | 2,000 | 165,630 | 0.72 s; 1.24 s | **55** of 1,330; 3.35 s | **595** |
| 12 | 2,000 | 356,342 | 0.34 s; 1.69 s | **11** of 2,376; 2.70 s | **462** |
| 15 | 2,000 | 535,904 | 0.38 s; 0.67 s | 0; 1.69 s | **478** |
| 18 | 2,000 | 678,233 | 0.37 s; 0.57 s | **8** of 1,710; 2.30 s | 0 |
| 3 | 20,000 | 657,217 | 0.23 s; 0.55 s | 0; 1.80 s | 0 |

The last row shows that starvation is not the cause: its recorders waited for a core for up to 66% of the time, against 49% in the second row, and it met every limit. The eight late errors with 18 gateways all came at one moment, when
the recorder of six of them stalled for 1.1 s. So a rule by connections is not enough. This crowd wants about 12,000 packets a second, and was carried only when the gateways had three times that, and were no longer short.
Such a run cannot pass "the crowd was short of packets". The first two rows missed a part of that proof too, since too few streams were being served to count as a crowd.

**3. Smaller things.** One shard that does not read can hold 256 MiB of deliveries in a gateway, which then took 740 MB. An embedded gateway goes on delivering after a `Welcome`, although exchange.proto says that it then knows of no participant.

## With congestion control

**Seven gateways carry the crowd. Five do not, although five replicas with the same 2,000 packets each used to.** `crowd` now starts seven. That number was chosen after five and six had failed, so a pass shows that the load is carried
with 14,000 packets a second at the gateways, and the replicas' 10,000 besides. It does not show that Gavel bears a shortage as well as it did on 10,000 in all. With six, the system's author saw healthy workers lose 69 of 8,647 attempts.

These are all the checker's own runs of `crowd`, on one release build from about 5912efe, at seed 1. The machine was busy during the first.

| gateways | calls that succeeded | longest gap; for the crowd | errors over 2 s; the slowest | healthy workers' attempts that were lost | proof of the shortage |
| --- | --: | --: | --: | --: | --- |
| 5 | 202,549 | 1.53 s; **7.44 s** | **162** of 1,631; 4.49 s | **226** of 5,882 | passed |
| embedded only | 48,825 | **44 s; 44 s** | **24** of 2,094; 5.00 s | 0 of 1,719 | **missed:** each replica served a crowd for 1 to 7 s, of the 10 asked |
| 7 | 667,912 | 0.61 s; 1.28 s | 0 of 1,897; 1.48 s | 0 of 8,731 | **missed:** 48.7% of one gateway's packets waited, where over half must |
| 7, after the check of `resent` was mended | 664,660 | 0.50 s; 1.22 s | 0 of 1,919; 1.59 s | 0 of 8,504 | passed, with 50.6% |
| 7, after our client followed later changes to the protocol | 658,708 | 0.73 s; 1.26 s | 0 of 2,037; 1.51 s | 0 of 8,597 | passed, with 51.2% |

So there is no room on either side: six gateways fail, and seven are only just short of packets. The proof was not eased.

The whole command was run once, in 14 minutes, and exited with 1. No work was lost, repeated or half done. Outside `crowd`, the longest gap was 0.82 s and the slowest refusal 0.76 s. Besides the two proofs above, it found:

- **Two answers were `resent` although no replica had failed.** Each call was waiting at a gateway that changed its home by choice, once for balance and once for slowness, and was answered after 3.1 s. One was a first and only try.
  types.proto and guarantees.md give a replica's failure as the only cause. Nor did those clients' streams get the `Welcome` that exchange.proto promises for every change of home; participants' streams did.
  The check had relied on that `Welcome`, and now reads the gateway's metrics. Every scenario was then run again through standalone gateways, and passed.
- Eight forgeries were missed in `restore`. That was the forger's mistake: it took away the answer by which a key was known to have finished before the backup, so the key was no longer judged.

**Late requests and the final reads.** A closed socket goes on sending what it held. The author saw such requests arrive amid the final reads of two collapsed runs, which set off safety checks. The other scenarios mostly end in a blackout, and `crowd` does not.
Resetting the sockets would spare Gavel those requests, and excusing the keys would hide a real breach. So clients' machines, and then gateways', wait until TCP has nothing of theirs left to send. The run fails if that takes over 125 s.
The longest wait was 3.1 s, in the embedded `crowd`. The alarm did not recur, but we never reproduced it, so its cause is the author's reading. A request on a closed socket behind a 2 s cut was waited for, as it should be.

## Wrong guesses

- Our crowd at first sent a ping after every answered call. A run with six gateways had that fault, and is left out above.
- Some paused nodes died of SIGHUP in the first run, when the shell that had started it went away. Start a run in the background with `setsid`.

# Checking the promises from outside

**The problem.** `gavel-lab` and the simulator were written with the system, so they share its assumptions. [promises/](../../promises) was written by somebody who read only
the brief, the user documents, `proto/` and `--help`. It speaks HTTP and gRPC by itself, and takes its evidence from the shards' data and the jobs' own effects.

## What is promised

Checks are named as `promises/run` prints them. B marks the brief's own promises; the rest are from [guarantees.md](../../docs/guarantees.md) and the guides.

| promise | check |
| --- | --- |
| B: acknowledged work survives the loss of a minority, disks included, and a power cut of all | saved work is never lost |
| B: it reaches exactly one final outcome | each key has one outcome; all work finishes |
| B: a retry has no second effect. It gets `duplicate`; another body gets `key_reused`; a timed key expires no sooner than its retention | a repeat is a duplicate; transactions apply once everywhere or nowhere |
| B: each decision is applied at most once; every shard commits, or none | transactions apply once everywhere or nowhere; nothing stays prepared |
| B: participants reject older epochs, repeats and other clusters; a shard's fence is on its disk; sessions open in the current epoch | participants reject old epochs and repeats; fences never fall |
| B: participants never get uncommitted work, and a deposed leader can only repeat the truth | participants see only committed work; every leader tells the same story |
| B: one leader in each epoch | each epoch has one leader |
| B: an unanswered submission is saved or absent, and every replica says the same | replicas converge (each key from each replica, and the audit's digests) |
| B: nothing is accepted without a majority, and an old or empty disk does not make one | nothing is saved without a majority |
| B: the error comes within 2 s, and service resumes within 5 s | *timing:* writes are refused within 2 s; service resumes within 5 s |
| a refusal has no effect, ever | a refusal has no effect |
| `invalid`, `too_large` and `key_expired` are given when they should be | bad requests get their codes |
| reads are linearizable on every replica | reads never go back; saved work is never lost |
| `applied` means that the shards show it | applied means applied |
| an abort needs a no or a timeout, so a failover aborts nothing | aborts have a cause |
| a transaction's jobs exist if and only if it commits | jobs are enqueued only by a commit |
| an attempt starts once, with a higher token; `at_most_once` and `max_attempts` hold | attempts start once with rising tokens |
| only the current attempt ends a job; `lost`, `failed` and `cancelled` have their causes | a job ends as its last attempt did |
| a job that is completed by a transaction has one effect | a completing transaction happens once |
| no job starts before its delay is over | no job starts before its delay |
| an election reruns nothing | *timing:* elections rerun nothing |
| a shard on an old or empty disk is quarantined, and serves again on its own | a forgetful shard stops and nothing else does |
| PostgreSQL applies each part once, in both modes, whatever crashes | the transaction checks, on its rows |
| TLS is required; a token allows only its role and name; a revoked one is refused | tokens allow only their roles |
| all of this holds while replicas are added, removed and replaced | every check, in `members` |
| a backup holds all that was acknowledged before it began. A restore reuses no epoch or token, runs no timed key again, and is atomic once settled | every check, in `restore`, less what the lost cluster said after the backup began |
| a request that lists too much is `invalid`, and its stream carries on | bad requests get their codes |
| all of this holds while crowded fronts pace their streams, defer refusals, move streams by machine, and wait longer for their links | every check, in `crowd`; the crowd made fronts pace |
| a pace delays a request by at most 1 s | *timing:* a pace is at most 1 s |
| a full network costs time, and not service: the 5 s and the 2 s hold under a firm pace and ignored dials | *timing:* those two checks, in `crowd`; the crowd is served within 5 s |
| while no replica serves, streams wait where they are, and are welcomed there | the crowd waited; *timing:* survivors tell streams to wait |
| a word to wait has a problem, ends its frame, and lists its sender first | a stream is told to wait in due form |
| it lists only replicas that cannot serve | *timing:* a minority hides none of the majority |
| it is repeated within 2 s | *timing:* waiting streams mostly hear within 2 s. Only each replica's habit is judged, since the network drops some |
| a replica that starts among a crowd refuses connections for 2.5 s at most, if it has read its disk within one | *timing:* a restarted replica listens in time, however slow its disk |

**Not checked here.**
- Scale. The load is a few hundred keys a second, so the brief's 20,000 clients and two million entries are left to `gavel-lab`. Replicas did copy snapshots.
- Overload and its limits; memory that does not grow; every figure in performance.md. No run was ever refused as `overloaded`, so the 3 s for which such a refusal may wait are untried.
- How long a front holds requests when disks hang (1.2 to 4 s, and from 3.2 s on a full network), and when one that lags sends away its shards (1.2 s) and its other streams (up to 12 s). No disk is slowed here.
- The pace's 0.1 s for a shard and 0.5 s for a worker, the longer lease, and a crowd with TLS. Only what replicas send is limited, and not what they receive.
- **A replica that may not ignore dials.** The check runs replicas as root, so they always can. As the systemd unit is shipped, on a recent kernel, they cannot, and guarantees.md says that the 5 s and the 2 s are then sometimes missed.
- That at most 95% of dials are ignored, and only those from other machines. From outside, an ignored dial looks like a lost one.
- That a firm pace is only for clients, and holds an answer for 1.25 s at most. Firm frames are counted, but no run fails for having none.
- How long one stream takes to find a place. It is reported, but the 5 s are promised only for the cluster. A request that got no connection is not held to the 2 s.
- The limits on numbers, on lists in unary calls, and on unread replies.
- Wrong clocks; damaged, full or failing disks; a damaged backup; `trust-disk`, `--accept-data-loss` and `--rerun-jobs`; a PostgreSQL that has been rolled back, or two adapters at once.
- That three rebooted replicas of five refuse to serve. Only one rebooted replica beside two dead ones is tried.
- The Python and Go SDKs. The Rust one is used only through `gavel shard`, `gavel worker` and the commands. The crowd is our own reading of protocol.md, so it does not show that an SDK waits or keeps a pace.
- Priorities, attempt timeouts, `job retry`, how soon a dead worker's jobs move, traces, and contention for one item.
- Renewing and rotating certificates, the expiry of tokens, the limits on strangers, and most cells of the table of roles.
- Aborts as `refused` are taken on trust when a PostgreSQL shard has a part, since its adapter may vote no by itself.

## What was run

`promises/run` on **c9b4711**, 2027-01-01: a debug build, seed 1, six namespaces, on a 32-core machine that was busy with other work. It took 4 min 14 s. **Every promise was kept.**

| scenario | transactions | jobs | attempts and reads | final reads | faults | epochs | longest gap | slowest refusal |
| --- | --: | --: | --: | --: | --- | --: | --: | --: |
| `faults` | 44,302 | 39,177 | 188,178 | 417,395 | 82: 36 kills, 16 cuts, 13 pauses, 8 power cuts, 4 rollbacks, 3 wipes, 2 shards' disks swapped | 64 | 0.37 s | 0.04 s |
| `members` | 26,451 | 23,190 | 89,694 | 248,205 | 42: 17 kills, 7 cuts, 9 pauses, 6 power cuts, 2 rollbacks, 1 wipe; and a replace, an add and a remove | 44 | 0.69 s | |
| `restore` | 11,177 | 9,755 | 38,753 | 104,660 | 9: 5 replicas lost, 3 pauses, 1 kill; and 407 doubts settled | 6 | 0.39 s | |
| `fences` | | | | | 9 trials | | | |

The gap is the longest time with a majority and no new key acknowledged. On e7990a6, the same command passed, and so did `faults` with TLS at seed 3 (1.09 s), and `members` on seven namespaces at seed 2 and twice the load.

It was run again on **51d231e**, with a release build and seed 1. **Every promise was kept,** in namespaces and on separate machines.

| where | scenario | transactions | jobs | final reads | epochs | longest gap | forgeries caught |
| --- | --- | --: | --: | --: | --: | --: | --: |
| six namespaces, on a busy machine | `faults` | 44,320 | 39,027 | 416,735 | 66 | 0.31 s | 28 of 28 |
| | `members` | 25,859 | 23,156 | 245,075 | 41 | 0.46 s | 27 of 27 |
| | `restore` | 11,184 | 9,726 | 104,550 | 6 | 0.46 s | 26 of 26 |
| six machines for each, with TLS | `faults` | 110,425 | 97,911 | 1,041,680 | 58 | 0.32 s | 29 of 29 |
| | `members` | 17,637 | 15,482 | 165,595 | 26 | 0.80 s | 27 of 27 |
| | `restore` | 7,759 | 6,705 | 72,320 | 6 | 1.06 s | 26 of 26 |

`fences` passed too. The separate machines had no PostgreSQL shards, and one rollback in their `members` was only a kill. All of these loads are light: at the full peak on a hundred machines,
the lab saw [timing promises broken](../decisions/surviving-a-failover.md#7-a-hundred-machines).

It was run again, unchanged, on **21fa6ce**, after pacing was added: a release build, seed 1, six namespaces, 4 min 13 s. **Every promise was kept,** and again with the trial of long lists added.

| scenario | transactions | jobs | attempts and reads | final reads | faults | epochs | longest gap | forgeries caught |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| `faults` | 44,573 | 39,388 | 189,541 | 419,805 | 82 | 65 | 0.30 s | 28 of 28 |
| `members` | 26,440 | 23,198 | 90,026 | 248,190 | 42, and three changes | 49 | 0.23 s | 27 of 27 |
| `restore` | 11,181 | 9,804 | 38,272 | 104,925 | 9, and 381 doubts | 6 | 0.25 s | 26 of 26 |

## The release

**On the final server, c05c299, the whole command kept every promise.** It was run once, on 2027-01-01: a release build, seed 1, 6 min 41 s, exit code 0. The check had [its strict proof of the shortage](#the-shortage).
The machine was very busy, so [some faults were milder than planned](#milder-faults). Two earlier servers did not pass at first.

The whole command was run on **5b71154** at seed 1. `faults`, `members`, `restore` and `fences` passed. `crowd` kept every safety promise, but **broke "waiting streams mostly hear within 2 s"** on one replica. c1d026f mends that.

It was run on **0544981**, 2027-01-01, with a release build and three new checks: once whole at seed 1, in 6 min 46 s, and once more for `crowd` at seed 3.
**At seed 1 no promise was broken, but the command did not pass.** It exited with 2, because [the proof of the shortage fell short](#the-shortage) in `crowd`. **At seed 3 it passed.** One of its two wipes was only a kill.

In scratch runs of `crowd` at seeds 25 to 48, "a restarted replica listens in time" then failed in 5 of 24. c05c299 shortens that wait, and changes nothing else in the server. It failed in 4 more,
and [the check proved to be wrong](changed-tests.md#when-a-restart-begins) about a wipe that was made only a kill. The final run had no such wipe, so it did not need that mend.

**[Those scratch runs](../decisions/ignoring-dials.md#the-designs) also missed the 2 s:** one of 24 on 0544981, and two of 24 on c05c299. The latest error took 2.56 s. That was not mended. guarantees.md now admits it,
and the check still allows only 2 s. So one pass does not show that `crowd` always passes.

| commit | scenario | transactions | jobs | final reads | faults | epochs | longest gap | slowest refusal | forgeries caught |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| 5b71154 | `faults` | 44,444 | | 418,920 | | | 0.25 s | | 28 of 28 |
| | `members` | | | | | | 0.23 s | | 27 of 27 |
| | `restore` | | | | | | 0.31 s | | 26 of 26 |
| | `crowd` | | | | | | 3.05 s; 4.21 s for the crowd | 1.59 s | 33 of 33 |
| 0544981 | `faults` | 44,229 | 39,489 | 418,590 | 82 | 49 | 0.60 s | 0.06 s | 28 of 28 |
| | `members` | 25,637 | 22,860 | 242,485 | 41, and three changes | 34 | 0.43 s | | 26 of 26 |
| | `restore` | 10,913 | 9,661 | 102,870 | 9, and 658 doubts | 6 | 0.72 s | | 26 of 26 |
| | `fences` | | | | 9 trials | | | | 1 of 1 |
| | `crowd` | 24,252 | 21,784 | 230,180 | 10 | 10 | 0.53 s; 1.50 s for the crowd | 1.16 s | 37 of 37 |
| | `crowd`, seed 3 | 24,212 | 21,726 | 229,690 | 10 | 9 | 1.03 s; 1.47 s for the crowd | 1.27 s | 37 of 37 |
| **c05c299** | `faults` | 44,025 | 38,881 | 414,530 | 82 | 39 | 0.90 s | 0.84 s | 28 of 28 |
| | `members` | 25,552 | 22,574 | 240,630 | 41, and three changes | 24 | 1.66 s | | 26 of 26 |
| | `restore` | 10,744 | 9,347 | 100,455 | 9, and 582 doubts | 6 | 0.81 s | | 26 of 26 |
| | `fences` | | | | 9 trials | | | | 1 of 1 |
| | `crowd` | 22,919 | 20,357 | 216,380 | 10 | 7 | 0.29 s; 1.23 s for the crowd | 1.89 s | 38 of 38 |

| `crowd` | packets sent | dropped | firm frames | dials | silences over 2 s in a wait | searches over 5 s, given a majority |
| --- | --: | --: | --: | --: | --: | --: |
| 0544981, seed 1 | 552,697 | 8,697 | 116,296 | 23,544 | 176 of 4,536; longest 2.64 s | 59 of 10,276; longest 6.29 s |
| 0544981, seed 3 | 531,756 | 4,812 | 117,288 | 23,886 | 140 of 7,055; longest 3.30 s | 448 of 11,262; longest 12.55 s |
| **c05c299**, seed 1 | 494,773 | 4,980 | 113,457 | 21,159 | 87 of 4,174; longest 2.90 s | 224 of 10,297; longest 7.17 s |

<a id="the-shortage"></a>**The shortage.** Over half of each replica's packets must have waited, or the run does not count as short of packets. On 0544981 at seed 1, 46% of replica-3's did: 55,100 of 118,928. It led for most of the run, and a leader sheds its streams.
The other four passed, and every replica's queue overflowed. So the run is weaker evidence than the check asks for. 13915e9 then eased the check, and [a second reader restored it](changed-tests.md#the-proof-of-the-crowds-shortage). Each replica must now also have had a crowd for ten seconds, in which most of its packets waited.
On c05c299, 54% to 73% of each replica's packets waited, and each had a crowd for 28 to 60 seconds. That margin is thin, so a sound server may fall short again.

<a id="milder-faults"></a>**Milder faults.** On 0544981 at seed 1, 17 of 40 `gavel cluster lead` commands in `faults` failed within their 1 s, 15 of 33 in `members`, and 1 of 6 in `crowd`. So some faults that were meant for the leader may have hit a follower.

On c05c299, 23 of 40 failed in `faults`, 20 of 33 in `members`, and 2 of 6 in `crowd`. The load average was 80 at the start and 35 at the end, on 32 cores. No check fails for any of this:

- By the replicas' own statuses, one of the 16 steps that name a leader missed it in `faults`, and none in `members` or `restore`. The storms were not counted.
- **In `crowd`, "kill the leader" and "pause the leader" both hit a follower.** The leader was still cut off twice, and wiped.
- Faults began up to 2.5 s late, and ended on time. In the storm of `members`, two cuts lasted under 0.1 s, and two kills were followed at once by the restart.

### On separate machines

The server was **0544981**, and not the final one. Each virtual machine had 3 cores. The seed was 1, and there was no PostgreSQL. **Every promise was kept,** and each `check` exited with 0.

| scenario | machines | transactions | jobs | final reads | faults | epochs | longest gap | slowest refusal | forgeries caught |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| `faults` | 6, with TLS and tokens | 44,310 | 39,273 | 417,915 | 78 | 61 | 0.92 s | 0.06 s | 29 of 29 |
| `members` | the same | 26,352 | 23,242 | 247,970 | 41, and three changes | 44 | 0.28 s | | 27 of 27 |
| `restore` | the same | 11,172 | 9,712 | 104,420 | 9, and 420 doubts | 6 | 0.45 s | | 26 of 26 |
| `crowd` | 12, without TLS | 24,649 | 21,690 | 231,695 | 10 | 7 | 0.84 s; 1.39 s for the crowd | 1.13 s | 38 of 38 |

- `members` and `crowd` were recorded twice. One machine's record of the first pair was lost in copying, so that pair was never judged.
- `crowd` was judged at 13915e9, and again with the strict proof of the shortage. It passed both: 73% to 85% of each replica's packets waited. The queues sent 545,451 and dropped 19,336.
- Its waiting streams had 459 silences over 2 s, of 5,452, and the longest was 3.60 s. Of 11,050 searches with a majority, 200 took over 5 s, and the longest 7.51 s.
- **It was milder than planned.** "Kill the leader" and "cut off two" missed the leader, one cut came 1.8 s late, and one of the two wipes was only a kill.
- In the other three, every step that names a leader hit it, although 8 of 40 `lead` commands failed in `faults`, and 9 of 33 in `members`.
- `members` and `restore` gave the check of the 2 s nothing to judge, as in namespaces. `fences` needs no cluster, and was not run there.

## With a crowd

None of those loads makes a front pace, so `crowd` was added: 2,100 streams from seven addresses, a tenth of them workers, each making two calls a second, all recorded. The replicas' own
machines add 200 keys a second over HTTP and unpaced gRPC. Its ten faults are in six steps. **On 21fa6ce it kept every safety promise, and missed timing promises in every run that was short of packets.**
These are all the runs that were made on it, in order, at seed 1 on a busy machine.

| packets a second | longest gap | for the crowd | refusals over 2 s | slowest | paced frames | dropped packets |
| --- | --: | --: | --: | --: | --: | --: |
| 2,000, a guess | **44 s** | **44 s** | **158** of 627 | 6.3 s | 15,594 | 2,398,664 |
| no real limit, to measure the need: 8,500 | 0.20 s | 0.23 s | 0 of 1,084 | 0.6 s | 59,614 | 0 |
| 6,000, beside the next run | 4.5 s | **11.4 s** | **35** of 816 | 5.3 s | 89,193 | 145,334 |
| 2,000, without the HTTP and unpaced load | **44 s** | **44 s** | **90** of 259 | 5.0 s | 27,299 | 1,604,207 |
| 6,000, in the whole command | 1.0 s | 2.9 s | **31** of 751 | 5.3 s | 121,155 | 92,882 |

The last took 106 s, with 24,502 transactions, 21,749 jobs, 344,154 calls and 231,255 final reads. Each replica had 719 to 969 streams at its fullest, and 59,212 of the paced frames went to clients.

- **When the majority was lost, the crowd's redials filled the survivors' network.** Errors then took up to 5 s. At 6,000, 64 of the 66 late calls were HTTP, and none was the unpaced gRPC's.
- **When it returned, they could keep it from serving.** With the rests that the protocol then had, each stream still dialled about once a second, however full the network was. At 2,000 that alone prevented service
  until the limit was lifted, although the crowd had been mostly carried before the first fault. At 6,000 the next fault came before it had recovered, and two newly elected leaders soon lost the lead.
  guarantees.md excused only streams that ignore the pace.
- **Our client was not the cause,** though its dials may cost more packets than an SDK's. With three followers killed for 4 s in place of the leader, the lab's `short-of-packets` acknowledged nothing for 6.1 s, and gave 14 errors late (one run).

**Since then,** streams [wait through an outage](../decisions/an-outage-in-a-crowd.md) in place of resting, a pace can be firm, and a replica [ignores some dials](../decisions/ignoring-dials.md). The crowd was rewritten
to follow the new protocol.md. [The runs of the release](#the-release) have the results, at the first limit of 2,000 packets.

The scenario was eased four times after a failure. **All four are undone.** The queue must still overflow on each replica, which the third had added.

| change | why it was made | why it was undone |
| --- | --- | --- |
| 6,000 packets, not 2,000 | 2,000 was chosen before the need was measured, and collapsed before the first fault, so the later faults tested nothing | a limit must not be eased after a failure |
| a pace that comes with a `Leave` is counted as a rest | 1,250 ms looked like a breach of the 1 s, but that stream sent nothing more | there are no rests now. Every pace is held to 1 s |
| proof of the shortage: each replica's queue overflowed, and over half of all packets waited | it was over half of each replica's. One that was down or cut off for three of the steps had 45% | a second reader found it to be an easing. It is over half of each replica's again |
| the same, and over half of each replica's while it had a crowd | one that mostly led had 46% | [an easing too](changed-tests.md#the-proof-of-the-crowds-shortage). What it added is kept, beside the old demand |

## That the checker can fail

Each `check` plants up to 38 forgeries in the record that it has just passed, at least one for each check that has material there, and fails if one is missed. It was also given two real faults, on 50ef849:

| Gavel was told to | what the check said |
| --- | --- |
| trust old disks (`GAVEL_TRUST_DISK=true`), in `faults` | 15 safety checks broken, with 133 writes acknowledged by no true majority and 485 numbers or tokens given twice |
| run its shards with `--no-sync`, in `members` | four broken: after the power cut, every stock shard had lost data and was quarantined. So the power cuts are real |

## What was found

- **On 50ef849, a PostgreSQL shard never came back after a restore.** It did not answer the call for an inventory, so 453 doubts could not be settled. That had already been found by reading, and passes since e5375bb.
- **On 21fa6ce, a crowd that was short of packets [missed the 2 s and the 5 s](#with-a-crowd).** It was mended by [waiting](../decisions/an-outage-in-a-crowd.md) and by [ignoring dials](../decisions/ignoring-dials.md).
- **On 5b71154, one replica was mostly late in telling its waiting streams to wait on.** c1d026f mends that.
- **On 0544981 and c05c299, 3 of 48 scratch runs of `crowd` gave a few errors late,** by 0.6 s at most. That is not mended.
- No other breach, of safety or of timing, in the runs told here.
- On 0544981, `crowd` [did not prove its shortage](#the-shortage) on one replica. There and on c05c299, some streams searched for over 5 s while there was a majority, and one for 12.55 s. guarantees.md allows that.
- Not a promise, but worth knowing: a stock shard on the wrong disk serves `GET /stock` from it for the moment before it is quarantined, 0.2 s in our case.

Four alarms were the check's own mistakes, and each was mended as narrowly as we could:

| alarm | cause | change |
| --- | --- | --- |
| `applied`, but not on the shard | the read hit the empty disk that we had just swapped in | reads of that shard are not judged during its swap |
| a shard was not quarantined | a slow disk left it 4 ms to run | the swap lasts until it exits, or for 10 s |
| timed keys expired early after a restore | that is how a restore keeps them from running twice | allowed for keys made before the restore. Such keys are now resent, and one that the backup held must still be known |
| a restarted replica listened late | a wipe that was made only a kill was timed from before its restart | it is timed as a kill |

## Choices

- **One program for one machine and for several.** The local run starts the same `promises/run machine` in six network namespaces, so it rehearses the other.
- **A fixed timetable, with `gavel cluster lead` before each step,** in place of "whoever leads". Machines that cannot talk could disagree on the leader, and wipe a majority between them.
- **Our own HTTP/2 and protobuf,** about 200 lines, since test machines may have no packages, and the SDKs hide the epochs and retries that we want to see.
- **An impostor for the fences.** A sound cluster gave our own participants fewer than ten stale messages in a run, which proves little.

## Reading the lab, the simulator, the shards and the other SDKs

Read in full, apart from their tests: `crates/lab`, `crates/sim`, `crates/shards`, `crates/sdk/src/shard`, `crates/cli/src`, the console, the Python and Go SDKs, and `examples/`.
The reading found no lost data, wrong outcome or unbounded queue. A search for names that nothing uses found none, and no file there is over 400 lines. So little changed:

- The lab's `run` and `across` share what a fault's target means, how a fault is first recorded, the asking for digests until they agree, and their time limits.
- The command line's `listings.rs` is gone: each listing is beside its command. `Wish::join` replaces two spellings of it. A few tuples have names.
- 300 simulator seeds, half of them with changes to the group, give the same traces and counts as before.

Two gaps that [a second reader had noted](changed-tests.md) are closed, on one machine and on several. Their three tests fail on the earlier code, where each run passed.

| gap | now | why so |
| --- | --- | --- |
| The end of the load could shrink a late fault to nothing. | If that takes over a tenth of its time, and over 0.1 s, the report has `cut_short_s`, and the run fails. | Holding the fault for longer would test it without load. The margin is for faults that are meant to last until the end, as those of `versus` are. |
| A silent replica could be hit as a `follower`, and `run` hit anybody if it knew of no leader. | The fault waits until a running victim says that it does not lead. | The answer can still be half a second old. Each kind of fault already had its own proof that it bit. |

**Left as it was.**
- `across` still writes its own command lines and firewall rules, beside those of `rig/layout.rs` and `rig/firewall.rs`. The command lines could be one. The rules differ in kind, as do the two ways of drawing victims.
- In `run`, a fault that is late because the lab itself was busy, as when it copies old disks, is still lifted on time, and so is shorter. Only its `for_s` in the report shows that.
- `gavel dev --port 740` (or 74, or 7) leaves `GAVEL_ENDPOINTS` out of its suggestions, because it takes that port for the start of 7401.

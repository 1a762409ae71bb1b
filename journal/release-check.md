# Checking the promises from outside

**The problem.** `gavel-lab` and the simulator were written with the system, so they share its assumptions. [promises/](../promises) was written by somebody who read only
the brief, the user documents, `proto/` and `--help`. It speaks HTTP and gRPC by itself, and takes its evidence from the shards' data and the jobs' own effects.

## What is promised

Checks are named as `promises/run` prints them. B marks the brief's own promises; the rest are from [guarantees.md](../docs/guarantees.md) and the guides.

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

**Not checked here.**
- Scale. The load is a few hundred keys a second, so the brief's 20,000 clients and two million entries are left to `gavel-lab`. Replicas did copy snapshots.
- Overload and its limits; memory that does not grow; every figure in performance.md.
- Wrong clocks; damaged, full or failing disks; a damaged backup; `trust-disk`, `--accept-data-loss` and `--rerun-jobs`; a PostgreSQL that has been rolled back, or two adapters at once.
- That three rebooted replicas of five refuse to serve. Only one rebooted replica beside two dead ones is tried.
- The Python and Go SDKs. The Rust one is used only through `gavel shard`, `gavel worker` and the commands.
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

It was run again on **51d231e**, after the last change to the server, with a release build and seed 1. **Every promise was kept,** in namespaces and on separate machines.

| where | scenario | transactions | jobs | final reads | epochs | longest gap | forgeries caught |
| --- | --- | --: | --: | --: | --: | --: | --: |
| six namespaces, on a busy machine | `faults` | 44,320 | 39,027 | 416,735 | 66 | 0.31 s | 28 of 28 |
| | `members` | 25,859 | 23,156 | 245,075 | 41 | 0.46 s | 27 of 27 |
| | `restore` | 11,184 | 9,726 | 104,550 | 6 | 0.46 s | 26 of 26 |
| six machines for each, with TLS | `faults` | 110,425 | 97,911 | 1,041,680 | 58 | 0.32 s | 29 of 29 |
| | `members` | 17,637 | 15,482 | 165,595 | 26 | 0.80 s | 27 of 27 |
| | `restore` | 7,759 | 6,705 | 72,320 | 6 | 1.06 s | 26 of 26 |

`fences` passed too. The separate machines had no PostgreSQL shards, and one rollback in their `members` was only a kill. All of these loads are light: at the full peak on a hundred machines,
the lab saw [timing promises broken](surviving-a-failover.md#7-a-hundred-machines).

## That the checker can fail

Each `check` plants up to 29 forgeries in the record that it has just passed, at least one for each check that has material there, and fails if one is missed. It was also given two real faults, on 50ef849:

| Gavel was told to | what the check said |
| --- | --- |
| trust old disks (`GAVEL_TRUST_DISK=true`), in `faults` | 15 safety checks broken, with 133 writes acknowledged by no true majority and 485 numbers or tokens given twice |
| run its shards with `--no-sync`, in `members` | four broken: after the power cut, every stock shard had lost data and was quarantined. So the power cuts are real |

## What was found

- **On 50ef849, a PostgreSQL shard never came back after a restore.** It did not answer the call for an inventory, so 453 doubts could not be settled. That had already been found by reading, and passes since e5375bb.
- No other breach, of safety or of timing.
- Not a promise, but worth knowing: a stock shard on the wrong disk serves `GET /stock` from it for the moment before it is quarantined, 0.2 s in our case.

Three alarms were the check's own mistakes, and each was mended as narrowly as we could:

| alarm | cause | change |
| --- | --- | --- |
| `applied`, but not on the shard | the read hit the empty disk that we had just swapped in | reads of that shard are not judged during its swap |
| a shard was not quarantined | a slow disk left it 4 ms to run | the swap lasts until it exits, or for 10 s |
| timed keys expired early after a restore | that is how a restore keeps them from running twice | allowed for keys made before the restore. Such keys are now resent, and one that the backup held must still be known |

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

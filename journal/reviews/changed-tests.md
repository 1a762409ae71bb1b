# Fault tests that were changed after failing

A fault test that fails means that the system gets fixed. If the test is what is wrong, its replacement must be as strict, and somebody else must check it.
This is that check. A star marks a change made before the test's first commit, where only its author's account of the original survives.

| test | what changed, and why | verdict |
| --- | --- | --- |
| e2e, a rebooted replica with another gone * | The first write may be `outcome_unknown`, since the survivor may pass it on. A second must be refused outright. | Justified. It now also demands that whatever was refused is absent afterwards. |
| the same | The advice to trust the disk is read once the replica has started. | As strict. |
| e2e, a pending transaction's job key * | `overloaded` while pending, since an abort would free the key; `key_reused` after the commit. | Stricter. |
| e2e, bad requests * | One shard named twice is legal, and became a positive test. Two wordings and an exit code. | No fault is involved, and each is still asserted. |
| lab, two leaders in an epoch | Allowed for 500 ms, to get round a misleading status. | Was weaker. The status was fixed, and the check is strict again. |
| `tallowbrook-*` | Nothing. | Byte for byte as the customer gave them. |
| `leader-stall`, `orphan-suffix` | 64 clients and 20 participants' connections, instead of 2,000 and 2,600, which swamped the leader that they all use. | Rates and expectations are the same, and one replica was never meant to carry that many packets. But it is **a lighter load**, and the first shape has not been run since the fixes for overload. |
| `retry-storm` | Participants shared connections here too. | Weaker, with no such reason, since they use every replica. **Restored.** It failed at full size in this shape, until [the failover work](../decisions/surviving-a-failover.md). |
| `retry-storm` | The leader is paused instead of killed, and the storm comes 30 ms later, because too few clients were left waiting. | Harsher, with the same limits. |
| storage, a rotten witness * | The flip is aimed at the record. | Justified. Every byte of the record is now tried. |
| storage, setting aside | Looks for the segment's contents instead of a folder's name. | Stricter. |
| storage, formatting again * | The expected outcome. | Both tests demand the safe one: refusal, or a stale disk. |
| storage, damage to the log | Aimed at frames, since zeros now follow them. | Justified, but weaker: it also cut off the zeros, so no test saw a torn write as it now looks, and a saved failing case was deleted. Both are back. |
| state properties, what shards are told | A delivery that is answered within its own entry is not sent. | Weaker: any missing delivery passed. Now only one that the same entry acknowledges. |
| simulator, abandoned streams * | Their messages are no sign of life for the current stream. | It is what the SDK does. |
| simulator, a shard's acts * | Noted even if the save then crashes. | Stricter. |
| simulator, skipped parts * | An aborted part may leave no trace on its shard. | Weaker: that excused parts that had voted. Now only those with no vote on record. |
| scenario, an election reruns nothing * | Waits for the job to start. | Justified. But a paused leader can carry on with no election, so it is now also killed. |
| scenario, catching up by snapshot * | 600 keys instead of 200, or no snapshot was fetched. | Stricter. |
| simulator, a slow fetch (seeds 19439, 71015, 80428) | A fetch's random delay, of up to 12.8 s, outlasted healing, and so counted a fault that had not ended. At first, any over 2 s was made to fail at 2 s. | That was **weaker**, since no fetch was slow and then succeeded. Its reviewer replaced it, and its author checked the replacement: the whole delay stands while faults last, and only what is still pending 2 s after healing fails. The server's probes of a silent transfer were tried by hand (2.0 s), and have no test. |
| simulator, a stalled snapshot save (seed 102590) | Healing ends a delay on saving a snapshot, as it already did for the log and the keys. | Justified, and as strict: the 5 s start when the faults end, and until then the stall is as long as ever. |
| simulator, the closing comparison (seed 16912) | A replica's replies sat behind a message delayed before healing, so it was merely behind when compared. The 500 ms of quiet now start once no link is held up. | Justified, and as strict. The old test counted a fault that had not ended. The wait depends only on the network, never on a replica's progress, and a delay is at most 1 s. The assertions, the faults and the 5 s and 60 s limits are the same. The seed fails without the wait, passes with it, and is kept. |

Two more scenarios were changed in the course of this check, and have since had a second reader. In both the story's premise had not come about, and the final
assertion is untouched.

- **A shard that has forgotten a vote.** Its "old" disk was a random backup that already held the vote; in stories it is now the empty one. As strict: the vote is
  always lost. Random runs still restore older disks that are not empty, but no scripted story does.
- **An entry on a minority.** It had never reached the log, behind two entries of reconnections. Those now settle for 500 ms first. Stricter: the story also asserts that the entry is there.

## Slow reads of the log, and seed 443

A new scenario needed reading a segment to be slow. For one commit the random campaign's reads and trims were eight times as slow too. Seed 443 then failed its closing check,
and the campaign's timing was put back. Undoing a delay after a failure is what the rule forbids, so the failure was reproduced and explained.

With that delay, 7 of seeds 400 to 1,199 fail, on the later code as well, in two ways. Neither loses a key.

| seeds | what happens | evidence |
| --- | --- | --- |
| 443 at the time; 697, 850, 901, 1000 | The closing check takes a replica that serves to have caught up. One that came within 500 ms of the leader serves for 1.2 s more, while it gains a few entries with each slow read. | Traced for the last four. All five pass every closing check when it comes 2 s later. |
| 455, 1109, 1172 | Service does not resume in 5 s, because one read that began under faults lasts 5.2 to 7.8 s past healing. Healing ends every other delay on a disk, but not this one. | With it ended too, these pass, and of seeds 0 to 2,999 only 850 fails. |

**Verdict.** The campaign's timing, faults, limits and assertions are what they were before. Scenarios have slower reads than before, and the same assertions. Two things did change:

- A new random setting moves every seed's story, so 443 and the other kept seeds no longer tell theirs.
- Shortcuts count as snapshots fetched, which **weakened** the demand that enough are. The campaign now demands enough of each kind of fetch.

Both false alarms remain possible at the present timing, if rarer, and no random run has reads that are slow throughout.

## The SDKs' conformance suite

| what changed | verdict |
| --- | --- |
| The stale-epoch test abandons its stream by a `Leave` with a problem. | As strict: the good dispatch still comes only on the old stream, behind the forged one. But it had been the only test to move a worker for balance. A new one does, with a job running and a dispatch on its way. |
| Agents print to a file. | Stricter. An assertion that something was not said now sees all that was. |
| The proxy drops the cluster's own requests to move for balance. | No assertion changed, and it removes only a disturbance that no test could count on. Tests that inject such a request cover clients and workers, but not shards. |

## The simulator, read as an adversary

| what was weak | now |
| --- | --- |
| A flipped bit could land in the zeros after a segment's frames, and do nothing. | It lands in a frame, and the scenario demands that most are noticed. |
| A fetch from a silent replica failed at once, and a paused one served it. Transfers were atomic. | It hangs for up to 10 s, as the server's does. Transfers break half way, and bring keys from beyond their snapshot. |
| The fence was judged by the participants' own counters, and a session's epoch did not count as seen. | It is also judged by what they do, against every epoch that reached them. |
| A decision was compared with the payloads, and not with the votes. Nothing checked deadlines. | The decision and its cause must follow from the recorded votes. No vote may time out early, counting afresh in each epoch. |
| A bare majority had only to acknowledge one new key. | It must also finish every open transaction within the 5 s. |
| Three fixed bugs had only a seed, and a seed's story changes with the code. | Each has a scenario, and is a planted bug, as are the roll call's deadlock and deadlines that are not restarted. |

Seeds 0 to 15,999 passed after these changes, and all 20 planted bugs were caught. Still outside the simulator: the SDK's dialling and retries, the real key store, and the
shard's own disk. The 2 s limit on a refusal is checked by scenarios only.

## Choosing a leader to hit, across machines

`shares_with_skewed_clocks…` twice ended with a fault that hit nobody. The replicas' logs show one leader throughout. On a starved machine each share's latest question had gone unanswered
for 500 ms, and the lab took that to mean that nobody led. The leader's answer came 22 ms and 40 ms after the fault was due.

A share now falls back on the last answer that it had, unless a fault has hit its replica since. The victim must still say that it leads: the share waits for that answer, where it used to give up.
The test's workload, limits and assertions are the same, including that each fault comes within 0.5 s and hits the leader of the time. A new test stops a leader just before it is to be killed, and failed
with the same message before the change.

**Verdict of a second reader.** That test is as strict. A share hits its replica as the leader only on a latest answer that says so, as before. The test also compares each victim
with the epochs, and takes a fault's time from after the wait. But the lab itself is **weaker** for any other workload across machines, in two ways:

- **A late fault shrinks to nothing, and the run passes.** The share waits up to 30 s for the leader's answer, but still lifts the fault at `at_s + for_s`, and the merge only counts victims.
  With the leader stopped from outside for 4 s, a pause of 2 s that was due at 4 s came at 6.7 s and lasted 1 ms. The run ended with status 0, where a fault that hit nobody gives 2. The new test has this shape
  and does not notice: with its faults and its stall, the kill of 0.5 s lasted 3 ms. The wait should be short, and a fault that misses it should end the run.
- **The remembered answer has no age limit, and nobody checks that a `follower` is one.** If the shares hear nothing throughout an election, they agree on the old leader, and may hit the new one
  as a follower. That took an answer about 0.6 s old at most; now any silence will do. This was found by reading, and not provoked.

## An operations drill that failed `replicas_agree`

[The drill](../runs/operations.md) asked five replicas for their digests in turn, once, and the state's differed between the first three and the last two. It now asks all at once, and again for up to 10 s.

**Verdict of a second reader.** The old check was wrong, and the change is justified. Two shards moved to another replica between the asks. A claim goes through the log and raises the `serial`
of the session's holder, which `Image::digest` covers. The failed run's histories show it:

| seconds past 10:36 | |
| --- | --- |
| 45.5 | The last work reaches a worker. |
| 47.9 | The 200 clients leave, so only the 8 streams of the shards and workers are left to balance. The asking starts. |
| 48.98 | Both shards of one process claim again, and are answered 3 ms later. A replica with one stream too many sheds it after about a second. |
| 49.35 | Each gets the empty delivery that brings its floor after attaching. No other shard or worker hears anything during the asking. |
| 50.3 | The asking is over. Five equal asks would have begun the third at 48.9 and the fourth at 49.4. |

The asks were not timed and the replicas' data was not kept, so the last step is an inference. But it reproduces. With the participants crowded onto one of five replicas, the state's digest
changed five times in the 2.6 s after the clients left, in four runs of four, each time as a process attached again. The keys' digest never changed, and all five replicas went through the same values.
In six runs without crowding, nothing changed in 12 s.

- It is the asking again that makes the check sound. One of those rounds, asked all at once, still straddled a move. A lasting difference fails as before; one that is overwritten within 10 s would not, here or in `gavel-lab run`.
- The six agreements after the failure prove less than they seem to, since the workers had been stopped by then, and their rows were gone.
- **Two comments mislead.** `AuditResponse` says that replicas idle "for a moment" agree, and `Image::digest` says that it hashes work. It hashes sessions too, so it changes with no work at all
  whenever a shard or worker attaches or a worker leaves, and balancing causes that by itself for seconds. The response does not say which entry it reflects, so a caller cannot tell a change from a divergence.

Both were then partly mended. A fault that had to wait lasts its time less 0.1 s, unless the load ends first, and a `follower` that says it leads ends the run. One that is silent is still hit.

**Verdict on that mend,** by reading. Nothing is weaker, and the new assertion would have failed on the 3 ms kill. But both defects are only partly mended:

- A late fault lasts its time less 0.1 s, unless the load ends first. Then it is lifted at once, and the run passes. The wait is still 30 s, and the merge checks neither when a fault came nor how long it lasted.
- A `follower` is spared only if its latest answer says that it leads. One that is silent, which was the case described, is still hit. That check has no test.

## Three alarms of the outside check

[All three](release-check.md) were false, says a second reader who had the failed runs' output, and the records of the first and third.

| change | why the alarm was false | verdict |
| --- | --- | --- |
| Reads of a shard are not judged during its swap. | The read came 0.15 s after the shard started on the wrong disk, and 0.09 s before it exited. On its own disk it had the commit. Gavel promises quarantine, and does not hold a shard's data. | Justified. It excuses only that shard, from 0.25 s before the swap to 0.25 s after. Final counts are still judged. |
| The swap lasts until the shard exits, or for 10 s. | Swapping took 3.6 s of the 4 s, and left the shard 4 ms. | Justified, and status 1 is still demanded. But the shard now has **10 s where it had under 4**, though no time is promised. The recorder's other faults can still shrink unnoticed when they begin late. |
| `key_expired` is allowed for timed keys made before a restore. | It is the documented answer, and all 26 came from the restored cluster. | **Wider than it need be.** It ignores when the answer was given, so the old cluster may expire a fresh key too: two forged histories of that kind passed. It should hold only for answers after the restore, as all 111 in three records were. A key that the backup held, or one made after the restore, is still caught. |

The last applies only to `restore`. There, too, a lost timed key that is taken for new is noticed only if a shard's count shows it, since nothing demands `key_expired`.
The storm that came with these changes takes the place of one of the five drawn steps in `members`.

## Other changes since 588b1a4

No existing workload file changed, no seed was dropped, and no limit was loosened. These had no entry here:

| what changed | verdict |
| --- | --- |
| e2e, a dead shard's listing was compared on four fields for a while, and is now compared whole again. | As strict as at first. Of four new fields, three must be null and `owed_for_ms` a number. |
| e2e, two tests in `connections`, and `client_of`, turn off the learning of addresses. | As strict. Otherwise they would escape the replicas or the slow proxies that they were given. |
| e2e, a newer format is forged by putting 999 before the number. | As strict. |
| Planted bugs: two moved to another file, and one follows a changed line. | The same bugs. |
| The simulator's campaign waits for three entries at birth instead of two, since the first roster is one more. | The same limits. But old seeds [draw other faults](review-of-membership.md), so the kept ones no longer tell their stories. |

## From 5d81a16 to 21fa6ce: pacing

Read by somebody who wrote none of it. No existing workload, seed or limit changed. In `crates/*/tests` and `sdk/conformance` there are only additions, wider visibility, and a constructor that gives the same values.

| what changed | verdict |
| --- | --- |
| `balance`: exact shares became "within a sixth". | **Looser than it need be.** Moves now take time and go by machine, so exactness had to go. But the code leaves a follower at most 4% over and the leader 0.7% under, and a leader's share of an eighth, not a seventh, passed. The tests now allow 4% over, and the leader 1%, and that fails. |
| `balance`: a new test, that three followers keep what they have, was as loose. | Nothing moves, so it is now exact. |
| `balance`: pairs of machine and front, 115 raised to 125 in two places when moves were slowed. | Only the first needed it, with 119. It is now 120, and the second, with 105, is 115 again. |
| `balance`: every case must now come to rest. | Stricter. |
| `lobby`: "a slow network holds nobody" became a window. | The change is meant, and both sides of the edge are tested. But the test named the constant, so a window of 128 KiB passed, which the old test existed to forbid. It now says 4 MiB. |
| `pace`: each case starts from a second of quick trips. | As strict, with the same figures. Trips are now judged against the quickest, so there has to be one. |
| The simulator's parties grant a front's patience. | Only with a crowd, so old seeds are as impatient as before. |

The new `short-of-packets` fails only the leader, which holds no streams. [With three followers killed, it breaks two promises](release-check.md#with-a-crowd).

## The proof of the crowd's shortage

A `crowd` run counts only if over half of each replica's packets waited. [One run failed that](release-check.md#the-shortage), with 46% on replica-3. 13915e9 then asked for over half of all replicas' packets together,
and for over half of each replica's in the seconds when it held 256 streams, of which there must be ten.

**Verdict of a second reader: the old test was not wrong, and the replacement was weaker. The old demand is restored** (b58b361).

- **The failure was true.** Replica-3 held a crowd in only 16 seconds, and 14 of those came before it was killed. It then led for most of the run, and a leader sheds its streams. It was never paused or wiped.
  So the usual leader mostly had packets to spare, which is just what the test is there to say. It blames the run, and not the server.
- **The pooled half is the easing that was [undone before](release-check.md#with-a-crowd).** Four replicas can cover for the fifth.
- **The crowded seconds do not make up for that.** They leave out a replica's time as leader, and outages, since a stream that waits or dials is not counted. Those are when the 5 s and the 2 s are at stake.
- **A forgery shows it.** In a record that passes, we let none of replica-2's packets wait outside its 28 crowded seconds, of 66. The replacement passed that, and the old test fails it.

The demands on the crowded seconds are kept as well, so the test is now stricter than either. Each `check` plants a brief shortage on one replica, where 13915e9 planted it on all five.

The price is that a sound server can still get exit code 2, when one replica wins most elections. That run has proved too little, and must be reported so. The cure would be a timetable that shares out the lead, and not a lower bar.

## When a restart begins

"A restarted replica listens in time" failed in 5 of 24 scratch runs of `crowd`. The server's wait was shortened (c05c299), and it failed in 4. Then 0670a57 changed the check.

**Verdict of a second reader,** by reading the recorder, and without those runs' records. The old check was wrong, and the new one is as strict. A wipe starts its replica before the fault's `began`, and a kill starts it at the fault's end.
A wipe that was made only a kill was timed as a wipe, so up to 2 s in which we ourselves kept the replica dead counted against it. Now it is timed as any other kill. The 2.5 s and all other faults are untouched.

c05c299 also added "if it has read its disk within one" to the promise. The check makes no such allowance.

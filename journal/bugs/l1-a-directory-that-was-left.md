# L1: a moved replica voted on the directory that it had left

*Partly superseded by [trusting only the original](../decisions/trusting-only-the-original.md), which closes most of what this calls unfixable.*

## How it showed

Of five, `c` was moved to an empty disk. `a`, `b` and the new `c` acknowledged a job, and were killed. The old `c` was started on its first machine, with `d` and `e`.
They served, the job was `not_found`, and it was later cut from every log.

## Cause

A witness shows that a directory has lost nothing of its own. That was taken to mean that the *replica* had lost nothing, and the others took its word.

## Fix

`crates/core/src/consensus/generation.rs`, after the crash vectors of Michael, Ports, Sharma and Szekeres (DISC 2017). A run that its witness vouches for keeps its *generation*. Any other claims a higher
one than it knows of, and claims again if it hears of a higher still. Heartbeats carry the newest generation known of each replica, and each replica saves those before its next write.

**Why it is safe.** Let a newer generation of `c` have counted, and take any quorum Q that includes an older one.

1. A majority of the others had saved the newer one before it counted. If it was admitted, they are those that stored the `Admit`: it names the generation, and nobody takes an append before the generations
   that its sender knew, or a snapshot without those that it admits. If it counted by a roll call, they are all the others, since only an answer sent after the save is one.
2. That majority shares a member, M, with the rest of Q, and one of them knew of every earlier generation, so the newer one is indeed higher.
3. If M answered Q's candidate or leader after the save, that one learned of the newer generation before it took the answer. It then drops the old `c`'s vote and acknowledgements, or stands down if it is the old `c`. So Q never forms.
4. If M answered before the save, then what Q decided is in the past that the newer generation caught up with, as for any old disk.
5. M does not forget. If it loses its disk, it counts again only by an admission or a roll call, and both bring the generations back.

Nothing here needs the old process to be dead. Claims start from the wall clock only so that one which died unheard cannot later unseat a sound replica; a wrong clock costs [a wait for an admission](a-dead-claim-unseats-a-sound-replica.md), and [no longer more](an-unseated-replica-hid-its-log.md).
A lone voter has no others to tell: see [L2](l2-a-disk-from-a-smaller-group.md).

The first version had a hole, which the simulator found. A copy that was trusted, and killed before its first write, was confirmed by its witness and had no generation. When it returned, it claimed the newest.
Such a disk is now merely unvouched.

**What cannot be fixed.** `trust-disk` makes a disk count *without* a majority of the others, which is its purpose. Let `d` and `e` be away while a copy of `c` is trusted, and commits with `a` and `b`.
Then start the old `c`, with its witness, beside `d` and `e`. Those three have the same bytes, and get the same messages, as if `c` had only been killed, when they must serve.
The gap closes as soon as a majority of the others has heard one heartbeat from the copy. Likewise, `--trust-disk` on an old directory that has *lost* its witness is a false statement, and is believed.
`trust-disk` could refuse a copy, but a copy of a whole volume cannot be told from the original on a new machine. And with `a`, `b` and a refused copy, all that is left is a restore, beside which [the same three serve](x2-what-a-restore-cannot-know.md).

## Test

`consensus/tests/generation.rs` has the exact schedules, and `known_issue_a_copy_that_was_trusted_while_the_others_were_away`. The simulator moves replicas in all three ways, and brings them back among
those that missed a commit. "Believing a directory that the replica has left" is a planted bug.

## Cost

A file, `generations`, which every replica replaces when any starts without its witness: two more syncs, once. About 130 bytes in each heartbeat of five replicas, and 16 in each message and log write.
A roll call waits for every replica's *disk*, and not only its answer. A directory that was left counts as a lost disk even if the other never got as far as serving.

## Attack

The argument was read against the code: the order in which generations and the log are synced, replies that wait for a write, and restarts. No hole was found, and what cannot be fixed is indeed so. The original script holds.
After the last changes, 300 fresh seeds each of the plain, regrouping and restoring kinds kept every promise.

**A second look.** It is a proof. Only `d`, `e` or the old directory could hold the evidence, and the copy can reach none of them, or it would need no trust. The one way out is to remove `trust-disk`, and then the same three serve beside a restore. No fix is left to try.

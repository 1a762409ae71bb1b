# A transaction's origin

**The problem.** After a restore, a transaction was known only by its caller's key. Two lost histories can both use a key, and [a verdict on one tore the other](../bugs/a-verdict-tore-another-transaction.md). Waiting for more shards had been tried, and does not help: the cluster can prove an abort with no silent shard in sight.

A shard already stores a *context* with each vote, unread, and lists it after a restore. So a name for the transaction can go there, with no change to any SDK.

## What the name is

| option | |
| --- | --- |
| The lineage and the serial | Both repeat after a return to old disks |
| The reign's random number and the serial | The plan. But a row has no room for the number, and keeps only its epoch. The state forgets a reign after 1,024 more, and a doubt can outlast that, through restores. The name must be the same whenever it is worked out |
| **64 bits mixed from the row's epoch and millisecond of saving, its serial, and its request's fingerprint** | built. All four are in the row and never change |

Two histories give one origin only if both saved the same request, as the same operation of the same epoch, in the same millisecond. The parts are then alike too.

A transaction from before the raise has none. Its prepares are made afresh at each delivery, so one shard could otherwise have it with an origin and another without.

## What a person sees

Nothing new, while a key has meant one transaction: `settle KEY` finds it. Once a second has been in doubt under the key, a bare key is refused, even if the first has been settled. A file of verdicts is safe to run again, and must not reach a doubt that has come to light since. `doubts` then gives each an origin, for `--origin`.

We first meant to show the origin as a suffix of the key, which needs no new field. But a script that looks for each listed key in its shards' data would find nothing, and abort both. With a field of its own, such a script is refused.

## How it is stored

Doubts and verdicts were already keyed by text, so the name is the key, a control character and 16 hex digits. No stored type changed. A cluster that is restored at version 7 strips origins before they reach its log, so that 0.4.0 can still apply it.

## Cost

Each prepare has 17 more bytes, or 65 if it completes a job, on the wire and in the shard's store. The largest context is now exactly the 8 KiB that shards were promised. One other shard with a name of up to 22 bytes still needs no allocation. The time was not measured by itself. A doubt leaves three entries in the map of verdicts, where it left one.

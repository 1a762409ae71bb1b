# The promise check's own faults came late, or were made milder

## How it showed

On a busy machine, most runs of `members` and many of `faults` and `overload` exited with 2, which is not a pass.

## Cause

None of these was Gavel's doing.

- Each cut started `nft`, which took up to 3.5 s. The storm's cuts last about one.
- A power cut counted only from when the disk had been mounted again, though its processes were dead before that.
- The leader's machine asked whether a wipe was fair only when the step was due, and could find the step's other victim gone.
- Two scenarios and some incidents on eight cores left recorders waiting for a core up to 56% of the time.

## Fix

Cuts go through nft's library, in order. A power cut counts from the kill. Every machine asks about a wipe 1.5 s before the step, as all but the leader's did.
No limit, timetable, workload or seed has changed. A fault now counts from sooner, so more writes are held to the 2 s. The last cause is still there: give each scenario eight cores.

## Test

`promises/tests/test_faults.py` has one for the wipe, which fails without the fix. At a load average of 120, a cut or a healing took 4 to 46 ms by the command, and 2 or 3 ms by the library.
The five runs of seed 4801 that had exited with 2 were [made once more](../runs/promise-check-runs.md#the-last-round-on-b11f841), each alone on its cores, and exited with 0. That does not tell the fix's share from the cores'.

## Cost

The check needs `libnftables.so.1`, which comes with `nft`.

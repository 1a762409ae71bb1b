# T3: a fault that began late was shorter

## How it showed

`bare_majority_old_disk_rebooted` twice had too few acknowledgements during its split, which had come 1.5 s late. Other runs would pass with a fault that hardly happened.

## Cause

The lab copied the old disks after the timetable's clock had started, and lifted every fault at its planned moment, however late it had begun.

## Fix

The timetable's clock starts after the copy. When a fault bites late, all that is still to come is put off by as much, so lengths, distances and order are kept.
The copy is still made after the warm-up, since an old disk with no work on it would test less.

`across` is unchanged: its machines have no common timetable to put off.

## Test

`a_late_fault_keeps_its_length_and_its_distance_from_the_next` stops the lab for 3 s. Before the fix, a pause of 1 s lasted 2 ms, and the run passed.

## Cost

Delays add up, and the load does not last longer for them. If its end takes over a tenth of a fault, the run fails, as before.

## Review

Somebody else read it. No fault can be shorter or come sooner after another than before, and no limit moved. It is stricter.

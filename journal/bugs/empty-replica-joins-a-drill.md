# An empty replica could join a drill that had its name and address

A model testing the operator's tools suspected this from reading.

## Cause

An empty replica keeps to the first lineage that calls it by its name. `restore --drill` refused a live replica's address only while something listened there, so one that was down, as while its disk is replaced, could be listed in the drill's `--peers`.

## Fix

`restore --drill` refuses a name and address that the backup lists together. `--ignore-address` allows them for a drill on a network of its own.
The replica itself cannot choose: on an empty disk, it is started in the same way for either.

## What remains

A replica that joined the live cluster after the backup is not known to the drill's restore.

## Test

`a_drill_takes_no_live_replicas_name_and_address_even_while_that_is_down`.

# T5: the simulator's checker took `key_expired` for "had no effect"

## How it showed

One of about 9,000 harsher seeds reported that a refused submission had an effect.

## Cause

A gateway's earlier copy of a request can run, and be forgotten, before a later copy is answered. `key_expired` says just that, and the checker counted it as a refusal.

## Fix

It now counts as an unknown outcome. The checker still requires that the key was kept for its whole retention period, and that no key runs twice.

## Test

None of its own: the seed was not recorded.

## Cost

None.

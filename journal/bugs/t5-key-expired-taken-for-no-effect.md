# T5: the simulator's checker took `key_expired` for "had no effect"

## How it showed

One of about 9,000 harsher seeds reported that a refused submission had an effect.

## Cause

A gateway's earlier copy of a request can run, and be forgotten, before a later copy is answered. `key_expired` says just that, and the checker counted it as a refusal.

## Fix

It now counts as an unknown outcome, if the key has ever been saved. The checker still requires that the key was kept for its whole retention period, and that no key runs twice.

## Test

The seed was not recorded. The two tests in `crates/sim/src/referee/keys.rs` give the checker both cases.

## Cost

None.

## Attack

The first fix excused every `key_expired`, even for a key that had never been saved. That is a refusal again.

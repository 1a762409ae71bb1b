# A shard's removal ignored the entry's budget

**Found by** the simulator, on seed 7000000274 at cee8ee44: one entry made 212 accesses to rows with a budget of one step.

**Cause.** The order checks every delivery since the operator's listing, up to 4,096, whatever the budget. 0.2.0 does so too.

**Fix.** From cluster version 6 it checks at most 64 for each step of the budget, and otherwise asks for a new listing. A server's budget allows more than 4,096, so users see no change.

**Test.** The simulator's bound on each entry's work. That seed passed with only this and [a change to screening](expired-key-is-called-invalid.md).

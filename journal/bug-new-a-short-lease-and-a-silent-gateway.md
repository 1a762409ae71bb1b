# A short lease runs out before a silent gateway is left

Open.

## How it showed

By reading. For up to 10 s [after an outage](bug-new-the-end-of-an-outage-moves-streams.md), a stream bears 1.9 s of silence. If its gateway freezes then, a worker with a lease of 2 s loses its jobs.
Other rows of the protocol's table of worst cases pass 2 s too, in a crowd or behind a gateway that is cut off.

## Cause

The SDKs' timers were worked out for the default lease of 4 s, and the planner that holds them is not told of the session's lease.

## Fix

None has been tried. Either the timers shrink with the lease, in all three SDKs, or a server refuses a lease that they cannot keep.

## Test

`known_issue_a_short_lease_runs_out_before_a_silent_gateway_is_left` is expected to fail.

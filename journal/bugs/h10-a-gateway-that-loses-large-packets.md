# H10: a gateway that lost its large packets held calls for good

## How it showed

One gateway of three lost its packets of over 1,400 bytes, as behind a wrong MTU. Its clients waited for as long as that lasted, its eight workers all lost their jobs, and `/readyz` said 200 throughout.

## Cause

An idle link carries only small pings, so it looked perfect. It became the home, was sent the large calls, and fell silent. The calls were then queued for the next, however old they were.
The delay that the gateway reported was its best link's, so no replica took it for an outlier.

## Fix

- `stall.rs` adds up the silences of one home after another, and the gateway reports that as its own delay. The replicas then mark it as they do any slow gateway, it drains, and `/readyz` fails meanwhile.
  The verdict stays with the replicas because they can compare: if every gateway is as bad, none is drained. No sizes are involved, so it works for lost deliveries too.
- A call that no replica has acknowledged in 0.75 s gets `outcome_unknown`, and is not sent again.

The first version drained a gateway on a verdict that was stale, in congestion that all gateways shared. A drain now needs two verdicts 0.75 s apart.

**Not covered:** with a single replica there is no idle link to carry the verdict. Calls get their errors, but streams may stay.

## Test

The simulator's `large_frames.rs`: all three of its stories failed before. The original reproduction now has no call over 2.9 s, and loses no job.

## Cost

After several failovers in a row, a call can get `outcome_unknown` where it would have been sent a fourth time.

## Attack

It was read, its three stories pass, and the original reproduction holds. Nothing was found.

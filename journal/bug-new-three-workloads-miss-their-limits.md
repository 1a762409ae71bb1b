# Three workloads miss their own limits at full size

Open.

## How it showed

One run each of 567b055, on an idle machine with 32 cores. No promise of safety was broken. e58a434's figures are from another day.

| workload | limit | 567b055 | e58a434 |
| --- | --- | --- | --- |
| `tallowbrook-outage`, with unsynced shards | no reconnects | 893 | 139 |
| | every error within 2 s | 2.57 s | 1.92 s |
| `slow-link` | p99 within 1.5 times | 2.73 beside a follower, 3.97 beside the leader | 3.48 to 7.59 |
| `lossy-leader` | p99 within 1.5 times | 2.26 | 1.54 |

The first and the last may have been made worse by other fixes. One run cannot tell.

## Cause

Traced only for `tallowbrook-outage`.

## Fix

[The reconnects have been fixed](bug-new-the-end-of-an-outage-moves-streams.md), and the late error partly traced.

## Test

Each is expected to fail in `scripts/full-size-faults`.

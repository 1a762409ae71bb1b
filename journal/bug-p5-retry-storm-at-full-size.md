# P5: `retry-storm` fails at full size

Open.

## How it showed

Once service has resumed, the longest time without a commit must be under 99 ms. On e58a434 it was 1,145, 403 and 423 ms, in three runs on an idle machine. The last two also had only 19,863 and 19,825 of the 20,000 clients waiting.
No promise of safety was broken.

## Cause

Not found. In the third run the election took 96 ms, and the load generator was itself 430 ms late. So the gap may be the lab's own, as it drops 20,000 connections. To tell, measure the gap between commits at the leader too.

## Test

`scripts/full-size-faults retry-storm`, which is expected to fail. CI runs the scenario at a fiftieth of its size, where it passes.

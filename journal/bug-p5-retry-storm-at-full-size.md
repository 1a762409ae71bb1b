# P5: `retry-storm` fails at full size

Open.

## How it showed

Once service has resumed, the longest time without a commit must be under 99 ms. On e58a434 it was 1,145, 403 and 423 ms, in three runs on an idle machine. The last two also had only 19,863 and 19,825 of the 20,000 clients waiting.
No promise of safety was broken.

## Cause

Partly found, at smaller sizes and on a busy machine. The one run at full size overloaded that machine before the failover, and showed nothing. Times are in ms from the pause, and each row is one run:

| clients | load processes | dials began | first and 99th percentile connected | `longest_gap` | once resumed | at the replicas, once elected |
| --- | --- | --- | --- | --- | --- | --- |
| 1,332 | 1, with the share that each of 15 has at full size | 83 | 295, 316 | 343 | 10 | 118 |
| 1,332 | 10 | 73 | 120, 375 | 365 | 29 | 56 |
| 4,000 | 10 | 67 | 208, 288 | 263 | 21 | 69 |

- The loop that drops the connections is not it: that takes 1 ms.
- A load process has one thread, and takes its clients through each step of dialling together. So none is connected until nearly all are. Meanwhile nobody can send, and the replicas commit nothing new either.
- That time counts against the 99 ms only if an answer is read before it, and over 50 ms after the pause. One of the old leader's that is read late will do: a starved run read one at 85 ms, when the new leader's first commit was seen at 127, and so had a gap of 1,167.
  A client that is answered before it is dropped would do too, and would also explain why fewer than 20,000 were waiting. That was not seen here.
- The gateways are not cleared. In the last row each process had only 400 clients, and still 140 ms passed before the first was connected.

## Fix

None. The report now has `longest_commit_gap` and `longest_commit_gap_once_elected`, from the replicas' own counts. The limit is still held against the clients' figure.
With the code of 92d5f49, one run on an idle machine had a gap of 253 ms at the clients and 121 ms at the replicas, with 19,358 clients waiting.

With 567b055, on a machine that was idle but for four cores, one run each:

| load processes | gap once resumed, ms | at the replicas, once elected | clients waiting | generator late, p99, ms |
| --- | --: | --: | --: | --: |
| as it is | 251 | 116 | 19,731 | 131.7 |
| 50 | 66 | 77 | 16,224 | 3.1 |

So the gap is probably the generator's. But the second run is no replacement: fewer clients were waiting, and it had a second change of leader. A strict one must hold every client until all have been dropped.

## Test

`scripts/full-size-faults retry-storm`, which is expected to fail. CI runs the scenario at a fiftieth of its size, where it passes.

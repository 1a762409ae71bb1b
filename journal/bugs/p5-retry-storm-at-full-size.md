# P5: `retry-storm` failed at full size

## How it showed

Once service has resumed, the longest time without a commit must be under 99 ms. On e58a434 it was 1,145, 403 and 423 ms, in three runs on an idle machine. The last two also had only 19,863 and 19,825 of the 20,000 clients waiting.
No promise of safety was broken.

## Cause

The test was wrong. The first evidence is from smaller sizes, on a busy machine. The one run at full size overloaded that machine before the failover, and showed nothing. Times are in ms from the pause, and each row is one run:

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

The report was then given `longest_commit_gap` and `longest_commit_gap_once_elected`, from the replicas' own counts. The limit is still held against the clients' figure.
With the code of 92d5f49, one run on an idle machine had a gap of 253 ms at the clients and 121 ms at the replicas, with 19,358 clients waiting.

With 567b055, on a machine that was idle but for four cores, one run each:

| load processes | gap once resumed, ms | at the replicas, once elected | clients waiting | generator late, p99, ms |
| --- | --: | --: | --: | --: |
| as it is | 251 | 116 | 19,731 | 131.7 |
| 50 | 66 | 77 | 16,224 | 3.1 |

That run spread its drops over 850 ms, so it cleared no gateway. The last run below does. The generator's pause was counted against the cluster because the lab lost two races:

- **The election beat the storm.** Making the burst and dropping the connections took until 364 ms after the pause, and the new epoch opened at 165. Some clients were answered first, so too few were waiting, and service had "resumed" before the dials began.
- **An old answer could pass for a new one,** if it was read over 50 ms after the pause.

## Fix

- The other replicas are stopped together with the leader, and go on once the last connection has been dropped. That is the order which the workload always described.
- Service has resumed with the first acknowledgement of something that was due after the pause, which the old leader cannot have sent.
- A sixteenth load process, with 1,334 more clients, keeps its connections. So somebody can send while the 20,000 dial, and a stall of the gateways or replicas in that time shows.

The rates, the seed, the number of gateways and all four limits are the same.

## Test

`scripts/full-size-faults retry-storm`. `an_old_answer_that_is_read_late_does_not_show_that_service_has_resumed` is the figure's own test. All 20,000 were waiting in each of these runs, and no promise was broken:

| | machine busy | gap once resumed, ms | at the replicas, in the 5 s after the election |
| --- | --: | --: | --: |
| without the sixteenth process | 27% | 53 | 443 |
| with it | 38% | 33 | 88 |
| as it stands, on e1b217b | 0% | 76 | 61 |

## Review

The first form had only the first two changes, and was found less strict: nothing was acknowledged until the dials were over, so a stall among them was not measured. The reviewer proposed the third.
In the old test and the new, the time before the first acknowledgement is bound only by the 5 s.

A second reviewer read the second form. The gap is now measured through the storm, exactly 20,000 are still dropped, and there are still nine gateways. **It was less strict in one way:**
the 5 s ask only that some work is acknowledged, so the clients that stay connected would meet them even if none of the 20,000 got back in. A fifth limit restores that: the p99 of what was due in the 5 s from the failover is at most 5 s.
The two runs above had 3.0 and 3.5 s. With it, the test is as strict as the old one.

## Cost

None: the server is unchanged.

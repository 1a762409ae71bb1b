# Why `orphan-suffix` stopped making its 12,000 orphans

At full size the scenario failed twice in two runs of d3a4659, and the second left 7,489 orphans. No promise was broken. The situation that it is there to test no longer arose.

## The cause

3b95ee1 limited the new work that a replica may have on its way to the log to 4 MiB. A leader that is split off commits nothing, so it admits 4 MiB and then no more.
This workload's operations take about 530 bytes each, so that is about 7,900, of which some are the steady load's, and are retried.

| d3a4659's server, a burst of 20,000 | orphans on the disk | operations cut from the log |
| --- | --- | --- |
| as it was; idle machine, three runs | 6,739; 7,394; 7,664 | 7,905; 7,841; 8,038 |
| a tenth of the steady load, and 800 ms before the leader steps down, not 200; busy machine | 7,609 | 7,831 |
| a tenth of the steady load, and all payloads tiny; busy machine | 19,750 | 20,048 |

More time changes nothing, and fewer bytes change everything. So it is neither the SDK's pacing nor the leader's stepping down.

## Two more ways to fail, on a busy machine

We have no record of the first failed run. It may have been the same limit, or one of these, seen at load averages of 30 to 75 on 32 cores:

- **The cluster is behind before the split.** It refuses new work, as it should, and the burst with it. Six runs of seven left 0 or 1 orphans, with or without the change below.
  In the four of those that we examined, the median wait was 0.3 to 4 s in the second before the split. In the seventh it was 9 ms, and there were 20,000.
  In two of the six the ex-leader also failed to lead again.
- **The burst is late.** With only two load processes, making it took 170 to 220 ms of the leader's 200, and there were 1,448 and 805 orphans. The full size has eight, and took under 25 ms in six of seven idle runs, and 71 ms in the other.

## Why it was missed

The scenario last ran at full size at 4783ed1, before the limit existed. The tests run it at a fiftieth, and `--scale` shrinks the burst to 400 but leaves the server's limits alone, so they
could not see it. The limit was reviewed, but only against the tests of a full network. No command ran the three scenarios at full size, and the release's benchmarks repeated only `retry-storm`.

## What was chosen

| option | |
| --- | --- |
| Widen the limit | It is there so that votes do not queue behind new work on a full network. That would make the server worse to please a test. |
| Forge the entries in the dead leader's log | It would not depend on flow control, but it would test a state that no server had made. Not tried. |
| Pause the leader while the burst is made, and split it before it wakes | 20,002 orphans twice, against 19,972 and 20,001 without, at a tenth of the load. It changes the timetable for no gain, and a quicker election would depose the leader before the split. |
| **Give the burst tiny payloads** | Chosen. 20,000 orphans in six idle runs of six, and 20,001 with a failure timeout of 100 ms. |

The workload gains one line, `small_burst = true`. Its steady load, timetable, seed, mix of transactions and jobs, server settings and expectations are the same.
The orphans are smaller than they were: the suffix is at most 4 MiB, where by the same arithmetic it was once 10. The failure is defined by their number.

**This is not free of flow control, and no honest scenario can be.** Orphans are admitted work that did not commit, and flow control is a bound on just that. Tiny payloads make a bound
in bytes matter as little as it can. A design that admits fewer than 12,000 *calls* to a leader rules the failure out, and the scenario would then have to raise that bound with a server flag.

`orphan_suffix_with_its_whole_burst` now runs in every test pass, with all 20,000 and a light steady load. It fails without `small_burst`. `scripts/full-size-faults` runs all three at full size.

## The three, by that script

Each row is one pass on an otherwise idle 32-core virtual machine. The last column is how long its processors, summed, waited for their host.

| server | `leader-stall`: undelivered | `orphan-suffix` | `retry-storm`: longest gap (limit 99 ms) | withheld |
| --- | --- | --- | --- | --- |
| d3a4659 | passed: 12,449 | passed: 20,000 | passed: 28 ms | 19 s in 240 |
| 8627923 | passed: 13,035 | passed: 20,000 | **failed:** 420 ms | 185 s in 243 |
| 8627923 | passed: 12,426 | passed: 20,000 | **failed:** 2,735 ms, and promises broken | 3,435 s in 348 |
| 53eb880 | passed | passed: 20,000 | **failed:** 363 ms | 36 s in 232 |

In the third, the host withheld three tenths of the machine, and the cluster did not carry the load: 769,515 operations were acknowledged where two million were due.
`work_finishes` was broken 684,606 times, `every_call_is_answered` 1,116,449 times and `service_resumes` once. No promise of safety was. The run's records were not kept,
so we cannot say whether the starved machine alone explains it.

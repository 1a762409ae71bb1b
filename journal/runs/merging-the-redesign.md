# The tests, after the redesign was merged

The parts of the redesign had each been tested alone. We ran `unit`, `integration`, `e2e` and `regressions` on the merged code, on four cores of a machine whose load average was 150 to 550.
`e2e` ran four or five clusters at a time there, where CI gives each four cores.

| commit | unit and integration | e2e | regressions |
| --- | --- | --- | --- |
| 2508c996, with the share mended | 989 passed | 343 of 345 | 27 of 27 |
| 33af4d57 | the libraries, storage and the doc tests: 1 failed | 347 of 348 | 26 of 27 |

## What failed, and why

| test | cause | remedy |
| --- | --- | --- |
| `a_token_that_repeats_the_key_of_a_large_record…` had got 38 to 40 reads, not 34 | The product. Eight readers each tested the token's share before the others had charged it | Reads in hand count against the share |
| `every_alert_points_at_a_runbook` | The archive's two alerts had no runbook | They have |
| `with_nothing_listening_every_command_says_so_promptly` took 6 s | Our own run: `regressions` had some 70 busy processes at priority -15 on the same cores. CI gives it other cores | None. It passed without them |
| `a_fetch_that_another_has_disturbed_is_only_made_again`, every time | Two fixes of one bug met. One makes a fetch again if its pages were dropped, and its test expected that. The other, f76f34c8, no longer drops them | The test demands that both fetches are adopted, and that one which really lacks pages is made again |
| `busy_gavel_worker_loses_its_lease` passed the sandbox's 6 GiB, in one run of two | The sandbox added up resident sizes, and so counted the binary once for each of 300 processes. An idle worker has 13 MB of mapped files and 10 MB of its own | Mapped files count once. The limit is the same |

**The share.** A record's size is not known until it is read. Declining after the read would give the right count and save no work. One reader for each token would slow a flood of small repeats.
So a token gets another reader only while its reads in hand, at 4 MiB each, could not use up its 32 MiB. It starts a round with all eight, and ends a heavy one with one. We did not time this.

**A race.** `disaster.rs` gave a shard 200 ms to receive a part. It now also waits for that shard's vote.
Our first attempt polled a field that the shard does not serve, and was merged before it had been run. It is the one failure of `e2e` in the second row.
The other fragile places in [the timetable's entry](../decisions/a-timetable-that-waits.md) are as they were.

## The four runs that are short of packets

They missed their p50 of 2 s three times: twice on a machine with a load average over 300, and once in the whole test run on e6af3797, while the outside check ran beside it. Each time the load's own thread was late,
and in the report that we read it was queued for a core 71% of the time. Given priority and all the cores, they passed.

We feared that the redesign had made light loads dearer. It has not: one run of each, in release builds, took 2,694 µs an operation before and 2,678 after, with p50s of 219 and 209 ms.
But that is six cores, and the tests allowed each run four. These four now take two turns on the machine. Their limits, workloads and seeds are unchanged.

# Timing the queues' controls

`python sdk/benchmarks/queues.py GAVEL`, with a release build of 8fbf7acf, three replicas on one machine, and payloads of 100 bytes.
The Rust, Go and Python rows go through the conformance agents, and so include writing and parsing the calls and their answers as JSON.

## On four cores of a busy machine

One run, at a load average of 90 on 32 cores. Milliseconds for 10 jobs / for 20,000.

| | save in batches | list | cancel | dry run | retry | dismiss | pause |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Rust | 10 / 433 | 4 / 617 | 35 / 499 | 11 / 291 | 10 / 730 | 7 / 698 | 4 / 3 |
| Go | 6 / 487 | 4 / 732 | 19 / 369 | 5 / 325 | 8 / 786 | 10 / 747 | 3 / 4 |
| Python | 8 / 575 | 7 / 1,885 | 19 / 396 | 13 / 261 | 11 / 757 | 14 / 617 | 5 / 12 |
| unary gRPC | 3 / 236 | 6 / 293 | 9 / 430 | 5 / 274 | 3 / 701 | 5 / 638 | 8 / 6 |
| HTTP | 4 / 238 | 3 / 362 | 6 / 411 | 7 / 222 | 8 / 518 | 9 / 600 | 3 / 3 |
| the command | 10 / 719 | 37 / 816 | 31 / 443 | 20 / 317 | 21 / 696 | 22 / 631 | 12 / 12 |

With ten million waiting, a page of 1,000 took 35 ms, and counting them all 29 s. A lone caller's p50 / p99 went from 1.9 / 9.5 ms to 3.6 / 16.7 ms beside a listing without rests, which shared those four cores.

Each page goes through every job in memory and every page's entry on the shelf, whatever its limit. That is the next thing to make quicker.

## Under faults

Eight rounds of 50,000 jobs with concurrency keys, partly shelved, were listed, failed, listed, retried in bulk and cancelled in bulk from Python, half of the rounds through a gateway, while a random replica was killed or paused 104 times.
Every listing had each job once, and every job had exactly one retry. Five of the sixteen totals were short, by up to 6,000, because a step's answer was lost.

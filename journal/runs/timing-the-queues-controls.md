# Timing the queues' controls

`python sdk/benchmarks/queues.py GAVEL`, with release builds (5e192129 on the quiet machine, and about 8fbf7acf on the busy one), three replicas on one machine, and payloads of 100 bytes.
The Rust, Go and Python rows go through the conformance agents, and so include writing and parsing the calls and their answers as JSON.

## On a quiet machine with 32 cores

One run. It printed every row, and was then ended by my limit of 150 s before it had exited. Milliseconds for 10 jobs / for 20,000.

| | save in batches | list | cancel | dry run | retry | dismiss | pause |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Rust | 4 / 309 | 4 / 531 | 7 / 333 | 4 / 367 | 6 / 663 | 7 / 526 | 3 / 2 |
| Go | 5 / 290 | 4 / 484 | 5 / 204 | 6 / 297 | 6 / 504 | 7 / 534 | 2 / 3 |
| Python | 5 / 431 | 7 / 1,863 | 10 / 200 | 7 / 377 | 9 / 616 | 10 / 617 | 4 / 4 |
| unary gRPC | 4 / 190 | 6 / 241 | 8 / 313 | 5 / 293 | 6 / 599 | 6 / 443 | 3 / 2 |
| HTTP | 2 / 264 | 4 / 337 | 4 / 274 | 5 / 255 | 6 / 487 | 6 / 589 | 2 / 4 |
| the command | 12 / 648 | 12 / 895 | 20 / 262 | 13 / 326 | 32 / 722 | 17 / 476 | 18 / 14 |

| a lone caller's commits, with ten million waiting | p50, ms | p99, ms | a page, ms |
| --- | --: | --: | --: |
| alone, just after the fill | 1.76 | 11.15 | |
| beside a listing without rests | 2.06 | 7.34 | 32 |
| beside a search that finds nothing | 1.80 | 6.20 | 1,439 |

Counting all ten million took 31 s. Listing beside a cluster at its peak rate was not measured.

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

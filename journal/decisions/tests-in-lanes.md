# Running the tests in lanes

**[Replaced](tests-as-jobs.md).**

**The problem.** CI took 23 minutes on 32 cores, in five stages in a row, and had no part that was short enough to run before each merge.
The conformance suite used three processes while the other cores stood idle. But many tests hold a cluster to a deadline, so they cannot simply share the machine with a compiler or the simulator.

## Options

| option | |
| --- | --- |
| Start every stage at once, unpinned | Each test program counts all 32 cores as its own, and the simulator fills them. Not tried. |
| A fixed share of cores for each stage | The shares go stale as the suite grows, and the longest stage keeps its few cores while the rest idle. Not built. |
| The simulator at idle priority, beneath the clusters | It would save the most, since clusters mostly wait. They would still share caches and memory with it. Not tried. |
| **Lanes of eight cores, and a queue of jobs** | Chosen. A cluster keeps the four cores that it had, and the long test programs are dealt out over the lanes. |

Lanes do not divide the disk. So everything is built and synced first, jobs that compile go early, and `retry_storm`, which already ran by itself, has the whole machine at the end.

## Numbers

On four cores of a machine whose load average was about 100, one run each, in minutes and seconds. **The whole has not been timed here.**

| job | time | job | time |
| --- | --: | --- | --: |
| the simulator's seeds | 6:43 | lints, less clippy | 0:48 |
| its scenarios | 1:21 | `cargo deny` | 0:02 |
| unit tests | 1:20 | other Rust tests, on two cores | 0:18 |
| the fixtures, with their first build, on two cores | 3:39 | | |

By calculation the quick stages take about 40 minutes of one core, and their longest job, the 2,000 plain seeds, under two minutes of a lane. The build comes before that.
The planted bugs are one job, which runs every scenario eleven times, so that is the first to divide if the whole grows too long.

## What went wrong

- **We guessed that the seeds were cheap,** and gave them one lane. They take 27 minutes of one core, so they are dealt out too.
- **`cargo build --bins` without `--tests` can choose other features,** and would then replace `gavel` while other lanes run it. Every job that builds the workspace asks for both.
- **`retry_storm` failed its one run** on those four cores, with a gap of 122 ms against 99. Other programs were using them. That is what showed that a lane is less than it had before.
- **The `restore` scenario failed its one run** there, with exit code 1, near ac3fac6 (seed 1, standalone). One fault began 3.6 s late, the backup command failed, and the restore then found no file, which ended the recording before the final reads.
  The check reported 348 jobs without a commit, in that broken record, and 99 errors later than 2 s, the slowest after 5.86 s. We take it for starvation, but the record was deleted before that was shown. The scenario also asked for `reopen`, which that build lacked. [The 348 were the check's own mistake](../runs/promise-check-on-the-fixes.md).

## Lints

New files are found by asking git for every file, less a list of older ones. Comparing with the first release's commit would need no list, but fails in a shallow clone.
`cargo deny` leaves out advisories, which need the internet, and could turn an unchanged commit red.

## Dividing the planted bugs

They became the longest job, at 14 minutes. Their copy is now built beside the main build, on every core, and the bugs are dealt over the lanes, which share that build.
Ten of them ran every scenario, which takes 1:21 on four cores. Each now runs only the module or test that catches it, and the ten took 57 s together, unpinned on a busy machine. The whole stage has not been timed since.

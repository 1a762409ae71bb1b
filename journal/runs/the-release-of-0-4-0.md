# The release of 0.4.0: its fixtures and packages

All of this ran on a machine of 32 cores that a full CI and other work kept busy, so no time here is a measurement of Gavel. The servers were commit b6d6714a's.

## Version 7's fixtures

[They](../../fixtures/README.md) are format 6's, made again by version 7, and one more. `branches.tar.xz` has branches that their application left at each step, compressed entries, and a standby's copy.
The maker checks that the entries were compressed: a payload that 500 jobs share must be in each log fewer than 250 times. `logs.tar.xz` has 888 logs.

- **The clock is set back by three days,** which is earlier than format 6's. So the new tests pass under any clock that the old ones do. `fixtures/make` now does that itself.
- **Python's `time.sleep` fails with EINVAL under libfaketime,** so the maker sleeps by `select`.
- **Two tests differ for version 7.** A dead worker's at-most-once jobs stay `running` for 2 minutes, so the test starts a successor of the same name. And `settle` now names the shard that it waits for, where it said that one might have joined after the backup.
- **No fixture has MySQL's tables,** since the fixtures' rig has no MySQL. A dump leaves out prepared transactions, so the test prepares each branch again, under its stored name.
- **`scripts/against-release` took the newest source,** which would have timed 0.4.0 against itself. It now passes over the source of its own version. Its choice was checked with both sources present, at versions 0.4.0 and 0.5.0, but it was not run whole.

| the new tests | runs | failures |
| --- | --: | --: |
| the eight in `test_formats.py`, with their files in memory | 13 of each | 0 |
| the same on the disk, at a load average of over 500 | 5 of each | 0 |
| the same with the clock 400 days ahead, and 2 days behind | 2 of each | 0 |
| the same while their processes were paused at random, for up to 300 ms | 164 in all | 0 |
| the logs' digests, and the replicas' messages | 12 of each | 0 |

In the first try with pauses, the three tests that need PostgreSQL failed every time, at `initdb`: the runner's temporary folder was closed to PostgreSQL's user. Those 59 are not counted above. They ran again in an open folder.

## The packages

`scripts/release` needed no mending, and took 35 core-minutes. Its last crate is linked mostly on one core, so it took 16 minutes.

`scripts/check-release` passed 30 tests of 31, in 19 minutes on three cores. All five SDKs placed their order, from the packages and from git. Compose and the chart lost none of 15,235 acknowledged jobs, with both kinds of witness.
**The failure was real:** the guide to containers named 0.3.0, and a test demands that it name only this version. The rewritten manual does, and that test now passes.

The packages were not built again afterwards. By then the Java and TypeScript SDKs had each had a fix, and both placed their order again from git, at f4134244.

## The README's first commands

In a fresh clone, with the dependencies already downloaded, `cargo build --release --bin gavel` took **33 core-minutes** and 1.2 GB of disk. `gavel dev` then started, and each command of "Try it" gave the answer that the README says, through the leader's death. The console answered.

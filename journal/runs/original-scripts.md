# The scripts that first showed the bugs

## On 334717c

Each row of [bugs.md](../bugs/README.md) came with its scripts, which are kept outside the project. Somebody who wrote none of the fixes ran all 99 for the L, W, S, H and P rows, on a debug build and a busy machine.
Most ran three at a time, on two cores each. One rig was given `--alone` where it founds a group of one, and nothing that it checks was changed. The full-size runs of P1 and P5 are not among them.

| rows | result | in that commit's known issues |
| --- | --- | --- |
| L1 to L7; W1 to W13; S1 to S9, S12; H1 to H14, H16 to H23; P1, P4, P6 to P13 | all 85 scripts hold | only what is left of some, which these scripts do not reach |
| S10 | one holds. The other cannot set itself up, since its 600,000 queues are refused. With 32,000 it holds | no |
| S11 | both hold. One first gave no result, finding the machine too busy, and was run again | only what is left of it |
| P3 | all four hold. But on two cores, one first gave no result: its 990 Go clients were not served in 30 s. On six, the longest wait was 3.8 s | yes: the crowd that is short of processor time |
| H15 | **stands** | yes |
| P15 | **both stand:** nothing was saved for 8.5 s, and for 12.2 s | yes |
| P16 | **both stand** | yes |
| P2 | **stands.** Its five seeds pass, and of the 1,500 from 2007700000, 2007701399 fails | **not in this form** |
| L8, W14 to W16, H24, P14, P17 | they have no script | |

P1's model of a crowd holds by its own limits, but 3 of its 222 errors took over 2 s (D23).

### Seed 2007701399

It fails with "all work must finish", and not with the missed 5 s that the known issue describes. A minute after everything was healed, 2 transactions and 5 jobs were open, and eight clients were waiting.
The three replicas were confirmed, and had the same commit index. The only gateway, with 400 idle clients and 4,000 packets a second, had been stopped and started just before.

[Nothing was stuck.](../bugs/a-backlog-outlasts-a-seed.md) Later changes give the seed another story, so see it on 334717c: `gavel-lab sim --seed 2007701399`.

## On 85956c9

A release build, on three cores of a busy machine, two scripts at a time beside builds. The same rig was given `--alone`. The X rows have no scripts.

| rows | result | in that commit's known issues |
| --- | --- | --- |
| every L, W, S, H and P row that has scripts, but for those below | all 90 scripts hold | only what is left of some, which these scripts do not reach |
| S10 | one holds. The other timed out in setting up its 600,000 queues, which are over the bound. With 32,000 it holds | no |
| H3 | it gave no result twice, finding its load too slow beside builds. With the cores to itself it holds | no |
| H15 | it now holds, because `gavel cluster add` refuses its newcomer, which is not running | what is left: a newcomer that dies after it is added |
| P15 | **both stand:** nothing was saved for 8.8 s, and for 7.0 s | yes |
| P16 | **both stand** | yes |
| P2 | it holds: its five seeds, and all 1,500 from 2007700000 | a rarer failure, which these seeds no longer draw |

P1's model of a crowd had 221 errors, and none took over 2 s. So every result agrees with the known issues. The H and P scripts were not run on any later commit.

## On b11f841

The 40 scripts of the L, W and S rows were run again. The same rig was given `--alone`.

| rows | result |
| --- | --- |
| every L, W and S row that has scripts, but for S10 | all 38 scripts hold |
| S10 | one holds. The other, `scrape-stalls-core`, cannot set up its 600,000 queues, which are over the bound. It held on 85956c9 when cut to 32,000 |

## On 088bd94

All 99, on a release build, seven at a time. The same rig was given `--alone`, and `scrape-stalls-core` 32,000 queues.

| rows | result | in the known issues |
| --- | --- | --- |
| every row that has scripts, but for those below | all 95 hold | only what is left of some, which these scripts do not reach |
| P15 | **both stand:** nothing was saved for 8.8 s, and for 5.3 s | yes |
| P16 | **both stand** | yes |

## On a0f2cf02

The 136 scripts of the bugs that were found in 0.2.0, by a model that wrote none of their fixes. A release build, two scripts at a time on five cores of a busy machine, in 17 minutes.

| scripts | result |
| --- | --- |
| all but those below | all 134 hold, at the first try |
| `repeated-schedule-put-undoes-a-later-one` | It gave no result without the stand-in for the next release. With that of c3091d61 it holds |
| `returning-replica-needs-room-for-two-shelves` | The disks' reserve refused its burst, which ended its set-up. It now pours on through that refusal. It then saves about as many jobs as on 0.2.0, holds, and still stands on 0.2.0. Another model checked that |

So none of them reaches a known issue. Only the last was run on 0.2.0 beside these.

The 95 that take up to 16 s were run again on a debug build of 7033febc, and all hold.

# Testing the core of 0.2.0

A model tested the release binary of c84d6e52, on three cores of a busy machine. **No random run lost acknowledged work, applied a part twice or gave a stale read.**
Reading and directed runs found five bugs. None loses data:

- [Being level is counted in entries](../bugs/being-level-is-counted-in-entries.md)
- [Voters depose the distant replica that they have just elected](../bugs/voters-depose-a-distant-winner.md)
- [A hand-over does not allow for slow disks](../bugs/a-hand-over-ignores-slow-disks.md)
- [Removals are checked outside the log](../bugs/removals-are-checked-outside-the-log.md)
- [A repeated shard removal gives a running count as its total](../bugs/a-repeated-shard-removal-gives-a-running-count.md)

## The random runs

Each replica had a zone and an ext4 file system of its own, on a loop file in memory. There were four stock shards, one `gavel worker` and twelve workers over HTTP.
Clients sent transactions of up to four parts, jobs, repeats, other bodies under used keys, reads, cancellations and aborts. Each part adds its own power of four to an item, so the stock shows how often it was applied.

The faults were kills, SIGTERM, pauses, cuts in one or both directions, lost zones, lost majorities, and power cuts that drop unsynced writes; empty, old, damaged, full, slow and hung disks;
30 changes of members, most of them beside another fault; 11 removals of shards; shards on old disks; and failures of gateways, shards and the worker. No clock was wrong.

| seed | replicas, gateways | calls a second | transactions | faults | last epoch | also |
| --: | --- | --: | --: | --: | --: | --- |
| 4 | 5, 3 | 780 | 95,264 | 14 | 10 | |
| 5 | 3, 3 | 380 | 30,417 | 39 | 30 | 2.58 million jobs in batches, 25,000 a second; merges of the index; filters of 1 MiB |
| 6 | 3, embedded | 2,900 | 135,047 | 21 | 16 | |
| 7 | 3, 3 | 380 | 30,116 | 33 | 23 | 1.68 million jobs whose keys expired after 15 s; the shelf in use |
| 8 | 5, 3 | 1,470 | 112,147 | 51 | 29 | |
| 9 | 5, 3 | 1,470 | 101,913 | 187 | 53 | faults of replicas overlapped those of the rest |

Seeds 5 to 9 passed every check. In seed 4 one replica refused to start for want of its `identity`: the rig had copied its directory with no sync, 15 s before cutting its power.
In seed 3 one had a full disk after a power cut that came just after the rig had deleted its ballast, again with no sync. Neither recurred once the rig synced.
Seeds 1 to 3 are not counted, since the rig's HTTP calls were refused or misread. The checker caught a part that was applied a second time on purpose. Its other checks were not tried against planted breaches.

## The known bugs

39 reproductions of known bugs were run again, for the requests and faults that the random runs lack: bulk actions, closed takes, schedules, wrong clocks, restores, lost large packets, and bursts on full disks.
38 showed their bugs. In the other, cancelling on full disks stopped one replica of three, and not a majority. Their controls were not run again.

## Verdicts

The numbers are those of a list of promises that was drawn from the brief (B) and the documents (P). They are not those of `promises/PROMISES.md`.
*Held* means in these runs, and only for what is named. *Known* means by one of those reproductions.

| | promise | verdict | evidence |
| --- | --- | --- | --- |
| B1, B2, P1 | saved work survives a minority | held; **broken**, known, beside a drill | every key was read back. A gateway that finds a drill acknowledges work there |
| B3, P32 | one final outcome, always delivered | held; **broken**, known, on limited queues | every saved transaction ended. A last attempt can starve |
| B4, P10, P11 | a retry has no second effect | held; **broken**, known, by bulk retries and restores | 31,000 repeats and 14,000 other bodies |
| B5, P28 | atomic, and applied once | held | every item on every shard that was not removed |
| B6, P76 | epochs only rise | held in part | as HTTP workers saw them |
| B7, B9, B13, B14, P77, P79 | fences, and cutting the log | not judged | only that no effect followed from woken or returning leaders |
| B8, P78 | no uncommitted work is sent | held in part | no absent transaction moved or reserved stock |
| B10, P19, P20, P21, P81 | refusals, unknown outcomes, reads and digests | held | no read went back; refused keys stayed absent; `Audit` agreed |
| B11, P83 | an error within 2 s without a majority | held | 15 probes |
| B12, P82, P87 | the 5 s, and replacing a useless leader | **broken**, known | slow syncs and lossy leaders. In the random runs, saves paused for 2.3 s at most |
| B15, B16, P97 | the brief's sizes | not judged | too few cores |
| B17, P2 | no node exits for a fault | **broken**, known | an orphaned wait. No panic in the random runs |
| P3 | a failed write stops a replica, and loses nothing | held | 13 stops on full disks |
| P4, P6, P7 | damaged disks recover | **broken**, known | no room for a second copy; an undecodable snapshot; one page refuses others' keys. Random damage gave no wrong answer |
| P5, P8, P85 | set-back machines, `trust-disk`, lasting witnesses | not judged | |
| P9 | the disks' reserve | **broken**, known | a burst. Nearly full disks gave `overloaded`, with no effect |
| P12, P15, P16, P23, P24 | the same request; case; forms of keys; unknown fields; limits | held in part | a few directed calls each |
| P13, P14, P18 | how long keys are kept | held | 8,520 old keys were repeated. 2,361 had expired, none within 15 s of its making, and none ran again |
| P17, P45, P64 | one wrong clock; never early | **broken**, known | |
| P22 | `wait_ms` | held in part | one wait, through a change of home |
| P25 | payloads arrive intact | held in part | up to 2 KB |
| P26, P27 | errors' and payloads' encodings | not judged | |
| P29, P30, P31, P38 | causes of aborts | held | each had a cause, and the right `retryable`. No timeout was seen early; its restart was not judged |
| P33, P42 | a transaction's jobs, and completions | held | 5,652 jobs completed by transactions |
| P34, P37 | quarantine; a shard that is gone | held | three old disks; one silent shard |
| P35, P36 | a shard that is ahead; reads after a start | not judged | |
| P39 | `remove-shard` | **broken**, new, in a repeat's total | otherwise held, with 6,000 parts, amid failovers, and before, after and between restores |
| P40, P41, P46, P56, P61 | tokens, at-most-once, cancellation, one holder of a key, batches | held | |
| P43, P47, P48, P51, P52 | backoff, leases, results, dead letters | not judged | |
| P44, P49, P50, P53, P54, P55 | blame, retries and order | **broken**, known | order by key held in the random runs |
| P57 to P60, P62 | queues' limits, wait reasons, SDKs' batches | not judged | |
| P63, P118 | the shelf; a dead shard's share | **broken**, known | |
| P65, P66, P69 to P73 | other rules of schedules, and listings | not judged | |
| P67, P68, P74, P75 | daylight saving, due ticks, bulk actions | **broken**, known | |
| P80 | one holder of a name | held in part | one worker replaced another. None was paused |
| P84 | service resumes by itself | **broken**, known | a power cut just after `replace`. Ten others held |
| P86, P91, P93 | how soon failures are noticed; moving and limiting streams | not judged | |
| P88, P89, P90, P92 | catching up; lost and stopping gateways | held in part | nothing was lost. Their times were not judged |
| P94 | losing a zone | held | and the status named a zone with a majority |
| P95, P96 | the preferred zone; 80 ms | **broken**, new | with no distance, the leader and a worker went to their zones |
| P98, P101, P102 | changes finish; `remove` is refused; `cluster lead` | **broken**, new | all 30 random changes finished. So did replacing every replica at once, one at its own address, and a group of one through a reboot |
| P99, P100 | `add` waits; the bound on growth | held | directed calls |
| P103 to P106, P108 | backups and restores | not judged | |
| P107 | doubts | held in part | with a removed shard |
| P109, P110 | keys after a restore | **broken**, known | |
| P111 to P117, P119 to P139 | upgrades, bounds, PostgreSQL, the outbox | not judged | |
| P140, P141 | takes, and their repeats | held in part | no at-most-once job ran twice or was lost |
| P142, P143 | superseded attempts, and leases over HTTP | not judged | |
| P144 | a closed take costs nothing | **broken**, known | |
| P145 to P163, P165 to P172, P174 to P176 | SDKs, security, monitoring, deployment | not judged | |
| P164 | the status | **broken**, known | hung disks count |
| P173 | exit codes of nodes | held in part | 0 on SIGTERM, and 1 on a full disk |

## Leads

- A removal that leaves a majority with a distant or slower replica should never finish under load (`is_keeping_up`).
- With slow disks all round, the return to a preferred zone should fail as `cluster lead` does.
- `replace a b=ADDRESS`, where `b` votes already, removes `a`, adds nobody, and exits with 0. That was seen once. It is how a repeat works, but a slip shrinks the group and its bound for good.
- A second `add` or `replace` for one newcomer overwrites the first's wish, which then never finishes. A command whose change was called off still says that it goes on by itself.
- A leader that is leaving hands over again and again with no entry in between. If every replica that stays is far behind, writes should stop until one has caught up.
- A replica that is leaving still ranks as fit to lead. If its removal waits, and it is in the preferred zone, the leadership may go back and forth.
- Just after a replica returned, the status once said "taking writes" beside "1 of 3 replicas count towards a majority".
- Not tried: transactions under wrong clocks, `--accept-data-loss` under load, distance together with faults, TLS, and over 2,900 calls a second.

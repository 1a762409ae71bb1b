# The lab across machines

On one machine, a packet is nearly free and 600 shards cannot all sync. Figures that count need separate machines, and
the same checker. [docs/internals/lab.md](../../docs/internals/lab-comparisons.md#on-several-machines) says how to run it.

## Choices

**Nothing gives orders.** A controller that starts and signals processes elsewhere would be a remote shell without a password.
Instead every share has the whole workload, and learns only when the others reached each stage. That also spares the operator
from guessing a start time that a hundred machines can meet.

**A leader's fault is its own share's doing.** Asking from outside who leads and then sending a command takes long, and leaves the
moment of the fault unknown to within more than a failover lasts. Each share picks the victims 100 ms ahead: picking at the moment
itself, a slightly late share could see the handover and hit the new leader too. The merge counts the victims afterwards.

**Histories go to one machine.** They take about 130 bytes for each operation, which makes over 500 MB for the failover workload.
Only the report has to leave that machine.

**Clocks are read all through the run.** In the rehearsal, wall clocks differed by up to 65 ms, which is more than the latencies being
measured. Offsets also moved by up to 0.7 ms in a minute, so one reading at the start would not do for a long run. After correction the
error was 0.5 to 1.3 ms, or half a round trip.

## The rehearsal

Five two-core replicas, and five one-core machines with the peak at `--scale 0.05`: 2,250 operations a second, and on each of the five what
one of a hundred would carry. They were virtual machines whose traffic crosses tunnels run on their own cores, and whose speed varies.
One run each, and every history passed.

| run | decided p50, p99 in ms | `p99_next_5s` in ms |
| --- | --- | --- |
| 8 operations a second | 15, 19 | |
| peak | 59, 123 | |
| peak, all data in memory | 31, 77 | |
| two replicas down | 28, 75 | 98 |
| leader killed, paused, isolated, split, deafened | 40, 235 | 130, 344, 367, 359, 309 |
| follower killed, follower paused, leader stopped | 29, 70 | 66, 327, 62 |
| power cut of all five, for some seconds | 36, 6,062 | 9,233 |

The first guess for the slow peak was the disks. But a sync took about a millisecond, and runs on disk were later as quick as the one in memory.
What did vary was the hypervisor, which at one point withheld half of a replica's processor time. The report now shows that for each machine.
The one-core machines were 55 to 86% busy, of which the lab's processes account for about 30 points.

This says nothing yet of 20,000 connections, or of the full rate.

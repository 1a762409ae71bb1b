# Catching up

## A laggard that never arrived

**How we knew.** `retry-storm` failed now and then in CI: the restarted replica did not serve for 24 s, and yet agreed with the others at the end. Twenty-six runs
at CI's size did not reproduce it.

**The cause,** found by reading. The leader keeps the newest 32 MiB of log in memory, and read older entries back from its disk *up to where memory began*. By the time
the read was done, memory had moved on. So the laggard stayed exactly 32 MiB behind for as long as the load lasted. CI's run makes about that much log, which is why it
was a matter of chance. At twice the size it failed at the first try.

The read now overlaps what is in memory. The simulator had missed it because its reads were as quick as its writes; the scenario for it has slower ones.

## Shortcuts

**The problem.** Eight seconds away is 220 MB of log. It came from the leader, whose network was already full, and had to be applied. That took up to 12 s on separate
machines, so the next fault found four replicas.

| for 8 s at the peak | to copy | to apply | from |
| --- | --- | --- | --- |
| the log | 220 MB | 360,000 operations | the leader |
| a snapshot, and the keys since | about 45 MB, by arithmetic | nothing | any replica |

A laggard that is not serving now fetches the freshest snapshot that anybody has, if that spares it 50,000 operations. The log goes on arriving meanwhile, so a
shortcut that fails costs only its bytes. Replicas take their snapshots in turn, so one is always fresh.

| | by the log | by a shortcut |
| --- | --- | --- |
| 8 s away, separate machines | 2.4 to 12 s | 1.5 to 3.0 s |
| two million operations, in the retry storm, one machine | 14 s | 6.5 s |

A transfer used to scan every key, which for a day's keys would take hours. Each replica now keeps the last 256 MiB of records in memory, about a minute at the peak, and
sends from there. If that does not reach back far enough, it refuses the shortcut, and the laggard uses the log. Only a replica that is too far behind for the log too still causes a scan.

**Seed 12268.** A replica that had installed a snapshot began to serve, although the log had moved on again and it could apply nothing. It told no lie, since every
answer goes through the log, but it kept clients waiting. It now serves only once it has applied an entry.

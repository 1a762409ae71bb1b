# Keeping less log

## The problem

The worst seconds of `tenfold-failover` came when the virtual disk slowed fivefold, which it does after about 16 GiB of blocks that it has not seen. [Old segments are written over](writing-the-log.md), but only once the log had reached `log-mib`.
So five replicas wrote 10 GiB of new blocks first. At 45,000 operations a second, the same stretch is when each segment is written twice, first with zeros.

## Who reads old log

Only a replica that has been away. One that has missed more than 50,000 operations, beyond the open work, [copies a snapshot](catching-up.md) even if the log is there. It then needs the log *from that snapshot on*, for as long as the copy takes.
So at 225,000 a second, nobody was going to read nearly all of those 2 GiB.

| option | |
| --- | --- |
| a smaller `log-mib` | A long copy of a large state would be overtaken by the trimming, again and again |
| keep the log while any member lacks it | A dead leader lacks all of it. The log would grow into new blocks just after a failure, which is the time that matters, and for a replica that will copy a snapshot anyway |
| more frequent snapshots | It would save 256 MiB more, and costs a large state most. Snapshots come as they did |
| **keep what follows the last snapshot but one, and everything while a replica that is in touch does not serve** | chosen |

Replicas take snapshots in turn, at one distance, so the newest of every other replica lies within that log. The distance already grows with the state, so a large state keeps more, with no new rule.
An eighth of `log-mib` is kept in any case, so that a restart under an ordinary load needs no snapshot. Followers keep the long log for a laggard too, since any of them may be leading by the time that its copy ends.
Files that a laggard made necessary stay as spares, up to the budget, so the next one needs no new blocks.

## Measured

`tenfold-failover` at 200,000 a second for 32 s, with only a kill of the leader for 10 s. Each run had 6.6 million keys, and kept every promise.
**The machine was busy with builds,** and neither run kept up with its load, so only the counts mean anything. Whether the slow spells are gone was not measured.

| | before | after |
| --- | --: | --: |
| the most segments of 16 MiB that each replica had | 107 to 134 | 31 to 45 |
| each data directory at the end, MiB | 2,002 to 2,448 | 806 to 1,028 |
| bytes written for an operation, by a replica that stayed up | 422 to 445 | 421 to 430 |
| the killed replica served again after, s | 5.0 | 5.1 |
| snapshots that it copied | 1 | 2 |

Its second copy was a shortcut, two seconds after the first, and not for want of log.

A lone caller and an idle cluster pay nothing. A replica that returns after more than an eighth of `log-mib`, to a backlog so deep that it would have used the log, now copies a snapshot and the pages that it lacks.

# Sending the log

[The runs](../runs/the-logs-path.md) have the figures.

## Hand-offs

A round of consensus crossed four threads that only wrote to a socket. The caller now writes up to 32 KiB itself, without blocking, if nothing is queued for that peer. Longer messages still go to the peers' threads, which copy them side by side.
A long frame is read straight into its buffer, where it went through another 4 KiB at a time.

| not built | why |
| --- | --- |
| sending entries by reference, and slicing them out of the receive buffer | each copy of 330 bytes is about 0.04 µs by arithmetic, against a sync of 100 µs or more for each entry. A slice would also keep a whole buffer for as long as one row points into it |
| a follower that applies before its own sync | a committed entry is safe to apply, but "applied" also stands for "stored" in the rule against [reverted disks](remembering-what-each-replica-stored.md), in admissions, and in reading the log back. A prototype gained nothing for a lone caller: 8.1 ms against 8.0 |
| a quicker word of each commit | the leader already sends it in the step that commits |

## Bounds

| | was | at a million a second | is |
| --- | --- | --- | --- |
| a follower's window | 32 appends | 13 ms, which one slow sync uses up | as many as it acknowledged in 80 ms and a round trip, from 32 to 256 |
| the cache | 32 MiB | 0.1 s, which is less than a failover | 2 s of log, from 32 to 256 MiB |
| reading back | a segment, once the last had been sent | | the next is read while one is sent |
| `log-mib`; a segment | 2,048; 16 MiB | 6.5 s; 50 ms | unchanged. Small clusters would in time fill any larger default |

The window follows each follower's own rate, and not the log's. A large window for a follower on a thin link would put seconds of log ahead of its heartbeats.
A follower with 32 MiB unapplied says so in its pulse, and gets a window of two. Otherwise a wide window would overrun its limit of 64 MiB, and whatever it dropped would be sent again.

## Idle

Every replica sends a pulse each 20 ms, and the leader sent Raft's heartbeat as well, which each follower answered. It now does so only while some follower's pulse does not show it level. Failures are detected by pulses, so a failover is no slower.

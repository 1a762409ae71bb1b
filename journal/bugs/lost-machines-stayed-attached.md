# Workers and shards whose machine was lost stayed attached

A model acting as the person on call dropped their packets and killed them. Half of eight replacements were refused for the limit on streams, and after 80 s a dead shard was still "attached", so its stuck orders had no cause.

**Cause.** Only TCP's keepalive closed a silent stream, with Linux's default interval and count: over ten minutes.

**Fix.** The kernel gives a connection up after 25 s, idle or not. That misses a process that hangs, and a machine behind a proxy, so the gateway also ends a participant's stream that has sent nothing for 30 s. It cannot do so for clients, which owe no pings while idle. A client that is lost behind a proxy is therefore left to the proxy.

**Cost.** An idle connection is probed four times as often.

**Tests.** `regressions/run vanished_shard_stays_attached`, and `only_a_participant_that_stops_pinging_loses_its_stream`.

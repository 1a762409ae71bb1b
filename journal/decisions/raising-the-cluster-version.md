# Raising the cluster version

**The problem.** An old replica that met a new command stopped on it, again at each restart. A new replica dropped an old one's heartbeats in silence once they had gained a field. So every release needed a stop of the whole cluster.
A version in the log is the usual cure. The hard part is a member that is rolled back after it has said that it supports the new one.

| option | what happens to that member | |
| --- | --- | --- |
| the replica that takes the order checks the heartbeats | an order can wait in a paused replica, so the window has no bound | not built |
| the leader checks as it appends | the old binary starts, serves, and then stops at the entry. If a majority is rolled back after an unknown outcome, that is an outage | not built |
| **propose, mark, consent, raise** | either it never consents, and the proposal is called off, or its directory is marked, and the old binary does not start | built |

The first two were judged by reasoning alone. The third has a price: a replica that is killed between its mark and the call-off refuses the old binary although nothing was raised. One run of the new binary mends that, and the refusal says so.
A mark cannot cover an emptied disk or an old copy, so two more guards remain: the peers' greeting, and a stop before the `Upgrade` entry is applied.

In the simulator, 40 runs roll a follower back at moments 2.5 ms apart, from the proposal until after the raise. With the mark left out, an old binary starts and is overtaken; with it, none is.

- **A proposal lasts 5 s.** One that waited for the last member would end the chance to roll back at a moment that nobody chose.
- **A consent names its proposal's entry,** and a leader ends each proposal once. Otherwise a raise could follow a call-off, and count marks that had been taken off.
- **A silent gateway holds nothing up,** since replicas keep no list of gateways. It stops by itself when it returns.
- **The numbers go on from the storage formats',** so the identity file and a backup's first bytes needed no new field.

## Messages

Protobuf for all replicas' messages would have changed the hot path, and was not tried. Instead messages never change, a heartbeat ends in tagged fields (one byte when there are none), and unknown kinds are counted.
Frames that were overheard between real replicas are a fixture, which must decode and encode to the same bytes. The old test used made-up types, and covered only the direction that worked.

## Job options

Tags carry the version that introduced them, so the gate needs no table. Each call pays one comparison, and a look at whether each of its jobs has options; that was not timed by itself.
`run_at` and the concurrency key stay positional, as part of version 5. A fingerprint now has fixed values for retries that were left out, so a default can change.

| source files for one option | before | now |
| --- | --: | --: |
| server, JSON, OpenAPI, CLI and Rust SDK | 12 | 3 |
| Go | 1 | 1 |
| Python | 3 | 2 |
| together | 16 | 6 |

The 3 is shown by `fixtures/next_release.py`, which adds an option that way; Rust then has a public field, and no builder. The other counts are from reading. The SQL outbox names each option in three more files, and any further SDK adds its own. Only a job's options are generated: the rest of `openapi.json` is still written by hand.

## At the peak

One run of `scripts/rolling-upgrade`, on a quiet machine with 32 cores: five replicas, eight gateways, 22,600 connections, and 45,000 operations a second for 125 s.
It made 41 restarts (forward, back, forward, and two where the old binary had to refuse), and killed one leader and paused another while the releases were mixed.

| | |
| --- | --- |
| keys checked; promises broken | 6,084,768; 0 |
| errors at callers, unanswered calls, unforced aborts | 0 |
| longest time with nothing acknowledged | 49 ms |
| transactions decided: p50, p99, longest | 40 ms, 501 ms, 1,550 ms |
| p99 in the 5 s after a replica's stop | 56 to 297 ms |
| the same after a gateway's | 53 to 1,056 ms |
| the same after the leader's kill; its pause | 127 ms; 94 ms |
| `gavel cluster upgrade` | 84 ms |

Gateways cost the most. One is stopped every 2 s, and 108,564 streams moved in all. The load generator was itself late by 212 ms at p99, so the machine, which also ran every client, is probably part of that. A slower roll was not tried.

**Found by the tests.** A too-old gateway's last log line could be a vague warning from a link, printed after its reason. Both now give the versions.

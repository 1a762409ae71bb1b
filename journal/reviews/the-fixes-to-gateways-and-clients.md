# The fixes to gateways, clients and connectors

A model read these commits and tried to break them on real processes. [The runs](../runs/gateways-and-clients-after-their-fixes.md) have the details.

| commit | | outcome |
| --- | --- | --- |
| 0505bbc9 | ran | Three new bugs: [lost leases](../bugs/upload-costs-other-workers-leases.md), [late errors](../bugs/large-job-delays-a-gateways-errors.md) and [routes by source](../bugs/gateway-ignores-routes-by-source.md). Closed takes, lost machines and avoided homes were only read |
| dd2c6129 | ran | [A refused replacement removes a replica](../bugs/refused-replacement-removes-a-replica.md). For host names, only its own case was run |
| d26b9c6b | ran | Held. The console was only read |
| 7d833185 | ran | Held. The alerts were only read |
| 8fa41a81 | ran | [Only root can replace another's file](../bugs/only-root-replaces-anothers-token.md) |
| 1eee6311 | ran | Held, with three replicas, and with one of them paused |
| 062df956 | ran | Held, before replicas of both releases |
| 479ec732 | ran | Batches and forked Python clients held. The rest was only read |
| 10e683bd | ran | [Another database's CA stops the relay](../bugs/another-databases-ca-stops-the-relay.md). The outbox's sweep and deferred rows were only read |
| 60453c44 | ran | [A fast clock stops a successor](../bugs/fast-clock-stops-a-workers-successor.md). Go and Python were only read |
| a53c9021 | ran | As its journal says, an adapter that starts before its drill answers takes the live database. In one run the live shard was then quarantined. No known issue or limit says so |
| 1a94bb76 | read in part | Nothing found |
| fb495a0d | read the Rust SDK's part | Nothing found |
| a45ba90a | read its changed test | See below |
| 1276d7b2 | skipped | It removes no line of a test |

## Changed tests

- `large_job_wedges_a_gateway_on_a_thin_link` allows 40 s where it allowed 12 s, for a job that takes under 3 s.
- `gateway_on_its_default_address_reaches_no_replica` allows 30 s where it allowed 5 s.
- `shard_with_a_higher_fence_hangs_in_silence` lets its control's shard exit at a step where it had to attach, which follows from the new behaviour.

The other changes that were read keep their tests as strict, or make them stricter.

# Leads on the PostgreSQL shard and the outbox

A model tried these after fixing the adapter and the relay, on PostgreSQL 15, with one replica and a busy machine.
The load was 24 clients sending two-shard transactions, about a third of which abort. "Held" means that both databases ended with the same rows, one for each commit, with nothing left prepared or reserved, and no adapter exited. Each ran once.

| lead | result | commits, in prepared and reserve mode |
| --- | --- | --- |
| 45 faults: adapters, the server and the replica killed, and statements cancelled | held, so no sound part was taken for missing | 3,629 and 4,081 |
| a synchronous failover under load | held | 1,417 and 1,430 |
| a cluster's restore under load, with doubts settled from the rows | held | 1,076 and 989 |
| an upgrade from a running 0.1.0 adapter under load | held | 1,811 and 1,860 |
| an upgrade from a running 0.2.0 adapter under load | held | 847 and 919 |
| an upgrade from a running 0.2.0 relay, and then `pg_restore --clean` under the new one | 12,000 rows made 12,000 jobs, and none was left waiting. The relay lost a deadlock to the restore, and went on. The restore could as well have lost it | |
| a paused relay with default keys, or on a real network | not run. No answer is now [sent under the lock](../bugs/a-paused-relay-or-an-open-delete-stopped-the-outbox.md), whatever its size | |
| an adapter that never reached its database | [a bug](../bugs/cut-off-adapter-displaces-its-replacement.md), fixed | |
| an adapter with the wrong endpoints | [a bug](../bugs/an-adapter-for-another-cluster-ended-the-sound-one.md), fixed where they lead to a cluster of another name | |

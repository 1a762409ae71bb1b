# Proving that a prepare is replicated

The cluster commits a transaction on the strength of its prepares. Both databases [answer OK to a prepare that no standby has](../bugs/an-ok-passed-for-a-replicated-prepare.md), if its wait is given up.

## PostgreSQL

| option | why not, or why |
| --- | --- |
| take the server's warning for a failure, as the adapter does | it needs no privilege. But Go's drivers show notices only to whoever configured the connection |
| commit something else afterwards, and wait for that | a watchdog cancels that wait too |
| have the adapter vote, after a checkpoint | it would cover every SDK. But that is the design with [half the rate](branches.md), and no branch could commit while an adapter is down |
| **a function that reads the standbys' positions** | chosen. A cancellation raises an error there. It needs `pg_read_all_stats` |

The privilege is the adapter's, since the function runs as its owner. It is the one new demand on a set-up that the guide recommends. No source of the standbys' positions was found that an ordinary role may read, except replication slots, which not every standby has.
So a new adapter refuses to start without the grant, before it displaces the old one, and a join names it too.

The SDKs first called it from a `DO` block, so that an older adapter's lack of it did no harm. A tester found that every branch then failed where `plpgsql` is revoked from the application's role.
They now reach it through `check_branch`, with arguments that the older one ignores.

The function does not simply wait. A statement sees no reload, so it would hang for ever after a person had emptied `synchronous_standby_names`. It waits while enough standbys are connected, and otherwise raises a serialization failure after 1 s, and the SDK tries again.

## MySQL

A source that gives up sets `Rpl_semi_sync_source_status` to off, and sets it on again only once a replica has caught up. So the proof is that the status, which was on before the prepare, is on after it.

A source that has fallen back by its timeout is asynchronous by its owner's choice, and must go on taking branches. One that is shutting down has the same status. They are told apart by the settings: with a timeout of an hour or more, off is a refusal.

XA statements cannot be built in a procedure, and drivers refuse several statements in one request. So the proof is a request of its own.
At first an earlier answer said whether it was needed, and it was skipped without semisynchronous replication. Then a tester [tore a transaction in a planned switchover](../bugs/a-read-only-mysql-still-prepared.md), which any server can have, so it is always made.

## Cost, for each branch

| | requests before | now | more work in the server |
| --- | --- | --- | --- |
| PostgreSQL, with no synchronous standby | 3 | 3 | a `SET LOCAL`, and a query that reads a setting |
| PostgreSQL, with one | 3 | 3 | also a read of the standbys' positions. If others have written since the prepare, it waits for those writes too, in steps of 1 ms or more |
| MySQL, not semisynchronous | 6 | 7 | one read of the session's status |
| MySQL, semisynchronous | 6 | 7 | two such reads |

These are Go's requests, from the join to the commit, without the application's own. They are counted from the code. The machine was too busy for times.

## Programs on 0.4.0's SDKs

They send nothing between the prepare and the submission, so an adapter can only act earlier. On PostgreSQL, `mark_branch` makes the same wait before their prepare, so they prepare nothing while a standby is gone.
That leaves a standby that goes in the moment between the two. On MySQL they are refused only once the source has given up. Those programs need the new SDK.

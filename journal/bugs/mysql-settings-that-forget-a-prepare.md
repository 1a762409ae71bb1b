# MySQL was accepted under settings that forget a prepare

**Found by** a tester. With `binlog-ignore-db` naming the shard's database, one crash tore 1 to 5 transfers. On 8.0.33 with Group Replication, so did a clean shutdown. A replica with `log_replica_updates` off lost a branch at its own crash.

**Cause.** Crash recovery rolls back a prepared transaction that the binary log lacks. And before 8.4, a failure in a plugin's hook makes `XA COMMIT` roll back.
The adapter and the joins each had a short list of settings, and the adapter checked for the plugin only at its first connection.

**Fix.** There is one list, in `mysql/durability.rs`. The adapter checks it at every connection, sweep and checkpoint, and every branch before its prepare.
`binlog_error_action` and `innodb_flush_method` were added from reading what they do, and no loss was reproduced under them.

Listing the filters needs `REPLICATION CLIENT`, which the guide's users lack, so that check would have refused the guide. Instead the server is watched: a write that goes to the binary log raises the session's `Handler_prepare` by 2, and a filtered one by 0.
That held on 8.0.33 and 9.6, for a user with no global privilege, and with the Performance Schema off. Filters change only at a restart, so each session looks once.

**What is left.** A source cannot see its replicas' settings. Nothing that it replicates can test them either: rows are not evaluated, and a statement that failed there would stop the replica.
So a semisynchronous source is refused only if its own `log_replica_updates` is off, which catches servers that share a configuration. The adapter must serve such a server, since it may be a promoted replica whose branches a restart would lose. The rest is a known issue.

**Cost.** No round trip. A session's first branch reads its status twice more. One such read took 85 µs at best, on a busy machine.

**Tests.** `test_settings_under_which_mysql_forgets_a_prepare_are_refused` and `test_group_replication_is_refused_before_8_4`.

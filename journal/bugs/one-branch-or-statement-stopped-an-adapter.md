# One branch, or one statement, stopped an adapter

**Found by** testers, three times.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| an adapter on a LATIN1 database exited at every start | one delivered name had Cyrillic letters, and failed the query for its whole batch | names are matched apart for each first shard whose name is not ASCII. Such a branch is then only its own trouble | `test_a_name_that_a_database_cannot_spell_stops_nothing` |
| the MySQL adapter exited at a `KILL QUERY`, with error 1105 | it listed the errors that may pass, and took the rest for fatal | once it has served, it starts over after any error of the server's | `test_the_mysql_adapter_outlasts_any_error_of_the_servers` |
| it exited with error 1665 under `binlog_format = STATEMENT` | its session reads committed, which that format cannot log | the setting is refused by name, in joins too | `test_settings_under_which_mysql_forgets_a_prepare_are_refused` |

**Cost.** A batch takes one more query for each such first shard. A MySQL adapter whose privileges are revoked now waits and complains, where it exited.

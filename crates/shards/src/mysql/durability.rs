//! The settings under which MySQL can forget a prepared branch, as conditions in SQL, with their cures.
//!
//! The adapter and applications' joins both check them. None needs a privilege. A cure has at most 128 characters, and no
//! quote, since a procedure raises it.

/// A condition, and what a person is told while it holds.
pub type Hazard = (&'static str, &'static str);

const HAZARDS: [Hazard; 4] = [
    (
        "@@innodb_flush_log_at_trx_commit <> 1 OR (@@log_bin AND @@sync_binlog <> 1)",
        "a crash could undo a prepare; set innodb_flush_log_at_trx_commit = 1 and sync_binlog = 1",
    ),
    (
        "@@innodb_flush_method IN ('nosync', 'littlesync')",
        "a power cut could undo a prepare; restart MySQL without its innodb_flush_method",
    ),
    (
        "@@log_bin AND @@binlog_error_action <> 'ABORT_SERVER'",
        "a crash undoes a prepare that the binary log has failed to take; set binlog_error_action = ABORT_SERVER",
    ),
    (
        "@@log_bin AND @@binlog_format = 'STATEMENT'",
        "XA transactions cannot be logged safely as statements; set binlog_format = ROW",
    ),
];

/// An `XA COMMIT` that a `KILL` or a shutdown interrupts in such a plugin's hook rolls the branch back, even if the plugin
/// is disabled.
const BEFORE_8_4: Hazard = (
    "@@log_bin AND EXISTS (SELECT 1 FROM information_schema.plugins WHERE plugin_status = 'ACTIVE'
        AND plugin_name IN ('rpl_semi_sync_source', 'rpl_semi_sync_master', 'group_replication'))",
    "with the semisynchronous or Group Replication plugin, this MySQL can lose a prepared branch; upgrade it to 8.4 or later",
);

/// Each write raises this count if it goes to the binary log, and leaves it alone if a filter keeps it out. Listing the
/// filters would take a privilege on the whole server.
pub const LOGGED_WRITES: &str =
    "(SELECT variable_value FROM performance_schema.session_status WHERE variable_name = 'Handler_prepare')";
pub const FILTERED: &str = "a crash undoes a prepare that the binary log leaves out; change binlog-do-db or binlog-ignore-db to log this database";

/// Whether commits wait for a replica: 1 or 0, or null without the plugin.
pub const AWAITS_REPLICA: &str = "(SELECT MAX(variable_value = 'ON') FROM performance_schema.session_status
    WHERE variable_name IN ('Rpl_semi_sync_source_status', 'Rpl_semi_sync_master_status'))";
/// A source with these settings gives up on its replicas only as it shuts down. A timeout of an hour counts as none.
pub const NEVER_FALLS_BACK: &str = "(SELECT COUNT(*) = 3 FROM performance_schema.global_variables WHERE CASE
    WHEN variable_name IN ('rpl_semi_sync_source_timeout', 'rpl_semi_sync_master_timeout') THEN variable_value + 0 >= 3600000
    WHEN variable_name IN ('rpl_semi_sync_source_enabled', 'rpl_semi_sync_master_enabled',
        'rpl_semi_sync_source_wait_no_replica', 'rpl_semi_sync_master_wait_no_slave') THEN variable_value = 'ON' END)";
pub const UNREPLICATED: &str =
    "a commit may not have reached the semisynchronous replica, since MySQL has stopped waiting for it";

/// Those of a server of that version. They are checked again and again, since most can be changed at any time.
pub fn hazards(version: (u16, u16, u16)) -> Vec<Hazard> {
    HAZARDS.into_iter().chain((version < (8, 4, 0)).then_some(BEFORE_8_4)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_procedure_can_raise_every_cure_whole() {
        for cure in hazards((8, 0, 33)).into_iter().map(|(_, cure)| cure).chain([FILTERED, UNREPLICATED]) {
            assert!(cure.len() <= 128 && !cure.contains('\''), "{cure}");
        }
    }
}

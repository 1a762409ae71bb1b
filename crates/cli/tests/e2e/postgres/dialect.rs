//! What differs between PostgreSQL and MySQL, for the tests that run on both.

use gavel_postgres_rig::{Database, Server, mysql};

pub trait Dialect: Database {
    const BANK: &str;
    const SETTINGS: &str;
    /// For two servers.
    const SETTINGS_UNDER_LOAD: [&str; 2];
    /// Of an adapter's, at random.
    const END_ONE_CONNECTION: &str;
    const ROLL_BACK_PREPARED: &str;
    /// Words of the server's error.
    const LOCK_TIMEOUT: &str;

    /// One of the shard's own.
    fn table(name: &str) -> String;
}

impl Dialect for Server {
    const BANK: &str = include_str!("bank.sql");
    const SETTINGS: &str = super::SETTINGS;
    /// Fewer prepared transactions than clients, so that parts are waiting for those when a fault comes.
    const SETTINGS_UNDER_LOAD: [&str; 2] = ["max_prepared_transactions = 32"; 2];
    const END_ONE_CONNECTION: &str = "SELECT pg_terminate_backend((
        SELECT pid FROM pg_stat_activity WHERE application_name LIKE 'gavel%' ORDER BY random() LIMIT 1))";
    const ROLL_BACK_PREPARED: &str = "ROLLBACK PREPARED";
    const LOCK_TIMEOUT: &str = "lock timeout";

    fn table(name: &str) -> String {
        format!("gavel.{name}")
    }
}

impl Dialect for mysql::Server {
    const BANK: &str = include_str!("bank.mysql.sql");
    const SETTINGS: &str = "";
    /// A server with a binary log recovers in another way.
    const SETTINGS_UNDER_LOAD: [&str; 2] = ["skip_log_bin", "log_bin = binlog\nsync_binlog = 1\nbinlog_format = ROW"];
    const END_ONE_CONNECTION: &str =
        "SET @id = IS_USED_LOCK(CONCAT('gavel:', LEFT(SHA2('shop', 256), 16), ':', FLOOR(RAND() * 9)));
        KILL CONNECTION @id";
    const ROLL_BACK_PREPARED: &str = "XA ROLLBACK";
    const LOCK_TIMEOUT: &str = "Lock wait timeout";

    fn table(name: &str) -> String {
        format!("gavel_{name}")
    }
}

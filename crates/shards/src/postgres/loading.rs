//! Tells a database that has never had Gavel's tables from one into which a dump is bringing them.
//!
//! Tables that were installed meanwhile would clash with the dump's. A dump makes all of its schemas first, then
//! functions and tables, then rows, and indexes last. So the catalog shows how far a load has come, whichever program
//! runs it, except before it has made anything but schemas. Then only the loader's own session shows it.

use super::Error;

/// `pg_restore` can load in parallel, and then keeps to no order.
pub const IS_PG_RESTORE_HERE: &str =
    "EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'pg_restore')";

/// An index is the shard's or the outbox's, and shows that any load has made all of its tables.
const HAS_UNFINISHED_SCHEMA: &str =
    "to_regnamespace('gavel') IS NOT NULL AND NOT EXISTS (SELECT FROM pg_indexes WHERE schemaname = 'gavel')";

/// The database has nothing of a user's but schemas, and a `psql` is connected. 16384 is the first id of a user's object.
const MAY_PSQL_BE_STARTING: &str = "
    EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'psql')
    AND NOT EXISTS (
        SELECT tableoid, oid FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p') AND relpersistence <> 't'
        UNION ALL SELECT tableoid, oid FROM pg_proc WHERE oid >= 16384
        EXCEPT SELECT classid, objid FROM pg_depend WHERE deptype = 'e')";

/// Another transaction has made a table or an index here, and has yet to commit, as under `psql --single-transaction`.
pub const HAS_UNCOMMITTED_TABLES: &str = "EXISTS (
    SELECT FROM pg_locks WHERE locktype = 'relation' AND relation NOT IN (SELECT oid FROM pg_class)
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))";

/// What a process does if it finds its tables missing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Install {
    UnlessLoading,
    /// A person has said that no dump is being loaded. That holds only now, so it is not for a process that stays.
    Asked,
    /// It has seen them before. They are dropped to make way for a dump, or else something has been lost.
    Never,
}

impl Install {
    /// An SQL expression that is true if missing tables must be waited for.
    pub(super) fn must_wait(self) -> String {
        match self {
            Self::UnlessLoading => {
                format!("({IS_PG_RESTORE_HERE} OR {HAS_UNFINISHED_SCHEMA} OR {MAY_PSQL_BE_STARTING})")
            }
            Self::Asked => IS_PG_RESTORE_HERE.into(),
            Self::Never => "true".into(),
        }
    }

    pub(super) fn reason_to_wait(self, is_pg_restore_here: bool) -> Error {
        Error::StartOver(match self {
            _ if is_pg_restore_here => "pg_restore is loading this database",
            Self::Never => "Gavel's tables have gone. If no program is loading a dump here, start this process again",
            Self::UnlessLoading | Self::Asked => {
                "Gavel's tables are missing, and it looks as if a program is loading a dump here: the schema gavel is \
                 unfinished, or psql is connected to an empty database. If none is, run this once with --install"
            }
        })
    }
}

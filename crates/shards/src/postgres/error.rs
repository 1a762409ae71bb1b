//! What can go wrong with PostgreSQL, and whether connecting again might help.

use std::error::Error as _;

use tokio_postgres::error::Severity;

use super::backend::OTHER_BACKEND;
use crate::sql;

/// What `gavel.outbox_enter` raises until a relay has found the restored cluster.
const REPLACED_LINEAGE: &str = "GV002";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("PostgreSQL: {}", explain(.0))]
    Postgres(#[from] tokio_postgres::Error),
    /// The server or the database is not set up for this shard.
    #[error("{0}")]
    Setup(String),
    #[error(
        "--url leads to a connection pooler that shares server connections among its clients, as PgBouncer does in \
         transaction mode. The shard's fence needs connections of its own; give it the database's direct address"
    )]
    Pooler,
    #[error("PostgreSQL at {0} does not answer")]
    Silent(String),
    #[error("PostgreSQL at {old} finishes no commit, and a standby has been promoted at {new}")]
    Superseded { old: String, new: String },
    #[error("connections to {0} have reached different servers, or it has restarted")]
    Scattered(String),
}

impl From<Error> for sql::Error {
    fn from(error: Error) -> Self {
        match error {
            Error::Silent(_) | Error::Superseded { .. } => Self::Unresponsive(error.to_string()),
            error if error.may_pass() => Self::Interrupted(error.to_string()),
            error => Self::Setup(error.to_string()),
        }
    }
}

impl From<tokio_postgres::Error> for sql::Error {
    fn from(error: tokio_postgres::Error) -> Self {
        Error::from(error).into()
    }
}

impl Error {
    /// Whether connecting again might help.
    pub(super) fn may_pass(&self) -> bool {
        let Self::Postgres(error) = self else {
            return matches!(self, Self::Silent(_) | Self::Superseded { .. } | Self::Scattered(_));
        };
        let Some(refusal) = error.as_db_error() else {
            return error.is_closed() || error.source().is_some_and(|cause| cause.is::<std::io::Error>());
        };
        // By class: the connection, a read-only server, a deadlock, resources, a lock, a shutdown, the system.
        ["08", "25", "40", "53", "55", "57", "58"].iter().any(|class| refusal.code().code().starts_with(class))
            || refusal.parsed_severity() == Some(Severity::Panic)
            || is_other_backend(error)
            || refusal.code().code() == REPLACED_LINEAGE
    }
}

/// Whether a statement reached a backend that is not its connection's, and so did nothing.
pub fn is_other_backend(error: &tokio_postgres::Error) -> bool {
    // The second is a prepared statement that is missing.
    error.code().is_some_and(|code| [OTHER_BACKEND, "26000"].contains(&code.code()))
}

/// The server's own words and advice, or else what went wrong on the way to it.
pub fn explain(error: &tokio_postgres::Error) -> String {
    match (error.as_db_error(), error.source()) {
        (Some(refusal), _) => {
            let hint = refusal.hint().map(|hint| format!("; {hint}")).unwrap_or_default();
            format!("{} (SQLSTATE {}){hint}", refusal.message(), refusal.code().code())
        }
        (None, Some(cause)) => format!("{error}: {cause}"),
        (None, None) => error.to_string(),
    }
}

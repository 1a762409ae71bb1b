//! Why the shard stops, or starts over.

use std::error::Error as _;

use gavel_sdk::participant::Stopped;
use tokio_postgres::error::Severity;

use super::backend::OTHER_BACKEND;

/// What `gavel.outbox_enter` raises until a relay has found the restored cluster.
const REPLACED_LINEAGE: &str = "GV002";
/// What a function raises when a row that it relies on has been restored or deleted.
const CHANGED_ROW: &str = "GV003";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Cluster(#[from] Stopped),
    #[error("PostgreSQL: {}", explain(.0))]
    Postgres(#[from] tokio_postgres::Error),
    /// The server or the database is not set up for this shard.
    #[error("{0}")]
    Setup(String),
    #[error(
        "the database does not hold what it voted for in transaction {0:?}, so it cannot follow the decision. Was a \
         prepared transaction ended by hand, or left out of a dump? Correct the rows, and start once with \
         --accept-data-loss"
    )]
    Lost(String),
    #[error(
        "quarantined: the database lacks what it prepared for transaction {0:?}. Was a prepared transaction ended by \
         hand, or left out of a dump? Point --url at the database that has it, or correct the rows, and start once \
         with --accept-data-loss"
    )]
    Missing(String),
    #[error(
        "quarantined: the shard may have answered from a later copy of this database, which the restored cluster cannot \
         know. Point --url at the current one. If this is that, as a synchronous standby is, or to accept the loss, start \
         once with --accept-data-loss"
    )]
    Behind,
    /// The next tenure deals with it, from what the database then holds.
    #[error("{0}")]
    StartOver(&'static str),
    #[error(
        "quarantined: the database lacks delivery {0}, which the shard has answered, so it is not the copy that the \
         cluster last heard from; point --url at the current one, or accept the loss with --accept-data-loss"
    )]
    Hole(u64),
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

impl From<tokio::task::JoinError> for Error {
    fn from(error: tokio::task::JoinError) -> Self {
        std::panic::resume_unwind(error.into_panic())
    }
}

impl Error {
    /// Whether connecting again might help.
    pub(super) fn may_pass(&self) -> bool {
        let Self::Postgres(error) = self else {
            return matches!(self, Self::Silent(_) | Self::Superseded { .. } | Self::Scattered(_) | Self::StartOver(_));
        };
        let Some(refusal) = error.as_db_error() else {
            return error.is_closed() || error.source().is_some_and(|cause| cause.is::<std::io::Error>());
        };
        // By class: the connection, a read-only server, a deadlock, resources, a lock, a shutdown, the system.
        ["08", "25", "40", "53", "55", "57", "58"].iter().any(|class| refusal.code().code().starts_with(class))
            || refusal.parsed_severity() == Some(Severity::Panic)
            || must_start_over(error)
            || refusal.code().code() == REPLACED_LINEAGE
    }
}

/// Whether a statement did nothing, because its backend or the rows that it relies on are not those that it knew.
pub fn must_start_over(error: &tokio_postgres::Error) -> bool {
    // The last is a prepared statement that is missing.
    error.code().is_some_and(|code| [OTHER_BACKEND, CHANGED_ROW, "26000"].contains(&code.code()))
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

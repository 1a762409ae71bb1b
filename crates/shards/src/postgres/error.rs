//! Why the shard stops, or starts over.

use std::error::Error as _;

use gavel_sdk::participant::Stopped;
use tokio_postgres::error::Severity;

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
}

impl From<tokio::task::JoinError> for Error {
    fn from(error: tokio::task::JoinError) -> Self {
        std::panic::resume_unwind(error.into_panic())
    }
}

impl Error {
    /// Whether connecting again might help.
    pub(super) fn may_pass(&self) -> bool {
        let Self::Postgres(error) = self else { return false };
        let Some(refusal) = error.as_db_error() else {
            return error.is_closed() || error.source().is_some_and(|cause| cause.is::<std::io::Error>());
        };
        // By class: the connection, a read-only server, a deadlock, resources, a lock, a shutdown, the system.
        ["08", "25", "40", "53", "55", "57", "58"].iter().any(|class| refusal.code().code().starts_with(class))
            || refusal.parsed_severity() == Some(Severity::Panic)
    }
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

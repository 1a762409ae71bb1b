//! Why the shard stops, or starts over.

use gavel_sdk::participant::Stopped;

use crate::{mysql, postgres};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Cluster(#[from] Stopped),
    #[error("PostgreSQL: {}", postgres::error::explain(.0))]
    Postgres(#[from] tokio_postgres::Error),
    #[error("MySQL: {}", mysql::error::explain(.0))]
    Mysql(#[from] mysql_async::Error),
    /// The server or the database is not set up for this shard.
    #[error("{0}")]
    Setup(String),
    #[error(
        "the database does not hold what it voted for in transaction {0:?}, so it cannot follow the decision. Was a \
         prepared transaction ended by hand, or left out of a dump? Correct the rows, and start with \
         --accept-data-loss"
    )]
    Lost(String),
    #[error(
        "quarantined: the database lacks what it prepared for transaction {0:?}. Was a prepared transaction ended by \
         hand, or left out of a dump? Point --url at the database that has it, or correct the rows, and start \
         with --accept-data-loss"
    )]
    /// With the cluster's reason, if it has quarantined the shard.
    Missing(String, String),
    #[error(
        "quarantined: the shard may have answered from a later copy of this database, which the restored cluster cannot \
         know. Point --url at the current one. If this is that, as a synchronous standby is, or to accept the loss, start \
         with --accept-data-loss"
    )]
    Behind,
    /// One of the errors that end in `--accept-data-loss`, with the word that names the loss.
    #[error("{0}")]
    Unaccepted(String),
    /// The next tenure must tell a restored cluster that the database may lack something.
    #[error("the restored cluster must be told of the loss")]
    MustDeclareLoss,
    /// The server could forget what it is given. It ends an adapter that is starting, and one that has served waits.
    #[error("{0}")]
    Unsafe(&'static str),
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
    #[error("the name {0:?} has no address")]
    Unresolved(String),
    #[error("PostgreSQL at {old} is no longer the primary, since a standby has been promoted at {new}")]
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
    pub(crate) fn may_pass(&self) -> bool {
        match self {
            Self::Postgres(error) => postgres::error::may_pass(error),
            Self::Mysql(error) => mysql::error::may_pass(error),
            Self::Silent(_)
            | Self::Unresolved(_)
            | Self::Superseded { .. }
            | Self::Scattered(_)
            | Self::StartOver(_) => true,
            _ => false,
        }
    }
}

//! Why the shard stops, or starts over.

use gavel_sdk::participant::Stopped;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Cluster(#[from] Stopped),
    /// The server or the database is not set up for this shard, or another adapter has it.
    #[error("{0}")]
    Setup(String),
    /// A connection has failed, and connecting again might help.
    #[error("{0}")]
    Interrupted(String),
    /// The same, but any other server should be tried first.
    #[error("{0}")]
    Unresponsive(String),
    #[error(
        "the database does not hold what it voted for in transaction {0:?}, so it cannot follow the decision. Was a \
         prepared transaction ended by hand, or left out of a dump? Correct the rows, and start once with \
         --accept-data-loss"
    )]
    Lost(String),
    #[error(
        "quarantined: the database lacks delivery {0}, which the shard has answered, so it is not the copy that the \
         cluster last heard from; point --url at the current one, or accept the loss with --accept-data-loss"
    )]
    Hole(u64),
}

impl From<tokio::task::JoinError> for Error {
    fn from(error: tokio::task::JoinError) -> Self {
        std::panic::resume_unwind(error.into_panic())
    }
}

impl Error {
    pub(crate) fn may_pass(&self) -> bool {
        matches!(self, Self::Interrupted(_) | Self::Unresponsive(_))
    }
}

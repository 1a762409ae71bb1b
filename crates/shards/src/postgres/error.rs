//! What PostgreSQL's errors mean to the shard.

use std::error::Error as _;

use tokio_postgres::error::Severity;

use super::backend::OTHER_BACKEND;

/// What `gavel.outbox_enter` raises until a relay has found the restored cluster.
const REPLACED_LINEAGE: &str = "GV002";
/// What a function raises when a row that it relies on has been restored or deleted.
const CHANGED_ROW: &str = "GV003";

/// Whether connecting again might help.
pub fn may_pass(error: &tokio_postgres::Error) -> bool {
    let Some(refusal) = error.as_db_error() else {
        return error.is_closed() || error.source().is_some_and(|cause| cause.is::<std::io::Error>());
    };
    // By class: the connection, a read-only server, a deadlock, resources, a lock, a shutdown, the system.
    ["08", "25", "40", "53", "55", "57", "58"].iter().any(|class| refusal.code().code().starts_with(class))
        || refusal.parsed_severity() == Some(Severity::Panic)
        || must_start_over(error)
        || refusal.code().code() == REPLACED_LINEAGE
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
            // PostgreSQL's own details quote whole rows, which a client may have no right to see.
            let detail = refusal.detail().filter(|_| refusal.routine() == Some("exec_stmt_raise"));
            let detail = detail.map(|detail| format!("; {detail}")).unwrap_or_default();
            format!("{} (SQLSTATE {}){detail}{hint}", refusal.message(), refusal.code().code())
        }
        (None, Some(cause)) => format!("{error}: {cause}"),
        (None, None) => error.to_string(),
    }
}

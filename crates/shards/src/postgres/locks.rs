//! Asks the server who holds the locks that some of the shard's connections are waiting for.

use tokio_postgres::types::Type;

use super::backend::{Attempt, Backend};
use crate::sql::database::Blockage;

/// A prepared transaction has no process, so `pg_blocking_pids` gives 0 for it. It is found by the id that is awaited.
const HOLDERS: &str = "SELECT waiter, holder, activity.usename::text, activity.application_name, activity.state,
        (SELECT gid FROM pg_locks JOIN pg_prepared_xacts ON transaction = transactionid
            WHERE pid = waiter AND NOT granted LIMIT 1)
    FROM unnest($1) waiter CROSS JOIN unnest((pg_blocking_pids(waiter))[1:1]) holder
        LEFT JOIN pg_stat_activity activity ON activity.pid = holder";

pub async fn blockages(backend: &Backend, gid_prefix: &str, waiters: &[i32]) -> Attempt<Vec<Blockage>> {
    let rows = backend.query(HOLDERS, &[(&waiters, Type::INT4_ARRAY)]).await?;
    let blockages = rows.iter().map(|row| {
        let text = |column: usize| row.try_get::<_, &str>(column).ok().filter(|text| !text.is_empty());
        let (holder, gid) = (row.get(1), text(5));
        let description = match (gid, holder) {
            (Some(gid), _) => format!("the prepared transaction {gid:?}"),
            (None, 0) => "a prepared transaction".into(),
            (None, pid) => {
                let details = [("user ", text(2)), ("application ", text(3)), ("", text(4))];
                let known = details.into_iter().filter_map(|(label, text)| Some(format!(", {label}{}", text?)));
                format!("PostgreSQL process {pid}{}", String::from_iter(known))
            }
        };
        let prepared_part = gid.and_then(|gid| gid.strip_prefix(gid_prefix)?.parse().ok());
        Blockage { waiter: row.get(0), holder, prepared_part, description }
    });
    Ok(blockages.collect())
}

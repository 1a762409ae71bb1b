//! Notices that waiting for the server is hopeless, although no connection has failed.
//!
//! The kernel of a frozen server goes on answering keepalives, and the statement timeout is the server's own. A primary
//! whose synchronous standby has been promoted is alive, and yet finishes no commit. A server that is only slow is
//! waited for, since starting over would add to its load.

use std::{pin::pin, time::Duration};

use tokio::time::{sleep, timeout};
use tokio_postgres::types::Type;

use super::{
    Error, Settings,
    address::{self, Address, silence_timeout},
    backend::Backend,
};

const PROBE_EVERY: Duration = Duration::from_millis(500);

/// Runs `work`, unless the server behind `backend` has to be left first.
pub async fn guard<T>(
    backend: &Backend,
    settings: &Settings,
    work: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    tokio::select! {
        biased;
        done = work => done,
        reason = watch(backend, settings) => Err(reason),
    }
}

async fn watch(backend: &Backend, settings: &Settings) -> Error {
    loop {
        sleep(PROBE_EVERY).await;
        if backend.in_flight.is_empty() {
            continue;
        }
        // It queues behind any checkpoint, and so also measures that.
        let mut probe = pin!(backend.execute_unchecked(""));
        tokio::select! {
            biased;
            answer = &mut probe => if let Err(error) = answer { return error.into() },
            reason = investigate(backend, settings) => return reason,
        }
    }
}

/// Returns only with a reason to leave.
async fn investigate(backend: &Backend, settings: &Settings) -> Error {
    let silent = || Error::Silent(backend.address.to_string());
    loop {
        sleep(silence_timeout(settings)).await;
        match timeout(silence_timeout(settings), activity(backend, settings)).await {
            Ok(Ok(Some(wait))) => tracing::warn!("waiting for PostgreSQL at {}: {wait}", backend.address),
            Err(_) | Ok(Ok(None) | Err(Error::Silent(_))) => return silent(),
            // It is alive, if only to say that it has too many connections.
            Ok(Err(refusal)) => tracing::warn!("waiting for PostgreSQL at {}, which says: {refusal}", backend.address),
        }
        for address in address::resolve(settings).await.into_iter().filter(|address| *address != backend.address) {
            if let Some(theirs) = timeline(&address, settings).await
                && timeline(&backend.address, settings).await.is_some_and(|ours| theirs > ours)
            {
                return Error::Superseded { old: backend.address.to_string(), new: address.to_string() };
            }
        }
    }
}

/// In hex, if the server takes writes and will say. A standby is promoted to a later timeline than its primary's.
async fn timeline(address: &Address, settings: &Settings) -> Option<String> {
    let backend = Backend::connect(address, settings).await.ok()?;
    let query = backend.query_unchecked("SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)", &[]);
    timeout(silence_timeout(settings), query).await.ok()?.ok()?.first()?.get(0)
}

/// What the backend is waiting for, as a new connection sees it. `None` if it is not working on any request of ours.
async fn activity(backend: &Backend, settings: &Settings) -> Result<Option<String>, Error> {
    let witness = Backend::connect(&backend.address, settings).await?;
    if witness.server_started != backend.server_started {
        return Ok(None);
    }
    let query = "SELECT coalesce(wait_event_type || ' ' || wait_event, 'it is busy') FROM pg_stat_activity
        WHERE pid = $1 AND NOT (state = 'idle' AND state_change < now() - interval '1 s')";
    Ok(witness.query_unchecked(query, &[(&backend.pid, Type::INT4)]).await?.first().map(|row| row.get(0)))
}

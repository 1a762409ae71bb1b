//! Notices that waiting for the server is hopeless, although no connection has failed.
//!
//! The kernel of a frozen server goes on answering keepalives, and the statement timeout is the server's own. A primary
//! whose synchronous standby has been promoted is alive, and yet finishes no commit. A server that is only slow is
//! waited for, since starting over would add to its load.

use std::{pin::pin, time::Duration};

use tokio::time::{sleep, timeout};

use super::{Error, Health, Settings, address::silence_timeout, backend::Backend, succession::Succession};

const PROBE_EVERY: Duration = Duration::from_millis(500);

pub struct Watchdog<'a> {
    backend: &'a Backend,
    settings: &'a Settings,
    succession: Succession,
}

impl<'a> Watchdog<'a> {
    pub async fn new(backend: &'a Backend, settings: &'a Settings) -> Self {
        Self { backend, settings, succession: Succession::new(backend, settings).await }
    }

    /// Runs `work`, unless the server has to be left first.
    pub async fn guard<T>(&self, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        tokio::select! {
            biased;
            done = work => done,
            reason = self.watch() => Err(reason),
        }
    }

    /// Returns only when the server has to be left.
    pub async fn watch(&self) -> Error {
        loop {
            sleep(PROBE_EVERY).await;
            if self.backend.in_flight.is_empty() && self.settings.shard.health.is_none() {
                continue;
            }
            // It queues behind any checkpoint, and so also measures that.
            let mut probe = pin!(self.backend.execute_unchecked(""));
            tokio::select! {
                biased;
                answer = &mut probe => if let Err(error) = answer { return error.into() },
                reason = self.investigate() => return reason,
            }
            self.settings.shard.health.iter().for_each(Health::note_answer);
        }
    }

    /// Returns only with a reason to leave.
    async fn investigate(&self) -> Error {
        let (address, patience) = (&self.backend.address, silence_timeout(&self.settings.server));
        loop {
            sleep(patience).await;
            match timeout(patience, activity(self.backend, self.settings)).await {
                Ok(Ok(Some(wait))) => tracing::warn!("waiting for PostgreSQL at {address}: {wait}"),
                Err(_) | Ok(Ok(None) | Err(Error::Silent(_))) => return Error::Silent(address.to_string()),
                // It is alive, if only to say that it has too many connections.
                Ok(Err(refusal)) => tracing::warn!("waiting for PostgreSQL at {address}, which says: {refusal}"),
            }
            if let Err(superseded) = self.succession.look().await {
                return superseded;
            }
        }
    }
}

/// What the backend is waiting for, as a new connection sees it. `None` if it is not working on any request of ours.
async fn activity(backend: &Backend, settings: &Settings) -> Result<Option<String>, Error> {
    let witness = Backend::connect(&backend.address, settings).await?;
    if witness.server_started != backend.server_started {
        return Ok(None);
    }
    // A default role may not see what its own login's backends do.
    let query = format!(
        "SET LOCAL ROLE NONE; SELECT coalesce(wait_event_type || ' ' || wait_event, 'it is busy') FROM pg_stat_activity
        WHERE pid = {} AND NOT (state = 'idle' AND state_change < now() - interval '1 s')",
        backend.pid
    );
    Ok(witness.value(&query).await?)
}

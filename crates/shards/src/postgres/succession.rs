//! Finds out whether another server has taken the place of the one that the adapter is on.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tokio_postgres::error::SqlState;

use super::{
    Error, Settings,
    address::{self, Address, silence_timeout},
    backend::Backend,
};

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub struct Succession {
    address: Address,
    settings: Settings,
    /// Read at the start, since a primary on which every commit hangs soon has no connections left to give.
    timeline: Option<String>,
}

impl Succession {
    pub async fn new(backend: &Backend, settings: &Settings) -> Self {
        Self {
            address: backend.address.clone(),
            settings: settings.clone(),
            timeline: timeline(backend, settings).await,
        }
    }

    /// Fails if the URL leads to a server that takes writes on a later timeline, as a promoted standby does. That may be
    /// at the same address, if a proxy has been pointed elsewhere and has left the old connections open.
    /// Otherwise it returns any server that was too full to be asked.
    pub async fn look(&self) -> Result<Option<Address>, Error> {
        let Some(ours) = &self.timeline else { return Ok(None) };
        let mut full = None;
        for address in address::resolve(&self.settings.server).await {
            match Backend::connect(&address, &self.settings).await {
                Ok(other) if timeline(&other, &self.settings).await.is_some_and(|theirs| theirs > *ours) => {
                    return Err(Error::Superseded { old: self.address.to_string(), new: address.to_string() });
                }
                Err(Error::Postgres(error)) if error.code() == Some(&SqlState::TOO_MANY_CONNECTIONS) => {
                    full = Some(address);
                }
                _ => {}
            }
        }
        Ok(full)
    }

    /// Looks until no server is full, as a new primary often is while every application reconnects.
    pub async fn check(&self) -> Result<(), Error> {
        while let Some(address) = self.look().await? {
            tracing::warn!(%address, "waiting to ask a server that has no connections left whether it is the primary");
            sleep(ASK_AGAIN_AFTER).await;
        }
        Ok(())
    }
}

/// In hex, if the server will say.
async fn timeline(backend: &Backend, settings: &Settings) -> Option<String> {
    let query = backend.value("SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)");
    timeout(silence_timeout(&settings.server), query).await.ok()?.ok()?
}

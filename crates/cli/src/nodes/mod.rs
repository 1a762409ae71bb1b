//! The processes that run until they are told to stop.

pub mod gateway;
mod postgres;
pub mod program;
pub mod server;
pub mod shard;
pub mod worker;

use std::time::Duration;

use gavel_sdk::Connection;
use tokio::time::timeout;

use crate::endpoints::Endpoints;

const COMPLAIN_EVERY: Duration = Duration::from_secs(3);

/// Connects a shard or a worker. It waits for the cluster however long that takes, so it says when it is waiting.
fn join(endpoints: &Endpoints) -> anyhow::Result<Connection> {
    let connection = endpoints.connect()?;
    let watched = connection.clone();
    tokio::spawn(async move {
        while timeout(COMPLAIN_EVERY, watched.ready()).await.is_err() {
            tracing::warn!(
                "no replica is serving at {}; still trying (see --endpoints and --ca-file)",
                watched.endpoints().join(",")
            );
        }
        if let Some(replica) = watched.gateway() {
            tracing::info!("connected to {replica}");
        }
    });
    Ok(connection)
}

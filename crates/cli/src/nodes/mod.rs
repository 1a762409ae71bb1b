//! The processes that run until they are told to stop.

pub mod gateway;
mod http;
mod mysql;
pub mod outbox;
mod postgres;
pub mod program;
pub mod server;
pub mod shard;
pub mod standby;
pub mod worker;

use std::time::Duration;

use anyhow::anyhow;
use gavel_sdk::{Connection, Credentials};
use tokio::time::timeout;

use crate::endpoints::Endpoints;
use http::listen;

const COMPLAIN_EVERY: Duration = Duration::from_secs(3);

/// Connects a shard or a worker. It waits for the cluster however long that takes, so it says when it is waiting.
fn join(endpoints: &Endpoints) -> anyhow::Result<Connection> {
    check_credential_files(endpoints)?;
    let connection = Connection::with_options(endpoints.options()?)?;
    let watched = connection.clone();
    tokio::spawn(async move {
        while timeout(COMPLAIN_EVERY, watched.ready()).await.is_err() {
            tracing::warn!(
                why = watched.trouble().detail,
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

/// A file that is missing or half written is the machine's fault, and may yet come. So this is no `Problem`, whose exit
/// code would tell a service manager that a flag is wrong, and that a restart is in vain.
fn check_credential_files(endpoints: &Endpoints) -> anyhow::Result<()> {
    let Some(ca_file) = &endpoints.ca_file else { return Ok(()) };
    let trusting = Credentials::trusting(ca_file);
    let checked = match &endpoints.token_file {
        Some(token_file) => trusting.and_then(|trusting| trusting.token_file(token_file)),
        None => trusting,
    };
    checked.map(drop).map_err(|problem| anyhow!(problem.detail))
}

//! A PostgreSQL database as a shard. A part is a call of one of its functions, or one of the applications' `branches`.
//!
//! [`sql`] has what it shares with other databases. `database` holds the shard's own tables and its fence, which the SQL
//! files define, and `runner` is a connection that runs the user's functions. Beneath them, `address` finds the server,
//! `backend` is a connection that no pooler can move unnoticed, and `watchdog` leaves a server that has fallen silent,
//! or whose `succession` shows that it has been replaced.
//! `loading` keeps the tables from being installed under a dump that brings its own, and `locks` finds who holds parts up.

mod address;
mod backend;
mod branches;
mod database;
pub(crate) mod error;
mod loading;
mod locks;
pub mod outbox;
mod runner;
mod server;
mod succession;
mod url;
mod verifier;
mod watchdog;

use std::{convert::Infallible, sync::Arc, time::Duration};

use gavel_sdk::Connection;

use crate::sql::{self, Adapter, COMPLAIN_EVERY, Driver, RECONNECT_AFTER, database::Takeover};
pub use crate::sql::{Error, Health, Mode};
use address::Address;
use backend::Backend;
use database::Database;
pub use loading::Install;
pub use server::Server;
use watchdog::Watchdog;

#[derive(Clone, Debug)]
pub struct Settings {
    pub shard: sql::Settings,
    pub server: Server,
    /// Clients may call every function in it, and no other.
    pub schema: Option<String>,
    /// How many functions and decisions may run at once: at least 2.
    pub connections: usize,
    /// As in PostgreSQL, a timeout of zero is no limit.
    pub lock_timeout: Duration,
    pub statement_timeout: Duration,
    pub install: Install,
}

/// Serves the shard until it cannot go on or the future is dropped. It waits for a server that is down.
pub async fn serve(connection: &Connection, mut settings: Settings) -> Error {
    settings.server.config.application_name(format!("gavel {}", settings.shard.name));
    settings.server.warn_if_unchecked();
    sql::serve(connection, settings.shard.clone(), Postgres { settings, left: None }).await
}

/// Installs the shard's tables if they are missing, and does no more.
pub async fn install(connection: &Connection, settings: &Settings) -> Result<(), Error> {
    let connect = |address| async move { Backend::connect(&address, settings).await };
    let backend = Arc::new(address::search(&settings.server, None, connect).await?);
    Database::open(backend, settings, connection.clone()).await.map(drop)
}

struct Postgres {
    settings: Settings,
    /// The address that last had to be left, which is tried last.
    left: Option<Address>,
}

impl Driver for Postgres {
    async fn hold_database(&mut self, adapter: &mut Adapter<'_>) -> Result<Infallible, Error> {
        if adapter.is_holder {
            self.settings.install = Install::Never;
        }
        let settings = &self.settings;
        let connect = |address| async move { Backend::connect(&address, settings).await };
        let backend = Arc::new(address::search(&settings.server, self.left.as_ref(), connect).await?);
        let Err(error) = serve_from(&backend, settings, adapter).await;
        if matches!(error, Error::Silent(_) | Error::Superseded { .. }) {
            self.left = Some(backend.address.clone());
        }
        Err(error)
    }
}

async fn serve_from(
    backend: &Arc<Backend>,
    settings: &Settings,
    adapter: &mut Adapter<'_>,
) -> Result<Infallible, Error> {
    let watchdog = Watchdog::new(backend, settings).await;
    let take_over = async {
        let database = Database::open(backend.clone(), settings, adapter.connection.clone()).await?;
        database.check_cluster().await?;
        // A holder must go on ending branches. Their joins are refused by themselves.
        if settings.shard.takes_branches && !adapter.is_holder {
            database.check_standbys_are_seen().await?;
        }
        database.take_over(&settings.shard.name, adapter.token, !adapter.is_holder, adapter.started).await?;
        adapter.is_holder = true;
        let saved = database.load(adapter.token).await?;
        let runners = database.runners(settings, adapter.token).await?;
        let branches = database.branches(settings, adapter.token).await?;
        Ok(Takeover { database, saved, runners, branches })
    };
    let takeover = watchdog.guard(take_over).await?;
    adapter.serve(takeover, settings.schema.is_some(), watchdog.watch()).await
}

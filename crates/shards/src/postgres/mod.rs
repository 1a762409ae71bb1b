//! The driver that makes a PostgreSQL database a [shard](crate::sql), and the relay of its [`outbox`].
//!
//! `database` holds the shard's own tables and its fence, which the SQL files define, and `runner` is a connection that
//! runs the user's functions. Beneath them, `address` finds the server, `backend` is a connection that no pooler can
//! move unnoticed, and `watchdog` leaves a server that has fallen silent. `locks` finds who holds parts up.

mod address;
mod backend;
mod database;
mod error;
mod locks;
pub mod outbox;
mod runner;
mod server;
mod verifier;
mod watchdog;

use std::sync::Arc;

use gavel_sdk::Connection;

use crate::sql::{self, COMPLAIN_EVERY, Health, Mode, RECONNECT_AFTER, driver::Driver};
use address::Address;
use backend::Backend;
use database::Database;
pub use error::Error;
pub use server::Server;
use watchdog::Watchdog;

type Settings = sql::Settings<Server>;

/// Serves the shard until it cannot go on or the future is dropped. It waits for a server that is down.
pub async fn serve(connection: Connection, mut settings: Settings) -> sql::Error {
    settings.server.config.application_name(format!("gavel {}", settings.name));
    sql::serve::<Postgres>(&connection, settings).await
}

struct Postgres {
    backend: Arc<Backend>,
    /// Read at the start, since a primary on which every commit hangs soon has no connections left to give.
    timeline: Option<String>,
}

impl Driver for Postgres {
    type Server = Server;
    type Address = Address;
    type Database = Database;

    async fn connect(settings: &Settings, left: Option<&Address>) -> Result<Self, sql::Error> {
        let connect = |address| async move { Backend::connect(&address, settings).await };
        let backend = Arc::new(address::search(&settings.server, left, connect).await?);
        Ok(Self { timeline: watchdog::timeline(&backend, settings).await, backend })
    }

    fn address(&self) -> Address {
        self.backend.address.clone()
    }

    async fn take_over(&self, settings: &Settings, token: i64, from_another: bool) -> Result<Database, sql::Error> {
        let database = Database::open(self.backend.clone(), settings).await?;
        database.take_over(&settings.name, token, from_another).await?;
        Ok(database)
    }

    async fn watch(&self, settings: &Settings) -> sql::Error {
        Watchdog { backend: &self.backend, settings, timeline: self.timeline.clone() }.watch().await.into()
    }
}

//! A MySQL database as a shard, for applications' branches, over XA. [`sql`] has the logic.
//!
//! One connection, the `session`, does all the work. `server` reads its URL, `fence` shuts other adapters out, `database`
//! holds the checkpoints, `branches` reads markers and ends XA transactions, and `procedures` is what applications call.
//! `durability` lists the settings that both refuse.

mod branches;
mod database;
mod durability;
pub(crate) mod error;
mod fence;
mod procedures;
mod server;
mod session;

use std::{convert::Infallible, future, sync::Arc};

use gavel_sdk::Connection;
use tokio::sync::Mutex;

use crate::sql::{self, Adapter, Driver, Error, Settings, branches::Branches, database::Takeover};
use branches::{BranchTable, Sightings};
use database::Database;
pub use server::Server;
use session::Session;

/// Serves the shard until it cannot go on or the future is dropped. It waits for a server that is down.
pub async fn serve(connection: &Connection, settings: Settings, server: Server) -> Error {
    sql::serve(connection, settings.clone(), Mysql { settings, server, sightings: Sightings::default() }).await
}

struct Mysql {
    settings: Settings,
    server: Server,
    sightings: Sightings,
}

impl Driver for Mysql {
    async fn hold_database(&mut self, adapter: &mut Adapter<'_>) -> Result<Infallible, Error> {
        let mut session = Session::connect(&self.server).await?;
        session.check().await?;
        branches::list_prepared(&mut session).await?;
        if !adapter.is_holder {
            database::install(&mut session).await?;
        }
        database::check_logged(&mut session).await?;
        fence::take_over(&mut session, &self.settings.name, adapter).await?;
        adapter.is_holder = true;

        let session = Arc::new(Mutex::new(session));
        let (database, saved) = Database::load(session.clone(), &self.server, adapter).await?;
        let table = BranchTable::new(session, self.sightings.clone(), self.settings.health.clone());
        let branches = Some(Branches::new(table, &self.settings, adapter.connection));
        // It needs no watchdog, since each sweep for orphans probes the server, and every statement has a timeout.
        adapter.serve(Takeover { database, saved, runners: Vec::new(), branches }, false, future::pending()).await
    }
}

//! The driver that makes a MySQL or MariaDB database a [shard](crate::sql), over XA.
//!
//! `server` reads URLs, and `session` is one connection. `fence` shuts earlier adapters out, `database` holds the shard's
//! own tables, and `runner` calls the user's procedures.

mod database;
mod fence;
mod runner;
mod server;
mod session;

use std::{convert::Infallible, time::Duration};

use gavel_sdk::Connection;
use mysql_async::Opts;
use tokio::{sync::Mutex, time::sleep};

use crate::sql::{self, Error, Health, driver::Driver};
use database::Database;
pub use server::Server;
use session::Session;

type Settings = sql::Settings<Server>;

const PROBE_EVERY: Duration = Duration::from_millis(500);

/// Serves the shard until it cannot go on or the future is dropped. It waits for a server that is down.
pub async fn serve(connection: Connection, settings: Settings) -> Error {
    sql::serve::<Mysql>(&connection, settings).await
}

struct Mysql {
    address: Opts,
    /// It only probes, so a server that is slow to commit is waited for.
    probe: Mutex<Session>,
}

impl Driver for Mysql {
    type Server = Server;
    type Address = Opts;
    type Database = Database;

    async fn connect(settings: &Settings, left: Option<&Opts>) -> Result<Self, Error> {
        let mut addresses = settings.server.addresses.clone();
        addresses.sort_by_key(|address| Some(address) == left);
        let mut failure = None;
        for address in addresses {
            match Session::connect(&address).await {
                Err(error) if error.may_pass() => failure = Some(error),
                probe => return Ok(Self { address, probe: Mutex::new(probe?) }),
            }
        }
        Err(failure.expect("a server has an address"))
    }

    fn address(&self) -> Opts {
        self.address.clone()
    }

    async fn take_over(&self, settings: &Settings, token: i64, from_another: bool) -> Result<Database, Error> {
        Database::take_over(&self.address, settings, token, from_another).await
    }

    async fn watch(&self, settings: &Settings) -> Error {
        let Err(reason) = self.keep_probing(settings).await;
        reason
    }
}

impl Mysql {
    async fn keep_probing(&self, settings: &Settings) -> Result<Infallible, Error> {
        loop {
            sleep(PROBE_EVERY).await;
            session::unless_silent(&self.address, self.probe.lock().await.check()).await?;
            settings.health.iter().for_each(Health::note_answer);
        }
    }
}

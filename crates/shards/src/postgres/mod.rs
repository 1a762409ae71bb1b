//! A PostgreSQL database as a shard. A part's payload is a call of one of its functions.
//!
//! Parts run on many connections and finish in any order. Nothing is answered until a *checkpoint*, one synchronous
//! write that follows the work, has recorded the set of deliveries that are done. The size of that set is the shard's
//! position. So a copy of the database that lacks anything which was answered also has a lower position, and the
//! cluster quarantines it.
//!
//! `call` reads payloads. `book` decides what runs next and what is owed, with `turns` for declared keys; neither does
//! I/O. `database` holds the shard's own tables and its fence, which `schema.sql` defines, and `runner` is a connection
//! that runs the user's functions. `tenure` joins them for as long as no connection fails, `lanes` shares the
//! connections out, and `suspects` keeps one part from ending every tenure.

mod book;
mod call;
mod database;
mod error;
mod lanes;
mod runner;
mod server;
mod suspects;
mod tenure;
mod turns;

use std::{convert::Infallible, str::FromStr, time::Duration};

use gavel_sdk::{Connection, shard::Feed};
use tokio::time::{Instant, sleep};

use database::Database;
pub use error::Error;
pub use server::Server;
use suspects::Suspects;
use tenure::Tenure;

const RECONNECT_AFTER: Duration = Duration::from_millis(200);
const COMPLAIN_EVERY: Duration = Duration::from_secs(3);

/// How a part holds what it needs between its vote and its decision.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// The function's transaction stays prepared, and keeps its locks.
    Prepared,
    /// `NAME_try` commits at once, and `NAME_confirm` or `NAME_cancel` follows.
    Reserve,
}

impl FromStr for Mode {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "prepared" => Ok(Self::Prepared),
            "reserve" => Ok(Self::Reserve),
            _ => Err("the modes are `prepared` and `reserve`"),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Settings {
    /// The name that transactions call the shard by.
    pub name: String,
    pub server: Server,
    /// Clients may call every function in it, and no other.
    pub schema: String,
    pub mode: Mode,
    /// How many functions and decisions may run at once: at least 2.
    pub connections: usize,
    pub lock_timeout: Duration,
    pub statement_timeout: Duration,
    /// Carry on without what the database has forgotten. Only a person should decide this.
    pub accept_data_loss: bool,
}

/// Serves the shard until it cannot go on or the future is dropped. It waits for a server that is down.
pub async fn serve(connection: &Connection, settings: Settings) -> Error {
    let mut adapter = Adapter {
        connection,
        settings,
        token: fastrand::i64(..),
        is_holder: false,
        feed: None,
        position: 0,
        suspects: Suspects::default(),
    };
    let mut quiet_until = Instant::now();
    loop {
        let Err(error) = adapter.hold_database().await;
        if !error.may_pass() {
            return error;
        }
        if Instant::now() >= quiet_until {
            tracing::warn!("{error}; still trying (see --url)");
            quiet_until = Instant::now() + COMPLAIN_EVERY;
        }
        sleep(RECONNECT_AFTER).await;
    }
}

/// What outlasts the loss of the connections to the database.
struct Adapter<'a> {
    connection: &'a Connection,
    settings: Settings,
    /// Names this process in the database.
    token: i64,
    /// Only a process that has never held the database may take it from another.
    is_holder: bool,
    feed: Option<Feed>,
    /// The latest that this process has seen in the database.
    position: u64,
    suspects: Suspects,
}

impl Adapter<'_> {
    async fn hold_database(&mut self) -> Result<Infallible, Error> {
        let database = Database::connect(&self.settings).await?;
        database.take_over(&self.settings.name, self.token, !self.is_holder).await?;
        self.is_holder = true;
        let saved = database.load(self.token).await?;
        let runners = database.runners(&self.settings, self.token).await?;

        // The cluster checks the position only of a new session, so a database that has gone back must ask for one.
        let feed = match self.feed.take().filter(|_| saved.position >= self.position) {
            Some(feed) => feed.rewind(self.connection),
            None => Feed::new(self.connection, &self.settings.name, saved.fence.clone()),
        };
        let mut tenure = Tenure::new(&self.settings, database, runners, saved, &mut self.suspects);
        let ended = tenure.run(self.feed.insert(feed)).await;
        self.position = tenure.position;
        self.settings.accept_data_loss &= !tenure.is_serving;
        ended
    }
}

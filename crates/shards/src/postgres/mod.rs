//! A PostgreSQL database as a shard. A part's payload is a call of one of its functions.
//!
//! Parts run on many connections and finish in any order. Nothing is answered until a *checkpoint*, one synchronous
//! write that follows the work, has recorded the set of deliveries that are done. The size of that set is the shard's
//! position. So a copy of the database that lacks anything which was answered has a lower position or, if it went its own
//! way, an earlier claim in its receipts. The cluster quarantines it. A checkpoint succeeds only over the row that the
//! last one wrote, so a database that goes back under open connections is judged like any other.
//!
//! `call` reads payloads. `book` decides what runs next and what is owed, with `turns` for declared keys; neither does
//! I/O. `database` holds the shard's own tables and its fence, which the SQL files define, and `runner` is a connection
//! that runs the user's functions. `tenure` joins them for as long as no connection fails, `lanes` shares the
//! connections out, and `suspects` keeps one part from ending every tenure. Beneath them, `address` finds the server,
//! `backend` is a connection that no pooler can move unnoticed, and `watchdog` leaves a server that has fallen silent.
//! `trouble` tells the cluster why parts are slow, with `locks` to find who holds them up.

mod address;
mod backend;
mod book;
mod call;
mod database;
mod error;
mod health;
mod lanes;
mod locks;
pub mod outbox;
mod runner;
mod server;
mod suspects;
mod tenure;
mod trouble;
mod turns;
mod url;
mod verifier;
mod watchdog;

use std::{convert::Infallible, str::FromStr, sync::Arc, time::Duration};

use gavel_sdk::{Connection, shard::Feed};
use tokio::time::{Instant, sleep, timeout};

use address::Address;
use backend::Backend;
use database::Database;
pub use error::Error;
pub use health::Health;
pub use server::Server;
use suspects::Suspects;
use tenure::Tenure;
use trouble::Trouble;
use watchdog::Watchdog;

const RECONNECT_AFTER: Duration = Duration::from_millis(200);
/// How long a start waits to learn the cluster's name, so that an adapter with the wrong endpoints displaces no other.
const WELCOME_WITHIN: Duration = Duration::from_secs(2);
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
    /// As in PostgreSQL, a timeout of zero is no limit.
    pub lock_timeout: Duration,
    pub statement_timeout: Duration,
    /// Carry on without what the database has forgotten. Only a person should decide this.
    pub accept_data_loss: bool,
    /// With this, the database is probed even while there is no work.
    pub health: Option<Health>,
}

/// Serves the shard until it cannot go on or the future is dropped. It waits for a server that is down.
pub async fn serve(connection: &Connection, mut settings: Settings) -> Error {
    settings.server.config.application_name(format!("gavel {}", settings.name));
    settings.health.iter().for_each(|health| health.set(health::POSITION, 0.0));
    settings.server.warn_if_unchecked();
    let trouble = Trouble::new(&settings.name);
    let error = tokio::select! {
        error = keep_serving(connection, settings, trouble.clone()) => error,
        never = trouble.keep_reporting(connection) => match never {},
    };
    // The cluster knows its own reasons, and one of them is that another process serves the shard now.
    if !matches!(error, Error::Cluster(_)) {
        trouble.set(format!("its adapter has stopped: {error}"), Vec::new());
        trouble.report(connection).await;
    }
    error
}

async fn keep_serving(connection: &Connection, settings: Settings, trouble: Trouble) -> Error {
    let mut adapter = Adapter {
        connection,
        trouble,
        settings,
        token: fastrand::i64(..),
        is_holder: false,
        has_served: false,
        started: Instant::now(),
        feed: None,
        position: 0,
        claim: (0, 0),
        left: None,
        suspects: Suspects::default(),
    };
    let mut quiet_until = Instant::now();
    loop {
        if !adapter.is_holder
            && let Ok(Err(refusal)) = timeout(WELCOME_WITHIN, connection.ready()).await
        {
            return Error::Cluster(refusal.into());
        }
        let Err(error) = adapter.hold_database().await;
        if !error.may_pass() {
            return error;
        }
        adapter.settings.health.iter().for_each(Health::note_failure);
        adapter.trouble.set(error.to_string(), Vec::new());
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
    trouble: Trouble,
    settings: Settings,
    /// Names this process in the database.
    token: i64,
    /// Only a process that has never held the database may take it from another, which must have started earlier.
    is_holder: bool,
    /// From then on, it knows all that the shard has answered.
    has_served: bool,
    started: Instant,
    feed: Option<Feed>,
    /// The latest that this process has seen in the database. They go back only once a cluster has accepted that.
    position: u64,
    claim: (u64, u64),
    /// The address that last had to be left, which is tried last.
    left: Option<Address>,
    suspects: Suspects,
}

impl Adapter<'_> {
    async fn hold_database(&mut self) -> Result<Infallible, Error> {
        let settings = &self.settings;
        let connect = |address| async move { Backend::connect(&address, settings).await };
        let backend = Arc::new(address::search(&settings.server, self.left.as_ref(), connect).await?);
        let Err(error) = self.serve_from(&backend).await;
        if matches!(error, Error::Silent(_) | Error::Superseded { .. }) {
            self.left = Some(backend.address.clone());
        }
        Err(error)
    }

    async fn serve_from(&mut self, backend: &Arc<Backend>) -> Result<Infallible, Error> {
        let watchdog = Watchdog::new(backend, &self.settings).await;
        let take_over = async {
            let database = Database::open(backend.clone(), &self.settings, self.connection.clone()).await?;
            database.check_cluster().await?;
            database.take_over(&self.settings.name, self.token, !self.is_holder, self.started.into()).await?;
            self.is_holder = true;
            let saved = database.load(self.token).await?;
            let runners = database.runners(&self.settings, self.token).await?;
            Ok((database, saved, runners))
        };
        let (database, mut saved, runners) = watchdog.guard(take_over).await?;

        // The cluster checks that nothing is missing only for a new session, so a database that has gone back, or is
        // another copy, must ask for one.
        let is_current = saved.position >= self.position && saved.receipts.claim >= self.claim;
        saved.is_behind |= !is_current || (saved.is_copy && !self.has_served);
        let feed = match self.feed.take().filter(|_| !saved.is_behind && saved.missing.is_empty()) {
            Some(feed) => feed.rewind(self.connection),
            None => Feed::new(self.connection, &self.settings.name, saved.fence.clone()),
        };
        let feed = self.feed.insert(feed.with_receipts(saved.receipts));
        let mut tenure = Tenure::new(&self.settings, self.has_served, database, runners, saved, &mut self.suspects);
        let ended = watchdog.guard(tenure.run(feed, &self.trouble)).await;
        if is_current || tenure.is_serving {
            (self.position, self.claim) = (tenure.position, tenure.claim);
        }
        self.has_served |= tenure.is_serving;
        ended
    }
}

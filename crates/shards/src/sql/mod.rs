//! A SQL database as a shard, whichever its kind. A part's payload is a call of one of its functions.
//!
//! Parts run on many connections and finish in any order. Nothing is answered until a *checkpoint*, one synchronous
//! write that follows the work, has recorded the set of deliveries that are done. The size of that set is the shard's
//! position. So a copy of the database that lacks anything which was answered has a lower position or, if it went its own
//! way, an earlier claim in its receipts. The cluster quarantines it.
//!
//! `driver` is what each kind of database must provide. `call` reads payloads. `book` decides what runs next and what is
//! owed, with `turns` for declared keys; neither does I/O. `tenure` joins them for as long as no connection fails,
//! `lanes` shares the connections out, and `suspects` keeps one part from ending every tenure. `trouble` tells the
//! cluster why parts are slow.

pub(crate) mod book;
pub(crate) mod call;
pub(crate) mod driver;
mod error;
mod health;
mod lanes;
mod suspects;
mod tenure;
mod trouble;
mod turns;

use std::{convert::Infallible, str::FromStr, time::Duration};

use gavel_sdk::{Connection, shard::Feed};
use tokio::time::{Instant, sleep};

use driver::{Database, Driver, Request};
pub use error::Error;
pub use health::Health;
use suspects::Suspects;
use tenure::Tenure;
use trouble::Trouble;

pub(crate) const RECONNECT_AFTER: Duration = Duration::from_millis(200);
pub(crate) const COMPLAIN_EVERY: Duration = Duration::from_secs(3);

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
pub struct Settings<Server> {
    /// The name that transactions call the shard by.
    pub name: String,
    pub server: Server,
    /// Clients may call every function in it, and no other.
    pub schema: String,
    pub mode: Mode,
    /// How many functions and decisions may run at once: at least 2.
    pub connections: usize,
    /// A timeout of zero is no limit.
    pub lock_timeout: Duration,
    pub statement_timeout: Duration,
    /// Carry on without what the database has forgotten. Only a person should decide this.
    pub accept_data_loss: bool,
    /// With this, the database is probed even while there is no work.
    pub health: Option<Health>,
}

/// Serves the shard until it cannot go on or the future is dropped. It waits for a server that is down.
pub(crate) async fn serve<D: Driver>(connection: &Connection, settings: Settings<D::Server>) -> Error {
    settings.health.iter().for_each(|health| health.set(health::POSITION, 0.0));
    let trouble = Trouble::new(&settings.name);
    let error = tokio::select! {
        error = keep_serving::<D>(connection, settings, trouble.clone()) => error,
        never = trouble.keep_reporting(connection) => match never {},
    };
    // The cluster knows its own reasons, and one of them is that another process serves the shard now.
    if !matches!(error, Error::Cluster(_)) {
        trouble.set(format!("its adapter has stopped: {error}"), Vec::new());
        trouble.report(connection).await;
    }
    error
}

async fn keep_serving<D: Driver>(connection: &Connection, settings: Settings<D::Server>, trouble: Trouble) -> Error {
    let mut adapter = Adapter::<D> {
        connection,
        trouble,
        settings,
        token: fastrand::i64(..),
        is_holder: false,
        feed: None,
        position: 0,
        claim: (0, 0),
        left: None,
        suspects: Suspects::default(),
    };
    let mut quiet_until = Instant::now();
    loop {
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
struct Adapter<'a, D: Driver> {
    connection: &'a Connection,
    trouble: Trouble,
    settings: Settings<D::Server>,
    /// Names this process in the database.
    token: i64,
    /// Only a process that has never held the database may take it from another.
    is_holder: bool,
    feed: Option<Feed>,
    /// The latest that this process has seen in the database.
    position: u64,
    claim: (u64, u64),
    /// The address that last had to be left, which is tried last.
    left: Option<D::Address>,
    suspects: Suspects,
}

impl<D: Driver> Adapter<'_, D> {
    async fn hold_database(&mut self) -> Result<Infallible, Error> {
        let driver = D::connect(&self.settings, self.left.as_ref()).await?;
        let Err(error) = self.serve_from(&driver).await;
        if matches!(error, Error::Unresponsive(_)) {
            self.left = Some(driver.address());
        }
        Err(error)
    }

    async fn serve_from(&mut self, driver: &D) -> Result<Infallible, Error> {
        let take_over = async {
            let database = driver.take_over(&self.settings, self.token, !self.is_holder).await?;
            self.is_holder = true;
            let saved = database.load(self.token).await?;
            let runners = database.runners(&self.settings, self.token).await?;
            Ok((database, saved, runners))
        };
        let (database, saved, runners) = guard(driver, &self.settings, take_over).await?;

        // The cluster checks that nothing is missing only for a new session, so a database that has gone back, or is
        // another copy, must ask for one.
        let is_current = saved.position >= self.position && saved.receipts.claim >= self.claim;
        let feed = match self.feed.take().filter(|_| is_current) {
            Some(feed) => feed.rewind(self.connection),
            None => Feed::new(self.connection, &self.settings.name, saved.fence.clone()),
        };
        let feed = self.feed.insert(feed.with_receipts(saved.receipts));
        let mut tenure = Tenure::new(&self.settings, database, runners, saved, &mut self.suspects);
        let ended = guard(driver, &self.settings, tenure.run(feed, &self.trouble)).await;
        self.position = tenure.position;
        self.claim = tenure.claim;
        self.settings.accept_data_loss &= !tenure.is_serving;
        ended
    }
}

/// Runs `work`, unless the server has to be left first.
async fn guard<D: Driver, T>(driver: &D, settings: &Settings<D::Server>, work: impl Request<T>) -> Result<T, Error> {
    tokio::select! {
        biased;
        done = work => done,
        reason = driver.watch(settings) => Err(reason),
    }
}

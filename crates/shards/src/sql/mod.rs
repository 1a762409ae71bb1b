//! A SQL database as a shard: all that does not depend on which database it is.
//!
//! Parts run on many connections and finish in any order. Nothing is answered until a *checkpoint*, one synchronous
//! write that follows the work, has recorded the set of deliveries that are done. The size of that set is the shard's
//! position. So a copy of the database that lacks anything which was answered has a lower position or, if it went its own
//! way, an earlier claim in its receipts. The cluster quarantines it. A checkpoint succeeds only over the row that the
//! last one wrote, so a database that goes back under open connections is judged like any other.
//!
//! `call` reads payloads. `book` decides what runs next and what is owed, with `turns` for declared keys; neither does
//! I/O. `branches` ends applications' own transactions. `tenure` joins them with a `database` for as long as no connection
//! fails, `lanes` shares the connections out, and `suspects` keeps one part from ending every tenure.
//! `trouble` tells the cluster why parts are slow.

pub(crate) mod book;
pub(crate) mod branches;
pub(crate) mod call;
pub(crate) mod database;
mod error;
mod health;
mod lanes;
mod suspects;
mod tenure;
mod trouble;
mod turns;

use std::{
    convert::Infallible,
    str::FromStr,
    time::{Duration, Instant},
};

use gavel_sdk::{
    Connection,
    participant::Stopped,
    shard::{Feed, check_loss_accepted},
};
use tokio::time::{sleep, timeout};

pub(crate) use database::Database;
use database::Takeover;
pub use error::Error;
pub use health::Health;
use suspects::Suspects;
use tenure::{Consent, Tenure};
use trouble::Trouble;

pub(crate) const RECONNECT_AFTER: Duration = Duration::from_millis(200);
/// How long a start waits to learn the cluster's name, so that an adapter with the wrong endpoints displaces no other.
const WELCOME_WITHIN: Duration = Duration::from_secs(2);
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
pub struct Settings {
    /// The name that transactions call the shard by.
    pub name: String,
    /// Applications may prepare transactions of their own, as branches.
    pub takes_branches: bool,
    /// How long a branch may be prepared before it is doomed, unless the cluster has committed it.
    pub orphan_timeout: Duration,
    /// It matters only to calls of functions.
    pub mode: Mode,
    /// The word of a quarantine, to carry on without what the database has forgotten. Only a person should decide this.
    pub accept_data_loss: Option<String>,
    /// With this, the database is probed even while there is no work.
    pub health: Option<Health>,
}

/// One kind of database.
pub(crate) trait Driver {
    /// Connects, takes the database over, and passes it to [`Adapter::serve`].
    async fn hold_database(&mut self, adapter: &mut Adapter<'_>) -> Result<Infallible, Error>;
}

pub(crate) async fn serve(connection: &Connection, settings: Settings, driver: impl Driver) -> Error {
    settings.health.iter().for_each(|health| health.set(health::POSITION, 0.0));
    let trouble = Trouble::new(&settings.name);
    let error = tokio::select! {
        error = keep_serving(connection, settings, trouble.clone(), driver) => error,
        never = trouble.keep_reporting(connection) => match never {},
    };
    // The cluster knows its own reasons, and one of them is that another process serves the shard now.
    if !matches!(error, Error::Cluster(_)) {
        trouble.set(format!("its adapter has stopped: {error}"), Vec::new());
        trouble.report(connection).await;
    }
    error
}

async fn keep_serving(connection: &Connection, settings: Settings, trouble: Trouble, mut driver: impl Driver) -> Error {
    let mut adapter = Adapter {
        connection,
        trouble,
        settings,
        token: fastrand::i64(..),
        is_holder: false,
        has_served: false,
        consent: (Consent::None, 0),
        has_accepted_loss: false,
        started: Instant::now(),
        feed: None,
        position: 0,
        claim: (0, 0),
        suspects: Suspects::default(),
    };
    let mut quiet_until = Instant::now();
    loop {
        if !adapter.is_holder
            && let Ok(Err(refusal)) = timeout(WELCOME_WITHIN, connection.ready()).await
        {
            return Error::Cluster(refusal.into());
        }
        let Err(error) = driver.hold_database(&mut adapter).await;
        let is_for_a_while = match error {
            // As during a bulk load.
            Error::Unsafe(_) => adapter.is_holder,
            // MySQL has many numbers for an interrupted statement or a failing disk, and what it refuses is known by now.
            Error::Mysql(_) => adapter.has_served,
            _ => false,
        };
        if !error.may_pass() && !is_for_a_while {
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
pub(crate) struct Adapter<'a> {
    pub connection: &'a Connection,
    trouble: Trouble,
    settings: Settings,
    /// Names this process in the database.
    pub token: i64,
    /// Only a process that has never held the database may take it from another, which must have started earlier.
    pub is_holder: bool,
    /// From then on, it knows all that the shard has answered.
    has_served: bool,
    /// For the next tenure that serves, unless the database goes back from this position first.
    consent: (Consent, u64),
    has_accepted_loss: bool,
    pub started: Instant,
    feed: Option<Feed>,
    /// The latest that this process has seen in the database. They go back only once a cluster has accepted that.
    position: u64,
    claim: (u64, u64),
    suspects: Suspects,
}

impl Adapter<'_> {
    /// Runs one tenure, which ends early if the `watchdog` returns.
    pub async fn serve<D: Database>(
        &mut self,
        takeover: Takeover<D>,
        takes_calls: bool,
        watchdog: impl Future<Output = Error>,
    ) -> Result<Infallible, Error> {
        let Takeover { database, mut saved, runners, branches } = takeover;
        // The cluster checks that nothing is missing only for a new session, so a database that has gone back, or is
        // another copy, must ask for one.
        let is_current = saved.position >= self.position && saved.receipts.claim >= self.claim;
        saved.is_behind |= !is_current || (saved.is_copy && !self.has_served);
        let feed = match self.feed.take().filter(|_| !saved.is_behind && saved.missing.is_empty()) {
            Some(feed) => feed.rewind(self.connection),
            None => Feed::new(self.connection, &self.settings.name, saved.fence.clone()),
        };
        let feed = self.feed.insert(feed.with_receipts(saved.receipts).taking_branches(self.settings.takes_branches));
        let consent = if saved.position >= self.consent.1 { self.consent.0 } else { Consent::None };
        let suspects = &mut self.suspects;
        let mut tenure =
            Tenure::new(&self.settings, consent, self.has_accepted_loss, database, runners, saved, suspects)
                .with_work(takes_calls, branches);
        let error = tokio::select! {
            biased;
            Err(error) = tenure.run(feed, &self.trouble) => error,
            reason = watchdog => reason,
        };
        if is_current || tenure.is_serving {
            (self.position, self.claim) = (tenure.position, tenure.claim);
        }
        self.has_served |= tenure.is_serving;
        if tenure.is_serving {
            self.consent.0 = Consent::None;
        }
        let position = tenure.position;
        drop(tenure);

        self.consent = (self.find_consent(error, consent)?, position);
        self.has_accepted_loss |= self.consent.0 == Consent::Accepted;
        // The cluster heeds a loss only in a new session.
        self.feed = None;
        Err(Error::StartOver("starting over, to accept the loss of data"))
    }

    /// Fails unless the error is a loss that a person has accepted, and that the tenure `had` no consent to.
    fn find_consent(&self, error: Error, had: Consent) -> Result<Consent, Error> {
        let clusters_reason = match &error {
            Error::MustDeclareLoss => return Ok(Consent::Declared),
            Error::Missing(_, reason) => reason,
            Error::Lost(_) | Error::Behind | Error::Hole(_) | Error::Cluster(Stopped::Quarantined(_)) => "",
            _ => return Err(error),
        };
        let context = format!("{} {clusters_reason}", self.connection.lineage());
        let accepted = self.settings.accept_data_loss.as_deref().filter(|_| had != Consent::Accepted);
        match (check_loss_accepted(&error.to_string(), &context, accepted), error) {
            (Ok(()), _) => Ok(Consent::Accepted),
            (Err(named), Error::Cluster(_)) => {
                Err(Stopped::Quarantined(named.trim_start_matches("quarantined: ").into()).into())
            }
            (Err(named), _) => Err(Error::Unaccepted(named)),
        }
    }
}

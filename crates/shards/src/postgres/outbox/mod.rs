//! A transactional outbox. `gavel.enqueue` inserts a row in its caller's transaction, and a *relay* makes a job of it.
//!
//! A row's key never changes or expires, so any number of relays may send it any number of times. Only a restore makes
//! the cluster forget a key. So each send is first recorded in the row, with the lineage that it goes to, and no other
//! lineage may take it. Rows that went to an earlier lineage, and that the current one does not know, are *in doubt*.
//!
//! A key that a person chose may also be another row's: in another database, or in this one before it was restored. So a
//! row is only ever sent in one of two transactions, its batch or one of its own, whose keys its first send records. A
//! transaction is refused unless its jobs' keys are new, so a job is the row's own exactly if one of those two lists it.
//!
//! `table` runs the steps that `relay.sql` defines, `send` hands rows to the cluster, and `check` looks for them there.

mod check;
mod send;
mod table;

use std::{convert::Infallible, mem, time::Duration};

use gavel_sdk::{Client, Code, Connection};
use tokio::time::{Instant, sleep, timeout};

use super::{
    COMPLAIN_EVERY, Error, Health, Install, RECONNECT_AFTER, Server,
    address::{self, Address, silence_timeout},
};
use send::{Fate, Report};
use table::{Destination, Lane, Table};

/// The SQL that installs the outbox.
pub const SCHEMA: &str = concat!(
    include_str!("schema.sql"),
    include_str!("functions.sql"),
    "REVOKE ALL ON FUNCTION gavel.enqueue FROM PUBLIC;\n\n",
    include_str!("relay.sql")
);

const CALL_DEADLINE: Duration = Duration::from_secs(10);
/// After a round in which the cluster took nothing.
const RESEND_AFTER: Duration = Duration::from_millis(250);
/// How often deferred rows are tried, old ones deleted and the metrics counted, unless the last time left more to do.
const CHORES_EVERY: Duration = Duration::from_secs(1);
const LONGEST_STEP_TIMEOUT: Duration = Duration::from_secs(300);
/// That of a cluster which has never been restored.
const FOUNDERS_LINEAGE: u64 = 1;

#[derive(Clone, Debug)]
pub struct Settings {
    pub server: Server,
    /// How long a relayed row stays. A restore can list only the rows that are left.
    pub keep: Duration,
    pub poll_every: Duration,
    pub install: Install,
    /// With this, the rows are counted each second.
    pub health: Option<Health>,
}

/// Relays until it cannot go on or the future is dropped. It waits for a server or a cluster that is down.
pub async fn relay(connection: &Connection, mut settings: Settings) -> Error {
    settings.server.config.application_name("gavel outbox");
    settings.server.warn_if_unchecked();
    let mut relay = Relay {
        client: Client::new(connection.clone()).deadline(CALL_DEADLINE),
        id: fastrand::i64(0..),
        left: None,
        step_timeout: 2 * silence_timeout(&settings.server),
        relayed: 0,
        is_checking: false,
        lineage: FOUNDERS_LINEAGE,
        quiet_until: Instant::now(),
        settings,
    };
    loop {
        let Err(error) = relay.use_database().await;
        if !error.may_pass() {
            return error;
        }
        relay.settings.health.iter().for_each(Health::note_failure);
        relay.complain(&error.to_string());
        sleep(RECONNECT_AFTER).await;
    }
}

/// Installs the outbox if it is missing, and does no more.
pub async fn install(settings: &Settings) -> Result<(), Error> {
    let connect = |address| Table::connect(address, &settings.server, LONGEST_STEP_TIMEOUT);
    address::search(&settings.server, None, connect).await?.install(settings.install).await
}

struct Relay {
    client: Client,
    settings: Settings,
    /// Names this process in the lease.
    id: i64,
    /// The address that last fell silent, which is tried last.
    left: Option<Address>,
    /// It grows with the time that steps take, so that a server which is only slow is not left again and again.
    step_timeout: Duration,
    relayed: usize,
    is_checking: bool,
    /// That of the latest check.
    lineage: u64,
    quiet_until: Instant,
}

impl Relay {
    async fn use_database(&mut self) -> Result<Infallible, Error> {
        let server = &self.settings.server;
        let connect = |address| Table::connect(address, server, self.step_timeout);
        let mut table = address::search(server, self.left.as_ref(), connect).await?;
        let Err(error) = self.relay_from(&mut table).await;
        if matches!(error, Error::Silent(_)) {
            self.left = Some(table.address);
            self.step_timeout = LONGEST_STEP_TIMEOUT.min(2 * self.step_timeout);
        }
        Err(error)
    }

    async fn relay_from(&mut self, table: &mut Table) -> Result<Infallible, Error> {
        table.install(self.settings.install).await?;
        self.settings.install = Install::Never;
        tracing::info!("relaying from {}", table.address);
        let (mut count_at, mut chores_at) = (Instant::now(), Instant::now());
        loop {
            let began = Instant::now();
            if began >= count_at {
                self.update_metrics(table).await?;
                count_at = Instant::now() + CHORES_EVERY;
            }
            let Some(to) = self.destination().await? else { continue };

            let mut pause = self.relay_next(table, &to, Lane::Fresh).await?;
            if began >= chores_at {
                if self.do_chores(table, &to).await? {
                    pause = Duration::ZERO;
                } else {
                    chores_at = Instant::now() + CHORES_EVERY;
                }
            }

            let least = 2 * silence_timeout(&self.settings.server);
            self.step_timeout = LONGEST_STEP_TIMEOUT.min(4 * began.elapsed()).max(least);
            table.step_timeout = self.step_timeout;
            if !pause.is_zero() {
                sleep(pause).await;
            }
        }
    }

    /// `None` while no gateway serves. Nothing is claimed meanwhile, so an outage puts no further rows in doubt, and
    /// a relay that is cut off loses the lease.
    async fn destination(&mut self) -> Result<Option<Destination>, Error> {
        let connection = self.client.connection().clone();
        let Ok(ready) = timeout(CHORES_EVERY, connection.ready()).await else {
            self.complain(&connection.trouble().to_string());
            return Ok(None);
        };
        ready.map_err(|problem| Error::Setup(problem.to_string()))?;
        let (cluster, lineage) = (connection.cluster().unwrap_or_default().to_owned(), connection.lineage());
        if cluster.is_empty() || lineage == 0 {
            return Err(Error::Setup("the cluster does not give its lineage; upgrade it".into()));
        }
        Ok(Some(Destination { cluster, identity: connection.identity(), is_drill: connection.is_drill(), lineage }))
    }

    /// Sends one batch. Returns how long to wait before the next.
    async fn relay_next(&mut self, table: &Table, to: &Destination, lane: Lane) -> Result<Duration, Error> {
        let began = Instant::now();
        let Some(rows) = table.claim(to, self.id, lane).await? else {
            // An old snapshot makes each look slow, and then looking must not keep a core busy.
            return Ok(self.settings.poll_every.max(CHORES_EVERY.min(2 * began.elapsed())));
        };
        if rows.is_empty() {
            return Ok(Duration::ZERO);
        }

        // A retry needs a claim of its own, and would keep the other rows waiting.
        let client = self.client.clone().retry_for(Duration::ZERO).only_in_lineage(to.lineage);
        let mut reports = send::send(&client, rows).await;
        // A token of the wrong role must not get every row refused.
        if reports.iter().any(|report| report.fate == Fate::Refused || report.is_key_expired()) {
            match send::check_role(&client).await {
                Err(problem) if problem.code() == Code::Forbidden => {
                    return Err(Error::Setup(format!("it needs a client's token: {problem}")));
                }
                Err(_) => return Ok(RESEND_AFTER),
                Ok(()) => {}
            }
        }
        // A cluster that has been restored since the claim gives that answer for any key. The next claim deals with it.
        if self.client.connection().lineage() != to.lineage {
            reports.retain(|report| !report.is_key_expired());
        }
        table.record(to, &reports).await?;

        reports.iter().for_each(|report| self.note(report));
        let has_left_lane = |report: &Report| match report.fate {
            Fate::Relayed | Fate::Refused | Fate::InDoubt => true,
            Fate::Deferred => lane == Lane::Fresh,
            Fate::Unsent | Fate::Unknown => false,
        };
        Ok(if reports.iter().any(has_left_lane) { Duration::ZERO } else { RESEND_AFTER })
    }

    fn note(&mut self, Report { key, fate, error, .. }: &Report) {
        let error = error.as_ref().map(ToString::to_string);
        match fate {
            Fate::Relayed => self.relayed += 1,
            Fate::Refused => tracing::error!(key, error, "a row was refused for good"),
            Fate::InDoubt => tracing::error!(key, error, "a row is in doubt"),
            Fate::Deferred | Fate::Unsent | Fate::Unknown => error.iter().for_each(|error| self.complain(error)),
        }
    }

    /// Returns whether there is more to do at once.
    async fn do_chores(&mut self, table: &Table, to: &Destination) -> Result<bool, Error> {
        let has_more_deferred = self.relay_next(table, to, Lane::Deferred).await?.is_zero();
        let has_more_to_check = self.check_next(table, to).await?;
        let has_more_to_delete = table.prune(to, self.settings.keep).await?;
        Ok(has_more_deferred || has_more_to_check || has_more_to_delete)
    }

    /// After a restore, looks for some rows that were sent before it. Returns whether it got further.
    async fn check_next(&mut self, table: &Table, to: &Destination) -> Result<bool, Error> {
        let rows = table.unchecked(to).await?;
        // Operators wait for the end of a check, even if it has no rows, or another relay has made it.
        self.is_checking |= mem::replace(&mut self.lineage, to.lineage) != to.lineage;
        if mem::replace(&mut self.is_checking, !rows.is_empty()) && rows.is_empty() {
            tracing::info!("checked every relayed row against the restored cluster");
        }
        let Some(oldest) = rows.first() else { return Ok(false) };
        let missing = match check::find_missing(&self.client, &rows).await {
            Ok(missing) => missing,
            Err(problem) => {
                self.complain(&problem.to_string());
                return Ok(false);
            }
        };
        if self.client.connection().lineage() != to.lineage || send::check_role(&self.client).await.is_err() {
            return Ok(false);
        }

        if oldest.is_waiting() {
            let report = |row| Report::after_check(row, missing.iter().any(|missing| missing.id == row.id));
            let reports = Vec::from_iter(rows.iter().map(report));
            table.record(to, &reports).await?;
            reports.iter().for_each(|report| self.note(report));
            // Any that were locked come again.
            return Ok(false);
        }
        if !table.note_checked(to, &rows, &missing).await? {
            self.complain("the check waits for a transaction that has locked a row");
            return Ok(false);
        }
        if !missing.is_empty() {
            tracing::error!(
                rows = missing.len(),
                "the restored cluster lacks rows that were relayed; they are in doubt"
            );
        }
        Ok(true)
    }

    async fn update_metrics(&self, table: &Table) -> Result<(), Error> {
        let Some(health) = &self.settings.health else { return Ok(()) };
        let counts = table.counts().await?;
        health.set("gavel_outbox_waiting_rows", counts.waiting);
        health.set("gavel_outbox_oldest_wait_seconds", counts.oldest_wait);
        health.set("gavel_outbox_refused_rows", counts.refused);
        health.set("gavel_outbox_in_doubt_rows", counts.in_doubt);
        health.set("gavel_outbox_checking", counts.is_checking.into());
        health.set("gavel_outbox_relayed_total", self.relayed as f64);
        health.note_serving();
        Ok(())
    }

    fn complain(&mut self, trouble: &str) {
        if Instant::now() >= self.quiet_until {
            tracing::warn!("{trouble}; still trying");
            self.quiet_until = Instant::now() + COMPLAIN_EVERY;
        }
    }
}

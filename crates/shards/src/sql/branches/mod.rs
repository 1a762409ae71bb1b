//! Branches: transactions that applications run and prepare on their own connections.
//!
//! The application commits its branches itself, so the usual work here is to match the cluster's deliveries with
//! markers, many at once. A branch that is still prepared after a moment, and an *orphan*, which is old and has had no
//! delivery, go to the `resolver`. `table` is the connection that both use.

mod name;
mod resolver;
mod table;

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use gavel_sdk::{
    Connection, Vote,
    proto::{Delivery, limits::TROUBLE_WAITS, report_trouble_request::Wait},
};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::{Error, Settings};
use name::PREPARED;
pub use name::{Name, Question};
use resolver::{Resolver, Setback};
pub use table::{Heard, Outcome, Table};

/// Each batch of markers costs a checkpoint, whose sync the applications' own wait behind. Jobs start that much later.
const MATCH_EVERY: Duration = Duration::from_millis(20);
const MATCHED_AT_ONCE: usize = 4096;
/// How long the application has to commit a branch before the adapter does.
const GRACE: Duration = Duration::from_millis(200);
const SWEEP_EVERY: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// The same, for a branch that waits for a person.
const RETRY_STUCK_AFTER: Duration = Duration::from_secs(10);
const ABSENT: &str = "its database has none of that name prepared";

/// A delivered commit whose marker has not been seen.
#[derive(Clone)]
pub struct Commit {
    pub part: u64,
    pub delivery: u64,
    pub transaction: String,
    name: Name,
    arrived: Instant,
}

pub enum Event {
    /// These may be acknowledged.
    Committed(Vec<Commit>),
    /// This server lacks the branch, as would a primary that has been replaced. See [`Branches::report_loss`].
    Missing(Commit),
    /// The vote on a question. If the branch `is_absent`, it may be on a server that has replaced this one.
    Answered { part: u64, vote: Vote, is_absent: bool },
}

/// A branch that the resolver has, or has failed to end.
#[derive(Default)]
struct Case {
    /// Absent while the resolver has it, or the server is yet to prove that it has been lost.
    retry_at: Option<Instant>,
    setback: Option<String>,
}

enum Finished {
    Matched { last: u64, parts: Result<Vec<(u64, String)>, Error> },
    Swept { old: Result<Vec<Name>, Error>, pruned_to: Result<String, Error>, published: Result<(), Error> },
    Resolved { name: Name, part: Option<u64>, outcome: Result<Outcome, Setback> },
    Answered { part: u64, word: Result<&'static str, Setback> },
}

pub struct Branches<T> {
    resolver: Arc<Resolver<T>>,
    is_open: bool,
    /// Until then, each sweep tries again. Whatever has locked the settings may be waiting for an orphan.
    is_published: bool,
    orphan_timeout: Duration,
    /// By part. The cluster's cap on a shard's backlog bounds them.
    commits: BTreeMap<u64, Commit>,
    cases: HashMap<Name, Case>,
    running: JoinSet<Finished>,
    is_matching: bool,
    match_at: Option<Instant>,
    /// Batches go round the commits, so that those which are stuck hold up no others.
    matched_to: u64,
    /// Absent during a sweep, and until a cluster has accepted the database.
    sweep_at: Option<Instant>,
    /// Absent until a cluster has accepted the database.
    heard: Option<Heard>,
    pruned_to: String,
}

impl<T: Table> Branches<T> {
    pub fn new(table: T, settings: &Settings, cluster: &Connection) -> Self {
        Self {
            resolver: Arc::new(Resolver::new(&settings.name, table, cluster)),
            is_open: settings.takes_branches,
            is_published: false,
            orphan_timeout: settings.orphan_timeout,
            commits: BTreeMap::new(),
            cases: HashMap::new(),
            running: JoinSet::new(),
            is_matching: false,
            match_at: None,
            matched_to: 0,
            sweep_at: None,
            heard: None,
            pruned_to: String::new(),
        }
    }

    /// Lets applications in, and starts to look for orphans. A database that is quarantined must stay as it was found.
    pub async fn start(&mut self) -> Result<(), Error> {
        if self.heard.is_none() {
            self.is_published = unless_locked::<T, _>(self.resolver.publish(self.is_open).await.map(|()| true))?;
            self.sweep_at = Some(Instant::now());
        }
        self.heard = Some(Heard { at: Instant::now().into(), lineage: self.resolver.cluster().lineage() });
        Ok(())
    }

    pub fn deliver(&mut self, delivery: Delivery) -> Result<(), Error> {
        let Delivery { number, part, transaction_key, branch, .. } = delivery;
        let name = Name::parse(&branch);
        let name =
            name.ok_or_else(|| Error::Setup("a branch's name is of an unknown form; upgrade this shard".into()))?;
        let commit = Commit { part, delivery: number, transaction: transaction_key, name, arrived: Instant::now() };
        self.heard.iter_mut().for_each(|heard| heard.at = commit.arrived.into());
        self.commits.entry(part).or_insert(commit);
        self.plan_match();
        Ok(())
    }

    /// A restored cluster gives out the numbers again. The branches that are still prepared become orphans.
    pub fn forget_deliveries(&mut self) {
        self.commits.clear();
    }

    /// Tells a person to repair a missing branch, which stays unacknowledged until then. The server must have proved
    /// since that it is the primary. Returns false if the branch is no longer awaited.
    pub fn report_loss(&mut self, Commit { part, transaction, name, .. }: &Commit) -> bool {
        let is_awaited = self.commits.get(part).is_some_and(|commit| commit.name == *name);
        if is_awaited {
            let setback = format!(
                "the database lacks the branch of {transaction:?}, which has committed. Make its changes by hand, \
                 in one transaction with {}",
                T::repair(name)
            );
            self.note_setback(name.clone(), setback, true);
        } else {
            self.cases.remove(name);
        }
        is_awaited
    }

    pub fn write_off(&mut self, commit: &Commit) {
        self.commits.remove(&commit.part);
        self.cases.remove(&commit.name);
    }

    /// Starts on a question, which is that `part`.
    pub fn answer(&mut self, part: u64, question: Question) {
        let is_delivered = |name: &Name| self.commits.values().any(|commit| commit.name == *name);
        let is_delivered = matches!(&question, Question::HowHasItEnded(name) if is_delivered(name));
        let resolver = self.resolver.clone();
        self.running.spawn(async move {
            let word = match question {
                Question::HowHasItEnded(name) if name.first == resolver.shard => {
                    resolver.resolve(&name, is_delivered).await.map(Outcome::word)
                }
                Question::HowHasItEnded(_) => {
                    Err(Setback::Cluster("only a branch's first shard can be asked about it".into()))
                }
                Question::IsItPrepared(name) => match resolver.table.find_prepared(&name).await {
                    Ok(Some(_)) => Ok(PREPARED),
                    Ok(None) => Ok(ABSENT),
                    Err(error) => Err(error.into()),
                },
            };
            Finished::Answered { part, word }
        });
    }

    /// What the oldest delivered branches are waiting for.
    pub fn waits(&self) -> impl Iterator<Item = Wait> {
        let wait =
            |commit: &Commit| Some(Wait { part: commit.part, reason: self.cases.get(&commit.name)?.setback.clone()? });
        self.commits.values().filter_map(wait).take(TROUBLE_WAITS)
    }

    /// Nothing is lost if the future is dropped.
    pub async fn next(&mut self) -> Result<Event, Error> {
        loop {
            tokio::select! {
                Some(finished) = self.running.join_next() => {
                    if let Some(event) = self.finish(finished?)? {
                        return Ok(event);
                    }
                }
                () = until(self.match_at) => self.start_match(),
                () = until(self.sweep_at) => self.start_sweep(),
            }
        }
    }

    fn plan_match(&mut self) {
        if !self.is_matching && !self.commits.is_empty() {
            self.match_at.get_or_insert_with(|| Instant::now() + MATCH_EVERY);
        }
    }

    fn start_match(&mut self) {
        self.match_at = None;
        self.is_matching = true;
        let batch = self.commits.range(self.matched_to + 1..).take(MATCHED_AT_ONCE);
        let (names, parts): (Vec<_>, Vec<_>) =
            batch.map(|(part, commit)| (commit.name.text.clone(), part.cast_signed())).unzip();
        let last = parts.get(MATCHED_AT_ONCE - 1).map_or(u64::MAX, |part| part.cast_unsigned());
        let resolver = self.resolver.clone();
        self.running.spawn(async move {
            let parts = resolver.table.match_markers(&names, &parts).await;
            Finished::Matched { last, parts }
        });
    }

    fn start_sweep(&mut self) {
        self.sweep_at = None;
        let (resolver, age, after) = (self.resolver.clone(), self.orphan_timeout, self.pruned_to.clone());
        let heard = self.heard.expect("sweeps begin once a cluster has accepted the database");
        let (is_published, is_open) = (self.is_published, self.is_open);
        self.running.spawn(async move {
            let published = if is_published { Ok(()) } else { resolver.publish(is_open).await };
            let old = resolver.table.prepared_before(age).await;
            let pruned_to = resolver.table.prune(heard, &after).await;
            Finished::Swept { old, pruned_to, published }
        });
    }

    /// Does nothing if the resolver has the branch, or has just failed with it.
    fn resolve(&mut self, name: Name, part: Option<u64>) {
        let is_due = self.cases.get(&name).is_none_or(|case| case.retry_at.is_some_and(|at| at <= Instant::now()));
        if !is_due {
            return;
        }
        self.cases.entry(name.clone()).or_default().retry_at = None;
        let resolver = self.resolver.clone();
        self.running.spawn(async move {
            let outcome = resolver.resolve(&name, part.is_some()).await;
            Finished::Resolved { name, part, outcome }
        });
    }

    fn finish(&mut self, finished: Finished) -> Result<Option<Event>, Error> {
        match finished {
            Finished::Matched { last, parts } => {
                let parts = unless_locked::<T, _>(parts)?;
                Ok(self.take_matches(last, parts))
            }
            Finished::Swept { old, pruned_to, published } => {
                self.is_published = unless_locked::<T, _>(published.map(|()| true))?;
                self.sweep_at = Some(Instant::now() + SWEEP_EVERY.min(self.orphan_timeout));
                self.pruned_to = unless_locked::<T, _>(pruned_to)?;
                self.take_orphans(unless_locked::<T, _>(old)?);
                Ok(None)
            }
            Finished::Resolved { name, part, outcome } => self.take_outcome(name, part, outcome),
            Finished::Answered { part, word } => {
                let is_absent = matches!(word, Ok(ABSENT));
                // Always a yes, since an inventory could not tell a no from a function's, and would list it.
                let vote = match word {
                    Ok(word) => Vote::yes(word),
                    Err(setback) => Vote::yes(describe::<T>(setback)?),
                };
                Ok(Some(Event::Answered { part, vote, is_absent }))
            }
        }
    }

    fn take_matches(&mut self, last: u64, mut parts: Vec<(u64, String)>) -> Option<Event> {
        // A restored cluster may have given the number to another branch meanwhile.
        parts.retain(|(part, name)| self.commits.get(part).is_some_and(|commit| commit.name.text == *name));
        let committed = Vec::from_iter(parts.iter().filter_map(|(part, _)| self.commits.remove(part)));
        let looked_at = self.commits.range(self.matched_to + 1..=last).map(|(_, commit)| commit);
        let overdue = Vec::from_iter(looked_at.filter(|commit| commit.arrived.elapsed() >= GRACE).cloned());
        for commit in overdue {
            self.resolve(commit.name, Some(commit.part));
        }
        self.matched_to = if last == u64::MAX { 0 } else { last };
        self.is_matching = false;
        self.plan_match();
        (!committed.is_empty()).then_some(Event::Committed(committed))
    }

    fn take_orphans(&mut self, old: Vec<Name>) {
        let delivered: HashSet<_> = self.commits.values().map(|commit| &commit.name).collect();
        let orphans: HashSet<_> = old.into_iter().filter(|name| !delivered.contains(name)).collect();
        self.cases.retain(|name, case| case.retry_at.is_none() || delivered.contains(name) || orphans.contains(name));
        for name in orphans {
            self.resolve(name, None);
        }
    }

    /// A commit is acknowledged only once a batch has matched its marker, since only then can that be pruned.
    fn take_outcome(
        &mut self,
        name: Name,
        part: Option<u64>,
        outcome: Result<Outcome, Setback>,
    ) -> Result<Option<Event>, Error> {
        let commit = part.and_then(|part| self.commits.get(&part)).filter(|commit| commit.name == name).cloned();
        match (outcome, commit) {
            (Ok(Outcome::RolledBack | Outcome::Unknown), Some(commit)) => Ok(Some(Event::Missing(commit))),
            (Ok(_), _) => {
                self.cases.remove(&name);
                Ok(None)
            }
            (Err(setback), _) => {
                let is_stuck = matches!(setback, Setback::InDoubt);
                self.note_setback(name, describe::<T>(setback)?, is_stuck);
                Ok(None)
            }
        }
    }

    fn note_setback(&mut self, name: Name, setback: String, is_stuck: bool) {
        let branch = name.text.clone();
        let case = self.cases.entry(name).or_default();
        if is_stuck {
            tracing::error!(branch, "{setback}");
        } else if case.setback.as_ref() != Some(&setback) {
            tracing::warn!(branch, "a branch has not been ended yet: {setback}");
        }
        case.retry_at = Some(Instant::now() + if is_stuck { RETRY_STUCK_AFTER } else { RETRY_AFTER });
        case.setback = Some(setback);
    }
}

async fn until(moment: Option<Instant>) {
    match moment {
        Some(moment) => sleep_until(moment).await,
        None => std::future::pending().await,
    }
}

/// A table that is locked is tried again at the next round.
fn unless_locked<T: Table, V: Default>(result: Result<V, Error>) -> Result<V, Error> {
    match result {
        Err(error) if T::is_lock_timeout(&error) => Ok(V::default()),
        other => other,
    }
}

/// Fails if the connection is lost.
fn describe<T: Table>(setback: Setback) -> Result<String, Error> {
    match setback {
        Setback::Database(error) => T::explain(error),
        Setback::Cluster(why) => Ok(why),
        Setback::InDoubt => Ok(format!(
            "it is from before a restore, and its first shard can no longer say how it ended. Look at that \
             database's rows, and run {} here",
            T::ENDINGS
        )),
    }
}

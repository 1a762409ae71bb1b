//! Serves the shard from one takeover of the database until any connection to it fails.
//!
//! Nothing is repaired in place. The next tenure ends what is left of this one, and starts from the last checkpoint.

use std::{
    collections::{HashMap, VecDeque},
    convert::Infallible,
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use gavel_sdk::{
    Vote,
    participant::Stopped,
    proto::{ShardReport, inventory::Held, limits::TROUBLE_WAITS},
    shard::{Arrival, Feed, Receipts},
};
use tokio::{
    task::JoinSet,
    time::{MissedTickBehavior, interval, sleep, sleep_until},
};

use super::{
    Error, Health, Settings,
    book::{Book, Checkpoint, Task, Voted},
    branches::{Branches, Commit, Event},
    database::{Blockage, Database, Outcome, Runner, Saved},
    lanes::{Lane, Lanes},
    suspects::Suspects,
    trouble::Trouble,
};

const SETTLE_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// After a serialization failure or a deadlock, which needs nobody to mend it.
const SETTLE_AGAIN_AFTER_CONFLICT: Duration = Duration::from_millis(10);
/// How long acknowledgements wait to share a checkpoint with the vote of a prepare that is running. On a contended row,
/// each commit starts the next prepare, whose vote would otherwise wait behind the commit's own checkpoint.
const AWAIT_VOTE_FOR: Duration = Duration::from_millis(2);
/// How long an inventory waits while no decision gets done, as for one that keeps failing or a function that waits for a
/// held part's lock. The next tenure then lists what the database holds.
const INVENTORY_WAITS_FOR: Duration = Duration::from_secs(3);
/// How often slow parts are looked for. A part is slow once it has been there for this many looks.
const LOOK_EVERY: Duration = Duration::from_millis(250);
const LOOKS_UNTIL_SLOW: usize = 4;
/// How long a shard that takes branches may go without a checkpoint, if it has synchronous standbys. Applications move to
/// a promoted one by themselves, and only a commit that hangs would tell the adapter.
const PROVE_PRIMARY_EVERY: Duration = Duration::from_secs(2);

enum Finished<R> {
    Task(R, Lane, Outcome),
    Disconnected {
        part: u64,
        error: Error,
    },
    Checkpoint {
        saved: Checkpoint,
        receipts: Receipts,
        inventory: Option<Vec<Held>>,
        then_claim: bool,
        absent: Vec<Commit>,
        was_open: bool,
    },
    /// The server was still the primary after these were found missing.
    Lost(Vec<Commit>),
    Denied(Vec<(u64, Vote)>),
    HasStandbys(bool),
    Backoff(u64),
    PrepareBackoff(u64),
    /// With the part that each server process was running when the server was asked.
    Blockages(Vec<Blockage>, HashMap<i32, u64>),
}

/// How far a person has accepted what the database lacks at the start of a tenure.
#[derive(Clone, Copy, PartialEq)]
pub enum Consent {
    None,
    /// No loss has been found, but a restored cluster is not to settle its doubts by this database.
    Declared,
    Accepted,
}

pub struct Tenure<'a, D: Database> {
    /// Those of the last checkpoint.
    pub position: u64,
    pub claim: (u64, u64),
    /// It has a session, and has saved what it learned from that.
    pub is_serving: bool,
    is_open: bool,
    consent: Consent,
    /// A person has given `--accept-data-loss`, whatever its word.
    may_have_lost_data: bool,
    /// These two are as in [`Saved`], until a cluster has accepted the database.
    missing: Vec<Voted>,
    is_behind: bool,
    health: Option<Health>,
    database: Arc<D>,
    book: Book,
    branches: Option<Branches<D::Table>>,
    /// The branches that have been found missing since the last checkpoint began.
    absent: Vec<Commit>,
    is_seeking_successor: bool,
    /// The answers that a branch is not prepared here, which wait for a search for a successor.
    denials: Vec<(u64, Vote)>,
    is_checking_denials: bool,
    /// Counted from the last checkpoint, or from the last look for standbys.
    prove_primary_at: Option<Instant>,
    suspects: &'a mut Suspects,
    idle: Vec<D::Runner>,
    lanes: Lanes,
    /// The part that each busy runner has, by its server process.
    busy: HashMap<i32, u64>,
    /// The newest part at each of the last looks for slow ones, oldest first.
    newest_parts: VecDeque<u64>,
    is_asking_about_locks: bool,
    running: JoinSet<Result<Finished<D::Runner>, Error>>,
    is_saving: bool,
    /// Until when the next checkpoint waits for a vote.
    awaits_vote_until: Option<Instant>,
    must_save: bool,
    must_claim: bool,
    owes_inventory_since: Option<Instant>,
}

impl<'a, D: Database> Tenure<'a, D> {
    pub fn new(
        settings: &Settings,
        consent: Consent,
        has_accepted_loss: bool,
        database: D,
        runners: Vec<D::Runner>,
        saved: Saved,
        suspects: &'a mut Suspects,
    ) -> Self {
        let mut book = Book::new(settings.mode, consent == Consent::Accepted, saved.done, saved.votes);
        book.only_logs_lost_parts = has_accepted_loss;
        Self {
            position: saved.position,
            claim: saved.receipts.claim,
            is_serving: false,
            is_open: false,
            consent,
            may_have_lost_data: settings.accept_data_loss.is_some(),
            missing: saved.missing,
            is_behind: saved.is_behind,
            health: settings.health.clone(),
            database: Arc::new(database),
            book,
            branches: None,
            absent: Vec::new(),
            is_seeking_successor: false,
            denials: Vec::new(),
            is_checking_denials: false,
            prove_primary_at: None,
            suspects,
            lanes: Lanes::new(runners.len()),
            idle: runners,
            busy: HashMap::new(),
            newest_parts: [0; LOOKS_UNTIL_SLOW].into(),
            is_asking_about_locks: false,
            running: JoinSet::new(),
            is_saving: false,
            awaits_vote_until: None,
            must_save: saved.is_behind,
            must_claim: false,
            owes_inventory_since: None,
        }
    }

    pub fn with_work(mut self, takes_calls: bool, branches: Option<Branches<D::Table>>) -> Self {
        self.book.takes_calls = takes_calls;
        self.book.takes_questions = branches.is_some();
        Self { branches, ..self }
    }

    pub async fn run(&mut self, feed: &mut Feed, trouble: &Trouble) -> Result<Infallible, Error> {
        let mut looks = interval(LOOK_EVERY);
        looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let epoch = feed.fence().epoch();
            tokio::select! {
                arrival = feed.next() => self.take(arrival.map_err(|why| self.explain(why))?, feed).await?,
                Some(finished) = self.running.join_next() => self.finish(finished??, feed)?,
                Some(event) = async { Some(self.branches.as_mut()?.next().await) } => self.note_branches(event?),
                _ = looks.tick() => {
                    self.explain_slow_parts(trouble);
                    self.look_for_standbys();
                    self.check_denials();
                }
                Some(()) = async { sleep_until(self.awaits_vote_until?.into()).await; Some(()) } => {}
            }
            self.must_save |= feed.fence().epoch() > epoch;
            while let Some(finished) = self.running.try_join_next() {
                self.finish(finished??, feed)?;
            }
            self.start_tasks();
            self.start_checkpoint(feed);
            if !self.is_saving && self.owes_inventory_since.is_some_and(|since| since.elapsed() > INVENTORY_WAITS_FOR) {
                return Err(Error::StartOver("a function keeps the shard from reporting to the restored cluster"));
            }
        }
    }

    fn explain(&self, stopped: Stopped) -> Error {
        match (stopped, self.missing.first()) {
            (Stopped::Quarantined(reason), Some(voted)) if self.consent != Consent::Accepted => {
                Error::Missing(voted.transaction.clone(), reason)
            }
            (stopped, _) => stopped.into(),
        }
    }

    /// Stops at a loss that the cluster cannot see, unless a person has accepted it.
    fn judge_losses(&mut self, is_cluster_restored: bool) -> Result<(), Error> {
        // Any other cluster knows what it was told, and has just found that here. A drill is meant to be given copies.
        if self.is_behind && is_cluster_restored && !self.database.cluster().is_drill() {
            if self.consent != Consent::Accepted {
                return Err(Error::Behind);
            }
            tracing::warn!("carrying on without anything that a later copy of the database answered");
        }
        self.is_behind = false;
        for Voted { part, transaction, hold, .. } in mem::take(&mut self.missing) {
            if self.consent != Consent::Accepted {
                return Err(Error::Missing(transaction, String::new()));
            }
            let payload = hold.as_ref().map(|hold| &hold.call.json);
            tracing::error!(transaction, payload, "carrying on without a prepared transaction; check its rows");
            self.book.forget_vote(part);
        }
        // A backup cannot show that a database has lost what came after it, so there may have been no quarantine.
        if is_cluster_restored && self.may_have_lost_data && self.consent == Consent::None {
            return Err(Error::MustDeclareLoss);
        }
        Ok(())
    }

    fn explain_slow_parts(&mut self, trouble: &Trouble) {
        self.newest_parts.push_back(self.book.newest_part());
        let last_slow = self.newest_parts.pop_front().expect("one has just been added");
        let mut waits = self.book.waits(last_slow);
        waits.extend(self.branches.iter().flat_map(Branches::waits));
        waits.truncate(TROUBLE_WAITS);
        trouble.set(String::new(), waits);

        let waiters = Vec::from_iter(self.busy.iter().filter(|&(_, &part)| part <= last_slow).map(|(&pid, _)| pid));
        if waiters.is_empty() || self.is_asking_about_locks {
            return;
        }
        self.is_asking_about_locks = true;
        let (database, busy) = (self.database.clone(), self.busy.clone());
        self.running.spawn(async move { Ok(Finished::Blockages(database.blockages(&waiters).await, busy)) });
    }

    fn look_for_standbys(&mut self) {
        if self.branches.is_some() && self.prove_primary_at.take_if(|at| *at <= Instant::now()).is_some() {
            let database = self.database.clone();
            self.running.spawn(async move { database.has_synchronous_standbys().await.map(Finished::HasStandbys) });
        }
    }

    /// A branch that is denied never commits, so no delivery would show that the applications have moved. And an answer
    /// that is saved on a replaced primary is one that its successor lacks.
    fn check_denials(&mut self) {
        if !self.denials.is_empty() && !mem::replace(&mut self.is_checking_denials, true) {
            let (database, denials) = (self.database.clone(), mem::take(&mut self.denials));
            self.running.spawn(async move { database.check_not_replaced().await.map(|()| Finished::Denied(denials)) });
        }
    }

    /// A checkpoint has followed their absence. Without a synchronous standby, a replaced primary finishes those too.
    fn look_for_successor(&mut self, absent: Vec<Commit>) {
        let database = self.database.clone();
        self.running.spawn(async move { database.check_not_replaced().await.map(|()| Finished::Lost(absent)) });
    }

    fn note_losses(&mut self, lost: &[Commit]) {
        self.is_seeking_successor = false;
        let branches = self.branches.as_mut().expect("it has found them missing");
        for commit in lost {
            if branches.report_loss(commit) && self.book.write_off_branch(commit) {
                branches.write_off(commit);
            }
        }
    }

    async fn take(&mut self, arrival: Arrival, feed: &Feed) -> Result<(), Error> {
        match arrival {
            Arrival::MustClaim => self.must_claim = true,
            Arrival::Opened { position, wants_inventory } => {
                self.judge_losses(wants_inventory)?;
                self.book.open(position)?;
                self.book.set_written_off(feed.written_off());
                // Not sooner, so that a database which is quarantined stays as it was found.
                if !mem::replace(&mut self.is_open, true) {
                    self.database.roll_back_unvoted().await?;
                }
                if let Some(branches) = &mut self.branches {
                    branches.start().await?;
                }
                if wants_inventory {
                    self.branches.iter_mut().for_each(Branches::forget_deliveries);
                    self.book.wind_down(&self.database.ended_parts().await?.settled);
                }
                (self.must_save, self.owes_inventory_since) = (true, wants_inventory.then(Instant::now));
            }
            Arrival::Deliveries(mut deliveries) => {
                // A shard that meets the abort of a missed vote with silence is taken to be gone.
                if deliveries.items.iter().any(|delivery| self.book.is_held_up(delivery)) {
                    feed.report(ShardReport { position: self.position, ..ShardReport::default() });
                }
                let Some(branches) = &mut self.branches else { return self.book.receive(deliveries) };
                for commit in deliveries.items.extract_if(.., |delivery| self.book.is_new_branch(delivery)) {
                    branches.deliver(commit)?;
                }
                self.book.receive(deliveries)?;
                for (part, question) in self.book.new_questions() {
                    branches.answer(part, question);
                }
            }
        }
        Ok(())
    }

    fn note_branches(&mut self, event: Event) {
        match event {
            Event::Committed(commits) => commits.iter().for_each(|commit| self.book.acknowledge_branch(commit)),
            Event::Missing(commit) => self.absent.push(commit),
            Event::Answered { part, vote, is_absent: true } => self.denials.push((part, vote)),
            Event::Answered { part, vote, .. } => self.book.voted(part, vote, None),
        }
    }

    fn start_tasks(&mut self) {
        while !self.idle.is_empty()
            && let Some((lane, task)) = self.next_task()
        {
            let (Task::Prepare { part, .. } | Task::Settle { part, .. }) = task;
            match (lane, self.suspects.sentence(part)) {
                (Lane::Prepare, Some(_)) => {
                    self.lanes.end(lane);
                    let vote = Vote::no("the shard lost its connection each time it ran this; see PostgreSQL's log");
                    self.book.voted(part, vote, None);
                }
                (Lane::Decision, Some(delay)) => {
                    self.lanes.end(lane);
                    tracing::error!(part, "a decision keeps ending its connection; see PostgreSQL's log");
                    self.retry_after(part, delay);
                }
                _ => {
                    let mut runner = self.idle.pop().expect("one is idle");
                    self.busy.insert(runner.pid(), part);
                    self.running.spawn(async move {
                        Ok(match runner.run(task).await {
                            Ok(outcome) => Finished::Task(runner, lane, outcome),
                            Err(error) => Finished::Disconnected { part, error },
                        })
                    });
                }
            }
        }
    }

    fn retry_after(&mut self, part: u64, delay: Duration) {
        self.running.spawn(async move {
            sleep(delay).await;
            Ok(Finished::Backoff(part))
        });
    }

    fn next_task(&mut self) -> Option<(Lane, Task)> {
        self.lanes.start(|lane| match lane {
            Lane::Decision => self.book.next_to_settle(),
            Lane::Prepare => self.book.next_to_prepare(self.database.most_prepared()),
            Lane::Retry => self.book.next_to_retry(self.database.most_prepared()),
        })
    }

    /// A claim waits for a checkpoint too. That proves that this process still held the database after it learned
    /// which session to replace, so one that has been replaced cannot take the name back from its successor.
    fn start_checkpoint(&mut self, feed: &Feed) {
        if self.is_saving {
            return;
        }
        let inventory = self.owes_inventory_since.and_then(|_| self.book.take_inventory());
        let absent = if self.is_seeking_successor { Vec::new() } else { mem::take(&mut self.absent) };
        self.is_seeking_successor |= !absent.is_empty();
        self.must_save |= !absent.is_empty();
        let is_urgent = self.must_save || self.must_claim || self.book.owes_votes() || inventory.is_some();
        if !is_urgent && (!self.book.has_unsaved() || self.awaits_vote()) {
            return;
        }
        self.awaits_vote_until = None;
        self.owes_inventory_since.take_if(|_| inventory.is_some());
        (self.is_saving, self.must_save) = (true, false);
        let (database, fence, receipts) = (self.database.clone(), feed.fence().clone(), feed.receipts());
        let (saved, then_claim, was_open) = (self.book.checkpoint(), mem::take(&mut self.must_claim), self.is_open);
        let is_behind = self.is_behind;
        self.running.spawn(async move {
            database.save(&fence, receipts, &saved, is_behind).await?;
            if (saved.repeats_a_yes || inventory.is_some()) && !database.ended_parts().await?.missing.is_empty() {
                return Err(Error::StartOver("a prepared transaction has gone"));
            }
            Ok(Finished::Checkpoint { saved, receipts, inventory, then_claim, absent, was_open })
        });
    }

    fn awaits_vote(&mut self) -> bool {
        let now = Instant::now();
        self.lanes.is_running(Lane::Prepare) && now < *self.awaits_vote_until.get_or_insert(now + AWAIT_VOTE_FOR)
    }

    fn finish(&mut self, finished: Finished<D::Runner>, feed: &mut Feed) -> Result<(), Error> {
        match finished {
            Finished::Task(runner, lane, outcome) => {
                self.lanes.end(lane);
                self.busy.remove(&runner.pid());
                self.idle.push(runner);
                self.note(outcome)?;
            }
            Finished::Disconnected { part, error } => {
                self.suspects.blame(part);
                return Err(error);
            }
            Finished::Blockages(blockages, parts) => {
                self.is_asking_about_locks = false;
                for Blockage { waiter, holder, prepared_part, description } in blockages {
                    // A runner that has moved on may have been seen waiting with its next part.
                    if self.busy.get(&waiter) == parts.get(&waiter) {
                        let holding_part = prepared_part.or(parts.get(&holder).copied());
                        self.book.note_lock_holder(parts[&waiter], holding_part, description);
                    }
                }
            }
            Finished::Backoff(part) => self.book.settle_again(part),
            Finished::PrepareBackoff(part) => self.book.try_again(part),
            Finished::Denied(denials) => {
                self.is_checking_denials = false;
                denials.into_iter().for_each(|(part, vote)| self.book.voted(part, vote, None));
            }
            Finished::Lost(lost) => self.note_losses(&lost),
            Finished::HasStandbys(has_standbys) => {
                self.must_save |= has_standbys;
                self.prove_primary_at = Some(Instant::now() + PROVE_PRIMARY_EVERY);
            }
            Finished::Checkpoint { saved, receipts, inventory, then_claim, absent, was_open } => {
                self.prove_primary_at = was_open.then(|| Instant::now() + PROVE_PRIMARY_EVERY);
                if !absent.is_empty() {
                    self.look_for_successor(absent);
                }
                feed.note_saved(receipts);
                self.book.note_saved(&saved);
                self.claim = receipts.claim;
                (self.is_saving, self.position) = (false, saved.position);
                if was_open && let Some(health) = &self.health {
                    health.note_saved(self.position);
                }
                self.suspects.forget(&saved.acknowledgements_owed);
                for report in ShardReport::in_messages(saved.position, saved.votes_owed, saved.acknowledgements_owed) {
                    feed.report(report);
                }
                if let Some(held) = inventory {
                    tracing::info!(held = held.len(), "the cluster has been restored; telling it what is held");
                    feed.list(self.position, &held);
                }
                if was_open && !mem::replace(&mut self.is_serving, true) {
                    tracing::info!("serving from position {}", self.position);
                }
                if then_claim && !self.must_claim {
                    // The position counts the missing votes. Claiming none has the cluster quarantine the shard, and
                    // so commit nothing more on the strength of them.
                    feed.claim(if self.missing.is_empty() { self.position } else { 0 }, self.consent != Consent::None);
                }
            }
        }
        Ok(())
    }

    fn note(&mut self, outcome: Outcome) -> Result<(), Error> {
        match outcome {
            Outcome::Voted { part, vote, prepared_xid } => self.book.voted(part, vote, prepared_xid),
            Outcome::Settled { part, as_decided } => {
                self.owes_inventory_since = self.owes_inventory_since.map(|_| Instant::now());
                self.book.settled(part, as_decided)?;
            }
            Outcome::Conflicted { part, conflict, reason } => {
                self.book.note_error(part, reason.clone());
                if let Some(backoff) = self.book.conflicted(part, conflict, reason, Instant::now()) {
                    self.running.spawn(async move {
                        sleep(backoff).await;
                        Ok(Finished::PrepareBackoff(part))
                    });
                }
            }
            Outcome::Unsettled { part, is_conflict, reason } => {
                self.book.note_error(part, reason);
                self.retry_after(part, if is_conflict { SETTLE_AGAIN_AFTER_CONFLICT } else { SETTLE_AGAIN_AFTER });
            }
        }
        Ok(())
    }
}

//! Order and concurrency by key, queues' limits and `run_at`, judged from the log's commands and effects.

use std::collections::{BTreeMap, BTreeSet};

use gavel_core::{
    Decision, Index, JobSpec, KeyId, Keyed, Kind, LogTime, Name, Sequence, SessionId, Status, Token, TransactionSpec,
    state::{Command, Dispatch, Effect, Order, QueueChange, QueueLimits},
};

use super::{Referee, cost::commands, log::AppliedBatch};

/// The seconds of its rate that a queue may start at once.
const BURST_S: f64 = 0.1;

#[derive(Default)]
pub(super) struct ControlReferee {
    /// The jobs with a key or a `run_at` that have been saved.
    jobs: BTreeMap<KeyId, Job>,
    /// Every body that each transaction has been submitted with, if it has jobs or completes one.
    transactions: BTreeMap<KeyId, Vec<Keyed<TransactionSpec>>>,
    queues: BTreeMap<Name, Queue>,
    /// The queue and the entry of each attempt that began under the table's rules.
    attempts: BTreeMap<Token, (Name, Index)>,
    /// Those that stand again in a queue which had no room for them.
    surplus: BTreeMap<(SessionId, Sequence), Token>,
}

struct Job {
    submission: Keyed<JobSpec>,
    saved: Index,
    /// The positions of its first and last commands in that entry, unless a transaction enqueued it. Any copy may be the
    /// one that was accepted.
    positions: Option<(usize, usize)>,
    /// The first entry that had reached its `run_at`.
    due: Option<Index>,
    /// When its delay ends, unless it has a `run_at`, or a restore has dated it afresh.
    delayed_until: Option<LogTime>,
    started: Option<Index>,
    completed_by: Option<(Index, KeyId)>,
}

#[derive(Default)]
struct Queue {
    /// From each entry that changed them on.
    limits: BTreeMap<Index, QueueLimits>,
    running: BTreeSet<(SessionId, Sequence)>,
    /// Since its rate last changed.
    starts: Vec<LogTime>,
}

impl Job {
    /// Whether it is certain to have joined a line before `other` has.
    fn is_ahead_of(&self, other: &Self) -> bool {
        let joined_when_saved = self.submission.spec.delay.is_zero() && self.due == Some(self.saved);
        let is_earlier_command =
            self.positions.zip(other.positions).is_some_and(|((_, last), (first, _))| last < first);
        let is_due_sooner = self.delayed_until.is_some() && self.delayed_until < other.delayed_until;
        is_due_sooner
            || (joined_when_saved
                && (Some(self.saved) < other.due || (self.saved == other.saved && is_earlier_command)))
    }
}

impl Queue {
    fn limits(&self) -> QueueLimits {
        self.limits.values().next_back().copied().unwrap_or_default()
    }

    fn change(&mut self, at: Index, QueueChange { paused, max_running, max_per_s }: QueueChange) {
        let before = self.limits();
        let limits = QueueLimits {
            paused: paused.unwrap_or(before.paused),
            max_running: max_running.unwrap_or(before.max_running),
            max_per_s: max_per_s.unwrap_or(before.max_per_s),
        };
        if limits.max_per_s != before.max_per_s {
            self.starts.clear();
        }
        self.limits.insert(at, limits);
    }
}

impl ControlReferee {
    pub(super) fn note_restore(&mut self, backup: Index) {
        self.jobs.retain(|_, job| job.saved <= backup);
        self.surplus.clear();
        for job in self.jobs.values_mut() {
            job.delayed_until = None;
            job.due.take_if(|at| *at > backup);
            job.started.take_if(|at| *at > backup);
            job.completed_by.take_if(|(at, _)| *at > backup);
        }
        for queue in self.queues.values_mut() {
            queue.limits.retain(|&at, _| at <= backup);
            queue.running.clear();
            queue.starts.clear();
        }
    }
}

impl Referee {
    pub(super) fn check_controls(&mut self, AppliedBatch { position, batch, applied, .. }: &AppliedBatch) {
        for (place, command) in commands(batch).enumerate() {
            match command {
                Command::Enqueue(job, _) => self.note_if_saved(job, Some(place)),
                Command::Begin(transaction, _) | Command::BeginFor(transaction, ..)
                    if !transaction.spec.jobs.is_empty() || transaction.spec.completes.is_some() =>
                {
                    self.controls.transactions.entry(transaction.id).or_default().push(transaction);
                }
                Command::Order(Order::LimitQueue(queue, change)) => {
                    self.controls.queues.entry(queue).or_default().change(position.index, change);
                }
                _ => {}
            }
        }
        for job in self.controls.jobs.values_mut().filter(|job| job.submission.spec.run_at <= Some(batch.wall)) {
            job.due.get_or_insert(position.index);
        }

        for effect in &applied.effects {
            match *effect {
                Effect::Underway(id) if id.kind() == Kind::Transaction => self.note_if_committed(id),
                Effect::Settle(session, number) | Effect::Revoke(session, number) => {
                    for queue in self.controls.queues.values_mut() {
                        queue.running.remove(&(session, number));
                    }
                    self.controls.surplus.remove(&(session, number));
                }
                Effect::Reinstate(session, number, token) => self.note_return((session, number), token),
                Effect::Dispatch(session, number) => {
                    let dispatch = self.log.model.dispatch(session, number);
                    self.check_limits(session, &dispatch);
                    self.check_first_start(KeyId::new(Kind::Job, &dispatch.job));
                    if self.log.model.rules().attempts_have_rows() {
                        self.controls.attempts.insert(dispatch.token, (dispatch.queue, position.index));
                    }
                }
                _ => {}
            }
        }
        for &token in self.controls.surplus.values() {
            assert!(self.may_be_completed(token), "an attempt that returns must keep to its queue's limits");
        }
    }

    fn note_return(&mut self, dispatch: (SessionId, Sequence), token: Token) {
        let Some((name, began)) = self.controls.attempts.get(&token) else { return };
        let queue = self.controls.queues.get_mut(name).expect("it has had a start");
        queue.running.insert(dispatch);
        let QueueLimits { paused, max_running, .. } = queue.limits();
        // A limit that was lowered meanwhile ends no attempt, and a pause may have come later in this entry.
        let changed = queue.limits.keys().next_back().copied().unwrap_or_default();
        let is_full = changed < *began && max_running.is_some_and(|most| queue.running.len() as u32 > most);
        if is_full || (paused && changed < self.log.model.applied()) {
            self.controls.surplus.insert(dispatch, token);
            self.count("attempts reinstated with no room");
        }
    }

    /// Whether an undecided transaction would complete the attempt.
    fn may_be_completed(&self, token: Token) -> bool {
        let bodies = self.controls.transactions.values().flatten();
        let mut completing = bodies.filter(|body| body.spec.completes.as_ref().is_some_and(|it| it.token == token));
        completing.any(
            |body| matches!(self.log.model.status(body.id), Some(Status::Transaction(it)) if it.decision.is_none()),
        )
    }

    /// The submission's status, if its key is on record with its body.
    fn status_if_on_record<T>(&self, Keyed { id, fingerprint, .. }: &Keyed<T>) -> Option<Status> {
        let (on_record, status) = match self.log.finished.get(id) {
            Some(record) => (record.fingerprint, record.status.clone()),
            None => (self.log.model.open(*id)?.fingerprint, self.log.model.status(*id)?),
        };
        fingerprint.matches(on_record).then_some(status)
    }

    fn note_if_saved(&mut self, submission: Keyed<JobSpec>, position: Option<usize>) {
        let JobSpec { run_at, concurrency, .. } = &submission.spec;
        if (run_at.is_some() || concurrency.is_some()) && self.status_if_on_record(&submission).is_some() {
            let saved = self.log.model.applied();
            let due = (*run_at <= Some(self.log.model.wall())).then_some(saved);
            let delayed_until = run_at.is_none().then(|| self.log.model.time() + submission.spec.delay);
            let job = Job {
                submission,
                saved,
                positions: position.zip(position),
                due,
                delayed_until,
                started: None,
                completed_by: None,
            };
            let job = self.controls.jobs.entry(job.submission.id).or_insert(job);
            if job.saved == saved {
                job.positions = job.positions.map(|(first, _)| first).zip(position);
            }
        }
    }

    fn note_if_committed(&mut self, id: KeyId) {
        let has_committed = |body: &&Keyed<TransactionSpec>| matches!(self.status_if_on_record(body), Some(Status::Transaction(it)) if it.decision == Some(Decision::Commit));
        let mut bodies = self.controls.transactions.get(&id).into_iter().flatten();
        let Some(TransactionSpec { jobs, completes, .. }) = bodies.find(has_committed).map(|body| body.spec.clone())
        else {
            return;
        };
        if let Some(job) = completes.and_then(|completion| self.controls.jobs.get_mut(&completion.job)) {
            // A restore has ended the attempt of a transaction that it left in doubt.
            let is_ended_now =
                self.log.finished.get(&job.submission.id).map(|it| it.finished_at) == Some(self.log.model.applied());
            job.completed_by = job.completed_by.or(is_ended_now.then_some((self.log.model.applied(), id)));
        }
        jobs.into_iter().for_each(|job| self.note_if_saved(job, None));
    }

    fn check_limits(&mut self, session: SessionId, Dispatch { number, job, queue: name, .. }: &Dispatch) {
        let queue = self.controls.queues.entry(name.clone()).or_default();
        let QueueLimits { paused, max_running, max_per_s } = queue.limits();
        assert!(!paused, "a paused queue must start no job, and {job} has started");
        queue.running.insert((session, *number));
        let running = queue.running.len() as u32;
        assert!(max_running.is_none_or(|most| running <= most), "{name} must keep to its max_running");

        if let Some(rate) = max_per_s {
            let now = self.log.model.time();
            queue.starts.push(now);
            for (later_starts, &start) in (0..).zip(queue.starts.iter().rev()) {
                let earned = rate * (now.since(start).as_secs_f64() + BURST_S);
                assert!(f64::from(later_starts) < earned + 1e-6, "{name} must keep to its max_per_s");
            }
            self.count("starts under a max_per_s");
        }
        if max_running == Some(running) {
            self.count("starts that reached a max_running");
        }
    }

    fn check_first_start(&mut self, id: KeyId) {
        let Some(job) = self.controls.jobs.get(&id).filter(|job| job.started.is_none()) else { return };
        let Keyed { key, spec, .. } = &job.submission;
        assert!(job.due.is_some(), "{key} must wait for its run_at");

        let mut has_waited = false;
        if let Some(own) = &spec.concurrency {
            let shares_key =
                |other: &&Job| other.submission.spec.concurrency.as_ref().is_some_and(|it| it.key == own.key);
            let mut holders = 0;
            for other in self.controls.jobs.values().filter(shares_key) {
                let finished_at = self.log.finished.get(&other.submission.id).map(|record| record.finished_at);
                let is_overtaken = other.is_ahead_of(job) && other.started.or(finished_at).is_none();
                // One that waits for its verdict holds the key meanwhile.
                holders += u32::from(is_overtaken);
                assert!(
                    !is_overtaken || self.was_started_in_a_lost_cluster(&other.submission.key),
                    "{key} must start in the order saved, after {}",
                    other.submission.key
                );
                let is_unapplied = other.completed_by.is_some_and(|(_, by)| self.log.model.open(by).is_some());
                holders += u32::from((other.started.is_some() && finished_at.is_none()) || is_unapplied);
                has_waited |= finished_at > Some(job.saved);
            }
            assert!(holders < own.limit, "{key} must keep to its concurrency_limit");
        }

        let has_run_at = spec.run_at.is_some();
        self.controls.jobs.entry(id).and_modify(|job| job.started = Some(self.log.model.applied()));
        if has_waited {
            self.count("jobs that waited for their keys");
        }
        if has_run_at {
            self.count("jobs started after their run_at");
        }
    }
}

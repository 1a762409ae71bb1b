//! Attempts' rows, their indexes, and what each row holds.
//!
//! Nearly every attempt goes from its start to its report, and the job's own [`Attempt`] is all the row that it needs.
//! So a row is stored here only once something else has happened.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gavel_types::{AttemptError, KeyId, LogTime, Name, Sequence, SessionId, Token};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::{Silence, Stage, Standing};
use crate::{
    ROW_BYTES, State,
    audit::Indexes,
    deadline::Deadline,
    jobs::{Attempt, Job, Phase, STOP_WITHIN, Setbacks, concurrency::KeyUse, stops::of_session},
    takes::TakeTerms,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Row {
    pub(super) job: KeyId,
    /// Its number among the job's attempts.
    pub(super) number: u32,
    pub(super) queue: Name,
    pub(super) key: Option<KeyId>,
    /// Without its pin. While it is silent, this has the deadline of its former stage.
    pub(super) attempt: Attempt,
    /// Set if a take has it.
    pub(super) take: Option<(Name, TakeTerms)>,
    pub(super) stage: Stage,
    pub(super) due: Option<Deadline>,
    /// The end of a take's lease, once the leader no longer watches that.
    pub(super) lease: Option<Deadline>,
    /// It lingers, and its worker was in touch when it ended. A handler that fell silent may have died long ago.
    pub(super) is_company: bool,
    /// What its release has changed in the job.
    pub(super) undo: (Option<Box<Setbacks>>, Option<SmolStr>),
}

/// What dies together with a handler.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Process {
    Stream(SessionId),
    Poller(Name),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Timer {
    Stage,
    Lease,
}

/// What a snapshot holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TableRows {
    /// The last token before the cluster version was raised.
    pub(super) starts_after: Token,
    pub(super) by_token: BTreeMap<Token, Row>,
    /// The sessions that have been resumed or ended, whose silent attempts from this dispatch on have yet to learn of it.
    pub(super) to_review: BTreeMap<SessionId, Sequence>,
}

type ByDispatch = BTreeMap<(SessionId, Sequence), Token>;

#[derive(Debug, Default)]
pub(crate) struct Table {
    pub(crate) rows: TableRows,
    pub(super) timers: BTreeSet<(LogTime, Token, Timer)>,
    /// The attempts on streams in these three stages.
    pub(super) stopping: ByDispatch,
    pub(super) silent: ByDispatch,
    pub(super) lingering: ByDispatch,
    /// The silent attempts of jobs that wait.
    pub(super) released: BTreeMap<KeyId, Token>,
    /// The jobs whose keys are held by their own earlier handlers.
    pub(super) holding_keys: BTreeSet<(KeyId, Token)>,
    /// How many handlers each process may have that are no job's running attempt.
    strays: BTreeMap<Process, u32>,
}

/// What a row holds in place of a job that is no longer running.
#[derive(Clone, Copy, Default, PartialEq)]
struct Holdings {
    /// Its key, and its place under `max_running`.
    place: bool,
    slot: Option<SessionId>,
    bytes: usize,
}

impl Row {
    pub(super) fn is_released(&self) -> bool {
        matches!(self.stage, Stage::Silent(Silence { job: Standing::Released, .. }))
    }

    /// Whether its job is running this attempt.
    pub(super) fn stands(&self) -> bool {
        self.stage != Stage::Lingering && !self.is_released()
    }

    fn holds_place(&self) -> bool {
        !self.stands() && (self.lease.is_some() || (self.take.is_none() && self.stage == Stage::Lingering))
    }

    fn holdings(&self) -> Holdings {
        if self.stands() {
            return Holdings::default();
        }
        let (setbacks, error) = &self.undo;
        let earlier: usize = setbacks.iter().flat_map(|setbacks| &setbacks.errors).map(AttemptError::bytes).sum();
        Holdings {
            place: self.holds_place(),
            slot: self.take.is_none().then_some(self.attempt.worker),
            bytes: ROW_BYTES + error.as_ref().map_or(0, SmolStr::len) + earlier,
        }
    }

    fn stray_of(&self) -> Option<Process> {
        let process = |(name, _): &(Name, _)| Process::Poller(name.clone());
        self.is_company.then(|| self.take.as_ref().map_or(Process::Stream(self.attempt.worker), process))
    }

    fn timers(&self) -> impl Iterator<Item = (LogTime, Token, Timer)> {
        let timers = [(self.due, Timer::Stage), (self.lease, Timer::Lease)];
        timers.into_iter().filter_map(|(deadline, timer)| Some((deadline?.at, self.attempt.token, timer)))
    }
}

impl TableRows {
    pub(crate) fn is_empty(&self) -> bool {
        self.starts_after == Token(0) && self.is_idle()
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.by_token.is_empty() && self.to_review.is_empty()
    }
}

fn dispatches(index: &ByDispatch, session: SessionId, first: Sequence) -> impl Iterator<Item = (Sequence, Token)> {
    index.range(of_session(session, first)).map(|(&(_, dispatch), &token)| (dispatch, token))
}

impl Table {
    pub(crate) fn note_indexes(&self, indexes: &mut Indexes) {
        let Self { rows: _, timers, stopping, silent, lingering, released, holding_keys, strays } = self;
        indexes.note("attempts' rows", (timers, stopping, silent, lingering, released, holding_keys, strays));
    }

    pub(crate) fn note_raise(&mut self, last_token: Token) {
        self.rows.starts_after = last_token;
    }

    pub(crate) fn review_later(&mut self, session: SessionId) {
        if self.silent_dispatches(session, Sequence(0)).next().is_some() {
            self.rows.to_review.insert(session, Sequence(0));
        }
    }

    /// No job is placed meanwhile, or a worker that has returned could be given the very jobs that it has finished.
    pub(crate) fn has_sessions_to_review(&self) -> bool {
        !self.rows.to_review.is_empty()
    }

    #[inline]
    pub(crate) fn has_row(&self, token: Token) -> bool {
        !self.rows.by_token.is_empty() && self.rows.by_token.contains_key(&token)
    }

    pub(crate) fn next_timer(&self) -> Option<LogTime> {
        self.timers.first().map(|&(at, ..)| at)
    }

    /// The session's from `first` on, in order.
    #[inline]
    pub(crate) fn silent_dispatches(&self, session: SessionId, first: Sequence) -> impl Iterator<Item = Sequence> {
        dispatches(&self.silent, session, first).map(|(dispatch, _)| dispatch)
    }

    /// Likewise.
    pub(crate) fn lingering(&self, session: SessionId, first: Sequence) -> impl Iterator<Item = (Sequence, Token)> {
        dispatches(&self.lingering, session, first)
    }

    pub(crate) fn dispatches_to_stop(&self, session: SessionId) -> impl Iterator<Item = Sequence> {
        let all = [&self.stopping, &self.lingering].map(|index| dispatches(index, session, Sequence(0)));
        all.into_iter().flatten().map(|(dispatch, _)| dispatch)
    }

    /// For a dispatch whose job is not running.
    pub(crate) fn token_of(&self, session: SessionId, dispatch: Sequence) -> Option<Token> {
        self.lingering.get(&(session, dispatch)).or_else(|| self.silent.get(&(session, dispatch))).copied()
    }

    pub(crate) fn strays(&self, process: &Process) -> u32 {
        self.strays.get(process).copied().unwrap_or(0)
    }

    pub(crate) fn queue_of(&self, token: Token) -> Option<&Name> {
        self.rows.by_token.get(&token).map(|row| &row.queue)
    }

    pub(crate) fn released_jobs(&self) -> impl ExactSizeIterator<Item = KeyId> {
        self.released.keys().copied()
    }

    pub(crate) fn held_keys(&self) -> impl Iterator<Item = KeyId> {
        self.rows.by_token.values().filter(|row| row.holds_place()).filter_map(|row| row.key)
    }

    pub(crate) fn awaits_a_silent_worker(&self) -> bool {
        self.rows.by_token.values().any(|row| row.stands() && matches!(row.stage, Stage::Silent(_)))
    }

    fn by_dispatch(&mut self, row: &Row) -> Option<&mut ByDispatch> {
        match row.stage {
            _ if row.take.is_some() => None,
            Stage::Sent | Stage::Running | Stage::Overdue | Stage::Recalled(_) => None,
            Stage::Stopping => Some(&mut self.stopping),
            Stage::Silent(_) => Some(&mut self.silent),
            Stage::Lingering => Some(&mut self.lingering),
        }
    }

    fn insert(&mut self, row: Row) {
        let Attempt { token, worker, dispatch, .. } = row.attempt;
        self.timers.extend(row.timers());
        if let Some(index) = self.by_dispatch(&row) {
            index.insert((worker, dispatch), token);
        }
        if row.is_released() {
            assert!(self.released.insert(row.job, token).is_none(), "only a job's latest attempt can stand again");
        }
        if row.key.is_some() && row.holds_place() {
            self.holding_keys.insert((row.job, token));
        }
        if let Some(process) = row.stray_of() {
            *self.strays.entry(process).or_default() += 1;
        }
        self.rows.by_token.insert(token, row);
    }

    fn remove(&mut self, token: Token) -> Option<Row> {
        let row = self.rows.by_token.remove(&token)?;
        row.timers().for_each(|timer| _ = self.timers.remove(&timer));
        if let Some(index) = self.by_dispatch(&row) {
            index.remove(&(row.attempt.worker, row.attempt.dispatch));
        }
        if row.is_released() {
            self.released.remove(&row.job);
        }
        self.holding_keys.remove(&(row.job, token));
        if let Some(process) = row.stray_of() {
            match self.strays(&process) {
                1 => self.strays.remove(&process),
                count => self.strays.insert(process, count - 1),
            };
        }
        Some(row)
    }
}

impl State {
    /// Stores, replaces or removes an attempt's row, and takes or frees what that holds. A key is taken from its job, so
    /// the row comes before the job's ending.
    pub(super) fn put_row(&mut self, token: Token, row: Option<Row>) {
        let earlier = self.table.remove(token);
        let [had, has] = [&earlier, &row].map(|row| row.as_ref().map(Row::holdings).unwrap_or_default());
        self.jobs.bytes = self.jobs.bytes - had.bytes + has.bytes;
        if had.slot != has.slot {
            had.slot.into_iter().for_each(|session| self.workers.free_slot(session));
            has.slot.into_iter().for_each(|session| self.workers.keep_slot(session));
        }
        if let Some(row) = row {
            if has.place && !had.place {
                self.queues.hold_place(&row.queue);
                row.key.into_iter().for_each(|key| self.jobs.concurrency.add_holder(key));
            }
            self.table.insert(row);
        }
        if let Some(earlier) = earlier.filter(|_| had.place && !has.place) {
            self.free_place_of(&earlier);
        }
    }

    fn free_place_of(&mut self, row: &Row) {
        if let Some(queue) = self.queues.free_place(&row.queue) {
            self.check_queue_later(queue);
        }
        let Some(key) = row.key else { return };
        self.leave_key(key, KeyUse::Started);
        if let Some(slot) = self.jobs.rows.find(row.job)
            && let Job { phase: Phase::Delayed { .. }, setbacks: Some(setbacks), attempts, .. } = &self.jobs.rows[slot]
            && *attempts == row.number
        {
            let phase = self.waiting(setbacks.ready_at.since(self.time()));
            self.set_phase(slot, phase);
        }
    }

    /// A job keeps its key between attempts, so its next one must wait for a handler that holds that too. Returns how
    /// long it waits before it looks again, unless the handler stops first.
    #[inline]
    pub(in crate::jobs) fn wait_for_own_handler(&self, job: KeyId) -> Option<Duration> {
        let holding = &self.table.holding_keys;
        (!holding.is_empty() && holding.range((job, Token(0))..=(job, Token(u64::MAX))).next().is_some())
            .then_some(STOP_WITHIN)
    }

    /// The workers must have been restored. The keys' counts are in the snapshot.
    pub(crate) fn restore_table(&mut self, mut rows: TableRows) {
        let by_token = std::mem::take(&mut rows.by_token);
        self.table.rows = rows;
        for row in by_token.into_values() {
            let Holdings { place, slot, bytes } = row.holdings();
            self.jobs.bytes += bytes;
            slot.into_iter().for_each(|session| self.workers.keep_slot(session));
            if place {
                self.queues.hold_place(&row.queue);
            }
            self.table.insert(row);
        }
    }

    /// A restore from a backup ends every session and attempt.
    pub(crate) fn forget_table(&mut self) {
        while let Some((&token, _)) = self.table.rows.by_token.first_key_value() {
            self.put_row(token, None);
        }
        self.table = Table::default();
    }
}

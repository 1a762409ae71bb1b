//! Attempts whose workers have fallen silent, and may yet return with their results. Only for attempts that began at
//! cluster version 7: see `table` for later ones.
//!
//! When a lease runs out, the attempt *lapses*. A job that may run again is *released*: it waits for another worker, as
//! after any loss. One that the loss would end for good stays open instead, since giving it up would gain nothing.
//! If the worker returns within [`RETURN_WITHIN`], and no later attempt has begun, the attempt is *reinstated*: it stands
//! as if it had never lapsed. So a worker needs to know nothing of this.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gavel_types::{AttemptError, KeyId, Names, QueueScope, Sequence, SessionId, Token};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::{
    Attempt, Event, Phase, Setbacks,
    setbacks::Fate,
    stops::{Late, of_session},
};
use crate::{
    Effect, Ending, ROW_BYTES, State, audit::Indexes, budget::Budget, collections::Slot, encoding::CompletionView,
    takes::TakeTerms,
};

/// In time that the cluster has served. It outlasts a switch's restart or a virtual machine's migration.
pub const RETURN_WITHIN: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Lapse {
    job: KeyId,
    /// As it was, but for its pin.
    attempt: Attempt,
    /// Set if a take has it.
    take: Option<TakeTerms>,
    stage: Stage,
    until: Duration,
    /// Its heartbeat has been refused, so a failure that follows only says that the handler has stopped.
    is_turned_away: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Stage {
    /// The job is running, with no deadline, and this is how its attempt ends if the worker stays away.
    Open(Ending),
    /// With what the loss has changed.
    Released { setbacks: Option<Box<Setbacks>>, error: Option<SmolStr>, late: Option<Late> },
}

/// What a snapshot holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LapseRows {
    by_token: BTreeMap<Token, Lapse>,
    /// The sessions that have been resumed, whose attempts from this dispatch on have yet to be reinstated.
    returned: BTreeMap<SessionId, Sequence>,
}

#[derive(Debug, Default)]
pub(crate) struct Lapses {
    pub(crate) rows: LapseRows,
    by_job: BTreeMap<KeyId, Token>,
    /// Those on streams.
    by_dispatch: BTreeMap<(SessionId, Sequence), Token>,
    by_time: BTreeSet<(Duration, Token)>,
}

impl Lapses {
    pub(crate) fn len(&self) -> usize {
        self.rows.by_token.len()
    }
}

impl Lapse {
    /// Its memory, which counts as backlog.
    fn bytes(&self) -> usize {
        let Stage::Released { setbacks, error, .. } = &self.stage else { return ROW_BYTES };
        let earlier: usize = setbacks.iter().flat_map(|setbacks| &setbacks.errors).map(AttemptError::bytes).sum();
        ROW_BYTES + error.as_ref().map_or(0, SmolStr::len) + earlier
    }

    /// A released attempt may stand again, so its worker's slot is not given to another job.
    fn keeps_a_slot(&self) -> bool {
        self.take.is_none() && matches!(self.stage, Stage::Released { .. })
    }
}

impl LapseRows {
    pub(crate) fn is_empty(&self) -> bool {
        self.by_token.is_empty() && self.returned.is_empty()
    }
}

impl Lapses {
    pub(crate) fn note_indexes(&self, indexes: &mut Indexes) {
        indexes.note("lapses", (&self.by_job, &self.by_dispatch, &self.by_time));
    }

    pub(crate) fn contains(&self, token: Token) -> bool {
        self.rows.by_token.contains_key(&token)
    }

    /// The session's lapsed dispatches from `first` on, in order.
    #[inline]
    pub(crate) fn dispatches(&self, session: SessionId, first: Sequence) -> impl Iterator<Item = Sequence> {
        self.by_dispatch.range(of_session(session, first)).map(|(&(_, dispatch), _)| dispatch)
    }

    pub(crate) fn note_return(&mut self, session: SessionId) {
        self.rows.returned.insert(session, Sequence(0));
    }

    pub(crate) fn has_due_work(&self) -> bool {
        !self.rows.returned.is_empty()
    }
}

impl State {
    /// Whether some job stays open only because its worker may return.
    pub fn awaits_a_silent_worker(&self) -> bool {
        self.lapses.rows.by_token.values().any(|lapse| matches!(lapse.stage, Stage::Open(_)))
            || self.table.awaits_a_silent_worker()
    }

    fn add_lapse(&mut self, lapse: Lapse) {
        let Attempt { token, worker, dispatch, .. } = lapse.attempt;
        assert!(self.lapses.by_job.insert(lapse.job, token).is_none(), "only a job's latest attempt can be reinstated");
        self.jobs.bytes += lapse.bytes();
        self.lapses.by_time.insert((lapse.until, token));
        if lapse.take.is_none() {
            self.lapses.by_dispatch.insert((worker, dispatch), token);
        }
        if lapse.keeps_a_slot() {
            self.workers.keep_slot(worker);
        }
        self.lapses.rows.by_token.insert(token, lapse);
    }

    fn remove_lapse(&mut self, token: Token) -> Lapse {
        let lapse = self.lapses.rows.by_token.remove(&token).expect("the attempt has lapsed");
        self.jobs.bytes -= lapse.bytes();
        self.lapses.by_job.remove(&lapse.job);
        self.lapses.by_time.remove(&(lapse.until, token));
        self.lapses.by_dispatch.remove(&(lapse.attempt.worker, lapse.attempt.dispatch));
        if lapse.keeps_a_slot() {
            self.workers.free_slot(lapse.attempt.worker);
        }
        lapse
    }

    /// The workers must have been restored.
    pub(crate) fn restore_lapses(&mut self, LapseRows { by_token, returned }: LapseRows) {
        self.lapses.rows.returned = returned;
        by_token.into_values().for_each(|lapse| self.add_lapse(lapse));
    }

    /// The jobs that a worker could still end by returning.
    pub(crate) fn jobs_with_silent_attempts(&self) -> BTreeSet<KeyId> {
        self.lapses.by_job.keys().copied().chain(self.table.released_jobs()).collect()
    }

    /// A restore from a backup ends every session and attempt.
    pub(crate) fn forget_lapses(&mut self) {
        while let Some((&token, _)) = self.lapses.rows.by_token.first_key_value() {
            self.remove_lapse(token);
        }
        self.lapses = Lapses::default();
    }

    /// Whether the attempt stays open for its worker, and does not have this ending yet.
    fn awaits_return(&self, slot: Slot, ending: &Ending) -> bool {
        let job = &self.jobs.rows[slot];
        let attempt = job.attempt().expect("only a running job's attempt lapses");
        match job.fate(ending, self.circumstances(job, attempt.worker, ending)) {
            _ if attempt.pin.is_some() => true,
            Fate::Lost => true,
            // A job that has timed out, or has lost a worker before, is likelier to be at fault than to be done.
            Fate::Failed => *ending != Ending::TimedOut && job.setbacks().is_none_or(|setbacks| setbacks.losses == 0),
            Fate::Again(..) => false,
        }
    }

    /// Gives up an attempt whose worker is silent, as far as that helps its job.
    #[cold]
    pub(crate) fn lapse_attempt(&mut self, slot: Slot, ending: Ending) {
        let &Attempt { token, worker, dispatch, .. } = self.jobs.rows[slot].attempt().expect("it is running");
        if self.is_tabled(token) && !self.workers.overdue.contains(worker, dispatch) {
            return self.tell_attempt(slot, Event::LeaseEnded(ending));
        }
        let until = self.head.outages.served(self.time()) + RETURN_WITHIN;
        self.lapse_until(slot, ending, until);
    }

    fn lapse_until(&mut self, slot: Slot, ending: Ending, until: Duration) {
        let job = &self.jobs.rows[slot];
        let attempt = Attempt { pin: None, ..job.attempt().expect("only a running job's attempt lapses").clone() };
        let Attempt { token, worker, dispatch, .. } = attempt;
        if self.lapses.contains(token) {
            return;
        }
        // The worker has been told to forget such an attempt.
        if self.workers.overdue.contains(worker, dispatch) || self.takes.overdue.contains(token) {
            return self.end_attempt(slot, ending);
        }

        let (id, take) = (job.id, self.takes.terms(token));
        let stage = if self.awaits_return(slot, &ending) {
            self.clear_deadline(slot);
            Stage::Open(ending)
        } else {
            let (setbacks, error, late) = (job.setbacks.clone(), job.error.clone(), self.stops.late(worker, dispatch));
            // A take can lapse by its timeout while its lease holds, and its handler may then be running.
            self.conclude_attempt(slot, ending, self.takes.has_lease(token));
            Stage::Released { setbacks, error, late }
        };
        if self.jobs.rows.find(id).is_some() {
            self.add_lapse(Lapse { job: id, attempt, take, stage, until, is_turned_away: false });
        }
    }

    /// Follows the abort of a transaction, which may be all that kept a lapsed attempt open.
    pub(super) fn review_lapse(&mut self, token: Token) {
        let Some(lapse) = self.lapses.rows.by_token.get(&token) else { return };
        let slot = self.jobs.rows.find(lapse.job).expect("a running job is in memory");
        if self.workers.has_lease(self.lapses.rows.by_token[&token].attempt.worker) {
            // Its worker has just returned, and has been told that it stands.
            return;
        }
        let Lapse { attempt, stage: Stage::Open(ending), until, .. } = self.remove_lapse(token) else {
            unreachable!("a pinned attempt is open");
        };
        self.change_attempt(slot, |open| open.deadline = attempt.deadline);
        self.lapse_until(slot, ending, until);
        self.end_worker_if_hopeless(attempt.worker);
    }

    /// The job's latest attempt can no longer be reinstated, if it ever could.
    #[inline]
    pub(super) fn forget_lapse_of(&mut self, job: KeyId) {
        if !self.lapses.by_job.is_empty()
            && let Some(&token) = self.lapses.by_job.get(&job)
        {
            self.forget_lapse(token);
        }
    }

    #[cold]
    fn forget_lapse(&mut self, token: Token) {
        let lapse = self.remove_lapse(token);
        let Attempt { worker, dispatch, .. } = lapse.attempt;
        // A worker that has returned has been told that the attempt stands.
        if lapse.keeps_a_slot() && self.workers.has_lease(worker) {
            self.out.effects.push(Effect::Withdraw(worker, dispatch));
        }
        self.end_worker_if_hopeless(worker);
    }

    pub(crate) fn end_expired_lapses(&mut self, budget: &mut Budget) {
        let served = self.head.outages.served(self.time());
        while budget.has_room()
            && let Some(&(_, token)) = self.lapses.by_time.first().filter(|(until, _)| *until <= served)
        {
            budget.spend(1);
            let Lapse { job, stage, .. } = self.lapses.rows.by_token[&token].clone();
            if let Stage::Open(ending) = stage {
                self.end_attempt(self.jobs.rows.find(job).expect("a running job is in memory"), ending);
            }
            self.forget_lapse_of(job);
        }
    }

    /// Whether a lapsed attempt could run again within its queue's limits. One that is only ending needs no room.
    fn has_room_to_reinstate(&self, token: Token) -> bool {
        let lapse = &self.lapses.rows.by_token[&token];
        let Some(job) = self.jobs.rows.get(lapse.job) else { return false };
        matches!(job.phase, Phase::Running(_) | Phase::Offered { .. })
            || (self.queues.room_to_run(job.queue) > 0 && !self.is_at_attempt_limit())
    }

    /// Makes a lapsed attempt stand again. Returns its job, unless that is on the shelf or its session has ended.
    #[cold]
    pub(crate) fn reinstate(&mut self, token: Token) -> Option<Slot> {
        let Lapse { job, mut attempt, take, stage, .. } = self.lapses.rows.by_token.get(&token)?.clone();
        let slot = self.jobs.rows.find(job)?;
        if take.is_none() {
            self.workers.holder(attempt.worker)?;
        }
        // The result may be just behind, and must not lose a race with the deadline.
        let soonest = self.time() + self.lease_for(&attempt);
        let outages = self.head.outages;
        let deadline = attempt.deadline.map(|old| outages.deadline(soonest.max(outages.time_of(old))));

        if let Stage::Released { setbacks, error, late } = stage {
            if let Phase::Offered { offer, .. } = self.jobs.rows[slot].phase {
                self.end_offer(offer);
            }
            if let Some(terms) = take {
                (attempt.worker, attempt.dispatch) = self.hold_again(token, terms)?;
            }
            self.stops.rows.late.extend(late.map(|late| ((attempt.worker, attempt.dispatch), late)));
            self.change_job(slot, |job| {
                job.setbacks = setbacks;
                job.error = error;
                job.phase = Phase::Running(attempt.clone());
            });
            self.end_lingering(token);
            self.out.effects.push(Effect::Reinstate(attempt.worker, attempt.dispatch, token));
        } else {
            self.out.effects.push(Effect::Resume(attempt.worker));
        }
        self.remove_lapse(token);
        self.change_attempt(slot, |attempt| attempt.deadline = deadline);
        self.review_take(token);
        Some(slot)
    }

    /// For a worker's report about a dispatch that has been released.
    pub(crate) fn reinstate_dispatch(&mut self, session: SessionId, dispatch: Sequence) -> Option<Slot> {
        self.reinstate(*self.lapses.by_dispatch.get(&(session, dispatch))?)
    }

    /// For such a report that has found its job on the shelf. The worker makes no other, so the attempt must not
    /// stand again once the job is back.
    pub(crate) fn forget_reported_lapse(&mut self, session: SessionId, dispatch: Sequence) {
        if let Some(&token) = self.lapses.by_dispatch.get(&(session, dispatch)) {
            self.forget_lapse(token);
        }
    }

    /// For a call about a take's attempt that has been released. A heartbeat has no `ending`.
    pub(crate) fn reinstate_take(&mut self, token: Token, ending: Option<&Ending>) {
        let Some(&Lapse { is_turned_away, .. }) = self.lapses.rows.by_token.get(&token) else { return };
        let is_taken = match ending {
            Some(Ending::Succeeded(_)) => true,
            Some(_) => !is_turned_away,
            None => !is_turned_away && self.has_room_to_reinstate(token),
        };
        if is_taken {
            self.reinstate(token);
        }
        if let Some(lapse) = self.lapses.rows.by_token.get_mut(&token) {
            lapse.is_turned_away = true;
        }
    }

    /// The job whose released attempt this names, as for a running one.
    pub(super) fn released_job(&self, completion: &CompletionView) -> Option<Slot> {
        let lapse = self.lapses.rows.by_token.get(&completion.token)?;
        let slot = self.jobs.rows.find(lapse.job)?;
        let job = &self.jobs.rows[slot];
        (job.attempt().is_none() && (job.id == completion.job || job.is_called(completion.job))).then_some(slot)
    }

    /// False if the token is that of a lapsed attempt which may be outside these queues. A lapse does not name its
    /// queue, so one on a stream goes by all of its worker's.
    pub(super) fn has_lapsed_within(&self, token: Token, scope: &QueueScope) -> bool {
        match self.lapses.rows.by_token.get(&token) {
            None => true,
            Some(Lapse { take: Some(_), .. }) => self.takes.ended_in(token).is_none_or(|queue| scope.includes(queue)),
            Some(Lapse { attempt, .. }) => self.workers.entry_if_kept(attempt.worker).is_none_or(|entry| {
                self.workers.pools().queues(entry.pool()).iter().all(|queue| scope.includes(queue))
            }),
        }
    }

    /// Whether the lapsed attempt is one of these workers'.
    pub(super) fn has_lapsed_among(&self, token: Token, workers: &Names) -> bool {
        match &self.lapses.rows.by_token[&token] {
            Lapse { take: Some(_), .. } => self.takes.ended_on(token).is_some_and(|name| workers.include(name)),
            Lapse { attempt, .. } => self.workers.is_among(attempt.worker, workers),
        }
    }

    pub(crate) fn reinstate_for_returned_workers(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some((session, first)) = self.lapses.rows.returned.pop_first()
        {
            budget.spend(1);
            let next = self.lapses.by_dispatch.range(of_session(session, first)).next();
            let Some((&(_, dispatch), &token)) = next.filter(|_| self.workers.has_lease(session)) else { continue };
            self.lapses.rows.returned.insert(session, dispatch.next());
            if self.has_room_to_reinstate(token) {
                self.reinstate(token).expect("the job is in memory, and the session is open");
            } else {
                // That leaves time for a result that the worker has in hand.
                let mut lapse = self.remove_lapse(token);
                lapse.until = self.head.outages.served(self.time()) + self.lease_for(&lapse.attempt);
                self.add_lapse(lapse);
            }
        }
    }
}

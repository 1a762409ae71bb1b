//! Brings events to the table, and carries out its steps.

use std::time::Duration;

use gavel_types::{KeyId, Names, Sequence, SessionId, Token};

use super::{
    Event, Facts, Silence, Stage, Standing, Step,
    rows::{Row, Timer},
    step,
};
use crate::{
    Effect, Ending, State,
    budget::Budget,
    collections::Slot,
    deadline::Deadline,
    jobs::{Attempt, Job, Phase, RETURN_WITHIN, STOP_WITHIN, setbacks::Fate, stops::of_session},
};

/// The least that a deadline leaves after an outage, in which a worker can find the cluster again.
const GRACE: Duration = Duration::from_secs(4);

impl State {
    /// Whether the table decides what becomes of this attempt.
    #[inline]
    pub(crate) fn is_tabled(&self, token: Token) -> bool {
        self.rules().attempts_have_rows() && token > self.table.rows.starts_after
    }

    /// For an attempt that is running, or has a row.
    pub(crate) fn stage_of(&self, token: Token) -> &Stage {
        match self.table.rows.by_token.get(&token) {
            Some(row) => &row.stage,
            None if self.takes.is_unconfirmed(token) => &Stage::Sent,
            None => &Stage::Running,
        }
    }

    /// For the attempt that this job is running.
    #[cold]
    pub(crate) fn tell_attempt(&mut self, slot: Slot, event: Event) {
        let job = &self.jobs.rows[slot];
        let attempt = job.attempt().expect("only a running job has an attempt");
        let stored = self.table.rows.by_token.get(&attempt.token).cloned();
        let row = stored.unwrap_or_else(|| Row {
            job: job.id,
            number: job.attempts,
            queue: self.queues.name(job.queue).clone(),
            key: job.concurrency_id(),
            attempt: Attempt { pin: None, ..*attempt },
            take: self.takes.holder(attempt.token),
            stage: self.stage_of(attempt.token).clone(),
            due: None,
            lease: None,
            is_company: false,
            undo: (None, None),
        });
        self.advance(row, event);
    }

    /// Does nothing unless the attempt has a row.
    #[cold]
    pub(crate) fn tell_row(&mut self, token: Token, event: Event) {
        if let Some(row) = self.table.rows.by_token.get(&token) {
            self.advance(row.clone(), event);
        }
    }

    /// For a job that was waiting, and is about to start or finish.
    #[inline]
    pub(in crate::jobs) fn supersede_attempt_of(&mut self, job: KeyId) {
        if !self.table.released.is_empty()
            && let Some(&token) = self.table.released.get(&job)
        {
            self.tell_row(token, Event::Superseded);
        }
    }

    fn advance(&mut self, row: Row, event: Event) {
        let Attempt { token, worker, .. } = row.attempt;
        let (job, is_on_a_stream) = (row.job, row.take.is_none());
        let slot = self.jobs.rows.find(job);
        let facts = self.facts(&row, slot);
        // Only carrying it out shows whether a worker that polls can have a session again.
        if let Err(row) = self.take_step(row, slot, &event, facts) {
            let taken = self.take_step(*row, slot, &event, Facts { can_stand: false, ..facts });
            assert!(taken.is_ok(), "an attempt that cannot stand is not asked to");
        }
        self.check_row(token, job);
        if is_on_a_stream {
            self.end_worker_if_hopeless(worker);
        }
    }

    fn check_row(&self, token: Token, job: KeyId) {
        let Some(row) = self.table.rows.by_token.get(&token) else { return };
        let attempt = self.jobs.rows.get(job).and_then(Job::attempt).filter(|attempt| attempt.token == token);
        assert_eq!(row.stands(), attempt.is_some(), "a row must agree with its job: {row:?}");
        assert_eq!(self.takes.holds(token), row.stands() && row.take.is_some(), "a row must agree with its take");
        let is_held_back = attempt.is_some_and(|attempt| attempt.pin.is_some());
        assert!(row.due.is_some() || is_held_back, "a row must end by itself: {row:?}");
    }

    fn facts(&self, row: &Row, slot: Option<Slot>) -> Facts {
        let Attempt { token, worker, dispatch, .. } = row.attempt;
        let job = slot.map(|slot| &self.jobs.rows[slot]);
        let is_leased = match (&row.take, &row.stage) {
            (None, _) => self.workers.has_lease(worker) && !self.workers.overdue.contains(worker, dispatch),
            (Some(_), Stage::Sent | Stage::Recalled(_)) => false,
            (Some(_), Stage::Running | Stage::Overdue) => self.takes.has_lease(token),
            (Some(_), Stage::Stopping) => true,
            (Some(_), Stage::Silent(_) | Stage::Lingering) => row.lease.is_some(),
        };
        let has_room = |job: &Job| {
            let has_a_place = matches!(job.phase, Phase::Offered { .. }) || row.lease.is_some();
            (has_a_place && !self.queues.limits(job.queue).paused) || self.queues.room_to_run(job.queue) > 0
        };
        Facts {
            polls_with: row.take.as_ref().map(|(_, terms)| terms.lease),
            lease: if row.take.is_some() { self.head.settings.worker_lease } else { self.lease_for(&row.attempt) },
            company: self.company_of_take(token).unwrap_or(1),
            is_pinned: row.stands() && slot.is_some_and(|slot| self.jobs.is_pinned(slot)),
            is_leased,
            can_stand: job.is_some() && (row.take.is_some() || self.workers.holder(worker).is_some()),
            has_room: job.is_some_and(has_room),
        }
    }

    /// Gives the row back if it was to stand again, and cannot.
    fn take_step(&mut self, mut row: Row, slot: Option<Slot>, event: &Event, facts: Facts) -> Result<(), Box<Row>> {
        let Attempt { token, worker, dispatch, .. } = row.attempt;
        let job = || slot.expect("the step is for a job in memory");
        match step(&row.stage, event, facts) {
            Step::Stay => {}
            Step::Start => {
                self.put_row(token, None);
                if let Some(timeout) = self.jobs.rows[job()].timeout {
                    self.set_deadline_in(job(), timeout);
                }
            }
            Step::Wait(stage, wait) => {
                match (&stage, &row.take) {
                    (Stage::Stopping, None) => self.out.effects.push(Effect::Stop(worker, dispatch)),
                    // It owes no more heartbeats.
                    (Stage::Stopping, Some(_)) => self.takes.end_lease(token),
                    (Stage::Recalled(_), _) => self.out.effects.push(Effect::RepeatEndings(worker)),
                    _ => {}
                }
                self.put_row(token, Some(Row { stage, due: self.deadline_in(wait), ..row }));
            }
            Step::FallSilent(loss) => {
                let was_overdue = row.stage == Stage::Overdue;
                let running = self.jobs.rows[job()].attempt().expect("only a running attempt falls silent");
                row.attempt.deadline = if was_overdue { row.due } else { running.deadline };
                self.clear_deadline(job());
                if row.take.is_some() && facts.company > 1 {
                    // Its neighbours are then judged by the same company.
                    self.retire_worker_of(token);
                }
                row.lease = self.fresh_lease(&row).filter(|_| facts.is_leased);
                row.due = self.deadline_in(RETURN_WITHIN);
                row.stage = Stage::Silent(Silence { loss, was_overdue, job: Standing::Open, is_turned_away: false });
                self.release_unless_awaited(row, job());
            }
            Step::Release => self.release_unless_awaited(row, job()),
            Step::Reopen(standing) => {
                self.reopen_job(&mut row, job()).ok_or_else(|| Box::new(row.clone()))?;
                row.silence().job = standing;
                self.put_row(token, Some(row));
            }
            Step::Return => {
                if row.is_released() {
                    self.reopen_job(&mut row, job()).ok_or_else(|| Box::new(row.clone()))?;
                } else {
                    self.out.effects.push(Effect::Resume(worker));
                }
                self.resume_stage(row, job(), facts.lease);
                self.tell_attempt(job(), event.clone());
            }
            Step::TurnAway(wait) => {
                // A worker on a stream learns of it only when the wait is over.
                row.silence().is_turned_away = row.take.is_some();
                let lease = row.lease.and(self.fresh_lease(&row));
                self.put_row(token, Some(Row { due: self.deadline_in(wait), lease, ..row }));
            }
            Step::RenewLease => self.put_row(token, Some(Row { lease: self.fresh_lease(&row), ..row })),
            Step::EndLease => self.put_row(token, Some(Row { lease: None, ..row })),
            Step::TakeBack => {
                let ending = Ending::NotStarted("the worker did not confirm a job that it had taken".into());
                self.workers.note_ending(worker, &row.queue, &ending, false, self.head.time);
                self.end(row, job(), ending, false);
            }
            Step::End { ending, lingers } => self.end(row, job(), ending, lingers),
            Step::Linger => self.linger_in_table(row),
            Step::Over => {
                if row.take.is_none() {
                    let notice: Option<fn(SessionId, Sequence) -> Effect> = match (&row.stage, event) {
                        (Stage::Lingering, Event::Report(_)) => Some(Effect::Settle),
                        (Stage::Lingering, _) => Some(Effect::Revoke),
                        // A worker that has returned has been told that the attempt stands.
                        _ if facts.is_leased => Some(Effect::Withdraw),
                        _ => None,
                    };
                    self.out.effects.extend(notice.map(|notice| notice(worker, dispatch)));
                }
                self.put_row(token, None);
            }
        }
        Ok(())
    }

    fn deadline_in(&self, wait: Duration) -> Option<Deadline> {
        Some(self.head.outages.deadline(self.time() + wait))
    }

    fn fresh_lease(&self, row: &Row) -> Option<Deadline> {
        row.take.as_ref().and_then(|(_, terms)| self.deadline_in(terms.lease.min(STOP_WITHIN)))
    }

    fn linger_in_table(&mut self, row: Row) {
        let (due, lease) = (self.deadline_in(STOP_WITHIN), self.fresh_lease(&row));
        self.put_row(row.attempt.token, Some(Row { stage: Stage::Lingering, due, lease, undo: (None, None), ..row }));
    }

    fn end(&mut self, row: Row, slot: Slot, ending: Ending, lingers: bool) {
        let (Attempt { token, worker, .. }, job, polls) = (row.attempt.clone(), row.job, row.take.is_some());
        if self.jobs.is_pinned(slot) {
            // An ending that came in time must not lose to a deadline while it waits to be sent again.
            if !self.defer_ending(slot, ending) && !matches!(row.stage, Stage::Silent(_)) {
                self.put_row(token, None);
            }
            return;
        }
        if let (Stage::Recalled(Some(bulk)), Ending::Cancelled) = (&row.stage, &ending) {
            self.head.bulk_counts.count(*bulk);
        }
        // Any other worker will never say that the handler has stopped.
        let lingers = lingers && (polls || self.ends_attempts(worker));
        if lingers {
            self.linger_in_table(Row { is_company: !matches!(row.stage, Stage::Silent(_)), ..row });
        } else {
            self.put_row(token, None);
        }
        if lingers && !polls {
            self.record_ending(slot, ending, Effect::Stop);
        } else {
            self.close_attempt(slot, ending, false);
        }
        self.hold_retry_back(job);
    }

    fn release_unless_awaited(&mut self, mut row: Row, slot: Slot) {
        let (token, id, loss) = (row.attempt.token, row.job, row.silence().loss.clone());
        let job = &self.jobs.rows[slot];
        let is_awaited = match job.fate(&loss, self.circumstances(job, row.attempt.worker, &loss)) {
            _ if self.jobs.is_pinned(slot) => true,
            Fate::Lost => true,
            // A job that has lost a worker before is likelier to be at fault than to be done.
            Fate::Failed => job.setbacks().is_none_or(|setbacks| setbacks.losses == 0),
            Fate::Again(..) => false,
        };
        if is_awaited {
            return self.put_row(token, Some(row));
        }

        row.silence().job = Standing::Released;
        row.undo = (job.setbacks.clone(), job.error.clone());
        row.take = self.takes.holder(token);
        self.put_row(token, Some(row));
        // If that ends the job, it supersedes the row.
        self.close_attempt(slot, loss, false);
        self.hold_retry_back(id);
    }

    fn hold_retry_back(&mut self, job: KeyId) {
        if let Some(wait) = self.wait_for_own_handler(job)
            && let Some(slot) = self.jobs.rows.find(job)
            && self.jobs.rows[slot].setbacks().is_some_and(|setbacks| setbacks.ready_at < self.time() + wait)
        {
            self.delay_until(slot, self.time() + wait);
        }
    }

    /// Undoes the release of a job.
    fn reopen_job(&mut self, row: &mut Row, slot: Slot) -> Option<()> {
        let token = row.attempt.token;
        if let Phase::Offered { offer, .. } = self.jobs.rows[slot].phase {
            self.end_offer(offer);
        }
        if let Some(&(_, terms)) = row.take.as_ref() {
            (row.attempt.worker, row.attempt.dispatch) = self.hold_again(token, terms)?;
        }
        self.change_job(slot, |job| {
            (job.setbacks, job.error) = std::mem::take(&mut row.undo);
            job.phase = Phase::Running(Attempt { deadline: None, ..row.attempt.clone() });
        });
        self.hear_poller(row.attempt.worker);
        self.out.effects.push(Effect::Reinstate(row.attempt.worker, row.attempt.dispatch, token));
        Some(())
    }

    /// The timeout has not moved. But a stream's result comes behind its claim, and must not lose a race with that.
    fn resume_stage(&mut self, mut row: Row, slot: Slot, lease: Duration) {
        let (token, outages, now) = (row.attempt.token, self.head.outages, self.time());
        let former = row.attempt.deadline.map(|deadline| outages.time_left(deadline, now));
        let left = if row.take.is_none() { former.map(|left| left.max(lease)) } else { former };
        if row.silence().was_overdue || left == Some(Duration::ZERO) {
            let due = self.deadline_in(left.unwrap_or_default().max(lease));
            self.put_row(token, Some(Row { stage: Stage::Overdue, due, lease: None, ..row }));
        } else {
            self.put_row(token, None);
            left.into_iter().for_each(|left| self.set_deadline_in(slot, left));
        }
        self.review_take(token);
    }

    pub(crate) fn run_attempt_timers(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some(&(_, token, timer)) = self.table.timers.first().filter(|(at, ..)| *at <= self.time())
        {
            budget.spend(1);
            let mut row = self.table.rows.by_token[&token].clone();
            let (deadline, event) = match timer {
                Timer::Stage => (&mut row.due, Event::Due),
                Timer::Lease => (&mut row.lease, Event::LeaseEnded(Ending::WorkerLost)),
            };
            *deadline = deadline.and_then(|deadline| self.head.outages.put_back(deadline, GRACE));
            let has_passed = deadline.is_none();
            self.put_row(token, Some(row));
            if has_passed {
                self.tell_row(token, event);
            }
        }
    }

    pub(crate) fn review_silent_attempts(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some((session, first)) = self.table.rows.to_review.pop_first()
        {
            budget.spend(1);
            let next = self.table.silent.range(of_session(session, first)).next();
            if let Some((&(_, dispatch), &token)) = next.filter(|_| !self.has_lapsed(session)) {
                self.table.rows.to_review.insert(session, dispatch.next());
                self.tell_row(token, if self.workers.has_lease(session) { Event::Life } else { Event::Abandoned });
            }
        }
    }

    /// The job in memory that a released attempt could still complete under this name.
    pub(in crate::jobs) fn job_released_by(&self, token: Token, name: KeyId) -> Option<Slot> {
        let row = self.table.rows.by_token.get(&token).filter(|row| row.is_released())?;
        self.jobs.rows.find(row.job).filter(|&slot| row.job == name || self.jobs.rows[slot].is_called(name))
    }

    /// Has the job of a released attempt run again, for a transaction that names it, and that these workers may send.
    pub(in crate::jobs) fn reopen_to_complete(
        &mut self,
        token: Token,
        name: KeyId,
        by: Option<&Names>,
    ) -> Option<Slot> {
        let slot = self.job_released_by(token, name)?;
        let row = &self.table.rows.by_token[&token];
        let is_own = by.is_none_or(|by| match &row.take {
            Some((worker, _)) => by.include(worker),
            None => self.workers.is_among(row.attempt.worker, by),
        });
        if is_own {
            self.tell_row(token, Event::Completing);
        }
        self.jobs.rows[slot].attempt().map(|_| slot)
    }

    /// For an attempt whose timeout has passed, how long its stage has left.
    pub(crate) fn time_in_stage(&self, token: Token) -> Option<Duration> {
        let row = self.table.rows.by_token.get(&token).filter(|row| !matches!(row.stage, Stage::Silent(_)))?;
        Some(row.due.map_or(Duration::ZERO, |due| self.head.outages.time_left(due, self.time())))
    }

    /// Likewise, within how long its handler must end to escape the cluster's backstop.
    pub(in crate::jobs) fn time_before_backstop(&self, attempt: &Attempt) -> Option<Duration> {
        let left = self.time_in_stage(attempt.token)?;
        let is_told = *self.stage_of(attempt.token) == Stage::Stopping;
        Some(if is_told { Duration::ZERO } else { left.saturating_sub(self.lease_for(attempt)) })
    }
}

impl Row {
    fn silence(&mut self) -> &mut Silence {
        let Stage::Silent(silence) = &mut self.stage else { unreachable!("the step is for a silent attempt") };
        silence
    }
}

//! What a worker says of an attempt that it has taken: a heartbeat, or its ending.

use gavel_types::{Code, KeyId, Names, QueueScope, Refusal, Token};
use serde::{Deserialize, Serialize};

use super::{
    HEARD, Taken,
    endings::{Outcome, superseded},
};
use crate::{Ending, State, Verdict, jobs::Event};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttemptReport {
    pub job: KeyId,
    pub token: Token,
    /// Absent in a heartbeat.
    pub ending: Option<Ending>,
    /// The workers and the queues that its sender may speak for, if not any.
    pub workers: Option<Names>,
    pub queues: Option<Vec<Names>>,
}

/// The state of a job while an attempt runs, or as its worker's report has left it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum AttemptState {
    Running,
    Succeeded,
    Failed,
    Waiting,
}

/// The answer to an [`AttemptReport`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct AttemptStatus {
    pub state: AttemptState,
    pub attempt: u32,
    /// The worker had ended the attempt before, and that ending stands.
    pub duplicate: bool,
}

impl AttemptReport {
    pub(super) fn check_sender(&self, Taken { poller, keys, .. }: &Taken) -> Result<(), Refusal> {
        if let Some(queues) = &self.queues {
            QueueScope(queues.clone()).check(&poller.queue)?;
        }
        if self.workers.as_ref().is_some_and(|names| !names.include(&poller.worker)) {
            return Err(Refusal::new(Code::Forbidden, "this attempt is another worker's; use that worker's token"));
        }
        if keys.contains(&self.job) { Ok(()) } else { Err(superseded("this token is not that of this job's attempt")) }
    }
}

impl State {
    pub(crate) fn report_attempt(&mut self, report: AttemptReport) -> Verdict {
        if self.is_tabled(report.token) {
            return self.take_call(report).map_or_else(Verdict::Refused, Verdict::Reported);
        }
        if !self.takes.holds(report.token) {
            self.take_late_report(&report);
        }
        if self.takes.held.get(&report.token).is_some_and(|held| report.check_sender(&held.taken).is_ok()) {
            self.confirm_take(report.token);
        }
        // Before cluster version 7, the token of an attempt with no claim can only have been guessed.
        let is_given = self.takes.held.get(&report.token).is_some_and(|held| held.claims > 0);
        let status = if is_given { self.report_running(report) } else { self.report_ended(&report) };
        status.map_or_else(Verdict::Refused, Verdict::Reported)
    }

    /// A call about an attempt shows that its worker has been told of it, and may begin. If nothing else has
    /// shown that, its timeout runs from now.
    pub(crate) fn confirm_take(&mut self, token: Token) {
        let rules = self.rules();
        let Some(held) = self.takes.held.get_mut(&token).filter(|_| rules.takes_may_confirm()) else { return };
        if held.claims > 0 {
            held.claims |= HEARD;
        } else if held.lease_id.is_some() {
            held.claims = HEARD;
            self.stops.rows.late.remove(&(held.session, held.dispatch));
            let slot = self.job_held_under(token);
            if self.is_tabled(token) {
                self.tell_attempt(slot, Event::Begin);
            } else if let Some(timeout) = self.jobs.rows()[slot].timeout() {
                self.set_deadline_in(slot, timeout);
            }
        }
    }

    /// A call about an attempt that has ended may reinstate it, or say whether its handler still runs.
    fn take_late_report(&mut self, report: &AttemptReport) {
        let token = report.token;
        if !self.takes.endings.find(token).is_ok_and(|ended| report.check_sender(&ended.taken).is_ok()) {
            return;
        }
        self.reinstate_take(token, report.ending.as_ref());
        if report.ending.is_some() { self.end_lingering(token) } else { self.renew_lingering(token) }
    }

    fn report_running(&mut self, report: AttemptReport) -> Result<AttemptStatus, Refusal> {
        let held = &self.takes.held[&report.token];
        let (attempt, session) = (held.taken.attempt, held.session);
        report.check_sender(&held.taken)?;
        let worker = held.taken.poller.worker.clone();
        self.reinstate(report.token);
        if report.ending.is_some() || !self.takes.has_lease(report.token) {
            self.check_unpinned(report.token)?;
        }

        self.takes.overdue.note_call(&worker, report.token);
        self.revive_if_retired(worker, session);
        self.hear_poller(session);
        if self.end_if_overdue(report.token) {
            return self.report_ended(&report);
        }
        let Some(ending) = report.ending.clone() else {
            self.tell_if_late(report.token)?;
            let lease_id = self.next_session();
            self.takes.set_lease(report.token, Some(lease_id));
            return Ok(AttemptStatus { state: AttemptState::Running, attempt, duplicate: false });
        };
        self.end_attempt(self.job_held_under(report.token), ending);
        self.report_ended(&report).map(|status| AttemptStatus { duplicate: false, ..status })
    }

    pub(super) fn report_ended(&self, report: &AttemptReport) -> Result<AttemptStatus, Refusal> {
        let ended = self.takes.endings.find(report.token)?;
        report.check_sender(&ended.taken)?;
        match ended.outcome {
            Outcome::Reported(state) if report.ending.is_some() => {
                Ok(AttemptStatus { state, attempt: ended.taken.attempt, duplicate: true })
            }
            outcome => Err(outcome.refusal()),
        }
    }

    pub(super) fn check_unpinned(&self, token: Token) -> Result<(), Refusal> {
        if !self.jobs.is_pinned(self.job_held_under(token)) {
            return Ok(());
        }
        let detail = "an undecided transaction would complete this attempt; try again once that is decided";
        Err(Refusal::new(Code::Conflict, detail))
    }
}

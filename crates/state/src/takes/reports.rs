//! What a worker says of an attempt that it has taken: a heartbeat, or its ending.

use gavel_types::{Code, KeyId, Names, QueueScope, Refusal, Token};
use serde::{Deserialize, Serialize};

use super::{
    Taken,
    endings::{Outcome, superseded},
};
use crate::{Ending, State, Verdict};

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
    fn check_sender(&self, Taken { poller, keys, .. }: &Taken) -> Result<(), Refusal> {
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
        // The token of an attempt with no claim can only have been guessed.
        let is_given = self.takes.held.get(&report.token).is_some_and(|held| held.claims > 0);
        let status = if is_given { self.report_running(report) } else { self.report_ended(&report) };
        status.map_or_else(Verdict::Refused, Verdict::Reported)
    }

    fn report_running(&mut self, report: AttemptReport) -> Result<AttemptStatus, Refusal> {
        let held = &self.takes.held[&report.token];
        let (attempt, session) = (held.taken.attempt, held.session);
        report.check_sender(&held.taken)?;
        // Only a transaction keeps an attempt beyond its lease.
        if report.ending.is_some() || held.lease_id.is_none() {
            self.check_unpinned(report.token)?;
        }

        self.takes.overdue.note_call(&held.taken.poller.worker, report.token);
        self.revive_if_retired(held.taken.poller.worker.clone(), session);
        self.hear_poller(session);
        if self.end_if_overdue(report.token) {
            return self.report_ended(&report);
        }
        let Some(ending) = report.ending.clone() else {
            let lease_id = self.next_session();
            self.takes.set_lease(report.token, Some(lease_id));
            return Ok(AttemptStatus { state: AttemptState::Running, attempt, duplicate: false });
        };
        self.end_attempt(self.job_held_under(report.token), ending);
        self.report_ended(&report).map(|status| AttemptStatus { duplicate: false, ..status })
    }

    fn report_ended(&self, report: &AttemptReport) -> Result<AttemptStatus, Refusal> {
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

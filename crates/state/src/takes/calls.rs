//! Turns the calls of a worker that polls into the events of `jobs::table`, and its stages into answers.

use gavel_types::{Name, Refusal, Token};

use super::{
    AttemptReport, AttemptState, AttemptStatus, HEARD, TakeTerms, Takes, endings::Outcome, late::RESTARTS_OF_TIMEOUT,
};
use crate::{
    State,
    jobs::{Event, Stage},
};

impl Takes {
    pub(crate) fn holder(&self, token: Token) -> Option<(Name, TakeTerms)> {
        self.held.get(&token).map(|held| held.taken.poller.worker.clone()).zip(self.terms(token))
    }

    pub(crate) fn is_unconfirmed(&self, token: Token) -> bool {
        self.held.get(&token).is_some_and(|held| held.claims == 0)
    }

    pub(crate) fn end_lease(&mut self, token: Token) {
        self.set_lease(token, None);
    }
}

impl State {
    pub(crate) fn company_of_take(&self, token: Token) -> Option<u32> {
        self.takes.held.get(&token).map(|held| self.company_if_lost(&held.taken.poller, held.session))
    }

    pub(crate) fn retire_worker_of(&mut self, token: Token) {
        let held = &self.takes.held[&token];
        self.retire_worker(&held.taken.poller.clone(), held.session);
    }

    pub(super) fn take_call(&mut self, report: AttemptReport) -> Result<AttemptStatus, Refusal> {
        let token = report.token;
        let held = self.takes.held.get(&token);
        let taken = held.map_or_else(|| self.takes.endings.find(token).map(|it| &it.taken), |held| Ok(&held.taken))?;
        report.check_sender(taken)?;
        let (attempt, is_new) = (taken.attempt, held.is_some() || self.table.has_row(token));

        let mut unpinned = Ok(());
        if let Some(held) = held {
            let (worker, session) = (taken.poller.worker.clone(), held.session);
            self.confirm_take(token);
            self.revive_if_retired(worker, session);
            self.hear_poller(session);
            unpinned = self.check_unpinned(token);
        }
        match report.ending.clone().filter(|_| unpinned.is_ok()) {
            Some(ending) if self.takes.holds(token) => self.report_ending(self.job_held_under(token), ending),
            Some(ending) => self.tell_row(token, Event::Report(ending)),
            None => self.tell_row(token, Event::Life),
        }

        if !self.takes.holds(token) {
            return self.report_ended(&report).map(|status| AttemptStatus { duplicate: !is_new, ..status });
        }
        let may_run = self.check_may_run(token);
        if report.ending.is_some() || may_run.is_err() {
            unpinned.and(may_run)?;
        }
        let lease_id = self.next_session();
        self.takes.set_lease(token, Some(lease_id));
        Ok(AttemptStatus { state: AttemptState::Running, attempt, duplicate: false })
    }

    /// A worker that repeats its take has not had the answer, so its handler has yet to begin. If it `confirms`, only
    /// its confirmation starts the timeout.
    pub(super) fn take_repeat(&mut self, token: Token, confirms: bool) -> Result<(), Refusal> {
        let begins = !confirms && self.takes.held[&token].claims & !HEARD <= RESTARTS_OF_TIMEOUT;
        self.tell_attempt(self.job_held_under(token), if begins { Event::Begin } else { Event::Life });
        self.check_may_run(token)
    }

    fn check_may_run(&self, token: Token) -> Result<(), Refusal> {
        match self.stage_of(token) {
            Stage::Sent | Stage::Running | Stage::Overdue => Ok(()),
            Stage::Stopping => Err(Outcome::TimedOut.refusal()),
            Stage::Silent(_) | Stage::Lingering | Stage::Recalled(_) => Err(Outcome::LeaseLapsed.refusal()),
        }
    }
}

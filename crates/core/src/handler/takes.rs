//! The calls of workers that have no stream: takes, heartbeats and endings. Each goes through the log, so any replica
//! gives the same answer.
//!
//! The state ends a take's wait when it has an offer, when the time is up, and whenever it doubts that the caller is
//! still there. The handler then logs the take again, which shows that it is.

use std::{collections::BTreeMap, mem, time::Duration};

use super::{Handler, Reply, WorkerCall, proposals::FollowUp};
use crate::{
    Epoch, Key, Refusal, Token,
    mail::{Waiter, WorkerOutcome},
    state::{Outgoing, Take, TakeId, TakeProgress},
};

enum Pending {
    Report(Key, Token),
    Take { take: Take, deadline: Duration, phase: Phase },
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Proposed,
    /// Likewise, and its caller has gone.
    Released,
    Waiting,
}

/// By their ids on the link.
#[derive(Default)]
pub(super) struct WorkerCalls(BTreeMap<u64, Pending>);

impl WorkerCalls {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }
}

impl Handler {
    pub(super) fn take_worker_call(&mut self, id: u64, call: WorkerCall) {
        // Takes may wait for long, and must leave room for heartbeats and for new work.
        let kept_free = if matches!(call, WorkerCall::Take(_)) { self.max_calls / 8 } else { 0 };
        if !self.has_room_beside(kept_free) {
            return self.frames.send(id, Reply::Refused(super::calls::too_many_requests()));
        }
        match call {
            WorkerCall::Take(take) => self.propose_take(id, self.now + take.wait, take),
            WorkerCall::Report(key, report) => {
                self.worker_calls.0.insert(id, Pending::Report(key, report.token));
                self.proposals.push(&Outgoing::ReportAttempt(Box::new(report)), Waiter::WorkerCall(id, None));
            }
        }
    }

    fn propose_take(&mut self, id: u64, deadline: Duration, mut take: Take) {
        take.wait = deadline.saturating_sub(self.now);
        self.proposals.push(&Outgoing::Take(Box::new(take.clone())), Waiter::WorkerCall(id, Some(take.id)));
        self.worker_calls.0.insert(id, Pending::Take { take, deadline, phase: Phase::Proposed });
    }

    pub(super) fn take_worker_outcome(&mut self, id: u64, epoch: Epoch, outcome: WorkerOutcome) {
        let Some(pending) = self.worker_calls.0.remove(&id) else { return };
        match (pending, outcome) {
            (_, WorkerOutcome::Refused(why)) => self.frames.send(id, Reply::Refused(why)),
            (Pending::Report(key, token), WorkerOutcome::Reported(status)) => {
                self.frames.send(id, Reply::Reported { epoch, key, token, status });
            }
            (Pending::Take { take, phase: Phase::Released, .. }, WorkerOutcome::Take(progress)) => match progress {
                TakeProgress::Given(dispatch, _) => self.withdraw(take.id, Some(dispatch.token)),
                TakeProgress::Waiting | TakeProgress::Unclaimed => self.withdraw(take.id, None),
                TakeProgress::Empty => {}
            },
            (Pending::Take { take, deadline, .. }, WorkerOutcome::Take(progress)) => match progress {
                TakeProgress::Given(dispatch, lease) => {
                    self.frames.send(id, Reply::Taken(epoch, Some((dispatch, lease))))
                }
                TakeProgress::Empty if self.now >= deadline => self.frames.send(id, Reply::Taken(epoch, None)),
                TakeProgress::Empty | TakeProgress::Unclaimed => self.propose_take(id, deadline, take),
                TakeProgress::Waiting => {
                    self.worker_calls.0.insert(id, Pending::Take { take, deadline, phase: Phase::Waiting });
                }
            },
            (_, outcome) => unreachable!("no two calls on a link have one id, and one got {outcome:?}"),
        }
    }

    fn withdraw(&mut self, take: TakeId, unsent: Option<Token>) {
        self.proposals.push_report(|draft| draft.push(&Outgoing::Withdraw(take, unsent)), FollowUp::Nothing);
    }

    pub(super) fn release_worker_call(&mut self, id: u64) {
        let Some(Pending::Take { take, phase, .. }) = self.worker_calls.0.get_mut(&id) else { return };
        if mem::replace(phase, Phase::Released) == Phase::Waiting {
            let take = take.id;
            self.worker_calls.0.remove(&id);
            self.withdraw(take, None);
        }
    }

    /// Ends the oldest waits, before they and the other calls that only wait can get a read refused.
    ///
    /// Each link does this with every frame, if only a ping, so takes make way for calls on other links too.
    pub(super) fn limit_waiting_takes(&mut self) {
        // Other waits are ended beyond three quarters, so takes always have the sixteenth.
        let most = self.max_calls - self.max_calls / 4 + self.max_calls / 16;
        let excess = (self.calls.len() + self.worker_calls.len() + self.others.calls).saturating_sub(most);
        let waiting =
            self.worker_calls.0.iter().filter(|(_, it)| matches!(it, Pending::Take { phase: Phase::Waiting, .. }));
        for id in Vec::from_iter(waiting.map(|(&id, _)| id).take(excess)) {
            self.release_worker_call(id);
            self.frames.send(id, Reply::Refused(Refusal::overloaded("too many calls are waiting at this replica")));
        }
    }

    pub(super) fn release_all_worker_calls(&mut self) {
        for id in Vec::from_iter(self.worker_calls.0.keys().copied()) {
            self.release_worker_call(id);
        }
    }

    /// The replica is closing.
    pub(super) fn abandon_worker_calls(&mut self, why: &Refusal) {
        for (id, pending) in mem::take(&mut self.worker_calls).0 {
            let is_only_waiting = matches!(pending, Pending::Take { phase: Phase::Waiting, .. });
            let refusal = if is_only_waiting { why.clone() } else { super::safe_to_repeat(why) };
            self.frames.send(id, Reply::Refused(refusal));
        }
    }
}

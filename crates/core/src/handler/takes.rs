//! The calls of workers that have no stream: takes, heartbeats and endings. Each goes through the log, so any replica
//! gives the same answer.
//!
//! Only the gateway knows whether a take's caller is still there, and what it sent may be old by the time that it arrives.
//! So it is asked to *vouch* for the caller before a job is claimed, and before a wait that the state has ended begins
//! again. A gateway releases only a call that it has had no answer to, so a job that crosses a release goes back.

use std::{collections::BTreeMap, mem, time::Duration};

use super::{Handler, Reply, WorkerCall, calls::Precedence, proposals::FollowUp};
use crate::{
    ClusterVersion, Epoch, Key, Refusal, Token,
    mail::{Waiter, WorkerOutcome},
    state::{Outgoing, Take, TakeId, TakeProgress},
};

/// How many takes, at the least, are remembered after they have been sent their jobs.
const ANSWERS_REMEMBERED: usize = 4096;

enum Pending {
    Report(Key, Token),
    Take { take: Take, deadline: Duration, phase: Phase },
}

enum Phase {
    Proposed,
    /// Likewise, as a claim that the gateway has vouched for.
    Claiming,
    /// Either of those, and its caller has gone.
    Released,
    Waiting,
    /// It has got this far, and the gateway has been asked to vouch for it.
    Unvouched(Epoch, TakeProgress),
}

/// By their ids on the link.
#[derive(Default)]
pub(super) struct WorkerCalls {
    pending: BTreeMap<u64, Pending>,
    /// The latest takes to have been sent jobs, and those before them.
    answered: [BTreeMap<u64, (TakeId, Option<Token>)>; 2],
}

impl WorkerCalls {
    pub(super) fn len(&self) -> usize {
        self.pending.len()
    }

    fn note_answered(&mut self, id: u64, take: TakeId, unsent: Option<Token>) {
        let [latest, earlier] = &mut self.answered;
        if latest.len() == ANSWERS_REMEMBERED {
            *earlier = mem::take(latest);
        }
        latest.insert(id, (take, unsent));
    }
}

/// What a withdrawal takes back. The claim of a take that confirms has not counted, and its worker's call must stand.
fn counted_claim(take: &Take, token: Token) -> Option<Token> {
    (!take.confirms).then_some(token)
}

impl Handler {
    pub(super) fn take_worker_call(&mut self, id: u64, call: WorkerCall) {
        let precedence = match &call {
            WorkerCall::Take(_) => Precedence::Waiting,
            WorkerCall::Report(_, report) if report.ending.is_some() => Precedence::Ending,
            WorkerCall::Report(..) => Precedence::Heartbeat,
        };
        if !self.has_room(precedence) {
            return self.frames.send(id, Reply::Refused(super::calls::too_many_requests()));
        }
        if let WorkerCall::Take(Take { confirms: true, .. }) = &call
            && let Err(why) = self.view.versions().require(ClusterVersion::SEVENTH)
        {
            return self.frames.send(id, Reply::Refused(why));
        }
        match call {
            WorkerCall::Take(take) => self.propose_take(id, self.now + take.wait, take, &TakeProgress::Empty),
            WorkerCall::Report(key, report) => {
                self.worker_calls.pending.insert(id, Pending::Report(key, report.token));
                self.proposals.push(&Outgoing::ReportAttempt(Box::new(report)), Waiter::WorkerCall(id, None));
            }
        }
    }

    fn propose_take(&mut self, id: u64, deadline: Duration, mut take: Take, so_far: &TakeProgress) {
        take.wait = deadline.saturating_sub(self.now);
        let copy = Box::new(take.clone());
        let (command, phase) = match *so_far {
            TakeProgress::Unclaimed(offer) if take.confirms => (Outgoing::ClaimToConfirm(copy, offer), Phase::Claiming),
            TakeProgress::Unclaimed(offer) => (Outgoing::Claim(copy, offer), Phase::Claiming),
            _ => (Outgoing::Take(copy), Phase::Proposed),
        };
        self.proposals.push(&command, Waiter::WorkerCall(id, Some(take.id)));
        self.worker_calls.pending.insert(id, Pending::Take { take, deadline, phase });
    }

    pub(super) fn take_worker_outcome(&mut self, id: u64, epoch: Epoch, outcome: WorkerOutcome) {
        let Some(pending) = self.worker_calls.pending.remove(&id) else { return };
        match (pending, outcome) {
            (_, WorkerOutcome::Refused(why)) => self.frames.send(id, Reply::Refused(why)),
            (Pending::Report(key, token), WorkerOutcome::Reported(status)) => {
                self.frames.send(id, Reply::Reported { epoch, key, token, status });
            }
            (Pending::Take { take, deadline, phase }, WorkerOutcome::Take(progress)) => match (phase, progress) {
                (Phase::Released, progress) => self.withdraw(&take, &progress),
                (Phase::Claiming, given @ TakeProgress::Given(..)) => self.carry_on(id, take, deadline, epoch, given),
                (_, TakeProgress::Empty) if self.now >= deadline => self.frames.send(id, Reply::Taken(epoch, None)),
                (_, TakeProgress::Waiting) => {
                    self.worker_calls.pending.insert(id, Pending::Take { take, deadline, phase: Phase::Waiting });
                }
                (_, progress) => {
                    let phase = Phase::Unvouched(epoch, progress);
                    self.worker_calls.pending.insert(id, Pending::Take { take, deadline, phase });
                    self.frames.send(id, Reply::Vouch);
                }
            },
            (_, outcome) => unreachable!("no two calls on a link have one id, and one got {outcome:?}"),
        }
    }

    /// Returns whether this is the id of a take that the gateway was asked to vouch for.
    pub(super) fn note_vouched(&mut self, id: u64) -> bool {
        let is_asked = |_: &u64, it: &mut Pending| matches!(it, Pending::Take { phase: Phase::Unvouched(..), .. });
        let asked = self.worker_calls.pending.extract_if(id..=id, is_asked).next().map(|(_, it)| it);
        let Some(Pending::Take { take, deadline, phase: Phase::Unvouched(epoch, progress) }) = asked else {
            return false;
        };
        self.carry_on(id, take, deadline, epoch, progress);
        true
    }

    /// The take's caller is there.
    fn carry_on(&mut self, id: u64, take: Take, deadline: Duration, epoch: Epoch, progress: TakeProgress) {
        if let TakeProgress::Given(dispatch, lease) = progress {
            self.worker_calls.note_answered(id, take.id, counted_claim(&take, dispatch.token));
            self.frames.send(id, Reply::Taken(epoch, Some((dispatch, lease))));
        } else {
            self.propose_take(id, deadline, take, &progress);
        }
    }

    fn withdraw(&mut self, take: &Take, progress: &TakeProgress) {
        match progress {
            TakeProgress::Given(dispatch, _) => self.propose_withdrawal(take.id, counted_claim(take, dispatch.token)),
            TakeProgress::Waiting | TakeProgress::Unclaimed(_) => self.propose_withdrawal(take.id, None),
            TakeProgress::Empty => {}
        }
    }

    fn propose_withdrawal(&mut self, take: TakeId, unsent: Option<Token>) {
        self.proposals.push_report(|draft| draft.push(&Outgoing::Withdraw(take, unsent)), FollowUp::Nothing);
    }

    pub(super) fn release_worker_call(&mut self, id: u64) {
        if let Some((take, unsent)) = self.worker_calls.answered.iter_mut().find_map(|takes| takes.remove(&id))
            && self.service.is_open()
        {
            self.propose_withdrawal(take, unsent);
        }
        let Some(Pending::Take { take, phase, .. }) = self.worker_calls.pending.get_mut(&id) else { return };
        let progress = match mem::replace(phase, Phase::Released) {
            Phase::Waiting => TakeProgress::Waiting,
            Phase::Unvouched(_, progress) => progress,
            Phase::Proposed | Phase::Claiming | Phase::Released => return,
        };
        let take = take.clone();
        self.worker_calls.pending.remove(&id);
        self.withdraw(&take, &progress);
    }

    /// Ends the oldest waits, before they and the other calls that only wait can get a read refused.
    ///
    /// Each link does this with every frame, if only a ping, so takes make way for calls on other links too.
    pub(super) fn limit_waiting_takes(&mut self) {
        // Other waits are ended beyond three quarters, so takes always have the sixteenth.
        let most = self.max_calls - self.max_calls / 4 + self.max_calls / 16;
        let excess = (self.calls.len() + self.worker_calls.len() + self.others.calls).saturating_sub(most);
        let waiting = self
            .worker_calls
            .pending
            .iter()
            .filter(|(_, it)| matches!(it, Pending::Take { phase: Phase::Waiting | Phase::Unvouched(..), .. }));
        for id in Vec::from_iter(waiting.map(|(&id, _)| id).take(excess)) {
            self.release_worker_call(id);
            self.frames.send(id, Reply::Refused(Refusal::overloaded("too many calls are waiting at this replica")));
        }
    }

    pub(super) fn release_all_worker_calls(&mut self) {
        for id in Vec::from_iter(self.worker_calls.pending.keys().copied()) {
            self.release_worker_call(id);
        }
    }

    /// The replica is closing.
    pub(super) fn abandon_worker_calls(&mut self, why: &Refusal) {
        for (id, pending) in mem::take(&mut self.worker_calls.pending) {
            let is_only_waiting = matches!(pending, Pending::Take { phase: Phase::Waiting, .. });
            let refusal = if is_only_waiting { why.clone() } else { super::safe_to_repeat(why) };
            self.frames.send(id, Reply::Refused(refusal));
        }
    }
}

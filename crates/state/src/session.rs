//! Who holds a shard's or worker's name.

use gavel_types::SessionId;
use serde::{Deserialize, Serialize};

use super::{Claim, Dismissal, Effect, Grant, Intent, Participant, State, Verdict};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Holder {
    pub(super) session: SessionId,
    incarnation: u64,
    /// That of its latest claim.
    pub(super) serial: u64,
}

pub(super) enum Ruling {
    /// The claimant holds the name already.
    Resume(Holder),
    /// The claimant gets a new session, and any earlier one ends.
    Start,
}

impl Holder {
    /// Sessions are numbered from 1.
    pub(super) const NOBODY: Self = Self { session: SessionId(0), incarnation: 0, serial: 0 };

    pub(super) fn made(self, claim: &Claim) -> bool {
        self.incarnation == claim.incarnation
    }

    pub(super) fn grant(self, participant: Participant) -> Verdict {
        Verdict::Opened(Grant { participant, session: self.session, serial: self.serial })
    }
}

/// An `Err` is the verdict on a claim that changes nothing.
pub(super) fn judge(holder: Option<Holder>, claim: &Claim) -> Result<Ruling, Verdict> {
    let dismiss = |why| Err(Verdict::Dismissed(why));
    let own = holder.filter(|holder| holder.made(claim));
    match (own, holder, claim.intent) {
        // Overtaken by a later claim of the same process, which has had its answer.
        (Some(own), _, _) if claim.serial <= own.serial => Err(Verdict::Done),
        (Some(own), _, Intent::Resume(session)) if session != own.session => dismiss(Dismissal::Expired(session)),
        (Some(own), _, _) => Ok(Ruling::Resume(Holder { serial: claim.serial, ..own })),
        (None, Some(_), Intent::Resume(_)) => dismiss(Dismissal::Replaced),
        (None, None, Intent::Resume(session)) => dismiss(Dismissal::Expired(session)),
        (None, Some(other), intent) if intent != Intent::Replace(other.session) => {
            dismiss(Dismissal::Held(other.session))
        }
        (None, _, _) => Ok(Ruling::Start),
    }
}

impl State {
    /// That of the latest claim that a worker's open session has been granted.
    pub fn claim_serial(&self, session: SessionId) -> Option<u64> {
        self.workers.holder(session).map(|holder| holder.serial)
    }

    pub(super) fn next_session(&mut self) -> SessionId {
        self.head.counters.session = self.head.counters.session.next();
        self.head.counters.session
    }

    pub(super) fn start_session(&mut self, claim: &Claim) -> Holder {
        Holder { session: self.next_session(), incarnation: claim.incarnation, serial: claim.serial }
    }

    pub(super) fn note_moved(&mut self, holder: Holder) {
        self.out.effects.push(Effect::SessionMoved(holder.session));
    }

    /// Whether a grant still stands, or the same entry has overtaken it. If so, why its session ended, if it has.
    pub fn check_grant(&self, grant: Grant) -> Result<(), Option<Dismissal>> {
        let is_challenged = match grant.participant {
            Participant::Shard(shard) => self.shards.must_claim_again(shard),
            Participant::Worker => self.is_worker_challenged(grant.session),
        };
        let if_standing = if is_challenged { Err(Some(Dismissal::Challenged)) } else { Ok(()) };
        let (holder, if_ended) = match grant.participant {
            Participant::Shard(shard) => (Some(self.shards.holder(shard)), Dismissal::Replaced),
            Participant::Worker => (self.workers.holder(grant.session), Dismissal::Expired(grant.session)),
        };
        match holder.filter(|holder| holder.session == grant.session) {
            Some(holder) if holder.serial == grant.serial => if_standing,
            Some(_) => Err(None),
            None => Err(Some(if_ended)),
        }
    }
}

//! An *offer* keeps a job for a take until that is claimed. It is no attempt: it has no number, token or timeout, and
//! shows nothing about the worker. One that nobody claims leaves the job just as it was.

use std::{collections::BTreeMap, mem, time::Duration};

use gavel_types::{ClusterVersion, KeyId, SessionId};
use serde::{Deserialize, Serialize};

use super::{TakeId, Wait};
use crate::{
    State,
    budget::Budget,
    collections::{Row, Slot},
    queues::SOON,
};

/// Drawn from the sessions' counter, since the leader watches an offer as it does a lease.
pub type OfferId = SessionId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    /// The one that it has ended.
    pub(super) wait: Wait,
    pub(super) session: SessionId,
    job: KeyId,
    /// As for a worker's session.
    pub(super) missed_at: Option<Duration>,
}

/// What a snapshot holds.
pub(crate) type OfferRows = BTreeMap<OfferId, Offer>;

#[derive(Debug, Default)]
pub(crate) struct Offers {
    pub(crate) rows: OfferRows,
    pub(super) by_take: BTreeMap<TakeId, OfferId>,
    /// Those that the entry being applied has claimed.
    pub(super) claimed: BTreeMap<OfferId, Claimed>,
}

#[derive(Debug)]
pub(super) struct Claimed {
    /// The latest to claim it, which alone is told of the attempt.
    pub(super) copy: SessionId,
    pub(super) confirms: bool,
}

impl Offers {
    pub(crate) fn restore(rows: OfferRows) -> Self {
        let by_take = rows.iter().map(|(&id, offer)| (offer.wait.take, id)).collect();
        Self { rows, by_take, claimed: BTreeMap::new() }
    }
}

impl State {
    /// Gives a ready job to a worker with a free slot. If that polls, the job goes to its take that has waited longest.
    #[inline]
    pub(crate) fn place_job(&mut self, slot: Slot, session: SessionId) {
        if self.divert_for_verdict(slot) {
            return;
        }
        match self.takes.any_waits().then(|| self.takes.pollers.first_wait_of(session)).flatten() {
            None => _ = self.start_attempt(slot, session),
            Some(wait) if self.versions().current >= ClusterVersion::SIXTH => self.offer(slot, session, wait),
            Some(wait) => self.start_before_claim(slot, session, wait),
        }
        self.queues.note_placed(self.jobs.rows()[slot].queue(), self.head.time);
    }

    #[cold]
    fn offer(&mut self, slot: Slot, session: SessionId, wait: SessionId) {
        let id = self.next_session();
        self.reserve_job(slot, session, id);
        let wait = self.stop_waiting(wait);
        assert!(self.takes.offers.by_take.insert(wait.take, id).is_none(), "a take has one offer at most");
        self.takes.offers.rows.insert(id, Offer { wait, session, job: self.jobs.rows()[slot].id(), missed_at: None });
    }

    /// Cluster version 5's rule: an offer is an attempt that has no claims, and a take that has not waited is a claim.
    #[cold]
    fn start_before_claim(&mut self, slot: Slot, session: SessionId, number: SessionId) {
        let dispatch = self.start_attempt(slot, session);
        let wait = self.stop_waiting(number);
        let is_claimed = wait.asked_in == self.applied();
        let lease_id = if is_claimed { number } else { self.next_session() };
        self.hold(wait, session, dispatch, lease_id, is_claimed.into());
    }

    /// Leaves its job ready. Its session must be reviewed next.
    fn remove_offer(&mut self, id: OfferId) -> (Offer, Slot) {
        let offer = self.takes.offers.rows.remove(&id).expect("the offer stands");
        self.takes.offers.by_take.remove(&offer.wait.take);
        self.takes.offers.claimed.remove(&id);
        let slot = self.jobs.rows().find(offer.job).expect("a job outlasts its offer");
        self.release_job(slot);
        (offer, slot)
    }

    pub(crate) fn end_offer(&mut self, id: OfferId) {
        let (Offer { wait, session, .. }, slot) = self.remove_offer(id);
        self.queues.give_slot_back(self.jobs.rows()[slot].queue(), self.head.time);
        self.review_session(&wait.poller, session);
    }

    /// Each has had a command in this entry, so all are started whatever the budget.
    pub(crate) fn start_claimed_offers(&mut self, budget: &mut Budget) {
        let mut early = BTreeMap::<_, u32>::new();
        for (id, Claimed { copy, confirms }) in mem::take(&mut self.takes.offers.claimed) {
            budget.spend(1);
            let queue =
                self.jobs.rows().get(self.takes.offers.rows[&id].job).expect("a job outlasts its offer").queue();
            let early_by = self.queues.wait_to_start(queue, self.time());
            // It has been quicker than the claim before it. The offer stands, so it is claimed again.
            if !early_by.is_zero() && early_by <= SOON {
                let ahead = early.entry(queue).or_default();
                self.queues.put_offers_off(queue, early_by, *ahead, self.head.time);
                *ahead += 1;
                continue;
            }
            let (Offer { wait, session, .. }, slot) = self.remove_offer(id);
            let poller = wait.poller.clone();
            // The queue may have been paused since the offer, or its limits lowered.
            if early_by.is_zero() && self.queues.room_to_run(queue) > 0 {
                let dispatch = self.start_attempt(slot, session);
                self.hold(wait, session, dispatch, copy, (!confirms).into());
            } else {
                self.queues.space_offers_by_starts(queue, self.head.time);
            }
            self.review_session(&poller, session);
        }
    }
}

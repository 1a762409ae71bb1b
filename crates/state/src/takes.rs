//! Workers that have no stream, and ask for each job with a *take*, as they do over HTTP.
//!
//! Placement sees such a worker as any other: a session, with one free slot for each take that is waiting (`pollers`).
//! Each attempt has a lease of its own, because a worker that was restarted under its name has forgotten its jobs.
//!
//! ```text
//! take --> waiting --a job--> offered (`offers`) --claim--> running --> ended, and remembered (`endings`)
//! ```
//!
//! A take's caller may have gone by the time that there is a job, or before the take itself is applied. So a job starts
//! only at a *claim*, which a handler logs once the gateway has seen, after the offer, that the caller is still there.
//! A balancer can hide that it has gone. So the claims of a take that *confirms* do not count, and its first call does.

mod calls;
mod endings;
mod late;
mod offers;
mod pollers;
mod reports;
mod timeouts;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gavel_types::{
    ClusterVersion, Code, Epoch, Index, KeyId, Kind, LogTime, Name, Refusal, Sequence, SessionId, Token,
};
use serde::{Deserialize, Serialize};

use endings::{EndingRows, Endings, Outcome};
pub(crate) use late::TakeTerms;
pub use offers::OfferId;
pub(crate) use offers::{OfferRows, Offers};
pub(crate) use pollers::Revived;
use pollers::{PollerKey, PollerRows, Pollers};
pub use reports::{AttemptReport, AttemptState, AttemptStatus};
pub(crate) use timeouts::Overdue;

use crate::{Dispatch, Effect, Ending, State, Verdict, budget::Budget, collections::Slot, jobs::Event};

/// A digest of a take's queue, its worker and its `request`, which all its copies share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TakeId([u8; 16]);

impl TakeId {
    pub fn new(queue: &str, worker: &str, request: &str) -> Self {
        let encoded = postcard::to_stdvec(&(queue, worker, request)).expect("text always encodes");
        Self(*blake3::hash(&encoded).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// A worker's request for one job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Take {
    pub id: TakeId,
    pub worker: Name,
    pub queue: Name,
    /// The newest that the worker has seen.
    pub epoch: Epoch,
    /// The cluster's, if absent.
    pub lease: Option<Duration>,
    pub wait: Duration,
    /// The worker begins only once a heartbeat has been accepted. The log has this in the kind of its claim.
    #[serde(skip)]
    pub confirms: bool,
}

/// Where one copy of a take stands.
#[derive(Clone, Debug, PartialEq)]
pub enum TakeProgress {
    /// An [`Effect::WaitEnded`] will follow.
    Waiting,
    /// It has no job, and no longer waits for one.
    Empty,
    /// It has this offer, or else has or had an attempt. This copy's caller may be told only after a claim.
    Unclaimed(Option<OfferId>),
    /// With the length of its lease.
    Given(Box<Dispatch>, Duration),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Wait {
    take: TakeId,
    poller: PollerKey,
    lease: Duration,
    /// The entry of its latest copy.
    asked_in: Index,
    until: LogTime,
}

/// What is known of an attempt both while it runs and after it has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Taken {
    take: TakeId,
    poller: PollerKey,
    /// Those of the job's key and of the key that its handler is given, which differ for a retry.
    keys: [KeyId; 2],
    attempt: u32,
    token: Token,
}

/// Set in an attempt's `claims` once its worker has made a call about it, which no withdrawal undoes. From cluster
/// version 7 on. It is no field of its own, since snapshots of older formats have the same rows.
const HEARD: u32 = 1 << 31;

/// An attempt that a take has.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Held {
    taken: Taken,
    session: SessionId,
    dispatch: Sequence,
    /// The name under which the leader watches its lease, until that lapses. Each renewal draws another, so an expiry
    /// that was proposed before a renewal was applied changes nothing.
    lease_id: Option<SessionId>,
    lease: Duration,
    /// As for a worker's session.
    missed_at: Option<Duration>,
    /// How many copies of the take may have been told of it, and may act on that. With none, it has provably not run.
    claims: u32,
}

/// What a snapshot holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TakeRows {
    waits: BTreeMap<SessionId, Wait>,
    doubted_through: SessionId,
    held: Vec<Held>,
    pollers: PollerRows,
    endings: EndingRows,
}

#[derive(Debug, Default)]
pub(crate) struct Takes {
    /// By the numbers of their latest copies. Those are drawn from the sessions' counter, as leases' names are.
    waits: BTreeMap<SessionId, Wait>,
    waits_by_take: BTreeMap<TakeId, SessionId>,
    waits_by_deadline: BTreeSet<(LogTime, SessionId)>,
    /// The waits up to this one may have lost their replicas, and are being ended. Any whose caller is there asks again.
    doubted_through: SessionId,
    pub(crate) offers: Offers,
    held: BTreeMap<Token, Held>,
    held_by_take: BTreeMap<TakeId, Token>,
    held_by_lease: BTreeMap<SessionId, Token>,
    pub(crate) overdue: Overdue,
    pub(crate) revived: Revived,
    pollers: Pollers,
    endings: Endings,
}

impl Takes {
    pub(crate) fn note_indexes(&self, indexes: &mut crate::audit::Indexes) {
        indexes.note("waits", (&self.waits_by_take, &self.waits_by_deadline));
        indexes.note("takes", (&self.offers.by_take, &self.held_by_take, &self.held_by_lease));
        indexes.note("pollers", &self.pollers);
    }

    pub(crate) fn rows(&self) -> TakeRows {
        TakeRows {
            waits: self.waits.clone(),
            doubted_through: self.doubted_through,
            held: self.held.values().cloned().collect(),
            pollers: self.pollers.rows(),
            endings: self.endings.rows(),
        }
    }

    pub(crate) fn restore(TakeRows { waits, doubted_through, held, pollers, endings }: TakeRows) -> Self {
        let (pollers, endings) = (Pollers::restore(pollers), Endings::restore(endings));
        let mut takes = Self { doubted_through, pollers, endings, ..Self::default() };
        waits.into_iter().for_each(|(number, wait)| takes.add_wait(number, wait));
        held.into_iter().for_each(|held| takes.add_held(held));
        takes
    }

    /// A restore from a backup ends every session and attempt.
    pub(crate) fn keep_only_endings(&mut self) {
        *self = Self { endings: std::mem::take(&mut self.endings), ..Self::default() };
    }

    #[inline]
    pub(crate) fn any_waits(&self) -> bool {
        !self.waits.is_empty()
    }

    #[inline]
    pub(crate) fn holds(&self, token: Token) -> bool {
        !self.held.is_empty() && self.held.contains_key(&token)
    }

    pub(crate) fn next_deadline(&self) -> Option<LogTime> {
        self.waits_by_deadline.first().map(|&(until, _)| until)
    }

    pub(crate) fn first_doubted_wait(&self) -> Option<SessionId> {
        self.waits.keys().next().copied().filter(|&number| number <= self.doubted_through)
    }

    fn add_wait(&mut self, number: SessionId, wait: Wait) {
        self.waits_by_take.insert(wait.take, number);
        self.waits_by_deadline.insert((wait.until, number));
        self.pollers.waits_mut(&wait.poller).insert(number);
        self.waits.insert(number, wait);
    }

    fn remove_wait(&mut self, number: SessionId) -> Wait {
        let wait = self.waits.remove(&number).expect("the indexes list only waits that stand");
        self.waits_by_take.remove(&wait.take);
        self.waits_by_deadline.remove(&(wait.until, number));
        self.pollers.waits_mut(&wait.poller).remove(&number);
        wait
    }

    fn add_held(&mut self, held: Held) {
        let Taken { take, token, .. } = held.taken;
        assert!(self.held_by_take.insert(take, token).is_none(), "a take has one attempt at most");
        self.held_by_lease.extend(held.lease_id.map(|id| (id, token)));
        self.held.insert(token, held);
    }

    fn remove_held(&mut self, token: Token) -> Held {
        self.set_lease(token, None);
        let held = self.held.remove(&token).expect("the attempt is held");
        self.held_by_take.remove(&held.taken.take);
        held
    }

    fn set_lease(&mut self, token: Token, lease_id: Option<SessionId>) -> &mut Held {
        let held = self.held.get_mut(&token).expect("the attempt is held");
        if let Some(earlier) = std::mem::replace(&mut held.lease_id, lease_id) {
            self.held_by_lease.remove(&earlier);
        }
        self.held_by_lease.extend(lease_id.map(|id| (id, token)));
        held.missed_at = None;
        held
    }

    fn leased(&self, lease_id: SessionId) -> Option<&Held> {
        self.held.get(self.held_by_lease.get(&lease_id)?)
    }

    pub(crate) fn lease_ids(&self) -> impl Iterator<Item = SessionId> {
        self.held_by_lease.keys().chain(self.offers.rows.keys()).copied()
    }

    pub(crate) fn lease_count(&self) -> usize {
        self.held_by_lease.len() + self.offers.rows.len()
    }

    /// An offer has the `usual` lease, however long a one its take asked for.
    pub(crate) fn lease(&self, lease_id: SessionId, usual: Duration) -> Option<Duration> {
        let of_attempt = self.leased(lease_id).map(|held| if held.claims == 0 { usual } else { held.lease });
        of_attempt.or_else(|| self.offers.rows.contains_key(&lease_id).then_some(usual))
    }

    pub(crate) fn leaseholder(&self, lease_id: SessionId) -> Option<&Name> {
        let of_offer = || self.offers.rows.get(&lease_id).map(|offer| &offer.wait.poller.worker);
        self.leased(lease_id).map(|held| &held.taken.poller.worker).or_else(of_offer)
    }

    pub(crate) fn missed_at(&self, lease_id: SessionId) -> Option<Duration> {
        self.leased(lease_id).map_or_else(|| self.offers.rows.get(&lease_id)?.missed_at, |held| held.missed_at)
    }

    pub(crate) fn miss(&mut self, lease_id: SessionId, due: Duration) {
        if let Some(held) = self.held_by_lease.get(&lease_id).and_then(|token| self.held.get_mut(token)) {
            held.missed_at.get_or_insert(due);
        } else if let Some(offer) = self.offers.rows.get_mut(&lease_id) {
            offer.missed_at.get_or_insert(due);
        }
    }

    /// One for each queue that the worker polls.
    pub(crate) fn sessions_of(&self, worker: &Name) -> impl Iterator<Item = SessionId> {
        let revived = self.revived.range((worker.clone(), SessionId(0))..=(worker.clone(), SessionId(u64::MAX)));
        self.pollers.sessions_of(worker).chain(revived.map(|&(_, session)| session))
    }
}

impl State {
    pub(crate) fn take(&mut self, take: Take) -> Verdict {
        if self.versions().current < ClusterVersion::SIXTH {
            // That version has no other way to claim.
            return self.claim(take, None);
        }
        let copy = self.next_session();
        let outcome = self.check_take(&take).and_then(|()| self.wait_unless_served(take, copy));
        outcome.map_or_else(Verdict::Refused, |()| Verdict::Taking(copy))
    }

    /// One whose offer has ended is a mere take.
    pub(crate) fn claim(&mut self, take: Take, offer: Option<OfferId>) -> Verdict {
        let copy = self.next_session();
        self.claim_or_wait(take, offer, copy).map_or_else(Verdict::Refused, |()| Verdict::Taking(copy))
    }

    fn check_take(&self, take: &Take) -> Result<(), Refusal> {
        if take.epoch > self.epoch() {
            let detail = format!(
                "this worker has seen epoch {}, and these replicas are in epoch {}; check the address, since a restore \
                 may have replaced them",
                take.epoch,
                self.epoch()
            );
            return Err(Refusal::new(Code::Recovering, detail));
        }
        self.takes.endings.check_unused(take.id)?;
        self.takes.held_by_take.get(&take.id).map_or(Ok(()), |&token| self.check_unpinned(token))
    }

    fn claim_or_wait(&mut self, take: Take, offer: Option<OfferId>, copy: SessionId) -> Result<(), Refusal> {
        self.check_take(&take)?;
        if let Some(&token) = self.takes.held_by_take.get(&take.id) {
            if self.is_tabled(token) {
                self.take_repeat(token, take.confirms)?;
            } else if self.rules().workers_end_attempts() {
                self.restart_timeout(token, take.confirms)?;
            }
            let held = self.takes.set_lease(token, Some(copy));
            held.claims = held.claims.saturating_add((!take.confirms).into());
            let session = held.session;
            self.revive_if_retired(take.worker.clone(), session);
            self.hear_poller(session);
            if self.end_if_overdue(token) {
                self.takes.endings.check_unused(take.id)?;
            }
        } else if let Some(id) = offer.filter(|id| self.takes.offers.by_take.get(&take.id) == Some(id)) {
            // In a retired session, the attempt would be judged by the company of those that were lost before it began.
            if self.takes.pollers.is_retired(self.takes.offers.rows[&id].session) {
                self.end_offer(id);
            } else {
                self.takes.offers.claimed.insert(id, offers::Claimed { copy, confirms: take.confirms });
                self.hear_poller(self.takes.offers.rows[&id].session);
            }
        }
        self.wait_unless_served(take, copy)
    }

    fn wait_unless_served(&mut self, take: Take, copy: SessionId) -> Result<(), Refusal> {
        if self.takes.held_by_take.contains_key(&take.id) || self.takes.offers.by_take.contains_key(&take.id) {
            return Ok(());
        }
        let poller = PollerKey { worker: take.worker, queue: take.queue };
        let mut until = self.time() + take.wait;
        if let Some(&earlier) = self.takes.waits_by_take.get(&take.id) {
            // The copy that would wait longer asks again.
            until = until.min(self.takes.remove_wait(earlier).until);
        } else if !self.has_room_for_take(&poller) {
            return Err(Refusal::overloaded("too many takes are waiting for jobs or running them"));
        }
        let session = self.open_poller(&poller)?;
        until = self.start_to_wait_for(&poller.queue, session).map_or(until, |start| start.max(until));
        let lease = take.lease.unwrap_or(self.head.settings.worker_lease);
        let wait = Wait { take: take.id, poller: poller.clone(), lease, asked_in: self.applied(), until };
        self.takes.add_wait(copy, wait);
        self.review_poller(&poller);
        Ok(())
    }

    /// `copy` is from a [`Verdict::Taking`] of the latest entry.
    pub fn take_progress(&self, take: TakeId, copy: Option<SessionId>) -> TakeProgress {
        if let Some(&offer) = self.takes.offers.by_take.get(&take) {
            return TakeProgress::Unclaimed(Some(offer));
        }
        match self.takes.held_by_take.get(&take).map(|token| &self.takes.held[token]) {
            Some(held) if copy.is_some() && held.lease_id == copy => {
                // Its number is its session's affair, and changes if it stands again in another.
                let dispatch = Dispatch { number: Sequence(0), ..self.dispatch(held.session, held.dispatch) };
                TakeProgress::Given(Box::new(dispatch), held.lease)
            }
            Some(_) => TakeProgress::Unclaimed(None),
            None if self.takes.waits_by_take.contains_key(&take) => TakeProgress::Waiting,
            // Its attempt ended later in the same entry. Another copy will be told how.
            None if self.takes.endings.check_unused(take).is_err() => TakeProgress::Unclaimed(None),
            None => TakeProgress::Empty,
        }
    }

    /// A copy's caller has gone. `unsent` is the attempt that the copy had claimed, if any, and was never told of.
    pub(crate) fn withdraw(&mut self, take: TakeId, unsent: Option<Token>) {
        if let Some(&number) = self.takes.waits_by_take.get(&take) {
            self.stop_waiting(number);
        } else if let Some(&offer) = self.takes.offers.by_take.get(&take) {
            if !self.takes.offers.claimed.contains_key(&offer) {
                self.end_offer(offer);
            }
        } else if let Some(&token) = self.takes.held_by_take.get(&take) {
            let held = self.takes.held.get_mut(&token).expect("the indexes list only attempts that are held");
            // Cluster version 5 takes back only a sole claim.
            let is_undone = held.claims == 1 || self.head.versions.current >= ClusterVersion::SIXTH;
            if unsent == Some(token) && is_undone && held.claims & HEARD == 0 {
                held.claims = held.claims.saturating_sub(1);
            }
            if held.claims == 0 {
                self.return_untold(token);
            }
        }
    }

    fn stop_waiting(&mut self, number: SessionId) -> Wait {
        let wait = self.takes.remove_wait(number);
        self.review_poller(&wait.poller);
        self.out.effects.push(Effect::WaitEnded(wait.take));
        wait
    }

    /// Follows a sign that some replica has failed, and may have left waits behind. Each would hold a job up for a lease.
    pub(crate) fn doubt_waits(&mut self) {
        if let Some((&newest, _)) = self.takes.waits.last_key_value() {
            self.takes.doubted_through = newest;
        }
    }

    pub(crate) fn end_doubted_waits(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some(number) = self.takes.first_doubted_wait()
        {
            budget.spend(1);
            self.stop_waiting(number);
        }
    }

    pub(crate) fn end_overdue_waits(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some(&(_, number)) = self.takes.waits_by_deadline.first().filter(|(until, _)| *until <= self.time())
        {
            budget.spend(1);
            self.stop_waiting(number);
        }
    }

    /// Follows the start of an attempt for the take that had this wait.
    fn hold(&mut self, wait: Wait, session: SessionId, dispatch: Sequence, lease_id: SessionId, claims: u32) {
        let Wait { take, poller, lease, .. } = wait;
        let Dispatch { job, first_job, attempt, token, .. } = self.dispatch(session, dispatch);
        let keys = [&job, first_job.as_deref().unwrap_or(&job)].map(|key| KeyId::new(Kind::Job, key));
        let taken = Taken { take, poller, keys, attempt, token };
        let lease_id = Some(lease_id);
        self.takes.add_held(Held { taken, session, dispatch, lease_id, lease, missed_at: None, claims });
    }

    fn job_held_under(&self, token: Token) -> Slot {
        let Held { session, dispatch, .. } = self.takes.held[&token];
        self.workers.job_of(session, dispatch).expect("a poller's session outlasts its attempts")
    }

    fn return_untold(&mut self, token: Token) {
        self.takes.set_lease(token, None);
        let why = "the worker that had asked for a job was no longer there";
        self.end_attempt(self.job_held_under(token), Ending::NotStarted(why.into()));
    }

    /// Does nothing unless this is the name of an offer, or of a take's lease.
    pub(crate) fn expire_take(&mut self, lease_id: SessionId) {
        if self.takes.offers.rows.contains_key(&lease_id) {
            self.doubt_waits();
            return self.end_offer(lease_id);
        }
        let Some(&token) = self.takes.held_by_lease.get(&lease_id) else { return };
        let Held { taken, session, claims, .. } = self.takes.set_lease(token, None).clone();
        if self.is_tabled(token) {
            let company = if claims == 0 { 1 } else { self.retire_worker(&taken.poller, session) };
            return self.tell_attempt(self.job_held_under(token), Event::LeaseEnded(Ending::lost_among(company)));
        }
        if claims == 0 {
            // A worker that fails to confirm is no sign of a failed replica, and may do that at every job.
            if !self.rules().takes_may_confirm() {
                self.doubt_waits();
            }
            return self.return_untold(token);
        }
        let company = self.retire_worker(&taken.poller, session);
        if self.rules().workers_end_attempts() {
            return self.give_up_silent_take(token, company);
        }
        self.end_attempt(self.job_held_under(token), Ending::lost_among(company));
    }

    /// Ends an attempt that a take [holds](Takes::holds), and remembers how.
    #[cold]
    pub(crate) fn end_taken_attempt(
        &mut self,
        token: Token,
        job: KeyId,
        slot: Slot,
        ending: Ending,
        may_still_run: bool,
    ) {
        let is_in_touch = self.is_told_to_stop(token) || self.takes.has_lease(token);
        let Held { taken, session, claims, lease, .. } = self.takes.remove_held(token);
        if may_still_run && claims > 0 && is_in_touch && self.rules().workers_end_attempts() {
            self.linger_as_take(slot, lease);
        }
        self.takes.overdue.remove(&taken.poller.worker, token);
        let has_not_run = claims == 0 && matches!(ending, Ending::NotStarted(_) | Ending::TimedOut);
        if has_not_run && self.versions().current >= ClusterVersion::SIXTH {
            self.take_attempt_back(slot);
        } else {
            self.close_attempt(slot, ending.clone(), false);
        }
        self.review_session(&taken.poller, session);
        // If nobody knows of it, its take may still have another attempt.
        if claims > 0 {
            let outcome = Outcome::of(&ending, self.open(job).is_some());
            self.takes.endings.add(taken, outcome, self.head.outages.served(self.head.time));
        }
    }
}

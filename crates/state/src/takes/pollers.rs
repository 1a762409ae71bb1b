//! A *poller* is one name that takes jobs from one queue. It has a worker's session, so that placement weighs its
//! health and its load as it does any other's, and the queue counts as served.
//!
//! The session has no lease. When that of one of its attempts lapses, the worker is taken to have died, and any that
//! polls under its name to have been started since. So the session is *retired*: it keeps its other attempts until they
//! end, and the name's takes go to a new one. A worker that dies at every job is thus always a newcomer, as on a stream.
//! A call about one of those attempts *revives* the session, whose jobs then count among the worker's again.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gavel_types::{ClusterVersion, Code, Name, Refusal, SessionId};
use serde::{Deserialize, Serialize};

use crate::{Dismissal, State, budget::Budget, jobs::Process, limits};

/// How long a poller that has left keeps its health, and counts as serving its queue. It may poll only now and then.
const KEPT_AFTER_LEAVING: Duration = Duration::from_secs(60);
/// How long one that has jobs may make no call before it counts as having left. Their leases, which may last for hours,
/// would keep a retry waiting for a dead worker, and the cluster's would send it to a broken one between two heartbeats.
const SILENCE_WHILE_BUSY: Duration = Duration::from_secs(15);
/// How many pollers are searched for one that can make way for a newcomer.
const POLLERS_SEARCHED: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct PollerKey {
    pub(super) worker: Name,
    pub(super) queue: Name,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Poller {
    session: SessionId,
    /// The numbers of its takes that wait.
    #[serde(skip)]
    waits: BTreeSet<SessionId>,
    /// Set while no take of its waits: by the time served, when it counts as having left or, once it does, is forgotten.
    idle_until: Option<Duration>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct PollerRows {
    current: BTreeMap<PollerKey, Poller>,
    /// For each retired session, how many jobs its worker had when it was lost.
    retired: BTreeMap<SessionId, u32>,
}

/// By their workers' names. There are none before cluster version 6.
pub(crate) type Revived = BTreeSet<(Name, SessionId)>;

#[derive(Debug, Default)]
pub(super) struct Pollers {
    rows: PollerRows,
    by_session: BTreeMap<SessionId, PollerKey>,
    idle: BTreeSet<(Duration, SessionId)>,
}

impl Pollers {
    pub(super) fn rows(&self) -> PollerRows {
        self.rows.clone()
    }

    pub(super) fn restore(PollerRows { current, retired }: PollerRows) -> Self {
        let mut pollers = Self::default();
        pollers.rows.retired = retired;
        current.into_iter().for_each(|(key, poller)| pollers.add(key, poller));
        pollers
    }

    fn add(&mut self, key: PollerKey, poller: Poller) {
        self.by_session.insert(poller.session, key.clone());
        self.idle.extend(poller.idle_until.map(|until| (until, poller.session)));
        self.rows.current.insert(key, poller);
    }

    fn remove(&mut self, session: SessionId) -> (PollerKey, Poller) {
        let key = self.by_session.remove(&session).expect("the session is a poller's");
        let poller = self.rows.current.remove(&key).expect("the indexes list only current pollers");
        if let Some(until) = poller.idle_until {
            self.idle.remove(&(until, session));
        }
        (key, poller)
    }

    fn set_idle_until(&mut self, key: &PollerKey, until: Option<Duration>) {
        let poller = self.rows.current.get_mut(key).expect("the poller is current");
        if let Some(earlier) = std::mem::replace(&mut poller.idle_until, until) {
            self.idle.remove(&(earlier, poller.session));
        }
        self.idle.extend(until.map(|until| (until, poller.session)));
    }

    pub(super) fn waits_mut(&mut self, key: &PollerKey) -> &mut BTreeSet<SessionId> {
        &mut self.rows.current.get_mut(key).expect("a poller outlasts its waits").waits
    }

    /// `None` for a worker that has a stream.
    pub(super) fn first_wait_of(&self, session: SessionId) -> Option<SessionId> {
        let waits = &self.rows.current[self.by_session.get(&session)?].waits;
        Some(*waits.first().expect("a poller has a free slot only for a take that waits"))
    }

    pub(super) fn is_retired(&self, session: SessionId) -> bool {
        self.rows.retired.contains_key(&session)
    }

    pub(super) fn sessions_of(&self, worker: &Name) -> impl Iterator<Item = SessionId> {
        let from = self.rows.current.range(PollerKey { worker: worker.clone(), queue: Name::default() }..);
        from.take_while(move |(key, _)| key.worker == *worker).map(|(_, poller)| poller.session)
    }
}

impl State {
    pub(super) fn has_room_for_take(&self, key: &PollerKey) -> bool {
        let takes = &self.takes;
        let count = |poller: &Poller| poller.waits.len() + self.workers.entry(poller.session).used_slots();
        takes.waits.len() + takes.offers.rows.len() + takes.held.len() < limits::OPEN_TAKES
            || (self.versions().current >= ClusterVersion::SIXTH
                && takes.pollers.rows.current.get(key).map_or(0, count) < limits::ASSURED_TAKES)
    }

    /// Makes the poller, unless it exists. It must be reviewed next.
    pub(super) fn open_poller(&mut self, key: &PollerKey) -> Result<SessionId, Refusal> {
        let pollers = &self.takes.pollers;
        if let Some(poller) = pollers.rows.current.get(key) {
            return Ok(poller.session);
        }
        self.check_polling_worker(&key.queue)?;
        if pollers.sessions_of(&key.worker).count() >= limits::POLLED_QUEUES {
            let detail = format!("a worker may poll {} queues at most; use more names", limits::POLLED_QUEUES);
            return Err(Refusal::new(Code::Overloaded, detail));
        }
        if pollers.rows.current.len() + pollers.rows.retired.len() >= limits::POLLERS {
            let full = || Refusal::overloaded("too many workers are polling");
            let mut idle = pollers.idle.iter().take(POLLERS_SEARCHED).chain(pollers.idle.last());
            let &(_, idlest) = idle.find(|&&(_, it)| self.workers.entry(it).used_slots() == 0).ok_or_else(full)?;
            self.forget_poller(idlest);
        }
        Ok(self.add_poller(key.clone(), BTreeSet::new()))
    }

    fn add_poller(&mut self, key: PollerKey, waits: BTreeSet<SessionId>) -> SessionId {
        let session = self.open_polling_worker(key.worker.clone(), key.queue.clone());
        self.takes.pollers.add(key, Poller { session, waits, idle_until: None });
        session
    }

    fn forget_poller(&mut self, session: SessionId) {
        self.takes.pollers.remove(session);
        self.end_worker(session, Dismissal::Expired(session));
    }

    /// Follows a change to the poller's waits or attempts.
    pub(super) fn review_poller(&mut self, key: &PollerKey) {
        let Poller { session, ref waits, .. } = self.takes.pollers.rows.current[key];
        let is_busy = self.workers.entry(session).used_slots() > 0;
        // In cluster version 5, one that is busy never leaves.
        let may_leave = waits.is_empty() && (!is_busy || self.versions().current >= ClusterVersion::SIXTH);
        self.workers.set_free_slots(session, waits.len());
        // Between two takes a sound worker must still count, or a retry would go back to a broken one.
        let silence = self.head.settings.worker_lease.max(if is_busy { SILENCE_WHILE_BUSY } else { Duration::ZERO });
        let leaves_at = self.head.outages.served(self.head.time) + silence;
        self.takes.pollers.set_idle_until(key, may_leave.then_some(leaves_at));
    }

    /// Follows a call about one of the session's jobs.
    pub(crate) fn hear_poller(&mut self, session: SessionId) {
        if self.versions().current >= ClusterVersion::SIXTH
            && let Some(key) = self.takes.pollers.by_session.get(&session).cloned()
        {
            self.review_poller(&key);
        }
    }

    /// Follows a raise of the cluster version, before which busy pollers' silence was not timed.
    pub(crate) fn time_busy_pollers(&mut self) {
        let untimed = self.takes.pollers.rows.current.values().filter(|poller| poller.idle_until.is_none());
        Vec::from_iter(untimed.map(|poller| poller.session)).into_iter().for_each(|it| self.hear_poller(it));
    }

    /// Follows the end of one of the session's offers or attempts, or its retirement.
    pub(super) fn review_session(&mut self, key: &PollerKey, session: SessionId) {
        let entry = self.workers.entry(session);
        if !self.takes.pollers.is_retired(session) {
            // Only a call of its own brings back one that has left.
            if entry.left_after().is_none() {
                self.review_poller(key);
            }
        } else if entry.used_slots() == 0 {
            self.takes.pollers.rows.retired.remove(&session);
            self.takes.revived.remove(&(key.worker.clone(), session));
            self.end_worker(session, Dismissal::Expired(session));
        }
    }

    /// How many jobs the session's worker had when it was lost, unless it has been heard from since.
    fn company_at_loss(&self, key: &PollerKey, session: SessionId) -> Option<u32> {
        let company = self.takes.pollers.rows.retired.get(&session).copied();
        company.filter(|_| !self.takes.revived.contains(&(key.worker.clone(), session)))
    }

    /// Likewise, or else how many it has now, on all queues.
    pub(super) fn company_if_lost(&self, key: &PollerKey, session: SessionId) -> u32 {
        let attempts = |session| self.workers.entry(session).attempts() as u32;
        self.company_at_loss(key, session).unwrap_or_else(|| {
            let strays = self.table.strays(&Process::Poller(key.worker.clone()));
            strays + self.takes.sessions_of(&key.worker).map(attempts).sum::<u32>()
        })
    }

    /// A lease of this session has lapsed. Returns how many jobs its worker had, on all queues, when the first did.
    pub(super) fn retire_worker(&mut self, key: &PollerKey, session: SessionId) -> u32 {
        if let Some(company) = self.company_at_loss(key, session) {
            return company;
        }
        self.head.annals.tally.workers_lost += 1;
        let sessions = Vec::from_iter(self.takes.sessions_of(&key.worker));
        let company = self.company_if_lost(key, session);
        sessions.iter().for_each(|&session| self.note_worker_left(session));
        for session in sessions {
            if self.takes.revived.remove(&(key.worker.clone(), session)) {
                self.takes.pollers.rows.retired.insert(session, company);
            } else {
                self.retire_session(session, company);
            }
        }
        company
    }

    /// Follows a call about one of the session's attempts.
    pub(super) fn revive_if_retired(&mut self, worker: Name, session: SessionId) {
        if self.takes.pollers.is_retired(session) && self.versions().current >= ClusterVersion::SIXTH {
            self.takes.revived.insert((worker, session));
        }
    }

    fn retire_session(&mut self, session: SessionId, company: u32) {
        // Waits need a new session. With no room for one they end, and their callers are refused when they ask again.
        let key = self.takes.pollers.by_session[&session].clone();
        if self.check_polling_worker(&key.queue).is_err() {
            for number in self.takes.pollers.waits_mut(&key).clone() {
                self.stop_waiting(number);
            }
        }
        let (key, Poller { waits, .. }) = self.takes.pollers.remove(session);
        self.takes.pollers.rows.retired.insert(session, company);
        self.review_session(&key, session);
        if !waits.is_empty() {
            self.add_poller(key.clone(), waits);
            self.review_poller(&key);
        }
    }

    pub(crate) fn review_idle_pollers(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some(&(until, session)) = self.takes.pollers.idle.first()
            && until <= self.head.outages.served(self.head.time)
        {
            budget.spend(1);
            let entry = self.workers.entry(session);
            if entry.left_after().is_some() && entry.used_slots() == 0 {
                self.forget_poller(session);
            } else {
                self.note_worker_left(session);
                let key = self.takes.pollers.by_session[&session].clone();
                self.takes.pollers.set_idle_until(&key, Some(until + KEPT_AFTER_LEAVING));
            }
        }
    }
}

//! Placing the jobs of a queue that has limits, from cluster version 6 on.
//!
//! Its starts are scarce, and belong to no pool. So the job is chosen first, and then a worker from any pool. Otherwise
//! the first pool to be asked would spend every start on the jobs that suit it.

use gavel_types::{ClusterVersion, LogTime, SessionId};
use smallvec::SmallVec;

use super::Round;
use crate::{
    State,
    collections::Slot,
    jobs::Job,
    pools::PoolId,
    queues::{Class, QueueId},
    workers::WorkerEntry,
};

/// The workers that a queue's suspects wait for, one at most from each pool.
type Drained<'a> = SmallVec<[&'a WorkerEntry; 4]>;

impl State {
    #[cold]
    pub(super) fn find_match_in_any_pool(
        &self,
        queue: QueueId,
        classes: &[Class],
        round: &mut Round,
    ) -> Option<(Slot, &WorkerEntry)> {
        let mut drained = Drained::new();
        for slot in self.queues.offers(self.jobs.lanes(), queue, &[Class::Suspect]) {
            if let Some(worker) = self.find_worker_in_any_pool(&self.jobs.rows()[slot], round, &mut drained) {
                return Some((slot, worker));
            }
        }
        // A drain ends while its queue is held back for long, so the suspect keeps the last start.
        if classes == [Class::Suspect] || !(drained.is_empty() || self.queues.can_spare_a_start(queue)) {
            return None;
        }

        for slot in self.queues.offers(self.jobs.lanes(), queue, classes) {
            let job = &self.jobs.rows()[slot];
            if let Some(worker) = self.find_worker_in_any_pool(job, round, &mut drained) {
                return Some((slot, worker));
            }
            if self.keeps_start_for_a_take(job, &mut round.workers_seen) {
                break;
            }
        }
        None
    }

    /// As many as [`least_doubt`](Self::least_doubt) looks at, so the worker that a job waits for is in one of them.
    pub(super) fn other_pools_with_room(&self, queue: QueueId, own: PoolId) -> impl Iterator<Item = PoolId> {
        let pools = self.workers.pools().those_with_room(self.queues.pools(queue));
        pools.filter(move |&pool| pool != own).take(super::WORKERS_COMPARED)
    }

    fn find_worker_in_any_pool<'a>(
        &'a self,
        job: &Job,
        round: &mut Round,
        drained: &mut Drained<'a>,
    ) -> Option<&'a WorkerEntry> {
        let (own, class) = (round.pool, Class::of(job));
        let mut best = None;
        for pool in [own].into_iter().chain(self.other_pools_with_room(job.queue(), own)) {
            // Another pool that has work of its own gives up a slot only to a job that has no choice.
            if pool != own && self.workers.pools().has_other_plans(pool) && (class == Class::Fresh || best.is_some()) {
                continue;
            }
            let known = drained.iter().find(|worker| worker.pool() == pool).map(|worker| worker.session());
            let mut search = Round { is_for_an_offer: self.is_too_early_to_start(job), ..Round::of(pool) };
            if class != Class::Suspect {
                search.drained = if pool == own { round.drained } else { known };
            }
            if class == Class::Fresh {
                search.spared.clone_from(&round.spared);
            }

            best = best.into_iter().chain(self.find_worker(job, &mut search)).min_by_key(|worker| worker.turn());
            round.add_costs(&search);
            if class == Class::Suspect && known.is_none() {
                drained.extend(search.drained.map(|session| self.workers.entry(session)));
            }
        }
        if best.is_none() {
            let here = drained.iter().find(|worker| worker.pool() == own);
            round.drained = round.drained.or(here.map(|worker| worker.session()));
        }
        best
    }

    /// Its queue's rate may allow an offer all the same.
    pub(crate) fn is_too_early_to_start(&self, job: &Job) -> bool {
        !self.queues.wait_to_start(job.queue(), self.time()).is_zero()
    }

    /// Whether this is a last attempt, and the worker that it waits for is idle between two takes. That has a slot only
    /// for a moment, so the queue's last start must wait for it. That ends with the worker's lease.
    pub(crate) fn keeps_start_for_a_take(&self, job: &Job, workers_seen: &mut usize) -> bool {
        if Class::of(job) != Class::LastRetry || self.queues.can_spare_a_start(job.queue()) {
            return false;
        }
        let awaited = self.least_doubt(job, workers_seen).map(|(_, session)| self.workers.entry(session));
        awaited.is_some_and(|worker| worker.polls() && worker.used_slots() + worker.free_slots() == 0)
    }

    /// No start is kept where the next comes soon. Instead a take waits for that, if it could have a last attempt.
    pub(crate) fn start_to_wait_for(&self, queue: &str, session: SessionId) -> Option<LogTime> {
        let queue = self.queues.find(queue).filter(|_| self.versions().current >= ClusterVersion::SIXTH)?;
        let start = self.queues.imminent_start(queue, self.time())?;
        let is_fit = |job| self.is_fit(job, self.workers.entry(session), || Some(self.least_doubt(job, &mut 0)?.0));
        let last_attempts = self.queues.offers(self.jobs.lanes(), queue, &[Class::LastRetry]);
        last_attempts.iter().any(|&slot| is_fit(&self.jobs.rows()[slot])).then_some(start)
    }

    /// Keeps a drain going in the short time between two starts of a queue that has a rate.
    #[cold]
    pub(super) fn drain_for_next_starts(&self, round: &mut Round) {
        for queue in round.restrained.clone() {
            if round.drained.is_none() && self.queues.imminent_start(queue, self.time()).is_some() {
                let with_room = self.find_match(queue, &[Class::Suspect], round);
                round.drained = with_room.map(|(_, worker)| worker.session()).or(round.drained);
            }
        }
    }
}

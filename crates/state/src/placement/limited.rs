//! Placing the jobs of a queue that has limits, from cluster version 6 on.
//!
//! Its starts are scarce, and belong to no pool. So the job is chosen first, and then a worker from any pool. Otherwise
//! the first pool to be asked would spend every start on the jobs that suit it.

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
            if Class::of(job) == Class::LastRetry && self.awaits_a_take(job, &mut round.workers_seen) {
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
            let mut search = Round::of(pool);
            if class != Class::Suspect {
                search.drained = if pool == own { round.drained } else { known };
            }
            if class == Class::Fresh {
                search.spared.clone_from(&round.spared);
            }

            let found = self.find_worker(job, &mut search).filter(|worker| !self.is_too_early(job, worker));
            best = best.into_iter().chain(found).min_by_key(|worker| worker.turn());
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

    /// Whether the queue's rate allows only an offer now, and the worker takes none.
    pub(crate) fn is_too_early(&self, job: &Job, worker: &WorkerEntry) -> bool {
        !worker.polls() && !self.queues.wait_to_start(job.queue(), self.time()).is_zero()
    }

    /// Whether the worker that the job waits for is idle, and between two takes. It has a slot only for a moment, so
    /// the start must wait for it. That ends with the worker's lease.
    pub(crate) fn awaits_a_take(&self, job: &Job, workers_seen: &mut usize) -> bool {
        let awaited = self.least_doubt(job, workers_seen).map(|(_, session)| self.workers.entry(session));
        awaited.is_some_and(|worker| worker.polls() && worker.used_slots() + worker.free_slots() == 0)
    }

    /// Keeps a drain going in the short time between two starts of a queue that has a rate.
    #[cold]
    pub(super) fn drain_for_next_starts(&self, round: &mut Round) {
        for queue in round.restrained.clone() {
            if round.drained.is_none() && self.queues.starts_soon(queue, self.time()) {
                let with_room = self.find_match(queue, &[Class::Suspect], round);
                round.drained = with_room.map(|(_, worker)| worker.session()).or(round.drained);
            }
        }
    }
}

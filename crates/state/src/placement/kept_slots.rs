//! Keeps slots for a queue whose turn it would be, but for its limits or a page that is late. Otherwise another queue's
//! slow jobs would take every slot in those moments.

use super::Round;
use crate::{
    State,
    queues::{Class, PARTS_OF_A_SLOT, QueueId},
    workers::WorkerEntry,
};

impl State {
    /// Whether a queue that is running so many jobs must leave the pool's free slots alone. If not, the round is told
    /// which of them to spare.
    #[cold]
    pub(super) fn must_yield(&self, running: usize, round: &mut Round) -> bool {
        match round.yielding {
            Some((fewer, true)) if fewer <= running => return true,
            Some((same, false)) if same == running => return false,
            _ => round.spared.clear(),
        }
        // One that runs nothing yields to none.
        if running == 0 {
            return false;
        }
        let mut kept = 0;
        for nth in 0..round.restrained.len() {
            round.workers_seen += 1;
            let queue = round.restrained[nth];
            if !self.queues.may_be_kept_waiting(queue) {
                continue;
            }
            let turns = running.saturating_sub(self.queues.running(queue));
            if turns > 0 {
                let wanted = self.queues.wanted_slots(self.jobs.lanes(), queue).min(turns * PARTS_OF_A_SLOT);
                kept += self.less_slots_elsewhere(wanted, queue, round);
                self.spare_awaited_slot(queue, round);
            }
        }
        let must_yield = kept.div_ceil(PARTS_OF_A_SLOT) >= self.workers.pools().free_slots(round.pool);
        round.yielding = Some((running, must_yield));
        must_yield
    }

    /// Cluster version 5's rule: every pool keeps its last slot, and only for a queue that runs nothing.
    #[cold]
    pub(super) fn must_keep_last_slot(&self, round: &mut Round) -> bool {
        if !round.keeps_a_slot && self.workers.pools().free_slots(round.pool) == 1 {
            let queues = self.workers.pools().queue_ids(round.pool);
            round.keeps_a_slot = queues.iter().any(|&queue| self.queues.is_about_to_start(self.jobs.lanes(), queue));
        }
        round.keeps_a_slot
    }

    fn less_slots_elsewhere(&self, mut wanted: usize, queue: QueueId, round: &mut Round) -> usize {
        let pools = self.workers.pools();
        let mut others = pools.those_with_room(self.queues.pools(queue)).filter(|&pool| pool != round.pool);
        // A broken worker is always free.
        let is_sound = |worker: &WorkerEntry| !worker.health().is_failing(self.queues.name(queue));
        while wanted > 0
            && let Some(pool) = others.next()
        {
            round.workers_seen += 1;
            if self.workers.with_room(pool, 1).all(is_sound) {
                wanted = wanted.saturating_sub(pools.free_slots(pool) * PARTS_OF_A_SLOT);
            }
        }
        wanted
    }

    /// A last attempt waits without limit for a fit worker, whose slots may come free only while its queue is held back.
    fn spare_awaited_slot(&self, queue: QueueId, round: &mut Round) {
        if !self.queues.is_held_back(queue) || self.queues.limits(queue).paused {
            return;
        }
        for slot in self.queues.offers(self.jobs.lanes(), queue, &[Class::LastRetry, Class::Suspect]) {
            let (job, own) = (&self.jobs.rows()[slot], round.pool);
            let mut worker_in = |pool| {
                let mut search = Round::of(pool);
                let found = self.find_worker(job, &mut search).map(WorkerEntry::session).or(search.drained);
                round.add_costs(&search);
                found
            };
            if let Some(worker) = worker_in(own) {
                if self.other_pools_with_room(queue, own).all(|pool| worker_in(pool).is_none()) {
                    round.spared.push(worker);
                }
                return;
            }
        }
    }
}

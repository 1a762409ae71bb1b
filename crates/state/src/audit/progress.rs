//! Why jobs wait. Any reason that is not named here is a bug.

use std::collections::BTreeSet;

use gavel_types::{ClusterVersion, SessionId};

use crate::{
    Effect, State,
    budget::Budget,
    collections::{Row, Slot},
    jobs::Job,
    queues::{Class, LaneKind, PARTS_OF_A_SLOT, QueueId},
    workers::WorkerEntry,
};

/// Why a job at the front of a queue that may start one is not given a worker's free slot.
enum Reason {
    /// The worker has just been unable to start a job.
    Resting,
    /// A claim has just had the start that the queue's rate allowed.
    Rate,
    /// The job doubts it more than some other.
    Unfit,
    /// The job is a suspect, or the worker has one, and there are too many others.
    Isolation,
}

impl State {
    /// For a copy of the state, since it first makes the checks that are pending or have timers.
    pub(super) fn audit_progress(&mut self) {
        loop {
            while self.workers.pools_mut().check_stalled_pool(crate::restoration::NEVER) {}
            let before = (self.head.counters.token, self.head.counters.session);
            self.assign_jobs(&mut Budget::new(usize::MAX));
            if before == (self.head.counters.token, self.head.counters.session) {
                break;
            }
        }
        self.audit_free_slots();
        self.audit_pages();
    }

    fn queues_with_jobs(&self) -> impl Iterator<Item = QueueId> {
        self.queues.rows().into_keys().filter_map(|name| self.queues.find(name))
    }

    fn front(&self, queue: QueueId) -> impl Iterator<Item = Slot> {
        let offers = |classes| self.queues.offers(self.jobs.lanes(), queue, classes);
        offers(&[Class::Suspect]).into_iter().chain(offers(&Class::ORDINARY))
    }

    fn free_workers(&self, queue: QueueId) -> impl Iterator<Item = &WorkerEntry> {
        self.queues.pools(queue).iter().flat_map(|&pool| self.workers.with_room(pool, usize::MAX))
    }

    fn reason(&self, job: &Job, worker: &WorkerEntry) -> Option<Reason> {
        if worker.health().is_resting(self.time()) {
            Some(Reason::Resting)
        } else if !worker.polls() && self.is_too_early_to_start(job) {
            Some(Reason::Rate)
        } else if !self.is_fit(job, worker, || self.least_doubt(job, &mut 0).map(|(least, _)| least)) {
            Some(Reason::Unfit)
        } else {
            (!self.company(worker, &mut 0).has_room_for(job, self.time())).then_some(Reason::Isolation)
        }
    }

    fn has_ready(&self, queue: QueueId, class: Class) -> bool {
        !self.queues.limits(queue).paused && !self.queues.lane(queue, LaneKind::Ready(class)).is_empty()
    }

    fn may_be_drained(&self, worker: &WorkerEntry) -> bool {
        self.workers.pools().queue_ids(worker.pool()).iter().any(|&queue| self.has_ready(queue, Class::Suspect))
    }

    /// A limited queue may keep its last start for a suspect that waits for room, or a last attempt that waits for a take.
    fn has_start_for_any_job(&self, queue: QueueId) -> bool {
        let awaits_a_take = |slot| self.keeps_start_for_a_take(&self.jobs.rows()[slot], &mut 0);
        let is_kept = !self.queues.can_spare_a_start(queue)
            && (self.has_ready(queue, Class::Suspect) || self.front(queue).any(awaits_a_take));
        !(self.queues.is_held_back(queue) || (self.queues.is_limited(queue) && is_kept))
    }

    /// A slot that a job has no [`Reason`] to avoid is on the one worker of its pool that is being drained for a
    /// suspect, or is among the few that are kept for a queue which waits for its limits or for a page.
    fn audit_free_slots(&self) {
        let mut idle = BTreeSet::<SessionId>::new();
        for queue in self.queues_with_jobs().filter(|&queue| self.has_start_for_any_job(queue)) {
            let fits = |worker: &&_| self.front(queue).any(|job| self.reason(&self.jobs.rows()[job], worker).is_none());
            idle.extend(self.free_workers(queue).filter(fits).map(WorkerEntry::session));
        }

        let mut idle = Vec::from_iter(idle.into_iter().map(|session| self.workers.entry(session)));
        idle.sort_by_key(|worker| std::cmp::Reverse(worker.free_slots()));
        let mut drained_pools = BTreeSet::new();
        idle.retain(|worker| !(self.may_be_drained(worker) && drained_pools.insert(worker.pool())));
        // Nobody counts on the slots of a pool that has a failing worker, so it may keep some beside the others'.
        let is_sound = |worker: &WorkerEntry| worker.health().failing_queues().is_empty();
        idle.retain(|worker| {
            self.workers.with_room(worker.pool(), 1).all(is_sound)
                || !self.workers.pools().has_other_plans(worker.pool())
        });
        let slots: usize = idle.iter().map(|worker| worker.free_slots()).sum();

        let kept_for = |queue| {
            let has_choosy_job = [Class::LastRetry, Class::Suspect].iter().any(|&class| self.has_ready(queue, class));
            self.queues.wanted_slots(self.jobs.lanes(), queue).div_ceil(PARTS_OF_A_SLOT)
                + usize::from(has_choosy_job && self.queues.is_held_back(queue))
        };
        let kept: usize = self.queues_with_jobs().map(kept_for).sum();
        assert!(slots <= kept, "a job must not wait beside a free slot: {slots} are idle, and {kept} may be kept");
    }

    /// A page at the front of a queue is asked for, unless jobs that could run have made memory short.
    fn audit_pages(&mut self) {
        let wanted = BTreeSet::from_iter(self.wanted_pages().map(|(number, _)| number));
        let held = self.jobs.rows().table().iter().filter(|(_, job)| job.is_held());
        let bytes = self.job_bytes() - held.map(|(_, job)| job.bytes()).sum::<usize>();
        if !wanted.is_empty() || self.is_sweeping() {
            return;
        }
        for queue in self.queues.with_pages() {
            let shelved = self.queues.shelved(queue).expect("it has pages");
            let pages = Class::ORDINARY.iter().filter_map(|&class| shelved.lane(LaneKind::Ready(class)).pages.first());
            let Some(largest) = pages.map(|&(_, number)| self.loaded_bytes(number)).max() else { continue };
            assert!(
                self.front(queue).next().is_some() || bytes + largest > self.settings().backlog_bytes / 2,
                "a page that queue {:?} waits for must be read",
                self.queues.name(queue)
            );
        }
    }

    /// Panics if the entry that had these effects has spent a limited queue's start on a job, although a retry that is
    /// ahead of that could have had it. Afterwards the limit would seem to be the reason.
    pub fn audit_starts(&self, effects: &[Effect]) {
        if self.versions().current < ClusterVersion::SIXTH {
            return;
        }
        for effect in effects {
            let &Effect::Dispatch(session, number) = effect else { continue };
            let started = &self.jobs.rows()[self.workers.job_of(session, number).expect("the dispatch stands")];
            let queue = started.queue();
            // A take's job was chosen when it was offered.
            if !self.queues.is_held_back(queue) || self.workers.entry(session).polls() {
                continue;
            }
            let front = self.front(queue).map(|slot| &self.jobs.rows()[slot]);
            let is_ahead = |job: &&Job| job.rank_when_ready() < started.rank_when_ready();
            let is_retry = |job: &&Job| matches!(Class::of(job), Class::Retry | Class::LastRetry);
            for job in front.filter(is_retry).filter(is_ahead).filter(|_| Class::of(started) != Class::Suspect) {
                let mut workers = self.free_workers(queue).filter(|worker| !self.may_be_drained(worker));
                assert!(
                    workers.all(|worker| self.reason(job, worker).is_some()),
                    "a limited queue must not pass over a job that has a free worker, as it has job {}",
                    job.serial()
                );
            }
        }
    }
}

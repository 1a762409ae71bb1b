//! Which worker gets which job.
//!
//! A job goes to the least busy worker that is *fit* for it. A worker that fails at once is always the least busy, so
//! fitness keeps its fault from being charged to the jobs:
//!
//! - A job has a [`Doubt`] about each worker, and waits for one that it doubts no more than any other of its queue.
//!   So if all workers fail, or there is only one, nothing waits.
//! - A more doubtful worker still gets an occasional *probe*, as in a circuit breaker, so that it can show that it has
//!   recovered, and so that no job waits without end behind a sound worker's long job.
//! - A suspect needs a worker that runs few other jobs. Under a backlog there is none, so one is drained for it.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use gavel_types::{LogTime, Name, SessionId};

use super::{
    Ending, State,
    budget::Budget,
    jobs::{Circumstances, Job},
    pools::PoolId,
    queues::Lane,
    table::Slot,
    workers::WorkerEntry,
};

/// The most jobs that go to one worker before the next worker is considered. They travel in one packet.
const MOST_IN_A_ROW: usize = 4;
/// How many of a pool's free workers are tried for one job: so many of the least busy, and as many of the busiest,
/// since a crowd of broken workers is idle.
const WORKERS_TRIED: usize = 16;
/// How many of a queue's workers are searched for a less doubtful one.
const WORKERS_COMPARED: usize = 32;
/// Looking at this many workers counts as a step.
const WORKERS_PER_STEP: usize = 16;
/// How long a retry waits for a less doubtful worker. It doubles with each attempt that the job has used, or
/// with each worker that it has lost.
const FIRST_PATIENCE: Duration = Duration::from_secs(5);
const LONGEST_PATIENCE: Duration = Duration::from_secs(600);
/// How long a worker's slots are kept empty, for a suspect that waits and again for one that runs. Any longer, and one
/// long job could idle the worker for hours.
const ISOLATION: Duration = Duration::from_secs(60);

/// A job's reasons to avoid a worker, the gravest first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Doubt {
    is_failing: bool,
    has_failed_this_job: bool,
    /// This is a retry's last attempt, and the worker's latest job failed. One that is slow to fail takes long to be
    /// failing, and meanwhile several such would use up each other's jobs.
    has_just_failed: bool,
    /// It has joined since the job first went wrong, and completed nothing: it may be the same worker, started again.
    is_unproven: bool,
}

/// One round of giving jobs to a pool's workers.
struct Round {
    pool: PoolId,
    /// It gets only suspects, so that its other jobs drain.
    drained: Option<SessionId>,
    /// The latest worker to get a job, and how many more it may have in a row.
    run: Option<(SessionId, usize)>,
    /// What the searches have cost since it was last charged to the budget.
    jobs_offered: usize,
    workers_seen: usize,
}

impl Round {
    fn charge(&mut self, budget: &mut Budget) {
        budget.spend(self.jobs_offered + self.workers_seen / WORKERS_PER_STEP);
        self.jobs_offered = 0;
        self.workers_seen = 0;
    }
}

impl WorkerEntry {
    /// The most jobs that it may run, given its suspects and this job. `None` if there is no suspect among them.
    fn company_limit(&self, job: &Job) -> Option<usize> {
        let own = self.suspects.first().map(|&(limit, _)| limit);
        own.into_iter().chain(job.company_limit()).min().map(|limit| limit as usize)
    }

    /// Whether the job could start here, were there none but suspects.
    fn has_room_among_suspects(&self, job: &Job) -> bool {
        self.company_limit(job).is_none_or(|limit| self.suspects.len() < limit)
    }

    fn has_room_for(&self, job: &Job, now: LogTime) -> bool {
        if self.company_limit(job).is_none_or(|limit| self.running.len() < limit) {
            true
        } else if job.company_limit().is_some() {
            self.has_room_among_suspects(job) && now.since(self.worker.last_start) >= ISOLATION
        } else {
            now.since(self.worker.last_suspect_start) >= ISOLATION
        }
    }
}

impl State {
    pub(super) fn assign_jobs(&mut self, budget: &mut Budget) {
        // Until then, a token could be one that the lost cluster issued.
        if self.is_regrowing() {
            return;
        }
        while self.queues.ready > 0 && budget.has_room() {
            if !self.workers.pools.has_pending() && !self.workers.pools.check_stalled_pool(self.time()) {
                break;
            }
            budget.spend(1);
            if let Some(pool) = self.workers.pools.next_to_fill(|queue| self.queues.turn(queue).is_some()) {
                self.fill_pool(pool, budget);
            }
        }
        if self.queues.ready == 0 {
            self.workers.pools.pending = Default::default();
        }
    }

    /// Starts jobs until the pool is full, it is fit for none of its queues' jobs, or the budget is spent.
    fn fill_pool(&mut self, pool: PoolId, budget: &mut Budget) {
        let Some(queues) = self.workers.pools.queues_if_room(pool) else { return };
        let mut round = Round { pool, drained: None, run: None, jobs_offered: 0, workers_seen: 0 };
        let is_done = self.serve_queues(&queues, &[Lane::Suspect], &mut round, budget)
            && self.serve_queues(&queues, &[Lane::Fresh, Lane::Retry, Lane::LastRetry], &mut round, budget);

        let has_room = !self.workers.pools.with_room(pool).is_empty();
        if has_room && queues.iter().any(|queue| self.queues.turn(queue).is_some()) {
            if is_done {
                self.workers.pools.note_stall(pool, self.time());
            } else {
                self.workers.pools.check_pool_later(pool);
            }
        }
        // Charged last, so that a pool with many queues still gets jobs and not only a look at its queues.
        round.charge(budget);
        budget.spend(queues.len());
    }

    /// Returns false if it has stopped for want of budget, which it does only after starting a job.
    fn serve_queues(&mut self, queues: &[Name], lanes: &[Lane], round: &mut Round, budget: &mut Budget) -> bool {
        let place = |state: &Self, queue| Some(Reverse((state.queues.turn(queue)?, queue)));
        let mut turns: BinaryHeap<_> = queues.iter().filter_map(|queue| place(self, queue)).collect();
        while !self.workers.pools.with_room(round.pool).is_empty()
            && let Some(Reverse((_, queue))) = turns.pop()
        {
            let Some((job, worker)) = self.find_match(queue, lanes, round) else { continue };
            self.note_run(worker, round);
            self.start_attempt(job, worker);
            turns.extend(place(self, queue));
            round.charge(budget);
            if !budget.has_room() {
                return false;
            }
        }
        true
    }

    /// No worker gets more than half as much again as it had when its run began.
    fn note_run(&self, worker: SessionId, round: &mut Round) {
        let entry = self.workers.entry(worker);
        let running = entry.running.len();
        let length = match round.run {
            Some((same, left)) if same == worker => left,
            _ => (running / 2).clamp(1, MOST_IN_A_ROW).min(entry.worker.slots as usize - running),
        };
        round.run = (length > 1).then_some((worker, length - 1));
    }

    fn find_match(&self, queue: &Name, lanes: &[Lane], round: &mut Round) -> Option<(Slot, SessionId)> {
        let mut offers = self.queues.offers(queue, lanes).into_iter();
        offers.find_map(|(.., slot)| Some((slot, self.find_worker(&self.jobs.rows[slot], round)?)))
    }

    fn find_worker(&self, job: &Job, round: &mut Round) -> Option<SessionId> {
        round.jobs_offered += 1;
        let free = self.workers.pools.with_room(round.pool);
        let busiest = free.iter().rev().take(free.len().saturating_sub(WORKERS_TRIED).min(WORKERS_TRIED));
        let ranked = free.iter().take(WORKERS_TRIED).chain(busiest).map(|rank| rank.session);

        let is_suspect = job.company_limit().is_some();
        let mut candidates = round.run.map(|(worker, _)| worker).into_iter().chain(ranked);
        let mut least_doubt = None;
        // The worker that the job waits for is tried last, or a crowd of others could hide it for ever.
        let mut awaited = None;
        let mut to_drain = None;
        while let Some(session) = candidates.next().or_else(|| awaited.take()) {
            round.workers_seen += 1;
            let entry = self.workers.entry(session);
            if entry.worker.health.is_resting(self.time()) || (round.drained == Some(session) && !is_suspect) {
                continue;
            }
            let doubt = self.doubt(job, session);
            let is_fit = doubt == Doubt::default()
                || self.may_probe(job, entry, doubt)
                || doubt
                    <= *least_doubt.get_or_insert_with(|| {
                        let least = self.least_doubt(job, &mut round.workers_seen);
                        awaited =
                            least.map(|(_, it)| it).filter(|&it| self.workers.entry(it).has_free_slot_in(round.pool));
                        least.map_or(doubt, |(least, _)| least)
                    });
            if is_fit && entry.has_room_for(job, self.time()) {
                return Some(session);
            }
            if is_fit && is_suspect && entry.has_room_among_suspects(job) {
                to_drain.get_or_insert(session);
            }
        }
        round.drained = round.drained.or(to_drain);
        None
    }

    fn doubt(&self, job: &Job, worker: SessionId) -> Doubt {
        let health = &self.workers.entry(worker).worker.health;
        let newest_known = job.setbacks().and_then(|setbacks| setbacks.newest_session);
        Doubt {
            is_failing: health.is_failing(&job.submission.spec.queue),
            has_failed_this_job: job.has_failed_on(worker),
            has_just_failed: newest_known.is_some()
                && job.has_one_attempt_left()
                && health.has_just_failed(&job.submission.spec.queue),
            is_unproven: newest_known.is_some_and(|newest| worker > newest) && !health.has_succeeded(),
        }
    }

    /// The worker of its queue that the job doubts least, however busy.
    fn least_doubt(&self, job: &Job, workers_seen: &mut usize) -> Option<(Doubt, SessionId)> {
        let mut least = None;
        for worker in self.workers.pools.soundest_workers(&job.submission.spec.queue, WORKERS_COMPARED) {
            *workers_seen += 1;
            let doubt = self.doubt(job, worker);
            least = least.into_iter().chain([(doubt, worker)]).min();
            if doubt == Doubt::default() {
                break;
            }
        }
        least
    }

    pub(super) fn circumstances(&self, job: &Job, worker: SessionId, ending: &Ending) -> Circumstances {
        let entry = self.workers.entry_if_kept(worker);
        let is_lost = matches!(ending, Ending::WorkerLost | Ending::WorkerLostAmong(_));
        let doubt = entry.filter(|_| is_lost).map(|_| self.doubt(job, worker)).filter(|doubt| doubt.is_unproven);
        Circumstances {
            worker,
            newest_session: entry.and_then(|entry| entry.worker.left_after).unwrap_or(self.head.counters.session),
            is_lost_newcomer: doubt
                .is_some_and(|doubt| self.least_doubt(job, &mut 0).is_some_and(|(it, _)| it < doubt)),
        }
    }

    /// Whether the job may go to this worker although there is a less doubtful one.
    fn may_probe(&self, job: &Job, entry: &WorkerEntry, doubt: Doubt) -> bool {
        let is_last = job.has_one_attempt_left();
        if let Some(setbacks) = job.setbacks().filter(|setbacks| setbacks.newest_session.is_some()) {
            let doublings = job.charged_attempts().max(setbacks.losses).saturating_sub(1);
            let doubled = FIRST_PATIENCE.saturating_mul(2u32.saturating_pow(doublings));
            let patience = if doubt.has_just_failed { LONGEST_PATIENCE } else { doubled.min(LONGEST_PATIENCE) };
            let must_wait = is_last && (doubt.is_failing || doubt.has_failed_this_job);
            if must_wait || self.time().since(setbacks.ready_at) < patience {
                return false;
            }
        }
        entry.worker.health.may_be_probed(&job.submission.spec.queue, is_last, self.time())
    }
}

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
//!
//! A queue that has limits is placed across pools (`limited`), and has slots kept for it meanwhile (`kept_slots`).

mod kept_slots;
mod limited;

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    mem,
    time::Duration,
};

use gavel_types::{ClusterVersion, SessionId};
use smallvec::SmallVec;

use super::{
    Ending, State,
    budget::Budget,
    collections::Slot,
    jobs::{Circumstances, Job},
    pools::PoolId,
    queues::{Class, QueueId, Turn},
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

/// A job's reasons to avoid a worker, the gravest first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Doubt {
    is_failing: bool,
    has_failed_this_job: bool,
    /// This is a retry's last attempt, and the worker's latest job failed. One that is slow to fail takes long to be
    /// failing, and meanwhile several such would use up each other's jobs.
    has_just_failed: bool,
    /// It has joined since the job first went wrong, and completed nothing: it may be the same worker, started again.
    is_unproven: bool,
}

/// A pool's queues that have ready jobs.
#[derive(Debug, Default)]
pub(super) struct Turns {
    /// In the order of their names.
    queues: Vec<QueueId>,
    /// Their positions in that list, by whose turn it is.
    line: BinaryHeap<Reverse<(Turn, usize)>>,
}

/// One round of giving jobs to a pool's workers.
struct Round {
    pool: PoolId,
    /// It gets only suspects, so that its other jobs drain.
    drained: Option<SessionId>,
    /// The pool's queues that have limits or pages, and the workers whose last slots are kept for those.
    restrained: SmallVec<[QueueId; 4]>,
    spared: SmallVec<[SessionId; 2]>,
    /// Whether a queue that is running so many jobs must yield. It takes a look at all those, and holds until a start.
    yielding: Option<(usize, bool)>,
    /// The search is for a job whose queue's rate allows an offer now, but no start.
    is_for_an_offer: bool,
    /// At cluster version 5: no queue that is running a job gets the pool's last free slot.
    keeps_a_slot: bool,
    /// The latest worker to get a job, and how many more it may have in a row.
    run: Option<(SessionId, usize)>,
    /// What the searches have cost since it was last charged to the budget.
    jobs_offered: usize,
    workers_seen: usize,
}

impl Round {
    fn of(pool: PoolId) -> Self {
        let (restrained, spared) = Default::default();
        Self {
            pool,
            drained: None,
            restrained,
            spared,
            yielding: None,
            is_for_an_offer: false,
            keeps_a_slot: false,
            run: None,
            jobs_offered: 0,
            workers_seen: 0,
        }
    }

    fn add_costs(&mut self, search: &Self) {
        self.jobs_offered += search.jobs_offered;
        self.workers_seen += search.workers_seen;
    }

    /// No worker gets more than half as much again as it had when its run began.
    fn note_run(&mut self, worker: &WorkerEntry) {
        let length = match self.run {
            Some((same, left)) if same == worker.session() => left,
            _ => (worker.used_slots() / 2).clamp(1, MOST_IN_A_ROW).min(worker.free_slots()),
        };
        self.run = (length > 1).then_some((worker.session(), length - 1));
    }

    fn charge(&mut self, budget: &mut Budget) {
        budget.spend(self.jobs_offered + self.workers_seen / WORKERS_PER_STEP);
        self.jobs_offered = 0;
        self.workers_seen = 0;
    }
}

impl State {
    pub(super) fn assign_jobs(&mut self, budget: &mut Budget) {
        // Until then, a token could be one that the lost cluster issued.
        if self.is_regrowing() {
            return;
        }
        while self.queues.any_has_ready_job() && budget.has_room() {
            let pools = self.workers.pools_mut();
            if !pools.has_pending() && !pools.check_stalled_pool(self.head.time) {
                break;
            }
            budget.spend(1);
            if let Some(pool) = pools.next_to_fill(&mut self.queues).filter(|&pool| pools.has_free_slot(pool)) {
                self.fill_pool(pool, budget);
            }
        }
        if !self.queues.any_has_ready_job() {
            self.workers.pools_mut().set_pending_checks(Default::default(), &mut self.queues);
        }
    }

    /// Starts jobs until the pool is full, it is fit for none of its queues' jobs, or the budget is spent.
    fn fill_pool(&mut self, pool: PoolId, budget: &mut Budget) {
        let mut turns = mem::take(&mut self.turns);
        let queues = self.workers.pools().queue_ids(pool);
        let queues_seen = queues.len();
        turns.queues.clear();
        turns.queues.extend(queues.iter().filter(|&&queue| self.queues.has_ready_job(queue)));

        let mut round = Round::of(pool);
        if self.versions().current >= ClusterVersion::SIXTH {
            round.restrained.extend(queues.iter().copied().filter(|&queue| self.queues.is_restrained(queue)));
        }
        let mut is_done = self.serve_queues(&mut turns, &[Class::Suspect], &mut round, budget);
        if !round.restrained.is_empty() {
            self.drain_for_next_starts(&mut round);
        }
        is_done = is_done && self.serve_queues(&mut turns, &Class::ORDINARY, &mut round, budget);
        if let Some(session) = round.drained {
            self.drain_other_queues(session);
        }

        let pools = self.workers.pools_mut();
        let awaits_a_start = round.drained.is_some() && !round.restrained.is_empty();
        if pools.has_free_slot(pool)
            && (awaits_a_start || turns.queues.iter().any(|&queue| self.queues.has_ready_job(queue)))
        {
            if is_done {
                pools.note_stall(pool, self.head.time);
            } else {
                pools.check_pool_later(pool);
            }
        }
        // Charged last, so that a pool with many queues still gets jobs and not only a look at its queues.
        round.charge(budget);
        budget.spend(queues_seen);
        self.turns = turns;
    }

    /// Returns false if it has stopped for want of budget, which it does only after starting a job.
    fn serve_queues(&mut self, turns: &mut Turns, classes: &[Class], round: &mut Round, budget: &mut Budget) -> bool {
        let Turns { queues, line } = turns;
        let place =
            |state: &Self, position: usize| Some(Reverse((state.queues.turn(queues[position], classes)?, position)));
        round.yielding = None;
        line.clear();
        line.extend((0..queues.len()).filter_map(|position| place(self, position)));
        while self.workers.pools().has_free_slot(round.pool)
            && let Some(mut first) = line.peek_mut()
        {
            let Reverse(((running, _), position)) = *first;
            let Some((job, worker)) = self.choose(queues[position], running, classes, round) else {
                PeekMut::pop(first);
                continue;
            };
            if worker.pool() == round.pool {
                round.note_run(worker);
            }
            self.place_job(job, worker.session());
            round.yielding = None;
            self.workers.prefetch_least_busy(round.pool);
            match place(self, position) {
                Some(later) => *first = later,
                None => _ = PeekMut::pop(first),
            }
            round.charge(budget);
            if !budget.has_room() {
                return false;
            }
        }
        true
    }

    /// For the queue whose turn it is, which is `running` so many jobs.
    #[inline]
    fn choose(
        &self,
        queue: QueueId,
        running: usize,
        classes: &[Class],
        round: &mut Round,
    ) -> Option<(Slot, &WorkerEntry)> {
        if self.versions().current < ClusterVersion::SIXTH {
            let must_yield = self.queues.any_waits_for_rate_or_page() && running > 0 && self.must_keep_last_slot(round);
            return if must_yield { None } else { self.find_match(queue, classes, round) };
        }
        if !round.restrained.is_empty() && self.must_yield(running, round) {
            None
        } else if self.queues.is_limited(queue) {
            self.find_match_in_any_pool(queue, classes, round)
        } else {
            self.find_match(queue, classes, round)
        }
    }

    fn find_match(&self, queue: QueueId, classes: &[Class], round: &mut Round) -> Option<(Slot, &WorkerEntry)> {
        let offers = self.queues.offers(self.jobs.lanes(), queue, classes);
        offers.iter().find_map(|&slot| Some((slot, self.find_worker(&self.jobs.rows()[slot], round)?)))
    }

    fn find_worker(&self, job: &Job, round: &mut Round) -> Option<&WorkerEntry> {
        round.jobs_offered += 1;
        let is_suspect = job.company_limit().is_some();
        let latest = round.run.map(|(worker, _)| self.workers.entry(worker));
        let mut candidates = latest.into_iter().chain(self.workers.with_room(round.pool, WORKERS_TRIED));
        let mut least_doubt = None;
        // The worker that the job waits for is tried last, or a crowd of others could hide it for ever.
        let mut awaited = None;
        let mut to_drain = None;
        while let Some(entry) = candidates.next().or_else(|| awaited.take()) {
            round.workers_seen += 1;
            let session = entry.session();
            let is_kept =
                round.drained == Some(session) || (round.spared.contains(&session) && entry.free_slots() == 1);
            if entry.health().is_resting(self.time()) || (is_kept && !is_suspect) {
                continue;
            }
            let least = || {
                *least_doubt.get_or_insert_with(|| {
                    let least = self.least_doubt(job, &mut round.workers_seen);
                    awaited = least.map(|(_, it)| self.workers.entry(it)).filter(|it| it.has_free_slot_in(round.pool));
                    least.map(|(least, _)| least)
                })
            };
            if !self.is_fit(job, entry, least) {
                continue;
            }
            let company = self.company(entry, &mut round.workers_seen);
            if company.has_room_for(job, self.time()) {
                if round.is_for_an_offer && !entry.polls() {
                    continue;
                }
                return Some(entry);
            }
            if is_suspect && company.has_room_among_suspects(job) {
                to_drain.get_or_insert(session);
            }
        }
        round.drained = round.drained.or(to_drain);
        None
    }

    /// `least` gives the job's [least doubt](Self::least_doubt), which takes a search.
    #[inline]
    pub(super) fn is_fit(&self, job: &Job, entry: &WorkerEntry, least: impl FnOnce() -> Option<Doubt>) -> bool {
        let doubt = self.doubt(job, entry);
        doubt == Doubt::default() || self.may_probe(job, entry, doubt) || least().is_none_or(|least| doubt <= least)
    }

    fn doubt(&self, job: &Job, entry: &WorkerEntry) -> Doubt {
        let (worker, health, queue) = (entry.session(), entry.health(), self.queues.name(job.queue()));
        let newest_known = job.setbacks().and_then(|setbacks| setbacks.newest_session);
        Doubt {
            is_failing: health.is_failing(queue),
            has_failed_this_job: job.has_failed_on(worker),
            has_just_failed: newest_known.is_some() && job.has_one_attempt_left() && health.has_just_failed(queue),
            is_unproven: newest_known.is_some_and(|newest| worker > newest) && !health.has_succeeded(),
        }
    }

    /// The worker of its queue that the job doubts least, however busy.
    pub(super) fn least_doubt(&self, job: &Job, workers_seen: &mut usize) -> Option<(Doubt, SessionId)> {
        let mut least = None;
        for worker in self.workers.pools().soundest_workers(self.queues.pools(job.queue()), WORKERS_COMPARED) {
            *workers_seen += 1;
            let doubt = self.doubt(job, self.workers.entry(worker));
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
        let doubt = entry.filter(|_| is_lost).map(|entry| self.doubt(job, entry)).filter(|doubt| doubt.is_unproven);
        Circumstances {
            version: self.versions().current,
            worker,
            newest_session: entry.and_then(WorkerEntry::left_after).unwrap_or(self.head.counters.session),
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
        entry.health().may_be_probed(self.queues.name(job.queue()), is_last, self.time())
    }
}

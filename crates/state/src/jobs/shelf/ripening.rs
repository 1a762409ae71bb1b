//! Moves a page of timers to its queue's ready lane, unread, once all its jobs are due.
//!
//! Millions of jobs can fall due faster than workers take them. Reading each to fire its timer would put most on the shelf
//! a second time, and through the log a third.

use std::collections::BTreeSet;

use gavel_types::{LogTime, PageNumber};
use serde::{Deserialize, Serialize};

use super::PageRow;
use crate::{
    State,
    budget::Budget,
    collections::Rank,
    jobs::{Job, Phase},
    queues::{Class, Clock, LaneKind},
};

/// Moving a page changes several trees.
const STEPS_PER_PAGE: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Ripening {
    Never,
    Awaited(Box<Ranks>),
    /// Its jobs are ready, whatever their rows say. Its lane cannot tell, since a restore changes that.
    Done,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Ranks {
    /// The rank of the page's last timer.
    last: Rank,
    /// That of the first of its jobs in the ready lane.
    first_when_ready: Rank,
}

/// By [`Clock`], the pages that can be moved, in the order in which they will be.
pub(super) type RipeningPages = [BTreeSet<(Rank, PageNumber)>; 2];

impl Ripening {
    /// `Never` if some job must be seen as it falls due: it has a concurrency key, or belongs in another ready lane.
    pub(super) fn of(jobs: &[Job], lane: LaneKind, last: Rank) -> Self {
        let is_plain = |job: &Job| Class::of(job) == Class::Fresh && job.concurrency_id().is_none();
        if !matches!(lane, LaneKind::Timers(_)) || !jobs.iter().all(is_plain) {
            return Self::Never;
        }
        let first_when_ready = jobs.iter().map(Job::rank_when_ready).min().expect("a page has a job");
        Self::Awaited(Box::new(Ranks { last, first_when_ready }))
    }
}

impl PageRow {
    pub(super) fn ripens_at(&self) -> Option<(Clock, Rank)> {
        let (LaneKind::Timers(clock), Ripening::Awaited(ranks)) = (self.lane, &self.ripening) else { return None };
        Some((clock, ranks.last))
    }

    /// A job as it is now, given its row as this page was written.
    pub(in crate::jobs) fn update(&self, mut job: Job) -> Job {
        if matches!(self.ripening, Ripening::Done) {
            job.phase = Phase::Ready;
        }
        job
    }
}

impl State {
    /// The log's time at which a timer of this rank is due, or was.
    fn due_time(&self, clock: Clock, rank: Rank) -> LogTime {
        match clock {
            Clock::Log => rank.due(),
            Clock::Wall => self.time() + rank.wall().since(self.wall()),
        }
    }

    pub(in crate::jobs) fn next_to_ripen(&self) -> Option<(LogTime, PageNumber)> {
        let first = |clock: Clock| {
            let &(last, number) = self.jobs.shelf.ripening[clock as usize].first()?;
            Some((self.due_time(clock, last), number))
        };
        first(Clock::Log).into_iter().chain(first(Clock::Wall)).min()
    }

    pub(crate) fn ripen_pages(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some((due, number)) = self.next_to_ripen()
            && due <= self.time()
        {
            budget.spend(STEPS_PER_PAGE);
            let mut page = self.remove_page(number).expect("the page is live");
            page.due_since = match page.lane {
                LaneKind::Timers(Clock::Wall) => page.first.wall(),
                _ => self.wall().saturating_sub(self.time().since(page.first.due())),
            };
            page.lane = LaneKind::Ready(Class::Fresh);
            let Ripening::Awaited(ranks) = page.ripening else { unreachable!("it is indexed as ripening") };
            page.first = ranks.first_when_ready;
            page.ripening = Ripening::Done;
            self.add_page(number, page);
        }
    }
}

//! What becomes of a backup's pages. A delayed job on one is held, or given its timer, when it comes back.
//!
//! It may also prove to be lost then, if it was due before the restored cluster started. The restore itself loses the
//! rest (`losses`), but release 0.2.0's left them all to be found here.

use gavel_types::PageNumber;

use crate::{
    State,
    collections::{Rank, Slot},
    jobs::{Due, line::Member},
    queues::{Clock, LaneKind},
    restoration::RestorePoint,
};

impl State {
    /// How many jobs the latest restore has lost. A page whose first job is lost counts in full until it has been read.
    pub fn jobs_lost_by_restore(&self) -> u64 {
        self.restoration().map_or(0, |restoration| restoration.lost_jobs + self.shelved_in(LaneKind::Lost) as u64)
    }

    /// How many delayed jobs wait for the reopening.
    pub fn jobs_held_by_restore(&self) -> usize {
        let shelved = if self.is_closed() { self.shelved_in(LaneKind::Restored) } else { 0 };
        self.restoration().map_or(0, |restoration| restoration.held_jobs() + shelved)
    }

    fn shelved_in(&self, kind: LaneKind) -> usize {
        self.queues.with_pages().filter_map(|queue| self.queues.shelved(queue)).map(|it| it.lane(kind).jobs).sum()
    }

    /// Moves each page to the lane that has it read when that is needed.
    pub(in crate::jobs) fn refile_pages(&mut self, point: &RestorePoint) {
        for number in self.live_pages().iter() {
            let mut page = self.remove_page(number).expect("the page is live");
            if matches!(page.lane, LaneKind::Timers(_)) {
                for Member { place, .. } in &mut page.lines {
                    *place = place.restored(point.due_times(place.due()).soonest);
                }
            }
            let soonest = match page.lane {
                LaneKind::Timers(Clock::Log) => Some(point.due_times(Due::Log(page.first.due())).soonest),
                LaneKind::Timers(Clock::Wall) => Some(point.due_times(Due::Wall(page.first.wall())).soonest),
                LaneKind::Restored => Some(page.first.wall()),
                LaneKind::Ready(_) | LaneKind::Blocked | LaneKind::Lost => None,
            };
            match soonest {
                Some(soonest) if point.keeps(soonest, point.rerun_jobs) => {
                    page.lane = LaneKind::Restored;
                    page.first = Rank::by_wall(soonest, 0);
                }
                None if point.rerun_jobs => {}
                _ => page.lane = LaneKind::Lost,
            }
            self.add_page(number, page);
        }
    }

    /// Does to jobs that are back from this page what the restores since would have done to them in memory.
    pub(super) fn catch_up_with_restores(&mut self, page: PageNumber, slots: Vec<Slot>) {
        let Some(restoration) = self.restoration() else { return };
        let (lost, kept): (Vec<_>, Vec<_>) =
            slots.into_iter().partition(|&slot| restoration.has_lost(page, &self.jobs.rows[slot]));
        // These come first, since a loss lets the next job of its key go.
        for slot in kept {
            if let Some(held) = self.restoration().and_then(|it| it.hold_on(page, &self.jobs.rows[slot])) {
                self.resume_hold(slot, held);
            }
        }
        for slot in lost {
            self.lose_by_restore(slot);
        }
    }
}

//! Which of a backup's waiting jobs a restore keeps, and when those are due.
//!
//! Jobs in memory are judged by the restore itself. Those on the shelf are judged as they are read, which may be after
//! further restores, so each restore leaves a [`RestorePoint`] for as long as a page is older.

use std::time::Duration;

use gavel_types::{LogTime, PageNumber, UnixMillis};
use serde::{Deserialize, Serialize};

use super::{Restoration, reopening::HeldJob};
use crate::{
    State,
    collections::Row,
    jobs::{Due, Job},
};

/// Wall clocks count whole milliseconds, and a job must never start early.
const ROUNDING: Duration = Duration::from_millis(2);

/// The fields that it shares with [`Restoration`] mean the same.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RestorePoint {
    backup_time: UnixMillis,
    backup_time_by_caller: Option<UnixMillis>,
    time: UnixMillis,
    resumed: LogTime,
    pub(super) lost_by: UnixMillis,
    pub(crate) rerun_jobs: bool,
    /// The pages before this one are from the backup.
    first_new_page: PageNumber,
}

impl RestorePoint {
    /// The soonest that the lost cluster can have started a job, and when the job is due now. They differ if the
    /// backup's two clocks did. The log's time would not count the backup's age.
    pub(crate) fn by_the_clocks(&self, due: Due) -> (UnixMillis, UnixMillis) {
        let clocks = [self.backup_time, self.backup_time_by_caller.unwrap_or(self.backup_time)];
        let [one, other] = clocks.map(|taken| taken.min(self.time));
        match due {
            Due::Log(until) => {
                let remaining = until.since(self.resumed);
                (one.min(other) + remaining + ROUNDING, one.max(other) + remaining + ROUNDING)
            }
            Due::Wall(at) => (at.min(one.min(other) + at.since(self.backup_time)), at),
        }
    }

    /// Whether a delayed job stays, or may have run and is lost for that.
    pub(crate) fn keeps(&self, soonest: UnixMillis, may_rerun: bool) -> bool {
        let Self { backup_time, time: now, .. } = *self;
        // If the backup's time is still to come, the lost cluster's clocks were fast, and say nothing of its age.
        let is_age_known = backup_time <= now;
        may_rerun || (is_age_known && soonest > now)
    }

    /// Whether the operator has allowed the job to run although it may have run already.
    pub(crate) fn may_rerun(&self, job: &Job) -> bool {
        self.rerun_jobs && job.can_spare_an_attempt()
    }
}

impl Restoration {
    fn points_since(&self, page: PageNumber) -> impl Iterator<Item = &RestorePoint> {
        self.points.iter().filter(move |point| page < point.first_new_page)
    }

    /// The terms on which a delayed job from this page is held, if the page is from a backup.
    pub(crate) fn hold_on(&self, page: PageNumber, job: &Job) -> Option<HeldJob> {
        let (soonest, due) = self.points_since(page).next()?.by_the_clocks(job.due()?);
        Some(HeldJob { id: job.id(), due, soonest, may_rerun: self.points.last()?.may_rerun(job) })
    }

    /// Whether some restore since this page was written has lost the job.
    pub(crate) fn has_lost(&self, page: PageNumber, job: &Job) -> bool {
        let soonest = self.hold_on(page, job).map(|held| held.soonest);
        self.points_since(page).any(|point| {
            let cannot_have_run = soonest.is_some_and(|soonest| point.keeps(soonest, false) && soonest > point.lost_by);
            !cannot_have_run && !point.may_rerun(job)
        })
    }
}

impl State {
    /// Records the restore that is under way, and forgets those that no page is left from.
    pub(crate) fn add_restore_point(&mut self, rerun_jobs: bool) -> RestorePoint {
        let pages = self.live_pages();
        let oldest_page = pages.iter().next().unwrap_or(pages.end());
        let restoration = self.restoration_mut();
        let Restoration { backup_time, backup_time_by_caller, time, resumed, lost_by, .. } = *restoration;
        let first_new_page = pages.end();
        let point =
            RestorePoint { backup_time, backup_time_by_caller, time, resumed, lost_by, rerun_jobs, first_new_page };
        restoration.points.retain(|earlier| oldest_page < earlier.first_new_page);
        restoration.points.push(point);
        point
    }
}

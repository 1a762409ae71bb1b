//! Which of a backup's waiting jobs a restore keeps, and when those are due.
//!
//! Jobs in memory are judged by the restore itself. Those on the shelf are judged as they are read, which may be after
//! further restores, so each restore leaves a [`RestorePoint`] for as long as a page is older.

use std::time::Duration;

use gavel_types::{LogTime, PageNumber, UnixMillis};
use serde::{Deserialize, Serialize};

use super::{Restoration, reopening::HeldJob};
use crate::{
    Saved, State,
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
    /// When the first replica started, by the cluster's time. Reopening checks that time, and sets this.
    pub(super) resumed_wall: Option<UnixMillis>,
    pub(crate) rerun_jobs: bool,
    /// The pages before this one are from the backup.
    first_new_page: PageNumber,
}

/// When a delayed job from a backup is due, by the wall clock. The log's time would not count the backup's age.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct DueTimes {
    /// By the earliest of the clocks. If the lost cluster lived until then, it may have started the job.
    pub(crate) soonest: UnixMillis,
    /// By the later of the backup's two clocks.
    latest: UnixMillis,
    /// What was left of its delay. A `run_at` has none.
    remaining: Option<Duration>,
}

impl DueTimes {
    /// A backup cannot have been taken after it was `restored`. If it seems so, its clocks were fast.
    pub(super) fn given(self, restored: UnixMillis) -> UnixMillis {
        self.remaining.map_or(self.latest, |remaining| self.latest.min(restored + remaining))
    }
}

impl RestorePoint {
    pub(crate) fn due_times(&self, due: Due) -> DueTimes {
        let by_caller = self.backup_time_by_caller.unwrap_or(self.backup_time);
        let earliest = self.backup_time.min(by_caller).min(self.time);
        match due {
            Due::Log(until) => {
                let remaining = until.since(self.resumed) + ROUNDING;
                let latest = self.backup_time.max(by_caller) + remaining;
                DueTimes { soonest: earliest + remaining, latest, remaining: Some(remaining) }
            }
            Due::Wall(at) => {
                DueTimes { soonest: at.min(earliest + at.since(self.backup_time)), latest: at, remaining: None }
            }
        }
    }

    /// When the restore took place, by the later of the restoring machine's clock and the replicas'.
    pub(super) fn restored(&self) -> UnixMillis {
        self.time.max(self.resumed_wall.unwrap_or_default())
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
        let point = self.points_since(page).next()?;
        let times = point.due_times(job.due()?);
        Some(HeldJob { id: job.id(), times, restored: point.restored(), may_rerun: self.points.last()?.may_rerun(job) })
    }

    /// Whether some restore since this page was written has lost the job.
    pub(crate) fn has_lost(&self, page: PageNumber, job: &Job) -> bool {
        let soonest = self.hold_on(page, job).map(|held| held.times.soonest);
        self.points_since(page).any(|point| {
            let cannot_have_run = soonest.is_some_and(|soonest| point.keeps(soonest, false) && soonest > point.lost_by);
            !cannot_have_run && !point.may_rerun(job)
        })
    }
}

impl State {
    /// What both clocks read when the restored cluster started, once its reopening has checked that.
    pub(crate) fn checked_origin(&self) -> Option<(LogTime, UnixMillis)> {
        let point = self.restoration()?.points.last()?;
        Some((point.resumed, point.resumed_wall?))
    }

    /// The clock by which the delays of a backup's jobs are dated: the checked one, carried forward by the log's time.
    /// Such a job may be read from the shelf long afterwards, and the cluster's time may be wrong by then.
    pub(crate) fn wall_since_reopening(&self) -> UnixMillis {
        self.checked_origin().map_or(self.wall(), |(time, wall)| wall + self.time().since(time))
    }

    /// Whether a job that was saved then is from the backup, and has been kept although it may have run since.
    pub(crate) fn is_rerun(&self, saved: Saved) -> bool {
        let point = self.restoration().and_then(|restoration| restoration.points.last());
        point.is_some_and(|point| point.rerun_jobs) && saved.epoch.0 <= self.lineage().0
    }

    /// Records the restore that is under way, and forgets those that no page is left from.
    pub(crate) fn add_restore_point(&mut self, rerun_jobs: bool) -> RestorePoint {
        let pages = self.live_pages();
        let oldest_page = pages.iter().next().unwrap_or(pages.end());
        let restoration = self.restoration_mut();
        let Restoration { backup_time, backup_time_by_caller, time, resumed, lost_by, .. } = *restoration;
        let first_new_page = pages.end();
        let point = RestorePoint {
            backup_time,
            backup_time_by_caller,
            time,
            resumed,
            lost_by,
            resumed_wall: None,
            rerun_jobs,
            first_new_page,
        };
        restoration.points.retain(|earlier| oldest_page < earlier.first_new_page);
        restoration.points.push(point);
        point
    }
}

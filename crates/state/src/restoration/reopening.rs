//! A restored cluster is *closed* until an operator reopens it.
//!
//! Nothing that survives a restore can tell a new key from one that the lost cluster took after its backup, or show that
//! a job was not cancelled since. So a closed cluster refuses keys that cannot show that they are new (see `keys`), and
//! holds back the delayed jobs that it has kept. Reopening is the operator's word that no earlier key will be sent again.

use std::time::Duration;

use gavel_types::{Code, KeyId, LogTime, PageNumber, Refusal, UnixMillis};
use serde::{Deserialize, Serialize};

use super::{Restoration, RestorePoint, points::DueTimes};
use crate::{
    Awaited, State, Verdict,
    budget::Budget,
    collections::{Row, Slot},
    jobs::{Due, Job},
};

/// The end of a held job's delay. Its real one is worked out once the cluster's time has been checked.
pub(crate) const NEVER: LogTime = LogTime(u64::MAX);

/// A delayed job from the backup.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct HeldJob {
    pub(super) id: KeyId,
    pub(crate) times: DueTimes,
    /// When its backup was restored, as far as was known when it was held.
    pub(super) restored: UnixMillis,
    /// The operator has allowed it to run although it may have run already.
    pub(super) may_rerun: bool,
}

impl HeldJob {
    fn due(&self) -> UnixMillis {
        self.times.given(self.restored)
    }
}

impl Restoration {
    /// Unknown keys that are dated before this are refused. There is none while the cluster is closed.
    pub fn cut_off(&self) -> Option<UnixMillis> {
        self.cut_off
    }

    /// How many delayed jobs in memory the restore has kept, and not yet released.
    pub fn held_jobs(&self) -> usize {
        self.held.size()
    }
}

impl State {
    pub fn is_closed(&self) -> bool {
        self.restoration().is_some_and(|restoration| restoration.cut_off.is_none())
    }

    /// Whether a lost cluster may have taken a request whose id was `made` then. Operators must be able to change jobs
    /// before they reopen, so until then it goes by the earliest cut-off that there can be.
    pub fn may_have_lost_request(&self, made: UnixMillis) -> bool {
        self.restoration().is_some_and(|restoration| {
            let earliest = self.resumed_wall(restoration) + self.settings().wait_before_reopening();
            (self.timed_from()..restoration.cut_off.unwrap_or(earliest)).contains(&made)
        })
    }

    /// Whether this is a delayed job that waits for the reopening.
    pub fn is_held(&self, id: KeyId) -> bool {
        self.jobs.rows().get(id).is_some_and(|job| job.due() == Some(Due::Log(NEVER)))
    }

    /// When a job is due, if it is held. Its phase does not say.
    pub(crate) fn due_after_reopening(&self, serial: u64) -> Option<UnixMillis> {
        self.restoration()?.held.get(&serial).map(HeldJob::due)
    }

    /// What a delayed job from a backup waits for, unless its phase says so again. It is in memory, or on a `page`.
    pub(crate) fn awaited_after_restore(&self, job: &Job, page: Option<PageNumber>) -> Option<Awaited> {
        let Some(page) = page else { return self.due_after_reopening(job.serial()).map(Awaited::Reopening) };
        let due = self.restoration()?.hold_on(page, job)?.due();
        Some(if self.is_closed() { Awaited::Reopening(due) } else { Awaited::Time(due) })
    }

    fn hold_until_reopening(&mut self, slot: Slot, held: HeldJob) {
        let serial = self.jobs.rows()[slot].serial();
        self.restoration_mut().held.insert_mut(serial, held);
        self.delay_until(slot, NEVER);
        self.enter_line_as_held(slot);
    }

    /// Does nothing unless the job is held.
    pub(crate) fn stop_holding(&mut self, slot: Slot) {
        let serial = self.jobs.rows()[slot].serial();
        if self.due_after_reopening(serial).is_some() {
            self.leave_line_as_held(slot);
            self.restoration_mut().held.remove_mut(&serial);
        }
    }

    /// Holds a delayed job, unless it may have run and must be lost for that. Returns whether it is held.
    pub(crate) fn hold_if_not_due(&mut self, slot: Slot, point: &RestorePoint, may_rerun: bool) -> bool {
        let job = &self.jobs.rows()[slot];
        let Some(due) = job.due() else { return false };
        let (serial, id) = (job.serial(), job.id());
        let earlier = self.restoration().expect("it is being restored").held.get(&serial);
        let fresh = HeldJob { id, times: point.due_times(due), restored: point.restored(), may_rerun };
        let held = earlier.map_or(fresh, |&earlier| HeldJob { may_rerun, ..earlier });
        let is_held = point.keeps(held.times.soonest, may_rerun);
        if is_held {
            self.hold_until_reopening(slot, held);
        } else {
            self.stop_holding(slot);
            self.make_due_at(slot, held.due());
        }
        is_held
    }

    /// Holds a job that has come back from the shelf or, if the cluster has been reopened, gives it its timer.
    pub(crate) fn resume_hold(&mut self, slot: Slot, held: HeldJob) {
        if self.is_closed() {
            self.hold_until_reopening(slot, held);
        } else {
            self.make_due_at(slot, held.due());
        }
    }

    /// `operators_time` is a second opinion, since too early a cut-off runs keys again, and a late one cannot be undone.
    pub(crate) fn reopen(&mut self, operators_time: Option<UnixMillis>) -> Verdict {
        let Some(restoration) = self.restoration().filter(|_| self.is_closed()) else { return Verdict::Done };
        let running_for = self.time().since(restoration.resumed);
        if let Err(refusal) = self.check_reopening(running_for, operators_time) {
            return Verdict::Refused(refusal);
        }

        let resumed_wall = self.resumed_wall(restoration);
        let by_restore = restoration.is_time_checked.then(|| restoration.time + running_for);
        let cut_off = Some(self.wall()).max(operators_time).max(by_restore);
        self.restoration_mut().cut_off = cut_off;
        for point in &mut self.restoration_mut().points {
            point.resumed_wall.get_or_insert(resumed_wall);
        }
        self.queues.set_checked_origin(self.jobs.lanes(), self.checked_origin());
        let started = &mut self.restoration_mut().started;
        *started = cut_off.map(|now| now.saturating_sub(running_for)).into_iter().chain(*started).min();
        Verdict::Done
    }

    fn check_reopening(&self, running_for: Duration, operators_time: Option<UnixMillis>) -> Result<(), Refusal> {
        let difference = operators_time.map_or(Duration::ZERO, |time| time.distance_to(self.wall()));
        if difference > Restoration::CLOCK_TOLERANCE {
            let detail = format!(
                "the cluster's time is {} s away from this machine's; set whichever clocks are wrong or, if the \
                 replicas' are right, give --trust-clock",
                difference.as_secs()
            );
            return Err(Refusal::new(Code::Invalid, detail));
        }

        // The median of the clocks needs every replica, and so does `skip_lost_tokens`.
        self.check_restored()?;
        let wait = self.settings().wait_before_reopening().saturating_sub(running_for);
        if !wait.is_zero() {
            let detail = format!(
                "the lost cluster may have taken keys from fast clocks whose time is still to come; try again in {} s",
                wait.as_secs() + 1
            );
            return Err(Refusal::new(Code::Recovering, detail));
        }
        Ok(())
    }

    pub(crate) fn has_jobs_to_release(&self) -> bool {
        self.restoration().is_some_and(|restoration| restoration.cut_off.is_some() && !restoration.held.is_empty())
    }

    pub(crate) fn release_held_jobs(&mut self, budget: &mut Budget) {
        while budget.has_room() && self.has_jobs_to_release() {
            budget.spend(2);
            let restoration = self.restoration().expect("it holds a job");
            let (_, &HeldJob { id, times, restored, may_rerun }) = restoration.held.first().expect("there is one");
            let may_have_run = times.soonest <= restoration.lost_by;
            let due = times.given(restoration.points.last().map_or(restored, |point| point.restored().max(restored)));

            let slot = self.jobs.rows().find(id).expect("a held job is open");
            let key = self.jobs.rows()[slot].awaited_key();
            self.stop_holding(slot);
            self.make_due_at(slot, due);
            if may_have_run && !may_rerun {
                self.lose_by_restore(slot);
            }
            key.into_iter().for_each(|key| self.advance_line(key));
        }
    }
}

//! Each tick of a schedule makes one job: never two, never early, and none only if it was missed.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gavel_core::{
    JobState, KeyId, Kind, MissedTicks, Name, Status, UnixMillis,
    state::{Directive, Schedule},
};

use super::{Referee, log::AppliedBatch};
use crate::clock::true_wall;

/// The operator cancels so many jobs at a time.
const MOST_CANCELLED: usize = 6;
/// A leap is a step of over 10 s, so the clock is wrong by more than this on one side of it.
const HALF_A_LEAP_MS: u64 = 5000;

#[derive(Default)]
pub(super) struct ScheduleReferee {
    /// As of the last batch.
    schedules: BTreeMap<Name, Schedule>,
    /// The ticks that have had jobs, in the history that the cluster is in, with those jobs' keys.
    made: BTreeMap<(Name, UnixMillis), String>,
    /// Those that a lost cluster made after its backup, and whose time had truly come.
    made_by_lost_clusters: BTreeSet<(Name, UnixMillis)>,
    /// The latest tick of each revision of each schedule, if the cluster's time has been right ever since.
    latest: BTreeMap<(u64, u64), UnixMillis>,
    /// The true time at which the cluster's was last far out. An earlier tick may have been passed over by a leap.
    wrong_at: UnixMillis,
}

/// The simulator's expressions all begin `*/N`, for a number of seconds that divides a minute.
fn period(cron: &str) -> Duration {
    Duration::from_secs(cron[2..3].parse().expect("it has that form"))
}

impl Referee {
    pub(super) fn check_schedules(&mut self, AppliedBatch { position, batch, .. }: &AppliedBatch) {
        for directive in &batch.directives {
            if let Directive::Tick(tick) = directive
                && let Some(schedule) = self.schedules.schedules.get(&tick.schedule).cloned()
            {
                self.check_tick(&schedule, tick.instant, batch.wall);
            }
        }
        let true_time = true_wall(self.retention.appended_at(*position));
        if batch.wall.0.abs_diff(true_time.0) > HALF_A_LEAP_MS {
            self.schedules.wrong_at = true_time;
        }
        if batch.wall != true_time {
            self.schedules.latest.clear();
        }
        self.note_schedules();
    }

    fn note_schedules(&mut self) {
        let schedules = self.log.model.schedules_from(Name::default());
        self.schedules.schedules = schedules.map(|schedule| (schedule.name.clone(), schedule.clone())).collect();
    }

    fn check_tick(&mut self, schedule: &Schedule, instant: UnixMillis, now: UnixMillis) {
        let key = schedule.job_key(instant).to_string();
        let (id, tick) = (KeyId::new(Kind::Job, &key), (schedule.name.clone(), instant));
        if !self.log.has(id) || id.time() != Some(instant) || self.schedules.made.get(&tick) == Some(&key) {
            return;
        }
        assert_eq!(self.schedules.made.insert(tick.clone(), key.clone()), None, "a tick must make one job");
        assert!(instant <= now, "{key} must not be made early");
        let replaced = schedule.earlier.iter().find(|times| instant <= times.through);
        let period = period(replaced.map_or(&schedule.spec.cron, |times| &times.cron));
        assert!(u128::from(instant.0).is_multiple_of(period.as_millis()), "{key} must be at a tick");

        let status = self.log.finished.get(&id).map(|record| &record.status);
        if matches!(status, Some(Status::Job(job)) if matches!(job.state, JobState::Lost(_))) {
            assert!(self.log.model.restoration().is_some(), "only a restore must lose {key}");
            self.count("ticks lost by restores");
        } else {
            assert!(!self.log.model.is_closed(), "{key} must wait for the reopening");
            let has_run = self.schedules.made_by_lost_clusters.contains(&tick);
            assert!(!has_run, "the lost cluster made {key}, so it must be lost");
            self.count("ticks made");
        }

        if replaced.is_some() {
            return;
        }
        let earlier = self.schedules.latest.insert((schedule.number, schedule.revision), instant);
        let before = instant.saturating_sub(period);
        if earlier.is_some_and(|earlier| earlier < before) && schedule.done_through(before).is_none() {
            let may_skip = schedule.spec.missed != MissedTicks::All || before <= self.schedules.wrong_at;
            assert!(may_skip && before + schedule.spec.missed_after <= now, "the tick before {key} must have a job");
            self.count("ticks missed");
        }
    }

    pub(super) fn take_ticks_back(&mut self, now: Duration) {
        let lost = self.schedules.made.extract_if(.., |_, key| !self.log.has(KeyId::new(Kind::Job, key)));
        let timely = lost.map(|(tick, _)| tick).filter(|&(_, instant)| instant <= true_wall(now));
        self.schedules.made_by_lost_clusters.extend(timely);
        self.schedules.latest.clear();
        self.note_schedules();
    }

    /// One that has no job for the latest even second, although that is a tick of every schedule.
    pub(crate) fn silent_schedule(&self) -> Option<&Name> {
        let tick = UnixMillis(self.log.model.wall().0 / 2000 * 2000);
        let mut names = self.schedules.schedules.keys().filter(|_| !self.log.model.is_closed());
        names.find(|&name| self.schedules.latest.is_empty() || !self.schedules.made.contains_key(&(name.clone(), tick)))
    }

    pub(crate) fn open_tick_jobs(&self) -> Vec<String> {
        let open =
            self.schedules.made.values().filter(|key| !self.log.finished.contains_key(&KeyId::new(Kind::Job, key)));
        open.take(MOST_CANCELLED).cloned().collect()
    }
}

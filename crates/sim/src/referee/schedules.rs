//! Each tick of a schedule makes one job: never two, never early, and none only if it was missed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gavel_core::{
    JobState, KeyId, Kind, MissedTicks, Name, ScheduleSpec, Status, UnixMillis,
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
    /// The latest tick of each schedule, by its number, if the cluster's time has been right ever since. With it
    /// are the schedule's revision, and whether the tick was of an expression that had been replaced.
    latest: BTreeMap<u64, (UnixMillis, u64, bool)>,
    /// Likewise the specs that each has had, oldest first, with the time after which each held.
    specs: BTreeMap<u64, Vec<(UnixMillis, Arc<ScheduleSpec>)>>,
    /// The latest wrong time on any entry. Up to it, a stretch may have been done ahead of time, by another expression.
    furthest_wrong: UnixMillis,
    /// The true time at which the cluster's was last far out. An earlier tick may have been passed over by a leap.
    wrong_at: UnixMillis,
}

/// The simulator's expressions all begin `*/N`, for a number of seconds that divides a minute.
fn matches(cron: &str, instant: UnixMillis) -> bool {
    instant.0.is_multiple_of(1000 * cron[2..3].parse::<u64>().expect("it has that form"))
}

impl ScheduleReferee {
    /// Whether an instant is a tick of the expression that then held, if the referee knows which did.
    fn is_tick(&self, schedule: u64, instant: UnixMillis) -> Option<bool> {
        let (_, spec) = self.specs.get(&schedule)?.iter().rfind(|(since, _)| *since < instant)?;
        Some(matches(&spec.cron, instant))
    }

    /// Whether any spec that has held since a tick fell due allowed it to be missed.
    fn may_miss(&self, schedule: u64, tick: UnixMillis, now: UnixMillis) -> bool {
        let specs = &self.specs[&schedule];
        let ends = specs.iter().skip(1).map(|(since, _)| *since).chain([now]);
        specs.iter().zip(ends).any(|((_, spec), end)| {
            (spec.missed != MissedTicks::All || tick <= self.wrong_at) && tick + spec.missed_after <= end
        })
    }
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
            self.schedules.furthest_wrong = self.schedules.furthest_wrong.max(batch.wall);
        }
        // An edit in a closed cluster drops the ticks that are due, since it may repeat one that was lost.
        if batch.wall != true_time || self.log.model.is_closed() {
            self.schedules.latest.clear();
            self.schedules.specs.clear();
        }
        self.note_schedules();
        for Schedule { number, spec, updated, .. } in self.schedules.schedules.values() {
            let specs = self.schedules.specs.entry(*number).or_default();
            if specs.last().is_none_or(|(_, last)| last != spec) {
                // An edit that was made under a fast clock holds by its date at the latest.
                specs.push((true_time.max(updated.at), spec.clone()));
            }
        }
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
        let is_tick = matches(replaced.map_or(&schedule.spec.cron, |times| &times.cron), instant);
        assert!(is_tick && self.schedules.is_tick(schedule.number, instant) != Some(false), "{key} must be at a tick");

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
            self.count("ticks made after an edit");
        }
        let latest = self.schedules.latest.insert(schedule.number, (instant, schedule.revision, replaced.is_some()));
        let Some((earlier, revision, was_replaced)) = latest else { return };
        let is_unedited = revision == schedule.revision && !was_replaced && replaced.is_none();
        let referee = &self.schedules;
        let is_tick = |&it: &UnixMillis| {
            referee.is_tick(schedule.number, it).unwrap_or(is_unedited && matches(&schedule.spec.cron, it))
        };
        let between = (earlier.0 / 1000 + 1..instant.0 / 1000).map(|second| UnixMillis(1000 * second));
        let Some(before) = between.rev().take(60).find(is_tick) else { return };
        let is_done = referee.made.contains_key(&(schedule.name.clone(), before))
            || (before <= referee.furthest_wrong && schedule.done_through(before).is_some());
        if !is_done {
            assert!(referee.may_miss(schedule.number, before, now), "the tick before {key} must have a job");
            self.count("ticks missed");
        }
    }

    pub(super) fn take_ticks_back(&mut self, now: Duration) {
        let lost = self.schedules.made.extract_if(.., |_, key| !self.log.has(KeyId::new(Kind::Job, key)));
        let timely = lost.map(|(tick, _)| tick).filter(|&(_, instant)| instant <= true_wall(now));
        self.schedules.made_by_lost_clusters.extend(timely);
        self.schedules.latest.clear();
        self.schedules.specs.clear();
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

//! Each tick of a schedule makes one job: never two, never early, and none only if it was missed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gavel_core::{
    JobState, KeyId, Kind, MissedTicks, Name, ScheduleSpec, Status, UnixMillis,
    state::{Directive, Schedule, TickKind},
};

use super::{Referee, log::AppliedBatch};
use crate::clock::true_wall;

/// The operator cancels so many jobs at a time.
const MOST_CANCELLED: usize = 6;
/// A leap is a step of over 10 s, so the clock is wrong by more than this on one side of it.
const HALF_A_LEAP_MS: u64 = 5000;
/// Longer than any outage in a seed. It bounds the walk over a leap of a year.
const SECONDS_CHECKED: usize = 120;

#[derive(Default)]
pub(super) struct ScheduleReferee {
    /// As of the last batch.
    schedules: BTreeMap<Name, Schedule>,
    /// The ticks that have had jobs, in the history that the cluster is in, with those jobs' keys.
    made: BTreeMap<(Name, UnixMillis), String>,
    /// Those that a lost cluster made after its backup, and whose time had truly come.
    made_by_lost_clusters: BTreeSet<(Name, UnixMillis)>,
    /// By the schedules' numbers, and only since the cluster's time was last wrong.
    pasts: BTreeMap<u64, Past>,
    /// As of the last batch.
    is_closed: bool,
    /// Whether any has made a job since the cluster was last closed, or its time wrong.
    has_ticked: bool,
    /// The latest wrong time on any entry. Up to it, a stretch may have been done ahead of time, by another expression.
    furthest_wrong: UnixMillis,
    /// The true time at which the cluster's was last wrong at all.
    off_at: UnixMillis,
    /// The true time at which the cluster's was last far out. An earlier tick may have been passed over by a leap.
    wrong_at: UnixMillis,
}

/// The referee's own record of one schedule.
#[derive(Default)]
struct Past {
    /// Oldest first, each with the time after which it held, and its revision.
    specs: Vec<(UnixMillis, u64, Arc<ScheduleSpec>)>,
    /// Oldest first.
    ticks: Vec<MadeTick>,
    /// The seconds at which a tick may go without a job.
    excused: BTreeSet<UnixMillis>,
}

#[derive(Clone, Copy)]
struct MadeTick {
    id: KeyId,
    instant: UnixMillis,
    revision: u64,
    is_of_replaced_times: bool,
}

/// The simulator's expressions all begin `*/N`, for a number of seconds that divides a minute.
fn matches(cron: &str, instant: UnixMillis) -> bool {
    instant.0.is_multiple_of(1000 * cron[2..3].parse::<u64>().expect("it has that form"))
}

/// The whole seconds after one time and up to another, latest first, for as far back as the referee looks.
fn seconds(after: UnixMillis, through: UnixMillis) -> impl Iterator<Item = UnixMillis> {
    (after.0 / 1000 + 1..=through.0 / 1000).rev().take(SECONDS_CHECKED).map(|second| UnixMillis(1000 * second))
}

impl Past {
    /// Whether an instant is a tick of the expression that then held, if the referee knows which did.
    fn is_tick(&self, instant: UnixMillis) -> Option<bool> {
        let (.., spec) = self.specs.iter().rfind(|(since, ..)| *since < instant)?;
        Some(matches(&spec.cron, instant))
    }
}

impl Referee {
    pub(super) fn check_schedules(&mut self, AppliedBatch { position, batch, .. }: &AppliedBatch) {
        for directive in &batch.directives {
            if let Directive::Tick(tick) = directive
                && let Some(schedule) = self.schedules.schedules.get(&tick.schedule).cloned()
            {
                let skips = |&kind: &TickKind| **tick == schedule.tick(tick.instant, kind);
                if [TickKind::Skip, TickKind::AfterSkipping].iter().any(skips) {
                    self.note_skip(&schedule, tick.instant, batch.wall);
                }
                self.check_tick(&schedule, tick.instant, batch.wall);
            }
        }
        let true_time = true_wall(self.retention.appended_at(*position));
        if batch.wall.0.abs_diff(true_time.0) > HALF_A_LEAP_MS {
            self.schedules.wrong_at = true_time;
        }
        if self.schedules.is_closed {
            self.note_edits_while_closed(batch.wall);
        }
        if batch.wall != true_time {
            self.schedules.furthest_wrong = self.schedules.furthest_wrong.max(batch.wall);
            self.schedules.off_at = true_time;
            self.schedules.pasts.clear();
        }
        self.note_schedules();
        self.schedules.has_ticked &= batch.wall == true_time && !self.schedules.is_closed;
        for Schedule { number, spec, revision, updated, .. } in self.schedules.schedules.values() {
            let specs = &mut self.schedules.pasts.entry(*number).or_default().specs;
            if specs.last().is_none_or(|(_, last, _)| last != revision) {
                // An edit that was made under a fast clock holds by its date at the latest.
                specs.push((true_time.max(updated.at), *revision, spec.clone()));
            }
        }
    }

    /// Only the spec that holds as ticks are passed over can excuse that, and none does for those that a restore lost.
    fn note_skip(&mut self, Schedule { number, spec, cursor, .. }: &Schedule, through: UnixMillis, now: UnixMillis) {
        let (lost_through, wrong_at) = (self.log.model.ticks_lost_through(), self.schedules.wrong_at);
        let missed = seconds(*cursor, through.min(now.saturating_sub(spec.missed_after)));
        let may_skip =
            |&tick: &UnixMillis| tick <= wrong_at || (spec.missed != MissedTicks::All && Some(tick) > lost_through);
        self.schedules.pasts.entry(*number).or_default().excused.extend(missed.filter(may_skip));
    }

    /// New times in a closed cluster drop the ticks that are due, since the edit may repeat one that was lost.
    fn note_edits_while_closed(&mut self, now: UnixMillis) {
        for before in self.schedules.schedules.values() {
            let Ok(Schedule { spec, revision, .. }) = self.log.model.schedule(&before.name) else { continue };
            let has_new_times = (&spec.cron, &spec.timezone) != (&before.spec.cron, &before.spec.timezone);
            // Of two edits in one batch, the second may put the times back.
            if has_new_times || *revision > before.revision + 1 {
                self.schedules.pasts.entry(before.number).or_default().excused.extend(seconds(before.cursor, now));
            }
        }
    }

    fn note_schedules(&mut self) {
        let schedules = self.log.model.schedules_from(Name::default());
        self.schedules.schedules = schedules.map(|schedule| (schedule.name.clone(), schedule.clone())).collect();
        self.schedules.is_closed = self.log.model.is_closed();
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
        let by_own_record = self.schedules.pasts.get(&schedule.number).and_then(|past| past.is_tick(instant));
        assert!(is_tick && by_own_record != Some(false), "{key} must be at a tick");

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
        let made = MadeTick { id, instant, revision: schedule.revision, is_of_replaced_times: replaced.is_some() };
        self.check_ticks_before(schedule, made);
        self.schedules.pasts.entry(schedule.number).or_default().ticks.push(made);
        self.schedules.has_ticked = true;
    }

    /// Each tick since the last that had a job must have been excused.
    fn check_ticks_before(&mut self, schedule: &Schedule, made: MadeTick) {
        let referee = &self.schedules;
        let Some(past) = referee.pasts.get(&schedule.number) else { return };
        let Some(earlier) = past.ticks.last() else { return };
        let is_unedited =
            earlier.revision == made.revision && !earlier.is_of_replaced_times && !made.is_of_replaced_times;
        let is_tick = |&it: &UnixMillis| past.is_tick(it).unwrap_or(is_unedited && matches(&schedule.spec.cron, it));
        let is_done = |tick| {
            referee.made.contains_key(&(schedule.name.clone(), tick))
                || (tick <= referee.furthest_wrong && schedule.done_through(tick).is_some())
        };
        let mut between = seconds(earlier.instant, made.instant).skip(1).filter(is_tick);
        let last = between.next();
        // A wrong clock has a schedule go over times at which it had another expression, or did not exist.
        let others = between.take_while(|&tick| tick > referee.furthest_wrong.max(referee.off_at));
        let missed = Vec::from_iter(last.into_iter().chain(others).filter(|&tick| !is_done(tick)));
        let unexcused = missed.iter().find(|tick| !past.excused.contains(tick));
        assert_eq!(unexcused, None, "each tick before {} must have a job", schedule.job_key(made.instant));
        if !missed.is_empty() {
            self.count("ticks missed");
        }
    }

    pub(super) fn take_ticks_back(&mut self, now: Duration) {
        let lost = self.schedules.made.extract_if(.., |_, key| !self.log.has(KeyId::new(Kind::Job, key)));
        let timely = lost.map(|(tick, _)| tick).filter(|&(_, instant)| instant <= true_wall(now));
        self.schedules.made_by_lost_clusters.extend(timely);
        self.note_schedules();
        let ScheduleReferee { schedules, pasts, has_ticked, .. } = &mut self.schedules;
        *has_ticked = false;
        pasts.retain(|number, past| {
            let Some(restored) = schedules.values().find(|it| it.number == *number) else { return false };
            past.specs.retain(|(_, revision, _)| *revision <= restored.revision);
            past.ticks.retain(|tick| self.log.has(tick.id));
            past.excused.retain(|&second| second <= restored.cursor);
            true
        });
    }

    /// One that has no job for the latest even second, although that is a tick of every schedule.
    pub(crate) fn silent_schedule(&self) -> Option<&Name> {
        let tick = UnixMillis(self.log.model.wall().0 / 2000 * 2000);
        let mut names = self.schedules.schedules.keys().filter(|_| !self.log.model.is_closed());
        names.find(|&name| !self.schedules.has_ticked || !self.schedules.made.contains_key(&(name.clone(), tick)))
    }

    pub(crate) fn open_tick_jobs(&self) -> Vec<String> {
        let open =
            self.schedules.made.values().filter(|key| !self.log.finished.contains_key(&KeyId::new(Kind::Job, key)));
        open.take(MOST_CANCELLED).cloned().collect()
    }
}

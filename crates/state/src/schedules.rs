//! Cron schedules: each *tick* makes at most one job, whatever leaders and clocks do.
//!
//! Nothing here reads a cron expression or a time zone, since replicas may have different releases of the libraries
//! that do. The leader works out each instant and logs it as a [`Tick`], and the state judges that.
//!
//! A schedule has a *cursor*, after which its next tick is looked for, and which follows the clock even backwards. What
//! keeps a tick from repeating is the record of the stretches of time whose ticks have had their jobs.

mod edits;
mod stretches;

use std::{collections::VecDeque, sync::Arc};

use gavel_types::{
    Actor, ClusterVersion, Code, Fingerprint, Fingerprinted, Key, KeyId, Keyed, Kind, Name, Refusal, ScheduleSpec,
    UnixMillis, tick_key,
};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::{Act, Effect, State, limits};
use edits::EarlierTimes;
pub(crate) use edits::EditRows;
use stretches::Stretches;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Schedules {
    by_name: RedBlackTreeMapSync<Name, Schedule>,
    /// How many have ever been created.
    created: u64,
    /// The latest to be deleted, oldest first.
    deleted: VecDeque<Deleted>,
    /// Those of the latest changes, oldest first. A stalled replica's late copy of one must not undo a later change.
    /// Each has whether it took effect, which a deletion that found nothing did not.
    request_ids: VecDeque<(u64, bool)>,
    /// A snapshot has them among its additions.
    #[serde(skip)]
    pub(super) own_changes: OwnChanges,
}

/// The digests of the latest changes to each schedule that exists or is in `deleted`, oldest first. Changes to other
/// schedules cannot push them out. From cluster version 6 on.
pub(crate) type OwnChanges = RedBlackTreeMapSync<Name, VecDeque<u64>>;

impl Schedules {
    fn has_obeyed(&self, name: &Name, digest: u64) -> bool {
        self.own_changes.get(name).is_some_and(|digests| digests.contains(&digest))
    }

    fn note_obeyed(&mut self, name: &Name, digest: u64) {
        let mut digests = self.own_changes.get(name).cloned().unwrap_or_default();
        remember(&mut digests, digest, limits::CHANGES_OF_ONE_SCHEDULE);
        self.own_changes.insert_mut(name.clone(), digests);
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Deleted {
    name: Name,
    act: Act,
    /// A new schedule of the same name inherits these, and so repeats no tick even if the clock has stepped back.
    done: Stretches,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Schedule {
    pub name: Name,
    /// Its place in the order of creation. It is in its jobs' keys.
    pub number: u64,
    pub spec: Arc<ScheduleSpec>,
    fingerprint: Fingerprint,
    /// Counts the changes to the spec.
    pub revision: u64,
    pub updated: Act,
    /// Oldest first. A snapshot has them among its additions.
    #[serde(skip)]
    pub earlier: Vec<EarlierTimes>,
    /// When it was given the oldest of the times that it has or, if the clock was then ahead, its earliest tick since.
    /// No earlier tick counts as missed.
    pub since: UnixMillis,
    pub cursor: UnixMillis,
    done: Stretches,

    /// How many jobs it has made, and the instant of the latest.
    pub jobs: u64,
    pub last_tick: Option<UnixMillis>,
    /// When it last passed over ticks without making their jobs.
    pub last_skipped: Option<UnixMillis>,
    /// Why its queue did not take the job of the tick that is due.
    pub refusal: Option<SmolStr>,
}

/// Creates or replaces a schedule or, without a spec, deletes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScheduleChange {
    pub name: Name,
    pub spec: Option<ScheduleSpec>,
    pub by: Option<Actor>,
    /// The same in all copies of one request that come with one token.
    pub request_id: Option<u64>,
}

/// The leader's word that a schedule's cursor is to move. It counts only if the schedule is still as the leader saw it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tick {
    pub schedule: Name,
    pub instant: UnixMillis,
    pub kind: TickKind,
    seen: Version,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Version {
    number: u64,
    revision: u64,
    cursor: UnixMillis,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TickKind {
    /// Makes the job of the first tick after the cursor that has had none.
    Next,
    /// Makes the job of a later tick, and passes over those between.
    AfterSkipping,
    /// Passes over ticks, and makes no job.
    Skip,
    /// Follows a clock that has stepped back, and makes no job.
    Rewind,
    /// Moves on to the latest edit, since the earlier expressions have no more ticks, and makes no job.
    PassEdits,
}

impl Schedule {
    /// One that has had no tick, and has no number yet.
    pub fn new(name: Name, spec: ScheduleSpec, act: Act) -> Self {
        Self {
            name,
            number: 0,
            fingerprint: spec.job.fingerprint(),
            spec: Arc::new(spec),
            revision: 1,
            earlier: Vec::new(),
            since: act.at,
            cursor: act.at,
            updated: act,
            done: Stretches::default(),
            jobs: 0,
            last_tick: None,
            last_skipped: None,
            refusal: None,
        }
    }

    fn version(&self) -> Version {
        Version { number: self.number, revision: self.revision, cursor: self.cursor }
    }

    pub fn tick(&self, instant: UnixMillis, kind: TickKind) -> Tick {
        Tick { schedule: self.name.clone(), instant, kind, seen: self.version() }
    }

    pub fn job_key(&self, instant: UnixMillis) -> Key {
        tick_key(&self.name, self.number, instant)
    }

    /// If any tick at this instant has had its job, the end of the stretch of time in which all have.
    pub fn done_through(&self, instant: UnixMillis) -> Option<UnixMillis> {
        self.done.end_of(instant)
    }
}

impl State {
    /// `digest` is a second id, which all copies share from cluster version 6 on. Earlier ones have only the first.
    pub(super) fn change_schedule(&mut self, change: ScheduleChange, digest: Option<u64>) -> Result<(), Refusal> {
        let ScheduleChange { name, spec, by, request_id } = change;
        let ids = [request_id, digest];
        if let Some(&(_, took_effect)) = self.head.schedules.request_ids.iter().find(|(id, _)| ids.contains(&Some(*id)))
        {
            return if took_effect { Ok(()) } else { Err(no_such_schedule(&name)) };
        }
        if digest.is_some_and(|digest| self.head.schedules.has_obeyed(&name, digest)) {
            return Ok(());
        }

        let act = Act { at: self.wall(), by };
        let is_deletion = spec.is_none();
        let outcome = match spec {
            Some(spec) => self.put_schedule(&name, spec, act),
            None => self.delete_schedule(&name, act),
        };
        if let (Ok(()), Some(digest)) = (&outcome, digest) {
            self.head.schedules.note_obeyed(&name, digest);
        }
        // A deletion that finds nothing is over too, and its caller may go on to put the schedule.
        if outcome.is_ok() || is_deletion {
            let ids_each = if self.head.versions.current >= ClusterVersion::SIXTH { ids.len() } else { 1 };
            for id in ids.into_iter().flatten() {
                remember(
                    &mut self.head.schedules.request_ids,
                    (id, outcome.is_ok()),
                    ids_each * limits::SCHEDULE_CHANGES,
                );
            }
        }
        outcome.map(|()| self.out.effects.push(Effect::ScheduleChanged(Box::new(name))))
    }

    fn put_schedule(&mut self, name: &Name, spec: ScheduleSpec, act: Act) -> Result<(), Refusal> {
        // In a closed cluster the put may repeat one that was lost, since which the old times have not held.
        let keeps_due_ticks = self.versions().current >= ClusterVersion::SIXTH && !self.is_closed();
        let Some(schedule) = self.head.schedules.by_name.get_mut(name) else {
            return self.create_schedule(name, spec, act);
        };
        if *schedule.spec == spec {
            return Ok(());
        }

        if (&schedule.spec.cron, &schedule.spec.timezone) != (&spec.cron, &spec.timezone) {
            if keeps_due_ticks {
                schedule.end_times(act.at)?;
            } else {
                schedule.begin_afresh(act.at);
            }
        }
        schedule.fingerprint = spec.job.fingerprint();
        schedule.spec = Arc::new(spec);
        schedule.revision += 1;
        schedule.updated = act;
        schedule.refusal = None;
        Ok(())
    }

    fn create_schedule(&mut self, name: &Name, spec: ScheduleSpec, act: Act) -> Result<(), Refusal> {
        let Schedules { by_name, created, deleted, .. } = &mut self.head.schedules;
        if by_name.size() >= limits::SCHEDULES {
            let detail = format!("a cluster has at most {} schedules; delete one first", limits::SCHEDULES);
            return Err(Refusal::new(Code::Invalid, detail));
        }

        let namesake = deleted.iter().position(|it| it.name == *name).and_then(|place| deleted.remove(place));
        *created += 1;
        let done = namesake.map(|it| it.done).unwrap_or_default();
        let schedule = Schedule { number: *created, done, ..Schedule::new(name.clone(), spec, act) };
        by_name.insert_mut(name.clone(), schedule);
        Ok(())
    }

    fn delete_schedule(&mut self, name: &Name, act: Act) -> Result<(), Refusal> {
        let done = self.schedule(name)?.done.clone();
        self.head.schedules.by_name.remove_mut(name);
        let deleted = Deleted { name: name.clone(), act, done };
        if let Some(forgotten) = remember(&mut self.head.schedules.deleted, deleted, limits::SCHEDULE_CHANGES) {
            self.head.schedules.own_changes.remove_mut(&forgotten.name);
        }
        Ok(())
    }

    pub(super) fn take_tick(&mut self, tick: Tick) {
        let Tick { schedule: name, instant, kind, seen } = tick;
        self.out.effects.push(Effect::ScheduleChanged(Box::new(name.clone())));
        let unchanged = self.head.schedules.by_name.get(&name).filter(|schedule| schedule.version() == seen);
        let Some(mut schedule) = unchanged.filter(|_| instant <= self.wall()).cloned() else { return };

        let outcome = match kind {
            TickKind::Next => self.make_job(&mut schedule, seen.cursor, instant),
            TickKind::AfterSkipping => self.make_job(&mut schedule, instant, instant),
            TickKind::Skip | TickKind::Rewind => Ok(()),
            TickKind::PassEdits => {
                schedule.begin_afresh(instant);
                Ok(())
            }
        };
        if outcome.is_ok() {
            schedule.move_cursor(instant);
            if matches!(kind, TickKind::AfterSkipping | TickKind::Skip) {
                schedule.last_skipped = Some(self.wall());
            }
        }
        schedule.refusal = outcome.err().map(|refusal| refusal.detail.into());
        self.head.schedules.by_name.insert_mut(name, schedule);
    }

    /// Every tick from `done_from` until this one has had its job.
    ///
    /// The key needs no look-up: no client can submit it, no other schedule has its number, and `done` never shrinks.
    fn make_job(&mut self, schedule: &mut Schedule, done_from: UnixMillis, instant: UnixMillis) -> Result<(), Refusal> {
        if schedule.done_through(instant).is_some() {
            return Ok(());
        }
        let key = schedule.job_key(instant);
        let may_have_run = Some(instant) <= self.ticks_lost_through();
        if !may_have_run {
            if self.is_closed() {
                return Err(Refusal::closed(&key));
            }
            self.admit_job(&schedule.spec.job)?;
        }

        self.start_expiring_keys();
        let (id, spec) = (KeyId::new(Kind::Job, &key), schedule.spec.job.clone());
        let slot = self.add_job(&Keyed { key, id, fingerprint: schedule.fingerprint, spec, trace: None });
        if may_have_run {
            self.lose_new_job(slot);
        }
        schedule.done.add(done_from..=instant);
        schedule.since = schedule.since.min(instant);
        schedule.jobs += 1;
        schedule.last_tick = Some(instant);
        Ok(())
    }

    pub fn schedule(&self, name: &str) -> Result<&Schedule, Refusal> {
        self.head.schedules.by_name.get(name).ok_or_else(|| {
            match self.head.schedules.deleted.iter().find(|deleted| deleted.name == name) {
                Some(Deleted { act, .. }) => {
                    Refusal::new(Code::NotFound, format!("the schedule {name:?} was deleted {act}"))
                }
                None => no_such_schedule(name),
            }
        })
    }

    /// In the order of their names, from `first` on.
    pub fn schedules_from(&self, first: Name) -> impl Iterator<Item = &Schedule> {
        self.head.schedules.by_name.range(first..).map(|(_, schedule)| schedule)
    }

    pub fn schedule_count(&self) -> usize {
        self.head.schedules.by_name.size()
    }
}

fn no_such_schedule(name: &str) -> Refusal {
    Refusal::new(Code::NotFound, format!("there is no schedule {name:?}; see `gavel schedule list`"))
}

/// Returns the item that has made way, if any.
fn remember<T>(latest: &mut VecDeque<T>, item: T, most: usize) -> Option<T> {
    let forgotten = if latest.len() >= most { latest.pop_front() } else { None };
    latest.push_back(item);
    forgotten
}

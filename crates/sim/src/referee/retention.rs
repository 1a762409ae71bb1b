//! A finished key is remembered for the retention period, in true time, whatever the replicas' wall clocks read.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gavel_core::{
    KeyId, LogTime, Now, Position, Record, Settings, UnixMillis,
    state::{Batch, State},
};

use super::{Referee, Sent, log::AppliedBatch};
use crate::clock::{ms, true_wall};

/// The horizon may run faster than time by one part in this many.
const HORIZON_SPEED_UP: u32 = 8;
/// Wall clocks count whole milliseconds.
const ROUNDING: Duration = ms(1);

pub(crate) struct RetentionReferee {
    /// The shortest retention that any replica has been started with.
    period: Duration,
    /// When each entry was appended by its leader.
    appended: BTreeMap<Position, Now>,
    /// When the latest batch to be applied was appended.
    latest_batch_at: Duration,
    /// For how long in all the cluster's time has been ahead.
    time_ahead: Duration,
    /// The log's time at the latest restore.
    restored_at: Option<LogTime>,
    /// A restored cluster may refuse keys from before this: the latest that its entries make its start seem.
    restore_cut_off: Option<UnixMillis>,
    /// It must refuse those up to this, which a lost cluster may have taken.
    latest_lost_key: Option<UnixMillis>,
    finishes: BTreeMap<KeyId, Finish>,
    /// The finished keys that the horizon has yet to pass, by when it will.
    remembered: BTreeSet<(UnixMillis, KeyId)>,
}

struct Finish {
    /// When the entry that finished the key was appended.
    at: Duration,
    under_slow_clock: bool,
}

impl Default for RetentionReferee {
    fn default() -> Self {
        Self {
            period: Duration::MAX,
            appended: BTreeMap::new(),
            latest_batch_at: Duration::ZERO,
            time_ahead: Duration::ZERO,
            restored_at: None,
            restore_cut_off: None,
            latest_lost_key: None,
            finishes: BTreeMap::new(),
            remembered: BTreeSet::new(),
        }
    }
}

impl RetentionReferee {
    pub(super) fn note_settings(&mut self, settings: &Settings) {
        self.period = self.period.min(settings.key_retention);
    }

    /// The first replica to append an entry is its leader.
    pub(crate) fn note_appended(&mut self, entry: Position, now: Now) {
        self.appended.entry(entry).or_insert(now);
    }

    pub(super) fn appended_at(&self, entry: Position) -> Duration {
        self.appended[&entry].monotonic
    }

    pub(super) fn note_lost_key(&mut self, made: UnixMillis) {
        self.latest_lost_key = self.latest_lost_key.max(Some(made));
    }

    /// `finished` has the backup's keys, and the jobs that the restore has ended.
    pub(super) fn note_restore(&mut self, backup: &State, finished: &BTreeMap<KeyId, Record>, now: Duration) {
        self.restored_at = Some(backup.time());
        self.finishes.retain(|id, _| finished.contains_key(id));
        self.remembered.clear();
        for (&id, record) in finished {
            if backup.open(id).is_some() {
                self.finishes.insert(id, Finish { at: now, under_slow_clock: false });
            }
            self.remembered.extend(record.expires.map(|expires| (expires, id)));
        }
    }

    /// The bounds come from the entries and the clients' keys, and owe nothing to the state that they are checked against.
    fn check_restore_cut_off(&mut self, batch: &Batch, state: &State) {
        let Some(restored_at) = self.restored_at else { return };
        let start = UnixMillis(batch.wall.0.saturating_sub(batch.time.since(restored_at).as_millis() as u64));
        self.restore_cut_off = self.restore_cut_off.max(Some(start));
        let cut_off = state.restore_cut_off();
        assert!(cut_off <= self.restore_cut_off, "a restored cluster must take keys from after its start");
        assert!(
            state.is_restore_cut_off_provisional() || cut_off > self.latest_lost_key,
            "a restored cluster must refuse every timed key that the lost one may have taken"
        );
    }

    fn check_forgetting(&self, id: KeyId, now: Duration) {
        let finish = self.finishes.get(&id).unwrap_or_else(|| panic!("{id:?} must not expire while it is open"));
        let kept_for = now - finish.at;
        let period = self.period;
        assert!(kept_for >= period, "a key must be remembered for {period:?}, and {id:?} was for {kept_for:?}");
    }

    /// A key that was never saved may be refused early, but only by as much as fast clocks have hurried the horizon.
    fn check_refusing(&self, made: UnixMillis, now: Duration) {
        let Self { period, time_ahead, .. } = *self;
        let age = age(made, now);
        assert!(
            age + time_ahead / HORIZON_SPEED_UP + ROUNDING >= period,
            "a new key must be accepted for {period:?}, and is refused after {age:?}, with clocks ahead for {time_ahead:?}"
        );
    }
}

impl Referee {
    pub(super) fn check_retention(
        &mut self,
        AppliedBatch { position, batch, applied, .. }: &AppliedBatch,
        now: Duration,
    ) {
        let appended = self.retention.appended[position];
        let clock_error = batch.wall.cmp(&true_wall(appended.monotonic));
        if clock_error == Ordering::Greater {
            self.retention.time_ahead += appended.monotonic - self.retention.latest_batch_at;
        }
        self.retention.latest_batch_at = appended.monotonic;
        self.retention.check_restore_cut_off(batch, &self.log.model);

        let under_slow_clock = clock_error == Ordering::Less;
        for (id, record) in &applied.finished {
            self.retention.finishes.insert(*id, Finish { at: appended.monotonic, under_slow_clock });
            self.retention.remembered.extend(record.expires.map(|expires| (expires, *id)));
            if under_slow_clock && id.time().is_some_and(|made| age(made, now) > self.retention.period) {
                self.count("old keys finished under a slow clock");
            }
        }

        // Every key is checked as the horizon passes it, whether or not a client asks for it then.
        while let Some(&(_, id)) = self.retention.remembered.first()
            && self.log.finished[&id].has_expired(self.log.model.horizon())
        {
            self.retention.remembered.pop_first();
            self.retention.check_forgetting(id, now);
        }
        self.retention.check_refusing(self.log.model.horizon(), now);
    }

    pub(super) fn check_key_expired(&mut self, sent: &Sent, now: Duration) {
        let id = sent.order.key_id();
        let made = id.time().expect("only a key with a time can expire");
        self.count("keys expired");
        if sent.was_saved {
            self.retention.check_forgetting(id, now);
        } else if self.retention.restore_cut_off.is_some_and(|cut_off| made < cut_off) {
            self.count("keys from before a restore refused");
        } else {
            self.retention.check_refusing(made, now);
        }
    }

    pub(super) fn count_answer_after_slow_clock(&mut self, sent: &Sent, now: Duration) {
        let id = sent.order.key_id();
        let Some(finish) = self.retention.finishes.get(&id) else { return };
        if id.time().is_some() && finish.under_slow_clock && finish.at < sent.at && now < finish.at + ms(1000) {
            self.count("keys asked for soon after finishing under a slow clock");
        }
    }
}

fn age(made: UnixMillis, now: Duration) -> Duration {
    ms(true_wall(now).0.saturating_sub(made.0))
}

//! A finished key is remembered for the retention period, in true time, whatever the replicas' wall clocks read.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gavel_core::{KeyId, Now, Position, Record, Settings, UnixMillis, state::State};

use super::{Referee, Sent, log::AppliedBatch};
use crate::{
    clock::{ms, true_wall},
    work::HASHED_KEYS_AGE,
};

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

    /// `finished` has the backup's keys, and the jobs that the restore has ended.
    pub(super) fn note_restore(&mut self, backup: &State, finished: &BTreeMap<KeyId, Record>, now: Duration) {
        self.finishes.retain(|id, _| finished.contains_key(id));
        self.remembered.clear();
        for (&id, record) in finished {
            if backup.open(id).is_some() {
                self.finishes.insert(id, Finish { at: now, under_slow_clock: false });
            }
            self.remembered.extend(record.expires.map(|expires| (expires, id)));
        }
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

        let under_slow_clock = clock_error == Ordering::Less;
        for (id, record) in &Vec::from_iter(applied.finished.records()) {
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
        self.count("keys expired");
        if !sent.was_saved && self.may_refuse_for_restore(sent) {
            let is_timed = id.time().is_some();
            return self.count(if is_timed {
                "keys from before a restore refused"
            } else {
                "keys refused while closed"
            });
        }
        let made = id.time().expect("only a key with a time must expire");
        if sent.was_saved {
            self.retention.check_forgetting(id, now);
        } else {
            assert!(age(made, now) < HASHED_KEYS_AGE, "a key from long before the cluster began must be taken");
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

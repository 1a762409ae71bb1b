//! Decides whether a key is new, without reading the disk.
//!
//! The handler has looked on its disk as of some entry. What finished after that entry is among the recent keys here.
//! If the key may be one of them, or the entry is too old for them to cover, the handler is asked to look again.
//!
//! A key that is on no record may have been used all the same: it may have expired, or have been lost in a restore.
//! A key that is dated ahead is refused or else kept for good, so its time never shows that it is absent, even once that has come.

mod provenance;
mod recent;

use std::time::Duration;

use gavel_types::{
    ClusterVersion, Code, Index, KeyId, Kind, LogTime, Refusal, Spelling, UnixMillis, extends_a_tick, names_a_group,
};

pub(super) use provenance::Provenance;
pub(super) use recent::{KeyRows, OldKeyRows, RecentKeys};

use super::{Head, KeyOrigin, State, Verdict, encoding::Text, key_digest};

/// A key that is dated further ahead than this is taken for a hash that only looks timed.
const LONGEST_LEAD: Duration = Duration::from_secs(2 * 365 * 86_400);

/// Why a key cannot be used for new work.
pub(super) enum NotFree {
    OnRecord,
    Unchecked,
    Refused(Refusal),
}

impl Head {
    /// When the log began, by the clocks as they are now. It is late by any time for which every replica was down.
    pub(super) fn birth(&self) -> UnixMillis {
        self.wall.saturating_sub(self.time.since(LogTime(0)))
    }

    /// Works out what format 4 did not record about its keys.
    pub(super) fn import_keys(&mut self) {
        // It refused any key that was dated further ahead.
        self.imported_through = (self.counters.operations > 0).then_some(self.wall + self.settings.key_lead);
        self.retention.infer_timed_from(self.time.since(LogTime(0)));
    }
}

impl State {
    /// Records that expire before this time may be forgotten.
    pub fn horizon(&self) -> UnixMillis {
        self.head.retention.horizon()
    }

    pub(super) fn check_free(&self, id: KeyId, key: Text, through: Index, origin: KeyOrigin) -> Result<(), NotFree> {
        if self.open(id).is_some() {
            Err(NotFree::OnRecord)
        } else if self.keys.may_have_finished_after(id, through) {
            Err(NotFree::Unchecked)
        } else if self.is_reserved(id) {
            let detail = format!("job key {key:?} is held by a transaction that is not decided yet; try again shortly");
            Err(NotFree::Refused(Refusal::new(Code::Conflict, detail)))
        } else {
            self.check_past(id, key, origin).map_err(NotFree::Refused)?;
            if self.versions().current < ClusterVersion::SIXTH {
                return Ok(());
            }
            self.check_lead(id, key, origin).map_err(NotFree::Refused)
        }
    }

    /// Refuses a key for new work if it is among those that are set aside.
    #[inline]
    pub(super) fn check_form(&self, kind: Kind, key: Text) -> Result<(), NotFree> {
        if !(key.0.starts_with(b"~") && names_a_group(key.as_str())) {
            return Ok(());
        }
        let advice = match extends_a_tick(kind, key.as_str()) {
            true if self.rules().keys_may_extend_ticks() => return Ok(()),
            true => "put a prefix before it, or raise the cluster version to 7",
            false => "choose another",
        };
        let detail = format!("key {key:?} begins with a number between two `~`, and such keys are reserved; {advice}");
        Err(NotFree::Refused(Refusal::new(Code::Invalid, detail)))
    }

    /// How far ahead a key is dated, if a cut-off after a restore might not cover it.
    #[inline]
    pub(super) fn lead_of(&self, id: KeyId) -> Option<Duration> {
        Some(id.time()?.since(self.wall())).filter(|&lead| self.head.settings.key_lead < lead && lead <= LONGEST_LEAD)
    }

    /// Once its time has come, a restored cluster could not tell such a key from a new one. One that was made for the
    /// call is taken, since its maker keeps it to this lineage.
    #[inline]
    fn check_lead(&self, id: KeyId, key: Text, origin: KeyOrigin) -> Result<(), Refusal> {
        let Some(lead) = self.lead_of(id).filter(|_| origin != KeyOrigin::New) else { return Ok(()) };
        let detail = format!(
            "key {key:?} is dated {} s ahead of the cluster's time, and could run again after a restore; set the clock \
             that made it or, if that is right, the replicas' clocks. If it is a hash, give it a prefix",
            lead.as_secs()
        );
        Err(Refusal::new(Code::Conflict, detail))
    }

    /// Whether an undecided transaction will enqueue a job with this id, or release it.
    pub fn is_reserved(&self, id: KeyId) -> bool {
        id.kind() == Kind::Job && self.transactions.reserves(id)
    }

    /// Fails if a key that is not on record may have been used all the same.
    pub fn check_unused(&self, id: KeyId, key: &str, origin: KeyOrigin) -> Result<(), Refusal> {
        self.check_past(id, key.into(), origin)
    }

    #[inline]
    fn check_past(&self, id: KeyId, key: Text, origin: KeyOrigin) -> Result<(), Refusal> {
        let made = id.time().filter(|&made| made >= self.timed_from());
        // Even a new key is refused here, since this may be a late copy of a request that has run and been forgotten.
        if made.is_some_and(|made| made < self.head.retention.oldest_key()) {
            return Err(Refusal::key_expired(key.as_str()));
        } else if origin == KeyOrigin::OtherLineage {
            return Err(Refusal::key_of_another_lineage(key.as_str()));
        }

        let Some(restoration) = self.restoration() else { return Ok(()) };
        if restoration.has_doubted(id.kind(), key.as_str()) || self.has_lost_key(key_digest(id)) {
            return Err(Refusal::key_of_another_lineage(key.as_str()));
        } else if origin == KeyOrigin::New {
            return Ok(());
        }
        let cut_off = restoration.cut_off().ok_or_else(|| Refusal::closed(key.as_str()))?;
        if made.is_some_and(|made| made < cut_off) { Err(Refusal::key_expired(key.as_str())) } else { Ok(()) }
    }

    /// A key that is dated before this is taken for one with no time.
    pub fn timed_from(&self) -> UnixMillis {
        self.head.retention.timed_from(|| self.head.birth(), self.head.settings.key_retention)
    }

    /// The time in a key, unless it is too early or, as of `now`, too late to be when the key was made.
    fn credible_time(&self, id: KeyId, now: UnixMillis) -> Option<UnixMillis> {
        id.time().filter(|made| (self.timed_from()..=now + self.head.settings.key_lead).contains(made))
    }

    /// The time in a key that was `saved` then, if its record may expire. Any other key is kept for good.
    pub(super) fn time_if_forgettable(&self, id: KeyId, saved: UnixMillis) -> Option<UnixMillis> {
        // Only from a fixed point on is a forgotten key sure to be refused.
        self.credible_time(id, saved).filter(|_| self.head.retention.is_timed_from_fixed())
    }

    /// A timed key that is accepted shows that a client's clock agrees with the cluster's. Nothing is fixed by the
    /// cluster's time before then, so even a lone replica can have a wrong clock put right.
    pub(super) fn note_accepted(&mut self, id: KeyId) {
        if let Some(made) = self.credible_time(id, self.wall()) {
            self.head.retention.fix_timed_from(self.timed_from());
            self.head.retention.confirm(
                made.min(self.head.wall),
                self.head.settings.key_retention,
                self.head.versions.current,
            );
        }
    }

    /// Lets keys expire in a cluster whose only timed keys are its schedules', so that no client ever confirms its time.
    ///
    /// The horizon is fixed where it stands, which no leap of the clocks can have hurried. That waits for one retention
    /// period, in which clocks that have been wrong from the start can still be put right.
    pub(super) fn start_expiring_keys(&mut self) {
        let (age, period) = (self.time().since(LogTime(0)), self.head.settings.key_retention);
        if age >= period && self.horizon() == UnixMillis(0) {
            let horizon = self.head.retention.oldest_key();
            self.head.retention.fix_timed_from(self.timed_from().min(horizon.saturating_sub(age)));
            self.head.retention.confirm(horizon + period, period, self.head.versions.current);
        }
    }

    pub fn has_imported_keys(&self) -> bool {
        self.head.imported_through.is_some()
    }

    /// The ids under which format 4 may have stored a key, in order of preference. Empty if it can only have its own `id`.
    pub fn imported_ids(&self, id: KeyId, key: &str) -> Vec<KeyId> {
        imported_ids(id, key, self.head.imported_through)
    }
}

pub(super) fn imported_ids(id: KeyId, key: &str, imported_through: Option<UnixMillis>) -> Vec<KeyId> {
    let Some(through) = imported_through else { return Vec::new() };
    if let Some(undated) = KeyId::of_tick_in_format4(id.kind(), key) {
        return vec![undated, id];
    }
    // This spares the SDKs' own keys a second look-up. A key as it was written is looked for whatever its time.
    let is_later = id.time().is_some_and(|made| made > through) && Spelling::Standard.of(key) == key;
    if is_later || Spelling::Lower.of(key) == Spelling::Upper.of(key) {
        return Vec::new();
    }
    KeyId::of_each_spelling(id.kind(), key)
}

impl From<NotFree> for Verdict {
    fn from(why: NotFree) -> Self {
        match why {
            NotFree::OnRecord => Self::Duplicate,
            NotFree::Unchecked => Self::CheckAgain,
            NotFree::Refused(refusal) => Self::Refused(refusal),
        }
    }
}

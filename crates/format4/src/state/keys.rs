//! Decides whether a key is new, without reading the disk.
//!
//! The handler has looked on its disk as of some entry. What finished after that entry is among the recent keys here;
//! if the entry is too old for them to cover, the handler is asked to look again.

use std::{mem, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use super::{State, Verdict};
use crate::{ClientKeyedSet, Code, Index, KeyId, Keyed, Refusal, UnixMillis};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct KeyRows {
    /// Two generations, so that forgetting is one sweep of memory and not a search for each key.
    newer: Vec<KeyId>,
    older: Arc<Vec<KeyId>>,
    /// When the last of `older` finished.
    older_through: Index,
    /// Every key that finished after this entry is in one of them.
    covers_after: Index,
}

#[derive(Debug, Default)]
pub(super) struct Keys {
    pub(super) rows: KeyRows,
    newer: ClientKeyedSet<KeyId>,
    older: ClientKeyedSet<KeyId>,
}

/// Why a key cannot be used for new work.
pub(super) enum NotFree {
    OnRecord,
    /// An undecided transaction will enqueue a job with it, or release it.
    Reserved,
    Expired,
    /// Its time is ahead of the cluster's by this much.
    Ahead(Duration),
    Unchecked,
}

impl Keys {
    pub(super) fn restore(rows: KeyRows) -> Self {
        let index = |ids: &[KeyId]| ids.iter().copied().collect();
        Self { newer: index(&rows.newer), older: index(&rows.older), rows }
    }

    pub(super) fn note_finished(&mut self, id: KeyId, at: Index, capacity: usize) {
        assert!(self.newer.insert(id), "a key finishes once");
        let rows = &mut self.rows;
        rows.newer.push(id);
        if rows.newer.len() >= capacity {
            rows.older = Arc::new(mem::replace(&mut rows.newer, Vec::with_capacity(capacity)));
            rows.covers_after = mem::replace(&mut rows.older_through, at);
            mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
    }
}

impl State {
    /// Records that expire before this time may be forgotten.
    pub fn horizon(&self) -> UnixMillis {
        self.head.retention.horizon()
    }

    pub(super) fn check_free(&self, id: KeyId, checked_through: Index) -> Result<(), NotFree> {
        if self.open(id).is_some() || self.keys.newer.contains(&id) || self.keys.older.contains(&id) {
            Err(NotFree::OnRecord)
        } else if checked_through < self.keys.rows.covers_after {
            Err(NotFree::Unchecked)
        } else if self.transactions.reserves(id) {
            Err(NotFree::Reserved)
        } else if self.is_beyond_recall(id) {
            Err(NotFree::Expired)
        } else {
            // A restore could not tell such a key from one that was made after it.
            let lead = Duration::from_millis(id.time().map_or(0, |made| made.0.saturating_sub(self.wall().0)));
            if lead > self.head.settings.key_lead { Err(NotFree::Ahead(lead)) } else { Ok(()) }
        }
    }

    /// Whether a key that is not on record may have been used all the same.
    pub fn is_beyond_recall(&self, id: KeyId) -> bool {
        let oldest = self.head.retention.oldest_key().max(self.restore_cut_off().unwrap_or_default());
        id.time().is_some_and(|made| made < oldest)
            || self.restoration().is_some_and(|restoration| restoration.verdicts.contains_key(&id))
    }

    /// A timed key that is accepted shows that a client's clock agrees with the cluster's. Nothing is fixed by the
    /// cluster's time before then, so even a lone replica can have a wrong clock put right.
    pub(super) fn note_accepted(&mut self, id: KeyId) {
        if let Some(made) = id.time() {
            self.head.retention.confirm(made.min(self.head.wall), self.head.settings.key_retention);
            self.fix_restore_cut_off();
        }
    }
}

impl NotFree {
    pub(super) fn verdict<T>(self, submission: &Keyed<T>) -> Verdict {
        let key = &submission.key;
        match self {
            Self::OnRecord => Verdict::Duplicate,
            Self::Unchecked => Verdict::CheckAgain,
            Self::Expired => Verdict::Refused(Refusal::key_expired(key)),
            Self::Ahead(lead) => Verdict::Refused(Refusal::new(
                Code::Conflict,
                format!(
                    "the time in key {key:?} is {} s ahead of the cluster's; set the clock of the machine that made \
                     it or, if that is right, the replicas' clocks",
                    lead.as_secs()
                ),
            )),
            Self::Reserved => Verdict::Refused(Refusal::new(
                Code::Conflict,
                format!("job key {key:?} is held by a transaction that is not decided yet; try again shortly"),
            )),
        }
    }
}

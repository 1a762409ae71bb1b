//! Records who cancelled a job, aborted a transaction, or changed something else. No rule reads any of it.

use std::{
    fmt,
    time::{Duration, SystemTime},
};

use gavel_types::{Actor, Fingerprint, KeyId, Resolution, Status, UnixMillis};
use serde::{Deserialize, Serialize};

use super::{ShelvedJob, State, Verdict};

/// The last time that RFC 3339 can write.
const END_OF_9999: UnixMillis = UnixMillis(253_402_300_799_000);

/// When something was done, and by whom. It displays as "at TIME by ACTOR".
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Act {
    pub at: UnixMillis,
    pub by: Option<Actor>,
}

impl fmt::Display for Act {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let at = SystemTime::UNIX_EPOCH + Duration::from_millis(self.at.min(END_OF_9999).0);
        write!(f, "at {}", humantime::format_rfc3339_seconds(at))?;
        self.by.iter().try_for_each(|actor| write!(f, " by {actor}"))
    }
}

impl State {
    pub(super) fn cancel_by(&mut self, job: KeyId, row: Option<ShelvedJob>, by: Actor) -> Verdict {
        let is_first = !self.has_deferred_cancellation(job);
        let verdict = match row {
            Some(row) => self.cancel_shelved(&row),
            None => self.cancel(job),
        };
        if is_first && verdict == Verdict::Done {
            self.record_actor(job, by);
        }
        verdict
    }

    /// The actor gets a record of its own, so that no other record has to have room for one. Call it once for a key.
    pub(super) fn record_actor(&mut self, key: KeyId, by: Actor) {
        let note = Box::new(Resolution { job: key, listing: None, retry: None, by: Some(by) });
        let id = Resolution::actor_id(key);
        self.finish(id, Fingerprint::NONE, Status::Resolution(note), self.saved_now(), self.wall());
    }
}

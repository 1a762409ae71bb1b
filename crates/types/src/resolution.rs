//! What a person has done about a job that failed or was lost.
//!
//! A job's record never changes, so a retry or a dismissal is a record of its own, under an id that is derived from the
//! job's. Like any key, that id finishes once. That is what keeps two people from each starting a retry of one job.

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{Index, JobState, Key, KeyId, Kind, Status};

/// Who asked for something, in words: the role, name and id of a token. A cluster without tokens has no actors.
pub type Actor = SmolStr;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resolution {
    pub job: KeyId,
    /// Where the job was listed until now. A retry that was cancelled may be retried, and is on no list.
    pub listing: Option<Listing>,
    /// Without one, the job is dismissed.
    pub retry: Option<Retry>,
    pub by: Option<Actor>,
}

/// A job's place in the list of failed jobs, or in that of lost ones.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    pub is_lost: bool,
    pub finished_at: Index,
}

/// The job that takes another's place.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Retry {
    pub key: Key,
    pub chain: Chain,
    /// The id of the request that made it, if that had one. A copy of that request must not retry it in turn.
    pub request: SmolStr,
}

/// What a retry inherits from the jobs before it. To a handler they are all one job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chain {
    pub first_key: Key,
    /// Handlers build keys from an attempt's number, so numbers carry on from these.
    pub earlier_attempts: u32,
}

impl Status {
    /// The retry that this record tells of, if it is a resolution.
    pub fn into_retry(self) -> Option<Retry> {
        if let Self::Resolution(resolution) = self { resolution.retry } else { None }
    }
}

impl Resolution {
    pub fn id(&self) -> KeyId {
        if self.retry.is_some() { Self::retry_id(self.job) } else { Self::dismissal_id(self.job) }
    }

    pub fn retry_id(job: KeyId) -> KeyId {
        job.derive("retry")
    }

    /// The id of the record that would name a retry of this finished job, if it is one that can be retried.
    pub fn retry_id_of(job: KeyId, status: &Status) -> Option<KeyId> {
        let is_cancelled_retry =
            matches!(status, Status::Job(job) if job.state == JobState::Cancelled && job.retry_of.is_some());
        (status.is_dead_letter() || is_cancelled_retry).then(|| Self::retry_id(job))
    }

    /// The id of the record whose `by` says who cancelled this job, or aborted this transaction.
    ///
    /// Cancellations may be many, so a job's carries the job's time, and expires with it.
    pub fn actor_id(key: KeyId) -> KeyId {
        let id = key.derive("actor");
        key.time().filter(|_| key.kind() == Kind::Job).map_or(id, |time| id.dated(time))
    }

    /// It is apart from the retry's, so that a job which was dismissed by mistake can still be retried.
    pub fn dismissal_id(job: KeyId) -> KeyId {
        job.derive("dismissal")
    }
}

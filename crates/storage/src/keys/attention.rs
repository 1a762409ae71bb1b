//! The index of failed and lost jobs, in the order of finishing.
//!
//! A job's resolution overwrites its entry with one that is swept. Records can be stored in any order, though, so only
//! the absence of a resolution shows that a job is still listed.

use std::ops::Bound;

use gavel_core::{Index, JobState, JobStatus, KeyId, Listing, Record, Status, UnixMillis};

const RESOLVED: &[u8] = &[0];

/// Jobs that wait for a person.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attention {
    Failed,
    Lost,
}

/// Where a listing has got to.
pub type Page = (Index, KeyId);

fn key(kind: Attention, (finished_at, id): Page) -> Vec<u8> {
    [&[kind as u8][..], &finished_at.0.to_be_bytes(), &id.0].concat()
}

/// The key and the value that a record adds. A job's value is empty, or else the expiry that format 4 gave it.
pub(super) fn entry_for(id: KeyId, record: &Record) -> Option<(Vec<u8>, Vec<u8>)> {
    let kind = match &record.status {
        Status::Job(JobStatus { state: JobState::Failed(_), .. }) => Attention::Failed,
        Status::Job(JobStatus { state: JobState::Lost(_), .. }) => Attention::Lost,
        Status::Resolution(resolution) => {
            let Listing { is_lost, finished_at } = resolution.listing?;
            let kind = if is_lost { Attention::Lost } else { Attention::Failed };
            return Some((key(kind, (finished_at, resolution.job)), RESOLVED.into()));
        }
        _ => return None,
    };
    let value = record.expires.map(|expires| expires.0.to_be_bytes().into()).unwrap_or_default();
    Some((key(kind, (record.finished_at, id)), value))
}

pub(super) fn expiry(_key: &[u8], value: &[u8]) -> Option<u64> {
    (value == RESOLVED).then_some(0)
}

/// Whether an entry stands for a job, and that had not expired before `kept_from`.
pub(super) fn is_live(value: &[u8], kept_from: UnixMillis) -> bool {
    value.try_into().map_or(value != RESOLVED, |expires| u64::from_be_bytes(expires) >= kept_from.0)
}

pub(super) type Bounds = (Bound<Vec<u8>>, Bound<Vec<u8>>);

pub(super) fn after(kind: Attention, page: Option<Page>) -> Bounds {
    (Bound::Excluded(page.map_or(vec![kind as u8], |page| key(kind, page))), Bound::Excluded(vec![kind as u8 + 1]))
}

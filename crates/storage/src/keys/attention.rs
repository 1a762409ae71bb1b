//! The index of failed and lost jobs, in the order of finishing.

use std::ops::Bound;

use gavel_core::{Index, JobState, JobStatus, KeyId, Record, Status};

use super::COMPLETE_THROUGH;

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

pub(super) fn key_for(id: KeyId, record: &Record) -> Option<Vec<u8>> {
    let kind = match record.status {
        Status::Job(JobStatus { state: JobState::Failed(_), .. }) => Attention::Failed,
        Status::Job(JobStatus { state: JobState::Lost(_), .. }) => Attention::Lost,
        _ => return None,
    };
    Some(key(kind, (record.finished_at, id)))
}

/// An entry's value is its record's expiry, and is empty if that has none.
pub(super) fn value_for(record: &Record) -> Vec<u8> {
    record.expires.map(|expires| expires.0.to_be_bytes().into()).unwrap_or_default()
}

pub(super) fn expiry(key: &[u8], value: &[u8]) -> Option<u64> {
    value.try_into().ok().filter(|_| key != COMPLETE_THROUGH).map(u64::from_be_bytes)
}

pub(super) type Bounds = (Bound<Vec<u8>>, Bound<Vec<u8>>);

pub(super) fn after(kind: Attention, page: Option<Page>) -> Bounds {
    (Bound::Excluded(page.map_or(vec![kind as u8], |page| key(kind, page))), Bound::Excluded(vec![kind as u8 + 1]))
}

//! The index of failed and lost jobs, in the order of finishing.

use std::ops::Bound;

use gavel_core::{Index, JobState, JobStatus, KeyId, Record, Status};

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

pub(super) fn after(kind: Attention, page: Option<Page>) -> (Bound<Vec<u8>>, Bound<Vec<u8>>) {
    (Bound::Excluded(page.map_or(vec![kind as u8], |page| key(kind, page))), Bound::Excluded(vec![kind as u8 + 1]))
}

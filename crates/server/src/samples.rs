//! Values that several tests need.

use gavel_core::{Fingerprint, Index, JobState, JobStatus, KeyId, Kind, Record, Status};

pub(crate) fn finished_job(nth: u64, result_bytes: usize) -> (KeyId, Record) {
    let state = JobState::Succeeded(vec![0; result_bytes].into());
    let status = Status::Job(JobStatus { state, queue: "q".into(), attempts: 1, error: None, retry_of: None });
    let record = Record {
        expires: None,
        finished_at: Index(1),
        fingerprint: Fingerprint::NONE,
        status,
        times: Default::default(),
    };
    (KeyId::new(Kind::Job, &nth.to_string()), record)
}

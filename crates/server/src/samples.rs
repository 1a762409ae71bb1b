//! Values that several tests need.

use gavel_core::{Fingerprint, Index, JobState, JobStatus, KeyId, Kind, Record, Status};
use gavel_storage::{DataDirectory, Folder, KeyStore, Owner};
use tempfile::TempDir;

use crate::{disk::KeyKeeper, handle::Handle};

fn data_directory() -> (TempDir, DataDirectory) {
    let (directory, owner) = (tempfile::tempdir().unwrap(), Owner { cluster: "c".into(), replica: "a".into() });
    let data = DataDirectory::lock(directory.path(), owner).unwrap();
    (directory, data)
}

pub(crate) fn key_store() -> (TempDir, KeyStore) {
    let (directory, data) = data_directory();
    (directory, data.create_keys().unwrap())
}

pub(crate) fn key_keeper(core: &Handle) -> (TempDir, KeyKeeper) {
    let (directory, data) = data_directory();
    let keeper =
        KeyKeeper::start(data.create_keys().unwrap(), Folder::new(directory.path().into()), data.version_mark(), core);
    (directory, keeper)
}

pub(crate) fn finished_job(nth: u64, result_bytes: usize) -> (KeyId, Record) {
    let state = JobState::Succeeded(vec![0; result_bytes].into());
    let status = Status::Job(JobStatus {
        state,
        queue: "q".into(),
        attempts: 1,
        error: None,
        retry_of: None,
        errors: Box::default(),
        wait: None,
    });
    let record = Record {
        expires: None,
        finished_at: Index(1),
        fingerprint: Fingerprint::NONE,
        status,
        times: Default::default(),
    };
    (KeyId::new(Kind::Job, &nth.to_string()), record)
}

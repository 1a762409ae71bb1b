use std::{io, time::Duration};

use gavel_core::{Fingerprint, JobSpec, JobState, JobStatus, Keyed, Kind, Retries, Status, Ticket};
use tempfile::TempDir;

use super::*;

fn finished(key: &str, finish_ms: u64) -> (KeyId, Record) {
    let id = KeyId::new(Kind::Job, key);
    let status = JobStatus { state: JobState::Cancelled, queue: "q".into(), attempts: 0, error: None, retry_of: None };
    let expires = id.time().map(|made| made.max(UnixMillis(finish_ms)));
    (
        id,
        Record {
            expires,
            finished_at: Index(1),
            fingerprint: Fingerprint::NONE,
            status: Status::Job(status),
            times: Default::default(),
        },
    )
}

fn with_state((id, record): (KeyId, Record), state: JobState, finished_at: u64) -> (KeyId, Record) {
    let status = JobStatus { state, queue: "q".into(), attempts: 1, error: None, retry_of: None };
    (id, Record { status: Status::Job(status), finished_at: Index(finished_at), ..record })
}

fn job() -> Box<Keyed<JobSpec>> {
    let spec = JobSpec {
        queue: "q".into(),
        payload: "p".into(),
        priority: 0,
        delay: Duration::ZERO,
        timeout: None,
        retries: Retries::UpTo { attempts: 1, backoff: Duration::ZERO },
        retry_of: None,
    };
    Box::new(Keyed::new(Kind::Job, "job".into(), spec))
}

fn empty_store() -> (TempDir, KeyStore) {
    let directory = tempfile::tempdir().unwrap();
    let store = KeyStore::open(&directory.path().join("keys"), Index(0)).unwrap();
    (directory, store)
}

fn listed(store: &KeyStore, kind: Attention, page: Option<Page>) -> Vec<KeyId> {
    store.needing_attention(kind, page).unwrap().map(|entry| entry.unwrap().0).collect()
}

#[test]
fn a_look_up_finds_the_record_and_the_first_job_key_that_is_taken() {
    let (_directory, store) = empty_store();
    let [written, buffered, free] = ["written", "buffered", "free"].map(|key| finished(key, 0));
    store.store(std::slice::from_ref(&written)).unwrap();
    store.flush().unwrap();
    store.store(std::slice::from_ref(&buffered)).unwrap();

    let job_keys = vec![free.0, written.0, buffered.0, free.0];
    let found = store.look_up(&LookUp { ticket: Ticket(1), key: buffered.0, job_keys }).unwrap();
    assert_eq!((found.record, found.taken_job), (Some(Box::new(buffered.1)), Some(1)));
}

#[test]
fn failed_and_lost_jobs_are_listed_apart_in_the_order_of_finishing() {
    let (_directory, store) = empty_store();
    let late = with_state(finished("late", 0), JobState::Failed(job()), 256);
    let early = with_state(finished("early", 0), JobState::Failed(job()), 2);
    let lost = with_state(finished("lost", 0), JobState::Lost(job()), 3);
    store.store(&[late.clone(), early.clone(), lost.clone(), finished("cancelled", 0), early.clone()]).unwrap();

    assert_eq!(listed(&store, Attention::Failed, None), [early.0, late.0]);
    assert_eq!(listed(&store, Attention::Failed, Some((Index(2), early.0))), [late.0]);
    assert_eq!(listed(&store, Attention::Lost, None), [lost.0]);
}

#[test]
fn sweeping_takes_a_failed_job_out_of_the_index_too() {
    let (_directory, store) = empty_store();
    store
        .store(&[with_state(finished("00000000-0010-7000-8000-000000000000", 20), JobState::Failed(job()), 1)])
        .unwrap();
    store.flush().unwrap();
    store.sweep(UnixMillis(1000)).unwrap();
    assert!(store.attention.is_empty().unwrap());
}

#[test]
fn a_scan_has_every_written_record_and_not_the_checkpoints_mark() {
    let (_directory, store) = empty_store();
    let mut records = vec![finished("order-1", 0), finished("ffffffff-ffff-7000-8000-000000000000", 0)];
    store.store(&records).unwrap();
    store.checkpoint(Index(1)).unwrap();
    records.sort_by_key(|&(id, _)| id);
    assert_eq!(store.records().collect::<Result<Vec<_>>>().unwrap(), records);
}

#[test]
fn a_buffer_is_written_when_it_is_full_and_no_sooner() {
    let (_directory, store) = empty_store();
    let result = JobState::Succeeded(vec![0; BUFFER_BYTES / 2].into());
    store.store(&[with_state(finished("first", 0), result.clone(), 1)]).unwrap();
    assert_eq!(store.records().count(), 0);
    store.store(&[with_state(finished("second", 0), result, 2)]).unwrap();
    assert_eq!(store.layers.read().unwrap().filling.bytes(), 0);
}

#[test]
fn a_buffer_counts_its_records_and_its_index_and_is_emptied_for_reuse() {
    let (id, record) = with_state(finished("failed", 0), JobState::Failed(job()), 7);
    let mut buffer = Buffer::default();
    for id in [id, KeyId([0; KeyId::BYTES]), KeyId([1; KeyId::BYTES])] {
        buffer.add(id, &record);
    }
    assert_eq!(buffer.bytes(), 3 * (buffer.get(id).unwrap().len() + 40));

    let buffer = buffer.emptied();
    assert!(buffer.bytes() == 0 && buffer.attention.is_empty() && buffer.latest_finish == Index(0));
}

/// A later write would replace the buffer that failed, and its checkpoint would then vouch for keys that are gone.
#[test]
fn after_a_failed_write_its_records_can_be_found_and_no_checkpoint_succeeds() {
    let (directory, store) = empty_store();
    let (id, record) = finished("order-1", 0);
    store.store(&[(id, record.clone())]).unwrap();
    let [tables, aside] = ["keys/keyspaces/1/tables", "aside"].map(|name| directory.path().join(name));
    std::fs::rename(&tables, &aside).unwrap();
    assert!(store.flush().is_err());

    std::fs::rename(&aside, &tables).unwrap();
    assert!(store.checkpoint(Index(1)).is_err());
    assert_eq!(store.get(id).unwrap(), Some(record));
}

/// Damage has the replica's data discarded and rebuilt, which a full disk must not cause.
#[test]
fn only_errors_that_show_missing_or_wrong_data_count_as_damage() {
    let is_damage = |error: fjall::Error| matches!(Error::from(error), Error::Damaged(_));
    assert!(!is_damage(fjall::Error::Io(io::ErrorKind::StorageFull.into())));
    assert!(!is_damage(fjall::Error::Locked));
    assert!(is_damage(fjall::Error::Io(io::ErrorKind::UnexpectedEof.into())));
}

#[test]
fn recent_batches_are_dropped_when_together_they_are_too_big() {
    let mut recent = Recent::new(Index(0));
    let record = vec![0; 100 << 20];
    let batch = Arc::new(Batch::new(&[(KeyId([0; KeyId::BYTES]), &record)], Index(1)));
    for is_complete in [true, true, false] {
        recent.add(batch.clone());
        assert_eq!(recent.watch(Index(0)).is_complete, is_complete);
    }
}

#[test]
fn a_watcher_is_not_sent_batches_that_it_has_or_that_would_not_be_enough() {
    let mut recent = Recent::new(Index(2));
    recent.add(Arc::new(Batch::new(&[], Index(3))));
    assert_eq!([1, 2, 3].map(|since| recent.watch(Index(since)).written.try_iter().count()), [0, 1, 0]);
}

#[test]
fn sweeping_spares_untimed_keys_and_those_that_finished_late() {
    let directory = tempfile::tempdir().unwrap();
    let store = KeyStore::open(&directory.path().join("keys"), Index(0)).unwrap();
    let records = [
        finished("00000000-0010-7000-8000-000000000000", 20),
        finished("00000000-0010-7000-8000-000000000001", 2000),
        finished("order-1", 20),
    ];
    store.store(&records).unwrap();
    store.flush().unwrap();
    assert_eq!(store.sweep(UnixMillis(1000)).unwrap(), 1);
    store.flush().unwrap();
    assert_eq!(records.map(|(id, _)| store.get(id).unwrap().is_some()), [false, true, true]);
}

#[test]
fn a_store_that_is_behind_the_snapshot_is_damaged() {
    let directory = tempfile::tempdir().unwrap();
    KeyStore::open(&directory.path().join("keys"), Index(0)).unwrap().checkpoint(Index(5)).unwrap();
    KeyStore::open(&directory.path().join("keys"), Index(5)).unwrap().checkpoint(Index(7)).unwrap();
    assert!(KeyStore::open(&directory.path().join("keys"), Index(7)).is_ok());
    assert!(matches!(KeyStore::open(&directory.path().join("keys"), Index(8)), Err(Error::Damaged(_))));
}

#[test]
fn a_sweep_goes_on_until_nothing_that_has_expired_is_left() {
    let (_directory, store) = empty_store();
    let records: Vec<_> =
        (0..5).map(|nth| finished(&format!("00000000-0010-7000-8000-00000000000{nth}"), 20)).collect();
    store.store(&records).unwrap();
    store.flush().unwrap();
    assert_eq!(store.sweep_in_tables_of(2, UnixMillis(1000)).unwrap(), 5);
    assert_eq!(store.records().count(), 0);
}

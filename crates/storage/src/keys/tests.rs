use std::{io, time::Duration};

use gavel_core::{Fingerprint, JobSpec, JobState, JobStatus, Keyed, Kind, Retries, Status, Ticket};
use tempfile::TempDir;

use super::*;

pub(super) fn finished(key: &str, finish_ms: u64) -> (KeyId, Record) {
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

pub(super) fn with_state((id, record): (KeyId, Record), state: JobState, finished_at: u64) -> (KeyId, Record) {
    let status = JobStatus { state, queue: "q".into(), attempts: 1, error: None, retry_of: None };
    (id, Record { status: Status::Job(status), finished_at: Index(finished_at), ..record })
}

pub(super) fn job() -> Box<Keyed<JobSpec>> {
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

pub(super) fn listed(store: &KeyStore, kind: Attention, page: Option<Page>) -> Vec<KeyId> {
    store.needing_attention(kind, page, UnixMillis(0)).map(Result::unwrap).collect()
}

pub(super) fn sweep(store: &KeyStore, horizon: u64) {
    store.raise_horizon(UnixMillis(horizon));
    while store.tidy().unwrap() {}
}

fn table_files(directory: &TempDir) -> Vec<std::path::PathBuf> {
    let files = std::fs::read_dir(directory.path().join("keys/keyspaces/1/tables")).unwrap();
    files.map(|file| file.unwrap().path()).collect()
}

#[test]
fn a_look_up_finds_the_record_and_the_first_job_key_that_is_taken() {
    let (_directory, store) = empty_store();
    let [written, buffered, free] = ["written", "buffered", "free"].map(|key| finished(key, 0));
    store.store(std::slice::from_ref(&written)).unwrap();
    store.flush().unwrap();
    store.store(std::slice::from_ref(&buffered)).unwrap();

    let job_keys = vec![free.0, written.0, buffered.0, free.0];
    let look_up = LookUp {
        ticket: Ticket(1),
        caller: Default::default(),
        is_for_read: false,
        key: buffered.0,
        job_keys,
        after: Index(0),
    };
    let found = store.look_up(&look_up, &mut 0).unwrap();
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
fn a_failed_job_outlasts_sweeps_unless_it_had_expired_under_format_4() {
    let (_directory, store) = empty_store();
    let (id, record) = with_state(finished("00000000-0010-7000-8000-000000000000", 20), JobState::Failed(job()), 1);
    store.store(&[(id, record.clone())]).unwrap();
    store.flush().unwrap();
    sweep(&store, 1000);
    assert_eq!(store.get(id).unwrap(), Some(record));
    let count = |kept_from| store.needing_attention(Attention::Failed, None, UnixMillis(kept_from)).count();
    assert_eq!([20, 21].map(count), [1, 0]);
}

#[test]
fn a_resolved_job_leaves_the_list_whichever_is_stored_first_and_the_index_if_it_is_the_job() {
    let job = with_state(finished("failed", 0), JobState::Failed(job()), 1);
    let listing = Some(gavel_core::Listing { is_lost: false, finished_at: Index(1) });
    let resolution = Resolution { job: job.0, listing, retry: None };
    let dismissal = (resolution.id(), Record { status: Status::Resolution(Box::new(resolution)), ..job.1.clone() });
    for (records, left_in_index) in [([job.clone(), dismissal.clone()], 0), ([dismissal, job], 1)] {
        let (_directory, store) = empty_store();
        store.store(&records).unwrap();
        assert_eq!(listed(&store, Attention::Failed, None), []);
        store.flush().unwrap();
        sweep(&store, 1000);
        assert_eq!(listed(&store, Attention::Failed, None), []);
        assert_eq!(store.attention.range(..).count(), left_in_index);
    }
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
    // A table is swept only once half of it has expired.
    let expired = (2..5).map(|nth| finished(&format!("00000000-0010-7000-8000-00000000000{nth}"), 20));
    store.store(&Vec::from_iter(expired.chain(records.clone()))).unwrap();
    store.flush().unwrap();
    sweep(&store, 1000);
    assert_eq!(store.records().count(), 2);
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
    for some in records.chunks(2) {
        store.store(some).unwrap();
        store.flush().unwrap();
    }
    sweep(&store, 1000);
    assert_eq!(store.records().count(), 0);
}

/// The engine drops every table within a range, whatever its level.
#[test]
fn a_sweep_keeps_the_live_keys_of_a_table_and_of_those_within_it() {
    let (directory, store) = empty_store();
    let key = |nth: u32, finish| finished(&format!("00000000-0010-7000-8000-{nth:012}"), finish);
    let mut keys = Vec::from_iter((0..100).map(|nth| key(nth, 20)));
    keys.sort_by_key(|&(id, _)| id);
    keys[10].1.expires = None;
    keys[50].1.expires = Some(UnixMillis(1000));
    for table in [[&keys[..50], &keys[51..]].concat(), vec![keys[50].clone()]] {
        store.store(&table).unwrap();
        store.flush().unwrap();
    }
    sweep(&store, 1000);
    drop(store);
    let store = KeyStore::open(&directory.path().join("keys"), Index(0)).unwrap();
    assert_eq!(store.records().collect::<Result<Vec<_>>>().unwrap(), [keys[10].clone(), keys[50].clone()]);
}

/// Whoever fetches a snapshot hears from its sender only between the steps of a scan.
#[test]
fn a_scan_steps_over_no_expired_record_unseen() {
    let (directory, store) = empty_store();
    let result = JobState::Succeeded(vec![0; 10_000].into());
    let key = |nth: u64| finished(&format!("00000000-0010-7000-8000-{nth:012}"), if nth < 40 { 20 } else { 2000 });
    store.store(&Vec::from_iter((0..100).map(|nth| with_state(key(nth), result.clone(), 1)))).unwrap();
    store.flush().unwrap();
    sweep(&store, 1000);
    let on_disk: u64 = table_files(&directory).iter().map(|file| file.metadata().unwrap().len()).sum();
    assert!(on_disk < 11_000 * store.records().count() as u64);
}

#[test]
fn rot_that_a_merge_meets_is_damage() {
    let (directory, store) = empty_store();
    for entry in 1..=4 {
        let result = JobState::Succeeded(vec![0; 10_000].into());
        store.store(&[with_state(finished(&format!("order-{entry}"), 0), result, entry)]).unwrap();
        store.checkpoint(Index(entry)).unwrap();
    }
    let table = table_files(&directory).remove(0);
    let mut bytes = std::fs::read(&table).unwrap();
    bytes[5000] ^= 1;
    std::fs::write(table, bytes).unwrap();
    let ended = std::iter::repeat_with(|| store.tidy()).find(|step| !matches!(step, Ok(true)));
    assert!(matches!(ended, Some(Err(Error::Damaged(_)))), "{ended:?}");
}

#[test]
fn a_listing_writes_nothing_and_misses_nothing_that_is_written_meanwhile() {
    let (directory, store) = empty_store();
    let failed = |entry: u64| with_state(finished(&format!("order-{entry}"), 0), JobState::Failed(job()), entry);
    let all = Vec::from_iter((0..4 * LISTED_AT_ONCE as u64).map(failed));
    let (written, buffered): (Vec<_>, _) = all.iter().cloned().partition(|(_, record)| record.finished_at.0 % 3 == 0);
    store.store(&written).unwrap();
    store.flush().unwrap();
    store.store(&buffered).unwrap();

    let mut listing = store.needing_attention(Attention::Failed, None, UnixMillis(0)).map(Result::unwrap);
    let mut seen = Vec::from_iter(listing.by_ref().take(LISTED_AT_ONCE + 1));
    assert_eq!(table_files(&directory).len(), 1);
    store.flush().unwrap();
    seen.extend(listing);
    assert!(seen.iter().eq(all.iter().map(|(id, _)| id)));
}

#[test]
fn a_crowd_of_new_tables_is_merged_without_rewriting_the_old() {
    let (directory, store) = empty_store();
    store.store(&[finished("00000000-0010-7000-8000-000000000000", 20)]).unwrap();
    store.flush().unwrap();
    sweep(&store, 0);
    let old = table_files(&directory).remove(0);
    for entry in 1..=260 {
        store.store(&[finished(&format!("00000001-{entry:04}-7000-8000-000000000000"), 20)]).unwrap();
        store.checkpoint(Index(entry)).unwrap();
    }
    drop(store);
    let store = KeyStore::open(&directory.path().join("keys"), Index(260)).unwrap();
    assert!(old.exists() && store.records().count() == 261);
}

#[test]
fn a_watcher_is_cut_off_when_what_it_has_not_read_is_too_big() {
    let mut recent = Recent::new(Index(0));
    let record = vec![0; 100 << 20];
    let batch = Arc::new(Batch::new(&[(KeyId([0; KeyId::BYTES]), &record)], Index(1)));
    let [quick, slow] = [(); 2].map(|()| recent.watch(Index(0)));
    for _ in 0..10 {
        recent.add(batch.clone());
        quick.written.try_recv().unwrap();
    }
    assert_eq!(slow.written.try_iter().count(), 5);
    assert!(slow.written.try_recv().is_err_and(|error| error.is_disconnected()));
}

/// Finishes one key in each of these entries, and takes a snapshot after every hundred.
fn finish_each(store: &KeyStore, entries: std::ops::Range<u64>, key: fn(u64) -> String) {
    for entry in entries {
        store.store(&[with_state(finished(&key(entry), entry), JobState::Cancelled, entry)]).unwrap();
        if entry % 100 == 99 {
            store.checkpoint(Index(entry)).unwrap();
            while store.tidy().unwrap() {}
        }
    }
}

fn finishes_read(store: &KeyStore, since: u64) -> Vec<u64> {
    store.records_since(Index(since)).map(|entry| entry.unwrap().1.finished_at.0).collect()
}

#[test]
fn a_replica_that_has_been_away_costs_a_scan_of_what_it_missed_and_not_of_every_key() {
    const KEPT: u64 = 40_000;
    let timed = |entry: u64| format!("{:08x}-{:04x}-7000-8000-000000000000", entry >> 16, entry & 0xffff);
    let untimed = |entry: u64| format!("order-{entry}");
    for (key, most) in [(timed as fn(u64) -> String, KEPT / 20), (untimed, KEPT / 3)] {
        let directory = tempfile::tempdir().unwrap();
        let open = || KeyStore::open_with_tables_of(32 << 10, &directory.path().join("keys"), Index(0)).unwrap();
        let store = open();
        for first in (0..KEPT - 1000).step_by(3000) {
            let old = (first..first + 3000).map(|it| with_state(finished(&key(it), it), JobState::Cancelled, it));
            store.store(&Vec::from_iter(old)).unwrap();
            store.checkpoint(Index(first + 2999)).unwrap();
            while store.tidy().unwrap() {}
        }
        finish_each(&store, KEPT - 1000..KEPT + 200, key);
        drop(store);
        let store = open();
        finish_each(&store, KEPT + 200..KEPT + 400, key);

        let read = finishes_read(&store, KEPT - 1);
        assert!((KEPT..KEPT + 400).all(|missed| read.contains(&missed)));
        assert!(read.len() as u64 <= most, "{} keys were read, for 400 that were missed", read.len());
    }
}

#[test]
fn keys_that_were_fetched_early_or_written_just_before_a_crash_are_still_read_for_a_laggard() {
    let (directory, store) = empty_store();
    let key = |entry: u64| format!("order-{entry}");
    let write_early = |store: &KeyStore, entry| {
        store.store(&[with_state(finished(&key(entry), 0), JobState::Cancelled, entry)]).unwrap();
        store.flush().unwrap();
    };
    finish_each(&store, 0..100, key);
    write_early(&store, 350);
    drop(store);
    let store = KeyStore::open(&directory.path().join("keys"), Index(99)).unwrap();
    finish_each(&store, 100..400, key);
    // What a fetch has stored is not stored again.
    write_early(&store, 700);
    finish_each(&store, 400..700, key);
    store.checkpoint(Index(700)).unwrap();
    for since in (0..700).step_by(33) {
        let read = finishes_read(&store, since);
        assert!((since + 1..=700).all(|missed| read.contains(&missed)), "a key after {since} is missing");
    }
}

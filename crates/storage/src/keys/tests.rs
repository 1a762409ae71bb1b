mod holes;
mod power_cuts;
mod standby;

use std::{fs, time::Duration};

use gavel_core::*;
use tempfile::TempDir;

use super::*;
use crate::{Folder, backup};

const NOW: u64 = 1_800_000_000_000;
const FORMAT: ArchiveFormat =
    ArchiveFormat { since: Index(0), secret: Secret(7), version: 1, import_horizon: UnixMillis(0) };
const TINY: Layout = Layout { secret: 0, page_bytes: 256, segment_pages: 4 };

fn store_with(layout: Layout) -> (TempDir, KeyStore) {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(gavel_archive::Folder(directory.path().into()));
    let folder = KeyFolder { disk, seal: Seal::default(), sizes: KeySizes { layout, ..KeySizes::default() } };
    (directory, KeyStore::open(folder, None, fastrand::u64(..)).unwrap())
}

/// Even numbers have keys that carry their time.
fn finished(nth: u64, status: Status) -> (KeyId, Record) {
    let time = NOW + nth / 200;
    let timed = format!("{:08x}-{:04x}-7000-8000-{nth:012}", time >> 16, time & 0xffff);
    let id = KeyId::new(Kind::Job, &if nth.is_multiple_of(2) { timed } else { format!("order-{nth}") });
    let [saved, underway, finished] = [time + nth % 3, time + 9 + nth % 7, time + 30].map(UnixMillis);
    let expires = id.time().map(|_| finished).filter(|_| !status.is_dead_letter());
    let times = Times { saved_in: Epoch(3), saved, underway, finished }.pack(expires);
    (id, Record { expires, finished_at: Index(nth / 200), fingerprint: Fingerprint::NONE.with(&nth), status, times })
}

fn job(state: JobState) -> Status {
    Status::Job(JobStatus {
        state,
        queue: "parcels".into(),
        attempts: 1,
        error: None,
        retry_of: None,
        errors: Box::default(),
        wait: None,
    })
}

fn submission() -> Box<Keyed<JobSpec>> {
    let (queue, payload, retries) = ("parcels".into(), "box".into(), Retries::AtMostOnce);
    let spec = JobSpec {
        queue,
        payload,
        priority: 0,
        delay: Duration::ZERO,
        timeout: None,
        retries,
        retry_of: None,
        run_at: None,
        concurrency: None,
        options: Default::default(),
    };
    Box::new(Keyed::new(Kind::Job, "job".into(), spec))
}

fn order(nth: u64) -> TransactionStatus {
    let vote = |n: u64| Some(Vote::new(true, (&format!(r#"{{"left":{}}}"#, n * 7919 % 1000)).into()));
    let parts = [nth, nth * 31].map(|n| (format!("shard-{}", n * 277 % 600).into(), vote(n))).into();
    TransactionStatus {
        decision: Some(Decision::Commit),
        epoch: Epoch(3),
        applied: true,
        parts,
        jobs: Vec::new(),
        written_off: 0,
    }
}

/// Every kind of record, in more shapes than a block remembers.
fn assorted(count: u64) -> Vec<(KeyId, Record)> {
    let status = |nth: u64| match nth % 9 {
        0 => Status::Transaction(order(nth)),
        1 => {
            let no = Vote { yes: false, detail: "nö".into(), retryable: true, truncated: Some(true) };
            let parts = vec![("a".into(), Some(no)), ("é".into(), None), ("007".into(), None)].into();
            let decision = Some(Decision::Abort(AbortCause::Refused));
            Status::Transaction(TransactionStatus { decision, epoch: Epoch(nth), parts, ..order(nth) })
        }
        2 => {
            Status::Transaction(TransactionStatus { jobs: ["é.job-0", "è", ""].map(Key::from).into(), ..order(nth) })
        }
        3 => job(JobState::Succeeded(vec![0xff; nth as usize % 700].into())),
        4 => job(JobState::Cancelled),
        5 => job(JobState::Failed(submission())),
        6 => job(JobState::Lost(submission())),
        7 => {
            let (error, retry_of) = (Some("no tape".into()), Some(Box::new("first".into())));
            Status::Job(JobStatus {
                state: JobState::Cancelled,
                queue: "q".into(),
                attempts: 9,
                error,
                retry_of,
                errors: Box::default(),
                wait: None,
            })
        }
        _ => Status::Resolution(Box::new(Resolution { job: submission().id, listing: None, retry: None, by: None })),
    };
    let mut records = Vec::from_iter((0..count).map(|nth| finished(nth, status(nth))));
    for (_, record) in records.iter_mut().step_by(10) {
        let times = record.times();
        record.expires = Some(times.finished + Duration::from_millis(2));
        record.times = times.pack(record.expires);
    }
    records
}

fn holds(store: &KeyStore, (id, record): &(KeyId, Record)) -> bool {
    let Some(found) = store.get(*id).unwrap() else { return false };
    assert!(record.fingerprint.matches(found.fingerprint) && !Fingerprint::NONE.matches(found.fingerprint));
    assert_eq!(Record { fingerprint: record.fingerprint, ..found }, *record);
    true
}

fn listed(store: &KeyStore, kind: Attention, page: Option<Page>) -> Vec<KeyId> {
    store.needing_attention(kind, page).map(Result::unwrap).collect()
}

fn look_up(key: KeyId, job_keys: Vec<KeyId>) -> LookUp {
    LookUp {
        ticket: Ticket(1),
        caller: CallerId(0),
        is_for_read: false,
        is_for_new_work: false,
        is_for_follow_ups: false,
        parts: 0,
        key,
        job_keys,
        after: Index(0),
    }
}

#[test]
fn written_off_parts_and_actors_come_back() {
    let written_off = TransactionStatus { applied: false, written_off: 0b10, ..order(0) };
    let note = Resolution { job: submission().id, listing: None, retry: None, by: Some("ann".into()) };
    let records = [finished(0, Status::Transaction(written_off)), finished(1, Status::Resolution(Box::new(note)))];
    let (_directory, store) = store_with(Layout::new(0));
    store.append(records.clone(), Some(FORMAT)).unwrap();
    assert!(records.iter().all(|record| holds(&store, record)));
}

#[test]
fn every_record_comes_back_whether_staged_or_not() {
    let records = assorted(3000);
    for (page_bytes, format) in [(256, None), (256, Some(FORMAT)), (16 << 10, Some(FORMAT))] {
        let (_directory, store) = store_with(Layout { page_bytes, ..Layout::new(0) });
        store.append(records.clone(), format).unwrap();
        assert!(records.iter().all(|record| holds(&store, record)));
        assert_eq!(store.pin_current().unwrap().count(|_| true).unwrap(), 3000);
    }
}

#[test]
fn awkward_texts_and_numbers_come_back() {
    const PIECES: [&str; 9] = ["", "0", "00", "7", "999999999999999999", "18446744073709551616", "-", "é", "\0"];
    let mut random = fastrand::Rng::with_seed(1);
    let records = Vec::from_iter((0..5000).map(|nth| {
        let texts = [(); 5].map(|()| String::from_iter((0..random.u8(..4)).map(|_| random.choice(PIECES).unwrap())));
        let numbers = [(); 6].map(|()| random.choice([0, 1, NOW, 1 << 63, u64::MAX]).unwrap());
        let vote = Vote {
            yes: random.bool(),
            detail: texts[0].as_str().into(),
            retryable: random.bool(),
            truncated: random.choice([None, Some(false), Some(true)]).unwrap(),
        };
        let parts = texts[1..random.usize(1..=5)].iter().map(|it| (it.into(), random.bool().then(|| vote.clone())));
        let (parts, jobs) = (parts.collect(), texts[random.usize(..=5)..].iter().map(|it| it[..].into()).collect());
        let status = match random.bool() {
            true => Status::Transaction(TransactionStatus { parts, jobs, ..order(nth) }),
            false => job(JobState::Succeeded(texts[0].repeat(random.choice([1, 1, 300]).unwrap()).into())),
        };
        let [saved, underway, end, expiry, ..] = numbers.map(UnixMillis);
        let expires = random.bool().then_some(expiry);
        let times = Times { saved_in: Epoch(numbers[4]), saved, underway, finished: end }.pack(expires);
        let (id, record) = finished(nth, status);
        (id, Record { expires, times, finished_at: Index(numbers[5]), ..record })
    }));
    let (_directory, store) = store_with(Layout::new(0));
    store.append(records.clone(), Some(FORMAT)).unwrap();
    assert!(records.iter().all(|record| holds(&store, record)));
}

/// If this fails, replicas of two builds would write different pages. Add a version instead.
#[test]
fn the_bytes_of_version_1_never_change() {
    let (_directory, store) = store_with(Layout::new(0));
    store.append(assorted(500), Some(FORMAT)).unwrap();
    assert_eq!(store.pin_current().unwrap().marks.digest()[..16], *"aa46da9c1581f0d6");
}

#[test]
fn usual_records_take_under_42_bytes_of_pages() {
    let (_directory, store) = store_with(Layout::new(0));
    let result = |nth| job(JobState::Succeeded(format!("label-{nth}").into()));
    let status = |nth: u64| if nth.is_multiple_of(3) { result(nth) } else { Status::Transaction(order(nth)) };
    store.append((0..30_000).map(|nth| finished(nth, status(nth))), Some(FORMAT)).unwrap();
    let pages: u64 = Part::ALL.iter().map(|&part| store.stats(part).pages.end).sum();
    assert!(pages * 4096 < 30_000 * 42, "{} bytes each", pages * 4096 / 30_000);
}

#[test]
fn a_look_up_finds_the_record_and_the_first_job_key_that_is_taken() {
    let (_directory, store) = store_with(TINY);
    let records = assorted(22);
    store.append(records[..20].to_vec(), Some(FORMAT)).unwrap();
    let [timed, untimed, free] = [0, 19, 20].map(|nth| records[nth].0);

    let mut look_ups = vec![look_up(free, vec![free, timed]), look_up(free, vec![free]), look_up(untimed, Vec::new())];
    assert_eq!(store.rule_out(&mut look_ups).len(), 1);
    let found = look_ups.iter().map(|it| store.look_up(it, &mut 0).unwrap());
    assert_eq!(Vec::from_iter(found.map(|it| (it.record.is_some(), it.taken_job))), [(false, Some(1)), (true, None)]);
}

#[test]
fn failed_and_lost_jobs_are_listed_apart_in_order_from_any_one_until_they_are_resolved() {
    let (_directory, store) = store_with(TINY);
    let records = assorted(600);
    store.append(records.clone(), Some(FORMAT)).unwrap();
    for (kind, first) in [(Attention::Failed, 5), (Attention::Lost, 6)] {
        let all = Vec::from_iter(records[first..].iter().step_by(9).map(|(id, record)| (record.finished_at, *id)));
        let mut resolved = Vec::new();
        for step in [7, 2, 1, 1] {
            let left =
                |from: usize| Vec::from_iter(all[from..].iter().map(|it| it.1).filter(|id| !resolved.contains(id)));
            assert_eq!(listed(&store, kind, None), left(0));
            assert!(all.iter().enumerate().all(|(at, &page)| listed(&store, kind, Some(page)) == left(at + 1)));
            let after_first_entry = all.iter().position(|&(index, _)| index > Index(0)).unwrap();
            assert_eq!(listed(&store, kind, Some((Index(0), submission().id))), left(after_first_entry));

            for job in left(0).into_iter().step_by(step) {
                let dismissal = Resolution { job, listing: None, retry: None, by: None };
                let record = (dismissal.id(), finished(1, Status::Resolution(Box::new(dismissal))).1);
                store.append([record], Some(FORMAT)).unwrap();
                resolved.push(job);
            }
        }
    }
}

#[test]
fn imports_give_equal_bytes_wherever_the_snapshot_was_and_whatever_had_been_swept() {
    let records = assorted(2400);
    let format = ArchiveFormat { since: Index(10), import_horizon: UnixMillis(NOW + 35), ..FORMAT };
    let outlives = |horizon, record: &Record| record.expires.is_none_or(|time| time.0 >= horizon);
    let import = |in_snapshot: usize, swept_before: u64| {
        let (_directory, store) = store_with(Layout { segment_pages: 1000, ..TINY });
        let mut sorted =
            Vec::from_iter(records[..in_snapshot].iter().filter(|it| outlives(swept_before, &it.1)).cloned());
        sorted.sort_by_key(|&(id, _)| id);
        store.append(sorted, None).unwrap();
        store.append(records[in_snapshot..].to_vec(), Some(format)).unwrap();

        assert!(records.iter().all(|it| holds(&store, it) == outlives(NOW + 35, &it.1)));
        let mut failed = Vec::from_iter(records[5..].iter().step_by(9).filter(|it| outlives(NOW + 35, &it.1)));
        // Format 4 listed the jobs of one entry by their ids.
        failed.sort_by_key(|(id, it)| (it.finished_at, (it.finished_at < format.since).then_some(*id)));
        assert!(failed.iter().map(|it| it.0).eq(listed(&store, Attention::Failed, None)));
        store.pin_current().unwrap().marks
    };
    let marks = import(0, 0);
    assert!(marks.keys() < 2400 && marks == import(1200, NOW + 33) && marks == import(2000, NOW + 35));
}

#[test]
fn staged_keys_are_deleted_only_once_a_later_snapshot_is_saved() {
    let (directory, store) = store_with(TINY);
    let snapshot = Snapshot { term: Epoch(1), image: Image::default() };
    let save = || store.save_first(&Folder::new(directory.path().into()), &snapshot).unwrap();
    store.append(assorted(50), None).unwrap();
    save();
    let staged = store.pin_current().unwrap().marks;
    let is_there = || {
        while store.tidy().unwrap() {}
        store.0.folder.check(&staged).is_ok()
    };
    store.append([], Some(FORMAT)).unwrap();
    assert!(is_there());
    save();
    assert!(!is_there());
}

/// No look-up is answered until the entry has been stored.
#[test]
#[should_panic(expected = "one entry must not import every key")]
fn known_issue_the_upgrade_imports_every_key_at_once() {
    let (_directory, store) = store_with(KeySizes::default().layout);
    store.append((0..20_000).map(|nth| finished(nth, job(JobState::Cancelled))), None).unwrap();
    store.append([], Some(FORMAT)).unwrap();
    let marks = store.pin_current().unwrap().marks;
    assert!(marks.set.is_provisional || marks.keys() < 20_000, "one entry must not import every key");
}

#[test]
fn damage_to_staged_keys_calls_for_a_rebuild() {
    let (directory, store) = store_with(TINY);
    store.append(assorted(50), None).unwrap();
    fs::read_dir(directory.path()).unwrap().for_each(|file| fs::write(file.unwrap().path(), []).unwrap());
    assert!(matches!(store.append([], Some(FORMAT)), Err(Error::Damaged(_))));
}

/// The first page of a process's memory is not mapped, so reading that file fails as a bad sector does.
#[test]
fn a_read_error_among_staged_keys_is_no_damage() {
    let (directory, store) = store_with(TINY);
    store.append(assorted(50), None).unwrap();
    for path in Vec::from_iter(fs::read_dir(directory.path()).unwrap().map(|file| file.unwrap().path())) {
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
    }
    assert!(matches!(store.append([], Some(FORMAT)), Err(Error::Io(_))));
}

#[test]
fn a_damaged_page_gives_no_answer_until_it_is_repaired() {
    let ([(directory, store), (_other, peer)], records) = ([TINY; 2].map(store_with), assorted(100));
    [&store, &peer].iter().for_each(|it| it.append(records.clone(), Some(FORMAT)).unwrap());
    let files = Vec::from_iter(fs::read_dir(directory.path()).unwrap().map(|file| file.unwrap().path()));
    for file in &files {
        let mut bytes = fs::read(file).unwrap();
        bytes[100] ^= 1;
        fs::write(file, bytes).unwrap();
    }
    let is_declined = |record: &(KeyId, Record)| matches!(store.get(record.0), Err(Error::Unavailable(_)));
    assert!(records.iter().any(is_declined) && records.iter().all(|it| is_declined(it) || holds(&store, it)));

    for part in Part::ALL {
        while !store.scrub(part).unwrap() {}
    }
    let repair = |span: Span| store.repair(&span, &peer.pages(&span).unwrap()).unwrap();
    assert_eq!(store.damage().unwrap().into_iter().map(repair).sum::<u64>(), files.len() as u64);
    assert!(store.damage().unwrap().is_empty() && records.iter().all(|record| holds(&store, record)));
}

#[test]
fn a_backup_continues_only_its_own_history() {
    let ([(_one, store), (_other, fork)], records) = ([TINY; 2].map(store_with), assorted(300));
    let extend = |store: &KeyStore, range: std::ops::Range<usize>| {
        store.append(records[range].to_vec(), Some(FORMAT)).unwrap();
        store.pin_current().unwrap()
    };
    let (shared, _) = (extend(&store, 0..100), extend(&fork, 0..100));
    let (later, forked) = (extend(&store, 100..300), extend(&fork, 200..250));
    let spans = |own: &Pinned, base: &Pinned| own.spans_after(Some(base.marks.as_base())).unwrap();
    assert!(spans(&later, &shared).unwrap().iter().all(|it| it.pages.start == shared.span(it.part).pages.end));
    assert_eq!([spans(&later, &forked), spans(&shared, &later)], [None, None]);
}

#[test]
fn a_replica_that_still_has_a_page_cannot_continue_a_backup_from_after_its_return() {
    let (_directory, store) = store_with(TINY);
    store.append([], Some(FORMAT)).unwrap();
    let set = store.current();
    let shelf = || set.of(Part::Shelf).writer();
    (0..2).for_each(|number| shelf().append_block(number, &[set::key_of(submission().id)], b"job").unwrap());
    let behind = store.pin_current().unwrap();
    shelf().free_blocks([0]).unwrap();
    let ahead = store.pin_current().unwrap();
    assert_eq!(ahead.spans_after(Some(behind.marks.as_base())).unwrap(), Some(Vec::new()));
    assert_eq!(behind.spans_after(Some(ahead.marks.as_base())).unwrap(), None);
}

/// Finishes more keys, and forgets those that expire before the last of them.
fn finish_and_expire(store: &KeyStore, records: &[(KeyId, Record)]) -> Pinned {
    store.append(records.to_vec(), Some(FORMAT)).unwrap();
    let horizon = records.last().unwrap().1.times().finished;
    store.current().of(Part::Expiring).writer().expire(horizon.0).unwrap();
    store.pin_current().unwrap()
}

/// Any other error would stop the replica.
#[test]
fn a_scan_that_a_fetched_snapshot_overtakes_is_only_declined() {
    let ([(_one, store), (_other, peer)], records) = ([TINY; 2].map(store_with), assorted(1200));
    let scanned = finish_and_expire(&store, &records[..100]);
    let incoming = store.expect(finish_and_expire(&peer, &records).marks).unwrap();
    incoming.missing().iter().for_each(|span| incoming.receive(span, &peer.pages(span).unwrap()).unwrap());
    store.current().of(Part::Expiring).writer().adopt(incoming.marks.of(Part::Expiring)).unwrap();
    assert!(matches!(scanned.count(|_| true), Err(Error::Unavailable(_))));
    assert!(matches!(store.pages(&scanned.span(Part::Expiring)), Err(Error::Unusable(_))), "they are gone for good");
}

fn label() -> backup::Label {
    backup::Label { cluster: "c".into(), is_complete: true, horizon: UnixMillis(0), time_by_caller: None }
}

fn back_up(store: &KeyStore, base: Option<Base>) -> Vec<u8> {
    back_up_with(store, base, Image::default())
}

fn back_up_with(store: &KeyStore, base: Option<Base>, image: Image) -> Vec<u8> {
    let snapshot = Snapshot { term: Epoch(1), image };
    let (keys, mut file) = (store.pin_current().unwrap(), Vec::new());
    let mut writer = backup::Writer::new(
        &mut file,
        Default::default(),
        &backup::Header { marks: keys.marks.clone(), base: base.map(|base| base.extent) },
    )
    .unwrap();
    for piece in keys.spans_after(base).unwrap().unwrap().iter().flat_map(Span::pieces) {
        writer.add(piece.clone(), store.pages(&piece).unwrap()).unwrap();
    }
    writer.finish(&snapshot, label()).unwrap();
    file
}

#[test]
fn restoring_a_chain_takes_no_room_for_keys_that_had_expired_by_its_end() {
    let ([(_one, store), (directory, restored)], records) = ([TINY; 2].map(store_with), assorted(2000));
    let (mut chain, mut base) = (Vec::new(), None);
    // The second backup holds none of the first's timed keys, and the fourth needs some of the second's.
    for range in [0..200, 200..1600, 1600..1700, 1700..2000] {
        let keys = finish_and_expire(&store, &records[range]);
        chain.push(back_up(&store, base));
        base = Some(keys.marks.as_base());
    }

    let newest = store.pin_current().unwrap().marks;
    for file in chain {
        backup::read(&file[..], Some(backup::Destination { store: &restored, newest: Some(&newest) })).unwrap();
    }
    let live = newest.of(Part::Expiring).pages();
    let names = fs::read_dir(directory.path()).unwrap().map(|file| file.unwrap().file_name());
    let files = names.filter(|name| name.to_string_lossy().contains("expiring")).count() as u64;
    assert!(live.start > 0 && restored.expect(newest).unwrap().missing().is_empty());
    assert_eq!(files, live.end.div_ceil(TINY.segment_pages) - live.start / TINY.segment_pages);
}

/// Damage has the replica's data discarded and rebuilt, which a full disk must not cause.
#[test]
fn only_errors_that_show_missing_or_wrong_data_count_as_damage() {
    let is_damage = |error: fjall::Error| matches!(Error::from(error), Error::Damaged(_));
    assert!(!is_damage(fjall::Error::Io(std::io::ErrorKind::StorageFull.into())));
    assert!(!is_damage(fjall::Error::Locked));
    assert!(is_damage(fjall::Error::Io(std::io::ErrorKind::UnexpectedEof.into())));
}

#[test]
fn the_room_that_is_asked_for_an_index_is_enough_and_not_much_more() {
    let [(folder, source), (_other, receiver)] = [(); 2].map(|()| store_with(KeySizes::default().layout));
    source.append((0..100_000).map(|nth| finished(nth, job(JobState::Cancelled))), Some(FORMAT)).unwrap();
    let offered = source.pin_current().unwrap();
    offered.set.save_index(&offered.marks).unwrap();
    let files = crate::Disk::list(&Folder::new(folder.path().into())).unwrap();
    let taken: u64 = files.iter().filter(|(name, _)| gavel_archive::is_index_file(name)).map(|file| file.1).sum();
    let asked = receiver.expect(offered.marks.clone()).unwrap().index_bytes();
    assert!((taken..taken * 3 / 2).contains(&asked), "{asked} bytes for an index of {taken}");
    assert_eq!(offered.index_bytes(), 0, "its own pages are indexed already");
}

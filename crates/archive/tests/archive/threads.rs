//! Look-ups beside appending and merging.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
        mpsc,
    },
    thread,
    time::Duration,
};

use fastrand::Rng;
use gavel_archive::{Entry, Folder, Layout, Mark, Settings};

use crate::replica::*;

#[test]
fn a_stalled_read_holds_up_nothing_and_survives_the_merge_of_its_run() {
    let log = Log::random(&mut Rng::with_seed(1), TINY, 600, false);
    let mut replica = Replica::new(&log, SMALL);
    replica.apply(100).unwrap();
    replica.settle().unwrap();
    let (key, entry) =
        log.model(100).0.into_iter().find(|(_, entry)| entry.is_some_and(|it| it.record.0 < 1020)).unwrap();
    let ((stalled, is_stalled), (release, is_released)) = (mpsc::channel(), mpsc::channel());
    replica.disk.state().before_read = Some(Box::new(move || {
        stalled.send(()).unwrap();
        is_released.recv_timeout(Duration::from_secs(300)).expect("the others waited for this read");
    }));

    let archive = replica.archive.clone();
    let reader = thread::spawn(move || archive.get(key).unwrap());
    is_stalled.recv().unwrap();
    replica.finish();
    replica.check();
    release.send(()).unwrap();
    assert_eq!(reader.join().unwrap().as_ref(), entry.map(|entry| &entry.record));
}

#[test]
fn a_read_whose_segment_expired_after_the_probe_finds_nothing() {
    let log = Log::random(&mut Rng::with_seed(1), TINY, 900, true);
    let mut replica = Replica::new(&log, SMALL);
    replica.apply(100).unwrap();
    replica.settle().unwrap();
    let (key, _) = log.model(100).0.into_iter().find(|(_, entry)| entry.is_some_and(|it| it.record.0 < 1020)).unwrap();
    let probe = replica.archive.probe(&[key]).pop().unwrap().unwrap();
    replica.finish();
    assert_eq!(replica.archive.read(&probe).unwrap(), None);
}

/// Step `n` writes key `n`, and writes key `n - LAG` again. On real files.
#[test]
fn readers_see_every_append_that_has_returned_while_it_merges_and_expires() {
    const STEPS: u64 = 60_000;
    const LAG: u64 = 700;
    const KEPT: u64 = 20_000;
    let directory = tempfile::tempdir().unwrap();
    let settings =
        Settings { table_keys: 1000, filter_bytes: 30_000, run_pages: 2000, step_pages: 4, ..Settings::default() };
    let empty = Mark::empty(Layout { page_bytes: 512, segment_pages: 200, ..TINY }, 0).unwrap();
    let (archive, mut writer, mut maintainer) =
        gavel_archive::open::<Numbered>(Arc::new(Folder(directory.path().into())), settings, &empty).unwrap();
    let done = AtomicU64::new(0);

    thread::scope(|scope| {
        scope.spawn(|| {
            while maintainer.step().unwrap() || done.load(SeqCst) < STEPS {
                maintainer.scrub().unwrap();
            }
        });
        for seed in 0..2 {
            let (archive, done) = (&archive, &done);
            scope.spawn(move || {
                let mut dice = Rng::with_seed(seed);
                while let before @ ..STEPS = done.load(SeqCst) {
                    let n = (before + 100).saturating_sub(dice.u64(..25_000) >> dice.u8(..8));
                    let found = archive.get(key(n, None)).unwrap().map(|record| record.0);
                    let after = done.load(SeqCst) + 50;
                    match found {
                        None => assert!(n >= before || n + KEPT < after, "{n} is missing at {before}"),
                        Some(step) if step == n => assert!(n < after && n + LAG >= before, "{n} is stale at {before}"),
                        Some(step) => assert!(step == n + LAG && step < after),
                    }
                }
            });
        }

        for start in (0..STEPS).step_by(50) {
            let entry = |n, step| Entry { key: key(n, None), expires: Some(step), record: (step, Vec::new()) };
            let both =
                |step: u64| [Some(step), step.checked_sub(LAG)].into_iter().flatten().map(move |n| entry(n, step));
            writer.append(&(start..start + 50).flat_map(both).collect::<Vec<_>>()).unwrap();
            writer.expire(start.saturating_sub(KEPT)).unwrap();
            done.store(start + 50, SeqCst);
            if start % 1000 == 0 {
                archive.sync().unwrap();
                archive.saved(&writer.mark().unwrap());
            }
        }
    });
    assert!(archive.stats().pages.start > 0);
}

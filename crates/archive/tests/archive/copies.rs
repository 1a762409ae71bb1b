//! Catching up, backups and restores.

use std::sync::Arc;

use fastrand::Rng;
use gavel_archive::{Error, Layout};

use crate::replica::*;

#[test]
fn each_backup_copies_only_what_is_new_and_the_chain_restores() {
    let log = Log::random(&mut Rng::with_seed(1), TINY, 1000, false);
    let (mut source, mut backup) = (Replica::new(&log, SMALL), Replica::new(&log, SMALL));
    while !source.is_done() {
        let before = source.mark().pages().end;
        source.apply(170).unwrap();
        source.save().unwrap();
        backup = backup.restart_on(backup.disk.after_kill());
        let copied = backup.catch_up(&source, 7).unwrap();
        assert_eq!(copied, (source.mark().pages().end - before) as usize * TINY.page_bytes);
    }
    assert!(backup.disk.files(".index").is_empty());

    let mut restored = Replica::new(&log, SMALL);
    restored.catch_up(&backup, 100).unwrap();
    restored.maintainer.warm_up().unwrap();
    restored.check();
    restored.check_equals(&source);
}

#[test]
fn a_copy_that_expiry_overtakes_goes_on_to_a_newer_mark() {
    let log = Log::random(&mut Rng::with_seed(1), TINY, 1500, true);
    let (mut peer, mut replica) = (Replica::new(&log, SMALL), Replica::new(&log, SMALL));
    replica.apply(30).unwrap();
    peer.apply(300).unwrap();
    let (old, next) = (peer.mark(), replica.mark().pages().end);
    replica.writer.receive(&old, next, &peer.archive.pages(next..next + 9).unwrap()).unwrap();
    assert!(matches!(replica.writer.adopt(&old), Err(Error::Invalid(_))));
    replica.check();

    peer.finish();
    assert!(matches!(peer.archive.pages(replica.writer.missing(&old)), Err(Error::OutOfRange { .. })));
    replica.catch_up(&peer, 4).unwrap();
    replica.settle().unwrap();
    replica.check();
    replica.check_equals(&peer);
    assert!(matches!(replica.writer.adopt(&old), Err(Error::Invalid(_))));
}

#[test]
fn pages_that_catching_up_skipped_are_not_reported_as_damage() {
    let log = Log::random(&mut Rng::with_seed(1), TINY, 600, true);
    let (peer, mut replica) = (Replica::finished(&log, SMALL), Replica::new(&log, SMALL));
    replica
        .writer
        .receive(&peer.mark(), peer.mark().pages().start, &peer.archive.pages(peer.mark().pages()).unwrap())
        .unwrap();
    replica.writer.adopt(&peer.mark()).unwrap();
    assert!(matches!(replica.archive.pages(0..1), Err(Error::OutOfRange { .. })));
}

/// Two logs that share their first 100 commands.
fn fork() -> (Arc<Log>, Arc<Log>) {
    let one = Log::random(&mut Rng::with_seed(1), TINY, 400, false);
    let other = Log::random(&mut Rng::with_seed(2), TINY, 800, false);
    let commands = [&one.commands[..100], &other.commands[400..]].concat();
    (one, Arc::new(Log { layout: TINY, commands }))
}

#[test]
fn after_a_restore_nothing_of_the_lost_history_is_found() {
    let (lost, restored) = fork();
    for mut dice in seeds(20) {
        let mut old = Replica::new(&lost, SMALL);
        old.apply(100).unwrap();
        old.save().unwrap();
        let backup = old.snapshot.clone();
        old.finish();

        let mut new = Replica::open(&restored, old.disk.after_kill(), SMALL, &backup).unwrap();
        new = new.restart_on(new.disk.after_power_cut(&mut dice));
        new.finish();
        new.check();
        let kept = restored.model(0).0;
        for key in lost.model(0).0.into_keys().filter(|key| !kept.contains_key(key)) {
            assert_eq!(new.archive.get(key).unwrap(), None);
        }
        new.check_equals(&Replica::finished(&restored, SMALL));
    }
}

#[test]
fn pages_and_marks_of_another_history_are_refused() {
    let (one, other) = fork();
    let stranger = Replica::finished(&other, SMALL);
    let mut replica = Replica::new(&one, SMALL);
    replica.apply(200).unwrap();
    replica.save().unwrap();
    assert!(matches!(replica.catch_up(&stranger, 5), Err(Error::Diverged { .. })));
    replica.check();

    let opened = Replica::open(&one, stranger.disk.after_kill(), SMALL, &replica.snapshot);
    assert!(matches!(opened, Err(Error::Diverged { .. })));

    let page = replica.mark().pages().end - 6;
    replica.disk.tamper(&format!("{:012}.pages", page / 5), |bytes| bytes[page as usize % 5 * 128] ^= 1);
    let copy = stranger.archive.pages(page..page + 1).unwrap();
    assert!(matches!(replica.archive.repair(page, &copy), Err(Error::Diverged { .. })));

    let foreign = Log::random(&mut Rng::with_seed(1), Layout { secret: 1, ..TINY }, 400, false);
    assert!(matches!(replica.catch_up(&Replica::finished(&foreign, SMALL), 5), Err(Error::Invalid(_))));
}

#[test]
fn a_copy_that_the_replicas_own_log_overtakes_goes_on() {
    let log = Log::random(&mut Rng::with_seed(1), TINY, 600, false);
    let (peer, mut replica) = (Replica::finished(&log, SMALL), Replica::new(&log, SMALL));
    let target = peer.mark();
    for first in target.pages().step_by(5) {
        if first % 50 == 0 && first < target.pages().end / 4 {
            replica.apply(40).unwrap();
        }
        let bytes = peer.archive.pages(first..target.pages().end.min(first + 5)).unwrap();
        replica.writer.receive(&target, first, &bytes).unwrap();
    }
    assert_eq!(replica.catch_up(&peer, 1).unwrap(), 0);
    replica.check_equals(&peer);
}

#[test]
fn a_hold_keeps_expired_segments_until_it_is_dropped() {
    let log = Log::random(&mut Rng::with_seed(1), TINY, 1500, true);
    let mut peer = Replica::new(&log, SMALL);
    peer.apply(300).unwrap();
    let (hold, pages) = (peer.archive.hold(), peer.mark().pages());
    let before = peer.archive.pages(pages.clone()).unwrap();
    peer.finish();
    assert!(peer.archive.pages(pages.clone()).unwrap() == before);

    drop(hold);
    peer.settle().unwrap();
    assert!(matches!(peer.archive.pages(pages), Err(Error::OutOfRange { .. })));
    peer.check_equals(&Replica::finished(&log, SMALL));
}

//! Catching up, backups, restores and imports.

use std::sync::Arc;

use fastrand::Rng;
use gavel_archive::{Error, Importer, Key, Layout};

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
    replica.writer.receive(&old, &peer.archive.pages(next..next + 9).unwrap()).unwrap();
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
    replica.writer.receive(&peer.mark(), &peer.archive.pages(peer.mark().pages()).unwrap()).unwrap();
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
fn imports_give_equal_bytes_whatever_had_expired_and_wherever_they_restarted() {
    let mut dice = Rng::with_seed(1);
    let mut rows: Vec<_> = (0..900)
        .map(|n| {
            let mut id = [0; 24];
            dice.fill(&mut id);
            id[0] &= 0x7f;
            let time = dice.u16(..1000);
            if n % 3 > 0 {
                id[..7].copy_from_slice(&[0x80, 0, 0, 0, 0, (time >> 8) as u8, time as u8]);
            }
            assert_eq!(Key::from_id(&id).time, (n % 3 > 0).then_some(time.into()));
            (id, Key::from_id(&id).time, (n, Vec::new()))
        })
        .collect();
    rows.sort();

    let log = Log::random(&mut dice, TINY, 0, false);
    let mut import = |dropped_before: u64, batch: usize| {
        let mut importer = Importer { horizon: 200, keep_after: 900, last: None };
        let mut both = [Replica::new(&log, SMALL), Replica::new(&log, SMALL)];
        let held: Vec<_> = rows.iter().filter(|row| row.1.is_none_or(|time| time >= dropped_before)).cloned().collect();
        for batch in held.chunks(batch) {
            let [expiring, kept] = &mut both;
            importer.import(batch.to_vec(), &mut expiring.writer, &mut kept.writer).unwrap();
            let again = importer.import(batch.to_vec(), &mut expiring.writer, &mut kept.writer);
            assert!(matches!(again, Err(Error::Invalid(_))));
            for replica in &mut both {
                replica.save().unwrap();
                *replica = replica.restart_on(replica.disk.after_power_cut(&mut dice));
                replica.settle().unwrap();
            }
        }
        both
    };
    let ([expiring, kept], others) = (import(0, 1000), import(150, 37));
    expiring.check_equals(&others[0]);
    kept.check_equals(&others[1]);
    for (id, expires, record) in &rows {
        let find = |replica: &Replica| replica.archive.get(Key::from_id(id)).unwrap();
        let only_if = |is_here: bool| is_here.then(|| record.clone());
        assert_eq!(find(&expiring), only_if(expires.is_some_and(|time| (200..=900).contains(&time))));
        assert_eq!(find(&kept), only_if(expires.is_none_or(|time| time > 900)));
    }
}

//! Crashes, failed writes and a full disk.

use std::{io::ErrorKind, sync::Arc};

use fastrand::Rng;
use gavel_archive::{Entry, Error, Result};

use crate::replica::*;

/// Applies part of the log, catches up with the peer, and applies the rest, unless the disk fails first.
fn live(replica: &mut Replica, peer: &Replica, mut dice: Rng) -> Result<()> {
    while !replica.is_done() {
        replica.act(&mut dice)?;
        if (100..peer.applied).contains(&replica.applied) {
            replica.catch_up(peer, 3)?;
        }
    }
    replica.save()?;
    replica.settle()
}

fn recover(replica: &mut Replica, reference: &Replica) {
    replica.maintainer.warm_up().unwrap();
    replica.check();
    replica.finish();
    replica.check();
    replica.check_equals(reference);
}

fn at_every_change(mut test: impl FnMut(Replica, &Replica, &Replica, Rng, u64)) {
    for (mut dice, expiring) in seeds(4).zip([false, true].into_iter().cycle()) {
        let log = Log::random(&mut dice, TINY, 300, expiring);
        let reference = Replica::finished(&log, SMALL);
        let mut peer = Replica::new(&log, SMALL);
        peer.apply(dice.usize(130..260)).unwrap();
        peer.save().unwrap();
        let mut whole = Replica::new(&log, SMALL);
        let first = whole.disk.state().changes + 1;
        live(&mut whole, &peer, dice.clone()).unwrap();
        let last = whole.disk.state().changes;
        assert!(last > 300);
        (first..=last).for_each(|change| test(Replica::new(&log, SMALL), &peer, &reference, dice.clone(), change));
    }
}

#[test]
fn a_crash_at_any_step_and_another_during_recovery_lose_nothing_that_was_saved() {
    at_every_change(|mut replica, peer, reference, dice, change| {
        replica.disk.state().stop_at = Some(change);
        assert!(live(&mut replica, peer, dice).is_err());
        let mut dice = Rng::with_seed(change);
        recover(&mut replica.restart_on(replica.disk.after_power_cut(&mut dice)), reference);

        let disk = replica.disk.after_kill();
        disk.state().stop_at = Some(dice.u64(1..30));
        if let Ok(mut again) = Replica::open(&replica.log, disk.clone(), SMALL, &replica.snapshot) {
            _ = live(&mut again, peer, dice.fork());
            replica = again;
        }
        recover(&mut replica.restart_on(disk.after_power_cut(&mut dice)), reference);
    });
}

#[test]
fn after_one_failed_operation_it_carries_on_or_says_that_it_has_stopped() {
    at_every_change(|mut replica, peer, reference, dice, change| {
        replica.disk.state().fail_at = Some(change);
        assert!(matches!(live(&mut replica, peer, dice.clone()), Err(Error::Io(_))));
        match live(&mut replica, peer, dice) {
            Ok(()) => {}
            Err(Error::Stopped) => replica = replica.restart_on(replica.disk.after_kill()),
            Err(error) => panic!("{error}"),
        }
        recover(&mut replica, reference);
    });
}

#[test]
fn a_failed_sync_is_never_followed_by_one_that_succeeds() {
    let mut replica = Replica::new(&Log::random(&mut Rng::with_seed(1), TINY, 50, false), SMALL);
    replica.apply(50).unwrap();
    let next = replica.disk.state().changes + 1;
    replica.disk.state().fail_at = Some(next);
    assert!(matches!(replica.archive.sync(), Err(Error::Io(_))));
    assert!(matches!(replica.archive.sync(), Err(Error::Stopped)));
    assert!(matches!(replica.writer.mark(), Err(Error::Stopped)));
    replica.check();
}

#[test]
fn a_full_disk_refuses_writes_and_still_answers_even_after_a_restart() {
    let is_full = |error: &Error| matches!(error, Error::Io(error) if error.kind() == ErrorKind::StorageFull);
    for mut dice in seeds(100) {
        let log = Log::random(&mut dice, TINY, 600, false);
        let mut replica = Replica::new(&log, SMALL);
        replica.disk.state().capacity = Some(dice.usize(..30_000));
        let error = loop {
            if let Err(error) = replica.apply(1) {
                break error;
            }
            assert!(!replica.is_done());
            replica.save().unwrap();
            assert!(replica.settle().err().is_none_or(|error| is_full(&error)));
        };
        assert!(is_full(&error), "{error}");
        assert!(matches!(replica.apply(1), Err(Error::Stopped)));
        replica.check();

        let disk = replica.disk.after_kill();
        disk.state().capacity = Some(0);
        let mut replica = replica.restart_on(disk);
        replica.maintainer.warm_up().unwrap();
        replica.check();
        replica.disk.state().capacity = None;
        recover(&mut replica, &Replica::finished(&log, SMALL));
    }
}

#[test]
fn expiry_frees_a_full_disk() {
    let mut replica = Replica::new(&Log::random(&mut Rng::with_seed(1), TINY, 600, true), SMALL);
    replica.apply(600).unwrap();
    let used = replica.disk.state().used();
    replica.disk.state().capacity = Some(used);
    assert!(replica.settle().is_err());
    replica.save().unwrap();
    while !matches!(replica.maintainer.step(), Ok(false)) {}
    assert!(replica.disk.state().used() < used);
    replica.check();
}

#[test]
fn one_record_that_expires_late_holds_back_no_later_file() {
    let expiry = |n: u64| if n == 0 { 1 << 40 } else { n };
    let entry = |n| Command::Append(Entry { key: key(n, Some(n)), expires: Some(expiry(n)), record: (n, Vec::new()) });
    let commands = (0..600).map(entry).chain([Command::Expire(1000)]).collect();
    let replica = Replica::finished(&Arc::new(Log { layout: TINY, commands }), SMALL);
    assert!(replica.disk.files(".pages").len() <= 2, "files of expired records must be deleted");
}

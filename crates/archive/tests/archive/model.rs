//! Without faults in the disk: answers, bytes and costs.

use fastrand::Rng;
use gavel_archive::{Entry, Error, Layout, Settings};

use crate::replica::*;

#[test]
fn answers_match_a_map_and_bytes_match_a_replica_that_never_restarted() {
    for mut dice in seeds(150) {
        let (layout, expiring) = (random_layout(&mut dice), dice.bool());
        let log = Log::random(&mut dice, layout, 700, expiring);
        check_against_a_map(log, dice);
    }
}

#[test]
fn so_do_they_when_late_records_leave_holes() {
    let mut with_holes = 0;
    for mut dice in seeds(150) {
        let layout = random_layout(&mut dice);
        let log = Log::random(&mut dice, layout, 700, true).with_late_records(&mut dice);
        with_holes += usize::from(Replica::finished(&log, SMALL).mark().runs(0).count() > 1);
        check_against_a_map(log, dice);
    }
    assert!(with_holes > 50);
}

fn check_against_a_map(log: std::sync::Arc<Log>, mut dice: Rng) {
    let mut peer = Replica::new(&log, random_settings(&mut dice));
    let mut replica = Replica::new(&log, random_settings(&mut dice));
    while !replica.is_done() {
        replica.act(&mut dice).unwrap();
        match dice.u8(..60) {
            0..3 => {
                replica.settings = random_settings(&mut dice);
                let disk =
                    if dice.bool() { replica.disk.after_kill() } else { replica.disk.after_power_cut(&mut dice) };
                replica = replica.restart_on(disk);
            }
            3 => {
                peer.apply(replica.applied.saturating_sub(peer.applied) + dice.usize(..300)).unwrap();
                peer.save().unwrap();
                replica.catch_up(&peer, dice.u64(1..9)).unwrap();
            }
            4..14 => {
                let errors = replica.errors();
                let has_gap = replica.archive.stats().unindexed_pages > 0;
                assert!(errors.iter().all(|error| has_gap && matches!(error, Error::Indexing)), "{errors:?}");
            }
            14..17 => {
                replica.maintainer.warm_up().unwrap();
                replica.check();
            }
            _ => {}
        }
    }
    replica.finish();
    replica.check();
    replica.check_equals(&Replica::finished(&log, SMALL));
    let stats = replica.archive.stats();
    assert!(stats.filter_bytes <= replica.settings.filter_bytes);
    assert_eq!(replica.disk.files(".index").len(), stats.runs, "no index file is left over");
    assert!(replica.disk.files("-new").is_empty());
}

fn empty(layout: Layout, settings: Settings) -> Replica {
    Replica::new(&Log::random(&mut Rng::with_seed(0), layout, 0, false), settings)
}

fn append(replica: &mut Replica, numbers: std::ops::Range<u64>, timed: bool) {
    let entry = |n| Entry { key: key(n, timed.then_some(n)), expires: timed.then_some(n), record: (n, Vec::new()) };
    replica.writer.append(&numbers.map(entry).collect::<Vec<_>>()).unwrap();
    replica.save().unwrap();
}

fn probes_that_need_reads(replica: &Replica, numbers: std::ops::Range<u64>, timed: bool) -> usize {
    let keys: Vec<_> = numbers.map(|n| key(n, timed.then_some(n))).collect();
    replica.archive.probe(&keys).iter().flatten().count()
}

#[test]
fn merging_keeps_steps_short_and_filters_working_without_doubling_their_memory() {
    const KEYS: u64 = 1 << 16;
    let settings = Settings { table_keys: 250, ..SMALL };
    let mut replica = empty(Layout { page_bytes: 256, segment_pages: 64, ..TINY }, settings);
    for done in (1024..=KEYS).step_by(1024) {
        append(&mut replica, done - 1024..done, false);
        loop {
            let before = replica.disk.state().bytes_moved;
            if !replica.maintainer.step().unwrap() {
                break;
            }
            assert!(replica.disk.state().bytes_moved - before <= 16 * 256, "a step is bounded");
            assert!(replica.archive.stats().filter_bytes <= done * 2 + 4096);
            assert!(probes_that_need_reads(&replica, KEYS..KEYS + 64, false) < 16);
        }
    }
    assert!(replica.archive.stats().runs <= 12);
    assert!(probes_that_need_reads(&replica, KEYS..2 * KEYS, false) < KEYS as usize / 40);
    assert!((0..KEYS).all(|n| replica.archive.get(key(n, None)).unwrap() == Some((n, Vec::new()))));
}

#[test]
fn past_the_filters_budget_old_keys_are_counted_and_timed_keys_still_need_no_read() {
    let mut replica = empty(TINY, Settings { table_keys: 500, filter_bytes: 10_000, ..SMALL });
    append(&mut replica, 0..20_000, false);
    replica.settle().unwrap();
    let stats = replica.archive.stats();
    assert!((9_000..=10_000).contains(&stats.filter_bytes), "{stats:?}");
    assert!((13_000..15_000).contains(&stats.unfiltered_keys), "{stats:?}");
    assert_eq!(probes_that_need_reads(&replica, 20_000..21_000, true), 0);
    assert!((0..21_000).all(|n| replica.archive.get(key(n, None)).unwrap().is_some() == (n < 20_000)));
}

#[test]
fn with_expiry_the_disk_stays_level_and_new_keys_need_no_filter() {
    let mut replica = empty(TINY, Settings { filter_bytes: 0, run_pages: 60, ..SMALL });
    let mut used = Vec::new();
    for now in (100..20_000).step_by(100) {
        assert_eq!(probes_that_need_reads(&replica, now..now + 100, true), 0);
        replica.writer.expire(now.saturating_sub(2000)).unwrap();
        append(&mut replica, now..now + 100, true);
        replica.settle().unwrap();
        used.push(replica.disk.state().used());
    }
    assert!(used[30..].iter().all(|&bytes| bytes < used[30] * 115 / 100), "{used:?}");
    assert_eq!(replica.archive.get(key(17_000, Some(17_000))).unwrap(), None);
    assert!(replica.archive.get(key(17_900, Some(17_900))).unwrap().is_some());
}

#[test]
fn a_block_that_spans_an_expiry_which_was_never_saved_is_found_after_a_restart() {
    let mut replica = empty(TINY, SMALL);
    let long = Entry { key: key(0, None), expires: Some(0), record: (0, vec![b'x'; 700]) };
    replica.writer.append(std::slice::from_ref(&long)).unwrap();
    append(&mut replica, 1..100, true);
    replica = replica.restart_on(replica.disk.after_kill());
    replica.writer.expire(1).unwrap();
    replica.settle().unwrap();

    replica = replica.restart_on(replica.disk.after_kill());
    replica.settle().unwrap();
    assert_eq!(replica.archive.get(long.key).unwrap(), Some(long.record));
}

#[test]
fn a_few_keys_behind_a_long_spill_are_found_although_their_hashes_are_far_apart() {
    for secret in 0..20 {
        let mut replica = empty(Layout { secret, ..TINY }, Settings { table_keys: 1000, ..SMALL });
        let number = |n| if n % 400 == 0 { n } else { 1 };
        let entry = |n| Entry { key: key(number(n), None), expires: None, record: (n, Vec::new()) };
        replica.writer.append(&(0..4400).map(entry).collect::<Vec<_>>()).unwrap();
        replica.finish();
        assert!((0..4400).step_by(400).all(|n| replica.archive.get(key(n, None)).unwrap() == Some((n, Vec::new()))));
    }
}

#[test]
fn many_restarts_leave_few_runs() {
    let mut replica = empty(TINY, Settings { table_keys: 64, ..SMALL });
    let (mut dice, mut done) = (Rng::with_seed(1), 0);
    for _ in 0..200 {
        let count = [5, 20, 300][dice.usize(..3)];
        append(&mut replica, done..done + count, false);
        done += count;
        replica = replica.restart_on(replica.disk.after_kill());
        replica.settle().unwrap();
        assert!(replica.archive.stats().runs <= 15);
    }
}

#[test]
fn a_key_that_is_written_often_spills_over_many_buckets_and_the_newest_wins() {
    let mut replica = empty(TINY, Settings { table_keys: 100, ..SMALL });
    let entry = |n| Entry { key: key(if n % 2 == 0 { 0 } else { n }, None), expires: None, record: (n, Vec::new()) };
    replica.writer.append(&(0..3000).map(entry).collect::<Vec<_>>()).unwrap();
    append(&mut replica, 5000..5300, false);
    replica.settle().unwrap();
    assert_eq!(replica.archive.get(key(0, None)).unwrap().unwrap().0, 2998);
    assert!((1..3000).all(|n| replica.archive.get(key(n, None)).unwrap().is_some() == (n % 2 == 1)));
}

/// One key in 200 finishes three retention periods after its time, and is then kept for a period like any other.
#[test]
fn the_disk_stays_level_with_keys_that_finish_late_and_across_restarts() {
    const PERIOD: u64 = 2000;
    let mut replica = empty(TINY, Settings { run_pages: 60, ..SMALL });
    let late_key = |now: u64| key(1_000_000 + now, Some(now - 3 * PERIOD));
    let mut used = Vec::new();
    for now in (3 * PERIOD..14 * PERIOD).step_by(200) {
        replica.writer.expire(now - PERIOD).unwrap();
        replica.writer.append(&[Entry { key: late_key(now), expires: Some(now), record: (now, Vec::new()) }]).unwrap();
        append(&mut replica, now..now + 200, true);
        replica.settle().unwrap();
        if now.is_multiple_of(PERIOD) {
            replica = replica.restart_on(replica.disk.after_kill());
            replica.settle().unwrap();
        }
        used.push(replica.disk.state().used());
    }
    assert!(used.iter().all(|&bytes| bytes < used[10] * 2), "the disk must stay level: {used:?}");
    assert_eq!(replica.archive.get(late_key(12 * PERIOD)).unwrap(), None);
    assert!((13 * PERIOD..14 * PERIOD).step_by(200).all(|now| replica.archive.get(late_key(now)).unwrap().is_some()));
}

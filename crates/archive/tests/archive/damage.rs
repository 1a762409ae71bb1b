//! Damage is an error and never a wrong answer, and a peer's pages mend it.

use fastrand::Rng;
use gavel_archive::{Disk, Error, Mark};

use crate::replica::*;

/// Scrubs and repairs until all is well, and returns how many pages were fetched.
fn heal(replica: &mut Replica, peer: &Replica) -> u64 {
    let mut fetched = 0;
    loop {
        match replica.maintainer.scrub() {
            Ok(false) => {}
            Ok(true) => break,
            Err(Error::Damaged { page }) => fetched += replica.repair(page, peer),
            Err(error) => panic!("{error}"),
        }
    }
    replica.settle().unwrap();
    replica.check();
    replica.check_equals(peer);
    fetched
}

#[test]
fn a_flipped_bit_in_any_byte_of_any_file_gives_no_wrong_answer_and_is_mended() {
    let mut dice = Rng::with_seed(1);
    let log = Log::random(&mut dice, TINY, 60, false);
    let peer = Replica::finished(&log, SMALL);
    assert!(peer.archive.stats().runs >= 2);
    for (name, bytes) in peer.disk.files("") {
        for at in 0..bytes.len() {
            let mut replica = peer.restart_on(peer.disk.after_kill());
            let is_running = at % 2 == 0;
            if is_running {
                replica.maintainer.warm_up().unwrap();
            }
            replica.disk.tamper(&name, |bytes| bytes[at] ^= 1 << dice.u8(..8));
            if !is_running {
                replica = replica.restart_on(replica.disk.after_kill());
                _ = replica.maintainer.warm_up();
            }
            let errors = replica.errors();
            assert!(errors.iter().all(|error| matches!(error, Error::Damaged { .. } | Error::Indexing)), "{errors:?}");
            assert_eq!(heal(&mut replica, &peer), u64::from(name.ends_with(".pages")), "{name} at {at}");
        }
    }
}

#[test]
fn the_scrub_finds_damage_in_an_index_file_that_nobody_reads() {
    let log = Log::random(&mut Rng::with_seed(1), TINY, 200, false);
    let peer = Replica::finished(&log, SMALL);
    let (name, bytes) = peer.disk.files(".index").pop_first().unwrap();
    for at in [9, 80, bytes.len() - 1] {
        let mut replica = Replica::finished(&log, SMALL);
        replica.disk.tamper(&name, |bytes| bytes[at] ^= 1);
        let damaged = replica.disk.files(&name).remove(&name).unwrap();
        heal(&mut replica, &peer);
        assert!(replica.disk.files(".index").values().all(|bytes| *bytes != damaged));
    }
}

#[test]
fn files_that_are_lost_cut_zeroed_or_swapped_during_merges_give_no_wrong_answer() {
    for mut dice in seeds(200) {
        let (layout, expiring) = (random_layout(&mut dice), dice.bool());
        let log = Log::random(&mut dice, layout, 500, expiring);
        let peer = Replica::finished(&log, SMALL);
        let mut replica = Replica::new(&log, random_settings(&mut dice));
        while !replica.is_done() {
            replica.act(&mut dice).unwrap();
        }
        replica.save().unwrap();

        let files = replica.disk.files("");
        for name in files.keys().filter(|_| dice.u8(..5) == 0).collect::<Vec<_>>() {
            let other = dice.choice(files.values()).unwrap().clone();
            match dice.u8(..5) {
                0 => replica.disk.remove(name).unwrap(),
                1 => replica.disk.tamper(name, |bytes| bytes.truncate(dice.usize(..=bytes.len()))),
                2 => replica.disk.tamper(name, |bytes| bytes.fill(0)),
                3 => replica.disk.tamper(name, |bytes| bytes.rotate_left(layout.page_bytes.min(files[name].len()))),
                _ => replica.disk.tamper(name, |bytes| bytes.iter_mut().zip(other).for_each(|(own, it)| *own = it)),
            }
        }
        if dice.bool() {
            replica = replica.restart_on(replica.disk.after_kill());
        }
        for _ in 0..10 {
            (0..dice.u8(..20)).for_each(|_| _ = replica.maintainer.step());
            replica.errors();
        }
        // A draft that was damaged is found only once it is a run.
        while let Err(error) = replica.settle() {
            match error {
                Error::Damaged { page } => assert_eq!(replica.repair(page, &peer), 1),
                Error::Io(error) => assert_eq!(error.kind(), std::io::ErrorKind::NotFound),
                error => panic!("{error}"),
            }
        }
        heal(&mut replica, &peer);
    }
}

#[test]
fn an_emptied_directory_is_not_taken_for_an_empty_archive() {
    let peer = Replica::finished(&Log::random(&mut Rng::with_seed(1), TINY, 200, true), SMALL);
    let mut replica = peer.restart_on(Default::default());
    assert!(matches!(replica.maintainer.warm_up(), Err(Error::Damaged { .. })));
    assert!(!replica.errors().is_empty());
    assert_eq!(heal(&mut replica, &peer), peer.mark().pages().count() as u64);
}

#[test]
fn a_repair_survives_a_power_cut_and_damaged_pages_are_not_passed_on() {
    let mut dice = Rng::with_seed(1);
    let log = Log::random(&mut dice, TINY, 200, false);
    let (peer, replica) = (Replica::finished(&log, SMALL), Replica::finished(&log, SMALL));
    replica.disk.tamper("000000000001.pages", |bytes| bytes.fill(9));
    assert!(matches!(replica.archive.pages(3..12), Err(Error::Damaged { page: 5 })));

    let mut copy = peer.archive.pages(3..12).unwrap();
    assert!(matches!(replica.archive.repair(4, &copy), Err(Error::Invalid(_))));
    assert!(matches!(replica.archive.repair(3, &copy[1..]), Err(Error::Invalid(_))));
    copy[300] ^= 1;
    assert!(matches!(replica.archive.repair(3, &copy), Err(Error::Invalid(_))));
    copy[300] ^= 1;
    assert_eq!(replica.archive.repair(3, &copy).unwrap(), 5);
    replica.restart_on(replica.disk.after_power_cut(&mut dice)).check_equals(&peer);
}

#[test]
fn a_damaged_mark_is_refused() {
    let bytes = Replica::finished(&Log::random(&mut Rng::with_seed(1), TINY, 100, true), SMALL).snapshot.0;
    for bit in 0..bytes.len() * 8 {
        let mut damaged = bytes.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(Mark::from_bytes(&damaged).is_err());
        assert!(Mark::from_bytes(&bytes[..bit / 8]).is_err());
    }
}

#[test]
fn a_round_of_the_scrub_ends_although_pages_come_faster_than_it_reads() {
    let ends_a_round = |records_per_step| {
        let mut replica = Replica::new(&Log::random(&mut Rng::with_seed(0), TINY, 10_100, false), SMALL);
        replica.apply(100).unwrap();
        (0..200).any(|_| {
            replica.apply(records_per_step).unwrap();
            replica.maintainer.scrub().unwrap()
        })
    };
    assert!(ends_a_round(0), "an idle archive is the control");
    assert!(ends_a_round(50), "a round of the scrub must end");
}

/// It has saved its index with each of many marks.
fn replica_with_saved_index(dice: &mut Rng) -> Replica {
    let expiring = dice.bool();
    let settings = gavel_archive::Settings { table_keys: dice.usize(1..400), ..SMALL };
    let mut replica = Replica::new(&Log::random(dice, TINY, 300, expiring), settings);
    while !replica.is_done() {
        replica.apply(dice.usize(1..12)).unwrap();
        (0..dice.u8(..12)).for_each(|_| _ = replica.maintainer.step().unwrap());
        replica.maintainer.save_index(&replica.mark()).unwrap();
        let killed = replica.restart_on(replica.disk.after_kill());
        assert_eq!(killed.archive.stats().unindexed_pages, 0, "the last mark's index outlasts the writing of the next");
        replica.save().unwrap();
    }
    replica.settle().unwrap();
    assert!(replica.disk.files(".index").len() <= replica.archive.stats().runs + 10);
    replica
}

fn rot_some_pages(replica: &Replica, dice: &mut Rng) -> Vec<u64> {
    let count = dice.usize(1..20);
    let pages = dice.choose_multiple(replica.mark().runs(0).flatten(), count);
    for page in &pages {
        let (segment, nth) = (page / TINY.segment_pages, (page % TINY.segment_pages) as usize);
        replica.disk.tamper(&format!("{segment:012}.pages"), |bytes| bytes[nth * TINY.page_bytes + 30] ^= 1);
    }
    pages
}

#[test]
fn damaged_pages_cost_no_more_keys_after_a_start_than_before() {
    for mut dice in seeds(50) {
        let replica = replica_with_saved_index(&mut dice);
        rot_some_pages(&replica, &mut dice);
        let mut restarted = replica.restart_on(replica.disk.after_kill());
        restarted.settle().unwrap();
        assert_eq!(restarted.errors().len(), replica.errors().len());
    }
}

#[test]
fn a_copy_with_stand_ins_refuses_the_same_keys_until_it_is_repaired() {
    for mut dice in seeds(100) {
        let source = replica_with_saved_index(&mut dice);
        let (mark, lost) = (source.mark(), rot_some_pages(&source, &mut dice));
        let mut copy = Replica::new(&source.log, random_settings(&mut dice));
        for page in mark.runs(0).flatten() {
            let bytes = source.archive.pages(page..page + 1).or_else(|_| source.archive.stand_in(page));
            copy.writer.receive(&mark, page, &bytes.unwrap()).unwrap();
        }
        copy.catch_up(&source, 1).and_then(|_| copy.settle()).unwrap();
        assert_eq!(copy.errors().len(), source.errors().len());
        assert!(copy.archive.repair(lost[0], &source.archive.stand_in(lost[0]).unwrap()).is_err());
        assert_eq!(heal(&mut copy, &Replica::finished(&source.log, SMALL)), lost.len() as u64);
    }
}

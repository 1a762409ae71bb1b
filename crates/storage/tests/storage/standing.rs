//! How far a starting replica trusts its disk.

use std::{fs, ops::RangeInclusive};

use gavel_core::{
    Epoch, Index, ReplicaId, Snapshot, UnixMillis,
    consensus::{
        HardState, Member,
        Standing::{Confirmed, Stale, Unvouched},
    },
    state::{Image, RestorePlan},
};
use gavel_storage::{Recovered, Witness, WitnessFile, WitnessPlace, frame, log::Mark};

use crate::{
    machine::{LIMITS, Machine, edit, rot_last_byte},
    samples::{self, EPOCH, entries},
};

fn restored_from_before(indexes: RangeInclusive<u64>) -> Machine {
    let machine = Machine::used();
    let restore = machine.back_up_log();
    machine.acknowledge(indexes);
    restore();
    machine
}

#[test]
fn a_restart_keeps_the_entries_the_vote_and_the_standing() {
    let machine = Machine::used();
    for least_claim in 1..=2 {
        let log = machine.start();
        let hard = HardState { least_claim, place: log.hard.place, ..samples::write(1..=3).hard };
        assert_eq!((log.hard, log.entries), (hard, entries(1..=3)));
    }
}

/// Under any other, an upgrade would look like a reboot, and need every replica. The fixtures hold no witness.
#[test]
fn the_witness_has_the_subject_that_format_4_gave_it() {
    let machine = Machine::used();
    let subject = "format 4\ncluster tallow\nreplica replica-1\nchecksum 94ee9af8\n";
    assert!(WitnessFile::open(&machine.witness(), subject).unwrap().recall().is_some());
}

#[test]
fn a_new_clusters_disk_is_unvouched() {
    assert_eq!(Machine::formatted().standing(), Unvouched);
}

#[test]
fn an_empty_disk_is_stale_however_often_it_restarts() {
    let machine = Machine::empty();
    assert_eq!([machine.standing(), machine.standing()], [Stale, Stale]);
}

#[test]
fn a_wiped_disk_is_stale_even_if_it_is_formatted_again() {
    let machine = Machine::used();
    fs::remove_dir_all(machine.data()).unwrap();
    machine.lock().unwrap().format().unwrap();
    assert_eq!(machine.standing(), Stale);
}

#[test]
fn after_a_reboot_the_disk_is_unvouched_and_a_new_witness_does_not_change_that() {
    let machine = Machine::used();
    machine.reboot();
    assert_eq!([machine.standing(), machine.standing()], [Unvouched, Unvouched]);
    assert_eq!(machine.start().entries, entries(1..=3));
}

#[test]
fn an_old_copy_is_stale_and_a_reboot_does_not_forget_it() {
    let machine = restored_from_before(4..=5);
    assert_eq!(machine.standing(), Stale);
    machine.reboot();
    assert_eq!(machine.standing(), Stale);
}

/// Every start on an empty disk writes the same first frame, so a copy may well pass through the witness's mark.
#[test]
fn a_start_on_an_empty_disk_does_not_vouch_for_a_copy_that_is_restored_next() {
    for trust_disk in [false, true] {
        let mut machine = Machine::empty();
        machine.trust_disk = trust_disk;
        machine.acknowledge(1..=3);
        let restore = machine.back_up_log();
        machine.acknowledge(4..=5);
        machine.lock().unwrap().set_aside().unwrap();
        assert_eq!(machine.standing(), Stale);
        restore();
        assert_eq!([machine.standing(), machine.standing()], [Stale, Stale]);
    }
}

#[test]
fn a_copy_from_before_a_rebuild_is_stale_although_its_log_is_the_longer() {
    for trust_disk in [false, true] {
        let mut machine = Machine::used();
        machine.trust_disk = trust_disk;
        (4..=9).for_each(|index| machine.acknowledge(index..=index));
        let restore = machine.back_up_log();
        machine.lock().unwrap().set_aside().unwrap();
        machine.acknowledge(1..=12);
        machine.save_snapshot(8);
        restore();
        assert_eq!(machine.standing(), Stale);
    }
}

#[test]
fn a_second_crash_before_the_witness_hears_of_the_recovery_costs_nothing() {
    let machine = Machine::used();
    let earlier = fs::read(machine.witness()).unwrap();
    machine.acknowledge(4..=5);
    machine.save_snapshot(5);
    fs::write(machine.witness(), earlier).unwrap();
    assert_eq!(machine.standing(), Confirmed);
}

#[test]
fn a_start_on_an_older_copy_does_not_vouch_for_a_newer_one() {
    let machine = Machine::used();
    let restore_older = machine.back_up_log();
    machine.reboot();
    machine.acknowledge(4..=5);
    let restore_newer = machine.back_up_log();
    machine.acknowledge(6..=7);
    machine.reboot();
    restore_older();
    assert_eq!(machine.standing(), Unvouched);
    restore_newer();
    assert_eq!(machine.standing(), Unvouched);
}

#[test]
fn an_old_copy_with_no_witness_is_unvouched() {
    let machine = restored_from_before(4..=5);
    machine.reboot();
    assert_eq!(machine.standing(), Unvouched);
}

#[test]
fn a_different_history_of_the_same_length_is_stale() {
    let (machine, twin) = (Machine::used(), Machine::used());
    machine.acknowledge(4..=5);
    twin.acknowledge(4..=6);
    fs::copy(machine.witness(), twin.witness()).unwrap();
    assert_eq!(twin.standing(), Stale);
}

#[test]
fn a_crash_between_the_sync_and_the_witness_costs_nothing() {
    let machine = Machine::used();
    let earlier = fs::read(machine.witness()).unwrap();
    machine.acknowledge(4..=5);
    fs::write(machine.witness(), earlier).unwrap();
    let log = machine.start();
    assert_eq!((log.hard.standing, log.entries), (Confirmed, entries(1..=5)));
}

#[test]
fn a_torn_write_that_was_never_acknowledged_costs_nothing() {
    let machine = Machine::used();
    let mut log = machine.open().unwrap().recovered.log;
    let (earlier, synced) = (fs::read(machine.witness()).unwrap(), fs::read(machine.newest_segment()).unwrap());
    log.append(&samples::write(4..=5));
    log.sync().unwrap();
    fs::write(machine.witness(), earlier).unwrap();
    edit(&machine.newest_segment(), |bytes| {
        let synced = frame::without_padding(&synced);
        bytes[..synced.len()].copy_from_slice(synced);
        bytes.truncate(bytes.len() - 1);
    });
    let log = machine.start();
    assert_eq!((log.hard.standing, log.entries), (Confirmed, entries(1..=3)));
}

#[test]
fn rot_in_an_acknowledged_write_is_not_taken_for_a_torn_tail() {
    let machine = Machine::used();
    machine.acknowledge(4..=5);
    rot_last_byte(&machine.newest_segment());
    assert_eq!(machine.standing(), Stale);
}

#[test]
fn rot_in_the_middle_of_the_log_is_stale_after_a_reboot_and_what_follows_it_is_kept() {
    let mut machine = Machine::used();
    let mut log = machine.open().unwrap().recovered.log;
    for index in 4..=40 {
        log.append(&samples::write(index..=index));
        log.sync().unwrap();
    }
    machine.reboot();
    machine.trust_disk = true;
    let segment = machine.newest_segment();
    edit(&segment, |bytes| {
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
    });
    let rotten = fs::read(&segment).unwrap();

    assert_eq!([machine.standing(), machine.standing()], [Stale, Stale]);
    let left = fs::read(&segment).unwrap().len();
    let kept = format!("damaged/1/{}.from-{left}.cut", segment.file_name().unwrap().display());
    assert_eq!(fs::read(machine.data().join(kept)).unwrap(), rotten[left..]);
}

#[test]
fn losing_the_newest_segment_makes_the_disk_stale() {
    let machine = Machine::used();
    machine.acknowledge(4..=5);
    fs::remove_file(machine.newest_segment()).unwrap();
    assert_eq!(machine.standing(), Stale);
}

#[test]
fn a_rotten_witness_vouches_for_nothing() {
    for place in 0.. {
        let machine = Machine::used();
        let intact = fs::read(machine.witness()).unwrap();
        // A record's length varies with its checksum. What follows it was left by a longer one, and is never read.
        if place >= frame::length(intact.first_chunk().unwrap()).unwrap() {
            break;
        }
        edit(&machine.witness(), |bytes| bytes[place] ^= 1);
        assert_eq!(machine.standing(), Unvouched, "byte {place}");
    }
}

#[test]
fn a_witness_speaks_only_of_its_own_replica() {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    WitnessFile::open(&path, "replica-1").unwrap().record(Mark::default()).unwrap();
    let recall = |subject| WitnessFile::open(&path, subject).unwrap().recall();
    assert_eq!([recall("replica-1"), recall("replica-2")], [Some(Mark::default()), None]);
}

#[test]
fn a_lasting_witness_is_not_believed_once_a_run_has_done_without_it() {
    let mut machine = Machine::formatted();
    machine.has_lasting_witness = true;
    machine.acknowledge(1..=3);
    assert_eq!(machine.standing(), Confirmed);
    let left = std::fs::read(machine.witness()).unwrap();

    machine.has_lasting_witness = false;
    let Recovered { mut log, contents, .. } = machine.open().unwrap().recovered;
    assert_eq!(contents.hard.standing, Unvouched);
    let mut write = samples::write(4..=4);
    write.hard.least_claim = contents.hard.least_claim;
    write.hard.generation.as_mut().unwrap().number += 1;
    log.append(&write);
    log.sync().unwrap();

    machine.has_lasting_witness = true;
    std::fs::write(machine.witness(), left).unwrap();
    assert_eq!(machine.standing(), Unvouched);
}

#[test]
fn an_operators_trust_stands_in_for_a_missing_witness_but_overrules_no_evidence() {
    let rebooted = Machine::used();
    rebooted.reboot();
    for (mut machine, standing) in [
        (rebooted, Confirmed),
        (Machine::formatted(), Unvouched),
        (restored_from_before(4..=5), Stale),
        (Machine::empty(), Stale),
    ] {
        machine.trust_disk = true;
        assert_eq!(machine.standing(), standing);
    }
}

fn restore_to(machine: &Machine, backup: Image) {
    let first = Member { id: ReplicaId(1), name: "a".into(), address: "a:1".into(), votes: true };
    let (now, horizon) = (UnixMillis(5000), UnixMillis(0));
    let plan = RestorePlan {
        backup_time_by_caller: None,
        now,
        first,
        others: Vec::new(),
        horizon,
        rerun_jobs: false,
        epoch_above: None,
        is_time_checked: false,
    };
    let snapshot = backup.restore_from_backup(plan, |_| Ok::<_, ()>(None), |_| Ok(())).unwrap();
    let directory = machine.lock().unwrap();
    directory.format_from(&snapshot, &directory.create_keys().unwrap()).unwrap();
}

#[test]
fn the_lost_clusters_witness_does_not_judge_a_restored_disk_but_its_own_does() {
    let machine = Machine::used();
    fs::remove_dir_all(machine.data()).unwrap();
    restore_to(&machine, samples::snapshot(3).image);
    let put_back = machine.back_up_log();
    assert_eq!(machine.standing(), Unvouched);
    machine.acknowledge(4..=4);
    put_back();
    assert_eq!(machine.standing(), Stale);
}

#[test]
fn a_drill_leaves_a_live_replicas_witness_alone() {
    let (live, drill, empty) = (Machine::used(), Machine::empty(), Machine::empty());
    restore_to(&drill, samples::snapshot(3).image.for_drill(1));
    for machine in [&drill, &empty] {
        std::os::unix::fs::symlink(live.witness(), machine.witness()).unwrap();
    }
    assert!(drill.open().is_err());
    let (directory, witness) = (live.lock().unwrap(), WitnessPlace { path: live.witness(), is_lasting: false });
    let running = directory.open(&witness, LIMITS, false, UnixMillis(0)).unwrap();
    assert!(empty.open().is_err());
    assert_eq!(running.recovered.contents.hard.standing, Confirmed);
}

#[test]
fn a_restored_disk_is_not_trusted_until_it_has_opened_an_epoch_however_often_it_is_started() {
    let mut machine = Machine::empty();
    restore_to(&machine, samples::snapshot(3).image);
    machine.trust_disk = true;
    assert_eq!([machine.standing(), machine.standing()], [Unvouched; 2]);
    machine.acknowledge(4..=4);
    machine.reboot();
    assert_eq!(machine.standing(), Confirmed);
}

#[test]
fn a_snapshot_within_the_log_keeps_the_entries_on_both_sides_of_it() {
    let machine = Machine::used();
    machine.save_snapshot(2);
    let log = machine.start();
    assert_eq!((log.hard.standing, log.base, log.entries), (Confirmed, Index(0), entries(3..=3)));
}

#[test]
fn the_log_continues_from_a_fetched_snapshot_that_it_never_heard_of() {
    let machine = Machine::used();
    machine.save_snapshot(10);
    let log = machine.start();
    assert_eq!((log.hard.standing, log.base, log.entries), (Confirmed, Index(10), Vec::new()));

    machine.acknowledge(11..=12);
    assert_eq!(machine.start().entries, entries(11..=12));
}

#[test]
fn a_fetched_snapshot_raises_the_term_but_confirms_nothing() {
    let machine = Machine::empty();
    machine.save_snapshot(10);
    let hard = machine.start().hard;
    assert_eq!((hard.term, hard.vote, hard.standing), (EPOCH, None, Stale));
}

#[test]
fn a_snapshot_clears_the_vote_only_if_its_term_is_later() {
    let voted = samples::write(1..=3).hard.vote;
    for (term, vote) in [(EPOCH, voted), (Epoch(EPOCH.0 + 1), None)] {
        let machine = Machine::used();
        machine.save_snapshot(2);
        machine.save_with_key(&Snapshot { term, ..samples::snapshot(2) }, "done");
        let hard = machine.start().hard;
        assert_eq!((hard.term, hard.vote), (term, vote));
    }
}

#[test]
fn a_disk_that_has_recorded_a_doubt_keeps_it_although_the_witness_has_not_heard() {
    let machine = Machine::used();
    let mut log = machine.open().unwrap().recovered.log;
    let earlier = fs::read(machine.witness()).unwrap();
    let mut write = samples::write(4..=4);
    write.hard.standing = Unvouched;
    log.append(&write);
    log.sync().unwrap();
    fs::write(machine.witness(), earlier).unwrap();
    assert_eq!(machine.standing(), Unvouched);
}

#[test]
fn a_disk_that_has_given_way_says_so_until_it_is_found_to_have_lost_something() {
    for fault in ["none", "reboot", "old copy", "damage"] {
        let machine = Machine::used();
        let mut log = machine.open().unwrap().recovered.log;
        let mut write = |indexes| {
            let mut write = samples::write(indexes);
            (write.hard.standing, write.hard.has_given_way) = (Stale, true);
            log.append(&write);
            log.sync().unwrap();
        };
        write(4..=4);
        let restore = machine.back_up_log();
        write(5..=5);
        match fault {
            "reboot" => machine.reboot(),
            "old copy" => restore(),
            "damage" => rot_last_byte(&machine.newest_segment()),
            _ => {}
        }
        for _ in 0..2 {
            let hard = machine.start().hard;
            assert_eq!((hard.standing, hard.has_given_way), (Stale, ["none", "reboot"].contains(&fault)), "{fault}");
        }
    }
}

#[test]
fn a_log_that_falls_short_of_its_intent_lacks_nothing_if_it_reaches_its_witness() {
    for has_rebooted in [false, true] {
        let machine = Machine::used();
        let mut log = machine.open().unwrap().recovered.log;
        let earlier = fs::read(machine.witness()).unwrap();
        log.set_intents(true);
        log.append(&samples::write(4..=4));
        log.sync().unwrap();
        fs::write(machine.witness(), earlier).unwrap();
        rot_last_byte(&machine.newest_segment());
        if has_rebooted {
            machine.reboot();
        }
        let recovered = machine.open().unwrap().recovered;
        assert_eq!(recovered.may_lack_last_write, has_rebooted);
        assert_eq!(recovered.contents.hard.standing, if has_rebooted { Unvouched } else { Confirmed });
    }
}

#[test]
fn the_least_claim_rises_with_each_start_and_follows_the_clock_only_upwards() {
    let machine = Machine::used();
    let witness = WitnessPlace { path: machine.witness(), is_lasting: false };
    let start = |wall| machine.lock().unwrap().open(&witness, LIMITS, false, UnixMillis(wall)).unwrap();
    assert_eq!([5000, 10].map(|wall| start(wall).recovered.contents.hard.least_claim), [5000, 5001]);
}

#[test]
fn trust_is_not_witnessed_until_the_run_has_saved_a_generation() {
    let mut machine = Machine::used();
    fs::remove_file(machine.witness()).unwrap();
    machine.trust_disk = true;
    let hard = machine.start().hard;
    assert_eq!((hard.standing, hard.generation), (Confirmed, None));
    machine.trust_disk = false;
    assert_eq!(machine.standing(), Unvouched);
}

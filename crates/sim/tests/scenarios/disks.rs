//! Replicas that come back with old, empty or doubtful disks.

use std::cell::Cell;

use gavel_core::consensus::Assurance::*;
use gavel_proto::Code;
use gavel_sim::{Fault::*, File, Loss, Move as How, Order, Substitute, World, ms};

use crate::{Script, code, story};

/// Leaves "x" on A, B and C alone, with a backup of C from before.
fn commit_on_a_bare_majority(world: &mut World, [a, _, c, d, e]: [usize; 5]) {
    world.all([BackUp(c), Partition(vec![d, e])]);
    world.save(a, "x");
}

#[test]
fn an_amnesiac_cannot_elect_those_who_never_knew() {
    let with_witness = [Loss::Nothing, Loss::Power];
    for (reboot, loss) in with_witness.into_iter().flat_map(|it| [(it, Loss::Disk), (it, Loss::SinceBackup)]) {
        story(|world, replicas @ [_, b, c, d, e]| {
            commit_on_a_bare_majority(world, replicas);
            world.all([Crash(c, reboot), Crash(c, loss), Partition(vec![c, d, e]), Start(c)]);
            world.expect_no_service(&[c, d, e]);

            world.inject(Partition(vec![b, c, d, e]));
            world.await_service(c);
            assert!(world.job(c, "x").is_ok());
        });
    }
}

#[test]
fn a_start_on_an_empty_disk_does_not_make_a_backup_look_current() {
    story(|world, replicas @ [_, _, c, d, e]| {
        // The backup's history begins with a start on an empty disk too.
        let first_start = world.now();
        world.all([SetClockError(c, 0), Crash(c, Loss::Disk), Start(c)]);
        world.await_service(c);
        commit_on_a_bare_majority(world, replicas);
        // A start writes down the time, so only with the same time do the two histories begin alike.
        let since = world.now().as_millis() as i64 - first_start.as_millis() as i64;
        world.all([SetClockError(c, -since), Crash(c, Loss::Disk), Partition(vec![c, d, e]), Start(c)]);
        world.all([SetClockError(c, 0), Crash(c, Loss::SinceBackup), Start(c)]);
        world.expect_no_service(&[c, d, e]);
    });
}

#[test]
fn an_amnesiac_cannot_help_a_deposed_leader_commit() {
    story(|world, [a, b, c, _, e]| {
        world.all([Pause(a, ms(1000)), Pause(b, ms(1000)), Partition(vec![a, b])]);
        world.save(c, "x");
        // E forgets the new epoch, and is all that A lacks for a majority in the old one.
        world.all([Crash(e, Loss::Disk), Partition(vec![a, b, e]), Start(e)]);
        assert_eq!(code(&world.ask(a, Order::job("y"))), Code::OutcomeUnknown);
    });
}

#[test]
fn a_roll_call_binds_an_old_disk_to_the_best_log_that_it_heard_of() {
    story(|world, replicas @ [_, _, c, d, e]| {
        commit_on_a_bare_majority(world, replicas);
        world.all(replicas.map(|replica| Crash(replica, Loss::Power)));
        world.all([Crash(c, Loss::SinceBackup), Heal]);
        world.all(replicas.map(Start));
        // Long enough for the roll, and too short for an election.
        world.run(ms(60));
        world.inject(Partition(vec![c, d, e]));
        world.expect_no_service(&[c, d, e]);
    });
}

#[test]
fn after_a_blackout_service_resumes_once_every_replica_is_back() {
    story(|world, replicas @ [a, b, c, d, e]| {
        world.save(a, "x");
        world.all(replicas.map(|replica| Crash(replica, Loss::Power)));
        world.all([a, b, c, d].map(Start));
        world.expect_no_service(&[a, b, c, d]);
        world.inject(Start(e));
        world.await_service(e);
        assert!(world.job(e, "x").is_ok());
    });
}

#[test]
fn a_blackout_while_a_stale_replica_has_the_longest_log_is_no_deadlock() {
    story(|world, replicas @ [a, b, c, d, e]| {
        world.all([a, b, c, d].map(|replica| StallLog(replica, ms(1000))));
        world.all([Crash(e, Loss::Disk), Start(e)]);
        world.run(ms(300));
        world.all(replicas.map(|replica| Crash(replica, Loss::Power)));
        world.all(replicas.map(Start));
        world.await_service(e);
    });
}

#[test]
fn with_two_down_a_restarted_process_serves_and_a_rebooted_machine_waits_for_an_operator() {
    story(|world, [a, b, c, d, e]| {
        world.all([a, b, c].map(|replica| Crash(replica, Loss::Nothing)));
        world.inject(Start(c));
        world.await_service(c);

        world.all([Crash(c, Loss::Power), Start(c)]);
        world.expect_no_service(&[c, d, e]);
        world.inject(TrustDisk(c, DiskIsCurrent));
        world.await_service(c);
    });
}

#[test]
fn a_failed_sync_is_not_taken_for_a_good_one_after_a_restart() {
    for operation in 0..6 {
        story(|world, [a, b, ..]| {
            world.inject(FailDiskOperation(b, operation));
            world.save(a, "x");
            world.run(ms(1000));
            world.all([Crash(b, Loss::Power), Start(b)]);
            world.await_service(b);
        });
    }
}

#[test]
fn a_flipped_bit_is_repaired_from_the_others() {
    let noticed = Cell::new(0);
    // About half the flips harm nothing, and any change to the simulator draws them afresh.
    for keys in (30..40).take_while(|&keys| keys < 35 || noticed.get() < 25) {
        story(|world, [a, b, ..]| {
            (0..keys).for_each(|n| world.save(a, &format!("key-{n}")));
            world.all([Crash(b, Loss::Bit), Start(b)]);
            noticed.update(|count| count + u32::from(!world.is_confirmed(b)));
            world.await_service(b);
            assert!(world.job(b, "key-29").is_ok());
        });
    }
    assert!(noticed.get() >= 25, "25 flips should land where they do harm, not {noticed:?}");
}

#[test]
fn a_replica_that_says_it_has_recovered_has_that_on_its_disk() {
    story(|world, [_, b, ..]| {
        world.all([Crash(b, Loss::Disk), Start(b)]);
        assert!(world.run_until(ms(5000), |world| world.is_confirmed(b)));
        world.all([Crash(b, Loss::Nothing), Start(b)]);
        assert!(world.is_confirmed(b), "it must not be stale again");
    });
}

#[test]
fn a_directory_that_was_left_in_a_move_cannot_elect_those_who_never_knew() {
    let moves = [(How::ToEmptyDisk, false), (How::ByCopy, false), (How::ByCopy, true), (How::ByTrustedCopy, false)];
    for (how, is_trusted_later) in moves {
        story(|world, [a, b, c, d, e]| {
            world.all([Move(c, how), Start(c)]);
            world.all(is_trusted_later.then_some(TrustDisk(c, OriginalIsGone)));
            world.await_service(c);
            world.run(ms(100));
            world.all([Crash(d, Loss::Nothing), Crash(e, Loss::Nothing)]);
            world.save(a, "x");
            world.all([Crash(c, Loss::SinceMove), Partition(vec![c, d, e]), Start(c), Start(d), Start(e)]);
            world.expect_no_service(&[c, d, e]);

            world.inject(Partition(vec![b, c, d, e]));
            world.await_service(c);
            assert!(world.job(c, "x").is_ok());
        });
    }
}

#[test]
fn a_replica_that_goes_back_with_its_witness_cannot_elect_those_who_heard_from_it_since() {
    for loss in [Loss::WithWitness, Loss::WithMemory] {
        story(|world, [a, b, c, d, e]| {
            world.inject(BackUp(c));
            world.run(ms(1000));
            world.inject(Partition(vec![d, e]));
            world.save(a, "x");
            world.all([Crash(c, loss), Partition(vec![c, d, e]), Start(c)]);
            assert_eq!(world.count("disks set back with their witnesses"), 1, "it is not staged");
            // A process that stops answers nothing.
            world.expect_no_service(&[d, e]);
            world.expect_no_service(&[c]);
            let stops = world.count("processes that were set back stopped");
            assert_eq!(stops, u64::from(loss == Loss::WithMemory), "only a process that was set back must stop");

            world.inject(Partition(vec![b, c, d, e]));
            world.await_service(c);
            assert!(world.job(c, "x").is_ok());
        });
    }
}

#[test]
fn an_old_copy_in_its_own_place_is_not_trusted_once_the_others_have_told_it_what_it_stored() {
    story(|world, [a, _, c, d, e]| {
        world.inject(BackUp(c));
        world.run(ms(1000));
        world.inject(Partition(vec![d, e]));
        world.save(a, "x");
        world.all([Crash(c, Loss::Power), Crash(c, Loss::SinceBackup), Partition(vec![c, d, e]), Start(c)]);
        world.run(ms(200));
        world.inject(TrustDisk(c, DiskIsCurrent));
        world.expect_no_service(&[c, d, e]);
    });
}

/// If it counted, its original could complete a majority with D and E, which know nothing of it.
#[test]
fn a_copy_is_trusted_only_on_the_word_that_its_original_is_gone() {
    for how in [How::ByCopy, How::ByTrustedCopy] {
        story(|world, [a, b, c, d, e]| {
            world.all([Partition(vec![d, e]), Move(c, how), Start(c), TrustDisk(c, DiskIsCurrent)]);
            world.run(ms(2000));
            world.expect_no_service(&[a, b, c]);
            world.inject(TrustDisk(c, OriginalIsGone));
            world.await_service(c);
        });
    }
}

/// D is the only one of C, D and E to have heard of the move, and its log holds no sign of it.
#[test]
fn a_replica_whose_generations_are_missing_or_old_does_not_help_a_directory_that_was_left() {
    for by in [Substitute::Nothing, Substitute::Older] {
        story(|world, [a, b, c, d, e]| {
            world.all([BackUp(d), Partition(vec![e]), Move(c, How::ToEmptyDisk), Start(c), StallLog(c, ms(500))]);
            world.run(ms(500));
            world.all([Partition(vec![d, e]), Cut(d, e)]);
            world.await_service(c);
            world.save(a, "x");
            world.all([Crash(c, Loss::SinceMove), Crash(d, Loss::File(File::Generations, by))]);
            world.all([Partition(vec![c, d, e]), Start(c), Start(d), TrustDisk(d, OriginalIsGone)]);
            world.expect_no_service(&[c, d, e]);
            assert!(world.is_confirmed(c), "the story shows nothing if C has been told of the move");

            world.inject(Heal);
            world.await_service(b);
            assert!(world.job(b, "x").is_ok());
        });
    }
}

#[test]
fn a_listed_replica_that_never_joined_does_not_hold_up_the_start_after_a_blackout() {
    story(|world, replicas @ [a, ..]| {
        world.inject(ListStranger);
        world.all(replicas.map(|replica| Crash(replica, Loss::Power)));
        world.all(replicas.map(Start));
        world.run(ms(100));
        world.await_service(a);
    });
}

#[test]
fn another_replicas_file_is_taken_for_damage_and_the_disk_is_rebuilt() {
    for file in [File::Generations, File::Snapshot] {
        story(|world, [a, b, c, ..]| {
            (0..200).for_each(|n| world.save(a, &format!("key-{n}")));
            world.all([Crash(c, Loss::File(file, Substitute::Another(b))), Start(c)]);
            assert_eq!(world.count("damage found"), 1, "it must be noticed at the start");
            world.await_service(c);
            assert!(world.job(c, "key-0").is_ok());
        });
    }
}

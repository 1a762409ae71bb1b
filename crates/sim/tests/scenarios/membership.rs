//! Changes to the group, across partitions and beside old disks. Machines 5 to 7 are spare.

use gavel_core::consensus::Assurance::*;
use gavel_sim::{Change::*, Fault::*, Loss, Slowness, World, ms};

use crate::Script;

fn story(replicas: usize, tell: impl Fn(&mut World, &[usize])) {
    for seed in 0..10 {
        let mut world = World::calm_with_spares(replicas, 8 - replicas, seed);
        let leader = world.leader().expect("a calm cluster has a leader");
        tell(&mut world, &Vec::from_iter((0..replicas).map(|place| (leader + place) % replicas)));
        world.finish();
    }
}

fn replace(world: &mut World, asked: usize, old: usize, new: usize) {
    world.all([Start(new), Order(asked, Replace { old, new })]);
    let is_done = |world: &World| world.voters().contains(&new) && !world.voters().contains(&old);
    assert!(world.run_until(ms(5000), is_done), "a replacement must finish: {:?}", world.voters());
}

#[test]
fn every_founder_can_be_replaced_the_leader_first() {
    story(3, |world, founders| {
        world.save(founders[0], "x");
        replace(world, founders[1], founders[0], 5);
        world.await_service(5);
        replace(world, 5, founders[1], 6);
        replace(world, 5, founders[2], 7);
        assert!(world.job(7, "x").is_ok());
    });
}

#[test]
fn a_newcomer_does_not_vote_before_it_has_caught_up() {
    story(3, |world, founders| {
        world.all([Partition(vec![5]), Start(5), Order(founders[0], Add(5))]);
        world.run(ms(2000));
        assert_eq!(world.voters(), [0, 1, 2], "it must not vote while it is cut off");
        world.inject(Crash(founders[1], Loss::Nothing));
        world.save(founders[0], "x");
    });
}

#[test]
fn a_removal_waits_while_it_would_lose_the_majority() {
    story(5, |world, founders| {
        let &[a, b, _, d, e] = founders else { unreachable!() };
        world.inject(Partition(vec![d, e]));
        world.run(ms(500));
        world.inject(Order(a, Remove(b)));
        world.run(ms(3000));
        assert_eq!(world.voters().len(), 5, "the removal must wait");
        let answer = world.ask(a, gavel_sim::Order::job("x"));
        assert!(matches!(answer, gavel_proto::reply::Body::Job(_)), "the cluster must still serve: {answer:?}");
    });
}

#[test]
fn replicas_that_were_removed_behind_a_partition_cannot_serve_with_a_laggard() {
    story(5, |world, founders| {
        let &[a, _, c, d, e] = founders else { unreachable!() };
        world.inject(Partition(vec![d, e]));
        replace(world, a, d, 5);
        world.inject(Partition(vec![c, d, e]));
        replace(world, a, e, 6);
        world.save(a, "x");
        // These three were a majority of the founders.
        world.expect_no_service(&[c, e]);
    });
}

#[test]
fn an_old_disk_calls_the_roll_of_the_newest_group() {
    story(3, |world, founders| {
        let &[a, b, c] = founders else { unreachable!() };
        // B and C are removed without being told, and A then forgets that they ever were.
        world.all([BackUp(a), Partition(vec![c])]);
        replace(world, a, c, 5);
        world.inject(Partition(vec![b, c]));
        world.all([Pause(b, ms(3000)), Pause(c, ms(3000))]);
        replace(world, a, b, 6);
        world.save(a, "x");
        world.all([Crash(a, Loss::Power), Crash(a, Loss::SinceBackup), Partition(vec![a, b, c]), Start(a)]);
        world.run(ms(3000));
        // B knows of one newcomer, so A must hear from it before it can help B, or C, to a majority.
        world.expect_no_service(&[a, b]);
        // C stops whenever B tells it of its removal, so it is given time to start again.
        world.all([Cut(a, b), Cut(b, c), Cut(c, b)]);
        world.run(ms(500));
        world.expect_no_service(&[a, c]);
    });
}

#[test]
fn a_roster_that_is_cut_from_the_log_no_longer_binds() {
    story(5, |world, founders| {
        let &[a, b, c, d, e] = founders else { unreachable!() };
        world.inject(Crash(e, Loss::Nothing));
        world.run(ms(500));
        world.inject(Order(a, Remove(e)));
        let has_appended = |world: &World| world.replica(a).is_some_and(|replica| replica.roster().members.len() == 4);
        assert!(world.run_until(ms(1000), has_appended));
        world.all([b, c, d].map(|other| Crash(other, Loss::Nothing)));
        world.all([Partition(vec![a]), Start(b), Start(c), Start(d)]);
        world.await_service(b);
        world.all([Start(e), Heal]);
        world.await_service(a);
        let rosters_agree = |world: &World| world.replica(a).unwrap().roster() == world.replica(b).unwrap().roster();
        assert!(world.run_until(ms(1000), rosters_agree), "it must take up its leader's roster");
    });
}

/// Unlike a removal, this step is not taken again by the next leader.
#[test]
fn a_vote_that_is_cut_from_the_log_is_taken_back() {
    story(3, |world, founders| {
        let &[a, b, c] = founders else { unreachable!() };
        let voters = |world: &World| world.replica(a).unwrap().roster().voters().count();
        world.all([Start(5), Order(a, Add(5))]);
        assert!(world.run_until(ms(1000), |world| voters(world) == 4));
        world.all([b, c, 5].map(|other| Crash(other, Loss::Nothing)));
        world.all([Partition(vec![a]), Start(b), Start(c)]);
        world.await_service(b);
        world.run(ms(500));
        world.inject(Heal);
        assert!(world.run_until(ms(1000), |world| voters(world) == 3), "it must forget the roster that was cut");
        world.inject(Crash(c, Loss::Nothing));
        world.run(ms(1000));
        world.await_service(a);
    });
}

#[test]
fn two_that_are_leaving_serve_on_if_the_third_dies() {
    story(3, |world, founders| {
        let &[a, b, c] = founders else { unreachable!() };
        world.all([Order(a, Remove(a)), Order(a, Remove(b))]);
        world.run(ms(500));
        world.inject(Crash(c, Loss::Nothing));
        world.run(ms(1000));
        world.await_service(a);
        let epoch = |world: &World| world.replica(a).unwrap().state().epoch();
        let before = epoch(world);
        world.run(ms(1000));
        assert_eq!(epoch(world), before, "they must not pass the leadership back and forth");
        world.save(a, "x");
        replace(world, a, c, 5);
        assert!(world.run_until(ms(5000), |world| world.voters() == [5]), "they must leave once they can");
    });
}

/// Its empty disk has no roster, and it was started with a list of itself alone.
#[test]
fn a_newcomer_whose_empty_disk_is_trusted_founds_no_cluster_of_its_own() {
    story(3, |world, founders| {
        let &[a, b, c] = founders else { unreachable!() };
        replace(world, a, c, 5);
        world.save(a, "x");
        world.all([Crash(b, Loss::Nothing), Crash(5, Loss::Disk)]);
        world.run(ms(1000));
        world.inject(Start(5));
        world.run(ms(500));
        world.inject(TrustDisk(5, AcceptDataLoss));
        world.await_service(5);
        assert!(world.job(5, "x").is_ok(), "it must help the survivor to lead");
    });
}

#[test]
fn groups_of_every_small_size_come_through_a_blackout_at_any_point_of_a_change() {
    for (replicas, after) in [1, 2, 4].into_iter().flat_map(|size| [1, 5, 20, 100, 2010].map(|after| (size, after))) {
        story(replicas, |world, founders| {
            let everybody = || founders.iter().copied().chain([5]);
            world.save(founders[0], "x");
            world.all([Start(5), Order(founders[0], Replace { old: founders[0], new: 5 })]);
            world.run(ms(after));
            world.all(everybody().map(|machine| Crash(machine, Loss::Power)).chain(everybody().map(Start)));
            world.run(ms(1500));
            let serving = everybody().find(|&machine| world.is_serving(machine)).expect("service must resume");
            world.all([Order(serving, Replace { old: founders[0], new: 5 })]);
            assert!(world.run_until(ms(5000), |world| !world.voters().contains(&founders[0])), "it must finish");
            assert!(world.job(5, "x").is_ok(), "what was saved must survive");
        });
    }
}

#[test]
fn the_leadership_moves_where_it_is_asked_to() {
    story(5, |world, founders| {
        world.inject(Order(founders[1], Lead(founders[3])));
        assert!(world.run_until(ms(100), |world| world.leader() == Some(founders[3])), "it must take over at once");
    });
}

#[test]
fn a_newcomer_does_not_vote_before_its_disk_says_that_it_is_confirmed() {
    story(3, |world, founders| {
        world.all([Start(5), Order(founders[0], Add(5))]);
        let is_admitted =
            |world: &World| world.replica(5).unwrap().state().admitted(gavel_core::ReplicaId(6)).is_some();
        assert!(world.run_until(ms(2000), is_admitted));
        world.inject(StallLog(5, ms(900)));
        world.run(ms(500));
        assert!(world.is_confirmed(5) || !world.voters().contains(&5), "a power cut must not make it a stale voter");
    });
}

/// Machine 5 is added, and is gone before it is sent anything. Then every voter loses power, and returns.
fn blackout_after_a_vain_add(world: &mut World, founders: &[usize]) {
    world.inject(Order(founders[0], Add(5)));
    world.run(ms(1000));
    assert_eq!(world.replica(founders[0]).unwrap().roster().members.len(), 4, "it must be a member");
    world.all(founders.iter().flat_map(|&machine| [Crash(machine, Loss::Power), Start(machine)]));
    world.run(ms(100));
}

/// H15. A roll call asks every member, since a newcomer may have been given its vote after the disks were copied.
#[test]
#[should_panic(expected = "service must resume within 5 s")]
fn known_issue_a_newcomer_that_died_before_it_joined_holds_up_the_start_after_a_blackout() {
    story(3, |world, founders| {
        blackout_after_a_vain_add(world, founders);
        world.await_service(founders[0]);
    });
}

#[test]
fn starting_the_newcomer_ends_the_wait_after_a_blackout() {
    story(3, |world, founders| {
        blackout_after_a_vain_add(world, founders);
        world.expect_no_service(founders);
        world.inject(Start(5));
        world.await_service(founders[0]);
        assert!(world.run_until(ms(2000), |world| world.voters().contains(&5)), "it must join when it does come");
    });
}

#[test]
fn trusting_a_majoritys_disks_lets_a_newcomer_that_never_came_be_removed() {
    story(3, |world, founders| {
        blackout_after_a_vain_add(world, founders);
        world.expect_no_service(founders);
        world.all([TrustDisk(founders[0], DiskIsCurrent), TrustDisk(founders[1], DiskIsCurrent)]);
        founders.iter().for_each(|&machine| world.await_service(machine));
        world.inject(Order(founders[0], Remove(5)));
        world.run(ms(1000));
        world.all(founders.iter().flat_map(|&machine| [Crash(machine, Loss::Power), Start(machine)]));
        world.await_service(founders[0]);
    });
}

/// Three become five, and one is then cut off. The other two go back to when the first newcomer had not yet come.
#[test]
fn disks_from_before_a_newcomer_came_do_not_pass_for_the_smaller_group() {
    story(3, |world, founders| {
        let &[a, b, c] = founders else { unreachable!() };
        world.inject(Order(a, Add(5)));
        world.run(ms(1000));
        world.all([BackUp(a), BackUp(b)]);
        world.all([Start(5), Start(6), Order(a, Add(6))]);
        assert!(world.run_until(ms(3000), |world| world.voters().len() == 5));
        world.inject(Partition(vec![c]));
        world.save(a, "x");
        world.keep_size();

        world.inject(Partition(vec![5, 6]));
        world.all([a, b].into_iter().flat_map(|it| [Crash(it, Loss::Power), Crash(it, Loss::SinceBackup), Start(it)]));
        world.expect_no_service(founders);
        world.inject(Heal);
        world.await_service(a);
        assert!(world.job(a, "x").is_ok());
    });
}

/// The newcomer is ready while the voters are still storing an entry, which its vote has to wait for. Then it dies.
fn newcomer_dies_as_its_vote_waits(loss: Loss) {
    story(3, |world, founders| {
        let &[a, b, c] = founders else { unreachable!() };
        world.all([Start(5), Order(a, Add(5))]);
        let is_admitted =
            |world: &World| world.replica(5).unwrap().state().admitted(gavel_core::ReplicaId(6)).is_some();
        assert!(world.run_until(ms(2000), is_admitted));
        world.all([StallLog(5, ms(50)), StallLog(b, ms(200)), StallLog(c, ms(200))]);
        world.send(a, gavel_sim::Order::job("x"));
        world.run(ms(170));
        assert!(world.is_confirmed(5) && world.replica(a).unwrap().roster().voters().count() == 3, "it is not staged");
        world.inject(Crash(5, loss));
        world.run(ms(1000));
        assert_eq!(world.voters().len(), 3, "a dead newcomer must get no vote");
    });
}

#[test]
fn a_newcomer_whose_connection_has_closed_gets_no_vote() {
    newcomer_dies_as_its_vote_waits(Loss::Nothing);
}

#[test]
fn a_newcomer_that_has_only_just_lost_power_gets_no_vote() {
    newcomer_dies_as_its_vote_waits(Loss::Power);
}

/// Its link delivers steadily, but from a deep queue.
#[test]
fn writes_do_not_wait_for_a_round_trip_to_a_newcomer() {
    story(3, |world, founders| {
        world.all([Start(5), SlowDown(5, Slowness::Link(ms(400))), Order(founders[0], Add(5))]);
        for nth in 0..50 {
            let asked_at = world.now();
            world.save(founders[0], &format!("key-{nth}"));
            assert!(world.now() < asked_at + ms(200), "a write must not wait for {:?}", world.now() - asked_at);
            world.run(ms(200));
        }
        assert_eq!(world.voters().len(), 4);
    });
}

/// Orders the additions, and waits for as many as are allowed.
fn try_to_add(world: &mut World, asked: usize, newcomers: std::ops::Range<usize>) {
    world.all(newcomers.flat_map(|newcomer| [Start(newcomer), Order(asked, Add(newcomer))]));
    world.run(ms(2000));
}

/// Saves "x", and sets back as many of `victims` as may lose their disks. Only the founders are then in touch.
fn go_back_to_the_founders(world: &mut World, founders: &[usize], victims: &[usize]) {
    world.save(founders[0], "x");
    world.keep_size();
    world.inject(Partition(founders.to_vec()));
    world.all(victims.iter().flat_map(|&it| [Crash(it, Loss::Power), Crash(it, Loss::SinceBackup), Start(it)]));
    world.expect_no_service(founders);
    world.inject(Heal);
    world.await_service(founders[0]);
    assert!(world.job(founders[0], "x").is_ok(), "what was saved must survive");
}

#[test]
fn a_group_grows_only_once_every_voter_knows_so_two_old_disks_of_five_do_not_pass_for_three() {
    story(3, |world, founders| {
        let &[a, b, c] = founders else { unreachable!() };
        world.all([BackUp(a), BackUp(b), Partition(vec![c])]);
        try_to_add(world, a, 3..5);
        assert_eq!(world.voters().len(), 3, "it must wait for the voter that is away");
        world.inject(Heal);
        assert!(world.run_until(ms(3000), |world| world.voters().len() == 5), "it must then finish");
        go_back_to_the_founders(world, founders, &[a, b]);
    });
}

#[test]
fn a_group_never_grows_until_its_founders_are_a_minority() {
    story(3, |world, founders| {
        world.all(founders.iter().map(|&founder| BackUp(founder)));
        try_to_add(world, founders[0], 3..7);
        go_back_to_the_founders(world, founders, founders);
        assert_eq!(world.voters().len(), 5, "it must have grown as far as it may");
    });
}

/// The founder that was cut off is replaced without ever hearing of it, and runs on, whatever the operator says.
fn grow_to_five_without(world: &mut World, asked: usize, cut_off: usize) {
    world.inject(Partition(vec![cut_off]));
    replace(world, asked, cut_off, 7);
    world.inject(Order(asked, VouchErased));
    world.run(ms(500));
    try_to_add(world, asked, 3..5);
    assert_eq!(world.voters().len(), 5, "it is not staged");
}

/// Only the roll call's wait for the newcomer tells this from a power cut after a vain addition.
#[test]
fn disks_from_before_a_newcomer_came_do_not_pass_for_the_smaller_group_beside_a_replaced_replica() {
    story(3, |world, founders| {
        let &[a, b, c] = founders else { unreachable!() };
        world.inject(Order(a, Add(5)));
        world.run(ms(1000));
        world.all([BackUp(a), BackUp(b)]);
        grow_to_five_without(world, a, c);
        go_back_to_the_founders(world, founders, &[a, b]);
    });
}

/// In a group of five, the founders would have the bytes of a group that never changed, and only a minority of old disks.
#[test]
fn a_group_that_has_replaced_a_replica_behind_its_back_does_not_grow() {
    for additions_come_first in [false, true] {
        story(3, |world, founders| {
            let &[a, _, c] = founders else { unreachable!() };
            world.inject(Partition(vec![c]));
            if additions_come_first {
                try_to_add(world, a, 5..7);
            }
            replace(world, a, c, 7);
            try_to_add(world, a, 5..7);
            assert_eq!(world.voters().len(), 3, "two old disks could pass for the founders beside the replaced one");
        });
    }
}

/// Shows that the refusal above is needed, and that nothing else stands in the way.
#[test]
#[should_panic(expected = "one entry must be committed at each index")]
fn after_a_false_word_two_old_disks_of_five_pass_for_three_beside_a_replaced_replica() {
    story(3, |world, founders| {
        let &[a, b, c] = founders else { unreachable!() };
        world.all([BackUp(a), BackUp(b)]);
        grow_to_five_without(world, a, c);
        go_back_to_the_founders(world, founders, &[a, b]);
    });
}

#[test]
fn a_group_grows_after_an_acknowledged_removal_and_two_old_disks_do_not_pass_for_three() {
    story(3, |world, founders| {
        let &[a, b, c] = founders else { unreachable!() };
        world.all([BackUp(a), BackUp(b), Start(7), Order(a, Replace { old: c, new: 7 })]);
        assert!(world.run_until(ms(2000), |world| world.voters().contains(&7)));
        // It is cut off while it is leaving, so it never hears that it has been removed, and runs on.
        world.run(ms(500));
        world.inject(Partition(vec![c]));
        assert!(world.run_until(ms(5000), |world| !world.voters().contains(&c)));
        try_to_add(world, a, 5..7);
        assert_eq!(world.voters().len(), 5, "no word of the operator's must be needed");
        go_back_to_the_founders(world, founders, &[a, b]);
    });
}

//! Leaders that stall, go deaf or are cut off.

use gavel_gateway::HomePolicy;
use gavel_proto::{Code, JobState, TransactionState, reply::Body};
use gavel_sim::{Fault::*, Loss, Order, Part, Slowness, World, ms};

use crate::{SHARD, Script, WORKER, code, progress, story};

#[test]
fn a_leader_that_wakes_with_work_half_sent_is_fenced() {
    story(|world, [a, b, ..]| {
        world.attach(SHARD, a);
        world.inject(Strand(a, ms(8000)));
        let client = world.send(b, Order::transaction("order"));
        world.run(ms(30));
        world.inject(Pause(a, ms(8000)));
        world.run(ms(9000));

        let Some(Body::Transaction(order)) = world.answer(client) else { panic!("the successor must finish it") };
        assert_eq!(order.state(), TransactionState::Committed);
        assert!(world.count("stale messages fenced") > 0);
    });
}

#[test]
fn a_leader_that_wakes_does_not_read_from_its_old_state() {
    story(|world, [a, b, ..]| {
        world.all([Pause(a, ms(1000)), Partition(vec![a])]);
        world.run(ms(600));
        world.save(b, "x");
        assert_eq!(world.job(a, "x").unwrap_err(), Code::NoQuorum);
    });
}

#[test]
fn a_deaf_leader_is_replaced_although_its_heartbeats_arrive() {
    story(|world, [a, b, c, d, e]| {
        world.all([b, c, d, e].map(|other| Cut(other, a)));
        world.save(b, "x");
        assert_ne!(world.leader(), Some(a));
    });
}

#[test]
fn a_follower_that_cannot_hear_the_leader_causes_no_election() {
    story(|world, [a, b, ..]| {
        let epoch = world.replica(a).unwrap().leads();
        for fault in [Cut(a, b), Partition(vec![b])] {
            world.inject(fault);
            world.run(ms(2000));
            assert!(!world.is_serving(b));
            world.inject(Heal);
            world.await_service(b);
        }
        assert_eq!(world.replica(a).unwrap().leads(), epoch);
    });
}

#[test]
fn a_leader_whose_disk_stalls_makes_way() {
    story(|world, [a, b, ..]| {
        world.inject(StallLog(a, ms(10_000)));
        world.run(ms(2000));
        assert_ne!(world.leader(), Some(a));
        world.save(b, "x");
    });
}

#[test]
fn a_leader_that_is_stopped_hands_over_without_a_timeout() {
    story(|world, [a, ..]| {
        world.inject(Stop(a));
        assert!(world.run_until(ms(20), |world| world.leader().is_some_and(|leader| leader != a)));
    });
}

#[test]
fn a_wall_clock_a_year_ahead_expires_no_key() {
    story(|world, [a, b, ..]| {
        world.inject(SetClockError(a, 365 * 86_400_000));
        world.run(ms(2000));
        world.save(b, "01a3185c-5000-7000-8000-000000000000");
    });
}

#[test]
fn a_leader_with_a_wrong_clock_stamps_entries_with_the_others_time() {
    for error in [-30 * 86_400_000, 30 * 86_400_000] {
        story(|world, [a, b, ..]| {
            let before = world.cluster_time().0;
            world.inject(SetClockError(a, error));
            world.run(ms(1000));
            world.save(b, "01a3185c-5000-7000-8000-000000000000");
            assert!((before..before + 2000).contains(&world.cluster_time().0), "one wrong clock must change nothing");
        });
    }
}

#[test]
fn late_repeats_do_not_keep_a_cut_off_leader_alive() {
    story(|world, [a, b, ..]| {
        world.inject(Echo(a));
        world.run(ms(50));
        world.inject(Partition(vec![a]));
        let is_replaced = |world: &World| world.leader().is_some_and(|leader| leader != a);
        // Sooner than its followers would depose it for being slow.
        assert!(world.run_until(ms(300), is_replaced), "the leader must be replaced");
        world.save(b, "x");
    });
}

/// A leader forgets between its epochs what it has been sent, so only the epoch on a request shows that it is a repeat.
#[test]
fn a_request_from_an_earlier_epoch_is_not_run_again_by_the_same_leader() {
    story(|world, [a, b, c, d, e]| {
        world.attach(WORKER, a);
        world.set_job_length(WORKER, ms(3000));
        world.inject(Echo(b));
        assert_eq!(code(&world.ask(b, Order::Cancel("x".into()))), Code::NotFound);
        world.inject(Partition(Vec::new()));
        world.save(a, "x");

        // A steps down, and is elected again because no other replica can reach a majority.
        let first_epoch = world.replica(a).unwrap().leads();
        let followers = [b, c, d, e];
        let isolate_followers = followers.map(|from| followers.map(|to| Cut(from, to))).concat();
        world.inject(Partition(vec![a]));
        world.all(isolate_followers.clone());
        assert!(world.run_until(ms(1000), |world| world.leader().is_none()));
        world.inject(Heal);
        world.all(isolate_followers);
        assert!(world.run_until(ms(1000), |world| world.replica(a).unwrap().leads() > first_epoch));

        world.run(ms(4000));
        let (state, _) = progress(world.job(a, "x"));
        assert_eq!(state, JobState::Succeeded, "a request must not take effect after it has been answered");
    });
}

/// B hears of the new leader while its applier has yet to see that the old one committed B's parcel.
#[test]
fn a_parcel_that_is_committed_but_not_applied_is_not_sent_to_the_next_leader() {
    story(|world, [a, b, c, ..]| {
        world.attach(WORKER, c);
        world.set_job_length(WORKER, ms(1000));
        world.inject(StallThread(b, Part::Applier, ms(150)));
        let canceller = world.send(b, Order::Cancel("x".into()));
        world.run(ms(30));
        world.save(c, "x");
        world.inject(Stop(a));

        world.run(ms(3000));
        assert_eq!(world.answer(canceller).map(code), Some(Code::NotFound));
        let (state, _) = progress(world.job(c, "x"));
        assert_eq!(state, JobState::Succeeded, "a parcel must be applied once");
    });
}

/// Each silence is a little under what the last has earned, until the replicas are allowed the longest that there is.
fn teach_patience(world: &mut World, slow: &[usize]) {
    let leader = world.leader();
    for hiccup in [50, 90, 150, 250, 450, 800].map(ms) {
        slow.iter().for_each(|&replica| world.inject(Pause(replica, hiccup)));
        world.run(hiccup + ms(50));
    }
    assert_eq!(world.leader(), leader);
}

#[test]
fn a_leader_that_has_been_slow_is_still_replaced_in_time() {
    story(|world, [a, b, ..]| {
        teach_patience(world, &[a]);
        world.inject(Pause(a, ms(10_000)));
        assert!(world.run_until(ms(2000), |world| world.leader() != Some(a) && world.is_serving(b)));
        world.save(b, "x");
    });
}

#[test]
fn a_majority_that_has_been_slow_is_still_missed_within_two_seconds() {
    story(|world, [a, b, c, d, e]| {
        teach_patience(world, &[c, d, e]);
        world.inject(Partition(vec![a, b]));
        world.expect_no_service(&[a, b]);
    });
}

#[test]
fn a_follower_that_the_leader_cannot_hear_stops_serving_although_it_gets_the_entries() {
    story(|world, [a, b, ..]| {
        world.inject(Cut(b, a));
        assert!(world.run_until(ms(2000), |world| !world.is_serving(b)), "it must send its callers elsewhere");
    });
}

#[test]
fn a_leader_that_is_slow_from_its_election_hands_over_within_seconds() {
    story(|world, [a, ..]| {
        world.inject(Crash(a, Loss::Nothing));
        assert!(world.run_until(ms(1000), |world| world.leader().is_some()));
        let heir = world.leader().unwrap();
        world.inject(SlowDown(heir, Slowness::Link(ms(20))));
        assert!(world.run_until(ms(5000), |world| world.leader() != Some(heir)), "it must hand over");
    });
}

#[test]
fn a_leader_that_hardly_runs_hands_over_within_seconds() {
    story(|world, [a, ..]| {
        world.run(ms(3000));
        let (began, mut pause) = (world.now(), ms(40));
        while world.leader() == Some(a) {
            assert!(world.now() < began + ms(10_000), "it must hand over");
            world.inject(Pause(a, pause));
            world.run(pause + ms(5));
            pause = pause.mul_f64(1.4).min(ms(900));
        }
    });
}

/// Slows the leader until it hands over, and then its successor, which it returns.
fn slow_two_leaders(world: &mut World, first: usize) -> usize {
    world.inject(SlowDown(first, Slowness::Link(ms(20))));
    assert!(world.run_until(ms(5000), |world| world.leader().is_some_and(|leader| leader != first)));
    let heir = world.leader().unwrap();
    world.inject(SlowDown(heir, Slowness::Link(ms(20))));
    heir
}

#[test]
fn a_slow_successor_hands_over_too_if_leading_was_not_what_slowed_the_first() {
    story(|world, [a, ..]| {
        let heir = slow_two_leaders(world, a);
        let is_relieved = |world: &World| world.leader().is_some_and(|leader| leader != a && leader != heir);
        assert!(world.run_until(ms(5000), is_relieved), "the successor must hand over");
    });
}

#[test]
fn a_slow_successor_hands_over_too_if_the_first_dies_as_it_hands_over() {
    for loss in [Loss::Nothing, Loss::Power] {
        story(|world, [a, ..]| {
            let heir = slow_two_leaders(world, a);
            world.inject(Crash(a, loss));
            let is_relieved = |world: &World| world.leader().is_some_and(|leader| leader != heir);
            assert!(world.run_until(ms(5000), is_relieved), "the successor must hand over");
        });
    }
}

/// P8. To the replicas this is the same story as the next.
#[test]
#[should_panic(expected = "the successor must hand over")]
fn known_issue_a_slow_successor_stays_if_the_first_recovers_as_it_hands_over() {
    story(|world, [a, ..]| {
        let heir = slow_two_leaders(world, a);
        world.inject(SpeedUp(a));
        assert!(world.run_until(ms(5000), |world| world.leader() != Some(heir)), "the successor must hand over");
    });
}

#[test]
fn the_leadership_does_not_go_round_if_leading_is_what_makes_a_replica_slow() {
    story(|world, [a, ..]| {
        let heir = slow_two_leaders(world, a);
        world.inject(SpeedUp(a));
        assert!(!world.run_until(ms(20_000), |world| world.leader() != Some(heir)), "the successor must stay");
    });
}

#[test]
fn a_failover_moves_no_gateway_until_the_lost_replica_is_back_or_has_long_been_away() {
    for (seed, away) in [(0, ms(8000)), (1, ms(60_000))] {
        let mut world = World::calm_with_gateways(5, 8, HomePolicy::Follower, seed);
        (5..13).for_each(|gateway| _ = world.add_client(gateway));
        world.run(ms(8000));
        let homes = |world: &World| Vec::from_iter((5..13).map(|gateway| world.home_of(gateway)));
        let before = homes(&world);
        world.inject(Pause(world.leader().expect("the world is calm"), away));
        assert!(!world.run_until(ms(7900), |world| homes(world) != before), "no gateway must move");
        assert!(before.contains(&world.leader()));
        let has_no_gateways = |world: &World| !homes(world).contains(&world.leader());
        assert!(world.run_until(away / 2, has_no_gateways), "the leader must be left in the end");
    }
}

#[test]
fn a_stop_waits_20_s_for_a_laggard_but_only_if_the_majority_needs_that() {
    for is_needed in [false, true] {
        let mut world = World::calm(5, 0);
        let leader = world.leader().expect("a calm cluster has a leader");
        let [stopped, laggard, dead] = [1, 2, 3].map(|place| (leader + place) % 5);
        world.inject(StallThread(laggard, Part::Applier, ms(30_000)));
        world.all(is_needed.then_some(Crash(dead, Loss::Nothing)));
        world.run(ms(2000));

        world.inject(Stop(stopped));
        let has_stopped = |world: &World| world.replica(stopped).is_none();
        if is_needed {
            assert!(!world.run_until(ms(19_000), has_stopped), "it must wait for the laggard");
            world.save(stopped, "x");
        }
        assert!(world.run_until(ms(4000), has_stopped), "it must not wait for longer");
        world.finish();
    }
}

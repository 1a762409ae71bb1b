//! Replicas and gateways that are slow or lag, and are routed around.

use std::{collections::BTreeSet, time::Duration};

use gavel_core::Kind;
use gavel_gateway::HomePolicy;
use gavel_proto::{JobState, TransactionState, reply::Body};
use gavel_sim::{Fault::*, Loss, Order, Slowness, World, ms};

use crate::{GATEWAY, OTHER_GATEWAY, REPLICAS, SHARD, Script, WORKER, gateway_story, progress, story};

/// Has a client send fifty transactions a second, which must all commit. Returns the longest that one took.
pub(crate) fn worst_wait(world: &mut World, client: usize, span: Duration) -> Duration {
    let earlier = world.answers(client).len();
    let count = span.as_millis() as usize / 20;
    for nth in earlier..earlier + count {
        world.submit(client, [Order::transaction(&format!("key-{nth}"))]);
        world.run(ms(20));
    }
    assert!(world.run_until(ms(2000), |world| world.answers(client).len() == earlier + count), "all must be answered");
    let answers = &world.answers(client)[earlier..];
    for answer in answers {
        assert!(
            matches!(&answer.body, Body::Transaction(it) if it.state() == TransactionState::Committed),
            "{answer:?}"
        );
    }
    answers.iter().map(|answer| answer.took).max().expect("some were sent")
}

/// A story in which each replica's own gateway has 5,000 idle streams.
fn crowded_story(tell: impl Fn(&mut World, [usize; 5])) {
    for seed in 0..3 {
        let mut world = World::calm_with_latency(5, ms(1), seed);
        for replica in REPLICAS {
            (0..5000).for_each(|_| _ = world.add_client(replica));
        }
        world.run(ms(5000));
        let leader = world.leader().expect("a calm cluster has a leader");
        tell(&mut world, REPLICAS.map(|place| (leader + place) % 5));
        world.finish();
    }
}

#[test]
fn a_slow_follower_is_left_within_five_seconds_and_then_not_felt() {
    for slowness in [Slowness::Processor, Slowness::Disk(ms(43)), Slowness::Link(ms(20)), Slowness::Packets(600)] {
        for seed in 0..3 {
            let mut world = World::calm_with_gateways(5, 3, HomePolicy::Follower, seed);
            world.attach(SHARD, GATEWAY);
            let client = world.add_client(GATEWAY);
            let usual = worst_wait(&mut world, client, ms(1000));

            let home = world.home_of(GATEWAY).expect("it serves");
            world.inject(SlowDown(home, slowness));
            let at_first = worst_wait(&mut world, client, ms(4800));
            assert!(at_first > 2 * usual, "{slowness:?} should be felt at first: {at_first:?} against {usual:?}");
            assert!((5..8).all(|gateway| world.home_of(gateway) != Some(home)), "{slowness:?} must be left in 5 s");
            let later = worst_wait(&mut world, client, ms(3000));
            assert!(later < usual * 3 / 2, "{slowness:?} must not be felt: {later:?} against {usual:?}");
            world.finish();
        }
    }
}

#[test]
fn a_slow_followers_own_gateway_is_drained_within_five_seconds_and_then_not_felt() {
    for slowness in [Slowness::Processor, Slowness::Disk(ms(43)), Slowness::Link(ms(20))] {
        for seed in 0..3 {
            let mut world = World::calm_with_gateways(5, 0, HomePolicy::Follower, seed);
            let leader = world.leader().expect("the world is calm");
            let slow = (leader + 1) % 5;
            world.attach(SHARD, slow);
            let client = world.add_client(leader);
            let usual = worst_wait(&mut world, client, ms(1000));

            world.inject(SlowDown(slow, slowness));
            worst_wait(&mut world, client, ms(4800));
            let later = worst_wait(&mut world, client, ms(3000));
            assert!(later < usual * 3 / 2, "{slowness:?} must not be felt: {later:?} against {usual:?}");
            world.finish();
        }
    }
}

#[test]
fn a_follower_whose_link_stays_slow_goes_on_sending_its_streams_away() {
    let mut world = World::calm_with_gateways(5, 0, HomePolicy::Follower, 0);
    let slow = (world.leader().expect("the world is calm") + 1) % 5;
    world.inject(SlowDown(slow, Slowness::Link(ms(20))));
    let is_sent_away_after = |world: &mut World, span| {
        world.run(span);
        let client = world.add_client(slow);
        world.run(ms(5000));
        world.gateway_of(client) != Some(slow)
    };
    assert!(is_sent_away_after(&mut world, ms(1000)), "the control must be sent away");
    assert!(is_sent_away_after(&mut world, ms(100_000)), "it must still send its streams away");
}

/// Puts a shard on a follower's own gateway, does that follower some harm, and demands that transactions do not feel it.
fn expect_a_shard_to_escape(harm: impl Fn(&mut World, usize)) {
    let mut world = World::calm_with_gateways(5, 0, HomePolicy::Follower, 0);
    let leader = world.leader().expect("the world is calm");
    let slow = (leader + 1) % 5;
    world.attach(SHARD, slow);
    let client = world.add_client(leader);
    let usual = worst_wait(&mut world, client, ms(1000));

    harm(&mut world, slow);
    world.steer(SHARD, slow);
    worst_wait(&mut world, client, ms(4800));
    let later = worst_wait(&mut world, client, ms(3000));
    assert!(later < usual * 3 / 2, "a shard must not wait for its replica: {later:?} against {usual:?}");
}

#[test]
fn a_shard_leaves_a_follower_whose_link_has_become_slow() {
    expect_a_shard_to_escape(|world, slow| world.inject(SlowDown(slow, Slowness::Link(ms(20)))));
}

/// H24. Its round trips are within the margin that keeps streams from moving at every hiccup.
#[test]
#[should_panic(expected = "a shard must not wait for its replica")]
fn known_issue_a_shard_waits_for_its_own_gateways_replica_while_that_is_a_little_slow() {
    expect_a_shard_to_escape(|world, slow| world.inject(SlowDown(slow, Slowness::Link(ms(4)))));
}

#[test]
fn a_shard_leaves_a_follower_whose_link_has_been_slow_since_it_restarted() {
    expect_a_shard_to_escape(|world, slow| {
        world.all([Crash(slow, Loss::Nothing), SlowDown(slow, Slowness::Link(ms(20))), Start(slow)]);
        world.await_service(slow);
    });
}

/// H24. It passes for distant.
#[test]
#[should_panic(expected = "a shard must not wait for its replica")]
fn known_issue_a_shard_waits_for_a_follower_whose_link_the_others_have_never_seen_quick() {
    expect_a_shard_to_escape(|world, slow| {
        world.all(REPLICAS.map(|replica| Crash(replica, Loss::Nothing)));
        world.inject(SlowDown(slow, Slowness::Link(ms(20))));
        world.all(REPLICAS.map(Start));
        world.await_service(slow);
        world.run(ms(5000));
        assert_ne!(world.leader(), Some(slow));
    });
}

#[test]
fn a_slow_gateway_is_drained_within_five_seconds_and_then_not_felt() {
    for slowness in [Slowness::Processor, Slowness::Link(ms(20))] {
        gateway_story(|world, _| {
            [SHARD, WORKER].into_iter().for_each(|party| world.attach(party, GATEWAY));
            let client = world.add_client(OTHER_GATEWAY);
            let usual = worst_wait(world, client, ms(1000));

            world.inject(SlowDown(GATEWAY, slowness));
            worst_wait(world, client, ms(4800));
            assert_eq!(world.gateway_stats(GATEWAY).streams, 0, "{slowness:?} must be drained in 5 s");
            let later = worst_wait(world, client, ms(1000));
            assert!(later < usual * 3 / 2, "{slowness:?} must not be felt: {later:?} against {usual:?}");
        });
    }
}

#[test]
fn of_two_slow_gateways_only_one_is_drained() {
    for seed in 0..5 {
        let mut world = World::calm_with_gateways(5, 5, HomePolicy::Follower, seed);
        let slow = [GATEWAY, OTHER_GATEWAY];
        for gateway in slow {
            (0..10).for_each(|_| _ = world.add_client(gateway));
            world.inject(SlowDown(gateway, Slowness::Processor));
        }
        for _ in 0..1000 {
            world.run(ms(10));
            let draining = (5..10).filter(|&gateway| world.gateway_stats(gateway).is_draining).count();
            assert!(draining <= 1, "only one gateway must be drained at a time");
        }
        let drained = slow.into_iter().filter(|&gateway| world.gateway_stats(gateway).streams == 0).count();
        assert_eq!(drained, 1, "one must be drained, and only one");
        world.finish();
    }
}

/// A new home has every session to open and every backlog to read, and would be left for that very delay.
#[test]
fn a_gateway_settles_although_each_new_home_stalls_on_taking_its_work() {
    gateway_story(|world, _| {
        let mut stalled = None;
        let mut moves = 0;
        for _ in 0..4000 {
            let home = world.home_of(GATEWAY);
            if home != stalled {
                world.all(home.map(|home| HangLink(GATEWAY, home, ms(250))));
                stalled = home;
                moves += 1;
            }
            world.run(ms(1));
        }
        assert!(moves <= 8, "a gateway must not go round the replicas, and moved {moves} times");
    });
}

#[test]
fn a_home_that_is_stopped_is_hardly_felt() {
    gateway_story(|world, home| {
        world.attach(SHARD, GATEWAY);
        let client = world.add_client(GATEWAY);
        worst_wait(world, client, ms(100));
        world.inject(Stop(home));
        let worst = worst_wait(world, client, ms(2000));
        assert!(worst < ms(60), "no call must wait for a timeout, and one took {worst:?}");
    });
}

#[test]
fn shards_leave_a_crowded_gateway_that_is_cut_off_from_every_replica() {
    let mut world = World::calm_with_gateways(5, 3, HomePolicy::Follower, 0);
    (0..2000).for_each(|_| _ = world.add_client(GATEWAY));
    [SHARD, SHARD + 1].into_iter().for_each(|shard| world.attach(shard, GATEWAY));
    world.all(REPLICAS.map(|replica| Cut(GATEWAY, replica)));
    assert_eq!(world.commit(OTHER_GATEWAY, "x"), TransactionState::Committed);
}

#[test]
fn a_home_that_lags_does_not_keep_its_shards_waiting() {
    gateway_story(|world, home| {
        world.attach(SHARD, GATEWAY);
        let leads = world.leader() == Some(home);
        world.inject(StallLog(home, ms(6000)));
        assert_eq!(world.commit(OTHER_GATEWAY, "x"), TransactionState::Committed);
        assert!(leads || world.is_serving(home), "a follower must not have needed to close");
    });
}

#[test]
fn a_crowded_replica_that_lags_does_not_keep_the_shards_on_its_own_gateway_waiting() {
    crowded_story(|world, [a, b, ..]| {
        world.attach(SHARD, b);
        world.inject(StallLog(b, ms(6000)));
        assert_eq!(world.commit(a, "x"), TransactionState::Committed);
        assert!(world.is_serving(b), "it must not have needed to close");
    });
}

#[test]
fn a_crowded_replica_that_lags_does_not_keep_a_shard_that_arrives_later() {
    crowded_story(|world, [a, b, c, ..]| {
        [SHARD, SHARD + 1, WORKER].into_iter().for_each(|party| world.attach(party, c));
        world.inject(StallLog(b, ms(6000)));
        world.run(ms(1500));
        world.steer(SHARD, b);
        assert_eq!(world.commit(a, "x"), TransactionState::Committed);
    });
}

#[test]
fn distance_does_not_lengthen_a_lease() {
    story(|world, replicas @ [_, b, ..]| {
        world.all(replicas.map(|replica| SlowDown(replica, Slowness::Link(ms(10)))));
        world.set_job_length(WORKER, ms(60_000));
        world.save(b, "x");
        world.run(ms(500));
        world.inject(PauseParty(WORKER, ms(30_000)));
        for _ in 0..60 {
            world.send(b, Order::Read(Kind::Job, "x".into()));
            world.run(ms(100));
        }
        assert_eq!(progress(world.job(b, "x")).0, JobState::Waiting, "a silent worker must have only the usual lease");
        world.set_job_length(WORKER, ms(1));
    });
}

/// Left alone, such a replica has little to do and no gateways, and so looks like the best home of all.
#[test]
fn gateways_do_not_keep_returning_to_a_follower_that_is_slow_only_as_a_home() {
    for seed in 0..3 {
        let mut world = World::calm_with_gateways(5, 8, HomePolicy::Follower, seed);
        let slow = world.home_of(GATEWAY).expect("it serves");
        let (mut tenants, mut returns) = (Vec::new(), Vec::new());
        for _ in 0..2000 {
            let before = std::mem::take(&mut tenants);
            tenants.extend((5..13).filter(|&gateway| world.home_of(gateway) == Some(slow)));
            returns.extend(tenants.iter().copied().filter(|gateway| !before.contains(gateway)));
            world.inject(if tenants.is_empty() { SpeedUp(slow) } else { SlowDown(slow, Slowness::Link(ms(20))) });
            world.run(ms(10));
        }
        assert!(tenants.is_empty(), "it must have been left");
        let has_come_twice = |&gateway: &usize| returns.iter().filter(|&&other| other == gateway).count() > 1;
        assert!(!returns.iter().any(has_come_twice), "no gateway must go back to it: {returns:?}");
        world.inject(SpeedUp(slow));
        world.finish();
    }
}

/// Only gateways with streams count for balance, so here each has a client.
#[test]
fn gateways_do_not_take_turns_to_try_a_follower_that_all_have_seen_to_be_late() {
    for seed in 0..3 {
        let mut world = World::calm_with_gateways(5, 8, HomePolicy::Follower, seed);
        (5..13).for_each(|gateway| _ = world.add_client(gateway));
        world.run(ms(5000));
        let slow = world.home_of(GATEWAY).expect("it serves");
        let is_a_home = |world: &World| (5..13).any(|gateway| world.home_of(gateway) == Some(slow));
        world.inject(SlowDown(slow, Slowness::Link(ms(150))));
        world.run(ms(1000));
        world.inject(SpeedUp(slow));
        assert!(!world.run_until(ms(20_000), is_a_home), "nobody must go there so soon");
        assert!(world.run_until(ms(15_000), is_a_home), "it must be used again in the end");
        world.finish();
    }
}

/// Neither is ever late enough to stand out, and each is quick again as soon as it has less to do.
#[test]
fn gateways_stay_away_from_a_follower_or_a_former_leader_that_its_peers_found_slow() {
    for (seed, was_leader) in [(0, false), (1, false), (2, false), (0, true), (1, true), (2, true)] {
        let mut world = World::calm_with_gateways(5, 8, HomePolicy::Follower, seed);
        (5..13).for_each(|gateway| _ = world.add_client(gateway));
        world.run(ms(5000));
        let slow = if was_leader { world.leader() } else { world.home_of(GATEWAY) }.expect("it serves");
        let is_a_home = |world: &World| (5..13).any(|gateway| world.home_of(gateway) == Some(slow));
        world.inject(SlowDown(slow, Slowness::Link(ms(20))));
        let is_relieved = |world: &World| world.leader().is_some_and(|it| it != slow) && !is_a_home(world);
        assert!(world.run_until(ms(5000), is_relieved), "it must be left");
        world.inject(SpeedUp(slow));
        assert!(!world.run_until(ms(20_000), is_a_home), "nobody must go there so soon, seed {seed}, {was_leader}");
        assert!(world.run_until(ms(15_000), is_a_home), "it must be used again in the end");
        world.finish();
    }
}

/// The other followers have a backlog to work off, and it has nothing to do.
#[test]
fn a_slow_leader_that_has_handed_over_does_not_make_busy_followers_look_slow() {
    for seed in 0..3 {
        let mut world = World::calm_with_gateways(5, 8, HomePolicy::Follower, seed);
        (5..13).for_each(|gateway| _ = world.add_client(gateway));
        world.run(ms(5000));
        let slow = world.leader().expect("it serves");
        let is_a_home = |world: &World| (5..13).any(|gateway| world.home_of(gateway) == Some(slow));
        world.inject(SlowDown(slow, Slowness::Link(ms(20))));
        assert!(world.run_until(ms(5000), |world| world.leader().is_some_and(|it| it != slow)), "it must hand over");
        world.inject(SpeedUp(slow));
        let busy = Vec::from_iter((0..5).filter(|&it| it != slow && Some(it) != world.leader()));
        busy.iter().for_each(|&it| world.inject(SlowDown(it, Slowness::Link(ms(12)))));
        assert!(!world.run_until(ms(4000), is_a_home), "nobody must go there so soon, seed {seed}");
        busy.iter().for_each(|&it| world.inject(SpeedUp(it)));
        world.finish();
    }
}

#[test]
fn hiccups_of_all_followers_but_one_do_not_herd_the_gateways_there() {
    for (replicas, least_homes) in [(3, 2), (5, 3)] {
        let mut world = World::calm_with_gateways(replicas, 8, HomePolicy::Follower, 0);
        let gateways = replicas..replicas + 8;
        let homes = |world: &World| BTreeSet::from_iter(gateways.clone().filter_map(|it| world.home_of(it)));
        gateways.clone().for_each(|gateway| _ = world.add_client(gateway));
        world.run(ms(5000));
        for follower in homes(&world).into_iter().skip(1) {
            world.inject(SlowDown(follower, Slowness::Link(ms(150))));
            world.run(ms(500));
            world.inject(SpeedUp(follower));
            world.run(ms(1000));
        }
        world.run(ms(8000));
        assert!(homes(&world).len() >= least_homes, "{:?}", homes(&world));
        world.finish();
    }
}

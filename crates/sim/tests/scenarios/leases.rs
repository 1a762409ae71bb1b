//! Whose fault a worker's silence is, while homes cannot reach the leader or elections recur.

use std::time::Duration;

use gavel_core::Settings;
use gavel_gateway::HomePolicy;
use gavel_sim::{Change, Fault::*, Loss, World, ms};

use crate::{GATEWAY, REPLICAS, Script, WORKER, story};

fn with_worker_at_gateway(seed: u64) -> World {
    let mut world = World::calm_with_gateways(5, 1, HomePolicy::Follower, seed);
    world.attach(WORKER, GATEWAY);
    world
}

/// Each home that the gateway tries stops reaching the leader, as when its first large packet is lost.
fn wedge_homes(world: &mut World, span: Duration) {
    let (leader, end) = (world.leader().expect("there is a leader"), world.now() + span);
    while world.now() < end {
        let home = world.home_of(GATEWAY).expect("the gateway has a home");
        world.all([Heal, Cut(home, leader)]);
        world.run_until(end - world.now(), |world| world.home_of(GATEWAY) != Some(home));
    }
    world.inject(Heal);
    assert_eq!(world.leader(), Some(leader));
}

fn replace_leaders(world: &mut World, count: usize, every: Duration) {
    for _ in 0..count {
        let leader = world.leader().expect("there is a leader");
        world.inject(Crash(leader, Loss::Nothing));
        world.run(every / 2);
        world.inject(Start(leader));
        world.run(every / 2);
    }
}

#[test]
fn a_worker_keeps_its_lease_while_one_home_after_another_cannot_reach_the_leader() {
    for seed in 0..4 {
        let mut world = with_worker_at_gateway(seed);
        wedge_homes(&mut world, ms(10_000));
        world.run(ms(5000));
        assert_eq!(world.count("leases expired"), 0, "a healthy worker must keep its lease");
        world.finish();
    }
}

#[test]
fn an_election_does_not_shorten_the_wait_for_homes_that_cannot_reach_the_leader() {
    let mut world = with_worker_at_gateway(0);
    let old = world.leader().expect("there is a leader");
    // The pause keeps the new leader from hearing the worker before the first home fails.
    world.inject(PauseParty(WORKER, ms(1400)));
    world.run(ms(400));
    world.all([Crash(old, Loss::Nothing), Start(old)]);
    world.run(ms(900));
    wedge_homes(&mut world, ms(9500));
    world.run(ms(5000));
    assert_eq!(world.count("leases expired"), 0, "a healthy worker must keep its lease");
    world.finish();
}

#[test]
fn a_dead_workers_lease_ends_although_homes_keep_failing() {
    let mut world = with_worker_at_gateway(0);
    world.inject(CrashParty(WORKER, ms(60_000)));
    wedge_homes(&mut world, ms(12_500));
    assert_eq!(world.count("leases expired"), 1);
}

/// The leader cannot tell it from the healthy worker above, whose heartbeats those homes take.
#[test]
#[should_panic(expected = "a dead worker's jobs must move on soon after its lease")]
fn known_issue_a_dead_workers_jobs_wait_three_leases_while_homes_keep_failing() {
    let mut world = with_worker_at_gateway(0);
    world.inject(CrashParty(WORKER, ms(60_000)));
    wedge_homes(&mut world, ms(10_000));
    assert_eq!(world.count("leases expired"), 1, "a dead worker's jobs must move on soon after its lease");
}

#[test]
fn a_replica_that_stays_down_delays_a_lease_only_at_first() {
    let mut world = with_worker_at_gateway(0);
    let home = world.home_of(GATEWAY).expect("the gateway has a home");
    world.inject(Crash(home, Loss::Nothing));
    world.run(ms(2500));
    world.inject(CrashParty(WORKER, ms(60_000)));
    world.run(ms(4500));
    assert_eq!(world.count("leases expired"), 1);
}

/// The referee counts every heartbeat that reaches the leader, and demands a full lease from then.
#[test]
fn a_heartbeat_counts_although_the_replica_that_passes_it_on_has_just_been_removed() {
    // One of these has the worker's last heartbeat wait out the pause.
    let expiries = (0..10).map(|phase| {
        let mut world = World::calm(5, 0);
        let leader = world.leader().expect("there is a leader");
        let home = (leader + 1) % 5;
        world.attach(WORKER, home);
        world.run(ms(1000 + 100 * phase));

        world.all([Pause(home, ms(400)), Order(leader, Change::Remove(home))]);
        world.all(REPLICAS.into_iter().filter(|&other| other != home).map(|other| Cut(other, home)));
        world.run(ms(100));
        world.inject(PauseParty(WORKER, ms(60_000)));
        world.run(ms(300));

        let resumed_at = world.now();
        assert!(world.run_until(ms(15_000), |world| world.count("leases expired") == 1));
        world.now() - resumed_at
    });
    let latest = expiries.max();
    assert!(latest >= Some(Settings::default().worker_lease), "the lease must run from that heartbeat: {latest:?}");
}

#[test]
fn a_dead_workers_lease_ends_although_elections_come_more_often() {
    for (count, every) in [(9, 1500), (6, 2000), (4, 3500)] {
        let mut world = World::calm(5, 0);
        world.inject(CrashParty(WORKER, ms(60_000)));
        replace_leaders(&mut world, count, ms(every));
        assert_eq!(world.count("leases expired"), 1, "a dead worker's lease must end");
    }
}

/// H5. No leader lasts long enough to miss a heartbeat.
#[test]
#[should_panic(expected = "a dead worker's lease must end")]
fn known_issue_a_dead_worker_keeps_its_jobs_while_elections_come_as_often_as_its_heartbeats() {
    let mut world = World::calm(5, 0);
    world.inject(CrashParty(WORKER, ms(60_000)));
    replace_leaders(&mut world, 25, ms(800));
    assert_eq!(world.count("leases expired"), 1, "a dead worker's lease must end");
}

#[test]
fn elections_that_recur_cost_a_healthy_worker_nothing() {
    for every in [800, 1300, 1600, 2400] {
        let mut world = World::calm(5, every);
        replace_leaders(&mut world, 15, ms(every));
        assert_eq!(world.count("leases expired"), 0);
    }
}

#[test]
fn a_worker_that_is_heard_again_gets_a_full_lease_from_the_next_leader() {
    story(|world, _| {
        for _ in 0..3 {
            world.inject(PauseParty(WORKER, ms(3500)));
            replace_leaders(world, 1, ms(6000));
        }
        assert_eq!(world.count("leases expired"), 0);
    });
}

/// Each time, the worker has to find a gateway again before it can be heard.
#[test]
fn outages_that_recur_cost_a_healthy_worker_nothing() {
    let mut world = World::calm(5, 0);
    for _ in 0..10 {
        (0..5).for_each(|machine| world.inject(Crash(machine, Loss::Nothing)));
        world.run(ms(3000));
        (0..5).for_each(|machine| world.inject(Start(machine)));
        assert!(world.run_until(ms(5000), |world| world.leader().is_some_and(|leader| world.is_serving(leader))));
        world.run(ms(1400));
    }
    assert_eq!(world.count("leases expired"), 0);
}

/// No pause is long enough to give every worker a fresh lease, and the replica's own timers leave them all out.
#[test]
fn a_replica_that_hardly_runs_does_not_sit_on_the_heartbeats_that_it_has_taken() {
    for seed in 0..4 {
        let mut world = World::calm_with_lease(1, ms(1000), seed);
        for _ in 0..60 {
            world.inject(Pause(0, ms(400)));
            world.run(ms(401));
        }
        assert_eq!(world.count("leases expired"), 0, "a healthy worker must keep its lease");
        world.finish();
    }
}

/// The followers apply the opening entry before the leader does, and pass on the worker's only heartbeat meanwhile.
#[test]
fn a_heartbeat_counts_although_the_new_leaders_disk_has_yet_to_take_its_opening_entry() {
    for seed in 0..4 {
        let mut world = with_worker_at_gateway(seed);
        let old = world.leader().expect("there is a leader");
        // Long enough for the log to say that it is missed.
        world.inject(PauseParty(WORKER, ms(60_000)));
        world.run(ms(2800));
        world.all([Crash(old, Loss::Nothing), Start(old)]);
        assert!(world.run_until(ms(1000), |world| world.leader().is_some()));
        world.inject(StallLog(world.leader().expect("there is a leader"), ms(600)));
        world.run(ms(100));
        world.inject(PauseParty(WORKER, ms(0)));
        world.run(ms(100));
        world.inject(PauseParty(WORKER, ms(60_000)));
        world.run(ms(1000));

        replace_leaders(&mut world, 4, ms(1700));
        assert_eq!(world.count("leases expired"), 0, "it was heard less than two leases ago");
        replace_leaders(&mut world, 4, ms(1700));
        assert_eq!(world.count("leases expired"), 1);
    }
}

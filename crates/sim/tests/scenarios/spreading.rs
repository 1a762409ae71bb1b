//! Streams move until the followers have about the same load, and the leader has none.

use std::time::Duration;

use gavel_gateway::HomePolicy;
use gavel_proto::{JobState, TransactionState, reply::Body};
use gavel_sim::{Fault::*, Loss, Order, World, Zones, ms};

use crate::{GATEWAY, SHARD, Script, WORKER, progress};

const SENT_AWAY: &str = "streams sent away";

/// The shards, the worker, and twelve clients that each keep sending transactions.
struct Callers {
    clients: Vec<usize>,
    sent: usize,
}

impl Callers {
    fn all_at(world: &mut World, node: usize) -> Self {
        [SHARD, SHARD + 1, WORKER].into_iter().for_each(|party| world.attach(party, node));
        Self { clients: (0..12).map(|_| world.add_client(node)).collect(), sent: 0 }
    }

    fn run(&mut self, world: &mut World, span: Duration) {
        for _ in 0..span.as_millis() / 125 {
            self.sent += 1;
            for &client in &self.clients {
                world.submit(client, [Order::transaction(&format!("key-{client}-{}", self.sent))]);
                world.run(ms(125) / self.clients.len() as u32);
            }
        }
    }

    fn streams_at(&self, world: &World, node: usize) -> usize {
        let parties = self.clients.iter().chain(&[SHARD, SHARD + 1]);
        parties.filter(|&&party| world.gateway_of(party) == Some(node)).count()
    }

    fn expect_all_committed(&self, world: &mut World) {
        world.run(ms(500));
        for &client in &self.clients {
            let is_committed =
                |body: &Body| matches!(body, Body::Transaction(it) if it.state() == TransactionState::Committed);
            assert_eq!(world.answers(client).iter().filter(|answer| is_committed(&answer.body)).count(), self.sent);
        }
    }

    fn expect_on_every_follower_alone(&self, world: &World) {
        let streams = [0, 1, 2, 3, 4].map(|node| self.streams_at(world, node));
        let leader = world.leader().expect("there is one");
        assert!((0..5).all(|node| (streams[node] == 0) == (node == leader)), "{streams:?}, and {leader} leads");
    }
}

fn story(tell: impl Fn(&mut World, usize)) {
    let mut world = World::calm(5, 0);
    let leader = world.leader().expect("a calm cluster has a leader");
    tell(&mut world, leader);
    world.finish();
}

#[test]
fn a_heavy_load_leaves_the_leader_for_every_follower_and_then_stays_where_it_is() {
    story(|world, leader| {
        let mut callers = Callers::all_at(world, leader);
        callers.run(world, ms(3000));
        assert_eq!(world.count(SENT_AWAY), 0, "a light load is left alone");

        world.exaggerate_load();
        callers.run(world, ms(6000));
        callers.expect_on_every_follower_alone(world);
        let moves = world.count(SENT_AWAY);
        callers.run(world, ms(4000));
        assert_eq!(world.count(SENT_AWAY), moves);
        callers.expect_all_committed(world);
    });
}

#[test]
fn a_replica_that_returns_gets_its_share_and_the_new_leader_gives_up_its_own() {
    story(|world, leader| {
        let mut callers = Callers::all_at(world, leader);
        world.exaggerate_load();
        callers.run(world, ms(6000));
        world.inject(Crash(leader, Loss::Nothing));
        callers.run(world, ms(3000));
        assert!(callers.streams_at(world, world.leader().unwrap()) > 0, "it is needed while a replica is missing");

        world.inject(Start(leader));
        callers.run(world, ms(7000));
        callers.expect_on_every_follower_alone(world);
    });
}

#[test]
fn a_worker_that_is_moved_keeps_its_attempts() {
    story(|world, leader| {
        world.attach(WORKER, leader);
        world.exaggerate_load();
        world.set_job_length(WORKER, ms(8000));
        world.save(leader, "long");
        world.run(ms(100));
        world.set_job_length(WORKER, ms(1));
        let follower = (leader + 1) % 5;
        for nth in 0..170 {
            world.save(follower, &format!("short-{nth}"));
            world.run(ms(50));
        }
        assert_ne!(world.gateway_of(WORKER), Some(leader));
        for key in (0..170).map(|nth| format!("short-{nth}")).chain(["long".into()]) {
            assert_eq!(progress(world.job(follower, &key)), (JobState::Succeeded, 1), "{key}");
        }
    });
}

#[test]
fn load_is_spread_only_within_its_zone() {
    let zones =
        Zones { nodes: "aabbc", parties: "b", round_trips: vec![("abc", ms(2))], preferred: "a", are_unknown: false };
    let mut world = World::calm_in_zones(zones, 0);
    let mut callers = Callers::all_at(&mut world, 2);
    world.exaggerate_load();
    callers.run(&mut world, ms(5000));
    let has_streams = [0, 1, 2, 3, 4].map(|node| callers.streams_at(&world, node) > 0);
    assert_eq!(has_streams, [false, false, true, true, false]);
    world.finish();
}

#[test]
fn standalone_gateways_share_the_load_likewise() {
    let mut world = World::calm_with_gateways(5, 3, HomePolicy::Follower, 0);
    let mut callers = Callers::all_at(&mut world, GATEWAY);
    world.exaggerate_load();
    callers.run(&mut world, ms(5000));
    let streams = [0, 1, 2].map(|nth| callers.streams_at(&world, GATEWAY + nth));
    assert!(!streams.contains(&0) && streams.iter().sum::<usize>() == 14, "{streams:?}");
    callers.expect_all_committed(&mut world);
    world.finish();
}

/// The emptiest replica stays so, and the streams that are sent there land on others.
#[test]
fn streams_that_cannot_reach_the_emptiest_replica_are_served_and_seldom_moved() {
    let mut world = World::calm(5, 0);
    let leader = world.leader().unwrap();
    let mut callers = Callers::all_at(&mut world, (leader + 1) % 5);
    world.exaggerate_load();
    for &party in callers.clients.iter().chain(&[SHARD, SHARD + 1, WORKER]) {
        world.put_out_of_reach(party, (leader + 2) % 5);
    }
    callers.run(&mut world, ms(20_000));
    let moves = world.count(SENT_AWAY);
    callers.run(&mut world, ms(20_000));
    assert!(world.count(SENT_AWAY) - moves <= 15, "{moves} moves, and then {}", world.count(SENT_AWAY) - moves);
    callers.expect_all_committed(&mut world);
    world.finish();
}

#[test]
fn programs_with_one_fixed_address_stay_and_do_not_keep_others_from_moving() {
    story(|world, leader| {
        [SHARD, SHARD + 1, WORKER].into_iter().for_each(|party| world.attach(party, (leader + 1) % 5));
        let mut callers = Callers { clients: (0..12).map(|_| world.add_fixed_client(leader)).collect(), sent: 0 };
        world.exaggerate_load();
        callers.run(world, ms(6000));

        callers.clients.extend((0..4).map(|_| world.add_client(leader)));
        callers.run(world, ms(4000));
        assert_eq!(callers.streams_at(world, leader), 12, "only the fixed ones are left");
    });
}

#[test]
fn a_surplus_that_does_not_last_moves_nothing() {
    story(|world, leader| {
        let follower = (leader + 1) % 5;
        let mut callers = Callers::all_at(world, follower);
        world.run(ms(2000));
        world.exaggerate_load();
        for _ in 0..5 {
            callers.run(world, ms(125));
            world.run(ms(1000));
        }
        assert_eq!(world.count(SENT_AWAY), 0);
    });
}

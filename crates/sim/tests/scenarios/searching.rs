//! A crowd's search for a gateway, while its own cannot serve.

use gavel_core::Kind;
use gavel_gateway::HomePolicy;
use gavel_sim::{Fault::*, Order, Slowness, World, ms};

use crate::{GATEWAY, REPLICAS, Script};

const GATEWAYS: usize = 10;

/// Each gateway has this many clients.
fn crowd(clients: usize, seed: u64) -> (World, Vec<usize>) {
    let mut world = World::calm_with_gateways(5, GATEWAYS, HomePolicy::Follower, seed);
    let clients = Vec::from_iter((0..GATEWAYS * clients).map(|n| world.add_client(GATEWAY + n % GATEWAYS)));
    world.run(ms(1000));
    (world, clients)
}

fn cut_off(world: &mut World, gateways: usize, clients: &[usize]) {
    for gateway in GATEWAY..GATEWAY + gateways {
        world.all(REPLICAS.into_iter().flat_map(|replica| [Cut(gateway, replica), Cut(replica, gateway)]));
    }
    world.run(ms(1200));
    clients.iter().for_each(|&client| world.submit(client, [Order::Read(Kind::Job, "x".into())]));
}

/// Each caller would otherwise try nine addresses in every 3 s.
#[test]
fn a_crowd_dials_each_gateway_about_forty_times_a_second_in_an_outage() {
    let (mut world, clients) = crowd(150, 0);
    let before = world.count("connection attempts");
    cut_off(&mut world, GATEWAYS, &clients);
    world.run(ms(10_000));
    let dials = world.count("connection attempts") - before;
    assert!(dials <= 50 * 10 * GATEWAYS as u64, "{dials} dials");
}

#[test]
fn a_crowd_finds_the_one_gateway_that_serves_within_five_seconds() {
    for (seed, clients) in [(0, 10), (1, 35), (2, 150)] {
        let (mut world, clients) = crowd(clients, seed);
        cut_off(&mut world, GATEWAYS - 1, &clients);
        world.run(ms(3800));
        let late = clients.iter().filter(|&&client| world.gateway_of(client) != Some(GATEWAY + GATEWAYS - 1));
        assert_eq!(late.count(), 0, "of {}", clients.len());
    }
}

/// Its links' silence must not pass for congestion, whose slack would be spent on each dark address.
#[test]
fn the_crowd_of_a_gateway_that_is_cut_off_passes_dark_addresses_within_five_seconds() {
    let mut world = World::calm_with_gateways(5, GATEWAYS, HomePolicy::Follower, 0);
    let clients = Vec::from_iter((0..200).map(|_| world.add_client(GATEWAY)));
    world.run(ms(1000));
    for &client in &clients {
        (GATEWAY + 1..LAST).for_each(|dark| world.put_out_of_reach(client, dark));
    }
    cut_off(&mut world, 1, &clients);
    world.run(ms(3800));
    assert_on_last_gateway(&world, &clients);
}

const LAST: usize = GATEWAY + GATEWAYS - 1;

/// Leaves the last gateway within reach of its own clients, and of one of each other's. Returns the latter.
fn hide_last_gateway(world: &mut World, clients: &[usize]) -> Vec<usize> {
    let (lone, rest) = clients.split_at(GATEWAYS - 1);
    for &client in rest {
        if world.gateway_of(client) != Some(LAST) {
            world.put_out_of_reach(client, LAST);
        }
    }
    lone.to_vec()
}

fn assert_on_last_gateway(world: &World, parties: &[usize]) {
    let late = parties.iter().filter(|&&party| world.gateway_of(party) != Some(LAST));
    assert_eq!(late.count(), 0, "of {}", parties.len());
}

#[test]
fn a_caller_that_alone_can_reach_the_gateway_that_serves_finds_it_within_five_seconds() {
    for (seed, clients) in [(0, 35), (1, 100)] {
        let (mut world, clients) = crowd(clients, seed);
        let lone = hide_last_gateway(&mut world, &clients);
        cut_off(&mut world, GATEWAYS - 1, &clients);
        world.run(ms(3800));
        assert_on_last_gateway(&world, &lone);
    }
}

/// The others lose sight of that gateway at the start of the outage, or only as it ends.
#[test]
fn a_caller_or_worker_that_alone_can_reach_a_gateway_finds_it_within_a_lease_of_its_return() {
    const WORKER: usize = 2;
    for (seed, is_hidden_early) in [(0, true), (1, false)] {
        let (mut world, clients) = crowd(60, seed);
        let workers_gateway = GATEWAY + GATEWAYS - 2;
        world.attach(WORKER, workers_gateway);
        let hide = |world: &mut World| {
            let mut lone = hide_last_gateway(world, &clients);
            // Its news would hurry the worker.
            world.put_out_of_reach(lone.pop().unwrap(), LAST);
            [lone, vec![WORKER]].concat()
        };
        let lone = is_hidden_early.then(|| hide(&mut world));
        let before = world.count("connection attempts");
        cut_off(&mut world, GATEWAYS, &clients);
        world.run(ms(5000));
        let dials = world.count("connection attempts") - before;
        assert!(dials <= 50 * 5 * GATEWAYS as u64, "{dials} dials reached the gateways");

        let lone = lone.unwrap_or_else(|| hide(&mut world));
        world.all([Heal]);
        cut_off(&mut world, GATEWAYS - 1, &[]);
        world.run(ms(2800));
        assert_on_last_gateway(&world, &lone);
    }
}

#[test]
fn a_worker_on_a_congested_gateway_finds_one_that_it_alone_can_reach_within_a_lease() {
    const WORKER: usize = 2;
    let mut world = World::calm_with_gateways(5, GATEWAYS, HomePolicy::Follower, 0);
    let clients = Vec::from_iter((0..200).map(|_| world.add_client(GATEWAY)));
    world.attach(WORKER, GATEWAY);
    world.run(ms(1000));
    clients.iter().for_each(|&client| world.put_out_of_reach(client, LAST));
    world.inject(SlowDown(GATEWAY, Slowness::Link(ms(30))));
    world.run(ms(500));
    cut_off(&mut world, GATEWAYS, &[]);
    world.run(ms(4000));
    assert!(world.gateway_stats(GATEWAY).frame_spacing > ms(20), "it must be congested");
    assert_eq!(world.gateway_of(WORKER), Some(GATEWAY));

    world.all([Heal]);
    cut_off(&mut world, GATEWAYS - 1, &[]);
    world.run(ms(2800));
    assert_on_last_gateway(&world, &[WORKER]);
}

/// Every call that was held arrives at once as an outage ends, and a gateway then answers late.
#[test]
fn a_gateway_that_is_late_just_after_an_outage_keeps_its_streams() {
    let (mut world, clients) = crowd(3, 0);
    let before = world.count("streams taken up");
    cut_off(&mut world, GATEWAYS, &clients);
    world.run(ms(4000));
    world.all([Heal]);
    world.run(ms(1500));
    world.all([Strand(world.gateway_of(0).unwrap(), ms(900))]);
    world.run(ms(2000));
    assert_eq!(world.count("streams taken up"), before);
}

//! A crowd's search for a gateway, while its own cannot serve.

use gavel_core::Kind;
use gavel_gateway::HomePolicy;
use gavel_sim::{Fault::*, Order, World, ms};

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

//! A lease that is shorter than the search for another gateway.

use gavel_core::Settings;
use gavel_sim::{Fault::*, Loss, World, ms};

use crate::{GATEWAY, REPLICAS, Script, WORKER};

const GATEWAYS: usize = 10;

fn shortest_lease() -> Settings {
    Settings { worker_lease: ms(1000), ..Settings::default() }
}

/// Harms the gateway of a worker that can reach only one other. The control has no longer lease for a failover.
fn expect_the_lease_to_hold(gateways: usize, harm: impl Fn(&mut World, usize)) {
    let is_lost = |settings: &Settings, seed| {
        let mut world = World::calm_with_settings(gateways, settings.clone(), seed);
        let leader = world.leader().expect("the world is calm");
        let (own, other) = if gateways == 0 { ((leader + 1) % 5, leader) } else { (GATEWAY, GATEWAY + 1) };
        world.attach(WORKER, own);
        (0..5 + gateways).filter(|it| ![own, other].contains(it)).for_each(|it| world.put_out_of_reach(WORKER, it));
        // The first election must be long past.
        world.run(ms(2000));
        assert_eq!(world.count("leases expired"), 0);
        harm(&mut world, own);
        world.run(ms(6000));
        world.count("leases expired") > 0
    };
    let control = Settings { failover_lease: ms(0), ..shortest_lease() };
    let seeds = Vec::from_iter((0..40).filter(|&seed| is_lost(&control, seed)).take(3));
    assert!(!seeds.is_empty(), "the control must lose its lease");
    assert!(!seeds.iter().any(|&seed| is_lost(&shortest_lease(), seed)), "a healthy worker must keep its lease");
}

/// For a while after this, a worker bears more silence. The leases that it stretched are short again when this returns.
fn have_an_outage(world: &mut World) {
    world.all(REPLICAS.map(|replica| Pause(replica, ms(12_000))));
    world.run(ms(18_500));
}

#[test]
fn it_outlasts_a_gateway_that_is_cut_off() {
    expect_the_lease_to_hold(GATEWAYS, |world, own| world.all(REPLICAS.map(|replica| Cut(own, replica))));
}

#[test]
fn it_outlasts_a_gateway_that_freezes_soon_after_an_outage() {
    expect_the_lease_to_hold(GATEWAYS, |world, own| {
        have_an_outage(world);
        world.inject(Pause(own, ms(10_000)));
    });
}

#[test]
fn it_outlasts_a_gateway_that_dies() {
    expect_the_lease_to_hold(GATEWAYS, |world, own| {
        // The pause stands for the longest search, which few seeds draw.
        world.all([Crash(own, Loss::Nothing), PauseParty(WORKER, ms(1100))]);
    });
}

#[test]
fn it_outlasts_an_embedded_gateway_whose_replica_stops_serving() {
    expect_the_lease_to_hold(0, |world, own| {
        world.inject(StallLog(own, ms(10_000)));
        world.run_until(ms(5000), |world| !world.is_serving(own));
        // This stands for a search among more addresses than five.
        world.inject(PauseParty(WORKER, ms(1000)));
    });
}

#[test]
fn it_ends_on_time_unless_something_has_just_failed() {
    let mut world = World::calm_with_settings(3, shortest_lease(), 0);
    let lose_a_worker_within = |world: &mut World, span| {
        let before = world.count("leases expired");
        world.inject(PauseParty(WORKER, span));
        assert!(world.run_until(span, |world| world.count("leases expired") > before), "it must end in {span:?}");
        world.run(ms(2000));
    };
    world.attach(WORKER, GATEWAY);
    lose_a_worker_within(&mut world, ms(1400));
    world.add_client(GATEWAY + 1);
    world.run(ms(1000));
    world.inject(Pause(GATEWAY + 1, ms(60_000)));
    lose_a_worker_within(&mut world, ms(4400));
    lose_a_worker_within(&mut world, ms(1400));
}

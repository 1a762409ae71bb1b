//! Groups that span zones or regions.

use std::time::Duration;

use gavel_proto::JobState;
use gavel_sim::{Change, Fault::*, Loss, Slowness, World, Zones, ms};

use crate::{SHARD, Script, WORKER, progress, slowness::worst_wait};

/// Five replicas, and then a gateway in each zone.
const NODES: &str = "aabbcabc";
const IN_A: [usize; 3] = [0, 1, 5];
const GATEWAY_IN_A: usize = 5;
const GATEWAY_IN_C: usize = 7;

fn regions() -> Zones {
    let round_trips = vec![("ab", ms(30)), ("bc", ms(60)), ("ac", ms(80))];
    Zones { nodes: NODES, parties: "a", round_trips, preferred: "ab", are_unknown: false }
}

fn all_apart(round_trip: Duration) -> Zones {
    Zones { round_trips: vec![("abc", round_trip)], ..regions() }
}

fn zone_of(node: Option<usize>) -> &'static str {
    node.map_or("none", |node| &NODES[node..=node])
}

/// It gets a client that began at the last node, once the leader and every stream have had time to move.
fn story(zones: Zones, tell: impl Fn(&mut World, usize)) {
    for seed in 0..4 {
        let mut world = World::calm_in_zones(zones.clone(), seed);
        let client = world.add_client(zones.nodes.len() - 1);
        world.run(ms(15_000));
        tell(&mut world, client);
        world.finish();
    }
}

fn zones_of_streams(world: &World, client: usize) -> String {
    [SHARD, SHARD + 1, WORKER, client].map(|party| zone_of(world.gateway_of(party))).concat()
}

#[test]
fn a_transaction_beside_the_leader_takes_two_round_trips_to_the_nearest_majority() {
    let embedded = Zones { nodes: &NODES[..5], ..all_apart(ms(80)) };
    for (zones, round_trip) in [(regions(), ms(30)), (all_apart(ms(80)), ms(80)), (embedded, ms(80))] {
        story(zones, |world, client| {
            assert_eq!((zone_of(world.leader()), &*zones_of_streams(world, client)), ("a", "aaaa"));
            let took = worst_wait(world, client, ms(2000));
            assert!((2 * round_trip..3 * round_trip).contains(&took), "{took:?} for round trips of {round_trip:?}");
        });
    }
}

/// A caller and its shards each add their round trip to the leader. Run it with `--nocapture` for the figures.
#[test]
fn under_load_no_window_or_batch_adds_a_hop() {
    let apart = || all_apart(ms(80));
    for (zones, needed) in [
        (regions(), ms(60)),
        (apart(), ms(160)),
        (Zones { parties: "b", ..regions() }, ms(120)),
        (Zones { parties: "c", preferred: "c", ..apart() }, ms(160)),
    ] {
        story(zones, |world, client| {
            for nth in 0..1000 {
                world.submit(client, [gavel_sim::Order::transaction(&format!("key-{nth}"))]);
                world.run(ms(1));
            }
            assert!(world.run_until(ms(2000), |world| world.answers(client).len() == 1000));
            let mut waits = Vec::from_iter(world.answers(client).iter().map(|answer| answer.took));
            waits.sort_unstable();
            println!("the network needs {needed:?}, and the median is {:?}", waits[500]);
            assert!((needed..needed * 5 / 4).contains(&waits[500]), "{:?} against {needed:?}", waits[500]);
        });
    }
}

#[test]
fn homes_are_in_their_gateways_zones_even_if_the_others_are_as_quick() {
    story(all_apart(ms(2)), |world, _| {
        assert_eq!([5, 6, 7].map(|gateway| zone_of(world.home_of(gateway))), ["a", "b", "c"]);
    });
}

#[test]
fn a_gateway_uses_the_leader_if_every_follower_is_far_away() {
    story(Zones { parties: "c", preferred: "", are_unknown: true, ..all_apart(ms(80)) }, |world, _| {
        world.inject(Order(4, Change::Lead(4)));
        world.run(ms(5000));
        assert_eq!((world.leader(), world.home_of(GATEWAY_IN_C)), (Some(4), Some(4)));
    });
}

#[test]
fn a_slow_replica_is_left_for_another_zone() {
    story(Zones { parties: "c", ..all_apart(ms(2)) }, |world, client| {
        world.inject(SlowDown(4, Slowness::Disk(ms(43))));
        worst_wait(world, client, ms(4800));
        assert_ne!(world.home_of(GATEWAY_IN_C), Some(4));
    });
}

#[test]
fn the_leaders_zone_is_lost_and_gets_everything_back_only_once_it_has_stayed_up() {
    for zones in [all_apart(ms(2)), regions()] {
        story(zones, |world, client| {
            world.set_job_length(WORKER, ms(25_000));
            world.save(2, "long");
            world.run(ms(500));
            world.set_job_length(WORKER, ms(1));

            world.all(IN_A.map(|node| Pause(node, ms(10_000))));
            let has_moved = |world: &World| !zones_of_streams(world, client).contains('a');
            world.submit(client, [gavel_sim::Order::transaction("first")]);
            assert!(world.run_until(ms(1000), has_moved), "{}", zones_of_streams(world, client));
            world.run(ms(3000));
            worst_wait(world, client, ms(5000));
            assert_eq!(zone_of(world.leader()), "b");

            world.run(ms(9000));
            assert_eq!(zone_of(world.leader()), "a");
            assert!(has_moved(world), "streams must not return at once");
            world.run(ms(7000));
            assert_eq!(zones_of_streams(world, client), "aaaa");
            world.run(ms(3000));
            assert_eq!(progress(world.job(2, "long")), (JobState::Succeeded, 1));
        });
    }
}

#[test]
fn an_order_to_lead_outranks_the_preferred_zones_until_the_next_election() {
    story(all_apart(ms(2)), |world, _| {
        world.inject(Order(2, Change::Lead(4)));
        world.run(ms(10_000));
        assert_eq!(world.leader(), Some(4));
        world.all([Crash(4, Loss::Nothing), Start(4)]);
        world.run(ms(5000));
        assert_eq!(zone_of(world.leader()), "a");
    });
}

#[test]
fn a_stream_that_cannot_reach_its_own_zone_is_served_and_seldom_dials() {
    story(all_apart(ms(2)), |world, _| {
        let client = world.add_client(GATEWAY_IN_C);
        world.put_out_of_reach(client, GATEWAY_IN_A);
        world.run(ms(60_000));
        assert!((2..=7).contains(&world.count("attempts at nodes out of reach")));
        worst_wait(world, client, ms(100));
    });
}

/// The gateway's only near replica is down, so its home is 80 or 120 ms away, and as far again from the leader.
#[test]
fn distance_is_not_taken_for_congestion_slowness_or_failure() {
    for round_trip in [ms(80), ms(120)] {
        story(Zones { parties: "c", ..all_apart(round_trip) }, |world, client| {
            let leader = world.leader();
            world.inject(Crash(4, Loss::Nothing));
            world.run(ms(3000));
            let before = world.gateway_stats(GATEWAY_IN_C).counters;
            for _ in 0..10 {
                let newcomer = world.add_client(GATEWAY_IN_C);
                let took = worst_wait(world, client, ms(500));
                assert!(took < round_trip * 13 / 2, "six round trips of {round_trip:?} are needed, not {took:?}");
                assert_eq!(world.gateway_of(newcomer), Some(GATEWAY_IN_C));
                let stats = world.gateway_stats(GATEWAY_IN_C);
                assert!(stats.frame_spacing.is_zero() && !stats.is_draining, "{stats:?}");
            }

            world.inject(Start(4));
            world.run(ms(5000));
            assert_eq!((world.home_of(GATEWAY_IN_C), world.leader()), (Some(4), leader));
            let after = world.gateway_stats(GATEWAY_IN_C).counters;
            assert_eq!((after.homes_failed, after.homes_slow), (before.homes_failed, before.homes_slow));
        });
    }
}

#[test]
fn a_pause_makes_no_far_replica_seem_near_or_congested() {
    story(Zones { parties: "c", preferred: "", ..regions() }, |world, client| {
        world.inject(Order(0, Change::Lead(0)));
        world.run(ms(2000));
        world.all([4, GATEWAY_IN_C].map(|node| Pause(node, ms(150))));
        worst_wait(world, client, ms(8000));
        assert_eq!(world.leader(), Some(0));
        assert_eq!(world.gateway_stats(GATEWAY_IN_C).frame_spacing, Duration::ZERO);
    });
}

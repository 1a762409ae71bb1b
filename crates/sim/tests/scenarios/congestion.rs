//! Gateways that are short of packets, and must get by with fewer and larger frames.

use std::time::Duration;

use gavel_core::Kind;
use gavel_gateway::HomePolicy;
use gavel_proto::{Code, JobState, TransactionState, reply::Body};
use gavel_sim::{Change, Fault::*, Loss, Order, Slowness, World, ms};

use crate::{GATEWAY, OTHER_GATEWAY, REPLICAS, SHARD, Script, WORKER, code, gateway_story, progress};

const GATEWAYS: [usize; 3] = [GATEWAY, OTHER_GATEWAY, OTHER_GATEWAY + 1];
const CLIENTS_PER_GATEWAY: usize = 200;
const READ_EVERY_MS: usize = 100;

/// Has each client read a key ten times a second.
fn read_for(world: &mut World, clients: &[usize], key: &str, span: Duration) {
    for millisecond in 0..span.as_millis() as usize {
        for &client in clients.iter().skip(millisecond % READ_EVERY_MS).step_by(READ_EVERY_MS) {
            world.submit(client, [Order::Read(Kind::Job, key.into())]);
        }
        world.run(ms(1));
    }
}

/// How long each read of a key took, of those that have been served.
fn latencies(world: &World, clients: &[usize], key: &str) -> Vec<Duration> {
    let answers = clients.iter().flat_map(|&client| world.answers(client));
    answers.filter(|it| it.key == key && code(&it.body) == Code::NotFound).map(|it| it.took).collect()
}

/// With a packet for each request and each reply, the clients alone need twice what is left.
#[test]
fn gateways_that_are_short_of_packets_carry_their_load_within_five_seconds() {
    for seed in 0..3 {
        let mut world = World::calm_with_gateways(5, 3, HomePolicy::Follower, seed);
        world.attach(SHARD, GATEWAY);
        let gateways = GATEWAYS.into_iter().flat_map(|gateway| [gateway; CLIENTS_PER_GATEWAY]);
        let clients = Vec::from_iter(gateways.map(|gateway| world.add_client(gateway)));
        read_for(&mut world, &clients, "before", ms(1000));

        world.all(GATEWAYS.map(|gateway| SlowDown(gateway, Slowness::Packets(2000))));
        let streams_before = world.count("streams taken up");
        read_for(&mut world, &clients, "at-first", ms(5000));
        let early_moves = world.count("streams taken up") - streams_before;
        read_for(&mut world, &clients, "later", ms(5000));
        read_for(&mut world, &clients, "meanwhile", ms(2000));
        let late_moves = world.count("streams taken up") - streams_before - early_moves;
        let took = latencies(&world, &clients, "later");
        let slowest = took.iter().max().copied().unwrap_or_default();
        assert_eq!(took.len(), clients.len() * 5000 / READ_EVERY_MS, "every read must be served");
        assert!(slowest < ms(2000), "each must be answered in 2 s, and one took {slowest:?}");
        assert!(early_moves <= 2 * clients.len() as u64, "the streams must settle, and moved {early_moves} times");
        assert_eq!(late_moves, 0, "no stream must move after 5 s");

        world.all(GATEWAYS.map(SpeedUp));
        world.run(ms(20_000));
        // A client hears that from its next answer.
        read_for(&mut world, &clients, "at-last", ms(1000));
        read_for(&mut world, &clients, "after", ms(500));
        let slowest = latencies(&world, &clients, "after").into_iter().max().expect("some were served");
        assert!(slowest < ms(20), "the spacing must end with the shortage, and a read took {slowest:?}");
        world.finish();
    }
}

/// Each change of home can bring another list, so a gateway that lost its home to the news would never settle.
#[test]
fn telling_a_crowd_of_new_addresses_does_not_fill_the_network() {
    gateway_story(|world, _| {
        (0..1500).for_each(|_| _ = world.add_client(GATEWAY));
        world.run(ms(1000));
        world.inject(SlowDown(GATEWAY, Slowness::Packets(4000)));
        world.inject(Crash(OTHER_GATEWAY + 1, Loss::Nothing));
        world.run(ms(2000));
        assert!(world.count("lists of addresses heard") >= 1500, "every stream must be told");
        assert_eq!(world.count("packets dropped by full queues"), 0, "the news must be spread out");
    });
}

/// Returns the leader and the crowd, 7 s after the worker has fallen silent in the middle of the job "x".
fn silence_a_worker_beside_a_crowd(gateways: usize) -> (World, usize, Vec<usize>) {
    let mut world = World::calm_with_gateways(5, gateways, HomePolicy::Follower, 0);
    let leader = world.leader().expect("the world is calm");
    let crowded = if gateways == 0 { vec![1, 2, 3, 4] } else { GATEWAYS.to_vec() };
    let crowded = Vec::from_iter(crowded.iter().map(|&node| if node < 5 { (leader + node) % 5 } else { node }));
    let clients = crowded.iter().flat_map(|&node| [node; CLIENTS_PER_GATEWAY]);
    let clients = Vec::from_iter(clients.map(|node| world.add_client(node)));
    world.set_job_length(WORKER, ms(60_000));
    world.all(crowded.iter().map(|&node| SlowDown(node, Slowness::Packets(4000))));
    read_for(&mut world, &clients, "at-first", ms(8000));
    world.save(leader, "x");
    read_for(&mut world, &clients, "starting", ms(1000));

    world.inject(PauseParty(WORKER, ms(40_000)));
    read_for(&mut world, &clients, "meanwhile", ms(7000));
    (world, leader, clients)
}

/// The worker's silence stands for heartbeats that a full network has lost.
#[test]
fn a_lease_is_stretched_while_a_gateway_is_congested_and_only_then() {
    for gateways in [0, 3] {
        let (mut world, leader, clients) = silence_a_worker_beside_a_crowd(gateways);
        assert_eq!(progress(world.job(leader, "x")), (JobState::Running, 1));
        read_for(&mut world, &clients, "later", ms(10_000));
        assert_eq!(progress(world.job(leader, "x")), (JobState::Waiting, 1), "four leases are the most");
        world.set_job_length(WORKER, ms(1));
    }
}

#[test]
fn a_congested_gateway_stretches_only_its_own_workers_leases() {
    for (workers_gateway, expected) in [(GATEWAY, JobState::Running), (GATEWAYS[2], JobState::Waiting)] {
        let mut world = World::calm_with_gateways(5, 3, HomePolicy::Follower, 0);
        let clients =
            Vec::from_iter(GATEWAYS.repeat(CLIENTS_PER_GATEWAY).into_iter().map(|node| world.add_client(node)));
        world.attach(WORKER, workers_gateway);
        world.set_job_length(WORKER, ms(60_000));
        // One alone would be drained.
        world.all([GATEWAY, OTHER_GATEWAY].map(|node| SlowDown(node, Slowness::Packets(4000))));
        read_for(&mut world, &clients, "at-first", ms(8000));
        world.save(0, "x");
        read_for(&mut world, &clients, "starting", ms(1000));

        world.inject(PauseParty(WORKER, ms(40_000)));
        read_for(&mut world, &clients, "meanwhile", ms(5000));
        assert!(world.gateway_stats(GATEWAY).frame_spacing > Duration::ZERO, "it must be congested");
        assert_eq!(progress(world.job(0, "x")), (expected, 1));
    }
}

/// Here it stands for a death, which looks the same.
#[test]
#[should_panic(expected = "a dead worker's job must move on within seconds")]
fn known_issue_a_dead_workers_job_waits_four_leases_while_a_gateway_is_congested() {
    let (mut world, leader, _) = silence_a_worker_beside_a_crowd(3);
    let state = progress(world.job(leader, "x"));
    assert_eq!(state, (JobState::Waiting, 1), "a dead worker's job must move on within seconds");
}

/// Returns the slowest answer meanwhile. The job "x" is running, and its worker has nowhere else to go.
fn cut_off_the_only_gateway_while_congested(packets: u32, congested_for: Duration) -> (World, Duration) {
    let mut world = World::calm_with_gateways(3, 1, HomePolicy::Follower, 0);
    let gateway = 3;
    let clients = Vec::from_iter((0..300).map(|_| world.add_client(gateway)));
    world.attach(WORKER, gateway);
    world.set_job_length(WORKER, ms(60_000));
    world.save(0, "x");
    world.inject(SlowDown(gateway, Slowness::Packets(packets)));
    read_for(&mut world, &clients, "before", congested_for);
    assert!(world.gateway_stats(gateway).frame_spacing > ms(100), "it must be congested");

    world.all((0..3).flat_map(|replica| [Cut(replica, gateway), Cut(gateway, replica)]));
    read_for(&mut world, &clients, "cut", ms(2200));
    world.inject(Heal);
    read_for(&mut world, &clients, "after", ms(5000));
    let answers = clients.iter().flat_map(|&client| world.answers(client));
    let slowest = answers.filter(|it| it.key == "cut").map(|it| it.took).max().expect("some were answered");
    (world, slowest)
}

#[test]
fn keeping_silent_links_delays_no_error_and_costs_no_lease() {
    let (mut world, slowest) = cut_off_the_only_gateway_while_congested(4000, ms(5000));
    assert!(slowest < ms(2000), "each must be answered in 2 s, and one took {slowest:?}");
    assert_eq!(progress(world.job(0, "x")), (JobState::Running, 1));
}

/// An SDK's timer counts from its stream's last frame, and answers to ever older calls keep trickling in.
#[test]
#[should_panic(expected = "each must be answered in 2 s")]
fn known_issue_errors_are_late_while_a_gateways_queue_overflows() {
    let (_, slowest) = cut_off_the_only_gateway_while_congested(2000, ms(3000));
    assert!(slowest < ms(2000), "each must be answered in 2 s, and one took {slowest:?}");
}

/// Each stream that is sent away dials the only gateway that it knows, over and over.
#[test]
fn the_only_gateway_restarts_under_a_crowd_without_filling_its_network() {
    let mut world = World::calm_with_gateways(3, 1, HomePolicy::Follower, 0);
    let gateway = 3;
    (0..1500).for_each(|_| _ = world.add_client(gateway));
    world.run(ms(1000));
    world.all([SlowDown(gateway, Slowness::Packets(4000)), Stop(gateway)]);
    world.run(ms(1900));
    assert_eq!(world.count("packets dropped by full queues"), 0);
    world.run(ms(5000));
    assert_eq!(world.commit(gateway, "x"), TransactionState::Committed);
}

/// While it waits for its last calls it serves nobody, and a crowd then needs time to come back.
#[test]
fn the_only_gateway_does_not_keep_its_streams_waiting_for_a_call_that_cannot_finish() {
    let mut world = World::calm_with_gateways(3, 1, HomePolicy::Follower, 0);
    let gateway = 3;
    let client = world.add_client(gateway);
    world.all([PauseParty(SHARD, ms(10_000)), Stop(gateway)]);
    world.run(ms(1900));
    world.submit(client, [Order::transaction("x")]);
    world.run(ms(700));
    assert_eq!(world.count("gateways stopped gracefully"), 1);
}

/// Each change in its state is news for every stream. The packets that are lost then are still being sent again when its
/// successor starts, and crowd out the shards'.
#[test]
fn the_only_gateway_restarts_while_it_is_congested_and_its_replicas_come_and_go() {
    for seed in 0..3 {
        let mut world = World::calm_with_gateways(3, 1, HomePolicy::Follower, seed);
        let gateway = 3;
        let clients = Vec::from_iter((0..1000).map(|_| world.add_client(gateway)));
        world.run(ms(1000));
        world.inject(SlowDown(gateway, Slowness::Packets(4000)));
        read_for(&mut world, &clients[..300], "before", ms(3000));
        world.run(ms(1000));
        assert!(world.gateway_stats(gateway).frame_spacing > ms(100), "it must be congested");

        let dropped_before = world.count("packets dropped by full queues");
        world.inject(Stop(gateway));
        for _ in 0..2 {
            world.all([0, 1].map(|replica| Crash(replica, Loss::Nothing)));
            world.run(ms(500));
            world.all([0, 1].map(Start));
            world.run(ms(400));
        }
        assert_eq!(world.count("packets dropped by full queues") - dropped_before, 0, "the news must be spread out");
        world.run(ms(2000));
        assert_eq!(world.commit(gateway, "x"), TransactionState::Committed);
    }
}

/// The spacing suits the streams that are busy, and decays while none is. The news of an outage goes to all.
#[test]
fn an_outage_does_not_fill_the_network_of_a_gateway_whose_spacing_has_decayed() {
    let mut world = World::calm_with_gateways(3, 1, HomePolicy::Follower, 0);
    let gateway = 3;
    let clients = Vec::from_iter((0..1000).map(|_| world.add_client(gateway)));
    world.run(ms(1000));
    world.inject(SlowDown(gateway, Slowness::Packets(4000)));
    read_for(&mut world, &clients[..300], "before", ms(3000));
    assert!(world.run_until(ms(10_000), |world| world.gateway_stats(gateway).frame_spacing < ms(100)));

    let counts =
        |world: &World| (world.count("streams told of an outage"), world.count("packets dropped by full queues"));
    let (told_before, dropped_before) = counts(&world);
    world.all([0, 1].map(|replica| Crash(replica, Loss::Nothing)));
    world.run(ms(1000));
    let (told, dropped) = counts(&world);
    assert_eq!(dropped - dropped_before, 0, "the news must be spread out");
    assert!(told - told_before >= clients.len() as u64, "every stream must be told");
}

/// The empty one starts last, so that no stream has gone to it by chance as the shortage began.
#[test]
fn congested_gateways_share_their_streams_with_an_empty_one() {
    for (gateways, nodes) in [(3, &GATEWAYS[..]), (0, &REPLICAS[..])] {
        for packets in [None, Some(4000)] {
            let mut world = World::calm_with_gateways(5, gateways, HomePolicy::Follower, 0);
            let (&empty, crowded) = nodes.split_last().expect("there are several");
            let clients = crowded.iter().flat_map(|&node| [node; 300]);
            let clients = Vec::from_iter(clients.map(|node| world.add_client(node)));
            world.inject(Crash(empty, Loss::Nothing));
            world.run(ms(1000));
            for &node in crowded {
                world.all(packets.map(|packets| SlowDown(node, Slowness::Packets(packets))));
            }
            read_for(&mut world, &clients, "before", ms(if packets.is_some() { 5000 } else { 500 }));

            world.inject(Start(empty));
            world.all(packets.map(|packets| SlowDown(empty, Slowness::Packets(packets))));
            read_for(&mut world, &clients, "later", ms(if packets.is_some() { 8000 } else { 2000 }));
            let streams_at = |&node| clients.iter().filter(|&&client| world.gateway_of(client) == Some(node)).count();
            let streams = Vec::from_iter(nodes.iter().map(streams_at));
            let mean = clients.len() / nodes.len();
            match packets {
                None => assert_eq!(streams[crowded.len()], 0, "with packets to spare, no stream moves"),
                Some(_) => assert!(streams.iter().all(|&streams| streams.abs_diff(mean) < mean / 4), "{streams:?}"),
            }
        }
    }
}

/// P1. As many streams as the outside check's crowd, each reading twice a second. Packets count both ways here.
#[test]
#[should_panic(expected = "most calls must be answered within 1 s")]
fn known_issue_three_replicas_that_are_short_of_packets_answer_the_crowd_of_five_slowly() {
    let mut world = World::calm_with_gateways(5, 0, HomePolicy::Follower, 0);
    let leader = world.leader().expect("the world is calm");
    let clients = Vec::from_iter(REPLICAS.repeat(420).into_iter().map(|replica| world.add_client(replica)));
    let read = |world: &mut World, key: &str, seconds: usize| {
        for some in clients.chunks(clients.len() / 100).cycle().take(200 * seconds) {
            some.iter().for_each(|&client| world.submit(client, [Order::Read(Kind::Job, key.into())]));
            world.run(ms(5));
        }
    };
    world.run(ms(1000));
    world.all([1, 2].map(|place| Crash((leader + place) % 5, Loss::Nothing)));
    world.run(ms(3000));
    read(&mut world, "spare", 1);
    world.all(REPLICAS.map(|replica| SlowDown(replica, Slowness::Packets(3000))));
    [("settling", 5), ("short", 1), ("meanwhile", 1)].into_iter().for_each(|(key, s)| read(&mut world, key, s));

    let prompt = |key| latencies(&world, &clients, key).into_iter().filter(|&took| took <= ms(1000)).count();
    assert!(prompt("spare") > clients.len(), "packets to spare are the control");
    assert!(prompt("short") > clients.len(), "most calls must be answered within 1 s");
}

/// Returns the leader and the crowd, which every replica has a share of.
fn slow_a_leader_in_a_crowd() -> (World, usize, Vec<usize>) {
    let mut world = World::calm_with_gateways(5, 0, HomePolicy::Follower, 0);
    let leader = world.leader().expect("the world is calm");
    let clients = REPLICAS.into_iter().flat_map(|replica| [replica; CLIENTS_PER_GATEWAY]);
    let clients = Vec::from_iter(clients.map(|replica| world.add_client(replica)));
    for packets in (4..=12).rev() {
        world.all(REPLICAS.map(|replica| SlowDown(replica, Slowness::Packets(packets * 1000))));
        read_for(&mut world, &clients, "before", ms(500));
    }
    assert_eq!(world.leader(), Some(leader));
    world.inject(SlowDown(leader, Slowness::Link(ms(30))));
    (world, leader, clients)
}

/// It is slower than the rest only for having more streams, and an election across full networks takes seconds.
#[test]
fn a_leader_that_shares_a_crowd_with_its_followers_keeps_the_lead() {
    let (mut world, leader, clients) = slow_a_leader_in_a_crowd();
    for _ in 0..40 {
        read_for(&mut world, &clients, "meanwhile", ms(100));
        assert_eq!(world.leader(), Some(leader), "it must not hand over");
    }
}

/// Here the delay is a fault of its link, which looks the same.
#[test]
#[should_panic(expected = "a slow leader must hand over within 5 s")]
fn known_issue_a_leader_with_a_slow_link_stays_while_most_replicas_are_congested() {
    let (mut world, leader, clients) = slow_a_leader_in_a_crowd();
    read_for(&mut world, &clients, "meanwhile", ms(5000));
    assert_ne!(world.leader(), Some(leader), "a slow leader must hand over within 5 s");
}

#[test]
fn a_crowded_leader_makes_few_entries() {
    let (mut world, leader, clients) = slow_a_leader_in_a_crowd();
    world.inject(SlowDown(leader, Slowness::Link(Duration::ZERO)));
    let last = |world: &World| world.replica(leader).expect("it is running").status().last.0;
    let before = last(&world);
    for nth in 0..10 {
        for (place, &client) in clients.iter().step_by(10).enumerate() {
            world.submit(client, [Order::job(&format!("x-{nth}-{place}"))]);
        }
        read_for(&mut world, &clients, "meanwhile", ms(100));
    }
    let entries = last(&world) - before;
    assert!((5..=26).contains(&entries), "it made {entries} in a second");
}

/// The simulator has no such limit on new connections as Linux has, so this shows only what the gateway is told.
#[test]
fn a_crowded_replica_tolerates_no_queue_while_another_catches_up() {
    let (mut world, leader, _) = slow_a_leader_in_a_crowd();
    let laggard = (leader + 1) % 5;
    world.all(REPLICAS.map(SpeedUp));
    world.inject(Crash(laggard, Loss::Power));
    world.run(ms(1000));
    let seems_queued = |world: &World| world.gateway_stats(leader).network_delay >= Some(ms(18));
    assert!(!seems_queued(&world));
    world.all([SlowDown(laggard, Slowness::Link(ms(50))), Start(laggard)]);
    assert!(world.run_until(ms(1000), seems_queued), "the gateway must make way");
    world.inject(SpeedUp(laggard));
    assert!(world.run_until(ms(2000), |world| !seems_queued(world)), "that must end when the replica serves");
}

/// Each takes its slow link for congestion, and hears that the other is congested too.
#[test]
fn two_slow_replicas_both_send_their_streams_away() {
    let mut world = World::calm_with_gateways(5, 0, HomePolicy::Follower, 0);
    let leader = world.leader().expect("the world is calm");
    let slow = [1, 2].map(|place| (leader + place) % 5);
    let clients = Vec::from_iter(slow.repeat(20).into_iter().map(|node| world.add_client(node)));
    world.run(ms(1000));
    world.all(slow.map(|node| SlowDown(node, Slowness::Link(ms(30)))));
    read_for(&mut world, &clients, "meanwhile", ms(5000));
    let left = slow.map(|node| clients.iter().filter(|&&client| world.gateway_of(client) == Some(node)).count());
    assert_eq!(left, [0, 0], "their streams must have moved within 5 s");
}

/// A gateway takes its own machine's slow link for congestion, with only a few streams, even idle ones.
fn expect_a_slow_leader_to_hand_over(mut world: World, other_slow_node: impl Fn(usize) -> usize) {
    let leader = world.leader().expect("the world is calm");
    let slow = [leader, other_slow_node(leader)];
    slow.repeat(20).into_iter().for_each(|node| _ = world.add_client(node));
    world.run(ms(1000));
    world.all(slow.map(|node| SlowDown(node, Slowness::Link(ms(30)))));
    let has_handed_over = |world: &World| world.leader().is_some_and(|leader| !slow.contains(&leader));
    assert!(world.run_until(ms(5000), has_handed_over), "a slow leader must hand over within 5 s");
}

#[test]
fn idle_streams_do_not_keep_a_slow_leader_beside_a_slow_follower() {
    let world = World::calm_with_gateways(5, 0, HomePolicy::Follower, 0);
    expect_a_slow_leader_to_hand_over(world, |leader| (leader + 1) % 5);
}

#[test]
fn idle_streams_do_not_keep_a_slow_leader_beside_a_congested_gateway() {
    let world = World::calm_with_gateways(5, 1, HomePolicy::Follower, 0);
    expect_a_slow_leader_to_hand_over(world, |_| GATEWAY);
}

/// The only gateway, with so many clients that its frames are spaced out as far as they go. Its node is 3.
fn crowded_gateway(seed: u64) -> (World, Vec<usize>) {
    let mut world = World::calm_with_gateways(3, 1, HomePolicy::Follower, seed);
    let clients = Vec::from_iter((0..600).map(|_| world.add_client(3)));
    world.run(ms(1000));
    world.inject(SlowDown(3, Slowness::Link(ms(20))));
    read_for(&mut world, &clients[..100], "before", ms(2000));
    assert_eq!(world.gateway_stats(3).frame_spacing, ms(750));
    (world, clients)
}

/// Replicas that lose power take longest to be missed.
#[test]
fn paced_news_leaves_no_error_later_than_two_seconds() {
    let (mut world, clients) = crowded_gateway(1);
    world.all([0, 1, 2].map(|replica| Crash(replica, Loss::Power)));
    for &client in clients.iter().step_by(2) {
        world.submit(client, [Order::job("x")]);
        world.run(ms(3));
    }
    world.run(ms(3000));
    let answers = clients.iter().flat_map(|&client| world.answers(client)).filter(|answer| answer.key == "x");
    assert_eq!(answers.filter(|answer| answer.took < ms(2000)).count(), clients.len() / 2);
}

/// Until it has been welcomed it claims nothing, so the gateway cannot tell it from a client.
#[test]
fn a_shard_that_arrives_in_an_outage_is_not_welcomed_after_the_whole_crowd() {
    for seed in 0..2 {
        let (mut world, clients) = crowded_gateway(seed);
        world.all([0, 1].map(|replica| Crash(replica, Loss::Nothing)));
        world.run(ms(1500));
        world.all([CrashParty(SHARD, ms(10)), CrashParty(SHARD + 1, ms(10))]);
        for &client in &clients {
            world.submit(client, [Order::Read(Kind::Job, "held".into())]);
            world.run(ms(2));
        }
        world.all([0, 1].map(Start));
        assert!(world.run_until(ms(5000), |world| world.gateway_stats(3).is_serving));
        let serving_at = world.now();
        assert!(world.run_until(ms(5000), |world| world.gateway_stats(3).participants == 3));
        let took = world.now() - serving_at;
        assert!(took < ms(1000), "the shards were back only after {took:?}");
    }
}

#[test]
fn the_spacing_ends_on_a_replica_that_has_become_the_only_one() {
    let mut world = World::calm_with_gateways(3, 0, HomePolicy::Follower, 0);
    let last = world.leader().expect("the world is calm");
    (0..200).for_each(|_| _ = world.add_client(last));
    world.run(ms(1000));
    world.all([0, 1, 2].map(|replica| SlowDown(replica, Slowness::Link(ms(10)))));
    world.run(ms(2000));
    for other in [1, 2].map(|place| (last + place) % 3) {
        world.inject(Order(last, Change::Remove(other)));
        assert!(world.run_until(ms(10_000), |world| !world.voters().contains(&other)));
    }
    assert!(world.gateway_stats(last).frame_spacing > ms(100), "it must be congested");
    world.inject(SpeedUp(last));
    world.run(ms(25_000));
    assert_eq!(world.gateway_stats(last).frame_spacing, Duration::ZERO);
}

/// Callers that repeat every refused call keep the queue full for a long time. It never stops draining, but is slow.
#[test]
fn a_backlog_is_gone_in_time_from_a_cluster_that_has_little_room() {
    let mut world = World::calm_with_little_room(0);
    let (client, calls) = (world.add_client(3), 1700);
    world.run(ms(1000));
    world.submit(client, (0..calls).map(|nth| Order::transaction(&format!("x-{nth}"))));
    let (mut seen, mut taken, mut taken_at) = (0, 0, world.now());
    while taken < calls {
        world.run(ms(100));
        let mut again = Vec::new();
        for answer in &world.answers(client)[seen..] {
            if let Body::Transaction(_) = answer.body {
                (taken, taken_at) = (taken + 1, world.now());
            } else {
                assert_eq!(code(&answer.body), Code::Overloaded);
                again.push(Order::transaction(&answer.key));
            }
        }
        seen = world.answers(client).len();
        world.submit(client, again);
        assert!(world.now() < taken_at + ms(2000), "it stopped after {taken} calls");
    }
    world.finish();
    assert!(taken_at < ms(60_000), "the backlog must be gone in the time that a seed allows");
}

/// Whether an open transaction finishes within 5 s. Its shards share their only gateway, which is short of packets,
/// with an idle crowd.
fn finishes_behind_a_crowd(restarts: bool, seed: u64) -> bool {
    let mut world = World::calm_with_gateways(3, 1, HomePolicy::Leader, seed);
    let (leader, gateway) = (world.leader().expect("the world is calm"), 3);
    [SHARD, SHARD + 1].into_iter().for_each(|shard| world.attach(shard, gateway));
    (0..2000).for_each(|_| _ = world.add_client(gateway));
    world.run(ms(1000));
    world.all([SHARD, SHARD + 1].map(|shard| PauseParty(shard, ms(600))));
    world.send(gateway, Order::transaction("x"));
    world.run(ms(500));
    let is_finished = |world: &World| world.replica(leader).expect("it runs").state().open_transactions() == 0;
    assert!(!is_finished(&world), "the transaction must still be open");

    world.inject(Crash((leader + 1) % 3, Loss::Nothing));
    if restarts {
        world.inject(Crash(gateway, Loss::Nothing));
        world.run(ms(1000));
        world.inject(Start(gateway));
    }
    world.inject(SlowDown(gateway, Slowness::Packets(2000)));
    world.run_until(ms(5000), is_finished)
}

#[test]
fn an_idle_crowd_does_not_keep_shards_from_a_gateway_that_has_just_started() {
    assert!(finishes_behind_a_crowd(false, 0), "a gateway that keeps running is the control");
    assert!((0..100).all(|seed| finishes_behind_a_crowd(true, seed)), "open transactions must finish within 5 s");
}

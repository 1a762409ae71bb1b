//! Outages, and more work than can be carried at once.

use gavel_core::Kind;
use gavel_gateway::HomePolicy;
use gavel_proto::{Code, TransactionSpec, TransactionState, TransactionWait, limits, reply::Body};
use gavel_sim::{Fault::*, Loss, Order, Slowness, World, ms};

use crate::{GATEWAY, REPLICAS, SHARD, Script, code, gateway_story, story};

/// Sends a job to a gateway every 50 ms for 4 s of an outage, while a hundred other streams are open there.
fn sit_through_outage(world: &mut World, gateway: usize, outage: impl IntoIterator<Item = gavel_sim::Fault>) {
    let clients = Vec::from_iter((0..100).map(|_| world.add_client(gateway)));
    world.run(ms(100));
    let streams = world.count("streams taken up");

    world.all(outage);
    world.submit(clients[0], [Order::job("on-a-stream")]);
    let mut callers = vec![clients[0]];
    for nth in 0..80 {
        callers.push(world.send(gateway, Order::job(&format!("key-{nth}"))));
        world.run(ms(50));
    }
    world.run(ms(2000));
    for caller in callers {
        let [answer] = world.answers(caller) else { panic!("each call must be answered") };
        assert!(answer.took < ms(2000), "an error must come within 2 s: {answer:?}");
        assert!(matches!(code(&answer.body), Code::NoQuorum | Code::Recovering | Code::OutcomeUnknown), "{answer:?}");
    }
    assert_eq!(world.count("streams taken up"), streams, "an outage must cause no reconnects");
}

#[test]
fn an_outage_causes_no_reconnects_and_every_error_comes_within_two_seconds() {
    let outages: [fn(usize) -> _; 4] = [
        |replica| Crash(replica, Loss::Nothing),
        |replica| Crash(replica, Loss::Power),
        |replica| Pause(replica, ms(7000)),
        |replica| StallLog(replica, ms(7000)),
    ];
    for outage in outages {
        for lost in [3, 5] {
            gateway_story(|world, _| sit_through_outage(world, GATEWAY, (0..lost).map(outage)));
        }
    }
}

#[test]
fn nor_does_an_outage_move_the_streams_of_a_replica_that_survives_it() {
    story(|world, [a, b, c, d, e]| {
        (0..3).for_each(|party| world.attach(party, [a, b][party % 2]));
        sit_through_outage(world, b, [c, d, e].map(|replica| Crash(replica, Loss::Nothing)));
    });
}

#[test]
fn those_who_wait_at_a_minority_find_the_majority_soon_after_a_long_outage() {
    story(|world, [a, b, c, d, e]| {
        let clients = Vec::from_iter((0..10).map(|_| world.add_client(a)));
        [SHARD, SHARD + 1].into_iter().for_each(|shard| world.attach(shard, a));
        world.all([c, d, e].map(|replica| Crash(replica, Loss::Nothing)));
        world.run(ms(1000));
        for &client in &clients {
            world.submit(client, [Order::transaction(&format!("key-{client}"))]);
        }
        world.run(ms(10_000));

        world.inject(Partition(vec![a, b]));
        world.all([c, d, e].map(Start));
        let is_served = |world: &World, client| matches!(world.answer(client), Some(Body::Transaction(_)));
        let have_resumed = world.run_until(ms(5000), |world| clients.iter().all(|&client| is_served(world, client)));
        assert!(have_resumed, "with a majority, service must resume within 5 s");
    });
}

/// Each silence is a little under what the last has earned.
fn lengthen_failure_timeouts(world: &mut World, asked: usize, slow: &[usize]) {
    for hiccup in [150, 280, 500, 800] {
        world.all(slow.iter().map(|&replica| Pause(replica, ms(hiccup))));
        world.run(ms(hiccup));
        world.await_service(asked);
        world.save(asked, &format!("x-{hiccup}"));
        world.run(ms(100));
    }
}

#[test]
fn a_gateway_whose_replicas_have_been_slow_still_answers_within_two_seconds() {
    gateway_story(|world, home| {
        let slow = Vec::from_iter(REPLICAS.into_iter().filter(|&replica| replica != home).take(3));
        lengthen_failure_timeouts(world, home, &slow);
        world.all(slow.iter().map(|&replica| Pause(replica, ms(8000))));
        assert_eq!(code(&world.ask(GATEWAY, Order::job("y"))), Code::OutcomeUnknown);
    });
}

#[test]
fn a_follower_gets_no_more_grace_for_applying_old_entries_in_a_minority() {
    story(|world, [a, b, c, d, e]| {
        lengthen_failure_timeouts(world, b, &[a, c, d, e]);
        world.inject(StallLog(b, ms(1100)));
        world.run(ms(300));
        world.inject(Partition(vec![b]));
        assert!(world.run_until(ms(1150), |world| !world.is_serving(b)), "a full network needs the rest of the 2 s");
    });
}

#[test]
fn overload_is_refused_with_retry_after_while_votes_still_flow() {
    gateway_story(|world, _| {
        [SHARD, SHARD + 1].into_iter().for_each(|shard| world.attach(shard, GATEWAY));
        world.all(REPLICAS.map(|replica| SlowDown(replica, Slowness::Disk(ms(15)))));
        let flood = world.add_client(GATEWAY);
        let leader = world.leader().expect("there is one");
        let mut probes = Vec::new();
        for round in 0..150 {
            world.submit(flood, (0..200).map(|n| Order::Read(Kind::Job, format!("absent-{n}"))));
            if round % 10 == 0 {
                probes.push(world.send(leader, Order::transaction(&format!("key-{round}"))));
            }
            world.run(ms(10));
        }
        world.run(ms(1000));

        for answer in probes.into_iter().map(|probe| &world.answers(probe)[0]) {
            let is_committed =
                matches!(&answer.body, Body::Transaction(it) if it.state() == TransactionState::Committed);
            assert!(is_committed && answer.took < ms(300), "votes must not wait behind calls: {answer:?}");
        }
        let answers = world.answers(flood);
        assert_eq!(answers.len(), 150 * 200, "each call must be answered");
        let (served, refused): (Vec<_>, Vec<_>) = answers.iter().partition(|it| code(&it.body) == Code::NotFound);
        assert!(served.len() > 2000 && refused.len() > 10_000, "{} served, {} refused", served.len(), refused.len());
        for answer in refused {
            let Body::Problem(problem) = &answer.body else { unreachable!("it has a code") };
            assert!(problem.code() == Code::Overloaded && problem.retry_after_ms > 0, "it must say when: {answer:?}");
            assert!(answer.took < ms(600), "a refusal must be prompt: {answer:?}");
        }
    });
}

#[test]
fn a_gateway_that_sheds_calls_shares_its_few_busy_streams_with_idle_ones() {
    for (gateways, crowded) in [(3, GATEWAY), (0, REPLICAS[0])] {
        let mut world = World::calm_with_gateways(5, gateways, HomePolicy::Follower, 0);
        world.all(REPLICAS.map(|replica| SlowDown(replica, Slowness::Disk(ms(15)))));
        let clients = [crowded; 12].map(|node| world.add_client(node));
        world.run(ms(100));
        let streams = world.count("streams taken up");
        let refusals_of = |world: &mut World, key: &str| {
            for _ in 0..300 {
                for client in clients {
                    world.submit(client, (0..12).map(|_| Order::Read(Kind::Job, key.into())));
                }
                world.run(ms(10));
            }
            let answers = clients.iter().flat_map(|&client| world.answers(client));
            answers.filter(|it| it.key == key && code(&it.body) == Code::Overloaded).count()
        };
        assert!(refusals_of(&mut world, "at-first") > 0, "this load must be too much for one gateway");
        assert_eq!(refusals_of(&mut world, "later"), 0, "no call must be refused while other gateways are idle");
        let moves = world.count("streams taken up") - streams;
        assert!(moves <= clients.len() as u64, "streams must not go round, and moved {moves} times");
    }
}

#[test]
fn a_shard_with_a_large_backlog_gets_all_of_it_page_by_page() {
    for home_fails in [false, true] {
        gateway_story(|world, home| {
            world.attach(SHARD, GATEWAY);
            world.inject(CrashParty(SHARD, ms(1000)));
            let client = world.add_client(GATEWAY);
            let transaction = |nth| {
                let parts = (0..limits::PARTS).map(|part| format!("key-{nth} 0 {part}"));
                let spec = TransactionSpec::default().key(format!("key-{nth}"));
                Order::Transaction(parts.fold(spec, |spec, part| spec.part("shard-0", part)), TransactionWait::Applied)
            };
            world.submit(client, (0..60).map(transaction));
            assert!(world.run_until(ms(1100), |world| world.count("full pages of deliveries") == 1));
            world.all(home_fails.then_some(Crash(home, Loss::Nothing)));

            let is_applied = |body: &Body| matches!(body, Body::Transaction(it) if it.applied);
            let applied = |world: &World| world.answers(client).iter().filter(|it| is_applied(&it.body)).count();
            assert!(world.run_until(ms(500), |world| applied(world) == 60), "the shard must get every page");
            assert!(world.count("full pages of deliveries") >= 4);
        });
    }
}

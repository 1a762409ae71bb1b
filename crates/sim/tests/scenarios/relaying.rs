//! The rules that a gateway relays by, each against a schedule that would otherwise break a promise.

use gavel_core::Kind;
use gavel_proto::{Code, JobState, TransactionSpec, TransactionState, TransactionWait, limits, reply::Body};
use gavel_sim::{Fault::*, Loss, Order, World, ms};

use crate::{GATEWAY, OTHER_GATEWAY, REPLICAS, SHARD, Script, WORKER, gateway_story, progress};

/// Sends a job that its home saves, while the gateway hears nothing from that home. Returns the party that asked.
fn save_unheard(world: &mut World, home: usize) -> usize {
    let caller = world.send(GATEWAY, Order::job("x"));
    assert!(world.run_until(ms(10), |world| world.gateway_stats(GATEWAY).forwarded_calls == 1));
    world.inject(Cut(home, GATEWAY));
    world.run(ms(50));
    assert_eq!(world.count("jobs started"), 1);
    caller
}

fn expect_doubt(world: &mut World, caller: usize, because: &str) {
    assert!(world.run_until(ms(1950), |world| world.answer(caller).is_some()), "it must be answered in 2 s");
    let Some(Body::Problem(problem)) = world.answer(caller) else { panic!("{:?}", world.answer(caller)) };
    assert_eq!(problem.code(), Code::OutcomeUnknown, "what may take effect must not be refused");
    assert!(problem.detail.contains(because), "{problem:?}");
}

#[test]
fn doubt_survives_a_refusal_by_the_next_home() {
    gateway_story(|world, home| {
        let caller = save_unheard(world, home);
        // The second copy gets no further than its look-up, so it is definitely refused.
        world.all(REPLICAS.map(|replica| StallKeys(replica, ms(1000))));
        assert!(world.run_until(ms(200), |world| world.home_of(GATEWAY) != Some(home)));
        world.inject(Heal);
        world.all(REPLICAS.iter().flat_map(|&from| REPLICAS.map(|to| Cut(from, to))));
        expect_doubt(world, caller, "majority");
    });
}

#[test]
fn doubt_survives_being_shed() {
    gateway_story(|world, home| {
        let caller = save_unheard(world, home);
        // The call goes ahead of all newer ones, so it queues only if the next home has no room at all.
        world.limit_windows(0);
        expect_doubt(world, caller, "faster than it can be saved");
        world.limit_windows(u32::MAX);
    });
}

#[test]
fn doubt_survives_a_deadline_and_only_a_call_that_never_left_is_refused() {
    gateway_story(|world, home| {
        let caller = save_unheard(world, home);
        world.all(REPLICAS.map(|replica| Cut(replica, GATEWAY)));
        expect_doubt(world, caller, "cannot reach any replica");
        assert_eq!(crate::code(&world.ask(GATEWAY, Order::job("y"))), Code::NoQuorum);
    });
}

#[test]
fn doubt_survives_a_graceful_stop() {
    gateway_story(|world, _| {
        world.inject(PauseParty(SHARD, ms(4000)));
        let caller = world.send(GATEWAY, Order::transaction("x"));
        world.run(ms(50));
        world.inject(Stop(GATEWAY));
        world.run(ms(500));
        expect_doubt(world, caller, "shutting down");
    });
}

#[test]
fn work_from_a_home_that_was_left_is_discarded() {
    gateway_story(|world, home| {
        world.attach(SHARD, GATEWAY);
        world.inject(HangLink(GATEWAY, home, ms(600)));
        assert_eq!(world.commit(home, "x"), TransactionState::Committed);
        world.run(ms(1000));
        assert!(world.count("frames of work from an old home") > 0);
    });
}

#[test]
fn deliveries_that_pile_up_across_an_election_are_passed_on_as_they_came() {
    gateway_story(|world, home| {
        world.attach(SHARD, GATEWAY);
        world.inject(Pause(GATEWAY, ms(150)));
        world.ask(home, Order::transaction("before").saved());
        let leader = world.leader().expect("there is one");
        let heir = REPLICAS.into_iter().find(|&replica| replica != leader && replica != home).expect("there are five");
        world.inject(Order(home, gavel_sim::Change::Lead(heir)));
        assert!(world.run_until(ms(100), |world| world.leader() == Some(heir)));
        assert_eq!(world.commit(home, "after"), TransactionState::Committed);
    });
}

#[test]
fn a_participant_claims_again_at_a_new_home_without_reconnecting() {
    gateway_story(|world, home| {
        world.attach(SHARD, GATEWAY);
        let streams = world.count("streams taken up");
        world.inject(Crash(home, Loss::Nothing));
        assert_eq!(world.commit(GATEWAY, "x"), TransactionState::Committed);
        assert_eq!(world.count("streams taken up"), streams, "a replica's failure must move no stream");
    });
}

#[test]
fn a_gateway_that_wakes_and_changes_its_home_does_not_take_a_session_back() {
    gateway_story(|world, home| {
        world.attach(WORKER, GATEWAY);
        world.all([Pause(GATEWAY, ms(1000)), Crash(home, Loss::Nothing)]);
        world.run(ms(1500));
        assert_ne!(world.gateway_of(WORKER), Some(GATEWAY));
        world.save(GATEWAY, "x");
        world.run(ms(100));
        assert_eq!(progress(world.job(GATEWAY, "x")), (JobState::Succeeded, 1), "the worker must keep its session");
    });
}

#[test]
fn an_old_home_that_detaches_a_worker_late_does_not_undo_its_new_claim() {
    gateway_story(|world, home| {
        world.attach(WORKER, GATEWAY);
        // It hears that the worker has gone after the new claim is committed, and before it has applied that.
        world.all([StallLog(home, ms(600)), HangLink(GATEWAY, home, ms(400))]);
        world.run(ms(1200));
        world.save(GATEWAY, "x");
        world.run(ms(100));
        assert_eq!(progress(world.job(GATEWAY, "x")), (JobState::Succeeded, 1), "the worker must keep its slots");
    });
}

#[test]
fn a_live_gateway_does_not_keep_a_silent_workers_lease() {
    for home_fails in [false, true] {
        gateway_story(|world, home| {
            world.attach(WORKER, GATEWAY);
            world.set_job_length(WORKER, ms(1000));
            world.save(GATEWAY, "x");
            world.run(ms(100));
            world.inject(PauseParty(WORKER, ms(6000)));
            world.run(ms(2000));
            let is_follower = world.leader() != Some(home);
            world.all((home_fails && is_follower).then_some(Pause(home, ms(500))));
            world.run(ms(2300));
            assert_eq!(progress(world.job(GATEWAY, "x")), (JobState::Waiting, 1), "the lease must run out on time");
        });
    }
}

#[test]
fn a_stream_that_reads_nothing_is_closed_alone() {
    gateway_story(|world, _| {
        [SHARD, SHARD + 1, WORKER].into_iter().for_each(|party| world.attach(party, GATEWAY));
        let [hoarder, neighbour] = [GATEWAY; 2].map(|gateway| world.add_client(gateway));
        // Each answer about it is a quarter of a megabyte.
        let parts = (0..limits::PARTS).map(|part| format!("large 0 {part} long-vote"));
        let large = parts.fold(TransactionSpec::default().key("large"), |spec, part| spec.part("shard-0", part));
        world.ask(OTHER_GATEWAY, Order::Transaction(large, TransactionWait::Applied));
        let streams = world.count("streams taken up");

        world.submit(hoarder, vec![Order::Read(Kind::Transaction, "large".into()); 1200]);
        world.run(ms(0));
        world.inject(PauseParty(hoarder, ms(1000)));
        for nth in 0..30 {
            world.submit(neighbour, [Order::transaction(&format!("key-{nth}"))]);
            world.run(ms(30));
        }
        let answers = world.answers(neighbour);
        let served = answers.iter().filter(|answer| matches!(answer.body, Body::Transaction(_))).count();
        assert_eq!(served, 30, "its neighbour must be served");
        assert_eq!(world.gateway_stats(GATEWAY).streams, 4, "the stream must be closed, and no other");

        world.run(ms(3000));
        assert_eq!(world.count("streams closed by gateways"), 1);
        assert_eq!(world.count("streams taken up"), streams + 1);
    });
}

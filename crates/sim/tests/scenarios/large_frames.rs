//! A gateway whose links lose large frames, or packets at random, so that an idle link can look perfect.

use gavel_core::Kind;
use gavel_gateway::HomePolicy;
use gavel_proto::{Code, JobState, TransactionSpec, TransactionState, TransactionWait, reply::Body};
use gavel_sim::{Fault::*, Order, Slowness, World, ms};

use crate::{GATEWAY, OTHER_GATEWAY, SHARD, Script, WORKER, code, gateway_story, progress};

/// Neither it nor what its shard is sent fits a packet.
pub fn large(key: &str) -> Order {
    let parts = (0..60).map(|part| format!("{key} 0 {part} with-a-few-more-bytes"));
    let spec = parts.fold(TransactionSpec::default().key(key), |spec, part| spec.part("shard-0", part));
    Order::Transaction(spec, TransactionWait::Decided)
}

#[test]
fn a_call_that_no_link_can_carry_gets_its_error_within_two_seconds() {
    gateway_story(|world, _| {
        world.inject(LoseLargeFrames(GATEWAY));
        for key in ["first", "second", "third"] {
            assert_eq!(code(&world.ask(GATEWAY, large(key))), Code::OutcomeUnknown);
            world.run(ms(500));
        }
        world.inject(Heal);
    });
}

#[test]
fn a_gateway_that_cannot_send_large_calls_is_left_in_time_and_its_worker_keeps_its_job() {
    for (seed, replicas) in [3, 5, 3, 5].into_iter().enumerate() {
        let mut world = World::calm_with_gateways(replicas, 3, HomePolicy::Follower, seed as u64);
        let (lossy, sound) = (replicas, replicas + 1);
        [SHARD, SHARD + 1].into_iter().for_each(|shard| world.attach(shard, sound));
        world.attach(WORKER, lossy);
        world.set_job_length(WORKER, ms(8000));
        world.save(sound, "long");
        let client = world.add_client(lossy);
        world.run(ms(500));

        world.inject(LoseLargeFrames(lossy));
        for nth in 0..30 {
            world.submit(client, [large(&format!("large-{nth}"))]);
            world.run(ms(100));
        }
        let has_left = |party| world.gateway_of(party).is_some_and(|gateway| gateway != lossy);
        assert!(has_left(WORKER) && has_left(client), "it must have sent its streams away");
        world.run(ms(6000));
        assert_eq!(progress(world.job(sound, "long")), (JobState::Succeeded, 1));
        world.inject(Heal);
        world.finish();
    }
}

#[test]
fn a_shard_leaves_a_gateway_that_cannot_be_sent_its_deliveries() {
    gateway_story(|world, _| {
        world.attach(SHARD, GATEWAY);
        world.inject(LoseLargeFrames(GATEWAY));
        world.send(OTHER_GATEWAY, large("x"));
        world.run(ms(3000));
        assert_ne!(world.gateway_of(SHARD), Some(GATEWAY));
        let answer = world.ask(OTHER_GATEWAY, Order::Read(Kind::Transaction, "x".into()));
        assert!(matches!(answer, Body::Transaction(it) if it.state() == TransactionState::Committed));
        world.inject(Heal);
    });
}

/// The rest of the 5 s is for the streams' searches, and for the calls that they send again.
#[test]
fn a_gateway_whose_links_lose_packets_is_left_within_three_seconds() {
    for seed in 0..13 {
        let mut world = World::calm_with_gateways(5, 3, HomePolicy::Follower, seed);
        world.attach(SHARD, GATEWAY);
        world.attach(SHARD + 1, OTHER_GATEWAY);
        let clients = Vec::from_iter((0..10).map(|_| world.add_client(GATEWAY)));
        world.run(ms(1000));
        world.inject(SlowDown(GATEWAY, Slowness::LinkLoss(0.3)));
        let is_left = (0..30).any(|nth| {
            clients.iter().for_each(|&client| world.submit(client, [Order::transaction(&format!("x-{client}-{nth}"))]));
            world.run(ms(100));
            clients.iter().chain(&[SHARD]).all(|&party| world.gateway_of(party) != Some(GATEWAY))
        });
        assert!(is_left, "it must have sent its streams away, in seed {seed}");
    }
}

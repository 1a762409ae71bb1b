//! Fronts with so many streams that they pace them, and are slow to send them away.

use std::time::Duration;

use gavel_core::Kind;
use gavel_proto::{Code, JobState, reply::Body};
use gavel_sim::{Fault::*, Order, World, ms};

use crate::{SHARD, Script, WORKER, code, progress};

fn crowded_story(crowd: usize, network: Duration, tell: impl Fn(&mut World, [usize; 5])) {
    for seed in 0..2 {
        let mut world = World::calm_with_crowd(5, crowd, network, seed);
        // Until the crowd's arrival is forgotten.
        world.run(ms(5000));
        let leader = world.leader().expect("a calm cluster has a leader");
        tell(&mut world, [0, 1, 2, 3, 4].map(|place| (leader + place) % 5));
        world.finish();
    }
}

#[test]
fn a_crowded_front_that_has_learned_patience_still_refuses_within_two_seconds() {
    crowded_story(2000, ms(1), |world, [a, b, c, d, _]| {
        for hiccup in [150, 280, 500, 800] {
            world.all([b, c, d].map(|replica| Pause(replica, ms(hiccup))));
            world.save(a, &format!("x-{hiccup}"));
            world.run(ms(100));
        }
        world.all([b, c, d].map(|replica| Pause(replica, ms(8000))));
        assert_eq!(code(&world.ask(a, Order::job("y"))), Code::OutcomeUnknown);
    });
}

#[test]
fn a_crowded_follower_gets_no_more_grace_for_applying_old_entries_in_a_minority() {
    crowded_story(2000, ms(1), |world, [a, b, c, d, e]| {
        for hiccup in [150, 280, 500, 800] {
            world.all([a, c, d, e].map(|replica| Pause(replica, ms(hiccup))));
            world.save(b, &format!("x-{hiccup}"));
            world.run(ms(100));
        }
        world.inject(StallLog(b, ms(1100)));
        world.run(ms(300));
        world.inject(Partition(vec![b]));
        assert!(world.run_until(ms(1150), |world| !world.is_serving(b)), "a full network needs the rest of the 2 s");
    });
}

#[test]
fn distance_is_not_taken_for_a_full_network() {
    crowded_story(200, ms(20), |world, [_, b, ..]| {
        world.set_job_length(WORKER, ms(60_000));
        world.save(b, "x");
        world.run(ms(500));
        world.inject(PauseParty(WORKER, ms(30_000)));
        // Reads keep parcels on their way.
        for _ in 0..60 {
            world.send(b, Order::Read(Kind::Job, "x".into()));
            world.run(ms(100));
        }
        assert_eq!(progress(world.job(b, "x")).0, JobState::Waiting, "a silent worker must have only the usual lease");
        world.set_job_length(WORKER, ms(1));
    });
}

#[test]
fn a_crowded_front_that_lags_does_not_keep_its_shards_waiting() {
    crowded_story(5000, ms(1), |world, [a, b, ..]| {
        world.attach(SHARD, b);
        world.inject(StallLog(b, ms(6000)));
        let answer = world.ask(a, Order::transaction("x"));
        assert!(matches!(answer, Body::Transaction(_)), "{answer:?}");
        assert!(world.is_serving(b), "it must not have needed to close");
    });
}

#[test]
fn a_crowded_front_that_lags_does_not_keep_a_shard_that_arrives_later() {
    crowded_story(5000, ms(1), |world, [a, b, c, ..]| {
        // With no movable stream elsewhere, balance has no reason to move the shard on.
        [SHARD, SHARD + 1, WORKER].into_iter().for_each(|party| world.attach(party, c));
        world.inject(StallLog(b, ms(6000)));
        world.run(ms(1500));
        world.steer(SHARD, b);
        let answer = world.ask(a, Order::transaction("x"));
        assert!(matches!(answer, Body::Transaction(_)), "{answer:?}");
    });
}

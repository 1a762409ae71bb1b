//! Shards and workers that pause, restart and forget.

use gavel_proto::{Code, JobState, TransactionState, reply::Body};
use gavel_sim::{Fault::*, Loss, Order, World, ms};

use crate::{REPLICAS, SHARD, Script, WORKER, progress, story};

#[test]
fn old_prepares_and_decisions_change_nothing_even_after_a_restart() {
    story(|world, [a, b, ..]| {
        world.ask(a, Order::transaction("before"));
        world.inject(Crash(a, Loss::Nothing));
        world.run(ms(500));
        world.ask(b, Order::transaction("after"));
        world.run(ms(100));
        for _ in 0..20 {
            world.all([CrashParty(SHARD, ms(0)), RepeatToParty(SHARD)]);
            world.run(ms(50));
        }
    });
}

#[test]
fn a_shard_that_has_forgotten_a_vote_is_quarantined() {
    story(|world, [a, ..]| {
        world.inject(PauseParty(SHARD + 1, ms(1000)));
        world.ask(a, Order::transaction("x").saved());
        world.run(ms(100));
        world.inject(GiveShardOldDisk(SHARD));
        world.run(ms(500));
        assert_eq!(world.count("shards quarantined"), 1);
    });
}

#[test]
fn an_election_reruns_nothing_however_long_it_takes() {
    for leader_dies in [false, true] {
        story(|world, [a, b, c, ..]| {
            world.set_job_length(WORKER, ms(10_000));
            world.save(a, "x");
            assert!(world.run_until(ms(100), |world| world.count("jobs started") == 1));
            world.all([a, b, c].map(|replica| Pause(replica, ms(8000))));
            // A leader that is only paused carries on in its old epoch.
            world.all(leader_dies.then_some(Crash(a, Loss::Nothing)));
            world.run(ms(12_000));
            assert_eq!(progress(world.job(if leader_dies { b } else { a }, "x")), (JobState::Succeeded, 1));
        });
    }
}

#[test]
fn a_worker_that_wakes_after_its_lease_completes_a_job_that_nobody_else_has_begun() {
    story(|world, [a, ..]| {
        world.set_job_length(WORKER, ms(500));
        world.save(a, "x");
        world.run(ms(100));
        world.inject(PauseParty(WORKER, ms(6000)));
        world.run(ms(5000));
        assert_eq!(progress(world.job(a, "x")), (JobState::Waiting, 1));
        world.run(ms(3000));
        assert_eq!(progress(world.job(a, "x")), (JobState::Succeeded, 1));
    });
}

#[test]
fn a_retry_that_races_its_original_through_another_front_joins_it() {
    story(|world, [_, b, c, ..]| {
        // C has looked for the key and found nothing, and only hears so after the job has come and gone.
        world.inject(StallKeys(c, ms(500)));
        world.send(c, Order::job("x"));
        world.run(ms(50));
        assert_eq!(world.job(b, "x"), Err(Code::NotFound));
        world.save(b, "x");
        world.run(ms(1000));
        assert_eq!((world.count("jobs started"), world.count("duplicates recognised")), (1, 1));
    });
}

#[test]
fn a_lease_runs_out_while_commits_are_slow() {
    story(|world, [a, ..]| {
        world.set_job_length(WORKER, ms(500));
        world.save(a, "x");
        world.run(ms(100));
        world.inject(PauseParty(WORKER, ms(9000)));
        for _ in 0..16 {
            world.all(REPLICAS.map(|replica| StallLog(replica, ms(480))));
            world.run(ms(480));
        }
        assert_eq!(world.count("leases expired"), 1, "a lease must end while entries commit");
    });
}

/// The shards' pings are lost with the power, and the only other address is an empty replica's.
/// After the longer cut, TCP will not send them again for 12 s.
#[test]
fn a_shard_dials_the_gateway_whose_silent_stream_it_keeps() {
    let commits_after = |loss, down_for| {
        (0..10).all(|seed| {
            let mut world = World::calm_with_spares(1, 1, seed);
            world.inject(Start(1));
            world.commit(0, "before");
            world.run(ms(500));
            world.inject(Crash(0, loss));
            world.run(ms(down_for));
            world.inject(Start(0));
            world.await_service(0);
            let client = world.send(0, Order::transaction("x"));
            world.run(ms(5000));
            matches!(world.answer(client), Some(Body::Transaction(it)) if it.state() == TransactionState::Committed)
        })
    };
    for down_for in [1000, 13_500] {
        assert!(commits_after(Loss::Nothing, down_for), "the control must commit");
        assert!(commits_after(Loss::Power, down_for), "a shard must find the gateway that is back within 5 s");
    }
}

//! Machines that half work excuse nothing.

use gavel_gateway::HomePolicy;
use gavel_proto::reply::Body;
use gavel_sim::{Fault, Fault::*, Loss, Slowness, World, ms};

use crate::{GATEWAY, Script, WORKER, large_frames::large, sick_disks::longest_gap, story};

const SLOW: Slowness = Slowness::Syncs(ms(990));
const FAILURES: [fn(usize) -> Fault; 4] = [
    |leader| Crash(leader, Loss::Nothing),
    |leader| Crash(leader, Loss::Power),
    |leader| Pause(leader, ms(20_000)),
    |leader| Partition(vec![leader]),
];

/// The leader is struck at several moments of the sync that is under way.
fn expect_a_failover_in_time(are_all_slow: bool, fault: fn(usize) -> Fault) {
    for seed in 0..4 {
        let mut world = World::calm(5, seed);
        let replicas @ [a, b, c, d, e] = [0, 1, 2, 3, 4].map(|place| (world.leader().unwrap() + place) % 5);
        if are_all_slow {
            world.all(replicas.map(|replica| SlowDown(replica, SLOW)));
        } else {
            world.all([Crash(e, Loss::Nothing), SlowDown(d, SLOW)]);
        }
        world.run(ms(6500 - 150 * seed));
        world.inject(fault(world.leader().unwrap_or(a)));
        let gap = longest_gap(&mut world, &[b, c], ms(7000));
        assert!(gap <= ms(5000), "service must resume within 5 s, not after {gap:?}");
        world.finish();
    }
}

#[test]
fn any_failover_that_needs_one_disk_with_syncs_of_just_under_a_second_ends_in_time() {
    FAILURES.into_iter().for_each(|fault| expect_a_failover_in_time(false, fault));
    expect_a_failover_in_time(false, Stop);
}

#[test]
fn so_does_any_after_a_failure_while_every_disk_has_such_syncs() {
    FAILURES.into_iter().for_each(|fault| expect_a_failover_in_time(true, fault));
}

#[test]
fn so_does_stopping_the_leader_while_every_disk_has_such_syncs() {
    expect_a_failover_in_time(true, Stop);
}

#[test]
fn a_leader_that_receives_no_large_frame_makes_way() {
    for seed in 0..4 {
        let mut world = World::calm_with_gateways(5, 3, HomePolicy::Follower, seed);
        let client = world.add_client(GATEWAY);
        world.inject(LoseLargeFrames(world.leader().unwrap()));
        for nth in 0..50 {
            world.submit(client, [large(&format!("large-{nth}")).saved()]);
            world.run(ms(100));
        }
        let is_saved = world.answers(client).iter().any(|answer| matches!(answer.body, Body::Transaction(_)));
        assert!(is_saved, "service must resume within 5 s");
        world.finish();
    }
}

#[test]
fn takes_that_closed_behind_a_silent_link_get_no_job() {
    let mut offers = 0;
    for seed in 0..8 {
        let mut world = World::calm_with_gateways(5, 1, HomePolicy::Follower, seed);
        world.inject(CrashParty(WORKER, ms(60_000)));
        world.run(ms(6000));
        world.add_http_workers();
        world.run(ms(1000));
        world.all((0..5).map(|replica| HangLink(GATEWAY, replica, ms(4000))));
        world.run(ms(2000));
        (0..3).for_each(|nth| world.save(0, &format!("job-{nth}")));
        world.run(ms(500));
        offers += world.count("jobs offered to takes that had closed");
        world.finish();
    }
    assert!(offers > 0);
}

#[test]
fn with_lasting_witnesses_a_rebooted_majority_serves_unless_a_disk_is_old() {
    story(|world, [a, b, c, d, e]| {
        world.make_witnesses_last();
        world.all([BackUp(c), Crash(d, Loss::Power), Crash(e, Loss::Power)]);
        world.save(a, "x");
        world.all([a, b, c].into_iter().flat_map(|it| [Crash(it, Loss::Power), Start(it)]));
        world.await_service(a);

        world.all([a, b, c].map(|it| Crash(it, Loss::Power)));
        world.all([Crash(c, Loss::SinceBackup), Start(c), Start(d), Start(e)]);
        world.expect_no_service(&[c, d, e]);
    });
}

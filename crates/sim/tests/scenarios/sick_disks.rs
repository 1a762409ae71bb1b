//! Replicas whose heartbeats are prompt, and whose disks are slow or have hung.

use std::time::Duration;

use gavel_core::Role;
use gavel_proto::{Code, reply::Body};
use gavel_sim::{Change, Fault::*, Loss, Order, Slowness, World, ms};

use crate::{Script, code, story};

const FOR_GOOD: Duration = ms(600_000);

/// Sends a job to each of these in turn, five a second. Returns the longest time in which none was saved.
pub fn longest_gap(world: &mut World, replicas: &[usize], span: Duration) -> Duration {
    let (mut saved_at, mut longest, mut waiting) = (world.now(), Duration::ZERO, Vec::new());
    for nth in 0..span.as_millis() as usize / 200 {
        let key = format!("key-{}", world.now().as_micros());
        waiting.push(world.send(replicas[nth % replicas.len()], Order::job(&key)));
        world.run(ms(200));
        longest = longest.max(world.now() - saved_at);
        if waiting.iter().any(|&party| matches!(world.answer(party), Some(Body::Job(_)))) {
            saved_at = world.now();
        }
        waiting.retain(|&party| world.answer(party).is_none());
    }
    longest
}

#[test]
fn a_leader_whose_majority_needs_a_sick_disk_makes_way_for_three_healthy_replicas() {
    for delay in [FOR_GOOD, ms(2000)] {
        story(|world, [a, b, c, d, e]| {
            world.inject(if delay == FOR_GOOD { StallLog(b, delay) } else { SlowDown(b, Slowness::Disk(delay)) });
            world.all([Cut(a, d), Cut(d, a), Cut(a, e), Cut(e, a)]);
            let gap = longest_gap(world, &[c, d, e], ms(10_000));
            assert!(gap <= ms(5000) && world.leader() != Some(a), "service must resume, not after {gap:?}");
        });
    }
}

#[test]
fn a_removal_waits_while_the_majority_that_is_left_would_need_a_hung_disk() {
    // The second hangs just before the removal's notice runs out, too late for any timeout to notice.
    for hangs_after in [ms(0), ms(1700)] {
        story(|world, [a, b, c, d, e]| {
            world.all([Crash(e, Loss::Nothing), Order(a, Change::Remove(b))]);
            world.run(hangs_after);
            world.inject(StallLog(d, FOR_GOOD));
            let gap = longest_gap(world, &[a, c], ms(8000));
            assert!(gap <= ms(1200) && world.voters().len() == 5, "the removal must wait, and cost {gap:?}");
        });
    }
}

#[test]
fn when_every_disk_is_slow_writes_are_only_slow() {
    for delay in [ms(500), ms(750)] {
        story(|world, replicas| {
            world.all(replicas.map(|replica| SlowDown(replica, Slowness::Disk(delay))));
            let gap = longest_gap(world, &replicas, ms(30_000));
            assert!(gap <= ms(5000), "with syncs of up to twice {delay:?}, writes must go on, and paused for {gap:?}");
        });
    }
}

#[test]
fn when_every_disk_hangs_writes_get_errors_in_time_and_resume_with_the_disks() {
    story(|world, replicas @ [a, b, ..]| {
        world.all(replicas.map(|replica| StallLog(replica, ms(10_000))));
        assert_eq!(code(&world.ask(b, Order::job("x"))), Code::OutcomeUnknown);
        world.expect_no_service(&[a, b]);
        assert!(longest_gap(world, &replicas, ms(10_000)) <= ms(7000));
    });
}

#[test]
fn an_election_that_needs_a_slow_disk_waits_for_it() {
    story(|world, [a, b, c, d, e]| {
        world.all([Crash(e, Loss::Nothing), SlowDown(d, Slowness::Disk(ms(400)))]);
        world.run(ms(2000));
        let epoch = world.replica(a).unwrap().state().epoch();
        world.inject(Crash(a, Loss::Nothing));
        assert!(longest_gap(world, &[b, c], ms(8000)) <= ms(5000), "service must resume within 5 s");
        assert!(world.replica(b).unwrap().state().epoch().0 <= epoch.0 + 2, "it must not take many elections");
    });
}

/// The leader dies at several moments of the sync that is under way.
#[test]
fn an_election_waits_for_four_slow_syncs_and_no_fifth() {
    for dies_after in [6000, 6300, 6600, 6900].map(ms) {
        story(|world, [a, b, c, d, e]| {
            world.all([Crash(e, Loss::Nothing), SlowDown(d, Slowness::Syncs(ms(1150)))]);
            world.run(dies_after);
            world.inject(Crash(a, Loss::Nothing));
            let gap = longest_gap(world, &[b, c], ms(6000));
            assert!(gap <= ms(5000), "service must resume within 5 s, not after {gap:?}");
        });
    }
}

/// Each disk has one sync under way, and entries waiting for the next, which the votes must share. The callers are not at
/// the successor, so they miss its first entry.
#[test]
fn an_election_while_every_disk_is_slow_does_not_wait_for_the_writes_in_hand() {
    story(|world, replicas @ [a, _, c, d, _]| {
        world.all(replicas.map(|replica| SlowDown(replica, Slowness::Syncs(ms(990)))));
        world.run(ms(6200));
        world.inject(Crash(a, Loss::Nothing));
        let gap = longest_gap(world, &[c, d], ms(6000));
        assert!(gap <= ms(5000), "service must resume within 5 s, not after {gap:?}");
    });
}

#[test]
#[should_panic(expected = "service must resume within 5 s")]
fn known_issue_an_election_that_needs_a_very_slow_disk_takes_over_five_seconds() {
    story(|world, [a, b, c, d, e]| {
        world.all([Crash(e, Loss::Nothing), SlowDown(d, Slowness::Disk(ms(1400)))]);
        world.run(ms(2000));
        world.inject(Crash(a, Loss::Nothing));
        assert!(longest_gap(world, &[b, c], ms(8000)) <= ms(5000), "service must resume within 5 s");
    });
}

/// B's turn to stand comes first. Disks that were slow a moment ago must not earn it any patience.
#[test]
fn a_candidate_whose_disk_has_hung_does_not_hold_up_the_election() {
    for were_slow in [false, true] {
        story(|world, replicas @ [a, b, c, ..]| {
            if were_slow {
                world.all(replicas.map(|replica| SlowDown(replica, Slowness::Syncs(ms(700)))));
                world.run(ms(5000));
                world.all(replicas.map(SpeedUp));
                world.inject(Crash(a, Loss::Nothing));
                let is_standing = |world: &World| world.replica(b).unwrap().status().role == Role::Candidate;
                world.run_until(ms(1500), is_standing);
            }
            world.all([StallLog(b, FOR_GOOD), Crash(a, Loss::Nothing)]);
            let is_led =
                |world: &World| world.replica(c).unwrap().status().leader.is_some() && world.leader().is_some();
            assert!(world.run_until(ms(1200), is_led), "the three with sound disks must elect one of themselves");
            world.await_service(c);
            world.save(c, "x");
        });
    }
}

/// Sends a transaction to each of these in turn, ten a second. Returns the longest that one took to be decided.
fn longest_decision(world: &mut World, replicas: &[usize], span: Duration) -> Duration {
    let clients = Vec::from_iter(replicas.iter().map(|&replica| world.add_client(replica)));
    let count = span.as_millis() as usize / 100;
    for nth in 0..count {
        let key = format!("key-{}", world.now().as_micros());
        world.submit(clients[nth % clients.len()], [Order::transaction(&key)]);
        world.run(ms(100));
    }
    world.run(ms(8000));
    let answers = Vec::from_iter(clients.iter().flat_map(|&client| world.answers(client)));
    assert!(answers.len() == count && answers.iter().all(|it| matches!(it.body, Body::Transaction(_))), "{answers:?}");
    answers.iter().map(|answer| answer.took).max().expect("some were sent")
}

/// A decision takes two commits. Each must wait for the sync that is under way, and for its own.
#[test]
fn a_commit_waits_for_two_slow_syncs_and_no_third() {
    story(|world, replicas @ [_, b, ..]| {
        world.all(replicas.map(|replica| SlowDown(replica, Slowness::Syncs(ms(700)))));
        world.run(ms(4000));
        let longest = longest_decision(world, &[b], ms(5000));
        assert!(longest < 4 * ms(700) + ms(400), "a decision took {longest:?}");
    });
}

fn expect_an_error_in_time_when_slow_disks_hang(sync: Duration, slow_for: Duration) {
    story(|world, replicas @ [_, b, ..]| {
        world.all(replicas.map(|replica| SlowDown(replica, Slowness::Syncs(sync))));
        world.run(slow_for);
        world.await_service(b);
        world.all(replicas.map(|replica| StallLog(replica, ms(10_000))));
        assert_eq!(code(&world.ask(b, Order::job("x"))), Code::OutcomeUnknown);
    });
}

#[test]
fn errors_come_in_time_when_disks_that_were_all_slow_hang() {
    for (sync, slow_for) in [(500, 6000), (900, 6000), (900, 6300), (900, 6600), (1300, 12_000), (1300, 12_600)] {
        expect_an_error_in_time_when_slow_disks_hang(ms(sync), ms(slow_for));
    }
}

/// H6. Nothing tells a hung sync from a slow one until it is overdue.
#[test]
#[should_panic(expected = "a request must be answered in 2 s")]
fn known_issue_errors_are_late_when_disks_whose_syncs_took_two_seconds_hang() {
    for slow_for in [24_000, 24_500, 25_000, 25_500] {
        expect_an_error_in_time_when_slow_disks_hang(ms(2000), ms(slow_for));
    }
}

/// The others have heard of a generation that its own disk never saved, and the next must be higher whatever the clock says.
#[test]
fn a_trusted_disk_counts_after_a_short_run_under_a_later_clock() {
    for clock_error in [0, -10_000] {
        story(|world, [a, b, _, d, e]| {
            world.all([Crash(d, Loss::Nothing), Crash(e, Loss::Nothing)]);
            world.all([Crash(b, Loss::Power), Start(b), StallLog(b, FOR_GOOD)]);
            world.run(ms(500));
            world.all([SetClockError(b, clock_error), Move(b, gavel_sim::Move::ByVouchedCopy), Start(b)]);
            world.await_service(a);
        })
    }
}

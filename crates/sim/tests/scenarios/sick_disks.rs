//! Replicas whose heartbeats are prompt, and whose disks are slow or have hung.

use std::time::Duration;

use gavel_proto::{Code, reply::Body};
use gavel_sim::{Change, Fault::*, Loss, Order, Slowness, World, ms};

use crate::{Script, code, story};

const FOR_GOOD: Duration = ms(600_000);

/// Sends a job to each of these in turn, five a second. Returns the longest time in which none was saved.
fn longest_gap(world: &mut World, replicas: &[usize], span: Duration) -> Duration {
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

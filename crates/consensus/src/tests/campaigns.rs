//! What hastens a campaign, and what puts one off.

use super::{election::campaigns, *};

fn stall_disks(cluster: &mut Cluster, are_stalled: bool) {
    [A, B, C].into_iter().for_each(|id| cluster.node(id).is_disk_stalled = are_stalled);
}

/// Each disk's last few syncs have taken about this long, and each is now writing an entry.
fn writing_after_syncs_of(millis: u64) -> Cluster {
    let mut cluster = Cluster::new(3);
    for _ in 0..4 {
        stall_disks(&mut cluster, true);
        cluster[A].propose("earlier".into());
        cluster.run(millis);
        stall_disks(&mut cluster, false);
        cluster.run(30);
    }
    stall_disks(&mut cluster, true);
    cluster[A].propose("in hand".into());
    cluster.run(30);
    cluster.sent.clear();
    cluster
}

/// Nobody leads, and every request for a vote is lost.
fn deadlocked() -> Cluster {
    let mut cluster = Cluster::new(3);
    cluster.candidates = Some(Vec::new());
    [A, B, C].into_iter().for_each(|id| cluster.restart(id, Standing::Confirmed));
    cluster.sent.clear();
    cluster
}

#[test]
fn a_replica_stands_with_unwritten_entries_only_if_every_disk_is_slow_and_then_only_once() {
    for (sync_millis, expected) in [(1, 0), (900, 1)] {
        let mut cluster = writing_after_syncs_of(sync_millis);
        cluster.partition(&[A]);
        cluster.run(800);
        assert_eq!(campaigns(&cluster, B, C).len(), expected);
        stall_disks(&mut cluster, false);
        cluster.run_until(|cluster| cluster.is_committed("in hand") && cluster[B].commit() == cluster[B].last().index);
    }
}

#[test]
fn a_successor_is_told_to_take_over_before_it_has_stored_everything_only_if_every_disk_is_slow() {
    for (sync_millis, stands) in [(1, false), (900, true)] {
        let mut cluster = writing_after_syncs_of(sync_millis);
        cluster[A].hand_over(B);
        cluster.run(50);
        assert_eq!((cluster[B].is_candidate(), cluster[B].is_leader()), (stands, false));
    }
}

#[test]
fn a_successor_that_lacks_an_entry_is_not_told_to_take_over() {
    let mut cluster = writing_after_syncs_of(900);
    cluster.drop_if(|packet| packet.to == B && matches!(packet.raft(), Some(RaftBody::Append { .. })));
    cluster[A].propose("missed".into());
    cluster[A].hand_over(B);
    cluster.run(100);
    assert!(cluster[A].is_leader());
}

#[test]
fn a_transfer_is_given_three_syncs_more_on_slow_disks() {
    let mut cluster = writing_after_syncs_of(300);
    stall_disks(&mut cluster, false);
    cluster.drop_if(|packet| matches!(packet.raft(), Some(RaftBody::TakeOver)));
    cluster[A].hand_over(B);
    let took = cluster.run_until(|cluster| cluster[A].can_propose());
    assert!((1070..1090).contains(&took), "{took}");
}

#[test]
fn an_election_that_waits_for_a_voters_disk_is_not_spoilt_by_another() {
    let mut cluster = Cluster::new(3);
    cluster.partition(&[A]);
    cluster.node(C).is_disk_stalled = true;
    cluster.sent.clear();
    cluster.run(2000);
    assert_eq!(campaigns(&cluster, B, C).len(), 1);
    cluster.node(C).is_disk_stalled = false;
    cluster.run(5);
    assert!(cluster[B].is_leader() && cluster[B].term() == Epoch(2));
}

#[test]
fn of_two_that_ask_for_pre_votes_the_longer_log_goes_on_or_else_the_higher_id() {
    for (rival, index, gives_way) in [(A, 5, false), (C, 5, true), (A, 6, true), (C, 4, false)] {
        let mut cluster = deadlocked();
        cluster.run_until(|cluster| cluster[B].is_candidate());
        assert_eq!(cluster[B].last(), position(1, 5));
        cluster[B].give_way_to_campaign(rival, position(1, index));
        assert_eq!(cluster[B].is_candidate(), !gives_way);
    }
}

#[test]
fn a_replica_puts_its_campaign_off_for_a_moment_for_a_rival_whose_log_is_no_shorter() {
    for (index, every_millis, campaigns_too) in [(5, 40, false), (5, 60, true), (4, 40, true)] {
        let mut cluster = deadlocked();
        for _ in 0..10 {
            cluster[B].give_way_to_campaign(A, position(1, index));
            cluster.run(every_millis);
        }
        assert_eq!(!campaigns(&cluster, B, C).is_empty(), campaigns_too);
    }
}

/// After a restore, shards have seen those.
#[test]
fn no_leader_is_elected_for_a_term_that_is_to_be_skipped() {
    let mut cluster = Cluster::new(3);
    [B, C].into_iter().for_each(|id| cluster[id].skip_terms_through(Epoch(7)));
    cluster.partition(&[A]);
    cluster.run_until(|cluster| cluster[B].is_leader());
    assert_eq!(cluster[B].term(), Epoch(8));
}

#[test]
fn a_host_that_ticks_only_when_something_is_due_gives_a_silent_leader_up_on_time() {
    let mut cluster = Cluster::new(3);
    cluster.run(7);
    let follower = &mut cluster[B];
    // So that the deadline falls between two pulses.
    follower.hear_keepalive(A);
    let deadline = follower.last_heard(A).unwrap() + follower.failure_timeout_of(A);
    for _ in 0..10 {
        if follower.leader().is_some() {
            follower.set_time(follower.now() + follower.due_in());
            follower.tick();
        }
    }
    assert_eq!((follower.leader(), follower.now()), (None, deadline + Duration::from_micros(1)));
}

#[test]
fn a_leader_stays_for_two_seconds_if_every_disk_stalls() {
    let mut cluster = writing_after_syncs_of(1);
    cluster.run(2000);
    assert!(cluster[A].is_leader() && cluster[A].term() == Epoch(1));
}

#[test]
fn a_leader_that_commits_stays_although_some_entry_is_always_waiting() {
    let mut cluster = Cluster::new(3);
    for _ in 0..3000 {
        cluster[A].propose("x".into());
        cluster.run(1);
    }
    assert!(cluster[A].is_leader() && cluster[A].term() == Epoch(1));
}

#[test]
fn a_leader_that_needs_a_stalled_disk_steps_down_early_if_a_follower_would_not() {
    let mut cluster = Cluster::new(5);
    cluster.drop_if(|packet| [D, E].into_iter().any(|id| packet.goes(A, id) || packet.goes(id, A)));
    cluster.run(300);
    cluster.node(C).is_disk_stalled = true;
    cluster[A].propose("x".into());
    let took = cluster.run_until(|cluster| !cluster[A].is_leader());
    assert!((1200..1210).contains(&took), "{took}");
}

#[test]
#[should_panic(expected = "a hand-over must end with its successor")]
fn known_issue_a_leader_on_slow_disks_waits_for_a_successor_that_has_died() {
    let mut cluster = writing_after_syncs_of(900);
    stall_disks(&mut cluster, false);
    cluster.partition(&[B]);
    cluster[A].hand_over(B);
    cluster[A].lose(B);
    cluster.run(1000);
    assert!(cluster[A].is_leader());
    assert!(cluster[A].can_propose(), "a hand-over must end with its successor");
}

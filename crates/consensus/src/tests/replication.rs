//! How entries reach followers: from memory, from the leader's disk, or inside a snapshot.

use super::*;

fn is_append(body: &&RaftBody) -> bool {
    matches!(body, RaftBody::Append { .. })
}

#[test]
fn an_entry_is_not_acknowledged_until_it_is_written() {
    let mut cluster = Cluster::new(3);
    cluster.node(B).is_disk_stalled = true;
    cluster.node(C).is_disk_stalled = true;
    cluster[A].propose("x".into());
    cluster.run(100);
    assert!(!cluster.is_committed("x"));
    assert_eq!([A, B].map(|id| cluster[id].uncommitted().count()), [1, 0]);

    cluster.node(B).is_disk_stalled = false;
    assert!(cluster.run_until(|cluster| cluster.is_committed("x")) < 5);
    assert_eq!(cluster[A].uncommitted().count(), 0);
}

#[test]
fn a_finished_write_acknowledges_nothing_from_a_later_one() {
    let mut cluster = Cluster::new(2);
    cluster.node(B).is_disk_stalled = true;
    for data in ["first", "second"] {
        cluster[A].propose(data.into());
        cluster.run(5);
    }
    cluster.finish_oldest_write(B);
    cluster.run(10);
    assert!(cluster.is_committed("first") && !cluster.is_committed("second"));
}

#[test]
fn a_heartbeat_makes_up_for_a_lost_announcement() {
    let mut cluster = Cluster::new(3);
    cluster.drop_if(|packet| matches!(packet.raft(), Some(RaftBody::Committed { .. })));
    cluster.commit(A, "x");
    cluster.run_until(|cluster| cluster.is_level(B));
}

#[test]
fn a_leader_resumes_from_the_end_of_a_restarted_followers_log() {
    let mut cluster = Cluster::new(3);
    let last = cluster[C].last();
    cluster.partition(&[C]);
    for _ in 0..3 {
        cluster.commit(A, "x");
    }
    cluster.restart(C, Standing::Confirmed);
    cluster.partition(&[]);
    cluster.sent.clear();
    cluster.run_until(|cluster| cluster.is_level(C));
    assert!(!cluster.sent_between(A, C).any(|body| matches!(body, RaftBody::Append { after, .. } if *after < last)));
}

/// A heartbeat tells a follower to commit as far as its log is known to match, which an empty log cannot do.
#[test]
fn a_heartbeat_that_was_meant_for_an_earlier_run_is_not_sent_to_the_next() {
    let mut cluster = Cluster::new(3);
    cluster[A].node.ping();
    cluster.start(B, node::Disk::empty(), Standing::Stale);
    let header = cluster[B].header(A);
    cluster[A].hear(header);
    cluster.run_until(|cluster| cluster.is_level(B));
}

#[test]
fn a_commit_costs_one_append_and_one_announcement_for_each_follower() {
    let mut cluster = Cluster::new(3);
    cluster.sent.clear();
    cluster.drop_if(|packet| matches!(packet.raft(), Some(RaftBody::Heartbeat { .. })));
    cluster.commit(A, "x");
    cluster.run(10);
    assert!(cluster.is_level(B));
    let from_leader = cluster.sent_between(A, B).filter(|body| !matches!(body, RaftBody::Heartbeat { .. }));
    let from_leader: Vec<_> = from_leader.collect();
    assert!(matches!(from_leader[..], [RaftBody::Append { .. }, RaftBody::Committed { .. }]), "{from_leader:?}");
    assert_eq!(cluster.sent_between(B, C).count(), 0);
}

#[test]
fn a_commit_is_not_announced_separately_when_an_append_carries_it() {
    let mut cluster = Cluster::new(2);
    cluster[A].propose("x".into());
    cluster.node(B).is_disk_stalled = true;
    cluster.run(10);
    cluster.sent.clear();
    let header = cluster[B].header(A);
    let acknowledgement = RaftMessage { term: Epoch(1), body: RaftBody::Appended { through: cluster[A].last().index } };
    cluster[A].step(header, acknowledgement);
    cluster[A].propose("y".into());
    let actions = cluster[A].take_actions();
    assert_eq!(actions.iter().filter(|action| matches!(action, Action::Send(..))).count(), 1);
}

#[test]
fn an_announcement_does_not_commit_another_entry_at_the_same_index() {
    let mut cluster = Cluster::new(3);
    cluster.partition(&[A]);
    cluster[A].propose("lost".into());
    cluster.elect(B);
    cluster.partition(&[]);
    cluster.drop_if(|packet| packet.to == A && packet.raft().is_some_and(|body| is_append(&body)));
    cluster.commit(B, "saved");
    cluster.run(50);
    assert!(cluster.node(A).cut().is_empty());

    cluster.drop_if(|_| false);
    cluster.run_until(|cluster| cluster.is_level(A));
    assert_eq!(cluster.node(A).cut(), ["lost"]);
}

#[test]
fn a_restarted_replica_applies_what_it_knew_to_be_committed_and_keeps_the_rest() {
    let mut cluster = Cluster::new(3);
    cluster.commit(A, "in the snapshot");
    cluster.trim(A);
    cluster.commit(A, "known to be committed");
    cluster.commit(A, "not known");
    let last = cluster[A].last();
    cluster.partition(&[A]);
    cluster.restart(A, Standing::Confirmed);
    cluster.run(10);
    assert_eq!(cluster.node(A).applied.next(), last.index);
    assert_eq!(cluster[A].last(), last);
}

#[test]
fn a_commit_index_beyond_the_end_of_the_log_is_ignored_at_a_restart() {
    let mut cluster = Cluster::new(3);
    cluster.trim(B);
    cluster.commit(A, "x");
    let mut disk = cluster.backup(B);
    disk.hard.commit = Index(1000);
    cluster.start(B, disk, Standing::Stale);
    assert_eq!(cluster[B].commit(), cluster[A].commit());
}

#[test]
fn a_vote_is_remembered_across_a_restart() {
    let mut cluster = Cluster::new(3);
    cluster.partition(&[A]);
    cluster.elect(B);
    cluster.restart(C, Standing::Confirmed);
    let header = cluster[A].header(C);
    let ask = RaftBody::AskVote { ballot: Ballot::Real, last: cluster[C].last() };
    cluster[C].step(header, RaftMessage { term: Epoch(2), body: ask });
    cluster.run(1);
    assert!(cluster.sent_between(C, A).last() == Some(&RaftBody::Vote { pre: false, granted: false }));
}

#[test]
fn followers_that_are_behind_the_cache_are_served_from_the_disk() {
    let mut cluster = Cluster::with_settings(5, Settings { log_cache_bytes: 0, ..Settings::default() });
    cluster.partition(&[E]);
    for (leader, successor) in [(A, B), (B, A)] {
        for _ in 0..5 {
            cluster.commit(leader, "x");
        }
        cluster[leader].hand_over(successor);
        cluster.run(20);
        cluster.partition(&[D, E]);
    }
    cluster.partition(&[]);
    cluster.sent.clear();
    cluster.node(A).is_disk_stalled = true;
    cluster.run(100);
    cluster.node(A).is_disk_stalled = false;
    let took = cluster.run_until(|cluster| cluster.is_level(D) && cluster.is_level(E));
    assert!(took < 70, "each read is sent on at once, not with the next heartbeat: {took}");
    assert!(cluster.node(A).actions.iter().any(|action| matches!(action, Action::ReadLog(..))));
    assert_eq!(cluster.sent_between(A, B).filter(is_append).count(), 0);

    // What was read back is freed, so a follower that needs it again costs another read.
    cluster.run(50);
    cluster.node(A).actions.clear();
    cluster.start(E, node::Disk::empty(), Standing::Stale);
    cluster.run_until(|cluster| cluster.is_level(E));
    let entries = cluster[A].last().index.0 as usize;
    assert!((entries / 2..entries).contains(&cluster.node(A).actions.len()));
}

/// It would send its own entries in the name of the new epoch's leader.
#[test]
fn a_read_that_finishes_after_the_leader_was_deposed_is_not_sent() {
    let mut cluster = Cluster::with_settings(3, Settings { log_cache_bytes: 0, ..Settings::default() });
    cluster[A].hand_over(B);
    cluster.run(50);
    cluster.restart(C, Standing::Confirmed);
    cluster.run(50);

    let entries = cluster.backup(A).log;
    cluster[A].log_read(entries);
    assert!(cluster[A].take_actions().is_empty());
}

#[test]
fn a_late_rejection_does_not_make_the_leader_send_what_the_follower_has() {
    let mut cluster = Cluster::new(3);
    let matched = cluster[A].last().index;
    cluster[A].propose("x".into());
    let header = cluster[B].header(A);
    for after in [matched.next(), matched] {
        cluster[A]
            .step(header, RaftMessage { term: Epoch(1), body: RaftBody::Mismatch { after, hint: position(1, 1) } });
    }
    assert_eq!(cluster[A].next_for(B), matched.next());
}

#[test]
fn a_new_leader_keeps_its_log_and_its_place_when_a_snapshot_of_its_own_epoch_arrives() {
    let mut cluster = Cluster::new(3);
    cluster.restart(A, Standing::Confirmed);
    cluster.elect(A);
    assert!(cluster[A].commit() < cluster[B].commit());
    assert!(!cluster.install(B, A) && cluster[A].is_leader());
}

#[test]
fn a_follower_that_is_behind_the_trimmed_log_continues_from_a_snapshot() {
    let mut cluster = Cluster::new(3);
    cluster.partition(&[C]);
    cluster.commit(A, "x");
    cluster.trim(A);
    assert_eq!(cluster[A].base(), cluster[A].commit());
    cluster.partition(&[]);
    cluster.run(100);
    assert!(cluster.node(C).wants_snapshot_from(A));

    assert!(cluster.install(A, C));
    assert_eq!(cluster[C].leader(), Some(A));
    assert!(!cluster.install(A, C), "the log already reaches it");
    cluster.partition(&[B]);
    cluster.commit(A, "needs C");
    assert_eq!(cluster.backup(C).snapshot, cluster[A].base());
    assert!(cluster.node(C).cut().is_empty());
}

#[test]
fn a_follower_needs_no_snapshot_if_its_log_reaches_the_start_of_the_leaders() {
    let mut cluster = Cluster::new(3);
    cluster.trim(B);
    cluster.partition(&[C]);
    cluster[A].propose("x".into());
    cluster.run(2);
    // A heartbeat that found the append unanswered would have it sent, and answered, again.
    cluster.drop_if(|packet| packet.goes(A, B));
    let last = cluster[B].last();
    let header = cluster[A].header(B);
    for base in [position(1, 1), position(1, cluster[B].commit().0), last] {
        cluster[B].step(header, RaftMessage { term: Epoch(1), body: RaftBody::LogStartsAfter { base } });
    }
    let from_a_deposed_leader =
        RaftMessage { term: Epoch(0), body: RaftBody::LogStartsAfter { base: position(1, 99) } };
    cluster[B].step(header, from_a_deposed_leader);
    cluster.run(10);
    assert!(!cluster.node(B).wants_snapshot_from(A));
    let matches = cluster.sent_between(B, A).filter(|body| **body == RaftBody::Appended { through: last.index });
    assert_eq!(matches.count(), 2, "one for the append, and one for the offer of a snapshot");
}

#[test]
fn a_snapshot_replaces_the_entries_that_were_waiting_to_be_applied() {
    let mut cluster = Cluster::new(3);
    cluster.node(C).is_applying_stalled = true;
    cluster.commit(A, vec![0; BACKLOG_BYTES]);
    cluster.run(10);
    cluster.commit(A, "refused by C");
    assert!(!cluster[C].committed.is_empty() && cluster[C].is_backlogged());
    assert!(cluster.install(A, C));
    assert!(cluster[C].committed.is_empty() && !cluster[C].is_backlogged());
}

#[test]
fn a_snapshot_from_a_later_epoch_deposes_a_leader_and_cuts_what_it_contradicts() {
    let mut cluster = Cluster::new(3);
    cluster.partition(&[A]);
    cluster[A].propose("lost".into());
    cluster.run(10);
    cluster.node(A).is_paused = true;
    cluster.elect(B);
    cluster.commit(B, "saved");

    assert!(cluster.install(B, A));
    assert_eq!((cluster[A].term(), cluster[A].leader()), (Epoch(2), None));
    cluster.node(A).is_paused = false;
    cluster.run(10);
    assert_eq!(cluster.node(A).cut(), ["lost"]);
}

#[test]
fn a_snapshot_does_not_drop_entries_that_follow_it() {
    let mut cluster = Cluster::new(3);
    cluster.drop_if(|packet| packet.to == C && !packet.raft().is_none_or(|body| is_append(&body)));
    cluster[A].propose("in the snapshot".into());
    cluster.run(1);
    cluster.node(B).is_disk_stalled = true;
    cluster[A].propose("after it".into());
    cluster.run_until(|cluster| cluster.is_committed("in the snapshot"));
    let last = cluster[C].last();
    assert!(!cluster.install(A, C));
    assert_eq!(cluster[C].last(), last);
}

#[test]
fn the_slowest_follower_is_the_one_that_is_furthest_behind_and_still_in_touch() {
    let mut cluster = Cluster::new(3);
    let before = cluster[A].commit();
    cluster.partition(&[C]);
    cluster.commit(A, "x");
    assert_eq!([A, B].map(|id| cluster[id].slowest_follower()), [Some(before), None]);
    cluster.run(300);
    assert_eq!(cluster[A].slowest_follower(), Some(before.next()));
}

#[test]
fn a_replica_takes_no_more_entries_while_too_much_is_unwritten_or_unapplied() {
    let data = Bytes::from(vec![0; BACKLOG_BYTES / 2 - 128]);
    for is_disk in [true, false] {
        let mut cluster = Cluster::new(3);
        cluster.node(B).is_disk_stalled = is_disk;
        cluster.node(B).is_applying_stalled = !is_disk;
        for _ in 0..4 {
            cluster.commit(A, data.clone());
            cluster.run(5);
        }
        assert_eq!(cluster[B].last().index.next(), cluster[A].last().index);
        assert_eq!(cluster[B].committed.is_empty(), is_disk);

        cluster.node(B).is_disk_stalled = false;
        cluster.node(B).is_applying_stalled = false;
        cluster.run_until(|cluster| cluster.is_level(B));
        cluster.node(A).is_applying_stalled = true;
        for _ in 0..3 {
            assert!(cluster[A].can_propose());
            cluster[A].propose(data.clone());
            cluster.run(10);
        }
        assert!(!cluster[A].can_propose());
    }
}

#[test]
fn replies_that_wait_for_a_stalled_disk_are_bounded() {
    let mut cluster = Cluster::new(3);
    cluster.node(B).is_disk_stalled = true;
    cluster.commit(A, "x");
    let heartbeat = RaftMessage { term: Epoch(1), body: RaftBody::Heartbeat { commit: Index(0) } };
    let header = cluster[A].header(B);
    for _ in 0..2 * HELD_REPLIES {
        cluster[B].step(header, heartbeat.clone());
        cluster[B].take_actions();
    }
    cluster[B].written(WriteNumber(u64::MAX));
    assert_eq!(cluster[B].take_actions().len(), HELD_REPLIES + 1);
}

#[test]
fn what_is_in_flight_to_a_follower_that_does_not_answer_is_bounded() {
    let mut cluster = Cluster::new(3);
    cluster.partition(&[C]);
    cluster.sent.clear();
    let data = Bytes::from(vec![0; flow::APPEND_BYTES as usize / 2]);
    for _ in 0..2 * flow::LEAST_WINDOW {
        cluster.commit(A, data.clone());
    }
    assert_eq!(cluster.sent_between(A, C).filter(is_append).count(), flow::LEAST_WINDOW);

    cluster.partition(&[]);
    cluster.run_until(|cluster| cluster.is_level(C));
    let sizes = cluster.sent_between(A, C).filter_map(|body| match body {
        RaftBody::Append { entries, .. } => Some(entries.len()),
        _ => None,
    });
    assert_eq!(sizes.max(), Some(2));
}

/// How many appends go to C while it acknowledges none.
fn window_of_c(cluster: &mut Cluster) -> usize {
    cluster.sent.clear();
    cluster.node(C).is_disk_stalled = true;
    (0..300).for_each(|_| cluster[A].propose("x".into()));
    cluster.run(2);
    let appends = cluster.sent_between(A, C).filter(is_append).count();
    cluster.node(C).is_disk_stalled = false;
    appends
}

#[test]
fn a_followers_window_grows_with_the_rate_at_which_it_answers_and_shrinks_again() {
    let mut cluster = Cluster::new(3);
    for _ in 0..300 {
        (0..2).for_each(|_| cluster[A].propose("x".into()));
        cluster.run(1);
    }
    assert!((140..200).contains(&window_of_c(&mut cluster)));
    cluster.run(1000);
    assert!(window_of_c(&mut cluster) <= flow::LEAST_WINDOW + 1);
}

#[test]
fn a_follower_with_much_to_apply_is_sent_little_until_it_has_done_so() {
    let mut cluster = Cluster::new(3);
    cluster.node(C).is_applying_stalled = true;
    cluster.commit(A, vec![0; BACKLOG_BYTES * 3 / 4]);
    cluster.run(50);
    assert!(window_of_c(&mut cluster) <= 3);
    cluster.node(C).is_applying_stalled = false;
    cluster.run(50);
    assert!(window_of_c(&mut cluster) >= flow::LEAST_WINDOW);
}

#[test]
fn a_short_absence_costs_no_read_however_fast_the_log_and_the_memory_is_then_given_back() {
    let mut cluster = Cluster::with_settings(3, Settings { log_cache_bytes: 8 << 20, ..Settings::default() });
    let data = Bytes::from(vec![0; 64 << 10]);
    (0..50).for_each(|_| cluster.commit(A, data.clone()));
    cluster.partition(&[C]);
    (0..50).for_each(|_| cluster.commit(A, data.clone()));
    cluster.partition(&[]);
    cluster.run_until(|cluster| cluster.is_level(C));
    assert!(!cluster.node(A).actions.iter().any(|action| matches!(action, Action::ReadLog(..))));

    cluster.run(5000);
    cluster.commit(A, "x");
    assert!(cluster[A].node.store().after(Index(0)).map(Entry::bytes).sum::<usize>() <= 1 << 20);
}

/// C has missed 200 entries, each of which fills an append.
fn with_a_laggard() -> Cluster {
    let mut cluster = Cluster::new(3);
    let data = Bytes::from(vec![0; flow::APPEND_BYTES as usize]);
    cluster.partition(&[C]);
    (0..200).for_each(|_| cluster.commit(A, data.clone()));
    cluster.partition(&[]);
    cluster
}

#[test]
fn heartbeats_send_a_laggard_nothing_beyond_its_window_but_do_find_out_that_appends_were_lost() {
    let mut cluster = with_a_laggard();
    let start = cluster[A].matched(C);
    cluster.run_until(|cluster| cluster[A].matched(C) > start);
    cluster.sent.clear();
    cluster.delay_if(|packet| packet.to == C && packet.raft().is_some_and(|body| is_append(&body)));
    cluster.run(1000);
    let has_entries = |body: &&RaftBody| matches!(body, RaftBody::Append { entries, .. } if !entries.is_empty());
    assert!(cluster.sent_between(A, C).filter(has_entries).count() <= flow::LEAST_WINDOW + 1);

    cluster.drop_if(|packet| packet.to == C);
    cluster.run(5);
    cluster.drop_if(|_| false);
    cluster.delay_if(|_| false);
    cluster.run_until(|cluster| cluster.is_level(C));
}

#[test]
fn an_append_that_a_pulse_has_overtaken_is_taken_only_if_the_pulse_allowed_for_that() {
    for allows in [false, true] {
        let mut cluster = Cluster::new(3);
        cluster.partition(&[C]);
        cluster.sent.clear();
        cluster.commit(A, "x");
        let append = cluster.sent.iter().find(|it| it.to == C && it.raft().is_some_and(|body| is_append(&body)));
        let Some(cluster::Packet { header, payload: cluster::Payload::Raft(append), .. }) = append.cloned() else {
            panic!("it was sent")
        };
        let (later, mut pulse) = (cluster[A].header(C), cluster[A].pulse(C));
        if allows {
            pulse.overtake(&append);
        }
        assert!(cluster[C].hear(later));
        cluster[C].take_pulse(later, pulse);
        cluster[C].step(header, append);
        assert_eq!(cluster[C].last() == cluster[A].last(), allows);
    }
}

#[test]
fn replicas_that_are_level_send_only_pulses() {
    let mut cluster = Cluster::new(3);
    cluster.commit(A, "x");
    cluster.run(100);
    cluster.sent.clear();
    cluster.run(1000);
    assert!(cluster.sent.iter().all(|packet| packet.raft().is_none()));
    assert_eq!(cluster.leader(), Some(A));
}

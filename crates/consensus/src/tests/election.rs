//! When replicas campaign, step down and transfer the leadership.

use super::{cluster::Packet, node::Disk, *};

/// When `from` sent each of its requests for a pre-vote to `to`, by its own clock.
pub(super) fn campaigns(cluster: &Cluster, from: ReplicaId, to: ReplicaId) -> Vec<Duration> {
    let sent = cluster.sent.iter().filter(|packet| packet.goes(from, to));
    let requests = sent.filter(|packet| matches!(packet.raft(), Some(RaftBody::AskVote { ballot: Ballot::Pre, .. })));
    requests.map(|packet| packet.header.written_at).collect()
}

#[test]
fn a_quiet_cluster_keeps_its_leader_and_sends_a_pulse_every_twenty_milliseconds() {
    let mut cluster = Cluster::new(3);
    cluster.sent.clear();
    cluster.run(1200);
    assert!(cluster[A].is_leader() && cluster[A].term() == Epoch(1));
    assert_eq!(cluster.sent.iter().filter(|packet| packet.goes(B, C)).count(), 60);
}

#[test]
fn a_silent_leader_is_replaced_after_one_failure_timeout() {
    let mut cluster = Cluster::new(3);
    cluster.partition(&[A]);
    let took = cluster.run_until(|cluster| cluster[B].is_leader());
    assert!((60..110).contains(&took), "{took}");
    let is_ordinary = |body: &RaftBody| matches!(body, RaftBody::AskVote { ballot: Ballot::Real, .. });
    assert!(cluster.sent_between(B, C).any(is_ordinary), "only a transfer may overrule a leader that is heard");
    assert!(!cluster[A].is_leader(), "a leader without a majority steps down");
}

#[test]
fn the_followers_of_a_dead_leader_campaign_in_turn_and_skip_those_that_they_cannot_hear() {
    let mut cluster = Cluster::new(5);
    cluster[A].hand_over(C);
    cluster.run(50);
    cluster.partition(&[E]);
    cluster.run(300);

    cluster.partition(&[C, E]);
    cluster.candidates = Some(Vec::new());
    cluster.sent.clear();
    let lost_at = cluster.node(A).uptime;
    for id in [A, B, D] {
        cluster[id].lose(C);
    }
    cluster.run(60);
    let waits = [D, A, B].map(|id| campaigns(&cluster, id, C)[0] - lost_at);
    assert_eq!(waits, [ms(2), ms(10), ms(18)]);
}

#[test]
fn a_replica_that_has_just_started_listens_for_a_leader_before_it_campaigns() {
    let mut cluster = Cluster::new(3);
    cluster.drop_if(|packet| packet.raft().is_some() && packet.to == B);
    for _ in 0..10 {
        cluster.restart(B, Standing::Confirmed);
        cluster.sent.clear();
        cluster.run(201);
        assert!((ms(100)..=ms(200)).contains(&campaigns(&cluster, B, C)[0]));
    }
}

#[test]
fn failed_campaigns_back_off_up_to_a_limit_until_a_leader_is_known() {
    let mut cluster = Cluster::new(3);
    for _ in 0..2 {
        cluster.candidates = Some(Vec::new());
        cluster.restart(A, Standing::Confirmed);
        cluster.sent.clear();
        cluster.run(9000);
        let times = campaigns(&cluster, B, C);
        for (nth, mean) in [100, 200, 400, 800, 1600, 1600].into_iter().enumerate() {
            let wait = times[nth + 1] - times[nth];
            assert!((ms(mean / 2)..=ms(mean * 3 / 2 + 1)).contains(&wait), "wait {nth} was {wait:?}");
        }
        cluster.restart(A, Standing::Confirmed);
        cluster.elect(A);
        cluster.run(50);
    }
}

#[test]
fn a_candidate_that_is_refused_cannot_keep_the_better_log_from_standing() {
    let mut cluster = Cluster::new(3);
    cluster.candidates = Some(Vec::new());
    cluster.restart(A, Standing::Confirmed);
    cluster.run(9000);
    let mut request = cluster.sent.iter().rfind(|it| it.goes(B, C) && it.raft().is_some()).unwrap().clone();
    cluster.candidates = Some(vec![B]);
    cluster.drop_if(|packet| matches!(packet.raft(), Some(RaftBody::AskVote { ballot: Ballot::Pre, .. })));
    cluster.sent.clear();

    // C's back-off is 800 ms at least by now, and B opens new terms more often than that.
    for term in 2..9 {
        let super::cluster::Payload::Raft(message) = &mut request.payload else { unreachable!() };
        message.term = Epoch(term);
        message.body = RaftBody::AskVote { ballot: Ballot::Real, last: position(0, 0) };
        cluster.repeat(&request);
        cluster.run(400);
        assert_eq!(cluster[C].term(), Epoch(term));
    }
    assert!(!campaigns(&cluster, C, B).is_empty());
}

#[test]
fn a_replica_without_a_majority_does_not_campaign_and_does_so_soon_after_it_has_one() {
    let mut cluster = Cluster::new(3);
    cluster.drop_if(|_| true);
    cluster.run(400);
    cluster.sent.clear();
    cluster.run(1000);
    assert!(cluster.sent.iter().all(|packet| packet.raft().is_none()));

    cluster.drop_if(|_| false);
    let took = cluster.run_until(|cluster| cluster.leader().is_some());
    assert!(took < 100, "{took}");
}

#[test]
fn a_follower_that_hears_its_leader_refuses_to_replace_it() {
    let mut cluster = Cluster::new(3);
    cluster.drop_if(|packet| packet.goes(A, B));
    cluster.run(600);
    assert!(cluster[B].is_candidate() && !cluster[C].is_candidate());
    assert_eq!([A, B, C].map(|id| cluster[id].term()), [Epoch(1); 3]);
}

#[test]
fn a_leader_whose_disk_or_applying_stalls_steps_down_after_a_second_and_does_not_campaign() {
    for is_disk in [true, false] {
        let mut cluster = Cluster::new(3);
        cluster.node(A).is_disk_stalled = is_disk;
        cluster.node(A).is_applying_stalled = !is_disk;
        cluster[A].propose("x".into());
        let took = cluster.run_until(|cluster| !cluster[A].is_leader());
        assert!((1000..1005).contains(&took), "{took}");

        cluster.candidates = Some(vec![A]);
        cluster.run(50);
        assert_eq!(cluster[B].leader(), None, "a pulse tells the followers at once");
        cluster.run(500);
        assert!(!cluster[A].is_candidate() && !cluster[A].is_leader());
    }
}

#[test]
fn the_only_voter_leads_on_while_its_disk_stalls() {
    let mut cluster = Cluster::new(1);
    cluster.node(A).is_disk_stalled = true;
    cluster[A].propose("x".into());
    cluster.run(1500);
    assert!(cluster[A].is_leader() && !cluster.is_committed("x"));
    assert!(cluster[A].has_retired(), "it has nobody to wait for");
}

#[test]
fn a_leadership_transfer_that_gets_no_answer_blocks_proposals_for_two_election_timeouts() {
    let mut cluster = Cluster::new(3);
    cluster.partition(&[B]);
    cluster[A].hand_over(B);
    assert_eq!(cluster.run_until(|cluster| cluster[A].can_propose()), 200);
    assert!(!cluster[C].can_propose());
}

#[test]
fn a_retiring_leader_transfers_to_the_fit_replica_with_the_longest_log_and_never_campaigns() {
    let mut cluster = Cluster::new(5);
    cluster.admits = false;
    cluster.start(B, Disk::empty(), Standing::Stale);
    cluster.drop_if(|packet| packet.to == C && packet.raft().is_some());
    cluster.commit(A, "x");
    cluster.run(50);
    cluster.drop_if(|packet| packet.goes(A, D) || (packet.to == C && packet.raft().is_some()));
    cluster.run(20);
    cluster.drop_if(|packet| packet.goes(A, D) || matches!(packet.raft(), Some(RaftBody::Append { .. })));
    cluster.run(300);

    cluster[A].retire();
    assert!(!cluster[A].has_retired());
    cluster.run_until(|cluster| !cluster[A].is_leader());
    assert!(!cluster[A].has_retired(), "it waits until its successor is known");
    cluster.drop_if(|_| false);
    assert!(cluster.run_until(|cluster| cluster[A].has_retired()) < 40);
    assert_eq!(cluster.leader(), Some(E));

    cluster.partition(&[E]);
    cluster.candidates = Some(vec![A]);
    cluster.run(600);
    assert_eq!(cluster.leader(), None);
}

#[test]
fn a_replica_that_the_others_cannot_use_retires_at_once() {
    let mut cluster = Cluster::new(3);
    cluster.partition(&[C]);
    cluster.run(300);
    assert!(cluster[C].has_retired());

    cluster.partition(&[]);
    cluster.drop_if(|packet| packet.raft().is_some());
    cluster.restart(B, Standing::Unvouched);
    cluster.run(50);
    assert!(cluster[B].has_majority() && cluster[B].has_retired());
}

#[test]
fn a_leader_that_is_leaving_transfers_only_to_a_replica_that_stays_unless_it_is_retiring() {
    let mut cluster = Cluster::new(3);
    cluster[A].make_way(vec![A, B, C]);
    cluster.run(300);
    assert_eq!(cluster.leader(), Some(A));

    cluster[A].make_way(vec![A, B]);
    cluster.run(20);
    assert_eq!(cluster.leader(), Some(C));

    cluster[C].make_way(vec![A, B, C]);
    cluster[C].retire();
    cluster.run_until(|cluster| !cluster[C].is_leader());
}

#[test]
fn two_retiring_replicas_do_not_pass_the_leadership_back_and_forth_for_ever() {
    let mut cluster = Cluster::new(5);
    cluster[A].hand_over(E);
    cluster.run(50);
    cluster[D].retire();
    cluster[E].retire();
    cluster.run_until(|cluster| cluster.leader().is_some_and(|leader| leader < D));
}

/// Its heartbeats arrive, and every disk is well.
#[test]
fn a_leader_whose_entries_do_not_arrive_steps_down_and_is_more_patient_if_it_is_elected_again() {
    let mut cluster = Cluster::new(3);
    cluster.drop_if(|packet| packet.header.from == A && matches!(packet.raft(), Some(RaftBody::Append { .. })));
    cluster.candidates = Some(vec![A]);
    cluster[A].propose("x".into());
    for patience in [2500, 5000] {
        cluster.run(patience - 10);
        assert!(cluster[A].is_leader());
        cluster.run(30);
        assert!(!cluster[A].is_leader());
        cluster.elect(A);
    }
}

#[test]
fn a_leader_whose_long_message_is_still_arriving_is_not_replaced() {
    let mut cluster = Cluster::new(3);
    cluster.delay_if(|packet| packet.header.from == A);
    for _ in 0..100 {
        cluster.run(20);
        [B, C].into_iter().for_each(|id| cluster[id].hear_bytes(A, 1 << 20));
    }
    assert!([A, B, C].map(|id| cluster[id].leader()) == [Some(A); 3] && !cluster[A].is_found_slow());
}

/// The leader's heartbeats wait behind a long message, of which the others hear a part every 20 ms.
fn receive_long_message(cluster: &mut Cluster, from: ReplicaId, millis: u64) {
    cluster.drop_if(move |packet| packet.header.from == from);
    for _ in 0..millis / 20 {
        cluster.run(20);
        [A, B, C].into_iter().filter(|&id| id != from).for_each(|id| cluster[id].hear_bytes(from, 1 << 20));
    }
}

#[test]
fn a_leader_is_not_replaced_while_its_link_carries_the_other_copies_of_a_long_message() {
    let mut cluster = Cluster::new(3);
    receive_long_message(&mut cluster, A, 400);
    cluster.run(500);
    assert_eq!([A, B, C].map(|id| cluster[id].leader()), [Some(A); 3]);
    assert!(!cluster[A].is_found_slow());
    assert!(cluster.run_until(|cluster| cluster[B].is_leader() || cluster[C].is_leader()) < 1000);
}

#[test]
fn a_leader_whose_message_takes_too_long_is_replaced_and_its_successor_is_given_longer() {
    let mut cluster = Cluster::new(3);
    receive_long_message(&mut cluster, A, 4600);
    let successor = [B, C].into_iter().find(|&id| cluster[id].is_leader()).expect("service must resume within 5 s");
    let follower = if successor == B { C } else { B };
    cluster.drop_if(|_| false);
    cluster.run(1000);
    cluster.candidates = Some(Vec::new());
    receive_long_message(&mut cluster, successor, 6000);
    assert_eq!(cluster[follower].leader(), Some(successor));
}

#[test]
fn a_leader_is_not_replaced_between_the_first_parts_of_an_oversized_message() {
    let mut cluster = Cluster::new(3);
    cluster.drop_if(|packet| packet.header.from == A);
    [B, C].into_iter().for_each(|id| cluster[id].hear_bytes(A, 1 << 20));
    cluster.run(1000);
    assert_eq!([B, C].map(|id| cluster[id].leader()), [Some(A); 2]);
    cluster.run(110);
    assert_ne!(cluster[B].leader(), Some(A));
}

/// As [`receive_long_message`] from A, while the others' samples take `sample_millis`. Returns when they gave A up.
fn wait_for_a_thin_leader(cluster: &mut Cluster, sample_millis: impl Fn(u64) -> u64) -> u64 {
    let is_sample = |packet: &Packet| matches!(packet.raft(), Some(RaftBody::Sample { .. }));
    let mut due = Vec::new();
    cluster.drop_if(|packet| packet.header.from == A);
    for millis in (0..20_000).step_by(10) {
        due.extend(cluster.sent.drain(..).filter(is_sample).map(|_| millis + sample_millis(millis)));
        let is_due = due.extract_if(.., |at| *at <= millis).count() > 0;
        cluster.delay_if(move |packet| is_sample(packet) && !is_due);
        cluster.run(1);
        cluster.delay_if(is_sample);
        cluster.run(9);
        [B, C].into_iter().for_each(|id| cluster[id].hear_bytes(A, 1 << 20));
        if cluster[B].leader() != Some(A) {
            return millis;
        }
    }
    panic!("a leader must not be waited for without end");
}

#[test]
fn a_thin_leader_is_given_up_only_once_its_followers_could_have_done_twice_as_well() {
    for (sample_millis, expected) in [(0, 3400..3600), (100, 3400..3600), (250, 7900..8500), (500, 15_900..16_500)] {
        let waited = wait_for_a_thin_leader(&mut Cluster::new(3), |_| sample_millis);
        assert!(expected.contains(&waited), "with samples that take {sample_millis} ms, it waited for {waited}");
    }
}

#[test]
fn a_leader_is_patient_with_its_followers_only_while_its_link_may_be_full_of_an_oversized_entry() {
    let mut cluster = Cluster::new(3);
    cluster[A].propose(vec![0; 1 << 20].into());
    cluster.delay_if(|packet| packet.to == A);
    cluster.run(500);
    assert!(cluster[A].is_leader());

    for (rest, stays) in [(500, true), (1200, false)] {
        let mut cluster = Cluster::new(3);
        cluster.commit(A, vec![0; 1 << 20]);
        cluster.run(rest);
        cluster.delay_if(|packet| packet.to == A);
        cluster.run(100);
        assert_eq!(cluster[A].is_leader(), stays);
    }
}

#[test]
fn a_sample_that_was_unlucky_is_sent_again() {
    let waited = wait_for_a_thin_leader(&mut Cluster::new(3), |sent_at| if sent_at < 3000 { 1000 } else { 0 });
    assert!((4900..5100).contains(&waited), "it waited for {waited}");
}

#[test]
fn samples_that_were_a_little_late_are_sent_again_in_time() {
    let waited = wait_for_a_thin_leader(&mut Cluster::new(3), |sent_at| if sent_at < 3200 { 160 } else { 0 });
    assert!((3400..3600).contains(&waited), "it waited for {waited}");
}

#[test]
fn the_samples_from_an_earlier_message_do_not_count() {
    let mut cluster = Cluster::new(3);
    receive_long_message(&mut cluster, A, 3000);
    cluster.drop_if(|_| false);
    cluster.elect(A);
    cluster.run(200);
    cluster.sent.clear();
    let waited = wait_for_a_thin_leader(&mut cluster, |sent_at| if sent_at < 3000 { 2000 } else { 0 });
    assert!(waited > 4900, "it waited for {waited}");
}

/// C's campaigns fail because B still follows A, which is no sign that elections are slow.
#[test]
fn a_replica_that_was_long_cut_off_from_the_leader_is_quick_to_replace_it() {
    for cut_for in [3000, 4000, 5000] {
        let mut cluster = Cluster::new(3);
        cluster.drop_if(|packet| packet.goes(A, C) || packet.goes(C, A));
        cluster.run(cut_for);
        cluster.partition(&[A]);
        cluster.candidates = Some(vec![C]);
        let took = cluster.run_until(|cluster| cluster[C].is_leader());
        assert!(took < 400, "it took {took} ms");
    }
}

#[test]
fn a_leader_whose_disk_hangs_just_after_all_were_slow_steps_down_in_three_seconds() {
    let mut cluster = Cluster::new(3);
    for _ in 0..4 {
        [A, B, C].into_iter().for_each(|id| cluster.node(id).is_disk_stalled = true);
        cluster[A].propose("slow".into());
        cluster.run(900);
        [A, B, C].into_iter().for_each(|id| cluster.node(id).is_disk_stalled = false);
        cluster.run(10);
    }
    assert!(cluster[A].is_leader());
    cluster.node(A).is_disk_stalled = true;
    cluster[A].propose("hung".into());
    cluster.run(3100);
    assert!(!cluster[A].is_leader());
}

#[test]
fn a_candidate_asks_for_votes_at_once_and_counts_them_only_when_its_own_is_written() {
    let mut cluster = Cluster::new(3);
    cluster.node(B).is_disk_stalled = true;
    cluster[A].hand_over(B);
    cluster.run(30);
    let is_granted = |body: &RaftBody| matches!(body, RaftBody::Vote { pre: false, granted: true });
    assert!([A, C].into_iter().all(|voter| cluster.sent_between(voter, B).any(is_granted)));
    assert!(!cluster[B].is_leader(), "a crash would let it vote again in this epoch");
    cluster.node(B).is_disk_stalled = false;
    cluster.run(1);
    assert!(cluster[B].is_leader());
}

#[test]
fn a_vote_that_came_early_is_dropped_if_its_voter_restarts() {
    let mut cluster = Cluster::new(3);
    // Or else the vote would be screened out anyway, as from a run that had learned more than the next.
    cluster.restart(A, Standing::Confirmed);
    cluster.elect(A);
    cluster.run(60);
    cluster.partition(&[C]);
    cluster.node(B).is_disk_stalled = true;
    cluster[A].hand_over(B);
    cluster.run(10);
    cluster.restart(A, Standing::Confirmed);
    cluster.run(30);
    cluster.node(B).is_disk_stalled = false;
    cluster.run(1);
    assert!(cluster[B].is_candidate());
}

#[test]
fn a_candidate_that_dies_before_its_vote_is_written_has_not_led_the_epoch_that_it_votes_in_again() {
    let mut cluster = Cluster::new(3);
    cluster.partition(&[C]);
    cluster.node(B).is_disk_stalled = true;
    cluster[A].hand_over(B);
    cluster.run(10);
    let epoch = cluster[B].term();
    assert_eq!(cluster.backup(A).hard.vote, Some(B));

    cluster.partition(&[A]);
    cluster.restart(B, Standing::Confirmed);
    cluster.elect(C);
    assert_eq!(cluster[C].term(), epoch);
}

/// A request to take over can come late, when the log has entries that the disk has not.
#[test]
fn votes_that_were_won_with_unwritten_entries_do_not_elect_a_run_that_lacks_them() {
    let mut cluster = Cluster::new(3);
    cluster.delay_if(|packet| matches!(packet.raft(), Some(RaftBody::TakeOver)));
    cluster[A].hand_over(B);
    cluster.run_until(|cluster| cluster[A].can_propose());
    cluster.node(B).is_disk_stalled = true;
    cluster.commit(A, "x");
    cluster.delay_if(|packet| matches!(packet.raft(), Some(RaftBody::Vote { pre: false, .. })));
    cluster.run(10);
    assert!([A, C].into_iter().all(|voter| cluster.backup(voter).hard.vote == Some(B)));

    cluster.restart(B, Standing::Confirmed);
    cluster.candidates = Some(vec![B]);
    cluster.run(30);
    let request = cluster.sent.iter().find(|packet| matches!(packet.raft(), Some(RaftBody::TakeOver))).cloned();
    cluster.repeat(&request.unwrap());
    cluster.run(1);
    cluster.delay_if(|_| false);
    cluster.run(1000);
    assert_eq!(cluster.leader(), None, "a log without a committed entry must not lead");
    cluster.elect(C);
    cluster.commit(C, "y");
    cluster.run_until(|cluster| cluster.is_level(B));
}

/// P16. A disk that has just been formatted cannot be told from a copy of it, while the missing replica may know more.
#[test]
#[should_panic(expected = "a majority of the founders must elect a leader")]
fn known_issue_a_first_start_waits_for_every_founder() {
    let mut cluster = Cluster::formatted(3, Settings::default());
    cluster.partition(&[C]);
    cluster.run(5000);
    assert!(cluster.leader().is_some(), "a majority of the founders must elect a leader");
}

#[test]
fn a_majority_of_founders_whose_disks_are_trusted_starts_without_the_rest() {
    let mut cluster = Cluster::formatted(3, Settings::default());
    cluster.partition(&[C]);
    [A, B].into_iter().for_each(|id| _ = cluster[id].confirm());
    cluster.run_until(|cluster| cluster.leader().is_some());
}

#[test]
fn keepalives_keep_a_late_leader_and_do_not_slow_the_next_failover() {
    let mut cluster = Cluster::new(3);
    cluster.node(A).is_paused = true;
    for _ in 0..12 {
        cluster.run(25);
        [B, C].into_iter().for_each(|id| cluster[id].hear_keepalive(A));
    }
    cluster.node(A).is_paused = false;
    cluster.run(100);
    assert_eq!([A, B, C].map(|id| cluster[id].leader()), [Some(A); 3]);

    cluster.partition(&[A]);
    assert!(cluster.run_until(|cluster| cluster[B].is_leader()) < 90);
}

#[test]
fn a_leader_that_was_sending_without_a_break_is_missed_sooner_than_one_that_has_just_had_a_hiccup() {
    for (hiccup, expected) in [(0, 50..60), (20, 80..90)] {
        let mut cluster = Cluster::new(3);
        for millis in 0..1500 {
            cluster.node(A).is_paused = (1495 - hiccup..1495).contains(&millis);
            cluster[A].propose("x".into());
            cluster.run(1);
        }
        cluster.partition(&[A]);
        let took = cluster.run_until(|cluster| cluster[B].is_leader());
        assert!(expected.contains(&took), "it took {took} ms");
    }
}

#[test]
fn the_back_off_from_failed_campaigns_is_not_added_to_a_wait_for_disks() {
    for stall in [3000, 3400, 3800] {
        let mut cluster = Cluster::new(3);
        cluster.candidates = Some(Vec::new());
        cluster.restart(A, Standing::Confirmed);
        cluster.run(9000);
        cluster.partition(&[A]);
        cluster.node(B).is_disk_stalled = true;
        cluster.candidates = Some(vec![B]);
        cluster.drop_if(|packet| matches!(packet.raft(), Some(RaftBody::Vote { pre: false, .. })));
        cluster.run(2400);
        assert_eq!(cluster[B].term(), Epoch(2));

        cluster.run(stall);
        cluster.node(B).is_disk_stalled = false;
        cluster.drop_if(|_| false);
        let took = cluster.run_until(|cluster| cluster[B].is_leader());
        assert!(took < 200, "it took {took} ms");
    }
}

//! Who is found slow, and how a slow leader is replaced.

use super::{succession::three_regions, *};

fn slow_down_leader(cluster: &mut Cluster) {
    cluster.set_latency(|from, _| if from == A { 25 } else { 0 });
}

#[test]
fn followers_replace_a_slow_leader_with_no_help_from_it() {
    for (size, latency, within) in [(3, 25, 1100), (5, 25, 1100), (5, 45, 650)] {
        let mut cluster = Cluster::new(size);
        cluster.set_latency(move |from, to| if from == A || to == A { latency } else { 0 });
        cluster.drop_if(|packet| {
            packet.header.from == A && matches!(packet.raft(), Some(RaftBody::TakeOver | RaftBody::Vote { .. }))
        });
        for _ in 0..within {
            if cluster[A].can_propose() {
                cluster[A].propose("x".into());
            }
            cluster.run(1);
        }
        assert_eq!((cluster.leader(), cluster[B].term()), (Some(B), Epoch(2)));
    }
}

#[test]
fn a_slow_leader_whose_followers_are_too_few_to_replace_it_hands_over() {
    let mut cluster = Cluster::new(5);
    cluster.partition(&[D, E]);
    cluster.run(300);
    slow_down_leader(&mut cluster);
    cluster.run_until(|cluster| cluster[B].is_leader() || cluster[C].is_leader());
}

#[test]
fn a_leader_that_is_slow_only_to_half_of_its_followers_stays() {
    let mut cluster = Cluster::new(5);
    cluster.set_latency(|from, to| if from == A && to >= D { 25 } else { 0 });
    for _ in 0..3000 {
        cluster.run(1);
        assert_eq!([B, C, D, E].map(|id| cluster[id].leader()), [Some(A); 4]);
    }
}

#[test]
fn followers_that_can_elect_nobody_go_back_to_their_slow_leader_for_most_of_the_time() {
    let mut cluster = Cluster::new(3);
    slow_down_leader(&mut cluster);
    cluster.candidates = Some(Vec::new());
    let mut leaderless = 0;
    for _ in 0..10_000 {
        cluster.run(1);
        leaderless += u32::from(cluster[B].leader().is_none());
    }
    assert!((200..1000).contains(&leaderless), "it had no leader for {leaderless} ms");
}

/// As TCP does on a link that loses packets. Each silence is shorter than the timeout that the last has earned.
#[test]
fn a_leader_whose_messages_come_in_late_bursts_is_replaced_within_a_second() {
    let mut cluster = Cluster::new(5);
    for silence in [50, 90, 150, 250, 250] {
        cluster.delay_if(|packet| packet.header.from == A);
        cluster.run(silence);
        cluster.delay_if(|_| false);
        cluster.run(5);
    }
    cluster.run(50);
    assert_eq!(cluster.leader(), Some(B));
}

#[test]
fn a_slow_leader_whose_link_then_sticks_is_not_given_the_long_timeout_that_it_has_earned() {
    let mut cluster = Cluster::new(5);
    for (latency, millis) in [(50, 20), (150, 20), (350, 20), (100_000, 600)] {
        cluster.set_latency(move |from, _| if from == A { latency } else { 0 });
        cluster.run(millis);
    }
    assert_eq!(cluster.leader(), Some(B));
}

#[test]
fn a_minority_of_stalled_disks_is_found_slow_and_a_majority_is_not() {
    for (stalled, found) in [(&[D, E][..], 2), (&[C, D, E], 0)] {
        let mut cluster = Cluster::new(5);
        stalled.iter().for_each(|&id| cluster.node(id).is_disk_stalled = true);
        cluster[A].propose("x".into());
        cluster.run(900);
        assert_eq!([A, B, C, D, E].into_iter().filter(|&id| cluster[id].is_found_slow()).count(), found);
    }
}

#[test]
fn distance_is_not_slowness() {
    let mut cluster = three_regions(E);
    cluster.run(5000);
    assert_eq!(cluster.leader(), Some(E));
    assert!(cluster.sent.iter().all(|packet| cluster[packet.header.from].finds_late_for(packet.to).is_zero()));
}

const HINDRANCES: [fn(&mut Consensus, bool); 2] = [Consensus::set_awaits_room, Consensus::set_reads_hung];

#[test]
fn a_leader_whose_disk_alone_holds_up_work_hands_over_after_a_second_and_is_passed_over_until_that_ends() {
    for hinder in HINDRANCES {
        let mut cluster = Cluster::new(3);
        [B, C].into_iter().for_each(|id| cluster[id].set_preference(1));
        hinder(&mut cluster[A], true);
        assert!((1000..1020).contains(&cluster.run_until(|cluster| cluster[B].is_leader())));
        cluster.commit(B, "x");
        cluster.run(7000);
        assert_eq!(cluster[B].preferred_successor(), None);
        hinder(&mut cluster[A], false);
        cluster.run(7000);
        assert_eq!(cluster[B].preferred_successor(), Some(A));
    }
}

#[test]
fn a_leader_stays_if_every_disk_would_hold_up_work() {
    for hinder in HINDRANCES {
        let mut cluster = Cluster::new(3);
        [A, B, C].into_iter().for_each(|id| hinder(&mut cluster[id], true));
        cluster.run(5000);
        assert!(cluster[A].is_leader() && cluster[A].term() == Epoch(1));
    }
}

/// Hangs the leader's reads until it has handed over. Returns how many whole seconds that took.
fn hang_reads(cluster: &mut Cluster) -> u64 {
    let leader = cluster.leader().unwrap();
    cluster[leader].set_reads_hung(true);
    let seconds = (0..100).find(|_| {
        cluster.run(500);
        let is_over = !cluster[leader].is_leader();
        cluster.run(if is_over { 0 } else { 500 });
        is_over
    });
    cluster[leader].set_reads_hung(false);
    cluster.run(2000);
    seconds.unwrap()
}

#[test]
fn the_leadership_comes_to_rest_if_every_disk_reads_slowly() {
    let mut cluster = Cluster::new(3);
    assert_eq!([(); 3].map(|()| hang_reads(&mut cluster)), [1, 8, 64]);
}

#[test]
fn slow_reads_are_forgotten_after_two_minutes() {
    let mut cluster = Cluster::new(3);
    assert_eq!([(); 2].map(|()| hang_reads(&mut cluster)), [1, 8]);
    cluster.run(120_000);
    assert_eq!(hang_reads(&mut cluster), 1);
}

#[test]
fn a_leader_that_was_stopped_makes_its_successor_no_more_patient() {
    let mut cluster = Cluster::new(3);
    cluster[A].retire();
    cluster.run(1000);
    assert_eq!(hang_reads(&mut cluster), 1);
}

#[test]
fn it_comes_to_rest_too_if_only_two_replicas_can_lead() {
    let mut cluster = Cluster::new(3);
    cluster.partition(&[C]);
    assert_eq!([(); 3].map(|()| hang_reads(&mut cluster)), [1, 64, 64]);
}

#[test]
fn a_leaders_own_slow_reads_make_it_no_more_patient() {
    let mut cluster = Cluster::new(3);
    for _ in 0..3 {
        assert_eq!(hang_reads(&mut cluster), 1);
        let successor = cluster.leader().unwrap();
        cluster[successor].hand_over(A);
        cluster.run(100);
        assert_eq!(cluster.leader(), Some(A));
    }
}

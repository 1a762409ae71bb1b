//! Who follows a leader that is lost, and how soon.

use super::*;

const FOLLOWERS: [ReplicaId; 4] = [B, C, D, E];

fn has_successor(cluster: &Cluster) -> bool {
    cluster.leader().is_some_and(|leader| leader != A)
}

/// A and B are in one region, C and D in another, and E in a third. Round trips take 30, 80 and 60 ms.
pub(super) fn three_regions(leader: ReplicaId) -> Cluster {
    let mut cluster = Cluster::formatted(5, Settings::default());
    let region = |id: ReplicaId| (id.0 as usize - 1) / 2;
    cluster.set_latency(move |from, to| [[0, 15, 40], [15, 0, 30], [40, 30, 0]][region(from)][region(to)]);
    cluster.elect(leader);
    cluster.run(500);
    cluster.propose_roster(leader, Roster::clone);
    cluster.run(500);
    cluster
}

/// A pulse, a pre-vote and a vote with its write are eight steps.
#[test]
fn the_first_replica_whose_log_can_win_stands_at_once() {
    for (short, heir) in [(vec![], B), (vec![B], C), (vec![B, C], D), (vec![B, C, D], B)] {
        let mut cluster = Cluster::new(5);
        cluster.drop_if(move |packet| packet.header.from == A && short.contains(&packet.to));
        cluster[A].propose("x".into());
        cluster.run(2);
        cluster.partition(&[A]);
        FOLLOWERS.into_iter().for_each(|id| cluster[id].lose(A));
        let took = cluster.run_until(has_successor);
        assert!(took <= 8, "it took {took} ms");
        assert_eq!((cluster.leader(), cluster[heir].term()), (Some(heir), Epoch(2)));
    }
}

#[test]
fn no_time_is_lost_if_the_only_replica_that_can_win_gives_the_leader_up_before_the_others() {
    for lead in [5, 20, 40] {
        let mut cluster = Cluster::new(5);
        cluster.drop_if(|packet| packet.goes(A, C) || packet.goes(A, D));
        cluster.commit(A, "x");
        cluster.partition(&[A, E]);
        cluster[B].lose(A);
        cluster.run(lead);
        [C, D].into_iter().for_each(|id| cluster[id].lose(A));
        let took = cluster.run_until(has_successor);
        assert!(took <= 8, "it took {took} ms");
    }
}

#[test]
fn a_preferred_replica_follows_a_lost_leader_and_is_named_to_one_that_leads() {
    let mut cluster = Cluster::new(5);
    [A, B, C, E].into_iter().for_each(|id| cluster[id].set_preference(1));
    cluster.run(2900);
    assert_eq!(cluster[A].preferred_successor(), None);
    cluster.run(200);
    assert_eq!(cluster[A].preferred_successor(), Some(D));

    cluster.partition(&[A]);
    cluster.run_until(has_successor);
    assert_eq!(cluster.leader(), Some(D));
}

#[test]
fn between_regions_a_failover_takes_one_epoch_and_passes_over_the_remote_replica() {
    for wait in 0..20 {
        let mut cluster = three_regions(D);
        cluster.run(wait);
        let epoch = cluster[D].term();
        cluster.partition(&[D]);
        cluster.run(1000);
        assert_eq!((cluster.leader(), cluster[A].term()), (Some(A), epoch.next()));
    }
}

#[test]
fn a_leader_far_from_any_majority_hands_over_unless_it_is_preferred() {
    for preference in [0, 1] {
        let mut cluster = Cluster::formatted(3, Settings::default());
        cluster.set_latency(|from, to| if from == A || to == A { 20 } else { 0 });
        [B, C].into_iter().for_each(|id| cluster[id].set_preference(preference));
        cluster.elect(A);
        cluster.run(5000);
        assert_eq!(cluster[A].is_leader(), preference == 1);
        assert!(cluster.leader().is_some());
    }
}

#[test]
fn a_sound_replica_with_few_streams_follows_a_lost_leader() {
    let mut cluster = Cluster::new(5);
    for (id, streams) in [(B, Some(20)), (C, None), (D, Some(11)), (E, Some(3))] {
        cluster[id].set_streams(streams);
    }
    cluster.partition(&[A]);
    cluster.run_until(has_successor);
    assert_eq!(cluster.leader(), Some(E));
}

#[test]
fn a_remote_replica_does_not_pass_for_a_near_one_after_a_pause() {
    for pause in [50, 1000] {
        let mut cluster = three_regions(A);
        let before = (cluster[E].majority_distance(), cluster[E].network_delay());
        cluster.node(E).is_paused = true;
        cluster.run(pause);
        cluster.node(E).is_paused = false;
        cluster[E].note_pause();
        cluster.run(5000);
        assert_eq!(cluster.leader(), Some(A));
        assert_eq!((cluster[E].majority_distance(), cluster[E].network_delay()), before);
    }
}

#[test]
fn nor_does_one_whose_clock_ran_slow_while_it_was_cut_off() {
    let mut cluster = three_regions(A);
    let before = cluster[E].majority_distance();
    cluster.partition(&[E]);
    for (is_paused, millis) in [(false, 3000), (true, 10), (false, 100)] {
        cluster.node(E).is_paused = is_paused;
        cluster.run(millis);
    }
    cluster.partition(&[]);
    cluster.run(1000);
    assert_eq!(cluster[E].majority_distance(), before);
}

/// How often the leadership is offered to the preferred replica in a minute.
fn offers_to(preferred: ReplicaId, cluster: &mut Cluster, each_step: impl Fn(&mut Cluster)) -> usize {
    [A, B, C].into_iter().for_each(|id| cluster[id].set_preference(u8::from(id != preferred)));
    let mut offers = 0;
    for _ in 0..6000 {
        each_step(cluster);
        cluster.run(10);
        if let Some(leader) = cluster.leader()
            && let Some(successor) = cluster[leader].preferred_successor()
        {
            cluster[leader].hand_over(successor);
            offers += 1;
        }
    }
    offers
}

#[test]
fn a_preferred_replica_that_is_slow_whenever_it_leads_is_tried_ever_more_seldom() {
    let offers = offers_to(C, &mut Cluster::new(3), |cluster| {
        let latency = if cluster[C].is_leader() { 45 } else { 0 };
        cluster.set_latency(move |from, _| if from == C { latency } else { 0 });
    });
    assert!((3..=5).contains(&offers), "{offers}");
}

/// Each offer holds writes up until it is withdrawn.
#[test]
fn so_is_one_that_never_takes_over() {
    let mut cluster = Cluster::new(3);
    cluster.drop_if(|packet| matches!(packet.raft(), Some(RaftBody::TakeOver)));
    let offers = offers_to(C, &mut cluster, |_| {});
    assert!((3..=5).contains(&offers), "{offers}");
}

#[test]
fn a_replica_that_has_just_returned_is_not_credited_with_anothers_time_in_readiness() {
    let mut cluster = Cluster::new(5);
    cluster.partition(&[E]);
    cluster.run(300);
    [(A, 2), (B, 2), (C, 2), (D, 1)].into_iter().for_each(|(id, preference)| cluster[id].set_preference(preference));
    cluster.run(2900);
    cluster.partition(&[]);
    cluster.run(200);
    assert_ne!(cluster[A].preferred_successor(), Some(E));
}

#[test]
fn a_preferred_replica_is_not_ready_until_it_has_applied_what_it_has_caught_up_on() {
    let mut cluster = Cluster::new(3);
    [A, B].into_iter().for_each(|id| cluster[id].set_preference(1));
    for (is_behind, millis, successor) in [(true, 4000, None), (false, 2900, None), (false, 200, Some(C))] {
        cluster[C].set_is_behind(is_behind);
        cluster.run(millis);
        assert_eq!(cluster[A].preferred_successor(), successor);
    }
}

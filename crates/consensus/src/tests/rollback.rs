//! Replicas that go back in time together with their witnesses.
//!
//! Where a test ends by letting the cluster run, the cluster's own safety checks are what it relies on.

use std::cell::RefCell;

use super::{node::Disk, *};

/// C is copied, and only `informed` of D and E hear of its later entries. Then "saved" is committed without those two,
/// and they are left alone with C, which is stopped. Also returns the copy.
fn saved_after_a_copy(informed: &[ReplicaId]) -> (Cluster, Disk) {
    let mut cluster = Cluster::new(5);
    cluster.partition(&Vec::from_iter([D, E].into_iter().filter(|id| !informed.contains(id))));
    cluster.run(10);
    let copy = cluster.backup(C);
    for data in ["later", "an idle leader's entry"] {
        cluster.commit(A, data);
        cluster.run(100);
    }
    cluster.partition(&[D, E]);
    cluster.commit(A, "saved");
    cluster.node(C).is_paused = true;
    cluster.partition(&[C, D, E]);
    (cluster, copy)
}

#[test]
fn a_replica_that_the_survivors_have_heard_from_since_does_not_count_and_is_then_admitted_again() {
    for are_restarted in [false, true] {
        let (mut cluster, copy) = saved_after_a_copy(&[D, E]);
        if are_restarted {
            [D, E].into_iter().for_each(|id| cluster.restart(id, Standing::Confirmed));
        }
        cluster.start(C, copy, Standing::Confirmed);
        cluster.run(1000);
        assert_eq!(cluster[C].durable_standing(), Standing::Stale, "it must have been caught");
        assert!(!cluster[C].was_set_back(), "a process that has only just started need not stop");

        cluster.partition(&[]);
        cluster.run_until(|cluster| cluster[C].durable_standing() == Standing::Confirmed && cluster.is_level(C));
    }
}

fn lossy(seed: u64, percent: u32) -> impl Fn(&cluster::Packet) -> bool {
    let random = RefCell::new(fastrand::Rng::with_seed(seed));
    move |_| random.borrow_mut().u32(..100) < percent
}

#[test]
fn one_survivor_that_knows_is_enough_even_if_it_cannot_reach_the_replica_and_packets_are_lost_and_overtaken() {
    for seed in 0..200 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (mut cluster, copy) = saved_after_a_copy(&[E]);
        cluster.run(random.u64(..300));
        let (is_lost, is_apart) = (lossy(random.u64(..), random.u32(..40)), random.bool());
        cluster.drop_if(move |packet| is_lost(packet) || (is_apart && (packet.goes(E, C) || packet.goes(C, E))));
        cluster.delay_if(lossy(random.u64(..), random.u32(..90)));
        cluster.start(C, copy, Standing::Confirmed);
        cluster.run(1000);
    }
}

#[test]
fn a_request_for_its_vote_tells_the_replica_even_if_no_pulse_has() {
    let (mut cluster, copy) = saved_after_a_copy(&[D, E]);
    cluster.drop_if(|packet| packet.to == C && packet.raft().is_none());
    cluster.start(C, copy, Standing::Confirmed);
    cluster.run(300);
    cluster[D].node.raft.campaign(raft::CAMPAIGN_ELECTION);
    cluster.run(50);
    assert!(!cluster[C].counts(), "it must have been caught");
}

#[test]
fn an_acknowledgement_is_evidence_although_its_entry_was_never_committed() {
    let mut cluster = Cluster::new(5);
    cluster.run(100);
    let copy = cluster.backup(C);
    cluster.partition(&[A, C]);
    cluster[A].propose("acknowledged".into());
    cluster.run_until(|cluster| cluster[A].matched(C) == cluster[A].last().index);
    cluster.start(C, copy, Standing::Confirmed);
    cluster.run(200);
    assert_eq!(cluster[C].durable_standing(), Standing::Stale, "it must have been caught");

    cluster.partition(&[]);
    cluster.run_until(|cluster| cluster[C].durable_standing() == Standing::Confirmed && cluster.is_level(C));
}

#[test]
fn a_vote_is_evidence_although_no_entry_followed_it() {
    let mut cluster = Cluster::new(3);
    cluster.run(100);
    let copy = cluster.backup(C);
    cluster.drop_if(|packet| packet.to == C && matches!(packet.raft(), Some(RaftBody::Append { .. })));
    cluster[A].hand_over(B);
    cluster.run(100);
    assert_eq!((cluster.backup(C).hard.vote, cluster[C].last().epoch), (Some(B), copy.hard.term));
    cluster.start(C, copy, Standing::Confirmed);
    cluster.run(200);
    assert_eq!(cluster[C].durable_standing(), Standing::Stale, "it must have been caught");
}

/// The edge of the fault model. C, D and E see exactly what they would if C had only been paused.
#[test]
#[should_panic(expected = "an index must have one committed entry")]
fn known_issue_a_replica_goes_back_with_its_witness_and_no_survivor_has_heard_from_it_since() {
    let (mut cluster, copy) = saved_after_a_copy(&[]);
    cluster.start(C, copy, Standing::Confirmed);
    cluster.run(1000);
}

#[test]
fn a_running_process_that_was_set_back_stops_once_its_disk_says_so() {
    let (mut cluster, copy) = saved_after_a_copy(&[D, E]);
    cluster.set_back(C, copy);
    cluster.node(C).is_disk_stalled = true;
    cluster.run(200);
    assert!(!cluster[C].counts() && !cluster[C].was_set_back());
    cluster.node(C).is_disk_stalled = false;
    cluster.run_until(|cluster| cluster[C].was_set_back());
    assert_eq!(cluster.backup(C).hard.standing, Standing::Stale);
}

#[test]
fn a_process_that_has_lost_no_entry_stops_too_if_the_others_remember_its_future() {
    let mut cluster = Cluster::new(3);
    cluster.set_back(C, cluster.backup(C));
    cluster.run_until(|cluster| cluster[C].was_set_back());
}

/// By then its clock may have passed whatever the others remember, so only its log shows it.
#[test]
fn a_process_that_is_caught_after_it_has_had_a_leader_stops() {
    let mut cluster = Cluster::new(3);
    let later = position(1, cluster[C].last().index.0 + 1);
    let header = Header { you_stored: later, ..cluster[B].header(C) };
    assert!(!cluster[C].hear(header));
    cluster.run_until(|cluster| cluster[C].was_set_back());
}

/// The leader's second try at a position would pass for its first, which another replica may hold.
#[test]
fn a_follower_takes_no_entries_from_its_leaders_past() {
    let mut cluster = Cluster::new(3);
    let commit = cluster[A].commit();
    cluster.commit(A, "later");
    cluster.run(100);
    let after = cluster[B].last();
    let body = RaftBody::Append { after, entries: vec![(after.epoch, "from its past".into())], commit };
    let header = cluster[A].header(B);
    cluster[B].step(header, RaftMessage { term: after.epoch, body });
    assert_eq!(cluster[B].last(), after, "it must not have taken the entry");
}

#[test]
fn a_rebuilt_disk_is_not_taken_for_one_that_has_gone_back() {
    let (mut cluster, _) = saved_after_a_copy(&[D, E]);
    cluster.partition(&[]);
    cluster.start(C, Disk::empty(), Standing::Stale);
    cluster.run_until(|cluster| cluster[C].durable_standing() == Standing::Confirmed);
    let generation = cluster[C].generation();
    cluster.restart(C, Standing::Confirmed);
    cluster.run(200);
    assert!(cluster[C].generation() == generation && cluster[A].is_present(C));
}

#[test]
fn a_disk_that_was_trusted_at_its_start_is_caught_too() {
    let (mut cluster, mut copy) = saved_after_a_copy(&[D, E]);
    copy.hard.generation = None;
    cluster.start(C, copy, Standing::Confirmed);
    cluster.run(1000);
    assert!(!cluster[C].counts(), "it must have been caught");
}

#[test]
fn a_log_that_is_shorter_than_the_others_remember_is_trusted_only_with_its_loss_accepted() {
    let (mut cluster, copy) = saved_after_a_copy(&[D, E]);
    cluster.start(C, copy, Standing::Unvouched);
    cluster.run(200);
    assert_eq!(cluster[C].objection_to_trust(Assurance::OriginalIsGone), Some(Objection::LostEntries));
    assert!(!cluster[C].trust(Assurance::OriginalIsGone));

    cluster.partition(&[C]);
    assert!(cluster[C].trust(Assurance::AcceptDataLoss));
    let header = cluster[D].header(C);
    assert!(cluster[C].hear(header) && cluster[C].counts(), "it must not be caught again for the same loss");
}

#[test]
fn a_replica_remembers_that_its_log_is_short_when_it_is_started_again_on_trust() {
    let (mut cluster, copy) = saved_after_a_copy(&[D, E]);
    cluster.start(C, copy, Standing::Unvouched);
    cluster.run(200);
    // Its claim gives C something to write.
    cluster.restart(D, Standing::Unvouched);
    cluster.run(200);
    cluster.restart(C, Standing::Confirmed);
    assert!(!cluster[C].counts());
}

#[test]
fn a_replica_that_went_back_is_found_out_by_a_member_that_its_disk_has_never_heard_of() {
    let mut cluster = Cluster::new(3);
    let backup = cluster.backup(B);
    cluster.start(D, super::node::Disk::empty(), Standing::Stale);
    cluster.propose_roster(A, |roster| roster.with(member(D, false)));
    cluster.run(300);
    cluster.partition(&[B, D]);
    cluster.start(B, backup, Standing::Confirmed);
    cluster.run_until(|cluster| cluster[B].durable_standing() == Standing::Stale);
}

#[test]
#[should_panic(expected = "its leader had its acknowledgement")]
fn known_issue_a_leader_that_has_restarted_forgets_what_a_reverted_replica_acknowledged() {
    let mut cluster = Cluster::new(5);
    cluster.partition(&[D, E]);
    cluster.run(10);
    let copy = cluster.backup(C);
    cluster.commit(A, "saved");
    cluster.partition(&[A, C]);
    cluster.restart(A, Standing::Confirmed);
    cluster.start(C, copy, Standing::Confirmed);
    cluster.run(200);
    assert!(!cluster[C].counts(), "it must not count, since its leader had its acknowledgement");
}

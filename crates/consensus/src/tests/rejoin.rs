//! Replicas that come back on old or empty disks.
//!
//! Where a test ends by letting the cluster run, the cluster's own safety checks are what it relies on.

use super::{node::Disk, *};

/// Three replicas that have just restarted on good disks, so that they have no leader.
fn leaderless() -> Cluster {
    let mut cluster = Cluster::new(3);
    for id in [A, B, C] {
        cluster.restart(id, Standing::Confirmed);
    }
    cluster
}

/// C elects A, and loses the record of that. A loses its opening entry, so the minimum that C learns does not bar B.
#[test]
fn an_old_disk_does_not_vote_twice_in_an_epoch() {
    let mut cluster = leaderless();
    let backup = cluster.backup(C);
    cluster.drop_if(|packet| packet.raft().is_some() && (packet.goes(A, B) || packet.goes(B, A)));
    cluster.elect(A);
    let epoch = cluster[A].term();
    cluster.candidates = Some(Vec::new());
    cluster.restart(A, Standing::Confirmed);
    cluster.start(C, backup, Standing::Unvouched);
    cluster.run_until(|cluster| cluster[C].counts());
    assert!(cluster[A].last() == cluster[B].last() && cluster[B].term() < epoch);
    cluster.elect(B);
}

/// A and B stand in one epoch. C votes for A, and loses the record of that while the vote is still in the network.
#[test]
fn a_vote_from_before_a_roll_call_is_not_counted_after_it() {
    let mut cluster = leaderless();
    let backup = cluster.backup(C);
    cluster.candidates = Some(vec![A]);
    cluster.drop_if(|packet| packet.raft().is_some() && (packet.goes(A, B) || packet.goes(B, A)));
    cluster.delay_if(|packet| matches!(packet.raft(), Some(RaftBody::Vote { pre: false, .. })) && packet.to == A);
    cluster.run_until(|cluster| cluster.backup(C).hard.term > backup.hard.term);
    let first_run = cluster[C].boot;

    // A has not won yet, so its log is no better than B's, and the minimum that C learns does not bar B.
    cluster.start(C, backup, Standing::Unvouched);
    cluster.run_until(|cluster| cluster[C].counts());
    cluster.node(A).is_paused = true;
    cluster.drop_if(move |packet| packet.to == A && packet.header.from_boot != first_run);
    cluster.elect(B);

    cluster.node(A).is_paused = false;
    cluster.delay_if(|_| false);
    cluster.run(1);
    assert!(!cluster[A].is_leader());
}

/// A is a deposed leader, and is paused. It has an entry that one more acknowledgement would commit, although the
/// others have committed another in its place. E has lost its part in that, and its admission is committed, but it has
/// been sent no entries. Also returns A's append of that entry to E.
fn deposed_leader_and_old_disk() -> (Cluster, RaftMessage) {
    let mut cluster = Cluster::new(5);
    let backup = cluster.backup(E);
    cluster.partition(&[A, B]);
    cluster.sent.clear();
    cluster[A].propose("lost".into());
    cluster.run(10);
    let append = cluster.sent_between(A, E).find(|body| matches!(body, RaftBody::Append { .. })).unwrap().clone();
    cluster.node(A).is_paused = true;
    cluster.elect(C);

    cluster.partition(&[A]);
    cluster.drop_if(|packet| packet.to == E && packet.raft().is_some());
    cluster.start(E, backup, Standing::Stale);
    cluster.run(100);

    cluster.partition(&[A, E]);
    cluster.drop_if(|_| false);
    (cluster, RaftMessage { term: Epoch(1), body: append })
}

#[test]
fn a_replica_that_is_admitted_by_a_snapshot_does_not_help_a_deposed_leader_commit() {
    let (mut cluster, _) = deposed_leader_and_old_disk();
    assert!(cluster.install(D, E) && cluster[E].counts());
    cluster.node(A).is_paused = false;
    cluster.run(100);
    assert!(!cluster[A].is_leader());
}

#[test]
fn an_acknowledgement_from_just_before_the_admission_does_not_count() {
    let (mut cluster, append) = deposed_leader_and_old_disk();
    let header = cluster[A].header(E);
    let pulse = cluster[A].pulse(E);
    cluster[E].hear(header);
    cluster[E].take_pulse(header, pulse);
    cluster[E].step(header, append);
    assert!(cluster.install(D, E) && cluster[E].counts());
    cluster.node(A).is_paused = false;
    cluster.run(100);
    assert!(!cluster[A].is_leader());
}

/// The best log that answers ends with a removal that was never committed. The replica that it removes is the only one
/// that still holds a committed entry.
#[test]
fn an_old_disk_waits_for_a_replica_whose_removal_is_not_committed() {
    let mut cluster = Cluster::new(3);
    let backup = cluster.backup(B);
    cluster.partition(&[A]);
    cluster.propose_roster(A, |roster| roster.without(C));
    cluster.run(10);
    cluster.node(A).is_paused = true;
    cluster.elect(C);
    cluster.commit(C, "saved");

    cluster.partition(&[C]);
    cluster.start(B, backup, Standing::Unvouched);
    cluster.node(A).is_paused = false;
    cluster.run(1000);
    assert_eq!(cluster[B].absent(), [member(C, true)]);
}

/// Three replicas, of which only A and B have stored "saved". Also returns a backup of B from before that.
fn saved_on_a_bare_majority() -> (Cluster, Disk) {
    let mut cluster = Cluster::new(3);
    let backup = cluster.backup(B);
    cluster.partition(&[C]);
    cluster.commit(A, "saved");
    (cluster, backup)
}

#[test]
fn a_doubtful_disk_elects_nobody_until_every_replica_has_answered() {
    for standing in [Standing::Unvouched, Standing::Stale] {
        let (mut cluster, backup) = saved_on_a_bare_majority();
        cluster.partition(&[A]);
        cluster.start(B, backup, standing);
        // Pulses would tell C that B does not count, and C would not even ask.
        let ask = RaftBody::AskVote { ballot: Ballot::Real, last: cluster[C].last() };
        cluster.run(600);
        let header = cluster[C].header(B);
        cluster[B].step(header, RaftMessage { term: Epoch(9), body: ask });
        assert_eq!(cluster[B].term(), Epoch(1));
        assert_eq!(cluster.leader(), None);
    }
}

#[test]
fn after_the_roll_an_old_disk_neither_elects_nor_becomes_a_leader_with_a_worse_log_than_the_best() {
    let (mut cluster, backup) = saved_on_a_bare_majority();
    cluster.restart(A, Standing::Confirmed);
    cluster.start(B, backup, Standing::Unvouched);
    cluster.partition(&[]);
    cluster.run_until(|cluster| cluster[B].counts());

    cluster.partition(&[A]);
    cluster.run(600);
    let header = cluster[C].header(B);
    let term = cluster[B].term();
    cluster[B].step(header, RaftMessage { term, body: RaftBody::TakeOver });
    cluster.run(20);
    assert_eq!(cluster.leader(), None);

    cluster.partition(&[C]);
    cluster.elect(A);
}

#[test]
fn a_stale_disk_does_not_count_although_every_replica_has_answered() {
    let mut cluster = Cluster::new(3);
    cluster.admits = false;
    cluster.start(B, Disk::empty(), Standing::Stale);
    cluster.run(100);
    assert!(cluster.is_level(B) && cluster[B].absent().is_empty());

    cluster.partition(&[C]);
    cluster[A].propose("unsaved".into());
    cluster.run(100);
    assert!(!cluster.is_committed("unsaved"));
}

#[test]
fn a_leader_admits_each_run_that_waits_and_no_other() {
    let mut cluster = Cluster::new(3);
    cluster.admits = false;
    cluster.start(B, Disk::empty(), Standing::Stale);
    cluster.run(100);
    let waiting = [(B, cluster[B].generation)];
    assert!(cluster[A].unconfirmed().eq(waiting) && cluster[B].unconfirmed().eq(waiting));

    cluster.admits = true;
    cluster.run(100);
    assert_eq!(cluster[A].unconfirmed().count(), 0);
    assert_eq!(cluster.backup(B).hard.standing, Standing::Confirmed);
}

#[test]
fn a_replica_reports_that_it_is_confirmed_only_once_its_disk_says_so() {
    let mut cluster = Cluster::new(3);
    cluster.admits = false;
    cluster.restart(B, Standing::Stale);
    cluster.run(100);
    cluster.node(B).is_disk_stalled = true;
    assert!(cluster[B].confirm());
    assert_eq!(cluster[B].leader(), Some(A));
    assert!(!cluster[B].confirm(), "the second time is not news");
    cluster.run(100);
    assert!(cluster[B].durable_standing() == Standing::Stale && !cluster[A].is_confirmed(B));

    cluster.node(B).is_disk_stalled = false;
    cluster.run(100);
    assert!(cluster[B].durable_standing() == Standing::Confirmed && cluster[A].is_confirmed(B));
}

#[test]
fn a_message_for_an_earlier_run_is_not_taken() {
    let mut cluster = Cluster::new(3);
    let header = cluster[A].header(B);
    assert!(cluster[B].hear(header));
    cluster.restart(B, Standing::Unvouched);
    assert!(!cluster[B].hear(header));
}

#[test]
fn only_a_voter_that_is_not_stale_answers_a_roll_with_entries_that_may_be_uncommitted() {
    let mut cluster = Cluster::new(5);
    cluster.start(ReplicaId(6), Disk::empty(), Standing::Stale);
    cluster.propose_roster(A, |roster| roster.with(member(ReplicaId(6), false)));
    cluster.run(100);
    cluster.admits = false;
    cluster.restart(C, Standing::Stale);
    cluster.run(100);
    let committed = cluster[A].last();

    cluster.partition(&[D, E]);
    cluster[A].propose("uncommitted".into());
    cluster.run(20);
    let last = cluster[A].last();
    assert_eq!([B, C, ReplicaId(6)].map(|id| cluster[id].last()), [last; 3]);
    assert_eq!([B, C, ReplicaId(6)].map(|id| cluster[id].pulse(A).last), [last, committed, committed]);
}

/// After a power cut, B and C have called the roll. Their minimum is A's log, which ends with an uncommitted entry.
fn bound_to_an_uncommitted_entry() -> Cluster {
    let mut cluster = Cluster::new(3);
    cluster.partition(&[A]);
    cluster[A].propose("uncommitted".into());
    cluster.run(10);
    for id in [A, B, C] {
        cluster.restart(id, Standing::Unvouched);
    }
    cluster.partition(&[]);
    cluster.run_until(|cluster| cluster[B].counts() && cluster[C].counts());
    cluster
}

#[test]
fn a_later_roll_lowers_the_minimum() {
    let mut cluster = bound_to_an_uncommitted_entry();
    cluster.start(A, Disk::empty(), Standing::Stale);
    cluster.elect(B);
}

#[test]
fn an_operators_word_lifts_the_minimum() {
    let mut cluster = bound_to_an_uncommitted_entry();
    cluster.partition(&[A]);
    cluster[B].confirm();
    cluster[C].confirm();
    cluster.elect(B);
}

#[test]
fn an_empty_disk_that_is_told_it_is_alone_does_not_lead_beside_the_cluster() {
    let mut cluster = Cluster::new(3);
    let alone = Roster { members: vec![member(C, true)], ..Roster::default() };
    cluster.drop_if(|packet| packet.to == C && packet.raft().is_some());
    cluster.start_with_founders(C, Disk::empty(), Standing::Confirmed, alone);
    cluster.run(600);
    assert!(!cluster[C].is_leader());
}

/// Adds a voter to the group that A leads.
fn grow(cluster: &mut Cluster, id: ReplicaId) {
    cluster.start(id, Disk::empty(), Standing::Stale);
    for votes in [false, true] {
        cluster.propose_roster(A, |roster| roster.with(member(id, votes)));
        cluster.run(100);
    }
}

fn listing(ids: &[ReplicaId]) -> Roster {
    Roster { members: ids.iter().map(|&id| member(id, true)).collect(), ..Roster::default() }
}

/// Only format 4 let a group grow by enough for a minority of its disks to be all of an earlier one.
fn of_format_4(mut disk: Disk) -> Disk {
    disk.hard.caveats = Caveats::of_format_4();
    disk
}

/// A group that has grown from A alone to three, and has committed "saved". Also returns A's disk from before.
fn grown_from_one() -> (Cluster, Disk) {
    let mut cluster = Cluster::new(1);
    let backup = of_format_4(cluster.backup(A));
    grow(&mut cluster, B);
    grow(&mut cluster, C);
    cluster.commit(A, "saved");
    cluster.partition(&[A]);
    (cluster, backup)
}

#[test]
fn a_disk_from_a_group_of_one_waits_for_the_replicas_that_it_is_told_of_even_with_its_witness() {
    for standing in [Standing::Unvouched, Standing::Confirmed] {
        let (mut cluster, backup) = grown_from_one();
        cluster.start_with_founders(A, backup, standing, listing(&[A, B, C]));
        cluster.run(600);
        assert_eq!(cluster[A].absent(), [member(B, true), member(C, true)]);

        cluster.partition(&[]);
        cluster.run_until(|cluster| cluster[A].durable_standing() == Standing::Confirmed && cluster.is_level(A));
        assert!(!cluster[A].has_forked());
    }
}

/// A and B go back to when there were three, and C has missed everything since.
#[test]
fn two_disks_from_a_group_of_three_wait_for_the_other_two_of_five() {
    let mut cluster = Cluster::new(3);
    let backups = [A, B].map(|id| (id, of_format_4(cluster.backup(id))));
    cluster.partition(&[C]);
    grow(&mut cluster, D);
    grow(&mut cluster, E);
    cluster.commit(A, "saved");

    cluster.partition(&[D, E]);
    for (id, backup) in backups {
        cluster.start_with_founders(id, backup, Standing::Unvouched, listing(&[A, B, C, D, E]));
    }
    cluster.run(1000);
    assert_eq!(cluster.leader(), None);
}

#[test]
fn a_disk_that_has_counted_as_a_group_of_one_stops_when_it_hears_of_the_larger_group() {
    let (mut cluster, backup) = grown_from_one();
    cluster.start(A, backup, Standing::Confirmed);
    cluster.partition(&[]);
    cluster.run_until(|cluster| cluster[A].has_forked());
}

/// Its epoch 2 and the group's have entries at the same positions, so Raft would take them for the same.
#[test]
fn a_disk_that_has_served_alone_does_not_rejoin_after_another_start() {
    for standing in [Standing::Unvouched, Standing::Confirmed, Standing::Stale] {
        let mut apart = Cluster::new(1);
        apart.restart(A, Standing::Unvouched);
        apart.elect(A);
        apart.commit(A, "its own");

        let mut cluster = Cluster::new(1);
        cluster.restart(A, Standing::Confirmed);
        cluster.elect(A);
        cluster.run(20);
        grow(&mut cluster, B);
        grow(&mut cluster, C);
        cluster.start_with_founders(A, of_format_4(apart.backup(A)), standing, listing(&[A, B, C]));
        cluster.node(A).is_applying_stalled = true;
        cluster.run(600);
        assert!(cluster[A].has_forked() && !cluster[A].counts(), "it has {:?}", cluster[A].last());
    }
}

/// It too holds a roster of one for a while, and hears from voters that are not in it.
#[test]
fn an_empty_disk_that_replays_its_time_alone_has_not_forked() {
    let mut cluster = Cluster::new(1);
    cluster.restart(A, Standing::Confirmed);
    cluster.elect(A);
    cluster.run(20);
    let mut halfway = cluster.backup(A);
    halfway.hard.term = halfway.hard.term.next();
    grow(&mut cluster, B);
    grow(&mut cluster, C);
    cluster.start(A, halfway, Standing::Stale);
    cluster.run_until(|cluster| cluster[A].durable_standing() == Standing::Confirmed && cluster.is_level(A));
}

#[test]
fn a_listed_replica_that_never_joined_holds_up_no_roll_call() {
    let mut cluster = Cluster::new(3);
    for id in [A, B, C] {
        cluster.start_with_founders(id, cluster.backup(id), Standing::Unvouched, listing(&[A, B, C, D]));
    }
    cluster.run_until(|cluster| [A, B, C].iter().all(|&id| cluster[id].durable_standing() == Standing::Confirmed));
}

#[test]
fn a_disk_from_format_4_waits_for_listed_replicas_only_until_it_has_been_confirmed() {
    let mut cluster = Cluster::new(3);
    cluster.start(C, of_format_4(cluster.backup(C)), Standing::Unvouched);
    cluster.run_until(|cluster| cluster[C].durable_standing() == Standing::Confirmed);
    cluster.start_with_founders(C, cluster.backup(C), Standing::Unvouched, listing(&[A, B, C, D]));
    cluster.admits = false;
    cluster.run_until(|cluster| cluster[C].counts());
}

/// A sees exactly what it would if the group had never grown, so nothing can stop this. Only format 4 allowed such growth.
#[test]
#[should_panic(expected = "an index must have one committed entry")]
fn known_issue_a_disk_from_a_group_of_one_that_is_told_of_nobody_and_hears_nobody() {
    let (mut cluster, backup) = grown_from_one();
    cluster.candidates = Some(vec![A]);
    cluster.start(A, backup, Standing::Unvouched);
    cluster.run(600);
}

#[test]
fn an_empty_disk_is_admitted_while_only_a_minority_is_at_fault_and_not_otherwise() {
    for size in 3..=6 {
        let mut cluster = Cluster::new(size);
        let away = Vec::from_iter((3..=size).rev().map(ReplicaId).take((size as usize - 1) / 2));
        cluster.partition(&away);
        cluster.start(B, Disk::empty(), Standing::Stale);
        cluster.run(1000);
        assert!(!cluster[B].counts());
        cluster.partition(&away[1..]);
        cluster.run_until(|cluster| cluster[B].durable_standing() == Standing::Confirmed);
    }
}

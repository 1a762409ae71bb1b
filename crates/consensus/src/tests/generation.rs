//! Replicas that come back on a directory that they had left for another, with its witness.
//!
//! Where a test ends by letting the cluster run, the cluster's own safety checks are what it relies on.

use super::{node::Disk, *};

#[derive(Clone, Copy, Debug)]
enum Move {
    ToEmptyDisk,
    ByCopy,
    ByTrustedCopy,
}

/// Starts `id` on another directory, and returns the one that it leaves behind.
fn relocate(cluster: &mut Cluster, id: ReplicaId, how: Move) -> Disk {
    let left = cluster.backup(id);
    let mut copy = left.clone();
    copy.hard.generation = None;
    match how {
        Move::ToEmptyDisk => cluster.start(id, Disk::empty(), Standing::Stale),
        Move::ByCopy => cluster.start(id, copy, Standing::Unvouched),
        Move::ByTrustedCopy => cluster.start(id, copy, Standing::Confirmed),
    }
    left
}

/// Commits "saved" on A, B and the moved C alone, and then starts C, on what it left, with D and E, which are restarted.
fn save_and_go_back(cluster: &mut Cluster, left: Disk) {
    cluster.partition(&[D, E]);
    cluster.commit(A, "saved");
    cluster.partition(&[C, D, E]);
    cluster.start(C, left, Standing::Confirmed);
    cluster.restart(D, Standing::Confirmed);
    cluster.restart(E, Standing::Confirmed);
    cluster.run(1000);
}

#[test]
fn a_directory_that_was_left_does_not_count_and_is_then_admitted_again() {
    for how in [Move::ToEmptyDisk, Move::ByCopy, Move::ByTrustedCopy] {
        let mut cluster = Cluster::new(5);
        let left = relocate(&mut cluster, C, how);
        cluster.run(200);
        save_and_go_back(&mut cluster, left);
        assert_eq!((cluster.leader(), cluster[C].durable_standing()), (None, Standing::Stale), "{how:?}");

        cluster.partition(&[]);
        cluster.run_until(|cluster| cluster[C].durable_standing() == Standing::Confirmed && cluster.is_level(C));
    }
}

/// The copy counts by a roll call, so its admission commits on A, B and itself. D and E have only answered.
#[test]
fn those_that_answered_a_copys_roll_call_remember_it() {
    let mut cluster = Cluster::new(5);
    cluster.drop_if(|packet| packet.raft().is_some() && [D, E].contains(&packet.to));
    let left = relocate(&mut cluster, C, Move::ByCopy);
    cluster.run_until(|cluster| cluster[C].durable_standing() == Standing::Confirmed);
    cluster.partition(&[D, E]);
    cluster.drop_if(|_| false);
    save_and_go_back(&mut cluster, left);
    assert_eq!(cluster.leader(), None);
}

#[test]
fn a_roll_call_waits_until_every_replica_has_saved_the_new_generation() {
    let mut cluster = Cluster::new(3);
    cluster.admits = false;
    cluster.node(B).is_disk_stalled = true;
    relocate(&mut cluster, C, Move::ByCopy);
    cluster.run(200);
    assert!(!cluster[C].counts() && cluster[C].absent() == [member(B, true)]);
    cluster.node(B).is_disk_stalled = false;
    cluster.run_until(|cluster| cluster[C].counts());
}

/// C is back on what it left, with D and E, which lack "saved". Only E knows of the move, and C does not hear E.
fn known_to_one() -> Cluster {
    let mut cluster = Cluster::new(5);
    cluster.partition(&[D]);
    cluster.drop_if(|packet| packet.to == E && packet.raft().is_some());
    let left = relocate(&mut cluster, C, Move::ByTrustedCopy);
    cluster.run(100);
    cluster.commit(A, "saved");
    cluster.partition(&[C, D, E]);
    cluster.drop_if(|packet| packet.header.from == E);
    cluster.start(C, left, Standing::Confirmed);
    cluster.candidates = Some(vec![D]);
    cluster.run(300);
    cluster
}

#[test]
fn a_candidate_does_not_count_a_vote_before_it_knows_what_the_voter_knew() {
    let mut cluster = known_to_one();
    cluster.drop_if(|packet| packet.header.from == E && packet.raft().is_none());
    cluster[D].node.raft.campaign(raft::CAMPAIGN_ELECTION);
    cluster.run(50);
    assert!(cluster.sent_between(E, D).any(|body| *body == RaftBody::Vote { pre: false, granted: true }));
    assert_eq!(cluster[D].last().epoch, Epoch(1), "it must not have opened an epoch");
}

#[test]
fn a_candidate_drops_the_vote_of_a_generation_that_turns_out_to_be_old() {
    let mut cluster = known_to_one();
    cluster.drop_if(|packet| packet.goes(E, C));
    cluster.delay_if(|packet| packet.goes(E, D));
    cluster.run(30);
    cluster[D].node.raft.campaign(raft::CAMPAIGN_ELECTION);
    cluster.run(10);
    assert_eq!(cluster[D].node.raft.prs().votes().get(&C.0), Some(&true));
    cluster.delay_if(|_| false);
    cluster.run(1);
    assert_eq!(cluster[D].last().epoch, Epoch(1), "it must not have opened an epoch");
}

#[test]
fn a_restart_that_the_witness_vouches_for_keeps_its_generation() {
    let mut cluster = Cluster::new(3);
    let generation = cluster[C].generation();
    cluster.restart(C, Standing::Confirmed);
    cluster.run(100);
    assert!(cluster[C].generation() == generation && cluster[A].is_present(C));
}

#[test]
fn a_removed_replicas_generation_is_forgotten() {
    let mut cluster = Cluster::new(5);
    cluster.propose_roster(A, |roster| roster.without(E));
    cluster.run(50);
    cluster.restart(B, Standing::Unvouched);
    cluster.run(100);
    assert_eq!([A, C, D].map(|id| cluster.backup(id).generations.of(E)), [None; 3]);
}

/// D and E see exactly what they would if C had only been restarted. So a copy is trusted only on an operator's word
/// that its original is gone, and this shows what a false word costs.
#[test]
#[should_panic(expected = "an index must have one committed entry")]
fn known_issue_a_copy_that_was_trusted_while_the_others_were_away() {
    let mut cluster = Cluster::new(5);
    cluster.partition(&[D, E]);
    let left = relocate(&mut cluster, C, Move::ByTrustedCopy);
    cluster.run_until(|cluster| cluster[C].leader().is_some());
    cluster.elect(A);
    save_and_go_back(&mut cluster, left);
}

/// C's clock went back between two runs. Only E heard the first, and has been cut off since.
fn rebuilt_under_a_slow_clock() -> Cluster {
    let mut cluster = Cluster::new(5);
    cluster.partition(&[C, E]);
    let mut disk = cluster.backup(C);
    disk.hard.least_claim = 1000;
    cluster.start(C, disk, Standing::Unvouched);
    cluster.run(100);
    cluster.partition(&[E]);
    cluster.start(C, Disk::empty(), Standing::Stale);
    cluster.run_until(|cluster| cluster[C].durable_standing() == Standing::Confirmed);
    cluster
}

/// C, D and E see exactly what they would if the first run had been the later.
#[test]
#[should_panic(expected = "a majority must elect a leader")]
fn known_issue_a_claim_that_few_heard_unseats_a_replica_that_was_rebuilt_under_a_slow_clock() {
    let mut cluster = rebuilt_under_a_slow_clock();
    cluster.partition(&[A, B]);
    cluster.run(5000);
    assert!([C, D, E].iter().any(|&id| cluster[id].is_leader()), "a majority must elect a leader");
}

/// Only C's sound disk is left with "saved", and C does not know that it is committed.
#[test]
fn a_replica_that_a_dead_claim_unseats_still_answers_a_roll_for_all_that_it_acknowledged() {
    for is_restarted in [false, true] {
        let mut cluster = rebuilt_under_a_slow_clock();
        cluster.partition(&[D, E]);
        let old_disks = [A, B].map(|id| (id, cluster.backup(id)));
        cluster.commit(A, "saved");
        cluster.partition(&[C, E]);
        cluster.drop_if(|packet| packet.raft().is_some());
        cluster.run_until(|cluster| cluster[C].durable_standing() == Standing::Stale);
        if is_restarted {
            cluster.restart(C, Standing::Stale);
        }

        old_disks.into_iter().for_each(|(id, disk)| cluster.start(id, disk, Standing::Unvouched));
        cluster.partition(&[]);
        cluster.drop_if(|_| false);
        cluster.run_until(|cluster| [A, B, C, D, E].iter().all(|&id| cluster.is_level(id)));
    }
}

/// Too many disks are lost, so only an operator may decide that B's is good enough.
#[test]
fn a_directory_that_was_left_does_not_count_by_a_roll_if_another_has_more() {
    let mut cluster = Cluster::new(3);
    let left = relocate(&mut cluster, C, Move::ToEmptyDisk);
    cluster.run(200);
    cluster.partition(&[B]);
    cluster.commit(A, "saved");
    cluster.start(A, Disk::empty(), Standing::Stale);
    cluster.start(C, left, Standing::Confirmed);
    cluster.partition(&[]);
    cluster.run(1000);
    assert_eq!((cluster.leader(), cluster[C].durable_standing()), (None, Standing::Stale));
}

/// D and E only answered the copy's roll call, so no log is better than the one that C left. Yet it lacks "saved".
#[test]
fn a_directory_that_was_left_does_not_make_up_a_majority_by_a_roll() {
    let mut cluster = Cluster::new(5);
    cluster.drop_if(|packet| packet.raft().is_some() && [D, E].contains(&packet.to));
    let left = relocate(&mut cluster, C, Move::ByCopy);
    cluster.run_until(|cluster| cluster[C].durable_standing() == Standing::Confirmed);
    cluster.commit(A, "saved");
    [A, B].into_iter().for_each(|id| cluster.start(id, Disk::empty(), Standing::Stale));
    cluster.start(C, left, Standing::Confirmed);
    cluster.drop_if(|_| false);
    cluster.run(2000);
    assert_eq!((cluster.leader(), cluster[C].durable_standing()), (None, Standing::Stale));
}

/// A and B are left with an entry that nobody else has, so the others' roll calls wait for one of them to lead.
#[test]
fn directories_that_were_left_with_the_best_log_do_not_hold_up_a_majority() {
    let mut cluster = Cluster::new(5);
    cluster.partition(&[A, B]);
    cluster[A].propose("unsaved".into());
    cluster.run(10);
    cluster.drop_if(|packet| packet.raft().is_some());
    cluster.partition(&[]);
    let left = [A, B].map(|id| (id, relocate(&mut cluster, id, Move::ToEmptyDisk)));
    cluster.run(100);
    left.into_iter().for_each(|(id, disk)| cluster.start(id, disk, Standing::Confirmed));
    [C, D, E].into_iter().for_each(|id| cluster.restart(id, Standing::Unvouched));
    cluster.drop_if(|_| false);
    cluster
        .run_until(|cluster| [A, B, C, D, E].iter().all(|&id| cluster[id].durable_standing() == Standing::Confirmed));
    assert!(cluster.is_committed("unsaved"));
}

#[test]
fn a_vote_is_dropped_if_its_sender_does_not_count_or_has_since_left_its_directory() {
    let mut cluster = Cluster::new(3);
    cluster.partition(&[A]);
    cluster.elect(B);
    cluster.partition(&[]);
    let is_taken = |cluster: &Cluster, header| {
        let body = RaftBody::Vote { pre: false, granted: true };
        cluster[B].screen(header, &mut RaftMessage { term: cluster[B].term(), body })
    };
    let header = cluster.sent.iter().rfind(|packet| packet.goes(C, B)).unwrap().header;
    assert!(is_taken(&cluster, header));
    assert!(!is_taken(&cluster, Header { counts: false, ..header }));
    relocate(&mut cluster, C, Move::ToEmptyDisk);
    cluster.run(200);
    assert!(!is_taken(&cluster, header));
}

#[test]
fn a_log_takes_only_its_own_file_of_generations_or_a_later_one_of_its_last_run() {
    let file = |(run, revision)| GenerationsVersion { run, revision };
    let hard = |named| HardState { generations: file(named), least_claim: 3, ..Disk::empty().hard };
    let files = [(1, 9), (2, 4), (2, 5), (2, 6), (3, 0), (3, 1), (3, 2), (4, 0)];
    let taken = |named| Vec::from_iter(files.into_iter().filter(|&it| hard(named).is_covered_by(file(it))));
    assert_eq!(taken((2, 5)), [(2, 5), (3, 0), (3, 1), (3, 2)]);
    assert_eq!(taken((3, 1)), [(3, 1), (3, 2)]);
}

/// Boot ids are random, so they cannot be what orders two runs.
#[test]
fn a_run_that_no_witness_vouches_for_claims_a_higher_number() {
    let mut cluster = Cluster::new(3);
    let before = cluster[B].generation();
    cluster.restart(B, Standing::Unvouched);
    assert!(cluster[B].generation().number > before.number);
}

#[test]
fn a_leader_or_a_candidate_that_learns_of_its_own_newer_generation_gives_up_at_once() {
    let mut cluster = Cluster::new(3);
    cluster.drop_if(|packet| packet.goes(A, B));
    cluster.run_until(|cluster| cluster[B].is_candidate());
    for id in [A, B] {
        let newer = Generation { number: 9, ..cluster[id].generation() };
        cluster[id].learn_generations(&Generations([(id, newer)].into()));
        assert!(!cluster[id].is_leader() && !cluster[id].is_candidate());
    }
}

#[test]
fn the_generation_that_a_replica_claims_when_it_gives_way_is_saved() {
    let mut cluster = Cluster::new(3);
    cluster.partition(&[B]);
    cluster[B].give_way("a test says so");
    cluster.run(5);
    assert_eq!(cluster.backup(B).generations.of(B), Some(cluster[B].generation()));
}

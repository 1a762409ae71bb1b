//! Changes to the group.

use super::{node::Disk, *};

/// Three voters, and D as a member without a vote.
fn with_learner() -> Cluster {
    let mut cluster = Cluster::new(3);
    cluster.start(D, Disk::empty(), Standing::Stale);
    cluster.propose_roster(A, |roster| roster.with(member(D, false)));
    cluster.run(100);
    cluster
}

/// The members of each roster that `id` has told its host of.
fn adopted(cluster: &mut Cluster, id: ReplicaId) -> Vec<Vec<ReplicaId>> {
    let members = |action: &Action| match action {
        Action::Adopt(roster) => Some(roster.ids().collect()),
        _ => None,
    };
    cluster.node(id).actions.iter().filter_map(members).collect()
}

#[test]
fn a_member_is_counted_only_once_it_has_a_vote() {
    let mut cluster = with_learner();
    assert!(cluster.is_level(D));
    cluster.partition(&[A, D]);
    cluster[A].propose("needs B".into());
    cluster.run(50);
    assert!(!cluster.is_committed("needs B"));

    cluster.partition(&[]);
    cluster.run(50);
    cluster.partition(&[C, D]);
    cluster.propose_roster(A, |roster| roster.with(member(D, true)));
    cluster.run(50);
    assert!(cluster[A].commit() < cluster[A].last().index, "two of four are no majority");
    cluster.partition(&[C]);
    cluster.commit(A, "needs D");
}

#[test]
fn a_member_without_a_vote_does_not_campaign() {
    let mut cluster = with_learner();
    cluster.partition(&[A]);
    cluster.candidates = Some(vec![D]);
    cluster.run(600);
    assert!(!cluster[D].is_candidate() && !cluster[D].is_leader());
}

#[test]
fn a_removed_replica_is_neither_counted_nor_sent_its_removal() {
    let mut cluster = Cluster::new(3);
    cluster.partition(&[B]);
    cluster.propose_roster(A, |roster| roster.without(C));
    cluster.run(50);
    assert!(cluster[A].commit() < cluster[A].last().index && cluster[C].roster().has_voter(C));
    assert_eq!(cluster[A].pulse(B).removed, None);
    assert!(!cluster[A].roster().has_majority(|id| id != B));

    cluster.partition(&[]);
    cluster.run(50);
    assert_eq!(cluster[A].pulse(B).removed, Some(C));
}

#[test]
fn a_roster_that_is_cut_from_the_log_stops_binding() {
    let mut cluster = Cluster::new(5);
    cluster.partition(&[A, B]);
    cluster.propose_roster(A, |roster| roster.without(E));
    cluster.elect(C);
    cluster.partition(&[]);
    cluster.run_until(|cluster| cluster[B].last().epoch == Epoch(2));
    assert!(cluster[B].roster().has_voter(E));
    cluster.run(100);
    for id in [A, B] {
        assert_eq!(adopted(&mut cluster, id), [&[A, B, C, D, E][..], &[A, B, C, D], &[A, B, C, D, E]]);
    }
}

#[test]
fn a_roster_is_adopted_once_and_only_from_an_append_that_the_log_takes() {
    let mut cluster = Cluster::new(3);
    cluster.partition(&[B]);
    cluster.commit(A, "missed");
    cluster.sent.clear();
    cluster.propose_roster(A, |roster| roster.with(member(D, false)));
    cluster.run(10);
    let mut appends = cluster.sent.iter().filter(|packet| matches!(packet.raft(), Some(RaftBody::Append { .. })));
    let append = appends.find(|packet| packet.to == B).unwrap().clone();

    // The leader does not learn of the gap, or later that the roster has arrived, so it is never committed on B.
    cluster.partition(&[]);
    cluster.drop_if(|packet| packet.goes(B, A));
    cluster.repeat(&append);
    cluster.run(10);
    assert_eq!(adopted(&mut cluster, B), [[A, B, C]]);

    cluster.drop_if(|_| false);
    cluster.run(50);
    cluster.repeat(&append);
    cluster.run(10);
    assert_eq!(adopted(&mut cluster, B), [&[A, B, C][..], &[A, B, C, D]]);
}

#[test]
fn a_repeat_of_an_uncommitted_roster_is_not_adopted_again() {
    let mut cluster = Cluster::new(5);
    cluster.partition(&[A, B]);
    cluster.sent.clear();
    cluster.propose_roster(A, |roster| roster.without(E));
    cluster.run(10);
    for packet in cluster.sent.clone() {
        cluster.repeat(&packet);
    }
    cluster.run(10);
    assert_eq!(adopted(&mut cluster, B).len(), 2);
}

#[test]
fn a_roster_is_found_again_in_the_log_or_in_a_snapshot() {
    let mut cluster = with_learner();
    let roster = cluster[A].roster().clone();
    cluster.restart(B, Standing::Confirmed);
    cluster.trim(C);
    cluster.restart(C, Standing::Confirmed);
    cluster.start(D, Disk::empty(), Standing::Stale);
    assert!(cluster.install(A, D));
    assert_eq!([B, C, D].map(|id| cluster[id].roster()), [&roster; 3]);
}

#[test]
fn a_newcomer_is_ready_when_it_is_in_touch_confirmed_and_nearly_level() {
    let mut cluster = with_learner();
    cluster.drop_if(|packet| packet.to == D && packet.raft().is_some());
    for _ in 0..64 {
        cluster.commit(A, "x");
    }
    assert!(cluster[A].is_ready(D));
    cluster.commit(A, "x");
    assert!(!cluster[A].is_ready(D));

    cluster.drop_if(|packet| packet.goes(C, A));
    cluster.admits = false;
    cluster.restart(D, Standing::Stale);
    cluster.run(300);
    assert_eq!([B, C, D].map(|id| cluster[A].is_ready(id)), [true, false, false]);
}

#[test]
fn an_old_disk_calls_on_a_member_that_it_has_never_heard_of() {
    let mut cluster = Cluster::new(3);
    let backup = cluster.backup(B);
    cluster.propose_roster(A, |roster| roster.with(member(D, false)));
    cluster.run(50);

    // D's own list does not name B, so D will never speak to B first.
    let founders = Roster { members: vec![member(A, true)], ..Roster::default() };
    cluster.start_with_founders(D, Disk::empty(), Standing::Stale, founders);
    cluster.drop_if(|packet| packet.raft().is_some());
    cluster.start(B, backup, Standing::Unvouched);
    cluster.node(D).is_paused = true;
    cluster.run(200);
    assert_eq!(cluster[B].absent(), [member(D, false)]);
    let introductions = cluster.node(B).actions.iter().filter(|action| matches!(action, Action::Introduce(_)));
    assert_eq!(introductions.count(), 1);

    cluster.node(D).is_paused = false;
    cluster.run_until(|cluster| cluster[B].counts());
}

#[test]
fn a_power_cut_as_soon_as_a_removal_is_applied_does_not_bring_the_replica_back_on_the_roll() {
    let mut cluster = with_learner();
    cluster.partition(&[D]);
    cluster.propose_roster(A, |roster| roster.without(D));
    let removal = cluster[A].last().index;
    while [A, B, C].into_iter().all(|id| cluster.node(id).applied < removal) {
        cluster.run(1);
    }
    for id in [A, B, C] {
        cluster.restart(id, Standing::Unvouched);
    }
    cluster.run_until(|cluster| [A, B, C].into_iter().all(|id| cluster[id].counts()));
}

/// A has the best log, but has forgotten that the removal is committed. B knows.
#[test]
fn an_old_disk_does_not_wait_for_a_replica_whose_removal_anybody_knows_to_be_committed() {
    let mut cluster = with_learner();
    let backup = cluster.backup(C);
    cluster.propose_roster(A, |roster| roster.without(D));
    cluster.run(50);
    cluster.partition(&[A]);
    cluster[A].propose("uncommitted".into());
    cluster.run(10);
    let mut disk = cluster.backup(A);
    disk.hard.commit = backup.hard.commit;

    cluster.partition(&[D]);
    cluster.drop_if(|packet| packet.raft().is_some());
    cluster.start(A, disk, Standing::Confirmed);
    cluster.start(C, backup, Standing::Unvouched);
    cluster.run_until(|cluster| cluster[C].counts());
}

#[test]
fn a_replica_outside_the_roster_is_forgotten_after_five_seconds_of_silence() {
    let mut cluster = Cluster::new(3);
    cluster.start(D, Disk::empty(), Standing::Stale);
    cluster.run(100);
    cluster.partition(&[C, D]);
    cluster.run(4900);
    assert!(cluster[A].peers().eq([B, C, D]));
    cluster.run(200);
    assert!(cluster[A].peers().eq([B, C]));
}

#[test]
fn the_roll_names_each_member_of_the_committed_roster_and_the_next_once() {
    let mut cluster = Cluster::new(3);
    cluster.propose_roster(A, |roster| roster.without(C));
    assert_eq!(cluster[A].roll(), [A, B, C].map(|id| member(id, true)));
}

#[test]
fn a_roster_keeps_its_members_in_the_order_of_their_names() {
    let roster = Roster::default().with(member(B, true)).with(member(A, false));
    assert!(roster.ids().eq([A, B]));
}

#[test]
fn the_roll_drops_a_member_as_soon_as_its_removal_is_committed() {
    let mut cluster = with_learner();
    cluster.propose_roster(A, |roster| roster.without(D));
    cluster.run_until(|cluster| cluster[A].commit() == cluster[A].last().index);
    assert!(cluster[A].roll().iter().map(|member| member.id).eq([A, B, C]));
}

#[test]
fn a_roster_is_stored_by_every_voter_only_once_the_last_has_it() {
    let mut cluster = Cluster::new(3);
    cluster.node(C).is_disk_stalled = true;
    cluster.propose_roster(A, |roster| roster.with(member(D, false)));
    cluster.run(50);
    assert!(!cluster[A].has_every_voter_stored_roster());
    cluster.node(C).is_disk_stalled = false;
    cluster.run_until(|cluster| cluster[A].has_every_voter_stored_roster());
}

#[test]
fn a_change_relies_on_no_follower_that_is_lost_or_deaf() {
    let relies_on_b = |cluster: &Cluster| {
        let without_c = cluster[A].roster().without(C);
        [cluster[A].is_ready(B), cluster[A].is_keeping_up(B), cluster[A].has_level_majority(&without_c)]
    };
    let mut cluster = Cluster::new(3);
    assert_eq!(relies_on_b(&cluster), [true; 3]);
    cluster[A].lose(B);
    assert_eq!(relies_on_b(&cluster), [false; 3]);
    cluster.drop_if(|packet| packet.goes(A, B));
    cluster.run(300);
    assert_eq!(relies_on_b(&cluster), [false; 3]);
}

#[test]
fn a_follower_that_stores_nothing_is_not_level_and_after_half_a_second_is_not_keeping_up() {
    let mut cluster = Cluster::new(3);
    cluster.run(1000);
    cluster.node(B).is_disk_stalled = true;
    cluster[A].propose("x".into());
    assert!(cluster[A].is_keeping_up(A));
    cluster.run(400);
    assert!(cluster[A].is_keeping_up(B) && !cluster[A].has_level_majority(&cluster[A].roster().without(C)));
    cluster.run(200);
    assert!(!cluster[A].is_keeping_up(B));
}

#[test]
fn only_the_newcomers_own_message_shows_that_it_is_still_there() {
    let mut cluster = with_learner();
    let (roster, moment) = (cluster[A].roster().with(member(D, true)), cluster[A].now() + ms(1));
    cluster.partition(&[D]);
    cluster.run(50);
    assert!(!cluster[A].has_heard_newcomer_since(&roster, moment));
    cluster.partition(&[]);
    cluster.run_until(|cluster| cluster[A].has_heard_newcomer_since(&roster, moment));
}

#[test]
fn a_lone_voter_does_not_take_a_removed_voter_for_a_sign_of_a_fork() {
    let mut cluster = Cluster::new(2);
    cluster.propose_roster(A, |roster| roster.without(B));
    cluster.run(100);
    assert!(cluster[B].pulse(A).votes && !cluster[A].has_forked());
}

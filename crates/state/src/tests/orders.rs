//! Operators' orders to change the group, and to revoke credentials.

use gavel_types::Member;

use super::{restores::plan, *};

fn voter(id: u64) -> Member {
    Member { id: ReplicaId(id), name: format!("r{id}").into(), address: format!("r{id}:1").into(), votes: true }
}

fn learner(id: u64) -> Member {
    Member { votes: false, ..voter(id) }
}

fn with_voters(count: u64) -> Log {
    let mut log = Log::new();
    log.change_roster(&Roster { members: (1..=count).map(voter).collect(), ..Roster::default() });
    log
}

fn put_in_roster(log: &mut Log, member: Member) {
    log.change_roster(&log.state.roster().unwrap().with(member));
}

fn take_from_roster(log: &mut Log, id: u64) {
    log.change_roster(&log.state.roster().unwrap().without(ReplicaId(id)));
}

fn add(log: &mut Log, newcomer: Member, replaces: Option<u64>) -> Verdict {
    log.run(Command::Order(Order::Add { newcomer, replaces: replaces.map(ReplicaId) }))
}

fn remove(log: &mut Log, id: u64) -> Verdict {
    log.run(Command::Order(Order::Remove(ReplicaId(id))))
}

fn wishes(log: &Log) -> Vec<(u64, Wish)> {
    log.state.wishes().iter().map(|(id, wish)| (id.0, wish.clone())).collect()
}

fn members(log: &Log) -> Vec<u64> {
    log.state.members().map(|member| member.id.0).collect()
}

#[test]
fn a_replaced_replica_leaves_only_once_its_replacement_votes() {
    let mut log = with_voters(3);
    assert_eq!(add(&mut log, voter(4), Some(3)), Verdict::Done);
    let joining = [(4, Wish::Join { newcomer: learner(4), replaces: Some(ReplicaId(3)) })];
    assert_eq!(wishes(&log), joining);
    assert_eq!(members(&log), [1, 2, 3, 4]);

    put_in_roster(&mut log, learner(4));
    assert_eq!(wishes(&log), joining);
    assert_eq!(members(&log), [1, 2, 3, 4]);

    put_in_roster(&mut log, voter(4));
    assert_eq!(wishes(&log), [(3, Wish::Leave { since: log.state.time() })]);
    take_from_roster(&mut log, 3);
    assert_eq!(wishes(&log), []);
    assert_eq!(members(&log), [1, 2, 4]);
}

#[test]
fn a_replacement_can_be_ordered_again_at_every_stage() {
    let mut log = with_voters(3);
    let stages: [fn(&mut Log); 4] = [
        |log| _ = add(log, voter(4), Some(3)),
        |log| put_in_roster(log, learner(4)),
        |log| put_in_roster(log, voter(4)),
        |log| take_from_roster(log, 3),
    ];
    for stage in stages {
        stage(&mut log);
        let before = wishes(&log);
        log.wait(seconds(1));
        assert_eq!(add(&mut log, voter(4), Some(3)), Verdict::Done);
        assert_eq!(wishes(&log), before);
    }
}

#[test]
fn a_voter_replaces_nobody_but_the_one_that_it_was_added_for() {
    let mut log = with_voters(3);
    log.raise_to(gavel_types::ClusterVersion::SIXTH);
    add(&mut log, voter(4), Some(3));
    put_in_roster(&mut log, voter(4));
    assert_eq!(add(&mut log, voter(4), Some(3)), Verdict::Done);
    assert_eq!(refused(add(&mut log, voter(4), Some(2))), Code::Invalid);
    take_from_roster(&mut log, 3);
    assert_eq!(add(&mut log, voter(4), Some(3)), Verdict::Done);
    assert_eq!(wishes(&log), []);
}

#[test]
fn a_removal_counts_those_that_were_logged_before_it() {
    let mut log = with_voters(5);
    log.raise_to(gavel_types::ClusterVersion::SIXTH);
    let mut remove =
        |id| log.run(Command::Order(Order::RemoveIfSpare { id: ReplicaId(id), absent: vec![ReplicaId(5)] }));
    assert_eq!([remove(1), remove(2)], [Verdict::Done, Verdict::Done]);
    assert_eq!(refused(remove(3)), Code::Invalid);
    assert_eq!([remove(2), remove(5), remove(3)], [Verdict::Done, Verdict::Done, Verdict::Done]);
}

#[test]
fn a_name_is_never_used_again() {
    let mut log = with_voters(3);
    remove(&mut log, 3);
    assert_eq!(refused(add(&mut log, voter(3), None)), Code::Invalid);
    take_from_roster(&mut log, 3);
    assert_eq!(refused(add(&mut log, voter(3), None)), Code::Invalid);
}

#[test]
fn a_replica_keeps_its_address_and_shares_it_only_with_its_replacement() {
    let mut log = with_voters(3);
    let moved = Member { address: "elsewhere:1".into(), ..voter(3) };
    assert_eq!(refused(add(&mut log, moved, None)), Code::Invalid);

    let at_same_address = Member { address: voter(3).address, ..voter(4) };
    for replaces in [None, Some(2)] {
        assert_eq!(refused(add(&mut log, at_same_address.clone(), replaces)), Code::Invalid);
    }
    assert_eq!(add(&mut log, at_same_address, Some(3)), Verdict::Done);
}

#[test]
fn newcomers_count_towards_the_limit_of_nine() {
    let mut log = with_voters(7);
    for id in [8, 9, 9] {
        assert_eq!(add(&mut log, voter(id), None), Verdict::Done);
    }
    assert_eq!(refused(add(&mut log, voter(10), None)), Code::Invalid);
}

#[test]
fn only_another_voter_can_be_replaced() {
    let mut log = with_voters(3);
    put_in_roster(&mut log, learner(4));
    for (newcomer, old) in [(3, 3), (5, 4), (5, 99)] {
        assert_eq!(refused(add(&mut log, voter(newcomer), Some(old))), Code::Invalid);
    }
    assert_eq!(wishes(&log), []);
}

#[test]
fn the_last_voter_that_is_staying_cannot_be_removed() {
    let mut log = with_voters(2);
    put_in_roster(&mut log, learner(3));
    assert_eq!(remove(&mut log, 1), Verdict::Done);
    assert_eq!(refused(remove(&mut log, 2)), Code::Invalid);
    assert_eq!(wishes(&log), [(1, Wish::Leave { since: log.state.time() })]);
}

#[test]
fn removing_a_newcomer_withdraws_it_and_removing_a_stranger_is_refused() {
    let mut log = with_voters(3);
    assert_eq!(refused(remove(&mut log, 4)), Code::Invalid);
    add(&mut log, voter(4), Some(3));
    assert_eq!(remove(&mut log, 4), Verdict::Done);
    assert_eq!(wishes(&log), []);
}

#[test]
fn only_a_voter_that_is_staying_is_named_to_lead() {
    let mut log = with_voters(3);
    put_in_roster(&mut log, learner(4));
    remove(&mut log, 3);
    for id in [3, 4, 99] {
        assert_eq!(refused(log.run(Command::Order(Order::Lead(ReplicaId(id))))), Code::Invalid);
        assert_eq!(log.successor, None);
    }
    assert_eq!(log.run(Command::Order(Order::Lead(ReplicaId(2)))), Verdict::Done);
    assert_eq!(log.successor, Some(ReplicaId(2)));
}

#[test]
fn a_revocation_outlasts_a_restore_and_an_admission_does_not() {
    let mut log = with_voters(1);
    log.run(Command::Order(Order::Revoke("stolen".into())));
    let generation = gavel_types::Generation { number: 1, boot: BootId(7) };
    log.direct(Directive::Admit(ReplicaId(1), generation));
    assert_eq!(log.state.admitted(ReplicaId(1)), Some(generation));
    log.restore(plan(&log));
    assert_eq!(Vec::from_iter(log.state.revoked()), ["stolen"]);
    assert_eq!(log.state.admitted(ReplicaId(1)), None);
}

#[test]
fn a_restored_cluster_regrows_until_its_planned_replicas_vote() {
    let mut log = with_voters(3);
    assert!(!log.state.is_regrowing());
    log.restore(RestorePlan { first: voter(4), others: vec![voter(5), voter(6)], ..plan(&log) });
    assert_eq!(members(&log), [4, 5, 6]);
    for member in [voter(5), learner(6)] {
        put_in_roster(&mut log, member);
        assert!(log.state.is_regrowing());
    }
    put_in_roster(&mut log, voter(6));
    add(&mut log, voter(7), None);
    assert!(!log.state.is_regrowing());
}

/// Adds a voter by every step, if the order is taken.
fn try_to_grow(log: &mut Log, id: u64, replaces: Option<u64>) -> bool {
    let is_taken = add(log, voter(id), replaces) == Verdict::Done;
    if is_taken {
        put_in_roster(log, learner(id));
        put_in_roster(log, voter(id));
        replaces.into_iter().for_each(|old| take_from_roster(log, old));
    }
    is_taken
}

fn grow_fully(log: &mut Log) -> usize {
    (100..120).for_each(|id| _ = try_to_grow(log, id, None));
    log.state.roster().unwrap().voters().count()
}

#[test]
fn a_group_grows_to_one_less_than_twice_its_size_and_can_then_still_replace() {
    for (size, most) in [(1, 1), (2, 3), (3, 5), (4, 7)] {
        let mut log = with_voters(size);
        assert_eq!(grow_fully(&mut log), most);
        assert!(try_to_grow(&mut log, 50, Some(1)));
    }
    assert_eq!(grow_fully(&mut with_voters(5)), 9);
}

#[test]
fn the_bound_follows_the_smallest_that_the_group_has_been() {
    let mut log = with_voters(5);
    [5, 4].into_iter().for_each(|id| take_from_roster(&mut log, id));
    assert_eq!(grow_fully(&mut log), 5);
}

#[test]
fn newcomers_count_towards_the_bound_and_the_refusal_names_the_way_round() {
    let mut log = with_voters(3);
    for id in [4, 5, 5] {
        assert_eq!(add(&mut log, voter(id), None), Verdict::Done);
    }
    let Verdict::Refused(refusal) = add(&mut log, voter(6), None) else { panic!("a sixth must be refused") };
    assert!(refusal.detail.contains("at most 5") && refusal.detail.contains("gavel cluster restore"), "{refusal:?}");
}

#[test]
fn a_replacement_is_no_way_to_grow() {
    let mut log = with_voters(1);
    assert_eq!(add(&mut log, voter(2), Some(1)), Verdict::Done);
    for (newcomer, replaces) in [(3, Some(1)), (2, None)] {
        assert_eq!(refused(add(&mut log, voter(newcomer), replaces)), Code::Invalid);
    }
    put_in_roster(&mut log, learner(2));
    put_in_roster(&mut log, voter(2));
    assert_eq!(refused(add(&mut log, voter(3), Some(1))), Code::Invalid, "it is leaving");
    take_from_roster(&mut log, 1);
    assert_eq!(refused(add(&mut log, voter(3), Some(1))), Code::Invalid, "it has gone");
}

#[test]
fn a_removal_calls_off_the_additions_that_it_puts_beyond_the_bound() {
    let mut log = with_voters(3);
    for id in [4, 5] {
        add(&mut log, voter(id), None);
    }
    put_in_roster(&mut log, learner(5));
    take_from_roster(&mut log, 3);
    assert!(matches!(wishes(&log)[..], [(4, Wish::Join { .. }), (5, Wish::Leave { .. })]), "{:?}", wishes(&log));
}

#[test]
fn a_restore_starts_the_bound_afresh_from_its_planned_size() {
    let mut log = with_voters(1);
    log.restore(RestorePlan { first: voter(4), others: vec![voter(5), voter(6)], ..plan(&log) });
    [5, 6].into_iter().for_each(|id| put_in_roster(&mut log, voter(id)));
    assert_eq!(grow_fully(&mut log), 5);
}

#[test]
fn a_group_from_format_4_grows_only_if_its_smallest_size_can_be_worked_out() {
    // The founders, the voters at the upgrade, whether any replica was ever removed, and the most voters.
    for (founders, size, has_removed, most) in
        [(3, 3, false, 5), (3, 4, false, 5), (3, 5, false, 5), (1, 3, false, 3), (3, 3, true, 3), (5, 5, false, 9)]
    {
        let members = Vec::from_iter((1..=size).map(voter));
        let lineage = Lineage::of_founders(members[..founders].iter().map(|member| member.name.as_str()));
        let mut log = Log::new();
        log.state.head.roster =
            Some(Roster { lineage, members, removed: Vec::from_iter(has_removed.then_some(ReplicaId(77))) });
        log.state.head.bound_growth_of_format_4();
        assert_eq!(grow_fully(&mut log), most, "founded by {founders}, and upgraded at {size}");
    }
}

fn at_newest_version(voters: u64) -> Log {
    let mut log = with_voters(voters);
    log.raise_to(gavel_types::ClusterVersion::NEWEST);
    log
}

/// Leaves the old one leaving.
fn promote_in_place_of(log: &mut Log, newcomer: u64, old: u64) {
    assert_eq!(add(log, voter(newcomer), Some(old)), Verdict::Done);
    put_in_roster(log, learner(newcomer));
    put_in_roster(log, voter(newcomer));
}

fn acknowledge(log: &mut Log, id: u64) {
    log.direct(Directive::AcknowledgeRemoval(ReplicaId(id), log.state.roster().unwrap().names()));
}

#[test]
fn a_replacement_that_is_not_acknowledged_bounds_growth_until_the_operators_word() {
    for (size, most, most_after_word) in [(3, 3, 5), (5, 5, 9)] {
        let mut log = at_newest_version(size);
        promote_in_place_of(&mut log, 20, 1);
        take_from_roster(&mut log, 1);
        assert_eq!(grow_fully(&mut log), most);
        let Verdict::Refused(refusal) = add(&mut log, voter(21), None) else { panic!("growth must be refused") };
        assert!(refusal.detail.contains("--removed-disks-erased"), "{refusal:?}");
        assert!(try_to_grow(&mut log, 22, Some(2)), "a replacement needs no word");

        log.run(Command::Order(Order::VouchErased));
        assert_eq!(grow_fully(&mut log), most_after_word);
    }
}

#[test]
fn an_acknowledgement_counts_only_for_its_own_replica_and_the_newcomers_that_it_knew() {
    let grows_after = |steps: &dyn Fn(&mut Log)| {
        let mut log = at_newest_version(3);
        promote_in_place_of(&mut log, 20, 1);
        steps(&mut log);
        take_from_roster(&mut log, 1);
        grow_fully(&mut log) > 3
    };
    let replace_another = |log: &mut Log| {
        promote_in_place_of(log, 21, 2);
        acknowledge(log, 2);
        take_from_roster(log, 2);
    };
    assert!(grows_after(&|log| acknowledge(log, 1)));
    assert!(!grows_after(&replace_another));
    assert!(!grows_after(&|log| {
        acknowledge(log, 1);
        replace_another(log);
    }));
    assert!(!grows_after(&|log| log.direct(Directive::AcknowledgeRemoval(ReplicaId(1), 3))));
}

#[test]
fn dead_replicas_that_are_removed_before_others_are_added_need_no_word() {
    let mut log = at_newest_version(5);
    [5, 4].into_iter().for_each(|id| take_from_roster(&mut log, id));
    assert_eq!(grow_fully(&mut log), 5);
}

#[test]
fn a_removal_from_before_cluster_version_7_counts_as_unacknowledged_until_a_restore() {
    for is_removed_first in [true, false] {
        let mut log = with_voters(3);
        promote_in_place_of(&mut log, 20, 1);
        if is_removed_first {
            take_from_roster(&mut log, 1);
        }
        log.raise_to(gavel_types::ClusterVersion::NEWEST);
        if !is_removed_first {
            take_from_roster(&mut log, 1);
        }
        assert_eq!(grow_fully(&mut log), 3);

        log.restore(RestorePlan { first: voter(4), others: vec![voter(5), voter(6)], ..plan(&log) });
        [5, 6].into_iter().for_each(|id| put_in_roster(&mut log, voter(id)));
        assert_eq!(grow_fully(&mut log), 5);
    }
}

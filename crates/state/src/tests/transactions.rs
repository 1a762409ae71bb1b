use super::*;

fn begun() -> (Log, Grant, Grant) {
    let mut log = Log::new();
    let (a, b) = (log.shard("a"), log.shard("b"));
    let order = TransactionSpec { jobs: vec![keyed("ship", job_in("q"))], ..across(&["a", "b"]) };
    assert_eq!(log.begin("order", order), Verdict::Accepted);
    (log, a, b)
}

#[test]
fn it_commits_on_the_last_yes_and_retires_on_the_last_acknowledgement() {
    let (mut log, a, b) = begun();
    log.vote(a, 1, true);
    assert_eq!((log.transaction("order").decision, log.job("ship")), (None, None));
    assert_eq!((log.owed(a), log.owed(b)), (vec![], vec![(1, 1, prepare())]));

    log.vote(b, 1, true);
    assert_eq!(log.transaction("order").decision, Some(Decision::Commit));
    assert_eq!(log.job("ship"), Some(JobState::Held(smallvec!["a".into(), "b".into()])));

    log.acknowledge(a, 1);
    assert_eq!((log.owed(a), log.owed(b)), (vec![], vec![(2, 1, Step::Commit)]));
    assert_eq!([a, b].map(|shard| log.state.floor(shard_id(shard)).0), [3, 1]);
    assert!(!log.transaction("order").applied);

    log.acknowledge(b, 1);
    assert!(log.transaction("order").applied);
    assert_eq!(log.job("ship"), Some(JobState::Waiting));
    assert_eq!((log.state.open_transactions(), log.state.transaction_bytes()), (0, 0));
}

#[test]
fn one_no_aborts_it_and_a_late_yes_changes_nothing() {
    let (mut log, a, b) = begun();
    log.vote(a, 1, false);
    let aborted = log.transaction("order");
    assert_eq!(aborted.decision, Some(Decision::Abort(AbortCause::Refused)));
    let numbers: Vec<_> = log.owed(b).into_iter().map(|(number, ..)| number).collect();
    assert_eq!(numbers, [1, 2], "the silent shard's deliveries have no gap");

    log.vote(b, 1, true);
    assert_eq!((log.transaction("order"), log.job("ship")), (aborted, None));
    assert_eq!(log.owed(b).pop(), Some((2, 1, Step::Abort)));
}

#[test]
fn a_shard_cannot_change_its_vote_or_acknowledge_early() {
    let (mut log, a, b) = begun();
    log.vote(a, 1, true);
    log.vote(a, 1, false);
    log.acknowledge(a, 1);
    log.vote(b, 1, true);
    assert_eq!(log.owed(a), [(2, 1, Step::Commit)]);
}

#[test]
fn silence_aborts_it_at_the_deadline_and_no_sooner() {
    let (mut log, a, _) = begun();
    log.vote(a, 1, true);
    assert_eq!(log.state.next_timer(), Some(log.state.time() + VOTE_TIMEOUT));
    log.wait(VOTE_TIMEOUT - Duration::from_micros(1));
    assert_eq!(log.transaction("order").decision, None);
    log.wait(Duration::from_micros(1));
    assert_eq!(log.transaction("order").decision, Some(Decision::Abort(AbortCause::TimedOut)));
}

#[test]
fn a_failover_aborts_nothing_and_the_decision_bears_the_new_epoch() {
    let (mut log, a, b) = begun();
    log.vote(a, 1, true);
    log.stall(10 * VOTE_TIMEOUT);
    log.elect();
    log.wait(VOTE_TIMEOUT - seconds(1));
    log.vote(b, 1, true);
    let order = log.transaction("order");
    assert_eq!((order.decision, order.epoch), (Some(Decision::Commit), Epoch(2)));
}

#[test]
fn a_decision_waits_for_its_shard_however_long_that_takes() {
    let (mut log, a, b) = begun();
    log.vote(a, 1, true);
    log.vote(b, 1, true);
    log.wait(100 * RETENTION);
    log.elect();
    assert_eq!(log.owed(b), [(2, 1, Step::Commit)]);
}

#[test]
fn a_shard_that_has_never_joined_is_refused_without_using_the_key() {
    let mut log = Log::new();
    let a = log.shard("a");
    assert_eq!(refused(log.begin("order", across(&["a", "b"]))), Code::ShardUnavailable);
    log.shard("b");
    assert_eq!(log.begin("order", across(&["a", "b"])), Verdict::Accepted);
    assert_eq!(log.owed(a), [(1, 1, prepare())]);
}

#[test]
fn silence_still_aborts_it_after_a_failover() {
    let (mut log, ..) = begun();
    log.stall(10 * VOTE_TIMEOUT);
    log.elect();
    assert_eq!(log.state.next_timer(), Some(log.state.time() + VOTE_TIMEOUT));
    log.wait(VOTE_TIMEOUT);
    assert_eq!(log.transaction("order").decision, Some(Decision::Abort(AbortCause::TimedOut)));
}

#[test]
fn its_client_is_told_of_the_decision_before_any_shard_has_applied_it() {
    let (mut log, a, _) = begun();
    log.vote(a, 1, false);
    assert!(log.effects.contains(&Effect::Underway(KeyId::new(Kind::Transaction, "order"))));
}

#[test]
fn a_vote_decides_it_before_the_next_command_of_the_entry() {
    let (mut log, a, _) = begun();
    let votes = smallvec![(Sequence(1), Vote::new(false, Default::default()))];
    let report = ShardReport { position: Sequence(1), votes, applied: Few::new(), ..Default::default() };
    let reuse = Command::Enqueue(keyed("ship", job_in("q")), log.check(&[]));
    let verdicts = log.entry(Vec::new(), &[Command::ShardReport(shard_id(a), a.session, report), reuse]);
    assert_eq!(verdicts[1], Verdict::Accepted);
}

#[test]
fn a_shard_that_is_known_to_be_gone_makes_no_other_shard_prepare_until_it_is_back() {
    for comes_back_with_a_claim in [false, true] {
        let mut log = Log::new();
        let [healthy, gone] = ["healthy", "gone"].map(|name| log.shard(name));
        log.begin("first", across(&["healthy", "gone"]));
        log.vote(healthy, 1, true);
        log.wait(VOTE_TIMEOUT);
        log.wait(seconds(5));
        assert_eq!(refused(log.begin("second", across(&["healthy", "gone"]))), Code::ShardUnavailable);
        assert_eq!(log.begin("first", across(&["healthy", "gone"])), Verdict::Duplicate);
        for name in ["healthy", "gone"] {
            assert_eq!(log.begin(name, across(&[name, name])), Verdict::Accepted, "it holds up no other shard");
        }

        if comes_back_with_a_claim {
            granted(log.run(open_shard(claim("gone", 1, 2, Intent::Resume(gone.session)), 0)));
        } else {
            log.acknowledge(gone, 1);
        }
        assert_eq!(log.begin("second", across(&["healthy", "gone"])), Verdict::Accepted);
    }
}

#[test]
fn no_election_brings_back_a_shard_that_is_known_to_be_gone() {
    let mut log = Log::new();
    let _ = ["a", "b"].map(|name| log.shard(name));
    log.begin("first", across(&["a", "b"]));
    log.wait(VOTE_TIMEOUT);
    log.wait(seconds(5));
    for outage in [0, 60] {
        log.stall(seconds(outage));
        log.elect();
        assert_eq!(refused(log.begin("second", across(&["a", "b"]))), Code::ShardUnavailable);
    }
}

#[test]
fn neither_a_short_vote_timeout_nor_an_outage_makes_a_shard_pass_for_gone() {
    let mut log = Log::new();
    let _ = ["a", "b"].map(|name| log.shard(name));
    log.wait(seconds(3600));
    log.begin("hasty", TransactionSpec { vote_timeout: Duration::from_millis(1), ..across(&["a", "b"]) });
    log.wait(Duration::from_millis(1));
    log.wait(seconds(4));
    assert_eq!(log.begin("soon after", across(&["a", "b"])), Verdict::Accepted);
    log.stall(seconds(60));
    log.elect();
    log.wait(seconds(4));
    assert_eq!(log.begin("after an outage", across(&["a", "b"])), Verdict::Accepted);
}

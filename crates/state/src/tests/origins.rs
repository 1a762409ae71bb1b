//! Two lost histories that have used one key, and the jobs that lost transactions would complete.

use super::{
    restores::{plan, report, settle},
    *,
};

fn prepare_at(log: &Log, shard: Grant) -> Delivery {
    unanswered(&log.state, shard_id(shard)).pop().unwrap()
}

/// Brings back a shard that holds these parts, with votes of yes.
fn return_with(log: &mut Log, name: &str, prepares: &[&Delivery]) -> Grant {
    let highest = prepares.iter().map(|prepare| prepare.number).max().unwrap();
    let grant = granted(log.run(open_shard(claim(name, 2, 1, Intent::StartIfFree), highest.0)));
    let held = prepares.iter().map(|&prepare| {
        let Delivery { part, transaction, context, .. } = prepare.clone();
        Held { part, key: transaction, voted_yes: true, context }
    });
    let inventory = Inventory { highest, held: held.collect(), total: prepares.len(), token: None };
    log.run(Command::Inventory(shard_id(grant), grant.session, inventory));
    grant
}

fn steps(log: &Log, shard: Grant) -> Vec<Step> {
    log.owed(shard).into_iter().map(|(.., step)| step).collect()
}

fn doubts(log: &Log) -> Vec<Doubt> {
    log.state.doubts().collect()
}

/// History 1 has `order` on a and b. History 2, in which those are silent, has just saved it on c and d.
fn two_histories() -> (Log, harness::Backup, Delivery, Delivery) {
    let mut log = Log::raised();
    let [a, _, c, _] = ["a", "b", "c", "d"].map(|name| log.shard(name));
    let (first, second) = (log.backup(), log.backup());
    log.begin("order", across(&["a", "b"]));
    let to_a = prepare_at(&log, a);
    log.restore_from(first, plan(&log));
    report(&mut log, "c", 0, &[]);
    report(&mut log, "d", 0, &[]);
    log.reopen();
    log.begin("order", across(&["c", "d"]));
    let to_c = prepare_at(&log, c);
    (log, second, to_a, to_c)
}

#[test]
fn a_verdict_does_not_reach_another_historys_transaction_even_if_it_is_given_again() {
    let (mut log, backup, to_a, to_c) = two_histories();
    log.restore_from(backup, plan(&log));
    let a = return_with(&mut log, "a", &[&to_a]);
    assert_eq!(doubts(&log)[0].origin, None);
    assert_eq!([settle(&mut log, "order", true), settle(&mut log, "order", true)], [Verdict::Done, Verdict::Done]);
    assert_eq!(refused(settle(&mut log, "order", false)), Code::Invalid);

    let c = return_with(&mut log, "c", &[&to_c]);
    assert_eq!(refused(settle(&mut log, "order", true)), Code::Invalid);
    assert_eq!((steps(&log, a), steps(&log, c)), (vec![Step::Commit], vec![]));
    report(&mut log, "b", 0, &[]);
    report(&mut log, "d", 0, &[]);
    let name = doubts(&log)[0].qualified_key();
    assert_eq!(settle(&mut log, &name, false), Verdict::Done);
    assert_eq!((steps(&log, a), steps(&log, c)), (vec![Step::Commit], vec![Step::Abort]));
}

#[test]
fn an_abort_that_the_cluster_proves_does_not_reach_another_historys_transaction() {
    let (mut log, _, to_a, to_c) = two_histories();
    log.restore(plan(&log));
    let c = return_with(&mut log, "c", &[&to_c]);
    report(&mut log, "d", 0, &[]);
    let a = return_with(&mut log, "a", &[&to_a]);
    assert_eq!((steps(&log, a), steps(&log, c)), (vec![], vec![Step::Abort]));
    let name = doubts(&log)[0].qualified_key();
    assert_eq!((settle(&mut log, &name, true), steps(&log, a)), (Verdict::Done, vec![Step::Commit]));
}

#[test]
fn doubts_under_one_key_are_listed_and_settled_apart_even_if_one_has_no_origin() {
    for keeps_context in [true, false] {
        let (mut log, backup, to_a, mut to_c) = two_histories();
        to_c.context = to_c.context.filter(|_| keeps_context);
        log.restore_from(backup, plan(&log));
        let shards = [return_with(&mut log, "a", &[&to_a]), return_with(&mut log, "c", &[&to_c])];
        assert_eq!(refused(settle(&mut log, "order", true)), Code::Invalid);

        let [first, second] = doubts(&log).try_into().unwrap();
        assert_eq!(Vec::from_iter(log.state.doubts_after(first.qualified_key())), std::slice::from_ref(&second));
        assert_eq!(log.state.doubts_after("order".into()).count(), 0, "a caller that knows no origins must get on");
        assert_eq!(settle(&mut log, &first.qualified_key(), true), Verdict::Done);
        assert_eq!((shards.iter().flat_map(|&shard| steps(&log, shard)).count(), doubts(&log)), (1, vec![second]));
    }
}

#[test]
fn a_transaction_from_before_the_raise_has_no_origin_at_any_shard() {
    let mut log = Log::at_version(ClusterVersion::SEVENTH);
    let a = log.shard("a");
    log.begin("old", across(&["a"]));
    let before = prepare_at(&log, a).context;
    log.raise_to(ClusterVersion::EIGHTH);
    assert_eq!(prepare_at(&log, a).context, before);
    log.begin("new", across(&["a"]));
    assert_ne!(prepare_at(&log, a).context, before);
}

/// The backup has the job `pay`, and `next` in line behind it. The lost cluster then began a transaction on a and b that would complete it.
fn lose_a_completion(rerun_jobs: bool) -> (Log, Delivery) {
    let mut log = Log::raised();
    let [a, ..] = ["a", "b", "c"].map(|name| log.shard(name));
    log.enqueue("pay", JobSpec { concurrency: sharing("account", 1), ..job_in("q") });
    log.enqueue("next", JobSpec { concurrency: sharing("account", 1), ..job_in("other") });
    let backup = log.backup();
    log.worker("w", &["q"], 1);
    let token = log.dispatched()[0].token;
    log.begin("paid", TransactionSpec { completes: completing("pay", token), ..across(&["a", "b"]) });
    let to_a = prepare_at(&log, a);
    log.restore_from(backup, RestorePlan { rerun_jobs, ..plan(&log) });
    log.reopen();
    report(&mut log, "b", 2, &[]);
    report(&mut log, "c", 0, &[]);
    (log, to_a)
}

fn has_succeeded(log: &Log) -> bool {
    matches!(log.job("pay"), Some(JobState::Succeeded(_)))
}

#[test]
fn a_job_that_a_stray_would_complete_does_not_start_until_that_is_aborted() {
    for commit in [true, false] {
        let (mut log, to_a) = lose_a_completion(true);
        return_with(&mut log, "a", &[&to_a]);
        log.worker("w", &["q"], 1);
        log.wait(seconds(60));
        assert_eq!(log.job("pay"), Some(JobState::Waiting));
        assert_eq!(settle(&mut log, "paid", commit), Verdict::Done);
        assert_eq!(has_succeeded(&log), commit);
        log.wait(seconds(5));
        assert_eq!(log.started().len(), usize::from(!commit));
        log.worker("other", &["other"], 1);
        assert_eq!(log.job("next") == Some(JobState::Running), commit, "it waits for the key until `pay` has ended");
    }
}

#[test]
fn a_job_that_runs_again_before_its_shards_report_is_not_completed_twice() {
    for (commit, completes_again) in [(true, true), (true, false), (false, true)] {
        let (mut log, to_a) = lose_a_completion(true);
        let worker = log.worker("w", &["q"], 1);
        let again = TransactionSpec { completes: completing("pay", log.dispatched()[0].token), ..across(&["c"]) };
        assert_eq!(refused(log.begin("again", again.clone())), Code::ShardUnavailable);
        return_with(&mut log, "a", &[&to_a]);
        assert_eq!(refused(log.begin("again", again.clone())), Code::ShardUnavailable);

        settle(&mut log, "paid", commit);
        if completes_again {
            assert_eq!(log.begin("again", again), Verdict::Accepted);
            assert_eq!(log.transaction("again").decision, commit.then_some(Decision::Abort(AbortCause::StaleAttempt)));
        } else {
            log.end(worker, 1, failure());
            log.wait(seconds(60));
        }
        assert_eq!(has_succeeded(&log), commit);
    }
}

#[test]
fn nor_is_it_by_a_worker_that_returns_after_its_lease() {
    let (mut log, to_a) = lose_a_completion(true);
    let worker = log.worker("w", &["q"], 1);
    let again = TransactionSpec { completes: completing("pay", log.dispatched()[0].token), ..across(&["c"]) };
    log.direct(Directive::ExpireWorker(worker));
    assert_eq!(log.job("pay"), Some(JobState::Waiting));
    return_with(&mut log, "a", &[&to_a]);
    assert_eq!(refused(log.begin("again", again)), Code::ShardUnavailable);
}

#[test]
fn a_lost_job_is_retried_only_once_its_stray_is_aborted() {
    for commit in [true, false] {
        let (mut log, to_a) = lose_a_completion(false);
        return_with(&mut log, "a", &[&to_a]);
        let retry = |log: &mut Log| {
            let chain = Chain { first_key: "pay".into(), earlier_attempts: 0 };
            let retry = Some(Retry { key: "again".into(), chain, request: Default::default() });
            let resolution = Resolution { job: KeyId::new(Kind::Job, "pay"), listing: None, retry, by: None };
            log.run(Command::Retry(keyed("again", job_in("q")), Box::new(resolution), log.check(&[])))
        };
        assert_eq!(refused(retry(&mut log)), Code::Invalid);
        settle(&mut log, "paid", commit);
        assert_eq!(retry(&mut log) == Verdict::Accepted, !commit);
    }
}

//! Failed jobs are kept, and retried under the first job's key.

use super::*;

fn failed(key: &str) -> (Log, SessionId) {
    let mut log = Log::new();
    let worker = log.worker("w", &["q"], 2);
    log.enqueue(key, job_in("q"));
    log.end(worker, 1, Ending::Failed { error: "hopeless".into(), permanent: true });
    (log, worker)
}

/// The handler looked at its disk before any retry was saved.
fn retry(log: &Log, key: &str) -> Command {
    let chain = Chain { first_key: "ship".into(), earlier_attempts: 1 };
    let retry = Some(Retry { key: key.into(), chain, request: Default::default() });
    let job = keyed(key, JobSpec { retry_of: Some(Box::new("ship".into())), ..job_in("q") });
    Command::Retry(
        job,
        Box::new(Resolution { job: KeyId::new(Kind::Job, "ship"), listing: None, retry, by: None }),
        log.check(&[]),
    )
}

#[test]
fn a_failed_job_with_a_timed_key_never_expires() {
    let key = key_made_at(START);
    let (mut log, _) = failed(&key);
    log.wait(10 * RETENTION);
    assert!(log.state.horizon() > START);
    assert!(!log.state.has_forgotten(&log.disk[&KeyId::new(Kind::Job, &key)]));
}

#[test]
fn one_of_format_4_is_kept_if_it_had_not_expired_by_the_upgrade() {
    let (mut log, _) = failed(&key_made_at(START));
    log.state.head.failed_jobs_kept_from = START;
    log.wait(10 * RETENTION);
    let record = log.disk.values().next().unwrap();
    let is_forgotten =
        |expires| log.state.has_forgotten(&Record { expires: Some(UnixMillis(expires)), ..record.clone() });
    assert_eq!([START.0 - 1, START.0].map(is_forgotten), [true, false]);
}

#[test]
fn of_two_retries_of_one_job_only_the_first_is_enqueued() {
    let (mut log, _) = failed("ship");
    let verdicts = log.entry(Vec::new(), &["one", "one", "two"].map(|key| retry(&log, key)));
    assert_eq!(verdicts, [Verdict::Accepted, Verdict::Duplicate, Verdict::CheckAgain]);
    let dispatches = log.dispatched();
    let [Dispatch { first_job, attempt, .. }] = &dispatches[..] else { panic!("{dispatches:?}") };
    assert_eq!((first_job.as_ref().map(|key| key.as_str()), *attempt), (Some("ship"), 2));

    // The second look finds the first one's resolution.
    let Command::Retry(job, resolution, check) = retry(&log, "two") else { unreachable!() };
    assert!(log.disk.contains_key(&resolution.id()));
    assert_eq!(
        refused(log.run(Command::Retry(job, resolution, KeyCheck { taken_job: Some(0), ..check }))),
        Code::Conflict
    );
    assert_eq!(log.job("two"), None);
}

#[test]
fn a_completion_may_name_a_retry_by_either_key_and_by_no_other() {
    for (named, commits) in [("ship", true), ("again", true), ("other", false)] {
        let (mut log, _) = failed("ship");
        let shard = log.shard("a");
        log.enqueue("other", job_in("q"));
        log.run(retry(&log, "again"));
        let completes = completing(named, log.dispatched()[0].token);
        log.begin("finish", TransactionSpec { completes, ..across(&["a"]) });
        log.vote(shard, 1, true);
        assert_eq!(log.transaction("finish").decision == Some(Decision::Commit), commits, "{named}");
        assert_eq!(log.job("again") == Some(JobState::Succeeded("by transaction".into())), commits, "{named}");
        assert!(matches!(log.job("ship"), Some(JobState::Failed(_))));
    }
}

#[test]
fn a_retry_is_not_completed_with_the_token_of_the_first_job() {
    let (mut log, _) = failed("ship");
    log.run(retry(&log, "again"));
    let completes = completing("ship", Token(log.dispatched()[0].token.0 - 1));
    log.begin("finish", TransactionSpec { completes, ..across(&[]) });
    assert_eq!(log.transaction("finish").decision, Some(Decision::Abort(AbortCause::StaleAttempt)));
}

/// A handler resolves the key to that id while format 4's job in the other letter case is open.
#[test]
fn a_retry_is_completed_although_its_first_key_is_stored_in_another_case_too() {
    let key = "919108f7-52d1-4320-9bac-f847db4148a8";
    let (mut log, _) = failed(key);
    let Command::Retry(job, mut resolution, check) = retry(&log, "again") else { unreachable!() };
    resolution.retry.as_mut().unwrap().chain.first_key = key.into();
    log.run(Command::Retry(job, resolution, check));

    let mut completes = completing(key, log.dispatched()[0].token);
    completes.as_mut().unwrap().job = KeyId::as_written(Kind::Job, &key.to_uppercase());
    log.begin("finish", TransactionSpec { completes, ..across(&[]) });
    assert_eq!(log.transaction("finish").decision, Some(Decision::Commit));
}

#[test]
fn a_dismissal_that_a_retry_has_overtaken_is_checked_again() {
    for (version, verdict) in [(ClusterVersion::FIRST, Verdict::Accepted), (ClusterVersion::SIXTH, Verdict::CheckAgain)]
    {
        let (mut log, _) = failed("ship");
        log.state.head.versions.current = version;
        let dismissal = Resolution { job: KeyId::new(Kind::Job, "ship"), listing: None, retry: None, by: None };
        let commands = [retry(&log, "again"), Command::Resolve(Box::new(dismissal), log.check(&[]))];
        assert_eq!(log.entry(Vec::new(), &commands), [Verdict::Accepted, verdict]);
    }
}

#[test]
fn a_retry_with_a_timed_key_never_expires_from_version_6_on() {
    for (version, expires) in [(ClusterVersion::FIRST, true), (ClusterVersion::SIXTH, false)] {
        let ((mut log, _), key) = (failed("ship"), key_made_at(START));
        log.state.head.versions.current = version;
        log.run(retry(&log, &key));
        log.cancel(&key);
        assert_eq!(log.disk[&KeyId::new(Kind::Job, &key)].expires.is_some(), expires);
    }
}

#[test]
fn a_bulk_retry_that_a_dismissal_overtakes_must_look_again() {
    for (version, verdict) in VERSIONS.into_iter().zip([Verdict::Accepted, Verdict::CheckAgain]) {
        let (mut log, _) = failed("ship");
        log.raise_to(version);
        let dismissal = Resolution { job: KeyId::new(Kind::Job, "ship"), listing: None, retry: None, by: None };
        let dismiss = Command::Resolve(Box::new(dismissal), log.check(&[]));
        let in_bulk = Command::InBulk(BulkId(1), Box::new(retry(&log, "again")));
        assert_eq!(log.entry(Vec::new(), &[dismiss, in_bulk]), [Verdict::Accepted, verdict]);
    }
}

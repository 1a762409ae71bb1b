//! Jobs that were open in format 4 follow today's rules.

use super::*;

fn check() -> KeyCheck {
    KeyCheck { origin: Default::default(), through: Index(0), taken_job: None }
}

/// Format 4 gave a key the id of its exact text.
fn as_written(key: &str, spec: JobSpec) -> Keyed<JobSpec> {
    Keyed { id: KeyId::as_written(Kind::Job, key), ..keyed(key, spec) }
}

#[test]
fn one_whose_key_is_not_in_its_standard_case_is_completed_by_a_transaction() {
    for key in ["6F9619FF-8B86-4D11-B42D-00C04FC964FF", "01q3dcbd00tsv4rrffq69g5fav"] {
        let job = as_written(key, job_in("q"));
        let mut log = Log::upgraded_after(&[Command::Enqueue(job.clone(), check())]);
        log.worker("w", &["q"], 1);
        let completes = completing(key, log.dispatched()[0].token);
        log.begin("finish", TransactionSpec { completes, ..across(&[]) });
        assert_eq!(log.transaction("finish").decision, Some(Decision::Commit), "{key}");
        assert!(matches!(&log.disk[&job.id].status, Status::Job(JobStatus { state: JobState::Succeeded(_), .. })));
    }
}

#[test]
fn those_of_a_commit_that_is_not_applied_wait_for_it() {
    let later = JobSpec { delay: seconds(60), ..job_in("q") };
    let jobs = [("now", job_in("q")), ("later", later), ("begun", job_in("other"))];
    let spec = TransactionSpec { jobs: jobs.map(|(key, spec)| as_written(key, spec)).into(), ..across(&["a"]) };
    let votes = smallvec![(Sequence(1), Vote::new(true, Default::default()))];
    let vote = ShardReport { position: Sequence(1), votes, ..Default::default() };
    let mut log = Log::upgraded_after(&[
        open_shard(claim("a", 1, 1, Intent::StartIfFree), 0),
        open_worker(claim("early", 1, 1, Intent::StartIfFree), &["other"], 1),
        Command::Begin(Keyed::new(Kind::Transaction, "order".into(), spec), check()),
        Command::ShardReport(ShardId(0), SessionId(1), vote),
    ]);
    assert_eq!(log.transaction("order").decision, Some(Decision::Commit));
    log.worker("w", &["q"], 2);
    assert_eq!(log.job("now"), Some(JobState::Held(smallvec!["a".into()])));
    assert_eq!(log.job("begun"), Some(JobState::Running));

    let applied = ShardReport { position: Sequence(2), applied: smallvec![Sequence(1)], ..Default::default() };
    log.run(Command::ShardReport(ShardId(0), SessionId(1), applied));
    assert_eq!(log.started(), ["now"]);
    log.wait(seconds(60));
    assert_eq!(log.started(), ["later"]);
}

#[test]
fn one_whose_queue_has_a_stray_space_can_be_repeated_and_served_but_no_new_one_joins_it() {
    let stored = Command::Enqueue(as_written("stored", job_in("mail ")), check());
    let mut log = Log::upgraded_after(std::slice::from_ref(&stored));
    assert!(matches!(log.run(stored), Verdict::Duplicate));
    let check = KeyCheck { through: log.state.applied(), ..check() };
    assert!(matches!(log.run(Command::Enqueue(keyed("new", job_in("mail ")), check)), Verdict::Refused(_)));
    log.worker("w", &["mail "], 1);
    assert_eq!(log.started(), ["stored"]);
}

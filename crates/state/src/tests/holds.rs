//! A transaction's jobs wait until every shard has applied its commit.

use super::*;

/// Both shards have voted yes, and neither has applied the commit.
fn committed(jobs: Vec<Keyed<JobSpec>>) -> (Log, Grant, Grant) {
    let mut log = Log::new();
    let [a, b] = ["a", "b"].map(|name| log.shard(name));
    log.worker("w", &["q"], 100);
    log.begin("order", TransactionSpec { jobs, ..across(&["a", "b"]) });
    log.vote(a, 1, true);
    log.vote(b, 1, true);
    (log, a, b)
}

fn ship() -> Vec<Keyed<JobSpec>> {
    vec![keyed("ship", job_in("q"))]
}

#[test]
fn a_job_names_the_shard_that_it_waits_for_and_starts_at_its_acknowledgement() {
    let (mut log, a, b) = committed(ship());
    assert!([a, b].iter().all(|&shard| log.effects.contains(&Effect::Hurry(shard_id(shard)))));
    log.acknowledge(a, 1);
    log.wait(seconds(3600));
    assert_eq!(log.job("ship"), Some(JobState::Held(smallvec!["b".into()])));
    assert!(log.state.job_bytes() > 0, "it counts as backlog");
    log.acknowledge(b, 1);
    assert_eq!(log.started(), ["ship"]);
}

#[test]
fn a_delay_runs_while_the_job_is_held() {
    let (mut log, a, b) = committed(vec![keyed("ship", JobSpec { delay: seconds(60), ..job_in("q") })]);
    log.wait(seconds(50));
    log.acknowledge(a, 1);
    log.acknowledge(b, 1);
    log.wait(seconds(9));
    assert_eq!(log.job("ship"), Some(JobState::Waiting));
    log.wait(seconds(1));
    assert_eq!(log.started(), ["ship"]);
}

#[test]
fn a_held_job_can_be_cancelled() {
    let (mut log, a, b) = committed(ship());
    log.cancel("ship");
    log.acknowledge(a, 1);
    log.acknowledge(b, 1);
    assert_eq!((log.job("ship"), log.state.job_bytes()), (Some(JobState::Cancelled), 0));
}

#[test]
fn jobs_are_lost_if_their_shard_accepts_a_loss_even_if_its_acknowledgement_overtakes_that() {
    let jobs = Vec::from_iter((0..8).map(|n| keyed(&format!("ship-{n}"), job_in("q"))));
    let (mut log, a, b) = committed(jobs.clone());
    log.configure(|settings| settings.steps_per_entry = 1);
    log.acknowledge(b, 1);
    let claim = claim("a", 2, 1, Intent::Replace(a.session));
    let a = granted(log.run(Command::OpenShard(OpenShard {
        claim,
        position: Sequence(0),
        accept_data_loss: true,
        receipts: Default::default(),
    })));
    while !log.transaction("order").applied {
        log.acknowledge(a, 1);
    }
    assert!(log.state.open_jobs() > 0, "the acknowledgement must come before the last job is lost");
    log.finish_due_work();
    for job in jobs {
        let status = log.job_status(&job.key).unwrap();
        assert_eq!((status.attempts, status.state), (0, JobState::Lost(Box::new(job))));
    }
}

#[test]
fn a_restore_loses_a_held_job_even_if_it_reruns_others_or_the_job_is_not_due() {
    let (mut log, ..) = committed(vec![keyed("ship", JobSpec { delay: seconds(1_000_000), ..job_in("q") })]);
    log.restore(RestorePlan { rerun_jobs: true, ..restores::plan(&log) });
    assert!(matches!(log.job("ship"), Some(JobState::Lost(_))));
}

#[test]
fn one_entry_releases_only_a_budget_of_jobs() {
    let (mut log, a, b) = committed((0..64).map(|n| keyed(&format!("ship-{n}"), job_in("unserved"))).collect());
    log.configure(|settings| settings.steps_per_entry = 10);
    log.acknowledge(a, 1);
    log.acknowledge(b, 1);
    let ready = |log: &Log| log.state.count_queues().by_name()["unserved"].ready;
    assert_eq!(ready(&log), 10);
    log.finish_due_work();
    assert_eq!(ready(&log), 64);
}

#[test]
fn a_transaction_with_only_jobs_commits_at_once_and_completes_its_attempt() {
    let mut log = Log::new();
    log.worker("w", &["q"], 1);
    log.enqueue("first", job_in("q"));
    let completes = completing("first", log.dispatched()[0].token);
    log.begin("finish", TransactionSpec { jobs: ship(), completes, ..across(&[]) });
    assert_eq!(log.started(), ["ship"]);
    assert_eq!(log.job("first"), Some(JobState::Succeeded("by transaction".into())));
    assert_eq!(log.transaction("finish").decision, Some(Decision::Commit));
    assert_eq!((log.state.open_transactions(), log.state.transaction_bytes()), (0, 0));
}

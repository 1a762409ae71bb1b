use super::*;

#[test]
fn higher_priority_starts_first_and_equals_keep_their_order() {
    let mut log = Log::new();
    for (key, priority) in [("low", -1), ("first", 0), ("high", 5), ("second", 0)] {
        log.enqueue(key, JobSpec { priority, ..job_in("q") });
    }
    let worker = log.worker("w", &["q"], 3);
    assert_eq!(log.started(), ["high", "first", "second"]);
    log.end(worker, 2, success());
    assert_eq!(log.started(), ["low"]);
}

#[test]
fn a_busy_urgent_queue_does_not_starve_another() {
    let mut log = Log::new();
    for n in 0..4 {
        log.enqueue(&format!("busy-{n}"), JobSpec { priority: 9, ..job_in("busy") });
    }
    log.enqueue("quiet-0", job_in("quiet"));
    log.enqueue("quiet-1", job_in("quiet"));
    let worker = log.worker("w", &["busy", "quiet"], 1);
    for (dispatch, expected) in (1..).zip(["busy-0", "quiet-0", "busy-1", "quiet-1", "busy-2", "busy-3"]) {
        assert_eq!(log.started(), [expected]);
        log.end(worker, dispatch, success());
    }
}

#[test]
fn jobs_go_to_the_least_busy_worker_of_their_queue() {
    let mut log = Log::new();
    let workers = [("v", "q"), ("w", "q"), ("x", "other")].map(|(name, queue)| log.worker(name, &[queue], 10));
    for key in ["a", "b", "c", "d"] {
        log.enqueue(key, job_in("q"));
    }
    assert_eq!(workers.map(|worker| log.state.dispatches(worker).1.len()), [2, 2, 0]);
}

#[test]
fn a_delayed_job_starts_when_it_is_due() {
    let mut log = Log::new();
    log.worker("w", &["q"], 1);
    log.enqueue("job", JobSpec { delay: seconds(60), ..job_in("q") });
    log.wait(seconds(59));
    assert_eq!(log.job("job"), Some(JobState::Waiting));
    log.wait(seconds(1));
    assert_eq!(log.started(), ["job"]);
}

#[test]
fn the_backoff_doubles_until_the_attempts_run_out() {
    let mut log = Log::new();
    let worker = log.worker("w", &["q"], 1);
    log.enqueue("job", job_in("q"));
    for (attempt, backoff) in [(1, seconds(10)), (2, seconds(20))] {
        log.end(worker, attempt, failure());
        log.wait(backoff - Duration::from_millis(1));
        assert_eq!(log.job("job"), Some(JobState::Waiting));
        log.wait(backoff / 4 + Duration::from_millis(1));
        assert_eq!(u64::from(log.dispatched()[0].attempt), attempt + 1);
    }
    log.end(worker, 3, failure());
    assert_eq!(log.job("job"), Some(JobState::Failed(Box::new(keyed("job", job_in("q"))))));
}

#[test]
fn the_backoff_stops_growing_at_about_an_hour() {
    let mut log = Log::new();
    let worker = log.worker("w", &["q"], 1);
    log.enqueue("job", JobSpec { retries: Retries::UpTo { attempts: u32::MAX, backoff: seconds(1) }, ..job_in("q") });
    for attempt in 1..=70 {
        log.end(worker, attempt, failure());
        log.wait(seconds(4500));
        assert_eq!(log.started(), ["job"]);
    }
}

#[test]
fn a_permanent_failure_is_not_retried() {
    let mut log = Log::new();
    let worker = log.worker("w", &["q"], 1);
    log.enqueue("job", job_in("q"));
    log.end(worker, 1, Ending::Failed { error: "hopeless".into(), permanent: true });
    assert!(matches!(log.job("job"), Some(JobState::Failed(_))));
}

#[test]
fn a_lost_workers_job_moves_on_at_once_and_only_the_new_attempt_counts() {
    let mut log = Log::new();
    let paused = log.worker("paused", &["q"], 1);
    log.enqueue("job", job_in("q"));
    let first = log.dispatched()[0].token;
    let successor = log.worker("successor", &["q"], 1);
    log.direct(Directive::ExpireWorker(paused));
    assert!(log.dispatched()[0].token > first);

    log.end(paused, 1, success());
    assert_eq!(log.job("job"), Some(JobState::Running));
    log.end(successor, 1, success());
    assert_eq!(log.job("job"), Some(JobState::Succeeded("by worker".into())));
}

#[test]
fn an_at_most_once_job_is_lost_by_silence_and_failed_by_an_error() {
    let mut log = Log::new();
    let worker = log.worker("w", &["q"], 3);
    for (key, timeout) in [("fails", None), ("slow", Some(seconds(1))), ("orphan", None)] {
        log.enqueue(key, JobSpec { retries: Retries::AtMostOnce, timeout, ..job_in("q") });
    }
    log.worker("spare", &["q"], 3);
    log.end(worker, 1, failure());
    log.wait(seconds(1));
    log.direct(Directive::ExpireWorker(worker));
    let states = ["fails", "slow", "orphan"].map(|key| log.job(key).unwrap());
    assert!(matches!(states, [JobState::Failed(_), JobState::Lost(_), JobState::Lost(_)]), "{states:?}");
}

#[test]
fn an_election_reruns_nothing_and_gives_an_attempt_its_time_again() {
    let mut log = Log::new();
    let worker = log.worker("w", &["q"], 1);
    log.enqueue("job", JobSpec { timeout: Some(seconds(5)), ..job_in("q") });
    log.stall(seconds(60));
    log.elect();
    assert_eq!(log.effects, []);
    log.wait(seconds(4));
    assert_eq!(log.effects, []);
    log.wait(seconds(1));
    assert_eq!(log.effects, [Effect::Revoke(worker, Sequence(1))]);
}

#[test]
fn cancelling_revokes_the_attempt_but_never_changes_a_final_state() {
    let mut log = Log::new();
    let worker = log.worker("w", &["q"], 2);
    log.enqueue("done", job_in("q"));
    log.enqueue("running", job_in("q"));
    log.enqueue("waiting", job_in("unserved"));
    log.end(worker, 1, success());
    for key in ["done", "waiting", "running"] {
        log.cancel(key);
    }
    assert_eq!(log.effects, [Effect::Revoke(worker, Sequence(2))]);
    log.end(worker, 2, success());
    let expected = [JobState::Succeeded("by worker".into()), JobState::Cancelled, JobState::Cancelled];
    assert_eq!(["done", "running", "waiting"].map(|key| log.job(key).unwrap()), expected);
}

#[test]
fn a_job_is_underway_from_its_first_attempt_on() {
    let mut log = Log::new();
    let milestone = |log: &Log| log.state.open(KeyId::new(Kind::Job, "job")).unwrap().milestone;
    log.enqueue("job", job_in("q"));
    assert_eq!(milestone(&log), Milestone::Saved);
    let worker = log.worker("w", &["q"], 1);
    assert_eq!(milestone(&log), Milestone::Underway);
    log.end(worker, 1, failure());
    assert_eq!(milestone(&log), Milestone::Underway);
}

#[test]
fn jobs_that_fail_together_do_not_return_together() {
    let mut log = Log::new();
    let worker = log.worker("w", &["q"], 20);
    for dispatch in 1..=20 {
        log.enqueue(&format!("job-{dispatch}"), job_in("q"));
        log.end(worker, dispatch, failure());
    }
    log.wait(seconds(11));
    assert!((1..20).contains(&log.started().len()));
}

#[test]
fn a_worker_never_runs_more_jobs_than_it_has_slots() {
    for slots in 1..=16 {
        let mut log = Log::new();
        for n in 0..20 {
            log.enqueue(&format!("job-{n}"), job_in("q"));
        }
        log.worker("w", &["q"], slots);
        assert_eq!(log.started().len(), slots as usize);
    }
}

#[test]
fn a_burst_goes_out_in_runs_that_lengthen_as_the_workers_get_busy() {
    let mut log = Log::new();
    for name in ["v", "w"] {
        log.worker(name, &["q"], 100);
    }
    let burst = (0..34).map(|n| Command::Enqueue(keyed(&format!("job-{n}"), job_in("q")), log.check(&[])));
    log.entry(Vec::new(), &Vec::from_iter(burst));
    let receivers = Vec::from_iter(log.effects.iter().filter_map(|effect| match effect {
        Effect::Dispatch(session, _) => Some(session),
        _ => None,
    }));
    let runs = Vec::from_iter(receivers.chunk_by(|a, b| a == b).map(<[_]>::len));
    assert_eq!(runs, [1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 4, 4]);
}

#[test]
fn idle_workers_take_turns() {
    let mut log = Log::new();
    let [first, second] = ["v", "w"].map(|name| log.worker(name, &["q"], 1));
    log.enqueue("a", job_in("q"));
    log.end(first, 1, success());
    log.enqueue("b", job_in("q"));
    assert_eq!(log.effects[0], Effect::Dispatch(second, Sequence(1)));
}

#[test]
fn no_more_attempts_run_than_the_leader_has_found_room_for() {
    let mut log = Log::new();
    log.direct(Directive::LimitAttempts(Some(0)));
    log.enqueue_many("job", 8, |n| job_in(["p", "q"][n % 2]));
    let workers = ["p", "q"].map(|queue| log.worker(queue, &[queue], 10));
    let running = |log: &mut Log| {
        log.finish_due_work();
        workers.map(|worker| log.state.dispatches(worker).1.len()).iter().sum::<usize>()
    };
    assert_eq!(running(&mut log), 0);
    log.direct(Directive::LimitAttempts(Some(3)));
    assert_eq!(running(&mut log), 3);
    log.end(workers[0], 1, success());
    assert_eq!(running(&mut log), 3);
    log.direct(Directive::LimitAttempts(None));
    assert_eq!(running(&mut log), 7);
}

//! How jobs are queued, started, retried and ended.

use std::time::{Duration, Instant};

use gavel_sdk::{Client, Code, Job, JobSpec, JobState, JobWait, worker::Failure};
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP};
use serde_json::json;

use crate::harness::*;

const NO_WORKERS: &str = "--replicas 1 --shards 0 --workers 0";
const AT_ONCE: Duration = Duration::from_millis(1);

async fn finished(client: &Client, key: &str) -> Job {
    client.wait_for_job(key, JobWait::Finished).await.unwrap()
}

#[tokio::test]
async fn higher_priority_starts_first_and_equals_in_order_of_arrival() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let client = cluster.client();
    for (key, priority) in [("low", -1), ("first", 0), ("high", 5), ("second", 0)] {
        client.enqueue(job(key).priority(priority)).await.unwrap();
    }
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 1);
    for expected in ["high", "first", "second", "low"] {
        let held = worker.next().await;
        assert_eq!(held.attempt.key, expected);
        held.succeed("");
    }
}

#[tokio::test]
async fn a_worker_gets_only_its_queues_and_only_as_much_as_its_slots() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let client = cluster.client();
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 2);
    for spec in [JobSpec::new("other", ""), job("a"), job("b"), job("c"), job("d").delay(Duration::from_secs(600))] {
        client.enqueue(spec).await.unwrap();
    }
    let (a, _b) = (worker.next().await, worker.next().await);
    let listed = cluster.cli("queue list --json").await.exits(0).json()["queues"].take();
    let queue = |nth: usize, name, [ready, delayed, running, workers]: [u64; 4]| {
        json!({"name": name, "ready": ready, "delayed": delayed, "running": running, "workers": workers, "blocked": 0,
            "paused": false, "max_running": null, "max_per_s": null, "failed_attempts": 0, "failed_jobs": 0,
            "oldest_wait_ms": listed[nth]["oldest_wait_ms"].as_u64().unwrap()})
    };
    assert_eq!(listed, json!([queue(0, "default", [1, 1, 2, 1]), queue(1, "other", [1, 0, 0, 0])]));
    a.succeed("");
    assert_eq!(worker.next().await.attempt.key, "c");
}

#[tokio::test]
async fn a_busy_queue_does_not_starve_a_quiet_one() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let client = cluster.client();
    for _ in 0..50 {
        client.enqueue(JobSpec::new("busy", "").priority(9)).await.unwrap();
    }
    client.enqueue(JobSpec::new("quiet", "").priority(-9)).await.unwrap();
    let mut worker = ManualWorker::start(&cluster.connect(), &["busy", "quiet"], 1);
    let mut served = Vec::new();
    for _ in 0..3 {
        let held = worker.next().await;
        served.push(held.attempt.queue.clone());
        held.succeed("");
    }
    assert!(served.contains(&"quiet".into()), "{served:?}");
}

#[tokio::test]
async fn a_delayed_job_does_not_start_early() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 1);
    let (delay, submitted_at) = (Duration::from_secs(1), Instant::now());
    cluster.client().enqueue(job("later").delay(delay)).await.unwrap();
    worker.next().await;
    assert!(submitted_at.elapsed() >= delay, "{:?}", submitted_at.elapsed());
}

#[tokio::test]
async fn failures_are_retried_with_growing_backoff_and_tokens_until_the_attempts_run_out() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let (client, backoff) = (cluster.client(), Duration::from_millis(300));
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 1);
    client.enqueue(job("flaky").retries(3, backoff)).await.unwrap();
    let (mut failed_at, mut last_token) = (Instant::now(), 0);
    for (number, least_wait) in [(1, Duration::ZERO), (2, backoff), (3, 2 * backoff)] {
        let held = worker.next().await;
        assert!(failed_at.elapsed() >= least_wait, "attempt {number} came after {:?}", failed_at.elapsed());
        assert!(held.attempt.number == number && held.attempt.token > last_token);
        (failed_at, last_token) = (Instant::now(), held.attempt.token);
        held.fail(format!("failure {number}"));
    }
    let flaky = finished(&client, "flaky").await;
    assert_eq!((flaky.state(), flaky.attempts, flaky.error.as_str()), (JobState::Failed, 3, "failure 3"));
}

#[tokio::test]
async fn a_permanent_failure_or_one_of_an_at_most_once_job_is_not_retried() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let client = cluster.client();
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 1);
    for (spec, failure) in [(job("a"), Failure::permanent("hopeless")), (job("b").at_most_once(), "oops".into())] {
        let key = client.enqueue(spec).await.unwrap().key;
        worker.next().await.fail(failure);
        let job = finished(&client, &key).await;
        assert_eq!((job.state(), job.attempts), (JobState::Failed, 1));
    }
}

#[tokio::test]
async fn an_attempt_that_overruns_is_revoked_and_counts_as_a_failure() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let client = cluster.client();
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 1);
    client.enqueue(job("slow").timeout(Duration::from_millis(500)).retries(2, AT_ONCE)).await.unwrap();
    worker.next().await.revoked().await;
    worker.next().await.revoked().await;
    let slow = finished(&client, "slow").await;
    assert_eq!((slow.state(), slow.attempts), (JobState::Failed, 2));
    assert_mentions(&slow.error, &["time"]);
}

#[tokio::test]
async fn cancelling_stops_a_waiting_or_running_job_but_not_a_finished_one() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let client = cluster.client();
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 1);
    for key in ["running", "waiting", "finished"] {
        client.enqueue(job(key)).await.unwrap();
    }
    let running = worker.next().await;
    for key in ["waiting", "running", "running"] {
        assert_eq!(client.cancel_job(key).await.unwrap().state(), JobState::Cancelled);
    }
    running.revoked().await;

    let last = worker.next().await;
    assert_eq!(last.attempt.key, "finished");
    last.succeed("done");
    finished(&client, "finished").await;
    assert_eq!(client.cancel_job("finished").await.unwrap().state(), JobState::Succeeded);
    assert_eq!(client.cancel_job("unknown").await.unwrap_err().code(), Code::NotFound);
}

#[tokio::test]
async fn a_dead_workers_jobs_move_on_in_seconds_or_are_lost_if_at_most_once() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let client = cluster.client();
    let start =
        |queue| ManualWorker::run(gavel_sdk::worker::Worker::new(&cluster.connect(), [queue]).name("doomed").slots(2));
    let mut doomed = start("default");
    for spec in [job("repeatable"), job("once").at_most_once()] {
        client.enqueue(spec).await.unwrap();
        doomed.next().await;
    }
    drop(doomed);
    let died_at = Instant::now();

    let mut heir = ManualWorker::start(&cluster.connect(), &["default"], 2);
    let moved = heir.next().await.attempt;
    assert_eq!((moved.key.as_str(), moved.number), ("repeatable", 2));
    assert!(died_at.elapsed() < Duration::from_secs(8), "{:?}", died_at.elapsed());
    assert_eq!(client.get_job("once").await.unwrap().state(), JobState::Running, "its worker may yet return");
    let _successor = start("other");
    assert_eq!(finished(&client, "once").await.state(), JobState::Lost);
    assert_eq!(cluster.cli("job list --state lost --json").await.json()["jobs"][0]["key"], "once");

    cluster.cli("job retry once").await.exits(0);
    assert_eq!(heir.next().await.attempt.key, "once");
}

#[tokio::test]
async fn failed_jobs_are_listed_in_pages_and_retried_as_new_jobs() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let (client, admin) = (cluster.client(), cluster.admin("replica-1"));
    let mut worker = ManualWorker::start(&cluster.connect(), &["default", "other"], 1);
    for spec in [job("z"), job("y"), JobSpec::new("other", "").key("x")] {
        let key = client.enqueue(spec.retries(1, AT_ONCE)).await.unwrap().key;
        worker.next().await.fail("broken");
        finished(&client, &key).await;
    }
    let list = async |options: &str| {
        let page = cluster.cli(&format!("job list --json {options}")).await.exits(0).json();
        let keys: String = page["jobs"].as_array().unwrap().iter().map(|job| job["key"].as_str().unwrap()).collect();
        (keys, page["next_page"].as_str().map(String::from))
    };
    let (first, next_page) = list("--limit 2").await;
    assert_eq!(first, "zy");
    assert_eq!(list(&format!("--page {}", next_page.unwrap())).await, ("x".into(), None));
    assert_eq!(list("--queue other").await.0, "x");
    assert_eq!(list("--state lost").await.0, "");

    assert!(!admin.retry_job("z", None).await.unwrap().duplicate);
    assert!(admin.retry_job("z", None).await.unwrap().duplicate);
    let retried = worker.next().await;
    assert_eq!((retried.attempt.key.as_str(), &retried.attempt.payload[..]), ("z", &b"z"[..]));
    retried.succeed("");
    assert_eq!(finished(&client, "z.retry").await.retry_of, "z");
    assert_eq!(client.get_job("z").await.unwrap().state(), JobState::Failed);
    assert_eq!(admin.retry_job("z.retry", None).await.unwrap_err().code(), Code::Invalid);
}

#[tokio::test]
async fn heartbeats_keep_a_long_job_and_an_election_reruns_nothing() {
    let cluster = Cluster::start("--replicas 5 --shards 0 --workers 0").await;
    let client = cluster.client();
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 8);
    client.enqueue(job("long")).await.unwrap();
    let long = worker.next().await;
    for fault in [SIGKILL, SIGSTOP] {
        let (leader, _) = cluster.roles().await;
        cluster.signal(&leader, fault);
        // This one starts only after a whole lease has passed under the new leader.
        client.enqueue(job(fault.as_str()).delay(Duration::from_secs(5))).await.unwrap();
        let marker = worker.next().await;
        assert_eq!(marker.attempt.key, fault.as_str());
        assert!(marker.attempt.epoch > long.attempt.epoch);
        if fault == SIGSTOP {
            cluster.signal(&leader, SIGCONT);
        }
    }
    long.succeed("done");
    let long = finished(&client, "long").await;
    assert_eq!((long.state(), long.attempts), (JobState::Succeeded, 1));
    assert!(worker.has_nothing_new());
}

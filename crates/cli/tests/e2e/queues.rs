//! Order by key, `run_at`, and queues' pauses and limits.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant, SystemTime},
};

use gavel_sdk::{JobFilter, JobState, JobWait, WaitReason};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use serde_json::{Value, json};

use crate::harness::*;

fn body(mut options: Value) -> Value {
    options["queue"] = "default".into();
    options["payload"] = 1.into();
    options
}

#[tokio::test]
async fn each_keys_jobs_run_in_order_and_within_the_queues_limit_through_a_failover() {
    let cluster = Cluster::start("--replicas 3 --gateways 1 --shards 0 --workers 0").await;
    let (http, (leader, _)) = (cluster.http("gateway-1"), cluster.roles().await);
    http.put("/v1/queues/default", json!({"max_running": 3})).await.with_status(200);
    let event = |nth| {
        body(
            json!({"key": format!("{}/{}", nth / 5, nth % 5), "concurrency_key": format!("parcel-{}", nth / 5), "priority": nth % 5}),
        )
    };
    http.put("/v1/transactions/events", json!({"jobs": Value::from_iter((0..100).map(event))})).await.with_status(200);

    let (client, mut worker) = (cluster.client(), ManualWorker::start(&cluster.connect(), &["default"], 16));
    let mut done = BTreeMap::<String, u32>::new();
    for nth in 0..100 {
        let held = worker.next().await;
        if nth == 40 {
            cluster.kill(&leader).await;
        }
        let (parcel, event) = held.attempt.key.split_once('/').unwrap();
        let running = all_jobs(&client, &JobFilter::new(JobState::Running)).await;
        assert!(running.len() <= 3, "{running:?}");
        assert_eq!(running.iter().filter(|job| job.key.starts_with(&format!("{parcel}/"))).count(), 1);
        let earlier = done.entry(parcel.into()).or_default();
        assert_eq!(event, earlier.to_string());
        *earlier += 1;
        held.succeed("");
    }
}

#[tokio::test]
async fn a_rate_holds_through_a_failover() {
    let cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let (client, (leader, _)) = (cluster.client(), cluster.roles().await);
    assert_mentions(&cluster.cli("queue limit default --max-per-s 20").await.exits(0).stdout, &["20 a second"]);
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 100);
    let began = Instant::now();
    enqueue_all(&client, (0..60).map(|nth| job(&nth.to_string()))).await;
    for started in 1..=60 {
        worker.next().await.succeed("");
        assert!(f64::from(started) <= 20.0 * (began.elapsed().as_secs_f64() + 0.1) + 1.0, "{started} came early");
        if started == 20 {
            cluster.kill(&leader).await;
        }
    }
}

#[tokio::test]
async fn a_pause_and_a_time_hold_through_a_failover_and_a_late_copy_undoes_nothing() {
    let cluster = Cluster::start("--replicas 3 --shards 0 --workers 1").await;
    let (leader, _) = cluster.roles().await;
    let client = gavel_sdk::Client::new(gavel_sdk::Connection::open([cluster.http(&leader).0]).unwrap());
    let due = SystemTime::now() + Duration::from_secs(4);
    client.enqueue(job("timed").run_at(due)).await.unwrap();

    // The first copy of this waits in the paused leader's socket.
    cluster.signal(&leader, SIGSTOP);
    client.resume_queue("default").await.unwrap();
    assert!(client.pause_queue("default").await.unwrap().paused);
    client.enqueue(job("held")).await.unwrap();
    cluster.signal(&leader, SIGCONT);
    cluster.until_serving(&leader).await;
    cluster.kill(&cluster.roles().await.0).await;
    assert_eq!(client.get_job("held").await.unwrap().wait_reason(), WaitReason::Pause);
    assert_mentions(&cluster.cli("job get held").await.exits(0).stdout, &["paused"]);
    assert_mentions(&cluster.cli("queue get default").await.exits(0).stdout, &["paused"]);

    cluster.cli("queue resume default").await.exits(0);
    for key in ["held", "timed"] {
        assert_eq!(client.wait_for_job(key, JobWait::Finished).await.unwrap().state(), JobState::Succeeded);
    }
    let history = cluster.cli("job history timed --json").await.exits(0).json();
    let started = Duration::from_millis(history["job"]["details"]["started_at_ms"].as_u64().unwrap());
    assert!(SystemTime::UNIX_EPOCH + started >= due);
}

#[tokio::test]
async fn a_change_leaves_what_it_does_not_name_and_a_bad_one_names_its_field() {
    let cluster = Cluster::start("--replicas 1 --gateways 1 --shards 0 --workers 0").await;
    let http = cluster.http("gateway-1");
    let limits = json!({"name": "a/b", "paused": true, "max_running": 10, "max_per_s": null});
    http.put("/v1/queues/a%2Fb", json!({"paused": true, "max_running": 10, "max_per_s": 100})).await.with_status(200);
    assert_eq!(http.put("/v1/queues/a%2Fb", json!({"max_per_s": null})).await.with_status(200), limits);

    for (field, value) in [
        ("max_running", json!(0)),
        ("max_running", json!(-1)),
        ("max_running", json!(1.5)),
        ("max_per_s", json!(0)),
        ("max_per_s", json!("5")),
        ("max_per_second", json!(5)),
    ] {
        let change = json!({"paused": false, field: value});
        http.put("/v1/queues/a%2Fb", change).await.is_problem(400, "invalid", &[field]);
    }
    assert_mentions(&cluster.cli("queue limit a/b --max-per-s NaN").await.stderr, &["max_per_s"]);
    assert_eq!(http.put("/v1/queues/a%2Fb", "{}").await.with_status(200), limits);

    for (field, options) in [
        ("run_at", json!({"run_at": "2100-01-01T09:00:00"})),
        ("run_at", json!({"run_at": 1_800_000_000})),
        ("run_at", json!({"run_at": "2100-01-01T09:00:00Z", "delay_ms": 1})),
        ("concurrency_key", json!({"concurrency_key": ""})),
        ("concurrency_key", json!({"concurrency_limit": 2})),
        ("concurrency_limit", json!({"concurrency_key": "k", "concurrency_limit": 0})),
    ] {
        let job = body(options);
        http.put("/v1/jobs/j", &job).await.is_problem(400, "invalid", &[field]);
        http.put("/v1/transactions/t", json!({"jobs": [job]})).await.is_problem(400, "invalid", &[field]);
    }

    let saved = http.put("/v1/jobs/j", body(json!({"run_at": "2100-01-01T01:00:00+01:00"}))).await.with_status(200);
    assert_eq!((&saved["wait_reason"], &saved["due_at_ms"]), (&json!("time"), &json!(4_102_444_800_000u64)));
    let again = cluster.cli("job submit j --payload 1 --run-at 2100-01-01T00:00:00Z --json").await.exits(0).json();
    assert_eq!(again["duplicate"], true);
}

#[tokio::test]
async fn metrics_give_each_queues_oldest_wait_and_failures_and_name_one_that_has_no_worker() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let client = cluster.client();
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 1);
    client.enqueue(job("doomed").retries(2, Duration::ZERO)).await.unwrap();
    let deeper = (0..240).map(|nth| gavel_sdk::JobSpec::new(format!("deep-{}", nth / 2), "").delay(PATIENCE * 60));
    enqueue_all(&client, deeper.chain([gavel_sdk::JobSpec::new("mistyped", "")])).await;
    worker.next().await.fail("once");
    worker.next().await.fail("twice");
    client.wait_for_job("doomed", JobWait::Finished).await.unwrap();
    until("it has waited", async || client.get_queue("mistyped").await.unwrap().oldest_wait_ms >= 1000).await;

    let metrics = cluster.http("replica-1").get("/metrics").await.text;
    let value = |name: &str, queue: &str| -> f64 {
        let series = format!("gavel_queue_{name}{{queue=\"{queue}\"}} ");
        metrics.lines().find_map(|line| line.strip_prefix(&series)).expect(&series).parse().unwrap()
    };
    assert!(value("oldest_wait_seconds", "mistyped") >= 1.0);
    assert_eq!([value("ready_jobs", "mistyped"), value("workers", "mistyped")], [1.0, 0.0]);
    assert_eq!([value("failed_attempts_total", "default"), value("failed_jobs_total", "default")], [2.0, 1.0]);
}

#[tokio::test]
async fn a_pattern_is_refused_unless_a_queue_has_that_very_name() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let (client, http) = (cluster.client(), cluster.http("replica-1"));
    client.enqueue(gavel_sdk::JobSpec::new("billing-invoices", "")).await.unwrap();
    for command in ["pause billing-*", "resume billing-*", "limit *-invoices --max-running 1"] {
        cluster.cli(&format!("queue {command}")).await.complains(2, &["pattern"]);
    }
    http.put("/v1/queues/billing-*", json!({"paused": true})).await.is_problem(400, "invalid", &["pattern"]);
    assert_mentions(&cluster.cli("queue pause biling-invoices").await.exits(0).stderr, &["no jobs or workers"]);

    let literal = client.enqueue(gavel_sdk::JobSpec::new("billing-*", "")).await.unwrap();
    assert_eq!(cluster.cli("queue pause billing-*").await.exits(0).stderr, "");
    client.cancel_job(&literal.key).await.unwrap();
    assert!(!client.resume_queue("billing-*").await.unwrap().paused);
}

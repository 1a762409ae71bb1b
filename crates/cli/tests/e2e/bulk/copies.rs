//! Calls that are repeated, late or overlapping, and jobs that move while a bulk change is under way.

use std::process::Stdio;

use serde_json::{Value, json};
use tokio::io::AsyncReadExt;

use super::*;

async fn start() -> (Cluster, Http) {
    let cluster = Cluster::start_steady("--replicas 3 --gateways 1 --shards 0 --workers 0").await;
    let http = cluster.http("gateway-1");
    (cluster, http)
}

async fn post(http: &Http, path: &str, body: impl ToString) -> Value {
    http.send(Method::POST, &format!("/v1/{path}"), body).await.with_status(200)
}

/// One of the copies of a request.
async fn copy(http: Http, method: Method, path: &str, body: impl ToString) -> Value {
    let client = reqwest::Client::builder().no_proxy().timeout(PATIENCE).build().unwrap();
    let request = client.request(method, format!("{}/v1/{path}", http.0)).header("idempotency-key", "same");
    let response = request.body(body.to_string()).send().await.unwrap();
    let (status, text) = (response.status(), response.text().await.unwrap());
    assert_eq!(status, 200, "{text}");
    serde_json::from_str(&text).unwrap()
}

async fn enqueue_in_order(cluster: &Cluster, jobs: impl IntoIterator<Item = JobSpec>) {
    let client = cluster.client();
    for job in jobs {
        client.enqueue(job).await.unwrap();
    }
}

/// Leaves a worker that fails every job.
async fn fail_in_order(cluster: &Cluster, jobs: impl IntoIterator<Item = JobSpec>) {
    let fail = |_| async { Err(Failure::permanent("a bad deploy")) };
    tokio::spawn(Worker::new(&cluster.connect(), ["default"]).slots(500).run(fail));
    enqueue_in_order(cluster, jobs).await;
    until_drained(cluster).await;
}

async fn until_drained(cluster: &Cluster) {
    let is_drained =
        async || keys(cluster, JobState::Waiting).await.is_empty() && keys(cluster, JobState::Running).await.is_empty();
    until("no job is open", is_drained).await;
}

async fn keys(cluster: &Cluster, state: JobState) -> Vec<String> {
    all_jobs(&cluster.client(), &JobFilter::new(state)).await.into_iter().map(|job| job.key).collect()
}

/// The request for the first jobs of a change that begins now.
async fn begin(http: &Http, action: &str, state: &str) -> Value {
    let first = post(http, &format!("bulk/{action}"), json!({"state": state, "all": true, "limit": 0})).await;
    json!({"state": state, "all": true, "page": first["next_page"]})
}

#[tokio::test]
async fn the_copies_of_a_bulk_call_with_no_page_share_its_cut_off_its_limit_and_its_total() {
    let (cluster, _) = start().await;
    enqueue_in_order(&cluster, ["a-1", "a-2", "b-1", "b-2", "b-3"].map(job)).await;
    for node in ["replica-1", "replica-2", "gateway-1"] {
        for body in
            [json!({"state": "waiting", "prefix": "a-"}), json!({"state": "waiting", "prefix": "b-", "limit": 2})]
        {
            assert_eq!(copy(cluster.http(node), Method::POST, "bulk/cancel", body).await["changed"], 2);
        }
        enqueue_in_order(&cluster, [job(&format!("a-{node}"))]).await;
    }
    assert_eq!(keys(&cluster, JobState::Waiting).await, ["b-3", "a-replica-1", "a-replica-2", "a-gateway-1"]);
}

#[tokio::test]
async fn a_cancellation_leaves_the_jobs_that_joined_its_list_after_it_began() {
    let (cluster, http) = start().await;
    cluster.cli("cluster upgrade --retry-for 30s").await.exits(0);
    let patient = |key| JobSpec { backoff_ms: Some(3_600_000), ..job(key) };
    enqueue_in_order(&cluster, ["first", "second", "third"].map(patient)).await;
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 1);
    let first = worker.next().await;
    let (running, waiting) = (begin(&http, "cancel", "running").await, begin(&http, "cancel", "waiting").await);
    // An attempt's end is dated in whole milliseconds.
    tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    first.fail("not yet");
    let _second = worker.next().await;

    assert_eq!(post(&http, "bulk/cancel", running).await["matched"], 0);
    assert_eq!(post(&http, "bulk/cancel", waiting).await["changed"], 1);
    assert_eq!(keys(&cluster, JobState::Running).await, ["second"]);
    assert_eq!(keys(&cluster, JobState::Waiting).await, ["first"]);
}

#[tokio::test]
async fn overlapping_bulk_retries_run_each_job_once_more() {
    let (cluster, http) = start().await;
    fail_in_order(&cluster, []).await;
    enqueue_all(&cluster.client(), (0..3000).map(|nth| job(&format!("job-{nth}")))).await;
    until_drained(&cluster).await;
    let (one, other) = (begin(&http, "retry", "failed").await, begin(&http, "retry", "failed").await);
    let finish = async |node: &str, mut request: Value| {
        let mut changed = 0;
        while !request["page"].is_null() {
            let step = post(&cluster.http(node), "bulk/retry", &request).await;
            assert_eq!(step["matched"], step["changed"]);
            changed += step["changed"].as_u64().unwrap();
            request["page"] = step["next_page"].clone();
        }
        changed
    };
    let totals = tokio::join!(finish("replica-1", one.clone()), finish("replica-2", one), finish("replica-3", other));
    until_drained(&cluster).await;
    let retries =
        Vec::from_iter(keys(&cluster, JobState::Failed).await.iter().map(|key| key.matches(".retry").count()));
    assert!(retries == [1; 3000], "some job was not retried exactly once");
    assert_eq!((totals.0, totals.0 + totals.2), (totals.1, 3000));
}

#[tokio::test]
async fn a_bulk_retry_keeps_the_order_of_large_and_small_jobs() {
    let (cluster, _) = start().await;
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 1);
    for nth in 0..20 {
        let job = JobSpec::new("default", "x".repeat(if nth % 2 == 0 { 100_000 } else { 1 })).key(nth.to_string());
        enqueue_in_order(&cluster, [if nth < 10 { job.concurrency("parcel", 1) } else { job }]).await;
        worker.next().await.fail(Failure::permanent("the carrier is down"));
    }
    until_drained(&cluster).await;
    cluster.client().pause_queue("default").await.unwrap();
    cluster.cli("job retry --all").await.exits(0);
    assert_eq!(keys(&cluster, JobState::Waiting).await, Vec::from_iter((0..20).map(|nth| format!("{nth}.retry"))));
}

#[tokio::test]
async fn on_a_terminal_the_command_leaves_a_job_that_is_saved_while_it_counts() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let client = cluster.client();
    enqueue_all(&client, (0..50_000).map(|nth| job(&nth.to_string()))).await;
    let gavel = cluster.command([]);
    let line = format!("stty cols 100 rows 24; exec {:?} job cancel --all", gavel.get_program());
    let mut terminal = tokio::process::Command::new("script");
    terminal.args(["-qefc", &line, "/dev/null"]).env("TERM", "xterm").kill_on_drop(true);
    terminal.envs(gavel.get_envs().filter_map(|(name, value)| Some((name, value?))));
    terminal.env_remove("GAVEL_DIE_WITH_PARENT");
    let mut terminal = terminal.stdin(Stdio::null()).stdout(Stdio::piped()).spawn().unwrap();
    let mut screen = Vec::new();
    while !String::from_utf8_lossy(&screen).contains("counting") {
        assert_ne!(terminal.stdout.as_mut().unwrap().read_buf(&mut screen).await.unwrap(), 0, "{screen:?}");
    }
    client.enqueue(job("meanwhile")).await.unwrap();
    assert!(terminal.wait_with_output().await.unwrap().status.success());
    assert_eq!(keys(&cluster, JobState::Waiting).await, ["meanwhile"]);
}

#[tokio::test]
async fn a_late_copy_of_a_retry_that_was_answered_as_a_duplicate_starts_nothing() {
    let (cluster, http) = start().await;
    fail_in_order(&cluster, [job("ship")]).await;
    cluster.client().pause_queue("default").await.unwrap();
    post(&http, "jobs/ship/retry", "").await;
    for (node, state) in [("replica-1", "waiting"), ("replica-2", "failed")] {
        let job = copy(cluster.http(node), Method::POST, "jobs/ship/retry", "").await;
        assert_eq!(json!([job["key"], job["state"], job["duplicate"]]), json!(["ship.retry", state, true]));
        cluster.client().resume_queue("default").await.unwrap();
        until_drained(&cluster).await;
    }
}

#[tokio::test]
async fn a_late_copy_undoes_no_later_change_to_a_queue_or_a_schedule() {
    let (cluster, http) = start().await;
    let schedule = |cron| json!({"cron": cron, "job": {"queue": "q", "payload": 1}});
    for (path, field, earlier, later) in [
        ("queues/q", "paused", json!({"paused": false}), json!({"paused": true})),
        ("schedules/s", "cron", schedule("1 1 1 1 *"), schedule("2 2 2 2 *")),
    ] {
        copy(cluster.http("gateway-1"), Method::PUT, path, &earlier).await;
        http.put(&format!("/v1/{path}"), &later).await.with_status(200);
        copy(cluster.http("replica-2"), Method::PUT, path, &earlier).await;
        assert_eq!(cluster.http("replica-2").get(&format!("/v1/{path}")).await.json[field], later[field]);
    }
    copy(cluster.http("replica-1"), Method::DELETE, "schedules/s", "").await;
    http.put("/v1/schedules/s", schedule("3 3 3 3 *")).await.with_status(200);
    copy(cluster.http("replica-2"), Method::DELETE, "schedules/s", "").await;
    http.get("/v1/schedules/s").await.with_status(200);
}

#[tokio::test]
async fn a_job_is_not_called_dismissed_while_its_retry_may_run_or_is_listed() {
    let (cluster, http) = start().await;
    fail_in_order(&cluster, [job("ship")]).await;
    cluster.client().pause_queue("default").await.unwrap();
    post(&http, "jobs/ship/retry", "").await;
    cluster.cli("job dismiss ship").await.complains(2, &["ship.retry", "waiting"]);
    cluster.client().resume_queue("default").await.unwrap();
    until_drained(&cluster).await;
    cluster.cli("job dismiss ship").await.complains(2, &["ship.retry", "failed"]);
    post(&http, "jobs/ship.retry/dismiss", "").await;
    post(&http, "jobs/ship/dismiss", "").await;
    assert!(!http.get("/v1/jobs/ship/history").await.text.contains("Dismissed"));
}

#[tokio::test]
async fn a_route_that_has_no_dry_run_refuses_one() {
    let (cluster, http) = start().await;
    fail_in_order(&cluster, [job("failed")]).await;
    enqueue_in_order(&cluster, [JobSpec::new("other", "").key("waiting")]).await;
    for path in ["jobs/waiting/cancel", "jobs/failed/retry", "jobs/failed/dismiss", "transactions/any/abort"] {
        for (query, body) in [("?dry_run=true", ""), ("", r#"{"dry_run": true}"#)] {
            http.send(Method::POST, &format!("/v1/{path}{query}"), body).await.is_problem(400, "invalid", &["dry_run"]);
        }
    }
    assert_eq!(keys(&cluster, JobState::Waiting).await, ["waiting"]);
    assert_eq!(keys(&cluster, JobState::Failed).await, ["failed"]);
}

#[tokio::test]
async fn a_uuid_in_the_other_case_repeats_a_retry_or_a_put() {
    let (cluster, http) = start().await;
    let key = "919108f7-52d1-4320-9bac-f847db4148a8";
    fail_in_order(&cluster, [job("ship")]).await;
    post(&http, &format!("jobs/ship/retry?new_key={key}"), "").await;
    until_drained(&cluster).await;
    assert_eq!(post(&http, &format!("jobs/ship/retry?new_key={}", key.to_uppercase()), "").await["duplicate"], true);
    let key = key.replace('9', "a");
    let body = json!({"key": key.to_uppercase(), "queue": "q", "payload": 1});
    http.put(&format!("/v1/jobs/{key}"), body).await.with_status(200);
}

#[tokio::test]
async fn a_late_copy_undoes_no_later_change_after_thousands_of_others() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let (http, client) = (|| cluster.http("replica-1"), cluster.client());
    let schedule = json!({"cron": "@yearly", "job": {"queue": "default", "payload": 1}});
    let pause = json!({"paused": true});
    copy(http(), Method::PUT, "schedules/s", &schedule).await;
    assert_eq!(copy(http(), Method::PUT, "queues/default", &pause).await["paused"], true);

    let mut others = tokio::task::JoinSet::new();
    for client in vec![client.clone(); 60] {
        others.spawn(async move {
            for _ in 0..70 {
                client.put_schedule("s", gavel_sdk::ScheduleSpec::new("@monthly", job(""))).await.unwrap();
                client.resume_queue("default").await.unwrap();
            }
        });
    }
    others.join_all().await;
    client.delete_schedule("s").await.unwrap();

    copy(http(), Method::PUT, "schedules/s", &schedule).await;
    assert_eq!(http().get("/v1/schedules/s").await.status, 404);
    assert_eq!(copy(http(), Method::PUT, "queues/default", &pause).await["paused"], false);
}

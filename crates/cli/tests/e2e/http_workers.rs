//! Workers that take their jobs over HTTP.

use std::{collections::BTreeSet, process::Command, time::Duration};

use nix::sys::signal::Signal;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::{io::AsyncWriteExt, net::TcpStream, time::sleep};

use crate::{harness::*, readme::snippets};

const LONE: &str = "--replicas 1 --shards 0 --workers 0";

impl Http {
    async fn post_take(&self, wait_ms: u64, body: Value) -> Answer {
        self.send(Method::POST, &format!("/v1/queues/q/take?wait_ms={wait_ms}"), body).await
    }

    async fn take(&self, request: &str, wait_ms: u64) -> Answer {
        self.post_take(wait_ms, json!({"worker": "w", "request": request, "lease_ms": 60_000})).await
    }

    async fn next_job(&self, request: &str) -> Value {
        self.take(request, 30_000).await.with_status(200)
    }

    async fn report(&self, attempt: &Value, verb: &str, mut body: Value) -> Answer {
        body["token"] = attempt["token"].clone();
        self.send(Method::POST, &format!("/v1/jobs/{}/{verb}", attempt["key"].as_str().unwrap()), body).await
    }

    async fn enqueue(&self, key: &str, mut options: Value) {
        (options["queue"], options["payload"]) = (json!("q"), json!({"for": key}));
        self.put(&format!("/v1/jobs/{key}"), options).await.with_status(200);
    }

    async fn post_raw(&self, path: &str, body: &str, tail: &str) -> TcpStream {
        let mut connection = TcpStream::connect(self.0.trim_start_matches("http://")).await.unwrap();
        let request =
            format!("POST {path} HTTP/1.1\r\nhost: localhost\r\ncontent-length: {}\r\n\r\n{body}{tail}", body.len());
        connection.write_all(request.as_bytes()).await.unwrap();
        connection
    }

    async fn until_slots(&self, slots: u64) {
        until("the take is noted", async || self.get("/v1/workers").await.json["workers"][0]["slots"] == slots).await;
    }
}

/// Repeats a call as the guide says to.
async fn persist(call: impl AsyncFn() -> Answer) -> Answer {
    until_some("it is answered", async || Some(call().await).filter(|it| ![503, 504].contains(&it.status))).await
}

#[tokio::test]
async fn every_call_can_be_repeated_through_any_node_and_across_a_failover() {
    let cluster = Cluster::start_steady("--replicas 3 --gateways 1 --shards 0 --workers 0").await;
    let (leader, others) = cluster.roles().await;
    let [first, second, gateway] = [&*leader, &*others[0], "gateway-1"].map(|name| cluster.http(name));
    for key in ["a", "b"] {
        first.enqueue(key, json!({})).await;
    }
    let attempt = first.next_job("r").await;
    assert_eq!([&attempt["attempt"], &attempt["payload"]], [&json!(1), &json!({"for": "a"})]);

    cluster.kill(&leader).await;
    let again = persist(async || gateway.take("r", 0).await).await.with_status(200);
    assert!(again["token"] == attempt["token"] && again["epoch"].as_u64() > attempt["epoch"].as_u64(), "{again}");
    let done = persist(async || second.report(&attempt, "complete", json!({"result": 7})).await).await.with_status(200);
    assert_eq!(done["state"], "succeeded");
    let repeat = persist(async || gateway.report(&attempt, "complete", json!({"result": 8})).await).await;
    assert_eq!(repeat.with_status(200)["duplicate"], true);
    assert_eq!(second.get("/v1/jobs/a").await.json["result"], 7);

    second.take("r", 0).await.is_problem(409, "attempt_superseded", &["new request"]);
    let ahead = json!({"worker": "w", "request": "s", "epoch": 1_000_000});
    gateway.post_take(0, ahead).await.is_problem(503, "recovering", &["epoch"]);
    assert_eq!(second.get("/v1/jobs/b").await.json["attempts"], 0);

    let schemas = second.get("/openapi.json").await.json["components"]["schemas"].take();
    let fields = |object: &Value| BTreeSet::from_iter(object.as_object().unwrap().keys().cloned());
    assert_eq!(fields(&attempt), fields(&schemas["Attempt"]["properties"]));
    assert_eq!(fields(&done), fields(&schemas["AttemptStatus"]["properties"]));
}

#[tokio::test]
async fn an_outage_costs_no_lease_and_silence_does() {
    let cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let (leader, others) = cluster.roles().await;
    let http = cluster.http(&leader);
    http.enqueue("job", json!({})).await;
    let attempt = http.post_take(0, json!({"worker": "w", "request": 1, "lease_ms": 1500})).await.with_status(200);

    others.iter().for_each(|name| cluster.signal(name, Signal::SIGSTOP));
    let (waiting, ()) = tokio::join!(http.take("in the outage", 30_000), sleep(Duration::from_secs(5)));
    assert!([503, 504].contains(&waiting.status), "{waiting:?}");
    others.iter().for_each(|name| cluster.signal(name, Signal::SIGCONT));
    persist(async || http.report(&attempt, "heartbeat", json!({})).await).await.with_status(200);

    let next = persist(async || http.take("in the outage", 30_000).await).await.with_status(200);
    assert!(next["attempt"] == 2 && next["token"].as_u64() > attempt["token"].as_u64(), "{next}");
    http.report(&attempt, "complete", json!({})).await.is_problem(409, "attempt_superseded", &["lease"]);
}

#[tokio::test]
async fn a_heartbeat_tells_of_a_cancellation_or_a_timeout() {
    let cluster = Cluster::start(LONE).await;
    let http = cluster.http("replica-1");
    http.enqueue("unwanted", json!({})).await;
    let unwanted = http.next_job("1").await;
    assert_eq!(http.report(&unwanted, "heartbeat", json!({})).await.with_status(200)["state"], "running");
    cluster.client().cancel_job("unwanted").await.unwrap();
    http.report(&unwanted, "heartbeat", json!({})).await.is_problem(409, "attempt_superseded", &["cancelled"]);

    http.enqueue("slow", json!({"timeout_ms": 100, "at_most_once": true})).await;
    let slow = http.next_job("2").await;
    assert_eq!(slow["timeout_ms"], 100);
    until("it is told to stop", async || http.report(&slow, "heartbeat", json!({})).await.status == 409).await;
    assert_eq!(http.get("/v1/jobs/slow?wait=finished").await.json["state"], "lost");
    http.report(&slow, "heartbeat", json!({})).await.is_problem(409, "attempt_superseded", &["timed out"]);
}

#[tokio::test]
async fn a_job_is_snoozed_fails_is_retried_under_its_first_key_and_is_completed_by_a_transaction() {
    let cluster = Cluster::start(LONE).await;
    let http = cluster.http("replica-1");
    http.enqueue("job", json!({"max_attempts": 1})).await;
    let snoozed = http.report(&http.next_job("1").await, "snooze", json!({"delay_ms": 50})).await;
    assert_eq!(snoozed.with_status(200)["state"], "waiting");
    let failed = http.report(&http.next_job("2").await, "fail", json!({"error": "€".repeat(9000)})).await;
    assert_eq!(failed.with_status(200)["state"], "failed");

    cluster.client().retry_job("job", None).await.unwrap();
    let retry = http.next_job("3").await;
    assert!(retry["key"] == "job" && retry["retry_key"] == "job.retry" && retry["attempt"] == 3, "{retry}");
    http.report(&retry, "heartbeat", json!({})).await.with_status(200);
    let completes = json!({"completes": {"job_key": "job", "token": retry["token"], "result": 1}});
    assert_eq!(http.put("/v1/transactions/t", completes).await.with_status(200)["state"], "committed");
    assert_eq!(http.report(&retry, "complete", json!({})).await.with_status(200)["duplicate"], true);
    assert_eq!(http.get("/v1/jobs/job.retry").await.json["result"], 1);
}

#[tokio::test]
async fn takes_keep_to_pauses_limits_priorities_and_keys() {
    let cluster = Cluster::start(LONE).await;
    let http = cluster.http("replica-1");
    http.put("/v1/queues/q", json!({"paused": true, "max_running": 2})).await.with_status(200);
    http.enqueue("first", json!({"concurrency_key": "k"})).await;
    http.enqueue("second", json!({"concurrency_key": "k", "priority": 9})).await;
    http.enqueue("plain", json!({})).await;
    http.enqueue("urgent", json!({"priority": 5})).await;
    assert_eq!(http.take("1", 50).await.status, 204);

    http.put("/v1/queues/q", json!({"paused": false})).await.with_status(200);
    let (urgent, first) = (http.next_job("1").await, http.next_job("2").await);
    assert_eq!([&urgent["key"], &first["key"]], ["urgent", "first"]);
    assert_eq!(http.take("3", 0).await.status, 204);
    let (second, _) = tokio::join!(http.next_job("3"), http.report(&first, "complete", json!({})));
    assert_eq!(second["key"], "second");
    assert_eq!(http.get("/v1/queues/q").await.json["workers"], 1);
}

#[tokio::test]
async fn a_long_poll_whose_caller_has_gone_takes_no_job() {
    let cluster = Cluster::start("--replicas 1 --gateways 1 --shards 0 --workers 0").await;
    let (http, gateway) = (cluster.http("replica-1"), cluster.http("gateway-1"));
    tokio::select! {
        answer = gateway.take("abandoned", 50_000) => panic!("{answer:?}"),
        () = http.until_slots(1) => {}
    }
    http.until_slots(0).await;
    http.enqueue("job", json!({"at_most_once": true})).await;
    assert_eq!(http.next_job("r").await["attempt"], 1);
}

#[tokio::test]
async fn a_long_poll_whose_replica_has_died_loses_no_job() {
    let cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let (leader, others) = cluster.roles().await;
    let (http, doomed) = (cluster.http(&leader), cluster.http(&others[0]));
    let polling = async {
        http.until_slots(1).await;
        cluster.signal(&others[0], Signal::SIGKILL);
    };
    tokio::select! {
        answer = persist(async || doomed.take("orphaned", 50_000).await) => panic!("{answer:?}"),
        () = polling => {}
    }
    let job = json!({"queue": "q", "payload": 1, "at_most_once": true});
    persist(async || http.put("/v1/jobs/job", &job).await).await.with_status(200);
    assert_eq!(persist(async || http.take("r", 30_000).await).await.with_status(200)["key"], "job");
}

#[tokio::test]
async fn a_bad_call_is_refused_and_changes_nothing() {
    let cluster = Cluster::start(LONE).await;
    let http = cluster.http("replica-1");
    http.enqueue("job", json!({})).await;
    for (body, word) in [
        (json!({"worker": "w"}), "request"),
        (json!({"worker": "w", "request": ""}), "request"),
        (json!({"worker": "w", "request": null}), "request"),
        (json!({"worker": "", "request": "r"}), "worker"),
        (json!({"worker": "w", "request": "r", "lease_ms": 0}), "lease_ms"),
        (json!({"worker": "w", "request": "r", "lease": 5}), "lease"),
    ] {
        http.post_take(0, body).await.is_problem(400, "invalid", &[word]);
    }
    let attempt = http.next_job("r").await;
    http.report(&attempt, "complete", json!({"result": "x".repeat(5 << 20)})).await.is_problem(413, "too_large", &[]);
    http.report(&attempt, "complete", json!({"error": "no"})).await.is_problem(400, "invalid", &["error"]);
    http.report(&attempt, "snooze", json!({"delay_ms": u64::MAX})).await.is_problem(400, "invalid", &["delay_ms"]);
    for wrong in [json!({"key": "other", "token": attempt["token"]}), json!({"key": "job", "token": 99})] {
        http.report(&wrong, "complete", json!({})).await.is_problem(409, "attempt_superseded", &["token"]);
    }
    let job = http.get("/v1/jobs/job").await.json;
    assert!(job["state"] == "running" && job["attempts"] == 1, "{job}");
}

#[tokio::test]
async fn the_guides_worker_completes_and_fails_jobs() {
    let cluster = Cluster::start(LONE).await;
    let http = cluster.http("replica-1");
    let script = snippets(include_str!("../../../../docs/guides/http-workers.md"), "bash")[0];
    // Its work also warns, and for one payload prints what is not JSON.
    let script = script.replace("jq -c 'ascii_upcase';", "echo warning >&2; jq -c ascii_upcase | sed 's/.GARBLE//';");
    let mut shell = Command::new("bash");
    shell.args(["-o", "pipefail"]);
    shell.arg("-c").arg(script.replace("http://localhost:7401", &http.0)).env("no_proxy", "*");
    let _worker = Process::start(shell, cluster.site.path("worker.log"));

    let run = async |key: &str, payload: Value| {
        let job = json!({"queue": "shout", "payload": payload, "max_attempts": 1});
        http.put(&format!("/v1/jobs/{key}?wait=finished"), job).await.with_status(200)
    };
    assert_eq!(run("a%2Fb%20c", json!("say \"hi\"")).await["result"], "SAY \"HI\"");
    assert_mentions(run("number", json!(1)).await["error"].as_str().unwrap(), &["jq: error"]);
    for (key, payload) in [("large", "a".repeat(70_000)), ("garbled", "garble".into())] {
        assert_mentions(run(key, json!(payload)).await["result"].as_str().unwrap(), &["gavel: result dropped: "]);
    }
}

#[tokio::test]
async fn an_ending_counts_though_its_result_or_its_error_cannot_be_kept_as_it_is() {
    let cluster = Cluster::start(LONE).await;
    let http = cluster.http("replica-1");
    let deep = (0..100).fold(json!(1), |inner, _| json!([inner]));
    for (key, result) in [("large", json!("x".repeat(70_000))), ("deep", deep)] {
        http.enqueue(key, json!({})).await;
        http.report(&http.next_job(key).await, "complete", json!({"result": result})).await.with_status(200);
        let job = http.get(&format!("/v1/jobs/{key}")).await.json;
        assert_eq!(job["state"], "succeeded");
        assert_eq!(job["result"], format!("gavel: result dropped: {}", job["result_dropped"].as_str().unwrap()));
    }
    assert_mentions(&cluster.cli("job get large").await.exits(0).stdout, &["result dropped", "70002 bytes"]);
    let is_counted = async || http.get("/metrics").await.text.contains("gavel_job_results_dropped_total 2\n");
    until("both are counted", is_counted).await;

    http.enqueue("cut", json!({"max_attempts": 1})).await;
    let body = format!(r#"{{"token": {}, "error": "half \ud83d"}}"#, http.next_job("cut").await["token"]);
    let _connection = http.post_raw("/v1/jobs/cut/fail", &body, "").await;
    assert_mentions(http.get("/v1/jobs/cut?wait=finished").await.json["error"].as_str().unwrap(), &["half \u{fffd}"]);
}

#[tokio::test]
async fn bytes_after_a_take_do_not_hide_that_its_caller_has_gone() {
    let cluster = Cluster::start(LONE).await;
    let http = cluster.http("replica-1");
    for tail in ["\r\n", "GET /healthz HTTP/1.1\r\nhost: localhost\r\n\r\n"] {
        let connection =
            http.post_raw("/v1/queues/q/take?wait_ms=300000", r#"{"worker": "w", "request": "r"}"#, tail).await;
        http.until_slots(1).await;
        drop(connection);
        http.until_slots(0).await;
    }
}

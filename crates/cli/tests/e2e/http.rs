//! The HTTP interface, apart from what other subjects show of it.

use std::collections::BTreeSet;

use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;

fn fields(object: &Value) -> BTreeSet<&String> {
    object.as_object().unwrap().keys().collect()
}

#[tokio::test]
async fn each_path_in_the_schema_takes_exactly_the_methods_listed() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let http = cluster.http("replica-1");
    let schema = http.get("/openapi.json").await.with_status(200);
    let paths = schema["paths"].as_object().unwrap();
    for promised in ["/v1/transactions/{key}", "/v1/jobs/{key}", "/v1/status", "/metrics", "/healthz", "/readyz", "/"] {
        assert!(paths.contains_key(promised), "{promised}");
    }
    for (path, operations) in paths {
        for method in [Method::GET, Method::PUT, Method::POST, Method::DELETE, Method::PATCH] {
            let is_listed = operations.get(method.as_str().to_lowercase()).is_some();
            let answer = http.send(method.clone(), &path.replace("{key}", "k"), "{}").await;
            assert_eq!(answer.status != 405, is_listed, "{method} {path}: {answer:?}");
        }
    }
}

#[tokio::test]
async fn answers_have_the_fields_that_the_schema_lists() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let http = cluster.http("replica-1");
    let schema = http.get("/openapi.json").await.json;
    let answers = [
        ("Transaction", http.put("/v1/transactions/k", movement_json(&[(0, 1)])).await),
        ("Job", http.put("/v1/jobs/k", json!({"queue": "q", "payload": 1})).await),
        ("Queue", http.get("/v1/queues/q").await),
        ("QueueLimits", http.put("/v1/queues/q", "{}").await),
        ("BulkResult", http.send(Method::POST, "/v1/bulk/retry", json!({"state": "lost", "all": true})).await),
        ("Status", http.get("/v1/status").await),
        ("Problem", http.get("/v1/jobs/unknown").await),
    ];
    for (name, answer) in answers {
        assert_eq!(fields(&answer.json), fields(&schema["components"]["schemas"][name]["properties"]), "{name}");
    }

    let _worker = ManualWorker::start(&cluster.connect(), &["other"], 1);
    cluster.kill("shard-0").await;
    http.put("/v1/transactions/open?wait=saved", movement_json(&[(0, 1)])).await;
    let listings = [
        ("ClusterView", "/v1/cluster", ""),
        ("ReplicaView", "/v1/cluster", "/replicas/0"),
        ("Sample", "/v1/activity", "/samples/0"),
        ("Reign", "/v1/epochs", "/epochs/0"),
        ("Shard", "/v1/shards", "/shards/0"),
        ("Worker", "/v1/workers", "/workers/0"),
        ("OpenTransaction", "/v1/transactions", "/transactions/0"),
        ("History", "/v1/transactions/k/history", ""),
        ("Event", "/v1/jobs/k/history", "/events/0"),
    ];
    for (name, path, pointer) in listings {
        let item = until_some(name, async || http.get(path).await.json.pointer(pointer).cloned()).await;
        assert_eq!(fields(&item), fields(&schema["components"]["schemas"][name]["properties"]), "{name}");
    }
}

#[tokio::test]
async fn probes_metrics_and_the_console_are_on_every_replica() {
    let cluster = Cluster::start_steady("--replicas 3 --shards 0 --workers 0").await;
    let (leader, _) = cluster.roles().await;
    for name in cluster.replicas() {
        let http = cluster.http(&name);
        assert_eq!([http.get("/healthz").await.status, http.get("/readyz").await.status], [200; 2]);
        assert_mentions(&http.get("/metrics").await.text, &[&format!("gavel_leader {}", u8::from(name == leader))]);
        assert_mentions(http.get("/").await.headers["content-type"].to_str().unwrap(), &["text/html"]);
        let status = http.get("/v1/status").await.with_status(200);
        assert_eq!(status["leader"], leader);
        assert_eq!(status["role"], if name == leader { "leader" } else { "follower" });
    }
}

#[tokio::test]
async fn a_job_can_be_awaited_listed_retried_and_cancelled() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let (http, body) = (cluster.http("replica-1"), json!({"queue": "q", "payload": [1], "max_attempts": 1}));
    assert_eq!(http.put("/v1/jobs/j", &body).await.with_status(200)["state"], "waiting");
    assert_eq!(http.put("/v1/jobs/j?wait=started&wait_ms=100", &body).await.with_status(202)["state"], "waiting");

    let mut worker = ManualWorker::start(&cluster.connect(), &["q"], 1);
    assert_eq!(http.get("/v1/jobs/j?wait=started").await.with_status(200)["state"], "running");
    assert_eq!(http.get("/v1/queues").await.with_status(200)["queues"][0]["running"], 1);
    worker.next().await.fail("broken");
    assert_eq!(http.get("/v1/jobs/j?wait=finished").await.with_status(200)["error"], "broken");
    assert_eq!(http.get("/v1/jobs?state=failed").await.with_status(200)["jobs"][0]["spec"]["payload"], json!([1]));

    assert_eq!(http.send(Method::POST, "/v1/jobs/j/retry?new_key=k", "").await.with_status(200)["retry_of"], "j");
    assert_eq!(http.send(Method::POST, "/v1/jobs/k/cancel", "").await.with_status(200)["state"], "cancelled");
}

#[tokio::test]
async fn keys_and_payloads_come_back_unchanged() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 1").await;
    let payload = r#"{"big":123456789012345678901234567890,"text":"é\n"}"#;
    let body = format!(r#"{{"queue": "default", "payload": {payload}}}"#);
    let answer = cluster.http("replica-1").put("/v1/jobs/caf%C3%A9%2F1%20?wait=finished", body).await;
    assert_mentions(&answer.text, &[payload]);
    assert_eq!(cluster.client().get_job("café/1 ").await.unwrap().result, payload);
}

#[tokio::test]
async fn a_full_cluster_says_when_to_come_back_and_finishes_what_it_holds() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0 -- --backlog-mib 1 --shelf-gib 0").await;
    let (http, body) = (cluster.http("replica-1"), json!({"queue": "default", "payload": "x".repeat(50_000)}));
    let mut accepted = 0;
    let refusal = loop {
        let answer = http.put(&format!("/v1/jobs/{accepted}"), &body).await;
        if answer.status != 200 {
            break answer;
        }
        accepted += 1;
        assert!(accepted < 30, "the backlog has no limit");
    };
    refusal.is_problem(429, "overloaded", &[]);
    assert_eq!(refusal.headers["retry-after"], "1");
    assert_eq!(refusal.json["retry_after_ms"], 100);
    assert_eq!(http.put("/v1/jobs/0", &body).await.with_status(200)["duplicate"], true);

    let _worker = Process::start(cluster.command(["worker", "--echo"]), cluster.site.path("worker.log"));
    for n in 0..accepted {
        assert_eq!(http.get(&format!("/v1/jobs/{n}?wait=finished")).await.with_status(200)["state"], "succeeded");
    }
    assert_eq!(http.put(&format!("/v1/jobs/{accepted}"), &body).await.with_status(200)["duplicate"], false);
}

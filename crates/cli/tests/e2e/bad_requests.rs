//! Malformed and oversized requests get an error that names the fault, and change nothing.

use gavel_sdk::{Code, JobSpec, JobWait, proto::limits};
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::harness::*;

async fn assert_untouched_and_well(cluster: &Cluster) {
    assert_eq!(cluster.until_serving("replica-1").await.applied_operations, 0);
    cluster.commit(movement("k", &[(0, 1)]).job(job("k"))).await;
}

#[tokio::test]
async fn malformed_transactions_are_refused() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let (http, part) = (cluster.http("replica-1"), json!({"shard": "shard-0", "payload": 1}));
    let twin = json!({"key": "twin", "queue": "q", "payload": 1});
    let cases = [
        (json!({}), "parts"),
        (json!({"parts": []}), "part"),
        (json!({"parts": 7}), "7"),
        (json!({"parts": [{"payload": 1}]}), "shard"),
        (json!({"parts": [part], "jbos": []}), "jbos"),
        (json!({"parts": [part], "jobs": [twin, twin]}), "twin"),
        (json!({"parts": [part], "jobs": [{"queue": "", "payload": 1}]}), "queue"),
    ];
    for (body, fault) in cases {
        http.put("/v1/transactions/k", body).await.is_problem(400, "invalid", &[fault]);
    }
    let early = json!({"parts": [{"shard": "shard-9", "payload": 1}]});
    http.put("/v1/transactions/k", early).await.is_problem(503, "shard_unavailable", &["shard-9", "has not joined"]);
    for not_json in ["", "{", "[1,", "\0", &"[".repeat(100_000)] {
        http.put("/v1/transactions/k", not_json).await.is_problem(400, "invalid", &[]);
    }
    for (query, fault) in [("wait=forever", "forever"), ("wait_ms=soon", "wait_ms"), ("wiat=saved", "wiat")] {
        let answer = http.put(&format!("/v1/transactions/k?{query}"), json!({"parts": [part]})).await;
        answer.is_problem(400, "invalid", &[fault]);
    }
    assert_untouched_and_well(&cluster).await;
}

#[tokio::test]
async fn malformed_jobs_are_refused() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let http = cluster.http("replica-1");
    let cases = [
        (json!({"queue": "", "payload": 1}), "queue"),
        (json!({"queue": "q", "payload": 1, "priority": "high"}), "high"),
        (json!({"queue": "q", "payload": 1, "delay_ms": -1}), "-1"),
        (json!({"queue": "q", "payload": 1, "max_attempts": 0}), "max_attempts"),
        (json!({"queue": "q", "payload": 1, "dealy_ms": 1}), "dealy_ms"),
    ];
    for (body, fault) in cases {
        http.put("/v1/jobs/k", body).await.is_problem(400, "invalid", &[fault]);
    }
    http.put("/v1/jobs/%ff", json!({"queue": "q", "payload": 1})).await.is_problem(400, "invalid", &[]);
    http.get("/v1/no-such-thing").await.is_problem(404, "invalid", &["no route"]);
    assert_untouched_and_well(&cluster).await;
}

#[tokio::test]
async fn oversized_requests_are_told_the_limit() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let (http, client) = (cluster.http("replica-1"), cluster.client());
    let job_of = |bytes| json!({"queue": "q", "payload": "x".repeat(bytes)});
    for limit in [limits::PAYLOAD_BYTES, limits::FRAME_BYTES] {
        http.put("/v1/jobs/k", job_of(limit)).await.is_problem(413, "too_large", &["bytes"]);
        let by_sdk = client.enqueue(JobSpec::new("q", vec![0; limit + 1])).await.unwrap_err();
        assert_eq!(by_sdk.code(), Code::TooLarge);
    }
    let too_wide = movement("k", &(0..=limits::PARTS).map(|shard| (shard, 1)).collect::<Vec<_>>());
    let refusals = [
        (client.transact(too_wide).await.unwrap_err(), limits::PARTS),
        (client.enqueue(job(&"k".repeat(limits::KEY_BYTES + 1))).await.unwrap_err(), limits::KEY_BYTES),
        (client.enqueue(JobSpec::new("q".repeat(limits::NAME_BYTES + 1), "")).await.unwrap_err(), limits::NAME_BYTES),
    ];
    for (refusal, limit) in refusals {
        assert!(matches!(refusal.code(), Code::Invalid | Code::TooLarge), "{refusal}");
        assert_mentions(&refusal.problem.detail, &[&limit.to_string()]);
    }
    assert_untouched_and_well(&cluster).await;

    let largest = JobSpec::new("q".repeat(limits::NAME_BYTES), vec![0; limits::PAYLOAD_BYTES]);
    client.enqueue(largest.key("k".repeat(limits::KEY_BYTES))).await.unwrap();
}

#[tokio::test]
async fn extreme_numbers_break_nothing() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 1").await;
    let (http, client) = (cluster.http("replica-1"), cluster.client());
    for field in ["delay_ms", "timeout_ms", "backoff_ms"] {
        let path = format!("/v1/jobs/{field}?wait_ms={}", u64::MAX);
        let answer = http.put(&path, json!({"queue": "default", "payload": 1, field: u64::MAX})).await;
        assert!(matches!(answer.status, 200 | 400), "{answer:?}");
    }
    let patient = client.transact(movement("patient", &[(0, 1)]).vote_timeout(std::time::Duration::MAX)).await;
    assert!(patient.as_ref().err().is_none_or(|error| error.code() == Code::Invalid), "{patient:?}");
    assert_eq!(client.submit_job(job("after"), JobWait::Finished).await.unwrap().result, "after");
}

#[tokio::test]
async fn garbage_on_either_port_is_dropped() {
    let cluster = Cluster::start("--replicas 3 --shards 1 --workers 0").await;
    let argv = &cluster.node("replica-1").argv;
    let peer_address = argv.iter().find_map(|argument| argument.strip_prefix("replica-1=")?.split(',').next());
    let mut noise = fastrand::Rng::with_seed(1);
    for address in [&cluster.site.address(0), peer_address.unwrap()] {
        for garbage in [vec![0xff; 4096], vec![0; 4096], (0..4096).map(|_| noise.u8(..)).collect()] {
            let mut stream = TcpStream::connect(address).await.unwrap();
            stream.write_all(&garbage).await.unwrap();
            let mut answer = Vec::new();
            let hung_up = tokio::time::timeout(PATIENCE, stream.read_to_end(&mut answer)).await;
            assert!(hung_up.is_ok(), "{address} is still listening to garbage");
        }
    }
    assert_untouched_and_well(&cluster).await;
}

#[tokio::test]
async fn a_queue_whose_name_has_stray_spaces_is_refused() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let http = cluster.http("replica-1");
    for queue in [" mail", "mail ", " ", "mail\u{a0}", "\u{feff}mail"] {
        let job = serde_json::json!({"queue": queue, "payload": 1});
        http.put("/v1/jobs/j", &job).await.is_problem(400, "invalid", &["queue", "space"]);
        let transaction = serde_json::json!({"jobs": [job]});
        http.put("/v1/transactions/t", transaction).await.is_problem(400, "invalid", &["queue", "space"]);
        assert_mentions(&run(cluster.command(["worker", "--queue", queue, "--", "true"])).await.stderr, &["space"]);
    }
    http.put("/v1/jobs/j", r#"{"queue": "é mail ü", "payload": 1}"#).await.with_status(200);
}

#[tokio::test]
async fn a_query_that_is_not_utf8_is_refused() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let http = cluster.http("replica-1");
    for (method, path) in [
        ("PUT", "/v1/jobs/-?key="),
        ("PUT", "/v1/transactions/-?wait=saved&key="),
        ("GET", "/v1/jobs/-/history?key="),
        ("POST", "/v1/jobs/k/retry?new_key="),
        ("GET", "/v1/jobs?state=waiting&prefix="),
        ("GET", "/v1/jobs?state=waiting&queue="),
    ] {
        let answer = http.send(method.parse().unwrap(), &format!("{path}m%FCller"), "").await;
        answer.is_problem(400, "invalid", &["query", "UTF-8"]);
    }
    let saved = http.put("/v1/jobs/-?key=%EF%BF%BD%2B+%25FC", json!({"queue": "q", "payload": 1})).await;
    assert_eq!(saved.with_status(200)["key"], "\u{fffd}+ %FC");
}

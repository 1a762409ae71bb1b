//! Idempotency keys: a key never has a second effect.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use gavel_sdk::{Code, JobSpec, JobState, JobWait, Transaction, TransactionState, TransactionWait, new_key};
use nix::sys::signal::Signal::SIGKILL;
use serde_json::json;
use tokio::task::JoinSet;
use uuid::{NoContext, Timestamp, Uuid};

use crate::harness::*;

const REFERENCE: &str = include_str!("../../../../docs/reference/keys.md");
/// What `key_reused` must say, since a caller who only changed the key would have the work done twice.
const READ_FIRST: [&str; 2] = ["may have taken effect", "read it before using a new key"];

#[tokio::test]
async fn copies_that_race_through_every_replica_have_one_effect() {
    let cluster = Cluster::start("--replicas 3 --shards 2 --workers 0").await;
    let clients: Vec<_> = cluster.replicas().iter().map(|name| cluster.client_of(name)).collect();
    for round in 1..=20 {
        let copy = |client: &gavel_sdk::Client| {
            let (client, spec) = (client.clone(), movement(&format!("t{round}"), &[(0, 1), (1, 1)]));
            async move { client.submit_transaction(spec, TransactionWait::Applied).await.unwrap() }
        };
        let answers = clients.iter().cycle().take(12).map(copy).collect::<JoinSet<_>>().join_all().await;
        assert!(answers.iter().all(|answer| answer.state() == TransactionState::Committed));
        assert!(answers.iter().filter(|answer| !answer.duplicate).count() <= 1, "{answers:?}");
        assert_eq!([cluster.stock(0).await, cluster.stock(1).await], [(round, 0); 2]);
    }
}

#[tokio::test]
async fn a_key_with_another_body_is_refused_whether_open_or_finished() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let (client, http) = (cluster.client(), cluster.http("replica-1"));
    cluster.commit(movement("k", &[(0, 1)])).await;
    http.put("/v1/transactions/k", movement_json(&[(0, 2)])).await.is_problem(422, "key_reused", &READ_FIRST);
    assert_eq!(cluster.stock(0).await, (1, 0));

    // Jobs have keys of their own.
    assert!(!client.enqueue(job("k")).await.unwrap().duplicate);
    for finished in [false, true] {
        if finished {
            client.cancel_job("k").await.unwrap();
        }
        assert!(client.enqueue(job("k")).await.unwrap().duplicate);
        for other in [JobSpec::new("default", "other").key("k"), job("k").priority(1)] {
            assert_eq!(client.enqueue(other).await.unwrap_err().code(), Code::KeyReused);
        }
    }
}

#[tokio::test]
async fn the_same_request_is_the_same_through_http_the_cli_and_the_sdk() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let http = cluster.http("replica-1");
    let spaced = r#"{ "parts": [ { "payload": { "item": "sku", "add": 1 }, "shard": "shard-0" } ] }"#;
    assert_eq!(http.put("/v1/transactions/t", spaced).await.with_status(200)["duplicate"], false);
    let by_cli = cluster.cli(r#"txn submit t --json --part shard-0={"item":"sku","add":1}"#).await;
    assert_eq!(by_cli.exits(0).json()["duplicate"], true);
    assert!(cluster.client().transact(movement("t", &[(0, 1)])).await.unwrap().duplicate);

    http.put("/v1/jobs/j", json!({"queue": "default", "payload": [1]})).await.with_status(200);
    assert_eq!(cluster.cli("job submit j --json --payload [1]").await.exits(0).json()["duplicate"], true);
}

#[tokio::test]
async fn a_retry_may_change_its_traces_and_relative_times_and_the_first_stands() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 1").await;
    let http = cluster.http("replica-1");
    let first = movement("t", &[(0, 1)]).job(JobSpec::new("default", "1").traceparent(traceparent(1)));
    cluster.commit(first).await;
    let untraced = movement("t", &[(0, 1)]).job(JobSpec::new("default", "1"));
    assert!(cluster.client().transact(untraced).await.unwrap().duplicate);

    let mut retry = movement_json(&[(0, 1)]);
    retry["vote_timeout_ms"] = json!(1234);
    retry["jobs"] = json!([{"queue": "default", "payload": 1, "delay_ms": 3_600_000}]);
    assert_eq!(http.put("/v1/transactions/t", &retry).await.with_status(200)["duplicate"], true);
    assert_eq!(http.get("/v1/jobs/t.job-0?wait=finished").await.with_status(200)["state"], "succeeded");
    assert_eq!(cluster.stock(0).await, (1, 0));

    let delayed = |delay_ms: u64| json!({"queue": "default", "payload": 1, "delay_ms": delay_ms});
    http.put("/v1/jobs/j", delayed(3_600_000)).await.with_status(200);
    let repeat = http.put("/v1/jobs/j?wait=started&wait_ms=300", delayed(0)).await;
    assert_eq!((&repeat.json["duplicate"], &repeat.json["state"]), (&json!(true), &json!("waiting")));
}

#[tokio::test]
async fn a_json_payload_may_be_formatted_again_but_no_digit_may_change() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 1").await;
    let (client, http) = (cluster.client(), cluster.http("replica-1"));
    let by_grpc = |payload: &'static str| client.enqueue(JobSpec::new("default", payload).key("j"));
    let over_http = |payload| format!(r#"{{"queue": "default", "payload": {payload}}}"#);

    let first = r#"{ "b": "\u00e9", "a": 9007199254740993 }"#;
    by_grpc(first).await.unwrap();
    assert!(by_grpc(r#"{"a":9007199254740993,"b":"é"}"#).await.unwrap().duplicate);
    assert_eq!(http.put("/v1/jobs/j", over_http(first)).await.with_status(200)["duplicate"], true);
    // The worker answers with the payload that it was given.
    assert_eq!(client.wait_for_job("j", JobWait::Finished).await.unwrap().result, first);

    let same_as_a_float = r#"{"a":9007199254740992,"b":"é"}"#;
    assert_eq!(by_grpc(same_as_a_float).await.unwrap_err().code(), Code::KeyReused);
    http.put("/v1/jobs/j", over_http(same_as_a_float)).await.is_problem(422, "key_reused", &READ_FIRST);
}

#[tokio::test]
async fn a_transaction_whose_job_is_on_record_is_told_to_read_that_job() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let http = cluster.http("replica-1");
    let mut order = movement_json(&[(0, 1)]);
    order["jobs"] = json!([{"key": "ship", "queue": "default", "payload": 1}]);
    http.put("/v1/transactions/first", &order).await.with_status(200);
    http.put("/v1/transactions/second", &order).await.is_problem(422, "key_reused", &READ_FIRST);
}

#[tokio::test]
async fn outcomes_outlive_the_log_and_a_crash_of_every_node() {
    let mut cluster = Cluster::start(&format!("--replicas 3 --shards 1 --workers 1 -- {SMALL_LOG}")).await;
    let client = cluster.client();
    let specs = [movement("refused", &[(0, -1)]), movement("committed", &[(0, 5)]), movement(&new_key(), &[(0, 5)])];
    let mut outcomes = Vec::new();
    for spec in &specs {
        outcomes.push(client.submit_transaction(spec.clone(), TransactionWait::Applied).await.unwrap());
    }
    client.submit_job(job("done"), JobWait::Finished).await.unwrap();
    let written = cluster.until_serving(&cluster.roles().await.0).await.last_index;
    cluster.compact_past(written, &["replica-1", "replica-2", "replica-3"]).await;

    cluster.stop(SIGKILL).await;
    cluster.start_again().await;
    for name in cluster.replicas() {
        let client = cluster.client_of(&name);
        for (spec, first) in specs.iter().zip(&outcomes) {
            assert_eq!(client.transact(spec.clone()).await.unwrap(), Transaction { duplicate: true, ..first.clone() });
        }
        let done = client.enqueue(job("done")).await.unwrap();
        assert_eq!((done.state(), done.attempts, done.result), (JobState::Succeeded, 1, "done".into()));
    }
    assert_eq!(cluster.stock(0).await, (10, 0));
}

#[tokio::test]
async fn a_timed_key_expires_and_never_runs_again_while_any_other_is_kept() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0 -- --key-retention 2s").await;
    let (client, http, timed) = (cluster.client(), cluster.http("replica-1"), new_key());
    cluster.commit(movement("untimed", &[(0, 1)])).await;
    cluster.commit(movement(&timed, &[(0, 1)])).await;

    let refusal = until_some("the key expires", async || client.transact(movement(&timed, &[(0, 1)])).await.err());
    assert_eq!(refusal.await.code(), Code::KeyExpired);
    http.get(&format!("/v1/transactions/{timed}")).await.is_problem(410, "key_expired", &[]);
    assert!(client.transact(movement("untimed", &[(0, 1)])).await.unwrap().duplicate);
    assert_eq!(cluster.stock(0).await, (2, 0));
}

fn uuid_made_at(time: SystemTime) -> String {
    let time = time.duration_since(UNIX_EPOCH).unwrap();
    Uuid::new_v7(Timestamp::from_unix(NoContext, time.as_secs(), time.subsec_nanos())).to_string()
}

fn ulid_made_at(time: SystemTime) -> String {
    let millis = time.duration_since(UNIX_EPOCH).unwrap().as_millis();
    let digit = |place: u32| char::from(b"0123456789ABCDEFGHJKMNPQRSTVWXYZ"[(millis >> (5 * place)) as usize % 32]);
    String::from_iter((0..10).rev().map(digit)) + "TSV4RRFFQ69G5FAV"
}

/// Returns a time within its life that its retention period has passed.
async fn cluster_with_a_past() -> (Cluster, SystemTime) {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0 -- --key-retention 2s").await;
    let (client, then) = (cluster.client(), SystemTime::now());
    let later = uuid_made_at(then + Duration::from_millis(1));
    until("it is past", async || client.get_job(&later).await.unwrap_err().code() == Code::KeyExpired).await;
    (cluster, then)
}

#[tokio::test]
async fn an_unknown_key_from_before_the_retention_period_is_not_run_unless_it_is_from_before_the_cluster() {
    let (cluster, then) = cluster_with_a_past().await;
    for key in [uuid_made_at(then), ulid_made_at(then)] {
        cluster.cli(&format!("job submit {key}")).await.complains(5, &["key_expired"]);
    }
    let hour = Duration::from_secs(3600);
    cluster
        .cli(&format!("job submit {}", uuid_made_at(then + hour)))
        .await
        .complains(6, &["conflict", "set the clock"]);
    for key in [uuid_made_at(then - hour), ulid_made_at(then - hour), uuid_made_at(then + 3 * 365 * 24 * hour)] {
        for (key, duplicate) in [(key.to_uppercase(), false), (key.to_lowercase(), true)] {
            assert_eq!(cluster.cli(&format!("job submit {key} --json")).await.exits(0).json()["duplicate"], duplicate);
            cluster.cli(&format!("job history {key}")).await.exits(0);
        }
    }
}

/// The times in the document's examples are replaced by one that is past, so a key that carries its time is refused.
#[tokio::test]
async fn the_guarantees_say_which_keys_expire() {
    let (cluster, then) = cluster_with_a_past().await;
    let dated = |key: &str| {
        key.replace("016f5e66-e800", &uuid_made_at(then)[..13]).replace("01ARZ3NDEK", &ulid_made_at(then)[..10])
    };
    let examples = |verdict: &str| {
        let rows = REFERENCE.lines().filter(|line| line.ends_with(&format!("| {verdict} |")));
        let cells = rows.map(|row| row.split('|').nth(2).unwrap());
        Vec::from_iter(cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)))
    };
    let (expiring, kept) = (examples("for the retention period"), examples("for good"));
    assert!(expiring.iter().any(|key| key.contains(".job-")) && !kept.is_empty(), "{expiring:?} {kept:?}");
    for key in expiring.into_iter().map(dated) {
        cluster.cli(&format!("job submit {key}")).await.complains(5, &["key_expired"]);
    }
    for key in kept.into_iter().map(dated) {
        cluster.cli(&format!("job submit {key}")).await.exits(0);
    }
}

#[tokio::test]
async fn a_result_of_null_is_the_same_over_http_and_differs_from_none() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let (client, http) = (cluster.client(), cluster.http("replica-1"));
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 1);
    client.enqueue(job("j")).await.unwrap();
    let held = worker.next().await;
    let (job_key, token) = ("j".into(), held.attempt.token);
    let completes = Some(gavel_sdk::proto::Completion { job_key, token, result: "null".into() });
    cluster.commit(gavel_sdk::TransactionSpec { completes, ..movement("t", &[(0, 1)]) }).await;

    let mut body = movement_json(&[(0, 1)]);
    body["completes"] = json!({"job_key": "j", "token": token, "result": null});
    assert_eq!(http.put("/v1/transactions/t", &body).await.with_status(200)["duplicate"], true);
    body["completes"] = json!({"job_key": "j", "token": token});
    http.put("/v1/transactions/t", &body).await.is_problem(422, "key_reused", &[]);
}

#[tokio::test]
async fn a_backoff_must_match_even_if_the_job_will_never_use_it() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let http = cluster.http("replica-1");
    let job = |backoff| json!({"queue": "q", "payload": 1, "at_most_once": true, "backoff_ms": backoff});
    http.put("/v1/jobs/j", job(None)).await.with_status(200);
    assert_eq!(http.put("/v1/jobs/j", job(Some(1000))).await.with_status(200)["duplicate"], true);
    http.put("/v1/jobs/j", job(Some(5))).await.is_problem(422, "key_reused", &[]);
}

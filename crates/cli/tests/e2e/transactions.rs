//! Two-phase commit, and the jobs that ride on it.

use std::time::Duration;

use gavel_sdk::{AbortCause, Code, JobSpec, JobState, JobWait, TransactionState, TransactionWait};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use serde_json::json;
use tokio::task::JoinSet;

use crate::harness::*;

#[tokio::test]
async fn one_refusal_aborts_every_part_and_job_and_says_why() {
    let cluster = Cluster::start("--replicas 1 --shards 2 --workers 1").await;
    let http = cluster.http("replica-1");
    cluster.commit(movement("restock", &[(0, 10)])).await;
    let mut order = movement_json(&[(0, -4), (1, -1)]);
    order["jobs"] = json!([{"key": "ship", "queue": "default", "payload": 1}]);

    let outcome = http.put("/v1/transactions/order?wait=applied", order).await.with_status(200);
    assert_eq!((&outcome["state"], &outcome["parts"][1]["vote"]), (&json!("aborted"), &json!("no")));
    assert_mentions(outcome["reason"].as_str().unwrap(), &["shard-1", "0 available"]);
    assert_eq!(cluster.stock(0).await, (10, 0));
    http.get("/v1/jobs/ship").await.is_problem(404, "not_found", &[]);
    assert!(!cluster.client().enqueue(job("ship")).await.unwrap().duplicate, "the abort frees the job's key");
}

#[tokio::test]
async fn a_commit_returns_each_shards_result_and_enqueues_its_jobs() {
    let cluster = Cluster::start("--replicas 1 --shards 2 --workers 1").await;
    let http = cluster.http("replica-1");
    cluster.commit(movement("restock", &[(0, 10), (1, 20)])).await;
    let mut order = movement_json(&[(0, -1), (1, -2)]);
    order["jobs"] = json!([{"queue": "default", "payload": 1}, {"key": "named", "queue": "default", "payload": 2}]);

    let outcome = http.put("/v1/transactions/order", order).await.with_status(200);
    assert_eq!(outcome["parts"][0]["result"], json!({"available": 9}));
    assert_eq!(outcome["parts"][1]["result"], json!({"available": 18}));
    assert_eq!(outcome["jobs"], json!(["order.job-0", "named"]));
    for (key, result) in [("order.job-0", "1"), ("named", "2")] {
        assert_eq!(cluster.client().wait_for_job(key, JobWait::Finished).await.unwrap().result, result);
    }
}

#[tokio::test]
async fn parts_on_one_shard_count_against_each_other() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    cluster.commit(movement("restock", &[(0, 2), (0, 3)])).await;
    let greedy = cluster.client().submit_transaction(movement("", &[(0, -3), (0, -3)]), TransactionWait::Applied).await;
    assert_eq!(greedy.unwrap().abort_cause(), AbortCause::Refused);
    assert_eq!(cluster.stock(0).await, (5, 0));
}

#[tokio::test]
async fn sixty_four_shards_commit_together_or_not_at_all() {
    let cluster = Cluster::start("--replicas 1 --shards 64 --workers 0").await;
    let mut amounts: Vec<_> = (0..64).map(|shard| (shard, 2)).collect();
    cluster.commit(movement("all", &amounts)).await;
    amounts[63].1 = -3;
    let refused = cluster.client().submit_transaction(movement("none", &amounts), TransactionWait::Applied).await;
    assert_eq!(refused.unwrap().abort_cause(), AbortCause::Refused);
    for shard in 0..64 {
        assert_eq!(cluster.stock(shard).await, (2, 0));
    }
}

#[tokio::test]
async fn a_hot_item_sells_exactly_its_stock() {
    let cluster = Cluster::start("--replicas 3 --shards 2 --workers 0").await;
    cluster.commit(movement("restock", &[(0, 300)])).await;
    let client = cluster.client();
    let buy = |_| {
        let client = client.clone();
        async move { client.submit_transaction(movement("", &[(0, -1), (1, 1)]), TransactionWait::Applied).await }
    };
    let outcomes = (0..500).map(buy).collect::<JoinSet<_>>().join_all().await;
    let refused = outcomes.into_iter().filter(|outcome| outcome.as_ref().unwrap().abort_cause() == AbortCause::Refused);
    assert_eq!(refused.count(), 200);
    assert_eq!([cluster.stock(0).await, cluster.stock(1).await], [(0, 0), (300, 0)]);
}

#[tokio::test]
async fn a_caller_waits_for_saved_decided_or_applied_and_gets_202_if_that_takes_too_long() {
    let cluster = Cluster::start("--replicas 1 --shards 2 --workers 0").await;
    let (http, body) = (cluster.http("replica-1"), movement_json(&[(0, 1), (1, 1)]));
    let put = async |query: &str| {
        let answer = http.put(&format!("/v1/transactions/t?{query}"), &body).await;
        (answer.status, answer.json["state"].clone(), answer.json["applied"] == true)
    };

    cluster.signal("shard-1", SIGSTOP);
    assert_eq!(put("wait=saved").await, (200, json!("pending"), false));
    assert_eq!(put("wait_ms=200").await, (202, json!("pending"), false));

    until("shard-0 has voted", async || cluster.http("shard-0").get("/status").await.json["prepared"] == 1).await;
    // Its answers arrive in order, so once a later one is in, so is the vote.
    cluster.commit(movement("later", &[(0, 0)])).await;
    cluster.signal("shard-0", SIGSTOP);
    cluster.signal("shard-1", SIGCONT);
    assert_eq!(put("wait=decided").await, (200, json!("committed"), false));
    assert_eq!(put("wait=applied&wait_ms=200").await, (202, json!("committed"), false));

    cluster.signal("shard-0", SIGCONT);
    assert_eq!(put("wait=applied").await, (200, json!("committed"), true));
    assert_eq!([cluster.stock(0).await, cluster.stock(1).await], [(1, 0); 2]);
}

#[tokio::test]
async fn a_shard_that_misses_the_deadline_aborts_the_transaction_and_its_late_vote_changes_nothing() {
    let cluster = Cluster::start("--replicas 1 --shards 2 --workers 0").await;
    let client = cluster.client();
    cluster.commit(movement("restock", &[(0, 5), (1, 5)])).await;
    cluster.signal("shard-1", SIGSTOP);
    let hasty = movement("hasty", &[(0, -1), (1, -1)]).vote_timeout(Duration::from_secs(1));
    let outcome = client.transact(hasty).await.unwrap();
    assert_eq!(outcome.abort_cause(), AbortCause::TimedOut);
    assert_eq!(outcome.reason().unwrap(), "shard-1 did not vote in time");

    cluster.signal("shard-1", SIGCONT);
    let outcome = client.wait_for_transaction("hasty", TransactionWait::Applied).await.unwrap();
    assert!(outcome.applied && outcome.state() == TransactionState::Aborted);
    assert_eq!([cluster.stock(0).await, cluster.stock(1).await], [(5, 0); 2]);
}

#[tokio::test]
async fn a_pending_transaction_survives_a_failover_with_its_jobs_key_reserved() {
    let cluster = Cluster::start("--replicas 3 --shards 2 --workers 0").await;
    let client = cluster.client();
    cluster.signal("shard-1", SIGSTOP);
    client.submit_transaction(movement("t", &[(0, 1), (1, 1)]).job(job("ship")), TransactionWait::Saved).await.unwrap();
    cluster.kill(&cluster.roles().await.0).await;

    assert_eq!(client.get_transaction("t").await.unwrap().state(), TransactionState::Pending);
    assert_eq!(client.get_job("ship").await.unwrap_err().code(), Code::NotFound);
    let usurper = JobSpec::new("default", "usurper").key("ship");
    let held = client.clone().retry_for(Duration::from_secs(1)).enqueue(usurper.clone()).await.unwrap_err();
    assert_mentions(&held.to_string(), &["conflict", "not decided yet"]);

    cluster.signal("shard-1", SIGCONT);
    let outcome = client.wait_for_transaction("t", TransactionWait::Decided).await.unwrap();
    assert_eq!(outcome.state(), TransactionState::Committed);
    assert_eq!(client.get_job("ship").await.unwrap().state(), JobState::Waiting);
    assert_eq!(client.enqueue(usurper).await.unwrap_err().code(), Code::KeyReused);
}

#[tokio::test]
async fn only_the_current_attempt_can_complete_its_job_and_only_by_committing() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let client = cluster.client();
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 1);
    client.enqueue(job("pick").retries(2, Duration::from_millis(1))).await.unwrap();
    let first = worker.next().await;
    let stale = first.attempt.completion("stale");
    first.fail("lost my place");
    let current = worker.next().await;
    let complete = async |key, add, completion| {
        let spec = movement(key, &[(0, add)]).completes(completion);
        client.submit_transaction(spec, TransactionWait::Applied).await.unwrap()
    };

    assert_eq!(complete("by-stale", 1, stale).await.abort_cause(), AbortCause::StaleAttempt);
    assert_eq!(complete("refused", -1, current.attempt.completion("no")).await.abort_cause(), AbortCause::Refused);
    assert_eq!(client.get_job("pick").await.unwrap().state(), JobState::Running);

    assert_eq!(complete("good", 1, current.attempt.completion("picked")).await.state(), TransactionState::Committed);
    assert_eq!(complete("again", 1, current.attempt.completion("no")).await.abort_cause(), AbortCause::StaleAttempt);
    let picked = client.get_job("pick").await.unwrap();
    assert_eq!((picked.state(), picked.result), (JobState::Succeeded, "picked".into()));
    assert_eq!(cluster.stock(0).await, (1, 0));
}

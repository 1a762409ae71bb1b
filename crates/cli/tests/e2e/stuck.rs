//! Aborting transactions, and removing a shard that will never return.

use gavel_sdk::{JobState, JobWait, TransactionWait};
use reqwest::Method;
use serde_json::json;

use crate::harness::*;

#[tokio::test]
async fn an_abort_frees_the_other_shards_and_outlasts_the_leader() {
    let mut cluster = Cluster::start_steady("--replicas 3 --gateways 1 --shards 2 --workers 0").await;
    let (client, gateway) = (cluster.client(), cluster.http("gateway-1"));
    cluster.commit(movement("restock", &[(0, 5)])).await;
    cluster.kill("shard-1").await;
    client.submit_transaction(movement("order", &[(0, -2), (1, 2)]), TransactionWait::Saved).await.unwrap();
    until("the stock is reserved", async || cluster.stock(0).await == (5, 2)).await;
    until("the list says why", async || cluster.cli("txn list").await.stdout.contains("shard-1 is not attached")).await;

    let abort = async |key| gateway.send(Method::POST, &format!("/v1/transactions/{key}/abort"), "").await;
    let aborted = abort("order").await.with_status(200);
    assert_eq!((&aborted["state"], &aborted["retryable"]), (&json!("aborted"), &json!(true)));
    assert_eq!(abort("restock").await.with_status(200)["state"], "committed");
    abort("later").await.is_problem(404, "not_found", &["later"]);
    assert_mentions(&cluster.cli("txn abort order").await.exits(0).stdout, &["an operator aborted it"]);

    cluster.kill(&cluster.roles().await.0).await;
    cluster.restart("shard-1");
    assert!(client.wait_for_transaction("order", TransactionWait::Applied).await.unwrap().retryable);
    cluster.commit(movement("later", &[(1, 1)])).await;
    assert_eq!([cluster.stock(0).await, cluster.stock(1).await], [(5, 0), (1, 0)]);
}

#[tokio::test]
async fn a_shard_is_removed_only_with_a_word_for_what_that_writes_off() {
    let mut cluster = Cluster::start_steady("--replicas 3 --gateways 1 --shards 2 --workers 1").await;
    let (client, gateway) = (cluster.client(), cluster.http("gateway-1"));
    cluster.kill("shard-0").await;
    let order = movement("order", &[(0, 1), (1, 1)]).job(job("ship"));
    client.submit_transaction(order, TransactionWait::Saved).await.unwrap();
    until("one has voted", async || client.get_transaction("order").await.unwrap().parts[1].vote.is_some()).await;
    cluster.kill("shard-1").await;
    cluster.restart("shard-0");
    client.wait_for_transaction("order", TransactionWait::Decided).await.unwrap();
    client.submit_transaction(movement("undecided", &[(0, 10), (1, 10)]), TransactionWait::Saved).await.unwrap();

    let remove = async |rest: &str| gateway.send(Method::DELETE, &format!("/v1/shards/{rest}"), "").await;
    remove("shard-9").await.is_problem(404, "not_found", &["shard-9"]);
    let listing = remove("shard-1?dry_run=true").await.with_status(200);
    assert_eq!(listing["parts"], json!([{"transaction_key": "order", "in_doubt": false}]));
    let word = listing["write_off"].as_str().unwrap();
    for unconfirmed in ["shard-1", "shard-1?write_off=true"] {
        remove(unconfirmed).await.is_problem(400, "invalid", &["\"order\"", word]);
    }
    assert_eq!(client.get_job("ship").await.unwrap().state(), JobState::Waiting);
    cluster.cli(&format!("cluster remove-shard shard-1 --write-off {word}")).await.exits(0);

    cluster.kill(&cluster.roles().await.0).await;
    let order = client.wait_for_transaction("order", TransactionWait::Applied).await.unwrap();
    assert_eq!((order.reason(), order.applied, order.parts[1].written_off), (None, false, true));
    let undecided = client.wait_for_transaction("undecided", TransactionWait::Applied).await.unwrap();
    assert_eq!((undecided.reason().unwrap().as_str(), undecided.retryable), ("one of its shards was removed", false));
    let ship = client.wait_for_job("ship", JobWait::Finished).await.unwrap();
    assert_eq!((ship.state(), ship.attempts, cluster.stock(0).await), (JobState::Lost, 0, (1, 0)));

    assert_mentions(&cluster.cli("txn get order --wait applied").await.exits(1).stdout, &["written off"]);
    assert_mentions(&cluster.cli("txn list").await.exits(0).stdout, &["no transaction is open"]);
    assert_mentions(&cluster.cli("txn history order").await.exits(0).stdout, &["shard-1 was removed before"]);
    assert!(!cluster.cli("cluster shards").await.exits(0).stdout.contains("shard-1"));
    assert_eq!(client.remove_shard("shard-1", None).await.unwrap().total, 1);
    assert_mentions(&client.transact(movement("new", &[(1, 1)])).await.unwrap_err().to_string(), &["for good"]);
    assert_mentions(&run(cluster.argv("shard-1", &["--accept-data-loss"])).await.exits(1).stderr, &["for good"]);
}

#[tokio::test]
async fn a_dry_run_that_is_asked_for_in_the_wrong_place_changes_nothing() {
    let cluster = Cluster::start("--replicas 1 --gateways 1 --shards 1 --workers 0").await;
    let gateway = cluster.http("gateway-1");
    let schedule = json!({"cron": "@daily", "job": {"queue": "q", "payload": 1}});
    gateway.put("/v1/schedules/s", &schedule).await.with_status(200);
    for (method, path, body) in [
        (Method::DELETE, "/v1/shards/shard-0", json!({"dry_run": true})),
        (Method::DELETE, "/v1/schedules/s", json!({"dry_run": true})),
        (Method::DELETE, "/v1/schedules/s?dry_run=true", json!({})),
        (Method::PUT, "/v1/schedules/s?dry_run=true", schedule),
        (Method::PUT, "/v1/queues/q?dry_run=true", json!({"paused": true})),
    ] {
        gateway.send(method, path, body).await.is_problem(400, "invalid", &["dry_run"]);
    }
    cluster.commit(movement("restock", &[(0, 1)])).await;
    gateway.send(Method::DELETE, "/v1/schedules/s", "{}").await.with_status(200);
}

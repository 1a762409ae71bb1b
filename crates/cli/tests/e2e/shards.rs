//! Shards that die, fall behind or forget.

use std::time::Duration;

use gavel_sdk::{
    Code, TransactionState, TransactionWait,
    participant::{Fence, Stopped},
    shard::{Arrival, Feed},
};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP, SIGTERM};
use serde_json::json;
use tokio::net::TcpStream;

use crate::harness::*;

#[tokio::test]
async fn a_dead_shard_delays_only_its_own_transactions_up_to_a_cap() {
    let mut cluster = Cluster::start("--replicas 1 --shards 3 --workers 0 -- --shard-backlog 10").await;
    let (client, http) = (cluster.client(), cluster.http("replica-1"));
    cluster.kill("shard-2").await;
    let stuck = |n| movement(&format!("stuck-{n}"), &[(1, 1), (2, 1)]);
    for n in 0..10 {
        client.submit_transaction(stuck(n), TransactionWait::Saved).await.unwrap();
    }
    let refusal = http.put("/v1/transactions/one-too-many", movement_json(&[(0, 1), (2, 1)])).await;
    refusal.is_problem(503, "shard_unavailable", &["shard-2"]);
    assert!(client.submit_transaction(stuck(0), TransactionWait::Saved).await.unwrap().duplicate);
    let shards = cluster.cli("cluster shards --json").await.exits(0).json();
    let owed_for_ms = shards["shards"][2]["owed_for_ms"].as_u64().expect("it owes votes");
    let dead = json!({
        "name": "shard-2", "backlog": 10, "quarantined": false, "ahead_of_cluster": false,
        "owed_for_ms": owed_for_ms,
        "replica": null, "fence": null, "reported_ago_ms": null,
    });
    assert_eq!(shards["shards"][2], dead);
    cluster.commit(movement("elsewhere", &[(0, 1)])).await;

    cluster.restart("shard-2");
    for n in 0..10 {
        cluster.commit(stuck(n)).await;
    }
    assert_eq!(client.get_transaction("one-too-many").await.unwrap_err().code(), Code::NotFound);
    assert_eq!([cluster.stock(0).await, cluster.stock(1).await, cluster.stock(2).await], [(1, 0), (10, 0), (10, 0)]);
}

#[tokio::test]
async fn a_shard_killed_after_voting_keeps_its_reservation_and_applies_the_decision_once() {
    let mut cluster = Cluster::start("--replicas 1 --shards 2 --workers 0").await;
    cluster.commit(movement("restock", &[(0, 5)])).await;
    cluster.kill("shard-1").await;
    let order = movement("order", &[(0, -2), (1, 2)]);
    cluster.client().submit_transaction(order.clone(), TransactionWait::Saved).await.unwrap();
    until("the stock is reserved", async || cluster.stock(0).await == (5, 2)).await;

    cluster.kill("shard-0").await;
    cluster.restart("shard-0");
    let greedy = cluster.client().transact(movement("greedy", &[(0, -4)])).await.unwrap();
    assert_mentions(&greedy.reason().unwrap(), &["3 available"]);
    cluster.restart("shard-1");
    cluster.commit(order).await;
    assert_eq!([cluster.stock(0).await, cluster.stock(1).await], [(3, 0), (2, 0)]);
}

#[tokio::test]
async fn a_shard_that_forgot_is_quarantined_until_a_person_accepts_the_loss() {
    let mut cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    cluster.commit(movement("kept", &[(0, 1)])).await;
    cluster.kill("shard-0").await;
    cluster.back_up("shard-0");
    cluster.restart("shard-0");
    cluster.commit(movement("forgotten", &[(0, 10)])).await;
    cluster.kill("shard-0").await;
    cluster.roll_back("shard-0");

    run(cluster.argv("shard-0", &[])).await.complains(1, &["quarantined", "--accept-data-loss"]);
    assert_eq!(cluster.cli("cluster shards --json").await.json()["shards"][0]["quarantined"], true);
    let refusal = cluster.client().retry_for(Duration::from_secs(1)).transact(movement("meanwhile", &[(0, 1)])).await;
    assert_eq!(refusal.unwrap_err().code(), Code::ShardUnavailable);

    let word = run(cluster.argv("shard-0", &[])).await.loss_word();
    cluster.restart_with("shard-0", &["--accept-data-loss", &word]);
    cluster.commit(movement("after", &[(0, 100)])).await;
    assert_eq!(cluster.stock(0).await, (101, 0));
    assert_eq!(cluster.cli("cluster shards --json").await.json()["shards"][0]["quarantined"], false);

    // The option stays in the unit file. It stops no sound start, and covers no later loss.
    cluster.kill("shard-0").await;
    cluster.restart_with("shard-0", &["--accept-data-loss", &word]);
    cluster.commit(movement("later", &[(0, 1)])).await;
    cluster.kill("shard-0").await;
    cluster.wipe("shard-0");
    for options in [&["--accept-data-loss", &word][..], &["--accept-data-loss"]] {
        assert_ne!(run(cluster.argv("shard-0", options)).await.loss_word(), word);
    }
}

#[tokio::test]
async fn a_shard_on_an_old_disk_answers_no_reads_while_nobody_can_refuse_it() {
    let mut cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    cluster.commit(movement("kept", &[(0, 1)])).await;
    cluster.kill("shard-0").await;
    cluster.back_up("shard-0");
    cluster.restart("shard-0");
    cluster.commit(movement("forgotten", &[(0, 10)])).await;
    cluster.kill("shard-0").await;
    cluster.roll_back("shard-0");

    cluster.signal("replica-1", SIGSTOP);
    cluster.restart("shard-0");
    let http = cluster.http("shard-0");
    until("it listens", async || TcpStream::connect(http.0.trim_start_matches("http://")).await.is_ok()).await;
    let read = http.get("/stock/sku").await;
    cluster.signal("replica-1", SIGCONT);
    assert_eq!(read.status, 503, "{read:?}");
}

#[tokio::test]
async fn a_later_process_takes_a_shards_name_and_the_earlier_one_stops() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let start = |data: &str| {
        let command = cluster.command(["shard", "--name", "twin", "--data", &cluster.site.arg(data)]);
        Process::start(command, cluster.site.path(&format!("{data}.log")))
    };
    let mut earlier = start("earlier");
    cluster.until_status("replica-1", "has a shard", |status| status.shards == 1).await;

    let mut later = start("later");
    assert_eq!(earlier.exit().await.code(), Some(1));
    assert_mentions(&earlier.output(), &["another process", "twin"]);
    later.signal(SIGTERM);
    assert!(later.exit().await.success());
}

#[tokio::test]
async fn a_shard_can_join_later_with_stock_of_its_own_and_move_off_a_silent_replica() {
    let cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let (data, http) = (cluster.site.arg("late"), cluster.site.address(50));
    let options =
        ["shard", "--name", "shard-0", "--data", &data, "--http", &http, "--initial-stock", "40", "--no-sync"];
    let shard = Process::start(cluster.command(options), cluster.site.path("late.log"));
    let front = until_some("the shard has connected", async || {
        cluster.replicas().into_iter().find(|name| shard.output().contains(&format!("connected to {name}")))
    })
    .await;
    for name in cluster.replicas() {
        cluster.until_status(&name, "has a shard", |status| status.shards == 1).await;
    }

    cluster.signal(&front, SIGSTOP);
    let outcome = cluster.client().submit_transaction(movement("t", &[(0, -15)]), TransactionWait::Applied).await;
    assert_eq!(outcome.unwrap().state(), TransactionState::Committed);
    assert_eq!(Http(format!("http://{http}")).get("/stock/sku").await.json, json!({"count": 25, "reserved": 0}));
}

/// Claims whenever it is asked to, until something `is_awaited`.
async fn follow(feed: &mut Feed, is_awaited: impl Fn(&Arrival) -> bool) -> Result<(), Stopped> {
    loop {
        match tokio::time::timeout(PATIENCE, feed.next()).await.expect("something arrives")? {
            arrival if is_awaited(&arrival) => return Ok(()),
            Arrival::MustClaim => feed.claim(0, false),
            _ => {}
        }
    }
}

#[tokio::test]
async fn a_shard_without_receipts_is_refused_and_displaces_nobody() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    for name in ["shard-0", "new"] {
        let mut feed = Feed::new(&cluster.connect(), name, Fence::default());
        let claimed = follow(&mut feed, |arrival| matches!(arrival, Arrival::Opened { .. })).await;
        assert_mentions(&claimed.unwrap_err().to_string(), &["no receipts", "upgrade its SDK"]);
    }
    let applied = cluster.client().submit_transaction(movement("after", &[(0, 1)]), TransactionWait::Applied).await;
    assert!(applied.unwrap().applied);
}

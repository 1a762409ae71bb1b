//! How clients find their way back when replicas, or the way to them, have been lost.

use std::time::{Duration, Instant};

use gavel_sdk::{Client, Connection};
use nix::sys::signal::Signal::{SIGKILL, SIGSTOP};

use crate::harness::*;

const BACK_WITHIN: Duration = Duration::from_secs(5);

async fn expect_back(cluster: &mut Cluster, replicas: &[&str], connections: &[Connection]) {
    replicas.iter().for_each(|name| cluster.restart(name));
    for name in replicas {
        cluster.until_serving(name).await;
    }
    let since = Instant::now();
    for connection in connections {
        connection.ready().await.unwrap();
    }
    assert!(since.elapsed() < BACK_WITHIN, "the last came back {:?} after service did", since.elapsed());
}

#[tokio::test]
async fn listed_addresses_that_are_out_of_reach_do_not_keep_a_client_from_the_one_it_was_given() {
    let mut cluster = Cluster::start("--replicas 5 --shards 0 --workers 0").await;
    let mut out_of_reach = Vec::new();
    for name in cluster.replicas() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        cluster.kill(&name).await;
        cluster.restart_with(&name, &["--advertise", &silent.local_addr().unwrap().to_string()]);
        cluster.until_serving(&name).await;
        out_of_reach.push(silent);
    }
    let given = || [cluster.http("replica-1").0];
    let _crowd = Vec::from_iter((0..120).map(|_| connect_only_to(given())));
    cluster.until_status("replica-1", "it is crowded", |status| status.streams >= 120).await;
    let connection = Connection::open(given()).unwrap();
    Client::new(connection.clone()).enqueue(job("first")).await.unwrap();
    cluster.kill("replica-1").await;
    // So that it dials at once, and is refused.
    let _ = tokio::time::timeout(Duration::from_millis(300), Client::new(connection.clone()).get_job("first")).await;
    expect_back(&mut cluster, &["replica-1"], &[connection]).await;
}

/// An address that could lead to any replica, and happens always to lead to one.
struct Balancer {
    address: String,
    dials: tokio::sync::watch::Receiver<usize>,
}

impl Balancer {
    async fn start(endpoint: String) -> Self {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, (count, dials)) = (listener.local_addr().unwrap().to_string(), tokio::sync::watch::channel(0));
        tokio::spawn(async move {
            while let Ok((mut near, _)) = listener.accept().await {
                count.send_modify(|count| *count += 1);
                if let Ok(mut far) = tokio::net::TcpStream::connect(endpoint.trim_start_matches("http://")).await {
                    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
                }
            }
        });
        Self { address, dials }
    }

    /// The client cannot tell a dead majority from one that is serving behind the balancer.
    async fn expect_dials(&mut self) {
        self.dials.mark_unchanged();
        for before in 0..3 {
            let dialled = tokio::time::timeout(BACK_WITHIN, self.dials.changed()).await;
            assert!(dialled.is_ok(), "it stopped dialling the balancer after {before} dials");
        }
    }
}

async fn leave_only_the_first(cluster: &Cluster) {
    cluster.kill("replica-2").await;
    cluster.kill("replica-3").await;
    until("it refuses", async || cluster.http("replica-1").get("/v1/jobs/none").await.status == 503).await;
}

#[tokio::test]
async fn a_client_that_waits_at_a_replica_goes_on_dialling_a_balancer_that_once_led_there() {
    let cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let mut balancer = Balancer::start(cluster.http("replica-1").0).await;
    leave_only_the_first(&cluster).await;
    let _connection = connect_only_to([cluster.http("replica-1").0, balancer.address.clone()]);
    balancer.expect_dials().await;
}

#[tokio::test]
async fn a_client_goes_on_dialling_a_balancer_that_every_replica_advertises() {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let mut balancer = Balancer::start(cluster.http("replica-1").0).await;
    for name in cluster.replicas() {
        cluster.kill(&name).await;
        cluster.restart_with(&name, &["--advertise", &balancer.address]);
        cluster.until_serving(&name).await;
    }
    leave_only_the_first(&cluster).await;
    let _connection = Connection::open([balancer.address.clone()]).unwrap();
    balancer.expect_dials().await;
}

#[tokio::test]
async fn a_worker_and_a_client_sit_out_a_lost_majority_on_the_stream_that_they_had() {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let balancer = Balancer::start(cluster.http("replica-1").0).await;
    cluster.kill("replica-1").await;
    cluster.restart_with("replica-1", &["--advertise", &balancer.address]);
    cluster.until_serving("replica-1").await;
    let connection = connect_only_to([balancer.address.clone()]);
    let (mut worker, client) = (ManualWorker::start(&connection, &["default"], 1), Client::new(connection.clone()));
    client.enqueue(job("before")).await.unwrap();
    let held = worker.next().await;

    leave_only_the_first(&cluster).await;
    until("it is told to wait", async || connection.gateway().is_none()).await;
    let dials = *balancer.dials.borrow();
    held.succeed("1");
    // Longer than it would wait without a reminder.
    tokio::time::sleep(Duration::from_millis(4500)).await;
    expect_back(&mut cluster, &["replica-2"], &[connection]).await;
    let before = client.wait_for_job("before", gavel_sdk::JobWait::Finished).await.unwrap();
    assert_eq!((before.attempts, before.result), (1, "1".into()));
    client.enqueue(job("after")).await.unwrap();
    worker.next().await.succeed("2");
    assert_eq!(*balancer.dials.borrow(), dials, "it must not have dialled again");
}

#[tokio::test]
async fn a_crowd_finds_replicas_that_come_straight_back_although_two_others_are_silent() {
    let mut cluster = Cluster::start("--replicas 5 --shards 0 --workers 0").await;
    let connections = Vec::from_iter((0..1000).map(|_| cluster.connect()));
    for connection in &connections {
        connection.ready().await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    // Each hears that it is one of a crowd, and from then on wants a stream at all times.
    for connection in &connections {
        let connection = connection.clone();
        Client::new(connection.clone()).get_job("none").await.unwrap_err();
        tokio::spawn(async move {
            while connection.ready().await.is_ok() {
                tokio::time::sleep(Duration::from_millis(30)).await;
            }
        });
    }
    let killed = ["replica-1", "replica-2", "replica-3"];
    ["replica-4", "replica-5"].into_iter().for_each(|name| cluster.signal(name, SIGSTOP));
    killed.into_iter().for_each(|name| cluster.signal(name, SIGKILL));
    for name in killed {
        cluster.until_gone(name).await;
    }
    tokio::time::sleep(Duration::from_millis(200)).await;
    expect_back(&mut cluster, &killed, &connections).await;
}

#[tokio::test]
async fn a_replica_without_a_majority_lists_only_for_those_who_take_a_stale_list() {
    let cluster = Cluster::start("--replicas 3 --shards 1 --workers 0").await;
    let http = cluster.http("replica-1");
    cluster.client_of("replica-1").enqueue(job("waiting")).await.unwrap();
    http.get("/v1/queues").await.with_status(200);
    cluster.kill("replica-2").await;
    cluster.kill("replica-3").await;
    cluster.until_status("replica-1", "it has noticed", |status| status.unavailable.is_some()).await;

    for list in ["queues", "shards", "workers", "transactions"] {
        http.get(&format!("/v1/{list}")).await.is_problem(503, "no_quorum", &["stale=true"]);
        http.get(&format!("/v1/{list}?stale=true")).await.with_status(200);
    }
    let admin = cluster.admin("replica-1");
    assert_eq!(admin.queues().await.unwrap_err().code(), gavel_sdk::Code::NoQuorum);
    assert_eq!(admin.allowing_stale().queues().await.unwrap()[0].ready, 1);
    for command in ["queue list", "queue workers", "cluster shards", "txn list"] {
        assert_mentions(&cluster.cli(command).await.exits(0).stderr, &["may be out of date"]);
    }
}

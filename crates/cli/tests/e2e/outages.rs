//! How clients find their way back when replicas, or the way to them, have been lost.

use std::time::{Duration, Instant};

use gavel_sdk::{Client, Connection};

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

//! Nodes that are set up wrongly refuse to start, and say what to change.

use std::{fs, net::TcpListener};

use gavel_sdk::{Admin, Client, Code, Connection, Options};
use nix::sys::signal::Signal::SIGTERM;

use crate::harness::*;

/// Formats the site's directory "data" as replica "a", and returns the command line that serves it.
async fn lone_replica(site: &Site) -> String {
    let data = site.arg("data");
    let id = run(gavel(["cluster", "init", "--data", &data, "--name", "a"])).await.exits(0).stdout;
    let (witness, listen, peer) = (site.arg("witness"), site.address(0), site.address(1));
    format!(
        "server --name a --cluster {} --data {data} --witness {witness} --listen {listen} --peers a={peer}",
        id.trim()
    )
}

async fn run_line(line: &str) -> Run {
    run(gavel(line.split_whitespace())).await
}

#[tokio::test]
async fn a_cluster_made_by_hand_serves_and_cannot_be_formatted_over() {
    let site = Site::claim();
    let mut server = Process::start(gavel(lone_replica(&site).await.split_whitespace()), site.path("log"));
    Client::new(Connection::open([site.address(0)]).unwrap()).enqueue(job("j")).await.unwrap();
    let id = Admin::new(&site.address(0), PATIENCE).unwrap().status().await.unwrap().cluster;
    server.signal(SIGTERM);
    assert!(server.exit().await.success());

    let data = site.arg("data");
    run_line(&format!("cluster init --data {data} --name a")).await.complains(1, &[&data, &id]);
    run_line(&format!("cluster init --data {data} --name a --cluster {id}")).await.complains(1, &[&data, "already"]);
}

#[tokio::test]
async fn bad_server_settings_are_named() {
    let site = Site::claim();
    let good = lone_replica(&site).await;
    let witness_inside = good.replace(&site.arg("witness"), &site.arg("data/witness"));
    let cases = [
        (format!("{good} --key-retention soon"), "--key-retention"),
        (format!("{good} --worker-lease 0s"), "--worker-lease"),
        (format!("{good} --worker-lease 3999ms"), "--worker-lease"),
        (format!("{good} --shard-backlog 0"), "--shard-backlog"),
        (format!("{good},a={}", site.address(2)), "--peers"),
        (good.replace("--peers a=", "--peers b="), "--peers"),
        (good.replace("--peers a=", "--peers "), "--peers"),
        (good.replace(&site.address(0), "nowhere"), "--listen"),
        (witness_inside, "--witness"),
        (format!("{good},b={} --check", site.address(2)), "list 1, 3, 5, 7 or 9"),
    ];
    for (line, setting) in cases {
        let refused = run_line(&line).await;
        assert!(matches!(refused.code, Some(1 | 2)), "{line}: {refused:?}");
        assert_mentions(&refused.stderr, &[setting]);
    }
    let _squatter = TcpListener::bind(site.address(0)).unwrap();
    run_line(&good).await.complains(1, &[&site.address(0)]);
}

#[tokio::test]
async fn a_directory_of_another_cluster_another_replica_or_a_newer_format_is_refused() {
    let site = Site::claim();
    let good = lone_replica(&site).await;
    run_line(&good.replace("--cluster ", "--cluster other-")).await.complains(1, &["other-", "cluster"]);
    run_line(&good.replace("--name a", "--name intruder").replace("a=", "intruder=")).await.complains(1, &["intruder"]);

    let identity = fs::read_to_string(site.path("data/identity")).unwrap();
    let newer = identity.replacen("format ", "format 999", 1);
    assert_ne!(newer, identity);
    fs::write(site.path("data/identity"), &newer).unwrap();
    run_line(&good).await.complains(1, &["999", "upgrade"]);
    assert_eq!(fs::read_to_string(site.path("data/identity")).unwrap(), newer);
}

#[tokio::test]
async fn a_directory_in_use_is_refused_and_its_owner_carries_on() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let twin = cluster.node("replica-1").argv[1..].join(" ");
    let twin = twin.replace(&cluster.site.address(0), &cluster.site.address(50));
    let twin = twin.replace(&cluster.site.address(5), &cluster.site.address(51));
    run_line(&twin).await.complains(1, &["replica-1", "in use"]);
    run(cluster.argv("shard-0", &[])).await.complains(1, &["shard-0", "in use"]);
    cluster.commit(movement("t", &[(0, 1)])).await;
}

#[tokio::test]
async fn clients_workers_and_shards_of_another_cluster_are_turned_away() {
    let mut cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let options = Options { cluster: Some("elsewhere".into()), ..Options::new(cluster.endpoints()) };
    let refusal = Client::new(Connection::with_options(options).unwrap()).enqueue(job("j")).await.unwrap_err();
    assert_eq!(refusal.code(), Code::Invalid);
    for (command, code) in [("job submit j", 2), ("queue list", 2), ("worker --echo", 1)] {
        cluster.cli(&format!("{command} --cluster elsewhere")).await.complains(code, &["elsewhere"]);
    }

    cluster.commit(movement("t", &[(0, 1)])).await;
    let old_id = cluster.until_serving("replica-1").await.cluster;
    cluster.stop(SIGTERM).await;
    fs::rename(cluster.site.path("dev"), cluster.site.path("old")).unwrap();
    cluster.start_again().await;
    let stray = cluster.site.arg("old/shard-0");
    cluster.cli(&format!("shard --name shard-7 --data {stray}")).await.complains(1, &["belongs to shard"]);
    cluster.cli(&format!("shard --name shard-0 --data {stray}")).await.complains(1, &[&old_id]);
    cluster.commit(movement("the rightful shard is unharmed", &[(0, 1)])).await;
}

#[tokio::test]
async fn a_worker_with_no_program_or_no_slots_does_not_start() {
    run_line("worker").await.complains(2, &["COMMAND"]);
    run_line("worker -- no-such-program").await.complains(1, &["no-such-program", "PATH"]);
    run_line("worker --slots 0 -- true").await.complains(2, &["--slots"]);
}

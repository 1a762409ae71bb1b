//! `gavel dev` itself.

use std::{fs, net::TcpListener, path::Path, process::Command};

use nix::sys::signal::Signal::{SIGINT, SIGKILL, SIGSTOP, SIGTERM};

use crate::harness::*;

#[tokio::test]
async fn by_default_there_are_five_replicas_four_shards_and_four_workers() {
    let cluster = Cluster::start("").await;
    let count = |kind| cluster.nodes.iter().filter(|node| node.kind == kind).count();
    assert_eq!([count("replica"), count("shard"), count("worker")], [5, 4, 4]);
    for node in &cluster.nodes {
        assert!(is_running(node.pid) && Path::new(&node.argv[0]).is_absolute(), "{node:?}");
        assert_eq!(node.data.as_ref().is_some_and(|data| data.is_absolute() && data.is_dir()), node.kind != "worker");
    }
    for n in 0..5 {
        let replica = cluster.http(&format!("replica-{}", n + 1));
        assert_eq!(replica.0, format!("http://{}", cluster.site.address(n)));
        let body = movement_json(&[(0, 1), (1, 1), (2, 1), (3, 1)]);
        assert_eq!(replica.put(&format!("/v1/transactions/t{n}"), body).await.with_status(200)["state"], "committed");
    }
}

#[tokio::test]
async fn the_suggested_commands_work_in_order() {
    for options in ["--replicas 3 --shards 2 --workers 1", "--replicas 1 --shards 1 --workers 0"] {
        let cluster = Cluster::start(options).await;
        let banner = cluster.dev.output();
        let script = banner.split("\n\n").find(|paragraph| paragraph.contains("curl")).unwrap();
        let mut shell = Command::new("sh");
        shell.args(["-ec", script]).env("no_proxy", "*");

        let printed = run(shell).await.exits(0).stdout;
        assert_eq!(printed.matches(r#""committed""#).count(), 2, "{printed}");
        assert_mentions(&printed, &[r#""count":7"#, "job hello-1", "leader"]);
        assert!(!printed.contains(r#""code""#), "{printed}");
    }
}

#[tokio::test]
async fn ctrl_c_stops_every_node_even_a_paused_one_and_the_data_stays() {
    let mut cluster = Cluster::start("--replicas 3 --shards 1 --workers 1").await;
    cluster.commit(movement("before", &[(0, 5)])).await;
    for name in ["replica-2", "shard-0", "worker-0"] {
        cluster.signal(name, SIGSTOP);
    }
    cluster.dev.signal(SIGINT);
    assert!(cluster.dev.exit().await.success());
    assert!(!cluster.nodes.iter().any(|node| is_running(node.pid)));
    assert!(!cluster.site.path("dev/cluster.json").exists());

    cluster.start_again().await;
    assert!(cluster.client().transact(movement("before", &[(0, 5)])).await.unwrap().duplicate);
    assert_eq!(cluster.stock(0).await, (5, 0));
}

#[tokio::test]
async fn killing_it_leaves_no_orphans() {
    let mut cluster = Cluster::start("--replicas 3 --shards 1 --workers 1").await;
    cluster.signal("replica-1", SIGSTOP);
    cluster.stop(SIGKILL).await;
}

#[tokio::test]
async fn a_killed_node_stays_down_until_its_argv_is_run() {
    let mut cluster = Cluster::start("--replicas 1 --shards 1 --workers 1").await;
    for name in ["worker-0", "shard-0", "replica-1"] {
        cluster.kill(name).await;
        until("it is reported", async || cluster.dev.output().contains(&format!("{name} has stopped"))).await;
    }
    assert!(!cluster.dev.has_exited() && cluster.status("replica-1").await.is_none());

    ["worker-0", "shard-0", "replica-1"].into_iter().for_each(|name| cluster.restart(name));
    cluster.commit(movement("t", &[(0, 1)])).await;
    cluster.cli("job submit --wait finished").await.exits(0);
}

#[tokio::test]
async fn a_wiped_replica_is_not_formatted_again() {
    let mut cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    cluster.client().enqueue(job("only-copy")).await.unwrap();
    cluster.stop(SIGTERM).await;
    cluster.wipe("replica-1");
    cluster.lose_witness("replica-1");

    let port = cluster.site.first_port.to_string();
    let again = gavel(["dev", "--dir", &cluster.site.arg("dev"), "--port", &port, "--replicas", "1"]);
    let mut again = Process::start(again, cluster.site.path("again.log"));
    until("the replica refuses to serve", async || {
        let recovering = cluster.status("replica-1").await.is_some_and(|status| status.role().name() == "recovering");
        recovering || again.has_exited()
    })
    .await;
    cluster.cli("job get only-copy").await.exits(6);
    assert!(!cluster.site.path("dev/cluster.json").exists());
}

#[tokio::test]
async fn a_directory_in_use_or_of_another_size_is_refused() {
    let mut cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let (dir, port) = (cluster.site.arg("dev"), (cluster.site.first_port + 50).to_string());
    let second = |replicas| run(gavel(["dev", "--dir", &dir, "--port", &port, "--replicas", replicas]));
    second("1").await.complains(1, &["in use", "--dir"]);
    assert!(cluster.site.path("dev/cluster.json").exists());

    cluster.stop(SIGTERM).await;
    second("3").await.complains(1, &["--replicas 1"]);
    fs::remove_file(cluster.site.path("dev/dev.json")).unwrap();
    second("1").await.complains(1, &["dev.json", "start afresh"]);
}

#[tokio::test]
async fn a_busy_port_or_a_bad_server_option_is_explained() {
    let site = Site::claim();
    let dev = ["dev", "--dir", &site.arg("dev"), "--port", &site.first_port.to_string(), "--replicas", "1"];
    run(gavel(dev.iter().chain(&["--", "--no-such-option"]))).await.complains(1, &["replica-1", "--no-such-option"]);

    let _squatter = TcpListener::bind(site.address(0)).unwrap();
    run(gavel(dev)).await.complains(1, &[&site.address(0), "--port"]);
}

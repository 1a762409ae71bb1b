//! Clients that are far away, idle or stuck, and what they may not cost the others.

use std::time::{Duration, Instant};

use gavel_sdk::{Client, Connection, JobSpec, JobState, JobWait, TransactionWait};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
};

use crate::harness::*;

#[tokio::test]
async fn idle_streams_give_back_their_share_of_large_answers() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 1);
    cluster.client().enqueue(JobSpec::new("default", vec![b'1'; 1_000_000]).key("big").at_most_once()).await.unwrap();
    worker.next().await.fail("no");
    cluster.client().wait_for_job("big", JobWait::Finished).await.unwrap();
    let mut idle = Vec::new();
    for n in 0..400 {
        let client = cluster.client().deadline(Duration::from_secs(5));
        if let Err(error) = client.get_job("big").await {
            panic!("after {n} clients that have read all and are idle: {error}")
        }
        idle.push(client);
    }
}

#[tokio::test]
async fn streams_that_are_given_every_replica_spread_over_them_and_stay() {
    let cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let connections = Vec::from_iter((0..60).map(|_| cluster.connect()));
    let places = || Vec::from_iter(connections.iter().map(Connection::gateway));
    until("all are served", async || places().iter().all(Option::is_some)).await;

    let settled = places();
    for name in ["replica-1", "replica-2", "replica-3"] {
        assert!(settled.contains(&Some(name.into())), "{name} has none");
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(places(), settled);
}

#[tokio::test]
async fn a_worker_and_its_programs_outlive_the_only_replica_that_it_was_given() {
    let cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let given = cluster.http("replica-1").0;
    let program = [env!("CARGO_BIN_EXE_gavel"), "job", "get", "first", "--retry-for", "30s"];
    let command = gavel(["worker", "--endpoints", &given, "--"].into_iter().chain(program));
    let _worker = Process::start(command, cluster.site.path("worker.log"));
    let client = cluster.client();
    let outcome = async |key| client.submit_job(job(key), JobWait::Finished).await.unwrap().state();
    assert_eq!(outcome("first").await, JobState::Succeeded);
    cluster.kill("replica-1").await;
    assert_eq!(outcome("second").await, JobState::Succeeded);
}

/// A proxy that adds `delay` each way.
async fn far(endpoint: String, delay: Duration) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let far = TcpStream::connect(endpoint.trim_start_matches("http://")).await.unwrap();
            near.set_nodelay(true).unwrap();
            far.set_nodelay(true).unwrap();
            let ((from_near, to_near), (from_far, to_far)) = (near.into_split(), far.into_split());
            // The TCP handshake costs a round trip too.
            relay(from_near, to_far, Instant::now() + 2 * delay, delay);
            relay(from_far, to_near, Instant::now(), delay);
        }
    });
    address
}

fn relay(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, open_at: Instant, delay: Duration) {
    let (sent, mut on_the_wire) = tokio::sync::mpsc::channel(1024);
    tokio::spawn(async move {
        let mut buffer = vec![0; 65536];
        while let Ok(length @ 1..) = from.read(&mut buffer).await {
            let _ = sent.send((Instant::now().max(open_at) + delay, buffer[..length].to_vec())).await;
        }
    });
    tokio::spawn(async move {
        while let Some((arrival, bytes)) = on_the_wire.recv().await {
            tokio::time::sleep_until(arrival.into()).await;
            if to.write_all(&bytes).await.is_err() {
                break;
            }
        }
    });
}

#[tokio::test]
async fn a_far_client_connects_although_one_replica_is_dead() {
    let cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let mut endpoints = Vec::new();
    for endpoint in cluster.endpoints() {
        endpoints.push(far(endpoint, Duration::from_millis(75)).await);
    }
    let ask = async |endpoints: &Vec<String>, key| {
        Client::new(connect_only_to(endpoints.clone())).deadline(Duration::from_secs(5)).enqueue(job(key)).await
    };
    ask(&endpoints, "all-up").await.unwrap();
    cluster.kill("replica-3").await;
    endpoints[2] = cluster.endpoints()[2].clone();
    cluster.client().enqueue(job("near")).await.unwrap();
    ask(&endpoints, "one-dead").await.unwrap();
}

#[tokio::test]
async fn a_stuck_call_does_not_hold_up_others_retries() {
    let cluster = Cluster::start("--replicas 1 --shards 2 --workers 0").await;
    let client = cluster.client();
    for (shard, key) in [(0, "brief"), (1, "stuck")] {
        cluster.signal(&format!("shard-{shard}"), SIGSTOP);
        client
            .submit_transaction(movement(&format!("t-{key}"), &[(shard, 1)]).job(job(key)), TransactionWait::Saved)
            .await
            .unwrap();
    }
    for _ in 0..200 {
        let client = client.clone();
        tokio::spawn(async move { client.enqueue(job("stuck")).await });
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    let brief = tokio::spawn({
        let client = client.clone().deadline(Duration::from_secs(15));
        async move { client.enqueue(job("brief")).await }
    });
    tokio::time::sleep(Duration::from_millis(200)).await;
    cluster.signal("shard-0", SIGCONT);
    let began = Instant::now();
    let answer = brief.await.unwrap();
    assert!(began.elapsed() < Duration::from_secs(5), "{answer:?} after {:?}", began.elapsed());
}

#[tokio::test]
async fn the_rust_sdk_carries_on_while_the_programs_log_waits() {
    /// Whoever holds it stalls the log, as a full pipe would.
    static LOG: std::sync::Mutex<()> = std::sync::Mutex::new(());
    let mut cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let log_here = || {
        let writer = || LOG.lock().map(|_| std::io::sink()).unwrap_or_default();
        let subscriber = tracing_subscriber::fmt().with_env_filter("gavel_sdk=debug").with_writer(writer).finish();
        std::mem::forget(tracing::subscriber::set_default(subscriber));
    };
    let mut program = tokio::runtime::Builder::new_multi_thread();
    // A runtime cannot be dropped within another.
    let program =
        Box::leak(Box::new(program.worker_threads(2).on_thread_start(log_here).enable_all().build().unwrap()));
    let client = {
        let _within = program.enter();
        cluster.client()
    };
    client.enqueue(job("first")).await.unwrap();

    for is_stalled in [false, true] {
        let stall = is_stalled.then(|| LOG.lock());
        cluster.kill("replica-1").await;
        cluster.restart("replica-1");
        cluster.client().enqueue(job("is-back")).await.unwrap();
        let answer = client.clone().deadline(Duration::from_secs(8)).enqueue(job("later")).await;
        drop(stall);
        assert!(is_stalled || answer.is_ok(), "a log that flows is the control");
        assert!(answer.is_ok(), "the SDK must not wait for the program's log");
    }
}

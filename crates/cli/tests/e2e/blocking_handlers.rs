//! A Rust worker whose handlers block the program's runtime.

use std::{
    sync::{Arc, Mutex, mpsc},
    thread,
    time::Duration,
};

use gavel_sdk::{
    Connection, JobSpec, JobState, JobWait,
    worker::{Attempt, Worker},
};
use tokio::{runtime, sync::oneshot};

use crate::harness::*;

const NO_WORKERS: &str = "--replicas 1 --shards 0 --workers 0";

/// A program with one thread. The job "blocks" keeps that until `release` is dropped, and others end at once.
struct Program {
    release: mpsc::Sender<()>,
    _stop: oneshot::Sender<()>,
}

fn start(cluster: &Cluster) -> Program {
    let ((release, released), (stop, stopped)) = (mpsc::channel(), oneshot::channel());
    let (endpoints, released) = (cluster.endpoints(), Arc::new(Mutex::new(released)));
    let handler = move |attempt: Attempt| {
        let released = released.clone();
        async move {
            if attempt.key == "blocks" {
                let _ = released.lock().unwrap().recv();
            }
            Ok("blocking".into())
        }
    };
    let program = async move {
        // Its stream is older than the worker, as after putting a schedule.
        let connection = Connection::open(endpoints).unwrap();
        connection.ready().await.unwrap();
        let _ = Worker::new(&connection, ["default"]).slots(8).run_until(async { _ = stopped.await }, handler).await;
    };
    thread::spawn(|| runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(program));
    Program { release, _stop: stop }
}

#[tokio::test]
async fn a_blocked_runtime_costs_no_lease_no_result_and_no_timeout() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let client = cluster.client();
    let brief = JobSpec { timeout_ms: Some(1000), ..job("behind") };
    for spec in [job("ahead"), job("blocks"), brief] {
        client.enqueue(spec.at_most_once()).await.unwrap();
    }
    let program = start(&cluster);
    assert_eq!(client.wait_for_job("ahead", JobWait::Finished).await.unwrap().state(), JobState::Succeeded);

    // Longer than a lease.
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert_eq!(cluster.until_serving("replica-1").await.workers, 1);
    drop(program.release);
    for key in ["blocks", "behind"] {
        let job = client.wait_for_job(key, JobWait::Finished).await.unwrap();
        assert_eq!((job.state(), job.attempts), (JobState::Succeeded, 1), "{job:?}");
    }
}

#[tokio::test]
async fn a_handler_that_nothing_could_stop_keeps_its_result_after_its_timeout() {
    // The lease is so long that no overrun is recorded first.
    let cluster = Cluster::start(&format!("{NO_WORKERS} -- --worker-lease 60s")).await;
    let (client, program) = (cluster.client(), start(&cluster));
    client.submit_job(job("first"), JobWait::Finished).await.unwrap();
    let blocks = JobSpec { timeout_ms: Some(100), ..job("blocks").at_most_once() };
    client.submit_job(blocks, JobWait::Started).await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    drop(program.release);
    assert_eq!(client.wait_for_job("blocks", JobWait::Finished).await.unwrap().state(), JobState::Succeeded);
}

#[tokio::test]
async fn a_worker_that_cannot_begin_its_jobs_takes_no_more_until_it_can() {
    let cluster = Cluster::start(NO_WORKERS).await;
    let client = cluster.client();
    let program = start(&cluster);
    for key in ["blocks", "behind"] {
        client.submit_job(job(key), JobWait::Started).await.unwrap();
    }
    let slots = async || cluster.cli("queue workers --json").await.exits(0).json()["workers"][0]["slots"].as_u64();
    until("it asks for no jobs", async || slots().await == Some(0)).await;
    assert_eq!(client.enqueue(job("later")).await.unwrap().state(), JobState::Waiting);

    drop(program.release);
    let later = client.wait_for_job("later", JobWait::Finished).await.unwrap();
    assert_eq!((later.state(), later.attempts), (JobState::Succeeded, 1));
}

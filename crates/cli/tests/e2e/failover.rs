//! Replicas that die, stall, leave and return.

use std::time::{Duration, Instant};

use gavel_sdk::{Client, Code, JobState, JobWait, TransactionState, TransactionWait};
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP, SIGTERM};
use serde_json::json;
use tokio::task::JoinSet;

use crate::harness::*;

const BACK_WITHIN: Duration = Duration::from_secs(5);
const REFUSED_WITHIN: Duration = Duration::from_secs(2);

#[tokio::test]
async fn an_order_repeated_after_the_leader_dies_gets_the_same_answer_and_has_one_effect() {
    let cluster = Cluster::start("").await;
    cluster.commit(movement("restock", &[(0, 10)])).await;
    let mut order = movement_json(&[(0, -3), (1, 3)]);
    order["jobs"] = json!([{"key": "ship", "queue": "default", "payload": {"order": 1}}]);
    let (leader, followers) = cluster.roles().await;
    let path = "/v1/transactions/order?wait=applied";
    let mut first = cluster.http(&leader).put(path, &order).await.with_status(200);
    assert_eq!((&first["state"], &first["duplicate"]), (&json!("committed"), &json!(false)));

    cluster.kill(&leader).await;
    let second = cluster.http(&followers[0]).put(path, &order).await.with_status(200);
    first["duplicate"] = true.into();
    assert_eq!(second, first);
    assert_eq!([cluster.stock(0).await, cluster.stock(1).await], [(7, 0), (3, 0)]);
    let shipped = cluster.client().wait_for_job("ship", JobWait::Finished).await.unwrap();
    assert_eq!((shipped.state(), shipped.attempts, shipped.result), (JobState::Succeeded, 1, r#"{"order":1}"#.into()));
}

#[tokio::test]
async fn clusters_of_one_three_and_five_serve_with_a_minority_dead_and_lose_nothing() {
    for replicas in [1, 3, 5] {
        let mut cluster = Cluster::start(&format!("--replicas {replicas} --shards 2 --workers 0")).await;
        cluster.commit(movement("before", &[(0, 1), (1, 1)])).await;
        for dead in 0..replicas / 2 {
            cluster.kill(&cluster.roles().await.0).await;
            let killed_at = Instant::now();
            cluster.commit(movement(&format!("without-{dead}"), &[(0, 1), (1, 1)])).await;
            assert!(killed_at.elapsed() < BACK_WITHIN);
        }
        cluster.client().enqueue(job("last")).await.unwrap();

        cluster.stop(SIGKILL).await;
        cluster.start_again().await;
        assert_eq!(cluster.client().get_job("last").await.unwrap().state(), JobState::Waiting);
        cluster.commit(movement("before", &[(0, 1), (1, 1)])).await;
        assert_eq!(cluster.stock(1).await, (1 + replicas / 2, 0));
        cluster.until_converged().await;
    }
}

#[tokio::test]
async fn a_read_from_any_replica_sees_what_was_just_acknowledged() {
    let cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let clients: Vec<_> = cluster.replicas().iter().map(|name| cluster.client_of(name)).collect();
    for n in 0..150 {
        let key = format!("job-{n}");
        clients[n % 3].enqueue(job(&key)).await.unwrap();
        clients[n / 3 % 3].get_job(&key).await.unwrap();
    }

    let (leader, followers) = cluster.roles().await;
    cluster.signal(&followers[0], SIGSTOP);
    cluster.client_of(&leader).enqueue(job("missed")).await.unwrap();
    cluster.signal(&followers[0], SIGCONT);
    cluster.client_of(&followers[0]).get_job("missed").await.unwrap();
}

/// Keeps transactions in flight until told to stop, and insists that every one commits.
struct Load {
    stop: tokio::sync::watch::Sender<bool>,
    callers: JoinSet<u64>,
}

impl Load {
    fn start(cluster: &Cluster) -> Self {
        let (stop, stopped) = tokio::sync::watch::channel(false);
        let caller = |client: Client, stopped: tokio::sync::watch::Receiver<bool>| async move {
            let mut committed = 0;
            while !*stopped.borrow() {
                let outcome = client.submit_transaction(movement("", &[(0, 1), (1, 1)]), TransactionWait::Applied);
                assert_eq!(outcome.await.unwrap().state(), TransactionState::Committed);
                committed += 1;
            }
            committed
        };
        Self { stop, callers: (0..8).map(|_| caller(cluster.client(), stopped.clone())).collect() }
    }

    async fn until_it_progresses(&self, cluster: &Cluster) {
        let (before, _) = cluster.stock(0).await;
        until("more has committed", async || cluster.stock(0).await.0 > before + 50).await;
    }

    async fn assert_one_effect_each(self, cluster: &Cluster) {
        self.stop.send_replace(true);
        let committed = self.callers.join_all().await.into_iter().sum();
        assert_eq!([cluster.stock(0).await, cluster.stock(1).await], [(committed, 0); 2]);
        cluster.until_converged().await;
    }
}

#[tokio::test]
async fn under_load_killing_the_leader_aborts_nothing_and_repeats_nothing() {
    let mut cluster = Cluster::start("--replicas 3 --shards 2 --workers 0").await;
    let load = Load::start(&cluster);
    for _ in 0..3 {
        load.until_it_progresses(&cluster).await;
        let (leader, _) = cluster.roles().await;
        cluster.kill(&leader).await;
        load.until_it_progresses(&cluster).await;
        cluster.restart(&leader);
        cluster.until_serving(&leader).await;
    }
    load.assert_one_effect_each(&cluster).await;
}

#[tokio::test]
async fn under_load_a_stalled_leader_wakes_behind_the_fence_and_does_no_harm() {
    let cluster = Cluster::start("--replicas 3 --shards 2 --workers 0").await;
    let load = Load::start(&cluster);
    load.until_it_progresses(&cluster).await;
    let (leader, _) = cluster.roles().await;
    let old_epoch = cluster.until_serving(&leader).await.epoch;

    cluster.signal(&leader, SIGSTOP);
    let paused_at = Instant::now();
    load.until_it_progresses(&cluster).await;
    assert!(paused_at.elapsed() < BACK_WITHIN);
    assert!(cluster.http("shard-0").get("/status").await.json["epoch"].as_u64().unwrap() > old_epoch);

    cluster.signal(&leader, SIGCONT);
    cluster.until_status(&leader, "reaches the new epoch", |status| status.epoch > old_epoch).await;
    load.until_it_progresses(&cluster).await;
    load.assert_one_effect_each(&cluster).await;
}

#[tokio::test]
async fn under_load_snapshots_and_rebuilding_a_wiped_replica_do_not_stop_commits() {
    let mut cluster = Cluster::start(&format!("--replicas 3 --shards 2 --workers 0 -- {SMALL_LOG}")).await;
    let load = Load::start(&cluster);
    load.until_it_progresses(&cluster).await;
    let (leader, followers) = cluster.roles().await;
    let written = cluster.until_serving(&leader).await.last_index;
    cluster.compact_past(written, &["replica-1", "replica-2", "replica-3"]).await;

    cluster.kill(&followers[0]).await;
    cluster.wipe(&followers[0]);
    cluster.restart(&followers[0]);
    load.until_it_progresses(&cluster).await;
    assert!(cluster.until_serving(&followers[0]).await.snapshot_index > written);
    load.assert_one_effect_each(&cluster).await;
}

#[tokio::test]
async fn sigterm_hands_over_the_lead_before_the_process_ends() {
    let mut cluster = Cluster::start("--replicas 3 --shards 2 --workers 0").await;
    let load = Load::start(&cluster);
    for _ in 0..3 {
        load.until_it_progresses(&cluster).await;
        let (leader, followers) = cluster.roles().await;
        cluster.signal(&leader, SIGTERM);
        cluster.until_gone(&leader).await;
        let (one, other) = tokio::join!(cluster.status(&followers[0]), cluster.status(&followers[1]));
        assert!(followers.contains(&one.unwrap().leader) || followers.contains(&other.unwrap().leader));
        cluster.restart(&leader);
        cluster.until_serving(&leader).await;
    }
    assert!(cluster.dev.output().contains("has stopped (exit status: 0)"));
    load.assert_one_effect_each(&cluster).await;
}

#[tokio::test]
async fn without_a_majority_every_kind_of_write_is_refused_in_time() {
    for (fault, leader_survives) in [(SIGKILL, true), (SIGKILL, false), (SIGSTOP, true), (SIGSTOP, false)] {
        let cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
        let (leader, mut victims) = cluster.roles().await;
        let survivor = if leader_survives { leader } else { std::mem::replace(&mut victims[0], leader) };
        victims.iter().for_each(|name| cluster.signal(name, fault));
        let http = cluster.http(&survivor);
        let put = async |key: &str| {
            let sent_at = Instant::now();
            let answer = http.put(&format!("/v1/jobs/{key}"), json!({"queue": "default", "payload": 1})).await;
            assert!(sent_at.elapsed() < REFUSED_WITHIN, "{fault}: {:?} for {answer:?}", sent_at.elapsed());
            answer
        };

        // These may have been appended before anyone could know.
        let (by_http, by_cli) = tokio::join!(put("early"), cluster.cli("job submit early-too"));
        assert!(matches!(by_http.status, 503 | 504), "{by_http:?}");
        assert!(matches!(by_cli.code, Some(6 | 7)) && by_cli.took < REFUSED_WITHIN, "{fault}: {by_cli:?}");

        put("late").await.is_problem(503, "no_quorum", &["majority"]);
        let by_cli = cluster.cli("job submit late").await;
        assert!(by_cli.took < REFUSED_WITHIN, "{fault}: {by_cli:?}");
        by_cli.complains(6, &["no_quorum"]);
        http.get("/v1/jobs/late").await.is_problem(503, "no_quorum", &[]);
        assert_eq!((http.get("/readyz").await.status, http.get("/healthz").await.status), (503, 200));
        assert_eq!(http.get("/v1/status").await.with_status(200)["unavailable"]["code"], "no_quorum");

        if fault == SIGSTOP {
            cluster.signal(&victims[0], SIGCONT);
            let resumed_at = Instant::now();
            cluster.client().enqueue(job("back")).await.unwrap();
            assert!(resumed_at.elapsed() < BACK_WITHIN);
            assert_eq!(cluster.client().get_job("late").await.unwrap_err().code(), Code::NotFound);
        }
    }
}

#[tokio::test]
async fn an_ex_leader_cuts_what_it_never_committed_and_no_worker_sees_it() {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 8);
    // A leader with no followers soon steps down, so the append is a race. Orphans are tried until one wins it.
    let (leader, followers) = until_some("a lone leader has appended a job", async || {
        let (leader, followers) = cluster.roles().await;
        let doomed = cluster.client_of(&leader).retry_for(Duration::ZERO);
        doomed.connection().ready().await.unwrap();
        tokio::join!(cluster.kill(&followers[0]), cluster.kill(&followers[1]));
        doomed.enqueue(job("orphan")).await.unwrap_err();
        if cluster.admin(&leader).status().await.unwrap().uncommitted_operations > 0 {
            return Some((leader, followers));
        }
        followers.iter().for_each(|name| cluster.restart(name));
        cluster.until_converged().await;
        None
    })
    .await;

    cluster.kill(&leader).await;
    followers.iter().for_each(|name| cluster.restart(name));
    cluster.client().enqueue(job("committed")).await.unwrap();
    cluster.restart(&leader);
    assert_eq!(cluster.until_serving(&leader).await.truncated_operations, 1);
    assert_eq!(cluster.client_of(&leader).get_job("orphan").await.unwrap_err().code(), Code::NotFound);
    assert_eq!(worker.next().await.attempt.key, "committed");
    cluster.until_converged().await;
    assert!(worker.has_nothing_new());
}

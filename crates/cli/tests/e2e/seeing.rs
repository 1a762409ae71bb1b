//! Listings, histories, the status in words, and the log.

use std::{
    fs,
    time::{Duration, SystemTime},
};

use gavel_sdk::{JobSpec, JobWait, TransactionWait, proto::History};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use serde_json::{Value, json};

use crate::harness::*;

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

fn kinds(history: &History) -> Vec<&str> {
    history.events.iter().map(|event| &*event.kind).collect()
}

#[tokio::test]
async fn a_stuck_transaction_is_listed_with_its_shard_and_its_history_spans_a_failover() {
    let mut cluster = Cluster::start("--replicas 3 --shards 2 --workers 0").await;
    let (leader, followers) = cluster.roles().await;
    let admin = cluster.admin(&followers[0]);
    cluster.kill("shard-1").await;
    let (order, began) = (movement("order", &[(0, 1), (1, 1)]).job(job("ship")), now_ms());
    let saved = cluster.client().submit_transaction(order.clone(), TransactionWait::Saved).await.unwrap();
    let saved_by = now_ms();
    assert_eq!(cluster.cli("txn list --older-than 1h --json").await.json()["transactions"], json!([]));

    let stuck = until_some("it is stuck", async || {
        cluster.cli("txn list --stuck --json").await.exits(0).json()["transactions"].get(0).cloned()
    })
    .await;
    assert_eq!((&stuck["key"], &stuck["waits_for"]), (&json!("order"), &json!(["shard-1"])));
    assert!((began..=saved_by).contains(&stuck["waits_since_at_ms"].as_u64().unwrap()), "{stuck}");
    assert_mentions(&cluster.cli("txn list --stuck").await.stdout, &["order", "pending", "shard-1", "vote"]);
    assert_mentions(&cluster.cli("txn history order").await.stdout, &["shard-0 voted yes", "for shard-1 to vote"]);
    until("the status tells of it", async || {
        cluster.cli("cluster status").await.stdout.contains("waiting for shard-1")
    })
    .await;

    cluster.kill(&leader).await;
    let (successor, _) = cluster.roles().await;
    let restarted = now_ms();
    cluster.restart("shard-1");
    cluster.commit(order).await;
    let history = admin.transaction_history("order").await.unwrap();
    assert_eq!(
        (kinds(&history), &history.waiting),
        (vec!["saved", "vote", "vote", "decided", "enqueued", "applied"], &None)
    );
    let [begun, .., decided, _, applied] = &history.events[..] else { unreachable!() };
    assert_eq!((begun.at_ms, begun.epoch), (stuck["saved_at_ms"].as_u64(), Some(saved.epoch)));
    assert!([restarted, decided.at_ms(), applied.at_ms(), now_ms()].is_sorted(), "{history:?}");
    assert!(decided.epoch > begun.epoch && applied.epoch >= decided.epoch, "{history:?}");

    let epochs = admin.epochs().await.unwrap().epochs;
    let leader_of = |epoch| &epochs.iter().find(|reign| Some(reign.epoch) == epoch).unwrap().leader;
    assert_eq!([leader_of(begun.epoch), leader_of(decided.epoch)], [&leader, &successor]);
    assert_mentions(&cluster.cli("cluster epochs").await.stdout, &[&leader, &successor]);
    until("every shard shows its new fence, and where it is attached", async || {
        admin.shards().await.unwrap().iter().all(|shard| shard.fence >= decided.epoch && shard.replica.is_some())
    })
    .await;
}

#[tokio::test]
async fn a_jobs_history_names_its_worker_its_failures_and_its_retry() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let (client, admin) = (cluster.client(), cluster.admin("replica-1"));
    client.enqueue(JobSpec { max_attempts: Some(2), backoff_ms: Some(0), ..job("j") }).await.unwrap();
    assert_mentions(admin.job_history("j").await.unwrap().waiting(), &["free slot"]);

    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 3);
    worker.next().await.fail("first");
    let second = worker.next().await;
    let listed = admin.workers().await.unwrap().workers.remove(0);
    assert_eq!((listed.slots, listed.running, listed.started, listed.replica()), (3, 1, 2, "replica-1"));
    assert_mentions(&cluster.cli("queue workers").await.stdout, &[&listed.name]);
    assert_mentions(
        &cluster.cli("job history j").await.stdout,
        &["Attempt 1 did not finish it", "first", "Attempt 2", &listed.name],
    );

    second.fail("second");
    client.wait_for_job("j", JobWait::Finished).await.unwrap();
    admin.retry_job("j", None).await.unwrap();
    let history = admin.job_history("j").await.unwrap();
    assert_eq!(kinds(&history), ["saved", "attempts", "started", "error", "finished", "retried"]);
    assert_eq!((&*history.events[3].text, history.events[5].job()), ("Last error: second", "j.retry"));
    assert_eq!(admin.job_history("j.retry").await.unwrap().events[1].job(), "j");
    cluster.cli("job history unknown").await.complains(4, &["not_found"]);
}

#[tokio::test]
async fn one_endpoint_shows_every_replica_and_says_why_writes_are_refused() {
    let cluster = Cluster::start_steady("--replicas 3 --shards 1 --workers 0 -- --shard-backlog 1").await;
    let (leader, followers) = cluster.roles().await;
    let command = format!("cluster status --endpoints {}", cluster.http(&followers[0]).0);
    let says = async |words: &[&str]| {
        let has_all = async || {
            let said = cluster.cli(&command).await.stdout.split_whitespace().collect::<Vec<_>>().join(" ");
            words.iter().all(|word| said.contains(word))
        };
        until(&format!("it says {words:?}"), has_all).await;
    };
    says(&["3 of 3 replicas", &format!("{leader} {} leader", cluster.http(&leader).0.trim_start_matches("http://"))])
        .await;

    cluster.kill("shard-0").await;
    let http = cluster.http(&leader);
    http.put("/v1/transactions/held?wait=saved", movement_json(&[(0, 1)])).await.with_status(200);
    http.put("/v1/transactions/refused", movement_json(&[(0, 1)])).await.with_status(503);
    says(&[&format!("refused by {leader}"), r#""shard-0" has too many unfinished"#]).await;

    cluster.kill(&leader).await;
    cluster.kill(&followers[1]).await;
    says(&["NOT taking writes", "in touch with 1 of 3 replicas", "2 are needed. Start replica-"]).await;
}

fn json_lines(cluster: &Cluster, replica: &str) -> Vec<Value> {
    let log = fs::read_to_string(cluster.site.path(&format!("dev/logs/{replica}.log"))).unwrap();
    let whole = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole.map(|line| serde_json::from_str(line).expect(line)).collect()
}

#[tokio::test]
async fn the_log_tells_a_failover_by_name_in_json() {
    let cluster = Cluster::start_steady("--replicas 3 --shards 0 --workers 0 -- --log-format json").await;
    let (leader, followers) = cluster.roles().await;
    let earlier = json_lines(&cluster, &followers[0]).len();
    cluster.kill(&leader).await;
    let (successor, _) = cluster.roles().await;
    let story = until_some("the new epoch is told of", async || {
        let story = json_lines(&cluster, &followers[0]).split_off(earlier);
        story.iter().any(|line| line["leader"] == successor && line["previous"] == leader).then_some(story)
    })
    .await;
    assert!(story.iter().any(|line| line["level"] == "WARN" && line["leader"] == leader), "{story:#?}");
    assert!(story.len() <= 20 && story.iter().all(|line| line["timestamp"].is_string()), "{story:#?}");
}

#[tokio::test]
async fn many_workers_lost_at_once_take_a_few_lines() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0 -- --log-format json").await;
    let connection = cluster.connect();
    let workers: Vec<_> = (0..200).map(|_| ManualWorker::start(&connection, &["q"], 1)).collect();
    cluster.until_status("replica-1", "has the workers", |status| status.workers == 200).await;
    drop((workers, connection));
    let named = until_some("each is accounted for", async || {
        let lines = json_lines(&cluster, "replica-1");
        let named = lines.iter().filter(|line| line["worker"].is_string()).count() as u64;
        let left_out = lines.iter().filter(|line| line["like"].as_str().is_some_and(|like| like.contains("worker")));
        (named + left_out.map(|line| line["lines"].as_u64().unwrap()).sum::<u64>() >= 200).then_some(named)
    })
    .await;
    assert!((10..=20).contains(&named), "{named}");
}

#[tokio::test]
async fn the_status_waits_for_replicas_that_are_all_slow() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    cluster.signal("replica-1", SIGSTOP);
    let wake = async {
        tokio::time::sleep(Duration::from_millis(1500)).await;
        cluster.signal("replica-1", SIGCONT);
    };
    assert_mentions(&tokio::join!(cluster.cli("cluster status"), wake).0.stdout, &["REPLICA", "replica-1"]);
}

#[tokio::test]
async fn any_token_gets_a_status_and_a_viewers_gets_the_whole_of_it() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 0 --workers 0").await;
    for (role, summary) in [("client", "not limited to some queues"), ("viewer", "1 of 1 replicas")] {
        let status = format!("cluster status --token-file {}", cluster.site.arg(&format!("dev/tokens/{role}")));
        assert_mentions(&cluster.cli(&status).await.exits(0).stdout, &["taking writes", "leader", summary]);
    }
}

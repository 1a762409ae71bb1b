//! Failed and lost jobs: how they are kept, retried and dismissed.

use std::time::Duration;

use gavel_sdk::{
    Client, Code, Job, JobSpec, JobState, JobWait, Options, TransactionSpec, TransactionState,
    proto::{CancelJobRequest, Completion, Request, Requests, reply, request},
};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use reqwest::Method;
use serde_json::json;
use tokio_stream::StreamExt;

use crate::harness::*;

fn once(key: &str) -> JobSpec {
    JobSpec { max_attempts: Some(1), ..job(key) }
}

async fn finished(client: &Client, key: &str) -> Job {
    client.wait_for_job(key, JobWait::Finished).await.unwrap()
}

async fn listed(cluster: &Cluster, state: &str) -> Vec<String> {
    let page = cluster.cli(&format!("job list --state {state} --json")).await.exits(0).json();
    page["jobs"].as_array().unwrap().iter().map(|job| job["key"].as_str().unwrap().into()).collect()
}

async fn with_failed_job(options: &str, key: &str) -> (Cluster, ManualWorker) {
    let cluster = Cluster::start_steady(options).await;
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 4);
    cluster.client().enqueue(once(key)).await.unwrap();
    worker.next().await.fail("broken");
    finished(&cluster.client(), key).await;
    (cluster, worker)
}

#[tokio::test]
async fn a_chain_of_retries_is_one_job_to_its_handler_and_never_forks() {
    let (cluster, mut worker) = with_failed_job("--replicas 3 --shards 1 --workers 0", "ship").await;
    let (client, admin) = (cluster.client(), cluster.admin("replica-1"));
    let others = ["replica-2", "replica-3"].map(|name| cluster.admin(name));
    let answers = tokio::join!(
        admin.retry_job("ship", Some("a")),
        others[0].retry_job("ship", Some("b")),
        others[1].retry_job("ship", Some("c"))
    );
    let accepted = Vec::from_iter([answers.0, answers.1, answers.2].into_iter().flatten());
    let [Job { key: second, .. }] = &accepted[..] else { panic!("{accepted:?}") };
    assert_eq!(listed(&cluster, "failed").await, [""; 0]);
    assert_eq!(&admin.retry_job("ship", None).await.unwrap().key, second);

    let held = worker.next().await;
    assert_eq!((held.attempt.key.as_str(), held.attempt.number), ("ship", 2));
    held.fail("still broken");
    finished(&client, second).await;
    assert_eq!(listed(&cluster, "failed").await, [second.as_str()]);

    // The chain is followed past a retry that failed, and past one that was cancelled.
    let third = admin.retry_job("ship", None).await.unwrap().key;
    let _cancelled = worker.next().await;
    client.cancel_job(&third).await.unwrap();
    let fourth = admin.retry_job(second, None).await.unwrap();
    assert_eq!((&fourth.retry_of, fourth.duplicate), (&third, false));

    let held = worker.next().await;
    assert_eq!((held.attempt.key.as_str(), held.attempt.number), ("ship", 4));
    let completion = Completion { job_key: "ship".into(), token: held.attempt.token, result: "1".into() };
    cluster.commit(movement("finish", &[(0, 1)]).completes(completion)).await;
    assert_eq!(finished(&client, &fourth.key).await.state(), JobState::Succeeded);
    assert_eq!(client.get_job("ship").await.unwrap().state(), JobState::Failed);
    assert!(admin.retry_job("ship", None).await.unwrap().duplicate && worker.has_nothing_new());
    assert_eq!(admin.job_history("ship").await.unwrap().events.last().unwrap().job(), second);
}

#[tokio::test]
async fn a_late_copy_of_a_retry_does_not_retry_its_own_job() {
    let (cluster, mut worker) = with_failed_job("--replicas 1 --shards 0 --workers 0", "ship").await;
    let admin = cluster.admin("replica-1");
    admin.retry_job_once("ship", None, 7).await.unwrap();
    worker.next().await.fail("still broken");
    finished(&cluster.client(), "ship.retry").await;
    let copy = admin.retry_job_once("ship", None, 7).await.unwrap();
    assert_eq!((copy.key.as_str(), copy.state(), copy.duplicate), ("ship.retry", JobState::Failed, true));
}

#[tokio::test]
async fn a_failed_job_outlasts_its_key_and_is_counted_until_it_is_dismissed() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0 -- --key-retention 1s").await;
    let (client, http) = (cluster.client(), cluster.http("replica-1"));
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 1);
    let key = client.enqueue(once("")).await.unwrap().key;
    worker.next().await.fail("broken");
    let later = client.enqueue(once("")).await.unwrap().key;
    worker.next().await.succeed("");
    let has_expired = async || client.get_job(&later).await.is_err_and(|error| error.code() == Code::KeyExpired);
    until("a later key expires", has_expired).await;

    let counts = async |jobs| http.get("/metrics").await.text.contains(&format!("jobs{{state=\"failed\"}} {jobs}\n"));
    assert_eq!(listed(&cluster, "failed").await, [key.as_str()]);
    until("it is counted", async || counts(1).await).await;
    cluster.cli(&format!("job dismiss {key}")).await.exits(0);
    assert_eq!(
        http.send(Method::POST, &format!("/v1/jobs/{key}/dismiss"), "").await.with_status(200)["state"],
        "failed"
    );
    assert_eq!(listed(&cluster, "failed").await, [""; 0]);
    until("it is counted no more", async || counts(0).await).await;

    cluster.cli(&format!("job retry {key}")).await.exits(0);
    assert_eq!(worker.next().await.attempt.key, key);
    cluster.cli(&format!("job dismiss {key}.retry")).await.complains(2, &["running"]);
}

#[tokio::test]
async fn a_job_that_is_lost_with_its_shards_data_keeps_its_due_time_when_it_is_retried() {
    let mut cluster = Cluster::start("--replicas 1 --shards 2 --workers 0").await;
    let (client, http) = (cluster.client(), cluster.http("replica-1"));
    let week = Duration::from_secs(7 * 86_400);
    let order = || movement("order", &[(0, 1), (1, 1)]).job(job("remind").delay(week));

    // The first shard votes, and is then kept from applying the commit.
    cluster.signal("shard-1", SIGSTOP);
    let submitted = tokio::spawn({
        let (client, order) = (client.clone(), order());
        async move { client.transact(order).await.unwrap() }
    });
    until("it has voted", async || http.get("/v1/transactions/order").await.json["parts"][0]["vote"] == "yes").await;
    cluster.kill("shard-0").await;
    cluster.signal("shard-1", SIGCONT);
    assert_eq!(submitted.await.unwrap().state(), TransactionState::Committed);
    until("it names the shard", async || http.get("/v1/jobs/remind").await.json["waits_for"] == json!(["shard-0"]))
        .await;

    cluster.wipe("shard-0");
    let word = run(cluster.argv("shard-0", &[])).await.loss_word();
    cluster.restart_with("shard-0", &["--accept-data-loss", &word]);
    assert_mentions(&finished(&client, "remind").await.error, &["shard-0", "has not run"]);
    assert_eq!(listed(&cluster, "lost").await, ["remind"]);

    cluster.cli("job retry remind").await.exits(0);
    let due = cluster.admin("replica-1").job_history("remind.retry").await.unwrap().waiting.unwrap();
    let due = humantime::parse_rfc3339(due.strip_prefix("Not due to start until ").expect(&due)).unwrap();
    let left = due.duration_since(std::time::SystemTime::now()).unwrap();
    assert!(week - Duration::from_secs(120) < left && left < week, "{left:?}");
}

#[tokio::test]
async fn a_transaction_may_have_only_jobs_and_an_aborted_one_lists_none() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 1").await;
    let (client, http) = (cluster.client(), cluster.http("replica-1"));
    let batch = json!({"jobs": [{"key": "a", "queue": "default", "payload": 1}, {"queue": "default", "payload": 2}]});
    let answer = http.put("/v1/transactions/batch", batch).await.with_status(200);
    assert_eq!((&answer["state"], &answer["jobs"]), (&json!("committed"), &json!(["a", "batch.job-1"])));
    assert_eq!(finished(&client, "batch.job-1").await.result, "2");
    cluster.cli("txn submit by-command --job default=3").await.exits(0);
    assert_eq!(client.transact(TransactionSpec::default()).await.unwrap_err().code(), Code::Invalid);

    let again =
        json!({"parts": movement_json(&[(0, 1)])["parts"], "jobs": [{"key": "a", "queue": "default", "payload": 1}]});
    let taken = http.put("/v1/transactions/again", again).await;
    taken.is_problem(422, "key_reused", &["on record already", "Leave the job out"]);

    let refused = client.transact(movement("short", &[(0, -1)]).job(job("never"))).await.unwrap();
    assert_eq!((refused.state(), refused.jobs), (TransactionState::Aborted, vec![]));
}

/// A failed job `ship`, whose first retry has failed too, whose second was cancelled, and whose third waits.
async fn with_chain() -> (Cluster, ManualWorker, String) {
    let (cluster, mut worker) = with_failed_job("--replicas 1 --shards 0 --workers 0", "ship").await;
    let (client, admin) = (cluster.client(), cluster.admin("replica-1"));
    admin.retry_job("ship", None).await.unwrap();
    worker.next().await.fail("still broken");
    finished(&client, "ship.retry").await;
    cluster.cli("queue pause default").await.exits(0);
    admin.retry_job("ship", Some("named")).await.unwrap();
    client.cancel_job("named").await.unwrap();
    let last = admin.retry_job("ship", None).await.unwrap().key;
    (cluster, worker, last)
}

#[tokio::test]
async fn a_read_names_the_retry_and_a_cancellation_reaches_the_last() {
    let (cluster, _worker, last) = with_chain().await;
    let (client, http) = (cluster.client(), cluster.http("replica-1"));
    for (key, retry) in [("ship", "ship.retry"), ("ship.retry", "named"), ("named", &last), (&last, "")] {
        assert_eq!(client.get_job(key).await.unwrap().retried_as, retry);
    }
    assert_eq!(client.enqueue(once("ship")).await.unwrap().retried_as, "ship.retry");
    assert_eq!(http.get("/v1/jobs/ship").await.json["retried_as"], "ship.retry");
    assert_eq!(http.get("/v1/jobs/ship/history").await.json["job"]["retried_as"], "ship.retry");
    assert_mentions(&cluster.cli("job get ship").await.stdout, &["retried as", "ship.retry"]);

    for _ in 0..2 {
        let answer = http.send(Method::POST, "/v1/jobs/ship/cancel", "").await.with_status(200);
        assert_eq!((&answer["key"], &answer["state"]), (&json!(last), &json!("cancelled")));
    }
    let again = client.retry_job("ship", None).await.unwrap().key;
    assert_mentions(&cluster.cli("job cancel named").await.exits(0).stdout, &[&again, "cancelled"]);
}

/// On a stream nothing reads first, so each of these is just like a late copy, whose twin was answered before the retry.
#[tokio::test]
async fn a_bare_cancellation_names_the_retry_and_does_not_end_it() {
    let (cluster, _worker, last) = with_chain().await;
    let cancel = async |key: &str| {
        let body = request::Body::CancelJob(CancelJobRequest { key: key.into() });
        let frame = Requests { items: vec![Request { id: 1, body: Some(body), ..Default::default() }] };
        let mut grpc = Options::new(cluster.endpoints()).grpc(&cluster.endpoints()[0], PATIENCE).unwrap();
        let mut frames = grpc.exchange(tokio_stream::once(frame).chain(tokio_stream::pending())).await.unwrap();
        let next = async || frames.get_mut().message().await.unwrap().unwrap().items.first()?.body.clone();
        let reply::Body::Job(job) = until_some("it answers", next).await else { panic!("it was refused") };
        (job.state(), job.key, job.retried_as)
    };
    assert_eq!(cancel("named").await, (JobState::Cancelled, "named".into(), last.clone()));
    assert_eq!(cancel("ship").await, (JobState::Failed, "ship".into(), "ship.retry".into()));
    assert_eq!(cluster.client().get_job(&last).await.unwrap().state(), JobState::Waiting);
}

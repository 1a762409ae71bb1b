//! Listing jobs.

use std::time::Duration;

use gavel_sdk::{BulkAction, JobFilter, JobSpec, JobState, JobWait};
use serde_json::{Value, json};

use crate::harness::*;

/// With so little memory for jobs, some of 40,000 go to the shelf.
const SMALL_BACKLOG: &str = "--backlog-mib 64";

#[tokio::test]
async fn a_job_that_goes_on_waiting_is_listed_once_while_others_come_and_go_and_the_leader_fails() {
    let cluster = Cluster::start(&format!("--replicas 3 --shards 0 --workers 1 -- {SMALL_BACKLOG}")).await;
    let (client, (leader, _)) = (cluster.client(), cluster.roles().await);
    let keys = Vec::from_iter((0..40_000).map(|nth| format!("stays-{nth}")));
    let staying = keys.iter().zip(0..).map(|(key, nth)| {
        let delay = Duration::from_secs(3600 * (nth * 7919 % 5));
        JobSpec::new(format!("idle-{}", nth % 3), key.clone()).key(key).priority(nth as i32 % 4).delay(delay)
    });
    enqueue_all(&client, staying).await;
    let metrics = async || cluster.http(&leader).get("/metrics").await.text;
    until("some are shelved", async || !metrics().await.contains("\ngavel_shelved_jobs 0\n")).await;
    assert_mentions(&metrics().await, &["\ngavel_shelved_jobs "]);

    let (mut listed, mut next_page) = (Vec::new(), String::new());
    for nth in 0.. {
        if nth == 10 {
            cluster.kill(&leader).await;
        }
        enqueue_all(&client, (0..200).map(|other| job(&format!("passes-{nth}-{other}")))).await;
        let page = client.list_jobs(&JobFilter::new(JobState::Waiting), 1000, &next_page).await.unwrap();
        assert!(page.jobs.iter().all(|job| job.spec.as_ref().unwrap().payload == job.key));
        listed.extend(page.jobs.into_iter().map(|job| job.key).filter(|key| key.starts_with("stays")));
        next_page = page.next_page;
        if next_page.is_empty() {
            break;
        }
    }
    assert!(listed == keys, "{} were listed", listed.len());

    let few = all_jobs(&client, &JobFilter::new(JobState::Waiting).queue("idle-0").prefix("stays-3999")).await;
    let expected = ["stays-3999", "stays-39990", "stays-39993", "stays-39996", "stays-39999"];
    assert_eq!(Vec::from_iter(few.iter().map(|job| &job.key)), expected);

    let staying = JobFilter::new(JobState::Waiting).prefix("stays");
    assert_eq!(client.change_jobs(BulkAction::Cancel, &staying, |_| {}).await.unwrap().changed, 40_000);
    assert_eq!(all_jobs(&client, &staying).await, []);
}

#[tokio::test]
async fn a_listing_has_payloads_times_and_each_attempts_error() {
    let cluster = Cluster::start("--replicas 1 --gateways 1 --shards 0 --workers 0").await;
    let (client, http) = (cluster.client(), cluster.http("gateway-1"));
    let only = async |state: &str| {
        let page = http.get(&format!("/v1/jobs?state={state}&queue=default&prefix=sh")).await.with_status(200);
        assert_eq!((page["jobs"].as_array().unwrap().len(), &page["next_page"]), (1, &Value::Null), "{page}");
        page["jobs"][0].clone()
    };
    let errors = |job: &Value| -> Value {
        job["details"]["errors"].as_array().unwrap().iter().map(|it| json!([it["attempt"], it["error"]])).collect()
    };
    client.enqueue(job("ship").retries(3, Duration::ZERO).concurrency("parcel", 2)).await.unwrap();
    let waiting = only("waiting").await;
    assert_eq!([&waiting["spec"]["payload"], &waiting["spec"]["concurrency_key"]], ["ship", "parcel"]);
    assert!(waiting["details"]["saved_at_ms"].is_u64() && waiting["details"]["started_at_ms"].is_null());
    assert_mentions(&cluster.cli("job list --state waiting").await.exits(0).stdout, &["ship", "a free worker"]);

    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 1);
    worker.next().await.fail("no tape");
    worker.next().await.fail("no box");
    let last = worker.next().await;
    assert_eq!(errors(&only("running").await), json!([[1, "no tape"], [2, "no box"]]));
    last.fail("no van");
    client.wait_for_job("ship", JobWait::Finished).await.unwrap();
    assert_eq!(errors(&only("failed").await), json!([[1, "no tape"], [2, "no box"], [3, "no van"]]));
    assert_mentions(&cluster.cli("job history ship").await.exits(0).stdout, &["no tape", "no box", "no van"]);

    for (query, field) in [
        ("", "state"),
        ("state=succeeded", "state"),
        ("state=waiting&limit=0", "limit"),
        ("state=waiting&limit=x", "limit"),
        ("state=waiting&prefix=%00", "prefix"),
        ("state=waiting&queue=%0A", "queue"),
        ("state=waiting&page=x", "page"),
        ("state=failed&page=7", "page"),
    ] {
        http.get(&format!("/v1/jobs?{query}")).await.is_problem(400, "invalid", &[field]);
    }
    let beyond = http.get(&format!("/v1/jobs?state=waiting&page={}", u64::MAX)).await.with_status(200);
    assert_eq!(beyond["jobs"], json!([]));
}

#[tokio::test]
async fn large_payloads_make_short_pages() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let client = cluster.client();
    for nth in 0..12 {
        client.enqueue(JobSpec::new("default", vec![nth; 1 << 20])).await.unwrap();
    }
    let listed = all_jobs(&client, &JobFilter::new(JobState::Waiting)).await;
    assert!(listed.into_iter().map(|job| job.spec.unwrap().payload[0]).eq(0..12));
}

//! Retrying, dismissing and cancelling jobs by a filter.

mod copies;

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use gavel_sdk::{
    BulkAction, JobFilter, JobSpec, JobState,
    proto::ChangeJobsResponse,
    worker::{Attempt, Failure, Worker},
};
use nix::sys::signal::Signal::SIGKILL;
use reqwest::Method;
use serde_json::json;

use crate::harness::*;

const MANY: usize = 20_000;

#[tokio::test]
async fn each_of_many_failed_jobs_is_retried_once_although_it_fails_again_and_the_leader_is_killed() {
    let cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let (leader, _) = cluster.roles().await;
    let client = gavel_sdk::Client::new(gavel_sdk::Connection::open([cluster.http(&leader).0]).unwrap());
    let runs = Arc::new(Mutex::new(BTreeMap::<String, u32>::new()));
    let counted = runs.clone();
    let _worker = tokio::spawn(Worker::new(&cluster.connect(), ["default"]).slots(500).run(move |attempt: Attempt| {
        *counted.lock().unwrap().entry(attempt.key.to_string()).or_default() += 1;
        async { Err(Failure::permanent("a bad deploy")) }
    }));
    let is_drained = async || client.get_queue("default").await.is_ok_and(|it| it.ready + it.delayed + it.running == 0);
    enqueue_all(&client, (0..MANY).map(|nth| job(&format!("job-{nth}")))).await;
    until("all have failed", is_drained).await;
    assert_eq!(cluster.cli("job retry --queue default --dry-run --json").await.exits(0).json()["matched"], MANY);

    let (failed, mut victim) = (JobFilter::new(JobState::Failed).queue("default"), Some(&leader));
    let kill_midway = |so_far: &ChangeJobsResponse| {
        victim.take_if(|_| so_far.changed > 0).into_iter().for_each(|leader| cluster.signal(leader, SIGKILL));
    };
    let totals = client.change_jobs(BulkAction::Retry, &failed, kill_midway).await.unwrap();
    assert_eq!((totals.matched, totals.changed, totals.skipped), (MANY as u64, MANY as u64, Vec::new()));
    until("all have failed again", is_drained).await;
    let listed = all_jobs(&client, &failed).await;
    assert!(listed.len() == MANY && listed.iter().all(|job| job.key.matches(".retry").count() == 1));
    assert!(runs.lock().unwrap().values().eq(&[2; MANY]));

    assert_mentions(&cluster.cli("job dismiss --prefix job-1999").await.exits(0).stdout, &["dismissed 11 of 11"]);
    assert_eq!(cluster.cli("job dismiss --all --json").await.exits(0).json()["changed"], MANY - 11);
    assert_eq!(all_jobs(&client, &failed).await, []);
}

#[tokio::test]
async fn a_cancellation_takes_only_what_matched_when_it_began_and_a_bad_filter_takes_nothing() {
    let cluster = Cluster::start("--replicas 1 --gateways 1 --shards 0 --workers 0").await;
    let (client, http) = (cluster.client(), cluster.http("gateway-1"));
    let others = [JobSpec::new("other", "").key("old-other"), job("kept")];
    enqueue_all(&client, (0..31).map(|nth| job(&format!("old-{nth}"))).chain(others)).await;
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 1);
    let running = worker.next().await;

    let cancel = async |body| http.send(Method::POST, "/v1/bulk/cancel", body).await;
    for (body, field) in [
        (json!({"state": "waiting"}), "all"),
        (json!({"state": "waiting", "queue": ""}), "queue"),
        (json!({"state": "waiting", "queue": "default", "prefix": ""}), "prefix"),
        (json!({"state": "waiting", "all": true, "dryrun": true}), "dryrun"),
        (json!({"state": "waiting", "all": true, "page": "1"}), "page"),
        (json!({"state": "failed", "all": true}), "state"),
        (json!({"state": "waiting", "all": true, "error": "any"}), "error"),
    ] {
        cancel(body).await.is_problem(400, "invalid", &[field]);
    }
    let misplaced = http.send(Method::POST, "/v1/bulk/cancel?dry_run=true", json!({"state": "waiting", "all": true}));
    misplaced.await.is_problem(400, "invalid", &["dry_run"]);
    for line in ["job cancel", "job cancel --state waiting", "job cancel kept --dry-run"] {
        cluster.cli(line).await.exits(2);
    }

    let mut request = json!({"state": "waiting", "queue": "default", "prefix": "old-", "limit": 20});
    let first = cancel(request.clone()).await.with_status(200);
    client.enqueue(job("old-but-later")).await.unwrap();
    request["page"] = first["next_page"].clone();
    let rest = cancel(request).await.with_status(200);
    assert_eq!([&first["changed"], &rest["changed"], &rest["next_page"]], [&json!(20), &json!(10), &json!(null)]);
    let left = all_jobs(&client, &JobFilter::new(JobState::Waiting)).await;
    assert_eq!(Vec::from_iter(left.iter().map(|job| &job.key)), ["old-other", "kept", "old-but-later"]);

    assert_mentions(&cluster.cli("job cancel --state running --all").await.exits(0).stdout, &["cancelled 1 of 1"]);
    running.revoked().await;
}

#[tokio::test]
async fn the_totals_are_exact_although_the_first_answer_to_each_step_is_lost() {
    let cluster = Cluster::start_steady("--replicas 3 --shards 0 --workers 0").await;
    let client = cluster.client();
    let fail = |_| async { Err(Failure::permanent("a bad deploy")) };
    let _worker = tokio::spawn(Worker::new(&cluster.connect(), ["retry", "dismiss"]).slots(50).run(fail));
    for (action, state) in [("cancel", JobState::Waiting), ("retry", JobState::Failed), ("dismiss", JobState::Failed)] {
        enqueue_all(&client, (0..35).map(|nth| JobSpec::new(action, "").key(format!("{action}-{nth}")))).await;
        let filter = JobFilter::new(state).queue(action);
        until("all are listed", async || all_jobs(&client, &filter).await.len() == 35).await;

        let mut request = json!({"state": state.name(), "queue": action, "limit": 0, "page": ""});
        let (path, mut totals) = (format!("/v1/bulk/{action}"), [0, 0]);
        while !request["page"].is_null() {
            cluster.http("replica-1").send(Method::POST, &path, request.clone()).await.with_status(200);
            let step = cluster.http("replica-2").send(Method::POST, &path, request.clone()).await.with_status(200);
            totals[0] += step["matched"].as_u64().unwrap();
            totals[1] += step["changed"].as_u64().unwrap();
            request["page"] = step["next_page"].clone();
            request["limit"] = 10.into();
        }
        assert_eq!(totals, [35, 35], "{action}");
    }
}

#[tokio::test]
async fn failures_are_counted_listed_and_changed_by_the_patterns_of_their_errors() {
    let cluster = Cluster::start("--replicas 1 --gateways 1 --shards 0 --workers 0").await;
    let (client, http) = (cluster.client(), cluster.http("gateway-1"));
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 1);
    for (key, error) in [("a", "HTTP 503 for order 1"), ("b", "HTTP 404 for order 2"), ("c", "HTTP 503 for order 33")] {
        client.enqueue(job(key)).await.unwrap();
        worker.next().await.fail(Failure::permanent(error));
        client.wait_for_job(key, gavel_sdk::JobWait::Finished).await.unwrap();
    }
    let groups = async |query: &str| {
        let page = http.get(&format!("/v1/failures?{query}")).await.with_status(200);
        Vec::from_iter(page["groups"].as_array().unwrap().iter().map(|it| json!([it["error"], it["jobs"]])))
    };
    assert_eq!(groups("state=failed").await, [json!(["HTTP 503 for order *", 2]), json!(["HTTP 404 for order *", 1])]);
    assert!(groups("state=failed&queue=other").await.is_empty() && groups("state=lost").await.is_empty());
    http.get("/v1/failures?state=waiting").await.is_problem(400, "invalid", &["state"]);
    http.get("/v1/failures?state=failed&page=7").await.is_problem(400, "invalid", &["page"]);

    let dismissal = cluster.command(["job", "dismiss", "--all", "--error", "HTTP 503 for order 1"]);
    assert_mentions(&run(dismissal).await.exits(0).stdout, &["dismissed 2 of 2"]);
    assert_eq!(groups("state=failed").await, [json!(["HTTP 404 for order *", 1])]);
    assert_eq!(all_jobs(&client, &JobFilter::new(JobState::Failed).error("")).await, []);
}

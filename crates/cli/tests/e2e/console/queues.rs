//! The pages of queues, failures and schedules.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use gavel_sdk::{
    JobFilter, ScheduleSpec,
    worker::{Attempt, Failure, Worker},
};

use super::*;

/// How often each job has run.
type Runs = Arc<Mutex<BTreeMap<String, u32>>>;

/// Each job fails for good, with its payload as the error, and succeeds if it is retried.
fn fail_each_once(cluster: &Cluster, queues: &[&str]) -> Runs {
    let runs = Runs::default();
    let counted = runs.clone();
    let handler = move |attempt: Attempt| {
        *counted.lock().unwrap().entry(attempt.key.clone()).or_default() += 1;
        let error = Failure::permanent(String::from_utf8_lossy(&attempt.payload).into_owned());
        std::future::ready(if attempt.number == 1 { Err(error) } else { Ok("".into()) })
    };
    tokio::spawn(Worker::new(&cluster.connect(), queues.iter().copied()).slots(500).run(handler));
    runs
}

#[tokio::test]
async fn a_queues_jobs_are_paged_searched_and_cancelled_and_each_step_has_an_address() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let client = cluster.client();
    for nth in 0..60 {
        client
            .enqueue(JobSpec::new(HOSTILE, HOSTILE).key(format!("job-{nth}.")).concurrency(HOSTILE, 1))
            .await
            .unwrap();
    }
    let mut page = open(&cluster, "replica-1").await;
    page.click("nav a", "Queues").await;
    page.click("td a", HOSTILE).await;
    page.sees(".queue", &[HOSTILE, "no worker", "59"]).await;
    page.sees(".jobs tr", &["job-1.", HOSTILE, "its turn in"]).await;
    assert_is_sound(&mut page).await;

    // The button keeps the focus from one page to the next.
    page.focus(".pager button", "Next").await;
    for first in ["job-25.", "job-50."] {
        page.press_enter().await;
        page.sees(".jobs tbody tr:first-child", &[first]).await;
    }
    page.evaluate("history.back()").await;
    page.sees(".jobs tbody tr:first-child", &["job-25."]).await;
    page.evaluate("document.body.className = 'old', location.reload()").await;
    page.sees("body:not(.old) .jobs tbody tr:first-child", &["job-25."]).await;
    page.evaluate("location.hash += 'x'").await;
    page.sees(".jobs", &["not valid", "page"]).await;

    page.enter(".jobs input", "job-3").await;
    page.sees(".jobs tbody tr:last-child", &["job-39."]).await;
    page.click(".jobs header button", "Cancel all").await;
    page.sees("dialog", &["Cancel 11 waiting jobs?", HOSTILE]).await;
    client.enqueue(JobSpec::new(HOSTILE, "").key("job-3-later")).await.unwrap();
    page.click("dialog .primary", "Cancel").await;
    page.sees("dialog", &["Cancelled 11 of 11"]).await;
    page.press_enter().await;
    page.sees("body:not(:has(dialog)) .jobs tbody tr:only-child", &["job-3-later"]).await;
    assert_eq!(all_jobs(&client, &JobFilter::new(JobState::Waiting)).await.len(), 50);
    page.click(".jobs .choice button", "Running").await;
    page.sees(".jobs", &["No running job matches"]).await;
}

#[tokio::test]
async fn a_queue_is_paused_and_limited_and_one_errors_jobs_are_retried_while_leaders_fail() {
    const UNAVAILABLE: usize = 4000;
    // More than a page of groups holds.
    const UNALIKE: usize = 1500;
    let mut cluster = Cluster::start("--replicas 3 --gateways 1 --shards 0 --workers 0").await;
    let (client, runs) = (cluster.client(), fail_each_once(&cluster, &["carrier"]));
    let in_letters = |nth: usize| String::from_iter(nth.to_string().bytes().map(|digit| char::from(digit + 49)));
    let errors = (0..UNAVAILABLE).map(|nth| format!("HTTP 503 for parcel {nth}"));
    let errors = errors.chain((0..UNALIKE).map(in_letters)).chain([HOSTILE; 2].map(String::from));
    let errors = errors.chain(["HTTP 503 for parcel 4000".into()]);
    enqueue_all(&client, errors.map(|error| JobSpec::new("carrier", error))).await;

    let mut page = open(&cluster, "gateway-1").await;
    page.sees(".tile.bad", &["Failed", "5,503"]).await;
    page.click(".failures a", "<img src=x").await;
    page.sees(".jobs tbody tr:nth-child(2):last-child", &[HOSTILE]).await;
    assert_is_sound(&mut page).await;

    page.click(".queue button", "Pause").await;
    let (leader, _) = cluster.roles().await;
    cluster.kill(&leader).await;
    page.click("dialog .primary", "Pause").await;
    page.sees(".queue", &["paused"]).await;
    cluster.restart(&leader);
    page.click(".queue button", "Limits").await;
    page.enter("dialog [name=max_running]", "400").await;
    page.sees(".queue", &["400 at once"]).await;
    cluster.until_serving(&leader).await;

    let (leader, _) = cluster.roles().await;
    page.sees(".failures tbody tr:first-child", &["4,001", "HTTP 503 for parcel *"]).await;
    confirm(&mut page, ".failures", "Retry").await;
    cluster.kill(&leader).await;
    page.sees("dialog", &["Retried 4,001 of 4,001 jobs"]).await;
    page.click("dialog button", "Close").await;
    page.sees(".failures", &["1,502 jobs"]).await;
    let queue = client.get_queue("carrier").await.unwrap();
    assert_eq!((queue.paused, queue.max_running, queue.max_per_s, queue.ready), (true, Some(400), None, 4001));

    confirm(&mut page, ".queue", "Resume").await;
    until("it has drained", async || client.get_queue("carrier").await.is_ok_and(|it| it.ready + it.running == 0))
        .await;
    let ran = |times| runs.lock().unwrap().values().filter(|&&runs| runs == times).count();
    assert_eq!([ran(1), ran(2)], [UNALIKE + 2, UNAVAILABLE + 1]);
}

#[tokio::test]
async fn a_schedule_leads_to_its_last_job_and_is_deleted() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let mut page = open(&cluster, "replica-1").await;
    page.click("nav a", "Schedules").await;
    page.sees("main", &["There are no schedules"]).await;
    let spec = ScheduleSpec::new("* * * * * *", JobSpec::new("reports", "sales")).in_timezone("Asia/Tokyo");
    cluster.client().put_schedule(HOSTILE, spec).await.unwrap();

    page.sees("tbody tr", &[HOSTILE, "* * * * * *", "Asia/Tokyo", "reports"]).await;
    page.click("td a:has(time)", "").await;
    page.sees(".item", &["job in the queue reports", "sales"]).await;
    page.evaluate("history.back()").await;
    page.click("td a", HOSTILE).await;
    page.sees(".item", &["Next tick", "only the last gets a job", "sales"]).await;
    assert_is_sound(&mut page).await;
    confirm(&mut page, ".item", "Delete").await;
    page.sees("main", &["There are no schedules"]).await;
    assert_eq!(cluster.client().list_schedules().await.unwrap(), []);
}

#[tokio::test]
async fn the_page_of_a_job_that_has_been_retried_promises_no_dismissal_and_no_new_run() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let (client, _) = (cluster.client(), fail_each_once(&cluster, &["default"]));
    client.submit_job(job("ship"), gavel_sdk::JobWait::Finished).await.unwrap();
    client.pause_queue("default").await.unwrap();
    client.retry_job("ship", None).await.unwrap();
    let mut page = open(&cluster, "replica-1").await;
    page.evaluate("location.hash = '#/key/ship'").await;
    page.click(".item header button:first-of-type", "Retry").await;
    let buttons = "[...document.querySelectorAll('.item header button')].map((it) => it.textContent).join()";
    assert_eq!(page.evaluate(buttons).await, "Retry,Cancel");
    page.sees("dialog", &["retried already"]).await;
    page.click("dialog .primary", "Retry").await;
    page.sees("#outcome", &["Already retried as", "ship.retry"]).await;
    confirm(&mut page, ".item header", "Cancel").await;
    page.sees("#outcome", &["Cancelled", "ship.retry"]).await;
}

#[tokio::test]
async fn queues_are_still_listed_without_a_majority_under_a_warning() {
    let cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    cluster.client_of("replica-1").enqueue(JobSpec::new("shipping", "")).await.unwrap();
    cluster.http("replica-1").get("/v1/queues").await.with_status(200);
    cluster.kill("replica-2").await;
    cluster.kill("replica-3").await;
    cluster.until_status("replica-1", "it has noticed", |status| status.unavailable.is_some()).await;
    let mut page = open(&cluster, "replica-1").await;
    page.click("nav a", "Queues").await;
    page.sees("tbody tr", &["shipping"]).await;
    page.sees("#banner", &["lists may be out of date"]).await;
}

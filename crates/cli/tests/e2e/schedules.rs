//! Cron schedules.

use std::{fs, time::Duration};

use gavel_sdk::{JobSpec, JobWait, ScheduleSpec, worker::Failure};
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::*;

fn each_second(more: Value) -> Value {
    let mut body = json!({"cron": "* * * * * *", "job": {"queue": "ticks", "payload": {"n": 1}}});
    body.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    body
}

fn second_of(key: &str) -> u64 {
    let instant = humantime::parse_rfc3339(key.split_once('@').unwrap().1).unwrap();
    instant.duration_since(std::time::UNIX_EPOCH).unwrap().as_secs()
}

#[tokio::test]
async fn each_tick_runs_once_under_load_while_leaders_are_paused_and_killed() {
    const SCHEDULES: usize = 20;
    let mut cluster = Cluster::start("--replicas 3 --gateways 1 --shards 2 --workers 0").await;
    let (gateway, ran) = (cluster.http("gateway-1"), cluster.site.path("ran"));
    let script = format!(r#"[ "$GAVEL_ATTEMPT" != 1 ] || echo "$GAVEL_JOB_KEY" >> {}"#, ran.display());
    let worker = cluster.command(["worker", "--queue", "ticks", "--slots", "8", "--", "sh", "-c", &script]);
    let _worker = Process::start(worker, cluster.site.path("worker.log"));
    let mut load = tokio::task::JoinSet::new();
    for client in vec![cluster.client(); 32] {
        load.spawn(async move { while client.transact(movement("", &[(0, 1), (1, 1)])).await.is_ok() {} });
    }
    for n in 0..SCHEDULES {
        gateway.put(&format!("/v1/schedules/s{n}"), each_second(json!({"missed": "skip"}))).await.with_status(200);
    }
    let keys = || fs::read_to_string(&ran).unwrap_or_default();
    let two_more_seconds = async || {
        let enough = keys().lines().count() + 2 * SCHEDULES;
        until("more ticks have run", async || keys().lines().count() >= enough).await;
    };

    two_more_seconds().await;
    let (leader, _) = cluster.roles().await;
    cluster.signal(&leader, SIGSTOP);
    two_more_seconds().await;
    cluster.signal(&leader, SIGCONT);
    two_more_seconds().await;
    let (leader, others) = cluster.roles().await;
    cluster.kill(&leader).await;
    two_more_seconds().await;
    cluster.kill(&others[0]).await;
    sleep(Duration::from_secs(3)).await;
    cluster.restart(&leader);
    cluster.restart(&others[0]);
    two_more_seconds().await;
    two_more_seconds().await;

    assert!(load.try_join_next().is_none(), "an order failed");
    for n in 0..SCHEDULES {
        cluster.client().delete_schedule(&format!("s{n}")).await.unwrap();
    }
    cluster.until_status(&cluster.roles().await.0, "has run every job", |status| status.open_jobs == 0).await;
    let keys = keys();
    for n in 0..SCHEDULES {
        let mut seconds = Vec::from_iter(keys.lines().filter(|key| key.contains(&format!("~s{n}."))).map(second_of));
        seconds.sort_unstable();
        assert!(seconds.len() >= 10 && seconds.windows(2).all(|pair| pair[1] == pair[0] + 1), "s{n}: {seconds:?}");
    }
    load.abort_all();
    cluster.until_converged().await;
}

#[tokio::test]
async fn after_an_outage_the_policy_says_which_ticks_get_jobs() {
    let mut cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let http = cluster.http("replica-1");
    for missed in ["all", "skip"] {
        let body = each_second(json!({"missed": missed, "missed_after_ms": 1000}));
        http.put(&format!("/v1/schedules/{missed}"), body).await.with_status(200);
    }
    cluster.stop(SIGKILL).await;
    sleep(Duration::from_secs(4)).await;
    cluster.start_again().await;

    let ticks_without_jobs = async |name| {
        let caught_up = async || {
            let schedule = cluster.client().get_schedule(name).await.unwrap();
            let ticks = schedule.last_at_ms? / 1000 - schedule.updated_at_ms / 1000;
            (ticks > 4).then(|| ticks - schedule.jobs)
        };
        until_some("it has caught up", caught_up).await
    };
    assert_eq!(ticks_without_jobs("all").await, 0);
    assert!(ticks_without_jobs("skip").await >= 2);
}

#[tokio::test]
async fn a_bad_schedule_names_its_field_and_changes_nothing() {
    let cluster = Cluster::start("--replicas 1 --gateways 1 --shards 0 --workers 0").await;
    let http = cluster.http("gateway-1");
    let good = each_second(json!({"cron": "0 0 29 2 *", "timezone": "Europe/London"}));
    let before = http.put("/v1/schedules/s", &good).await.with_status(200);
    for (change, field) in [
        (json!({"cron": "61 * * * *"}), "cron"),
        (json!({"cron": "* * * *"}), "cron"),
        (json!({"cron": "0 0 30 2 *"}), "cron"),
        (json!({"cron": ""}), "cron"),
        (json!({"timezone": "Mars/Olympus"}), "timezone"),
        (json!({"timezone": ""}), "timezone"),
        (json!({"missed": "some"}), "missed"),
        (json!({"missed_after_ms": 0}), "missed_after_ms"),
        (json!({"tz": "UTC"}), "tz"),
        (json!({"job": {"key": "k", "queue": "q", "payload": 1}}), "job.key"),
        (json!({"job": {"queue": "", "payload": 1}}), "queue"),
        (json!({"job": {"queue": " sms", "payload": 1}}), "queue"),
    ] {
        http.put("/v1/schedules/s", each_second(change)).await.is_problem(400, "invalid", &[field]);
    }
    let large = json!({"job": {"queue": "q", "payload": "x".repeat(9000)}});
    http.put("/v1/schedules/s", each_second(large)).await.is_problem(413, "too_large", &["job.payload"]);
    http.put("/v1/schedules/a@b", &good).await.is_problem(400, "invalid", &["name"]);

    assert_eq!(http.put("/v1/schedules/s", &good).await.with_status(200), before);
    assert_eq!(http.get("/v1/schedules").await.with_status(200), json!({"schedules": [before], "next_page": null}));
    http.send(Method::DELETE, "/v1/schedules/s", "").await.with_status(200);
    http.get("/v1/schedules/s").await.is_problem(404, "not_found", &["deleted"]);
    http.send(Method::DELETE, "/v1/schedules/other", "").await.is_problem(404, "not_found", &["other"]);
}

#[tokio::test]
async fn no_client_can_take_the_key_of_a_tick() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let body = json!({"queue": "q", "payload": 1});
    let taken = cluster.http("replica-1").put("/v1/jobs/~0~s.1@2099-01-01T00:00:00Z", body).await;
    taken.is_problem(400, "invalid", &["reserved"]);
}

#[tokio::test]
async fn nor_can_a_retry_take_the_key_of_a_tick() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let (client, http) = (cluster.client(), cluster.http("replica-1"));
    let mut worker = ManualWorker::start(&cluster.connect(), &["ticks"], 1);
    let retry = async |path: &str| http.send(Method::POST, &format!("/v1/jobs/{path}"), "").await;
    client.enqueue(JobSpec::new("ticks", "").key("~")).await.unwrap();
    worker.next().await.fail(Failure::permanent("no"));
    client.wait_for_job("~", JobWait::Finished).await.unwrap();
    for reserved in ["~0~s.1@2099-01-01T00:00:00Z", "~1~job"] {
        retry(&format!("~/retry?new_key={reserved}")).await.is_problem(400, "invalid", &["reserved"]);
    }

    http.put("/v1/schedules/s", each_second(json!({}))).await.with_status(200);
    worker.next().await.fail(Failure::permanent("no"));
    let failed =
        async || http.get("/v1/jobs?state=failed&prefix=~0~").await.json["jobs"][0]["key"].as_str().map(str::to_owned);
    let tick = until_some("a tick's job has failed", failed).await;
    retry(&format!("{tick}/retry")).await.with_status(200);
}

#[tokio::test]
async fn a_late_copy_of_a_deletion_that_found_nothing_spares_a_later_schedule() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let (http, sender) = (cluster.http("replica-1"), reqwest::Client::builder().no_proxy().build().unwrap());
    let delete = || sender.delete(format!("{}/v1/schedules/s", http.0)).header("idempotency-key", "one").send();
    assert_eq!(delete().await.unwrap().status(), 404);
    http.put("/v1/schedules/s", each_second(json!({}))).await.with_status(200);
    assert_eq!(delete().await.unwrap().status(), 404);
    http.get("/v1/schedules/s").await.with_status(200);
}

#[tokio::test]
async fn a_put_that_a_deletion_has_overtaken_is_answered_with_what_it_saved() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let (http, sender) = (cluster.http("replica-1"), reqwest::Client::builder().no_proxy().build().unwrap());
    let url = format!("{}/v1/schedules/s", http.0);
    let put = async || {
        let answer = sender.put(&url).header("idempotency-key", "one").body(each_second(json!({})).to_string()).send();
        serde_json::from_str::<Value>(&answer.await.unwrap().text().await.unwrap()).unwrap()["cron"].clone()
    };
    let saved = put().await;
    assert_eq!(saved, "* * * * * *");
    assert_eq!(sender.delete(&url).send().await.unwrap().status(), 200);
    assert_eq!(put().await, saved);
    http.get("/v1/schedules/s").await.with_status(404);
    http.put("/v1/schedules/s", each_second(json!({"cron": "@daily"}))).await.with_status(200);
    assert_eq!(put().await, saved);
}

/// Go writes `<` so, and Python any letter outside ASCII.
#[tokio::test]
async fn a_gateway_takes_the_largest_payload_however_it_is_escaped() {
    let cluster = Cluster::start("--replicas 1 --gateways 1 --shards 0 --workers 0").await;
    let body = format!(r#"{{"cron": "@daily", "job": {{"queue": "q", "payload": "{}"}}}}"#, r"\u003c".repeat(8190));
    let schedule = cluster.http("gateway-1").send(Method::PUT, "/v1/schedules/s", body).await.with_status(200);
    assert_eq!(schedule["job"]["payload"], "<".repeat(8190));
}

#[tokio::test]
async fn the_command_line_puts_reads_lists_and_deletes() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 1").await;
    let put = ["schedule", "put", "often", "--cron", "* * * * * *", "--tz", "Asia/Tokyo", "--payload", "7"];
    assert_mentions(&run(cluster.command(put)).await.exits(0).stdout, &["often", "Asia/Tokyo", "next"]);
    let last_job =
        async || cluster.cli("schedule get often --json").await.exits(0).json()["last_job"].as_str().map(str::to_owned);
    let key = until_some("it has made a job", last_job).await;
    assert_eq!(cluster.cli(&format!("job get {key} --wait finished --json")).await.exits(0).json()["result"], 7);

    // These take more than one page.
    let (client, large) = (cluster.client(), ScheduleSpec::new("@yearly", JobSpec::new("q", vec![b'1'; 8192])));
    for n in 0..150 {
        client.put_schedule(&format!("large-{n}"), large.clone()).await.unwrap();
    }
    cluster.cli("schedule delete often").await.exits(0);
    let listed = cluster.cli("schedule list").await.exits(0).stdout;
    assert!(listed.lines().count() == 151 && !listed.contains("often"), "{listed}");
}

#[tokio::test]
async fn days_that_crons_disagree_on_are_refused() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let http = cluster.http("replica-1");
    let put = async |cron| http.put("/v1/schedules/s", each_second(json!({"cron": cron}))).await;
    put("0 9 */1 * MON").await.is_problem(400, "invalid", &["both fields of days"]);
    put("0 9 * * MON").await.with_status(200);
    put("0 9 1 * */2").await.is_problem(400, "invalid", &["both fields of days"]);
}

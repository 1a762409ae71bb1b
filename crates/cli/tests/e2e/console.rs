//! The console, in a real browser.

mod queues;
mod transactions;

use gavel_sdk::{JobSpec, JobState, JobWait, TransactionWait};
use nix::sys::signal::Signal::SIGTERM;

use crate::{
    harness::*,
    members::{add_in_vain, start_newcomer},
};

const HOSTILE: &str = r#"<img src=x onerror="window.hacked=1">/#?%"#;

async fn open(cluster: &Cluster, replica: &str) -> Browser {
    Browser::open(&cluster.site.path("browser"), &cluster.http(replica).0).await
}

/// Presses a button, and says yes to the question that follows.
async fn confirm(page: &mut Browser, within: &str, verb: &str) {
    page.click(&format!("{within} button"), verb).await;
    page.click("dialog .primary", verb).await;
}

/// No text of a user's has become markup, and a phone shows the page without scrolling sideways.
async fn assert_is_sound(page: &mut Browser) {
    assert_eq!(page.evaluate("!window.hacked && !document.querySelector(':is(main, dialog) img')").await, true);
    page.resize(360).await;
    assert_eq!(page.evaluate("document.documentElement.scrollWidth <= 360").await, true);
    page.resize(1440).await;
}

#[tokio::test]
async fn it_follows_a_failover_and_says_when_its_own_replica_goes() {
    let mut cluster = Cluster::start_steady("--replicas 3 --shards 1 --workers 0").await;
    let (leader, followers) = cluster.roles().await;
    let mut page = open(&cluster, &followers[0]).await;
    page.sees("#banner", &["Taking writes", "3 of 3"]).await;
    let mut sent = 0;
    until("a latency is plotted", async || {
        sent += 1;
        // Another replica takes these, so only its bulletins can tell of them.
        cluster.client_of(&followers[1]).transact(movement(&sent.to_string(), &[(0, 1)])).await.unwrap();
        page.evaluate("document.querySelector('[aria-label=Latency] .series.accent').getTotalLength() > 0").await
            == true
    })
    .await;

    cluster.kill(&leader).await;
    let (successor, _) = cluster.roles().await;
    page.sees(".replicas tr", &[&leader, "silent"]).await;
    page.sees(".replicas tr", &[&successor, "leader"]).await;
    page.sees(".lane .silent", &[]).await;
    page.sees("section:last-child tbody tr", &[&successor, &leader]).await;
    page.sees("#banner", &["Taking writes", "2 of 3", "Losing one more"]).await;

    cluster.kill(&followers[0]).await;
    page.sees("#banner", &[&format!("{} is not answering", followers[0]), &followers[1]]).await;
    page.sees("main.stale", &[]).await;
    cluster.restart(&followers[0]);
    cluster.restart(&leader);
    page.sees("#banner", &["Taking writes", "3 of 3"]).await;
    page.sees("main:not(.stale) .lane .silent", &[]).await;

    let own = cluster.http(&followers[0]).0;
    assert!(page.requests.len() > 20 && page.requests.iter().all(|url| url.starts_with(&own)), "{:?}", page.requests);
}

#[tokio::test]
async fn it_leads_from_a_stuck_transaction_to_its_history_and_its_shard() {
    let cluster = Cluster::start("--replicas 1 --shards 2 --workers 0").await;
    cluster.kill("shard-1").await;
    cluster.client().submit_transaction(movement(HOSTILE, &[(0, 1), (1, 1)]), TransactionWait::Saved).await.unwrap();
    let mut page = open(&cluster, "replica-1").await;
    page.sees("#banner", &["Transactions are stuck, waiting for shard-1"]).await;

    page.click("nav a", "Shards").await;
    page.sees("tbody tr:first-child", &["shard-1", "stalled"]).await;
    page.sees("tbody tr", &["shard-0", "well", "replica-1"]).await;
    page.click("td a", "shard-1").await;
    page.sees("tbody tr", &[HOSTILE, "pending", "shard-1 to vote"]).await;
    page.click("td a", HOSTILE).await;
    page.sees(".item", &[HOSTILE, "Saved in the log", "shard-0 voted yes", "Waiting for shard-1 to vote"]).await;

    page.enter("#lookup input", "unheard of").await;
    page.sees("main", &["No transaction or job", "unheard of"]).await;
    assert_eq!(page.evaluate("!window.hacked && !document.querySelector('main img')").await, true);
}

#[tokio::test]
async fn it_retries_a_failed_job_cancels_the_retry_and_pages_through_workers() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let (client, connection) = (cluster.client(), cluster.connect());
    let mut worker = ManualWorker::start(&connection, &[HOSTILE], 1);
    let _idle: Vec<_> = (0..60).map(|n| ManualWorker::start(&connection, &[&format!("idle-{n}.")], 1)).collect();
    client
        .enqueue(JobSpec { max_attempts: Some(1), ..JobSpec::new(HOSTILE, "12345678901234567890123").key(HOSTILE) })
        .await
        .unwrap();
    worker.next().await.fail("<b>broken</b>");
    client.wait_for_job(HOSTILE, JobWait::Finished).await.unwrap();

    let mut page = open(&cluster, "replica-1").await;
    page.click("nav a", "Queues").await;
    page.sees("section:last-child .pager", &["1 to 25 of 61"]).await;
    page.click("section:last-child .pager button", "Next").await;
    page.sees("section:last-child .pager", &["26 to 50 of 61"]).await;
    page.enter("section:last-child input", "idle-7.").await;
    page.sees("section:last-child tbody tr:only-child", &["idle-7.", "replica-1"]).await;

    page.click("nav a", "Failed jobs").await;
    page.sees("tbody tr", &[HOSTILE, "<b>broken</b>"]).await;
    page.click(".jobs td button", "Retry").await;
    page.click("dialog .primary", "Retry").await;
    let retry = worker.next().await;
    page.click("#outcome a", ".retry").await;
    page.click(".item button", "Cancel").await;
    page.click("dialog .primary", "Cancel").await;
    retry.revoked().await;
    assert_eq!(client.get_job(&format!("{HOSTILE}.retry")).await.unwrap().state(), JobState::Cancelled);

    page.enter("#lookup input", HOSTILE).await;
    page.sees(".item", &["Failed for good", "Retried by hand (cancelled)", "12345678901234567890123"]).await;
    assert_eq!(page.evaluate("!window.hacked && !document.querySelector('main img')").await, true);
}

/// A restored cluster can refuse only such a key, if it has lost the record of an earlier copy.
#[tokio::test]
async fn the_key_of_a_change_carries_its_time() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let mut page = open(&cluster, "replica-1").await;
    page.sees("nav a", &["Queues"]).await;
    let send = r#"import("/console/parts/change.js").then(({ send }) => {
        const pass = fetch;
        window.fetch = (url, request) => (window.key ??= request.headers["Idempotency-Key"], pass(url, request));
        return send("DELETE", ["schedules", "a"]).then(() => document.body.append("it was sent"));
    })"#;
    page.evaluate(send).await;
    page.sees("body", &["it was sent"]).await;
    let is_uuid_7 = "/^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/.test(key)";
    assert_eq!(page.evaluate(is_uuid_7).await, true);
    let age = page.evaluate("Date.now() - parseInt(key.replace('-', '').slice(0, 12), 16)").await;
    assert!(age.as_u64().unwrap() < 600_000);
}

#[tokio::test]
async fn it_shows_a_replica_being_replaced_and_another_restarted() {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let mut page = open(&cluster, "replica-1").await;
    page.sees("#banner", &["3 of 3"]).await;
    add_in_vain(&cluster, "new", 50, "replica-3").await;
    page.sees(".replicas tr", &["new", "silent", "to join"]).await;

    let _newcomer = start_newcomer(&cluster, "new", 50).await;
    page.sees(".replicas tr", &["replica-3", "removed"]).await;
    page.sees(".replicas tr:has(.badge:is(.follower, .leader))", &["new"]).await;
    page.sees("#banner", &["3 of 3"]).await;

    cluster.signal("replica-2", SIGTERM);
    cluster.until_gone("replica-2").await;
    cluster.restart("replica-2");
    page.sees(".replicas tr:has(.lane .silent ~ :is(.follower, .leader):last-child)", &["replica-2"]).await;
}

#[tokio::test]
async fn it_asks_for_a_token_and_for_a_better_one_before_it_changes_anything() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 0 --workers 0").await;
    let token = |role| std::fs::read_to_string(cluster.site.path(&format!("dev/tokens/{role}"))).unwrap();
    cluster.client().enqueue(job("j")).await.unwrap();
    let mut page = open(&cluster, "replica-1").await;
    page.sees("dialog", &["needs a token"]).await;
    page.enter("dialog input", "nonsense").await;
    page.sees("dialog", &["will not do"]).await;
    page.enter("dialog input", token("viewer").trim()).await;
    page.sees("#banner", &["Taking writes"]).await;

    // The query makes it load the page afresh.
    page.go(&format!("{}/?again#/key/j", cluster.http("replica-1").0)).await;
    page.click(".item button", "Cancel").await;
    page.click("dialog .primary", "Cancel").await;
    page.sees("dialog", &["will not do", "viewer may not"]).await;
    assert_eq!(cluster.client().get_job("j").await.unwrap().state(), JobState::Waiting);
    page.enter("dialog input", token("admin").trim()).await;
    page.sees(".item", &["Cancelled"]).await;
    assert_eq!(page.evaluate("localStorage.length + document.cookie.length").await, 0);
}

#[tokio::test]
async fn the_console_blames_no_sound_replica_for_a_dead_gateway() {
    let cluster = Cluster::start("--replicas 1 --gateways 1 --shards 0 --workers 0").await;
    let by_name = cluster.http("gateway-1").0.replace("127.0.0.1", "localhost");
    let mut page = Browser::open(&cluster.site.path("browser"), &by_name).await;
    page.sees("#banner", &["Taking writes"]).await;
    cluster.kill("gateway-1").await;
    page.sees("#banner h1", &["is not answering"]).await;
    let headline = page.evaluate("document.querySelector('#banner h1').innerText").await;
    assert_ne!(headline, "replica-1 is not answering", "it must not blame the replica");
}

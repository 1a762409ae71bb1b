//! The pages of one transaction and one job.

use std::time::Duration;

use gavel_sdk::TransactionState;

use super::*;

#[tokio::test]
async fn a_stuck_order_shows_its_payloads_and_its_cause_and_is_aborted() {
    let cluster = Cluster::start("--replicas 1 --shards 2 --workers 0").await;
    cluster.kill("shard-1").await;
    let order = movement("order", &[(0, 17), (1, 23)]).job(JobSpec::new("mail", HOSTILE));
    cluster.client().submit_transaction(order, TransactionWait::Saved).await.unwrap();
    let mut page = open(&cluster, "replica-1").await;
    page.sees("#banner", &["Taking writes"]).await;
    page.enter("#lookup input", "order").await;
    page.sees(".history", &["Waiting for shard-1 to vote", "shard-1 is not attached"]).await;
    page.sees(".parts tr", &["shard-0", "yes", r#""add": 17"#]).await;
    page.sees(".parts tr", &["shard-1", "none", r#""add": 23"#]).await;
    page.sees(".jobs tr", &["order.job-0", "if it commits", "mail", HOSTILE]).await;
    assert_is_sound(&mut page).await;

    confirm(&mut page, ".item", "Abort").await;
    page.sees(".item", &["aborted", "not kept after the decision"]).await;
    assert_eq!(cluster.client().get_transaction("order").await.unwrap().state(), TransactionState::Aborted);
}

#[tokio::test]
async fn an_order_follows_its_jobs_and_leads_to_their_attempts() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let ship = JobSpec::new("ship", "parcel").key("ship").retries(2, Duration::from_millis(1));
    let mails = (0..11).map(|nth| JobSpec::new("mail", format!("letter {nth}")));
    cluster.commit(mails.fold(movement("order", &[(0, 1)]).job(ship), |order, mail| order.job(mail))).await;
    let mut page = open(&cluster, "replica-1").await;
    page.sees("#banner", &["Taking writes"]).await;
    page.enter("#lookup input", "order").await;
    page.click(".jobs .pager button", "Next").await;
    page.sees(".jobs tr", &["waiting", "letter 10", "free slot"]).await;
    page.click(".jobs .pager button", "Previous").await;

    let mut worker = ManualWorker::start(&cluster.connect(), &["ship"], 1);
    worker.next().await.fail(HOSTILE);
    let second = worker.next().await;
    page.sees(".jobs tr", &["running", "parcel"]).await;
    second.fail("no van");
    page.sees(".jobs tr", &["failed", "no van"]).await;
    page.click(".jobs a.key", "ship").await;
    page.sees(".attempts tbody tr:first-child", &[HOSTILE]).await;
    page.sees(".attempts tbody tr:nth-child(2)", &["no van"]).await;
    assert_is_sound(&mut page).await;
}

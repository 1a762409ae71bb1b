//! Enqueueing from SQL, and `gavel outbox relay`.

mod faults;
mod installs;
mod neighbours;
mod owners;
mod restores;
mod rows;

use gavel_sdk::{Job, JobFilter, JobState};

use super::*;

const GUIDE: &str = include_str!("../../../../../../docs/guides/outbox.md");
/// With no workers, every job stays listed, in the order in which it was saved.
const IDLE_CLUSTER: &str = "--replicas 1 --shards 0 --workers 0";

impl Bank {
    /// It allows no prepared transactions.
    async fn with_outbox(cluster: &Cluster) -> Self {
        let bank = Self::create(cluster, "bank", 0, "").await;
        bank.execute(&run(gavel(["outbox", "schema"])).await.exits(0).stdout).await;
        bank
    }

    fn relay(&self, cluster: &Cluster, options: &str) -> Process {
        relay_at(cluster, &self.server.url("postgres"), options)
    }

    async fn keys(&self, state: &str) -> Vec<String> {
        let rows = self.rows(&format!("SELECT key FROM gavel.outbox WHERE state = '{state}' ORDER BY id")).await;
        rows.iter().map(|row| row.get(0)).collect()
    }

    async fn until_waiting(&self, rows: i64, relay: &mut Process) {
        until("the rows are settled", async || {
            assert!(!relay.has_exited(), "{}", relay.output());
            self.count("gavel.outbox WHERE state = 'waiting'").await == rows
        })
        .await;
    }
}

fn relay_at(cluster: &Cluster, url: &str, options: &str) -> Process {
    let command = cluster.command(format!("outbox relay --url {url} {options}").split_whitespace());
    Process::start(command, cluster.site.path(&format!("relay-{}.log", gavel_sdk::new_key())))
}

async fn jobs(cluster: &Cluster) -> Vec<Job> {
    all_jobs(&cluster.client(), &JobFilter::new(JobState::Waiting)).await
}

async fn job_keys(cluster: &Cluster) -> Vec<String> {
    jobs(cluster).await.into_iter().map(|job| job.key).collect()
}

#[tokio::test]
async fn the_guide_works_as_written() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 1").await;
    guide::follow(&cluster, GUIDE, "").await;
}

#[tokio::test]
async fn the_guides_hand_over_enqueues_every_row_in_order_although_an_editor_fetches_few() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let bank = Bank::with_outbox(&cluster).await;
    bank.execute(
        "CREATE TABLE my_outbox (id int, topic text, payload jsonb, sent_at timestamptz);
        INSERT INTO my_outbox SELECT n, 'q', '1' FROM generate_series(9, 1, -1) n",
    )
    .await;
    let (_, hand_over) = GUIDE.split_once("EXECUTE FUNCTION forward();").unwrap();
    let mut editor = bank.server.connect("postgres").await.unwrap();
    let transaction = editor.transaction().await.unwrap();
    let portal = transaction.bind(hand_over.split(';').next().unwrap(), &[]).await.unwrap();
    transaction.query_portal(&portal, 2).await.unwrap();
    transaction.commit().await.unwrap();
    assert_eq!(bank.keys("waiting").await, Vec::from_iter((1..=9).map(|n| format!("my-outbox-{n}"))));
}

//! Relays, the database and the leader fail while transactions enqueue.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use tokio::{task::JoinSet, time::sleep};

use super::*;

/// Enqueues rows of one concurrency key, notes each in `made`, and rolls a third of its transactions back.
async fn write(url: String, writer: u32, key: &'static str, is_over: Arc<AtomicBool>) {
    let enqueue = format!(
        "INSERT INTO made (writer, key)
        SELECT '{writer}', gavel.enqueue('q' || n % 2, '1', {key}, concurrency_key => '{writer}')
        FROM generate_series(1, 5) n"
    );
    while !is_over.load(Relaxed) {
        sleep(Duration::from_millis(20)).await;
        let Ok((client, connection)) = tokio_postgres::connect(&url, tokio_postgres::NoTls).await else { continue };
        tokio::spawn(connection);
        for end in ["COMMIT", "SET LOCAL synchronous_commit = off; COMMIT", "ROLLBACK"].iter().cycle() {
            if is_over.load(Relaxed) || client.batch_execute(&format!("BEGIN; {enqueue}; {end}")).await.is_err() {
                break;
            }
            sleep(Duration::from_millis(5)).await;
        }
    }
}

impl Bank {
    /// Waits until a row from after this call has been relayed.
    async fn until_relaying(&self) {
        let last: i64 = self.rows("SELECT coalesce(max(id), 0) + 200 FROM gavel.outbox").await[0].get(0);
        let later = format!("gavel.outbox WHERE state = 'relayed' AND id > {last}");
        until("new rows are relayed", async || self.count(&later).await > 0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_commit_makes_one_job_in_order_whatever_crashes() {
    enqueue_through_crashes("NULL").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_with_a_given_key_knows_its_own_job_whatever_crashes() {
    enqueue_through_crashes("'order-' || gen_random_uuid()").await;
}

/// `key` is an SQL expression.
async fn enqueue_through_crashes(key: &'static str) {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let mut bank = Bank::with_outbox(&cluster).await;
    bank.execute("CREATE TABLE made (id serial, writer text, key text)").await;
    let (_pooler, pooled) = bank.pooler(&cluster, 0, "pool_mode = transaction\nserver_login_retry = 0.1").await;
    let urls = [bank.server.url("postgres"), pooled];
    let mut relays = urls.clone().map(|url| relay_at(&cluster, &url, ""));
    let is_over = Arc::<AtomicBool>::default();
    let writers =
        JoinSet::from_iter((0..4).map(|nth| write(urls[nth as usize % 2].clone(), nth, key, is_over.clone())));

    for nth in 0..2 {
        bank.until_relaying().await;
        relays[nth].signal(SIGSTOP);
        bank.until_relaying().await;
        relays[nth].signal(SIGCONT);
        relays[1 - nth] = relay_at(&cluster, &urls[1 - nth], "");
        bank.until_relaying().await;
        bank.server.crash();
        bank.server.start().await.unwrap();
        bank.until_relaying().await;
        let (leader, _) = cluster.roles().await;
        cluster.kill(&leader).await;
        bank.until_relaying().await;
        cluster.restart(&leader);
        cluster.until_serving(&leader).await;
        // No lease can be taken in the second round, so both relays send the same rows.
        bank.execute(
            "CREATE OR REPLACE FUNCTION ignore() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
            CREATE OR REPLACE TRIGGER t BEFORE UPDATE OF holder ON gavel.outbox_relay FOR EACH ROW EXECUTE FUNCTION ignore()",
        )
        .await;
    }
    is_over.store(true, Relaxed);
    writers.join_all().await;
    for relay in &mut relays {
        bank.until_waiting(0, relay).await;
    }

    let [mut made, mut saved] = [(); 2].map(|()| BTreeMap::<String, Vec<String>>::new());
    for row in bank.rows("SELECT writer, key FROM made ORDER BY id").await {
        made.entry(row.get(0)).or_default().push(row.get(1));
    }
    for job in jobs(&cluster).await {
        saved.entry(job.spec.unwrap().concurrency_key.unwrap()).or_default().push(job.key);
    }
    assert_eq!(Vec::from_iter(saved.values().map(Vec::len)), Vec::from_iter(made.values().map(Vec::len)));
    assert!(saved == made, "the jobs are not those that were committed, in their order");
    assert_eq!(bank.count("gavel.outbox WHERE state <> 'relayed'").await, 0);
}

#[tokio::test]
async fn no_job_is_made_of_a_commit_that_a_failover_undoes() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let bank = Bank::with_outbox(&cluster).await;
    bank.execute("ALTER ROLE postgres SET synchronous_commit = off").await;
    let (standby, url) = bank.standby(&cluster).await;
    let mut relay = relay_at(&cluster, &url, "");
    bank.execute("SELECT gavel.enqueue('q', '1', 'before')").await;
    bank.until_waiting(0, &mut relay).await;

    standby.execute("SELECT pg_promote()").await;
    bank.execute("SELECT gavel.enqueue('q', '1', 'undone')").await;
    standby.execute("SELECT gavel.enqueue('q', '1', 'after')").await;
    standby.until_waiting(0, &mut relay).await;
    assert_eq!(job_keys(&cluster).await, ["before", "after"]);
}

#[tokio::test]
async fn an_idle_primary_is_left_for_the_promoted_one() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let bank = Bank::with_outbox(&cluster).await;
    let (standby, url) = bank.standby(&cluster).await;
    let mut relay = relay_at(&cluster, &url, "");
    bank.execute("SELECT gavel.enqueue('q', '1', 'before')").await;
    until("the standby is level", async || standby.keys("relayed").await.len() == 1).await;

    standby.execute("SELECT pg_promote()").await;
    standby.execute("SELECT gavel.enqueue('q', '1', 'after')").await;
    standby.until_waiting(0, &mut relay).await;
    assert_eq!(job_keys(&cluster).await, ["before", "after"]);
}

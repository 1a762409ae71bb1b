//! A row is relayed only if the job with its key is its own.

use super::*;

/// A long line of one concurrency key, in several batches, and a key whose case the cluster ignores.
const ENQUEUE_MANY: &str =
    "SELECT count(gavel.enqueue('q', to_jsonb(repeat('x', 5000)), 'k-' || n, concurrency_key => 'c'))
    FROM generate_series(1, 100) n; SELECT gavel.enqueue('q', '1', '9B2F5E66-E800-4000-8000-00000000000A')";

#[tokio::test]
async fn a_key_that_another_database_has_used_is_in_doubt_even_after_a_crash_in_its_first_send() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let (europe, america) = (Bank::with_outbox(&cluster).await, Bank::create(&cluster, "america", 1, "").await);
    america.execute(&run(gavel(["outbox", "schema"])).await.exits(0).stdout).await;
    europe.execute("SELECT gavel.enqueue('q', '1', key) FROM unnest(ARRAY['crashed', 'alone', 'batched']) key").await;
    europe.until_waiting(0, &mut europe.relay(&cluster, "")).await;

    america.send_without_marking(&cluster, "crashed").await;
    let mut relay = america.relay(&cluster, "");
    for keys in ["'alone'", "'before', 'batched', 'after'"] {
        america.until_waiting(0, &mut relay).await;
        america.execute(&format!("SELECT gavel.enqueue('q', '1', key) FROM unnest(ARRAY[{keys}]) key")).await;
    }
    america.until_waiting(0, &mut relay).await;
    assert_eq!(america.keys("in_doubt").await, ["crashed", "alone", "batched"]);
    assert_eq!(america.keys("relayed").await, ["before", "after"]);
    assert_eq!(america.count("gavel.outbox WHERE error LIKE '%another database%'").await, 3);

    america.execute("SELECT gavel.resend('alone')").await;
    america.until_waiting(0, &mut relay).await;
    assert_eq!(america.keys("relayed").await, ["before", "after"]);
    assert_eq!(jobs(&cluster).await.len(), 5);
}

#[tokio::test]
async fn a_key_that_a_restored_database_gives_out_again_is_in_doubt() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let mut bank = Bank::with_outbox(&cluster).await;
    bank.send_without_marking(&cluster, "claimed").await;
    let random: String = bank.rows("SELECT gavel.enqueue('q', '1')").await[0].get(0);
    bank.back_up().await;
    for is_restored in [false, true] {
        if is_restored {
            bank.restore().await;
        }
        bank.execute("SELECT gavel.enqueue('q', '1', 'confirm-7')").await;
        bank.until_waiting(0, &mut bank.relay(&cluster, "")).await;
    }
    assert_eq!(bank.keys("in_doubt").await, ["confirm-7"]);
    assert_eq!(bank.keys("relayed").await, ["claimed", &random]);
    assert_eq!(jobs(&cluster).await.len(), 3);
}

#[tokio::test]
async fn a_send_that_was_never_marked_is_the_rows_own_whatever_it_is_sent_again_with() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let bank = Bank::with_outbox(&cluster).await;
    bank.execute(ENQUEUE_MANY).await;
    bank.send_without_marking(&cluster, "first").await;
    // Its batch is no longer the one that the cluster has.
    bank.execute("DELETE FROM gavel.outbox WHERE key IN ('k-2', 'first')").await;
    bank.send_without_marking(&cluster, "second").await;

    bank.until_waiting(0, &mut bank.relay(&cluster, "")).await;
    assert_eq!([bank.keys("relayed").await.len(), jobs(&cluster).await.len()], [101, 103]);
}

#[tokio::test]
async fn the_outbox_of_0_3_0_is_upgraded_with_a_row_that_was_being_sent() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, "").await;
    bank.execute(include_str!("../released/outbox-0.3.0.sql")).await;
    let connection = cluster.connect();
    connection.ready().await.unwrap();
    for key in ["sent", "foreign"] {
        cluster.client().enqueue(gavel_sdk::JobSpec::new("q", "1").key(key)).await.unwrap();
    }
    bank.execute(&format!(
        "SELECT gavel.enqueue('q', '1', 'sent'), gavel.outbox_enter('{}', NULL, 1, false);
        SELECT gavel.outbox_claim(1, false, 10, 1000); SELECT gavel.enqueue('q', '1', 'foreign'), gavel.enqueue('q', '1', 'new')",
        connection.cluster().unwrap()
    ))
    .await;

    // The upgrade gives up its wait for an open transaction, so other callers go on.
    let open = bank.server.connect("postgres").await.unwrap();
    open.batch_execute("BEGIN; SELECT gavel.enqueue('q', '1', 'open')").await.unwrap();
    let mut relay = bank.relay(&cluster, "");
    until("it has tried", async || bank.server.log().contains("lock timeout")).await;
    bank.execute("SELECT gavel.enqueue('q', '1', 'meanwhile')").await;
    open.batch_execute("COMMIT").await.unwrap();
    bank.until_waiting(0, &mut relay).await;
    assert_eq!(bank.keys("relayed").await, ["sent", "new", "open", "meanwhile"]);
    assert_eq!(bank.keys("in_doubt").await, ["foreign"]);
}

#[tokio::test]
async fn a_given_key_that_resembles_a_random_one_needs_its_own_job_too() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let bank = Bank::with_outbox(&cluster).await;
    let key: String =
        bank.rows("SELECT gavel.enqueue('q', '1', 'outbox-7-' || md5('ann@example.com'))").await[0].get(0);
    cluster.client().enqueue(gavel_sdk::JobSpec::new("q", "1").key(&key)).await.unwrap();
    bank.until_waiting(0, &mut bank.relay(&cluster, "")).await;
    assert_eq!(bank.keys("in_doubt").await, [key]);
}

#[tokio::test]
async fn an_upgrade_does_not_wait_for_the_end_of_an_autovacuum() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, "autovacuum_naptime = 1").await;
    bank.execute(include_str!("../released/outbox-0.3.0.sql")).await;
    bank.execute("ALTER TABLE gavel.outbox SET (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1)")
        .await;
    bank.execute(
        "INSERT INTO gavel.outbox (key, queue, payload, payload_bytes, priority, at_most_once, state)
        SELECT n, 'q', to_jsonb(repeat('x', 1000)), 1, 0, false, 'refused' FROM generate_series(1, 20000) n;
        SELECT gavel.enqueue('q', '1', 'new')",
    )
    .await;
    let vacuums = "pg_stat_progress_vacuum WHERE relid = 'gavel.outbox'::regclass";
    until("the outbox is being vacuumed", async || bank.count(vacuums).await == 1).await;
    bank.until_waiting(0, &mut bank.relay(&cluster, "")).await;
}

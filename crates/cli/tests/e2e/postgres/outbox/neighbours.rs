//! Other rows, transactions and objects in the same database.

use super::*;

#[tokio::test]
async fn an_open_delete_holds_up_only_its_rows_and_their_concurrency_keys() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let bank = Bank::with_outbox(&cluster).await;
    bank.execute("SELECT gavel.enqueue('q', '1', 'old')").await;
    bank.until_waiting(0, &mut bank.relay(&cluster, "")).await;
    bank.execute(
        "SELECT gavel.enqueue('q', '1', key, concurrency_key => 'c') FROM unnest(ARRAY['held', 'behind']) key",
    )
    .await;
    let open = bank.server.connect("postgres").await.unwrap();
    open.batch_execute("BEGIN; DELETE FROM gavel.outbox WHERE key IN ('old', 'held')").await.unwrap();

    let mut relay = bank.relay(&cluster, "--keep 1ms");
    for key in ["free", "later"] {
        bank.execute(&format!("SELECT gavel.enqueue('q', '1', '{key}')")).await;
        bank.until_waiting(2, &mut relay).await;
    }
    open.batch_execute("ROLLBACK").await.unwrap();
    bank.until_waiting(0, &mut relay).await;
    assert_eq!(job_keys(&cluster).await, ["old", "free", "later", "held", "behind"]);
}

#[tokio::test]
async fn rows_that_wait_behind_a_full_queue_do_not_starve_their_own_queue() {
    let cluster = Cluster::start(&format!("{IDLE_CLUSTER} -- --backlog-mib 1 --shelf-gib 0")).await;
    let bank = Bank::with_outbox(&cluster).await;
    bank.execute(
        "SELECT gavel.enqueue('full', to_jsonb(repeat('x', 20000))) FROM generate_series(1, 80);
        SELECT gavel.enqueue('full', to_jsonb(repeat('x', 40000)), key, concurrency_key => key) FROM unnest(ARRAY['c', 'd']) key;
        SELECT gavel.enqueue('other', '1', concurrency_key => 'c') FROM generate_series(1, 1500);
        SELECT gavel.enqueue('other', '1', 'freed', concurrency_key => 'd');",
    )
    .await;
    let _relay = bank.relay(&cluster, "");
    until("it is deferred", async || bank.count("gavel.outbox WHERE is_deferred AND key = 'freed'").await == 1).await;

    bank.execute("DELETE FROM gavel.outbox WHERE key = 'd'").await;
    until("it passes", async || bank.keys("relayed").await.contains(&"freed".into())).await;
    assert_eq!(bank.count("gavel.outbox WHERE state = 'waiting' AND concurrency_key = 'c'").await, 1501);
}

#[tokio::test]
async fn the_relay_calls_no_function_of_the_applications() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let bank = Bank::with_outbox(&cluster).await;
    // It fits its argument better than PostgreSQL's own does.
    bank.execute(
        "CREATE FUNCTION public.cardinality(text[]) RETURNS int LANGUAGE plpgsql AS 'BEGIN RAISE ''called''; END';
        SELECT gavel.enqueue('q', '1', 'a')",
    )
    .await;
    bank.until_waiting(0, &mut bank.relay(&cluster, "")).await;
    assert_eq!(job_keys(&cluster).await, ["a"]);
}

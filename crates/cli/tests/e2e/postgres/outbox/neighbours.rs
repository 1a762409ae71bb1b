//! Other rows, transactions and objects in the same database.

use std::{fs, os::unix::fs::PermissionsExt};

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};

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

#[tokio::test]
async fn an_open_delete_of_more_rows_than_a_claim_holds_up_no_others() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let bank = Bank::with_outbox(&cluster).await;
    bank.execute(
        "SELECT gavel.enqueue('unwanted', '1', concurrency_key => 'c' || n) FROM generate_series(1, 2500) n;
        SELECT gavel.enqueue('q', '1', 'behind', concurrency_key => 'c1'), gavel.enqueue('q', '1', 'free')",
    )
    .await;
    let open = bank.server.connect("postgres").await.unwrap();
    open.batch_execute("BEGIN; DELETE FROM gavel.outbox WHERE queue = 'unwanted'").await.unwrap();
    let mut relay = bank.relay(&cluster, "");
    bank.until_waiting(2501, &mut relay).await;
    open.batch_execute("COMMIT").await.unwrap();
    bank.until_waiting(0, &mut relay).await;
    assert_eq!(job_keys(&cluster).await, ["free", "behind"]);
}

impl Bank {
    /// Starts a relay, and pauses it before its first claim has been answered.
    async fn relay_paused_in_a_claim(&self, cluster: &Cluster, url: &str) -> Process {
        self.execute(
            "CREATE FUNCTION wait() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM public.entries; RETURN NULL; END';
            CREATE TRIGGER wait AFTER UPDATE OF sends ON gavel.outbox EXECUTE FUNCTION wait()",
        )
        .await;
        let gate = self.server.connect("postgres").await.unwrap();
        gate.batch_execute("BEGIN; LOCK entries").await.unwrap();
        let relay = relay_at(cluster, url, "");
        self.until_blocked().await;
        relay.signal(SIGSTOP);
        gate.batch_execute("COMMIT").await.unwrap();
        relay
    }
}

#[tokio::test]
async fn an_open_delete_of_a_row_that_is_being_sent_holds_up_no_other() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let bank = Bank::with_outbox(&cluster).await;
    bank.execute("SELECT gavel.enqueue('q', '1', 'unwanted')").await;
    // No step times out while the test waits.
    let url = format!("{}?connect_timeout=150", bank.server.url("postgres"));
    let mut relay = bank.relay_paused_in_a_claim(&cluster, &url).await;
    let open = bank.server.connect("postgres").await.unwrap();
    open.batch_execute("BEGIN; DELETE FROM gavel.outbox").await.unwrap();
    relay.signal(SIGCONT);
    bank.execute("SELECT gavel.enqueue('q', '1', 'free')").await;
    bank.until_waiting(1, &mut relay).await;
    open.batch_execute("ROLLBACK").await.unwrap();
    bank.until_waiting(0, &mut relay).await;
    assert_eq!(job_keys(&cluster).await, ["unwanted", "free"]);
}

#[tokio::test]
async fn a_relay_that_pauses_with_a_full_socket_holds_up_no_other() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let sockets = tempfile::tempdir().unwrap();
    fs::set_permissions(&sockets, fs::Permissions::from_mode(0o777)).unwrap();
    let sockets = sockets.path().display();
    let bank = Bank::create(&cluster, "bank", 0, &format!("unix_socket_directories = '{sockets}'")).await;
    bank.execute(&run(gavel(["outbox", "schema"])).await.exits(0).stdout).await;
    bank.execute("SELECT gavel.enqueue('q', '1', repeat('x', 250) || n) FROM generate_series(1, 1000) n").await;
    let url = format!("postgres:///postgres?user=postgres&host={sockets}&port={}", bank.server.port);
    let _paused = bank.relay_paused_in_a_claim(&cluster, &url).await;
    bank.until_waiting(0, &mut bank.relay(&cluster, "")).await;
}

#[tokio::test]
async fn an_open_delete_of_deferred_rows_holds_up_only_their_concurrency_keys() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let bank = Bank::with_outbox(&cluster).await;
    // As a relay leaves them while their queue is full.
    let defer = "UPDATE gavel.outbox SET is_deferred = true";
    bank.execute(&format!(
        "SELECT gavel.enqueue('q', '1') FROM generate_series(1, 2500);
        SELECT gavel.enqueue('q', '1', 'line-' || n, concurrency_key => 'line') FROM generate_series(0, 2500) n;
        SELECT gavel.enqueue('q', '1', 'free'); {defer}"
    ))
    .await;
    let open = bank.server.connect("postgres").await.unwrap();
    open.batch_execute("BEGIN; DELETE FROM gavel.outbox WHERE key !~ 'free|line-[1-9]'").await.unwrap();
    let mut relay = bank.relay(&cluster, "");
    let is_relayed =
        async |key| bank.count(&format!("gavel.outbox WHERE key = '{key}' AND state = 'relayed'")).await == 1;
    // Each of these shows that the relay has been through the deferred rows once more.
    for key in ["first", "second", "third"] {
        bank.execute(&format!("SELECT gavel.enqueue('other', '1', '{key}'); {defer} WHERE key = '{key}'")).await;
        until("another queue's deferred row is relayed", async || is_relayed(key).await).await;
    }
    let was_relayed = is_relayed("free").await;
    assert_eq!(bank.count("gavel.outbox WHERE concurrency_key = 'line' AND sends > 0").await, 0);
    open.batch_execute("COMMIT").await.unwrap();
    bank.until_waiting(0, &mut relay).await;
    assert!(is_relayed("free").await);
    assert!(was_relayed, "an open DELETE held up another row");
}

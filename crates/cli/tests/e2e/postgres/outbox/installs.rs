//! Outboxes that were installed by a release, a migration tool or a dump, and in other encodings.

use super::*;

const RELEASED: &str = include_str!("../released/outbox-0.2.0.sql");

#[tokio::test]
async fn the_schema_has_nothing_that_a_migration_tool_takes_for_a_parameter_or_an_escape() {
    let schema = run(gavel(["outbox", "schema"])).await.exits(0).stdout.replace("::", "");
    assert!(schema.is_ascii() && !schema.contains(['?', '%', '\\', '`']));
    assert!(schema.split(':').skip(1).all(|rest| !rest.starts_with(char::is_alphanumeric)));
}

#[tokio::test]
async fn an_outbox_that_knex_installed_for_0_2_0_is_repaired_and_its_expired_keys_hold_up_no_row() {
    let cluster = Cluster::start(&format!("{IDLE_CLUSTER} -- --key-retention 1s")).await;
    let (bank, client) = (Bank::create(&cluster, "bank", 0, "").await, cluster.client());
    bank.execute(&RELEASED.replacen('?', "$1", 1).replacen('?', "$2", 1)).await;
    let [sent, unsent] = [(); 2].map(|()| gavel_sdk::new_key());
    bank.execute(&format!(
        "CREATE ROLE app; GRANT USAGE ON SCHEMA gavel TO app; GRANT EXECUTE ON FUNCTION gavel.enqueue TO app;
        SELECT gavel.enqueue('q', '1', key, concurrency_key => 'c') FROM unnest(ARRAY['{sent}', '{unsent}', 'next']) key;
        UPDATE gavel.outbox SET sends = 1, generation = 1 WHERE key = '{sent}'"
    ))
    .await;
    until("the keys have expired", async || {
        client
            .enqueue(gavel_sdk::JobSpec::new("filler", "").key(format!("filler-{}", gavel_sdk::new_key())))
            .await
            .unwrap();
        _ = client.enqueue(gavel_sdk::JobSpec::new("filler", "")).await;
        client.get_job(&unsent).await.unwrap_err().code() == gavel_sdk::Code::KeyExpired
    })
    .await;

    bank.until_waiting(0, &mut bank.relay(&cluster, "")).await;
    for (state, key) in [("in_doubt", &*sent), ("refused", &unsent), ("relayed", "next")] {
        assert_eq!(bank.keys(state).await, [key]);
    }
    assert_eq!(bank.count("gavel.outbox WHERE error LIKE 'key_expired%'").await, 2);
    let app = bank.server.connect("postgres").await.unwrap();
    let again = app.batch_execute(&format!("SET ROLE app; SELECT gavel.enqueue('q', '1', '{sent}')")).await;
    assert_mentions(again.unwrap_err().as_db_error().unwrap().message(), &["could expire"]);
}

#[tokio::test]
async fn an_outbox_without_its_row_of_state_is_relayed() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, "").await;
    bank.execute(&format!("{RELEASED} TRUNCATE gavel.outbox_relay; SELECT gavel.enqueue('q', '1', 'a')")).await;
    let mut relay = bank.relay(&cluster, "");
    bank.until_waiting(0, &mut relay).await;
    bank.execute("TRUNCATE gavel.outbox_relay; SELECT gavel.enqueue('q', '1', 'b')").await;
    bank.until_waiting(0, &mut relay).await;
    assert_eq!(job_keys(&cluster).await, ["a", "b"]);
    assert_eq!(bank.keys("relayed").await, ["a", "b"]);
}

#[tokio::test]
async fn a_key_that_does_not_survive_a_trip_through_utf_8_is_relayed_in_its_turn() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, "").await;
    bank.recreate_in("EUC_JP").await;
    let mut relay = bank.relay(&cluster, "");
    until("it is installed", async || relay.output().contains("relaying from")).await;
    bank.execute(
        r"SELECT gavel.enqueue('q', '1', key, concurrency_key => 'c')
        FROM unnest(ARRAY[convert_from('\x8fa2f1', 'EUC_JP'), 'next']) key",
    )
    .await;
    bank.until_waiting(0, &mut relay).await;
    assert_eq!(job_keys(&cluster).await, ["\u{2116}", "next"]);
}

#[tokio::test]
async fn an_upgrade_does_not_keep_the_relays_lock_while_a_dump_runs() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, "").await;
    bank.execute(&format!("{RELEASED}; SELECT gavel.enqueue('q', '1')")).await;
    let dump = bank.server.connect("postgres").await.unwrap();
    dump.batch_execute("BEGIN; LOCK gavel.outbox_relay IN ACCESS SHARE MODE").await.unwrap();
    let mut relay = bank.relay(&cluster, "");
    until("it complains", async || relay.output().contains("still trying")).await;
    assert_mentions(&relay.output(), &["could not obtain lock"]);
    dump.batch_execute("COMMIT").await.unwrap();
    bank.until_waiting(0, &mut relay).await;
}

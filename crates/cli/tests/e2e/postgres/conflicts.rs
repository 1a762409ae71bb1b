//! Errors that pass: serialization failures, deadlocks and locks that somebody holds.

use std::time::Duration;

use gavel_sdk::TransactionState;
use tokio::task::JoinSet;

use super::*;

fn undeclared(account: i32) -> String {
    json!({"function": "add", "args": {"account": account, "amount": 1}}).to_string()
}

#[tokio::test]
async fn a_serializable_database_aborts_nothing() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let settings = format!("{SETTINGS}\ndefault_transaction_isolation = serializable");
    let bank = Bank::create(&cluster, "bank", 0, &settings).await;
    for (mode, accounts) in [("--mode prepared", 100), ("--mode reserve", 2)] {
        let _adapter = bank.adapter(&cluster, mode).await;
        let mut calls = JoinSet::new();
        for n in 0..100 {
            let (client, spec) = (cluster.client(), alone(&format!("{mode} {n}"), add(n % accounts, 1)));
            calls.spawn(async move { client.submit_transaction(spec, TransactionWait::Applied).await.unwrap() });
        }
        for outcome in calls.join_all().await {
            assert!(outcome.applied && outcome.reason().is_none(), "{outcome:?}");
        }
    }
    assert_eq!(bank.rows("SELECT sum(balance)::bigint FROM accounts").await[0].get::<_, i64>(0), 100 * 100 + 200);
    assert_eq!(bank.count("entries WHERE step IN ('add', 'confirm')").await, 200);
    assert!(bank.server.log().contains("could not serialize"), "nothing conflicted");
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn a_lock_is_waited_for_until_the_vote_timeout_and_holds_up_no_other_part() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let (client, bank) = (cluster.client(), Bank::create(&cluster, "bank", 0, SETTINGS).await);
    let _adapter = bank.adapter(&cluster, "--connections 4 --lock-timeout 50ms").await;
    let holder = bank.server.connect("postgres").await.unwrap();
    holder.batch_execute("BEGIN; SELECT FROM accounts WHERE id < 10 FOR UPDATE").await.unwrap();
    let patient = Vec::from_iter(
        (0..9).map(|n| alone(&format!("patient-{n}"), add(n, 1)).vote_timeout(Duration::from_secs(300))),
    );
    for spec in &patient {
        client.submit_transaction(spec.clone(), TransactionWait::Saved).await.unwrap();
    }
    cluster.commit(alone("unrelated", add(50, 1))).await;

    let part = format!("bank={}", add(9, 1));
    let hasty = cluster.command(["txn", "submit", "hasty", "--vote-timeout", "3s", "--part", &part, "--json"]);
    assert_eq!(run(hasty).await.exits(3).json()["retryable"], true);
    holder.batch_execute("ROLLBACK").await.unwrap();
    for spec in patient {
        cluster.commit(spec).await;
    }
    assert_eq!([bank.balance(0).await, bank.balance(9).await], [101, 100]);
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn a_deadlock_across_two_databases_is_broken_long_before_the_vote_timeout() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let client = cluster.client();
    let (east, west) =
        (Bank::create(&cluster, "east", 0, SETTINGS).await, Bank::create(&cluster, "west", 1, SETTINGS).await);
    // On one shard, the earlier transaction takes its lock only once the later has it.
    west.execute(
        "CREATE FUNCTION api.late() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
            WHILE NOT EXISTS (SELECT FROM pg_prepared_xacts) LOOP PERFORM pg_sleep(0.01); END LOOP;
            RETURN api.add(0, 1);
        END $$",
    )
    .await;
    let _adapters = (east.adapter(&cluster, "").await, west.adapter(&cluster, "").await);
    let spec = |key: &str, on_west: String| {
        let spec = TransactionSpec::default().key(key).vote_timeout(Duration::from_secs(3000));
        spec.part("east", undeclared(0)).part("west", on_west)
    };
    let earlier = spec("earlier", json!({"function": "late"}).to_string());
    client.submit_transaction(earlier.clone(), TransactionWait::Saved).await.unwrap();
    east.until_voted(1).await;
    cluster.commit(spec("later", undeclared(0))).await;
    let outcome = apply(&cluster, earlier).await;
    assert_eq!((outcome.state(), outcome.retryable), (TransactionState::Aborted, true));
    assert_eq!([east.balance(0).await, west.balance(0).await], [101, 101]);
}

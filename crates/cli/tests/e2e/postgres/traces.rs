//! A function can read the `traceparent` and the key of the transaction that calls it.

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};

use super::*;

const FUNCTIONS: [&str; 4] = ["note", "note_try", "note_confirm", "note_cancel"];

async fn noting_bank(cluster: &Cluster) -> Bank {
    let bank = Bank::create(cluster, "bank", 0, SETTINGS).await;
    for function in FUNCTIONS {
        bank.execute(&format!(
            "CREATE FUNCTION api.{function}() RETURNS void LANGUAGE sql AS $$
                INSERT INTO entries VALUES (coalesce(current_setting('gavel.traceparent', true), ''), '{function}') $$"
        ))
        .await;
    }
    bank
}

async fn noted(bank: &Bank, function: &str) -> Vec<String> {
    let rows = bank.rows(&format!("SELECT tag FROM entries WHERE step = '{function}' ORDER BY tag")).await;
    rows.iter().map(|row| row.get(0)).collect()
}

#[tokio::test]
async fn a_trace_is_set_for_its_own_call_alone() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = noting_bank(&cluster).await;
    let _adapter = bank.adapter(&cluster, "--connections 2").await;
    // More of each than there are connections, so that one is used for both.
    for (n, trace) in [traceparent(1), traceparent(2), traceparent(3), "".into(), "".into()].into_iter().enumerate() {
        apply(&cluster, alone(&format!("t{n}"), json!({"function": "note"})).traceparent(trace)).await;
    }
    assert_eq!(noted(&bank, "note").await, ["", "", &traceparent(1), &traceparent(2), &traceparent(3)]);
}

#[tokio::test]
async fn a_reservation_is_confirmed_in_its_trace_by_a_later_adapter() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = noting_bank(&cluster).await;
    let adapter = bank.adapter(&cluster, "--mode reserve").await;
    cluster.signal("shard-0", SIGSTOP);
    let spec = movement("t", &[(0, 1)]).part("bank", json!({"function": "note"}).to_string());
    let client = cluster.client();
    client.submit_transaction(spec.clone().traceparent(traceparent(1)), TransactionWait::Saved).await.unwrap();
    until("the vote is in the log", async || client.get_transaction("t").await.unwrap().parts[1].vote.is_some()).await;
    drop(adapter);

    let _adapter = bank.adapter(&cluster, "--mode reserve").await;
    cluster.signal("shard-0", SIGCONT);
    apply(&cluster, spec).await;
    assert_eq!(
        [noted(&bank, "note_try").await, noted(&bank, "note_confirm").await],
        [[traceparent(1)], [traceparent(1)]]
    );
}

#[tokio::test]
async fn every_function_is_told_its_transactions_key() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    for function in FUNCTIONS {
        bank.execute(&format!(
            "CREATE FUNCTION api.{function}() RETURNS void LANGUAGE plpgsql AS $$
                BEGIN INSERT INTO entries VALUES (gavel.transaction_key(), '{function}'); END $$"
        ))
        .await;
    }
    let (odd, note) = ("O'Neil\\ $$ 注文", json!({"function": "note"}));
    let adapter = bank.adapter(&cluster, "").await;
    apply(&cluster, alone(odd, &note)).await;
    drop(adapter);

    let adapter = bank.adapter(&cluster, "--mode reserve").await;
    cluster.signal("shard-0", SIGSTOP);
    let specs =
        [("kept", 1), ("undone", -9)].map(|(key, add)| movement(key, &[(0, add)]).part("bank", note.to_string()));
    for spec in &specs {
        cluster.client().submit_transaction(spec.clone(), TransactionWait::Saved).await.unwrap();
    }
    until("both are reserved", async || noted(&bank, "note_try").await == ["kept", "undone"]).await;
    drop(adapter);

    let _adapter = bank.adapter(&cluster, "--mode reserve").await;
    cluster.signal("shard-0", SIGCONT);
    for spec in specs {
        apply(&cluster, spec).await;
    }
    for (function, key) in [("note", odd), ("note_confirm", "kept"), ("note_cancel", "undone")] {
        assert_eq!(noted(&bank, function).await, [key]);
    }
}

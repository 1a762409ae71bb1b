//! The adapter tells the cluster why a transaction is stuck.

use std::time::Duration;

use super::*;

pub async fn begin(cluster: &Cluster, spec: TransactionSpec) {
    let patient = spec.vote_timeout(Duration::from_secs(300));
    cluster.client().submit_transaction(patient, TransactionWait::Saved).await.unwrap();
}

pub async fn until_cause(cluster: &Cluster, key: &str, words: &str) {
    let causes = async || cluster.admin("replica-1").transaction_history(key).await.unwrap().causes.concat();
    until(&format!("{key} is said to be stuck for {words}"), async || causes().await.contains(words)).await;
}

#[tokio::test]
async fn a_locks_holder_is_named() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let _adapter = bank.adapter(&cluster, "").await;
    let holder = bank.server.connect("postgres").await.unwrap();
    holder
        .batch_execute("SET application_name = audit; BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE")
        .await
        .unwrap();
    cluster.kill("shard-0").await;
    begin(&cluster, movement("first", &[(0, 1)]).part("bank", add(2, 1).to_string())).await;
    bank.until_voted(1).await;

    begin(&cluster, alone("behind-a-session", add(1, 1))).await;
    begin(&cluster, alone("behind-a-key", add(2, 1))).await;
    begin(&cluster, alone("behind-a-row", json!({"function": "add", "args": {"account": 2, "amount": 1}}))).await;
    until_cause(&cluster, "behind-a-session", "application audit, idle in transaction").await;
    until_cause(&cluster, "behind-a-key", r#"the key "2", which is held by transaction "first""#).await;
    until_cause(&cluster, "behind-a-row", r#"a lock that is held by transaction "first""#).await;

    cluster.client().abort_transaction("first").await.unwrap();
    cluster.commit(alone("behind-a-key", add(2, 1))).await;
}

#[tokio::test]
async fn a_database_that_is_down_is_named_even_by_an_adapter_that_has_never_reached_it() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let mut bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    drop(bank.adapter(&cluster, "").await);
    bank.server.crash();
    let _adapter = Process::start(bank.command(&cluster, ""), cluster.site.path("second.log"));
    begin(&cluster, alone("t", add(1, 1))).await;
    until_cause(&cluster, "t", "refused").await;
    assert_mentions(&cluster.cli("txn history t").await.exits(0).stdout, &["bank reported", "PostgreSQL"]);

    bank.server.start().await.unwrap();
    cluster.commit(alone("t", add(1, 1))).await;
}

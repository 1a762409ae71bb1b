//! Nothing is answered before it is durable, whatever an operator does to the server meanwhile.

use super::*;

impl Bank {
    /// Changes a setting of the running server.
    pub(super) async fn reload(&self, setting: &str, value: &str) {
        self.execute(&format!("ALTER SYSTEM SET {setting} = '{value}'")).await;
        self.execute("SELECT pg_reload_conf()").await;
        let current = format!("SHOW {setting}");
        until("the setting has changed", async || self.rows(&current).await[0].get::<_, &str>(0) == value).await;
    }
}

#[tokio::test]
async fn applied_work_survives_a_crash_after_synchronous_commit_is_reloaded_to_off() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    // So that the server does not soon write an asynchronous commit by itself.
    let mut bank = Bank::create(&cluster, "bank", 0, "wal_writer_delay = 10s").await;
    let _adapter = bank.adapter(&cluster, "--mode reserve --connections 2").await;
    bank.reload("synchronous_commit", "off").await;
    for n in 0..10 {
        cluster.commit(alone(&format!("deposit-{n}"), add(0, 1))).await;
    }
    bank.server.crash();
    bank.server.start().await.unwrap();
    assert_eq!(bank.balance(0).await, 110);
    cluster.commit(alone("after", add(0, 1))).await;
}

#[tokio::test]
async fn a_cancelled_wait_for_the_standby_answers_nothing() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    // The server tells of such a cancellation only in a warning, which this setting hides.
    let bank = Bank::create(&cluster, "bank", 0, &format!("{SETTINGS}\nclient_min_messages = error")).await;
    let _adapter = bank.adapter(&cluster, "--connections 2").await;
    bank.reload("synchronous_standby_names", "absent").await;
    // Commits wait only once the checkpointer has read the setting, which it does before it takes this request.
    bank.execute("CHECKPOINT").await;

    let (client, deposit) = (cluster.client(), alone("deposit", add(0, 1)));
    client.submit_transaction(deposit.clone(), TransactionWait::Saved).await.unwrap();
    let waiting = "pg_stat_activity WHERE wait_event = 'SyncRep'";
    for _ in 0..6 {
        until("a commit waits for the standby", async || {
            let status = client.get_transaction("deposit").await.unwrap();
            assert!(status.parts[0].vote.is_none(), "{status:?}");
            bank.count(waiting).await > 0
        })
        .await;
        bank.execute(&format!("SELECT pg_cancel_backend(pid) FROM {waiting}")).await;
    }

    bank.reload("synchronous_standby_names", "").await;
    cluster.commit(deposit).await;
    assert_eq!(bank.balance(0).await, 101);
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn an_answer_waits_for_the_standby_though_synchronous_commit_is_local() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, &format!("{SETTINGS}\nsynchronous_commit = local")).await;
    let _adapter = bank.adapter(&cluster, "--connections 2").await;
    bank.reload("synchronous_standby_names", "absent").await;
    bank.execute("CHECKPOINT").await;

    let client = cluster.client();
    client.submit_transaction(alone("deposit", add(0, 1)), TransactionWait::Saved).await.unwrap();
    until("a commit waits for the standby", async || {
        let status = client.get_transaction("deposit").await.unwrap();
        assert!(status.parts[0].vote.is_none(), "{status:?}");
        bank.count("pg_stat_activity WHERE wait_event = 'SyncRep'").await > 0
    })
    .await;
}

#[tokio::test]
async fn checkpoints_do_not_search_the_versions_that_an_old_snapshot_keeps_and_survive_a_rewrite() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let adapter = bank.adapter(&cluster, "--connections 2").await;
    let dump = bank.server.connect("postgres").await.unwrap();
    dump.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM accounts").await.unwrap();
    for n in 0..50 {
        cluster.commit(alone(&format!("deposit-{n}"), add(0, 1))).await;
    }
    dump.batch_execute("COMMIT").await.unwrap();
    bank.execute("VACUUM FULL gavel.shard").await;
    cluster.commit(alone("after", add(0, 1))).await;
    drop(adapter);

    let table = "pg_stat_user_tables WHERE relid = 'gavel.shard'::regclass";
    until("they are counted", async || bank.count(&format!("{table} AND n_tup_upd > 100")).await == 1).await;
    assert_eq!(bank.count(&format!("{table} AND seq_scan + coalesce(idx_scan, 0) < 50")).await, 1);
    assert_eq!(bank.count("gavel.shard WHERE position = 102").await, 1);
}

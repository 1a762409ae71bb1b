//! Payloads, functions and operators that try to stop the shard, or to leave something behind in it.

use std::time::Duration;

use super::*;

/// Longer than a test waits, so that the cluster's own abort rescues nothing.
const NEVER: Duration = Duration::from_secs(300);

fn call(key: &str, function: &str) -> TransactionSpec {
    alone(key, json!({"function": function, "keys": ["0"]})).vote_timeout(NEVER)
}

#[tokio::test]
async fn no_payload_or_result_stops_the_shard() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let tagged =
        |tag: &[u8]| [br#"{"function": "add", "args": {"account": 0, "amount": 1, "tag": "#, tag, b"}}"].concat();
    let refused = [
        tagged(b"\"\0\""),
        tagged(b"\"\xff\""),
        tagged(br#""\ud800""#),
        tagged(b"1e999999999"),
        tagged(["[".repeat(400_000), "]".repeat(400_000)].concat().as_bytes()),
        br#"{"function": "add\u0000"}"#.into(),
        br#"{"function": "add", "args": {"\u0000": 1}}"#.into(),
        json!({"function": "add", "args": {"account": "x".repeat(1_000_000), "amount": 1}}).to_string().into(),
    ];
    for mode in ["--mode prepared", "--mode reserve"] {
        let _adapter = bank.adapter(&cluster, mode).await;
        for payload in &refused {
            let outcome = apply(&cluster, TransactionSpec::default().part("bank", payload.clone())).await;
            assert_mentions(&outcome.reason().unwrap(), &["bank refused"]);
        }
        let quotes = json!(r"\'".repeat(300_000)).to_string();
        cluster.commit(TransactionSpec::default().part("bank", tagged(quotes.as_bytes()))).await;
    }
    assert_eq!(bank.balance(0).await, 102);

    let _adapter = bank.adapter(&cluster, "").await;
    let latin = "SET LOCAL client_encoding = latin1; SELECT 'é'";
    bank.execute(&format!("CREATE FUNCTION api.latin() RETURNS text LANGUAGE sql AS $${latin}$$")).await;
    cluster.commit(call("not-utf-8", "latin")).await;
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn a_long_result_is_cut_before_it_is_saved() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    for name in ["essay", "essay_try", "essay_confirm", "essay_cancel"] {
        bank.execute(&format!("CREATE FUNCTION api.{name}() RETURNS text RETURN repeat('é', 999999)")).await;
    }
    cluster.kill("shard-0").await;
    for (votes, mode) in [(1, "--mode prepared"), (2, "--mode reserve")] {
        let _adapter = bank.adapter(&cluster, mode).await;
        begin_undecided(&cluster, mode, json!({"function": "essay"})).await;
        bank.until_voted(votes).await;
        assert_eq!(bank.count("gavel.votes WHERE length(detail) = 4096 AND truncated").await, votes);
    }
}

#[tokio::test]
async fn a_function_that_never_returns_is_refused_and_frees_its_keys() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    bank.execute("CREATE FUNCTION api.hang() RETURNS void LANGUAGE sql AS 'SELECT pg_sleep(9999)'").await;
    let _adapter = bank.adapter(&cluster, "--connections 2 --statement-timeout 2s").await;
    assert_mentions(&apply(&cluster, call("endless", "hang")).await.reason().unwrap(), &["statement timeout"]);
    cluster.commit(alone("after", add(0, 1))).await;
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn a_deferred_trigger_is_held_to_the_statement_timeout() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    bank.execute(
        "CREATE FUNCTION hang() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(9999); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER hang AFTER INSERT ON entries INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION hang()",
    )
    .await;
    for mode in ["--mode prepared", "--mode reserve"] {
        let _adapter = bank.adapter(&cluster, &format!("{mode} --connections 2 --statement-timeout 1s")).await;
        let outcome = apply(&cluster, alone(mode, add(0, 1)).vote_timeout(NEVER)).await;
        assert_mentions(&outcome.reason().unwrap(), &["statement timeout"]);
    }
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn a_function_that_ends_its_connection_is_refused() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    bank.execute("CREATE FUNCTION api.die() RETURNS bool RETURN pg_terminate_backend(pg_backend_pid())").await;
    let _adapter = bank.adapter(&cluster, "--connections 2").await;
    assert_mentions(&apply(&cluster, call("fatal", "die")).await.reason().unwrap(), &["lost its connection"]);
    cluster.commit(alone("after", add(0, 1))).await;
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn a_confirm_that_ends_its_connection_lets_other_parts_through() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let define = async |name: &str, body: &str| {
        bank.execute(&format!("CREATE OR REPLACE FUNCTION api.{name}() RETURNS text RETURN ({body})::text")).await;
    };
    for name in ["die_try", "die_cancel", "slow_confirm", "slow_cancel"] {
        define(name, "1").await;
    }
    define("die_confirm", "pg_terminate_backend(pg_backend_pid())").await;
    define("slow_try", "pg_sleep(0.6)").await;
    let _adapter = bank.adapter(&cluster, "--mode reserve --connections 2").await;
    cluster.client().transact(call("fatal", "die")).await.unwrap();
    cluster.commit(call("meanwhile", "slow")).await;
    define("die_confirm", "1").await;
    cluster.commit(call("fatal", "die")).await;
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn a_function_that_takes_another_role_can_still_be_committed() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    bank.execute(
        "CREATE FUNCTION api.as_tenant() RETURNS void LANGUAGE sql AS 'SET LOCAL ROLE tenant';
        CREATE ROLE tenant; CREATE USER adapter IN ROLE tenant;
        GRANT CREATE ON DATABASE postgres TO adapter; GRANT USAGE ON SCHEMA api TO adapter",
    )
    .await;
    let url = format!("postgres://adapter@127.0.0.1:{}/postgres", bank.server.port);
    let command = cluster.command(["shard", "postgres", "--name", "bank", "--schema", "api", "--url", &url]);
    let adapter = Process::start(command, cluster.site.path("adapter.log"));
    until("the adapter serves", async || adapter.output().contains("serving from")).await;
    cluster.commit(call("tenant", "as_tenant")).await;
    bank.assert_holds_nothing().await;
}

/// The server notices such a cancellation only as it logs the statement, and then reports an error for work that it did.
#[tokio::test]
async fn a_cancellation_that_comes_too_late_orphans_nothing() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let slow_disk = "commit_delay = 100000\ncommit_siblings = 0\nlog_duration = on";
    let bank = Bank::create(&cluster, "bank", 0, &format!("{SETTINGS}\n{slow_disk}")).await;
    // So that a try waits for the disk as well.
    bank.execute(
        "CREATE FUNCTION api.sync() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN SET LOCAL synchronous_commit = on; RETURN NULL; END';
        CREATE TRIGGER sync AFTER INSERT ON entries FOR EACH ROW WHEN (NEW.step = 'try') EXECUTE FUNCTION api.sync()",
    )
    .await;
    let operator = bank.server.connect("postgres").await.unwrap();
    let cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity
        WHERE state = 'active' AND query LIKE 'BEGIN; EXECUTE%' AND now() - query_start > '30 ms'";
    for (account, mode) in [(0, "--mode prepared"), (1, "--mode reserve")] {
        let _adapter = bank.adapter(&cluster, &format!("{mode} --connections 2")).await;
        let (mut cancelled, mut committed) = (0, 0);
        while cancelled < 3 {
            let spec = TransactionSpec::default().part("bank", add(account, -1).to_string());
            let cancelling = async {
                loop {
                    cancelled += operator.execute(cancel, &[]).await.unwrap().min(1);
                    tokio::time::sleep(Duration::from_millis(40)).await;
                }
            };
            tokio::select! {
                outcome = apply(&cluster, spec) => committed += i64::from(outcome.reason().is_none()),
                () = cancelling => {}
            }
            bank.assert_holds_nothing().await;
        }
        assert_eq!(bank.balance(account).await, 100 - committed);
    }
}

//! Databases that lack something which was answered, although their positions do not show it to the cluster.

use gavel_sdk::TransactionState;

use super::{restores::kill_replicas, *};
use crate::disaster::{drills::start_drill, restore};

const RESTORABLE_CLUSTER: &str = "--replicas 3 --shards 1 --workers 0";

impl Bank {
    async fn tool(&self, program: &str, options: &str) {
        let mut command = Command::new(gavel_postgres_rig::programs().unwrap().join(program));
        command.args(["-d", &self.server.url("postgres")]).args(options.split_whitespace());
        run(command).await.exits(0);
    }

    async fn end_by_hand(&self, verb: &str) {
        let gid: String = self.rows("SELECT gid FROM pg_prepared_xacts").await[0].get(0);
        self.execute(&format!("{verb} PREPARED '{gid}'")).await;
    }
}

#[tokio::test]
async fn a_dump_that_is_restored_under_a_running_adapter_is_quarantined() {
    for (mode, how) in [("prepared", "--clean"), ("reserve", "--data-only")] {
        let cluster = Cluster::start(SMALL_CLUSTER).await;
        let (bank, dump) = (Bank::create(&cluster, "bank", 0, SETTINGS).await, cluster.site.arg("dump"));
        let mut adapter = bank.adapter(&cluster, &format!("--mode {mode}")).await;
        bank.tool("pg_dump", &format!("-Fc -f {dump}")).await;
        cluster.commit(alone("forgotten", add(0, 1))).await;
        bank.execute("TRUNCATE accounts, entries, gavel.shard").await;
        bank.tool("pg_restore", &format!("{how} --single-transaction {dump}")).await;

        cluster.client().submit_transaction(alone("next", add(0, 1)), TransactionWait::Saved).await.unwrap();
        assert_eq!(adapter.exit().await.code(), Some(1));
        assert_mentions(&adapter.output(), &["quarantined"]);
        assert_eq!(cluster.client().get_transaction("next").await.unwrap().parts[0].vote, None);
        run(bank.command(&cluster, "")).await.complains(1, &["quarantined"]);
    }
}

#[tokio::test]
async fn no_cancel_runs_in_a_database_that_was_restored_from_before_its_try() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let (bank, dump) = (Bank::create(&cluster, "bank", 0, "").await, cluster.site.arg("dump"));
    let mut adapter = bank.adapter(&cluster, "--mode reserve").await;
    bank.tool("pg_dump", &format!("-Fc -f {dump}")).await;
    cluster.kill("shard-0").await;
    begin_undecided(&cluster, "t", add(0, -5)).await;
    until_bank_has_voted(&cluster, "t").await;
    bank.tool("pg_restore", &format!("--clean --single-transaction {dump}")).await;

    cluster.cli("txn abort t").await.exits(0);
    assert_eq!(adapter.exit().await.code(), Some(1));
    assert_eq!(bank.count("entries").await, 0);
}

#[tokio::test]
async fn a_yes_is_not_repeated_for_a_prepared_transaction_that_has_gone() {
    for is_restarted in [false, true] {
        let mut cluster = Cluster::start(SMALL_CLUSTER).await;
        let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
        let mut adapter = bank.adapter(&cluster, "--lock-timeout 0").await;
        let blocker = bank.server.connect("postgres").await.unwrap();
        blocker.batch_execute("BEGIN; SELECT FROM accounts FOR UPDATE").await.unwrap();
        cluster.client().submit_transaction(alone("t", add(0, 1)), TransactionWait::Saved).await.unwrap();
        bank.until_blocked().await;
        cluster.kill("replica-1").await;
        blocker.batch_execute("ROLLBACK").await.unwrap();
        bank.until_voted(1).await;
        bank.end_by_hand("ROLLBACK").await;

        if is_restarted {
            adapter = Process::start(bank.command(&cluster, ""), cluster.site.path("second.log"));
        }
        cluster.restart("replica-1");
        assert_eq!(adapter.exit().await.code(), Some(1));
        assert_ne!(cluster.client().get_transaction("t").await.unwrap().state(), TransactionState::Committed);
        assert_mentions(&adapter.output(), &["\"t\"", "--accept-data-loss"]);
    }
}

#[tokio::test]
async fn a_missing_prepared_transaction_whose_vote_was_heard_is_aborted_once_the_loss_is_accepted() {
    let mut cluster = Cluster::start(SMALL_CLUSTER).await;
    let (client, bank) = (cluster.client(), Bank::create(&cluster, "bank", 0, SETTINGS).await);
    let adapter = bank.adapter(&cluster, "").await;
    cluster.kill("shard-0").await;
    let spec = begin_undecided(&cluster, "t", add(0, 5)).await;
    until_bank_has_voted(&cluster, "t").await;
    drop(adapter);
    bank.end_by_hand("ROLLBACK").await;
    run(bank.command(&cluster, "")).await.complains(1, &["quarantined", "\"t\""]);

    cluster.restart("shard-0");
    until("the other shard has voted", async || client.get_transaction("t").await.unwrap().parts[0].vote.is_some())
        .await;
    let adapter = bank.accept_loss(&cluster, "").await;
    assert_eq!(apply(&cluster, spec).await.state(), TransactionState::Aborted);
    drop(adapter);
    let _adapter = bank.adapter(&cluster, "").await;
    cluster.commit(alone("after", add(0, 1))).await;
    bank.assert_holds_nothing().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_part_that_was_ended_the_wrong_way_by_hand_is_not_applied_after_a_restore() {
    for verb in ["ROLLBACK", "COMMIT"] {
        let mut cluster = Cluster::start(RESTORABLE_CLUSTER).await;
        let (bank, backup) = (Bank::create(&cluster, "bank", 0, SETTINGS).await, cluster.site.arg("backup"));
        let adapter = bank.adapter(&cluster, "").await;
        cluster.kill("shard-0").await;
        let spec = begin_undecided(&cluster, "t", add(0, 5)).await;
        until_bank_has_voted(&cluster, "t").await;
        drop(adapter);
        if verb == "COMMIT" {
            cluster.cli("txn abort t").await.exits(0);
        }
        cluster.restart("shard-0");
        cluster.client().transact(spec).await.unwrap();
        cluster.cli(&format!("cluster backup {backup}")).await.exits(0);
        kill_replicas(&cluster).await;
        bank.end_by_hand(verb).await;

        restore(&mut cluster, &backup).await;
        run(bank.command(&cluster, "")).await.complains(1, &["quarantined", "\"t\""]);
        assert!(!cluster.client().get_transaction("t").await.unwrap().applied);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_database_that_went_back_with_the_cluster_stays_quarantined_until_the_loss_is_accepted() {
    let mut cluster = Cluster::start(RESTORABLE_CLUSTER).await;
    let (mut bank, backup) = (Bank::create(&cluster, "bank", 0, SETTINGS).await, cluster.site.arg("backup"));
    let mut adapter = bank.adapter(&cluster, "").await;
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);
    bank.back_up().await;
    cluster.commit(alone("forgotten", add(0, 1))).await;
    kill_replicas(&cluster).await;
    bank.restore().await;
    restore(&mut cluster, &backup).await;

    assert_eq!(adapter.exit().await.code(), Some(1));
    run(bank.command(&cluster, "")).await.complains(1, &["quarantined", "a later copy"]);
    drop(bank.accept_loss(&cluster, "").await);
    let _adapter = bank.adapter(&cluster, "").await;
    cluster.commit(alone("after", add(0, 10))).await;
    assert_eq!(bank.balance(0).await, 110);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_or_a_dump_that_only_a_restored_cluster_could_vouch_for_is_quarantined() {
    let mut cluster = Cluster::start(RESTORABLE_CLUSTER).await;
    let mut bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let [backup, dump] = ["backup", "dump"].map(|name| cluster.site.arg(name));
    let adapter = bank.adapter(&cluster, "").await;
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);
    cluster.commit(alone("kept", add(0, 10))).await;
    bank.tool("pg_dump", &format!("-Fc -f {dump}")).await;
    let standby = Bank { name: bank.name, server: bank.server.standby(bank.server.port + 1).await.unwrap() };
    standby.execute("SELECT pg_promote()").await;
    cluster.commit(alone("forgotten", add(0, 1))).await;
    drop(adapter);
    kill_replicas(&cluster).await;
    bank.tool("pg_restore", &format!("--clean {dump}")).await;
    restore(&mut cluster, &backup).await;

    for copy in [&bank, &standby, &standby] {
        run(copy.command(&cluster, "")).await.complains(1, &["quarantined", "a later copy"]);
    }
    bank = standby;
    drop(bank.accept_loss(&cluster, "").await);
    let _adapter = bank.adapter(&cluster, "").await;
    cluster.commit(alone("after", add(0, 100))).await;
    assert_eq!(bank.balance(0).await, 210);
}

#[tokio::test]
async fn an_adapter_that_reaches_a_drill_displaces_no_live_one_but_may_serve_a_copy() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let (bank, backup) = (Bank::create(&cluster, "bank", 0, SETTINGS).await, cluster.site.arg("backup"));
    let _live = bank.adapter(&cluster, "").await;
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);
    let address = cluster.site.address(91);
    let _drill = start_drill(&cluster, &backup, &address).await;
    let to_drill = format!("--endpoints {address}");
    run(bank.command(&cluster, &to_drill)).await.complains(1, &["another cluster named"]);
    cluster.commit(alone("after", add(0, 1))).await;

    let copy = Bank { name: bank.name, server: bank.server.standby(bank.server.port + 1).await.unwrap() };
    copy.execute("SELECT pg_promote()").await;
    copy.adapter(&cluster, &to_drill).await;
}

#[tokio::test]
async fn an_adapter_waits_for_a_load_of_its_tables_and_for_no_other() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let (bank, dump) = (Bank::create(&cluster, "bank", 0, SETTINGS).await, cluster.site.arg("dump"));
    drop(bank.adapter(&cluster, "").await);
    // It stands for a load that takes long.
    let load = bank.server.connect("postgres").await.unwrap();
    load.batch_execute("SET application_name = pg_restore").await.unwrap();
    drop(bank.adapter(&cluster, "").await);
    bank.tool("pg_dump", &format!("-Fc -n gavel -f {dump}")).await;
    bank.execute("DROP SCHEMA gavel CASCADE").await;

    let start_and_wait = async |log| {
        let mut adapter = Process::start(bank.command(&cluster, ""), cluster.site.path(log));
        until("it waits", async || adapter.has_exited() || adapter.output().contains("pg_restore is loading")).await;
        assert!(!adapter.has_exited(), "{}", adapter.output());
        adapter
    };
    drop(start_and_wait("before.log").await);
    bank.tool("pg_restore", &dump).await;
    let _adapter = start_and_wait("after.log").await;
    drop(load);
    cluster.commit(alone("after", add(0, 1))).await;
}

#[tokio::test]
async fn an_adapter_waits_for_the_rest_of_a_dump_that_any_program_loads() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let (bank, dump) = (Bank::create(&cluster, "bank", 0, SETTINGS).await, cluster.site.arg("dump"));
    drop(bank.adapter(&cluster, "").await);
    bank.tool("pg_dump", &format!("-Fc -n gavel -f {dump}")).await;
    bank.execute("DROP SCHEMA gavel CASCADE").await;
    bank.tool("pg_restore", &format!("--section pre-data --section data {dump}")).await;

    let adapter = Process::start(bank.command(&cluster, ""), cluster.site.path("early.log"));
    until("it waits or serves", async || ["is loading", "serving from"].iter().any(|it| adapter.output().contains(it)))
        .await;
    assert_mentions(&adapter.output(), &["is loading"]);
    bank.tool("pg_restore", &format!("--section post-data {dump}")).await;
    cluster.commit(alone("after", add(0, 1))).await;
}

#[tokio::test]
async fn the_word_of_an_accepted_loss_covers_no_later_one() {
    for is_ended_by_hand in [false, true] {
        let mut cluster = Cluster::start(SMALL_CLUSTER).await;
        let mut bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
        let first = bank.adapter(&cluster, "").await;
        cluster.commit(alone("forgotten", add(0, 1))).await;
        drop(first);
        bank.execute("DROP SCHEMA gavel CASCADE").await;
        let option = format!("--accept-data-loss {}", run(bank.command(&cluster, "")).await.loss_word());
        let mut adapter = bank.adapter(&cluster, &option).await;
        bank.back_up().await;

        cluster.kill("shard-0").await;
        let spec = begin_undecided(&cluster, "t", add(0, 5)).await;
        until_bank_has_voted(&cluster, "t").await;
        if is_ended_by_hand {
            bank.end_by_hand("ROLLBACK").await;
            cluster.restart("shard-0");
        } else {
            cluster.restart("shard-0");
            apply(&cluster, spec).await;
            bank.restore().await;
            cluster.client().submit_transaction(alone("next", add(0, 1)), TransactionWait::Saved).await.unwrap();
        }
        assert_eq!(adapter.exit().await.code(), Some(1));
        assert_mentions(&adapter.output(), &["quarantined"]);

        let next_word = run(bank.command(&cluster, &option)).await.loss_word();
        assert_mentions(&adapter.output(), &[&next_word]);
        let _adapter = bank.adapter(&cluster, &format!("--accept-data-loss {next_word}")).await;
        cluster.commit(alone("after", add(1, 1))).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a database that lacks a commit is served")]
async fn known_issue_a_database_that_went_back_with_the_cluster_and_the_adapter_is_served() {
    let mut cluster = Cluster::start(RESTORABLE_CLUSTER).await;
    let (mut bank, backup) = (Bank::create(&cluster, "bank", 0, SETTINGS).await, cluster.site.arg("backup"));
    let adapter = bank.adapter(&cluster, "").await;
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);
    cluster.commit(alone("kept", add(0, 10))).await;
    bank.back_up().await;
    cluster.commit(alone("forgotten", add(0, 1))).await;
    drop(adapter);
    kill_replicas(&cluster).await;
    bank.restore().await;
    restore(&mut cluster, &backup).await;
    assert_eq!(bank.balance(0).await, 110);

    let mut adapter = Process::start(bank.command(&cluster, ""), cluster.site.path("second-adapter.log"));
    until("it serves or stops", async || adapter.has_exited() || adapter.output().contains("serving from")).await;
    if !adapter.has_exited() {
        cluster.commit(alone("after", add(0, 100))).await;
    }
    assert_eq!(bank.balance(0).await, 110, "a database that lacks a commit is served");
}

//! Adapters that are replaced, and databases that are not as they were left.

use std::time::Duration;

use gavel_sdk::Code;
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};

use super::*;

#[tokio::test]
async fn an_adapter_that_wakes_after_its_replacement_changes_nothing() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let mut sleeper = bank.adapter(&cluster, "").await;
    cluster.commit(alone("before", add(0, 1))).await;
    sleeper.signal(SIGSTOP);
    // This waits in the sleeper's socket, and it would prepare it on waking.
    let unread = alone("unread", add(0, 10));
    cluster.client().submit_transaction(unread.clone(), TransactionWait::Saved).await.unwrap();
    let connections = bank.rows("SELECT pid::text FROM pg_stat_activity WHERE application_name = 'gavel bank'").await;
    let connections = Vec::from_iter(connections.iter().map(|row| row.get::<_, &str>(0))).join(",");

    let _successor = bank.adapter(&cluster, "").await;
    assert_eq!(bank.count(&format!("pg_stat_activity WHERE pid IN ({connections})")).await, 0);
    cluster.commit(unread).await;
    sleeper.signal(SIGCONT);
    assert_eq!(sleeper.exit().await.code(), Some(1));
    assert_mentions(&sleeper.output(), &["stopped: ", "another"]);
    cluster.commit(alone("after", add(0, 100))).await;
    assert_eq!(bank.balance(0).await, 211);
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn the_database_alone_stops_an_adapter_that_the_cluster_still_trusts() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let mut trusted = bank.adapter(&cluster, "").await;
    // As does a successor that is cut off before it can claim the name.
    bank.execute("SELECT gavel.take_over('bank', 1, true, '0 s')").await;

    cluster.client().submit_transaction(alone("late", add(0, 1)), TransactionWait::Saved).await.unwrap();
    assert_eq!(trusted.exit().await.code(), Some(1));
    assert_mentions(&trusted.output(), &["another adapter has taken this database"]);
    assert_eq!(bank.balance(0).await, 100);
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn work_that_no_checkpoint_covered_is_neither_answered_nor_done_twice() {
    let mut cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let blocker = bank.server.connect("postgres").await.unwrap();
    let blocked = "pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE '%checkpoint%'";
    for (account, mode) in [(0, "--mode prepared"), (1, "--mode reserve")] {
        cluster.kill("shard-0").await;
        let (mut adapter, client) = (bank.adapter(&cluster, mode).await, cluster.client());
        // First its vote, and then its decision.
        for is_decided in [false, true] {
            blocker.batch_execute("BEGIN; SELECT FROM gavel.shard FOR UPDATE").await.unwrap();
            begin_undecided(&cluster, mode, add(account, -5)).await;
            if is_decided {
                cluster.restart("shard-0");
            }
            until("the checkpoint waits", async || bank.count(blocked).await == 1).await;
            until("the work is done", async || bank.balance(account).await == if is_decided { 95 } else { 100 }).await;
            let status = client.get_transaction(mode).await.unwrap();
            assert!(!status.applied && status.parts[1].vote.is_some() == is_decided, "{status:?}");
            drop(adapter);
            bank.execute(&format!(
                "SELECT pg_terminate_backend(pid, 10000) FROM {blocked} AND pid <> pg_backend_pid()"
            ))
            .await;
            blocker.batch_execute("ROLLBACK").await.unwrap();
            adapter = bank.adapter(&cluster, mode).await;
            until("it has voted", async || client.get_transaction(mode).await.unwrap().parts[1].vote.is_some()).await;
        }
        cluster.commit(begin_undecided(&cluster, mode, add(account, -5)).await).await;
        assert_eq!(bank.balance(account).await, 95);
        bank.assert_holds_nothing().await;
    }
}

#[tokio::test]
async fn a_start_settles_its_own_prepared_transactions_and_no_others() {
    let mut cluster = Cluster::start(SMALL_CLUSTER).await;
    let mut bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let adapter = bank.adapter(&cluster, "").await;
    cluster.kill("shard-0").await;
    let in_doubt = begin_undecided(&cluster, "in-doubt", add(0, 5)).await;
    bank.until_voted(1).await;
    drop(adapter);
    let ours: String = bank.rows("SELECT gid FROM pg_prepared_xacts").await[0].get(0);
    let unvoted = format!("{ours}0");
    for (account, gid) in [(1, unvoted.as_str()), (2, "another program's"), (3, "gavel:0:1")] {
        bank.execute(&format!("BEGIN; SELECT api.add({account}, 7); PREPARE TRANSACTION $${gid}$$")).await;
    }
    bank.server.crash();
    bank.server.start().await.unwrap();

    cluster.restart("shard-0");
    let _adapter = bank.adapter(&cluster, "--mode reserve").await;
    cluster.commit(in_doubt).await;
    let left = bank.rows("SELECT gid FROM pg_prepared_xacts ORDER BY gid").await;
    assert_eq!(Vec::from_iter(left.iter().map(|row| row.get::<_, &str>(0))), ["another program's", "gavel:0:1"]);
    assert_eq!([bank.balance(0).await, bank.balance(1).await], [105, 100]);
}

#[tokio::test]
async fn a_restored_database_is_quarantined_until_a_person_accepts_the_loss() {
    let mut cluster = Cluster::start(SMALL_CLUSTER).await;
    let mut bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let mut adapter = bank.adapter(&cluster, "").await;
    // The second waits for the first throughout, so the lowest unfinished delivery says nothing of the loss.
    cluster.kill("shard-0").await;
    let first = begin_undecided(&cluster, "first", add(0, 1)).await;
    let second = begin_undecided(&cluster, "second", add(0, 2)).await;
    bank.until_voted(1).await;
    bank.server.crash();
    bank.server.back_up().unwrap();
    bank.server.start().await.unwrap();
    cluster.commit(alone("forgotten", add(1, 10))).await;
    bank.server.crash();
    bank.server.restore().unwrap();
    bank.server.start().await.unwrap();

    // Both the adapter that saw it happen and a new one.
    cluster.client().submit_transaction(alone("nudge", add(2, 1)), TransactionWait::Saved).await.unwrap();
    assert_eq!(adapter.exit().await.code(), Some(1));
    assert_mentions(&adapter.output(), &["quarantined"]);
    run(bank.command(&cluster, "")).await.complains(1, &["quarantined", "--accept-data-loss"]);
    let refusal = cluster.client().retry_for(Duration::from_millis(300)).transact(alone("meanwhile", add(1, 1))).await;
    assert_eq!(refusal.unwrap_err().code(), Code::ShardUnavailable);

    drop(bank.accept_loss(&cluster, "").await);
    let _adapter = bank.adapter(&cluster, "").await;
    cluster.restart("shard-0");
    for spec in [first, second] {
        assert_written_off(&cluster, spec).await;
    }
    for spec in [alone("nudge", add(2, 1)), alone("after", add(1, 100))] {
        cluster.commit(spec).await;
    }
    assert_eq!([bank.balance(0).await, bank.balance(1).await, bank.balance(2).await], [100, 200, 101]);
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn a_prepared_transaction_that_was_ended_by_hand_is_never_passed_off_as_committed() {
    let mut cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let mut adapter = bank.adapter(&cluster, "").await;
    cluster.kill("shard-0").await;
    let meddled = begin_undecided(&cluster, "meddled", add(0, 5)).await;
    bank.until_voted(1).await;
    let gid: String = bank.rows("SELECT gid FROM pg_prepared_xacts").await[0].get(0);
    bank.execute(&format!("ROLLBACK PREPARED '{gid}'")).await;

    cluster.restart("shard-0");
    assert_eq!(adapter.exit().await.code(), Some(1));
    assert_mentions(&adapter.output(), &["\"meddled\"", "--accept-data-loss"]);
    assert!(!cluster.client().get_transaction("meddled").await.unwrap().applied);
    let _adapter = bank.accept_loss(&cluster, "").await;
    cluster.commit(meddled).await;
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn a_commit_that_no_checkpoint_covered_is_still_known_in_a_copy_that_crashed_and_was_rewritten() {
    let mut cluster = Cluster::start(SMALL_CLUSTER).await;
    let mut bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let adapter = bank.adapter(&cluster, "").await;
    cluster.kill("shard-0").await;
    let uncovered = begin_undecided(&cluster, "uncovered", add(0, 5)).await;
    until_bank_has_voted(&cluster, "uncovered").await;
    let blocker = bank.server.connect("postgres").await.unwrap();
    blocker.batch_execute("BEGIN; SELECT FROM gavel.shard FOR UPDATE").await.unwrap();
    cluster.restart("shard-0");
    until("it has committed", async || bank.balance(0).await == 105).await;
    // Its checkpoint must not get the lock as the server goes down.
    drop(adapter);
    bank.execute("SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE application_name = 'gavel bank'")
        .await;
    bank.back_up().await;
    bank.restore().await;
    bank.execute("VACUUM (FULL, FREEZE) gavel.votes").await;
    assert_eq!(bank.count("gavel.votes").await, 1);

    let _adapter = bank.adapter(&cluster, "").await;
    cluster.commit(uncovered).await;
    assert_eq!(bank.balance(0).await, 105);
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn a_prepared_transaction_that_a_dump_left_out_is_not_taken_for_another_with_its_id() {
    let mut cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let adapter = bank.adapter(&cluster, "").await;
    cluster.kill("shard-0").await;
    begin_undecided(&cluster, "left-out", add(0, 5)).await;
    until_bank_has_voted(&cluster, "left-out").await;
    drop(adapter);

    // The new server has had far more transactions, so there the id is that of one which committed.
    let moved = Bank { name: "bank", server: Server::create(cluster.site.first_port + 61, SETTINGS).await.unwrap() };
    moved.execute("DO $$ BEGIN FOR n IN 1..2000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$").await;
    let mut copy = Command::new("bash");
    copy.args(["-c", r#"set -o pipefail; "$0/pg_dump" "$1" | "$0/psql" -qv ON_ERROR_STOP=1 "$2""#]);
    copy.arg(gavel_postgres_rig::programs().unwrap()).args([&bank, &moved].map(|it| it.server.url("postgres")));
    run(copy).await.exits(0);
    assert_eq!(moved.count("gavel.votes WHERE pg_xact_status(prepared::text::xid8) = 'committed'").await, 1);

    run(moved.command(&cluster, "")).await.complains(1, &["\"left-out\"", "left out of a dump"]);
    cluster.restart("shard-0");
    let status = async || cluster.client().get_transaction("left-out").await.unwrap();
    until("the other shard has voted", async || status().await.parts[0].vote.is_some()).await;
    let status = status().await;
    assert!(!status.applied && status.state() != gavel_sdk::TransactionState::Committed, "{status:?}");
}

#[tokio::test]
async fn a_second_loss_just_after_an_accepted_one_is_noticed() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let mut bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let mut adapter = bank.adapter(&cluster, "").await;
    // It keeps the floor from passing what is lost.
    cluster.kill("shard-0").await;
    begin_undecided(&cluster, "stuck", add(0, 1)).await;
    bank.until_voted(1).await;
    for forgotten in [3, 1] {
        bank.server.crash();
        bank.server.back_up().unwrap();
        bank.server.start().await.unwrap();
        for _ in 0..forgotten {
            cluster.commit(alone(&gavel_sdk::new_key(), add(1, 10))).await;
        }
        drop(adapter);
        bank.server.crash();
        bank.server.restore().unwrap();
        bank.server.start().await.unwrap();
        run(bank.command(&cluster, "")).await.complains(1, &["quarantined"]);
        adapter = bank.accept_loss(&cluster, "").await;
    }
}

#[tokio::test]
async fn a_second_loss_is_noticed_although_all_it_took_was_a_commit_that_finished_late() {
    let mut cluster = Cluster::start(SMALL_CLUSTER).await;
    let mut bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    drop(bank.adapter(&cluster, "--mode reserve").await);
    bank.back_up().await;
    let adapter = bank.adapter(&cluster, "--mode reserve").await;
    cluster.kill("shard-0").await;
    let forgotten = begin_undecided(&cluster, "forgotten", add(0, 1)).await;
    until_bank_has_voted(&cluster, "forgotten").await;
    drop(adapter);
    bank.restore().await;
    let adapter = bank.accept_loss(&cluster, "--mode reserve").await;

    // Its confirm fails while later work goes by, including the decision about what was forgotten.
    bank.execute("ALTER TABLE accounts ADD CONSTRAINT ceiling CHECK (balance < 200)").await;
    let late = alone("late", add(1, 500));
    cluster.client().transact(late.clone()).await.unwrap();
    cluster.commit(alone("meanwhile", add(2, 1))).await;
    cluster.restart("shard-0");
    assert_written_off(&cluster, forgotten).await;
    bank.back_up().await;
    bank.execute("ALTER TABLE accounts DROP CONSTRAINT ceiling").await;
    cluster.commit(late).await;
    drop(adapter);

    bank.restore().await;
    run(bank.command(&cluster, "--mode reserve")).await.complains(1, &["quarantined"]);
}

#[tokio::test]
async fn a_part_whose_decision_was_lost_is_released_although_no_more_work_comes() {
    let mut cluster = Cluster::start(SMALL_CLUSTER).await;
    let mut bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let adapter = bank.adapter(&cluster, "").await;
    cluster.kill("shard-0").await;
    let open = begin_undecided(&cluster, "open", add(0, 1)).await;
    bank.until_voted(1).await;
    bank.back_up().await;
    cluster.restart("shard-0");
    cluster.commit(open).await;
    drop(adapter);

    bank.restore().await;
    let adapter = bank.accept_loss(&cluster, "").await;
    bank.until_voted(0).await;
    bank.assert_holds_nothing().await;
    assert_mentions(&adapter.output(), &["whose decision was lost"]);
}

async fn assert_written_off(cluster: &Cluster, spec: gavel_sdk::TransactionSpec) {
    let outcome = cluster.client().submit_transaction(spec, TransactionWait::Applied).await.unwrap();
    assert!(outcome.applied && outcome.reason().is_some_and(|why| why.contains("cannot be trusted")), "{outcome:?}");
}

#[tokio::test]
async fn an_adapter_that_reaches_another_cluster_displaces_nobody() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    drop(bank.adapter(&cluster, "").await);
    bank.execute("UPDATE gavel.shard SET cluster = 'other', holder = 7").await;
    run(bank.command(&cluster, "")).await.complains(1, &["not \"other\""]);
    assert_eq!(bank.count("gavel.shard WHERE holder = 7").await, 1);
}

#[tokio::test]
async fn the_abort_of_a_part_whose_vote_was_never_saved_settles_no_later_one() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    drop(bank.adapter(&cluster, "").await);
    bank.execute("INSERT INTO gavel.settled VALUES (1)").await;
    let _adapter = bank.adapter(&cluster, "--mode reserve").await;
    cluster.commit(alone("first", add(0, 1))).await;
    assert_eq!(bank.balance(0).await, 101);
}

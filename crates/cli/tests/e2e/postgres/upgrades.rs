//! Tables that released adapters made. `released/` has the SQL that each installed, which must never change.
//! Those of 0.1.0 are among the project's fixtures.

use super::*;

/// A released adapter's tables, as it left them when it was killed just after these ends of its prepared transactions.
async fn leave_as_released(bank: &Bank, release: &str, ends: &[&str]) {
    let gids = bank.rows("SELECT gid FROM pg_prepared_xacts ORDER BY prepared").await;
    let (head, vote) =
        ("name, cluster, epoch, done, position, receipts", "part, yes, detail, payload, reserved, key, prepared");
    bank.execute(&format!("ALTER SCHEMA gavel RENAME TO newer; {release}")).await;
    bank.execute(&format!(
        "UPDATE gavel.shard SET ({head}) = (SELECT {head} FROM newer.shard);
        INSERT INTO gavel.votes ({vote}, written) SELECT {vote}, xid(pg_current_xact_id()) FROM newer.votes;
        DROP SCHEMA newer CASCADE"
    ))
    .await;
    for (end, gid) in ends.iter().zip(gids) {
        bank.execute(&format!("{end} PREPARED '{}'", gid.get::<_, &str>(0))).await;
    }
}

#[tokio::test]
async fn the_tables_of_0_2_0_are_upgraded_with_parts_at_every_stage() {
    upgrade_with_parts_at_every_stage(include_str!("released/shard-0.2.0.sql"), "").await;
}

#[tokio::test]
async fn the_tables_of_0_3_0_are_upgraded_with_parts_at_every_stage() {
    // It records a decision before it ends a prepared transaction.
    let decide =
        "SELECT gavel.record_decision(part, key = 'committed') FROM gavel.votes WHERE key IN ('committed', 'aborted')";
    upgrade_with_parts_at_every_stage(include_str!("released/shard-0.3.0.sql"), decide).await;
}

async fn upgrade_with_parts_at_every_stage(release: &str, record_decisions: &str) {
    let mut cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    drop(bank.adapter(&cluster, "").await);
    cluster.kill("shard-0").await;
    let mut specs = Vec::new();
    for (account, key) in (0..).zip(["committed", "aborted", "prepared", "reserved"]) {
        let _adapter = bank.adapter(&cluster, if key == "reserved" { "--mode reserve" } else { "" }).await;
        specs.push(begin_undecided(&cluster, key, add(account, -5)).await);
        until_bank_has_voted(&cluster, key).await;
    }
    cluster.cli("txn abort aborted").await.exits(0);
    cluster.restart("shard-0");
    leave_as_released(&bank, release, &["COMMIT", "ROLLBACK"]).await;
    bank.execute(record_decisions).await;

    let _adapter = bank.adapter(&cluster, "").await;
    for ((account, spec), balance) in (0..).zip(specs).zip([95, 100, 95, 95]) {
        apply(&cluster, spec).await;
        assert_eq!(bank.balance(account).await, balance);
    }
    bank.assert_holds_nothing().await;
    assert_eq!(bank.count("gavel.shard WHERE format = 6").await, 1);
}

#[tokio::test]
async fn an_upgrade_displaces_nobody_while_a_dump_runs() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    bank.execute(include_str!("released/shard-0.2.0.sql")).await;
    // Each holds the lock that such a program does.
    let (older, dump) =
        (bank.server.connect("postgres").await.unwrap(), bank.server.connect("postgres").await.unwrap());
    older.batch_execute("SELECT pg_advisory_lock_shared(1734440549, 1)").await.unwrap();
    dump.batch_execute("BEGIN; LOCK gavel.shard IN ACCESS SHARE MODE").await.unwrap();

    let adapter = Process::start(bank.command(&cluster, ""), cluster.site.path("adapter.log"));
    until("it waits", async || older.is_closed() || adapter.output().contains("pg_dump")).await;
    older.batch_execute("SELECT").await.expect("the older adapter must keep its connections");
    dump.batch_execute("COMMIT").await.unwrap();
    until("it serves", async || adapter.output().contains("serving from")).await;
}

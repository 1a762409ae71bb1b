//! What only the MySQL shard does, or does in its own way.

use std::time::Duration;

use gavel_postgres_rig::mysql::Server;
use gavel_trust::{Authority, REPLICA_FILE};
use nix::sys::signal::Signal::SIGSTOP;

use super::*;

type Bank = super::Bank<Server>;

#[tokio::test]
async fn the_guide_works_as_written() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 1").await;
    let server = Server::create(cluster.site.first_port + 60, "").await.unwrap();
    let client = format!("mariadb --no-defaults -uroot -h127.0.0.1 -P{}", server.port);
    let variables = [("MYSQL", client.as_str()), ("HOST", &cluster.site.address(60))];
    guide::run_snippets(&cluster, include_str!("../../../../../docs/mysql.md"), &variables).await;
}

#[tokio::test]
async fn a_bad_call_is_refused_with_the_reason_and_no_payload_is_sql() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::usual(&cluster).await;
    let bodies = [
        ("commits", "BEGIN UPDATE shop.accounts SET balance = 0; COMMIT; END"),
        (
            "fails_late",
            "BEGIN UPDATE shop.accounts SET balance = 0; SELECT 1; SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'late'; END",
        ),
        ("hangs", "LOOP SET @busy = 1; END LOOP"),
        // MariaDB's DO swallows a cancellation, and so does MySQL's SLEEP.
        ("resists", "LOOP DO SLEEP(0.05); END LOOP"),
        ("quits", "BEGIN SET @id = CONNECTION_ID(); KILL CONNECTION @id; END"),
        ("digits", "BEGIN SELECT 'noise'; SET @gavel_result = REPEAT('7', JSON_VALUE(args, '$.n')); END"),
        ("context", "SET @gavel_result = CONCAT(@gavel_transaction_key, @gavel_traceparent)"),
    ];
    for (name, body) in bodies {
        let define = |(suffix, body)| format!("CREATE PROCEDURE api.{name}{suffix}(args JSON) {body};");
        bank.execute(&[("", body), ("_try", body), ("_confirm", "DO 0"), ("_cancel", "DO 0")].map(define).concat())
            .await;
    }
    let spec = |function: &str, args: Value| {
        TransactionSpec::default().part("bank", json!({"function": function, "args": args}).to_string())
    };
    // The amount is beyond what a float holds exactly.
    let (tag, amount) = (r"\'); DROP TABLE entries; -- é🔑`", (1 << 60) + 1_i64);

    for (account, mode) in [(1, "prepared"), (2, "reserve")] {
        let _adapter = bank.adapter(&cluster, &format!("--mode {mode} --connections 2 --statement-timeout 2s")).await;
        for (function, args, reason) in [
            ("shop`.`move", json!({}), "move"),
            ("add`('{}'); --", json!({}), "add"),
            ("\0", json!({}), ""),
            ("add", json!({"account": "zero", "amount": 1}), "Incorrect integer"),
            ("add", json!({"account": 0, "amount": -101}), "accounts_check"),
            ("commits", json!(null), "XAER_RMFAIL"),
            ("fails_late", json!(null), "late"),
            ("hangs", json!(null), "interrupted"),
            ("quits", json!(null), "lost its connection"),
        ] {
            let outcome = apply(&cluster, spec(function, args)).await;
            assert_mentions(&outcome.reason().unwrap(), &[reason]);
            assert_eq!(outcome.retryable, function == "hangs", "{outcome:?}");
        }

        if mode == "prepared" {
            assert!(!apply(&cluster, spec("resists", json!(null))).await.parts[0].vote.as_ref().unwrap().yes);
        }

        let vote = async |spec| apply(&cluster, spec).await.parts[0].vote.clone().unwrap();
        let good =
            spec("add", json!({"account": account, "amount": amount, "tag": tag, "filler": "x".repeat(1_000_000)}));
        let voted_balance = if mode == "prepared" { 100 + amount } else { 100 };
        assert_eq!(vote(good).await.detail, voted_balance.to_string());
        assert_eq!(bank.balance(account).await, 100 + amount);
        for digits in [4096, 4097] {
            let vote = vote(spec("digits", json!({"n": digits}))).await;
            assert_eq!((vote.yes, vote.detail.len(), vote.truncated), (true, 4096, digits > 4096));
        }
        let key = format!("{tag}{mode}");
        assert_eq!(
            vote(spec("context", json!(null)).key(&key).traceparent(traceparent(1))).await.detail,
            key + &traceparent(1)
        );
    }
    assert_eq!((Vec::from_iter(bank.steps().await.into_keys()), bank.balance(0).await), (vec![tag.into()], 100));
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn work_that_no_checkpoint_covered_is_neither_answered_nor_done_twice() {
    let mut cluster = Cluster::start(SMALL_CLUSTER).await;
    let (mut bank, client) = (Bank::usual(&cluster).await, cluster.client());
    bank.execute(
        r#"XA START 'theirs'; CALL api.add('{"account": 9, "amount": 1}'); XA END 'theirs'; XA PREPARE 'theirs'"#,
    )
    .await;
    drop(bank.adapter(&cluster, "").await);
    bank.execute(
        "CREATE TABLE broken (id int);
        CREATE TRIGGER breaks BEFORE UPDATE ON gavel_shard FOR EACH ROW
            IF NEW.position > OLD.position AND EXISTS (SELECT * FROM broken) THEN SIGNAL SQLSTATE '45000'; END IF",
    )
    .await;
    for (account, mode) in [(0, "--mode prepared"), (1, "--mode reserve")] {
        cluster.kill("shard-0").await;
        let mut adapter = bank.adapter(&cluster, mode).await;
        // First its vote, and then its decision.
        for is_decided in [false, true] {
            bank.execute("INSERT INTO broken VALUES (1)").await;
            begin_undecided(&cluster, mode, add(account, -5)).await;
            if is_decided {
                cluster.restart("shard-0");
            }
            adapter.exit().await;
            assert_eq!(bank.balance(account).await, if is_decided { 95 } else { 100 });
            let status = client.get_transaction(mode).await.unwrap();
            assert!(!status.applied && status.parts[1].vote.is_some() == is_decided, "{status:?}");
            bank.execute("DELETE FROM broken").await;
            bank.server.crash();
            bank.server.start().await.unwrap();
            adapter = bank.adapter(&cluster, mode).await;
            until("it has voted", async || client.get_transaction(mode).await.unwrap().parts[1].vote.is_some()).await;
        }
        cluster.commit(begin_undecided(&cluster, mode, add(account, -5)).await).await;
        assert_eq!(bank.balance(account).await, 95);
    }
    bank.execute("XA COMMIT 'theirs'").await;
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn a_wrong_setup_is_explained() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let mut bank = Bank::usual(&cluster).await;
    run(bank.command(&cluster, "--schema apu")).await.complains(1, &["no schema \"apu\""]);
    run(bank.command(&cluster, "--schema sys")).await.complains(1, &["--schema"]);
    run(bank.command_at(&cluster, &(bank.server.first_url() + "s"), "")).await.complains(1, &["Unknown database"]);
    let garbled = run(bank.command_at(&cluster, "mysql://me:secret@127.0.0.1:1/shop?secret=1", "")).await.exits(1);
    assert!(garbled.stderr.contains("--url") && !garbled.stderr.contains("secret"), "{garbled:?}");

    let mut adapter = bank.adapter(&cluster, "").await;
    bank.name = "another";
    run(bank.command(&cluster, "")).await.complains(1, &["belongs to shard \"bank\""]);
    cluster.commit(alone("works", add(0, 1))).await;
    bank.execute("SET GLOBAL innodb_flush_log_at_trx_commit = 2").await;
    assert_eq!(adapter.exit().await.code(), Some(1));
    assert_mentions(&adapter.output(), &["innodb_flush_log_at_trx_commit = 1"]);
}

#[tokio::test]
async fn a_locks_holder_is_named() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::usual(&cluster).await;
    let _adapter = bank.adapter(&cluster, "").await;
    let hold =
        bank.execute("BEGIN; UPDATE accounts SET balance = 1 WHERE id = 1; DO GET_LOCK('held', 0); DO SLEEP(100)");
    let ask = async {
        until("it is held", async || bank.numbers("SELECT IS_FREE_LOCK('held')").await == [0]).await;
        causes::begin(&cluster, alone("behind", add(1, 1))).await;
        causes::until_cause(&cluster, "behind", "held by MySQL connection").await;
    };
    tokio::select! {
        () = hold => panic!("the holder has gone"),
        () = ask => {}
    }
}

#[tokio::test]
async fn a_frozen_primary_is_left_for_its_replica_with_what_was_prepared() {
    let mut cluster = Cluster::start(SMALL_CLUSTER).await;
    let logged = "log_bin = binlog\nsync_binlog = 1\nbinlog_format = ROW";
    let bank = Bank::with_settings(&cluster, "bank", 0, &format!("{logged}\nserver_id = 1")).await;
    let server = Server::create(bank.server.port + 1, "server_id = 2\nread_only = 1").await.unwrap();
    let replica = Bank { name: "bank", server };
    let source = format!("SOURCE_HOST = '127.0.0.1', SOURCE_USER = 'root', SOURCE_PORT = {}", bank.server.port);
    let follow = match replica.numbers("SELECT VERSION() LIKE '%MariaDB%'").await[0] {
        0 => format!("CHANGE REPLICATION SOURCE TO {source}"),
        _ => format!("CHANGE MASTER TO {}", source.replace("SOURCE", "MASTER")),
    };
    replica.execute(&format!("DROP DATABASE shop; {follow}; START REPLICA")).await;
    until("it has the database", async || replica.server.run("DO 0").await.is_ok()).await;

    let mut command = cluster.command("shard mysql --name bank --schema api --connections 2 --url".split(' '));
    command.arg([&replica, &bank].map(|it| it.server.first_url()).join(" "));
    let adapter = bank.serve(&cluster, command).await;
    cluster.kill("shard-0").await;
    let open = begin_undecided(&cluster, "open", add(0, 1)).await;
    until("the replica has the vote", async || {
        replica.server.run("SELECT part FROM gavel_votes").await.is_ok_and(|it| it.len() == 1)
    })
    .await;

    bank.server.signal(SIGSTOP);
    replica.execute("STOP REPLICA SQL_THREAD; SET GLOBAL read_only = 0").await;
    cluster.restart("shard-0");
    cluster.commit(open).await;
    assert_eq!(replica.balance(0).await, 101);
    assert_mentions(&adapter.output(), &["does not answer"]);
    replica.assert_holds_nothing().await;
}

#[tokio::test]
async fn ssl_ca_has_the_server_checked() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let [mut right, wrong] = ["right", "wrong"].map(|name| Authority::create(&cluster.site.path(name), name).unwrap());
    right.issue_certificate("bank", &["127.0.0.1".into()], Duration::from_secs(86_400)).unwrap();
    let pem = right.folder_of("bank").join(REPLICA_FILE);
    let bank = Bank::with_settings(&cluster, "bank", 0, &format!("ssl_cert = {0}\nssl_key = {0}", pem.display())).await;
    let trusting = |ca: &Authority| {
        bank.command_at(&cluster, &format!("{}?ssl-ca={}", bank.server.first_url(), ca.ca_file().display()), "")
    };

    let misled = Process::start(trusting(&wrong), cluster.site.path("misled.log"));
    until("it refuses the server", async || misled.output().contains("UnknownIssuer")).await;
    let _adapter = bank.serve(&cluster, trusting(&right)).await;
    cluster.commit(alone("t", add(1, 5))).await;
}

//! Payloads, keys, and what is said when something is wrong.

use std::time::Duration;

use gavel_sdk::TransactionState;

use super::*;

#[tokio::test]
async fn a_bad_call_is_refused_with_the_reason_and_no_payload_is_sql() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    bank.execute("CREATE FUNCTION public.secret() RETURNS int LANGUAGE sql AS 'SELECT 1'").await;
    let _adapter = bank.adapter(&cluster, "--connections 2").await;
    let call = |function: &str, args: Value| json!({"function": function, "args": args}).to_string();
    let refusals = [
        ("SELECT 1".into(), "expected {"),
        (r#"{"function": "add", "\u0000": 1}"#.into(), "unknown field"),
        (call("secret", json!({})), "there is no function secret in the schema api"),
        (call("public.secret", json!({})), "there is no function"),
        (call("add(0, 1); --", json!({})), "there is no function"),
        (call("add", json!({"account": 0})), "add takes (account integer, amount bigint"),
        (call("add", json!({"account": 0, "amount": 1, "tag => 1); --": 1})), "add takes ("),
        (call("add", json!({"account": "zero", "amount": 1})), "invalid input syntax"),
        (call("add", json!({"account": 0, "amount": 1, "tag": "\0"})), "Unicode"),
        (add(0, -101).to_string(), "violates check constraint"),
    ];
    for (n, (payload, reason)) in refusals.iter().enumerate() {
        let outcome = apply(&cluster, alone(&format!("bad-{n}"), payload)).await;
        assert_mentions(&outcome.reason().unwrap(), &[reason]);
        assert!(!outcome.retryable, "{outcome:?}");
    }
    let twice = apply(&cluster, alone("twice", add(0, 1)).part("bank", add(0, 2).to_string())).await;
    assert_mentions(&twice.reason().unwrap(), &["the same key"]);

    // The amount is beyond what a float holds exactly.
    let (tag, amount) = (r"\'); DROP TABLE entries; -- é $$", (1 << 60) + 1_i64);
    let good = apply(&cluster, alone("good", call("add", json!({"account": 0, "amount": amount, "tag": tag})))).await;
    assert_eq!(good.parts[0].vote.as_ref().unwrap().detail, (100 + amount).to_string());
    let entries = bank.rows("SELECT tag FROM entries").await;
    assert_eq!(Vec::from_iter(entries.iter().map(|row| row.get::<_, &str>(0))), [tag]);

    bank.execute("CREATE FUNCTION api.essay() RETURNS text LANGUAGE sql AS $$SELECT repeat('é', 9999)$$").await;
    let essay = apply(&cluster, alone("essay", json!({"function": "essay"}))).await;
    assert!(
        essay.parts[0].vote.as_ref().is_some_and(|vote| vote.yes && vote.truncated && vote.detail.len() == 4096),
        "{essay:?}"
    );
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn a_wrong_setup_is_explained() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let mut bank = Bank::create(&cluster, "bank", 0, "").await;
    run(bank.command(&cluster, "")).await.complains(1, &["max_prepared_transactions is 0", "--mode reserve"]);
    run(bank.command(&cluster, "--mode reserve --schema apu")).await.complains(1, &["no schema \"apu\""]);
    run(bank.command(&cluster, "--mode reserve --schema gavel")).await.complains(1, &["--schema"]);
    let elsewhere = format!("shard postgres --name bank --schema api --url {}", bank.server.url("nowhere"));
    cluster.cli(&elsewhere).await.complains(1, &["database \"nowhere\" does not exist"]);

    let _adapter = bank.adapter(&cluster, "--mode reserve").await;
    bank.name = "another";
    run(bank.command(&cluster, "--mode reserve")).await.complains(1, &["belongs to shard \"bank\""]);
    cluster.commit(alone("works", add(0, 1))).await;
}

#[tokio::test]
async fn declared_conflicts_wait_even_across_a_restart_and_undeclared_ones_are_refused() {
    let mut cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let adapter = bank.adapter(&cluster, "").await;
    cluster.kill("shard-0").await;
    let first = begin_undecided(&cluster, "first", add(0, 50)).await;
    bank.until_voted(1).await;
    drop(adapter);
    let _adapter = bank.adapter(&cluster, "--lock-timeout 50ms").await;

    // It can be afforded only after the first.
    let second = alone("second", add(0, -150));
    cluster.client().submit_transaction(second.clone(), TransactionWait::Saved).await.unwrap();
    cluster.commit(alone("unrelated", add(1, 1))).await;
    let undeclared = json!({"function": "add", "args": {"account": 0, "amount": 1}});
    let refusal = apply(&cluster, alone("undeclared", undeclared).vote_timeout(Duration::from_secs(3))).await;
    assert!(refusal.retryable);
    assert_mentions(&refusal.reason().unwrap(), &["lock timeout", "\"keys\""]);
    let impatient = apply(&cluster, alone("impatient", add(0, 1)).vote_timeout(Duration::from_millis(200))).await;
    assert_mentions(&impatient.reason().unwrap(), &["did not vote in time"]);
    assert_eq!(cluster.client().get_transaction("second").await.unwrap().state(), TransactionState::Pending);

    cluster.restart("shard-0");
    cluster.commit(first).await;
    cluster.commit(second).await;
    assert_eq!(bank.balance(0).await, 0);
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn a_dead_shard_keeps_a_row_locked_until_the_vote_timeout_unless_the_row_is_only_reserved() {
    let mut cluster = Cluster::start(SMALL_CLUSTER).await;
    let (client, bank) = (cluster.client(), Bank::create(&cluster, "bank", 0, SETTINGS).await);
    let state = async |key| client.get_transaction(key).await.unwrap().state();
    let adapter = bank.adapter(&cluster, "").await;
    cluster.kill("shard-0").await;
    let locking = movement("locking", &[(0, 1)]).part("bank", add(0, 1).to_string());
    client.submit_transaction(locking.vote_timeout(Duration::from_secs(2)), TransactionWait::Saved).await.unwrap();
    cluster.commit(alone("behind-the-lock", add(0, 1))).await;
    assert_eq!(state("locking").await, TransactionState::Aborted);

    // A shard that is known to be gone would get the next transaction refused.
    cluster.restart("shard-0");
    assert!(client.wait_for_transaction("locking", TransactionWait::Applied).await.unwrap().applied);
    cluster.kill("shard-0").await;
    drop(adapter);
    let _adapter = bank.adapter(&cluster, "--mode reserve").await;
    begin_undecided(&cluster, "reserving", add(0, 1)).await;
    cluster.commit(alone("behind-the-reservation", add(0, 1))).await;
    assert_eq!(state("reserving").await, TransactionState::Pending);
}

#[tokio::test]
async fn a_function_that_outlasts_its_vote_timeout_does_not_make_the_shard_pass_for_gone() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let _adapter = bank.adapter(&cluster, "--lock-timeout 10m --statement-timeout 10m").await;
    let holder = bank.server.connect("postgres").await.unwrap();
    holder.batch_execute("BEGIN; SELECT FROM accounts WHERE id = 0 FOR UPDATE").await.unwrap();
    let slow = alone("slow", add(0, 1)).vote_timeout(Duration::from_secs(1));
    assert_eq!(cluster.client().transact(slow).await.unwrap().state(), TransactionState::Aborted);

    // A shard that stayed silent for this long would be taken to be gone.
    tokio::time::sleep(Duration::from_secs(6)).await;
    cluster.commit(movement("unrelated", &[(0, 1)]).part("bank", add(1, 1).to_string())).await;
}

#[tokio::test]
async fn a_confirm_that_fails_is_tried_until_it_is_mended() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, "").await;
    let adapter = bank.adapter(&cluster, "--mode reserve").await;
    bank.execute("ALTER FUNCTION api.add_cancel RENAME TO mislaid").await;
    assert_mentions(&apply(&cluster, alone("early", add(0, 1))).await.reason().unwrap(), &["no function add_cancel"]);

    bank.execute("ALTER FUNCTION api.mislaid RENAME TO add_cancel").await;
    bank.execute("ALTER TABLE accounts ADD CONSTRAINT ceiling CHECK (balance < 200)").await;
    let large = alone("large", add(0, 500));
    assert_eq!(cluster.client().transact(large.clone()).await.unwrap().state(), TransactionState::Committed);
    until("it complains", async || adapter.output().contains("ceiling")).await;
    cluster.commit(alone("meanwhile", add(0, -1))).await;
    bank.execute("ALTER TABLE accounts DROP CONSTRAINT ceiling").await;
    cluster.commit(large).await;
    assert_eq!(bank.balance(0).await, 599);
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn a_function_that_is_replaced_is_called_with_its_new_types_and_no_part_is_refused() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let define = async |argument: &str, result: &str| {
        let functions = ["price", "price_try", "price_confirm", "price_cancel"].map(|name| {
            format!(
                "DROP FUNCTION IF EXISTS api.{name};
                CREATE FUNCTION api.{name}(amount {argument}) RETURNS {result} LANGUAGE sql AS
                    $$INSERT INTO entries VALUES (amount, '{name}') RETURNING tag$$;"
            )
        });
        bank.execute(&format!("TRUNCATE entries; {}", functions.concat())).await;
    };
    let price = async || {
        let payload = json!({"function": "price", "args": {"amount": 1234567.89}});
        let outcome = apply(&cluster, TransactionSpec::default().part("bank", payload.to_string())).await;
        assert_eq!(outcome.reason(), None);
        outcome.parts[0].vote.clone().unwrap().detail
    };
    for mode in ["--mode prepared", "--mode reserve"] {
        let _adapter = bank.adapter(&cluster, &format!("{mode} --connections 2")).await;
        define("real", "void").await;
        price().await;

        define("float8", "void").await;
        price().await;
        assert_eq!(bank.count("entries WHERE tag <> '1234567.89'").await, 0);

        define("float8", "text").await;
        assert_eq!(price().await, r#""1234567.89""#);

        define("real", "text").await;
        assert_eq!(price().await, r#""1.2345679e+06""#);

        // With other types, this replaces nothing: it adds an overload.
        for name in ["price", "price_try"] {
            bank.execute(&format!("CREATE OR REPLACE FUNCTION api.{name}(amount float8) RETURNS int RETURN 1")).await;
        }
        let payload = json!({"function": "price", "args": {"amount": 1}});
        assert_mentions(&apply(&cluster, alone(mode, payload)).await.reason().unwrap(), &["give it a name of its own"]);
        bank.execute("DROP FUNCTION api.price(float8), api.price_try(float8)").await;
    }
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn other_parts_carry_on_beside_many_stuck_confirms_even_after_a_restart() {
    const STUCK: i64 = 300;
    let mut cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, "").await;
    let options = "--mode reserve --connections 4";
    let mut adapter = bank.adapter(&cluster, options).await;
    cluster.kill("shard-0").await;
    let mut stuck = Vec::new();
    for n in 0..STUCK {
        stuck.push(begin_undecided(&cluster, &format!("stuck-{n}"), add(0, 1)).await);
    }
    bank.until_voted(STUCK).await;
    let locker = bank.server.connect("postgres").await.unwrap();
    locker.batch_execute("BEGIN; SELECT FROM accounts WHERE id = 0 FOR UPDATE").await.unwrap();
    cluster.restart("shard-0");
    for spec in &stuck {
        cluster.client().transact(spec.clone()).await.unwrap();
    }

    cluster.commit(alone("meanwhile", add(1, 1))).await;
    drop(adapter);
    adapter = bank.adapter(&cluster, options).await;
    until("a confirm has failed", async || adapter.output().contains("a decision failed")).await;
    cluster.commit(alone("after-the-restart", add(1, 1))).await;

    locker.batch_execute("ROLLBACK").await.unwrap();
    for spec in stuck {
        cluster.commit(spec).await;
    }
    assert_eq!(bank.balance(0).await, 100 + STUCK);
    bank.assert_holds_nothing().await;
}

#[tokio::test]
async fn null_is_none_and_a_timeout_of_zero_is_no_limit() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, &format!("{SETTINGS}\nstatement_timeout = '1h'")).await;
    bank.execute(
        "CREATE FUNCTION api.limits() RETURNS text RETURN current_setting('lock_timeout') || current_setting('statement_timeout')",
    )
    .await;
    let _adapter = bank.adapter(&cluster, "--connections 2 --lock-timeout 0 --statement-timeout 0").await;
    let outcome = apply(&cluster, alone("bare", json!({"function": "limits", "args": null, "keys": null}))).await;
    assert_eq!(outcome.parts[0].vote.as_ref().unwrap().detail, r#""00""#, "{outcome:?}");
}

#[tokio::test]
async fn a_result_that_is_cut_says_so_and_one_that_just_fits_does_not() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    for name in ["digits", "digits_try", "digits_confirm", "digits_cancel"] {
        bank.execute(&format!("CREATE FUNCTION api.{name}(n int) RETURNS numeric RETURN repeat('7', n)::numeric"))
            .await;
    }
    for mode in ["--mode prepared", "--mode reserve"] {
        let _adapter = bank.adapter(&cluster, mode).await;
        for (digits, is_cut) in [(4096, false), (4097, true)] {
            let key = format!("{}-{digits}", &mode[7..]);
            let payload = json!({"function": "digits", "args": {"n": digits}});
            assert_eq!(apply(&cluster, alone(&key, payload)).await.parts[0].vote.as_ref().unwrap().truncated, is_cut);
            let shown = cluster.cli(&format!("txn get {key}")).await.exits(0).stdout;
            assert_eq!(shown.contains("cut at 4 KiB"), is_cut);
            let history = cluster.cli(&format!("txn history {key} --json")).await.exits(0).stdout;
            assert_eq!(history.contains("cut at 4 KiB"), is_cut);
            let json = cluster.cli(&format!("txn get {key} --json")).await.exits(0).stdout;
            assert!(json.contains(&format!(r#""truncated":{is_cut}"#)));
        }
    }
}

#[tokio::test]
async fn a_migration_that_commits_during_a_first_call_cuts_no_value_and_aborts_nothing() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let migrator = bank.server.connect("postgres").await.unwrap();
    let define = |kind| {
        format!("DROP FUNCTION IF EXISTS api.book; CREATE FUNCTION api.book(at {kind}) RETURNS text RETURN at::text")
    };
    for (isolation, step) in
        [("repeatable read", "call_query"), ("read committed", "call_query"), ("read committed", "PREPARE call")]
    {
        bank.reload("default_transaction_isolation", isolation).await;
        let _adapter = bank.adapter(&cluster, "--connections 2 --lock-timeout 0").await;
        // Every step calls this first, so it can hold one until the migration has committed.
        bank.execute(&format!(
            "CREATE OR REPLACE FUNCTION gavel.is_backend(mark text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN
                IF current_query() LIKE '%{step}%' THEN PERFORM FROM public.entries; END IF;
                RETURN true;
            END $$; {}",
            define("date")
        ))
        .await;
        migrator.batch_execute(&format!("BEGIN; LOCK entries; {}", define("timestamp"))).await.unwrap();
        let book = || alone(&gavel_sdk::new_key(), json!({"function": "book", "args": {"at": "2027-03-01 17:45"}}));
        let during = book();
        cluster.client().submit_transaction(during.clone(), TransactionWait::Saved).await.unwrap();
        bank.until_blocked().await;
        migrator.batch_execute("COMMIT").await.unwrap();
        for spec in [during, book()] {
            let vote = apply(&cluster, spec).await.parts[0].vote.clone().unwrap();
            assert_eq!(vote.detail, r#""2027-03-01 17:45:00""#, "{isolation}, {step}");
        }
    }
}

#[tokio::test]
async fn a_try_does_not_follow_a_failed_one_of_its_key_until_that_is_saved() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, "").await;
    // It then runs one try at a time, and the oldest that it may.
    let _adapter = bank.adapter(&cluster, "--mode reserve --connections 2").await;
    let blocker = bank.server.connect("postgres").await.unwrap();
    blocker.batch_execute("BEGIN; SELECT FROM gavel.shard FOR UPDATE").await.unwrap();
    for (key, payload) in [("fails", add(0, -101)), ("follows", add(0, -1)), ("unrelated", add(1, -1))] {
        cluster.client().submit_transaction(alone(key, payload), TransactionWait::Saved).await.unwrap();
    }
    until("the last has run", async || bank.count("accounts WHERE id = 1 AND held = 1").await == 1).await;
    assert_eq!(bank.count("entries").await, 1);
    blocker.batch_execute("ROLLBACK").await.unwrap();
    cluster.commit(alone("follows", add(0, -1))).await;
}

#[tokio::test]
async fn a_try_saves_its_payload_exactly_whatever_the_encoding() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, "").await;
    bank.recreate_in("EUC_JP").await;
    let _adapter = bank.adapter(&cluster, "--mode reserve").await;
    cluster.kill("shard-0").await;
    // It comes back from that encoding as U+FFE4.
    let payload = json!({"function": "add", "args": {"account": 0, "amount": 1, "tag": "\u{a6}"}});
    begin_undecided(&cluster, "t", payload.clone()).await;
    bank.until_voted(1).await;
    assert_eq!(
        bank.rows("SELECT payload FROM gavel.votes").await[0].get::<_, &[u8]>(0),
        payload.to_string().as_bytes()
    );
}

#[tokio::test]
async fn a_variadic_function_takes_a_list() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    bank.define_in_each_mode("list", "glue text, VARIADIC codes int[]", "RETURN array_to_string(codes, glue)").await;
    let _adapter = bank.adapter(&cluster, "").await;
    let outcome =
        apply(&cluster, alone("t", json!({"function": "list", "args": {"codes": [1, 2], "glue": "+"}}))).await;
    assert_eq!(&outcome.parts[0].vote.as_ref().unwrap().detail[..], br#""1+2""#);
}

#[tokio::test]
async fn a_variadic_function_may_be_called_without_the_arguments_that_have_defaults() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let parameters = "head text = '<', glue text = ',', VARIADIC codes int[] = '{7,8}'";
    bank.define_in_each_mode("list", parameters, "RETURN head || array_to_string(codes, glue)").await;
    let _adapter = bank.adapter(&cluster, "").await;
    for (args, expected) in [
        (json!({}), "<7,8"),
        (json!({"head": ">"}), ">7,8"),
        (json!({"head": ">", "glue": "+"}), ">7+8"),
        (json!({"codes": [1]}), "only its last arguments can be left out"),
        (json!({"glue": "+"}), "only its last arguments can be left out"),
    ] {
        let outcome = apply(&cluster, alone(&gavel_sdk::new_key(), json!({"function": "list", "args": args}))).await;
        assert_mentions(&String::from_utf8_lossy(&outcome.parts[0].vote.as_ref().unwrap().detail), &[expected]);
    }
}

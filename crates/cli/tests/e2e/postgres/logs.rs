//! What reaches PostgreSQL's log, and what of an error reaches the client.

use gavel_sdk::TransactionState;

use super::*;

const CARD: &str = "4111111111111111";
const CARD_IN_HEX: &str = "34313131313131313131313131313131";

impl Bank {
    pub(super) async fn define_in_each_mode(&self, name: &str, parameters: &str, body: &str) {
        for suffix in ["", "_try", "_confirm", "_cancel"] {
            let head = format!("CREATE FUNCTION api.{name}{suffix}({parameters}) RETURNS text LANGUAGE plpgsql");
            self.execute(&format!("{head} AS $$BEGIN {body}; END$$")).await;
        }
    }
}

#[tokio::test]
async fn no_payload_is_logged_however_its_part_ends() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let settings = format!("{SETTINGS}\nlog_min_duration_statement = 0\nlog_parameter_max_length_on_error = -1");
    let bank = Bank::create(&cluster, "bank", 0, &settings).await;
    bank.recreate_in("LATIN1").await;
    let body = "IF amount > 9 THEN RAISE 'too much'; END IF; RETURN 'sold'";
    bank.define_in_each_mode("sell", "card text, amount int, note text", body).await;

    for mode in ["--mode prepared", "--mode reserve"] {
        let _adapter = bank.adapter(&cluster, mode).await;
        for (amount, note, complaint) in [
            ("1", "", None),
            ("10", "", Some("too much")),
            (r#""one""#, "", Some("invalid input syntax")),
            ("1", r"\u0000", Some("cannot be read")),
            ("1", r"\ud800", Some("cannot be read")),
            ("1", r"\u20ac", Some("cannot be read")),
            ("1", "\u{20ac}", Some("has no equivalent")),
        ] {
            let args = format!(r#"{{"amount": {amount}, "card": "{CARD}", "note": "{note}"}}"#);
            let spec = alone(&gavel_sdk::new_key(), format!(r#"{{"function": "sell", "args": {args}}}"#));
            let outcome = apply(&cluster, spec).await;
            match complaint {
                Some(complaint) => assert_mentions(&outcome.reason().unwrap(), &[complaint]),
                None => assert_eq!(outcome.state(), TransactionState::Committed),
            }
            let log = bank.server.log();
            assert!(!log.contains(CARD) && !log.contains(CARD_IN_HEX), "{mode}, {args}: the payload is in the log");
        }
    }
}

#[tokio::test]
async fn the_relay_has_no_payload_logged() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, "log_statement = all").await;
    bank.execute(&run(gavel(["outbox", "schema"])).await.exits(0).stdout).await;
    cluster.client().enqueue(gavel_sdk::JobSpec::new("q", "other").key("refused")).await.unwrap();
    let enqueue =
        "SELECT gavel.enqueue('q', to_jsonb(4111111111111110 + 1), key) FROM unnest(ARRAY['refused', 'taken']) key";
    bank.execute(enqueue).await;
    let relay = cluster.command(["outbox", "relay", "--url", &bank.server.url("postgres")]);
    let _relay = Process::start(relay, cluster.site.path("relay.log"));
    until("the rows are settled", async || bank.count("gavel.outbox WHERE state = 'waiting'").await == 0).await;
    assert!(!bank.server.log().contains(CARD));
}

#[tokio::test]
async fn a_client_gets_the_detail_that_a_function_raises_and_no_row_that_a_constraint_quotes() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    bank.define_in_each_mode("short", "", "RAISE 'out of stock' USING DETAIL = 'only 2', HINT = 'order fewer'").await;
    bank.execute("CREATE TABLE people (salary int CHECK (salary < 9))").await;
    bank.define_in_each_mode("hire", "", "INSERT INTO people VALUES (98765)").await;
    let _adapter = bank.adapter(&cluster, "").await;
    let reason = async |name| apply(&cluster, alone(name, json!({"function": name}))).await.reason().unwrap();
    assert_mentions(&reason("short").await, &["out of stock (SQLSTATE P0001); only 2; order fewer"]);
    let refusal = reason("hire").await;
    assert!(refusal.contains("check constraint") && !refusal.contains("98765"), "{refusal}");
}

#[tokio::test]
async fn a_lock_timeout_asks_for_keys_only_if_there_are_none() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let _adapter = bank.adapter(&cluster, "--lock-timeout 50ms").await;
    let blocker = bank.server.connect("postgres").await.unwrap();
    blocker.batch_execute("BEGIN; SELECT FROM accounts FOR UPDATE").await.unwrap();
    let spec = TransactionSpec { vote_timeout_ms: Some(3000), ..alone("t", add(0, 1)) };
    let reason = apply(&cluster, spec).await.reason().unwrap();
    assert!(reason.contains("a transaction of your own") && !reason.contains("name the rows"), "{reason}");
}

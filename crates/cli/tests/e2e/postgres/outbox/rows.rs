//! What becomes of rows while nothing fails.

use gavel_sdk::{JobSpec, JobWait, proto::limits::PAYLOAD_BYTES};

use super::*;

const ALERTS: &str = include_str!("../../../../../../deploy/outbox-alerts.yml");

#[tokio::test]
async fn only_a_commit_makes_a_job_however_late_it_comes() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let bank = Bank::with_outbox(&cluster).await;
    bank.execute("ALTER ROLE postgres SET default_transaction_isolation = serializable").await;
    let mut relay = bank.relay(&cluster, "--keep 1s");
    let slow = bank.server.connect("postgres").await.unwrap();
    slow.batch_execute("BEGIN; SELECT gavel.enqueue('q', '1', 'slow')").await.unwrap();
    bank.execute("BEGIN; SELECT gavel.enqueue('q', '1', 'undone'); ROLLBACK").await;
    bank.execute(
        "BEGIN; SAVEPOINT s; SELECT gavel.enqueue('q', '1', 'partly'); ROLLBACK TO s;
        SELECT gavel.enqueue('q', '1', 'quick'); COMMIT",
    )
    .await;
    bank.until_waiting(0, &mut relay).await;
    assert_eq!(job_keys(&cluster).await, ["quick"]);

    slow.batch_execute("COMMIT").await.unwrap();
    until("old rows are deleted", async || bank.count("gavel.outbox").await == 0).await;
    bank.execute("SELECT gavel.enqueue('q', '1', key) FROM unnest(ARRAY['quick', 'new']) key").await;
    bank.until_waiting(0, &mut relay).await;
    assert_eq!(job_keys(&cluster).await, ["quick", "slow", "new"]);
    assert_eq!(bank.keys("refused").await, [""; 0]);
    assert_eq!(bank.keys("in_doubt").await, ["quick"]);
}

#[tokio::test]
async fn a_job_has_the_options_and_the_text_that_it_was_given() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let bank = Bank::with_outbox(&cluster).await;
    let trace = traceparent(7);
    let enqueue = r#"SELECT gavel.enqueue('é', '["\"", 12345678901234567890.10]', $$'); \ "🔑$$, run_at => '2100-01-01 01:00+01',
            priority => -3, concurrency_key => 'c', concurrency_limit => 2, max_attempts => 4, timeout => '1 min',
            backoff => '0.25 s');"#;
    bank.execute("CREATE ROLE app; GRANT USAGE ON SCHEMA gavel TO app; GRANT EXECUTE ON FUNCTION gavel.enqueue TO app")
        .await;
    bank.execute(&format!("SET ROLE app; {enqueue} {enqueue}")).await;
    let largest = format!("to_jsonb(repeat('x', {PAYLOAD_BYTES} - 2))");
    bank.execute(&format!(
        "SELECT gavel.enqueue('q', {largest}, at_most_once => true, run_at => '-infinity', traceparent => '{trace}')"
    ))
    .await;
    bank.until_waiting(0, &mut bank.relay(&cluster, "")).await;

    let expected = JobSpec {
        run_at_ms: Some(4_102_444_800_000),
        priority: -3,
        max_attempts: Some(4),
        timeout_ms: Some(60_000),
        backoff_ms: Some(250),
        ..JobSpec::new("é", r#"["\"", 12345678901234567890.10]"#).key(r#"'); \ "🔑"#).concurrency("c", 2)
    };
    let specs = Vec::from_iter(jobs(&cluster).await.into_iter().map(|job| *job.spec.unwrap()));
    assert_eq!((specs.len(), &specs[0]), (2, &expected));
    assert_eq!((specs[1].payload.len(), specs[1].at_most_once), (PAYLOAD_BYTES, true));
    assert_eq!(ManualWorker::start(&cluster.connect(), &["q"], 1).next().await.attempt.traceparent, trace);
}

#[tokio::test]
async fn a_mistake_fails_the_callers_own_transaction() {
    let cluster = Cluster::start(IDLE_CLUSTER).await;
    let bank = Bank::with_outbox(&cluster).await;
    bank.execute("SELECT gavel.enqueue('q', '1', 'taken'), gavel.enqueue('q', '1', lpad('7', 26, '0'))").await;
    bank.execute("SELECT gavel.enqueue('q', '1', '~0~s.1@2027-01-31T02:00:00Z-customer-1')").await;
    let client = bank.server.connect("postgres").await.unwrap();
    for (arguments, complaint) in [
        ("NULL, '1'", "queue must"),
        ("'q ', '1'", "queue must"),
        ("repeat('é', 65), '1'", "queue must"),
        ("E'q\\n', '1'", "control characters"),
        ("'q\u{a0}', '1'", "queue must"),
        ("'\u{feff}q', '1'", "queue must"),
        ("'q', '1', 'a\u{85}b'", "control characters"),
        ("'q', NULL", "payload is NULL"),
        (&format!("'q', to_jsonb(repeat('x', {PAYLOAD_BYTES} - 1))"), "payload may be at most"),
        ("'q', '1', ''", "key must"),
        ("'q', '1', '~0~x'", "reserved"),
        ("'q', '1', '~0~s.1@2027-01-31T02:00:00Z'", "reserved"),
        ("'q', '1', '~0~s.1@2027-01-31T02:00:00Z.retry.retry'", "reserved"),
        ("'q', '1', '~1~s.1@2027-01-31T02:00:00Z-x'", "reserved"),
        ("'q', '1', '016F5E66-e800-7000-8000-000000000000'", "could expire"),
        ("'q', '1', '01arZ3NDEKTSV4RRFFQ69G5FAV.job-2'", "could expire"),
        ("'q', '2', 'taken'", "a different job"),
        ("'q', '1', 'taken', priority => 1", "a different job"),
        ("'q', '1', run_at => 'infinity'", "run_at must"),
        ("'q', '1', concurrency_limit => 2", "needs a concurrency_key"),
        ("'q', '1', max_attempts => -1", "max_attempts must"),
        ("'q', '1', max_attempts => 2, at_most_once => true", "one attempt"),
        ("'q', '1', timeout => '0'", "timeout must"),
        ("'q', '1', backoff => '-1 s'", "backoff must"),
    ] {
        let error = client.batch_execute(&format!("SELECT gavel.enqueue({arguments})")).await.unwrap_err();
        assert_mentions(error.as_db_error().unwrap().message(), &[complaint]);
    }
    let stranger = "CREATE ROLE r; GRANT USAGE ON SCHEMA gavel TO r; SET ROLE r; SELECT gavel.enqueue('q', '1')";
    assert_mentions(client.batch_execute(stranger).await.unwrap_err().as_db_error().unwrap().message(), &["denied"]);
}

#[tokio::test]
async fn a_refused_row_is_marked_and_counted_and_blocks_no_other() {
    let cluster = Cluster::start(&format!("--secure {IDLE_CLUSTER}")).await;
    let bank = Bank::with_outbox(&cluster).await;
    let token = async |name: &str, options: &str| {
        let file = cluster.site.arg(name);
        cluster.cli(&format!("token create --name {name} {options} --out {file}")).await.exits(0);
        format!("--token-file {file}")
    };
    cluster.client().enqueue(JobSpec::new("mail", "other").key("reused")).await.unwrap();
    bank.execute(
        "SELECT gavel.enqueue(queue, '1', key, concurrency_key => 'c')
        FROM (VALUES ('mail', 'first'), ('payroll', 'foreign'), ('mail', 'reused'), ('mail', 'last')) v(queue, key)",
    )
    .await;

    for role in ["shard", "viewer"] {
        let mut relay = bank.relay(&cluster, &token(role, &format!("--role {role}")).await);
        assert_eq!(relay.exit().await.code(), Some(1));
        assert_mentions(&relay.output(), &["a client's token"]);
        assert_eq!(bank.keys("waiting").await.len(), 4);
    }

    let http = Http(format!("http://{}", cluster.site.address(70)));
    let limited = token("limited", "--role client --queue mail").await;
    let mut relay = bank.relay(&cluster, &format!("{limited} --http {}", cluster.site.address(70)));
    bank.until_waiting(0, &mut relay).await;
    assert_eq!(job_keys(&cluster).await, ["reused", "first", "last"]);
    assert_eq!(bank.keys("refused").await, ["foreign", "reused"]);
    assert_eq!(bank.count("gavel.outbox WHERE error ~ '^(forbidden|key_reused): '").await, 2);
    until("they are counted", async || http.get("/metrics").await.text.contains("outbox_refused_rows 2\n")).await;
    let words = ALERTS.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    let named = Vec::from_iter(words.filter(|word| word.starts_with("gavel_")).chain(["relayed_total 2\n"]));
    assert_mentions(&http.get("/metrics").await.text, &named);
    assert_eq!(http.get("/readyz").await.status, 200);

    drop(relay);
    bank.execute("SELECT gavel.resend('foreign')").await;
    bank.until_waiting(0, &mut bank.relay(&cluster, "")).await;
    assert_eq!(bank.keys("relayed").await, ["first", "last", "foreign"]);
}

#[tokio::test]
async fn a_full_queue_holds_up_only_its_own_rows_and_their_concurrency_keys() {
    let cluster = Cluster::start(&format!("{IDLE_CLUSTER} -- --backlog-mib 1 --shelf-gib 0")).await;
    let bank = Bank::with_outbox(&cluster).await;
    bank.execute(
        "SELECT gavel.enqueue('default', to_jsonb(repeat('x', 20000))) FROM generate_series(1, 80);
        SELECT gavel.enqueue('default', to_jsonb(repeat('x', 40000)), 'ahead', concurrency_key => 'c');
        SELECT gavel.enqueue('other', '1', 'behind', concurrency_key => 'c');",
    )
    .await;
    let mut relay = bank.relay(&cluster, "");
    until("they are deferred", async || bank.count("gavel.outbox WHERE is_deferred AND key = 'behind'").await == 1)
        .await;
    bank.execute(
        "SELECT gavel.enqueue('other', '1', 'last', concurrency_key => 'c'), gavel.enqueue('other', '1', 'free')",
    )
    .await;
    until("the free one passes", async || bank.keys("relayed").await.contains(&"free".into())).await;
    assert!(bank.keys("waiting").await.ends_with(&["ahead", "behind", "last"].map(String::from)));

    let _worker = Process::start(cluster.command(["worker", "--echo"]), cluster.site.path("worker.log"));
    bank.until_waiting(0, &mut relay).await;
    for key in &bank.keys("relayed").await[..81] {
        assert_eq!(cluster.client().wait_for_job(key, JobWait::Finished).await.unwrap().state(), JobState::Succeeded);
    }
    assert_eq!(job_keys(&cluster).await, ["free", "behind", "last"]);
}

#[tokio::test]
async fn a_row_outlasts_the_clusters_memory_of_timed_keys() {
    let cluster = Cluster::start(&format!("{IDLE_CLUSTER} -- --key-retention 1s")).await;
    let (bank, client) = (Bank::with_outbox(&cluster).await, cluster.client());
    bank.execute("SELECT gavel.enqueue('q', '1')").await;
    let as_old = gavel_sdk::new_key();
    until("a timed key of its age has expired", async || {
        client.enqueue(JobSpec::new("filler", "")).await.unwrap();
        client.get_job(&as_old).await.unwrap_err().code() == gavel_sdk::Code::KeyExpired
    })
    .await;
    bank.until_waiting(0, &mut bank.relay(&cluster, "")).await;
    assert_eq!(client.get_job(&bank.keys("relayed").await[0]).await.unwrap().queue, "q");
}

#[tokio::test]
async fn the_alerts_fire() {
    let mut promtool = Command::new("promtool");
    promtool.args(["test", "rules", concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/outbox-alerts.test.yml")]);
    run(promtool).await.exits(0);
}

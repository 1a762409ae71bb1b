//! `gavel job batch` and `gavel txn batch`, and the Rust batch under them.

use std::{collections::BTreeMap, fs, time::Duration};

use gavel_sdk::Code;
use serde_json::Value;
use tokio::time::{Instant, sleep_until};

use crate::harness::*;

/// Each line's state or error code, by its number.
fn fates(run: &Run) -> BTreeMap<u64, String> {
    let fate = |line: Value| {
        (line["line"].as_u64().unwrap(), line["state"].as_str().or(line["code"].as_str()).unwrap().to_owned())
    };
    let fates = BTreeMap::from_iter(run.stdout.lines().map(|line| fate(serde_json::from_str(line).unwrap())));
    assert_eq!(fates.len(), run.stdout.lines().count());
    fates
}

async fn batch(cluster: &Cluster, kind: &str, wait: &str, input: impl AsRef<[u8]>) -> Run {
    let path = cluster.site.path("input");
    fs::write(&path, input).unwrap();
    let mut command = cluster.command([kind, "batch", "--wait", wait, "--retry-for", "40s"]);
    command.stdin(fs::File::open(path).unwrap());
    run(command).await
}

#[tokio::test]
async fn a_bad_line_fails_alone_and_a_file_from_windows_reads_like_any_other() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 1").await;
    let lines = [
        "\u{feff}{\"key\": \"a\", \"queue\": \"default\", \"payload\": 12345678901234567890123}",
        "",
        r#"{"queue": "default", "payload": 1, "priorty": 1}"#,
        &"x".repeat(5 << 20),
        r#"{"key": "", "queue": "default", "payload": 1}"#,
        r#"{"key": null, "queue": "default", "payload": 1}"#,
        r#"{"queue": "default", "payload": 1}"#,
    ];
    let run = batch(&cluster, "job", "finished", lines.join("\r\n")).await.exits(1);
    let expected =
        [(1, "succeeded"), (3, "invalid"), (4, "too_large"), (5, "invalid"), (6, "invalid"), (7, "succeeded")];
    assert_eq!(fates(&run), expected.map(|(line, fate)| (line, fate.to_owned())).into());
    assert_mentions(&run.stdout, &[r#""result":12345678901234567890123"#]);
    assert_mentions(&run.stderr, &["4 of 6 lines"]);

    let wide = Vec::from_iter(lines[0].encode_utf16().flat_map(u16::to_le_bytes));
    batch(&cluster, "job", "saved", wide).await.complains(1, &["UTF-16"]);
    assert_eq!(batch(&cluster, "job", "saved", "").await.exits(0).stdout, "");
    cluster.cli("job batch no-such-file").await.complains(2, &["no-such-file"]);
}

#[tokio::test]
async fn a_batch_of_transactions_that_is_run_twice_takes_effect_once() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let line = |number: u64| {
        let mut body = movement_json(&[(0, 1)]);
        body["key"] = format!("restock-{number}").into();
        format!("{body}\n")
    };
    let input = String::from_iter((1..=5000).map(line));
    for _ in 0..2 {
        let run = batch(&cluster, "txn", "applied", &input).await.exits(0);
        assert_eq!(fates(&run), (1..=5000).map(|line| (line, "committed".into())).collect());
        assert_eq!(cluster.stock(0).await, (5000, 0));
    }
}

#[tokio::test]
async fn a_call_that_waited_for_a_gateway_is_not_sent_if_its_batch_is_polled_after_the_deadline() {
    let mut cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    cluster.kill("replica-1").await;
    let (client, deadline) = (cluster.client(), Instant::now() + Duration::from_millis(200));
    let mut batch = client.batch().until(deadline);
    batch.push((), job("late"));
    sleep_until(deadline).await;
    cluster.restart("replica-1");
    client.enqueue(job("other")).await.unwrap();

    assert_eq!(batch.next().await.unwrap().1.unwrap_err().code(), Code::Overloaded);
    assert_eq!(client.get_job("late").await.unwrap_err().code(), Code::NotFound);
}

#[tokio::test]
async fn the_command_saves_more_than_a_window_of_jobs_while_it_waits_for_the_first() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let line = format!("{{\"queue\": \"q\", \"payload\": \"{}\"}}\n", "x".repeat(500_000));
    let last = r#"{"queue": "q", "payload": 1, "key": "last"}"#;
    std::fs::write(cluster.site.path("lines"), line.repeat(60) + last).unwrap();
    let command = format!("job batch {} --wait finished --timeout 1h --retry-for 1h", cluster.site.arg("lines"));
    let _waiting = Process::start(cluster.command(command.split(' ')), cluster.site.path("batch.log"));
    let client = cluster.client();
    until("the last is saved", async || client.get_job("last").await.is_ok()).await;
}

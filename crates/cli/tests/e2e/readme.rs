//! Runs the snippets in `README.md`.

use std::{error::Error, process::Command};

use gavel_sdk::{Client, Connection, JobSpec, Transaction, TransactionSpec, TransactionState};
use serde_json::Value;

use crate::harness::*;

const README: &str = include_str!("../../../../README.md");

pub fn snippets(text: &'static str, language: &str) -> Vec<&'static str> {
    text.split(&format!("```{language}\n")).skip(1).map(|rest| rest.split_once("```").unwrap().0).collect()
}

/// The section that a reader follows. The commands before it start the cluster, and these tests.
fn try_it() -> &'static str {
    README.split("\n## ").find(|section| section.starts_with("Try it")).unwrap()
}

/// Runs that section's commands, which kill the leader. Returns what they print.
pub async fn follow_readme(cluster: &Cluster) -> String {
    let script = snippets(try_it(), "sh").concat();
    let port = cluster.site.first_port;
    let script =
        script.replace("7401", "$FIRST").replace("7411", "$SHARD").replace("'localhost:$FIRST", "localhost:$FIRST'");
    let mut shell = Command::new("bash");
    shell.arg("-ec").arg(script.replace("gavel-dev", "dev")).current_dir(cluster.site.path(""));
    shell.env("FIRST", port.to_string()).env("SHARD", (port + 10).to_string()).env("no_proxy", "*");
    run(shell).await.exits(0).stdout
}

#[tokio::test]
async fn the_commands_do_what_the_readme_says() {
    let cluster = Cluster::start("").await;
    let printed = follow_readme(&cluster).await;

    let json = printed.split("http://").next().unwrap();
    let answers: Result<Vec<Value>, _> = serde_json::Deserializer::from_str(json).into_iter().collect();
    let Ok([_, order, repeat, stock, job]) = answers.as_deref() else { panic!("{printed}") };
    assert!(order["state"] == "committed" && order["duplicate"] != true, "{order}");
    assert!(repeat["state"] == "committed" && repeat["duplicate"] == true, "{repeat}");
    assert_mentions(README, &[&stock.to_string()]);
    assert!(job["state"] == "succeeded" && job["attempts"] == 1, "{job}");
    until("the leader is dead", async || cluster.nodes.iter().any(|node| !is_running(node.pid))).await;
}

#[tokio::test]
async fn the_reader_is_sent_to_a_live_console_even_if_the_first_replica_was_the_leader() {
    let cluster = Cluster::start("").await;
    cluster.cli("cluster lead replica-1").await.exits(0);
    until("replica-1 leads", async || cluster.roles().await.0 == "replica-1").await;
    let printed = follow_readme(&cluster).await;

    let links = try_it().split(['<', '>']).map(|link| link.replace("7401", &cluster.site.first_port.to_string()));
    let mut consoles = Vec::from_iter(links.chain(printed.lines().map(String::from)));
    consoles.retain(|text| text.starts_with("http://"));
    assert!(!consoles.is_empty());
    for console in consoles {
        assert_mentions(&Http(console).get("/").await.text, &["<html"]);
    }
}

#[rustfmt::skip]
async fn rust_snippet(replicas: Vec<String>) -> Result<Transaction, Box<dyn Error>> {
    let client = Client::new(Connection::open(replicas)?); // such as ["localhost:7401", "localhost:7402"]
    let order = TransactionSpec::default()
        .part("shard-0", r#"{"item": "sku-1", "add": -3}"#)
        .part("shard-1", r#"{"item": "sku-1", "add": 3}"#)
        .job(JobSpec::new("default", "ship order 1042"));
    let outcome = client.transact(order).await?; // moves and retries with one key until it has an answer
    Ok(outcome)
}

#[tokio::test]
async fn the_rust_snippet_commits() {
    for snippet in snippets(README, "rust") {
        assert_mentions(include_str!("readme.rs"), &[&snippet.trim_end().replace('\n', "\n    ")]);
    }
    let cluster = Cluster::start("--replicas 1 --shards 2 --workers 1").await;
    cluster.commit(TransactionSpec::default().part("shard-0", r#"{"item": "sku-1", "add": 10}"#)).await;
    assert_eq!(rust_snippet(cluster.endpoints()).await.unwrap().state(), TransactionState::Committed);
}

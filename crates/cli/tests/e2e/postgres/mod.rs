//! The SQL shards and the outbox, on real servers. What every kind of database must do is tested `on_both!`.

/// Runs each of these functions as two tests: on PostgreSQL, and on MySQL.
macro_rules! on_both {
    ($($test:ident),+ $(,)?) => {$(
        mod $test {
            #[tokio::test(flavor = "multi_thread")]
            async fn postgres() {
                super::$test::<gavel_postgres_rig::Server>().await;
            }

            #[tokio::test(flavor = "multi_thread")]
            async fn mysql() {
                super::$test::<gavel_postgres_rig::mysql::Server>().await;
            }
        }
    )+};
}

mod calls;
mod causes;
mod conflicts;
mod connections;
mod dialect;
mod durability;
mod example;
mod faults;
mod guide;
mod health;
mod hostile;
mod mysql;
mod outbox;
mod recovery;
mod restores;
mod tls;
mod traces;
mod transfers;

use std::{collections::BTreeMap, process::Command};

use gavel_postgres_rig::{Database, Server};
use gavel_sdk::{Transaction, TransactionSpec, TransactionWait};
use serde_json::{Value, json};

use crate::harness::*;
use dialect::Dialect;

const SETTINGS: &str = "max_prepared_transactions = 50";
/// Its one stock shard can be killed, to keep a transaction undecided.
const SMALL_CLUSTER: &str = "--replicas 1 --shards 1 --workers 0";

/// A server with the tables and functions of `bank.sql`.
struct Bank<S = Server> {
    name: &'static str,
    server: S,
}

impl Bank {
    async fn create(cluster: &Cluster, name: &'static str, nth: u16, settings: &str) -> Self {
        Self::with_settings(cluster, name, nth, settings).await
    }

    async fn rows(&self, query: &str) -> Vec<tokio_postgres::Row> {
        self.server.connect("postgres").await.unwrap().query(query, &[]).await.unwrap()
    }
}

impl<S: Dialect> Bank<S> {
    /// `nth` chooses its port.
    async fn with_settings(cluster: &Cluster, name: &'static str, nth: u16, settings: &str) -> Self {
        let bank = Self { name, server: S::create(cluster.site.first_port + 60 + nth, settings).await.unwrap() };
        bank.execute(S::BANK).await;
        bank
    }

    async fn usual(cluster: &Cluster) -> Self {
        Self::with_settings(cluster, "bank", 0, S::SETTINGS).await
    }

    fn command(&self, cluster: &Cluster, options: &str) -> Command {
        self.command_at(cluster, &self.server.first_url(), options)
    }

    fn command_at(&self, cluster: &Cluster, url: &str, options: &str) -> Command {
        let line = format!("shard {} --name {} --url {url} {options}", S::KIND, self.name);
        let mut command = cluster.command(line.split_whitespace());
        if !options.contains("--schema") {
            command.args(["--schema", "api"]);
        }
        command
    }

    /// Starts an adapter, and waits until it has a session.
    async fn adapter(&self, cluster: &Cluster, options: &str) -> Process {
        self.serve(cluster, self.command(cluster, options)).await
    }

    async fn serve(&self, cluster: &Cluster, command: Command) -> Process {
        let log = cluster.site.path(&format!("{}-{}.log", self.name, gavel_sdk::new_key()));
        let mut adapter = Process::start(command, log);
        until("the adapter serves", async || {
            assert!(!adapter.has_exited(), "{}", adapter.output());
            adapter.output().contains("serving from")
        })
        .await;
        adapter
    }

    async fn back_up(&mut self) {
        self.server.crash();
        self.server.back_up().unwrap();
        self.server.start().await.unwrap();
    }

    async fn restore(&mut self) {
        self.server.crash();
        self.server.restore().unwrap();
        self.server.start().await.unwrap();
    }

    async fn execute(&self, sql: &str) {
        self.server.run(sql).await.unwrap();
    }

    async fn numbers(&self, query: &str) -> Vec<i64> {
        self.server.run(query).await.unwrap().iter().map(|row| row[0].parse().unwrap()).collect()
    }

    async fn count(&self, from: &str) -> i64 {
        self.numbers(&format!("SELECT count(*) FROM {from}")).await[0]
    }

    async fn balance(&self, account: i32) -> i64 {
        self.numbers(&format!("SELECT balance FROM accounts WHERE id = {account}")).await[0]
    }

    /// What each transfer has left in `entries`.
    async fn steps(&self) -> BTreeMap<String, String> {
        let entries = self.server.run("SELECT tag, step FROM entries ORDER BY tag, step DESC").await.unwrap();
        let joined = |rows: &[Vec<String>]| Vec::from_iter(rows.iter().map(|row| row[1].as_str())).join(" ");
        entries.chunk_by(|a, b| a[0] == b[0]).map(|rows| (rows[0][0].clone(), joined(rows))).collect()
    }

    async fn until_voted(&self, parts: i64) {
        until("the votes are saved", async || self.count(&S::table("votes")).await == parts).await;
    }

    async fn assert_holds_nothing(&self) {
        assert_eq!(self.server.prepared().await.unwrap(), [""; 0], "on {}", self.name);
        for leftovers in [&S::table("votes"), &S::table("settled"), "accounts WHERE held <> 0"] {
            assert_eq!(self.count(leftovers).await, 0, "{leftovers} on {}", self.name);
        }
    }
}

/// A payload that declares its key.
fn add(account: i32, amount: i64) -> Value {
    json!({"function": "add", "args": {"account": account, "amount": amount}, "keys": [account.to_string()]})
}

/// A transaction with one part, for the shard "bank".
fn alone(key: &str, payload: impl ToString) -> TransactionSpec {
    TransactionSpec::default().key(key).part("bank", payload.to_string())
}

/// Saves a transaction that stays undecided while "shard-0" is down.
async fn begin_undecided(cluster: &Cluster, key: &str, payload: Value) -> TransactionSpec {
    let spec = movement(key, &[(0, 1)]).part("bank", payload.to_string());
    cluster.client().submit_transaction(spec.clone(), TransactionWait::Saved).await.unwrap();
    spec
}

async fn apply(cluster: &Cluster, spec: TransactionSpec) -> Transaction {
    let outcome = cluster.client().submit_transaction(spec, TransactionWait::Applied).await.unwrap();
    assert!(outcome.applied, "{outcome:?}");
    outcome
}

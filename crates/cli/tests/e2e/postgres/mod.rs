//! The PostgreSQL shard, on real servers.

mod calls;
mod causes;
mod conflicts;
mod connections;
mod durability;
mod example;
mod faults;
mod guide;
mod health;
mod hostile;
mod loads;
mod logs;
mod losses;
mod outbox;
mod recovery;
mod restores;
mod roles;
mod tls;
mod traces;
mod transfers;
mod upgrades;

use std::process::Command;

use gavel_postgres_rig::Server;
use gavel_sdk::{Transaction, TransactionSpec, TransactionWait};
use serde_json::{Value, json};

use crate::harness::*;

const SETTINGS: &str = "max_prepared_transactions = 50";
/// Its one stock shard can be killed, to keep a transaction undecided.
const SMALL_CLUSTER: &str = "--replicas 1 --shards 1 --workers 0";

/// A server with the tables and functions of `bank.sql`.
struct Bank {
    name: &'static str,
    server: Server,
}

impl Bank {
    /// `nth` chooses its port.
    async fn create(cluster: &Cluster, name: &'static str, nth: u16, settings: &str) -> Self {
        let bank = Self { name, server: Server::create(cluster.site.first_port + 60 + nth, settings).await.unwrap() };
        bank.execute(include_str!("bank.sql")).await;
        bank
    }

    fn command(&self, cluster: &Cluster, options: &str) -> Command {
        self.command_at(cluster, &self.server.url("postgres"), options)
    }

    fn command_at(&self, cluster: &Cluster, url: &str, options: &str) -> Command {
        let line = format!("shard postgres --name {} --url {url} {options}", self.name);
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

    /// Starts an adapter with the word that one without it asks for.
    async fn accept_loss(&self, cluster: &Cluster, options: &str) -> Process {
        let word = run(self.command(cluster, options)).await.loss_word();
        self.adapter(cluster, &format!("{options} --accept-data-loss {word}")).await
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
        self.server.connect("postgres").await.unwrap().batch_execute(sql).await.unwrap();
    }

    async fn rows(&self, query: &str) -> Vec<tokio_postgres::Row> {
        self.server.connect("postgres").await.unwrap().query(query, &[]).await.unwrap()
    }

    async fn count(&self, from: &str) -> i64 {
        self.rows(&format!("SELECT count(*) FROM {from}")).await[0].get(0)
    }

    async fn balance(&self, account: i32) -> i64 {
        self.rows(&format!("SELECT balance FROM accounts WHERE id = {account}")).await[0].get(0)
    }

    async fn until_voted(&self, parts: i64) {
        until("the votes are saved", async || self.count("gavel.votes").await == parts).await;
    }

    async fn until_blocked(&self) {
        until("a lock is awaited", async || self.count("pg_locks WHERE NOT granted").await > 0).await;
    }

    async fn recreate_in(&self, encoding: &str) {
        let admin = self.server.connect("template1").await.unwrap();
        admin.batch_execute("DROP DATABASE postgres WITH (FORCE)").await.unwrap();
        admin.batch_execute(&format!("CREATE DATABASE postgres ENCODING {encoding} TEMPLATE template0")).await.unwrap();
        self.execute(include_str!("bank.sql")).await;
    }

    async fn assert_holds_nothing(&self) {
        for leftovers in ["pg_prepared_xacts", "gavel.votes", "gavel.settled", "accounts WHERE held <> 0"] {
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

async fn until_bank_has_voted(cluster: &Cluster, key: &str) {
    let client = cluster.client();
    until("the vote is in the log", async || client.get_transaction(key).await.unwrap().parts[1].vote.is_some()).await;
}

//! Gavel's side: a fresh cluster of five syncing replicas, and an adapter for each server.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use gavel_postgres_rig::Database;
use gavel_sdk::{Client, Connection, TransactionSpec, TransactionState, TransactionWait};

use super::{
    free_ports,
    load::{Teller, Transfer},
};
use crate::rig::process::{Process, last_words};

const REPLICAS: u16 = 5;
const SHARDS: [&str; 2] = ["first", "second"];
const READY_WITHIN: Duration = Duration::from_secs(60);

pub struct Cluster {
    client: Client,
    processes: Vec<Process>,
    data: PathBuf,
}

impl Cluster {
    pub async fn start<S: Database>(
        gavel: &Path,
        out: &Path,
        servers: &[S; 2],
        mode: &str,
        connections: u32,
    ) -> Result<Self> {
        let port = free_ports(2 * REPLICAS)?;
        let endpoints = Vec::from_iter((port..port + REPLICAS).map(|port| format!("127.0.0.1:{port}")));
        let (data, mut processes) = (out.join(format!("cluster-{}", gavel_sdk::new_key())), Vec::new());
        let command = |line: String| {
            let mut command = Command::new(gavel);
            command.args(line.split(' ')).env("GAVEL_ENDPOINTS", endpoints.join(","));
            command
        };
        let mut dev = command(format!("dev --replicas {REPLICAS} --shards 0 --workers 0 --port {port} --dir"));
        dev.arg(&data);
        processes.push(start_until(dev, &out.join("dev.log"), "Ctrl-C").await?);
        for (name, server) in SHARDS.into_iter().zip(servers) {
            let options = format!("--schema api --mode {mode} --connections {connections} --lock-timeout 10s");
            let adapter = command(format!("shard {} --name {name} --url {} {options}", S::KIND, server.first_url()));
            processes.push(start_until(adapter, &out.join(name).with_extension("log"), "serving from").await?);
        }
        Ok(Self { client: Client::new(Connection::open(endpoints)?), processes, data })
    }

    pub fn client(&self) -> Client {
        self.client.clone()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.processes.clear();
        let _ = fs::remove_dir_all(&self.data);
    }
}

async fn start_until(command: Command, log: &Path, ready: &str) -> Result<Process> {
    fs::write(log, "")?;
    let (mut process, started) = (Process::spawn(command, log, false)?, Instant::now());
    while !fs::read_to_string(log)?.contains(ready) {
        let is_starting = process.exit_status().is_none() && started.elapsed() < READY_WITHIN;
        ensure!(is_starting, "a process did not start: {}", last_words(log));
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    Ok(process)
}

impl Teller for Client {
    async fn transfer(&mut self, transfer: Transfer) -> Result<()> {
        let spec = SHARDS.into_iter().zip(transfer).fold(TransactionSpec::default(), |spec, (shard, (row, amount))| {
            let args = format!(r#"{{"account":{row},"amount":{amount}}}"#);
            spec.part(shard, format!(r#"{{"function":"add","args":{args},"keys":["{row}"]}}"#))
        });
        let outcome = self.submit_transaction(spec, TransactionWait::Applied).await?;
        ensure!(outcome.state() == TransactionState::Committed && outcome.applied, "a transfer failed: {outcome:?}");
        Ok(())
    }
}

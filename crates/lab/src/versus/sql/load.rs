//! Clients that each send one transfer after another, and the check of every row against what they were told.

use std::{fmt, time::Duration};

use anyhow::Result;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rand_distr::Zipf;
use serde::Serialize;
use tokio::{task::JoinSet, time::Instant};

use super::engine::Engine;

const ROWS: u32 = 100_000;
const SKEW: f64 = 0.99;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Keys {
    /// Each client has rows of its own
    Uncontended,
    /// All share them, by Zipf's law with an exponent of 0.99
    Zipf,
    /// All share one row on each server
    Hot,
}

/// A row, and what to add to it, on each server.
pub type Transfer = [(u32, i64); 2];

pub trait Teller: Send + 'static {
    /// Returns once both servers have committed it.
    fn transfer(&mut self, transfer: Transfer) -> impl Future<Output = Result<()>> + Send;
}

#[derive(Serialize)]
pub struct Figures {
    pub per_s: f64,
    p50_ms: f64,
    p99_ms: f64,
    rows_checked: usize,
    /// Including prepared transactions that were left behind.
    pub wrong_rows: usize,
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { per_s, p50_ms, p99_ms, rows_checked, wrong_rows } = self;
        write!(f, "{per_s:6.0}/s  p50 {p50_ms:6.1} ms  p99 {p99_ms:7.1} ms  {wrong_rows} of {rows_checked} rows wrong")
    }
}

pub struct Load<'a, S> {
    servers: &'a [S; 2],
    keys: Keys,
    measured: Duration,
}

impl<'a, S: Engine> Load<'a, S> {
    pub async fn prepare(servers: &'a [S; 2], keys: Keys, measured: Duration) -> Result<Self> {
        for server in servers {
            server.reset(ROWS).await?;
        }
        Ok(Self { servers, keys, measured })
    }

    pub async fn run(self, tellers: Vec<impl Teller>) -> Result<Figures> {
        let (keys, count, start) = (self.keys, tellers.len() as u32, Instant::now() + self.measured / 4);
        let (period, zipf) = (start..start + self.measured, Zipf::new(f64::from(ROWS), SKEW)?);
        let mut clients = JoinSet::new();
        for (number, mut teller) in (0..).zip(tellers) {
            let (period, mut random) = (period.clone(), SmallRng::seed_from_u64(number.into()));
            clients.spawn(async move {
                let (mut transfers, mut waits) = (Vec::new(), Vec::new());
                while Instant::now() < period.end {
                    let (amount, began) = (random.random_range(1..1000), Instant::now());
                    let transfer = [-amount, amount].map(|amount| match keys {
                        Keys::Uncontended => (random.random_range(0..ROWS / count) * count + number, amount),
                        Keys::Zipf => (random.sample(zipf) as u32 - 1, amount),
                        Keys::Hot => (0, amount),
                    });
                    teller.transfer(transfer).await?;
                    transfers.push(transfer);
                    waits.extend(period.contains(&Instant::now()).then(|| began.elapsed()));
                }
                anyhow::Ok((transfers, waits))
            });
        }
        let (mut transfers, mut waits) = (Vec::new(), Vec::new());
        while let Some(client) = clients.join_next().await {
            let (its_transfers, its_waits) = client??;
            transfers.extend(its_transfers);
            waits.extend(its_waits);
        }
        waits.sort();
        let ms = |percent: usize| waits.get(waits.len() * percent / 100).map_or(0.0, |wait| wait.as_secs_f64() * 1e3);
        Ok(Figures {
            per_s: waits.len() as f64 / self.measured.as_secs_f64(),
            p50_ms: ms(50),
            p99_ms: ms(99),
            rows_checked: self.servers.len() * ROWS as usize,
            wrong_rows: self.count_wrong_rows(&transfers).await?,
        })
    }

    async fn count_wrong_rows(&self, transfers: &[Transfer]) -> Result<usize> {
        let mut wrong = 0;
        for (side, server) in self.servers.iter().enumerate() {
            let mut balances = vec![0_i64; ROWS as usize];
            transfers.iter().for_each(|transfer| balances[transfer[side].0 as usize] += transfer[side].1);
            let rows = server.run("SELECT balance, pending FROM api.accounts ORDER BY id").await?;
            let right = rows.iter().zip(balances).filter(|(row, due)| **row == [&due.to_string(), "0"]);
            wrong += ROWS as usize - right.count() + server.prepared().await?.len();
        }
        Ok(wrong)
    }
}

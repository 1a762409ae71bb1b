//! Uses etcd as a coordinator's log: one write to begin a transaction, and another to decide it.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};
use tonic::{Code, Status};

use super::api::Member;
use crate::{
    clock::{self, Micros},
    hosts::load::pacer::Pacer,
    script::{Op, Script},
    versus::driver::schedule,
    workload::{ConnectTo, Workload},
};

pub const DECISION: &[u8] = b"commit";
const RETRY_AFTER: Duration = Duration::from_millis(5);

/// How a client that wants the most from etcd behaves. Transactions beyond `in_flight` wait their turn.
struct Manner {
    in_flight: usize,
    /// Drawn afresh for each attempt, so that retries do not come in waves.
    patience_ms: Range<u64>,
}

/// Enough at once to fill etcd's batches, and too few to be told "too many requests" often. Slowness is not retried.
const FOR_THROUGHPUT: Manner = Manner { in_flight: 2048, patience_ms: 2000..3000 };
/// A follower drops what it has passed to a dead leader, so attempts are short, and a new leader is found at once.
const FOR_FAILOVER: Manner = Manner { in_flight: 256, patience_ms: 100..200 };

pub struct Outcome {
    pub op: Op,
    pub due: Micros,
    pub launched: Micros,
    pub begun: Option<Begun>,
    pub decided: Option<Micros>,
}

#[derive(Clone, Copy)]
pub struct Begun {
    /// `None` if etcd said that the key was there already.
    pub revision: Option<i64>,
    pub was_retried: bool,
}

/// Stays with one member until that one fails it.
struct Client {
    members: Vec<Member>,
    current: AtomicUsize,
}

pub struct Load {
    pub script: Script,
    clients: Vec<Client>,
    manner: Manner,
    turns: Semaphore,
}

/// The bytes that Gavel would be given for the shards.
pub fn payload(script: &Script, op: Op) -> Vec<u8> {
    Vec::from_iter(script.transaction(op).parts.iter().map(|part| part.payload())).concat()
}

impl Load {
    pub async fn connect(workload: &Workload, urls: &[String], leader: usize) -> Result<Self> {
        let mut clients = Vec::new();
        for number in 0..workload.cluster.clients as usize {
            let members = urls.iter().map(|url| Member::new(url)).collect::<Result<Vec<_>, _>>()?;
            let first = if workload.cluster.connect_to == ConnectTo::Leader { leader } else { number % urls.len() };
            members[first].leads().await?;
            clients.push(Client { members, current: first.into() });
        }
        let manner = if workload.fault.is_empty() { FOR_THROUGHPUT } else { FOR_FAILOVER };
        Ok(Self { script: Script::new(workload.clone()), clients, turns: Semaphore::new(manner.in_flight), manner })
    }

    /// Sends on schedule whatever comes back. Returns every transaction, in the order that they were due.
    pub async fn send(self: Arc<Self>, start: Micros) -> Result<Vec<Outcome>> {
        let workload = &self.script.workload;
        let schedule = schedule(workload, start);
        let deadline = start + clock::from_seconds(workload.load_s() + workload.drain_s);
        let (mut pacer, mut tasks) = (Pacer::new()?, Vec::with_capacity(schedule.len()));
        for (due, op) in schedule {
            pacer.wait_until(due).await?;
            let load = self.clone();
            tasks.push(tokio::spawn(async move {
                let mut outcome = Outcome { op, due, launched: clock::now(), begun: None, decided: None };
                let _turn = load.turns.acquire().await;
                // Boxed, so that a long queue of transactions takes little memory.
                let _ = timeout(clock::until(deadline), Box::pin(load.transact(&mut outcome))).await;
                outcome
            }));
        }
        let mut outcomes = Vec::with_capacity(tasks.len());
        for task in tasks {
            outcomes.push(task.await?);
        }
        Ok(outcomes)
    }

    async fn transact(&self, outcome: &mut Outcome) {
        let (key, payload) = (self.script.keys.key(outcome.op, outcome.due), payload(&self.script, outcome.op));
        let client = &self.clients[rand::random_range(0..self.clients.len())];
        let (revision, was_retried) = self.insist(client, |member| member.create(&key, &payload)).await;
        outcome.begun = Some(Begun { revision, was_retried });
        self.insist(client, |member| member.put(&key, DECISION)).await;
        outcome.decided = Some(clock::now());
    }

    /// Returns the answer, and whether it took more than one attempt.
    async fn insist<'a, A, F>(&self, client: &'a Client, call: impl Fn(&'a Member) -> F) -> (A, bool)
    where
        F: Future<Output = Result<A, Status>>,
    {
        let mut was_retried = false;
        loop {
            let tried = client.current.load(Relaxed);
            let patience = Duration::from_millis(rand::random_range(self.manner.patience_ms.clone()));
            match timeout(patience, call(&client.members[tried])).await {
                Ok(Ok(answer)) => return (answer, was_retried),
                // It is alive, and only busy.
                Ok(Err(status)) if status.code() == Code::ResourceExhausted => {}
                _ => drop(client.current.compare_exchange(tried, (tried + 1) % client.members.len(), Relaxed, Relaxed)),
            }
            was_retried = true;
            sleep(RETRY_AFTER).await;
        }
    }
}

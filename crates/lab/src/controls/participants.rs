//! The workers, which do as each job's plan says, and the shard on which their transactions have a part.

use std::{
    io,
    sync::{Arc, Mutex, mpsc},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use gavel_sdk::{
    Bytes, Client, Connection, TransactionSpec, TransactionState, Vote,
    proto::Completion,
    shard::{self, Backend, Ledger, Memory, Part, Shard, Store, Writes},
    worker::{Attempt, Failure, Worker},
};
use gavel_trust::token::Role;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{Load, jobs::OTHER_ORDERED_QUEUE, operator::TICKS_QUEUE, persist};
use crate::{
    clock::{self, Micros},
    history::controls::{AttemptHistory, Deed, TickAttempt},
};

const WORKERS: u32 = 3;
/// So many that only the rule under test holds a job back.
const SLOTS: u32 = 1000;
const SHARD: &str = "shard-of-controls";
/// The shard takes this long to save a batch with a keyed job's commit, so that a key which is freed too early shows.
const APPLY_TAKES: Duration = Duration::from_millis(3);

pub(super) fn start(load: &'static Load, connect: impl Fn(Role) -> Result<Connection>) -> Result<()> {
    let (commits, unsaved) = mpsc::channel();
    let ledger = Ledger::open(SHARD, Recorder(commits), SlowDisk { load, unsaved, memory: Memory::default() })?;
    let (connection, ledger) = (connect(Role::Shard)?, Arc::new(Mutex::new(ledger)));
    tokio::spawn(load.note_error(async move { Err(shard::serve(&connection, ledger).await.into()) }));

    let queues = load.controls.rates().map(|(control, _)| control.name());
    for _ in 0..WORKERS {
        let client = Client::new(connect(Role::Worker)?);
        let queues = queues.iter().map(String::as_str).chain([OTHER_ORDERED_QUEUE, TICKS_QUEUE]);
        let worker = Worker::new(client.connection(), queues).slots(SLOTS);
        let run = worker.run(move |attempt| load.tasks.track_future(handle(load, client.clone(), attempt)));
        tokio::spawn(load.note_error(async move { Ok(run.await?) }));
    }
    Ok(())
}

#[derive(Clone, Serialize, Deserialize)]
struct AttemptId {
    job: String,
    token: u64,
}

impl Load {
    fn with_attempt(&self, id: &AttemptId, change: impl FnOnce(&mut AttemptHistory)) {
        self.with_job(&id.job, |job| job.attempts.iter_mut().find(|it| it.token == id.token).map(change));
    }
}

/// Notes a handler's end, also when the SDK drops the handler.
struct Running(&'static Load, AttemptId);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.with_attempt(&self.1, |attempt| attempt.ended = Some(clock::now()));
    }
}

async fn handle(load: &'static Load, client: Client, attempt: Attempt) -> Result<Bytes, Failure> {
    let (number, token) = (attempt.number, attempt.token);
    let started = load.with_job(&attempt.key, |job| {
        job.attempts.push(AttemptHistory { number, token, started: clock::now(), ..AttemptHistory::default() });
        (job.plan, job.attempts[0].token)
    });
    let Some((plan, first_token)) = started else {
        load.note_error(async { note_tick(load, &attempt) }).await;
        return Ok(Bytes::new());
    };
    let id = |token| AttemptId { job: attempt.key.clone(), token };
    let _running = Running(load, id(token));
    sleep(Duration::from_millis(plan.run_ms)).await;

    let deed = plan.deed(number);
    let tokens = match deed {
        Deed::Succeed => return Ok(token.to_string().into()),
        Deed::Fail => return Err("the workload has this attempt fail".into()),
        Deed::FailForGood => return Err(Failure::permanent(token.to_string())),
        Deed::Hang => std::future::pending().await,
        Deed::Complete | Deed::CompleteInVain => vec![token],
        Deed::CompleteTwice => vec![first_token, token],
    };
    for token in tokens {
        // A task of its own hears the decision even if this handler is dropped.
        load.spawn(complete(load, client.clone(), id(token), deed != Deed::CompleteInVain)).await?;
    }
    Err("only a transaction may complete this job".into())
}

async fn complete(load: &Load, client: Client, id: AttemptId, is_acceptable: bool) -> Result<()> {
    let payload = if is_acceptable { serde_json::to_vec(&id)? } else { Vec::new() };
    let completion = Completion { job_key: id.job.clone(), token: id.token, result: id.token.to_string().into() };
    let key = format!("{}-by-{}", id.job, id.token);
    let spec = TransactionSpec::default().key(key).part(SHARD, payload).completes(completion);
    let mut state = TransactionState::Pending;
    while state == TransactionState::Pending {
        state = persist(|| client.transact(spec.clone())).await?.state();
    }
    load.with_attempt(&id, |attempt| attempt.committed = Some(state == TransactionState::Committed));
    Ok(())
}

/// A tick's key ends with its time, and its payload is its schedule's name.
fn note_tick(load: &Load, Attempt { key, payload, number, .. }: &Attempt) -> Result<()> {
    let (_, time) = key.split_once('@').with_context(|| format!("nobody submitted the job {key}"))?;
    let tick = humantime::parse_rfc3339(time)?.duration_since(UNIX_EPOCH)?.as_micros() as Micros;
    let attempt = TickAttempt { key: key.clone(), tick, number: *number, started: clock::now() };
    load.with_schedule(&String::from_utf8_lossy(payload), |schedule| schedule.attempts.push(attempt));
    Ok(())
}

/// A shard that refuses an empty part, and tells its disk of each commit.
struct Recorder(mpsc::Sender<AttemptId>);

impl Shard for Recorder {
    fn prepare(&mut self, _: &mut Store, part: &Part) -> io::Result<Vote> {
        Ok(if part.payload.is_empty() { Vote::no("the workload has this part refused") } else { Vote::yes("") })
    }

    fn commit(&mut self, _: &mut Store, part: &Part) -> io::Result<()> {
        self.0.send(serde_json::from_slice(&part.payload)?).map_err(io::Error::other)
    }

    fn abort(&mut self, _: &mut Store, _: &Part) -> io::Result<()> {
        Ok(())
    }
}

/// Notes when each commit is saved. It waits once for a whole batch, or the shard would limit the workload's rate.
struct SlowDisk {
    load: &'static Load,
    unsaved: mpsc::Receiver<AttemptId>,
    memory: Memory,
}

impl Backend for SlowDisk {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.memory.get(key)
    }

    fn scan(&self, prefix: &[u8]) -> io::Result<Vec<(Vec<u8>, Bytes)>> {
        self.memory.scan(prefix)
    }

    fn write(&mut self, writes: Writes) -> io::Result<()> {
        let commits = Vec::from_iter(self.unsaved.try_iter());
        if commits.iter().any(|id| self.load.with_job(&id.job, |job| job.plan.concurrency).flatten().is_some()) {
            std::thread::sleep(APPLY_TAKES);
        }
        for id in &commits {
            self.load.with_attempt(id, |attempt| attempt.applied = Some(clock::now()));
        }
        self.memory.write(writes)
    }
}

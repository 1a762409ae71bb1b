//! Lets the conformance suite drive the Rust SDK. `sdk/conformance/README.md` describes what it must do.

mod queues;
mod schedules;

use std::{
    collections::HashMap,
    env, io,
    path::Path,
    sync::{Arc, Mutex},
    time::Duration,
};

use gavel_sdk::{
    Answer, Call, Client, Code, Connection, Credentials, Error, JobSpec, JobWait, Options, TransactionSpec,
    TransactionWait, Vote,
    participant::Stopped,
    shard::{self, Disk, Durability, Ledger, Part, Shard, Store},
    worker::{Attempt, Failure, Worker, hold},
};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    runtime::Builder,
    signal::unix::{SignalKind, signal},
};

#[tokio::main(worker_threads = 2)]
async fn main() {
    let endpoints = env::var("GAVEL_ENDPOINTS").unwrap();
    let fixed_endpoints = env::var("GAVEL_FIXED_ENDPOINTS").is_ok_and(|value| value == "true");
    let (cluster, credentials) = (env::var("GAVEL_CLUSTER").ok(), Credentials::from_env().unwrap());
    let mut options = Options { cluster, fixed_endpoints, credentials, ..Options::new(endpoints.split(',')) };
    options.zone = env::var("GAVEL_ZONE").ok();
    if let Ok(millis) = env::var("KEEPALIVE_TIMEOUT_MS") {
        options.keepalive_timeout = Duration::from_millis(millis.parse().unwrap());
    }
    let connect = || Connection::with_options(options.clone()).unwrap();
    let arguments: Vec<_> = env::args().skip(1).collect();
    let stopped = match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["client"] => return answer_calls(|| Client::new(connect())).await,
        ["worker", name, queue] => work(connect, name, queue).await.err(),
        ["shard", name, directory, ref flags @ ..] => {
            let ledger = Ledger::open(name, Counter, Disk::open(directory, Durability::Synced).unwrap()).unwrap();
            let ledger = if let [word] = flags { ledger.accept_data_loss(*word) } else { ledger };
            Some(shard::serve(&connect(), Arc::new(Mutex::new(ledger))).await)
        }
        _ => panic!("unknown arguments"),
    };
    let error = stopped.as_ref().map(ToString::to_string);
    let why = match stopped {
        None => "shutdown",
        Some(Stopped::Replaced(_)) => "replaced",
        Some(Stopped::Quarantined(_)) => "quarantined",
        Some(Stopped::Refused(_)) => "refused",
        Some(other) => &other.to_string(),
    };
    println!("{}", json!({"exit": why, "error": error}));
    if env::var_os("STAYS").is_some() {
        io::copy(&mut io::stdin(), &mut io::sink()).unwrap();
    }
}

fn text(value: &Value) -> String {
    value.as_str().unwrap_or_default().into()
}

fn list(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

fn job_spec(job: &Value) -> JobSpec {
    let spec = JobSpec {
        priority: job["priority"].as_i64().unwrap_or(0) as i32,
        delay_ms: job["delay_ms"].as_u64().unwrap_or(0),
        timeout_ms: job["timeout_ms"].as_u64(),
        max_attempts: job["max_attempts"].as_u64().map(|attempts| attempts as u32),
        backoff_ms: job["backoff_ms"].as_u64(),
        at_most_once: job["at_most_once"] == true,
        traceparent: text(&job["traceparent"]),
        concurrency_key: job["concurrency_key"].as_str().map(Into::into),
        concurrency_limit: job["concurrency_limit"].as_u64().map(|limit| limit as u32),
        ..JobSpec::new(text(&job["queue"]), job["payload"].to_string())
    };
    let run_at = job["run_at"].as_str().map(|time| gavel_sdk::proto::json::run_at(time).unwrap());
    let spec = run_at.into_iter().fold(spec, JobSpec::run_at);
    job["key"].as_str().into_iter().fold(spec, JobSpec::key)
}

fn transaction_spec(call: &Value) -> TransactionSpec {
    let spec = TransactionSpec {
        jobs: list(&call["jobs"]).map(job_spec).collect(),
        vote_timeout_ms: call["vote_timeout_ms"].as_u64(),
        traceparent: text(&call["traceparent"]),
        ..TransactionSpec::default()
    };
    let spec = call["key"].as_str().into_iter().fold(spec, TransactionSpec::key);
    list(&call["parts"]).fold(spec, |spec, part| spec.part(text(&part["shard"]), part["payload"].to_string()))
}

async fn answer_calls(new_client: impl Fn() -> Client) {
    let mut clients = HashMap::from([(0, new_client())]);
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await.unwrap() {
        let call: Value = serde_json::from_str(&line).unwrap();
        let client = clients.entry(call["client"].as_u64().unwrap_or(0)).or_insert_with(&new_client);
        let client = client.clone().deadline(Duration::from_millis(call["deadline_ms"].as_u64().unwrap()));
        tokio::spawn(async move {
            let mut answer = if call["do"] == "batch" {
                make_batch(client, &call).await
            } else if let Some(answer) = queues::make_call(&client, &call).await {
                answer.unwrap_or_else(|error| describe(Err(error)))
            } else if let Some(result) = schedules::make_call(&client, &call).await {
                result.unwrap_or_else(|error| describe(Err(error)))
            } else {
                describe(make_call(client, &call).await)
            };
            answer["id"] = call["id"].clone();
            println!("{answer}");
        });
    }
}

fn waits(call: &Value) -> (TransactionWait, JobWait) {
    let wait = text(&call["wait"]).to_uppercase();
    let of_transaction = TransactionWait::from_str_name(&format!("TRANSACTION_WAIT_{wait}")).unwrap_or_default();
    (of_transaction, JobWait::from_str_name(&format!("JOB_WAIT_{wait}")).unwrap_or_default())
}

async fn make_call(client: Client, call: &Value) -> Result<Answer, Error> {
    let (key, (transaction_wait, job_wait)) = (text(&call["key"]), waits(call));
    Ok(match call["do"].as_str().unwrap() {
        "transact" => Answer::Transaction(client.submit_transaction(transaction_spec(call), transaction_wait).await?),
        "get_transaction" => Answer::Transaction(client.wait_for_transaction(&key, transaction_wait).await?),
        "enqueue" => Answer::Job(client.submit_job(job_spec(call), job_wait).await?),
        "get_job" => Answer::Job(client.wait_for_job(&key, job_wait).await?),
        "cancel_job" => Answer::Job(client.cancel_job(&key).await?),
        other => panic!("unknown call {other}"),
    })
}

async fn make_batch(client: Client, order: &Value) -> Value {
    let (transaction_wait, job_wait) = waits(order);
    let calls = list(&order["calls"]).map(|call| match order["each"].as_str().unwrap() {
        "transact" => Call::SubmitTransaction(transaction_spec(call), transaction_wait),
        "get_transaction" => Call::GetTransaction(text(&call["key"]), transaction_wait),
        "enqueue" => Call::SubmitJob(job_spec(call), job_wait),
        "get_job" => Call::GetJob(text(&call["key"]), job_wait),
        other => panic!("unknown call {other}"),
    });
    let mut batch = client.batch();
    batch.extend(calls.enumerate());

    let mut results = vec![Value::Null; batch.len()];
    while let Some((index, result)) = batch.next().await {
        results[index] = describe(result);
        println!("{}", json!({"came": results[index]["key"]}));
    }
    json!({"results": results})
}

fn describe(result: Result<Answer, Error>) -> Value {
    match result {
        Ok(Answer::Transaction(t)) => {
            let written_off = Vec::from_iter(t.parts.iter().filter(|part| part.written_off).map(|part| &part.shard));
            json!({"key": t.key, "state": t.state().name(), "duplicate": t.duplicate, "applied": t.applied,
                   "jobs": t.jobs, "retryable": t.retryable, "reason": t.reason().unwrap_or_default(),
                   "written_off": written_off})
        }
        Ok(Answer::Job(j)) => {
            json!({"key": j.key, "state": j.state().name(), "duplicate": j.duplicate, "attempts": j.attempts,
                   "result": String::from_utf8_lossy(&j.result), "error": j.error,
                   "wait_reason": j.wait_reason().name(), "due_at": j.due_at_ms})
        }
        Err(error) => {
            let kind = match error.code() {
                _ if error.is_outcome_unknown() => "unknown",
                Code::KeyExpired | Code::NotFound => "other",
                _ => "refused",
            };
            json!({"key": error.key, "code": error.code().name(), "kind": kind, "message": error.to_string()})
        }
    }
}

/// Says so if the handler is dropped while it waits at its gate.
struct Waiting<'a>(&'a Attempt);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        println!("{}", json!({"stopped": self.0.key}));
    }
}

async fn work(connect: impl Fn() -> Connection, name: &str, queue: &str) -> Result<(), Stopped> {
    // The connection must not dial before it has moved to the session thread, or it would dial again there, and tests
    // count streams. So it is opened on a runtime that starts only when the worker has.
    let late_runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let connection = {
        let _entered = late_runtime.enter();
        connect()
    };
    let mut terminate = signal(SignalKind::terminate()).unwrap();
    let grace = env::var("GRACE_MS").map_or(Duration::MAX, |millis| Duration::from_millis(millis.parse().unwrap()));
    let worker = Worker::new(&connection, [queue]).name(name).slots(16).grace(grace);
    let handler = |attempt: Attempt| {
        let client = Client::new(connection.clone());
        async move {
            let Attempt { key, number, token, epoch, traceparent, .. } = &attempt;
            println!(
                "{}",
                json!({"started": key, "attempt": number, "token": token, "epoch": epoch,
                                  "traceparent": traceparent})
            );
            let order: Value = serde_json::from_slice(&attempt.payload)?;
            if order["do"] == "complete" {
                return complete(client, attempt, order).await;
            }
            if order["blocks"] == true {
                while !Path::new(&text(&order["gate"])).exists() {
                    std::thread::sleep(Duration::from_millis(10));
                }
            } else if order["stubborn"] == true {
                let (gate, hold) = (text(&order["gate"]), hold());
                let wait = move || {
                    let _hold = hold;
                    while !Path::new(&gate).exists() {
                        std::thread::sleep(Duration::from_millis(10));
                    }
                };
                tokio::task::spawn_blocking(wait).await?;
            } else if let Some(gate) = order["gate"].as_str() {
                let waiting = Waiting(&attempt);
                while !Path::new(gate).exists() {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
                std::mem::forget(waiting);
            }
            let result = order["text"].to_string();
            match order["do"].as_str() {
                Some("fail") => Err(text(&order["text"]).into()),
                Some("give_up") => Err(Failure::permanent(text(&order["text"]))),
                Some("snooze") if *number <= 3 => {
                    Err(Failure::snooze(Duration::from_millis(order["delay_ms"].as_u64().unwrap())))
                }
                Some("crash") => panic!("{}", text(&order["text"])),
                Some("finish") => {
                    let spec = transaction_spec(&order).completes(attempt.completion(result)).traceparent(traceparent);
                    let finishing = async move { client.transact(spec).await };
                    let outcome =
                        if order["spawned"] == true { tokio::spawn(finishing).await? } else { finishing.await }?;
                    match outcome.state().name().as_str() {
                        "committed" => Ok("".into()),
                        _ => Err(outcome.reason().unwrap_or_default().into()),
                    }
                }
                _ => Ok(result.into()),
            }
        }
    };
    let shutdown = async {
        std::thread::spawn(move || late_runtime.block_on(std::future::pending::<()>()));
        terminate.recv().await;
    };
    worker.run_until(shutdown, handler).await
}

async fn complete(client: Client, attempt: Attempt, order: Value) -> Result<gavel_sdk::Bytes, Failure> {
    let (_handler_lives, is_dropped) = tokio::sync::oneshot::channel::<()>();
    let (result, hold) = (order["text"].to_string(), hold());
    let completing = async move {
        let _hold = hold;
        if order["late"] == true {
            let _ = is_dropped.await;
        }
        let _ = client.transact(transaction_spec(&order).completes(attempt.completion(result.clone()))).await;
        println!("{}", json!({"tried": attempt.key}));
        result
    };
    Ok(tokio::spawn(completing).await?.into())
}

struct Counter;

impl Counter {
    /// Adds the part's amount, times each factor, to the total and to what is held. Returns what they were.
    fn add(store: &mut Store, method: &str, part: &Part, to_total: i64, to_held: i64) -> io::Result<(Value, String)> {
        println!("{}", json!({method: part.transaction_key, "traceparent": part.traceparent}));
        let payload: Value = serde_json::from_slice(&part.payload)?;
        let [total, held]: [i64; 2] = store.get("count")?.map_or(Ok([0, 0]), |bytes| serde_json::from_slice(&bytes))?;
        let add = payload["add"].as_i64().unwrap_or(0);
        store.put("count", json!([total + to_total * add, held + to_held * add]).to_string());
        Ok((payload, json!([total, held]).to_string()))
    }
}

impl Shard for Counter {
    fn prepare(&mut self, store: &mut Store, part: &Part) -> io::Result<Vote> {
        let (payload, before) = Self::add(store, "prepare", part, 0, 1)?;
        std::thread::sleep(Duration::from_millis(payload["sleep"].as_u64().unwrap_or(0)));
        store.get(payload["mark"].as_str().unwrap_or_default())?;
        let refuse = |reason| if reason == "not now" { Vote::not_now(reason) } else { Vote::no(reason) };
        Ok(payload["refuse"].as_str().map_or(Vote::yes(before), refuse))
    }

    fn commit(&mut self, store: &mut Store, part: &Part) -> io::Result<()> {
        let (payload, _) = Self::add(store, "commit", part, 1, -1)?;
        store.put(payload["mark"].as_str().unwrap_or_default(), "");
        match payload["needs"].as_str() {
            Some(file) => std::fs::metadata(file).map(drop),
            None => Ok(()),
        }
    }

    fn abort(&mut self, store: &mut Store, part: &Part) -> io::Result<()> {
        Self::add(store, "abort", part, 0, -1).map(drop)
    }
}

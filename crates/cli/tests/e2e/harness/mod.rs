//! What the tests share.

mod browser;
mod cluster;
mod http;
mod manual_worker;
mod process;
mod site;

use std::time::{Duration, Instant};

use gavel_sdk::{Client, Connection, Job, JobFilter, JobSpec, Options, TransactionSpec};
use serde_json::{Value, json};

pub use browser::Browser;
pub use cluster::{Cluster, SMALL_LOG, take_turn};
pub use http::{Answer, Http};
pub use manual_worker::ManualWorker;
pub use process::{Process, Run, gavel, is_running, run, run_within, send_signal};
pub use site::Site;

/// How long anything may take that has no promised time. Generous, as the machine may be small and busy.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// For a command that is not about how soon it gives up. By default it does if no replica answers within 750 ms.
pub const PATIENTLY: &str = "--timeout 30s --retry-for 20s";

/// Polls until `probe` has a value.
pub async fn until_some<T>(what: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(value) = probe().await {
            return value;
        }
        assert!(started.elapsed() < PATIENCE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Polls until `condition` holds.
pub async fn until(what: &str, mut condition: impl AsyncFnMut() -> bool) {
    until_some(what, async || condition().await.then_some(())).await;
}

/// A connection that learns no other addresses.
pub fn connect_only_to(endpoints: impl IntoIterator<Item = String>) -> Connection {
    Connection::with_options(Options { fixed_endpoints: true, ..Options::new(endpoints) }).unwrap()
}

/// A transaction that adds each amount to the item "sku" on the shard of that number. With "", it has no key.
pub fn movement(key: &str, amounts: &[(usize, i64)]) -> TransactionSpec {
    amounts.iter().fold(TransactionSpec { key: key.into(), ..Default::default() }, |spec, (shard, add)| {
        spec.part(format!("shard-{shard}"), format!(r#"{{"add":{add},"item":"sku"}}"#))
    })
}

/// The same, as an HTTP body.
pub fn movement_json(amounts: &[(usize, i64)]) -> Value {
    let part = |&(shard, add)| json!({"shard": format!("shard-{shard}"), "payload": {"item": "sku", "add": add}});
    json!({"parts": amounts.iter().map(part).collect::<Vec<_>>()})
}

/// A job in the default queue, whose payload is its key.
pub fn job(key: &str) -> JobSpec {
    JobSpec { key: key.into(), ..JobSpec::new("default", key.to_owned()) }
}

/// Saves jobs in their order, in atomic batches.
pub async fn enqueue_all(client: &Client, jobs: impl IntoIterator<Item = JobSpec>) {
    for jobs in Vec::from_iter(jobs).chunks(gavel_sdk::proto::limits::BATCH_JOBS) {
        client.transact(TransactionSpec { jobs: jobs.into(), ..Default::default() }).await.unwrap();
    }
}

/// Every page of a listing.
pub async fn all_jobs(client: &Client, filter: &JobFilter) -> Vec<Job> {
    let mut listed = client.list_jobs(filter, 1000, "").await.unwrap();
    while !listed.next_page.is_empty() {
        let page = client.list_jobs(filter, 1000, &listed.next_page).await.unwrap();
        listed.jobs.extend(page.jobs);
        listed.next_page = page.next_page;
    }
    listed.jobs
}

pub fn traceparent(number: u8) -> String {
    format!("00-{number:032x}-{number:016x}-01")
}

#[track_caller]
pub fn assert_mentions(text: &str, words: &[&str]) {
    for word in words {
        assert!(text.contains(word), "{word:?} is not in: {text}");
    }
}

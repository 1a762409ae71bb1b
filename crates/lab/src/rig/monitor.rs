//! Watches the replicas from a thread of its own, and listens for Ctrl-C.
//!
//! What they say steers the run and is shown in the report. No promise is judged kept on their word.

use std::{
    net::IpAddr,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use gavel_sdk::{Admin, Connection, Credentials, Options, proto::Status};
use gavel_trust::token;
use tokio::{
    runtime::{Builder, Runtime},
    signal::unix::{SignalKind, signal},
    task::JoinHandle,
};

use super::{process, stages};
use crate::{
    clock::{self, MILLISECOND, Micros, SECOND},
    history::{Audit, Commit, Sample, Stages},
    keyring::Keyring,
    workload::{Node, Workload},
};

const ANSWER_WITHIN: Duration = Duration::from_millis(500);
/// A change of role or epoch is kept whenever it comes.
const KEEP_EVERY: Micros = 500 * MILLISECOND;
const AUDIT_WITHIN: Duration = Duration::from_secs(600);
const AGREE_WITHIN: Micros = 10 * SECOND;

#[derive(Default)]
struct Watched {
    process: u32,
    status: Option<Status>,
    /// The leader that the latest answer named, and when it was asked for.
    named: Option<(String, Micros)>,
    samples: Vec<Sample>,
    /// Those that were news of this replica.
    commits: Vec<Commit>,
}

#[derive(Clone, Default)]
struct Shared(Arc<Mutex<Watched>>);

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Watched> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

pub struct Monitor {
    runtime: Runtime,
    endpoints: Vec<String>,
    credentials: Credentials,
    stages: Vec<JoinHandle<Stages>>,
    replicas: Vec<Shared>,
    interrupted: Arc<AtomicBool>,
}

impl Monitor {
    /// It watches from `local_address`, if that is given.
    pub fn start(
        endpoints: Vec<String>,
        keyring: &Keyring,
        workload: &Workload,
        local_address: Option<IpAddr>,
    ) -> Result<Self> {
        let credentials = keyring.credentials(token::Role::Admin)?;
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let entered = runtime.enter();
        let interrupted = Arc::new(AtomicBool::new(false));
        for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
            let (mut signal, interrupted) = (signal(kind)?, interrupted.clone());
            runtime.spawn(async move { interrupted.store(signal.recv().await.is_some(), Relaxed) });
        }
        let options = Options { credentials: credentials.clone(), local_address, ..Options::new(&endpoints) };
        let replicas: Vec<_> = endpoints.iter().map(|_| Shared::default()).collect();
        for (replica, (endpoint, shared)) in (0..).zip(endpoints.iter().zip(&replicas)) {
            let admin = Admin::with_options(endpoint, ANSWER_WITHIN, &options)?;
            runtime.spawn(watch(
                replica,
                admin,
                Duration::from_millis(workload.cluster.watch_every_ms.into()),
                shared.clone(),
            ));
        }
        drop(entered);
        Ok(Self { runtime, endpoints, credentials, stages: Vec::new(), replicas, interrupted })
    }

    pub fn is_interrupted(&self) -> bool {
        self.interrupted.load(Relaxed)
    }

    pub fn started(&self, replica: u32, process: u32) {
        let mut watched = self.replicas[replica as usize].lock();
        (watched.process, watched.status) = (process, None);
    }

    /// Each replica's latest answer, unless the latest question went unanswered.
    pub fn statuses(&self) -> Vec<Option<Status>> {
        self.replicas.iter().map(|replica| replica.lock().status.clone()).collect()
    }

    /// The leader in the replica's latest answer to a question from after `since`, even if later ones went unanswered.
    pub fn leader_named(&self, replica: u32, since: Micros) -> Option<String> {
        let named = self.replicas[replica as usize].lock().named.clone();
        named.filter(|&(_, asked_at)| asked_at > since).map(|(leader, _)| leader)
    }

    /// Whether the gateway welcomes a stream, for which it must have found a replica that serves.
    pub fn serves(&self, gateway: &str) -> bool {
        let options =
            Options { fixed_endpoints: true, credentials: self.credentials.clone(), ..Options::new([gateway]) };
        let welcomed = async { Connection::with_options(options)?.ready().await };
        matches!(self.runtime.block_on(async { tokio::time::timeout(ANSWER_WITHIN, welcomed).await }), Ok(Ok(())))
    }

    pub fn samples(&self) -> Vec<Sample> {
        let mut samples: Vec<_> = self.replicas.iter().flat_map(|replica| replica.lock().samples.clone()).collect();
        samples.sort_by_key(|sample| sample.at);
        samples
    }

    pub fn commits(&self) -> Vec<Commit> {
        let mut commits: Vec<_> = self.replicas.iter().flat_map(|replica| replica.lock().commits.clone()).collect();
        commits.sort_by_key(|commit| commit.at);
        commits.dedup_by(|later, kept| later.applied_operations <= kept.applied_operations);
        commits
    }

    /// Starts measuring the waits inside a replica or gateway over a period.
    pub fn measure_stages(&mut self, server: String, period: [Micros; 2]) {
        let options = Options { credentials: self.credentials.clone(), ..Options::new([&server]) };
        self.stages.push(self.runtime.spawn(stages::measure(server, options, period)));
    }

    /// Waits for those periods to end.
    pub fn take_stages(&mut self) -> Vec<Stages> {
        self.stages.drain(..).map(|stages| self.runtime.block_on(stages).expect("measuring does not panic")).collect()
    }

    /// Asks all the replicas at once.
    pub fn audit(&self) -> Vec<Audit> {
        let ask = |endpoint: &String| self.runtime.spawn(audit(endpoint.clone(), self.credentials.clone()));
        let asked = Vec::from_iter(self.endpoints.iter().map(ask));
        asked.into_iter().map(|answer| self.runtime.block_on(answer).expect("asking does not panic")).collect()
    }
}

pub fn is_idle(status: &Status) -> bool {
    status.open_transactions + status.undelivered_decisions + status.open_jobs == 0
}

/// Replicas apply the log at slightly different moments, so while the group's digests differ, it asks again, for a while.
/// `audit_after` waits for as long as it is told, and then asks.
pub fn audit_until_agreed(
    group: &[Node],
    mut audit_after: impl FnMut(Micros) -> Result<Vec<Audit>>,
) -> Result<Vec<Audit>> {
    let mut audits = audit_after(0)?;
    let (first, deadline) = (group[0].index as usize, clock::now() + AGREE_WITHIN);
    while group.iter().any(|replica| audits[replica.index as usize] != audits[first]) && clock::now() < deadline {
        audits = audit_after(500 * MILLISECOND)?;
    }
    Ok(audits)
}

async fn audit(endpoint: String, credentials: Credentials) -> Audit {
    match async { Admin::with_credentials(&endpoint, AUDIT_WITHIN, &credentials)?.audit().await }.await {
        Ok(audit) => Audit::Digests { state: audit.state_digest, keys: audit.keys_digest, key_count: audit.keys },
        Err(problem) => Audit::Failed(problem.to_string()),
    }
}

async fn watch(replica: u32, admin: Admin, every: Duration, shared: Shared) {
    let mut sample = Sample { replica, ..Sample::default() };
    // The process being watched, and the totals of those before it.
    let (mut life, mut earlier) = (0, sample.clone());
    loop {
        let asked = shared.lock().process;
        if asked != life {
            (life, earlier) = (asked, sample.clone());
        }
        let asked_at = clock::now();
        let status = tokio::time::timeout(ANSWER_WITHIN, admin.status()).await.ok().and_then(Result::ok);
        sample.at = clock::now();
        sample.role = status.as_ref().map(|status| status.role().name());
        if let Some(cpu_s) = process::cpu_seconds(life) {
            sample.cpu_s = earlier.cpu_s + cpu_s;
        }
        if let Some(written_mib) = process::written_mib(life) {
            sample.written_mib = earlier.written_mib + written_mib;
        }
        let (rss_mib, peak_rss_mib) = process::memory_mib(life).unwrap_or_default();
        (sample.rss_mib, sample.peak_rss_mib) = (rss_mib.round(), peak_rss_mib.round().max(sample.peak_rss_mib));
        {
            let mut watched = shared.lock();
            if watched.process != life {
                continue;
            }
            if let Some(status) = &status {
                watched.named = Some((status.leader.clone(), asked_at));
                let &Status { epoch, applied_operations, .. } = status;
                if applied_operations > sample.applied_operations {
                    watched.commits.push(Commit { at: sample.at, epoch, applied_operations });
                }
                sample.epoch = status.epoch;
                sample.applied_operations = status.applied_operations;
                sample.uncommitted_operations = status.uncommitted_operations;
                sample.truncated_operations = earlier.truncated_operations + status.truncated_operations;
            }
            let is_news = |kept: &Sample| {
                (&kept.role, kept.epoch) != (&sample.role, sample.epoch) || sample.at - kept.at >= KEEP_EVERY
            };
            if watched.samples.last().is_none_or(is_news) {
                watched.samples.push(sample.clone());
            }
            watched.status = status;
        }
        tokio::time::sleep(every).await;
    }
}

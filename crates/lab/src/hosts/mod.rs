//! The processes that stand in for the cluster's users: load, shards and workers.
//!
//! Each needs only a workload, its own number and the replicas' addresses, so they can be started by `run` or by hand
//! on separate machines. They reach the cluster through the public SDK, or through `link`, and write down all that they see.

mod link;
pub mod load;
pub mod shards;
pub mod workers;

use std::{
    net::IpAddr,
    path::PathBuf,
    sync::{Arc, RwLock},
    time::Duration,
};

use anyhow::{Result, ensure};
use foldhash::HashMap;
use gavel_sdk::{
    Connection, Options, StreamEvent,
    proto::{Reply, delivery, reply::Body},
};
use gavel_trust::token::Role;
use tokio::{
    runtime::{Builder, Runtime},
    signal::unix::{SignalKind, signal},
    task::JoinSet,
};
use tokio_util::sync::CancellationToken;

use crate::{
    clock::{self, Micros},
    history::{Header, Record, Recorder, Step},
    keyring::Keyring,
    script::{KeyCodec, Script},
    workload::{ConnectTo, Kind, Node, Workload},
};

const FLUSH_EVERY: Duration = Duration::from_millis(500);
/// The kernel shares a machine out by process. A process of 2,000 clients would get no more than one worker, and
/// send its load late.
const LOAD_NICENESS: i32 = -10;

#[derive(clap::Args)]
pub struct HostArgs {
    /// The workload, exactly as every other process of the run has it
    pub workload: PathBuf,
    /// Which process of its kind this is, from 0
    #[arg(long)]
    pub process: u32,
    /// Every replica's address, in the order of their names
    #[arg(long, value_delimiter = ',', required = true)]
    pub endpoints: Vec<String>,
    /// The gateways' addresses, if the workload has any
    #[arg(long, value_delimiter = ',')]
    pub gateways: Vec<String>,
    /// The folder for this process's history file
    #[arg(long)]
    pub history: PathBuf,
    /// The folder from `gavel certs init`, if the workload has cluster.tls
    #[arg(long, value_name = "DIR")]
    pub authority: Option<PathBuf>,
    /// The address to connect from
    #[arg(long)]
    pub local_address: Option<IpAddr>,
    /// Added to the monotonic clock to give the run's time [default: whatever gives this machine's Unix time]
    #[arg(long, allow_hyphen_values = true)]
    pub clock_offset_us: Option<Micros>,
    /// How far that time may be from the other machines'; the checker allows for it
    #[arg(long, default_value_t = 0)]
    pub clock_error_us: Micros,
    /// Promise that no fault will hit this process. It then writes its history late, and shards that do not sync use no disk
    // It saves a write before each act. It is off because a kill would lose history, and the lab turns it on whenever the
    // workload spares this kind of process. See journal/decisions/a-cheap-lab.md.
    #[arg(long)]
    pub no_faults: bool,
}

/// What every kind of process starts from.
struct Host {
    args: HostArgs,
    script: Script,
    history: Recorder,
    /// The numbers of its clients, shards or workers, in order.
    hosted: Vec<u32>,
    keyring: Keyring,
    role: Role,
    zone: Option<String>,
}

impl Host {
    fn start(args: HostArgs, kind: Kind) -> Result<Self> {
        if let Some(offset) = args.clock_offset_us {
            clock::set_offset(offset);
        }
        if kind == Kind::Client {
            // An ordinary user may not, and then the report shows how late the load was.
            let _ = rustix::process::nice(LOAD_NICENESS);
        }
        let workload = Workload::read(&args.workload, &[], 1.0)?;
        let (processes, replicas) = (workload.processes(kind), workload.processes(Kind::Replica));
        ensure!(args.process < processes, "this workload has {processes} {kind} processes, numbered from 0");
        ensure!(args.endpoints.len() == replicas as usize, "--endpoints must name all {replicas} replicas");
        let gateways = workload.processes(Kind::Gateway);
        ensure!(args.gateways.len() == gateways as usize, "--gateways must name all {gateways} gateways");
        ensure!(workload.cluster.tls == args.authority.is_some(), "pass --authority if and only if cluster.tls is set");
        let role = match kind {
            Kind::Shard => Role::Shard,
            Kind::Worker => Role::Worker,
            Kind::Client | Kind::Replica | Kind::Gateway => Role::Client,
        };
        let node = Node { kind, index: args.process };
        let header = Header { node, started: clock::now(), clock_error: args.clock_error_us };
        Ok(Self {
            history: Recorder::create(&args.history, header)?,
            hosted: workload.hosted(kind, args.process),
            zone: workload.known_zone_of(node).map(String::from),
            script: Script::new(workload),
            keyring: Keyring::open(args.authority.as_deref())?,
            role,
            args,
        })
    }

    fn uses_links(&self) -> bool {
        self.script.workload.cluster.connect_to == ConnectTo::Links
    }

    /// With one thread, the process has no other: thousands of them may share a machine.
    fn runtime(&self, threads: usize) -> Result<Runtime> {
        let mut builder = if threads > 1 { Builder::new_multi_thread() } else { Builder::new_current_thread() };
        let p = { static V: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| std::env::var("XP").map_or(0, |v| v.parse().unwrap())); *V };
        if p > 0 && matches!(self.role, Role::Client) {
            let last = std::sync::Mutex::new(std::time::Instant::now());
            builder.on_thread_park(move || {
                let mut last = last.lock().unwrap();
                if let Some(left) = Duration::from_micros(p as u64).checked_sub(last.elapsed()) { std::thread::sleep(left); }
                *last = std::time::Instant::now();
            });
        }
        let runtime = builder.worker_threads(threads.max(1)).enable_all().build()?;
        if self.args.no_faults {
            return Ok(runtime);
        }
        let history = self.history.clone();
        runtime.spawn(async move {
            loop {
                tokio::time::sleep(FLUSH_EVERY).await;
                history.flush();
            }
        });
        Ok(runtime)
    }

    /// Runs the participants that `start` spawns. They are told to stop on SIGTERM, and the first error ends them all.
    fn serve(
        &self,
        threads: usize,
        start: impl FnOnce(&CancellationToken) -> Result<JoinSet<Result<()>>>,
    ) -> Result<()> {
        let served = self.runtime(threads)?.block_on(async {
            let (mut terminated, stop) = (signal(SignalKind::terminate())?, CancellationToken::new());
            let mut participants = start(&stop)?;
            tokio::spawn(async move {
                terminated.recv().await;
                stop.cancel();
            });
            while let Some(ended) = participants.join_next().await {
                ended??;
            }
            Ok(())
        });
        self.history.flush();
        served.map(|()| self.history.close())
    }

    fn options(&self) -> Result<Options> {
        let cluster = &self.script.workload.cluster;
        // Only the founders: it must learn of any others by itself.
        let founders = &self.args.endpoints[..cluster.replicas as usize];
        let defaults = Options::new(if self.args.gateways.is_empty() { founders } else { &self.args.gateways });
        let history = self.history.clone();
        let stream_tap = move |event| match event {
            StreamEvent::Attempted => history.record(Record::StreamAttempted),
            StreamEvent::Adopted => history.record(Record::StreamAdopted),
        };
        Ok(Options {
            stream_tap: Some(Arc::new(stream_tap)),
            credentials: self.keyring.credentials(self.role)?,
            leader_only: cluster.connect_to == ConnectTo::Leader,
            keepalive_timeout: cluster.patience_ms.map_or(defaults.keepalive_timeout, Duration::from_millis),
            local_address: self.args.local_address,
            zone: self.zone.clone(),
            ..defaults
        })
    }

    /// A connection that records every message for a participant, before the participant can judge it.
    fn tapped_connection(&self) -> Result<(Connection, Roster)> {
        let roster = Roster::default();
        let (listed, history, keys) = (roster.clone(), self.history.clone(), self.script.keys);
        let tap = move |reply: &Reply| {
            if let (Some(to), Some(body)) = (listed.number_of(reply.id), &reply.body) {
                record_arrival(&history, keys, to, body);
            }
        };
        Ok((Connection::with_options(Options { tap: Some(Arc::new(tap)), ..self.options()? })?, roster))
    }
}

/// Says which shard or worker a reply's id stands for.
#[derive(Clone, Default)]
struct Roster(Arc<RwLock<HashMap<u64, u32>>>);

impl Roster {
    fn enrol(&self, id: u64, number: u32) {
        self.0.write().expect("nothing panics under this lock").insert(id, number);
    }

    fn number_of(&self, id: u64) -> Option<u32> {
        self.0.read().expect("nothing panics under this lock").get(&id).copied()
    }
}

fn record_arrival(history: &Recorder, keys: KeyCodec, to: u32, body: &Body) {
    let message = |epoch: u64| [Record::Message { to, epoch: epoch as u32 }].into_iter();
    match body {
        Body::SessionOpened(opened) => history.record_at(clock::now(), message(opened.epoch)),
        Body::Deliveries(deliveries) => {
            let items = deliveries.items.iter().filter_map(|item| {
                let step = match item.step.as_ref()? {
                    delivery::Step::Prepare(payload) => Step::Prepare { digest: crc32fast::hash(payload) },
                    &delivery::Step::Commit(commit) => Step::Decide { commit },
                    delivery::Step::Skip(_) => Step::Decide { commit: false },
                };
                Some(Record::Item(keys.op(&item.transaction_key), step))
            });
            history.record_at(clock::now(), message(deliveries.epoch).chain(items));
        }
        Body::Assignments(assignments) => {
            let items = assignments.dispatches.iter().map(|item| {
                let (attempt, digest) = (item.attempt as u16, crc32fast::hash(&item.payload));
                Record::Item(keys.op(&item.job_key), Step::Dispatch { attempt, token: item.token, digest })
            });
            history.record_at(clock::now(), message(assignments.epoch).chain(items));
        }
        _ => {}
    }
}

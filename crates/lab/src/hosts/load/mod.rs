//! A process of clients. It preloads keys, sends its share of the load on schedule whatever comes back, and at
//! the end reads every key that it used.

mod burst;
mod calls;
pub mod control;
mod linked;
pub mod pacer;
mod preload;
mod probe;
mod submissions;
mod sweep;

use std::sync::{
    Arc, Mutex, MutexGuard, OnceLock,
    atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
};

use anyhow::{Context, Result, bail};
use gavel_sdk::{
    Client, Code, Connection, Options, RetryBudget,
    proto::{Reply, reply::Body},
};
use rand::{RngExt, SeedableRng};
use tokio::sync::mpsc;
use tokio_util::task::TaskTracker;

use self::{
    control::{Command, Notice},
    submissions::Submission,
};
use super::{Host, HostArgs};
use crate::{
    clock::{self, Micros, SECOND},
    history::{Purpose, Record},
    script::{Arrivals, Op, Origin, Random},
    workload::{Kind, Node},
};

const CONNECT_WITHIN: Micros = 60 * SECOND;
/// Past this the process waits, and the report shows the generator as late.
const MOST_IN_FLIGHT: usize = 1 << 20;
const MOST_KEYS_RESERVED: usize = 1 << 26;

/// The SDK retries these out of sight, so they are counted as they arrive.
static REFUSALS: AtomicU64 = AtomicU64::new(0);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    host: HostArgs,
    /// When the warm-up starts, in microseconds of Unix time [default: take commands from standard input]
    #[arg(long)]
    start_at_us: Option<Micros>,
}

/// An operation that has been submitted. Its key follows from these.
#[derive(Clone, Copy)]
struct Sent {
    op: Op,
    due: Micros,
}

/// Every key used, for the final reads.
#[derive(Default)]
struct Register {
    preloaded: Vec<Sent>,
    saved: Vec<Sent>,
    /// Never acknowledged, so they may be on record or not.
    doubtful: Vec<Sent>,
}

struct Caller {
    client: Client,
    submissions: mpsc::UnboundedSender<Submission>,
    waiting: AtomicU32,
}

/// The other end of each caller's `submissions`.
type Queues = Vec<mpsc::UnboundedReceiver<Submission>>;

struct Load {
    host: Host,
    callers: Vec<Caller>,
    /// For each replica, a client that talks to it alone.
    pinned: Vec<Client>,
    /// A bit for each of those that has been replaced.
    replaced: AtomicU32,
    /// Its region is, so its users have gone too.
    is_lost: AtomicBool,
    serial: AtomicU64,
    /// When the warm-up starts.
    began: OnceLock<Micros>,
    register: Mutex<Register>,
    tasks: TaskTracker,
}

/// When the load ends, and when everything must have finished.
#[derive(Clone, Copy)]
struct Deadlines {
    load: Micros,
    drain: Micros,
}

pub fn run(args: Args) -> Result<()> {
    let host = Host::start(args.host, Kind::Client)?;
    host.runtime(1)?.block_on(async {
        let (load, queues) = Load::connect(host).await?;
        // It lives as long as the process, and every task needs it.
        let load: &'static Load = Box::leak(Box::new(load));
        preload::preload(load).await?;
        let mut commands = match args.start_at_us {
            Some(start) => control::unattended(start),
            None => control::from_standard_input(),
        };
        Notice::Ready.print();
        let Some(Command::Start(start)) = commands.recv().await else { bail!("the first command must be to start") };
        let deadlines = load.send(start, queues, commands).await?;
        sweep::read_every_key(load, deadlines.drain).await;
        load.host.history.record(Record::Refusals(REFUSALS.load(Relaxed)));
        load.host.history.close();
        Ok(())
    })
}

fn count_refusal(reply: &Reply) {
    if let Some(Body::Problem(problem)) = &reply.body
        && problem.code().is_retryable()
        && problem.code() != Code::OutcomeUnknown
        && reply.id != 0
    {
        REFUSALS.fetch_add(1, Relaxed);
    }
}

impl Load {
    async fn connect(host: Host) -> Result<(Self, Queues)> {
        let deadline = clock::now() + CONNECT_WITHIN;
        let (mut callers, mut queues) = (Vec::new(), Vec::new());
        // One at a time, so that starting up is not itself a storm.
        for _ in &host.hosted {
            let connection =
                Connection::with_options(Options { tap: Some(Arc::new(count_refusal)), ..host.options()? })?;
            let ready = tokio::time::timeout(clock::until(deadline), connection.ready()).await;
            ready.context("the clients could not all connect; check --endpoints and the limit on open files")??;
            // Each stands for a process of its own.
            let client = Client::new(connection).retry_budget(RetryBudget::default());
            let (submissions, queue) = mpsc::unbounded_channel();
            callers.push(Caller { client, submissions, waiting: AtomicU32::new(0) });
            queues.push(queue);
        }
        let pin = |endpoint: &String| {
            let endpoints = vec![endpoint.clone()];
            let options =
                Options { endpoints, fixed_endpoints: true, leader_only: false, stream_tap: None, ..host.options()? };
            Ok(Client::new(Connection::with_options(options)?).retry_budget(RetryBudget::default()))
        };
        let pinned = host.args.endpoints.iter().map(pin).collect::<Result<_>>()?;
        let (serial, replaced, is_lost, began) = Default::default();
        // Room to spare, because copying millions of keys to a larger list would make the load late.
        let workload = &host.script.workload;
        let room = 1.1 * workload.expected_operations() / f64::from(workload.processes(Kind::Client));
        let register =
            Register { saved: Vec::with_capacity((room as usize).min(MOST_KEYS_RESERVED)), ..Register::default() }
                .into();
        let tasks = TaskTracker::new();
        Ok((Self { host, callers, pinned, replaced, is_lost, serial, began, register, tasks }, queues))
    }

    fn is_in(&self, zone: &str) -> bool {
        self.host.script.workload.zone_of(Node { kind: Kind::Client, index: self.host.args.process }) == Some(zone)
    }

    fn register(&self) -> MutexGuard<'_, Register> {
        self.register.lock().expect("nothing panics under this lock")
    }

    /// A new operation, and the source of the choices about how to send it.
    fn draw(&self, origin: Origin, due: Micros) -> (Sent, Random) {
        let (workload, process) = (&self.host.script.workload, self.host.args.process);
        let serial = self.serial.fetch_add(1, Relaxed);
        let mut rng = Random::seed_from_u64(Op::new(origin, process, serial, false).hash(!workload.seed));
        let is_filled = self.began.get().is_some_and(|began| clock::to_seconds(due - began) > workload.jobs_end_s());
        let must_be_transaction = is_filled && workload.transactions.rate > 0.0;
        let is_job = rng.random_bool(workload.jobs.rate / workload.rate()) && !must_be_transaction;
        (Sent { op: Op::new(origin, process, serial, is_job), due }, rng)
    }

    /// Returns once every call has, and the final reads have been asked for.
    async fn send(
        &'static self,
        start: Micros,
        queues: Queues,
        commands: mpsc::Receiver<Command>,
    ) -> Result<Deadlines> {
        let workload = &self.host.script.workload;
        let end = start + clock::from_seconds(workload.load_s());
        let deadlines = Deadlines { load: end, drain: end + clock::from_seconds(workload.drain_s) };
        self.host.history.record(Record::Began(start));
        self.began.set(start).expect("the load is sent once");
        for (place, queue) in queues.into_iter().enumerate() {
            if self.host.uses_links() {
                tokio::spawn(self.send_on_link(place, queue, deadlines.drain));
            } else {
                tokio::spawn(self.send_submissions(&self.callers[place], queue, deadlines.drain));
            }
        }
        let obeying = tokio::spawn(self.obey(commands));
        if self.host.args.process == 0 && !workload.fault.is_empty() {
            probe::start(self, start, deadlines.load)?;
        }
        let scheduled = tokio::spawn(async move {
            let mut pacer =
                pacer::Pacer::new()?.for_connections_at(workload.rate() / f64::from(workload.cluster.clients));
            for due in Arrivals::new(workload, self.host.args.process) {
                let due = start + clock::from_seconds(due);
                pacer.wait_until(due).await?;
                if self.is_lost.load(Relaxed) {
                    continue;
                }
                while self.tasks.len() >= MOST_IN_FLIGHT {
                    tokio::time::sleep(std::time::Duration::from_millis(1)).await;
                }
                let (sent, mut rng) = self.draw(Origin::Load, due);
                let (caller, abandon) =
                    (rng.random_range(0..self.callers.len()), rng.random_bool(workload.keys.abandon));
                self.launch(sent, caller, abandon);
                self.follow_up(sent, caller, abandon, &mut rng, deadlines);
            }
            pacer.wait_until(end).await
        });
        scheduled.await??;
        self.tasks.close();
        self.tasks.wait().await;
        Notice::Answered.print();
        obeying.await?;
        self.tasks.wait().await;
        Ok(deadlines)
    }

    fn launch(&self, sent: Sent, caller: usize, abandon: bool) {
        self.submit(&self.callers[caller], sent, if abandon { Purpose::SubmitOnce } else { Purpose::Submit }, sent.due);
    }

    /// Schedules the status read and the repeat that some operations get.
    fn follow_up(&'static self, sent: Sent, caller: usize, abandoned: bool, rng: &mut Random, deadlines: Deadlines) {
        let keys = &self.host.script.workload.keys;
        if rng.random_bool(keys.status_reads) {
            // From 1 ms to 10 s, and as often in each decade: early reads race the write, and late ones a failover.
            let due = (sent.due + 10f64.powf(rng.random_range(3.0..7.0)) as Micros).min(deadlines.load);
            self.tasks.spawn(self.read_later(sent, rng.random_range(0..self.pinned.len()), due));
        }
        if rng.random_bool(keys.repeat) && !abandoned {
            let due = sent.due + Micros::from(keys.repeat_after_ms.draw(rng)) * clock::MILLISECOND;
            let other = (caller + rng.random_range(1..self.callers.len().max(2))) % self.callers.len();
            let preloaded = &self.register().preloaded;
            let is_old = !preloaded.is_empty() && rng.random_bool(keys.repeat_preloaded);
            let sent = if is_old { preloaded[rng.random_range(0..preloaded.len())] } else { sent };
            let changed = rng.random_bool(keys.repeat_changed);
            if due < deadlines.load {
                self.tasks.spawn(self.repeat_later(&self.callers[other], sent, changed, due, deadlines.drain));
            }
        }
    }

    /// Returns when told to start the final reads.
    async fn obey(&'static self, mut commands: mpsc::Receiver<Command>) {
        loop {
            match commands.recv().await {
                Some(Command::Burst { operations, abandon, small }) => {
                    let due = clock::now();
                    burst::send(operations as usize, self.callers.len(), |caller| {
                        let op = self.draw(Origin::Load, due).0.op;
                        let op = if small { op.small() } else { op };
                        self.launch(Sent { op, due }, caller, abandon);
                    })
                    .await;
                }
                Some(Command::Disconnect(clients)) => {
                    for client in clients {
                        let Ok(index) = self.host.hosted.binary_search(&client) else { continue };
                        let caller = &self.callers[index];
                        if caller.waiting.load(Relaxed) > 0 {
                            self.host.history.record(Record::Interrupted { client });
                        }
                        caller.client.connection().reconnect();
                    }
                    Notice::Disconnected.print();
                }
                Some(Command::Replaced(replica)) => _ = self.replaced.fetch_or(1 << replica, Relaxed),
                Some(Command::RegionLost(zone)) if self.is_in(&zone) => self.is_lost.store(true, Relaxed),
                Some(Command::RegionBack(zone)) if self.is_in(&zone) => self.is_lost.store(false, Relaxed),
                Some(Command::Start(_) | Command::RegionLost(_) | Command::RegionBack(_)) => {}
                Some(Command::ReadBack) | None => return,
            }
        }
    }
}

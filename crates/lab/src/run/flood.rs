//! One token that offers far more jobs than the cluster can take, and never backs off.
//!
//! It has a queue and a worker of its own. No history is kept of it, only counts, which the replicas' audit must match.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use gavel_sdk::{
    Bytes, Code, Connection, JobSpec, Options,
    proto::{Hello, PROTOCOL_VERSION, Request, Requests, SubmitJobRequest, reply, request::Body},
    worker::Worker,
};
use gavel_trust::token::Role;
use tokio::{
    runtime::{Builder, Runtime},
    sync::mpsc,
    task::JoinHandle,
    time::{sleep, timeout},
};
use tokio_stream::wrappers::ReceiverStream;

use crate::{
    clock::{self, Micros},
    history::FloodCounts,
    rig::layout::Layout,
    workload,
};

const QUEUE: &str = "flood";
const PAYLOAD: &[u8] = &[0; 128];
const FRAME_ITEMS: u64 = 500;
const WORKER_SLOTS: u32 = 10_000;
const LAST_ANSWERS_WITHIN: Duration = Duration::from_secs(5);

pub struct Flood {
    runtime: Runtime,
    streams: Vec<JoinHandle<Result<FloodCounts>>>,
}

/// What one stream sends.
#[derive(Clone, Copy)]
struct Plan {
    number: usize,
    rate: f64,
    from: Micros,
    until: Micros,
}

impl Flood {
    /// Opens a stream to every gateway that the clients use. `zero` is the end of the warm-up.
    pub fn start(layout: &Layout, flood: &workload::Flood, zero: Micros) -> Result<Self> {
        let gateways = layout.gateway_endpoints();
        let endpoints = if gateways.is_empty() { layout.endpoints() } else { gateways };
        let runtime = Builder::new_multi_thread().worker_threads(endpoints.len() + 1).enable_all().build()?;
        let _entered = runtime.enter();
        let keyring = layout.open_keyring()?;
        let options =
            |role| anyhow::Ok(Options { credentials: keyring.credentials(role)?, ..Options::new(&endpoints) });

        let connection = Connection::with_options(options(Role::Worker)?)?;
        let worker = Worker::new(&connection, [QUEUE]).name("worker-flood").slots(WORKER_SLOTS);
        runtime.spawn(worker.run(|_| async { Ok(Bytes::new()) }));

        let (options, rate) = (options(Role::Client)?, flood.rate / endpoints.len() as f64);
        let [from, until] = [flood.at_s, flood.at_s + flood.for_s].map(|s| zero + clock::from_seconds(s));
        let open = |(number, endpoint): (usize, &String)| {
            runtime.spawn(exchange(options.clone(), endpoint.clone(), Plan { number, rate, from, until }))
        };
        let streams = endpoints.iter().enumerate().map(open).collect();
        Ok(Self { runtime, streams })
    }

    /// Stops its worker too, so the cluster must have drained.
    pub fn finish(self) -> Result<Vec<FloodCounts>> {
        self.streams.into_iter().map(|stream| self.runtime.block_on(stream)?.context("the flood failed")).collect()
    }
}

async fn exchange(options: Options, endpoint: String, plan: Plan) -> Result<FloodCounts> {
    let (frames, unsent) = mpsc::channel(1);
    let hello = Body::Hello(Hello { protocol_version: PROTOCOL_VERSION, ..Hello::default() });
    frames.try_send(Requests { items: vec![Request { body: Some(hello), ..Request::default() }] })?;
    let mut gateway = options.grpc(&endpoint, LAST_ANSWERS_WITHIN)?;
    let mut replies = gateway.exchange(ReceiverStream::new(unsent)).await?.into_inner();
    let offered = Arc::<AtomicU64>::default();
    let sender = tokio::spawn(offer(frames.clone(), plan, offered.clone()));

    let mut counts = FloodCounts::default();
    let read = async {
        while let Ok(Some(frame)) = replies.message().await {
            for item in frame.items.into_iter().filter(|item| item.id != 0) {
                match item.body {
                    Some(reply::Body::Job(_)) => counts.saved += 1,
                    Some(reply::Body::Problem(why)) if why.code() != Code::OutcomeUnknown => counts.refused += 1,
                    _ => {}
                }
            }
        }
    };
    counts.was_cut_off = timeout(clock::until(plan.until) + LAST_ANSWERS_WITHIN, read).await.is_ok();
    sender.abort();
    Ok(FloodCounts { offered: offered.load(Relaxed), ..counts })
}

/// Falls behind its rate if the gateway reads no faster.
async fn offer(frames: mpsc::Sender<Requests>, plan: Plan, offered: Arc<AtomicU64>) -> Result<()> {
    let request = |id| {
        let job = Some(JobSpec::new(QUEUE, PAYLOAD).key(format!("flood-{}-{id}", plan.number)));
        Request {
            id,
            body: Some(Body::SubmitJob(SubmitJobRequest { job, ..Default::default() })),
            ..Request::default()
        }
    };
    loop {
        let sent = offered.load(Relaxed);
        let wait = clock::until(plan.from + clock::from_seconds(sent as f64 / plan.rate));
        if !wait.is_zero() {
            sleep(wait).await;
        }
        let room = frames.reserve().await?;
        if clock::now() >= plan.until {
            return Ok(());
        }
        offered.fetch_add(FRAME_ITEMS, Relaxed);
        room.send(Requests { items: (sent + 1..=sent + FRAME_ITEMS).map(request).collect() });
    }
}

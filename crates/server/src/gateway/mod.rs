//! Runs a gateway as several lanes, each a thread with its own connections. Nothing that is relayed leaves its lane.

pub(crate) mod dialer;
mod lane;
mod placement;
mod recent_keys;

use std::{
    cell::Cell,
    sync::{Arc, Mutex, MutexGuard, OnceLock, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use gavel_gateway::{Board, Gateway, Settings, Stats, TICK};
use gavel_proto::{Code, Problem, Request, reply, request};
use tokio::{task::AbortHandle, time::sleep};

pub(crate) use lane::{Lane, Link, Stream};
use placement::{Load, REVIEW_EVERY, Seat, lane_counts};
use recent_keys::{Digest, RecentKeys};

thread_local! {
    /// The number of the lane that this thread is. Any other thread uses the first.
    static OWN_LANE: Cell<usize> = const { Cell::new(0) };
}

#[derive(Clone)]
pub(crate) struct GatewayHandle(Arc<Shared>);

struct Shared {
    settings: Settings,
    /// A place for each lane that there may be. They are filled in order, and never emptied.
    lanes: Box<[OnceLock<Running>]>,
    board: Mutex<Board>,
    /// An embedded gateway has none, since it outlives no restore.
    recent_keys: Option<Mutex<RecentKeys>>,
}

#[derive(Clone)]
struct Running {
    lane: Lane,
    load: Arc<Load>,
}

impl GatewayHandle {
    /// Without a number of `lanes`, that follows the cores and the load. They have no links until [`Self::link_lanes`].
    pub(crate) fn start(settings: Settings, lanes: Option<u32>) -> Self {
        let (at_first, most) = lane_counts(lanes, std::thread::available_parallelism().map_or(1, usize::from));
        let recent_keys = (!settings.is_embedded).then(Mutex::default);
        let lanes = (0..most).map(|_| OnceLock::new()).collect();
        let handle = Self(Arc::new(Shared { settings, lanes, board: Mutex::default(), recent_keys }));
        (0..at_first).for_each(|number| _ = handle.add_lane(number));
        handle
    }

    fn add_lane(&self, number: usize) -> &Lane {
        let start = || {
            let lane = Lane::start(Settings { lane: number, ..self.0.settings.clone() }, move || OWN_LANE.set(number));
            let running = Running { lane, load: Arc::default() };
            running.lane.runtime().spawn(self.clone().keep_ticking(running.clone()));
            running
        };
        &self.0.lanes[number].get_or_init(start).lane
    }

    async fn keep_ticking(self, Running { lane, load }: Running) {
        loop {
            let wait = lane.with(|gateway| {
                let wait = gateway.tick();
                gateway.confer(&mut self.0.board.lock().expect("a panic ends the process"));
                load.is_linked.store(gateway.best_link().is_some(), Relaxed);
                load.is_serving.store(gateway.unavailable().is_none(), Relaxed);
                wait
            });
            sleep(wait).await;
        }
    }

    /// Calls `link` with each lane, in order: now, and whenever one is added.
    pub(crate) fn link_lanes(&self, link: impl Fn(&Lane) + Send + 'static) {
        self.running().for_each(|running| link(&running.lane));
        tokio::spawn(self.clone().add_lanes_while_busy(link));
    }

    async fn add_lanes_while_busy(self, link: impl Fn(&Lane)) {
        let mut busy_so_far = vec![Duration::ZERO; self.0.lanes.len()];
        loop {
            let began = Instant::now();
            sleep(REVIEW_EVERY).await;
            for (Running { lane, load }, before) in self.running().zip(&mut busy_so_far) {
                let total = lane.runtime().metrics().worker_total_busy_duration(0);
                let share = (total - std::mem::replace(before, total)).div_duration_f64(began.elapsed());
                load.busy_percent.store((100.0 * share) as usize, Relaxed);
            }
            let next = self.running().count();
            if next < self.0.lanes.len() && self.running().all(|running| running.load.is_busy()) {
                link(self.add_lane(next));
            }
        }
    }

    fn running(&self) -> impl Iterator<Item = &Running> {
        self.0.lanes.iter().map_while(OnceLock::get)
    }

    /// Runs a connection in the lane that has most room for it.
    pub(crate) fn spawn_connection(&self, connection: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
        let Running { lane, load } = self.running().min_by_key(|it| it.load.reluctance()).expect("there is a lane");
        let (seat, connection) = (Seat::take(load), Box::pin(connection));
        let task = lane.runtime().spawn(async move {
            connection.await;
            drop(seat);
        });
        task.abort_handle()
    }

    fn lane(&self, number: usize) -> &Lane {
        &self.0.lanes[number].wait().lane
    }

    /// That of the connection whose task this is.
    pub(crate) fn own_lane(&self) -> &Lane {
        self.lane(OWN_LANE.get())
    }

    /// The one that chooses the home.
    pub(crate) fn first_lane(&self) -> &Lane {
        self.lane(0)
    }

    pub(crate) fn is_embedded(&self) -> bool {
        self.0.settings.is_embedded
    }

    pub(crate) fn stats(&self) -> Stats {
        let stats = self.running().map(|running| running.lane.with(|gateway| gateway.stats()));
        stats.reduce(Stats::with_lane).expect("there is a lane")
    }

    /// What `look` finds in the first lane, or else in any other that has a connection.
    pub(crate) fn find_trouble(&self, look: fn(&Gateway) -> Option<Problem>) -> Option<Problem> {
        let others = self.running().skip(1).filter(|it| it.load.has_connections()).map(|it| &it.lane);
        [self.first_lane()].into_iter().chain(others).find_map(|lane| lane.with(|gateway| look(gateway)))
    }

    /// Relays one unary or HTTP call.
    pub(crate) async fn call(&self, token: Option<Arc<str>>, body: request::Body) -> Result<reply::Body, Problem> {
        let key = self.recent_keys().and_then(|keys| keys.digest(&body));
        let lineage = key.and_then(|key| self.recent_keys()?.lineage_of(key)).unwrap_or(0);
        let request = Request { id: 0, lineage, is_key_new: false, body: Some(body) };
        let (sent_to, frame) = self.own_lane().call(token, request.into());
        let mut write = Write { gateway: self, key, sent_to };
        let frame = frame.await?;
        let detail = "the replica's answer could not be read; try again with the same key";
        let answer = frame.decoded().ok().and_then(|mut frame| frame.items.pop()?.body);
        match answer.ok_or_else(|| Problem::new(Code::OutcomeUnknown, detail))? {
            reply::Body::Problem(problem) => {
                // After `key_reused`, an earlier request stands.
                write.key = key.filter(|_| matches!(problem.code(), Code::OutcomeUnknown | Code::KeyReused));
                Err(problem)
            }
            answer => Ok(answer),
        }
    }

    fn recent_keys(&self) -> Option<MutexGuard<'_, RecentKeys>> {
        Some(self.0.recent_keys.as_ref()?.lock().expect("a panic ends the process"))
    }

    /// Returns once its streams have moved and its calls have been answered, or their time has run out.
    pub(crate) async fn stop(&self) {
        self.running().for_each(|running| running.lane.with(Gateway::stop));
        while !self.running().all(|running| running.lane.with(|gateway| gateway.has_stopped())) {
            sleep(TICK).await;
        }
    }
}

/// A unary call that may take effect. Dropping it notes its key, so that is done even if its caller hangs up.
struct Write<'a> {
    gateway: &'a GatewayHandle,
    key: Option<Digest>,
    /// The lineage when it arrived, or 0 if the gateway had yet to have a home.
    sent_to: u64,
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        let Some(key) = self.key else { return };
        let lineage =
            if self.sent_to == 0 { self.gateway.own_lane().with(|it| it.latest_lineage()) } else { self.sent_to };
        if let Some(mut keys) = self.gateway.recent_keys().filter(|_| lineage != 0) {
            keys.note(key, lineage);
        }
    }
}

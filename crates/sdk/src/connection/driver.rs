//! The task that finds a live replica, listens to it, and moves on when it fails.

use std::{collections::VecDeque, pin::pin, sync::Arc, time::Duration};

use gavel_proto::{Code, Hello, PROTOCOL_VERSION, Problem, Replies, Welcome, reply};
use tokio::{
    task::JoinSet,
    time::{Instant, error::Elapsed, sleep, sleep_until, timeout, timeout_at},
};
use tokio_util::task::AbortOnDropHandle;
use tonic::transport::Endpoint;

use super::{
    Options, Tap,
    dial::{self, Stream},
    switchboard::{Attention, Switchboard},
};

const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// A second silence soon after the first is probably load, which moving makes worse. So each doubles the patience.
const MOST_DOUBLINGS: u32 = 3;
/// Each spell of this length on one stream undoes one doubling.
const SETTLED_AFTER: Duration = Duration::from_secs(4);
/// A dial that is slow is joined by another, and not given up until this long has passed.
const DIAL_WITHIN: Duration = Duration::from_secs(4);
/// How long a move that is not urgent waits for a moment with no call in flight.
const MOVE_WITHIN: Duration = Duration::from_millis(300);
/// A connection that nobody is waiting for lets the others go first, for up to this long.
const IDLE_REDIAL_WITHIN: Duration = Duration::from_secs(3);
const SILENT: &str = "it does not answer";
const GRACE: Duration = Duration::from_millis(5);
const LINGER: Duration = Duration::from_secs(30);

pub(super) struct Driver {
    options: Options,
    /// The first is the one in use, or the next to try.
    endpoints: VecDeque<Endpoint>,
    board: Arc<Switchboard>,
    silences: u32,
}

impl Driver {
    pub(super) fn new(options: Options, board: Arc<Switchboard>) -> Result<Self, Problem> {
        let parse = |address: &String| dial::endpoint(address, options.local_address);
        let mut endpoints = options.endpoints.iter().map(parse).collect::<Result<Vec<_>, _>>()?;
        if endpoints.is_empty() {
            return Err(Problem::new(Code::Invalid, "no endpoints were given; name at least one replica"));
        }
        // Each process has its own order, so a failed replica's streams spread over all the others.
        fastrand::shuffle(&mut endpoints);
        Ok(Self { options, endpoints: endpoints.into(), board, silences: 0 })
    }

    pub(super) async fn run(mut self) {
        // One for each replica, so that moving twice in one election does not close the stream to the old leader.
        let mut lingering = foldhash::HashMap::default();
        loop {
            let mut stream = self.find_replica().await;
            // Whoever wanted a stream has one now.
            pin!(self.board.wanted.notified()).enable();
            let since = Instant::now();
            let problem = self.listen(&mut stream).await;
            tracing::debug!(%problem, "moving to another replica");
            let is_wanted = self.board.has_calls() || self.board.has_participants();
            self.board.disconnected(problem);
            let left = self.endpoints[0].uri().clone();
            self.endpoints.rotate_left(1);
            if self.board.has_participants() {
                let late = linger(stream, self.board.clone(), self.options.tap.clone());
                lingering.insert(left, AbortOnDropHandle::new(tokio::spawn(timeout(LINGER, late))));
            }
            if since.elapsed() < FIRST_PAUSE {
                sleep(FIRST_PAUSE).await;
            }
            if !is_wanted {
                let _ = timeout(IDLE_REDIAL_WITHIN.mul_f64(fastrand::f64()), self.board.wanted.notified()).await;
            }
        }
    }

    fn patience(&self) -> Duration {
        self.options.patience * (1 << self.silences)
    }

    /// Dials the next endpoint whenever a dial has failed or is slow, and takes the first to answer.
    async fn find_replica(&mut self) -> Stream {
        let mut dials = JoinSet::new();
        let mut due: VecDeque<_> = (0..self.endpoints.len()).map(|place| (place, Duration::ZERO)).collect();
        let mut problems = vec![None; self.endpoints.len()];
        loop {
            if let Some((place, pause)) = due.pop_front() {
                let (endpoint, hello) = (self.endpoints[place].clone(), self.hello());
                dials.spawn(async move { (place, pause, dial_after(pause, &endpoint, hello).await) });
            }
            let Ok(joined) = patiently(self.patience() / 2, dials.join_next()).await else { continue };
            match joined.expect("a dial is in flight") {
                Ok((place, _, Ok((stream, welcome)))) => {
                    self.endpoints.rotate_left(place);
                    self.options.cluster = Some(welcome.cluster);
                    self.board.connected(stream.requests.clone(), welcome.replica);
                    return stream;
                }
                Ok((place, pause, Err(problem))) => {
                    problems[place] = Some(problem);
                    self.board.disconnected(self.most_telling(&problems));
                    due.push_back((place, (pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE)));
                }
                Err(crash) if crash.is_panic() => std::panic::resume_unwind(crash.into_panic()),
                Err(_runtime_is_ending) => std::future::pending().await,
            }
        }
    }

    /// Hope beats a refusal for good, and a replica's own account says more than a failure to reach one.
    fn most_telling(&self, problems: &[Option<Problem>]) -> Problem {
        let unheard = problems.iter().position(Option::is_none);
        let unheard = unheard.map(|place| dial::unreachable(&self.endpoints[place], SILENT));
        let telling = |problem: &&Problem| (problem.code().is_retryable(), !dial::is_unreachable(problem));
        unheard.iter().chain(problems.iter().flatten()).max_by_key(telling).expect("there is an endpoint").clone()
    }

    fn hello(&self) -> Hello {
        Hello {
            protocol_version: PROTOCOL_VERSION,
            cluster: self.options.cluster.clone().unwrap_or_default(),
            leader_only: self.options.leader_only,
            movable: self.endpoints.len() > 1 && !self.options.leader_only,
        }
    }

    /// Returns why the stream had to be left.
    async fn listen(&mut self, stream: &mut Stream) -> Problem {
        let moving = || Problem::new(Code::NoQuorum, "the connection is moving to another replica; try again");
        let mut leave_by = None;
        let mut settled_at = Instant::now() + SETTLED_AFTER;
        loop {
            while self.silences > 0 && Instant::now() > settled_at {
                (self.silences, settled_at) = (self.silences - 1, settled_at + SETTLED_AFTER);
            }
            if leave_by.is_some_and(|by| Instant::now() >= by || !self.board.has_calls()) {
                return moving();
            }
            let deadline = match self.board.attention(self.patience()) {
                Attention::GivenUp => return moving(),
                Attention::Idle => None,
                Attention::ExpectReplyBy(deadline) => Some(deadline),
            };
            let frame = tokio::select! {
                biased;
                frame = stream.replies.message() => frame,
                () = self.board.changed.notified() => continue,
                () = async { sleep_until(deadline.expect("checked below")).await }, if deadline.is_some() => {
                    // If this process is running late, the answer may be here already, waiting for its turn.
                    let lateness = deadline.map_or(Duration::ZERO, |deadline| deadline.elapsed());
                    match timeout((2 * lateness).clamp(GRACE, self.patience()), stream.replies.message()).await {
                        Ok(frame) => frame,
                        Err(_) if matches!(self.board.attention(Duration::ZERO), Attention::Idle) => continue,
                        Err(_) => {
                            self.silences = (self.silences + 1).min(MOST_DOUBLINGS);
                            return dial::unreachable(&self.endpoints[0], SILENT);
                        }
                    }
                }
            };
            let Ok(Some(frame)) = frame else { return dial::unreachable(&self.endpoints[0], "the stream broke") };
            observe(&self.options.tap, &frame);
            let leave = frame.items.iter().rev().find_map(|reply| match &reply.body {
                Some(reply::Body::Leave(leave)) => Some(leave.problem.clone()),
                _ => None,
            });
            self.board.route(frame.items.into_iter());
            match leave {
                Some(Some(problem)) => return problem,
                Some(None) => leave_by = leave_by.or(Some(Instant::now() + MOVE_WITHIN)),
                None => {}
            }
        }
    }
}

async fn dial_after(pause: Duration, endpoint: &Endpoint, hello: Hello) -> Result<(Stream, Welcome), Problem> {
    if !pause.is_zero() {
        sleep(pause.mul_f64(0.5 + fastrand::f64())).await;
    }
    let dialled = timeout(DIAL_WITHIN, dial::dial(endpoint, hello)).await;
    dialled.unwrap_or_else(|_| Err(dial::unreachable(endpoint, SILENT)))
}

/// Like a timeout, but starts again if it was this process that was slow: the answer may be waiting for its turn.
async fn patiently<T>(patience: Duration, wait: impl Future<Output = T>) -> Result<T, Elapsed> {
    const MOST_RESTARTS: u32 = 4;
    let mut wait = pin!(wait);
    for _ in 0..MOST_RESTARTS {
        let deadline = Instant::now() + patience;
        match timeout_at(deadline, &mut wait).await {
            Err(_) if deadline.elapsed() > patience / 8 => {}
            outcome => return outcome,
        }
    }
    timeout(patience, wait).await
}

/// Keeps reading a stream that was given up. Its replica may only have been slow, and what it sends is
/// committed work; if it has been deposed meanwhile, the participant's fence rejects it and counts it.
async fn linger(mut stream: Stream, board: Arc<Switchboard>, tap: Option<Tap>) {
    while let Ok(Some(frame)) = stream.replies.message().await {
        observe(&tap, &frame);
        board.route_late(frame.items);
    }
}

fn observe(tap: &Option<Tap>, frame: &Replies) {
    if let Some(tap) = tap {
        frame.items.iter().for_each(|reply| tap(reply));
    }
}

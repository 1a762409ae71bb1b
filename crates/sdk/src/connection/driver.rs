//! The task that finds a live replica, listens to it, and moves on when it fails.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use gavel_proto::{Code, Hello, PROTOCOL_VERSION, Problem, Replies, reply};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::transport::Endpoint;

use super::{
    Options, Tap,
    dial::{self, Stream},
    switchboard::{Attention, Switchboard},
};

const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// When every replica seems silent the fault is probably ours, or the network's, so patience doubles, this often.
const MOST_DOUBLINGS: u32 = 3;
/// A stream that lasted this long was not given up out of impatience.
const SETTLED_AFTER: Duration = Duration::from_secs(2);
/// How long a move for balance waits for a moment with no call in flight.
const REBALANCE_WITHIN: Duration = Duration::from_secs(1);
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
        let mut _lingering = None;
        loop {
            let mut stream = self.find_replica().await;
            let since = Instant::now();
            let problem = self.listen(&mut stream).await;
            tracing::debug!(%problem, "moving to another replica");
            self.board.disconnected(problem);
            self.endpoints.rotate_left(1);
            if since.elapsed() > SETTLED_AFTER {
                self.silences = 0;
            }
            if self.board.has_participants() {
                let late = linger(stream, self.board.clone(), self.options.tap.clone());
                _lingering = Some(AbortOnDropHandle::new(tokio::spawn(timeout(LINGER, late))));
            }
            if since.elapsed() < FIRST_PAUSE {
                sleep(FIRST_PAUSE).await;
            }
        }
    }

    fn patience(&self) -> Duration {
        self.options.patience * (1 << self.silences.saturating_sub(1).min(MOST_DOUBLINGS))
    }

    async fn find_replica(&mut self) -> Stream {
        let mut pause = FIRST_PAUSE;
        loop {
            let mut problems = Vec::new();
            for _ in 0..self.endpoints.len() {
                match self.try_first_endpoint().await {
                    Ok(stream) => return stream,
                    Err(problem) => problems.push(problem),
                }
                self.endpoints.rotate_left(1);
            }
            // A replica's own account says more than a failure to reach one, and hope beats a refusal for good.
            let telling = |problem: &Problem| (problem.code().is_retryable(), !dial::is_unreachable(problem));
            self.board.disconnected(problems.into_iter().max_by_key(telling).expect("there is an endpoint"));
            sleep(pause.mul_f64(0.5 + fastrand::f64())).await;
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
    }

    async fn try_first_endpoint(&mut self) -> Result<Stream, Problem> {
        let hello = Hello {
            protocol_version: PROTOCOL_VERSION,
            cluster: self.options.cluster.clone().unwrap_or_default(),
            leader_only: self.options.leader_only,
            movable: self.endpoints.len() > 1 && !self.options.leader_only,
        };
        let Ok(dialled) = timeout(self.patience(), dial::dial(&self.endpoints[0], hello)).await else {
            return Err(self.note_silence());
        };
        let (stream, welcome) = dialled?;
        self.options.cluster = Some(welcome.cluster);
        self.board.connected(stream.requests.clone(), welcome.replica);
        Ok(stream)
    }

    fn note_silence(&mut self) -> Problem {
        self.silences += 1;
        dial::unreachable(&self.endpoints[0], "it does not answer")
    }

    /// Returns why the stream had to be left.
    async fn listen(&mut self, stream: &mut Stream) -> Problem {
        let moving = || Problem::new(Code::NoQuorum, "the connection is moving to another replica; try again");
        let mut leave_by = None;
        loop {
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
                    // If it was this process that stalled, the answer is already here, waiting to be read.
                    match timeout(Duration::from_millis(5), stream.replies.message()).await {
                        Ok(frame) => frame,
                        Err(_) if matches!(self.board.attention(Duration::ZERO), Attention::Idle) => continue,
                        Err(_) => return self.note_silence(),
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
                Some(None) => leave_by = leave_by.or(Some(Instant::now() + REBALANCE_WITHIN)),
                None => {}
            }
        }
    }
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

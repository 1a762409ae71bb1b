//! Opens one stream to one replica.

use std::{
    error::Error,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use gavel_proto::{Code, Hello, Leave, Problem, Replies, Request, Requests, Welcome, limits, reply, request};
use prost::Message;
use tokio::sync::mpsc;
use tonic::{Status, Streaming};

use super::{
    Endpoint,
    switchboard::MAX_CALLS,
    turns::{self, Turns},
};

const UNREACHABLE: &str = "cannot reach";

pub(super) struct Stream {
    pub(super) requests: mpsc::Sender<Request>,
    pub(super) replies: Streaming<Replies>,
    pub(super) turns: Arc<Turns>,
    pub(super) welcome: Welcome,
    /// The frame that the welcome came in, until it has been acted on like any other.
    pub(super) greeting: Option<Replies>,
}

pub(super) struct Failure {
    pub(super) problem: Problem,
    /// How long the replica asked to have before any other is dialled.
    pub(super) rest: Duration,
}

impl From<Problem> for Failure {
    fn from(problem: Problem) -> Self {
        Self { problem, rest: Duration::ZERO }
    }
}

pub(super) fn unreachable(endpoint: &Endpoint, why: &str) -> Problem {
    let address = endpoint.address();
    Problem::new(Code::NoQuorum, format!("{UNREACHABLE} {address}: {why}; check that the replicas are running"))
}

pub(super) fn silent(endpoint: &Endpoint) -> Problem {
    unreachable(endpoint, "it does not answer")
}

pub(super) fn is_unreachable(problem: &Problem) -> bool {
    problem.detail.starts_with(UNREACHABLE)
}

pub(super) async fn dial(endpoint: &Endpoint, hello: Hello) -> Result<Stream, Failure> {
    let broken = |error: &dyn Error| {
        let root_cause = std::iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error);
        unreachable(endpoint, &root_cause.to_string())
    };
    let refused = |status: Status| match status.code() {
        tonic::Code::Unauthenticated => Problem::new(Code::Unauthenticated, status.message()),
        _ => broken(&status),
    };
    let client = endpoint.connect().await.map_err(|error| broken(&error))?;
    let (requests, queued) = mpsc::channel(2 * MAX_CALLS);
    requests.try_send(Request { id: 0, body: Some(request::Body::Hello(hello)) }).expect("the channel is new");
    let mut client = client.max_decoding_message_size(2 * limits::FRAME_BYTES);
    let turns = Arc::new(Turns::default());
    let frames = Frames { queued, first: None, turns: turns.clone() };
    let mut replies = client.exchange(frames).await.map_err(refused)?.into_inner();
    loop {
        let frame = replies.message().await.map_err(|error| broken(&error))?;
        let frame = frame.ok_or_else(|| unreachable(endpoint, "it closed the stream"))?;
        let mut welcomed = None;
        for body in frame.items.iter().flat_map(|reply| &reply.body) {
            match body {
                reply::Body::Welcome(welcome) => welcomed = Some(welcome.clone()),
                reply::Body::Problem(problem) | reply::Body::Leave(Leave { problem: Some(problem), .. }) => {
                    return Err(Failure { problem: problem.clone(), rest: turns::pace(frame.pace_ms) });
                }
                _ => {}
            }
        }
        if let Some(welcome) = welcomed {
            return Ok(Stream { requests, replies, turns, welcome, greeting: Some(frame) });
        }
    }
}

/// Sends whatever has queued up as one frame, so batches grow with the load and cost nothing without it.
struct Frames {
    queued: mpsc::Receiver<Request>,
    /// It is waiting for its turn.
    first: Option<Request>,
    turns: Arc<Turns>,
}

impl tokio_stream::Stream for Frames {
    type Item = Requests;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Requests>> {
        if self.first.is_none() {
            self.first = ready!(self.queued.poll_recv(cx));
        }
        ready!(self.turns.poll_ours(cx));
        let Some(first) = self.first.take() else { return Poll::Ready(None) };
        let mut bytes = first.encoded_len();
        let mut items = vec![first];
        while bytes < limits::FRAME_TARGET_BYTES && items.len() < limits::FRAME_ITEMS {
            let Ok(next) = self.queued.try_recv() else {
                // Only a frame that is not full ends the turn, so what did not fit follows at once.
                self.turns.note_sent();
                break;
            };
            bytes += next.encoded_len();
            items.push(next);
        }
        Poll::Ready(Some(Requests { items }))
    }
}

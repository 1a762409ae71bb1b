//! Opens one stream to one replica.

use std::{
    error::Error,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use gavel_proto::{Code, Hello, Leave, Problem, Replies, Reply, Request, Requests, Welcome, limits, reply, request};
use prost::Message;
use tokio::sync::mpsc;
use tonic::{Status, Streaming};

use super::{Endpoint, switchboard::MAX_CALLS, turns::Turns};

const UNREACHABLE: &str = "cannot reach";

pub(super) struct Wire {
    pub(super) requests: mpsc::Sender<Request>,
    pub(super) replies: Streaming<Replies>,
    pub(super) turns: Arc<Turns>,
}

pub(super) struct Stream {
    pub(super) wire: Wire,
    pub(super) welcome: Welcome,
    /// The frame that the welcome came in, until it has been acted on like any other.
    pub(super) greeting: Option<Replies>,
}

/// What a replica that can be reached says to a dial, unless that is a plain refusal.
pub(super) enum Answer {
    Welcome(Stream),
    Wait(Wait),
}

/// A refusal from a replica that knows of none serving, and will say when that changes.
pub(super) struct Wait {
    pub(super) wire: Wire,
    pub(super) why: Problem,
    /// Its own address, and those of the others that cannot serve.
    pub(super) stalled: Vec<String>,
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

fn broken(endpoint: &Endpoint, error: &dyn Error) -> Problem {
    let root_cause = std::iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error);
    unreachable(endpoint, &root_cause.to_string())
}

pub(super) async fn dial(endpoint: &Endpoint, hello: Hello) -> Result<Answer, Problem> {
    let refused = |status: Status| match status.code() {
        tonic::Code::Unauthenticated => Problem::new(Code::Unauthenticated, status.message()),
        _ => broken(endpoint, &status),
    };
    let client = endpoint.connect().await.map_err(|error| broken(endpoint, &error))?;
    let (requests, queued) = mpsc::channel(2 * MAX_CALLS);
    requests.try_send(Request { id: 0, body: Some(request::Body::Hello(hello)) }).expect("the channel is new");
    let mut client = client.max_decoding_message_size(2 * limits::FRAME_BYTES);
    let turns = Arc::new(Turns::default());
    let frames = Frames { queued, first: None, turns: turns.clone() };
    let replies = client.exchange(frames).await.map_err(refused)?.into_inner();
    next_answer(endpoint, Wire { requests, replies, turns }).await
}

pub(super) async fn next_answer(endpoint: &Endpoint, mut wire: Wire) -> Result<Answer, Problem> {
    loop {
        let frame = wire.replies.message().await.map_err(|error| broken(endpoint, &error))?;
        let frame = frame.ok_or_else(|| unreachable(endpoint, "it closed the stream"))?;
        let mut welcomed = None;
        for Reply { id, body } in &frame.items {
            match body {
                Some(reply::Body::Welcome(welcome)) => welcomed = Some(welcome.clone()),
                Some(reply::Body::Leave(Leave { problem: Some(why), stalled, .. })) if !stalled.is_empty() => {
                    return Ok(Answer::Wait(Wait { wire, why: why.clone(), stalled: stalled.clone() }));
                }
                Some(reply::Body::Leave(Leave { problem: Some(why), .. })) => return Err(why.clone()),
                // Any other answers a call from before the stream began to wait.
                Some(reply::Body::Problem(why)) if *id == 0 => return Err(why.clone()),
                _ => {}
            }
        }
        if let Some(welcome) = welcomed {
            return Ok(Answer::Welcome(Stream { wire, welcome, greeting: Some(frame) }));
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

//! Opens one stream to one replica.

use std::{
    error::Error,
    pin::Pin,
    task::{Context, Poll, ready},
};

use gavel_proto::{Code, Hello, Leave, Problem, Replies, Request, Requests, Welcome, limits, reply, request};
use prost::Message;
use tokio::sync::mpsc;
use tonic::{Status, Streaming};

use super::{Endpoint, switchboard::MAX_CALLS};

const UNREACHABLE: &str = "cannot reach";

pub(super) struct Stream {
    pub(super) requests: mpsc::Sender<Request>,
    pub(super) replies: Streaming<Replies>,
    pub(super) welcome: Welcome,
    /// The frame that the welcome came in, until it has been acted on like any other.
    pub(super) greeting: Option<Replies>,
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

pub(super) async fn dial(endpoint: &Endpoint, hello: Hello) -> Result<Stream, Problem> {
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
    let mut replies = client.exchange(Frames(queued)).await.map_err(refused)?.into_inner();
    loop {
        let frame = replies.message().await.map_err(|error| broken(&error))?;
        let frame = frame.ok_or_else(|| unreachable(endpoint, "it closed the stream"))?;
        let mut welcomed = None;
        for body in frame.items.iter().flat_map(|reply| &reply.body) {
            match body {
                reply::Body::Welcome(welcome) => welcomed = Some(welcome.clone()),
                reply::Body::Problem(problem) | reply::Body::Leave(Leave { problem: Some(problem), .. }) => {
                    return Err(problem.clone());
                }
                _ => {}
            }
        }
        if let Some(welcome) = welcomed {
            return Ok(Stream { requests, replies, welcome, greeting: Some(frame) });
        }
    }
}

/// Sends whatever has queued up as one frame, so batches grow with the load and cost nothing without it.
struct Frames(mpsc::Receiver<Request>);

impl tokio_stream::Stream for Frames {
    type Item = Requests;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Requests>> {
        let Some(first) = ready!(self.0.poll_recv(cx)) else { return Poll::Ready(None) };
        let mut bytes = first.encoded_len();
        let mut items = vec![first];
        while bytes < limits::FRAME_TARGET_BYTES
            && items.len() < limits::FRAME_ITEMS
            && let Ok(next) = self.0.try_recv()
        {
            bytes += next.encoded_len();
            items.push(next);
        }
        Poll::Ready(Some(Requests { items }))
    }
}

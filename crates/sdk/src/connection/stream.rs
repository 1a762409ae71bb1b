//! One `Exchange` call, on a connection of its own to one gateway.

use std::{
    error::Error,
    pin::Pin,
    task::{Context, Poll, ready},
};

use gavel_proto::{Code, Hello, Problem, Replies, Request, Requests, limits, request};
use prost::Message;
use tokio::sync::mpsc;
use tonic::{Status, Streaming};

use super::{Endpoint, multiplexer::MAX_CALLS};

/// A stream, with its first frame.
pub(super) type Greeted = (mpsc::Sender<Request>, Streaming<Replies>, Replies);

pub(super) async fn connect(endpoint: Result<Endpoint, Problem>, hello: Hello) -> Result<Greeted, Problem> {
    let endpoint = endpoint?;
    let unreachable = |error: &dyn Error| {
        let root_cause = std::iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error);
        let detail = format!("cannot reach {}: {root_cause}; check that it is running", endpoint.address());
        Problem::new(Code::NoQuorum, detail)
    };
    let refused = |status: Status| match status.code() {
        tonic::Code::Unauthenticated => Problem::new(Code::Unauthenticated, status.message()),
        _ => unreachable(&status),
    };

    let client = endpoint.connect().await.map_err(|error| unreachable(&error))?;
    let (requests, queued) = mpsc::channel(2 * MAX_CALLS);
    requests.try_send(Request { id: 0, body: Some(request::Body::Hello(hello)) }).expect("the channel is new");
    let mut client = client.max_decoding_message_size(2 * limits::FRAME_BYTES);
    let mut replies = client.exchange(Frames { queued, owes_ping: false }).await.map_err(refused)?.into_inner();
    let first = replies.message().await.map_err(refused)?;
    Ok((requests, replies, first.ok_or_else(|| refused(Status::unavailable("it closed the stream")))?))
}

/// Sends whatever has queued up as one frame, so batches grow with the load and cost nothing without it.
/// A request with no body stands for a ping, which is a frame of its own.
struct Frames {
    queued: mpsc::Receiver<Request>,
    owes_ping: bool,
}

impl tokio_stream::Stream for Frames {
    type Item = Requests;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Requests>> {
        if std::mem::take(&mut self.owes_ping) {
            return Poll::Ready(Some(Requests::default()));
        }
        let Some(first) = ready!(self.queued.poll_recv(cx)) else { return Poll::Ready(None) };
        let mut next = Some(first);
        let mut items = Vec::new();
        let mut bytes = 0;
        while let Some(request) = next.take() {
            if request.body.is_none() {
                self.owes_ping = !items.is_empty();
                break;
            }
            bytes += request.encoded_len();
            items.push(request);
            if bytes < limits::FRAME_TARGET_BYTES && items.len() < limits::FRAME_ITEMS {
                next = self.queued.try_recv().ok();
            }
        }
        Poll::Ready(Some(Requests { items }))
    }
}

//! A stream from an SDK to this process's gateway: frames of requests in, frames of replies out.

use std::{
    pin::Pin,
    task::{Context, Poll},
};

use gavel_gateway::{StreamId, TICK};
use gavel_proto::{Code, Problem, Replies, Request};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, Streaming};

use super::{access::Caller, decode::Frame};
use crate::gateway::{GatewayHandle, Stream};

pub(super) fn open(gateway: GatewayHandle, caller: Caller, requests: Streaming<Frame>) -> Frames {
    let stream = gateway.open_stream(caller.token());
    let id = stream.id;
    let reader = tokio::spawn(async move {
        let why = tokio::select! {
            biased;
            why = caller.lapse() => why,
            // Without an error, the sender has no more to say, but may be waiting for answers.
            Err(status) = read(&gateway, id, requests) => garbled(status),
        };
        gateway.with(|gateway| gateway.end_stream(id, why));
    });
    Frames { stream, _reader: AbortOnDropHandle::new(reader) }
}

/// Why a stream could not be read, as a problem for its sender.
fn garbled(status: Status) -> Problem {
    match status.code() {
        tonic::Code::Internal => Problem::new(Code::Invalid, format!("a frame does not parse: {}", status.message())),
        tonic::Code::OutOfRange => Problem::new(Code::TooLarge, status.message()),
        _ => status.into(),
    }
}

async fn read(gateway: &GatewayHandle, stream: StreamId, mut requests: Streaming<Frame>) -> Result<(), Status> {
    while let Some(mut frame) = requests.message().await? {
        if frame.items() == 0 {
            gateway.with(|gateway| gateway.take_ping(stream));
        }
        while frame.items() > 0 {
            let items = frame.take_batch()?.decode::<Request>()?;
            let mut is_backlogged = gateway.with(|gateway| {
                for item in items {
                    match item {
                        Ok(request) => gateway.take_request(stream, request),
                        Err((id, problem)) => gateway.reject(stream, id, problem),
                    }
                }
                gateway.is_backlogged(stream)
            });
            // Backpressure: a sender that does not read its replies is not read either.
            while is_backlogged {
                sleep(TICK).await;
                is_backlogged = gateway.with(|gateway| gateway.is_backlogged(stream));
            }
            tokio::task::consume_budget().await;
        }
    }
    Ok(())
}

pub(super) struct Frames {
    stream: Stream,
    _reader: AbortOnDropHandle<()>,
}

impl tokio_stream::Stream for Frames {
    type Item = Result<Replies, Status>;

    fn poll_next(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.stream.poll_frame(cx).map(|frame| Some(frame.map_err(Status::from)))
    }
}

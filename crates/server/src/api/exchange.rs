//! A stream from an SDK to this process's gateway: frames of requests in, frames of replies out.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use gavel_gateway::{StreamId, TICK};
use gavel_proto::{Code, EncodedReplies, EncodedRequest, Problem, RequestKind};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, Streaming};

use super::{
    access::{Caller, Charge},
    decode::Frame,
    progress::{Cutter, Progress},
    unary::UnaryCalls,
};
use crate::{
    gateway::{GatewayHandle, Stream},
    loops,
};

/// How long a stream may go on sending requests while it leaves its replies unread.
const READ_WITHIN: Duration = Duration::from_secs(5);

pub(super) fn open(
    gateway: GatewayHandle,
    caller: Caller,
    buffer: Charge,
    mut unary: UnaryCalls,
    requests: Streaming<Frame>,
) -> Frames {
    let stream = gateway.open_stream(caller.token());
    let (id, progress) = (stream.id, Arc::new(Progress::default()));
    let cutter = Cutter::new(progress.clone(), buffer);
    let reader = loops::spawn(async move {
        let why = tokio::select! {
            biased;
            why = caller.lapse() => why,
            // Without an error, the sender has no more to say, but may be waiting for answers.
            Err(status) = read(&gateway, id, &caller, &progress, &mut unary, requests) => garbled(status),
        };
        gateway.with(|gateway| gateway.end_stream(id, why));
    });
    Frames { stream, cutter, _reader: AbortOnDropHandle::new(reader) }
}

/// Why a stream could not be read, as a problem for its sender.
pub(super) fn garbled(status: Status) -> Problem {
    match status.code() {
        tonic::Code::Internal => Problem::new(Code::Invalid, format!("a frame does not parse: {}", status.message())),
        tonic::Code::OutOfRange => Problem::new(Code::TooLarge, status.message()),
        _ => status.into(),
    }
}

async fn read(
    gateway: &GatewayHandle,
    stream: StreamId,
    caller: &Caller,
    progress: &Progress,
    unary: &mut UnaryCalls,
    mut requests: Streaming<Frame>,
) -> Result<(), Status> {
    let answer = || gateway.with(|gateway| gateway.take_ping(stream));
    while let Some(mut frame) = progress.read(requests.message(), answer).await? {
        if frame.items() == 0 {
            answer();
        }
        while frame.items() > 0 {
            let mut requests = frame.take_batch()?.read_items(EncodedRequest::read)?;
            for call in requests.extract_if(.., |request| matches!(request.kind, RequestKind::Unary)) {
                unary.start(gateway, stream, caller, call);
            }
            let is_backlogged = gateway.with(|gateway| {
                for request in requests {
                    if let RequestKind::Hello(hello) = &request.kind {
                        progress.want_pieces(hello.wants_pieces);
                    }
                    // The replica checks this too, but by then the gateway has given the participant a place.
                    if request.kind == RequestKind::ParticipantMessage
                        && let Err(why) = caller.check_participant()
                    {
                        gateway.reject(stream, request.id, why);
                    } else {
                        gateway.take_request(stream, request);
                    }
                }
                gateway.is_backlogged(stream)
            });
            if is_backlogged {
                wait_until_read(gateway, stream).await?;
            }
            tokio::task::consume_budget().await;
        }
    }
    Ok(())
}

/// Backpressure: a client that does not read its replies is not read either.
async fn wait_until_read(gateway: &GatewayHandle, stream: StreamId) -> Result<(), Problem> {
    let wait = async {
        while gateway.with(|gateway| gateway.is_backlogged(stream)) {
            sleep(TICK).await;
        }
    };
    let detail = "this stream does not read its replies; try again with the same keys";
    timeout(READ_WITHIN, wait).await.map_err(|_| Problem::new(Code::OutcomeUnknown, detail))
}

pub(super) struct Frames {
    stream: Stream,
    cutter: Cutter,
    _reader: AbortOnDropHandle<()>,
}

impl tokio_stream::Stream for Frames {
    type Item = Result<EncodedReplies, Status>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if let Some(piece) = self.cutter.next_piece() {
            return Poll::Ready(Some(Ok(piece)));
        }
        self.stream.poll_frame(cx).map(|frame| Some(frame.map(|frame| self.cutter.begin(frame)).map_err(Status::from)))
    }
}

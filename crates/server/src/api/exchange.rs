//! A stream from an SDK to this process's gateway: frames of requests in, frames of replies out.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use gavel_bypass::{Entrance, Outgoing, Party, Remainder};
use gavel_gateway::{Gateway, StreamId, TICK};
use gavel_proto::{Code, EncodedReplies, EncodedRequest, Problem, RequestKind};
use prost::Message;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, Streaming};

use super::{
    access::{Caller, Charge},
    decode::{Frame, Incoming},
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
    entrance: Option<Entrance<Exchange>>,
    requests: Streaming<Frame>,
) -> Frames {
    let stream = gateway.open_stream(caller.token());
    let (id, progress) = (stream.id, Arc::new(Progress::default()));
    let cutter = Cutter::new(progress.clone(), buffer);
    let party = Exchange { stream, caller: caller.clone(), progress: progress.clone(), cutter };
    let opened = match &entrance {
        Some(entrance) => entrance.open(party),
        None => Err(party),
    };
    let source = opened.map_or_else(|party| Source::All(Box::new(party)), Source::Remainder);
    let reader = loops::spawn(async move {
        let why = tokio::select! {
            biased;
            why = caller.lapse() => why,
            // Without an error, the sender has no more to say, but may be waiting for answers.
            Err(status) = read(&gateway, id, &caller, &progress, &mut unary, entrance, requests) => garbled(status),
        };
        gateway.with(|gateway| gateway.end_stream(id, why));
    });
    Frames { source, _reader: AbortOnDropHandle::new(reader) }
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
    entrance: Option<Entrance<Exchange>>,
    mut requests: Streaming<Frame>,
) -> Result<(), Status> {
    let answer = || gateway.with(|gateway| gateway.take_ping(stream));
    while let Some(mut frame) = progress.read(requests.message(), answer).await? {
        let length = frame.bytes();
        if frame.items() == 0 {
            answer();
        }
        while frame.items() > 0 {
            let mut requests = frame.take_batch()?.read_items(EncodedRequest::read)?;
            for call in requests.extract_if(.., |request| matches!(request.kind, RequestKind::Unary)) {
                unary.start(gateway, stream, caller, call);
            }
            let is_backlogged = gateway.with(|gateway| {
                relay(gateway, stream, caller, progress, requests);
                gateway.is_backlogged(stream)
            });
            if is_backlogged {
                wait_until_read(gateway, stream).await?;
            }
            tokio::task::consume_budget().await;
        }
        entrance.iter().for_each(|entrance| entrance.note_acted_on(length));
    }
    Ok(())
}

fn relay(gateway: &mut Gateway, stream: StreamId, caller: &Caller, progress: &Progress, requests: Vec<EncodedRequest>) {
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

pub(super) struct Exchange {
    stream: Stream,
    caller: Caller,
    progress: Arc<Progress>,
    cutter: Cutter,
}

/// The frame's requests, if relaying them is all that there is to do.
fn plain_requests(frame: &[u8]) -> Option<Vec<EncodedRequest>> {
    let frame = Frame::read(Bytes::copy_from_slice(frame)).ok().filter(Frame::is_one_batch)?;
    let requests = frame.read_items(EncodedRequest::read).ok()?;
    requests.iter().all(|request| !matches!(request.kind, RequestKind::Unary)).then_some(requests)
}

impl Party for Exchange {
    type Message = EncodedReplies;
    type End = Status;

    /// Whatever must be refused or must wait is left to [`read`].
    fn take(&mut self, frame: &[u8]) -> bool {
        let Self { stream, caller, progress, .. } = self;
        let Some(requests) = plain_requests(frame).filter(|_| caller.why_lapsed().is_none()) else { return false };
        stream.gateway.with(|gateway| {
            let must_wait = gateway.is_backlogged(stream.id);
            match requests.len() {
                _ if must_wait => {}
                0 => gateway.take_ping(stream.id),
                _ => relay(gateway, stream.id, caller, progress, requests),
            }
            !must_wait
        })
    }

    fn poll_next(&mut self, cx: &mut Context<'_>) -> Poll<Outgoing<Self>> {
        if let Some(piece) = self.cutter.next_piece() {
            return Poll::Ready(Ok(piece));
        }
        self.stream.poll_frame(cx).map(|frame| frame.map(|frame| self.cutter.begin(frame)).map_err(Status::from))
    }

    fn length(frame: &EncodedReplies) -> usize {
        frame.encoded_len()
    }

    fn write(frame: &EncodedReplies, out: &mut Vec<u8>) {
        frame.encode_raw(out);
    }
}

/// The frames that gRPC sends.
pub(super) struct Frames {
    source: Source,
    _reader: AbortOnDropHandle<()>,
}

enum Source {
    All(Box<Exchange>),
    Remainder(Remainder<Exchange>),
}

impl tokio_stream::Stream for Frames {
    type Item = Outgoing<Exchange>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        match &mut self.source {
            Source::All(party) => party.poll_next(cx).map(Some),
            Source::Remainder(remainder) => remainder.poll_next(cx),
        }
    }
}

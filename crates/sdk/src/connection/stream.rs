//! One `Exchange` call, on a connection of its own to one gateway.

use std::{error::Error, time::Duration};

use bytes::{Buf, BufMut, Bytes};
use gavel_proto::{Code, Hello, Problem, Replies, Request, limits, request};
use prost::Message;
use tokio_util::sync::CancellationToken;
use tonic::{
    Status,
    client::Grpc,
    codec::{BufferSettings, Codec, DecodeBuf, Decoder, EncodeBuf, Encoder},
    codegen::http::uri::PathAndQuery,
    service::interceptor::InterceptedService,
};
use tower::service_fn;

use super::{
    Endpoint,
    outbox::{Control, Outbox},
    transport::{self, Transport},
};

const EXCHANGE_PATH: &str = "/gavel.v1.Gavel/Exchange";
const LONGEST_FRAME_SPACING_MS: u32 = 1000;
const LARGEST_FRAME_BYTES: usize = 2 * limits::FRAME_BYTES;

/// A stream, with its first frame.
pub(super) type Greeted = (Outbox, Incoming, Replies);

/// The frames that a gateway sends on a stream.
pub(super) struct Incoming {
    replies: transport::Replies,
    /// Those of a large frame that have come so far.
    pieces: Vec<u8>,
    sending: Control,
    /// Its connection is about to end, because a CA has been retired.
    pub(super) retired: CancellationToken,
}

impl Incoming {
    pub(super) async fn next(&mut self) -> Result<Replies, Status> {
        let frame = self.replies.next().await?;
        let frame = frame.ok_or_else(|| Problem::new(Code::NoQuorum, "the gateway closed the stream"))?;
        let frame = Replies::decode(frame).map_err(|why| Status::internal(why.to_string()))?;
        self.sending.set_spacing(Duration::from_millis(frame.frame_spacing_ms.min(LONGEST_FRAME_SPACING_MS).into()));
        if frame.piece.is_empty() {
            return Ok(frame);
        }
        self.pieces.extend_from_slice(&frame.piece);
        if self.pieces.len() > LARGEST_FRAME_BYTES {
            Err(Status::unavailable("the gateway's frame is too large"))
        } else if frame.is_mid_frame {
            Ok(frame)
        } else {
            Replies::decode(&*std::mem::take(&mut self.pieces)).map_err(|why| Status::unavailable(why.to_string()))
        }
    }

    /// Discards what is still queued. Its callers are about to send it elsewhere, or to report a failure.
    pub(super) fn stop_sending(&self) {
        self.sending.stop();
    }
}

impl Drop for Incoming {
    fn drop(&mut self) {
        self.stop_sending();
    }
}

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

    let retired = CancellationToken::new();
    let socket = endpoint.connect(retired.clone()).await.map_err(|error| unreachable(&error))?;
    let (outbox, frames) = Outbox::new();
    outbox.send(&Request { body: Some(request::Body::Hello(hello)), ..Request::default() }).expect("the outbox is new");
    let (transport, frames) = Transport::start(socket, frames).await.map_err(|error| unreachable(&error))?;

    let service = InterceptedService::new(service_fn(|request| transport.call(request)), endpoint.credentials.clone());
    let mut grpc = Grpc::with_origin(service, endpoint.origin()).max_decoding_message_size(LARGEST_FRAME_BYTES);
    let exchange = grpc.streaming(tonic::Request::new(frames), PathAndQuery::from_static(EXCHANGE_PATH), FrameCodec);
    let remainder = exchange.await.map_err(refused)?.into_inner();
    let replies = transport.into_replies(remainder);
    let mut incoming = Incoming { replies, pieces: Vec::new(), sending: outbox.control(), retired };
    let first = incoming.next().await.map_err(refused)?;
    Ok((outbox, incoming, first))
}

/// They grow as needed. Tonic would give each of thousands of quiet streams 8 KiB each way, and go through all of it.
#[doc(hidden)]
pub fn small_buffers() -> BufferSettings {
    const FIRST_BYTES: usize = 512;
    const YIELD_AFTER_BYTES: usize = 32 << 10;
    BufferSettings::new(FIRST_BYTES, YIELD_AFTER_BYTES)
}

/// Leaves frames encoded, both ways.
struct FrameCodec;

impl Codec for FrameCodec {
    type Encode = Vec<u8>;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for FrameCodec {
    type Item = Vec<u8>;
    type Error = Status;

    fn encode(&mut self, frame: Vec<u8>, message: &mut EncodeBuf<'_>) -> Result<(), Status> {
        message.put_slice(&frame);
        Ok(())
    }

    fn buffer_settings(&self) -> BufferSettings {
        small_buffers()
    }
}

impl Decoder for FrameCodec {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, message: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(message.copy_to_bytes(message.remaining())))
    }

    fn buffer_settings(&self) -> BufferSettings {
        small_buffers()
    }
}

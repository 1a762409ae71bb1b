//! Decodes gRPC requests without letting a small one take much memory, and without dropping any part of one.
//!
//! An empty entry in a list is two bytes on the wire, and up to 200 once decoded. So `scan` counts a request's entries
//! first, and a stream's `frame` stays as bytes until there is room for what it holds.

mod frame;
mod scan;

use std::{marker::PhantomData, sync::LazyLock};

use bytes::{Buf, Bytes};
use gavel_proto::{Code, Problem, Request, limits};
use prost::{DecodeError, Message, Name};
use tonic::{
    Status,
    codec::{BufferSettings, DecodeBuf, Decoder},
};
use tonic_prost::ProstEncoder;

pub(super) use frame::Frame;
use scan::Shape;

use crate::meters::METERS;

/// What a call begins with, or a stream carries.
pub(super) trait Incoming: Sized + Send + 'static {
    fn read(bytes: Bytes) -> Result<Self, Status>;
}

impl<T: Message + Name + Default + 'static> Incoming for T {
    fn read(bytes: Bytes) -> Result<Self, Status> {
        if let Some(problem) = scan::check(Shape::of::<T>(), &bytes, limits::CALL_ENTRIES).map_err(garbled)? {
            METERS.note_refusal(&problem);
            return Err(problem.into());
        }
        T::decode(bytes).map_err(garbled)
    }
}

/// Decodes a request that a gateway has relayed. A bad one is refused alone, because a link has many users.
pub fn relayed(bytes: Bytes) -> Result<Request, Problem> {
    let unparsable = |why| Problem::new(Code::Invalid, format!("this request does not parse: {why}"));
    static SHAPE: LazyLock<Shape> = LazyLock::new(Shape::of::<Request>);
    match scan::check(*SHAPE, &bytes, limits::ITEM_ENTRIES).map_err(unparsable)? {
        Some(refusal) => Err(refusal),
        None => Request::decode(bytes).map_err(unparsable),
    }
}

/// As gRPC prescribes for a message that does not parse.
fn garbled(why: DecodeError) -> Status {
    Status::internal(why.to_string())
}

/// `build.rs` has every call use it.
pub(super) struct Codec<Out, In>(PhantomData<(Out, In)>);

impl<Out, In> Default for Codec<Out, In> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<Out: Message + 'static, In: Incoming> tonic::codec::Codec for Codec<Out, In> {
    type Encode = Out;
    type Decode = In;
    type Encoder = ProstEncoder<Out>;
    type Decoder = Self;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::new(gavel_sdk::small_buffers())
    }

    fn decoder(&mut self) -> Self {
        Self::default()
    }
}

impl<Out, In: Incoming> Decoder for Codec<Out, In> {
    type Item = In;
    type Error = Status;

    fn decode(&mut self, message: &mut DecodeBuf<'_>) -> Result<Option<In>, Status> {
        In::read(message.copy_to_bytes(message.remaining())).map(Some)
    }

    fn buffer_settings(&self) -> BufferSettings {
        gavel_sdk::small_buffers()
    }
}

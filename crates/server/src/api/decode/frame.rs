//! A stream's `Requests`, whose items are decoded one at a time.

use bytes::{Buf, Bytes};
use gavel_proto::{Code, Problem, Request, limits, request::Body};
use prost::Message;
use tonic::Status;

use super::{Incoming, garbled, lists};

/// The number of `Requests.items`.
const ITEMS_FIELD: u32 = 1;
/// A stream that does not read its refusals holds no more than this many.
const BATCH_ITEMS: usize = 256;

/// What is left of a frame, or a batch from one.
#[derive(Default)]
pub(crate) struct Frame {
    rest: Bytes,
    items: usize,
}

/// A request's id, and its body or why that was not decoded.
type Item = (u64, Result<Option<Body>, Problem>);

/// A `Request`, less its body.
#[derive(Message)]
struct Envelope {
    #[prost(uint64, tag = 1)]
    id: u64,
}

impl Incoming for Frame {
    fn read(bytes: Bytes) -> Result<Self, Status> {
        let (mut rest, mut items) = (&bytes[..], 0);
        while take_item(&mut rest)?.is_some() {
            items += 1;
            if items > limits::FRAME_ITEMS {
                let detail = format!("a frame may hold {} requests; send fewer at once", limits::FRAME_ITEMS);
                return Err(Problem::new(Code::TooLarge, detail).into());
            }
        }
        Ok(Self { rest: bytes, items })
    }
}

fn take_item<'a>(bytes: &mut &'a [u8]) -> Result<Option<&'a [u8]>, Status> {
    while !bytes.is_empty() {
        if let (ITEMS_FIELD, contents) = lists::take_field(bytes).map_err(garbled)? {
            return contents.map(Some).ok_or_else(|| Status::internal("a frame's items must be messages"));
        }
    }
    Ok(None)
}

impl Frame {
    pub(crate) fn items(&self) -> usize {
        self.items
    }

    pub(crate) fn bytes(&self) -> usize {
        self.rest.len()
    }

    pub(crate) fn take_batch(&mut self) -> Result<Self, Status> {
        if self.items <= BATCH_ITEMS {
            return Ok(std::mem::take(self));
        }
        let mut after = &self.rest[..];
        (0..BATCH_ITEMS).try_for_each(|_| take_item(&mut after).map(drop))?;
        self.items -= BATCH_ITEMS;
        Ok(Self { rest: self.rest.split_to(self.rest.len() - after.len()), items: BATCH_ITEMS })
    }

    /// An item that lists too much is refused alone, because a stream may have many users.
    pub(crate) fn decode_next(&mut self) -> Result<Option<Item>, Status> {
        let mut after = &self.rest[..];
        let Some(item) = take_item(&mut after)? else { return Ok(None) };
        let decoded = match lists::check::<Request>(item, limits::ITEM_ENTRIES).map_err(garbled)? {
            None => Request::decode(self.rest.slice_ref(item)).map(|Request { id, body }| (id, Ok(body))),
            Some(problem) => Envelope::decode(item).map(|Envelope { id }| (id, Err(problem))),
        };
        self.rest.advance(self.rest.len() - after.len());
        self.items -= 1;
        decoded.map(Some).map_err(garbled)
    }
}

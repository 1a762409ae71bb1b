//! A stream's `Requests` or a link's `LinkRequests`, whose items are decoded a batch at a time.

use bytes::Bytes;
use gavel_proto::{Code, Problem, limits};
use prost::DecodeError;
use tonic::Status;

use super::{
    Incoming, garbled,
    scan::{Value, take_field},
};

/// The number of the field `items`.
const ITEMS_FIELD: u32 = 1;
/// A stream that does not read its refusals holds no more than this many.
const BATCH_ITEMS: usize = 256;

/// What is left of a frame, or a batch from one.
#[derive(Default)]
pub(crate) struct Frame {
    rest: Bytes,
    items: usize,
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
        match take_field(bytes).map_err(garbled)? {
            (ITEMS_FIELD, Value::Delimited(item)) => return Ok(Some(item)),
            (ITEMS_FIELD, _) => return Err(Status::internal("a frame's items must be messages")),
            _ => {}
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

    pub(crate) fn is_one_batch(&self) -> bool {
        self.items <= BATCH_ITEMS
    }

    pub(crate) fn take_batch(&mut self) -> Result<Self, Status> {
        if self.is_one_batch() {
            return Ok(std::mem::take(self));
        }
        let mut after = &self.rest[..];
        (0..BATCH_ITEMS).try_for_each(|_| take_item(&mut after).map(drop))?;
        self.items -= BATCH_ITEMS;
        Ok(Self { rest: self.rest.split_to(self.rest.len() - after.len()), items: BATCH_ITEMS })
    }

    /// Reads each item with `read`, which must not build more than the item's own size warrants.
    pub(crate) fn read_items<T>(self, read: impl Fn(Bytes) -> Result<T, DecodeError>) -> Result<Vec<T>, Status> {
        let mut items = Vec::with_capacity(self.items);
        let mut rest = &self.rest[..];
        while let Some(item) = take_item(&mut rest)? {
            items.push(read(self.rest.slice_ref(item)).map_err(garbled)?);
        }
        Ok(items)
    }
}

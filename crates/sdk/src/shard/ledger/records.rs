//! The ledger's own records, as they are stored: a byte for the format, and then postcard.

use std::io;

use bytes::Bytes;
use gavel_proto::{Vote, limits};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{participant::Fence, shard::Receipts};

const FORMAT: u8 = 2;
pub(super) const HEAD_KEY: &[u8] = b"h";
pub(super) const VOTED_PREFIX: &[u8] = b"v";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Head {
    pub(super) name: String,
    pub(super) fence: Fence,
    pub(super) position: u64,
    pub(super) receipts: Receipts,
}

/// A part that has been voted on and awaits its decision.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Voted {
    pub(super) number: u64,
    pub(super) transaction_key: String,
    pub(super) yes: bool,
    pub(super) detail: Bytes,
    pub(super) payload: Bytes,
    pub(super) retryable: bool,
    pub(super) truncated: bool,
}

impl Voted {
    pub(super) fn vote(&self) -> Vote {
        Vote { yes: self.yes, detail: self.detail.clone(), retryable: self.retryable, truncated: self.truncated }
    }
}

/// A record in format 1 is read as it is, and takes the current format when it is next written.
pub(super) trait Record: Serialize + DeserializeOwned {
    type Format1: DeserializeOwned;

    fn from_format_1(old: Self::Format1) -> Self;

    fn encode(&self) -> Bytes {
        let size = postcard::experimental::serialized_size(self).expect("records always encode");
        let mut bytes = vec![FORMAT; 1 + size];
        postcard::to_slice(self, &mut bytes[1..]).expect("it was measured");
        bytes.into()
    }

    fn decode(bytes: &[u8]) -> io::Result<Self> {
        match bytes {
            [FORMAT, record @ ..] => postcard::from_bytes(record).map_err(io::Error::other),
            [1, record @ ..] => postcard::from_bytes(record).map(Self::from_format_1).map_err(io::Error::other),
            _ => Err(io::Error::other("this shard's data is in a newer format; upgrade the shard")),
        }
    }
}

impl Record for Head {
    type Format1 = (String, Fence, u64);

    fn from_format_1((name, fence, position): Self::Format1) -> Self {
        Self { name, fence, position, receipts: Receipts::default() }
    }
}

impl Record for Voted {
    type Format1 = (u64, String, bool, Bytes, Bytes);

    fn from_format_1((number, transaction_key, yes, detail, payload): Self::Format1) -> Self {
        // That format did not say, and a detail that fills the limit was almost certainly longer.
        let truncated = detail.len() == limits::DETAIL_BYTES;
        Self { number, transaction_key, yes, detail, payload, retryable: false, truncated }
    }
}

pub(super) fn voted_key(number: u64) -> Vec<u8> {
    [VOTED_PREFIX, &number.to_be_bytes()].concat()
}

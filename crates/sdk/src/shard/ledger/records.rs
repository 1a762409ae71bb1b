//! The ledger's own records, as they are stored: a byte for the format, and then postcard. A vote's context follows
//! that, where the SDKs up to 0.3.0 do not look.

use std::io;

use bytes::Bytes;
use gavel_proto::{Vote, limits};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use smallvec::SmallVec;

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
    /// That of its prepare. It is usually short enough to need no allocation.
    #[serde(skip)]
    pub(super) context: SmallVec<[u8; 32]>,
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

    /// What follows the postcard, to the end of the record.
    fn trailer(&self) -> &[u8] {
        &[]
    }

    fn with_trailer(self, _trailer: &[u8]) -> Self {
        self
    }

    fn encode(&self) -> Bytes {
        let end = 1 + postcard::experimental::serialized_size(self).expect("records always encode");
        let mut bytes = vec![FORMAT; end + self.trailer().len()];
        postcard::to_slice(self, &mut bytes[1..end]).expect("it was measured");
        bytes[end..].copy_from_slice(self.trailer());
        bytes.into()
    }

    fn decode(bytes: &[u8]) -> io::Result<Self> {
        match bytes {
            [FORMAT, record @ ..] => {
                let (record, trailer): (Self, _) = postcard::take_from_bytes(record).map_err(io::Error::other)?;
                Ok(record.with_trailer(trailer))
            }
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
        Self { number, transaction_key, yes, detail, payload, retryable: false, truncated, context: SmallVec::new() }
    }

    fn trailer(&self) -> &[u8] {
        &self.context
    }

    fn with_trailer(self, trailer: &[u8]) -> Self {
        Self { context: SmallVec::from_slice(trailer), ..self }
    }
}

pub(super) fn voted_key(number: u64) -> Vec<u8> {
    [VOTED_PREFIX, &number.to_be_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vote_keeps_its_context_where_an_older_library_does_not_look() {
        let plain = Voted { number: 7, payload: "work".into(), ..Voted::default() }.encode();
        let voted = Voted { context: SmallVec::from_slice(b"context"), ..Voted::decode(&plain).unwrap() };
        assert_eq!(voted.encode(), [&plain[..], b"context"].concat());
        assert_eq!(Voted::decode(&voted.encode()).unwrap().context[..], *b"context");
        assert_eq!(postcard::from_bytes::<Voted>(&voted.encode()[1..]).unwrap().payload, "work");
    }
}

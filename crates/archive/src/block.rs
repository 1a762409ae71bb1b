//! A block: some records, and their keys' digests.
//!
//! Its bytes are the length of the rest (4), the codec's version (1), the number of records (2), the earliest and
//! latest times in its keys (8 each), the digests, and the records. Numbers are little-endian.

use serde::{Deserialize, Serialize};

use crate::{Codec, Digest, Error, Key, Result};

const HEADER_BYTES: usize = 4 + 1 + 2 + 8 + 8;
const UNREADABLE: Error = Error::Invalid("the codec cannot read a stored record");
/// The most that one record may take, encoded. A block of the smallest pages must fit in the span of an index file.
pub const MAX_RECORD_BYTES: usize = 256 << 20;

/// The range of the times in some keys. A key without one counts as 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Times {
    pub earliest: u64,
    pub latest: u64,
}

impl Times {
    pub const NONE: Self = Self { earliest: u64::MAX, latest: 0 };

    #[inline]
    pub fn of(key: &Key) -> Self {
        let time = key.time.unwrap_or(0);
        Self { earliest: time, latest: time }
    }

    #[inline]
    pub fn union(self, other: Self) -> Self {
        Self { earliest: self.earliest.min(other.earliest), latest: self.latest.max(other.latest) }
    }

    #[inline]
    pub fn overlaps(self, other: Self) -> bool {
        self.earliest <= other.latest && other.earliest <= self.latest
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub version: u8,
    pub times: Times,
    pub digests: Vec<Digest>,
    pub records: Vec<u8>,
}

impl Block {
    pub fn new(version: u8) -> Self {
        Self { version, times: Times::NONE, digests: Vec::new(), records: Vec::new() }
    }

    pub fn clear(&mut self) {
        self.times = Times::NONE;
        self.digests.clear();
        self.records.clear();
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        HEADER_BYTES + size_of_val(&self.digests[..]) + self.records.len()
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let length = u32::try_from(self.bytes() - 4).expect("records are limited");
        let count = u16::try_from(self.digests.len()).expect("a page holds few digests");
        let (earliest, latest) = (self.times.earliest.to_le_bytes(), self.times.latest.to_le_bytes());
        let digests = self.digests.as_flattened();
        [&length.to_le_bytes()[..], &[self.version], &count.to_le_bytes(), &earliest, &latest, digests, &self.records]
            .concat()
    }

    /// The length of the block that starts with these bytes.
    pub fn length(start: &[u8]) -> usize {
        4 + u32::from_le_bytes(*start.first_chunk().expect("a page is longer")) as usize
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (&version, rest) = bytes.get(4..Self::length(bytes))?.split_first()?;
        let (count, rest) = rest.split_first_chunk()?;
        let (earliest, rest) = rest.split_first_chunk()?;
        let (latest, rest) = rest.split_first_chunk()?;
        let (digests, records) =
            rest.split_at_checked(usize::from(u16::from_le_bytes(*count)) * size_of::<Digest>())?;
        let times = Times { earliest: u64::from_le_bytes(*earliest), latest: u64::from_le_bytes(*latest) };
        Some(Self { version, times, digests: digests.as_chunks().0.to_vec(), records: records.to_vec() })
    }

    /// The last record under the digest.
    pub fn find<C: Codec>(&self, digest: &Digest) -> Result<Option<C::Record>> {
        let Some(row) = self.digests.iter().rposition(|other| other == digest) else { return Ok(None) };
        let (mut codec, mut bytes) = self.skip::<C>(row)?;
        codec.decode(&mut bytes).ok_or(UNREADABLE).map(Some)
    }

    /// Adds every record to `out`.
    pub fn decode<C: Codec>(&self, out: &mut Vec<C::Record>) -> Result<()> {
        let (mut codec, mut bytes) = self.skip::<C>(0)?;
        for _ in &self.digests {
            out.push(codec.decode(&mut bytes).ok_or(UNREADABLE)?);
        }
        Ok(())
    }

    /// The codec as it was after encoding every record here.
    pub fn resume<C: Codec>(&self) -> Result<C> {
        Ok(self.skip(self.digests.len())?.0)
    }

    fn skip<C: Codec>(&self, rows: usize) -> Result<(C, &[u8])> {
        let mut codec = new_codec::<C>(self.version)?;
        let mut bytes = &self.records[..];
        (0..rows).try_for_each(|_| codec.skip(&mut bytes)).ok_or(UNREADABLE)?;
        Ok((codec, bytes))
    }
}

pub fn new_codec<C: Codec>(version: u8) -> Result<C> {
    C::new(version).ok_or(Error::UnknownVersion { what: "its records", version })
}

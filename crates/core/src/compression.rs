//! Compresses the entries of a busy log, once, at the leader. They are sent and stored so, and expanded for the applier.
//!
//! Such an entry is a mark, its count of operations, its full length, and one LZ4 block.
//! `journal/decisions/compressing-entries.md` has the measurements.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lz4_flex::block;

use crate::{
    Index, Name,
    consensus::Entry,
    state::{self, Batch},
};

/// No other kind of entry starts with it. It is new in cluster version 7.
const MARK: u8 = b'Z';
const HEADER_BYTES: usize = 9;
/// What repeats is mostly between operations. So a lone caller, and a few large payloads, wait for no compression.
const LEAST_OPERATIONS: u32 = 32;
/// A larger entry would hold up consensus for milliseconds.
const MOST_BYTES: usize = 1 << 20;
/// Expanding is worth its time only if one part in this many is saved.
const LEAST_SAVING: usize = 8;

#[derive(Default)]
pub(crate) struct Compressor {
    /// Results are copied out of it, so that an entry holds no more memory than its length shows.
    buffer: Vec<u8>,
}

impl Compressor {
    /// Returns an encoded batch as it is to be logged.
    pub(crate) fn compress(&mut self, batch: Bytes, operations: u32) -> Bytes {
        if operations < LEAST_OPERATIONS || batch.len() > MOST_BYTES {
            return batch;
        }
        self.buffer.resize(self.buffer.len().max(block::get_maximum_output_size(batch.len())), 0);
        let length = block::compress_into(&batch, &mut self.buffer).expect("the buffer has room for any outcome");
        if HEADER_BYTES + length > batch.len() - batch.len() / LEAST_SAVING {
            return batch;
        }
        let full_length = batch.len() as u32;
        [&[MARK][..], &operations.to_le_bytes(), &full_length.to_le_bytes(), &self.buffer[..length]].concat().into()
    }
}

struct Compressed<'a> {
    operations: u32,
    full_length: usize,
    block: &'a [u8],
}

impl<'a> Compressed<'a> {
    fn of(entry: &'a Entry) -> Option<Self> {
        let (&operations, rest) = entry.data.strip_prefix(&[MARK])?.split_first_chunk()?;
        let (&length, block) = rest.split_first_chunk()?;
        let [operations, length] = [operations, length].map(u32::from_le_bytes);
        Some(Self { operations, full_length: length as usize, block })
    }
}

/// An entry of the log as the state reads it.
pub fn expand(entry: Entry) -> Entry {
    let Some(Compressed { full_length, block, .. }) = Compressed::of(&entry) else { return entry };
    let data = block::decompress(block, full_length).expect("entries are checksummed");
    assert_eq!(data.len(), full_length, "an entry expands to the length that it had");
    Entry { position: entry.position, data: data.into() }
}

/// The [`Entry::bytes`] that it would have after [`expand`].
pub fn expanded_bytes(entry: &Entry) -> usize {
    entry.bytes() - entry.data.len() + Compressed::of(entry).map_or(entry.data.len(), |it| it.full_length)
}

/// How many transactions and jobs an entry of the log submits.
pub(crate) fn operations_in(entry: &Entry) -> u64 {
    Compressed::of(entry).map_or_else(|| Batch::operations_in(&entry.data), |it| it.operations.into())
}

/// [`state::revocations_in`] for entries of the log. It expands one at a time, since all together may not fit in memory.
pub fn revocations_in(entries: Vec<Entry>, revoked: &BTreeSet<Name>) -> BTreeMap<Name, Index> {
    let (mut found, mut revoked) = (BTreeMap::new(), revoked.clone());
    for entry in entries {
        for (id, index) in state::revocations_in(&[expand(entry)], &revoked) {
            revoked.insert(id.clone());
            found.entry(id).or_insert(index);
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BootId, LogTime, Position, UnixMillis, state::Parcel};

    /// A batch, and the same as it is logged.
    fn logged(operations: u32, commands: Vec<u8>) -> [Entry; 2] {
        let parcels = vec![Parcel { origin: BootId(1), number: 0, operations, steps: 1, commands: commands.into() }];
        let batch = Batch { time: LogTime(1), wall: UnixMillis(1), directives: Vec::new(), parcels }.encode();
        [batch.clone(), Compressor::default().compress(batch, operations)]
            .map(|data| Entry { position: Position::default(), data })
    }

    fn orders(count: usize) -> Vec<u8> {
        (0..count).flat_map(|number| format!(r#"{{"order":{number},"currency":"EUR"}}"#).into_bytes()).collect()
    }

    #[test]
    fn a_busy_entry_is_smaller_in_the_log_and_the_same_to_every_reader() {
        let [batch, entry] = logged(100, orders(100));
        assert!(entry.bytes() < batch.bytes() / 2);
        assert_eq!((operations_in(&entry), expanded_bytes(&entry)), (100, batch.bytes()));
        assert_eq!(expand(entry), batch);
    }

    #[test]
    fn few_operations_and_what_is_large_or_random_are_logged_as_they_are() {
        let steps = std::iter::successors(Some(1u64), |it| Some(it.wrapping_mul(6364136223846793005).wrapping_add(1)));
        let random = steps.map(|it| (it >> 56) as u8).take(10_000).collect();
        for (operations, commands) in [(1, orders(100)), (100, orders(100_000)), (100, random)] {
            let [batch, entry] = logged(operations, commands);
            assert_eq!((operations_in(&entry), expanded_bytes(&entry)), (operations.into(), batch.bytes()));
            assert!(entry == batch && expand(entry) == batch);
        }
    }
}

//! How records become bytes.

use crate::pack;

/// Encodes the records of one block. Each block starts with a new codec, which may write a record as its differences
/// from earlier ones; [`pack`] has the parts for that.
///
/// Replicas' pages are equal only if these rules hold:
/// - A version's bytes never change. To change them, add a version, and call
///   [`Writer::set_version`](crate::Writer::set_version) from an entry of the log once every replica knows it.
/// - Decoding a record leaves the codec just as encoding it did. That is how a writer carries on after a restart.
pub trait Codec: Sized {
    type Record;

    /// `None` if the version is unknown.
    fn new(version: u8) -> Option<Self>;
    /// Adds the record to the end of `out`.
    fn encode(&mut self, record: &Self::Record, out: &mut Vec<u8>);
    /// Takes one record from the front of `bytes`. `None` if they are malformed.
    fn decode(&mut self, bytes: &mut &[u8]) -> Option<Self::Record>;

    /// Has the effect of `decode` without making the record. A read skips half a block, so this is most of its cost.
    fn skip(&mut self, bytes: &mut &[u8]) -> Option<()> {
        self.decode(bytes).map(drop)
    }
}

/// Stores bytes as they are. Its only version is 0.
#[derive(Debug)]
pub struct Raw;

impl Codec for Raw {
    type Record = Vec<u8>;

    fn new(version: u8) -> Option<Self> {
        (version == 0).then_some(Self)
    }

    fn encode(&mut self, record: &Vec<u8>, out: &mut Vec<u8>) {
        pack::put_bytes(record, out);
    }

    fn decode(&mut self, bytes: &mut &[u8]) -> Option<Vec<u8>> {
        pack::take_bytes(bytes).map(<[u8]>::to_vec)
    }
}

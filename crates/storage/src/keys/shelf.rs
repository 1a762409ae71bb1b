//! The shelf: pages of waiting jobs that have left memory. The state decides which, and what their bytes mean.

use bytes::Bytes;
use gavel_core::KeyId;

use super::{
    KeyStore,
    set::{Part, key_of},
};
use crate::Result;

impl KeyStore {
    pub fn shelve(&self, number: u64, ids: impl Iterator<Item = KeyId>, bytes: &[u8]) -> Result<()> {
        let set = self.current();
        set.of(Part::Shelf).writer().append_block(number, &Vec::from_iter(ids.map(key_of)), bytes)?;
        set.limit_tables(Part::Shelf)
    }

    /// The bytes of a page, unless it has left the shelf or is yet to be stored.
    pub fn shelf_page(&self, number: u64) -> Result<Option<Bytes>> {
        let set = self.current();
        Ok(set.checked(Part::Shelf, set.of(Part::Shelf).archive.block(number))?.map(Bytes::from))
    }
}

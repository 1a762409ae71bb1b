//! Reading a *sparse* archive, whose blocks the caller makes, numbers, and frees in any order.

use crate::{Archive, Codec, Error, Key, Result, archive::block_at};

/// The block in which a key was found.
#[derive(Debug, PartialEq)]
pub struct FoundBlock {
    pub number: u64,
    /// The key's position among the block's keys.
    pub row: usize,
    pub bytes: Vec<u8>,
}

impl<C: Codec> Archive<C> {
    /// The bytes of a block, unless it has been freed or is yet to be appended.
    pub fn block(&self, number: u64) -> Result<Option<Vec<u8>>> {
        let place = || self.shared.view().live.catalog().and_then(|live| live.get(number).copied());
        let Some(pages) = place().map(|place| place.pages()) else { return Ok(None) };
        let read = block_at(&self.shared.pages, pages);
        // Asked again after the read, since its room may be freed at any moment once it is not live.
        place().map(|_| Ok(read?.records)).transpose()
    }

    /// The newest block that has the key, and had not been freed by the end of the call.
    pub fn find_block(&self, key: Key) -> Result<Option<FoundBlock>> {
        let Some(probe) = self.probe(&[key]).pop().flatten() else { return Ok(None) };
        self.search(&probe, |page, block| {
            let view = self.shared.view();
            let live = view.live.catalog().ok_or(Error::Invalid("the archive is not sparse"))?;
            let number = live.within(page..page + 1).next().map(|place| place.number);
            let row = block.digests.iter().position(|digest| *digest == key.digest);
            Ok(number.zip(row).map(|(number, row)| FoundBlock { number, row, bytes: block.records }))
        })
    }
}

//! What a snapshot holds of an archive.

use std::{collections::VecDeque, ops::Range};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Codec, Error, FORMAT, Result,
    block::{Block, Times},
    catalog::Catalog,
    held::{Held, first_run_of, first_run_outside},
};

/// A segment waits for any earlier one that expires at most this much later: ten minutes, in milliseconds. So only a
/// record that is far out of order, as from a wrong clock, leaves holes.
const EXPIRY_SLACK: u64 = 600_000;

/// What every copy of an archive must agree on. It is fixed when the archive is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// A secret of the cluster's, different for each of its archives. It seeds the checksums, so that no other
    /// archive's page passes, and the index's hash, so that clients cannot choose keys that collide.
    pub secret: u64,
    /// A power of two, from 128 to 16,384.
    pub page_bytes: usize,
    pub segment_pages: u64,
}

impl Layout {
    /// Pages of 4 KiB, in segments of 64 MiB.
    pub fn new(secret: u64) -> Self {
        Self { secret, page_bytes: 4 << 10, segment_pages: 1 << 14 }
    }

    fn check(&self) -> Result<()> {
        let fits = self.page_bytes.is_power_of_two() && (128..=16 << 10).contains(&self.page_bytes);
        if !fits || !(1..=1 << 32).contains(&self.segment_pages) {
            return Err(Error::Invalid("a page is a power of two from 128 to 16,384 bytes, and a segment 1 to 2^32"));
        }
        Ok(())
    }
}

/// An archive at one point in the log. Equal marks mean equal archives, so replicas can audit each other by them.
///
/// It holds the unfinished block, so taking one changes no file. It takes up to a page, and about 16 bytes for each
/// segment that will expire, or five for each block of a sparse archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub(crate) layout: Layout,
    pub(crate) pages: Range<u64>,
    /// The last page's checksum, which depends on every page before it.
    pub(crate) checksum: u64,
    /// The block that is being filled. It will start at `pages.end`.
    pub(crate) tail: Block,
    /// The times in the keys of all finished blocks.
    pub(crate) times: Times,
    /// The latest expiry of any record since the last stretch.
    pub(crate) expires: u64,
    /// Oldest first. The first has not expired, and no two neighbours have.
    pub(crate) stretches: VecDeque<Stretch>,
    /// The pages of the stretches that have expired.
    pub(crate) holes: Vec<Range<u64>>,
    /// The records from the first page on, numbered in the order of appending.
    pub(crate) records: Range<u64>,
    pub(crate) sparse: Option<Sparse>,
}

/// The blocks that start in one segment, which expire together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stretch {
    /// Where its last block ends, which is in a later segment, and how many records have been appended by then.
    pub end: u64,
    pub records: u64,
    /// The latest expiry among its records, until that has passed.
    pub expires: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sparse {
    pub catalog: Catalog,
    /// Holes break the chain of checksums, so this tells histories apart. See [`Writer::fork`](crate::Writer::fork).
    pub history: u64,
}

impl Mark {
    /// The mark of a new archive, whose records are in the given version of its codec.
    pub fn empty(layout: Layout, version: u8) -> Result<Self> {
        layout.check()?;
        let (tail, stretches, holes) = (Block::new(version), VecDeque::new(), Vec::new());
        let (pages, records) = (0..0, 0..0);
        Ok(Self {
            layout,
            pages,
            checksum: 0,
            tail,
            times: Times::NONE,
            expires: 0,
            stretches,
            holes,
            records,
            sparse: None,
        })
    }

    /// The mark of a new sparse archive.
    pub fn sparse(layout: Layout, version: u8) -> Result<Self> {
        Ok(Self { sparse: Some(Sparse::default()), expires: u64::MAX, ..Self::empty(layout, version)? })
    }

    pub(crate) fn catalog(&self) -> Option<&Catalog> {
        self.sparse.as_ref().map(|sparse| &sparse.catalog)
    }

    pub(crate) fn held(&self) -> Held {
        self.catalog().map_or_else(|| Held::AllBut(self.holes.clone()), |catalog| Held::Blocks(catalog.clone()))
    }

    pub(crate) fn first_run(&self, pages: Range<u64>, most: u64) -> Range<u64> {
        match self.catalog() {
            Some(catalog) => first_run_of(catalog, pages, most),
            None => first_run_outside(&self.holes, pages, most),
        }
    }

    pub(crate) fn end_stretch(&mut self) {
        let own = std::mem::take(&mut self.expires);
        let earlier = self.stretches.iter().filter_map(|stretch| stretch.expires);
        let expires = earlier.filter(|&it| it <= own.saturating_add(EXPIRY_SLACK)).chain([own]).max();
        self.stretches.push_back(Stretch { end: self.pages.end, records: self.records.end, expires });
    }

    /// The result depends on the latest horizon alone, since replicas expire at different entries.
    pub(crate) fn expire(&mut self, horizon: u64) {
        let size = self.layout.segment_pages;
        let boundary = |stretch: &Stretch| stretch.end - stretch.end % size;
        for mut stretch in std::mem::take(&mut self.stretches) {
            stretch.expires.take_if(|expires| *expires < horizon);
            if stretch.expires.is_none() && self.stretches.is_empty() {
                self.pages.start = boundary(&stretch);
                self.records.start = stretch.records;
            } else {
                self.stretches.pop_back_if(|last| last.expires.is_none() && stretch.expires.is_none());
                self.stretches.push_back(stretch);
            }
        }
        self.holes = self.expired().map(|(before, stretch)| before.end..boundary(stretch)).collect();
    }

    /// The stretches that have expired, each after the one before it.
    fn expired(&self) -> impl Iterator<Item = (&Stretch, &Stretch)> {
        self.stretches.iter().zip(self.stretches.iter().skip(1)).filter(|(_, stretch)| stretch.expires.is_none())
    }

    /// What the last [`Writer::fork`](crate::Writer::fork) of a sparse archive was given, or 0.
    pub fn history(&self) -> Option<u64> {
        self.sparse.as_ref().map(|sparse| sparse.history)
    }

    /// The unbroken runs of pages that it holds, from `first` on.
    pub fn runs(&self, first: u64) -> impl Iterator<Item = Range<u64>> {
        let from = |page: u64| self.first_run(page.max(self.pages.start)..self.pages.end, u64::MAX);
        std::iter::successors(Some(from(first)), move |run| Some(from(run.end))).take_while(|run| !run.is_empty())
    }

    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// The pages that have been written and have not expired, with any holes among them.
    pub fn pages(&self) -> Range<u64> {
        self.pages.clone()
    }

    /// How many records it holds, with those whose segments have yet to expire.
    pub fn record_count(&self) -> u64 {
        let in_holes: u64 = self.expired().map(|(before, stretch)| stretch.records - before.records).sum();
        self.catalog().map_or(self.records.end - self.records.start - in_holes, |catalog| catalog.keys)
    }

    /// It depends on every page that was ever written.
    pub fn checksum(&self) -> u64 {
        self.checksum
    }

    /// The records that are in no page yet.
    pub fn tail<C: Codec>(&self) -> Result<Vec<C::Record>> {
        let mut records = Vec::new();
        self.tail.decode::<C>(&mut records).map(|()| records)
    }

    /// A hash of everything that was ever appended. Neither expiry nor freeing changes it.
    pub fn digest(&self) -> u64 {
        xxh3_64(&[&self.checksum.to_le_bytes()[..], &self.tail.to_bytes()].concat())
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, vec![FORMAT]).expect("a vector has room");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        const DAMAGED: Error = Error::Invalid("the mark is damaged");
        let checked = bytes.split_last_chunk().filter(|(body, sum)| xxh3_64(body) == u64::from_le_bytes(**sum));
        let (&version, body) = checked.and_then(|(body, _)| body.split_first()).ok_or(DAMAGED)?;
        if version != FORMAT {
            return Err(Error::UnknownVersion { what: "its mark", version });
        }
        let mark: Self = postcard::from_bytes(body).map_err(|_| DAMAGED)?;
        mark.layout.check()?;
        Ok(mark)
    }
}

//! What leaves the state for the store of keys.

use gavel_types::{ArchiveFormat, Index, KeyId, PageNumber, Record};

use crate::{Page, collections::prefetch};

/// The room for a record is fetched this many records ahead, since another thread had it last.
const PREFETCH_DISTANCE: usize = 4;

/// Transactions and jobs that have finished, in that order. Their records are made by whoever asks for them.
/// It also has the changes to the shelf.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Finished {
    rows: Vec<(KeyId, Record)>,
    pages: Vec<Page>,
    shelved_jobs: usize,
    dropped: Vec<PageNumber>,
    bytes: usize,
    pub(super) through: Index,
    pub(super) format: Option<ArchiveFormat>,
}

impl Finished {
    #[inline]
    pub(super) fn push(&mut self, id: KeyId, record: Record) {
        self.rows.spare_capacity_mut().get(PREFETCH_DISTANCE).inspect(|&later| prefetch(later));
        self.bytes += record.status.bytes();
        self.rows.push((id, record));
    }

    pub(super) fn push_page(&mut self, page: Page, jobs: usize) {
        self.bytes += page.bytes.len();
        self.shelved_jobs += jobs;
        self.pages.push(page);
    }

    pub(super) fn drop_page(&mut self, number: PageNumber) {
        self.dropped.push(number);
    }

    /// The pages that have been shelved, in the order of their numbers.
    pub fn pages(&self) -> &[Page] {
        &self.pages
    }

    /// The pages that have come back. Their room may be freed once no saved snapshot has them.
    pub fn dropped(&self) -> &[PageNumber] {
        &self.dropped
    }

    /// Leaves an empty batch, with room for as many again.
    pub fn take(&mut self) -> Self {
        let rows = Vec::with_capacity(self.rows.len() * 3 / 2);
        let next = Self { rows, through: self.through, format: self.format, ..Self::default() };
        std::mem::replace(self, next)
    }

    /// Every key that had finished or been shelved by this entry is in this batch or an earlier one.
    pub fn through(&self) -> Index {
        self.through
    }

    /// The archive's format as of that entry.
    pub fn format(&self) -> Option<ArchiveFormat> {
        self.format
    }

    /// Counts records, shelved jobs and dropped pages.
    pub fn len(&self) -> usize {
        self.rows.len() + self.shelved_jobs + self.dropped.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The memory that the batch holds outside its rows.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn ids(&self) -> impl Iterator<Item = KeyId> {
        self.rows.iter().map(|&(id, _)| id)
    }

    /// The record of the key at this position among the [`ids`](Self::ids).
    pub fn record(&self, position: usize) -> Record {
        self.rows[position].1.clone()
    }

    pub fn iter(&self) -> impl Iterator<Item = (KeyId, &Record)> {
        self.rows.iter().map(|(id, record)| (*id, record))
    }

    pub fn records(&self) -> impl Iterator<Item = (KeyId, Record)> {
        self.rows.iter().cloned()
    }
}

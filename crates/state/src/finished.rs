//! What leaves the state for the store of keys.

use gavel_types::{ArchiveFormat, Index, KeyId, Record};

use crate::collections::prefetch;

/// The room for a record is fetched this many records ahead, since another thread had it last.
const PREFETCH_DISTANCE: usize = 4;

/// Transactions and jobs that have finished, in that order. Their records are made by whoever asks for them.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Finished {
    rows: Vec<(KeyId, Record)>,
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

    /// Leaves an empty batch, with room for as many again.
    pub fn take(&mut self) -> Self {
        let next = Self { rows: Vec::with_capacity(self.len() * 3 / 2), bytes: 0, ..*self };
        std::mem::replace(self, next)
    }

    /// Every key that had finished by this entry is in this batch or an earlier one.
    pub fn through(&self) -> Index {
        self.through
    }

    /// The archive's format as of that entry.
    pub fn format(&self) -> Option<ArchiveFormat> {
        self.format
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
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

    pub fn records(&self) -> impl Iterator<Item = (KeyId, Record)> {
        self.rows.iter().cloned()
    }
}

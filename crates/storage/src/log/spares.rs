//! Files that are ready to become segments.
//!
//! A sync takes about half as long if it need not also record that the file has grown. So trimmed segments are written
//! over. Until the log is long enough to be trimmed, a file is filled with zeros, but only while writes are small: under
//! a heavy load, writing everything twice would cost more than it saves. `journal/decisions/writing-the-log.md` has the figures.
//!
//! A spare keeps its old name until its new preamble is durable. So a start takes it for an old segment or a stray.

use std::collections::VecDeque;

use super::{Limits, Log, Segment};
use crate::{Disk, Witness};

/// Zeros are worth writing if the average sync has fewer bytes than this.
const SMALL_SYNC_BYTES: u64 = 64 << 10;
/// Spares take at most one part in this many of the disk's free space. Of the log's budget, they take that or what is unused.
const SHARE: u64 = 4;

#[derive(Default)]
pub(super) struct Spares {
    /// Oldest first.
    pub(super) ready: VecDeque<Segment>,
    /// Of the newest segment.
    pub(super) syncs: u64,
    /// The last segment for whose successor zeros were asked.
    asked_during: u64,
    awaits_zeros: bool,
}

impl<D: Disk, W: Witness> Log<D, W> {
    fn most_spares(&self) -> usize {
        let Limits { segment_bytes, budget_bytes } = self.limits;
        let unused = budget_bytes.saturating_sub(self.segments.iter().map(|segment| segment.bytes).sum());
        let free = self.disk.free_bytes().unwrap_or(u64::MAX);
        (unused.max(budget_bytes / SHARE).min(free / SHARE) / segment_bytes) as usize
    }

    /// Offers segments from [`Log::trim`], which nobody reads any more. Returns those to remove.
    pub fn reuse(&mut self, mut trimmed: Vec<Segment>) -> Vec<Segment> {
        let most = self.most_spares();
        let ready = &mut self.spares.ready;
        ready.extend(trimmed.extract_if(.., |segment| segment.bytes >= self.limits.segment_bytes));
        let excess = ready.len().saturating_sub(most);
        ready.drain(..excess).chain(trimmed).collect()
    }

    /// Whether the caller should now have [`Segment::of_zeros`] run, and then call [`Log::take_zeros`].
    pub fn asks_for_zeros(&mut self) -> bool {
        let (spares, current) = (&mut self.spares, self.segments.back().expect("there is always a segment"));
        let is_time = current.bytes >= self.limits.segment_bytes / 8 && spares.asked_during < current.number;
        if !is_time || spares.awaits_zeros || !spares.ready.is_empty() {
            return false;
        }
        spares.asked_during = current.number;
        self.spares.awaits_zeros = current.bytes < spares.syncs * SMALL_SYNC_BYTES && self.most_spares() > 0;
        self.spares.awaits_zeros
    }

    /// There is no file if it could not be made.
    pub fn take_zeros(&mut self, zeros: Option<Segment>) {
        assert!(std::mem::take(&mut self.spares.awaits_zeros), "zeros have one name, so they come only when asked for");
        self.spares.ready.extend(zeros);
    }
}

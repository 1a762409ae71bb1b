//! The leader's reading of the shelf. It has the pages that the state wants read, and hands them to the sequencer.
//!
//! No page is kept beyond an epoch: the next leader's state wants the same pages, and a second copy changes nothing.

use std::{collections::BTreeMap, time::Duration};

use super::{Applier, Output};
use crate::{Epoch, PageNumber, mail::ApplierToReplica, state::Page, tuning::SHELF_READS_HUNG};

/// The *window* is how much may be between the disk and the state, and so how much of a drain other work queues behind.
/// It is this, and as much again as other work logged during a page's journey, so a drain outruns any steady load.
/// `journal/decisions/pacing-the-shelf.md` has the figures.
const LEAST_WINDOW: usize = 1 << 20;
const LARGEST_WINDOW: usize = 8 << 20;
const PAGES_IN_FLIGHT: usize = 256;
/// How long a page that could not be read is left alone. A repair usually takes about this long.
const READ_AGAIN_AFTER: Duration = Duration::from_millis(100);

pub(super) struct ReadAhead {
    epoch: Epoch,
    /// The pages that are being read or are on their way to the log, each with its size and `other_bytes` at its start.
    in_flight: BTreeMap<PageNumber, (usize, usize)>,
    weight_in_flight: usize,
    window: usize,
    /// How much of the log that has been applied was not pages.
    other_bytes: usize,
    /// Those that could not be read, and when to try again. They hold up no other page.
    unreadable: BTreeMap<PageNumber, Duration>,
}

/// The reads that the disk has yet to answer, of any epoch. So a replica that has handed over for them stays unfit to lead.
#[derive(Default)]
pub(super) struct PendingReads {
    count: usize,
    unanswered_since: Option<Duration>,
    have_hung: bool,
}

/// What a page takes of the window. One of small jobs costs as much to apply as a full one, of 64 KiB.
fn weight(bytes: usize) -> usize {
    (3 * bytes).min(64 << 10).max(bytes)
}

impl ReadAhead {
    pub(super) fn new(epoch: Epoch) -> Self {
        let (in_flight, unreadable) = Default::default();
        Self { epoch, in_flight, weight_in_flight: 0, window: LEAST_WINDOW, other_bytes: 0, unreadable }
    }

    /// An entry of this size has been applied, and has brought these pages back.
    pub(super) fn note_applied(&mut self, entry_bytes: usize, returned: &[PageNumber]) {
        let mut page_bytes = 0;
        for &page in returned {
            if let Some((bytes, other_bytes_then)) = self.forget(page) {
                page_bytes += bytes;
                self.window = LARGEST_WINDOW.min(LEAST_WINDOW + self.other_bytes - other_bytes_then);
            }
        }
        self.other_bytes += entry_bytes.saturating_sub(page_bytes);
    }

    fn forget(&mut self, page: PageNumber) -> Option<(usize, usize)> {
        self.in_flight.remove(&page).inspect(|&(bytes, _)| self.weight_in_flight -= weight(bytes))
    }

    fn has_room(&self) -> bool {
        self.weight_in_flight < self.window && self.in_flight.len() < PAGES_IN_FLIGHT
    }
}

impl Applier {
    pub(super) fn watch_reads(&mut self) {
        let reads = &mut self.pending_reads;
        let have_hung =
            reads.count > 0 && self.now >= *reads.unanswered_since.get_or_insert(self.now) + SHELF_READS_HUNG;
        if std::mem::replace(&mut reads.have_hung, have_hung) != have_hung {
            self.to_replica.push(ApplierToReplica::ReadsHung(have_hung));
        }
    }

    pub(super) fn read_wanted_pages(&mut self, out: &mut impl FnMut(Output)) {
        let Some(reading) = self.read_ahead.as_mut().filter(|it| it.has_room()) else { return };
        reading.unreadable.retain(|_, again_at| self.now < *again_at);
        let mut pages = Vec::new();
        for (page, bytes) in self.state.pages_to_read(self.do_pages_wait) {
            if !reading.has_room() {
                break;
            }
            if !reading.unreadable.contains_key(&page) && !reading.in_flight.contains_key(&page) {
                reading.in_flight.insert(page, (bytes, reading.other_bytes));
                reading.weight_in_flight += weight(bytes);
                pages.push(page);
            }
        }
        if !pages.is_empty() {
            self.pending_reads.count += pages.len();
            out(Output::ReadPages(pages));
        }
    }

    pub(super) fn take_page(&mut self, number: PageNumber, page: Option<Page>) {
        self.pending_reads.count -= 1;
        self.pending_reads.unanswered_since = None;
        let Some(reading) = self.read_ahead.as_mut().filter(|it| it.in_flight.contains_key(&number)) else { return };
        match page {
            Some(page) => self.to_replica.push(ApplierToReplica::Unshelve(reading.epoch, page)),
            None => {
                reading.forget(number);
                reading.unreadable.insert(number, self.now + READ_AGAIN_AFTER);
            }
        }
    }
}

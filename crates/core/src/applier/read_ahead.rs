//! The leader's reading of the shelf. It has the pages that the state wants read, and hands them to the sequencer.
//!
//! Nothing here outlives an epoch: the next leader's state wants the same pages, and a second copy changes nothing.

use std::{collections::BTreeMap, time::Duration};

use super::{Applier, Output};
use crate::{Epoch, PageNumber, mail::ApplierToReplica, state::Page};

/// How much may be between the disk and the state. It bounds how much of a drain other work queues behind in the log.
const BYTES_IN_FLIGHT: usize = 4 << 20;
const PAGES_IN_FLIGHT: usize = 256;
/// How long a page that could not be read is left alone. A repair usually takes about this long.
const READ_AGAIN_AFTER: Duration = Duration::from_millis(100);

pub(super) struct ReadAhead {
    epoch: Epoch,
    /// The pages that are being read or are on their way to the log, with their sizes.
    in_flight: BTreeMap<PageNumber, usize>,
    bytes_in_flight: usize,
    /// Those that could not be read, and when to try again. They hold up no other page.
    unreadable: BTreeMap<PageNumber, Duration>,
}

impl ReadAhead {
    pub(super) fn new(epoch: Epoch) -> Self {
        Self { epoch, in_flight: BTreeMap::new(), bytes_in_flight: 0, unreadable: BTreeMap::new() }
    }

    pub(super) fn forget(&mut self, page: PageNumber) {
        self.bytes_in_flight -= self.in_flight.remove(&page).unwrap_or(0);
    }

    fn has_room(&self) -> bool {
        self.bytes_in_flight < BYTES_IN_FLIGHT && self.in_flight.len() < PAGES_IN_FLIGHT
    }
}

impl Applier {
    pub(super) fn read_wanted_pages(&mut self, out: &mut impl FnMut(Output)) {
        let Some(reading) = self.read_ahead.as_mut().filter(|it| it.has_room()) else { return };
        reading.unreadable.retain(|_, again_at| self.now < *again_at);
        let mut pages = Vec::new();
        for (page, bytes) in self.state.wanted_pages() {
            if !reading.has_room() {
                break;
            }
            if !reading.unreadable.contains_key(&page) && reading.in_flight.insert(page, bytes).is_none() {
                reading.bytes_in_flight += bytes;
                pages.push(page);
            }
        }
        if !pages.is_empty() {
            out(Output::ReadPages(pages));
        }
    }

    pub(super) fn take_page(&mut self, number: PageNumber, page: Option<Page>) {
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

//! Lets go of old log entries.
//!
//! A new row keeps its submission as a slice of its entry, which costs no copy, and keeps the whole entry in memory.
//! Most rows finish within milliseconds. Those that live through a whole *period* get a copy of their own, so rows hold
//! about two periods of the log, or three for a job that inherits its transaction's entry.
//!
//! This changes only where bytes are. Replicas need not agree on it, and it is no part of a snapshot.

use std::time::Duration;

use gavel_types::LogTime;

use super::{State, budget::Budget};

/// A period ends after this much log time, or this many bytes of log.
pub(super) const PERIOD: Duration = Duration::from_secs(1);
pub(super) const PERIOD_BYTES: usize = 32 << 20;

#[derive(Debug, Default)]
pub(super) struct Period {
    began: LogTime,
    log_bytes: usize,
}

impl State {
    /// Ends an entry of this size. An entry with more `items` may have added more rows, so it copies more.
    pub(super) fn copy_out_old_rows(&mut self, entry_bytes: usize, items: usize) {
        self.period.log_bytes += entry_bytes;
        if self.time().since(self.period.began) < PERIOD && self.period.log_bytes < PERIOD_BYTES {
            return;
        }

        let mut budget = Budget::new(self.head.settings.steps_per_entry.saturating_add(2 * items));
        let (transactions, jobs) = (self.transactions.rows_mut(), self.jobs.rows_mut());
        if transactions.copy_out_older(&mut budget) && jobs.copy_out_older(&mut budget) {
            transactions.age();
            jobs.age();
            self.period = Period { began: self.time(), log_bytes: 0 };
        }
    }
}

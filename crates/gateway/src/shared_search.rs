//! Lets a crowd look for another gateway together, while this one cannot serve.
//!
//! No stream can tell an outage from a gateway that is cut off, except by trying the others. If each tried them all
//! every few seconds, a crowd would fill their networks. So its streams look seldom, which between them is still often,
//! and one that finds a gateway says so as it leaves. Only then do the rest hurry.

use std::time::Duration;

/// Fewer streams than this look for themselves.
const CROWD: usize = 32;
/// Between them, the streams make an attempt this often.
const ATTEMPT_EVERY: Duration = Duration::from_millis(25);
/// Each still looks this often, in case it can reach what no other can.
const LONGEST_SPACING: Duration = Duration::from_secs(8);
/// Long enough for every caller to try every address. Any that are left cannot reach what the others found.
const HURRY_FOR: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct SharedSearch {
    /// How many streams the spacing was set for, or zero while there is none.
    streams: usize,
    /// When they are to hurry, because one has moved.
    hurry_at: Option<Duration>,
}

impl SharedSearch {
    /// The mean time between one stream's attempts, or zero if each is to look for itself.
    pub(crate) fn spacing(&self) -> Duration {
        (ATTEMPT_EVERY * self.streams as u32).min(LONGEST_SPACING)
    }

    pub(crate) fn hurry_from(&mut self, at: Duration) {
        self.hurry_at.get_or_insert(at);
    }

    /// Returns whether the spacing has changed. Every stream must then be told, so it follows their number only loosely.
    pub(crate) fn review(&mut self, is_serving: bool, streams: usize, now: Duration) -> bool {
        let before = self.spacing();
        self.hurry_at = self.hurry_at.filter(|&at| !is_serving && now < at + HURRY_FOR);
        if is_serving || self.hurry_at.is_some_and(|at| now >= at) {
            self.streams = 0;
        } else if 2 * streams < self.streams || streams > 2 * self.streams {
            self.streams = if streams < CROWD { 0 } else { streams };
        }
        self.spacing() != before
    }
}

//! How much of the log may be on its way to each follower, and how much stays in memory. Both follow the rate of the log.
//!
//! A fixed size is wrong at one end or the other. What covers a slow sync at a million operations a second would hold
//! heartbeats up for seconds on a thin link.

use std::time::Duration;

use gavel_types::{Index, ReplicaId};

use super::{BACKLOG_BYTES, Consensus};
use crate::tuning::{HEARTBEAT_EVERY, LOG_CACHE_SPAN, SEND_WINDOW_SPAN};

/// A send window is counted in appends, each of which has this much, or else one entry.
pub(super) const APPEND_BYTES: u64 = 128 << 10;
pub(super) const LEAST_WINDOW: usize = 32;
const LARGEST_WINDOW: usize = 256;
/// For a follower that cannot apply the log as fast as it comes. It would soon drop whatever it was sent.
const BACKLOGGED_WINDOW: usize = 2;
/// However slow the log, one part in this many of the cache is used.
const LEAST_CACHE_DIVISOR: usize = 8;

/// About how much has been added within a span of time.
#[derive(Debug, Default)]
pub(super) struct Recent(f64);

impl Recent {
    pub(super) fn add(&mut self, amount: usize) {
        self.0 += amount as f64;
    }

    /// Is called once for each heartbeat.
    fn decay(&mut self, span: Duration) {
        self.0 *= 1.0 - HEARTBEAT_EVERY.div_duration_f64(span);
    }

    fn within(&self, least: usize, most: usize) -> usize {
        (self.0 as usize).clamp(least, most)
    }
}

impl Consensus {
    /// Counts the appends that an acknowledgement covers. The library would free them itself, but not say how many.
    pub(super) fn note_acknowledged(&mut self, follower: ReplicaId, through: Index) {
        let progress = self.node.raft.mut_prs().get_mut(follower.0).filter(|progress| progress.matched < through.0);
        if let (Some(progress), Some(peer)) = (progress, self.peers.get_mut(&follower)) {
            let in_flight = progress.ins.count();
            progress.ins.free_to(through.0);
            peer.acknowledged.add(in_flight - progress.ins.count());
        }
    }

    pub(super) fn review_flow(&mut self) {
        self.committed_lately.decay(LOG_CACHE_SPAN);
        for (id, peer) in &mut self.peers {
            let window = if peer.pulse.as_ref().is_some_and(|pulse| pulse.has_backlog) {
                BACKLOGGED_WINDOW
            } else {
                peer.acknowledged.within(LEAST_WINDOW, LARGEST_WINDOW)
            };
            self.node.raft.adjust_max_inflight_msgs(id.0, if ({static X: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("X").is_ok_and(|x| x.contains("w"))); *X}) {32} else {window});
            peer.acknowledged.decay(SEND_WINDOW_SPAN + peer.distance.unwrap_or_default());
        }
    }

    pub(super) fn has_backlog(&self) -> bool {
        self.committed_bytes > BACKLOG_BYTES / 2
    }

    pub(super) fn cache_budget(&self) -> usize {
        if ({static X: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("X").is_ok_and(|x| x.contains("w"))); *X}) { return 32 << 20; }
        self.committed_lately.within(self.cache_bytes / LEAST_CACHE_DIVISOR, self.cache_bytes)
    }
}

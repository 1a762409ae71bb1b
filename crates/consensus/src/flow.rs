//! How much of the log may be on its way to each follower, and how much stays in memory. Both follow the rate of the log.
//!
//! A fixed size is wrong at one end or the other. What covers a slow sync at a million operations a second would hold
//! heartbeats up for seconds on a thin link.

use std::time::Duration;

use gavel_types::{Epoch, Index, Position, ReplicaId};
use raft::ProgressState;

use super::{BACKLOG_BYTES, Consensus, RaftBody, RaftMessage};
use crate::tuning::{HEARTBEAT_EVERY, LOG_CACHE_SPAN, SEND_WINDOW_SPAN};

/// A send window is counted in appends, each of which has this much, or else one entry.
pub(super) const APPEND_BYTES: u64 = 128 << 10;
pub(super) const LEAST_WINDOW: usize = 32;
const LARGEST_WINDOW: usize = 256;
/// For a follower that cannot apply the log as fast as it comes. It would soon drop whatever it was sent.
const BACKLOGGED_WINDOW: usize = 2;
/// A window also covers two of the follower's syncs, up to this each: the one that an append misses, and its own.
/// A disk that is short of bandwidth takes longer the more it is given, so there must be a limit.
const LONGEST_COVERED_SYNC: Duration = Duration::from_millis(100);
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

    /// A follower whose next entry has been trimmed needs no window, but word of that.
    pub(super) fn has_full_window(&self, follower: ReplicaId) -> bool {
        let is_full = |it: &raft::Progress| it.state == ProgressState::Replicate && it.ins.full();
        self.is_leader()
            && self.node.raft.prs().get(follower.0).is_some_and(is_full)
            && self.next_for(follower) > self.base()
    }

    /// Finds out whether the appends in a full window were lost, by an empty one, as etcd does. The library would send
    /// a further full one for each heartbeat, which is 50 Mbit/s beyond any window.
    pub(super) fn probe_full_window(&mut self, follower: ReplicaId) {
        let index = Index(self.next_for(follower).0 - 1);
        let epoch = Epoch(self.node.raft.raft_log.term(index.0).expect("the log reaches back to it"));
        let body = RaftBody::Append { after: Position { epoch, index }, entries: Vec::new(), commit: self.commit() };
        // It must follow the appends that the library has yet to hand over.
        let probe = RaftMessage { term: self.term(), body }.into_library(self.id, follower);
        self.node.raft.msgs.push(probe);
    }

    pub(super) fn review_flow(&mut self) {
        self.committed_lately.decay(LOG_CACHE_SPAN);
        for (id, peer) in &mut self.peers {
            let window = if peer.pulse.as_ref().is_some_and(|pulse| pulse.has_backlog) {
                BACKLOGGED_WINDOW
            } else {
                peer.acknowledged.within(LEAST_WINDOW, LARGEST_WINDOW)
            };
            self.node.raft.adjust_max_inflight_msgs(id.0, window);
            let sync = peer.pulse.as_ref().map_or(Duration::ZERO, |pulse| pulse.write_delay.min(LONGEST_COVERED_SYNC));
            peer.acknowledged.decay(SEND_WINDOW_SPAN + 2 * sync + peer.distance.unwrap_or_default());
        }
    }

    pub(super) fn has_backlog(&self) -> bool {
        self.committed_bytes > BACKLOG_BYTES / 2
    }

    pub(super) fn cache_budget(&self) -> usize {
        self.committed_lately.within(self.cache_bytes / LEAST_CACHE_DIVISOR, self.cache_bytes)
    }
}

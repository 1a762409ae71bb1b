//! Finds out a leader that receives heartbeats, but no full packet, as behind a wrong MTU.
//!
//! A follower's connection to it stalls at the first large parcel. Gateways try the followers one at a time, so the
//! leader would always hear a majority. Instead, once one follower is unheard, the others send the leader a full packet
//! too. If those are lost, their connections stall together, and the leader steps down. If not, nothing happens.
//!
//! Each first sends one to the unheard follower. If that is lost too, no other leader is known to be better, and the
//! group goes on with the work that fits small packets.

use std::time::Duration;

use bytes::Bytes;
use gavel_types::ReplicaId;

use super::{Consensus, RaftBody};
use crate::tuning::UNHEARD_AFTER;

/// More than a jumbo frame holds.
static PADDING: [u8; 10_000] = [0; _];
const PROBE_EVERY: Duration = Duration::from_secs(1);

impl Consensus {
    /// Whether the leader's latest message shows that it has long had none from this replica.
    pub fn is_unheard_by_leader(&self) -> bool {
        let leader = self.leader().and_then(|leader| self.peers.get(&leader));
        leader.is_some_and(|peer| peer.deaf_for > UNHEARD_AFTER + peer.distance.unwrap_or_default())
    }

    /// To be called while another follower is unheard, and has work for the leader.
    pub fn probe(&mut self, unheard: ReplicaId) {
        if !self.is_leader() && self.probed_at.is_none_or(|at| self.now >= at + PROBE_EVERY) {
            self.probed_at = Some(self.now);
            self.send_probe(unheard, self.now);
        }
    }

    pub(super) fn note_probe_arrived(&mut self, at: ReplicaId, sent_at: Duration) {
        if let Some(leader) = self.leader().filter(|&leader| leader != self.id && leader != at) {
            self.send_probe(leader, sent_at);
        }
    }

    fn send_probe(&mut self, to: ReplicaId, sent_at: Duration) {
        self.send_now(to, RaftBody::Sample { sent_at, padding: Bytes::from_static(&PADDING) });
    }
}

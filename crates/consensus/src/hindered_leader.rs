//! Moves the leadership off a replica whose disk keeps it from proposing work. Only liveness depends on anything here.
//!
//! What it has proposed still commits, so nothing else shows that. Followers read nothing, and so always seem to read
//! quickly. The only sign that they would do no better is that the last leaders were held up too.

use std::time::Duration;

use gavel_types::{Epoch, ReplicaId};

use super::Consensus;
use crate::tuning::{DISK_STALL, SLOW_LEADER_RETRY};

/// Each such leader makes the next wait this many times as long for a read, at most twice over.
const PATIENCE_FACTOR: u32 = 8;

#[derive(Default)]
pub(super) struct Hindrance {
    /// When this replica last could do all of a leader's work, or tried to hand that over.
    pub(super) free_at: Duration,
    /// When there last was no leader, or a fit one.
    leader_fit_at: Duration,
    /// The latest term whose leader was lastingly unfit, and when that was last seen.
    latest: Option<(Epoch, Duration)>,
    /// How many such terms led up to that one.
    earlier: u32,
}

impl Consensus {
    pub(super) fn is_hindered(&self) -> bool {
        self.awaits_room || self.have_reads_hung
    }

    pub(super) fn count_unfit_leaders(&mut self) {
        let is_unfit = self.leader().is_some_and(|id| self.is_present(id) && self.candidacy_of(id).is_unfit);
        let (term, now, it) = (self.term(), self.now, &mut self.hindrance);
        if !is_unfit {
            it.leader_fit_at = now;
        } else if now > it.leader_fit_at + DISK_STALL / 2 {
            // One that is merely stopping has handed over by now.
            let recent = it.latest.filter(|&(_, at)| now < at + SLOW_LEADER_RETRY);
            it.earlier = recent.map_or(0, |(latest, _)| it.earlier + u32::from(latest != term));
            it.latest = Some((term, now));
        }
    }

    /// If every replica is as hindered, the leadership stays where it is.
    pub(super) fn unhindered_successor(&self) -> Option<ReplicaId> {
        let factor = if self.awaits_room { 1 } else { PATIENCE_FACTOR.pow(self.hindrance.earlier.min(2)) };
        let (hindered_for, patience) = (self.now - self.hindrance.free_at, DISK_STALL * factor);
        if hindered_for <= patience || hindered_for <= patience + self.cost_of_a_change() {
            return None;
        }
        let is_fit = |&id: &ReplicaId| id != self.id && self.is_ready(id) && !self.candidacy_of(id).is_unfit;
        self.roster().voters().filter(is_fit).min_by_key(|&id| self.rank_of(id))
    }
}

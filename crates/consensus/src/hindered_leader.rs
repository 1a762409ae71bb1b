//! Moves the leadership off a replica whose disk keeps it from proposing work. Only liveness depends on anything here.
//!
//! What it has proposed still commits, so nothing else shows that. Followers read nothing, and so always seem to read
//! quickly. The only sign that they would do no better is that others were held up too, when they led.

use std::{collections::BTreeMap, time::Duration};

use gavel_types::ReplicaId;

use super::Consensus;
use crate::tuning::DISK_STALL;

/// Each such other makes a leader wait this many times as long for a read, at most twice over.
const PATIENCE_FACTOR: u32 = 8;
/// Longer than those waits together.
const REMEMBERED_FOR: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct Hindrance {
    /// When this replica last could do all of a leader's work, or tried to hand that over.
    pub(super) free_at: Duration,
    /// When there last was no leader, or a fit one.
    leader_fit_at: Duration,
    /// When each other replica was last seen to lead while it was lastingly unfit.
    others: BTreeMap<ReplicaId, Duration>,
}

impl Consensus {
    pub(super) fn is_hindered(&self) -> bool {
        self.awaits_room || self.have_reads_hung
    }

    pub(super) fn note_unfit_leaders(&mut self) {
        let unfit = self.leader().filter(|&id| id != self.id && self.is_present(id) && self.candidacy_of(id).is_unfit);
        let (now, it) = (self.now, &mut self.hindrance);
        it.others.retain(|_, at| now < *at + REMEMBERED_FOR);
        match unfit {
            None => it.leader_fit_at = now,
            // One that is merely stopping has handed over by now.
            Some(id) if now > it.leader_fit_at + DISK_STALL / 2 => _ = it.others.insert(id, now),
            Some(_) => {}
        }
    }

    /// If every replica is as hindered, the leadership stays where it is.
    pub(super) fn unhindered_successor(&self) -> Option<ReplicaId> {
        let Hindrance { free_at, others, .. } = &self.hindrance;
        let hindered_for = self.now - *free_at;
        if hindered_for <= DISK_STALL {
            return None;
        }
        let is_fit = |&id: &ReplicaId| id != self.id && self.is_ready(id) && !self.candidacy_of(id).is_unfit;
        let was_held_up = |id| !self.awaits_room && others.contains_key(&id);
        let successor = self.roster().voters().filter(is_fit).min_by_key(|&id| (was_held_up(id), self.rank_of(id)))?;
        let doubts =
            if was_held_up(successor) { 2 } else { others.keys().filter(|&&id| was_held_up(id)).take(2).count() };
        let patience = DISK_STALL * PATIENCE_FACTOR.pow(doubts as u32) + self.cost_of_a_change();
        (hindered_for > patience).then_some(successor)
    }
}

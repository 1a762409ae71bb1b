//! A handler's questions to the key store: how many are out, and whether they are being answered.

use std::{collections::BTreeSet, mem, time::Duration};

use crate::{HashSet, LookUp, Ticket, tuning::LOOK_UP_STALL};

#[derive(Default)]
pub(in crate::handler) struct LookUps {
    unsent: Vec<LookUp>,
    unanswered: usize,
    /// The reads whose look-ups have been issued, whether or not their callers still wait.
    pub(super) fetching_reads: HashSet<Ticket>,
    /// Those that await a turn.
    pub(super) queued_reads: BTreeSet<Ticket>,
    /// When the key store last answered, or last had nothing to answer.
    heard_at: Duration,
    is_stalled: bool,
}

impl LookUps {
    /// Whether or not their callers still wait.
    pub(in crate::handler) fn len(&self) -> usize {
        self.unsent.len() + self.unanswered
    }

    pub(in crate::handler) fn fetching_reads(&self) -> usize {
        self.fetching_reads.len()
    }

    pub(super) fn push(&mut self, look_up: LookUp) {
        self.unsent.push(look_up);
    }

    pub(in crate::handler) fn take_unsent(&mut self, now: Duration) -> Option<Vec<LookUp>> {
        if self.unsent.is_empty() {
            return None;
        }
        if self.unanswered == 0 {
            self.heard_at = now;
        }
        self.unanswered += self.unsent.len();
        let room = Vec::with_capacity(self.unsent.len().min(1024));
        Some(mem::replace(&mut self.unsent, room))
    }

    pub(super) fn drop_unsent(&mut self) {
        for LookUp { ticket, .. } in self.unsent.drain(..) {
            self.fetching_reads.remove(&ticket);
        }
    }

    pub(super) fn note_answer(&mut self, ticket: Ticket, now: Duration) {
        self.unanswered -= 1;
        self.heard_at = now;
        if !self.fetching_reads.is_empty() {
            self.fetching_reads.remove(&ticket);
        }
    }

    /// When the key store will count as stalled, unless it answers first or does so already.
    pub(super) fn due_at(&self) -> Option<Duration> {
        (self.unanswered > 0 && !self.is_stalled).then_some(self.heard_at + LOOK_UP_STALL)
    }

    /// Whether the key store is stalled, if that has changed.
    pub(in crate::handler) fn review(&mut self, now: Duration) -> Option<bool> {
        let is_stalled = self.unanswered > 0 && now >= self.heard_at + LOOK_UP_STALL;
        (mem::replace(&mut self.is_stalled, is_stalled) != is_stalled).then_some(is_stalled)
    }
}

//! Gathers a handler's commands into parcels, and counts what they hold until they are applied.

use std::{collections::VecDeque, mem, time::Duration};

use super::{Handler, Measure, Stage};
use crate::{
    BootId,
    mail::{HandlerToReplica, Proposal, Waiter, Waiters},
    state::{Grant, Outgoing, Parcel, ParcelWriter},
    tuning::{LONGEST_GATHERING, PARCEL_SPACING},
};

/// A lone caller can have this many on their way: its submission, and its shards' answers to the one before.
const UNSPACED_PARCELS: usize = 3;
/// The spacing grows by its own length for each so many parcels in flight, since a slow commit gains nothing from more.
const PARCELS_PER_SPACING: u32 = 8;
/// A parcel this big does not wait.
pub(crate) const FULL_PARCEL_BYTES: usize = 64 << 10;
pub(crate) const FULL_PARCEL_STEPS: usize = 2048;
/// What commands cost the log: their bytes, and this much for each of their steps.
const STEP_BYTES: usize = 32;

#[derive(Clone, Copy, Default)]
pub(super) struct Weight {
    /// Of participants' messages.
    pub(super) reports: usize,
    pub(super) calls: usize,
}

pub(super) fn weigh(commands: &ParcelWriter) -> usize {
    commands.bytes() + commands.steps() * STEP_BYTES
}

/// What must happen after a participant's message has been proposed.
pub(super) enum FollowUp {
    Nothing,
    Verdict(Waiter),
    /// It must reach the log even if the replica closes first.
    Departure(Grant),
}

/// What is remembered of a parcel until it is applied.
#[derive(Default)]
struct Receipt {
    weight: Weight,
    departures: Vec<Grant>,
    proposed_at: Duration,
}

#[derive(Default)]
pub(super) struct Proposals {
    draft: ParcelWriter,
    draft_commands: u32,
    draft_waiters: Waiters,
    draft_receipt: Receipt,
    /// When the draft was first held back.
    held_since: Option<Duration>,
    sealed: Vec<(Parcel, Waiters, Receipt)>,
    in_flight: VecDeque<Receipt>,
    /// Of all three kinds together.
    weight: Weight,
}

impl Proposals {
    pub(super) fn weight(&self) -> Weight {
        self.weight
    }

    pub(super) fn is_empty(&self) -> bool {
        self.weight.calls + self.weight.reports == 0
    }

    pub(super) fn push(&mut self, command: &Outgoing, waiter: Waiter) {
        let weight = self.write(|draft| draft.push(command));
        self.draft_receipt.weight.calls += weight;
        self.weight.calls += weight;
        self.end_command(FollowUp::Verdict(waiter));
    }

    /// `write` must add one command.
    pub(super) fn push_report(&mut self, write: impl FnOnce(&mut ParcelWriter), follow_up: FollowUp) {
        let weight = self.write(write);
        self.draft_receipt.weight.reports += weight;
        self.weight.reports += weight;
        self.end_command(follow_up);
    }

    /// Returns the weight that was added.
    fn write(&mut self, write: impl FnOnce(&mut ParcelWriter)) -> usize {
        let before = weigh(&self.draft);
        write(&mut self.draft);
        weigh(&self.draft) - before
    }

    fn end_command(&mut self, follow_up: FollowUp) {
        match follow_up {
            FollowUp::Nothing => {}
            FollowUp::Verdict(waiter) => self.draft_waiters.push((self.draft_commands, waiter)),
            FollowUp::Departure(grant) => self.draft_receipt.departures.push(grant),
        }
        self.draft_commands += 1;
        if self.draft.bytes() >= FULL_PARCEL_BYTES || self.draft.steps() >= FULL_PARCEL_STEPS {
            self.seal();
        }
    }

    fn seal(&mut self) {
        // The draft keeps its list, which is warm and already big enough.
        let waiters = self.draft_waiters.drain(..).collect();
        self.sealed.push((self.draft.seal(BootId::default(), 0), waiters, mem::take(&mut self.draft_receipt)));
        self.draft_commands = 0;
    }

    /// The workers whose departures have not been applied.
    pub(super) fn into_departures(self) -> impl Iterator<Item = Grant> {
        let sealed = self.sealed.into_iter().map(|(.., receipt)| receipt);
        self.in_flight.into_iter().chain(sealed).chain([self.draft_receipt]).flat_map(|receipt| receipt.departures)
    }
}

impl Handler {
    /// When the draft is due, if it has any commands.
    pub(super) fn parcel_due_at(&self) -> Option<Duration> {
        let Proposals { draft_commands: 1.., in_flight, .. } = &self.proposals else { return None };
        let spacing = PARCEL_SPACING * (1 + in_flight.len() as u32 / PARCELS_PER_SPACING);
        let spacing = spacing.clamp(self.least_spacing(), LONGEST_GATHERING);
        let last = in_flight.back().filter(|_| in_flight.len() >= UNSPACED_PARCELS);
        Some(last.map_or(Duration::ZERO, |last| last.proposed_at + spacing))
    }

    pub(super) fn flush_proposals(&mut self) {
        if self.parcel_due_at().is_some_and(|at| at <= self.now) {
            self.proposals.seal();
        }
        let (proposals, now) = (&mut self.proposals, self.now);
        for (parcel, waiters, receipt) in proposals.sealed.drain(..) {
            let held_for = now - proposals.held_since.take().unwrap_or(now);
            if receipt.weight.calls > 0 {
                self.timings.push((Measure::Stage(Stage::Gather), held_for));
            }
            proposals.in_flight.push_back(Receipt { proposed_at: now, ..receipt });
            self.to_replica.push(HandlerToReplica::Propose(Proposal { closing: self.closing, parcel, waiters }));
        }
        if proposals.draft_commands > 0 {
            proposals.held_since.get_or_insert(now);
        }
    }

    pub(super) fn note_parcel_applied(&mut self, committed_at: Duration) {
        let Receipt { weight, proposed_at, .. } =
            self.proposals.in_flight.pop_front().expect("a parcel is applied once, and before any later closing");
        self.proposals.weight.reports -= weight.reports;
        self.proposals.weight.calls -= weight.calls;
        if weight.calls > 0 {
            self.timings.push((Measure::Stage(Stage::Commit), committed_at.saturating_sub(proposed_at)));
            self.timings.push((Measure::Stage(Stage::Apply), self.now.saturating_sub(committed_at)));
        }
    }
}

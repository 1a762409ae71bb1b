//! Carries a handler's commands to the leader, and keeps them until it sees them applied.
//!
//! A parcel is addressed to one epoch, whose leader takes it at most once. When the handler applies the opening of a
//! later epoch, a parcel that it has not yet seen applied never will be, so it can be sent again without any doubt.

use std::{collections::VecDeque, time::Duration};

use super::Waiter;
use crate::{
    BootId, Relay,
    state::{Outgoing, Parcel, ParcelWriter},
    tuning::LONGEST_GATHERING,
};

/// While this many parcels are on their way, commands gather. So parcels grow with the load, and never wait without it.
const PARCELS_IN_FLIGHT: usize = 4;
/// A parcel this big does not wait.
const FULL_PARCEL_BYTES: usize = 64 << 10;
pub(super) const FULL_PARCEL_STEPS: usize = 2048;
/// How long a parcel may go unapplied before the leader is asked whether it has it.
const REMIND_AFTER: Duration = Duration::from_millis(50);
/// What commands cost the log: their bytes, and this much for each of their steps.
const STEP_BYTES: usize = 32;

#[derive(Clone, Copy, Default)]
pub(super) struct Weight {
    /// Of participants' messages.
    pub(super) reports: usize,
    pub(super) others: usize,
}

/// A command that must wait, in a form that keeps nothing else in memory.
pub(super) struct Encoded(ParcelWriter);

impl Encoded {
    pub(super) fn new(command: &Outgoing) -> Self {
        let mut commands = ParcelWriter::default();
        commands.push(command);
        commands.shrink_to_fit();
        Self(commands)
    }

    pub(super) fn weight(&self) -> usize {
        weigh(&self.0)
    }
}

fn weigh(commands: &ParcelWriter) -> usize {
    commands.bytes() + commands.steps() * STEP_BYTES
}

struct Sealed {
    parcel: Parcel,
    weight: Weight,
    waiters: Vec<Waiter>,
}

#[derive(Default)]
struct Draft {
    commands: ParcelWriter,
    waiters: Vec<Waiter>,
    weight: Weight,
}

pub(super) struct Outbox {
    origin: BootId,
    draft: Draft,
    sealed: VecDeque<Sealed>,
    next_number: u64,
    sealed_at: Duration,
    sealed_weight: Weight,
    /// How many of the sealed parcels are believed to be with the current epoch's leader.
    sent: usize,
    /// Parcels below this number have been sent in the current epoch, and may yet commit.
    in_doubt_below: u64,
    remind_at: Duration,
    now: Duration,
}

impl Outbox {
    pub(super) fn new(origin: BootId) -> Self {
        Self {
            origin,
            draft: Draft::default(),
            sealed: VecDeque::new(),
            next_number: 0,
            sealed_at: Duration::ZERO,
            sealed_weight: Weight::default(),
            sent: 0,
            in_doubt_below: 0,
            remind_at: Duration::ZERO,
            now: Duration::ZERO,
        }
    }

    pub(super) fn weight(&self) -> Weight {
        let (sealed, draft) = (self.sealed_weight, self.draft.weight);
        Weight { reports: sealed.reports + draft.reports, others: sealed.others + draft.others }
    }

    pub(super) fn set_time(&mut self, now: Duration) {
        self.now = now;
    }

    pub(super) fn push(&mut self, command: &Outgoing, waiter: Waiter) {
        self.draft.weight.others += self.encode(command);
        self.end_command(waiter);
    }

    pub(super) fn push_report(&mut self, command: &Outgoing, waiter: Waiter) {
        self.draft.weight.reports += self.encode(command);
        self.end_command(waiter);
    }

    pub(super) fn push_encoded_report(&mut self, command: &Encoded, waiter: Waiter) {
        self.draft.commands.append(&command.0);
        self.draft.weight.reports += command.weight();
        self.end_command(waiter);
    }

    /// Returns the command's weight.
    fn encode(&mut self, command: &Outgoing) -> usize {
        let before = weigh(&self.draft.commands);
        self.draft.commands.push(command);
        weigh(&self.draft.commands) - before
    }

    fn end_command(&mut self, waiter: Waiter) {
        let draft = &mut self.draft;
        draft.waiters.push(waiter);
        if draft.commands.bytes() >= FULL_PARCEL_BYTES || draft.commands.steps() >= FULL_PARCEL_STEPS {
            self.seal();
        }
    }

    fn seal(&mut self) {
        let waiters = self.draft.waiters.drain(..).collect();
        self.sealed_weight = self.weight();
        let weight = std::mem::take(&mut self.draft.weight);
        let parcel = self.draft.commands.seal(self.origin, self.next_number);
        self.sealed.push_back(Sealed { parcel, weight, waiters });
        self.next_number += 1;
        self.sealed_at = self.now;
    }

    /// The next thing to send to the leader of the epoch that was last applied.
    pub(super) fn next_relay(&mut self) -> Option<Relay> {
        let now = self.now;
        let is_due = self.sealed.len() < PARCELS_IN_FLIGHT || now >= self.sealed_at + LONGEST_GATHERING;
        if is_due && !self.draft.waiters.is_empty() {
            self.seal();
        }
        let oldest = self.sealed.front()?.parcel.number;
        if let Some(Sealed { parcel, .. }) = self.sealed.get(self.sent) {
            if self.sent == 0 {
                self.remind_at = now + REMIND_AFTER;
            }
            self.sent += 1;
            self.in_doubt_below = self.in_doubt_below.max(parcel.number + 1);
            return Some(Relay::Parcel { oldest, parcel: parcel.clone() });
        }
        (now >= self.remind_at).then(|| {
            self.remind_at = now + REMIND_AFTER;
            Relay::Sent { oldest, next: self.next_number }
        })
    }

    pub(super) fn resend_from(&mut self, number: u64) {
        self.sent = self.sent.min(self.sealed.partition_point(|sealed| sealed.parcel.number < number));
    }

    pub(super) fn open_epoch(&mut self) {
        self.sent = 0;
        self.in_doubt_below = 0;
    }

    /// Who waits for each command of a parcel that has been applied. Nobody does, if it was abandoned.
    pub(super) fn applied(&mut self, number: u64) -> Vec<Waiter> {
        let Some(Sealed { parcel, weight, waiters }) =
            self.sealed.pop_front_if(|sealed| sealed.parcel.number <= number)
        else {
            return Vec::new();
        };
        assert_eq!(parcel.number, number, "a handler's parcels are applied in order");
        self.sealed_weight.reports -= weight.reports;
        self.sealed_weight.others -= weight.others;
        self.sent = self.sent.saturating_sub(1);
        self.remind_at = self.now + REMIND_AFTER;
        waiters
    }

    pub(super) fn waiters(&self) -> impl Iterator<Item = Waiter> {
        self.sealed.iter().flat_map(|sealed| &sealed.waiters).chain(&self.draft.waiters).copied()
    }

    /// Drops everything. Returns those whose commands may be applied all the same.
    pub(super) fn abandon(&mut self) -> Vec<Waiter> {
        let sealed = std::mem::take(&mut self.sealed);
        let in_doubt = sealed.into_iter().take_while(|sealed| sealed.parcel.number < self.in_doubt_below);
        let waiters = in_doubt.flat_map(|sealed| sealed.waiters).collect();
        *self = Self { next_number: self.next_number, now: self.now, ..Self::new(self.origin) };
        waiters
    }
}

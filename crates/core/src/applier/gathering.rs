//! Holds busy shards' deliveries back for a moment, so that more of them share a message.
//!
//! Each message brings a report, which every replica applies, and both pass through a gateway. A decision waits for a
//! prepare to travel with. Under a heavy load prepares wait too, for the end of a short *period* of the log's time. So every
//! replica sends them after the same entry, and a transaction waits once, wherever its shards are attached.
//! `journal/decisions/lean-applier.md` has the measurements.

use std::{mem, time::Duration};

use crate::{
    LogTime,
    state::{DeliveryKind, ShardId},
    tuning::{DECISION_DELAY, PREPARE_PERIODS},
};

/// Participants are busy if they are sent more messages than this between two sweeps. Only then is anything held.
pub(super) const BUSY_MESSAGES: usize = 50;
const SWEEP_EVERY: Duration = DECISION_DELAY.checked_div(2).expect("two is not zero");
/// Shards that each get this many prepares between two sweeps have several in every entry, so waiting would save little.
const PREPARES_THAT_SHARE: usize = 40;
/// A period is ended this long after it should have been, if no entry comes to do that.
const ENTRY_OVERDUE: Duration = Duration::from_millis(2);

/// The most urgent of what a shard has not been sent.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Held {
    #[default]
    Nothing,
    Decision,
    /// It has waited through one sweep.
    OldDecision,
    Prepare,
}

#[derive(Default)]
pub(super) struct Gathering {
    /// By the shard's index. It has every shard that has been attached here.
    held: Vec<Held>,
    /// Every shard that holds anything is in one of these. So may be others, which have been sent a message since.
    with_decisions: Vec<ShardId>,
    with_prepares: Vec<ShardId>,

    sweep_at: Duration,
    messages_since_sweep: usize,
    /// For all shards, wherever they are attached.
    prepares_since_sweep: usize,
    is_busy: bool,

    /// Zero unless the load is heavy.
    period: Duration,
    /// By the log's time, and at the latest by the monotonic clock.
    period_ends: (LogTime, Duration),
}

impl Gathering {
    pub(super) fn due_at(&self) -> Option<Duration> {
        let sweep = (self.is_busy || !self.with_decisions.is_empty()).then_some(self.sweep_at);
        let prepares = (!self.with_prepares.is_empty()).then_some(self.period_ends.1);
        sweep.into_iter().chain(prepares).min()
    }

    pub(super) fn is_busy(&self) -> bool {
        self.is_busy
    }

    pub(super) fn attach(&mut self, shard: ShardId) {
        self.held.resize(self.held.len().max(shard.index() + 1), Held::Nothing);
    }

    #[inline(always)]
    pub(super) fn count(&mut self, kind: DeliveryKind) {
        self.prepares_since_sweep += usize::from(kind == DeliveryKind::Prepare);
    }

    #[inline(always)]
    pub(super) fn hold(&mut self, shard: ShardId, kind: DeliveryKind) {
        let held = &mut self.held[shard.index()];
        match (kind, *held) {
            (DeliveryKind::Decision, Held::Nothing) => {
                *held = Held::Decision;
                self.with_decisions.push(shard);
            }
            (DeliveryKind::Decision, _) | (DeliveryKind::Prepare, Held::Prepare) => {}
            (DeliveryKind::Prepare, _) => {
                *held = Held::Prepare;
                self.with_prepares.push(shard);
            }
        }
    }

    /// A participant, which may be this shard, has been sent all that it is owed, or will be once it asks for more.
    pub(super) fn note_message(&mut self, shard: Option<ShardId>) {
        self.messages_since_sweep += 1;
        if let Some(shard) = shard {
            self.held[shard.index()] = Held::Nothing;
        }
    }

    /// The shards whose deliveries have waited for long enough. `shards` is how many the cluster has.
    pub(super) fn take_due(&mut self, time: LogTime, shards: usize, now: Duration) -> Vec<ShardId> {
        let mut due = if now >= self.sweep_at { self.sweep(shards, now) } else { Vec::new() };
        if time >= self.period_ends.0 || now >= self.period_ends.1 {
            let into_period = time.0.checked_rem(self.period.as_micros() as u64).unwrap_or(0);
            let left = self.period - Duration::from_micros(into_period);
            self.period_ends = (time + left, now + left + ENTRY_OVERDUE);
            for shard in self.with_prepares.drain(..) {
                if self.held[shard.index()] == Held::Prepare {
                    self.held[shard.index()] = Held::Nothing;
                    due.push(shard);
                }
            }
        }
        due
    }

    /// Measures the load, and returns the shards whose decisions have found no prepare.
    fn sweep(&mut self, shards: usize, now: Duration) -> Vec<ShardId> {
        // A sweep that comes late follows a quiet spell.
        self.is_busy = mem::take(&mut self.messages_since_sweep) > BUSY_MESSAGES && now < self.sweep_at + SWEEP_EVERY;
        self.sweep_at = now + SWEEP_EVERY;

        let prepares = mem::take(&mut self.prepares_since_sweep);
        let per_second = prepares * 1000 / SWEEP_EVERY.as_millis() as usize;
        let is_worthwhile = self.is_busy && prepares < PREPARES_THAT_SHARE * shards;
        let step = PREPARE_PERIODS.into_iter().rfind(|&(above, _)| is_worthwhile && per_second > above);
        self.period = step.map_or(Duration::ZERO, |(_, period)| period);

        let mut due = Vec::new();
        self.with_decisions.sort_unstable_by_key(|shard| shard.index());
        self.with_decisions.dedup();
        self.with_decisions.retain(|&shard| {
            let held = &mut self.held[shard.index()];
            match *held {
                Held::Decision => *held = Held::OldDecision,
                Held::OldDecision => {
                    *held = Held::Nothing;
                    due.push(shard);
                }
                Held::Nothing | Held::Prepare => {}
            }
            *held == Held::OldDecision
        });
        due
    }
}

//! An operator's limits on a queue: a pause, how many of its jobs run at once, and how often they start.
//!
//! They count attempts as the log starts them, so they hold through a failover. The rate is kept by the generic cell rate
//! algorithm (ITU-T I.371): each start takes the next of evenly spaced *slots* in the log's time. Offers are spaced in
//! the same way by themselves, ahead of their starts, so that the time that a claim takes does not lower the rate.

use std::{ops::RangeInclusive, time::Duration};

use gavel_types::{Code, LogTime, Name, Refusal};
use serde::{Deserialize, Serialize};

use super::{NotReady, QueueId, Queues};
use crate::{State, Verdict, budget::Budget, limits::LIMITED_QUEUES};

/// Unused slots are kept for this long. It must cover the time between two entries, or a queue falls short of its rate.
/// It is also the whole burst that idleness or an outage earns.
const BURST: Duration = Duration::from_millis(100);
/// A worker may be kept waiting this long for the sake of a start that a rate does not allow yet.
pub(crate) const SOON: Duration = Duration::from_secs(1);
const RATES: RangeInclusive<f64> = 0.001..=1e9;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct QueueLimits {
    pub paused: bool,
    pub max_running: Option<u32>,
    pub max_per_s: Option<f64>,
}

/// `None` leaves a limit as it is, and `Some(None)` lifts it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct QueueChange {
    pub paused: Option<bool>,
    pub max_running: Option<Option<u32>>,
    pub max_per_s: Option<Option<f64>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Limiter {
    pub(super) limits: QueueLimits,
    /// The slot of the latest start, from the beginning of the log's time.
    last_slot: Option<Duration>,
    /// The next slot, from the start that found it in the future until its timer has been taken up.
    throttled_until: Option<LogTime>,
}

impl QueueLimits {
    fn with(self, change: QueueChange) -> Result<Self, Refusal> {
        let changed = Self {
            paused: change.paused.unwrap_or(self.paused),
            max_running: change.max_running.unwrap_or(self.max_running),
            max_per_s: change.max_per_s.unwrap_or(self.max_per_s),
        };
        if changed.max_running == Some(0) {
            Err(Refusal::new(Code::Invalid, "max_running must be at least 1; to start no jobs, pause the queue"))
        } else if changed.max_per_s.is_some_and(|rate| !RATES.contains(&rate)) {
            Err(Refusal::new(Code::Invalid, format!("max_per_s must be from {} to {}", RATES.start(), RATES.end())))
        } else {
            Ok(changed)
        }
    }
}

impl Limiter {
    fn interval(&self) -> Option<Duration> {
        self.limits.max_per_s.map(|rate| Duration::from_nanos((1e9 / rate).ceil() as u64))
    }

    /// The slot that would be taken now, if this one was the `last`.
    fn next_slot(&self, last: Option<Duration>, now: LogTime) -> Option<Duration> {
        let (interval, now) = (self.interval()?, now.since(LogTime(0)));
        let next = last.map(|last| last + interval).filter(|&next| next + BURST >= now);
        let whole_slots_kept = (BURST.as_nanos() / interval.as_nanos()) as u32;
        Some(next.unwrap_or(now.saturating_sub(interval * whole_slots_kept)))
    }

    fn holds_back(&self, running: usize) -> bool {
        self.limits.paused
            || self.throttled_until.is_some()
            || self.limits.max_running.is_some_and(|most| running >= most as usize)
    }
}

impl Queues {
    pub(crate) fn limits(&self, id: QueueId) -> QueueLimits {
        self.record(id).limiter.as_ref().map(|limiter| limiter.limits).unwrap_or_default()
    }

    #[inline]
    pub(crate) fn is_limited(&self, id: QueueId) -> bool {
        self.readiness[id.index()].is_limited
    }

    /// The time between two starts, if it has a rate.
    #[inline]
    pub(super) fn interval(&self, id: QueueId) -> Option<Duration> {
        self.record(id).limiter.as_ref()?.interval()
    }

    fn running_or_offered(&self, id: QueueId) -> usize {
        let held = self.held_places.get(self.name(id)).unwrap_or(&0);
        self.running(id) + self.record(id).not_ready[NotReady::Offered as usize] + held
    }

    /// Keeps a place under `max_running` for a handler that may be running, and whose job is not.
    pub(crate) fn hold_place(&mut self, queue: &Name) {
        *self.held_places.entry(queue.clone()).or_default() += 1;
        if let Some(id) = self.find(queue.as_str()) {
            self.review_limits(id);
        }
    }

    /// Returns the queue if its limits allow a start that they did not before.
    pub(crate) fn free_place(&mut self, queue: &Name) -> Option<QueueId> {
        let held = self.held_places.get_mut(queue).expect("a place has been held");
        *held -= 1;
        if *held == 0 {
            self.held_places.remove(queue);
        }
        let id = self.find(queue.as_str())?;
        self.review_limits(id).then_some(id)
    }

    /// How many more jobs it may run, leaving its rate aside.
    pub(crate) fn room_to_run(&self, id: QueueId) -> usize {
        match self.limits(id) {
            QueueLimits { paused: true, .. } => 0,
            limits => (limits.max_running.unwrap_or(u32::MAX) as usize).saturating_sub(self.running_or_offered(id)),
        }
    }

    /// Whether a start now would [soon](Self::imminent_start) be followed by another.
    pub(crate) fn can_spare_a_start(&self, id: QueueId) -> bool {
        self.room_to_run(id) > 1 && self.interval(id).is_none_or(|interval| interval <= SOON)
    }

    /// When it may start a job, if only its rate holds it back, and not for long.
    pub(crate) fn imminent_start(&self, id: QueueId, now: LogTime) -> Option<LogTime> {
        let until = self.record(id).limiter.as_ref().and_then(|limiter| limiter.throttled_until);
        until.filter(|until| self.room_to_run(id) > 0 && until.since(now) <= SOON)
    }

    /// Whether its limits allow no start now.
    pub(crate) fn is_held_back(&self, id: QueueId) -> bool {
        self.readiness[id.index()].is_held_back
    }

    /// Follows a change to a queue that has limits. Returns whether they have ceased to hold it back.
    pub(super) fn review_limits(&mut self, id: QueueId) -> bool {
        let (queue, running) = (self.record(id), self.running_or_offered(id));
        let is_held_back = queue.limiter.as_ref().is_some_and(|limiter| limiter.holds_back(running));
        std::mem::replace(&mut self.readiness[id.index()].is_held_back, is_held_back) && !is_held_back
    }

    pub(super) fn set_limiter(&mut self, id: QueueId, limiter: Option<Limiter>) {
        self.readiness[id.index()].is_limited = limiter.is_some();
        let queue = &mut self.records[id.index()];
        if let Some(earlier) = queue.limiter.take() {
            self.limited -= 1;
            if let Some(until) = earlier.throttled_until {
                self.throttled.remove(&(until, queue.name.clone()));
            }
        }
        if let Some(limiter) = limiter {
            self.limited += 1;
            self.throttled.extend(limiter.throttled_until.map(|until| (until, queue.name.clone())));
            queue.limiter = Some(Box::new(limiter));
        }
        self.review_limits(id);
    }

    fn change_limiter(&mut self, id: QueueId, now: LogTime, change: impl FnOnce(&mut Limiter)) {
        let mut limiter = self.record(id).limiter.as_deref().cloned().unwrap_or_default();
        change(&mut limiter);
        let free = limiter.next_slot(self.last_offer(id).or(limiter.last_slot), now);
        limiter.throttled_until = free.map(|it| LogTime(it.as_nanos().div_ceil(1000) as u64)).filter(|&it| it > now);
        self.set_limiter(id, Some(limiter).filter(|limiter| limiter.limits != QueueLimits::default()));
    }

    #[cold]
    pub(super) fn take_slot(&mut self, id: QueueId, now: LogTime) {
        if self.limits(id).max_per_s.is_some() {
            self.change_limiter(id, now, |limiter| limiter.last_slot = limiter.next_slot(limiter.last_slot, now));
        }
    }

    fn last_offer(&self, id: QueueId) -> Option<Duration> {
        self.paces.get(self.name(id))?.last_offer
    }

    fn set_last_offer(&mut self, id: QueueId, slot: Option<Duration>, now: LogTime) {
        if slot != self.last_offer(id) {
            self.paces.entry(self.name(id).clone()).or_default().last_offer = slot;
            self.change_limiter(id, now, |_| {});
        }
    }

    /// Follows an offer, or a start that had none. Only the starts need be spaced while no offer stands.
    #[inline]
    pub(crate) fn note_placed(&mut self, id: QueueId, now: LogTime) {
        let queue = self.record(id);
        if let Some(limiter) = &queue.limiter {
            let slot = limiter.next_slot(self.last_offer(id).or(limiter.last_slot), now);
            self.set_last_offer(id, slot.filter(|_| queue.not_ready[NotReady::Offered as usize] > 0), now);
        }
    }

    /// For an offer that has come to nothing.
    pub(crate) fn give_slot_back(&mut self, id: QueueId, now: LogTime) {
        let earlier =
            self.last_offer(id).zip(self.interval(id)).and_then(|(last, interval)| last.checked_sub(interval));
        self.set_last_offer(id, earlier, now);
    }

    /// For a claim that has come before its start, behind so many others. Offers are put off by as long as any claim
    /// waits, or a lead that they had gained while claims were slow would last, and every claim would be early.
    pub(crate) fn put_offers_off(&mut self, id: QueueId, early_by: Duration, ahead: u32, now: LogTime) {
        let limiter = self.record(id).limiter.as_ref().expect("only a rate makes a claim early");
        let next = limiter.next_slot(self.last_offer(id).or(limiter.last_slot), now);
        let (next, interval) = next.zip(limiter.interval()).expect("it has a rate");
        let from = now.since(LogTime(0));
        let until = from + early_by + interval * ahead;
        let pace = self.paces.entry(self.name(id).clone()).or_default();
        let delay = until.saturating_sub(from.max(pace.put_off_through));
        pace.put_off_through = until.max(pace.put_off_through);
        self.set_last_offer(id, Some((next + delay).saturating_sub(interval)), now);
    }

    /// For an offer whose claim the limits have refused, so that the next is not made until they would allow it.
    pub(crate) fn space_offers_by_starts(&mut self, id: QueueId, now: LogTime) {
        self.set_last_offer(id, None, now);
    }

    /// How long until its rate allows a start. Where there have been offers, that can be after it allows another.
    pub(crate) fn wait_to_start(&self, id: QueueId, now: LogTime) -> Duration {
        let slot = self.record(id).limiter.as_ref().and_then(|limiter| limiter.next_slot(limiter.last_slot, now));
        slot.unwrap_or_default().saturating_sub(now.since(LogTime(0)))
    }

    pub(crate) fn next_slot(&self) -> Option<LogTime> {
        self.throttled.first().map(|&(until, _)| until)
    }
}

impl State {
    pub fn queue_limits(&self, name: &str) -> QueueLimits {
        self.queues.find(name).map(|id| self.queues.limits(id)).unwrap_or_default()
    }

    pub(crate) fn limit_queue(&mut self, name: &Name, change: QueueChange) -> Verdict {
        let before = self.queue_limits(name);
        let limits = match before.with(change) {
            Ok(limits) if limits == before => return Verdict::Done,
            Ok(limits) => limits,
            Err(refusal) => return Verdict::Refused(refusal),
        };
        if before == QueueLimits::default() && self.queues.limited >= LIMITED_QUEUES {
            let detail = format!("at most {LIMITED_QUEUES} queues can be paused or have limits; lift those of another");
            return Verdict::Refused(Refusal::new(Code::Overloaded, detail));
        }

        let id = self.queues.find_or_add(name.as_str().into());
        self.queues.change_limiter(id, self.head.time, |limiter| limiter.limits = limits);
        if limits.max_per_s.is_none() {
            self.queues.paces.remove(name);
        }
        self.check_queue_later(id);
        self.queues.forget_if_unused(id);
        Verdict::Done
    }

    /// Lets the queues whose next slots have come start jobs again.
    pub(crate) fn end_throttles(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some((_, name)) = self.queues.throttled.first().filter(|(until, _)| *until <= self.head.time)
        {
            budget.spend(1);
            let id = self.queues.find(name).expect("a queue with limits is kept");
            self.queues.change_limiter(id, self.head.time, |_| {});
            self.check_queue_later(id);
        }
    }
}

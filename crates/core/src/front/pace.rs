//! How far apart a crowded front spaces its messages, and asks its streams to space theirs.
//!
//! Thousands of quiet streams send a packet for each item, so batches never form by themselves, and a network that is
//! full stays full. The front sees its queues in how long its parcels take. The longer that is, the longer items wait
//! for company, until the network has room again. The wait is no part of a parcel's trip, so it does not feed itself.

use std::time::Duration;

use super::Patience;

/// Fewer streams than this cannot fill a network without forming batches.
pub(super) const CROWD: usize = 100;
/// A trip this quick has met no queue worth avoiding.
const QUICK: Duration = Duration::from_millis(10);
/// Nor has one within this many times the quickest yet, where the replicas are far apart or their disks are slow.
const SPREAD: u32 = 3;
const RISES_WITHIN: Duration = Duration::from_millis(100);
/// Any sooner, and the queues would fill and empty by turns.
const FALLS_WITHIN: Duration = Duration::from_secs(3);
/// By then a shard's messages are too few to matter.
const SLOWEST_FOR_SHARDS: Duration = Duration::from_millis(100);
const SLOWEST_FOR_WORKERS: Duration = Duration::from_millis(500);
/// A client's requests are far apart, so only a long wait finds them company. That is the last resort.
const CLIENTS_WAIT_FROM: Duration = Duration::from_millis(250);
/// Trips that are so slow for this long are no hiccup, and the clients' pace is then firm.
const FIRM_AFTER: Duration = Duration::from_secs(1);
/// That time counts up to twice as much, and wears off at one part in this many of the time that passes.
const WEAR: u32 = 20;
/// The network is then at its very limit, and only a slow fall leaves it any room for a fault.
const FIRM_FALLS_WITHIN: Duration = Duration::from_secs(15);
/// For the same reason, a firm pace lasts until the delay is this short.
const FIRM_FROM: Duration = Duration::from_millis(100);
/// Everybody is paced as slowly as can be well before this, and more would only take longer to fall.
const LONGEST_DELAY: Duration = Duration::from_millis(425);

#[derive(Clone, Copy, Default)]
pub(super) struct Pace {
    /// How much longer than quick the trips have lately been.
    delay: Duration,
    quickest: Option<Duration>,
    /// For how long they have been slow enough to make clients wait, less what has worn off.
    slow_for: Duration,
    /// It is then as slow as can be here too, whatever the trips say.
    pub(super) is_firm_elsewhere: bool,
}

impl Pace {
    pub(super) const SLOWEST: Duration = Duration::from_secs(1);

    /// `trip` is how long a parcel takes now, `elapsed` after the last time.
    pub(super) fn observe(&mut self, trip: Duration, streams: usize, elapsed: Duration) {
        self.quickest = self.quickest.into_iter().chain([trip]).filter(|trip| !trip.is_zero()).min();
        let quick = QUICK.max(SPREAD * self.quickest.unwrap_or_default());
        let delay = if streams >= CROWD { trip.saturating_sub(quick) } else { Duration::ZERO };
        self.slow_for = match self.slow_for {
            so_far if delay > clients_wait_from(self.needs_to_be_firm()) => (so_far + elapsed).min(2 * FIRM_AFTER),
            so_far => so_far.saturating_sub(elapsed / WEAR),
        };
        // With no streams, it has no trips to judge by.
        let has_room = trip <= quick && streams > 0;
        let within = match self.delay {
            lately if delay > lately => RISES_WITHIN,
            _ if self.needs_to_be_firm() && !has_room => FIRM_FALLS_WITHIN,
            _ => FALLS_WITHIN,
        };
        let weight = elapsed.div_duration_f64(within + elapsed);
        self.delay = (self.delay.mul_f64(1.0 - weight) + delay.min(Self::SLOWEST).mul_f64(weight)).min(LONGEST_DELAY);
    }

    /// For a rush that is known to be coming. By the time that trips had shown it, packets would have been lost.
    pub(super) fn brace(&mut self) {
        (self.delay, self.slow_for) = (LONGEST_DELAY, 2 * FIRM_AFTER);
    }

    pub(super) fn needs_to_be_firm(self) -> bool {
        self.delay > FIRM_FROM && self.slow_for >= FIRM_AFTER
    }

    pub(super) fn is_firm(self) -> bool {
        self.needs_to_be_firm() || self.is_firm_elsewhere
    }

    fn delay(self) -> Duration {
        if self.is_firm_elsewhere { LONGEST_DELAY } else { self.delay }
    }

    /// The least time between two messages to one shard.
    pub(super) fn for_shards(self) -> Duration {
        (2 * self.delay()).min(SLOWEST_FOR_SHARDS)
    }

    /// A worker with no job left has no result to hold back, so this keeps none idle for long.
    pub(super) fn for_workers(self) -> Duration {
        (12 * self.delay()).min(SLOWEST_FOR_WORKERS)
    }

    pub(super) fn for_clients(self) -> Duration {
        (8 * self.delay().saturating_sub(clients_wait_from(self.is_firm()))).min(Self::SLOWEST)
    }

    /// About twice what a transaction takes, so that few need a sign of life.
    pub(super) fn patience(self) -> Patience {
        Patience::of(12 * self.delay())
    }
}

fn clients_wait_from(is_firm: bool) -> Duration {
    if is_firm { FIRM_FROM } else { CLIENTS_WAIT_FROM }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(mut pace: Pace, seconds: u32, trip_ms: u64, streams: usize) -> Pace {
        let (trip, sweep) = (Duration::from_millis(trip_ms), Duration::from_millis(20));
        (0..50 * seconds).for_each(|_| pace.observe(trip, streams, sweep));
        pace
    }

    #[test]
    fn a_hiccup_makes_no_pace_firm() {
        let calm = after(Pace::default(), 1, 2, 5000);
        let mut hiccup = calm;
        (0..25).for_each(|_| hiccup.observe(Duration::from_secs(1), 5000, Duration::from_millis(20)));
        assert!(!hiccup.is_firm() && after(hiccup, 3, 2, 5000).for_clients().is_zero());
        assert!(after(after(calm, 3, 500, 5000), 3, 2, 5000).is_firm());
    }

    #[test]
    fn quick_trips_end_a_firm_pace_within_five_seconds_however_few_the_streams() {
        let mut braced = after(Pace::default(), 1, 2, 5000);
        braced.brace();
        for streams in [5000, 40, 1] {
            assert!(after(braced, 5, 2, streams).for_clients().is_zero(), "with {streams} streams");
        }
        // A front that has sent everybody away has seen nothing to say that there is room.
        assert!(after(braced, 15, 0, 0).is_firm() && after(braced, 15, 200, 40).is_firm());
    }

    #[test]
    fn a_borrowed_pace_is_firm_at_once_and_leaves_nothing_behind() {
        let borrowed = after(Pace { is_firm_elsewhere: true, ..Pace::default() }, 5, 2, 5000);
        assert!(borrowed.is_firm() && borrowed.for_clients() == Pace::SLOWEST);
        // Or fronts would keep each other firm for ever.
        assert!(!borrowed.needs_to_be_firm());
        assert!(Pace { is_firm_elsewhere: false, ..borrowed }.for_workers().is_zero());
    }

    #[test]
    fn a_borrowed_pace_does_not_lower_the_bar_for_a_firm_one_of_its_own() {
        let calm = after(Pace::default(), 1, 2, 5000);
        for is_firm_elsewhere in [false, true] {
            assert!(!after(Pace { is_firm_elsewhere, ..calm }, 5, 150, 5000).needs_to_be_firm());
        }
    }

    #[test]
    fn only_a_crowd_with_slow_trips_waits_and_clients_last_of_all() {
        let waits = |pace: Pace| [pace.for_shards(), pace.for_workers(), pace.for_clients()].map(|it| it.as_millis());
        let calm = after(Pace::default(), 1, 2, 5000);
        assert_eq!(waits(after(calm, 1, 5, 5000)), [0, 0, 0]);
        assert_eq!(waits(after(calm, 1, 900, 10)), [0, 0, 0]);
        assert_eq!(waits(after(calm, 1, 100, 5000)), [100, 500, 0]);
        let swamped = after(calm, 1, 60_000, 5000);
        assert_eq!(waits(swamped), [100, 500, 1000]);
        assert_eq!(waits(after(swamped, 30, 5, 5000)), [0, 0, 0]);
    }
}

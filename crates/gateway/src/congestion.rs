//! Congestion control: a gateway whose own network is full has fewer, larger frames sent, both ways.
//!
//! Thousands of quiet streams need a packet for each item, so batches never form by themselves. Worse, a late answer
//! brings a ping, and a late ping a new connection, so delay adds to the load that caused it (congestion collapse,
//! RFC 896). The signal is a *standing queue*, as in CoDel: the least delay that the better links had over an interval. A slow
//! replica does not show in that. The response is one figure, the time between two frames on a stream. It grows for
//! as long as the queue stands, so a hiccup costs little, and otherwise it decays.

use std::time::Duration;

use crate::tuning::{
    CONGESTION_HALF_LIFE, CONGESTION_TARGET, FAILOVER_DELAY, LONGEST_FRAME_SPACING, LONGEST_PING_AFTER, PING_EVERY,
};

/// Long enough to hold several of each link's pings.
const INTERVAL: Duration = PING_EVERY.saturating_mul(5);

/// A few hundred frames a second fill no network, so a gateway with few streams gains nothing by making them wait long.
const SPACING_PER_STREAM: Duration = Duration::from_millis(3);

#[derive(Clone, Copy, Default)]
pub(crate) struct Congestion {
    /// The least queueing delay in the current interval, and how long that interval has lasted.
    least_delay: Option<Duration>,
    interval: Duration,
    spacing: Duration,
    /// Answers have come late. Links that have been cut look like a queue too, until they time out, but bring none.
    is_confirmed: bool,
}

impl Congestion {
    /// `delay` is the network's queueing delay, if any link answers, `elapsed` after the last call.
    pub(crate) fn observe(&mut self, delay: Option<Duration>, streams: usize, elapsed: Duration) {
        self.least_delay = self.least_delay.into_iter().chain(delay).min();
        self.interval += elapsed;
        if self.interval < INTERVAL {
            return;
        }
        let interval = std::mem::take(&mut self.interval);
        self.spacing = self.spacing.min(SPACING_PER_STREAM * streams as u32);
        let Some(standing_delay) = self.least_delay.take() else { return };
        self.spacing = if standing_delay > CONGESTION_TARGET {
            // A queue this long is about to lose packets, and each stream that loses one dials.
            let is_overflowing = standing_delay > FAILOVER_DELAY && self.spacing >= CONGESTION_TARGET;
            let factor = match (is_overflowing, self.spacing > 2 * INTERVAL) {
                (true, _) => 4.0,
                (false, false) => 2.0,
                // Streams hear of a change only with their next frame. Doubling meanwhile would always overshoot.
                (false, true) => 1.15,
            };
            self.spacing
                .mul_f64(factor)
                .clamp(CONGESTION_TARGET / 2, LONGEST_FRAME_SPACING)
                .min(SPACING_PER_STREAM * streams as u32)
        } else {
            self.spacing.mul_f64(0.5f64.powf(interval.div_duration_f64(CONGESTION_HALF_LIFE)))
        };
    }

    /// `delay` is the queueing delay that the latest answers had. Without a home, what those have not confirmed is
    /// dropped, or the slack would slow the streams' search for the whole outage.
    pub(crate) fn confirm(&mut self, delay: Option<Duration>, has_home: bool) {
        self.is_confirmed = delay > Some(CONGESTION_TARGET) || (self.is_confirmed && self.is_congested());
        if !has_home && !self.is_confirmed && self.is_congested() {
            self.spacing = Duration::ZERO;
        }
    }

    /// The least time between two frames on a client's stream, in whole milliseconds, so that it comes to an end.
    pub(crate) fn frame_spacing(self) -> Duration {
        Duration::from_millis(self.spacing.as_millis() as u64)
    }

    /// The same for shards, whom every transaction waits for, and for the pings on links. They are few.
    pub(crate) fn urgent_frame_spacing(self) -> Duration {
        self.frame_spacing().min(FAILOVER_DELAY)
    }

    /// The same for a link. Its frames would otherwise shrink to one call each whenever the queue has gone.
    pub(crate) fn link_frame_spacing(self) -> Duration {
        (self.frame_spacing() / 8).min(CONGESTION_TARGET / 2)
    }

    /// How much later than usual an answer may be without anything having failed.
    pub(crate) fn slack(self) -> Duration {
        (2 * self.frame_spacing()).min(LONGEST_PING_AFTER)
    }

    pub(crate) fn is_congested(self) -> bool {
        self.spacing > CONGESTION_TARGET
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TICK;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    fn after(mut congestion: Congestion, time: Duration, delay: impl Fn(u32) -> Option<Duration>) -> Congestion {
        for tick in 0..time.div_duration_f64(TICK) as u32 {
            congestion.observe(delay(tick), 1000, TICK);
        }
        congestion
    }

    fn congested() -> Congestion {
        after(Congestion::default(), ms(1300), |_| Some(ms(30)))
    }

    #[test]
    fn a_standing_queue_brings_the_longest_spacing_and_a_long_one_within_a_second() {
        assert_eq!(after(Congestion::default(), ms(600), |_| Some(ms(150))).frame_spacing(), LONGEST_FRAME_SPACING);
        assert_eq!(congested().frame_spacing(), LONGEST_FRAME_SPACING);
        assert_eq!(congested().urgent_frame_spacing(), FAILOVER_DELAY);
    }

    #[test]
    fn a_queue_that_keeps_emptying_is_no_congestion() {
        let bursts = |tick| Some(if tick % 16 == 0 { ms(1) } else { ms(80) });
        assert_eq!(after(Congestion::default(), ms(10_000), bursts).frame_spacing(), Duration::ZERO);
    }

    #[test]
    fn a_few_streams_are_never_made_to_wait_long() {
        let mut congestion = congested();
        congestion.observe(Some(ms(900)), 4, INTERVAL);
        assert_eq!(congestion.frame_spacing(), ms(12));
    }

    #[test]
    fn a_hiccup_costs_little_however_long_its_queue() {
        assert!(after(Congestion::default(), ms(200), |_| Some(ms(900))).frame_spacing() <= ms(20));
    }

    #[test]
    fn the_spacing_ends_once_the_queue_has_gone_but_not_while_no_link_gets_through() {
        assert_eq!(after(congested(), ms(20_000), |_| Some(ms(1))).frame_spacing(), Duration::ZERO);
        assert_eq!(after(congested(), ms(20_000), |_| None).frame_spacing(), LONGEST_FRAME_SPACING);
    }
}

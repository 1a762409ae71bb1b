//! Notices a gateway whose links carry pings but not work, as behind a wrong MTU.
//!
//! Each idle link then looks perfect, and falls silent as soon as it becomes the home. No one link shows the trouble, so
//! the silences of one home after another are added up.

use std::time::Duration;

use crate::tuning::FAILOVER_DELAY;

/// A new home takes [`FAILOVER_DELAY`] to count as silent, so one that lasts this long has got its work through.
const ENDS_AFTER: Duration = FAILOVER_DELAY.saturating_mul(3);
/// Anything shorter is explained by one or two failed replicas.
const COUNTS_AFTER: Duration = FAILOVER_DELAY.saturating_mul(2);

#[derive(Default)]
pub(crate) struct Stall {
    /// When the home was first and last seen silent.
    span: Option<(Duration, Duration)>,
}

impl Stall {
    pub(crate) fn observe(&mut self, is_home_silent: bool, now: Duration) {
        self.span = match self.span {
            Some((first, _)) if is_home_silent => Some((first, now)),
            None if is_home_silent => Some((now, now)),
            span => span.filter(|&(_, last)| now < last + ENDS_AFTER),
        };
    }

    pub(crate) fn since(&self) -> Option<Duration> {
        self.span.map(|(first, _)| first)
    }

    /// How long no home has got work through, if that is too long to blame on the replicas.
    pub(crate) fn length(&self) -> Option<Duration> {
        self.span.map(|(first, last)| last - first).filter(|&length| length > COUNTS_AFTER)
    }
}

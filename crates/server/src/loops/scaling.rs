//! Decides how many loops are in use, and how often they poll.
//!
//! Being busy is no sign of falling behind, since batches shrink to fill the time. Seldom running out of work is.
//! That holds on a full machine too: each thread gets an equal share there, so a lone loop may get too little.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use tokio::runtime;

use super::Loops;
use crate::meters::METERS;

const REVIEW_EVERY: Duration = Duration::from_millis(20);
/// The same while all loops together are busy for less than [`QUIET_SHARE`] of the time.
const QUIET_REVIEW_EVERY: Duration = Duration::from_millis(100);
const QUIET_SHARE: f64 = 0.05;
/// A loop is behind if it is this busy, and works for [`LONG_SPELL`] at a time, on average.
const FULL_SHARE: f64 = 0.85;
const LONG_SPELL: Duration = Duration::from_millis(2);
/// A loop is given up once the others could have done its work for this long.
const SPARE_FOR: Duration = Duration::from_secs(1);
/// That doubles, up to so many times, whenever the loop is needed again before that time has passed once more.
const MOST_DOUBLINGS: u32 = 4;
/// Work costs about so many times as much on two loops as on one.
const COST_OF_SPLITTING: f64 = 1.6;

/// How often a busy loop polls for a crowd, whose every call has packets of its own. Each hop waits up to that long.
const POLL_EVERY: Duration = Duration::from_micros(500);
/// The same while several serve it.
const POLL_SEVERAL_EVERY: Duration = Duration::from_millis(1);
/// With fewer, calls already share packets, and polling would lengthen their slowest waits.
const CROWD_CONNECTIONS: u64 = 1000;
/// Unless the loops take more cores than this, when their wake-ups cost others more than the polling does.
const HEAVY_CORES: f64 = 0.9;
/// While all together are less busy than this, as with a lone caller, every packet wakes its loop at once.
const PACED_SHARE: f64 = 0.25;

/// What a loop has done.
#[derive(Clone, Copy, Default)]
pub(super) struct Work {
    /// How long it has had tasks.
    pub(super) busy: Duration,
    /// How often it has run out of tasks. Tokio leaves out the times when one came during a paced wait.
    pub(super) rests: u64,
}

impl Work {
    pub(super) async fn of_this_loop() -> Self {
        let metrics = runtime::Handle::current().metrics();
        Self { busy: metrics.worker_total_busy_duration(0), rests: metrics.worker_park_count(0) }
    }

    fn since(self, earlier: Self) -> Self {
        Self { busy: self.busy - earlier.busy, rests: self.rests - earlier.rests }
    }

    fn is_behind(&self, period: Duration) -> bool {
        self.busy > period.mul_f64(FULL_SHARE) && self.busy > LONG_SPELL.mul_f64(self.rests as f64)
    }
}

fn busy(loops: &[Work]) -> Duration {
    loops.iter().map(|work| work.busy).sum()
}

#[derive(Default)]
pub(super) struct Scaler {
    pub(super) extra: usize,
    /// Since the last decision: how long it has been, and how busy each loop would have been with one fewer.
    observed: Duration,
    busy_with_fewer: Duration,
    was_behind: bool,
    /// Whether that decision gave a loop up, and how many in a row were given up too soon.
    has_shrunk: bool,
    mistakes: u32,
}

impl Scaler {
    /// Takes what every loop did in the last `period`.
    pub(super) fn review(&mut self, loops: &[Work], period: Duration) {
        let with_connections = &loops[self.extra.min(1)..=self.extra];
        let is_behind = with_connections.iter().any(|work| work.is_behind(period));
        // Once may be a page fault, or the burst that follows an election.
        if std::mem::replace(&mut self.was_behind, is_behind) && is_behind {
            return self.decide((self.extra + 1).min(loops.len() - 1));
        }
        let busiest = with_connections.iter().map(|work| work.busy).max().unwrap_or_default();
        self.observed += period;
        self.busy_with_fewer += match self.extra {
            0 => period,
            1 => busy(&loops[..2]).div_f64(COST_OF_SPLITTING),
            extra => busiest.mul_f64(extra as f64 / (extra - 1) as f64),
        };
        if self.observed >= SPARE_FOR * (1 << self.mistakes) {
            self.decide(self.extra - usize::from(self.busy_with_fewer < self.observed.mul_f64(FULL_SHARE)));
        }
    }

    pub(super) fn poll_interval(&self, loops: &[Work], period: Duration, connections: u64) -> Duration {
        match self.extra {
            1.. if busy(loops) > period.mul_f64(HEAVY_CORES) => POLL_SEVERAL_EVERY,
            _ if connections < CROWD_CONNECTIONS || busy(loops) < period.mul_f64(PACED_SHARE) => Duration::ZERO,
            0 => POLL_EVERY,
            _ => POLL_SEVERAL_EVERY,
        }
    }

    fn decide(&mut self, extra: usize) {
        let mistakes = match self.has_shrunk {
            true if extra > self.extra => MOST_DOUBLINGS.min(self.mistakes + 1),
            true => 0,
            false => self.mistakes,
        };
        *self = Self { extra, mistakes, has_shrunk: extra < self.extra, ..Self::default() };
    }
}

impl Loops {
    pub(super) async fn keep_scaling(self: Arc<Self>) {
        let mut totals = vec![Work::default(); self.runtimes.len()];
        let (mut scaler, mut pause) = (Scaler::default(), REVIEW_EVERY);
        loop {
            let began = Instant::now();
            tokio::time::sleep(pause).await;
            let mut work = vec![Work::default(); totals.len()];
            let readings =
                Vec::from_iter(self.runtimes[..=scaler.extra].iter().map(|it| it.spawn(Work::of_this_loop())));
            for (number, reading) in readings.into_iter().enumerate() {
                let total = reading.await.expect("a panic ends the process");
                work[number] = total.since(std::mem::replace(&mut totals[number], total));
            }
            let period = began.elapsed();
            scaler.review(&work, period);
            self.extra.store(scaler.extra, Relaxed);
            self.pace.set(scaler.poll_interval(&work, period, METERS.connections.load(Relaxed)));
            pause = if busy(&work) < period.mul_f64(QUIET_SHARE) { QUIET_REVIEW_EVERY } else { REVIEW_EVERY };
        }
    }
}

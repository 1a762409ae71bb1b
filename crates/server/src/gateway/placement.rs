//! How many lanes a gateway has, and which of them takes a connection.
//!
//! A connection stays in its lane, and its load is not known when it arrives. So a few lanes are there from the start,
//! and connections are dealt out among them. Every lane that has work is woken for it, so there are more only while
//! those are busy.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use gavel_proto::limits;

/// How many lanes there are from the start, on a machine with twice as many cores.
const USUAL_LANES: usize = 4;
/// How often the lanes' threads are timed.
pub(super) const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// Another lane is added while each is busy for this much of the time. Metric: `gavel_gateway_lanes`.
const BUSY_PERCENT: usize = 60;

/// How many lanes to start with, and the most to have.
pub(super) fn lane_counts(configured: Option<u32>, cores: usize) -> (usize, usize) {
    let by_cores = (cores.div_ceil(2).min(USUAL_LANES), cores.min(limits::LANES));
    configured.map_or(by_cores, |lanes| (lanes as usize, lanes as usize))
}

/// What is known of a lane without taking its lock.
#[derive(Default)]
pub(super) struct Load {
    connections: AtomicUsize,
    pub(super) busy_percent: AtomicUsize,
    /// Some replica answers it.
    pub(super) is_linked: AtomicBool,
    pub(super) is_serving: AtomicBool,
}

impl Load {
    pub(super) fn is_busy(&self) -> bool {
        self.busy_percent.load(Relaxed) >= BUSY_PERCENT
    }

    pub(super) fn has_connections(&self) -> bool {
        self.connections.load(Relaxed) > 0
    }

    /// The lane for which this is least takes the next connection. A busy lane's connections count up to double, and no
    /// more, or a crowd that arrives between two reviews would all go to one lane.
    pub(super) fn reluctance(&self) -> impl Ord + use<> {
        let burden = self.connections.load(Relaxed) * (100 + self.busy_percent.load(Relaxed).min(100));
        (!self.is_serving.load(Relaxed), !self.is_linked.load(Relaxed), burden)
    }
}

/// Counts as one of a lane's connections until it is dropped.
pub(super) struct Seat(Arc<Load>);

impl Seat {
    pub(super) fn take(load: &Arc<Load>) -> Self {
        load.connections.fetch_add(1, Relaxed);
        Self(load.clone())
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.0.connections.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_is_shared_among_the_lanes_that_serve_and_a_busy_one_gets_half_as_many() {
        let loads = [(true, 0), (true, 100), (false, 0)].map(|(is_serving, busy_percent)| {
            Arc::new(Load { is_serving: is_serving.into(), busy_percent: busy_percent.into(), ..Load::default() })
        });
        let place = |_| Seat::take(loads.iter().min_by_key(|load| load.reluctance()).unwrap());
        let seats = Vec::from_iter((0..300).map(place));
        assert_eq!(loads.each_ref().map(|load| load.connections.load(Relaxed)), [200, 100, 0]);
        drop(seats);
        assert!(!loads.iter().any(|load| load.has_connections()));
    }

    #[test]
    fn lanes_follow_the_cores_unless_they_are_set() {
        assert_eq!([1, 2, 4, 16, 96].map(|cores| lane_counts(None, cores)), [(1, 1), (1, 2), (2, 4), (4, 16), (4, 32)]);
        assert_eq!(lane_counts(Some(7), 2), (7, 7));
    }
}

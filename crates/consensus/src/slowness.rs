//! Finds the replicas that are alive but slow, as TiKV does with its slow stores.
//!
//! A peer's *commit delay* is what a commit that needed it would wait, beyond mere distance: how late its heartbeats
//! come back, plus how long it says that its writes take. Heartbeats share a connection with the log, so that covers its
//! processor, its network and its disk. Each replica runs an outlier detector on every peer's, and each heartbeat
//! carries the verdict. A replica is *found slow* when most of the others say so.

use std::time::Duration;

use gavel_outlier::{LONGEST_LATENESS, SLOW_AFTER, SUSPECT_AFTER, median};
use gavel_types::ReplicaId;

use super::Consensus;
use crate::tuning::{HEARTBEAT_EVERY, IDLE_FAILURE_TIMEOUT};

/// The most time that one pulse stands for, unless the one before it was held up too.
const LONGEST_SAMPLE: Duration = HEARTBEAT_EVERY.saturating_mul(4);

/// An exponentially weighted moving average of one sample for each heartbeat, over about a third of a second.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct AverageDelay(Duration);

impl AverageDelay {
    fn add(&mut self, sample: Duration) {
        self.0 = (15 * self.0 + sample) / 16;
    }
}

impl Consensus {
    /// How long this replica's last write took, or the next has so far.
    pub(super) fn write_delay(&self) -> Duration {
        self.disk_of(self.id).oldest_write.unwrap_or_default().max(self.last_write_took)
    }

    /// Takes a sample from the pulse that has just come. `gap` is the time since the one before came, and `spacing` the
    /// time for which their sender ran between the two. `was_held_up` is of the one before.
    pub(super) fn measure_delay(&mut self, id: ReplicaId, gap: Duration, spacing: Duration, was_held_up: bool) {
        let delay = self.commit_delay(id, gap);
        // This replica's own slowness shows in every peer's delay alike. The averages allow for peers that are all late
        // by turns, as on uneven disks.
        let delay_now = |other: ReplicaId| self.commit_delay(other, self.now - self.peers[&other].pulse_heard_at);
        let others = self.other_voters_in_touch().filter(|&other| other != id);
        let mut delays = Vec::from_iter(others.map(|other| delay_now(other).max(self.delay_of(other))));
        delays.push(self.write_delay());
        delays.sort_unstable();
        // What most of the rest achieve, so that a majority is never found slow. Two alone cannot tell which of them is.
        let usual = delays.get((delays.len() / 2).max(1)).copied();
        // Pulses that the network has held up all count when they come. One pause of their sender counts for little.
        let span = gap.max(spacing).min(if was_held_up { LONGEST_LATENESS } else { LONGEST_SAMPLE });

        let peer = self.peers.get_mut(&id).expect("it has been heard");
        peer.slowness.observe(delay, usual.unwrap_or(delay), span);
        peer.delay.add(delay.min(LONGEST_LATENESS));
    }

    fn commit_delay(&self, id: ReplicaId, silence: Duration) -> Duration {
        let write_delay = self.pulse_of(id).map_or(Duration::ZERO, |pulse| pulse.write_delay);
        let queueing = self.peers[&id].round_trip.saturating_sub(self.distance_to(id));
        let overdue = silence.saturating_sub(HEARTBEAT_EVERY);
        if self.has_full_link(id) { write_delay } else { write_delay + queueing.max(overdue) }
    }

    /// Whether its last pulse was as late as a dead replica's would be. Then the next is probably stuck in the same queue.
    pub(super) fn is_held_up(&self, id: ReplicaId) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.round_trip > self.distance_to(id) + IDLE_FAILURE_TIMEOUT)
    }

    fn delay_of(&self, id: ReplicaId) -> Duration {
        self.peers[&id].delay.0
    }

    pub(super) fn other_voters_in_touch(&self) -> impl Iterator<Item = ReplicaId> {
        self.roster().voters().filter(|&id| id != self.id && self.is_in_touch(id))
    }

    pub(super) fn finds_late_for(&self, id: ReplicaId) -> Duration {
        let Some(peer) = self.peers.get(&id) else { return Duration::ZERO };
        // A link that has all but stopped brings its next sample too late to wait for.
        let is_stuck = peer.slowness.late_for() >= SUSPECT_AFTER && self.is_held_up(id) && !self.has_full_link(id);
        peer.slowness.late_for() + if is_stuck { self.now - peer.pulse_heard_at } else { Duration::ZERO }
    }

    /// For how long most of the others say that this replica has been much slower than the rest.
    pub fn found_late_for(&self) -> Duration {
        let reports = self.other_voters_in_touch().filter_map(|id| self.pulse_of(id));
        median(reports.map(|pulse| pulse.finds_you_late_for)).unwrap_or_default()
    }

    pub fn is_found_slow(&self) -> bool {
        self.found_late_for() >= SLOW_AFTER
    }

    /// A replica that is slow itself cannot tell this from its own measurements.
    pub(super) fn admits_to_being_slow(&self, id: ReplicaId) -> bool {
        if id == self.id {
            return self.is_found_slow();
        }
        self.is_in_touch(id) && self.pulse_of(id).is_some_and(|pulse| pulse.is_found_slow)
    }

    /// How much longer than its distance even the quickest peer takes to answer, which is this machine's own doing.
    pub fn network_delay(&self) -> Option<Duration> {
        // With nobody to measure by, a congestion from before the group shrank would never end.
        if self.roster().voters().eq([self.id]) {
            return Some(Duration::ZERO);
        }
        let queueing_delay = |id| {
            let peer = self.peers.get(&id)?;
            Some(peer.round_trip.saturating_sub(peer.least_round_trip?))
        };
        self.other_voters_in_touch().filter_map(queueing_delay).min()
    }

    /// Each peer's average delay, and how long it may be silent while it leads.
    pub fn peer_timings(&self) -> impl Iterator<Item = (ReplicaId, Duration, Duration)> {
        self.peers().map(|id| (id, self.delay_of(id), self.failure_timeout_of(id)))
    }
}

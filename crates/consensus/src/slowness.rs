//! Finds the replicas that are alive but slow, as TiKV does with its slow stores.
//!
//! A peer's *commit delay* is what a commit that needed it would wait, beyond mere distance: how late its heartbeats
//! come back, plus how long it says that its writes take. Heartbeats share a connection with the log, so that covers its
//! processor, its network and its disk. Each replica runs an outlier detector on every peer's, and each heartbeat
//! carries the verdict. A replica is *found slow* when most of the others say so.

use std::time::Duration;

use gavel_outlier::{SLOW_AFTER, median};
use gavel_types::ReplicaId;

use super::Consensus;
use crate::tuning::HEARTBEAT_EVERY;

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

    /// A silence counts only until it is as long as a failure takes, since one stall is not slowness.
    fn commit_delay(&self, id: ReplicaId) -> Option<Duration> {
        let peer = &self.peers[&id];
        let write_delay = peer.pulse.as_ref().filter(|_| self.is_in_touch(id))?.write_delay;
        if self.has_full_link(id) {
            return Some(write_delay);
        }
        let silence = self.now - peer.pulse_heard_at;
        let overdue = if silence < self.timers.failure_timeout {
            silence.saturating_sub(HEARTBEAT_EVERY)
        } else {
            Duration::ZERO
        };
        Some(peer.round_trip.saturating_sub(self.distance_to(id)).max(overdue) + write_delay)
    }

    /// Takes the samples for one heartbeat, which come `span` after the last.
    pub(super) fn measure_delays(&mut self, span: Duration) {
        let delays = Vec::from_iter(self.peers().filter_map(|id| Some((id, self.commit_delay(id)?))));
        for &(id, delay) in &delays {
            // This replica's own slowness shows in every peer's delay alike. The averages allow for peers that are
            // all late by turns, as on uneven disks.
            let others = delays.iter().filter(|&&(other, _)| other != id && self.roster().has_voter(other));
            let usual = median(others.map(|&(other, delay)| delay.max(self.delay_of(other))));

            let peer = self.peers.get_mut(&id).expect("it was just listed");
            peer.slowness.observe(delay, usual.unwrap_or(delay), span);
            peer.delay.add(delay);
        }
    }

    fn delay_of(&self, id: ReplicaId) -> Duration {
        self.peers[&id].delay.0
    }

    pub(super) fn other_voters_in_touch(&self) -> impl Iterator<Item = ReplicaId> {
        self.roster().voters().filter(|&id| id != self.id && self.is_in_touch(id))
    }

    pub(super) fn finds_late_for(&self, id: ReplicaId) -> Duration {
        self.peers.get(&id).map_or(Duration::ZERO, |peer| peer.slowness.late_for())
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

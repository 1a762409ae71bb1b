//! Moves the leadership away from a replica that is alive but slow, as TiKV does with its slow stores.
//!
//! Raft does not wait for its slowest follower, but everything waits for the leader. So each replica keeps an average
//! of every peer's *delay*: how late its heartbeats come back, plus how long it says that its own writes take. That
//! covers its processor, its network and its disk. Each heartbeat says whether its receiver's delay is far above the
//! other peers'. A leader hands over when most have said so for a while, and any replica's gateway sends its streams away.

use std::time::Duration;

use gavel_types::ReplicaId;

use super::Consensus;
use crate::tuning::{HEARTBEAT_EVERY, SLOW_LEADER_FOR, SLOW_LEADER_RETRY, SLOW_MARGIN, STARVED_LEADER_FOR};

/// An exponentially weighted moving average of one sample for each heartbeat, over about a third of a second.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct AverageDelay(pub(super) Duration);

impl AverageDelay {
    fn add(&mut self, sample: Duration) {
        self.0 = (15 * self.0 + sample) / 16;
    }
}

/// What a leader has heard of its own speed, in its current term.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Reputation {
    /// It has relieved a slow leader, and has not yet been found quick for long. If it is slow too, leading may itself be the cause, and then a successor
    /// would be no better.
    Unproven {
        since: Duration,
        quick_since: Duration,
    },
    Quick,
    Slow {
        since: Duration,
        /// How long the process has not run since then.
        paused: Duration,
    },
}

impl Consensus {
    /// Takes the samples for one heartbeat.
    pub(super) fn measure_delays(&mut self) {
        let waiting = self.unwritten.front().map_or(Duration::ZERO, |write| self.now - write.since);
        self.write_delay.add(waiting.max(self.last_write_took));

        for id in Vec::from_iter(self.peers()) {
            let (is_in_touch, has_full_link) = (self.is_in_touch(id), self.has_full_link(id));
            let peer = self.peers.get_mut(&id).expect("it was just listed");
            let overdue = (self.now - peer.pulse_heard_at).saturating_sub(HEARTBEAT_EVERY);
            let travel =
                if has_full_link { peer.least_round_trip.unwrap_or_default() } else { peer.round_trip.max(overdue) };
            match &peer.pulse {
                Some(pulse) if is_in_touch => peer.delay.add(travel + pulse.write_delay),
                _ => {}
            }
        }
        self.review_reputation();
    }

    pub(super) fn delay_of(&self, id: ReplicaId) -> Duration {
        self.peers.get(&id).map_or(Duration::ZERO, |peer| peer.delay.0)
    }

    fn other_voters_in_touch(&self) -> impl Iterator<Item = ReplicaId> {
        self.roster().voters().filter(|&id| id != self.id && self.is_in_touch(id))
    }

    /// The median delay of the peers other than `id`. This replica's own slowness shows in every peer's alike.
    fn usual_delay(&self, id: ReplicaId) -> Option<Duration> {
        let others = self.other_voters_in_touch().filter(|&other| other != id);
        let mut delays: Vec<_> = others.map(|other| self.delay_of(other)).collect();
        delays.sort_unstable();
        delays.get(delays.len().checked_sub(1)? / 2).copied()
    }

    pub(super) fn is_slow(&self, id: ReplicaId) -> bool {
        self.usual_delay(id).is_some_and(|usual| self.delay_of(id) > 2 * usual + SLOW_MARGIN)
    }

    /// A follower's distance is not held against it, since the clients that it serves may be beside it.
    pub(super) fn finds_slow(&self, id: ReplicaId) -> bool {
        let follower = self.peers.get(&id).filter(|_| self.leader() != Some(id));
        let distance = follower.and_then(|peer| peer.distance).unwrap_or_default();
        self.usual_delay(id).is_some_and(|usual| self.delay_of(id) > distance + 2 * usual + SLOW_MARGIN)
    }

    /// Whether most of the others say that this replica is much slower than the rest.
    pub fn is_found_slow(&self) -> bool {
        let complains = |id: &ReplicaId| self.pulse_of(*id).is_some_and(|pulse| pulse.finds_you_slow);
        2 * self.other_voters_in_touch().filter(complains).count() > self.other_voters_in_touch().count()
    }

    /// A replica that is slow itself cannot tell this from its own measurements.
    pub(super) fn admits_to_being_slow(&self, id: ReplicaId) -> bool {
        if id == self.id {
            return self.is_found_slow();
        }
        self.is_in_touch(id) && self.pulse_of(id).is_some_and(|pulse| pulse.is_found_slow)
    }

    pub(super) fn note_request_to_take_over(&mut self, leader: ReplicaId) {
        if self.is_slow(leader) {
            self.relieving = Some((self.term().next(), leader));
            self.reputation = Reputation::Unproven { since: self.now, quick_since: self.now };
        }
    }

    /// Whether this replica's own gateway is congested, as are most replicas'.
    pub fn set_shares_a_crowd(&mut self, shares_a_crowd: bool) {
        self.shares_a_crowd = shares_a_crowd;
    }

    /// The process has not run for this long, which its timers leave out. Its followers have waited all the same.
    pub fn note_pause(&mut self, pause: Duration) {
        if let Reputation::Slow { paused, .. } = &mut self.reputation {
            *paused += pause;
        }
    }

    /// The slow leader that this replica relieved in this term.
    fn predecessor(&self) -> Option<ReplicaId> {
        self.relieving.filter(|&(term, _)| term == self.term()).map(|(_, leader)| leader)
    }

    /// How long an unproven leader may be slow. Only a predecessor that is quick as a follower suggests that leading
    /// was the cause.
    fn probation(&self) -> Duration {
        let has_recovered = self.predecessor().is_some_and(|id| self.is_in_touch(id) && !self.admits_to_being_slow(id));
        if has_recovered { SLOW_LEADER_RETRY } else { 3 * SLOW_LEADER_FOR }
    }

    fn review_reputation(&mut self) {
        if !self.is_leader() {
            let unproven = Reputation::Unproven { since: self.now, quick_since: self.now };
            self.reputation = if self.predecessor().is_some() { unproven } else { Reputation::Quick };
            return;
        }
        // A successor would be as short of packets, and an election across full networks takes seconds.
        let has_usual_disk =
            self.majority_disk_delay().is_some_and(|usual| self.write_delay.0 <= 2 * usual + SLOW_MARGIN);
        let is_excused = self.shares_a_crowd && has_usual_disk;
        self.reputation = match (self.reputation, self.is_found_slow() && !is_excused) {
            (Reputation::Unproven { since, .. }, true) if self.now > since + self.probation() => {
                Reputation::Slow { since, paused: Duration::ZERO }
            }
            (Reputation::Unproven { since, .. }, true) => Reputation::Unproven { since, quick_since: self.now },
            (unproven @ Reputation::Unproven { quick_since, .. }, false) => {
                if self.now > quick_since + 2 * SLOW_LEADER_FOR { Reputation::Quick } else { unproven }
            }
            (Reputation::Quick, true) => Reputation::Slow { since: self.now, paused: Duration::ZERO },
            (slow @ Reputation::Slow { .. }, true) => slow,
            (Reputation::Quick | Reputation::Slow { .. }, false) => Reputation::Quick,
        };
    }

    pub(super) fn is_too_slow_to_lead(&self) -> bool {
        let Reputation::Slow { since, paused } = self.reputation else { return false };
        let since = since + self.cost_of_a_change();
        self.now > since + SLOW_LEADER_FOR || self.now + paused > since + STARVED_LEADER_FOR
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

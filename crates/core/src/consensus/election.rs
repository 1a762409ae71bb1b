//! When to campaign, when to give up leading, and when to hand over. Only liveness depends on anything here.

use std::time::Duration;

use super::{Consensus, Standing};
use crate::{
    BootId, ReplicaId,
    tuning::{ELECTION_TIMEOUT, HEARTBEAT_EVERY},
};

/// After a leader is lost, the others campaign one by one, this far apart.
const STAGGER: Duration = ELECTION_TIMEOUT.checked_div(12).expect("twelve is not zero");
/// On a full network, an election takes two round trips of half a second.
const MOST_DOUBLINGS: u32 = 4;
/// A leader whose own disk is this late makes way.
const DISK_STALL: Duration = Duration::from_secs(1);

pub(super) struct Timers {
    pub(super) failure_timeout: Duration,
    random: fastrand::Rng,
    pulse_at: Duration,
    campaign_at: Duration,
    /// Since a leader was last known. Each makes the next wait longer, so that slow disks can finish an election.
    campaigns: u32,
    handover_until: Duration,
    /// It hands over whenever it leads.
    making_way: bool,
    retiring: bool,
    /// Those that would only hand it back.
    leavers: Vec<ReplicaId>,
}

impl Timers {
    pub(super) fn new(failure_timeout: Duration, seed: BootId) -> Self {
        let mut random = fastrand::Rng::with_seed(seed.0);
        Self {
            failure_timeout,
            // Time enough to hear from a leader, if there is one.
            campaign_at: ELECTION_TIMEOUT.mul_f64(1.0 + random.f64()),
            random,
            pulse_at: Duration::ZERO,
            campaigns: 0,
            handover_until: Duration::ZERO,
            making_way: false,
            retiring: false,
            leavers: Vec::new(),
        }
    }

    pub(super) fn pulse_now(&mut self) {
        self.pulse_at = Duration::ZERO;
    }

    fn wait_for_election(&mut self, now: Duration) {
        let timeout = ELECTION_TIMEOUT * (1 << self.campaigns.saturating_sub(1).min(MOST_DOUBLINGS));
        self.campaign_at = now + timeout.mul_f64(0.5 + self.random.f64());
    }
}

impl Consensus {
    pub(crate) fn set_time(&mut self, now: Duration) {
        self.now = now;
    }

    /// Acts on whatever is due. Returns whether every peer should now be sent a pulse.
    pub(crate) fn tick(&mut self) -> bool {
        match self.leader() {
            Some(_) if self.is_leader() => self.check_fitness(),
            Some(leader) if self.has_failed(leader) => self.forget_leader(),
            _ => {}
        }
        if self.leader().is_none() && self.now >= self.timers.campaign_at {
            self.campaign();
        }
        let pulse_due = self.now >= self.timers.pulse_at;
        if pulse_due {
            self.timers.pulse_at = self.now + HEARTBEAT_EVERY;
            self.measure_delays();
            self.node.ping();
            self.free_read_back();
            self.tend_strangers();
        }
        pulse_due
    }

    fn campaign(&mut self) {
        self.call_the_roll();
        let is_fit = self.unwritten.is_empty() && !self.is_disk_stalled() && !self.timers.retiring;
        if is_fit && self.may_campaign() && self.has_majority() {
            self.timers.campaigns += 1;
            self.timers.wait_for_election(self.now);
            self.node.campaign().expect("a member may campaign");
        } else {
            // Several replicas may be waiting for the same thing, and must not all start at once when it comes.
            self.timers.campaign_at = self.now + STAGGER.mul_f64(4.0 * self.timers.random.f64());
        }
    }

    /// The term, the vote or the leader has changed.
    pub(super) fn note_election_progress(&mut self) {
        if self.leader().is_some() {
            self.timers.campaigns = 0;
        }
        self.timers.wait_for_election(self.now);
        self.timers.pulse_now();
    }

    /// Frees this replica's vote, and books its turn to campaign: the lost leader's neighbour first.
    pub(super) fn forget_leader(&mut self) {
        let Some(leader) = self.leader() else { return };
        let place = |id: ReplicaId| id.0.wrapping_sub(leader.0);
        let ahead =
            self.roster().voters().filter(|&id| id != leader && self.hears(id) && place(id) < place(self.id)).count();
        self.timers.campaign_at = self.now + STAGGER / 2 + STAGGER * ahead as u32;
        self.node.raft.become_follower(self.term().0, raft::INVALID_ID);
        self.timers.pulse_now();
    }

    /// Applying waits only for the key store.
    fn is_disk_stalled(&self) -> bool {
        let waiting_since = self.unwritten.front().map_or(self.applied_at, |write| write.since.min(self.applied_at));
        self.now > waiting_since + DISK_STALL
    }

    fn check_fitness(&mut self) {
        let disk_stalled = self.is_disk_stalled();
        let has_quorum = self.roster().has_majority(|voter| self.is_present(voter) && !self.has_failed(voter));
        if !has_quorum || (disk_stalled && !self.is_alone()) {
            let why = if disk_stalled { "its disk has stalled" } else { "it cannot reach a majority" };
            tracing::warn!(epoch = self.term().0, why, "stepping down");
            self.forget_leader();
            self.timers.wait_for_election(self.now);
        } else if self.now >= self.timers.handover_until {
            self.node.raft.abort_leader_transfer();
            if (self.timers.making_way || self.is_too_slow_to_lead())
                && let Some(successor) = self.successor()
            {
                tracing::info!(is_slow = self.is_too_slow_to_lead(), "handing over the leadership");
                self.hand_over(successor);
            }
        }
    }

    /// Nothing is appended meanwhile, so it is tried only for a moment.
    pub(crate) fn hand_over(&mut self, successor: ReplicaId) {
        self.timers.handover_until = self.now + 2 * ELECTION_TIMEOUT;
        self.node.transfer_leader(successor.0);
    }

    fn successor(&mut self) -> Option<ReplicaId> {
        let is_willing = |id| self.timers.retiring || !self.timers.leavers.contains(&id);
        let fit = |&id: &ReplicaId| self.is_in_touch(id) && self.is_confirmed(id) && is_willing(id);
        let mut candidates: Vec<_> = self.roster().voters().filter(fit).collect();
        // Among equals, a different one each time, in case the last choice is retiring too.
        self.timers.random.shuffle(&mut candidates);
        candidates.into_iter().max_by_key(|&id| (self.is_ready(id) && !self.is_slow(id), self.matched(id)))
    }

    /// Hands over the leadership whenever it has it. It still campaigns, since it may have the best log.
    pub(crate) fn make_way(&mut self, leavers: Vec<ReplicaId>) {
        (self.timers.making_way, self.timers.leavers) = (true, leavers);
    }

    /// Makes way, and never seeks the leadership again.
    pub(crate) fn retire(&mut self) {
        (self.timers.making_way, self.timers.retiring) = (true, true);
    }

    /// Whether a retiring replica can go without leaving the others to an election.
    pub(crate) fn has_retired(&self) -> bool {
        self.is_alone()
            || self.standing != Standing::Confirmed
            || !self.has_majority()
            || (!self.is_leader() && self.leader().is_some())
    }
}

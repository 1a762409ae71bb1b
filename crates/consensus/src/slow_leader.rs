//! Moves the leadership away from a replica that is slow. Raft does not wait for its slowest follower, but everything
//! waits for the leader.
//!
//! A transfer would have to cross the slow leader's own links, behind all the log that is queued there. So its followers
//! *depose* it among themselves: once a majority's pulses ask for that, they take no more of its log, and elect another
//! as if it had died. The leader hands over only if they are too few for that.

use std::time::Duration;

use gavel_outlier::{LONGEST_LATENESS, RECOVERED_AFTER, SLOW_AFTER, is_outlier};
use gavel_types::{Epoch, ReplicaId};

use super::Consensus;
use crate::tuning::{ELECTION_TIMEOUT, SLOW_LEADER_RETRY, SLOW_SUCCESSOR_FOR};

/// A predecessor's recovery must show before its successor's time is up.
const _: () = assert!(RECOVERED_AFTER.as_millis() + 1000 < SLOW_SUCCESSOR_FOR.as_millis());

/// What a replica has seen of the latest leader that it has known, which may be itself.
#[derive(Clone, Copy)]
pub(super) struct LeaderRecord {
    term: Epoch,
    id: ReplicaId,
    since: Duration,
    slow_since: Option<Duration>,
    /// The slow leader that it relieved, until it has proved to be quick itself.
    relieved: Option<ReplicaId>,
    /// Until when its log is refused. If the others have elected nobody by then, it leads on.
    deposed_until: Option<Duration>,
}

impl Consensus {
    /// Whether this replica's own gateway is congested, as are most replicas'.
    pub fn set_shares_a_crowd(&mut self, shares_a_crowd: bool) {
        self.shares_a_crowd = shares_a_crowd;
    }

    /// An election needs more evidence than a gateway's move does, unless the leader is as late as a dead one.
    fn is_slow_as_leader(&self, LeaderRecord { id, slow_since, .. }: LeaderRecord) -> bool {
        let (late_for, shares_a_crowd, write_delay) = match self.pulse_of(id) {
            Some(pulse) => (self.finds_late_for(id), pulse.shares_a_crowd, pulse.write_delay),
            None if id == self.id => (self.found_late_for(), self.shares_a_crowd, self.write_delay()),
            None => return false,
        };
        let is_grave = slow_since.is_some() || self.is_held_up(id);
        let is_slow = late_for >= if is_grave { SLOW_AFTER } else { LONGEST_LATENESS };

        // A successor would be as short of packets, and an election across full networks takes seconds.
        let has_usual_disk = self.majority_disk_delay().is_some_and(|usual| !is_outlier(write_delay, usual));
        is_slow && !(shares_a_crowd && has_usual_disk)
    }

    /// Is called for each pulse that comes.
    pub(super) fn review_leader(&mut self) {
        let Some(id) = self.leader().or(self.current_record().map(|record| record.id)) else { return };
        let (term, now) = (self.term(), self.now);
        if let Some(last) = self.leader_record.filter(|last| last.term != term) {
            self.note_end_of_term(last.id, now - last.since);
        }
        let mut record = self.leader_record.filter(|record| record.term == term).unwrap_or_else(|| {
            let relieved = self.leader_record.filter(|last| last.slow_since.is_some()).map(|last| last.id);
            LeaderRecord { term, id, since: now, slow_since: None, relieved, deposed_until: None }
        });
        record.slow_since = self.is_slow_as_leader(record).then(|| record.slow_since.unwrap_or(now));
        if record.slow_since.is_none() && now > record.since + LONGEST_LATENESS + RECOVERED_AFTER {
            record.relieved = None;
        }
        self.leader_record = Some(record);
    }

    /// If a successor is slow too, and its predecessor is quick as a follower, leading may itself be the cause.
    fn probation(&self, relieved: ReplicaId) -> Duration {
        let has_recovered = self.is_in_touch(relieved) && !self.admits_to_being_slow(relieved);
        if has_recovered { SLOW_LEADER_RETRY } else { SLOW_SUCCESSOR_FOR }
    }

    fn current_record(&self) -> Option<LeaderRecord> {
        self.leader_record.filter(|record| record.term == self.term())
    }

    pub(super) fn wants_new_leader(&self) -> bool {
        let Some(record @ LeaderRecord { slow_since: Some(slow_since), .. }) = self.current_record() else {
            return false;
        };
        let has_just_tried = |until| (until..until + SLOW_SUCCESSOR_FOR).contains(&self.now);
        self.now >= slow_since + self.cost_of_a_change()
            && record.relieved.is_none_or(|relieved| self.now > record.since + self.probation(relieved))
            && !record.deposed_until.is_some_and(has_just_tried)
    }

    /// On a follower, gives the leader up if a majority wants that.
    pub(super) fn consider_deposing(&mut self, leader: ReplicaId) {
        let wants = |id| match self.pulse_of(id) {
            Some(pulse) => pulse.wants_new_leader && pulse.term == self.term(),
            None => id == self.id && self.wants_new_leader(),
        };
        let may_try = |it: &LeaderRecord| it.deposed_until.is_none_or(|until| self.now >= until + SLOW_SUCCESSOR_FOR);
        if self.roster().has_majority(|id| id != leader && wants(id) && self.is_present(id))
            && let Some(record) = self.current_record().filter(may_try)
        {
            tracing::warn!(epoch = self.term().0, "most replicas find the leader slow; electing another");
            let deposed_until = Some(self.now + 2 * ELECTION_TIMEOUT + self.timers.travel + self.cost_of_a_change());
            self.leader_record = Some(LeaderRecord { deposed_until, ..record });
            self.forget_leader();
        }
    }

    /// Whether the leader of `term` has just been deposed.
    pub(super) fn is_deposed(&self, term: Epoch) -> bool {
        self.current_record().is_some_and(|record| record.term == term && Some(self.now) < record.deposed_until)
    }

    /// On the leader, whether it is slow, and its followers are too few to depose it.
    pub(super) fn must_hand_over(&self) -> bool {
        self.wants_new_leader() && !self.roster().has_majority(|id| id != self.id && self.is_present(id))
    }
}

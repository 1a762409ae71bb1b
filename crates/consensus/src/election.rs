//! When to campaign, when to give up leading, and when to hand over. Only liveness depends on anything here.

use std::{cmp::Reverse, time::Duration};

use gavel_types::{BootId, Epoch, Index, Position, ReplicaId};
use raft::StateRole;

use super::{Consensus, RaftBody, Standing};
use crate::tuning::{
    CAMPAIGN_STAGGER, COMMIT_STALL, DISK_HUNG, DISK_STALL, ELECTION_TIMEOUT, HEARTBEAT_EVERY, HOLD,
    LONGEST_FAILURE_TIMEOUT,
};

/// No network's distance is longer, so a longer least round trip was measured through a queue.
const LONGEST_DISTANCE: Duration = Duration::from_millis(250);
/// On a full network, an election takes two round trips of half a second.
const MOST_DOUBLINGS: u32 = 4;

pub(super) struct Timers {
    pub(super) failure_timeout: Duration,
    random: fastrand::Rng,
    pulse_at: Duration,
    /// When it campaigns, unless its turn in the succession comes first.
    campaign_at: Duration,
    /// The two round trips to a majority that an election takes.
    pub(super) travel: Duration,
    /// Since a leader was last known. Each makes the next wait longer, so that slow disks can finish an election.
    campaigns: u32,
    /// Votes have been asked for, or may have been, since a leader was last known.
    has_election_begun: bool,
    /// The commit index, and since when this replica has led with entries waiting beyond it.
    commit: (Index, Duration),
    /// Terms that it has given up since that index moved. Each makes it more patient, as a successor did no better.
    fruitless_terms: u32,
    handover_until: Duration,
    /// It hands over whenever it leads.
    making_way: bool,
    retiring: bool,
    /// Those that would only hand it back.
    leavers: Vec<ReplicaId>,
    /// It campaigns only for terms above this.
    skipped_term: Epoch,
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
            travel: Duration::ZERO,
            campaigns: 0,
            has_election_begun: false,
            commit: Default::default(),
            fruitless_terms: 0,
            handover_until: Duration::ZERO,
            making_way: false,
            retiring: false,
            leavers: Vec::new(),
            skipped_term: Epoch(0),
        }
    }

    pub(super) fn pulse_now(&mut self) {
        self.pulse_at = Duration::ZERO;
    }

    fn wait_for_election(&mut self, now: Duration) {
        self.wait_about(ELECTION_TIMEOUT * (1 << self.campaigns.saturating_sub(1).min(MOST_DOUBLINGS)), now);
    }

    fn wait_about(&mut self, timeout: Duration, now: Duration) {
        self.campaign_at = now + self.travel + timeout.mul_f64(0.5 + self.random.f64());
    }
}

impl Consensus {
    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
    }

    /// The time that was last set leaves out a pause of this process.
    pub fn note_pause(&mut self) {
        self.resumed_at = self.now;
    }

    /// How soon [`Consensus::tick`] has something to do.
    pub fn due_in(&self) -> Duration {
        let election = match self.leader() {
            Some(leader) => {
                self.last_heard(leader).map(|at| at + self.failure_timeout_of(leader) + Duration::from_micros(1))
            }
            None => self.turn_at().into_iter().chain([self.timers.campaign_at]).min(),
        };
        election.map_or(self.timers.pulse_at, |at| at.min(self.timers.pulse_at)).saturating_sub(self.now)
    }

    /// Acts on whatever is due. Returns whether every peer should now be sent a pulse.
    pub fn tick(&mut self) -> bool {
        self.watch_commits();
        if !self.is_hindered() {
            self.hindrance.free_at = self.now;
        }
        match self.leader() {
            Some(_) if self.is_leader() => self.check_fitness(),
            Some(leader) if self.has_failed(leader) => self.forget_leader(),
            Some(leader) => {
                self.consider_deposing(leader);
                self.watch_long_message(leader);
            }
            None => {}
        }
        if self.leader().is_none() {
            self.wait_for_disks();
        }
        self.review_vacancy();
        if self.take_turn() || (self.leader().is_none() && self.now >= self.timers.campaign_at) {
            self.campaign();
        }
        let pulse_due = self.now >= self.timers.pulse_at;
        if pulse_due {
            self.timers.pulse_at = self.now + HEARTBEAT_EVERY;
            self.timers.travel = 2 * self.majority_distance().unwrap_or_default().min(LONGEST_DISTANCE);
            self.note_level_followers();
            self.review_placement();
            self.note_unfit_leaders();
            self.review_flow();
            self.hasten_transfer();
            if self.followers().any(|id| self.needs_heartbeat(id)) {
                self.node.ping();
            }
            self.free_read_back();
            self.tend_strangers();
        }
        pulse_due
    }

    /// Pulses show that the leader lives. The library's heartbeat costs an answer, and is only for what has been missed.
    fn needs_heartbeat(&self, follower: ReplicaId) -> bool {
        let expected = (self.term(), Some(self.id), self.last().index);
        let is_level =
            self.pulse_of(follower).is_some_and(|pulse| (pulse.term, pulse.leader, pulse.applied) == expected);
        !is_level || self.matched(follower) < self.last().index || self.has_failed(follower)
    }

    /// Keeps this replica's turn a wait away while disks hold an election up. A quick disk's turn then comes first,
    /// since a slow one would only have to hand over.
    fn wait_for_disks(&mut self) {
        let from = self.now + self.disk_of(self.id).sync_time.min(2 * ELECTION_TIMEOUT);
        if self.timers.campaign_at < from + ELECTION_TIMEOUT / 2
            && self.is_election_waiting_for_disks(self.timers.has_election_begun)
        {
            // With no back-off, which on top of the wait for a disk that has hung would outlast the 5 s.
            self.timers.wait_about(ELECTION_TIMEOUT, from);
        }
    }

    /// Another has asked for a pre-vote. If both went on, they could stand at once, and a slow disk makes a split vote dear.
    pub(super) fn give_way_to_campaign(&mut self, rival: ReplicaId, last: Position) {
        let is_asking = self.node.raft.state == StateRole::PreCandidate;
        let has_precedence = if is_asking { (last, rival) > (self.last(), self.id) } else { last >= self.last() };
        self.review_vacancy();
        self.yield_turn(rival);
        if self.leader().is_none() && has_precedence {
            if is_asking {
                self.node.raft.become_follower(self.term().0, raft::INVALID_ID);
            }
            self.timers.campaign_at = self.timers.campaign_at.max(self.now + self.timers.travel + ELECTION_TIMEOUT / 2);
        }
    }

    pub(super) fn is_willing_to_lead(&self) -> bool {
        !self.is_disk_stalled() && !self.timers.retiring && self.may_campaign() && self.has_majority()
    }

    pub(super) fn is_fit_to_campaign(&self) -> bool {
        (self.unwritten.is_empty() || self.may_stand_while_writing()) && self.is_willing_to_lead()
    }

    /// Whether its vote should share a sync with the entries that it has yet to store, since nobody could stand sooner.
    /// It counts no vote before its own is durable, and so those entries too.
    pub(super) fn may_stand_while_writing(&self) -> bool {
        !self.timers.has_election_begun && !self.is_alone() && self.is_every_disk_as_slow_as(self.id)
    }

    fn campaign(&mut self) {
        self.call_the_roll();
        if self.is_fit_to_campaign() {
            // Those that follow a leader refuse however long it waits.
            self.timers.campaigns = if self.is_cut_off_from_leader() { 0 } else { self.timers.campaigns + 1 };
            self.timers.wait_for_election(self.now);
            if self.term() < self.timers.skipped_term {
                self.node.raft.become_follower(self.timers.skipped_term.0, raft::INVALID_ID);
            }
            self.node.campaign().expect("a member may campaign");
        } else {
            // Several replicas may be waiting for the same thing, and must not all start at once when it comes.
            self.timers.campaign_at = self.now + CAMPAIGN_STAGGER.mul_f64(4.0 * self.timers.random.f64());
        }
    }

    pub fn skip_terms_through(&mut self, term: Epoch) {
        self.timers.skipped_term = term;
    }

    /// The term, the vote or the leader has changed.
    pub(super) fn note_election_progress(&mut self) {
        self.timers.has_election_begun = self.leader().is_none();
        if self.leader().is_some() {
            self.timers.campaigns = 0;
            self.past.has_had_leader = true;
        }
        // The winner's first entry comes a round trip after the vote, however near a majority is.
        let to_winner = self.distance_to(ReplicaId(self.node.raft.vote)).min(LONGEST_DISTANCE);
        let planned = self.timers.campaign_at;
        self.timers.wait_for_election(self.now + 2 * to_winner);
        if self.leader().is_none() && self.node.raft.vote == raft::INVALID_ID {
            // As in Raft, only a vote restarts the wait. Otherwise a candidate that cannot win keeps back one that could.
            let rivals_turn = self.now + self.timers.travel + ELECTION_TIMEOUT * 3 / 2;
            self.timers.campaign_at = self.timers.campaign_at.min(planned.max(rivals_turn));
        }
        self.timers.pulse_now();
    }

    /// Frees this replica's vote, and says so. If the succession comes to nothing, it campaigns unprompted.
    pub(super) fn forget_leader(&mut self) {
        let Some(leader) = self.leader() else { return };
        let ahead = self.ahead_in_succession(leader).count() as u32;
        self.timers.campaign_at = self.now + self.timers.travel + ELECTION_TIMEOUT / 2 + CAMPAIGN_STAGGER * ahead;
        self.open_vacancy(leader);
        self.node.raft.become_follower(self.term().0, raft::INVALID_ID);
        self.timers.pulse_now();
    }

    /// Applying waits only for the key store. Where most disks are as slow, a successor would be no better.
    fn is_disk_stalled(&self) -> bool {
        let stuck_for = self.disk_of(self.id).stuck_for.max(self.now - self.applied_at);
        // Their figures may be from before they recovered, and get no fresher while this leader gives them nothing to write.
        let allowance = || DISK_STALL + self.majority_disk_delay().unwrap_or_default() + self.cost_of_a_change();
        stuck_for > DISK_STALL && stuck_for > allowance().min(DISK_HUNG)
    }

    /// How long a change of leader would wait for disks. Slow ones are also uneven, and a leader is allowed this much more.
    pub(super) fn cost_of_a_change(&self) -> Duration {
        (3 * self.majority_sync_time()).saturating_sub(HEARTBEAT_EVERY)
    }

    fn watch_commits(&mut self) {
        let (commit, has_moved) = (self.commit(), self.commit() > self.timers.commit.0);
        // A commit needs only half of the copies. The entry may also have been cut.
        self.last_oversized = self.last_oversized.min(self.last().index);
        if commit < self.last_oversized {
            self.sends_oversized_until = self.now + LONGEST_FAILURE_TIMEOUT;
        }
        if has_moved {
            self.timers.fruitless_terms = 0;
        }
        if has_moved || !self.is_leader() || commit == self.last().index || self.is_waiting_for_transfer() {
            self.timers.commit = (commit, self.now);
        }
    }

    /// Whether the next commit only waits for bytes that are getting through, and that an election would start again.
    fn is_waiting_for_transfer(&self) -> bool {
        if self.now < self.timers.commit.1 + HOLD {
            return false;
        }
        let commit = self.commit();
        // One that hears this replica, but has long had no whole message, is in the middle of one. If another's link
        // would carry it sooner, the followers find that out, in `thin_leader`.
        let takes_payload = |id| commit < self.last_oversized && self.peers[&id].deaf_for > HOLD;
        let could_win = |id| id != self.id && self.is_present(id) && self.matched(id) >= commit;
        let has_rival = self.roster().voters().any(could_win);
        let catches_up = |id| !has_rival && self.now < self.peers[&id].kept_up_at + HOLD;

        let is_on_its_way = |id| id != self.id && self.is_present(id) && (takes_payload(id) || catches_up(id));
        let has_it = |id| id == self.id || self.matched(id) > commit;
        self.roster().voters().any(is_on_its_way) && self.roster().has_majority(|id| has_it(id) || is_on_its_way(id))
    }

    /// Whatever the cause. The followers would hear its heartbeats for ever, and never replace it.
    fn is_failing_to_commit(&self) -> bool {
        let waited = self.now - self.timers.commit.1;
        if waited <= HOLD {
            return false;
        }
        let elsewhere = self.followers().filter(|&id| self.is_present(id));
        let best = elsewhere.filter_map(|id| self.pulse_of(id)?.majority_disk_delay).min();
        let could_do_better = best.is_some_and(|best| Some(4 * best + DISK_STALL) < self.majority_disk_delay());
        let patience = COMMIT_STALL * (1 << self.timers.fruitless_terms.min(MOST_DOUBLINGS));
        could_do_better || waited > patience + 2 * self.majority_sync_time()
    }

    fn reason_to_step_down(&self) -> Option<&'static str> {
        if !self.roster().has_majority(|voter| self.is_present(voter) && !self.has_failed(voter)) {
            Some("it cannot reach a majority")
        } else if self.is_alone() {
            None
        } else if self.is_disk_stalled() {
            Some("its disk has stalled")
        } else {
            self.is_failing_to_commit().then_some("its entries are not being committed")
        }
    }

    fn check_fitness(&mut self) {
        if let Some(why) = self.reason_to_step_down() {
            tracing::warn!(epoch = self.term().0, why, "stepping down");
            self.timers.fruitless_terms += u32::from(self.is_failing_to_commit());
            self.forget_leader();
            self.timers.wait_for_election(self.now);
        } else if self.now >= self.timers.handover_until {
            if let Some(successor) = self.node.raft.lead_transferee {
                self.node.raft.abort_leader_transfer();
                self.note_failure_to_lead(ReplicaId(successor));
            }
            if (self.timers.making_way || self.must_hand_over())
                && let Some(successor) = self.successor()
            {
                tracing::info!(is_slow = self.must_hand_over(), "handing over the leadership");
                self.hand_over(successor);
            } else if let Some(successor) = self.unhindered_successor() {
                let (awaits_room, reads_have_hung) = (self.awaits_room, self.have_reads_hung);
                tracing::warn!(
                    awaits_room,
                    reads_have_hung,
                    "this replica's disk holds up work; handing over the leadership"
                );
                self.hand_over(successor);
            } else if let Some(successor) = self.nearer_successor() {
                tracing::info!("handing over the leadership to a replica that is much nearer to a majority");
                self.hand_over(successor);
            }
        }
    }

    /// Nothing is appended meanwhile, so it is tried only for a moment.
    pub fn hand_over(&mut self, successor: ReplicaId) {
        self.timers.handover_until = self.now
            + (2 * ELECTION_TIMEOUT).max(3 * self.distance_to(successor).min(LONGEST_DISTANCE))
            + self.cost_of_a_change();
        self.hindrance.free_at = self.now;
        self.note_transfer();
        self.node.transfer_leader(successor.0);
    }

    /// The library waits until the successor has stored every entry, but its vote can share their sync.
    fn hasten_transfer(&mut self) {
        if let Some(successor) = self.node.raft.lead_transferee.map(ReplicaId)
            && self.pulse_of(successor).is_some_and(|pulse| pulse.last == self.last())
            && !self.has_yet_to_keep_promise(successor)
            && self.is_every_disk_as_slow_as(successor)
        {
            self.send_now(successor, RaftBody::TakeOver);
        }
    }

    fn successor(&mut self) -> Option<ReplicaId> {
        let is_willing = |id| self.timers.retiring || !self.timers.leavers.contains(&id);
        let fit = |&id: &ReplicaId| self.is_present(id) && self.is_confirmed(id) && is_willing(id);
        let mut candidates: Vec<_> = self.roster().voters().filter(fit).collect();
        // Among equals, a different one each time, in case the last choice is retiring too.
        self.timers.random.shuffle(&mut candidates);
        candidates.into_iter().max_by_key(|&id| (self.is_ready(id), Reverse(self.rank_of(id)), self.matched(id)))
    }

    /// Hands over the leadership whenever it has it. It still campaigns, since it may have the best log.
    pub fn make_way(&mut self, leavers: Vec<ReplicaId>) {
        (self.timers.making_way, self.timers.leavers) = (true, leavers);
    }

    /// Makes way, and never seeks the leadership again.
    pub fn retire(&mut self) {
        (self.timers.making_way, self.timers.retiring) = (true, true);
    }

    /// Whether a retiring replica can go without leaving the others to an election.
    pub fn has_retired(&self) -> bool {
        self.is_alone()
            || self.standing != Standing::Confirmed
            || !self.has_majority()
            || (!self.is_leader() && self.leader().is_some())
    }
}

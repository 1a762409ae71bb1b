//! Who leads next, and when it stands. Only liveness depends on anything here.
//!
//! Raft's random timeouts waste a campaign whenever it comes before a majority has given the leader up, or from a log that
//! is too short, or at the same moment as another. Pulses say whom each replica follows and where its log ends, and one
//! is sent as soon as a leader is given up. So a replica stands at the moment that they show that it would win, unless
//! one that comes before it in the *order of succession* might win too. Then it gives that one a short turn first.

use std::{collections::BTreeMap, time::Duration};

use gavel_outlier::is_outlier;
use gavel_types::{Epoch, Position, ReplicaId};
use serde::{Deserialize, Serialize};

use super::Consensus;
use crate::tuning::{BETTER_PLACED_FOR, CAMPAIGN_STAGGER, SLOW_LEADER_RETRY};

/// Distances that differ by less than this are taken as equal.
const SAME_DISTANCE: Duration = Duration::from_millis(5);
/// Fewer streams than this move at no cost worth avoiding.
const MANY_STREAMS: usize = 8;
/// A replica that keeps failing as the leader is still tried about every three minutes.
const MOST_DOUBLINGS: u32 = 6;

/// What a replica says in each pulse of how well it would lead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Candidacy {
    /// It will not stand, has much of the log to apply before it could take work, or has a disk that would hold work up.
    pub is_unfit: bool,
    /// The operator's rank for it. The lowest is the best.
    pub preference: u8,
    /// The least round trip to the nearest majority that it is in touch with.
    pub majority_distance: Option<Duration>,
    /// How many streams it serves, unless it has few because something is wrong with it.
    pub streams: Option<usize>,
}

/// A place in the order of succession. The least comes first, and the order of the fields is their importance.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    is_unfit: bool,
    is_slow: bool,
    preference: u8,
    /// It is so much further from a majority than another replica is that it would hand over.
    is_remote: bool,
    /// It is further by more than [`SAME_DISTANCE`].
    is_further: bool,
    /// It has over half as many streams as the fullest replica. They would have to move, at once or when it fails.
    is_loaded: bool,
}

#[derive(Default)]
pub(super) struct Succession {
    preference: u8,
    streams: Option<usize>,
    is_behind: bool,
    vacancy: Option<Vacancy>,
    /// On a leader, since when each follower of a better rank has been ready.
    outranked_since: BTreeMap<ReplicaId, Duration>,
    /// How many times in a row each replica has led only briefly, or failed to take over.
    failures: BTreeMap<ReplicaId, u32>,
}

/// A leader that this replica has given up. It lasts until the term ends, or this replica has had its turn.
#[derive(Clone, Copy)]
struct Vacancy {
    term: Epoch,
    leader: ReplicaId,
    /// When the turns began. They do once this replica could win.
    turns_from: Option<Duration>,
}

impl Consensus {
    /// Sets this replica's rank as a leader. The lowest is the best.
    pub fn set_preference(&mut self, preference: u8) {
        self.succession.preference = preference;
    }

    /// See [`Candidacy::streams`].
    pub fn set_streams(&mut self, streams: Option<usize>) {
        self.succession.streams = streams;
    }

    /// Whether this replica's state trails the leader's, however level its log is.
    pub fn set_is_behind(&mut self, is_behind: bool) {
        self.succession.is_behind = is_behind;
    }

    pub(super) fn candidacy_of(&self, id: ReplicaId) -> Candidacy {
        if id != self.id {
            return self.pulse_of(id).map(|pulse| pulse.candidacy).unwrap_or_default();
        }
        Candidacy {
            is_unfit: !self.is_willing_to_lead()
                || self.has_backlog()
                || self.succession.is_behind
                || self.is_hindered(),
            preference: self.succession.preference,
            majority_distance: self.majority_distance(),
            streams: self.succession.streams,
        }
    }

    pub(super) fn majority_distance(&self) -> Option<Duration> {
        let distance = |id| if id == self.id { Some(Duration::ZERO) } else { self.peers[&id].distance };
        let mut distances =
            Vec::from_iter(self.roster().voters().filter(|&id| self.is_in_touch(id)).flat_map(distance));
        distances.sort_unstable();
        distances.get(self.roster().voters().count() / 2).copied()
    }

    /// The least time that the network adds to a commit that this replica asks for.
    pub fn commit_distance(&self) -> Option<Duration> {
        let leader = self.leader()?;
        Some(self.distance_to(leader) + self.candidacy_of(leader).majority_distance?)
    }

    pub(super) fn rank_of(&self, id: ReplicaId) -> Rank {
        let Candidacy { is_unfit, preference, majority_distance, streams } = self.candidacy_of(id);
        let in_touch = self.roster().voters().filter(|&other| self.is_in_touch(other));
        let all = Vec::from_iter(in_touch.map(|other| self.candidacy_of(other)));
        let most_streams = all.iter().filter_map(|it| it.streams).max().unwrap_or_default();
        let least = all.iter().filter_map(|it| it.majority_distance).min();
        let (distance, least) = majority_distance.zip(least).unwrap_or_default();
        Rank {
            is_unfit,
            is_slow: self.admits_to_being_slow(id),
            preference,
            is_remote: is_outlier(distance, least),
            is_further: distance > least + SAME_DISTANCE,
            is_loaded: most_streams >= MANY_STREAMS && streams.is_none_or(|streams| 2 * streams > most_streams),
        }
    }

    /// The replicas that come before this one as successors of `leader`. Among equals, its neighbour is first.
    pub(super) fn ahead_in_succession(&self, leader: ReplicaId) -> impl Iterator<Item = ReplicaId> {
        let place = move |id: ReplicaId| (self.rank_of(id), id.0.wrapping_sub(leader.0));
        let own_place = place(self.id);
        self.roster().voters().filter(move |&id| self.survives(id, leader) && place(id) < own_place)
    }

    /// A leader that has been given up may be heard and yet be deaf, so no plan rests on its vote.
    fn survives(&self, id: ReplicaId, leader: ReplicaId) -> bool {
        id != leader && self.is_present(id) && !self.is_lost(id)
    }

    pub(super) fn open_vacancy(&mut self, leader: ReplicaId) {
        self.succession.vacancy = Some(Vacancy { term: self.term(), leader, turns_from: None });
    }

    /// Where a replica's log ends, and whether it has said that it follows nobody in this term.
    fn stance_of(&self, id: ReplicaId) -> (Position, bool) {
        match self.pulse_of(id) {
            Some(pulse) => (pulse.last, pulse.term == self.term() && pulse.leader.is_none()),
            None => (self.last(), id == self.id),
        }
    }

    fn would_win(&self, leader: ReplicaId) -> bool {
        self.roster().has_majority(|voter| {
            let (last, is_free) = self.stance_of(voter);
            self.survives(voter, leader) && is_free && last <= self.last()
        })
    }

    /// The log of one that still follows the leader may have grown since its last pulse.
    fn might_win(&self, id: ReplicaId, leader: ReplicaId) -> bool {
        let (last, is_free) = self.stance_of(id);
        !is_free || self.roster().has_majority(|voter| self.survives(voter, leader) && self.stance_of(voter).0 <= last)
    }

    pub(super) fn review_vacancy(&mut self) {
        let is_open = |it: &Vacancy| it.term == self.term() && it.leader != self.id && self.leader().is_none();
        self.succession.vacancy = self.succession.vacancy.filter(is_open).map(|vacancy| {
            let could_win = self.is_fit_to_campaign() && self.would_win(vacancy.leader);
            Vacancy { turns_from: could_win.then(|| vacancy.turns_from.unwrap_or(self.now)), ..vacancy }
        });
    }

    /// When this replica's turn comes, if it could win. Each of those before it gets the time to be heard from.
    pub(super) fn turn_at(&self) -> Option<Duration> {
        let Vacancy { leader, turns_from, .. } = self.succession.vacancy?;
        let turns_from = turns_from?;
        let rivals = self.ahead_in_succession(leader).filter(|&id| self.might_win(id, leader));
        Some(turns_from + rivals.map(|id| self.turn_of(id)).sum::<Duration>())
    }

    fn turn_of(&self, id: ReplicaId) -> Duration {
        CAMPAIGN_STAGGER.max(self.distance_to(id) + self.candidacy_of(id).majority_distance.unwrap_or_default())
    }

    /// Another has asked for a pre-vote, and gets a whole turn in which to follow that with its request for votes.
    pub(super) fn yield_turn(&mut self, rival: ReplicaId) {
        let until = self.now + self.turn_of(rival);
        if let Some(Vacancy { turns_from: Some(from), .. }) = &mut self.succession.vacancy {
            *from = until.max(*from);
        }
    }

    /// Returns whether this replica's turn has come. It has only one.
    pub(super) fn take_turn(&mut self) -> bool {
        let has_come = self.turn_at().is_some_and(|at| self.now >= at);
        self.succession.vacancy.take_if(|_| has_come).is_some()
    }

    /// On a leader, the followers of a better rank than its own that could take over at once.
    fn better_placed_followers(&self) -> impl Iterator<Item = (Rank, ReplicaId)> {
        let own =
            Rank { is_unfit: false, is_slow: false, is_further: false, is_loaded: false, ..self.rank_of(self.id) };
        let ready = self.roster().voters().filter(|&id| self.is_leader() && id != self.id && self.is_ready(id));
        ready.map(|id| (self.rank_of(id), id)).filter(move |&(rank, _)| rank < own)
    }

    pub(super) fn review_placement(&mut self) {
        let since = |id| self.succession.outranked_since.get(&id).copied().unwrap_or(self.now);
        self.succession.outranked_since = self.better_placed_followers().map(|(_, id)| (id, since(id))).collect();
    }

    fn lastingly_better_follower(&self) -> Option<(Rank, ReplicaId)> {
        let Succession { outranked_since, failures, .. } = &self.succession;
        if outranked_since.is_empty() {
            return None;
        }
        // Its fault may show only while it leads, and each try would then cost two changes of leader.
        let doublings = |id| failures.get(&id).map_or(0, |failures| MOST_DOUBLINGS.min(failures - 1));
        let due_at = |id| Some(*outranked_since.get(&id)? + BETTER_PLACED_FOR * (1 << doublings(id)));
        self.better_placed_followers().filter(|&(_, id)| due_at(id).is_some_and(|at| self.now >= at)).min()
    }

    pub(super) fn note_end_of_term(&mut self, leader: ReplicaId, length: Duration) {
        if length >= SLOW_LEADER_RETRY {
            self.succession.failures.remove(&leader);
        } else {
            self.note_failure_to_lead(leader);
        }
    }

    pub(super) fn note_failure_to_lead(&mut self, id: ReplicaId) {
        *self.succession.failures.entry(id).or_default() += 1;
    }

    /// On a leader, a follower that the operator prefers to it, and that has been ready for a while.
    pub fn preferred_successor(&self) -> Option<ReplicaId> {
        let (rank, id) = self.lastingly_better_follower()?;
        (rank.preference < self.succession.preference).then_some(id)
    }

    /// Likewise one that the operator likes as well, and that is much nearer to a majority.
    pub(super) fn nearer_successor(&self) -> Option<ReplicaId> {
        let (rank, id) = self.lastingly_better_follower()?;
        (rank.preference == self.succession.preference).then_some(id)
    }

    /// A transfer stops proposals for a moment, so one that fails must not be tried again at once.
    pub(super) fn note_transfer(&mut self) {
        self.succession.outranked_since.clear();
    }
}

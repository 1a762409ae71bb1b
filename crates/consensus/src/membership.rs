//! Changes the group.
//!
//! A roster is a log entry, and binds a replica from the moment that it is in that replica's log. Three rules make
//! that safe, also beside old disks:
//!
//! 1. Each roster differs from the last by one voter at most, so that their majorities overlap.
//! 2. A roster is appended only when all that precedes it is committed. So whoever is counted for an entry holds the
//!    roster that it is counted under, and a log has at most one roster that it does not know to be committed.
//! 3. A replica is a member before it is a voter, so that a roll call under the earlier roster asks it too.
//!
//! Three more keep a minority of old disks from passing for an earlier, smaller group. The steward and the state enforce them:
//!
//! 4. A group grows by a voter only once every voter has stored the roster that names the newcomer. So any disk of
//!    the earlier group that has not gone back names the newcomer, and passing for a group of n takes all n disks.
//! 5. A group grows to at most 2n - 1 voters, where n is the fewest that it has had. So n disks are a majority.
//! 6. A replacement need not wait as in 4. If a voter then leaves without having stored the roster, its disk counts as
//!    gone back, so n in 5 is only a majority of the group, until an operator says that the disk is erased.
//!
//! A leader never removes itself, and never sends a replica its own removal. So none has to campaign outside its roster.

use std::time::Duration;

use gavel_types::{Index, Position, ReplicaId};
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2};

use super::{Consensus, Member, RaftBody, RaftMessage, Roster};

/// A newcomer that is within this many entries of the leader holds nobody up.
const NEARLY_LEVEL: u64 = 64;
/// The most that a follower's distance and disk excuse.
const LONGEST_TRAIL: Duration = Duration::from_secs(2);
/// A follower that acknowledges nothing for this long, beyond its usual syncs, is not relied on in a change.
const ACKNOWLEDGE_WITHIN: Duration = Duration::from_millis(500);

/// The rosters that the log holds, from the last that is known to be committed.
pub(super) struct Rosters {
    /// It stands in until the log has one.
    founders: Roster,
    logged: Vec<(Position, Roster)>,
}

impl Rosters {
    pub(super) fn new(founders: Roster, logged: Vec<(Position, Roster)>) -> Self {
        Self { founders, logged }
    }

    /// A snapshot's roster is treated as that of its last entry.
    pub(super) fn restart(&mut self, snapshot: Position, roster: Option<&Roster>) {
        self.logged = Vec::from_iter(roster.map(|roster| (snapshot, roster.clone())));
    }

    fn since_committed(&self, commit: Index) -> &[(Position, Roster)] {
        &self.logged[self.logged.iter().rposition(|(at, _)| at.index <= commit).unwrap_or(0)..]
    }
}

/// The rosters that a message would add to the log.
pub(super) fn rosters_in(message: &RaftMessage) -> Vec<(Position, Roster)> {
    let RaftBody::Append { after, entries, .. } = &message.body else { return Vec::new() };
    let numbered = (after.index.0 + 1..).map(Index).zip(entries);
    numbered
        .filter_map(|(index, &(epoch, ref data))| Some((Position { epoch, index }, Roster::decode(data)?)))
        .collect()
}

impl Consensus {
    /// The roster that binds this replica.
    pub fn roster(&self) -> &Roster {
        self.logged_roster().unwrap_or(&self.rosters.founders)
    }

    pub fn logged_roster(&self) -> Option<&Roster> {
        self.rosters.logged.last().map(|(_, roster)| roster)
    }

    /// Everybody who can have been counted for an entry that this replica does not know to be committed, if it knows.
    pub(super) fn roll(&self) -> Vec<Member> {
        let rosters = self.rosters.since_committed(self.commit());
        let mut roll: Vec<_> = rosters.iter().flat_map(|(_, roster)| roster.members.iter().cloned()).collect();
        roll.sort_by_key(|member| member.id);
        roll.dedup_by_key(|member| member.id);
        roll
    }

    /// Those that this replica was started with, and that its log has never heard of, if the disk is from format 4.
    /// That had no rules for growth, so they may be the only sign of a larger group.
    pub(super) fn unknown_to_log(&self) -> impl Iterator<Item = &Member> {
        let listed = if self.written_hard.caveats.is_from_format_4 { &self.rosters.founders.members[..] } else { &[] };
        let is_known = |id| self.roster().member(id).is_some() || self.roster().removed.contains(&id);
        listed.iter().filter(move |member| !is_known(member.id))
    }

    /// Those whose removal is known to be committed, oldest first.
    fn removed(&self) -> &[ReplicaId] {
        let committed = self.rosters.logged.iter().rfind(|(at, _)| at.index <= self.commit());
        committed.map_or(&[], |(_, roster)| &roster.removed)
    }

    pub(super) fn last_removed(&self) -> Option<ReplicaId> {
        self.removed().last().copied()
    }

    pub(super) fn is_removed(&self, id: ReplicaId) -> bool {
        self.removed().contains(&id)
    }

    /// Whether it is the only voter.
    pub fn is_alone(&self) -> bool {
        self.roster().voters().eq([self.id])
    }

    /// Follows a step that may have cut the log after `settled`, and may have taken what was `offered`.
    pub(super) fn track_rosters(&mut self, settled: Index, offered: Vec<(Position, Roster)>) {
        let log = &self.node.raft.raft_log;
        let is_held = |at: &Position| log.match_term(at.index.0, at.epoch.0);
        let logged = &mut self.rosters.logged;
        let mut has_changed = false;
        while logged.pop_if(|(at, _)| at.index > settled && !is_held(at)).is_some() {
            has_changed = true;
        }
        for (at, roster) in offered.into_iter().filter(|(at, _)| at.index > settled && is_held(at)) {
            if logged.last().is_none_or(|(last, _)| last.index < at.index) {
                logged.push((at, roster));
                has_changed = true;
            }
        }
        if has_changed {
            self.adopt_roster();
        }
    }

    pub fn propose_roster(&mut self, roster: Roster) {
        let (last, voters) = (self.last(), || self.roster().voters().chain(roster.voters()));
        assert!(last == Position { epoch: self.term(), index: self.commit() }, "all before a roster is committed");
        assert!(roster.has_voter(self.id), "a leader hands over before it is removed");
        assert!(voters().filter(|&id| self.roster().has_voter(id) != roster.has_voter(id)).count() <= 1);
        assert!(voters().all(|id| self.roster().member(id).is_some()), "a replica is a member before it votes");

        let data = roster.encode();
        self.rosters.logged.push((Position { index: last.index.next(), ..last }, roster));
        self.adopt_roster();
        self.propose(data);
    }

    /// Makes the library, which takes one change at a time, count by the roster.
    pub(super) fn adopt_roster(&mut self) {
        self.rosters.logged = self.rosters.since_committed(self.commit()).to_vec();
        let roster = self.roster().clone();
        let tracked = self.node.raft.prs().iter().map(|(&id, _)| ReplicaId(id));
        let gone: Vec<_> = tracked.filter(|&id| roster.member(id).is_none()).collect();
        let voters = roster.voters().map(|id| (id, ConfChangeType::AddNode));
        let learners = roster.ids().filter(|&id| !roster.has_voter(id)).map(|id| (id, ConfChangeType::AddLearnerNode));
        for (id, change_type) in
            voters.chain(learners).chain(gone.into_iter().map(|id| (id, ConfChangeType::RemoveNode)))
        {
            let change = ConfChangeSingle { node_id: id.0, change_type, ..Default::default() };
            let changes = ConfChangeV2 { changes: vec![change].into(), ..Default::default() };
            self.node.raft.apply_conf_change(&changes).expect("a roster has a voter");
        }
        for id in roster.ids().filter(|&id| id != self.id) {
            self.peers.entry(id).or_default();
        }
        self.roster_is_news = true;
    }

    /// On the leader: whether `id` could vote, or lead, without keeping the others waiting.
    pub fn is_ready(&self, id: ReplicaId) -> bool {
        let is_alive = self.is_in_touch(id) && !self.is_lost(id);
        is_alive && self.is_confirmed(id) && self.is_nearly_level(id) && !self.has_hung_disk(id)
    }

    /// One that keeps up still trails by its round trip, the sync in hand and the next.
    fn is_nearly_level(&self, id: ReplicaId) -> bool {
        let since = self.now.saturating_sub(self.distance_to(id) + 2 * self.disk_of(id).sync_time);
        let commit_then = self.recent_commits.iter().find(|&&(at, _)| at >= since).map(|&(_, commit)| commit);
        self.matched(id).0 + NEARLY_LEVEL >= commit_then.unwrap_or(self.commit()).0
    }

    pub(super) fn note_level_followers(&mut self) {
        while self.recent_commits.pop_front_if(|(at, _)| *at + LONGEST_TRAIL < self.now).is_some() {}
        self.recent_commits.push_back((self.now, self.commit()));
        for id in Vec::from_iter(self.followers().filter(|&id| self.matched(id) == self.last().index)) {
            self.peers.entry(id).and_modify(|peer| peer.kept_up_at = self.now);
        }
    }

    /// On the leader: whether `id` is storing entries as they come.
    pub fn is_keeping_up(&self, id: ReplicaId) -> bool {
        let due_at = || self.peers[&id].kept_up_at + ACKNOWLEDGE_WITHIN + 2 * self.disk_of(id).sync_time;
        let is_level = self.matched(id) == self.last().index;
        self.is_present(id)
            && !self.is_lost(id)
            && (id == self.id || is_level || (self.is_nearly_level(id) && self.now < due_at()))
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    /// On the leader: whether whoever gains a vote by `roster` has been heard at `moment`, or later. Writes wait for
    /// this, so it must not take a round trip: that can be as long as the queue on the newcomer's link.
    pub fn has_heard_newcomer_since(&self, roster: &Roster, moment: Duration) -> bool {
        let mut newcomers = roster.voters().filter(|&id| !self.roster().has_voter(id));
        newcomers.all(|id| self.last_heard(id) >= Some(moment))
    }

    /// On the leader: whether every voter has stored the latest roster.
    pub fn has_every_voter_stored_roster(&self) -> bool {
        self.roster().voters().all(|id| self.has_stored_roster(id))
    }

    /// On the leader: whether the member `id` has stored the latest roster.
    pub fn has_stored_roster(&self, id: ReplicaId) -> bool {
        self.rosters.logged.last().is_some_and(|(at, _)| self.matched(id) >= at.index)
    }

    /// On the leader: whether a majority of `roster` has stored the latest entry. A roster binds once it is appended,
    /// so one whose majority cannot store it stops the group.
    pub fn has_level_majority(&self, roster: &Roster) -> bool {
        roster.has_majority(|id| self.is_present(id) && !self.is_lost(id) && self.matched(id) == self.last().index)
    }
}

//! Keeps the log the same on every replica. This is the only crate that knows the Raft library.
//!
//! The library decides what is safe: who may vote for whom, what is committed, and where a log must be cut. Around it:
//!
//! - `election` keeps all the time. The library is never ticked, so its own random timeouts never fire;
//! - `succession` says who leads next, and when it stands;
//! - `rejoin` keeps a replica whose disk may be old out of every quorum;
//! - `generation` does the same for a disk that the replica has left for another;
//! - `rollback` does so for one that has gone back with its witness;
//! - `promises` does so if only a vote or an acknowledgement shows that;
//! - `foreign` keeps a replica of another history from unseating anybody;
//! - `trust` says when an operator's word may stand in for a witness;
//! - `membership` changes the group, by rosters in the log;
//! - `peers` knows who is alive, and which run of each process it is talking to;
//! - `disks` knows whose disk is slow or has hung;
//! - `slowness` finds the replicas that are alive but slow;
//! - `slow_leader` moves the leadership away from one;
//! - `thin_leader` does so if its link is too thin for a large payload, and another's is not;
//! - `deaf_leader` does so if no full packet reaches it;
//! - `flow` sizes the send windows and the cache by the rate of the log;
//! - `log` serves entries from memory, or has them read back from the disk;
//! - `ready` turns the library's output into [`Action`]s.
//!
//! The caller performs each in order. It makes writes durable in order, and reports them by [`Consensus::written`].

mod deaf_leader;
mod disks;
mod durable;
mod election;
mod flow;
mod foreign;
mod generation;
mod hindered_leader;
mod log;
mod membership;
mod message;
mod peers;
mod promises;
mod ready;
mod rejoin;
mod rollback;
mod slow_leader;
mod slowness;
mod succession;
#[cfg(test)]
mod tests;
mod thin_leader;
mod trust;
pub mod tuning;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use gavel_types::{BootId, Epoch, Index, Position, ReplicaId, Settings, WriteNumber};
use raft::{RaftState, RawNode, StateRole, eraftpb};

pub use disks::DiskReport;
pub use durable::{GenerationsVersion, HardState, Place, RecoveredLog, SavedGenerations, Standing, Write};
pub use gavel_types::{Entry, Generation, Generations, Member, Outline, Roster};
pub use message::{Ballot, Header, Pulse, RaftBody, RaftMessage};
pub use peers::OVERSIZED_BYTES;
pub use rollback::Stored;
pub use succession::Candidacy;
pub use trust::{Assurance, Caveats, Objection};

use generation::Knowledge;
use log::Log;
use membership::Rosters;
use peers::Peer;
use ready::Unwritten;
use rollback::Past;

/// A follower with this much committed work unapplied, or this much unwritten, takes no more for now.
const BACKLOG_BYTES: usize = 64 << 20;

/// With this many replies waiting for one write, the disk has hung, and messages are ignored.
const HELD_REPLIES: usize = 1024;

/// Who this replica is.
#[derive(Clone, Debug)]
pub struct Identity {
    pub id: ReplicaId,
    pub boot: BootId,
    /// The group, until the log says what it is. After that it matters only to a disk from format 4.
    pub founders: Roster,
    /// As last saved.
    pub generations: Generations,
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "writes are common, and a box would cost each an allocation")]
pub enum Action {
    Send(ReplicaId, Header, RaftMessage),
    Write(WriteNumber, Write),
    /// They must be durable before the next write is.
    SaveGenerations(SavedGenerations),
    /// Read back entries of one epoch, from the first to at most the second.
    ReadLog(Position, Index),
    FetchSnapshot(ReplicaId),
    /// These entries were never committed, and are gone.
    Cut(Vec<Entry>),
    /// The log has a new roster. It comes before any message to a new member.
    Adopt(Roster),
    Introduce(Member),
}

pub struct Consensus {
    node: RawNode<Log>,
    id: ReplicaId,
    boot: BootId,
    generation: Generation,
    knowledge: Knowledge,
    /// Its line for this replica is not kept up to date: see [`Consensus::stored`].
    stored: Stored,
    past: Past,
    rosters: Rosters,
    roster_is_news: bool,
    /// The other members, and any replica that has spoken lately: its roster may be newer than ours.
    peers: BTreeMap<ReplicaId, Peer>,
    standing: Standing,
    /// See [`HardState::has_given_way`].
    has_given_way: bool,
    /// What a restart would find.
    durable_standing: Standing,
    /// Set once the roll has been called: the worst log that this replica may help to elect.
    minimum: Option<Position>,
    /// An earlier run on this disk has opened an epoch alone, and nothing shows that the group had not grown by then.
    may_have_forked: bool,
    has_forked: bool,
    timers: election::Timers,
    succession: succession::Succession,
    leader_record: Option<slow_leader::LeaderRecord>,
    thin_leaders: thin_leader::ThinLeaders,
    hindrance: hindered_leader::Hindrance,
    /// The last entry of over [`OVERSIZED_BYTES`] that this run has appended, and until when its copies may fill the link.
    last_oversized: Index,
    sends_oversized_until: Duration,
    /// When an unheard follower was last probed.
    probed_at: Option<Duration>,
    shares_a_crowd: bool,
    last_write_took: Duration,
    syncs: disks::Syncs,
    now: Duration,
    /// When this process last ran again after a pause, which `now` leaves out.
    resumed_at: Duration,
    cache_bytes: usize,
    committed_lately: flow::Recent,
    /// The commit index at each recent pulse, oldest first.
    recent_commits: VecDeque<(Duration, Index)>,

    actions: Vec<Action>,
    unwritten: VecDeque<Unwritten>,
    last_write: WriteNumber,
    written_hard: HardState,
    durable_term: Epoch,
    durable_commit: Index,
    /// The last committed roster that names a removed replica.
    committed_removal: Index,
    /// Votes for this replica that came before its own was durable.
    early_votes: BTreeMap<ReplicaId, (Header, RaftMessage)>,
    awaits_room: bool,
    have_reads_hung: bool,
    reading_log: bool,
    committed: VecDeque<Entry>,
    committed_bytes: usize,
    /// When applying last moved, or had nothing to do.
    applied_at: Duration,
}

/// What the library is started with. [`Consensus::adopt_roster`] follows at once.
fn alone(id: ReplicaId) -> eraftpb::ConfState {
    ([id.0], []).into()
}

impl Consensus {
    pub fn new(identity: &Identity, settings: &Settings, recovered: RecoveredLog, outline: Outline) -> Self {
        let (RecoveredLog { hard, base, entries }, snapshot) = (recovered, outline.last.index);
        let hard_state = eraftpb::HardState {
            term: hard.term.0,
            vote: hard.vote.map_or(raft::INVALID_ID, |vote| vote.0),
            commit: hard.commit.0.clamp(snapshot.0, snapshot.0 + entries.len() as u64),
            ..Default::default()
        };
        let rosters = entries.iter().filter_map(|entry| Some((entry.position, entry.roster()?)));
        let rosters = outline.roster.map(|roster| (outline.last, roster.clone())).into_iter().chain(rosters).collect();
        let mut log = Log::new(RaftState::new(hard_state, alone(identity.id)), base, snapshot, outline.epochs);
        for entry in entries {
            log.append(entry, &mut Vec::new());
        }
        let config = raft::Config {
            id: identity.id.0,
            applied: snapshot.0,
            pre_vote: true,
            // With no ticks, all this does is refuse votes while a leader is known. `election` does the rest.
            check_quorum: true,
            // The library would send an empty append, which every follower answers.
            skip_bcast_commit: true,
            max_size_per_msg: flow::APPEND_BYTES,
            max_inflight_msgs: flow::LEAST_WINDOW,
            max_committed_size_per_ready: u64::MAX,
            ..Default::default()
        };
        let node = RawNode::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()));
        let mut consensus = Self {
            node: node.expect("the configuration is valid"),
            id: identity.id,
            boot: identity.boot,
            generation: Generation::default(),
            knowledge: Knowledge::new(identity.generations.clone()),
            stored: hard.stored,
            past: Past { own: hard.stored.of(identity.id), ..Past::default() },
            rosters: Rosters::new(identity.founders.clone(), rosters),
            roster_is_news: false,
            peers: BTreeMap::new(),
            standing: hard.standing,
            has_given_way: hard.has_given_way,
            durable_standing: hard.standing,
            minimum: None,
            may_have_forked: false,
            has_forked: false,
            timers: election::Timers::new(settings.failure_timeout, identity.boot),
            succession: Default::default(),
            leader_record: None,
            thin_leaders: Default::default(),
            hindrance: Default::default(),
            last_oversized: Index(0),
            sends_oversized_until: Duration::ZERO,
            probed_at: None,
            shares_a_crowd: false,
            last_write_took: Duration::ZERO,
            syncs: Default::default(),
            now: Duration::ZERO,
            resumed_at: Duration::ZERO,
            cache_bytes: settings.log_cache_bytes,
            committed_lately: Default::default(),
            recent_commits: VecDeque::new(),
            actions: Vec::new(),
            unwritten: VecDeque::new(),
            last_write: WriteNumber(0),
            written_hard: hard,
            durable_term: hard.term,
            durable_commit: hard.commit,
            committed_removal: Index(0),
            early_votes: BTreeMap::new(),
            awaits_room: false,
            have_reads_hung: false,
            reading_log: false,
            committed: VecDeque::new(),
            committed_bytes: 0,
            applied_at: Duration::ZERO,
        };
        consensus.adopt_roster();
        consensus.rejoin(hard.generation);
        consensus.learn_generations(outline.admitted);
        if consensus.standing == Standing::Confirmed && consensus.has_lost_entries() {
            consensus.give_way("this disk was taken on trust, but lacks entries that the replica once stored");
        }
        consensus
    }

    /// Takes a message whose header [`Consensus::hear`] has accepted.
    pub fn step(&mut self, header: Header, mut message: RaftMessage) {
        if !self.screen(header, &mut message) {
            return;
        }
        self.note_promise(header, &message);
        let log = &self.node.raft.raft_log;
        match message.body {
            RaftBody::LogStartsAfter { base }
                if base.index.0 > log.committed && !log.match_term(base.index.0, base.epoch.0) =>
            {
                if message.term >= self.term() {
                    self.actions.push(Action::FetchSnapshot(header.from));
                }
                return;
            }
            RaftBody::Committed { entry } => {
                // A log that has this entry agrees with the leader's up to it.
                if message.term == self.term() && !self.is_leader() {
                    self.node.raft.raft_log.maybe_commit(entry.index.0, entry.epoch.0);
                }
                return;
            }
            RaftBody::Sample { sent_at, .. } => return self.answer_sample(header.from, sent_at),
            RaftBody::SampleArrived { sent_at } if self.probed_at == Some(sent_at) => {
                return self.note_probe_arrived(header.from, sent_at);
            }
            RaftBody::SampleArrived { sent_at } => return self.note_sample_arrived(header.from, sent_at),
            RaftBody::AskVote { ballot: Ballot::Pre, last } if message.term > self.term() => {
                self.give_way_to_campaign(header.from, last)
            }
            // The library counts this replica's own vote at once. A crash could still free that for another.
            RaftBody::Vote { pre: false, granted: true }
                if message.term == self.term() && self.durable_term < message.term =>
            {
                self.early_votes.insert(header.from, (header, message));
                return;
            }
            RaftBody::Append { .. } | RaftBody::Heartbeat { .. } | RaftBody::LogStartsAfter { .. }
                if self.is_deposed(message.term) =>
            {
                return;
            }
            RaftBody::Append { .. } if self.is_backlogged() => return,
            _ if self.unwritten.back().is_some_and(|write| write.held.len() > HELD_REPLIES) => return,
            RaftBody::HeartbeatReply if message.term == self.term() && self.has_full_window(header.from) => {
                return self.probe_full_window(header.from);
            }
            RaftBody::Appended { through } if message.term == self.term() => {
                self.note_acknowledged(header.from, through)
            }
            _ => {}
        }
        let before = (self.term(), self.node.raft.vote, self.leader());
        let matched = self.matched(header.from);
        let (settled, offered) = (self.commit(), membership::rosters_in(&message));
        match self.node.step(message.into_library(header.from, self.id)) {
            Ok(()) => self.track_rosters(settled, offered),
            Err(raft::Error::StepPeerNotFound) => {}
            Err(error) => unreachable!("peers can only send what may be stepped: {error}"),
        }
        if before != (self.term(), self.node.raft.vote, self.leader()) {
            self.note_election_progress();
        }
        if self.matched(header.from) > matched {
            self.peers.entry(header.from).and_modify(|peer| peer.kept_up_at = self.now);
        }
        // This version of the library can be talked, by a late rejection, into probing what is known to match.
        if let Some(progress) = self.node.raft.mut_prs().get_mut(header.from.0) {
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
        }
    }

    /// While it is set, the log does not grow.
    pub fn set_awaits_room(&mut self, awaits_room: bool) {
        self.awaits_room = awaits_room;
    }

    /// Whether its disk has stopped answering the reads that only a leader makes.
    pub fn set_reads_hung(&mut self, have_hung: bool) {
        self.have_reads_hung = have_hung;
    }

    pub fn is_backlogged(&self) -> bool {
        self.awaits_room
            || self.committed_bytes + self.unwritten.iter().map(|write| write.bytes).sum::<usize>() > BACKLOG_BYTES
    }

    /// Whether [`Consensus::propose`] may be called.
    pub fn can_propose(&self) -> bool {
        self.is_leader() && self.node.raft.lead_transferee.is_none() && !self.is_backlogged()
    }

    pub fn propose(&mut self, data: Bytes) {
        let mut proposal = eraftpb::Message { from: self.id.0, ..Default::default() };
        proposal.set_msg_type(eraftpb::MessageType::MsgPropose);
        proposal.entries.push(eraftpb::Entry { data, ..Default::default() });
        self.node.raft.step(proposal).expect("a leader that is not handing over takes proposals");
    }

    /// Answers [`Action::ReadLog`]. There are no entries if they have been trimmed meanwhile.
    pub fn log_read(&mut self, entries: Vec<Entry>) {
        self.reading_log = false;
        if self.is_leader() && !entries.is_empty() {
            self.node.mut_store().keep_read_back(entries);
            for follower in self.followers_reading_back() {
                self.node.raft.send_append(follower.0);
            }
        }
    }

    fn followers_reading_back(&self) -> Vec<ReplicaId> {
        let in_memory = self.node.store().first_in_memory();
        self.followers().filter(|&peer| self.next_for(peer) < in_memory).collect()
    }

    fn next_for(&self, follower: ReplicaId) -> Index {
        Index(self.node.raft.prs().get(follower.0).map_or(0, |progress| progress.next_idx))
    }

    fn free_read_back(&mut self) {
        let followers = if self.is_leader() { self.followers_reading_back() } else { Vec::new() };
        let next = followers.into_iter().map(|follower| self.next_for(follower));
        let needed: Vec<_> = next.flat_map(|next| [Some(next), self.node.store().read_ahead(next)]).flatten().collect();
        self.node.mut_store().retain_read_back(&needed);
    }

    pub fn trimmed(&mut self, base: Index) {
        self.node.mut_store().trim(base);
    }

    /// Continues from a snapshot that is on this replica's disk, and was taken by a replica in `term`.
    /// Returns false if the log already reaches it.
    pub fn install(&mut self, Outline { last: snapshot, epochs, roster, admitted }: Outline, term: Epoch) -> bool {
        self.learn_generations(admitted);
        if snapshot.index <= self.commit() || (self.is_leader() && term <= self.term()) {
            return false;
        }
        // No leader from before the snapshot was committed may be told that our log matches it.
        let leader = if term > self.term() { raft::INVALID_ID } else { self.node.raft.leader_id };
        self.node.raft.become_follower(term.max(self.term()).0, leader);

        let mut restart = eraftpb::Snapshot::default();
        let metadata = restart.mut_metadata();
        (metadata.term, metadata.index) = (snapshot.epoch.0, snapshot.index.0);
        metadata.set_conf_state(alone(self.id));
        if !self.node.raft.restore(restart) {
            return false;
        }
        self.rosters.restart(snapshot, roster);
        self.adopt_roster();
        let mut cut = Vec::new();
        self.node.mut_store().restart(snapshot.index, epochs, &mut cut);
        self.actions.extend((!cut.is_empty()).then_some(Action::Cut(cut)));
        self.node.raft.raft_log.applied = snapshot.index.0;
        self.committed.clear();
        self.committed_bytes = 0;
        true
    }

    pub fn term(&self) -> Epoch {
        Epoch(self.node.raft.term)
    }

    pub fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    pub fn is_candidate(&self) -> bool {
        matches!(self.node.raft.state, StateRole::Candidate | StateRole::PreCandidate)
    }

    pub fn leader(&self) -> Option<ReplicaId> {
        Some(self.node.raft.leader_id).filter(|&leader| leader != raft::INVALID_ID).map(ReplicaId)
    }

    pub fn base(&self) -> Index {
        self.node.store().base()
    }

    pub fn commit(&self) -> Index {
        Index(self.node.raft.raft_log.committed)
    }

    pub fn last(&self) -> Position {
        let log = &self.node.raft.raft_log;
        Position { epoch: Epoch(log.last_term()), index: Index(log.last_index()) }
    }

    /// The entries on this replica's disk that it does not know to be committed.
    pub fn uncommitted(&self) -> impl Iterator<Item = &Entry> {
        let persisted = Index(self.node.raft.raft_log.persisted);
        self.node.store().after(self.commit()).take_while(move |entry| entry.position.index <= persisted)
    }

    /// On a leader, how far the slowest follower that is alive is known to have got.
    pub fn slowest_follower(&self) -> Option<Index> {
        let alive = self.followers().filter(|&peer| self.is_leader() && self.is_in_touch(peer));
        alive.map(|peer| self.matched(peer)).min()
    }

    fn followers(&self) -> impl Iterator<Item = ReplicaId> {
        self.roster().ids().filter(|&id| id != self.id)
    }

    fn matched(&self, follower: ReplicaId) -> Index {
        Index(self.node.raft.prs().get(follower.0).map_or(0, |progress| progress.matched))
    }
}

//! Turns what the library has ready into actions, and holds back each vote and acknowledgement until its write is durable.

use std::time::Duration;

use gavel_types::{Epoch, Index, Position, ReplicaId, WriteNumber};
use raft::{
    SnapshotStatus,
    eraftpb::{
        self,
        MessageType::{MsgRequestPreVote, MsgRequestPreVoteResponse, MsgRequestVote},
    },
};

use super::{Action, Caveats, Consensus, Entry, HardState, OVERSIZED_BYTES, RaftBody, RaftMessage, Standing, Write};

/// A write in progress, and what waits for it.
pub(super) struct Unwritten {
    number: WriteNumber,
    pub(super) since: Duration,
    pub(super) bytes: usize,
    term: Epoch,
    commit: Index,
    standing: Standing,
    revision: u64,
    /// The last of the library's batches that is done when this write is.
    ready: u64,
    pub(super) held: Vec<Action>,
}

fn has_removal(entry: &Entry) -> bool {
    entry.roster().is_some_and(|roster| !roster.removed.is_empty())
}

impl Consensus {
    /// Every write up to `number` is durable and witnessed.
    pub fn written(&mut self, number: WriteNumber) {
        if let Some(first) = self.unwritten.front().filter(|write| write.number <= number) {
            self.syncs.note(first.since, self.now);
        }
        while let Some(write) = self.unwritten.pop_front_if(|write| write.number <= number) {
            self.node.on_persist_ready(write.ready);
            self.last_write_took = self.now - write.since;
            self.durable_term = write.term;
            self.durable_commit = write.commit;
            self.durable_standing = write.standing;
            if std::mem::replace(&mut self.knowledge.saved_revision, write.revision) < write.revision {
                self.timers.pulse_now();
            }
            self.actions.extend(write.held);
        }
        for (header, vote) in std::mem::take(&mut self.early_votes).into_values() {
            self.step(header, vote);
        }
    }

    /// The next entry to apply. It is committed, and durable on this replica.
    ///
    /// A removal also waits until the disk says that it is committed. Once it is applied, an operator is told, and may
    /// discard the replica, which a roll call would still wait for after a power cut.
    pub fn next_committed(&mut self) -> Option<Entry> {
        self.applied_at = self.now;
        let entry =
            self.committed.pop_front_if(|entry| entry.position.index <= self.durable_commit || !has_removal(entry))?;
        self.committed_bytes -= entry.bytes();
        self.past.own = self.past.own.max(entry.position);
        Some(entry)
    }

    pub fn take_actions(&mut self) -> Vec<Action> {
        if std::mem::take(&mut self.roster_is_news) {
            self.actions.extend(self.logged_roster().cloned().map(Action::Adopt));
        }
        while self.node.has_ready() || self.has_more_to_save() {
            self.take_ready();
        }
        self.announce_commit();
        let handed_over = Index(self.node.raft.raft_log.applied);
        if !self.reading_log
            && let Some((from, through)) = self.node.mut_store().take_wanted(handed_over)
        {
            self.reading_log = true;
            self.actions.push(Action::ReadLog(from, through));
        }
        std::mem::take(&mut self.actions)
    }

    /// Besides what the library asks for.
    pub(super) fn has_more_to_save(&self) -> bool {
        self.standing != self.written_hard.standing
            || self.knowledge.written_revision < self.knowledge.revision
            || self.written_hard.commit < self.committed_removal
    }

    fn announce_commit(&mut self) {
        let (index, term) = self.node.raft.raft_log.commit_info();
        if !self.is_leader() || term != self.term().0 {
            return;
        }
        let entry = Position { epoch: Epoch(term), index: Index(index) };
        for to in self.followers().filter(|id| self.peers[id].told_commit < entry.index).collect::<Vec<_>>() {
            self.note_told(to, entry.index);
            let message = RaftMessage { term: entry.epoch, body: RaftBody::Committed { entry } };
            self.actions.push(Action::Send(to, self.header(to), message));
        }
    }

    fn note_told(&mut self, follower: ReplicaId, commit: Index) {
        self.peers.entry(follower).or_default().told_commit = commit;
    }

    fn take_ready(&mut self) {
        let mut ready = self.node.ready();
        let number = ready.number();
        // A leader's appends need not wait for its own disk: it is only one of the majority.
        let (mut at_once, mut once_written) = (ready.take_messages(), ready.take_persisted_messages());
        // Nor need a pre-vote or a request for votes, which promise nothing.
        let promises_nothing = |it: &mut eraftpb::Message| {
            matches!(it.get_msg_type(), MsgRequestPreVote | MsgRequestPreVoteResponse | MsgRequestVote)
        };
        at_once.extend(once_written.extract_if(.., promises_nothing));
        let committed = ready.take_committed_entries();
        let entries: Vec<Entry> = ready.take_entries().into_iter().map(super::log::from_library).collect();
        let restart = ready.snapshot().get_metadata();
        let restart_after =
            (restart.index > 0).then_some(Position { epoch: Epoch(restart.term), index: Index(restart.index) });
        let must_write = ready.must_sync() || self.has_more_to_save();
        self.node.advance_append_async(ready);

        let mut cut = Vec::new();
        for entry in &entries {
            self.node.mut_store().append(entry.clone(), &mut cut);
            if entry.bytes() > OVERSIZED_BYTES {
                self.last_oversized = entry.position.index;
            }
        }
        if !cut.is_empty() {
            self.actions.push(Action::Cut(cut));
        }
        if must_write {
            self.write(restart_after, entries);
        }
        let (at_once, once_written) = (self.address(at_once), self.address(once_written));
        self.actions.extend(at_once);
        if let Some(write) = self.unwritten.back_mut() {
            write.ready = number;
            write.held.extend(once_written);
        } else {
            self.node.on_persist_ready(number);
            self.actions.extend(once_written);
        }
        self.hand_over_committed(committed);
    }

    fn write(&mut self, restart_after: Option<Position>, entries: Vec<Entry>) {
        let vote = Some(self.node.raft.vote).filter(|&vote| vote != raft::INVALID_ID).map(ReplicaId);
        let (term, commit, generation) = (self.term(), self.commit(), Some(self.generation));
        let (standing, has_given_way) = (self.standing, self.has_given_way);
        self.written_hard = HardState { term, vote, commit, standing, has_given_way, generation, ..self.written_hard };
        self.written_hard.stored = self.stored();
        if standing == Standing::Confirmed {
            self.written_hard.caveats = Caveats::NONE;
        }
        self.save_generations();
        self.last_write = self.last_write.next();
        let bytes = entries.iter().map(Entry::bytes).sum();
        self.unwritten.push_back(Unwritten {
            number: self.last_write,
            since: self.now,
            bytes,
            term,
            commit,
            standing,
            revision: self.knowledge.revision,
            ready: 0,
            held: Vec::new(),
        });
        self.actions.push(Action::Write(self.last_write, Write { hard: self.written_hard, restart_after, entries }));
    }

    fn address(&mut self, messages: Vec<eraftpb::Message>) -> Vec<Action> {
        let send = |message: eraftpb::Message| {
            let to = ReplicaId(message.to);
            if message.get_msg_type() == eraftpb::MessageType::MsgAppend {
                self.note_told(to, Index(message.commit));
            } else if message.get_msg_type() == eraftpb::MessageType::MsgSnapshot {
                // The follower does the fetching, so the library must keep probing it rather than wait.
                self.node.report_snapshot(to.0, SnapshotStatus::Failure);
            }
            (!self.has_yet_to_keep_promise(to))
                .then(|| Action::Send(to, self.header(to), RaftMessage::from_library(message)))
        };
        messages.into_iter().filter_map(send).collect()
    }

    fn hand_over_committed(&mut self, committed: Vec<eraftpb::Entry>) {
        for entry in committed {
            self.node.raft.raft_log.applied = entry.index;
            let entry = super::log::from_library(entry);
            if has_removal(&entry) {
                self.committed_removal = entry.position.index;
            }
            self.committed_bytes += entry.bytes();
            self.committed_lately.add(entry.bytes());
            self.committed.push_back(entry);
        }
        let handed_over = Index(self.node.raft.raft_log.applied);
        let budget = self.cache_budget();
        self.node.mut_store().evict(handed_over, budget);
    }
}

//! What replicas say to each other about the log.
//!
//! These are our own types, so no bytes from the network reach the Raft library's parser, and the messages that
//! it must never be given by a peer, such as proposals, cannot be written down.

use std::time::Duration;

use bytes::Bytes;
use gavel_types::{BootId, Epoch, Index, Position, ReplicaId};
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};

use super::{Candidacy, DiskReport, Generation, Generations, Member, Stored};

/// Who a message is from and for, down to the run of each process.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub from: ReplicaId,
    pub from_boot: BootId,
    /// What was meant for an earlier run is dropped: it may assume a disk that is gone.
    pub to_boot: Option<BootId>,
    /// Whether the sender could be counted in a quorum when it wrote this.
    pub counts: bool,
    pub generation: Generation,
    /// Rises whenever the generations in the sender's pulses change.
    pub revision: u64,
    /// By the sender's clock. It only shows which of two messages is the later.
    pub written_at: Duration,
    /// The last committed entry that the receiver is known to have stored.
    pub you_stored: Position,
    /// The `written_at` of the newest message that the sender has from `to_boot`.
    pub you_wrote_at: Option<Duration>,
}

/// Sent by every replica to every other, many times a second. It is also the answer to a roll call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pulse {
    pub term: Epoch,
    /// A log that is worse than this may lack a committed entry.
    pub last: Position,
    /// Who must answer a roll call in which that log is the best. Empty if the log has no roster, or the receiver
    /// is confirmed.
    pub roll: Vec<Member>,
    /// The latest removal that the sender knows to be committed.
    pub removed: Option<ReplicaId>,
    /// The leader that the sender is following, which may be itself.
    pub leader: Option<ReplicaId>,
    /// On its disk, so that it would not come back from a power cut as stale.
    pub confirmed: bool,
    /// Its log gives it a vote.
    pub votes: bool,
    pub generations: Generations,
    pub has_saved_generations: bool,
    pub stored: Stored,
    /// Every append that this run sends from now on has committed at least this far.
    pub applied: Index,
    pub hears_you: bool,
    /// When the receiver wrote the newest message that the sender has, plus how long the sender has had it.
    pub echo: Option<Duration>,
    /// How long the sender's last write to its log took, or the next has so far.
    pub write_delay: Duration,
    pub disk: DiskReport,
    /// The disks' delay in the quickest majority that the sender can reach.
    pub majority_disk_delay: Option<Duration>,
    /// How long the receiver has been much slower than the sender's other peers.
    pub finds_you_late_for: Duration,
    /// Most of its peers find the sender slow.
    pub is_found_slow: bool,
    /// Its own gateway is congested, as are most replicas'.
    pub shares_a_crowd: bool,
    /// The leader of its term is slow, and should be deposed.
    pub wants_new_leader: bool,
    /// It has much committed log still to apply, and should be sent more only slowly.
    pub has_backlog: bool,
    pub candidacy: Candidacy,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RaftMessage {
    pub term: Epoch,
    pub body: RaftBody,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RaftBody {
    Append {
        after: Position,
        entries: Vec<(Epoch, Bytes)>,
        commit: Index,
    },
    Appended {
        through: Index,
    },
    Mismatch {
        after: Index,
        hint: Position,
    },
    Heartbeat {
        commit: Index,
    },
    HeartbeatReply,
    /// Sent only when no append is about to say the same, and not answered.
    Committed {
        entry: Position,
    },
    AskVote {
        ballot: Ballot,
        last: Position,
    },
    Vote {
        pre: bool,
        granted: bool,
    },
    /// The leader's log starts after `base`. A follower that lacks it must fetch a snapshot.
    LogStartsAfter {
        base: Position,
    },
    TakeOver,
    /// Shows the sender how quick its link is. The time is by its own clock.
    Sample {
        sent_at: Duration,
        padding: Bytes,
    },
    SampleArrived {
        sent_at: Duration,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ballot {
    /// Would you vote for me? Asking changes nobody's term.
    Pre,
    Real,
    /// The leader has asked me to take over, so vote although you still hear it.
    Handover,
}

fn position(term: u64, index: u64) -> Position {
    Position { epoch: Epoch(term), index: Index(index) }
}

impl Pulse {
    /// Keeps this true although it arrives before `append`, which was written earlier, and before those that follow that.
    pub fn overtake(&mut self, append: &RaftMessage) {
        if let RaftBody::Append { commit, .. } = append.body {
            self.applied = self.applied.min(commit);
        }
    }
}

impl RaftMessage {
    /// Whether it carries only entries that were committed without its receiver.
    pub fn is_catch_up(&self) -> bool {
        let RaftBody::Append { after, entries, commit } = &self.body else { return false };
        !entries.is_empty() && after.index.0 + entries.len() as u64 <= commit.0
    }

    /// How much it has of entries.
    pub fn entry_bytes(&self) -> usize {
        let RaftBody::Append { entries, .. } = &self.body else { return 0 };
        entries.iter().map(|(_, data)| data.len()).sum()
    }

    /// Whether it would be in vain, or have an append sent again, if it arrived before an earlier append.
    pub fn follows_appends(&self) -> bool {
        use RaftBody::{Append, Committed, Heartbeat, LogStartsAfter, TakeOver};
        matches!(self.body, Append { .. } | Heartbeat { .. } | Committed { .. } | LogStartsAfter { .. } | TakeOver)
    }

    pub(super) fn from_library(mut message: eraftpb::Message) -> Self {
        let at = position(message.log_term, message.index);
        let body = match message.get_msg_type() {
            MessageType::MsgAppend => RaftBody::Append {
                after: at,
                entries: message.take_entries().into_iter().map(|entry| (Epoch(entry.term), entry.data)).collect(),
                commit: Index(message.commit),
            },
            MessageType::MsgAppendResponse if message.reject => {
                RaftBody::Mismatch { after: at.index, hint: position(message.log_term, message.reject_hint) }
            }
            MessageType::MsgAppendResponse => RaftBody::Appended { through: at.index },
            MessageType::MsgHeartbeat => RaftBody::Heartbeat { commit: Index(message.commit) },
            MessageType::MsgHeartbeatResponse => RaftBody::HeartbeatReply,
            MessageType::MsgRequestPreVote => RaftBody::AskVote { ballot: Ballot::Pre, last: at },
            MessageType::MsgRequestVote if message.context.is_empty() => {
                RaftBody::AskVote { ballot: Ballot::Real, last: at }
            }
            MessageType::MsgRequestVote => RaftBody::AskVote { ballot: Ballot::Handover, last: at },
            MessageType::MsgRequestPreVoteResponse => RaftBody::Vote { pre: true, granted: !message.reject },
            MessageType::MsgRequestVoteResponse => RaftBody::Vote { pre: false, granted: !message.reject },
            MessageType::MsgSnapshot => {
                let base = message.get_snapshot().get_metadata();
                RaftBody::LogStartsAfter { base: position(base.term, base.index) }
            }
            MessageType::MsgTimeoutNow => RaftBody::TakeOver,
            other => unreachable!("nothing we ask of the library makes it send {other:?}"),
        };
        Self { term: Epoch(message.term), body }
    }

    pub(super) fn into_library(self, from: ReplicaId, to: ReplicaId) -> eraftpb::Message {
        let mut message = eraftpb::Message { from: from.0, to: to.0, term: self.term.0, ..Default::default() };
        let kind = match self.body {
            RaftBody::Append { after, entries, commit } => {
                (message.log_term, message.index, message.commit) = (after.epoch.0, after.index.0, commit.0);
                let entry = |(index, (Epoch(term), data))| eraftpb::Entry { term, index, data, ..Default::default() };
                message.entries = (after.index.0 + 1..).zip(entries).map(entry).collect();
                MessageType::MsgAppend
            }
            RaftBody::LogStartsAfter { base } => {
                (message.log_term, message.index) = (base.epoch.0, base.index.0);
                MessageType::MsgAppend
            }
            RaftBody::Appended { through } => {
                message.index = through.0;
                MessageType::MsgAppendResponse
            }
            RaftBody::Mismatch { after, hint } => {
                (message.reject, message.index) = (true, after.0);
                (message.log_term, message.reject_hint) = (hint.epoch.0, hint.index.0);
                MessageType::MsgAppendResponse
            }
            RaftBody::Heartbeat { commit } => {
                message.commit = commit.0;
                MessageType::MsgHeartbeat
            }
            RaftBody::HeartbeatReply => MessageType::MsgHeartbeatResponse,
            RaftBody::Committed { .. } | RaftBody::Sample { .. } | RaftBody::SampleArrived { .. } => {
                unreachable!("it is not the library's message")
            }
            RaftBody::AskVote { ballot, last } => {
                (message.log_term, message.index) = (last.epoch.0, last.index.0);
                if ballot == Ballot::Handover {
                    message.context = Bytes::from_static(raft::CAMPAIGN_TRANSFER);
                }
                if ballot == Ballot::Pre { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote }
            }
            RaftBody::Vote { pre, granted } => {
                message.reject = !granted;
                if pre { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse }
            }
            RaftBody::TakeOver => MessageType::MsgTimeoutNow,
        };
        message.set_msg_type(kind);
        message
    }
}

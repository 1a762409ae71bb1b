//! An open transaction's row.

use std::{
    num::{NonZeroU32, NonZeroU64},
    time::Duration,
};

use bytes::Bytes;
use gavel_types::{
    AbortCause, BranchName, Decision, Epoch, Few, Fingerprint, Key, KeyId, LogTime, Sequence, Trace, UnixMillis, Vote,
};
use serde::{Deserialize, Serialize};

use crate::{
    Context, ROW_BYTES, Saved, ShardId,
    collections::{Row, Slot},
    deadline::Deadline,
    encoding::{JobView, List, PartView, Section, Terms},
    key_bytes, limits,
};

/// With two parts and a short key, it needs no allocation.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[repr(align(64))]
pub(crate) struct Transaction {
    /// Its place in the order of arrival.
    pub(super) serial: u64,
    pub(super) key: Key,
    pub(super) id: KeyId,
    pub(super) fingerprint: Fingerprint,
    /// When it was decided or, until then, begun.
    pub(super) epoch: Epoch,
    pub(super) saved: Saved,
    /// The memory that counts as backlog. Until the decision, that includes room for the longest detail in every vote.
    pub(super) bytes: usize,
    pub(super) parts: Few<Part>,
    pub(super) job_keys: Box<[Key]>,
    pub(super) phase: Phase,
    pub(super) trace: Option<Box<Trace>>,
}

const _: () = assert!(size_of::<Option<Transaction>>() <= 384, "each vote and acknowledgement fetches the whole row");

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Phase {
    Voting(Voting),
    Decided(Decision, UnixMillis),
    /// After a restore.
    InDoubt(Body),
    /// In doubt too: a part that began after the backup, and that its shard has listed with its context.
    Stray(Context),
    /// Committed since this time, with parts that are branches. From cluster version 7 on.
    Branches(Box<BranchName>, UnixMillis),
}

impl Phase {
    pub(super) fn is_in_doubt(&self) -> bool {
        matches!(self, Self::InDoubt(_) | Self::Stray(_))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Voting {
    pub(super) deadline: Deadline,
    /// When it is next looked at: at its deadline, or sooner if there may be a decision to make.
    pub(super) due: LogTime,
    pub(super) body: Body,
    /// Whether it has jobs or completes one. Otherwise the decision need not read the body, which is no longer cached.
    pub(super) affects_jobs: bool,
    /// A count of the votes, so that each does not read all the others.
    pub(super) missing_yeses: u8,
    pub(super) has_no: bool,
    /// The room for their details that those votes have not needed.
    pub(super) unused_bytes: u32,
}

/// The bytes of a [`TransactionBody`](crate::encoding::TransactionBody). A stray has none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Body(pub(super) Bytes);

/// Where a part is in its [`Body`], in bytes from the end.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct PartOffset(NonZeroU32);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Part {
    shard: u16,
    /// How many of the transaction's parts are on that shard.
    parts_on_shard: u8,
    pub(super) prepare: Sequence,
    /// Kept until the shard has voted or the transaction is decided.
    pub(super) payload: Option<PartOffset>,
    /// Only a vote from before the decision is kept, so that every answer about the transaction is the same.
    pub(super) vote: Option<Vote>,
    decision: Option<NonZeroU64>,
    pub(super) stage: Stage,
}

const _: () = assert!(limits::SHARDS <= u16::MAX as usize);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Stage {
    Open,
    /// After a restore, its numbers mean nothing until it has been looked up in its shard's inventory.
    AwaitingInventory,
    Applied,
    /// Its shard has been removed.
    WrittenOff,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct PartRef {
    pub(crate) slot: Slot,
    pub(crate) position: u8,
}

impl Body {
    pub(super) fn terms(&self) -> Option<Terms<'_>> {
        (!self.0.is_empty()).then(|| Section::of(&self.0).open())
    }

    /// Those that a commit would enqueue.
    pub(super) fn jobs(&self) -> impl Iterator<Item = Section<'_, JobView<'_>>> {
        self.terms().map_or(List::of(&[]), |terms| terms.jobs).iter()
    }

    pub(super) fn part_at(&self, PartOffset(from_end): PartOffset) -> &[u8] {
        &self.0[self.0.len() - from_end.get() as usize..]
    }

    pub(super) fn payload(&self, offset: PartOffset) -> Bytes {
        let part: PartView = Section::of(self.part_at(offset)).open();
        self.0.slice_ref(part.payload)
    }
}

impl PartOffset {
    /// Takes a part off a body's list, which is the last thing in the body.
    pub(super) fn of_next<'a>(parts: &mut List<'a, PartView<'a>>) -> Option<Self> {
        let from_end = NonZeroU32::new(parts.bytes.len() as u32)?;
        parts.pop().map(|_| Self(from_end))
    }
}

impl Voting {
    pub(super) fn timeout(&self) -> Duration {
        self.body.terms().expect("a stray never votes").vote_timeout
    }

    /// Returns the room that the vote has not needed.
    pub(super) fn count(&mut self, vote: &Vote) -> usize {
        self.missing_yeses -= u8::from(vote.yes);
        self.has_no |= !vote.yes;
        let unused = Vote::DETAIL_BYTES.saturating_sub(vote.detail.len());
        self.unused_bytes += unused as u32;
        unused
    }

    /// What its votes have made certain.
    pub(super) fn decision_by_votes(&self) -> Option<Decision> {
        if self.has_no {
            return Some(Decision::Abort(AbortCause::Refused));
        }
        (self.missing_yeses == 0).then_some(Decision::Commit)
    }
}

impl Part {
    pub(super) fn new(shard: ShardId, parts_on_shard: u8, prepare: Sequence, payload: Option<PartOffset>) -> Self {
        Self { shard: shard.0 as u16, parts_on_shard, prepare, payload, vote: None, decision: None, stage: Stage::Open }
    }

    pub(super) fn shard(&self) -> ShardId {
        ShardId(self.shard.into())
    }

    /// The number of its decision.
    pub(super) fn decision(&self) -> Option<Sequence> {
        self.decision.map(|number| Sequence(number.get()))
    }

    pub(super) fn set_decision(&mut self, number: Sequence) {
        self.decision = Some(NonZeroU64::new(number.0).expect("deliveries are numbered from 1"));
    }

    /// Whether nothing more is expected of its shard, which is also so once that has been removed.
    pub(super) fn is_applied(&self) -> bool {
        matches!(self.stage, Stage::Applied | Stage::WrittenOff)
    }

    /// How much of its transaction's memory it counts against its shard, which is to be charged for the whole once.
    pub(super) fn share_of(&self, bytes: usize) -> usize {
        if self.parts_on_shard > 1 { bytes / usize::from(self.parts_on_shard) } else { bytes }
    }

    /// Whether it waits for its own shard.
    pub(super) fn is_owed(&self) -> bool {
        !self.is_applied() && (self.vote.is_none() || self.decision.is_some())
    }
}

impl Transaction {
    pub(super) fn part(&self, at: PartRef) -> &Part {
        &self.parts[usize::from(at.position)]
    }

    /// Whether a shard listed it after a restore, and no client submitted it here. Its size changes only as a verdict frees its context.
    pub(super) fn is_stray(&self) -> bool {
        self.fingerprint == Fingerprint::NONE
    }

    /// The job that it would complete, if it is a stray in doubt.
    pub(super) fn job_of_stray(&self) -> Option<KeyId> {
        if let Phase::Stray(context) = &self.phase { context.completes() } else { None }
    }

    fn undecided_body(&self) -> Option<&Body> {
        match &self.phase {
            Phase::Voting(Voting { body, .. }) | Phase::InDoubt(body) => Some(body),
            Phase::Decided(..) | Phase::Stray(_) | Phase::Branches(..) => None,
        }
    }

    /// Its body, if that has jobs which a commit would enqueue.
    pub(super) fn body_with_jobs(&self) -> Option<&Body> {
        self.undecided_body().filter(|_| !self.job_keys.is_empty())
    }

    /// The keys of the jobs that it has enqueued, each with its own id.
    pub(crate) fn enqueued_jobs(&self) -> impl Iterator<Item = (&Key, KeyId)> {
        self.job_keys.iter().filter(|_| self.decision() == Some(Decision::Commit)).map(|key| (key, self.id))
    }

    /// A decision lets go of its payloads and its jobs.
    pub(super) fn bytes_once_decided(&self) -> usize {
        let details = self.parts.iter().flat_map(|part| &part.vote).map(|vote| vote.detail.len());
        let job_keys = self.job_keys.iter().map(|key| size_of::<Key>() + key_bytes(key));
        key_bytes(&self.key) + self.parts.len() * ROW_BYTES + details.chain(job_keys).sum::<usize>()
    }

    /// How many steps it takes to decide it.
    pub(super) fn steps(&self) -> usize {
        self.parts.len() + self.job_keys.len()
    }

    pub(super) fn decided(&self) -> Option<(Decision, UnixMillis)> {
        match self.phase {
            Phase::Decided(decision, at) => Some((decision, at)),
            Phase::Branches(_, at) => Some((Decision::Commit, at)),
            Phase::Voting(_) | Phase::InDoubt(_) | Phase::Stray(_) => None,
        }
    }

    pub(super) fn decision(&self) -> Option<Decision> {
        self.decided().map(|(decision, _)| decision)
    }

    /// When it began to wait for what it waits for now.
    pub(super) fn waits_since(&self) -> UnixMillis {
        self.decided().map_or(self.saved.at, |(_, at)| at)
    }
}

impl Row for Transaction {
    fn id(&self) -> KeyId {
        self.id
    }

    fn serial(&self) -> u64 {
        self.serial
    }

    fn body(&self) -> Option<&Bytes> {
        self.undecided_body().map(|body| &body.0)
    }

    fn body_mut(&mut self) -> Option<&mut Bytes> {
        match &mut self.phase {
            Phase::Voting(Voting { body, .. }) | Phase::InDoubt(body) => Some(&mut body.0),
            Phase::Decided(..) | Phase::Stray(_) | Phase::Branches(..) => None,
        }
    }
}

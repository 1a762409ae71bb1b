//! What log entries hold.

use std::{borrow::Borrow, time::Duration};

use bytes::Bytes;
use gavel_types::{
    Actor, ClusterSettings, ClusterVersion, Few, Generation, Index, JobSpec, Key, KeyId, Keyed, LogTime, Member, Name,
    Names, ReplicaId, Resolution, Secret, Sequence, SessionId, Token, TransactionSpec, UnixMillis, Vote,
};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::{
    AttemptReport, BulkId, Context, OfferId, Page, Parcel, QueueChange, RemovalMark, ScheduleChange, ShelvedJob, Take,
    TakeId, Tick, Trouble, parcel::ParcelView, shards::StoredHeld,
};

/// Tells a batch from the entries that consensus writes for itself, and from format 4's, which start with `B`.
const MARK: u8 = b'C';

/// No more parcels join an entry whose commands change this many rows, however few bytes they are.
pub const MOST_ENTRY_STEPS: u32 = 4096;

/// What a log entry holds, unless it opens an epoch, or is a roster or an [`Upgrade`](super::Upgrade).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub time: LogTime,
    /// The cluster's time: the median of the replicas' wall clocks.
    pub wall: UnixMillis,
    pub directives: Vec<Directive>,
    pub parcels: Vec<Parcel>,
}

impl Batch {
    pub fn encode(&self) -> Bytes {
        let size = 64 + self.parcels.iter().map(|parcel| parcel.commands.len() + 32).sum::<usize>();
        postcard::to_extend(&(MARK, self), Vec::with_capacity(size)).expect("batches always encode").into()
    }

    pub fn decode(data: &[u8]) -> postcard::Result<Self> {
        decode_marked(data)
    }

    /// How many transactions and jobs an entry submits.
    pub fn operations_in(data: &[u8]) -> u64 {
        match BatchView::decode(data) {
            Ok(batch) => batch.parcels.iter().map(|parcel| u64::from(parcel.operations)).sum(),
            Err(_) => super::upgrade::operations_in(data),
        }
    }
}

/// A [`Batch`] whose commands stay in its entry.
#[derive(Deserialize)]
pub(crate) struct BatchView<'a> {
    pub(crate) time: LogTime,
    pub(crate) wall: UnixMillis,
    pub(crate) directives: Vec<Directive>,
    #[serde(borrow)]
    pub(crate) parcels: Vec<ParcelView<'a>>,
}

impl<'a> BatchView<'a> {
    pub(crate) fn decode(data: &'a [u8]) -> postcard::Result<Self> {
        decode_marked(data)
    }
}

fn decode_marked<'a, T: Deserialize<'a>>(data: &'a [u8]) -> postcard::Result<T> {
    postcard::from_bytes(data.strip_prefix(&[MARK]).ok_or(postcard::Error::DeserializeBadEncoding)?)
}

/// What the leader itself decides.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Directive {
    /// Nobody could be heard since the last batch, so that time counts against no vote or attempt.
    RestartDeadlines,
    /// Puts the leader's settings in force, in its first batch.
    Configure(ClusterSettings),
    /// Confirms a generation of a replica once it has applied this.
    Admit(ReplicaId, Generation),
    ExpireWorker(SessionId),
    /// Names the leader, in its first batch.
    Introduce(Name),
    /// The leader should have heard from this worker so long ago, and has not.
    MissWorker(SessionId, Duration),
    /// A worker that was missed has been heard from.
    HearWorker(SessionId),
    /// Offers the archive's secret and version, in the leader's first batch. The first offer stands.
    FormatArchive(Secret, u8),
    /// Brings a page of the shelf back to memory, unless it is back already.
    Unshelve(Page),
    /// Moves a schedule on. Only the leader reads cron expressions and time zones.
    Tick(Box<Tick>),
    /// Some member has not consented to the proposed cluster version.
    CallOffUpgrade,
    /// How many attempts' results the disks have room for. It is new in cluster version 6.
    LimitAttempts(Option<u32>),
    /// A replica that is leaving has stored a roster with this [`Roster::names`](gavel_types::Roster::names). It is new
    /// in cluster version 7.
    AcknowledgeRemoval(ReplicaId, usize),
    /// The random part of the reign's id, in the leader's first batch. It is new in cluster version 8.
    Draw(u64),
    /// Nothing vouches for the disks that elected the leader, so others may have run since. It is new in cluster version 8.
    SkipTokens,
}

pub type Command = CommandOf<Keyed<TransactionSpec>, Keyed<JobSpec>>;
/// Encodes the same as a [`Command`], and lets the handler keep its submission without copying it.
pub type Outgoing<'a> = CommandOf<&'a Keyed<TransactionSpec>, &'a Keyed<JobSpec>>;

/// What a handler asks of the state. Repeating any command is harmless, but for a `Withdraw`, which undoes one claim.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CommandOf<T, J> {
    Begin(T, KeyCheck),
    Enqueue(J, KeyCheck),
    Cancel(KeyId),
    /// Changes nothing. A handler that applies its own barrier has applied all that was acknowledged before it was sent.
    Barrier,
    OpenShard(OpenShard),
    ShardReport(ShardId, SessionId, ShardReport),
    OpenWorker(OpenWorker),
    WorkerReport(SessionId, WorkerReport),
    /// The stream on which the worker made the claim with this serial has closed, so it gets no more jobs for now.
    DetachWorker(SessionId, u64),
    Order(Order),
    Inventory(ShardId, SessionId, Inventory),
    /// A `Begin` that may complete only an attempt of one of these workers.
    BeginFor(T, KeyCheck, Names),
    /// Enqueues a job in place of one that is over. The check's `taken_job` is set if the resolution is on record.
    Retry(J, Box<Resolution>, KeyCheck),
    /// Takes a job off its list.
    Resolve(Box<Resolution>, KeyCheck),
    /// Brings one job back from the shelf, unless its row is stale. It is a barrier too.
    Recall(ShelvedJob),
    /// Recalls a job and cancels it.
    CancelShelved(ShelvedJob),
    /// A `Cancel`, or with a row a `CancelShelved`, that records who asked.
    CancelBy(KeyId, Option<ShelvedJob>, Actor),
    Take(Box<Take>),
    /// The caller of one copy of a take has gone. With the attempt that this copy had claimed, and was not told of.
    Withdraw(TakeId, Option<Token>),
    ReportAttempt(Box<AttemptReport>),
    /// A cancellation, `Retry` or `Resolve` that counts towards a bulk change if it takes effect.
    InBulk(BulkId, Box<Self>),
    /// A take whose caller was still there after it had this offer, or else its attempt. From cluster version 6 on.
    Claim(Box<Take>, Option<OfferId>),
    /// An `OpenWorker` that declares that the worker ends its own attempts. From cluster version 7 on.
    DeclareWorker(OpenWorker),
    /// An `OpenShard` that declares that the shard ends branches. From cluster version 7 on.
    OpenForBranches(OpenShard),
    /// The `Claim` of a take that [confirms](Take::confirms). From cluster version 7 on.
    ClaimToConfirm(Box<Take>, Option<OfferId>),
}

impl<T: Borrow<Keyed<TransactionSpec>>, J> CommandOf<T, J> {
    /// How many rows it may change, where its size does not show that: a listed part is two bytes.
    pub fn steps(&self) -> usize {
        match self {
            Self::Begin(transaction, _) | Self::BeginFor(transaction, ..) => transaction.borrow().spec.jobs.len(),
            Self::ShardReport(_, _, report) => report.votes.len() + report.applied.len(),
            Self::WorkerReport(_, report) => report.endings.len(),
            Self::Inventory(_, _, inventory) => inventory.held.len(),
            Self::OpenWorker(open) | Self::DeclareWorker(open) => open.queues.len(),
            _ => 0,
        }
        .max(1)
    }
}

/// What an operator asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// No replica is to accept the credential with this id.
    Revoke(Name),
    Add {
        newcomer: Member,
        replaces: Option<ReplicaId>,
    },
    Remove(ReplicaId),
    /// The leader is to try, once, to hand over to this replica.
    Lead(ReplicaId),
    Schedule(Box<ScheduleChange>),
    /// Aborts a transaction, if it is still voting.
    Abort(KeyId, Option<Actor>),
    /// Removes a shard for good, unless one of its parts has committed since the mark.
    RemoveShard(Name, RemovalMark, Option<Actor>),
    /// A shard says why it is not getting on.
    NoteTrouble(Name, Box<Trouble>),
    /// Decides a transaction that a restore has left in doubt.
    Settle {
        key: Key,
        commit: bool,
        despite_silent_shards: bool,
    },
    /// Has a restored cluster take unknown keys again. With the operator's own time, if that is to be compared.
    Reopen(Option<UnixMillis>),
    /// An order that a later one can undo, with a digest of it and of its request's id. A copy that was held up, as in a
    /// paused replica, then changes nothing.
    Once(u64, Box<Order>),
    LimitQueue(Name, QueueChange),
    /// The cluster version is to be raised to this, if every member consents.
    ProposeVersion(ClusterVersion),
    /// An order that counts only if the token with this id has not been revoked. Its replica may not have known.
    WithToken(Name, Box<Order>),
    /// A bulk change has been through all its jobs, so a slower copy of it is to change no more.
    EndBulk(BulkId),
    /// A `Remove` that counts only if, after every removal before it, it leaves a majority without the `absent`.
    RemoveIfSpare {
        id: ReplicaId,
        absent: Vec<ReplicaId>,
    },
    /// A gateway sent these keys to a cluster that this one was restored in place of, so none of them is new.
    NoteLostKeys(Vec<crate::KeyDigest>),
    /// An order that leaves a record for good, so that no copy of it is obeyed, however late.
    Recorded {
        /// Stands for the request. Its record has the id [`State::id_of_change`](crate::State::id_of_change).
        request: KeyId,
        /// The sender's disk had no such record as of this entry.
        through: Index,
        order: Box<Order>,
    },
    /// An operator's word that no replica which has been removed so far has a disk left.
    VouchErased,
}

/// A handler's word on what its disk held, which spares every replica from reading its own while it applies.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeyCheck {
    /// The submission's own key was not among those finished by this entry.
    pub through: Index,
    /// The position of one of the transaction's jobs whose key was or, for its branches' name, the one after the last.
    pub taken_job: Option<usize>,
    pub origin: KeyOrigin,
}

/// What a caller knows of its key's past, which matters after a restore.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyOrigin {
    #[default]
    Unknown,
    /// It was made for this call, and no other lineage can have taken it.
    New,
    /// It was first sent to another lineage.
    OtherLineage,
}

/// A shard's place in the order of joining.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub(super) usize);

impl ShardId {
    pub fn index(self) -> usize {
        self.0
    }
}

/// A process's claim on a shard's or worker's name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub name: Name,
    pub incarnation: u64,
    pub serial: u64,
    pub intent: Intent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Intent {
    StartIfFree,
    Replace(SessionId),
    Resume(SessionId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenShard {
    pub claim: Claim,
    pub position: Sequence,
    pub accept_data_loss: bool,
    /// Absent only in a log of 0.3.0 or earlier, which served shards whose libraries kept none.
    pub receipts: Option<Receipts>,
}

/// What a shard saves with its position, by which the state can tell whether the two have the same past.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Receipts {
    pub claim: SavedClaim,
    /// The highest delivery that it has taken.
    pub delivery: Sequence,
    pub issued_at: UnixMillis,
}

/// The latest grant that a shard's disk records. A later one compares as greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SavedClaim {
    pub session: SessionId,
    pub serial: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShardReport {
    /// How far the shard's disk had got.
    pub position: Sequence,
    pub votes: Few<(Sequence, Vote)>,
    pub applied: Few<Sequence>,
    pub claim: SavedClaim,
}

/// What a shard tells a restored cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    /// It has seen no delivery with a higher number.
    pub highest: Sequence,
    pub held: Vec<Held>,
    /// The length of the whole list. Any of its messages may be lost, and it is then asked for again.
    pub total: usize,
    /// The id of the token that it came with, in a secured cluster.
    pub token: Option<Name>,
}

/// A part that awaits its decision.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "StoredHeld", into = "StoredHeld")]
pub struct Held {
    pub part: Sequence,
    pub key: Key,
    pub voted_yes: bool,
    /// Absent before cluster version 7, if the part was prepared before that, or if the shard's library is of 0.3.0.
    pub context: Option<Context>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenWorker {
    pub claim: Claim,
    /// In order, without repeats.
    pub queues: Vec<Name>,
    pub slots: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerReport {
    pub endings: Few<(Sequence, Ending)>,
    pub goodbye: bool,
}

/// How an attempt ends. `jobs::setbacks` says what each means for the job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    Succeeded(Bytes),
    Failed {
        error: SmolStr,
        permanent: bool,
    },
    TimedOut,
    /// Its worker was lost, and ran nothing else.
    WorkerLost,
    Cancelled,
    /// Its worker was lost with so many attempts, this one included.
    WorkerLostAmong(u32),
    /// None of the job's code has run.
    NotStarted(SmolStr),
    /// Its worker is stopping, and has interrupted it.
    HandedBack(SmolStr),
    /// Its worker cannot tell what it did.
    Unknown(SmolStr),
    Snoozed(Duration),
    /// It has timed out, and its handler has not stopped. From cluster version 7 on.
    Overran,
}

//! What the parts of a replica send each other. They form a ring, and each hears directly from both of the others.
//!
//! ```text
//! handler --proposals--> replica --manifests, entries, closings--> applier --outcomes, work--> handler
//! ```
//!
//! The host must post each part's mail in the order given, to one first-in first-out queue for each recipient. Mail
//! then never overtakes its own cause, even by the longer way round.

use std::{sync::Arc, time::Duration};

use crate::{
    CallerId, Epoch, Fingerprint, Index, Key, KeyId, LogTime, Milestone, Name, Refusal, ReplicaId, Sequence, SessionId,
    Status, StreamId, Ticket,
    consensus::Entry,
    handler::{Action, Departure, GatewayId, GatewayReport, Reply},
    state::{
        AttemptStatus, Directive, Grant, Image, KeyOrigin, Page, Parcel, PoolId, ShelvedJob, TakeId, TakeProgress,
        View, leases::Hearing,
    },
    work_batch::WorkBatch,
};

/// The messages that one step of one part has for another.
#[derive(Debug)]
pub struct Mail<T> {
    pub(crate) items: Vec<T>,
    /// Otherwise the recipient need not be woken, and reads it at its next step.
    pub is_urgent: bool,
}

impl<T> Default for Mail<T> {
    fn default() -> Self {
        Self { items: Vec::new(), is_urgent: false }
    }
}

impl<T> Mail<T> {
    pub(crate) fn push(&mut self, item: T) {
        self.items.push(item);
        self.is_urgent = true;
    }

    pub(crate) fn push_quietly(&mut self, item: T) {
        self.items.push(item);
    }

    pub(crate) fn take(&mut self) -> Option<Self> {
        (!self.items.is_empty()).then(|| std::mem::take(self))
    }
}

/// Whether the replica takes requests.
#[derive(Clone, Debug, PartialEq)]
pub enum Service {
    Open,
    /// It serves, but gateways should choose another home.
    Leaving,
    Closed(Refusal),
}

impl Service {
    pub(crate) fn is_open(&self) -> bool {
        !matches!(self, Self::Closed(_))
    }
}

/// One occasion on which the replica gave up all its calls and participants.
#[derive(Clone, Debug)]
pub struct Closing {
    /// How many there have been, with this one.
    pub number: u64,
    pub why: Refusal,
}

#[derive(Debug)]
pub enum HandlerToReplica {
    Propose(Proposal),
    /// These workers have been heard from.
    Alive(Vec<SessionId>),
    /// The gateway is congested, and these are its workers.
    Congested(Vec<SessionId>),
    /// A worker has gone. That must reach the log even if the replica stops serving for a while.
    Detach(Grant),
    Hello(GatewayId),
    Ping(GatewayReport),
    LinkClosed,
    /// Whether the key store has stopped answering this handler.
    LookUpsStalled(bool),
}

#[derive(Debug)]
pub struct Proposal {
    /// The last closing that its handler knew of. After a later one it is dropped, as the handler will assume.
    pub closing: u64,
    /// The replica fills in its origin and number.
    pub parcel: Parcel,
    pub waiters: Waiters,
}

/// Who wants the verdicts on a parcel's commands, by their positions in it.
pub type Waiters = Vec<(u32, Waiter)>;

#[derive(Debug)]
pub enum Waiter {
    Call(Watch),
    /// A submission that is to be screened again once this barrier has been applied.
    CatchUp(Ticket),
    /// With the participant's id on its link.
    ShardClaim(u64),
    /// Likewise, with the number through which it needs no dispatch again, and the queues that it lists.
    WorkerClaim(u64, Sequence, PoolId),
    Inventory(u64),
    Order(u64),
    /// With the id of the take, unless it is a report.
    WorkerCall(u64, Option<TakeId>),
}

/// What a call waits for, once its command has been applied.
#[derive(Debug)]
pub struct Watch {
    pub ticket: Ticket,
    pub id: KeyId,
    pub until: Milestone,
    /// That of its body, if it is a submission.
    pub fingerprint: Option<Fingerprint>,
    pub bytes: u32,
}

#[derive(Debug)]
pub enum HandlerToApplier {
    /// A handler's last message.
    Ended,
    /// Each is answered by an [`Outcome`].
    Ask(Ticket, Box<Question>),
    /// Answered by an [`Outcome`], or by [`ApplierToHandler::Watching`].
    Place(Box<Unfinished>),
    /// Asks for the state so far, unless the call has been answered meanwhile.
    EndWait(Ticket, KeyId),
    Unwatch(Ticket, KeyId),
    /// The participant with this id has gone. Its handler logs that.
    HangUp(u64, Grant),
    /// It may be sent its next page of work.
    More(u64),
    /// It claims to be this worker, and to have this session, with these queues.
    Resume(u64, Name, SessionId, PoolId),
    /// It counts only if its token may speak for the worker.
    CheckDeparture(u64, CallerId, Departure),
    /// The gateway has pinged since it was sent so many bytes of work.
    WorkRead(usize),
    /// So many bytes of large answers have left in a frame.
    CopiesSent(usize),
}

/// What a handler cannot tell without the state. The usual call asks none of these.
#[derive(Debug)]
pub enum Question {
    /// Which of the ids from format 4 the state has first: of the call's key, and of the job that it completes.
    Locate { key: Vec<KeyId>, completed_job: Vec<KeyId> },
    /// Whether jobs that the disk lacked, as of the entry `through`, may have come back from the shelf just before it was read.
    Confirm { ids: Vec<KeyId>, through: Index },
    /// Whether a submission is worth its place in the log.
    Screen {
        id: KeyId,
        action: Action,
        other_job_ids: Vec<(usize, KeyId)>,
        scope: Option<std::sync::Arc<crate::QueueScope>>,
        origin: KeyOrigin,
        /// The state has all that was acknowledged before the call came.
        has_caught_up: bool,
    },
}

/// A call whose key was not in memory, and had no record. It is on the shelf, has moved since, or is absent.
#[derive(Debug)]
pub struct Unfinished {
    pub watch: Watch,
    pub key: Key,
    pub origin: KeyOrigin,
    pub is_imported: bool,
    pub is_cancellation: bool,
    /// The entry at which the key was not in memory, if the call has been through the log.
    pub missed_at: Option<Index>,
    /// What the disk then had as of the entry `through`: a row on the shelf, or a record from after `missed_at`.
    pub shelved: Option<Box<ShelvedJob>>,
    pub has_later_record: bool,
    pub through: Index,
}

#[derive(Debug)]
pub enum ReplicaToApplier {
    /// It comes before any entry that holds the parcel.
    Manifest(Manifest),
    /// With when it was known to be committed.
    Entry(Entry, Duration),
    /// Takes the place of the state, and of every entry before this message.
    Install(Box<Image>),
    /// With the replica's term.
    TakeSnapshot(Epoch),
    /// Schedules' ticks are new work, and wait meanwhile.
    DisksFull(bool),
    /// The disks have no room for jobs to come back from the shelf, unless their queue has no others to run.
    PagesWait(bool),
    Serve(Service),
    /// Only the parcels below this number may still be applied.
    Close(Closing, u64),
    /// There is advice on the board that gateways should hear at once.
    WakeHandlers,
    Leases(LeaseNews),
}

/// Whose one of this replica's parcels is.
#[derive(Debug)]
pub struct Manifest {
    pub parcel: u64,
    pub stream: StreamId,
    pub waiters: Waiters,
}

#[derive(Debug)]
pub enum LeaseNews {
    /// This replica leads. With the log's time at one moment of the monotonic clock.
    Begin(Epoch, (LogTime, Duration)),
    End,
    Heard(Vec<SessionId>, LogTime),
    Congested(Vec<SessionId>, LogTime),
    Hearing(Hearing, LogTime),
    Stall(LogTime),
}

#[derive(Debug)]
pub enum ApplierToReplica {
    Progress(Progress),
    /// A worker has shown life by its claim.
    Alive(SessionId),
    /// See [`HandlerToReplica::Detach`].
    Detach(Grant),
    /// What the leader of an epoch has found of the workers' leases.
    Directives(Epoch, Vec<Directive>),
    /// A page of the shelf that it has read.
    Unshelve(Epoch, Page),
    /// The disk has stopped answering reads of the shelf, or has begun again.
    ReadsHung(bool),
}

/// Entries have been applied, and their records handed over to be stored.
#[derive(Debug)]
pub struct Progress {
    pub view: Arc<View>,
    pub at: Duration,
    /// What the entries cost to apply, as bytes of log.
    pub cost_bytes: usize,
    /// The last of this replica's parcels among them.
    pub parcel: Option<u64>,
    /// The replica that an operator wants to lead.
    pub successor: Option<ReplicaId>,
}

#[derive(Debug)]
pub enum ApplierToHandler {
    /// The handler's oldest parcel has been applied. These of its calls are saved, and wait for more. Each
    /// has its key, and whether it put that on record.
    Applied {
        committed_at: Duration,
        watching: Vec<(Ticket, KeyId, bool)>,
    },
    Call(Ticket, Outcome),
    /// The call's job is on the shelf, and the call waits for more.
    Watching(Ticket, KeyId),
    Obeyed(u64, Result<(), Refusal>),
    WorkerCall(u64, Epoch, WorkerOutcome),
    /// The participant with this id speaks under this grant from now on, or under none.
    Attached(u64, Option<Grant>),
    /// These two are passed on to a participant only while it is attached.
    Opened(u64, Reply),
    Work(WorkBatch),
    /// No more work is sent until the gateway has read some.
    WorkHeldUp,
    Reply(u64, Reply),
    /// A worker's claim to this session is its own.
    Resuming(u64, SessionId),
    /// A worker has been told that this session is over, and the log has yet to be.
    EndSession(SessionId),
    /// A worker must claim again, for this reason.
    CutOff(u64, &'static str),
    /// A departure has been checked, and has a grant if it counts.
    Departed(u64, CallerId, Option<Grant>),
    /// So many bytes were copied for large answers.
    Copied(usize),
    Serve(Service),
    /// Comes after an outcome for each call that is watching or in doubt. No other call's command will be applied.
    Close(Closing),
    Wake,
}

/// The applier's word on a take, or on a report of its attempt.
#[derive(Debug)]
pub enum WorkerOutcome {
    Take(TakeProgress),
    Reported(AttemptStatus),
    Refused(Refusal),
}

/// The applier's word on one call. Any `as_of` is the last entry that it had applied.
#[derive(Debug)]
pub enum Outcome {
    /// The status is absent if it is large, and there is no room for it.
    Status {
        status: Option<Status>,
        took_effect: bool,
        end: WaitEnd,
    },
    /// The key is open, with a body that has this other fingerprint.
    Mismatch(Fingerprint),
    /// The key is on the disk, if it is anywhere.
    NotOpen {
        took_effect: bool,
        as_of: Index,
    },
    CheckAgain,
    /// The submission names an attempt that this replica may have yet to hear of.
    MayBeBehind,
    /// The job may have moved while the disk was being read.
    Moved,
    /// The job must be brought back from the shelf, to be cancelled or to be recorded as lost.
    Recall(Box<ShelvedJob>),
    Refused(Refusal),
    /// The replica is closing, for this reason, and the call's command may yet be applied.
    InDoubt(Refusal),
    /// The place of the key's id, and the job's id.
    Located {
        key: Option<usize>,
        completed_job: Option<KeyId>,
        as_of: Index,
    },
    Confirmed {
        may_have_moved: bool,
    },
    /// The submission's key is open already.
    Open,
    Screened {
        refusal: Option<Refusal>,
        imported_job: Option<ImportedJob>,
        as_of: Index,
    },
}

impl Outcome {
    /// Whether a submission that has it would have been better kept out of the log.
    pub(crate) fn shows_waste(&self) -> bool {
        match self {
            Self::Status { took_effect, .. } | Self::NotOpen { took_effect, .. } => !took_effect,
            Self::Mismatch(_) | Self::CheckAgain | Self::Refused(_) | Self::Open => true,
            Self::Screened { refusal, .. } => refusal.is_some(),
            Self::MayBeBehind
            | Self::InDoubt(_)
            | Self::Located { .. }
            | Self::Confirmed { .. }
            | Self::Moved
            | Self::Recall(_) => false,
        }
    }
}

/// Why a call is answered with the status of its key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WaitEnd {
    Finished,
    /// The key is open, but has got as far as was asked, or the time has run out.
    SoFar,
    /// The replica cannot see the wait through.
    Interrupted,
    /// Too many calls are waiting.
    Evicted,
}

/// A job of a transaction, whose key is in use under an id from format 4.
#[derive(Clone, Copy, Debug)]
pub enum ImportedJob {
    OnRecord(usize),
    Reserved,
}

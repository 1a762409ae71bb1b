//! What applying an entry asks the handler to do. Every effect follows from committed work.

use std::time::Duration;

use bytes::Bytes;
use gavel_types::{Key, KeyId, Name, Refusal, ReplicaId, Sequence, SessionId, Token, Trace, UnixMillis};

use super::{AttemptStatus, Finished, ShardId, TakeId};

/// The caller drains these lists, and hands them in again with the next entry.
#[derive(Debug, Default)]
pub struct Applied {
    pub effects: Vec<Effect>,
    /// To be stored, and to answer whoever waits for them.
    pub finished: Finished,
    /// For each of this replica's own parcels: its number, and a verdict on each command.
    pub verdicts: Vec<(u64, Vec<Verdict>)>,
    /// The replica that an operator wants to lead.
    pub successor: Option<ReplicaId>,
    /// How many steps the commands and the due work took. An entry's size does not show that cost.
    pub steps: usize,
}

#[derive(Debug, PartialEq)]
pub enum Effect {
    EpochOpened,
    /// The schedule has been put or deleted, or a tick of it has been applied, if only to be ignored.
    ScheduleChanged(Box<Name>),
    /// A transaction was decided, or a job started.
    Underway(KeyId),
    /// The shard has a new delivery, which the handler that holds it reads with
    /// [`State::deliveries_from`](super::State::deliveries_from).
    Deliver(ShardId, DeliveryKind),
    /// Jobs wait for the decision that the shard has just been given, so that must not wait for another message.
    Hurry(ShardId),
    /// The worker has a new dispatch: see [`State::dispatch`](super::State::dispatch).
    Dispatch(SessionId, Sequence),
    /// The attempt's end is in the log.
    Settle(SessionId, Sequence),
    /// The attempt was ended for the worker, which should stop it.
    Revoke(SessionId, Sequence),
    /// The worker must stop likewise, but the attempt has yet to end.
    Overdue(SessionId, Sequence),
    /// The worker must stop the handler, and report once that has stopped. The attempt may be over already.
    Stop(SessionId, Sequence),
    /// The worker's lease has run out, and it must claim again to keep any of its jobs.
    Lapse(SessionId),
    /// The attempt with this token, which ended with its worker's lease, stands again as this dispatch.
    Reinstate(SessionId, Sequence, Token),
    /// Such an attempt will not stand again, although its worker has been told that it does.
    Withdraw(SessionId, Sequence),
    /// An attempt that stayed open while its worker was away may be sent to it.
    Resume(SessionId),
    /// The worker must claim again, which makes it report all the endings that it holds.
    RepeatEndings(SessionId),
    /// The session has made a new claim, so the stream of its earlier one no longer speaks for it.
    SessionMoved(SessionId),
    Dismiss(SessionId, Dismissal),
    /// The take no longer waits for a job: see [`State::take_progress`](super::State::take_progress).
    WaitEnded(TakeId),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DeliveryKind {
    Prepare,
    Decision,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Delivery {
    pub number: Sequence,
    /// The number of the part's prepare.
    pub part: Sequence,
    pub transaction: Key,
    pub step: Step,
    /// Shards hand it back in their receipts, so it must never change for this number, even through an upgrade.
    pub issued_at: UnixMillis,
    /// For a prepare, how long remains until the vote timeout.
    pub vote_within: Duration,
    /// For a prepare, from cluster version 7.
    pub context: Option<crate::Context>,
    pub trace: Option<Box<Trace>>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Prepare(Bytes),
    /// Takes the place of a prepare whose transaction was aborted before the shard voted.
    Skip,
    Commit,
    Abort,
    /// The part is the branch of this name, which its caller has prepared. Its prepare is a `Skip`.
    CommitBranch(Box<str>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Dispatch {
    pub number: Sequence,
    pub job: Key,
    /// For a retry, the key that its handler is given.
    pub first_job: Option<Box<Key>>,
    pub queue: Name,
    pub payload: Bytes,
    pub attempt: u32,
    pub token: Token,
    pub trace: Option<Box<Trace>>,
    /// How long remains until the attempt's timeout, which an outage may yet put back.
    pub end_within: Option<Duration>,
    pub timeout: Option<Timeout>,
}

/// For a worker that times an attempt itself.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Timeout {
    pub length: Duration,
    /// A handler that began any later could be cut short by the cluster's backstop.
    pub start_within: Duration,
}

/// Why a claim failed or a session ended.
#[derive(Clone, Debug, PartialEq)]
pub enum Dismissal {
    Held(SessionId),
    /// The worker that holds the name may be the later process, and has been challenged.
    Contested,
    Replaced,
    /// The session stands, and must be claimed again to show that it is alive.
    Challenged,
    Expired(SessionId),
    Quarantined(String),
}

/// What became of one command.
#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    /// There is nothing to tell.
    Done,
    /// The submission is on record from now on.
    Accepted,
    /// The key is open already.
    Duplicate,
    /// The handler's look at its disk is too old: the key may have finished since. It must look again.
    CheckAgain,
    /// The job to be cancelled had finished, or had not been submitted. One that is submitted later is not affected.
    NotOpen,
    Refused(Refusal),
    /// A claim was granted.
    Opened(Grant),
    Dismissed(Dismissal),
    /// A take stands, and this copy of it has this number.
    Taking(SessionId),
    Reported(AttemptStatus),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Grant {
    pub participant: Participant,
    pub session: SessionId,
    pub serial: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Participant {
    Shard(ShardId),
    Worker,
}

impl From<Result<(), Refusal>> for Verdict {
    fn from(outcome: Result<(), Refusal>) -> Self {
        outcome.map_or_else(Self::Refused, |()| Self::Done)
    }
}

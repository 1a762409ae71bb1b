//! What a front is asked, and what it answers. Requests have been validated before they get here.

use std::{sync::Arc, time::Duration};

use super::District;
use crate::{
    Epoch, Fingerprint, JobSpec, Key, KeyId, Keyed, Milestone, Name, Names, Refusal, Sequence, SessionId, Status,
    TransactionSpec,
    state::{Delivery, Dismissal, Dispatch, Inventory, OpenShard, OpenWorker, Order, ShardReport, WorkerReport},
};

#[derive(Clone, Debug)]
pub enum Request {
    /// Makes the stream a lasting one, which gets signs of life and is told when to leave.
    Hello {
        leader_only: bool,
        movable: bool,
        district: District,
    },
    Call(Call),
    OpenShard(OpenShard),
    ShardReport(ShardReport),
    Inventory(Inventory),
    OpenWorker(OpenWorker),
    WorkerReport(WorkerReport),
    Order(Order),
}

/// A client's request: do something about a key, then wait until it has got far enough.
#[derive(Clone, Debug)]
pub struct Call {
    pub key: Key,
    pub id: KeyId,
    pub action: Action,
    pub until: Milestone,
    /// After this long, the state so far is the answer.
    pub wait: Duration,
    /// The workers whose attempts its transaction may complete, if not any. No part of the body, so a retry may differ.
    pub on_behalf_of: Option<Names>,
}

#[derive(Clone, Debug)]
pub enum Action {
    Read,
    Cancel,
    Begin(Box<Keyed<TransactionSpec>>),
    Enqueue(Box<Keyed<JobSpec>>),
}

impl Action {
    /// That of the body, if this is a submission.
    pub(super) fn fingerprint(&self) -> Option<Fingerprint> {
        match self {
            Self::Read | Self::Cancel => None,
            Self::Begin(transaction) => Some(transaction.fingerprint),
            Self::Enqueue(job) => Some(job.fingerprint),
        }
    }
}

#[derive(Clone, Debug)]
pub enum Reply {
    /// With the addresses of the replicas. It is repeated when they change.
    Welcome(Arc<[Name]>),
    /// An order is in the log, and was not refused.
    Obeyed,
    /// Go to another replica at once.
    Leave(Refusal),
    /// Like `Leave`, but the stream may stay for a welcome. The replicas at these addresses, ours first, cannot serve.
    Wait(Refusal, Arc<[Name]>),
    /// Go, when it suits you, to the replica at this address.
    Move(Name),
    Refused(Refusal),
    Status {
        key: Key,
        status: Status,
        duplicate: bool,
    },
    Opened {
        epoch: Epoch,
        session: SessionId,
        position: Sequence,
        running: Vec<Sequence>,
        lease: Duration,
        wants_inventory: bool,
    },
    Dismissed(Dismissal),
    Deliveries {
        epoch: Epoch,
        floor: Sequence,
        items: Vec<Delivery>,
    },
    Assignments(Assignments),
}

#[derive(Clone, Debug, Default)]
pub struct Assignments {
    pub epoch: Epoch,
    pub session: SessionId,
    pub dispatches: Vec<Dispatch>,
    pub settled: Vec<Sequence>,
    pub revoked: Vec<Sequence>,
}

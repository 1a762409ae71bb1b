//! What the handler is asked, and what it answers. Requests have been validated before they get here.

use std::{sync::Arc, time::Duration};

use crate::{
    CallerId, Code, Epoch, Fingerprint, Index, JobSpec, Key, KeyId, Keyed, Lineage, Milestone, Name, Names, QueueScope,
    Refusal, Resolution, Sequence, SessionId, Status, Token, TransactionSpec,
    state::{
        AttemptReport, AttemptStatus, Delivery, Dismissal, Dispatch, Grant, Inventory, KeyOrigin, OpenShard,
        OpenWorker, Order, Outgoing, Participant, ShardReport, ShelvedJob, State, Take, View, WorkerReport,
    },
};

/// A small request can have a large answer, so one of this size is given only if there is room for it.
pub const LARGE_ANSWER_BYTES: usize = 768;

#[derive(Clone, Debug)]
pub enum Request {
    /// Makes the stream a gateway's link.
    Hello(GatewayId),
    /// Ends each of a gateway's frames, and is answered by the next [`LinkStatus`].
    Ping(GatewayReport),
    /// The requests that follow, to the end of their batch, come with this token.
    From(CallerId),
    /// Nobody is waiting for the call with this id any more, or the participant has gone.
    Release,
    /// The participant may be sent its next page of work, or the take's caller is still there.
    More,
    Departure(Departure),
    Call(Call),
    OpenShard(OpenShard),
    /// The same, from a shard that ends branches.
    OpenForBranches(OpenShard),
    ShardReport(ShardReport),
    Inventory(Inventory),
    /// With the number through which the worker needs no dispatch again, if it resumes a session.
    OpenWorker(OpenWorker, Sequence),
    /// The same, from a worker that declares that it ends its own attempts.
    DeclareWorker(OpenWorker, Sequence),
    WorkerReport(WorkerReport),
    Order(Order),
    WorkerCall(Box<WorkerCall>),
}

/// A call from a worker that has no stream.
#[derive(Clone, Debug)]
pub enum WorkerCall {
    Take(Take),
    /// With the job's key, as it was written.
    Report(Key, AttemptReport),
}

#[derive(Clone, Debug, PartialEq)]
pub struct GatewayId {
    pub name: Name,
    /// Where clients reach it.
    pub address: Name,
    /// Empty if it has none.
    pub zone: Name,
    pub is_embedded: bool,
    pub build: crate::Build,
}

impl GatewayId {
    pub(crate) fn is_same_gateway(&self, other: &Self) -> bool {
        (&self.name, self.is_embedded) == (&other.name, other.is_embedded)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct GatewayReport {
    pub is_home: bool,
    pub streams: usize,
    /// How much the gateway itself delays its traffic.
    pub delay: Duration,
    pub is_draining: bool,
    pub is_congested: bool,
    pub is_shedding: bool,
    /// See the link protocol's ping. A gateway of 0.3.0 does not say.
    pub load: Option<u64>,
}

/// The link protocol's message of this name says what each field means.
#[derive(Clone, Debug, PartialEq)]
pub struct Spread {
    pub to: Name,
    pub percent: u32,
    pub is_emptying: bool,
}

/// What one stream is sent at one time. Only a gateway's link gets a status or a directory.
#[derive(Debug, Default)]
pub struct Frame {
    pub status: Option<LinkStatus>,
    pub directory: Option<Arc<Directory>>,
    pub items: Vec<(u64, Reply)>,
}

/// The link protocol's message of this name says what each field means.
#[derive(Clone, Debug)]
pub struct LinkStatus {
    pub ping: u64,
    pub saved_through: u64,
    pub window_bytes: usize,
    pub applied: Index,
    pub lineage: Lineage,
    pub identity: crate::ClusterIdentity,
    pub unavailable: Option<Refusal>,
    pub is_leaving: bool,
    pub was_found_slow: bool,
    pub leads: bool,
    pub follows: bool,
    pub other_gateways: usize,
    pub is_outlier: bool,
    pub rebalance_to: Option<Name>,
    pub spread: Option<Spread>,
    pub most_embedded_streams: Option<u32>,
    /// How long packets queue in this replica's own network, if it hears any other replica.
    pub network_delay: Option<Duration>,
}

/// The addresses at which clients reach the cluster, and the ids of the tokens that it has revoked.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Directory {
    pub replicas: Vec<Name>,
    pub has_every_replica: bool,
    pub gateways: Vec<Name>,
    /// Those of the gateways that have far fewer streams than the others, and could take more.
    pub underused: Vec<Name>,
    pub revoked: Vec<Name>,
    /// The replica's own. Empty if it has none.
    pub zone: Name,
    pub destinations: Vec<Destination>,
    pub cluster_version: crate::ClusterVersion,
}

/// An address that leads to one zone alone, and could take more streams.
#[derive(Debug, PartialEq, Eq)]
pub struct Destination {
    pub address: Name,
    pub zone: Name,
}

/// A gateway's word that the worker to which a claim was granted has gone.
#[derive(Clone, Debug)]
pub struct Departure {
    pub session: SessionId,
    pub serial: u64,
    /// The workers that it may speak for, if not any.
    pub on_behalf_of: Option<Names>,
}

impl Departure {
    pub(crate) fn grant(&self) -> Grant {
        Grant { participant: Participant::Worker, session: self.session, serial: self.serial }
    }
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
    /// Who asks, if it is a cancellation or a part of a bulk change.
    pub actor: Option<Box<Requester>>,
    /// The size of the request that its gateway keeps, which may be far more than its contents.
    pub relayed_bytes: usize,
    /// The only history in which its key may be taken for new, if its caller named one.
    pub lineage: Option<Lineage>,
    /// Its caller made the key for this call, and no other lineage can have taken it.
    pub is_key_new: bool,
    /// The key in its transaction's `completes`, as it was written.
    pub completed_job: Option<Key>,
    /// Set if its token is limited to some queues, and it names a job whose queue only the record can tell.
    pub queue_check: Option<Box<QueueCheck>>,
}

#[derive(Clone, Debug, Default)]
pub struct Requester {
    actor: Option<crate::Actor>,
    bulk: Option<crate::state::BulkId>,
}

#[derive(Clone, Debug)]
pub struct QueueCheck {
    pub(crate) scope: Arc<QueueScope>,
    /// The call is a cancellation that begins as a read. A job's queue never changes, so what that finds still holds.
    pub(crate) then_cancels: bool,
}

impl Call {
    /// Takes these two as a request on a stream has them, where 0 stands for no lineage.
    pub fn bind(&mut self, lineage: u64, is_key_new: bool) {
        self.lineage = (lineage != 0).then_some(Lineage(lineage));
        self.is_key_new = is_key_new;
    }

    /// Lets it read, cancel or complete only a job of these queues.
    pub fn limit_to(&mut self, scope: &Arc<QueueScope>) {
        let then_cancels = matches!(self.action, Action::Cancel);
        if then_cancels {
            self.action = Action::Read;
            self.until = Milestone::Saved;
        }
        if matches!(self.action, Action::Read) || self.completed_job.is_some() {
            self.queue_check = Some(Box::new(QueueCheck { scope: scope.clone(), then_cancels }));
        }
    }

    pub fn set_actor(&mut self, actor: Option<crate::Actor>) {
        self.actor.get_or_insert_default().actor = actor;
    }

    pub fn count_in(&mut self, bulk: crate::state::BulkId) {
        self.actor.get_or_insert_default().bulk = Some(bulk);
    }

    pub(super) fn bulk(&self) -> Option<crate::state::BulkId> {
        self.actor.as_ref()?.bulk
    }

    /// The command, marked with the bulk change that this call is a part of.
    pub(super) fn counted<'a>(&self, command: Outgoing<'a>) -> Outgoing<'a> {
        match self.bulk() {
            Some(bulk) => Outgoing::InBulk(bulk, Box::new(command)),
            None => command,
        }
    }

    pub(super) fn cancellation(&self, shelved: Option<ShelvedJob>) -> Outgoing<'static> {
        self.counted(match self.actor.as_ref().and_then(|requester| requester.actor.clone()) {
            Some(actor) => Outgoing::CancelBy(self.id, shelved, actor),
            None => shelved.map_or(Outgoing::Cancel(self.id), Outgoing::CancelShelved),
        })
    }

    pub(super) fn key_origin(&self, view: &View) -> KeyOrigin {
        match self.lineage {
            Some(lineage) if lineage != view.lineage => KeyOrigin::OtherLineage,
            Some(_) if self.is_key_new => KeyOrigin::New,
            _ => KeyOrigin::Unknown,
        }
    }
}

#[derive(Clone, Debug)]
pub enum Action {
    Read,
    Cancel,
    Begin(Box<Keyed<TransactionSpec>>),
    Enqueue(Box<Keyed<JobSpec>>),
    /// Enqueues a job in place of another.
    Retry(Box<Keyed<JobSpec>>, Box<Resolution>),
    /// Takes a job off its list. The call's id is the resolution's.
    Resolve(Box<Resolution>),
}

impl Action {
    pub(crate) fn admit(&self, state: &State) -> Result<(), Refusal> {
        match self {
            Self::Read | Self::Cancel | Self::Resolve(_) => Ok(()),
            Self::Begin(transaction) => state.admit_transaction(&transaction.spec),
            Self::Enqueue(job) | Self::Retry(job, _) => state.admit_job(&job.spec),
        }
    }

    /// The oldest cluster version that can apply its command.
    pub(super) fn version(&self) -> crate::ClusterVersion {
        match self {
            Self::Read | Self::Cancel | Self::Resolve(_) => crate::ClusterVersion::FIRST,
            Self::Begin(transaction) if transaction.spec.branch.is_some() => crate::ClusterVersion::SEVENTH,
            Self::Begin(_) => self.jobs().iter().map(|job| job.spec.options.version()).max().unwrap_or_default(),
            Self::Enqueue(job) | Self::Retry(job, _) => job.spec.options.version(),
        }
    }

    /// Those that its transaction would enqueue.
    pub fn jobs(&self) -> &[Keyed<JobSpec>] {
        if let Self::Begin(transaction) = self { &transaction.spec.jobs } else { &[] }
    }

    /// That of the name of the branches that its transaction would commit.
    pub(super) fn branch_id(&self) -> Option<KeyId> {
        let Self::Begin(transaction) = self else { return None };
        transaction.spec.branch.as_ref().map(|name| name.id).filter(|&id| id != transaction.id)
    }

    /// Whether its transaction may need more of the disks than is kept for an attempt's result.
    pub(super) fn outgrows_a_result(&self) -> bool {
        /// Well under the largest result, since parts are in the snapshots too while their shards are down.
        const PART_BYTES: usize = 16 << 10;
        /// Their votes can take half as much as the largest result.
        const PARTS: usize = 8;
        let Self::Begin(transaction) = self else { return false };
        let TransactionSpec { parts, jobs, .. } = &transaction.spec;
        !jobs.is_empty()
            || parts.len() > PARTS
            || parts.iter().map(|part| part.payload.len()).sum::<usize>() > PART_BYTES
    }

    /// That of the body, if this is a submission.
    pub(super) fn fingerprint(&self) -> Option<Fingerprint> {
        match self {
            Self::Read | Self::Cancel | Self::Resolve(_) => None,
            Self::Begin(transaction) => Some(transaction.fingerprint),
            Self::Enqueue(job) | Self::Retry(job, _) => Some(job.fingerprint),
        }
    }
}

#[derive(Clone, Debug)]
pub enum Reply {
    /// An order is in the log, and was not refused.
    Obeyed,
    Refused(Refusal),
    Status {
        key: Key,
        /// That under which the key is stored, which for one from format 4 depends on its letter case there.
        id: KeyId,
        status: Status,
        /// The job that has taken this one's place.
        retried_as: Option<Box<Key>>,
        duplicate: bool,
        /// This is the state so far, because the replica cannot see the wait through.
        is_interrupted: bool,
    },
    Opened {
        epoch: Epoch,
        session: SessionId,
        /// That of the claim that was granted.
        serial: u64,
        position: Sequence,
        running: Vec<Sequence>,
        stop: Vec<Sequence>,
        invites_to_end_attempts: bool,
        lease: Duration,
        wants_inventory: bool,
        written_off: Option<Sequence>,
    },
    Dismissed(Dismissal),
    Deliveries {
        epoch: Epoch,
        floor: Sequence,
        items: Vec<Delivery>,
        /// Nothing further is sent until the gateway asks for [`Request::More`].
        has_more: bool,
    },
    Assignments(Assignments),
    /// Asks whether a take's caller is still there. The gateway answers with `More` or `Release`.
    Vouch,
    /// Answers a take, with its attempt and the length of the lease, unless there was no job.
    Taken(Epoch, Option<(Box<Dispatch>, Duration)>),
    Reported {
        epoch: Epoch,
        key: Key,
        token: Token,
        status: AttemptStatus,
    },
}

impl Reply {
    /// Takes the place of a large answer that there is no room for.
    pub fn withheld() -> Self {
        let detail = "too many large answers are waiting to be read; try again with the same key";
        Self::Refused(Refusal::new(Code::OutcomeUnknown, detail))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Assignments {
    pub epoch: Epoch,
    pub session: SessionId,
    pub dispatches: Vec<Dispatch>,
    pub settled: Vec<Sequence>,
    pub revoked: Vec<Sequence>,
    pub stop: Vec<Sequence>,
    pub invites_to_end_attempts: bool,
    /// Nothing further is sent until the gateway asks for [`Request::More`].
    pub has_more: bool,
}

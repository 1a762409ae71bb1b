//! What the API does, apart from how it is spoken.

use std::{future::poll_fn, sync::Arc};

use gavel_core::{
    CallerId, Replica, Role,
    handler::{Reply, Request},
    state::{Image, Order, State, Wish},
};
use gavel_proto::{self as proto, Code, Membership, Problem, reply, request::Body};
use gavel_storage::{Error, KeyStore, Pinned};
use tokio::sync::Semaphore;

use super::{
    access::Caller, dead_letters::OldRetrySearch, link_places::LinkPlaces, lost_keys::LostKeys, monitor::gateways,
    standbys::Standbys, vetting::Vetting,
};
use crate::{
    disk::{DISKS_FULL, KeyKeeper},
    group::Group,
    handle::Handle,
    machine::random,
    wire,
};

const DEFAULT_PAGE: u32 = 100;
const LARGEST_PAGE: u32 = 1000;
/// Each takes a thread.
const DISK_READS_AT_ONCE: usize = 4;
/// Of retries, of histories, and of searches for failed jobs. Each holds a payload that its caller did not have to send.
const HOLDERS_AT_ONCE: usize = 64;
/// Each holds megabytes of jobs, and has a thousand requests on their way to the log.
const BULK_CHANGES_AT_ONCE: usize = 4;
/// Each holds a snapshot, and its encoding.
const STANDBYS_AT_ONCE: usize = 2;

pub(super) type Result<T> = std::result::Result<T, Problem>;

pub(super) struct Service {
    pub(super) core: Handle,
    pub(super) sender: wire::Sender,
    pub(super) keys: KeyKeeper,
    /// As of the start.
    pub(super) may_lack_last_write: bool,
    pub(super) backups: Arc<Semaphore>,
    /// A standby asks all the time, and must not take the turn of a person's backup.
    pub(super) standbys_backups: Arc<Semaphore>,
    pub(super) standbys: Standbys,
    pub(super) probes: Arc<Semaphore>,
    disk_reads: Arc<Semaphore>,
    pub(super) retries: Semaphore,
    pub(super) histories: Semaphore,
    pub(super) searches: Semaphore,
    pub(super) bulk_changes: Semaphore,
    /// For holding a catalog of the open jobs.
    pub(super) catalogs: Semaphore,
    pub(super) old_retry_search: OldRetrySearch,
    pub(super) links: LinkPlaces,
    pub(super) lost_keys: LostKeys,
    pub(super) vetting: Vetting,
    pub(super) group: Arc<Group>,
}

pub(super) fn stopped() -> Problem {
    Problem::new(Code::Recovering, "this replica has stopped; try another")
}

pub(super) fn page_size(limit: Option<u32>) -> Result<usize> {
    let limit = Some(limit.unwrap_or(DEFAULT_PAGE)).filter(|limit| (1..=LARGEST_PAGE).contains(limit));
    Ok(limit.ok_or_else(|| Problem::new(Code::Invalid, "limit must be from 1 to 1000"))? as usize)
}

impl Service {
    pub(super) fn new(core: Handle, keys: KeyKeeper, may_lack_last_write: bool, group: Arc<Group>) -> Self {
        let sender = wire::Sender { cluster: group.cluster.clone(), replica: group.own.name.to_string() };
        let [backups, probes, disk_reads] = [1, 1, DISK_READS_AT_ONCE].map(|turns| Arc::new(Semaphore::new(turns)));
        let [retries, histories, searches] = [HOLDERS_AT_ONCE; 3].map(Semaphore::new);
        Self {
            core,
            sender,
            keys,
            may_lack_last_write,
            backups,
            standbys_backups: Arc::new(Semaphore::new(STANDBYS_AT_ONCE)),
            standbys: Standbys::default(),
            probes,
            disk_reads,
            retries,
            histories,
            searches,
            bulk_changes: Semaphore::new(BULK_CHANGES_AT_ONCE),
            catalogs: Semaphore::new(1),
            old_retry_search: OldRetrySearch::default(),
            links: LinkPlaces::default(),
            lost_keys: LostKeys::default(),
            vetting: Vetting::default(),
            group,
        }
    }

    /// Puts one request to the handler, on a stream of its own. Those that read large records are few at a time, so each
    /// counts as a caller by itself, and none is declined for another's sake.
    pub(super) async fn ask(&self, request: Request, bytes: usize) -> Result<Reply> {
        self.ask_all(vec![Ok(request)], bytes).await.remove(0)
    }

    /// The same for many, with their answers in order. One that could not be made is answered with its own error.
    pub(super) async fn ask_all(&self, requests: Vec<Result<Request>>, bytes: usize) -> Vec<Result<Reply>> {
        let (mut items, mut answers) = (vec![(0, Request::From(CallerId(random())))], Vec::new());
        for (id, mut request) in (0..).zip(requests) {
            if let Ok(Request::Call(call)) = &mut request {
                self.lost_keys.bind(call);
            }
            answers.push(request.as_ref().err().cloned().map(Err));
            items.extend(request.map(|request| (id, request)));
        }
        let (stream, replies) = self.core.open_stream();
        let share = stream.reserve(items.len() - 1, bytes).await;
        stream.send(items, share);

        while answers.iter().any(Option::is_none)
            && let Some(replies) = poll_fn(|cx| replies.poll(cx)).await
        {
            for (id, reply) in replies.items {
                answers[id as usize] = Some(match reply {
                    Reply::Refused(why) => Err(wire::problem(why)),
                    reply => Ok(reply),
                });
            }
        }
        let unknown = || Problem::new(Code::OutcomeUnknown, "this replica has stopped; try another with the same key");
        answers.into_iter().map(|answer| answer.unwrap_or_else(|| Err(unknown()))).collect()
    }

    /// For an order that a later one can undo. Of the copies with one `request_id`, only the first is obeyed.
    pub(super) async fn order_once(&self, caller: &Caller, order: Order, request_id: &[u8]) -> Result<()> {
        if request_id.is_empty() {
            return self.order(caller, order).await;
        }
        let digest = blake3::hash(&postcard::to_stdvec(&(request_id, &order)).expect("orders always encode"));
        let digest = u64::from_le_bytes(*digest.as_bytes().first_chunk().expect("it has 32 bytes"));
        self.order_first_copy(caller, digest, order, request_id).await
    }

    /// Returns once this replica has applied the order.
    pub(super) async fn order(&self, caller: &Caller, mut order: Order) -> Result<()> {
        // The token was let in by what this replica had applied, and that may be behind.
        if let Some(id) = caller.token_id() {
            order = Order::WithToken(id.into(), Box::new(order));
        }
        match self.ask(Request::Order(order), 0).await {
            // The state has no word for "unauthenticated".
            Err(problem) if problem.code() == Code::Forbidden => self.check_token(caller).and(Err(problem)),
            answer => answer.map(drop),
        }
    }

    /// Fails if the caller's token is revoked. After [`Self::catch_up`], that is known of all that were before the call.
    pub(super) fn check_token(&self, caller: &Caller) -> Result<()> {
        let Some(id) = caller.token_id().filter(|&id| self.core.revoked.borrow().contains(id)) else { return Ok(()) };
        let detail = format!("token {id} has been revoked; get another from `gavel token create`");
        Err(Problem::new(Code::Unauthenticated, detail))
    }

    pub(super) async fn revoke_token(&self, caller: &Caller, id: &str) -> Result<()> {
        if !gavel_trust::token::is_id(id) {
            // It is not quoted, in case it is the token itself.
            return Err(Problem::new(Code::Invalid, "a token's id is 16 hexadecimal digits; see `gavel token list`"));
        }
        self.order(caller, Order::Revoke(id.into())).await.inspect(|()| tracing::info!(id, "revoked a token"))
    }

    pub(super) async fn call(&self, caller: &Caller, body: Body) -> Result<Reply> {
        let bytes = body.encoded_len();
        self.ask(caller.request(Some(body), &self.group.cluster)?, bytes).await
    }

    pub(super) fn as_job(&self, reply: Reply) -> proto::Job {
        match self.sender.reply(reply) {
            reply::Body::Job(job) => job,
            other => unreachable!("a job's key was answered with {other:?}"),
        }
    }

    /// Returns once the key store holds everything that had finished before the call, which is what any read waits for.
    pub(super) async fn catch_up(&self) -> Result<()> {
        let absent = proto::GetJobRequest { key: uuid::Uuid::new_v4().to_string(), ..Default::default() };
        match self.call(&Caller::UNRESTRICTED, Body::GetJob(absent)).await {
            Err(problem) if !matches!(problem.code(), Code::NotFound | Code::KeyExpired) => Err(problem),
            _ => Ok(()),
        }
    }

    pub(super) async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Replica) -> T + Send + 'static,
    ) -> Result<T> {
        self.core.inspect(look).await.ok_or_else(stopped)
    }

    pub(super) async fn inspect_state<T: Send + 'static>(
        &self,
        look: impl FnOnce(&State) -> T + Send + 'static,
    ) -> Result<T> {
        self.core.inspect_state(look).await.ok_or_else(stopped)
    }

    /// For the answer to an order that has been saved, which no refusal may deny.
    pub(super) async fn inspect_after_order<T: Send + 'static>(
        &self,
        look: impl FnOnce(&State) -> T + Send + 'static,
    ) -> Result<T> {
        let saved = || Problem::new(Code::OutcomeUnknown, "the change is saved, but this replica has since stopped");
        self.core.inspect_state(look).await.ok_or_else(saved)
    }

    pub(super) async fn read_keys<T: Send + 'static>(
        &self,
        read: impl FnOnce(&KeyStore) -> gavel_storage::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (keys, core) = (self.keys.store.clone(), self.core.clone());
        self.read_disk(move || match read(&keys) {
            Err(Error::Unavailable(why)) => Err(Problem::new(Code::Recovering, format!("{why}; try again shortly"))),
            read => core.check(read).ok_or_else(stopped),
        })
        .await?
    }

    /// The state, and the finished keys as of the same entry.
    pub(super) async fn image_with_keys(&self) -> Result<(Image, Pinned)> {
        let keys = self.keys.clone();
        let marked = self.inspect_state(move |state| keys.mark(state.image())).await?;
        marked.await.map_err(|_| Problem::new(Code::Recovering, "this replica is catching up; try another"))
    }

    pub(super) async fn read_disk<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> Result<T> {
        let turn = self.disk_reads.clone().acquire_owned().await.expect("it is never closed");
        // The thread holds the turn, since it goes on when its caller hangs up.
        let read = move || {
            let _turn = turn;
            read()
        };
        tokio::task::spawn_blocking(read).await.map_err(|_| stopped())
    }

    pub(super) async fn check_ready(&self) -> Result<()> {
        self.inspect(Replica::refusal).await?.map_or(Ok(()), |why| Err(wire::problem(why)))
    }

    pub(super) async fn status(&self) -> Result<proto::Status> {
        self.inspect(self.describer()).await
    }

    /// What reads the status off the replica, on its thread.
    pub(super) fn describer(&self) -> impl FnOnce(&Replica) -> proto::Status + use<> {
        let (group, are_disks_full) = (self.group.clone(), self.keys.allowance().is_spent());
        move |replica| describe(replica, &group, are_disks_full)
    }

    pub(super) async fn audit(&self) -> Result<proto::AuditResponse> {
        let (image, pinned) = self.image_with_keys().await?;
        self.read_keys(move |_| {
            let keys = pinned.count(|record| !image.has_forgotten(record))?;
            let state_digest = blake3::Hash::from(image.digest()).to_string();
            Ok(proto::AuditResponse { state_digest, keys_digest: pinned.marks.digest(), keys })
        })
        .await
    }
}

fn describe(replica: &Replica, group: &Group, are_disks_full: bool) -> proto::Status {
    let (status, view) = (replica.status(), replica.view());
    let role = match status.role {
        Role::Leader => proto::Role::Leader,
        Role::Follower => proto::Role::Follower,
        Role::Candidate => proto::Role::Candidate,
        Role::Recovering => proto::Role::Recovering,
    };
    let members = members(replica);
    let full = are_disks_full.then(|| Problem::new(Code::Overloaded, DISKS_FULL));
    let regrowing = view.is_regrowing.then(|| Problem::new(Code::Recovering, State::REGROWING));
    proto::Status {
        cluster: group.cluster.clone(),
        name: group.own.name.to_string(),
        role: role.into(),
        epoch: view.epoch.0,
        lineage: view.lineage.0,
        identity: view.identity.number,
        is_drill: view.identity.is_drill,
        closed: view.is_closed,
        cluster_version: view.versions().current.0,
        newest_cluster_version: gavel_core::ClusterVersion::NEWEST.0,
        leader: status.leader.map(|leader| group.name(leader).into()).unwrap_or_default(),
        unavailable: replica.refusal().map(wire::problem),
        refuses_new_work: full.or(regrowing),
        replicas: members.iter().map(|member| member.name.clone()).collect(),
        members,
        first_index: status.base.next().0,
        last_index: status.last.0,
        commit_index: status.commit.0,
        applied_index: view.applied.0,
        snapshot_index: status.snapshot.0,
        applied_operations: view.operations,
        uncommitted_operations: status.uncommitted_operations,
        truncated_operations: status.truncated_operations,
        open_transactions: view.open_transactions as u64,
        undelivered_decisions: view.undelivered_decisions as u64,
        open_jobs: view.open_jobs as u64,
        shards: view.shard_count as u64,
        workers: view.worker_count as u64,
        streams: status.streams as u64,
        gateways: gateways::linked(replica, &group.own.name),
        gateway: String::new(),
    }
}

/// As committed or, until anything is, as this replica was started with.
fn members(replica: &Replica) -> Vec<proto::Member> {
    let group = replica.view().group();
    let presumed = replica.roster().members.iter().filter(|_| group.roster.is_none());
    let members = group.members().chain(presumed).map(|member| {
        let membership = match group.wishes.get(&member.id) {
            Some(Wish::Join { .. }) => Membership::Joining,
            Some(Wish::Leave { .. }) => Membership::Leaving,
            None => Membership::Voting,
        };
        proto::Member {
            name: member.name.to_string(),
            peer_address: member.address.to_string(),
            address: replica.address_of(member.id).map(ToString::to_string).unwrap_or_default(),
            membership: membership.into(),
        }
    });
    members.collect()
}

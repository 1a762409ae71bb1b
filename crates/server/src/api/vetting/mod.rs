//! Keeps branches that nobody has prepared out of the log.
//!
//! The entry that saves a transaction's branches commits them, and one that its database lacks then waits for a person,
//! since it looks like a loss. So a replica takes a caller's word only once a shard has confirmed one of that token's
//! branches, and only while the shard has much room left. Otherwise it refuses the call for now, asks the shard, and has
//! the answer when the call is repeated. `credit` decides, and this file does the asking.

mod credit;

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Instant,
};

use gavel_core::{
    BranchName, Name, Status,
    handler::{Action, Call, Reply, Request},
    state::Crowding,
};
use gavel_proto::{Code, Problem};

use super::{
    access::Caller,
    service::{Result, Service},
};
use crate::wire;
use credit::{Chore, Credit, Finding, Submission};

/// An adapter's vote on a branch that it has found prepared.
const PREPARED: &[u8] = b"prepared";

#[derive(Default)]
pub(super) struct Vetting(Mutex<Credit>);

impl Vetting {
    fn credit(&self) -> MutexGuard<'_, Credit> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Service {
    /// Passes all but a transaction whose branches have yet to be confirmed.
    pub(super) fn vet_branches(self: &Arc<Self>, caller: &Caller, request: &Request, bytes: usize) -> Result<()> {
        let Request::Call(Call { action: Action::Begin(transaction), .. }) = request else { return Ok(()) };
        let Some(name) = transaction.spec.branch.as_deref() else { return Ok(()) };
        let shards = Vec::from_iter(transaction.spec.parts.iter().map(|part| &part.shard));
        let submission = Submission { token: caller.token_id(), name: name.id, shards: &shards, bytes };
        let (verdict, chores) = self.vetting.credit().judge(&submission, Instant::now());
        for chore in chores {
            tokio::spawn(self.clone().do_chore(chore, caller.clone(), name.clone()));
        }
        verdict
    }

    async fn do_chore(self: Arc<Self>, Chore { shard, asks }: Chore, caller: Caller, name: BranchName) {
        let (token, crowding) = (caller.token_id(), self.crowding(&shard).await);
        let is_believed = self.vetting.credit().note_crowding(token, &shard, crowding.as_ref().ok(), Instant::now());
        let finding = if asks && !is_believed { Some(self.find(&name, &shard, crowding).await) } else { None };
        self.vetting.credit().finish(token, name.id, Chore { shard, asks }, finding, Instant::now());
    }

    /// It counts what this replica has passed until now.
    async fn crowding(&self, shard: &Name) -> Result<Crowding> {
        self.catch_up().await?;
        let shard = shard.clone();
        self.inspect_state(move |state| state.crowding_of_branches(&shard)).await?.map_err(wire::problem)
    }

    async fn find(&self, name: &BranchName, shard: &Name, crowding: Result<Crowding>) -> Result<Finding> {
        if self.is_spent(name).await.map_err(for_now)? {
            return Ok(Finding::Spent);
        }
        crowding.map_err(|problem| if problem.code() == Code::Invalid { problem } else { for_now(problem) })?;
        let vote = match self.ask(wire::ask_if_prepared(name, shard), 0).await.map_err(for_now)? {
            Reply::Status { status: Status::Transaction(status), .. } => status.parts.into_iter().next(),
            _ => None,
        };
        let why = match vote.and_then(|(_, vote)| vote) {
            Some(vote) if vote.yes && &vote.detail[..] == PREPARED => return Ok(Finding::Prepared),
            Some(vote) if !vote.yes && !vote.retryable => return Ok(Finding::Unaskable),
            Some(vote) => format!("has not confirmed this branch: {}", String::from_utf8_lossy(&vote.detail)),
            None => "has not confirmed this branch; check that its adapter is running".into(),
        };
        Err(Problem::new(Code::ShardUnavailable, format!("shard {shard:?} {why}")))
    }

    async fn is_spent(&self, name: &BranchName) -> Result<bool> {
        let held = name.clone();
        if self.inspect_state(move |state| state.is_branch_name_spent(&held)).await? {
            return Ok(true);
        }
        match self.ask(wire::read_branch_name(name), 0).await {
            Ok(reply) => Ok(matches!(reply, Reply::Status { .. })),
            // After a restore, a name that is too old to be read may still be committed.
            Err(problem) if matches!(problem.code(), Code::NotFound | Code::KeyExpired) => Ok(false),
            Err(problem) => Err(problem),
        }
    }
}

/// What has befallen the replica's own request says nothing of the caller's.
fn for_now(problem: Problem) -> Problem {
    Problem::new(Code::ShardUnavailable, problem.detail)
}

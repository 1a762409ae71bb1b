//! The one rule by which an adapter ends a branch.
//!
//! The first shard of an attempt follows the cluster's log. Every other commits only once the first has, as the
//! application does. So the first database alone knows the outcome, even after the log has been lost in a restore.

use std::time::Duration;

use gavel_sdk::{
    Client, Connection,
    proto::{Code, TransactionState},
};

use super::{
    name::Name,
    table::{Outcome, Table},
};
use crate::sql::Error;

/// A call that takes longer is made again. The first shard may have to doom a branch before it can answer a question.
const DOOM_DEADLINE: Duration = Duration::from_secs(2);
const QUESTION_DEADLINE: Duration = Duration::from_secs(6);
/// What tells the refusal of a removed shard from others with its code.
const REMOVED: &str = "its name is refused for good";

/// What the cluster's log says of an attempt.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Verdict {
    Committed,
    /// It has committed, and its deliveries are on their way.
    Delivering,
    Doomed,
    /// It is too old, or was begun for a lost cluster. This one will never commit it.
    Expired,
}

/// Why a branch has not been ended yet.
#[derive(Debug)]
pub enum Setback {
    Database(Error),
    Cluster(String),
    /// Only a person can say how it is to end.
    InDoubt,
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        Self::Database(error)
    }
}

pub struct Resolver<T> {
    pub shard: String,
    pub table: T,
    client: Client,
}

impl<T: Table> Resolver<T> {
    pub fn new(shard: &str, table: T, cluster: &Connection) -> Self {
        Self { shard: shard.into(), table, client: Client::new(cluster.clone()).deadline(DOOM_DEADLINE) }
    }

    pub fn cluster(&self) -> &Connection {
        self.client.connection()
    }

    pub async fn publish(&self, is_open: bool) -> Result<(), Error> {
        self.table.publish(&self.shard, self.cluster(), is_open).await
    }

    /// Ends the branch if it is still prepared, and returns what the database then records. `is_delivered` says that
    /// the cluster has sent its commit. Any number of these may run at once, beside the application.
    pub async fn resolve(&self, name: &Name, is_delivered: bool) -> Result<Outcome, Setback> {
        let is_first = name.first == self.shard;
        let prepared = self.table.find_prepared(name).await?;
        if prepared.is_none() {
            let outcome = self.table.outcome(name, false).await?;
            if outcome == Outcome::Unknown && is_delivered {
                return Ok(self.table.explain_absence(name, name.lineage < self.cluster().lineage()).await?);
            }
            // Only the first shard may be asked about a branch that has yet to be prepared.
            if outcome != Outcome::Unknown || !is_first {
                return Ok(outcome);
            }
        }

        let verdict = if is_delivered { Verdict::Committed } else { self.doom(name).await? };
        let commit = match verdict {
            Verdict::Delivering if prepared.is_none() => return Ok(self.table.outcome(name, false).await?),
            Verdict::Delivering => return Err(Setback::Cluster("its commit is on its way".into())),
            Verdict::Doomed => false,
            Verdict::Committed | Verdict::Expired if is_first => verdict == Verdict::Committed,
            Verdict::Committed | Verdict::Expired => self.follow_first(name, verdict).await?,
        };

        if let Some(prepared) = &prepared {
            self.table.end(prepared, commit).await?;
            tracing::info!(branch = name.text, commit, "ended a branch that its application had left");
        }
        match self.table.outcome(name, is_first && !commit).await? {
            Outcome::Unknown if is_delivered => Ok(self.table.explain_absence(name, false).await?),
            outcome => Ok(outcome),
        }
    }

    async fn doom(&self, name: &Name) -> Result<Verdict, Setback> {
        let lineage_before = self.cluster().lineage();
        let answer = self.client.doom_branch(&name.text).await;
        match answer.as_ref().map(|transaction| transaction.state()) {
            Ok(TransactionState::Aborted) => Ok(Verdict::Doomed),
            Ok(TransactionState::Committed) => Ok(Verdict::Committed),
            Ok(_) => Err(Setback::Cluster("the cluster has not decided it".into())),
            Err(error) if error.code() == Code::Conflict => Ok(Verdict::Delivering),
            // What is left of a lost cluster must not speak for the one that has replaced it.
            Err(error)
                if error.code() == Code::KeyExpired && name.lineage <= lineage_before.min(self.cluster().lineage()) =>
            {
                Ok(Verdict::Expired)
            }
            Err(error) => Err(Setback::Cluster(format!("it cannot be doomed: {}", error.problem))),
        }
    }

    /// Returns whether to commit.
    async fn follow_first(&self, name: &Name, verdict: Verdict) -> Result<bool, Setback> {
        match self.ask_first(name).await? {
            Outcome::Committed => Ok(true),
            Outcome::RolledBack => Ok(false),
            // The first branch is no longer prepared, or its shard is gone for good, so there is no order to keep.
            Outcome::Unknown if verdict == Verdict::Committed => Ok(true),
            // Had this cluster committed it, the transaction would stay open until this branch had committed too.
            Outcome::Unknown if name.lineage == self.cluster().lineage() => Ok(false),
            Outcome::Unknown => Err(Setback::InDoubt),
        }
    }

    async fn ask_first(&self, name: &Name) -> Result<Outcome, Setback> {
        let unanswered = |why: String| Setback::Cluster(format!("it waits for shard {:?}: {why}", name.first));
        let asked = match self.client.clone().deadline(QUESTION_DEADLINE).ask_about_branch(&name.text).await {
            Ok(asked) => asked,
            Err(error) if error.code() == Code::Invalid && error.problem.detail.contains(REMOVED) => {
                return Ok(Outcome::Unknown);
            }
            Err(error) => return Err(unanswered(error.problem.to_string())),
        };
        let vote = asked.parts.first().and_then(|part| part.vote.as_ref());
        let vote = vote.ok_or_else(|| unanswered("it has not answered".into()))?;
        let outcome = Outcome::of_word(&vote.detail).filter(|_| vote.yes);
        outcome.ok_or_else(|| unanswered(String::from_utf8_lossy(&vote.detail).into()))
    }
}

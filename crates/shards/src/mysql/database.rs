//! The shard's own records.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use gavel_sdk::{Connection, Vote, participant::Fence, shard::Receipts};
use rangemap::RangeSet;
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;

use super::{
    Server,
    branches::BranchTable,
    durability::{FILTERED, LOGGED_WRITES},
    error::{self, NULL_IN_COLUMN},
    session::{Session, literal},
};
use crate::sql::{
    self, Adapter, Error,
    book::{Checkpoint, Task, Voted},
    database::{Outcome, Runner, Saved},
};

/// That of the tables in `schema.sql`.
pub const FORMAT: u32 = 1;
const HEAD_TABLE: &str =
    "FROM information_schema.tables WHERE table_schema = DATABASE() AND table_name = 'gavel_shard'";
const CHANGED: &str = "gavel_shard has been restored or changed under the adapter";

pub struct Database {
    cluster: Connection,
    session: Arc<Mutex<Session>>,
    server: Server,
    token: i64,
    /// A promoted replica is another server, and a dump makes another table. A copy of the files has neither.
    origin: String,
    checkpoints: AtomicU64,
}

/// MySQL takes no calls of functions.
pub enum NoRunner {}

impl Runner for NoRunner {
    fn pid(&self) -> i32 {
        match *self {}
    }

    async fn run(&mut self, _: Task) -> Result<Outcome, Error> {
        match *self {}
    }
}

/// Installs the shard's tables if they are missing.
pub async fn install(session: &mut Session) -> Result<(), Error> {
    if session.one::<u64>(&format!("SELECT COUNT(*) {HEAD_TABLE}")).await? == 0 {
        session.run(include_str!("schema.sql")).await?;
    }
    Ok(())
}

/// Fails if a filter keeps this database out of the binary log. Only a restart changes that. No part has the number 0.
pub async fn check_logged(session: &mut Session) -> Result<(), Error> {
    let probe = format!(
        "SET @logged = {LOGGED_WRITES}; BEGIN; INSERT INTO gavel_votes VALUES (0, '', '', FALSE, '', FALSE, FALSE);
        SELECT @@log_bin AND {LOGGED_WRITES} + 0 = @logged + 0; ROLLBACK"
    );
    if session.one(&probe).await? { Err(Error::Unsafe(FILTERED)) } else { Ok(()) }
}

/// The deliveries that the last checkpoint has.
pub async fn saved_deliveries(session: &mut Session) -> Result<RangeSet<u64>, Error> {
    let done: Vec<Range<u64>> = from_json(session.one("SELECT done FROM gavel_shard").await?)?;
    Ok(done.into_iter().filter(|run| !run.is_empty()).collect())
}

impl Database {
    /// Reads what no other connection can now change.
    pub async fn load(
        shared: Arc<Mutex<Session>>,
        server: &Server,
        adapter: &Adapter<'_>,
    ) -> Result<(Self, Saved), Error> {
        let mut session = shared.lock().await;
        let origin: String =
            session.one(&format!("SELECT CONCAT(@@server_uuid, '/', create_time) {HEAD_TABLE}")).await?;
        let head = "SELECT checkpoints, cluster, epoch, receipts, is_behind, origin FROM gavel_shard";
        let (checkpoints, cluster, epoch, receipts, is_behind, saved_origin): (_, _, _, _, _, Option<String>) =
            session.one(head).await?;
        let (claim, delivery) = from_json(receipts)?;
        let done = saved_deliveries(&mut session).await?;
        let votes = "SELECT part, transaction_key, context, yes, detail, retryable, truncated FROM gavel_votes";
        let votes = session.all(votes).await?.into_iter().map(read_vote).collect();
        drop(session);

        let saved = Saved {
            fence: Fence::new(cluster, epoch),
            position: done.iter().map(|run| run.end - run.start).sum(),
            done,
            receipts: Receipts { claim, delivery },
            votes,
            missing: Vec::new(),
            is_behind,
            is_copy: saved_origin.is_some_and(|saved| saved != origin),
        };
        let (cluster, token) = (adapter.connection.clone(), adapter.token);
        let (server, checkpoints) = (server.clone(), AtomicU64::new(checkpoints));
        Ok((Self { cluster, session: shared, server, token, origin, checkpoints }, saved))
    }

    /// It fails, by a null, unless the row is the one that this tenure last read or wrote.
    fn head_update(
        &self,
        count: u64,
        fence: &Fence,
        receipts: Receipts,
        done: &RangeSet<u64>,
        is_behind: bool,
    ) -> String {
        let done = serde_json::to_string(&Vec::from_iter(done.iter())).expect("they are numbers");
        let receipts = serde_json::to_string(&(receipts.claim, receipts.delivery)).expect("they are numbers");
        let (cluster, epoch) = (fence.cluster().map_or("NULL".into(), literal), fence.epoch());
        let (token, identity, origin) = (self.token, self.cluster.identity(), literal(&self.origin));
        format!(
            "UPDATE gavel_shard SET checkpoints = IF(checkpoints = {count} AND holder = {token}, {count} + 1, NULL),
                cluster = {cluster}, epoch = GREATEST(epoch, {epoch}), identity = COALESCE(NULLIF({identity}, 0), identity),
                done = '{done}', receipts = '{receipts}', is_behind = {is_behind}, origin = {origin}"
        )
    }
}

impl sql::Database for Database {
    type Runner = NoRunner;
    type Table = BranchTable;

    fn cluster(&self) -> &Connection {
        &self.cluster
    }

    async fn has_synchronous_standbys(&self) -> Result<bool, Error> {
        Ok(self.session.lock().await.awaits_replica)
    }

    /// The URL's name or address may have moved, and left this connection open.
    async fn check_not_replaced(&self) -> Result<(), Error> {
        let reached: String = Session::connect(&self.server).await?.one("SELECT @@server_uuid").await?;
        if self.origin.starts_with(&reached) {
            Ok(())
        } else {
            Err(Error::StartOver("--url leads to another server now"))
        }
    }

    /// InnoDB's redo log is one sequence, and so is the binary log, so this commit covers all before it.
    async fn save(
        &self,
        fence: &Fence,
        receipts: Receipts,
        checkpoint: &Checkpoint,
        is_behind: bool,
    ) -> Result<(), Error> {
        let session = &mut *self.session.lock().await;
        let count = self.checkpoints.fetch_add(1, Ordering::Relaxed);
        let mut statements = vec![self.head_update(count, fence, receipts, &checkpoint.done, is_behind)];
        statements.extend(checkpoint.new_votes.iter().map(insert_vote));
        statements
            .extend(checkpoint.finished.iter().map(|part| format!("DELETE FROM gavel_votes WHERE part = {part}")));
        match session.transact(statements).await {
            Err(failure) if error::code(&failure) == Some(NULL_IN_COLUMN) => return Err(Error::StartOver(CHANGED)),
            saved => saved?,
        }
        if session.one::<u64>("SELECT checkpoints FROM gavel_shard").await? != count + 1 {
            return Err(Error::StartOver(CHANGED));
        }
        session.check().await
    }
}

/// A null is from before the first checkpoint.
fn from_json<T: DeserializeOwned + Default>(text: Option<String>) -> Result<T, Error> {
    let parsed = text.map(|text| serde_json::from_str(&text)).transpose();
    Ok(parsed
        .map_err(|_| Error::Setup("the row of gavel_shard has been changed; restore it".into()))?
        .unwrap_or_default())
}

fn insert_vote(Voted { part, transaction, context, vote, .. }: &Voted) -> String {
    let Vote { yes, detail, retryable, truncated } = vote;
    let (key, context, detail) = (literal(transaction), literal(context), literal(detail));
    format!("INSERT INTO gavel_votes VALUES ({part}, {key}, {context}, {yes}, {detail}, {retryable}, {truncated})")
}

fn read_vote(row: (u64, String, Vec<u8>, bool, Vec<u8>, bool, bool)) -> Voted {
    let (part, transaction, context, yes, detail, retryable, truncated) = row;
    let vote = Vote { yes, detail: detail.into(), retryable, truncated };
    Voted { part, transaction, context, vote, hold: None, prepared_xid: None }
}

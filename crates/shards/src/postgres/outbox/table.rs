//! The relay's connection to the database. Each step is one message and one transaction, so any pooler can carry it,
//! and a relay that pauses holds no lock.

use std::time::Duration;

use gavel_sdk::{JobSpec, proto::limits};
use postgres_protocol::escape::escape_literal;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::{sleep, timeout};
use tokio_postgres::{Client, error::SqlState};
use tokio_util::task::AbortOnDropHandle;

use super::{SCHEMA, send::Report};
use crate::postgres::{
    Error, Install, Server,
    address::Address,
    backend::{SAFE_PATH, last_row},
    database::{DURABLY, install_if},
    loading::IS_PG_RESTORE_HERE,
};

const FORMAT: i32 = 3;
const FROM_FORMAT_1: &str = include_str!("from_format_1.sql");
const FROM_FORMAT_2: &str =
    concat!(include_str!("from_format_2.sql"), include_str!("functions.sql"), include_str!("relay.sql"));
/// After an upgrade has not got its locks. Each try holds up the callers of `gavel.enqueue`.
const UPGRADE_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// The cluster admits a batch whole, so a large one would let a full queue take the room that is kept for others.
/// A batch may have one row more.
const BATCH_BYTES: usize = 128 << 10;
/// A dump of the schema alone lacks the row, as does a table that was truncated. The first step then begins a generation.
/// A dump that is still being loaded will bring its own row, and only then the primary key.
const REPLACE_MISSING_ROW: &str = "INSERT INTO gavel.outbox_relay
    SELECT WHERE NOT EXISTS (SELECT FROM gavel.outbox_relay)
        AND EXISTS (SELECT FROM pg_index WHERE indrelid = 'gavel.outbox_relay'::regclass AND indisprimary)";
/// The most rows that one step checks or deletes.
const PAGE_ROWS: usize = 2 * limits::BATCH_JOBS;
const MOST_COUNTED: usize = 100_000;
/// Any longer would overflow PostgreSQL's timestamps.
const LONGEST_KEEP: Duration = Duration::from_secs(1000 * 365 * 86_400);
/// Whatever the role's own settings. A queue's statistics are always out of date, so only its indexes may be used.
const TRANSACTION: &str = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET LOCAL lock_timeout = 0;
    SET LOCAL client_min_messages = warning; SET LOCAL jit = off; SET LOCAL plan_cache_mode = force_generic_plan;
    SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off; SET LOCAL enable_sort = off;
    SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off; SET LOCAL max_parallel_workers_per_gather = 0";

/// The cluster that a step's answers come from.
pub struct Destination {
    pub cluster: String,
    /// 0 if the cluster does not state it.
    pub identity: u64,
    pub is_drill: bool,
    pub lineage: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Lane {
    Fresh,
    /// Rows that the cluster had no room for, and those behind them in their concurrency keys.
    Deferred,
}

#[derive(Deserialize)]
pub struct Row {
    pub id: i64,
    pub key: String,
    /// Names the row to the database.
    pub key_hex: String,
    /// How many may have taken effect, with the one that it has been claimed for.
    pub sends: u32,
    pub concurrency_key: Option<String>,
    /// A cluster that has since been lost may have taken it.
    pub was_sent_elsewhere: bool,
    /// See `schema.sql`.
    send_key: Option<String>,
    /// `gavel.enqueue` made the key, so no other row has it.
    has_random_key: bool,
    settled_at: Option<String>,
    queue: String,
    /// As text, so that nothing in it can keep the rest of a claim from being read.
    payload: String,
    priority: i32,
    concurrency_limit: Option<u32>,
    max_attempts: Option<u32>,
    at_most_once: bool,
    traceparent: Option<String>,
    run_at_ms: Option<u64>,
    timeout_ms: Option<u64>,
    backoff_ms: Option<u64>,
}

impl Row {
    /// The key of the transaction that enqueues it with the rest of its batch.
    pub fn batch_key(&self) -> Option<&str> {
        Some(self.send_key.as_ref()?.rsplit_once('-')?.0)
    }

    /// The key of the transaction that enqueues it alone, if a job with the row's key could be another's.
    pub fn proof_key(&self) -> Option<&str> {
        self.send_key.as_deref().filter(|_| !self.has_random_key)
    }

    pub fn is_waiting(&self) -> bool {
        self.settled_at.is_none()
    }

    pub fn job(&self) -> JobSpec {
        JobSpec {
            key: self.key.clone(),
            priority: self.priority,
            concurrency_key: self.concurrency_key.clone(),
            concurrency_limit: self.concurrency_limit,
            max_attempts: self.max_attempts,
            at_most_once: self.at_most_once,
            traceparent: self.traceparent.clone().unwrap_or_default(),
            run_at_ms: self.run_at_ms,
            timeout_ms: self.timeout_ms,
            backoff_ms: self.backoff_ms,
            ..JobSpec::new(self.queue.clone(), self.payload.clone())
        }
    }
}

#[derive(Deserialize)]
pub struct Counts {
    pub waiting: f64,
    /// In seconds.
    pub oldest_wait: f64,
    pub refused: f64,
    pub in_doubt: f64,
    pub is_checking: bool,
}

pub struct Table {
    client: Client,
    _connection: AbortOnDropHandle<()>,
    pub address: Address,
    pub step_timeout: Duration,
}

impl Table {
    pub async fn connect(address: Address, server: &Server, step_timeout: Duration) -> Result<Self, Error> {
        let (client, connection) = address.log_in(server).await?;
        Ok(Self { client, _connection: connection, address, step_timeout })
    }

    /// Installs the outbox if it is missing, and upgrades an older one.
    pub async fn install(&self, when: Install) -> Result<(), Error> {
        let is_missing = "NOT EXISTS (SELECT FROM pg_tables WHERE (schemaname, tablename) = ('gavel', 'outbox_relay'))";
        let load = format!("json_build_array({is_missing}, {}, {IS_PG_RESTORE_HERE})", when.must_wait());
        let [was_missing, must_wait, is_pg_restore_here] = self.transact("", &load).await?;
        if was_missing && must_wait {
            return Err(when.reason_to_wait(is_pg_restore_here));
        }
        let install = if was_missing { install_if(is_missing, SCHEMA) } else { String::new() };
        let from_1 = install_if("(SELECT format = 1 FROM gavel.outbox_relay)", FROM_FORMAT_1);
        let from_2 = install_if("(SELECT format = 2 FROM gavel.outbox_relay)", FROM_FORMAT_2);
        let prepare = format!("{install}; {REPLACE_MISSING_ROW}; {from_1}; {from_2}");
        let format = self.transact(&prepare, "SELECT format FROM gavel.outbox_relay").await;
        if matches!(&format, Err(Error::Postgres(error)) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE)) {
            // The server has given up the locks already. This frees a pooler's connection.
            _ = timeout(self.step_timeout, self.client.simple_query("ROLLBACK")).await;
            sleep(UPGRADE_AGAIN_AFTER).await;
        }
        match format? {
            Some(FORMAT) => Ok(()),
            Some(_) => Err(Error::Setup("gavel.outbox was made by another version of the relay; run that".into())),
            None => Err(Error::StartOver("the outbox is only partly loaded from a dump")),
        }
    }

    /// The next rows to send, oldest first, or `None` if the lane has nothing for this relay.
    ///
    /// The claim's commit follows theirs in the write-ahead log, and waits for the disk and any synchronous standby.
    /// So no job is made of a commit that a crash could still undo, whatever `synchronous_commit` its transaction had.
    pub async fn claim(&self, to: &Destination, relay: i64, lane: Lane) -> Result<Option<Vec<Row>>, Error> {
        let (rows, bytes) = (limits::BATCH_JOBS, limits::PAYLOAD_BYTES);
        let claim = format!("gavel.outbox_claim({relay}, {}, {rows}, {bytes}, {BATCH_BYTES})", lane == Lane::Deferred);
        self.transact(&format!("{}, {DURABLY}", enter(to)), &claim).await
    }

    /// It need not wait for the disk: if it is lost, the rows are sent again under the same keys.
    pub async fn record(&self, to: &Destination, reports: &[Report]) -> Result<(), Error> {
        let prepare = format!("{}; SET LOCAL synchronous_commit = off", enter(to));
        self.transact(&prepare, &format!("gavel.outbox_record({})", json_literal(&reports))).await
    }

    /// The next rows to look for after a restore. Pages go from new to old, and each begins with its oldest.
    pub async fn unchecked(&self, to: &Destination) -> Result<Vec<Row>, Error> {
        self.transact(&enter(to), &format!("gavel.outbox_unchecked({PAGE_ROWS}, {})", limits::PAYLOAD_BYTES)).await
    }

    /// Returns whether the page is done with.
    pub async fn note_checked(&self, to: &Destination, page: &[Row], missing: &[&Row]) -> Result<bool, Error> {
        let (oldest, asked) = (&page[0], json_literal(&Vec::from_iter(page.iter().map(|row| &row.key_hex))));
        let at = escape_literal(oldest.settled_at.as_deref().expect("it was found by that"));
        let missing = json_literal(&Vec::from_iter(missing.iter().map(|row| &row.key_hex)));
        self.transact(&enter(to), &format!("gavel.outbox_checked({at}, {}, {asked}, {missing})", oldest.id)).await
    }

    /// Returns whether there may be more to delete.
    pub async fn prune(&self, to: &Destination, keep: Duration) -> Result<bool, Error> {
        let prune =
            format!("gavel.outbox_prune(make_interval(secs => {}), {PAGE_ROWS})", keep.min(LONGEST_KEEP).as_secs_f64());
        Ok(self.transact::<usize>(&enter(to), &prune).await? == PAGE_ROWS)
    }

    pub async fn counts(&self) -> Result<Counts, Error> {
        self.transact("", &format!("gavel.outbox_counts({MOST_COUNTED})")).await
    }

    /// Runs some statements, and then an expression whose value is JSON.
    ///
    /// The value is set aside, and sent only after the commit. Otherwise a relay that paused with a full socket would
    /// keep the transaction open, and every other relay waiting.
    async fn transact<T: DeserializeOwned>(&self, statements: &str, expression: &str) -> Result<T, Error> {
        // The server gives up too, or abandoned steps would pile up behind a lock.
        let sql = format!(
            "BEGIN; {TRANSACTION}; SET LOCAL {SAFE_PATH}; SET LOCAL statement_timeout = {}; {statements};
            SELECT set_config('gavel.answer', coalesce(({expression})::text, 'null'), false) IS NULL; COMMIT;
            SELECT pg_catalog.current_setting('gavel.answer'); RESET gavel.answer",
            self.step_timeout.as_millis()
        );
        let answer = timeout(self.step_timeout, self.client.simple_query(&sql)).await.ok();
        let in_time =
            answer.filter(|answer| !answer.as_ref().is_err_and(|it| it.code() == Some(&SqlState::QUERY_CANCELED)));
        let messages = in_time.ok_or_else(|| Error::Silent(self.address.to_string()))??;
        let last = last_row(&messages).map(|row| row.try_get(0));
        serde_json::from_str(last.transpose()?.flatten().unwrap_or("null"))
            .map_err(|why| Error::Setup(format!("the outbox has been changed by hand; undo that: {why}")))
    }
}

/// The statement that begins a step.
fn enter(Destination { cluster, identity, is_drill, lineage }: &Destination) -> String {
    format!("SELECT gavel.outbox_enter({}, nullif({identity}, 0), {lineage}, {is_drill})", escape_literal(cluster))
}

fn json_literal(value: &impl Serialize) -> String {
    escape_literal(&serde_json::to_string(value).expect("it has only text and numbers"))
}

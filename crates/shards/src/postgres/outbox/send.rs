//! Sends claimed rows to the cluster, in order where that matters, and says what became of each.

use std::collections::{HashMap, VecDeque};

use gavel_sdk::{Client, Code, Problem, TransactionSpec, TransactionState};
use serde::{Serialize, Serializer};
use tokio::task::JoinSet;

use super::table::Row;

/// The cluster admits a batch whole, so a large one would let a full queue take the room that is kept for others.
const BATCH_BYTES: usize = 128 << 10;
/// No cluster has this lineage, so a submission under it can find its job, and never make one.
pub const NO_LINEAGE: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    Relayed,
    /// For good.
    Refused,
    InDoubt,
    /// The cluster has no room for this row now, but may have for others.
    Deferred,
    /// This send had no effect, through no fault of the row's.
    Unsent,
    /// This send may have taken effect, so the row goes on counting it.
    Unknown,
}

#[derive(Serialize)]
pub struct Report {
    id: i64,
    key_hex: String,
    #[serde(skip)]
    pub key: String,
    pub fate: Fate,
    #[serde(serialize_with = "as_ascii")]
    pub error: Option<Problem>,
}

impl Report {
    fn new(row: Row, fate: Fate, error: Option<Problem>) -> Self {
        Self { id: row.id, key_hex: row.key_hex, key: row.key, fate, error }
    }

    /// For a row that was being sent before a restore, and has been looked for since.
    pub fn after_check(row: &Row, is_missing: bool) -> Self {
        let error = is_missing
            .then(|| Problem::new(Code::NotFound, "it was being sent, and the restored cluster has no record of it"));
        let fate = if is_missing { Fate::InDoubt } else { Fate::Relayed };
        Self { id: row.id, key_hex: row.key_hex.clone(), key: row.key.clone(), fate, error }
    }

    pub fn is_key_expired(&self) -> bool {
        self.error.as_ref().is_some_and(|problem| problem.code() == Code::KeyExpired && !problem.ends_at_reopen)
    }
}

/// The database's encoding may lack any other character.
fn as_ascii<S: Serializer>(problem: &Option<Problem>, output: S) -> Result<S::Ok, S::Error> {
    let escape = |c: char| if c.is_ascii() { c.to_string() } else { c.escape_unicode().to_string() };
    problem.as_ref().map(|problem| String::from_iter(problem.to_string().chars().map(escape))).serialize(output)
}

/// Tries them in atomic batches, which keep their order. One row can get a batch refused, and then each goes alone.
pub async fn send(client: &Client, mut rows: Vec<Row>) -> Vec<Report> {
    let mut reports = Vec::new();
    while rows.len() > 1 && !rows.iter().any(|row| row.was_sent_elsewhere) {
        let mut bytes = 0;
        let fills_batch = |row: &Row| {
            bytes += row.payload_bytes();
            bytes >= BATCH_BYTES
        };
        let count = rows.iter().position(fills_batch).map_or(rows.len(), |full| full.max(1));
        let batch = TransactionSpec { jobs: rows[..count].iter().map(Row::job).collect(), ..Default::default() };
        match client.transact(batch).await {
            Ok(saved) if saved.state() == TransactionState::Committed => {
                reports.extend(rows.drain(..count).map(|row| Report::new(row, Fate::Relayed, None)));
            }
            Err(error) if !error.is_outcome_unknown() => break,
            unknown => {
                let problem = unknown.err().map(|error| error.problem);
                reports.extend(rows.drain(count..).map(|row| Report::new(row, Fate::Unsent, None)));
                reports.extend(rows.into_iter().map(|row| Report::new(row, Fate::Unknown, problem.clone())));
                return reports;
            }
        }
    }
    reports.extend(send_each(client, rows).await);
    reports
}

async fn send_each(client: &Client, rows: Vec<Row>) -> Vec<Report> {
    let mut lines = HashMap::<_, VecDeque<Row>>::new();
    for row in rows {
        // A row with no concurrency key is a line by itself.
        lines.entry(row.concurrency_key.clone().ok_or(row.id)).or_default().push_back(row);
    }
    let sending = JoinSet::from_iter(lines.into_values().map(|line| send_in_order(client.clone(), line)));
    sending.join_all().await.into_iter().flatten().collect()
}

/// Calls that are in flight together may be saved in either order, so each waits until the one before it is settled.
async fn send_in_order(client: Client, mut line: VecDeque<Row>) -> Vec<Report> {
    let mut reports = Vec::new();
    while let Some(row) = line.pop_front() {
        let client = if row.was_sent_elsewhere { &client.clone().only_in_lineage(NO_LINEAGE) } else { &client };
        let problem = client.enqueue(row.job()).await.err().map(|error| error.problem);
        let fate = problem.as_ref().map_or(Fate::Relayed, |problem| fate_after(problem, &row));
        reports.push(Report::new(row, fate, problem));
        if matches!(fate, Fate::Deferred | Fate::Unsent | Fate::Unknown) {
            break;
        }
    }
    reports.extend(line.into_iter().map(|row| Report::new(row, Fate::Unsent, None)));
    reports
}

fn fate_after(problem: &Problem, row: &Row) -> Fate {
    match problem.code() {
        // The whole connection was refused, as by another cluster.
        _ if problem.holds_everywhere => Fate::Unsent,
        Code::KeyExpired if problem.ends_at_reopen => Fate::Unsent,
        // An earlier send may have made a job that the cluster has lost or forgotten since.
        Code::KeyExpired if row.was_sent_elsewhere || row.sends > 1 => Fate::InDoubt,
        Code::Invalid | Code::KeyExpired | Code::TooLarge | Code::KeyReused | Code::Forbidden => Fate::Refused,
        Code::Overloaded | Code::Conflict => Fate::Deferred,
        Code::NoQuorum | Code::Recovering | Code::ShardUnavailable | Code::Unauthenticated => Fate::Unsent,
        _ => Fate::Unknown,
    }
}

/// Fails unless the token may submit something. An empty transaction is invalid, but its sender's role is judged first.
pub async fn check_role(client: &Client) -> Result<(), Problem> {
    match client.transact(TransactionSpec::default()).await {
        Err(error) if error.code() != Code::Invalid || error.problem.holds_everywhere => Err(error.problem),
        _ => Ok(()),
    }
}

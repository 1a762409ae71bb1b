//! Sends claimed rows to the cluster, in order where that matters, and says what became of each.

use std::collections::{HashMap, HashSet, VecDeque};

use gavel_sdk::{Client, Code, Problem, TransactionSpec, TransactionState};
use serde::{Serialize, Serializer};
use tokio::task::JoinSet;

use super::{check, table::Row};

/// No cluster has this lineage, so a submission under it can find its job, and never make one.
pub const NO_LINEAGE: u64 = u64::MAX;
const EQUAL_JOB: &str = "an equal job has its key, and this row is not known to have made it: another database or program may \
    use the same keys, or this database has been restored, or has deleted an earlier row. If that job does not do this \
    row's work, enqueue it under another key. Then delete the row";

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
        let count = rows.iter().take_while(|row| row.batch_key() == rows[0].batch_key()).count();
        let mut batch = TransactionSpec { jobs: rows[..count].iter().map(Row::job).collect(), ..Default::default() };
        // The cluster keeps such a key for good, so one that expires is better if no row needs the proof.
        if let Some(row) = rows[..count].iter().find(|row| row.proof_key().is_some()) {
            batch.key = row.batch_key().expect("it is part of the proof's key").into();
        }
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
    let (mut reports, mut unproven) = (Vec::new(), Vec::new());
    for (row, fate, problem) in sending.join_all().await.into_iter().flatten() {
        let is_key_taken = problem.as_ref().is_some_and(|it| matches!(it.code(), Code::KeyReused | Code::KeyExpired));
        if is_key_taken && row.proof_key().is_some() && matches!(fate, Fate::Refused | Fate::InDoubt) {
            unproven.push((row, fate, problem));
        } else {
            reports.push(Report::new(row, fate, problem));
        }
    }
    reports.extend(find_owners(client, unproven).await);
    reports
}

/// A row, and what the cluster's answer to its latest send means.
type Sent = (Row, Fate, Option<Problem>);

/// For rows that were refused alone. An earlier send of a row's batch may be what took its key.
async fn find_owners(client: &Client, refused: Vec<Sent>) -> Vec<Report> {
    let outside = match check::outside_their_batches(client, refused.iter().map(|(row, ..)| row)).await {
        Ok(rows) => HashSet::<i64>::from_iter(rows.iter().map(|row| row.id)),
        Err(problem) => {
            return Vec::from_iter(
                refused.into_iter().map(|(row, ..)| Report::new(row, Fate::Unsent, Some(problem.clone()))),
            );
        }
    };
    let (others, own): (Vec<_>, Vec<_>) = refused.into_iter().partition(|(row, ..)| outside.contains(&row.id));
    let comparing = JoinSet::from_iter(others.into_iter().map(|sent| compare_with_job(client.clone(), sent)));
    let own = own.into_iter().map(|(row, ..)| Report::new(row, Fate::Relayed, None));
    own.chain(comparing.join_all().await).collect()
}

/// An equal job may be the row's after all, if a restore of the database has undone the record of its send.
async fn compare_with_job(client: Client, (row, fate, problem): Sent) -> Report {
    match client.only_in_lineage(NO_LINEAGE).enqueue(row.job()).await {
        Ok(_) => Report::new(row, Fate::InDoubt, Some(Problem::new(Code::KeyReused, EQUAL_JOB))),
        Err(error) if matches!(fate_after(&error.problem, &row), Fate::Refused | Fate::InDoubt) => {
            Report::new(row, fate, problem)
        }
        Err(error) => Report::new(row, Fate::Unsent, Some(error.problem)),
    }
}

/// Calls that are in flight together may be saved in either order, so each waits until the one before it is settled.
async fn send_in_order(client: Client, mut line: VecDeque<Row>) -> Vec<Sent> {
    let mut sent = Vec::new();
    while let Some(row) = line.pop_front() {
        let client = if row.was_sent_elsewhere { &client.clone().only_in_lineage(NO_LINEAGE) } else { &client };
        let problem = send_alone(client, &row).await;
        let fate = problem.as_ref().map_or(Fate::Relayed, |problem| fate_after(problem, &row));
        sent.push((row, fate, problem));
        if matches!(fate, Fate::Deferred | Fate::Unsent | Fate::Unknown) {
            break;
        }
    }
    sent.extend(line.into_iter().map(|row| (row, Fate::Unsent, None)));
    sent
}

async fn send_alone(client: &Client, row: &Row) -> Option<Problem> {
    let error = match row.proof_key() {
        // With no parts, a transaction commits as it is saved.
        Some(key) => client.transact(TransactionSpec::default().key(key).job(row.job())).await.err(),
        None => client.enqueue(row.job()).await.err(),
    };
    error.map(|error| error.problem)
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

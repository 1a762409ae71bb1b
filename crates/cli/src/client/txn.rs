//! `gavel txn`: transactions.

use std::time::{Duration, Instant};

use anyhow::Context;
use clap::builder::ArgPredicate;
use gavel_sdk::{
    Call, JobSpec, Transaction, TransactionSpec, TransactionState, TransactionWait,
    proto::{Completion, ListTransactionsRequest, OpenTransaction, PartStatus, json::body, limits::STUCK_AFTER_MS},
    worker::{fit_result, is_hopeless},
};

use super::{
    Common, batch, history, millis,
    payload::{Addressed, Encoding},
};
use crate::{
    exit::{Exit, LocalFault},
    nodes::program::{GIVE_UP, completion},
    output::{self, cell, moment, span, table, titled},
    process,
};

const READ_AGAIN_AFTER: Duration = Duration::from_millis(100);

const EXAMPLE: &str = r#"A PAYLOAD is JSON, or @FILE, or @- for standard input. For example:

  gavel txn submit order-1 --part 'shard-0={"item": "sku-1", "add": -3}' \
      --part 'shard-1={"item": "sku-1", "add": 3}' --job 'default={"ship": "order-1"}'"#;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Submit a transaction. Repeating it with the same key has no further effect
    #[command(after_help = EXAMPLE)]
    // The job's work is done, so an outage must not cost it the attempt. Its worker ends the command with the attempt.
    #[command(mut_arg("timeout", |arg| arg.default_value_if("completes", ArgPredicate::IsPresent, "1y")))]
    #[command(mut_arg("retry_for", |arg| arg.default_value_if("completes", ArgPredicate::IsPresent, "1y")))]
    Submit {
        #[command(flatten)]
        draft: Draft,
        /// What to wait for
        #[arg(long, value_enum, default_value_t = Wait::Decided)]
        wait: Wait,
        #[command(flatten)]
        common: Common,
    },
    /// Submit a transaction for each line of JSON
    #[command(after_help = batch::HELP)]
    Batch {
        #[command(flatten)]
        input: batch::Input,
        /// What to wait for
        #[arg(long, value_enum, default_value_t = Wait::Decided)]
        wait: Wait,
        #[command(flatten)]
        common: Common,
    },
    /// List open transactions, oldest first, with the shards that they wait for
    List {
        #[command(flatten)]
        filter: Filter,
        #[command(flatten)]
        common: Common,
    },
    /// Show what has happened to a transaction, and when
    History {
        /// The key it was submitted with
        key: String,
        #[command(flatten)]
        common: Common,
    },
    /// Abort a transaction that is not decided yet. If it has committed, it stays so, and this fails
    Abort {
        /// The key it was submitted with
        key: String,
        #[command(flatten)]
        common: Common,
    },
    /// Read a transaction
    Get {
        /// The key it was submitted with
        key: String,
        /// Wait for this, and exit as `submit` would
        #[arg(long, value_enum)]
        wait: Option<Wait>,
        #[command(flatten)]
        common: Common,
    },
}

#[derive(clap::Args)]
pub struct Draft {
    /// The idempotency key [default: a new one]
    key: Option<String>,

    /// One shard's share; repeat it for each shard
    #[arg(long = "part", value_name = "SHARD=PAYLOAD", value_parser = Addressed::parse, required_unless_present_any = ["jobs", "completes"])]
    parts: Vec<Addressed>,

    /// A job to enqueue if the transaction commits; repeat it for more
    #[arg(long = "job", value_name = "QUEUE=PAYLOAD", value_parser = Addressed::parse)]
    jobs: Vec<Addressed>,

    /// A running job that succeeds if and only if the transaction commits. --timeout and --retry-for then default to no limit
    #[arg(long, value_name = "JOB_KEY", requires = "token")]
    completes: Option<String>,

    /// The fencing token of the attempt that completes it
    #[arg(long, requires = "completes")]
    token: Option<u64>,

    /// The result of the job that it completes
    #[arg(long, value_name = "PAYLOAD", requires = "completes")]
    result: Option<String>,

    /// Abort unless every shard has voted in this time [default: 30s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    vote_timeout: Option<Duration>,

    #[command(flatten)]
    encoding: Encoding,
}

#[derive(clap::Args)]
pub struct Filter {
    /// Only those that have been open for 5 s or more
    #[arg(long, conflicts_with = "older_than")]
    stuck: bool,

    /// Only those that have been open for this long
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    older_than: Option<Duration>,

    /// Only those that this shard has not applied
    #[arg(long, value_name = "NAME")]
    shard: Option<String>,

    /// The most to list, up to 1000 [default: 100]
    #[arg(long, value_name = "N")]
    limit: Option<u32>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Wait {
    /// It is on the disks of a majority
    Saved,
    /// It has committed or aborted
    Decided,
    /// Every shard has acted on the decision
    Applied,
}

impl From<Wait> for TransactionWait {
    fn from(wait: Wait) -> Self {
        match wait {
            Wait::Saved => Self::Saved,
            Wait::Decided => Self::Decided,
            Wait::Applied => Self::Applied,
        }
    }
}

impl Command {
    pub async fn run(self) -> anyhow::Result<Exit> {
        match self {
            Self::Submit { draft, wait, common } => {
                let completes_a_job = draft.completes.is_some();
                let outcome = submit(draft, wait, &common).await;
                let must_give_up = completes_a_job && outcome.as_ref().is_err_and(can_never_work);
                let exit = common.conclude(outcome);
                if must_give_up {
                    // For the `gavel worker` that runs this, which would otherwise repeat the work in vain.
                    output::warn(GIVE_UP);
                }
                exit
            }
            Self::List { filter, common } => common.conclude(list(filter, &common).await),
            Self::Batch { input, wait, common } => common.conclude(submit_batch(input, wait, &common).await),
            Self::History { key, common } => common.conclude(history::of_transaction(&key, &common).await),
            Self::Abort { key, common } => common.conclude(abort(&key, &common).await),
            Self::Get { key, wait, common } => common.conclude(get(&key, wait, &common).await),
        }
    }
}

/// Whether the request itself is at fault. This machine's files and settings may be mended, and another's be sound.
fn can_never_work(error: &anyhow::Error) -> bool {
    let problem = error.downcast_ref::<gavel_sdk::Error>().map(|error| &error.problem).or(error.downcast_ref());
    !error.is::<LocalFault>() && problem.is_some_and(is_hopeless)
}

/// A worker keeps its last good credentials while their files are being replaced. Its programs can only wait.
async fn wait_for_credentials(common: &Common) {
    let Err(problem) = common.endpoints.credentials() else { return };
    output::warn(format_args!("waiting for the credentials: {}", problem.detail));
    while common.endpoints.credentials().is_err() {
        tokio::time::sleep(READ_AGAIN_AFTER).await;
    }
}

/// A job succeeds if its program exits with 0, so a command that completes one must not do that before the decision.
fn wait_for(completes_a_job: bool, asked: Wait) -> Wait {
    if completes_a_job && matches!(asked, Wait::Saved) { Wait::Decided } else { asked }
}

async fn submit(draft: Draft, wait: Wait, common: &Common) -> anyhow::Result<Exit> {
    draft.token.into_iter().for_each(completion::note_begun);
    let spec = draft.into_spec()?.traceparent(process::traceparent());
    let completes_a_job = spec.completes.is_some();
    let (wait, started) = (wait_for(completes_a_job, wait), Instant::now());
    if completes_a_job {
        // If they stay unusable, making the client says why.
        let _ = tokio::time::timeout(common.retry_for.min(common.timeout()), wait_for_credentials(common)).await;
    }
    let client = common.client().context(LocalFault)?.deadline(common.timeout().saturating_sub(started.elapsed()));
    let transaction = client.submit_transaction(spec, wait.into()).await?;
    note_outcome(&transaction, completes_a_job);
    common.format.print_saved(&transaction.key, &transaction, describe);
    Ok(verdict(&transaction, wait))
}

fn note_outcome(transaction: &Transaction, completes_a_job: bool) {
    if completes_a_job && transaction.state() == TransactionState::Committed {
        completion::note_committed();
    }
}

async fn submit_batch(input: batch::Input, wait: Wait, common: &Common) -> anyhow::Result<Exit> {
    let traceparent = process::traceparent();
    let call_on = move |line: &[u8]| {
        let spec = batch::parse::<body::Transaction>(line)?.spec_on_line()?;
        spec.completes.iter().for_each(|completes| completion::note_begun(completes.token));
        let wait = wait_for(spec.completes.is_some(), wait);
        Ok(Call::SubmitTransaction(spec.traceparent(&traceparent), wait.into()))
    };
    batch::run(input, common, call_on, |answer, completes_a_job| {
        let transaction = answer.into_transaction()?;
        note_outcome(&transaction, completes_a_job);
        Some(verdict(&transaction, wait_for(completes_a_job, wait)))
    })
    .await
}

async fn get(key: &str, wait: Option<Wait>, common: &Common) -> anyhow::Result<Exit> {
    let transaction = common.client()?.wait_for_transaction(key, wait.unwrap_or(Wait::Saved).into()).await?;
    common.format.print(&transaction, describe);
    Ok(wait.map_or(Exit::Success, |wait| verdict(&transaction, wait)))
}

async fn abort(key: &str, common: &Common) -> anyhow::Result<Exit> {
    let transaction = common.client()?.abort_transaction(key).await?;
    common.format.print(&transaction, describe);
    Ok(if transaction.state() == TransactionState::Aborted { Exit::Success } else { Exit::Unsuccessful })
}

async fn list(filter: Filter, common: &Common) -> anyhow::Result<Exit> {
    let older_than_ms = if filter.stuck { STUCK_AFTER_MS } else { filter.older_than.map_or(0, millis) };
    let request = ListTransactionsRequest {
        older_than_ms,
        shard: filter.shard.unwrap_or_default(),
        limit: filter.limit,
        stale: false,
    };
    let row = |open: &OpenTransaction| {
        let (shards, to) = match open.state() {
            _ if open.in_doubt => ("you".into(), "see `gavel cluster doubts`"),
            TransactionState::Pending => (open.waits_for.join(", "), "vote"),
            _ => (open.waits_for.join(", "), "apply it"),
        };
        let (since, waited) = (moment(open.waits_since_at_ms), span(open.waited_ms));
        let cause = cell(open.causes.join("; "));
        format!("{}\t{}\t{shards}\t{to}\t{since}\t{waited}\t{cause}", cell(&open.key), open.state().name())
    };
    common.format.print(&common.list(async |admin| admin.list_transactions(request.clone()).await).await?, |list| {
        let none = if older_than_ms == 0 { "no transaction is open" } else { "no transaction has been open that long" };
        let more = if list.more { "\nthese are the oldest; there are more (see --limit and --shard)" } else { "" };
        titled("KEY\tSTATE\tWAITS FOR\tTO\tSINCE\tWAITED\tCAUSE", list.transactions.iter().map(row), none) + more
    });
    Ok(Exit::Success)
}

impl Draft {
    fn into_spec(self) -> anyhow::Result<TransactionSpec> {
        let mut spec = self.key.map_or_else(TransactionSpec::default, |key| TransactionSpec::default().key(key));
        spec.vote_timeout_ms = self.vote_timeout.map(millis);
        for part in self.parts {
            spec = spec.part(part.name, self.encoding.read(&part.payload)?);
        }
        for job in self.jobs {
            spec = spec.job(JobSpec::new(job.name, self.encoding.read(&job.payload)?));
        }
        if let Some((job_key, token)) = self.completes.zip(self.token) {
            let result = self.result.map(|result| self.encoding.read(&result)).transpose()?.unwrap_or_default();
            spec = spec.completes(Completion { job_key, token, result: fit_result(result) });
        }
        Ok(spec)
    }
}

fn verdict(transaction: &Transaction, wait: Wait) -> Exit {
    match (transaction.state(), wait) {
        (TransactionState::Aborted, _) => Exit::Unsuccessful,
        (_, Wait::Saved) | (TransactionState::Committed, Wait::Decided) => Exit::Success,
        (TransactionState::Committed, Wait::Applied) if transaction.applied => Exit::Success,
        // Waiting longer would be in vain, and a script that took it for an abort would do the work again.
        _ if transaction.parts.iter().any(|part| part.written_off) => Exit::Failure,
        _ => Exit::StillWaiting,
    }
}

fn describe(transaction: &Transaction) -> String {
    let Transaction { key, epoch, .. } = transaction;
    let mut headline = format!("transaction {}: {} (epoch {epoch}", cell(key), transaction.state().name());
    headline += if transaction.applied { ", applied by every shard" } else { "" };
    headline += if transaction.duplicate { ", already on record)" } else { ")" };

    let mut rows = vec![headline];
    rows.extend(transaction.reason().map(|reason| format!("  reason\t{}", cell(reason))));
    if transaction.state() == TransactionState::Aborted {
        let advice = if transaction.retryable { "yes: the same work may succeed under a new key" } else { "no" };
        rows.push(format!("  retryable\t{advice}"));
    }
    rows.extend(transaction.parts.iter().map(|PartStatus { shard, vote, written_off }| match vote {
        _ if *written_off => format!("  {shard}\twritten off\tthe shard was removed before it had applied this"),
        Some(vote) => {
            let cut = if vote.truncated { "(cut at 4 KiB) " } else { "" };
            format!("  {shard}\t{}\t{cut}{}", if vote.yes { "yes" } else { "no" }, cell(&vote.detail))
        }
        None => format!("  {shard}\tno vote"),
    }));
    rows.extend(transaction.jobs.iter().map(|job| format!("  job\t{}", cell(job))));
    table(rows)
}

//! `gavel job`: jobs.

use std::{cell::Cell, time::Duration};

use gavel_sdk::{
    Admin, Call, Job, JobSpec, JobState, JobWait, Problem,
    proto::{ListJobsRequest, ListJobsResponse, json::body},
};

use super::{Common, batch, history, millis, payload::Encoding};
use crate::{
    exit::Exit,
    output::{cell, table},
    process,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Submit a job. Repeating it with the same key has no further effect
    Submit {
        #[command(flatten)]
        draft: Draft,
        /// What to wait for
        #[arg(long, value_enum, default_value_t = Wait::Saved)]
        wait: Wait,
        #[command(flatten)]
        common: Common,
    },
    /// Submit a job for each line of JSON
    #[command(after_help = batch::HELP)]
    Batch {
        #[command(flatten)]
        input: batch::Input,
        /// What to wait for
        #[arg(long, value_enum, default_value_t = Wait::Saved)]
        wait: Wait,
        #[command(flatten)]
        common: Common,
    },
    /// Read a job
    Get {
        /// The key it was submitted with
        key: String,
        /// Wait for this, and exit as `submit` would
        #[arg(long, value_enum)]
        wait: Option<Wait>,
        #[command(flatten)]
        common: Common,
    },
    /// Show what has happened to a job, and when
    History {
        /// The key it was submitted with
        key: String,
        #[command(flatten)]
        common: Common,
    },
    /// Cancel a job, and stop it if it is running
    Cancel {
        /// The key it was submitted with
        key: String,
        #[command(flatten)]
        common: Common,
    },
    /// Submit a failed or lost job again, as a new job whose handler is given the first job's key
    Retry {
        /// The key of the failed or lost job
        key: String,
        /// The new job's key [default: KEY.retry]
        #[arg(long, value_name = "KEY")]
        new_key: Option<String>,
        #[command(flatten)]
        common: Common,
    },
    /// Take a failed or lost job off its list without running it
    Dismiss {
        /// The key of the failed or lost job
        key: String,
        #[command(flatten)]
        common: Common,
    },
    /// List the failed or lost jobs that have been neither retried nor dismissed, oldest first
    List {
        #[command(flatten)]
        filter: Filter,
        #[command(flatten)]
        common: Common,
    },
}

#[derive(clap::Args)]
pub struct Draft {
    /// The idempotency key [default: a new one]
    key: Option<String>,

    /// The queue to put it in
    #[arg(long, value_name = "NAME", default_value = "default")]
    queue: String,

    /// JSON, or @FILE, or @- for standard input
    #[arg(long, default_value = "null", allow_negative_numbers = true)]
    payload: String,

    #[command(flatten)]
    encoding: Encoding,

    /// Within a queue, higher starts first
    #[arg(long, value_name = "N", default_value_t = 0, allow_negative_numbers = true)]
    priority: i32,

    /// Do not start it until this much later
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = humantime::parse_duration)]
    delay: Duration,

    /// Fail an attempt that runs for longer [default: no limit]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    attempt_timeout: Option<Duration>,

    /// Give up after this many attempts [default: 10]
    #[arg(long, value_name = "N")]
    max_attempts: Option<u32>,

    /// The wait after the first failure, doubled after each later one [default: 1s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    backoff: Option<Duration>,

    /// Never start it a second time. If its worker vanishes, it ends as lost
    #[arg(long, conflicts_with_all = ["max_attempts", "backoff"])]
    at_most_once: bool,
}

#[derive(clap::Args)]
pub struct Filter {
    /// Which jobs to list
    #[arg(long, value_enum, default_value_t = Listed::Failed)]
    state: Listed,

    /// Only those of this queue
    #[arg(long, value_name = "NAME")]
    queue: Option<String>,

    /// The most to list, up to 1000 [default: 100]
    #[arg(long, value_name = "N")]
    limit: Option<u32>,

    /// Carry on from where an earlier list ended
    #[arg(long, value_name = "TOKEN")]
    page: Option<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Listed {
    Failed,
    Lost,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Wait {
    /// It is on the disks of a majority
    Saved,
    /// It has been given to a worker
    Started,
    /// It will never change again
    Finished,
}

impl From<Wait> for JobWait {
    fn from(wait: Wait) -> Self {
        match wait {
            Wait::Saved => Self::Saved,
            Wait::Started => Self::Started,
            Wait::Finished => Self::Finished,
        }
    }
}

impl Command {
    pub async fn run(self) -> anyhow::Result<Exit> {
        match self {
            Self::Submit { draft, wait, common } => common.conclude(submit(draft, wait, &common).await),
            Self::Get { key, wait, common } => common.conclude(get(&key, wait, &common).await),
            Self::Batch { input, wait, common } => common.conclude(submit_batch(input, wait, &common).await),
            Self::History { key, common } => common.conclude(history::of_job(&key, &common).await),
            Self::Cancel { key, common } => common.conclude(cancel(&key, &common).await),
            Self::Retry { key, new_key, common } => common.conclude(retry(&key, new_key.as_deref(), &common).await),
            Self::Dismiss { key, common } => common.conclude(dismiss(&key, &common).await),
            Self::List { filter, common } => common.conclude(list(filter, &common).await),
        }
    }
}

async fn submit(draft: Draft, wait: Wait, common: &Common) -> anyhow::Result<Exit> {
    let spec = draft.into_spec()?.traceparent(process::traceparent());
    let job = common.client()?.submit_job(spec, wait.into()).await?;
    common.format.print(&job, describe);
    Ok(verdict(&job, wait))
}

async fn submit_batch(input: batch::Input, wait: Wait, common: &Common) -> anyhow::Result<Exit> {
    let traceparent = process::traceparent();
    let call_on = move |line: &[u8]| {
        let spec = batch::parse::<body::Job>(line)?.spec_on_line()?;
        Ok(Call::SubmitJob(spec.traceparent(&traceparent), wait.into()))
    };
    batch::run(input, common, call_on, |answer| Some(verdict(&answer.into_job()?, wait))).await
}

async fn get(key: &str, wait: Option<Wait>, common: &Common) -> anyhow::Result<Exit> {
    let job = common.client()?.wait_for_job(key, wait.unwrap_or(Wait::Saved).into()).await?;
    common.format.print(&job, describe);
    Ok(wait.map_or(Exit::Success, |wait| verdict(&job, wait)))
}

async fn cancel(key: &str, common: &Common) -> anyhow::Result<Exit> {
    let job = common.client()?.cancel_job(key).await?;
    common.format.print(&job, describe);
    Ok(if job.state() == JobState::Cancelled { Exit::Success } else { Exit::Unsuccessful })
}

async fn retry(key: &str, new_key: Option<&str>, common: &Common) -> anyhow::Result<Exit> {
    anyhow::ensure!(new_key != Some(""), Problem::empty_key());
    let copies = Cell::new(0);
    let request_id = fastrand::u64(..);
    let send = async |admin: Admin| {
        copies.set(copies.get() + 1);
        admin.retry_job_once(key, new_key, request_id).await
    };
    let mut job = common.order(send).await?;
    // The original may have been this command's other copy.
    job.resent |= job.duplicate && copies.get() > 1;
    common.format.print(&job, describe);
    Ok(Exit::Success)
}

async fn dismiss(key: &str, common: &Common) -> anyhow::Result<Exit> {
    let job = common.order(async |admin| admin.dismiss_job(key).await).await?;
    common.format.print(&job, |job| format!("job {}: {}, and dismissed", cell(&job.key), job.state().name()));
    Ok(Exit::Success)
}

async fn list(filter: Filter, common: &Common) -> anyhow::Result<Exit> {
    let state = match filter.state {
        Listed::Failed => JobState::Failed,
        Listed::Lost => JobState::Lost,
    };
    let request = ListJobsRequest {
        state: state.into(),
        queue: filter.queue.unwrap_or_default(),
        limit: filter.limit,
        page: filter.page.unwrap_or_default(),
    };
    let page = common.ask(async |admin| admin.list_jobs(request.clone()).await).await?;
    common.format.print(&page, |page| describe_page(page, state));
    Ok(Exit::Success)
}

impl Draft {
    fn into_spec(self) -> Result<JobSpec, Problem> {
        if self.key.as_deref() == Some("") {
            return Err(Problem::empty_key());
        }
        Ok(JobSpec {
            key: self.key.unwrap_or_default(),
            queue: self.queue,
            payload: self.encoding.read(&self.payload)?,
            priority: self.priority,
            delay_ms: millis(self.delay),
            timeout_ms: self.attempt_timeout.map(millis),
            max_attempts: self.max_attempts,
            backoff_ms: self.backoff.map(millis),
            at_most_once: self.at_most_once,
            traceparent: String::new(),
        })
    }
}

fn verdict(job: &Job, wait: Wait) -> Exit {
    match (job.state(), wait) {
        (JobState::Failed | JobState::Cancelled | JobState::Lost, _) => Exit::Unsuccessful,
        (JobState::Succeeded, _) | (_, Wait::Saved) => Exit::Success,
        (_, Wait::Started) if job.attempts > 0 => Exit::Success,
        _ => Exit::StillWaiting,
    }
}

fn describe(job: &Job) -> String {
    let repeat = if job.duplicate { " (already on record)" } else { "" };
    let headline = format!("job {}: {}{repeat}", cell(&job.key), job.state().name());
    let fields = [
        ("queue", cell(&job.queue)),
        ("attempts", job.attempts.to_string()),
        ("retry of", cell(&job.retry_of)),
        ("waits for", cell(job.waits_for.join(", "))),
        ("payload", job.spec.as_ref().map(|spec| cell(&spec.payload)).unwrap_or_default()),
        ("result", cell(&job.result)),
        ("error", cell(&job.error)),
    ];
    let rows = fields.iter().filter(|(_, value)| !value.is_empty()).map(|(name, value)| format!("  {name}\t{value}"));
    table([headline].into_iter().chain(rows))
}

fn describe_page(page: &ListJobsResponse, state: JobState) -> String {
    let mut rows = match page.jobs.len() {
        0 => vec![format!("no {} jobs", state.name())],
        _ => vec!["KEY\tQUEUE\tATTEMPTS\tERROR".to_owned()],
    };
    let row = |job: &Job| format!("{}\t{}\t{}\t{}", cell(&job.key), job.queue, job.attempts, cell(&job.error));
    rows.extend(page.jobs.iter().map(row));
    if !page.next_page.is_empty() {
        rows.push(format!("for more, add --page {}", page.next_page));
    }
    table(rows)
}

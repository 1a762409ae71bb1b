//! `gavel job`: jobs.

use std::{cell::Cell, time::Duration};

use gavel_sdk::{
    Admin, BulkAction, Call, Job, JobSpec, JobState, JobWait, Problem,
    proto::json::{self, body},
};

use super::{
    Common, batch,
    bulk::{self, Selection},
    history,
    job_list::{self, Listing},
    millis,
    payload::Encoding,
};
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
    /// Cancel a job, or many, and stop any that is running
    Cancel {
        #[command(flatten)]
        jobs: Selection,
        #[command(flatten)]
        common: Common,
    },
    /// Submit a failed or lost job again, or many, each as a new job whose handler is given the first job's key
    Retry {
        #[command(flatten)]
        jobs: Selection,
        /// The new job's key [default: KEY.retry]
        #[arg(long, value_name = "KEY", conflicts_with_all = ["queue", "prefix", "all"])]
        new_key: Option<String>,
        #[command(flatten)]
        common: Common,
    },
    /// Take a failed or lost job, or many, off the list without running them
    Dismiss {
        #[command(flatten)]
        jobs: Selection,
        #[command(flatten)]
        common: Common,
    },
    /// List the jobs in one state, oldest first. A failed or lost job is listed until it is retried or dismissed
    List {
        #[command(flatten)]
        listing: Listing,
        #[command(flatten)]
        common: Common,
    },
}

#[derive(clap::Args)]
pub struct Draft {
    /// The idempotency key [default: a new one]
    key: Option<String>,

    #[command(flatten)]
    template: Template,

    /// Do not start it before this time, such as 2027-01-31T09:00:00+01:00
    #[arg(long, value_name = "RFC3339", conflicts_with = "delay")]
    run_at: Option<String>,
}

/// What a schedule's jobs may have too.
#[derive(clap::Args)]
pub struct Template {
    /// The queue to put it in
    #[arg(long, value_name = "NAME", default_value = "default")]
    queue: String,

    /// JSON, or @FILE, or @- for standard input
    #[arg(long, default_value = "null")]
    payload: String,

    #[command(flatten)]
    encoding: Encoding,

    /// Within a queue, higher starts first
    #[arg(long, value_name = "N", default_value_t = 0)]
    priority: i32,

    /// Do not start it until this much later
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = humantime::parse_duration)]
    delay: Duration,

    /// Jobs that share this start in the order in which they were saved
    #[arg(long, value_name = "TEXT")]
    concurrency_key: Option<String>,

    /// How many jobs of that key may be under way at once [default: 1]
    #[arg(long, value_name = "N", requires = "concurrency_key")]
    concurrency_limit: Option<u32>,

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

    #[command(flatten)]
    options: TaggedOptions,
}

macro_rules! flags {
    ($($doc:literal $name:ident $constant:ident: $type:ty,)*) => {
        #[derive(clap::Args)]
        struct TaggedOptions {
            $(#[arg(long, help = $doc)] $name: Option<$type>,)*
        }

        impl TaggedOptions {
            fn into_spec(self) -> JobSpec {
                JobSpec { $($name: self.$name,)* ..JobSpec::default() }
            }
        }
    };
}
gavel_sdk::proto::with_tagged_job_options!(flags);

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
            Self::Cancel { jobs, common } => common.conclude(match &jobs.key {
                Some(key) => cancel(key, &common).await,
                None => bulk::run(BulkAction::Cancel, jobs, &common).await,
            }),
            Self::Retry { jobs, new_key, common } => common.conclude(match &jobs.key {
                Some(key) => retry(key, new_key.as_deref(), &common).await,
                None => bulk::run(BulkAction::Retry, jobs, &common).await,
            }),
            Self::Dismiss { jobs, common } => common.conclude(match &jobs.key {
                Some(key) => dismiss(key, &common).await,
                None => bulk::run(BulkAction::Dismiss, jobs, &common).await,
            }),
            Self::List { listing, common } => common.conclude(job_list::run(listing, &common).await),
        }
    }
}

async fn submit(draft: Draft, wait: Wait, common: &Common) -> anyhow::Result<Exit> {
    let spec = draft.into_spec()?.traceparent(process::traceparent());
    let job = common.client()?.submit_job(spec, wait.into()).await?;
    common.format.print_saved(&job.key, &job, describe);
    Ok(verdict(&job, wait))
}

async fn submit_batch(input: batch::Input, wait: Wait, common: &Common) -> anyhow::Result<Exit> {
    let traceparent = process::traceparent();
    let call_on = move |line: &[u8]| {
        let spec = batch::parse::<body::Job>(line)?.spec_on_line()?;
        Ok(Call::SubmitJob(spec.traceparent(&traceparent), wait.into()))
    };
    batch::run(input, common, call_on, |answer, _| Some(verdict(&answer.into_job()?, wait))).await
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

impl Draft {
    fn into_spec(self) -> anyhow::Result<JobSpec> {
        if self.key.as_deref() == Some("") {
            return Err(Problem::empty_key().into());
        }
        let run_at = self.run_at.as_deref().map(json::run_at).transpose()?;
        let spec = JobSpec { key: self.key.unwrap_or_default(), ..self.template.into_spec()? };
        Ok(run_at.into_iter().fold(spec, JobSpec::run_at))
    }
}

impl Template {
    pub fn into_spec(self) -> anyhow::Result<JobSpec> {
        Ok(JobSpec {
            queue: self.queue,
            payload: self.encoding.read(&self.payload)?,
            priority: self.priority,
            delay_ms: millis(self.delay),
            timeout_ms: self.attempt_timeout.map(millis),
            max_attempts: self.max_attempts,
            backoff_ms: self.backoff.map(millis),
            at_most_once: self.at_most_once,
            concurrency_key: self.concurrency_key,
            concurrency_limit: self.concurrency_limit,
            ..self.options.into_spec()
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
        ("retried as", cell(&job.retried_as)),
        ("waits for", job_list::describe_wait(job)),
        ("payload", job.spec.as_ref().map(|spec| cell(&spec.payload)).unwrap_or_default()),
        ("result", cell(&job.result)),
        ("error", cell(&job.error)),
    ];
    let rows = fields.iter().filter(|(_, value)| !value.is_empty()).map(|(name, value)| format!("  {name}\t{value}"));
    table([headline].into_iter().chain(rows))
}

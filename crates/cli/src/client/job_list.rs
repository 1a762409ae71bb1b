//! `gavel job list`.

use gavel_sdk::{Job, JobFilter, JobState, WaitReason, proto::ListJobsResponse};

use super::Common;
use crate::{
    exit::Exit,
    output::{cell, moment, or_dash, titled},
};

#[derive(clap::Args)]
pub struct Listing {
    /// Which jobs to list
    #[arg(long, value_enum, default_value_t = Listed::Failed)]
    state: Listed,

    #[command(flatten)]
    narrowing: Narrowing,

    /// The most to list, up to 1000
    #[arg(long, value_name = "N", default_value_t = 100)]
    limit: u32,

    /// Carry on from where an earlier list ended
    #[arg(long, value_name = "TOKEN")]
    page: Option<String>,
}

#[derive(clap::Args)]
pub struct Narrowing {
    /// Only the jobs of this queue
    #[arg(long, value_name = "NAME")]
    queue: Option<String>,

    /// Only the jobs whose keys begin with this
    #[arg(long, value_name = "TEXT")]
    prefix: Option<String>,

    /// Only the failed or lost jobs with this error, whatever numbers and ids are in it
    #[arg(long, value_name = "TEXT")]
    error: Option<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Listed {
    Waiting,
    Running,
    Failed,
    Lost,
}

impl From<Listed> for JobState {
    fn from(listed: Listed) -> Self {
        match listed {
            Listed::Waiting => Self::Waiting,
            Listed::Running => Self::Running,
            Listed::Failed => Self::Failed,
            Listed::Lost => Self::Lost,
        }
    }
}

impl Narrowing {
    pub fn filter(self, state: JobState) -> JobFilter {
        let filter = self.queue.into_iter().fold(JobFilter::new(state), JobFilter::queue);
        let filter = self.prefix.into_iter().fold(filter, JobFilter::prefix);
        self.error.into_iter().fold(filter, JobFilter::error)
    }
}

pub async fn run(listing: Listing, common: &Common) -> anyhow::Result<Exit> {
    let (client, filter) = (common.client()?, listing.narrowing.filter(listing.state.into()));
    let mut page = client.list_jobs(&filter, listing.limit, &listing.page.unwrap_or_default()).await?;
    // A long search may give empty pages before it finds anything.
    while page.jobs.is_empty() && !page.next_page.is_empty() {
        page = client.list_jobs(&filter, listing.limit, &page.next_page).await?;
    }
    common.format.print(&page, |page| describe(page, listing.state));
    Ok(Exit::Success)
}

/// Empty unless the job is waiting.
pub fn describe_wait(job: &Job) -> String {
    match job.wait_reason() {
        WaitReason::Unspecified | WaitReason::Shard => cell(job.waits_for.join(", ")),
        WaitReason::Worker => "a free worker".into(),
        WaitReason::Time => moment(job.due_at_ms),
        WaitReason::Key => "its concurrency key".into(),
        WaitReason::Pause => "its paused queue".into(),
        WaitReason::Limit => "its queue's limit".into(),
        WaitReason::Reopening => "`gavel cluster reopen`".into(),
    }
}

fn describe(page: &ListJobsResponse, state: Listed) -> String {
    let headings = match state {
        Listed::Waiting => "KEY\tQUEUE\tATTEMPTS\tSAVED\tWAITS FOR\tPAYLOAD",
        Listed::Running => "KEY\tQUEUE\tATTEMPTS\tSTARTED\tPAYLOAD",
        Listed::Failed | Listed::Lost => "KEY\tQUEUE\tATTEMPTS\tENDED\tERROR",
    };
    let row = |job: &Job| {
        let times = job.details.clone().unwrap_or_default();
        let payload = or_dash(job.spec.as_ref().map(|spec| cell(&spec.payload)));
        let rest = match state {
            Listed::Waiting => format!("{}\t{}\t{payload}", moment(times.saved_at_ms), describe_wait(job)),
            Listed::Running => format!("{}\t{payload}", moment(times.started_at_ms())),
            Listed::Failed | Listed::Lost => format!("{}\t{}", moment(times.finished_at_ms()), cell(&job.error)),
        };
        format!("{}\t{}\t{}\t{rest}", cell(&job.key), job.queue, job.attempts)
    };
    let none = format!("no {} jobs", JobState::from(state).name());
    let more = if page.next_page.is_empty() { "" } else { "\nfor more, add --page " };
    titled(headings, page.jobs.iter().map(row), &none) + more + &page.next_page
}

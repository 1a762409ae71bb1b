//! `gavel job retry`, `cancel` and `dismiss` by a filter.

use gavel_sdk::{BulkAction, JobState, proto::ChangeJobsResponse};
use indicatif::{ProgressBar, ProgressStyle};

use super::{
    Common,
    job_list::{Listed, Narrowing},
};
use crate::{
    exit::Exit,
    output::{cell, table},
};

/// One job, or all those that match a filter.
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("jobs").args(["key", "queue", "prefix", "all"]).required(true).multiple(true)))]
pub struct Selection {
    /// The key of one job. For many, use the options instead
    #[arg(conflicts_with_all = ["state", "queue", "prefix", "error", "all", "dry_run"])]
    pub key: Option<String>,

    /// Which jobs [default: failed, or waiting for cancel]
    #[arg(long, value_enum)]
    state: Option<Listed>,

    #[command(flatten)]
    narrowing: Narrowing,

    /// The jobs of every queue
    #[arg(long, conflicts_with_all = ["queue", "prefix"])]
    all: bool,

    /// Only count the jobs that match
    #[arg(long)]
    dry_run: bool,
}

pub async fn run(action: BulkAction, selection: Selection, common: &Common) -> anyhow::Result<Exit> {
    let (usual_state, done) = match action {
        BulkAction::Cancel => (JobState::Waiting, "cancelled"),
        BulkAction::Dismiss => (JobState::Failed, "dismissed"),
        BulkAction::Retry | BulkAction::Unspecified => (JobState::Failed, "retried"),
    };
    let state = selection.state.map_or(usual_state, JobState::from);
    let filter = selection.narrowing.filter(state);
    let (client, filter) = (common.client()?, if selection.all { filter.all() } else { filter });
    // Before the count, which takes a while.
    let filter = client.begin_change(action, filter).await?;

    // It is hidden unless standard error is a terminal, and is cleared when it is dropped.
    let bar = ProgressBar::no_length().with_style(style("counting: {human_pos}"));
    let show = |so_far: &ChangeJobsResponse| bar.set_position(so_far.matched);
    if selection.dry_run {
        let counted = client.dry_run(action, &filter, show).await?;
        drop(bar);
        common.format.print(&counted, |_| format!("{} {} jobs would be {done}", counted.matched, state.name()));
        return Ok(Exit::Success);
    }
    if !bar.is_hidden() {
        bar.set_length(client.dry_run(action, &filter, show).await?.matched);
        bar.set_style(style("{wide_bar} {human_pos} of {human_len}, {eta} left"));
        bar.reset();
    }
    let result = client.change_jobs(action, &filter, show).await?;
    drop(bar);

    common.format.print(&result, |ChangeJobsResponse { matched, changed, skipped, .. }| {
        let headline = format!("{done} {changed} of {matched} {} jobs", state.name());
        let rows = skipped.iter().map(|job| format!("  not {}\t{}", cell(&job.key), cell(&job.reason)));
        table([headline].into_iter().chain(rows))
    });
    Ok(if result.changed == result.matched { Exit::Success } else { Exit::Unsuccessful })
}

fn style(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(template).expect("the template is valid")
}

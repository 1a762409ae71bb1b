//! `gavel schedule`: cron schedules.

use std::time::Duration;

use gavel_sdk::{MissedTicks, Schedule, ScheduleSpec, proto::ListSchedulesResponse};
use serde_json::json;

use super::{Common, job, millis};
use crate::{
    exit::Exit,
    output::{cell, moment, or_dash, span, table, titled},
};

const EXAMPLE: &str = r#"For example:

  gavel schedule put nightly --cron '30 2 * * *' --timezone Europe/London --payload '{"report": "stock"}'"#;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create or replace a schedule. Each of its ticks makes one job
    #[command(after_help = EXAMPLE)]
    Put {
        #[command(flatten)]
        draft: Box<ScheduleDraft>,
        #[command(flatten)]
        common: Common,
    },
    /// Read a schedule, with its next tick and its latest job
    Get {
        /// The schedule's name
        name: String,
        #[command(flatten)]
        common: Common,
    },
    /// Delete a schedule. The jobs that it has made stay
    Delete {
        /// The schedule's name
        name: String,
        #[command(flatten)]
        common: Common,
    },
    /// List every schedule
    List(Common),
}

#[derive(clap::Args)]
pub struct ScheduleDraft {
    /// The schedule's name
    name: String,

    /// Minute, hour, day of the month, month and day of the week; or six fields, with seconds first
    #[arg(long, value_name = "FIELDS")]
    cron: String,

    /// The zone in which those are read, from the IANA database [default: UTC]
    #[arg(long, visible_alias = "tz", value_name = "ZONE")]
    timezone: Option<String>,

    /// Which ticks get jobs, of those that were missed in an outage or while the queue was full
    #[arg(long, value_enum, default_value_t = Missed::Latest)]
    missed: Missed,

    /// A tick is missed if it has no job this long after its time [default: 1m]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    missed_after: Option<Duration>,

    #[command(flatten)]
    job: job::Template,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Missed {
    /// Only the last
    Latest,
    /// None
    Skip,
    /// The last 1,000 at most
    All,
}

impl Command {
    pub async fn run(self) -> anyhow::Result<Exit> {
        match self {
            Self::Put { draft, common } => common.conclude(put(*draft, &common).await),
            Self::Get { name, common } => common.conclude(get(&name, &common).await),
            Self::Delete { name, common } => common.conclude(delete(&name, &common).await),
            Self::List(common) => common.conclude(list(&common).await),
        }
    }
}

async fn put(draft: ScheduleDraft, common: &Common) -> anyhow::Result<Exit> {
    let missed = match draft.missed {
        Missed::Latest => MissedTicks::Latest,
        Missed::Skip => MissedTicks::Skip,
        Missed::All => MissedTicks::All,
    };
    let spec = ScheduleSpec {
        cron: draft.cron,
        timezone: draft.timezone,
        job: Some(draft.job.into_spec()?),
        missed: missed.into(),
        missed_after_ms: draft.missed_after.map(millis),
    };
    common.format.print(&common.client()?.put_schedule(&draft.name, spec).await?, describe);
    Ok(Exit::Success)
}

async fn get(name: &str, common: &Common) -> anyhow::Result<Exit> {
    common.format.print(&common.client()?.get_schedule(name).await?, describe);
    Ok(Exit::Success)
}

async fn delete(name: &str, common: &Common) -> anyhow::Result<Exit> {
    common.client()?.delete_schedule(name).await?;
    common.format.print(&json!({"name": name, "deleted": true}), |_| format!("schedule {name}: deleted"));
    Ok(Exit::Success)
}

async fn list(common: &Common) -> anyhow::Result<Exit> {
    let row = |schedule @ Schedule { name, jobs, .. }: &Schedule| {
        let ScheduleSpec { cron, timezone, job, .. } = schedule.spec.clone().unwrap_or_default();
        let (timezone, queue) = (or_dash(timezone), or_dash(job.map(|job| job.queue)));
        let [next, last] = [schedule.next_at_ms, schedule.last_at_ms].map(|tick| or_dash(tick.map(moment)));
        format!("{name}\t{cron}\t{timezone}\t{queue}\t{next}\t{last}\t{jobs}\t{}", cell(schedule.blocked()))
    };
    let all = ListSchedulesResponse { schedules: common.client()?.list_schedules().await?, next_page: String::new() };
    common.format.print(&all, |all| {
        let headings = "SCHEDULE\tCRON\tTIMEZONE\tQUEUE\tNEXT\tLAST\tJOBS\tBLOCKED";
        titled(headings, all.schedules.iter().map(row), "there is no schedule; make one with `gavel schedule put`")
    });
    Ok(Exit::Success)
}

fn describe(schedule: &Schedule) -> String {
    let spec = schedule.spec.clone().unwrap_or_default();
    let job = spec.job.clone().unwrap_or_default();
    let headline = format!("schedule {}: {} ({})", schedule.name, spec.cron, spec.timezone());
    let fields = [
        ("queue", cell(&job.queue)),
        ("payload", cell(&job.payload)),
        ("missed", format!("{}, after {}", spec.missed().name(), span(spec.missed_after_ms()))),
        ("next", or_dash(schedule.next_at_ms.map(moment))),
        ("jobs", schedule.jobs.to_string()),
        ("last job", cell(schedule.last_job())),
        ("last skipped", schedule.skipped_at_ms.map(moment).unwrap_or_default()),
        ("blocked", cell(schedule.blocked())),
        ("updated", moment(schedule.updated_at_ms)),
        ("updated by", cell(schedule.updated_by())),
    ];
    let rows = fields.iter().filter(|(_, value)| !value.is_empty()).map(|(name, value)| format!("  {name}\t{value}"));
    table([headline].into_iter().chain(rows))
}

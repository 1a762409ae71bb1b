//! Checks schedules on their way in, and describes them on their way out.

use std::{ops::RangeInclusive, time::Duration};

use gavel_core::{
    Key, Keyed, Kind, MissedTicks, Name, Retries, ScheduleSpec, Timetable, UnixMillis,
    state::{Act, Schedule, check_queue_name},
};
use gavel_proto::{self as proto, Problem, limits};

use super::{
    inbound::{self, at_most, invalid, required},
    outbound::job_spec,
    problem,
};

const CRON_BYTES: usize = 512;
/// Far longer than a failover, so that none makes a tick miss.
const DEFAULT_MISSED_AFTER_MS: u64 = 60_000;
const MISSED_AFTER_MS: RangeInclusive<u64> = 1000..=86_400_000;

pub(crate) fn name(name: &str) -> Result<Name, Problem> {
    if name.contains('@') || name.trim() != name {
        return Err(invalid("a schedule's name must have no `@`, and must not begin or end with a space"));
    }
    inbound::name("a schedule's name", name)
}

/// `now` is the cluster's time. Finding that an expression never matches takes some milliseconds.
pub(crate) fn spec(spec: Option<proto::ScheduleSpec>, now: UnixMillis) -> Result<ScheduleSpec, Problem> {
    let proto::ScheduleSpec { cron, timezone, job, missed, missed_after_ms } = required("spec", spec)?;
    let missed = match missed.try_into().map_err(|_| invalid("missed must be latest, skip or all"))? {
        proto::MissedTicks::Unspecified | proto::MissedTicks::Latest => MissedTicks::Latest,
        proto::MissedTicks::Skip => MissedTicks::Skip,
        proto::MissedTicks::All => MissedTicks::All,
    };
    let missed_after_ms = missed_after_ms.unwrap_or(DEFAULT_MISSED_AFTER_MS);
    if !MISSED_AFTER_MS.contains(&missed_after_ms) {
        let (least, most) = MISSED_AFTER_MS.into_inner();
        return Err(invalid(format!("missed_after_ms must be from {least} to {most} (a day)")));
    }

    // A line from a crontab may have tabs.
    let cron = Vec::from_iter(cron.split_whitespace().take(CRON_BYTES)).join(" ");
    let spec = ScheduleSpec {
        cron: inbound::text("cron", &cron, CRON_BYTES)?,
        timezone: inbound::name("timezone", timezone.as_deref().unwrap_or("UTC"))?,
        job: template(required("job", job)?)?,
        missed,
        missed_after: Duration::from_millis(missed_after_ms),
    };
    if Timetable::new(&spec).map_err(invalid)?.first_after(now).is_none() {
        return Err(invalid(format!("cron must match some time to come, and {cron:?} never does")));
    }
    Ok(spec)
}

/// The `spec` with release 0.2.0's defaults wherever what was `sent` left something out. They stay whatever the defaults
/// become, or two releases would take the copies of one put for two puts.
pub(crate) fn in_digest(sent: &proto::ScheduleSpec, mut spec: ScheduleSpec) -> ScheduleSpec {
    spec.missed_after = Duration::from_millis(sent.missed_after_ms.unwrap_or(60_000));
    spec.timezone = sent.timezone.as_deref().unwrap_or("UTC").into();
    if sent.missed() == proto::MissedTicks::Unspecified {
        spec.missed = MissedTicks::Latest;
    }
    if let (Some(job), Retries::UpTo { attempts, backoff }) = (&sent.job, &mut spec.job.retries) {
        *attempts = job.max_attempts.unwrap_or(10);
        *backoff = Duration::from_millis(job.backoff_ms.unwrap_or(1000));
    }
    spec
}

fn template(job: proto::JobSpec) -> Result<gavel_core::JobSpec, Problem> {
    if !job.key.is_empty() {
        return Err(invalid("job.key must be left out, since each tick's job has a key of its own"));
    }
    at_most("the bytes of job.payload", job.payload.len(), limits::SCHEDULE_PAYLOAD_BYTES)?;
    let spec = inbound::job(Key::new(), job)?.spec;
    check_queue_name(&spec.queue).map_err(problem)?;
    if spec.run_at.is_some() {
        return Err(invalid("job.run_at must be left out, since `cron` says when the jobs run"));
    }
    Ok(spec)
}

/// The cluster `is_closed` from a restore until it is reopened.
pub(crate) fn describe(schedule: &Schedule, is_closed: bool) -> proto::Schedule {
    let Schedule { name, spec, jobs, last_tick, last_skipped, refusal, updated: Act { at, by }, .. } = schedule;
    let missed = match spec.missed {
        MissedTicks::Latest => proto::MissedTicks::Latest,
        MissedTicks::Skip => proto::MissedTicks::Skip,
        MissedTicks::All => proto::MissedTicks::All,
    };
    let timetable = Timetable::of(schedule);
    let next = timetable.as_ref().ok().and_then(|timetable| timetable.next_tick(schedule));
    let closed = is_closed.then(|| "the cluster has been restored, and waits for `gavel cluster reopen`".into());
    proto::Schedule {
        name: name.to_string(),
        spec: Some(proto::ScheduleSpec {
            cron: spec.cron.to_string(),
            timezone: Some(spec.timezone.to_string()),
            job: Some(job_spec(Keyed::new(Kind::Job, Key::new(), spec.job.clone()))),
            missed: missed.into(),
            missed_after_ms: Some(spec.missed_after.as_millis() as u64),
        }),
        next_at_ms: next.map(|tick| tick.0),
        jobs: *jobs,
        last_at_ms: last_tick.map(|tick| tick.0),
        last_job: last_tick.map(|tick| schedule.job_key(tick).into_string()),
        skipped_at_ms: last_skipped.map(|at| at.0),
        blocked: timetable.err().or(closed).or(refusal.as_deref().map(Into::into)),
        updated_at_ms: at.0,
        updated_by: by.as_deref().map(Into::into),
    }
}

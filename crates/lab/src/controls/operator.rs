//! Limits and pauses the queues, and puts and deletes the schedules.

use std::time::Duration;

use anyhow::Result;
use gavel_sdk::{Code, Error, JobSpec, MissedTicks, ScheduleSpec};
use tokio::time::sleep;

use super::{Load, RETRY_EVERY, persist};
use crate::{
    clock::{self, MILLISECOND, Micros},
    history::controls::ScheduleHistory,
    workload::Control,
};

pub(super) const TICKS_QUEUE: &str = "ticks";
/// A schedule that has outlived its deletion ticks within this time.
const WATCH_DELETED_FOR: Duration = Duration::from_millis(1200);

pub(super) async fn set_limits(load: &Load) -> Result<()> {
    let Load { client, controls, .. } = load;
    let (capped, throttled) = (Control::Capped.name(), Control::Throttled.name());
    load.change(|| client.limit_running(&capped, Some(controls.max_running))).await?;
    load.change(|| client.limit_rate(&throttled, Some(controls.max_per_s))).await?;
    Ok(())
}

/// The queues are paused for a third of the time.
pub(super) async fn pause_now_and_then(load: &Load, end: Micros) -> Result<()> {
    let (queues, pause) = (Control::PAUSED.map(Control::name), Duration::from_millis(load.controls.pause_ms));
    while clock::now() < end {
        for queue in &queues {
            load.change(|| load.client.pause_queue(queue)).await?;
        }
        let paused = clock::now();
        sleep(pause.min(clock::until(end))).await;
        load.history().pauses.push(paused..clock::now());

        for queue in &queues {
            load.change(|| load.client.resume_queue(queue)).await?;
        }
        sleep((2 * pause).min(clock::until(end))).await;
    }
    Ok(())
}

pub(super) async fn keep_schedule(load: &Load, name: String, end: Micros) -> Result<()> {
    let client = &load.client;
    let job = JobSpec::new(TICKS_QUEUE, name.clone());
    let spec = ScheduleSpec { missed: MissedTicks::All.into(), ..ScheduleSpec::new("* * * * * *", job) };
    load.with_schedule(&name, |history| history.may_tick = clock::now()..Micros::MAX);
    load.change(|| client.put_schedule(&name, spec.clone())).await?;
    load.with_schedule(&name, |history| history.must_tick = clock::now()..end);

    sleep(clock::until(end)).await;
    while persist(|| client.get_schedule(&name)).await?.next_at_ms() <= (end / MILLISECOND) as u64 {
        sleep(RETRY_EVERY).await;
    }
    // An earlier try may have deleted it.
    let deleted = load.change(|| client.delete_schedule(&name)).await;
    deleted.or_else(|error| if error.code() == Code::NotFound { Ok(()) } else { Err(error) })?;
    load.with_schedule(&name, |history| history.may_tick.end = clock::now());

    sleep(WATCH_DELETED_FOR).await;
    while persist(|| client.get_queue(TICKS_QUEUE)).await.map(|it| it.ready + it.delayed + it.running)? > 0 {
        sleep(RETRY_EVERY).await;
    }
    Ok(())
}

impl Load {
    /// Persists in a change to a queue or a schedule. Each try has an id of its own, which the cluster may record.
    async fn change<T, F: Future<Output = Result<T, Error>>>(&self, call: impl Fn() -> F) -> Result<T, Error> {
        let counted = || {
            self.history().changes_sent += 1;
            call()
        };
        let answer = persist(counted).await;
        self.history().changes_recorded += u64::from(self.records_changes && answer.is_ok());
        answer
    }

    pub(super) fn with_schedule(&self, name: &str, change: impl FnOnce(&mut ScheduleHistory)) {
        change(self.history().schedules.entry(name.into()).or_default());
    }
}

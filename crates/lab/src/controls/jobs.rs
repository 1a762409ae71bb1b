//! Draws each control's jobs, submits them, and follows each to its end.

use std::{ops::Range, time::Duration};

use anyhow::Result;
use gavel_sdk::{Job, JobSpec, JobState, JobWait};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rand_distr::Exp;
use tokio::{task::JoinSet, time::sleep};

use super::{Load, persist};
use crate::{
    clock::{self, MILLISECOND, Micros},
    history::controls::{Deed, JobHistory, Outcome, Plan},
    hosts::load::pacer::Pacer,
    workload::{Control, Controls},
};

/// A key's jobs are spread over this queue and their control's own, since a key holds across queues.
pub(super) const OTHER_ORDERED_QUEUE: &str = "ordered-too";
const LONGEST_RUN_MS: u64 = 60;
const TIMEOUT: Micros = 300 * MILLISECOND;
const BACKOFF: Duration = Duration::from_millis(30);
const MOST_ATTEMPTS: u32 = 10;
const READ_AT_ONCE: usize = 500;

/// What a control's jobs do, each as likely as the others.
fn deeds_of(control: Control) -> &'static [[Deed; 2]] {
    use Deed::*;
    match control {
        Control::Ordered => {
            &[[Succeed; 2], [Succeed; 2], [Succeed; 2], [Fail, Succeed], [FailForGood; 2], [Complete; 2]]
        }
        Control::Capped | Control::Prioritized => &[[Succeed; 2]],
        Control::Throttled => &[[Succeed; 2], [Succeed; 2], [Succeed; 2], [Succeed; 2], [Fail, Succeed]],
        Control::Cancelled => &[[Succeed; 2], [Hang; 2], [Fail, Succeed], [Complete; 2]],
        Control::Timed => &[[Succeed; 2], [Succeed; 2], [Hang; 2], [Hang, Succeed]],
        Control::Completed => &[[Complete; 2], [Complete; 2], [CompleteInVain, Complete], [Fail, CompleteTwice]],
    }
}

fn draw(controls: &Controls, control: Control, random: &mut StdRng) -> Plan {
    let key = random.random_range(0..controls.concurrency_keys);
    let limit = if key % 2 == 1 { controls.concurrency_limit } else { 1 };
    let has_priority = matches!(control, Control::Ordered | Control::Prioritized);
    Plan {
        control,
        priority: if has_priority { random.random_range(-1..=1) } else { 0 },
        concurrency: (control == Control::Ordered).then_some((key, limit)),
        timeout: (control == Control::Timed).then_some(TIMEOUT),
        run_ms: random.random_range(0..=LONGEST_RUN_MS),
        deeds: *deeds_of(control).choose(random).expect("each control has some"),
    }
}

fn spec(plan: &Plan, number: u64) -> JobSpec {
    let is_elsewhere = plan.control == Control::Ordered && number % 2 == 1;
    let queue = if is_elsewhere { OTHER_ORDERED_QUEUE.into() } else { plan.control.name() };
    let always_times_out = plan.timeout.is_some() && plan.deeds == [Deed::Hang; 2];
    let spec = JobSpec {
        timeout_ms: plan.timeout.map(|timeout| (timeout / MILLISECOND) as u64),
        concurrency_key: plan.concurrency.map(|(key, _)| format!("key-{key}")),
        concurrency_limit: plan.concurrency.map(|(_, limit)| limit),
        ..JobSpec::new(queue, "").key(format!("{}-{number}", plan.control.name())).priority(plan.priority)
    };
    spec.retries(if always_times_out { 1 } else { MOST_ATTEMPTS }, BACKOFF)
}

/// Arrivals are Poisson, and do not wait for answers. When it returns, all its jobs are in the history.
pub(super) async fn send(load: &'static Load, control: Control, rate: f64, period: Range<Micros>) -> Result<()> {
    let mut random = StdRng::seed_from_u64(load.seed.rotate_left(8) ^ control as u64);
    let (gaps, mut due, mut pacer) = (Exp::new(rate)?, period.start, Pacer::new()?);
    for number in 0.. {
        due = due.saturating_add(clock::from_seconds(random.sample(gaps)));
        if due >= period.end {
            break;
        }
        // Even an empty sleep waits for the next millisecond, which would hold the rate under a thousand a second.
        pacer.wait_until(due).await?;
        let plan = draw(&load.controls, control, &mut random);
        // So it races with the job's own end.
        let cancel_after = (control == Control::Cancelled).then(|| random.random_range(0..=2 * LONGEST_RUN_MS));
        let spec = spec(&plan, number);
        load.history().jobs.insert(spec.key.clone(), JobHistory::new(plan, clock::now()));
        load.spawn(follow(load, spec, cancel_after.map(Duration::from_millis)));
    }
    Ok(())
}

async fn follow(load: &Load, spec: JobSpec, cancel_after: Option<Duration>) -> Result<()> {
    let (client, key) = (&load.client, &spec.key);
    let mut job = persist(|| client.enqueue(spec.clone())).await?;
    load.with_job(key, |job| job.saved = Some(clock::now()));

    if let Some(delay) = cancel_after {
        sleep(delay).await;
    }
    while !job.state().is_final() {
        job = match cancel_after {
            Some(_) => persist(|| client.cancel_job(key)).await?,
            None => persist(|| client.wait_for_job(key, JobWait::Finished)).await?,
        };
    }
    load.with_job(key, |history| {
        history.cancellation_answered = cancel_after.map(|_| clock::now());
        history.outcomes.push(outcome(&job));
    });
    Ok(())
}

pub(super) async fn read_back(load: &'static Load) -> Result<()> {
    let read = move |key: String| async move {
        let found = persist(|| load.client.get_job(&key)).await;
        load.with_job(&key, |history| {
            history.outcomes.push(found.map_or_else(|error| Outcome::Other(error.to_string()), |job| outcome(&job)));
            history.was_read_back = true;
        });
    };
    let keys = Vec::from_iter(load.history().jobs.keys().cloned());
    for keys in keys.chunks(READ_AT_ONCE) {
        JoinSet::from_iter(keys.iter().cloned().map(read)).join_all().await;
    }
    Ok(())
}

fn outcome(job: &Job) -> Outcome {
    let known = match job.state() {
        JobState::Succeeded => String::from_utf8_lossy(&job.result).parse().ok().map(Outcome::Succeeded),
        JobState::Failed if job.error.contains("timed out") => Some(Outcome::TimedOut),
        JobState::Failed => job.error.parse().ok().map(Outcome::FailedForGood),
        JobState::Cancelled => Some(Outcome::Cancelled),
        _ => None,
    };
    known.unwrap_or_else(|| Outcome::Other(format!("{} {}", job.state().name(), job.error)))
}

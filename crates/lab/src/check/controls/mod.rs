//! Judges the history of a workload's `[controls]`.
//!
//! The rules are about the log, which no client sees. Two facts bring them outside. Fencing tokens rise from each attempt
//! to the next, of any job, so they give the log's order of starts. And an attempt started in the log before its handler
//! was called, and after every job that started no later had been sent. Whatever those leave open goes to the cluster.

mod endings;
mod limits;
mod order;
mod ticks;

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
};

use serde::Serialize;

use super::{Promise, Tally};
use crate::{
    clock::Micros,
    history::{
        Injected,
        controls::{AttemptHistory, ControlHistory, JobHistory, Outcome},
    },
    workload::{Control, Controls},
};

/// How often each rule had something to do. `docs/internals/lab-reports.md` defines them.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ControlCounts {
    waited_for_key: usize,
    starts_at_max_running: usize,
    starts_at_max_per_s: usize,
    held_by_pause: usize,
    overtakes: usize,
    cancelled: usize,
    cancelled_too_late: usize,
    cancelled_but_committed: usize,
    timed_out: usize,
    completions_committed: usize,
    completions_aborted: usize,
    ticks: usize,
    /// These may or may not have left a record.
    #[serde(skip)]
    pub(super) changes_in_doubt: u64,
}

impl ControlCounts {
    /// With tokens, a cancellation leaves a record of who asked for it, even if a commit then overrules it.
    pub(super) fn records_of_actors(&self) -> RangeInclusive<u64> {
        self.cancelled as u64..=(self.cancelled + self.cancelled_but_committed) as u64
    }
}

struct Checker<'a> {
    controls: &'a Controls,
    history: &'a ControlHistory,
    faults: &'a [Injected],
    /// For each token, a moment before its attempt started in the log.
    earliest_starts: BTreeMap<u64, Micros>,
    counts: ControlCounts,
    tally: &'a mut Tally,
}

type KeyedJob<'a> = (&'a String, &'a JobHistory);

pub fn check(controls: &Controls, history: &ControlHistory, faults: &[Injected], tally: &mut Tally) -> ControlCounts {
    for error in &history.errors {
        tally.violate(Promise::EveryCallIsAnswered, "(controls)", error);
    }
    let (earliest_starts, counts) = (earliest_starts(history), ControlCounts::default());
    let mut checker = Checker { controls, history, faults, earliest_starts, counts, tally };
    history.jobs.iter().for_each(|job| checker.check_ending(job));
    checker.check_concurrency_keys();
    checker.check_priorities();
    checker.check_max_running();
    checker.check_max_per_s();
    checker.check_pauses();
    checker.check_ticks();

    let counts = ControlCounts { changes_in_doubt: history.changes_sent - history.changes_recorded, ..checker.counts };
    let keys = history.jobs.len() + counts.completions_committed + counts.completions_aborted + counts.ticks;
    tally.counts.keys_checked += keys as u64;
    tally.counts.keys_on_record += keys as u64 + history.changes_recorded;
    counts
}

fn earliest_starts(history: &ControlHistory) -> BTreeMap<u64, Micros> {
    let sendings = history.jobs.values().flat_map(|job| job.attempts.iter().map(|attempt| (attempt.token, job.sent)));
    let (mut starts, mut latest) = (BTreeMap::from_iter(sendings), Micros::MIN);
    for start in starts.values_mut() {
        latest = latest.max(*start);
        *start = latest;
    }
    starts
}

/// For each period, how many are open once it has begun, itself included.
fn overlaps<T: Copy>(periods: impl Iterator<Item = (T, Range<Micros>)>) -> Vec<(T, u32)> {
    let periods = periods.filter(|(_, period)| !period.is_empty());
    let mut edges = Vec::from_iter(periods.flat_map(|(name, period)| [(period.start, Some(name)), (period.end, None)]));
    edges.sort_by_key(|(at, begun)| (*at, begun.is_some()));

    let mut open = 0;
    let count = |(_, begun): (Micros, Option<T>)| {
        open = if begun.is_some() { open + 1 } else { open - 1 };
        Some((begun?, open))
    };
    edges.into_iter().filter_map(count).collect()
}

impl<'a> Checker<'a> {
    fn jobs_of(&self, control: Control) -> impl Iterator<Item = KeyedJob<'a>> + use<'a> {
        self.history.jobs.iter().filter(move |(_, job)| job.plan.control == control)
    }

    fn earliest_start(&self, attempt: &AttemptHistory) -> Micros {
        self.earliest_starts[&attempt.token]
    }
}

impl JobHistory {
    /// The attempt whose own word ended the job. Only that one is sure to have been open for as long as it ran.
    fn deciding_attempt(&self) -> Option<&AttemptHistory> {
        let (Outcome::Succeeded(token) | Outcome::FailedForGood(token)) = self.outcomes.last()? else { return None };
        self.attempts.iter().find(|attempt| attempt.token == *token)
    }

    /// It may not be the first, since an attempt that ends before it can be sent reaches no worker.
    fn earliest_attempt(&self) -> Option<&AttemptHistory> {
        self.attempts.iter().min_by_key(|attempt| attempt.token)
    }
}

#[cfg(test)]
mod tests;

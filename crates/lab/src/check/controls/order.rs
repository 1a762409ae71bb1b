//! Which job starts first: by its concurrency key, and by its priority.

use std::collections::BTreeMap;

use super::{Checker, KeyedJob, Promise, overlaps};
use crate::{clock::Micros, history::controls::AttemptHistory, workload::Control};

/// Tells, of the jobs in a set that had been saved by some moment, which was the last to start.
struct LastStarters<'a>(Vec<(Micros, (u64, &'a String))>);

impl<'a> LastStarters<'a> {
    fn new(jobs: impl Iterator<Item = KeyedJob<'a>>) -> Self {
        let first_start = |(key, job): KeyedJob<'a>| {
            let first = job.earliest_attempt().filter(|attempt| attempt.number == 1)?;
            Some((job.saved?, (first.token, key)))
        };
        let mut starts = Vec::from_iter(jobs.filter_map(first_start));
        starts.sort_unstable();
        for at in 1..starts.len() {
            starts[at].1 = starts[at].1.max(starts[at - 1].1);
        }
        Self(starts)
    }

    /// A job that had been saved before `moment`, and had not started when `attempt` did.
    fn overtaken_by(&self, attempt: &AttemptHistory, moment: Micros) -> Option<&'a String> {
        let &(_, (token, key)) = self.0[..self.0.partition_point(|&(saved, _)| saved < moment)].last()?;
        (token > attempt.token).then_some(key)
    }
}

fn group_by<'a, K: Ord>(
    jobs: impl Iterator<Item = KeyedJob<'a>>,
    group: impl Fn(KeyedJob) -> K,
) -> BTreeMap<K, Vec<KeyedJob<'a>>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    jobs.for_each(|job| groups.entry(group(job)).or_default().push(job));
    groups
}

impl Checker<'_> {
    pub(super) fn check_concurrency_keys(&mut self) {
        for (concurrency, line) in group_by(self.history.jobs.iter(), |(_, job)| job.plan.concurrency) {
            let Some((_, limit)) = concurrency else { continue };
            self.check_order_saved(&line, Promise::KeysKeepTheirOrder);

            // A job holds its key through its backoffs, and until a transaction that completes it has been applied.
            let holds = line.iter().filter_map(|&(key, job)| {
                let last = job.deciding_attempt()?;
                Some(((key, job.saved), job.earliest_attempt()?.started..last.applied.or(last.ended)?))
            });
            let mut holds = Vec::from_iter(holds);
            for ((key, _), holders) in overlaps(holds.iter().cloned()).into_iter().filter(|&(_, open)| open > limit) {
                let detail = format!("with it, {holders} jobs held a key whose limit is {limit}");
                self.tally.violate(Promise::KeysLimitConcurrency, key, detail);
            }

            if limit == 1 {
                holds.sort_by_key(|(_, hold)| hold.start);
                let waits = holds.array_windows().filter(|[(_, ahead), ((_, saved), _)]| *saved < Some(ahead.end));
                self.counts.waited_for_key += waits.count();
            }
        }
    }

    pub(super) fn check_priorities(&mut self) {
        let classes = group_by(self.jobs_of(Control::Prioritized), |(_, job)| job.plan.priority);
        for (&priority, class) in &classes {
            self.check_order_saved(class, Promise::PrioritiesAreHonoured);

            let higher = LastStarters::new(classes.range(priority + 1..).flat_map(|(_, jobs)| jobs.iter().copied()));
            let lower = LastStarters::new(classes.range(..priority).flat_map(|(_, jobs)| jobs.iter().copied()));
            for &(key, job) in class {
                let Some(attempt) = job.earliest_attempt() else { continue };
                if let Some(other) = higher.overtaken_by(attempt, self.earliest_start(attempt)) {
                    let detail = format!("it started while {other}, of a higher priority, was waiting");
                    self.tally.violate(Promise::PrioritiesAreHonoured, key, detail);
                }
                self.counts.overtakes += usize::from(lower.overtaken_by(attempt, job.sent).is_some());
            }
        }
    }

    fn check_order_saved(&mut self, jobs: &[KeyedJob], promise: Promise) {
        let starters = LastStarters::new(jobs.iter().copied());
        for &(key, job) in jobs {
            if let Some(other) = job.earliest_attempt().and_then(|attempt| starters.overtaken_by(attempt, job.sent)) {
                self.tally.violate(
                    promise,
                    key,
                    format!("it started before {other}, which was saved before it was sent"),
                );
            }
        }
    }
}

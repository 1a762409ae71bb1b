//! The promises, and what judging the keys adds up to.

use std::collections::BTreeMap;

use rayon::slice::ParallelSliceMut;
use serde::Serialize;

use super::ControlCounts;
use crate::{clock::Micros, history::Answer, workload::Node};

/// All are counted, but only this many of each kind are spelled out.
const MOST_VIOLATIONS_EACH: usize = 50;

/// `docs/internals/lab-reports.md` says how each is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    AcknowledgedWorkSurvives,
    WorkFinishes,
    OneOutcome,
    AtomicCommit,
    NoSecondEffect,
    ChangedBodyIsRefused,
    OldEpochsAreRejected,
    OnlyCommittedWorkIsDelivered,
    PayloadsArriveIntact,
    RefusedMeansAbsent,
    ReadsAreLinearizable,
    EveryCallIsAnswered,
    NoUnforcedAbort,
    NoNeedlessRerun,
    AtMostOnce,
    TokensGrow,
    DelaysAreHonoured,
    KeysKeepTheirOrder,
    KeysLimitConcurrency,
    PrioritiesAreHonoured,
    MaxRunningHolds,
    MaxPerSHolds,
    PausesHold,
    CancellationsHold,
    TimeoutsAreHonoured,
    CompletionIsAtomic,
    OneJobForEachTick,
    StockAddsUp,
    NoWriteWithoutMajority,
    ExplicitErrorWithoutMajority,
    ServiceResumes,
    ReplicasAgree,
    NothingCrashes,
    /// Not a promise of the cluster's: without this, the others cannot be judged.
    HistoryIsComplete,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    /// An idempotency key, or the name of an item or a node.
    pub key: String,
    pub detail: String,
}

/// When something was due, counting from the start of the warm-up, and how long after that it happened.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub due_ms: u32,
    pub took_us: u32,
}

impl Timing {
    pub const NEVER: u32 = u32::MAX;

    pub fn done_ms(self) -> Option<u32> {
        (self.took_us != Self::NEVER).then(|| self.due_ms + self.took_us / 1000)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Probe {
    /// A replica or a gateway.
    pub node: Node,
    pub sent: Micros,
    pub returned: Micros,
    pub answer: Answer,
}

/// The waits of the work that has neither its caller nor any of its shards in some region.
#[derive(Default)]
pub struct Elsewhere {
    pub decided: Vec<Timing>,
    pub saved: Vec<Timing>,
    pub started: Vec<Timing>,
}

impl Elsewhere {
    fn series(&mut self) -> [&mut Vec<Timing>; 3] {
        [&mut self.decided, &mut self.saved, &mut self.started]
    }
}

#[derive(Default)]
pub struct Tally {
    pub violations: Vec<Violation>,
    pub violation_counts: BTreeMap<Promise, u64>,
    pub counts: Counts,
    pub controls: Option<ControlCounts>,
    /// By the fault's number: commits that a client had heard of, and some shard had not, when it bit.
    pub undelivered: BTreeMap<usize, u64>,
    /// By the fault's number: keys on the disk that it searched, which the cluster never committed.
    pub orphans: BTreeMap<usize, u64>,
    /// By the number of a fault that took a region.
    pub elsewhere: BTreeMap<usize, Elsewhere>,
    pub probes: Vec<Probe>,
    pub late: Vec<Timing>,
    pub decided: Vec<Timing>,
    pub applied: Vec<Timing>,
    pub saved: Vec<Timing>,
    pub started: Vec<Timing>,
    /// From each submission that ended in an error until that error.
    pub errors: Vec<Timing>,
    /// Reads of jobs that found them waiting.
    pub reads: Vec<Timing>,
}

/// Declares the counters once, so that adding them up cannot miss one.
macro_rules! counts {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        #[derive(Clone, Copy, Debug, Default, Serialize)]
        pub struct Counts { $($(#[$doc])* pub $name: u64,)* }

        impl Counts {
            fn add(&mut self, other: Self) { $(self.$name += other.$name;)* }
        }
    };
}

counts! {
    keys_checked,
    keys_on_record,
    unanswered,
    unforced_aborts,
    aborts,
    /// Sent once, left in doubt, and in the end on no replica.
    absent,
    repeats,
    changed_repeats,
    status_reads,
    /// Jobs that were started again, or lost, because their worker failed.
    jobs_moved,
    /// Probes that met a replica or gateway without a majority, and got their explicit error.
    refusals_without_majority,
}

impl Tally {
    pub fn violate(&mut self, promise: Promise, key: impl Into<String>, detail: impl Into<String>) {
        let count = self.violation_counts.entry(promise).or_default();
        *count += 1;
        if *count <= MOST_VIOLATIONS_EACH as u64 {
            self.violations.push(Violation { promise, key: key.into(), detail: detail.into() });
        }
    }

    fn series(&mut self) -> [&mut Vec<Timing>; 7] {
        let Self { late, decided, applied, saved, started, errors, reads, .. } = self;
        [late, decided, applied, saved, started, errors, reads]
    }

    pub(super) fn absorb_all(&mut self, others: Vec<Self>) {
        fn add<K: Ord>(totals: &mut BTreeMap<K, u64>, more: BTreeMap<K, u64>) {
            more.into_iter().for_each(|(key, count)| *totals.entry(key).or_default() += count);
        }
        for mut other in others {
            self.series().into_iter().zip(other.series()).for_each(|(ours, theirs)| ours.append(theirs));
            for (fault, mut theirs) in other.elsewhere {
                let ours = self.elsewhere.entry(fault).or_default().series();
                ours.into_iter().zip(theirs.series()).for_each(|(ours, theirs)| ours.append(theirs));
            }
            self.counts.add(other.counts);
            self.probes.extend(other.probes);
            self.violations.extend(other.violations);
            add(&mut self.violation_counts, other.violation_counts);
            add(&mut self.undelivered, other.undelivered);
            add(&mut self.orphans, other.orphans);
        }
    }

    /// Puts everything in order of time, and keeps only the first violations of each promise.
    pub(super) fn sort(&mut self) {
        self.series().into_iter().for_each(|series| series.par_sort_unstable_by_key(|timing| timing.due_ms));
        let elsewhere = self.elsewhere.values_mut().flat_map(Elsewhere::series);
        elsewhere.for_each(|series| series.par_sort_unstable_by_key(|timing| timing.due_ms));
        self.probes.sort_by_key(|probe| probe.sent);
        self.violations.sort_by(|a, b| (a.promise, &a.key).cmp(&(b.promise, &b.key)));
        let kinds = self.violations.chunk_by(|a, b| a.promise == b.promise);
        self.violations = kinds.flat_map(|kind| kind.iter().take(MOST_VIOLATIONS_EACH).cloned()).collect();
    }

    /// The milliseconds in which some new operation of the load was acknowledged, in order.
    pub fn acknowledgements_ms(&self) -> Vec<u32> {
        let mut seen = Vec::new();
        for done in self.decided.iter().chain(&self.saved).filter_map(|timing| timing.done_ms()) {
            seen.resize(seen.len().max(done as usize + 1), false);
            seen[done as usize] = true;
        }
        (0..).zip(seen).filter_map(|(ms, seen)| seen.then_some(ms)).collect()
    }
}

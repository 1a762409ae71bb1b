//! How one job ended: by its handler, a cancellation, a timeout or a transaction.

use super::{Checker, KeyedJob, Promise};
use crate::{
    clock::{MILLISECOND, Micros, SECOND},
    history::controls::{Deed, Outcome},
};

/// How soon after its timeout a handler must have been stopped, and how long after a fault that is not asked.
const STOP_WITHIN: Micros = 5 * SECOND;

impl Checker<'_> {
    pub(super) fn check_ending(&mut self, keyed @ (key, job): KeyedJob) {
        let Some(outcome) = job.outcomes.last().filter(|_| job.was_read_back) else {
            return self.tally.violate(Promise::HistoryIsComplete, key, "it was never read back");
        };
        self.check_outcome(keyed, outcome);
        self.check_cancellation(keyed, outcome);
        self.check_timeout(keyed, outcome);
        self.check_completions(keyed, outcome);
    }

    fn check_outcome(&mut self, (key, job): KeyedJob, outcome: &Outcome) {
        if let Some(other) = job.outcomes.iter().find(|&other| other != outcome) {
            self.tally.violate(Promise::OneOutcome, key, format!("it was {other:?}, and then {outcome:?}"));
        }
        let last = job.attempts.iter().max_by_key(|attempt| attempt.token);
        let deed_of = |token| last.filter(|last| last.token == token).map(|last| job.plan.deed(last.number));
        let fits = match *outcome {
            Outcome::Succeeded(token) => {
                matches!(deed_of(token), Some(Deed::Succeed | Deed::Complete | Deed::CompleteTwice))
            }
            Outcome::FailedForGood(token) => deed_of(token) == Some(Deed::FailForGood),
            Outcome::Cancelled | Outcome::TimedOut => true,
            Outcome::Other(ref state) => {
                return self.tally.violate(Promise::WorkFinishes, key, format!("in the end it was {state}"));
            }
        };
        if !fits {
            self.tally.violate(Promise::OneOutcome, key, format!("{outcome:?} is not what its last attempt returned"));
        }
    }

    fn check_cancellation(&mut self, (key, job): KeyedJob, outcome: &Outcome) {
        let is_cancelled = *outcome == Outcome::Cancelled;
        let Some(answered) = job.cancellation_answered else {
            if is_cancelled {
                self.tally.violate(Promise::CancellationsHold, key, "it was cancelled, and no request was told so");
            }
            return;
        };
        self.counts.cancelled += usize::from(is_cancelled);
        self.counts.cancelled_too_late += usize::from(!is_cancelled);
        self.counts.cancelled_but_committed += usize::from(job.attempts.iter().any(|it| it.committed == Some(true)));
        for attempt in &job.attempts {
            if self.earliest_start(attempt) > answered {
                self.tally.violate(Promise::CancellationsHold, key, "it started after its cancellation was answered");
            } else if attempt.ended.is_none() {
                self.tally.violate(Promise::CancellationsHold, key, "its handler was never stopped");
            }
        }
    }

    fn check_timeout(&mut self, (key, job): KeyedJob, outcome: &Outcome) {
        let has_timed_out = *outcome == Outcome::TimedOut;
        self.counts.timed_out += usize::from(has_timed_out);
        let Some(timeout) = job.plan.timeout else {
            if has_timed_out {
                self.tally.violate(Promise::TimeoutsAreHonoured, key, "it timed out, and has no timeout");
            }
            return;
        };
        for attempt in job.attempts.iter().filter(|attempt| job.plan.deed(attempt.number) == Deed::Hang) {
            let (earliest, latest) = (self.earliest_start(attempt), attempt.started + timeout + STOP_WITHIN);
            // A fault can end an attempt early, with its worker's lease. And a timeout does not count an outage.
            let is_calm = self.faults.iter().all(|it| it.began > latest || it.lifted < earliest - STOP_WITHIN);
            let detail = match attempt.ended {
                None => "its handler was never stopped".into(),
                Some(ended) => {
                    let is_early = ended < earliest + timeout && (is_calm || has_timed_out);
                    if !(is_early || (is_calm && ended > latest)) {
                        continue;
                    }
                    format!("its handler was stopped after {} ms", (ended - attempt.started) / MILLISECOND)
                }
            };
            self.tally.violate(Promise::TimeoutsAreHonoured, key, detail);
        }
    }

    fn check_completions(&mut self, (key, job): KeyedJob, outcome: &Outcome) {
        for attempt in &job.attempts {
            let has_committed = attempt.committed == Some(true);
            self.counts.completions_committed += usize::from(has_committed);
            self.counts.completions_aborted += usize::from(attempt.committed == Some(false));

            let is_by_transaction = job.plan.deed(attempt.number) != Deed::Succeed;
            let has_completed = is_by_transaction && *outcome == Outcome::Succeeded(attempt.token);
            let detail = if has_committed && job.attempts.iter().any(|other| other.token > attempt.token) {
                "committed, although another attempt followed"
            } else if has_committed != has_completed {
                "and the job's outcome disagree"
            } else if has_committed != attempt.applied.is_some() {
                "and its shard disagree"
            } else {
                continue;
            };
            let detail = format!("the transaction of attempt {} {detail}", attempt.number);
            self.tally.violate(Promise::CompletionIsAtomic, key, detail);
        }
    }
}

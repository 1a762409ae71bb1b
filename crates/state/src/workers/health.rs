//! What a worker's attempts show about the worker.

use std::time::Duration;

use gavel_types::{LogTime, Name};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{Ending, collections::prefetch_line, jobs::shorten, pools::Standing};

/// A worker is *failing* on a queue once so many of that queue's jobs have failed on it in a row.
const FAILURES_IN_A_ROW: u32 = 3;
/// The pause between two probes of a failing worker, which doubles with each further failure.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// The pause before a probe with a job that a failure would end. Without such probes, a worker whose queue has only
/// at-most-once jobs could never show that it has recovered.
const PAUSE_BEFORE_A_LAST_ATTEMPT: Duration = Duration::from_secs(30);
/// A worker that could not start a job gets none for this long, so that a backlog does not spin through it.
const REST: Duration = Duration::from_millis(200);
/// Bounds a row's size. For further queues, only each job's own memory of the worker applies.
const QUEUES_TRACKED: usize = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Health {
    pub(super) succeeded: u64,
    pub(super) failed: u64,
    pub(super) last_error: Option<SmolStr>,
    /// For each queue whose latest job here did not succeed, in the order of their names.
    streaks: Vec<(Name, Streak)>,
    resting_until: LogTime,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Streak {
    failures: u32,
    /// When one of the queue's jobs last started or failed here.
    since: LogTime,
}

impl Health {
    fn position(&self, queue: &Name) -> Result<usize, usize> {
        self.streaks.binary_search_by(|(name, _)| name.cmp(queue))
    }

    fn streak(&self, queue: &Name) -> Option<&Streak> {
        self.position(queue).ok().map(|at| &self.streaks[at].1)
    }

    fn end_streak(&mut self, queue: &Name) {
        if let Ok(at) = self.position(queue) {
            self.streaks.remove(at);
        }
    }

    fn extend_streak(&mut self, queue: &Name, failures: u32, now: LogTime) {
        match self.position(queue) {
            Ok(at) => {
                let (_, streak) = &mut self.streaks[at];
                *streak = Streak { failures: streak.failures.saturating_add(failures), since: now };
            }
            Err(at) if self.streaks.len() < QUEUES_TRACKED => {
                self.streaks.insert(at, (queue.clone(), Streak { failures, since: now }));
            }
            Err(_) => {}
        }
    }

    pub(super) fn prefetch(&self) {
        if !self.streaks.is_empty() {
            prefetch_line(self.streaks.as_ptr());
        }
    }

    pub(super) fn note_start(&mut self, queue: &Name, now: LogTime) {
        if let Ok(at) = self.position(queue) {
            self.streaks[at].1.since = now;
        }
    }

    /// A job that fails here again, as `is_repeat` says, shows nothing new about the worker.
    pub(super) fn note_ending(&mut self, queue: &Name, ending: &Ending, is_repeat: bool, now: LogTime) {
        match ending {
            Ending::Succeeded(_) => {
                self.succeeded += 1;
                self.end_streak(queue);
            }
            Ending::Failed { .. } | Ending::TimedOut | Ending::Unknown(_) | Ending::NotStarted(_) => {
                self.failed += 1;
                self.last_error = ending.error().map(shorten);
                self.extend_streak(queue, u32::from(!is_repeat), now);
            }
            Ending::Snoozed(_) => self.end_streak(queue),
            Ending::HandedBack(_) | Ending::WorkerLost | Ending::WorkerLostAmong(_) | Ending::Cancelled => {}
        }
        if let Ending::NotStarted(_) = ending {
            self.resting_until = now + REST;
        }
    }

    pub(crate) fn has_succeeded(&self) -> bool {
        self.succeeded > 0
    }

    /// Orders workers by how likely a job is to trust them, whatever its queue.
    pub(super) fn standing(&self) -> Standing {
        Standing { is_untroubled: self.streaks.is_empty(), has_succeeded: self.has_succeeded() }
    }

    /// Whether the latest of the queue's jobs to end here failed.
    pub(crate) fn has_just_failed(&self, queue: &Name) -> bool {
        self.streak(queue).is_some()
    }

    pub(crate) fn is_resting(&self, now: LogTime) -> bool {
        now < self.resting_until
    }

    pub(crate) fn is_failing(&self, queue: &Name) -> bool {
        self.streak(queue).is_some_and(|streak| streak.failures >= FAILURES_IN_A_ROW)
    }

    pub(crate) fn failing_queues(&self) -> Vec<Name> {
        self.streaks.iter().map(|(queue, _)| queue).filter(|queue| self.is_failing(queue)).cloned().collect()
    }

    /// Whether it is not failing, or has had none of the queue's jobs for long enough to be tried with another.
    pub(crate) fn may_be_probed(&self, queue: &Name, is_last_attempt: bool, now: LogTime) -> bool {
        let Some(Streak { failures, since }) = self.streak(queue) else { return true };
        let Some(doublings) = failures.checked_sub(FAILURES_IN_A_ROW) else { return true };
        let pause = FIRST_PAUSE.saturating_mul(2u32.saturating_pow(doublings)).min(LONGEST_PAUSE);
        now.since(*since) >= if is_last_attempt { PAUSE_BEFORE_A_LAST_ATTEMPT } else { pause }
    }
}

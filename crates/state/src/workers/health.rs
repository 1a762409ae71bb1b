//! What a worker's attempts show about the worker.

use std::time::Duration;

use gavel_types::{LogTime, Name};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::streaks::{FAILURES_IN_A_ROW, Streak, Streaks};
use crate::{Ending, jobs::shorten, pools::Standing};

/// The pause between two probes of a failing worker, which doubles with each further failure.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// The pause before a probe with a job that a failure would end. Without such probes, a worker whose queue has only
/// at-most-once jobs could never show that it has recovered.
const PAUSE_BEFORE_A_LAST_ATTEMPT: Duration = Duration::from_secs(30);
/// A worker that could not start a job gets none for this long, so that a backlog does not spin through it.
const REST: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Health {
    pub(super) succeeded: u64,
    pub(super) failed: u64,
    pub(super) last_error: Option<SmolStr>,
    streaks: Streaks,
    resting_until: LogTime,
}

impl Health {
    pub(super) fn note_start(&mut self, queue: &Name, now: LogTime) {
        self.streaks.note_start(queue, now);
    }

    /// A job that fails here again, as `is_repeat` says, shows nothing new about the worker.
    pub(super) fn note_ending(&mut self, queue: &Name, ending: &Ending, is_repeat: bool, now: LogTime) {
        match ending {
            Ending::Succeeded(_) => {
                self.succeeded += 1;
                self.streaks.end(queue);
            }
            Ending::Failed { .. } | Ending::TimedOut | Ending::Overran | Ending::Unknown(_) | Ending::NotStarted(_) => {
                self.failed += 1;
                self.last_error = ending.error().map(shorten);
                self.streaks.extend(queue, u32::from(!is_repeat), now);
            }
            Ending::Snoozed(_) => self.streaks.end(queue),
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
        self.streaks.get(queue).is_some()
    }

    pub(crate) fn is_resting(&self, now: LogTime) -> bool {
        now < self.resting_until
    }

    pub(crate) fn is_failing(&self, queue: &Name) -> bool {
        self.streaks.is_failing(queue)
    }

    pub(crate) fn failing_queues(&self) -> Vec<Name> {
        self.streaks.failing_queues().cloned().collect()
    }

    /// Whether it is not failing, or has had none of the queue's jobs for long enough to be tried with another.
    pub(crate) fn may_be_probed(&self, queue: &Name, is_last_attempt: bool, now: LogTime) -> bool {
        let Some(Streak { failures, since }) = self.streaks.get(queue) else { return true };
        let Some(doublings) = failures.checked_sub(FAILURES_IN_A_ROW) else { return true };
        let pause = FIRST_PAUSE.saturating_mul(2u32.saturating_pow(doublings)).min(LONGEST_PAUSE);
        now.since(*since) >= if is_last_attempt { PAUSE_BEFORE_A_LAST_ATTEMPT } else { pause }
    }
}

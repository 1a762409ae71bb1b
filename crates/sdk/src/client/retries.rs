//! When one call is sent again, and what its failure may be said to mean. Nothing here does I/O.

use std::time::Duration;

use gavel_proto::{Code, Problem};
use tokio::time::Instant;

use super::Client;

const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);
/// The replica is asked to stop waiting this long before the deadline, so that the state so far arrives in time.
const ANSWER_MARGIN: Duration = Duration::from_millis(250);
/// How long a call with no deadline waits for a shard that has never joined, whose name may be a mistake.
const UNKNOWN_SHARD_WAIT: Duration = Duration::from_secs(60);
/// A client's deadline of this or more stands for none.
const NO_DEADLINE: Duration = Duration::from_secs(30 * 86_400);

/// What to do with a call that has met a problem.
pub(super) enum Next {
    Send,
    BackOffUntil(Instant),
    /// Until the budget has a token for it, or it is time to give up.
    Park,
    Fail,
}

pub(super) struct Retries {
    pub(super) deadline: Instant,
    /// No try begins after this.
    pub(super) give_up_at: Instant,
    sent_at: Instant,
    backoff: Duration,
    has_free_move: bool,
    /// It has been refused as `overloaded`, so a later try has taken a token from the budget.
    pub(super) was_overloaded: bool,
    doubt: Doubt,
    /// Only its deadline, or a refusal for good, ends its tries.
    is_persistent: bool,
    began: Instant,
}

impl Retries {
    /// For a call whose first try begins `now`.
    pub(super) fn new(client: &Client, now: Instant, deadline: Instant) -> Self {
        Self {
            deadline,
            give_up_at: after(now, client.retry_for).min(deadline),
            sent_at: now,
            backoff: FIRST_BACKOFF,
            has_free_move: true,
            was_overloaded: false,
            doubt: Doubt::default(),
            is_persistent: false,
            began: now,
        }
    }

    /// For a transaction that completes a job, whose work would otherwise be done again.
    pub(super) fn persist(&mut self) {
        self.is_persistent = true;
        self.give_up_at = self.deadline;
    }

    /// Whether an answer that settles nothing is worth another try.
    pub(super) fn may_ask_again(&self, now: Instant) -> bool {
        self.is_persistent && now + 2 * LONGEST_BACKOFF < self.deadline
    }

    /// The call has a new key, so no copy of it is on its way.
    pub(super) fn forget_doubt(&mut self) {
        self.doubt = Doubt::default();
    }

    /// How long the replica may wait before it answers with the state so far.
    pub(super) fn wait_ms(&self, now: Instant) -> u64 {
        let left = self.deadline.saturating_duration_since(now);
        (left - ANSWER_MARGIN.min(left / 2)).as_millis() as u64
    }

    pub(super) fn after_problem(&mut self, problem: &Problem, client: &Client, now: Instant) -> Next {
        self.doubt.note(problem);
        self.was_overloaded |= problem.code() == Code::Overloaded;
        let is_unknown = problem.code() == Code::OutcomeUnknown;
        if !problem.code().is_retryable() || (problem.holds_everywhere && !self.is_persistent) || now >= self.give_up_at
        {
            return Next::Fail;
        }
        if self.is_persistent && problem.names_unknown_shard() {
            let asked = if client.deadline < NO_DEADLINE { client.deadline } else { Duration::ZERO };
            if now >= self.began + asked.max(UNKNOWN_SHARD_WAIT) {
                return Next::Fail;
            }
        }

        // The first time that a stream is lost, the wait for the next one is backoff enough.
        let is_throttled = problem.code() == Code::Overloaded || problem.retry_after_ms > 0;
        if self.has_free_move && !is_throttled && (is_unknown || !client.connection.is_up()) {
            self.has_free_move = false;
            return Next::Send;
        }
        self.back_off(problem, now)
    }

    pub(super) fn after_backoff(&mut self, problem: &Problem, client: &Client, may_park: bool, now: Instant) -> Next {
        if now >= self.deadline {
            // Nobody has polled the call in time. Another try would only turn a clear refusal into doubt.
            return Next::Fail;
        }
        self.backoff = (self.backoff * 2).min(LONGEST_BACKOFF);
        if problem.code() == Code::Overloaded && !client.retry_budget.try_take(self.backoff == LONGEST_BACKOFF) {
            return if may_park { Next::Park } else { self.back_off(problem, now) };
        }
        Next::Send
    }

    pub(super) fn note_sent(&mut self, now: Instant) {
        self.sent_at = now;
    }

    /// A try that a gateway had taken has been cut short. Until now the cluster was neither refusing nor out of reach,
    /// so that time does not count. After a long wait, earlier trouble does not either.
    pub(super) fn note_interruption(&mut self, client: &Client, now: Instant) {
        if self.is_persistent {
            return;
        }
        let put_off = self.give_up_at + now.saturating_duration_since(self.sent_at);
        self.give_up_at = put_off.min(after(now, client.retry_for)).min(self.deadline);
    }

    fn back_off(&self, problem: &Problem, now: Instant) -> Next {
        let retry_after = Duration::from_millis(problem.retry_after_ms.into());
        let jitter = fastrand::f64();
        let until = now + self.backoff.mul_f64(0.5 + jitter).max(retry_after.mul_f64(1.0 + jitter / 2.0));
        if until < self.give_up_at { Next::BackOffUntil(until) } else { Next::Fail }
    }

    /// Whether any try has gone unanswered.
    pub(super) fn is_in_doubt(&self) -> bool {
        self.doubt.0
    }

    /// What to tell the caller, when the last try has met this problem.
    pub(super) fn verdict(&self, problem: Problem, is_read: bool) -> Problem {
        self.doubt.qualify(problem, if is_read { Access::Read } else { Access::Write })
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Access {
    Read,
    Write,
}

/// Whether some copy of a request may still be on its way into the log.
#[derive(Default)]
struct Doubt(bool);

impl Doubt {
    fn note(&mut self, problem: &Problem) {
        self.0 |= problem.code() == Code::OutcomeUnknown;
    }

    /// A refusal of the latest copy says nothing of an earlier one, unless it holds for every copy.
    fn qualify(&self, problem: Problem, access: Access) -> Problem {
        let holds_for_all = match problem.code() {
            Code::TooLarge => true,
            Code::NotFound | Code::KeyExpired if access == Access::Read => true,
            _ => problem.holds_for_every_copy(),
        };
        if !self.0 || holds_for_all {
            return problem;
        }
        let detail = format!("an earlier try went unanswered, and the last got {problem}; try again with the same key");
        Problem::new(Code::OutcomeUnknown, detail)
    }
}

/// Adds a duration that may stand for "forever".
pub(super) fn after(now: Instant, duration: Duration) -> Instant {
    now + duration.min(Duration::from_secs(10 * 365 * 86_400))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_after_an_unanswered_try_is_not_definite() {
        let mut doubt = Doubt::default();
        let last = |doubt: &Doubt, code| doubt.qualify(Problem::new(code, ""), Access::Write).code();
        assert_eq!(last(&doubt, Code::NoQuorum), Code::NoQuorum);

        doubt.note(&Problem::new(Code::OutcomeUnknown, ""));
        for code in
            [Code::NoQuorum, Code::Recovering, Code::Overloaded, Code::ShardUnavailable, Code::Conflict, Code::Invalid]
        {
            assert_eq!(last(&doubt, code), Code::OutcomeUnknown);
        }
        assert_eq!(last(&doubt, Code::KeyReused), Code::KeyReused);
        assert_eq!(last(&doubt, Code::KeyExpired), Code::KeyExpired);
        let while_closed = Problem { ends_at_reopen: true, ..Problem::new(Code::KeyExpired, "") };
        assert_eq!(doubt.qualify(while_closed, Access::Write).code(), Code::OutcomeUnknown);
    }
}

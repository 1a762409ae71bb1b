//! Keeps a process's retries from sustaining an overload: a token bucket, after gRPC's retry throttling (gRFC A6).
//!
//! A retry after `overloaded` takes a token, and returns it if it succeeds. So a backlog of waiting calls clears faster
//! and faster while there is room, and adds few refusals while there is none. Unlike in gRPC, a call that finds no token
//! does not fail: it backs off as if it had been refused again, until its deadline. No other retry takes a token, so
//! neither a failover nor a dead shard has anything to do with the budget.

use std::{
    sync::{Arc, LazyLock, Mutex, MutexGuard},
    time::Instant,
};

/// The most retries that can be saved up, and what a new budget starts with.
const CAPACITY: f64 = 64.0;
/// What any success earns, and so how many retries may be refused for each.
const TOKENS_PER_SUCCESS: f64 = 0.25;
/// Added whatever happens. Without it, a process whose calls are all waiting would never have another success.
const TOKENS_PER_SECOND: f64 = 4.0;
/// What calls that have waited long must leave for newer ones. Otherwise those stuck on one full queue would take all.
const RESERVE: f64 = 8.0;

/// Limits how many requests that were refused as `overloaded` are sent again. Clones share one budget.
///
/// Every [`Client`](crate::Client) in a process shares one, unless it is [given another](crate::Client::retry_budget).
#[derive(Clone, Debug)]
pub struct RetryBudget(Arc<Mutex<Bucket>>);

impl Default for RetryBudget {
    /// A full budget that nothing else uses.
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Bucket { tokens: CAPACITY, refilled_at: Instant::now() })))
    }
}

impl RetryBudget {
    pub(crate) fn of_process() -> Self {
        static SHARED: LazyLock<RetryBudget> = LazyLock::new(RetryBudget::default);
        SHARED.clone()
    }

    pub(crate) fn record_success(&self, has_token: bool) {
        self.bucket().add(TOKENS_PER_SUCCESS + f64::from(has_token));
    }

    /// Takes a token for one retry, if there is one.
    pub(crate) fn try_take(&self, has_waited_long: bool) -> bool {
        let reserve = if has_waited_long { RESERVE } else { 0.0 };
        self.bucket().try_take(reserve, Instant::now())
    }

    fn bucket(&self) -> MutexGuard<'_, Bucket> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

#[derive(Debug)]
struct Bucket {
    tokens: f64,
    refilled_at: Instant,
}

impl Bucket {
    fn add(&mut self, tokens: f64) {
        self.tokens = (self.tokens + tokens).min(CAPACITY);
    }

    fn try_take(&mut self, reserve: f64, now: Instant) -> bool {
        self.add((now - self.refilled_at).as_secs_f64() * TOKENS_PER_SECOND);
        self.refilled_at = now;
        if self.tokens < reserve + 1.0 {
            return false;
        }
        self.tokens -= 1.0;
        true
    }
}

#[cfg(test)]
mod tests {
    use std::{thread, time::Duration};

    use super::*;

    fn take_all(budget: &RetryBudget, now: Instant) -> usize {
        (0..).take_while(|_| budget.bucket().try_take(0.0, now)).count()
    }

    #[test]
    fn a_healthy_spell_on_many_threads_saves_up_no_storm() {
        let budget = RetryBudget::default();
        thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| (0..100_000).for_each(|_| budget.record_success(false)));
            }
        });
        assert_eq!(take_all(&budget, Instant::now() + Duration::from_secs(3600)), 64);
    }

    #[test]
    fn an_empty_budget_gains_one_for_four_successes_one_for_a_retry_that_succeeds_and_four_a_second() {
        let budget = RetryBudget::default();
        let now = Instant::now();
        take_all(&budget, now);
        (0..7).for_each(|_| budget.record_success(false));
        assert_eq!(take_all(&budget, now), 1);
        budget.record_success(true);
        assert_eq!(take_all(&budget, now), 2);
        assert_eq!(take_all(&budget, now + Duration::from_millis(125)), 0);
        assert_eq!(take_all(&budget, now + Duration::from_secs(1)), 4);
    }
}

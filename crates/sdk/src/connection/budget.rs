//! Keeps retries from sustaining an overload.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use tokio::{
    sync::{Mutex, Semaphore},
    time::timeout,
};

/// More than one, so that a backlog clears faster and faster once the overload is over.
const RETRIES_PER_SUCCESS: usize = 2;
const MOST_SAVED: usize = 64;
/// With no successes at all, one retry goes this often, to see whether things are better.
const PROBE_EVERY: Duration = Duration::from_millis(250);
/// The line may be full of calls that are stuck for reasons of their own, so a call jumps it after about this long.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const MOST_DOUBLINGS: u32 = 4;

/// Requests that were refused as overloaded are sent again only as fast as others on the connection succeed.
pub(crate) struct RetryBudget {
    saved: Semaphore,
    head_of_line: Mutex<()>,
    waiting: AtomicUsize,
}

impl Default for RetryBudget {
    fn default() -> Self {
        Self { saved: Semaphore::new(MOST_SAVED), head_of_line: Mutex::new(()), waiting: AtomicUsize::new(0) }
    }
}

impl RetryBudget {
    pub(crate) fn earn(&self) {
        if self.saved.available_permits() < MOST_SAVED + self.waiting.load(Relaxed) {
            self.saved.add_permits(RETRIES_PER_SUCCESS);
        }
    }

    /// Waits until a call may be sent again. One that has been refused more often waits longer.
    pub(crate) async fn spend(&self, earlier_refusals: u32) {
        let patience = FIRST_PATIENCE * (1 << earlier_refusals.min(MOST_DOUBLINGS));
        let _ = timeout(patience.mul_f64(0.5 + fastrand::f64()), self.wait_in_line()).await;
    }

    async fn wait_in_line(&self) {
        let _place = Place::take(&self.waiting);
        let _turn = self.head_of_line.lock().await;
        if let Ok(Ok(permit)) = timeout(PROBE_EVERY, self.saved.acquire()).await {
            permit.forget();
        }
    }
}

/// Counts a call as waiting until it has its turn or gives up.
struct Place<'a>(&'a AtomicUsize);

impl<'a> Place<'a> {
    fn take(waiting: &'a AtomicUsize) -> Self {
        waiting.fetch_add(1, Relaxed);
        Self(waiting)
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_healthy_spell_on_many_threads_saves_up_no_storm() {
        let budget = RetryBudget::default();
        std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(|| (0..100_000).for_each(|_| budget.earn())))));
        assert_eq!(budget.saved.available_permits(), MOST_SAVED);
    }
}

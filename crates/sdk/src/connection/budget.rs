//! Keeps retries from sustaining an overload.

use std::time::Duration;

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
}

impl Default for RetryBudget {
    fn default() -> Self {
        Self { saved: Semaphore::new(MOST_SAVED), head_of_line: Mutex::new(()) }
    }
}

impl RetryBudget {
    pub(crate) fn earn(&self) {
        if self.saved.available_permits() < MOST_SAVED || self.head_of_line.try_lock().is_err() {
            self.saved.add_permits(RETRIES_PER_SUCCESS);
        }
    }

    /// Waits until a call may be sent again. One that has been refused more often waits longer.
    pub(crate) async fn spend(&self, earlier_refusals: u32) {
        let patience = FIRST_PATIENCE * (1 << earlier_refusals.min(MOST_DOUBLINGS));
        let _ = timeout(patience.mul_f64(0.5 + fastrand::f64()), self.wait_in_line()).await;
    }

    async fn wait_in_line(&self) {
        let _turn = self.head_of_line.lock().await;
        if let Ok(Ok(permit)) = timeout(PROBE_EVERY, self.saved.acquire()).await {
            permit.forget();
        }
    }
}

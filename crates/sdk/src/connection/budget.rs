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

    pub(crate) async fn spend(&self) {
        let _turn = self.head_of_line.lock().await;
        if let Ok(Ok(permit)) = timeout(PROBE_EVERY, self.saved.acquire()).await {
            permit.forget();
        }
    }
}

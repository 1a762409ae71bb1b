//! The calls with which a team runs its queues: listing, retrying and dismissing jobs.

use gavel_proto::{DismissJobRequest, Job, Problem, RetryJobRequest};

use super::{Client, Error};

impl Client {
    /// Submits a failed or lost job again, as a new job: `KEY.retry` unless `new_key` is given. Its handler is given
    /// the first job's key. If it has been retried already, this follows the chain, and retries or returns its last job.
    pub async fn retry_job(&self, key: &str, new_key: Option<&str>) -> Result<Job, Error> {
        if new_key == Some("") {
            return Err(Error { key: key.into(), problem: Problem::empty_key() });
        }
        let request = RetryJobRequest { key: key.into(), new_key: new_key.unwrap_or_default().into() };
        self.unary("RetryJob", key, &request).await
    }

    /// Takes a failed or lost job off its list. It can still be read and retried.
    pub async fn dismiss_job(&self, key: &str) -> Result<Job, Error> {
        self.unary("DismissJob", key, &DismissJobRequest { key: key.into() }).await
    }
}

//! Finds the retries that release 0.1.0 made. Each names the job that it repeats, but nothing leads the other way.
//!
//! So every open job and every record is read: once for each process, and only when a job that failed under that release
//! is to be retried or dismissed. No more such retries can appear.

use std::{cell::RefCell, collections::HashMap, sync::Arc, time::Duration};

use gavel_core::{Index, JobState, Key, KeyId, Kind, Record, Resolution, Status, state::State};
use gavel_proto::{Code, Problem};
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};

use crate::api::service::{Result, Service};

const WAIT_FOR_SEARCH: Duration = Duration::from_secs(5);

/// By the key of the job that each repeats.
pub(in crate::api) type OldRetries = HashMap<Key, OldRetry>;

/// That release let a job have several, of which the greatest counts. One that was cancelled does not.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::api) enum OldRetry {
    DeadLetter(Key),
    Open(Key),
    /// Such a record has no key.
    Succeeded,
}

#[derive(Default)]
pub(in crate::api) struct OldRetrySearch {
    wanted: Notify,
    found: watch::Sender<Option<Arc<OldRetries>>>,
}

fn note(retries: &mut OldRetries, job: &Key, retry: OldRetry) {
    if retries.get(job).is_none_or(|known| *known < retry) {
        retries.insert(job.clone(), retry);
    }
}

fn retry_in(record: &Record) -> Option<(&Key, OldRetry)> {
    let Status::Job(job) = &record.status else { return None };
    let original = job.retry_of.as_deref()?;
    match &job.state {
        JobState::Succeeded(_) => Some((original, OldRetry::Succeeded)),
        state => Some((original, OldRetry::DeadLetter(state.dead_letter()?.key.clone()))),
    }
}

impl Service {
    /// Those of the jobs that finished in this entry, or later.
    pub(in crate::api) async fn old_retries(&self, finished_at: Index) -> Result<Arc<OldRetries>> {
        let is_imported = move |state: &State| {
            state.has_imported_keys() && state.archive_format().is_none_or(|format| finished_at < format.since)
        };
        if !self.inspect_state(is_imported).await? {
            return Ok(Arc::default());
        }
        self.old_retry_search.wanted.notify_one();
        let mut found = self.old_retry_search.found.subscribe();
        let found = timeout(WAIT_FOR_SEARCH, found.wait_for(Option::is_some)).await;
        found.ok().and_then(|found| found.ok()?.clone()).ok_or_else(|| {
            Problem::new(Code::Recovering, "this replica is looking for the retries that 0.1.0 made; try again shortly")
        })
    }

    /// A task of its own, since the search may outlast any caller.
    pub(in crate::api) async fn find_old_retries_when_wanted(self: Arc<Self>) {
        loop {
            self.old_retry_search.wanted.notified().await;
            match self.find_old_retries().await {
                Ok(found) => return drop(self.old_retry_search.found.send_replace(Some(Arc::new(found)))),
                Err(problem) => tracing::warn!(%problem, "could not look for the retries that 0.1.0 made"),
            }
        }
    }

    async fn find_old_retries(&self) -> Result<OldRetries> {
        // Open jobs come first, or one could finish between the two searches.
        let mut retries = OldRetries::new();
        self.for_each_open_job(|job| {
            job.spec.retry_of.iter().for_each(|original| note(&mut retries, original, OldRetry::Open(job.key.clone())));
        })
        .await?;

        let (_, records) = self.image_with_keys().await?;
        self.read_keys(move |keys| {
            // Later releases' retries have resolutions, and need no memory here.
            let is_linked =
                |job: &Key| matches!(keys.get(Resolution::retry_id(KeyId::new(Kind::Job, job))), Ok(Some(_)));
            let retries = RefCell::new(retries);
            let finished = records.count(|record| {
                let found = retry_in(record).filter(|(original, _)| !is_linked(original));
                found.map(|(original, retry)| note(&mut retries.borrow_mut(), original, retry)).is_some()
            })?;
            tracing::info!(finished, "looked for the retries that 0.1.0 made");
            Ok(retries.into_inner())
        })
        .await
    }
}

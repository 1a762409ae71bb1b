//! The calls with which a team runs its queues: limits, listings, and what to do about many jobs at once.

use gavel_proto::{
    BulkAction, ChangeJobsRequest, ChangeJobsResponse, DismissJobRequest, GetQueueRequest, Job, JobState,
    ListJobsRequest, ListJobsResponse, ListQueuesRequest, ListQueuesResponse, Problem, QueueLimits, RetryJobRequest,
    UpdateQueueRequest, list_queues_response::Queue,
};

use super::{Client, Error};

/// How many jobs are changed between two reports of progress.
const BULK_STEP: u32 = 5000;
const SKIPPED_NAMED: usize = 100;

/// Which jobs to list or change.
#[derive(Clone, Debug)]
pub struct JobFilter {
    state: JobState,
    queue: Option<String>,
    prefix: Option<String>,
    error: Option<String>,
    all: bool,
    /// The first page of a change that has begun.
    page: String,
}

impl JobFilter {
    /// `state` is waiting, running, failed or lost.
    pub fn new(state: JobState) -> Self {
        Self { state, queue: None, prefix: None, error: None, all: false, page: String::new() }
    }

    /// Only the jobs of this queue.
    pub fn queue(self, name: impl Into<String>) -> Self {
        Self { queue: Some(name.into()), ..self }
    }

    /// Only the jobs whose keys begin with this.
    pub fn prefix(self, prefix: impl Into<String>) -> Self {
        Self { prefix: Some(prefix.into()), ..self }
    }

    /// Only the failed or lost jobs whose errors are like this one: the same, but for numbers and ids.
    pub fn error(self, error: impl Into<String>) -> Self {
        Self { error: Some(error.into()), ..self }
    }

    /// Says that a change with neither a queue nor a prefix is meant. A listing needs no such word.
    pub fn all(self) -> Self {
        Self { all: true, ..self }
    }

    /// It only fixes which jobs are meant, so that a late copy of it can do no harm.
    fn first_request(&self, action: BulkAction, dry_run: bool) -> ChangeJobsRequest {
        let Self { state, queue, prefix, error, all, page } = self.clone();
        let (action, state) = (action.into(), state.into());
        ChangeJobsRequest { action, state, queue, prefix, error, all, dry_run, limit: Some(0), page }
    }
}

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

    /// One page of up to `limit` jobs, at most 1,000, oldest first. `page` is empty at first, and then the last answer's
    /// `next_page`, until that is empty. A job that stays in its state throughout is listed exactly once.
    pub async fn list_jobs(&self, filter: &JobFilter, limit: u32, page: &str) -> Result<ListJobsResponse, Error> {
        let request = ListJobsRequest {
            state: filter.state.into(),
            queue: filter.queue.clone().unwrap_or_default(),
            prefix: filter.prefix.clone().unwrap_or_default(),
            error: filter.error.clone(),
            limit: Some(limit),
            page: page.into(),
        };
        self.unary("ListJobs", "", &request).await
    }

    /// Retries, dismisses or cancels every job that matches by now. The client's deadline is for each step, and
    /// `on_progress` is given the totals after each.
    /// After an error, some jobs may have been changed: call it again for the rest.
    pub async fn change_jobs(
        &self,
        action: BulkAction,
        filter: &JobFilter,
        on_progress: impl FnMut(&ChangeJobsResponse),
    ) -> Result<ChangeJobsResponse, Error> {
        self.change_in_steps(action, filter, false, on_progress).await
    }

    /// A dry run of [`Client::change_jobs`]: it only counts the jobs that match.
    pub async fn dry_run(
        &self,
        action: BulkAction,
        filter: &JobFilter,
        on_progress: impl FnMut(&ChangeJobsResponse),
    ) -> Result<ChangeJobsResponse, Error> {
        self.change_in_steps(action, filter, true, on_progress).await
    }

    /// Narrows a filter to the jobs that match by now, for any dry runs and then one [`Client::change_jobs`].
    pub async fn begin_change(&self, action: BulkAction, filter: JobFilter) -> Result<JobFilter, Error> {
        let first: ChangeJobsResponse = self.unary("ChangeJobs", "", &filter.first_request(action, false)).await?;
        Ok(JobFilter { page: first.next_page, ..filter })
    }

    async fn change_in_steps(
        &self,
        action: BulkAction,
        filter: &JobFilter,
        dry_run: bool,
        mut on_progress: impl FnMut(&ChangeJobsResponse),
    ) -> Result<ChangeJobsResponse, Error> {
        let mut request = filter.first_request(action, dry_run);
        let mut total = ChangeJobsResponse::default();
        loop {
            let answer = self.unary("ChangeJobs", "", &request).await;
            let step: ChangeJobsResponse = answer.map_err(|error| after_changes(error, total.changed))?;
            total.matched += step.matched;
            total.changed += step.changed;
            total.skipped.extend(step.skipped);
            total.skipped.truncate(SKIPPED_NAMED);
            on_progress(&total);
            if step.next_page.is_empty() {
                return Ok(total);
            }
            request.page = step.next_page;
            request.limit = (!dry_run).then_some(BULK_STEP);
        }
    }

    /// The queues that have jobs, workers or limits.
    pub async fn list_queues(&self) -> Result<Vec<Queue>, Error> {
        self.unary("ListQueues", "", &ListQueuesRequest::default()).await.map(|list: ListQueuesResponse| list.queues)
    }

    /// A queue's counts and limits. One that has never been used is empty.
    pub async fn get_queue(&self, name: &str) -> Result<Queue, Error> {
        self.unary("GetQueue", name, &GetQueueRequest { name: name.into() }).await
    }

    /// Has a queue start no more jobs. It still takes them, and those that are running finish.
    pub async fn pause_queue(&self, name: &str) -> Result<QueueLimits, Error> {
        self.update_queue(UpdateQueueRequest::new(name, Some(true), None, None)).await
    }

    /// Lets a paused queue start jobs again.
    pub async fn resume_queue(&self, name: &str) -> Result<QueueLimits, Error> {
        self.update_queue(UpdateQueueRequest::new(name, Some(false), None, None)).await
    }

    /// Lets only so many of a queue's jobs run at once, in the whole cluster. `None` lifts the limit.
    pub async fn limit_running(&self, queue: &str, max_running: Option<u32>) -> Result<QueueLimits, Error> {
        self.update_queue(UpdateQueueRequest::new(queue, None, Some(max_running), None)).await
    }

    /// Lets only so many of a queue's attempts start in a second, in the whole cluster. `None` lifts the limit.
    pub async fn limit_rate(&self, queue: &str, max_per_s: Option<f64>) -> Result<QueueLimits, Error> {
        self.update_queue(UpdateQueueRequest::new(queue, None, None, Some(max_per_s))).await
    }

    /// Makes several of those changes at once.
    pub async fn update_queue(&self, update: UpdateQueueRequest) -> Result<QueueLimits, Error> {
        self.unary("UpdateQueue", &update.name, &update).await
    }
}

/// A refusal says that nothing was done, which is not so once an earlier step has changed some jobs.
fn after_changes(error: Error, changed: u64) -> Error {
    let detail = format!("{changed} jobs were changed, and then came {}; repeat the call for the rest", error.problem);
    if changed == 0 {
        error
    } else {
        Error { problem: Problem::new(gavel_proto::Code::OutcomeUnknown, detail), ..error }
    }
}

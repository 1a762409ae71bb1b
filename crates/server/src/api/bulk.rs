//! Retries, dismisses or cancels the jobs that match a filter.
//!
//! It lists them, and puts an ordinary request for each to the handler, a thousand at a time. So an entry's work
//! stays bounded, and each job is as safe from a second retry as if it had been named. The state counts those that take
//! effect, so a page that is asked for again reports what its first copy did too.
//!
//! A change's id and *cut-off* are fixed once, before any job changes: by its page or, for the copies of a request that
//! has none, by the first to reach the log. Otherwise a late copy would take jobs from after the call was answered.

mod position;

use std::{collections::HashSet, time::Duration};

use gavel_core::{
    JobState, Resolution, Status,
    handler::{Reply, Request},
    state::{Order, State},
};
use gavel_proto::{BulkAction, ChangeJobsRequest, ChangeJobsResponse, Code, Problem, change_jobs_response::Skipped};
use tokio::time::Instant;

use super::{
    access::Caller,
    dead_letters::{OldRetries, Unfinished},
    first_copy::RequestId,
    job_lists::{Filter, Found, FoundJob, Place, Search},
    service::{Result, Service},
};
use crate::wire;
use position::Position;

const WORK_FOR: Duration = Duration::from_secs(5);
/// A quarter of an entry's steps, so that other callers' work still fits beside them.
const CHANGED_AT_ONCE: usize = 1000;
/// Each search of open jobs goes through all those in memory, so it is for several steps.
const FOUND_AT_ONCE: usize = 10_000;
const FOUND_BYTES: usize = 4 << 20;
const SKIPPED_NAMED: usize = 100;
/// How long a cancellation waits for a transaction that would complete its job.
const CANCEL_WAIT: Duration = Duration::from_secs(1);

/// The work on one page.
struct Change<'a> {
    service: &'a Service,
    caller: &'a Caller,
    request: &'a ChangeJobsRequest,
    search: Search,
    position: Position,
    /// By any copy of this page.
    changed: u64,
    /// Those that were skipped, or that a dry run has counted.
    unchanged: u64,
    skipped: Vec<Skipped>,
    is_complete: bool,
}

enum Outcome {
    Changed,
    /// It has been retried or dismissed already.
    Superseded,
    Skipped(String),
    /// It may yet take effect, or may work later.
    Unsettled(Problem),
}

impl From<Problem> for Outcome {
    fn from(problem: Problem) -> Self {
        if problem.code().is_retryable() { Self::Unsettled(problem) } else { Self::Skipped(problem.detail) }
    }
}

fn filter_of(caller: &Caller, request: &ChangeJobsRequest) -> Result<Filter> {
    let filter = Filter::new(caller, request.state(), request.queue.as_deref(), request.prefix.as_deref())?;
    let filter = filter.with_error(request.error.as_deref())?;
    let is_narrowed = request.queue.is_some() || request.prefix.is_some();
    let detail = match (request.action(), filter.is_of_open_jobs()) {
        (BulkAction::Unspecified, _) => "action must be retry, dismiss or cancel",
        (BulkAction::Cancel, false) => "state must be waiting or running, since no other job can be cancelled",
        (BulkAction::Retry | BulkAction::Dismiss, true) => {
            "state must be failed or lost, since no other job can be retried or dismissed"
        }
        _ if is_narrowed == request.all => "give a queue, a prefix or both, or else set all, which takes every queue",
        _ => return Ok(filter),
    };
    Err(Problem::new(Code::Invalid, detail))
}

/// How many of these may be retried at once. The log may refuse one and take the next, so no two share a concurrency key.
fn independent_retries(jobs: &[FoundJob], old_retries: &OldRetries) -> usize {
    let mut keys = HashSet::new();
    jobs.iter()
        .take_while(|found| !old_retries.contains_key(&found.job.key))
        .take_while(|found| found.job.spec.concurrency.as_ref().is_none_or(|it| keys.insert(&it.key)))
        .count()
}

impl Service {
    pub(super) async fn change_jobs(
        &self,
        caller: &Caller,
        request: ChangeJobsRequest,
        request_id: RequestId<'_>,
    ) -> Result<ChangeJobsResponse> {
        let filter = filter_of(caller, &request)?;
        // Before its turn, or it would take what is saved while it waits.
        let position = self.starting_position(&request, request_id).await?;
        let _turn = self.bulk_changes.acquire().await.expect("it is never closed");
        let until = Instant::now() + WORK_FOR;
        let change = Change {
            service: self,
            caller,
            request: &request,
            search: Search { filter, through: position.cut_off, limit: 0, most_bytes: FOUND_BYTES, until },
            position,
            changed: 0,
            unchanged: 0,
            skipped: Vec::new(),
            is_complete: false,
        };
        change.run().await
    }

    async fn starting_position(&self, request: &ChangeJobsRequest, request_id: RequestId<'_>) -> Result<Position> {
        self.catch_up().await?;
        let listed = request.state();
        let now = self.inspect_state(move |state| Position::first(state, listed)).await?;
        let page = if !request.page.is_empty() {
            request.page.clone()
        } else if request.dry_run || request.limit == Some(0) {
            return Ok(now);
        } else {
            self.check_request_id(request_id).await?;
            let selection = (request.action, request.state, &request.queue, &request.prefix, &request.error);
            self.agree_with_first_copy(request_id.key, ("bulk", selection), now.to_string()).await?
        };
        let restored = || Problem::new(Code::Invalid, "page is from before the cluster was restored; begin again");
        Some(Position::parse(&page, listed)?).filter(|position| position.lineage == now.lineage).ok_or_else(restored)
    }
}

impl Change<'_> {
    async fn run(mut self) -> Result<ChangeJobsResponse> {
        let outcome = self.work().await;
        if !self.request.dry_run {
            self.recount().await?;
        }
        // Otherwise a refusal would say that nothing was done. The next page meets it again.
        if self.changed == 0 && !self.is_complete {
            outcome?;
        }
        self.position.reported += self.changed;
        Ok(ChangeJobsResponse {
            matched: self.changed + self.unchanged,
            changed: self.changed,
            skipped: self.skipped,
            next_page: if self.is_complete { String::new() } else { self.position.to_string() },
        })
    }

    /// How many more jobs this page may take.
    fn room(&self) -> usize {
        self.request.limit.map_or(u64::MAX, u64::from).saturating_sub(self.changed + self.unchanged) as usize
    }

    async fn recount(&mut self) -> Result<()> {
        let id = self.position.id;
        let look = move |state: &State| (state.jobs_changed_by(id), state.has_bulk_ended(id));
        let (total, has_ended) = self.service.inspect_after_order(look).await?;
        self.changed = total.saturating_sub(self.position.reported);
        self.is_complete |= has_ended;
        Ok(())
    }

    async fn work(&mut self) -> Result<()> {
        while !self.is_complete && self.room() > 0 && !self.search.is_out_of_time() {
            self.search.limit = self.room().min(FOUND_AT_ONCE);
            let Found { mut jobs, next } = self.service.find_jobs(self.search.clone(), self.position.after).await?;
            jobs.retain(|found| self.position.includes(found));
            if !self.take(&jobs).await? {
                break;
            }
            match next {
                Some(_) => self.position.after = next,
                None => self.end().await?,
            }
        }
        Ok(())
    }

    /// A job may have left its list while a slower copy holds its cancellation, which the log must refuse from now on.
    async fn end(&mut self) -> Result<()> {
        let has_cancelled = self.request.action() == BulkAction::Cancel && !self.request.dry_run;
        if has_cancelled {
            self.service.order(self.caller, Order::EndBulk(self.position.id)).await?;
        }
        self.is_complete = true;
        Ok(())
    }

    /// Returns whether it has got through them all.
    async fn take(&mut self, jobs: &[FoundJob]) -> Result<bool> {
        let is_retry = self.request.action() == BulkAction::Retry;
        let old_retries = match jobs.first().map(|oldest| &oldest.place) {
            Some(Place::Finished(_, record)) if is_retry => self.service.old_retries(record.finished_at).await?,
            _ => Default::default(),
        };
        if self.request.dry_run {
            self.unchanged += jobs.iter().filter(|found| !old_retries.contains_key(&found.job.key)).count() as u64;
            return Ok(true);
        }

        // After the search, so that all that another copy has taken off the list counts against the limit.
        self.recount().await?;
        let mut rest = jobs;
        while let Some(first) = rest.first() {
            if self.is_complete || self.room() == 0 || (self.search.is_out_of_time() && rest.len() < jobs.len()) {
                return Ok(false);
            }
            let most = rest.len().min(self.room()).min(CHANGED_AT_ONCE);
            let count = if is_retry { independent_retries(&rest[..most], &old_retries) } else { most };
            let step = rest.split_off(..count.max(1)).expect("there are that many");
            if count > 0 || !self.is_superseded(first).await? {
                self.change(step).await?;
            }
            self.position.after = step.last().map(FoundJob::cursor);
        }
        Ok(true)
    }

    /// After an error, none of these has been counted.
    async fn change(&mut self, jobs: &[FoundJob]) -> Result<()> {
        let now = self.service.inspect_state(State::wall).await?;
        let mut requests = Vec::new();
        for FoundJob { job, place } in jobs {
            let mut request = match place {
                Place::Open(_) => Ok(wire::cancel(job, CANCEL_WAIT, self.caller.actor())),
                Place::Finished(_, record) if self.request.action() == BulkAction::Retry => {
                    self.service.first_retry(record, now, self.caller).await
                }
                Place::Finished(_, record) => Ok(Unfinished::of(record).resolve(None, self.caller)),
            };
            if let Ok(Request::Call(call)) = &mut request {
                call.count_in(self.position.id);
            }
            requests.push(request);
        }

        self.service.check_token(self.caller)?;
        let (mut changed, mut skipped, mut unsettled) = (0, Vec::new(), Vec::new());
        for (found, reply) in jobs.iter().zip(self.service.ask_all(requests, 0).await) {
            match self.judge(found, reply).await {
                Outcome::Changed => changed += 1,
                Outcome::Superseded => {}
                Outcome::Skipped(reason) => skipped.push(Skipped { key: found.job.key.to_string(), reason }),
                Outcome::Unsettled(problem) => unsettled.push(problem),
            }
        }
        // Doubt about one job outweighs the refusal of any other.
        unsettled.into_iter().max_by_key(|problem| problem.code() == Code::OutcomeUnknown).map_or(Ok(()), Err)?;
        self.changed += changed;
        self.unchanged += skipped.len() as u64;
        self.skipped.extend(skipped.into_iter().take(SKIPPED_NAMED - self.skipped.len()));
        Ok(())
    }

    async fn judge(&self, found: &FoundJob, reply: Result<Reply>) -> Outcome {
        let is_cancellation = self.request.action() == BulkAction::Cancel;
        let problem = match reply {
            Ok(Reply::Status { status: Status::Job(job), .. })
                if is_cancellation && job.state != JobState::Cancelled =>
            {
                return Outcome::Skipped("it had finished first".into());
            }
            Ok(Reply::Status { duplicate: true, key, .. }) => Problem::new(
                Code::KeyReused,
                format!("another job has the key {key:?}; retry this one under a new key"),
            ),
            Ok(_) => return Outcome::Changed,
            Err(problem) if matches!(problem.code(), Code::KeyReused | Code::Conflict) => problem,
            Err(problem) => return problem.into(),
        };
        // Its retry is never retried in turn: if that had failed by the cut-off, it is on the list itself.
        match self.is_superseded(found).await {
            Ok(true) => Outcome::Superseded,
            Ok(false) => problem.into(),
            Err(other) => other.into(),
        }
    }

    async fn is_superseded(&self, found: &FoundJob) -> Result<bool> {
        let Place::Finished(_, record) = &found.place else { return Ok(false) };
        let dismissal = Resolution::dismissal_id(found.job.id);
        Ok(self.service.unlist_if_retried(&Unfinished::of(record)).await?
            || self.service.read_keys(move |keys| keys.get(dismissal)).await?.is_some())
    }
}

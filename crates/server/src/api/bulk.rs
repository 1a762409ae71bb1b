//! Retries, dismisses or cancels the jobs that match a filter.
//!
//! It lists them, and puts an ordinary request for each to the handler, a thousand at a time. So an entry's work
//! stays bounded, and each job is as safe from a second retry as if it had been named. The state counts those that take
//! effect, so a page that is asked for again reports what its first copy did too.
//!
//! Every page carries a *cut-off* from when the first was asked for. Without one, retries that fail again would be
//! retried for ever, and a late copy of a cancellation would take jobs that were submitted after it had been answered.

use std::{fmt, time::Duration};

use gavel_core::{
    JobState, Lineage, Status,
    handler::{Reply, Request},
    state::{BulkId, State},
};
use gavel_proto::{
    BulkAction, ChangeJobsRequest, ChangeJobsResponse, Code, Problem, RetryJobRequest, change_jobs_response::Skipped,
};
use tokio::time::Instant;

use super::{
    access::Caller,
    dead_letters::Unfinished,
    job_lists::{Cursor, Filter, Found, FoundJob, Place, Search, bad_page},
    service::{Result, Service},
};
use crate::{machine::random, wire};

const WORK_FOR: Duration = Duration::from_secs(5);
/// A quarter of an entry's steps, so that other callers' work still fits beside them.
const CHANGED_AT_ONCE: usize = 1000;
/// Each search of open jobs goes through all those in memory, so it is for several steps.
const FOUND_AT_ONCE: usize = 10_000;
const FOUND_BYTES: usize = 4 << 20;
const SKIPPED_NAMED: usize = 100;
/// How long a cancellation waits for a transaction that would complete its job.
const CANCEL_WAIT: Duration = Duration::from_secs(1);

/// How far a change has got: a `next_page`.
#[derive(Clone, Copy)]
struct Position {
    lineage: Lineage,
    cut_off: u64,
    id: BulkId,
    /// How many changed jobs the earlier pages have reported.
    reported: u64,
    after: Option<Cursor>,
}

enum Outcome {
    Changed,
    Skipped(String),
    /// It may yet take effect, or may work later.
    Unsettled(Problem),
}

impl Position {
    fn parse(text: &str) -> Result<Self> {
        let [lineage, cut_off, id, reported, after] = Vec::from_iter(text.split('.'))[..] else {
            return Err(bad_page());
        };
        let [lineage, cut_off, id, reported] =
            [lineage, cut_off, id, reported].map(|number| number.parse().map_err(|_| bad_page()));
        Ok(Self {
            lineage: Lineage(lineage?),
            cut_off: cut_off?,
            id: BulkId(id?),
            reported: reported?,
            after: Cursor::parse(after)?,
        })
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}.{}.", self.lineage.0, self.cut_off, self.id.0, self.reported)?;
        self.after.iter().try_for_each(|after| after.fmt(f))
    }
}

impl From<Problem> for Outcome {
    fn from(problem: Problem) -> Self {
        if problem.code().is_retryable() { Self::Unsettled(problem) } else { Self::Skipped(problem.detail) }
    }
}

pub(super) fn counted_in(bulk: Option<BulkId>, mut request: Request) -> Request {
    if let (Some(bulk), Request::Call(call)) = (bulk, &mut request) {
        call.count_in(bulk);
    }
    request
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

impl Service {
    pub(super) async fn change_jobs(&self, caller: &Caller, request: ChangeJobsRequest) -> Result<ChangeJobsResponse> {
        let filter = filter_of(caller, &request)?;
        let _turn = self.bulk_changes.acquire().await.expect("it is never closed");
        let mut position = self.starting_position(&filter, &request.page).await?;
        let until = Instant::now() + WORK_FOR;
        let mut search = Search { filter, through: position.cut_off, limit: 0, most_bytes: FOUND_BYTES, until };
        let most = request.limit.map_or(u64::MAX, u64::from);

        let mut answer = ChangeJobsResponse::default();
        let mut has_more = true;
        while has_more && answer.matched < most && !search.is_out_of_time() {
            search.limit = (most - answer.matched).min(FOUND_AT_ONCE as u64) as usize;
            match self.change_next_jobs(caller, &request, search.clone(), position, &mut answer).await {
                Ok(None) => has_more = false,
                Ok(after) => position.after = after,
                // A refusal would say that nothing was done. The jobs that were changed have left the list.
                Err(_) if answer.changed > 0 => break,
                Err(problem) => return Err(problem),
            }
        }

        if !request.dry_run {
            let total = self.inspect_after_order(move |state| state.jobs_changed_by(position.id)).await?;
            let unreported = total.saturating_sub(position.reported);
            answer.matched = answer.matched - answer.changed + unreported;
            answer.changed = unreported;
            position.reported = total;
        }
        Ok(ChangeJobsResponse { next_page: if has_more { position.to_string() } else { String::new() }, ..answer })
    }

    async fn starting_position(&self, filter: &Filter, page: &str) -> Result<Position> {
        self.catch_up().await?;
        let look = |state: &State| (state.lineage(), state.operations(), state.applied());
        let (lineage, last_serial, applied) = self.inspect_state(look).await?;
        if page.is_empty() {
            let cut_off = if filter.is_of_open_jobs() { last_serial } else { applied.0 };
            return Ok(Position { lineage, cut_off, id: BulkId(random()), reported: 0, after: None });
        }
        let restored = || Problem::new(Code::Invalid, "page is from before the cluster was restored; begin again");
        Some(Position::parse(page)?).filter(|position| position.lineage == lineage).ok_or_else(restored)
    }

    /// Returns where to go on, if there may be more. After an error, only the jobs that it changed have been counted.
    async fn change_next_jobs(
        &self,
        caller: &Caller,
        request: &ChangeJobsRequest,
        search: Search,
        position: Position,
        answer: &mut ChangeJobsResponse,
    ) -> Result<Option<Cursor>> {
        let Found { jobs, next } = self.find_jobs(search, position.after).await?;
        if request.dry_run {
            answer.matched += jobs.len() as u64;
            return Ok(next);
        }

        let mut skipped = Vec::new();
        for jobs in jobs.chunks(CHANGED_AT_ONCE) {
            let mut unsettled = Vec::new();
            for (found, outcome) in jobs.iter().zip(self.change_each(caller, request.action(), jobs, position).await?) {
                match outcome {
                    Outcome::Changed => {
                        answer.matched += 1;
                        answer.changed += 1;
                    }
                    Outcome::Skipped(reason) => skipped.push(Skipped { key: found.job.key.to_string(), reason }),
                    Outcome::Unsettled(problem) => unsettled.push(problem),
                }
            }
            // Doubt about one job outweighs the refusal of any other.
            unsettled.into_iter().max_by_key(|problem| problem.code() == Code::OutcomeUnknown).map_or(Ok(()), Err)?;
        }
        answer.matched += skipped.len() as u64;
        answer.skipped.extend(skipped.into_iter().take(SKIPPED_NAMED - answer.skipped.len()));
        Ok(next)
    }

    async fn change_each(
        &self,
        caller: &Caller,
        action: BulkAction,
        jobs: &[FoundJob],
        position: Position,
    ) -> Result<Vec<Outcome>> {
        let now = self.inspect_state(|state| state.wall()).await?;
        let mut requests = Vec::new();
        for FoundJob { job, place } in jobs {
            let request = match place {
                Place::Open(_) => Ok(wire::cancel(job, CANCEL_WAIT, caller.actor())),
                Place::Finished(_, record) if action == BulkAction::Retry => {
                    self.first_retry(record, now, caller).await
                }
                Place::Finished(_, record) => Ok(Unfinished::of(record).resolve(None, caller)),
            };
            requests.push(request.map(|request| counted_in(Some(position.id), request)));
        }

        let mut outcomes = Vec::new();
        for (found, reply) in jobs.iter().zip(self.ask_all(requests, 0).await) {
            outcomes.push(match (action, reply) {
                (BulkAction::Cancel, Ok(Reply::Status { status: Status::Job(job), .. }))
                    if job.state != JobState::Cancelled =>
                {
                    Outcome::Skipped("it had finished first".into())
                }
                (BulkAction::Retry, Ok(Reply::Status { duplicate: true, .. })) => {
                    self.follow_chain(caller, found, position).await
                }
                (_, Ok(_)) => Outcome::Changed,
                (_, Err(problem)) if problem.code() == Code::KeyReused => {
                    self.follow_chain(caller, found, position).await
                }
                (_, Err(problem)) => problem.into(),
            });
        }
        Ok(outcomes)
    }

    /// For a job whose `KEY.retry` is taken, as by a retry from format 4, which left the job on its list.
    async fn follow_chain(&self, caller: &Caller, found: &FoundJob, position: Position) -> Outcome {
        let retry = RetryJobRequest { key: found.job.key.to_string(), new_key: String::new() };
        let request_id = position.id.0.to_string();
        let answer = self.retry_chain(caller, retry, request_id.as_bytes(), Some(position.id)).await;
        answer.map_or_else(Outcome::from, |_| Outcome::Changed)
    }
}

//! Retries and dismisses failed and lost jobs.
//!
//! A job and its retries make a *chain*. Each link is a [`Resolution`], which the log accepts once for each job, so a
//! chain never forks and only its last job can be open.

mod format4;

use std::time::Duration;

use gavel_core::{
    Chain, Index, JobSpec, JobState, JobStatus, Key, KeyId, Keyed, Kind, Listing, Name, Record, Resolution, Retry,
    Status, UnixMillis,
    handler::{Reply, Request},
    state::State,
};
use gavel_proto::{self as proto, Code, Problem, request::Body};

use super::{
    access::Caller,
    first_copy::RequestId,
    service::{Result, Service},
};
use crate::wire;
use format4::OldRetry;
pub(super) use format4::{OldRetries, OldRetrySearch};

/// The HTTP header, or gRPC metadata entry, by which the copies of one request are known.
pub(super) const REQUEST_ID: &str = "idempotency-key";

/// A job that is over, and has not succeeded.
pub(super) struct Unfinished {
    key: Key,
    id: KeyId,
    listing: Option<Listing>,
    spec: JobSpec,
    /// When its delay ends, if it has never started.
    due: Option<UnixMillis>,
}

impl Unfinished {
    /// `record` is a failed or lost job's.
    pub(super) fn of(record: &Record) -> Self {
        let Status::Job(job) = &record.status else { unreachable!("it is a job's record") };
        let Keyed { key, id, spec, .. } = job.state.dead_letter().expect("it has failed, or is lost").clone();
        let listing = Listing { is_lost: matches!(job.state, JobState::Lost(_)), finished_at: record.finished_at };
        let is_delayed = job.attempts == 0 && spec.run_at.is_none();
        let due = is_delayed.then(|| UnixMillis(record.times().saved.0 + spec.delay.as_millis() as u64));
        Self { key, id, listing: Some(listing), spec, due }
    }

    fn retry(&self, retry: Retry, now: UnixMillis, caller: &Caller) -> Request {
        // A delay would count from whenever the retry is saved, and so shuffle jobs that were due together.
        let run_at = self.due.filter(|&due| due > now).or(self.spec.run_at);
        let spec =
            JobSpec { delay: Duration::ZERO, run_at, retry_of: Some(Box::new(self.key.clone())), ..self.spec.clone() };
        wire::retry(Keyed::new(Kind::Job, retry.key.clone(), spec), self.resolution(Some(retry), caller))
    }

    pub(super) fn resolve(&self, retry: Option<Retry>, caller: &Caller) -> Request {
        wire::resolve(self.key.clone(), self.resolution(retry, caller))
    }

    fn resolution(&self, retry: Option<Retry>, caller: &Caller) -> Resolution {
        Resolution { job: self.id, listing: self.listing, retry, by: caller.actor() }
    }
}

/// A record keeps the id under which it was stored, which need not be the one that its key has today.
fn id_of(key: &str, job: &JobStatus) -> KeyId {
    job.state.dead_letter().map_or_else(|| KeyId::new(Kind::Job, key), |submission| submission.id)
}

fn retried_already(key: &str, retry: &str, status: JobStatus, advice: &str) -> Problem {
    let state = wire::job(retry, status).state().name();
    Problem::new(Code::Invalid, format!("job {key:?} has been retried already as {retry:?}, which is {state}{advice}"))
}

/// What has taken a job's place.
enum Successor {
    Retry(Retry),
    /// A retry that release 0.1.0 made has succeeded, and its key is on no record.
    Nameless,
}

impl Service {
    pub(super) async fn retry_job(
        &self,
        caller: &Caller,
        retry: proto::RetryJobRequest,
        request_id: RequestId<'_>,
    ) -> Result<proto::Job> {
        let _turn = self.retries.acquire().await.expect("it is never closed");
        let request: Name =
            if request_id.key.is_empty() { "".into() } else { blake3::hash(request_id.key).to_hex()[..22].into() };
        let job = self.read_job(&retry.key).await?;
        caller.check_queue(&job.queue)?;
        let began = self.inspect_state(State::applied).await?;
        let mut last = self.dead_letter(&retry.key, &job, "retried").await?;
        let mut chain = self.chain_through(&last.key, job).await?;
        loop {
            let next = match self.successor(&last).await? {
                Some(Successor::Retry(next)) => next,
                Some(Successor::Nameless) => {
                    let detail =
                        format!("job {:?} was retried under another key by 0.1.0, and has succeeded", last.key);
                    return Err(Problem::new(Code::Invalid, detail));
                }
                None => {
                    self.check_request_id(request_id).await?;
                    let key = wire::retry_key(&last.key, &retry.new_key)?;
                    let own = Retry { key, chain: chain.clone(), request: request.clone() };
                    match self.submit_retry(&last, own, caller).await {
                        Err(problem) if problem.code() == Code::Conflict => {
                            self.find_retry(&last.key, last.id, None).await?.ok_or(problem)?
                        }
                        answer => return answer,
                    }
                }
            };

            let job = self.read_retry(&last.key, &next.key).await?;
            let is_own = KeyId::new(Kind::Job, &next.key) == KeyId::new(Kind::Job, &retry.new_key)
                || (!request.is_empty() && next.request == request);
            // A copy that is late must not retry a job that was still open for the one that was answered.
            let is_over = !is_own && {
                let copies = ("retry", KeyId::new(Kind::Job, &retry.key), KeyId::new(Kind::Job, &retry.new_key));
                let began = self.agree_with_first_copy(request_id.key, copies, began.0.to_string()).await?;
                self.was_over_by(&next.key, &job, Index(began.parse().expect("it is a number"))).await?
            };
            if is_own || (!is_over && retry.new_key.is_empty()) {
                return Ok(proto::Job { duplicate: true, ..self.describe_job(&next.key, job).await? });
            } else if !is_over {
                return Err(retried_already(&retry.key, &next.key, job, ""));
            }

            chain.earlier_attempts = chain.earlier_attempts.saturating_add(job.attempts);
            last = self.next_link(last, next.key, &job).await?;
        }
    }

    /// Whether it had failed, been lost or been cancelled by that entry.
    async fn was_over_by(&self, key: &str, job: &JobStatus, entry: Index) -> Result<bool> {
        let (id, is_over) =
            (id_of(key, job), matches!(job.state, JobState::Failed(_) | JobState::Lost(_) | JobState::Cancelled));
        // A record that is under some other id is from format 4.
        Ok(is_over && self.read_keys(move |keys| keys.get(id)).await?.is_none_or(|it| it.finished_at <= entry))
    }

    async fn next_link(&self, last: Unfinished, key: Key, job: &JobStatus) -> Result<Unfinished> {
        match job.state {
            JobState::Cancelled => Ok(Unfinished { id: id_of(&key, job), key, listing: None, ..last }),
            _ => self.dead_letter(&key, job, "retried").await,
        }
    }

    pub(super) async fn dismiss_job(&self, caller: &Caller, key: &str) -> Result<proto::Job> {
        let _turn = self.retries.acquire().await.expect("it is never closed");
        let job = self.read_job(key).await?;
        caller.check_queue(&job.queue)?;
        let named = self.dead_letter(key, &job, "dismissed").await?;
        while !self.unlist_if_retried(&named).await? {
            match self.resolve(&named, None, caller).await {
                // A retry has just been saved.
                Err(problem) if problem.code() == Code::Conflict => {}
                outcome => return outcome.map(|()| wire::job(key, job)),
            }
        }
        self.check_chain_has_ended(key, named).await?;
        self.describe_job(key, job).await
    }

    async fn describe_job(&self, key: &str, job: JobStatus) -> Result<proto::Job> {
        let retried_as = self.stored_retry(id_of(key, &job)).await?.map(|retry| retry.key.into_string());
        Ok(proto::Job { retried_as: retried_as.unwrap_or_default(), ..wire::job(key, job) })
    }

    /// Fails if the job's last retry may still run, or is on a list, since "dismissed" would then mislead.
    async fn check_chain_has_ended(&self, key: &str, mut last: Unfinished) -> Result<()> {
        let mut verdict = Ok(());
        while let Some(successor) = self.successor(&last).await? {
            let Successor::Retry(next) = successor else { return Ok(()) };
            let Some(job) = self.find_job(&next.key).await? else { return Ok(()) };
            verdict = match job.state {
                JobState::Succeeded(_) => return Ok(()),
                JobState::Cancelled => Ok(()),
                JobState::Failed(_) | JobState::Lost(_) => {
                    Err(retried_already(key, &next.key, job.clone(), "; dismiss that instead"))
                }
                _ => return Err(retried_already(key, &next.key, job, "; cancel that instead")),
            };
            if self.dismissed_at(&next.key, &job).await?.is_some() {
                verdict = Ok(());
            }
            last = self.next_link(last, next.key, &job).await?;
        }
        verdict
    }

    /// The job that has taken this one's place, with its status unless that has expired.
    pub(super) async fn retry_of(&self, key: &str, job: &JobStatus) -> Result<Option<(Key, Option<JobStatus>)>> {
        let key = job.state.dead_letter().map_or(key, |stored| &stored.key);
        let Some(retry) = self.find_retry(key, id_of(key, job), None).await? else { return Ok(None) };
        let status = self.find_job(&retry.key).await?;
        Ok(Some((retry.key, status)))
    }

    pub(super) async fn dismissed_at(&self, key: &str, job: &JobStatus) -> Result<Option<UnixMillis>> {
        let id = Resolution::dismissal_id(id_of(key, job));
        Ok(self.read_keys(move |keys| keys.get(id)).await?.map(|record| record.times().finished))
    }

    async fn read_job(&self, key: &str) -> Result<JobStatus> {
        let get = proto::GetJobRequest { key: key.into(), ..Default::default() };
        match self.call(&Caller::UNRESTRICTED, Body::GetJob(get)).await? {
            Reply::Status { status: Status::Job(job), .. } => Ok(job),
            other => unreachable!("a job's key was answered with {other:?}"),
        }
    }

    /// Before cluster version 6, a retry's record expired like any other.
    async fn read_retry(&self, job: &str, retry: &str) -> Result<JobStatus> {
        self.read_job(retry).await.map_err(|problem| {
            let detail = format!(
                "job {job:?} was retried as {retry:?}, which has expired, and may have succeeded; if you know that it \
                 was cancelled, submit a new job"
            );
            if problem.code() == Code::KeyExpired { Problem::new(Code::KeyExpired, detail) } else { problem }
        })
    }

    async fn find_job(&self, key: &str) -> Result<Option<JobStatus>> {
        match self.read_job(key).await {
            // A key that is too long to be a job's is invalid.
            Err(problem) if matches!(problem.code(), Code::NotFound | Code::KeyExpired | Code::Invalid) => Ok(None),
            found => found.map(Some),
        }
    }

    async fn dead_letter(&self, key: &str, job: &JobStatus, verb: &str) -> Result<Unfinished> {
        let Some(&Keyed { id, .. }) = job.state.dead_letter() else {
            let state = wire::job(key, job.clone()).state().name();
            let detail = format!("job {key:?} is {state}; only failed and lost jobs can be {verb}");
            return Err(Problem::new(Code::Invalid, detail));
        };
        // One that 0.1.0 stored can expire between the two reads.
        let expired = || Problem::new(Code::KeyExpired, format!("job {key:?} has just expired"));
        Ok(Unfinished::of(&self.read_keys(move |keys| keys.get(id)).await?.ok_or_else(expired)?))
    }

    async fn stored_retry(&self, job: KeyId) -> Result<Option<Retry>> {
        let record = self.read_keys(move |keys| keys.get(Resolution::retry_id(job))).await?;
        Ok(record.and_then(|record| record.status.into_retry()))
    }

    /// Whether it has been retried. A retry from format 4 left its job on the list, and this takes it off.
    pub(super) async fn unlist_if_retried(&self, job: &Unfinished) -> Result<bool> {
        Ok(self.successor(job).await?.is_some())
    }

    /// Gives a retry from format 4 its resolution, too.
    async fn successor(&self, job: &Unfinished) -> Result<Option<Successor>> {
        if let Some(retry) = self.stored_retry(job.id).await? {
            return Ok(Some(Successor::Retry(retry)));
        }
        let old = match job.listing {
            Some(listing) => self.old_retries(listing.finished_at).await?.get(&job.key).cloned(),
            None => None,
        };
        let retry = match &old {
            Some(OldRetry::Open(key) | OldRetry::DeadLetter(key)) => {
                self.find_retry(&job.key, job.id, Some(key)).await?
            }
            _ => self.find_retry(&job.key, job.id, None).await?,
        };
        let is_nameless = old == Some(OldRetry::Succeeded)
            && match &retry {
                Some(usual) => !matches!(self.read_job(&usual.key).await?.state, JobState::Succeeded(_)),
                None => true,
            };
        if is_nameless {
            self.resolve(job, None, &Caller::UNRESTRICTED).await?;
            return Ok(Some(Successor::Nameless));
        }
        let Some(retry) = retry else { return Ok(None) };
        self.resolve(job, Some(retry.clone()), &Caller::UNRESTRICTED).await?;
        Ok(Some(Successor::Retry(retry)))
    }

    /// One from format 4 is looked for under `old_key`, or else under the usual key.
    async fn find_retry(&self, key: &str, id: KeyId, old_key: Option<&Key>) -> Result<Option<Retry>> {
        let usual = old_key.cloned().unwrap_or_else(|| format!("{key}.retry").into());
        let found = self.find_job(&usual).await?.filter(|job| job.retry_of.as_deref().is_some_and(|of| of == key));
        self.catch_up().await?;
        if let Some(retry) = self.stored_retry(id).await? {
            return Ok(Some(retry));
        }
        let Some(job) = found else { return Ok(None) };
        let chain = self.chain_through(&usual, JobStatus { attempts: 0, ..job }).await?;
        Ok(Some(Retry { key: usual, chain, request: Default::default() }))
    }

    /// What a retry of this job inherits. Jobs of format 4 have no resolutions, and are followed back one by one.
    async fn chain_through(&self, key: &Key, mut job: JobStatus) -> Result<Chain> {
        let mut chain = Chain { first_key: key.clone(), earlier_attempts: job.attempts };
        while let Some(earlier) = job.retry_of {
            let link = self.stored_retry(KeyId::new(Kind::Job, &earlier)).await?;
            if let Some(Retry { chain: before, .. }) = link.filter(|link| link.key == chain.first_key) {
                let earlier_attempts = before.earlier_attempts.saturating_add(chain.earlier_attempts);
                return Ok(Chain { earlier_attempts, ..before });
            }
            chain.first_key = *earlier;
            let Some(found) = self.find_job(&chain.first_key).await? else { break };
            chain.earlier_attempts = chain.earlier_attempts.saturating_add(found.attempts);
            job = found;
        }
        Ok(chain)
    }

    /// The request that retries a listed job under the usual key.
    pub(super) async fn first_retry(&self, record: &Record, now: UnixMillis, caller: &Caller) -> Result<Request> {
        let Status::Job(status) = &record.status else { unreachable!("it is a job's record") };
        let job = Unfinished::of(record);
        let chain = self.chain_through(&job.key, status.clone()).await?;
        Ok(job.retry(Retry { key: wire::retry_key(&job.key, "")?, chain, request: Name::default() }, now, caller))
    }

    async fn submit_retry(&self, job: &Unfinished, retry: Retry, caller: &Caller) -> Result<proto::Job> {
        let now = self.inspect_state(|state| state.wall()).await?;
        self.check_token(caller)?;
        Ok(self.as_job(self.ask(job.retry(retry, now, caller), job.spec.payload.len()).await?))
    }

    async fn resolve(&self, job: &Unfinished, retry: Option<Retry>, caller: &Caller) -> Result<()> {
        self.check_token(caller)?;
        self.ask(job.resolve(retry, caller), 0).await.map(drop)
    }
}

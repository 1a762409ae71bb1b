//! Retries and dismisses failed and lost jobs.
//!
//! A job and its retries make a *chain*. Each link is a [`Resolution`], which the log accepts once for each job, so a
//! chain never forks and only its last job can be open.

use std::time::Duration;

use gavel_core::{
    Chain, JobSpec, JobState, JobStatus, Key, KeyId, Keyed, Kind, Listing, Name, Record, Resolution, Retry, Status,
    UnixMillis,
    handler::{Reply, Request},
    state::BulkId,
};
use gavel_proto::{self as proto, Code, Problem, request::Body};

use super::{
    access::Caller,
    bulk::counted_in,
    service::{Result, Service},
};
use crate::wire;

/// The HTTP header, or gRPC metadata entry, by which the copies of one request to retry are known.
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
        let delay = Duration::from_millis(self.due.map_or(0, |due| due.0.saturating_sub(now.0)));
        let spec = JobSpec { delay, retry_of: Some(Box::new(self.key.clone())), ..self.spec.clone() };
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

impl Service {
    /// `request` is empty if the caller has given no [`REQUEST_ID`].
    pub(super) async fn retry_job(
        &self,
        caller: &Caller,
        retry: proto::RetryJobRequest,
        request: &[u8],
    ) -> Result<proto::Job> {
        self.retry_chain(caller, retry, request, None).await
    }

    /// The job that is named counts towards `bulk` as it leaves its list.
    pub(super) async fn retry_chain(
        &self,
        caller: &Caller,
        retry: proto::RetryJobRequest,
        request: &[u8],
        mut bulk: Option<BulkId>,
    ) -> Result<proto::Job> {
        let _turn = self.retries.acquire().await.expect("it is never closed");
        let request: Name = if request.is_empty() { "".into() } else { blake3::hash(request).to_hex()[..22].into() };
        let job = self.read_job(&retry.key).await?;
        caller.check_queue(&job.queue)?;
        let mut last = self.dead_letter(&retry.key, &job, "retried").await?;
        let mut chain = self.chain_through(&last.key, job).await?;
        loop {
            let next = match self.find_retry(&last.key, last.id).await? {
                Some(next) => next,
                None => {
                    let key = wire::retry_key(&last.key, &retry.new_key)?;
                    let own = Retry { key, chain: chain.clone(), request: request.clone() };
                    match self.submit_retry(&last, own, caller, bulk).await {
                        Err(problem) if problem.code() == Code::Conflict => {
                            self.find_retry(&last.key, last.id).await?.ok_or(problem)?
                        }
                        answer => return answer,
                    }
                }
            };
            // A retry from format 4 has no resolution yet, and the job that it repeats is still listed.
            self.resolve(&last, Some(next.clone()), &Caller::UNRESTRICTED, bulk.take()).await?;

            let job = self.read_job(&next.key).await?;
            let is_own = next.key == retry.new_key.as_str() || (!request.is_empty() && next.request == request);
            let is_over = matches!(job.state, JobState::Failed(_) | JobState::Lost(_) | JobState::Cancelled);
            if is_own || (!is_over && retry.new_key.is_empty()) {
                return Ok(proto::Job { duplicate: true, ..wire::job(&next.key, job) });
            }
            if !is_over {
                let state = wire::job(&next.key, job).state().name();
                let detail =
                    format!("job {:?} has been retried already as {:?}, which is {state}", retry.key, next.key);
                return Err(Problem::new(Code::Invalid, detail));
            }

            chain.earlier_attempts = chain.earlier_attempts.saturating_add(job.attempts);
            last = match job.state {
                JobState::Cancelled => Unfinished { id: id_of(&next.key, &job), key: next.key, listing: None, ..last },
                _ => self.dead_letter(&next.key, &job, "retried").await?,
            };
        }
    }

    pub(super) async fn dismiss_job(&self, caller: &Caller, key: &str) -> Result<proto::Job> {
        let _turn = self.retries.acquire().await.expect("it is never closed");
        let job = self.read_job(key).await?;
        caller.check_queue(&job.queue)?;
        self.resolve(&self.dead_letter(key, &job, "dismissed").await?, None, caller, None).await?;
        Ok(wire::job(key, job))
    }

    /// The job that has taken this one's place. One of format 4 is found only under the usual key.
    pub(super) async fn retry_of(&self, key: &str, job: &JobStatus) -> Result<Option<(Key, JobStatus)>> {
        let Some(retry) = self.find_retry(key, id_of(key, job)).await? else { return Ok(None) };
        Ok(self.find_job(&retry.key).await?.map(|status| (retry.key, status)))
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
        let record = self.read_keys(move |keys| keys.get(id)).await?.expect("a failed or lost job's record is kept");
        Ok(Unfinished::of(&record))
    }

    async fn stored_retry(&self, job: KeyId) -> Result<Option<Retry>> {
        let record = self.read_keys(move |keys| keys.get(Resolution::retry_id(job))).await?;
        Ok(record.and_then(|record| if let Status::Resolution(it) = record.status { it.retry } else { None }))
    }

    async fn find_retry(&self, key: &str, id: KeyId) -> Result<Option<Retry>> {
        let usual = Key::from(format!("{key}.retry"));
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

    async fn submit_retry(
        &self,
        job: &Unfinished,
        retry: Retry,
        caller: &Caller,
        bulk: Option<BulkId>,
    ) -> Result<proto::Job> {
        let now = self.inspect_state(|state| state.wall()).await?;
        Ok(self.as_job(self.ask(counted_in(bulk, job.retry(retry, now, caller)), job.spec.payload.len()).await?))
    }

    async fn resolve(
        &self,
        job: &Unfinished,
        retry: Option<Retry>,
        caller: &Caller,
        bulk: Option<BulkId>,
    ) -> Result<()> {
        self.ask(counted_in(bulk, job.resolve(retry, caller)), 0).await.map(drop)
    }
}

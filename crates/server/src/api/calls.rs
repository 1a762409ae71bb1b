//! Unary and HTTP calls about one key, which go through this process's gateway as a stream's do.

use gavel_proto::{self as proto, Code, Problem, reply, request::Body};

use super::{access::Caller, service::Result};
use crate::gateway::GatewayHandle;

fn wrong_kind() -> Problem {
    Problem::new(Code::OutcomeUnknown, "the replica's answer was of the wrong kind; try again with the same key")
}

impl GatewayHandle {
    pub(super) async fn transaction(&self, caller: &Caller, body: Body) -> Result<proto::Transaction> {
        match self.call(caller.token(), body).await? {
            reply::Body::Transaction(transaction) => Ok(transaction),
            _ => Err(wrong_kind()),
        }
    }

    pub(super) async fn job(&self, caller: &Caller, body: Body) -> Result<proto::Job> {
        match self.call(caller.token(), body).await? {
            reply::Body::Job(job) => Ok(job),
            _ => Err(wrong_kind()),
        }
    }

    pub(super) async fn take_job(&self, caller: &Caller, take: proto::TakeJob) -> Result<proto::TakenJob> {
        match self.call(caller.token(), Body::TakeJob(take)).await? {
            reply::Body::TakenJob(taken) => Ok(taken),
            _ => Err(wrong_kind()),
        }
    }

    pub(super) async fn report_attempt(
        &self,
        caller: &Caller,
        report: proto::ReportAttempt,
    ) -> Result<proto::AttemptStatus> {
        match self.call(caller.token(), Body::ReportAttempt(report)).await? {
            reply::Body::AttemptStatus(status) => Ok(status),
            _ => Err(wrong_kind()),
        }
    }

    /// Reads first, as the SDKs do. A replica can take a copy long after it was given up, and a late cancellation would
    /// end a job that was submitted, or a retry that was made, since.
    pub(super) async fn cancel(&self, caller: &Caller, request: proto::CancelJobRequest) -> Result<proto::Job> {
        let read = |key| Body::GetJob(proto::GetJobRequest { key, wait: proto::JobWait::Saved.into(), wait_ms: None });
        let mut job = self.job(caller, read(request.key)).await?;
        loop {
            let next = if !job.retried_as.is_empty() {
                read(job.retried_as)
            } else if job.state().is_final() {
                return Ok(job);
            } else {
                Body::CancelJob(proto::CancelJobRequest { key: job.key })
            };
            job = self.job(caller, next).await?;
        }
    }
}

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
    /// end a job that was submitted since.
    pub(super) async fn cancel(&self, caller: &Caller, request: proto::CancelJobRequest) -> Result<proto::Job> {
        let read = proto::GetJobRequest { key: request.key.clone(), wait: proto::JobWait::Saved.into(), wait_ms: None };
        let job = self.job(caller, Body::GetJob(read)).await?;
        if job.state().is_final() { Ok(job) } else { self.job(caller, Body::CancelJob(request)).await }
    }
}

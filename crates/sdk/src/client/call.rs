//! What a client can ask, and what it is answered.

use gavel_proto::{
    Code, EMPTY_KEY, GetJobRequest, GetTransactionRequest, Job, JobSpec, JobWait, Problem, Request, SubmitJobRequest,
    SubmitTransactionRequest, Transaction, TransactionSpec, TransactionWait, limits, reply, request::Body,
};

use super::new_key;
use crate::worker::AttemptId;

/// Leaves room in a frame for the items before it.
const LARGEST_REQUEST: usize = limits::FRAME_BYTES - 2 * limits::FRAME_TARGET_BYTES;

/// One call of a [`Batch`](super::Batch). Each is that of the [`Client`](super::Client) with a like name.
#[derive(Clone, Debug)]
pub enum Call {
    SubmitTransaction(TransactionSpec, TransactionWait),
    GetTransaction(String, TransactionWait),
    SubmitJob(JobSpec, JobWait),
    GetJob(String, JobWait),
}

/// As [`Client::transact`](super::Client::transact).
impl From<TransactionSpec> for Call {
    fn from(transaction: TransactionSpec) -> Self {
        Self::SubmitTransaction(transaction, TransactionWait::Decided)
    }
}

/// As [`Client::enqueue`](super::Client::enqueue).
impl From<JobSpec> for Call {
    fn from(job: JobSpec) -> Self {
        Self::SubmitJob(job, JobWait::Saved)
    }
}

/// What a [`Call`] returns, which is always of the kind that it asked about.
#[derive(Clone, Debug, PartialEq)]
pub enum Answer {
    Transaction(Transaction),
    Job(Job),
}

impl Answer {
    pub fn into_transaction(self) -> Option<Transaction> {
        if let Self::Transaction(transaction) = self { Some(transaction) } else { None }
    }

    pub fn into_job(self) -> Option<Job> {
        if let Self::Job(job) = self { Some(job) } else { None }
    }
}

/// A call as it is sent. Each try changes only its id, its lineage and its wait.
pub(crate) struct CallRequest(pub(crate) Request);

impl From<Call> for CallRequest {
    fn from(call: Call) -> Self {
        Self::new(call.into())
    }
}

impl From<Call> for Body {
    fn from(call: Call) -> Self {
        let wait_ms = None;
        match call {
            Call::SubmitTransaction(spec, wait) => Body::SubmitTransaction(SubmitTransactionRequest {
                transaction: Some(spec),
                wait: wait.into(),
                wait_ms,
            }),
            Call::GetTransaction(key, wait) => {
                Body::GetTransaction(GetTransactionRequest { key, wait: wait.into(), wait_ms })
            }
            Call::SubmitJob(spec, wait) => {
                Body::SubmitJob(SubmitJobRequest { job: Some(spec), wait: wait.into(), wait_ms })
            }
            Call::GetJob(key, wait) => Body::GetJob(GetJobRequest { key, wait: wait.into(), wait_ms }),
        }
    }
}

impl CallRequest {
    pub(crate) fn new(body: Body) -> Self {
        Self(Request { body: Some(body), ..Request::default() })
    }

    /// Checks that it can be sent, and makes a submission's key if it has none. Returns its size in bytes.
    pub(super) fn complete(&mut self) -> Result<usize, Problem> {
        let keys = match &mut self.0.body {
            Some(Body::SubmitTransaction(SubmitTransactionRequest { transaction: Some(spec), .. })) => {
                Some((&mut spec.key, &spec.jobs[..]))
            }
            Some(Body::SubmitJob(SubmitJobRequest { job: Some(spec), .. })) => Some((&mut spec.key, &[][..])),
            _ => None,
        };
        if let Some((key, jobs)) = keys {
            if key == EMPTY_KEY {
                key.clear();
                return Err(Problem::empty_key());
            }
            if jobs.iter().any(|job| job.key == EMPTY_KEY) {
                return Err(Problem::empty_key());
            }
            if key.is_empty() {
                *key = new_key();
                self.0.is_key_new = true;
            }
        }

        let bytes = self.0.body.as_ref().map_or(0, Body::encoded_len);
        if bytes > LARGEST_REQUEST {
            let detail = format!("a request's payloads may total {} bytes; send less", limits::PAYLOAD_BYTES);
            return Err(Problem::new(Code::TooLarge, detail));
        }
        Ok(bytes)
    }

    pub(crate) fn key(&self) -> &str {
        match &self.0.body {
            Some(Body::SubmitTransaction(SubmitTransactionRequest { transaction: Some(spec), .. })) => &spec.key,
            Some(Body::SubmitJob(SubmitJobRequest { job: Some(spec), .. })) => &spec.key,
            Some(Body::GetTransaction(request)) => &request.key,
            Some(Body::GetJob(request)) => &request.key,
            Some(Body::CancelJob(request)) => &request.key,
            _ => unreachable!("a client makes no other request"),
        }
    }

    pub(crate) fn is_read(&self) -> bool {
        matches!(self.0.body, Some(Body::GetTransaction(_) | Body::GetJob(_)))
    }

    pub(super) fn waits_for_a_worker(&self) -> bool {
        let wait = match &self.0.body {
            Some(Body::SubmitJob(request)) => request.wait(),
            Some(Body::GetJob(request)) => request.wait(),
            _ => return false,
        };
        matches!(wait, JobWait::Started | JobWait::Finished)
    }

    /// The attempt that it would complete.
    pub(super) fn completes(&self) -> Option<AttemptId> {
        let Some(Body::SubmitTransaction(request)) = &self.0.body else { return None };
        let completion = request.transaction.as_ref()?.completes.as_ref()?;
        Some(AttemptId::new(&completion.job_key, completion.token))
    }

    pub(super) fn set_wait_ms(&mut self, millis: u64) {
        if let Some(
            Body::SubmitTransaction(SubmitTransactionRequest { wait_ms, .. })
            | Body::GetTransaction(GetTransactionRequest { wait_ms, .. })
            | Body::SubmitJob(SubmitJobRequest { wait_ms, .. })
            | Body::GetJob(GetJobRequest { wait_ms, .. }),
        ) = &mut self.0.body
        {
            *wait_ms = Some(millis);
        }
    }

    /// `None` if the reply is of the wrong kind.
    pub(super) fn answer_in(&self, reply: reply::Body) -> Option<Answer> {
        let is_of_transaction = matches!(self.0.body, Some(Body::SubmitTransaction(_) | Body::GetTransaction(_)));
        match (reply, is_of_transaction) {
            (reply::Body::Transaction(transaction), true) => Some(Answer::Transaction(transaction)),
            (reply::Body::Job(job), false) => Some(Answer::Job(job)),
            _ => None,
        }
    }
}

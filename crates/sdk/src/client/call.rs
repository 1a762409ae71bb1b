//! What a client can ask, and what it is answered.

use gavel_proto::{
    GetJobRequest, GetTransactionRequest, Job, JobSpec, JobWait, SubmitJobRequest, SubmitTransactionRequest,
    Transaction, TransactionSpec, TransactionWait, reply, request::Body,
};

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
    pub(super) fn of(reply: reply::Body) -> Self {
        match reply {
            reply::Body::Transaction(transaction) => Self::Transaction(transaction),
            reply::Body::Job(job) => Self::Job(job),
            _ => unreachable!("a batch checks each answer's kind"),
        }
    }

    pub fn into_transaction(self) -> Option<Transaction> {
        if let Self::Transaction(transaction) = self { Some(transaction) } else { None }
    }

    pub fn into_job(self) -> Option<Job> {
        if let Self::Job(job) = self { Some(job) } else { None }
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

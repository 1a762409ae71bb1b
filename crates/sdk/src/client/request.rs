//! A call as it is sent: encoded once, with what each try adds written around that.
//!
//! So the caller's many small allocations are freed while they are still in the cache, and one waits for the answer.

use std::ops::Range;

use gavel_proto::{
    AskAboutBranch, CancelJobRequest, Code, DoomBranch, EMPTY_KEY, JobSpec, JobWait, Problem, SubmitJobRequest,
    SubmitTransactionRequest, TransactionWait, UnaryCall, limits, reply, request::Body,
};
use prost::{
    Message,
    encoding::{self, WireType, encode_key, encode_varint, encoded_len_varint, key_len, uint64},
};

use super::{Call, Error, new_key};
use crate::worker::{AttemptId, CompletingCall};

/// Leaves room in a frame for the items before it.
const LARGEST_REQUEST: usize = limits::FRAME_BYTES - 2 * limits::FRAME_TARGET_BYTES;
/// The numbers of the fields that each try adds: to the `Request`, and to any body that can wait.
const ID_FIELD: u32 = 1;
const LINEAGE_FIELD: u32 = 20;
const IS_KEY_NEW_FIELD: u32 = 21;
const WAIT_MS_FIELD: u32 = 3;

/// Each has the number of its field in `Request`.
#[derive(Clone, Copy)]
enum Kind {
    SubmitTransaction = 3,
    GetTransaction = 4,
    SubmitJob = 5,
    GetJob = 6,
    CancelJob = 7,
    Unary = 15,
    DoomBranch = 18,
    AskAboutBranch = 19,
}

pub(crate) struct CallRequest {
    /// These three are of the latest try.
    pub(crate) id: u64,
    pub(crate) lineage: u64,
    wait_ms: Option<u64>,
    is_key_new: bool,
    is_read: bool,
    kind: Kind,
    body: Vec<u8>,
    /// Where the key is in the body.
    key: Range<usize>,
    pub(super) waits_for_a_worker: bool,
}

impl CallRequest {
    /// Checks that the call can be sent, and makes a submission's key if it has none.
    pub(crate) fn new(mut call: Call) -> Result<Self, Error> {
        let waits_for_a_worker = matches!(
            call,
            Call::SubmitJob(_, JobWait::Started | JobWait::Finished)
                | Call::GetJob(_, JobWait::Started | JobWait::Finished)
        );
        let is_key_new = match &mut call {
            Call::SubmitTransaction(spec, _) => make_key_if_missing(&mut spec.key, &spec.jobs)?,
            Call::SubmitJob(spec, _) => make_key_if_missing(&mut spec.key, &[])?,
            Call::GetTransaction(..) | Call::GetJob(..) => false,
        };
        let request = match &Body::from(call) {
            Body::SubmitTransaction(body @ SubmitTransactionRequest { transaction: Some(spec), .. }) => {
                Self::encode(Kind::SubmitTransaction, body, &spec.key)
            }
            Body::SubmitJob(body @ SubmitJobRequest { job: Some(spec), .. }) => {
                Self::encode(Kind::SubmitJob, body, &spec.key)
            }
            Body::GetTransaction(body) => Self::encode(Kind::GetTransaction, body, &body.key),
            Body::GetJob(body) => Self::encode(Kind::GetJob, body, &body.key),
            _ => unreachable!("a call has no other body"),
        }?;
        Ok(Self { is_key_new, waits_for_a_worker, ..request })
    }

    pub(super) fn cancel_job(key: &str) -> Result<Self, Error> {
        Self::encode(Kind::CancelJob, &CancelJobRequest { key: key.into() }, key)
    }

    pub(super) fn doom_branch(branch: &str) -> Result<Self, Error> {
        Self::encode(Kind::DoomBranch, &DoomBranch { branch: branch.into() }, branch)
    }

    pub(super) fn ask_about_branch(branch: &str) -> Result<Self, Error> {
        let question = AskAboutBranch { branch: branch.into(), key: new_key() };
        Ok(Self { is_key_new: true, ..Self::encode(Kind::AskAboutBranch, &question, &question.key)? })
    }

    /// It has no key.
    pub(super) fn unary(call: &UnaryCall) -> Result<Self, Error> {
        Ok(Self { is_read: call.is_read(), ..Self::encode(Kind::Unary, call, "")? })
    }

    fn encode(kind: Kind, body: &impl Message, key: &str) -> Result<Self, Error> {
        let length = body.encoded_len();
        if length > LARGEST_REQUEST {
            let detail = format!("a request's payloads may total {} bytes; send less", limits::PAYLOAD_BYTES);
            return Err(Error { key: key.into(), problem: Problem::new(Code::TooLarge, detail) });
        }
        let mut encoded = Vec::with_capacity(length);
        body.encode_raw(&mut encoded);

        // The key is the first field, so this ends within a few bytes.
        let start = (0..=length).find(|&start| encoded[start..].starts_with(key.as_bytes())).expect("it has its key");
        Ok(Self {
            id: 0,
            lineage: 0,
            wait_ms: None,
            is_key_new: false,
            is_read: matches!(kind, Kind::GetTransaction | Kind::GetJob),
            kind,
            body: encoded,
            key: start..start + key.len(),
            waits_for_a_worker: false,
        })
    }

    /// Appends the latest try: a `Request`, after its length.
    pub(crate) fn encode_length_delimited(&self, frame: &mut Vec<u8>) {
        let body_field = self.kind as u32;
        let body_length = self.body.len() + self.wait_ms.map_or(0, |wait| uint64::encoded_len(WAIT_MS_FIELD, &wait));
        let flag = self.is_key_new.then_some(&true);
        let length = uint64::encoded_len(ID_FIELD, &self.id)
            + (key_len(body_field) + encoded_len_varint(body_length as u64) + body_length)
            + uint64::encoded_len(LINEAGE_FIELD, &self.lineage)
            + flag.map_or(0, |flag| encoding::bool::encoded_len(IS_KEY_NEW_FIELD, flag));

        encode_varint(length as u64, frame);
        uint64::encode(ID_FIELD, &self.id, frame);
        encode_key(body_field, WireType::LengthDelimited, frame);
        encode_varint(body_length as u64, frame);
        frame.extend_from_slice(&self.body);
        if let Some(wait) = &self.wait_ms {
            uint64::encode(WAIT_MS_FIELD, wait, frame);
        }
        uint64::encode(LINEAGE_FIELD, &self.lineage, frame);
        if let Some(flag) = flag {
            encoding::bool::encode(IS_KEY_NEW_FIELD, flag, frame);
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.body.len()
    }

    pub(crate) fn key(&self) -> &str {
        str::from_utf8(&self.body[self.key.clone()]).expect("it was text")
    }

    /// Makes it a new request, unless its key is the caller's own. Returns whether it has.
    pub(super) fn renew_key(&mut self) -> bool {
        if self.is_key_new {
            self.body[self.key.clone()].copy_from_slice(new_key().as_bytes());
        }
        self.is_key_new
    }

    /// The keys of the jobs that it would enqueue, if it is a transaction.
    pub(crate) fn job_keys(&self) -> Vec<String> {
        let Kind::SubmitTransaction = self.kind else { return Vec::new() };
        let request = SubmitTransactionRequest::decode(&self.body[..]).expect("it was encoded from one");
        let jobs = request.transaction.into_iter().flat_map(|transaction| transaction.jobs).enumerate();
        jobs.map(|(nth, job)| if job.key.is_empty() { format!("{}.job-{nth}", self.key()) } else { job.key }).collect()
    }

    pub(crate) fn is_read(&self) -> bool {
        self.is_read
    }

    pub(super) fn set_wait_ms(&mut self, millis: u64) {
        let can_wait = !matches!(self.kind, Kind::CancelJob | Kind::Unary | Kind::DoomBranch | Kind::AskAboutBranch);
        self.wait_ms = can_wait.then_some(millis);
    }

    /// Whether the reply is of the right kind.
    pub(super) fn is_answered_by(&self, reply: &reply::Body) -> bool {
        match self.kind {
            Kind::SubmitTransaction | Kind::GetTransaction | Kind::DoomBranch | Kind::AskAboutBranch => {
                matches!(reply, reply::Body::Transaction(_))
            }
            Kind::SubmitJob | Kind::GetJob | Kind::CancelJob => matches!(reply, reply::Body::Job(_)),
            Kind::Unary => matches!(reply, reply::Body::Unary(_)),
        }
    }
}

impl Call {
    /// Notes that it is under way, if it would complete an attempt.
    pub(super) fn begin_completing(&self) -> Result<Option<CompletingCall>, Error> {
        let Self::SubmitTransaction(spec, wait) = self else { return Ok(None) };
        let Some(completion) = &spec.completes else { return Ok(None) };
        let attempt = AttemptId::new(&completion.job_key, completion.token);
        let call = CompletingCall::begin(attempt, *wait != TransactionWait::Saved);
        call.map(Some).map_err(|problem| Error { key: spec.key.clone(), problem })
    }
}

/// Returns whether it has made one.
fn make_key_if_missing(key: &mut String, jobs: &[JobSpec]) -> Result<bool, Error> {
    if key == EMPTY_KEY || jobs.iter().any(|job| job.key == EMPTY_KEY) {
        return Err(Error { key: String::new(), problem: Problem::empty_key() });
    }
    let is_missing = key.is_empty();
    if is_missing {
        *key = new_key();
    }
    Ok(is_missing)
}

#[cfg(test)]
mod tests {
    use gavel_proto::{GetJobRequest, GetTransactionRequest, Request, TransactionSpec};

    use super::*;

    #[test]
    fn each_kind_of_call_is_encoded_as_the_request_that_it_stands_for() {
        for key in ["\n\u{1}\n", &"k".repeat(200)] {
            let job = JobSpec::new("q", vec![0; 20_000]).key(key);
            let transaction = TransactionSpec::default().key(key).job(job.clone());
            let (applied, finished, wait, wait_ms) = (TransactionWait::Applied, JobWait::Finished, 3, Some(0));
            let cases = [
                (
                    CallRequest::new(Call::SubmitTransaction(transaction.clone(), applied)),
                    Body::SubmitTransaction(SubmitTransactionRequest { transaction: Some(transaction), wait, wait_ms }),
                ),
                (
                    CallRequest::new(Call::GetTransaction(key.into(), applied)),
                    Body::GetTransaction(GetTransactionRequest { key: key.into(), wait, wait_ms }),
                ),
                (
                    CallRequest::new(Call::SubmitJob(job.clone(), finished)),
                    Body::SubmitJob(SubmitJobRequest { job: Some(job), wait, wait_ms }),
                ),
                (
                    CallRequest::new(Call::GetJob(key.into(), finished)),
                    Body::GetJob(GetJobRequest { key: key.into(), wait, wait_ms }),
                ),
                (CallRequest::cancel_job(key), Body::CancelJob(CancelJobRequest { key: key.into() })),
            ];
            for (call, body) in cases {
                let (mut call, mut frame) = (call.unwrap(), Vec::new());
                call = CallRequest { id: 300, lineage: u64::MAX, is_key_new: true, ..call };
                call.set_wait_ms(0);
                call.encode_length_delimited(&mut frame);
                let expected = Request { id: 300, lineage: u64::MAX, is_key_new: true, body: Some(body) };
                assert_eq!((frame, call.key()), (expected.encode_length_delimited_to_vec(), key));
            }
        }
    }
}

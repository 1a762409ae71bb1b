//! A client's request, from its arrival to its answer.

use std::time::Duration;

use gavel_proto::{Code, Problem, limits, reply, request::Body};

use crate::StreamId;

/// What a call is taken to cost besides its own bytes.
const OVERHEAD_BYTES: usize = 256;

pub(crate) struct Call {
    pub(crate) stream: StreamId,
    /// The id that the client gave it.
    pub(crate) id: u64,
    body: Body,
    pub(crate) bytes: usize,
    arrived_at: Duration,
    /// A copy has reached a replica, and was not definitely refused. This never clears: the copy may yet commit.
    is_in_doubt: bool,
    /// The latest state reported by a replica that could not see the wait through.
    pub(crate) state_so_far: Option<Box<reply::Body>>,
}

impl Call {
    pub(crate) fn new(stream: StreamId, id: u64, body: Body, now: Duration) -> Self {
        let bytes = body.encoded_len() + OVERHEAD_BYTES;
        Self { stream, id, body, bytes, arrived_at: now, is_in_doubt: false, state_so_far: None }
    }

    /// The request to forward. A copy that is sent late or again waits only for the time that the caller has left.
    pub(crate) fn request(&self, now: Duration) -> Body {
        let mut body = self.body.clone();
        let waited_ms = (now - self.arrived_at).as_millis() as u64;
        let wait_ms = match &mut body {
            Body::SubmitTransaction(request) => &mut request.wait_ms,
            Body::GetTransaction(request) => &mut request.wait_ms,
            Body::SubmitJob(request) => &mut request.wait_ms,
            Body::GetJob(request) => &mut request.wait_ms,
            _ => return body,
        };
        *wait_ms = Some(wait_ms.unwrap_or(limits::DEFAULT_WAIT_MS).saturating_sub(waited_ms));
        body
    }

    /// Notes that a copy's fate is unknown. A read has no effect to be in doubt about.
    pub(crate) fn doubt(&mut self) {
        self.is_in_doubt = !matches!(self.body, Body::GetTransaction(_) | Body::GetJob(_));
    }

    /// What the caller may be told of a problem. A refusal speaks for one copy only, so it must not hide an earlier one.
    pub(crate) fn honest(&self, problem: Problem) -> Problem {
        // These two say that the key's fate is settled, so every copy gets the same.
        let covers_every_copy = matches!(problem.code(), Code::KeyReused | Code::KeyExpired | Code::OutcomeUnknown);
        if !self.is_in_doubt || covers_every_copy {
            return problem;
        }
        let detail = format!("the request may yet take effect; try again with the same key ({})", problem.detail);
        Problem { retry_after_ms: problem.retry_after_ms, ..Problem::new(Code::OutcomeUnknown, detail) }
    }
}

//! A client's request, from its arrival to its answer.

use std::time::Duration;

use bytes::Bytes;
use gavel_proto::{Code, EncodedRequest, Problem, RequestKind, reply};

use crate::StreamId;

/// What a call is taken to cost besides its own bytes.
const OVERHEAD_BYTES: usize = 256;

pub(crate) struct Call {
    pub(crate) stream: StreamId,
    /// The id that the client gave it.
    pub(crate) id: u64,
    pub(crate) request: Bytes,
    is_read: bool,
    pub(crate) bytes: usize,
    arrived_at: Duration,
    /// A copy has reached a replica, and was not definitely refused. This never clears: the copy may yet commit.
    is_in_doubt: bool,
    /// The latest state reported by a replica that could not see the wait through.
    pub(crate) state_so_far: Option<Box<reply::Body>>,
}

impl Call {
    pub(crate) fn new(stream: StreamId, EncodedRequest { id, kind, bytes }: EncodedRequest, now: Duration) -> Self {
        Self {
            stream,
            id,
            // A copy, or a small call in a long wait would keep the whole of its frame in memory.
            request: Bytes::copy_from_slice(&bytes),
            bytes: bytes.len() + OVERHEAD_BYTES,
            is_read: kind == RequestKind::Read,
            arrived_at: now,
            is_in_doubt: false,
            state_so_far: None,
        }
    }

    pub(crate) fn waited(&self, now: Duration) -> Duration {
        now - self.arrived_at
    }

    /// Notes that a copy's fate is unknown. A read has no effect to be in doubt about.
    pub(crate) fn doubt(&mut self) {
        self.is_in_doubt = !self.is_read;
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

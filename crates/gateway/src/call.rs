//! A client's request, from its arrival to its answer.

use std::time::Duration;

use bytes::Bytes;
use gavel_proto::{Code, EncodedRequest, Problem, RequestKind, reply};

use crate::{
    StreamId,
    admission::{Flow, Lane, TokenDigest},
    tuning::LONGEST_QUEUE_WAIT,
};

/// What a call is taken to cost besides its own bytes.
const OVERHEAD_BYTES: usize = 256;

pub(crate) struct Call {
    pub(crate) stream: StreamId,
    pub(crate) flow: Flow,
    /// The id that the client gave it.
    pub(crate) id: u64,
    pub(crate) request: Bytes,
    pub(crate) is_read: bool,
    pub(crate) is_transaction: bool,
    /// It has a stream to itself, as over HTTP.
    pub(crate) is_unary: bool,
    pub(crate) bytes: usize,
    /// When it last joined the admission queue, and how long it may wait there. That is worked out only in a backlog.
    pub(crate) queued_at: Duration,
    pub(crate) patience: Duration,
    arrived_at: Duration,
    /// When it arrived, or was last known to be with a replica.
    pub(crate) undelivered_since: Duration,
    /// When it arrived, or was last known to be saved and only waiting.
    pub(crate) unsaved_since: Duration,
    /// A copy has reached a replica, and was not definitely refused. This never clears: the copy may yet commit.
    is_in_doubt: bool,
    /// How many homes in a row have given it up without knowing whether it was saved.
    pub(crate) failed_homes: u32,
    /// That of the replica that had the latest copy.
    lineage: u64,
    /// The latest state reported by a replica that could not see the wait through.
    pub(crate) state_so_far: Option<Box<reply::Body>>,
}

impl Call {
    /// It stays in its box, so that queues and tables move and touch only a pointer.
    pub(crate) fn new(
        stream: StreamId,
        token: TokenDigest,
        EncodedRequest { id, kind, bytes }: EncodedRequest,
        now: Duration,
    ) -> Box<Self> {
        Box::new(Self {
            stream,
            flow: Flow { token, lane: Lane::of(&kind, bytes.len()) },
            id,
            // A copy, or a small call in a long wait would keep the whole of its frame in memory.
            request: Bytes::copy_from_slice(&bytes),
            bytes: bytes.len() + OVERHEAD_BYTES,
            is_read: kind == RequestKind::Read,
            is_transaction: kind == RequestKind::Transaction,
            is_unary: false,
            queued_at: now,
            patience: LONGEST_QUEUE_WAIT,
            arrived_at: now,
            undelivered_since: now,
            unsaved_since: now,
            is_in_doubt: false,
            failed_homes: 0,
            lineage: 0,
            state_so_far: None,
        })
    }

    pub(crate) fn waited(&self, now: Duration) -> Duration {
        now - self.arrived_at
    }

    pub(crate) fn runs_out_at(&self) -> Duration {
        self.queued_at + self.patience
    }

    pub(crate) fn has_run_out(&self, now: Duration, slack: Duration) -> bool {
        now > self.runs_out_at() + slack
    }

    /// Notes that a copy's fate is unknown. A read has no effect to be in doubt about.
    pub(crate) fn doubt(&mut self) {
        self.is_in_doubt = !self.is_read;
    }

    /// Returns whether a copy may go to this lineage, which knows nothing of what another did with an earlier one.
    pub(crate) fn bind_to(&mut self, lineage: u64) -> bool {
        if !self.is_in_doubt {
            self.lineage = lineage;
        }
        self.lineage == lineage
    }

    pub(crate) fn has_earlier_copy(&self) -> bool {
        self.is_in_doubt || self.state_so_far.is_some()
    }

    /// A replica calls the second copy of a request a duplicate, but the caller sent only one and must not be misled.
    pub(crate) fn qualify_duplicate(&mut self, answer: &mut reply::Body) {
        let Some((duplicate, resent)) = duplicate_flags(answer).filter(|(duplicate, _)| **duplicate) else { return };
        (*duplicate, *resent) = match self.state_so_far.as_deref_mut().and_then(duplicate_flags) {
            Some((was_duplicate, was_resent)) => (*was_duplicate, *was_resent),
            None => (true, self.is_in_doubt),
        };
    }

    /// What the caller may be told of a problem. A refusal speaks for one copy only, so it must not hide an earlier one.
    pub(crate) fn honest(&self, problem: Problem) -> Problem {
        if !self.is_in_doubt || problem.holds_for_every_copy() {
            return problem;
        }
        let detail = format!("the request may yet take effect; try again with the same key ({})", problem.detail);
        Problem { retry_after_ms: problem.retry_after_ms, ..Problem::new(Code::OutcomeUnknown, detail) }
    }
}

/// An answer's `duplicate` and `resent`, if it has them.
fn duplicate_flags(answer: &mut reply::Body) -> Option<(&mut bool, &mut bool)> {
    match answer {
        reply::Body::Transaction(transaction) => Some((&mut transaction.duplicate, &mut transaction.resent)),
        reply::Body::Job(job) => Some((&mut job.duplicate, &mut job.resent)),
        reply::Body::AttemptStatus(status) => Some((&mut status.duplicate, &mut status.resent)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use gavel_proto::Job;

    use super::*;

    fn job(duplicate: bool, resent: bool) -> reply::Body {
        reply::Body::Job(Job { duplicate, resent, ..Job::default() })
    }

    #[test]
    fn a_request_is_not_passed_off_as_a_duplicate_of_another_when_it_may_be_its_own() {
        for (is_in_doubt, state_so_far, answer, told) in [
            (false, None, job(true, false), job(true, false)),
            (true, None, job(false, false), job(false, false)),
            (true, None, job(true, false), job(true, true)),
            (true, Some(job(false, false)), job(true, false), job(false, false)),
            (true, Some(job(true, false)), job(true, false), job(true, false)),
        ] {
            let request = EncodedRequest { id: 1, kind: RequestKind::Read, bytes: Bytes::new() };
            let call = Call::new(StreamId(1), TokenDigest(0), request, Duration::ZERO);
            let mut call = Call { is_in_doubt, state_so_far: state_so_far.map(Box::new), ..*call };
            let mut answer = answer;
            call.qualify_duplicate(&mut answer);
            assert_eq!(answer, told);
        }
    }
}

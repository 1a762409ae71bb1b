//! An open job's row.

use std::time::Duration;

use bytes::Bytes;
use gavel_types::{
    AttemptError, Chain, Fingerprint, JobSpec, JobState, JobStatus, KeyId, Keyed, Kind, LogTime, Milestone, Name,
    Sequence, SessionId, Token, Trace, UnixMillis,
};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::{
    Due, Setbacks,
    attempts::Pin,
    line::{FellDue, Place},
};
use crate::{
    Dispatch, OfferId, Open, ROW_BYTES, Saved, Timeout,
    collections::{Rank, Row},
    deadline::{Deadline, Outages},
    encoding::{JobView, READABLE, Section},
    key_bytes,
    queues::QueueId,
};

/// A failed job's record gets a copy of a payload up to this size, so that it does not keep an entry in memory. It
/// shares a larger one, or an entry that fails thousands of jobs would copy the whole backlog.
const COPIED_PAYLOAD_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[repr(align(64))]
pub(crate) struct Job {
    /// Its place in the order of arrival.
    pub(super) serial: u64,
    /// The bytes of its [`JobView`]. The fields after it repeat what the rules read often, since they are seldom cached.
    pub(super) body: Bytes,
    pub(super) id: KeyId,
    pub(super) fingerprint: Fingerprint,
    #[serde(skip)]
    pub(super) queue: QueueId,
    pub(super) priority: i32,
    pub(super) timeout: Option<Duration>,
    pub(super) submission_bytes: u32,
    pub(super) has_unusual_case: bool,
    pub(super) is_retry: bool,
    /// It has a `run_at` or a concurrency key.
    pub(super) has_controls: bool,

    pub(super) saved: Saved,
    /// How often it has been dispatched, whether or not that counted against its limit.
    pub(super) attempts: u32,
    /// When the latest attempt started or, until one has, when the job was saved.
    pub(super) started: UnixMillis,
    /// Why the latest attempt failed.
    pub(super) error: Option<SmolStr>,
    pub(super) phase: Phase,
    /// Set if it is a retry of another job.
    pub(super) chain: Option<Box<Chain>>,
    /// That of the transaction that enqueued it.
    pub(super) inherited_trace: Option<Box<Trace>>,
    pub(super) setbacks: Option<Box<Setbacks>>,
}

const _: () = assert!(size_of::<Option<Job>>() <= 256, "each ending fetches the whole row");

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Phase {
    Delayed {
        until: LogTime,
    },
    Ready,
    Running(Attempt),
    /// Some shard has yet to apply the commit that enqueued it. Its delay runs meanwhile.
    Held {
        transaction: KeyId,
        until: LogTime,
    },
    /// It waits for a time on the cluster's wall clock.
    Scheduled {
        at: UnixMillis,
    },
    /// It is due, and waits for its concurrency key.
    Blocked(Place, FellDue),
    /// It is ready, and is kept for a take that has yet to claim it.
    Offered {
        worker: SessionId,
        offer: OfferId,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Attempt {
    pub(super) token: Token,
    pub(super) worker: SessionId,
    pub(super) dispatch: Sequence,
    pub(super) deadline: Option<Deadline>,
    pub(super) pin: Option<Box<Pin>>,
}

/// A job as it was submitted. It shares the row's bytes, so that another thread can do the decoding.
#[derive(Clone, Debug, PartialEq)]
pub struct EncodedJob(Bytes);

impl EncodedJob {
    pub fn decode(&self) -> Keyed<JobSpec> {
        let view: JobView = Section::of(&self.0).open();
        view.into_owned(|payload| self.0.slice_ref(payload)).expect(READABLE)
    }
}

/// The memory that a job holds from the moment that it is submitted.
pub(crate) fn submission_bytes(job: &JobView) -> usize {
    ROW_BYTES + job.payload.len() + key_bytes(job.header.key) + job.retry_of.map_or(0, key_bytes)
}

impl Job {
    #[inline]
    pub(super) fn new(view: &JobView, body: Bytes, queue: QueueId, serial: u64, saved: Saved, phase: Phase) -> Self {
        Self {
            serial,
            body,
            id: view.header.id,
            fingerprint: view.header.fingerprint,
            queue,
            priority: view.priority,
            timeout: view.timeout,
            submission_bytes: submission_bytes(view) as u32,
            has_unusual_case: view.has_unusual_case,
            is_retry: view.retry_of.is_some(),
            has_controls: view.run_at().is_some() || view.concurrency().is_some(),
            saved,
            attempts: 0,
            started: saved.at,
            error: None,
            phase,
            chain: None,
            inherited_trace: None,
            setbacks: None,
        }
    }

    pub(crate) fn view(&self) -> JobView<'_> {
        Section::of(&self.body).open()
    }

    pub(crate) fn queue(&self) -> QueueId {
        self.queue
    }

    pub(super) fn open(&self) -> Open {
        let milestone = if self.attempts > 0 { Milestone::Underway } else { Milestone::Saved };
        Open { fingerprint: self.fingerprint, milestone }
    }

    /// The time that it waits for, if that is all.
    pub(crate) fn due(&self) -> Option<Due> {
        match self.phase {
            Phase::Delayed { until } => Some(Due::Log(until)),
            Phase::Scheduled { at } => Some(Due::Wall(at)),
            _ => None,
        }
    }

    /// When the latest delay or backoff of a job that is due ended, given both clocks' readings now.
    pub(super) fn due_since(&self, time: LogTime, wall: UnixMillis) -> UnixMillis {
        if let Some(setbacks) = self.setbacks() {
            return wall.saturating_sub(time.since(setbacks.ready_at));
        }
        let view = self.view();
        view.run_at().unwrap_or_default().max(self.saved.at + view.delay)
    }

    #[cfg(test)]
    pub(crate) fn is_ready(&self) -> bool {
        matches!(self.phase, Phase::Ready)
    }

    /// Whether it waits for a transaction.
    pub(crate) fn is_held(&self) -> bool {
        matches!(self.phase, Phase::Held { .. })
    }

    /// The memory that it holds, which counts as backlog.
    pub(crate) fn bytes(&self) -> usize {
        let deferred = self.attempt().and_then(|attempt| attempt.pin.as_deref()).map_or(0, Pin::bytes);
        let first_key = self.chain.as_ref().map_or(0, |chain| key_bytes(&chain.first_key));
        self.submission_bytes as usize + self.error_bytes() + deferred + first_key
    }

    pub(super) fn error_bytes(&self) -> usize {
        self.error.as_ref().map_or(0, |error| error.len() + self.setbacks().map_or(0, Setbacks::earlier_error_bytes))
    }

    pub(super) fn errors(&self) -> Box<[AttemptError]> {
        self.setbacks().map(|setbacks| setbacks.errors[..].into()).unwrap_or_default()
    }

    pub(super) fn handlers_key(&self) -> &str {
        self.chain.as_ref().map_or_else(|| self.view().header.key.as_str(), |chain| &chain.first_key)
    }

    /// Whether this is an id of the key that its handler is given.
    pub(super) fn is_called(&self, id: KeyId) -> bool {
        KeyId::of_each_spelling(Kind::Job, self.handlers_key()).contains(&id)
    }

    pub(crate) fn timeout(&self) -> Option<Duration> {
        self.timeout
    }

    /// Whether the key that its handler is given may have another id than the job. A retry's is the first job's key,
    /// and format 4 did not fold a key's case.
    pub(super) fn has_alias(&self) -> bool {
        self.chain.is_some() || self.has_unusual_case
    }

    pub(super) fn attempt(&self) -> Option<&Attempt> {
        if let Phase::Running(attempt) = &self.phase { Some(attempt) } else { None }
    }

    pub(crate) fn rank_when_ready(&self) -> Rank {
        Rank::by_priority(self.priority, self.serial)
    }

    pub(super) fn status(&self, state: JobState, queue: &Name, error: Option<SmolStr>) -> JobStatus {
        let retry_of = if self.is_retry { self.view().retry_of } else { None };
        let retry_of = retry_of.map(|key| Box::new(key.as_str().into()));
        JobStatus {
            state,
            queue: queue.clone(),
            attempts: self.attempts,
            error,
            retry_of,
            errors: Box::default(),
            wait: None,
        }
    }

    pub(super) fn submission(&self) -> EncodedJob {
        EncodedJob(self.body.clone())
    }

    /// Its submission, as a failed or lost job's record keeps it.
    pub(super) fn for_the_record(&self) -> Box<Keyed<JobSpec>> {
        let keep = |payload: &[u8]| match payload.len() {
            ..=COPIED_PAYLOAD_BYTES => Bytes::copy_from_slice(payload),
            _ => self.body.slice_ref(payload),
        };
        Box::new(Keyed { trace: None, ..self.view().into_owned(keep).expect(READABLE) })
    }

    pub(crate) fn dispatch(&self, queue: &Name, outages: &Outages, now: LogTime, timeout: Option<Timeout>) -> Dispatch {
        let Phase::Running(attempt) = &self.phase else { unreachable!("only a running job is dispatched") };
        let JobView { header, payload, .. } = self.view();
        let chain = self.chain.as_deref();
        Dispatch {
            number: attempt.dispatch,
            job: header.key.as_str().into(),
            first_job: chain.map(|chain| Box::new(chain.first_key.clone())),
            queue: queue.clone(),
            payload: self.body.slice_ref(payload),
            attempt: self.attempts.saturating_add(chain.map_or(0, |chain| chain.earlier_attempts)),
            token: attempt.token,
            trace: header.trace.map(Box::new).or_else(|| self.inherited_trace.clone()),
            end_within: attempt.deadline.map(|deadline| outages.time_left(deadline, now)),
            timeout,
        }
    }
}

impl Row for Job {
    fn id(&self) -> KeyId {
        self.id
    }

    fn serial(&self) -> u64 {
        self.serial
    }

    fn body(&self) -> Option<&Bytes> {
        Some(&self.body)
    }

    fn body_mut(&mut self) -> Option<&mut Bytes> {
        Some(&mut self.body)
    }
}

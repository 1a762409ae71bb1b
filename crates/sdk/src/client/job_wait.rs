//! How a batch waits for a worker. Nothing here does I/O.
//!
//! A call that waits has no answer for a long time, so no window could pace it. It therefore asks first for the job as
//! saved, within the window, and then waits with a read. The first answer stands if the read brings none.

use gavel_proto::{Job, JobWait, Problem, reply};

use super::Call;

pub(super) enum Wait {
    /// The call's first answer is its last.
    None,
    AfterAnswer(JobWait),
    /// With the job as it was first answered.
    Reading(Box<Job>),
}

impl Wait {
    /// Takes any wait for a worker out of the call.
    pub(super) fn split_from(call: &mut Call) -> Self {
        match call {
            Call::SubmitJob(_, wait) | Call::GetJob(_, wait)
                if matches!(wait, JobWait::Started | JobWait::Finished) =>
            {
                Self::AfterAnswer(std::mem::replace(wait, JobWait::Saved))
            }
            _ => Self::None,
        }
    }

    /// The read that must follow this answer, if any.
    pub(super) fn read_after(&mut self, answer: &reply::Body) -> Option<Call> {
        let (&mut Self::AfterAnswer(wait), reply::Body::Job(job)) = (&mut *self, answer) else { return None };
        if job.state().is_final() {
            return None;
        }
        *self = Self::Reading(Box::new(job.clone()));
        Some(Call::GetJob(job.key.clone(), wait))
    }

    pub(super) fn is_reading(&self) -> bool {
        matches!(self, Self::Reading(_))
    }

    /// The call's result, given that of its last request.
    pub(super) fn conclude(self, last: Result<reply::Body, Problem>) -> Result<reply::Body, Problem> {
        let Self::Reading(first) = self else { return last };
        Ok(reply::Body::Job(match last {
            Ok(reply::Body::Job(job)) => Job { duplicate: first.duplicate, ..job },
            _ => *first,
        }))
    }
}

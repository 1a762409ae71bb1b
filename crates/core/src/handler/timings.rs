//! What a handler times.

use super::{Action, Call};
use crate::Milestone;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Measure {
    /// From a call's arrival to its answer, if that is no refusal.
    Call(Operation),
    Stage(Stage),
}

/// What a call does, and how far it waits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operation {
    TransactionSaved,
    TransactionDecided,
    TransactionApplied,
    JobSaved,
    JobStarted,
    JobFinished,
    Read,
    Watch,
    Cancel,
}

/// One part of a call's wait at its home. Each is timed for a sample: some calls, or the first of each parcel or frame.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stage {
    /// From its arrival until its key has been looked up.
    Check,
    /// Until its parcel is sealed.
    Gather,
    /// Until this replica knows that the parcel is committed.
    Commit,
    /// Until the handler has the verdict.
    Apply,
    /// Until its key has got as far as it asked.
    Outcome,
    /// Until a frame takes the answer.
    Reply,
}

impl Stage {
    pub const ALL: [(Self, &str); 6] = [
        (Self::Check, "check"),
        (Self::Gather, "gather"),
        (Self::Commit, "commit"),
        (Self::Apply, "apply"),
        (Self::Outcome, "outcome"),
        (Self::Reply, "reply"),
    ];
}

impl Operation {
    pub const ALL: [(Self, &str); 9] = [
        (Self::TransactionSaved, "transaction_saved"),
        (Self::TransactionDecided, "transaction_decided"),
        (Self::TransactionApplied, "transaction_applied"),
        (Self::JobSaved, "job_saved"),
        (Self::JobStarted, "job_started"),
        (Self::JobFinished, "job_finished"),
        (Self::Read, "read"),
        (Self::Watch, "watch"),
        (Self::Cancel, "cancel"),
    ];

    pub(super) fn of(call: &Call) -> Option<Self> {
        Some(match (&call.action, call.until) {
            (Action::Begin(_), Milestone::Saved) => Self::TransactionSaved,
            (Action::Begin(_), Milestone::Underway) => Self::TransactionDecided,
            (Action::Begin(_), Milestone::Finished) => Self::TransactionApplied,
            (Action::Resolve(_), _) => return None,
            (Action::Enqueue(_), Milestone::Saved) | (Action::Retry(..), _) => Self::JobSaved,
            (Action::Enqueue(_), Milestone::Underway) => Self::JobStarted,
            (Action::Enqueue(_), Milestone::Finished) => Self::JobFinished,
            (Action::Read, Milestone::Saved) => Self::Read,
            (Action::Read, _) => Self::Watch,
            (Action::Cancel, _) => Self::Cancel,
        })
    }
}

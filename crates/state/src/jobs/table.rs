//! All that can happen to an attempt, as one table. From cluster version 8 on.
//!
//! An attempt has one row (`rows`), whose [`Stage`] only [`step`] decides. A transport turns messages into [`Event`]s,
//! and `steps` carries the answer out. Every deadline counts time served.
//!
//! ```text
//! Sent -> Running -> Overdue -> Stopping -> Lingering -> over
//!            ^          ^
//!            +- Silent -+
//! ```
//!
//! - An attempt counts against its key, its worker's slots and `max_running` while its handler may run under a lease.
//! - A transaction that would complete an attempt only holds its ending back.
//! - Attempts from before the raise finish by the rules in `stops` and `lapses`.

mod rows;
mod steps;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub(crate) use rows::{Process, Table, TableRows};

use super::{START_WITHIN, STOP_WITHIN};
use crate::{BulkId, Ending};

/// A take's lease may last for hours, which a job that has timed out must not wait for.
const LONGEST_WAIT_FOR_A_CALL: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// Its worker begins only once it has confirmed it.
    Sent,
    Running,
    /// Its timeout has passed, and the cluster has not said so.
    Overdue,
    /// It has timed out, and its worker has been told. A result still counts.
    Stopping,
    /// Its worker may be gone, or may return with a result.
    Silent(Silence),
    /// Its ending is recorded, and its handler has yet to stop.
    Lingering,
    /// It has been cancelled, perhaps in bulk. But its worker had ended it first, and is to say how again.
    Recalled(Option<BulkId>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Silence {
    /// How the attempt ends if the worker stays away.
    loss: Ending,
    was_overdue: bool,
    job: Standing,
    /// A call of its worker's has been refused, so a failure that follows only says that the handler has stopped.
    is_turned_away: bool,
}

/// Where a silent attempt's job is.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Standing {
    /// Still running, because the loss would end it for good, or a transaction may complete it.
    Open,
    /// Running only for a transaction, in a queue that has no room for it.
    Surplus,
    /// Waiting for another worker.
    Released,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Event {
    /// A heartbeat, or a claim that resumes its session.
    Life,
    /// Its worker has yet to call the handler, and is about to.
    Begin,
    Report(Ending),
    Timeout,
    /// The deadline of its stage.
    Due,
    /// With the ending that this loss would be.
    LeaseEnded(Ending),
    /// A transaction would complete it.
    Completing,
    /// That has aborted, and no ending was held back.
    Aborted,
    /// That has aborted, and held back both a cancellation and an earlier ending that there was no room to keep.
    CancelledBehindAnEnding(Option<BulkId>),
    /// Its job, which was waiting, has started again or finished.
    Superseded,
    /// Its session has ended, so its worker cannot return.
    Abandoned,
    /// The cluster ends it: by a cancellation, a commit, or the end of its session.
    End {
        ending: Ending,
        may_still_run: bool,
    },
}

/// What the table needs to know besides the stage.
#[derive(Clone, Copy, Debug)]
struct Facts {
    /// The lease of a worker that polls. That learns of a timeout only by a refused call. One on a stream times its
    /// handler itself, and its reports say so.
    polls_with: Option<Duration>,
    lease: Duration,
    /// How many handlers its worker's process has.
    company: u32,
    is_pinned: bool,
    /// Its worker's lease holds.
    is_leased: bool,
    /// Its job is in memory, and its worker can still have a session.
    can_stand: bool,
    /// Its queue's limits allow it to run.
    has_room: bool,
}

#[derive(Debug, PartialEq)]
enum Step {
    Stay,
    /// It runs, with its whole timeout.
    Start,
    /// It is in this stage, for so long at most.
    Wait(Stage, Duration),
    /// It is silent, and its job is released unless that would gain nothing.
    FallSilent(Ending),
    /// It is silent still, and its job is released again on the same terms.
    Release,
    /// Its job runs again for the transaction's sake, and it stays silent.
    Reopen(Standing),
    /// It has its former stage, in which the event happens again.
    Return,
    /// It stays silent for so long at most, which leaves time for a result.
    TurnAway(Duration),
    RenewLease,
    EndLease,
    /// It was never confirmed, which costs the job nothing, and counts against the worker.
    TakeBack,
    /// The ending is recorded, or held back. The attempt then lingers, or is over.
    End {
        ending: Ending,
        lingers: bool,
    },
    Linger,
    Over,
}

fn step(stage: &Stage, event: &Event, facts: Facts) -> Step {
    use {Event::*, Stage::*};

    let Facts { polls_with, lease, company, is_pinned, is_leased, .. } = facts;
    let polls = polls_with.is_some();
    let end =
        |ending: &Ending, may_still_run| Step::End { ending: ending.clone(), lingers: may_still_run && is_leased };

    match (stage, event) {
        (
            Sent | Running | Overdue | Stopping | Silent(Silence { job: Standing::Open | Standing::Surplus, .. }),
            End { ending, may_still_run },
        ) => end(ending, *may_still_run),
        (Silent(silence), _) => step_in_silence(silence, event, facts),

        (Running, CancelledBehindAnEnding(bulk)) => Step::Wait(Recalled(*bulk), STOP_WITHIN),
        (Recalled(_), Report(ending)) if ending.is_result() => end(ending, false),
        (Recalled(_), Life | End { ending: Ending::Cancelled, .. }) => Step::Stay,
        (Recalled(_), Report(_) | Due | LeaseEnded(_) | End { .. }) => end(&Ending::Cancelled, false),

        (Sent | Running | Overdue, Begin) => Step::Start,
        // Its timeout has yet to start. The deadline is for a worker that repeats its take for ever.
        (Sent, Timeout) => Step::Wait(Sent, START_WITHIN + lease),
        (Sent, Due | LeaseEnded(_)) => Step::TakeBack,

        (Running, Timeout) => Step::Wait(Overdue, facts.patience()),
        (Running | Overdue, LeaseEnded(loss)) => Step::FallSilent(loss.clone()),
        // A handler that was to stop may have failed for that very reason.
        (Overdue | Stopping, Report(ending)) if polls && !ending.is_result() => end(&Ending::TimedOut, false),
        (Running | Overdue | Stopping, Report(ending)) => end(ending, *ending == Ending::Overran),

        (Overdue, Life) if polls && !is_pinned => Step::Wait(Stopping, lease),
        (Overdue, Due) if !polls => Step::Wait(Stopping, STOP_WITHIN),
        (Overdue, Due) if is_pinned => Step::Wait(Overdue, facts.patience()),
        // A worker that polls dies in silence, and any of its jobs may have killed it.
        (Overdue, Due) if company > 1 => Step::FallSilent(Ending::lost_among(company)),
        (Overdue, Due) => Step::FallSilent(Ending::TimedOut),

        (Stopping, Due) if polls => end(&Ending::Overran, true),
        (Stopping, Due | LeaseEnded(_)) => end(&Ending::TimedOut, false),

        (Lingering, Life) if polls && is_leased => Step::RenewLease,
        // It still counts as company, since its neighbours' leases may be about to end too.
        (Lingering, LeaseEnded(_)) if polls => Step::EndLease,
        // Its worker repeats that after every claim.
        (Lingering, Report(Ending::Overran)) => Step::Stay,
        (Lingering, Report(_) | Due | LeaseEnded(_)) => Step::Over,

        (Sent | Running | Overdue | Stopping | Lingering, Life)
        | (Running | Overdue | Stopping, Completing | Aborted)
        | (Overdue | Stopping, Timeout)
        | (Stopping, Begin)
        | (Lingering, Superseded) => Step::Stay,

        (Sent, Report(_) | Completing | Aborted)
        | (Running, Due)
        | (Sent | Overdue | Stopping | Lingering, CancelledBehindAnEnding(_))
        | (_, Abandoned)
        | (Recalled(_), Begin | Timeout | Completing | Aborted | Superseded | CancelledBehindAnEnding(_))
        | (Sent | Running | Overdue | Stopping, Superseded)
        | (Lingering, Begin | Timeout | Completing | Aborted | End { .. }) => {
            unreachable!("{event:?} cannot happen to an attempt that is {stage:?}")
        }
    }
}

fn step_in_silence(silence: &Silence, event: &Event, facts: Facts) -> Step {
    use {Event::*, Standing::*};

    let &Silence { ref loss, job, is_turned_away, .. } = silence;
    let Facts { lease, is_pinned, is_leased, can_stand, .. } = facts;
    let polls = facts.polls_with.is_some();
    let is_back = !polls && is_leased;
    let may_run = can_stand && !is_turned_away && (job == Open || (job == Released && facts.has_room));
    let give_up = || if job == Released { Step::Over } else { Step::End { ending: loss.clone(), lingers: false } };

    match (job, event) {
        (_, Life | Begin) if may_run => Step::Return,
        (_, Life | Begin) if is_pinned => Step::Stay,
        (_, Life | Begin) if !is_turned_away => Step::TurnAway(if polls { STOP_WITHIN } else { lease }),
        (_, Life | Begin) if is_leased => Step::RenewLease,
        (_, Life | Begin | Timeout) => Step::Stay,

        // An attempt that is only ending needs no room.
        (_, Report(ending)) if can_stand && (ending.is_result() || !is_turned_away) => Step::Return,
        // The call may be repeated once its job is back from the shelf.
        (_, Report(ending)) if polls && ending.is_result() => Step::Stay,
        (_, Report(_) | Due) => give_up(),
        (_, LeaseEnded(_)) => Step::EndLease,

        (Released, Completing) if !can_stand => Step::Stay,
        (Released, Completing) if may_run && is_back => Step::Return,
        (Released, Completing) => Step::Reopen(if may_run { Open } else { Surplus }),
        (Open | Surplus, Completing) => Step::Stay,
        // A worker that is back has been told that the attempt stands, and cannot be told so twice.
        (Open, Aborted) if is_back => Step::Return,
        (Surplus, Aborted) if is_back => give_up(),
        (Open | Surplus, Aborted) => Step::Release,

        (Released, Superseded) if polls && is_leased => Step::Linger,
        (Released, Superseded | Abandoned) => Step::Over,
        // It ends with the session's other running attempts.
        (Open | Surplus, Abandoned) => Step::Stay,

        (Open | Surplus, Superseded) | (Released, Aborted) | (_, End { .. } | CancelledBehindAnEnding(_)) => {
            unreachable!("{event:?} cannot happen to a silent attempt whose job is {job:?}")
        }
    }
}

impl Facts {
    /// How long an attempt may be overdue.
    fn patience(self) -> Duration {
        match self.polls_with {
            None => START_WITHIN + self.lease,
            // Whose fault it is turns on the next heartbeat, which a worker sends five times in its own lease.
            Some(own) if self.company > 1 => self.lease.max((own / 4).min(LONGEST_WAIT_FOR_A_CALL)),
            Some(_) => self.lease,
        }
    }
}

impl Ending {
    fn is_result(&self) -> bool {
        matches!(self, Self::Succeeded(_))
    }
}

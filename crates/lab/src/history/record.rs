//! The things that a process writes down.

use gavel_sdk::{AbortCause, Code, Job, JobState, Transaction, TransactionState};
use serde::{Deserialize, Serialize};

use crate::{clock::Micros, script::Op, workload::Node};

/// Opens every file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
    pub node: Node,
    pub started: Micros,
    /// How far this process's clock may be from the run's.
    pub clock_error: Micros,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    /// The warm-up starts at this moment.
    Began(Micros),
    /// A call has returned.
    Call(Op, Call),
    /// A fault has dropped the connection of a client that was waiting for answers.
    Interrupted {
        client: u32,
    },

    /// A message has reached a shard or worker, whatever it will make of it. Its items follow.
    Message {
        to: u32,
        epoch: u32,
    },
    Item(Op, Step),
    /// A shard or worker is acting on an item that came in `epoch`.
    Acted {
        by: u32,
        op: Op,
        epoch: u32,
        act: Act,
    },

    /// What a shard found on its disk when it started.
    Opened {
        shard: u32,
        position: u64,
    },
    /// A shard's acts so far are on its disk.
    Saved {
        shard: u32,
        position: u64,
    },
    Quarantined {
        shard: u32,
    },
    /// As a shard shuts down: one item in its data, as a change from the initial stock.
    Level {
        shard: u32,
        item: u32,
        change: i64,
        reserved: u64,
    },
    /// As a shard shuts down: the parts that it still holds, and how many messages its fence has turned away.
    Ledger {
        shard: u32,
        prepared: u64,
        fenced: u64,
    },

    /// The key was in a dead replica's files, when the fault with this number searched them.
    Found {
        op: Op,
        fault: u32,
    },
    /// The process has ended in good order, so the file is whole.
    Closed,
    /// A connection has begun to open a stream, if only to see whether another gateway serves.
    StreamAttempted,
    /// A connection has changed to a new stream.
    StreamAdopted,
    /// As a load process ends: how many tries the cluster refused for the moment, whether or not they were retried.
    Refusals(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub purpose: Purpose,
    /// Set if only this replica was asked.
    pub replica: Option<u8>,
    /// Set if only this gateway was asked.
    pub gateway: Option<u8>,
    /// From when it was due until it was sent, and from then until it returned.
    pub late_us: u32,
    pub took_us: u32,
    pub answer: Answer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Submit,
    /// Submit, and never retry.
    SubmitOnce,
    Repeat,
    /// The same key with another body.
    Misuse,
    Read,
    /// A read after the load has ended, which waits for the work to finish.
    FinalRead,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Transaction(TransactionStatus),
    Job(JobStatus),
    /// A [`Code`].
    Problem(u8),
    /// A probe heard nothing from its replica.
    Silence,
    /// An answer about another key, or in a state that does not exist.
    Nonsense,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TransactionStatus {
    /// `None` while pending.
    pub committed: Option<bool>,
    pub timed_out: bool,
    pub applied: bool,
    pub duplicate: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobStatus {
    /// A [`JobState`].
    pub state: u8,
    pub attempts: u16,
    pub duplicate: bool,
    /// A lab worker's result is its attempt's token, so this says which attempt counted.
    pub result: u64,
}

/// An item of a message. A digest is the CRC-32 of the payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    Prepare { digest: u32 },
    Decide { commit: bool },
    Dispatch { attempt: u16, token: u64, digest: u32 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Act {
    Vote { yes: bool },
    Apply { commit: bool },
    Start { attempt: u16, token: u64 },
}

impl Purpose {
    pub fn is_read(self) -> bool {
        matches!(self, Self::Read | Self::FinalRead)
    }

    /// Whether it is the call that was meant to create the operation.
    pub fn is_original(self) -> bool {
        matches!(self, Self::Submit | Self::SubmitOnce)
    }
}

impl Answer {
    pub fn problem(code: Code) -> Self {
        Self::Problem(code as u8)
    }

    pub fn of_transaction(key: &str, transaction: &Transaction) -> Self {
        let committed = match transaction.state() {
            _ if transaction.key != key => return Self::Nonsense,
            TransactionState::Unspecified => return Self::Nonsense,
            TransactionState::Pending => None,
            state => Some(state == TransactionState::Committed),
        };
        let timed_out = transaction.abort_cause() == AbortCause::TimedOut;
        let Transaction { applied, duplicate, .. } = *transaction;
        Self::Transaction(TransactionStatus { committed, timed_out, applied, duplicate })
    }

    pub fn of_job(key: &str, job: &Job) -> Self {
        if job.key != key || job.state() == JobState::Unspecified {
            return Self::Nonsense;
        }
        let result = job.result[..].try_into().map_or(0, u64::from_le_bytes);
        Self::Job(JobStatus { state: job.state as u8, attempts: job.attempts as u16, duplicate: job.duplicate, result })
    }

    pub fn code(self) -> Option<Code> {
        if let Self::Problem(code) = self { Code::try_from(i32::from(code)).ok() } else { None }
    }

    /// Whether it says that the operation is on record.
    pub fn is_saved(self) -> bool {
        matches!(self, Self::Transaction(_) | Self::Job(_))
    }

    /// Whether it says that nothing more will happen to the operation.
    pub fn is_finished(self) -> bool {
        match self {
            Self::Transaction(status) => status.committed.is_some() && status.applied,
            Self::Job(status) => !matches!(status.state(), JobState::Waiting | JobState::Running),
            _ => false,
        }
    }

    pub fn is_pending_transaction(self) -> bool {
        matches!(self, Self::Transaction(TransactionStatus { committed: None, .. }))
    }

    pub fn is_duplicate(self) -> bool {
        match self {
            Self::Transaction(status) => status.duplicate,
            Self::Job(status) => status.duplicate,
            _ => false,
        }
    }
}

impl JobStatus {
    pub fn state(self) -> JobState {
        JobState::try_from(i32::from(self.state)).unwrap_or_default()
    }
}

//! What the load of a workload's `[controls]` asked for and saw. It all comes from one process, so its times compare exactly.

use std::{collections::BTreeMap, fs, ops::Range, path::Path};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::{clock::Micros, workload::Control};

const FILE: &str = "controls.json";

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ControlHistory {
    pub jobs: BTreeMap<String, JobHistory>,
    /// From when a pause had been answered until its resumption was sent.
    pub pauses: Vec<Range<Micros>>,
    pub schedules: BTreeMap<String, ScheduleHistory>,
    /// Changes to queues and schedules, each of which may have left a record among the keys, and those that must have.
    pub changes_sent: u64,
    pub changes_recorded: u64,
    /// Calls that were refused for good, and participants that stopped.
    pub errors: Vec<String>,
}

/// What a job asks of the cluster and of its worker.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub control: Control,
    pub priority: i32,
    /// A key's number, and its limit.
    pub concurrency: Option<(u32, u32)>,
    pub timeout: Option<Micros>,
    pub run_ms: u64,
    /// What the first attempt does after that long, and what any later one does.
    pub deeds: [Deed; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Deed {
    Succeed,
    Fail,
    FailForGood,
    Hang,
    /// Completes the job by a transaction.
    Complete,
    /// Tries that with a part that its shard refuses.
    CompleteInVain,
    /// Tries that with the first attempt's token, and then with its own.
    CompleteTwice,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct JobHistory {
    pub plan: Plan,
    pub sent: Micros,
    pub saved: Option<Micros>,
    pub attempts: Vec<AttemptHistory>,
    pub cancellation_answered: Option<Micros>,
    /// Each final state that was reported. The last is from after the faults, if `was_read_back`.
    pub outcomes: Vec<Outcome>,
    pub was_read_back: bool,
}

/// A result or an error holds the token of the attempt that gave it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Succeeded(u64),
    FailedForGood(u64),
    TimedOut,
    Cancelled,
    Other(String),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AttemptHistory {
    pub number: u32,
    pub token: u64,
    /// When its handler was called.
    pub started: Micros,
    /// When that returned or was dropped.
    pub ended: Option<Micros>,
    /// Whether the transaction that would complete it committed, if one was decided.
    pub committed: Option<bool>,
    /// When the shard applied that commit, which is before the cluster heard so.
    pub applied: Option<Micros>,
}

/// It ticks at every whole second.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ScheduleHistory {
    /// From when it was first sent until its deletion had been answered.
    pub may_tick: Range<Micros>,
    /// From when it had been saved until the load ended.
    pub must_tick: Range<Micros>,
    pub attempts: Vec<TickAttempt>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TickAttempt {
    pub key: String,
    pub tick: Micros,
    pub number: u32,
    pub started: Micros,
}

impl Plan {
    pub fn deed(&self, attempt: u32) -> Deed {
        self.deeds[usize::from(attempt > 1)]
    }
}

impl JobHistory {
    pub fn new(plan: Plan, sent: Micros) -> Self {
        let (attempts, outcomes) = Default::default();
        Self { plan, sent, saved: None, attempts, cancellation_answered: None, outcomes, was_read_back: false }
    }
}

impl ControlHistory {
    pub fn read(folder: &Path) -> Result<Self> {
        let path = folder.join(FILE);
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn write(&self, folder: &Path) -> Result<()> {
        let path = folder.join(FILE);
        fs::write(&path, serde_json::to_vec(self)?).with_context(|| format!("cannot write {}", path.display()))
    }
}

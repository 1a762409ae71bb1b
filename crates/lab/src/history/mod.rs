//! What a run leaves behind for the checker.
//!
//! Each life of each load, shard and worker process writes one binary file of [`Record`]s. Whoever ran the cluster
//! adds [`Observations`]: the faults, and what the replicas said of themselves.

pub mod controls;
mod file;
mod observations;
mod record;

pub use file::{EXTENSION, Reader, Recorder};
pub use observations::{
    Audit, Commit, Exit, FloodCounts, GatewaySample, HostSecond, Injected, Machine, ON_TIME_WITHIN, Observations, Pool,
    Sample, StageWaits, Stages, ThreadTime,
};
#[cfg(test)]
pub use record::TransactionStatus;
pub use record::{Act, Answer, Call, Header, JobStatus, Purpose, Record, Step};

/// The names of things in a run's directory.
pub const WORKLOAD_FILE: &str = "as-run.toml";
pub const HISTORY_FOLDER: &str = "history";
pub const OBSERVATIONS_FILE: &str = "observations.json";

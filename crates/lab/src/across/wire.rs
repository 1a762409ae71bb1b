//! All that passes between machines: datagrams about time and progress, and one stream of records from each share.

use std::{
    fmt,
    io::{Read, Write},
};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    clock::{Micros, SECOND},
    history::{Injected, Machine, Observations},
};

pub const DATAGRAM_BYTES: usize = 512;
/// Long enough for a machine to restart.
pub const LOST_AFTER: Micros = 180 * SECOND;
const MOST_ACCOUNT_BYTES: u64 = 256 << 20;

/// How far a share has come. It passes at once through a stage that asks nothing of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    Started,
    /// Its replica or gateway takes writes.
    Serving,
    /// Its replica knows of every shard and worker.
    Joined,
    /// Its clients are connected, and their keys preloaded.
    Ready,
    /// The load has ended, and its calls have returned.
    Answered,
    /// Its replica has no work left, or the time for that is up.
    Drained,
    ReadBack,
    Audited,
    /// Its shards and workers have ended.
    Stopped,
}

#[derive(Serialize, Deserialize)]
pub struct Ping {
    pub share: u32,
    pub stage: Stage,
    /// On the share's own clock.
    pub sent: Micros,
    pub fingerprint: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Pong {
    pub sent: Micros,
    /// On the merging machine's clock, which is the run's.
    pub answered: Micros,
    pub fingerprint: u32,
    pub run: RunId,
    /// For each stage that every share has reached: when the last one did.
    pub reached: Vec<Micros>,
    /// The first share to have failed or fallen silent.
    pub failed: Option<u32>,
}

/// Tells one run from another, and names its cluster, folders and witnesses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunId {
    second: i64,
    /// Runs that are started together can read the same microsecond.
    chance: u32,
}

impl RunId {
    pub fn new(began: Micros) -> Self {
        Self { second: began / SECOND, chance: rand::random() }
    }
}

impl fmt::Display for RunId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{:08x}", self.second, self.chance)
    }
}

impl Pong {
    pub fn is_over(&self) -> bool {
        self.failed.is_some() || self.reached.len() > Stage::Stopped as usize
    }
}

/// What a share saw, in the run's time. Its history files follow it, each after its length.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Account {
    pub run: RunId,
    pub share: u32,
    pub machine: Machine,
    /// Its faults are below instead, each with its number in the workload.
    pub observations: Observations,
    pub faults: Vec<(usize, Injected)>,
    pub error: Option<String>,
    pub histories: usize,
}

pub fn write_length(output: &mut impl Write, length: u64) -> Result<()> {
    Ok(output.write_all(&length.to_le_bytes())?)
}

pub fn read_length(input: &mut impl Read) -> Result<u64> {
    let mut length = [0; 8];
    input.read_exact(&mut length)?;
    Ok(u64::from_le_bytes(length))
}

pub fn write_json(output: &mut impl Write, value: &impl Serialize) -> Result<()> {
    let json = serde_json::to_vec(value)?;
    write_length(output, json.len() as u64)?;
    Ok(output.write_all(&json)?)
}

pub fn read_json<T: DeserializeOwned>(input: &mut impl Read) -> Result<T> {
    let length = read_length(input)?;
    ensure!(length <= MOST_ACCOUNT_BYTES, "this is not from a share");
    Ok(serde_json::from_reader(input.take(length))?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_that_begin_in_one_microsecond_have_different_names() {
        assert_ne!(RunId::new(SECOND).to_string(), RunId::new(SECOND).to_string());
    }
}

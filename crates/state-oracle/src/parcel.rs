//! Commands on their way to the log. Nothing outside this crate knows how they are encoded.

use bytes::Bytes;
use gavel_types::BootId;
use serde::{Deserialize, Serialize};

use super::{Command, Outgoing};

/// Commands from one handler, encoded there and not opened until they are applied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parcel {
    pub origin: BootId,
    pub number: u64,
    /// How many of the commands submit a transaction or a job.
    pub operations: u32,
    /// The commands' [`steps`](super::CommandOf::steps) together.
    pub steps: u32,
    pub commands: Bytes,
}

impl Parcel {
    pub fn commands(&self) -> impl Iterator<Item = postcard::Result<Command>> {
        let mut rest = &self.commands[..];
        std::iter::from_fn(move || {
            let bytes = std::mem::take(&mut rest);
            (!bytes.is_empty()).then(|| {
                let command;
                (command, rest) = postcard::take_from_bytes(bytes)?;
                Ok(command)
            })
        })
    }
}

/// A writer keeps at most this much of its buffer from one parcel to the next.
const KEPT_BYTES: usize = 128 << 10;

/// Gathers commands for the next [`Parcel`].
#[derive(Debug, Default)]
pub struct ParcelWriter {
    commands: Vec<u8>,
    operations: u32,
    steps: usize,
}

impl ParcelWriter {
    pub fn push(&mut self, command: &Outgoing) {
        let commands = std::mem::take(&mut self.commands);
        self.commands = postcard::to_extend(command, commands).expect("commands always encode");
        self.operations +=
            u32::from(matches!(command, Outgoing::Begin(..) | Outgoing::BeginFor(..) | Outgoing::Enqueue(..)));
        self.steps += command.steps();
    }

    pub fn append(&mut self, other: &Self) {
        self.commands.extend_from_slice(&other.commands);
        self.operations += other.operations;
        self.steps += other.steps;
    }

    pub fn bytes(&self) -> usize {
        self.commands.len()
    }

    pub fn steps(&self) -> usize {
        self.steps
    }

    /// For commands that must wait, whose memory is counted by their [`bytes`](Self::bytes).
    pub fn shrink_to_fit(&mut self) {
        self.commands.shrink_to_fit();
    }

    pub fn seal(&mut self, origin: BootId, number: u64) -> Parcel {
        // The buffer stays, since it is warm and already big enough.
        let commands = Bytes::copy_from_slice(&self.commands);
        self.commands.clear();
        self.commands.shrink_to(KEPT_BYTES);
        let (operations, steps) = (std::mem::take(&mut self.operations), std::mem::take(&mut self.steps) as u32);
        Parcel { origin, number, operations, steps, commands }
    }
}

//! Reads the segments that format 4 wrote. The log goes on in a new segment, so no file holds both formats.

use gavel_core::{
    Index, Position,
    consensus::{Entry, Write},
};
use gavel_format4::{consensus as old, convert};
use serde::{Deserialize, Serialize};

use super::{Mark, segment::Preamble};
use crate::{Seal, frame};

#[derive(Serialize, Deserialize)]
struct OldPreamble {
    number: u64,
    before: OldSummary,
}

#[derive(Serialize, Deserialize)]
struct OldSummary {
    mark: Mark,
    hard: old::HardState,
    last: Position,
    restarted_after: Index,
}

pub(super) fn take_preamble(seal: &Seal, bytes: &mut &[u8]) -> Option<Preamble> {
    seal.take_inherited::<OldPreamble>(bytes).map(|preamble| convert(&preamble))
}

/// The entries' data stays as it is: the state knows what to do with it.
pub(super) fn take_write(bytes: &mut &[u8], seed: u32) -> Option<(Write, u32)> {
    let (old::Write { hard, restart_after, entries }, checksum) = frame::take(bytes, seed)?;
    let entry = |old::Entry { position, data }| Entry { position: convert(&position), data };
    let entries = entries.into_iter().map(entry).collect();
    Some((Write { hard: convert(&hard), restart_after: convert(&restart_after), entries }, checksum))
}

//! Turns one process's records into events that can be judged apart from their order in the file.
//!
//! Two things depend on that order. A message is stale if one of a higher epoch had come before it, in this life or
//! an earlier one. And a shard's act counts only if its batch survived, which the position at a later start shows.

use std::{collections::BTreeMap, mem};

use anyhow::Result;
use foldhash::HashMap;

use super::trail::{Acted, Arrived, Event, What};
use crate::{
    clock::Micros,
    history::{Reader, Record},
    workload::Kind,
};

/// For one life of a process: the lowest position at which each shard was later found. What lay beyond was lost.
pub type Rollbacks = BTreeMap<u32, u64>;

/// The newest epoch that has reached each participant, worked out without asking its own fence.
#[derive(Default)]
pub struct Fences(HashMap<u32, u32>);

impl Fences {
    pub fn is_stale(&mut self, participant: u32, epoch: u32) -> bool {
        let newest = self.0.entry(participant).or_default();
        *newest = epoch.max(*newest);
        epoch < *newest
    }
}

/// A shard's acts since its last save.
#[derive(Default)]
struct Batch {
    after_position: u64,
    acts: Vec<Event>,
}

impl Batch {
    fn close(&mut self, kept: bool, saved_at: Option<Micros>, emit: &mut impl FnMut(Event)) {
        for mut event in self.acts.drain(..) {
            if let What::Acted(acted) = &mut event.what {
                acted.kept = kept;
                acted.saving_us = saved_at.map_or(0, |at| (at - event.at) as u32);
            }
            emit(event);
        }
    }
}

pub fn replay(lives: &[Reader], rollbacks: &[Rollbacks], mut emit: impl FnMut(Event)) -> Result<()> {
    let mut fences = Fences::default();
    let mut batches = HashMap::<u32, Batch>::default();
    for (life, rollbacks) in lives.iter().zip(rollbacks) {
        let survived_to = |shard| rollbacks.get(&shard).copied().unwrap_or(u64::MAX);
        let mut message = (0, 0, false);
        life.for_each(|at, record| match record {
            Record::Call(op, call) => emit(Event { op, at, what: What::Call(call) }),
            Record::Found { op, fault } => emit(Event { op, at, what: What::Found { fault } }),
            Record::Message { to, epoch } => message = (to, epoch, fences.is_stale(to, epoch)),
            Record::Item(op, step) => {
                let (to, epoch, is_stale) = message;
                emit(Event { op, at, what: What::Arrived(Arrived { to, epoch, is_stale, step }) });
            }
            Record::Acted { by, op, epoch, act } => {
                let event = Event { op, at, what: What::Acted(Acted { by, epoch, act, kept: true, saving_us: 0 }) };
                match life.header.node.kind {
                    Kind::Shard => batches.entry(by).or_default().acts.push(event),
                    _ => emit(event),
                }
            }
            Record::Opened { shard, position } => batches.entry(shard).or_default().after_position = position,
            Record::Saved { shard, position } => {
                let batch = batches.entry(shard).or_default();
                batch.close(position <= survived_to(shard), Some(at), &mut emit);
                batch.after_position = position;
            }
            _ => {}
        })?;
        // The process died around a save. A batch is atomic, so any progress means that all of it was saved.
        for (shard, mut batch) in mem::take(&mut batches) {
            batch.close(survived_to(shard) > batch.after_position, None, &mut emit);
        }
    }
    Ok(())
}

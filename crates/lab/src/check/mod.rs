//! Checks a run's history against each promise, key by key.
//!
//! The evidence is what clients sent and got back, and what shards and workers received and did. `survey` reads it
//! once for what concerns whole processes. `replay` then turns it into events, which are sorted by key, so that each
//! key's whole trail is judged in one place: by `submission`, and by `transaction` or `job`. A history too large for
//! memory is replayed several times, each time for a different share of the keys.

mod group;
mod job;
mod majority;
mod replay;
mod replicas;
mod service;
mod stock;
mod submission;
mod survey;
mod tally;
mod trail;
mod transaction;

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result};
use rayon::prelude::*;

use self::{
    group::Group,
    majority::Majorities,
    stock::Stock,
    trail::{Event, Trail},
};
pub use self::{
    survey::Survey,
    tally::{Counts, Promise, Tally, Timing, Violation},
};
use crate::{
    clock::{self, Micros},
    history::{EXTENSION, HISTORY_FOLDER, OBSERVATIONS_FILE, Observations, Reader, WORKLOAD_FILE},
    script::Script,
    workload::{Node, Workload},
};

/// About 5 GiB, while they are being sorted.
const EVENTS_PER_PASS: u64 = 48_000_000;
/// Each pass sorts its events in this many independent piles.
const PILES: usize = 256;

/// A run's directory.
pub struct Evidence {
    pub script: Script,
    pub observations: Observations,
    /// Each process's files, one for each of its lives, oldest first.
    processes: BTreeMap<Node, Vec<Reader>>,
}

pub struct Findings {
    pub survey: Survey,
    pub tally: Tally,
}

impl Evidence {
    pub fn open(directory: &Path) -> Result<Self> {
        let workload = Workload::read(&directory.join(WORKLOAD_FILE), &[], 1.0);
        let script = Script::new(workload.context("this is not the directory of a run")?);
        let mut processes = BTreeMap::<_, Vec<Reader>>::new();
        let folder = directory.join(HISTORY_FOLDER);
        for entry in fs::read_dir(&folder).with_context(|| format!("cannot list {}", folder.display()))? {
            let path = entry?.path();
            if path.extension() == Some(EXTENSION.as_ref())
                && let Some(life) = Reader::open(path)?
            {
                processes.entry(life.header.node).or_default().push(life);
            }
        }
        processes.values_mut().for_each(|lives| lives.sort_by_key(|life| life.header.started));
        Ok(Self { script, observations: Observations::read(&directory.join(OBSERVATIONS_FILE))?, processes })
    }
}

/// What judging one key needs to know of the whole run.
struct Court<'a> {
    script: &'a Script,
    observations: &'a Observations,
    group: Group,
    majorities: Majorities,
    stock: Stock,
    began: Micros,
    drained_by: Micros,
    /// Two processes' times are in a known order only if they differ by more than this.
    slack: Micros,
}

pub fn check(evidence: &Evidence) -> Result<Findings> {
    check_in_passes(evidence, EVENTS_PER_PASS)
}

fn check_in_passes(evidence: &Evidence, events_per_pass: u64) -> Result<Findings> {
    let Evidence { script, observations, processes } = evidence;
    let workload = &script.workload;
    let (stock, mut tally) = (Stock::new(workload.cluster.shards), Tally::default());
    let survey = Survey::take(evidence, &stock, &mut tally)?;
    let group = Group::new(workload.cluster.replicas, &observations.faults);
    let court = Court {
        script,
        observations,
        majorities: Majorities::new(&group, &observations.faults),
        group,
        stock,
        began: survey.began,
        drained_by: survey.began + clock::from_seconds(workload.load_s() + workload.drain_s),
        slack: 2 * processes.values().flatten().map(|life| life.header.clock_error).max().unwrap_or(0),
    };
    let passes = survey.events.div_ceil(events_per_pass);
    for pass in 0..passes {
        let piles = gather(evidence, &survey, pass, passes)?;
        tally.absorb_all(piles.into_par_iter().map(|pile| judge_pile(&court, pile)).collect());
    }
    tally.sort();
    court.stock.check(&mut tally);
    service::check(&court, &mut tally);
    replicas::check(workload, observations, &court.group, &mut tally);
    Ok(Findings { survey, tally })
}

/// One pass's events: for each pile, the pieces that different threads collected.
fn gather(evidence: &Evidence, survey: &Survey, pass: u64, passes: u64) -> Result<Vec<Vec<Vec<Event>>>> {
    let replay = |mut piles: Vec<Vec<Event>>, (node, lives): (&Node, &Vec<Reader>)| {
        replay::replay(lives, &survey.rollbacks[node], |event| {
            let hash = event.op.submitted().hash(0);
            if hash / PILES as u64 % passes == pass {
                piles[hash as usize % PILES].push(event);
            }
        })?;
        Ok(piles)
    };
    let collected = evidence.processes.par_iter().try_fold(|| vec![Vec::new(); PILES], replay);
    let mut piles = vec![Vec::new(); PILES];
    for pieces in collected.collect::<Result<Vec<_>>>()? {
        piles.iter_mut().zip(pieces).for_each(|(pile, piece)| pile.push(piece));
    }
    Ok(piles)
}

fn judge_pile(court: &Court, pieces: Vec<Vec<Event>>) -> Tally {
    let mut events = pieces.concat();
    drop(pieces);
    events.sort_unstable_by_key(|event| (event.op, event.at));
    let mut tally = Tally::default();
    for family in events.chunk_by(|a, b| a.op.submitted() == b.op.submitted()) {
        let op = family[0].op.submitted();
        let (own, enqueued) = family.split_at(family.partition_point(|event| event.op == op));
        let Some(mut trail) = Trail::open(court, &mut tally, op, own) else { continue };
        let is_on_record = submission::check(&mut trail);
        if op.is_job() {
            job::check(&mut trail, is_on_record);
        } else {
            let enqueues = transaction::check(&mut trail, is_on_record);
            let applied_at = transaction::last_application(&trail);
            job::check_enqueued(&mut Trail { op: op.enqueued(), events: enqueued, ..trail }, enqueues, applied_at);
        }
    }
    tally
}

#[cfg(test)]
mod tests;

//! Checks a run's history against each promise, key by key.
//!
//! The evidence is what clients sent and got back, and what shards and workers received and did. `survey` reads it
//! once for what concerns whole processes. `replay` then turns it into events, which are sorted by key, so that each
//! key's whole trail is judged in one place: by `submission`, and by `transaction` or `job`. `piles` does the sorting,
//! in bounded memory.

mod controls;
mod group;
mod job;
mod majority;
mod piles;
mod replay;
mod replicas;
mod service;
mod stock;
mod submission;
mod survey;
mod tally;
mod trail;
mod transaction;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rayon::prelude::*;

pub use self::{
    controls::ControlCounts,
    survey::Survey,
    tally::{Counts, Promise, Tally, Timing, Violation},
};
use self::{
    group::Group,
    majority::Majorities,
    piles::{Piles, Sizes},
    stock::Stock,
    trail::{Event, Trail},
};
use crate::{
    clock::{self, Micros},
    history::{
        EXTENSION, HISTORY_FOLDER, OBSERVATIONS_FILE, Observations, Reader, WORKLOAD_FILE, controls::ControlHistory,
    },
    script::Script,
    workload::{Node, Workload},
};

/// A run's directory.
pub struct Evidence {
    directory: PathBuf,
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
        let observations = Observations::read(&directory.join(OBSERVATIONS_FILE))?;
        Ok(Self { directory: directory.into(), script, observations, processes })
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
    check_in_piles(evidence, Sizes::default())
}

fn check_in_piles(evidence: &Evidence, sizes: Sizes) -> Result<Findings> {
    let Evidence { script, observations, processes, .. } = evidence;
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
    let piles = Piles::deal(evidence, &survey, sizes)?;
    let judge = |events: &mut Vec<Event>, pile| piles.read(pile, events).map(|()| judge_pile(&court, events));
    tally.absorb_all((0..piles.count).into_par_iter().map_init(Vec::new, judge).collect::<Result<_>>()?);
    if let Some(controls) = &workload.controls {
        let history = ControlHistory::read(&evidence.directory.join(HISTORY_FOLDER))?;
        tally.controls = Some(controls::check(controls, &history, &observations.faults, &mut tally));
    }
    tally.sort();
    court.stock.check(&mut tally);
    service::check(&court, &mut tally);
    replicas::check(workload, observations, &court.group, &mut tally);
    Ok(Findings { survey, tally })
}

fn judge_pile(court: &Court, events: &[Event]) -> Tally {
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

//! The first reading of the history: whether it is whole, and all that concerns a process rather than a key.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use rayon::prelude::*;

use super::{
    Evidence, Promise, Tally,
    replay::{Fences, Rollbacks},
    stock::Stock,
};
use crate::{
    clock::Micros,
    history::{Reader, Record},
    workload::{Kind, Node, Workload},
};

#[derive(Default)]
pub struct Survey {
    /// When the warm-up started.
    pub began: Micros,
    /// How many records concern a key.
    pub events: u64,
    /// When each epoch first reached a shard or worker.
    pub epochs: BTreeMap<u32, Micros>,
    /// When each message came that was older than its receiver's newest epoch, and how many items they held in all.
    pub stale_messages: Vec<Micros>,
    pub stale_items: u64,
    /// How many messages the shards' fences say that they turned away, in their last lives.
    pub fenced_at_shards: u64,
    pub quarantines: u64,
    pub refusals: u64,
    /// When each client that was waiting for an answer had its connection dropped.
    pub interruptions: Vec<Micros>,
    /// When a connection began to open a stream, and when one changed to a new stream.
    pub streams_attempted: Vec<Micros>,
    pub streams_adopted: Vec<Micros>,
    pub(super) rollbacks: BTreeMap<Node, Vec<Rollbacks>>,
}

/// One process's part.
#[derive(Default)]
struct Process {
    survey: Survey,
    began: Option<Micros>,
    is_closed: bool,
    undecided: Vec<(u32, u64)>,
    rollbacks: Vec<Rollbacks>,
}

impl Survey {
    pub(super) fn take(evidence: &Evidence, stock: &Stock, tally: &mut Tally) -> Result<Self> {
        let read = evidence.processes.par_iter().map(|(&node, lives)| Ok((node, read_process(lives, stock)?)));
        let processes = read.collect::<Result<BTreeMap<_, _>>>()?;
        check_completeness(&evidence.script.workload, &processes, tally);
        let began = processes.values().filter_map(|process| process.began).min();
        let mut all = Self { began: began.context("this history holds no load")?, ..Self::default() };
        for (node, Process { survey, undecided, rollbacks, .. }) in processes {
            for (shard, parts) in undecided {
                tally.violate(Promise::WorkFinishes, Kind::Shard.name(shard), format!("{parts} parts are undecided"));
            }
            for (epoch, at) in survey.epochs {
                all.epochs.entry(epoch).and_modify(|first| *first = at.min(*first)).or_insert(at);
            }
            all.events += survey.events;
            all.stale_messages.extend(survey.stale_messages);
            all.stale_items += survey.stale_items;
            all.fenced_at_shards += survey.fenced_at_shards;
            all.quarantines += survey.quarantines;
            all.refusals += survey.refusals;
            all.interruptions.extend(survey.interruptions);
            all.streams_attempted.extend(survey.streams_attempted);
            all.streams_adopted.extend(survey.streams_adopted);
            all.rollbacks.insert(node, rollbacks);
        }
        Ok(all)
    }
}

fn check_completeness(workload: &Workload, processes: &BTreeMap<Node, Process>, tally: &mut Tally) {
    for kind in [Kind::Client, Kind::Shard, Kind::Worker] {
        for node in (0..workload.processes(kind)).map(|index| Node { kind, index }) {
            let detail = match processes.get(&node) {
                None => "it left no history",
                // A worker has nothing to add when it ends.
                Some(process) if !process.is_closed && kind != Kind::Worker => "it did not end in good order",
                Some(_) => continue,
            };
            tally.violate(Promise::HistoryIsComplete, node.to_string(), detail);
        }
    }
}

fn read_process(lives: &[Reader], stock: &Stock) -> Result<Process> {
    let (mut process, mut fences) = (Process::default(), Fences::default());
    let mut openings = Vec::new();
    for (life, is_last) in lives.iter().zip((1..).map(|count| count == lives.len())) {
        let (mut opened, mut worked, mut is_stale) = (Rollbacks::new(), BTreeSet::new(), false);
        let survey = &mut process.survey;
        life.for_each(|at, record| {
            survey.events += u64::from(matches!(record, Record::Call(..) | Record::Item(..) | Record::Acted { .. }));
            match record {
                Record::Began(began) => process.began = Some(began),
                Record::Interrupted { .. } => survey.interruptions.push(at),
                Record::StreamAttempted => survey.streams_attempted.push(at),
                Record::StreamAdopted => survey.streams_adopted.push(at),
                Record::Message { to, epoch } => {
                    is_stale = fences.is_stale(to, epoch);
                    survey.stale_messages.extend(is_stale.then_some(at));
                    survey.epochs.entry(epoch).or_insert(at);
                }
                Record::Item(..) => survey.stale_items += u64::from(is_stale),
                Record::Acted { by, .. } => drop(worked.insert(by)),
                Record::Opened { shard, position } => drop(opened.insert(shard, position)),
                Record::Quarantined { .. } => survey.quarantines += 1,
                Record::Level { shard, item, change, reserved } if is_last => {
                    stock.found(shard, item, change, reserved)
                }
                Record::Ledger { shard, prepared, fenced } if is_last => {
                    process.undecided.extend((prepared > 0).then_some((shard, prepared)));
                    survey.fenced_at_shards += fenced;
                }
                Record::Refusals(count) => survey.refusals += count,
                Record::Closed => process.is_closed = is_last,
                _ => {}
            }
        })?;
        // A life that did nothing may have been on a wrong disk, which was then swapped back.
        opened.retain(|shard, _| is_last || worked.contains(shard));
        openings.push(opened);
    }
    let mut lowest = Rollbacks::new();
    for opened in openings.into_iter().rev() {
        process.rollbacks.insert(0, lowest.clone());
        for (shard, position) in opened {
            lowest.entry(shard).and_modify(|lowest| *lowest = position.min(*lowest)).or_insert(position);
        }
    }
    Ok(process)
}

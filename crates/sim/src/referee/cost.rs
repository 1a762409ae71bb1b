//! The work that one entry causes is bounded, and the state holds little that its gauges do not count.

use std::collections::BTreeMap;

use gavel_core::{
    Epoch, KeyId, Settings,
    state::{Batch, Command, Directive},
};

use super::{Referee, log::AppliedBatch};

/// The most row accesses for one step of due work, or for one item that an entry lists, such as a part or a vote.
const ACCESSES_PER_STEP: usize = 16;
/// Each has the whole step budget: deciding, deadlines, job timers, ended workers, assigning, shard recovery, verdicts.
/// Releasing held jobs must fit in the same bound.
const KINDS_OF_DUE_WORK: usize = 7;
/// What the state may hold besides open work: its roster, epochs, shards, workers and counters.
const FIXED_BYTES: usize = 8 << 10;
/// The digest of a recently finished key, or a verdict on a doubt. One key may have both.
const BYTES_PER_FINISHED_KEY: usize = KeyId::BYTES + 2;
/// How a take's attempt ended: two keys, the take's id, two short names and some numbers. No seed reaches their bound.
const BYTES_PER_TAKE: usize = 2 * KeyId::BYTES + 48;
/// An inventory of this many parts is counted as big.
const BIG_INVENTORY_PARTS: usize = 40;
/// The name under which the entries that used up a budget of one step are counted.
pub(crate) const SINGLE_STEP_ENTRIES: &str = "entries that had one step for more work";

#[derive(Default)]
pub(super) struct CostReferee {
    /// The step budget of each machine's latest run, and of each epoch's leader.
    machine_budgets: BTreeMap<usize, usize>,
    epoch_budgets: BTreeMap<Epoch, usize>,
}

impl CostReferee {
    pub(super) fn note_settings(&mut self, machine: usize, settings: &Settings) {
        self.machine_budgets.insert(machine, settings.steps_per_entry);
    }

    pub(super) fn note_leader(&mut self, machine: usize, epoch: Epoch) {
        self.epoch_budgets.insert(epoch, self.machine_budgets[&machine]);
    }
}

pub(super) fn commands(batch: &Batch) -> impl Iterator<Item = Command> {
    batch.parcels.iter().flat_map(|parcel| parcel.commands()).map(|command| command.expect("a parcel is readable"))
}

/// How many things a command lists, itself included.
fn items(command: &Command) -> usize {
    let listed = match command {
        Command::Begin(transaction, _) | Command::BeginFor(transaction, ..) => {
            transaction.spec.parts.len() + transaction.spec.jobs.len()
        }
        Command::ShardReport(.., report) => report.votes.len() + report.applied.len(),
        Command::WorkerReport(_, report) => report.endings.len(),
        Command::Inventory(.., inventory) => inventory.held.len(),
        _ => 0,
    };
    1 + listed
}

impl Referee {
    pub(super) fn check_cost(&mut self, applied: &AppliedBatch) {
        let mut entry_items = 0;
        for command in commands(&applied.batch) {
            entry_items += items(&command);
            if matches!(&command, Command::Inventory(.., inventory) if inventory.total >= BIG_INVENTORY_PARTS) {
                self.count("big inventories");
            } else if matches!(&command, Command::CancelShelved(_)) {
                self.count("cancellations of shelved jobs");
            }
        }
        for directive in &applied.batch.directives {
            if let Directive::Unshelve(page) = directive {
                entry_items += page.ids().count();
            }
        }
        if self.log.model.has_due_work() {
            self.count("entries that left work undone");
            if self.cost.epoch_budgets[&applied.position.epoch] == 1 {
                self.count(SINGLE_STEP_ENTRIES);
            }
        }
        self.check_work(applied, entry_items);
        self.check_memory();
    }

    fn check_work(&mut self, AppliedBatch { position, row_accesses, .. }: &AppliedBatch, items: usize) {
        let budget = self.cost.epoch_budgets[&position.epoch];
        let bound = ACCESSES_PER_STEP * (items + KINDS_OF_DUE_WORK * budget);
        assert!(
            *row_accesses <= bound as u64,
            "an entry's work must be bounded, and {position:?} made {row_accesses} row accesses for {items} items and \
             a budget of {budget} steps"
        );
    }

    fn check_memory(&self) {
        let model = &self.log.model;
        let encoded = postcard::experimental::serialized_size(&model.image()).expect("a state always encodes");
        let counted = model.transaction_bytes() + model.job_bytes() + model.shelf_memory_bytes();
        let verdicts = model.restoration().map_or(0, |restoration| restoration.doubts_remembered());
        let allowance = FIXED_BYTES
            + BYTES_PER_FINISHED_KEY * (self.log.finished.len() + verdicts)
            + BYTES_PER_TAKE * self.takes.attempts;
        assert!(
            encoded <= counted + allowance,
            "the backlog must count what the state holds, and counts {counted} of {encoded} bytes"
        );
    }
}

//! Reads ahead the rows that a parcel's commands will change.
//!
//! Applying is limited by cache misses that wait for one another. Here each read is independent of the last, so the
//! processor overlaps them. Nothing is changed.

use std::hint::black_box;

use super::{Command, State};

impl State {
    pub(super) fn warm(&self, commands: &[Command]) {
        let (mut transactions, mut jobs, mut keys) = (Vec::new(), Vec::new(), Vec::new());
        for command in commands {
            match command {
                Command::Begin(transaction, _) => keys.push(transaction.id),
                Command::Enqueue(job, _) => keys.push(job.id),
                Command::ShardReport(shard, _, report) => {
                    let numbers = report.votes.iter().map(|(number, _)| number).chain(&report.applied);
                    transactions.extend(numbers.filter_map(|&number| self.shards.parts(*shard).get(number)));
                }
                Command::WorkerReport(session, report) => {
                    jobs.extend(report.endings.iter().filter_map(|&(number, _)| self.workers.job(*session, number)));
                }
                _ => {}
            }
        }
        for part in &transactions {
            black_box(self.transactions.rows[part.slot].touch());
        }
        for &slot in &jobs {
            black_box(self.jobs.rows[slot].touch());
        }
        for &id in &keys {
            black_box(self.keys.is_recent(id));
        }
        keys.extend(transactions.iter().map(|part| self.transactions.rows[part.slot].id));
        keys.extend(jobs.iter().map(|&slot| self.jobs.rows[slot].submission.id));
        for &id in &keys {
            black_box((
                self.transactions.by_key.contains_key(&id),
                self.jobs.by_key.contains_key(&id),
                self.keys.is_newer(id),
            ));
        }
    }
}

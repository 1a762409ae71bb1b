//! Cancels jobs in bulk, in copies that overlap, repeat each other at other replicas, and come after the change has ended.

use std::time::Duration;

use gavel_core::state::{BulkId, Order};

use crate::{clock::ms, world::World};

/// What the server does for one copy of a call.
pub(crate) enum Step {
    Cancel(BulkId, Vec<String>),
    End(BulkId),
}

impl World {
    pub(crate) fn cancel_in_bulk(&mut self, machine: usize) {
        let keys = self.env.referee.open_tick_jobs();
        if !keys.is_empty() && self.env.chance(0.4) {
            let id = BulkId(self.env.random.u64(..));
            for within in [Duration::ZERO, ms(100), ms(2000)] {
                let at = self.env.now + self.env.up_to(within);
                // A copy leaves out the jobs that are off their list when it looks.
                let found = keys.iter().filter(|_| self.env.chance(0.8)).cloned().collect();
                let ends_at = at + self.env.up_to(ms(500));
                self.interventions.bulk_steps.extend([(at, Step::Cancel(id, found)), (ends_at, Step::End(id))]);
            }
        }

        let now = self.env.now;
        for (_, step) in Vec::from_iter(self.interventions.bulk_steps.extract_if(.., |(at, _)| *at <= now)) {
            match step {
                Step::Cancel(id, keys) => keys.into_iter().for_each(|key| self.cancel_tick_job(machine, key, Some(id))),
                Step::End(id) => self.give_order(machine, Order::EndBulk(id)),
            }
        }
    }
}

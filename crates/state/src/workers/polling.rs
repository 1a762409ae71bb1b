//! The sessions of workers that have no stream. `takes` decides when they begin and end, and how many slots they have.

use std::slice;

use gavel_types::{Name, Refusal, SessionId};

use super::{Life, Worker, Workers};
use crate::{Claim, Intent, State, pools::PoolId};

impl Workers {
    /// Also shows that the worker is there.
    pub(crate) fn set_free_slots(&mut self, session: SessionId, free: usize) {
        self.change(session, |entry| {
            entry.worker.slots = (entry.used_slots() + free) as u32;
            entry.worker.left_after = None;
        });
    }
}

impl State {
    /// Fails unless another worker may serve this queue.
    pub(crate) fn check_polling_worker(&self, queue: &Name) -> Result<(), Refusal> {
        let queues = slice::from_ref(queue);
        self.check_queues_in_use(queues).and(self.workers.check_room(PoolId::of(queues), queues))
    }

    pub(crate) fn open_polling_worker(&mut self, name: Name, queue: Name) -> SessionId {
        let claim = Claim { name, incarnation: 0, serial: 0, intent: Intent::StartIfFree };
        let holder = self.start_session(&claim);
        let pool = PoolId::of(slice::from_ref(&queue));
        self.workers.pools.ensure(pool, [queue].into(), &mut self.queues);
        let worker = Worker::new(claim.name, holder, pool, 0, self.head.settings.worker_lease);
        self.workers.add(Worker { life: Life::Polling, ..worker });
        holder.session
    }

    /// No job waits for the worker from now on.
    pub(crate) fn note_worker_left(&mut self, session: SessionId) {
        self.workers.change(session, |entry| entry.worker.leave(self.head.counters.session));
    }
}

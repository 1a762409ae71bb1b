//! Tells handlers what has become of the takes and reports of workers that have no stream.

use std::collections::BTreeMap;

use super::{Applier, links::Address};
use crate::{
    Few,
    mail::{ApplierToHandler, WorkerOutcome},
    state::{TakeId, TakeProgress, Verdict},
};

/// This replica's copies of each take that waits. The state ends every wait with an effect, so none stays for good.
pub(super) type WaitingTakes = BTreeMap<TakeId, Few<Address>>;

impl Applier {
    /// `take` is absent for a report.
    pub(super) fn take_worker_verdict(&mut self, from: Address, take: Option<TakeId>, verdict: Verdict) {
        let outcome = match (verdict, take) {
            (Verdict::Refused(why), _) => WorkerOutcome::Refused(why),
            (Verdict::Reported(status), None) => WorkerOutcome::Reported(status),
            (Verdict::Taking(copy), Some(take)) => {
                let progress = self.state.take_progress(take, Some(copy));
                if progress == TakeProgress::Waiting {
                    self.waiting_takes.entry(take).or_default().push(from);
                }
                WorkerOutcome::Take(progress)
            }
            (verdict, _) => unreachable!("a worker's call got {verdict:?}"),
        };
        self.tell_worker(from, outcome);
    }

    #[cold]
    pub(super) fn note_wait_ended(&mut self, take: TakeId) {
        // A later command of the same entry may have begun the wait again.
        let progress = self.state.take_progress(take, None);
        if progress != TakeProgress::Waiting {
            for copy in self.waiting_takes.remove(&take).unwrap_or_default() {
                self.tell_worker(copy, WorkerOutcome::Take(progress.clone()));
            }
        }
    }

    fn tell_worker(&mut self, to: Address, outcome: WorkerOutcome) {
        self.links.tell(to.stream, ApplierToHandler::WorkerCall(to.id, self.state.epoch(), outcome));
    }
}

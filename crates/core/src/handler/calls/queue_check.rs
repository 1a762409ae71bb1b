//! Holds a token that is limited to some queues to those, where a call names a job only by its key.

use std::ops::ControlFlow;

use super::{Action, Handler};
use crate::{Milestone, Status, Ticket};

impl Handler {
    /// Judges a call by the status that would answer it. Breaks if it has been refused, or goes on as a cancellation.
    pub(super) fn check_queue(&mut self, ticket: Ticket, status: Option<&Status>) -> ControlFlow<()> {
        let call = &mut self.calls.table[ticket].call;
        let (Some(check), Some(Status::Job(job))) = (call.queue_check.take(), status) else {
            return ControlFlow::Continue(());
        };
        match check.scope.check(&job.queue) {
            Err(refusal) => self.refuse(ticket, refusal),
            Ok(()) if check.then_cancels => {
                call.action = Action::Cancel;
                call.until = Milestone::Finished;
                self.start(ticket);
            }
            Ok(()) => return ControlFlow::Continue(()),
        }
        ControlFlow::Break(())
    }
}

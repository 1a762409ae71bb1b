//! Lets participants' messages into the log no faster than it takes them: claims, reports, inventories and departures.
//!
//! They cannot be refused one by one, as calls are, so what is beyond their window waits, and senders take turns. If too
//! much waits, the participant with most loses it and its stream. Its next claim makes it repeat whatever still matters.

use gavel_fair_queue::FairQueue;

use super::{Address, Handler, Reply, Waiter, outbox::Encoded};
use crate::{CallerId, Code, Refusal, state::Outgoing};

/// Their window is as large as that of calls, and at least this.
const LEAST_WINDOW_BYTES: usize = 4 << 20;
pub(super) const WAITING_BYTES: usize = 128 << 20;
/// What a message that waits is taken to cost besides its own weight.
const OVERHEAD_BYTES: usize = 384;

pub(super) type WaitingReports = FairQueue<CallerId, Address, (Encoded, Waiter)>;

/// Where a participant's message came from, and under whose token.
#[derive(Clone, Copy)]
pub(super) struct Reporter {
    pub(super) address: Address,
    pub(super) caller: CallerId,
}

impl Handler {
    fn has_window_for_reports(&self) -> bool {
        self.outbox.weight().reports < self.settings.window_bytes.max(LEAST_WINDOW_BYTES)
    }

    pub(super) fn report(&mut self, from: Reporter, command: &Outgoing, waiter: Waiter) {
        if self.waiting_reports.is_empty() && self.has_window_for_reports() {
            return self.outbox.push_report(command, waiter);
        }
        let command = Encoded::new(command);
        self.waiting_reports.push(from.caller, from.address, OVERHEAD_BYTES + command.weight(), (command, waiter));
    }

    /// Must not come between the commands that one message makes.
    pub(super) fn limit_waiting_reports(&mut self) {
        while self.waiting_reports.bytes() > WAITING_BYTES {
            let (fullest, _) = self.waiting_reports.remove_fullest().expect("there is too much");
            self.cut_off(fullest, "shards and workers report faster than the log takes it, and this one has most");
        }
    }

    /// Has its gateway end a participant's stream.
    pub(super) fn cut_off(&mut self, participant: Address, why: &str) {
        self.release(participant);
        let refusal = Refusal::new(Code::OutcomeUnknown, format!("{why}; connect again"));
        self.links.send(participant, Reply::Refused(refusal));
    }

    pub(super) fn admit_reports(&mut self) {
        while self.has_window_for_reports()
            && let Some((_, (command, waiter))) = self.waiting_reports.pop()
        {
            self.outbox.push_encoded_report(&command, waiter);
        }
    }
}

//! A replica's request handler: it takes the calls and the participants' messages that gateways relay.
//!
//! It sends commands to the leader, and learns their fate as every replica does: by applying the log. So all that it
//! ever says comes from committed state. It keeps its calls and participants through an election.

mod api;
mod balance;
mod calls;
mod line;
mod links;
mod outbox;
mod participants;
mod reports;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use api::*;
pub use links::LinkedGateway;

use crate::{
    BootId, CallerId, Code, Name, Output, Refusal, Relay, Sequence, Settings, StreamId, Ticket,
    state::{Applied, Grant, Outgoing, State, Verdict},
};

/// How often the leader is told which workers have been heard from.
const REPORT_ALIVE_EVERY: Duration = Duration::from_millis(100);
/// Every gateway is sent the addresses of all, so each one lengthens the time between two lists by this much.
const RELIST_SPACING: Duration = Duration::from_millis(2);

/// One call or one participant, on one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Address {
    stream: StreamId,
    id: u64,
}

/// Who wants the verdict on a command.
#[derive(Clone, Copy)]
enum Waiter {
    Nobody,
    Call(Ticket),
    /// With the number through which a worker needs no dispatch again.
    Claim(Address, Sequence),
    /// Nobody, but the command must reach the log even if the replica stops serving for a while.
    Detachment(Grant),
    Inventory(Address),
    Order(Address),
}

#[derive(Clone, Debug, PartialEq)]
enum Service {
    Open,
    /// It serves, but gateways should choose another home.
    Leaving,
    Closed(Refusal),
}

/// Who leads, as far as this replica knows.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Leadership {
    Leads,
    Follows,
    Unknown,
}

pub(crate) struct Handler {
    settings: Settings,
    now: Duration,
    service: Service,
    links: links::Links,
    calls: calls::Calls,
    participants: participants::Participants,
    /// Those who wait for an order to be applied.
    orders: Vec<Address>,
    waiting_reports: reports::WaitingReports,
    outbox: outbox::Outbox,
    report_alive_at: Duration,
    relist_at: Duration,
}

pub(crate) fn stopping() -> Refusal {
    Refusal::new(Code::Recovering, "this replica is shutting down; try another")
}

impl Handler {
    pub(crate) fn new(boot: BootId, settings: Settings) -> Self {
        Self {
            settings,
            now: Duration::ZERO,
            service: Service::Closed(Refusal::new(Code::Recovering, "this replica is starting; try another")),
            links: Default::default(),
            calls: Default::default(),
            participants: Default::default(),
            orders: Vec::new(),
            waiting_reports: Default::default(),
            outbox: outbox::Outbox::new(boot),
            report_alive_at: Duration::ZERO,
            relist_at: Duration::ZERO,
        }
    }

    pub(crate) fn set_time(&mut self, now: Duration) {
        self.now = now;
        self.outbox.set_time(now);
    }

    /// The process has not run for this long, which its timers leave out. Leases have run on all the same.
    pub(crate) fn note_pause(&mut self, pause: Duration) {
        self.report_alive_at = self.report_alive_at.saturating_sub(pause);
    }

    pub(crate) fn take_requests(&mut self, stream: StreamId, requests: Vec<(u64, Request)>, state: &State) {
        self.links.open(stream);
        let mut caller = CallerId::default();
        for (id, request) in requests {
            let from = Address { stream, id };
            let reporter = reports::Reporter { address: from, caller };
            match (request, &self.service) {
                (Request::From(next), _) => caller = next,
                (Request::Hello(gateway), _) => self.links.greet(stream, gateway, self.now),
                (Request::Ping(report), _) => self.links.take_ping(from, report, self.now),
                (Request::Release, _) => self.release(from),
                (Request::Call(_) | Request::Order(_), Service::Closed(why)) => {
                    self.links.send(from, Reply::Refused(why.clone()));
                }
                // The gateway is told that this replica is closed, and has its participants claim again.
                (_, Service::Closed(_)) => {}
                (Request::Call(call), _) => self.take_call(from, caller, call, state),
                (Request::OpenShard(open), _) => self.take_shard_claim(reporter, open),
                (Request::OpenWorker(open, received), _) => self.take_worker_claim(reporter, open, received, state),
                (Request::ShardReport(report), _) => self.take_shard_report(reporter, report),
                (Request::Inventory(inventory), _) => self.take_inventory(reporter, inventory),
                (Request::WorkerReport(report), _) => self.take_worker_report(reporter, report),
                (Request::Departure(departure), _) => self.take_departure(reporter, departure, state),
                (Request::More, _) => self.participants.allow_more(from),
                (Request::Order(order), _) => {
                    self.orders.push(from);
                    self.outbox.push(&Outgoing::Order(order), Waiter::Order(from))
                }
            }
            self.limit_waiting_reports();
        }
    }

    /// Forgets the call or the participant at an address.
    fn release(&mut self, address: Address) {
        self.drop_call(address);
        self.links.remove_participant(address);
        self.hang_up(address);
    }

    pub(crate) fn close_stream(&mut self, stream: StreamId) {
        for id in self.links.ids_in_use(stream) {
            self.release(Address { stream, id });
        }
        self.links.remove(stream);
    }

    /// Acts on an entry that `state` has just applied.
    pub(crate) fn take_applied(&mut self, applied: &mut Applied, state: &State) {
        for effect in applied.effects.drain(..) {
            self.take_effect(effect, state);
        }
        self.calls.applied = applied.finished.through();
        for (position, id) in applied.finished.ids().enumerate() {
            self.note_finished(id, || applied.finished.record(position));
        }
        for (parcel, verdicts) in applied.verdicts.drain(..) {
            let waiters = self.outbox.applied(parcel).into_iter().chain(std::iter::repeat(Waiter::Nobody));
            for (waiter, verdict) in waiters.zip(verdicts) {
                match waiter {
                    Waiter::Nobody | Waiter::Detachment(_) => {
                        // A claim that was abandoned has been granted all the same.
                        if let Verdict::Opened(grant) = verdict {
                            self.report_detached(grant);
                        }
                    }
                    Waiter::Call(ticket) => self.take_call_verdict(ticket, verdict, state),
                    Waiter::Claim(from, received) => self.take_claim_verdict(from, received, verdict),
                    Waiter::Inventory(from) => {
                        if let Verdict::Refused(why) = verdict {
                            self.links.send(from, Reply::Refused(why));
                        }
                    }
                    Waiter::Order(from) => self.answer_order(from, verdict),
                }
            }
        }
    }

    fn answer_order(&mut self, from: Address, verdict: Verdict) {
        self.orders.retain(|&waiting| waiting != from);
        self.links.send(from, if let Verdict::Refused(why) = verdict { Reply::Refused(why) } else { Reply::Obeyed });
    }

    /// The next thing to send to the leader of the epoch that was last applied.
    pub(crate) fn next_relay(&mut self) -> Option<Relay> {
        if self.now >= self.report_alive_at && !self.participants.alive.is_empty() {
            self.report_alive_at = self.now + REPORT_ALIVE_EVERY;
            return Some(Relay::Alive(self.participants.alive.drain().collect()));
        }
        self.admit_reports();
        self.outbox.next_relay()
    }

    pub(crate) fn resend_from(&mut self, parcel: u64) {
        self.outbox.resend_from(parcel);
    }

    /// Compares the gateways, and tells them of any change in the cluster's addresses or its revoked tokens.
    pub(crate) fn review_gateways(&mut self, replicas: Vec<Name>, is_replica_slow: bool, state: &State) {
        self.links.find_outlier(is_replica_slow, self.now);

        let standalone = || self.gateways().filter(|gateway| !gateway.id.is_embedded && !gateway.is_silent);
        let mut gateways: Vec<_> = standalone().map(|gateway| gateway.id.address.clone()).collect();
        // An address that several advertise is listed for each, which is how an SDK knows it for a balancer's.
        gateways.sort_unstable();

        let all_streams: usize = standalone().map(|gateway| gateway.report.streams).sum();
        let has_room =
            |report: &GatewayReport| !report.is_draining && 2 * report.streams * gateways.len() < all_streams;
        let underused = standalone().filter(|gateway| has_room(&gateway.report));
        let underused: Vec<_> = underused.map(|gateway| gateway.id.address.clone()).collect();

        let told = self.links.directory();
        let has_same_addresses =
            (&told.replicas, &told.gateways, &told.underused) == (&replicas, &gateways, &underused);
        if (!has_same_addresses && self.now >= self.relist_at) || told.revoked.len() != state.revoked().len() {
            self.relist_at = self.now + RELIST_SPACING * gateways.len() as u32;
            let revoked = state.revoked().iter().cloned().collect();
            self.links.set_directory(Directory { replicas, gateways, underused, revoked });
        }
    }

    pub(crate) fn review_lost_streams(&mut self) -> bool {
        self.links.review_lost_streams(self.now)
    }

    pub(crate) fn rebalance(&mut self, embedded: &[(&Name, usize)]) {
        self.links.rebalance(embedded);
    }

    pub(crate) fn set_network_delay(&mut self, delay: Option<Duration>) {
        self.links.network_delay = delay;
    }

    pub(crate) fn set_found_slow(&mut self, lately: bool) {
        self.links.was_found_slow = lately;
    }

    pub(crate) fn gateways(&self) -> impl Iterator<Item = &LinkedGateway> {
        self.links.gateways()
    }

    /// How many streams the gateways have whose home this is.
    pub(crate) fn streams(&self) -> usize {
        self.gateways().map(LinkedGateway::streams_here).sum()
    }

    /// Why newcomers should go elsewhere, if they should.
    pub(crate) fn refusal(&self) -> Option<Refusal> {
        match &self.service {
            Service::Open => None,
            Service::Leaving => Some(stopping()),
            Service::Closed(why) => Some(why.clone()),
        }
    }

    pub(crate) fn is_open(&self) -> bool {
        !matches!(self.service, Service::Closed(_))
    }

    pub(crate) fn is_leaving(&self) -> bool {
        self.service == Service::Leaving
    }

    pub(crate) fn open(&mut self) {
        self.service = Service::Open;
    }

    /// Says, if it is serving, whether gateways should look for another home.
    pub(crate) fn set_leaving(&mut self, is_leaving: bool) {
        if self.is_open() {
            self.service = if is_leaving { Service::Leaving } else { Service::Open };
        }
    }

    /// Refuses new requests, but sees through the calls that it has.
    pub(crate) fn wind_down(&mut self, why: Refusal) {
        if self.is_open() {
            self.links.interrupt(&why);
        }
        self.service = Service::Closed(why);
    }

    /// Like [`Handler::wind_down`], but answers its calls at once, and forgets its participants.
    pub(crate) fn close(&mut self, why: Refusal, state: &State) {
        let ticket = |waiter| if let Waiter::Call(ticket) = waiter { Some(ticket) } else { None };
        let detached = |waiter| if let Waiter::Detachment(grant) = waiter { Some(grant) } else { None };
        let mut grants: Vec<_> = self.outbox.waiters().filter_map(detached).collect();
        self.waiting_reports = Default::default();
        let in_doubt = self.outbox.abandon().into_iter().filter_map(ticket).collect();
        self.abandon_calls(&why, &in_doubt, state);
        for from in std::mem::take(&mut self.orders) {
            let detail = format!("it may yet take effect, and is safe to repeat ({})", why.detail);
            self.links.send(from, Reply::Refused(Refusal::new(Code::OutcomeUnknown, detail)));
        }
        // They must all claim again, and until a worker does, jobs that were given to it could not be sent.
        grants.extend(std::mem::take(&mut self.participants).into_grants());
        grants.into_iter().for_each(|grant| self.report_detached(grant));
        self.wind_down(why);
    }

    /// Whether it is closed, and has sent every answer.
    pub(crate) fn has_finished(&self) -> bool {
        !self.is_open() && self.calls() == 0 && !self.holds_frames()
    }

    pub(crate) fn holds_frames(&self) -> bool {
        self.links.holds_frames()
    }

    pub(crate) fn calls(&self) -> usize {
        self.calls.len()
    }

    /// The bytes of the calls that are neither saved nor answered.
    pub(crate) fn unsaved_bytes(&self) -> usize {
        self.links.unsaved_bytes()
    }

    /// How long the key store has had look-ups in hand without answering any.
    pub(crate) fn look_up_delay(&self) -> Duration {
        self.calls.look_up_delay(self.now)
    }

    /// Must come after the records of all that `state` has applied have been handed over to be stored.
    pub(crate) fn flush(&mut self, state: &State, leadership: Leadership, out: &mut impl FnMut(Output)) {
        self.end_overdue_waits(state);
        if let Some(look_ups) = self.calls.take_look_ups(self.now) {
            out(Output::LookUp(look_ups));
        }
        self.flush_participants(state);

        let availability = links::Availability {
            unavailable: if let Service::Closed(why) = &self.service { Some(why.clone()) } else { None },
            is_leaving: self.is_leaving(),
            leads: leadership == Leadership::Leads,
            follows: leadership == Leadership::Follows,
            lineage: state.lineage(),
        };
        self.links.flush(availability, (state.applied(), self.settings.window_bytes), self.now, out);
    }
}

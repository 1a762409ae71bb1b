//! A request handler: it takes the calls and the participants' messages that come on one link.
//!
//! It proposes commands, and learns their fate from the applier. So all that it ever says comes from committed state.
//! It keeps its calls and participants through an election.

mod api;
mod calls;
mod frames;
mod participants;
mod proposals;
mod takes;
#[cfg(test)]
mod tests;
mod timings;

use std::{mem, sync::Arc, time::Duration};

pub use api::*;
pub(crate) use calls::held_by_a_transaction;
pub(crate) use proposals::{FULL_PARCEL_BYTES, FULL_PARCEL_STEPS};
pub use timings::{Measure, Operation, Stage};

use crate::{
    Advice, Board, CallerId, Code, Found, LookUp, Mail, Refusal, Settings, Ticket, Usage,
    mail::{ApplierToHandler, Closing, HandlerToApplier, HandlerToReplica, Service, Waiter},
    rate::Rate,
    state::{Outgoing, View},
    tuning::{
        HEAVY_LOAD_ITEMS, HEAVY_LOAD_SPACING, LARGEST_GROWN_WINDOW, RATE_PERIOD, WINDOW_DISTANCES, WINDOW_GROWTH,
        WINDOW_SPAN,
    },
};

#[derive(Debug)]
pub enum Input {
    /// Each with the id that its replies will carry. Each call's must be higher than the last one's.
    Requests(Vec<(u64, Request)>),
    LinkClosed,
    Found(Vec<Found>),
    /// Look-ups that were not done, each with the reason that its caller is to be given.
    Declined(Vec<(Ticket, &'static str)>),
    FromApplier(Mail<ApplierToHandler>),
}

/// They are performed in order.
#[derive(Debug)]
pub enum Output {
    ToApplier(Mail<HandlerToApplier>),
    ToReplica(Mail<HandlerToReplica>),
    Reply(Frame),
}

/// In each step the host calls [`Handler::advance`], [`Handler::handle`] for whatever has arrived,
/// [`Handler::take_look_ups`], [`Handler::drain`] and [`Handler::post_usage`]. It takes a step when anything arrives,
/// and at [`Handler::due_at`], until [`Handler::has_ended`], which may be some time after the link has closed.
pub struct Handler {
    max_calls: usize,
    least_window_bytes: usize,
    /// Monotonic. A caller's wait runs on while this process is paused.
    now: Duration,
    view: Arc<View>,
    advice: Arc<Advice>,
    /// What the board has of this handler, and of all the others.
    posted: Usage,
    others: Usage,
    has_hung_part: bool,

    service: Service,
    closing: u64,
    life: Life,
    frames: frames::Frames,
    calls: calls::Calls,
    participants: participants::Participants,
    worker_calls: takes::WorkerCalls,
    /// The ids of those who wait for an order to be applied.
    orders: Vec<u64>,
    proposals: proposals::Proposals,
    saved_bytes: Rate,
    timings: Vec<(Measure, Duration)>,
    to_applier: Mail<HandlerToApplier>,
    to_replica: Mail<HandlerToReplica>,
}

#[derive(Clone, Copy, PartialEq)]
enum Life {
    Linked,
    /// Its link has closed. What that left behind still counts against the limits, until it is done.
    Draining,
    Ended,
}

pub(crate) fn starting() -> Refusal {
    Refusal::new(Code::Recovering, "this replica is starting; try another")
}

pub(crate) fn stopping() -> Refusal {
    Refusal::new(Code::Recovering, "this replica is shutting down; try another")
}

fn safe_to_repeat(why: &Refusal) -> Refusal {
    Refusal::new(Code::OutcomeUnknown, format!("it may yet take effect, and is safe to repeat ({})", why.detail))
}

impl Handler {
    pub(crate) fn new(settings: &Settings, service: Service, closing: u64, board: &mut Board) -> Self {
        let mut handler = Self {
            max_calls: settings.max_calls,
            least_window_bytes: settings.window_bytes,
            now: Duration::ZERO,
            view: board.notice.view.clone(),
            advice: board.advice.clone(),
            posted: Usage::default(),
            others: Usage::default(),
            has_hung_part: false,
            service,
            closing,
            life: Life::Linked,
            frames: Default::default(),
            calls: Default::default(),
            participants: Default::default(),
            worker_calls: Default::default(),
            orders: Vec::new(),
            proposals: Default::default(),
            saved_bytes: Rate::default(),
            timings: Vec::new(),
            to_applier: Mail::default(),
            to_replica: Mail::default(),
        };
        handler.post_usage(board);
        handler
    }

    pub fn advance(&mut self, now: Duration, board: &Board) {
        self.now = now;
        self.view.clone_from(&board.notice.view);
        self.advice.clone_from(&board.advice);
        self.others = board.usage - self.posted;
        self.has_hung_part = board.has_hung_part(now);
        self.saved_bytes.advance(now);
        self.frames.items.advance(now);
    }

    /// Of parcels, and of frames.
    fn least_spacing(&self) -> Duration {
        let is_heavy = self.frames.items.recent() + self.others.recent_items > HEAVY_LOAD_ITEMS;
        if is_heavy { HEAVY_LOAD_SPACING } else { Duration::ZERO }
    }

    pub fn post_usage(&mut self, board: &mut Board) {
        let usage = if self.has_ended() { Usage::default() } else { self.usage() };
        board.usage = board.usage + usage - mem::replace(&mut self.posted, usage);
    }

    fn usage(&self) -> Usage {
        let is_unfinished = self.service.is_open() || self.calls.len() > 0 || self.frames.is_due();
        Usage {
            calls: self.calls.len() + self.worker_calls.len(),
            unsaved_bytes: self.calls.unsaved_bytes(),
            proposed_bytes: self.proposals.weight().calls,
            report_bytes: self.proposals.weight().reports,
            waiting_report_bytes: self.participants.waiting_bytes(),
            look_ups: self.calls.look_ups.len(),
            fetching_reads: self.calls.look_ups.fetching_reads(),
            busy_gateways: self.frames.speaks_for_busy_gateway().into(),
            active_links: (self.frames.items.recent() > 0).into(),
            recent_items: self.frames.items.recent(),
            recent_saved_bytes: self.saved_bytes.recent(),
            unfinished: is_unfinished.into(),
        }
    }

    /// What all gateways together may have unsaved. It grows with the rate, so that it always covers a slow commit.
    fn window_bytes(&self) -> usize {
        let saved = self.others.recent_saved_bytes + self.saved_bytes.recent();
        let span = WINDOW_SPAN + WINDOW_DISTANCES * self.advice.commit_distance;
        let by_rate = saved * (span.as_millis() / RATE_PERIOD.as_millis()) as usize;
        by_rate.min(LARGEST_GROWN_WINDOW).clamp(self.least_window_bytes, WINDOW_GROWTH * self.least_window_bytes)
    }

    pub fn has_ended(&self) -> bool {
        self.life == Life::Ended
    }

    /// When it next needs a step, if nothing arrives.
    pub fn due_at(&self) -> Option<Duration> {
        [self.frame_due_at(), self.parcel_due_at(), self.calls.due_at()].into_iter().flatten().min()
    }

    pub fn handle(&mut self, input: Input) {
        match input {
            Input::Requests(requests) if self.life == Life::Linked => self.take_requests(requests),
            Input::LinkClosed if self.life == Life::Linked => self.close_link(),
            Input::Requests(_) | Input::LinkClosed => {}
            Input::Found(found) => found.into_iter().for_each(|found| self.take_found(found)),
            Input::Declined(tickets) => tickets.into_iter().for_each(|(ticket, why)| self.take_declined(ticket, why)),
            Input::FromApplier(mail) => mail.items.into_iter().for_each(|message| self.take_from_applier(message)),
        }
    }

    fn take_requests(&mut self, requests: Vec<(u64, Request)>) {
        let mut caller = CallerId::default();
        for (id, request) in requests {
            let from = participants::Reporter { id, caller };
            if !matches!(request, Request::From(_) | Request::Hello(_) | Request::Ping(_)) {
                self.frames.count_item();
            }
            match (request, &self.service) {
                (Request::From(next), _) => caller = next,
                (Request::Hello(gateway), _) => self.greet(gateway),
                (Request::Ping(report), _) => self.take_ping(id, report),
                (Request::Release, _) => self.release(id),
                (Request::Call(_) | Request::Order(_) | Request::WorkerCall(_), Service::Closed(why)) => {
                    self.frames.send(id, Reply::Refused(why.clone()));
                }
                // The gateway is told that this replica is closed, and has its participants claim again.
                (_, Service::Closed(_)) => {}
                (Request::Call(call), _) => self.take_call(id, caller, call),
                (Request::WorkerCall(call), _) => self.take_worker_call(id, *call),
                (Request::OpenShard(open), _) => self.take_shard_claim(from, &Outgoing::OpenShard(open)),
                (Request::OpenForBranches(open), _) => {
                    match self.view.versions().require(crate::ClusterVersion::SEVENTH) {
                        Ok(()) => self.take_shard_claim(from, &Outgoing::OpenForBranches(open)),
                        Err(why) => self.frames.send(id, Reply::Refused(why)),
                    }
                }
                (Request::OpenWorker(open, received), _) => self.take_worker_claim(from, open, received, false),
                (Request::DeclareWorker(open, received), _) => self.take_worker_claim(from, open, received, true),
                (Request::ShardReport(report), _) => self.take_shard_report(from, report),
                (Request::Inventory(inventory), _) => self.take_inventory(from, inventory),
                (Request::WorkerReport(report), _) => self.take_worker_report(from, report),
                (Request::Departure(departure), _) => self.take_departure(from, departure),
                (Request::More, _) => self.take_more(id),
                (Request::Order(order), _) => {
                    if let Err(why) = self.view.versions().require(order.version()) {
                        self.frames.send(id, Reply::Refused(why));
                        continue;
                    }
                    self.orders.push(id);
                    self.proposals.push(&Outgoing::Order(order), Waiter::Order(id))
                }
            }
            self.limit_waiting_reports();
        }
        self.limit_waiting_takes();
    }

    fn take_more(&mut self, id: u64) {
        if !self.note_vouched(id) {
            self.to_applier.push(HandlerToApplier::More(id));
        }
    }

    /// Forgets the call or the participant with this id.
    fn release(&mut self, id: u64) {
        self.release_call(id);
        self.release_worker_call(id);
        self.hang_up(id);
    }

    fn close_link(&mut self) {
        self.life = Life::Draining;
        self.release_all_calls();
        self.release_all_worker_calls();
        self.hang_up_all();
        self.frames = Default::default();
        self.to_replica.push_quietly(HandlerToReplica::LinkClosed);
    }

    fn take_from_applier(&mut self, message: ApplierToHandler) {
        match message {
            ApplierToHandler::Applied { committed_at, watching } => {
                self.note_parcel_applied(committed_at);
                watching.into_iter().for_each(|(ticket, id, took_effect)| self.watch(ticket, id, took_effect));
            }
            ApplierToHandler::Call(ticket, outcome) => self.take_outcome(ticket, outcome),
            ApplierToHandler::Watching(ticket, id) => self.watch(ticket, id, false),
            ApplierToHandler::Obeyed(id, outcome) => {
                self.orders.retain(|&waiting| waiting != id);
                self.frames.send(id, outcome.map_or_else(Reply::Refused, |()| Reply::Obeyed));
            }
            ApplierToHandler::WorkerCall(id, epoch, outcome) => self.take_worker_outcome(id, epoch, outcome),
            ApplierToHandler::Attached(id, grant) => self.set_grant(id, grant),
            ApplierToHandler::Opened(id, opened) => self.send_if_attached(id, opened),
            ApplierToHandler::Work(work) => self.pass_work_on(work),
            ApplierToHandler::WorkHeldUp => self.frames.is_work_held_up = true,
            ApplierToHandler::Reply(id, reply) => self.frames.send(id, reply),
            ApplierToHandler::Resuming(id, session) => self.participants.note_resuming(id, session),
            ApplierToHandler::EndSession(session) => self.end_session(session),
            ApplierToHandler::CutOff(id, why) => self.cut_off(id, why),
            ApplierToHandler::Departed(id, caller, grant) => {
                self.calls.screen.departures_ahead -= 1;
                if let Some(grant) = grant {
                    self.report_departure(participants::Reporter { id, caller }, grant);
                }
                self.limit_waiting_reports();
            }
            ApplierToHandler::Copied(bytes) => self.frames.copied_bytes += bytes,
            ApplierToHandler::Serve(service) => self.set_service(service),
            ApplierToHandler::Close(closing) => self.close(closing),
            ApplierToHandler::Wake => {}
        }
    }

    fn set_service(&mut self, service: Service) {
        match (&service, self.service.is_open()) {
            (Service::Closed(why), true) => self.frames.interrupt(why),
            (Service::Open | Service::Leaving, false) => self.calls.screen.expect_retries(self.now),
            _ => {}
        }
        self.service = service;
    }

    /// Answers its calls at once, and forgets its participants.
    fn close(&mut self, Closing { number, why }: Closing) {
        self.closing = number;
        for grant in mem::take(&mut self.proposals).into_departures() {
            self.to_replica.push(HandlerToReplica::Detach(grant));
        }
        self.abandon_calls(&why);
        self.abandon_worker_calls(&why);
        for id in mem::take(&mut self.orders) {
            self.frames.send(id, Reply::Refused(safe_to_repeat(&why)));
        }
        self.participants = Default::default();
        self.set_service(Service::Closed(why));
    }

    /// Each must be answered by [`Input::Found`] or [`Input::Declined`], in this step or a later one.
    pub fn take_look_ups(&mut self) -> Option<Vec<LookUp>> {
        self.fetch_queued_reads();
        self.calls.look_ups.take_unsent(self.now)
    }

    /// Does all the work that is due.
    pub fn drain(&mut self, out: &mut impl FnMut(Output)) {
        self.end_overdue_waits();
        self.submit_retries();
        if let Some(is_stalled) = self.calls.look_ups.review(self.now) {
            self.to_replica.push_quietly(HandlerToReplica::LookUpsStalled(is_stalled));
        }
        self.flush_participants();
        self.flush_proposals();

        let is_drained = self.proposals.is_empty() && self.calls.look_ups.len() == 0;
        if self.life == Life::Draining && is_drained {
            self.life = Life::Ended;
            self.to_applier.push(HandlerToApplier::Ended);
        }
        let frame = self.take_frame();
        self.to_applier.take().into_iter().for_each(|mail| out(Output::ToApplier(mail)));
        self.to_replica.take().into_iter().for_each(|mail| out(Output::ToReplica(mail)));
        frame.into_iter().for_each(|frame| out(Output::Reply(frame)));
    }

    /// How long calls have taken since this was last asked, and for a sample of them, each stage.
    pub fn take_timings(&mut self) -> impl Iterator<Item = (Measure, Duration)> {
        self.timings.drain(..)
    }
}

//! Talks to clients, shards and workers. Every replica is a front, and keeps its streams through an election.
//!
//! A front sends commands to the leader, and learns their fate as every replica does: by applying the log.
//! So all that it ever says comes from committed state.

mod admission;
mod api;
mod balance;
mod calls;
mod district;
mod lobby;
mod outbox;
mod pace;
mod participants;
mod patience;
mod streams;
mod waiting;

use std::time::Duration;

pub use api::*;
pub(crate) use balance::Neighbour;
pub use district::{Census, District};
pub use patience::{Patience, Terms};
pub(crate) use waiting::Outlook;

use crate::{
    BootId, Code, Name, Output, Refusal, Relay, Settings, StreamId, Ticket,
    state::{Applied, Outgoing, State, Verdict},
};
use streams::Wishes;

const SWEEP_EVERY: Duration = Duration::from_millis(20);
/// Looking through a long backlog at every sweep would take the time that is needed to clear it.
const REST_PER_CALL: Duration = Duration::from_nanos(1500);
const REPORT_ALIVE_EVERY: Duration = Duration::from_millis(100);
const TIDY_EVERY: Duration = Duration::from_millis(400);
const SEVERE_STRAIN: Duration = Duration::from_millis(250);
const SWAMPED_MOVES: f64 = 0.3;
const SWEEPS_TO_LEAVE: usize = 40;
/// With this much on its way to the log, even reports are refused, by sending their streams away.
const OUTBOX_BYTES: usize = 128 << 20;

/// One client's request or one participant, on one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Address {
    stream: StreamId,
    id: u64,
}

/// Who wants the verdict on a command.
#[derive(Clone, Copy)]
enum Waiter {
    Nobody,
    Call(Ticket),
    Claim(Address),
    Order(Address),
}

pub(crate) struct Front {
    settings: Settings,
    now: Duration,
    /// Why it takes no requests.
    closed: Option<Refusal>,
    /// While the replica is stopping, how many streams to send on their way at each sweep.
    leaving: Option<usize>,
    /// Why shards had better be elsewhere, although it is open.
    shuns_shards: Option<Refusal>,
    /// Whether another replica is known to lead.
    follows: bool,
    streams: streams::Streams,
    calls: calls::Calls,
    participants: participants::Participants,
    /// Those who wait for an order to be applied.
    orders: Vec<Address>,
    outbox: outbox::Outbox,
    balance: balance::Balance,
    waiting: waiting::WaitingRoom,
    /// How much longer than usual its streams were being asked to wait, at the last sweep.
    strain: Duration,
    sweep_at: Duration,
    check_calls_at: Duration,
    report_alive_at: Duration,
    tidy_at: Duration,
    oldest_look_up: Option<Duration>,
}

fn not_the_leader() -> Refusal {
    Refusal::new(Code::NoQuorum, "this replica is not the leader, which the stream asked for; try another")
}

pub(crate) fn stopping() -> Refusal {
    Refusal::new(Code::Recovering, "this replica is shutting down; try another")
}

impl Front {
    pub(crate) fn new(boot: BootId, settings: Settings) -> Self {
        Self {
            settings,
            now: Duration::ZERO,
            closed: Some(Refusal::new(Code::Recovering, "this replica is starting; try another")),
            leaving: None,
            shuns_shards: None,
            follows: false,
            streams: Default::default(),
            calls: Default::default(),
            participants: Default::default(),
            orders: Vec::new(),
            outbox: outbox::Outbox::new(boot),
            balance: Default::default(),
            waiting: Default::default(),
            strain: Duration::ZERO,
            sweep_at: Duration::ZERO,
            check_calls_at: Duration::ZERO,
            report_alive_at: Duration::ZERO,
            tidy_at: Duration::ZERO,
            oldest_look_up: None,
        }
    }

    pub(crate) fn set_time(&mut self, now: Duration) {
        self.now = now;
        self.outbox.set_time(now);
    }

    pub(crate) fn take_requests(&mut self, stream: StreamId, requests: Vec<(u64, Request)>, state: &State) {
        self.streams.open(stream, self.now);
        for (id, request) in requests {
            let from = Address { stream, id };
            match (request, self.why_closed()) {
                (Request::Call(_) | Request::Order(_), Some(why)) => self.streams.send(from, Reply::Refused(why)),
                (Request::Call(call), None) => self.take_call(from, call, state),
                // It sent this before it was told to wait, and will claim again when it is welcomed.
                _ if self.waiting.has(stream) => {}
                (Request::Hello { leader_only, movable, district }, _) => {
                    self.streams.note_newcomer();
                    self.greet(from, Wishes { leader_only, movable, district })
                }
                (_, Some(why)) => self.streams.send(from, Reply::Leave(why)),
                (Request::OpenShard(open), None) => match &self.shuns_shards {
                    Some(why) if self.streams.is_movable(stream) => self.streams.send(from, Reply::Leave(why.clone())),
                    _ => self.take_claim(from, &Outgoing::OpenShard(open), state),
                },
                (Request::OpenWorker(open), None) => self.take_claim(from, &Outgoing::OpenWorker(open), state),
                (Request::ShardReport(report), None) => self.take_shard_report(from, report),
                (Request::Inventory(inventory), None) => self.take_inventory(from, inventory),
                (Request::WorkerReport(report), None) => self.take_worker_report(from, report),
                (Request::Order(order), None) => {
                    self.orders.push(from);
                    self.outbox.push(&Outgoing::Order(order), Waiter::Order(from))
                }
            }
        }
    }

    fn greet(&mut self, newcomer: Address, wishes: Wishes) {
        match self.refusal() {
            Some(why) => self.decline(newcomer, wishes, why),
            None if wishes.leader_only && self.follows => self.streams.send(newcomer, Reply::Leave(not_the_leader())),
            None => self.streams.welcome(newcomer, wishes),
        }
    }

    /// Why newcomers should go elsewhere, if they should.
    pub(crate) fn refusal(&self) -> Option<Refusal> {
        self.why_closed().or_else(|| self.leaving.map(|_| stopping()))
    }

    fn why_closed(&self) -> Option<Refusal> {
        let swamped = || Refusal::new(Code::Overloaded, "this replica has too much to pass on; try another");
        self.closed.clone().or_else(|| (self.outbox.bytes() > OUTBOX_BYTES).then(swamped))
    }

    pub(crate) fn close_stream(&mut self, stream: StreamId) {
        self.waiting.remove(stream);
        for id in self.streams.close(stream).into_iter().flat_map(|closed| closed.participants.into_keys()) {
            self.hang_up(Address { stream, id });
        }
    }

    /// Acts on an entry that `state` has just applied.
    pub(crate) fn take_applied(&mut self, applied: &mut Applied, state: &State) {
        for effect in applied.effects.drain(..) {
            self.take_effect(effect, state);
        }
        for (id, record) in &applied.finished {
            self.note_finished(*id, record);
        }
        for (parcel, verdicts) in applied.verdicts.drain(..) {
            for (waiter, verdict) in self.outbox.applied(parcel).into_iter().zip(verdicts) {
                match waiter {
                    Waiter::Nobody => {}
                    Waiter::Call(ticket) => self.take_call_verdict(ticket, verdict, state),
                    Waiter::Claim(from) => self.take_claim_verdict(from, verdict),
                    Waiter::Order(from) => self.answer_order(from, verdict),
                }
            }
        }
    }

    fn answer_order(&mut self, from: Address, verdict: Verdict) {
        self.orders.retain(|&waiting| waiting != from);
        self.streams.send(from, if let Verdict::Refused(why) = verdict { Reply::Refused(why) } else { Reply::Obeyed });
    }

    /// The next thing to send to the leader of the epoch that was last applied.
    pub(crate) fn next_relay(&mut self) -> Option<Relay> {
        if self.now >= self.report_alive_at && !self.participants.alive.is_empty() {
            self.report_alive_at = self.now + REPORT_ALIVE_EVERY;
            return Some(Relay::Alive(self.participants.alive.drain().collect()));
        }
        self.outbox.next_relay()
    }

    /// Whether committed entries are waiting to be applied.
    pub(crate) fn note_backlog(&mut self, has_backlog: bool) {
        self.calls.lobby.note_backlog(has_backlog, self.now);
    }

    pub(crate) fn resend_from(&mut self, parcel: u64) {
        self.outbox.resend_from(parcel);
    }

    pub(crate) fn set_following(&mut self, follows: bool) {
        if follows && !self.follows {
            self.streams.send_away(&not_the_leader(), |_, wishes| wishes.leader_only);
        }
        self.follows = follows;
    }

    pub(crate) fn survey(&mut self, leads: bool, neighbours: &[Neighbour]) {
        let (address, streams) = (&self.settings.address, self.streams.staying());
        self.balance.survey(&Neighbour { address, streams, census: &self.streams.census, leads }, neighbours);
    }

    pub(crate) fn census(&self) -> Census {
        self.streams.census.clone()
    }

    pub(crate) fn announce(&mut self, addresses: &[Name]) {
        self.streams.announce(addresses);
    }

    pub(crate) fn is_open(&self) -> bool {
        self.closed.is_none()
    }

    pub(crate) fn open(&mut self) {
        self.closed = None;
        self.brace_for_the_waiting();
    }

    /// Keeps serving while its streams move away, a few at a time, so that the other fronts see no stampede.
    pub(crate) fn start_leaving(&mut self) {
        self.streams.send_away(&stopping(), |_, wishes| !wishes.movable);
        self.leaving.get_or_insert(self.streams().div_ceil(SWEEPS_TO_LEAVE));
    }

    pub(crate) fn stay(&mut self) {
        self.leaving = None;
    }

    pub(crate) fn is_leaving(&self) -> bool {
        self.leaving.is_some()
    }

    /// Those that come later are sent on too, if they have anywhere else to go.
    pub(crate) fn send_shards_away(&mut self, why: Refusal) {
        self.streams.send_away(&why, |stream, _| stream.has_shard());
        self.shuns_shards = Some(why);
    }

    pub(crate) fn take_shards_again(&mut self) {
        self.shuns_shards = None;
    }

    /// Refuses new requests and sends every stream away, but sees through the calls that it has.
    pub(crate) fn wind_down(&mut self, why: Refusal) {
        self.closed = Some(why.clone());
        for (stream, wishes) in self.streams.let_go(|_, _| true) {
            self.decline(Address { stream, id: 0 }, wishes, why.clone());
        }
    }

    /// Like [`Front::wind_down`], but answers its calls at once.
    pub(crate) fn close(&mut self, why: Refusal, state: &State) {
        let ticket = |waiter| if let Waiter::Call(ticket) = waiter { Some(ticket) } else { None };
        let in_doubt = self.outbox.abandon().into_iter().filter_map(ticket).collect();
        self.abandon_calls(&why, &in_doubt, state);
        for from in std::mem::take(&mut self.orders) {
            let detail = format!("it may yet take effect, and is safe to repeat ({})", why.detail);
            self.streams.send(from, Reply::Refused(Refusal::new(Code::OutcomeUnknown, detail)));
        }
        self.participants = Default::default();
        self.oldest_look_up = None;
        self.wind_down(why);
    }

    /// Whether it is closed, and has sent every answer.
    pub(crate) fn has_finished(&self) -> bool {
        !self.is_open() && self.calls() == 0 && !self.streams.holds_replies()
    }

    pub(crate) fn strain(&self) -> Duration {
        self.strain
    }

    pub(crate) fn is_strained(&self) -> bool {
        self.strain >= SEVERE_STRAIN
    }

    pub(crate) fn is_crowded(&self) -> bool {
        self.streams() >= pace::CROWD
    }

    /// Whether its network is full, or is about to be.
    pub(crate) fn is_swamped(&self) -> bool {
        !self.streams.pace.for_clients().is_zero() || self.waiting() >= pace::CROWD
    }

    /// Like [`Front::is_swamped`], but by its own evidence alone, and only once that has lasted.
    pub(crate) fn is_mobbed(&self) -> bool {
        let has_crowd = self.streams() + self.waiting() >= pace::CROWD;
        (has_crowd && self.streams.pace.needs_to_be_firm()) || self.waiting() >= pace::CROWD
    }

    /// The streams that other fronts cannot carry will come here, sooner than its own trips could show it.
    pub(crate) fn follow_firm_pace(&mut self, is_firm_elsewhere: bool) {
        self.streams.pace.is_firm_elsewhere = is_firm_elsewhere;
    }

    pub(crate) fn calls(&self) -> usize {
        self.calls.len()
    }

    pub(crate) fn streams(&self) -> usize {
        self.streams.lasting()
    }

    /// How long the disk has kept a call waiting.
    pub(crate) fn look_up_delay(&self) -> Duration {
        self.oldest_look_up.map_or(Duration::ZERO, |since| self.now - since)
    }

    /// Must come after the records of all that `state` has applied have been handed over to be stored.
    pub(crate) fn flush(&mut self, state: &State, out: &mut impl FnMut(Output)) {
        if self.now >= self.sweep_at {
            self.sweep_at = self.now + SWEEP_EVERY;
            self.participants.sweep();
            self.streams.pace.observe(self.outbox.trip(), self.streams.lasting(), SWEEP_EVERY);
            self.attend_to_waiting();
            match self.leaving {
                Some(moves) => self.streams.ask_to_move(moves, None, &self.balance.roomiest),
                None => {
                    // Each move is a dial, and a full network has room for few. But the log needs the leader's.
                    let share = if self.is_swamped() && self.follows { SWAMPED_MOVES } else { 1.0 };
                    let moves = self.balance.moves(SWEEP_EVERY, share);
                    self.streams.ask_to_move(moves, self.balance.errand.district, &self.balance.errand.to);
                }
            }
            self.streams.sweep(self.now);
            self.strain = self.streams.strain(self.now);
        }
        if self.now >= self.check_calls_at {
            self.check_calls_at = self.now + SWEEP_EVERY.max(REST_PER_CALL * self.calls.len() as u32);
            self.end_overdue_waits(state);
            self.oldest_look_up = self.calls.oldest_look_up();
        }
        if self.now >= self.tidy_at {
            self.tidy_at = self.now + TIDY_EVERY;
            self.participants.tidy(state);
        }
        self.admit_calls(state);
        if !self.calls.look_ups.is_empty() {
            out(Output::LookUp(std::mem::take(&mut self.calls.look_ups)));
        }
        self.flush_participants(state);
        self.streams.flush(self.now, out);
    }
}

//! The shards and workers attached to this handler: their reports go to the log, and committed work goes to them.
//!
//! Attaching goes through the log, so it starts from everything committed until then. From there on, each message
//! is stamped with the epoch of the state that it came from.

use std::{
    collections::{VecDeque, hash_map::Entry},
    mem,
    time::Duration,
};

use super::{Address, Assignments, Handler, Reply, Waiter, outbox::FULL_PARCEL_STEPS};
use crate::{
    ClientKeyedMap, HashMap, HashSet, Sequence, SessionId,
    state::{
        Delivery, DeliveryKind, Dismissal, Dispatch, Effect, Grant, Intent, Inventory, OpenWorker, Outgoing,
        Participant, ShardId, ShardReport, State, Step, Verdict, WorkerReport,
    },
    tuning::DECISION_DELAY,
};

/// A message is closed once its payloads reach this size.
const MESSAGE_BYTES: usize = 256 << 10;
const ITEM_OVERHEAD_BYTES: usize = 300;
/// One flush reads about this much from the state for all shards together. A shard that attaches may be owed a million
/// deliveries, and building them all at once would silence the replica.
const DELIVERY_BYTES_PER_FLUSH: usize = 16 * MESSAGE_BYTES;
/// Likewise for workers that attach, each of which may be running 10,000 jobs.
const ATTACHED_DISPATCHES_PER_FLUSH: usize = 4096;
/// Participants are busy if they are sent more messages than this between two sweeps. Only then is a decision held.
const BUSY_MESSAGES: usize = 50;
const SWEEP_EVERY: Duration = DECISION_DELAY.checked_div(2).expect("two is not zero");
/// How often participants are sent what only lets them forget things, if it has found no other message to travel with.
const TIDY_EVERY: Duration = Duration::from_millis(400);

struct Line {
    address: Address,
    grant: Grant,
    /// The first delivery that a shard has not been sent. The state keeps the rest, so nothing piles up here.
    next_delivery: Sequence,
    /// A shard has decisions that wait for another message to travel with.
    has_held_decisions: bool,
    dispatches: Vec<Dispatch>,
    /// Never worth a packet of their own, until many have waited.
    settled: Vec<Sequence>,
    revoked: Vec<Sequence>,
    is_due: bool,
    /// A shard has been sent a full message, and its gateway has not asked for more.
    awaits_more: bool,
    /// Its deliveries have waited through one sweep.
    was_passed_over: bool,
    /// Until a shard has been sent a floor that is past all it could have held when it attached.
    floors: Option<Floors>,
}

/// A shard that has lost a decision holds its part until the floor passes, and there may be no delivery to bring that.
#[derive(Clone, Copy)]
struct Floors {
    sent: Sequence,
    awaited: Sequence,
}

#[derive(Default)]
pub(super) struct Participants {
    lines: HashMap<SessionId, Line>,
    by_address: ClientKeyedMap<Address, SessionId>,
    by_shard: HashMap<ShardId, SessionId>,
    /// The session that each worker has asked to resume. It shows life while its claim is still in the log.
    resuming: ClientKeyedMap<Address, SessionId>,
    /// Claims that the log has granted, and that have yet to be attached.
    granted: VecDeque<(Address, Grant)>,
    due: VecDeque<SessionId>,
    sweep_at: Duration,
    tidy_at: Duration,
    messages_since_sweep: usize,
    is_busy: bool,
    /// The workers heard from since the leader was last told.
    pub(super) alive: HashSet<SessionId>,
}

impl Line {
    /// The shard's next message, and roughly how many bytes were read for it.
    fn read_deliveries(&mut self, shard: ShardId, state: &State) -> (Reply, usize) {
        self.has_held_decisions = false;
        let mut items = Vec::new();
        let mut bytes = 0;
        for (number, delivery) in state.deliveries_from(shard, self.next_delivery) {
            self.next_delivery = number.next();
            bytes += ITEM_OVERHEAD_BYTES;
            if let Some(Delivery { step: Step::Prepare(payload), .. }) = &delivery {
                bytes += payload.len();
            }
            items.extend(delivery);
            if bytes >= MESSAGE_BYTES {
                break;
            }
        }
        self.awaits_more = bytes >= MESSAGE_BYTES;

        let floor = state.floor(shard);
        self.floors = self.floors.filter(|it| floor < it.awaited).map(|it| Floors { sent: floor, ..it });
        (Reply::Deliveries { epoch: state.epoch(), floor, items, has_more: self.awaits_more }, bytes)
    }

    /// A worker's next messages. There is always at least one.
    fn take_assignments(&mut self, state: &State) -> Vec<Assignments> {
        let empty = Assignments { epoch: state.epoch(), session: self.grant.session, ..Assignments::default() };
        let mut messages = vec![empty.clone()];
        let mut bytes = 0;
        for dispatch in self.dispatches.drain(..) {
            if bytes >= MESSAGE_BYTES {
                messages.push(empty.clone());
                bytes = 0;
            }
            bytes += dispatch.payload.len() + ITEM_OVERHEAD_BYTES;
            messages.last_mut().expect("there is always one").dispatches.push(dispatch);
        }

        // The end of a dispatch must not arrive before the dispatch.
        let last = messages.last_mut().expect("there is always one");
        last.settled = mem::take(&mut self.settled);
        last.revoked = mem::take(&mut self.revoked);
        messages
    }
}

impl Participants {
    fn at(&self, address: Address) -> Option<Grant> {
        self.by_address.get(&address).map(|session| self.lines[session].grant)
    }

    fn detach(&mut self, session: SessionId) -> Option<Line> {
        let line = self.lines.remove(&session)?;
        self.by_address.remove(&line.address);
        if let Participant::Shard(shard) = line.grant.participant {
            self.by_shard.remove(&shard);
        }
        Some(line)
    }

    /// The session's line, if it is attached here, which will be sent a message at the next flush.
    fn wake(&mut self, session: SessionId) -> Option<&mut Line> {
        let line = self.lines.get_mut(&session)?;
        if !mem::replace(&mut line.is_due, true) {
            self.due.push_back(session);
        }
        Some(line)
    }

    fn wake_all(&mut self, chosen: impl Fn(&mut Line) -> bool) {
        for (&session, line) in &mut self.lines {
            if chosen(line) && !mem::replace(&mut line.is_due, true) {
                self.due.push_back(session);
            }
        }
    }

    pub(super) fn allow_more(&mut self, address: Address) {
        if let Some(line) = self.by_address.get(&address).copied().and_then(|session| self.wake(session)) {
            line.awaits_more = false;
        }
    }

    fn sweep(&mut self) {
        self.is_busy = mem::take(&mut self.messages_since_sweep) > BUSY_MESSAGES;
        self.wake_all(|line| line.has_held_decisions && mem::replace(&mut line.was_passed_over, true));
    }

    fn deliver(&mut self, shard: ShardId, kind: DeliveryKind) {
        let Some(&session) = self.by_shard.get(&shard) else { return };
        if self.is_busy && kind == DeliveryKind::Decision {
            self.lines.get_mut(&session).expect("an attached shard has a line").has_held_decisions = true;
        } else {
            self.wake(session);
        }
    }

    fn tidy(&mut self, state: &State) {
        self.wake_all(|line| match (line.grant.participant, line.floors) {
            (Participant::Shard(shard), Some(floors)) => state.floor(shard) > floors.sent,
            _ => !line.settled.is_empty(),
        });
    }
}

impl Handler {
    pub(crate) fn attached(&self) -> Vec<SessionId> {
        self.participants.lines.keys().copied().collect()
    }

    pub(super) fn take_claim(&mut self, from: Address, command: &Outgoing, state: &State) {
        if let Outgoing::OpenWorker(OpenWorker { claim, .. }) = command
            && let Intent::Resume(session) = claim.intent
            // Or any worker could keep a dead one's lease going.
            && state.worker_session(&claim.name) == Some(session)
        {
            self.participants.resuming.insert(from, session);
            self.participants.alive.insert(session);
        }
        self.links.add_participant(from);
        self.outbox.push(command, Waiter::Claim(from));
    }

    /// A report from a shard that is not attached is dropped: attaching repeats every question without an answer.
    pub(super) fn take_shard_report(&mut self, from: Address, report: ShardReport) {
        let Some(Grant { participant: Participant::Shard(shard), session, .. }) = self.participants.at(from) else {
            return;
        };
        // A report may acknowledge 65,536 parts, which is too much for one entry.
        let ShardReport { position, mut votes, applied } = report;
        let first_chunk = applied.is_empty().then_some(&[][..]);
        for chunk in first_chunk.into_iter().chain(applied.chunks(FULL_PARCEL_STEPS)) {
            let report = ShardReport { position, votes: mem::take(&mut votes), applied: chunk.into() };
            self.outbox.push(&Outgoing::ShardReport(shard, session, report), Waiter::Nobody);
        }
    }

    pub(super) fn take_inventory(&mut self, from: Address, inventory: Inventory) {
        if let Some(Grant { participant: Participant::Shard(shard), session, .. }) = self.participants.at(from) {
            self.outbox.push(&Outgoing::Inventory(shard, session, inventory), Waiter::Nobody);
        }
    }

    /// Likewise for a worker, which repeats its unsettled endings once it is attached.
    pub(super) fn take_worker_report(&mut self, from: Address, report: WorkerReport) {
        self.participants.alive.extend(self.participants.resuming.get(&from));
        if let Some(Grant { participant: Participant::Worker, session, .. }) = self.participants.at(from) {
            self.participants.alive.insert(session);
            if report.goodbye || !report.endings.is_empty() {
                self.outbox.push(&Outgoing::WorkerReport(session, report), Waiter::Nobody);
            }
        }
    }

    pub(super) fn take_claim_verdict(&mut self, from: Address, verdict: Verdict) {
        match verdict {
            Verdict::Opened(grant) => self.participants.granted.push_back((from, grant)),
            Verdict::Dismissed(why) => self.links.send(from, Reply::Dismissed(why)),
            _ => {}
        }
    }

    fn attach_granted(&mut self, state: &State) {
        let mut dispatches = 0;
        while dispatches < ATTACHED_DISPATCHES_PER_FLUSH
            && let Some((from, grant)) = self.participants.granted.pop_front()
        {
            match state.check_grant(grant) {
                Ok(()) if self.links.has_participant(from) => dispatches += self.attach(from, grant, state),
                Ok(()) => self.report_detached(grant),
                Err(Some(why)) => self.links.send(from, Reply::Dismissed(why)),
                Err(None) => {}
            }
        }
    }

    /// Returns how many dispatches it has read from the state.
    fn attach(&mut self, address: Address, grant: Grant, state: &State) -> usize {
        let Grant { session, participant, .. } = grant;
        self.hang_up(address);
        let mut floors = None;
        let (position, has_work, dispatches) = match participant {
            Participant::Shard(shard) => {
                self.participants.by_shard.insert(shard, session);
                floors = Some(Floors { sent: Sequence(1), awaited: state.next_delivery(shard) });
                let has_work = state.deliveries_from(shard, Sequence(0)).next().is_some();
                (state.shard_position(shard), has_work, Vec::new())
            }
            Participant::Worker => {
                self.participants.alive.insert(session);
                let (issued, dispatches) = state.dispatches(session);
                (issued, !dispatches.is_empty(), dispatches)
            }
        };
        let read = dispatches.len();
        let running = dispatches.iter().map(|dispatch| dispatch.number).collect();
        let lease = state.worker_lease(session).unwrap_or_default();
        let wants_inventory = matches!(participant, Participant::Shard(shard) if state.wants_inventory(shard));
        self.links
            .send(address, Reply::Opened { epoch: state.epoch(), session, position, running, lease, wants_inventory });

        let line = Line {
            address,
            grant,
            next_delivery: Sequence(0),
            has_held_decisions: false,
            dispatches,
            settled: vec![],
            revoked: vec![],
            is_due: false,
            awaits_more: false,
            was_passed_over: false,
            floors,
        };
        let Entry::Vacant(vacant) = self.participants.lines.entry(session) else {
            unreachable!("a claim's effect detaches its session before its verdict attaches it");
        };
        vacant.insert(line);
        self.participants.by_address.insert(address, session);
        if has_work {
            self.participants.wake(session);
        }
        read
    }

    /// Detaches whoever is at `address`.
    pub(super) fn hang_up(&mut self, address: Address) {
        self.participants.resuming.remove(&address);
        if let Some(grant) = self.participants.at(address) {
            self.participants.detach(grant.session);
            self.report_detached(grant);
        }
    }

    fn report_detached(&mut self, grant: Grant) {
        if grant.participant == Participant::Worker {
            self.outbox.push(&Outgoing::DetachWorker(grant.session, grant.serial), Waiter::Nobody);
        }
    }

    pub(super) fn take_effect(&mut self, effect: Effect, state: &State) {
        let participants = &mut self.participants;
        match effect {
            Effect::EpochOpened => {
                participants.wake_all(|_| true);
                self.outbox.open_epoch();
            }
            Effect::Underway(id) => self.note_underway(id, state),
            Effect::Deliver(shard, kind) => participants.deliver(shard, kind),
            Effect::Dispatch(session, dispatch) => {
                if let Some(line) = participants.wake(session) {
                    line.dispatches.push(state.dispatch(session, dispatch));
                }
            }
            Effect::Revoke(session, dispatch) => {
                if let Some(line) = participants.wake(session) {
                    line.revoked.push(dispatch);
                }
            }
            Effect::Settle(session, dispatch) => {
                if let Some(line) = participants.lines.get_mut(&session) {
                    line.settled.push(dispatch);
                }
            }
            Effect::SessionMoved(session) => _ = participants.detach(session),
            Effect::Dismiss(session, why) => self.dismiss(session, why),
        }
    }

    fn dismiss(&mut self, session: SessionId, why: Dismissal) {
        if let Some(line) = self.participants.detach(session) {
            self.links.send(line.address, Reply::Dismissed(why));
        }
    }

    pub(super) fn flush_participants(&mut self, state: &State) {
        self.attach_granted(state);
        let participants = &mut self.participants;
        if self.now >= participants.sweep_at {
            participants.sweep_at = self.now + SWEEP_EVERY;
            participants.sweep();
        }
        if self.now >= participants.tidy_at {
            participants.tidy_at = self.now + TIDY_EVERY;
            participants.tidy(state);
        }

        let mut delivery_bytes = 0;
        while delivery_bytes < DELIVERY_BYTES_PER_FLUSH
            && let Some(session) = participants.due.pop_front()
        {
            let Some(line) = participants.lines.get_mut(&session).filter(|line| line.is_due) else { continue };
            line.is_due = false;
            line.was_passed_over = false;
            participants.messages_since_sweep += 1;
            match line.grant.participant {
                Participant::Shard(_) if line.awaits_more => {}
                Participant::Shard(shard) => {
                    let (message, bytes) = line.read_deliveries(shard, state);
                    self.links.send(line.address, message);
                    delivery_bytes += bytes;
                }
                Participant::Worker => {
                    for message in line.take_assignments(state) {
                        self.links.send(line.address, Reply::Assignments(message));
                    }
                }
            }
        }
    }
}

//! The shards and workers attached to this handler: their reports go to the log, and committed work goes to them.
//!
//! Attaching goes through the log, so it starts from everything committed until then. From there on, each message
//! is stamped with the epoch of the state that it came from.

use std::{
    collections::{BTreeMap, VecDeque, hash_map::Entry},
    mem,
    time::Duration,
};

use super::{
    Address, Departure, Handler, Reply, Waiter,
    line::{Line, PAGE_BYTES},
    links::Links,
    outbox::FULL_PARCEL_STEPS,
    reports::Reporter,
};
use crate::{
    ClientKeyedMap, HashMap, HashSet, Names, Sequence, SessionId, StreamId,
    state::{
        DeliveryKind, Dismissal, Effect, Grant, Intent, Inventory, OpenShard, OpenWorker, Outgoing, Participant,
        ShardId, ShardReport, State, Verdict, WorkerReport,
    },
    tuning::DECISION_DELAY,
};

/// One flush reads about this much from the state for all participants together. A shard that attaches may be owed a
/// million deliveries, and building them all at once would silence the replica.
const WORK_BYTES_PER_FLUSH: usize = 16 * PAGE_BYTES;
/// Likewise for what is announced to workers that attach, each of which may be running 10,000 jobs.
const ANNOUNCED_DISPATCHES_PER_FLUSH: usize = 1 << 16;
/// Participants are busy if they are sent more messages than this between two sweeps. Only then is a decision held.
const BUSY_MESSAGES: usize = 50;
const SWEEP_EVERY: Duration = DECISION_DELAY.checked_div(2).expect("two is not zero");
/// How often participants are sent what only lets them forget things, if it has found no other message to travel with.
const TIDY_EVERY: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Participants {
    lines: HashMap<SessionId, Line>,
    by_address: ClientKeyedMap<Address, SessionId>,
    by_shard: HashMap<ShardId, SessionId>,
    /// The session that each worker has asked to resume. It shows life while its claim is still in the log.
    resuming: ClientKeyedMap<Address, SessionId>,
    /// Claims that the log has granted, and that have yet to be attached.
    granted: VecDeque<(Address, Grant, Sequence)>,
    due: VecDeque<SessionId>,
    /// Those that are due, and wait for their link to take more.
    pub(super) stalled: BTreeMap<StreamId, VecDeque<SessionId>>,
    sweep_at: Duration,
    tidy_at: Duration,
    messages_since_sweep: usize,
    is_busy: bool,
    /// The workers heard from since the leader was last told.
    pub(super) alive: HashSet<SessionId>,
}

impl Participants {
    /// Of those that are attached, or were about to be.
    pub(super) fn into_grants(self) -> impl Iterator<Item = Grant> {
        let attached = self.lines.into_values().map(|line| line.grant);
        attached.chain(self.granted.into_iter().map(|(_, grant, _)| grant))
    }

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
            line.allow_more();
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

    /// The next line that is due, and whose link can take a message. Those that have waited for their link go first.
    fn next_due(&mut self, links: &Links) -> Option<&mut Line> {
        loop {
            let resumed = self.stalled.iter_mut().find(|(stream, _)| links.takes_work(**stream));
            let session = match resumed.map(|(&stream, waiting)| (stream, waiting.pop_front())) {
                Some((_, Some(session))) => session,
                Some((stream, None)) => {
                    self.stalled.remove(&stream);
                    continue;
                }
                None => self.due.pop_front()?,
            };
            let Some(line) = self.lines.get(&session).filter(|line| line.is_due) else { continue };
            if links.takes_work(line.address.stream) {
                return self.lines.get_mut(&session);
            }
            let stalled = self.stalled.entry(line.address.stream).or_default();
            stalled.push_back(session);
            // Each claim can add one, for as long as the link takes no work.
            if stalled.len() > 2 * self.lines.len() {
                let mut seen = HashSet::default();
                stalled.retain(|session| self.lines.contains_key(session) && seen.insert(*session));
            }
        }
    }
}

impl Handler {
    pub(crate) fn attached(&self) -> Vec<SessionId> {
        self.participants.lines.keys().copied().collect()
    }

    pub(super) fn take_shard_claim(&mut self, from: Reporter, open: OpenShard) {
        self.links.add_participant(from.address);
        self.report(from, &Outgoing::OpenShard(open), Waiter::Claim(from.address, Sequence(0)));
    }

    pub(super) fn take_worker_claim(&mut self, from: Reporter, open: OpenWorker, received: Sequence, state: &State) {
        let resumed = if let Intent::Resume(session) = open.claim.intent { Some(session) } else { None };
        // Or any worker could keep a dead one's lease going.
        if let Some(session) = resumed.filter(|&session| state.worker_session(&open.claim.name) == Some(session)) {
            self.participants.resuming.insert(from.address, session);
            self.participants.alive.insert(session);
        }
        self.links.add_participant(from.address);
        // Numbers begin again with each session.
        let received = resumed.map_or(Sequence(0), |_| received);
        self.report(from, &Outgoing::OpenWorker(open), Waiter::Claim(from.address, received));
    }

    /// A report from a shard that is not attached is dropped: attaching repeats every question without an answer.
    pub(super) fn take_shard_report(&mut self, from: Reporter, report: ShardReport) {
        let Some(Grant { participant: Participant::Shard(shard), session, .. }) = self.participants.at(from.address)
        else {
            return;
        };
        // A report may acknowledge 65,536 parts, which is too much for one entry.
        let ShardReport { position, mut votes, applied, claim } = report;
        let first_chunk = applied.is_empty().then_some(&[][..]);
        for chunk in first_chunk.into_iter().chain(applied.chunks(FULL_PARCEL_STEPS)) {
            let report = ShardReport { position, votes: mem::take(&mut votes), applied: chunk.into(), claim };
            self.report(from, &Outgoing::ShardReport(shard, session, report), Waiter::Nobody);
        }
    }

    pub(super) fn take_inventory(&mut self, from: Reporter, inventory: Inventory) {
        if let Some(Grant { participant: Participant::Shard(shard), session, .. }) = self.participants.at(from.address)
        {
            self.report(from, &Outgoing::Inventory(shard, session, inventory), Waiter::Inventory(from.address));
        }
    }

    /// Likewise for a worker, which repeats its unsettled endings once it is attached.
    pub(super) fn take_worker_report(&mut self, from: Reporter, report: WorkerReport) {
        self.participants.alive.extend(self.participants.resuming.get(&from.address));
        if let Some(Grant { participant: Participant::Worker, session, .. }) = self.participants.at(from.address) {
            self.participants.alive.insert(session);
            if report.goodbye || !report.endings.is_empty() {
                self.report(from, &Outgoing::WorkerReport(session, report), Waiter::Nobody);
            }
        }
    }

    pub(super) fn take_claim_verdict(&mut self, from: Address, received: Sequence, verdict: Verdict) {
        match verdict {
            Verdict::Opened(grant) => self.participants.granted.push_back((from, grant, received)),
            Verdict::Dismissed(why) => self.links.send(from, Reply::Dismissed(why)),
            Verdict::Refused(why) => self.links.send(from, Reply::Refused(why)),
            _ => {}
        }
    }

    fn attach_granted(&mut self, state: &State) {
        let mut dispatches = 0;
        while dispatches < ANNOUNCED_DISPATCHES_PER_FLUSH
            && let Some((from, grant, received)) = self.participants.granted.pop_front()
        {
            match state.check_grant(grant) {
                Ok(()) if self.links.has_participant(from) => dispatches += self.attach(from, grant, received, state),
                Ok(()) => self.report_detached(grant),
                Err(Some(why)) => self.links.send(from, Reply::Dismissed(why)),
                Err(None) => {}
            }
        }
    }

    /// Returns how many dispatches it has announced.
    fn attach(&mut self, address: Address, grant: Grant, received: Sequence, state: &State) -> usize {
        let Grant { session, participant, .. } = grant;
        self.hang_up(address);
        match participant {
            Participant::Shard(shard) => _ = self.participants.by_shard.insert(shard, session),
            Participant::Worker => _ = self.participants.alive.insert(session),
        }
        let mut line = Line::new(address, grant, received, state);
        let (opened, has_work) = (line.announce(state), line.has_work(state));
        let announced = if let Reply::Opened { running, .. } = &opened { running.len() } else { 0 };
        self.links.send(address, opened);

        let Entry::Vacant(vacant) = self.participants.lines.entry(session) else {
            unreachable!("a claim's effect detaches its session before its verdict attaches it");
        };
        vacant.insert(line);
        self.participants.by_address.insert(address, session);
        if has_work {
            self.participants.wake(session);
        }
        announced
    }

    /// Detaches whoever is at `address`.
    pub(super) fn hang_up(&mut self, address: Address) {
        self.participants.resuming.remove(&address);
        if let Some(grant) = self.participants.at(address) {
            self.participants.detach(grant.session);
            self.report_detached(grant);
        }
    }

    pub(super) fn take_departure(&mut self, from: Reporter, departure: Departure, state: &State) {
        let Departure { session, serial, on_behalf_of } = departure;
        let is_allowed = |names: Names| state.worker_name(session).is_some_and(|name| names.include(name));
        if on_behalf_of.is_none_or(is_allowed) {
            let grant = Grant { participant: Participant::Worker, session, serial };
            self.report(from, &Outgoing::DetachWorker(session, serial), Waiter::Detachment(grant));
        }
    }

    pub(super) fn report_detached(&mut self, grant: Grant) {
        if grant.participant == Participant::Worker {
            self.outbox.push(&Outgoing::DetachWorker(grant.session, grant.serial), Waiter::Detachment(grant));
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
            Effect::Hurry(shard) => {
                if let Some(&session) = participants.by_shard.get(&shard) {
                    participants.wake(session);
                }
            }
            Effect::Dispatch(session, _) => _ = participants.wake(session),
            Effect::Revoke(session, dispatch) => {
                if let Some(line) = participants.wake(session) {
                    line.revoke(dispatch);
                }
            }
            Effect::Settle(session, dispatch) => {
                if let Some(line) = participants.lines.get_mut(&session) {
                    line.settle(dispatch);
                }
            }
            Effect::RepeatEndings(session) => {
                if let Some(address) = participants.lines.get(&session).map(|line| line.address) {
                    self.cut_off(address, "there was no room to keep a job's result, and it is needed now");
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
            participants.wake_all(|line| line.is_untidy(state));
        }

        let mut bytes = 0;
        while bytes < WORK_BYTES_PER_FLUSH
            && let Some(line) = participants.next_due(&self.links)
        {
            line.is_due = false;
            line.was_passed_over = false;
            if !line.awaits_more() {
                let (message, load) = line.read_work(state);
                self.links.send(line.address, message);
                self.links.note_work(line.address.stream, load.wire_bytes());
                bytes += load.bytes();
            }
            participants.messages_since_sweep += 1;
        }
    }
}

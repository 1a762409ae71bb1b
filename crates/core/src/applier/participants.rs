//! The shards and workers that are attached to this replica, and when each is sent its committed work.
//!
//! Attaching goes through the log, so it starts from everything committed until then. From there on, each message
//! is stamped with the epoch of the state that it came from.

use std::{
    collections::{BTreeMap, VecDeque, hash_map::Entry},
    mem,
    time::Duration,
};

use super::{
    Applier,
    gathering::{BUSY_MESSAGES, Gathering},
    line::{Line, PAGE_BYTES},
    links::{Address, Links},
};
use crate::{
    CallerId, HashMap, HashSet, Sequence, SessionId, StreamId,
    handler::{Departure, Reply},
    mail::{ApplierToHandler, ApplierToReplica},
    state::{DeliveryKind, Dismissal, Effect, Grant, Participant, PoolId, ShardId, Verdict},
};

/// One flush reads about this much from the state for all participants together. A shard that attaches may be owed a
/// million deliveries, and building them all at once would hold up every answer.
const WORK_BYTES_PER_FLUSH: usize = 16 * PAGE_BYTES;
/// Likewise for what is announced to workers that attach, each of which may be running 10,000 jobs.
const ANNOUNCED_DISPATCHES_PER_FLUSH: usize = 1 << 16;
/// How often participants are sent what only lets them forget things, if it has found no other message to travel with.
const TIDY_EVERY: Duration = Duration::from_millis(400);
const LAPSED: &str = "this worker's lease has run out";

#[derive(Default)]
pub(super) struct Participants {
    lines: HashMap<SessionId, Line>,
    by_address: BTreeMap<Address, SessionId>,
    /// Every delivery is looked for here, and most are for shards that are attached elsewhere.
    by_shard: Vec<Option<SessionId>>,
    /// Claims that the log has granted, and that have yet to be attached.
    granted: VecDeque<(Address, Grant, Sequence)>,
    due: VecDeque<SessionId>,
    /// Those that are due, and wait for their link to take more.
    stalled: BTreeMap<StreamId, VecDeque<SessionId>>,
    /// The last flush used up its allowance.
    pub(super) has_more: bool,
    gathering: Gathering,
    tidy_at: Duration,
}

impl Participants {
    pub(super) fn due_at(&self) -> Option<Duration> {
        if self.has_more || !self.granted.is_empty() {
            Some(Duration::ZERO)
        } else {
            self.gathering.due_at().or((!self.lines.is_empty()).then_some(self.tidy_at))
        }
    }

    fn at(&self, address: Address) -> Option<Grant> {
        self.by_address.get(&address).map(|session| self.lines[session].grant)
    }

    /// The session's line, if it is attached here, which will be sent a message at the next flush.
    fn wake(&mut self, session: SessionId) -> Option<&mut Line> {
        let line = self.lines.get_mut(&session)?;
        if !mem::replace(&mut line.is_due, true) {
            self.due.push_back(session);
        }
        Some(line)
    }

    fn wake_all(&mut self, mut chosen: impl FnMut(&mut Line) -> bool) {
        for (&session, line) in &mut self.lines {
            if chosen(line) && !mem::replace(&mut line.is_due, true) {
                self.due.push_back(session);
            }
        }
    }

    pub(super) fn note_page_read(&mut self, address: Address, now: Duration) {
        if let Some(&session) = self.by_address.get(&address)
            && self.lines.get_mut(&session).is_some_and(|line| line.note_page_read(now))
        {
            self.wake(session);
        }
    }

    fn session_of(&self, shard: ShardId) -> Option<SessionId> {
        *self.by_shard.get(shard.index())?
    }

    fn hurry(&mut self, shard: ShardId) {
        if let Some(session) = self.session_of(shard) {
            self.wake(session);
        }
    }

    #[inline(always)]
    fn deliver(&mut self, shard: ShardId, kind: DeliveryKind) {
        self.gathering.count(kind);
        let Some(session) = self.session_of(shard) else { return };
        if self.gathering.is_busy() {
            self.gathering.hold(shard, kind);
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

impl Applier {
    /// The sessions of the shards and workers that are attached to this replica.
    pub fn attached(&self) -> Vec<SessionId> {
        self.participants.lines.keys().copied().collect()
    }

    #[cfg(test)]
    pub(crate) fn stalled_on(&self, stream: StreamId) -> usize {
        self.participants.stalled[&stream].len()
    }

    /// A worker shows life while its claim is still in the log. Unchecked, any worker could keep a dead one's lease going.
    pub(super) fn check_resumption(&mut self, from: Address, name: &str, session: SessionId, pool: PoolId) {
        if self.state.worker_session(name) == Some(session) && !self.state.has_other_queues(session, pool) {
            self.to_replica.push_quietly(ApplierToReplica::Alive(session));
            self.links.tell(from.stream, ApplierToHandler::Resuming(from.id, session));
        }
    }

    pub(super) fn check_departure(&mut self, from: Address, caller: CallerId, departure: &Departure) {
        let worker = self.state.worker_name(departure.session);
        let counts = departure.on_behalf_of.as_ref().zip(worker).is_some_and(|(names, worker)| names.include(worker));
        self.links.tell(from.stream, ApplierToHandler::Departed(from.id, caller, counts.then(|| departure.grant())));
    }

    pub(super) fn take_worker_claim_verdict(
        &mut self,
        from: Address,
        received: Sequence,
        pool: PoolId,
        verdict: Verdict,
    ) {
        match verdict {
            // Cluster version 5 resumes a session with its first queues, which the present token may not cover.
            Verdict::Opened(grant) if self.state.has_other_queues(grant.session, pool) => {
                self.links.tell(from.stream, ApplierToHandler::EndSession(grant.session));
                self.links.reply(from, Reply::Dismissed(Dismissal::Expired(grant.session)));
            }
            verdict => self.take_claim_verdict(from, received, verdict),
        }
    }

    pub(super) fn take_claim_verdict(&mut self, from: Address, received: Sequence, verdict: Verdict) {
        match verdict {
            Verdict::Opened(grant) => self.participants.granted.push_back((from, grant, received)),
            Verdict::Dismissed(why) => self.links.reply(from, Reply::Dismissed(why)),
            Verdict::Refused(why) => self.links.reply(from, Reply::Refused(why)),
            _ => {}
        }
    }

    fn attach_granted(&mut self) {
        let mut dispatches = 0;
        while dispatches < ANNOUNCED_DISPATCHES_PER_FLUSH
            && let Some((from, grant, received)) = self.participants.granted.pop_front()
        {
            match self.state.check_grant(grant) {
                Ok(()) if self.state.has_lapsed(grant.session) => {
                    self.links.tell(from.stream, ApplierToHandler::CutOff(from.id, LAPSED))
                }
                Ok(()) if self.links.is_open(from.stream) => dispatches += self.attach(from, grant, received),
                Ok(()) => self.report_detached(grant),
                Err(Some(why)) => self.links.reply(from, Reply::Dismissed(why)),
                Err(None) => {}
            }
        }
    }

    /// If the participant has gone meanwhile, its handler hangs up. Returns how many dispatches it has announced.
    fn attach(&mut self, address: Address, grant: Grant, received: Sequence) -> usize {
        if let Some(earlier) = self.participants.at(address) {
            self.hang_up(earlier);
        }
        let mut line = Line::new(address, grant, received, &self.state);
        let (opened, has_work) = (line.announce(&self.state), line.has_work(&self.state));
        let announced = if let Reply::Opened { running, .. } = &opened { running.len() } else { 0 };
        self.links.tell(address.stream, ApplierToHandler::Attached(address.id, Some(grant)));
        self.links.tell(address.stream, ApplierToHandler::Opened(address.id, opened));

        let Entry::Vacant(vacant) = self.participants.lines.entry(grant.session) else {
            unreachable!("a claim's effect detaches its session before it is attached");
        };
        vacant.insert(line);
        self.participants.by_address.insert(address, grant.session);
        if let Participant::Shard(shard) = grant.participant {
            let by_shard = &mut self.participants.by_shard;
            by_shard.resize(by_shard.len().max(shard.index() + 1), None);
            by_shard[shard.index()] = Some(grant.session);
            self.participants.gathering.attach(shard);
        }
        if has_work {
            self.participants.wake(grant.session);
        }
        announced
    }

    /// Returns where the session was attached, if that was here.
    fn detach(&mut self, session: SessionId) -> Option<Address> {
        let Line { address, grant, .. } = self.participants.lines.remove(&session)?;
        self.participants.by_address.remove(&address);
        if let Participant::Shard(shard) = grant.participant {
            self.participants.by_shard[shard.index()] = None;
        }
        self.links.tell(address.stream, ApplierToHandler::Attached(address.id, None));
        Some(address)
    }

    /// The session may have been claimed again since the handler last heard, and then stays attached.
    pub(super) fn take_hang_up(&mut self, address: Address, grant: Grant) {
        if self.participants.at(address) == Some(grant) {
            self.detach(grant.session);
        }
    }

    fn hang_up(&mut self, grant: Grant) {
        self.detach(grant.session);
        self.report_detached(grant);
    }

    /// Ends a worker's stream, so that it claims again.
    fn cut_off(&mut self, session: SessionId, why: &'static str) {
        if let Some(&Line { address, grant, .. }) = self.participants.lines.get(&session) {
            self.hang_up(grant);
            self.links.tell(address.stream, ApplierToHandler::CutOff(address.id, why));
        }
    }

    pub(super) fn hang_up_all(&mut self, stream: StreamId) {
        let Participants { by_address, lines, .. } = &self.participants;
        let on_link = by_address.range(Address { stream, id: 0 }..=Address { stream, id: u64::MAX });
        for grant in Vec::from_iter(on_link.map(|(_, session)| lines[session].grant)) {
            self.hang_up(grant);
        }
    }

    /// They must all claim again, and until a worker does, jobs that were given to it could not be sent.
    pub(super) fn detach_all(&mut self) {
        let Participants { lines, granted, .. } = mem::take(&mut self.participants);
        for grant in lines.into_values().map(|line| line.grant).chain(granted.into_iter().map(|(_, grant, _)| grant)) {
            self.report_detached(grant);
        }
    }

    pub(super) fn report_detached(&mut self, grant: Grant) {
        if grant.participant == Participant::Worker {
            self.to_replica.push(ApplierToReplica::Detach(grant));
        }
    }

    #[inline(always)]
    pub(crate) fn take_effect(&mut self, effect: Effect) {
        let participants = &mut self.participants;
        match effect {
            // A message for every participant would hold up the failover's backlog, which soon brings most the news.
            Effect::EpochOpened if participants.lines.len() > BUSY_MESSAGES => {
                participants.tidy_at = self.now + TIDY_EVERY
            }
            Effect::EpochOpened => participants.wake_all(|_| true),
            Effect::ScheduleChanged(name) => self.ticker.iter_mut().for_each(|it| it.note_change(&name, &self.state)),
            Effect::Underway(id) => self.note_underway(id),
            Effect::Deliver(shard, kind) => participants.deliver(shard, kind),
            Effect::Hurry(shard) => participants.hurry(shard),
            Effect::Dispatch(session, _) | Effect::Reinstate(session, ..) | Effect::Resume(session) => {
                _ = participants.wake(session)
            }
            Effect::Revoke(session, dispatch)
            | Effect::Overdue(session, dispatch)
            | Effect::Withdraw(session, dispatch) => {
                if let Some(line) = participants.wake(session) {
                    line.revoke(dispatch);
                }
            }
            Effect::Stop(session, dispatch) => {
                if let Some(line) = participants.wake(session) {
                    line.stop(dispatch);
                }
            }
            Effect::Settle(session, dispatch) => {
                if let Some(line) = participants.lines.get_mut(&session) {
                    line.settle(dispatch);
                }
            }
            Effect::RepeatEndings(session) => {
                self.cut_off(session, "there was no room to keep a job's result, and it is needed now")
            }
            Effect::Lapse(session) => self.cut_off(session, LAPSED),
            Effect::WaitEnded(take) => self.note_wait_ended(take),
            Effect::SessionMoved(session) => _ = self.detach(session),
            Effect::Dismiss(session, why) => {
                if let Some(address) = self.detach(session) {
                    self.links.reply(address, Reply::Dismissed(why));
                }
            }
        }
    }

    pub(super) fn flush_participants(&mut self, now: Duration) {
        self.attach_granted();
        let readers_time = self.readers_time();
        let (participants, state) = (&mut self.participants, &self.state);
        for shard in participants.gathering.take_due(state.time(), state.shard_count(), now) {
            participants.hurry(shard);
        }
        if now >= participants.tidy_at {
            participants.tidy_at = now + TIDY_EVERY;
            participants.wake_all(|line| line.is_untidy(state));
        }

        let mut bytes = 0;
        while bytes < WORK_BYTES_PER_FLUSH
            && let Some(line) = participants.next_due(&self.links)
        {
            line.is_due = false;
            let (shard, session) = (line.shard(), line.grant.session);
            if !line.awaits_more(readers_time) {
                let stream = line.address.stream;
                bytes += self.links.add_work(stream, state.epoch(), readers_time, |batch| line.read_work(state, batch));
                if line.was_cut_short(state) {
                    participants.wake(session);
                }
            }
            participants.gathering.note_message(shard);
        }
        participants.has_more = bytes >= WORK_BYTES_PER_FLUSH;
    }
}

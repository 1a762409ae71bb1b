//! Passes calls and participants' messages to the home replica, and their replies back.
//!
//! Each rule here guards a promise:
//!
//! - A call is refused only if no copy of it can still take effect. See [`Call::honest`].
//! - Replies are passed on unchanged and in order. Those for a participant are discarded once its link is no longer home.
//! - A call is released only if its answer has not been taken, since the replica then takes back any job that was in it.
//! - The gateway never claims a session, and never repeats a participant's message. It tells the participant to claim.

use std::{collections::hash_map::Entry, mem, sync::Arc};

use bytes::Bytes;
use gavel_proto::{
    Code, EncodedBody, LinkReply, Problem, limits,
    link_request::{self, Departure, More, Release},
    reply,
};

use crate::{
    Gateway, LinkId, StreamId,
    call::Call,
    link::{Frame, Link, Outgoing, Progress},
    retry_later, sorted,
    tuning::{FAILOVER_DELAY, LINK_TIMEOUT, RESEND_WITHIN, STANDSTILL},
};

/// The most memory that calls may hold, whether they are queued or forwarded.
const CALL_BYTES: usize = 256 << 20;
/// The part of that which reads may hold.
const READ_BYTES: usize = CALL_BYTES / 4;
/// Beyond this, the token that has most loses its fullest stream.
const MOST_PARTICIPANTS: usize = 1 << 15;
/// Homes that fail a write in turns all seem sound in between, so its caller might otherwise never get an answer.
const MOST_FAILED_HOMES: u32 = 3;

#[derive(Default)]
pub(crate) struct CallBytes {
    pub(crate) all: usize,
    reads: usize,
}

impl CallBytes {
    /// The call is counted until it is answered.
    fn add(&mut self, call: &Call) {
        self.all += call.bytes;
        self.reads += if call.is_read { call.bytes } else { 0 };
    }

    fn fits(&self) -> bool {
        self.all <= CALL_BYTES && self.reads <= READ_BYTES
    }

    fn remove(&mut self, call: &Call) {
        self.all -= call.bytes;
        self.reads -= if call.is_read { call.bytes } else { 0 };
    }
}

/// A call that a replica has yet to answer.
pub(crate) struct Forwarded {
    link: LinkId,
    call: Box<Call>,
}

/// A reply that waits for word of its caller. Its call is still forwarded, so closing the stream releases that.
pub struct HeldReply(LinkId, LinkReply);

/// A shard or worker, by its stream and its own id there.
#[derive(Clone, Copy)]
pub(crate) struct Participant {
    stream: StreamId,
    id: u64,
}

impl Gateway {
    pub(crate) fn take_call(&mut self, call: Box<Call>) {
        self.call_bytes.add(&call);
        // The replica checks this too, but by then a padded read has had the room and the turns of thousands.
        if call.is_read && call.request.len() > limits::READ_BYTES {
            return self.refuse(call, Problem::read_too_large());
        }
        while !self.call_bytes.fits() {
            let why = retry_later(Code::Overloaded, "this gateway has too many requests in hand");
            // Writes must not make way for reads that have used up their own part.
            let may_oust = self.call_bytes.reads <= READ_BYTES;
            match may_oust.then(|| self.queue.make_way_for(&call)).flatten() {
                Some(ousted) => self.refuse(ousted, why),
                None => {
                    self.floods.charge(&call, self.now);
                    return self.refuse(call, why);
                }
            }
        }
        self.enqueue(call);
    }

    fn enqueue(&mut self, call: Box<Call>) {
        if let Some(why) = self.unavailable() {
            self.refuse(call, why);
        } else if let Err(call) = self.queue.push(call, self.now) {
            self.floods.charge(&call, self.now);
            self.shed(call);
        }
    }

    /// Refuses a call that the admission queue cannot serve in time.
    pub(crate) fn shed(&mut self, call: Box<Call>) {
        // Calls also queue for a home that has fallen silent, and their callers must not be told to send less.
        let why = if self.is_home_silent() {
            crate::unreachable()
        } else {
            retry_later(Code::Overloaded, "work is arriving faster than it can be saved")
        };
        self.refuse(call, why);
    }

    /// Answers a call with a problem that the gateway itself has found.
    pub(crate) fn refuse(&mut self, call: Box<Call>, why: Problem) {
        self.refusals.push(call.honest(why.clone()));
        self.fail(call, why);
    }

    fn fail(&mut self, mut call: Box<Call>, why: Problem) {
        // An SDK waits on elsewhere. Any other caller is better served by the state so far than by an error.
        let is_unary = self.streams.get(call.stream).is_some_and(|stream| stream.greeting.is_none());
        let answer = match call.state_so_far.take().filter(|_| is_unary) {
            Some(state) => *state,
            None => reply::Body::Problem(call.honest(why)),
        };
        self.answer(call, answer);
    }

    fn answer(&mut self, call: Box<Call>, answer: reply::Body) {
        self.call_bytes.remove(&call);
        self.streams.send(call.stream, call.id, answer);
    }

    /// Adds to a frame for the home as many calls as its window has room for.
    pub(crate) fn admit_calls(&mut self, home: LinkId, frame: &mut Frame) {
        let lineage = self.lineage();
        while frame.has_room()
            && let Some(link) = self.links.get_mut(&home)
            && let Some(mut call) = self.queue.admit(|lane| link.has_room(lane))
        {
            if call.has_run_out(self.now, self.queue.slack) {
                self.shed(call);
                continue;
            }
            if !call.bind_to(lineage) {
                self.refuse(call, Problem::new(Code::Recovering, "the cluster has been restored from a backup"));
                continue;
            }
            let Some(stream) = self.streams.live(call.stream) else {
                self.call_bytes.remove(&call);
                continue;
            };
            self.called_lineage = lineage;
            let id = self.ids.next();
            stream.forwarded.insert(id);
            let body = link_request::Body::Request(call.request.clone());
            link.add_call(frame, Outgoing { id, body, token: stream.token.clone() }, &call, self.now);
            self.forwarded.insert(id, Forwarded { link: home, call });
        }
    }

    pub(crate) fn relay_participant_message(&mut self, from: StreamId, own_id: u64, message: Bytes) {
        let Some(stream) = self.streams.live(from) else { return };
        let Some(link) = self.home.link.and_then(|home| self.links.get_mut(&home)) else { return };
        let known = stream.participants.get(&own_id).copied();
        let token: Option<Arc<str>> = stream.token.clone().filter(|_| known.is_none());
        let id = known.unwrap_or_else(|| {
            let id = self.ids.next();
            stream.participants.insert(own_id, id);
            self.participants.insert(id, Participant { stream: from, id: own_id });
            id
        });
        link.push_urgent(Outgoing { id, body: link_request::Body::Request(message), token });
        if self.participants.len() > MOST_PARTICIPANTS {
            let detail = "this gateway has too many shards and workers, and this stream has most; add gateways";
            let fullest = self.streams.with_most_participants();
            self.streams.end(fullest, Problem::new(Code::OutcomeUnknown, detail));
            self.release_stream(fullest);
        }
    }

    pub(crate) fn take_reply(&mut self, from: LinkId, reply: &LinkReply) {
        if !self.held_replies.is_empty()
            && let Some((id, body)) = reply.outline()
            && let Some(Forwarded { call, .. }) = self.forwarded.get(&id).filter(|it| it.link == from)
            && let Some(held) = self.held_replies.get_mut(&call.stream)
            && body.problem().is_none()
        {
            *held = Some(HeldReply(from, reply.clone()));
            self.streams.send_next_frame_now(call.stream);
            return self.streams.wake(call.stream);
        }
        self.relay_reply(from, reply);
    }

    /// The caller has been there since this reply came.
    pub fn confirm_caller(&mut self, HeldReply(from, reply): HeldReply) {
        // The empty frame never left this process, so it is no reason to space the next.
        if let Some(forwarded) = reply.outline().and_then(|(id, _)| self.forwarded.get(&id)) {
            self.streams.send_next_frame_now(forwarded.call.stream);
        }
        self.relay_reply(from, &reply);
    }

    fn relay_reply(&mut self, from: LinkId, reply: &LinkReply) {
        let Some((id, body)) = reply.outline() else {
            self.counters.unreadable_replies += 1;
            return;
        };
        if !self.watched_callers.is_empty()
            && let Some(stream) = self.forwarded.get(&id).map(|forwarded| forwarded.call.stream)
            && self.watched_callers.get(&stream).is_some_and(|has_gone| has_gone())
        {
            return self.end_stream(stream, Problem::new(Code::OutcomeUnknown, "the caller has gone"));
        }
        if reply.has_more
            && let Some(Forwarded { link, call }) = self.forwarded.get(&id)
        {
            // The replica asks whether a take's caller is still there. If it is not, a release says so.
            if *link == from && self.streams.live(call.stream).is_some() {
                self.tell_replica(from, id, link_request::Body::More(More {}));
            }
        } else if let Some(call) = self.take_forwarded(from, id) {
            self.take_answer(from, call, body, reply.is_interrupted);
        } else if let Some(&participant) = self.participants.get(&id).filter(|_| self.home.link == Some(from)) {
            if let Some(opened) = body.session_opened()
                && opened.lease_ms > 0
                && let Some(stream) = self.streams.live(participant.stream)
            {
                let departure = Departure { session: opened.session, serial: opened.serial };
                stream.workers.insert(participant.id, (id, departure));
                if stream.workers.len() > MOST_PARTICIPANTS {
                    stream.workers.pop_first();
                }
            }
            match body.problem() {
                // The SDK connects again, with whatever its token file now holds, and repeats any reports that were dropped.
                Some(why) if matches!(why.code(), Code::Unauthenticated | Code::OutcomeUnknown) => {
                    self.streams.end(participant.stream, why);
                }
                _ => self.streams.send_page(participant.stream, participant.id, body, reply.has_more.then_some(id)),
            }
        }
    }

    fn take_forwarded(&mut self, link: LinkId, id: u64) -> Option<Box<Call>> {
        let Forwarded { call, .. } = match self.forwarded.entry(id) {
            Entry::Occupied(found) if found.get().link == link => found.remove(),
            _ => return None,
        };
        if let Some(link) = self.links.get_mut(&link) {
            link.calls -= 1;
        }
        if let Some(stream) = self.streams.get(call.stream) {
            stream.forwarded.remove(&id);
        }
        Some(call)
    }

    fn take_answer(&mut self, from: LinkId, mut call: Box<Call>, answer: EncodedBody, is_interrupted: bool) {
        let needs_reading = is_interrupted || call.has_earlier_copy();
        let Some(mut answer) =
            (if needs_reading { answer.decoded() } else { answer.problem().map(reply::Body::Problem) })
        else {
            self.call_bytes.remove(&call);
            return self.streams.send_page(call.stream, call.id, answer, None);
        };
        call.undelivered_since = self.now;
        call.qualify_duplicate(&mut answer);
        let reply::Body::Problem(why) = answer else {
            if is_interrupted {
                (call.unsaved_since, call.failed_homes) = (self.now, 0);
                call.doubt();
                call.state_so_far = Some(Box::new(answer));
                return self.enqueue(call);
            }
            return self.answer(call, answer);
        };

        if why.code() == Code::OutcomeUnknown {
            call.doubt();
            call.failed_homes += 1;
        }
        let is_replicas_trouble = why.code().is_retryable() && !self.links[&from].is_serving(self.now);
        let is_on_sdk_stream = self.streams.greeted.contains(&call.stream);
        if is_replicas_trouble && self.unavailable().is_none() && call.failed_homes < MOST_FAILED_HOMES {
            self.enqueue(call);
        } else if why.code() == Code::Unauthenticated && is_on_sdk_stream {
            self.streams.end(call.stream, why);
            self.call_bytes.remove(&call);
        } else {
            self.fail(call, why);
        }
    }

    /// Gives up waiting for a link's answers, and sends its calls elsewhere.
    pub(crate) fn recall_calls(&mut self, link: LinkId, progress: Progress) {
        let on_link = self.forwarded.iter().filter(|(_, forwarded)| forwarded.link == link);
        for id in sorted(on_link.map(|(&id, _)| id)) {
            let mut call = self.withdraw(link, id).expect("it was just listed");
            if id <= progress.acknowledged {
                call.undelivered_since = self.now;
            }
            if id <= progress.saved {
                call.unsaved_since = self.now;
            }
            if self.now > call.undelivered_since + RESEND_WITHIN {
                self.refuse(call, self.unavailable().unwrap_or_else(crate::unreachable));
            } else {
                self.enqueue(call);
            }
        }
    }

    /// In an outage, a replica's refusal may be stuck on a link that has not been silent for long enough to be given up.
    pub(crate) fn refuse_overdue_calls(&mut self) {
        if self.now <= self.furthest.1 + STANDSTILL {
            return;
        }
        let is_silent = |link: &Link| link.silence(self.now) > FAILOVER_DELAY;
        let silent = self.links.iter().filter(|(_, link)| link.calls > 0 && is_silent(link));
        let overdue = silent.flat_map(|(&on, link)| link.overdue_calls(self.now).map(move |id| (on, id)));
        // A refusal may also be stuck behind a large frame. Only the other links can show that.
        let serving = self.links.values().filter(|link| link.is_serving(self.now)).count();
        let doubted =
            self.links.iter().filter(|(_, link)| !self.is_embedded() && 2 * serving <= link.directory.replicas.len());
        let held_up = doubted.flat_map(|(&on, link)| link.held_up_calls(self.now).map(move |id| (on, id)));
        let forwarded = Vec::from_iter(overdue.chain(held_up));
        // A backlog may wait for as long as the log moves, but no longer than an outage's error may.
        let is_queue_stuck = self.home_link().is_some_and(is_silent) || self.now > self.furthest.1 + LINK_TIMEOUT;
        if is_queue_stuck {
            for call in self.queue.take_overdue(self.now) {
                self.shed(call);
            }
        }
        for (link, id) in forwarded {
            if let Some(call) = self.withdraw(link, id) {
                self.refuse(call, crate::unreachable());
            }
        }
    }

    /// Takes a call back from a replica, which may yet save it.
    fn withdraw(&mut self, link: LinkId, id: u64) -> Option<Box<Call>> {
        let mut call = self.take_forwarded(link, id)?;
        call.doubt();
        self.release(link, id);
        Some(call)
    }

    /// Forgets every participant, so that nothing more from their old home reaches them.
    pub(crate) fn release_participants(&mut self, old_home: LinkId) {
        self.backlog = Default::default();
        if let Some(link) = self.links.get_mut(&old_home) {
            link.drop_participant_messages();
        }
        for (id, stream) in sorted(self.participants.drain().map(|(id, participant)| (id, participant.stream))) {
            if let Some(stream) = self.streams.get(stream) {
                stream.participants.clear();
            }
            self.release(old_home, id);
        }
    }

    /// Tells the replicas that nobody is waiting for this stream's calls, and that its participants have gone.
    /// Its calls in the queue are dropped when their turn comes.
    pub(crate) fn release_stream(&mut self, id: StreamId) {
        let Some(stream) = self.streams.get(id) else { return };
        let participants = mem::take(&mut stream.participants);
        let (workers, token) = (mem::take(&mut stream.workers), stream.token.clone());
        if stream.has_participants {
            self.backlog.messages.remove(token.clone(), id);
        }
        for id in sorted(mem::take(&mut stream.forwarded)) {
            let link = self.forwarded[&id].link;
            let call = self.take_forwarded(link, id).expect("a stream lists only forwarded calls");
            self.call_bytes.remove(&call);
            self.release(link, id);
        }
        for (id, departure) in workers.into_values() {
            self.note_departure(departure, token.clone(), self.participants.contains_key(&id));
        }
        for id in sorted(participants.into_values()) {
            self.participants.remove(&id);
            self.release(self.home.link.expect("participants are known only while there is a home"), id);
        }
    }

    fn release(&mut self, link: LinkId, id: u64) {
        self.tell_replica(link, id, link_request::Body::Release(Release {}));
    }

    pub(crate) fn ask_for_more(&mut self, participant: u64) {
        if let Some(home) = self.home.link.filter(|_| self.participants.contains_key(&participant)) {
            self.tell_replica(home, participant, link_request::Body::More(More {}));
        }
    }

    fn tell_replica(&mut self, link: LinkId, id: u64, body: link_request::Body) {
        if let Some(link) = self.links.get_mut(&link) {
            link.push_urgent(Outgoing { id, body, token: None });
        }
    }
}

#[cfg(test)]
mod outages;
#[cfg(test)]
mod reserves;
#[cfg(test)]
mod tests;

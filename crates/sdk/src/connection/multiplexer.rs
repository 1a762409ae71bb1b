//! Routes messages between a connection's users and whichever stream is current.

use std::{
    ops::Range,
    sync::{Mutex, MutexGuard},
};

use foldhash::HashMap;
use gavel_proto::{Code, Problem, Reply, Request, reply, request};
use tokio::sync::{Notify, mpsc, oneshot, watch};

use super::{
    planner::{Need, Planner},
    unanswered::Unanswered,
};
use crate::participant::Event;

/// The most calls in flight on one connection.
pub(super) const MAX_CALLS: usize = 1 << 17;
const MAX_UNREAD_EVENTS: usize = 1 << 16;

pub(super) struct Multiplexer {
    users: Mutex<Users>,
    /// The name of the gateway that is serving, or why none is. Each subscriber is a call that is waiting for one.
    pub(super) service: watch::Sender<Result<String, Problem>>,
    /// See [`Connection::endpoints`](super::Connection::endpoints).
    pub(super) endpoints: watch::Sender<Vec<String>>,
    /// Wakes the driver, because the need has grown or the stream has been given up.
    pub(super) changed: Notify,
}

#[derive(Default)]
struct Users {
    stream: Option<mpsc::Sender<Request>>,
    last_id: u64,
    /// Calls up to this id were sent on earlier streams.
    last_earlier_id: u64,
    calls: HashMap<u64, oneshot::Sender<reply::Body>>,
    participants: HashMap<u64, mpsc::Sender<Event>>,
    /// The driver wants to hear of the next call.
    wakes_on_call: bool,
    /// That of the latest `Welcome`.
    lineage: u64,
    unanswered: Unanswered,
}

/// The problem of a call that comes just as its stream is lost.
pub(super) fn moving() -> Problem {
    Problem::new(Code::NoQuorum, "the connection is moving to another gateway; try again")
}

impl Multiplexer {
    pub(super) fn new(planner: &Planner) -> Self {
        let service = watch::Sender::new(Err(planner.problem().unwrap_or_else(moving)));
        let endpoints = watch::Sender::new(planner.addresses());
        Self { users: Mutex::default(), service, endpoints, changed: Notify::new() }
    }

    fn users(&self) -> MutexGuard<'_, Users> {
        self.users.lock().expect("nothing panics under this lock")
    }

    /// The only lineage that may take this key for new.
    pub(super) fn lineage_for(&self, key: &str) -> u64 {
        let users = self.users();
        users.unanswered.lineage_of(key).unwrap_or(users.lineage)
    }

    pub(super) fn note_unanswered(&self, key: &str, lineage: u64) {
        self.users().unanswered.note(key, lineage);
    }

    pub(super) fn place_call(
        &self,
        lineage: u64,
        is_key_new: bool,
        body: request::Body,
    ) -> Result<(u64, oneshot::Receiver<reply::Body>), Problem> {
        let users = &mut *self.users();
        let stream = users.stream.as_ref().filter(|stream| !stream.is_closed()).ok_or_else(moving)?;
        let id = users.last_id + 1;
        let request = Request { id, lineage, is_key_new, body: Some(body) };
        if users.calls.len() >= MAX_CALLS || stream.try_send(request).is_err() {
            return Err(Problem::new(Code::Overloaded, "this connection has too many calls in flight; send fewer"));
        }
        let (reply, answer) = oneshot::channel();
        users.last_id = id;
        users.calls.insert(id, reply);
        if std::mem::take(&mut users.wakes_on_call) {
            self.changed.notify_one();
        }
        Ok((id, answer))
    }

    pub(super) fn add_participant(&self) -> (u64, mpsc::Receiver<Event>) {
        let users = &mut *self.users();
        let (sender, events) = mpsc::channel(MAX_UNREAD_EVENTS);
        if self.service.borrow().is_ok() {
            sender.try_send(Event::Connected).expect("the channel is new");
        }
        users.last_id += 1;
        users.participants.insert(users.last_id, sender);
        self.changed.notify_one();
        (users.last_id, events)
    }

    pub(super) fn forget(&self, id: u64) {
        let mut users = self.users();
        users.calls.remove(&id);
        users.participants.remove(&id);
    }

    /// A participant's message is either sent or followed by a `Welcome`, never silently dropped.
    pub(super) fn send(&self, id: u64, body: Option<request::Body>) {
        let failed = self
            .users()
            .stream
            .as_ref()
            .is_some_and(|to| to.try_send(Request { id, lineage: 0, is_key_new: false, body }).is_err());
        if failed {
            self.give_up_stream();
        }
    }

    pub(super) fn give_up_stream(&self) {
        self.users().stream = None;
        self.changed.notify_one();
    }

    pub(super) fn is_given_up(&self) -> bool {
        self.users().stream.is_none()
    }

    pub(super) fn need(&self) -> Need {
        let users = self.users();
        let has_calls = !users.calls.is_empty() || self.service.receiver_count() > 0;
        match (users.participants.is_empty(), has_calls) {
            (false, _) => Need::Deliveries,
            (true, true) => Need::Answers,
            (true, false) => Need::Nothing,
        }
    }

    /// Without a stream, `problem` says why there is none. Returns the ids of the calls that were sent on the old one.
    pub(super) fn replace_stream(&self, stream: Option<mpsc::Sender<Request>>, problem: Option<Problem>) -> Range<u64> {
        let mut users = self.users();
        // Callers wake when their calls are dropped, and must find the service down.
        if let Some(problem) = problem {
            _ = self.service.send_replace(Err(problem));
        }
        users.stream = stream;
        let calls = users.last_earlier_id + 1..users.last_id + 1;
        users.last_earlier_id = users.last_id;
        calls
    }

    pub(super) fn has_calls_in_flight(&self) -> bool {
        !self.users().calls.is_empty()
    }

    pub(super) fn has_calls(&self, ids: &Range<u64>) -> bool {
        self.users().calls.keys().any(|id| ids.contains(id))
    }

    pub(super) fn fail_calls(&self, ids: &Range<u64>) {
        self.users().calls.retain(|id, _| !ids.contains(id));
    }

    /// Tells the users why calls cannot be sent, if they cannot. Only a `Welcome` brings the service up.
    pub(super) fn publish(&self, problem: Option<Problem>, wakes_on_call: bool, known_need: Need) {
        self.users().wakes_on_call = wakes_on_call;
        if self.need() != known_need {
            self.changed.notify_one();
        }

        let Some(problem) = problem else { return };
        if !problem.code().is_retryable() {
            for events in self.users().participants.values() {
                // If it has no room now, it is told after the next attempt.
                let _ = events.try_send(Event::Refused(problem.clone()));
            }
        }
        self.service.send_if_modified(|service| std::mem::replace(service, Err(problem.clone())) != Err(problem));
    }

    /// Hands over a frame from the current stream.
    pub(super) fn route(&self, replies: Vec<Reply>) {
        let users = &mut *self.users();
        for Reply { id, body } in replies {
            match body {
                Some(reply::Body::Welcome(welcome)) => {
                    if users.participants.values().any(|events| events.try_send(Event::Connected).is_err()) {
                        users.stream = None;
                    }
                    users.lineage = welcome.lineage;
                    _ = self.service.send_replace(Ok(welcome.gateway));
                }
                Some(body) => {
                    if id > users.last_earlier_id
                        && let Some(caller) = users.calls.remove(&id)
                    {
                        // The caller may have stopped waiting.
                        let _ = caller.send(body);
                    } else if users.participants.get(&id).is_some_and(|to| to.try_send(Event::Message(body)).is_err()) {
                        users.stream = None;
                    }
                }
                None => {}
            }
        }
    }

    /// Hands over a frame from a stream that was left, which may answer only its own `calls`.
    /// Its work is for the participant's fence to judge.
    pub(super) fn route_late(&self, replies: Vec<Reply>, calls: &Range<u64>) {
        let mut users = self.users();
        for Reply { id, body } in replies.into_iter().filter(|reply| reply.id < calls.end) {
            let Some(body) = body else { continue };
            if calls.contains(&id)
                && let Some(caller) = users.calls.remove(&id)
            {
                _ = caller.send(body);
            } else if let Some((events, event)) = users.participants.get(&id).zip(Event::late(body)) {
                // The current stream brings all the same work, so nothing is lost if there is no room.
                let _ = events.try_send(event);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::sync::oneshot::error::TryRecvError::{Closed, Empty};

    use super::*;

    struct Rig {
        multiplexer: Multiplexer,
        streams: Vec<mpsc::Receiver<Request>>,
    }

    impl Rig {
        fn connected() -> Self {
            let planner = Planner::new(vec!["a:1".into()], false, Duration::from_secs(1), 0);
            let mut rig = Self { multiplexer: Multiplexer::new(&planner), streams: Vec::new() };
            rig.move_on();
            rig
        }

        fn move_on(&mut self) -> Range<u64> {
            let (stream, requests) = mpsc::channel(8);
            self.streams.push(requests);
            self.multiplexer.replace_stream(Some(stream), None)
        }

        fn call(&self) -> (u64, oneshot::Receiver<reply::Body>) {
            self.multiplexer.place_call(0, false, request::Body::GetJob(Default::default())).unwrap()
        }
    }

    fn refusal(id: u64) -> Vec<Reply> {
        vec![Reply { id, body: Some(reply::Body::Problem(Problem::new(Code::Invalid, ""))) }]
    }

    #[test]
    fn a_stream_answers_only_the_calls_that_were_sent_on_it() {
        let mut rig = Rig::connected();
        let (earlier_id, mut earlier) = rig.call();
        rig.move_on();
        let (own_id, mut own) = rig.call();
        let left = rig.move_on();
        let (later_id, mut later) = rig.call();

        rig.multiplexer.route(refusal(own_id));
        assert_eq!(own.try_recv(), Err(Empty));
        for id in [earlier_id, own_id, later_id] {
            rig.multiplexer.route_late(refusal(id), &left);
        }
        assert!(own.try_recv().is_ok());
        assert_eq!((earlier.try_recv(), later.try_recv()), (Err(Empty), Err(Empty)));
    }

    #[test]
    fn the_end_of_a_stream_fails_only_its_own_calls() {
        let mut rig = Rig::connected();
        let (_, mut finishing) = rig.call();
        rig.move_on();
        let (_, mut own) = rig.call();
        let lost = rig.move_on();
        rig.multiplexer.fail_calls(&lost);
        assert_eq!((finishing.try_recv(), own.try_recv()), (Err(Empty), Err(Closed)));
    }
}

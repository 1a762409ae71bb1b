//! Routes messages between a connection's users and whichever stream is current.

use std::sync::{Mutex, MutexGuard};

use foldhash::HashMap;
use gavel_proto::{Code, Problem, Reply, Request, reply, request};
use tokio::{
    sync::{Notify, mpsc, oneshot, watch},
    time::Instant,
};

use crate::participant::Event;

/// The most calls in flight on one connection.
pub(super) const MAX_CALLS: usize = 1 << 17;
const MAX_UNREAD_EVENTS: usize = 1 << 16;

#[derive(Clone, Debug)]
pub(super) enum Link {
    Up { replica: String },
    Down(Problem),
}

pub(super) struct Switchboard {
    lines: Mutex<Lines>,
    pub(super) link: watch::Sender<Link>,
    /// See [`Connection::endpoints`](super::Connection::endpoints).
    pub(super) endpoints: watch::Sender<Vec<String>>,
    /// Wakes the driver to look at [`Switchboard::attention`] again.
    pub(super) changed: Notify,
    /// Tells a driver that is taking its time that somebody needs a stream now.
    pub(super) wanted: Notify,
}

#[derive(Default)]
struct Lines {
    stream: Option<mpsc::Sender<Request>>,
    last_id: u64,
    calls: HashMap<u64, oneshot::Sender<reply::Body>>,
    participants: HashMap<u64, mpsc::Sender<Event>>,
    /// Since when the replica has owed an answer or a sign of life.
    owed_since: Option<Instant>,
}

/// What the driver must watch for on the current stream.
pub(super) enum Attention {
    Idle,
    OwedSince(Instant),
    GivenUp,
}

pub(super) fn moving() -> Problem {
    Problem::new(Code::NoQuorum, "the connection is moving to another replica; try again")
}

impl Default for Switchboard {
    fn default() -> Self {
        let connecting = Problem::new(Code::NoQuorum, "no replica has answered yet; check the endpoints");
        Self {
            lines: Mutex::default(),
            link: watch::Sender::new(Link::Down(connecting)),
            endpoints: watch::Sender::default(),
            changed: Notify::new(),
            wanted: Notify::new(),
        }
    }
}

impl Switchboard {
    fn lines(&self) -> MutexGuard<'_, Lines> {
        self.lines.lock().expect("nothing panics under this lock")
    }

    fn expect_reply(&self, lines: &mut Lines) {
        if lines.owed_since.is_none() {
            lines.owed_since = Some(Instant::now());
            self.changed.notify_one();
        }
    }

    pub(super) fn place_call(&self, body: request::Body) -> Result<(u64, oneshot::Receiver<reply::Body>), Problem> {
        let lines = &mut *self.lines();
        let Some(stream) = lines.stream.as_ref().filter(|stream| !stream.is_closed()) else {
            return Err(moving());
        };
        let id = lines.last_id + 1;
        if lines.calls.len() >= MAX_CALLS || stream.try_send(Request { id, body: Some(body) }).is_err() {
            return Err(Problem::new(Code::Overloaded, "this connection has too many calls in flight; send fewer"));
        }
        let (reply, answer) = oneshot::channel();
        lines.last_id = id;
        lines.calls.insert(id, reply);
        self.expect_reply(lines);
        Ok((id, answer))
    }

    pub(super) fn add_participant(&self) -> (u64, mpsc::Receiver<Event>) {
        let lines = &mut *self.lines();
        let (sender, events) = mpsc::channel(MAX_UNREAD_EVENTS);
        let first = match &*self.link.borrow() {
            Link::Down(problem) if !problem.code().is_retryable() => Some(Event::Refused(problem.clone())),
            _ => lines.stream.as_ref().map(|_| Event::Connected),
        };
        if let Some(event) = first {
            sender.try_send(event).expect("the channel is new");
        }
        self.wanted.notify_one();
        lines.last_id += 1;
        lines.participants.insert(lines.last_id, sender);
        self.expect_reply(lines);
        (lines.last_id, events)
    }

    pub(super) fn forget(&self, id: u64) {
        let mut lines = self.lines();
        lines.calls.remove(&id);
        lines.participants.remove(&id);
    }

    /// A participant's message is either sent or followed by a new stream, never silently dropped.
    pub(super) fn send(&self, id: u64, body: request::Body) {
        let failed =
            self.lines().stream.as_ref().is_some_and(|to| to.try_send(Request { id, body: Some(body) }).is_err());
        if failed {
            self.give_up_stream();
        }
    }

    pub(super) fn give_up_stream(&self) {
        self.lines().stream = None;
        self.changed.notify_one();
    }

    pub(super) async fn given_up(&self) {
        while self.lines().stream.is_some() {
            self.changed.notified().await;
        }
    }

    pub(super) fn has_calls(&self) -> bool {
        !self.lines().calls.is_empty()
    }

    pub(super) fn has_participants(&self) -> bool {
        !self.lines().participants.is_empty()
    }

    pub(super) fn attention(&self) -> Attention {
        let lines = &mut *self.lines();
        if lines.calls.is_empty() && lines.participants.is_empty() {
            lines.owed_since = None;
        }
        match (&lines.stream, lines.owed_since) {
            (None, _) => Attention::GivenUp,
            (Some(_), None) => Attention::Idle,
            (Some(_), Some(since)) => Attention::OwedSince(since),
        }
    }

    pub(super) fn connected(&self, stream: mpsc::Sender<Request>, replica: String) {
        let mut lines = self.lines();
        lines.owed_since = Some(Instant::now());
        let all_told = lines.participants.values().all(|events| events.try_send(Event::Connected).is_ok());
        lines.stream = all_told.then_some(stream);
        self.link.send_replace(Link::Up { replica });
    }

    pub(super) fn disconnected(&self, problem: Problem) {
        let mut lines = self.lines();
        if !problem.code().is_retryable() {
            for events in lines.participants.values() {
                // If it has no room now, it is told after the next round of refusals.
                let _ = events.try_send(Event::Refused(problem.clone()));
            }
        }
        // Callers wake when their calls are dropped, and must find the link down.
        self.link.send_replace(Link::Down(problem));
        lines.stream = None;
        lines.calls.clear();
    }

    /// Hands over a frame from the current stream.
    pub(super) fn route(&self, replies: impl Iterator<Item = Reply>) {
        let lines = &mut *self.lines();
        lines.owed_since = Some(Instant::now());
        replies.for_each(|reply| lines.route(reply));
    }

    /// Hands over work from a stream that was given up. It is for the participant's fence to judge.
    pub(super) fn route_late(&self, replies: Vec<Reply>) {
        let lines = &mut *self.lines();
        for Reply { id, body } in replies {
            if let Some(event) = body.and_then(Event::late) {
                lines.tell(id, event);
            }
        }
    }
}

impl Lines {
    fn route(&mut self, Reply { id, body }: Reply) {
        let Some(body) = body else { return };
        if let Some(caller) = self.calls.remove(&id) {
            // The caller may have stopped waiting.
            let _ = caller.send(body);
        } else {
            self.tell(id, Event::Message(body));
        }
    }

    fn tell(&mut self, participant: u64, event: Event) {
        if self.participants.get(&participant).is_some_and(|events| events.try_send(event).is_err()) {
            self.stream = None;
        }
    }
}

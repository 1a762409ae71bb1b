//! Routes messages between a connection's users and whichever stream is current.

use std::{
    ops::Range,
    sync::{Arc, Mutex, MutexGuard, OnceLock, atomic::AtomicBool},
};

use foldhash::HashMap;
use gavel_proto::{Code, Problem, Reply, Request, reply, request};
use tokio::sync::{Notify, watch};

use super::{
    Mailbox,
    outbox::{Outbox, Unsent},
    planner::{Need, Planner},
    unanswered::Unanswered,
};
use crate::{client::CallRequest, participant::Event};

/// The most calls in flight on one connection.
const MAX_CALLS: usize = 1 << 17;
const MAX_UNREAD_EVENTS: usize = 1 << 16;

pub(super) struct Multiplexer {
    users: Mutex<Users>,
    /// The name of the gateway that is serving, or why none is. Each subscriber is a call that is waiting for one.
    pub(super) service: watch::Sender<Result<String, Problem>>,
    /// See [`Connection::endpoints`](super::Connection::endpoints).
    pub(super) endpoints: watch::Sender<Vec<String>>,
    /// What the first `Welcome` called the cluster.
    pub(super) cluster: OnceLock<String>,
    /// The first identity that a `Welcome` stated, and whether it is a drill's.
    pub(super) identity: OnceLock<(u64, bool)>,
    pub(super) skips_stream_limit: AtomicBool,
    /// Wakes the driver, because the need has grown or the stream has been given up.
    pub(super) changed: Notify,
    /// Has the driver move to the session thread.
    pub(super) wants_session_thread: Notify,
}

#[derive(Default)]
struct Users {
    stream: Option<Outbox>,
    last_id: u64,
    /// Calls up to this id were sent on earlier streams.
    last_earlier_id: u64,
    calls: HashMap<u64, Caller>,
    participants: HashMap<u64, Participant>,
    /// The driver wants to hear of the next call.
    wakes_on_call: bool,
    /// Those of the latest `Welcome`.
    lineage: u64,
    invites: bool,
    unanswered: Unanswered,
}

/// Where a call's response goes.
pub(crate) struct Caller {
    pub(crate) mailbox: Arc<Mailbox<Response>>,
    /// Comes back in the response.
    pub(crate) slot: usize,
}

pub(crate) struct Response {
    pub(crate) id: u64,
    pub(crate) slot: usize,
    /// `None` if the stream was lost first.
    pub(crate) reply: Option<reply::Body>,
}

impl Caller {
    fn respond(self, id: u64, reply: Option<reply::Body>) {
        // It gets only one response for each call that it has made.
        self.mailbox.try_push(Response { id, slot: self.slot, reply }, usize::MAX);
    }
}

struct Participant(Arc<Mailbox<Event>>);

impl Participant {
    /// Returns whether it had room.
    fn tell(&self, event: Event) -> bool {
        self.0.try_push(event, MAX_UNREAD_EVENTS)
    }
}

/// The problem of a call that comes just as its stream is lost.
pub(super) fn moving() -> Problem {
    Problem::new(Code::NoQuorum, "the connection is moving to another gateway; try again")
}

impl Multiplexer {
    pub(super) fn new(planner: &Planner) -> Self {
        let service = watch::Sender::new(Err(planner.problem().unwrap_or_else(moving)));
        let endpoints = watch::Sender::new(planner.addresses());
        Self {
            users: Mutex::default(),
            service,
            endpoints,
            cluster: OnceLock::new(),
            skips_stream_limit: false.into(),
            identity: OnceLock::new(),
            changed: Notify::new(),
            wants_session_thread: Notify::new(),
        }
    }

    fn users(&self) -> MutexGuard<'_, Users> {
        self.users.lock().expect("nothing panics under this lock")
    }

    pub(super) fn place_call(
        &self,
        call: &mut CallRequest,
        keeps_lineage: bool,
        caller: Caller,
    ) -> Result<(), Problem> {
        let overloaded = || Problem::new(Code::Overloaded, "this connection has too many calls in flight; send fewer");
        let users = &mut *self.users();
        let stream = users.stream.as_ref().ok_or_else(moving)?;
        if users.calls.len() >= MAX_CALLS {
            return Err(overloaded());
        }

        if !keeps_lineage {
            call.lineage = users.unanswered.lineage_for(call, users.lineage);
        }
        users.last_id += 1;
        call.id = users.last_id;
        stream.send_call(call).map_err(|why| match why {
            Unsent::Stopped => moving(),
            Unsent::Full => overloaded(),
        })?;
        users.calls.insert(users.last_id, caller);
        if std::mem::take(&mut users.wakes_on_call) {
            self.changed.notify_one();
        }
        Ok(())
    }

    pub(super) fn lineage(&self) -> u64 {
        self.users().lineage
    }

    pub(super) fn abandon_call(&self, call: &CallRequest) {
        let mut users = self.users();
        users.calls.remove(&call.id);
        if !call.is_read() && !call.key().is_empty() {
            users.unanswered.note(call);
        }
    }

    pub(super) fn add_participant(&self) -> (u64, Arc<Mailbox<Event>>) {
        let users = &mut *self.users();
        let events = Arc::<Mailbox<Event>>::default();
        let participant = Participant(events.clone());
        if self.service.borrow().is_ok() {
            participant.tell(Event::Connected { invites: users.invites });
        }
        users.last_id += 1;
        users.participants.insert(users.last_id, participant);
        self.changed.notify_one();
        (users.last_id, events)
    }

    pub(super) fn remove_participant(&self, id: u64) {
        self.users().participants.remove(&id);
    }

    /// A participant's message is either sent or followed by a `Welcome`, never silently dropped.
    pub(super) fn send(&self, id: u64, body: request::Body) {
        let request = Request { id, body: Some(body), ..Request::default() };
        self.send_or_give_up(|stream| stream.send(&request));
    }

    pub(super) fn ping(&self) {
        self.send_or_give_up(Outbox::ping);
    }

    fn send_or_give_up(&self, send: impl FnOnce(&Outbox) -> Result<(), Unsent>) {
        let has_failed = self.users().stream.as_ref().is_some_and(|stream| send(stream).is_err());
        if has_failed {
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
    pub(super) fn replace_stream(&self, stream: Option<Outbox>, problem: Option<Problem>) -> Range<u64> {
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
        let mut lost = Vec::from_iter(self.users().calls.extract_if(|id, _| ids.contains(id)));
        // So that a batch sends them again in their order.
        lost.sort_unstable_by_key(|&(id, _)| id);
        lost.into_iter().for_each(|(id, caller)| caller.respond(id, None));
    }

    /// Tells the users why calls cannot be sent, if they cannot. Only a `Welcome` brings the service up.
    pub(super) fn publish(&self, problem: Option<Problem>, wakes_on_call: bool, known_need: Need) {
        self.users().wakes_on_call = wakes_on_call;
        if self.need() != known_need {
            self.changed.notify_one();
        }

        let Some(problem) = problem else { return };
        if !problem.code().is_retryable() {
            for participant in self.users().participants.values() {
                // If it has no room now, it is told after the next attempt.
                participant.tell(Event::Refused(problem.clone()));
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
                    let invites = welcome.invites_to_end_attempts;
                    if users.participants.values().any(|participant| !participant.tell(Event::Connected { invites })) {
                        users.stream = None;
                    }
                    (users.lineage, users.invites) = (welcome.lineage, invites);
                    _ = self.service.send_replace(Ok(welcome.gateway));
                }
                Some(body) => {
                    if id > users.last_earlier_id
                        && let Some(caller) = users.calls.remove(&id)
                    {
                        caller.respond(id, Some(body));
                    } else if users.participants.get(&id).is_some_and(|to| !to.tell(Event::Message(body))) {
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
                caller.respond(id, Some(body));
            } else if let Some((participant, event)) = users.participants.get(&id).zip(Event::late(body)) {
                // The current stream brings all the same work, so nothing is lost if there is no room.
                participant.tell(event);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        task::{Context, Poll, Waker},
        time::Duration,
    };

    use super::{super::outbox::Frames, *};
    use Fate::{Answered, Lost, Unanswered};

    #[derive(Debug, PartialEq)]
    enum Fate {
        Answered,
        Lost,
        Unanswered,
    }

    fn fate(call: &Mailbox<Response>) -> Fate {
        match call.poll_take(&mut Context::from_waker(Waker::noop()), |responses| responses[0].reply.is_some()) {
            Poll::Ready(true) => Answered,
            Poll::Ready(false) => Lost,
            Poll::Pending => Unanswered,
        }
    }

    struct Rig {
        multiplexer: Multiplexer,
        streams: Vec<Frames>,
    }

    impl Rig {
        fn connected() -> Self {
            let planner = Planner::new(vec!["a:1".into()], false, Duration::from_secs(1), 0);
            let mut rig = Self { multiplexer: Multiplexer::new(&planner), streams: Vec::new() };
            rig.move_on();
            rig
        }

        fn move_on(&mut self) -> Range<u64> {
            let (stream, requests) = Outbox::new();
            self.streams.push(requests);
            self.multiplexer.replace_stream(Some(stream), None)
        }

        fn call(&self) -> (u64, Arc<Mailbox<Response>>) {
            let mailbox = Arc::<Mailbox<_>>::default();
            let mut call = CallRequest::new(crate::Call::GetJob("key".into(), Default::default())).unwrap();
            self.multiplexer.place_call(&mut call, false, Caller { mailbox: mailbox.clone(), slot: 0 }).unwrap();
            (call.id, mailbox)
        }
    }

    fn refusal(id: u64) -> Vec<Reply> {
        vec![Reply { id, body: Some(reply::Body::Problem(Problem::new(Code::Invalid, ""))) }]
    }

    #[test]
    fn a_stream_answers_only_the_calls_that_were_sent_on_it() {
        let mut rig = Rig::connected();
        let (earlier_id, earlier) = rig.call();
        rig.move_on();
        let (own_id, own) = rig.call();
        let left = rig.move_on();
        let (later_id, later) = rig.call();

        rig.multiplexer.route(refusal(own_id));
        assert_eq!(fate(&own), Unanswered);
        for id in [earlier_id, own_id, later_id] {
            rig.multiplexer.route_late(refusal(id), &left);
        }
        assert_eq!(fate(&own), Answered);
        assert_eq!((fate(&earlier), fate(&later)), (Unanswered, Unanswered));
    }

    #[test]
    fn the_end_of_a_stream_fails_only_its_own_calls() {
        let mut rig = Rig::connected();
        let (_, finishing) = rig.call();
        rig.move_on();
        let (_, own) = rig.call();
        let lost = rig.move_on();
        rig.multiplexer.fail_calls(&lost);
        assert_eq!((fate(&finishing), fate(&own)), (Unanswered, Lost));
    }
}

//! What the SDK's driver does: it opens, reads and closes streams as the real [`Planner`] directs.

use std::time::Duration;

use gavel_proto::{Code, Hello, PROTOCOL_VERSION, Problem, Replies, Request, reply, request};
use gavel_sdk::planner::{Action, Need, Planner};

use super::News;
use crate::{
    clock::ms,
    env::Env,
    network::{Caller, ConnectionId, Direction, Payload, address, node_at},
};

/// The SDK's default.
const KEEPALIVE_TIMEOUT: Duration = ms(250);

pub(crate) struct Streams {
    party: usize,
    /// The nodes that it was told of.
    endpoints: Vec<usize>,
    planner: Planner,
    /// With the node that it leads to.
    current: Option<(ConnectionId, usize)>,
    attempt: Option<ConnectionId>,
    /// The last stream that a participant left for its silence, which is still read.
    lingering: Option<ConnectionId>,
    is_participant: bool,
}

fn closed() -> Problem {
    Problem::new(Code::NoQuorum, "the stream was closed")
}

fn close(connection: Option<ConnectionId>, env: &mut Env) {
    if let Some(connection) = connection {
        env.send(connection, Direction::FromCaller, Payload::Close);
    }
}

impl Streams {
    pub(super) fn new(party: usize, endpoints: Vec<usize>, is_participant: bool, env: &mut Env) -> Self {
        let addresses = endpoints.iter().copied().map(address).collect();
        let planner = Planner::new(addresses, true, KEEPALIVE_TIMEOUT, env.random.u64(..));
        Self { party, endpoints, planner, current: None, attempt: None, lingering: None, is_participant }
    }

    /// Closes every stream, and starts afresh.
    pub(super) fn restart(&mut self, env: &mut Env) {
        for connection in [self.current.map(|(connection, _)| connection), self.attempt, self.lingering] {
            close(connection, env);
        }
        *self = Self::new(self.party, self.endpoints.clone(), self.is_participant, env);
    }

    /// Starts afresh with these endpoints, and tries `first` before the others.
    pub(super) fn start_at(&mut self, first: usize, endpoints: Vec<usize>, env: &mut Env) {
        self.endpoints = endpoints;
        self.restart(env);
        // The planner shuffles its endpoints.
        while self.planner.addresses()[0] != address(first) {
            self.restart(env);
        }
    }

    pub(super) fn wake_at(&self) -> Duration {
        self.planner.wake_at().unwrap_or(Duration::MAX)
    }

    pub(super) fn node(&self) -> Option<usize> {
        self.current.map(|(_, node)| node)
    }

    pub(super) fn is_up(&self) -> bool {
        self.planner.problem().is_none()
    }

    pub(super) fn send(&mut self, requests: Vec<Request>, env: &mut Env) {
        if let Some((connection, _)) = self.current {
            env.send(connection, Direction::FromCaller, Payload::Requests(requests));
        }
        if !self.is_participant {
            self.planner.note_call();
        }
    }

    pub(super) fn advance(&mut self, need: Need, env: &Env) {
        self.planner.advance(env.now, need);
    }

    pub(super) fn take(&mut self, from: ConnectionId, frame: Option<Replies>, news: &mut Vec<News>, env: &mut Env) {
        let is_current = self.current.is_some_and(|(connection, _)| connection == from);
        match frame {
            Some(frame) if is_current => self.take_frame(frame, news, env),
            None if is_current => {
                self.lose_stream(env);
                news.push(News::LostAll);
            }
            Some(frame) if self.attempt == Some(from) => self.take_greeting(from, frame, news, env),
            None if self.attempt == Some(from) => {
                self.attempt = None;
                self.planner.fail_attempt(closed());
            }
            Some(frame) if self.lingering == Some(from) => {
                news.extend(frame.items.into_iter().flat_map(|reply| reply.body).map(News::Late));
            }
            _ => {}
        }
    }

    fn take_frame(&mut self, frame: Replies, news: &mut Vec<News>, env: &mut Env) {
        self.planner.hear(&frame);
        for reply in frame.items {
            match reply.body.expect("replies have bodies") {
                reply::Body::Welcome(_) => news.push(News::Welcome),
                reply::Body::GoAway(_) => env.referee.count("streams sent away"),
                reply::Body::Unavailable(_) => env.referee.count("streams told of an outage"),
                reply::Body::Addresses(_) => {}
                body => news.push(News::Reply(reply.id, body)),
            }
        }
    }

    fn take_greeting(&mut self, from: ConnectionId, frame: Replies, news: &mut Vec<News>, env: &mut Env) {
        self.attempt = None;
        let was_silent = self.planner.is_silent();
        if !self.planner.take_greeting(&frame) {
            return close(Some(from), env);
        }
        env.referee.count("streams taken up");
        self.leave(was_silent, env);
        self.current = Some((from, env.connection(from).node));
        news.push(News::LostAll);
        self.take_frame(frame, news, env);
    }

    fn leave(&mut self, was_silent: bool, env: &mut Env) {
        let Some((old, _)) = self.current.take() else { return };
        let closing = if was_silent && self.is_participant { self.lingering.replace(old) } else { Some(old) };
        close(closing, env);
    }

    pub(super) fn lose_stream(&mut self, env: &mut Env) {
        if self.current.is_some() {
            self.planner.advance(env.now, if self.is_participant { Need::Deliveries } else { Need::Answers });
            self.planner.lose_stream(closed());
            self.leave(false, env);
        }
    }

    /// Does all that the planner asks for. Returns whether the current stream was given up.
    pub(super) fn act(&mut self, env: &mut Env) -> bool {
        let mut has_given_up = false;
        while let Some(action) = self.planner.poll() {
            match action {
                Action::Ping => {
                    let (connection, _) = self.current.expect("only a stream is pinged");
                    env.send(connection, Direction::FromCaller, Payload::Requests(Vec::new()));
                }
                Action::CancelAttempt => close(self.attempt.take(), env),
                Action::Connect(address) => self.connect(node_at(&address), env),
                Action::GiveUp => {
                    self.leave(true, env);
                    has_given_up = true;
                }
            }
        }
        has_given_up
    }

    fn connect(&mut self, node: usize, env: &mut Env) {
        env.referee.count("connection attempts");
        let connection = env.connect(Caller::Party(self.party), node);
        close(self.attempt.replace(connection), env);
        let hello = request::Body::Hello(Hello { protocol_version: PROTOCOL_VERSION, ..Hello::default() });
        env.send(connection, Direction::FromCaller, Payload::Requests(vec![Request { id: 0, body: Some(hello) }]));
    }
}

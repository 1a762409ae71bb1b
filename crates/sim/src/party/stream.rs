//! What the SDK's driver does: it opens, reads and closes streams as the real [`Planner`] directs.

use std::{collections::BTreeMap, time::Duration};

use gavel_proto::{Code, Hello, Moved, PROTOCOL_VERSION, Problem, Replies, Request, reply, request};
use gavel_sdk::planner::{Action, AttemptId, Need, Planner};

use super::{News, outgoing::Outgoing};
use crate::{
    clock::ms,
    env::Env,
    network::{Caller, ConnectionId, Direction, Payload, address, node_at},
};

/// The SDK's default.
const KEEPALIVE_TIMEOUT: Duration = ms(250);
/// How long a stream that was left for its silence is still read.
const LINGER: Duration = ms(30_000);
/// How long the calls on any other stream that was left may take to finish there.
const FINISH_CALLS_WITHIN: Duration = ms(1000);

/// A stream that was left, and is still read.
struct Lingering {
    stream: Outgoing,
    until: Duration,
    last_call: u64,
}

pub(crate) struct Streams {
    party: usize,
    /// The nodes that it was told of.
    endpoints: Vec<usize>,
    planner: Planner,
    /// With the node that it leads to.
    current: Option<(Outgoing, usize)>,
    attempts: BTreeMap<AttemptId, ConnectionId>,
    lingering: Option<Lingering>,
    was_welcomed: bool,
    is_participant: bool,
    /// As the party last said.
    need: Need,
    /// The highest id of a call that was sent, and of one that was given up.
    last_call: u64,
    lost_through: u64,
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
        Self {
            party,
            endpoints,
            planner,
            current: None,
            attempts: BTreeMap::new(),
            lingering: None,
            is_participant,
            need: Need::Nothing,
            was_welcomed: false,
            last_call: 0,
            lost_through: 0,
        }
    }

    /// Closes every stream, and starts afresh.
    pub(super) fn restart(&mut self, env: &mut Env) {
        let attempts = self.attempts.values().copied().map(Some);
        for connection in [self.current_connection(), self.lingering_connection()].into_iter().chain(attempts) {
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

    /// Has it learn no addresses. It must not have connected yet.
    pub(super) fn fix_endpoints(&mut self, env: &mut Env) {
        let addresses = self.endpoints.iter().copied().map(address).collect();
        self.planner = Planner::new(addresses, false, KEEPALIVE_TIMEOUT, env.random.u64(..));
    }

    pub(super) fn wake_at(&self) -> Duration {
        let current = self.current.iter().flat_map(|(stream, _)| stream.wake_at());
        let lingering = self.lingering.iter().flat_map(|old| old.stream.wake_at().into_iter().chain([old.until]));
        current.chain(lingering).chain(self.planner.wake_at()).min().unwrap_or(Duration::MAX)
    }

    fn current_connection(&self) -> Option<ConnectionId> {
        self.current.as_ref().map(|(stream, _)| stream.connection)
    }

    fn lingering_connection(&self) -> Option<ConnectionId> {
        self.lingering.as_ref().map(|old| old.stream.connection)
    }

    pub(super) fn node(&self) -> Option<usize> {
        self.current.as_ref().map(|&(_, node)| node)
    }

    pub(super) fn is_up(&self) -> bool {
        self.planner.problem().is_none()
    }

    pub(super) fn send(&mut self, requests: Vec<Request>, env: &mut Env) {
        self.last_call = requests.iter().map(|request| request.id).fold(self.last_call, u64::max);
        if let Some((stream, _)) = &mut self.current {
            stream.send(requests, env);
        }
        if !self.is_participant {
            self.planner.note_call();
        }
    }

    pub(super) fn advance(&mut self, need: Need, has_calls_in_flight: bool, env: &Env) {
        self.need = need;
        self.planner.advance(env.now, need, has_calls_in_flight);
    }

    pub(super) fn take(&mut self, from: ConnectionId, frame: Option<Replies>, news: &mut Vec<News>, env: &mut Env) {
        if let Some((&id, _)) = self.attempts.iter().find(|&(_, &connection)| connection == from) {
            self.attempts.remove(&id);
            return match frame {
                Some(frame) => self.take_greeting(id, from, frame, news, env),
                None => self.planner.fail_attempt(id, closed()),
            };
        }
        let is_current = self.current_connection() == Some(from);
        let is_lingering = self.lingering_connection() == Some(from);
        match frame {
            Some(frame) if is_current => self.take_frame(frame, news, env),
            None if is_current => self.lose_stream(news, env),
            Some(frame) if is_lingering => self.take_late_frame(frame, news, env),
            None if is_lingering => self.stop_lingering(news, env),
            _ => {}
        }
    }

    fn take_frame(&mut self, frame: Replies, news: &mut Vec<News>, env: &mut Env) {
        self.planner.hear(&frame);
        self.current.iter_mut().for_each(|(stream, _)| stream.hear(&frame));
        for reply in frame.items {
            match reply.body.expect("replies have bodies") {
                reply::Body::Welcome(welcome) => {
                    self.was_welcomed = true;
                    news.push(News::Welcome { invites: welcome.invites_to_end_attempts });
                }
                reply::Body::GoAway(_) => env.referee.count("streams sent away"),
                reply::Body::Unavailable(_) => env.referee.count("streams told of an outage"),
                reply::Body::Addresses(_) => env.referee.count("lists of addresses heard"),
                body => news.push(News::Reply(reply.id, body)),
            }
        }
    }

    fn take_late_frame(&mut self, frame: Replies, news: &mut Vec<News>, env: &mut Env) {
        for reply in frame.items {
            let body = reply.body.expect("replies have bodies");
            if self.is_participant {
                news.push(News::Late(body));
            } else if reply.id > self.lost_through {
                env.referee.count("calls finished on streams that were left");
                news.push(News::Reply(reply.id, body));
            }
        }
    }

    fn take_greeting(
        &mut self,
        id: AttemptId,
        from: ConnectionId,
        frame: Replies,
        news: &mut Vec<News>,
        env: &mut Env,
    ) {
        let (was_silent, shared_search) = (self.planner.is_silent(), self.planner.shares_search());
        if let Some(reached) = self.planner.report_of(id, &frame) {
            let (stream, _) = self.current.as_mut().expect("only a stream shares a search");
            stream.send(
                vec![Request { id: 0, lineage: 0, is_key_new: false, body: Some(request::Body::Reached(reached)) }],
                env,
            );
        }
        if !self.planner.take_greeting(id, &frame) {
            return close(Some(from), env);
        }
        env.referee.count("streams taken up");
        if let Some(old) = self.current_connection().filter(|_| shared_search) {
            let moved = Request { id: 0, lineage: 0, is_key_new: false, body: Some(request::Body::Moved(Moved {})) };
            env.send(old, Direction::FromCaller, Payload::Requests(vec![moved]));
        }
        self.leave(was_silent, news, env);
        self.current = Some((Outgoing::new(from), env.connection(from).node));
        self.take_frame(frame, news, env);
    }

    fn leave(&mut self, was_silent: bool, news: &mut Vec<News>, env: &mut Env) {
        let Some((stream, _)) = self.current.take() else { return };
        if was_silent {
            self.lose_calls_through(self.last_call, news);
        }
        let is_wanted = self.need == if was_silent { Need::Deliveries } else { Need::Answers };
        if !is_wanted {
            return close(Some(stream.connection), env);
        }
        close(self.lingering_connection(), env);
        let until = env.now + if was_silent { LINGER } else { FINISH_CALLS_WITHIN };
        self.lingering = Some(Lingering { stream, until, last_call: self.last_call });
    }

    fn stop_lingering(&mut self, news: &mut Vec<News>, env: &mut Env) {
        if let Some(old) = self.lingering.take() {
            close(Some(old.stream.connection), env);
            self.lose_calls_through(old.last_call, news);
        }
    }

    fn lose_calls_through(&mut self, id: u64, news: &mut Vec<News>) {
        self.lost_through = self.lost_through.max(id);
        news.push(News::LostThrough(id));
    }

    pub(super) fn lose_stream(&mut self, news: &mut Vec<News>, env: &mut Env) {
        if let Some((stream, _)) = self.current.take() {
            self.planner.advance(env.now, if self.is_participant { Need::Deliveries } else { Need::Answers }, false);
            self.planner.lose_stream(closed());
            close(Some(stream.connection), env);
        }
        self.lose_calls_through(self.last_call, news);
    }

    /// Does all that the planner asks for, and sends what has waited for its turn.
    pub(super) fn act(&mut self, news: &mut Vec<News>, env: &mut Env) {
        while let Some(action) = self.planner.poll() {
            match action {
                Action::Ping => self.current.as_mut().expect("only a stream is pinged").0.ping(env),
                Action::CancelAttempt(id) => close(self.attempts.remove(&id), env),
                Action::Connect(id, address) => self.connect(id, node_at(&address), env),
                Action::GiveUp => self.leave(true, news, env),
            }
        }
        if self.lingering.as_ref().is_some_and(|old| old.until <= env.now) {
            self.stop_lingering(news, env);
        }
        self.current.iter_mut().for_each(|(stream, _)| stream.flush(env));
        self.lingering.iter_mut().for_each(|old| old.stream.flush(env));
    }

    fn connect(&mut self, id: AttemptId, node: usize, env: &mut Env) {
        let is_lost = env.out_of_reach.contains(&(self.party, node));
        env.referee.count(if is_lost { "attempts at nodes out of reach" } else { "connection attempts" });
        let connection = env.connect(Caller::Party(self.party), node);
        self.attempts.insert(id, connection);
        let shares_search = self.planner.can_share_search();
        let cluster = if self.was_welcomed { crate::group::CLUSTER.into() } else { String::new() };
        let zone = env.profile.zones.known_to(None).into();
        let hello = request::Body::Hello(Hello {
            protocol_version: PROTOCOL_VERSION,
            shares_search,
            zone,
            cluster,
            ..Hello::default()
        });
        env.send(
            connection,
            Direction::FromCaller,
            Payload::Requests(vec![Request { id: 0, lineage: 0, is_key_new: false, body: Some(hello) }]),
        );
    }
}

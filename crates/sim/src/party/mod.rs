//! Clients, shards and workers, which reach the cluster through gateways.

mod client;
mod http;
mod http_worker;
mod ideas;
mod outgoing;
mod parties;
mod shard;
mod stream;
mod worker;

use std::{collections::VecDeque, time::Duration};

use gavel_proto::{Replies, Request, reply, request};
use gavel_sdk::{participant::Event as Heard, planner::Need};

pub use client::Answer;
pub(crate) use client::Client;
pub(crate) use http_worker::HttpWorker;
pub(crate) use ideas::{new_origin, with_controls};
pub(crate) use parties::Parties;
pub(crate) use shard::{Platter, ShardHost};
pub(crate) use worker::WorkerHost;

use crate::{
    clock::ms,
    env::Env,
    network::{ConnectionId, Payload},
};

const TICK: Duration = ms(20);

pub(crate) enum Role {
    Client(Box<Client>),
    Shard(Box<ShardHost>),
    Worker(Box<WorkerHost>),
    HttpWorker(Box<HttpWorker>),
}

/// What a party learns from its transport.
#[derive(Debug)]
enum News {
    Welcome {
        invites: bool,
    },
    Reply(u64, reply::Body),
    /// For a participant, from a stream that was left.
    Late(reply::Body),
    /// This request will get no answer.
    Lost(u64),
    /// Nor will any with an id up to this.
    LostThrough(u64),
}

/// How a party reaches the gateways.
enum Transport {
    Sdk(Box<stream::Streams>),
    Http(http::Http),
}

impl Transport {
    /// Whether calls may be sent.
    fn is_ready(&self) -> bool {
        match self {
            Self::Sdk(streams) => streams.is_up(),
            Self::Http(_) => true,
        }
    }

    fn send(&mut self, id: u64, bodies: impl IntoIterator<Item = request::Body>, env: &mut Env) {
        self.send_frame(
            bodies.into_iter().map(|body| Request { id, lineage: 0, is_key_new: false, body: Some(body) }).collect(),
            env,
        );
    }

    fn send_frame(&mut self, requests: Vec<Request>, env: &mut Env) {
        match self {
            Self::Sdk(_) if requests.is_empty() => {}
            Self::Sdk(streams) => streams.send(requests, env),
            Self::Http(http) => requests.into_iter().for_each(|request| http.send(request, env)),
        }
    }
}

pub(crate) struct Party {
    transport: Transport,
    pub(crate) role: Role,
    /// `None` is the end of a connection.
    inbox: VecDeque<(ConnectionId, Option<Replies>)>,
    wake_at: Duration,
    pub(crate) paused_until: Duration,
}

impl Party {
    /// One that uses the SDK, and is given the addresses of these nodes.
    pub(crate) fn with_sdk(party: usize, role: Role, endpoints: Vec<usize>, env: &mut Env) -> Self {
        let is_participant = !matches!(role, Role::Client(_));
        Self::new(role, Transport::Sdk(Box::new(stream::Streams::new(party, endpoints, is_participant, env))))
    }

    pub(crate) fn with_http(party: usize, client: Client, endpoints: Vec<usize>, timeout: Duration) -> Self {
        Self::new(Role::Client(Box::new(client)), Transport::Http(http::Http::new(party, endpoints, timeout)))
    }

    pub(crate) fn polling(party: usize, worker: HttpWorker, endpoints: Vec<usize>, timeout: Duration) -> Self {
        Self::new(Role::HttpWorker(Box::new(worker)), Transport::Http(http::Http::new(party, endpoints, timeout)))
    }

    fn new(role: Role, transport: Transport) -> Self {
        Self { transport, role, inbox: VecDeque::new(), wake_at: Duration::ZERO, paused_until: Duration::ZERO }
    }

    pub(crate) fn wake_at(&self) -> Duration {
        self.wake_at.max(self.paused_until)
    }

    /// Whether a client has no more to ask, or a shard that was given an old disk has had the cluster's verdict on it.
    pub(crate) fn is_done(&self) -> bool {
        match &self.role {
            Role::Client(client) => client.is_done(),
            Role::Shard(shard) => !shard.is_on_old_disk() && (shard.is_confirmed() || shard.is_removed),
            Role::Worker(_) | Role::HttpWorker(_) => true,
        }
    }

    pub(crate) fn shard(&mut self) -> &mut ShardHost {
        let Role::Shard(shard) = &mut self.role else { panic!("this party is not a shard") };
        shard
    }

    /// It is woken, since it may be given something to send.
    pub(crate) fn client(&mut self) -> Option<&mut Client> {
        let Role::Client(client) = &mut self.role else { return None };
        self.wake_at = Duration::ZERO;
        Some(client)
    }

    /// The node of the gateway that its stream leads to.
    pub(crate) fn gateway(&self) -> Option<usize> {
        if let Transport::Sdk(streams) = &self.transport { streams.node() } else { None }
    }

    pub(crate) fn fix_endpoints(&mut self, env: &mut Env) {
        if let Transport::Sdk(streams) = &mut self.transport {
            streams.fix_endpoints(env);
        }
    }

    /// It starts again, and tries this node first.
    pub(crate) fn move_to(&mut self, node: usize, env: &mut Env) {
        self.give_up(env);
        if let Transport::Sdk(streams) = &mut self.transport {
            streams.start_at(node, env.profile.nodes_like(node).collect(), env);
        }
    }

    pub(crate) fn receive(&mut self, from: ConnectionId, payload: Payload) {
        let frame = if let Payload::Replies(replies) = payload { Some(replies) } else { None };
        self.inbox.push_back((from, frame));
        self.wake_at = Duration::ZERO;
    }

    /// Closes its current stream, or all its connections over HTTP.
    pub(crate) fn give_up(&mut self, env: &mut Env) {
        match &mut self.transport {
            Transport::Sdk(streams) => streams.lose_stream(&mut Vec::new(), env),
            Transport::Http(http) => drop(http.give_up(Duration::MAX, env)),
        }
        self.tell_client(News::LostThrough(u64::MAX), env);
        self.wake_at = Duration::ZERO;
    }

    /// Kills the process, which comes back after `down_for`.
    pub(crate) fn crash(&mut self, down_for: Duration, env: &mut Env) {
        self.give_up(env);
        if let Transport::Sdk(streams) = &mut self.transport {
            streams.restart(env);
        }
        self.inbox.clear();
        self.paused_until = env.now + down_for;
        match &mut self.role {
            Role::Client(_) | Role::HttpWorker(_) => {}
            Role::Shard(shard) => shard.restart(env),
            Role::Worker(worker) => worker.restart(env),
        }
    }

    fn need(&self) -> Need {
        match &self.role {
            Role::Client(client) if client.is_idle() => Need::Nothing,
            Role::Client(_) | Role::HttpWorker(_) => Need::Answers,
            Role::Shard(_) | Role::Worker(_) => Need::Deliveries,
        }
    }

    fn has_calls_in_flight(&self) -> bool {
        matches!(&self.role, Role::Client(client) if client.has_calls_in_flight())
    }

    pub(crate) fn wake(&mut self, env: &mut Env) {
        let mut heard = Vec::new();
        for news in self.read(env) {
            if let (News::Reply(id, answer), Role::Worker(worker)) = (&news, &mut self.role) {
                worker.judge_any_answer(*id, answer, env);
            }
            match (news, &self.role) {
                (news, Role::Client(_) | Role::HttpWorker(_)) => self.tell_client(news, env),
                (News::Welcome { invites }, _) => heard.push(Heard::Connected { invites }),
                (News::Reply(_, message), _) => heard.push(Heard::Message(message)),
                (News::Late(message), _) => heard.extend(Heard::late(message)),
                (News::Lost(_) | News::LostThrough(_), _) => {}
            }
        }
        let outcome = match &mut self.role {
            Role::Client(client) => {
                client.wake(&mut self.transport, env);
                Ok(())
            }
            Role::HttpWorker(worker) => {
                worker.wake(&mut self.transport, env);
                Ok(())
            }
            Role::Shard(shard) => shard.wake(heard, &mut self.transport, env),
            Role::Worker(worker) => worker.wake(heard, &mut self.transport, env),
        };
        if outcome.is_err() {
            return self.crash(TICK, env);
        }
        self.tend_connections(env);
    }

    fn read(&mut self, env: &mut Env) -> Vec<News> {
        let (need, has_calls_in_flight) = (self.need(), self.has_calls_in_flight());
        if let Transport::Sdk(streams) = &mut self.transport {
            streams.advance(need, has_calls_in_flight, env);
        }
        let mut news = Vec::new();
        while let Some((from, frame)) = self.inbox.pop_front() {
            if let Some(frame) = &frame {
                env.note_read(from, frame);
            }
            match &mut self.transport {
                Transport::Sdk(streams) => streams.take(from, frame, &mut news, env),
                Transport::Http(http) => http.take(from, frame, &mut news, env),
            }
        }
        news
    }

    fn tend_connections(&mut self, env: &mut Env) {
        let (need, has_calls_in_flight) = (self.need(), self.has_calls_in_flight());
        let mut lost = Vec::new();
        self.wake_at = Duration::MAX;
        match &mut self.transport {
            Transport::Sdk(streams) => {
                streams.advance(need, has_calls_in_flight, env);
                streams.act(&mut lost, env);
                self.wake_at = streams.wake_at();
            }
            Transport::Http(http) => lost.extend(http.give_up(env.now, env).into_iter().map(News::Lost)),
        }
        lost.into_iter().for_each(|news| self.tell_client(news, env));
        if !matches!(&self.role, Role::Client(client) if client.is_idle() && client.next_idea_at.is_none()) {
            self.wake_at = self.wake_at.min(env.now + TICK);
        }
    }

    fn tell_client(&mut self, news: News, env: &mut Env) {
        if let Role::HttpWorker(worker) = &mut self.role {
            return worker.hear(news, env);
        }
        let Role::Client(client) = &mut self.role else { return };
        match news {
            News::Reply(id, answer) => client.take_answer(id, answer, env),
            News::Lost(id) => client.lose_calls(|lost| lost == id),
            News::LostThrough(id) => client.lose_calls(|lost| lost <= id),
            News::Welcome { .. } | News::Late(_) => {}
        }
    }
}

//! Clients, shards and workers, each with a stream to one replica at a time.

mod client;
mod ideas;
mod shard;
mod worker;

use std::{collections::VecDeque, time::Duration};

use gavel_core::StreamId;
use gavel_proto::{Hello, PROTOCOL_VERSION, Reply, Request, reply, request};
use gavel_sdk::participant::Event as Heard;

pub(crate) use client::Client;
pub(crate) use ideas::new_origin;
pub(crate) use shard::ShardHost;
pub(crate) use worker::WorkerHost;

use crate::{
    clock::ms,
    env::{Env, Event},
};

const PATIENCE: Duration = ms(300);
const TICK: Duration = ms(20);

pub(crate) enum Role {
    Client(Box<Client>),
    Shard(Box<ShardHost>),
    Worker(Box<WorkerHost>),
}

struct Stream {
    id: StreamId,
    machine: usize,
    run: u64,
    clear_at: Duration,
    is_ready: bool,
    heard_at: Duration,
    patience: Duration,
}

/// Does what the SDK's connection does.
pub(crate) struct Link {
    party: usize,
    /// It uses only this replica, with no greeting and no second try, as an HTTP client would.
    pinned: Option<usize>,
    stream: Option<Stream>,
    /// The stream that it gave up last, which is still read.
    lingering: Option<Stream>,
    next_machine: usize,
    /// Its next stream will not be movable.
    means_to_stay: bool,
}

impl Link {
    fn post(&self, stream: &mut Stream, requests: Option<Vec<Request>>, env: &mut Env) {
        let Stream { id, machine, run, .. } = *stream;
        env.send_on_stream(
            machine,
            &mut stream.clear_at,
            Event::Up { machine, run, party: self.party, stream: id, requests },
        );
    }

    fn is_ready(&self) -> bool {
        self.stream.as_ref().is_some_and(|stream| stream.is_ready)
    }

    fn send(&mut self, id: u64, bodies: impl IntoIterator<Item = request::Body>, env: &mut Env) {
        let requests: Vec<_> = bodies.into_iter().map(|body| Request { id, body: Some(body) }).collect();
        if let Some(mut stream) = self.stream.take_if(|stream| stream.is_ready && !requests.is_empty()) {
            self.post(&mut stream, Some(requests), env);
            self.stream = Some(stream);
        }
    }

    fn dial(&mut self, env: &mut Env) {
        self.next_machine = (self.next_machine + 1) % env.profile.machines();
        let machine = self.pinned.unwrap_or(self.next_machine);
        let (id, is_ready) = (env.new_stream(), self.pinned.is_some());
        let mut stream = Stream {
            id,
            machine,
            run: env.runs[machine],
            clear_at: env.now,
            is_ready,
            heard_at: env.now,
            patience: PATIENCE,
        };
        if !is_ready {
            let movable = !std::mem::take(&mut self.means_to_stay);
            let hello = Hello { protocol_version: PROTOCOL_VERSION, movable, ..Hello::default() };
            self.post(&mut stream, Some(vec![Request { id: 0, body: Some(request::Body::Hello(hello)) }]), env);
        }
        self.stream = Some(stream);
    }

    fn give_up(&mut self, env: &mut Env) {
        let given_up = self.stream.take();
        let closed = if given_up.as_ref().is_some_and(|stream| stream.is_ready) {
            std::mem::replace(&mut self.lingering, given_up)
        } else {
            given_up
        };
        if let Some(mut closed) = closed {
            self.post(&mut closed, None, env);
        }
    }
}

pub(crate) struct Party {
    link: Link,
    pub(crate) role: Role,
    inbox: VecDeque<(StreamId, Option<Vec<Reply>>)>,
    wake_at: Duration,
    pub(crate) paused_until: Duration,
}

impl Party {
    pub(crate) fn new(party: usize, role: Role, pinned: Option<usize>) -> Self {
        let link = Link { party, pinned, stream: None, lingering: None, next_machine: party, means_to_stay: false };
        Self { link, role, inbox: VecDeque::new(), wake_at: Duration::ZERO, paused_until: Duration::ZERO }
    }

    pub(crate) fn wake_at(&self) -> Duration {
        self.wake_at.max(self.paused_until)
    }

    /// Whether it has no more to ask. A request that is sent only once may never be answered.
    pub(crate) fn is_done(&self) -> bool {
        !matches!(&self.role, Role::Client(client) if !client.is_done() && self.link.pinned.is_none())
    }

    pub(crate) fn shard(&mut self) -> &mut ShardHost {
        let Role::Shard(shard) = &mut self.role else { panic!("party {} is not a shard", self.link.party) };
        shard
    }

    pub(crate) fn client(&mut self) -> Option<&mut Client> {
        if let Role::Client(client) = &mut self.role { Some(client) } else { None }
    }

    /// The replica that it is connected to.
    pub(crate) fn front(&self) -> Option<usize> {
        self.link.stream.as_ref().filter(|stream| stream.is_ready).map(|stream| stream.machine)
    }

    pub(crate) fn move_to(&mut self, machine: usize, env: &mut Env) {
        self.give_up(env);
        self.link.next_machine = machine + env.profile.machines() - 1;
    }

    pub(crate) fn mean_to_stay(&mut self) {
        self.link.means_to_stay = true;
    }

    pub(crate) fn grant(&mut self, on: StreamId, patience: Duration) {
        if let Some(stream) = self.link.stream.as_mut().filter(|stream| stream.id == on) {
            stream.patience = patience.max(PATIENCE);
        }
    }

    pub(crate) fn receive(&mut self, stream: StreamId, replies: Option<Vec<Reply>>, env: &Env) {
        self.inbox.push_back((stream, replies));
        self.wake_at = env.now;
    }

    pub(crate) fn give_up(&mut self, env: &mut Env) {
        self.link.give_up(env);
        if let Role::Client(client) = &mut self.role {
            client.lose_stream();
        }
    }

    /// Kills the process, which comes back after `down_for`.
    pub(crate) fn crash(&mut self, down_for: Duration, env: &mut Env) {
        self.give_up(env);
        if let Some(mut lingering) = self.link.lingering.take() {
            self.link.post(&mut lingering, None, env);
        }
        self.inbox.clear();
        self.paused_until = env.now + down_for;
        match &mut self.role {
            Role::Client(_) => {}
            Role::Shard(shard) => shard.restart(env),
            Role::Worker(worker) => worker.restart(env),
        }
    }

    pub(crate) fn wake(&mut self, env: &mut Env) {
        self.wake_at = env.now + TICK;
        let mut heard = Vec::new();
        while let Some((stream, replies)) = self.inbox.pop_front() {
            self.sort(stream, replies, &mut heard, env);
        }
        let is_owed = !matches!(&self.role, Role::Client(client) if !client.is_waiting()) || !self.link.is_ready();
        match &mut self.link.stream {
            None => self.link.dial(env),
            Some(stream) if !is_owed => stream.heard_at = env.now,
            Some(stream) if env.now > stream.heard_at + stream.patience && self.link.pinned.is_none() => {
                self.give_up(env)
            }
            Some(_) => {}
        }
        let must_restart = match &mut self.role {
            Role::Client(client) => return client.wake(&mut self.link, env),
            Role::Shard(shard) => shard.wake(heard, &mut self.link, env).is_err(),
            Role::Worker(worker) => worker.wake(heard, &mut self.link, env).is_err(),
        };
        if must_restart {
            self.crash(TICK, env);
        }
    }

    fn sort(&mut self, from: StreamId, replies: Option<Vec<Reply>>, heard: &mut Vec<Heard>, env: &mut Env) {
        let is = |stream: &Option<Stream>| stream.as_ref().is_some_and(|stream| stream.id == from);
        let (is_current, is_lingering) = (is(&self.link.stream), is(&self.link.lingering));
        self.link.stream.iter_mut().filter(|_| is_current).for_each(|stream| stream.heard_at = env.now);
        let mut must_leave = is_current && replies.is_none();
        for Reply { id, body } in replies.into_iter().flatten() {
            match (body.expect("replies have bodies"), &mut self.role) {
                (late, _) if is_lingering => heard.extend(Heard::late(late)),
                _ if !is_current => {}
                (reply::Body::Welcome(_), _) if self.link.is_ready() => {}
                (reply::Body::Welcome(_), _) => {
                    self.link.stream.as_mut().expect("it is current").is_ready = true;
                    heard.push(Heard::Connected);
                }
                // It waits only for as long as its patience, so it still gets round all the replicas.
                (reply::Body::Leave(leave), role) if !leave.stalled.is_empty() => {
                    let stream = self.link.stream.as_mut().expect("it is current");
                    (stream.is_ready, stream.patience) = (false, PATIENCE);
                    if let Role::Client(client) = role {
                        client.wait_on_stream();
                    }
                }
                (reply::Body::Leave(_), _) => must_leave = true,
                (answer, Role::Client(client)) => client.take_answer(id, answer, env),
                (message, _) => heard.push(Heard::Message(message)),
            }
        }
        if must_leave {
            self.give_up(env);
        }
    }
}

//! One run of the real gateway, in a replica's process or in its own, with what the server does around it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    task::Poll,
    time::Duration,
};

use gavel_core::state::TakeId;
use gavel_gateway::{Gateway, HomePolicy, LinkId, Settings, StreamId, TICK};
use gavel_proto::{LinkReplies, Request, request::Body};

use crate::{
    clock::ms,
    env::{Env, Event},
    fault::{Fault, Loss},
    group::CLUSTER,
    network::{Caller, ConnectionId, Direction, Payload, address},
    referee::RelayReferee,
};

/// The mean pause before connecting again to a replica that was lost.
const RECONNECT_AFTER: Duration = ms(100);
/// How often silent links are looked for.
const CHECK_LINKS_EVERY: Duration = ms(250);
/// How long a replica takes to notice that a gateway's machine has gone.
const KEEPALIVE_FAILS_AFTER: Duration = ms(10_000);

struct Stream {
    connection: ConnectionId,
    /// Frames that are not read while the stream's replies pile up.
    unread: VecDeque<Vec<Request>>,
    /// The take that it carries, while that is open.
    take: Option<TakeId>,
}

impl Stream {
    fn end_take(&mut self, env: &mut Env) {
        if let Some(take) = self.take.take() {
            env.referee.takes.note_closed(take, env.now);
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Link {
    Open(LinkId, ConnectionId),
    ClosedUntil(Duration),
}

pub(crate) struct GatewayProcess {
    node: usize,
    is_embedded: bool,
    pub(crate) gateway: Gateway,
    referee: RelayReferee,
    inbox: VecDeque<(ConnectionId, Payload)>,
    tick_at: Duration,
    check_links_at: Duration,
    stream_ids: BTreeMap<ConnectionId, StreamId>,
    streams: BTreeMap<StreamId, Stream>,
    /// The streams that have frames to be read, and those that have frames to be written.
    readable: BTreeSet<StreamId>,
    writable: BTreeSet<StreamId>,
    /// By the replica's machine.
    links: BTreeMap<usize, Link>,
}

impl GatewayProcess {
    pub(crate) fn new(node: usize, env: &mut Env) -> Self {
        env.powered_off.remove(&node);
        let is_embedded = node < env.profile.machines();
        let settings = Settings {
            cluster: CLUSTER.into(),
            name: address(node),
            address: address(node),
            zone: env.profile.zones.known_to(Some(node)).into(),
            is_embedded,
            newest_cluster_version: gavel_core::ClusterVersion::NEWEST.0,
            home_policy: if is_embedded { HomePolicy::default() } else { env.profile.home_policy },
        };
        let replicas = if is_embedded { node..node + 1 } else { 0..env.profile.machines() };
        Self {
            node,
            is_embedded,
            gateway: Gateway::new(settings, env.random.u64(..), env.now),
            referee: RelayReferee::default(),
            inbox: VecDeque::new(),
            tick_at: env.now,
            check_links_at: env.now,
            stream_ids: BTreeMap::new(),
            streams: BTreeMap::new(),
            readable: BTreeSet::new(),
            writable: BTreeSet::new(),
            links: replicas.map(|machine| (machine, Link::ClosedUntil(env.now))).collect(),
        }
    }

    pub(crate) fn wake_at(&self) -> Duration {
        if self.inbox.is_empty() { self.tick_at } else { Duration::ZERO }
    }

    pub(crate) fn receive(&mut self, connection: ConnectionId, payload: Payload) {
        self.inbox.push_back((connection, payload));
    }

    /// The connection of its link to a replica.
    pub(crate) fn link_to(&self, machine: usize) -> Option<ConnectionId> {
        match self.links.get(&machine)? {
            Link::Open(_, connection) => Some(*connection),
            Link::ClosedUntil(_) => None,
        }
    }

    /// The machine of its home replica.
    pub(crate) fn home(&self) -> Option<usize> {
        let home = self.gateway.best_link().filter(|_| self.gateway.unavailable().is_none())?;
        let is_home = |link: &Link| matches!(*link, Link::Open(id, _) if id == home);
        self.links.iter().find(|(_, link)| is_home(link)).map(|(&machine, _)| machine)
    }

    pub(crate) fn wake(&mut self, env: &mut Env) {
        self.gateway.set_time(env.now);
        // After a pause, nothing says whether the server's timer or its readers run first.
        let ticks_first = self.tick_at <= env.now && env.random.bool();
        if ticks_first {
            self.tick(env);
        }
        while let Some((connection, payload)) = self.inbox.pop_front() {
            match env.connection(connection).caller {
                Caller::Party(_) => self.take_from_stream(connection, payload, env),
                Caller::Gateway(_) => self.take_from_link(connection, payload, env),
            }
        }
        self.read_streams();
        if self.tick_at <= env.now {
            self.tick(env);
        }
        self.write_streams(env);
        self.write_links(env);
        for refusal in self.gateway.take_refusals() {
            env.referee.note_gateway_refusal(&refusal);
        }
    }

    fn tick(&mut self, env: &mut Env) {
        self.tick_at = env.now + TICK;
        let before = self.gateway.best_link();
        self.gateway.tick();
        self.count_home_change(before, env);

        let checks_links = !self.is_embedded && env.now >= self.check_links_at;
        if checks_links {
            self.check_links_at = env.now + CHECK_LINKS_EVERY;
            tracing::debug!(stats = ?self.gateway.stats());
        }
        let is_due = |link: &Link| match *link {
            Link::Open(id, _) => checks_links && self.gateway.has_timed_out(id),
            Link::ClosedUntil(at) => at <= env.now,
        };
        let due = self.links.iter().filter(|(_, link)| is_due(link)).map(|(&machine, &link)| (machine, link));
        for (machine, link) in due.collect::<Vec<_>>() {
            if let Link::Open(..) = link {
                env.referee.count("links timed out");
                self.close_link(machine, env);
            } else {
                let connection = env.connect(Caller::Gateway(self.node), machine);
                self.links.insert(machine, Link::Open(self.gateway.open_link(), connection));
            }
        }
    }

    fn count_home_change(&self, before: Option<LinkId>, env: &mut Env) {
        if before.is_some() && self.gateway.best_link() != before && self.gateway.unavailable().is_none() {
            env.referee.count("homes changed");
        }
    }

    fn close_link(&mut self, machine: usize, env: &mut Env) {
        let pause = RECONNECT_AFTER / 2 + env.up_to(RECONNECT_AFTER);
        if let Some(Link::Open(id, connection)) = self.links.insert(machine, Link::ClosedUntil(env.now + pause)) {
            let before = self.gateway.best_link();
            self.gateway.close_link(id);
            self.count_home_change(before, env);
            env.send(connection, Direction::FromCaller, Payload::Close);
        }
    }

    fn take_from_link(&mut self, connection: ConnectionId, payload: Payload, env: &mut Env) {
        let machine = env.connection(connection).node;
        match (self.links[&machine], payload) {
            (Link::Open(_, current), _) if current != connection => {}
            (Link::Open(id, _), Payload::LinkReplies(frame)) => self.take_frame(id, *frame, env),
            (Link::Open(..), _) => self.close_link(machine, env),
            (Link::ClosedUntil(_), _) => {}
        }
    }

    fn take_frame(&mut self, link: LinkId, frame: LinkReplies, env: &mut Env) {
        let work = RelayReferee::work_in(&frame);
        let before = self.gateway.best_link();
        self.gateway.take_frame(link, frame);
        self.count_home_change(before, env);
        if self.gateway.best_link() == Some(link) {
            self.referee.note_work_from_home(work);
        } else if !work.is_empty() {
            env.referee.count("frames of work from an old home");
        }
    }

    fn take_from_stream(&mut self, connection: ConnectionId, payload: Payload, env: &mut Env) {
        let Payload::Requests(requests) = payload else {
            // What came before the end of the stream is still read.
            self.read_streams();
            return self.close_stream(connection, env);
        };
        let id = *self.stream_ids.entry(connection).or_insert_with(|| {
            let id = self.gateway.open_stream(None);
            self.streams.insert(id, Stream { connection, unread: VecDeque::new(), take: None });
            self.referee.note_stream(id);
            id
        });
        if let Some(stream) = self.streams.get_mut(&id) {
            if let [Request { body: Some(Body::TakeJob(take)), .. }] = &requests[..] {
                let take = TakeId::new(&take.queue, &take.worker, &take.request);
                env.referee.takes.note_opened(*stream.take.insert(take));
            }
            stream.unread.push_back(requests);
            self.readable.insert(id);
        }
    }

    fn close_stream(&mut self, connection: ConnectionId, env: &mut Env) {
        if let Some(id) = self.stream_ids.remove(&connection) {
            if let Some(mut stream) = self.streams.remove(&id) {
                stream.end_take(env);
            }
            self.gateway.close_stream(id);
        }
    }

    fn read_streams(&mut self) {
        for id in std::mem::take(&mut self.readable) {
            let Some(stream) = self.streams.get_mut(&id) else { continue };
            while !self.gateway.is_backlogged(id)
                && let Some(requests) = stream.unread.pop_front()
            {
                if requests.is_empty() {
                    self.gateway.take_ping(id);
                }
                for request in requests {
                    self.referee.note_request(id, &request);
                    self.gateway.take_request(id, request);
                }
            }
            if !stream.unread.is_empty() {
                self.readable.insert(id);
            }
        }
    }

    fn write_streams(&mut self, env: &mut Env) {
        self.writable.extend(self.gateway.take_ready_streams());
        for id in std::mem::take(&mut self.writable) {
            while let Some(stream) = self.streams.get_mut(&id) {
                let connection = stream.connection;
                if !env.is_writable(connection) {
                    self.writable.insert(id);
                    break;
                }
                let polled = self.gateway.poll_stream(id);
                if polled.is_ready() {
                    stream.end_take(env);
                }
                match polled {
                    Poll::Pending => break,
                    Poll::Ready(Ok(frame)) => {
                        let frame = frame.decoded().expect("a gateway must send only frames that can be read");
                        self.referee.check_replies(id, &frame);
                        env.send(connection, Direction::ToCaller, Payload::Replies(frame));
                    }
                    Poll::Ready(Err(_)) => {
                        env.referee.count("streams closed by gateways");
                        env.send(connection, Direction::ToCaller, Payload::Close);
                        // Its id is kept, so that what is still on its way opens no new stream.
                        self.streams.remove(&id);
                        self.gateway.close_stream(id);
                    }
                }
            }
        }
    }

    fn write_links(&mut self, env: &mut Env) {
        for link in self.links.values() {
            while let Link::Open(id, connection) = *link
                && let Some(frame) = self.gateway.poll_link(id)
            {
                self.referee.check_requests(&frame);
                env.send(connection, Direction::FromCaller, Payload::LinkRequests(frame));
            }
        }
    }

    /// The kernel closes a dead process's sockets, unless it has gone too.
    pub(crate) fn close_sockets(self, loss: Loss, env: &mut Env) {
        self.streams.into_values().for_each(|mut stream| stream.end_take(env));
        for link in self.links.into_values() {
            if let Link::Open(_, connection) = link {
                if loss == Loss::Power {
                    env.connection(connection).hung_until = env.now + KEEPALIVE_FAILS_AFTER;
                }
                env.send(connection, Direction::FromCaller, Payload::Close);
            }
        }
        if loss == Loss::Power {
            env.powered_off.insert(self.node);
            return;
        }
        let unaccepted = self.inbox.into_iter().map(|(connection, _)| connection);
        for connection in self.stream_ids.into_keys().chain(unaccepted) {
            if matches!(env.connection(connection).caller, Caller::Party(_)) {
                env.send(connection, Direction::ToCaller, Payload::Close);
            }
        }
    }
}

/// A machine that runs a standalone gateway.
pub(crate) struct GatewayMachine {
    node: usize,
    pub(crate) process: Option<GatewayProcess>,
    pub(crate) paused_until: Duration,
}

impl GatewayMachine {
    pub(crate) fn new(node: usize) -> Self {
        Self { node, process: None, paused_until: Duration::ZERO }
    }

    pub(crate) fn wake_at(&self) -> Duration {
        self.process.as_ref().map_or(Duration::MAX, |process| process.wake_at().max(self.paused_until))
    }

    pub(crate) fn wake(&mut self, env: &mut Env) {
        let Some(process) = &mut self.process else { return };
        process.wake(env);
        if process.gateway.has_stopped() {
            env.referee.count("gateways stopped gracefully");
            self.crash(Loss::Nothing, env);
            let at = env.now + env.up_to(ms(300));
            env.schedule(at, Event::Fault(Fault::Start(self.node)));
        }
    }

    pub(crate) fn start(&mut self, env: &mut Env) {
        if self.process.is_none() {
            env.runs[self.node] += 1;
            self.process = Some(GatewayProcess::new(self.node, env));
            self.paused_until = Duration::ZERO;
        }
    }

    pub(crate) fn stop(&mut self) {
        if let Some(process) = &mut self.process {
            process.gateway.stop();
        }
    }

    pub(crate) fn crash(&mut self, loss: Loss, env: &mut Env) {
        if let Some(process) = self.process.take() {
            process.close_sockets(loss, env);
        }
    }
}

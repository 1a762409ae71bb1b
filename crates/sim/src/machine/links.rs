//! A replica's end of the gateways' links.

use std::collections::BTreeMap;

use gavel_core::{
    SessionId, StreamId,
    handler::{Action, Frame, GatewayId, Input, Reply, Request},
};
use gavel_proto::{LinkPing, LinkRequest, link_request::Body};
use gavel_server::wire;
use prost::Message;

use crate::{
    clock::ms,
    env::Env,
    group::CLUSTER,
    network::{Caller, ConnectionId, Direction, Payload, address},
};

pub(super) struct Links {
    machine: usize,
    sender: wire::Sender,
    buffer: bytes::BytesMut,
    streams: BTreeMap<ConnectionId, StreamId>,
    connections: BTreeMap<StreamId, ConnectionId>,
    /// The session that was last opened for each participant, and its claim's serial, by its link and its id there.
    pub(super) sessions: BTreeMap<(StreamId, u64), (SessionId, u64)>,
}

impl Links {
    pub(super) fn new(machine: usize) -> Self {
        Self {
            machine,
            sender: wire::Sender { cluster: CLUSTER.into(), replica: address(machine) },
            buffer: Default::default(),
            streams: BTreeMap::new(),
            connections: BTreeMap::new(),
            sessions: BTreeMap::new(),
        }
    }

    /// What the core is to be given of something that has arrived.
    pub(super) fn receive(
        &mut self,
        connection: ConnectionId,
        payload: Payload,
        env: &mut Env,
    ) -> Option<(StreamId, Input)> {
        let Payload::LinkRequests(frame) = payload else {
            let stream = self.streams.remove(&connection)?;
            self.connections.remove(&stream);
            return Some((stream, Input::LinkClosed));
        };
        let stream = *self.streams.entry(connection).or_insert_with(|| env.new_stream());
        self.connections.insert(stream, connection);
        let is_embedded = env.connection(connection).caller == Caller::Gateway(self.machine);
        let check = |item: LinkRequest| (item.id, check(item, is_embedded, env));
        Some((stream, Input::Requests(frame.items.into_iter().map(check).collect())))
    }

    pub(super) fn send(&mut self, stream: StreamId, Frame { status, directory, items }: Frame, env: &mut Env) {
        let mut frame = self.sender.link_frame(status, directory.as_deref());
        if let Some(status) = &mut frame.status {
            status.window_bytes = status.window_bytes.min(env.profile.largest_window_bytes);
        }
        for (id, reply) in items {
            if let Reply::Opened { session, serial, .. } = reply {
                self.sessions.insert((stream, id), (session, serial));
                env.referee.leases.note_claim(session, serial);
            }
            let item = self.sender.link_reply(id, &reply, &mut self.buffer);
            if item.has_more {
                env.referee.count("full pages of deliveries");
            }
            if item.is_interrupted {
                env.referee.count("waits interrupted");
            }
            item.decoded().expect("it is a reply").body.iter().for_each(|body| env.referee.log.check_committed(body));
            frame.items.push(item);
        }
        if let Some(&connection) = self.connections.get(&stream) {
            env.send(connection, Direction::ToCaller, Payload::LinkReplies(Box::new(frame)));
        }
    }

    pub(super) fn close(self, env: &mut Env) {
        for connection in self.streams.into_keys() {
            env.send(connection, Direction::ToCaller, Payload::Close);
        }
    }
}

fn check(item: LinkRequest, is_embedded: bool, env: &Env) -> Request {
    match item.body.expect("items have bodies") {
        Body::Hello(hello) => {
            Request::Hello(GatewayId { is_embedded, ..wire::link_hello(hello, CLUSTER).expect("it is valid") })
        }
        Body::Ping(ping) => {
            wire::link_ping(LinkPing { load: ping.load.map(|load| load * env.profile.load_factor), ..ping })
        }
        Body::More(_) => Request::More,
        Body::Departure(departure) => wire::link_departure(departure, None),
        Body::Release(_) => Request::Release,
        Body::Request(relayed) => {
            let relayed = gavel_proto::Request::decode(relayed).expect("it is a request");
            let mut request = wire::request(relayed.body, CLUSTER).expect("it is valid");
            if let Request::Call(call) = &mut request {
                call.bind(relayed.lineage, relayed.is_key_new);
                if matches!(call.action, Action::Cancel) {
                    call.wait = env.profile.cancellation_wait.unwrap_or(call.wait);
                }
                call.wait = call.wait.saturating_sub(ms(item.waited_ms.into()));
            }
            request
        }
    }
}

//! Connections, which keep their order as TCP does, and each node's limit on packets.
//!
//! A *node* is a machine that runs a replica, or a standalone gateway. The replicas' machines are numbered first.

use std::{collections::BTreeMap, time::Duration};

use gavel_proto::{LinkReplies, LinkRequests, Replies, Request};
use prost::Message;

use crate::{
    clock::ms,
    env::{Env, Event},
};

/// How long TCP waits, at least, before it sends a lost packet again.
const RETRANSMIT_AFTER: Duration = ms(200);
pub(crate) const PACKET_BYTES: usize = 1400;
/// How many packets may wait for a node's network interface. Any more are dropped.
const QUEUED_PACKETS: u32 = 256;
/// How much a party's socket takes in while the party is not reading.
const RECEIVE_BUFFER_BYTES: usize = 256 << 10;
/// How long a frame takes between a replica and its embedded gateway, at most.
const WITHIN_A_PROCESS: Duration = Duration::from_micros(40);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ConnectionId(usize);

/// Who opened a connection. A party's is a stream to a gateway, and a gateway's is a link to a replica.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Caller {
    Party(usize),
    Gateway(usize),
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Direction {
    FromCaller,
    ToCaller,
}

pub(crate) enum Payload {
    Requests(Vec<Request>),
    Replies(Replies),
    LinkRequests(LinkRequests),
    LinkReplies(Box<LinkReplies>),
    Close,
}

impl Payload {
    fn fills_a_packet(&self) -> bool {
        match self {
            Self::LinkRequests(frame) => frame.encoded_len() > PACKET_BYTES,
            Self::LinkReplies(frame) => frame.encoded_len() > PACKET_BYTES,
            Self::Requests(_) | Self::Replies(_) | Self::Close => false,
        }
    }
}

pub(crate) struct Packet {
    pub(crate) connection: ConnectionId,
    pub(crate) direction: Direction,
    number: u64,
    /// How often it has been lost, or found its machine powered off.
    misses: u32,
    payload: Payload,
}

/// One direction of a connection.
#[derive(Default)]
struct Pipe {
    sent: u64,
    delivered: u64,
    /// What has arrived ahead of an earlier packet.
    early: BTreeMap<u64, Payload>,
    is_closed: bool,
}

pub(crate) struct Connection {
    pub(crate) caller: Caller,
    pub(crate) node: usize,
    /// The run of the node's process that it was opened to.
    pub(crate) run: u64,
    /// Nothing that is sent on it arrives before this.
    pub(crate) hung_until: Duration,
    pipes: [Pipe; 2],
    /// The replies that a party has been sent and has not read.
    unread_bytes: usize,
}

/// A node's network interface. One queue takes all of its packets, in and out.
#[derive(Clone, Default)]
pub(crate) struct Interface {
    /// The time that one packet takes. With zero there is no limit.
    pub(crate) packet_time: Duration,
    /// Added to every packet's journey.
    pub(crate) extra_delay: Duration,
    /// The share of its gateway's links' packets that is lost.
    pub(crate) link_loss: f64,
    idle_at: Duration,
}

impl Interface {
    /// How long a packet is delayed here, or `None` if it is dropped.
    fn pass(&mut self, now: Duration) -> Option<Duration> {
        if self.packet_time.is_zero() {
            return Some(self.extra_delay);
        }
        let wait = self.idle_at.saturating_sub(now);
        if wait >= self.packet_time * QUEUED_PACKETS {
            return None;
        }
        self.idle_at = now + wait + self.packet_time;
        Some(wait + self.packet_time + self.extra_delay)
    }

    /// Gives it a new limit, and an empty queue.
    pub(crate) fn set_packet_limit(&mut self, per_second: Option<u32>) {
        self.packet_time = per_second.map_or(Duration::ZERO, |limit| ms(1000) / limit);
        self.idle_at = Duration::ZERO;
    }
}

pub(crate) fn address(node: usize) -> String {
    format!("node-{node}")
}

pub(crate) fn node_at(address: &str) -> usize {
    address.strip_prefix("node-").and_then(|number| number.parse().ok()).expect("it is a node's address")
}

fn bytes(replies: &Replies) -> usize {
    replies.items.iter().flat_map(|reply| &reply.body).map(|body| body.encoded_len()).sum()
}

impl Env {
    /// How long a packet is delayed by the interfaces of these nodes, or `None` if one of them drops it.
    pub(crate) fn pass_interfaces(&mut self, nodes: impl IntoIterator<Item = usize>) -> Option<Duration> {
        let delay = nodes.into_iter().map(|node| self.interfaces[node].pass(self.now)).sum::<Option<Duration>>();
        if delay.is_none() {
            self.referee.count("packets dropped by full queues");
        }
        delay
    }

    pub(crate) fn connect(&mut self, caller: Caller, node: usize) -> ConnectionId {
        self.connections.push(Connection {
            caller,
            node,
            run: self.runs[node],
            hung_until: Duration::ZERO,
            pipes: Default::default(),
            unread_bytes: 0,
        });
        ConnectionId(self.connections.len() - 1)
    }

    pub(crate) fn connection(&mut self, id: ConnectionId) -> &mut Connection {
        &mut self.connections[id.0]
    }

    /// Whether the party's socket has room for another frame.
    pub(crate) fn is_writable(&self, id: ConnectionId) -> bool {
        self.connections[id.0].unread_bytes < RECEIVE_BUFFER_BYTES
    }

    pub(crate) fn note_read(&mut self, id: ConnectionId, replies: &Replies) {
        self.connection(id).unread_bytes -= bytes(replies);
    }

    pub(crate) fn send(&mut self, id: ConnectionId, direction: Direction, payload: Payload) {
        let connection = self.connection(id);
        let pipe = &mut connection.pipes[direction as usize];
        if pipe.is_closed {
            return;
        }
        pipe.is_closed = matches!(payload, Payload::Close);
        if let Payload::Replies(replies) = &payload {
            connection.unread_bytes += bytes(replies);
        }
        let packet = Packet { connection: id, direction, number: pipe.sent, misses: 0, payload };
        pipe.sent += 1;
        self.transmit(packet);
    }

    pub(crate) fn transmit(&mut self, packet: Packet) {
        let &mut Connection { caller, node, hung_until, .. } = self.connection(packet.connection);
        let gateway = match caller {
            Caller::Gateway(embedded) if embedded == node => {
                let at = self.now + self.up_to(WITHIN_A_PROCESS);
                return self.schedule(at, Event::Arrive(packet));
            }
            Caller::Gateway(standalone) => Some(standalone),
            Caller::Party(party) if self.out_of_reach.contains(&(party, node)) => return,
            Caller::Party(_) => None,
        };
        let is_cut = gateway.is_some_and(|gateway| match packet.direction {
            Direction::FromCaller => self.cut.contains(&(gateway, node)),
            Direction::ToCaller => self.cut.contains(&(node, gateway)),
        });
        let loss = gateway.map_or(0.0, |gateway| self.interfaces[gateway].link_loss);
        if loss > 0.0 && self.chance(loss) {
            let at = self.now + RETRANSMIT_AFTER * (1 << packet.misses.min(9));
            return self.schedule(at, Event::Retransmit(Packet { misses: packet.misses + 1, ..packet }));
        }
        let is_narrow = |at| Some(at) == gateway || (at == node && packet.direction == Direction::FromCaller);
        let is_too_large = self.loses_large_frames.is_some_and(is_narrow) && packet.payload.fills_a_packet();
        let delay = if is_cut || is_too_large { None } else { self.pass_interfaces(gateway.into_iter().chain([node])) };
        let Some(delay) = delay else {
            return self.schedule(self.now + RETRANSMIT_AFTER, Event::Retransmit(packet));
        };
        let at = self.now + delay + self.profile.zones.delay(gateway, node) + self.latency(self.profile.network);
        self.schedule(at.max(hung_until).max(self.held_until[node]), Event::Arrive(packet));
    }

    /// Returns the packet, unless it is for an open stream to a machine with no power. TCP then sends it again, ever more
    /// seldom, until the machine is back and resets the stream.
    pub(crate) fn resend_if_unacknowledged(&mut self, packet: Packet) -> Option<Packet> {
        let Connection { caller, node, pipes: [from_caller, to_caller], .. } = &self.connections[packet.connection.0];
        let is_open_stream = matches!(caller, Caller::Party(_)) && to_caller.sent > 0 && !from_caller.is_closed;
        if !(is_open_stream && packet.direction == Direction::FromCaller && self.powered_off.contains(node)) {
            return Some(packet);
        }
        let at = self.now + RETRANSMIT_AFTER * (1 << packet.misses.min(9));
        self.schedule(at, Event::Arrive(Packet { misses: packet.misses + 1, ..packet }));
        None
    }

    /// Returns what can be delivered now that this packet has arrived, in order.
    pub(crate) fn take_arrival(
        &mut self,
        Packet { connection, direction, number, payload, .. }: Packet,
    ) -> Vec<Payload> {
        let pipe = &mut self.connection(connection).pipes[direction as usize];
        pipe.early.insert(number, payload);
        let mut ready = Vec::new();
        while let Some(payload) = pipe.early.remove(&pipe.delivered) {
            pipe.delivered += 1;
            ready.push(payload);
        }
        // An emptied map keeps its node, and connections are never dropped. A run can make millions over HTTP.
        if pipe.early.is_empty() {
            pipe.early = BTreeMap::new();
        }
        ready
    }
}

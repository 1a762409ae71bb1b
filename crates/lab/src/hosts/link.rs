//! A gateway's link to one replica, held by the lab itself, so that the replicas can be measured with no gateway's cost.
//!
//! It keeps to the replica's window, and to a gateway's two frames in flight. It never changes its home, so it is for
//! runs without faults.

use std::{collections::VecDeque, mem, time::Duration};

use anyhow::{Context, Result};
use bytes::BytesMut;
use gavel_sdk::{
    Admin,
    participant::Event,
    proto::{
        LINK_VERSIONS, LinkHello, LinkPing, LinkReplies, LinkRequest, LinkRequests, LinkStatus, Reply, Request, limits,
        link_request::{Body, More},
        request,
    },
};
use prost::Message;
use tokio::{
    sync::mpsc,
    time::{Interval, MissedTickBehavior, interval},
};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::Streaming;

use super::{Host, record_arrival};
use crate::workload::Kind;

const CONNECT_WITHIN: Duration = Duration::from_secs(10);
const PING_EVERY: Duration = Duration::from_millis(20);
/// A frame that is not full waits while this many are unacknowledged.
const FRAMES_IN_FLIGHT: usize = 2;
/// 0.1.0's, whose frames are the same as far as they are used here.
const OLDEST_VERSION: u32 = 1;

pub(super) struct Link {
    outbound: mpsc::UnboundedSender<LinkRequests>,
    inbound: Streaming<LinkReplies>,
    status: LinkStatus,
    last_id: u64,
    /// The next frame, its size, and the buffer that its requests are cut from.
    items: Vec<LinkRequest>,
    bytes: usize,
    buffer: BytesMut,
    pings: Interval,
    owes_ping: bool,
    unacknowledged_pings: VecDeque<u64>,
    /// The id and size of each call that counts against the window, and their total size.
    unsaved: VecDeque<(u64, usize)>,
    unsaved_bytes: usize,
}

impl Link {
    /// `number` counts the links of one kind of process. The links of all kinds are dealt out to the followers in turn.
    pub(super) async fn open(host: &Host, kind: Kind, number: u32) -> Result<Self> {
        let (workload, endpoints, options) = (&host.script.workload, &host.args.endpoints, host.options()?);
        let earlier_kinds = [Kind::Shard, Kind::Worker].into_iter().take_while(|&earlier| earlier != kind);
        let turn = number + earlier_kinds.map(|kind| workload.processes(kind)).sum::<u32>();
        let status = Admin::with_options(&endpoints[0], CONNECT_WITHIN, &options)?.status().await?;
        let mut homes = Vec::from_iter((0..).zip(endpoints));
        homes.retain(|&(replica, _)| endpoints.len() == 1 || Kind::Replica.name(replica) != status.leader);
        let (_, home) = homes[turn as usize % homes.len()];

        let hello = LinkHello {
            zone: String::new(),
            lowest_version: OLDEST_VERSION,
            highest_version: *LINK_VERSIONS.end(),
            // It passes for a gateway of the replicas' own release, since older ones may be refused.
            newest_cluster_version: status.newest_cluster_version,
            name: format!("lab-link-{turn}"),
            // Clients that are told of this gateway will find the replica's own.
            address: home.clone(),
            ..LinkHello::default()
        };
        let (outbound, frames) = mpsc::unbounded_channel();
        outbound.send(LinkRequests { items: vec![item(0, Body::Hello(hello))] })?;
        let mut replica = options.grpc(home, CONNECT_WITHIN)?.max_decoding_message_size(4 * limits::FRAME_BYTES);
        let inbound = replica.link(UnboundedReceiverStream::new(frames)).await?.into_inner();
        let mut pings = interval(PING_EVERY);
        pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Self {
            outbound,
            inbound,
            status: LinkStatus::default(),
            last_id: 0,
            items: Vec::new(),
            bytes: 0,
            buffer: BytesMut::new(),
            pings,
            owes_ping: false,
            unacknowledged_pings: VecDeque::new(),
            unsaved: VecDeque::new(),
            unsaved_bytes: 0,
        })
    }

    fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub(super) fn has_window(&self) -> bool {
        self.status.unavailable.is_none() && self.unsaved_bytes < self.status.window_bytes as usize
    }

    /// Returns the id that its answer will have.
    pub(super) fn call(&mut self, body: request::Body) -> u64 {
        let id = self.new_id();
        let bytes = self.relay(id, body);
        self.unsaved.push_back((id, bytes));
        self.unsaved_bytes += bytes;
        id
    }

    /// Returns the request's size.
    fn relay(&mut self, id: u64, body: request::Body) -> usize {
        let request = Request { body: Some(body), lineage: self.status.lineage, ..Request::default() };
        let bytes = request.encoded_len();
        if self.buffer.capacity() < bytes {
            self.buffer.reserve(bytes.max(limits::FRAME_TARGET_BYTES));
        }
        request.encode_raw(&mut self.buffer);
        let encoded = self.buffer.split().freeze();
        self.bytes += bytes;
        self.add(item(id, Body::Request(encoded)));
        bytes
    }

    fn add(&mut self, item: LinkRequest) {
        self.items.push(item);
        // The ping must fit too.
        if self.bytes >= limits::FRAME_TARGET_BYTES || self.items.len() + 1 >= limits::FRAME_ITEMS {
            self.end_frame();
        }
    }

    fn end_frame(&mut self) {
        let id = self.new_id();
        self.items.push(item(id, Body::Ping(LinkPing { is_home: true, streams: 1, ..LinkPing::default() })));
        self.unacknowledged_pings.push_back(id);
        self.owes_ping = false;
        self.bytes = 0;
        let next = Vec::with_capacity(self.items.len());
        // If the link has ended, reading it gives the reason.
        let _ = self.outbound.send(LinkRequests { items: mem::replace(&mut self.items, next) });
    }

    /// Sends what may be sent, and adds the replies of the replica's next frame. Nothing is lost if it is dropped.
    pub(super) async fn exchange(&mut self, replies: &mut Vec<Reply>) -> Result<()> {
        let frame = loop {
            if (self.owes_ping || !self.items.is_empty()) && self.unacknowledged_pings.len() < FRAMES_IN_FLIGHT {
                self.end_frame();
            }
            tokio::select! {
                frame = self.inbound.message() => break frame?.context("the replica has closed the link")?,
                _ = self.pings.tick() => self.owes_ping = true,
            }
        };
        if let Some(status) = frame.status {
            self.unacknowledged_pings.retain(|&ping| ping > status.ping);
            while let Some((_, bytes)) = self.unsaved.pop_front_if(|(id, _)| *id <= status.saved_through) {
                self.unsaved_bytes -= bytes;
            }
            self.status = status;
        }
        for reply in frame.items {
            let decoded = reply.decoded()?;
            if reply.has_more {
                self.add(item(decoded.id, Body::More(More {})));
            }
            replies.push(decoded);
        }
        Ok(())
    }
}

fn item(id: u64, body: Body) -> LinkRequest {
    LinkRequest { id, body: Some(body), ..LinkRequest::default() }
}

/// The link of a process of shards or workers. Each is known by its place in the process, and its id is one more.
pub(super) struct ParticipantLink<'a> {
    host: &'a Host,
    link: Link,
    replies: Vec<Reply>,
    /// The replica has served without a break since the participants were last told to claim their sessions.
    is_connected: bool,
}

impl<'a> ParticipantLink<'a> {
    pub(super) async fn open(host: &'a Host, kind: Kind) -> Result<Self> {
        let link = Link { last_id: host.hosted.len() as u64, ..Link::open(host, kind, host.args.process).await? };
        Ok(Self { host, link, replies: Vec::new(), is_connected: false })
    }

    pub(super) fn send(&mut self, place: usize, messages: Vec<request::Body>) {
        for message in messages {
            self.link.relay(place as u64 + 1, message);
        }
    }

    /// Adds the next frame's events, and records their arrival. Nothing is lost if it is dropped.
    pub(super) async fn exchange(&mut self, events: &mut Vec<(usize, Event)>) -> Result<()> {
        self.link.exchange(&mut self.replies).await?;
        let Host { history, script, hosted, .. } = self.host;
        let was_connected = mem::replace(&mut self.is_connected, self.link.status.unavailable.is_none());
        if self.is_connected && !was_connected {
            events.extend((0..hosted.len()).map(|place| (place, Event::Connected { invites: false })));
        }
        // The replica sends only so much work between two pings.
        self.link.owes_ping |= !self.replies.is_empty();
        for Reply { id, body } in self.replies.drain(..) {
            let place = (id as usize).wrapping_sub(1);
            let (&to, body) = hosted.get(place).zip(body).context("a reply is empty, or is for no participant")?;
            record_arrival(history, script.keys, to, &body);
            events.push((place, Event::Message(body)));
        }
        Ok(())
    }
}

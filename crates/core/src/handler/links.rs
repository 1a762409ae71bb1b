//! The gateways' links: their replies, their windows, and how often each is sent a frame.
//!
//! The replica's own requests, such as an operator's, also come on streams. Those say no hello, and get no status.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use super::{Address, Directory, Frame, GatewayId, GatewayReport, LARGE_ANSWER_BYTES, LinkStatus, Reply, balance};
use crate::{
    Index, Lineage, Name, Output, Refusal, StreamId, Ticket,
    tuning::{FRAME_SPACING, HOLD, LONGEST_FRAME_SPACING, OUT_OF_TOUCH_AFTER, SLOW_MARGIN, WORK_BYTES_PER_PING},
};

/// Every gateway may have this much on its way, so that busy ones cannot shut a quiet one out.
const LEAST_WINDOW_BYTES: usize = 64 << 10;
/// How much may have been copied for large answers that await their frames.
const COPIED_BYTES: usize = 64 << 20;
/// A gateway that has not pinged for this long may have failed. The leader must know before the shortest lease ends.
const PING_OVERDUE: Duration = Duration::from_millis(400);

/// A gateway that has a link to this replica.
#[derive(Clone, Debug)]
pub struct LinkedGateway {
    pub id: GatewayId,
    pub report: GatewayReport,
    pub is_outlier: bool,
    /// It has stopped pinging, though its link is open.
    pub is_silent: bool,
}

impl LinkedGateway {
    /// How many streams it has, if it could take more.
    pub(crate) fn streams_if_welcoming(&self) -> Option<usize> {
        (!self.is_silent && !self.is_outlier && !self.report.is_draining).then_some(self.report.streams)
    }
}

struct Gateway {
    linked: LinkedGateway,
    /// The id of its latest ping, and when that came.
    ping: u64,
    heard_at: Duration,
    next_frame_at: Duration,
    has_directory: bool,
    rebalance_to: Option<Name>,
    /// Why the replica stopped serving since the last frame. The gateway must hear that even if it is over.
    interruption: Option<Refusal>,
}

#[derive(Default)]
struct Link {
    gateway: Option<Gateway>,
    replies: Vec<(u64, Reply)>,
    /// For the large answers among those.
    copied_bytes: usize,
    calls: BTreeMap<u64, Ticket>,
    /// The size of each call that is neither saved nor answered, by its id.
    unsaved: BTreeMap<u64, usize>,
    participants: BTreeSet<u64>,
    /// Of what its participants have been sent since its last ping.
    work_bytes: usize,
}

/// What every link is told of the replica.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Availability {
    pub(super) unavailable: Option<Refusal>,
    pub(super) is_leaving: bool,
    pub(super) leads: bool,
    pub(super) follows: bool,
    pub(super) lineage: Lineage,
}

#[derive(Default)]
pub(super) struct Links {
    open: BTreeMap<StreamId, Link>,
    /// Those that have something to be sent.
    due: BTreeSet<StreamId>,
    unsaved_bytes: usize,
    copied_bytes: usize,
    announced: Availability,
    directory: Arc<Directory>,
    pub(super) network_delay: Option<Duration>,
    pub(super) was_found_slow: bool,
    /// Since the last review, a gateway with streams has lost its link, or the replica has stopped serving it.
    has_cut_streams_off: bool,
    streams_lost_at: Option<Duration>,
}

impl LinkedGateway {
    /// How many of its streams this replica is serving.
    pub(super) fn streams_here(&self) -> usize {
        if self.report.is_home && !self.is_silent { self.report.streams } else { 0 }
    }
}

impl Gateway {
    fn has_streams(&self) -> bool {
        self.linked.report.streams > 0 && !self.linked.is_silent
    }

    /// Whether it sends its streams' work here from another process.
    fn is_busy_here(&self) -> bool {
        self.linked.streams_here() > 0 && !self.linked.id.is_embedded
    }
}

impl Links {
    pub(super) fn open(&mut self, stream: StreamId) {
        self.open.entry(stream).or_default();
    }

    /// Returns the ids of its calls and participants, which must be released before it is [`Links::remove`]d.
    pub(super) fn ids_in_use(&self, stream: StreamId) -> Vec<u64> {
        let link = self.open.get(&stream);
        link.into_iter().flat_map(|link| link.calls.keys().chain(&link.participants)).copied().collect()
    }

    pub(super) fn remove(&mut self, stream: StreamId) {
        if let Some(link) = self.open.remove(&stream) {
            self.copied_bytes -= link.copied_bytes;
            self.has_cut_streams_off |= link.gateway.is_some_and(|gateway| gateway.has_streams());
        }
        self.due.remove(&stream);
    }

    pub(super) fn greet(&mut self, stream: StreamId, id: GatewayId, now: Duration) {
        // A gateway's earlier link may still be open, and the gateway must not be compared with, or listed beside, itself.
        let others = self.open.values_mut().filter_map(|link| link.gateway.as_mut());
        let is_same = |it: &GatewayId| (&it.name, it.is_embedded, it.lane) == (&id.name, id.is_embedded, id.lane);
        for earlier in others.filter(|it| is_same(&it.linked.id)) {
            earlier.heard_at = now.saturating_sub(HOLD);
        }
        let linked = LinkedGateway { id, report: GatewayReport::default(), is_outlier: false, is_silent: false };
        let gateway = Gateway {
            linked,
            ping: 0,
            heard_at: now,
            next_frame_at: now,
            has_directory: false,
            rebalance_to: None,
            interruption: None,
        };
        self.open.entry(stream).or_default().gateway.get_or_insert(gateway);
    }

    pub(super) fn take_ping(&mut self, from: Address, report: GatewayReport, now: Duration) {
        if let Some(Link { gateway: Some(gateway), work_bytes, .. }) = self.open.get_mut(&from.stream) {
            *work_bytes = 0;
            gateway.ping = from.id;
            gateway.heard_at = now;
            gateway.linked.report = report;
            self.due.insert(from.stream);
        }
    }

    pub(super) fn send(&mut self, to: Address, reply: Reply) {
        if let Some(link) = self.open.get_mut(&to.stream) {
            link.replies.push((to.id, reply));
            self.due.insert(to.stream);
        }
    }

    /// Whether an answer that takes a copy of so many bytes may be built. A link may have as much as is still free,
    /// and always one.
    pub(super) fn make_room(&mut self, stream: StreamId, bytes: usize) -> bool {
        if bytes < LARGE_ANSWER_BYTES {
            return true;
        }
        let free = COPIED_BYTES.saturating_sub(self.copied_bytes);
        let Some(link) = self.open.get_mut(&stream).filter(|link| link.copied_bytes <= free) else { return false };
        link.copied_bytes += bytes;
        self.copied_bytes += bytes;
        true
    }

    /// Whether its participants may be sent more work now.
    pub(super) fn takes_work(&self, stream: StreamId) -> bool {
        self.open.get(&stream).is_none_or(|link| link.work_bytes < WORK_BYTES_PER_PING)
    }

    pub(super) fn note_work(&mut self, stream: StreamId, work_bytes: usize) {
        self.open.get_mut(&stream).expect("a participant is on an open stream").work_bytes += work_bytes;
    }

    pub(super) fn call_at(&self, address: Address) -> Option<Ticket> {
        self.open.get(&address.stream)?.calls.get(&address.id).copied()
    }

    pub(super) fn add_call(&mut self, from: Address, ticket: Ticket, bytes: usize) {
        let link = self.open.get_mut(&from.stream).expect("a request comes on an open stream");
        link.calls.insert(from.id, ticket);
        link.unsaved.insert(from.id, bytes);
        self.unsaved_bytes += bytes;
    }

    /// The call no longer counts against its gateway's window.
    pub(super) fn note_saved(&mut self, call: Address) {
        let bytes = self.open.get_mut(&call.stream).and_then(|link| link.unsaved.remove(&call.id));
        self.unsaved_bytes -= bytes.unwrap_or(0);
    }

    pub(super) fn remove_call(&mut self, call: Address) {
        self.note_saved(call);
        if let Some(link) = self.open.get_mut(&call.stream) {
            link.calls.remove(&call.id);
        }
    }

    pub(super) fn unsaved_bytes(&self) -> usize {
        self.unsaved_bytes
    }

    pub(super) fn add_participant(&mut self, at: Address) {
        self.open.get_mut(&at.stream).expect("a request comes on an open stream").participants.insert(at.id);
    }

    pub(super) fn has_participant(&self, at: Address) -> bool {
        self.open.get(&at.stream).is_some_and(|link| link.participants.contains(&at.id))
    }

    pub(super) fn remove_participant(&mut self, at: Address) {
        if let Some(link) = self.open.get_mut(&at.stream) {
            link.participants.remove(&at.id);
        }
    }

    fn states(&self) -> impl Iterator<Item = &Gateway> {
        self.open.values().filter_map(|link| link.gateway.as_ref())
    }

    pub(super) fn gateways(&self) -> impl Iterator<Item = &LinkedGateway> {
        self.states().map(|gateway| &gateway.linked).filter(|gateway| gateway.id.lane == 0)
    }

    /// Applies a change to every gateway, each of which is then due a frame.
    fn tell_all(&mut self, change: impl Fn(&mut Gateway)) {
        for (&stream, link) in &mut self.open {
            if let Some(gateway) = &mut link.gateway {
                change(gateway);
                self.due.insert(stream);
            }
        }
    }

    pub(super) fn interrupt(&mut self, why: &Refusal) {
        self.tell_all(|gateway| gateway.interruption = Some(why.clone()));
        let has_streams = self.states().any(Gateway::has_streams);
        self.has_cut_streams_off |= has_streams;
    }

    /// Whether some gateway's streams have just lost their way here. That stays so for long enough to reach the leader.
    pub(super) fn review_lost_streams(&mut self, now: Duration) -> bool {
        let is_overdue = |gateway: &Gateway| gateway.has_streams() && now > gateway.heard_at + PING_OVERDUE;
        if mem::take(&mut self.has_cut_streams_off) || self.states().any(is_overdue) {
            self.streams_lost_at = Some(now);
        }
        self.streams_lost_at.is_some_and(|at| now < at + OUT_OF_TOUCH_AFTER)
    }

    pub(super) fn directory(&self) -> &Directory {
        &self.directory
    }

    pub(super) fn set_directory(&mut self, directory: Directory) {
        self.directory = Arc::new(directory);
        self.tell_all(|gateway| gateway.has_directory = false);
    }

    /// Marks a gateway that is far slower than most. Only one is ever marked, so that a cause which they share cannot
    /// pile every stream onto a few. It is the first by name and not the slowest, so that every replica marks the same
    /// one, and goes on doing so.
    ///
    /// The embedded gateway has no other home to go to, so it is marked when this replica is slow.
    pub(super) fn find_outlier(&mut self, is_replica_slow: bool, now: Duration) {
        let is_comparable = |gateway: &Gateway| {
            gateway.linked.id.lane == 0 && !gateway.linked.id.is_embedded && now < gateway.heard_at + HOLD
        };
        let comparable = || self.states().filter(|gateway| is_comparable(gateway)).map(|gateway| &gateway.linked);
        let mut delays: Vec<_> = comparable().map(|gateway| gateway.report.delay).collect();
        delays.sort_unstable();
        let median = delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        let slow = comparable().filter(|gateway| gateway.report.delay > 2 * median + SLOW_MARGIN);
        let others_have_room = comparable().filter(|gateway| gateway.report.is_congested).count() <= 1;
        let outlier = slow.map(|gateway| gateway.id.name.clone()).min().filter(|_| others_have_room);

        for link in self.open.values_mut() {
            if let Some(gateway) = &mut link.gateway {
                let is_named = is_comparable(gateway) && outlier.as_ref() == Some(&gateway.linked.id.name);
                gateway.linked.is_outlier = is_named || (gateway.linked.id.is_embedded && is_replica_slow);
                gateway.linked.is_silent = now >= gateway.heard_at + HOLD;
            }
        }
    }

    /// Streams move between gateways of one kind. `embedded` are the other replicas', each with its streams.
    pub(super) fn rebalance(&mut self, embedded: &[(&Name, usize)]) {
        let standalone = self.gateways().filter(|gateway| !gateway.id.is_embedded);
        let standalone =
            standalone.filter_map(|gateway| Some((gateway.id.address.clone(), gateway.streams_if_welcoming()?)));
        let standalone = Vec::from_iter(standalone);
        for gateway in self.open.values_mut().filter_map(|link| link.gateway.as_mut()) {
            let LinkedGateway { id, report, .. } = &gateway.linked;
            let has_begun = gateway.rebalance_to.is_some();
            // Moving costs a stream more than a crowd does, until the packets run short.
            gateway.rebalance_to = if !(report.is_congested || has_begun) || !report.is_home {
                None
            } else if id.is_embedded {
                balance::rebalance_to(report.streams, embedded, has_begun)
            } else {
                let others = standalone.iter().filter(|(address, _)| *address != id.address);
                let others = Vec::from_iter(others.map(|(address, streams)| (address, *streams)));
                balance::rebalance_to(report.streams, &others, has_begun)
            };
        }
    }

    /// Whether a frame is waiting for its time.
    pub(super) fn holds_frames(&self) -> bool {
        !self.due.is_empty()
    }

    /// `window_bytes` is what all gateways together may have unsaved.
    pub(super) fn flush(
        &mut self,
        availability: Availability,
        (applied, window_bytes): (Index, usize),
        now: Duration,
        out: &mut impl FnMut(Output),
    ) {
        if availability != self.announced {
            self.announced = availability;
            self.tell_all(|_| {});
        }
        if self.due.is_empty() {
            return;
        }
        let busy = || self.states().filter(|gateway| gateway.is_busy_here());
        let (busy_links, busy_gateways) = (busy().count(), busy().filter(|it| it.linked.id.lane == 0).count());
        // Each may have as much as is still free, as switches share their buffers (Choudhury and Hahne, 1998).
        let window_bytes = window_bytes.saturating_sub(self.unsaved_bytes).max(LEAST_WINDOW_BYTES);

        for stream in mem::take(&mut self.due) {
            let link = self.open.get_mut(&stream).expect("only an open stream is due");
            if link.gateway.as_ref().is_some_and(|gateway| now < gateway.next_frame_at) {
                self.due.insert(stream);
                continue;
            }
            self.copied_bytes -= mem::take(&mut link.copied_bytes);
            let Some(gateway) = &mut link.gateway else {
                out(Output::Reply(stream, Frame { items: mem::take(&mut link.replies), ..Frame::default() }));
                continue;
            };
            if gateway.is_busy_here() {
                gateway.next_frame_at = now + (FRAME_SPACING * busy_links as u32).min(LONGEST_FRAME_SPACING);
            }

            let Availability { unavailable, is_leaving, leads, follows, lineage } = self.announced.clone();
            if gateway.interruption.is_some() && gateway.interruption != unavailable {
                self.due.insert(stream);
            }
            let status = LinkStatus {
                ping: gateway.ping,
                saved_through: link.unsaved.first_key_value().map_or(gateway.ping, |(&id, _)| id.saturating_sub(1)),
                window_bytes,
                applied,
                lineage,
                unavailable: gateway.interruption.take().or(unavailable),
                is_leaving,
                was_found_slow: self.was_found_slow,
                leads,
                follows,
                other_gateways: busy_gateways.saturating_sub(gateway.is_busy_here().into()),
                is_outlier: gateway.linked.is_outlier,
                rebalance_to: gateway.rebalance_to.clone(),
                network_delay: self.network_delay,
            };
            let directory = (!mem::replace(&mut gateway.has_directory, true)).then(|| self.directory.clone());
            out(Output::Reply(stream, Frame { status: Some(status), directory, items: mem::take(&mut link.replies) }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_is_not_compared_with_its_own_earlier_link() {
        let mut links = Links::default();
        let now = Duration::from_secs(10);
        for (stream, delay_ms) in [(StreamId(1), 1), (StreamId(2), 500)] {
            links.greet(
                stream,
                GatewayId { name: "g".into(), address: "g:1".into(), is_embedded: false, lane: 0 },
                now,
            );
            let report = GatewayReport { delay: Duration::from_millis(delay_ms), ..GatewayReport::default() };
            links.take_ping(Address { stream, id: 1 }, report, now);
        }
        links.find_outlier(false, now);
        assert!(links.gateways().all(|gateway| !gateway.is_outlier));
        assert_eq!(links.gateways().filter(|gateway| !gateway.is_silent).count(), 1);
    }
}

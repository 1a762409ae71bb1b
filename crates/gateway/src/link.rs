//! One link to one replica: what is waiting to go, what is on its way, and how late the replica is.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use gavel_proto::{Directory, LinkPing, LinkRequest, LinkRequests, LinkStatus, Problem, limits, link_request::Body};

use crate::{
    MovingAverage,
    admission::Lane,
    call::Call,
    transfer::{LARGE_FRAME_BYTES, Transfer},
    tuning::{
        CARRYING_FRAME_SPACING, FAILOVER_DELAY, FAR_FRAME_SPACING, FRAMES_IN_FLIGHT, LINK_TIMEOUT, LONGEST_DISTANCE,
        OVERDUE_AFTER,
    },
};

/// Enough to measure a delay of a second. A replica that is further behind is measured by its oldest pings alone.
const PINGS_TRACKED: usize = 4096;

/// A least delay rises by a millisecond a second, until a ping shows that it is still less.
const DISTANCE_DRIFT_DIVISOR: u32 = 1000;

/// An item, with the token that it must be judged by.
pub(crate) struct Outgoing {
    pub(crate) id: u64,
    pub(crate) body: Body,
    pub(crate) token: Option<Arc<str>>,
}

impl Outgoing {
    /// What it holds while it waits. An empty report is two bytes on the wire.
    fn held_bytes(&self) -> usize {
        size_of::<Self>() + self.body.encoded_len()
    }
}

/// When a frame was sent, and how long the link had spent on large frames by then.
#[derive(Clone, Copy)]
struct Sent {
    at: Duration,
    transfer_time: Duration,
}

/// A ping, which is *met* once the replica has acknowledged it, and has applied all that any replica had when it was sent.
struct Ping {
    id: u64,
    sent: Sent,
    needs_index: u64,
}

/// A call that counts against the window, or else against its lane's reserve.
struct Unsaved {
    id: u64,
    reserve: Option<Lane>,
    bytes: usize,
    since: Duration,
}

/// The ids up to which a replica has had every item of its link, and has saved or answered every call.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    pub(crate) acknowledged: u64,
    pub(crate) saved: u64,
}

#[derive(Default)]
pub(crate) struct Link {
    /// The latest, once there has been one.
    pub(crate) status: Option<LinkStatus>,
    /// When the last frame that it acknowledges was sent. It is no older than that.
    pub(crate) status_since: Duration,
    pub(crate) directory: Directory,
    /// Participants' messages and releases, which go ahead of calls and need no room in the window.
    urgent: VecDeque<Outgoing>,
    pub(crate) urgent_bytes: usize,
    unsaved: VecDeque<Unsaved>,
    /// Of those in the window, and of those in each reserve.
    unsaved_bytes: usize,
    reserves_used: BTreeMap<Lane, usize>,
    /// How many calls the replica has yet to answer.
    pub(crate) calls: usize,
    last_token: Option<Arc<str>>,
    /// The id of each frame's ping, and when it was sent.
    unacknowledged: VecDeque<(u64, Sent)>,
    pub(crate) transfer: Transfer,
    unmet: VecDeque<Ping>,
    pub(crate) next_ping_at: Duration,
    pub(crate) next_frame_at: Duration,
    /// How long the oldest of the pings that were met last took, and the shortest that any has.
    last_delay: Duration,
    pub(crate) least_delay: Option<Duration>,
    pub(crate) average_delay: MovingAverage,
    /// The shortest time that a frame has taken to be acknowledged. Unlike a delay, it never includes a disk's.
    least_round_trip: Option<Duration>,
    /// When the gateway last ran again after a pause. Its time leaves that out, so earlier frames seem too quick.
    pub(crate) resumed_at: Duration,
}

/// A frame that is being filled.
#[derive(Default)]
pub(crate) struct Frame {
    items: Vec<LinkRequest>,
    bytes: usize,
}

impl Frame {
    pub(crate) fn has_room(&self) -> bool {
        // The ping must fit too.
        self.bytes < limits::FRAME_TARGET_BYTES && self.items.len() + 1 < limits::FRAME_ITEMS
    }
}

impl Link {
    /// Why the replica cannot be sent work at all, if it cannot.
    pub(crate) fn unavailable(&self, now: Duration) -> Option<Problem> {
        match &self.status {
            Some(status) if !self.has_timed_out(now) => status.unavailable.clone(),
            _ => Some(crate::unreachable()),
        }
    }

    /// Whether the replica answers, if only to say that it cannot serve.
    pub(crate) fn is_answering(&self, now: Duration) -> bool {
        self.status.is_some() && !self.has_timed_out(now)
    }

    pub(crate) fn is_serving(&self, now: Duration) -> bool {
        self.status.as_ref().is_some_and(|status| status.unavailable.is_none()) && !self.has_timed_out(now)
    }

    pub(crate) fn has_timed_out(&self, now: Duration) -> bool {
        self.silence(now) > LINK_TIMEOUT
    }

    /// How long a frame has waited for the replica, as opposed to large frames.
    fn age(&self, sent: Sent, now: Duration) -> Duration {
        (now - sent.at).saturating_sub(self.transfer.total - sent.transfer_time)
    }

    /// Whether a frame's age leaves nothing out, and so says how far away the replica is.
    fn is_fully_timed(&self, sent: Sent) -> bool {
        sent.at >= self.resumed_at && sent.transfer_time == self.transfer.total
    }

    /// How long its oldest frame has gone unacknowledged.
    pub(crate) fn silence(&self, now: Duration) -> Duration {
        self.unacknowledged.front().map_or(Duration::ZERO, |&(_, sent)| self.age(sent, now))
    }

    /// The part of every round trip that is neither a queue nor a failure.
    pub(crate) fn distance(&self) -> Duration {
        self.least_round_trip.unwrap_or_default()
    }

    /// How late the replica is now. One figure covers its network, its processor, its disk and its link to the leader.
    pub(crate) fn delay(&self, now: Duration) -> Duration {
        self.unmet.front().map_or(Duration::ZERO, |ping| self.age(ping.sent, now)).max(self.last_delay)
    }

    /// The part of its average delay that is not mere distance.
    pub(crate) fn queueing_delay(&self) -> Duration {
        self.average_delay.get().saturating_sub(self.least_delay.unwrap_or_default())
    }

    /// Lets its least delay rise, since a route can get longer for good.
    pub(crate) fn age_least_delay(&mut self, elapsed: Duration) {
        self.least_delay = self.least_delay.map(|least| least + elapsed / DISTANCE_DRIFT_DIVISOR);
    }

    /// The same of its present delay.
    pub(crate) fn queueing_delay_now(&self, now: Duration) -> Duration {
        self.delay(now).saturating_sub(self.least_delay.unwrap_or_default())
    }

    /// The same of its last answer, which a link that has been cut does not change.
    pub(crate) fn last_queueing_delay(&self) -> Duration {
        self.last_delay.saturating_sub(self.least_delay.unwrap_or_default())
    }

    pub(crate) fn take_status(&mut self, status: LinkStatus, newest_index: u64, now: Duration) {
        while let Some((_, sent)) = self.unacknowledged.pop_front_if(|(id, _)| *id <= status.ping) {
            self.status_since = sent.at;
            self.transfer.note_acknowledgement();
            if self.is_fully_timed(sent) {
                self.least_round_trip = Some(self.least_round_trip.unwrap_or(LONGEST_DISTANCE).min(now - sent.at));
            }
        }

        // An index that no replica reports any more may have been false, and must not hold up the later pings for ever.
        let is_applied = |ping: &Ping| ping.needs_index <= status.applied_index || ping.needs_index > newest_index;
        let is_met = |ping: &mut Ping| ping.id <= status.ping && is_applied(ping);
        let mut longest = None;
        while let Some(ping) = self.unmet.pop_front_if(is_met) {
            let delay = self.age(ping.sent, now);
            longest.get_or_insert(delay);
            if self.is_fully_timed(ping.sent) {
                self.least_delay = Some(self.least_delay.map_or(delay, |least| least.min(delay)));
            }
        }
        self.last_delay = longest.unwrap_or(self.last_delay);

        while let Some(call) = self.unsaved.pop_front_if(|call| call.id <= status.saved_through) {
            *self.bytes_in(call.reserve) -= call.bytes;
        }
        self.status = Some(status);
    }

    pub(crate) fn push_urgent(&mut self, item: Outgoing) {
        self.urgent_bytes += item.held_bytes();
        self.urgent.push_back(item);
    }

    /// Drops the participants' messages that have not left. A heartbeat that arrived much later would renew the lease
    /// of a worker that may have died meanwhile.
    pub(crate) fn drop_participant_messages(&mut self) {
        self.urgent.retain(|item| !matches!(item.body, Body::Request(_)));
        self.urgent_bytes = self.urgent.iter().map(Outgoing::held_bytes).sum();
    }

    pub(crate) fn has_room(&self, lane: Lane) -> bool {
        self.has_window() || self.reserves_used.get(&lane).copied().unwrap_or(0) < lane.reserve_bytes()
    }

    fn bytes_in(&mut self, reserve: Option<Lane>) -> &mut usize {
        reserve.map_or(&mut self.unsaved_bytes, |lane| self.reserves_used.entry(lane).or_default())
    }

    fn has_window(&self) -> bool {
        self.status.as_ref().is_some_and(|status| self.unsaved_bytes < status.window_bytes as usize)
    }

    pub(crate) fn unsaved_bytes(&self) -> usize {
        self.unsaved_bytes
    }

    /// Some of them may have been answered.
    pub(crate) fn overdue_calls(&self, now: Duration) -> impl Iterator<Item = u64> {
        self.unsaved.iter().filter(move |call| now > call.since + OVERDUE_AFTER).map(|call| call.id)
    }

    /// The overdue calls that wait behind large frames. A large call may be the one that is crossing, and is left out
    /// while the replica can still be heard to serve.
    pub(crate) fn held_up_calls(&self, now: Duration) -> impl Iterator<Item = u64> {
        let is_held_up = self.transfer.is_going_on(now)
            && self.unacknowledged.front().is_some_and(|(_, sent)| now > sent.at + FAILOVER_DELAY);
        let calls = is_held_up.then_some(&self.unsaved).into_iter().flatten();
        let spares_large = self.transfer.is_only_sending(now) && self.is_serving(now);
        let calls = calls.filter(move |call| call.bytes < LARGE_FRAME_BYTES || !spares_large);
        calls.filter(move |call| now > call.since + OVERDUE_AFTER).map(|call| call.id)
    }

    /// Whether a frame should be sent now, given whether the gateway has more for this link than it holds.
    pub(crate) fn wants_frame(&self, has_more: bool, now: Duration) -> bool {
        let has_news = !self.urgent.is_empty() || has_more || now >= self.next_ping_at;
        has_news && now >= self.next_frame_at && self.may_add_frame(now)
    }

    /// Frames that cannot have been acknowledged yet hold no other up, or a long link would stand idle most of the time.
    fn may_add_frame(&self, now: Duration) -> bool {
        let Some(&(_, last_allowed)) = self.unacknowledged.get(FRAMES_IN_FLIGHT - 1) else { return true };
        let has_waited = |spacing| self.unacknowledged.back().is_some_and(|&(_, sent)| now >= sent.at + spacing);
        (now < last_allowed.at + self.distance() && has_waited(FAR_FRAME_SPACING))
            || (self.transfer.is_going_on(now) && has_waited(CARRYING_FRAME_SPACING))
    }

    /// Starts a frame with what is urgent.
    pub(crate) fn start_frame(&mut self) -> Frame {
        let mut frame = Frame::default();
        self.add_urgent(&mut frame);
        frame
    }

    pub(crate) fn add_urgent(&mut self, frame: &mut Frame) {
        while frame.has_room()
            && let Some(item) = self.urgent.pop_front()
        {
            let bytes = item.body.encoded_len();
            self.urgent_bytes -= item.held_bytes();
            self.add(frame, item, bytes, Duration::ZERO);
        }
    }

    pub(crate) fn add_call(&mut self, frame: &mut Frame, item: Outgoing, call: &Call, now: Duration) {
        let reserve = (!self.has_window()).then_some(call.flow.lane);
        self.unsaved.push_back(Unsaved { id: item.id, reserve, bytes: call.bytes, since: call.unsaved_since });
        *self.bytes_in(reserve) += call.bytes;
        self.calls += 1;
        self.add(frame, item, call.bytes, call.waited(now));
    }

    fn add(&mut self, frame: &mut Frame, Outgoing { id, body, token }: Outgoing, bytes: usize, waited: Duration) {
        let token = token.filter(|token| self.last_token.as_ref() != Some(token));
        if token.is_some() {
            self.last_token.clone_from(&token);
        }
        let waited_ms = waited.as_millis().try_into().unwrap_or(u32::MAX);
        frame.bytes += bytes + token.as_ref().map_or(0, |token| token.len());
        frame.items.push(LinkRequest { id, token: token.map(|token| token.to_string()), body: Some(body), waited_ms });
    }

    /// `newest_index` is the furthest that any replica is known to have applied.
    pub(crate) fn end_frame(
        &mut self,
        mut frame: Frame,
        (id, ping): (u64, LinkPing),
        newest_index: u64,
        now: Duration,
    ) -> LinkRequests {
        frame.items.push(LinkRequest { id, body: Some(Body::Ping(ping)), ..LinkRequest::default() });
        let sent = Sent { at: now, transfer_time: self.transfer.total };
        self.unacknowledged.push_back((id, sent));
        if self.unmet.len() < PINGS_TRACKED {
            self.unmet.push_back(Ping { id, sent, needs_index: newest_index });
        }
        LinkRequests { items: frame.items }
    }
}

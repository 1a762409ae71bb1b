//! What a link is sent, and how often.
//!
//! The replica's own requests, such as an operator's, also come on links. Those say no hello, and get no status.

use std::{mem, sync::Arc, time::Duration};

use super::{Directory, Frame, GatewayId, GatewayReport, Handler, Life, LinkStatus, Measure, Rate, Reply, Stage};
use crate::{
    ClusterIdentity, Lineage, Refusal,
    board::Leadership,
    mail::{HandlerToApplier, HandlerToReplica, Service},
    tuning::{
        CONGESTED_FRAME_SPACING, FRAME_SPACING, FULL_FRAME_ITEMS, FULL_FRAME_SPACING, LONGEST_FRAME_SPACING,
        UNSPACED_ITEMS,
    },
};

/// Every gateway may have this much on its way, so that busy ones cannot shut a quiet one out.
const LEAST_WINDOW_BYTES: usize = 64 << 10;
/// The replica reviews its gateways with each heartbeat, so it need not hear of every ping.
const PASS_PINGS_ON_EVERY: Duration = Duration::from_millis(10);
/// How often a handler that withholds its status looks whether it still must.
const WITHHELD_STATUS_POLL: Duration = Duration::from_millis(2);

struct Gateway {
    id: GatewayId,
    report: GatewayReport,
    /// The id of its latest ping.
    ping: u64,
    pass_ping_on_at: Duration,
    /// What its last frame said.
    told: Option<(Service, Leadership, Lineage, ClusterIdentity)>,
    told_directory: Option<Arc<Directory>>,
    /// Why the replica stopped serving since the last frame. The gateway must hear that even if it is over.
    interruption: Option<Refusal>,
}

#[derive(Default)]
pub(super) struct Frames {
    gateway: Option<Gateway>,
    replies: Vec<(u64, Reply)>,
    /// When those were first held back.
    held_since: Option<Duration>,
    has_news: bool,
    sent_at: Option<Duration>,
    /// Requests and replies, lately and since the last frame.
    pub(super) items: Rate,
    items_since_frame: usize,
    /// Of what its participants have been sent since its last ping.
    pub(super) work_bytes: usize,
    pub(super) is_work_held_up: bool,
    /// For the large answers among the replies.
    pub(super) copied_bytes: usize,
}

impl Gateway {
    /// Whether it sends its streams' work here from another process.
    fn is_busy_here(&self) -> bool {
        self.report.is_home && self.report.streams > 0 && !self.id.is_embedded
    }
}

impl Frames {
    pub(super) fn count_item(&mut self) {
        self.items.add(1);
        self.items_since_frame += 1;
    }

    pub(super) fn send(&mut self, id: u64, reply: Reply) {
        self.count_item();
        self.replies.push((id, reply));
    }

    pub(super) fn interrupt(&mut self, why: &Refusal) {
        if let Some(gateway) = &mut self.gateway {
            gateway.interruption = Some(why.clone());
            self.has_news = true;
        }
    }

    pub(super) fn is_due(&self) -> bool {
        self.has_news || !self.replies.is_empty()
    }

    pub(super) fn speaks_for_busy_gateway(&self) -> bool {
        self.gateway.as_ref().is_some_and(|gateway| gateway.is_busy_here())
    }
}

impl Handler {
    pub(super) fn greet(&mut self, id: GatewayId) {
        self.to_replica.push_quietly(HandlerToReplica::Hello(id.clone()));
        self.frames.gateway = Some(Gateway {
            id,
            report: GatewayReport::default(),
            ping: 0,
            pass_ping_on_at: Duration::ZERO,
            told: None,
            told_directory: None,
            interruption: None,
        });
    }

    pub(super) fn take_ping(&mut self, id: u64, report: GatewayReport) {
        let Some(gateway) = &mut self.frames.gateway else { return };
        let was_home = mem::replace(&mut gateway.report, report).is_home;
        gateway.ping = id;
        self.frames.has_news = true;
        if report.is_home && !was_home {
            self.calls.screen.expect_retries(self.now);
        }
        if self.now >= gateway.pass_ping_on_at || report.is_home != was_home {
            gateway.pass_ping_on_at = self.now + PASS_PINGS_ON_EVERY;
            self.to_replica.push_quietly(HandlerToReplica::Ping(report));
        }

        if report.is_congested {
            self.report_congested_workers();
        }

        let work_bytes = mem::take(&mut self.frames.work_bytes);
        if work_bytes > 0 {
            self.to_applier.push_quietly(HandlerToApplier::WorkRead(work_bytes));
            self.to_applier.is_urgent |= mem::take(&mut self.frames.is_work_held_up);
        }
    }

    /// The least time between two frames. Frames acknowledge the gateway's own, so this caps the packets both ways.
    fn frame_spacing(&self, gateway: &Gateway) -> Duration {
        let links = self.others.active_links as u32 + 1;
        let spacing = if gateway.report.is_congested && gateway.is_busy_here() {
            CONGESTED_FRAME_SPACING * links.max(self.others.busy_gateways as u32 + 1)
        } else if self.frames.items.recent() == 0
            || self.frames.items.recent() + self.others.recent_items <= UNSPACED_ITEMS
        {
            Duration::ZERO
        } else if self.frames.items_since_frame >= FULL_FRAME_ITEMS {
            FULL_FRAME_SPACING.min(FRAME_SPACING * links)
        } else {
            FRAME_SPACING * links
        };
        spacing.clamp(self.least_spacing(), LONGEST_FRAME_SPACING)
    }

    /// It says that the replica serves only while it would hear of the opposite.
    fn withholds_status(&self) -> bool {
        self.has_hung_part
            && self.service.is_open()
            && self.frames.gateway.as_ref().is_some_and(|gateway| gateway.interruption.is_none())
    }

    pub(super) fn frame_due_at(&self) -> Option<Duration> {
        if self.withholds_status() && self.frames.replies.is_empty() {
            return self.frames.has_news.then_some(self.now + WITHHELD_STATUS_POLL);
        }
        let last = self.frames.gateway.as_ref().zip(self.frames.sent_at);
        let due_at = || last.map_or(Duration::ZERO, |(gateway, sent_at)| sent_at + self.frame_spacing(gateway));
        self.frames.is_due().then(due_at)
    }

    pub(super) fn take_frame(&mut self) -> Option<Frame> {
        if self.life != Life::Linked {
            self.frames.replies.clear();
            return None;
        }
        self.frames.has_news |= self.frames.gateway.as_ref().is_some_and(|gateway| !self.is_up_to_date(gateway));
        let now = self.now;
        if !self.frames.replies.is_empty() {
            self.frames.held_since.get_or_insert(now);
        }
        if self.frame_due_at()? > now {
            return None;
        }

        let withholds_status = self.withholds_status();
        let frames = &mut self.frames;
        frames.has_news &= withholds_status;
        frames.sent_at = Some(now);
        frames.items_since_frame = 0;
        self.timings.extend(frames.held_since.take().map(|since| (Measure::Stage(Stage::Reply), now - since)));
        if frames.copied_bytes > 0 {
            self.to_applier.push_quietly(HandlerToApplier::CopiesSent(mem::take(&mut frames.copied_bytes)));
        }
        let room = Vec::with_capacity(frames.replies.len().min(1024));
        let items = mem::replace(&mut frames.replies, room);
        if withholds_status {
            return Some(Frame { items, ..Frame::default() });
        }
        Some(Frame { directory: self.take_directory(), status: self.take_status(), items })
    }

    fn is_up_to_date(&self, gateway: &Gateway) -> bool {
        let is_current =
            |(service, leadership, lineage, identity): &(Service, Leadership, Lineage, ClusterIdentity)| {
                (service, *leadership) == (&self.service, self.advice.leadership)
                    && (*lineage, *identity) == (self.view.lineage, self.view.identity)
            };
        gateway.told.as_ref().is_some_and(is_current)
            && gateway.told_directory.as_ref().is_some_and(|told| Arc::ptr_eq(told, &self.advice.directory))
    }

    fn take_directory(&mut self) -> Option<Arc<Directory>> {
        let (told, directory) = (&mut self.frames.gateway.as_mut()?.told_directory, &self.advice.directory);
        if told.as_ref().is_some_and(|told| Arc::ptr_eq(told, directory)) {
            return None;
        }
        Some(told.insert(directory.clone()).clone())
    }

    fn take_status(&mut self) -> Option<LinkStatus> {
        let window_bytes = (self.window_bytes() as f64 * (1.0 - self.advice.withheld_share)) as usize;
        // Each may have as much as is still free, as switches share their buffers (Choudhury and Hahne, 1998).
        let free_bytes = window_bytes.saturating_sub(self.others.unsaved_bytes + self.calls.unsaved_bytes());
        let gateway = self.frames.gateway.as_mut()?;
        let (advice, lineage) = (&self.advice, self.view.lineage);
        gateway.told = Some((self.service.clone(), advice.leadership, lineage, self.view.identity));

        let unavailable = if let Service::Closed(why) = &self.service { Some(why.clone()) } else { None };
        self.frames.has_news |= gateway.interruption.is_some() && gateway.interruption != unavailable;
        let destination = advice.moves.iter().find(|(id, _)| id.is_same_gateway(&gateway.id));
        Some(LinkStatus {
            ping: gateway.ping,
            saved_through: self.calls.first_unsaved().map_or(gateway.ping, |id| id.saturating_sub(1)),
            window_bytes: free_bytes.max(LEAST_WINDOW_BYTES),
            applied: self.view.applied,
            lineage,
            identity: self.view.identity,
            unavailable: gateway.interruption.take().or(unavailable),
            is_leaving: self.service == Service::Leaving,
            was_found_slow: advice.was_found_slow,
            leads: advice.leadership == Leadership::Leads,
            follows: advice.leadership == Leadership::Follows,
            other_gateways: self.others.busy_gateways,
            is_outlier: advice.outliers.iter().any(|id| id.is_same_gateway(&gateway.id)),
            most_embedded_streams: advice.most_embedded_streams.filter(|_| gateway.id.is_embedded),
            rebalance_to: destination.map(|(_, address)| address.clone()),
            spread: advice.spreads.iter().find(|(id, _)| id.is_same_gateway(&gateway.id)).map(|(_, it)| it.clone()),
            network_delay: advice.network_delay,
        })
    }
}

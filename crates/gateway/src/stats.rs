//! What a gateway shows of itself in metrics.

use std::time::Duration;

use crate::{Gateway, home::Cause};

/// Counts since the gateway started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub frames: u64,
    pub homes_failed: u64,
    pub homes_slow: u64,
    pub homes_balanced: u64,
    pub unreadable_replies: u64,
    /// Those that an embedded gateway let in while the limit on streams was lifted.
    pub unlimited_newcomers: u64,
}

#[derive(Clone, Debug)]
pub struct Stats {
    pub is_serving: bool,
    pub is_draining: bool,
    pub is_shedding: bool,
    pub streams: usize,
    pub is_at_stream_limit: bool,
    pub zone: Option<String>,
    pub streams_from_other_zones: usize,
    pub is_home_in_other_zone: bool,
    pub participants: usize,
    pub queued_calls: usize,
    pub forwarded_calls: usize,
    pub queue_delay: Duration,
    /// How much the gateway itself delays its traffic, which replicas compare among gateways.
    pub own_delay: Duration,
    /// How long the queue in its own network is, if any link can tell.
    pub network_delay: Option<Duration>,
    /// How long it has clients' frames wait, because its network is full.
    pub frame_spacing: Duration,
    pub links: Vec<LinkStats>,
    pub counters: Counters,
}

#[derive(Clone, Debug)]
pub struct LinkStats {
    pub replica: String,
    pub is_home: bool,
    pub is_serving: bool,
    pub delay: Duration,
    pub window_bytes: usize,
    pub unsaved_bytes: usize,
}

impl Counters {
    pub(crate) fn count_home_change(&mut self, cause: Cause) {
        match cause {
            Cause::Failed => self.homes_failed += 1,
            Cause::Slow => self.homes_slow += 1,
            Cause::Balance => self.homes_balanced += 1,
        }
    }
}

impl Gateway {
    pub fn stats(&self) -> Stats {
        let links = self.links.iter().filter_map(|(&id, link)| {
            Some(LinkStats {
                replica: link.directory.replica.clone(),
                is_home: self.home.link == Some(id),
                is_serving: link.is_serving(self.now),
                delay: link.average_delay.get(),
                window_bytes: link.status.as_ref()?.window_bytes as usize,
                unsaved_bytes: link.unsaved_bytes(),
            })
        });
        Stats {
            is_serving: self.unavailable().is_none(),
            is_draining: self.drain.is_some(),
            is_shedding: self.queue.is_shedding(self.now),
            streams: self.streams.greeted.len(),
            is_at_stream_limit: self.is_at_stream_limit(),
            zone: self.zone().map(String::from),
            streams_from_other_zones: self.steering.visitors(),
            is_home_in_other_zone: self.home_link().is_some_and(|link| self.home.is_in_other_zone(link)),
            participants: self.participants.len(),
            queued_calls: self.queue.len(),
            forwarded_calls: self.forwarded.len(),
            queue_delay: self.queue.delay(self.now),
            own_delay: self.own_delay(),
            network_delay: self.network_delay(),
            frame_spacing: self.congestion.frame_spacing(),
            links: links.collect(),
            counters: self.counters,
        }
    }
}

//! A gateway's metrics. One that is embedded adds them to its replica's.

use std::fmt;

use gavel_gateway::{LinkStats, Stats};
use prometheus_client::{collector::Collector, encoding::DescriptorEncoder};

use super::{Page, Process, render};
use crate::{
    GatewayConfig,
    api::monitor::now_ms,
    gateway::GatewayHandle,
    meters::{METERS, Source, system},
    trust::Trust,
};

/// The whole of `/metrics`, for a gateway that runs by itself.
pub(in crate::api) struct GatewayMetrics {
    cluster: String,
    name: String,
    gateway: GatewayHandle,
    trust: Option<Trust>,
    started_at_ms: u64,
    /// Counting open files takes a thread, so scrapes take turns.
    scraping: tokio::sync::Mutex<()>,
}

#[derive(Debug)]
struct Scrape {
    cluster: String,
    name: String,
    stats: Stats,
    process: Process,
}

impl GatewayMetrics {
    pub(in crate::api) fn new(config: &GatewayConfig, gateway: GatewayHandle, trust: Option<Trust>) -> Self {
        Self {
            cluster: config.cluster.clone(),
            name: config.name.clone(),
            gateway,
            trust,
            started_at_ms: now_ms(),
            scraping: Default::default(),
        }
    }

    pub(in crate::api) async fn render(&self) -> String {
        let _turn = self.scraping.lock().await;
        let usage = tokio::task::spawn_blocking(system::usage).await.expect("a panic ends the process");
        render(Scrape {
            cluster: self.cluster.clone(),
            name: self.name.clone(),
            stats: self.gateway.with(|gateway| gateway.stats()),
            process: Process::new(usage, self.started_at_ms, self.trust.as_ref()),
        })
    }
}

impl Collector for Scrape {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut page = Page(encoder);
        let identity =
            [("cluster_id", &*self.cluster), ("gateway", &self.name), ("version", env!("CARGO_PKG_VERSION"))];
        page.info("gavel_gateway_build_info", identity)?;
        encode(&self.stats, &mut page)?;
        self.process.encode(&mut page)
    }
}

#[rustfmt::skip]
pub(super) fn encode(stats: &Stats, page: &mut Page) -> fmt::Result {
    page.gauge("gavel_gateway_serving", "Whether the gateway takes requests.", u64::from(stats.is_serving))?;
    page.gauge("gavel_gateway_draining", "Whether it is sending its streams to other gateways.", u64::from(stats.is_draining))?;
    page.gauge("gavel_gateway_shedding", "Whether it refuses calls that its backlog would make late.", u64::from(stats.is_shedding))?;
    page.gauge("gavel_gateway_streams", "Streams connected to it.", stats.streams as u64)?;
    page.gauges("gavel_zone_info", "The zone that this process is in. Always 1.", "zone", [(stats.zone.as_deref().unwrap_or_default(), 1u64)])?;
    page.gauge("gavel_gateway_streams_from_other_zones", "Its streams that say that they are in another zone.", stats.streams_from_other_zones as u64)?;
    page.gauge("gavel_gateway_home_in_other_zone", "Whether its home is outside its own zone.", u64::from(stats.is_home_in_other_zone))?;
    page.gauge("gavel_gateway_participants", "Shards and workers that it relays for.", stats.participants as u64)?;
    page.gauge("gavel_gateway_queued_calls", "Calls in its admission queue.", stats.queued_calls as u64)?;
    page.gauge("gavel_gateway_forwarded_calls", "Calls that wait for a replica's answer.", stats.forwarded_calls as u64)?;
    page.gauge("gavel_gateway_queue_delay_seconds", "How long the oldest queued call has waited.", stats.queue_delay.as_secs_f64())?;
    page.gauge("gavel_gateway_delay_seconds", "How much the gateway itself delays its traffic.", stats.own_delay.as_secs_f64())?;
    page.gauge("gavel_gateway_frame_spacing_seconds", "How long it has clients' frames wait, because its network is full.", stats.frame_spacing.as_secs_f64())?;

    let counters = &stats.counters;
    page.counter("gavel_gateway_frames", "Frames sent to replicas.", counters.frames)?;
    page.counter("gavel_gateway_unlimited_newcomers", "New streams let in while --max-embedded-streams was lifted.", counters.unlimited_newcomers)?;
    let dropped = [("replica", METERS.dropped(Source::Replica) + counters.unreadable_replies), ("gateway", METERS.dropped(Source::Gateway))];
    page.counters("gavel_messages_dropped", "Messages that this release cannot read.", "from", dropped)?;
    let changes = [("failed", counters.homes_failed), ("slow", counters.homes_slow), ("balance", counters.homes_balanced)];
    page.counters("gavel_gateway_home_changes", "Times that it has left its home replica.", "why", changes)?;

    let flags = |flag: fn(&LinkStats) -> bool| stats.links.iter().map(move |link| (&link.replica, u64::from(flag(link))));
    let sizes = |size: fn(&LinkStats) -> usize| stats.links.iter().map(move |link| (&link.replica, size(link) as u64));
    let delays = stats.links.iter().map(|link| (&link.replica, link.delay.as_secs_f64()));
    page.gauges("gavel_gateway_link_home", "Whether this replica is its home.", "replica", flags(|link| link.is_home))?;
    page.gauges("gavel_gateway_link_serving", "Whether this replica would take its work.", "replica", flags(|link| link.is_serving))?;
    page.gauges("gavel_gateway_link_delay_seconds", "The replica's delay, as a moving average.", "replica", delays)?;
    page.gauges("gavel_gateway_link_window_bytes", "How much it may have unsaved there.", "replica", sizes(|link| link.window_bytes))?;
    page.gauges("gavel_gateway_link_unsaved_bytes", "How much it has unsaved there.", "replica", sizes(|link| link.unsaved_bytes))
}

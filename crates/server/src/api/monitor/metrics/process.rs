//! The metrics that every process has, whether it is a replica or a gateway.

use std::{fmt, sync::atomic::Ordering::Relaxed};

use super::{Page, seconds};
use crate::{
    meters::{METERS, system::Usage},
    trust::Trust,
};

#[derive(Debug)]
pub(super) struct Process {
    pub(super) usage: Usage,
    started_at_ms: u64,
    certificate_expiry: f64,
}

impl Process {
    pub(super) fn new(usage: Usage, started_at_ms: u64, trust: Option<&Trust>) -> Self {
        let certificate_expiry = trust.map_or(f64::INFINITY, |trust| trust.current().expiry() as f64);
        Self { usage, started_at_ms, certificate_expiry }
    }

    #[rustfmt::skip]
    pub(super) fn encode(&self, page: &mut Page) -> fmt::Result {
        let refusals = METERS.refusals().map(|(code, count)| (code.name(), count));
        page.counters("gavel_refusals", "Requests that this process refused.", "code", refusals)?;
        page.gauge("gavel_newest_cluster_version", "The newest cluster version that this binary supports.", gavel_core::ClusterVersion::NEWEST.0)?;
        page.gauge("gavel_connections", "Open connections to the API port.", METERS.connections.load(Relaxed))?;
        page.gauge("gavel_connection_limit", "The most that it takes.", METERS.connection_limit.load(Relaxed))?;
        page.counter("gavel_connections_refused", "Connections closed at that limit.", METERS.connections_refused.load(Relaxed))?;
        page.gauge("gavel_certificate_expiry_time_seconds", "When its certificate runs out, since 1970.", self.certificate_expiry)?;

        let usage = &self.usage;
        page.counter("process_cpu_seconds", "User and system processor time.", usage.cpu_seconds)?;
        page.gauge("process_resident_memory_bytes", "Resident memory.", usage.resident_bytes)?;
        page.gauge("process_virtual_memory_bytes", "Virtual memory.", usage.virtual_bytes)?;
        page.gauge("process_threads", "Threads.", usage.threads)?;
        page.gauge("process_open_fds", "Open files and sockets.", usage.open_files)?;
        page.gauge("process_max_fds", "The limit on them.", usage.max_files)?;
        page.gauge("process_start_time_seconds", "When it started, since 1970.", seconds(self.started_at_ms))
    }
}

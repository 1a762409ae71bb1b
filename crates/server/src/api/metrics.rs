//! A replica's status as Prometheus metrics.

use gavel_proto::{Role, Status};
use prometheus_client::{
    encoding::text,
    metrics::{counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};

pub(super) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(super) fn render(status: &Status) -> String {
    let gauges = [
        ("leader", "Whether this replica leads", u64::from(status.role() == Role::Leader)),
        ("serving", "Whether this replica takes requests", u64::from(status.unavailable.is_none())),
        ("epoch", "The newest epoch applied", status.epoch),
        ("log_last_index", "The last entry in the log", status.last_index),
        ("log_commit_index", "The last entry known to be committed", status.commit_index),
        ("log_applied_index", "The last entry applied", status.applied_index),
        ("snapshot_index", "The last entry in the snapshot", status.snapshot_index),
        ("open_transactions", "Transactions not yet applied by every shard", status.open_transactions),
        ("undelivered_decisions", "Decisions not yet applied by every shard", status.undelivered_decisions),
        ("open_jobs", "Jobs that are waiting or running", status.open_jobs),
        ("shards", "Shards that have ever joined", status.shards),
        ("workers", "Open worker sessions", status.workers),
        ("streams", "Streams connected to this replica", status.streams),
    ];
    let counters = [
        ("operations", "Transactions and jobs that the cluster has accepted", status.applied_operations),
        ("truncated_operations", "Uncommitted operations cut from this replica's log", status.truncated_operations),
    ];
    let mut registry = Registry::with_prefix("gavel");
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
    let mut rendered = String::new();
    text::encode(&mut rendered, &registry).expect("writing to a string cannot fail");
    rendered
}

//! What the adapter tells probes and Prometheus.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use axum::{Router, extract::State, http::StatusCode, routing::get};
use gavel_sdk::Connection;

/// Several of the watchdog's probes.
const SILENT_AFTER: Duration = Duration::from_secs(3);

pub(crate) const POSITION: &str = "gavel_adapter_position";

#[derive(Clone, Debug, Default)]
pub struct Health(Arc<Mutex<Readings>>);

#[derive(Debug, Default)]
struct Readings {
    /// When the database last answered. `None` unless the adapter is serving from it.
    answered_at: Option<Instant>,
    /// Those that only a shard has, or only a relay, by name.
    series: BTreeMap<&'static str, f64>,
    failures: u64,
}

impl Readings {
    fn has_database(&self) -> bool {
        self.answered_at.is_some_and(|at| at.elapsed() < SILENT_AFTER)
    }
}

impl Health {
    fn readings(&self) -> MutexGuard<'_, Readings> {
        self.0.lock().expect("no holder panics")
    }

    /// A checkpoint has been saved under an open session.
    pub(crate) fn note_saved(&self, position: u64) {
        self.note_serving();
        self.set(POSITION, position as f64);
    }

    pub(crate) fn note_serving(&self) {
        self.readings().answered_at = Some(Instant::now());
    }

    pub(crate) fn set(&self, series: &'static str, value: f64) {
        self.readings().series.insert(series, value);
    }

    pub(crate) fn note_answer(&self) {
        if let Some(at) = &mut self.readings().answered_at {
            *at = Instant::now();
        }
    }

    pub(crate) fn note_failure(&self) {
        let mut readings = self.readings();
        readings.answered_at = None;
        readings.failures += 1;
    }

    /// `/healthz`, `/readyz` and `/metrics`. They ask for no token, so they show no key, payload or address.
    pub fn router(self, connection: Connection, database: &'static str) -> Router {
        Router::new()
            .route("/healthz", get("ok\n"))
            .route("/readyz", get(move |state| readiness(state, database)))
            .route("/metrics", get(metrics))
            .with_state((self, connection))
    }
}

async fn readiness(State((health, connection)): State<(Health, Connection)>, database: &str) -> (StatusCode, String) {
    match (connection.gateway(), health.readings().has_database()) {
        (None, _) => (StatusCode::SERVICE_UNAVAILABLE, "it reaches no gateway that is serving\n".into()),
        (_, false) => (StatusCode::SERVICE_UNAVAILABLE, format!("it is not serving from {database}; see its log\n")),
        (_, true) => (StatusCode::OK, "ready\n".into()),
    }
}

async fn metrics(State((health, connection)): State<(Health, Connection)>) -> String {
    let readings = health.readings();
    let common = [
        ("gavel_adapter_cluster_up", connection.gateway().is_some().into()),
        ("gavel_adapter_database_up", readings.has_database().into()),
        ("gavel_adapter_database_failures_total", readings.failures as f64),
    ];
    let lines = common.into_iter().chain(readings.series.clone()).map(|(name, value)| {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        format!("# TYPE {name} {kind}\n{name} {value}\n")
    });
    lines.collect()
}

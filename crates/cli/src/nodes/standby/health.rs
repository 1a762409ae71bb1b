//! A standby's probes and metrics. docs/operating/standby.md lists them.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant, SystemTime},
};

use axum::{Router, extract::State, http::StatusCode, routing::get};

/// How far a copy may be behind its schedule while the standby counts as ready.
const READY_WITHIN: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(super) struct Health(Arc<Mutex<Readings>>);

struct Readings {
    name: String,
    every: Duration,
    /// How old the copy was at that instant. Absent until there is one.
    copy: Option<(Duration, Instant)>,
    copies: u64,
    bytes: u64,
    failures: u64,
    damaged_pages: u64,
    /// When the exports were last up to date with the copy, or else the start. Absent without `--export`.
    exported_at: Option<Instant>,
}

impl Readings {
    fn age(&self) -> Option<Duration> {
        self.copy.map(|(age, at)| age + at.elapsed())
    }
}

impl Health {
    /// `copied_at` dates the copy that an earlier process has left.
    pub(super) fn new(name: &str, every: Duration, copied_at: Option<SystemTime>, exports: bool) -> Self {
        Self(Arc::new(Mutex::new(Readings {
            name: name.into(),
            every,
            copy: copied_at.map(|time| (time.elapsed().unwrap_or_default(), Instant::now())),
            copies: 0,
            bytes: 0,
            failures: 0,
            damaged_pages: 0,
            exported_at: exports.then(Instant::now),
        })))
    }

    fn readings(&self) -> MutexGuard<'_, Readings> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// All that the cluster had acknowledged this long ago is durable here.
    pub(super) fn age(&self) -> Option<Duration> {
        self.readings().age()
    }

    pub(super) fn note_copy(&self, asked_at: Instant, bytes: u64) {
        let mut readings = self.readings();
        readings.copy = Some((Duration::ZERO, asked_at));
        readings.copies += 1;
        readings.bytes += bytes;
    }

    pub(super) fn note_failure(&self) {
        self.readings().failures += 1;
    }

    pub(super) fn note_damage(&self, pages: u64) {
        self.readings().damaged_pages = pages;
    }

    pub(super) fn note_export(&self, began: Instant) {
        self.readings().exported_at = Some(began);
    }

    pub(super) fn router(&self) -> Router {
        Router::new()
            .route("/healthz", get("ok\n"))
            .route("/readyz", get(readiness))
            .route("/metrics", get(metrics))
            .with_state(self.clone())
    }
}

async fn readiness(State(health): State<Health>) -> (StatusCode, String) {
    let readings = health.readings();
    let Some(age) = readings.age() else {
        return (StatusCode::SERVICE_UNAVAILABLE, "it has not finished a first copy\n".into());
    };
    let status = if age <= readings.every + READY_WITHIN { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    (status, format!("its copy is {:.1} s old\n", age.as_secs_f64()))
}

async fn metrics(State(health): State<Health>) -> String {
    let readings = health.readings();
    let series = [
        ("gavel_standby_age_seconds", Some(readings.age().map_or(f64::INFINITY, |age| age.as_secs_f64()))),
        ("gavel_standby_copies_total", Some(readings.copies as f64)),
        ("gavel_standby_received_bytes_total", Some(readings.bytes as f64)),
        ("gavel_standby_failures_total", Some(readings.failures as f64)),
        ("gavel_standby_damaged_pages", Some(readings.damaged_pages as f64)),
        ("gavel_standby_export_age_seconds", readings.exported_at.map(|at| at.elapsed().as_secs_f64())),
    ];
    let lines = series.into_iter().filter_map(|(name, value)| {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        Some(format!("# TYPE {name} {kind}\n{name}{{standby={:?}}} {}\n", readings.name, value?))
    });
    lines.collect()
}

//! Keeps the cluster told of the adapter's last error, and of what its slow parts wait for.

use std::{convert::Infallible, time::Duration};

use gavel_sdk::{
    Connection,
    proto::{ReportTroubleRequest, report_trouble_request::Wait},
    shard::report_trouble,
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

/// Each report goes through the cluster's log.
const REPORTS_APART: Duration = Duration::from_millis(500);
/// The cluster forgets a report at each claim, as after a change of gateway.
const REPEAT_AFTER: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Trouble(watch::Sender<ReportTroubleRequest>);

impl Trouble {
    pub fn new(shard: &str) -> Self {
        Self(watch::Sender::new(ReportTroubleRequest { shard: shard.into(), ..Default::default() }))
    }

    pub fn set(&self, error: String, waits: Vec<Wait>) {
        self.0.send_if_modified(|report| {
            let has_changed = report.error != error || report.waits != waits;
            report.error = error;
            report.waits = waits;
            has_changed
        });
    }

    /// Returns whether the cluster has taken the report.
    pub async fn report(&self, connection: &Connection) -> bool {
        let report = self.0.borrow().clone();
        report_trouble(connection, report).await
    }

    fn is_over(&self) -> bool {
        let report = self.0.borrow();
        report.error.is_empty() && report.waits.is_empty()
    }

    pub async fn keep_reporting(&self, connection: &Connection) -> Infallible {
        let mut changes = self.0.subscribe();
        let mut is_told = true;
        loop {
            let longest = if is_told && self.is_over() { Duration::MAX } else { REPEAT_AFTER };
            let _ = timeout(longest, changes.changed()).await;
            is_told = self.report(connection).await;
            sleep(REPORTS_APART).await;
        }
    }
}

//! Tells the cluster why a shard is not getting on, so that operators see the cause beside each stuck transaction.

use std::time::Duration;

use gavel_proto::{ReportTroubleRequest, ReportTroubleResponse};

use crate::{Client, Connection};

/// A shard that has failed must stop soon, even if nobody can be told why.
const REPORT_WITHIN: Duration = Duration::from_secs(1);

/// Replaces the shard's last report, and returns whether that worked. A shard needs no session for it.
///
/// [`serve`](super::serve) does this with the error that stops it. The cluster forgets a report when the shard next
/// claims its session, so repeat one every few seconds while it is true.
pub async fn report_trouble(connection: &Connection, report: ReportTroubleRequest) -> bool {
    let (client, report) = (Client::new(connection.clone()).deadline(REPORT_WITHIN), report.within_limits());
    let answer = client.unary::<ReportTroubleResponse>("ReportTrouble", &report.shard, &report).await;
    answer
        .inspect_err(|error| log!(DEBUG, "the cluster could not be told of trouble", error = error.to_string()))
        .is_ok()
}

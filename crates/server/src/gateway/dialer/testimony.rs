//! Tells a restored replica which keys this gateway sent to the lost cluster, so that no other gateway has them run again.

use std::{convert::Infallible, time::Duration};

use gavel_proto::{Code, Problem, ReportLostKeysRequest};
use tokio::{sync::watch, time::timeout};

use super::{Dialer, PROXIED_REQUEST_TIMEOUT};

/// A call that was waiting when the cluster was lost may be noted late, and a report may fail.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const KEYS_PER_CALL: usize = 1 << 14;

impl Dialer {
    /// Lasts as long as one link, whose replica's lineage it follows. A replica that restarts is thus told again.
    pub(super) async fn testify(&self, address: &str, mut lineages: watch::Receiver<u64>) -> Infallible {
        let mut told = (0, 0);
        loop {
            let _ = timeout(LOOK_EVERY, lineages.changed()).await;
            let lineage = *lineages.borrow();
            let writes = self.gateway.recent_keys().map_or(0, |keys| keys.writes_before(lineage));
            if writes == 0 || told == (lineage, writes) {
                continue;
            }
            if let Err(why) = self.report_keys(address, lineage).await {
                tracing::warn!(address, why = why.detail, "a restored replica was not told the lost cluster's keys");
                if ![Code::Invalid, Code::TooLarge].contains(&why.code()) {
                    continue;
                }
            }
            told = (lineage, writes);
        }
    }

    async fn report_keys(&self, address: &str, lineage: u64) -> Result<(), Problem> {
        let keys = self.gateway.recent_keys().map(|keys| keys.sent_before(lineage)).unwrap_or_default();
        let mut replica = self.options_for(address).await.grpc(address, PROXIED_REQUEST_TIMEOUT)?;
        for keys in keys.chunks(KEYS_PER_CALL) {
            let digests = keys.iter().flat_map(|key| key.to_le_bytes()).collect();
            replica.report_lost_keys(ReportLostKeysRequest { lineage, digests }).await.map_err(|why| {
                match why.code() {
                    tonic::Code::Unimplemented => Problem::new(Code::Invalid, "it is too old to take them; upgrade it"),
                    _ => why.into(),
                }
            })?;
        }
        Ok(())
    }
}

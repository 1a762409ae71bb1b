//! An operator's raising of the cluster version.

use std::time::Duration;

use gavel_core::{
    ClusterVersion,
    state::{Order, State},
};
use gavel_proto::{Code, Problem, UpgradeClusterRequest, UpgradeClusterResponse};
use tokio::time::{Instant, sleep};

use super::{
    access::Caller,
    service::{Result, Service},
};
use crate::wire;

/// A leader ends a proposal well within this, so one that lasts longer has met an outage.
const ENDED_WITHIN: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_millis(10);

impl Service {
    pub(super) async fn upgrade_cluster(
        &self,
        caller: &Caller,
        request: UpgradeClusterRequest,
    ) -> Result<UpgradeClusterResponse> {
        let wanted = request.cluster_version.map(ClusterVersion);
        self.catch_up().await?;
        let before = self.inspect_state(State::versions).await?;
        let version = match before.proposed {
            // It may be an earlier copy of this request, whose effect a refusal would deny.
            Some(proposed) if wanted.is_none_or(|wanted| wanted == proposed.version) => proposed.version,
            _ => self.inspect(move |replica| replica.plan_upgrade(wanted)).await?.map_err(wire::problem)?,
        };
        if version > before.current {
            self.order(caller, Order::ProposeVersion(version)).await?;
            self.await_version(version).await?;
        }
        Ok(UpgradeClusterResponse { cluster_version: version.0, previous_cluster_version: before.current.0 })
    }

    async fn await_version(&self, version: ClusterVersion) -> Result<()> {
        let give_up_at = Instant::now() + ENDED_WITHIN;
        while Instant::now() < give_up_at {
            let versions = self.inspect_after_order(State::versions).await?;
            if versions.current >= version {
                return Ok(());
            } else if versions.proposed.is_none() {
                // A replica that failed just as the proposal was made can be named by now.
                let plan = self.inspect(move |replica| replica.plan_upgrade(Some(version))).await?;
                let cause = plan.err().map(|why| format!(" ({})", wire::problem(why).detail)).unwrap_or_default();
                let detail = format!(
                    "a replica or a gateway did not agree to cluster version {version} in time, so the cluster stays at \
                     {}{cause}; see `gavel cluster status`, and try again",
                    versions.current
                );
                return Err(Problem::new(Code::Recovering, detail));
            }
            sleep(LOOK_EVERY).await;
        }
        let detail = "the upgrade has begun, and may yet finish; roll nothing back, and run it again";
        Err(Problem::new(Code::OutcomeUnknown, detail))
    }
}

//! The HTTP path that raises the cluster version.

use std::sync::Arc;

use axum::{Extension, Router, extract::State, routing::post};
use gavel_proto::UpgradeClusterRequest;
use serde::Deserialize;

use super::{Answer, Api, NoFields, Params, Who, ok};
use crate::api::service::Service;

pub(super) fn router() -> Router<Arc<Service>> {
    Router::new().route("/v1/cluster/upgrade", post(upgrade))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Target {
    cluster_version: Option<u32>,
}

async fn upgrade(
    State(api): Api,
    Extension(caller): Who,
    Params(Target { cluster_version }): Params<Target>,
    _: NoFields,
) -> Answer {
    ok(api.upgrade_cluster(&caller, UpgradeClusterRequest { cluster_version }).await?)
}

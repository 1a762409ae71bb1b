//! The HTTP paths with which a program in any language can be a worker.

use axum::{Extension, Router, extract::State, http::StatusCode, response::IntoResponse, routing::post};
use gavel_proto::json::workers::{Complete, Fail, Heartbeat, Report, Snooze, Take};
use serde::{Deserialize, de::DeserializeOwned};

use super::{Answer, JsonBody, Key, NoFields, Params, Relay, Who, ok};
use crate::gateway::GatewayHandle;

pub(super) fn router() -> Router<GatewayHandle> {
    Router::new()
        .route("/v1/queues/{name}/take", post(take))
        .route("/v1/jobs/{key}/heartbeat", post(report::<Heartbeat>))
        .route("/v1/jobs/{key}/complete", post(report::<Complete>))
        .route("/v1/jobs/{key}/fail", post(report::<Fail>))
        .route("/v1/jobs/{key}/snooze", post(report::<Snooze>))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Wait {
    wait_ms: Option<u64>,
}

async fn take(
    State(api): Relay,
    Extension(caller): Who,
    Key(queue): Key,
    Params(Wait { wait_ms }): Params<Wait>,
    JsonBody(body): JsonBody<Take>,
) -> Answer {
    let taken = api.take_job(&caller, body.request(queue, wait_ms)).await?;
    if taken.dispatch.is_some() { ok(taken) } else { Ok(StatusCode::NO_CONTENT.into_response()) }
}

async fn report<T: Report + DeserializeOwned>(
    State(api): Relay,
    Extension(caller): Who,
    Key(key): Key,
    _: Params<NoFields>,
    JsonBody(body): JsonBody<T>,
) -> Answer {
    let request = body.request(key)?;
    ok(api.report_attempt(&caller, request).await?)
}

//! The HTTP paths of cron schedules.

use std::sync::Arc;

use axum::{Extension, Router, extract::State, http::HeaderMap, routing::get};
use gavel_proto::{ListSchedulesRequest, PutScheduleRequest, json::body};
use serde::Deserialize;
use serde_json::json;

use super::{Answer, Api, JsonBody, Key, NoFields, Params, Who, ok, queues::request_id};
use crate::api::service::Service;

pub(super) fn router() -> Router<Arc<Service>> {
    Router::new().route("/v1/schedules", get(list)).route("/v1/schedules/{name}", get(read).put(put).delete(delete))
}

async fn put(
    State(api): Api,
    Extension(caller): Who,
    Key(name): Key,
    headers: HeaderMap,
    _: Params<NoFields>,
    JsonBody(body): JsonBody<body::Schedule>,
) -> Answer {
    let put = PutScheduleRequest { name, spec: Some(body.spec()?) };
    ok(api.put_schedule(&caller, put, request_id(&headers)).await?)
}

async fn read(State(api): Api, Key(name): Key) -> Answer {
    ok(api.get_schedule(&name).await?)
}

async fn delete(
    State(api): Api,
    Extension(caller): Who,
    Key(name): Key,
    headers: HeaderMap,
    _: Params<NoFields>,
    _: NoFields,
) -> Answer {
    api.delete_schedule(&caller, &name, request_id(&headers)).await?;
    ok(json!({"name": name, "deleted": true}))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Page {
    limit: Option<u32>,
    page: String,
}

async fn list(State(api): Api, Params(Page { limit, page }): Params<Page>) -> Answer {
    ok(api.list_schedules(ListSchedulesRequest { limit, page }).await?)
}

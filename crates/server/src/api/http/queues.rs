//! The HTTP paths with which a team runs its queues.

use std::sync::Arc;

use axum::{
    Extension, Router,
    extract::State,
    http::HeaderMap,
    routing::{get, post},
};
use gavel_proto::{
    BulkAction, ChangeJobsRequest, JobState, ListFailuresRequest, ListJobsRequest, Problem, RetryJobRequest, json::body,
};
use serde::Deserialize;

use super::{Answer, Api, JsonBody, Key, NoFields, Params, Who, ok};
use crate::api::{first_copy::RequestId, monitor::Monitor, service::Service};

pub(super) fn router(monitor: Arc<Monitor>) -> Router<Arc<Service>> {
    Router::new()
        .route("/v1/jobs", get(list_jobs))
        .route("/v1/jobs/{key}/retry", post(retry_job))
        .route("/v1/jobs/{key}/dismiss", post(dismiss_job))
        .route("/v1/failures", get(list_failures))
        .route("/v1/bulk/{action}", post(change_jobs))
        .route("/v1/queues/{name}", get(get_queue).with_state(monitor).put(update_queue))
}

pub(super) fn request_id(headers: &HeaderMap) -> &[u8] {
    RequestId::of(headers).key
}

/// One that is not known is unspecified, which the service refuses.
fn job_state(name: &str) -> i32 {
    let listed = [JobState::Waiting, JobState::Running, JobState::Failed, JobState::Lost];
    listed.into_iter().find(|state| state.name() == name).unwrap_or_default().into()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Retry {
    new_key: Option<String>,
}

async fn retry_job(
    State(api): Api,
    Extension(caller): Who,
    Key(key): Key,
    Params(Retry { new_key }): Params<Retry>,
    headers: HeaderMap,
    _: NoFields,
) -> Answer {
    if new_key.as_deref() == Some("") {
        return Err(Problem::empty_key().into());
    }
    let retry = RetryJobRequest { key, new_key: new_key.unwrap_or_default() };
    ok(api.retry_job(&caller, retry, RequestId::of(&headers)).await?)
}

async fn dismiss_job(
    State(api): Api,
    Extension(caller): Who,
    Key(key): Key,
    _: Params<NoFields>,
    _: NoFields,
) -> Answer {
    ok(api.dismiss_job(&caller, &key).await?)
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Listing {
    state: String,
    queue: String,
    prefix: String,
    error: Option<String>,
    limit: Option<u32>,
    page: String,
}

async fn list_jobs(State(api): Api, Extension(caller): Who, Params(listing): Params<Listing>) -> Answer {
    let Listing { state, queue, prefix, error, limit, page } = listing;
    let list = ListJobsRequest { state: job_state(&state), queue, prefix, error, limit, page };
    let page = api.list_jobs(&caller, list).await?;
    // Writing a megabyte of JSON would hold up this thread's streams.
    api.read_disk(move || ok(page)).await?
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Failures {
    state: String,
    queue: String,
    page: String,
}

async fn list_failures(State(api): Api, Extension(caller): Who, Params(failures): Params<Failures>) -> Answer {
    let Failures { state, queue, page } = failures;
    let page = api.list_failures(&caller, ListFailuresRequest { state: job_state(&state), queue, page }).await?;
    api.read_disk(move || ok(page)).await?
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BulkChange {
    state: String,
    queue: Option<String>,
    prefix: Option<String>,
    error: Option<String>,
    #[serde(default)]
    all: bool,
    #[serde(default)]
    dry_run: bool,
    limit: Option<u32>,
    page: Option<String>,
}

async fn change_jobs(
    State(api): Api,
    Extension(caller): Who,
    Key(action): Key,
    headers: HeaderMap,
    _: Params<NoFields>,
    JsonBody(change): JsonBody<BulkChange>,
) -> Answer {
    let actions = [BulkAction::Retry, BulkAction::Dismiss, BulkAction::Cancel];
    let action = actions.into_iter().find(|known| known.name() == action).unwrap_or_default().into();
    let BulkChange { state, queue, prefix, error, all, dry_run, limit, page } = change;
    let (state, page) = (job_state(&state), page.unwrap_or_default());
    let change = ChangeJobsRequest { action, state, queue, prefix, error, all, dry_run, limit, page };
    ok(api.change_jobs(&caller, change, RequestId::of(&headers)).await?)
}

async fn get_queue(State(monitor): State<Arc<Monitor>>, Extension(caller): Who, Key(name): Key) -> Answer {
    ok(monitor.queue(&caller, name).await?)
}

async fn update_queue(
    State(api): Api,
    Extension(caller): Who,
    Key(name): Key,
    headers: HeaderMap,
    _: Params<NoFields>,
    JsonBody(change): JsonBody<body::Queue>,
) -> Answer {
    ok(api.update_queue(&caller, change.request(name), request_id(&headers)).await?)
}

//! The HTTP/JSON API. `openapi.json` describes it.

mod console;
pub(super) mod extract;
mod monitor;
mod openapi;
mod queues;
mod schedules;
mod stuck;
mod upgrade;
mod workers;

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    extract::State,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use gavel_proto::{
    CancelJobRequest, GetJobRequest, GetTransactionRequest, Job, JobWait, SubmitJobRequest, SubmitTransactionRequest,
    Transaction, TransactionState, TransactionWait, json::body, request::Body,
};
use serde::{Deserialize, Serialize};

use super::failure::Failure;
use extract::{JsonBody, Key, NoFields, Params, Traceparent};

use super::{
    access::Caller,
    monitor::{
        Monitor,
        metrics::{self, GatewayMetrics},
    },
    proxy::Proxy,
    service::Service,
};
use crate::gateway::GatewayHandle;

type Api = State<Arc<Service>>;
type Relay = State<GatewayHandle>;
type Who = Extension<Caller>;
type Answer = Result<Response, Failure>;

/// What a gateway serves, whether or not it is in a replica.
pub(super) fn gateway_routes(gateway: GatewayHandle) -> Router {
    let json = [(header::CONTENT_TYPE, "application/json")];
    Router::new()
        .route("/v1/transactions/{key}", get(get_transaction).put(put_transaction))
        .route("/v1/jobs/{key}", get(get_job).put(put_job))
        .route("/v1/jobs/{key}/cancel", post(cancel_job))
        .route("/openapi.json", get((json, openapi::DOCUMENT.as_str())))
        .merge(workers::router())
        .with_state(gateway)
        .merge(console::router())
}

/// What only a replica can answer.
pub(super) fn replica_routes(service: Arc<Service>, monitor: Arc<Monitor>) -> Router {
    Router::new()
        .merge(queues::router(monitor.clone()))
        .merge(monitor::router().with_state(monitor))
        .merge(schedules::router())
        .merge(stuck::router())
        .merge(upgrade::router())
        .with_state(service)
}

/// What a gateway that runs by itself serves in place of [`replica_routes`].
pub(super) fn standalone_routes(proxy: Arc<Proxy>, metrics: GatewayMetrics) -> Router {
    let status = async |State(proxy): State<Arc<Proxy>>, Extension(caller): Who| ok(proxy.status(&caller).await?);
    let scrape = async |State(metrics): State<Arc<GatewayMetrics>>| {
        ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], metrics.render().await)
    };
    let readiness = async |State(proxy): State<Arc<Proxy>>| match proxy.gateway.with(|gateway| gateway.unready()) {
        None => Ok("ok\n"),
        Some(why) => Err(Failure::from(why)),
    };
    Router::new()
        .route("/v1/status", get(status))
        .route("/metrics", get(scrape).with_state(Arc::new(metrics)))
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(readiness))
        .with_state(proxy.clone())
        .merge(proxy.routes())
}

fn ok(body: impl Serialize) -> Answer {
    so_far(true, body)
}

/// 202 says that the wait ran out first.
fn so_far(is_there: bool, body: impl Serialize) -> Answer {
    Ok((if is_there { StatusCode::OK } else { StatusCode::ACCEPTED }, Json(body)).into_response())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Wait<T> {
    wait: Option<T>,
    wait_ms: Option<u64>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum TransactionStage {
    Saved,
    Decided,
    Applied,
}

impl TransactionStage {
    fn wait(self) -> i32 {
        i32::from(match self {
            Self::Saved => TransactionWait::Saved,
            Self::Decided => TransactionWait::Decided,
            Self::Applied => TransactionWait::Applied,
        })
    }

    fn answer(self, transaction: Transaction) -> Answer {
        let is_there = match self {
            Self::Saved => true,
            Self::Decided => transaction.state() != TransactionState::Pending,
            Self::Applied => transaction.applied,
        };
        so_far(is_there, transaction)
    }
}

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
enum JobStage {
    #[default]
    Saved,
    Started,
    Finished,
}

impl JobStage {
    fn wait(self) -> i32 {
        i32::from(match self {
            Self::Saved => JobWait::Saved,
            Self::Started => JobWait::Started,
            Self::Finished => JobWait::Finished,
        })
    }

    fn answer(self, job: Job) -> Answer {
        let is_there = match self {
            Self::Saved => true,
            Self::Started => job.attempts > 0 || job.state().is_final(),
            Self::Finished => job.state().is_final(),
        };
        so_far(is_there, job)
    }
}

async fn put_transaction(
    State(api): Relay,
    Extension(caller): Who,
    Key(key): Key,
    Params(Wait { wait, wait_ms }): Params<Wait<TransactionStage>>,
    Traceparent(trace): Traceparent,
    JsonBody(body): JsonBody<body::Transaction>,
) -> Answer {
    let stage = wait.unwrap_or(TransactionStage::Decided);
    let transaction = Some(body.spec(key)?.traceparent(trace));
    let request = SubmitTransactionRequest { transaction, wait: stage.wait(), wait_ms };
    stage.answer(api.transaction(&caller, Body::SubmitTransaction(request)).await?)
}

async fn get_transaction(
    State(api): Relay,
    Extension(caller): Who,
    Key(key): Key,
    Params(Wait { wait, wait_ms }): Params<Wait<TransactionStage>>,
) -> Answer {
    let stage = wait.unwrap_or(TransactionStage::Saved);
    stage.answer(
        api.transaction(&caller, Body::GetTransaction(GetTransactionRequest { key, wait: stage.wait(), wait_ms }))
            .await?,
    )
}

fn is_same_key(one: &str, other: &str) -> bool {
    gavel_core::Spelling::Standard.of(one) == gavel_core::Spelling::Standard.of(other)
}

async fn put_job(
    State(api): Relay,
    Extension(caller): Who,
    Key(key): Key,
    Params(Wait { wait, wait_ms }): Params<Wait<JobStage>>,
    Traceparent(trace): Traceparent,
    JsonBody(body): JsonBody<body::Job>,
) -> Answer {
    let stage = wait.unwrap_or_default();
    let request =
        SubmitJobRequest { job: Some(body.spec_at(key, is_same_key)?.traceparent(trace)), wait: stage.wait(), wait_ms };
    stage.answer(api.job(&caller, Body::SubmitJob(request)).await?)
}

async fn get_job(
    State(api): Relay,
    Extension(caller): Who,
    Key(key): Key,
    Params(Wait { wait, wait_ms }): Params<Wait<JobStage>>,
) -> Answer {
    let stage = wait.unwrap_or_default();
    stage.answer(api.job(&caller, Body::GetJob(GetJobRequest { key, wait: stage.wait(), wait_ms })).await?)
}

async fn cancel_job(
    State(api): Relay,
    Extension(caller): Who,
    Key(key): Key,
    _: Params<NoFields>,
    _: NoFields,
) -> Answer {
    JobStage::Finished.answer(api.cancel(&caller, CancelJobRequest { key }).await?)
}

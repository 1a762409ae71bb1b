//! The HTTP paths that only look.

use std::sync::Arc;

use axum::{Extension, Router, extract::State, http::header, response::IntoResponse, routing::get};
use gavel_core::Kind;
use gavel_proto::{Code, GetActivityRequest, ListTransactionsRequest};
use serde::Deserialize;
use serde_json::json;

use super::{
    Answer, Failure, Key, Params, Who,
    extract::{KeyInQuery, NoFields},
    ok,
};
use crate::api::{
    failure::invalid,
    monitor::{Monitor, metrics},
};

type Api = State<Arc<Monitor>>;
/// A filter that was ignored would pass for one that everything matches.
type NoQuery = Params<NoFields>;

pub(super) fn router() -> Router<Arc<Monitor>> {
    let history = |kind| get(move |api, caller, query, key, _: NoQuery| get_history(kind, api, caller, query, key));
    Router::new()
        .route("/v1/status", get(async |State(api): Api| ok(api.status().await?)))
        .route("/v1/cluster", get(async |State(api): Api, _: NoQuery| ok(api.cluster().await?)))
        .route("/v1/activity", get(get_activity))
        .route("/v1/epochs", get(async |State(api): Api, _: NoQuery| ok(api.epochs().await?)))
        .route("/v1/queues", get(list_queues))
        .route("/v1/shards", get(list_shards))
        .route("/v1/workers", get(list_workers))
        .route("/v1/transactions", get(list_transactions))
        .route("/v1/transactions/{key}/history", history(Kind::Transaction))
        .route("/v1/jobs/{key}/history", history(Kind::Job))
        .route("/metrics", get(get_metrics))
        .route("/healthz", get(async |State(api): Api| api.probe().await.map(|_| "ok\n").map_err(Failure::from)))
        .route("/readyz", get(get_readiness))
}

/// Behind a proxy that decodes `%2F`, a read of the key `a/history` arrives as a request for the history of `a`.
async fn get_history(
    kind: Kind,
    State(api): Api,
    Extension(caller): Who,
    Params(query): Params<KeyInQuery>,
    Key(key): Key,
) -> Answer {
    let whole = format!("{key}/history");
    if query.key.is_none() {
        match api.read(kind, &whole).await {
            Ok(_) => {
                return Err(invalid(format!(
                    "this path may mean the key {whole:?} or the history of {key:?}; put - in place of the key, and \
                     give it in the query, as key="
                )));
            }
            Err(why) if matches!(why.code(), Code::NotFound | Code::KeyExpired | Code::Invalid | Code::TooLarge) => {}
            Err(why) => return Err(why.into()),
        }
    }
    ok(api.history(&caller, kind, key).await?)
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Listing {
    stale: bool,
}

async fn list_queues(State(api): Api, Extension(caller): Who, Params(Listing { stale }): Params<Listing>) -> Answer {
    api.catch_up_unless(stale).await?;
    ok(json!({ "queues": api.queues(&caller).await? }))
}

async fn list_shards(State(api): Api, Params(Listing { stale }): Params<Listing>) -> Answer {
    api.catch_up_unless(stale).await?;
    ok(json!({ "shards": api.shards().await? }))
}

async fn list_workers(State(api): Api, Extension(caller): Who, Params(Listing { stale }): Params<Listing>) -> Answer {
    api.catch_up_unless(stale).await?;
    ok(api.workers(&caller).await?)
}

async fn get_readiness(State(api): Api) -> Result<&'static str, Failure> {
    api.probe().await?.map_or(Ok("ok\n"), |why| Err(why.into()))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct After {
    after_ms: u64,
}

async fn get_activity(State(api): Api, Params(After { after_ms }): Params<After>) -> Answer {
    ok(api.activity(GetActivityRequest { after_ms }))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Open {
    older_than_ms: u64,
    shard: String,
    limit: Option<u32>,
    stale: bool,
}

async fn list_transactions(
    State(api): Api,
    Params(Open { older_than_ms, shard, limit, stale }): Params<Open>,
) -> Answer {
    api.catch_up_unless(stale).await?;
    ok(api.list_transactions(ListTransactionsRequest { older_than_ms, shard, limit, stale }).await?)
}

async fn get_metrics(State(api): Api) -> Answer {
    Ok(([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], api.metrics().await?).into_response())
}

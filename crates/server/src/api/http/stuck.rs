//! The HTTP paths that abort a transaction and remove a shard.

use std::sync::Arc;

use axum::{
    Extension, Router,
    extract::State,
    routing::{delete, post},
};
use gavel_proto::RemoveShardRequest;
use serde::Deserialize;

use super::{Answer, Api, Key, NoFields, Params, Who, ok};
use crate::api::service::Service;

pub(super) fn router() -> Router<Arc<Service>> {
    Router::new().route("/v1/transactions/{key}/abort", post(abort)).route("/v1/shards/{name}", delete(remove_shard))
}

async fn abort(State(api): Api, Extension(caller): Who, Key(key): Key, _: Params<NoFields>, _: NoFields) -> Answer {
    ok(api.abort_transaction(&caller, &key).await?)
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Removal {
    dry_run: bool,
    write_off: String,
    page: String,
}

async fn remove_shard(
    State(api): Api,
    Extension(caller): Who,
    Key(name): Key,
    Params(Removal { dry_run, write_off, page }): Params<Removal>,
    _: NoFields,
) -> Answer {
    ok(api.remove_shard(&caller, RemoveShardRequest { name, dry_run, write_off, page }).await?)
}

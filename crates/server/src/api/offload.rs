//! Keeps requests that may take long to compute off the event loops, where every stream would wait for them.

use axum::{Router, extract::Request, response::Response};
use http_body::Body;
use tokio::runtime;
use tokio_util::task::AbortOnDropHandle;
use tower::ServiceExt;

use super::{EXCHANGE_PATH, LINK_PATH};
use crate::gateway::PRESENCE;

/// Even the costliest JSON of this size takes well under a millisecond.
const SMALL_BYTES: u64 = 8 << 10;

/// Streams are read a few items at a time. A `GET` may be a long listing, and unary gRPC does not state its size.
fn is_quick(request: &Request) -> bool {
    let is_small = request.body().size_hint().exact().is_some_and(|bytes| bytes <= SMALL_BYTES);
    [EXCHANGE_PATH, LINK_PATH].contains(&request.uri().path()) || (!request.method().is_safe() && is_small)
}

pub(super) async fn answer(routes: Router, request: Request, pool: &runtime::Handle) -> Response {
    let is_quick = is_quick(&request);
    let answer = PRESENCE.scope(request.extensions().get().cloned(), routes.oneshot(request));
    let Ok(response) = if is_quick {
        answer.await
    } else {
        match AbortOnDropHandle::new(pool.spawn(answer)).await {
            Ok(answered) => answered,
            // The process is ending.
            Err(_) => std::future::pending().await,
        }
    };
    response
}

#[tokio::test(flavor = "multi_thread")]
async fn only_streams_and_small_writes_are_answered_on_the_connections_own_thread() {
    let own = std::thread::current().id();
    let routes = Router::new().fallback(async move || axum::Extension(std::thread::current().id() == own));
    for (method, path, bytes, is_on_own) in [
        ("PUT", "/v1/jobs/a", 100, true),
        ("POST", EXCHANGE_PATH, 1 << 20, true),
        ("PUT", "/v1/jobs/a", 1 << 20, false),
        ("GET", "/v1/jobs", 0, false),
    ] {
        let request = Request::builder().method(method).uri(path).body(vec![0; bytes].into()).unwrap();
        let response = answer(routes.clone(), request, &runtime::Handle::current()).await;
        assert_eq!(response.extensions().get(), Some(&is_on_own), "{method} {path} of {bytes} bytes");
    }
}

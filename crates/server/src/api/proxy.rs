//! A reverse proxy, by which a gateway that runs by itself serves what only a replica knows: the status, listings,
//! histories and retries. Each request goes with its caller's own token, so a gateway's token reads none of this.

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    body::Body,
    extract::{MatchedPath, Request, State},
    http::{HeaderName, Method, header, request::Parts},
    response::Response,
    routing::{MethodFilter, on},
};
use bytes::Bytes;
use gavel_gateway::TICK;
use gavel_proto::{Code, GetStatusRequest, Problem, Role, Status, gavel_client::GavelClient};
use http_body_util::{BodyExt, Full};
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;
use tower::ServiceExt;

use super::{
    access::{Caller, is_proxied_write, proxied_routes},
    dead_letters::REQUEST_ID,
    drain::drain,
    failure::{is_grpc, refuse},
    first_copy::OF_THIS_LINEAGE,
};
use crate::gateway::{GatewayHandle, dialer::Dialer};

/// A proxied request holds a few keys and names at most.
pub(super) const REQUEST_BYTES: usize = 16 << 10;
/// Except for a schedule in JSON, where each byte of its payload may be written as six.
const SCHEDULE_BYTES: usize = REQUEST_BYTES + 6 * gavel_proto::limits::SCHEDULE_PAYLOAD_BYTES;
/// Only these are passed on. The rest describe the caller's own connection.
const HEADERS: [HeaderName; 5] = [
    header::AUTHORIZATION,
    header::CONTENT_TYPE,
    header::TE,
    HeaderName::from_static(REQUEST_ID),
    HeaderName::from_static(OF_THIS_LINEAGE),
];
/// How many replicas a request is sent to, one after another, if they fail before answering.
const ATTEMPTS: usize = 3;
/// Long enough for the link to show that a replica has failed, if its other connection has shown that first.
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// After this, the gateway gives a status of its own. `gavel cluster status` waits 750 ms.
const STATUS_WITHIN: Duration = Duration::from_millis(500);

pub(super) struct Proxy {
    pub(super) cluster: String,
    pub(super) name: String,
    pub(super) gateway: GatewayHandle,
    pub(super) dialer: Arc<Dialer>,
}

/// What became of a request.
struct Outcome<T> {
    answer: Option<T>,
    /// A replica was sent it, and gave no answer.
    was_lost: bool,
}

impl Proxy {
    pub(super) fn routes(self: &Arc<Self>) -> Router {
        let add = |router: Router<_>, (method, route): (&str, &str)| {
            let method = method.parse::<Method>().ok().and_then(|method| MethodFilter::try_from(method).ok());
            router.route(route, on(method.expect("the rules name standard methods"), forward))
        };
        proxied_routes().fold(Router::new(), add).with_state(self.clone())
    }

    /// Puts a request to the best replica, and to the next if that one fails first. `send` gives `None` for a failure.
    async fn ask<T, F: Future<Output = Option<T>>>(&self, send: impl Fn(Channel) -> F) -> Outcome<T> {
        let mut was_lost = false;
        for _ in 0..ATTEMPTS {
            let Some(replica) = self.dialer.best_replica() else { break };
            let has_moved_on = async {
                while self.gateway.with(|gateway| gateway.best_link()) == Some(replica.link) {
                    sleep(TICK).await;
                }
            };
            tokio::select! {
                answer = send(replica.channel) => match answer {
                    Some(answer) => return Outcome { answer: Some(answer), was_lost },
                    None => sleep(RETRY_PAUSE).await,
                },
                () = has_moved_on => {}
            }
            was_lost = true;
        }
        Outcome { answer: None, was_lost }
    }

    /// The best replica's status, with whether this gateway takes requests. Only a refused token makes it fail.
    pub(super) async fn status(&self, caller: &Caller) -> Result<Status, Problem> {
        let authorization = caller.token().and_then(|token| format!("Bearer {token}").parse().ok());
        let send = |channel| {
            let mut request = tonic::Request::new(GetStatusRequest {});
            if let Some(authorization) = authorization.clone() {
                request.metadata_mut().insert(header::AUTHORIZATION.as_str(), authorization);
            }
            async move {
                match GavelClient::new(channel).get_status(request).await.map_err(Problem::from) {
                    Ok(response) => Some(Ok(response.into_inner())),
                    Err(problem) => (problem.code() == Code::Unauthenticated).then_some(Err(problem)),
                }
            }
        };
        let answer = timeout(STATUS_WITHIN, self.ask(send)).await.ok().and_then(|outcome| outcome.answer);
        let unknown = || Status { cluster: self.cluster.clone(), role: Role::Recovering.into(), ..Status::default() };
        let status = answer.transpose()?.unwrap_or_else(unknown);
        let unavailable = self.gateway.with(|gateway| gateway.unavailable());
        Ok(Status { gateway: self.name.clone(), unavailable, ..status })
    }
}

async fn forward(State(proxy): State<Arc<Proxy>>, route: MatchedPath, request: Request) -> Response {
    let (mut parts, body) = request.into_parts();
    // By this, replicas know the copies that are sent below for one request.
    if parts.headers.get(REQUEST_ID).is_none_or(|id| id.is_empty()) {
        parts.headers.insert(REQUEST_ID, crate::machine::random().into());
    }
    let is_grpc = is_grpc(&parts.headers);
    let most_bytes = if route.as_str() == "/v1/schedules/{name}" { SCHEDULE_BYTES } else { REQUEST_BYTES };
    let body = match drain(body, most_bytes, gavel_proto::limits::FRAME_BYTES).await {
        Ok(Some(body)) => body.freeze(),
        Ok(None) => {
            let detail = format!("this request may be {most_bytes} bytes at most; send less");
            return refuse(Problem::new(Code::TooLarge, detail), is_grpc);
        }
        Err(why) => return refuse(Problem::new(Code::Invalid, format!("the body could not be read: {why}")), is_grpc),
    };

    let Outcome { answer, was_lost } = proxy.ask(|channel| send(channel, &parts, body.clone())).await;
    // A write that one replica may have saved is not undone by the next one's refusal.
    let is_in_doubt = was_lost && !parts.method.is_safe() && is_proxied_write(route.as_str());
    match answer {
        Some(response) if !is_in_doubt || is_success(&response) => response,
        _ if is_in_doubt => {
            let detail = "the replica was lost before it answered; try again with the same key";
            refuse(Problem::new(Code::OutcomeUnknown, detail), is_grpc)
        }
        _ => refuse(Problem::new(Code::NoQuorum, "this gateway cannot reach any replica; try again shortly"), is_grpc),
    }
}

/// Reads the whole answer, so that a caller who does not read cannot hold up the others on the shared connection.
async fn send(channel: Channel, parts: &Parts, body: Bytes) -> Option<Response> {
    let path = parts.uri.path_and_query()?.clone();
    let mut request = Request::builder().method(&parts.method).uri(path);
    for name in HEADERS {
        if let Some(value) = parts.headers.get(&name) {
            request = request.header(name, value);
        }
    }
    let request = request.body(tonic::body::Body::new(Full::new(body))).ok()?;

    let (head, body) = channel.oneshot(request).await.ok()?.into_parts();
    let body = body.collect().await.ok()?;
    // A gRPC error must end the stream with its headers, which only a body that is known to be empty does.
    let body = if body.trailers().is_some() { Body::new(body) } else { Body::from(body.to_bytes()) };
    let mut response = Response::new(body);
    *response.status_mut() = head.status;
    *response.headers_mut() = head.headers;
    Some(response)
}

/// A unary gRPC call has its status among the headers only if it has failed.
fn is_success(response: &Response) -> bool {
    response.status().is_success() && !response.headers().contains_key("grpc-status")
}

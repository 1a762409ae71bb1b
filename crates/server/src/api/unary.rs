//! Serves the unary calls that an SDK makes on its stream, such as listings and retries.
//!
//! Each is given to the route that would have served it as a gRPC call of its own: a replica's service, or a separate
//! gateway's proxy. So a method is written once, and an SDK's search for a gateway, its pings and its retries cover it.

use axum::{Router, body::Body, http::header};
use bytes::Bytes;
use gavel_gateway::StreamId;
use gavel_proto::{Code, EncodedRequest, Problem, UnaryCall, limits, request};
use http_body_util::{BodyExt, Limited};
use tokio::task::JoinSet;
use tonic::Status;
use tower::ServiceExt;

use super::{
    access::{Caller, Visit},
    dead_letters::REQUEST_ID,
    decode,
    first_copy::OF_THIS_LINEAGE,
    proxy::REQUEST_BYTES,
    service::Result,
};
use crate::gateway::GatewayHandle;

/// Each call's answer may be a page of a megabyte, and a stream that has too much unread is ended.
const CALLS_AT_ONCE: usize = 64;
/// What an open call is taken to cost its connection: its request, and the task that serves it.
const CALL_BYTES: usize = 2 * REQUEST_BYTES;
/// A gRPC message begins with a flag for compression, and its length.
const GRPC_PREFIX_BYTES: usize = 5;
/// Callers accept frames of twice [`limits::FRAME_BYTES`], and other replies may share this one's.
const ANSWER_BYTES: usize = 2 * limits::FRAME_BYTES - (1 << 20);

/// Those of one stream. Dropping it ends them.
pub(super) struct UnaryCalls {
    /// Not behind the access rules, which [`Caller::check_unary`] applies instead.
    routes: Router,
    visit: Visit,
    open: JoinSet<()>,
}

impl UnaryCalls {
    pub(super) fn new(routes: Router, visit: Visit) -> Self {
        Self { routes, visit, open: JoinSet::new() }
    }

    pub(super) fn start(&mut self, gateway: &GatewayHandle, stream: StreamId, caller: &Caller, item: EncodedRequest) {
        while self.open.try_join_next().is_some() {}
        let id = item.id;
        let request = match self.check(item, gateway).and_then(|(call, has_lineage)| as_grpc(call, has_lineage, caller))
        {
            Ok(request) => request,
            Err(why) => return gateway.with(|gateway| gateway.reject(stream, id, why)),
        };

        let mut charge = self.visit.open_buffer();
        charge.set_to(CALL_BYTES);
        let (routes, gateway) = (self.routes.clone(), gateway.clone());
        self.open.spawn(async move {
            let answer = serve(routes, request).await;
            gateway.with(|gateway| match answer {
                Ok(response) => gateway.answer_unary(stream, id, response),
                Err(why) => gateway.reject(stream, id, why),
            });
            drop(charge);
        });
    }

    /// Also returns whether it names a lineage.
    fn check(&self, item: EncodedRequest, gateway: &GatewayHandle) -> Result<(UnaryCall, bool)> {
        if item.bytes.len() > REQUEST_BYTES {
            let detail = format!("this request may be {REQUEST_BYTES} bytes at most; send less");
            return Err(Problem::new(Code::TooLarge, detail));
        }
        if self.open.len() >= CALLS_AT_ONCE {
            let detail =
                format!("this client has {CALLS_AT_ONCE} listings or operators' calls open; make fewer at once");
            return Err(Problem::new(Code::Overloaded, detail));
        }
        let request = decode::relayed(item.bytes)?;
        let Some(request::Body::Unary(call)) = request.body else {
            return Err(Problem::new(Code::Invalid, "this request has another body than `unary`; give it one"));
        };

        // A restored cluster cannot know what an earlier copy of the call did.
        if !call.is_read() && ![0, gateway.with(|gateway| gateway.latest_lineage())].contains(&request.lineage) {
            return Err(other_lineage(gateway));
        }
        Ok((call, request.lineage != 0))
    }
}

/// A gateway that has no home may not know the lineage.
fn other_lineage(gateway: &GatewayHandle) -> Problem {
    let detail = "this call was first sent on the other side of a restore from a backup; it may have taken effect \
                  there, and was not made now";
    gateway.with(|gateway| gateway.unavailable()).unwrap_or_else(|| Problem::new(Code::KeyExpired, detail))
}

fn as_grpc(call: UnaryCall, has_lineage: bool, caller: &Caller) -> Result<axum::extract::Request> {
    // A copy, or the call would keep the whole frame that it came in.
    let message = [&[0][..], &(call.request.len() as u32).to_be_bytes(), &call.request].concat();
    axum::http::Request::post(caller.check_unary(&call.method)?)
        .header(header::CONTENT_TYPE, "application/grpc")
        .header(header::TE, "trailers")
        .header(REQUEST_ID, call.idempotency_key)
        .header(OF_THIS_LINEAGE, has_lineage.to_string())
        .header(header::AUTHORIZATION, format!("Bearer {}", caller.token().as_deref().unwrap_or("none")))
        .extension(caller.clone())
        .body(Body::from(message))
        .map_err(|_| Problem::new(Code::Invalid, "idempotency_key must be printable ASCII"))
}

/// Returns the method's encoded response.
async fn serve(routes: Router, request: axum::extract::Request) -> Result<Bytes> {
    let Ok(response) = routes.oneshot(request).await;
    let (head, body) = response.into_parts();
    let body = Limited::new(body, ANSWER_BYTES).collect().await.map_err(|_| {
        Problem::new(Code::TooLarge, "the answer is too large for a stream; ask over HTTP, or with the command")
    })?;
    match Status::from_header_map(body.trailers().unwrap_or(&head.headers)) {
        Some(status) if status.code() == tonic::Code::Ok => {
            let message = body.to_bytes();
            Ok(message.slice(GRPC_PREFIX_BYTES.min(message.len())..))
        }
        Some(status) => Err(status.into()),
        None => Err(Problem::new(Code::OutcomeUnknown, "the replica's answer could not be read; try again")),
    }
}

/// The cure is lists with pages.
#[tokio::test]
#[should_panic(expected = "every queue must be listed")]
async fn known_issue_a_stream_cannot_carry_the_longest_list_of_queues() {
    use prost::Message;

    let list = async |queues| {
        let queue = gavel_proto::list_queues_response::Queue { name: "q".repeat(128), ready: 1, ..Default::default() };
        let list = gavel_proto::ListQueuesResponse { queues: vec![queue; queues] }.encode_to_vec();
        let answer = ([("grpc-status", "0")], [&[0; GRPC_PREFIX_BYTES][..], &list].concat());
        serve(Router::new().fallback(answer), Default::default()).await
    };
    assert!(list(50_000).await.is_ok(), "a shorter list is the control");
    assert!(list(60_000).await.is_ok(), "every queue must be listed");
}

//! Errors as `application/problem+json`.

use axum::{
    body::Body,
    http::{HeaderMap, HeaderValue, Method, StatusCode, Uri, header},
    response::{IntoResponse, Response},
};
use gavel_proto::{Code, Problem};

pub(crate) struct Failure(StatusCode, Problem);

impl From<Problem> for Failure {
    fn from(problem: Problem) -> Self {
        let status = match problem.code() {
            Code::NoQuorum | Code::Recovering | Code::ShardUnavailable => StatusCode::SERVICE_UNAVAILABLE,
            Code::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Code::Conflict | Code::AttemptSuperseded => StatusCode::CONFLICT,
            Code::OutcomeUnknown => StatusCode::GATEWAY_TIMEOUT,
            Code::KeyReused => StatusCode::UNPROCESSABLE_ENTITY,
            Code::KeyExpired => StatusCode::GONE,
            Code::NotFound => StatusCode::NOT_FOUND,
            Code::Invalid => StatusCode::BAD_REQUEST,
            Code::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Code::Unauthenticated => StatusCode::UNAUTHORIZED,
            Code::Forbidden => StatusCode::FORBIDDEN,
            Code::Unspecified => StatusCode::INTERNAL_SERVER_ERROR,
        };
        Self(status, problem)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let Self(status, problem) = self;
        let body = serde_json::json!({
            "code": problem.code().name(),
            "detail": problem.detail,
            "retry_after_ms": problem.retry_after_ms,
            "status": status.as_u16(),
            "title": status.canonical_reason(),
        });
        let mut response =
            (status, [(header::CONTENT_TYPE, "application/problem+json")], body.to_string()).into_response();
        if matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
            let whole_seconds = problem.retry_after_ms.div_ceil(1000).max(1);
            response.headers_mut().insert(header::RETRY_AFTER, whole_seconds.into());
        }
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

pub(crate) fn is_grpc(headers: &HeaderMap) -> bool {
    headers.get(header::CONTENT_TYPE).is_some_and(|it| it.as_bytes().starts_with(b"application/grpc"))
}

/// The problem, in the protocol that the request came in.
pub(crate) fn refuse(problem: Problem, is_grpc: bool) -> Response {
    if is_grpc { tonic::Status::from(problem).into_http::<Body>() } else { Failure::from(problem).into_response() }
}

pub(crate) fn invalid(detail: String) -> Failure {
    Problem::new(Code::Invalid, detail).into()
}

/// Never `not_found`, which says that nothing is saved under a key. Where a key belongs, not even the status is 404,
/// since a proxy that decodes `%2F` turns the path of a saved job into an unknown one.
pub(crate) fn no_such_path(uri: &Uri) -> Failure {
    let path = uri.path();
    if path.contains("/v1/jobs/") || path.contains("/v1/transactions/") {
        return invalid(format!(
            "there is no route {path:.300}; see /openapi.json. A key must not be empty, and a slash in one must arrive \
             as %2F. Behind a proxy that changes paths, put - in place of the key, and give it in the query, as key="
        ));
    }
    let Failure(_, problem) = invalid(format!("there is no route {path:.300}; see /openapi.json"));
    Failure(StatusCode::NOT_FOUND, problem)
}

pub(crate) fn no_such_method(method: &Method, uri: &Uri) -> Failure {
    let Failure(_, problem) =
        invalid(format!("{:.300} does not take {:.20}; see /openapi.json", uri.path(), method.as_str()));
    Failure(StatusCode::METHOD_NOT_ALLOWED, problem)
}

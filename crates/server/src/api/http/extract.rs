//! Takes the parts of a request, and fails in the form of any other error.

use std::convert::Infallible;

use axum::{
    extract::{FromRequest, FromRequestParts, Path, Query, Request},
    http::request::Parts,
};
use bytes::BytesMut;
use gavel_proto::{Code, Problem, json::without_byte_order_mark, limits};
use percent_encoding::percent_decode_str;
use serde::{Deserialize, de::DeserializeOwned};

use crate::api::{
    drain::drain,
    failure::{Failure, invalid},
};

/// An oversized body is read this far and thrown away.
const DISCARD_BYTES: usize = 64 << 20;

/// The key in the path, or in the query's `key`, where no proxy changes it. It must be taken before the [`Params`].
pub(in crate::api) struct Key(pub(in crate::api) String);

impl<S: Send + Sync> FromRequestParts<S> for Key {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Failure> {
        let key = Path::from_request_parts(parts, state).await;
        let Path::<String>(in_path) = key.map_err(|_| invalid("key must be percent-encoded UTF-8".into()))?;
        let Params(KeyInQuery { key }) = Params::from_request_parts(parts, state).await?;
        let Some(key) = key else { return Ok(Self(in_path)) };
        if in_path != "-" && in_path != key {
            return Err(invalid("the path and the query name different keys; put - in the path".into()));
        }
        let others = parts.uri.query().unwrap_or_default().split('&').filter(|pair| !pair.starts_with("key="));
        let rest = format!("{}?{}", parts.uri.path(), Vec::from_iter(others).join("&"));
        parts.uri = rest.parse().map_err(|_| invalid("the query must be percent-encoded".into()))?;
        Ok(Self(key))
    }
}

#[derive(Deserialize)]
pub(super) struct KeyInQuery {
    pub(super) key: Option<String>,
}

/// The query string.
pub(super) struct Params<T>(pub(super) T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for Params<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Failure> {
        // The decoder of forms replaces bad bytes, which would make one key of two.
        let text = percent_decode_str(parts.uri.query().unwrap_or_default()).decode_utf8();
        text.map_err(|_| invalid("the query must be percent-encoded UTF-8".into()))?;
        Query::try_from_uri(&parts.uri).map(|Query(params)| Self(params)).map_err(|why| invalid(why.body_text()))
    }
}

/// The header of that name, unchecked. Two are as good as none.
pub(super) struct Traceparent(pub(super) String);

impl<S: Send + Sync> FromRequestParts<S> for Traceparent {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let mut values = parts.headers.get_all("traceparent").into_iter();
        let only = values.next().filter(|_| values.next().is_none());
        Ok(Self(only.and_then(|value| value.to_str().ok()).unwrap_or_default().into()))
    }
}

/// A JSON body, whatever its content type is said to be, so that `curl -d` needs no header.
pub(super) struct JsonBody<T>(pub(super) T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for JsonBody<T> {
    type Rejection = Failure;

    async fn from_request(request: Request, _: &S) -> Result<Self, Failure> {
        parse(without_byte_order_mark(&read(request).await?)).map(Self)
    }
}

/// For a query or a body that must be empty. If a `dry_run` there were ignored, the change would be made.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NoFields {}

impl<S: Send + Sync> FromRequest<S> for NoFields {
    type Rejection = Failure;

    async fn from_request(request: Request, _: &S) -> Result<Self, Failure> {
        let body = read(request).await?;
        let body = without_byte_order_mark(&body);
        if !body.trim_ascii().is_empty() {
            parse::<Option<Self>>(body)?;
        }
        Ok(Self {})
    }
}

async fn read(request: Request) -> Result<BytesMut, Failure> {
    let body = drain(request.into_body(), limits::FRAME_BYTES, DISCARD_BYTES).await;
    body.map_err(|why| invalid(format!("the body could not be read: {why}")))?.ok_or_else(|| {
        let detail = format!("a request's payloads may total {} bytes; send less", limits::PAYLOAD_BYTES);
        Problem::new(Code::TooLarge, detail).into()
    })
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Failure> {
    // Keeping track of the field costs time, so only a body that is bad is read again to name it.
    let name_field = |why: serde_json::Error| {
        let again = serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_slice(body));
        again
            .err()
            .filter(|_| why.is_data())
            .map_or_else(|| why.to_string(), |named| format!("{:.100}: {}", named.path().to_string(), named.inner()))
    };
    // It may quote any part of the body.
    let complain = |why: String| invalid(format!("the body is not as /openapi.json describes: {why:.500}"));
    serde_json::from_slice(body).map_err(name_field).map_err(complain)
}

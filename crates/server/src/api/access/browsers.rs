//! Keeps web pages away from a replica that asks for no token. Loopback is no barrier to a page in a local browser.

use std::net::IpAddr;

use axum::{
    extract::Request,
    http::{HeaderMap, header},
};
use gavel_proto::{Code, Problem};

fn text(headers: &HeaderMap, name: impl header::AsHeaderName) -> Option<&str> {
    headers.get(name).map(|value| value.to_str().unwrap_or_default())
}

/// A browser names the page's origin on every request that can change anything.
pub(super) fn check_origin(request: &Request) -> Result<(), Problem> {
    let headers = request.headers();
    let Some(origin) = text(headers, header::ORIGIN) else { return Ok(()) };
    let names_host = origin.split_once("://").is_some_and(|(_, host)| Some(host) == text(headers, header::HOST));
    // A proxy may have changed the host.
    if names_host || text(headers, "sec-fetch-site") == Some("same-origin") {
        return Ok(());
    }
    Err(Problem::new(Code::Forbidden, "a page from another site may not call a replica that has no --certs"))
}

/// A page becomes the same origin as the replica by having its own name resolve to loopback. Without TLS, browsers
/// speak only HTTP/1, which is where this header is.
pub(super) fn check_host(request: &Request) -> Result<(), Problem> {
    let Some(host) = text(request.headers(), header::HOST) else { return Ok(()) };
    let host = host.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok()).map_or(host, |(host, _)| host);
    if host.eq_ignore_ascii_case("localhost") || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok() {
        return Ok(());
    }
    let detail = "reach this replica as localhost or by its IP address, or start it with --certs or --insecure";
    Err(Problem::new(Code::Forbidden, detail))
}

/// Both checks, for other servers that ask for no token. One that is open to the network may be called by any name.
pub fn is_from_another_site(request: &Request, takes_any_name: bool) -> bool {
    check_origin(request).is_err() || (!takes_any_name && check_host(request).is_err())
}

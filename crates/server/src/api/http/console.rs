//! Serves the console, whose files are in `crates/server/console`. They hold no data, so they need no credentials.

use axum::{
    Router,
    http::{Uri, header},
    response::IntoResponse,
    routing::get,
};

use crate::api::failure::no_such_path;

/// Keys, names and errors are anybody's text. Should one ever be taken for markup, it still could not run or call out.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
                      base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

macro_rules! files {
    ($($name:literal),* $(,)?) => {
        &[$((concat!("/console/", $name), include_str!(concat!("../../../console/", $name)))),*]
    };
}

const PAGE: &str = include_str!("../../../console/index.html");
const FILES: &[(&str, &str)] = files![
    "icon.svg",
    "theme.css",
    "layout.css",
    "parts.css",
    "main.js",
    "lib/address.js",
    "lib/api.js",
    "lib/cluster.js",
    "lib/dom.js",
    "lib/failures.js",
    "lib/format.js",
    "lib/refresh.js",
    "parts/actions.js",
    "parts/banner.js",
    "parts/bulk.js",
    "parts/change.js",
    "parts/details.js",
    "parts/failure-groups.js",
    "parts/history.js",
    "parts/job-list.js",
    "parts/job.js",
    "parts/lanes.js",
    "parts/paged.js",
    "parts/plot.js",
    "parts/queue-limits.js",
    "parts/sign-in.js",
    "parts/table.js",
    "parts/transaction.js",
    "views/failed.js",
    "views/lookup.js",
    "views/overview.js",
    "views/queue.js",
    "views/queues.js",
    "views/schedule.js",
    "views/schedules.js",
    "views/shards.js",
    "views/stuck.js",
];

pub(super) fn router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let file = async |uri: Uri| match FILES.iter().find(|(path, _)| *path == uri.path()) {
        Some((path, text)) => serve(path, text).into_response(),
        None => no_such_path(&uri).into_response(),
    };
    Router::new().route("/", get(async || serve("/", PAGE))).route("/console/{*file}", get(file))
}

fn serve(path: &str, text: &'static str) -> impl IntoResponse + use<> {
    let content_type = match path.rsplit_once('.') {
        Some((_, "js")) => "text/javascript; charset=utf-8",
        Some((_, "css")) => "text/css; charset=utf-8",
        Some((_, "svg")) => "image/svg+xml",
        _ => "text/html; charset=utf-8",
    };
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        // So that an upgrade never mixes old files with new.
        (header::CACHE_CONTROL, "no-cache"),
    ];
    (headers, text)
}

//! Who may do what. Nothing is served unless it is listed here, with or without security.

use gavel_proto::request::Body;
use gavel_trust::token::Role;

/// What a caller must be allowed to do.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Need {
    /// Not even a token.
    Nothing,
    AnyToken,
    Submit,
    /// Read the transaction or job under a key that it knows.
    Read,
    /// Cancel, retry or dismiss any job, and put or delete any schedule.
    Steer,
    /// See lists, histories and metrics.
    View,
    /// Change the cluster or a queue, or act on jobs in bulk.
    Operate,
    /// Copy all that the cluster holds.
    BackUp,
    /// Be either of the next two.
    Participate,
    BeShard,
    /// This includes completing an attempt with a transaction.
    BeWorker,
    /// Relay requests, each of which is judged by its own sender's token.
    BeGateway,
}

impl Need {
    pub(super) fn roles(self) -> &'static [Role] {
        use Role::*;
        match self {
            Self::Nothing | Self::AnyToken => &Role::ALL,
            Self::Submit => &[Client, Worker, Admin],
            Self::Read => &[Client, Worker, Viewer, Admin],
            Self::Steer => &[Client, Admin],
            Self::View => &[Viewer, Admin],
            Self::Operate => &[Admin],
            Self::BackUp => &[Backup, Admin],
            Self::Participate => &[Shard, Worker],
            Self::BeShard => &[Shard],
            Self::BeWorker => &[Worker],
            Self::BeGateway => &[Gateway],
        }
    }
}

/// Each method and path as the router has it.
const HTTP: &[(&str, &str, Need)] = &[
    ("GET", "/", Need::Nothing),
    ("GET", "/console/{*file}", Need::Nothing),
    ("GET", "/healthz", Need::Nothing),
    ("GET", "/readyz", Need::Nothing),
    ("GET", "/openapi.json", Need::Nothing),
    ("GET", "/v1/status", Need::AnyToken),
    ("PUT", "/v1/transactions/{key}", Need::Submit),
    ("GET", "/v1/transactions/{key}", Need::Read),
    ("PUT", "/v1/jobs/{key}", Need::Submit),
    ("GET", "/v1/jobs/{key}", Need::Read),
    ("POST", "/v1/jobs/{key}/cancel", Need::Steer),
    ("POST", "/v1/jobs/{key}/retry", Need::Steer),
    ("POST", "/v1/jobs/{key}/dismiss", Need::Steer),
    ("POST", "/v1/queues/{name}/take", Need::BeWorker),
    ("POST", "/v1/jobs/{key}/heartbeat", Need::BeWorker),
    ("POST", "/v1/jobs/{key}/complete", Need::BeWorker),
    ("POST", "/v1/jobs/{key}/fail", Need::BeWorker),
    ("POST", "/v1/jobs/{key}/snooze", Need::BeWorker),
    ("POST", "/v1/bulk/{action}", Need::Operate),
    ("GET", "/v1/jobs", Need::View),
    ("GET", "/v1/failures", Need::View),
    ("GET", "/v1/queues", Need::View),
    ("GET", "/v1/queues/{name}", Need::View),
    ("PUT", "/v1/queues/{name}", Need::Operate),
    ("GET", "/v1/shards", Need::View),
    ("GET", "/v1/workers", Need::View),
    ("GET", "/v1/transactions", Need::View),
    ("GET", "/v1/transactions/{key}/history", Need::View),
    ("GET", "/v1/jobs/{key}/history", Need::View),
    ("POST", "/v1/transactions/{key}/abort", Need::Operate),
    ("DELETE", "/v1/shards/{name}", Need::Operate),
    ("GET", "/v1/schedules", Need::View),
    ("GET", "/v1/schedules/{name}", Need::Read),
    ("PUT", "/v1/schedules/{name}", Need::Steer),
    ("DELETE", "/v1/schedules/{name}", Need::Steer),
    ("GET", "/v1/epochs", Need::View),
    ("GET", "/v1/cluster", Need::View),
    ("POST", "/v1/cluster/upgrade", Need::Operate),
    ("GET", "/v1/activity", Need::View),
    ("GET", "/metrics", Need::View),
];

/// The calls that go on sending. Any other must send its whole request promptly.
const STREAMING: &[(&str, Need)] = &[
    // Each item on it is judged too.
    ("/gavel.v1.Gavel/Exchange", Need::AnyToken),
    ("/gavel.v1.Gavel/Link", Need::BeGateway),
    ("/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", Need::AnyToken),
    ("/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo", Need::AnyToken),
];

const GRPC: &[(&str, Need)] = &[
    ("/grpc.health.v1.Health/Check", Need::Nothing),
    ("/grpc.health.v1.Health/Watch", Need::AnyToken),
    ("/gavel.v1.Gavel/GetStatus", Need::AnyToken),
    ("/gavel.v1.Gavel/SubmitTransaction", Need::Submit),
    ("/gavel.v1.Gavel/GetTransaction", Need::Read),
    ("/gavel.v1.Gavel/SubmitJob", Need::Submit),
    ("/gavel.v1.Gavel/GetJob", Need::Read),
    ("/gavel.v1.Gavel/CancelJob", Need::Steer),
    ("/gavel.v1.Gavel/RetryJob", Need::Steer),
    ("/gavel.v1.Gavel/DismissJob", Need::Steer),
    ("/gavel.v1.Gavel/ListJobs", Need::View),
    ("/gavel.v1.Gavel/ListFailures", Need::View),
    ("/gavel.v1.Gavel/ListQueues", Need::View),
    ("/gavel.v1.Gavel/GetQueue", Need::View),
    ("/gavel.v1.Gavel/UpdateQueue", Need::Operate),
    ("/gavel.v1.Gavel/ChangeJobs", Need::Operate),
    ("/gavel.v1.Gavel/ListShards", Need::View),
    ("/gavel.v1.Gavel/ListWorkers", Need::View),
    ("/gavel.v1.Gavel/ListTransactions", Need::View),
    ("/gavel.v1.Gavel/GetTransactionHistory", Need::View),
    ("/gavel.v1.Gavel/GetJobHistory", Need::View),
    ("/gavel.v1.Gavel/ListEpochs", Need::View),
    ("/gavel.v1.Gavel/GetCluster", Need::View),
    ("/gavel.v1.Gavel/GetActivity", Need::View),
    ("/gavel.v1.Gavel/ListDoubts", Need::View),
    ("/gavel.v1.Gavel/ListSchedules", Need::View),
    ("/gavel.v1.Gavel/GetSchedule", Need::Read),
    ("/gavel.v1.Gavel/PutSchedule", Need::Steer),
    ("/gavel.v1.Gavel/DeleteSchedule", Need::Steer),
    ("/gavel.v1.Gavel/ReportLostKeys", Need::BeGateway),
    ("/gavel.v1.Gavel/ReportTrouble", Need::BeShard),
    ("/gavel.v1.Gavel/AbortTransaction", Need::Operate),
    ("/gavel.v1.Gavel/RemoveShard", Need::Operate),
    ("/gavel.v1.Gavel/RevokeToken", Need::Operate),
    ("/gavel.v1.Gavel/AddReplica", Need::Operate),
    ("/gavel.v1.Gavel/RemoveReplica", Need::Operate),
    ("/gavel.v1.Gavel/MoveLeadership", Need::Operate),
    ("/gavel.v1.Gavel/UpgradeCluster", Need::Operate),
    ("/gavel.v1.Gavel/Backup", Need::BackUp),
    ("/gavel.v1.Gavel/Settle", Need::Operate),
    ("/gavel.v1.Gavel/Reopen", Need::Operate),
    ("/gavel.v1.Gavel/Audit", Need::Operate),
    ("/gavel.v1.Gavel/TrustDisk", Need::Operate),
];

/// The routes and calls that hold a token to its queues. One that is limited to some is refused on all others, so
/// that a new route is safe until somebody has thought about it.
const CHECK_QUEUES: &[&str] = &[
    "/v1/transactions/{key}",
    "/v1/failures",
    "/v1/jobs",
    "/v1/jobs/{key}",
    "/v1/jobs/{key}/cancel",
    "/v1/jobs/{key}/retry",
    "/v1/jobs/{key}/dismiss",
    "/v1/jobs/{key}/history",
    "/v1/queues",
    "/v1/queues/{name}",
    "/v1/bulk/{action}",
    "/v1/workers",
    "/v1/queues/{name}/take",
    "/v1/jobs/{key}/heartbeat",
    "/v1/jobs/{key}/complete",
    "/v1/jobs/{key}/fail",
    "/v1/jobs/{key}/snooze",
    "/gavel.v1.Gavel/SubmitTransaction",
    "/gavel.v1.Gavel/GetTransaction",
    "/gavel.v1.Gavel/SubmitJob",
    "/gavel.v1.Gavel/GetJob",
    "/gavel.v1.Gavel/CancelJob",
    "/gavel.v1.Gavel/RetryJob",
    "/gavel.v1.Gavel/DismissJob",
    "/gavel.v1.Gavel/GetJobHistory",
    "/gavel.v1.Gavel/ListJobs",
    "/gavel.v1.Gavel/ListFailures",
    "/gavel.v1.Gavel/ListQueues",
    "/gavel.v1.Gavel/GetQueue",
    "/gavel.v1.Gavel/UpdateQueue",
    "/gavel.v1.Gavel/ChangeJobs",
    "/gavel.v1.Gavel/ListWorkers",
];

/// Whether a token that is limited to some queues may use this route or call.
pub(super) fn takes_limited_tokens(path: &str, need: Need) -> bool {
    matches!(need, Need::Nothing | Need::AnyToken) || CHECK_QUEUES.contains(&path)
}

/// Whether a gateway that runs by itself passes this request, as it is, to a replica.
fn is_proxied(path: &str, need: Need) -> bool {
    (need == Need::View && path != "/metrics") || path == "/gavel.v1.Gavel/GetSchedule" || is_proxied_write(path)
}

/// These must be safe to repeat, since a gateway sends them again if a replica fails.
pub(crate) fn is_proxied_write(path: &str) -> bool {
    [
        "/v1/queues/{name}",
        "/gavel.v1.Gavel/UpdateQueue",
        "/v1/bulk/{action}",
        "/gavel.v1.Gavel/ChangeJobs",
        "/v1/jobs/{key}/retry",
        "/gavel.v1.Gavel/RetryJob",
        "/v1/jobs/{key}/dismiss",
        "/gavel.v1.Gavel/DismissJob",
        "/v1/schedules/{name}",
        "/gavel.v1.Gavel/PutSchedule",
        "/gavel.v1.Gavel/DeleteSchedule",
        "/v1/transactions/{key}/abort",
        "/gavel.v1.Gavel/AbortTransaction",
        "/v1/shards/{name}",
        "/gavel.v1.Gavel/RemoveShard",
        "/v1/cluster/upgrade",
        "/gavel.v1.Gavel/UpgradeCluster",
        "/gavel.v1.Gavel/ReportTrouble",
    ]
    .contains(&path)
}

/// The method and the route of each request that is proxied.
pub(crate) fn proxied_routes() -> impl Iterator<Item = (&'static str, &'static str)> {
    let rules = HTTP.iter().copied().chain(GRPC.iter().map(|&(path, need)| ("POST", path, need)));
    rules.filter(|&(_, path, need)| is_proxied(path, need)).map(|(method, path, _)| (method, path))
}

/// The path of a unary method that may be called on a stream, and what it needs.
pub(super) fn for_unary_on_stream(method: &str) -> Option<(&'static str, Need)> {
    let rule = GRPC.iter().find(|rule| rule.0.strip_prefix("/gavel.v1.Gavel/") == Some(method));
    rule.copied().filter(|&(path, need)| is_proxied(path, need))
}

pub(super) fn for_http(method: &str, route: &str) -> Option<Need> {
    let method = if method == "HEAD" { "GET" } else { method };
    HTTP.iter().find(|rule| (rule.0, rule.1) == (method, route)).map(|rule| rule.2)
}

pub(super) fn has_route(route: &str) -> bool {
    HTTP.iter().any(|rule| rule.1 == route)
}

pub(super) fn for_grpc(path: &str) -> Option<Need> {
    STREAMING.iter().chain(GRPC).find(|rule| rule.0 == path).map(|rule| rule.1)
}

/// Whether the answer is a stream of messages.
pub(super) fn has_many_answers(path: &str) -> bool {
    is_streaming(path) || ["/grpc.health.v1.Health/Watch", "/gavel.v1.Gavel/Backup"].contains(&path)
}

pub(super) fn is_streaming(path: &str) -> bool {
    STREAMING.iter().any(|rule| rule.0 == path)
}

/// What an item needs, and the shard's or worker's name that it lays claim to.
pub(super) fn for_item(item: &Body) -> (Need, Option<&str>) {
    match item {
        Body::Hello(_) | Body::Moved(_) | Body::Reached(_) | Body::Unary(_) => (Need::AnyToken, None),
        Body::SubmitTransaction(submit) if submit.transaction.as_ref().is_some_and(|it| it.completes.is_some()) => {
            (Need::BeWorker, None)
        }
        Body::SubmitTransaction(_) | Body::SubmitJob(_) => (Need::Submit, None),
        Body::GetTransaction(_) | Body::GetJob(_) => (Need::Read, None),
        Body::CancelJob(_) => (Need::Steer, None),
        Body::OpenShard(open) => (Need::BeShard, open.claim.as_ref().map(|claim| claim.name.as_str())),
        Body::OpenWorker(open) => (Need::BeWorker, open.claim.as_ref().map(|claim| claim.name.as_str())),
        // A report counts only for the session that was opened on the same stream.
        Body::ShardReport(_) | Body::Inventory(_) => (Need::BeShard, None),
        Body::DoomBranch(_) | Body::AskAboutBranch(_) => (Need::BeShard, None),
        Body::WorkerReport(_) => (Need::BeWorker, None),
        Body::TakeJob(take) => (Need::BeWorker, Some(&take.worker)),
        // Whose attempt it names can be told only when it is applied.
        Body::ReportAttempt(_) => (Need::BeWorker, None),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_call_and_route_says_what_it_needs() {
        let service = include_str!("../../../../../proto/gavel/v1/gavel.proto");
        let calls =
            Vec::from_iter(service.lines().filter_map(|line| line.trim().strip_prefix("rpc ")?.split_once('(')));
        assert!(!calls.is_empty());
        for (name, rest) in calls {
            let path = format!("/gavel.v1.Gavel/{name}");
            assert!(for_grpc(&path).is_some(), "{path} is refused until it has a rule");
            assert_eq!(is_streaming(&path), rest.starts_with("stream "), "{path}");
            assert_eq!(has_many_answers(&path), rest.contains("(stream ") || is_streaming(&path), "{path}");
        }
        let schema: serde_json::Value = serde_json::from_str(include_str!("../http/openapi.json")).unwrap();
        for (route, operations) in schema["paths"].as_object().unwrap() {
            for method in operations.as_object().unwrap().keys().filter(|key| *key != "parameters") {
                assert!(
                    for_http(&method.to_uppercase(), route).is_some(),
                    "{method} {route} is refused until it has a rule"
                );
            }
        }
    }
}

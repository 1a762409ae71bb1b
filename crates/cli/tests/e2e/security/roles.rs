//! What each role can do on the API port, and what it cannot.

use std::pin::Pin;

use gavel_sdk::{
    JobState, TransactionState, TransactionWait,
    proto::{request::Body, *},
};
use tokio_stream::StreamExt;

use gavel_trust::token::Role::{self, *};

use super::*;

/// Written out apart from the server's own table, so that a slip in either is caught.
const EVERYBODY: &[Role] = &[Client, Shard, Worker, Gateway, Viewer, Backup, Admin];
const SUBMITTERS: &[Role] = &[Client, Worker, Admin];
const READERS: &[Role] = &[Client, Worker, Viewer, Admin];
const STEERERS: &[Role] = &[Client, Admin];
const VIEWERS: &[Role] = &[Viewer, Admin];

#[tokio::test]
async fn each_http_route_takes_only_its_roles() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 0 --workers 0").await;
    let completing = r#"{"parts": [], "completes": {"job_key": "j", "token": 1}}"#;
    let routes = [
        ("GET", "/v1/status", "", EVERYBODY),
        ("PUT", "/v1/transactions/k", r#"{"parts": []}"#, SUBMITTERS),
        ("PUT", "/v1/transactions/k", completing, &[Worker]),
        ("GET", "/v1/transactions/k", "", READERS),
        ("PUT", "/v1/jobs/k", r#"{"queue": "q", "payload": 1}"#, SUBMITTERS),
        ("GET", "/v1/jobs/k", "", READERS),
        ("POST", "/v1/jobs/k/cancel", "", STEERERS),
        ("POST", "/v1/jobs/k/retry", "", STEERERS),
        ("POST", "/v1/queues/other/take?wait_ms=0", r#"{"worker": "w", "request": "r"}"#, &[Worker]),
        ("POST", "/v1/jobs/k/heartbeat", r#"{"token": 1}"#, &[Worker]),
        ("POST", "/v1/jobs/k/complete", r#"{"token": 1}"#, &[Worker]),
        ("POST", "/v1/jobs/k/fail", r#"{"token": 1}"#, &[Worker]),
        ("POST", "/v1/jobs/k/snooze", r#"{"token": 1}"#, &[Worker]),
        ("GET", "/v1/jobs?state=failed", "", VIEWERS),
        ("GET", "/v1/queues", "", VIEWERS),
        ("GET", "/v1/queues/q", "", VIEWERS),
        ("PUT", "/v1/queues/q", "{}", &[Admin]),
        ("POST", "/v1/bulk/retry", "{}", &[Admin]),
        ("GET", "/v1/failures", "", VIEWERS),
        ("GET", "/v1/shards", "", VIEWERS),
        ("GET", "/v1/workers", "", VIEWERS),
        ("GET", "/v1/transactions", "", VIEWERS),
        ("GET", "/v1/transactions/k/history", "", VIEWERS),
        ("GET", "/v1/jobs/k/history", "", VIEWERS),
        ("GET", "/v1/schedules", "", VIEWERS),
        ("GET", "/v1/schedules/s", "", READERS),
        ("PUT", "/v1/schedules/s", "{}", STEERERS),
        ("DELETE", "/v1/schedules/s", "", STEERERS),
        ("POST", "/v1/transactions/k/abort", "", &[Admin]),
        ("POST", "/v1/cluster/upgrade", "", &[Admin]),
        ("DELETE", "/v1/shards/s", "", &[Admin]),
        ("GET", "/v1/epochs", "", VIEWERS),
        ("GET", "/v1/cluster", "", VIEWERS),
        ("GET", "/v1/activity", "", VIEWERS),
        ("GET", "/metrics", "", VIEWERS),
    ];
    for (method, path, body, allowed) in routes {
        let (status, answer) = cluster.curl(method, path, None, body).await;
        assert_eq!(status, 401, "{method} {path}");
        assert_mentions(&answer, &["www-authenticate: Bearer", r#""code":"unauthenticated""#]);
        for role in Role::ALL {
            let (status, answer) = cluster.curl(method, path, Some(&cluster.token(role, "*")), body).await;
            assert!(status != 401 && (status != 403) == allowed.contains(&role), "{role} {method} {path}: {answer}");
        }
    }
    for path in ["/", "/healthz", "/readyz", "/openapi.json"] {
        assert_eq!(cluster.curl("GET", path, None, "").await.0, 200, "{path}");
    }
}

#[tokio::test]
async fn each_unary_call_takes_only_its_roles() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 0 --workers 0").await;
    let no_token = Credentials::trusting(cluster.authority().ca_file()).unwrap();
    for role in Role::ALL.map(Some).into_iter().chain([None]) {
        let credentials = role.map_or(no_token.clone(), |role| no_token.token(&cluster.token(role, "*")).unwrap());
        let grpc = cluster.options_with(credentials).grpc(&cluster.endpoints()[0], PATIENCE).unwrap();
        // Each has a future of its own. LLVM can take ten minutes over one that holds them all.
        macro_rules! call {
            ($method:ident, $request:expr) => {{
                let mut grpc = grpc.clone();
                Box::pin(async move { grpc.$method($request).await.err() })
                    as Pin<Box<dyn Future<Output = Option<tonic::Status>>>>
            }};
        }
        let transaction = Some(movement("k", &[]).completes(Completion::default()));
        let completing = SubmitTransactionRequest { transaction, ..Default::default() };
        let calls = [
            (call!(get_status, GetStatusRequest {}), EVERYBODY),
            (call!(submit_transaction, SubmitTransactionRequest::default()), SUBMITTERS),
            (call!(submit_transaction, completing), &[Worker]),
            (call!(submit_job, SubmitJobRequest::default()), SUBMITTERS),
            (call!(get_transaction, GetTransactionRequest::default()), READERS),
            (call!(get_job, GetJobRequest::default()), READERS),
            (call!(cancel_job, CancelJobRequest::default()), STEERERS),
            (call!(retry_job, RetryJobRequest::default()), STEERERS),
            (call!(dismiss_job, DismissJobRequest::default()), STEERERS),
            (call!(list_jobs, ListJobsRequest::default()), VIEWERS),
            (call!(list_queues, ListQueuesRequest::default()), VIEWERS),
            (call!(get_queue, GetQueueRequest::default()), VIEWERS),
            (call!(update_queue, UpdateQueueRequest::default()), &[Admin]),
            (call!(change_jobs, ChangeJobsRequest::default()), &[Admin]),
            (call!(list_shards, ListShardsRequest::default()), VIEWERS),
            (call!(list_workers, ListWorkersRequest::default()), VIEWERS),
            (call!(list_transactions, ListTransactionsRequest::default()), VIEWERS),
            (call!(get_transaction_history, GetHistoryRequest::default()), VIEWERS),
            (call!(get_job_history, GetHistoryRequest::default()), VIEWERS),
            (call!(list_epochs, ListEpochsRequest::default()), VIEWERS),
            (call!(get_cluster, GetClusterRequest::default()), VIEWERS),
            (call!(get_activity, GetActivityRequest::default()), VIEWERS),
            (call!(list_schedules, ListSchedulesRequest::default()), VIEWERS),
            (call!(get_schedule, GetScheduleRequest::default()), READERS),
            (call!(put_schedule, PutScheduleRequest::default()), STEERERS),
            (call!(delete_schedule, DeleteScheduleRequest::default()), STEERERS),
            (call!(abort_transaction, AbortTransactionRequest::default()), &[Admin]),
            (call!(remove_shard, RemoveShardRequest::default()), &[Admin]),
            (call!(report_trouble, ReportTroubleRequest::default()), &[Shard]),
            (call!(report_lost_keys, ReportLostKeysRequest::default()), &[Gateway]),
            (call!(audit, AuditRequest::default()), &[Admin]),
            (call!(trust_disk, TrustDiskRequest::default()), &[Admin]),
            (call!(add_replica, AddReplicaRequest::default()), &[Admin]),
            (call!(remove_replica, RemoveReplicaRequest::default()), &[Admin]),
            (call!(move_leadership, MoveLeadershipRequest::default()), &[Admin]),
            (call!(backup, BackupRequest::default()), &[Backup, Admin]),
            (call!(list_doubts, ListDoubtsRequest::default()), VIEWERS),
            (call!(settle, SettleRequest::default()), &[Admin]),
            (call!(reopen, ReopenRequest::default()), &[Admin]),
            (call!(upgrade_cluster, UpgradeClusterRequest::default()), &[Admin]),
            (call!(revoke_token, RevokeTokenRequest::default()), &[Admin]),
        ];
        for (number, (call, allowed)) in calls.into_iter().enumerate() {
            let code = call.await.map(|status| Problem::from(status).code());
            let expected: &[_] = match role {
                None => &[Some(Code::Unauthenticated)],
                Some(role) if allowed.contains(&role) => &[None, Some(Code::Invalid)],
                Some(_) => &[Some(Code::Forbidden)],
            };
            assert!(expected.contains(&code), "call {number} as {role:?}: {code:?}");
        }
    }
}

/// Sends items on a new stream, all with one id as a participant does, and returns the first answer.
pub(super) async fn first_answer(cluster: &Cluster, token: &str, items: Vec<Body>) -> reply::Body {
    first_answer_to(cluster, token, items, false).await
}

async fn first_answer_to(cluster: &Cluster, token: &str, items: Vec<Body>, then_empty: bool) -> reply::Body {
    let options = cluster.options_with(cluster.credentials().token(token).unwrap());
    let bodies = items.into_iter().map(Some).chain(then_empty.then_some(None));
    let frame = Requests { items: bodies.map(|body| Request { id: 1, lineage: 0, is_key_new: false, body }).collect() };
    let mut grpc = options.grpc(&cluster.endpoints()[0], PATIENCE).unwrap();
    let mut frames = grpc.exchange(tokio_stream::once(frame).chain(tokio_stream::pending())).await.unwrap();
    until_some("it answers", async || frames.get_mut().message().await.unwrap().unwrap().items.first()?.body.clone())
        .await
}

fn claim(name: &str) -> Option<Claim> {
    Some(Claim { name: name.into(), incarnation: 7, serial: 1, intent: None })
}

fn open_shard(name: &str) -> Body {
    Body::OpenShard(OpenShard { claim: claim(name), receipts: Some(Default::default()), ..Default::default() })
}

fn open_worker(claim: Option<Claim>) -> Body {
    Body::OpenWorker(OpenWorker { claim, queues: vec!["q".into()], slots: 1, ..Default::default() })
}

pub(super) fn is_forbidden(answer: &reply::Body) -> bool {
    matches!(answer, reply::Body::Problem(problem) if problem.code() == Code::Forbidden)
}

#[tokio::test]
async fn each_item_on_a_stream_takes_only_its_roles_and_names() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 0 --workers 0").await;
    let items = [
        (Body::SubmitTransaction(Default::default()), SUBMITTERS),
        (Body::SubmitJob(Default::default()), SUBMITTERS),
        (Body::GetTransaction(Default::default()), READERS),
        (Body::GetJob(Default::default()), READERS),
        (Body::CancelJob(Default::default()), STEERERS),
        (Body::TakeJob(Default::default()), &[Worker]),
        (Body::ReportAttempt(Default::default()), &[Worker]),
        (Body::Unary(UnaryCall { method: "RetryJob".into(), ..Default::default() }), STEERERS),
        (Body::Unary(UnaryCall { method: "ListJobs".into(), ..Default::default() }), VIEWERS),
        (open_shard("s"), &[Shard]),
        (Body::ShardReport(Default::default()), &[Shard]),
        (Body::Inventory(Default::default()), &[Shard]),
        (open_worker(claim("w")), &[Worker]),
        (Body::WorkerReport(Default::default()), &[Worker]),
    ];
    for (item, allowed) in items {
        for role in Role::ALL {
            // A report that is allowed has no answer, but the empty request after it has.
            let answer = first_answer_to(&cluster, &cluster.token(role, "*"), vec![item.clone()], true).await;
            assert_eq!(!is_forbidden(&answer), allowed.contains(&role), "{role} sent {item:?}: {answer:?}");
        }
    }
    for (own, claimed, is_allowed) in
        [("a", "a", true), ("a", "ab", false), ("b-*", "b-1", true), ("b-*", "c-1", false)]
    {
        for (role, item) in [(Shard, open_shard(claimed)), (Worker, open_worker(claim(claimed)))] {
            let answer = first_answer(&cluster, &cluster.token(role, own), vec![item]).await;
            let is_open = matches!(answer, reply::Body::SessionOpened(_));
            assert!(
                is_open == is_allowed && is_forbidden(&answer) != is_allowed,
                "{role} {own} as {claimed}: {answer:?}"
            );
        }
    }
}

#[tokio::test]
async fn a_shard_cannot_vote_for_another() {
    let mut cluster = Cluster::start("--secure --replicas 1 --shards 1 --workers 0").await;
    cluster.kill("shard-0").await;
    cluster.client().submit_transaction(movement("theft", &[(0, -5)]), TransactionWait::Saved).await.unwrap();

    let yes = shard_report::PartVote { part: 1, vote: Some(Vote { yes: true, ..Default::default() }) };
    let vote = Body::ShardReport(ShardReport { position: 1, votes: vec![yes], ..Default::default() });
    let token = cluster.token(Shard, "shard-1");
    assert!(is_forbidden(&first_answer(&cluster, &token, vec![open_shard("shard-0"), vote]).await));
    assert_eq!(cluster.client().get_transaction("theft").await.unwrap().state(), TransactionState::Pending);

    cluster.restart("shard-0");
    let outcome = cluster.client().wait_for_transaction("theft", TransactionWait::Decided).await.unwrap();
    assert_eq!(outcome.state(), TransactionState::Aborted);
}

#[tokio::test]
async fn a_worker_cannot_complete_anothers_job_with_a_transaction() {
    let cluster = Cluster::start("--secure --replicas 3 --shards 1 --workers 0").await;
    let own = cluster.connect_with(&cluster.token(Worker, "worker-*"));
    let mut worker = ManualWorker::start(&own, &["default"], 1);
    cluster.client().enqueue(job("ship")).await.unwrap();
    let running = worker.next().await;
    let settle = movement("settle", &[(0, 1)]).completes(running.attempt.completion("shipped"));

    let thief = cluster.client_with(&cluster.token(Worker, "thief"));
    assert_problem(&thief.transact(settle.clone()).await.unwrap_err().problem, Code::Forbidden, &["another worker"]);
    assert_eq!(thief.get_job("ship").await.unwrap().state(), JobState::Running);

    let settled = gavel_sdk::Client::new(own).transact(settle.clone()).await.unwrap();
    assert!(settled.state() == TransactionState::Committed && !settled.duplicate);
    // The token is no part of the body, so a retry under another finds the same transaction.
    assert!(cluster.client_with(&cluster.token(Worker, "*")).transact(settle).await.unwrap().duplicate);
    assert_eq!(thief.get_job("ship").await.unwrap().result, "shipped");
}

#[tokio::test]
async fn a_worker_cannot_keep_a_dead_ones_lease_going() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 0 --workers 0").await;
    let opened = first_answer(&cluster, &cluster.token(Worker, "dead"), vec![open_worker(claim("dead"))]).await;
    let reply::Body::SessionOpened(SessionOpened { session, .. }) = opened else { panic!("{opened:?}") };
    let resume = open_worker(Some(Claim { intent: Some(claim::Intent::Resume(session)), ..claim("thief").unwrap() }));
    let thief = cluster.token(Worker, "thief");
    until("the lease runs out", async || {
        first_answer(&cluster, &thief, vec![resume.clone()]).await;
        cluster.status("replica-1").await.is_some_and(|status| status.workers == 0)
    })
    .await;
}

#[tokio::test]
async fn only_this_clusters_own_tokens_are_good() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 0 --workers 0").await;
    let stranger = Authority::create(&cluster.site.path("stranger"), cluster.authority().cluster()).unwrap();
    let record = fs::read_to_string(cluster.site.path("dev/authority/authority.json")).unwrap();
    fs::write(cluster.site.path("authority.json"), record.replace(cluster.authority().cluster(), "other")).unwrap();
    let same_key = Authority::open(&cluster.site.path("")).unwrap();
    let tokens = [
        ("rubbish".into(), "not a token"),
        (stranger.sign_token(Admin, "x", None).unwrap().text, "not signed"),
        (same_key.sign_token(Admin, "x", None).unwrap().text, r#"for cluster "other""#),
        (cluster.authority().sign_token(Admin, "x", Some(Duration::ZERO)).unwrap().text, "expired"),
    ];
    for (token, why) in tokens {
        let refusal = cluster.client_with(&token).enqueue(job("j")).await.unwrap_err().problem;
        assert_problem(&refusal, Code::Unauthenticated, &[why]);
        assert!(!refusal.detail.contains(&token));
    }
    let plain = gavel_sdk::Admin::new(cluster.endpoints()[0].trim_start_matches("https://"), PATIENCE).unwrap();
    plain.status().await.unwrap_err();
}

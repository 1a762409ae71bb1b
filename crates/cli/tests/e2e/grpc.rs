//! gRPC as a generated client in any language would use it, without the SDK.

use std::time::Duration;

use gavel_sdk::proto::{gavel_client::GavelClient, *};
use tonic::transport::Channel;
use tonic_health::pb::{HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient};
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_client::ServerReflectionClient,
    server_reflection_request::MessageRequest, server_reflection_response::MessageResponse,
};

use crate::harness::*;

async fn channel(cluster: &Cluster, replica: &str) -> Channel {
    Channel::from_shared(cluster.http(replica).0).unwrap().timeout(PATIENCE).connect().await.unwrap()
}

#[track_caller]
fn assert_refused(status: tonic::Status, grpc: tonic::Code, gavel: &str) {
    assert_eq!(status.code(), grpc, "{status}");
    assert_eq!(status.metadata().get("gavel-code").unwrap(), gavel);
}

#[tokio::test]
async fn unary_calls_work_through_a_follower() {
    let cluster = Cluster::start_steady("--replicas 3 --shards 1 --workers 1").await;
    let (leader, followers) = cluster.roles().await;
    let mut grpc = GavelClient::new(channel(&cluster, &followers[0]).await);

    let submit = SubmitTransactionRequest { transaction: Some(movement("t", &[(0, 1)])), ..Default::default() };
    assert_eq!(grpc.submit_transaction(submit).await.unwrap().get_ref().state(), TransactionState::Committed);
    let get = GetTransactionRequest { key: "t".into(), wait: TransactionWait::Applied.into(), wait_ms: None };
    assert!(grpc.get_transaction(get).await.unwrap().get_ref().applied);

    grpc.submit_job(SubmitJobRequest { job: Some(job("j")), ..Default::default() }).await.unwrap();
    let get = GetJobRequest { key: "j".into(), wait: JobWait::Finished.into(), wait_ms: None };
    assert_eq!(grpc.get_job(get).await.unwrap().get_ref().result, "j");
    let cancelled = grpc.cancel_job(CancelJobRequest { key: "j".into() }).await.unwrap();
    assert_eq!(cancelled.get_ref().state(), JobState::Succeeded);

    let status = grpc.get_status(GetStatusRequest {}).await.unwrap().into_inner();
    assert_eq!((status.role(), status.leader, status.applied_operations), (Role::Follower, leader, 2));
}

#[tokio::test]
async fn refusals_carry_both_codes() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let mut grpc = GavelClient::new(channel(&cluster, "replica-1").await);
    let submit = |job| SubmitJobRequest { job, ..Default::default() };
    grpc.submit_job(submit(Some(job("j")))).await.unwrap();

    let reused = grpc.submit_job(submit(Some(job("j").priority(1)))).await;
    assert_refused(reused.unwrap_err(), tonic::Code::AlreadyExists, "key_reused");
    for malformed in [submit(None), submit(Some(job(""))), SubmitJobRequest { wait: 99, ..submit(Some(job("k"))) }] {
        assert_refused(grpc.submit_job(malformed).await.unwrap_err(), tonic::Code::InvalidArgument, "invalid");
    }
    let large = grpc.submit_job(submit(Some(JobSpec::new("q", vec![0; 2 << 20]).key("large")))).await;
    assert_refused(large.unwrap_err(), tonic::Code::InvalidArgument, "too_large");
    let unknown = grpc.get_job(GetJobRequest { key: "unknown".into(), ..Default::default() }).await;
    assert_refused(unknown.unwrap_err(), tonic::Code::NotFound, "not_found");
}

#[tokio::test]
async fn a_stream_that_speaks_a_newer_protocol_is_told_so() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let hello = Hello { protocol_version: PROTOCOL_VERSION + 1, ..Default::default() };
    let frame = Requests {
        items: vec![Request { id: 1, lineage: 0, is_key_new: false, body: Some(request::Body::Hello(hello)) }],
    };
    let frames = tokio_stream::StreamExt::chain(tokio_stream::once(frame), tokio_stream::pending());
    let mut replies = GavelClient::new(channel(&cluster, "replica-1").await).exchange(frames).await.unwrap();
    let reply = until_some("it answers", async || replies.get_mut().message().await.unwrap().unwrap().items.pop());
    let Some(reply::Body::Problem(problem)) = reply.await.body else { panic!("it was not refused") };
    assert_eq!(problem.code(), Code::Invalid);
    assert_mentions(&problem.detail, &["protocol", "upgrade"]);
}

#[tokio::test]
async fn health_follows_the_majority() {
    let cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let health = HealthClient::new(channel(&cluster, "replica-1").await);
    let says = async |expected: ServingStatus| {
        let request = HealthCheckRequest { service: "gavel.v1.Gavel".into() };
        health.clone().check(request).await.unwrap().get_ref().status() == expected
    };
    until("it is serving", async || says(ServingStatus::Serving).await).await;
    cluster.kill("replica-2").await;
    cluster.kill("replica-3").await;
    until("it is not serving", async || says(ServingStatus::NotServing).await).await;
}

#[tokio::test]
async fn reflection_describes_the_service() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let mut reflection = ServerReflectionClient::new(channel(&cluster, "replica-1").await);
    let mut ask = async |question| {
        let request = ServerReflectionRequest { host: String::new(), message_request: Some(question) };
        let mut answers = reflection.server_reflection_info(tokio_stream::once(request)).await.unwrap().into_inner();
        answers.message().await.unwrap().unwrap().message_response.unwrap()
    };
    let listed = ask(MessageRequest::ListServices(String::new())).await;
    assert_mentions(&format!("{listed:?}"), &["gavel.v1.Gavel", "grpc.health.v1.Health"]);
    let described = ask(MessageRequest::FileContainingSymbol("gavel.v1.Gavel".into())).await;
    let MessageResponse::FileDescriptorResponse(files) = described else { panic!("{described:?}") };
    assert_mentions(&String::from_utf8_lossy(&files.file_descriptor_proto[0]), &["SubmitTransaction"]);

    // The answer would repeat it.
    let long = ServerReflectionRequest {
        host: "x".repeat(2000),
        message_request: Some(MessageRequest::ListServices(String::new())),
    };
    let mut answers = reflection.server_reflection_info(tokio_stream::once(long)).await.unwrap().into_inner();
    assert_eq!(answers.message().await.unwrap(), None);
}

#[tokio::test]
async fn a_conflict_and_a_dead_shard_have_codes_of_their_own_on_every_route() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0 -- --backlog-mib 1").await;
    let mut grpc = GavelClient::new(channel(&cluster, "replica-1").await);
    let http = cluster.http("replica-1");
    cluster.kill("shard-0").await;
    let save =
        |spec| SubmitTransactionRequest { transaction: Some(spec), wait: TransactionWait::Saved.into(), wait_ms: None };
    // This is more than one shard's share of the backlog.
    let holder = TransactionSpec::default().key("holder").part("shard-0", "x".repeat(400_000)).job(job("held"));
    grpc.submit_transaction(save(holder)).await.unwrap();

    let conflict = grpc.submit_job(SubmitJobRequest { job: Some(job("held")), ..Default::default() }).await;
    assert_refused(conflict.unwrap_err(), tonic::Code::Aborted, "conflict");
    http.put("/v1/jobs/held", r#"{"queue": "default", "payload": 1}"#).await.is_problem(409, "conflict", &["held"]);
    cluster.cli("job submit held --retry-for 1s").await.complains(6, &["conflict"]);

    let unavailable = grpc.submit_transaction(save(movement("next", &[(0, 1)]))).await.unwrap_err();
    assert_eq!(unavailable.metadata().get("grpc-retry-pushback-ms").unwrap(), "500");
    let problem = Problem::from(unavailable);
    assert_eq!((problem.code(), problem.retry_after_ms), (Code::ShardUnavailable, 500));
    assert_eq!(
        http.put("/v1/transactions/next", movement_json(&[(0, 1)])).await.with_status(503)["retry_after_ms"],
        500
    );
    let streamed = cluster.client().retry_for(Duration::from_secs(1)).transact(movement("next", &[(0, 1)])).await;
    assert_eq!(streamed.unwrap_err().problem, problem);
}

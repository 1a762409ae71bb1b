//! Requests that pass a stated size are refused, and cost neither memory nor another token's service.

use gavel_sdk::{
    Bytes,
    proto::{
        GetJobRequest, ListJobsRequest, ReportTroubleRequest, Request, Requests, TakeJob, UnaryCall, limits, reply,
        report_trouble_request::Wait, request::Body,
    },
};
use tokio::time::timeout;
use tokio_stream::StreamExt;

use super::{
    hostile::{ALONE, request},
    *,
};

const NODES: [&str; 2] = ["replica-1", "gateway-1"];

/// Makes an offence many times over, beside another token's jobs.
async fn assert_is_harmless(cluster: &Cluster, offend: impl AsyncFn()) {
    let before = NODES.map(|node| cluster.usage_at(node, "VmHWM"));
    let bystander = Client::new(cluster.connect_at("gateway-1", &cluster.token(Role::Client, "shop")));
    for _ in 0..20 {
        tokio::join!(offend(), bystander.enqueue(job(""))).1.unwrap();
    }
    for (node, before) in NODES.into_iter().zip(before) {
        let grown_mib = (cluster.usage_at(node, "VmHWM").saturating_sub(before)) >> 10;
        assert!(grown_mib < 100, "{node} grew by {grown_mib} MiB");
    }
}

#[tokio::test]
async fn a_grpc_message_that_is_too_long_is_refused_before_any_of_it_has_come() {
    let cluster = Cluster::start(&format!("{ALONE} --gateways 1")).await;
    let token = cluster.token(Role::Client, "mallory");
    let bounds = [
        ("/grpc.health.v1.Health/Check", 256),
        ("/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", 1024),
        ("/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo", 1024),
        ("/gavel.v1.Gavel/SubmitJob", 4 << 20),
        ("/gavel.v1.Gavel/Exchange", 4u32 << 20),
    ];
    assert_is_harmless(&cluster, async || {
        for (node, (path, most)) in NODES.into_iter().flat_map(|node| bounds.map(|bound| (node, bound))) {
            let (mut connection, driver) = h2::client::handshake(cluster.try_tls(node).await.unwrap()).await.unwrap();
            tokio::spawn(driver);
            let (answer, mut body) = connection.send_request(request("POST", path, Some(&token)), false).unwrap();
            body.send_data(Bytes::from([&[0][..], &(most + 1).to_be_bytes()].concat()), false).unwrap();
            let ending = async {
                let (head, mut answer) = answer.await.unwrap().into_parts();
                while answer.data().await.is_some_and(|data| data.is_ok()) {}
                answer.trailers().await.ok().flatten().unwrap_or(head.headers)
            };
            // A body that was waited for would be given up only after 10 s.
            let ending =
                timeout(Duration::from_secs(9), ending).await.unwrap_or_else(|_| panic!("{node} waited on {path}"));
            if path.contains("reflection") {
                assert_eq!(ending["grpc-status"], "0", "its library just ends the stream");
            } else {
                assert_mentions(ending["grpc-message"].to_str().unwrap(), &[&most.to_string()]);
            }
        }
    })
    .await;
}

#[tokio::test]
async fn reads_takes_and_listings_on_a_stream_have_small_bounds_of_their_own() {
    let cluster = Cluster::start(&format!("{ALONE} --gateways 1")).await;
    let options = cluster.options_with(cluster.credentials().token(&cluster.token(Role::Worker, "w")).unwrap());
    let take = TakeJob { queue: "q".into(), worker: "w".into(), request: "x".repeat(1024), ..Default::default() };
    let listing = UnaryCall { method: "GetSchedule".into(), request: vec![0; 16 << 10].into(), ..Default::default() };
    let bounds = [
        (Body::GetJob(GetJobRequest { key: "x".repeat(512), ..Default::default() }), Code::TooLarge, "512"),
        // Only an overlong name makes a take this large, and such names are invalid.
        (Body::TakeJob(take), Code::Invalid, "1024"),
        (Body::Unary(listing), Code::TooLarge, "16384"),
    ];
    assert_is_harmless(&cluster, async || {
        for (node, (body, code, most)) in NODES.into_iter().flat_map(|node| bounds.clone().map(|bound| (node, bound))) {
            let frame = Requests { items: vec![Request { id: 1, body: Some(body), ..Default::default() }] };
            let frames = tokio_stream::once(frame).chain(tokio_stream::pending());
            let mut grpc = options.grpc(&cluster.http(node).0, PATIENCE).unwrap();
            let replies = grpc.exchange(frames).await.unwrap().into_inner();
            match replies.filter_map(|frame| frame.unwrap().items.pop()?.body).next().await {
                Some(reply::Body::Problem(problem)) => assert_problem(&problem, code, &[most]),
                other => panic!("{node} answered {other:?}"),
            }
        }
    })
    .await;
}

#[tokio::test]
async fn a_gateway_passes_on_only_small_listings_and_schedules() {
    let cluster = Cluster::start(&format!("{ALONE} --gateways 1")).await;
    let token = cluster.token(Role::Admin, "mallory");
    let options = cluster.options_with(cluster.credentials().token(&token).unwrap());
    assert_is_harmless(&cluster, async || {
        let mut grpc = options.grpc(&cluster.http("gateway-1").0, PATIENCE).unwrap();
        let refusal = grpc.list_jobs(ListJobsRequest { prefix: "x".repeat(16 << 10), ..Default::default() }).await;
        assert_problem(&refusal.unwrap_err().into(), Code::TooLarge, &["16384"]);

        let (mut connection, driver) =
            h2::client::handshake(cluster.try_tls("gateway-1").await.unwrap()).await.unwrap();
        tokio::spawn(driver);
        for (bytes, status) in [(64 << 10, 400), ((64 << 10) + 1, 413)] {
            let (answer, mut body) =
                connection.send_request(request("PUT", "/v1/schedules/s", Some(&token)), false).unwrap();
            body.send_data(vec![b' '; bytes].into(), true).unwrap();
            assert_eq!(answer.await.unwrap().status(), status);
        }
    })
    .await;
}

#[tokio::test]
async fn a_long_report_of_trouble_is_cut() {
    let cluster = Cluster::start("--secure --replicas 1 --gateways 1 --shards 1 --workers 0").await;
    cluster.kill("shard-0").await;
    let options = cluster.options_with(cluster.credentials().token(&cluster.token(Role::Shard, "shard-0")).unwrap());
    let waits = Vec::from_iter((0..100).map(|part| Wait { part, reason: "y".repeat(10_000) }));
    let report = ReportTroubleRequest { shard: "shard-0".into(), error: "x".repeat(10_000), waits };
    let grpc = options.grpc(&cluster.http("replica-1").0, PATIENCE).unwrap();
    assert_is_harmless(&cluster, async || {
        until("it is taken", async || grpc.clone().report_trouble(report.clone()).await.is_ok()).await
    })
    .await;

    cluster.cli(&format!("cluster backup {}", cluster.site.arg("backup"))).await.exits(0);
    let state = fs::read(cluster.site.path("backup")).unwrap();
    let texts = state.chunk_by(|a, b| a == b).filter(|run| b"xy".contains(&run[0]) && run.len() > 100);
    assert_eq!(Vec::from_iter(texts.map(<[u8]>::len)), [limits::TROUBLE_BYTES; 17]);
}

//! A caller that takes all that it can must leave room for the others.

use gavel_sdk::{
    Bytes, JobSpec, JobWait,
    proto::{Request, Requests, WorkerReport, limits, reply, request::Body},
};
use tokio::time::timeout;
use tokio_stream::StreamExt;

use super::{
    hostile::{ALONE, request},
    *,
};

#[tokio::test]
async fn a_token_that_holds_every_connection_can_be_revoked() {
    let cluster = Cluster::start(&format!("{ALONE} -- --max-connections 20")).await;
    let thief = cluster.authority().sign_token(Role::Viewer, "eve", None).unwrap();
    let mut held = Vec::new();
    let mut hold_another = async || {
        let mut connection = cluster.try_http2().await?;
        let (answer, _) = connection.send_request(request("GET", "/v1/status", Some(&thief.text)), true).ok()?;
        answer.await.ok().filter(|answer| answer.status() == 200).map(|_| held.push(connection))
    };
    while hold_another().await.is_some() {}
    assert!((1..=20).contains(&held.len()), "it holds {}", held.len());

    cluster.admin("replica-1").revoke_token(&thief.claims.id).await.unwrap();
    cluster.client().enqueue(job("afterwards")).await.unwrap();
}

#[tokio::test]
async fn no_stream_keeps_a_worker_from_attaching_by_naming_many_participants() {
    const FRAMES: u64 = 32;
    let cluster = Cluster::start(ALONE).await;
    for role in [Role::Viewer, Role::Worker] {
        let options = cluster.options_with(cluster.credentials().token(&cluster.token(role, "eve")).unwrap());
        let report = |id| Request { id, body: Some(Body::WorkerReport(WorkerReport::default())) };
        let items = limits::FRAME_ITEMS as u64;
        let frames = (0..FRAMES).map(move |n| Requests { items: (n * items..(n + 1) * items).map(report).collect() });
        // It is answered, unless the stream has been ended, once the rest has been taken.
        let last = Requests { items: vec![Request { id: u64::MAX, body: Some(Body::GetJob(Default::default())) }] };
        let frames = tokio_stream::iter(frames.chain([last])).chain(tokio_stream::pending());
        let mut grpc = options.grpc(&cluster.endpoints()[0], PATIENCE).unwrap();
        let mut replies = grpc.exchange(frames).await.unwrap().into_inner();
        while let Ok(Some(frame)) = replies.message().await {
            assert!(frame.items.iter().all(|item| matches!(item.body, Some(reply::Body::Problem(_)))));
            if frame.items.iter().any(|item| item.id == u64::MAX) {
                break;
            }
        }

        let mut worker =
            ManualWorker::start(&cluster.connect_with(&cluster.token(Role::Worker, "*")), &[&role.to_string()], 1);
        cluster.client().enqueue(JobSpec::new(role.to_string(), "")).await.unwrap();
        worker.next().await;
    }
}

#[tokio::test]
async fn answers_that_are_not_read_take_little_memory_and_cost_others_none() {
    let cluster = Cluster::start(ALONE).await;
    let mut worker = ManualWorker::start(&cluster.connect_with(&cluster.token(Role::Worker, "*")), &["default"], 1);
    cluster.client().enqueue(JobSpec::new("default", vec![b'1'; 1_000_000]).key("big").at_most_once()).await.unwrap();
    worker.next().await.fail("no");
    cluster.client().wait_for_job("big", JobWait::Finished).await.unwrap();

    let opening = h2::client::Builder::new().initial_window_size(0).handshake::<_, Bytes>(cluster.tls().await);
    let (mut connection, driver) = opening.await.unwrap();
    tokio::spawn(driver);
    let (token, mut unread) = (cluster.token(Role::Viewer, "eve"), Vec::new());
    for _ in 0..200 {
        let (answer, _) = connection.send_request(request("GET", "/v1/jobs/big", Some(&token)), true).unwrap();
        unread.push(timeout(PATIENCE, answer).await.unwrap().unwrap());
    }
    let held = unread.iter().filter(|answer| answer.status() == 200).count();
    assert!((1..70).contains(&held), "{held} answers of 1 MB are held");
    assert_eq!(cluster.curl("GET", "/v1/jobs/big", Some(&token), "").await.0, 200);
}

#[tokio::test]
async fn handshakes_are_not_done_on_the_threads_that_serve_streams() {
    let cluster = Cluster::start(ALONE).await;
    // The nanoseconds that the threads of a name have run.
    let run_time = |name: &str| -> u64 {
        let threads = fs::read_dir(format!("/proc/{}/task", cluster.node("replica-1").pid)).unwrap();
        let read = |thread: &fs::DirEntry, file| fs::read_to_string(thread.path().join(file)).unwrap_or_default();
        let named = threads.flatten().filter(|thread| read(thread, "comm").starts_with(name));
        named.filter_map(|thread| read(&thread, "schedstat").split(' ').next()?.parse::<u64>().ok()).sum()
    };
    let before = run_time("handshakes");
    for _ in 0..100 {
        cluster.tls().await;
    }
    // A key exchange and a signature take longer than this on any machine.
    assert!(run_time("handshakes") - before > 100 * 20_000);
}

#[tokio::test]
async fn a_connection_whose_streams_have_grown_large_buffers_is_closed() {
    let cluster = Cluster::start(ALONE).await;
    let (mut connection, token) = (cluster.http2().await, cluster.token(Role::Viewer, "eve"));
    // A ping of 4 MB: a frame with no items, and one field that is not known.
    let mut ping = vec![0, 0, 0, 0, 0, 15 << 3 | 2];
    prost::encode_length_delimiter(4_000_000, &mut ping).unwrap();
    ping.resize(ping.len() + 4_000_000, 1);
    let length = ping.len() as u32 - 5;
    ping[1..5].copy_from_slice(&length.to_be_bytes());

    let (ping, mut idle) = (Bytes::from(ping), Vec::new());
    let mut open_another = async || {
        let exchange = request("POST", "/gavel.v1.Gavel/Exchange", Some(&token));
        let (answer, mut frames) = connection.send_request(exchange, false).ok()?;
        frames.send_data(ping.clone(), false).ok()?;
        let mut answers = answer.await.ok()?.into_body();
        answers.data().await?.ok()?;
        idle.push((frames, answers));
        Some(idle.len())
    };
    let mut opened = 0;
    while let Some(count) = open_another().await {
        opened = count;
        assert!(opened < 300, "it has {opened} streams, and the replica has used {} KiB", cluster.usage("VmHWM"));
    }
    assert!(opened > 200, "it was closed after {opened} streams");
    cluster.client().enqueue(job("afterwards")).await.unwrap();
}

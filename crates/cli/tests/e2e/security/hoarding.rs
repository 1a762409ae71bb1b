//! A caller that takes all that it can must leave room for the others.

use gavel_sdk::{
    Bytes, JobSpec, JobWait,
    proto::{GetJobRequest, Request, Requests, SubmitJobRequest, WorkerReport, limits, reply, request::Body},
};
use prost::Message;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};
use tokio_stream::StreamExt;

use super::{
    decoding::next_reply,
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
        let report =
            |id| Request { id, lineage: 0, is_key_new: false, body: Some(Body::WorkerReport(WorkerReport::default())) };
        let items = limits::FRAME_ITEMS as u64;
        let frames = (0..FRAMES).map(move |n| Requests { items: (n * items..(n + 1) * items).map(report).collect() });
        // It is answered, unless the stream has been ended, once the rest has been taken.
        let last = Requests {
            items: vec![Request {
                id: u64::MAX,
                lineage: 0,
                is_key_new: false,
                body: Some(Body::GetJob(Default::default())),
            }],
        };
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

    // A slow ping's parts are acknowledged, and `h2` hangs up once about 130 such small frames lie unread.
    // So a read follows it, and all is taken up to that one's answer.
    let read = Request { id: 1, body: Some(Body::GetJob(Default::default())), ..Default::default() };
    let read = Requests { items: vec![read] }.encode_to_vec();
    ping.extend([0, 0, 0, 0, read.len() as u8].into_iter().chain(read));

    let (ping, mut idle) = (Bytes::from(ping), Vec::new());
    let mut open_another = async || {
        let exchange = request("POST", "/gavel.v1.Gavel/Exchange", Some(&token));
        let (answer, mut frames) = connection.send_request(exchange, false).ok()?;
        frames.send_data(ping.clone(), false).ok()?;
        let mut answers = answer.await.ok()?.into_body();
        next_reply(&mut answers).await?;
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

/// Appends a field that holds `contents`.
fn with_field(mut message: Vec<u8>, number: u8, contents: &[u8]) -> Vec<u8> {
    message.push(number << 3 | 2);
    prost::encode_length_delimiter(contents.len(), &mut message).unwrap();
    [&message, contents].concat()
}

#[tokio::test]
async fn waits_that_are_padded_leave_room_in_their_gateway() {
    let cluster = Cluster::start(ALONE).await;
    let client = cluster.token(Role::Client, "c");
    cluster.client().enqueue(job("open")).await.unwrap();
    let (wait, wait_ms) = (JobWait::Finished.into(), Some(u32::MAX.into()));
    let read = Body::GetJob(GetJobRequest { key: "open".into(), wait, wait_ms });
    let write = Body::SubmitJob(SubmitJobRequest { job: Some(job("open")), wait, wait_ms });

    for (role, body, large) in [(Role::Viewer, read, 17), (Role::Worker, write, 68)] {
        let mut connection = cluster.http2().await;
        let exchange = request("POST", "/gavel.v1.Gavel/Exchange", Some(&cluster.token(role, "eve")));
        let (answer, mut frames) = connection.send_request(exchange, false).unwrap();
        let mut answers = answer.await.unwrap().into_body();
        let mut send = |item: Vec<u8>| {
            let frame = with_field(Vec::new(), 1, &item);
            frames.send_data([&[0], &(frame.len() as u32).to_be_bytes()[..], &frame].concat().into(), false).unwrap();
        };
        for (padding, count) in [(4_000_000, large), (200_000, 21), (10_000, 21), (300, 20), (0, 5)] {
            for _ in 0..count {
                // A field that comes twice keeps its second value. An unknown field would have the call refused.
                let overwritten = Body::GetJob(GetJobRequest { key: "x".repeat(padding), ..Default::default() });
                let encode = |body| Request { id: 1, body: Some(body), ..Default::default() }.encode_to_vec();
                send([encode(overwritten), encode(body.clone())].concat());
                // So that the wait is with the replica before the next comes, and is not shed from a queue.
                let probe = GetJobRequest { key: "absent".into(), ..Default::default() };
                const PROBE: u64 = u64::MAX;
                send(
                    Request { id: PROBE, lineage: 0, is_key_new: false, body: Some(Body::GetJob(probe)) }
                        .encode_to_vec(),
                );
                let probes_id = Request { id: PROBE, lineage: 0, is_key_new: false, body: None }.encode_to_vec();
                loop {
                    let data = timeout(PATIENCE, answers.data()).await.unwrap().unwrap().unwrap();
                    answers.flow_control().release_capacity(data.len()).unwrap();
                    if data.windows(probes_id.len()).any(|bytes| bytes == probes_id) {
                        break;
                    }
                }
            }
        }
        let (status, body) = cluster.curl("GET", "/v1/jobs/open", Some(&client), "").await;
        assert_eq!(status, 200, "beside a {role}: {body}");
    }
}

#[tokio::test]
async fn open_streams_are_counted_at_what_they_cost() {
    let cluster = Cluster::start(ALONE).await;
    let (token, before_kib, mut open) = (cluster.token(Role::Viewer, "eve"), cluster.usage("VmHWM"), Vec::new());
    for _ in 0..70 {
        let mut connection = cluster.http2().await;
        let mut open_another =
            || connection.send_request(request("POST", "/gavel.v1.Gavel/Exchange", Some(&token)), false);
        for (answer, frames) in Vec::from_iter((0..1000).map_while(|_| open_another().ok())) {
            open.push((answer.await, frames));
        }
        let grown_mib = (cluster.usage("VmHWM") - before_kib) >> 10;
        assert!(grown_mib < 1024, "{} streams took {grown_mib} MiB", open.len());
    }
    cluster.client().enqueue(job("afterwards")).await.unwrap();
}

#[tokio::test]
async fn connections_whose_frames_wait_unread_are_closed() {
    let frame = |kind: u8, flags: u8, stream: u32, payload: &[u8]| {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
    };
    let cluster = Cluster::start(ALONE).await;
    let (mut headers, bearer) = (Vec::new(), format!("Bearer {}", cluster.token(Role::Viewer, "eve")));
    let path = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo";
    for (name, value) in [(":method", "POST"), (":scheme", "https"), (":path", path), ("authorization", &bearer)] {
        headers.extend([&[0, name.len() as u8], name.as_bytes(), &[value.len().min(127) as u8]].concat());
        value.len().checked_sub(127).inspect(|&rest| prost::encode_length_delimiter(rest, &mut headers).unwrap());
        headers.extend(value.as_bytes());
    }
    // No answer may be sent, so the call soon stops reading. Each later frame keeps a buffer that is mostly filler.
    let (no_window, question) = (frame(4, 0, 0, &[0, 4, 0, 0, 0, 0]), [0, 0, 0, 0, 2, 7 << 3 | 2, 0]);
    let opening =
        [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(), no_window, frame(1, 4, 1, &headers), frame(1, 4, 3, &headers)]
            .concat();
    let piece = [1, 3]
        .map(|stream| [frame(0, 0, stream, &question.repeat(40)), frame(0x77, 0, 0, &[0; 8000])].concat())
        .concat();

    let (before_kib, mut open) = (cluster.usage("VmHWM"), Vec::new());
    for _ in 0..20 {
        let mut connection = cluster.tls().await;
        connection.write_all(&opening).await.unwrap();
        connection.flush().await.unwrap();
        // The larger window is announced first.
        connection.read_exact(&mut [0; 9]).await.unwrap();
        connection.write_all(&frame(4, 1, 0, &[])).await.unwrap();
        for _ in 0..6000 {
            if connection.write_all(&piece).await.is_err() {
                assert!(open.len() > 2, "it was closed while there was room");
                break;
            }
        }
        open.push(connection);
        let grown_mib = (cluster.usage("VmHWM") - before_kib) >> 10;
        assert!(grown_mib < 1500, "{} connections took {grown_mib} MiB", open.len());
    }
    cluster.client().enqueue(job("afterwards")).await.unwrap();
}

#[tokio::test]
async fn a_stranger_cannot_have_bad_tokens_judged_without_end_over_http_1() {
    const CALLS: usize = 6000;
    let cluster = Cluster::start(ALONE).await;
    let (mut answers, mut requests) = tokio::io::split(cluster.tls().await);
    let request = "GET /v1/status HTTP/1.1\r\nhost: x\r\nauthorization: Bearer a.b.c\r\n\r\n";
    let mut text = Vec::new();
    let send = async {
        requests.write_all(request.repeat(CALLS).as_bytes()).await?;
        requests.flush().await
    };
    let _ = tokio::join!(send, answers.read_to_end(&mut text));
    let answered = String::from_utf8_lossy(&text).matches("HTTP/1.1 401").count();
    assert!((1..CALLS).contains(&answered), "{answered} were answered");
}

#[tokio::test]
async fn workers_that_share_a_long_list_of_queues_make_no_huge_listing() {
    const WORKERS: usize = 400;
    let cluster = Cluster::start(&format!("{ALONE} -- --worker-lease 60s")).await;
    let connection = cluster.connect_with(&cluster.token(Role::Worker, "*"));
    let queues = Vec::from_iter((0..1024).map(|n| format!("{n:x<128}")));
    let queues = Vec::from_iter(queues.iter().map(String::as_str));
    let _workers = Vec::from_iter((0..WORKERS).map(|_| ManualWorker::start(&connection, &queues, 1)));
    cluster.until_status("replica-1", "has them all", |status| status.workers == WORKERS as u64).await;

    let (status, listing) = cluster.curl("GET", "/v1/workers", Some(&cluster.token(Role::Viewer, "ann")), "").await;
    assert!(status == 200 && listing.len() < 32 << 20, "{status}, with {} bytes", listing.len());
    assert_eq!(listing.matches("(500 more)").count(), WORKERS);
}

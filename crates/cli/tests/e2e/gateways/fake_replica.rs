//! A gateway whose replica breaks the link's protocol in every way that it can.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use axum::http::Response;
use fastrand::Rng;
use gavel_sdk::{
    Bytes,
    proto::{Directory, LinkReplies, LinkReply, LinkStatus, Reply, link_request, reply::Body},
};
use h2::{RecvStream, SendStream};
use prost::Message;
use tokio::{net::TcpListener, task::JoinSet};

use super::*;

/// How many relayed requests must have been given hostile answers.
const ANSWERS: u64 = 3000;

fn grpc_message(bytes: &[u8]) -> Bytes {
    [&[0][..], &(bytes.len() as u32).to_be_bytes(), bytes].concat().into()
}

fn odd_problem(random: &mut Rng) -> Problem {
    Problem {
        code: random.i32(-1..20),
        detail: "\r\n\0é%".repeat(random.usize(..4)),
        retry_after_ms: random.u32(..2),
        ends_at_reopen: false,
        holds_everywhere: false,
    }
}

fn odd_reply(id: u64, random: &mut Rng) -> LinkReply {
    let bodies = [
        None,
        Some(Body::Problem(odd_problem(random))),
        Some(Body::Transaction(gavel_sdk::proto::Transaction { state: 99, ..Default::default() })),
        Some(Body::Job(gavel_sdk::proto::Job { state: -1, ..Default::default() })),
        Some(Body::Welcome(Default::default())),
        Some(Body::SessionOpened(Default::default())),
        Some(Body::Deliveries(Default::default())),
        Some(Body::GoAway(Default::default())),
    ];
    let reply = Reply { id, body: random.choice(bodies).unwrap() };
    LinkReply {
        reply: if random.u8(..20) > 0 { reply.encode_to_vec().into() } else { Bytes::new() },
        is_interrupted: random.bool(),
        has_more: random.bool(),
    }
}

/// Mostly one that keeps the link as the gateway's home, so that requests go on coming.
fn odd_status(ping: u64, random: &mut Rng) -> LinkStatus {
    let usual = LinkStatus { ping, saved_through: ping, window_bytes: u32::MAX, ..Default::default() };
    match random.u8(..30) {
        0 => LinkStatus { ping: u64::MAX, saved_through: u64::MAX, applied_index: u64::MAX, ..usual },
        1 => LinkStatus { saved_through: 0, window_bytes: 0, other_gateways: u32::MAX, ..usual },
        2 => LinkStatus { unavailable: Some(odd_problem(random)), ..usual },
        3 => LinkStatus { is_leaving: true, leads: true, follows: true, is_outlier: true, ..usual },
        _ => usual,
    }
}

fn odd_frame(requests: LinkRequests, real_replica: &str, random: &mut Rng, answers: &AtomicU64) -> LinkReplies {
    let last_id = requests.items.last().unwrap().id;
    let relayed = requests.items.iter().filter(|item| matches!(item.body, Some(link_request::Body::Request(_))));
    let is_over = answers.fetch_add(relayed.count() as u64, Relaxed) >= ANSWERS;

    // Each id is answered several times, as are ids that were never sent.
    let ids = requests.items.iter().flat_map(|item| [item.id; 3]).chain([0, last_id - 1, last_id + 1, u64::MAX]);
    let items = ids.map(|id| odd_reply(id, random)).collect();
    let directory = Directory {
        cluster_version: 5,
        has_every_replica: false,
        zone: String::new(),
        destinations: Vec::new(),
        version: random.u32(..3),
        replica: ["", "\"}\n", "fake"][random.usize(..3)].into(),
        replicas: vec![String::new(), "no port".into(), if is_over { real_replica.into() } else { "://".into() }],
        gateways: vec![String::new(); random.usize(..3)],
        underused: vec![String::new(); random.usize(..3)],
        revoked: vec![String::new()],
    };
    let directory = Some(directory).filter(|_| is_over || random.u8(..10) == 0);
    LinkReplies { status: Some(odd_status(last_id, random)), directory, items }
}

async fn serve_link(
    (mut requests, mut replies): (RecvStream, SendStream<Bytes>),
    real_replica: String,
    mut random: Rng,
    answers: Arc<AtomicU64>,
) {
    let mut unread = Vec::new();
    while let Some(Ok(chunk)) = requests.data().await {
        let _ = requests.flow_control().release_capacity(chunk.len());
        unread.extend(chunk);
        while let Some(length) = unread.get(1..5).map(|bytes| u32::from_be_bytes(bytes.try_into().unwrap()) as usize)
            && unread.len() >= 5 + length
        {
            let frame = LinkRequests::decode(&unread[5..5 + length]).unwrap();
            unread.drain(..5 + length);
            let bytes = match random.u16(..600) {
                0 => grpc_message(&[0xff; 32]),
                1 => Bytes::from_static(&[0, 0xff, 0xff, 0xff, 0xff]),
                _ => grpc_message(&odd_frame(frame, &real_replica, &mut random, &answers).encode_to_vec()),
            };
            let _ = replies.send_data(bytes, false);
        }
    }
}

/// Answers anything but a link with bytes that are no message.
async fn serve(listener: TcpListener, real_replica: String, answers: Arc<AtomicU64>) {
    let mut connections = JoinSet::new();
    for seed in 0.. {
        let (socket, _) = listener.accept().await.unwrap();
        socket.set_nodelay(true).unwrap();
        let (real_replica, answers) = (real_replica.clone(), answers.clone());
        connections.spawn(async move {
            let Ok(mut connection) = h2::server::handshake(socket).await else { return };
            while let Some(Ok((request, mut respond))) = connection.accept().await {
                let head = Response::builder().header("content-type", "application/grpc").body(()).unwrap();
                let Ok(mut replies) = respond.send_response(head, false) else { continue };
                if request.uri().path().ends_with("/Link") {
                    let streams = (request.into_body(), replies);
                    tokio::spawn(serve_link(streams, real_replica.clone(), Rng::with_seed(seed), answers.clone()));
                } else {
                    let _ = replies.send_data(grpc_message(&[0xff; 32]), true);
                }
            }
        });
    }
}

/// Sends calls and participants' messages, and says nothing of the answers, since any is possible.
async fn keep_sending(address: String) {
    use gavel_sdk::proto::{Hello, PROTOCOL_VERSION, Request, Requests, request::Body};
    use tokio_stream::StreamExt;

    let hello = Body::Hello(Hello { protocol_version: PROTOCOL_VERSION, ..Default::default() });
    let bodies = [hello, Body::GetJob(Default::default()), Body::OpenShard(Default::default())];
    let items = (0..30).zip(bodies.iter().cycle()).map(|(id, body)| Request {
        id,
        lineage: 0,
        is_key_new: false,
        body: Some(body.clone()),
    });
    let frame = Requests { items: items.collect() };
    loop {
        let frames = tokio_stream::iter(vec![frame.clone(); 5]).throttle(Duration::from_millis(2));
        let mut grpc = Options::new([""; 0]).grpc(&address, PATIENCE).unwrap();
        let mut replies = grpc.exchange(frames).await.unwrap().into_inner();
        let read = async { while let Ok(Some(_)) = replies.message().await {} };
        let _ = tokio::time::timeout(Duration::from_millis(20), read).await;
    }
}

#[tokio::test]
async fn hostile_frames_from_a_replica_do_not_crash_a_gateway() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let (fake, listen) = (cluster.site.address(50), cluster.site.address(51));
    let answers = Arc::new(AtomicU64::new(0));
    let listener = TcpListener::bind(&fake).await.unwrap();
    let fake_replica = tokio::spawn(serve(listener, cluster.site.address(0), answers.clone()));
    let id = cluster.until_serving("replica-1").await.cluster;
    let command = gavel(["gateway", "--name", "g", "--cluster", &id, "--listen", &listen, "--replicas", &fake]);
    let mut gateway = Process::start(command, cluster.site.path("gateway.log"));
    until("it listens", async || TcpStream::connect(&listen).await.is_ok()).await;

    let http = Http(format!("http://{listen}"));
    let call = async {
        loop {
            let paths = ["/v1/jobs/j", "/v1/transactions/t", "/v1/queues"];
            let _ = tokio::time::timeout(Duration::from_millis(50), http.get(fastrand::choice(paths).unwrap())).await;
            http.get("/metrics").await.with_status(200);
        }
    };
    let survives = until("it has heard of the real replica", async || {
        assert!(!gateway.has_exited(), "{}", gateway.output());
        http.get("/v1/status").await.with_status(200);
        http.get("/metrics").await.text.contains(r#"gavel_gateway_link_serving{replica="replica-1"} 1"#)
    });
    tokio::select! {
        () = survives => assert!(answers.load(Relaxed) >= ANSWERS),
        () = call => {}
        () = keep_sending(listen.clone()) => {}
    }

    fake_replica.abort();
    until("the real replica is its home", async || http.get("/v1/status").await.json["name"] == "replica-1").await;
    http.put("/v1/jobs/j", json!({"queue": "q", "payload": 1})).await.with_status(200);
    until("nothing has leaked", async || {
        let page = http.get("/metrics").await.text;
        let gauges = ["streams", "participants", "queued_calls", "forwarded_calls"];
        gauges.iter().all(|gauge| page.contains(&format!("\ngavel_gateway_{gauge} 0\n")))
    })
    .await;
}

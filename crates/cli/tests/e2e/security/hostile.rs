//! Requests that no SDK would send to the API port.

use axum::http::Request;
use gavel_sdk::Bytes;
use gavel_trust::{Files, Identity};
use h2::client::SendRequest;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use super::*;

pub(super) const ALONE: &str = "--secure --replicas 1 --shards 0 --workers 0";

impl Cluster {
    pub(super) async fn tls(&self) -> TlsStream<TcpStream> {
        self.try_tls("replica-1").await.unwrap()
    }

    pub(super) async fn try_tls(&self, node: &str) -> std::io::Result<TlsStream<TcpStream>> {
        let identity = Identity::new(&Files::read(&self.authority().folder_of("replica-1")).unwrap(), "replica-1");
        let socket = TcpStream::connect(self.http(node).0.replace("https://", "")).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let name = gavel_sdk::proto::TLS_NAME.try_into().unwrap();
        TlsConnector::from(identity.unwrap().dialling).connect(name, socket).await
    }

    pub(super) async fn http2(&self) -> SendRequest<Bytes> {
        self.try_http2().await.unwrap()
    }

    pub(super) async fn try_http2(&self) -> Option<SendRequest<Bytes>> {
        let (requests, connection) = h2::client::handshake(self.try_tls("replica-1").await.ok()?).await.ok()?;
        tokio::spawn(connection);
        Some(requests)
    }

    /// A number from the replica's `/proc/PID/status`.
    pub(super) fn usage(&self, name: &str) -> u64 {
        self.usage_at("replica-1", name)
    }

    pub(super) fn usage_at(&self, node: &str, name: &str) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.node(node).pid)).unwrap();
        let value = status.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().nth(1));
        value.unwrap().parse().unwrap()
    }
}

pub(super) fn request(method: &str, path: &str, token: Option<&str>) -> Request<()> {
    let mut request = Request::builder().method(method).uri(format!("https://replica{path}"));
    if let Some(token) = token {
        request = request.header("authorization", format!("Bearer {token}"));
    }
    request.body(()).unwrap()
}

#[tokio::test]
async fn no_odd_method_or_path_gets_past_the_guard() {
    let cluster = Cluster::start(ALONE).await;
    let lines = [
        "GET //metrics",
        "GET /metrics/",
        "GET /%6detrics",
        "GET /console/../metrics",
        "GET /console/%2e%2e/metrics",
        "GET /healthz/../metrics",
        "GET /metrics?/healthz",
        "GET /metrics#/healthz",
        "GET https://replica/metrics",
        "HEAD /metrics",
        "get /metrics",
        "OPTIONS *",
        "CONNECT replica:1",
        "TRACE /v1/status",
        "GET /gavel.v1.Gavel/GetStatus",
        "POST /gavel.v1.Gavel/Audit/",
        "POST /gavel.v1.Gavel//Audit",
        "POST /gavel.v1.Gavel/%41udit",
        "POST /grpc.health.v1.Health/Check/../../gavel.v1.Gavel/Audit",
        "POST /grpc.health.v1.Health/Watch",
    ];
    for (line, kind) in lines.iter().flat_map(|line| [(line, "text/plain"), (line, "application/grpc")]) {
        let (mut connection, mut answer) = (cluster.tls().await, Vec::new());
        let headers = format!("content-type: {kind}\r\ncontent-length: 5\r\nconnection: close");
        connection.write_all(format!("{line} HTTP/1.1\r\n{headers}\r\n\r\n\0\0\0\0\0").as_bytes()).await.unwrap();
        let _ = connection.read_to_end(&mut answer).await;
        let answer = String::from_utf8_lossy(&answer);
        let refusals = ["HTTP/1.1 4", "grpc-status: 12", "grpc-status: 16"];
        assert!(refusals.iter().any(|refusal| answer.contains(refusal)), "{line} as {kind}: {answer}");
    }
}

#[tokio::test]
async fn a_strangers_health_checks_hold_no_memory() {
    let cluster = Cluster::start(ALONE).await;
    let (mut connection, before) = (cluster.http2().await, cluster.usage("VmHWM"));
    // Most of a message of 4 MiB.
    let unfinished = Bytes::from([&[0, 0, 0x40, 0, 0][..], &[1; 4_000_000]].concat());
    let calls = Vec::from_iter((0..100).map(|_| {
        let check = request("POST", "/grpc.health.v1.Health/Check", None);
        let (answer, mut body) = connection.send_request(check, false).unwrap();
        body.send_data(unfinished.clone(), false).unwrap();
        (answer, body)
    }));
    for (answer, _body) in calls {
        let _ = answer.await;
    }
    let grown_mib = (cluster.usage("VmHWM") - before) >> 10;
    assert!(grown_mib < 100, "it took {grown_mib} MiB");
}

#[tokio::test]
async fn strangers_open_calls_hold_little_memory_and_keep_nobody_out() {
    let cluster = Cluster::start(ALONE).await;
    let (before, mut calls) = (cluster.usage("VmHWM"), Vec::new());
    // It fits the table of headers, so it is sent only once.
    let path = format!("/grpc.health.v1.Health/Check?{}", "x".repeat(3000));
    for _ in 0..200 {
        let mut connection = cluster.http2().await;
        calls.extend((0..200).flat_map(|_| connection.send_request(request("POST", &path, None), false)));
        if let Ok((last, _)) = connection.send_request(request("GET", "/", None), true) {
            let _ = last.await;
        }
    }
    let grown_mib = (cluster.usage("VmHWM") - before) >> 10;
    assert!(grown_mib < 300, "it took {grown_mib} MiB");
    assert_eq!(cluster.curl("GET", "/readyz", None, "").await.0, 200);
    cluster.client().enqueue(job("j")).await.unwrap();
}

#[tokio::test]
async fn a_viewers_listings_take_few_threads() {
    let cluster = Cluster::start(ALONE).await;
    let (mut connection, token) = (cluster.http2().await, cluster.token(Role::Viewer, "ann"));
    let (before, mut answers) = (cluster.usage("Threads"), Vec::new());
    for path in ["/metrics", "/v1/jobs?state=failed"].repeat(500) {
        connection = connection.ready().await.unwrap();
        answers.push(connection.send_request(request("HEAD", path, Some(&token)), true).unwrap().0);
    }
    for answer in answers {
        assert_eq!(answer.await.unwrap().status(), 200);
    }
    let started = cluster.usage("Threads").saturating_sub(before);
    assert!(started <= 20, "it started {started} threads");
}

#[tokio::test]
async fn a_stream_whose_frame_trickles_is_ended_and_one_that_is_between_frames_is_not() {
    let cluster = Cluster::start(ALONE).await;
    let (mut connection, token) = (cluster.http2().await, cluster.token(Role::Viewer, "ann"));
    let mut open = async |pieces: &[&'static [u8]]| {
        let exchange = request("POST", "/gavel.v1.Gavel/Exchange", Some(&token));
        let (answer, mut frames) = connection.send_request(exchange, false).unwrap();
        for piece in pieces {
            frames.send_data(Bytes::from_static(piece), false).unwrap();
            sleep(Duration::from_millis(50)).await;
        }
        (frames, answer.await.unwrap().into_body())
    };
    // A frame without items, and then one with an empty item, which is refused.
    let (mut idle, mut answers) = open(&[b"\0\0", b"\0\0\0\0\0\0\0\x02\x0a", b"\0"]).await;
    answers.data().await.unwrap().unwrap();
    let (mut slow, mut ending) = open(&[b"\0\0\x10\0\0"]).await;
    let drip = async {
        loop {
            let _ = slow.send_data(Bytes::from_static(b"x"), false);
            sleep(Duration::from_millis(100)).await;
        }
    };
    let end = async {
        // The trailers come behind the gateway's acknowledgements of the frame's parts.
        while let Some(acknowledgement) = ending.data().await {
            acknowledgement.unwrap();
        }
        ending.trailers().await
    };
    let trailers = tokio::select! {
        trailers = timeout(PATIENCE, end) => trailers.expect("it is still open").unwrap().unwrap(),
        () = drip => unreachable!(),
    };
    assert_mentions(trailers["grpc-message"].to_str().unwrap(), &["arrive"]);
    // What is left of its earlier answers and acknowledgements must not pass for the next.
    while let Ok(earlier) = timeout(Duration::from_millis(200), answers.data()).await {
        earlier.expect("the idle stream has been ended").unwrap();
    }
    idle.send_data(Bytes::from_static(b"\0\0\0\0\x02\x0a\0"), false).unwrap();
    answers.data().await.unwrap().unwrap();
}

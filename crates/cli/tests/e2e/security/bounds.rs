//! What strangers and slow senders can hold on each port, and for how long.

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{peer_port::peer_address, *};

/// The header of a handshake record of 16,000 bytes.
const LONG_RECORD: &[u8] = &[0x16, 3, 1, 0x3e, 0x80];

/// Sends `start`, and then `drip` ten times a second. Returns what it was told once the replica has hung up.
async fn trickle(connection: impl AsyncRead + AsyncWrite, start: &[u8], drip: &[u8]) -> String {
    let (mut from, mut to) = tokio::io::split(connection);
    let mut answer = Vec::new();
    let send = async {
        let _ = to.write_all(start).await;
        loop {
            sleep(Duration::from_millis(100)).await;
            let _ = to.write_all(drip).await;
        }
    };
    tokio::select! {
        read = timeout(PATIENCE, from.read_to_end(&mut answer)) => drop(read.expect("it is still connected")),
        () = send => {}
    }
    String::from_utf8_lossy(&answer).into()
}

#[tokio::test]
async fn slow_senders_are_cut_off_on_both_ports_and_an_idle_stream_is_not() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 0 --workers 0").await;
    let idle = cluster.connect();
    idle.ready().await.unwrap();
    let (api, peer) = (cluster.site.address(0), peer_address(&cluster, "replica-1"));
    let tcp = async |address: &str| TcpStream::connect(address).await.unwrap();
    let token = cluster.token(Role::Client, "slow");
    let put = format!("PUT /v1/jobs/j HTTP/1.1\r\nauthorization: Bearer {token}\r\ncontent-length: 9999\r\n\r\n");
    let http2 = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    let ping = b"\0\0\x08\x06\0\0\0\0\0keepopen";

    let (.., probes, body) = tokio::join!(
        trickle(tcp(&peer).await, b"", b""),
        trickle(tcp(&peer).await, LONG_RECORD, b"x"),
        trickle(tcp(&api).await, b"", b""),
        trickle(tcp(&api).await, LONG_RECORD, b"x"),
        trickle(cluster.tls().await, b"GET /v1/status HTTP/1.1\r\nx: ", b"x"),
        trickle(cluster.tls().await, http2, ping),
        trickle(cluster.tls().await, b"", b"GET /healthz HTTP/1.1\r\n\r\n"),
        trickle(cluster.tls().await, put.as_bytes(), b" "),
    );
    assert_mentions(&probes, &["200 OK"]);
    assert_mentions(&body, &["400 Bad Request", "to arrive"]);
    assert_eq!(idle.gateway().as_deref(), Some("replica-1"));
    let huge = format!("GET /v1/status HTTP/1.1\r\nx: {}", "x".repeat(1 << 20));
    assert!(!trickle(cluster.tls().await, huge.as_bytes(), b"\r\n").await.contains("401"));
}

#[tokio::test]
async fn strangers_cannot_use_up_the_api_ports_places() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 0 --workers 0").await;
    cluster.kill("replica-1").await;
    let mut server = Command::new("setpriv");
    server.args(["--pdeathsig", "KILL", "prlimit", "--nofile=256"]).args(&cluster.node("replica-1").argv);
    let _server = Process::start(server, cluster.site.path("limited.log"));
    let early = cluster.client();
    early.enqueue(job("early")).await.unwrap();

    let mut strangers = Vec::new();
    for _ in 0..300 {
        strangers.push(TcpStream::connect(cluster.site.address(0)).await.unwrap());
    }
    // An admin's connection is tried only once.
    cluster.admin("replica-1").status().await.unwrap();
    early.retry_for(Duration::ZERO).enqueue(job("late")).await.unwrap();
}

#[tokio::test]
async fn strangers_cannot_keep_replicas_apart() {
    let mut cluster = Cluster::start("--secure --replicas 3 --shards 0 --workers 0").await;
    for name in ["replica-2", "replica-3"] {
        cluster.kill(name).await;
    }
    let (address, mut strangers) = (peer_address(&cluster, "replica-1").parse().unwrap(), JoinSet::new());
    for _ in 0..100 {
        strangers.spawn(async move {
            loop {
                let socket = TcpSocket::new_v4().unwrap();
                socket.bind("127.0.0.2:0".parse().unwrap()).unwrap();
                let _ = socket.connect(address).await.unwrap().read(&mut [0]).await;
                sleep(Duration::from_millis(5)).await;
            }
        });
    }
    sleep(Duration::from_millis(200)).await;
    cluster.restart("replica-2");
    cluster.client().enqueue(job("j")).await.unwrap();
    assert!(strangers.try_join_next().is_none());
}

#[tokio::test]
async fn a_connection_has_only_so_many_calls_and_a_call_only_so_many_headers() {
    let cluster = Cluster::start(hostile::ALONE).await;
    for (bytes, is_served) in [(15_000, true), (17_000, false)] {
        let (mut connection, mut probe) = (cluster.http2().await, hostile::request("GET", "/healthz", None));
        probe.headers_mut().insert("x", "x".repeat(bytes).parse().unwrap());
        let answer = connection.send_request(probe, true).unwrap().0.await;
        assert_eq!(answer.is_ok_and(|answer| answer.status() == 200), is_served, "with {bytes} bytes");
        assert!(!is_served || connection.current_max_send_streams() == 1024);
    }
}

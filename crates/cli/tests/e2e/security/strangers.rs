//! Callers with no token are counted before anything is kept for them, at a replica and at a gateway.

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    task::JoinSet,
};

use super::{hostile::ALONE, *};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const PROBE: &[u8] = b"\x82\x87\x04\x08/healthz\x01\x01a";
const HEALTH_CHECK: &[u8] = b"\x83\x87\x04\x1c/grpc.health.v1.Health/Check\x01\x01a\x0f\x10\x10application/grpc";

/// Each has 440 empty headers, which HPACK sends in a byte each.
fn calls(count: u32, head: &[u8], flags: u8) -> Vec<u8> {
    let block = [head, b"\x40\x01x\x00", &[0xbe; 440]].concat();
    let length = (block.len() as u32).to_be_bytes();
    let frame = |nth: u32| [&length[1..], &[1, flags], &(2 * nth + 1).to_be_bytes(), &block].concat();
    PREFACE.iter().copied().chain((0..count).flat_map(frame)).collect()
}

/// Each connection sends these bytes, and stays until the node closes it.
async fn assert_takes_little(bytes: &[u8]) {
    let cluster = Cluster::start(&format!("{ALONE} --gateways 1")).await;
    let visit = async |node| {
        let (before, mut sockets, mut open) = (cluster.usage_at(node, "VmHWM"), Vec::new(), JoinSet::new());
        for _ in 0..100 {
            sockets.push(cluster.try_tls(node).await.unwrap());
        }
        for mut socket in sockets {
            let bytes = bytes.to_vec();
            open.spawn(async move {
                socket.write_all(&bytes).await?;
                socket.flush().await?;
                socket.read_to_end(&mut Vec::new()).await
            });
        }
        open.join_all().await;
        let grown_mib = (cluster.usage_at(node, "VmHWM") - before) >> 10;
        assert!(grown_mib < 200, "{node} grew by {grown_mib} MiB");
        let client = Client::new(cluster.connect_at(node, &cluster.token(Role::Client, "shop")));
        client.enqueue(job(node)).await.unwrap();
    };
    tokio::join!(visit("replica-1"), visit("gateway-1"));
}

#[tokio::test]
async fn probes_with_many_headers_hold_little_memory() {
    assert_takes_little(&calls(1000, PROBE, END_STREAM | END_HEADERS)).await;
}

#[tokio::test]
async fn grpc_calls_with_many_headers_hold_little_memory() {
    assert_takes_little(&calls(1000, HEALTH_CHECK, END_HEADERS)).await;
}

#[tokio::test]
async fn what_strangers_have_sent_counts_between_them_and_the_fullest_make_way() {
    const BODY_BYTES: usize = 3 << 20;
    let cluster = Cluster::start(ALONE).await;
    let put =
        |bytes| format!("PUT /v1/jobs/a HTTP/1.1\r\nhost: x\r\ncontent-length: {bytes}\r\n\r\n") + &" ".repeat(bytes);
    let refusals = async |requests: String| {
        let ((mut reader, mut writer), mut answers) = (tokio::io::split(cluster.tls().await), Vec::new());
        let send = async {
            writer.write_all((requests + "GET /healthz HTTP/1.0\r\n\r\n").as_bytes()).await?;
            writer.flush().await
        };
        let _ = tokio::join!(send, reader.read_to_end(&mut answers));
        String::from_utf8_lossy(&answers).matches("HTTP/1.1 401").count()
    };
    let (large, small) = tokio::join!(refusals(put(BODY_BYTES).repeat(30)), refusals(put(1000).repeat(30)));
    assert!((1..=(64 << 20) / BODY_BYTES).contains(&large), "{large} were read");
    assert_eq!(small, 30);
}

//! Times what a link's thread does to each request before the core sees it: decoding, checking and hashing.
//!
//! `cargo run --profile=dist -p gavel-server --example intake`

use std::time::Instant;

use bytes::Bytes;
use gavel_proto::{request::Body, shard_report::PartVote, *};
use gavel_server::{decode_request, wire};
use prost::Message;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REQUESTS: usize = 200;
/// The quickest is reported, since a busy machine only ever adds time.
const ROUNDS: usize = 200;

fn letters(count: usize) -> String {
    std::iter::repeat_with(fastrand::alphanumeric).take(count).collect()
}

fn uuid7() -> String {
    format!("019a3c{:02x}-{:04x}-7abc-9def-{:012x}", fastrand::u8(..), fastrand::u16(..), fastrand::u64(..1 << 48))
}

fn transaction(key: String, parts: usize, payload: impl Fn() -> String) -> Body {
    let part = |_| Part { shard: format!("shard-{}", fastrand::u16(..600)), payload: payload().into() };
    let transaction = Some(TransactionSpec { key, parts: (0..parts).map(part).collect(), ..Default::default() });
    Body::SubmitTransaction(SubmitTransactionRequest { transaction, ..Default::default() })
}

fn stock_change(padding: usize) -> String {
    format!(r#"{{"item":"sku-{}","add":-1,"pad":"{}"}}"#, fastrand::u32(..100_000), letters(padding))
}

fn basket() -> String {
    format!("[{}]", Vec::from_iter((0..100).map(|_| stock_change(4))).join(", "))
}

fn job(bytes: usize) -> Body {
    let payload = std::iter::repeat_with(|| fastrand::u8(..)).take(bytes).collect();
    let job = Some(JobSpec { key: uuid7(), queue: "mail".into(), payload, ..Default::default() });
    Body::SubmitJob(SubmitJobRequest { job, ..Default::default() })
}

fn report() -> Body {
    let part = fastrand::u64(..1 << 20);
    let vote = Some(Vote { yes: true, detail: letters(18).into(), ..Default::default() });
    let votes = vec![PartVote { part, vote }];
    Body::ShardReport(ShardReport { position: part, votes, applied: vec![part / 2], session: 7, serial: 1 })
}

fn measure(name: &str, body: impl Fn() -> Body) {
    let encode = |id| Bytes::from(Request { id, body: Some(body()), ..Default::default() }.encode_to_vec());
    let requests = Vec::from_iter((0..REQUESTS as u64).map(encode));
    let round = |_| {
        let began = Instant::now();
        for bytes in &requests {
            let request = decode_request(bytes.clone()).and_then(|request| wire::request(request.body, "cluster"));
            std::hint::black_box(request.expect("each request is sound"));
        }
        began.elapsed()
    };
    let best = (0..ROUNDS).map(round).min().expect("there are rounds");
    println!("{name:<40} {:>7} ns", best.as_nanos() / REQUESTS as u128);
}

fn main() {
    measure("two parts of 64 bytes, a UUID", || transaction(uuid7(), 2, || stock_change(26)));
    measure("three parts of 1 KiB, a text key", || transaction(letters(20), 3, || stock_change(986)));
    measure("a part with 100 objects", || transaction(uuid7(), 1, basket));
    measure("a job of 128 bytes that are not JSON", || job(128));
    measure("a job of 16 KiB", || job(16 << 10));
    measure("a vote and an acknowledgement", report);
}

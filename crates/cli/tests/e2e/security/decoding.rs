//! Requests that are small on the wire, and would be large in memory.

use gavel_sdk::{
    Bytes,
    proto::{self, Replies, Request, Requests, inventory::Held, limits, reply, request::Body},
};
use h2::{RecvStream, SendStream, client::SendRequest};
use prost::Message;

use super::{
    hostile::{ALONE, request},
    *,
};

const EXCHANGE: &str = "/gavel.v1.Gavel/Exchange";
const SUBMIT: &str = "/gavel.v1.Gavel/SubmitTransaction";
/// Where each list is in a `Request`, by the numbers of the fields that lead to it.
const PARTS: &[u8] = &[3, 1, 2];
const JOBS: &[u8] = &[3, 1, 3];
const VOTES: &[u8] = &[9, 2];
const APPLIED: &[u8] = &[9, 3];
const QUEUES: &[u8] = &[10, 2];
const ENDINGS: &[u8] = &[11, 1];
const HELD: &[u8] = &[12, 2];

/// Puts `contents` at the end of a path of fields.
fn nest(path: &[u8], contents: &[u8]) -> Vec<u8> {
    path.iter().rev().fold(contents.to_vec(), |inner, number| {
        let mut outer = vec![number << 3 | 2];
        prost::encode_length_delimiter(inner.len(), &mut outer).unwrap();
        [outer, inner].concat()
    })
}

fn empties(list: &[u8], count: usize) -> Vec<u8> {
    let (path, field) = list.split_at(list.len() - 1);
    nest(path, &nest(field, &[]).repeat(count))
}

fn framed(message: &[u8]) -> Bytes {
    [&[0], &(message.len() as u32).to_be_bytes()[..], message].concat().into()
}

struct Attacker {
    cluster: Cluster,
    token: String,
    peak_kib: u64,
}

impl Attacker {
    async fn start(role: Role) -> Self {
        let cluster = Cluster::start(ALONE).await;
        Self { token: cluster.token(role, "mallory"), peak_kib: cluster.usage("VmHWM"), cluster }
    }

    /// Sends one message, and leaves the call open.
    async fn send(
        &self,
        on: &SendRequest<Bytes>,
        path: &str,
        message: &[u8],
    ) -> (h2::client::ResponseFuture, SendStream<Bytes>) {
        let mut connection = on.clone().ready().await.unwrap();
        let (answer, mut body) = connection.send_request(request("POST", path, Some(&self.token)), false).unwrap();
        body.send_data(framed(message), false).unwrap();
        (answer, body)
    }

    #[track_caller]
    fn assert_took_under(&self, mib: u64, what: &str) {
        let grown_mib = (self.cluster.usage("VmHWM") - self.peak_kib) >> 10;
        assert!(grown_mib < mib, "{what} took {grown_mib} MiB");
    }
}

/// The stream's next reply, given that it is a refusal, which travels alone.
async fn refusal(replies: &mut RecvStream) -> (u64, Problem) {
    match next_reply(replies).await {
        Some(proto::Reply { id, body: Some(reply::Body::Problem(problem)) }) => (id, problem),
        other => panic!("{other:?}"),
    }
}

/// Absent if the stream ends first.
pub(super) async fn next_reply(replies: &mut RecvStream) -> Option<proto::Reply> {
    let mut unread = Vec::new();
    // Frames with no items come first if the request was slow to arrive, since they acknowledge its parts.
    loop {
        let length = unread.get(1..5).map(|bytes| u32::from_be_bytes(bytes.try_into().unwrap()) as usize);
        let Some(length) = length.filter(|length| unread.len() >= 5 + length) else {
            unread.extend_from_slice(&replies.data().await?.ok()?);
            continue;
        };
        if let Some(reply) = Replies::decode(&unread[5..][..length]).unwrap().items.into_iter().next() {
            return Some(reply);
        }
        unread.drain(..5 + length);
    }
}

#[tokio::test]
async fn no_list_of_empty_entries_takes_much_memory() {
    let attacker = Attacker::start(Role::Worker).await;
    let (connection, count) = (attacker.cluster.http2().await, 2_000_000);

    let (answer, _body) = attacker.send(&connection, EXCHANGE, &empties(&[1], count)).await;
    let mut replies = answer.await.unwrap().into_body();
    // The trailers come behind any acknowledgements of the frame's parts.
    while let Some(acknowledgement) = replies.data().await {
        acknowledgement.unwrap();
    }
    let ending = replies.trailers().await.unwrap().unwrap();
    attacker.assert_took_under(100, "a frame of empty items");
    assert_eq!(ending["gavel-code"], "too_large");

    let lists = [PARTS, JOBS, VOTES, QUEUES, ENDINGS, HELD].map(|list| empties(list, count));
    for list in lists.into_iter().chain([nest(APPLIED, &vec![0; 2 * count])]) {
        // Its id comes last.
        let (answer, _body) = attacker.send(&connection, EXCHANGE, &nest(&[1], &[&list[..], &[8, 7]].concat())).await;
        let (id, problem) = refusal(answer.await.unwrap().body_mut()).await;
        attacker.assert_took_under(100, "one long list");
        assert_eq!(id, 7);
        assert_problem(&problem, Code::Invalid, &["lists", "64 parts"]);
    }
}

#[tokio::test]
async fn streams_that_read_no_answers_hold_little_more_than_they_sent() {
    let attacker = Attacker::start(Role::Viewer).await;
    let (connection, mut calls) = (attacker.cluster.http2().await, Vec::new());
    // No transaction has too many jobs, and no frame too many items. In all, it is 14 MB.
    let frame = nest(&[1], &empties(JOBS, limits::PARTS)).repeat(1000);
    for _ in 0..100 {
        calls.push(attacker.send(&connection, EXCHANGE, &frame).await);
    }
    // Each has sent all of its frame once it could send more.
    for (_, body) in &mut calls {
        body.reserve_capacity(1);
        until("the frame is read", async || body.capacity() > 0).await;
    }
    attacker.cluster.client().enqueue(job("j")).await.unwrap();
    attacker.assert_took_under(150, "a hundred streams");
}

#[tokio::test]
async fn a_stream_that_asks_and_never_reads_is_closed() {
    let attacker = Attacker::start(Role::Viewer).await;
    let (connection, reads) = (attacker.cluster.http2().await, nest(&[1, 6, 1], b"k").repeat(limits::FRAME_ITEMS));
    let hello = proto::Hello { protocol_version: proto::PROTOCOL_VERSION, ..Default::default() };
    let (_answer, mut body) = attacker.send(&connection, EXCHANGE, &nest(&[1, 2], &hello.encode_to_vec())).await;
    attacker.cluster.until_status("replica-1", "has the stream", |status| status.streams == 1).await;
    for _ in 0..400 {
        body.send_data(framed(&reads), false).unwrap();
    }
    let is_closed = |status: &proto::Status| {
        attacker.assert_took_under(300, "one stream");
        status.streams == 0
    };
    attacker.cluster.until_status("replica-1", "closes the stream", is_closed).await;
    attacker.cluster.client().enqueue(job("j")).await.unwrap();
}

#[tokio::test]
async fn unary_calls_that_are_left_open_hold_little_memory() {
    let attacker = Attacker::start(Role::Client).await;
    let (connection, mut calls) = (attacker.cluster.http2().await, Vec::new());
    for jobs in [2_000_000].into_iter().chain([10_000; 300]) {
        calls.push(attacker.send(&connection, SUBMIT, &empties(&JOBS[1..], jobs)).await);
    }
    let mut answers = Vec::new();
    for (answer, _body) in calls {
        answers.push(answer.await.unwrap());
    }
    attacker.assert_took_under(100, "open calls");
    assert!(answers.iter().all(|answer| answer.headers()["gavel-code"] == "invalid"));
}

#[tokio::test]
async fn a_json_body_takes_little_memory_and_is_not_quoted_at_length() {
    let attacker = Attacker::start(Role::Client).await;
    let (cluster, file) = (&attacker.cluster, attacker.cluster.site.path("body"));
    let cases = [
        (format!(r#"{{"parts":[{}["",0]]}}"#, r#"["",0],"#.repeat(590_000)), 400, "at most 64 parts", 70),
        (format!(r#"{{"parts":[],"{}":0}}"#, "x".repeat(4_000_000)), 400, "unknown field", 100),
        (format!(r#"{{"parts":[["s",[{}0]]]}}"#, "0,".repeat(2_000_000)), 413, "bytes", 200),
    ];
    for (body, status, words, mib) in cases {
        fs::write(&file, body).unwrap();
        let body = format!("@{}", file.display());
        let answer = cluster.curl("PUT", "/v1/transactions/k", Some(&attacker.token), &body).await;
        attacker.assert_took_under(mib, words);
        assert!(answer.1.len() < 2000, "the answer has {} bytes", answer.1.len());
        assert_eq!(answer.0, status);
        assert_mentions(&answer.1, &[words]);
    }
}

#[tokio::test]
async fn the_longest_lists_that_an_sdk_sends_are_taken_and_one_too_long_fails_alone() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let client = cluster.client();
    let widest =
        (0..limits::PARTS).fold(movement("k", &[(0, 1); limits::PARTS]), |spec, n| spec.job(job(&n.to_string())));
    let (refused, taken) = tokio::join!(
        client.transact(movement("too wide", &vec![(0, 1); 10_000])),
        client.transact(widest.clone().traceparent("x".repeat(10_000)))
    );
    assert_problem(&refused.unwrap_err().problem, Code::Invalid, &["64 parts"]);
    taken.unwrap();
    let mut grpc = proto::gavel_client::GavelClient::connect(cluster.http("replica-1").0).await.unwrap();
    let again = proto::SubmitTransactionRequest { transaction: Some(widest), ..Default::default() };
    assert!(grpc.submit_transaction(again).await.unwrap().get_ref().duplicate);

    // No session is open, so these are dropped unless they are refused.
    let vote = proto::shard_report::PartVote { part: 1, vote: Some(Default::default()) };
    let reports = proto::ShardReport::in_messages(1, vec![vote; 1000], (0..100_000).collect());
    let held = vec![Held { part: 1, transaction_key: "k".into(), voted_yes: true, ..Default::default() }; 5000];
    let queues = Vec::from_iter((0..limits::WORKER_QUEUES).map(|n| format!("queue-{n}")));
    let claim = Some(proto::Claim { name: "w".into(), ..Default::default() });
    let mut bodies = Vec::from_iter(reports.into_iter().map(Body::ShardReport));
    bodies.extend(proto::Inventory::in_messages(1, &held).into_iter().map(Body::Inventory));
    bodies.resize(limits::FRAME_ITEMS - 1, Body::WorkerReport(Default::default()));
    bodies.push(Body::OpenWorker(proto::OpenWorker { claim, queues, slots: 1, ..Default::default() }));
    let items = bodies
        .into_iter()
        .zip(1..)
        .map(|(body, id)| Request { id, lineage: 0, is_key_new: false, body: Some(body) })
        .collect();
    let mut replies = grpc.exchange(tokio_stream::once(Requests { items })).await.unwrap().into_inner();
    let first =
        until_some("it answers", async || replies.message().await.unwrap().unwrap().items.into_iter().next()).await;
    assert!(matches!(first.body, Some(reply::Body::SessionOpened(_))), "{first:?}");
    assert_eq!(first.id, limits::FRAME_ITEMS as u64);
}

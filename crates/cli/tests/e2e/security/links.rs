//! A link from a gateway that checks nothing, or that is out to do harm.

use gavel_sdk::{
    Bytes, JobSpec, JobWait,
    proto::{
        Claim, GetJobRequest, LinkHello, LinkReplies, LinkRequest, LinkRequests, OpenShard, OpenWorker, Request,
        SubmitJobRequest, claim,
        link_request::{Body, Departure, Release},
        reply, request,
    },
};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use prost::Message;
use tokio::{sync::mpsc, time::timeout};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::Streaming;

use super::{hostile::ALONE, *};

struct Link {
    requests: mpsc::UnboundedSender<LinkRequests>,
    frames: Streaming<LinkReplies>,
    unread: std::collections::VecDeque<gavel_sdk::proto::Reply>,
}

impl Link {
    async fn open(cluster: &Cluster, replica: &str, token: &str) -> Result<Self, Problem> {
        let options = cluster.options_with(cluster.credentials().token(token).unwrap());
        let (requests, sent) = mpsc::unbounded_channel();
        let frames = options.grpc(&cluster.http(replica).0, PATIENCE)?.link(UnboundedReceiverStream::new(sent)).await?;
        Ok(Self { requests, frames: frames.into_inner(), unread: Default::default() })
    }

    async fn greeted(cluster: &Cluster, replica: &str) -> Self {
        let link = Self::open(cluster, replica, &cluster.token(Role::Gateway, "g")).await.unwrap();
        link.send([item(1, Body::Hello(hello(cluster)))]);
        link
    }

    fn send(&self, items: impl IntoIterator<Item = LinkRequest>) {
        // The replica may have ended the link already.
        let _ = self.requests.send(LinkRequests { items: items.into_iter().collect() });
    }

    /// The next reply, or why the link has ended.
    async fn next(&mut self) -> Result<reply::Body, Problem> {
        while self.unread.is_empty() {
            let frame = timeout(PATIENCE, self.frames.message()).await.expect("the replica says nothing")?;
            let frame = frame.expect("the link has ended with no reason");
            self.unread.extend(frame.items.into_iter().map(|item| item.decoded().unwrap()));
        }
        Ok(self.unread.pop_front().unwrap().body.unwrap())
    }

    async fn refusal(&mut self, request: LinkRequest) -> Problem {
        self.send([request]);
        self.next_refusal().await
    }

    async fn next_refusal(&mut self) -> Problem {
        match self.next().await.unwrap() {
            reply::Body::Problem(problem) => problem,
            other => panic!("it was not refused: {other:?}"),
        }
    }

    async fn end(mut self) -> Problem {
        loop {
            if let Err(why) = self.next().await {
                return why;
            }
        }
    }
}

fn hello(cluster: &Cluster) -> LinkHello {
    let cluster = cluster.authority().cluster().into();
    LinkHello {
        release: "test".into(),
        newest_cluster_version: 7,
        lowest_version: 1,
        highest_version: 1000,
        cluster,
        name: "g".into(),
        address: "127.0.0.1:1".into(),
        zone: String::new(),
    }
}

fn item(id: u64, body: Body) -> LinkRequest {
    LinkRequest { id, body: Some(body), ..Default::default() }
}

fn relayed(id: u64, token: Option<&str>, body: request::Body) -> LinkRequest {
    let encoded = Request { id: 0, lineage: 0, is_key_new: false, body: Some(body) }.encode_to_vec();
    LinkRequest { token: token.map(Into::into), ..item(id, Body::Request(encoded.into())) }
}

fn submit(job: JobSpec) -> request::Body {
    request::Body::SubmitJob(SubmitJobRequest { job: Some(job), ..Default::default() })
}

fn read(key: &str) -> request::Body {
    request::Body::GetJob(GetJobRequest { key: key.into(), ..Default::default() })
}

fn claim_shard(name: &str) -> request::Body {
    let claim = Claim { name: name.into(), incarnation: 1, serial: 1, intent: None };
    request::Body::OpenShard(OpenShard { claim: Some(claim), receipts: Some(Default::default()), ..Default::default() })
}

#[tokio::test]
async fn only_a_gateways_token_opens_a_link_and_only_in_its_own_name() {
    let cluster = Cluster::start(ALONE).await;
    for role in Role::ALL.into_iter().filter(|&role| role != Role::Gateway) {
        let refusal = Link::open(&cluster, "replica-1", &cluster.token(role, "g")).await.err().unwrap();
        assert_problem(&refusal, Code::Forbidden, &["a token for gateway"]);
    }
    assert_problem(&Link::open(&cluster, "replica-1", "a.b.c").await.err().unwrap(), Code::Unauthenticated, &[]);

    let link = Link::open(&cluster, "replica-1", &cluster.token(Role::Gateway, "other")).await.unwrap();
    link.send([item(1, Body::Hello(hello(&cluster)))]);
    assert_problem(&link.end().await, Code::Forbidden, &[r#"for the gateway "other", not g"#]);
}

#[tokio::test]
async fn a_replica_enforces_tokens_roles_names_and_revocation_that_a_gateway_does_not() {
    let cluster = Cluster::start(ALONE).await;
    let mut link = Link::greeted(&cluster, "replica-1").await;
    let [viewer, gateway] = [Role::Viewer, Role::Gateway].map(|role| cluster.token(role, "g"));
    let [client, shard] =
        [Role::Client, Role::Shard].map(|role| cluster.authority().sign_token(role, "s", None).unwrap());
    let attempts = [
        (None, submit(job("j")), Code::Unauthenticated),
        (Some("a.b.c"), submit(job("j")), Code::Unauthenticated),
        (Some(&*viewer), submit(job("j")), Code::Forbidden),
        (Some(&gateway), read("j"), Code::Forbidden),
        (Some(&client.text), claim_shard("s"), Code::Forbidden),
        (Some(&shard.text), claim_shard("another"), Code::Forbidden),
        (Some(&client.text), submit(job("")), Code::Invalid),
        (None, read("j"), Code::NotFound),
    ];
    for (id, (token, body, code)) in (2..).zip(attempts) {
        assert_problem(&link.refusal(relayed(id, token, body)).await, code, &[]);
    }

    let garbled = item(50, Body::Request(Bytes::from_static(&[0xff; 8])));
    assert_problem(&link.refusal(garbled).await, Code::Invalid, &[]);

    // The link goes on using the client's token without showing it again.
    cluster.admin("replica-1").revoke_token(&client.claims.id).await.unwrap();
    let mut id = 100;
    until("the token is refused", async || {
        id += 1;
        link.refusal(relayed(id, None, read("j"))).await.code() == Code::Unauthenticated
    })
    .await;

    link.send([relayed(id + 1, Some(&shard.text), claim_shard("s"))]);
    assert!(matches!(link.next().await, Ok(reply::Body::SessionOpened(_))));
    cluster.admin("replica-1").revoke_token(&shard.claims.id).await.unwrap();
    let refusal = loop {
        if let reply::Body::Problem(problem) = link.next().await.unwrap() {
            break problem;
        }
    };
    assert_problem(&refusal, Code::Unauthenticated, &["revoked"]);
    until("its session is detached", async || cluster.admin("replica-1").shards().await.unwrap()[0].replica.is_none())
        .await;
}

#[tokio::test]
async fn a_malformed_link_is_ended_with_a_reason() {
    let cluster = Cluster::start(ALONE).await;
    let (gateway, client) = (cluster.token(Role::Gateway, "*"), cluster.token(Role::Client, "c"));
    let good = hello(&cluster);
    let greet = |hello| item(1, Body::Hello(hello));
    let call = |id| relayed(id, Some(&client), read("j"));
    let cases = [
        (vec![call(1)], "must begin with a hello"),
        (vec![greet(good.clone()), greet(good.clone())], "only one"),
        (vec![greet(LinkHello { lowest_version: 999, ..good.clone() })], "upgrade the older side"),
        // 0.1.0's gateway would drop the fields that replies have gained.
        (vec![greet(LinkHello { highest_version: 1, ..good.clone() })], "upgrade the older side"),
        (vec![greet(LinkHello { newest_cluster_version: 6, ..good.clone() })], "from before 0.4.0"),
        (vec![greet(LinkHello { cluster: "another".into(), ..good.clone() })], "another"),
        (vec![greet(LinkHello { name: String::new(), ..good.clone() })], "name"),
        (vec![greet(LinkHello { address: "x".repeat(1000), ..good.clone() })], "address"),
        (vec![greet(good.clone()), call(5), call(5)], "id 5"),
        (vec![greet(good.clone()), call(5), call(4)], "id 4"),
        ([greet(good.clone())].into_iter().chain((2..5000).map(call)).collect(), "4096"),
    ];
    for (items, why) in cases {
        let link = Link::open(&cluster, "replica-1", &gateway).await.unwrap();
        link.send(items);
        let problem = link.end().await;
        assert!(matches!(problem.code(), Code::Invalid | Code::TooLarge), "{problem}");
        assert_mentions(&problem.detail, &[why]);
    }

    let garbage: [&[u8]; 3] =
        [&[0, 0, 0, 0, 3, 0xff, 0xff, 0xff], &[0, 0, 0, 0, 4, 0x0a, 2, 0xff, 0xff], &[0, 0xff, 0, 0, 0]];
    for bytes in garbage {
        let mut head = hostile::request("POST", "/gavel.v1.Gavel/Link", Some(&gateway));
        head.headers_mut().insert("content-type", "application/grpc".parse().unwrap());
        let (response, mut body) = cluster.http2().await.send_request(head, false).unwrap();
        body.send_data(Bytes::from_static(bytes), false).unwrap();
        let trailers = timeout(PATIENCE, response.await.unwrap().body_mut().trailers()).await.unwrap();
        let problem = Problem::from(tonic::Status::from_header_map(&trailers.unwrap().unwrap()).unwrap());
        assert!(matches!(problem.code(), Code::Invalid | Code::TooLarge), "{problem}");
    }

    cluster.client().enqueue(job("afterwards")).await.unwrap();
    cluster.until_status("replica-1", "has forgotten them all", |status| status.gateways.is_empty()).await;
}

#[tokio::test]
async fn calls_far_beyond_the_window_are_refused() {
    const CALLS: u64 = 45;
    // With the usual timeout, the leader would step down before so much had arrived.
    let options = "--secure --replicas 3 --shards 0 --workers 0 -- --window-mib 1 --failure-timeout 3s";
    let cluster = Cluster::start(options).await;
    let (leader, followers) = cluster.roles().await;
    let mut link = Link::greeted(&cluster, &leader).await;
    let token = cluster.token(Role::Client, "c");

    // Timed: a leader that commits nothing holds them for only 1.2 s. So they are made beforehand.
    let call = |id| relayed(2 + id, Some(&token), submit(JobSpec::new("q", vec![0; 1_000_000]).key("k")));
    let calls = Vec::from_iter((0..CALLS).map(call));

    // So that none can be saved, and make room for the next.
    followers.iter().for_each(|name| cluster.signal(name, SIGSTOP));
    calls.into_iter().for_each(|call| link.send([call]));
    assert_problem(&link.next_refusal().await, Code::Overloaded, &["too many requests in hand"]);
    followers.iter().for_each(|name| cluster.signal(name, SIGCONT));

    for _ in 1..CALLS {
        link.next().await.unwrap();
    }
    cluster.client().enqueue(job("afterwards")).await.unwrap();
    cluster.until_converged().await;
}

#[tokio::test]
async fn a_link_that_is_never_read_is_closed_while_others_are_served() {
    let cluster = Cluster::start(ALONE).await;
    let link = Link::greeted(&cluster, "replica-1").await;
    let token = cluster.token(Role::Client, "c");
    link.send([relayed(2, Some(&token), read("j"))]);
    cluster.until_status("replica-1", "lists it", |status| status.gateways.len() == 1).await;

    let (client, key) = (cluster.client(), "k".repeat(100));
    let mut ids = 3..;
    until("the link is closed", async || {
        for _ in 0..5 {
            link.send(ids.by_ref().take(4000).map(|id| relayed(id, None, read(&key))));
        }
        client.enqueue(JobSpec::new("q", "")).await.unwrap();
        cluster.until_serving("replica-1").await.gateways.is_empty()
    })
    .await;

    assert!(cluster.usage("VmHWM") < 1 << 20, "it has used {} KiB", cluster.usage("VmHWM"));

    // Its unread replies are still held, and must leave room for another link's largest burst.
    const WAITERS: u64 = 8000;
    let mut honest = Link::greeted(&cluster, "replica-1").await;
    client.enqueue(job("awaited")).await.unwrap();
    let wait = GetJobRequest { key: "awaited".into(), wait: JobWait::Finished.into(), wait_ms: Some(u32::MAX.into()) };
    for id in 0..WAITERS {
        honest.send([relayed(2 + id, Some(&token), request::Body::GetJob(wait.clone()))]);
    }
    assert_problem(&honest.refusal(relayed(2 + WAITERS, None, read("absent"))).await, Code::NotFound, &[]);
    client.cancel_job("awaited").await.unwrap();
    for _ in 0..WAITERS {
        assert!(matches!(honest.next().await.unwrap(), reply::Body::Job(_)));
    }

    assert_mentions(&link.end().await.detail, &["closed the link", "not being read"]);
    client.enqueue(job("afterwards")).await.unwrap();
}

#[tokio::test]
async fn a_participants_id_cannot_be_taken_over_by_another_token() {
    let cluster = Cluster::start(ALONE).await;
    let mut link = Link::greeted(&cluster, "replica-1").await;
    let [victim, other] = ["victim", "other"].map(|name| cluster.token(Role::Shard, name));
    let claim = Claim { name: "other".into(), incarnation: 1, serial: 1, intent: Some(claim::Intent::Resume(999)) };
    let hopeless = request::Body::OpenShard(OpenShard {
        claim: Some(claim),
        receipts: Some(Default::default()),
        ..Default::default()
    });
    link.send([
        relayed(7, Some(&victim), claim_shard("victim")),
        item(7, Body::Release(Release {})),
        relayed(7, Some(&other), hopeless),
    ]);
    assert_problem(&link.next_refusal().await, Code::Unauthenticated, &["released"]);

    // Once a later claim has been granted, the victim's has been too, and to nobody.
    link.send([relayed(8, Some(&other), claim_shard("other"))]);
    assert!(matches!(link.next().await, Ok(reply::Body::SessionOpened(opened)) if opened.session == 2));
}

#[tokio::test]
async fn a_gateways_token_has_only_so_many_links_and_takes_none_from_another() {
    let cluster = Cluster::start(ALONE).await;
    let mut honest = Link::greeted(&cluster, "replica-1").await;
    let client = cluster.token(Role::Client, "c");
    assert_problem(&honest.refusal(relayed(2, Some(&client), read("j"))).await, Code::NotFound, &[]);

    let thief = cluster.token(Role::Gateway, "thief-*");
    let open = async |name: String| {
        let mut link = Link::open(&cluster, "replica-1", &thief).await.unwrap();
        link.send([item(1, Body::Hello(LinkHello { name, ..hello(&cluster) }))]);
        assert_problem(&link.refusal(relayed(2, None, read("j"))).await, Code::Unauthenticated, &[]);
        link
    };
    for (count, names) in [(5, 1), (256, 256)] {
        let mut links = Vec::new();
        for n in 0..count {
            links.push(open(format!("thief-{count}-{}", n % names)).await);
        }
        assert_problem(&links.remove(0).end().await, Code::Overloaded, &["a newer link"]);
    }
    assert_problem(&honest.refusal(relayed(3, None, read("j"))).await, Code::NotFound, &[]);
}

#[tokio::test]
async fn a_link_that_leaves_large_answers_unread_costs_others_none() {
    const WAITERS: u64 = 4400;
    static RESULT: [u8; 65_000] = [b'1'; 65_000];
    let cluster = Cluster::start(ALONE).await;
    let token = cluster.token(Role::Client, "c");
    cluster.client().enqueue(job("awaited")).await.unwrap();
    let mut paused = Link::greeted(&cluster, "replica-1").await;
    let wait = GetJobRequest { key: "awaited".into(), wait: JobWait::Finished.into(), wait_ms: Some(u32::MAX.into()) };
    for id in 0..WAITERS {
        paused.send([relayed(2 + id, Some(&token), request::Body::GetJob(wait.clone()))]);
    }
    assert_problem(&paused.refusal(relayed(2 + WAITERS, None, read("absent"))).await, Code::NotFound, &[]);

    let mut worker = ManualWorker::start(&cluster.connect_with(&cluster.token(Role::Worker, "*")), &["default"], 1);
    worker.next().await.succeed(str::from_utf8(&RESULT).unwrap());
    let finished = async || cluster.admin("replica-1").status().await.unwrap().open_jobs == 0;
    until("the job has finished", finished).await;
    let (status, _) = cluster.curl("GET", "/v1/jobs/awaited", Some(&token), "").await;
    assert_eq!(status, 200);
}

#[tokio::test]
async fn only_a_workers_own_token_and_latest_claim_say_that_it_has_gone() {
    let cluster = Cluster::start(&format!("{ALONE} -- --worker-lease 60s")).await;
    let mut link = Link::greeted(&cluster, "replica-1").await;
    let [own, other] = ["w", "other"].map(|name| cluster.token(Role::Worker, name));
    let claim = Some(Claim { name: "w".into(), incarnation: 1, serial: 2, intent: None });
    let open = OpenWorker { claim, queues: vec!["default".into()], slots: 10, ..Default::default() };
    link.send([relayed(2, Some(&own), request::Body::OpenWorker(open))]);
    let Ok(reply::Body::SessionOpened(opened)) = link.next().await else { panic!("it was not granted") };

    let mut link = Link::greeted(&cluster, "replica-1").await;
    let [gateway, client] = [Role::Gateway, Role::Client].map(|role| cluster.token(role, "*"));
    for (id, (token, serial, is_believed)) in
        (2..).step_by(2).zip([(&gateway, 2, false), (&other, 2, false), (&own, 1, false), (&own, 2, true)])
    {
        let departure = item(id, Body::Departure(Departure { session: opened.session, serial }));
        link.send([LinkRequest { token: Some(token.clone()), ..departure }]);
        link.send([relayed(id + 1, Some(&client), submit(job(&id.to_string())))]);
        while !matches!(link.next().await.unwrap(), reply::Body::Job(_)) {}
        let attempts = cluster.client().get_job(&id.to_string()).await.unwrap().attempts;
        assert_eq!(attempts, u32::from(!is_believed), "after item {id}");
    }
}

#[tokio::test]
async fn a_token_that_repeats_the_key_of_a_large_record_has_only_its_share_of_the_key_store() {
    const REPEATS: u64 = 100;
    let cluster = Cluster::start(ALONE).await;
    let mut worker = ManualWorker::start(&cluster.connect_with(&cluster.token(Role::Worker, "*")), &["default"], 1);
    cluster.client().enqueue(JobSpec::new("default", vec![b'1'; 1_000_000]).key("big").at_most_once()).await.unwrap();
    worker.next().await.fail("no");
    cluster.client().wait_for_job("big", JobWait::Finished).await.unwrap();

    let mut link = Link::greeted(&cluster, "replica-1").await;
    let [greedy, honest] = ["greedy", "honest"].map(|name| cluster.token(Role::Client, name));
    let repeats = (0..REPEATS).map(|n| relayed(2 + n, Some(&greedy), submit(job("big"))));
    link.send(repeats.chain([relayed(2 + REPEATS, Some(&honest), submit(job("new")))]));
    let mut answers = Vec::new();
    for _ in 0..=REPEATS {
        answers.push(if let reply::Body::Problem(why) = link.next().await.unwrap() { Some(why.code()) } else { None });
    }
    let count = |answer| answers.iter().filter(|&&it| it == answer).count();
    assert_eq!([Some(Code::KeyReused), Some(Code::Overloaded), None].map(count), [34, 66, 1]);
    assert_problem(&link.refusal(relayed(200, Some(&greedy), submit(job("big")))).await, Code::KeyReused, &[]);
}

//! Gateways that run by themselves: what they serve, and what their callers see when things fail.

mod fake_replica;

use std::{
    cell::Cell,
    fs,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use gavel_sdk::{
    Client, Code, Connection, JobSpec, JobState, JobWait, Options, Problem, StreamEvent, TransactionState,
    TransactionWait,
    proto::{GetClusterRequest, LinkRequests, ListJobsRequest},
};
use gavel_trust::{Authority, Holder};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP, SIGTERM};
use reqwest::Method;
use serde_json::json;
use tokio::{io::AsyncReadExt, net::TcpStream};

use crate::harness::*;

const ERRORS_WITHIN: Duration = Duration::from_secs(2);
const RESUMES_WITHIN: Duration = Duration::from_secs(5);

impl Cluster {
    /// The replica that a gateway sends its work to, once that is a follower, which it then has no reason to leave.
    async fn home_of(&self, gateway: &str) -> String {
        let is_settled = |status: &gavel_sdk::proto::Status| status.unavailable.is_none() && !status.leader.is_empty();
        let status =
            self.until_status(gateway, "has a follower as its home", |it| is_settled(it) && it.name != it.leader);
        status.await.name
    }

    pub async fn metric(&self, node: &str, series: &str) -> Option<f64> {
        let page = self.http(node).get("/metrics").await.text;
        page.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
    }

    async fn cli_at(&self, node: &str, line: &str) -> Run {
        self.cli(&format!("{line} --endpoints {}", self.http(node).0)).await
    }
}

/// Commits one transaction after another, each adding 1 on both shards, and counts them. Any error fails the test.
async fn keep_committing(client: &Client, done: &Cell<u64>, should_stop: &Cell<bool>) {
    while !should_stop.get() {
        let started = Instant::now();
        let outcome = client.transact(movement("", &[(0, 1), (1, 1)])).await.unwrap();
        assert!(started.elapsed() < RESUMES_WITHIN, "{:?}", started.elapsed());
        assert_eq!(outcome.state(), TransactionState::Committed);
        done.set(done.get() + 1);
    }
}

async fn until_it_grows(count: &Cell<u64>) {
    let before = count.get();
    until("more calls are answered", async || count.get() > before + 5).await;
}

#[tokio::test]
async fn a_cancellation_that_a_paused_home_holds_does_not_end_a_later_job() {
    let cluster = Cluster::start("--replicas 3 --gateways 1 --shards 0 --workers 0").await;
    let (home, http) = (cluster.home_of("gateway-1").await, cluster.http("gateway-1"));
    cluster.signal(&home, SIGSTOP);
    until("it is not found", async || http.send(Method::POST, "/v1/jobs/j/cancel", "").await.status == 404).await;
    let job = || http.put("/v1/jobs/j", json!({"queue": "q", "payload": 1}));
    until("it is saved", async || job().await.status == 200).await;

    cluster.signal(&home, SIGCONT);
    cluster.until_serving(&home).await;
    let job = cluster.client().deadline(Duration::from_secs(2)).wait_for_job("j", JobWait::Finished).await;
    assert_eq!(job.unwrap().state(), JobState::Waiting);
}

#[tokio::test]
async fn dev_starts_gateways_which_serve_what_a_replica_does_apart_from_admin_calls() {
    let cluster = Cluster::start("--replicas 1 --gateways 2 --shards 1 --workers 1").await;
    let (node, http) = (cluster.node("gateway-2"), cluster.http("gateway-2"));
    assert_eq!((node.kind.as_str(), node.argv[1].as_str(), &node.data), ("gateway", "gateway", &None));
    assert_eq!(cluster.metric("replica-1", "gavel_gateway_streams").await, Some(0.0), "participants use the gateways");

    http.put("/v1/transactions/t?wait=applied", movement_json(&[(0, 1)])).await.with_status(200);
    let slow = json!({"queue": "slow", "payload": 1, "max_attempts": 1});
    http.put("/v1/jobs/a%2Fb", slow).await.with_status(200);
    let endpoint = format!("--endpoints={}", http.0);
    let mut worker =
        Process::start(gavel(["worker", "--queue=slow", &endpoint, "--", "false"]), cluster.site.path("w.log"));
    assert_eq!(http.get("/v1/jobs/a%2Fb?wait=finished").await.with_status(200)["state"], "failed");
    // The retry below must stay open, or a second one would follow the chain and be no duplicate.
    worker.signal(SIGTERM);
    worker.exit().await;

    let same = ["/v1/jobs?state=failed", "/v1/jobs/a%2Fb/history", "/v1/transactions/t/history", "/v1/queues", "/"];
    let refused = ["/v1/jobs?state=odd", "/v1/jobs/absent/history", "/v1/odd"];
    for (paths, is_found) in [(&same[..], true), (&refused[..], false)] {
        for path in paths {
            let (relayed, direct) = (http.get(path).await, cluster.http("replica-1").get(path).await);
            assert_eq!(relayed.status == 200, is_found, "{path}: {relayed:?}");
            assert_eq!((relayed.status, &relayed.text), (direct.status, &direct.text), "{path}");
            assert_eq!(relayed.headers["content-type"], direct.headers["content-type"], "{path}");
        }
    }
    for path in ["/v1/cluster", "/v1/activity", "/v1/epochs", "/v1/shards", "/v1/workers", "/v1/transactions"] {
        http.get(path).await.with_status(200);
    }
    let admin = cluster.admin("gateway-2");
    let failed = ListJobsRequest { state: JobState::Failed.into(), ..Default::default() };
    assert_eq!(admin.list_jobs(failed.clone()).await.unwrap().jobs[0].key, "a/b");
    assert_eq!(http.send(Method::POST, "/v1/jobs/a%2Fb/retry", "").await.with_status(200)["key"], "a/b.retry");
    let oversized = http.send(Method::POST, "/v1/jobs/a%2Fb/retry", "x".repeat(100_000)).await;
    oversized.is_problem(413, "too_large", &["at most"]);

    assert_eq!(admin.list_jobs(failed).await.unwrap().jobs, [], "a job leaves the list once it is retried");
    assert_eq!(admin.job_history("absent").await.unwrap_err().code(), Code::NotFound);
    assert!(admin.retry_job("a/b", None).await.unwrap().duplicate);
    for (line, word) in [("cluster shards", "shard-0"), ("txn history t", "Committed"), ("queue workers", "worker-0")] {
        assert_mentions(&cluster.cli_at("gateway-2", line).await.exits(0).stdout, &[word]);
    }

    cluster.cli_at("gateway-2", "cluster lead replica-1").await.complains(2, &["this is a gateway", "ask a replica"]);
    let mut grpc = Options::new([""; 0]).grpc(&http.0, PATIENCE).unwrap();
    let link = Problem::from(grpc.link(tokio_stream::pending::<LinkRequests>()).await.unwrap_err());
    for refusal in [link, admin.audit().await.unwrap_err(), admin.backup(false).await.unwrap_err()] {
        assert_eq!(refusal.code(), Code::Invalid);
        assert_mentions(&refusal.detail, &["ask a replica"]);
    }
    let both = format!("{},{}", http.0, cluster.http("replica-1").0);
    cluster.cli(&format!("cluster lead replica-1 --endpoints {both}")).await.exits(0);
}

#[tokio::test]
async fn no_caller_sees_an_error_when_its_gateways_home_and_then_the_leader_are_killed() {
    let cluster = Cluster::start("--replicas 5 --gateways 1 --shards 2 --workers 0").await;
    let (client, http) = (cluster.client_of("gateway-1").retry_for(Duration::ZERO), cluster.http("gateway-1"));
    client.connection().ready().await.unwrap();
    let [by_sdk, by_http, listed] = [0; 3].map(Cell::new);
    let should_stop = Cell::new(false);

    let put = async {
        while !should_stop.get() {
            let path = format!("/v1/transactions/http-{}", by_http.get());
            assert_eq!(http.put(&path, movement_json(&[(0, 1), (1, 1)])).await.with_status(200)["state"], "committed");
            by_http.set(by_http.get() + 1);
        }
    };
    let list = async {
        while !should_stop.get() {
            http.get("/v1/jobs?state=failed").await.with_status(200);
            listed.set(listed.get() + 1);
        }
    };
    let all_progress = async || {
        for count in [&by_sdk, &by_http, &listed] {
            until_it_grows(count).await;
        }
    };
    let faults = async {
        let home = cluster.home_of("gateway-1").await;
        all_progress().await;
        cluster.kill(&home).await;
        all_progress().await;
        cluster.kill(&cluster.roles().await.0).await;
        all_progress().await;
        should_stop.set(true);
    };
    tokio::join!(keep_committing(&client, &by_sdk, &should_stop), put, list, faults);

    let expected = (by_sdk.get() + by_http.get(), 0);
    until("each took effect once", async || [cluster.stock(0).await, cluster.stock(1).await] == [expected; 2]).await;
    assert!(cluster.metric("gateway-1", r#"gavel_gateway_home_changes_total{why="failed"}"#).await >= Some(1.0));
}

#[tokio::test]
async fn without_a_majority_errors_come_in_time_on_the_open_connection_and_the_status_always_answers() {
    static ADOPTED: AtomicU64 = AtomicU64::new(0);
    let cluster = Cluster::start("--replicas 3 --gateways 1 --shards 0 --workers 0").await;
    let http = cluster.http("gateway-1");
    let count = |event| _ = ADOPTED.fetch_add(u64::from(event == StreamEvent::Adopted), Relaxed);
    let options = Options { fixed_endpoints: true, stream_tap: Some(Arc::new(count)), ..Options::new([&http.0]) };
    let client = Client::new(Connection::with_options(options).unwrap()).retry_for(Duration::ZERO);
    client.connection().ready().await.unwrap();
    client.enqueue(job("before")).await.unwrap();
    let home = cluster.home_of("gateway-1").await;
    let others: Vec<_> = cluster.replicas().into_iter().filter(|name| *name != home).collect();

    // First the home is left alone, and then it goes too. A pause closes no socket, so only timeouts can tell.
    for (round, paused) in [others, vec![home]].iter().enumerate() {
        paused.iter().for_each(|name| cluster.signal(name, SIGSTOP));
        let started = Instant::now();
        let path = format!("/v1/jobs/http-{round}");
        let (by_sdk, by_http, listing, status) = tokio::join!(
            client.enqueue(job(&format!("sdk-{round}"))),
            http.put(&path, json!({"queue": "q", "payload": 1})),
            http.get("/v1/jobs?state=failed"),
            http.get("/v1/status"),
        );
        assert!(started.elapsed() < ERRORS_WITHIN, "{:?}", started.elapsed());
        assert!(matches!(by_sdk.unwrap_err().code(), Code::NoQuorum | Code::OutcomeUnknown));
        assert!(matches!(by_http.status, 503 | 504), "{by_http:?}");
        listing.is_problem(503, "no_quorum", &[]);
        assert_eq!(status.with_status(200)["gateway"], "gateway-1");
        // The client goes on dialling, since its one address could be a balancer's, and each dial counts for a moment.
        let streams = async || cluster.metric("gateway-1", "gavel_gateway_streams").await.filter(|&count| count < 2.0);
        assert_eq!(until_some("no dial is under way", streams).await, 1.0);
        assert_eq!(ADOPTED.load(Relaxed), 1, "it keeps the stream that it had");
    }

    let status = http.get("/v1/status").await.with_status(200);
    assert_eq!((&status["role"], &status["unavailable"]["code"]), (&json!("recovering"), &json!("no_quorum")));
    http.get("/healthz").await.with_status(200);
    // It repeats the home's last refusal until that link has timed out.
    let asked_at = Instant::now();
    until("it says that it is cut off", async || {
        let words: &[&str] = if asked_at.elapsed().as_secs() >= 1 { &["cannot reach any replica"] } else { &[] };
        let answer = http.get("/readyz").await;
        answer.is_problem(503, "no_quorum", words);
        answer.text.contains("cannot reach any replica")
    })
    .await;
    assert_eq!(cluster.metric("gateway-1", "gavel_gateway_serving").await, Some(0.0));
    cluster.cli_at("gateway-1", "cluster status").await.complains(6, &["cannot reach any replica"]);

    cluster.replicas().iter().for_each(|name| cluster.signal(name, SIGCONT));
    until("the same client is served again", async || client.enqueue(job("after")).await.is_ok()).await;
}

/// A replica that has just started lists only itself.
#[tokio::test]
async fn a_gateway_remembers_the_replicas_that_a_lone_one_does_not_list() {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let (id, listen) = (cluster.until_serving("replica-1").await.cluster, cluster.site.address(51));
    let only = cluster.site.address(0);
    let command = gavel(["gateway", "--name", "g", "--cluster", &id, "--listen", &listen, "--replicas", &only]);
    let _gateway = Process::start(command, cluster.site.path("gateway.log"));
    until("it listens", async || TcpStream::connect(&listen).await.is_ok()).await;
    let http = Http(format!("http://{listen}"));
    let links = async || http.get("/metrics").await.text.matches("\ngavel_gateway_link_serving{").count();
    until("it has a link to each", async || links().await == 3).await;

    for name in cluster.replicas() {
        cluster.kill(&name).await;
    }
    until("it has no link", async || links().await == 0).await;
    cluster.restart("replica-1");
    until("it has a link to the first", async || links().await == 1).await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    cluster.kill("replica-1").await;

    cluster.restart("replica-2");
    cluster.restart("replica-3");
    cluster.until_serving("replica-2").await;
    let since = Instant::now();
    until("it serves", async || http.get("/readyz").await.status == 200).await;
    assert!(since.elapsed() < RESUMES_WITHIN, "{:?}", since.elapsed());
}

#[tokio::test]
async fn stopping_each_gateway_in_turn_reaches_no_sdk_caller() {
    let mut cluster = Cluster::start("--replicas 1 --gateways 2 --shards 2 --workers 1").await;
    let gateways = ["gateway-1", "gateway-2"];
    let client = Client::new(connect_only_to(gateways.map(|name| cluster.http(name).0))).retry_for(Duration::ZERO);
    client.connection().ready().await.unwrap();
    let (done, should_stop) = (Cell::new(0), Cell::new(false));

    let restarts = async {
        for name in gateways {
            // Nothing retries this one, so it is answered only if the gateway sees its calls through.
            let (http, path) = (cluster.http(name), format!("/v1/jobs/{name}?wait=finished&wait_ms=1500"));
            let stop = async {
                until("it is waiting", async || client.get_job(name).await.is_ok()).await;
                cluster.signal(name, SIGTERM);
            };
            tokio::join!(http.put(&path, json!({"queue": "unserved", "payload": 1})), stop).0.with_status(202);
            cluster.until_gone(name).await;
            until_it_grows(&done).await;
            cluster.restart(name);
            cluster.until_serving(name).await;
        }
        should_stop.set(true);
    };
    // It waits for longer than either gateway lives, and so is the one call that must be sent again.
    let retrying = Client::new(client.connection().clone());
    let waiting = async {
        let spec = movement("first", &[(0, 1), (1, 1)]).job(JobSpec::new("late", "").key("waited-for").delay(PATIENCE));
        client.submit_transaction(spec, TransactionWait::Applied).await.unwrap();
        let cancel = async {
            until("the restarts are over", async || should_stop.get()).await;
            client.cancel_job("waited-for").await.unwrap();
        };
        tokio::join!(retrying.wait_for_job("waited-for", JobWait::Finished), cancel).0.unwrap()
    };
    let (_, waited_for, ()) = tokio::join!(restarts, waiting, keep_committing(&client, &done, &should_stop));

    assert_eq!(waited_for.state(), JobState::Cancelled);
    until("each took effect once", async || cluster.stock(0).await == (done.get() + 1, 0)).await;
    assert_eq!(client.submit_job(job("j"), JobWait::Finished).await.unwrap().state(), JobState::Succeeded);
}

#[tokio::test]
async fn the_status_the_metrics_and_the_console_show_each_gateway_and_one_that_falls_silent() {
    let cluster = Cluster::start("--replicas 3 --gateways 2 --shards 0 --workers 0").await;
    let client = cluster.client_of("gateway-1");
    client.enqueue(job("j")).await.unwrap();
    let address = cluster.http("gateway-1").0.replace("http://", "");

    // The leader is home to neither, so it can know of their homes only from the other replicas.
    let (leader, _) = cluster.roles().await;
    let mut grpc = Options::new([""; 0]).grpc(&cluster.http(&leader).0, PATIENCE).unwrap();
    let home = until_some("the leader shows the gateway's home", async || {
        let home = cluster.home_of("gateway-1").await;
        let view = grpc.get_cluster(GetClusterRequest {}).await.unwrap().into_inner();
        view.gateways.first().filter(|it| it.home.as_ref() == Some(&home) && it.streams == 1).map(|_| home)
    })
    .await;
    let listed = cluster.http(&leader).get("/v1/status").await.with_status(200)["gateways"].take();
    assert_eq!((&listed[0]["address"], &listed[1]["name"]), (&json!(address), &json!("gateway-2")));
    assert_eq!(cluster.metric(&leader, "gavel_linked_gateways").await, Some(2.0));
    assert_eq!(cluster.metric("gateway-1", "gavel_gateway_streams").await, Some(1.0));
    assert!(
        cluster.metric("gateway-1", &format!("gavel_gateway_link_delay_seconds{{replica={home:?}}}")).await > Some(0.0)
    );
    // This comes from another replica, which hears of the home in its own time.
    let printed = until_some("the other gateway shows it too", async || {
        let printed = cluster.cli_at("gateway-2", "cluster status").await.exits(0).stdout;
        printed.lines().any(|row| row.starts_with("gateway-1") && row.contains("serving")).then_some(printed)
    })
    .await;
    let row = printed.lines().find(|row| row.starts_with("gateway-1")).unwrap();
    assert_mentions(row, &[&address, "serving", "replica-", " ms"]);
    assert_mentions(&printed, &["3 of 3", &cluster.http(&leader).0.replace("http://", "")]);

    let mut page = Browser::open(&cluster.site.path("browser"), &cluster.http("gateway-1").0).await;
    page.sees(".gateways tr", &["gateway-1", "serving", &address, "replica-"]).await;
    let stranded = cluster.client_of("gateway-2");
    stranded.connection().ready().await.unwrap();
    let learner = Connection::open([&address]).unwrap();
    let are_counted = async |gateways: u64| {
        let mut streams = 0;
        for name in cluster.replicas() {
            streams += cluster.until_serving(&name).await.streams;
        }
        streams == 1 + gateways && learner.endpoints().len() as u64 == gateways
    };
    until("both gateways and all three streams count", async || are_counted(2).await).await;

    cluster.signal("gateway-2", SIGSTOP);
    until("its streams and its address no longer do", async || are_counted(1).await).await;
    page.sees(".gateways tr", &["gateway-2", "silent"]).await;
    page.sees("#banner", &["Taking writes", "Nothing is heard from gateway-2"]).await;
    until("it is no longer counted", async || cluster.metric(&leader, "gavel_linked_gateways").await == Some(1.0))
        .await;

    cluster.kill(&home).await;
    page.sees("main:not(.stale) .replicas tr", &[&home, "silent"]).await;
    for name in cluster.replicas().into_iter().filter(|name| *name != home) {
        cluster.kill(&name).await;
    }
    page.sees("#banner", &["This gateway cannot reach any replica"]).await;
    cluster.kill("gateway-1").await;
    page.sees("#banner", &["gateway-1 is not answering"]).await;
}

#[tokio::test]
async fn a_replica_at_its_connection_limit_says_to_add_gateways() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0 -- --max-connections 4").await;
    let clients = [0; 4].map(|_| cluster.client_of("replica-1"));
    for client in &clients {
        client.connection().ready().await.unwrap();
    }
    let mut one_more = TcpStream::connect(cluster.site.address(0)).await.unwrap();
    assert_eq!(tokio::time::timeout(PATIENCE, one_more.read(&mut [0])).await.unwrap().unwrap(), 0);
    let log = cluster.site.path("dev/logs/replica-1.log");
    until("it says so", async || fs::read_to_string(&log).unwrap().contains("add gateways")).await;

    drop(clients);
    cluster.until_serving("replica-1").await;
    assert!(cluster.metric("replica-1", "gavel_connections_refused_total").await >= Some(1.0));
    assert_eq!(cluster.metric("replica-1", "gavel_connection_limit").await, Some(4.0));
    until("only the scrape is open", async || cluster.metric("replica-1", "gavel_connections").await == Some(1.0))
        .await;
}

#[tokio::test]
async fn replicas_together_refuse_a_crowd_but_never_a_stream_that_moves() {
    // Timed: the limit is lifted while any replica seems slow.
    let cluster = Cluster::start("--replicas 3 --gateways 1 --shards 0 --workers 0 -- --max-embedded-streams 4").await;
    let homes = ["replica-1", "replica-1", "replica-2", "replica-3"];
    let clients = homes.map(|name| cluster.client_of(name));
    for client in &clients {
        client.connection().ready().await.unwrap();
    }
    // Until replica-3 has the others' counts, a refusal could be for earlier newcomers that are leaving.
    until("replica-3 has heard of every stream", async || {
        let view = cluster.http("replica-3").get("/v1/cluster").await.with_status(200);
        view["replicas"].as_array().unwrap().iter().map(|it| &it["streams"]).eq(&[json!(2), json!(1), json!(1)])
    })
    .await;
    let is_refused = async || match cluster.client_of("replica-3").enqueue(JobSpec::new("default", "")).await {
        Err(why) => why.code() == Code::Overloaded && why.to_string().contains("gavel gateway"),
        Ok(_) => false,
    };
    until("a newcomer is refused", is_refused).await;
    cluster.client_of("gateway-1").enqueue(JobSpec::new("default", "")).await.unwrap();

    let name = cluster.until_serving("replica-3").await.cluster;
    let named = Options { cluster: Some(name), fixed_endpoints: true, ..Options::new([cluster.site.address(2)]) };
    let with_another = Options { endpoints: vec![cluster.site.address(2), "127.0.0.1:1".into()], ..named.clone() };
    let unlimited =
        async || crate::shelf::metric(&cluster, "replica-2", "gavel_gateway_unlimited_newcomers_total").await;
    // The limit lifts whenever a replica seems slow or absent, and one that gets in then is no newcomer afterwards.
    let refusal = until_some("a newcomer that names the cluster is refused", async || {
        let before = unlimited().await;
        let client = Client::new(Connection::with_options(with_another.clone()).unwrap());
        let refusal = client.retry_for(Duration::from_millis(100)).enqueue(job("j")).await.err();
        assert!(refusal.is_some() || unlimited().await > before, "it got in while the limit held");
        refusal.filter(|why| why.to_string().contains("gavel gateway"))
    });
    assert_eq!(refusal.await.code(), Code::NoQuorum, "the other address may be the gateway's, which would take it");
    // Its Hello is that of a stream which has been welcomed before.
    Connection::with_options(Options { skip_stream_limit: true, ..named }).unwrap().ready().await.unwrap();

    cluster.kill("replica-1").await;
    let mut admitted = Vec::new();
    for _ in 0..4 {
        until("nobody is refused during a failure", async || !is_refused().await).await;
        admitted.push(cluster.client_of("replica-3"));
        admitted[admitted.len() - 1].connection().ready().await.unwrap();
    }
}

#[tokio::test]
async fn the_example_settings_pass_the_check_and_mistakes_do_not() {
    let site = Site::claim();
    let example = include_str!("../../../../deploy/gavel-gateway.toml");
    let mut authority = Authority::create(&site.path("authority"), "gavel-0123456789ab").unwrap();
    authority.issue_certificate_for(Holder::Gateway, "g1", &[], PATIENCE * 10).unwrap();
    authority.issue_certificate("a", &[], PATIENCE * 10).unwrap();
    fs::rename(authority.folder_of("g1"), site.path("certs")).unwrap();
    fs::write(site.path("certs/gateway.token"), "unchecked").unwrap();
    let check = async |file: &str, flags: &str| {
        fs::write(site.path("gateway.toml"), file).unwrap();
        let mut command = gavel(["gateway", "--check", "--config", &site.arg("gateway.toml")]);
        command.args(flags.split_whitespace()).env("GAVEL_HOME", "leader");
        run(command).await
    };

    let printed = check(&example.replace("\n#m", "\nm").replace("\n#a", "\na"), "--listen 10.0.0.8:1").await;
    let rows = Vec::from_iter(printed.exits(0).stdout.split_whitespace().map(String::from)).join(" ");
    assert_mentions(
        &rows,
        &["name file g1", "listen flag 10.0.0.8:1", "home environment leader", "max-connections file"],
    );

    check(&example.replace("replicas =", "replica ="), "").await.complains(2, &["line 10", "did you mean replicas"]);
    check(example, "--name g2").await.complains(1, &["gateway.pem is not g2's"]);
    check(example, "--replicas nowhere").await.complains(2, &["--replicas", "host:port"]);
    check(example, "--listen 0.0.0.0:1").await.complains(1, &["--advertise"]);
    let replicas_folder = format!("--name a --certs {}", site.arg("authority/a"));
    check(example, &replicas_folder).await.complains(1, &["gateway.pem", "certs issue --gateway"]);
    check(&example.replace("\ntoken-file", "\n#"), "").await.complains(1, &["--token-file"]);
    check(&example.replace("\ntoken-file", "\n#").replace("\ncerts", "\n#"), "").await.complains(1, &["--insecure"]);
}

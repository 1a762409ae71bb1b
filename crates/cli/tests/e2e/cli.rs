//! What the client commands print, and how they exit.

use std::{fs, net::SocketAddr, time::Duration};

use gavel_sdk::JobSpec;
use nix::sys::signal::Signal::SIGSTOP;
use serde_json::json;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
};

use crate::harness::*;

fn submit(key: &str, add: i64) -> String {
    format!(r#"txn submit {key} --part shard-0={{"item":"sku","add":{add}}}"#)
}

#[tokio::test]
async fn each_outcome_of_a_transaction_has_its_exit_code() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let committed = cluster.cli(&format!("{} --job default=1 --wait applied", submit("t", 2))).await.exits(0);
    assert_mentions(&committed.stdout, &["transaction t: committed", "applied", "shard-0", "t.job-0"]);
    let aborted = cluster.cli(&submit("too-much", -3)).await.exits(3);
    assert_mentions(&aborted.stdout, &["aborted", "shard-0 refused", "2 available"]);
    cluster.cli("txn get too-much").await.exits(0);
    cluster.cli("txn get too-much --wait decided").await.exits(3);
    cluster.cli("txn get unknown").await.complains(4, &["not_found"]);
    cluster.cli(&submit("t", 1)).await.complains(5, &["key_reused"]);
    cluster.cli("txn submit --part nowhere=1").await.complains(6, &["shard_unavailable", "nowhere"]);

    cluster.signal("shard-0", SIGSTOP);
    cluster.cli(&format!("{} --wait saved", submit("slow", 1))).await.exits(0);
    assert_mentions(&cluster.cli(&format!("{} --timeout 1s", submit("slow", 1))).await.exits(8).stdout, &["pending"]);
    let timed_out = cluster.cli(&format!("{} --vote-timeout 200ms", submit("hasty", 1))).await.exits(3);
    assert_mentions(&timed_out.stdout, &["did not vote in time"]);
}

#[tokio::test]
async fn json_output_is_what_http_gives_and_errors_are_json_too() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 1").await;
    let http = cluster.http("replica-1");
    let made = cluster.cli(&format!("{} --json --wait applied", submit("", 1))).await.exits(0).json();
    assert_eq!(made, http.get(&format!("/v1/transactions/{}", made["key"].as_str().unwrap())).await.json);

    let job = cluster.cli(r#"job submit j --payload {"n":1} --wait finished --json"#).await.exits(0).json();
    assert_eq!(job["result"], json!({"n": 1}));
    assert_eq!(job, http.get("/v1/jobs/j").await.json);

    let error = cluster.cli("job get unknown --json").await.exits(4).json();
    assert_eq!((&error["code"], &error["key"]), (&json!("not_found"), &json!("unknown")));
}

#[tokio::test]
async fn a_jobs_options_reach_the_cluster_and_its_end_sets_the_exit_code() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let _fails = Process::start(cluster.command(["worker", "--queue", "q", "--", "false"]), cluster.site.path("log"));
    let options = "--queue q --priority -2 --delay 10ms --attempt-timeout 1m --max-attempts 2 --backoff 5ms";
    let failed = cluster.cli(&format!("job submit j {options} --payload -1 --wait finished --json")).await.exits(3);
    let spec = json!({"queue": "q", "payload": -1, "priority": -2, "delay_ms": 10, "timeout_ms": 60_000,
        "max_attempts": 2, "backoff_ms": 5, "at_most_once": false, "payload_encoding": null,
        "run_at": null, "concurrency_key": null, "concurrency_limit": null});
    assert_eq!(failed.json()["spec"], spec);
    assert_mentions(&cluster.cli("job get j").await.exits(0).stdout, &["job j: failed", "exit status: 1"]);
    assert_mentions(&cluster.cli("job list").await.exits(0).stdout, &["KEY", "exit status: 1"]);
    assert_mentions(&cluster.cli("job cancel j").await.exits(3).stdout, &["job j: failed"]);
    assert_mentions(&cluster.cli("job retry j --new-key k").await.exits(0).stdout, &["job k", "retry of"]);
    // A cancellation follows the retry, and would end it if it were still open.
    cluster.cli("job get k --wait finished").await.exits(3);
    assert_mentions(&cluster.cli("job cancel j").await.exits(3).stdout, &["job k: failed"]);

    cluster.cli("job submit unserved --wait started --timeout 1s").await.exits(8);
    assert_mentions(&cluster.cli("queue list").await.exits(0).stdout, &["QUEUE", "default"]);
    cluster.cli("job cancel unserved").await.exits(0);
}

#[tokio::test]
async fn a_payload_is_json_unless_raw_and_may_come_from_a_file() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 1").await;
    let file = cluster.site.arg("payload");
    fs::write(&file, b"\xff not JSON").unwrap();
    cluster.cli(&format!("job submit j --payload @{file}")).await.complains(2, &["not JSON", "--raw"]);
    cluster.cli(&format!("job submit j --payload @{file} --raw --wait finished")).await.exits(0);
    assert_eq!(cluster.client().get_job("j").await.unwrap().result, b"\xff not JSON"[..]);
    cluster.cli("job submit --payload @/no/such/file").await.complains(2, &["/no/such/file"]);
    cluster.cli("job submit --payload @/dev/zero --raw").await.complains(2, &["too_large"]);
}

#[tokio::test]
async fn a_byte_order_mark_is_no_part_of_json_but_is_kept_in_a_raw_payload() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 1").await;
    let (file, marked) = (cluster.site.arg("payload"), "\u{feff}[1]\r\n");
    fs::write(&file, marked).unwrap();
    for (key, flag, payload) in [("json", "", "[1]"), ("raw", "--raw", marked)] {
        cluster.cli(&format!("job submit {key} --payload @{file} --wait finished {flag}")).await.exits(0);
        assert_eq!(cluster.client().get_job(key).await.unwrap().result, payload.as_bytes());
    }

    let body = "\u{feff}{\"queue\": \"default\", \"payload\": [1]}";
    assert_eq!(cluster.http("replica-1").put("/v1/jobs/json", body).await.with_status(200)["duplicate"], true);
    let cancel = cluster.http("replica-1").send(reqwest::Method::POST, "/v1/jobs/json/cancel", "\u{feff}{}").await;
    assert_eq!(cancel.with_status(200)["state"], "succeeded");
}

#[tokio::test]
async fn cluster_status_shows_who_leads_who_is_missing_and_whether_writes_are_taken() {
    let cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let (leader, followers) = cluster.roles().await;
    cluster.signal(&followers[0], SIGSTOP);
    let status = cluster.cli("cluster status --json").await.exits(0).json();
    assert_eq!((&status["takes_writes"], &status["missing"]), (&json!(true), &json!([followers[0]])));
    assert_eq!(status["replicas"][0]["leader"], leader);
    cluster.cli("queue list").await.exits(0);

    cluster.kill(&followers[1]).await;
    cluster.until_status(&leader, "has noticed", |status| status.unavailable.is_some()).await;
    let status = cluster.cli("cluster status").await.exits(6).stdout;
    assert_mentions(&status, &["NOT taking writes", "no_quorum", "no answer"]);
    cluster.cli("job list").await.complains(6, &["no_quorum"]);
    cluster.cli("cluster trust-disk replica-9").await.complains(4, &["replica-9"]);
}

#[tokio::test]
async fn with_nothing_listening_every_command_says_so_promptly() {
    let site = Site::claim();
    let address = site.address(0);
    for command in ["job submit", "txn get t", "job retry j", "queue list", "cluster status", "cluster shards"] {
        let refused = run(gavel(command.split(' ').chain(["--endpoints", &address]))).await;
        assert!(refused.took < Duration::from_secs(2), "{refused:?}");
        refused.complains(6, &["no_quorum", &address]);
    }
    run(gavel(["job", "get", "j", "--endpoints", "no-port"])).await.complains(2, &["no-port", "host:port"]);
}

#[tokio::test]
async fn a_command_whose_leader_stalls_after_the_survey_goes_to_the_next() {
    for command in ["job retry failed", "queue list"] {
        let cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
        let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 1);
        cluster.client().enqueue(JobSpec::new("default", "").key("failed").at_most_once()).await.unwrap();
        worker.next().await.fail("on purpose");
        cluster.cli("job get failed --wait finished").await.exits(3);

        let (leader, followers) = cluster.roles().await;
        let address =
            |name: &String| cluster.endpoints().remove(cluster.replicas().iter().position(|it| it == name).unwrap());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoints = [listener.local_addr().unwrap().to_string(), address(&followers[0]), address(&followers[1])];
        // The survey's connection gets through, and the call's finds the leader stopped.
        let proxy = async {
            let (mut survey, _) = listener.accept().await.unwrap();
            let mut replica = TcpStream::connect(address(&leader).trim_start_matches("http://")).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut survey, &mut replica).await });
            let _call = listener.accept().await.unwrap();
            cluster.signal(&leader, SIGSTOP);
            std::future::pending::<()>().await;
        };
        let line = format!("{command} --endpoints {} --timeout 30s --retry-for 20s", endpoints.join(","));
        tokio::select! {
            run = cluster.cli(&line) => drop(run.exits(0)),
            () = proxy => unreachable!(),
        }
    }
}

pub async fn listen() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").await.unwrap()
}

pub async fn pass_on((mut caller, _): (TcpStream, SocketAddr), cluster: &Cluster, to: &str) {
    let mut node = TcpStream::connect(cluster.http(to).0.trim_start_matches("http://")).await.unwrap();
    tokio::spawn(async move { copy_bidirectional(&mut caller, &mut node).await });
}

/// Runs a command whose first copy is never answered, and whose second gets through.
async fn sent_twice(cluster: &Cluster, command: &str) -> Run {
    let (stalled, other) = (listen().await, listen().await);
    let proxy = async {
        pass_on(stalled.accept().await.unwrap(), cluster, "replica-1").await;
        let _call = stalled.accept().await.unwrap();
        loop {
            pass_on(other.accept().await.unwrap(), cluster, "replica-1").await;
        }
    };
    let endpoints = [&stalled, &other].map(|listener| listener.local_addr().unwrap().to_string());
    let line = format!("{command} --endpoints {} {PATIENTLY}", endpoints.join(","));
    tokio::select! {
        run = cluster.cli(&line) => run,
        () = proxy => unreachable!(),
    }
}

#[tokio::test]
async fn the_answer_to_a_commands_second_copy_does_not_speak_for_the_first() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 1);
    cluster.client().enqueue(JobSpec::new("default", "").key("failed").at_most_once()).await.unwrap();
    worker.next().await.fail("on purpose");
    cluster.cli("job get failed --wait finished").await.exits(3);

    cluster.cli("job retry absent").await.exits(4);
    sent_twice(&cluster, "job retry absent").await.complains(7, &["may yet take effect", "not_found"]);
    sent_twice(&cluster, "job history absent").await.exits(4);

    let flags = |run: Run| ["duplicate", "resent"].map(|flag| run.json()[flag] == true);
    assert_eq!(flags(sent_twice(&cluster, "job retry failed --json").await), [false, false]);
    assert_eq!(flags(cluster.cli("job retry failed --json").await), [true, false]);
    assert_eq!(flags(sent_twice(&cluster, "job retry failed --json").await), [true, true]);
}

#[tokio::test]
async fn a_gateway_that_takes_no_such_command_does_not_end_the_wait_for_a_slow_replica() {
    let cluster = Cluster::start("--replicas 1 --gateways 1 --shards 0 --workers 0").await;
    cluster.until_serving("gateway-1").await;
    let slow = listen().await;
    let proxy = async {
        pass_on(slow.accept().await.unwrap(), &cluster, "replica-1").await;
        let call = slow.accept().await.unwrap();
        // The command looks elsewhere a second time only once the gateway has answered.
        let _surveys = [slow.accept().await.unwrap(), slow.accept().await.unwrap()];
        pass_on(call, &cluster, "replica-1").await;
        std::future::pending::<()>().await;
    };
    let endpoints = format!("{},{}", slow.local_addr().unwrap(), cluster.http("gateway-1").0);
    let line = format!("cluster lead replica-1 --endpoints {endpoints} {PATIENTLY}");
    tokio::select! {
        run = cluster.cli(&line) => drop(run.exits(0)),
        () = proxy => unreachable!(),
    }
}

#[tokio::test]
async fn a_command_for_one_replica_asks_again_while_that_does_not_answer() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let (starting, file) = (listen().await, cluster.site.arg("backup"));
    let proxy = async {
        drop(starting.accept().await.unwrap());
        loop {
            pass_on(starting.accept().await.unwrap(), &cluster, "replica-1").await;
        }
    };
    let endpoint = starting.local_addr().unwrap();
    let line = format!("cluster backup {file} --replica replica-1 --endpoints {endpoint} {PATIENTLY}");
    tokio::select! {
        run = cluster.cli(&line) => drop(run.exits(0)),
        () = proxy => unreachable!(),
    }
}

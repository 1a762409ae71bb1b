//! Backing up under load, losing every replica, and restoring.

pub mod drills;
mod standby;

use std::{
    fs,
    time::{Duration, SystemTime},
};

use gavel_sdk::{
    Code, JobSpec, JobState, TransactionSpec, TransactionState, TransactionWait,
    proto::{BackupRequest, Evidence, Membership, Status, gavel_client::GavelClient},
};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use tokio::task::JoinSet;

use crate::{
    cli::{listen, pass_on},
    harness::*,
};

/// Adds one of an item that is named after the transaction, on both shards. So each shard's data shows its outcome.
fn traceable(key: &str) -> TransactionSpec {
    let payload = format!(r#"{{"add":1,"item":"{key}"}}"#);
    TransactionSpec::default().key(key).part("shard-0", payload.clone()).part("shard-1", payload)
}

async fn counts(cluster: &Cluster, key: &str) -> [u64; 2] {
    let count =
        async |shard| cluster.http(shard).get(&format!("/stock/{key}")).await.with_status(200)["count"].as_u64();
    [count("shard-0").await.unwrap(), count("shard-1").await.unwrap()]
}

/// Each task ends at its first failure, with the keys that it sent.
fn start_load(cluster: &Cluster) -> JoinSet<Vec<String>> {
    let client = cluster.client().deadline(Duration::from_secs(10)).retry_for(Duration::from_secs(1));
    let task = |nth: u32| {
        let client = client.clone();
        async move {
            let mut keys = Vec::new();
            loop {
                keys.push(format!("load-{nth}-{}", keys.len()));
                if client.transact(traceable(&keys[keys.len() - 1])).await.is_err() {
                    return keys;
                }
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        }
    };
    (0..16).map(task).collect()
}

pub async fn restore(cluster: &mut Cluster, backup: &str) -> Run {
    let restored = restore_closed(cluster, backup).await;
    cluster.cli("cluster reopen").await.exits(0);
    restored
}

/// The options that restore a backup to where the first replica was.
fn place_of_first(cluster: &Cluster) -> String {
    let argv = &cluster.node("replica-1").argv;
    let option = |name: &str| format!("{name} {}", argv[argv.iter().position(|word| word == name).unwrap() + 1]);
    ["--data", "--name", "--peers", "--witness"].map(option).join(" ")
}

pub fn now() -> String {
    humantime::format_rfc3339_seconds(SystemTime::now()).to_string()
}

/// Empties every replica's disk, and starts them again from the backup.
pub async fn restore_closed(cluster: &mut Cluster, backup: &str) -> Run {
    let options = place_of_first(cluster);
    cluster.replicas().iter().for_each(|name| cluster.wipe(name));
    let restored =
        cluster.cli(&format!("cluster restore {backup} {options} --now {} --trust-now", now())).await.exits(0);
    cluster.restart("replica-1");
    // It waits for the others, unless it is told that it is no old copy.
    let is_waiting = |status: &Status| status.unavailable.as_ref().is_some_and(|why| why.detail.contains("its disk"));
    cluster.until_status("replica-1", "waits for the roll", is_waiting).await;
    cluster.admin("replica-1").trust_disk(false).await.unwrap();
    cluster.until_serving("replica-1").await;
    // Its gateway hears a moment later that it serves.
    let served_at = std::time::Instant::now();
    let early = until_some("its gateway reaches it", async || {
        let is_late = served_at.elapsed().as_secs() >= 1;
        let job = serde_json::json!({"queue": "default", "payload": 1});
        let refusal = cluster.http("replica-1").put("/v1/jobs/early", &job).await.with_status(503);
        (is_late || refusal["code"] != "no_quorum").then_some(refusal)
    });
    assert_eq!(early.await["code"], "recovering", "one disk is not enough for new work");
    cluster.replicas()[1..].iter().for_each(|name| cluster.restart(name));
    restored
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_contradicts_no_shard_and_lists_what_it_cannot_know() {
    let mut cluster = Cluster::start("--replicas 3 --shards 2 --workers 1").await;
    let (client, backup) = (cluster.client(), cluster.site.arg("backup"));
    cluster.commit(traceable("early")).await;
    client.enqueue(JobSpec::new("unserved", "x").key("open")).await.unwrap();
    let load = start_load(&cluster);

    cluster.signal("shard-1", SIGSTOP);
    client.submit_transaction(traceable("spans"), TransactionWait::Saved).await.unwrap();
    assert_mentions(&cluster.cli(&format!("cluster backup {backup}")).await.exits(0).stdout, &["sound backup"]);
    cluster.signal("shard-1", SIGCONT);
    cluster.commit(traceable("spans")).await;
    let forgotten = client.enqueue(JobSpec::new("default", "x")).await.unwrap().key;
    tokio::time::sleep(Duration::from_millis(500)).await;

    let old_epoch = cluster.until_serving("replica-1").await.epoch;
    cluster.signal("shard-1", SIGSTOP);
    client.submit_transaction(traceable("stray"), TransactionWait::Saved).await.unwrap();
    tokio::time::sleep(Duration::from_millis(200)).await;
    until("the other shard has voted for its part", async || {
        let open = cluster.admin("replica-1").list_transactions(Default::default()).await.unwrap_or_default();
        open.transactions.iter().any(|open| open.key == "stray" && open.waits_for == ["shard-1"])
    })
    .await;
    for name in cluster.replicas() {
        cluster.kill(&name).await;
    }
    cluster.signal("shard-1", SIGCONT);
    let keys = load.join_all().await.concat();

    assert_mentions(&restore(&mut cluster, &backup).await.stdout, &["LOST", "1 jobs", "in doubt"]);
    let admin = cluster.admin("replica-1");
    let listed = until_some("every shard has reported", async || {
        admin.doubts().await.ok().filter(|listed| listed.silent_shards.is_empty())
    })
    .await;
    assert!(cluster.until_serving("replica-1").await.epoch > old_epoch + 1_000_000 && listed.lost_deliveries > 0);
    let spans = listed.doubts.iter().find(|doubt| doubt.key == "spans").unwrap();
    assert!(spans.in_backup && spans.parts.iter().all(|part| part.evidence() == Evidence::Finished));
    assert_mentions(&cluster.cli("cluster doubts").await.exits(0).stdout, &["stray", "shard-0: held"]);

    for doubt in &listed.doubts {
        let outcome = if counts(&cluster, &doubt.key).await.contains(&1) { "commit" } else { "abort" };
        cluster.cli(&format!("cluster settle {} {outcome}", doubt.key)).await.exits(0);
    }
    cluster.commit(traceable("new")).await;
    cluster.until_status("replica-1", "has finished everything", |status| status.open_transactions == 0).await;
    for key in keys.iter().map(String::as_str).chain(["early", "spans", "stray", "new"]) {
        assert!(matches!(counts(&cluster, key).await, [0, 0] | [1, 1]), "{key} is on one shard only, or twice");
    }
    for shard in ["shard-0", "shard-1"] {
        assert_eq!(cluster.http(shard).get("/status").await.with_status(200)["prepared"], 0);
    }

    let client = cluster.client();
    for key in ["early", "spans"] {
        let again = client.transact(traceable(key)).await.unwrap();
        assert!(again.duplicate && again.state() == TransactionState::Committed, "{again:?}");
    }
    assert_eq!(client.transact(traceable("stray")).await.unwrap_err().code(), Code::KeyExpired);
    assert_eq!(client.enqueue(JobSpec::new("default", "x").key(forgotten)).await.unwrap_err().code(), Code::KeyExpired);
    assert_eq!(client.get_job("open").await.unwrap().state(), JobState::Lost);
    cluster.cli("job submit after --wait finished").await.exits(0);
    cluster.until_converged().await;
}

#[tokio::test]
async fn a_survivor_gives_a_backup_and_cannot_rejoin_the_restored_cluster() {
    let mut cluster = Cluster::start("--replicas 3 --shards 2 --workers 0").await;
    let backup = cluster.site.arg("backup");
    cluster.commit(traceable("t")).await;
    cluster.until_converged().await;
    cluster.kill("replica-1").await;
    cluster.kill("replica-2").await;
    cluster.cli(&format!("cluster backup {backup}")).await.exits(6);
    let taken = cluster.cli(&format!("cluster backup {backup} --replica replica-3")).await.exits(0);
    assert_mentions(&taken.stdout, &["no majority", "finished keys 1"]);
    cluster.kill("replica-3").await;
    cluster.back_up("replica-3");

    restore(&mut cluster, &backup).await;
    assert!(cluster.client().transact(traceable("t")).await.unwrap().duplicate);
    cluster.until_converged().await;
    // A newcomer serves a moment before it gets its vote, and new work waits for that.
    let all_vote = |status: &Status| status.members.iter().all(|member| member.membership() == Membership::Voting);
    cluster.until_status("replica-1", "has given the others their votes", all_vote).await;
    cluster.kill("replica-3").await;
    cluster.roll_back("replica-3");
    cluster.restart("replica-3");
    let log = cluster.site.path("dev/logs/replica-3.log");
    until("it is turned away", async || fs::read_to_string(&log).unwrap().contains("from a restored backup")).await;
    cluster.commit(traceable("new")).await;
}

#[tokio::test]
async fn a_damaged_backup_is_refused() {
    let cluster = Cluster::start("--replicas 1 --shards 2 --workers 0").await;
    let (backup, data) = (cluster.site.arg("backup"), cluster.site.arg("restored"));
    cluster.commit(traceable("t")).await;
    // As another user could, in a shared folder.
    let planted = cluster.site.path("planted");
    fs::write(&planted, "").unwrap();
    std::os::unix::fs::symlink(&planted, format!("{backup}.partial")).unwrap();
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);
    assert_eq!(fs::metadata(&planted).unwrap().len(), 0, "the backup went through the link");
    cluster.cli(&format!("cluster verify {backup}")).await.exits(0);

    let sound = fs::read(&backup).unwrap();
    for at in [20, sound.len() / 2, sound.len() - 1] {
        let mut flipped = sound.clone();
        flipped[at] ^= 1;
        for bytes in [&flipped, &sound[..at]] {
            fs::write(&backup, bytes).unwrap();
            cluster.cli(&format!("cluster verify {backup}")).await.complains(1, &["damaged"]);
        }
    }
    let restore = format!("cluster restore {backup} --data {data} --name a --peers a=127.0.0.1:1 --now {}", now());
    cluster.cli(&restore).await.complains(1, &["damaged"]);
    assert!(!fs::exists(data).unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn thousands_of_doubts_are_listed_and_settled_in_bulk() {
    // More than one message of an inventory, and more than one page of doubts.
    const DOUBTS: usize = 3000;
    let mut cluster = Cluster::start("--replicas 3 --shards 2 --workers 0").await;
    let (client, backup) = (cluster.client(), cluster.site.arg("backup"));
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);
    cluster.kill("shard-1").await;
    let submit = |nth| {
        let (client, spec) = (client.clone(), movement(&format!("t {nth}"), &[(0, 1), (1, 1)]));
        async move { client.submit_transaction(spec.vote_timeout(Duration::from_secs(600)), TransactionWait::Saved).await }
    };
    assert!(JoinSet::from_iter((0..DOUBTS).map(submit)).join_all().await.iter().all(Result::is_ok));
    let prepared =
        async |cluster: &Cluster| cluster.http("shard-0").get("/status").await.with_status(200)["prepared"].clone();
    until("shard-0 holds them all", async || prepared(&cluster).await == DOUBTS).await;
    for name in cluster.replicas() {
        cluster.kill(&name).await;
    }

    restore(&mut cluster, &backup).await;
    let admin = cluster.admin("replica-1");
    until("shard-0 has reported", async || admin.doubts().await.is_ok_and(|listed| listed.total > 0)).await;
    cluster.until_converged().await;
    let listed = cluster.cli("cluster doubts --json").await.exits(0).json();
    let lines =
        listed["doubts"].as_array().unwrap().iter().map(|doubt| format!("abort {}\n", doubt["key"].as_str().unwrap()));
    fs::write(cluster.site.path("verdicts"), String::from_iter(lines)).unwrap();

    let key = listed["doubts"][0]["key"].as_str().unwrap();
    fs::write(cluster.site.path("both"), format!("abort {key}\ncommit {key}\n")).unwrap();
    let both = format!("cluster settle --from {}", cluster.site.arg("both"));
    cluster.cli(&both).await.complains(2, &["both commits and aborts"]);

    let settle = format!("cluster settle --from {} --json", cluster.site.arg("verdicts"));
    assert_eq!(cluster.cli(&settle).await.exits(3).json()["refused"], DOUBTS, "shard-1 is silent");
    // A request that is too large to be read ends the command, as the loss of its replica would.
    fs::write(cluster.site.path("cut"), format!("abort {key}\nabort {}\n", "k".repeat(8 << 20))).unwrap();
    let cut_short = format!("cluster settle --from {} --despite-silent-shards", cluster.site.arg("cut"));
    cluster.cli(&cut_short).await.complains(7, &["at least 1 have been settled"]);
    for _ in 0..2 {
        assert_eq!(cluster.cli(&format!("{settle} --despite-silent-shards")).await.exits(0).json()["settled"], DOUBTS);
    }
    until("shard-0 has let them go", async || prepared(&cluster).await == 0).await;
    assert_eq!(cluster.stock(0).await, (0, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_followers_backup_survives_being_restored_backed_up_in_doubt_and_restored_again() {
    let mut cluster = Cluster::start("--replicas 3 --shards 2 --workers 0").await;
    let [first, second] = ["first", "second"].map(|name| cluster.site.arg(name));
    let load = start_load(&cluster);
    let acknowledged = Vec::from_iter((0..50).map(|nth| format!("early-{nth}")));
    for key in &acknowledged {
        cluster.commit(traceable(key)).await;
    }
    cluster.signal("shard-1", SIGSTOP);
    cluster.client().submit_transaction(traceable("spans"), TransactionWait::Saved).await.unwrap();
    let (_, followers) = cluster.roles().await;
    cluster.cli(&format!("cluster backup {first} --replica {}", followers[0])).await.exits(0);
    cluster.signal("shard-1", SIGCONT);
    cluster.commit(traceable("spans")).await;

    let (mut load, mut keys, mut epoch) = (Some(load), Vec::new(), 0);
    for backup in [&first, &first, &second] {
        for name in cluster.replicas() {
            cluster.kill(&name).await;
        }
        // A client that went on would send its key again, and one that carries no time would run again.
        if let Some(load) = load.take() {
            keys = load.join_all().await.concat();
        }
        restore(&mut cluster, backup).await;
        let admin = cluster.admin("replica-1");
        until("every shard has reported", async || admin.doubts().await.is_ok_and(|it| it.silent_shards.is_empty()))
            .await;
        cluster.until_converged().await;
        let later = cluster.until_serving("replica-1").await.epoch;
        assert!(later > std::mem::replace(&mut epoch, later));
        cluster.commit(traceable(&format!("in-{epoch}"))).await;
        cluster.cli(&format!("cluster backup {second}")).await.exits(0);
    }

    let doubts = cluster.admin("replica-1").doubts().await.unwrap().doubts;
    assert!(doubts.iter().any(|doubt| doubt.key == "spans"));
    for doubt in &doubts {
        let outcome = if counts(&cluster, &doubt.key).await.contains(&1) { "commit" } else { "abort" };
        cluster.cli(&format!("cluster settle {} {outcome}", doubt.key)).await.exits(0);
    }
    cluster.until_status("replica-1", "has finished everything", |status| status.open_transactions == 0).await;
    for key in &acknowledged {
        let again = cluster.client().transact(traceable(key)).await.unwrap();
        assert!(again.duplicate && again.state() == TransactionState::Committed, "{again:?}");
    }
    for key in keys {
        assert!(matches!(counts(&cluster, &key).await, [0, 0] | [1, 1]), "{key} is on one shard only, or twice");
    }
}

#[tokio::test]
async fn a_key_from_a_fast_clock_does_not_run_again_however_soon_the_restore_comes() {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let backup = cluster.site.arg("backup");
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);
    let made = (std::time::UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(9)).as_millis();
    let key = format!("{:08x}-{:04x}-7000-8000-000000000000", made >> 16, made & 0xffff);
    let job = JobSpec::new("default", "x").key(key);
    cluster.client().enqueue(job.clone()).await.unwrap();
    for name in cluster.replicas() {
        cluster.kill(&name).await;
    }

    restore(&mut cluster, &backup).await;
    assert_eq!(cluster.client().enqueue(job).await.unwrap_err().code(), Code::KeyExpired);
    cluster.client().enqueue(JobSpec::new("default", "x")).await.unwrap();
}

/// Both wait for one restore, which is slow.
#[tokio::test]
async fn neither_a_gateway_nor_a_command_that_outlives_a_restore_has_an_untimed_key_run_again() {
    let mut cluster = Cluster::start("--replicas 3 --gateways 1 --shards 0 --workers 0").await;
    let (http, backup) = (cluster.http("gateway-1"), cluster.site.arg("backup"));
    let put = async |key: &str, queue: &str| {
        let (path, job) = (format!("/v1/jobs/{key}"), serde_json::json!({"queue": queue, "payload": 1}));
        until_some("it is answered", async || Some(http.put(&path, &job).await).filter(|it| it.status < 500)).await
    };
    let mut worker = ManualWorker::start(&cluster.connect(), &["default"], 1);
    cluster.client().enqueue(JobSpec::new("default", "").key("failed").at_most_once()).await.unwrap();
    worker.next().await.fail("on purpose");
    cluster.cli("job get failed --wait finished").await.exits(3);
    put("before", "q").await.with_status(200);
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);

    put("answered", "q").await.with_status(200);
    put("refused", "").await.with_status(400);
    tokio::select! {
        _ = put("abandoned?wait=finished&wait_ms=60000", "q") => unreachable!("nobody serves its queue"),
        () = until("it is saved", async || cluster.client().get_job("abandoned").await.is_ok()) => {}
    }

    // The command's first copy is never answered, and nothing else answers it until the cluster has been restored.
    let (stalled, other) = (listen().await, listen().await);
    let endpoints = [&stalled, &other].map(|listener| listener.local_addr().unwrap().to_string()).join(",");
    let line = format!("job retry failed --timeout 10min --retry-for 20s --endpoints {endpoints}");
    let mut command = Process::start(cluster.command(line.split(' ')), cluster.site.path("retry.log"));
    pass_on(stalled.accept().await.unwrap(), &cluster, &cluster.roles().await.0).await;
    let first_copy = stalled.accept().await.unwrap();
    for name in cluster.replicas() {
        cluster.kill(&name).await;
    }
    restore(&mut cluster, &backup).await;

    assert_eq!(put("new", "q").await.with_status(200)["duplicate"], false);
    assert_eq!(put("refused", "q").await.with_status(200)["duplicate"], false);
    assert_eq!(put("before", "q").await.with_status(200)["state"], "lost");
    for key in ["answered", "abandoned"] {
        assert_eq!(put(key, "q").await.json["code"], "key_expired", "{key}");
    }

    let proxy = async {
        loop {
            pass_on(other.accept().await.unwrap(), &cluster, "replica-1").await;
        }
    };
    _ = tokio::time::timeout(Duration::from_secs(3), proxy).await;
    drop(first_copy);
    assert_eq!(command.exit().await.code(), Some(7), "{}", command.output());
    assert_eq!(cluster.client().get_job("failed.retry").await.unwrap_err().code(), Code::NotFound);
}

#[tokio::test]
async fn a_key_that_a_surviving_gateway_took_is_new_nowhere_in_any_spelling_or_place() {
    use serde_json::json;
    const UUID: &str = "919108f7-52d1-4320-9bac-f847db4148a8";
    let mut cluster = Cluster::start("--replicas 3 --gateways 2 --shards 0 --workers 0").await;
    let (http, backup) = (cluster.http("gateway-1"), cluster.site.arg("backup"));
    let job = json!({"queue": "q", "payload": 1});
    let with_job = |key: &str| json!({"jobs": [{"key": key, "queue": "q", "payload": 1}, job]});
    http.put("/v1/transactions/before", with_job("kept")).await.with_status(200);
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);
    http.put(&format!("/v1/jobs/{UUID}"), &job).await.with_status(200);
    http.put("/v1/transactions/order", with_job("ship")).await.with_status(200);
    cluster.http("replica-1").put("/v1/jobs/cancelled", &job).await.with_status(200);
    http.send(axum::http::Method::POST, "/v1/jobs/cancelled/cancel", "").await.with_status(200);
    for name in cluster.replicas() {
        cluster.kill(&name).await;
    }
    restore(&mut cluster, &backup).await;

    for node in ["gateway-1", "gateway-2", "replica-1", "replica-2", "replica-3"] {
        let http = cluster.http(node);
        until("it has heard", async || http.get("/v1/transactions/order").await.status == 410).await;
        for key in [UUID, &UUID.to_uppercase(), "ship", "order.job-1", "cancelled"] {
            let path = format!("/v1/jobs/{key}");
            http.get(&path).await.with_status(410);
            http.get(&format!("{path}/history")).await.with_status(410);
            http.send(axum::http::Method::POST, &format!("{path}/cancel"), "").await.with_status(410);
            http.put(&path, &job).await.with_status(410);
            http.put(&format!("/v1/transactions/{node}"), with_job(key)).await.with_status(410);
        }
        assert_eq!(http.put("/v1/transactions/before", with_job("kept")).await.with_status(200)["duplicate"], true);
        http.get("/v1/jobs/SHIP").await.with_status(404);
        http.get("/v1/jobs/order").await.with_status(404);
        http.put(&format!("/v1/transactions/{node}"), with_job(node)).await.with_status(200);
    }

    // A replica's lineage may have risen since it named it to the gateway.
    let mut replica =
        gavel_sdk::Options::new(cluster.endpoints()).grpc(&cluster.http("replica-1").0, PATIENCE).unwrap();
    for (lineage, is_taken) in [(2, true), (u64::MAX, false)] {
        let report = gavel_sdk::proto::ReportLostKeysRequest { lineage, ..Default::default() };
        assert_eq!(replica.report_lost_keys(report).await.is_ok(), is_taken);
    }
}

#[tokio::test]
async fn a_restored_cluster_denies_no_key_and_starts_no_delayed_job_until_it_is_reopened() {
    let mut cluster = Cluster::start("--replicas 3 --shards 2 --workers 1").await;
    let (http, backup) = (cluster.http("replica-1"), cluster.site.arg("backup"));
    let job = serde_json::json!({"queue": "default", "payload": 1});
    cluster.cli("job submit next-week --delay 7d").await.exits(0);
    cluster.cli("job submit called-off --delay 7d").await.exits(0);
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);
    http.put("/v1/jobs/order-1", &job).await.with_status(200);
    for name in cluster.replicas() {
        cluster.kill(&name).await;
    }

    assert_mentions(&restore_closed(&mut cluster, &backup).await.stdout, &["CLOSED", "2 delayed jobs"]);
    assert_mentions(&cluster.cli("job history next-week").await.exits(0).stdout, &["gavel cluster reopen"]);
    cluster.cli("job cancel called-off").await.exits(0);
    assert_mentions(&cluster.cli("cluster doubts").await.exits(0).stdout, &["1 delayed jobs"]);
    cluster.cli("job submit --wait finished --retry-for 30s").await.exits(0);
    let given = cluster.client().transact(traceable("x").key(gavel_sdk::new_key())).await;
    assert_eq!(given.unwrap_err().code(), Code::KeyExpired);
    let with_own_key = TransactionSpec { key: String::new(), ..traceable("x") }.job(JobSpec::new("default", "x"));
    assert_eq!(cluster.client().transact(with_own_key).await.unwrap().state(), TransactionState::Committed);
    http.put("/v1/jobs/order-1", &job).await.with_status(410);
    http.get("/v1/jobs/order-1").await.with_status(410);
    assert_eq!(cluster.client().cancel_job("order-1").await.unwrap_err().code(), Code::KeyExpired);
    assert_eq!(http.get("/v1/status").await.with_status(200)["closed"], true);
    assert_mentions(&cluster.cli("cluster status").await.exits(0).stdout, &["gavel cluster reopen"]);
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);

    for _ in 0..2 {
        let said = cluster.cli("cluster reopen").await.exits(0).stdout;
        assert_mentions(&said, &["cut-off does not cover", "dated ahead", "cancellations were lost"]);
    }
    assert_eq!(http.put("/v1/jobs/order-2", &job).await.with_status(200)["duplicate"], false);
    http.get("/v1/jobs/order-3").await.with_status(404);
    assert_eq!(http.get("/v1/jobs/next-week").await.with_status(200)["state"], "waiting");
}

#[tokio::test]
async fn a_delayed_job_is_lost_if_it_was_due_by_the_clock_that_asked_for_the_backup() {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    cluster.cli("job submit tomorrow --delay 1d").await.exits(0);
    cluster.cli("job submit next-week --delay 7d").await.exits(0);

    let by_caller = SystemTime::UNIX_EPOCH.elapsed().unwrap() - Duration::from_secs(2 * 86_400);
    let request = BackupRequest { now_ms: Some(by_caller.as_millis() as u64), ..BackupRequest::default() };
    let mut grpc = GavelClient::connect(cluster.http("replica-1").0).await.unwrap();
    let (mut chunks, mut file) = (grpc.backup(request).await.unwrap().into_inner(), Vec::new());
    while let Some(chunk) = chunks.message().await.unwrap() {
        file.extend(chunk.bytes);
    }
    let backup = cluster.site.arg("backup");
    fs::write(&backup, file).unwrap();
    for name in cluster.replicas() {
        cluster.kill(&name).await;
    }

    restore(&mut cluster, &backup).await;
    for (key, state) in [("tomorrow", JobState::Lost), ("next-week", JobState::Waiting)] {
        assert_eq!(cluster.client().get_job(key).await.unwrap().state(), state, "{key}");
    }
}

#[tokio::test]
async fn a_restore_needs_the_old_replicas_stopped_and_a_second_clock() {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let (backup, data) = (cluster.site.arg("backup"), cluster.site.arg("restored"));
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);
    let witness = cluster.site.arg("witness");
    let alone = format!("cluster restore {backup} --data {data} --witness {witness} --name a --peers a=127.0.0.1:1");
    cluster.cli(&format!("{alone} --drill")).await.complains(1, &["--now"]);
    cluster.cli(&format!("{alone} --drill --now 2020-01-01T01:00:00+01:00")).await.complains(1, &["ahead of --now"]);
    let beside = place_of_first(&cluster).replacen("--data ", &format!("--data {data}"), 1);
    cluster.cli(&format!("cluster restore {backup} {beside} --drill")).await.complains(1, &["--witness"]);

    cluster.kill("replica-1").await;
    cluster.kill("replica-2").await;
    cluster.signal("replica-3", SIGSTOP);
    cluster.cli(&format!("{alone} --now {}", now())).await.complains(1, &["still running", "replica-3"]);
    assert!(!fs::exists(&data).unwrap());
    cluster.cli(&format!("{alone} --now {} --drill", now())).await.exits(0);
    fs::remove_dir_all(&data).unwrap();

    cluster.kill("replica-3").await;
    let newcomer = listen().await;
    let address = newcomer.local_addr().unwrap().to_string();
    cluster.cli(&format!("{alone},b={address}")).await.complains(1, &["still running", &address]);
    cluster.cli(&format!("{alone},b={address} --ignore-address {address}")).await.exits(0);

    let restore = format!("cluster restore {backup} {}", place_of_first(&cluster));
    cluster.cli(&format!("{restore} --trust-now")).await.complains(2, &["--now"]);
    cluster.replicas().iter().for_each(|name| cluster.wipe(name));
    // A time that is read from the restoring machine's own clock is no second clock.
    for (flags, needs_second) in [("", true), ("--now NOW", true), ("--now NOW --trust-now", false)] {
        cluster.cli(format!("{restore} {}", flags.replace("NOW", &now())).trim_end()).await.exits(0);
        let mut started = vec!["replica-1"];
        cluster.restart("replica-1");
        cluster.until_status("replica-1", "is up", |_| true).await;
        if needs_second {
            let refusal = cluster.admin("replica-1").trust_disk(true).await.unwrap_err();
            assert_mentions(&refusal.detail, &["second replica"]);
            cluster.restart("replica-2");
            started.push("replica-2");
        }
        until("it is trusted", async || cluster.admin("replica-1").trust_disk(false).await.is_ok()).await;
        for name in started {
            cluster.kill(name).await;
            cluster.wipe(name);
        }
    }
}

#[tokio::test]
async fn empty_replicas_do_not_pass_the_lost_clusters_lineage_to_each_other() {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let (backup, restored) = (cluster.site.arg("backup"), cluster.site.arg("restored"));
    cluster.cli(&format!("cluster backup {backup}")).await.exits(0);
    for name in cluster.replicas() {
        cluster.kill(&name).await;
    }
    let aside = place_of_first(&cluster).replacen(cluster.data("replica-1").to_str().unwrap(), &restored, 1);
    cluster.cli(&format!("cluster restore {backup} {aside}")).await.exits(0);

    // An old replica returns, and calls on the empty ones before the restored one does.
    let empty = ["replica-2", "replica-3"];
    empty.iter().for_each(|name| cluster.wipe(name));
    cluster.replicas().iter().for_each(|name| cluster.restart(name));
    let has_heard_all = |status: &Status| !status.unavailable.iter().any(|why| why.detail.contains("has not heard"));
    cluster.until_status("replica-1", "has heard the others", has_heard_all).await;
    cluster.kill("replica-1").await;
    cluster.wipe("replica-1");
    fs::rename(restored, cluster.data("replica-1")).unwrap();

    for name in empty {
        cluster.kill(name).await;
        cluster.wipe(name);
        cluster.restart(name);
        cluster.until_status(name, "is up", |_| true).await;
        // Time for the other to call on it.
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    cluster.restart("replica-1");
    cluster.until_serving("replica-3").await;
}

#[tokio::test]
async fn a_backup_with_one_clock_loses_its_delayed_jobs_unless_its_time_is_trusted() {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    cluster.cli("job submit next-week --queue q --delay 7d").await.exits(0);
    cluster.client().enqueue(job("later")).await.unwrap();
    cluster.until_converged().await;
    cluster.kill("replica-2").await;
    cluster.kill("replica-3").await;
    let held_after = async |cluster: &Cluster, name: &str, flags: &str| {
        let path = cluster.site.arg(name);
        cluster.cli(&format!("cluster backup {path} --replica replica-1")).await.exits(0);
        let place = format!("--data {path}.data --witness {path}.witness --name a --peers a=127.0.0.1:1");
        let restore = format!("cluster restore {path} --drill {place} --now {} --json {flags}", now());
        cluster.cli(&restore).await.exits(0).json()["held_jobs"].clone()
    };
    assert_eq!(held_after(&cluster, "running", "").await, 1);

    // It no longer knows how long ago its last entry was.
    cluster.kill("replica-1").await;
    cluster.restart("replica-1");
    cluster.until_status("replica-1", "has read its log", |status| status.open_jobs > 0).await;
    assert_eq!(held_after(&cluster, "restarted", "").await, 0);
    assert_eq!(held_after(&cluster, "trusted", "--trust-backup-time").await, 1);
}

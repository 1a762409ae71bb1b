//! Tokens that are revoked, that expire, or whose key is retired.

use gavel_sdk::JobWait;
use gavel_trust::Signer;

use super::*;

fn id_of(cluster: &Cluster, name: &str) -> String {
    cluster.authority().tokens().iter().rfind(|claims| claims.name == name).unwrap().id.clone()
}

async fn until_refused(connection: &Connection, why: &str) {
    let refusal = until_some("the stream ends for good", async || connection.ready().await.err()).await;
    assert_problem(&refusal, Code::Unauthenticated, &[why]);
}

#[tokio::test]
async fn one_command_revokes_a_token_everywhere_and_for_good() {
    let mut cluster = Cluster::start("--secure --replicas 3 --shards 1 --workers 1").await;
    let token = fs::read_to_string(cluster.site.path("dev/tokens/client")).unwrap().trim().to_owned();
    let streams = Vec::from_iter(cluster.endpoints().into_iter().take(2).map(|endpoint| {
        let credentials = cluster.credentials().token(&token).unwrap();
        Connection::with_options(Options { credentials, ..Options::new([endpoint]) }).unwrap()
    }));
    for stream in &streams {
        stream.ready().await.unwrap();
    }
    cluster.kill("replica-3").await;
    cluster.roles().await;

    let wrongly = cluster.cli(&format!("token revoke {token}")).await;
    assert!(!wrongly.stderr.contains(&token));
    wrongly.complains(2, &["gavel token list"]);
    for name in ["client", "shard-0", "worker-0"] {
        cluster.cli(&format!("token revoke {}", id_of(&cluster, name))).await.exits(0);
    }
    for stream in &streams {
        until_refused(stream, "revoked").await;
    }
    // They stop although one replica has not answered.
    for name in ["shard-0", "worker-0"] {
        cluster.until_gone(name).await;
        assert_mentions(&cluster.log(name), &["unauthenticated", "revoked"]);
    }
    let mut as_client = cluster.command(["job", "submit", "j", "--payload", "1"]);
    as_client.env_remove("GAVEL_TOKEN_FILE").env("GAVEL_TOKEN", &token);
    run(as_client).await.complains(9, &["revoked"]);

    cluster.restart("replica-3");
    let credentials = cluster.credentials().token(&token).unwrap();
    let latecomer = gavel_sdk::Admin::with_credentials(&cluster.http("replica-3").0, PATIENCE, &credentials).unwrap();
    until("the replica that was down refuses it too", async || {
        latecomer.status().await.is_err_and(|problem| problem.code() == Code::Unauthenticated)
    })
    .await;
}

#[tokio::test]
async fn expiry_ends_streams_and_waiting_calls() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 0 --workers 0").await;
    let token = cluster.authority().sign_token(Role::Client, "brief", Some(Duration::from_secs(6))).unwrap().text;
    let client = cluster.client_with(&token);
    let (on_stream, (status, answer)) = tokio::join!(
        client.submit_job(job("a"), JobWait::Finished),
        cluster.curl("PUT", "/v1/jobs/b?wait=finished", Some(&token), r#"{"queue": "q", "payload": 1}"#),
    );
    // Both jobs were saved, so neither call may say that it was refused.
    assert_problem(&on_stream.unwrap_err().problem, Code::OutcomeUnknown, &["expired"]);
    assert!(status == 504 && answer.contains("expired"), "{answer}");
    until_refused(client.connection(), "expired").await;
}

#[tokio::test]
async fn the_token_key_is_replaced_under_a_running_shard() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 1 --workers 0").await;
    let old = cluster.connect_with(&cluster.token(Role::Client, "old"));
    old.ready().await.unwrap();

    cluster.authority().rotate(Signer::TokenKey).unwrap();
    let new = cluster.token(Role::Client, "new");
    until("the new key is trusted", async || cluster.curl("GET", "/v1/status", Some(&new), "").await.0 == 200).await;
    Client::new(old.clone()).enqueue(job("meanwhile")).await.unwrap();
    let file = cluster.site.arg("dev/tokens/shard-0");
    cluster.cli(&format!("token create --role shard --name shard-0 --out {file}")).await.exits(0);
    cluster.cli("certs retire token-key").await.exits(0);

    until_refused(&old, "signed by a key").await;
    let outcome = cluster.client_with(&new).transact(movement("after", &[(0, 1)])).await.unwrap();
    assert_eq!(outcome.state(), gavel_sdk::TransactionState::Committed);
}

#[tokio::test]
async fn a_replica_refuses_a_token_from_the_moment_that_it_has_revoked_it() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 0 --workers 0").await;
    let admin = cluster.admin("replica-1");
    for _ in 0..10 {
        let token = cluster.authority().sign_token(Role::Admin, "thief", None).unwrap();
        let credentials = cluster.credentials().token(&token.text).unwrap();
        let thief = gavel_sdk::Admin::with_credentials(&cluster.endpoints()[0], PATIENCE, &credentials).unwrap();
        admin.revoke_token(&token.claims.id).await.unwrap();
        assert_problem(&thief.status().await.unwrap_err(), Code::Unauthenticated, &["revoked"]);
    }
}

#[tokio::test]
async fn a_backup_ends_with_its_token_although_another_keeps_the_connection() {
    const JOBS: usize = 20;
    const PAYLOAD_BYTES: usize = 1_000_000;
    let cluster = Cluster::start("--secure --replicas 1 --shards 0 --workers 0").await;
    let client = cluster.client();
    for _ in 0..JOBS {
        let payload = Vec::from_iter((0..PAYLOAD_BYTES).map(|_| fastrand::u8(..)));
        client.enqueue(gavel_sdk::JobSpec::new("q", payload)).await.unwrap();
    }
    let (file, stolen) =
        (cluster.site.path("token"), cluster.authority().sign_token(Role::Admin, "ann", None).unwrap());
    fs::write(&file, cluster.token(Role::Viewer, "thief")).unwrap();
    let credentials = cluster.credentials().token_file(&file).unwrap();
    let thief = gavel_sdk::Admin::with_credentials(&cluster.endpoints()[0], PATIENCE, &credentials).unwrap();
    thief.status().await.unwrap();
    fs::write(&file, &stolen.text).unwrap();
    let mut chunks = thief.backup(false).await.unwrap();

    cluster.admin("replica-1").revoke_token(&stolen.claims.id).await.unwrap();
    until("it is refused", async || thief.status().await.is_err()).await;
    let mut bytes = 0;
    while let Ok(Some(chunk)) = chunks.next().await {
        bytes += chunk.len();
    }
    assert!(bytes < JOBS * PAYLOAD_BYTES, "it sent all {bytes} bytes");
}

#[tokio::test]
async fn a_restarted_replica_takes_no_token_that_its_log_revokes_although_it_cannot_apply_that_yet() {
    let mut cluster = Cluster::start("--secure --replicas 3 --shards 0 --workers 0").await;
    let left = cluster.authority().sign_token(Role::Admin, "left", None).unwrap();
    let (revoked, good) = (left.text, cluster.token(Role::Admin, "stayed"));
    cluster.admin("replica-1").revoke_token(&left.claims.id).await.unwrap();
    for name in cluster.replicas() {
        cluster.signal(&name, nix::sys::signal::Signal::SIGTERM);
        cluster.until_gone(&name).await;
    }
    cluster.restart("replica-1");
    cluster.until_status("replica-1", "it answers", |_| true).await;
    assert_eq!(cluster.curl("GET", "/v1/status", Some(&good), "").await.0, 200);
    let (status, answer) = cluster.curl("GET", "/v1/status", Some(&revoked), "").await;
    assert!([401, 503].contains(&status) && answer.contains("revoked"), "{answer}");

    cluster.restart("replica-2");
    until("it is refused for good", async || cluster.curl("GET", "/v1/status", Some(&revoked), "").await.0 == 401)
        .await;
}

#[tokio::test]
async fn a_command_for_one_replica_says_that_its_token_was_refused() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 0 --workers 0").await;
    let left = cluster.site.arg("left");
    cluster.cli(&format!("token create --role admin --name left --out {left}")).await.exits(0);
    cluster.cli(&format!("token revoke {}", id_of(&cluster, "left"))).await.exits(0);

    let backup = format!("cluster backup {} --replica replica-1", cluster.site.arg("backup"));
    for command in ["cluster trust-disk replica-1 --accept-data-loss", &backup] {
        cluster.cli(&format!("{command} --token-file {left}")).await.complains(9, &["revoked"]);
    }
}

#[tokio::test]
async fn an_emptied_replica_obeys_no_revoked_token_and_a_good_one_once_any_other_has_told_it_which_is_which() {
    let mut cluster = Cluster::start("--secure --replicas 3 --shards 0 --workers 0").await;
    let [left, new] = ["left", "new"].map(|name| cluster.site.arg(name));
    cluster.cli(&format!("token create --role admin --name left --out {left}")).await.exits(0);
    cluster.cli(&format!("token revoke {}", id_of(&cluster, "left"))).await.exits(0);
    cluster.until_converged().await;
    for name in cluster.replicas() {
        cluster.signal(&name, nix::sys::signal::Signal::SIGKILL);
    }
    for name in cluster.replicas() {
        cluster.until_gone(&name).await;
    }
    cluster.wipe("replica-1");
    cluster.restart("replica-1");
    cluster.until_status("replica-1", "answers", |_| true).await;

    let read = |file: &str| fs::read_to_string(file).unwrap().trim().to_owned();
    let (revoked, good) = (read(&left), read(&cluster.site.arg("dev/tokens/admin")));
    let trust = "cluster trust-disk replica-1 --accept-data-loss";
    let backup = format!("cluster backup {} --replica replica-1", cluster.site.arg("backup"));
    assert_eq!(cluster.curl("GET", "/v1/queues?stale=true", Some(&revoked), "").await.0, 503);
    for command in [trust, &backup] {
        cluster.cli(&format!("{command} --token-file {left}")).await.complains(6, &["which tokens are revoked"]);
    }
    assert_mentions(&cluster.cli("cluster status").await.exits(6).stdout, &["replica-1", "disk is empty"]);
    cluster.cli(&format!("token create --role admin --name new --out {new}")).await.exits(0);
    assert_eq!(cluster.curl("GET", "/v1/queues?stale=true", Some(&read(&new)), "").await.0, 200);

    // The two are no majority, so no log is sent.
    cluster.restart("replica-2");
    until("it takes an old token", async || {
        cluster.curl("GET", "/v1/queues?stale=true", Some(&good), "").await.0 == 200
    })
    .await;
    let (status, answer) = cluster.curl("GET", "/v1/queues?stale=true", Some(&revoked), "").await;
    assert!([401, 503].contains(&status) && answer.contains("revoked"), "{answer}");
    cluster.cli(trust).await.exits(0);
    cluster.until_serving("replica-1").await;
}

#[tokio::test]
async fn when_every_disk_is_behind_its_witness_an_old_token_can_still_have_them_trusted() {
    for replicas in [1, 3] {
        let mut cluster = Cluster::start(&format!("--secure --replicas {replicas} --shards 0 --workers 0")).await;
        for tamper in [Cluster::back_up, Cluster::roll_back] {
            cluster.client().enqueue(job("")).await.unwrap();
            cluster.until_converged().await;
            for name in cluster.replicas() {
                cluster.kill(&name).await;
                tamper(&cluster, &name);
            }
            cluster.replicas().iter().for_each(|name| cluster.restart(name));
        }
        for name in cluster.replicas() {
            cluster.until_status(&name, "answers", |_| true).await;
            cluster.cli(&format!("cluster trust-disk {name} --accept-data-loss --retry-for 30s")).await.exits(0);
        }
        cluster.client().enqueue(job("after")).await.unwrap();
    }
}

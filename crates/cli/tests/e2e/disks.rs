//! Replicas whose disks are behind, old, empty, damaged or in doubt.

use std::fs;

use gavel_sdk::{Code, JobSpec, JobState, proto::Role};
use nix::sys::signal::Signal::SIGKILL;

use crate::harness::*;

const THREE: &str = "--replicas 3 --shards 0 --workers 0";

#[tokio::test]
async fn a_replica_that_missed_a_little_catches_up_by_log() {
    let mut cluster = Cluster::start(THREE).await;
    let absent = cluster.roles().await.1.remove(0);
    cluster.kill(&absent).await;
    cluster.client().enqueue(job("missed")).await.unwrap();

    cluster.restart(&absent);
    cluster.client_of(&absent).get_job("missed").await.unwrap();
    assert_eq!(cluster.until_serving(&absent).await.snapshot_index, 0);
    cluster.until_converged().await;
}

#[tokio::test]
async fn a_replica_that_missed_a_compaction_catches_up_by_snapshot_keys_and_all() {
    let mut cluster = Cluster::start(&format!("--replicas 3 --shards 1 --workers 0 -- {SMALL_LOG}")).await;
    let (leader, followers) = cluster.roles().await;
    let absent = &followers[0];
    cluster.kill(absent).await;
    cluster.commit(movement("finished", &[(0, 1)])).await;
    cluster.client().enqueue(job("open")).await.unwrap();
    let missed = cluster.until_serving(&leader).await.last_index;
    cluster.compact_past(missed, &[&leader, &followers[1]]).await;

    cluster.restart(absent);
    assert!(cluster.until_serving(absent).await.snapshot_index > missed);
    let client = cluster.client_of(absent);
    assert!(client.transact(movement("finished", &[(0, 1)])).await.unwrap().duplicate);
    assert_eq!(client.get_job("open").await.unwrap().state(), JobState::Waiting);
    cluster.until_converged().await;
}

/// Leaves a write on two replicas only, then takes one away and makes the other forget it. The forgetful one and the
/// one that missed it are a majority, and must not act as one.
async fn an_amnesiac_makes_no_majority(forget: fn(&Cluster, &str)) {
    let mut cluster = Cluster::start(THREE).await;
    let (leader, followers) = cluster.roles().await;
    let (amnesiac, ignorant) = (&followers[0], &followers[1]);
    cluster.kill(amnesiac).await;
    cluster.back_up(amnesiac);
    cluster.restart(amnesiac);
    cluster.until_converged().await;

    cluster.kill(ignorant).await;
    cluster.client().enqueue(job("precious")).await.unwrap();
    cluster.kill(amnesiac).await;
    cluster.kill(&leader).await;
    forget(&cluster, amnesiac);
    cluster.restart(amnesiac);
    cluster.restart(ignorant);
    cluster.until_status(amnesiac, "is recovering", |status| status.role() == Role::Recovering).await;
    let recovering_at = std::time::Instant::now();
    let refusal = until_some("its gateway has reached it", async || {
        let is_late = recovering_at.elapsed().as_secs() >= 1;
        let answer = cluster.http(amnesiac).get("/v1/jobs/precious").await;
        (is_late || answer.status != 503 || !answer.text.contains("cannot reach any replica")).then_some(answer)
    });
    refusal.await.is_problem(503, "recovering", &[]);
    // Long enough for several elections.
    cluster.cli("job get precious --retry-for 3s").await.exits(6);

    cluster.restart(&leader);
    cluster.client_of(amnesiac).get_job("precious").await.unwrap();
    cluster.until_converged().await;
    cluster.kill(&leader).await;
    cluster.client().enqueue(job("it counts again")).await.unwrap();
}

#[tokio::test]
async fn a_wiped_disk_makes_no_majority_until_it_has_recovered() {
    an_amnesiac_makes_no_majority(Cluster::wipe).await;
}

#[tokio::test]
async fn an_old_disk_makes_no_majority_until_it_has_recovered() {
    an_amnesiac_makes_no_majority(Cluster::roll_back).await;
}

#[tokio::test]
async fn an_old_disk_on_a_rebooted_machine_makes_no_majority_until_it_has_recovered() {
    an_amnesiac_makes_no_majority(|cluster, name| {
        cluster.roll_back(name);
        cluster.lose_witness(name);
    })
    .await;
}

#[tokio::test]
async fn after_every_machine_reboots_the_cluster_returns_by_itself() {
    let mut cluster = Cluster::start(THREE).await;
    cluster.client().enqueue(job("before")).await.unwrap();
    cluster.stop(SIGKILL).await;
    cluster.replicas().iter().for_each(|name| cluster.lose_witness(name));

    cluster.start_again().await;
    assert!(cluster.client().enqueue(job("before")).await.unwrap().duplicate);
}

#[tokio::test]
async fn with_one_replica_gone_a_rebooted_one_serves_on_the_operators_word() {
    for by_command in [true, false] {
        let mut cluster = Cluster::start(THREE).await;
        cluster.client().enqueue(job("before")).await.unwrap();
        cluster.kill("replica-1").await;
        cluster.kill("replica-2").await;
        cluster.lose_witness("replica-2");
        cluster.restart("replica-2");
        cluster.until_status("replica-2", "is up", |status| status.role() == Role::Recovering).await;
        // The survivor may pass this one on before it knows that it is alone. The next must be refused outright.
        let early = cluster.cli("job submit early").await.code;
        assert!(matches!(early, Some(6 | 7)));
        cluster.cli("job submit after").await.exits(6);
        assert_mentions(&cluster.cli("cluster status").await.exits(6).stdout, &["recovering", "trust-disk"]);

        if by_command {
            cluster.cli("cluster trust-disk replica-2").await.exits(0);
        } else {
            cluster.kill("replica-2").await;
            cluster.restart_with("replica-2", &["--trust-disk"]);
        }
        // What was refused outright has had no effect.
        assert_eq!(cluster.client().get_job("after").await.unwrap_err().code(), Code::NotFound);
        assert!(early == Some(7) || cluster.client().get_job("early").await.unwrap_err().code() == Code::NotFound);
        cluster.client().enqueue(job("after")).await.unwrap();
        cluster.client().get_job("before").await.unwrap();
    }
}

#[tokio::test]
async fn a_copy_is_trusted_only_on_the_word_that_its_original_is_gone() {
    let mut cluster = Cluster::start(THREE).await;
    cluster.client().enqueue(job("before")).await.unwrap();
    cluster.kill("replica-1").await;
    cluster.kill("replica-2").await;
    let (data, original) = (cluster.data("replica-2"), cluster.site.path("original"));
    fs::rename(&data, &original).unwrap();
    assert!(std::process::Command::new("cp").arg("-a").args([&original, &data]).status().unwrap().success());
    cluster.lose_witness("replica-2");
    cluster.restart_with("replica-2", &["--trust-disk"]);
    cluster.until_status("replica-2", "is up", |status| status.role() == Role::Recovering).await;

    cluster.cli("cluster trust-disk replica-2").await.complains(2, &["is a copy", "--original-is-gone"]);
    cluster.cli("cluster trust-disk replica-2 --original-is-gone").await.exits(0);
    assert!(cluster.client().enqueue(job("before")).await.unwrap().duplicate);
}

#[tokio::test]
async fn a_disk_that_lacks_what_the_others_remember_or_a_file_is_not_trusted() {
    for (lacks_file, complaint) in [(false, "old copy"), (true, "generations")] {
        let mut cluster = Cluster::start(THREE).await;
        cluster.back_up("replica-2");
        for number in 0..20 {
            cluster.client_of("replica-2").enqueue(job(&format!("later-{number}"))).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(25)).await;
        }
        cluster.kill("replica-1").await;
        cluster.kill("replica-2").await;
        if lacks_file {
            fs::remove_file(cluster.data("replica-2").join("generations")).unwrap();
        } else {
            cluster.roll_back("replica-2");
            cluster.lose_witness("replica-2");
        }
        cluster.restart("replica-2");
        let has_heard = |why: &str| why.contains("replica-1") && !why.contains("replica-3");
        let is_waiting =
            |status: &gavel_sdk::proto::Status| status.unavailable.as_ref().is_some_and(|why| has_heard(&why.detail));
        cluster.until_status("replica-2", "has heard the survivor", is_waiting).await;
        let refused = cluster.cli("cluster trust-disk replica-2 --original-is-gone").await;
        refused.complains(2, &[complaint, "--accept-data-loss"]);

        cluster.restart("replica-1");
        cluster.until_serving("replica-2").await;
        cluster.client_of("replica-2").get_job("later-19").await.unwrap();
    }
}

const MARK: &str = "a payload that is easy to find";

/// Flips a bit of [`MARK`] in a dead replica's log.
fn rot_the_mark(cluster: &Cluster, name: &str) {
    let mut flipped = 0;
    for segment in fs::read_dir(cluster.data(name).join("log")).unwrap() {
        let path = segment.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        if let Some(at) = bytes.windows(MARK.len()).position(|window| window == MARK.as_bytes()) {
            bytes[at] ^= 1;
            fs::write(path, bytes).unwrap();
            flipped += 1;
        }
    }
    assert_eq!(flipped, 1);
}

#[tokio::test]
async fn a_damaged_log_is_repaired_from_the_others() {
    let mut cluster = Cluster::start(THREE).await;
    cluster.client().enqueue(job(MARK)).await.unwrap();
    cluster.client().enqueue(job("later")).await.unwrap();
    cluster.until_converged().await;
    cluster.kill("replica-1").await;
    rot_the_mark(&cluster, "replica-1");

    cluster.restart("replica-1");
    cluster.client_of("replica-1").get_job(MARK).await.unwrap();
    cluster.until_converged().await;
}

#[tokio::test]
async fn rot_in_log_that_the_snapshot_covers_costs_the_leader_only_that_log() {
    // Its segments have 16 MiB.
    let mut cluster = Cluster::start(&format!("{THREE} -- --snapshot-every-mib 1")).await;
    let client = cluster.client();
    let fill = async || {
        let filler = client.enqueue(JobSpec::new("filler", vec![b'x'; 900_000])).await.unwrap();
        client.cancel_job(&filler.key).await.unwrap();
    };
    client.enqueue(job(MARK)).await.unwrap();
    for _ in 0..24 {
        fill().await;
    }
    cluster.until_converged().await;
    let filled = cluster.until_serving("replica-1").await.last_index;
    for name in ["replica-2", "replica-3"] {
        until("a snapshot covers the first segment", async || {
            fill().await;
            cluster.status(name).await.is_some_and(|status| status.snapshot_index > filled)
        })
        .await;
    }
    cluster.stop(SIGKILL).await;
    cluster.wipe("replica-1");
    ["replica-2", "replica-3"].iter().for_each(|name| rot_the_mark(&cluster, name));

    cluster.replicas().iter().for_each(|name| cluster.restart(name));
    cluster.until_converged().await;
    cluster.client_of("replica-1").get_job(MARK).await.unwrap();
    assert!(cluster.until_serving("replica-1").await.first_index > 1, "it was rebuilt from a snapshot");
}

#[tokio::test]
async fn the_status_does_not_count_a_replica_whose_disk_hangs() {
    let cluster = Cluster::start(THREE).await;
    let (leader, followers) = cluster.roles().await;
    cluster.kill(&followers[0]).await;
    // Each thread's 50th write hangs. With -D, the replica is still this test's own child.
    let mut strace = std::process::Command::new("strace");
    strace.args(["-Df", "-o", "/dev/null", "-e", "trace=pwrite64", "-e", "inject=pwrite64:delay_enter=120s:when=50"]);
    strace.args(&cluster.node(&followers[0]).argv);
    let hung = Process::start(strace, cluster.site.path("hung.log"));

    let client = cluster.client_of(&leader);
    until("the status says why it does not count", async || {
        client.enqueue(JobSpec::new("default", "")).await.unwrap();
        let said = cluster.cli("cluster status").await.stdout;
        said.contains("2 of 3 replicas count") && said.contains("disk has finished no write for")
    })
    .await;
    until("none is spare", async || cluster.metric(&leader, "gavel_spare_replicas").await == Some(0.0)).await;

    // The write goes ahead once strace has gone.
    let status = fs::read_to_string(format!("/proc/{}/status", hung.pid())).unwrap();
    let tracer: i32 = status.lines().find_map(|line| line.strip_prefix("TracerPid:	")?.parse().ok()).unwrap();
    assert!(tracer > 0);
    nix::sys::signal::kill(nix::unistd::Pid::from_raw(tracer), SIGKILL).unwrap();
    until("it counts again", async || cluster.metric(&leader, "gavel_spare_replicas").await == Some(1.0)).await;
}

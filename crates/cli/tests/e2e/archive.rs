//! The archive of finished keys: damage to it, and backups of only what is new.

use std::{fs, ops::Range, os::unix::fs::FileExt, path::PathBuf};

use gavel_sdk::{JobSpec, JobWait};
use nix::sys::signal::Signal::SIGTERM;

use crate::{disaster::restore_closed, harness::*};

const RESULT_BYTES: usize = 20_000;

/// The worker returns the payload as the result.
fn large_job(nth: u8) -> JobSpec {
    JobSpec::new("default", vec![b'a' + nth % 26; RESULT_BYTES]).key(format!("job-{nth}"))
}

/// Returns how many were duplicates.
async fn run_jobs(client: gavel_sdk::Client, jobs: Range<u8>) -> usize {
    let (client, mut duplicates) = (client.deadline(PATIENCE), 0);
    for spec in jobs.map(large_job) {
        let job = client.submit_job(spec.clone(), JobWait::Finished).await.unwrap();
        assert!(job.result == spec.payload, "{} has another result", spec.key);
        duplicates += usize::from(job.duplicate);
    }
    duplicates
}

fn largest_file_of_keys(cluster: &Cluster, replica: &str) -> PathBuf {
    let files = fs::read_dir(cluster.data(replica).join("keys")).unwrap().map(|file| file.unwrap().path());
    files.max_by_key(|path| path.metadata().unwrap().len()).unwrap()
}

#[tokio::test]
async fn a_hundred_flipped_bits_are_mended_from_a_peer_with_no_wrong_answer_and_no_rebuild() {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 1 -- --snapshot-every-mib 1").await;
    run_jobs(cluster.client(), 0..150).await;
    cluster.until_converged().await;
    cluster.kill("replica-2").await;

    let pages = largest_file_of_keys(&cluster, "replica-2");
    let intact = fs::read(&pages).unwrap();
    let mut damaged = intact.clone();
    (0..100).for_each(|nth| damaged[nth * 9001] ^= 1 << (nth % 8));
    fs::write(&pages, damaged).unwrap();

    cluster.restart("replica-2");
    cluster.until_serving("replica-2").await;
    assert_eq!(run_jobs(cluster.client_of("replica-2"), 0..160).await, 150);
    let has_repaired_all =
        async || cluster.http("replica-2").get("/metrics").await.text.contains("gavel_key_pages_repaired_total 100\n");
    until("every page is repaired", has_repaired_all).await;
    assert!(fs::read(&pages).unwrap().starts_with(&intact));
    assert!(!cluster.data("replica-2").join("damaged").exists());
    cluster.until_converged().await;
}

#[tokio::test]
async fn a_lone_replica_refuses_only_the_keys_on_a_damaged_page_until_that_is_put_back() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 1").await;
    run_jobs(cluster.client(), 0..10).await;
    cluster.until_converged().await;
    let pages = largest_file_of_keys(&cluster, "replica-1");
    let (intact, file) = (fs::read(&pages).unwrap()[0], fs::File::options().write(true).open(pages).unwrap());
    file.write_all_at(&[intact ^ 1], 0).unwrap();

    let http = cluster.http("replica-1");
    assert_mentions(&http.get("/v1/jobs/job-0").await.text, &["overloaded", "damaged"]);
    until("it is reported", async || http.get("/metrics").await.text.contains("gavel_key_pages_damaged 1\n")).await;
    assert_mentions(&http.put("/v1/jobs/job-0", r#"{"queue":"default","payload":1}"#).await.text, &["damaged"]);
    assert_eq!(run_jobs(cluster.client(), 1..20).await, 9);

    file.write_all_at(&[intact], 0).unwrap();
    assert_eq!(run_jobs(cluster.client(), 0..20).await, 20);
}

#[tokio::test]
async fn a_backup_since_another_holds_only_what_is_new_and_only_the_whole_chain_restores() {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 1").await;
    let [first, second, third] = ["first", "second", "third"].map(|name| cluster.site.arg(name));
    run_jobs(cluster.client(), 0..100).await;
    cluster.cli(&format!("cluster backup {first}")).await.exits(0);
    for (jobs, file, since, replica) in [(100..110, &second, &first, 2), (110..120, &third, &second, 3)] {
        run_jobs(cluster.client(), jobs).await;
        cluster.cli(&format!("cluster backup {file} --since {since} --replica replica-{replica}")).await.exits(0);
        assert!(fs::read(file).unwrap().len() < 12 * RESULT_BYTES);
    }

    cluster.cli(&format!("cluster backup {first} --since {third}")).await.complains(1, &["choose a new file"]);
    cluster.cli(&format!("cluster verify {first} {third}")).await.complains(1, &["was not made with --since"]);
    cluster.cli(&format!("cluster verify {second} {third}")).await.complains(1, &["the whole backup first"]);
    let ([whole, increment], odd) = ([&first, &second].map(|file| fs::read(file).unwrap()), cluster.site.arg("odd"));
    for (bytes, why) in [(whole[..whole.len() / 2].to_vec(), "cut short"), ([whole, increment].concat(), "were joined")]
    {
        fs::write(&odd, bytes).unwrap();
        cluster.cli(&format!("cluster verify {odd}")).await.complains(1, &[why]);
        cluster.cli(&format!("cluster backup {odd}.next --since {odd}")).await.complains(1, &[why]);
    }
    let place = format!("--data {} --name a --peers a=127.0.0.1:1,b=127.0.0.1:2", cluster.site.arg("unused"));
    cluster
        .cli(&format!("cluster restore {second} {third} {place} --now {}", crate::disaster::now()))
        .await
        .complains(1, &["the whole backup first"]);

    for name in cluster.replicas() {
        cluster.signal(&name, SIGTERM);
        cluster.until_gone(&name).await;
    }
    let restored = restore_closed(&mut cluster, &format!("{first} {second} {third}")).await;
    assert_mentions(&restored.stdout, &["120 finished keys"]);
    cluster.until_serving("replica-3").await;
    assert_eq!(run_jobs(cluster.client_of("replica-3"), 0..120).await, 120);
}

#[tokio::test]
async fn a_backup_that_lacks_a_page_passes_for_sound_with_nobody() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 1").await;
    run_jobs(cluster.client(), 0..10).await;
    cluster.until_converged().await;
    let pages = largest_file_of_keys(&cluster, "replica-1");
    let (intact, file) = (fs::read(&pages).unwrap()[0], fs::File::options().write(true).open(pages).unwrap());
    file.write_all_at(&[intact ^ 1], 0).unwrap();
    let [partial, later, unasked] = ["partial", "later", "unasked"].map(|name| cluster.site.arg(name));
    assert_mentions(&cluster.cli(&format!("cluster backup {partial}")).await.exits(1).stderr, &["lacks 1 damaged"]);

    // This is the request of 0.2.0, which takes any backup that has its end for a sound one.
    let (mut chunks, mut bytes) = (cluster.admin("replica-1").backup(false).await.unwrap(), Vec::new());
    while let Some(chunk) = chunks.next().await.unwrap() {
        bytes.extend_from_slice(&chunk);
    }
    fs::write(&unasked, bytes).unwrap();
    assert_mentions(&cluster.cli(&format!("cluster verify {unasked}")).await.exits(1).stderr, &["cannot use"]);

    assert_mentions(&cluster.cli(&format!("cluster verify {partial}")).await.exits(1).stdout, &["a partial backup"]);
    let continued = cluster.cli(&format!("cluster backup {later} --since {partial}")).await.exits(1);
    assert_mentions(&continued.stderr, &["lacks 1 damaged", "take a whole"]);
    assert!(!fs::exists(later).unwrap());
}

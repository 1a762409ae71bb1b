//! Waiting jobs that do not fit in memory.

use std::{collections::BTreeSet, fs, ops::Range, os::unix::fs::MetadataExt, path::PathBuf, time::Duration};

use gavel_sdk::{Code, JobSpec, JobState, JobWait};
use nix::sys::signal::Signal::SIGTERM;

use crate::{disaster::restore_closed, harness::*};

/// Memory holds about 25 of the jobs, and would refuse the hundredth.
const SMALL_MEMORY: &str = "--replicas 3 --shards 1 --workers 0 -- --backlog-mib 2 --snapshot-every-mib 1 --log-mib 2";
const PAYLOAD_BYTES: u64 = 20_000;

fn nth_job(nth: u32) -> JobSpec {
    JobSpec::new("deep", nth.to_le_bytes().repeat(PAYLOAD_BYTES as usize / 4)).key(format!("job-{nth}"))
}

async fn fill(cluster: &Cluster, jobs: Range<u32>, delay: Duration) {
    let client = cluster.client().deadline(PATIENCE);
    client.connection().ready().await.unwrap();
    let sending_once = client.clone().retry_for(Duration::ZERO);
    for spec in jobs.map(|nth| nth_job(nth).delay(delay)) {
        assert_eq!(client.get_job(&spec.key).await.unwrap_err().code(), Code::NotFound);
        // Only a second copy, the SDK's or the gateway's, may be called a duplicate.
        let job = match sending_once.submit_job(spec.clone(), JobWait::Saved).await {
            Ok(job) if job.duplicate && !job.resent => panic!("{} is new, and was called a duplicate", spec.key),
            Ok(job) => job,
            Err(_) => client.submit_job(spec, JobWait::Saved).await.unwrap(),
        };
        assert_eq!(job.state(), JobState::Waiting);
    }
}

pub async fn metric(cluster: &Cluster, replica: &str, name: &str) -> u64 {
    let page = cluster.http(replica).get("/metrics").await.text;
    page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
}

fn shelf_files(cluster: &Cluster, replica: &str) -> Vec<PathBuf> {
    let files = fs::read_dir(cluster.data(replica).join("keys")).unwrap().map(|file| file.unwrap().path());
    files.filter(|path| path.to_str().is_some_and(|it| it.contains("-shelf-") && it.ends_with(".pages"))).collect()
}

async fn run_in_order(worker: &mut ManualWorker, jobs: impl Iterator<Item = u32>) {
    for spec in jobs.map(nth_job) {
        let held = worker.next().await;
        assert_eq!((&held.attempt.key, held.attempt.number), (&spec.key, 1));
        assert!(held.attempt.payload == spec.payload);
        held.succeed("");
    }
}

#[tokio::test]
async fn shelved_jobs_start_once_and_in_order_through_a_rebuild_and_failovers_and_then_leave_the_disk() {
    let mut cluster = Cluster::start(SMALL_MEMORY).await;
    fill(&cluster, 0..400, Duration::ZERO).await;
    let (leader, followers) = cluster.roles().await;
    let rebuilt = &followers[0];
    cluster.kill(rebuilt).await;
    cluster.wipe(rebuilt);
    cluster.restart(rebuilt);
    cluster.until_serving(rebuilt).await;
    cluster.until_converged().await;
    assert!(metric(&cluster, rebuilt, "gavel_shelved_jobs").await > 350);
    cluster.kill(&leader).await;

    let client = cluster.client_of(rebuilt).deadline(PATIENCE);
    let repeated = client.submit_job(nth_job(100), JobWait::Saved).await.unwrap();
    assert_eq!((repeated.duplicate, repeated.state()), (true, JobState::Waiting));
    assert_eq!(client.enqueue(nth_job(0).key("job-101")).await.unwrap_err().code(), Code::KeyReused);
    let taken = client.transact(movement("order", &[(0, 1)]).job(nth_job(102))).await;
    assert_eq!(taken.unwrap_err().code(), Code::KeyReused);
    let cancelled = BTreeSet::from([103, 104, 250]);
    for nth in &cancelled {
        assert_eq!(client.cancel_job(&format!("job-{nth}")).await.unwrap().state(), JobState::Cancelled);
    }
    let history = cluster.cli("job history job-105").await;
    assert_mentions(&history.stdout, &["Waiting for a worker"]);
    cluster.restart(&leader);
    cluster.until_serving(&leader).await;

    let awaited = tokio::spawn(async move { client.submit_job(nth_job(300), JobWait::Finished).await });
    let mut worker = ManualWorker::start(&cluster.connect(), &["deep"], 1);
    let mut expected = (0..400).filter(|nth| !cancelled.contains(nth));
    run_in_order(&mut worker, expected.by_ref().take(150)).await;
    let (leader, _) = cluster.roles().await;
    cluster.kill(&leader).await;
    cluster.restart(&leader);
    run_in_order(&mut worker, expected).await;
    assert_eq!(awaited.await.unwrap().unwrap().state(), JobState::Succeeded);
    cluster.until_converged().await;
    assert!(worker.has_nothing_new());
    for replica in cluster.replicas() {
        let blocks =
            || shelf_files(&cluster, &replica).iter().flat_map(fs::metadata).map(|it| it.blocks()).sum::<u64>();
        until("the room is freed", async || blocks() * 512 < 100 * PAYLOAD_BYTES).await;
    }
}

#[tokio::test]
async fn every_replica_has_damaged_pages_and_no_job_is_lost() {
    let cluster = Cluster::start(SMALL_MEMORY).await;
    fill(&cluster, 0..200, Duration::ZERO).await;
    cluster.until_converged().await;
    for (turn, replica) in (0..).zip(cluster.replicas()) {
        let file = fs::File::options().write(true).open(&shelf_files(&cluster, &replica)[0]).unwrap();
        for nth in 0..20 {
            std::os::unix::fs::FileExt::write_all_at(&file, b"damage", (nth * 3 + turn) * 50_000).unwrap();
        }
    }
    run_in_order(&mut ManualWorker::start(&cluster.connect(), &["deep"], 1), 0..200).await;
    assert!(metric(&cluster, &cluster.roles().await.0, "gavel_key_pages_repaired_total").await > 0);
    assert!(cluster.replicas().iter().all(|replica| !cluster.data(replica).join("damaged").exists()));
}

#[tokio::test]
async fn a_page_that_is_damaged_on_every_replica_is_reported_and_one_good_copy_mends_all() {
    use std::os::unix::fs::FileExt;
    let cluster = Cluster::start(SMALL_MEMORY).await;
    fill(&cluster, 0..200, Duration::ZERO).await;
    cluster.until_converged().await;
    let flip = |replica: &str| {
        let file = fs::File::options().read(true).write(true).open(&shelf_files(&cluster, replica)[0]).unwrap();
        let mut byte = [0];
        file.read_exact_at(&mut byte, 100).unwrap();
        file.write_all_at(&[!byte[0]], 100).unwrap();
    };
    cluster.replicas().iter().for_each(|replica| flip(replica));
    let mut worker = ManualWorker::start(&cluster.connect(), &["deep"], 1);
    let is_reported = async || cluster.cli("cluster status").await.stdout.contains("Pages of waiting jobs are damaged");
    let mend = async {
        until("the status reports it", is_reported).await;
        let (leader, followers) = cluster.roles().await;
        until("a metric does", async || metric(&cluster, &leader, "gavel_shelf_pages_damaged").await == 1).await;
        cluster.commit(movement("order", &[(0, 1)]).job(job("another-queue"))).await;
        flip(&followers[0]);
    };
    tokio::join!(run_in_order(&mut worker, 0..200), mend);
    until("the report ends", async || !is_reported().await).await;
}

#[tokio::test]
async fn a_full_shelf_refuses_the_queue_by_name_and_its_jobs_still_run() {
    let cluster = Cluster::start(&format!("{SMALL_MEMORY} --shelf-gib 0.005")).await;
    let (client, mut accepted) = (cluster.client().retry_for(Duration::ZERO), 0);
    client.connection().ready().await.unwrap();
    let refusal = loop {
        match client.enqueue(nth_job(accepted)).await {
            Ok(_) => accepted += 1,
            Err(refusal) => break refusal,
        }
        assert!(accepted < 300);
    };
    assert!(accepted > 100 && refusal.code() == Code::Overloaded, "{refusal} after {accepted}");
    assert_mentions(&refusal.to_string(), &["deep", "--shelf-gib"]);
    cluster.commit(movement("order", &[(0, 1)]).job(job("another-queue"))).await;
    run_in_order(&mut ManualWorker::start(&cluster.connect(), &["deep"], 1), 0..accepted).await;
    client.enqueue(nth_job(accepted)).await.unwrap();
}

#[tokio::test]
async fn a_chain_of_backups_restores_the_shelf_and_keeps_the_jobs_that_are_not_due() {
    const HOUR: Duration = Duration::from_secs(3600);
    let mut cluster = Cluster::start(SMALL_MEMORY).await;
    let [first, second] = ["first", "second"].map(|name| cluster.site.arg(name));
    fill(&cluster, 0..150, Duration::ZERO).await;
    fill(&cluster, 150..300, HOUR).await;
    cluster.cli(&format!("cluster backup {first}")).await.exits(0);
    run_in_order(&mut ManualWorker::start(&cluster.connect(), &["deep"], 1), 0..60).await;
    fill(&cluster, 300..350, HOUR).await;
    cluster.cli(&format!("cluster backup {second} --since {first} --replica replica-2")).await.exits(0);
    assert!(fs::metadata(&second).unwrap().len() < 150 * PAYLOAD_BYTES);

    for name in cluster.replicas() {
        cluster.signal(&name, SIGTERM);
        cluster.until_gone(&name).await;
    }
    let restored = restore_closed(&mut cluster, &format!("{first} {second}")).await;
    assert_mentions(&restored.stdout, &["jobs wait on disk", "200 delayed jobs go on waiting"]);
    cluster.until_serving("replica-3").await;
    let client = cluster.client_of("replica-3").deadline(PATIENCE);
    for (jobs, state) in [(0..59, JobState::Succeeded), (60..150, JobState::Lost), (150..350, JobState::Waiting)] {
        for nth in jobs {
            assert_eq!(client.get_job(&format!("job-{nth}")).await.unwrap().state(), state, "{nth}");
        }
    }
    let third = cluster.site.arg("third");
    cluster.cli(&format!("cluster backup {third} --since {second}")).await.complains(2, &["take a whole backup"]);
}

//! The archive and the shelf with millions of keys. Each prints its figures; `docs/internals/lab.md` has the commands.

use std::{
    env, fs,
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
    time::{Duration, Instant},
};

use gavel_sdk::{Client, JobSpec, JobState, worker::Worker};
use nix::sys::signal::Signal::SIGTERM;
use tokio::{task::JoinSet, time::sleep};

use crate::{disaster::restore_closed, harness::*, shelf::metric};

const CLUSTER: &str = "--replicas 3 --shards 0 --workers 0 -- --log-mib 256";
const SUBMITTERS: u64 = 8;
const SAMPLES: u64 = 200;

fn size() -> u64 {
    (env::var("GAVEL_MILLIONS").map_or(10.0, |text| text.parse::<f64>().unwrap()) * 1e6) as u64
}

fn key(nth: u64) -> String {
    format!("job-{nth}")
}

fn sample(jobs: Range<u64>) -> impl Iterator<Item = String> {
    (0..SAMPLES).map(move |nth| key(jobs.start + (jobs.end - jobs.start) * nth / SAMPLES))
}

fn megabytes(files: impl IntoIterator<Item = impl Into<PathBuf>>) -> f64 {
    files.into_iter().map(|file| file.into().metadata().unwrap().len() as f64 / 1e6).sum()
}

fn page_files(cluster: &Cluster, replica: &str, archive: &str) -> Vec<PathBuf> {
    let files = fs::read_dir(cluster.data(replica).join("keys")).unwrap().map(|file| file.unwrap().path());
    files.filter(|path| path.to_str().is_some_and(|it| it.contains(archive) && it.ends_with(".pages"))).collect()
}

async fn enqueue(client: &Client, jobs: Range<u64>) {
    let share = |first| {
        let (client, jobs) = (client.clone(), (jobs.start + first..jobs.end).step_by(SUBMITTERS as usize));
        async move { enqueue_all(&client, jobs.map(|nth| JobSpec::new("default", vec![7; 16]).key(key(nth)))).await }
    };
    JoinSet::from_iter((0..SUBMITTERS).map(share)).join_all().await;
}

fn rounds(jobs: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    const ROUND: u64 = 80_000;
    jobs.clone().step_by(ROUND as usize).map(move |first| first..jobs.end.min(first + ROUND))
}

/// Runs the jobs to their ends, a few at a time, so that none is shelved.
async fn finish(cluster: &Cluster, jobs: Range<u64>) {
    let worker = |_| Worker::new(&cluster.connect(), ["default"]).slots(1000).run(|_| async { Ok("".into()) });
    let _workers = JoinSet::from_iter((0..8).map(worker));
    let client = cluster.client().deadline(PATIENCE);
    for round in rounds(jobs) {
        enqueue(&client, round).await;
        until("they have run", async || {
            client.get_queue("default").await.is_ok_and(|it| it.ready + it.delayed + it.running == 0)
        })
        .await;
    }
}

async fn assert_finished(cluster: &Cluster, replica: &str, jobs: Range<u64>) {
    let client = cluster.client_of(replica).deadline(PATIENCE);
    for key in sample(jobs) {
        assert_eq!(client.get_job(&key).await.unwrap().state(), JobState::Succeeded, "{key}");
    }
}

async fn time_to_serve(cluster: &mut Cluster, replica: &str) -> Duration {
    let began = Instant::now();
    cluster.restart(replica);
    cluster.until_serving(replica).await;
    began.elapsed()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn copies() {
    let (mut cluster, keys) = (Cluster::start(CLUSTER).await, size());
    let [first, second] = ["first", "second"].map(|name| cluster.site.arg(name));
    finish(&cluster, 0..keys).await;
    let took = cluster.cli(&format!("cluster backup {first}")).await.exits(0).took;
    println!("{keys} keys: a whole backup has {:.1} MB, and took {took:.1?}", megabytes([&first]));

    cluster.kill("replica-3").await;
    finish(&cluster, keys..2 * keys).await;
    let took = time_to_serve(&mut cluster, "replica-3").await;
    let log = fs::read_to_string(cluster.site.path("dev/logs/replica-3.log")).unwrap();
    println!("as many more: a replica that missed them served after {took:.1?}");
    log.lines().filter(|line| line.contains("key_bytes")).for_each(|line| println!("{line}"));
    assert_finished(&cluster, "replica-3", 0..2 * keys).await;
    let took = cluster.cli(&format!("cluster backup {second} --since {first}")).await.exits(0).took;
    println!("a second backup has {:.1} MB, and took {took:.1?}", megabytes([&second]));

    for name in cluster.replicas() {
        cluster.signal(&name, SIGTERM);
        cluster.until_gone(&name).await;
    }
    let restored = restore_closed(&mut cluster, &format!("{first} {second}")).await;
    assert_mentions(&restored.stdout, &["- 0 jobs that were open"]);
    cluster.until_serving("replica-3").await;
    assert_finished(&cluster, "replica-3", 0..2 * keys).await;
    println!("restoring both took {:.1?}", restored.took);
}

/// The median and the 99th percentile.
async fn time_each(jobs: Range<u64>, call: impl AsyncFn(&str)) -> [Duration; 2] {
    let mut times = Vec::new();
    for key in sample(jobs) {
        let began = Instant::now();
        call(&key).await;
        times.push(began.elapsed());
    }
    times.sort();
    [50, 99].map(|percent| times[times.len() * percent / 100])
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn shelf() {
    let (mut cluster, jobs) = (Cluster::start(CLUSTER).await, size());
    let (client, began) = (cluster.client().deadline(PATIENCE), Instant::now());
    for round in rounds(0..jobs) {
        enqueue(&client, round).await;
    }
    let rate = jobs as f64 / began.elapsed().as_secs_f64();
    let (leader, followers) = cluster.roles().await;
    let shelved = metric(&cluster, &leader, "gavel_shelved_jobs").await;
    let each = metric(&cluster, &leader, "gavel_shelf_bytes").await / shelved;
    println!("{jobs} jobs came at {rate:.0} a second; {shelved} are shelved, in {each} bytes each");

    // The front of a queue stays in memory.
    for (place, jobs) in [("in memory", 0..2000), ("on the shelf", jobs / 10..jobs / 2)] {
        let read = async |key: &str| assert_eq!(client.get_job(key).await.unwrap().state(), JobState::Waiting);
        let cancel = async |key: &str| assert_eq!(client.cancel_job(key).await.unwrap().state(), JobState::Cancelled);
        let (reads, cancellations) = (time_each(jobs.clone(), read).await, time_each(jobs, cancel).await);
        println!("{place}, p50 and p99: a read takes {reads:.1?}, and a cancellation {cancellations:.1?}");
    }

    let status = fs::read_to_string(format!("/proc/{}/status", cluster.node(&leader).pid)).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim();
    cluster.kill(&followers[0]).await;
    let took = time_to_serve(&mut cluster, &followers[0]).await;
    println!("the leader's peak memory is {peak}; a restarted follower served after {took:.1?}");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn damage() {
    const BITS: u64 = 100;
    let (mut cluster, keys) = (Cluster::start(&format!("{CLUSTER} --snapshot-every-mib 8")).await, size());
    finish(&cluster, 0..keys).await;
    cluster.kill("replica-3").await;
    // A start would write the newest pages again, so these are in the older half of the oldest file.
    let path = page_files(&cluster, "replica-3", "-kept-").into_iter().min().unwrap();
    let (intact, file) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
    for offset in (0..BITS).map(|nth| intact.len() as u64 / 2 * nth / BITS) {
        file.write_all_at(&[intact[offset as usize] ^ 1 << (offset % 8)], offset).unwrap();
    }

    let began = Instant::now();
    let took = time_to_serve(&mut cluster, "replica-3").await;
    assert_finished(&cluster, "replica-3", 0..keys).await;
    while fs::read(&path).unwrap()[..intact.len() / 2] != intact[..intact.len() / 2] {
        assert!(began.elapsed() < 3 * PATIENCE, "the scrub has not mended every page");
        sleep(Duration::from_millis(200)).await;
    }
    assert!(!cluster.data("replica-3").join("damaged").exists());
    let repaired = async || metric(&cluster, "replica-3", "gavel_key_pages_repaired_total").await;
    until("each page counts as fetched", async || repaired().await == BITS).await;
    println!(
        "{BITS} flipped bits among {keys} keys: the replica served after {took:.1?}, with no wrong answer or rebuild"
    );
    println!("it had fetched every page after {:.1?}", began.elapsed());
}

//! `gavel standby`, and restoring what it holds or exports.

use std::{fs, path::PathBuf, process::Command};

use gavel_sdk::{JobSpec, JobState};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};

use super::{drills::start_drill, restore_closed};
use crate::harness::*;

struct Standby {
    process: Process,
    http: Http,
    data: String,
}

impl Standby {
    fn start(cluster: &Cluster, options: &str) -> Self {
        let (data, address) = (cluster.site.arg("standby"), cluster.site.address(92));
        let line = format!("standby --data {data} --every 50ms --name west --http {address} {options}");
        let process = Process::start(cluster.command(line.split_whitespace()), cluster.site.path("standby.log"));
        Self { process, http: Http(format!("http://{address}")), data }
    }

    /// 0 while it does not listen.
    async fn metric(&self, name: &str) -> f64 {
        if tokio::net::TcpStream::connect(self.http.0.trim_start_matches("http://")).await.is_err() {
            return 0.0;
        }
        let (page, series) =
            (self.http.get("/metrics").await.text, format!("gavel_standby_{name}{{standby=\"west\"}} "));
        page.lines().find_map(|line| line.strip_prefix(&series)?.parse().ok()).unwrap()
    }

    /// Returns once it has a backup that it asked for after this call.
    async fn catch_up(&self) {
        let copies = self.metric("copies_total").await;
        until("the standby has copied", async || self.metric("copies_total").await >= copies + 2.0).await;
    }

    async fn until_it_says(&self, words: &str) {
        until(words, async || self.process.output().contains(words)).await;
    }
}

fn large_job(nth: u32) -> JobSpec {
    JobSpec::new("deep", nth.to_le_bytes().repeat(5000)).key(format!("job-{nth}"))
}

async fn fill(cluster: &Cluster, jobs: std::ops::Range<u32>) {
    let client = cluster.client().deadline(PATIENCE).retry_for(PATIENCE);
    for nth in jobs {
        client.enqueue(large_job(nth)).await.unwrap();
    }
}

async fn run_in_order(cluster: &Cluster, jobs: std::ops::Range<u32>) {
    let (mut worker, last) = (ManualWorker::start(&cluster.connect(), &["deep"], 1), large_job(jobs.end - 1).key);
    for spec in jobs.map(large_job) {
        let held = worker.next().await;
        assert!(held.attempt.key == spec.key && held.attempt.payload == spec.payload, "{}", held.attempt.key);
        held.succeed("");
    }
    let client = cluster.client();
    until("all have ended", async || client.get_job(&last).await.is_ok_and(|job| job.state() == JobState::Succeeded))
        .await;
}

fn sorted_entries(folder: impl Into<PathBuf>) -> Vec<String> {
    let paths = fs::read_dir(folder.into()).into_iter().flatten().map(|entry| entry.unwrap().path());
    let mut paths = Vec::from_iter(paths.map(|path| path.to_str().unwrap().to_owned()));
    paths.retain(|path| !path.ends_with("/.partial"));
    paths.sort();
    paths
}

#[tokio::test]
async fn it_follows_a_shelf_through_failures_and_compaction_and_never_the_cluster_that_is_restored_from_it() {
    let options = "--replicas 3 --shards 0 --workers 0 -- --backlog-mib 2 --snapshot-every-mib 1 --log-mib 1";
    let mut cluster = Cluster::start(options).await;
    fill(&cluster, 0..100).await;
    let standby = Standby::start(&cluster, "");
    standby.catch_up().await;
    run_in_order(&cluster, 0..100).await;

    // One of them is its source, and one the leader.
    for (name, jobs) in cluster.replicas().iter().zip([100..130, 130..160, 160..190]) {
        cluster.signal(name, SIGSTOP);
        standby.catch_up().await;
        cluster.signal(name, SIGCONT);
        cluster.until_serving(name).await;
        fill(&cluster, jobs).await;
    }

    // The cluster waits neither for one that hangs nor for one that is dead, and keeps no log for it.
    standby.process.signal(SIGSTOP);
    let index = cluster.until_serving("replica-1").await.applied_index;
    fill(&cluster, 190..300).await;
    drop(standby);
    cluster.compact_past(index, &["replica-1", "replica-2", "replica-3"]).await;
    let standby = Standby::start(&cluster, "");
    standby.catch_up().await;
    for name in cluster.replicas() {
        cluster.kill(&name).await;
    }

    let restored = restore_closed(&mut cluster, &format!("--standby {} --rerun-jobs", standby.data)).await;
    assert_mentions(&restored.stdout, &["jobs wait on disk", "0 jobs may have run"]);
    cluster.until_serving("replica-3").await;
    assert_eq!(cluster.client().get_job("job-99").await.unwrap().state(), JobState::Succeeded);
    run_in_order(&cluster, 100..300).await;

    let latest = fs::read(cluster.site.path("standby/latest")).unwrap();
    drop(standby);
    let standby = Standby::start(&cluster, "");
    standby.until_it_says("has been restored").await;
    assert!(
        standby.metric("copies_total").await == 0.0 && fs::read(cluster.site.path("standby/latest")).unwrap() == latest
    );
}

#[tokio::test]
async fn its_exports_restore_and_a_drill_of_its_copy_is_not_copied() {
    let mut cluster = Cluster::start("--replicas 3 --shards 0 --workers 1").await;
    let exports = cluster.site.arg("exports");
    let (old_chain, others) = (format!("{exports}/chain-20200101T000000.000Z"), format!("{exports}/chain-of-mine"));
    for folder in [&old_chain, &others] {
        fs::create_dir_all(folder).unwrap();
        fs::write(format!("{folder}/file"), "").unwrap();
        assert!(Command::new("touch").args(["-d", "8 days ago", folder]).status().unwrap().success());
    }
    let standby = Standby::start(&cluster, &format!("--export {exports} --export-every 200ms"));
    until("the old chain is deleted", async || !fs::exists(&old_chain).unwrap()).await;
    let [chain, kept] = &sorted_entries(&exports)[..] else { panic!("{:?}", sorted_entries(&exports)) };
    assert_eq!(*kept, others);
    for nth in 1..=3 {
        cluster.cli(&format!("job submit job-{nth} --payload {nth} --wait finished --retry-for 40s")).await.exits(0);
        let verify = async || cluster.cli(&format!("cluster verify --json {}", sorted_entries(chain).join(" "))).await;
        until("the job is exported", async || verify().await.exits(0).json()["keys"] == nth).await;
    }
    let whole = cluster.cli(&format!("cluster verify --json --standby {}", standby.data)).await.exits(0).json();
    assert!(whole["keys"] == 3 && whole["complete"] == true && whole["has_second_clock"] == true, "{whole}");

    let address = cluster.site.address(91);
    let drill = start_drill(&cluster, &format!("--standby {}", standby.data), &address).await;
    cluster.cli(&format!("job get job-3 --endpoints {address} --retry-for 40s")).await.exits(0);
    standby.catch_up().await;
    drop(standby);
    Standby::start(&cluster, &format!("--endpoints {address}")).until_it_says("another cluster").await;
    drop(drill);

    for name in cluster.replicas() {
        cluster.kill(&name).await;
    }
    let restored = restore_closed(&mut cluster, &sorted_entries(chain).join(" ")).await;
    assert_mentions(&restored.stdout, &["3 finished keys"]);
}

#[tokio::test]
async fn with_a_token_for_backups_it_finds_the_replicas_behind_a_gateway_and_shows_its_age() {
    let cluster = Cluster::start("--secure --replicas 3 --gateways 1 --shards 0 --workers 0").await;
    let (token, gateway) = (cluster.site.arg("backup.token"), cluster.http("gateway-1").0);
    cluster.cli(&format!("token create --role backup --name west --out {token}")).await.exits(0);
    let standby = Standby::start(&cluster, &format!("--token-file {token} --endpoints {gateway}"));
    standby.catch_up().await;
    assert_eq!(standby.http.get("/readyz").await.status, 200);
    for name in cluster.replicas() {
        let shown = async || cluster.admin(&name).cluster().await.unwrap().standbys;
        until("it is shown", async || shown().await.iter().any(|it| it.name == "west" && it.age_ms.is_some())).await;
        // A person's backup has a turn of its own.
        let mut chunks = cluster.admin(&name).backup(true).await.unwrap();
        while chunks.next().await.unwrap().is_some() {}
    }
    assert_mentions(&cluster.cli("cluster status").await.exits(0).stdout, &["STANDBY", "west"]);
    let viewer = fs::read_to_string(cluster.site.path("dev/tokens/viewer")).unwrap();
    let mut curl = Command::new("curl");
    curl.args([
        "-sS",
        "--noproxy",
        "*",
        "--oauth2-bearer",
        viewer.trim(),
        "--cacert",
        &cluster.site.arg("dev/authority/ca.pem"),
    ]);
    curl.arg(cluster.http("replica-1").0 + "/metrics");
    let page = run(curl).await.exits(0).stdout;
    assert_mentions(&page, &[r#"gavel_standby_age_seconds{standby="west"}"#]);

    let page = standby.http.get("/metrics").await.text;
    let (guide, alerts) = (
        include_str!("../../../../../docs/operating/standby.md"),
        include_str!("../../../../../deploy/standby-alerts.yml"),
    );
    let names = Vec::from_iter(page.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next()));
    assert_mentions(guide, &names);
    assert_mentions(alerts, &["gavel_standby_age_seconds", "gavel_standby_damaged_pages"]);
    let mut promtool = Command::new("promtool");
    promtool.args(["test", "rules", concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/standby-alerts.test.yml")]);
    run(promtool).await.exits(0);

    cluster.cli(&format!("standby --data {}", standby.data)).await.complains(1, &["in use by another process"]);
    cluster.cli(&format!("standby --data {}", cluster.site.arg("dev/logs"))).await.complains(1, &["neither empty"]);
    cluster
        .cli(&format!("cluster verify --standby {}", cluster.site.arg("dev")))
        .await
        .complains(1, &["not a standby's"]);
}

#[tokio::test]
async fn it_mends_each_page_that_rots() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0 -- --backlog-mib 2").await;
    fill(&cluster, 0..200).await;
    let standby = Standby::start(&cluster, "");
    standby.catch_up().await;
    let files = sorted_entries(cluster.site.path("standby/pages"));
    let pages = files.iter().filter(|name| name.ends_with(".pages")).max_by_key(|it| fs::metadata(it).unwrap().len());
    let pages = fs::File::options().write(true).open(pages.unwrap()).unwrap();
    let verify = format!("cluster verify --standby {}", standby.data);
    for offset in [pages.metadata().unwrap().len() - 100, pages.metadata().unwrap().len() - 50_000] {
        let mends = standby.process.output().matches("fetching them again").count();
        std::os::unix::fs::FileExt::write_all_at(&pages, b"rotten", offset).unwrap();
        until("it mends", async || standby.process.output().matches("fetching them again").count() > mends).await;
        standby.catch_up().await;
        cluster.cli(&verify).await.exits(0);
    }
}

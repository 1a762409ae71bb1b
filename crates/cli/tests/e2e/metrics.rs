//! The metrics, and the alert rules, dashboard, guide and constants that name them.

use std::{collections::BTreeSet, path::Path, process::Command};

use gavel_sdk::{JobSpec, JobWait, TransactionWait};

use crate::{harness::*, members::add_in_vain};

const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/grafana.json");
const GUIDE: &str = include_str!("../../../../docs/reference/metrics.md");
const TUNING: &str = concat!(
    include_str!("../../../gateway/src/tuning.rs"),
    include_str!("../../../core/src/tuning.rs"),
    include_str!("../../../consensus/src/tuning.rs")
);

async fn scrape(cluster: &Cluster, replica: &str) -> String {
    cluster.http(replica).get("/metrics").await.text
}

fn value(page: &str, series: &str) -> Option<f64> {
    page.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
}

fn metrics_in(text: &str) -> BTreeSet<&str> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    words.filter(|word| word.starts_with("gavel_") || word.starts_with("process_")).collect()
}

#[tokio::test]
async fn they_count_and_time_what_happens_and_include_all_that_the_rules_dashboard_and_guide_name() {
    let cluster = Cluster::start("--replicas 1 --gateways 1 --shards 2 --workers 1").await;
    let (client, http) = (cluster.client(), cluster.http("replica-1"));
    client.transact(movement("by-stream", &[(0, 1)])).await.unwrap();
    http.put("/v1/transactions/by-http", movement_json(&[(0, -5)])).await.with_status(200);
    client.transact(movement("by-stream", &[(0, 2)])).await.unwrap_err();
    http.put("/v1/transactions/by-http", movement_json(&[(0, 2)])).await.with_status(422);
    client.enqueue(job("j")).await.unwrap();
    client.wait_for_job("j", JobWait::Finished).await.unwrap();
    client.enqueue(JobSpec::new(r#"a"\b"#, "")).await.unwrap();
    cluster.kill("shard-1").await;
    client.submit_transaction(movement("stuck", &[(0, 1), (1, 1)]), TransactionWait::Saved).await.unwrap();

    let stall = r#"gavel_shard_stall_seconds{shard="shard-1"}"#;
    let page =
        until_some("it stalls", async || Some(scrape(&cluster, "replica-1").await).filter(|it| it.contains(stall)))
            .await;
    let exactly = [
        (r#"gavel_request_duration_seconds_count{operation="transaction_decided"}"#, 2),
        // Without this bucket, Prometheus can work out no quantile.
        (r#"gavel_request_duration_seconds_bucket{le="+Inf",operation="job_saved"}"#, 2),
        (r#"gavel_refusals_total{code="key_reused"}"#, 2),
        (r#"gavel_transactions_decided_total{outcome="committed"}"#, 1),
        (r#"gavel_transactions_decided_total{outcome="refused"}"#, 1),
        (r#"gavel_jobs_finished_total{outcome="succeeded"}"#, 1),
        (r#"gavel_queue_ready_jobs{queue="a\"\\b"}"#, 1),
        ("gavel_elections_total", 1),
        ("gavel_shards_stalled", 1),
        ("gavel_shards_detached", 1),
    ];
    for (series, expected) in exactly {
        assert_eq!(value(&page, series), Some(expected.into()), "{series} in {page}");
    }
    let at_least = [
        (stall, 5.0),
        ("gavel_oldest_open_transaction_age_seconds", 5.0),
        ("gavel_log_sync_duration_seconds_count", 5.0),
        (r#"gavel_data_bytes{part="log"}"#, 1.0),
        ("gavel_disk_free_bytes", 1e6),
        ("process_resident_memory_bytes", 1e6),
        ("process_open_fds", 5.0),
    ];
    for (series, least) in at_least {
        assert!(value(&page, series) >= Some(least), "{series} in {page}");
    }

    // Some metrics need a peer, and one is only a gateway's.
    add_in_vain(&cluster, "new", 59, "replica-1").await;
    let has_peer = async || Some(scrape(&cluster, "replica-1").await).filter(|it| it.contains(r#"peer="new""#));
    let page = page + &until_some("it has a peer", has_peer).await + &scrape(&cluster, "gateway-1").await;
    let samples: String = page.split_inclusive('\n').filter(|line| !line.starts_with('#')).collect();
    let families = metrics_in(&samples).into_iter().map(|name| name.trim_end_matches("_bucket"));
    let families: BTreeSet<_> = families.filter(|name| !name.ends_with("_sum") && !name.ends_with("_count")).collect();
    let mismatched = Vec::from_iter(metrics_in(GUIDE).symmetric_difference(&families).copied());
    assert_eq!(mismatched, [""; 0], "the guide lists every metric, and no other");
    for named in [ALERTS, DASHBOARD, TUNING].map(metrics_in) {
        assert!(named.len() > 10);
        assert_eq!(Vec::from_iter(named.difference(&metrics_in(&samples))), Vec::<&&str>::new(), "no such metrics");
    }
}

#[tokio::test]
async fn queues_beyond_a_hundred_share_one_series() {
    let cluster = Cluster::start("--replicas 1 --shards 0 --workers 0").await;
    let client = cluster.client();
    for queue in 0..110 {
        client.enqueue(JobSpec::new(format!("q{queue}"), "")).await.unwrap();
    }
    let page = scrape(&cluster, "replica-1").await;
    assert_eq!(page.matches("\ngavel_queue_ready_jobs{").count(), 101);
    assert_eq!(value(&page, r#"gavel_queue_ready_jobs{queue=""}"#), Some(10.0));
}

#[tokio::test]
async fn a_restarted_replica_never_shows_the_clusters_counts_going_back() {
    let mut cluster = Cluster::start("--replicas 3 --shards 1 --workers 0").await;
    cluster.commit(movement("t", &[(0, 1)])).await;
    for name in cluster.replicas() {
        cluster.kill(&name).await;
    }
    cluster.wipe("replica-1");
    cluster.restart("replica-1");
    cluster.until_status("replica-1", "is up", |_| true).await;
    assert_eq!(value(&scrape(&cluster, "replica-1").await, "gavel_operations_total"), None);

    cluster.restart("replica-2");
    cluster.restart("replica-3");
    cluster.until_serving("replica-1").await;
    assert_eq!(value(&scrape(&cluster, "replica-1").await, "gavel_operations_total"), Some(1.0));
}

#[tokio::test]
async fn promtool_accepts_the_rules_and_every_query_of_the_dashboard() {
    let (site, deploy) = (Site::claim(), Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy"));
    let dashboard: serde_json::Value = serde_json::from_str(DASHBOARD).unwrap();
    let targets =
        dashboard["panels"].as_array().unwrap().iter().flat_map(|panel| panel["targets"].as_array()).flatten();
    let rules = targets.enumerate().map(|(number, target)| {
        let query = target["expr"].as_str().unwrap().replace("$__rate_interval", "1m");
        serde_json::json!({"record": format!("query:{number}"), "expr": query})
    });
    let queries = serde_json::json!({"groups": [{"name": "dashboard", "rules": rules.collect::<Vec<_>>()}]});
    std::fs::write(site.path("queries.yml"), queries.to_string()).unwrap();

    for arguments in [["check", "alerts.yml"], ["test", "alerts.test.yml"], ["check", &site.arg("queries.yml")]] {
        let mut promtool = Command::new("promtool");
        promtool.args([arguments[0], "rules", arguments[1]]).current_dir(&deploy);
        run_within(PATIENCE * 10, promtool).await.exits(0);
    }
}

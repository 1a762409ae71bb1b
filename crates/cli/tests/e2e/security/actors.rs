//! Who cancelled, aborted, retried, dismissed or removed something is on record.

use gavel_sdk::{JobSpec, JobWait, ScheduleSpec, TransactionWait, proto::ReportTroubleRequest, shard::report_trouble};

use super::*;

#[tokio::test]
async fn each_intervention_names_its_token_after_a_failover() {
    let cluster = Cluster::start_steady("--secure --replicas 3 --shards 1 --workers 0").await;
    let ann = cluster.client_with(&cluster.token(Role::Admin, "ann"));
    let shop = cluster.client_with(&cluster.token(Role::Client, "shop"));
    let mut worker = cluster.command(["worker", "--queue", "failing", "--", "false"]);
    worker.env_remove("GAVEL_TOKEN_FILE").env("GAVEL_TOKEN", cluster.token(Role::Worker, "*"));
    let _worker = Process::start(worker, cluster.site.path("worker.log"));

    shop.enqueue(job("unwanted")).await.unwrap();
    shop.cancel_job("unwanted").await.unwrap();
    shop.enqueue(job("one-of-many")).await.unwrap();
    cluster.cli("job cancel --state waiting --prefix one-of-").await.exits(0);
    shop.submit_job(JobSpec::new("failing", "1").key("bad").at_most_once(), JobWait::Finished).await.unwrap();
    shop.dismiss_job("bad").await.unwrap();
    ann.retry_job("bad", None).await.unwrap();
    cluster.kill("shard-0").await;
    shop.submit_transaction(movement("stuck", &[(0, 1)]), TransactionWait::Saved).await.unwrap();
    ann.abort_transaction("stuck").await.unwrap();
    ann.remove_shard("shard-0", None).await.unwrap();
    let put = shop.put_schedule("yearly", ScheduleSpec::new("@yearly", JobSpec::new("q", "1"))).await.unwrap();
    assert_mentions(put.updated_by(), &[r#"the client "shop" (token "#]);
    ann.delete_schedule("yearly").await.unwrap();

    cluster.kill(&cluster.roles().await.0).await;
    cluster.roles().await;
    for (command, words) in [
        ("job history unwanted", r#"Cancelled by the client "shop""#),
        ("job history one-of-many", "Cancelled by the admin"),
        ("job history bad", r#"Dismissed by the client "shop""#),
        ("job history bad", r#"Retried by the admin "ann""#),
        ("txn history stuck", r#"Aborted by the admin "ann""#),
        ("cluster remove-shard shard-0 --dry-run", r#"by the admin "ann""#),
    ] {
        assert_mentions(&cluster.cli(&format!("{command} {PATIENTLY}")).await.exits(0).stdout, &[words]);
    }
    assert_problem(&shop.get_schedule("yearly").await.unwrap_err().problem, Code::NotFound, &[r#"by the admin "ann""#]);
}

#[tokio::test]
async fn a_shard_reports_only_its_own_trouble() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 2 --workers 0").await;
    let connection = cluster.connect_with(&cluster.token(Role::Shard, "shard-0"));
    let about = |shard: &str| ReportTroubleRequest { shard: shard.into(), error: "on fire".into(), waits: Vec::new() };
    until("its own is taken", async || report_trouble(&connection, about("shard-0")).await).await;
    assert!(!report_trouble(&connection, about("shard-1")).await);
}

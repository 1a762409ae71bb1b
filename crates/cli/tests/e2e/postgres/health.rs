//! The adapter's probes and metrics.

use super::*;

#[tokio::test]
async fn an_idle_adapter_says_when_it_loses_its_database_or_its_cluster() {
    let cluster = Cluster::start(SMALL_CLUSTER).await;
    let mut bank = Bank::create(&cluster, "bank", 0, SETTINGS).await;
    let address = cluster.site.address(70);
    let _adapter = bank.adapter(&cluster, &format!("--http {address}")).await;
    let get = async |path: &str| {
        let mut curl = Command::new("curl");
        curl.args(["-s", "-w", "%{http_code}", &format!("http://{address}{path}")]);
        run(curl).await.exits(0).stdout
    };
    until("it is ready", async || get("/readyz").await == "ready\n200").await;

    bank.server.crash();
    until("it blames the database", async || get("/readyz").await.ends_with("PostgreSQL; see its log\n503")).await;
    assert_eq!(get("/healthz").await, "ok\n200");
    assert_mentions(&get("/metrics").await, &["gavel_adapter_database_up 0\n", "gavel_adapter_position 0\n"]);

    bank.server.start().await.unwrap();
    until("it is ready again", async || get("/readyz").await == "ready\n200").await;
    apply(&cluster, alone("t", add(1, 1))).await;
    let metrics = get("/metrics").await;
    assert!(metrics.contains("position 2\n") && !metrics.contains("failures_total 0\n"), "{metrics}");

    cluster.kill("replica-1").await;
    until("it blames the cluster", async || get("/readyz").await.ends_with("gateway that is serving\n503")).await;
}

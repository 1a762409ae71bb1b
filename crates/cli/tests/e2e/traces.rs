//! A `traceparent` over HTTP and from the command line, and in the programs that `gavel worker` runs.

use gavel_sdk::JobWait;
use serde_json::json;

use crate::harness::*;

#[tokio::test]
async fn a_trace_from_a_header_or_the_environment_reaches_the_workers_program() {
    let cluster = Cluster::start("--replicas 1 --shards 1 --workers 0").await;
    let mut worker = cluster.command(["worker", "--", "sh", "-c", "printf %s ${TRACEPARENT-unset}"]);
    worker.env("TRACEPARENT", traceparent(9));
    let _worker = Process::start(worker, cluster.site.path("worker.log"));
    let client = cluster.client();
    let seen = async |key: &str| client.wait_for_job(key, JobWait::Finished).await.unwrap().result;

    let put = async |path: &str, body: &serde_json::Value, headers: &[&str]| {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = http.put(format!("{}/v1/{path}", cluster.http("replica-1").0)).body(body.to_string());
        let request = headers.iter().fold(request, |request, &header| request.header("traceparent", header));
        assert_eq!(request.send().await.unwrap().status(), 200);
    };
    let (job, mut order) = (json!({"queue": "default", "payload": 1}), movement_json(&[(0, 1)]));
    order["jobs"] = json!([job]);
    put("jobs/http", &job, &[&traceparent(1)]).await;
    put("transactions/http", &order, &[&traceparent(2)]).await;
    put("transactions/http", &order, &[&traceparent(3)]).await;
    put("jobs/garbled", &job, &["nonsense"]).await;
    put("jobs/twice", &job, &[&traceparent(1), &traceparent(2)]).await;
    assert_eq!([seen("http").await, seen("http.job-0").await], [traceparent(1), traceparent(2)]);
    assert_eq!([seen("garbled").await, seen("twice").await], ["unset"; 2]);

    for line in ["job submit cli", r#"txn submit cli --part shard-0={"item":"sku","add":1} --job default=1"#] {
        let mut command = cluster.command(line.split(' '));
        command.env("TRACEPARENT", traceparent(4));
        run(command).await.exits(0);
    }
    assert_eq!([seen("cli").await, seen("cli.job-0").await], [traceparent(4), traceparent(4)]);
}

//! Transactions with no parts and many jobs.

use gavel_sdk::{
    Code, JobSpec, TransactionSpec, TransactionState,
    proto::{SubmitTransactionRequest, gavel_client::GavelClient, limits::BATCH_JOBS},
};
use serde_json::json;

use crate::harness::*;

/// Its jobs are in a queue that has its key for a name.
fn batch(key: &str, jobs: usize) -> TransactionSpec {
    TransactionSpec { jobs: vec![JobSpec::new(key, "1"); jobs], ..Default::default() }.key(key)
}

async fn depths(cluster: &Cluster, replica: &str) -> Vec<u64> {
    cluster.client_of(replica).get_job("absent").await.unwrap_err();
    cluster.admin(replica).queues().await.unwrap().iter().map(|queue| queue.ready + queue.delayed).collect()
}

#[tokio::test]
async fn a_thousand_jobs_are_saved_together_or_not_at_all() {
    let cluster = Cluster::start("--replicas 1 --gateways 1 --shards 1 --workers 0").await;
    let (client, http) = (cluster.client(), cluster.http("gateway-1"));
    assert_eq!(client.transact(batch("stream", BATCH_JOBS)).await.unwrap().jobs.len(), BATCH_JOBS);
    let request = SubmitTransactionRequest { transaction: Some(batch("unary", BATCH_JOBS)), ..Default::default() };
    GavelClient::connect(http.0.clone()).await.unwrap().submit_transaction(request).await.unwrap();
    let body = |jobs| json!({"jobs": vec![json!({"queue": "http", "payload": 1}); jobs]});
    assert_eq!(http.put("/v1/transactions/http", body(BATCH_JOBS)).await.with_status(200)["state"], "committed");
    assert!(client.transact(batch("http", BATCH_JOBS)).await.unwrap().duplicate);

    http.put("/v1/transactions/long", body(BATCH_JOBS + 1)).await.is_problem(400, "invalid", &["1000 jobs"]);
    let ending_in = |key: &str| batch("bad", BATCH_JOBS - 1).job(JobSpec::new("bad", "").key(key));
    for (refused, code, words) in [
        (batch("bad", BATCH_JOBS + 1), Code::Invalid, "1000 jobs"),
        (batch("bad", 65).part("shard-0", "{}"), Code::Invalid, "64 jobs"),
        (ending_in("stream.job-999"), Code::KeyReused, "stream.job-999"),
        (ending_in("bad.job-0"), Code::Invalid, "bad.job-0"),
    ] {
        let problem = client.transact(refused).await.unwrap_err().problem;
        assert_eq!(problem.code(), code, "{problem}");
        assert_mentions(&problem.detail, &[words]);
    }
    assert_eq!(depths(&cluster, "replica-1").await, [BATCH_JOBS as u64; 3]);
}

#[tokio::test]
async fn batches_stay_whole_when_the_leader_is_killed() {
    let cluster = Cluster::start("--replicas 3 --shards 0 --workers 0").await;
    let (leader, followers) = cluster.roles().await;
    let mut calls = cluster.client().batch().window(64);
    calls.extend((0..40).map(|nth| (nth, batch(&format!("batch-{nth}"), BATCH_JOBS))));
    let mut committed = 0;
    while let Some((_, answer)) = calls.next().await {
        assert_eq!(answer.unwrap().into_transaction().unwrap().state(), TransactionState::Committed);
        committed += 1;
        if committed == 10 {
            cluster.kill(&leader).await;
        }
    }
    for follower in followers {
        assert_eq!(depths(&cluster, &follower).await, [BATCH_JOBS as u64; 40]);
    }
}

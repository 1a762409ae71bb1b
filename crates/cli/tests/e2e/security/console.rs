//! The console under tokens that may not do everything.

use gavel_sdk::{JobFilter, JobSpec, JobState, worker::Failure};

use super::*;

#[tokio::test]
async fn a_token_for_some_queues_sees_only_those_and_a_viewers_changes_nothing() {
    let cluster = Cluster::start("--secure --replicas 1 --shards 0 --workers 0").await;
    let authority = cluster.authority();
    let token = |role| authority.sign_token_for_queues(role, "*", &["mail".into()], None).unwrap().text;
    let workers = cluster.connect_with(&cluster.token(Role::Worker, "*"));
    let (client, mut worker) = (cluster.client(), ManualWorker::start(&workers, &["mail", "payroll"], 1));
    for queue in ["payroll", "mail"] {
        client.enqueue(JobSpec::new(queue, "")).await.unwrap();
        worker.next().await.fail(Failure::permanent(format!("{queue} is down")));
    }
    let mut page = Browser::open(&cluster.site.path("browser"), &cluster.http("replica-1").0).await;
    page.enter("dialog input", &token(Role::Viewer)).await;
    page.sees("#banner", &["for some queues"]).await;
    page.click("nav a", "Schedules").await;
    page.sees("#problem", &["may not see this view"]).await;
    page.click("nav a", "Failed jobs").await;
    page.sees("main:has(.jobs) .failures tbody tr:only-child", &["mail is down"]).await;

    page.click(".failures button", "Dismiss all").await;
    page.sees("dialog", &["will not do", "viewer may not"]).await;
    page.enter("dialog input", &token(Role::Admin)).await;
    page.click("dialog .primary", "Dismiss 1 job").await;
    page.sees(".jobs", &["There are no failed jobs"]).await;
    let left = all_jobs(&client, &JobFilter::new(JobState::Failed)).await;
    assert_eq!(Vec::from_iter(left.iter().map(|job| &job.queue)), ["payroll"]);
}

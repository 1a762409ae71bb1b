//! The calls with which a team runs its queues.

use gavel_sdk::{Answer, BulkAction, Client, Error, Job, JobFilter, JobState, proto::ChangeJobsResponse};
use serde_json::{Map, Value, json};

use crate::{describe, text};

/// `None` if the call is of another kind.
pub async fn make_call(client: &Client, call: &Value) -> Option<Result<Value, Error>> {
    let (key, queue) = (text(&call["key"]), text(&call["queue"]));
    let max_running = call["max_running"].as_u64().map(|most| most as u32);
    Some(match call["do"].as_str()? {
        "retry_job" => client.retry_job(&key, call["new_key"].as_str()).await.map(job),
        "dismiss_job" => client.dismiss_job(&key).await.map(job),
        "iter_jobs" => all_jobs(client, &filter(call)).await,
        "retry_jobs" => change(client, BulkAction::Retry, call).await,
        "dismiss_jobs" => change(client, BulkAction::Dismiss, call).await,
        "cancel_jobs" => change(client, BulkAction::Cancel, call).await,
        "list_queues" => client.list_queues().await.map(|queues| json!({"results": queues})),
        "get_queue" => client.get_queue(&queue).await.map(|queue| json!(queue)),
        "pause_queue" => client.pause_queue(&queue).await.map(|limits| json!(limits)),
        "resume_queue" => client.resume_queue(&queue).await.map(|limits| json!(limits)),
        "limit_running" => client.limit_running(&queue, max_running).await.map(|limits| json!(limits)),
        "limit_rate" => client.limit_rate(&queue, call["max_per_s"].as_f64()).await.map(|limits| json!(limits)),
        _ => return None,
    })
}

fn filter(call: &Value) -> JobFilter {
    let state = JobState::from_str_name(&format!("JOB_STATE_{}", text(&call["state"]).to_uppercase()));
    let filter = call["queue"].as_str().into_iter().fold(JobFilter::new(state.unwrap_or_default()), JobFilter::queue);
    let filter = call["prefix"].as_str().into_iter().fold(filter, JobFilter::prefix);
    let filter = call["error"].as_str().into_iter().fold(filter, JobFilter::error);
    if call["all"] == true { filter.all() } else { filter }
}

fn job(job: Job) -> Value {
    let mut described = describe(Ok(Answer::Job(job.clone())));
    if let Some((spec, details)) = job.spec.zip(job.details) {
        let errors = details.errors.iter().map(|it| json!({"attempt": it.attempt, "at": it.at_ms, "error": it.error}));
        described["errors"] = errors.collect();
        described["payload"] = String::from_utf8_lossy(&spec.payload).into();
        described["saved_at"] = details.saved_at_ms.into();
        described["finished_at"] = details.finished_at_ms.into();
    }
    described
}

async fn all_jobs(client: &Client, filter: &JobFilter) -> Result<Value, Error> {
    let mut page = client.list_jobs(filter, 1000, "").await?;
    let mut results = Vec::from_iter(page.jobs.drain(..).map(job));
    while !page.next_page.is_empty() {
        page = client.list_jobs(filter, 1000, &page.next_page).await?;
        results.extend(page.jobs.drain(..).map(job));
    }
    Ok(json!({"results": results}))
}

async fn change(client: &Client, action: BulkAction, call: &Value) -> Result<Value, Error> {
    let on_progress = |so_far: &ChangeJobsResponse| println!("{}", json!({"progress": so_far.matched}));
    let result = if call["dry_run"] == true {
        client.dry_run(action, &filter(call), on_progress).await?
    } else {
        client.change_jobs(action, &filter(call), on_progress).await?
    };
    let skipped = Map::from_iter(result.skipped.into_iter().map(|job| (job.key, job.reason.into())));
    Ok(json!({"matched": result.matched, "changed": result.changed, "skipped": skipped}))
}

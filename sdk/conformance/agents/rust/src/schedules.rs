//! The calls about schedules and stuck transactions.

use gavel_sdk::{Answer, Client, Error, MissedTicks, Schedule, ScheduleSpec, ShardRemoval};
use serde_json::{Value, json};

use super::{describe, job_spec, text};

/// `None` for a call of another kind.
pub async fn make_call(client: &Client, call: &Value) -> Option<Result<Value, Error>> {
    let name = text(&call["name"]);
    Some(match call["do"].as_str()? {
        "put_schedule" => client.put_schedule(&name, spec(call)).await.map(schedule),
        "get_schedule" => client.get_schedule(&name).await.map(schedule),
        "delete_schedule" => client.delete_schedule(&name).await.map(|()| json!({})),
        "list_schedules" => {
            client.list_schedules().await.map(|all| json!({"results": Vec::from_iter(all.into_iter().map(schedule))}))
        }
        "abort_transaction" => {
            Ok(describe(client.abort_transaction(&text(&call["key"])).await.map(Answer::Transaction)))
        }
        "preview_shard_removal" => client.preview_shard_removal(&name).await.map(removal),
        "remove_shard" => client.remove_shard(&name, call["write_off"].as_str()).await.map(removal),
        _ => return None,
    })
}

fn spec(call: &Value) -> ScheduleSpec {
    let missed = MissedTicks::from_str_name(&format!("MISSED_TICKS_{}", text(&call["missed"]).to_uppercase()));
    let spec = ScheduleSpec::new(text(&call["cron"]), job_spec(&call["job"]));
    let spec = ScheduleSpec { missed: missed.unwrap_or_default().into(), ..spec };
    call["timezone"].as_str().into_iter().fold(spec, ScheduleSpec::in_timezone)
}

fn schedule(Schedule { name, spec, next_at_ms, jobs, .. }: Schedule) -> Value {
    let spec = spec.unwrap();
    json!({"name": name, "cron": spec.cron, "timezone": spec.timezone, "missed": spec.missed().name(),
           "next_at_ms": next_at_ms, "jobs": jobs})
}

fn removal(ShardRemoval { removed, parts, write_off, .. }: ShardRemoval) -> Value {
    let parts = Vec::from_iter(parts.into_iter().map(|part| part.transaction_key));
    json!({"removed": removed, "parts": parts, "write_off": write_off})
}

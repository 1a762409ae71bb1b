//! Which members each message has in JSON.

use std::collections::BTreeMap;

use base64::{Engine, prelude::BASE64_STANDARD};
use serde::ser::{Serialize, SerializeMap, Serializer};
use serde_json::value::RawValue;

use crate::*;

/// Implements `Serialize` as an object with these members, in this order. A bare name is that field, as it is.
/// `name => bytes` is for a user's bytes: see [`opaque`].
macro_rules! object {
    ($type:ty, |$this:ident| { $($name:ident $(: $value:expr)? $(=> $bytes:expr)?),* $(,)? }) => {
        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let $this = self;
                let mut map = serializer.serialize_map(None)?;
                $(object!(@member map, $this, $name $(: $value)? $(=> $bytes)?)?;)*
                map.end()
            }
        }
    };
    (@member $map:ident, $this:ident, $name:ident) => { $map.serialize_entry(stringify!($name), &$this.$name) };
    (@member $map:ident, $this:ident, $name:ident: $value:expr) => { $map.serialize_entry(stringify!($name), &$value) };
    (@member $map:ident, $this:ident, $name:ident => $bytes:expr) => { opaque(&mut $map, stringify!($name), $bytes) };
}

object!(Problem, |problem| { code: problem.code().name(), detail });

object!(Transaction, |transaction| {
    key,
    state: transaction.state().name(),
    epoch, duplicate, resent, applied,
    reason: transaction.reason(),
    retryable: (transaction.state() == TransactionState::Aborted).then_some(transaction.retryable),
    parts, jobs,
});

object!(PartStatus, |part| {
    shard,
    vote: part.vote.as_ref().map(|vote| if vote.yes { "yes" } else { "no" }),
    written_off,
    truncated: part.vote.as_ref().is_some_and(|vote| vote.truncated),
    result => part.vote.as_ref().filter(|vote| vote.yes).map_or(&[], |vote| &vote.detail[..]),
    reason: part.vote.as_ref().filter(|vote| !vote.yes).map(|vote| readable(&vote.detail)),
});

object!(Job, |job| {
    key,
    state: job.state().name(),
    queue, attempts, duplicate, resent,
    result => &job.result,
    result_dropped: non_empty(&job.result_dropped),
    error: non_empty(&job.error),
    retry_of: non_empty(&job.retry_of),
    retried_as: non_empty(&job.retried_as),
    waits_for,
    wait_reason: (job.wait_reason() != WaitReason::Unspecified).then(|| job.wait_reason().name()),
    due_at_ms: (job.due_at_ms != 0).then_some(job.due_at_ms),
    spec, details,
});

object!(TakenJob, |taken| {
    key: taken.dispatch.as_ref().map(|it| &it.job_key),
    retry_key: taken.dispatch.as_ref().and_then(|it| non_empty(&it.retry_key)),
    queue: taken.dispatch.as_ref().map(|it| &it.queue),
    attempt: taken.dispatch.as_ref().map(|it| it.attempt),
    token: taken.dispatch.as_ref().map(|it| it.token),
    epoch, lease_ms,
    timeout_ms: taken.dispatch.as_ref().map(|it| it.timeout_ms).filter(|&millis| millis > 0),
    payload => taken.dispatch.as_ref().map_or(&[], |it| &it.payload[..]),
    traceparent: taken.dispatch.as_ref().and_then(|it| non_empty(&it.traceparent)),
});

object!(AttemptStatus, |status| {
    key: status.job_key,
    state: status.state().name(),
    attempt, token, epoch, duplicate, resent,
});

object!(JobDetails, |details| { saved_at_ms, started_at_ms, finished_at_ms, errors });

object!(AttemptError, |failure| { attempt, at_ms, error });

macro_rules! job_spec {
    ($($doc:literal $name:ident $constant:ident: $type:ty,)*) => {
        object!(JobSpec, |spec| {
            queue,
            payload => &spec.payload,
            $($name,)*
            run_at: spec.run_at_ms.and_then(rfc_3339),
        });
    };
}
with_plain_job_options!(job_spec);

object!(ListJobsResponse, |list| { jobs, next_page: non_empty(&list.next_page) });

object!(list_queues_response::Queue, |queue| {
    name, ready, delayed, running, workers, blocked, paused, max_running, oldest_wait_ms, failed_attempts, failed_jobs,
    max_per_s: queue.max_per_s.and_then(plain_number),
});

object!(QueueLimits, |limits| { name, paused, max_running, max_per_s: limits.max_per_s.and_then(plain_number) });

object!(ChangeJobsResponse, |change| { matched, changed, skipped, next_page: non_empty(&change.next_page) });

object!(change_jobs_response::Skipped, |skipped| { key, reason });

object!(Schedule, |schedule| {
    name,
    cron: schedule.spec.as_ref().map(|spec| &spec.cron),
    timezone: schedule.spec.as_ref().map(ScheduleSpec::timezone),
    job: schedule.spec.as_ref().map(|spec| &spec.job),
    missed: schedule.spec.as_ref().map(|spec| spec.missed().name()),
    missed_after_ms: schedule.spec.as_ref().map(ScheduleSpec::missed_after_ms),
    next_at_ms, jobs, last_at_ms, last_job, skipped_at_ms, blocked, updated_at_ms, updated_by,
});

object!(ListSchedulesResponse, |list| { schedules, next_page: non_empty(&list.next_page) });

object!(ShardRemoval, |removal| {
    name, removed, total, parts,
    next_page: non_empty(&removal.next_page),
    write_off: non_empty(&removal.write_off),
    removed_at_ms, removed_by,
});

object!(shard_removal::Part, |part| { transaction_key, in_doubt });

object!(AuditResponse, |audit| { state_digest, keys_digest, keys });

object!(ListDoubtsResponse, |list| {
    backup_time_ms, restore_time_ms, lost_jobs, lost_deliveries, silent_shards, total, doubts, held_jobs, cut_off_ms,
});

object!(list_doubts_response::Doubt, |doubt| { key, in_backup, parts, origin });

object!(list_doubts_response::Part, |part| { shard, evidence: part.evidence().name() });

object!(Member, |member| {
    name, peer_address,
    address: non_empty(&member.address),
    membership: member.membership().name(),
});

object!(Status, |status| {
    cluster, name,
    role: status.role().name(),
    epoch, lineage, closed, cluster_version, newest_cluster_version,
    identity: (status.identity != 0).then(|| format!("{:016x}", status.identity)),
    drill: status.is_drill,
    leader: non_empty(&status.leader),
    unavailable, refuses_new_work,
    replicas, members, first_index, last_index, commit_index, applied_index, snapshot_index,
    applied_operations, uncommitted_operations, truncated_operations, open_transactions, undelivered_decisions,
    open_jobs, shards, workers, streams, gateways,
    gateway: non_empty(&status.gateway),
});

object!(ClusterView, |view| {
    cluster, seen_by, seen_at_ms, takes_writes, summary, warnings, replicas, open_transactions, open_jobs, shards,
    workers, oldest_open_ms, gateways, cluster_version, standbys,
});

object!(StandbyView, |standby| { name, age_ms, silent_for_ms });

object!(UpgradeClusterResponse, |upgrade| { cluster_version, previous_cluster_version });

object!(GatewayView, |gateway| {
    name, address, home, zone, streams, delay_ms, draining, silent, version, newest_cluster_version,
});

object!(ReplicaView, |replica| {
    name, address, votes, condition_for_ms, unavailable, epoch, applied_index, lag_ms, streams, version, started_at_ms,
    disk_free_bytes, disk_size_bytes, disk_hung_for_ms, shedding, damaged_shelf_pages, zone, newest_cluster_version,
    has_lasting_witness,
    condition: replica.condition().name(),
});

object!(Activity, |activity| { samples });

object!(Sample, |sample| {
    at_ms, transactions_per_s, jobs_per_s, open_transactions, open_jobs, refusals_per_s, decided_p50_ms,
    decided_p99_ms, job_saved_p50_ms, job_saved_p99_ms,
    replicas: conditions(sample),
});

object!(ListEpochsResponse, |list| { epochs });

object!(Reign, |reign| { epoch, leader, first_at_ms, last_at_ms });

object!(ListWorkersResponse, |list| { workers });

object!(WorkerView, |worker| {
    name, queues, slots, running, started, replica, succeeded, failed, last_error, failing_queues,
});

object!(list_shards_response::Shard, |shard| {
    name, backlog, quarantined, ahead_of_cluster, replica, fence, owed_for_ms, reported_ago_ms,
});

object!(ListTransactionsResponse, |list| { transactions, more });

object!(OpenTransaction, |open| {
    key, saved_at_ms, waits_for, waits_since_at_ms, waited_ms, in_doubt, causes,
    state: open.state().name(),
});

object!(History, |history| { transaction, job, events, waiting, causes, submitted });

object!(TransactionSpec, |spec| { parts, jobs });

object!(Part, |part| { shard, payload => &part.payload });

object!(ListFailuresResponse, |list| { groups, next_page: non_empty(&list.next_page) });

object!(FailureGroup, |group| { queue, error, jobs, first_at_ms, last_at_ms });

object!(Event, |event| { kind, text, at_ms, epoch, job });

/// Writes a user's bytes as the member `name`: as they are if they are JSON, and as null if there are none. Anything
/// else is a string, and a second member, `NAME_encoding`, says whether that is the `text` itself or its `base64`.
/// JSON that nests too deeply is text too, or the whole answer would be more than most parsers can read.
fn opaque<M: SerializeMap>(map: &mut M, name: &str, bytes: &[u8]) -> Result<(), M::Error> {
    let (written, encoding) = match str::from_utf8(bytes) {
        Ok("") => (map.serialize_entry(name, &()), None),
        Ok(text)
            if serde_json::from_str::<&RawValue>(text).is_ok_and(|json| !gavel_canonical_json::is_too_deep(json)) =>
        {
            // In JSON, a line can break only between two tokens.
            let line = RawValue::from_string(text.replace(['\n', '\r'], "")).expect("only white space has gone");
            (map.serialize_entry(name, &line), None)
        }
        Ok(text) => (map.serialize_entry(name, text), Some("text")),
        Err(_) => (map.serialize_entry(name, &BASE64_STANDARD.encode(bytes)), Some("base64")),
    };
    written?;
    map.serialize_entry(&format!("{name}_encoding"), &encoding)
}

fn rfc_3339(millis: u64) -> Option<String> {
    Some(jiff::Timestamp::from_millisecond(millis.try_into().ok()?).ok()?.to_string())
}

/// Writes a whole number with no `.0`, as it was probably given.
fn plain_number(number: f64) -> Option<serde_json::Number> {
    number.to_string().parse().ok()
}

fn non_empty(text: &str) -> Option<&str> {
    Some(text).filter(|text| !text.is_empty())
}

fn conditions(sample: &Sample) -> BTreeMap<&str, String> {
    sample.replicas.keys().map(|name| (&**name, sample.get_replicas(name).unwrap_or_default().name())).collect()
}

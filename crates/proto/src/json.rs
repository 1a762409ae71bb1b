//! The JSON form of the protocol's messages, shared by the HTTP API and the CLI.
//!
//! Payloads pass through as text, never as parsed numbers, so that no digit is lost.

mod monitoring;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::ser::{Serialize, SerializeMap, Serializer};
use serde_json::value::RawValue;

use crate::{
    AbortCause, AuditResponse, Code, Evidence, Job, JobSpec, JobState, ListDoubtsResponse, ListJobsResponse, Member,
    Membership, PartStatus, Problem, Role, Status, Transaction, TransactionState, list_doubts_response,
    list_queues_response::Queue,
};

const MAX_DEPTH: usize = 64;

/// The bytes that a participant receives for a JSON payload: no white space, and keys in order.
/// A retry that formats its body differently is then still the same request.
pub fn payload(value: &RawValue) -> Result<Bytes, Problem> {
    let mut text = String::new();
    write_canonical(value, MAX_DEPTH, &mut text)
        .map_err(|why| Problem::new(Code::Invalid, format!("a payload is not usable JSON: {why}")))?;
    Ok(text.into())
}

fn write_canonical(value: &RawValue, depth_left: usize, out: &mut String) -> serde_json::Result<()> {
    let too_deep = || serde::de::Error::custom(format!("it nests more than {MAX_DEPTH} levels deep"));
    let text = value.get();
    if text.starts_with('{') {
        let depth_left = depth_left.checked_sub(1).ok_or_else(too_deep)?;
        out.push('{');
        for (n, (key, value)) in serde_json::from_str::<BTreeMap<String, &RawValue>>(text)?.iter().enumerate() {
            out.push_str(if n > 0 { "," } else { "" });
            out.push_str(&serde_json::to_string(key)?);
            out.push(':');
            write_canonical(value, depth_left, out)?;
        }
        out.push('}');
    } else if text.starts_with('[') {
        let depth_left = depth_left.checked_sub(1).ok_or_else(too_deep)?;
        out.push('[');
        for (n, value) in serde_json::from_str::<Vec<&RawValue>>(text)?.iter().enumerate() {
            out.push_str(if n > 0 { "," } else { "" });
            write_canonical(value, depth_left, out)?;
        }
        out.push(']');
    } else if text.starts_with('"') {
        out.push_str(&serde_json::to_string(&serde_json::from_str::<String>(text)?)?);
    } else {
        out.push_str(text);
    }
    Ok(())
}

/// Bytes from a participant: shown as they are if they are JSON, as null if empty, and otherwise as a string.
struct Opaque<'a>(&'a [u8]);

impl Serialize for Opaque<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serde_json::from_slice::<&RawValue>(self.0) {
            Ok(value) => value.serialize(serializer),
            Err(_) if self.0.is_empty() => serializer.serialize_none(),
            Err(_) => serializer.serialize_str(&String::from_utf8_lossy(self.0)),
        }
    }
}

pub(crate) fn short_name(name: &str, prefix: &str) -> String {
    name.trim_start_matches(prefix).to_lowercase()
}

impl TransactionState {
    /// Such as `committed`.
    pub fn name(self) -> String {
        short_name(self.as_str_name(), "TRANSACTION_STATE_")
    }
}

impl JobState {
    /// Such as `succeeded`.
    pub fn name(self) -> String {
        short_name(self.as_str_name(), "JOB_STATE_")
    }

    /// Whether the job will never change again.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Succeeded | Self::Failed | Self::Cancelled | Self::Lost)
    }
}

impl Role {
    /// Such as `leader`.
    pub fn name(self) -> String {
        short_name(self.as_str_name(), "ROLE_")
    }
}

impl Membership {
    /// Such as `joining`.
    pub fn name(self) -> String {
        short_name(self.as_str_name(), "MEMBERSHIP_")
    }
}

impl Evidence {
    /// Such as `held`.
    pub fn name(self) -> String {
        short_name(self.as_str_name(), "EVIDENCE_")
    }
}

impl Transaction {
    /// Why it was aborted, in a sentence.
    pub fn reason(&self) -> Option<String> {
        match self.abort_cause() {
            AbortCause::Unspecified => None,
            AbortCause::Refused => self.parts.iter().find_map(|part| {
                let vote = part.vote.as_ref().filter(|vote| !vote.yes)?;
                Some(format!("{} refused: {}", part.shard, String::from_utf8_lossy(&vote.detail)))
            }),
            AbortCause::TimedOut => {
                let silent = self.parts.iter().filter(|part| part.vote.is_none());
                let names: Vec<_> = silent.map(|part| part.shard.as_str()).collect();
                Some(format!("{} did not vote in time", names.join(", ")))
            }
            AbortCause::StaleAttempt => Some("the attempt that it would complete is not the job's current one".into()),
            AbortCause::Restored => Some("it was in doubt after the cluster was restored from a backup".into()),
        }
    }
}

fn non_empty(text: &str) -> Option<&str> {
    Some(text).filter(|text| !text.is_empty())
}

/// Implements `Serialize` as a JSON object with the given members, in the given order.
macro_rules! object {
    ($type:ty, |$this:ident| { $($name:literal: $value:expr),* $(,)? }) => {
        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let $this = self;
                let mut map = serializer.serialize_map(None)?;
                $(map.serialize_entry($name, &$value)?;)*
                map.end()
            }
        }
    };
}

object!(Problem, |problem| { "code": problem.code().name(), "detail": problem.detail });

object!(Transaction, |transaction| {
    "key": transaction.key,
    "state": transaction.state().name(),
    "epoch": transaction.epoch,
    "duplicate": transaction.duplicate,
    "applied": transaction.applied,
    "reason": transaction.reason(),
    "parts": transaction.parts,
    "jobs": transaction.jobs,
});

object!(PartStatus, |part| {
    "shard": part.shard,
    "vote": part.vote.as_ref().map(|vote| if vote.yes { "yes" } else { "no" }),
    "result": part.vote.as_ref().filter(|vote| vote.yes).map(|vote| Opaque(&vote.detail)),
    "reason": part.vote.as_ref().filter(|vote| !vote.yes).map(|vote| String::from_utf8_lossy(&vote.detail)),
});

object!(Job, |job| {
    "key": job.key,
    "state": job.state().name(),
    "queue": job.queue,
    "attempts": job.attempts,
    "duplicate": job.duplicate,
    "result": Opaque(&job.result),
    "error": non_empty(&job.error),
    "retry_of": non_empty(&job.retry_of),
    "spec": job.spec,
});

object!(JobSpec, |spec| {
    "queue": spec.queue,
    "payload": Opaque(&spec.payload),
    "priority": spec.priority,
    "delay_ms": spec.delay_ms,
    "timeout_ms": spec.timeout_ms,
    "max_attempts": spec.max_attempts,
    "backoff_ms": spec.backoff_ms,
    "at_most_once": spec.at_most_once,
});

object!(ListJobsResponse, |list| { "jobs": list.jobs, "next_page": non_empty(&list.next_page) });

object!(Queue, |queue| {
    "name": queue.name,
    "ready": queue.ready,
    "delayed": queue.delayed,
    "running": queue.running,
    "workers": queue.workers,
});

object!(AuditResponse, |audit| {
    "state_digest": audit.state_digest,
    "keys_digest": audit.keys_digest,
    "keys": audit.keys,
});

object!(ListDoubtsResponse, |list| {
    "backup_time_ms": list.backup_time_ms,
    "restore_time_ms": list.restore_time_ms,
    "lost_jobs": list.lost_jobs,
    "lost_deliveries": list.lost_deliveries,
    "silent_shards": list.silent_shards,
    "total": list.total,
    "doubts": list.doubts,
});

object!(list_doubts_response::Doubt, |doubt| { "key": doubt.key, "in_backup": doubt.in_backup, "parts": doubt.parts });

object!(list_doubts_response::Part, |part| { "shard": part.shard, "evidence": part.evidence().name() });

object!(Member, |member| {
    "name": member.name,
    "peer_address": member.peer_address,
    "address": non_empty(&member.address),
    "membership": member.membership().name(),
});

object!(Status, |status| {
    "cluster": status.cluster,
    "name": status.name,
    "role": status.role().name(),
    "epoch": status.epoch,
    "leader": non_empty(&status.leader),
    "unavailable": status.unavailable,
    "replicas": status.replicas,
    "members": status.members,
    "first_index": status.first_index,
    "last_index": status.last_index,
    "commit_index": status.commit_index,
    "applied_index": status.applied_index,
    "snapshot_index": status.snapshot_index,
    "applied_operations": status.applied_operations,
    "uncommitted_operations": status.uncommitted_operations,
    "truncated_operations": status.truncated_operations,
    "open_transactions": status.open_transactions,
    "undelivered_decisions": status.undelivered_decisions,
    "open_jobs": status.open_jobs,
    "shards": status.shards,
    "workers": status.workers,
    "streams": status.streams,
});

#[cfg(test)]
mod tests {
    use super::*;

    fn canonical(text: &str) -> Result<Bytes, Problem> {
        payload(serde_json::from_str(text).unwrap())
    }

    #[test]
    fn formatting_does_not_change_a_payload() {
        let tidy = canonical(r#"{"a":[1,"é"],"b":null}"#).unwrap();
        assert_eq!(canonical(r#"{ "b": null, "a": [ 1, "\u00e9" ] }"#).unwrap(), tidy);
    }

    #[test]
    fn long_numbers_keep_every_digit() {
        let text = "[123456789012345678901234567890,0.10000000000000000001]";
        assert_eq!(canonical(text).unwrap(), text);
    }

    #[test]
    fn deep_nesting_is_refused() {
        let text = "[".repeat(1000) + &"]".repeat(1000);
        assert_eq!(canonical(&text).unwrap_err().code(), Code::Invalid);
    }
}

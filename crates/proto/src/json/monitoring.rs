//! The JSON form of the messages in `monitoring.proto`.

use std::collections::BTreeMap;

use serde::ser::{Serialize, SerializeMap, Serializer};

use super::short_name;
use crate::*;

impl Condition {
    /// Such as `silent`.
    pub fn name(self) -> String {
        short_name(self.as_str_name(), "CONDITION_")
    }
}

/// An object with these fields as they are, and then these that are worked out.
macro_rules! fields {
    ($type:ty: $($field:ident),* $(; |$this:ident| $($name:literal: $value:expr),*)?) => {
        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let mut map = serializer.serialize_map(None)?;
                $(map.serialize_entry(stringify!($field), &self.$field)?;)*
                $(let $this = self; $(map.serialize_entry($name, &$value)?;)*)?
                map.end()
            }
        }
    };
}

fields!(ClusterView: cluster, seen_by, seen_at_ms, takes_writes, summary, warnings, replicas, open_transactions,
    open_jobs, shards, workers, oldest_open_ms);

fields!(ReplicaView: name, address, votes, condition_for_ms, unavailable, epoch, applied_index, lag_ms, streams, version,
    started_at_ms, disk_free_bytes, disk_size_bytes, shedding;
    |replica| "condition": replica.condition().name());

fields!(Activity: samples);

fields!(Sample: at_ms, transactions_per_s, jobs_per_s, open_transactions, open_jobs, refusals_per_s, decided_p50_ms,
    decided_p99_ms, job_saved_p50_ms, job_saved_p99_ms;
    |sample| "replicas": conditions(sample));

fields!(ListEpochsResponse: epochs);
fields!(Reign: epoch, leader, first_at_ms, last_at_ms);

fields!(ListWorkersResponse: workers);
fields!(WorkerView: name, queues, slots, running, started, replica);

fields!(list_shards_response::Shard: name, backlog, quarantined, replica, fence, owed_for_ms, reported_ago_ms);

fields!(ListTransactionsResponse: transactions, more);
fields!(OpenTransaction: key, saved_at_ms, waits_for, waits_since_at_ms, waited_ms, in_doubt;
    |open| "state": open.state().name());

fields!(History: transaction, job, events, waiting);
fields!(Event: kind, text, at_ms, epoch, job);

fn conditions(sample: &Sample) -> BTreeMap<&str, String> {
    sample.replicas.keys().map(|name| (&**name, sample.get_replicas(name).unwrap_or_default().name())).collect()
}

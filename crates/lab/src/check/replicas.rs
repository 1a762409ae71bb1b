//! What the replicas said of themselves. It can show a promise broken, though never that one was kept.

use std::collections::BTreeMap;

use super::{Promise, Tally, group::Group};
use crate::{
    history::{Audit, Observations},
    workload::{Kind, Workload},
};

/// A command that changes a schedule or a queue does, from cluster version 7.
fn leaves_a_record(arguments: &[String]) -> bool {
    let words = Vec::from_iter(arguments.iter().map(String::as_str));
    matches!(words[..], ["schedule", "put" | "delete", ..] | ["queue", "pause" | "resume" | "limit", ..])
}

pub fn check(workload: &Workload, observations: &Observations, group: &Group, tally: &mut Tally) {
    let mut audits = Vec::from_iter((0..).zip(observations.audits.iter().flatten()));
    audits.retain(|&(replica, _)| group.replacements.iter().all(|replacement| replacement.old != replica));
    for &(replica, audit) in &audits {
        let (first, its) = audits[0];
        let detail = match audit {
            Audit::Failed(why) => format!("it could not be audited: {why}"),
            _ if audit != its => format!("it has {audit:?}, and {} has {its:?}", Kind::Replica.name(first)),
            _ => continue,
        };
        tally.violate(Promise::ReplicasAgree, Kind::Replica.name(replica), detail);
    }

    // This catches a key that no client knows of. After any other violation, the count would only be an echo of it.
    let keys_may_expire = workload.replica_flags().iter().any(|flag| flag.starts_with("--key-retention"));
    let flooded: u64 = observations.flood.iter().map(|stream| stream.saved).sum();
    let in_doubt: u64 = observations.flood.iter().map(|stream| stream.offered - stream.saved - stream.refused).sum();
    let in_doubt = in_doubt + tally.controls.map_or(0, |it| it.changes_in_doubt);
    let commanded = workload.fault.iter().filter(|fault| leaves_a_record(&fault.arguments)).count() as u64;
    let expected = tally.counts.keys_on_record + workload.cluster.history_keys + flooded + commanded;
    let actors = tally.controls.filter(|_| workload.cluster.tls).map_or(0..=0, |it| it.records_of_actors());
    if let Some(&(_, &Audit::Digests { key_count, .. })) = audits.first()
        && key_count
            .checked_sub(expected)
            .is_none_or(|extra| !(*actors.start()..=actors.end() + in_doubt).contains(&extra))
        && tally.violations.is_empty()
        && !keys_may_expire
    {
        let detail = format!("they hold {key_count} keys, and the clients found {expected}");
        tally.violate(Promise::ReplicasAgree, "(all)", detail);
    }

    let mut leaders = BTreeMap::new();
    for sample in observations.samples.iter().filter(|sample| sample.leads()) {
        if let Some(other) = leaders.insert(sample.epoch, sample.replica).filter(|&other| other != sample.replica) {
            let detail = format!("it led in epoch {}, and so did {}", sample.epoch, Kind::Replica.name(other));
            tally.violate(Promise::ReplicasAgree, Kind::Replica.name(sample.replica), detail);
        }
    }

    for exit in observations.exits.iter().filter(|exit| !exit.provoked) {
        tally.violate(Promise::NothingCrashes, exit.node.to_string(), &exit.last_words);
    }
}

//! Replicas tell each other which tokens are revoked, so that none needs to catch up, or have a majority, to learn it.

use std::collections::BTreeMap;

use gavel_core::{Index, Name};
use gavel_proto::Status;
use prost::Message;

use super::bulletin::Heard;
use crate::api::service::Service;

#[derive(Clone, Message)]
pub(super) struct Revocations {
    /// They all come from one log, so whoever knows of more knows of all these too.
    #[prost(uint64, tag = "1")]
    count: u64,
    /// All of them, but only while another replica knows of fewer.
    #[prost(string, repeated, tag = "2")]
    ids: Vec<String>,
    #[prost(bool, tag = "3")]
    has_amnesia: bool,
    /// Those that are in a log but have not been applied since a restart, each with its entry.
    #[prost(btree_map = "string, uint64", tag = "4")]
    suspended: BTreeMap<String, u64>,
}

/// Learns what the peers know, and returns what to tell them.
pub(super) fn exchange(Service { core, group, .. }: &Service, status: &Status, peers: &[Heard]) -> Revocations {
    let told = || {
        peers
            .iter()
            .filter(|it| it.is_in_touch)
            .filter_map(|it| Some((&it.bulletin.replica.name, it.bulletin.revocations.as_ref()?)))
    };
    let count = core.revoked.borrow().len() as u64;
    let mut is_learning = false;
    for (_, theirs) in told() {
        if theirs.count > count {
            is_learning = true;
            core.revoked.send_modify(|known| known.extend(theirs.ids.iter().map(Name::from)));
        }
        // These may never be committed, so only a replica with nothing better goes by them.
        let unapplied = theirs.suspended.iter().filter(|&(_, &entry)| entry > status.applied_index);
        for (id, &entry) in unapplied.filter(|_| core.amnesia.lasts()) {
            is_learning |= core.suspended.send_if_modified(|known| known.insert(id.into(), Index(entry)).is_none());
        }
    }

    let is_heard = |member: &String| *member == status.name || told().any(|(name, _)| name == member);
    // A newcomer may list only itself.
    let has_heard_all = status.replicas.iter().all(is_heard) && (status.replicas.len() > 1 || group.has_one_voter());
    // Not at once, so that the tokens which it has just learned of lose their streams first.
    if !is_learning && (has_heard_all || told().any(|(_, it)| !it.has_amnesia)) {
        core.amnesia.end();
    }

    // In this order, since a token is among the revoked before it stops being suspended or an amnesia ends.
    let has_amnesia = core.amnesia.lasts();
    let suspended = core.suspended.borrow().iter().map(|(id, entry)| (id.to_string(), entry.0)).collect();
    let known = core.revoked.borrow();
    let is_wanted = told().any(|(_, it)| it.count < known.len() as u64);
    let ids = if is_wanted { known.iter().map(Name::to_string).collect() } else { Vec::new() };
    Revocations { count: known.len() as u64, ids, has_amnesia, suspended }
}

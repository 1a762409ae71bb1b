//! Exact schedules, played on several `Consensus` values with no state machine above them.

mod campaigns;
mod cluster;
mod election;
mod generation;
mod log;
mod membership;
mod node;
mod peers;
mod rejoin;
mod replication;
mod rollback;
mod slow_leader;
mod succession;
mod trust;

use std::time::Duration;

use cluster::Cluster;

use super::*;

const A: ReplicaId = ReplicaId(1);
const B: ReplicaId = ReplicaId(2);
const C: ReplicaId = ReplicaId(3);
const D: ReplicaId = ReplicaId(4);
const E: ReplicaId = ReplicaId(5);

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn position(epoch: u64, index: u64) -> Position {
    Position { epoch: Epoch(epoch), index: Index(index) }
}

fn member(id: ReplicaId, votes: bool) -> Member {
    let name = gavel_types::Name::from(format!("replica-{id}").as_str());
    Member { id, address: name.clone(), name, votes }
}

//! Which packets each network fault drops.

use crate::{
    rig::{
        firewall::{Cut, Loss},
        layout::Layout,
    },
    workload::{Action, Kind, Node},
};

/// The lab's own status calls come from 127.0.0.1, which no rule names, so it can watch a replica that is cut off.
pub fn cuts(layout: &Layout, action: Action, victims: &[Node]) -> Vec<Cut> {
    use Kind::*;
    // What `split` takes from its victim. A shard or worker reaches the replicas through the gateways.
    let upstream: &[Kind] = if matches!(victims[0].kind, Shard | Worker) { &[Replica, Gateway] } else { &[Replica] };
    let victims: Vec<_> = victims.iter().map(|&node| layout.address(node)).collect();
    let all =
        |kinds: &[Kind]| kinds.iter().flat_map(|&kind| layout.nodes(kind)).map(|node| layout.address(node)).collect();
    let outward = |to, loss| Cut { from: victims.clone(), to, loss };
    let inward = |from, loss| Cut { from, to: victims.clone(), loss };
    let both_ways = |kinds, loss| vec![outward(all(kinds), loss), inward(all(kinds), loss)];
    match action {
        Action::Isolate => both_ways(&[Replica, Gateway, Client, Shard, Worker], Loss::Everything),
        Action::Lossy => both_ways(&[Replica, Gateway, Client, Shard, Worker], Loss::LOSSY),
        Action::LossyPeers => both_ways(&[Replica], Loss::LOSSY_PEERS),
        Action::Split => both_ways(upstream, Loss::Everything),
        Action::Strand => both_ways(&[Gateway, Client, Shard, Worker], Loss::Everything),
        Action::Deafen => vec![inward(all(&[Replica, Gateway]), Loss::Data)],
        Action::Hold => vec![outward(all(&[Gateway, Shard, Worker]), Loss::Data)],
        Action::CutLink => vec![outward(victims.clone(), Loss::Everything)],
        _ => Vec::new(),
    }
}

//! Which replicas or gateways a fault hits. Each share works this out alone, and they agree if their replicas agree on who leads.

use rand::{SeedableRng, seq::SliceRandom};

use crate::{
    script::Random,
    workload::{Node, Target, Workload},
};

/// `earlier` has the victims of each fault before this one. Empty if it takes a leader to say, and there is none.
pub fn choose(workload: &Workload, earlier: &[Vec<Node>], leader: Option<Node>) -> Vec<Node> {
    let index = earlier.len();
    let fault = &workload.fault[index];
    let (first, spared) = match workload.target(index) {
        Target::Leader | Target::Follower if leader.is_none() => return Vec::new(),
        Target::Leader => (leader, leader),
        Target::Follower => (None, leader),
        Target::Any(_) => (None, None),
        Target::Zone | Target::Region => unreachable!("a plan has no zones"),
        Target::Named(node) => return vec![node],
        Target::VictimsOf(other) => return earlier[other].clone(),
    };
    let excepted = workload.excepted(index).map_or(&[][..], |other| &earlier[other]);
    let mut others = Vec::from_iter(workload.servers().filter(|node| node.kind == workload.target_kind(index)));
    others.shuffle(&mut Random::seed_from_u64(workload.seed.wrapping_add(index as u64)));
    others.retain(|node| Some(*node) != spared && !excepted.contains(node));
    let in_force = workload.fault.iter().zip(earlier).filter(|(it, _)| it.at_s + it.for_s > fault.at_s);
    others.sort_by_key(|node| in_force.clone().filter(|(_, victims)| victims.contains(node)).count());
    first.into_iter().chain(others).take(fault.count as usize).collect()
}

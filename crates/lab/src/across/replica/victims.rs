//! Which replicas a fault hits. Each share works this out alone, and they agree if their replicas agree on who leads.

use rand::{SeedableRng, seq::SliceRandom};

use crate::{
    script::Random,
    workload::{Target, Workload},
};

/// `earlier` has the victims of each fault before this one. Empty if it takes a leader to say, and there is none.
pub fn choose(workload: &Workload, earlier: &[Vec<u32>], leader: Option<u32>) -> Vec<u32> {
    let index = earlier.len();
    let fault = &workload.fault[index];
    let (first, spared) = match workload.target(index) {
        Target::Leader | Target::Follower if leader.is_none() => return Vec::new(),
        Target::Leader => (leader, leader),
        Target::Follower => (None, leader),
        Target::Any(_) => (None, None),
        Target::VictimsOf(other) => return earlier[other].clone(),
    };
    let excepted = workload.excepted(index).map_or(&[][..], |other| &earlier[other]);
    let mut others = Vec::from_iter(0..workload.cluster.replicas);
    others.shuffle(&mut Random::seed_from_u64(workload.seed.wrapping_add(index as u64)));
    others.retain(|replica| Some(*replica) != spared && !excepted.contains(replica));
    let in_force = workload.fault.iter().zip(earlier).filter(|(it, _)| it.at_s + it.for_s > fault.at_s);
    others.sort_by_key(|replica| in_force.clone().filter(|(_, victims)| victims.contains(replica)).count());
    first.into_iter().chain(others).take(fault.count as usize).collect()
}

//! Works out from the faults alone when a replica certainly had no majority, and so had to refuse.
//!
//! Every doubt is settled in the cluster's favour: a fault counts only once it has bitten, and a replica that has
//! lost its disk or its witness is taken to recover the instant that it could.

use std::ops::Range;

use super::group::{Group, Set, is_majority, members, victims};
use crate::{
    clock::{Micros, SECOND},
    history::Injected,
    workload::{Action, Kind, Node},
};

/// From the end of a fault until a replica must be listening again.
const START_WITHIN: Micros = 2 * SECOND;

/// The cluster under some faults.
pub struct Scene {
    /// Those that may be members, and each set of them that may be the voters.
    pub all: Set,
    pub voters: Vec<Set>,
    /// For each replica: those with which it can talk both ways, itself included. Empty if it is not running.
    pub links: Vec<Set>,
    pub stalled: Set,
    pub full: Set,
    /// Cut off from the clients.
    pub stranded: Set,
}

impl Scene {
    pub fn new<'a>(group: &Group, now: Micros, faults: impl Iterator<Item = &'a Injected>) -> Self {
        let (all, voters) = (group.members(now), group.voters(now));
        let links = (0..group.machines).map(|replica| if all >> replica & 1 == 1 { all } else { 0 }).collect();
        let mut scene = Self { all, voters, links, stalled: 0, full: 0, stranded: 0 };
        for fault in faults {
            let hit = victims(fault);
            match fault.action {
                Action::Lossy | Action::LossyPeers | Action::Replace | Action::Lead | Action::Command => {}
                Action::SlowCpu | Action::SlowDisk | Action::SlowLink => {}
                Action::StallDisk => scene.stalled |= hit,
                Action::FullDisk => scene.full |= hit,
                Action::Strand | Action::Hold => scene.stranded |= hit,
                Action::CutLink => scene.cut(hit, hit),
                Action::Split | Action::Deafen => scene.cut(hit, all),
                Action::Isolate => {
                    scene.cut(hit, all);
                    scene.stranded |= hit;
                }
                _ => {
                    scene.cut(hit, all);
                    members(hit).for_each(|replica| scene.links[replica] = 0);
                }
            }
        }
        scene
    }

    fn cut(&mut self, these: Set, those: Set) {
        for (from, to) in [(these, those), (those, these)] {
            members(from).for_each(|replica| self.links[replica] &= !to | 1 << replica);
        }
    }

    /// All that a replica can reach, over any number of hops.
    fn island(&self, replica: usize) -> Set {
        let widen = |set, _| members(set).fold(set, |set, member| set | self.links[member]);
        self.links.iter().fold(self.links[replica], widen)
    }
}

pub struct Majorities {
    all: Set,
    /// From each moment on: the replicas that have no majority.
    changes: Vec<(Micros, Set)>,
    /// When each replica or gateway may not have been listening to clients.
    absences: Vec<(Node, Range<Micros>)>,
}

impl Majorities {
    pub fn new(group: &Group, faults: &[Injected]) -> Self {
        let mut moments: Vec<_> = faults.iter().flat_map(|fault| [fault.bitten, fault.lifting]).collect();
        moments.extend(group.replacements.iter().flat_map(|it| [it.began, it.ended]));
        moments.sort_unstable();
        moments.dedup();
        let all = (1 << group.machines) - 1;
        // For each replica that cannot vouch for its disk: those that it has heard from since it started.
        let mut unconfirmed: Vec<Option<Set>> = vec![None; group.machines as usize];
        let mut changes = vec![(Micros::MIN, 0)];
        for now in moments {
            let forgets = |fault: &&Injected| {
                fault.action.restarts() && (fault.reboot || matches!(fault.action, Action::Wipe | Action::OldDisk))
            };
            for fault in faults.iter().filter(forgets).filter(|fault| fault.bitten == now) {
                members(victims(fault)).for_each(|replica| unconfirmed[replica] = Some(0));
            }
            let scene =
                Scene::new(group, now, faults.iter().filter(|fault| (fault.bitten..fault.lifting).contains(&now)));
            for (replica, heard) in unconfirmed.iter_mut().enumerate() {
                let is_short = |heard: &Set| scene.voters.iter().all(|voters| voters & !heard != 0);
                *heard = heard.map(|heard| heard | scene.island(replica)).filter(is_short);
            }
            let voters = members(all & !scene.stalled).filter(|&replica| unconfirmed[replica].is_none());
            let voters = voters.fold(0, |set, replica| set | 1 << replica);
            let mut without = 0;
            for (replica, heard) in unconfirmed.iter_mut().enumerate() {
                let has_one = scene.voters.iter().any(|&of| is_majority(scene.island(replica) & voters, of));
                if has_one { *heard = None } else { without |= 1 << replica }
            }
            changes.push((now, without));
        }
        let leaves_reachable = |action| {
            use Action::*;
            matches!(action, Split | Deafen | CutLink | LossyPeers | SlowCpu | SlowDisk | SlowLink)
        };
        let deafening = faults.iter().filter(|fault| !leaves_reachable(fault.action));
        let absences = deafening
            .filter(|fault| (fault.hits_a(Kind::Replica) || fault.hits_a(Kind::Gateway)) && !fault.action.is_order())
            .flat_map(|fault| fault.nodes.iter().map(|&node| (node, fault.began..fault.lifted + START_WITHIN)));
        let outsiders = group
            .replacements
            .iter()
            .flat_map(|it| [(it.old, it.began..Micros::MAX), (it.new, Micros::MIN..it.began + START_WITHIN)]);
        let absences = absences.chain(outsiders.map(|(replica, span)| (Node::replica(replica), span)));
        Self { all, changes, absences: absences.collect() }
    }

    /// Whether this replica, or else every replica, was without a majority for the whole of `span`.
    pub fn lacks_one(&self, replica: Option<u32>, span: Range<Micros>) -> bool {
        let asked = replica.map_or(self.all, |replica| 1 << replica);
        let from = self.changes.partition_point(|&(moment, _)| moment <= span.start) - 1;
        let mut overlapping = self.changes[from..].iter().take_while(|&&(moment, _)| moment <= span.end);
        overlapping.all(|&(_, without)| without & asked == asked)
    }

    /// Whether the replica or gateway was running, and within the clients' reach, for the whole of `span`.
    pub fn can_be_asked(&self, server: Node, span: Range<Micros>) -> bool {
        let overlaps = |absence: &Range<Micros>| absence.start <= span.end && span.start <= absence.end;
        !self.absences.iter().any(|(node, absence)| *node == server && overlaps(absence))
    }
}

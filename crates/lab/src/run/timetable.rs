//! Fires each fault when it is due, on the nodes that its target then means, and lifts it again.
//!
//! When a fault bites late, all that is still to come is put off by as much. So no fault is shorter than planned, nor
//! is the time from one to the next, and their order stands.

use anyhow::{Context, Result, bail, ensure};
use rand::{SeedableRng, seq::SliceRandom};

use super::{
    inject::{self, Active},
    progress::Progress,
};
use crate::{
    clock::{self, Micros},
    history::Injected,
    hosts::load::control::Command,
    rig::Rig,
    script::Random,
    workload::{Action, Kind, Node, Target, Workload},
};

pub struct Timetable<'a> {
    workload: &'a Workload,
    zero: Micros,
    /// How long after its planned moment each lifting and firing is due. It only grows.
    delay: Micros,
    rng: Random,
    /// In the workload's order, each with the planned moment to lift it, until it has been lifted.
    fired: Vec<(Active, Option<Micros>)>,
    /// The next fault is overdue, because it has not been clear who leads.
    waiting: bool,
    /// The planned moments at which disks are still to be copied.
    copies: Vec<Micros>,
}

impl<'a> Timetable<'a> {
    /// Its clock starts now, though it was planned to start at `zero`.
    pub fn start(workload: &'a Workload, zero: Micros) -> Self {
        let (delay, rng) = (clock::now() - zero, Random::seed_from_u64(workload.seed));
        let copies = workload.fault.iter().filter_map(|fault| Some(zero + clock::from_seconds(fault.copy_at_s?)));
        Self { workload, zero, delay, rng, fired: Vec::new(), waiting: false, copies: copies.collect() }
    }

    /// Does all that is due. A lifting comes before a firing that is due with it.
    pub fn act(&mut self, rig: &mut Rig, progress: &Progress) -> Result<()> {
        loop {
            self.fired.iter_mut().try_for_each(|(active, _)| active.watch(rig))?;
            let next = self.workload.fault.get(self.fired.len());
            let fire_at = next.map_or(Micros::MAX, |fault| self.zero + clock::from_seconds(fault.at_s));
            let now = clock::now() - self.delay;
            let horizon = if self.waiting { now } else { now.min(fire_at) };
            if let Some(planned) = self.copies.extract_if(.., |at| *at <= horizon).min() {
                inject::copy_old_disks(rig)?;
                self.delay = self.delay.max(clock::now() - planned);
                continue;
            }
            let liftable = self.fired.iter_mut().filter(|(_, lift_at)| lift_at.is_some_and(|at| at <= horizon));
            if let Some((active, lift_at)) = liftable.min_by_key(|(_, lift_at)| *lift_at) {
                *lift_at = None;
                active.lift(rig)?;
                let verb = if active.injected.action.is_order() { "finished" } else { "undid" };
                progress.event(&format!("{verb} the {}", active.describe()));
            } else if fire_at > now || !self.fire(rig, fire_at, progress)? {
                return Ok(());
            }
        }
    }

    /// Returns false if the fault has to wait until it is clear who leads.
    fn fire(&mut self, rig: &mut Rig, planned: Micros, progress: &Progress) -> Result<bool> {
        let index = self.fired.len();
        let fault = &self.workload.fault[index];
        let failed = || format!("cannot inject the {} at {} s", fault.action, fault.at_s);
        let Some(nodes) = self.choose(rig, index).with_context(failed)? else {
            self.waiting = true;
            return Ok(false);
        };
        self.waiting = false;
        let mut active = Active::inject(rig, index, nodes, &mut self.rng).with_context(failed)?;
        self.delay = self.delay.max(active.injected.bitten - planned);
        if fault.burst > 0 {
            // In proportion to the clients, so that a burst of one for each reaches every one.
            let up_to = |client| u64::from(client) * u64::from(fault.burst) / u64::from(self.workload.cluster.clients);
            let share = |process| {
                let clients = self.workload.clients_of(process);
                (up_to(clients.end) - up_to(clients.start)) as u32
            };
            rig.clients.tell(|process| Command::Burst {
                operations: share(process),
                abandon: fault.abandon_burst,
                small: fault.small_burst,
            })?;
        }
        active.confirm(rig).with_context(failed)?;
        progress.event(&active.describe());
        self.fired.push((active, Some(planned + clock::from_seconds(fault.for_s))));
        Ok(true)
    }

    fn choose(&mut self, rig: &mut Rig, index: usize) -> Result<Option<Vec<Node>>> {
        let fault = &self.workload.fault[index];
        let victims_of = |earlier: usize| &self.fired[earlier].0.injected.nodes[..];
        let (kind, leader) = (self.workload.target_kind(index), rig.leader());
        let target = self.workload.target(index);
        let (first, spared) = match target {
            Target::Leader | Target::Follower if leader.is_none() => return Ok(None),
            Target::Leader => (leader, leader),
            Target::Follower => (None, leader),
            Target::Any(_) => (None, None),
            Target::Zone => {
                let zone_of = |node| self.workload.zone_of(node);
                let beside = |leader| self.workload.servers().filter(|&it| zone_of(it) == zone_of(leader)).collect();
                return Ok(leader.map(beside));
            }
            Target::Region => {
                let Some(zone) = leader.and_then(|leader| self.workload.zone_of(leader)) else { return Ok(None) };
                // A client among the victims would stand for one connection, and not for a process.
                let kinds = [Kind::Replica, Kind::Gateway, Kind::Shard, Kind::Worker];
                return Ok(Some(kinds.into_iter().flat_map(|kind| self.workload.processes_in(zone, kind)).collect()));
            }
            Target::Named(node) => return Ok(Some(vec![node])),
            Target::VictimsOf(earlier) => return Ok(Some(victims_of(earlier).into())),
        };
        let excepted = self.workload.excepted(index).map(victims_of).unwrap_or_default();
        let last_process = self.workload.clients_of(self.workload.processes(Kind::Client) - 1);
        let clients = if fault.spare_a_process { last_process.start } else { last_process.end };
        let clients = (0..clients).map(|index| Node { kind, index });
        let mut others = if kind == Kind::Client { clients.collect() } else { rig.nodes(kind) };
        others.retain(|node| Some(*node) != spared && !excepted.contains(node));
        // A copy, so that waiting does not change what this fault or a later one draws.
        let mut rng = self.rng.clone();
        others.shuffle(&mut rng);
        if fault.action == Action::Replace {
            others.sort();
        } else if kind != Kind::Client {
            let in_force = || self.fired.iter().filter(|(_, lift_at)| lift_at.is_some());
            others.sort_by_cached_key(|&node| in_force().filter(|(active, _)| active.injected.hits(node)).count());
        }
        // Scaling shrinks the other populations, so there a count that is too large means all of them.
        let nodes: Vec<_> = first.into_iter().chain(others).take(fault.count as usize).collect();
        let enough = if kind == Kind::Replica { fault.count as usize } else { 1 };
        ensure!(nodes.len() >= enough, "only {} nodes fit its target", nodes.len());
        if target == Target::Follower && nodes.iter().any(|&node| rig.may_lead(node)) {
            return Ok(None);
        }
        self.rng = rng;
        Ok(Some(nodes))
    }

    /// Lifts whatever is still in force at the `end` of the load.
    pub fn finish(mut self, rig: &mut Rig, end: Micros) -> Result<Vec<Injected>> {
        if let Some(fault) = self.workload.fault.get(self.fired.len()) {
            bail!("the load ended before the {} at {} s found its {}", fault.action, fault.at_s, fault.target);
        }
        // The latest first, so that a node's disk and network are back before it restarts.
        for ((active, lift_at), fault) in self.fired.iter_mut().zip(&self.workload.fault).rev() {
            if lift_at.is_some() {
                active.injected.outlast_load(fault, self.zero + clock::from_seconds(fault.at_s), end);
                active.lift(rig)?;
            }
        }
        Ok(self.fired.into_iter().map(|(active, _)| active.injected).collect())
    }
}

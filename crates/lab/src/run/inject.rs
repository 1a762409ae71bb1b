//! What each fault does to its victims, how that is confirmed, and how it is undone.

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP, SIGTERM};

use super::{binary, order::Order, partition};
use crate::{
    clock::{self, SECOND},
    history::{Header, Injected, Record, Recorder},
    hosts::load::control::{Command, Notice},
    rig::{Rig, files, firewall::Rules},
    script::{KeyCodec, Random},
    workload::{Action, Binary, Kind, Node},
};

/// A fault that has been injected.
pub struct Active {
    pub injected: Injected,
    rules: Option<Rules>,
    order: Option<Order>,
    binary: Option<Binary>,
    /// Told to stop, and not yet seen to have.
    is_stopping: bool,
}

/// Copies the disk of every node that an `old_disk` might later hit. Each is paused meanwhile, so the copy is of one moment.
pub fn copy_old_disks(rig: &mut Rig) -> Result<()> {
    for kind in [Kind::Replica, Kind::Shard] {
        if rig.layout.workload.has_fault(kind, |action| action == Action::OldDisk) {
            for node in rig.nodes(kind) {
                rig.signal(node, SIGSTOP)?;
                rig.await_stopped(node)?;
                files::replace(&rig.layout.disk(node).with_extension("old"), &rig.layout.data(node))?;
                rig.signal(node, SIGCONT)?;
            }
        }
    }
    Ok(())
}

impl Active {
    pub fn inject(rig: &mut Rig, index: usize, nodes: Vec<Node>, rng: &mut Random) -> Result<Self> {
        let fault = rig.layout.workload.fault[index].clone();
        let (action, began) = (fault.action, clock::now());
        let (mut evidence, mut rules, mut order) = (Vec::new(), None, None);
        let workload = &rig.layout.workload;
        let region = workload.zone_of(nodes[0]).filter(|_| workload.hits_region(index)).map(String::from);
        // A process that waits for a frozen disk cannot die, nor can its files be changed, so the stall lets up for a moment.
        let mut stalled = nodes.clone();
        let kills = action.restarts() && action != Action::Stop && nodes[0].kind != Kind::Client;
        stalled.retain(|&node| kills && rig.member(node).volume.as_ref().is_some_and(|it| it.is_frozen()));
        stalled.iter().try_for_each(|&node| rig.volume(node).thaw())?;
        match action {
            _ if nodes[0].kind == Kind::Client => {
                rig.clients.tell(|_| Command::Disconnect(nodes.iter().map(|node| node.index).collect()))?;
                let dropped = rig.wait(30 * SECOND, |rig| rig.clients.all_said(Notice::Disconnected))?;
                ensure!(dropped, "the load processes do not answer");
                evidence.push(format!("{} connections were dropped", nodes.len()));
            }
            Action::Pause => evidence.push(pause(rig, &nodes)?),
            Action::Stop => {
                for &node in &nodes {
                    rig.signal(node, SIGTERM)?;
                    rig.member(node).downs += 1;
                }
            }
            Action::Replace => order = Some(Order::replace(rig, nodes[0])?),
            Action::Lead => order = Some(Order::lead(rig, nodes[0])?),
            Action::Command => order = Some(Order::give(rig, fault.arguments.clone())?),
            Action::StallDisk => nodes.iter().try_for_each(|&node| rig.volume(node).freeze())?,
            Action::SlowCpu | Action::SlowDisk | Action::SlowLink => {
                nodes.iter().try_for_each(|&node| rig.member(node).slowdowns.begin(&fault))?;
            }
            Action::FullDisk => {
                for &node in &nodes {
                    (rig.member(node).provoked, rig.member(node).has_backup) = (true, false);
                    evidence.push(format!("{node}: {}", rig.volume(node).fill()?));
                }
            }
            _ if action.restarts() => evidence = crash(rig, action, &nodes)?,
            _ => {
                let callers = region.iter().flat_map(|zone| rig.layout.workload.processes_in(zone, Kind::Client));
                let victims = Vec::from_iter(nodes.iter().copied().chain(callers));
                rules = Some(Rules::install(index, partition::cuts(&rig.layout, action, &victims))?);
                region.iter().try_for_each(|zone| rig.clients.tell(|_| Command::RegionLost(zone.clone())))?;
            }
        }
        let bitten = clock::now();
        for &node in nodes.iter().filter(|node| matches!(node.kind, Kind::Replica | Kind::Shard)) {
            let altered = alter_disk(rig, index, node, rng).with_context(|| format!("{node}'s disk"))?;
            evidence.extend(altered.map(|what| format!("{node}: {what}")));
        }
        stalled.iter().try_for_each(|&node| rig.volume(node).freeze())?;
        let is_stopping = action == Action::Stop && nodes[0].kind != Kind::Client;
        let injected = Injected::new(&fault, nodes, began);
        let injected = Injected { region, bitten, lifting: bitten, lifted: bitten, evidence, ..injected };
        let active = Self { injected, rules, order, binary: fault.binary, is_stopping };
        active.lose_witnesses(rig)?;
        Ok(active)
    }

    /// The slower proofs, which need not hold up a burst.
    pub fn confirm(&mut self, rig: &mut Rig) -> Result<()> {
        let Injected { action, nodes, evidence, .. } = &mut self.injected;
        evidence.extend(self.rules.as_ref().map(Rules::confirm).transpose()?);
        for &node in nodes.iter().filter(|node| *action == Action::StallDisk && node.kind != Kind::Client) {
            evidence.push(format!("{node}: {}", rig.volume(node).confirm_frozen()?));
        }
        Ok(())
    }

    /// SIGTERM bites only when the process has gone.
    pub fn watch(&mut self, rig: &mut Rig) -> Result<()> {
        if self.is_stopping {
            self.injected.bitten = clock::now();
            self.is_stopping = self.injected.nodes.iter().any(|&node| rig.is_running(node));
        }
        self.order.iter_mut().try_for_each(|order| order.watch(rig).map(drop))
    }

    pub fn lift(&mut self, rig: &mut Rig) -> Result<()> {
        self.undo(rig).with_context(|| format!("cannot end the {}", self.describe()))
    }

    fn undo(&mut self, rig: &mut Rig) -> Result<()> {
        let (action, nodes) = (self.injected.action, self.injected.nodes.clone());
        if nodes[0].kind == Kind::Client {
            return Ok(());
        }
        if let Some(order) = self.order.take() {
            self.injected.evidence.push(order.finish(rig)?);
            (self.injected.lifting, self.injected.lifted) = (clock::now(), clock::now());
            return Ok(());
        }
        if action == Action::Stop {
            for &node in &nodes {
                self.injected.evidence.push(format!("{node} {}", rig.await_exit(node)?));
            }
            self.watch(rig)?;
            self.lose_witnesses(rig)?;
        }
        self.injected.lifting = clock::now();
        if let Some(rules) = self.rules.take() {
            self.injected.evidence.push(format!("the rules dropped {} packets", rules.remove()?));
        }
        if let Some(zone) = &self.injected.region {
            rig.clients.tell(|_| Command::RegionBack(zone.clone()))?;
        }
        for node in nodes {
            let member = rig.member(node);
            match action {
                Action::Pause => {
                    member.pauses = member.pauses.saturating_sub(1);
                    if member.pauses == 0 && member.process.is_some() {
                        rig.signal(node, SIGCONT)?;
                    }
                }
                Action::StallDisk => rig.volume(node).thaw()?,
                Action::FullDisk => rig.volume(node).make_room()?,
                Action::SlowCpu | Action::SlowDisk | Action::SlowLink => {
                    self.injected.evidence.push(format!("{node}: {}", member.slowdowns.end(action)?));
                }
                _ if action.restarts() => member.downs -= 1,
                _ => {}
            }
            self.injected.evidence.extend(self.binary.map(|binary| binary::install(rig, node, binary)).transpose()?);
            if rig.member(node).downs == 0 && rig.member(node).process.is_none() {
                rig.start(node, &[])?;
            }
        }
        self.injected.lifted = clock::now();
        Ok(())
    }

    fn lose_witnesses(&self, rig: &Rig) -> Result<()> {
        let rebooted = self.injected.nodes.iter().filter(|node| self.injected.reboot && node.kind == Kind::Replica);
        rebooted.into_iter().try_for_each(|&replica| files::remove(&rig.layout.witness(replica)))
    }

    pub fn describe(&self) -> String {
        let Injected { action, nodes, region, .. } = &self.injected;
        if let Some(zone) = region {
            return format!("{action} of region {zone}");
        }
        match nodes[0].kind {
            Kind::Replica | Kind::Gateway => {
                format!("{action} of {}", Vec::from_iter(nodes.iter().map(Node::to_string)).join(", "))
            }
            Kind::Client => format!("{action} of {} clients", nodes.len()),
            kind => format!("{action} of {} {kind} processes", nodes.len()),
        }
    }
}

fn pause(rig: &mut Rig, nodes: &[Node]) -> Result<String> {
    for &node in nodes {
        rig.signal(node, SIGSTOP)?;
        rig.member(node).pauses += 1;
    }
    nodes.iter().try_for_each(|&node| rig.await_stopped(node))?;
    Ok("the kernel showed every thread as stopped".into())
}

/// All the victims go at once.
fn crash(rig: &mut Rig, action: Action, nodes: &[Node]) -> Result<Vec<String>> {
    // A node that is down can still lose its disk, but it cannot be killed.
    let running: Vec<_> =
        nodes.iter().copied().filter(|&node| action == Action::Kill || rig.is_running(node)).collect();
    nodes.iter().for_each(|&node| rig.member(node).downs += 1);
    if action == Action::PowerLoss && nodes[0].kind != Kind::Worker {
        // Stopped first, so that no process outlives its disk and reports the error.
        running.iter().try_for_each(|&node| rig.signal(node, SIGSTOP))?;
        nodes.iter().try_for_each(|&node| rig.volume(node).cut_power())?;
    }
    running.iter().try_for_each(|&node| rig.signal(node, SIGKILL))?;
    nodes.iter().map(|&node| Ok(format!("{node} {}", rig.await_exit(node)?))).collect()
}

/// The part of a fault that happens to a dead node's disk, if it has one.
fn alter_disk(rig: &mut Rig, index: usize, node: Node, rng: &mut Random) -> Result<Option<String>> {
    let fault = rig.layout.workload.fault[index].clone();
    let (disk, data) = (rig.layout.disk(node), rig.layout.data(node));
    if matches!(fault.action, Action::Wipe | Action::OldDisk | Action::Corrupt) {
        rig.member(node).provoked |= node.kind == Kind::Shard || fault.action == Action::Corrupt;
        if node.kind == Kind::Shard {
            files::replace(&disk.with_extension("backup"), &data)?;
            rig.member(node).has_backup = true;
        }
    }
    Ok(Some(match fault.action {
        Action::PowerLoss => rig.volume(node).restore_power()?,
        Action::Wipe => {
            files::empty(&data)?;
            "its data directory was emptied".into()
        }
        Action::OldDisk => {
            files::set_back(&data, &disk.with_extension("old"))?;
            "its data went back to the copy".into()
        }
        Action::Corrupt => files::flip_a_bit(&data, fault.file.as_deref().unwrap_or_default(), rng)?,
        Action::Kill if fault.search_disk => {
            let found = files::search_for_keys(&data, KeyCodec::new(&rig.layout.workload))?;
            let header = Header { node, started: clock::now(), clock_error: 0 };
            let history = Recorder::create(&rig.layout.history, header)?;
            history.record_at(header.started, found.iter().map(|&op| Record::Found { op, fault: index as u32 }));
            history.close();
            format!("its files held {} keys", found.len())
        }
        _ => return Ok(None),
    }))
}

//! A cluster on this machine, and the means to hurt it. Nothing here knows of a workload's timetable.

pub mod clients;
pub mod cores;
pub mod files;
pub mod firewall;
pub mod host;
pub mod layout;
pub mod monitor;
pub mod process;
pub mod sandbox;
pub mod slow;
mod stages;
pub mod sys;
pub mod threads;
mod throttle;
pub mod usage;
mod volume;
mod wan;

use std::{collections::BTreeMap, fs, mem, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use gavel_sdk::proto::Role;
use nix::sys::signal::Signal;

use self::{
    clients::Clients, cores::Placement, layout::Layout, monitor::Monitor, process::Process, sandbox::Janitor,
    slow::Slowdowns, threads::ThreadMeter, usage::Usage, volume::Volume,
};
use crate::{
    clock::{self, MILLISECOND, Micros, SECOND},
    history::{Exit, GatewaySample},
    workload::{Action, Kind, Node},
};

/// How often the processes are looked over. A process that keeps failing is restarted no faster.
const SUPERVISE_EVERY: Micros = 100 * MILLISECOND;
pub const START_WITHIN: Micros = 120 * SECOND;
pub const SIGNAL_WITHIN: Micros = 30 * SECOND;
/// For steps that give up by themselves, and take as long as there are keys.
pub const UNBOUNDED: Micros = Micros::MAX;
/// After this many, a process is left dead, so that the run can end and be checked.
const MOST_CRASHES_EACH: usize = 5;

#[derive(Default)]
pub struct Member {
    pub process: Option<Process>,
    /// How many faults are keeping it down, and how many are keeping it paused.
    pub downs: u32,
    pub pauses: u32,
    /// Its disk has been tampered with, so it may be right to stop by itself.
    pub provoked: bool,
    /// For a shard: its true disk has been set aside, and is put back if the shard stops.
    pub has_backup: bool,
    pub volume: Option<Volume>,
    pub slowdowns: Slowdowns,
    /// Only a gateway's is measured here. The monitor measures the replicas.
    usage: Usage,
}

pub struct Rig {
    pub layout: Layout,
    pub placement: Placement,
    pub monitor: Monitor,
    pub threads: ThreadMeter,
    pub clients: Clients,
    pub exits: Vec<Exit>,
    /// The replicas that have been started and not replaced, oldest first.
    pub group: Vec<Node>,
    members: BTreeMap<Node, Member>,
    supervised: Micros,
    _witness_disks: Vec<Volume>,
    /// Last, so that it tidies up after the processes have gone.
    _janitor: Janitor,
}

impl Rig {
    /// Prepares the disks. Starts no node.
    pub fn new(layout: Layout, placement: Placement) -> Result<Self> {
        let with_disks = || layout.nodes(Kind::Replica).chain(layout.nodes(Kind::Shard));
        let freezable = with_disks().filter(|node| layout.workload.has_fault(node.kind, |a| a == Action::StallDisk));
        let janitor = Janitor::hire(&layout.scratch, &Vec::from_iter(freezable.map(|node| layout.disk(node))))?;
        fs::create_dir(&layout.scratch).context("cannot make a folder for the witnesses in /dev/shm")?;
        if let Some(limit) = layout.workload.cluster.replica_packets_per_s {
            let addresses = |kind| Vec::from_iter(layout.nodes(kind).map(|node| layout.address(node)));
            throttle::install(&addresses(Kind::Replica), &addresses(Kind::Gateway), limit)?;
        }
        wan::install(&layout.workload.zone_delays())?;
        let monitor = Monitor::start(layout.endpoints(), &layout.create_keyring()?, &layout.workload, None)?;
        let mut members = BTreeMap::new();
        for node in with_disks() {
            fs::create_dir_all(layout.disk(node))?;
            let needs_volume = layout.workload.has_fault(node.kind, Action::needs_volume);
            let volume = needs_volume.then(|| Volume::create(layout.disk(node))).transpose()?;
            members.insert(node, Member { volume, ..Member::default() });
        }
        for node in with_disks().chain(layout.nodes(Kind::Gateway)).chain(layout.nodes(Kind::Worker)) {
            let slowdowns = Slowdowns::prepare(&layout.workload, node.kind, layout.outgoing_packets(node))?;
            members.entry(node).or_default().slowdowns = slowdowns;
        }
        let mut witness_disks = Vec::new();
        for disk in layout.nodes(Kind::Replica).filter_map(|replica| layout.witness_disk(replica)) {
            fs::create_dir_all(&disk)?;
            witness_disks.push(Volume::create(disk)?);
        }
        layout.format_founders()?;
        Ok(Self {
            group: layout.founders().collect(),
            layout,
            placement,
            monitor,
            threads: ThreadMeter::default(),
            clients: Clients::default(),
            exits: Vec::new(),
            members,
            supervised: 0,
            _witness_disks: witness_disks,
            _janitor: janitor,
        })
    }

    pub fn member(&mut self, node: Node) -> &mut Member {
        self.members.entry(node).or_default()
    }

    pub fn volume(&mut self, node: Node) -> &mut Volume {
        self.member(node).volume.as_mut().expect("every node that a disk fault may hit has a volume")
    }

    pub fn start_all(&mut self, kind: Kind) -> Result<()> {
        self.nodes(kind).into_iter().try_for_each(|node| self.start(node, &[]))
    }

    /// Those that should be running.
    pub fn nodes(&self, kind: Kind) -> Vec<Node> {
        if kind == Kind::Replica { self.group.clone() } else { self.layout.nodes(kind).collect() }
    }

    pub fn start(&mut self, node: Node, flags: &[&str]) -> Result<()> {
        ensure!(!self.monitor.is_interrupted(), "interrupted");
        let mut command = self.layout.command(node)?;
        self.placement.apply(node.kind, command.args(flags));
        let log = self.layout.log(node);
        let mut process = self.member(node).slowdowns.spawn(command, &log, node.kind == Kind::Client)?;
        self.threads.started(node, process.id());
        match node.kind {
            Kind::Replica => self.monitor.started(node.index, process.id()),
            Kind::Client => self.clients.attach(&mut process),
            Kind::Gateway | Kind::Shard | Kind::Worker => {}
        }
        let member = self.member(node);
        (member.process, member.pauses) = (Some(process), 0);
        Ok(())
    }

    pub fn signal(&mut self, node: Node, signal: Signal) -> Result<()> {
        self.member(node).process.as_ref().with_context(|| format!("{node} is not running"))?.signal(signal)
    }

    pub fn is_running(&mut self, node: Node) -> bool {
        self.member(node).process.as_mut().is_some_and(|process| process.exit_status().is_none())
    }

    pub fn await_stopped(&mut self, node: Node) -> Result<()> {
        let stopped = |rig: &mut Self| rig.member(node).process.as_ref().is_some_and(Process::is_stopped);
        ensure!(self.wait(SIGNAL_WITHIN, stopped)?, "{node} did not pause");
        Ok(())
    }

    /// For a node that is being kept down. Returns how it ended.
    pub fn await_exit(&mut self, node: Node) -> Result<String> {
        ensure!(self.wait(SIGNAL_WITHIN, |rig| !rig.is_running(node))?, "{node} did not end when signalled");
        let status = self.member(node).process.take().and_then(|mut process| process.exit_status());
        Ok(status.map_or("was already down".into(), |status| format!("ended with {status}")))
    }

    /// Of the replicas that claim to lead, the one with the highest epoch.
    pub fn leader(&mut self) -> Option<Node> {
        let statuses = (0..).map(Node::replica).zip(self.monitor.statuses());
        let claims =
            statuses.filter_map(|(node, status)| Some((status.filter(|s| s.role() == Role::Leader)?.epoch, node)));
        let is_awake = |member: &mut Member| member.downs + member.pauses == 0;
        claims.filter(|&(_, node)| is_awake(self.member(node))).max().map(|(_, node)| node)
    }

    /// Whether a replica is running, and has not said that it does not lead. Silence shows nothing.
    pub fn may_lead(&mut self, replica: Node) -> bool {
        let status = self.monitor.statuses().swap_remove(replica.index as usize);
        let is_awake = self.is_running(replica) && self.member(replica).pauses == 0;
        is_awake && status.is_none_or(|status| status.role() == Role::Leader)
    }

    pub fn gateway_samples(&self) -> Vec<GatewaySample> {
        self.members.values().flat_map(|member| member.usage.samples.clone()).collect()
    }

    /// Supervises until `done`, and returns false if that takes longer than `within`.
    pub fn wait(&mut self, within: Micros, mut done: impl FnMut(&mut Self) -> bool) -> Result<bool> {
        let deadline = clock::now().saturating_add(within);
        while !done(self) {
            if clock::now() >= deadline {
                return Ok(false);
            }
            self.tick()?;
        }
        Ok(true)
    }

    /// Lets a millisecond pass. Like a service manager, restarts whatever has stopped by itself.
    pub fn tick(&mut self) -> Result<()> {
        ensure!(!self.monitor.is_interrupted(), "interrupted");
        thread::sleep(Duration::from_millis(1));
        if clock::now() - self.supervised >= SUPERVISE_EVERY {
            for node in Vec::from_iter(self.members.keys().copied()) {
                self.supervise(node)?;
            }
            self.supervised = clock::now();
        }
        Ok(())
    }

    fn supervise(&mut self, node: Node) -> Result<()> {
        let (log, member) = (self.layout.log(node), self.members.get_mut(&node).expect("members are never removed"));
        member.volume.as_ref().map(Volume::top_up).transpose()?;
        if let Some(process) = member.process.as_ref().filter(|_| node.kind == Kind::Gateway) {
            member.usage.measure(node.index, process.id());
        }
        let Some(status) = member.process.as_mut().filter(|_| member.downs == 0).and_then(Process::exit_status) else {
            return Ok(());
        };
        member.process = None;
        let last_words = format!("{status}: {}", process::last_words(&log));
        if node.kind == Kind::Client {
            ensure!(status.success(), "{node} failed with {last_words}");
            return Ok(());
        }
        if node.kind == Kind::Replica && !self.group.contains(&node) && status.success() {
            return Ok(());
        }
        // A panic, or death by a signal, is never the right answer to a bad disk.
        let provoked = member.provoked && status.code().is_some() && !last_words.contains("panicked");
        self.exits.push(Exit { node, at: clock::now(), provoked, last_words });
        let crashes = self.exits.iter().filter(|exit| exit.node == node && !exit.provoked).count();
        if mem::take(&mut member.has_backup) {
            // What an operator would do about a quarantined shard. With its true disk, it has lost nothing.
            files::replace(&self.layout.data(node), &self.layout.disk(node).with_extension("backup"))?;
            self.start(node, &[])
        } else if crashes >= MOST_CRASHES_EACH || member.volume.as_ref().is_some_and(Volume::is_full) {
            Ok(())
        } else {
            self.start(node, &[])
        }
    }

    /// Ends every process of a kind with SIGTERM, and gives up waiting for them after `within`.
    pub fn stop_all(&mut self, kind: Kind, within: Micros) -> Result<()> {
        let mut running: Vec<_> = self.layout.nodes(kind).filter(|&node| self.is_running(node)).collect();
        for &node in &running {
            self.member(node).downs += 1;
            self.signal(node, Signal::SIGTERM)?;
        }
        let all_ended = |rig: &mut Self| {
            running.retain(|&node| rig.is_running(node));
            running.is_empty()
        };
        self.wait(within, all_ended).map(drop)
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        // A process that is waiting for a frozen disk cannot die. Signalling all before reaping any is also far quicker.
        for member in self.members.values_mut() {
            let _ = member.process.as_mut().map(|process| process.child.kill());
            let _ = member.volume.as_mut().map(Volume::thaw);
        }
    }
}

//! A cluster in which the test decides the fate of every message and disk write.
//!
//! Time moves in steps of a millisecond, and a message or a write takes one step unless the test says otherwise.
//! Every step checks Raft's safety properties: an epoch has one leader, and an index has one committed entry, which a
//! majority has written.

use std::{
    collections::BTreeSet,
    mem,
    ops::{Index as Lookup, IndexMut},
};

use super::{
    node::{Disk, Node, Snapshot},
    *,
};

#[derive(Clone, Debug)]
pub(super) enum Payload {
    Pulse(Box<Pulse>),
    Raft(RaftMessage),
}

#[derive(Clone, Debug)]
pub(super) struct Packet {
    pub(super) to: ReplicaId,
    pub(super) header: Header,
    pub(super) payload: Payload,
}

impl Packet {
    pub(super) fn goes(&self, from: ReplicaId, to: ReplicaId) -> bool {
        self.header.from == from && self.to == to
    }

    pub(super) fn raft(&self) -> Option<&RaftBody> {
        match &self.payload {
            Payload::Raft(message) => Some(&message.body),
            Payload::Pulse(_) => None,
        }
    }
}

type Rule = Box<dyn Fn(&Packet) -> bool>;

pub(super) struct Cluster {
    nodes: BTreeMap<ReplicaId, Node>,
    founders: Roster,
    settings: Settings,
    last_boot: BootId,
    /// Whether leaders admit restarted replicas.
    pub(super) admits: bool,

    in_flight: Vec<Packet>,
    /// Every packet that has been sent, lost or not. Tests clear it before the part that they watch.
    pub(super) sent: Vec<Packet>,
    /// These replicas cannot exchange packets with the others.
    side: Vec<ReplicaId>,
    /// If set, requests for votes from any other replica are lost, which lets a test choose the winner.
    pub(super) candidates: Option<Vec<ReplicaId>>,
    is_dropped: Rule,
    is_delayed: Rule,
    /// How many further milliseconds a packet takes from one replica to another.
    latency: Box<dyn Fn(ReplicaId, ReplicaId) -> u64>,
    /// Packets that are under way for that long, each with the milliseconds that it has left.
    travelling: Vec<(u64, Packet)>,

    leaders: BTreeMap<Epoch, ReplicaId>,
    committed: Vec<Entry>,
    /// Which replica has ever written which entry.
    written: BTreeSet<(ReplicaId, Position)>,
}

impl Cluster {
    /// A cluster that `A` leads, in which every replica is confirmed and has applied the first roster.
    pub(super) fn new(size: u64) -> Self {
        Self::with_settings(size, Settings::default())
    }

    pub(super) fn with_settings(size: u64, settings: Settings) -> Self {
        let mut cluster = Self::formatted(size, settings);
        cluster.elect(A);
        cluster.run(20);
        cluster.propose_roster(A, Roster::clone);
        cluster.run(60);
        cluster
    }

    /// A cluster whose replicas have just been started for the first time.
    pub(super) fn formatted(size: u64, settings: Settings) -> Self {
        let members = (1..=size).map(|id| member(ReplicaId(id), true)).collect();
        let mut cluster = Self {
            nodes: BTreeMap::new(),
            founders: Roster { members, ..Roster::default() },
            settings,
            last_boot: BootId(0),
            admits: true,
            in_flight: Vec::new(),
            sent: Vec::new(),
            side: Vec::new(),
            candidates: None,
            is_dropped: Box::new(|_| false),
            is_delayed: Box::new(|_| false),
            latency: Box::new(|_, _| 0),
            travelling: Vec::new(),
            leaders: BTreeMap::new(),
            committed: Vec::new(),
            written: BTreeSet::new(),
        };
        for id in (1..=size).map(ReplicaId) {
            cluster.start(id, Disk::empty(), Standing::Unvouched);
        }
        cluster
    }

    /// Starts a new run of `id` on `disk`, in place of any earlier run. `standing` is storage's verdict on that disk.
    pub(super) fn start(&mut self, id: ReplicaId, disk: Disk, standing: Standing) {
        self.start_with_founders(id, disk, standing, self.founders.clone());
    }

    pub(super) fn start_with_founders(&mut self, id: ReplicaId, mut disk: Disk, standing: Standing, founders: Roster) {
        disk.hard.standing = standing;
        self.last_boot = self.last_boot.next();
        let identity = Identity { id, boot: self.last_boot, founders, generations: disk.generations.clone() };
        self.nodes.insert(id, Node::start(&identity, &self.settings, disk));
    }

    /// Sets the process back to its start, and its disk to `disk`, as a virtual machine's snapshot does.
    pub(super) fn set_back(&mut self, id: ReplicaId, disk: Disk) {
        let (boot, founders) = (self[id].boot, self.founders.clone());
        let identity = Identity { id, boot, founders, generations: disk.generations.clone() };
        self.nodes.insert(id, Node::start(&identity, &self.settings, disk));
    }

    /// Restarts `id` on its own disk, without the writes that were in progress.
    pub(super) fn restart(&mut self, id: ReplicaId, standing: Standing) {
        self.start(id, self.backup(id), standing);
    }

    pub(super) fn backup(&self, id: ReplicaId) -> Disk {
        self.nodes[&id].disk.clone()
    }

    pub(super) fn node(&mut self, id: ReplicaId) -> &mut Node {
        self.nodes.get_mut(&id).expect("the replica has been started")
    }

    /// Cuts `side` off from the other replicas, in place of any earlier partition. An empty side heals the network.
    pub(super) fn partition(&mut self, side: &[ReplicaId]) {
        self.side = side.to_vec();
    }

    /// Loses the packets that match, until the next call.
    pub(super) fn drop_if(&mut self, rule: impl Fn(&Packet) -> bool + 'static) {
        self.is_dropped = Box::new(rule);
    }

    /// Keeps the packets that match in the network, until the next call.
    pub(super) fn delay_if(&mut self, rule: impl Fn(&Packet) -> bool + 'static) {
        self.is_delayed = Box::new(rule);
    }

    pub(super) fn set_latency(&mut self, millis: impl Fn(ReplicaId, ReplicaId) -> u64 + 'static) {
        self.latency = Box::new(millis);
    }

    /// Sends a copy of an earlier packet.
    pub(super) fn repeat(&mut self, packet: &Packet) {
        self.in_flight.push(packet.clone());
    }

    pub(super) fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.step();
        }
    }

    /// Runs until `is_done`, which must take less than 2 s. Returns how many milliseconds it took.
    #[track_caller]
    pub(super) fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) -> u64 {
        for millis in 0..2000 {
            if is_done(self) {
                return millis;
            }
            self.step();
        }
        panic!("the cluster did not reach the expected state");
    }

    /// Lets only `id` campaign until it leads. Returns at once, before any other replica has its opening entry.
    #[track_caller]
    pub(super) fn elect(&mut self, id: ReplicaId) {
        let before = self.candidates.replace(vec![id]);
        self.run_until(|cluster| cluster[id].is_leader());
        self.candidates = before;
    }

    /// Proposes `data` on `leader`, and runs until that replica has applied it.
    #[track_caller]
    pub(super) fn commit(&mut self, leader: ReplicaId, data: impl Into<Bytes>) {
        self[leader].propose(data.into());
        let index = self[leader].last().index;
        self.run_until(|cluster| cluster.nodes[&leader].applied >= index);
    }

    pub(super) fn propose_roster(&mut self, leader: ReplicaId, change: impl Fn(&Roster) -> Roster) {
        let roster = change(self[leader].roster());
        self[leader].propose_roster(roster);
    }

    pub(super) fn finish_oldest_write(&mut self, id: ReplicaId) {
        let node = self.nodes.get_mut(&id).expect("the replica has been started");
        let (number, write) = node.pending_writes.remove(0);
        self.written.extend(write.entries.iter().map(|entry| (id, entry.position)));
        if let Some(generations) = node.pending_generations.take() {
            node.disk.generations = generations;
        }
        node.disk.apply(write, &self.committed);
        node.consensus.written(number);
    }

    /// Has `id` take a snapshot of all that it has applied, and trim its log up to there.
    pub(super) fn trim(&mut self, id: ReplicaId) {
        let node = self.node(id);
        node.disk.snapshot = node.applied;
        node.disk.base = node.applied;
        node.consensus.trimmed(node.applied);
    }

    /// Gives `to` a snapshot of all that `from` has applied. Returns whether `to` continued from it.
    pub(super) fn install(&mut self, from: ReplicaId, to: ReplicaId) -> bool {
        let entries = self.committed[..self.nodes[&from].applied.0 as usize].to_vec();
        let term = self[from].term();
        let node = self.node(to);
        let is_installed = node.consensus.install(Snapshot::of(&entries).outline(), term);
        if is_installed {
            for entry in &entries[node.applied.0 as usize..] {
                node.apply(entry);
            }
        }
        is_installed
    }

    /// The replica that leads the highest epoch.
    pub(super) fn leader(&self) -> Option<ReplicaId> {
        self.nodes.keys().copied().filter(|&id| self[id].is_leader()).max_by_key(|&id| self[id].term())
    }

    pub(super) fn is_committed(&self, data: &str) -> bool {
        self.committed.iter().any(|entry| entry.data == data)
    }

    /// Whether `id` has applied everything that any replica has.
    pub(super) fn is_level(&self, id: ReplicaId) -> bool {
        self.nodes[&id].applied.0 == self.committed.len() as u64
    }

    /// The Raft messages in [`Cluster::sent`] that went from one replica to another.
    pub(super) fn sent_between(&self, from: ReplicaId, to: ReplicaId) -> impl Iterator<Item = &RaftBody> {
        self.sent.iter().filter(move |packet| packet.goes(from, to)).filter_map(Packet::raft)
    }

    fn step(&mut self) {
        let running: Vec<_> = self.nodes.iter().filter(|(_, node)| !node.is_paused).map(|(&id, _)| id).collect();
        for &id in &running {
            let node = self.node(id);
            node.uptime += ms(1);
            node.consensus.set_time(node.uptime);
        }
        self.in_flight.extend(self.travelling.extract_if(.., |(left, _)| *left == 0).map(|(_, packet)| packet));
        self.travelling.iter_mut().for_each(|(left, _)| *left -= 1);
        for packet in mem::take(&mut self.in_flight) {
            self.route(packet);
        }
        for id in running {
            self.finish_disk_work(id);
            self.tick(id);
            self.perform_actions(id);
            self.apply_committed(id);
        }
    }

    fn route(&mut self, packet: Packet) {
        let from = packet.header.from;
        let crosses_partition = self.side.contains(&from) != self.side.contains(&packet.to);
        let is_barred = matches!(packet.raft(), Some(RaftBody::AskVote { .. }))
            && self.candidates.as_ref().is_some_and(|candidates| !candidates.contains(&from));
        if crosses_partition || is_barred || (self.is_dropped)(&packet) {
            return;
        }
        let Some(node) = self.nodes.get_mut(&packet.to) else { return };
        if node.is_paused || (self.is_delayed)(&packet) {
            self.in_flight.push(packet);
        } else if node.consensus.hear(packet.header) {
            match packet.payload {
                Payload::Pulse(pulse) => node.consensus.take_pulse(packet.header, *pulse),
                Payload::Raft(message) => node.consensus.step(packet.header, message),
            }
            self.check_leader(packet.to);
        }
    }

    fn finish_disk_work(&mut self, id: ReplicaId) {
        if self.node(id).is_disk_stalled {
            return;
        }
        while !self.node(id).pending_writes.is_empty() {
            self.finish_oldest_write(id);
        }
        let node = self.node(id);
        if let Some((from, through)) = node.pending_read.take() {
            node.consensus.log_read(node.disk.read(from, through));
        }
    }

    fn tick(&mut self, id: ReplicaId) {
        if self[id].tick() {
            for to in self[id].peers().collect::<Vec<_>>() {
                self.send(Packet {
                    to,
                    header: self[id].header(to),
                    payload: Payload::Pulse(self[id].pulse(to).into()),
                });
            }
        }
        self.check_leader(id);
        if self.admits {
            self.node(id).propose_admissions();
        }
    }

    fn perform_actions(&mut self, id: ReplicaId) {
        for action in self[id].take_actions() {
            match action {
                Action::Send(to, header, message) => self.send(Packet { to, header, payload: Payload::Raft(message) }),
                Action::Write(number, write) => self.node(id).pending_writes.push((number, write)),
                Action::SaveGenerations(saved) => self.node(id).pending_generations = Some(saved.newest),
                Action::ReadLog(from, through) => {
                    let earlier = self.node(id).pending_read.replace((from, through));
                    assert!(earlier.is_none(), "a replica must read one run of the log at a time");
                    self.node(id).actions.push(action);
                }
                other => self.node(id).actions.push(other),
            }
        }
    }

    fn send(&mut self, packet: Packet) {
        assert_ne!(packet.header.from, packet.to, "a replica must not send to itself");
        self.sent.push(packet.clone());
        match (self.latency)(packet.header.from, packet.to) {
            0 => self.in_flight.push(packet),
            millis => self.travelling.push((millis, packet)),
        }
    }

    fn apply_committed(&mut self, id: ReplicaId) {
        while !self.nodes[&id].is_applying_stalled
            && let Some(entry) = self[id].next_committed()
        {
            self.check_committed(&entry);
            self.node(id).apply(&entry);
        }
    }

    fn check_leader(&mut self, id: ReplicaId) {
        if self[id].is_leader() {
            let epoch = self[id].term();
            let first = *self.leaders.entry(epoch).or_insert(id);
            assert!(first == id, "an epoch must have one leader, and {epoch} has {first} and {id}");
        }
    }

    fn check_committed(&mut self, entry: &Entry) {
        if let Some(first) = self.committed.get(entry.position.index.0 as usize - 1) {
            let positions = [first.position, entry.position];
            assert!(first == entry, "an index must have one committed entry, not {positions:?}");
            return;
        }
        self.committed.push(entry.clone());
        let roster = self.committed.iter().rev().find_map(Entry::roster).unwrap_or(self.founders.clone());
        let copies = roster.voters().filter(|&id| self.written.contains(&(id, entry.position))).count();
        assert!(2 * copies > roster.voters().count(), "a majority must have written {:?}", entry.position);
    }
}

impl Lookup<ReplicaId> for Cluster {
    type Output = Consensus;

    fn index(&self, id: ReplicaId) -> &Consensus {
        &self.nodes[&id].consensus
    }
}

impl IndexMut<ReplicaId> for Cluster {
    fn index_mut(&mut self, id: ReplicaId) -> &mut Consensus {
        &mut self.node(id).consensus
    }
}

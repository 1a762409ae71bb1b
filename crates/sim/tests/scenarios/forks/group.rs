//! Real replicas on disks that can be copied and swapped. A [`World`](gavel_sim::World) allows only one history.

use std::{collections::BTreeSet, time::Duration};

use gavel_core::{
    Board, BootId, ClusterVersion, Entry, Generations, Index, Input, Message, Now, Output, Replica, ReplicaId, Roster,
    Settings, Tagged, UnixMillis,
    applier::{self, Applier},
    consensus::{HardState, Identity, Member, RecoveredLog, Standing},
};

pub const SIZE: usize = 3;

#[derive(Clone)]
pub struct Disk {
    hard: HardState,
    pub log: Vec<Entry>,
    generations: Generations,
    pub stays_out: bool,
}

impl Disk {
    pub fn new(standing: Standing) -> Self {
        Self {
            hard: HardState::blank(standing),
            log: Vec::new(),
            generations: Generations::default(),
            stays_out: false,
        }
    }

    pub fn committed(&self) -> &[Entry] {
        &self.log[..self.hard.commit.0 as usize]
    }
}

pub struct Group {
    pub disks: [Disk; SIZE],
    running: [Option<(Replica, Applier, Board)>; SIZE],
    pub now: Now,
    version: ClusterVersion,
    /// Like release 0.4.0, these give no account of their histories.
    pub silent: BTreeSet<usize>,
    random: fastrand::Rng,
}

fn id(machine: usize) -> ReplicaId {
    ReplicaId(machine as u64 + 1)
}

impl Group {
    pub fn new(disks: [Disk; SIZE], version: ClusterVersion, wall: UnixMillis, seed: u64) -> Self {
        let (now, random) = (Now { monotonic: Duration::ZERO, wall }, fastrand::Rng::with_seed(seed));
        Self { disks, running: Default::default(), now, version, silent: BTreeSet::new(), random }
    }

    /// Without its witness, a disk is unvouched at best.
    pub fn start(&mut self, machine: usize, has_witness: bool) {
        let disk = &mut self.disks[machine];
        if !has_witness {
            disk.hard.generation = None;
            if disk.hard.standing == Standing::Confirmed {
                disk.hard.standing = Standing::Unvouched;
            }
        }
        disk.hard.least_claim = self.now.wall.0.max(disk.hard.least_claim + 1);
        let member = |at| Member { id: id(at), name: format!("r{at}").into(), address: "".into(), votes: true };
        let founders = Roster { members: (0..SIZE).map(member).collect(), ..Roster::default() };
        let (boot, generations) = (BootId(self.random.u64(..)), disk.generations.clone());
        let settings = Settings { name: member(machine).name, newest_version: self.version, ..Settings::default() };
        let log = RecoveredLog { hard: disk.hard, base: Index(0), entries: disk.log.clone() };
        let identity = Identity { id: id(machine), boot, founders, generations };
        let mut parts = Replica::new(&identity, settings, log, None, self.now);
        if disk.stays_out {
            parts.0.handle(Input::StayOut);
        }
        self.running[machine] = Some(parts);
    }

    pub fn start_all(&mut self) {
        (0..SIZE).for_each(|machine| self.start(machine, false));
    }

    pub fn kill(&mut self, machine: usize) {
        self.running[machine] = None;
    }

    pub fn replica(&mut self, machine: usize) -> &mut Replica {
        &mut self.running[machine].as_mut().expect("it is running").0
    }

    pub fn serves(&mut self, machine: usize) -> bool {
        self.replica(machine).refusal().is_none()
    }

    pub fn run(&mut self, millis: u64) {
        let step = Duration::from_millis(1);
        for _ in 0..millis {
            self.now = Now { monotonic: self.now.monotonic + step, wall: self.now.wall + step };
            (0..SIZE).for_each(|machine| self.step(machine));
        }
    }

    fn step(&mut self, machine: usize) {
        let Some((replica, applier, board)) = &mut self.running[machine] else { return };
        let (disk, mut outputs, mut sent) = (&mut self.disks[machine], Vec::new(), Vec::new());
        replica.advance(self.now, board);
        replica.drain(&mut |output| outputs.push(output));
        assert!(!replica.was_set_back() && !replica.has_forked(), "another history must not make a replica exit");
        for output in outputs {
            match output {
                Output::Write(number, write) => {
                    disk.hard = write.hard;
                    for entry in write.entries {
                        disk.log.truncate(entry.position.index.0 as usize - 1);
                        disk.log.push(entry);
                    }
                    replica.handle(Input::Written(number));
                }
                Output::ReadLog { from, through } => {
                    replica.handle(Input::LogRead(disk.log[from.index.0 as usize - 1..through.0 as usize].to_vec()));
                }
                Output::SaveGenerations(saved) => disk.generations = saved.newest,
                Output::StayOut => disk.stays_out = true,
                Output::ToApplier(mail) => applier.handle(applier::Input::FromReplica(mail)),
                Output::Send(to, envelopes) => sent.extend(envelopes.into_iter().map(|it| (to.0 as usize - 1, it))),
                _ => {}
            }
        }
        applier.drain(self.now.monotonic, &mut |output| match output {
            applier::Output::Post(notice) => board.notice = notice,
            applier::Output::ToReplica(mail) => replica.handle(Input::FromApplier(mail)),
            _ => {}
        });
        for (to, mut envelope) in sent {
            if let Message::Pulse(_, report) = &mut envelope.message
                && self.silent.contains(&machine)
            {
                report.tagged = Tagged::default();
            }
            if let Some((replica, ..)) = &mut self.running[to] {
                replica.handle(Input::Peer(envelope));
            }
        }
    }
}

//! Seeds in which the cluster goes back in time under running shards, or a shard moves between copies of its disk.
//!
//! The first breaks every promise that a [`World`](crate::World) checks, so these seeds have a smaller world of their
//! own: the real state and real ledgers, and no consensus. What must hold is that a shard serves only while its past
//! is the cluster's, and that a sound one is never turned away.

mod cluster;
mod host;

use std::{collections::BTreeMap, time::Duration};

use fastrand::Rng;
use gavel_core::{PartSpec, TransactionSpec, state::Command};
use gavel_sdk::participant::Stopped;

use crate::{campaign::Tally, party::Platter};
use cluster::{Cluster, Copy};
use host::Host;

const SHARDS: usize = 2;
const STEPS: usize = 2000;
const VOTE_TIMEOUT_MS: u64 = 1000;

struct Run {
    random: Rng,
    cluster: Cluster,
    hosts: Vec<Host>,
    /// Otherwise the shards' disks do.
    cluster_goes_back: bool,
    has_gone_back: bool,
    cluster_copies: Vec<Copy>,
    /// Each shard's two disks. They part ways when one is copied over the other.
    disks: Vec<[Platter; 2]>,
    /// Which of them the shard runs on, and which the cluster last accepted.
    in_use: [usize; SHARDS],
    accepted: [usize; SHARDS],
    payloads: u64,
    counts: BTreeMap<&'static str, u64>,
}

pub(crate) fn run(mut random: Rng) -> Tally {
    let disks = Vec::from_iter((0..SHARDS).map(|_| <[Platter; 2]>::default()));
    let hosts = Vec::from_iter((0..SHARDS).map(|at| Host::start(&format!("shard-{at}"), disks[at][0].clone(), 0)));
    let mut run = Run {
        cluster_goes_back: random.bool(),
        random,
        cluster: Cluster::new(),
        hosts,
        has_gone_back: false,
        cluster_copies: Vec::new(),
        disks,
        in_use: [0; SHARDS],
        accepted: [0; SHARDS],
        payloads: 0,
        counts: BTreeMap::new(),
    };
    for _ in 0..STEPS {
        run.step();
    }
    let commits = run.hosts.iter().map(|host| host.committed().len() as u64).sum();
    run.counts.insert("parts committed", commits);
    Tally { seeds: 1, trace: run.random.u64(..), counts: run.counts, slowest_resumption: Duration::ZERO }
}

impl Run {
    fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    fn step(&mut self) {
        let at = self.random.usize(..SHARDS);
        match self.random.u32(..200) {
            0..16 => self.begin(),
            16..96 => self.work(at),
            96..186 => self.hear(at),
            186..188 => self.hosts[at].lose_stream(),
            188 => self.restart(at, self.in_use[at]),
            189..192 => _ = self.cluster.run(VOTE_TIMEOUT_MS, Command::Barrier, &mut self.hosts),
            192..195 if self.cluster_goes_back => self.cluster_copies.push(self.cluster.copy()),
            195 if self.cluster_goes_back => self.set_cluster_back(),
            192..195 if !self.cluster_goes_back => self.copy_disk(at),
            195.. if !self.cluster_goes_back => self.fail_over(at),
            _ => {}
        }
    }

    fn begin(&mut self) {
        let parts = (0..self.random.usize(1..=2)).map(|_| {
            self.payloads += 1;
            let shard = self.hosts[self.random.usize(..SHARDS)].name().into();
            PartSpec { shard, payload: self.payloads.to_string().into() }
        });
        let vote_timeout = Duration::from_millis(VOTE_TIMEOUT_MS);
        let spec =
            TransactionSpec { parts: parts.collect(), jobs: Vec::new(), completes: None, vote_timeout, branch: None };
        let key = if self.random.bool() { self.cluster.next_key() } else { format!("fresh-{}", self.payloads) };
        self.cluster.begin(&key, spec, &mut self.hosts);
    }

    fn hear(&mut self, at: usize) {
        if self.cluster.hear(at, &mut self.hosts) {
            self.count(if self.accepted[at] == self.in_use[at] { "claims granted" } else { "other disks accepted" });
            self.accepted[at] = self.in_use[at];
        }
        if self.hosts[at].grant.is_some() {
            self.cluster.check(&self.hosts[at]);
        }
    }

    /// A shard that stops is started again, on the disk that the cluster last accepted.
    fn work(&mut self, at: usize) {
        match self.hosts[at].work() {
            Ok(()) => return,
            Err(Stopped::Quarantined(why)) if self.has_gone_back => {
                assert!(
                    why.contains("the cluster has lost"),
                    "a shard must not be blamed for the cluster's loss: {why}"
                );
                self.count("shards ahead of the cluster");
            }
            Err(Stopped::Quarantined(why)) => {
                let is_accepted = self.in_use[at] == self.accepted[at];
                assert!(!is_accepted, "a shard must not serve on a disk that is then found wanting: {why}");
                self.count(if why.contains("another copy") { "left copies refused" } else { "shards quarantined" });
            }
            // The cluster has forgotten this process, and remembers an earlier one.
            Err(Stopped::Replaced(_)) if self.has_gone_back => {}
            Err(other) => panic!("a shard must not stop: {other}"),
        }
        self.restart(at, self.accepted[at]);
    }

    fn restart(&mut self, at: usize, disk: usize) {
        self.in_use[at] = disk;
        self.hosts[at] = Host::start(self.hosts[at].name(), self.disks[at][disk].clone(), self.random.u64(..));
    }

    /// Often, the disk that is left has done work that it never reported.
    fn fail_over(&mut self, at: usize) {
        for _ in 0..self.random.usize(..4) {
            self.work(at);
        }
        self.restart(at, 1 - self.in_use[at]);
    }

    fn copy_disk(&mut self, at: usize) {
        if self.in_use[at] == self.accepted[at] {
            self.disks[at][1 - self.in_use[at]] = self.hosts[at].disk.copy();
        }
    }

    /// Often, new work is saved before the shards resume, and takes the numbers that they have seen.
    fn set_cluster_back(&mut self) {
        let recent = &self.cluster_copies[self.cluster_copies.len().saturating_sub(2)..];
        let Some(copy) = self.random.choice(recent) else { return };
        self.cluster.go_back_to(copy);
        self.has_gone_back = true;
        self.count("clusters set back");
        for host in &mut self.hosts {
            host.lose_stream();
            if self.random.bool() {
                host.overtake_old_stream();
            }
        }
        for _ in 0..self.random.usize(..12) {
            self.begin();
        }
    }
}

//! Real ledgers and the real state, through random histories of load, backups, restores and a truthful person's word.

mod cluster;
mod shard;

use std::collections::BTreeMap;

use fastrand::Rng;
use gavel_core::{
    Decision,
    state::{Doubt, Evidence},
};

use cluster::{Backup, Cluster};
use shard::Node;

const SEEDS: u64 = 1500;
const STEPS: usize = 600;
const MOST_SHARDS: usize = 4;

struct World {
    luck: Rng,
    cluster: Cluster,
    nodes: Vec<Node>,
    backups: Vec<Backup>,
    /// Otherwise a restore discards the backups that came after the one it uses.
    keeps_every_backup: bool,
    /// The shard and the payload of each part of each transaction.
    sent: BTreeMap<String, Vec<(usize, String)>>,
    settled: usize,
}

impl World {
    fn run(seed: u64, keeps_every_backup: bool) -> Self {
        let (luck, cluster, nodes) = (Rng::with_seed(seed), Cluster::new(), vec![Node::new(0), Node::new(1)]);
        let (backups, sent, settled) = Default::default();
        let mut world = Self { luck, cluster, nodes, backups, keeps_every_backup, sent, settled };
        (0..STEPS).for_each(|_| world.step());
        world.heal();
        world
    }

    fn step(&mut self) {
        let at = self.luck.usize(..self.nodes.len());
        match self.luck.u32(..200) {
            0..25 => self.begin(),
            25..85 => self.nodes[at].work(self.luck.usize(1..4)),
            85..165 => self.cluster.hear(at, &mut self.nodes),
            165..170 => self.nodes[at].lose_a_message(),
            170..173 => self.nodes[at].crash(),
            173..175 => self.cluster.wait(20_000, &mut self.nodes),
            175..179 => self.backups.push(self.cluster.back_up()),
            179..181 if !self.backups.is_empty() => self.restore(),
            181 if self.nodes.len() < MOST_SHARDS => self.nodes.push(Node::new(self.nodes.len())),
            _ => {
                let doubts = Vec::from_iter(self.cluster.state.doubts());
                if let Some(doubt) = self.luck.choice(doubts) {
                    self.settle(&doubt);
                }
            }
        }
    }

    /// Two of its parts may be on one shard.
    fn begin(&mut self) {
        let key = format!("t{}", self.sent.len());
        let parts = Vec::from_iter((0..self.luck.usize(1..4)).map(|nth| {
            let vote = if self.luck.u32(..10) == 0 { "no" } else { "yes" };
            (self.luck.usize(..self.nodes.len()), format!("{key}.{nth} {vote}"))
        }));
        self.cluster.begin(&key, &parts, &mut self.nodes);
        self.sent.insert(key, parts);
    }

    fn restore(&mut self) {
        let at = self.luck.usize(..self.backups.len());
        if !self.keeps_every_backup {
            self.backups.truncate(at + 1);
        }
        self.cluster.restore(&self.backups[at]);
        self.nodes.iter_mut().for_each(|node| node.lose_the_cluster(&mut self.luck));
    }

    fn commits(&self, key: &str) -> Vec<u8> {
        Vec::from_iter(self.sent[key].iter().map(|(at, payload)| self.nodes[*at].commits(payload)))
    }

    /// The person can read every shard's data, and waits for the shards that the cluster has never heard of.
    fn settle(&mut self, Doubt { key, is_in_backup, parts, .. }: &Doubt) {
        if self.cluster.state.shards().len() == self.nodes.len() {
            let is_free = *is_in_backup && parts.iter().all(|&(_, evidence)| evidence == Evidence::Held);
            let commit = self.commits(key).contains(&1) || (is_free && self.luck.bool());
            self.settled += usize::from(self.cluster.settle(key, commit, &mut self.nodes));
        }
    }

    fn heal(&mut self) {
        for _ in 0..20 {
            for at in 0..self.nodes.len() {
                self.nodes[at].work(usize::MAX);
                while self.nodes[at].has_spoken() {
                    self.cluster.hear(at, &mut self.nodes);
                }
            }
            Vec::from_iter(self.cluster.state.doubts()).iter().for_each(|doubt| self.settle(doubt));
        }
        assert_eq!(self.cluster.state.open_transactions(), 0, "a transaction is stuck");
        assert_eq!(self.cluster.state.shards_owing_inventories().count(), 0, "an inventory is stuck");
        assert!(self.nodes.iter().all(|node| node.held().is_empty()), "a part is held for good");
    }

    fn assert_atomic(&self) {
        for key in self.sent.keys() {
            let commits = self.commits(key);
            assert!(commits[0] <= 1 && commits.iter().all(|&each| each == commits[0]), "{key} has commits {commits:?}");
            let recorded = self.cluster.decision(key).map(|decision| u8::from(decision == Decision::Commit));
            assert!(recorded.is_none_or(|recorded| recorded == commits[0]), "{key} is on record as {recorded:?}");
        }
    }
}

fn for_each_seed(check: impl Fn(u64) -> usize + std::panic::RefUnwindSafe) {
    let settled = (0..SEEDS).map(|seed| std::panic::catch_unwind(|| check(seed)).map_err(|_| seed).expect("seed"));
    assert!(settled.sum::<usize>() > SEEDS as usize, "too few histories left anything in doubt");
}

#[test]
fn every_transaction_is_atomic_and_on_record_as_its_shards_have_it() {
    for_each_seed(|seed| {
        let world = World::run(seed, false);
        world.assert_atomic();
        world.settled
    });
}

/// Such a backup may hold a decision that a person has since made the other way, so atomicity cannot be promised.
/// But nothing may stick, be released unasked, or get another transaction's decision.
#[test]
fn a_backup_from_a_history_that_was_abandoned_confuses_no_two_transactions() {
    for_each_seed(|seed| World::run(seed, true).settled);
}

//! What kind of run a seed makes. Each has its own mix, since a steady blend of everything hides most bugs.

use std::time::Duration;

use gavel_core::Settings;
use gavel_storage::log::Limits;

use crate::{clock::ms, fault::Kind};

#[derive(Clone, Debug)]
pub(crate) struct Profile {
    pub(crate) replicas: usize,
    /// Machines with empty disks, which can be added.
    pub(crate) spares: usize,
    pub(crate) fewest_voters: usize,
    pub(crate) shards: usize,
    pub(crate) workers: usize,
    pub(crate) clients: usize,
    /// Idle streams that each front gets whenever it serves, so that it behaves as a crowded one.
    pub(crate) crowd: usize,
    pub(crate) settings: Settings,
    pub(crate) log: Limits,

    /// The mean time between one client's requests.
    pub(crate) think: Duration,
    pub(crate) network: Duration,
    pub(crate) disk: Duration,
    /// How much longer it takes to read or remove a whole segment.
    pub(crate) chore: Duration,
    /// The chances, for each message or disk operation, that it is slow, lost or repeated.
    pub(crate) spikes: f64,
    pub(crate) loss: f64,
    pub(crate) repeats: f64,
    pub(crate) reorders: bool,

    /// A kind is listed once for each share that it has.
    pub(crate) faults: Vec<Kind>,
    pub(crate) fault_every: Duration,
}

impl Profile {
    /// Nothing goes wrong by itself, and no client sends anything unless told to.
    pub(crate) fn calm(replicas: usize) -> Self {
        Self {
            replicas,
            spares: 0,
            fewest_voters: replicas,
            shards: 2,
            workers: 1,
            clients: 0,
            crowd: 0,
            settings: Settings { snapshot_every_bytes: 16 << 10, log_cache_bytes: 4 << 10, ..Settings::default() },
            log: Limits { segment_bytes: 4 << 10, budget_bytes: 32 << 10 },
            think: ms(50),
            network: Duration::from_micros(300),
            disk: Duration::from_micros(500),
            chore: Duration::from_micros(3500),
            spikes: 0.0,
            loss: 0.0,
            repeats: 0.0,
            reorders: false,
            faults: Vec::new(),
            fault_every: ms(1000),
        }
    }

    pub(crate) fn draw(random: &mut fastrand::Rng) -> Self {
        fn pick<T: Copy>(random: &mut fastrand::Rng, choices: &[T]) -> T {
            choices[random.usize(..choices.len())]
        }
        let settings = Settings {
            worker_lease: pick(random, &[ms(1000), ms(4000)]),
            key_retention: pick(random, &[ms(1500), ms(4000), ms(3_600_000)]),
            recent_keys: pick(random, &[0, 4, 64, 4096]),
            snapshot_every_bytes: pick(random, &[2 << 10, 16 << 10, 128 << 10]),
            shortcut_operations: pick(random, &[0, 20, 50_000]),
            log_cache_bytes: pick(random, &[0, 8 << 10, 1 << 20]),
            shard_backlog: pick(random, &[8, 10_000]),
            max_calls: pick(random, &[8, 10_000, 10_000]),
            ..Settings::default()
        };
        let segment_bytes = pick(random, &[512, 4 << 10, 32 << 10]);
        let share = pick(random, &[0.2, 0.5, 1.0]);
        let mut faults = Vec::new();
        for kind in Kind::ALL {
            if random.f64() < share {
                faults.extend(std::iter::repeat_n(kind, random.usize(1..=4)));
            }
        }
        let replicas = pick(random, &[3, 5]);
        Self {
            replicas,
            spares: 0,
            fewest_voters: replicas,
            shards: random.usize(1..=3),
            workers: random.usize(1..=3),
            clients: random.usize(2..=4),
            crowd: 0,
            settings,
            log: Limits { segment_bytes, budget_bytes: segment_bytes * pick(random, &[1, 4, 64]) },
            think: pick(random, &[ms(25), ms(80), ms(250)]),
            network: Duration::from_micros(pick(random, &[100, 1000, 5000])),
            disk: Duration::from_micros(pick(random, &[100, 1000, 8000])),
            chore: Duration::ZERO,
            spikes: pick(random, &[0.0, 0.001, 0.01]),
            loss: pick(random, &[0.0, 0.0, 0.01, 0.1]),
            repeats: pick(random, &[0.0, 0.0, 0.002, 0.05]),
            reorders: random.bool(),
            faults,
            fault_every: pick(random, &[ms(100), ms(300), ms(900)]),
        }
    }

    pub(crate) fn add_regrouping(&mut self, random: &mut fastrand::Rng) {
        self.spares = 3;
        self.fewest_voters -= [0, 0, 1, 2][random.usize(..4)];
        self.faults.extend(vec![Kind::Regroup; 1 + self.faults.len() / random.usize(1..=4)]);
    }

    pub(crate) fn machines(&self) -> usize {
        self.replicas + self.spares
    }

    /// How many replicas may be lost.
    pub(crate) fn minority(&self) -> usize {
        (self.fewest_voters - 1) / 2
    }

    pub(crate) fn calm_down(&mut self) {
        (self.spikes, self.loss, self.repeats) = (0.0, 0.0, 0.0);
    }
}

//! What kind of run a seed makes. Each has its own mix, since a steady blend of everything hides most bugs.

use std::{ops::Range, time::Duration};

use gavel_core::Settings;
use gavel_gateway::HomePolicy;
use gavel_storage::log::Limits;

use crate::{clock::ms, fault::Kind, zones::Zones};

#[derive(Clone, Debug)]
pub(crate) struct Profile {
    pub(crate) replicas: usize,
    /// How many of them a replica is told of at its start. The rest join before any fault, and are never listed.
    pub(crate) founders: usize,
    /// The group has grown from this size under format 4, and its first disks are from then.
    pub(crate) format_4_founders: Option<usize>,
    /// Every replica is also told of one that never joins.
    pub(crate) lists_stranger: bool,
    /// Witnesses outlive a power cut.
    pub(crate) has_lasting_witnesses: bool,
    /// Machines with empty disks, which can be added.
    pub(crate) spares: usize,
    pub(crate) fewest_voters: usize,
    pub(crate) shards: usize,
    pub(crate) workers: usize,
    pub(crate) clients: usize,
    /// How many of the clients use HTTP, and not the SDK.
    pub(crate) http_clients: usize,
    /// Further clients, which hold a stream and send nothing, so that their gateways behave as crowded ones.
    pub(crate) idle_clients: usize,
    /// Standalone gateways.
    pub(crate) gateways: usize,
    pub(crate) home_policy: HomePolicy,
    /// The chance that a party is pointed at the replicas although there are standalone gateways.
    pub(crate) embedded_share: f64,
    /// The most that a replica grants a gateway. A small window makes a few calls queue as thousands would.
    pub(crate) largest_window_bytes: u32,
    /// The limit of each node, in and out together.
    pub(crate) packets_per_second: Option<u32>,
    /// The settings that most replicas have.
    pub(crate) settings: Settings,
    /// The chance, for each setting at each start of a replica, that the setting is drawn afresh.
    pub(crate) settings_drift: f64,
    pub(crate) log: Limits,

    /// The mean time between one client's requests.
    pub(crate) think: Duration,
    /// How many jobs or transactions make a burst. With zero, there are no bursts.
    pub(crate) burst_size: usize,
    /// How long a cancellation waits for its job to finish, in place of the server's longer wait.
    pub(crate) cancellation_wait: Option<Duration>,
    /// Replicas hear of gateways' loads multiplied by this, since a simulated cluster never has enough to be spread.
    pub(crate) load_factor: u64,
    /// How long a replica takes over one access to a row of its state. The highest prices are inflated, so that
    /// hundreds of rows stand for hundreds of thousands.
    pub(crate) row_price: Duration,
    pub(crate) network: Duration,
    pub(crate) zones: Zones,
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
    /// How often the whole cluster is lost, and restored from a backup.
    pub(crate) restores: usize,
    pub(crate) has_interventions: bool,
    pub(crate) removes_shard: bool,
    pub(crate) cancels_in_bulk: bool,
    /// How many keys jobs share. With zero, no job has a key or a `run_at`.
    pub(crate) concurrency_keys: usize,
    /// An operator keeps pausing the queues, and changing their limits.
    pub(crate) limits_queues: bool,
}

/// The key retentions that replicas may be given.
pub(crate) const KEY_RETENTIONS: [Duration; 3] = [ms(1500), ms(4000), ms(3_600_000)];

/// It carries as few as 40 calls a second, so it gets a lighter load, or its backlog could never clear.
const TINY_WINDOW_BYTES: u32 = 600;

fn pick<T: Copy>(random: &mut fastrand::Rng, choices: &[T]) -> T {
    choices[random.usize(..choices.len())]
}

fn draw_settings(random: &mut fastrand::Rng) -> Settings {
    let default_timeout = Settings::default().failure_timeout;
    Settings {
        failure_timeout: pick(random, &[default_timeout, default_timeout, ms(150), ms(200), ms(300)]),
        // A worker that is told the longest sends its heartbeats too seldom for the shortest.
        worker_lease: pick(random, &[ms(1000), ms(1000), ms(4000), ms(6000)]),
        // Short, or amid all these faults leases would seldom end.
        failover_lease: ms(1000),
        key_retention: pick(random, &KEY_RETENTIONS),
        // Short, so that a restore leaves time for some work.
        key_lead: ms(500),
        recent_keys: pick(random, &[0, 4, 64, 4096]),
        // With a small budget, work is carried over to later entries all the time.
        steps_per_entry: pick(random, &[1, 4, 32, 4096, 4096]),
        snapshot_every_bytes: pick(random, &[2 << 10, 16 << 10, 128 << 10]),
        shortcut_operations: pick(random, &[0, 20, 50_000]),
        log_cache_bytes: pick(random, &[0, 8 << 10, 1 << 20]),
        shard_backlog: pick(random, &[8, 10_000]),
        backlog_bytes: pick(random, &[256 << 10, 512 << 20, 512 << 20]),
        // Nearly every job that waits is shelved, two or three to a page.
        shelf_bytes: pick(random, &[0, 256 << 10, 1 << 30, 1 << 30, 1 << 30, 1 << 30]),
        hot_job_bytes: pick(random, &[1, 1, 2 << 10, 16 << 10]),
        page_jobs: pick(random, &[1, 2, 3]),
        max_calls: pick(random, &[8, 10_000, 10_000]),
        ..Settings::default()
    }
}

impl Profile {
    /// Nothing goes wrong by itself, and no client sends anything unless told to.
    pub(crate) fn calm(replicas: usize) -> Self {
        Self {
            replicas,
            founders: replicas,
            format_4_founders: None,
            lists_stranger: false,
            has_lasting_witnesses: false,
            spares: 0,
            fewest_voters: replicas,
            shards: 2,
            workers: 1,
            clients: 0,
            http_clients: 0,
            idle_clients: 0,
            gateways: 0,
            home_policy: HomePolicy::Follower,
            embedded_share: 0.0,
            largest_window_bytes: u32::MAX,
            packets_per_second: None,
            settings: Settings { snapshot_every_bytes: 16 << 10, log_cache_bytes: 4 << 10, ..Settings::default() },
            settings_drift: 0.0,
            log: Limits { segment_bytes: 4 << 10, budget_bytes: 32 << 10 },
            think: ms(50),
            burst_size: 0,
            cancellation_wait: None,
            load_factor: 1,
            row_price: Duration::ZERO,
            network: Duration::from_micros(300),
            zones: Zones::default(),
            disk: Duration::from_micros(500),
            chore: Duration::from_micros(3500),
            spikes: 0.0,
            loss: 0.0,
            repeats: 0.0,
            reorders: false,
            faults: Vec::new(),
            fault_every: ms(1000),
            restores: 0,
            has_interventions: false,
            removes_shard: false,
            cancels_in_bulk: false,
            concurrency_keys: 0,
            limits_queues: false,
        }
    }

    pub(crate) fn draw(random: &mut fastrand::Rng) -> Self {
        let settings = draw_settings(random);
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
            zones: Zones::default(),
            replicas,
            founders: replicas,
            format_4_founders: None,
            lists_stranger: false,
            has_lasting_witnesses: false,
            spares: 0,
            fewest_voters: replicas,
            shards: random.usize(1..=3),
            workers: random.usize(1..=3),
            clients: random.usize(2..=4),
            http_clients: random.usize(0..=1),
            idle_clients: 0,
            gateways: 0,
            home_policy: pick(random, &[HomePolicy::Follower, HomePolicy::Leader]),
            embedded_share: pick(random, &[0.0, 0.3]),
            largest_window_bytes: pick(random, &[u32::MAX, u32::MAX, 4 << 10]),
            packets_per_second: pick(random, &[None, Some(20_000)]),
            settings,
            settings_drift: pick(random, &[0.0, 0.3, 1.0]),
            log: Limits { segment_bytes, budget_bytes: segment_bytes * pick(random, &[1, 4, 64]) },
            think: pick(random, &[ms(25), ms(80), ms(250)]),
            burst_size: pick(random, &[0, 0, 0, 0, 40, 200]),
            cancellation_wait: Some(pick(random, &[ms(20), ms(3000)])),
            load_factor: 1,
            row_price: Duration::from_micros(pick(random, &[1, 10, 50, 200])),
            network: Duration::from_micros(pick(random, &[100, 1000, 5000])),
            disk: Duration::from_micros(pick(random, &[100, 1000, 8000])),
            chore: Duration::ZERO,
            spikes: pick(random, &[0.0, 0.001, 0.01]),
            loss: pick(random, &[0.0, 0.0, 0.01, 0.1]),
            repeats: pick(random, &[0.0, 0.0, 0.002, 0.05]),
            reorders: random.bool(),
            faults,
            fault_every: pick(random, &[ms(100), ms(300), ms(900)]),
            restores: 0,
            has_interventions: false,
            removes_shard: false,
            cancels_in_bulk: false,
            concurrency_keys: 0,
            limits_queues: false,
        }
    }

    /// The settings for one start of one replica.
    pub(crate) fn draw_replica_settings(&self, random: &mut fastrand::Rng) -> Settings {
        // Crowds beyond the default limit are simulated too.
        let mut settings = Settings { max_embedded_streams: u32::MAX, ..self.settings.clone() };
        if self.settings_drift == 0.0 {
            return settings;
        }
        let fresh = draw_settings(random);
        macro_rules! drift {
            ($($setting:ident)*) => {$(
                if random.f64() < self.settings_drift {
                    settings.$setting = fresh.$setting;
                }
            )*};
        }
        drift! {
            failure_timeout worker_lease key_retention recent_keys steps_per_entry snapshot_every_bytes
            shortcut_operations log_cache_bytes shard_backlog backlog_bytes max_calls
            shelf_bytes hot_job_bytes page_jobs
        }
        settings
    }

    /// Adds standalone gateways, and the faults that strike them and their links.
    pub(crate) fn add_gateways(&mut self, gateways: usize, random: &mut fastrand::Rng) {
        self.gateways = gateways;
        for kind in [Kind::Gateway, Kind::Link] {
            self.faults.extend(vec![kind; 1 + self.faults.len() / random.usize(2..=8)]);
        }
    }

    /// Many clients, small windows and few packets, so that calls queue and are shed.
    pub(crate) fn add_congestion(&mut self, random: &mut fastrand::Rng) {
        self.clients = random.usize(4..=12);
        self.largest_window_bytes = pick(random, &[TINY_WINDOW_BYTES, 4 << 10]);
        if self.largest_window_bytes == TINY_WINDOW_BYTES {
            self.think = pick(random, &[ms(150), ms(250)]);
        }
        self.packets_per_second = Some(pick(random, &[4000, 10_000]));
        self.faults.extend(vec![Kind::SlowNode; 1 + self.faults.len() / 4]);
        self.add_gateways(random.usize(1..=3), random);
        self.idle_clients = self.gateways * pick(random, &[120, 400, 1500]);
    }

    /// Faults that leave a machine half working.
    pub(crate) fn add_grey_faults(&mut self, random: &mut fastrand::Rng) {
        for kind in [Kind::LargeFrames, Kind::SlowSyncs, Kind::FullDisk] {
            self.faults.extend(vec![kind; 1 + self.faults.len() / random.usize(2..=8)]);
        }
        self.has_lasting_witnesses = random.bool();
    }

    pub(crate) fn add_restores(&mut self, random: &mut fastrand::Rng) {
        self.restores = pick(random, &[1, 1, 2]);
        self.shards = pick(random, &[1, 2, 2, 3, 3]);
        self.burst_size = pick(random, &[0, 40, 40, 200]);
    }

    pub(crate) fn add_job_controls(&mut self, random: &mut fastrand::Rng) {
        self.concurrency_keys = pick(random, &[2, 4, 12]);
        self.limits_queues = random.bool();
        if random.f64() < 0.3 {
            self.add_restores(random);
        }
    }

    /// The group starts smaller, so that disks can go back to then.
    pub(crate) fn add_growth(&mut self, random: &mut fastrand::Rng) {
        if self.replicas == 5 && random.bool() {
            self.founders = 3;
        } else {
            self.format_4_founders = Some(pick(random, &[1, self.replicas - 2]));
        }
        self.faults.push(Kind::FirstDisk);
    }

    pub(crate) fn add_regrouping(&mut self, random: &mut fastrand::Rng) {
        self.spares = 3;
        self.fewest_voters -= [0, 0, 1, 2][random.usize(..4)];
        self.faults.extend(vec![Kind::Regroup; 1 + self.faults.len() / random.usize(1..=4)]);
    }

    /// About how long it takes to commit one entry, while nothing goes wrong.
    pub(crate) fn commit_time(&self) -> Duration {
        (self.network + self.disk) * 2
    }

    pub(crate) fn machines(&self) -> usize {
        self.replicas + self.spares
    }

    pub(crate) fn nodes(&self) -> usize {
        self.machines() + self.gateways
    }

    /// All the replicas' machines, or all the standalone gateways.
    pub(crate) fn nodes_like(&self, node: usize) -> Range<usize> {
        if node < self.machines() { 0..self.machines() } else { self.machines()..self.nodes() }
    }

    /// How many replicas may be lost.
    pub(crate) fn minority(&self) -> usize {
        (self.fewest_voters - 1) / 2
    }

    pub(crate) fn calm_down(&mut self) {
        (self.spikes, self.loss, self.repeats) = (0.0, 0.0, 0.0);
        self.limits_queues = false;
    }
}

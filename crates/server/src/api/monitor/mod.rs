//! What lets an operator see in: the whole cluster from this replica, its recent activity, listings and metrics.
//!
//! Four times a second it glances at the core, and sends the other replicas a bulletin. The applying thread limits the
//! whole system, so it is only ever asked to copy a little out; all else is worked out here.

mod activity;
mod bulletin;
mod causes;
mod disks;
pub(super) mod gateways;
mod history;
mod listings;
pub(super) mod metrics;
mod revocations;
mod roster;
mod survey;
mod versions;
mod words;
mod zones;

use std::{
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use gavel_core::{Input, Load, Replica, SessionId, applier::Applier, state::Tally};
use gavel_proto as proto;
use prost::Message;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::{
    service::{Result, Service, stopped},
    standbys,
};
use crate::{gateway::GatewayHandle, meters::system::Space};
use bulletin::{Bulletin, Heard};
use survey::Survey;

const GLANCE_EVERY: Duration = Duration::from_millis(250);
const GLANCES_PER_SAMPLE: u64 = 4;
const COUNT_JOBS_EVERY: Duration = Duration::from_secs(2);

pub(super) struct Monitor {
    service: Arc<Service>,
    /// The one that is embedded in this replica.
    gateway: GatewayHandle,
    /// Where clients reach this replica.
    address: String,
    zone: Option<String>,
    data: PathBuf,
    has_lasting_witness: bool,
    started_at_ms: u64,
    glance: Survey<Glance>,
    status: Survey<proto::Status>,
    listings: listings::Surveys,
    memory: Mutex<Memory>,
}

/// What is kept from one glance to the next.
#[derive(Default)]
struct Memory {
    roster: roster::Roster,
    activity: activity::Recorder,
    /// As of the last sample.
    shards: Arc<listings::Shards>,
    shard_warnings: words::ShardWarnings,
    space: Option<Space>,
    snapshot_bytes: u64,
    /// Of finished keys and the shelf.
    stored_bytes: u64,
    disks: disks::Accounts,
    /// Failed ones and lost ones.
    listed_jobs: [usize; 2],
    /// Those whose homes are other replicas.
    gateways_elsewhere: Vec<proto::GatewayView>,
}

struct Glance {
    status: proto::Status,
    load: Load,
    tally: Tally,
    /// The memory of transactions, of jobs, and of what is kept of shelved jobs.
    backlog_bytes: [usize; 3],
    backlog_limit: u64,
    awaited_results: [usize; 2],
    shelf: Shelf,
    unstored_keys: usize,
    attached: Vec<SessionId>,
    peers: Vec<gavel_core::PeerTiming>,
    bulletins: Vec<gavel_core::Bulletin>,
    of_other_histories: Vec<gavel_core::Name>,
}

struct Shelf {
    jobs: usize,
    bytes: u64,
    limit_bytes: u64,
}

fn now_ms() -> u64 {
    crate::machine::wall_clock().0
}

impl Monitor {
    pub(super) fn new(
        service: Arc<Service>,
        gateway: GatewayHandle,
        address: String,
        data: PathBuf,
        has_lasting_witness: bool,
    ) -> Self {
        let (glance, listings, memory) = Default::default();
        Self {
            zone: gateway.with(|gateway| gateway.zone().map(String::from)),
            service,
            gateway,
            address,
            data,
            has_lasting_witness,
            started_at_ms: now_ms(),
            glance,
            status: Survey::without_gap(),
            listings,
            memory,
        }
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("nothing panics under this lock")
    }

    /// This replica's own bulletin, and then its peers'.
    fn bulletins(&self, glance: &Glance) -> Vec<Heard> {
        let bulletin = Bulletin::new(glance, self);
        let own = Heard { bulletin, is_in_touch: true, is_serving: glance.status.unavailable.is_none() };
        [own].into_iter().chain(glance.bulletins.iter().filter_map(Heard::decode)).collect()
    }

    async fn glance(&self) -> Result<Arc<Glance>> {
        self.glance.take((), self.look_at_core()).await
    }

    async fn look_at_core(&self) -> Result<Glance> {
        let look = |applier: &Applier| {
            let state = applier.state();
            let backlog_bytes = [state.transaction_bytes(), state.job_bytes(), state.shelf_memory_bytes()];
            let shelf = Shelf {
                jobs: state.shelved_jobs(),
                bytes: state.shelf_bytes(),
                limit_bytes: state.settings().shelf_bytes,
            };
            let backlog_limit = state.settings().backlog_bytes as u64;
            let backlog = (backlog_bytes, backlog_limit, state.awaited_results());
            (state.tally(), backlog, shelf, applier.attached(), applier.unstored_keys())
        };
        let (status, load, peers, bulletins, of_other_histories) = {
            let describe = self.service.describer();
            let look = move |replica: &Replica| {
                (
                    describe(replica),
                    replica.load(),
                    replica.peer_timings(),
                    replica.bulletins(),
                    replica.of_other_histories(),
                )
            };
            self.service.inspect(look).await?
        };
        let (tally, (backlog_bytes, backlog_limit, awaited_results), shelf, attached, unstored_keys) =
            self.service.core.inspect_applier(look).await.ok_or_else(stopped)?;
        Ok(Glance {
            status,
            load,
            tally,
            backlog_bytes,
            backlog_limit,
            awaited_results,
            shelf,
            unstored_keys,
            attached,
            peers,
            bulletins,
            of_other_histories,
        })
    }

    /// Why the replica takes no requests, if it does not. Strangers may ask, so they share a glance.
    pub(super) async fn probe(&self) -> Result<Option<proto::Problem>> {
        Ok(self.glance().await?.status.unavailable.clone())
    }

    /// Never completes.
    pub(super) async fn keep_watch(&self) {
        let watch_core = async {
            let mut ticks = interval(GLANCE_EVERY);
            ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            for tick in 1.. {
                ticks.tick().await;
                // It fails only once the core has stopped, and then the process is about to end.
                let _ = self.watch(tick % GLANCES_PER_SAMPLE == 0).await;
            }
        };
        // Apart from the rest, because a sick disk can block it.
        let watch_disk = async {
            loop {
                let (data, keys) = (self.data.clone(), self.service.keys.clone());
                let look =
                    move || (disks::measure(&data), gavel_storage::snapshot::bytes_in(&data), keys.stored_bytes());
                let (space, snapshot_bytes, stored_bytes) = tokio::task::spawn_blocking(look).await.unwrap_or_default();
                {
                    let mut memory = self.memory();
                    memory.space = space;
                    memory.stored_bytes = stored_bytes;
                    memory.snapshot_bytes = snapshot_bytes;
                }
                sleep(GLANCE_EVERY).await;
            }
        };
        let count_jobs = async {
            loop {
                if let Ok(counts) = self.service.count_listed_jobs().await {
                    self.memory().listed_jobs = counts;
                }
                sleep(COUNT_JOBS_EVERY).await;
            }
        };
        tokio::join!(watch_core, watch_disk, count_jobs);
    }

    async fn watch(&self, is_sampled: bool) -> Result<()> {
        let glance = self.glance().await?;
        let heard = self.bulletins(&glance);
        let revocations = Some(revocations::exchange(&self.service, &glance.status, &heard[1..]));
        self.service
            .core
            .send(Input::Announce(Bulletin { revocations, ..heard[0].bulletin.clone() }.encode_to_vec().into()));
        let replicas = self.memory().roster.update(&glance, &heard);
        let space = self.memory().space;
        let snapshot_bytes = self.memory().snapshot_bytes.max(glance.backlog_bytes.iter().sum::<usize>() as u64);
        let allowance = self.service.keys.allowance();
        let [transaction_bytes, job_bytes, _] = glance.backlog_bytes.map(|bytes| bytes as u64);
        let skipped_bytes = self.service.keys.skipped_snapshot_bytes();
        let stored_bytes = self.memory().stored_bytes;
        let [running, lapsed] = glance.awaited_results.map(|attempts| attempts as u64);
        let open = disks::OpenWork {
            snapshot_bytes,
            skipped_bytes,
            transaction_bytes,
            job_bytes,
            stored_bytes,
            running,
            lapsed,
        };
        let room = self.memory().disks.review(allowance, space, &replicas, open, glance.backlog_limit);
        allowance.set_room_for_backups(space.is_none_or(|space| disks::has_room_for_backups(space, open)));
        self.service.core.send(Input::Room(room));
        let peers = heard[1..].iter().filter(|peer| peer.is_in_touch);
        self.memory().gateways_elsewhere = peers.flat_map(|peer| peer.bulletin.gateways.clone()).collect();
        if is_sampled {
            let conditions = self.memory().roster.sample().collect();
            self.memory().activity.sample(now_ms(), &glance, &heard, conditions);
            let shards = self.survey_shards().await?;
            let mut memory = self.memory();
            // A replica that is behind would tell of troubles that are over.
            if heard[0].is_serving {
                memory.shard_warnings.update(&shards.reviews, shards.as_of);
            } else {
                memory.shard_warnings = words::ShardWarnings::default();
            }
            memory.shards = shards;
        }
        Ok(())
    }

    /// Adds what the other replicas have said of gateways to what this one sees.
    fn all_gateways(&self, linked: &[proto::GatewayView]) -> Vec<proto::GatewayView> {
        gateways::merge(linked.iter().chain(&self.memory().gateways_elsewhere).cloned())
    }

    pub(super) async fn status(&self) -> Result<proto::Status> {
        let status = self.status.take((), self.service.status()).await?;
        Ok(proto::Status { gateways: self.all_gateways(&status.gateways), ..(*status).clone() })
    }

    pub(super) async fn cluster(&self) -> Result<proto::ClusterView> {
        let glance = self.glance().await?;
        let (status, heard) = (&glance.status, self.bulletins(&glance));
        let gateways = self.all_gateways(&status.gateways);
        let standbys = Heard::standbys(&heard);
        let mut memory = self.memory();
        let replicas = memory.roster.update(&glance, &heard);
        let refusals = || heard.iter().filter(|it| it.is_serving).map(|it| it.bulletin.refuses_new_work.as_ref());
        let takes_writes = refusals().any(|refusal| refusal.is_none());
        let summary = match refusals().flatten().next() {
            Some(why) if !takes_writes => format!("No new work is taken: {}.", why.detail),
            _ => words::summary(&status.name, &replicas, takes_writes),
        };
        Ok(proto::ClusterView {
            cluster: status.cluster.clone(),
            seen_by: status.name.clone(),
            seen_at_ms: now_ms(),
            cluster_version: status.cluster_version,
            takes_writes,
            summary,
            warnings: words::replica_warnings(&replicas)
                .chain(words::history_warning(&glance.of_other_histories))
                .chain(status.closed.then(|| words::CLOSED.into()))
                .chain(zones::warning(&replicas))
                .chain(words::reboot_warning(&replicas))
                .chain(versions::warning(status.cluster_version, &replicas, &gateways))
                .chain(gateways::warnings(&gateways))
                .chain(standbys.iter().filter_map(standbys::warning))
                .chain(memory.shard_warnings.sentences())
                .collect(),
            open_transactions: status.open_transactions,
            open_jobs: status.open_jobs,
            shards: status.shards,
            workers: status.workers,
            oldest_open_ms: memory.shards.oldest_open_ms,
            replicas,
            gateways,
            standbys,
        })
    }

    pub(super) fn activity(&self, request: proto::GetActivityRequest) -> proto::Activity {
        proto::Activity { samples: self.memory().activity.after(request.after_ms) }
    }
}

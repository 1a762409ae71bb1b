//! Prometheus metrics. docs/reference/metrics.md lists them.

mod gateway;
mod page;
mod process;

use std::{
    cmp::Reverse,
    fmt,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use gavel_proto::{Condition, ReplicaView, Role, StandbyView, list_queues_response::Queue};
use gavel_storage::{Part, Stats};
use prometheus_client::{collector::Collector, encoding::DescriptorEncoder, metrics::MetricType};

use super::{
    Glance, Monitor,
    bulletin::Heard,
    listings::{Shards, attachments},
    versions,
    words::{Quorum, is_stalled, owed_for_ms},
    zones,
};
use crate::{
    api::{access::Caller, service::Result},
    meters::{
        METERS, Operation, Stage,
        system::{self, Space},
    },
};
pub(in crate::api) use gateway::GatewayMetrics;
use page::{Page, encode_histogram, render};
use process::Process;

pub(in crate::api) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Users choose the names of queues and shards, so only this many of each get series of their own.
const NAMED_QUEUES: usize = 100;
const NAMED_SHARDS: usize = 10;

struct Scrape {
    glance: Arc<Glance>,
    replicas: Vec<ReplicaView>,
    standbys: Vec<StandbyView>,
    shards: Arc<Shards>,
    detached_shards: usize,
    queues: Vec<Queue>,
    listed_jobs: [usize; 2],
    failing_workers: usize,
    gateway: gavel_gateway::Stats,
    process: Process,
    data_bytes: [(&'static str, u64); 4],
    space: Option<Space>,
    archives: [Stats; Part::ALL.len()],
    core_inputs: usize,
}

impl Monitor {
    pub(in crate::api) async fn metrics(&self) -> Result<String> {
        let (core_inputs, data) = (self.service.core.waiting(), self.data.clone());
        // These two may wait for long, so nothing large is held meanwhile.
        let (usage, data_bytes) = self.service.read_disk(move || (system::usage(), system::data_bytes(&data))).await?;
        let queues = deepest(self.queues(&Caller::UNRESTRICTED).await?);
        let (glance, shards, workers) = tokio::try_join!(self.glance(), self.survey_shards(), self.survey_workers())?;
        let heard = self.bulletins(&glance);
        let attached = attachments(&heard);
        let gateway = self.gateway.with(|gateway| gateway.stats());
        let mut memory = self.memory();
        let scrape = Scrape {
            replicas: memory.roster.update(&glance, &heard),
            standbys: Heard::standbys(&heard),
            detached_shards: shards.reviews.iter().filter(|shard| !attached.contains_key(&shard.session.0)).count(),
            queues,
            listed_jobs: memory.listed_jobs,
            failing_workers: workers.iter().filter(|worker| !worker.failing_queues.is_empty()).count(),
            space: memory.space,
            archives: Part::ALL.map(|part| self.service.keys.store.stats(part)),
            process: Process::new(usage, self.started_at_ms, self.service.group.trust.as_ref()),
            glance,
            shards,
            gateway,
            data_bytes,
            core_inputs,
        };
        drop(memory);
        Ok(render(scrape))
    }
}

fn depth(queue: &Queue) -> u64 {
    queue.ready + queue.delayed + queue.blocked + queue.running
}

fn is_unserved(queue: &Queue) -> bool {
    queue.ready > 0 && queue.workers == 0 && !queue.paused
}

/// Those that no worker serves come first, since a mistyped name has few jobs, and its alert needs its series.
/// Failures count like jobs, since a queue whose jobs all fail at once is empty.
/// The rest are added up under the empty name, which no queue can have.
fn deepest(mut queues: Vec<Queue>) -> Vec<Queue> {
    if queues.len() > NAMED_QUEUES {
        queues.sort_by_key(|queue| {
            Reverse((is_unserved(queue), depth(queue) + queue.failed_attempts + queue.failed_jobs))
        });
        let rest = queues.split_off(NAMED_QUEUES).into_iter().fold(Queue::default(), |sum, queue| Queue {
            ready: sum.ready + queue.ready,
            delayed: sum.delayed + queue.delayed,
            running: sum.running + queue.running,
            blocked: sum.blocked + queue.blocked,
            oldest_wait_ms: sum.oldest_wait_ms.max(queue.oldest_wait_ms),
            workers: sum.workers.max(queue.workers),
            ..sum
        });
        queues.push(rest);
        queues.shrink_to_fit();
    }
    queues
}

fn seconds(millis: u64) -> f64 {
    millis as f64 / 1000.0
}

impl fmt::Debug for Scrape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Scrape")
    }
}

impl Collector for Scrape {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut page = Page(encoder);
        self.requests(&mut page)?;
        self.replica(&mut page)?;
        self.open_work(&mut page)?;
        self.shards(&mut page)?;
        // Replaying the log would look like a counter that was reset, and then like all of history happening again.
        if self.glance.load.has_served {
            self.outcomes(&mut page)?;
        }
        self.archive(&mut page)?;
        self.machine(&mut page)?;
        gateway::encode(&self.gateway, &mut page)?;
        self.process.encode(&mut page)
    }
}

#[rustfmt::skip]
impl Scrape {
    fn requests(&self, page: &mut Page) -> fmt::Result {
        let help = "From a request's arrival to its answer, if it was not refused.";
        let mut family = page.0.encode_descriptor("gavel_request_duration_seconds", help, None, MetricType::Histogram)?;
        for (operation, name) in Operation::ALL {
            encode_histogram(&mut family.encode_family(&[("operation", name)])?, METERS.requests(operation))?;
        }
        let help = "A sample of requests' waits at this replica, by stage.";
        let mut family = page.0.encode_descriptor("gavel_stage_seconds", help, None, MetricType::Histogram)?;
        for (stage, name) in Stage::ALL {
            encode_histogram(&mut family.encode_family(&[("stage", name)])?, METERS.stage(stage))?;
        }
        page.gauge("gavel_streams", "Streams at this replica, or at gateways whose home it is.", self.glance.status.streams)?;
        let load = &self.glance.load;
        page.gauge("gavel_requests_in_flight", "Requests that this replica is working on.", load.calls as u64)?;
        page.gauge("gavel_unsaved_bytes", "Calls on their way to the log through this replica.", load.unsaved_bytes as u64)?;
        let linked = self.glance.status.gateways.iter().filter(|gateway| !gateway.silent).count();
        page.gauge("gavel_linked_gateways", "Gateways in other processes that this replica hears from.", linked as u64)?;
        page.gauge("gavel_core_inputs_waiting", "Messages waiting for the applying thread, or for consensus's.", self.core_inputs as u64)?;
        page.gauge("gavel_keys_unstored", "Finished keys waiting for the key store.", self.glance.unstored_keys as u64)
    }

    fn replica(&self, page: &mut Page) -> fmt::Result {
        let status = &self.glance.status;
        let identity = [("cluster_id", &*status.cluster), ("replica", &status.name), ("version", env!("CARGO_PKG_VERSION"))];
        page.info("gavel_build_info", identity)?;
        page.gauge("gavel_cluster_version", "The cluster version that is in force.", status.cluster_version)?;
        let builds = versions::builds(&self.replicas, &status.gateways).len();
        page.gauge("gavel_releases", "Different releases among the replicas and gateways in touch.", builds as u64)?;
        page.gauge("gavel_leader", "Whether this replica leads.", u64::from(status.role() == Role::Leader))?;
        page.gauge("gavel_serving", "Whether this replica takes requests.", u64::from(status.unavailable.is_none()))?;
        let count = |condition| self.replicas.iter().filter(|replica| replica.condition() == condition).count() as u64;
        let conditions = (1..).map_while(|number| Condition::try_from(number).ok()).map(|it| (it.name(), count(it)));
        page.gauges("gavel_replicas", "Replicas, by how this one sees them.", "condition", conditions)?;
        let Quorum { voters, counted, needed, .. } = Quorum::among(&self.replicas);
        page.gauge("gavel_voting_replicas", "Members that vote.", voters as u64)?;
        page.gauge("gavel_spare_replicas", "How many more can be lost. Negative without a majority.", counted as i64 - needed as i64)?;
        let zones = zones::of(&self.replicas);
        page.gauges("gavel_zone_voters", "Members that vote, by zone.", "zone", zones.iter().map(|zone| (zone.name, zone.voters as u64)))?;
        let critical = zones.iter().filter(|zone| zone.is_critical).count();
        page.gauge("gavel_critical_zones", "Zones outside which there are too few voters for a majority.", critical as u64)?;
        let has_lasting_witness = self.replicas.iter().any(|it| it.name == status.name && it.has_lasting_witness());
        page.gauge("gavel_lasting_witness", "Whether it can vouch for its own disk after a reboot.", u64::from(has_lasting_witness))?;
        let ages = self.standbys.iter().map(|it| (&it.name, it.age_ms.map_or(f64::INFINITY, seconds)));
        page.gauges("gavel_standby_age_seconds", "The age of each standby's copy, at most.", "standby", ages)?;
        page.gauge("gavel_epoch", "The newest epoch applied.", status.epoch)?;
        if let Some(lag) = self.glance.load.lag {
            page.gauge("gavel_lag_seconds", "How much older its state is than the newest of its peers'.", lag.as_secs_f64())?;
        }
        let delays = self.glance.peers.iter().map(|peer| (peer.name.as_str(), peer.delay.as_secs_f64()));
        page.gauges("gavel_peer_delay_seconds", "A peer's round trip plus its writes, on average.", "peer", delays)?;
        let timeouts = self.glance.peers.iter().map(|peer| (peer.name.as_str(), peer.failure_timeout.as_secs_f64()));
        page.gauges("gavel_peer_failure_timeout_seconds", "How long a peer may be silent as leader.", "peer", timeouts)?;
        page.gauge("gavel_log_last_index", "The last entry in the log.", status.last_index)?;
        page.gauge("gavel_log_commit_index", "The last entry known to be committed.", status.commit_index)?;
        page.gauge("gavel_log_applied_index", "The last entry applied.", status.applied_index)?;
        page.gauge("gavel_snapshot_index", "The last entry in the snapshot.", status.snapshot_index)?;
        page.counter("gavel_truncated_operations", "Uncommitted operations cut from its log.", status.truncated_operations)?;
        page.histogram("gavel_log_sync_duration_seconds", "Writing and syncing a batch of entries.", &METERS.log_syncs)?;
        page.histogram("gavel_key_look_up_duration_seconds", "Reading a key that memory could not rule out.", &METERS.key_look_ups)?;
        page.histogram("gavel_shelf_read_duration_seconds", "Reading a page of waiting jobs back.", &METERS.shelf_reads)?;
        page.histogram("gavel_snapshot_save_duration_seconds", "Saving a snapshot.", &METERS.snapshot_saves)
    }

    fn open_work(&self, page: &mut Page) -> fmt::Result {
        let Glance { status, backlog_bytes: [transactions, jobs, pages], shelf, .. } = &*self.glance;
        page.gauge("gavel_open_transactions", "Transactions not yet applied by every shard.", status.open_transactions)?;
        page.gauge("gavel_undelivered_decisions", "Those of them that are decided.", status.undelivered_decisions)?;
        let oldest = seconds(self.shards.oldest_open_ms.unwrap_or(0));
        page.gauge("gavel_oldest_open_transaction_age_seconds", "The age of the oldest of them, or 0.", oldest)?;
        page.gauge("gavel_closed", "1 from a restore until `gavel cluster reopen`.", u64::from(status.closed))?;
        page.gauge("gavel_open_jobs", "Jobs that are waiting or running.", status.open_jobs)?;
        let bytes = [("transactions", *transactions as u64), ("jobs", *jobs as u64), ("shelf", *pages as u64)];
        page.gauges("gavel_backlog_bytes", "Memory that open work holds.", "kind", bytes)?;
        page.gauge("gavel_backlog_limit_bytes", "The most that each kind may hold.", self.glance.load.backlog_limit as u64)?;
        page.gauge("gavel_shelved_jobs", "Waiting jobs that are on disk, and not in memory.", shelf.jobs as u64)?;
        page.gauge("gavel_shelf_bytes", "The disk that they take.", shelf.bytes)?;
        page.gauge("gavel_shelf_limit_bytes", "The most that they may take.", shelf.limit_bytes)?;
        page.gauge("gavel_workers", "Open worker sessions.", status.workers)?;
        page.gauge("gavel_workers_failing", "Workers on which a queue's last three jobs have failed.", self.failing_workers as u64)?;
        let listed = [("failed", self.listed_jobs[0] as u64), ("lost", self.listed_jobs[1] as u64)];
        page.gauges("gavel_unresolved_jobs", "Jobs that wait to be retried or dismissed, counted up to 10,000.", "state", listed)?;
        let by_queue = |count: fn(&Queue) -> u64| self.queues.iter().map(move |queue| (&queue.name, count(queue)));
        page.gauges("gavel_queue_ready_jobs", "Jobs waiting for a free slot, or for their queue's limits.", "queue", by_queue(|it| it.ready))?;
        page.gauges("gavel_queue_delayed_jobs", "Jobs waiting for a time, or for their shards.", "queue", by_queue(|it| it.delayed))?;
        page.gauges("gavel_queue_running_jobs", "Jobs that are running.", "queue", by_queue(|it| it.running))?;
        page.gauges("gavel_queue_blocked_jobs", "Jobs waiting for their concurrency keys.", "queue", by_queue(|it| it.blocked))?;
        page.gauges("gavel_queue_paused", "Whether the queue is paused.", "queue", by_queue(|it| it.paused.into()))?;
        let waits = by_queue(|it| it.oldest_wait_ms).map(|(name, millis)| (name, seconds(millis)));
        page.gauges("gavel_queue_oldest_wait_seconds", "For how long its oldest ready job has been due.", "queue", waits)?;
        // A sum over whichever queues are not named would fall as well as rise, which a counter must not.
        let named = |count| by_queue(count).filter(|(name, _)| !name.is_empty());
        page.counters("gavel_queue_failed_attempts", "Attempts that went wrong.", "queue", named(|it| it.failed_attempts))?;
        page.counters("gavel_queue_failed_jobs", "Jobs that failed for good, or were lost.", "queue", named(|it| it.failed_jobs))?;
        page.gauges("gavel_queue_workers", "Workers that serve the queue.", "queue", by_queue(|it| it.workers))
    }

    fn shards(&self, page: &mut Page) -> fmt::Result {
        let Shards { reviews, as_of, .. } = &*self.shards;
        page.gauge("gavel_shards", "Shards that have ever joined.", reviews.len() as u64)?;
        page.gauge("gavel_shards_detached", "Shards attached to no replica in touch.", self.detached_shards as u64)?;
        let quarantined = reviews.iter().filter(|shard| shard.summary.quarantined).count();
        page.gauge("gavel_shards_quarantined", "Shards whose data does not match the cluster's.", quarantined as u64)?;
        let ahead = reviews.iter().filter(|shard| shard.summary.is_ahead).count();
        page.gauge("gavel_shards_ahead", "Quarantined shards that hold work which the cluster has lost.", ahead as u64)?;
        let largest = reviews.iter().map(|shard| shard.summary.parts).max().unwrap_or(0);
        page.gauge("gavel_shard_largest_backlog_parts", "The most parts that wait for any one shard.", largest as u64)?;
        let mut stalled: Vec<_> = reviews.iter().filter(|shard| is_stalled(shard, *as_of)).collect();
        page.gauge("gavel_shards_stalled", "Shards that have kept a part waiting for 5 s.", stalled.len() as u64)?;
        stalled.sort_by_key(|shard| shard.owes_since);
        let worst = stalled.iter().take(NAMED_SHARDS);
        let waits = worst.filter_map(|shard| Some((&shard.summary.name, seconds(owed_for_ms(shard, *as_of)?))));
        page.gauges("gavel_shard_stall_seconds", "How long, for the worst ten of them.", "shard", waits)
    }

    fn outcomes(&self, page: &mut Page) -> fmt::Result {
        let Glance { status, tally, .. } = &*self.glance;
        page.counter("gavel_operations", "Transactions and jobs that the cluster has accepted.", status.applied_operations)?;
        let decided = [
            ("committed", tally.committed),
            ("refused", tally.refused),
            ("timed_out", tally.timed_out),
            ("stale_attempt", tally.stale_attempt),
            ("restored", tally.restored),
            ("operator", tally.operator),
            ("shard_removed", tally.shard_removed),
        ];
        page.counter("gavel_job_results_dropped", "Jobs that succeeded without their results, since this replica started.", METERS.dropped_results.load(Relaxed))?;
        page.counters("gavel_transactions_decided", "Transactions that the cluster has decided.", "outcome", decided)?;
        let finished =
            [("succeeded", tally.succeeded), ("failed", tally.failed), ("cancelled", tally.cancelled), ("lost", tally.lost)];
        page.counters("gavel_jobs_finished", "Jobs that have reached a final state.", "outcome", finished)?;
        page.counter("gavel_job_retries", "Attempts after a job's first.", tally.retries)?;
        page.counter("gavel_workers_lost", "Workers whose leases ran out.", tally.workers_lost)?;
        page.counter("gavel_elections", "Elections that gave the cluster a working leader.", tally.reigns)
    }

    fn archive(&self, page: &mut Page) -> fmt::Result {
        let kept = &self.archives[Part::Kept as usize];
        page.gauge("gavel_key_filter_bytes", "Memory for ruling out new keys that carry no time.", kept.filter_bytes)?;
        page.gauge("gavel_key_filter_limit_bytes", "The most that it may be.", kept.filter_limit_bytes)?;
        page.gauge("gavel_keys_unfiltered", "Keys that are kept for good, and do not fit in it.", kept.unfiltered_keys)?;
        let unindexed: u64 = self.archives.iter().map(|archive| archive.unindexed_pages).sum();
        page.gauge("gavel_key_pages_unindexed", "Pages of finished keys whose index is being rebuilt.", unindexed)?;
        page.gauge("gavel_key_pages_damaged", "Damaged pages of which no replica has given a copy.", METERS.damaged_pages.load(Relaxed))?;
        page.gauge("gavel_shelf_pages_damaged", "Those of them that hold waiting jobs.", METERS.damaged_shelf_pages.load(Relaxed))?;
        page.counter("gavel_key_pages_repaired", "Damaged pages that were fetched from another replica.", METERS.repaired_pages.load(Relaxed))
    }

    fn machine(&self, page: &mut Page) -> fmt::Result {
        let usage = &self.process.usage;
        page.gauges("gavel_data_bytes", "Disk that the data directory takes.", "part", self.data_bytes)?;
        if let Some(space) = self.space {
            page.gauge("gavel_disk_free_bytes", "Free space on the data's file system.", space.free_bytes)?;
            page.gauge("gavel_disk_size_bytes", "The size of that file system.", space.size_bytes)?;
        }
        page.counter("gavel_core_cpu_seconds", "Processor time of the one thread that applies the log.", usage.core_cpu_seconds)
    }
}

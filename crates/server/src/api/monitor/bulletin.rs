//! What each replica tells the others of itself.

use std::sync::atomic::Ordering::Relaxed;

use gavel_proto::{Code, Condition, GatewayView, Problem, ReplicaView, Role, StandbyView};
use prost::Message;

use super::{Glance, Monitor, revocations::Revocations};
use crate::{
    api::standbys,
    meters::{METERS, Operation, Source},
};

/// Protobuf, so that replicas of different versions can show one another during an upgrade.
#[derive(Clone, Message)]
pub(super) struct Bulletin {
    #[prost(message, required, tag = "1")]
    pub(super) replica: ReplicaView,
    /// Of the shards and workers that are attached to it.
    #[prost(uint64, repeated, tag = "2")]
    pub(super) sessions: Vec<u64>,
    #[prost(message, required, tag = "3")]
    pub(super) counts: Counts,
    /// Those whose home it is.
    #[prost(message, repeated, tag = "4")]
    pub(super) gateways: Vec<GatewayView>,
    #[prost(message, optional, tag = "5")]
    pub(super) refuses_new_work: Option<Problem>,
    #[prost(message, optional, tag = "85")]
    pub(super) revocations: Option<Revocations>,
    /// Those that have asked it for backups.
    #[prost(message, repeated, tag = "90")]
    pub(super) standbys: Vec<StandbyView>,
}

/// Since the replica started, so that a lost bulletin loses nothing.
#[derive(Clone, Message)]
pub(super) struct Counts {
    #[prost(uint64, tag = "1")]
    pub(super) refusals: u64,
    /// The buckets of two histograms.
    #[prost(uint64, repeated, tag = "2")]
    pub(super) decided: Vec<u64>,
    #[prost(uint64, repeated, tag = "3")]
    pub(super) job_saved: Vec<u64>,
}

pub(super) struct Heard {
    pub(super) bulletin: Bulletin,
    pub(super) is_in_touch: bool,
    pub(super) is_serving: bool,
}

impl Bulletin {
    pub(super) fn new(Glance { status, load, attached, .. }: &Glance, monitor: &Monitor) -> Self {
        let hung = load.disk_hung_for.map(|time| {
            let detail =
                format!("this replica's disk has finished no write for {} s; mend or replace it", time.as_secs());
            Problem::new(Code::Recovering, detail)
        });
        let unavailable = hung.or_else(|| status.unavailable.clone());
        let condition = match status.role() {
            Role::Recovering => Condition::Recovering,
            _ if unavailable.is_some() => Condition::Refusing,
            Role::Leader => Condition::Leader,
            Role::Candidate => Condition::Candidate,
            Role::Follower | Role::Unspecified => Condition::Follower,
        };
        let space = monitor.memory().space;
        let replica = ReplicaView {
            name: status.name.clone(),
            address: Some(monitor.address.clone()),
            zone: monitor.zone.clone(),
            condition: condition.into(),
            unavailable,
            epoch: status.epoch,
            applied_index: status.applied_index,
            lag_ms: load.lag.map(|lag| lag.as_millis() as u64),
            streams: status.streams,
            version: Some(env!("CARGO_PKG_VERSION").into()),
            newest_cluster_version: Some(status.newest_cluster_version),
            started_at_ms: Some(monitor.started_at_ms),
            disk_free_bytes: space.map(|space| space.free_bytes),
            disk_size_bytes: space.map(|space| space.size_bytes),
            disk_hung_for_ms: load.disk_hung_for.map(|time| time.as_millis() as u64),
            shedding: METERS.shedding(),
            damaged_shelf_pages: METERS.damaged_shelf_pages.load(Relaxed),
            has_lasting_witness: Some(monitor.has_lasting_witness),
            // The rest is for whoever reads it to say.
            ..ReplicaView::default()
        };
        let counts = Counts {
            refusals: METERS.refusals().filter(|(code, _)| code.is_retryable()).map(|(_, count)| count).sum(),
            decided: METERS.requests(Operation::TransactionDecided).counts(),
            job_saved: METERS.requests(Operation::JobSaved).counts(),
        };
        let gateways = status.gateways.iter().filter(|gateway| gateway.home.is_some()).cloned().collect();
        Self {
            replica,
            sessions: attached.iter().map(|session| session.0).collect(),
            counts,
            gateways,
            refuses_new_work: status.refuses_new_work.clone(),
            revocations: None,
            standbys: monitor.service.standbys.views(),
        }
    }
}

impl Heard {
    /// The last bulletin of a replica that is out of touch grows no older, so it is left out.
    pub(super) fn standbys(all: &[Self]) -> Vec<StandbyView> {
        standbys::merge(all.iter().filter(|heard| heard.is_in_touch).flat_map(|heard| &heard.bulletin.standbys))
    }

    pub(super) fn decode(carried: &gavel_core::Bulletin) -> Option<Self> {
        let bulletin =
            Bulletin::decode(carried.contents.clone()).inspect_err(|_| METERS.note_dropped(Source::Replica)).ok()?;
        Some(Self { bulletin, is_in_touch: carried.is_in_touch, is_serving: carried.is_serving })
    }
}

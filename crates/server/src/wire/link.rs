//! Translates a gateway's link to and from the core's types.

use std::time::Duration;

use bytes::BytesMut;
use gavel_core::{
    Build, ClusterVersion, Name, Names, SessionId,
    handler::{
        Assignments, Departure, Destination, Directory, GatewayId, GatewayReport, LinkStatus, Reply, Request, Spread,
    },
};
use gavel_proto::{self as proto, Code, LINK_VERSIONS, LinkHello, LinkPing, LinkReplies, LinkReply, Problem};

use super::{
    Sender,
    inbound::{name, same_cluster, text},
    problem,
};

/// A host's name, and a port.
const ADDRESS_BYTES: usize = 260;
/// A buffer with less room than the first is given the second.
const USUAL_REPLY_BYTES: usize = 1 << 10;
const REPLY_BUFFER_BYTES: usize = 32 << 10;

/// `cluster` is this replica's.
pub fn link_hello(hello: LinkHello, cluster: &str) -> Result<GatewayId, Problem> {
    let (lowest, highest) = (hello.lowest_version, hello.highest_version);
    if !(lowest..=highest).contains(LINK_VERSIONS.end()) {
        let detail = format!(
            "this replica speaks link versions {LINK_VERSIONS:?}, and the gateway {lowest}..={highest}; upgrade the \
             older side"
        );
        return Err(Problem::new(Code::Invalid, detail));
    }
    same_cluster(&hello.cluster, cluster)?;
    let address = text("a gateway's address", &hello.address, ADDRESS_BYTES)?;
    let zone = proto::limits::check_zone(&hello.zone);
    let zone = zone.map_err(|why| Problem::new(Code::Invalid, format!("a gateway's zone {why}")))?.into();
    let release =
        if hello.release.is_empty() { "unknown".into() } else { name("a gateway's release", &hello.release)? };
    let build = Build { release, newest: ClusterVersion(hello.newest_cluster_version) };
    if build.newest < ClusterVersion::OF_LAST_RELEASE {
        return Err(Problem::new(
            Code::Invalid,
            "this replica takes no gateway from before 0.4.0; upgrade the gateway",
        ));
    }
    Ok(GatewayId { name: name("a gateway's name", &hello.name)?, address, zone, is_embedded: false, build })
}

pub fn link_ping(ping: LinkPing) -> Request {
    let LinkPing { is_home, streams, delay_us, is_draining, is_congested, is_shedding, load } = ping;
    // So that no sum of loads can overflow.
    let load = load.map(|load| load.min(1 << 40));
    let delay = Duration::from_micros(delay_us.into());
    Request::Ping(GatewayReport {
        is_home,
        streams: streams as usize,
        delay,
        is_draining,
        is_congested,
        is_shedding,
        load,
    })
}

pub fn link_departure(departure: proto::link_request::Departure, on_behalf_of: Option<Names>) -> Request {
    Request::Departure(Departure { session: SessionId(departure.session), serial: departure.serial, on_behalf_of })
}

fn strings(names: &[Name]) -> Vec<String> {
    names.iter().map(ToString::to_string).collect()
}

fn destination(Destination { address, zone }: &Destination) -> proto::Destination {
    proto::Destination { address: address.to_string(), zone: zone.to_string() }
}

impl Sender {
    /// A frame with no items yet.
    pub fn link_frame(&self, status: Option<LinkStatus>, directory: Option<&Directory>) -> LinkReplies {
        let status = status.map(|status| proto::LinkStatus {
            ping: status.ping,
            saved_through: status.saved_through,
            window_bytes: status.window_bytes.try_into().unwrap_or(u32::MAX),
            applied_index: status.applied.0,
            lineage: status.lineage.0,
            identity: status.identity.number,
            is_drill: status.identity.is_drill,
            unavailable: status.unavailable.map(problem),
            is_leaving: status.is_leaving,
            was_found_slow: status.was_found_slow,
            leads: status.leads,
            follows: status.follows,
            other_gateways: status.other_gateways as u32,
            is_outlier: status.is_outlier,
            most_embedded_streams: status.most_embedded_streams,
            rebalance_to: status.rebalance_to.map(|address| address.to_string()),
            spread: status.spread.map(|Spread { to, percent, is_emptying }| proto::Spread {
                to: to.to_string(),
                percent,
                is_emptying,
            }),
            network_delay_us: status.network_delay.map(|delay| delay.as_micros().try_into().unwrap_or(u32::MAX)),
        });
        let directory = directory.map(|directory| proto::Directory {
            version: *LINK_VERSIONS.end(),
            replica: self.replica.clone(),
            replicas: strings(&directory.replicas),
            has_every_replica: directory.has_every_replica,
            gateways: strings(&directory.gateways),
            underused: strings(&directory.underused),
            zone: directory.zone.to_string(),
            destinations: directory.destinations.iter().map(destination).collect(),
            revoked: strings(&directory.revoked),
            cluster_version: directory.cluster_version.0,
        });
        LinkReplies { status, directory, items: Vec::new() }
    }

    /// It takes its room from `buffer`, which a link should keep for all its replies.
    pub fn link_reply(&self, id: u64, reply: &Reply, buffer: &mut BytesMut) -> LinkReply {
        if buffer.capacity() < USUAL_REPLY_BYTES {
            buffer.reserve(REPLY_BUFFER_BYTES);
        }
        LinkReply {
            is_interrupted: matches!(reply, Reply::Status { is_interrupted: true, .. }),
            has_more: matches!(
                reply,
                Reply::Vouch
                    | Reply::Deliveries { has_more: true, .. }
                    | Reply::Assignments(Assignments { has_more: true, .. })
            ),
            reply: self.encode(id, reply, buffer),
        }
    }
}

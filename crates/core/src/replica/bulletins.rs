//! Lets each replica's host show the whole cluster, by carrying what the hosts say of themselves to one another.

use std::time::Duration;

use bytes::Bytes;

use super::{LinkedGateway, Replica, reports::in_touch};
use crate::{Message, Name};

/// The latest that a peer's host has said. It means nothing to the core.
#[derive(Clone, Debug)]
pub struct Bulletin {
    pub contents: Bytes,
    /// Whether messages are getting through in both directions now.
    pub is_in_touch: bool,
    /// Whether it takes requests, by word that is fresher than `contents`.
    pub is_serving: bool,
}

/// How hard pressed a replica is.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// Until it has, it may still be replaying what its last run had applied.
    pub has_served: bool,
    pub calls: usize,
    /// The calls that count against the gateways' windows.
    pub unsaved_bytes: usize,
    /// The memory that open transactions may take, and likewise open jobs.
    pub backlog_limit: usize,
    /// How much older its state is than the newest among the peers that it is in touch with, if there are any.
    pub lag: Option<Duration>,
    /// For how long its disk has finished no write, once that makes it count as down.
    pub disk_hung_for: Option<Duration>,
}

/// What the failure detector has measured of one peer.
#[derive(Clone, Debug)]
pub struct PeerTiming {
    pub name: Name,
    /// The average of its heartbeats' round trip plus its own writes.
    pub delay: Duration,
    pub failure_timeout: Duration,
}

impl Replica {
    pub fn peer_timings(&self) -> Vec<PeerTiming> {
        let timings = self.consensus.peer_timings().filter_map(|(id, delay, failure_timeout)| {
            Some(PeerTiming { name: self.roster().member(id)?.name.clone(), delay, failure_timeout })
        });
        timings.collect()
    }

    pub(super) fn announce(&mut self, contents: &Bytes) {
        let peers: Vec<_> = self.consensus.peers().collect();
        self.bulletins.retain(|from, _| peers.contains(from));
        for peer in peers {
            self.post(peer, Message::Bulletin(contents.clone()));
        }
    }

    pub fn bulletins(&self) -> Vec<Bulletin> {
        let latest = |from| {
            let contents = self.bulletins.get(&from)?.clone();
            let is_in_touch = self.consensus.is_in_touch(from);
            let is_serving = is_in_touch && self.reports.get(&from).is_some_and(|report| report.is_serving);
            Some(Bulletin { contents, is_in_touch, is_serving })
        };
        self.consensus.peers().filter_map(latest).collect()
    }

    /// The gateways that have links to this replica, its own included.
    pub fn gateways(&self) -> Vec<LinkedGateway> {
        self.gateways.linked().cloned().collect()
    }

    pub fn load(&self) -> Load {
        let newest = in_touch(&self.reports, &self.consensus).map(|(_, report)| report.time).max();
        let alone = self.consensus.peers().next().is_none().then_some(Duration::ZERO);
        let lag = newest.map(|time| time.since(self.view.time)).or(alone);
        Load {
            has_served: self.story.has_served,
            calls: self.usage.calls,
            unsaved_bytes: self.usage.unsaved_bytes,
            backlog_limit: self.settings.backlog_bytes,
            lag,
            disk_hung_for: self.consensus.disk_hung_for(),
        }
    }
}

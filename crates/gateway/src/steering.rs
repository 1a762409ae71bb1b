//! Sends streams from other zones to gateways in their own, a few at a time.
//!
//! An SDK only says which zone it is in. It looks for gateways in random order, so when its zone is lost it does not try
//! each of the dead ones first. Wherever it lands, it is served, and is later asked to move by an ordinary `GoAway`.
//! `journal/decisions/zones.md` has the reasons.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use gavel_proto::{GoAway, Hello, reply::Body};

use crate::{
    Gateway, HashMap, StreamId,
    tuning::{STEER_AFTER, STEER_BACK_AFTER},
};

/// A zone, and how long its streams wait before they are sent there.
type Cohort = (Arc<str>, Duration);

/// Another gateway of this one's kind that could take its zone's streams.
struct Destination {
    address: String,
    zone: Arc<str>,
    listed_since: Duration,
}

#[derive(Default)]
pub(crate) struct Steering {
    /// Every stream from another zone.
    visitors: HashMap<StreamId, Cohort>,
    /// Those that have not been asked to move, and when each came.
    unasked: BTreeMap<(Cohort, StreamId), Duration>,
    /// The next to be sent a stream is first.
    destinations: VecDeque<Destination>,
}

impl Steering {
    pub(crate) fn greet(&mut self, stream: StreamId, hello: &Hello, own_zone: &str, now: Duration) {
        self.forget(stream);
        if hello.zone.is_empty() || hello.zone == own_zone || hello.leader_only {
            return;
        }
        // A stream that names its cluster may have just left its zone, or failed to reach it.
        let wait = if hello.cluster.is_empty() { STEER_AFTER } else { STEER_BACK_AFTER };
        let cohort: Cohort = (hello.zone.as_str().into(), wait);
        self.unasked.insert((cohort.clone(), stream), now);
        self.visitors.insert(stream, cohort);
    }

    pub(crate) fn forget(&mut self, stream: StreamId) {
        if let Some(cohort) = self.visitors.remove(&stream) {
            self.unasked.remove(&(cohort, stream));
        }
    }

    pub(crate) fn visitors(&self) -> usize {
        self.visitors.len()
    }

    fn relist(&mut self, listed: &[&gavel_proto::Destination], now: Duration) {
        let is_same = |known: &Destination, listed: &gavel_proto::Destination| {
            known.address == listed.address && *known.zone == listed.zone
        };
        self.destinations.retain(|known| listed.iter().any(|listed| is_same(known, listed)));
        for listed in listed {
            if !self.destinations.iter().any(|known| is_same(known, listed)) {
                let zone = listed.zone.as_str().into();
                self.destinations.push_back(Destination { address: listed.address.clone(), zone, listed_since: now });
            }
        }
    }

    /// A stream that has waited for long enough, as has its destination.
    fn next_move(&mut self, now: Duration) -> Option<(StreamId, String)> {
        let due_for = |destination: &Destination, wait: Duration| {
            let cohort = (destination.zone.clone(), wait);
            let (oldest, &since) = self.unasked.range((cohort.clone(), StreamId::default())..).next()?;
            (oldest.0 == cohort && now >= since.max(destination.listed_since) + wait).then(|| oldest.clone())
        };
        let (place, due) = self.destinations.iter().enumerate().find_map(|(place, destination)| {
            Some((place, due_for(destination, STEER_BACK_AFTER).or_else(|| due_for(destination, STEER_AFTER))?))
        })?;
        self.unasked.remove(&due);

        let destination = self.destinations.remove(place)?;
        let address = destination.address.clone();
        self.destinations.push_back(destination);
        Some((due.1, address))
    }
}

impl Gateway {
    /// Follows any change of the home, or of its directory.
    pub(crate) fn relist_destinations(&mut self) {
        let home = self.home.link.and_then(|home| self.links.get(&home));
        let listed = home.iter().flat_map(|link| &link.directory.destinations);
        // The addresses that streams are told of are those of this gateway's kind.
        let listed = listed.filter(|it| it.address != self.settings.address && self.addresses.contains(&it.address));
        self.steering.relist(&Vec::from_iter(listed), self.now);
    }

    /// Asks one stream to move at each tick, at most.
    pub(crate) fn steer(&mut self) {
        if self.steering.unasked.is_empty() || self.drain.is_some() || self.is_home_silent() {
            return;
        }
        if let Some((stream, try_first)) = self.steering.next_move(self.now) {
            let reason = "a gateway in the stream's own zone has room".into();
            self.streams.send(stream, 0, Body::GoAway(GoAway { reason, try_first }));
        }
    }
}

//! Tells a new home of the workers whose streams have ended, so that they are given no more jobs.
//!
//! A release does that only at the replica that attached the worker, which may die before the log has heard of it.
//! A notice names the claim that was granted, so it does nothing to a worker that has claimed again since.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use gavel_proto::link_request::{Body, Departure};

use crate::{Gateway, link::Outgoing, tuning::LINK_TIMEOUT};

/// A home that lasts this long has saved what it was told.
const REMEMBER_FOR: Duration = LINK_TIMEOUT.saturating_mul(3);
/// The lease decides for any that are forgotten.
const MOST_REMEMBERED: usize = 1 << 15;

struct Departed {
    departure: Departure,
    token: Option<Arc<str>>,
    at: Duration,
}

#[derive(Default)]
pub(crate) struct Departures {
    /// Time that passes only while there is a home.
    now: Duration,
    /// Oldest first.
    recent: VecDeque<Departed>,
}

impl Departures {
    pub(crate) fn age(&mut self, time_with_home: Duration) {
        self.now += time_with_home;
        while self.recent.pop_front_if(|departed| self.now > departed.at + REMEMBER_FOR).is_some() {}
    }
}

impl Gateway {
    pub(crate) fn note_departure(&mut self, departure: Departure, token: Option<Arc<str>>, is_attached: bool) {
        let Departures { now, recent } = &mut self.departures;
        if recent.len() >= MOST_REMEMBERED {
            recent.pop_front();
        }
        recent.push_back(Departed { departure, token, at: *now });
        if !is_attached {
            self.tell_departures(self.departures.recent.len() - 1);
        }
    }

    /// Tells the home of all but the `known` oldest.
    pub(crate) fn tell_departures(&mut self, known: usize) {
        let Some(link) = self.home.link.and_then(|home| self.links.get_mut(&home)) else { return };
        for Departed { departure, token, .. } in self.departures.recent.range(known..) {
            link.push_urgent(Outgoing { id: self.ids.next(), body: Body::Departure(*departure), token: token.clone() });
        }
    }
}

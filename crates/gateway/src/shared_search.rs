//! Lets a crowd look for another gateway together, while this one cannot serve.
//!
//! No stream can tell an outage from a gateway that is cut off, except by trying the others. If each tried them all
//! every few seconds, a crowd would fill their networks. So its streams look seldom, which between them is still often,
//! and one that finds a gateway says so as it leaves. Only then do the rest hurry.

use std::time::Duration;

use gavel_proto::Watched;

use crate::watch::{Searcher, Watch};

/// Fewer streams than this look for themselves.
pub(crate) const CROWD: usize = 32;
/// Between them, the streams make an attempt this often.
const ATTEMPT_EVERY: Duration = Duration::from_millis(25);
/// Each still looks this often, in case it can reach what no other can.
const LONGEST_SPACING: Duration = Duration::from_secs(8);
/// Long enough for every caller to try every address. Any that are left cannot reach what the others found.
const HURRY_FOR: Duration = Duration::from_secs(4);

/// How a stream is to search. It must be told of any change.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Terms {
    /// The mean time between its attempts, or zero if it is to look for itself.
    pub(crate) spacing: Duration,
    watch_version: u64,
}

/// What a shared search depends on.
pub(crate) struct Conditions {
    pub(crate) is_serving: bool,
    /// Its streams have been told to wait before they look.
    pub(crate) is_provisional: bool,
    pub(crate) is_congested: bool,
    pub(crate) streams: usize,
}

#[derive(Default)]
pub(crate) struct SharedSearch {
    /// How many streams the spacing was set for, or zero while there is none.
    streams: usize,
    /// When they are to hurry, because one has moved.
    hurry_at: Option<Duration>,
    is_congested: bool,
    pub(crate) watch: Watch,
}

impl SharedSearch {
    pub(crate) fn terms_for(&self, searcher: Searcher) -> Terms {
        self.terms(if self.tries_unwatched(searcher) { self.watch.version_for(searcher) } else { 0 })
    }

    pub(crate) fn watched_for(&self, searcher: Searcher) -> Option<Watched> {
        self.watch.watched_for(searcher).filter(|_| self.tries_unwatched(searcher))
    }

    /// Gateways that are short of packets lose dials, so they would pass for out of reach, and be dialled by all.
    /// Shards and workers are fewer, and cannot wait.
    fn tries_unwatched(&self, searcher: Searcher) -> bool {
        !self.is_congested || searcher.has_participants
    }

    fn terms(&self, watch_version: u64) -> Terms {
        let spacing = (ATTEMPT_EVERY * self.streams as u32).min(LONGEST_SPACING);
        Terms { spacing, watch_version: if spacing.is_zero() { 0 } else { watch_version } }
    }

    pub(crate) fn hurry_from(&mut self, at: Duration) {
        self.hurry_at.get_or_insert(at);
    }

    /// Returns whether the terms have changed. Every stream must then be told, so they follow their number only loosely.
    pub(crate) fn review<'a>(
        &mut self,
        conditions: Conditions,
        searchers: impl Iterator<Item = Searcher<'a>>,
        now: Duration,
    ) -> bool {
        let Conditions { is_serving, is_provisional, is_congested, streams } = conditions;
        let before = self.terms(self.watch.version());
        let was_congested = std::mem::replace(&mut self.is_congested, is_congested);
        self.hurry_at = self.hurry_at.filter(|&at| !is_serving && now < at + HURRY_FOR);
        let is_hurried = self.hurry_at.is_some_and(|at| now >= at);
        if is_serving || is_hurried {
            self.streams = 0;
        } else if 2 * streams < self.streams || streams > 2 * self.streams {
            self.streams = if streams < CROWD { 0 } else { streams };
        }
        if is_serving {
            self.watch.clear(now);
        } else if is_provisional || is_hurried {
            self.watch.pause(now);
        } else {
            // With no crowd too, or one that kept coming and going could put the review off for ever.
            self.watch.review(searchers, now);
        }
        self.terms(self.watch.version()) != before || (self.streams > 0 && is_congested != was_congested)
    }
}

//! The addresses that a shared search is watching: those that have lately greeted one of its streams.
//!
//! A crowd can speak only for what it can reach. Each stream is told these addresses, and tries any other for itself.
//! That fills no gateway's network, since a gateway that greets many streams is soon watched again.

use std::{collections::BTreeMap, time::Duration};

use gavel_proto::Watched;

use crate::StreamId;

/// How long a crowd has to reach the addresses, before its streams are told which it has not.
const FIRST_REVIEW_AFTER: Duration = Duration::from_millis(750);
/// Each change is told to every stream, so changes are gathered for this long.
const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// Longer than the 1.5 s in which a scout tries its address again.
const WATCHED_FOR: Duration = Duration::from_secs(2);
/// The room for addresses that the gateway does not list, such as a balancer's. Any stream can make those up.
const UNLISTED_BYTES: usize = 2048;
const OVERHEAD_BYTES: usize = 16;

struct Post {
    until: Duration,
    /// The stream that reached it when nobody else had. It may be the only one that can, so it goes on trying.
    scout: Option<StreamId>,
    unlisted_bytes: usize,
}

#[derive(Default)]
pub(crate) struct Watch {
    posts: BTreeMap<String, Post>,
    /// What streams are told, with each scout. While it is absent, they leave every address to the crowd.
    announced: Option<Vec<(String, Option<StreamId>)>>,
    changes: u64,
    review_at: Duration,
}

impl Watch {
    pub(crate) fn note_reached(&mut self, address: String, is_listed: bool, by: StreamId, now: Duration) {
        let until = now + WATCHED_FOR;
        if let Some(post) = self.posts.get_mut(&address) {
            post.until = until;
            return;
        }
        let unlisted_bytes = if is_listed { 0 } else { address.len() + OVERHEAD_BYTES };
        if self.posts.values().map(|post| post.unlisted_bytes).sum::<usize>() + unlisted_bytes <= UNLISTED_BYTES {
            self.posts.insert(address, Post { until, scout: self.announced.as_ref().map(|_| by), unlisted_bytes });
        }
    }

    /// While the streams are looking together.
    pub(crate) fn review(&mut self, now: Duration) {
        if now >= self.review_at {
            self.review_at = now + REVIEW_EVERY;
            self.posts.retain(|_, post| now < post.until);
            self.announce(Some(self.posts.iter().map(|(address, post)| (address.clone(), post.scout)).collect()));
        }
    }

    /// While they are not, and so report nothing.
    pub(crate) fn pause(&mut self, now: Duration) {
        self.review_at = now + FIRST_REVIEW_AFTER;
        self.posts.values_mut().for_each(|post| post.until = now + WATCHED_FOR);
    }

    pub(crate) fn clear(&mut self, now: Duration) {
        self.posts.clear();
        self.announce(None);
        self.pause(now);
    }

    fn announce(&mut self, news: Option<Vec<(String, Option<StreamId>)>>) {
        self.changes += u64::from(news != self.announced);
        self.announced = news;
    }

    /// It differs whenever what streams are to be told does.
    pub(crate) fn version(&self) -> u64 {
        if self.announced.is_some() { self.changes } else { 0 }
    }

    pub(crate) fn watched_for(&self, stream: StreamId) -> Option<Watched> {
        let by_others = self.announced.as_ref()?.iter().filter(|&&(_, scout)| scout != Some(stream));
        Some(Watched { addresses: by_others.map(|(address, _)| address.clone()).collect() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_that_are_made_up_are_bounded_and_leave_room_for_those_that_are_listed() {
        let mut watch = Watch::default();
        (0..10_000).for_each(|number| watch.note_reached(format!("{number:100}"), false, StreamId(1), Duration::ZERO));
        watch.note_reached("listed".repeat(40), true, StreamId(2), Duration::ZERO);
        watch.review(Duration::ZERO);
        let Watched { addresses } = watch.watched_for(StreamId(3)).unwrap();
        assert!(addresses.len() < 20 && addresses.contains(&"listed".repeat(40)));
    }
}

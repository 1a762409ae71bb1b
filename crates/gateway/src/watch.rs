//! The addresses that a shared search is watching: those that have lately greeted one of its streams.
//!
//! A crowd can speak only for what it can reach. Each stream is told these addresses, and tries any other for itself.
//! That fills no gateway's network, since a gateway that greets many streams is soon watched again.
//!
//! A report may be a lie. So a token's word holds only for its own streams, unless the tokens are themselves a crowd,
//! which would fill the network if each looked for itself. Two tokens' word then holds for everybody.

use std::{collections::BTreeMap, hash::BuildHasher, sync::Arc, time::Duration};

use gavel_proto::Watched;

use crate::{StreamId, shared_search::CROWD};

/// How long a crowd has to reach the addresses, before its streams are told which it has not.
const FIRST_REVIEW_AFTER: Duration = Duration::from_millis(750);
/// Each change is told to every stream, so changes are gathered for this long.
const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// Longer than the 1.5 s in which a scout tries its address again.
const WATCHED_FOR: Duration = Duration::from_secs(2);
/// The room for addresses that the gateway does not list, such as a balancer's. Any stream can make those up.
const UNLISTED_BYTES: usize = 2048;
const OVERHEAD_BYTES: usize = 16;

/// A stream that takes part in the search.
#[derive(Clone, Copy)]
pub(crate) struct Searcher<'a> {
    pub(crate) stream: StreamId,
    pub(crate) token: Option<&'a Arc<str>>,
    pub(crate) has_participants: bool,
}

/// A token whose stream has lately reported an address.
struct Witness {
    token: Option<Arc<str>>,
    until: Duration,
    /// The stream that reached it while it was not watched. It may be the only one that can, so it goes on trying.
    scout: Option<StreamId>,
}

struct Post {
    /// Fewer than a crowd, and two at most while the tokens are one.
    witnesses: Vec<Witness>,
    unlisted_bytes: usize,
}

/// A post as of the last review.
#[derive(PartialEq)]
struct Announcement {
    address: String,
    /// The tokens that it holds for, if not all. In a cluster that is not secured, all streams count as one token's.
    only_for: Option<Vec<Option<Arc<str>>>>,
    scouts: Vec<StreamId>,
}

impl Announcement {
    fn new(address: &str, Post { witnesses, .. }: &Post, has_many_tokens: bool) -> Self {
        let is_for_all = has_many_tokens && witnesses.len() > 1;
        let only_for = (!is_for_all).then(|| witnesses.iter().map(|it| it.token.clone()).collect());
        Self { address: address.into(), only_for, scouts: witnesses.iter().filter_map(|it| it.scout).collect() }
    }

    fn holds_for(&self, Searcher { stream, token, .. }: Searcher) -> bool {
        let is_for_token = self.only_for.as_ref().is_none_or(|tokens| tokens.iter().any(|it| it.as_ref() == token));
        is_for_token && !self.scouts.contains(&stream)
    }
}

#[derive(Default)]
pub(crate) struct Watch {
    posts: BTreeMap<String, Post>,
    /// While this is absent, streams leave every address to the crowd.
    announced: Option<Vec<Announcement>>,
    changes: u64,
    /// As of the last review.
    has_many_tokens: bool,
    review_at: Duration,
}

impl Watch {
    pub(crate) fn note_reached(&mut self, address: String, is_listed: bool, by: Searcher, now: Duration) {
        let unlisted_bytes = if is_listed { 0 } else { address.len() + OVERHEAD_BYTES };
        let taken: usize = self.posts.values().map(|post| post.unlisted_bytes).sum();
        if taken + unlisted_bytes > UNLISTED_BYTES && !self.posts.contains_key(&address) {
            return;
        }
        let witnesses = &mut self.posts.entry(address).or_insert(Post { witnesses: vec![], unlisted_bytes }).witnesses;
        let (token, until) = (by.token.cloned(), now + WATCHED_FOR);
        if let Some(witness) = witnesses.iter_mut().find(|witness| witness.token == token) {
            witness.until = until;
        } else if witnesses.len() >= if self.has_many_tokens { 2 } else { CROWD - 1 } {
            let oldest = witnesses.iter_mut().min_by_key(|witness| witness.until).expect("there are some");
            (oldest.token, oldest.until) = (token, until);
        } else {
            witnesses.push(Witness { token, until, scout: self.announced.as_ref().map(|_| by.stream) });
        }
    }

    pub(crate) fn review<'a>(&mut self, mut searchers: impl Iterator<Item = Searcher<'a>>, now: Duration) {
        if now >= self.review_at {
            let mut tokens = foldhash::HashSet::default();
            self.has_many_tokens = searchers.any(|it| tokens.insert(it.token) && tokens.len() == CROWD);
            self.review_at = now + REVIEW_EVERY;
            self.posts.values_mut().for_each(|post| post.witnesses.retain(|witness| now < witness.until));
            self.posts.retain(|_, post| !post.witnesses.is_empty());
            self.announce(Some(
                self.posts
                    .iter()
                    .map(|(address, post)| Announcement::new(address, post, self.has_many_tokens))
                    .collect(),
            ));
        }
    }

    /// While a crowd waits or hurries, and so reports nothing.
    pub(crate) fn pause(&mut self, now: Duration) {
        self.review_at = now + FIRST_REVIEW_AFTER;
        let witnesses = self.posts.values_mut().flat_map(|post| &mut post.witnesses);
        witnesses.for_each(|witness| witness.until = now + WATCHED_FOR);
    }

    pub(crate) fn clear(&mut self, now: Duration) {
        self.posts.clear();
        self.announce(None);
        self.pause(now);
    }

    fn announce(&mut self, news: Option<Vec<Announcement>>) {
        self.changes += u64::from(news != self.announced);
        self.announced = news;
    }

    /// It differs whenever what any stream is to be told does.
    pub(crate) fn version(&self) -> u64 {
        if self.announced.is_some() { self.changes } else { 0 }
    }

    /// The same for one stream, so that a crowd is not told of what changes only for another token.
    pub(crate) fn version_for(&self, searcher: Searcher) -> u64 {
        let Some(announced) = &self.announced else { return 0 };
        let view = Vec::from_iter(announced.iter().map(|it| (&it.address, it.holds_for(searcher))));
        foldhash::quality::FixedState::default().hash_one(view)
    }

    pub(crate) fn watched_for(&self, searcher: Searcher) -> Option<Watched> {
        let by_others = self.announced.as_ref()?.iter().filter(|it| it.holds_for(searcher));
        Some(Watched { addresses: by_others.map(|it| it.address.clone()).collect() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_that_are_made_up_are_bounded_and_leave_room_for_those_that_are_listed() {
        let mut watch = Watch::default();
        let stream = |id| Searcher { stream: StreamId(id), token: None, has_participants: false };
        (0..10_000).for_each(|number| watch.note_reached(format!("{number:100}"), false, stream(1), Duration::ZERO));
        watch.note_reached("listed".repeat(40), true, stream(2), Duration::ZERO);
        watch.review([stream(1)].into_iter(), Duration::ZERO);
        let Watched { addresses } = watch.watched_for(stream(3)).unwrap();
        assert!(addresses.len() < 20 && addresses.contains(&"listed".repeat(40)));
    }
}

//! Replaces a leader whose link is too thin for a message, if another's is better.
//!
//! A message that is still arriving shows that the leader lives, but holds up every write, and even the news that it has
//! stepped down. An election starts that message again, which only makes the pause longer if every link is as thin.
//! Nothing in ordinary traffic shows whether they are, so a follower that is held up tries its own with a *sample*.

use std::time::Duration;

use bytes::Bytes;
use gavel_types::ReplicaId;

use super::{Action, Consensus, RaftBody, RaftMessage};
use crate::tuning::{COMMIT_STALL, LONG_MESSAGE};

/// A sample has one part in this many of the message's length.
const SAMPLE_DIVISOR: u32 = 8;
/// Samples are sent at most once in this many of the times that they take.
const SAMPLE_SPACING: u32 = 3;
/// The round trips that an idle connection takes to get up to speed, which say nothing of how thin it is.
const SLOW_START: u32 = 4;
const MOST_DOUBLINGS: u32 = 4;
/// How long a replica stays more patient with long messages, after it has given a leader up over one.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct ThinLeaders {
    /// How many it has lately given up, and when the last.
    given_up: (u32, Duration),
    sampled_at: Duration,
}

impl Consensus {
    pub(super) fn watch_long_message(&mut self, leader: ReplicaId) {
        let waited = self.time_since_message(leader);
        // A sample holds up this replica's heartbeats, so none is sent while the leader might well commit.
        if waited <= COMMIT_STALL {
            return;
        }
        // A link that allows a burst can flatter a sample. So patience doubles too, or the message might never pass.
        let (count, last_at) = self.thin_leaders.given_up;
        let count = if self.now < last_at + REMEMBERED_FOR * (1 << count) { count } else { 0 };
        let patience = (LONG_MESSAGE * (1 << count)).max(self.failure_timeout_of(leader));
        if !self.could_send_twice_within(waited.max(patience), self.now - waited) {
            if self.is_sample_due(waited) {
                self.send_samples(leader);
            }
        } else if waited > patience {
            self.thin_leaders.given_up = ((count + 1).min(MOST_DOUBLINGS), self.now);
            self.forget_leader();
        }
    }

    /// A connection's first burst is often slow, so another follows after a rest. If it is lost, another follows when
    /// the wait has doubled.
    fn is_sample_due(&self, waited: Duration) -> bool {
        let last = self.thin_leaders.sampled_at;
        let spacing = self.sample_time(last).map_or(Duration::MAX, |took| SAMPLE_SPACING * took);
        self.now - last >= spacing.min(waited / 2)
    }

    fn send_samples(&mut self, leader: ReplicaId) {
        self.thin_leaders.sampled_at = self.now;
        let padding = Bytes::from(vec![0; self.peers[&leader].arriving_bytes / SAMPLE_DIVISOR as usize]);
        for to in Vec::from_iter(self.roster().voters().filter(|&id| id != self.id && id != leader)) {
            self.send_now(to, RaftBody::Sample { sent_at: self.now, padding: padding.clone() });
        }
    }

    pub(super) fn answer_sample(&mut self, from: ReplicaId, sent_at: Duration) {
        self.send_now(from, RaftBody::SampleArrived { sent_at });
    }

    pub(super) fn send_now(&mut self, to: ReplicaId, body: RaftBody) {
        self.actions.push(Action::Send(to, self.header(to), RaftMessage { term: self.term(), body }));
    }

    pub(super) fn note_sample_arrived(&mut self, at: ReplicaId, sent_at: Duration) {
        if let Some(peer) = self.peers.get_mut(&at) {
            let took = self.now.saturating_sub(sent_at).saturating_sub(SLOW_START * peer.distance.unwrap_or_default());
            peer.sample = Some((sent_at, took));
        }
    }

    /// How long the samples that were sent at `since`, or later, took to reach a majority.
    fn sample_time(&self, since: Duration) -> Option<Duration> {
        let took = |id| self.peers[&id].sample.filter(|&(sent_at, _)| sent_at >= since).map(|(_, took)| took);
        let times = self.roster().voters().filter_map(|id| if id == self.id { Some(Duration::ZERO) } else { took(id) });
        let mut times = Vec::from_iter(times);
        times.sort_unstable();
        times.get(self.roster().voters().count() / 2).copied()
    }

    /// Whether those samples show that every copy could be sent in half of `span`. A majority needs only half of the copies.
    fn could_send_twice_within(&self, span: Duration, since: Duration) -> bool {
        self.sample_time(since).is_some_and(|took| 2 * SAMPLE_DIVISOR * took < span / 2)
    }
}

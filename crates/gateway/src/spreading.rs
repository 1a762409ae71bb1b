//! Measures the load that each stream puts on the home replica, and sends a share of it elsewhere when that replica asks.
//!
//! Load is counted from replies, since the replica's applying thread reads each of them from the state.
//! `journal/decisions/spreading-participants.md` has the measurements.

use std::{cmp::Reverse, collections::VecDeque, time::Duration};

use gavel_proto::{GoAway, Spread, reply::Body};

use crate::{
    Gateway, StreamId,
    tuning::{LOAD_PERIOD, REBALANCE_SPACING, SPREAD_ROUND_COST, SPREAD_ROUND_SPACING, SPREAD_ROUNDS_SAVED},
};

/// What a reply is taken to cost besides its bytes.
const REPLY_LOAD: usize = 128;
/// Only so many of its bytes count. The rest are a payload, which the applying thread does not copy.
const COUNTED_BYTES: usize = 4 << 10;
const MOST_STREAMS_IN_A_ROUND: usize = 512;
/// A stream that cannot go anywhere else keeps dialling, so no round begins while this many have been asked in vain.
const MOST_ASKED_IN_VAIN: usize = 8;
/// A second round to the same gateway counts as this many. Streams that cannot reach it leave it the emptiest for good.
const REPEAT_COST: u32 = 4;

/// The load of one stream, or of all, in the last whole [`LOAD_PERIOD`].
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    period: u64,
    so_far: u64,
    before: u64,
}

fn period_at(now: Duration) -> u64 {
    now.as_millis() as u64 / LOAD_PERIOD.as_millis() as u64
}

impl Load {
    pub(crate) fn add_reply(&mut self, bytes: usize, now: Duration) {
        let period = period_at(now);
        if period != self.period {
            *self = Self { period, so_far: 0, before: self.in_period_before(period) };
        }
        self.so_far += (REPLY_LOAD + bytes.min(COUNTED_BYTES)) as u64;
    }

    fn in_period_before(&self, period: u64) -> u64 {
        match period - self.period {
            0 => self.before,
            1 => self.so_far,
            _ => 0,
        }
    }

    pub(crate) fn per_second(&self, now: Duration) -> u64 {
        self.in_period_before(period_at(now)) * 1000 / LOAD_PERIOD.as_millis() as u64
    }
}

#[derive(Default)]
pub(crate) struct Spreading {
    /// Where the streams of this round go, and those that have yet to be asked.
    destination: String,
    unasked: VecDeque<StreamId>,
    /// Those that have been asked, and may still be here.
    asked: Vec<StreamId>,
    /// Since when the home has asked for a move, without a break.
    advised_since: Option<Duration>,
    next_at: Duration,
    /// When the rounds so far will have been paid for, at [`SPREAD_ROUND_COST`] each (a leaky bucket).
    paid_at: Duration,
}

/// A stream that could be sent away.
struct Candidate {
    id: StreamId,
    load: u64,
    has_participants: bool,
}

/// Chooses streams whose loads come to about `wanted`. Shards and workers go first, since a client must send its calls
/// again. A stream may overshoot by half, which still leaves the destination with less than this gateway had.
fn choose(mut candidates: Vec<Candidate>, wanted: u64, takes_any_size: bool) -> VecDeque<StreamId> {
    candidates.sort_unstable_by_key(|it| (!it.has_participants, Reverse(it.load), it.id));
    let mut chosen = VecDeque::new();
    let mut left = wanted;
    for Candidate { id, load, .. } in candidates {
        if load <= left + left / 2 || (takes_any_size && chosen.is_empty()) {
            chosen.push_back(id);
            left = left.saturating_sub(load);
        }
    }

    // If most of the load is in streams that are too large, moving the small ones would not help.
    if !takes_any_size && left > wanted - wanted / 4 {
        chosen.clear();
    }
    chosen.truncate(MOST_STREAMS_IN_A_ROUND);
    chosen
}

impl Gateway {
    /// Asks one stream to move at each tick, at most.
    pub(crate) fn spread(&mut self) {
        let may_move = self.drain.is_none() && !self.is_home_silent();
        let Some(advice) = self.home_status().filter(|_| may_move).and_then(|status| status.spread.clone()) else {
            self.spreading.advised_since = None;
            return self.end_round();
        };
        let advised_since = *self.spreading.advised_since.get_or_insert(self.now);
        if self.now < self.spreading.next_at.max(advised_since + SPREAD_ROUND_SPACING) {
            return;
        }

        if self.spreading.unasked.is_empty() {
            self.begin_round(advice);
        } else if advice.to != self.spreading.destination {
            return self.end_round();
        }

        let spreading = &mut self.spreading;
        if let Some(id) = spreading.unasked.pop_front() {
            spreading.asked.push(id);
            let reason = "another replica has less to do".into();
            self.streams.send(id, 0, Body::GoAway(GoAway { reason, try_first: spreading.destination.clone() }));
        }
        spreading.next_at =
            self.now + if spreading.unasked.is_empty() { SPREAD_ROUND_SPACING } else { REBALANCE_SPACING };
    }

    fn end_round(&mut self) {
        if !std::mem::take(&mut self.spreading.unasked).is_empty() {
            self.spreading.next_at = self.now + SPREAD_ROUND_SPACING;
        }
    }

    fn begin_round(&mut self, advice: Spread) {
        let (spreading, now) = (&mut self.spreading, self.now);
        spreading.asked.retain(|id| self.streams.greeted.contains(id));
        let has_saved_a_round = spreading.paid_at < now + SPREAD_ROUND_COST * SPREAD_ROUNDS_SAVED;
        if spreading.asked.len() >= MOST_ASKED_IN_VAIN || !has_saved_a_round {
            return;
        }

        // While calls are shed, `rebalance` places the clients, by their number.
        let moves_clients = !self.queue.is_shedding(now);
        let candidates = self.streams.greeted().filter_map(|(id, stream)| {
            // A program with one fixed address cannot go where it is sent, and would dial that address for ever.
            let is_free = self.streams.sharing_search.contains(&id)
                && !spreading.asked.contains(&id)
                && stream.greeting.as_ref().is_some_and(|it| !it.leader_only);
            let (load, has_participants) = (stream.load.per_second(now), stream.has_participants);
            (is_free && load > 0 && (has_participants || moves_clients)).then_some(Candidate {
                id,
                load,
                has_participants,
            })
        });
        let wanted = self.streams.load.per_second(now) * u64::from(advice.percent.min(100)) / 100;
        spreading.unasked = choose(candidates.collect(), wanted, advice.is_emptying);
        if !spreading.unasked.is_empty() {
            let rounds = if advice.to == spreading.destination { REPEAT_COST } else { 1 };
            spreading.paid_at = spreading.paid_at.max(now) + SPREAD_ROUND_COST * rounds;
            tracing::info!(streams = spreading.unasked.len(), to = advice.to, "spreading the load over the replicas");
            spreading.destination = advice.to;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes the loads of participants' streams and then of clients', and returns those chosen.
    fn chosen(participants: &[u64], clients: &[u64], wanted: u64, takes_any_size: bool) -> Vec<u64> {
        let loads = [participants, clients].concat();
        let candidate =
            |(nth, &load)| Candidate { id: StreamId(nth as u64), load, has_participants: nth < participants.len() };
        let ids = choose(loads.iter().enumerate().map(candidate).collect(), wanted, takes_any_size);
        ids.into_iter().map(|id| loads[id.0 as usize]).collect()
    }

    #[test]
    fn the_largest_streams_that_fit_go_first_and_participants_before_clients() {
        assert_eq!(chosen(&[10, 200, 60], &[90, 30, 20], 100, false), [60, 10, 30]);
    }

    #[test]
    fn a_stream_that_would_only_take_the_surplus_along_goes_only_to_empty_its_gateway() {
        assert!(chosen(&[200], &[5, 5], 100, false).is_empty());
        assert_eq!(chosen(&[200], &[5, 5], 100, true), [200]);
    }
}

//! Bounds what refusing costs: a stream whose token is refused faster than any caller that backs off is read more slowly.
//!
//! The flood then waits in its sender's memory, and takes neither this gateway's processor nor its network. Each token has
//! a leaky bucket of refused bytes, kept as a time (the generic cell rate algorithm), so more streams gain it nothing.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    Gateway, StreamId,
    admission::TokenDigest,
    call::Call,
    tuning::{LONGEST_READ_PAUSE, PAUSED_KEEPALIVE_EVERY, REFUSAL_BURST, REFUSED_BYTES_PER_SECOND},
};

#[derive(Default)]
pub(crate) struct Floods {
    /// When each token will have paid for its refusals. Past times are forgotten.
    paid_at: BTreeMap<TokenDigest, Duration>,
    /// The streams that are not to be read, and until when.
    paused: BTreeMap<StreamId, Duration>,
    keepalive_at: Duration,
}

impl Floods {
    /// Notes that a call has been refused as it arrived.
    pub(crate) fn charge(&mut self, call: &Call, now: Duration) {
        let cost = Duration::from_nanos(call.bytes as u64 * 1_000_000_000 / REFUSED_BYTES_PER_SECOND);
        let paid_at = self.paid_at.entry(call.flow.token).or_default();
        *paid_at = (now.max(*paid_at) + cost).min(now + LONGEST_READ_PAUSE);
        if *paid_at > now + REFUSAL_BURST && !call.is_unary {
            self.paused.insert(call.stream, *paid_at - REFUSAL_BURST);
        }
    }
}

impl Gateway {
    /// Votes and heartbeats are always read, and so is everything in an outage, whose errors are due in 2 s.
    pub(crate) fn is_paused(&self, stream: StreamId) -> bool {
        self.floods.paused.get(&stream).is_some_and(|&until| self.now < until)
            && self.home.link.is_some()
            && !self.streams.has_participants(stream)
    }

    /// A paused stream's pings are not read either, so it is sent frames unasked.
    pub(crate) fn keep_paused_streams_alive(&mut self) {
        let (floods, now) = (&mut self.floods, self.now);
        if now < floods.keepalive_at {
            return;
        }
        floods.keepalive_at = now + PAUSED_KEEPALIVE_EVERY;
        floods.paid_at.retain(|_, paid_at| now < *paid_at);
        floods.paused.retain(|_, until| now < *until);
        floods.paused.keys().for_each(|&stream| self.streams.wake(stream));
    }
}

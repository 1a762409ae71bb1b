//! One token's standing backlog of one kind of call, and the judgement of what it can still take.
//!
//! Streams take turns, and each keeps its own order. So a stream waits only for its own backlog, and the one that is
//! refused is the one that is over its share. A wait is predicted as PIE does (RFC 8033): the bytes ahead, over the rate
//! at which the line has been draining.

use std::{collections::VecDeque, time::Duration};

use gavel_proto::EncodedRequest;

use super::{CALLS_AT_ONCE, Calls};
use crate::{
    HashMap, StreamId,
    call::Call,
    tuning::{DRAIN_RATE_SMOOTHING, LONGEST_QUEUE_WAIT, QUEUE_INTERVAL},
};

/// What a stream may send in one turn: a small call or two, so that a round of thousands of streams is short.
const QUANTUM_BYTES: isize = 512;
/// A line holds no more, so that it leaves other lines room in the gateway's memory.
const MOST_BYTES: usize = 96 << 20;
/// Beyond this, a call that may wait only for [`QUEUE_INTERVAL`] is judged at once. No gateway saves so much in that time.
const LARGEST_BURST_BYTES: usize = 32 << 20;
/// A sender's whole backlog is searched no more often. An SDK leaves 250 ms between `wait_ms` and its deadline.
const SEARCH_SPACING: Duration = Duration::from_millis(100);

/// A moving average of the bytes that are admitted in a second.
#[derive(Clone, Copy, Default)]
pub(super) struct DrainRate {
    per_second: f64,
    as_of: Duration,
    bytes_since: usize,
}

impl DrainRate {
    pub(super) fn add(&mut self, bytes: usize) {
        self.bytes_since += bytes;
    }

    /// Leaves out a time in which nothing was admitted. That shows an outage or a lull, and not what the home can take.
    pub(super) fn advance_unless_idle(&mut self, now: Duration) {
        if self.bytes_since == 0 {
            self.as_of = now;
        }
        self.advance(now);
    }

    fn advance(&mut self, now: Duration) {
        let span = (now - self.as_of + DRAIN_RATE_SMOOTHING).as_secs_f64();
        let bytes = self.per_second * DRAIN_RATE_SMOOTHING.as_secs_f64() + self.bytes_since as f64;
        *self = Self { per_second: bytes / span, as_of: now, bytes_since: 0 };
    }
}

#[derive(Default)]
pub(super) struct Line {
    /// None is empty. Unary calls, which each have a stream, count as one sender.
    senders: HashMap<StreamId, Sender>,
    /// Exactly those. It is the first one's turn.
    turns: VecDeque<StreamId>,
    bytes: usize,
    last_empty_at: Duration,
    rate: DrainRate,
    /// Of a token's lines, the lowest goes next. It rises by the bytes of each call that is admitted.
    pub(super) turn: u64,
}

#[derive(Default)]
struct Sender {
    /// Oldest first.
    calls: VecDeque<Box<Call>>,
    bytes: usize,
    /// What is left of its turn.
    deficit: isize,
    /// When to look for calls whose time has run out behind more patient ones.
    search_at: Duration,
}

impl Sender {
    fn take_run_out(&mut self, now: Duration, slack: Duration, taken: &mut Calls) {
        take_oldest_while(&mut self.calls, |call| call.has_run_out(now, slack), taken);
        if now <= self.search_at + slack {
            return;
        }
        let mut earliest = now + LONGEST_QUEUE_WAIT;
        for _ in 0..self.calls.len() {
            let call = self.calls.pop_front().expect("they were just counted");
            if call.has_run_out(now, slack) {
                taken.push(call);
            } else {
                earliest = earliest.min(call.runs_out_at());
                self.calls.push_back(call);
            }
        }
        self.search_at = earliest.max(now + SEARCH_SPACING);
    }
}

/// What a line's calls are judged by, at one moment.
#[derive(Clone, Copy)]
struct Outlook {
    senders: usize,
    bytes: usize,
    bytes_per_second: f64,
    slack: Duration,
}

impl Outlook {
    /// Whether a call that has so much of its own sender's ahead of it is likely to be admitted in half its time. The
    /// other half is for the rate to fall in, since a refusal that comes late is worse than one that comes at once.
    fn is_in_time(self, call: &Call, own_bytes_ahead: usize) -> bool {
        let bytes_ahead = (own_bytes_ahead * self.senders).min(self.bytes).min(MOST_BYTES);
        let room = self.bytes_per_second * (call.patience + self.slack).as_secs_f64() / 2.0;
        bytes_ahead < MOST_BYTES && bytes_ahead as f64 <= room
    }
}

impl Line {
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn is_standing(&self, now: Duration, slack: Duration) -> bool {
        self.bytes > 0 && now > self.last_empty_at + QUEUE_INTERVAL + slack
    }

    /// Each sender's oldest call.
    pub(super) fn firsts(&self) -> impl Iterator<Item = &Call> {
        self.senders.values().filter_map(|sender| sender.calls.front().map(Box::as_ref))
    }

    /// `rate` is what to expect until it has one of its own.
    pub(super) fn start_if_empty(&mut self, last_empty_at: Duration, rate: DrainRate) {
        if self.bytes == 0 {
            self.last_empty_at = last_empty_at;
            self.rate = DrainRate { bytes_since: 0, ..rate };
        }
    }

    fn outlook(&self, slack: Duration) -> Outlook {
        Outlook { senders: self.senders.len(), bytes: self.bytes, bytes_per_second: self.rate.per_second, slack }
    }

    /// Gives the call back if it would not be served in time. One that has been admitted before keeps its place.
    pub(super) fn offer(&mut self, mut call: Box<Call>, now: Duration, slack: Duration) -> Result<(), Box<Call>> {
        call.patience = self.patience(&call);
        let own_bytes = self.senders.get(&sender_of(&call)).map_or(0, |sender| sender.bytes);
        let is_new = call.waited(now).is_zero();
        let burst_bytes = if call.patience > QUEUE_INTERVAL { MOST_BYTES } else { LARGEST_BURST_BYTES };
        let is_judged = is_new && (self.bytes >= burst_bytes || self.is_standing(now, slack));
        if is_judged && !self.outlook(slack).is_in_time(&call, own_bytes) {
            return Err(call);
        }
        self.insert(call);
        Ok(())
    }

    pub(super) fn push(&mut self, mut call: Box<Call>) {
        call.patience = self.patience(&call);
        self.insert(call);
    }

    /// How long a call may wait here. On a stream, `wait_ms` is the time to the caller's deadline, of which a quarter is
    /// left for the work itself. A unary call's says nothing of when its caller will hang up.
    ///
    /// A cancellation has no `wait_ms`. It may wait as long as the call ahead of it, or its stream's backlog would shut it out.
    fn patience(&self, call: &Call) -> Duration {
        let wait_ms = if call.is_unary { None } else { EncodedRequest::wait_ms(&call.request) };
        let stated = wait_ms.map(|ms| (Duration::from_millis(ms) / 4 * 3).clamp(QUEUE_INTERVAL, LONGEST_QUEUE_WAIT));
        stated.or_else(|| Some(self.senders.get(&sender_of(call))?.calls.back()?.patience)).unwrap_or(QUEUE_INTERVAL)
    }

    fn insert(&mut self, call: Box<Call>) {
        let id = sender_of(&call);
        let sender = self.senders.entry(id).or_insert_with(|| {
            self.turns.push_back(id);
            Sender { search_at: call.runs_out_at(), ..Sender::default() }
        });
        sender.search_at = sender.search_at.min(call.runs_out_at());
        sender.bytes += call.bytes;
        self.bytes += call.bytes;
        insert_in_order(&mut sender.calls, call);
    }

    pub(super) fn admit(&mut self) -> Option<Box<Call>> {
        loop {
            let sender = self.senders.get_mut(self.turns.front()?).expect("a sender with a turn has calls");
            if sender.deficit < 0 {
                sender.deficit += QUANTUM_BYTES;
                self.turns.rotate_left(1);
                continue;
            }
            let call = sender.calls.pop_front().expect("no sender is empty");
            sender.deficit -= call.bytes.cast_signed();
            self.rate.add(call.bytes);
            self.note_gone_from_first(&call);
            return Some(call);
        }
    }

    /// Of the sender whose turn it is, which is most often one with a backlog.
    pub(super) fn take_newest(&mut self) -> Option<Box<Call>> {
        let call = self.senders.get_mut(self.turns.front()?)?.calls.pop_back()?;
        self.note_gone_from_first(&call);
        Some(call)
    }

    fn note_gone_from_first(&mut self, call: &Call) {
        let id = sender_of(call);
        let sender = self.senders.get_mut(&id).expect("the call was its own");
        sender.bytes -= call.bytes;
        self.bytes -= call.bytes;
        if sender.calls.is_empty() {
            self.senders.remove(&id);
            assert_eq!(self.turns.pop_front(), Some(id));
        }
    }

    /// Takes the calls whose time has run out, and the newest of those for which it will.
    pub(super) fn shed(&mut self, now: Duration, slack: Duration, taken: &mut Calls) {
        self.rate.advance(now);
        if !self.is_standing(now, slack) {
            return;
        }
        let mut outlook = self.outlook(slack);
        self.take_from_senders(taken, |sender, taken| {
            let mut own_bytes = sender.bytes;
            while taken.len() < CALLS_AT_ONCE
                && let Some(call) = sender.calls.pop_back_if(|call| !outlook.is_in_time(call, own_bytes - call.bytes))
            {
                own_bytes -= call.bytes;
                outlook.bytes -= call.bytes;
                taken.push(call);
            }
            sender.take_run_out(now, slack, taken);
        });
    }

    pub(super) fn take_oldest_while(&mut self, is_taken: impl Fn(&Call) -> bool + Copy, taken: &mut Calls) {
        self.take_from_senders(taken, |sender, taken| take_oldest_while(&mut sender.calls, is_taken, taken));
    }

    fn take_from_senders(&mut self, taken: &mut Calls, mut take: impl FnMut(&mut Sender, &mut Calls)) {
        self.turns.retain(|id| {
            let sender = self.senders.get_mut(id).expect("a sender with a turn has calls");
            let before = taken.len();
            take(sender, taken);
            let bytes: usize = taken[before..].iter().map(|call| call.bytes).sum();
            sender.bytes -= bytes;
            self.bytes -= bytes;

            let has_calls = !sender.calls.is_empty();
            if !has_calls {
                self.senders.remove(id);
            }
            has_calls
        });
    }
}

fn sender_of(call: &Call) -> StreamId {
    if call.is_unary { StreamId::default() } else { call.stream }
}

/// A call that was taken back from a replica goes ahead of those that came after it.
pub(super) fn insert_in_order(calls: &mut VecDeque<Box<Call>>, call: Box<Call>) {
    if calls.back().is_none_or(|last| last.unsaved_since <= call.unsaved_since) {
        return calls.push_back(call);
    }
    let place = calls.partition_point(|other| other.unsaved_since <= call.unsaved_since);
    calls.insert(place, call);
}

pub(super) fn take_oldest_while(calls: &mut VecDeque<Box<Call>>, is_taken: impl Fn(&Call) -> bool, taken: &mut Calls) {
    while let Some(call) = calls.pop_front_if(|call| is_taken(call)) {
        taken.push(call);
    }
}

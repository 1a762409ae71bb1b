//! The admission queue, where calls wait for room in the home replica's window.
//!
//! A backlog is served in order. Only what cannot be served in time is refused, and that as it arrives, so a caller
//! either keeps its place or hears at once that it has none. `journal/decisions/one-control-loop.md` has the reasons.
//!
//! Tokens take turns by deficit round robin (Shreedhar and Varghese, 1995). Once a token's queue has stood for a while, or is long,
//! its calls are sorted into [`Line`]s, which take turns too: reads, transactions and other writes, each from streams and
//! from unary calls. So a flood of jobs sheds no order, and a backlog on streams sheds no call over HTTP.

#[cfg(test)]
mod fairness;
mod line;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use gavel_proto::RequestKind;

use crate::{
    call::Call,
    tuning::{OVERDUE_AFTER, QUEUE_INTERVAL, QUEUE_REVIEW_EVERY},
};
use line::{DrainRate, Line};

/// What a token may send in one turn.
const QUANTUM_BYTES: isize = 16 << 10;
/// Sorting or refusing so many calls takes a few milliseconds, for which everything else in the gateway waits.
const CALLS_AT_ONCE: usize = 8192;
/// Enough for a heartbeat with the longest key.
const HEARTBEAT_BYTES: usize = 512;

/// Tells tokens apart without reading their text for each call.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TokenDigest(pub(crate) u64);

/// A token's calls in each lane take turns like a token of their own. Otherwise a flood of submissions would shed the
/// calls that work it off, and cost running jobs their leases.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    #[default]
    General,
    Takes,
    /// And endings that are as short.
    Heartbeats,
    /// Longer endings, and transactions that complete jobs.
    Results,
}

impl Lane {
    pub(crate) fn of(kind: &RequestKind, bytes: usize) -> Self {
        match kind {
            RequestKind::Take => Self::Takes,
            RequestKind::AttemptReport if bytes <= HEARTBEAT_BYTES => Self::Heartbeats,
            RequestKind::AttemptReport | RequestKind::Completion => Self::Results,
            _ => Self::General,
        }
    }

    /// What it may have unsaved beyond the window. That opens only at a commit, which may take longer than a line may stand.
    pub(crate) fn reserve_bytes(self) -> usize {
        match self {
            Self::General | Self::Takes => 0,
            Self::Heartbeats => 4 << 20,
            Self::Results => 1 << 20,
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Flow {
    pub(crate) token: TokenDigest,
    pub(crate) lane: Lane,
}

type Calls = Vec<Box<Call>>;

#[derive(Default)]
pub(crate) struct AdmissionQueue {
    /// An empty one stays until the next review, so that a busy token keeps its buffers.
    tokens: BTreeMap<Flow, TokenQueue>,
    /// Exactly those that have calls. It is the first one's turn.
    turns: VecDeque<Flow>,
    /// The one that held most bytes at the last review, or has passed that one since.
    fullest: Flow,
    len: usize,
    /// Of all tokens together. A new line starts from this, so that a stall or an outage is not taken for the rate to come.
    rate: DrainRate,
    reviewed_at: Duration,
    /// Added to every call's time, because a window frees more slowly across a full network.
    pub(crate) slack: Duration,
}

#[derive(Default)]
struct TokenQueue {
    /// Every call, oldest first, until they are sorted into the lines. It is not used again until those are empty.
    unsorted: VecDeque<Box<Call>>,
    last_empty_at: Duration,
    lines: [Line; 6],
    /// The turn at which the last call was admitted from the lines.
    turn: u64,
    bytes: usize,
    /// What is left of its turn.
    deficit: isize,
}

impl AdmissionQueue {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    /// Gives the call back if it would not be served in time.
    pub(crate) fn push(&mut self, mut call: Box<Call>, now: Duration) -> Result<(), Box<Call>> {
        call.queued_at = now;
        let (flow, bytes) = (call.flow, call.bytes);
        let queue = self.tokens.entry(flow).or_default();
        if queue.bytes == 0 {
            queue.last_empty_at = now;
            self.turns.push_back(flow);
        }
        if queue.bytes > 0 && queue.unsorted.is_empty() {
            let line = &mut queue.lines[line_of(&call)];
            line.start_if_empty(now, self.rate);
            line.offer(call, now, self.slack)?;
        } else {
            line::insert_in_order(&mut queue.unsorted, call);
        }

        queue.bytes += bytes;
        self.len += 1;
        if flow != self.fullest && queue.bytes > self.bytes_of(self.fullest) {
            self.fullest = flow;
        }
        Ok(())
    }

    fn bytes_of(&self, flow: Flow) -> usize {
        self.tokens.get(&flow).map_or(0, |queue| queue.bytes)
    }

    /// Whether any line has stood for so long that it takes only what it can serve in time.
    pub(crate) fn is_shedding(&self, now: Duration) -> bool {
        self.tokens.values().flat_map(|queue| &queue.lines).any(|line| line.is_standing(now, self.slack))
    }

    /// How long the oldest call has waited.
    pub(crate) fn delay(&self, now: Duration) -> Duration {
        let firsts = self.tokens.values().flat_map(|queue| {
            queue.unsorted.front().map(Box::as_ref).into_iter().chain(queue.lines.iter().flat_map(Line::firsts))
        });
        firsts.map(|call| now - call.queued_at).max().unwrap_or_default()
    }

    /// The first place in the turns whose lane has room.
    pub(crate) fn next_turn(&self, has_room: impl Fn(Lane) -> bool) -> Option<usize> {
        self.turns.iter().position(|flow| has_room(flow.lane))
    }

    /// The next call to forward. Those in lanes that have no room keep their places.
    pub(crate) fn admit(&mut self, has_room: impl Fn(Lane) -> bool) -> Option<Box<Call>> {
        loop {
            let place = self.next_turn(&has_room)?;
            let flow = self.turns[place];
            let queue = self.tokens.get_mut(&flow).expect("a token with a turn has a queue");
            if queue.deficit < 0 {
                queue.deficit += QUANTUM_BYTES;
                self.turns.remove(place);
                self.turns.push_back(flow);
                continue;
            }
            let call = queue.admit().expect("a token with a turn has a call");
            queue.deficit -= call.bytes.cast_signed();
            queue.bytes -= call.bytes;
            self.len -= 1;
            self.rate.add(call.bytes);
            if queue.bytes == 0 {
                self.turns.remove(place);
            }
            return Some(call);
        }
    }

    /// Empties the queue. These calls go to no replica, so they say nothing of its rate.
    pub(crate) fn take_all(&mut self) -> Calls {
        let rate = self.rate;
        let calls = Vec::from_iter(std::iter::from_fn(|| self.admit(|_| true)));
        self.rate = rate;
        calls
    }

    /// One of the newest calls of the token that has most waiting, if that would still be more than the newcomer's has.
    pub(crate) fn make_way_for(&mut self, newcomer: &Call) -> Option<Box<Call>> {
        let own_bytes = self.bytes_of(newcomer.flow) + newcomer.bytes;
        let queue = self.tokens.get_mut(&self.fullest).filter(|queue| queue.bytes > own_bytes)?;
        let call = match queue.unsorted.pop_back() {
            Some(call) => call,
            None => queue.lines.iter_mut().max_by_key(|line| line.bytes())?.take_newest()?,
        };
        queue.bytes -= call.bytes;
        self.len -= 1;
        if queue.bytes == 0 {
            self.tidy();
        }
        Some(call)
    }

    /// The calls to refuse, because they have not been served in time or will not be.
    pub(crate) fn shed(&mut self, now: Duration) -> Calls {
        if now < self.reviewed_at + QUEUE_REVIEW_EVERY {
            return Vec::new();
        }
        self.reviewed_at = now;
        self.rate.advance_unless_idle(now);

        let (rate, slack) = (self.rate, self.slack);
        self.take_from_tokens(|queue, taken| {
            queue.sort_if_standing(now, rate);
            queue.lines.iter_mut().for_each(|line| line.shed(now, slack, taken));
        })
    }

    /// Removes the calls that have been unsaved for [`OVERDUE_AFTER`].
    pub(crate) fn take_overdue(&mut self, now: Duration) -> Calls {
        let is_overdue = |call: &Call| now > call.unsaved_since + OVERDUE_AFTER;
        self.take_from_tokens(|queue, taken| {
            line::take_oldest_while(&mut queue.unsorted, is_overdue, taken);
            queue.lines.iter_mut().for_each(|line| line.take_oldest_while(is_overdue, taken));
        })
    }

    fn take_from_tokens(&mut self, mut take: impl FnMut(&mut TokenQueue, &mut Calls)) -> Calls {
        let mut taken = Vec::new();
        for queue in self.tokens.values_mut() {
            let before = taken.len();
            take(queue, &mut taken);
            queue.bytes -= taken[before..].iter().map(|call| call.bytes).sum::<usize>();
        }
        self.len -= taken.len();
        self.tidy();
        taken
    }

    fn tidy(&mut self) {
        self.tokens.retain(|_, queue| queue.bytes > 0);
        self.turns.retain(|token| self.tokens.contains_key(token));
        let fullest = self.tokens.iter().max_by_key(|(_, queue)| queue.bytes);
        self.fullest = fullest.map(|(&token, _)| token).unwrap_or_default();
    }
}

/// The call's place in [`TokenQueue::lines`].
fn line_of(call: &Call) -> usize {
    let kind = if call.is_read { 2 } else { usize::from(call.is_transaction) };
    2 * kind + usize::from(call.is_unary)
}

impl TokenQueue {
    fn sort_if_standing(&mut self, now: Duration, rate: DrainRate) {
        if now <= self.last_empty_at + QUEUE_INTERVAL / 2 && self.unsorted.len() < CALLS_AT_ONCE {
            return;
        }
        for call in std::mem::take(&mut self.unsorted) {
            let line = &mut self.lines[line_of(&call)];
            line.start_if_empty(self.last_empty_at, rate);
            line.push(call);
        }
    }

    fn admit(&mut self) -> Option<Box<Call>> {
        if let Some(call) = self.unsorted.pop_front() {
            return Some(call);
        }
        let line = self.lines.iter_mut().filter(|line| line.bytes() > 0).min_by_key(|line| line.turn)?;
        let call = line.admit()?;
        // A line earns nothing while it is empty.
        self.turn = self.turn.max(line.turn);
        line.turn = self.turn + call.bytes as u64;
        Some(call)
    }
}

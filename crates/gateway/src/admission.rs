//! The admission queue, where calls wait for room in the home replica's window.
//!
//! It is managed by waiting time and not by length, as in CoDel (Nichols and Jacobson, 2012), with the change that
//! servers usually make: in an overload the newest call goes first (Maurer, "Fail at Scale", 2015). A burst is absorbed
//! in order. A queue that has not emptied for [`QUEUE_INTERVAL`] is an overload: then what is admitted is fresh, and
//! what has waited for [`QUEUE_TARGET`] is refused.
//!
//! Each token has such a queue, and they take turns by deficit round robin (Shreedhar and Varghese, 1995), so only a
//! token that offers more than its share is shed. Halfway to an overload, its reads, its transactions and its other writes
//! get lines of their own, which take turns too. So a flood of jobs sheds no order, nor the read that begins a cancellation.

use std::{
    collections::{BTreeMap, VecDeque},
    iter, mem,
    time::Duration,
};

use gavel_proto::RequestKind;

use crate::{
    call::Call,
    tuning::{OVERDUE_AFTER, QUEUE_INTERVAL, QUEUE_TARGET},
};

/// What a token may send in one turn.
const QUANTUM_BYTES: isize = 16 << 10;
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
    /// An empty one stays until the next tick, so that a busy token keeps its buffers.
    tokens: BTreeMap<Flow, TokenQueue>,
    /// Exactly those that have calls. It is the first one's turn.
    turns: VecDeque<Flow>,
    /// The one that held most bytes at the last tick, or has passed that one since.
    fullest: Flow,
    len: usize,
    /// No call here has been unsaved for longer. One that was taken back from a replica is older than its place shows.
    unsaved_since: Duration,
    /// Added to the interval, because a window frees more slowly across a full network.
    pub(crate) slack: Duration,
}

#[derive(Default)]
struct TokenQueue {
    /// Every call, until they are sorted into the lines. It is not used again until those are empty.
    unsorted: Line,
    writes: Line,
    transactions: Line,
    reads: Line,
    /// The `turn` at which the last call was admitted from those lines.
    turn: u64,
    bytes: usize,
    /// What is left of its turn.
    deficit: isize,
}

#[derive(Default)]
struct Line {
    /// Oldest first, each with when it joined.
    calls: VecDeque<(Duration, Box<Call>)>,
    last_empty_at: Duration,
    /// Of a token's lines, the lowest goes next. It rises by the bytes of each call that is admitted.
    turn: u64,
}

impl AdmissionQueue {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn push(&mut self, call: Box<Call>, now: Duration) {
        self.unsaved_since = self.unsaved_since.min(call.unsaved_since);
        self.len += 1;
        let flow = call.flow;
        let queue = self.tokens.entry(flow).or_default();
        if queue.bytes == 0 {
            self.turns.push_back(flow);
        }
        queue.push(call, now);
        if flow != self.fullest && queue.bytes > self.bytes_of(self.fullest) {
            self.fullest = flow;
        }
    }

    fn bytes_of(&self, flow: Flow) -> usize {
        self.tokens.get(&flow).map_or(0, |queue| queue.bytes)
    }

    fn lines(&self) -> impl Iterator<Item = &Line> {
        self.tokens.values().flat_map(|queue| [&queue.unsorted, &queue.writes, &queue.transactions, &queue.reads])
    }

    pub(crate) fn is_shedding(&self, now: Duration) -> bool {
        self.lines().any(|line| line.is_shedding(now, self.slack))
    }

    /// How long the oldest call has waited.
    pub(crate) fn delay(&self, now: Duration) -> Duration {
        self.lines().map(|line| line.delay(now)).max().unwrap_or_default()
    }

    /// The first place in the turns whose lane has room.
    pub(crate) fn next_turn(&self, has_room: impl Fn(Lane) -> bool) -> Option<usize> {
        self.turns.iter().position(|flow| has_room(flow.lane))
    }

    /// The next call to forward. Those in lanes that have no room keep their places.
    pub(crate) fn admit(&mut self, now: Duration, has_room: impl Fn(Lane) -> bool) -> Option<Box<Call>> {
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
            let call = queue.admit(now, self.slack).expect("a token with a turn has a call");
            queue.deficit -= call.bytes.cast_signed();
            queue.bytes -= call.bytes;
            self.len -= 1;
            if queue.bytes == 0 {
                self.turns.remove(place);
            }
            return Some(call);
        }
    }

    /// The oldest call of the token that has most waiting, if that would still be more than the newcomer's token has.
    pub(crate) fn make_way_for(&mut self, newcomer: &Call) -> Option<Box<Call>> {
        let own_bytes = self.bytes_of(newcomer.flow) + newcomer.bytes;
        let queue = self.tokens.get_mut(&self.fullest).filter(|queue| queue.bytes > own_bytes)?;
        let (_, call) = queue.lines().into_iter().max_by_key(|line| line.calls.len())?.calls.pop_front()?;
        queue.bytes -= call.bytes;
        self.len -= 1;
        if queue.bytes == 0 {
            self.tidy();
        }
        Some(call)
    }

    /// The calls to refuse for having waited too long.
    pub(crate) fn shed(&mut self, now: Duration) -> Calls {
        let slack = self.slack;
        self.tokens.values_mut().for_each(|queue| queue.sort_if_standing(now));
        self.take_from_lines(|line, taken| taken.extend(iter::from_fn(|| line.shed(now, slack))))
    }

    /// Removes the calls that have been unsaved for [`OVERDUE_AFTER`], wherever they stand.
    pub(crate) fn take_overdue(&mut self, now: Duration) -> Calls {
        if now <= self.unsaved_since + OVERDUE_AFTER {
            return Vec::new();
        }
        let mut unsaved_since = now;
        let overdue = self.take_from_lines(|line, taken| {
            for (joined_at, call) in mem::take(&mut line.calls) {
                if now > call.unsaved_since + OVERDUE_AFTER {
                    taken.push(call);
                } else {
                    unsaved_since = unsaved_since.min(call.unsaved_since);
                    line.calls.push_back((joined_at, call));
                }
            }
        });
        self.unsaved_since = unsaved_since;
        overdue
    }

    fn take_from_lines(&mut self, mut take: impl FnMut(&mut Line, &mut Calls)) -> Calls {
        let mut taken = Vec::new();
        for queue in self.tokens.values_mut() {
            let before = taken.len();
            queue.lines().into_iter().for_each(|line| take(line, &mut taken));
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

impl TokenQueue {
    fn lines(&mut self) -> [&mut Line; 4] {
        [&mut self.unsorted, &mut self.reads, &mut self.transactions, &mut self.writes]
    }

    fn push(&mut self, call: Box<Call>, now: Duration) {
        let is_sorted = self.bytes > 0 && self.unsorted.calls.is_empty();
        self.bytes += call.bytes;
        let line = if is_sorted { self.line_of(&call) } else { &mut self.unsorted };
        line.push((now, call), now);
    }

    fn line_of(&mut self, call: &Call) -> &mut Line {
        if call.is_read {
            &mut self.reads
        } else if call.is_transaction {
            &mut self.transactions
        } else {
            &mut self.writes
        }
    }

    fn sort_if_standing(&mut self, now: Duration) {
        let last_empty_at = self.unsorted.last_empty_at;
        while now > last_empty_at + QUEUE_INTERVAL / 2
            && let Some(waiting) = self.unsorted.calls.pop_front()
        {
            self.line_of(&waiting.1).push(waiting, last_empty_at);
        }
    }

    fn admit(&mut self, now: Duration, slack: Duration) -> Option<Box<Call>> {
        self.sort_if_standing(now);
        if let Some((_, call)) = self.unsorted.calls.pop_front() {
            return Some(call);
        }
        let lines = [&mut self.writes, &mut self.transactions, &mut self.reads];
        let line = lines.into_iter().filter(|line| !line.calls.is_empty()).min_by_key(|line| line.turn)?;
        let call = line.admit(now, slack)?;
        // A line earns nothing while it is empty.
        self.turn = self.turn.max(line.turn);
        line.turn = self.turn + call.bytes as u64;
        Some(call)
    }
}

impl Line {
    fn push(&mut self, waiting: (Duration, Box<Call>), last_empty_at: Duration) {
        if self.calls.is_empty() {
            self.last_empty_at = last_empty_at;
        }
        self.calls.push_back(waiting);
    }

    fn is_shedding(&self, now: Duration, slack: Duration) -> bool {
        !self.calls.is_empty() && now > self.last_empty_at + QUEUE_INTERVAL + slack
    }

    fn delay(&self, now: Duration) -> Duration {
        self.calls.front().map_or(Duration::ZERO, |&(joined_at, _)| now - joined_at)
    }

    fn admit(&mut self, now: Duration, slack: Duration) -> Option<Box<Call>> {
        let next = if self.is_shedding(now, slack) { self.calls.pop_back() } else { self.calls.pop_front() };
        next.map(|(_, call)| call)
    }

    fn shed(&mut self, now: Duration, slack: Duration) -> Option<Box<Call>> {
        let is_overdue = self.is_shedding(now, slack) && self.delay(now) > QUEUE_TARGET;
        self.calls.pop_front_if(|_| is_overdue).map(|(_, call)| call)
    }
}

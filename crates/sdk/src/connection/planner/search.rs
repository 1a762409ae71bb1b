//! The search for another gateway: rounds of overlapping attempts, as in RFC 8305, with one wait before each round.

use std::{collections::VecDeque, time::Duration};

use gavel_proto::{Code, Problem, Reached, Replies, reply::Body};

use super::{Action, GIVE_UP_AFTER, Need, Planner, SLOWEST_PING, STABLE_AFTER, Stream, doubled, no_answer};

/// The range of the time between attempts, averaged over a round. It doubles with each round.
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const LONGEST_BACKOFF: Duration = Duration::from_millis(500);
/// Every address is tried this often, whatever a gateway asks: for a worker's lease, and for a caller's 5 s.
const PARTICIPANTS_ROUND: Duration = Duration::from_millis(1500);
const CALLERS_ROUND: Duration = Duration::from_secs(3);
/// The longest wait of a connection that nobody is waiting for, so that thousands of idle clients let the others go first.
const IDLE_BACKOFF: Duration = Duration::from_secs(2);
/// In a crowd it is this many times the gateway's interval between pings, which makes 7.5 ms for each stream.
const CROWD_BACKOFF_FACTOR: u32 = 100;
/// Its range once that connection's attempts time out. Thousands that kept their pace would keep the network full.
const FIRST_STORM_BACKOFF: Duration = Duration::from_secs(8);
const LONGEST_STORM_BACKOFF: Duration = Duration::from_secs(32);
/// A participant's first round in a shared search takes as long as it would among ten dark addresses.
const URGENT_ROUND: Duration = Duration::from_millis(900);
/// In a shared search, the addresses that the others cannot reach are all tried this often.
const UNWATCHED_ROUND: Duration = Duration::from_millis(1500);
/// What is allowed for a shared search to find a gateway, out of the round that follows.
const NEWS_TAKES: Duration = Duration::from_millis(750);
/// The promises leave time for this many head starts in a round. In a longer one they are shorter.
const HEAD_STARTS: u32 = 9;
/// The least wait, and half the longest, before looking again for an address that is not busy.
const BUSY_WAIT: Duration = Duration::from_millis(100);
/// How long a straggler is kept. If attempts are only slow, ending every one in time would let none succeed.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(16);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct AttemptId(u64);

#[derive(Clone)]
pub(super) struct Attempt {
    id: AttemptId,
    address: String,
    since: Duration,
}

pub(super) struct Search {
    /// The addresses that this round has yet to try.
    round: VecDeque<String>,
    /// When the search began, or its latest attempt began or ended.
    stepped_at: Duration,
    latest: AttemptId,
    /// That step began an attempt, which has a head start over the next.
    has_head_start: bool,
    /// A wait lasts for this fraction of its range, which follows any change in the reason for the search.
    fraction: f64,
    /// How many attempts have run out of time.
    timeouts: u32,
    /// When to try the next address that a shared search does not watch. Those attempts are no part of a round.
    unwatched_at: Option<Duration>,
}

impl Planner {
    /// Takes the first frame of an attempt's stream. Returns whether to move to it, and then to [`Planner::hear`] it.
    pub fn take_greeting(&mut self, id: AttemptId, frame: &Replies) -> bool {
        let greeting = frame.items.first().and_then(|reply| reply.body.as_ref());
        if let Some(Body::Problem(why)) = greeting {
            self.fail_attempt(id, why.clone());
            return false;
        }
        let Some(address) = self.end_attempt(id, None) else { return false };
        let current = self.stream.as_ref().filter(|_| !self.is_silent());
        let (is_better, unavailable) = match greeting {
            Some(Body::Welcome(welcome)) => (current.is_none_or(|stream| stream.gateway != welcome.gateway), None),
            Some(Body::Unavailable(notice)) => {
                let why = notice.problem.clone().unwrap_or_default();
                // As an outage ends, the backlog makes gateways late, and all of them say that they are recovering.
                (self.stream.is_none() || (self.is_silent() && why.code() != Code::Recovering), Some(why))
            }
            _ => (false, None),
        };
        let is_untried = matches!(greeting, Some(Body::Welcome(welcome)) if !self.has_stalled_at(&welcome.gateway));
        if !self.wants_another_gateway() || (self.is_stalled() && !is_untried) {
            if let Some(stream) = self.stream.as_mut().filter(|_| address == self.address && unavailable.is_none()) {
                (stream.alive_at, stream.owes_ping) = (self.now, true);
            }
            return false;
        }
        if !is_better {
            return false;
        }
        if self.is_silent() {
            self.note_silence();
        }
        // A gateway that cannot serve is only somewhere to wait, so the round goes on.
        if unavailable.is_none() {
            self.search = None;
        }
        self.address = address;
        self.opened_at = self.now;
        let (unavailable_since, young_until) = (self.now, self.now + STABLE_AFTER);
        let gateway = if let Some(Body::Welcome(welcome)) = greeting { welcome.gateway.clone() } else { String::new() };
        self.stream = Some(Stream { gateway, unavailable, unavailable_since, young_until, ..Stream::default() });
        self.endpoints.forget_refusals();
        true
    }

    /// Moving to such a gateway would only begin the frame again, on a link that is no better.
    fn has_stalled_at(&self, gateway: &str) -> bool {
        self.stalled_gateways.contains(gateway) || self.stream.as_ref().is_some_and(|own| own.gateway == gateway)
    }

    /// An attempt got no greeting. A problem that is not retryable is that gateway's last word.
    pub fn fail_attempt(&mut self, id: AttemptId, why: Problem) {
        if self.end_attempt(id, Some(&why)).is_some() {
            self.last_failure = self.endpoints.refusals().next().unwrap_or(&why).detail.clone();
        }
    }

    /// Returns its address, unless it had been cancelled.
    fn end_attempt(&mut self, id: AttemptId, failure: Option<&Problem>) -> Option<String> {
        let Attempt { address, .. } = match self.attempts.iter().position(|(attempt, _)| attempt.id == id) {
            Some(place) => self.attempts.remove(place).0,
            None => self.straggler.take_if(|attempt| attempt.id == id)?,
        };
        self.endpoints.note(&address, failure);
        if let Some(search) = self.search.as_mut().filter(|search| id == search.latest) {
            (search.stepped_at, search.has_head_start) = (self.now, false);
        }
        Some(address)
    }

    pub(super) fn tend_attempts(&mut self) -> Option<Action> {
        if self.straggler.is_some() && (self.is_due(self.straggler_expires_at()) || !self.wants_another_gateway()) {
            return self.straggler.take().map(|attempt| Action::CancelAttempt(attempt.id));
        }
        if self.is_due(self.attempt_expires_at()) {
            let oldest = self.attempts[0].0.clone();
            self.fail_attempt(oldest.id, no_answer(&oldest.address));
            self.search.iter_mut().for_each(|search| search.timeouts += 1);
            if self.search.is_some() && self.straggler.is_none() && self.need != Need::Nothing {
                self.straggler = Some(oldest);
                return self.tend_attempts();
            }
            return Some(Action::CancelAttempt(oldest.id));
        }
        if self.wants_another_gateway() {
            return self.go_on_searching().or_else(|| self.probe());
        }
        self.search = None;
        if self.probe_at().is_none() {
            return self.attempts.pop().map(|(attempt, _)| Action::CancelAttempt(attempt.id));
        }
        self.probe()
    }

    fn probe(&mut self) -> Option<Action> {
        if !self.is_due(self.probe_at()) {
            return None;
        }
        self.stream.as_mut()?.probed_at = self.now;
        Some(self.connect(self.address.clone()))
    }

    fn go_on_searching(&mut self) -> Option<Action> {
        if self.search.is_none() {
            if self.now >= self.opened_at + STABLE_AFTER {
                self.attempts_made = 0;
            }
            self.endpoints.start_search(&self.address, self.stream.as_ref().map_or("", |stream| &stream.try_first));
            self.search = Some(Search {
                round: VecDeque::new(),
                stepped_at: self.now,
                latest: self.last_attempt,
                has_head_start: false,
                fraction: self.random.f64(),
                timeouts: 0,
                unwatched_at: None,
            });
        }
        self.try_unwatched().or_else(|| if self.is_due(self.next_attempt_at()) { self.begin_attempt() } else { None })
    }

    /// No news will come of an address that the others cannot reach, so whoever is waiting tries those in turn.
    fn try_unwatched(&mut self) -> Option<Action> {
        let stream = self.stream.as_ref().filter(|_| self.need != Need::Nothing && self.shares_search());
        let watched = stream.and_then(|stream| stream.watched.as_ref());
        let addresses = self.endpoints.worth_trying(self.current_address()).map(|(address, _)| address);
        let unwatched = Vec::from_iter(addresses.filter(|address| watched.is_some_and(|it| !it.contains(address))));
        let at = &mut self.search.as_mut()?.unwatched_at;
        let Some(gap) = UNWATCHED_ROUND.checked_div(unwatched.len() as u32) else {
            *at = None;
            return None;
        };
        let due = at.unwrap_or_else(|| self.now + gap.mul_f64(self.random.f64())).min(self.now + gap);
        *at = Some(if self.now < due { due } else { self.now + gap });
        let address = unwatched.into_iter().find(|address| self.now >= due && !self.dials.is_busy(address))?.clone();
        self.endpoints.put_last(&address);
        Some(self.connect(address))
    }

    pub(super) fn unwatched_at(&self) -> Option<Duration> {
        self.search.as_ref()?.unwatched_at
    }

    /// Leaves busy addresses for last, and overlaps no attempt with one of them.
    fn begin_attempt(&mut self) -> Option<Action> {
        let first_free = |round: &VecDeque<String>| round.iter().position(|address| !self.dials.is_busy(address));
        let round = &self.search.as_ref()?.round;
        if round.is_empty() || (self.now >= self.round_began_at + self.longest_round() && first_free(round).is_none()) {
            self.search.as_mut()?.round = self.endpoints.round(self.current_address());
            self.round_began_at = self.now;
        }
        let search = self.search.as_mut()?;
        search.fraction = self.random.f64();
        let Some(place) = first_free(&search.round).or(self.attempts.is_empty().then_some(0)) else {
            (search.stepped_at, search.has_head_start) = (self.now + BUSY_WAIT.mul_f64(1.0 + search.fraction), false);
            return None;
        };
        let address = search.round.remove(place)?;
        (search.stepped_at, search.has_head_start) = (self.now, true);
        self.endpoints.put_last(&address);
        self.attempts_made = self.attempts_made.saturating_add(1);
        let action = self.connect(address);
        self.search.as_mut()?.latest = self.last_attempt;
        Some(action)
    }

    fn connect(&mut self, address: String) -> Action {
        self.last_attempt.0 += 1;
        let attempt = Attempt { id: self.last_attempt, address: address.clone(), since: self.now };
        self.attempts.push((attempt, self.dials.begin(&address)));
        Action::Connect(self.last_attempt, address)
    }

    /// The one that a round may pass over. A participant keeps a stream that is overdue, but that may be a dead one to a
    /// machine which is back.
    fn current_address(&self) -> Option<&str> {
        self.stream.as_ref().filter(|_| !self.is_due(self.overdue_at())).map(|_| &*self.address)
    }

    pub(super) fn attempt_expires_at(&self) -> Option<Duration> {
        Some(self.attempts.first()?.0.since + self.longest_timeout())
    }

    pub(super) fn straggler_expires_at(&self) -> Option<Duration> {
        Some(self.straggler.as_ref()?.since + STRAGGLER_TIMEOUT)
    }

    fn longest_round(&self) -> Duration {
        if self.need == Need::Deliveries { PARTICIPANTS_ROUND } else { CALLERS_ROUND }
    }

    /// What to send on the current stream, for an attempt's greeting. Ask before [`Planner::take_greeting`].
    pub fn report_of(&self, id: AttemptId, frame: &Replies) -> Option<Reached> {
        let is_unavailable = matches!(frame.items.first()?.body, Some(Body::Unavailable(_)));
        let mut open = self.attempts.iter().map(|(attempt, _)| attempt).chain(&self.straggler);
        let attempt = open.find(|attempt| attempt.id == id).filter(|_| is_unavailable && self.shares_search())?;
        Some(Reached { address: attempt.address.clone() })
    }

    /// Whether the gateway is owed a `Moved`, if its stream is left now.
    pub fn shares_search(&self) -> bool {
        self.search_spacing().is_some()
    }

    fn search_spacing(&self) -> Option<Duration> {
        let stream = self.stream.as_ref().filter(|_| self.outage_spread().is_some() && !self.is_silent())?;
        Some(stream.search_spacing).filter(|spacing| !spacing.is_zero())
    }

    pub(super) fn next_attempt_at(&self) -> Option<Duration> {
        let search = self.search.as_ref()?;
        let alone_at = self.next_attempt_alone_at(search);
        let Some(spacing) = self.search_spacing() else { return alone_at };
        // A worker's lease leaves no time to wait for news, so its first round is only spread out.
        let is_urgent = self.need == Need::Deliveries && self.backoff().is_none();
        let spacing = if is_urgent { URGENT_ROUND / self.round_length() } else { spacing };
        let turn_at = match self.attempts_made {
            0 => search.stepped_at + spacing.mul_f64(search.fraction),
            made if is_urgent => self.round_began_at + spacing * made,
            _ => search.stepped_at + spacing.mul_f64(2.0 * search.fraction),
        };
        // A gateway that has stopped answering will pass on no news.
        let doubted_at = self.stream.as_ref()?.ping_sent_at.map(|at| at + GIVE_UP_AFTER - SLOWEST_PING + self.slack);
        let sooner_at = doubted_at.zip(alone_at).map(|(doubted_at, alone_at)| doubted_at.max(alone_at));
        Some(sooner_at.unwrap_or(Duration::MAX).min(turn_at.max(self.head_start_ends_at(search))))
    }

    fn head_start_ends_at(&self, search: &Search) -> Duration {
        let share = self.keepalive_timeout * HEAD_STARTS / (self.round_length() - 1).max(HEAD_STARTS);
        let head_start = if self.need == Need::Deliveries { share * 2 / 5 } else { share + self.slack };
        search.stepped_at + if search.has_head_start { head_start } else { Duration::ZERO }
    }

    fn next_attempt_alone_at(&self, search: &Search) -> Option<Duration> {
        if self.need == Need::Nothing {
            let wait = self.idle_backoff(search.timeouts).mul_f64(search.fraction);
            return self.attempts.is_empty().then_some(search.stepped_at + wait);
        }
        let earliest = self.head_start_ends_at(search);
        if !search.round.is_empty() {
            return Some(earliest);
        }
        let (addresses, longest_round) = (self.round_length(), self.longest_round());
        let round_at = if let Some(backoff) = self.backoff() {
            self.round_began_at + (backoff * addresses).min(longest_round).mul_f64(1.0 - search.fraction / 4.0)
        } else if self.need == Need::Deliveries {
            search.stepped_at
        } else {
            // The spread must leave time to reach the last address, if all the others are dark.
            let is_hurried = self.stream.as_ref().is_some_and(|stream| stream.is_hurried);
            let spent = if is_hurried { NEWS_TAKES } else { Duration::ZERO };
            let room = longest_round.saturating_sub(spent + self.keepalive_timeout * (addresses - 1).min(HEAD_STARTS));
            search.stepped_at + self.outage_spread().unwrap_or(self.slack).min(room).mul_f64(search.fraction)
        };
        Some(round_at.max(earliest))
    }

    fn round_length(&self) -> u32 {
        self.endpoints.worth_trying(self.current_address()).count() as u32
    }

    /// All the streams of an unavailable gateway are looking, and it knows how widely they must spread their attempts.
    fn outage_spread(&self) -> Option<Duration> {
        let problem = self.stream.as_ref().filter(|stream| !stream.is_told_to_go)?.unavailable.as_ref()?;
        Some(Duration::from_millis(problem.retry_after_ms.into()).max(FIRST_BACKOFF))
    }

    /// The mean time between attempts, once there have been enough for one round.
    fn backoff(&self) -> Option<Duration> {
        let doublings = (self.attempts_made / self.round_length()).checked_sub(1)?;
        Some(self.outage_spread().unwrap_or(self.slack + doubled(FIRST_BACKOFF, doublings, LONGEST_BACKOFF)))
    }

    /// The longest wait before each attempt, when nobody is waiting.
    fn idle_backoff(&self, timeouts: u32) -> Duration {
        if timeouts > 0 {
            doubled(FIRST_STORM_BACKOFF, timeouts - 1, LONGEST_STORM_BACKOFF)
        } else if let Some(spread) = self.outage_spread() {
            doubled(spread, self.attempts_made, 2 * spread)
        } else if self.stream.is_none() && !self.address.is_empty() {
            (CROWD_BACKOFF_FACTOR * self.ping_after).clamp(IDLE_BACKOFF, LONGEST_STORM_BACKOFF)
        } else {
            self.backoff().map_or(self.slack, |backoff| 2 * backoff)
        }
    }
}

//! Decides when a connection pings, when it looks for another gateway, and where. Nothing here does I/O, so the
//! simulator runs it too. docs/protocol.md states the same rules for other SDKs.

use std::time::Duration;

use gavel_proto::{Code, Problem, Replies, reply::Body};

use super::endpoints::Endpoints;

/// The longest time between pings, for a client in a long wait or a gateway that is unavailable.
const SLOWEST_PING: Duration = Duration::from_secs(1);
/// The longest that a ping or a connection attempt has for its answer, unless the keepalive timeout is longer.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(2);
/// The range of the limit on the random wait before an attempt (exponential backoff with full jitter).
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);
/// That limit for a connection that nobody is waiting for, so that thousands of idle clients let the others go first.
const IDLE_BACKOFF: Duration = Duration::from_secs(2);
/// Its range once that connection's attempts time out. Thousands that kept their pace would keep the network full.
const FIRST_STORM_BACKOFF: Duration = Duration::from_secs(8);
const LONGEST_STORM_BACKOFF: Duration = Duration::from_secs(32);
/// How long a stream must last to reset the backoff, or gateways that drop each stream would be called in a tight loop.
const STABLE_AFTER: Duration = Duration::from_secs(1);

/// What the connection's users need of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    Nothing,
    /// A call is in flight, or is waiting for a gateway that serves.
    Answers,
    /// It has a shard or a worker.
    Deliveries,
}

/// What the planner asks of the code that holds the sockets.
#[derive(Debug, PartialEq)]
pub enum Action {
    /// Send an empty frame on the current stream.
    Ping,
    /// Open a stream and say hello, in place of any earlier attempt.
    Connect(String),
    CancelAttempt,
    /// Close the current stream, which is silent.
    GiveUp,
}

#[derive(Default)]
struct Stream {
    gateway: String,
    unavailable: Option<Problem>,
    is_told_to_stay: bool,
    is_told_to_go: bool,
    try_first: String,
    /// When somebody first waited after the last frame. It outlasts the wait, so that short deadlines hide no silence.
    waiting_since: Option<Duration>,
    /// How many frames in a row have been empty, with no call between them.
    empty_frames: u32,
    /// The shortest wait before a ping that the gateway has asked for.
    ping_after: Duration,
    ping_sent_at: Option<Duration>,
    smoothed_round_trip: Duration,
}

/// A backoff lasts for a fraction of its limit, which follows any change in the reason for the search.
enum Search {
    Backoff { since: Duration, fraction: f64 },
    Attempt { address: String, since: Duration, timeout: Duration },
}

pub struct Planner {
    endpoints: Endpoints,
    keepalive_timeout: Duration,
    random: fastrand::Rng,
    now: Duration,
    need: Need,
    stream: Option<Stream>,
    /// The address of the current stream, or of the last, and when that opened.
    address: String,
    opened_at: Duration,
    search: Option<Search>,
    /// How many have been made since the backoff was reset.
    attempts: u32,
    /// How many attempts of this search have run out of time.
    timeouts: u32,
    /// How long the last greeting took to come.
    greeting_time: Duration,
    /// What is added to timeouts and backoffs, because the last frame came from a congested gateway.
    slack: Duration,
    /// Why the latest stream or attempt was of no use.
    last_failure: String,
}

impl Planner {
    /// A silent gateway is noticed after about `keepalive_timeout`. All times are since any fixed moment.
    pub fn new(endpoints: Vec<String>, learns_addresses: bool, keepalive_timeout: Duration, seed: u64) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        Self {
            endpoints: Endpoints::new(endpoints, learns_addresses, &mut random),
            keepalive_timeout,
            random,
            now: Duration::ZERO,
            need: Need::Nothing,
            stream: None,
            address: String::new(),
            opened_at: Duration::ZERO,
            search: None,
            attempts: 0,
            timeouts: 0,
            greeting_time: Duration::ZERO,
            slack: Duration::ZERO,
            last_failure: "no gateway has answered yet; check the endpoints".into(),
        }
    }

    /// Comes before anything else, each time that the caller wakes.
    pub fn advance(&mut self, now: Duration, need: Need) {
        // A timer that fires late shows that this process was not running, so the answer may be waiting to be read.
        let grace = self.keepalive_timeout / 8;
        if let Some(due) = self.silent_at().filter(|&due| self.now < due && now > due + grace)
            && let Some(Stream { ping_sent_at: Some(sent_at), .. }) = &mut self.stream
        {
            *sent_at += now - due + grace;
        }
        self.now = now;
        self.need = need;
    }

    /// Whether a new call would bring the next ping forward, so that [`Planner::note_call`] is wanted.
    pub fn is_relaxed(&self) -> bool {
        self.need == Need::Nothing || self.stream.as_ref().is_some_and(|stream| stream.empty_frames > 0)
    }

    pub fn note_call(&mut self) {
        self.stream.iter_mut().for_each(|stream| stream.empty_frames = 0);
    }

    /// Takes a frame from the current stream.
    pub fn hear(&mut self, frame: &Replies) {
        let Some(stream) = &mut self.stream else { return };
        stream.waiting_since = None;
        self.slack = (2 * Duration::from_millis(frame.frame_spacing_ms.into())).min(SLOWEST_PING);
        stream.ping_after = Duration::from_millis(frame.ping_after_ms.into()).min(SLOWEST_PING);
        if let Some(sent_at) = stream.ping_sent_at.take() {
            stream.smoothed_round_trip = (3 * stream.smoothed_round_trip + (self.now - sent_at)) / 4;
        }
        let is_long_wait = frame.items.is_empty() && self.need == Need::Answers;
        stream.empty_frames = if is_long_wait { stream.empty_frames + 1 } else { 0 };

        for body in frame.items.iter().filter(|reply| reply.id == 0).flat_map(|reply| &reply.body) {
            match body {
                Body::Welcome(welcome) => {
                    stream.gateway.clone_from(&welcome.gateway);
                    stream.unavailable = None;
                    self.endpoints.learn(&welcome.addresses, &mut self.random);
                }
                Body::Addresses(notice) => self.endpoints.learn(&notice.addresses, &mut self.random),
                Body::Unavailable(notice) => {
                    stream.unavailable = Some(notice.problem.clone().unwrap_or_default());
                    stream.is_told_to_stay = notice.is_provisional;
                }
                Body::GoAway(notice) => {
                    stream.is_told_to_go = true;
                    stream.try_first.clone_from(&notice.try_first);
                }
                _ => {}
            }
        }
    }

    /// The current stream has ended, or has been closed.
    pub fn lose_stream(&mut self, why: Problem) {
        self.stream = None;
        self.last_failure = why.detail;
    }

    /// Takes the first frame of the attempt's stream. Returns whether to move to it, and then to [`Planner::hear`] it.
    pub fn take_greeting(&mut self, frame: &Replies) -> bool {
        let Some(Search::Attempt { address, since, .. }) = &self.search else { return false };
        self.greeting_time = self.now - *since;
        let current = self.stream.as_ref().filter(|_| !self.is_silent());
        let is_better = match frame.items.first().and_then(|reply| reply.body.as_ref()) {
            Some(Body::Welcome(welcome)) => current.is_none_or(|stream| stream.gateway != welcome.gateway),
            Some(Body::Problem(why)) => {
                self.fail_attempt(why.clone());
                return false;
            }
            Some(Body::Unavailable(notice)) => {
                // As an outage ends, the backlog makes gateways late, and all of them say that they are recovering.
                let is_recovering = notice.problem.as_ref().is_some_and(|why| why.code() == Code::Recovering);
                self.stream.is_none() || (self.is_silent() && !is_recovering)
            }
            _ => false,
        };
        self.endpoints.note(address, None);
        if !is_better {
            self.back_off();
            return false;
        }
        self.address = address.clone();
        self.opened_at = self.now;
        self.stream = Some(Stream::default());
        self.search = None;
        self.endpoints.forget_refusals();
        true
    }

    /// The attempt got no greeting. A problem that is not retryable is that gateway's last word.
    pub fn fail_attempt(&mut self, why: Problem) {
        let Some(Search::Attempt { address, .. }) = &self.search else { return };
        self.endpoints.note(address, Some(&why));
        self.last_failure = why.detail;
        self.back_off();
    }

    fn back_off(&mut self) {
        self.search = Some(Search::Backoff { since: self.now, fraction: self.random.f64() });
    }

    fn backoff_limit(&self) -> Duration {
        if self.need == Need::Nothing && self.timeouts > 0 {
            return doubled(FIRST_STORM_BACKOFF, self.timeouts - 1, LONGEST_STORM_BACKOFF);
        }
        let serving = self.stream.as_ref().filter(|stream| !stream.is_told_to_go);
        if let Some(problem) = serving.and_then(|stream| stream.unavailable.as_ref()) {
            // All of this gateway's streams are looking, and it knows how widely they must spread their attempts.
            let spread = Duration::from_millis(problem.retry_after_ms.into()).max(FIRST_BACKOFF);
            return doubled(spread, self.attempts, 2 * spread);
        }
        if self.stream.is_none() && self.need == Need::Nothing && !self.address.is_empty() {
            return IDLE_BACKOFF;
        }
        let after_one_round = self.attempts.checked_sub(self.endpoints.addresses().len() as u32);
        self.slack
            + after_one_round.map_or(Duration::ZERO, |attempts| doubled(FIRST_BACKOFF, attempts, LONGEST_BACKOFF))
    }

    fn longest_timeout(&self) -> Duration {
        LONGEST_TIMEOUT.max(self.keepalive_timeout)
    }

    fn ping_at(&self) -> Option<Duration> {
        let stream = self.stream.as_ref().filter(|stream| stream.ping_sent_at.is_none())?;
        // A gateway that cannot serve will say when it can, and its network is best left to the replicas.
        let doublings = if stream.unavailable.is_some() { u32::MAX } else { stream.empty_frames };
        Some(
            stream.waiting_since? + doubled(self.keepalive_timeout / 2, doublings, SLOWEST_PING).max(stream.ping_after),
        )
    }

    fn silent_at(&self) -> Option<Duration> {
        let stream = self.stream.as_ref()?;
        let timeout = self.keepalive_timeout / 2 + self.slack + 2 * stream.smoothed_round_trip;
        Some(stream.ping_sent_at? + timeout.min(self.longest_timeout()))
    }

    /// A ping that was put off has that much less time, so that a call's error is no later.
    fn give_up_at(&self) -> Option<Duration> {
        let stream = self.stream.as_ref()?;
        Some(stream.ping_sent_at? + self.longest_timeout() - stream.ping_after)
    }

    fn next_step_at(&self) -> Option<Duration> {
        self.search.as_ref().map(|search| match *search {
            Search::Backoff { since, fraction } => since + self.backoff_limit().mul_f64(fraction),
            Search::Attempt { since, timeout, .. } => since + timeout,
        })
    }

    fn is_due(&self, at: Option<Duration>) -> bool {
        at.is_some_and(|at| self.now >= at)
    }

    /// A stream that is unavailable is already looking elsewhere, and would gain nothing by moving to another like it.
    pub fn is_silent(&self) -> bool {
        self.is_due(self.silent_at()) && self.stream.as_ref().is_some_and(|stream| stream.unavailable.is_none())
    }

    fn wants_another_gateway(&self) -> bool {
        let Some(stream) = &self.stream else { return true };
        let may_serve_elsewhere =
            stream.unavailable.is_some() && !stream.is_told_to_stay && self.endpoints.may_lead_elsewhere(&self.address);
        self.is_silent() || stream.is_told_to_go || may_serve_elsewhere
    }

    /// The next thing to do. Call it until there is none.
    pub fn poll(&mut self) -> Option<Action> {
        if let Some(stream) = self.stream.as_mut().filter(|_| self.need != Need::Nothing) {
            stream.waiting_since.get_or_insert(self.now);
        }
        if self.is_due(self.give_up_at()) {
            self.lose_stream(no_answer(&self.address));
            return Some(Action::GiveUp);
        }
        if self.is_due(self.ping_at()) {
            self.stream.as_mut()?.ping_sent_at = Some(self.now);
            return Some(Action::Ping);
        }
        if !self.wants_another_gateway() {
            return matches!(self.search.take()?, Search::Attempt { .. }).then_some(Action::CancelAttempt);
        }
        if self.search.is_none() {
            if self.now >= self.opened_at + STABLE_AFTER {
                self.attempts = 0;
            }
            self.timeouts = 0;
            self.endpoints.start_round(&self.address, self.stream.as_ref().map_or("", |stream| &stream.try_first));
            self.back_off();
        }
        self.is_due(self.next_step_at()).then(|| self.take_step())
    }

    fn take_step(&mut self) -> Action {
        if let Some(Search::Attempt { address, .. }) = &self.search {
            self.timeouts += 1;
            self.endpoints.note_timeout(address);
            self.fail_attempt(no_answer(address));
            return Action::CancelAttempt;
        }
        let (address, failures) = self.endpoints.take_next(self.stream.as_ref().map(|_| &self.address));
        let shortest = (3 * self.greeting_time + 2 * self.slack).clamp(self.keepalive_timeout, self.longest_timeout());
        // When attempts time out everywhere, the likely cause is a storm of them, and each that is given up is wasted.
        let timeout = doubled(shortest, failures.max(self.timeouts.saturating_sub(1)), LONGEST_TIMEOUT);
        self.attempts += 1;
        self.search = Some(Search::Attempt { address: address.clone(), since: self.now, timeout });
        Action::Connect(address)
    }

    /// When [`Planner::poll`] will next have something to do, if nothing happens meanwhile.
    pub fn wake_at(&self) -> Option<Duration> {
        let silent_at = self.silent_at().filter(|&at| at > self.now);
        [self.ping_at(), silent_at, self.give_up_at(), self.next_step_at()].into_iter().flatten().min()
    }

    /// Why calls cannot be sent now, if they cannot. A problem that is not retryable is final.
    pub fn problem(&self) -> Option<Problem> {
        match &self.stream {
            Some(stream) => stream.unavailable.clone(),
            None => self.endpoints.final_refusal().or_else(|| Some(Problem::new(Code::NoQuorum, &self.last_failure))),
        }
    }

    /// Every address that it knows.
    pub fn addresses(&self) -> Vec<String> {
        self.endpoints.addresses().cloned().collect()
    }
}

/// `first` doubled so many times, but not beyond `most`, unless it began there.
fn doubled(first: Duration, times: u32, most: Duration) -> Duration {
    first.saturating_mul(1 << times.min(16)).min(most).max(first)
}

fn no_answer(address: &str) -> Problem {
    Problem::new(Code::NoQuorum, format!("cannot reach {address}: it does not answer; check that it is running"))
}

#[cfg(test)]
mod tests;

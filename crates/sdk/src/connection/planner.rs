//! Decides when a connection pings, when it looks for another gateway, and where. Nothing here does I/O, so the
//! simulator runs it too. docs/protocol.md states the same rules for other SDKs.

use std::{collections::VecDeque, time::Duration};

use gavel_proto::{Code, Problem, Replies, reply};

use super::endpoints::{Endpoints, Outcome};

/// The longest time between pings, for a client in a long wait.
const SLOWEST_PING: Duration = Duration::from_secs(1);
/// A stream that is silent for this long is given up, even with nowhere else to go, so that its calls get errors.
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);
/// The range of the time that a connection attempt has for its answer.
const SHORTEST_ATTEMPT: Duration = Duration::from_millis(250);
const LONGEST_ATTEMPT: Duration = Duration::from_secs(2);
/// The range of the limit on the random wait before an attempt (exponential backoff with full jitter).
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);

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

struct Stream {
    gateway: String,
    /// The gateway lists the address that led to it among others. Otherwise that may be a balancer's, and worth trying again.
    has_own_address: bool,
    opened_at: Duration,
    unavailable: Option<Problem>,
    /// When the gateway asked it to go.
    told_to_go_at: Option<Duration>,
    /// When it last heard a frame, or last needed none.
    quiet_since: Duration,
    ping_after: Duration,
    ping_sent_at: Option<Duration>,
}

struct Search {
    untried: VecDeque<String>,
    /// The limit on the wait before the next attempt.
    backoff: Duration,
    step: Step,
}

enum Step {
    WaitUntil(Duration),
    /// Like `WaitUntil`, unless somebody needs the connection sooner.
    IdleUntil(Duration),
    Attempt {
        address: String,
        started_at: Duration,
    },
}

pub struct Planner {
    endpoints: Endpoints,
    learns_addresses: bool,
    /// The least time before a ping, and the least that a ping has for its answer.
    keepalive: Duration,
    random: fastrand::Rng,
    now: Duration,
    need: Need,
    stream: Option<Stream>,
    /// That of the current stream, or of the last.
    address: String,
    search: Option<Search>,
    attempt_timeout: Duration,
    smoothed_round_trip: Duration,
    /// Why the latest stream or attempt was of no use.
    last_problem: Problem,
}

impl Planner {
    /// A silent gateway is noticed after about `silence`. All times are since any fixed moment.
    pub fn new(endpoints: Vec<String>, learns_addresses: bool, silence: Duration, seed: u64) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        Self {
            endpoints: Endpoints::new(endpoints, &mut random),
            learns_addresses,
            keepalive: silence / 2,
            random,
            now: Duration::ZERO,
            need: Need::Nothing,
            stream: None,
            address: String::new(),
            search: None,
            attempt_timeout: SHORTEST_ATTEMPT,
            smoothed_round_trip: Duration::ZERO,
            last_problem: Problem::new(Code::NoQuorum, "no gateway has answered yet; check the endpoints"),
        }
    }

    /// Comes before anything else, each time that the caller wakes.
    pub fn advance(&mut self, now: Duration, need: Need) {
        // A timer that fires late shows that this process was not running, which is no fault of the gateway's.
        let lateness = self.wake_at().map_or(Duration::ZERO, |due| now.saturating_sub(due.max(self.now)));
        let was_silent = self.is_silent();
        if let Some(stream) = &mut self.stream {
            if self.need == Need::Nothing {
                stream.quiet_since = now;
            }
            let grace = self.keepalive / 4;
            if let Some(sent_at) = stream.ping_sent_at.as_mut().filter(|_| lateness > grace && !was_silent) {
                *sent_at = now.min(*sent_at + lateness + grace);
            }
        }
        self.now = now;
        self.need = need;
    }

    /// Whether a new call would bring the next ping forward, so that [`Planner::note_call`] is wanted.
    pub fn is_relaxed(&self) -> bool {
        self.need == Need::Nothing || self.stream.as_ref().is_some_and(|stream| stream.ping_after > self.keepalive)
    }

    pub fn note_call(&mut self) {
        if let Some(stream) = &mut self.stream {
            stream.ping_after = self.keepalive;
        }
    }

    /// Takes a frame from the current stream.
    pub fn hear(&mut self, frame: &Replies) {
        let Some(stream) = &mut self.stream else { return };
        stream.quiet_since = self.now;
        if let Some(sent_at) = stream.ping_sent_at.take() {
            self.smoothed_round_trip = (3 * self.smoothed_round_trip + (self.now - sent_at)) / 4;
        }
        let is_long_wait = frame.items.is_empty() && self.need == Need::Answers;
        stream.ping_after =
            if is_long_wait { (2 * stream.ping_after).min(SLOWEST_PING.max(self.keepalive)) } else { self.keepalive };

        for body in frame.items.iter().filter(|reply| reply.id == 0).flat_map(|reply| &reply.body) {
            let listed = match body {
                reply::Body::Welcome(welcome) => {
                    stream.unavailable = None;
                    stream.gateway.clone_from(&welcome.gateway);
                    &welcome.addresses
                }
                reply::Body::Addresses(listed) => &listed.addresses,
                reply::Body::Unavailable(notice) => {
                    stream.unavailable = Some(notice.problem.clone().unwrap_or_else(|| self.last_problem.clone()));
                    continue;
                }
                reply::Body::GoAway(_) => {
                    stream.told_to_go_at.get_or_insert(self.now);
                    continue;
                }
                _ => continue,
            };
            stream.has_own_address =
                listed.contains(&self.address) && listed.iter().any(|other| *other != self.address);
            if self.learns_addresses {
                self.endpoints.learn(listed, &mut self.random);
            }
        }
    }

    /// The current stream has ended, or has been closed.
    pub fn lose_stream(&mut self, why: Problem) {
        let lasted = self.stream.take().map_or(Duration::ZERO, |stream| self.now - stream.opened_at);
        self.last_problem = retryable(why);
        if !matches!(self.search, Some(Search { step: Step::Attempt { .. }, .. })) {
            // A gateway that closes each stream at once must not be called again without a pause.
            let backoff = if lasted < FIRST_BACKOFF { FIRST_BACKOFF } else { Duration::ZERO };
            self.search = Some(self.new_search(backoff));
        }
    }

    /// Takes the first frame of the attempt's stream. Returns whether to move to it, and then to [`Planner::hear`] it.
    pub fn take_greeting(&mut self, frame: &Replies) -> bool {
        let Some(Search { step: Step::Attempt { address, started_at }, .. }) = &self.search else { return false };
        let address = address.clone();
        self.attempt_timeout = (3 * (self.now - *started_at)).clamp(SHORTEST_ATTEMPT, LONGEST_ATTEMPT);
        match frame.items.first().and_then(|reply| reply.body.as_ref()) {
            Some(reply::Body::Welcome(welcome)) if !self.is_leaving(&welcome.gateway) => {}
            Some(reply::Body::Unavailable(_)) if self.stream.is_none() || self.is_silent() => {}
            Some(reply::Body::Problem(why)) if !why.code().is_retryable() => {
                self.fail_attempt(why.clone());
                return false;
            }
            _ => {
                self.end_attempt(Outcome::Reachable);
                return false;
            }
        }

        self.endpoints.note(&address, Outcome::Reachable);
        self.address = address;
        self.smoothed_round_trip = Duration::ZERO;
        self.search = None;
        self.stream = Some(Stream {
            gateway: String::new(),
            has_own_address: false,
            opened_at: self.now,
            unavailable: None,
            told_to_go_at: None,
            quiet_since: self.now,
            ping_after: self.keepalive,
            ping_sent_at: None,
        });
        true
    }

    /// Whether this is the gateway that has asked the stream to go.
    fn is_leaving(&self, gateway: &str) -> bool {
        let is_same = |stream: &Stream| stream.told_to_go_at.is_some() && stream.gateway == gateway;
        self.stream.as_ref().is_some_and(is_same) && !self.is_silent()
    }

    /// The attempt got no greeting. A problem that is not retryable is that gateway's last word.
    pub fn fail_attempt(&mut self, why: Problem) {
        let outcome = if why.code().is_retryable() { Outcome::NoAnswer } else { Outcome::Refused(why.clone()) };
        self.last_problem = retryable(why);
        self.end_attempt(outcome);
    }

    fn end_attempt(&mut self, outcome: Outcome) {
        let (least, most) = self.backoff_range();
        let Some(search) = &mut self.search else { return };
        if let Step::Attempt { address, .. } = &search.step {
            self.endpoints.note(address, outcome);
        }
        if search.untried.is_empty() || !search.backoff.is_zero() {
            search.backoff = (2 * search.backoff).clamp(least, most);
        }
        search.step = Step::WaitUntil(self.now + search.backoff.mul_f64(self.random.f64()));
    }

    /// An unavailable gateway says how widely its streams should spread their attempts, since all of them are looking.
    fn backoff_range(&self) -> (Duration, Duration) {
        match self.stream.as_ref().and_then(|stream| stream.unavailable.as_ref()).filter(|_| !self.is_silent()) {
            Some(problem) => {
                let spread = Duration::from_millis(problem.retry_after_ms.into()).max(FIRST_BACKOFF);
                (spread, 8 * spread)
            }
            None => (FIRST_BACKOFF, LONGEST_BACKOFF),
        }
    }

    fn new_search(&mut self, backoff: Duration) -> Search {
        // Thousands of idle clients let those go first who are waiting.
        let is_idle = self.need == Need::Nothing && self.stream.is_none() && !self.address.is_empty();
        let step = match is_idle {
            true => Step::IdleUntil(self.now + 2 * LONGEST_BACKOFF.mul_f64(self.random.f64())),
            false => Step::WaitUntil(self.now + backoff.mul_f64(self.random.f64())),
        };
        Search { untried: self.round(), backoff, step }
    }

    fn round(&self) -> VecDeque<String> {
        let has_own_address = self.stream.as_ref().is_some_and(|stream| stream.has_own_address);
        let round = self.endpoints.round(&self.address).into_iter();
        round.filter(|address| !has_own_address || *address != self.address).collect()
    }

    fn ping_timeout(&self) -> Duration {
        (self.keepalive + 2 * self.smoothed_round_trip).min(GIVE_UP_AFTER.max(self.keepalive))
    }

    fn silent_at(&self) -> Option<Duration> {
        Some(self.stream.as_ref()?.ping_sent_at? + self.ping_timeout())
    }

    fn give_up_at(&self) -> Option<Duration> {
        Some(self.stream.as_ref()?.ping_sent_at? + GIVE_UP_AFTER.max(self.keepalive))
    }

    fn ping_at(&self) -> Option<Duration> {
        let stream =
            self.stream.as_ref().filter(|stream| stream.ping_sent_at.is_none() && self.need != Need::Nothing)?;
        // A gateway that cannot serve will say when it can, and its network is best left to the replicas.
        Some(stream.quiet_since + if stream.unavailable.is_some() { SLOWEST_PING } else { stream.ping_after })
    }

    pub fn is_silent(&self) -> bool {
        self.silent_at().is_some_and(|at| self.now >= at)
    }

    /// The first backoff, if another gateway is wanted.
    fn reason_to_search(&self) -> Option<Duration> {
        let Some(stream) = &self.stream else { return Some(Duration::ZERO) };
        if self.is_silent() {
            return Some(Duration::ZERO);
        }
        if let Some(told_at) = stream.told_to_go_at {
            // If they are all sending streams away, moving quickly would only go round in circles.
            let is_newcomer = told_at < stream.opened_at + LONGEST_BACKOFF;
            return Some(if is_newcomer { LONGEST_BACKOFF } else { Duration::ZERO });
        }
        stream.unavailable.is_some().then(|| self.backoff_range().0)
    }

    /// The next thing to do. Call it until there is none.
    pub fn poll(&mut self) -> Option<Action> {
        if self.give_up_at().is_some_and(|at| self.now >= at) {
            self.lose_stream(no_answer(&self.address));
            return Some(Action::GiveUp);
        }
        if self.ping_at().is_some_and(|at| self.now >= at) {
            self.stream.as_mut()?.ping_sent_at = Some(self.now);
            return Some(Action::Ping);
        }

        let Some(backoff) = self.reason_to_search() else {
            let search = self.search.take()?;
            return matches!(search.step, Step::Attempt { .. }).then_some(Action::CancelAttempt);
        };
        if self.search.is_none() {
            self.search = Some(self.new_search(backoff));
        }
        match &self.search.as_ref()?.step {
            Step::Attempt { address, started_at } if self.now >= *started_at + self.attempt_timeout => {
                self.fail_attempt(no_answer(address));
                Some(Action::CancelAttempt)
            }
            Step::WaitUntil(at) if self.now >= *at => self.start_attempt(),
            Step::IdleUntil(at) if self.now >= *at || self.need != Need::Nothing => self.start_attempt(),
            _ => None,
        }
    }

    fn start_attempt(&mut self) -> Option<Action> {
        let mut search = self.search.take()?;
        if search.untried.is_empty() {
            search.untried = self.round();
            self.attempt_timeout = (2 * self.attempt_timeout).min(LONGEST_ATTEMPT);
        }
        let address = search.untried.pop_front();
        search.step = match address.clone() {
            Some(address) => Step::Attempt { address, started_at: self.now },
            None => Step::WaitUntil(self.now + LONGEST_BACKOFF),
        };
        self.search = Some(search);
        address.map(Action::Connect)
    }

    /// When [`Planner::poll`] will next have something to do, if nothing happens meanwhile.
    pub fn wake_at(&self) -> Option<Duration> {
        let search_at = self.search.as_ref().map(|search| match &search.step {
            Step::WaitUntil(at) | Step::IdleUntil(at) => *at,
            Step::Attempt { started_at, .. } => *started_at + self.attempt_timeout,
        });
        let silent_at = self.silent_at().filter(|&at| at > self.now);
        [self.ping_at(), silent_at, self.give_up_at(), search_at].into_iter().flatten().min()
    }

    /// Why calls cannot be sent now, if they cannot. A problem that is not retryable is final.
    pub fn problem(&self) -> Option<Problem> {
        match &self.stream {
            Some(stream) => stream.unavailable.clone(),
            None => Some(self.endpoints.final_refusal().unwrap_or_else(|| self.last_problem.clone())),
        }
    }

    /// Every address that it knows, the likeliest to work first.
    pub fn addresses(&self) -> Vec<String> {
        self.endpoints.round("")
    }
}

fn no_answer(address: &str) -> Problem {
    Problem::new(Code::NoQuorum, format!("cannot reach {address}: it does not answer; check that it is running"))
}

/// One gateway's refusal is not the cluster's.
fn retryable(problem: Problem) -> Problem {
    Problem::new(Code::NoQuorum, problem.detail)
}

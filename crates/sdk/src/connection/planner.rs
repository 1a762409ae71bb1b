//! Decides when a connection pings, when it looks for another gateway, and where. Nothing here does I/O, so the
//! simulator runs it too. docs/reference/protocol states the same rules for other SDKs.

mod dials;
mod search;

use std::{collections::BTreeSet, time::Duration};

use gavel_proto::{Code, Problem, Replies, reply::Body};
use prost::Message;

use super::endpoints::Endpoints;
use dials::Dial;
pub use dials::Dials;
pub use search::AttemptId;
use search::{Attempt, Search};

/// The longest time between pings, for a client in a long wait or a gateway that is unavailable.
const SLOWEST_PING: Duration = Duration::from_secs(1);
/// The longest that a ping or a connection attempt has for its answer, unless the keepalive timeout is longer.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a caller waits for a frame before the stream is closed. Its error is due in 2 s.
const GIVE_UP_AFTER: Duration = Duration::from_millis(1900);
/// The same for a participant, which may only be too busy to read. Its heartbeats may still be getting through.
const PARTICIPANTS_GIVE_UP_AFTER: Duration = Duration::from_secs(30);
/// The longest that a provisional notice puts off a search. The gateway may not live to take it back.
const PROVISIONAL_FOR: Duration = Duration::from_millis(750);
/// An outage's backlog makes a gateway late for about as long again. No more than this is allowed for.
const LONGEST_BACKLOG: Duration = Duration::from_secs(10);
/// How long a stream must last to reset the backoff, or gateways that drop each stream would be called in a tight loop.
const STABLE_AFTER: Duration = Duration::from_secs(1);
/// The most time that a ping is given to follow a large frame over a thin link.
const MOST_PATIENCE: Duration = Duration::from_secs(96);
/// Beyond this the stream is silent, and is kept only while its gateway welcomes new ones, which are opened this often.
const BLIND_PATIENCE: Duration = Duration::from_millis(1750);
const PROBE_EVERY: Duration = Duration::from_millis(500);
/// How long that time is still given after it was last needed.
const PATIENCE_LASTS: Duration = Duration::from_secs(10);
const LONGEST_SEARCH_SPACING: Duration = Duration::from_secs(8);
/// A large frame fills a thin link's queue, so TCP may have to send a packet twice more.
const MID_FRAME_PATIENCE: Duration = Duration::from_millis(750);
const LARGE_FRAME_BYTES: usize = 64 << 10;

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
    /// Open a stream and say hello, beside any other attempts.
    Connect(AttemptId, String),
    CancelAttempt(AttemptId),
    /// Close the current stream, which is silent.
    GiveUp,
}

#[derive(Default)]
struct Stream {
    gateway: String,
    unavailable: Option<Problem>,
    unavailable_since: Duration,
    /// Until then, that is provisional.
    stay_until: Duration,
    /// Until then, the gateway may be late with the calls that were held during its outage.
    backlog_until: Duration,
    /// The mean time between attempts while its gateway's other streams are looking too, and otherwise zero.
    search_spacing: Duration,
    /// The addresses that those can reach, once the gateway has said.
    watched: Option<Vec<String>>,
    /// Their search has ended, as it does when one of them has found a gateway.
    is_hurried: bool,
    /// A silence that begins before then may be the large frame that silenced the last stream, sent again.
    young_until: Duration,
    /// Its last frame said that a large one is getting through.
    is_mid_frame: bool,
    is_told_to_go: bool,
    try_first: String,
    /// When somebody first waited after the last frame. It outlasts the wait, so that short deadlines hide no silence.
    waiting_since: Option<Duration>,
    /// How many frames in a row have been empty, with no call between them.
    empty_frames: u32,
    ping_sent_at: Option<Duration>,
    /// How long that ping was put off.
    ping_interval: Duration,
    smoothed_round_trip: Duration,
    /// When its own address was last probed, and when that last answered.
    probed_at: Duration,
    alive_at: Duration,
    /// If what answered has been restarted, only another ping makes it reset this stream.
    owes_ping: bool,
    /// As of the last poll.
    was_stalled: bool,
}

impl Stream {
    fn is_young(&self) -> bool {
        self.waiting_since.is_some_and(|since| since < self.young_until)
    }
}

pub struct Planner {
    endpoints: Endpoints,
    keepalive_timeout: Duration,
    random: fastrand::Rng,
    now: Duration,
    need: Need,
    has_calls_in_flight: bool,
    stream: Option<Stream>,
    /// The address of the current stream, or of the last, and when that opened.
    address: String,
    opened_at: Duration,
    search: Option<Search>,
    /// Those that are open, oldest first.
    attempts: Vec<(Attempt, Dial)>,
    /// One that has run out of time and holds nothing up, but is still listened to.
    straggler: Option<Attempt>,
    dials: Dials,
    last_attempt: AttemptId,
    /// How many have been made since the backoff was reset.
    attempts_made: u32,
    round_began_at: Duration,
    /// The least time that a ping has for its answer, and until when. Only a thin link makes it more than zero.
    patience: Duration,
    patient_until: Duration,
    /// The gateways that it has left in the middle of a frame, while that patience has lasted.
    stalled_gateways: BTreeSet<String>,
    has_met_silence: bool,
    /// What is added to timeouts and backoffs, because the last frame came from a congested gateway.
    slack: Duration,
    /// The shortest wait before a ping that the last frame asked for. It grows with that gateway's streams.
    ping_after: Duration,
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
            has_calls_in_flight: false,
            stream: None,
            address: String::new(),
            opened_at: Duration::ZERO,
            search: None,
            attempts: Vec::new(),
            straggler: None,
            dials: Dials::default(),
            last_attempt: AttemptId::default(),
            attempts_made: 0,
            round_began_at: Duration::ZERO,
            patience: Duration::ZERO,
            patient_until: Duration::ZERO,
            stalled_gateways: BTreeSet::new(),
            has_met_silence: false,
            slack: Duration::ZERO,
            ping_after: Duration::ZERO,
            last_failure: "no gateway has answered yet; check the endpoints".into(),
        }
    }

    /// Has it count its attempts together with those of the process's other planners.
    pub fn sharing(self, dials: Dials) -> Self {
        Self { dials, ..self }
    }

    /// Comes before anything else, each time that the caller wakes.
    pub fn advance(&mut self, now: Duration, need: Need, has_calls_in_flight: bool) {
        // A timer that fires late shows that this process was not running, so the answer may be waiting to be read.
        let grace = self.keepalive_timeout / 8;
        if let Some(due) = self.silent_at().filter(|&due| self.now < due && now > due + grace)
            && let Some(Stream { ping_sent_at: Some(sent_at), .. }) = &mut self.stream
        {
            *sent_at += now - due + grace;
        }
        self.now = now;
        self.need = need;
        self.has_calls_in_flight = has_calls_in_flight;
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
        stream.is_mid_frame = frame.is_mid_frame;
        if frame.is_mid_frame || (stream.is_young() && frame.encoded_len() >= LARGE_FRAME_BYTES) {
            stream.young_until = self.now + STABLE_AFTER;
        }
        stream.waiting_since = None;
        self.slack = (2 * Duration::from_millis(frame.frame_spacing_ms.into())).min(SLOWEST_PING);
        self.ping_after = Duration::from_millis(frame.ping_after_ms.into()).min(SLOWEST_PING);
        if let Some(sent_at) = stream.ping_sent_at.take() {
            let took = self.now - sent_at;
            stream.smoothed_round_trip = (3 * stream.smoothed_round_trip + took) / 4;
            if took > self.patience / 8 {
                self.patient_until = self.now + PATIENCE_LASTS;
            }
        }
        let is_long_wait = frame.items.is_empty() && self.need == Need::Answers;
        stream.empty_frames = if is_long_wait { stream.empty_frames + 1 } else { 0 };

        for body in frame.items.iter().filter(|reply| reply.id == 0).flat_map(|reply| &reply.body) {
            match body {
                Body::Welcome(welcome) => {
                    stream.gateway.clone_from(&welcome.gateway);
                    if stream.unavailable.take().is_some() {
                        stream.backlog_until = self.now + (self.now - stream.unavailable_since).min(LONGEST_BACKLOG);
                    }
                    self.endpoints.learn(&welcome.addresses, &mut self.random);
                }
                Body::Addresses(notice) => self.endpoints.learn(&notice.addresses, &mut self.random),
                Body::Unavailable(notice) => {
                    let was_serving = stream.unavailable.replace(notice.problem.clone().unwrap_or_default()).is_none();
                    if was_serving {
                        stream.unavailable_since = self.now;
                    }
                    let spacing = Duration::from_millis(notice.search_spacing_ms.into()).min(LONGEST_SEARCH_SPACING);
                    stream.is_hurried = !was_serving && !stream.search_spacing.is_zero() && spacing.is_zero();
                    stream.search_spacing = spacing;
                    stream.watched = notice.watched.clone().map(|watched| watched.addresses);
                    if stream.is_hurried {
                        (self.search, self.attempts_made) = (None, 0);
                    }
                    self.endpoints.learn_if_ignorant(&notice.addresses, &mut self.random);
                    if !notice.is_provisional {
                        stream.stay_until = self.now;
                    } else if was_serving {
                        stream.stay_until = self.now + PROVISIONAL_FOR;
                    }
                }
                Body::GoAway(notice) => {
                    stream.is_told_to_go = true;
                    stream.try_first.clone_from(&notice.try_first);
                }
                _ => {}
            }
        }
    }

    /// The current stream is about to be closed. Any other that serves is better, even one to the same gateway.
    pub fn retire_stream(&mut self) {
        if let Some(stream) = &mut self.stream {
            stream.is_told_to_go = true;
            stream.gateway.clear();
        }
    }

    /// The current stream has ended, or has been closed.
    pub fn lose_stream(&mut self, why: Problem) {
        self.stream = None;
        self.last_failure = why.detail;
    }

    /// The current stream is being left for its silence. A large frame on a thin link can look the same,
    /// and would be sent again for ever. So the timeout backs off, as TCP's does.
    fn note_silence(&mut self) {
        if let Some(stream) = self.stream.as_ref().filter(|stream| stream.is_young() && stream.unavailable.is_none()) {
            self.stalled_gateways.extend(stream.is_mid_frame.then(|| stream.gateway.clone()));
            self.patience = (4 * self.patience).max(self.keepalive_timeout * 3 / 2).min(MOST_PATIENCE);
            self.patient_until = self.now + PATIENCE_LASTS;
        }
    }

    fn longest_timeout(&self) -> Duration {
        LONGEST_TIMEOUT.max(self.keepalive_timeout)
    }

    fn ping_interval(&self, stream: &Stream) -> Duration {
        // A gateway that cannot serve will say when it can, and its network is best left to the replicas.
        let doublings = if stream.unavailable.is_some() { u32::MAX } else { stream.empty_frames };
        doubled(self.keepalive_timeout / 2, doublings, SLOWEST_PING).max(self.ping_after)
    }

    fn ping_at(&self) -> Option<Duration> {
        let stream = self.stream.as_ref().filter(|stream| stream.ping_sent_at.is_none())?;
        Some(stream.waiting_since? + self.ping_interval(stream))
    }

    /// In an outage and just after it, a stream has until it is overdue: the other gateways are no better off.
    fn silent_at(&self) -> Option<Duration> {
        let stream = self.stream.as_ref()?;
        let timeout = self.keepalive_timeout / 2 + self.slack + 2 * stream.smoothed_round_trip;
        let excused_until = if stream.unavailable.is_some() { Duration::MAX } else { stream.backlog_until };
        Some(self.ping_due_at(timeout.min(self.longest_timeout()))?.max(excused_until).min(self.error_due_at()?))
    }

    /// When the ping has had `timeout` for its answer, and any patience that needs no sign of life.
    fn ping_due_at(&self, timeout: Duration) -> Option<Duration> {
        let stream = self.stream.as_ref()?;
        let least = if stream.is_mid_frame { MID_FRAME_PATIENCE } else { Duration::ZERO };
        Some(stream.ping_sent_at? + timeout.max(least).max(self.patience.min(BLIND_PATIENCE)))
    }

    fn patience_ends_at(&self) -> Option<Duration> {
        let stream = self.stream.as_ref()?;
        Some((stream.ping_sent_at? + self.patience).min(stream.alive_at + BLIND_PATIENCE))
    }

    /// Whether the stream is silent, but may yet get a large frame through.
    fn is_stalled(&self) -> bool {
        self.is_silent() && !self.is_due(self.patience_ends_at())
    }

    fn probe_at(&self) -> Option<Duration> {
        let is_probing = self.patience > BLIND_PATIENCE && (self.search.is_none() || self.is_stalled());
        let stream = self.stream.as_ref().filter(|_| is_probing)?;
        Some((stream.ping_sent_at? + PROBE_EVERY / 2).max(stream.probed_at + PROBE_EVERY))
    }

    fn overdue_at(&self) -> Option<Duration> {
        self.error_due_at().max(self.patience_ends_at())
    }

    /// A ping that was put off has that much less time, so that a call's error is no later.
    fn error_due_at(&self) -> Option<Duration> {
        let stream = self.stream.as_ref()?;
        let is_owed_nothing = stream.unavailable.is_some() && !self.has_calls_in_flight;
        let put_off = if is_owed_nothing { Duration::ZERO } else { stream.ping_interval };
        self.ping_due_at(GIVE_UP_AFTER.max(self.keepalive_timeout * 3 / 2) - put_off)
    }

    fn give_up_at(&self) -> Option<Duration> {
        let owes_no_error = self.need == Need::Deliveries && !self.has_calls_in_flight;
        let least = if owes_no_error { PARTICIPANTS_GIVE_UP_AFTER } else { Duration::ZERO };
        Some(self.overdue_at()?.max(self.stream.as_ref()?.ping_sent_at? + least))
    }

    fn is_due(&self, at: Option<Duration>) -> bool {
        at.is_some_and(|at| self.now >= at)
    }

    pub fn is_silent(&self) -> bool {
        self.is_due(self.silent_at())
    }

    fn wants_another_gateway(&self) -> bool {
        let Some(stream) = &self.stream else { return true };
        let may_leave = stream.unavailable.is_some() && self.now >= stream.stay_until;
        let may_serve_elsewhere = may_leave && self.endpoints.may_lead_elsewhere(&self.address);
        self.is_silent() || stream.is_told_to_go || may_serve_elsewhere
    }

    /// The next thing to do. Call it until there is none.
    pub fn poll(&mut self) -> Option<Action> {
        if let Some(stream) = self.stream.as_mut().filter(|_| self.need != Need::Nothing) {
            stream.waiting_since.get_or_insert(self.now);
        }
        self.has_met_silence |= self.is_silent();
        let is_stalled = self.is_stalled();
        if self.stream.as_mut().is_some_and(|it| std::mem::replace(&mut it.was_stalled, is_stalled)) && !is_stalled {
            // The gateways that it has been passing over will do now.
            (self.search, self.attempts_made) = (None, 0);
        }
        if self.is_due(self.give_up_at()) {
            self.note_silence();
            self.lose_stream(no_answer(&self.address));
            return Some(Action::GiveUp);
        }
        if self.is_due(self.ping_at()) {
            if self.now > self.patient_until {
                self.patience = Duration::ZERO;
                self.stalled_gateways.clear();
            }
            let interval = self.ping_interval(self.stream.as_ref()?);
            let stream = self.stream.as_mut()?;
            (stream.ping_sent_at, stream.ping_interval) = (Some(self.now), interval);
            return Some(Action::Ping);
        }
        if self.stream.as_mut().is_some_and(|stream| std::mem::take(&mut stream.owes_ping)) {
            return Some(Action::Ping);
        }
        self.tend_attempts()
    }

    /// When [`Planner::poll`] will next have something to do, if nothing happens meanwhile.
    pub fn wake_at(&self) -> Option<Duration> {
        let stay_until = self.stream.as_ref().map(|stream| stream.stay_until);
        let stalled_until = self.patience_ends_at().filter(|_| self.is_stalled());
        let changes = [self.silent_at(), self.overdue_at(), stay_until, stalled_until];
        let changes = changes.into_iter().flatten().filter(|&at| at > self.now);
        let steps = [self.ping_at(), self.give_up_at(), self.probe_at()];
        let of_search =
            [self.attempt_expires_at(), self.straggler_expires_at(), self.next_attempt_at(), self.unwatched_at()];
        steps.into_iter().chain(of_search).flatten().chain(changes).min()
    }

    /// Why calls cannot be sent now, if they cannot. A problem that is not retryable is final.
    pub fn problem(&self) -> Option<Problem> {
        match &self.stream {
            Some(stream) => stream.unavailable.clone(),
            None => self.endpoints.general_refusal().or_else(|| Some(Problem::new(Code::NoQuorum, &self.last_failure))),
        }
    }

    /// Whether to ask, in a `Hello`, for large frames in pieces. One of them may have been that silence.
    pub fn has_met_silence(&self) -> bool {
        self.has_met_silence
    }

    /// Whether to offer, in a `Hello`, to take part in a shared search.
    pub fn can_share_search(&self) -> bool {
        self.endpoints.may_have_several()
    }

    /// Whether every address that it was given has last answered as a drill does.
    pub fn was_given_only_drills(&self) -> bool {
        self.endpoints.are_all_drills()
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

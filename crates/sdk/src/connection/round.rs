//! What a search knows of each endpoint, and so which to dial next.

use std::time::Duration;

use gavel_proto::{Code, Problem};
use tokio::time::Instant;

use super::{Endpoint, addresses::Choice, dial};

pub(super) const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// Pauses grow until the whole round takes this long for each endpoint.
const PAUSE_PER_ENDPOINT: Duration = Duration::from_millis(400);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// While a dial is waiting, its replica will probably be the first to know, so every pause is the longest and this more.
const EXTRA_PAUSE: Duration = Duration::from_secs(1);
/// No pause or head start keeps an endpoint waiting for longer, which leaves a client within 5 s of service.
const LONGEST_HOLD_UP: Duration = Duration::from_secs(4);

pub(super) struct Round {
    stops: Vec<Stop>,
    /// The place after the one that was last dialled.
    next: usize,
    /// Whether the last dial to be given a head start was to a spare.
    is_spare_ahead: bool,
    begins_at: Instant,
    /// Those that were passed over until then have not been held up.
    last_wait_ended_at: Instant,
}

struct Stop {
    choice: Choice,
    state: State,
    problem: Option<Problem>,
    /// Before it is dialled again.
    pause: Duration,
}

enum State {
    /// `spread` stretches or shrinks its pause.
    Free {
        since: Instant,
        spread: f64,
    },
    Dialling {
        holds_up_others: bool,
    },
    /// Its replica has kept the stream, and will say when any of these can serve.
    Waiting {
        stalled: Vec<String>,
    },
}

impl Round {
    pub(super) fn new(choices: Vec<Choice>) -> Self {
        let now = Instant::now();
        let stop = |choice: Choice| Stop {
            state: State::Free { since: now, spread: 0.0 },
            problem: None,
            pause: Duration::ZERO,
            choice,
        };
        Self {
            stops: choices.into_iter().map(stop).collect(),
            next: 0,
            is_spare_ahead: false,
            begins_at: now,
            last_wait_ended_at: now,
        }
    }

    pub(super) fn hold_back(&mut self, pause: Duration) {
        self.begins_at += pause;
    }

    pub(super) fn endpoint(&self, place: usize) -> &Endpoint {
        &self.stops[place].choice.endpoint
    }

    pub(super) fn place_of(&self, endpoint: &Endpoint) -> Option<usize> {
        self.stops.iter().position(|stop| stop.choice.endpoint.address() == endpoint.address())
    }

    fn stalled(&self) -> impl Iterator<Item = &String> {
        self.stops.iter().flat_map(|stop| if let State::Waiting { stalled } = &stop.state { &stalled[..] } else { &[] })
    }

    fn is_waiting(&self) -> bool {
        self.stalled().next().is_some()
    }

    /// Long pauses leave no time for the head starts of those that are probably still down.
    fn is_probe(&self, stop: &Stop) -> bool {
        self.is_waiting() && stop.problem.as_ref().is_some_and(dial::is_unreachable)
    }

    /// When the endpoint may be dialled. Unless the way `is_clear` of head starts, only a probe may be,
    /// or a first choice that is behind a spare, or one that has been held up for too long.
    fn due_at(&self, stop: &Stop, is_clear: bool) -> Option<Instant> {
        let State::Free { since, spread } = stop.state else { return None };
        let may_pass = is_clear || self.is_probe(stop) || (self.is_spare_ahead && !stop.choice.is_spare);
        let is_wanted = self.stalled().all(|address| address != stop.choice.endpoint.address());
        let due_at = match stop.problem {
            _ if !may_pass => since.max(self.last_wait_ended_at) + LONGEST_HOLD_UP,
            Some(_) if self.is_waiting() => since + LONGEST_PAUSE.mul_f64(spread) + EXTRA_PAUSE,
            _ => since + stop.pause.mul_f64(spread),
        };
        is_wanted.then(|| due_at.max(self.begins_at))
    }

    pub(super) fn next_due(&self, is_clear: bool) -> Option<Instant> {
        self.stops.iter().filter_map(|stop| self.due_at(stop, is_clear)).min()
    }

    /// The next place that is due, which now counts as being dialled.
    pub(super) fn take_due(&mut self, is_clear: bool) -> Option<usize> {
        let (now, count) = (Instant::now(), self.stops.len());
        let is_due = |place: &usize| self.due_at(&self.stops[*place], is_clear).is_some_and(|at| at <= now);
        let place = (self.next..count).chain(0..self.next).find(is_due)?;
        let is_spare = self.stops[place].choice.is_spare;
        let goes_with_next = is_spare && self.stops.get(place + 1).is_some_and(|next| !next.choice.is_spare);
        let holds_up_others = !goes_with_next && !self.is_probe(&self.stops[place]);
        if holds_up_others {
            self.is_spare_ahead = is_spare;
        }
        (self.stops[place].state, self.next) = (State::Dialling { holds_up_others }, place + 1);
        Some(place)
    }

    pub(super) fn held_up_others(&self, place: usize) -> bool {
        matches!(self.stops[place].state, State::Dialling { holds_up_others: true })
    }

    pub(super) fn note_failure(&mut self, place: usize, problem: Problem) {
        let longest = (PAUSE_PER_ENDPOINT * self.stops.len() as u32).min(LONGEST_PAUSE);
        let stop = &mut self.stops[place];
        if matches!(stop.state, State::Waiting { .. }) {
            self.last_wait_ended_at = Instant::now();
        }
        stop.state = State::Free { since: Instant::now(), spread: 0.5 + fastrand::f64() };
        (stop.problem, stop.pause) = (Some(problem), (stop.pause * 2).clamp(FIRST_PAUSE, longest));
    }

    /// Whether to keep the stream. An address that is not its replica's own may lead to another replica next time.
    /// And each wait costs its replica reminders, so one that another speaks for in full is not kept.
    pub(super) fn note_wait(&mut self, place: usize, why: Problem, stalled: Vec<String>) -> bool {
        let covers = |(other, stop): (usize, &Stop)| {
            other != place
                && matches!(&stop.state, State::Waiting { stalled: theirs } if stalled.iter().all(|it| theirs.contains(it)))
        };
        let is_own = stalled.first().is_some_and(|own| own == self.endpoint(place).address());
        let stays = is_own && !self.stops.iter().enumerate().any(covers);
        if stays {
            let stop = &mut self.stops[place];
            (stop.problem, stop.state) = (Some(why), State::Waiting { stalled });
        } else {
            self.note_failure(place, why);
        }
        stays
    }

    /// Hope beats a refusal for good, and a replica's own account says more than a failure to reach one.
    /// A spare that could not be reached gives no hope.
    /// But a token that most replicas refuse is bad, and must not be tried for as long as another is down.
    pub(super) fn most_telling(&self) -> Problem {
        let unheard = self.stops.iter().filter(|stop| stop.problem.is_none());
        let heard = self.stops.iter().filter_map(|stop| {
            stop.problem.as_ref().filter(|problem| !(stop.choice.is_spare && dial::is_unreachable(problem)))
        });
        let counted = heard.clone().count() + unheard.clone().count();
        if let Some(denial) = heard.clone().filter(|problem| problem.code() == Code::Unauthenticated).nth(counted / 2) {
            return denial.clone();
        }
        let silence = unheard.map(|stop| dial::silent(&stop.choice.endpoint)).next();
        let telling = |problem: &&Problem| (problem.code().is_retryable(), !dial::is_unreachable(problem));
        silence.iter().chain(heard).max_by_key(telling).expect("there is a first choice").clone()
    }
}

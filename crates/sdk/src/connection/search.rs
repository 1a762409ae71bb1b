//! Looks for a replica that will take a stream.

use std::{collections::VecDeque, pin::pin, time::Duration};

use gavel_proto::{Code, Hello, Problem};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};
use tokio_util::sync::CancellationToken;

use super::{
    Endpoint,
    addresses::Choice,
    dial::{self, Failure, Stream},
};

pub(super) const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// A dial that is slow is joined by another, and not given up until this long has passed.
const DIAL_WITHIN: Duration = Duration::from_secs(4);
const LONGEST_HEAD_START: Duration = Duration::from_secs(2);
const MOST_EXCUSES: u32 = 4;

/// A process with thousands of connections starts their searches a few at a time. Started together, they would share
/// its processor, and all finish last.
static TURNS: Semaphore = Semaphore::const_new(32);
const LONGEST_TURN: Duration = Duration::from_millis(50);
/// Turns go slowly when dials meet silence, and never come back from a runtime that is not being run.
const LONGEST_WAIT_FOR_TURN: Duration = Duration::from_secs(2);

/// Nothing, if it was called off before it began.
type Dialled = Option<Result<Stream, Failure>>;

pub(super) struct Found {
    pub(super) endpoint: Endpoint,
    pub(super) stream: Stream,
}

/// Dials the endpoints in order, the next whenever a dial has failed or is slow. Dropping it ends every dial.
pub(super) struct Search {
    choices: Vec<Choice>,
    hello: Hello,
    /// The endpoints that have no dial, each with the pause that it has earned.
    due: VecDeque<(usize, Duration)>,
    dials: JoinSet<(usize, Duration, Dialled)>,
    problems: Vec<Option<Problem>>,
    /// It doubles, since slow dials are more often a crowd than several dead replicas.
    head_start: Duration,
    /// When the next dial starts, whether it is waiting for a turn or for an earlier dial.
    dial_at: Instant,
    excuses: u32,
    /// A replica has asked that none be dialled before this.
    rest_until: Option<Instant>,
    /// Calls off the dials that are still in their pauses.
    pausing: CancellationToken,
}

impl Search {
    pub(super) fn new(choices: Vec<Choice>, hello: Hello, head_start: Duration) -> Self {
        Self {
            due: (0..choices.len()).map(|place| (place, Duration::ZERO)).collect(),
            problems: vec![None; choices.len()],
            dials: JoinSet::new(),
            dial_at: Instant::now() + LONGEST_WAIT_FOR_TURN,
            excuses: 0,
            rest_until: None,
            pausing: CancellationToken::new(),
            choices,
            hello,
            head_start,
        }
    }

    /// Waits for a dial to end. An error is the best account so far, and the search goes on.
    /// Nothing is lost if the future is dropped.
    pub(super) async fn next(&mut self) -> Result<Found, Problem> {
        if self.dials.is_empty() {
            if let Some(until) = self.rest_until {
                sleep_until(until).await;
            }
            let turn = timeout_at(self.dial_at, TURNS.acquire()).await;
            self.dial_next(turn.ok().map(|turn| turn.expect("it is never closed")));
        }
        loop {
            let Ok(joined) = timeout_at(self.dial_at, self.dials.join_next()).await else {
                self.note_slow_dial();
                continue;
            };
            match joined.expect("a dial is in flight") {
                Ok((place, _, Some(Ok(stream)))) => {
                    return Ok(Found { endpoint: self.choices[place].endpoint.clone(), stream });
                }
                Ok((place, pause, Some(Err(Failure { problem, rest })))) => {
                    self.problems[place] = Some(problem);
                    self.due.push_back((place, (pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE)));
                    if !rest.is_zero() {
                        self.dial_at = Instant::now() + rest.mul_f64(0.5 + fastrand::f64());
                        self.rest_until = Some(self.dial_at);
                        std::mem::take(&mut self.pausing).cancel();
                    } else if self.rest_until.is_none() && !self.goes_with_next(place) {
                        self.dial_next(None);
                    }
                    return Err(self.most_telling());
                }
                Ok((place, pause, None)) => {
                    self.due.push_front((place, pause));
                    return Err(self.most_telling());
                }
                Err(crash) if crash.is_panic() => std::panic::resume_unwind(crash.into_panic()),
                Err(_runtime_is_ending) => std::future::pending().await,
            }
        }
    }

    fn note_slow_dial(&mut self) {
        // If it was this process that was slow, the answer may be waiting for its turn.
        if self.dial_at.elapsed() > self.head_start / 8 && self.excuses < MOST_EXCUSES {
            self.excuses += 1;
            self.dial_at = Instant::now() + self.head_start;
        } else {
            self.head_start = (self.head_start * 2).min(LONGEST_HEAD_START);
            self.dial_next(None);
        }
    }

    /// A spare gets no head start over a first choice.
    fn goes_with_next(&self, place: usize) -> bool {
        self.choices[place].is_spare && self.choices.get(place + 1).is_some_and(|next| !next.is_spare)
    }

    fn dial_next(&mut self, mut turn: Option<SemaphorePermit<'static>>) {
        let has_rested = self.rest_until.take().is_some();
        (self.dial_at, self.excuses) = (Instant::now() + self.head_start, 0);
        while let Some((place, pause)) = self.due.pop_front() {
            let (endpoint, hello, turn) = (self.choices[place].endpoint.clone(), self.hello.clone(), turn.take());
            let pausing = self.pausing.clone();
            self.dials.spawn(async move {
                let mut dial = pin!(dial_after(pause, pausing, &endpoint, hello));
                let within_turn = timeout(LONGEST_TURN, &mut dial).await;
                drop(turn);
                (place, pause, if let Ok(dialled) = within_turn { dialled } else { dial.await })
            });
            // A rest leaves no time for the head starts of those that are probably still down.
            let is_hopeless = has_rested && self.problems[place].as_ref().is_some_and(dial::is_unreachable);
            if !(is_hopeless || self.goes_with_next(place)) {
                break;
            }
        }
    }

    /// Hope beats a refusal for good, and a replica's own account says more than a failure to reach one.
    /// A spare that could not be reached gives no hope.
    /// But a token that most replicas refuse is bad, and must not be tried for as long as another is down.
    fn most_telling(&self) -> Problem {
        let unheard = self.problems.iter().position(Option::is_none).map(|at| dial::silent(&self.choices[at].endpoint));
        let heard = self.choices.iter().zip(&self.problems).filter_map(|(choice, problem)| {
            problem.as_ref().filter(|problem| !(choice.is_spare && dial::is_unreachable(problem)))
        });
        let counted = heard.clone().count() + self.problems.iter().filter(|problem| problem.is_none()).count();
        if let Some(denial) = heard.clone().filter(|problem| problem.code() == Code::Unauthenticated).nth(counted / 2) {
            return denial.clone();
        }
        let telling = |problem: &&Problem| (problem.code().is_retryable(), !dial::is_unreachable(problem));
        unheard.iter().chain(heard).max_by_key(telling).expect("there is a first choice").clone()
    }
}

async fn dial_after(pause: Duration, pausing: CancellationToken, endpoint: &Endpoint, hello: Hello) -> Dialled {
    if !pause.is_zero() {
        pausing.run_until_cancelled(sleep(pause.mul_f64(0.5 + fastrand::f64()))).await?;
    }
    let dialled = timeout(DIAL_WITHIN, dial::dial(endpoint, hello)).await;
    Some(dialled.unwrap_or_else(|_| Err(dial::silent(endpoint).into())))
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use tokio::runtime::{Builder, Runtime};

    use super::*;
    use crate::Credentials;

    fn search(address: &str) -> Search {
        let endpoint = Endpoint::new(address, None, &Credentials::default()).unwrap();
        Search::new(vec![Choice { endpoint, is_spare: false }], Hello::default(), LONGEST_HEAD_START)
    }

    fn runtime() -> Runtime {
        Builder::new_current_thread().enable_all().build().unwrap()
    }

    /// A rest can take 2.6 s, and a majority may be back the moment that it begins.
    #[test]
    fn after_a_rest_replicas_that_were_silent_hold_up_no_other() {
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [first, second] = listeners.each_ref().map(|silent| silent.local_addr().unwrap().to_string());
        let choices = [&first, &second, "127.0.0.1:1"].into_iter().flat_map(|address| search(address).choices);
        let mut search = Search::new(choices.collect(), Hello::default(), LONGEST_HEAD_START);
        search.problems = search.choices.iter().map(|choice| Some(dial::silent(&choice.endpoint))).collect();
        search.problems[2] = Some(Problem::new(Code::NoQuorum, "it has no majority"));
        search.rest_until = Some(Instant::now());
        let dialled = runtime().block_on(async {
            // With no turn, because the other test counts them.
            search.dial_next(None);
            timeout(Duration::from_millis(2400), search.next()).await
        });
        assert!(dialled.is_ok(), "the one that answered must be dialled within what is left of 5 s");
    }

    /// As in a program that gives each thread a runtime, and runs it only during a call.
    #[test]
    fn runtimes_that_stand_still_cannot_keep_every_turn() {
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        let park = |_| {
            let (runtime, mut search) = (runtime(), search(&silent.local_addr().unwrap().to_string()));
            runtime.block_on(async {
                tokio::select! { biased; _ = search.next() => {}, () = async {} => {} }
            });
            (search, runtime)
        };
        let _parked = Vec::from_iter((0..TURNS.available_permits()).map(park));
        assert_eq!(TURNS.available_permits(), 0);
        let dialled = runtime().block_on(async { timeout(Duration::from_secs(5), search("127.0.0.1:1").next()).await });
        assert!(dialled.is_ok(), "it must dial within 5 s");
    }
}

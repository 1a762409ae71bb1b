//! Looks for a replica that will take a stream.

use std::{mem, pin::pin, time::Duration};

use gavel_proto::{Hello, Problem};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    task::JoinSet,
    time::{Instant, sleep_until, timeout, timeout_at},
};

use super::{
    Endpoint,
    addresses::Choice,
    dial::{self, Answer, Stream, Wait},
    round::Round,
};

/// A dial that is slow is joined by another, and not given up until it has heard nothing for this long.
const DIAL_WITHIN: Duration = Duration::from_secs(4);
const LONGEST_HEAD_START: Duration = Duration::from_secs(2);
const MOST_EXCUSES: u32 = 4;

/// A process with thousands of connections starts their searches a few at a time. Started together, they would share
/// its processor, and all finish last.
static TURNS: Semaphore = Semaphore::const_new(32);
const LONGEST_TURN: Duration = Duration::from_millis(50);
/// Turns go slowly when dials meet silence, and never come back from a runtime that is not being run.
const LONGEST_WAIT_FOR_TURN: Duration = Duration::from_secs(2);

type Turn = Option<SemaphorePermit<'static>>;

pub(super) struct Found {
    pub(super) endpoint: Endpoint,
    pub(super) stream: Stream,
}

/// Dials the endpoints in order, the next whenever a dial has failed or is slow. Dropping it ends every dial.
pub(super) struct Search {
    round: Round,
    hello: Hello,
    dials: JoinSet<(usize, Result<Answer, Problem>)>,
    /// It doubles, since slow dials are more often a crowd than several dead replicas.
    head_start: Duration,
    /// Until when the next dial waits, for a turn or for an earlier dial.
    held_until: Option<Instant>,
    has_begun: bool,
    /// It is one of a crowd, and has yet to find a replica that cannot be reached.
    must_stand_back: bool,
    excuses: u32,
}

impl Search {
    pub(super) fn new(choices: Vec<Choice>, hello: Hello, head_start: Duration, is_in_crowd: bool) -> Self {
        Self {
            round: Round::new(choices),
            dials: JoinSet::new(),
            held_until: Some(Instant::now() + LONGEST_WAIT_FOR_TURN),
            has_begun: false,
            must_stand_back: is_in_crowd,
            excuses: 0,
            hello,
            head_start,
        }
    }

    /// Meanwhile, it still hears a stream that is waiting.
    pub(super) fn begin_after(&mut self, pause: Duration) {
        self.round.hold_back(pause);
    }

    /// Takes a stream that was in use as a dial that has been told to wait.
    pub(super) fn wait_at(&mut self, endpoint: &Endpoint, wait: Wait) {
        if let Some(place) = self.round.place_of(endpoint) {
            self.take_wait(place, wait);
        }
    }

    /// Waits for a dial to be answered or to fail. An error is the best account so far, and the search goes on.
    /// Nothing is lost if the future is dropped.
    pub(super) async fn next(&mut self) -> Result<Found, Problem> {
        let mut turn = None;
        if let Some(by) = self.held_until.filter(|_| !self.has_begun) {
            turn = timeout_at(by, TURNS.acquire()).await.ok().map(|turn| turn.expect("it is never closed"));
            (self.has_begun, self.held_until) = (true, None);
        }
        let (place, answer) = loop {
            self.start_dials(turn.take());
            let wake_at = self.held_until.into_iter().chain(self.round.next_due(self.held_until.is_none())).min();
            tokio::select! {
                biased;
                Some(joined) = self.dials.join_next() => match joined {
                    Ok(dialled) => break dialled,
                    Err(crash) if crash.is_panic() => std::panic::resume_unwind(crash.into_panic()),
                    Err(_runtime_is_ending) => std::future::pending().await,
                },
                () = sleep_until(wake_at.unwrap_or_else(|| Instant::now() + DIAL_WITHIN)) => self.note_time(),
            }
        };
        if self.round.held_up_others(place) {
            // Several are down, so the crowd is that much larger, and those that are left are fewer.
            let stands_back = answer.as_ref().is_err_and(dial::is_unreachable) && mem::take(&mut self.must_stand_back);
            self.held_until = stands_back.then(|| Instant::now() + self.head_start.mul_f64(0.5 + fastrand::f64()));
        }
        match answer {
            Ok(Answer::Welcome(stream)) => return Ok(Found { endpoint: self.round.endpoint(place).clone(), stream }),
            Ok(Answer::Wait(wait)) => self.take_wait(place, wait),
            Err(problem) => self.round.note_failure(place, problem),
        }
        Err(self.round.most_telling())
    }

    fn take_wait(&mut self, place: usize, Wait { wire, why, stalled }: Wait) {
        if self.round.note_wait(place, why, stalled) {
            let endpoint = self.round.endpoint(place).clone();
            self.spawn(place, None, async move { dial::next_answer(&endpoint, wire).await });
        }
    }

    fn note_time(&mut self) {
        let Some(ended) = self.held_until.take_if(|until| *until <= Instant::now()) else { return };
        // If it was this process that was slow, the answer may be waiting for its turn.
        if ended.elapsed() > self.head_start / 8 && self.excuses < MOST_EXCUSES {
            self.excuses += 1;
            self.held_until = Some(Instant::now() + self.head_start);
        } else {
            self.head_start = (self.head_start * 2).min(LONGEST_HEAD_START);
        }
    }

    fn start_dials(&mut self, mut turn: Turn) {
        while let Some(place) = self.round.take_due(self.held_until.is_none()) {
            if self.round.held_up_others(place) {
                (self.held_until, self.excuses) = (Some(Instant::now() + self.head_start), 0);
            }
            let (endpoint, hello) = (self.round.endpoint(place).clone(), self.hello.clone());
            self.spawn(place, turn.take(), async move { dial::dial(&endpoint, hello).await });
        }
    }

    fn spawn(
        &mut self,
        place: usize,
        turn: Turn,
        dial: impl Future<Output = Result<Answer, Problem>> + Send + 'static,
    ) {
        let endpoint = self.round.endpoint(place).clone();
        self.dials.spawn(async move {
            let mut dial = pin!(timeout(DIAL_WITHIN, dial));
            let within_turn = timeout(LONGEST_TURN, &mut dial).await;
            drop(turn);
            let answer = if let Ok(answer) = within_turn { answer } else { dial.await };
            (place, answer.unwrap_or_else(|_| Err(dial::silent(&endpoint))))
        });
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use tokio::runtime::{Builder, Runtime};

    use super::*;
    use crate::Credentials;

    fn search(address: &str) -> Search {
        let endpoint = Endpoint::new(address, None, &Credentials::default()).unwrap();
        Search::new(vec![Choice { endpoint, is_spare: false }], Hello::default(), LONGEST_HEAD_START, false)
    }

    fn runtime() -> Runtime {
        Builder::new_current_thread().enable_all().build().unwrap()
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

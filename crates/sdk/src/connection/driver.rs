//! The task that listens to a replica, and moves to another when it fails.

use std::{pin::pin, sync::Arc, time::Duration};

use gavel_proto::{Code, Hello, Leave, PROTOCOL_VERSION, Problem, Replies, Welcome, reply};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::{
    Endpoint, Options, Tap,
    addresses::Addresses,
    dial::{self, Stream, Wait},
    patience::Patience,
    round::FIRST_PAUSE,
    search::{Found, Search},
    switchboard::{Attention, Switchboard, moving},
};

/// How long a move that is not urgent waits for a moment with no call in flight.
const MOVE_WITHIN: Duration = Duration::from_millis(300);
/// A connection that nobody is waiting for lets the others go first, for up to this long.
const IDLE_REDIAL_WITHIN: Duration = Duration::from_secs(3);
const GRACE: Duration = Duration::from_millis(5);
const LINGER: Duration = Duration::from_secs(30);
/// Connections that cannot reach the replica with room would otherwise be passed to and fro among the rest for ever.
const MOST_BLIND_MOVES: u32 = 3;

pub(super) struct Driver {
    options: Options,
    addresses: Addresses,
    board: Arc<Switchboard>,
    patience: Patience,
    /// How many times running it has been sent to an address that it was not given, and has not got there.
    blind_moves: u32,
}

/// Why a stream was left, and how far the search for the next had got by then.
struct Parting {
    why: Problem,
    next: Next,
}

enum Next {
    /// The replica is well, and would only like the stream to go to this address.
    Suggested(String),
    Unsought,
    /// No replica is known to serve, and the stream may be kept until one does.
    Stalled(Vec<String>),
    Sought(Search),
    Found(Box<Found>),
}

impl From<Problem> for Parting {
    fn from(why: Problem) -> Self {
        Self { why, next: Next::Unsought }
    }
}

impl Driver {
    pub(super) fn new(options: Options, board: Arc<Switchboard>) -> Result<Self, Problem> {
        let parse = |address: &String| Endpoint::new(address, options.local_address, &options.credentials);
        let endpoints = options.endpoints.iter().map(parse).collect::<Result<Vec<_>, _>>()?;
        if endpoints.is_empty() {
            return Err(Problem::new(Code::Invalid, "no endpoints were given; name at least one replica"));
        }
        let addresses = Addresses::new(endpoints);
        board.endpoints.send_replace(addresses.best());
        let patience = Patience::new(options.patience);
        Ok(Self { options, addresses, board, patience, blind_moves: 0 })
    }

    pub(super) async fn run(mut self) {
        // One for each replica, so that moving twice in one election does not close the stream to the old leader.
        let mut lingering = foldhash::HashMap::default();
        let (mut next, mut wait) = (Next::Unsought, None);
        loop {
            let mut stream = self.connect(next, wait.take()).await;
            let since = Instant::now();
            let parting = self.listen(&mut stream).await;
            tracing::debug!(problem = %parting.why, "moving to another replica");
            let is_wanted = self.board.has_calls() || self.board.has_participants();
            self.board.disconnected(parting.why.clone());
            next = parting.next;
            let mut reader = None;
            match &next {
                Next::Suggested(_) => drop(stream),
                Next::Stalled(stalled) => {
                    wait = Some(Wait { wire: stream.wire, why: parting.why, stalled: stalled.clone() })
                }
                _ => reader = self.keep_reading(stream),
            }
            lingering.insert(self.in_use().address().to_owned(), reader);
            if since.elapsed() < FIRST_PAUSE {
                sleep(FIRST_PAUSE).await;
            }
            if !is_wanted && matches!(next, Next::Unsought | Next::Stalled(_)) {
                let _ = timeout(IDLE_REDIAL_WITHIN.mul_f64(fastrand::f64()), self.board.wanted.notified()).await;
            }
        }
    }

    fn in_use(&self) -> &Endpoint {
        self.addresses.in_use()
    }

    fn learn(&mut self, welcome: &Welcome) {
        if !self.options.fixed_endpoints {
            let parse =
                |address: &str| Endpoint::new(address, self.options.local_address, &self.options.credentials).ok();
            self.addresses.learn(&welcome.addresses, parse);
            self.board.endpoints.send_replace(self.addresses.best());
        }
    }

    /// A replica that was given up may only have been slow, and what it sends is committed work. If it has been
    /// deposed meanwhile, the participant's fence rejects it and counts it.
    fn keep_reading(&self, mut stream: Stream) -> Option<AbortOnDropHandle<()>> {
        let (board, tap) = (self.board.clone(), self.options.tap.clone());
        let until = Instant::now() + LINGER;
        let read = async move {
            while let Ok(Ok(Some(frame))) = timeout_at(until, stream.wire.replies.message()).await {
                observe(&tap, &frame);
                board.route_late(frame.items);
            }
        };
        self.board.has_participants().then(|| AbortOnDropHandle::new(tokio::spawn(read)))
    }

    fn search(&self, aim: Option<&str>) -> Search {
        let choices = self.addresses.order(aim);
        // A replica lists the others before it sends anyone to them.
        let has_choice = choices.len() > 1 || !self.options.fixed_endpoints;
        let hello = Hello {
            protocol_version: PROTOCOL_VERSION,
            cluster: self.options.cluster.clone().unwrap_or_default(),
            leader_only: self.options.leader_only,
            movable: has_choice && !self.options.leader_only && self.blind_moves < MOST_BLIND_MOVES,
        };
        Search::new(choices, hello, self.patience.head_start(), self.patience.is_in_crowd())
    }

    async fn connect(&mut self, next: Next, wait: Option<Wait>) -> Stream {
        let aim = if let Next::Suggested(address) = &next { Some(address.clone()) } else { None };
        let is_blind = aim.as_ref().is_some_and(|aim| !self.addresses.was_given(aim));
        self.blind_moves = if is_blind { self.blind_moves + 1 } else { 0 };
        let Found { endpoint, stream } = match next {
            Next::Suggested(_) | Next::Unsought | Next::Stalled(_) => {
                let mut search = self.search(aim.as_deref());
                if aim.is_none() {
                    search.begin_after(self.patience.first_pause());
                }
                wait.into_iter().for_each(|wait| search.wait_at(self.in_use(), wait));
                self.finish(search).await
            }
            Next::Sought(search) => self.finish(search).await,
            Next::Found(found) => *found,
        };
        self.addresses.adopt(&endpoint);
        self.learn(&stream.welcome);
        if aim.is_some_and(|aim| self.addresses.is_at(&aim)) {
            self.blind_moves = 0;
        }
        self.options.cluster = Some(stream.welcome.cluster.clone());
        self.board.connected(stream.wire.requests.clone(), stream.welcome.replica.clone());
        // Whoever wanted a stream has one now.
        pin!(self.board.wanted.notified()).enable();
        stream
    }

    async fn finish(&self, mut search: Search) -> Found {
        loop {
            match search.next().await {
                Ok(found) => return found,
                Err(problem) => self.board.disconnected(problem),
            }
        }
    }

    async fn listen(&mut self, stream: &mut Stream) -> Parting {
        let mut suggestion = None;
        loop {
            let frame = match self.next_frame(stream).await {
                Ok(frame) => frame,
                Err(parting) => return parting,
            };
            observe(&self.options.tap, &frame);
            self.patience.grant(&frame);
            stream.wire.turns.note_received(&frame);
            let mut leave = None;
            for reply in &frame.items {
                match &reply.body {
                    Some(reply::Body::Leave(asked)) => leave = Some(asked.clone()),
                    Some(reply::Body::Welcome(welcome)) => self.learn(welcome),
                    _ => {}
                }
            }
            self.board.route(frame.items.into_iter());
            match leave {
                Some(Leave { problem: Some(why), stalled, .. }) => {
                    return Parting {
                        why,
                        next: if stalled.is_empty() { Next::Unsought } else { Next::Stalled(stalled) },
                    };
                }
                Some(Leave { address, .. }) => suggestion = Some((address, Instant::now() + MOVE_WITHIN)),
                None => {}
            }
            if let Some((address, _)) = suggestion.take_if(|(_, by)| Instant::now() >= *by || !self.board.has_calls()) {
                return Parting { why: moving(), next: Next::Suggested(address) };
            }
        }
    }

    async fn next_frame(&mut self, stream: &mut Stream) -> Result<Replies, Parting> {
        if let Some(greeting) = stream.greeting.take() {
            return Ok(greeting);
        }
        let frame = tokio::select! {
            biased;
            frame = stream.wire.replies.message() => frame,
            parting = self.watch_for_silence() => return Err(parting),
        };
        frame.ok().flatten().ok_or_else(|| dial::unreachable(self.in_use(), "the stream broke").into())
    }

    /// It is dropped, with any dials that it has made, as soon as the replica speaks.
    async fn watch_for_silence(&mut self) -> Parting {
        loop {
            let since = match self.board.attention() {
                Attention::GivenUp => return moving().into(),
                Attention::Idle => None,
                Attention::OwedSince(since) => Some(since),
            };
            let patience = since.map(|since| (since, self.patience.starting_at(since)));
            tokio::select! {
                biased;
                () = self.board.changed.notified() => {}
                () = run_out(patience) => if let Attention::OwedSince(_) = self.board.attention() {
                    // Rare waits are boxed, or every frame's future would have to be large enough for them.
                    return Box::pin(self.look_elsewhere()).await;
                }
            }
        }
    }

    /// A silence is often one lost packet, and leaving means sending everything again. So the stream is kept meanwhile.
    async fn look_elsewhere(&mut self) -> Parting {
        let mut search = self.search(None);
        let benefit = self.patience.benefit_of_doubt();
        self.patience.note_silence();
        let succeed = async {
            loop {
                if let Ok(found) = search.next().await {
                    return found;
                }
            }
        };
        let found = tokio::select! {
            found = timeout(benefit, succeed) => found.ok(),
            () = self.board.given_up() => None,
        };
        Parting {
            why: dial::silent(self.in_use()),
            next: found.map(Box::new).map_or(Next::Sought(search), Next::Found),
        }
    }
}

async fn run_out(wait: Option<(Instant, Duration)>) {
    let Some((since, patience)) = wait else { return std::future::pending().await };
    sleep_until(since + patience).await;
    // If this process is running late, the answer may be here already, waiting for its turn.
    sleep((2 * (since + patience).elapsed()).max(GRACE).min(patience)).await;
}

fn observe(tap: &Option<Tap>, frame: &Replies) {
    if let Some(tap) = tap {
        frame.items.iter().for_each(|reply| tap(reply));
    }
}

//! The core's three parts, interleaved as the server's threads and tasks would be.
//!
//! Each has its own queue, wakes a random while after urgent mail, and otherwise sleeps exactly as long as it asks to.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Deref,
    time::Duration,
};

use gavel_core::{
    Board, Input, Replica, StreamId,
    applier::{self, Applier},
    handler::{self, Handler},
    state::State,
};

use crate::{env::Env, fault::Part};

/// How long a sleeping thread usually takes to wake.
const HAND_OFF: Duration = Duration::from_micros(50);
/// A step takes some time, so one that asks for the next at once cannot stop the clock.
const SHORTEST_SLEEP: Duration = Duration::from_micros(10);

pub(super) struct Thread<T, I> {
    pub(super) part: T,
    inbox: VecDeque<I>,
    /// When it wakes for its urgent mail, and for its timer.
    mail_at: Duration,
    timer_at: Duration,
    pub(super) stalled_until: Duration,
}

impl<T, I> Thread<T, I> {
    pub(super) fn new(part: T) -> Self {
        Self {
            part,
            inbox: VecDeque::new(),
            mail_at: Duration::MAX,
            timer_at: Duration::ZERO,
            stalled_until: Duration::ZERO,
        }
    }

    pub(super) fn post(&mut self, input: I, is_urgent: bool, env: &mut Env) {
        self.inbox.push_back(input);
        if is_urgent && self.mail_at == Duration::MAX {
            self.mail_at = env.now + env.latency(HAND_OFF);
        }
    }

    pub(super) fn step_at(&self) -> Duration {
        self.mail_at.min(self.timer_at).max(self.stalled_until)
    }

    pub(super) fn take_inbox(&mut self) -> VecDeque<I> {
        self.mail_at = Duration::MAX;
        std::mem::take(&mut self.inbox)
    }

    pub(super) fn sleep_until(&mut self, at: Option<Duration>, now: Duration) {
        self.timer_at = at.map_or(Duration::MAX, |at| at.max(now + SHORTEST_SLEEP));
    }
}

pub(super) struct Threads {
    pub(super) replica: Thread<Replica, Input>,
    pub(super) applier: Thread<Applier, applier::Input>,
    pub(super) handlers: BTreeMap<StreamId, Thread<Handler, handler::Input>>,
    pub(super) board: Board,
}

impl Threads {
    pub(super) fn new((replica, applier, board): (Replica, Applier, Board)) -> Self {
        Self { replica: Thread::new(replica), applier: Thread::new(applier), handlers: BTreeMap::new(), board }
    }

    /// A stream's first input starts its handler.
    pub(super) fn post_from_link(&mut self, stream: StreamId, input: handler::Input, env: &mut Env) {
        let start = || Thread::new(self.applier.part.start_handler(stream, &mut self.board));
        self.handlers.entry(stream).or_insert_with(start).post(input, true, env);
    }

    pub(super) fn post_to_handler(&mut self, stream: StreamId, input: handler::Input, env: &mut Env) {
        if let Some(handler) = self.handlers.get_mut(&stream) {
            handler.post(input, true, env);
        }
    }

    pub(super) fn stall(&mut self, part: Part, until: Duration) {
        match part {
            Part::Replica => self.replica.stalled_until = until,
            Part::Applier => self.applier.stalled_until = until,
            Part::Handlers => self.handlers.values_mut().for_each(|handler| handler.stalled_until = until),
        }
    }

    pub(super) fn inspect(&self) -> Running<'_> {
        Running { replica: &self.replica.part, applier: &self.applier.part }
    }
}

/// A replica with its state, which may be a little ahead of the replica's view of it.
#[derive(Clone, Copy)]
pub struct Running<'a> {
    replica: &'a Replica,
    applier: &'a Applier,
}

impl<'a> Running<'a> {
    pub fn state(self) -> &'a State {
        self.applier.state()
    }
}

impl Deref for Running<'_> {
    type Target = Replica;

    fn deref(&self) -> &Replica {
        self.replica
    }
}

//! The sending half of an SDK's stream, which spaces its frames out as a congested gateway asks.

use std::time::Duration;

use gavel_proto::{Replies, Request, limits};

use crate::{
    clock::ms,
    env::Env,
    network::{ConnectionId, Direction, Payload},
};

const LONGEST_FRAME_SPACING: Duration = ms(1000);

pub(super) struct Outgoing {
    pub(super) connection: ConnectionId,
    queued: Vec<Request>,
    owes_ping: bool,
    frame_spacing: Duration,
    next_frame_at: Duration,
}

impl Outgoing {
    pub(super) fn new(connection: ConnectionId) -> Self {
        Self {
            connection,
            queued: Vec::new(),
            owes_ping: false,
            frame_spacing: Duration::ZERO,
            next_frame_at: Duration::ZERO,
        }
    }

    pub(super) fn hear(&mut self, frame: &Replies) {
        self.frame_spacing = ms(frame.frame_spacing_ms.into()).min(LONGEST_FRAME_SPACING);
    }

    pub(super) fn send(&mut self, requests: Vec<Request>, env: &mut Env) {
        self.queued.extend(requests);
        if env.now < self.next_frame_at {
            env.referee.count("requests held back for congestion");
        }
        self.flush(env);
    }

    /// As in the Rust SDK, a ping waits for its turn, though the protocol would let it go at once.
    pub(super) fn ping(&mut self, env: &mut Env) {
        self.owes_ping = true;
        self.flush(env);
    }

    pub(super) fn flush(&mut self, env: &mut Env) {
        while env.now >= self.next_frame_at && self.has_something_to_send() {
            if !self.queued.is_empty() {
                let frame = self.queued.drain(..self.queued.len().min(limits::FRAME_ITEMS)).collect();
                env.send(self.connection, Direction::FromCaller, Payload::Requests(frame));
                self.next_frame_at = env.now + self.frame_spacing;
            }
            if std::mem::take(&mut self.owes_ping) {
                env.send(self.connection, Direction::FromCaller, Payload::Requests(Vec::new()));
            }
        }
    }

    fn has_something_to_send(&self) -> bool {
        self.owes_ping || !self.queued.is_empty()
    }

    pub(super) fn wake_at(&self) -> Option<Duration> {
        self.has_something_to_send().then_some(self.next_frame_at)
    }
}

//! Carries messages between a connection and a ledger.

use std::mem;

use gavel_proto::{Deliveries, reply, request};

use super::{Backend, Ledger, Shard};
use crate::{
    Connection,
    connection::Line,
    participant::{Claimant, Event, Rejection, Stopped, unique_number},
};

const EVENTS_PER_BATCH: usize = 256;

/// Messages that have arrived for a shard and have not been acted on.
#[derive(Debug)]
pub struct Incoming(Vec<Event>);

impl Incoming {
    /// Adds what arrived later, so that one write to the disk covers both.
    pub fn append(&mut self, later: Incoming) {
        self.0.extend(later.0);
    }
}

/// The two halves of [`serve`](super::serve), for programs that schedule their shards themselves.
pub struct Session {
    line: Line,
    clerk: Clerk,
}

impl Session {
    pub fn new<S, B>(connection: &Connection, ledger: &Ledger<S, B>) -> Self {
        let line = connection.shard_line(ledger.cluster().is_some());
        Self { line, clerk: Clerk::new(ledger.name(), unique_number()) }
    }

    /// The id that this session's replies carry, as a [`Tap`](crate::Tap) sees them.
    pub fn id(&self) -> u64 {
        self.line.id()
    }

    /// Waits for messages. Nothing is lost if the future is dropped.
    pub async fn receive(&mut self) -> Incoming {
        Incoming(self.line.events.next_many(EVENTS_PER_BATCH).await)
    }

    /// Acts on messages, saves the result, and only then answers. Blocks on the disk.
    pub fn process<S: Shard, B: Backend>(&mut self, batch: Incoming, ledger: &mut Ledger<S, B>) -> Result<(), Stopped> {
        self.act(batch, ledger)?;
        self.answer(ledger)
    }

    /// The first half of [`Session::process`], which saves nothing and sends nothing.
    pub fn act<S: Shard, B: Backend>(&mut self, batch: Incoming, ledger: &mut Ledger<S, B>) -> Result<(), Stopped> {
        self.clerk.act(batch.0, ledger)
    }

    /// The second half, which saves all that has been acted on, and then answers.
    pub fn answer<S: Shard, B: Backend>(&mut self, ledger: &mut Ledger<S, B>) -> Result<(), Stopped> {
        self.clerk.answer(ledger)?.into_iter().for_each(|message| self.line.send(message));
        Ok(())
    }
}

/// A shard's side of the conversation, apart from any connection.
pub struct Clerk {
    claimant: Claimant,
    must_claim: bool,
    owes_inventory: bool,
}

impl Clerk {
    /// `incarnation` must be drawn at random by each process.
    pub fn new(name: &str, incarnation: u64) -> Self {
        Self { claimant: Claimant::new(name, incarnation), must_claim: false, owes_inventory: false }
    }

    /// Acts on events, saves the result, and returns what to send.
    pub fn process<S: Shard, B: Backend>(
        &mut self,
        events: Vec<Event>,
        ledger: &mut Ledger<S, B>,
    ) -> Result<Vec<request::Body>, Stopped> {
        self.act(events, ledger)?;
        self.answer(ledger)
    }

    fn act<S: Shard, B: Backend>(&mut self, events: Vec<Event>, ledger: &mut Ledger<S, B>) -> Result<(), Stopped> {
        let Self { claimant, must_claim, owes_inventory } = self;
        for event in events {
            match event {
                Event::Connected => *must_claim = true,
                Event::Refused(problem) | Event::Message(reply::Body::Problem(problem)) => return Err(problem.into()),
                Event::Message(reply::Body::SessionOpened(opened)) => {
                    ledger.open_session(&opened)?;
                    claimant.opened(&opened);
                    *owes_inventory = opened.wants_inventory;
                    tracing::debug!(shard = ledger.name(), epoch = opened.epoch, "session open");
                }
                Event::Message(reply::Body::SessionRefused(refused)) => *must_claim |= claimant.refused(refused)?,
                Event::Message(reply::Body::Deliveries(deliveries)) if !claimant.awaits_grant() => {
                    *must_claim |= ledger.receive(deliveries)? == Err(Rejection::Gap);
                }
                Event::Message(reply::Body::Deliveries(Deliveries { cluster, epoch, .. }))
                | Event::Epoch { cluster, epoch } => {
                    _ = ledger.receive(Deliveries { cluster, epoch, ..Deliveries::default() })?
                }
                Event::Message(_) => {}
            }
        }
        Ok(())
    }

    fn answer<S: Shard, B: Backend>(&mut self, ledger: &mut Ledger<S, B>) -> Result<Vec<request::Body>, Stopped> {
        let reports = ledger.save()?.into_iter().map(request::Body::ShardReport);
        let claim = mem::take(&mut self.must_claim)
            .then(|| request::Body::OpenShard(ledger.open_request(self.claimant.claim())));
        let inventory = if mem::take(&mut self.owes_inventory) { ledger.inventory() } else { Vec::new() };
        Ok(reports.chain(inventory.into_iter().map(request::Body::Inventory)).chain(claim).collect())
    }
}

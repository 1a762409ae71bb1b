//! Carries messages between a connection and a ledger.

use std::{
    collections::VecDeque,
    mem,
    time::{Duration, Instant},
};

use gavel_proto::{Deliveries, OpenShard, reply, request};

use super::{Backend, Ledger, Shard};
use crate::{
    Connection,
    connection::Line,
    participant::{Claimant, Event, Rejection, Stopped, unique_number},
};

const EVENTS_PER_BATCH: usize = 256;
/// How long votes may wait for the rest of their batch. Behind slow steps, a burst would otherwise time out as a whole.
const ANSWER_WITHIN: Duration = Duration::from_millis(50);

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
    connection: Connection,
    line: Line,
    clerk: Clerk,
}

impl Session {
    pub fn new<S, B>(connection: &Connection, ledger: &Ledger<S, B>) -> Self {
        let line = connection.shard_line(ledger.cluster().is_some());
        Self { connection: connection.clone(), line, clerk: Clerk::new(ledger.name(), unique_number()) }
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
        let mut events = VecDeque::from(batch.0);
        loop {
            let due = Instant::now() + ANSWER_WITHIN;
            self.act_until(&mut events, ledger, &|| Instant::now() >= due)?;
            self.answer(ledger)?;
            if events.is_empty() {
                return Ok(());
            }
        }
    }

    /// The first half of [`Session::process`], which saves nothing and sends nothing.
    pub fn act<S: Shard, B: Backend>(&mut self, batch: Incoming, ledger: &mut Ledger<S, B>) -> Result<(), Stopped> {
        self.act_until(&mut batch.0.into(), ledger, &|| false)
    }

    fn act_until<S: Shard, B: Backend>(
        &mut self,
        events: &mut VecDeque<Event>,
        ledger: &mut Ledger<S, B>,
        is_due: &impl Fn() -> bool,
    ) -> Result<(), Stopped> {
        let acted = self.clerk.act(events, ledger, is_due);
        if self.clerk.loss != Loss::MustDeclare {
            return acted;
        }
        // The cluster heeds the declaration only in a new session.
        events.clear();
        *self = Self::new(&self.connection, ledger);
        self.clerk.loss = Loss::Declared;
        Ok(())
    }

    /// The second half, which saves all that has been acted on, and then answers.
    pub fn answer<S: Shard, B: Backend>(&mut self, ledger: &mut Ledger<S, B>) -> Result<(), Stopped> {
        self.clerk.answer(ledger)?.into_iter().for_each(|message| self.line.send(message));
        Ok(())
    }
}

/// Whether claims say that the shard has lost data.
#[derive(Clone, Copy, PartialEq)]
enum Loss {
    Undeclared,
    MustDeclare,
    Declared,
}

/// A shard's side of the conversation, apart from any connection.
pub struct Clerk {
    claimant: Claimant,
    must_claim: bool,
    owes_inventory: bool,
    loss: Loss,
}

impl Clerk {
    /// `incarnation` must be drawn at random by each process.
    pub fn new(name: &str, incarnation: u64) -> Self {
        Self {
            claimant: Claimant::new(name, incarnation),
            must_claim: false,
            owes_inventory: false,
            loss: Loss::Undeclared,
        }
    }

    /// Acts on events, saves the result, and returns what to send.
    pub fn process<S: Shard, B: Backend>(
        &mut self,
        events: Vec<Event>,
        ledger: &mut Ledger<S, B>,
    ) -> Result<Vec<request::Body>, Stopped> {
        self.act(&mut events.into(), ledger, &|| false)?;
        self.answer(ledger)
    }

    /// Takes events until there are no more, or an answer `is_due`.
    fn act<S: Shard, B: Backend>(
        &mut self,
        events: &mut VecDeque<Event>,
        ledger: &mut Ledger<S, B>,
        is_due: &impl Fn() -> bool,
    ) -> Result<(), Stopped> {
        while let Some(event) = events.pop_front() {
            if let Some(rest) = self.take(event, ledger, is_due).inspect_err(|_| ledger.withdraw_confirmation())? {
                events.push_front(Event::Message(reply::Body::Deliveries(rest)));
            }
            if is_due() {
                break;
            }
        }
        Ok(())
    }

    /// Returns what there was no time for.
    fn take<S: Shard, B: Backend>(
        &mut self,
        event: Event,
        ledger: &mut Ledger<S, B>,
        is_due: &impl Fn() -> bool,
    ) -> Result<Option<Deliveries>, Stopped> {
        let Self { claimant, must_claim, owes_inventory, loss } = self;
        match event {
            Event::Connected { .. } => *must_claim = true,
            Event::Refused(problem) | Event::Message(reply::Body::Problem(problem)) => return Err(problem.into()),
            Event::Message(reply::Body::SessionOpened(opened)) => {
                claimant.check_epoch(&opened, ledger.fence())?;
                // A backup cannot show that a disk has lost what came after it, so there may have been no quarantine.
                if opened.wants_inventory && *loss == Loss::Undeclared && ledger.may_have_lost_data() {
                    *loss = Loss::MustDeclare;
                    return Err(Stopped::Quarantined("the restored cluster must be told of the loss".into()));
                }
                ledger.open_session(&opened)?;
                claimant.opened(&opened);
                *owes_inventory = opened.wants_inventory;
                log!(DEBUG, "session open", shard = ledger.name(), epoch = opened.epoch);
            }
            Event::Message(reply::Body::SessionRefused(refused)) => match claimant.refused(refused) {
                Err(Stopped::Quarantined(reason)) if *loss == Loss::Undeclared => {
                    ledger.judge_loss(&reason)?;
                    *loss = Loss::MustDeclare;
                    return Err(Stopped::Quarantined(reason));
                }
                other => *must_claim |= other?,
            },
            Event::Message(reply::Body::Deliveries(mut deliveries)) if !claimant.awaits_grant() => {
                *must_claim |= ledger.receive_until(&mut deliveries, is_due)? == Err(Rejection::Gap);
                return Ok(Some(deliveries).filter(|rest| !rest.items.is_empty()));
            }
            Event::Message(reply::Body::Deliveries(Deliveries { cluster, epoch, .. }))
            | Event::Epoch { cluster, epoch } => {
                _ = ledger.receive(Deliveries { cluster, epoch, ..Deliveries::default() })?
            }
            Event::Message(_) => {}
        }
        Ok(None)
    }

    fn answer<S: Shard, B: Backend>(&mut self, ledger: &mut Ledger<S, B>) -> Result<Vec<request::Body>, Stopped> {
        let reports = ledger.save().inspect_err(|_| ledger.withdraw_confirmation())?;
        let reports = reports.into_iter().map(request::Body::ShardReport);
        let claim = mem::take(&mut self.must_claim).then(|| {
            let open = ledger.open_request(self.claimant.claim(ledger.fence()));
            request::Body::OpenShard(OpenShard { accept_data_loss: self.loss == Loss::Declared, ..open })
        });
        let inventory = if mem::take(&mut self.owes_inventory) { ledger.inventory() } else { Vec::new() };
        Ok(reports.chain(inventory.into_iter().map(request::Body::Inventory)).chain(claim).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use gavel_proto::{SessionOpened, SessionRefused, Vote, session_refused::Reason};

    use super::*;
    use crate::shard::{Memory, Part, Store};

    struct Idle;

    impl Shard for Idle {
        fn prepare(&mut self, _: &mut Store, _: &Part) -> io::Result<Vote> {
            Ok(Vote::yes(""))
        }

        fn commit(&mut self, _: &mut Store, _: &Part) -> io::Result<()> {
            Ok(())
        }

        fn abort(&mut self, _: &mut Store, _: &Part) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn a_shard_that_has_been_stopped_answers_no_reads() {
        for reason in [Reason::Quarantined, Reason::Replaced] {
            let (mut clerk, mut ledger) = (Clerk::new("a", 1), Ledger::open("a", Idle, Memory::default()).unwrap());
            let opened = reply::Body::SessionOpened(SessionOpened::default());
            clerk.process(vec![Event::Message(opened)], &mut ledger).unwrap();
            ledger.get("key").unwrap();
            let refused = reply::Body::SessionRefused(SessionRefused { reason: reason.into(), ..Default::default() });
            clerk.process(vec![Event::Message(refused)], &mut ledger).unwrap_err();
            assert_eq!(ledger.get("key").unwrap_err().kind(), io::ErrorKind::NotConnected);
        }
    }
}

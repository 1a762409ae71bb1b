//! A shard on the SDK's ledger, whose disk can be copied and swapped, with queues in place of a connection.

use std::{collections::VecDeque, io};

use fastrand::Rng;
use gavel_core::{Sequence, state::Grant};
use gavel_proto::{Vote, request};
use gavel_sdk::{
    Bytes,
    participant::{Event, Stopped},
    shard::{Clerk, Ledger, Part, Shard, Store},
};

use crate::party::Platter;

const HELD: &str = "held";
const COMMITTED: &str = "committed ";
const MOST_HELD: u8 = 4;

/// It has room for a few parts at a time, and refuses some by chance, as a database that others use does. So two
/// copies that are sent the same deliveries can vote differently.
struct Counter(Rng);

fn held(store: &Store) -> io::Result<u8> {
    Ok(store.get(HELD)?.map_or(0, |count| count[0]))
}

impl Shard for Counter {
    fn prepare(&mut self, store: &mut Store, _: &Part) -> io::Result<Vote> {
        let held = held(store)?;
        store.put(HELD, vec![held + 1]);
        Ok(if held < MOST_HELD && self.0.u8(..3) > 0 { Vote::yes("") } else { Vote::not_now("it is busy") })
    }

    fn commit(&mut self, store: &mut Store, part: &Part) -> io::Result<()> {
        store.put([COMMITTED.as_bytes(), &part.payload].concat(), part.payload.clone());
        self.abort(store, part)
    }

    fn abort(&mut self, store: &mut Store, _: &Part) -> io::Result<()> {
        store.put(HELD, vec![held(store)? - 1]);
        Ok(())
    }
}

pub(super) struct Host {
    /// Set while the cluster has it attached.
    pub(super) grant: Option<Grant>,
    /// The first delivery that it has not been sent since then.
    pub(super) next_delivery: Sequence,
    pub(super) inbox: VecDeque<Event>,
    pub(super) outbox: VecDeque<request::Body>,
    pub(super) disk: Platter,
    ledger: Ledger<Counter, Platter>,
    clerk: Clerk,
}

impl Host {
    pub(super) fn start(name: &str, disk: Platter, incarnation: u64) -> Self {
        Self {
            grant: None,
            next_delivery: Sequence(0),
            inbox: [Event::Connected { invites: false }].into(),
            outbox: VecDeque::new(),
            ledger: Ledger::open(name, Counter(Rng::with_seed(incarnation)), disk.clone()).expect("it is our own"),
            disk,
            clerk: Clerk::new(name, incarnation),
        }
    }

    pub(super) fn name(&self) -> &str {
        self.ledger.name()
    }

    /// The process lives on, and resumes its session on another stream.
    pub(super) fn lose_stream(&mut self) {
        self.grant = None;
        self.outbox.clear();
        self.inbox.push_back(Event::Connected { invites: false });
    }

    /// What is still on its way from the old stream arrives only after the shard has claimed on the new one.
    pub(super) fn overtake_old_stream(&mut self) {
        self.inbox.push_front(Event::Connected { invites: false });
    }

    pub(super) fn work(&mut self) -> Result<(), Stopped> {
        let events = Vec::from_iter(self.inbox.pop_front());
        self.outbox.extend(self.clerk.process(events, &mut self.ledger)?);
        Ok(())
    }

    /// The payloads that its disk has committed.
    pub(super) fn committed(&self) -> Vec<Bytes> {
        let entries = self.ledger.inspect(COMMITTED).expect("memory does not fail");
        entries.into_iter().map(|(_, payload)| payload).collect()
    }
}

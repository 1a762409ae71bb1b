//! A real ledger, with queues in place of a connection.

use std::{cell::RefCell, collections::VecDeque, io, rc::Rc};

use fastrand::Rng;
use gavel_core::{Sequence, state::Grant};
use gavel_proto::{Deliveries, Vote, delivery::Step, inventory::Held, reply, request};
use gavel_sdk::{
    Bytes,
    participant::Event,
    shard::{Backend, Clerk, Ledger, Memory, Part, Shard, Store, Writes},
};

/// Votes as each payload says, and counts its commits.
struct Tally;

impl Shard for Tally {
    fn prepare(&mut self, _: &mut Store, part: &Part) -> io::Result<Vote> {
        Ok(if part.payload.ends_with(b"yes") { Vote::yes("") } else { Vote::no("") })
    }

    fn commit(&mut self, store: &mut Store, part: &Part) -> io::Result<()> {
        let before = store.get(&part.payload)?.map_or(0, |count| count[0]);
        store.put(&part.payload, vec![before + 1]);
        Ok(())
    }

    fn abort(&mut self, _: &mut Store, _: &Part) -> io::Result<()> {
        Ok(())
    }
}

/// It outlives a ledger.
#[derive(Clone, Default)]
struct Disk(Rc<RefCell<Memory>>);

impl Backend for Disk {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.0.borrow().get(key)
    }

    fn scan(&self, prefix: &[u8]) -> io::Result<Vec<(Vec<u8>, Bytes)>> {
        self.0.borrow().scan(prefix)
    }

    fn write(&mut self, writes: Writes) -> io::Result<()> {
        self.0.borrow_mut().write(writes)
    }
}

pub fn name(at: usize) -> String {
    format!("shard-{at}")
}

pub struct Node {
    /// Set while a handler has it attached.
    pub grant: Option<Grant>,
    /// The first delivery that it has not been sent since it attached.
    pub next_delivery: Sequence,
    pub inbox: VecDeque<Event>,
    pub outbox: VecDeque<request::Body>,
    disk: Disk,
    ledger: Ledger<Tally, Disk>,
    clerk: Clerk,
    incarnation: u64,
}

impl Node {
    pub fn new(at: usize) -> Self {
        Self::start(&name(at), Disk::default(), 1)
    }

    fn start(name: &str, disk: Disk, incarnation: u64) -> Self {
        let (ledger, clerk) = (Ledger::open(name, Tally, disk.clone()).unwrap(), Clerk::new(name, incarnation));
        Self {
            grant: None,
            next_delivery: Sequence(0),
            inbox: [Event::Connected { invites: false }].into(),
            outbox: [].into(),
            disk,
            ledger,
            clerk,
            incarnation,
        }
    }

    pub fn crash(&mut self) {
        *self = Self::start(self.ledger.name(), self.disk.clone(), self.incarnation + 1);
    }

    /// As when it moves to another stream.
    pub fn lose_a_message(&mut self) {
        self.outbox.pop_front();
        self.inbox.push_back(Event::Connected { invites: false });
    }

    /// Some of what the lost cluster sent is still on its way.
    pub fn lose_the_cluster(&mut self, luck: &mut Rng) {
        self.grant = None;
        self.outbox.clear();
        self.inbox.truncate(luck.usize(..=self.inbox.len()));
        self.inbox.push_back(Event::Connected { invites: false });
    }

    pub fn has_spoken(&self) -> bool {
        !self.outbox.is_empty()
    }

    pub fn work(&mut self, most_events: usize) {
        for _ in 0..most_events.min(self.inbox.len()) {
            let event = self.inbox.pop_front().unwrap();
            if let Event::Message(reply::Body::Deliveries(deliveries)) = &event {
                self.assert_fair(deliveries);
            }
            self.outbox.extend(self.clerk.process(vec![event], &mut self.ledger).unwrap());
        }
    }

    fn assert_fair(&self, Deliveries { epoch, floor, items, .. }: &Deliveries) {
        for Held { part, transaction_key, .. } in self.held() {
            assert!(*epoch < self.ledger.status().epoch || part >= *floor, "the floor releases {transaction_key}");
            for item in items.iter().filter(|item| item.part == part && matches!(item.step, Some(Step::Commit(_)))) {
                assert_eq!(item.transaction_key, transaction_key, "it gets another's decision");
            }
        }
    }

    pub fn held(&self) -> Vec<Held> {
        self.ledger.inventory().into_iter().flat_map(|message| message.held).collect()
    }

    pub fn commits(&self, payload: &str) -> u8 {
        let mut entries = self.ledger.inspect(payload).unwrap().into_iter();
        entries.find(|(key, _)| key == payload.as_bytes()).map_or(0, |(_, count)| count[0])
    }
}

//! The real state, with no consensus under it and the least of a handler before it.

use std::{collections::BTreeMap, time::Duration};

use gavel_core::{
    BootId, ClusterSettings, Decision, Epoch, KeyId, Keyed, Kind, LogTime, PartSpec, Position, Record, ReplicaId,
    Sequence, Status, TransactionSpec, UnixMillis,
    consensus::{Entry, Member},
    handler::{Reply, Request},
    state::{
        Applied, Batch, Command, Directive, Effect, Grant, Image, KeyCheck, Order, Parcel, Participant, RestorePlan,
        ShardId, State, Verdict,
    },
};
use gavel_sdk::participant::Event;
use gavel_server::wire;

use crate::shard::{self, Node};

const CLUSTER: &str = "c";
const HANDLER: BootId = BootId(1);

pub struct Backup(Vec<u8>, BTreeMap<KeyId, Record>);

pub struct Cluster {
    pub state: State,
    records: BTreeMap<KeyId, Record>,
    time: LogTime,
    wall: UnixMillis,
}

fn send(node: &mut Node, reply: Reply) {
    let sender = wire::Sender { cluster: CLUSTER.into(), replica: String::new() };
    node.inbox.push_back(Event::Message(sender.reply(reply)));
}

fn shard_id(grant: Grant) -> ShardId {
    let Participant::Shard(id) = grant.participant else { unreachable!("there are no workers") };
    id
}

impl Cluster {
    pub fn new() -> Self {
        let (state, records, time) = Default::default();
        let mut cluster = Self { state, records, time, wall: UnixMillis(1_893_456_000_000) };
        cluster.apply(Epoch(1), Vec::new());
        cluster
    }

    fn apply(&mut self, epoch: Epoch, data: Vec<u8>) -> Applied {
        let entry = Entry { position: Position { epoch, index: self.state.applied().next() }, data: data.into() };
        let mut applied = Applied::default();
        self.state.apply(&entry, HANDLER, &mut applied);
        for (id, record) in applied.finished.take().records() {
            assert_eq!(self.records.insert(id, record), None, "a key finished twice");
        }
        applied
    }

    fn run(&mut self, command: Command, nodes: &mut [Node]) -> Verdict {
        let commands = command.encode().into();
        let batch = Batch {
            time: self.time,
            wall: self.wall,
            directives: vec![Directive::Configure(ClusterSettings {
                recent_keys: 8,
                key_lead: Duration::ZERO,
                ..Default::default()
            })],
            parcels: vec![Parcel { origin: HANDLER, number: 0, operations: 0, steps: 0, commands }],
        };
        let mut applied = self.apply(self.state.epoch(), batch.encode().into());
        for effect in &applied.effects {
            nodes.iter_mut().for_each(|node| self.take_effect(effect, node));
        }
        applied.verdicts.remove(0).1.remove(0)
    }

    fn take_effect(&self, effect: &Effect, node: &mut Node) {
        let Some(grant) = node.grant else { return };
        match *effect {
            Effect::Deliver(shard, _) if shard == shard_id(grant) => self.deliver(node, shard),
            Effect::Dismiss(session, ref why) if session == grant.session => {
                node.grant = None;
                send(node, Reply::Dismissed(why.clone()));
            }
            _ => {}
        }
    }

    fn deliver(&self, node: &mut Node, shard: ShardId) {
        let items = self.state.deliveries_from(shard, node.next_delivery).filter_map(|(_, delivery)| delivery);
        let items: Vec<_> = items.collect();
        node.next_delivery = items.last().map_or(node.next_delivery, |last| last.number.next());
        send(
            node,
            Reply::Deliveries { epoch: self.state.epoch(), floor: self.state.floor(shard), items, has_more: false },
        );
    }

    /// Takes the next message of one shard's.
    pub fn hear(&mut self, at: usize, nodes: &mut [Node]) {
        let Some(body) = nodes[at].outbox.pop_front() else { return };
        let command = match (wire::request(Some(body), CLUSTER).unwrap(), nodes[at].grant) {
            (Request::OpenShard(open), _) => Command::OpenShard(open),
            (Request::ShardReport(report), Some(grant)) => Command::ShardReport(shard_id(grant), grant.session, report),
            (Request::Inventory(listed), Some(grant)) => Command::Inventory(shard_id(grant), grant.session, listed),
            _ => return,
        };
        match self.run(command, nodes) {
            Verdict::Opened(grant) => self.attach(&mut nodes[at], grant),
            Verdict::Dismissed(why) => send(&mut nodes[at], Reply::Dismissed(why)),
            _ => {}
        }
    }

    fn attach(&mut self, node: &mut Node, grant: Grant) {
        let (shard, session, epoch) = (shard_id(grant), grant.session, self.state.epoch());
        let (position, wants_inventory) = (self.state.shard_position(shard), self.state.wants_inventory(shard));
        node.grant = Some(grant);
        send(
            node,
            Reply::Opened {
                stop: Vec::new(),
                invites_to_end_attempts: false,
                epoch,
                session,
                serial: grant.serial,
                position,
                running: vec![],
                lease: Duration::ZERO,
                wants_inventory,
                written_off: self.state.written_off(shard),
            },
        );
        node.next_delivery = Sequence(0);
        self.deliver(node, shard);
    }

    pub fn wait(&mut self, millis: u64, nodes: &mut [Node]) {
        self.time = self.time + Duration::from_millis(millis);
        self.wall.0 += millis;
        self.run(Command::Barrier, nodes);
    }

    pub fn begin(&mut self, key: &str, parts: &[(usize, String)], nodes: &mut [Node]) {
        let part = |(at, payload): &(usize, String)| PartSpec {
            shard: shard::name(*at).into(),
            payload: payload.clone().into(),
        };
        let (parts, vote_timeout) = (parts.iter().map(part).collect(), Duration::from_secs(30));
        let spec = TransactionSpec { parts, jobs: Vec::new(), completes: None, vote_timeout, branch: None };
        let check = KeyCheck { origin: Default::default(), through: self.state.applied(), taken_job: None };
        self.run(Command::Begin(Keyed::new(Kind::Transaction, key.into(), spec), check), nodes);
    }

    /// Returns whether the order was obeyed.
    pub fn settle(&mut self, key: &str, commit: bool, nodes: &mut [Node]) -> bool {
        self.run(Command::Order(Order::Settle { key: key.into(), commit, despite_silent_shards: false }), nodes)
            == Verdict::Done
    }

    pub fn decision(&self, key: &str) -> Option<Decision> {
        let Status::Transaction(status) = &self.records.get(&KeyId::new(Kind::Transaction, key))?.status else {
            unreachable!("there are no jobs");
        };
        status.decision
    }

    pub fn back_up(&self) -> Backup {
        Backup(postcard::to_stdvec(&self.state.image()).unwrap(), self.records.clone())
    }

    pub fn restore(&mut self, Backup(image, records): &Backup) {
        self.wall.0 += 1000;
        let first = Member { id: ReplicaId(1), name: "a".into(), address: "a:1".into(), votes: true };
        let plan = RestorePlan {
            backup_time_by_caller: None,
            now: self.wall,
            first,
            others: Vec::new(),
            horizon: UnixMillis(0),
            rerun_jobs: false,
            epoch_above: None,
            is_time_checked: false,
        };
        let image: Image = postcard::from_bytes(image).unwrap();
        let snapshot = image.restore_from_backup(plan, |_| Ok::<_, ()>(None), |_| Ok(())).unwrap();
        assert!(snapshot.term > self.state.epoch(), "an epoch is used again");
        (self.state, self.records) = (State::restore(snapshot.image), records.clone());
        self.time = self.state.time();
        self.apply(snapshot.term.next(), Vec::new());
        self.run(Command::Order(gavel_core::state::Order::Reopen(None)), &mut []);
    }
}

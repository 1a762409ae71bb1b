//! The real state, with no consensus under it and the least of a handler before it.

use std::{collections::BTreeMap, time::Duration};

use gavel_core::{
    BootId, Decision, Epoch, KeyId, Keyed, Kind, LogTime, Position, Sequence, Status, TransactionSpec, UnixMillis,
    consensus::Entry,
    handler::{Reply, Request},
    state::{Applied, Batch, Command, Effect, Grant, KeyCheck, Parcel, Participant, ShardId, State, Verdict},
};
use gavel_sdk::{Bytes, participant::Event};
use gavel_server::wire;

use super::host::Host;

const CLUSTER: &str = "c";
const HANDLER: BootId = BootId(1);

/// What one history of the cluster has on record, besides its state.
#[derive(Clone, Default)]
struct Records {
    /// The transaction and the shard of each payload.
    parts: BTreeMap<Bytes, (KeyId, String)>,
    finished: BTreeMap<KeyId, Status>,
    submitted: usize,
}

pub(super) struct Copy(Vec<u8>, Records);

#[derive(Default)]
pub(super) struct Cluster {
    state: State,
    records: Records,
    time: LogTime,
    wall: UnixMillis,
}

fn send(host: &mut Host, reply: Reply) {
    let sender = wire::Sender { cluster: CLUSTER.into(), replica: String::new() };
    host.inbox.push_back(Event::Message(sender.reply(reply)));
}

fn shard_id(grant: Grant) -> ShardId {
    let Participant::Shard(id) = grant.participant else { unreachable!("there are no workers") };
    id
}

impl Cluster {
    pub(super) fn new() -> Self {
        let mut cluster = Self::default();
        cluster.apply(Epoch(1), Bytes::new());
        cluster
    }

    pub(super) fn copy(&self) -> Copy {
        Copy(postcard::to_stdvec(&self.state.image()).expect("an image encodes"), self.records.clone())
    }

    /// It takes an epoch that no fence rejects, as it would after enough elections.
    pub(super) fn go_back_to(&mut self, Copy(image, records): &Copy) {
        let epoch = self.state.epoch().next();
        self.state = State::restore(postcard::from_bytes(image).expect("it was encoded here"));
        self.records = records.clone();
        self.time = self.state.time();
        self.apply(epoch, Bytes::new());
    }

    fn apply(&mut self, epoch: Epoch, data: Bytes) -> Applied {
        let entry = Entry { position: Position { epoch, index: self.state.applied().next() }, data };
        let mut applied = Applied::default();
        self.state.apply(&entry, HANDLER, &mut applied);
        self.records.finished.extend(applied.finished.take().records().map(|(id, record)| (id, record.status)));
        applied
    }

    /// Applies a command, `millis` after the last.
    pub(super) fn run(&mut self, millis: u64, command: Command, hosts: &mut [Host]) -> Verdict {
        self.time = self.time + Duration::from_millis(millis);
        self.wall.0 += millis;
        let commands = command.encode().into();
        let parcels = vec![Parcel { origin: HANDLER, number: 0, operations: 0, steps: 0, commands }];
        let batch = Batch { time: self.time, wall: self.wall, directives: Vec::new(), parcels };
        let mut applied = self.apply(self.state.epoch(), batch.encode());
        for host in hosts {
            for effect in &applied.effects {
                if let Effect::Dismiss(session, why) = effect
                    && host.grant.take_if(|grant| grant.session == *session).is_some()
                {
                    send(host, Reply::Dismissed(why.clone()));
                }
            }
            self.deliver(host);
        }
        applied.verdicts.remove(0).1.remove(0)
    }

    fn deliver(&self, host: &mut Host) {
        let Some(shard) = host.grant.map(shard_id) else { return };
        let items = Vec::from_iter(self.state.deliveries_from(shard, host.next_delivery).filter_map(|(_, it)| it));
        let Some(last) = items.last() else { return };
        host.next_delivery = last.number.next();
        let (epoch, floor) = (self.state.epoch(), self.state.floor(shard));
        send(host, Reply::Deliveries { epoch, floor, items, has_more: false });
    }

    /// Takes a shard's next message. Returns whether it was a claim, and was granted.
    pub(super) fn hear(&mut self, at: usize, hosts: &mut [Host]) -> bool {
        let Some(body) = hosts[at].outbox.pop_front() else { return false };
        let command = match (wire::request(Some(body), CLUSTER).expect("the SDK's requests are valid"), hosts[at].grant)
        {
            (Request::OpenShard(open), _) => Command::OpenShard(open),
            (Request::ShardReport(report), Some(grant)) => Command::ShardReport(shard_id(grant), grant.session, report),
            _ => return false,
        };
        match self.run(1, command, hosts) {
            Verdict::Opened(grant) => {
                self.attach(&mut hosts[at], grant);
                return true;
            }
            Verdict::Dismissed(why) => send(&mut hosts[at], Reply::Dismissed(why)),
            _ => {}
        }
        false
    }

    fn attach(&self, host: &mut Host, grant: Grant) {
        let opened = Reply::Opened {
            stop: Vec::new(),
            invites_to_end_attempts: false,
            epoch: self.state.epoch(),
            session: grant.session,
            serial: grant.serial,
            position: self.state.shard_position(shard_id(grant)),
            running: Vec::new(),
            lease: Duration::ZERO,
            wants_inventory: false,
            written_off: self.state.written_off(shard_id(grant)),
        };
        send(host, opened);
        host.grant = Some(grant);
        host.next_delivery = Sequence(0);
        self.deliver(host);
    }

    /// A key that this history has not had, and that an abandoned one may have had for other work.
    pub(super) fn next_key(&mut self) -> String {
        self.records.submitted += 1;
        format!("t{}", self.records.submitted)
    }

    pub(super) fn begin(&mut self, key: &str, spec: TransactionSpec, hosts: &mut [Host]) {
        let id = KeyId::new(Kind::Transaction, key);
        self.records.parts.extend(spec.parts.iter().map(|part| (part.payload.clone(), (id, part.shard.to_string()))));
        let check = KeyCheck { through: self.state.applied(), taken_job: None, origin: Default::default() };
        self.run(1, Command::Begin(Keyed::new(Kind::Transaction, key.into(), spec), check), hosts);
    }

    /// A shard that is attached has every commit that is on record as applied, and none that is not on record.
    pub(super) fn check(&self, host: &Host) {
        let is_commit =
            |status: &Status| matches!(status, Status::Transaction(it) if it.decision == Some(Decision::Commit));
        let committed = host.committed();
        for payload in &committed {
            let id = self.records.parts.get(payload).map(|&(id, _)| id);
            let status = id.and_then(|id| self.state.status(id).or_else(|| self.records.finished.get(&id).cloned()));
            assert!(
                status.as_ref().is_some_and(is_commit),
                "a shard must not serve with {payload:?}, which is not committed"
            );
        }
        for (payload, (id, shard)) in &self.records.parts {
            let is_applied = shard == host.name() && self.records.finished.get(id).is_some_and(is_commit);
            assert!(
                !is_applied || committed.contains(payload),
                "a shard must not serve without {payload:?}, which is applied"
            );
        }
    }
}

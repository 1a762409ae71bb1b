//! Valid values of everything that is stored or exchanged.

use std::{ops::RangeInclusive, time::Duration};

use gavel_core::{
    ClusterSettings,
    consensus::{Entry, HardState, Header, RaftBody, RaftMessage, Standing, Write},
    state::{Batch, Claim, Command, Directive, Intent, KeyCheck, OpenShard, OpenWorker, Parcel, State},
    *,
};

pub const EPOCH: Epoch = Epoch(3);
pub const ARCHIVE_FORMAT: ArchiveFormat =
    ArchiveFormat { since: Index(0), secret: Secret(7), version: 1, import_horizon: UnixMillis(0) };

pub fn position(index: u64) -> Position {
    Position { epoch: EPOCH, index: Index(index) }
}

/// The first entry opens the epoch, and the second leaves a transaction and a job open.
pub fn entries(indexes: RangeInclusive<u64>) -> Vec<Entry> {
    let data = |index| match index {
        1 => Default::default(),
        2 => batch(vec![parcel()]).encode(),
        _ => batch(Vec::new()).encode(),
    };
    indexes.map(|index| Entry { position: position(index), data: data(index) }).collect()
}

/// A confirmed replica's write.
pub fn write(indexes: RangeInclusive<u64>) -> Write {
    let hard = HardState {
        term: EPOCH,
        vote: Some(ReplicaId(2)),
        generation: Some(Default::default()),
        ..HardState::blank(Standing::Confirmed)
    };
    Write { hard, restart_after: None, entries: entries(indexes) }
}

pub fn snapshot(index: u64) -> Snapshot {
    let mut state = State::default();
    for entry in entries(1..=index) {
        state.apply(&entry, BootId(1), &mut Default::default());
    }
    Snapshot { term: EPOCH, image: state.image() }
}

pub fn batch(parcels: Vec<Parcel>) -> Batch {
    let directives = vec![
        Directive::Configure(ClusterSettings { recent_keys: 8, ..Default::default() }),
        Directive::Admit(ReplicaId(1), Default::default()),
    ];
    Batch { time: LogTime(1000), wall: UnixMillis(2000), directives, parcels }
}

pub fn parcel() -> Parcel {
    let claim = |name: &str| Claim { name: name.into(), incarnation: 1, serial: 1, intent: Intent::StartIfFree };
    let check = KeyCheck { origin: Default::default(), through: Index(1), taken_job: None };
    let transaction = TransactionSpec {
        parts: vec![PartSpec { shard: "stock".into(), payload: "reserve".into() }].into(),
        jobs: vec![job("label")],
        completes: None,
        vote_timeout: Duration::from_secs(30),
        branch: None,
    };
    let commands = [
        Command::OpenShard(OpenShard {
            claim: claim("stock"),
            position: Sequence(0),
            accept_data_loss: false,
            receipts: None,
        }),
        Command::OpenWorker(OpenWorker { claim: claim("packer"), queues: vec!["parcels".into()], slots: 2 }),
        Command::Begin(Keyed::new(Kind::Transaction, "order".into(), transaction), check),
        Command::Enqueue(job("ship"), check),
    ];
    let bytes: Vec<u8> = commands.iter().flat_map(Command::encode).collect();
    Parcel { origin: BootId(1), number: 0, operations: 2, steps: 0, commands: bytes.into() }
}

pub fn job(key: &str) -> Keyed<JobSpec> {
    let spec = JobSpec {
        queue: "parcels".into(),
        payload: "box".into(),
        priority: -1,
        delay: Duration::ZERO,
        timeout: Some(Duration::from_secs(60)),
        retries: Retries::UpTo { attempts: 3, backoff: Duration::from_secs(1) },
        retry_of: None,
        run_at: None,
        concurrency: None,
        options: Default::default(),
    };
    Keyed::new(Kind::Job, key.into(), spec)
}

/// A failed job, which is the record with the most in it.
pub fn record(key: &str) -> (KeyId, Record) {
    let job = job(key);
    let (id, fingerprint, queue) = (job.id, job.fingerprint, job.spec.queue.clone());
    let state = JobState::Failed(Box::new(job));
    let status = Status::Job(JobStatus {
        state,
        queue,
        attempts: 3,
        error: Some("no tape".into()),
        retry_of: None,
        errors: Box::default(),
        wait: None,
    });
    (id, Record { expires: None, finished_at: Index(2), fingerprint, status, times: Default::default() })
}

pub fn envelopes() -> Vec<Envelope> {
    let header = Header {
        from: ReplicaId(1),
        from_boot: BootId(1),
        to_boot: Some(BootId(2)),
        counts: true,
        generation: Default::default(),
        revision: 1,
        written_at: Default::default(),
        you_stored: position(1),
        you_wrote_at: None,
    };
    let entries = entries(2..=3).into_iter().map(|entry| (EPOCH, entry.data)).collect();
    let append = RaftBody::Append { after: position(1), entries, commit: Index(1) };
    let messages = [
        Message::Raft(RaftMessage { term: EPOCH, body: append }),
        Message::ToLeader(EPOCH, Relay::Parcels { oldest: 0, parcels: vec![parcel()] }),
        Message::ToLeader(EPOCH, Relay::Alive(vec![SessionId(1), SessionId(2)])),
    ];
    messages.into_iter().map(|message| Envelope { header, message }).collect()
}

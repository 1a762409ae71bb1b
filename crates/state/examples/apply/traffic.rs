//! Writes a log, by playing clients, shards and workers against a state, and checks that state's answers.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use fastrand::Rng;
use gavel_state::*;
use gavel_types::*;

use crate::mix::{Mix, Shares};

const SHARDS: usize = 600;
const WORKERS: usize = 2000;
const QUEUE_SKEW: f64 = 0.99;
/// From a delivery or the end of a job until its report is applied.
const ROUND_TRIP_MS: u64 = 10;
const SLOW_SHARD_MS: u64 = 2000;
const LATENESS_MS: u64 = 40;
const COMMANDS_PER_PARCEL: usize = 128;
const START: UnixMillis = UnixMillis(1_799_000_000_000);
const HOME: BootId = BootId(1);
/// A payload that starts with this gets a no, or fails its first attempt.
const TROUBLE: u8 = b'!';
const DETAIL: &[u8] = br#"{"available":999999999999}"#;
const RESULT: &[u8] = b"shipped!";

struct Shard {
    id: ShardId,
    session: SessionId,
    /// The first delivery that it has not been sent.
    next: Sequence,
}

/// Names to draw from, each with the sum of the weights up to its own.
struct Zipf(Vec<(Name, f64)>);

impl Zipf {
    fn new(prefix: &str, count: usize, skew: f64) -> Self {
        let mut sum = 0.0;
        let weigh = |rank: usize| {
            sum += (rank as f64).powf(-skew);
            (format!("{prefix}-{rank:03}").into(), sum)
        };
        Self((1..=count).map(weigh).collect())
    }

    fn names(&self) -> Vec<Name> {
        self.0.iter().map(|(name, _)| name.clone()).collect()
    }

    fn draw(&self, random: &mut Rng) -> Name {
        let point = random.f64() * self.0[self.0.len() - 1].1;
        self.0[self.0.partition_point(|&(_, sum)| sum < point)].0.clone()
    }
}

#[derive(Debug, PartialEq)]
enum Outcome {
    Decided(Decision),
    SucceededAtAttempt(u32),
}

pub struct Traffic {
    pub state: State,
    mix: Mix,
    random: Rng,
    shard_names: Zipf,
    queue_names: Zipf,
    shards: Vec<Shard>,
    now_ms: u64,
    /// By when they reach the log.
    reports: BTreeMap<u64, Vec<Command>>,
    /// How each key that has not finished must end.
    expected: HashMap<KeyId, Outcome>,
}

impl Traffic {
    /// Also returns the log's first entries, in which the shards and workers join.
    pub fn start(mix: Mix) -> (Self, [Entry; 2]) {
        let mut traffic = Self {
            state: State::default(),
            random: Rng::with_seed(7),
            shard_names: Zipf::new("shard", SHARDS, mix.shard_skew),
            queue_names: Zipf::new("queue", mix.queues, QUEUE_SKEW),
            shards: Vec::new(),
            now_ms: 0,
            reports: BTreeMap::new(),
            expected: HashMap::default(),
            mix,
        };
        let claim = |name| Claim { name, incarnation: 1, serial: 1, intent: Intent::StartIfFree };
        let shards = traffic.shard_names.names().into_iter().map(|name| {
            let receipts = Some(Receipts::default());
            Command::OpenShard(OpenShard {
                claim: claim(name),
                position: Sequence(0),
                accept_data_loss: false,
                receipts,
            })
        });
        let workers = (0..WORKERS).map(|number| {
            let (queues, slots) = (traffic.queue_names.names(), traffic.mix.worker_slots);
            Command::OpenWorker(OpenWorker { claim: claim(format!("worker-{number}").into()), queues, slots })
        });
        let claims = traffic.encode(&Vec::from_iter(shards.chain(workers)));
        let entries = [Bytes::new(), claims].map(|data| traffic.apply(data).0);
        (traffic, entries)
    }

    /// The entry of the next millisecond.
    pub fn next_entry(&mut self) -> Entry {
        self.entry_with(self.mix.operations_per_ms)
    }

    /// Submits no more, and checks that everything finishes.
    pub fn drain(mut self) {
        while !self.reports.is_empty() || self.state.next_timer().is_some() {
            self.entry_with(0);
        }
        assert_eq!((self.expected.len(), self.state.transaction_bytes(), self.state.job_bytes()), (0, 0, 0));
    }

    fn entry_with(&mut self, submissions: usize) -> Entry {
        self.now_ms += 1;
        let (mut commands, mut expected) = (Vec::<Command>::new(), Vec::new());
        for _ in 0..submissions {
            let repeat = commands.last().filter(|_| self.random.f64() < self.mix.repeat_share).cloned();
            expected.push(if repeat.is_some() { Verdict::Duplicate } else { Verdict::Accepted });
            commands.push(repeat.unwrap_or_else(|| self.submission()));
        }
        let lateness = if self.now_ms >= self.mix.late_from_ms { LATENESS_MS } else { 0 };
        commands.extend(self.reports.remove(&(self.now_ms - lateness)).unwrap_or_default());
        expected.resize(commands.len(), Verdict::Done);

        let (entry, verdicts) = self.apply(self.encode(&commands));
        assert_eq!(verdicts, expected);
        entry
    }

    fn wall(&self) -> UnixMillis {
        UnixMillis(START.0 + self.now_ms)
    }

    fn encode(&self, commands: &[Command]) -> Bytes {
        let parcel = |commands: &[Command]| Parcel {
            origin: HOME,
            number: 0,
            operations: 0,
            steps: commands.iter().map(Command::steps).sum::<usize>() as u32,
            commands: Vec::from_iter(commands.iter().map(Command::encode)).concat().into(),
        };
        let parcels = commands.chunks(COMMANDS_PER_PARCEL).map(parcel).collect();
        Batch { time: LogTime(1000 * self.now_ms), wall: self.wall(), directives: Vec::new(), parcels }.encode()
    }

    fn apply(&mut self, data: Bytes) -> (Entry, Vec<Verdict>) {
        let entry = Entry { position: Position { epoch: Epoch(1), index: self.state.applied().next() }, data };
        let mut applied = Applied::default();
        self.state.apply(&entry, HOME, &mut applied);

        let verdicts = Vec::from_iter(applied.verdicts.into_iter().flat_map(|(_, verdicts)| verdicts));
        for verdict in &verdicts {
            if let &Verdict::Opened(Grant { participant: Participant::Shard(id), session, .. }) = verdict {
                self.shards.push(Shard { id, session, next: Sequence(0) });
            }
        }
        for effect in applied.effects {
            if let Effect::Dispatch(session, number) = effect {
                self.run_job(session, number);
            }
        }
        self.answer_deliveries();
        for (id, record) in applied.finished.records() {
            assert_eq!(self.expected.remove(&id), Some(outcome(record.status)));
        }
        (entry, verdicts)
    }

    fn pick(&mut self, shares: Shares) -> usize {
        let mut left = self.random.f64();
        let chosen = shares.iter().find(|(_, share)| {
            left -= share;
            left < 0.0
        });
        chosen.unwrap_or(&shares[0]).0
    }

    fn payload(&mut self, sizes: Shares, has_trouble: bool) -> Bytes {
        vec![if has_trouble { TROUBLE } else { b'x' }; self.pick(sizes)].into()
    }

    fn key(&mut self) -> Key {
        let (UnixMillis(time), high, low) = (self.wall(), self.random.u16(..1 << 12), self.random.u64(..1 << 48));
        if self.mix.has_timed_keys {
            format!("{:08x}-{:04x}-7{high:03x}-8000-{low:012x}", time >> 16, time & 0xffff).into()
        } else {
            format!("order-{high}-{low}").into()
        }
    }

    fn submission(&mut self) -> Command {
        let through = Index(self.state.applied().0.saturating_sub(ROUND_TRIP_MS / 2));
        let (key, check) = (self.key(), KeyCheck { through, taken_job: None, origin: KeyOrigin::New });
        if self.random.f64() < self.mix.job_share {
            Command::Enqueue(self.job(key, true), check)
        } else {
            Command::Begin(self.transaction(key), check)
        }
    }

    fn transaction(&mut self, key: Key) -> Keyed<TransactionSpec> {
        let is_refused = self.random.f64() < self.mix.refused_share;
        let parts = (0..self.pick(self.mix.parts)).map(|position| PartSpec {
            shard: self.shard_names.draw(&mut self.random),
            payload: self.payload(self.mix.part_bytes, is_refused && position == 0),
        });
        let vote_timeout = Duration::from_secs(30);
        let mut spec =
            TransactionSpec { parts: parts.collect(), jobs: Vec::new(), completes: None, vote_timeout, branch: None };
        if self.random.f64() < self.mix.with_job_share {
            spec.jobs.push(self.job(derived_job_key(&key, 0), !is_refused));
        }

        let transaction = Keyed::new(Kind::Transaction, key, spec);
        let decision = if is_refused { Decision::Abort(AbortCause::Refused) } else { Decision::Commit };
        self.expected.insert(transaction.id, Outcome::Decided(decision));
        transaction
    }

    fn job(&mut self, key: Key, will_run: bool) -> Keyed<JobSpec> {
        let fails_first = self.random.f64() < self.mix.fail_first_share;
        let spec = JobSpec {
            queue: self.queue_names.draw(&mut self.random),
            payload: self.payload(self.mix.job_bytes, fails_first),
            priority: 0,
            delay: Duration::from_millis(self.pick(self.mix.delay_ms) as u64),
            timeout: None,
            retries: Retries::UpTo { attempts: 5, backoff: Duration::from_millis(10) },
            retry_of: None,
            run_at: None,
            concurrency: None,
            options: Default::default(),
        };
        let job = Keyed::new(Kind::Job, key, spec);
        if will_run {
            self.expected.insert(job.id, Outcome::SucceededAtAttempt(1 + u32::from(fails_first)));
        }
        job
    }

    fn run_job(&mut self, session: SessionId, number: Sequence) {
        let Dispatch { payload, attempt, .. } = self.state.dispatch(session, number);
        let ending = match (payload[0], attempt) {
            (TROUBLE, 1) => Ending::Failed { error: "try again".into(), permanent: false },
            _ => Ending::Succeeded(RESULT.into()),
        };
        let due = self.now_ms + ROUND_TRIP_MS + self.pick(self.mix.run_ms) as u64;
        let report = WorkerReport { endings: Few::from_iter([(number, ending)]), goodbye: false };
        self.reports.entry(due).or_default().push(Command::WorkerReport(session, report));
    }

    fn answer_deliveries(&mut self) {
        for (from_last, shard) in self.shards.iter_mut().rev().enumerate() {
            let mut report = ShardReport::default();
            for (number, delivery) in self.state.deliveries_from(shard.id, shard.next) {
                report.position = number;
                shard.next = number.next();
                let Delivery { part, step, .. } = delivery.expect("it has not been answered");
                match step {
                    Step::Prepare(payload) => {
                        report.votes.push((part, Vote::new(payload[0] != TROUBLE, DETAIL.into())))
                    }
                    Step::Commit | Step::CommitBranch(_) | Step::Abort => report.applied.push(part),
                    Step::Skip => {}
                }
            }
            if report.position > Sequence(0) {
                let due = self.now_ms + if from_last < self.mix.slow_shards { SLOW_SHARD_MS } else { ROUND_TRIP_MS };
                self.reports.entry(due).or_default().push(Command::ShardReport(shard.id, shard.session, report));
            }
        }
    }
}

fn outcome(status: Status) -> Outcome {
    match status {
        Status::Transaction(TransactionStatus { decision: Some(decision), parts, .. }) => {
            assert!(parts.iter().flat_map(|(_, vote)| vote).all(|vote| *vote.detail == *DETAIL));
            Outcome::Decided(decision)
        }
        Status::Job(JobStatus { state: JobState::Succeeded(result), attempts, .. }) if result == RESULT => {
            Outcome::SucceededAtAttempt(attempts)
        }
        status => panic!("nothing was meant to end as {status:?}"),
    }
}

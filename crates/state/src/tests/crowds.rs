//! Long random logs with every kind of command, and enough work and workers to leave each container's usual case.
//!
//! [`Log`] checks that a state which was restored from an image does just the same, although its slots, runs and rings
//! are arranged otherwise.

use fastrand::Rng;
use proptest::prelude::{ProptestConfig, proptest};

use super::*;

const SHARDS: [&str; 4] = ["a", "b", "c", "a shard with a name that is too long to be kept inline"];
const QUEUES: [&str; 4] = ["a queue with a name that is too long to be kept inline", "p", "q", "r"];
const WORKERS: usize = 70;
const ENTRIES: usize = 250;

struct Crowd {
    log: Log,
    random: Rng,
    keys: Vec<String>,
    claims: u64,
    /// How often a worker's attempt ends badly.
    failure_rate: f32,
}

impl Crowd {
    fn chance(&mut self, probability: f32) -> bool {
        self.random.f32() < probability
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.random.usize(..choices.len())].clone()
    }

    fn span(&mut self) -> Duration {
        let any = Duration::from_micros(self.random.u64(1..30_000_000));
        self.pick(&[seconds(1), seconds(20), any])
    }

    fn bytes(&mut self) -> bytes::Bytes {
        vec![self.random.alphanumeric() as u8; self.pick(&[0, 1, 5, 5, 5, 33, 127, 128, 600])].into()
    }

    fn key(&mut self) -> String {
        let number = self.keys.len();
        let timed = format!("{}{number:06x}", &key_made_at(self.log.wall)[..30]);
        let earlier = self.earlier_key();
        let key = self.pick(&[format!("key-{number}"), format!("{number:041}"), timed.to_uppercase(), timed, earlier]);
        self.keys.push(key.clone());
        key
    }

    fn earlier_key(&mut self) -> String {
        self.keys[self.random.usize(self.keys.len().saturating_sub(50)..self.keys.len())].clone()
    }

    fn submit<T: Fingerprinted>(&mut self, kind: Kind, key: String, spec: T) -> Keyed<T> {
        let trace =
            self.chance(0.2).then(|| Box::new(Trace { id: [self.random.u8(..); 16], parent: [2; 8], flags: 1 }));
        Keyed { trace, ..Keyed::new(kind, key.into(), spec) }
    }

    fn job(&mut self, key: String) -> Keyed<JobSpec> {
        let limited = Retries::UpTo { attempts: self.pick(&[2, 3, 9]), backoff: self.span() / 20 };
        let any_priority = self.random.i32(..);
        let spec = JobSpec {
            queue: self.pick(&QUEUES).into(),
            payload: self.bytes(),
            priority: self.pick(&[0, 0, -1, i32::MAX, i32::MIN, any_priority]),
            delay: if self.chance(0.2) { self.span() } else { Duration::ZERO },
            timeout: self.chance(0.3).then(|| self.span()),
            retries: self.pick(&[limited, limited, limited, Retries::AtMostOnce]),
            retry_of: None,
            run_at: None,
            concurrency: None,
            options: Default::default(),
        };
        self.submit(Kind::Job, key, spec)
    }

    /// What a handler found a few entries ago, unless it found the key.
    fn check(&mut self, id: KeyId, others: &[KeyId]) -> Option<KeyCheck> {
        let through = Index(self.log.state.applied().0.saturating_sub(self.random.u64(..4)));
        let origin = self.pick(&[KeyOrigin::New, KeyOrigin::New, KeyOrigin::Unknown]);
        let was_there = |id| self.log.disk.get(id).is_some_and(|record| record.finished_at <= through);
        (!was_there(&id)).then(|| KeyCheck { through, taken_job: others.iter().position(was_there), origin })
    }

    fn attempt(&mut self) -> Option<(SessionId, Dispatch)> {
        let session = self.log.state.worker_session(&format!("w-{}", self.random.usize(..WORKERS)))?;
        Some((session, self.random.choice(self.log.state.dispatches(session).1)?))
    }

    fn begin(&mut self) -> Option<Command> {
        let (key, mut spec) = (self.key(), TransactionSpec { vote_timeout: self.span(), ..across(&[]) });
        for _ in 0..self.pick(&[0, 1, 2, 2, 3, 10]) {
            spec.parts.push(PartSpec { shard: self.pick(&SHARDS).into(), payload: self.bytes() });
        }
        for position in 0..self.pick(&[0, 0, 1, 3]) {
            let key = if self.chance(0.5) { self.key() } else { derived_job_key(&key, position).to_string() };
            spec.jobs.push(self.job(key));
        }
        if let Some((_, attempt)) = self.attempt().filter(|_| self.chance(0.3)) {
            let token = Token(attempt.token.0 + u64::from(self.chance(0.1)));
            spec.completes = completing(attempt.first_job.as_deref().unwrap_or(&attempt.job), token);
        }

        let transaction = self.submit(Kind::Transaction, key, spec);
        let check = self.check(transaction.id, &Vec::from_iter(transaction.spec.jobs.iter().map(|job| job.id)))?;
        if self.chance(0.2) {
            return Some(Command::BeginFor(transaction, check, Names("w-1*".into())));
        }
        Some(Command::Begin(transaction, check))
    }

    fn enqueue(&mut self) -> Option<Command> {
        let key = self.key();
        let job = self.job(key);
        self.check(job.id, &[]).map(|check| Command::Enqueue(job, check))
    }

    fn resolve(&mut self) -> Option<Command> {
        let (original, key) = (self.earlier_key(), self.key());
        let mut resolution = Resolution { job: KeyId::new(Kind::Job, &original), listing: None, retry: None, by: None };
        if self.chance(0.3) {
            return self.check(resolution.id(), &[]).map(|check| Command::Resolve(Box::new(resolution), check));
        }
        let chain = Chain { first_key: original.as_str().into(), earlier_attempts: 2 };
        resolution.retry = Some(Retry { key: key.as_str().into(), chain, request: "".into() });
        let mut job = self.job(key);
        job.spec.retry_of = Some(Box::new(original.into()));
        self.check(job.id, &[resolution.id()]).map(|check| Command::Retry(job, Box::new(resolution), check))
    }

    /// Answers some of what the shard is owed, in any order, and seldom any part whose number ends in 7.
    fn shard_report(&mut self) -> Command {
        let shard = ShardId(self.random.usize(..SHARDS.len()));
        let mut report = ShardReport::default();
        for Delivery { number, part, step, .. } in unanswered(&self.log.state, shard) {
            if !self.chance(if part.0 % 10 == 7 { 0.01 } else { 0.8 }) {
                continue;
            }
            report.position = number;
            if let Step::Prepare(_) | Step::Skip = step {
                let (retryable, truncated) = (self.chance(0.5), self.pick(&[None, Some(false), Some(true)]));
                report.votes.push((
                    part,
                    Vote { retryable, truncated, ..Vote::new(self.chance(0.95), (&self.bytes()).into()) },
                ));
            } else {
                report.applied.push(part);
            }
        }
        self.random.shuffle(&mut report.applied);
        report.applied.push(Sequence(self.random.u64(..200)));
        Command::ShardReport(shard, self.log.state.shards.holder(shard).session, report)
    }

    fn worker_report(&mut self) -> Option<Command> {
        let (session, attempt) = self.attempt()?;
        let why = || "why".repeat(50).into();
        let permanent = Ending::Failed { error: why(), permanent: true };
        let others = [Ending::NotStarted(why()), Ending::HandedBack(why()), Ending::Unknown(why()), permanent];
        let setbacks = [failure(), failure(), Ending::Snoozed(self.span()), self.pick(&others)];
        let is_broken = session.0 % 5 == 0 || self.chance(self.failure_rate);
        let ending = if is_broken { self.pick(&setbacks) } else { Ending::Succeeded(self.bytes()) };
        let endings = smallvec![(attempt.number, ending), (Sequence(self.random.u64(..99)), success())];
        Some(Command::WorkerReport(session, WorkerReport { endings, goodbye: self.chance(0.02) }))
    }

    fn claim(&mut self, name: &str, holder: Option<SessionId>) -> Claim {
        self.claims += 1;
        claim(name, self.random.u64(1..3), self.claims, holder.map_or(Intent::StartIfFree, Intent::Replace))
    }

    fn open_worker(&mut self) -> Command {
        let name = format!("w-{}", self.random.usize(..WORKERS));
        let queues = if self.chance(0.85) { &QUEUES[..3] } else { &QUEUES[self.random.usize(..4)..] };
        open_worker(self.claim(&name, self.log.state.worker_session(&name)), queues, self.pick(&[0, 1, 2, 9, 9]))
    }

    fn open_shard(&mut self) -> Command {
        let shard = ShardId(self.random.usize(..SHARDS.len()));
        let position = Sequence(self.log.state.shard_position(shard).0 / self.pick(&[1, 1, 1, 1, 2]));
        let claim = self.claim(SHARDS[shard.0], Some(self.log.state.shards.holder(shard).session));
        let receipts = self.chance(0.7).then(Receipts::default);
        Command::OpenShard(OpenShard { claim, position, accept_data_loss: self.chance(0.7), receipts })
    }

    fn command(&mut self) -> Option<Command> {
        match self.random.u8(..100) {
            0..15 => self.begin(),
            15..35 => self.enqueue(),
            35..50 => Some(self.shard_report()),
            50..88 => self.worker_report(),
            88..92 => Some(self.open_worker()),
            92..94 => self.resolve(),
            94..96 => Some(Command::Cancel(KeyId::new(Kind::Job, &self.earlier_key()))),
            96..98 => Some(self.open_shard()),
            98 => {
                let (session, _) = self.attempt()?;
                Some(Command::DetachWorker(session, self.log.state.workers.holder(session)?.serial))
            }
            _ => Some(Command::Barrier),
        }
    }

    fn start_workers(&mut self) {
        let count = self.pick(&[3, 10, 2 * WORKERS]);
        let claims = Vec::from_iter((0..count).map(|_| self.open_worker()));
        self.log.entry(Vec::new(), &claims);
    }

    /// Each shard holds some of its parts and a stray, and has seen fewer or more numbers than the backup issued.
    fn restore(&mut self) {
        let state = &self.log.state;
        let backlogs = Vec::from_iter((0..SHARDS.len()).map(ShardId).map(|shard| {
            let parts = state.shards.parts_from(shard, Sequence(0));
            let parts = parts.map(|(number, part)| (number.0, state.transactions.key_of(part).clone()));
            (state.next_delivery(shard).0, Vec::from_iter(parts))
        }));
        let rerun_jobs = self.chance(0.7);
        self.log.keeps_restoring = true;
        self.log.restore(RestorePlan { rerun_jobs, ..restores::plan(&self.log) });
        for (name, (next, parts)) in SHARDS.into_iter().zip(backlogs) {
            let highest = self.pick(&[next.saturating_sub(9).max(1), next, next + 1000]);
            let kept = parts.iter().filter(|(number, _)| *number < highest && self.random.u8(..8) > 0);
            let held = Vec::from_iter(
                kept.map(|(number, key)| (*number, key.as_str(), true)).chain([(highest, "stray", true)]),
            );
            let shard = granted(self.log.run(open_shard(claim(name, 1, 1, Intent::StartIfFree), next)));
            restores::list(&mut self.log, shard, highest, &held, held.len());
        }
        self.start_workers();
    }

    fn interrupt(&mut self) {
        match self.random.u8(..200) {
            0 => self.restore(),
            1..5 => self.log.elect(),
            5..15 => self.log.reopen(),
            15..35 => {
                if let Some(doubt) = self.random.choice(Vec::from_iter(self.log.state.doubts())) {
                    restores::settle(&mut self.log, &doubt.key, self.random.bool());
                }
            }
            35..41 => {
                let settings = ClusterSettings {
                    steps_per_entry: self.pick(&[3, 20, 4096, 4096]),
                    recent_keys: self.pick(&[5, 100]),
                    backlog_bytes: self.pick(&[300_000, 1 << 30, 1 << 30]),
                    job_error_bytes: 500,
                    ..usual_settings()
                };
                self.log.direct(Directive::Configure(settings));
            }
            41..45 => {
                let sessions = std::collections::BTreeSet::from_iter(self.log.state.worker_sessions());
                self.log.entry(sessions.into_iter().map(Directive::ExpireWorker).collect(), &[]);
                self.start_workers();
            }
            _ => {}
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]

    #[test]
    fn a_state_does_the_same_however_its_memory_is_arranged(seed: u64) {
        let mut random = Rng::with_seed(seed);
        let failure_rate = random.f32().powi(2);
        let mut crowd = Crowd { log: Log::new(), random, keys: vec!["~1~reserved".into()], claims: 1, failure_rate };
        for shard in SHARDS {
            crowd.log.shard(shard);
        }
        crowd.start_workers();
        for _ in 0..ENTRIES {
            let pause = crowd.pick(&[0, 1, 1, 30, 200, 1500]);
            crowd.log.stall(Duration::from_millis(pause));
            crowd.log.keeps_restoring = crowd.chance(0.1);
            crowd.interrupt();
            let commands = Vec::from_iter((0..crowd.random.usize(..30)).filter_map(|_| crowd.command()));
            crowd.log.entry(Vec::new(), &commands);
        }
        assert!(crowd.log.state.operations() > 100, "the log must not be all refusals");
    }
}

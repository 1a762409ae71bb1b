//! A log with no consensus under it, and short ways to say what goes into it.

use std::cell::Cell;

use super::*;

/// The wall clock when a log starts: 2030.
pub(super) const START: UnixMillis = UnixMillis(1_893_456_000_000);
pub(super) const RETENTION: Duration = Duration::from_secs(3600);
pub(super) const VOTE_TIMEOUT: Duration = Duration::from_secs(30);
pub(super) const VERSIONS: [ClusterVersion; 2] = [ClusterVersion::FIRST, ClusterVersion::NEWEST];
const HANDLER: BootId = BootId(1);

thread_local! {
    static VERSION: Cell<ClusterVersion> = const { Cell::new(ClusterVersion::NEWEST) };
}

/// Runs tests of [`Log::raised`] again, on a cluster that has not been raised.
pub(super) fn run_at_version_5(tests: &[fn()]) {
    run_at_version(ClusterVersion::FIRST, tests);
}

pub(super) fn run_at_version(version: ClusterVersion, tests: &[fn()]) {
    VERSION.set(version);
    tests.iter().for_each(|test| test());
    VERSION.set(ClusterVersion::NEWEST);
}

/// Feeds entries to a state, and checks at each one that a state restored from its image does just the same.
pub(super) struct Log {
    pub(super) state: State,
    /// Those of the latest entry.
    pub(super) effects: Vec<Effect>,
    pub(super) steps: usize,
    pub(super) successor: Option<ReplicaId>,
    pub(super) disk: BTreeMap<KeyId, Record>,
    /// Every page that has been shelved, by its number.
    pub(super) pages: Vec<Page>,
    /// When each job was first shelved.
    pub(super) first_shelved: BTreeMap<KeyId, Index>,
    pub(super) wall: UnixMillis,
    /// Whether the twin is restored afresh before each entry, and the state audited after it. Otherwise the twin carries
    /// on from the last time that it was.
    pub(super) keeps_restoring: bool,
    /// Release 0.2.0's did not, and the states that they left must carry on.
    pub(super) restores_read_pages: bool,
    /// The order of the records since the latest restore began.
    pub(super) finished: Vec<KeyId>,
    /// Each accepted transaction that would complete an attempt, with that attempt.
    pub(super) completions: Vec<(Key, Token)>,
    twin: State,
    time: LogTime,
}

#[derive(Clone)]
pub(super) struct Backup {
    image: Image,
    disk: BTreeMap<KeyId, Record>,
}

impl Log {
    pub(super) fn new() -> Self {
        Self::at(START)
    }

    /// At the newest version, except under [`run_at_version_5`].
    pub(super) fn raised() -> Self {
        Self::at_version(VERSION.get())
    }

    pub(super) fn at_version(version: ClusterVersion) -> Self {
        let mut log = Self::new();
        log.raise_to(version);
        log
    }

    pub(super) fn at(wall: UnixMillis) -> Self {
        let mut log = Self {
            state: State::default(),
            effects: Vec::new(),
            steps: 0,
            successor: None,
            disk: BTreeMap::new(),
            pages: Vec::new(),
            first_shelved: BTreeMap::new(),
            wall,
            keeps_restoring: true,
            restores_read_pages: true,
            finished: Vec::new(),
            completions: Vec::new(),
            twin: State::default(),
            time: LogTime(0),
        };
        log.apply(Epoch(1), Vec::new());
        log.configure(|_| {});
        log
    }

    /// A log in which format 4 has applied these commands, each in an entry of its own, before the upgrade.
    pub(super) fn upgraded_after(commands: &[Command]) -> Self {
        use gavel_format4 as old;
        let mut frozen = old::state::State::default();
        let batches = commands.iter().map(|command| {
            let commands = postcard::to_stdvec(&old::convert::<old::state::Command>(command)).unwrap().into();
            let parcel = old::state::Parcel { origin: old::BootId(1), number: 0, operations: 0, steps: 0, commands };
            let (time, wall) = (old::LogTime(1), old::UnixMillis(START.0));
            old::state::Batch { time, wall, directives: Vec::new(), parcels: vec![parcel] }.encode()
        });
        // An epoch opens with an empty entry.
        for (index, data) in (1..).zip([Default::default()].into_iter().chain(batches)) {
            let position = old::Position { epoch: old::Epoch(1), index: old::Index(index) };
            frozen.apply(&old::consensus::Entry { position, data }, old::BootId(1), &mut Default::default());
        }
        let state = State::restore(Image::of_format4(frozen.image()).upgraded());
        Self { time: state.time(), state, ..Self::new() }
    }

    fn apply(&mut self, epoch: Epoch, data: Vec<u8>) -> Vec<Verdict> {
        if self.keeps_restoring {
            let saved = postcard::to_stdvec(&self.state.image()).unwrap();
            self.twin = State::restore(postcard::from_bytes(&saved).unwrap());
        }
        let entry = Entry { position: Position { epoch, index: self.state.applied().next() }, data: data.into() };
        let (mut ours, mut twins) = (Applied::default(), Applied::default());
        self.state.apply(&entry, HANDLER, &mut ours);
        self.twin.apply(&entry, HANDLER, &mut twins);
        assert_eq!((&ours.effects, &ours.finished, &ours.verdicts), (&twins.effects, &twins.finished, &twins.verdicts));
        assert_eq!(outside_view(&self.state), outside_view(&self.twin));

        self.finished.extend(ours.finished.ids());
        for (id, record) in ours.finished.records() {
            assert_eq!(self.disk.insert(id, record), None, "a key finished twice");
        }
        for page in ours.finished.pages() {
            assert_eq!(page.number.0, self.pages.len() as u64);
            self.pages.push(page.clone());
            for id in page.ids() {
                self.first_shelved.entry(id).or_insert(entry.position.index);
            }
        }
        self.state.audit_starts(&ours.effects);
        if self.keeps_restoring {
            self.audit();
        }
        self.effects = ours.effects;
        self.steps = ours.steps;
        self.successor = ours.successor;
        ours.verdicts.into_iter().flat_map(|(_, verdicts)| verdicts).collect()
    }

    pub(super) fn audit(&self) {
        self.state.audit(|number| self.pages[number.0 as usize].clone());
    }

    pub(super) fn entry(&mut self, directives: Vec<Directive>, commands: &[Command]) -> Vec<Verdict> {
        let encoded = commands.iter().flat_map(Command::encode).collect();
        let parcel = Parcel { origin: HANDLER, number: 0, operations: 0, steps: 0, commands: encoded };
        let decoded = Vec::from_iter(parcel.commands().map(Result::unwrap));
        assert_eq!(postcard::to_stdvec(&decoded), postcard::to_stdvec(commands), "encoding must lose nothing");
        let batch = Batch { time: self.time, wall: self.wall, directives, parcels: vec![parcel] };
        let verdicts = self.apply(self.state.epoch(), batch.encode().into());
        for pair in commands.iter().zip(&verdicts) {
            if let (Command::Begin(begun, _), Verdict::Accepted) = pair {
                self.completions.extend(begun.spec.completes.as_ref().map(|it| (begun.key.clone(), it.token)));
            }
        }
        verdicts
    }

    pub(super) fn run(&mut self, command: Command) -> Verdict {
        self.entry(Vec::new(), &[command]).remove(0)
    }

    pub(super) fn direct(&mut self, directive: Directive) {
        self.entry(vec![directive], &[]);
    }

    pub(super) fn raise_to(&mut self, version: gavel_types::ClusterVersion) {
        self.apply(self.state.epoch(), Upgrade(version).encode().into());
    }

    pub(super) fn change_roster(&mut self, roster: &Roster) {
        self.apply(self.state.epoch(), roster.encode().into());
    }

    /// Puts the tests' usual settings in force, with a change.
    pub(super) fn configure(&mut self, change: impl FnOnce(&mut ClusterSettings)) {
        let mut settings = usual_settings();
        change(&mut settings);
        self.direct(Directive::Configure(settings));
    }

    /// Appends entries, as a leader does, until no work is due. Returns how many that took.
    pub(super) fn finish_due_work(&mut self) -> usize {
        let before = self.state.applied();
        while self.take_due_step() {}
        (self.state.applied().0 - before.0) as usize
    }

    /// Appends an entry if work is due or pages are wanted. Returns whether it did.
    pub(super) fn take_due_step(&mut self) -> bool {
        let pages = self.wanted_pages(3);
        let is_due = self.state.has_due_work() || !pages.is_empty();
        if is_due {
            self.entry(pages, &[]);
        }
        is_due
    }

    /// What a leader would read next. While the twin keeps being restored, that leader has only just started.
    pub(super) fn wanted_pages(&mut self, most: usize) -> Vec<Directive> {
        let is_new = self.keeps_restoring && !self.pages.is_empty();
        let leader = if is_new { &mut State::restore(self.state.image()) } else { &mut self.state };
        let wanted = leader.wanted_pages().take(most);
        wanted.map(|(number, _)| Directive::Unshelve(self.pages[number.0 as usize].clone())).collect()
    }

    /// The newest row that a job has had on the shelf.
    pub(super) fn shelved(&self, id: KeyId) -> Option<ShelvedJob> {
        self.pages.iter().rev().find_map(|page| page.find(id))
    }

    pub(super) fn cancellation(&self, id: KeyId) -> Command {
        let row = self.shelved(id).filter(|_| !self.disk.contains_key(&id));
        row.map_or(Command::Cancel(id), Command::CancelShelved)
    }

    /// The keys of all the jobs that match, from scans for so many at a time.
    pub(super) fn list(&self, filter: &JobFilter, limit: usize) -> Vec<Key> {
        let (mut keys, mut cursor) = (Vec::new(), Some(0));
        while let Some(after) = cursor {
            let mut scan = self.state.job_catalog().scan(filter.clone(), after, limit);
            while let Some(number) = scan.next_page() {
                scan.add_page(&self.pages[number.0 as usize]);
            }
            let (jobs, next) = scan.finish();
            assert!(jobs.len() == limit || next.is_none());
            keys.extend(jobs.iter().map(|job| job.submission().key));
            cursor = next;
        }
        keys
    }

    /// A new leader opens its epoch, and restarts the deadlines with its first batch.
    pub(super) fn elect(&mut self) {
        self.apply(self.state.epoch().next(), Vec::new());
        self.direct(Directive::RestartDeadlines);
    }

    /// The cluster is lost, and a new one starts from what it holds now.
    pub(super) fn restore(&mut self, plan: RestorePlan) {
        self.restore_from(self.backup(), plan);
    }

    /// With no opinion of the operator's about the time.
    pub(super) fn reopen(&mut self) {
        assert_eq!(self.run(Command::Order(Order::Reopen(None))), Verdict::Done);
    }

    pub(super) fn backup(&self) -> Backup {
        Backup { image: self.state.image(), disk: self.disk.clone() }
    }

    pub(super) fn restore_from(&mut self, backup: Backup, plan: RestorePlan) {
        self.wall = plan.now;
        self.disk = backup.disk;
        self.finished.clear();
        let read =
            |number: PageNumber| Ok::<_, ()>(self.restores_read_pages.then(|| self.pages[number.0 as usize].clone()));
        let store = |losses: Finished| {
            self.finished.extend(losses.ids());
            losses.records().for_each(|(id, record)| assert_eq!(self.disk.insert(id, record), None));
            Ok(())
        };
        let Snapshot { term, image } = backup.image.restore_from_backup(plan, read, store).unwrap();
        self.pages.truncate(image.live_pages().end().0 as usize);
        self.state = State::restore(image);
        self.time = self.state.time();
        self.apply(term.next(), Vec::new());
    }

    /// Time passes with no entry, as it does while there is no leader.
    pub(super) fn stall(&mut self, time: Duration) {
        self.time = self.time + time;
        self.wall.0 += time.as_millis() as u64;
    }

    pub(super) fn wait(&mut self, time: Duration) {
        self.stall(time);
        self.entry(Vec::new(), &[]);
    }

    /// What a handler would find on its disk now, if the submission's own key is not there.
    pub(super) fn check(&self, jobs: &[Keyed<JobSpec>]) -> KeyCheck {
        KeyCheck {
            origin: Default::default(),
            through: self.state.applied(),
            taken_job: jobs.iter().position(|job| self.disk.contains_key(&job.id)),
        }
    }

    pub(super) fn begin(&mut self, key: &str, spec: TransactionSpec) -> Verdict {
        let check = self.check(&spec.jobs);
        self.run(Command::Begin(Keyed::new(Kind::Transaction, key.into(), spec), check))
    }

    pub(super) fn begin_for(&mut self, workers: &str, key: &str, spec: TransactionSpec) -> Verdict {
        let check = self.check(&spec.jobs);
        self.run(Command::BeginFor(Keyed::new(Kind::Transaction, key.into(), spec), check, Names(workers.into())))
    }

    pub(super) fn enqueue(&mut self, key: &str, spec: JobSpec) -> Verdict {
        self.run(Command::Enqueue(keyed(key, spec), self.check(&[])))
    }

    /// In one entry, under the keys `prefix-0`, `prefix-1` and so on.
    pub(super) fn enqueue_many(&mut self, prefix: &str, count: usize, spec: impl Fn(usize) -> JobSpec) {
        let enqueue = |number| Command::Enqueue(keyed(&format!("{prefix}-{number}"), spec(number)), self.check(&[]));
        let verdicts = self.entry(Vec::new(), &Vec::from_iter((0..count).map(enqueue)));
        assert!(verdicts.iter().all(|verdict| *verdict == Verdict::Accepted));
    }

    pub(super) fn cancel(&mut self, key: &str) -> Verdict {
        self.run(self.cancellation(KeyId::new(Kind::Job, key)))
    }

    pub(super) fn shard(&mut self, name: &str) -> Grant {
        granted(self.run(open_shard(claim(name, 1, 1, Intent::StartIfFree), 0)))
    }

    pub(super) fn worker(&mut self, name: &str, queues: &[&str], slots: u32) -> SessionId {
        granted(self.run(open_worker(claim(name, 1, 1, Intent::StartIfFree), queues, slots))).session
    }

    /// Resumes the session of a worker of the queue `q`, and declares that it ends its own attempts.
    pub(super) fn declare(&mut self, name: &str, slots: u32) {
        let Command::OpenWorker(open) = self.resumption(name, slots) else { unreachable!() };
        granted(self.run(Command::DeclareWorker(open)));
    }

    /// The next claim of a worker of the queue `q`.
    pub(super) fn resumption(&self, name: &str, slots: u32) -> Command {
        let session = self.state.worker_session(name).expect("it has a session");
        let serial = self.state.claim_serial(session).expect("the session is open") + 1;
        open_worker(claim(name, 1, serial, Intent::Resume(session)), &["q"], slots)
    }

    /// Its lease runs out, and so does the time in which it could return.
    pub(super) fn lose(&mut self, worker: SessionId) {
        self.direct(Directive::ExpireWorker(worker));
        self.wait_for_silent_workers();
    }

    pub(super) fn wait_for_silent_workers(&mut self) {
        if self.state.awaits_a_silent_worker() {
            self.wait(RETURN_WITHIN);
        }
    }

    pub(super) fn vote(&mut self, shard: Grant, part: u64, yes: bool) {
        let votes = smallvec![(Sequence(part), Vote::new(yes, Default::default()))];
        let report = ShardReport { position: Sequence(part), votes, applied: Few::new(), ..Default::default() };
        self.run(Command::ShardReport(shard_id(shard), shard.session, report));
    }

    pub(super) fn acknowledge(&mut self, shard: Grant, part: u64) {
        let report = ShardReport {
            position: Sequence(part),
            votes: Few::new(),
            applied: smallvec![Sequence(part)],
            ..Default::default()
        };
        self.run(Command::ShardReport(shard_id(shard), shard.session, report));
    }

    pub(super) fn end(&mut self, worker: SessionId, dispatch: u64, ending: Ending) {
        let report = WorkerReport { endings: smallvec![(Sequence(dispatch), ending)], goodbye: false };
        self.run(Command::WorkerReport(worker, report));
    }

    pub(super) fn status(&self, kind: Kind, key: &str) -> Option<Status> {
        let id = KeyId::new(kind, key);
        self.state.status(id).or_else(|| self.disk.get(&id).map(|record| record.status.clone()))
    }

    pub(super) fn transaction(&self, key: &str) -> TransactionStatus {
        let Some(Status::Transaction(status)) = self.status(Kind::Transaction, key) else { panic!("no {key}") };
        status
    }

    pub(super) fn job(&self, key: &str) -> Option<JobState> {
        self.job_status(key).map(|status| status.state)
    }

    pub(super) fn job_status(&self, key: &str) -> Option<JobStatus> {
        if let Status::Job(status) = self.status(Kind::Job, key)? { Some(status) } else { None }
    }

    /// What the latest entry dispatched.
    pub(super) fn dispatched(&self) -> Vec<Dispatch> {
        let dispatches = self.effects.iter().map(|effect| match effect {
            &Effect::Dispatch(session, number) => Some(self.state.dispatch(session, number)),
            _ => None,
        });
        dispatches.flatten().collect()
    }

    pub(super) fn started(&self) -> Vec<Key> {
        self.dispatched().into_iter().map(|dispatch| dispatch.job).collect()
    }

    /// What the shard would be sent on a new stream: each delivery's number, its part's, and the step.
    pub(super) fn owed(&self, shard: Grant) -> Vec<(u64, u64, Step)> {
        let deliveries = unanswered(&self.state, shard_id(shard));
        deliveries.into_iter().map(|delivery| (delivery.number.0, delivery.part.0, delivery.step)).collect()
    }
}

pub(super) fn usual_settings() -> ClusterSettings {
    ClusterSettings {
        key_retention: RETENTION,
        key_lead: Duration::ZERO,
        recent_keys: 100,
        shelf_bytes: 0,
        ..ClusterSettings::default()
    }
}

/// Settings under which about so many small jobs stay in memory.
pub(super) fn with_shelf(hot_jobs: usize, page_jobs: usize) -> ClusterSettings {
    ClusterSettings { shelf_bytes: 1 << 40, hot_job_bytes: hot_jobs * ROW_BYTES, page_jobs, ..usual_settings() }
}

pub(super) fn sharing(key: &str, limit: u32) -> Option<Box<Concurrency>> {
    Some(Box::new(Concurrency { key: key.into(), limit }))
}

/// Every delivery to the shard that has no answer in the log, in order.
pub(super) fn unanswered(state: &State, shard: ShardId) -> Vec<Delivery> {
    state.deliveries_from(shard, Sequence(0)).filter_map(|(_, delivery)| delivery).collect()
}

/// The rows, and all that a handler can learn from the indexes.
fn outside_view(state: &State) -> String {
    let shards = (0..state.shards().len()).map(ShardId).map(|shard| (unanswered(state, shard), state.floor(shard)));
    let workers: BTreeMap<_, _> = state.worker_sessions().map(|session| (session, state.dispatches(session))).collect();
    let totals = (state.transaction_bytes(), state.job_bytes(), state.undelivered_decisions(), state.next_timer());
    let totals = (totals, state.submitted_transaction_bytes(), state.has_due_work(), Vec::from_iter(state.doubts()));
    let totals = (totals, state.shards.listed_by_token(), state.jobs.shelf.usage());
    let shards: Vec<_> = shards.zip(state.shards()).collect();
    format!("{:?}", (state.image().digest(), state.horizon(), totals, shards, workers, state.count_queues().by_name()))
}

pub(super) fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub(super) fn claim(name: &str, incarnation: u64, serial: u64, intent: Intent) -> Claim {
    Claim { name: name.into(), incarnation, serial, intent }
}

pub(super) fn open_shard(claim: Claim, position: u64) -> Command {
    Command::OpenShard(OpenShard { claim, position: Sequence(position), accept_data_loss: false, receipts: None })
}

pub(super) fn open_worker(claim: Claim, queues: &[&str], slots: u32) -> Command {
    Command::OpenWorker(OpenWorker { claim, queues: queues.iter().map(|&queue| queue.into()).collect(), slots })
}

pub(super) fn granted(verdict: Verdict) -> Grant {
    let Verdict::Opened(grant) = verdict else { panic!("the claim got {verdict:?}") };
    grant
}

pub(super) fn refused(verdict: Verdict) -> Code {
    let Verdict::Refused(refusal) = verdict else { panic!("the submission got {verdict:?}") };
    refusal.code
}

pub(super) fn shard_id(grant: Grant) -> ShardId {
    let Participant::Shard(id) = grant.participant else { panic!("that is a worker") };
    id
}

pub(super) fn across(shards: &[&str]) -> TransactionSpec {
    let parts = shards.iter().map(|&shard| PartSpec { shard: shard.into(), payload: "part".into() }).collect();
    TransactionSpec { parts, jobs: Vec::new(), completes: None, vote_timeout: VOTE_TIMEOUT, branch: None }
}

pub(super) fn prepare() -> Step {
    Step::Prepare("part".into())
}

/// A job with three attempts, ten seconds apart at first.
pub(super) fn job_in(queue: &str) -> JobSpec {
    JobSpec {
        queue: queue.into(),
        payload: "job".into(),
        priority: 0,
        delay: Duration::ZERO,
        timeout: None,
        retries: Retries::UpTo { attempts: 3, backoff: seconds(10) },
        retry_of: None,
        run_at: None,
        concurrency: None,
        options: Default::default(),
    }
}

pub(super) fn keyed(key: &str, spec: JobSpec) -> Keyed<JobSpec> {
    Keyed::new(Kind::Job, key.into(), spec)
}

pub(super) fn completing(job: &str, token: Token) -> Option<Box<Completion>> {
    Some(Box::new(Completion { job: KeyId::new(Kind::Job, job), token, result: "by transaction".into() }))
}

pub(super) fn success() -> Ending {
    Ending::Succeeded("by worker".into())
}

pub(super) fn failure() -> Ending {
    Ending::Failed { error: "broken".into(), permanent: false }
}

/// A UUIDv7.
pub(super) fn key_made_at(UnixMillis(time): UnixMillis) -> String {
    format!("{:08x}-{:04x}-7000-8000-000000000000", time >> 16, time & 0xffff)
}

//! Times the costliest entries that valid input can make, over states as large as the default limits allow.
//!
//! `cargo test --release -p gavel-state worst_entries -- --ignored --nocapture --test-threads 1`

use super::{restores::plan, *};

const MILLION: u64 = 1 << 20;
/// The most list entries in one request.
const REQUEST_ENTRIES: u64 = 2048;
const ENTRY_STEPS: u64 = crate::MOST_ENTRY_STEPS as u64;

/// The time that this thread has spent running, to within a tick, which a busy machine does not add to. Linux only.
fn cpu_time() -> Duration {
    let figures = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(figures.split(' ').next().unwrap().parse().unwrap())
}

/// A state with no twin and no disk, so that only applying is timed.
struct Stopwatch {
    state: State,
    time: LogTime,
    slowest: Duration,
    entries: usize,
}

fn without_backlog_limits() -> ClusterSettings {
    ClusterSettings {
        backlog_bytes: usize::MAX,
        shard_backlog: usize::MAX,
        key_lead: Duration::ZERO,
        ..Default::default()
    }
}

impl Stopwatch {
    fn from(log: Log) -> Self {
        Self { time: log.state.time(), state: log.state, slowest: Duration::ZERO, entries: 0 }
    }

    fn new() -> Self {
        let mut log = Log::new();
        log.direct(Directive::Configure(without_backlog_limits()));
        Self::from(log)
    }

    fn restored() -> Self {
        let mut log = Log::new();
        log.direct(Directive::Configure(without_backlog_limits()));
        log.restore(plan(&log));
        Self::from(log)
    }

    fn entry(&mut self, directives: Vec<Directive>, commands: impl IntoIterator<Item = Command>) -> Vec<Verdict> {
        let commands = commands.into_iter().flat_map(|command| command.encode()).collect();
        let parcels = vec![Parcel { origin: BootId(1), number: 0, operations: 0, steps: 0, commands }];
        let data = Batch { time: self.time, wall: START, directives, parcels }.encode();
        let entry =
            Entry { position: Position { epoch: self.state.epoch(), index: self.state.applied().next() }, data };
        let mut applied = Applied::default();
        let started = cpu_time();
        self.state.apply(&entry, BootId(1), &mut applied);
        self.slowest = self.slowest.max(cpu_time() - started);
        self.entries += 1;
        applied.verdicts.remove(0).1
    }

    fn run(&mut self, command: Command) -> Verdict {
        self.entry(Vec::new(), [command]).remove(0)
    }

    fn run_all(&mut self, count: u64, per_entry: u64, command: impl Fn(u64, KeyCheck) -> Command) {
        for first in (0..count).step_by(per_entry as usize) {
            let check = KeyCheck { origin: Default::default(), through: self.state.applied(), taken_job: None };
            self.entry(Vec::new(), (first..count.min(first + per_entry)).map(|n| command(n, check)));
        }
    }

    /// Finishes the due work, and prints the slowest entry since the last report.
    fn report(&mut self, what: &str) {
        while self.state.has_due_work() {
            self.entry(Vec::new(), []);
        }
        println!("{:>8.1} ms, the slowest of {:>5} entries: {what}", self.slowest.as_secs_f64() * 1e3, self.entries);
        self.slowest = Duration::ZERO;
        self.entries = 0;
    }

    fn image(&self, what: &str) -> Image {
        let started = cpu_time();
        let image = self.state.image();
        println!("{:>8.1} ms to take an image: {what}", (cpu_time() - started).as_secs_f64() * 1e3);
        image
    }

    fn shard(&mut self, name: &str, incarnation: u64, intent: Intent) -> Grant {
        granted(self.run(open_shard(claim(name, incarnation, 1, intent), 0)))
    }

    /// Sends `count` parts, with the longest keys, of a list that has a million.
    fn list(&mut self, shard: Grant, count: u64) {
        self.run_all(count / REQUEST_ENTRIES, 1, |message, _| {
            let parts = message * REQUEST_ENTRIES + 1..=(message + 1) * REQUEST_ENTRIES;
            let held = |part| Held {
                part: Sequence(part),
                key: format!("{part:0255}").into(),
                voted_yes: true,
                context: None,
            };
            let held = parts.map(held).collect();
            let inventory = Inventory { highest: Sequence(MILLION), held, total: MILLION as usize, token: None };
            Command::Inventory(shard_id(shard), shard.session, inventory)
        });
    }
}

fn report(shard: Grant, votes: impl Iterator<Item = u64>, applied: impl Iterator<Item = u64>) -> Command {
    let votes = votes.map(|part| (Sequence(part), Vote::new(true, "x".into()))).collect();
    let report =
        ShardReport { position: Sequence(0), votes, applied: applied.map(Sequence).collect(), ..Default::default() };
    Command::ShardReport(shard_id(shard), shard.session, report)
}

#[test]
#[ignore = "a measurement"]
fn inventories() {
    let mut watch = Stopwatch::restored();
    let first = watch.shard("a", 1, Intent::StartIfFree);
    watch.list(first, MILLION - REQUEST_ENTRIES);
    watch.report("collecting a list");
    drop(watch.image("one list in hand"));
    let second = watch.shard("a", 2, Intent::Replace(first.session));
    watch.report("replacing the process that sent it");

    watch.list(second, MILLION);
    watch.report("collecting and adopting a million strays");
    let _being_saved = watch.image("a million doubts");
    watch.run(Command::Order(Order::Settle {
        key: format!("{:0255}", 1).into(),
        commit: true,
        despite_silent_shards: true,
    }));
    watch.report("settling one while a snapshot is saved");
}

#[test]
#[ignore = "a measurement"]
fn jobs() {
    let mut watch = Stopwatch::new();
    watch.run_all(MILLION, 2048, |n, check| {
        let spec = JobSpec { delay: seconds(1), timeout: Some(seconds(60)), ..job_in(&format!("q-{}", n % 1024)) };
        Command::Enqueue(keyed(&format!("job-{n}"), spec), check)
    });
    watch.report("enqueueing a million jobs");
    watch.time = watch.time + seconds(1);
    watch.entry(Vec::new(), []);
    watch.report("their delays ending");

    let queues = Vec::from_iter((0..1024).map(|n| format!("q-{n}")));
    let queues = Vec::from_iter(queues.iter().map(String::as_str));
    watch.run_all(100, 25, |n, _| open_worker(claim(&format!("w-{n}"), 1, 1, Intent::StartIfFree), &queues, 10_000));
    watch.report("100 workers taking 10,000 each");
    let started = cpu_time();
    let dispatches = Vec::from_iter(watch.state.worker_sessions().map(|session| watch.state.dispatches(session)));
    println!("{:>8.1} ms for a handler to attach them all", (cpu_time() - started).as_secs_f64() * 1e3);
    drop(dispatches);

    watch.time = watch.time + seconds(60);
    watch.entry(vec![Directive::RestartDeadlines], []);
    watch.report("restarting their deadlines");

    let sessions = Vec::from_iter(watch.state.worker_sessions());
    let _being_saved = watch.image("a million jobs");
    let endings =
        || (1..=10_000).step_by(2).map(|n| (Sequence(n), Ending::Failed { error: "".into(), permanent: true }));
    let fail = |&session| Command::WorkerReport(session, WorkerReport { endings: endings().collect(), goodbye: false });
    watch.entry(Vec::new(), sessions[..2].iter().map(fail));
    watch.report("10,000 failures while a snapshot is saved");
    let _being_saved = watch.image("a million jobs");
    let cancel = |n| Command::Cancel(KeyId::new(Kind::Job, &format!("job-{n}")));
    watch.entry(Vec::new(), (0..MILLION).step_by((MILLION / ENTRY_STEPS) as usize).map(cancel));
    watch.report("a full entry of cancellations, each in another page, while a snapshot is saved");
    watch.entry(sessions.into_iter().map(Directive::ExpireWorker).collect(), []);
    watch.report("losing every worker");
}

#[test]
#[ignore = "a measurement"]
fn batches() {
    let mut watch = Stopwatch::new();
    watch.run_all(1000, ENTRY_STEPS.div_ceil(1000), |n, check| {
        let jobs = (0..1000).map(|nth| keyed(&format!("job-{n}-{nth}"), job_in(&format!("q-{nth}")))).collect();
        let spec = TransactionSpec { jobs, ..across(&[]) };
        Command::Begin(Keyed::new(Kind::Transaction, format!("t-{n}").into(), spec), check)
    });
    watch.report("a million jobs in batches of 1,000, in full entries");
}

#[test]
#[ignore = "a measurement"]
fn transactions() {
    for width in [1, 64] {
        let mut watch = Stopwatch::new();
        let names = Vec::from_iter((0..64).map(|n| n.to_string()));
        let shards = Vec::from_iter(names.iter().map(|name| watch.shard(name, 1, Intent::StartIfFree)));
        let names = Vec::from_iter(names.iter().map(String::as_str));
        watch.run_all(MILLION / width, 4096 / width * width.isqrt(), |n, check| {
            let first = (n * width % 64) as usize;
            let spec = across(&names[first..first + width as usize]);
            Command::Begin(Keyed::new(Kind::Transaction, format!("t-{n}").into(), spec), check)
        });
        watch.report(&format!("beginning a million parts, {width} to a transaction"));

        // Each shard has two entries' worth of parts.
        let shard = |n: u64| shards[n as usize / 2];
        let parts = |n: u64| n % 2 * ENTRY_STEPS + 1..=(n % 2 + 1) * ENTRY_STEPS;
        watch.run_all(128, 1, |n, _| report(shard(n), parts(n), 0..0));
        watch.report("their votes, in full entries");
        watch.run_all(112, 1, |n, _| report(shard(n), 0..0, parts(n)));
        watch.report("their acknowledgements, likewise");
        let _being_saved = watch.image("an eighth of them");
        watch.run_all(16, 1, |n, _| report(shard(112 + n), 0..0, parts(112 + n)));
        watch.report("the last of them, while a snapshot is saved");
    }
}

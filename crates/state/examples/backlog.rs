//! Fills the state with waiting jobs and drains it, with its shelf in a temporary file. It checks that each job starts once
//! and never early, and measures the state alone: there is an entry each millisecond, and a page takes five to come back.
//!
//!     cargo run --profile=dist -p gavel-state --example backlog -- SHAPE [THOUSANDS OF JOBS]
//!
//! The shapes are in [`spec`].

use std::{collections::VecDeque, fs::File, os::unix::fs::FileExt, time::Duration};

use cpu_time::ThreadTime;
use gavel_state::*;
use gavel_types::*;

/// The server's.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const START: UnixMillis = UnixMillis(1_893_456_000_000);
const HANDLER: BootId = BootId(1);
/// Jobs arrive, and workers take them, at 500,000 a second.
const JOBS_PER_ENTRY: u64 = 500;
const READ_ENTRIES: u64 = 5;
const PAGES_IN_FLIGHT: usize = 64;
const PAGES_PER_ENTRY: usize = 16;

#[derive(Default)]
struct Cost {
    total: Duration,
    longest_entry: Duration,
    entries: u64,
}

struct Leader {
    state: State,
    applied: Applied,
    file: File,
    /// Where each page starts, and where the next will.
    offsets: Vec<u64>,
    reads: VecDeque<(Index, Page)>,
    cost: Cost,
    times_shelved: usize,
}

fn queues(shape: &str) -> u64 {
    match shape {
        "one-queue" => 1,
        "many-queues" => 10_000,
        _ => 20,
    }
}

/// No delay ends before all the jobs have been saved.
fn spec(shape: &str, number: u64, count: u64) -> JobSpec {
    let mut random = fastrand::Rng::with_seed(number);
    let mut spec = JobSpec {
        queue: format!("queue-{}", random.u64(..queues(shape))).into(),
        payload: bytes::Bytes::from_static(&[7; 16]),
        priority: 0,
        delay: Duration::ZERO,
        timeout: None,
        retries: Retries::AtMostOnce,
        retry_of: None,
        run_at: None,
        concurrency: None,
        options: Default::default(),
    };
    let until_full = Duration::from_millis(count / JOBS_PER_ENTRY - number / JOBS_PER_ENTRY + 3000);
    let mut share = |key: u64, queue: u64| {
        spec.concurrency = Some(Box::new(Concurrency { key: format!("key-{key}").into(), limit: 1 }));
        spec.queue = format!("queue-{}", queue % queues(shape)).into();
    };
    match shape {
        "plain" | "one-queue" | "many-queues" => {}
        "priorities" => spec.priority = random.i32(..),
        "delays" => spec.delay = until_full + Duration::from_micros(random.u64(..count * 5)),
        "one-instant" => spec.delay = until_full,
        "hot-keys" => share(number % 1000, number),
        "keys-across-queues" => share(number % 1000, random.u64(..)),
        "five-to-a-key" => share(number / 5, number / 5),
        _ => panic!("there is no shape {shape:?}"),
    }
    spec
}

impl Leader {
    fn append(&mut self, mut directives: Vec<Directive>, commands: &[Command]) {
        let index = self.state.applied().next();
        let arrived = std::iter::from_fn(|| self.reads.pop_front_if(|(due, _)| *due <= index));
        directives.extend(arrived.take(PAGES_PER_ENTRY).map(|(_, page)| Directive::Unshelve(page)));
        let commands = commands.iter().flat_map(Command::encode).collect();
        let parcels = vec![Parcel { origin: HANDLER, number: 0, operations: 0, steps: 0, commands }];
        let batch = Batch { time: LogTime(index.0 * 1000), wall: UnixMillis(START.0 + index.0), directives, parcels };
        let entry = Entry { position: Position { epoch: Epoch(0), index }, data: batch.encode() };

        self.applied = Applied::default();
        let started = ThreadTime::now();
        self.state.apply(&entry, HANDLER, &mut self.applied);
        let is_unread = |(number, _): &(PageNumber, usize)| self.reads.iter().all(|(_, page)| page.number != *number);
        let wanted =
            Vec::from_iter(self.state.wanted_pages().filter(is_unread).take(PAGES_IN_FLIGHT - self.reads.len()));
        let took = started.elapsed();
        self.cost.total += took;
        self.cost.longest_entry = self.cost.longest_entry.max(took);
        self.cost.entries += 1;

        for verdict in self.applied.verdicts.iter().flat_map(|(_, verdicts)| verdicts) {
            assert!(
                matches!(verdict, Verdict::Accepted | Verdict::Done | Verdict::Opened(_)),
                "{verdict:?} at {index}"
            );
        }
        for page in self.applied.finished.pages() {
            let offset = self.offsets[page.number.0 as usize];
            self.file.write_all_at(&page.bytes, offset).unwrap();
            self.offsets.push(offset + page.bytes.len() as u64);
            self.times_shelved += page.ids().count();
        }
        for (number, length) in wanted {
            let mut bytes = vec![0; length];
            self.file.read_exact_at(&mut bytes, self.offsets[number.0 as usize]).unwrap();
            self.reads.push_back((Index(index.0 + READ_ENTRIES), Page { number, bytes: bytes.into() }));
        }
    }

    fn fill(&mut self, shape: &str, count: u64) {
        let settings = ClusterSettings { shelf_bytes: u64::MAX, ..Default::default() };
        self.append(vec![Directive::Configure(settings)], &[]);
        for first in (0..count).step_by(JOBS_PER_ENTRY as usize) {
            let check = KeyCheck { through: self.state.applied(), taken_job: None, origin: KeyOrigin::New };
            let job = |number| Keyed::new(Kind::Job, format!("{number}").into(), spec(shape, number, count));
            let jobs = (first..first + JOBS_PER_ENTRY).map(|number| Command::Enqueue(job(number), check));
            self.append(Vec::new(), &Vec::from_iter(jobs));
        }
    }

    /// Returns how long after it was due the latest job started.
    fn drain(&mut self, shape: &str, count: u64) -> Duration {
        let claim = Claim { name: "worker".into(), incarnation: 1, serial: 1, intent: Intent::StartIfFree };
        let queues = (0..queues(shape)).map(|queue| format!("queue-{queue}").into()).collect();
        self.append(Vec::new(), &[Command::OpenWorker(OpenWorker { claim, queues, slots: JOBS_PER_ENTRY as u32 })]);
        let worker = self.state.worker_session("worker").unwrap();

        let mut has_started = vec![0_u64; count.div_ceil(64) as usize];
        let mut latest = Duration::ZERO;
        while self.state.open_jobs() > 0 {
            let mut endings = Few::new();
            for dispatch in self.state.standing_dispatches(worker, Sequence(0)).1 {
                let number: u64 = self.state.dispatch(worker, dispatch).job.parse().unwrap();
                has_started[number as usize / 64] ^= 1 << (number % 64);
                let due = LogTime((2 + number / JOBS_PER_ENTRY) * 1000) + spec(shape, number, count).delay;
                assert!(self.state.time() >= due, "job {number} is early");
                latest = latest.max(self.state.time().since(due));
                endings.push((dispatch, Ending::Succeeded(Default::default())));
            }
            self.append(Vec::new(), &[Command::WorkerReport(worker, WorkerReport { endings, goodbye: false })]);
        }
        let started_once = has_started.iter().map(|word| u64::from(word.count_ones())).sum();
        assert_eq!((started_once, self.state.tally().succeeded), (count, count));
        latest
    }

    fn report(&mut self, stage: &str, count: u64) {
        let Cost { total, longest_entry, entries } = std::mem::take(&mut self.cost);
        println!(
            "  {stage}: {} ns a job, {} jobs an entry, longest entry {longest_entry:.1?}; shelved {:.2} times each; peak memory {}",
            total.as_nanos() / u128::from(count),
            count / entries,
            self.times_shelved as f64 / count as f64,
            peak_memory(),
        );
    }
}

fn peak_memory() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("unknown").trim().into()
}

fn main() {
    let shape = std::env::args().nth(1).expect("give a shape");
    let count = 1000 * std::env::args().nth(2).map_or(2000, |text| text.parse().expect("give a number"));
    let mut leader = Leader {
        state: State::default(),
        applied: Applied::default(),
        file: tempfile::tempfile().unwrap(),
        offsets: vec![0],
        reads: VecDeque::new(),
        cost: Cost::default(),
        times_shelved: 0,
    };
    println!("{shape}, {count} jobs");
    leader.fill(&shape, count);
    leader.report("filling", count);

    let snapshot = postcard::to_stdvec(&std::mem::take(&mut leader.state).image()).unwrap();
    let started = ThreadTime::now();
    leader.state = State::restore(postcard::from_bytes(&snapshot).unwrap());
    let [snapshot_mb, shelf_mb] = [snapshot.len() as u64, leader.state.shelf_bytes()].map(|bytes| bytes / 1_000_000);
    println!("  full: a snapshot of {snapshot_mb} MB, restored in {:.2?}; {shelf_mb} MB of pages", started.elapsed());
    drop(snapshot);

    let latest = leader.drain(&shape, count);
    leader.report("draining", count);
    println!("  the latest job started {latest:.1?} after it was due");
}

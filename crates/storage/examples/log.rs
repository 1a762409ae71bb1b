//! Times the log alone: several replicas' logs on one disk, each given an entry every millisecond.
//!
//!     cargo run --profile=dist -p gavel-storage --example log -- FOLDER [OPERATIONS_A_SECOND] [SECONDS] [LOG_MIB] [REPLICAS]
//!
//! An entry's wait runs from when it was due until it is durable. Files are reused once a log has passed `LOG_MIB`.

use std::{
    error::Error,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use gavel_core::{
    Epoch, Index, Position, Retention,
    consensus::{Entry, HardState, Standing, Write},
};
use gavel_storage::{
    Folder, Start, WitnessFile,
    log::{self, Limits, Segment},
    recover,
};
use rustix::time::{ClockId, clock_gettime};

const OPERATION_BYTES: u64 = 330;
const ENTRY_EVERY: Duration = Duration::from_millis(1);
const HARD: HardState = HardState { term: Epoch(1), ..HardState::blank(Standing::Confirmed) };

#[derive(Default)]
struct Figures {
    waits: Vec<Duration>,
    processor: Duration,
    read_mb_s: f64,
}

fn at(index: u64) -> Position {
    Position { epoch: HARD.term, index: Index(index) }
}

fn run(parent: &Path, entry_bytes: usize, entries: u64, limits: Limits, reads: bool) -> gavel_storage::Result<Figures> {
    let (directory, witness) = (tempfile::tempdir_in(parent)?, tempfile::NamedTempFile::new_in("/dev/shm")?);
    let disk = Folder::new(directory.path().into());
    let mut log = recover(disk.clone(), WitnessFile::open(witness.path(), "")?, limits, None, &Start::default())?.log;
    log.set_intents(true);
    let entry = Entry { position: at(0), data: vec![7; entry_bytes].into() };
    let (started, mut figures, mut filling) = (Instant::now(), Figures::default(), None);
    let due_at = |index: u64| started + ENTRY_EVERY * index as u32;

    let mut last = 0;
    while last < entries {
        let first = last + 1;
        thread::sleep(due_at(first).saturating_duration_since(Instant::now()));
        while due_at(last + 1) <= Instant::now() && last < first + 100 {
            last += 1;
            let entries = vec![Entry { position: at(last), ..entry.clone() }];
            log.append(&Write { hard: HARD, restart_after: None, entries });
        }
        log.sync()?;
        figures.waits.extend((first..=last).map(|index| due_at(index).elapsed()));

        if log.asks_for_zeros() {
            let disk = disk.clone();
            filling = Some(thread::spawn(move || Segment::of_zeros(&disk, limits, || thread::sleep(3 * ENTRY_EVERY))));
        }
        if let Some(filled) = filling.take_if(|thread| thread.is_finished() || last >= entries) {
            log.take_zeros(Some(filled.join().expect("filling does not panic")?));
        }
        if (first - 1) / 100 < last / 100 {
            let trimmed = log.trim(Retention::within_budget(Index(last)));
            log.reuse(trimmed).into_iter().try_for_each(|segment| segment.remove(&disk))?;
        }
    }
    figures.processor = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();

    let (began, base) = (Instant::now(), log.base().0.max(last.saturating_sub(2000)));
    let mut read = base;
    while reads && read < last {
        read += log::read(&disk, &log.locate(Index(read + 1)), at(read + 1), Index(last))?.len() as u64;
        figures.read_mb_s = (read - base) as f64 * entry_bytes as f64 / 1e6 / began.elapsed().as_secs_f64();
    }
    Ok(figures)
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let folder = arguments.next().ok_or("name a folder on the disk to be timed")?;
    let mut number = |default: u64| arguments.next().map_or(Ok(default), |text| text.parse());
    let (rate, seconds, log_mib, replicas) = (number(450_000)?, number(5)?, number(2048)?, number(5)?);
    let limits = Limits { segment_bytes: 16 << 20, budget_bytes: log_mib << 20 };
    let (folder, entry_bytes) = (Path::new(&folder), (rate * OPERATION_BYTES / 1000) as usize);

    let runs: Vec<Figures> = thread::scope(|scope| {
        let start = |replica| scope.spawn(move || run(folder, entry_bytes, seconds * 1000, limits, replica == 0));
        let threads = Vec::from_iter((0..replicas).map(start));
        threads.into_iter().map(|thread| thread.join().expect("a run does not panic")).collect::<Result<_, _>>()
    })?;
    let mut waits = Vec::from_iter(runs.iter().flat_map(|run| &run.waits));
    waits.sort_unstable();
    let first = runs.first().filter(|_| !waits.is_empty()).ok_or("nothing was written")?;
    println!(
        "{rate} a second: waits of {:.2?} at p50 and {:.2?} at p99; {:.3} of a core for each log; read back at {:.0} MB/s",
        waits[waits.len() / 2],
        waits[waits.len() * 99 / 100],
        first.processor.as_secs_f64() / seconds as f64,
        first.read_mb_s,
    );
    Ok(())
}

//! Fills an archive as a replica would, checks every answer, and prints what a key costs.
//!
//! `cargo run --profile=dist -p gavel-archive --example keys -- DIRECTORY --millions 200 [--timed]`
//!
//! Each key is looked up before it is appended. One look-up in a hundred more repeats an earlier key, and one key in
//! three thousand is written again later. Times are processor time, the kernel's included, without making the records.

mod record;

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use gavel_archive::{Archive, Folder, Layout, Maintainer, Mark, Settings, Writer};
use record::{Packed, Record, Workload, millis};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MILLION: u64 = 1_000_000;
const BATCH: u64 = 500;
const REWRITE_EVERY: u64 = 3000;
const REWRITE_AFTER: u64 = 3 * MILLION;

#[derive(Parser)]
struct Options {
    /// A directory to make, and to delete afterwards.
    directory: PathBuf,
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    millions: u64,
    /// Use keys that carry their time.
    #[arg(long)]
    timed: bool,
    /// Expire all but this many million timed keys.
    #[arg(long, requires = "timed")]
    keep_millions: Option<u64>,
    #[arg(long)]
    filter_mib: Option<u64>,
    #[arg(long)]
    table_keys: Option<usize>,
    /// Make each result 16 random bytes.
    #[arg(long)]
    random_results: bool,
}

fn thread_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Adds the work's processor time to `total`.
fn timed<T>(total: &mut f64, work: impl FnOnce() -> T) -> T {
    let start = thread_seconds();
    let result = work();
    *total += thread_seconds() - start;
    result
}

fn process_figure(file: &str, name: &str) -> Result<f64> {
    let text = fs::read_to_string(format!("/proc/self/{file}"))?;
    let figure = text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
    Ok(figure.with_context(|| format!("no {name} in /proc/self/{file}"))?.parse()?)
}

/// The `n`th key's record, once `done` keys have been appended.
fn expected(workload: Workload, n: u64, done: u64) -> Record {
    let is_rewritten = n.is_multiple_of(REWRITE_EVERY) && n + REWRITE_AFTER < done;
    workload.entry(n, if is_rewritten { n + REWRITE_AFTER } else { n }).record
}

/// The costs on the appending thread.
#[derive(Default)]
struct Costs {
    probing: f64,
    /// Reading for new keys that passed a filter.
    misses: f64,
    missed: u64,
    repeats: f64,
    appending: f64,
}

struct Run {
    options: Options,
    workload: Workload,
    archive: Archive<Packed>,
    writer: Writer<Packed>,
    costs: Costs,
    dice: fastrand::Rng,
}

impl Run {
    /// How many of the newest keys have certainly not expired.
    fn live(&self, done: u64) -> u64 {
        self.options.keep_millions.map_or(done, |keep| done.min(keep * MILLION))
    }

    fn batch(&mut self, done: u64) -> Result<()> {
        let (workload, archive) = (self.workload, &self.archive);
        let keys: Vec<_> = (done..done + BATCH).map(|n| workload.key(n)).collect();
        let probes = timed(&mut self.costs.probing, || archive.probe(&keys));
        self.costs.missed += probes.iter().flatten().count() as u64;
        timed(&mut self.costs.misses, || {
            probes.into_iter().flatten().try_for_each(|probe| {
                ensure!(archive.read(&probe)?.is_none(), "a new key was found");
                Ok(())
            })
        })?;

        // Ages are spread evenly over their logarithm: a retry is as likely within a millisecond as after a minute.
        let live = self.live(done) as f64;
        for _ in 0..done.min(BATCH / 100) {
            let n = done - (live.powf(self.dice.f64()) as u64).clamp(1, done);
            let found = timed(&mut self.costs.repeats, || archive.get(workload.key(n)))?;
            ensure!(found == Some(expected(workload, n, done)), "key {n} has the wrong record");
        }

        let mut entries = Vec::with_capacity(BATCH as usize + 1);
        for now in done..done + BATCH {
            entries.push(workload.entry(now, now));
            let again = now.checked_sub(REWRITE_AFTER).filter(|n| n.is_multiple_of(REWRITE_EVERY));
            entries.extend(again.map(|n| workload.entry(n, now)));
        }
        Ok(timed(&mut self.costs.appending, || self.writer.append(&entries))?)
    }

    /// Appends every key, with a snapshot after each million. Returns the memory in use after each fifth, in MiB.
    fn fill(&mut self, snapshots: mpsc::SyncSender<Mark>) -> Result<Vec<u64>> {
        let mut memory = Vec::new();
        for million in 1..=self.options.millions {
            let end = million * MILLION;
            (end - MILLION..end).step_by(BATCH as usize).try_for_each(|done| self.batch(done))?;
            self.writer.expire(millis(end - self.live(end)))?;
            snapshots.send(self.writer.mark()?)?;
            if million.is_multiple_of(self.options.millions.div_ceil(5)) {
                memory.push(process_figure("status", "VmRSS:")? as u64 >> 10);
            }
        }
        Ok(memory)
    }
}

/// Saves each mark and maintains the index. Returns the processor time, and the longest step's.
fn background(archive: Archive<Packed>, mut maintainer: Maintainer, marks: mpsc::Receiver<Mark>) -> Result<(f64, f64)> {
    let save = |mark: Mark| archive.sync().map(|()| archive.saved(&mark));
    let mut longest: f64 = 0.0;
    loop {
        let mut step = 0.0;
        let is_busy = timed(&mut step, || maintainer.step())?;
        longest = longest.max(step);
        // Taking no mark while a table waits is what holds the writer back.
        if is_busy && archive.stats().unwritten_tables > 0 {
            continue;
        }
        match marks.recv_timeout(Duration::from_millis(if is_busy { 0 } else { 20 })) {
            Ok(mark) => save(mark)?,
            Err(mpsc::RecvTimeoutError::Disconnected) if !is_busy => return Ok((thread_seconds(), longest)),
            Err(_) => {}
        }
    }
}

/// Drops the files from the page cache, and returns their size.
fn evict(directory: &Path) -> Result<u64> {
    let mut bytes = 0;
    for entry in fs::read_dir(directory)? {
        let file = File::open(entry?.path())?;
        file.sync_all()?;
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        bytes += file.metadata()?.len();
    }
    Ok(bytes)
}

/// Opens the archive from a cold cache, and reads a sample of all its keys.
fn reopen(directory: &Path, settings: Settings, mark: &Mark, workload: Workload, live: u64, total: u64) -> Result<()> {
    let start = Instant::now();
    let (archive, _, mut maintainer) =
        gavel_archive::open::<Packed>(Arc::new(Folder(directory.into())), settings, mark)?;
    maintainer.warm_up()?;
    let opening = start.elapsed().as_secs_f64();

    let mut dice = fastrand::Rng::with_seed(2);
    let sample: Vec<_> = (0..5000).map(|_| dice.u64(total - live..total)).collect();
    let median = || -> Result<f64> {
        let mut waits = Vec::new();
        for &n in &sample {
            let start = Instant::now();
            let found = archive.get(workload.key(n))?;
            waits.push(start.elapsed());
            ensure!(found == Some(expected(workload, n, total)), "key {n} has the wrong record after reopening");
        }
        waits.sort();
        Ok(waits[waits.len() / 2].as_secs_f64() * 1e6)
    };
    println!("  cold open {opening:.2} s; an old key {:.0} us cold, {:.1} cached", median()?, median()?);
    Ok(())
}

fn main() -> Result<()> {
    let options = Options::parse();
    let workload = Workload { timed: options.timed, random_results: options.random_results };
    let mut settings = if options.timed { Settings::expiring() } else { Settings::default() };
    settings.filter_bytes = options.filter_mib.map_or(settings.filter_bytes, |mib| mib << 20);
    settings.table_keys = options.table_keys.unwrap_or(settings.table_keys);
    let (directory, total) = (options.directory.clone(), options.millions * MILLION);
    fs::create_dir(&directory).with_context(|| format!("cannot make {}", directory.display()))?;

    let start = Instant::now();
    let empty = Mark::empty(Layout::new(record::mix(1)), 0)?;
    let (archive, writer, maintainer) = gavel_archive::open(Arc::new(Folder(directory.clone())), settings, &empty)?;
    let (snapshots, marks) = mpsc::sync_channel(0);
    let background = thread::spawn({
        let archive = archive.clone();
        move || background(archive, maintainer, marks)
    });
    let mut run =
        Run { options, workload, archive, writer, costs: Costs::default(), dice: fastrand::Rng::with_seed(1) };
    let memory = run.fill(snapshots);
    let (maintaining, longest_step) = background.join().expect("the maintainer does not panic")?;
    let (memory, wall) = (memory?, start.elapsed().as_secs_f64());

    let (mark, stats, live) = (run.writer.mark()?, run.archive.stats(), run.live(total));
    let Costs { probing, misses, missed, repeats, appending } = run.costs;
    drop(run);
    let keys = total as f64;
    let [probing, misses, repeats, appending, maintaining] =
        [probing, misses, repeats, appending, maintaining].map(|seconds| seconds * 1e6 / keys);
    let all = probing + misses + repeats + appending + maintaining;
    let (peak, written) = (process_figure("status", "VmHWM:")? * 1024.0, process_figure("io", "wchar:")?);
    let on_disk = evict(&directory)? as f64;
    let kind = if workload.timed { "timed" } else { "untimed" };
    println!(
        "{kind} {}M: {all:.3} us a key = probe {probing:.3} + false hits {misses:.3} ({:.2}%) + repeats {repeats:.3} \
         + append {appending:.3} + background {maintaining:.3}; wall {wall:.0} s; longest step {:.0} ms",
        total / MILLION,
        missed as f64 * 100.0 / keys,
        longest_step * 1e3,
    );
    println!(
        "  bytes a key: disk {:.2} (index {:.2}), written {:.0}, peak memory {:.2} ({:.0} MiB; by fifths {memory:?}); {} runs",
        on_disk / live as f64,
        stats.index_disk_bytes as f64 / live as f64,
        written / keys,
        peak / keys,
        peak / f64::from(1 << 20),
        stats.runs,
    );
    reopen(&directory, settings, &mark, workload, live, total)?;
    Ok(fs::remove_dir_all(directory)?)
}

//! Writes a standby's copy as backup files. It reads the standby's directory, so it costs the cluster nothing.
//!
//! Each chain has a folder, named by when it began. Its files sort in the order in which a restore takes them.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::Context;
use gavel_storage::standby::{Held, StandbyCopy};

use super::{health::Health, time_of};

const WHOLE_EVERY: Duration = Duration::from_secs(24 * 3600);
/// A restore takes a chain's files on one command line.
const LONGEST_CHAIN: u32 = 9999;
const LOOK_FOR_FIRST_COPY_EVERY: Duration = Duration::from_millis(100);
const CHAIN_PREFIX: &str = "chain-";
const DRAFT: &str = ".partial";
/// On the copy's own disk, exports leave it a tenth of that or this much, whichever is less, and two snapshots.
const MOST_LEFT_FOR_PAGES: u64 = 4 << 30;

pub(super) struct Exporter {
    data: PathBuf,
    folder: PathBuf,
    keep: Duration,
    /// Each process begins one of its own, since an earlier one's files may have been moved away, or be another cluster's.
    chain: Option<Chain>,
}

struct Chain {
    folder: PathBuf,
    began: Instant,
    files: u32,
    /// What its last file holds.
    last: Held,
}

impl Exporter {
    pub(super) fn new(data: PathBuf, folder: PathBuf, keep: Duration) -> anyhow::Result<Self> {
        gavel_folders::create(&folder)
            .with_context(|| format!("cannot create {}; check --export", folder.display()))?;
        Ok(Self { data, folder, keep, chain: None })
    }

    pub(super) fn run(mut self, every: Duration, health: &Health) -> ! {
        while health.age().is_none() {
            thread::sleep(LOOK_FOR_FIRST_COPY_EVERY);
        }
        loop {
            let began = Instant::now();
            match self.export() {
                Ok(()) => health.note_export(began),
                Err(error) => tracing::error!("cannot export to {}: {error:#}", self.folder.display()),
            }
            // The standby deletes and indexes only while nothing reads its copy.
            thread::sleep(every.saturating_sub(began.elapsed()).max(every / 2));
        }
    }

    fn export(&mut self) -> anyhow::Result<()> {
        // First, since the next file may need the room.
        self.tidy();
        let (copy, _) = StandbyCopy::open(&self.data)?;
        if self.chain.as_ref().is_some_and(|chain| chain.last.position == copy.held.position) {
            return Ok(());
        }
        if let Some(chain) =
            self.chain.as_mut().filter(|it| it.began.elapsed() < WHOLE_EVERY && it.files < LONGEST_CHAIN)
        {
            write(&copy, Some(&chain.last), &chain.folder, chain.files, &self.data)?;
            chain.files += 1;
            chain.last = copy.held;
            return Ok(());
        }

        let folder = self.folder.join(format!("{CHAIN_PREFIX}{}", stamp(SystemTime::now())));
        write(&copy, None, &folder, 0, &self.data).inspect_err(|_| _ = fs::remove_dir(&folder))?;
        tracing::info!(folder = %folder.display(), "exported a whole backup");
        self.chain = Some(Chain { folder, began: Instant::now(), files: 1, last: copy.held });
        self.tidy();
        Ok(())
    }

    /// An old chain that stays must not stop new ones.
    fn tidy(&self) {
        if let Err(error) = self.delete_old_chains() {
            tracing::error!("cannot delete old exports: {error:#}");
        }
    }

    /// The newest is always kept.
    fn delete_old_chains(&self) -> anyhow::Result<()> {
        let mut chains = Vec::new();
        for entry in fs::read_dir(&self.folder).into_iter().flatten() {
            let entry = entry?;
            if !is_chain(&entry.file_name().to_string_lossy()) || !entry.file_type()?.is_dir() {
                continue;
            }
            let written_at = entry.metadata()?.modified()?;
            // What a process that was killed has left of a whole backup, or what a tool has emptied.
            if self.chain.is_none() {
                let _ = fs::remove_file(entry.path().join(DRAFT));
            }
            if fs::remove_dir(entry.path()).is_err() {
                chains.push((entry.path(), written_at));
            }
        }
        chains.sort();
        chains.pop();
        let is_current = |folder: &PathBuf| self.chain.as_ref().is_some_and(|chain| chain.folder == *folder);
        let mut outcome = Ok(());
        for (folder, written_at) in chains {
            if !is_current(&folder) && written_at.elapsed().is_ok_and(|age| age > self.keep) {
                outcome = outcome.and(fs::remove_dir_all(&folder).with_context(|| folder.display().to_string()));
            }
        }
        outcome
    }
}

/// A file has its name only once it is whole and durable.
fn write(copy: &StandbyCopy, since: Option<&Held>, folder: &Path, number: u32, data: &Path) -> anyhow::Result<()> {
    gavel_folders::create(folder)?;
    let draft = folder.join(DRAFT);
    let fill = || -> anyhow::Result<()> {
        let file = File::create(&draft)?;
        let reserve = reserve_for(copy, data, &file)?;
        copy.write(BufWriter::new(Sparing { file: &file, reserve }), since.map(|held| &held.marks))?;
        Ok(file.sync_all()?)
    };
    fill().inspect_err(|_| _ = fs::remove_file(&draft))?;
    let path = folder.join(format!("{number:04}-{}.backup", stamp(time_of(&copy.held))));
    fs::rename(&draft, &path)?;
    // Otherwise the next file would have the same number and base, and break the chain.
    Ok(File::open(folder).and_then(|folder| folder.sync_all()).inspect_err(|_| _ = fs::remove_file(&path))?)
}

/// The room that must stay free beside this file, or the copy in `data` would stop.
fn reserve_for(copy: &StandbyCopy, data: &Path, file: &File) -> io::Result<u64> {
    if fs::metadata(data)?.dev() != file.metadata()?.dev() {
        return Ok(0);
    }
    let volume = rustix::fs::fstatvfs(file)?;
    Ok(MOST_LEFT_FOR_PAGES.min(volume.f_blocks.saturating_mul(volume.f_frsize) / 10) + 2 * copy.snapshot_bytes())
}

/// A file that refuses to grow into the reserve.
struct Sparing<'a> {
    file: &'a File,
    reserve: u64,
}

impl Write for Sparing<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.reserve > 0 {
            let volume = rustix::fs::fstatvfs(self.file)?;
            // Some file systems state no size.
            if volume.f_blocks > 0
                && volume.f_bavail.saturating_mul(volume.f_frsize) < self.reserve + bytes.len() as u64
            {
                let why = "the rest of the disk is kept for the copy; move exports away, or lower --export-keep";
                return Err(io::Error::new(io::ErrorKind::StorageFull, why));
            }
        }
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// As in 20270131T093000.000Z.
fn stamp(time: SystemTime) -> String {
    humantime::format_rfc3339_millis(time).to_string().replace(['-', ':'], "")
}

fn is_chain(name: &str) -> bool {
    let shape = |text: &str| text.replace(|c: char| c.is_ascii_digit(), "0");
    name.strip_prefix(CHAIN_PREFIX).is_some_and(|rest| shape(rest) == shape(&stamp(SystemTime::UNIX_EPOCH)))
}

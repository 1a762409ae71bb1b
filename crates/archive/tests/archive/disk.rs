//! A disk in memory that can stop at any operation, lose power, fill up, rot and stall.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex, MutexGuard},
};

use fastrand::Rng;
use gavel_archive::{Disk, DiskFile};

/// Smaller than any page, so that pages tear.
const SECTOR: usize = 32;

#[derive(Clone, Default)]
struct Contents {
    now: Vec<u8>,
    synced: Vec<u8>,
}

#[derive(Default)]
pub struct State {
    files: Vec<Contents>,
    names: BTreeMap<String, usize>,
    synced_names: BTreeMap<String, usize>,
    /// Changes to the directory since it was synced. Each gives a name a file, or takes it away.
    renamings: Vec<(String, Option<usize>)>,
    /// How many operations have changed or synced something.
    pub changes: u64,
    /// The change with this number fails, and so does every later one. A write that fails does half its work.
    pub stop_at: Option<u64>,
    /// The change with this number alone fails.
    pub fail_at: Option<u64>,
    pub capacity: Option<usize>,
    pub reads: u64,
    pub bytes_moved: usize,
    /// The next read calls this first, with no lock held.
    pub before_read: Option<Box<dyn FnOnce() + Send>>,
}

impl State {
    fn change(&mut self) -> io::Result<()> {
        self.changes += 1;
        if self.stop_at.is_some_and(|at| self.changes >= at) || self.fail_at == Some(self.changes) {
            return Err(io::Error::other("the disk failed"));
        }
        Ok(())
    }

    fn name(&mut self, name: &str, file: Option<usize>) {
        self.renamings.push((name.into(), file));
        rename(&mut self.names, name, file);
    }

    pub fn used(&self) -> usize {
        self.names.values().map(|&file| self.files[file].now.len()).sum()
    }
}

fn rename(names: &mut BTreeMap<String, usize>, name: &str, file: Option<usize>) {
    match file {
        Some(file) => names.insert(name.into(), file),
        None => names.remove(name),
    };
}

#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

struct MemoryFile(MemoryDisk, usize);

impl MemoryDisk {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    /// The files whose names end so.
    pub fn files(&self, suffix: &str) -> BTreeMap<String, Vec<u8>> {
        let state = self.state();
        let names = state.names.iter().filter(|(name, _)| name.ends_with(suffix));
        names.map(|(name, &file)| (name.clone(), state.files[file].now.clone())).collect()
    }

    /// Changes a file behind the archive's back.
    pub fn tamper(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
        let mut state = self.state();
        let file = state.names[name];
        change(&mut state.files[file].now);
        state.files[file].synced = state.files[file].now.clone();
    }

    /// The disk as the next process finds it, with nothing lost.
    pub fn after_kill(&self) -> Self {
        let State { files, names, synced_names, renamings, .. } = &*self.state();
        let (files, names, synced_names, renamings) =
            (files.clone(), names.clone(), synced_names.clone(), renamings.clone());
        Self(Arc::new(Mutex::new(State { files, names, synced_names, renamings, ..State::default() })))
    }

    /// The disk after a power cut. Any unsynced change to a name may be lost, and any unsynced sector be old or rubbish.
    pub fn after_power_cut(&self, dice: &mut Rng) -> Self {
        let old = self.state();
        let mut names = old.synced_names.clone();
        old.renamings.iter().filter(|_| dice.bool()).for_each(|(name, file)| rename(&mut names, name, *file));
        let mut files = Vec::new();
        for file in names.values_mut() {
            let Contents { now, synced } = &old.files[*file];
            let mut bytes = now.clone();
            for (at, sector) in (0..).step_by(SECTOR).zip(bytes.chunks_mut(SECTOR)) {
                let before = &synced[at.min(synced.len())..(at + sector.len()).min(synced.len())];
                if before != sector && dice.u8(..4) == 0 {
                    dice.fill(sector);
                    sector[..before.len()].copy_from_slice(before);
                }
            }
            bytes.extend(synced.iter().skip(now.len()));
            bytes.truncate(dice.usize(now.len().min(synced.len())..=bytes.len()));
            *file = files.len();
            files.push(Contents { now: bytes.clone(), synced: bytes });
        }
        Self(Arc::new(Mutex::new(State { files, synced_names: names.clone(), names, ..State::default() })))
    }
}

impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.state().names.keys().cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = *self.state().names.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(Arc::new(MemoryFile(self.clone(), file)))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut state = self.state();
        if !state.names.contains_key(name) {
            state.change()?;
            let file = state.files.len();
            state.files.push(Contents::default());
            state.name(name, Some(file));
        }
        Ok(Arc::new(MemoryFile(self.clone(), state.names[name])))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.state();
        state.change()?;
        let file = *state.names.get(from).ok_or(io::ErrorKind::NotFound)?;
        state.name(to, Some(file));
        state.name(from, None);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.state();
        state.change()?;
        state.names.get(name).ok_or(io::ErrorKind::NotFound)?;
        state.name(name, None);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.state();
        state.change()?;
        state.synced_names = state.names.clone();
        state.renamings.clear();
        Ok(())
    }
}

impl DiskFile for MemoryFile {
    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let hook = self.0.state().before_read.take();
        if let Some(hook) = hook {
            hook();
        }
        let mut state = self.0.state();
        state.reads += 1;
        state.bytes_moved += bytes.len();
        let stored = state.files[self.1].now.get(offset as usize..offset as usize + bytes.len());
        bytes.copy_from_slice(stored.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.0.state();
        let offset = offset as usize;
        let growth = (offset + bytes.len()).saturating_sub(state.files[self.1].now.len());
        if growth > 0 && state.capacity.is_some_and(|capacity| state.used() + growth > capacity) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let result = state.change();
        let bytes = if result.is_ok() { bytes } else { &bytes[..bytes.len() / 2] };
        state.bytes_moved += bytes.len();
        let file = &mut state.files[self.1].now;
        file.resize(file.len().max(offset + bytes.len()), 0);
        file[offset..][..bytes.len()].copy_from_slice(bytes);
        result
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        let mut state = self.0.state();
        state.change()?;
        state.files[self.1].now.truncate(length as usize);
        Ok(())
    }

    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        let mut state = self.0.state();
        state.change()?;
        state.files[self.1].now.iter_mut().skip(offset as usize).take(length as usize).for_each(|byte| *byte = 0);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.0.state();
        state.change()?;
        let file = &mut state.files[self.1];
        file.synced = file.now.clone();
        Ok(())
    }
}

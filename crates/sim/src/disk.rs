//! A directory that can lose or tear whatever was not synced, and can fail at any operation.

use std::{
    cell::Cell,
    collections::BTreeMap,
    io,
    ops::Range,
    rc::Rc,
    sync::{Arc, Mutex, MutexGuard},
};

use gavel_storage::{Disk, DiskFile, Seal, Witness, frame, log::Mark};

/// Far smaller than a real sector, so that even short writes tear.
const SECTOR: usize = 32;

/// The archive's disk must be fit to share between threads, although a simulation has only one.
#[derive(Default)]
struct Guarded<T>(Mutex<T>);

impl<T> Guarded<T> {
    fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    fn lock(&self) -> MutexGuard<'_, T> {
        self.0.try_lock().expect("nothing else is using it")
    }
}

#[derive(Clone, Default)]
struct Inode {
    cached: Vec<u8>,
    durable: Vec<u8>,
    dirty: Vec<Range<usize>>,
}

impl Inode {
    fn write_back(&mut self, mut keep: impl FnMut() -> bool) {
        if keep() {
            self.durable.resize(self.cached.len(), 0);
        }
        let length = self.cached.len().min(self.durable.len());
        for dirty in std::mem::take(&mut self.dirty) {
            for start in (dirty.start..dirty.end.min(length)).step_by(SECTOR).filter(|_| keep()) {
                let sector = start..(start + SECTOR).min(dirty.end).min(length);
                self.durable[sector.clone()].copy_from_slice(&self.cached[sector]);
            }
        }
    }
}

type Names = BTreeMap<String, Arc<Guarded<Inode>>>;

#[derive(Default)]
struct Directory {
    cached: Names,
    durable: Names,
}

/// Counts down the disk operations of one machine, and fails the last. It also fails those that a full disk would.
#[derive(Clone, Default)]
pub(crate) struct Fuse {
    countdown: Arc<Guarded<Option<(u32, Blow)>>>,
    is_full: Arc<Guarded<bool>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Blow {
    /// The process dies just before the operation.
    Crash,
    /// The operation fails. If it is a sync, the kernel also forgets that the pages were dirty.
    Error,
}

impl Fuse {
    pub(crate) fn set(&self, fuse: Option<(u32, Blow)>) {
        *self.countdown.lock() = fuse;
    }

    pub(crate) fn set_full(&self, is_full: bool) {
        *self.is_full.lock() = is_full;
    }

    fn burn(&self) -> Result<(), Blow> {
        let fuse = self.countdown.lock().take();
        match fuse {
            Some((0, blow)) => return Err(blow),
            fuse => self.set(fuse.map(|(left, blow)| (left - 1, blow))),
        }
        Ok(())
    }
}

impl From<Blow> for io::Error {
    fn from(blow: Blow) -> Self {
        Self::other(format!("{blow:?}"))
    }
}

#[derive(Clone)]
pub(crate) struct SimDisk {
    directory: Arc<Guarded<Directory>>,
    seal: Seal,
    fuse: Fuse,
}

#[derive(Clone)]
pub(crate) struct SimFile {
    inode: Arc<Guarded<Inode>>,
    fuse: Fuse,
}

impl SimDisk {
    pub(crate) fn new(seal: &Seal, fuse: &Fuse) -> Self {
        Self { directory: Arc::default(), seal: seal.clone(), fuse: fuse.clone() }
    }

    /// Each unsynced sector, length and name independently does or does not survive.
    pub(crate) fn lose_power(&self, random: &mut fastrand::Rng) {
        let survival = [0.0, 0.5, 0.95][random.usize(..3)];
        let Directory { cached, durable } = &mut *self.directory.lock();
        durable.retain(|name, _| cached.contains_key(name) || random.f64() >= survival);
        for (name, inode) in cached.iter().filter(|_| random.f64() < survival).collect::<Vec<_>>() {
            // A rename is atomic, so the file does not also keep its old name.
            durable.retain(|_, other| !Arc::ptr_eq(other, inode));
            durable.insert(name.clone(), inode.clone());
        }
        for inode in durable.values() {
            let inode = &mut *inode.lock();
            inode.write_back(|| random.f64() < survival);
            inode.cached.clone_from(&inode.durable);
        }
        cached.clone_from(durable);
    }

    /// What a backup would hold.
    pub(crate) fn copy(&self) -> Self {
        let copy_file = |(name, inode): (&String, &Arc<Guarded<Inode>>)| {
            let bytes = inode.lock().cached.clone();
            (name.clone(), Arc::new(Guarded::new(Inode { cached: bytes.clone(), durable: bytes, dirty: Vec::new() })))
        };
        let names: Names = self.directory.lock().cached.iter().map(copy_file).collect();
        Self { directory: Arc::new(Guarded::new(Directory { cached: names.clone(), durable: names })), ..self.clone() }
    }

    pub(crate) fn copy_without_fuse(&self) -> Self {
        Self { fuse: Fuse::default(), ..self.copy() }
    }

    /// Gives a file the contents that it has in `source`, or removes it if it has none.
    pub(crate) fn substitute(&self, name: &str, source: Option<&Self>) {
        let inode = source.and_then(|source| source.copy().inode(name).ok());
        let Directory { cached, durable } = &mut *self.directory.lock();
        for names in [cached, durable] {
            names.remove(name);
            names.extend(inode.clone().map(|inode| (name.to_owned(), inode)));
        }
    }

    pub(crate) fn flip_bit(&self, random: &mut fastrand::Rng) {
        let directory = self.directory.lock();
        // The newest file matters most.
        let files = directory.cached.iter();
        let Some((name, inode)) = (if random.bool() { files.last() } else { random.choice(files) }) else { return };
        let Inode { cached, durable, .. } = &mut *inode.lock();
        // A flip among the zeros or old frames that follow a segment's own would harm nothing.
        let live = if name.ends_with(".log") { frame::without_padding(cached) } else { &cached[..] };
        let (at, bit) = (random.usize(..live.len().max(1)), 1 << random.u8(..8));
        for byte in [cached.get_mut(at), durable.get_mut(at)].into_iter().flatten() {
            *byte ^= bit;
        }
    }

    fn inode(&self, name: &str) -> io::Result<Arc<Guarded<Inode>>> {
        self.directory.lock().cached.get(name).cloned().ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

impl Disk for SimDisk {
    type File = SimFile;
    const BLOCK_BYTES: usize = 2 * SECTOR;

    fn seal(&self) -> Seal {
        self.seal.clone()
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let directory = self.directory.lock();
        Ok(directory.cached.iter().map(|(name, inode)| (name.clone(), inode.lock().cached.len() as u64)).collect())
    }

    fn read(&self, name: &str, limit: u64) -> io::Result<Vec<u8>> {
        let inode = self.inode(name)?;
        let bytes = &inode.lock().cached;
        Ok(bytes[..bytes.len().min(limit as usize)].to_vec())
    }

    fn open(&self, name: &str) -> io::Result<SimFile> {
        self.fuse.burn()?;
        let inode = self.directory.lock().cached.entry(name.into()).or_default().clone();
        Ok(SimFile { inode, fuse: self.fuse.clone() })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let inode = self.inode(from)?;
        self.remove(from)?;
        self.directory.lock().cached.insert(to.into(), inode);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.fuse.burn()?;
        self.directory.lock().cached.remove(name).map(drop).ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn sync(&self) -> io::Result<()> {
        self.fuse.burn()?;
        let Directory { cached, durable } = &mut *self.directory.lock();
        durable.clone_from(cached);
        Ok(())
    }
}

impl DiskFile for SimFile {
    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let blown = self.fuse.burn();
        let bytes = if blown.is_ok() { bytes } else { &bytes[..bytes.len() / 2] };
        let inode = &mut *self.inode.lock();
        let room =
            if *self.fuse.is_full.lock() { inode.cached.len().saturating_sub(offset as usize) } else { usize::MAX };
        let range = offset as usize..offset as usize + bytes.len().min(room);
        if room > 0 {
            inode.cached.resize(inode.cached.len().max(range.end), 0);
            inode.cached[range.clone()].copy_from_slice(&bytes[..range.len()]);
            inode.dirty.push(range);
        }
        blown?;
        if room < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.fuse.burn()?;
        self.inode.lock().cached.resize(length as usize, 0);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let inode = &mut *self.inode.lock();
        self.fuse.burn().inspect_err(|&blow| inode.dirty.retain(|_| blow != Blow::Error))?;
        inode.write_back(|| true);
        Ok(())
    }
}

impl gavel_archive::Disk for SimDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.directory.lock().cached.keys().cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn gavel_archive::DiskFile>> {
        Ok(Arc::new(SimFile { inode: self.inode(name)?, fuse: self.fuse.clone() }))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn gavel_archive::DiskFile>> {
        Ok(Arc::new(Disk::open(self, name)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Disk::rename(self, from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Disk::remove(self, name)
    }

    fn sync(&self) -> io::Result<()> {
        Disk::sync(self)
    }
}

impl gavel_archive::DiskFile for SimFile {
    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        io::Read::read_exact(&mut self.inode.lock().cached.get(offset as usize..).unwrap_or_default(), bytes)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        DiskFile::write(&mut self.clone(), offset, bytes)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        let length = length.min(self.inode.lock().cached.len() as u64);
        DiskFile::truncate(&mut self.clone(), length)
    }

    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        let length = length.min((self.inode.lock().cached.len() as u64).saturating_sub(offset));
        if length == 0 { Ok(()) } else { DiskFile::write(&mut self.clone(), offset, &vec![0; length as usize]) }
    }

    fn sync(&self) -> io::Result<()> {
        DiskFile::sync(&mut self.clone())
    }
}

#[derive(Clone)]
pub(crate) struct SimWitness {
    mark: Rc<Cell<Option<Mark>>>,
    fuse: Fuse,
}

impl SimWitness {
    pub(crate) fn new(fuse: &Fuse) -> Self {
        Self { mark: Rc::default(), fuse: fuse.clone() }
    }

    pub(crate) fn copy(&self) -> Self {
        Self { mark: Rc::new(Cell::new(self.mark.get())), fuse: self.fuse.clone() }
    }

    pub(crate) fn forget(&self) {
        self.mark.set(None);
    }
}

impl Witness for SimWitness {
    fn recall(&self) -> Option<Mark> {
        self.mark.get()
    }

    fn record(&mut self, mark: Mark) -> io::Result<()> {
        self.fuse.burn()?;
        self.mark.set(Some(mark));
        Ok(())
    }
}

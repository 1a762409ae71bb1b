//! A directory that can lose or tear whatever was not synced, and can fail at any operation.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    io,
    ops::Range,
    rc::Rc,
};

use gavel_storage::{Disk, DiskFile, Seal, Witness, frame, log::Mark};

/// Far smaller than a real sector, so that even short writes tear.
const SECTOR: usize = 32;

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

type Names = BTreeMap<String, Rc<RefCell<Inode>>>;

#[derive(Default)]
struct Directory {
    cached: Names,
    durable: Names,
}

/// Counts down the disk operations of one machine, and fails the last.
#[derive(Clone, Default)]
pub(crate) struct Fuse(Rc<Cell<Option<(u32, Blow)>>>);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Blow {
    /// The process dies just before the operation.
    Crash,
    /// The operation fails. If it is a sync, the kernel also forgets that the pages were dirty.
    Error,
}

impl Fuse {
    pub(crate) fn set(&self, fuse: Option<(u32, Blow)>) {
        self.0.set(fuse);
    }

    fn burn(&self) -> Result<(), Blow> {
        match self.0.take() {
            Some((0, blow)) => return Err(blow),
            fuse => self.0.set(fuse.map(|(left, blow)| (left - 1, blow))),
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
    directory: Rc<RefCell<Directory>>,
    seal: Seal,
    fuse: Fuse,
}

pub(crate) struct SimFile {
    inode: Rc<RefCell<Inode>>,
    fuse: Fuse,
}

impl SimDisk {
    pub(crate) fn new(seal: &Seal, fuse: &Fuse) -> Self {
        Self { directory: Rc::default(), seal: seal.clone(), fuse: fuse.clone() }
    }

    /// Each unsynced sector, length and name independently does or does not survive.
    pub(crate) fn lose_power(&self, random: &mut fastrand::Rng) {
        let survival = [0.0, 0.5, 0.95][random.usize(..3)];
        let Directory { cached, durable } = &mut *self.directory.borrow_mut();
        durable.retain(|name, _| cached.contains_key(name) || random.f64() >= survival);
        for (name, inode) in cached.iter().filter(|_| random.f64() < survival).collect::<Vec<_>>() {
            // A rename is atomic, so the file does not also keep its old name.
            durable.retain(|_, other| !Rc::ptr_eq(other, inode));
            durable.insert(name.clone(), inode.clone());
        }
        for inode in durable.values() {
            let inode = &mut *inode.borrow_mut();
            inode.write_back(|| random.f64() < survival);
            inode.cached.clone_from(&inode.durable);
        }
        cached.clone_from(durable);
    }

    /// What a backup would hold.
    pub(crate) fn copy(&self) -> Self {
        let copy_file = |(name, inode): (&String, &Rc<RefCell<Inode>>)| {
            let bytes = inode.borrow().cached.clone();
            (name.clone(), Rc::new(RefCell::new(Inode { cached: bytes.clone(), durable: bytes, dirty: Vec::new() })))
        };
        let names: Names = self.directory.borrow().cached.iter().map(copy_file).collect();
        Self { directory: Rc::new(RefCell::new(Directory { cached: names.clone(), durable: names })), ..self.clone() }
    }

    pub(crate) fn copy_without_fuse(&self) -> Self {
        Self { fuse: Fuse::default(), ..self.copy() }
    }

    /// Gives a file the contents that it has in `source`, or removes it if it has none.
    pub(crate) fn substitute(&self, name: &str, source: Option<&Self>) {
        let inode = source.and_then(|source| source.copy().inode(name).ok());
        let Directory { cached, durable } = &mut *self.directory.borrow_mut();
        for names in [cached, durable] {
            names.remove(name);
            names.extend(inode.clone().map(|inode| (name.to_owned(), inode)));
        }
    }

    pub(crate) fn flip_bit(&self, random: &mut fastrand::Rng) {
        let directory = self.directory.borrow();
        // The newest file matters most.
        let files = directory.cached.values();
        let Some(inode) = (if random.bool() { files.last() } else { random.choice(files) }) else { return };
        let Inode { cached, durable, .. } = &mut *inode.borrow_mut();
        // A flip among the zeros that follow a segment's frames would harm nothing.
        let (at, bit) = (random.usize(..frame::without_padding(cached).len().max(1)), 1 << random.u8(..8));
        for byte in [cached.get_mut(at), durable.get_mut(at)].into_iter().flatten() {
            *byte ^= bit;
        }
    }

    fn inode(&self, name: &str) -> io::Result<Rc<RefCell<Inode>>> {
        self.directory.borrow().cached.get(name).cloned().ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

impl Disk for SimDisk {
    type File = SimFile;
    const BLOCK_BYTES: usize = 2 * SECTOR;

    fn seal(&self) -> Seal {
        self.seal.clone()
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let directory = self.directory.borrow();
        Ok(directory.cached.iter().map(|(name, inode)| (name.clone(), inode.borrow().cached.len() as u64)).collect())
    }

    fn read(&self, name: &str, limit: u64) -> io::Result<Vec<u8>> {
        let inode = self.inode(name)?;
        let bytes = &inode.borrow().cached;
        Ok(bytes[..bytes.len().min(limit as usize)].to_vec())
    }

    fn open(&self, name: &str) -> io::Result<SimFile> {
        self.fuse.burn()?;
        let inode = self.directory.borrow_mut().cached.entry(name.into()).or_default().clone();
        Ok(SimFile { inode, fuse: self.fuse.clone() })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let inode = self.inode(from)?;
        self.remove(from)?;
        self.directory.borrow_mut().cached.insert(to.into(), inode);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.fuse.burn()?;
        self.directory.borrow_mut().cached.remove(name).map(drop).ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn sync(&self) -> io::Result<()> {
        self.fuse.burn()?;
        let Directory { cached, durable } = &mut *self.directory.borrow_mut();
        durable.clone_from(cached);
        Ok(())
    }
}

impl DiskFile for SimFile {
    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let blown = self.fuse.burn();
        let bytes = if blown.is_ok() { bytes } else { &bytes[..bytes.len() / 2] };
        let inode = &mut *self.inode.borrow_mut();
        let range = offset as usize..offset as usize + bytes.len();
        inode.cached.resize(inode.cached.len().max(range.end), 0);
        inode.cached[range.clone()].copy_from_slice(bytes);
        inode.dirty.push(range);
        Ok(blown?)
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.fuse.burn()?;
        self.inode.borrow_mut().cached.resize(length as usize, 0);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let inode = &mut *self.inode.borrow_mut();
        self.fuse.burn().inspect_err(|&blow| inode.dirty.retain(|_| blow != Blow::Error))?;
        inode.write_back(|| true);
        Ok(())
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

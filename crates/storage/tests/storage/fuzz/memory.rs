//! A disk and a witness in memory, so that thousands of recoveries need not wait for real syncs.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    io,
    rc::Rc,
};

use gavel_storage::{Disk, DiskFile, Witness, log::Mark};

#[derive(Clone, Default)]
pub struct MemoryDisk(pub Rc<RefCell<BTreeMap<String, Vec<u8>>>>);

pub struct MemoryFile {
    disk: MemoryDisk,
    name: String,
}

impl Disk for MemoryDisk {
    type File = MemoryFile;

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.0.borrow().iter().map(|(name, bytes)| (name.clone(), bytes.len() as u64)).collect())
    }

    fn read(&self, name: &str, limit: u64) -> io::Result<Vec<u8>> {
        Ok(self.0.borrow().get(name).ok_or(io::ErrorKind::NotFound)?.iter().copied().take(limit as usize).collect())
    }

    fn open(&self, name: &str) -> io::Result<MemoryFile> {
        self.0.borrow_mut().entry(name.into()).or_default();
        Ok(MemoryFile { disk: self.clone(), name: name.into() })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let bytes = self.read(from, u64::MAX)?;
        self.0.borrow_mut().insert(to.into(), bytes);
        self.remove(from)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Ok(self.0.borrow_mut().remove(name).map(drop).ok_or(io::ErrorKind::NotFound)?)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

impl DiskFile for MemoryFile {
    fn write(&mut self, offset: u64, new: &[u8]) -> io::Result<()> {
        let mut files = self.disk.0.borrow_mut();
        let bytes = files.get_mut(&self.name).ok_or(io::ErrorKind::NotFound)?;
        let offset = offset as usize;
        bytes.splice(offset..bytes.len().min(offset + new.len()), new.iter().copied());
        Ok(())
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.disk.0.borrow_mut().get_mut(&self.name).ok_or(io::ErrorKind::NotFound)?.resize(length as usize, 0);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Clone, Default)]
pub struct MemoryWitness(pub Rc<Cell<Option<Mark>>>);

impl Witness for MemoryWitness {
    fn recall(&self) -> Option<Mark> {
        self.0.get()
    }

    fn record(&mut self, mark: Mark) -> io::Result<()> {
        self.0.set(Some(mark));
        Ok(())
    }
}

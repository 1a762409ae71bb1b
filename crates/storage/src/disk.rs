//! The few things that the log and snapshots need from a directory.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Read},
    ops::Deref,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{Arc, Mutex},
    thread,
};

use rustix::{
    fs::{FallocateFlags, OFlags},
    io::Errno,
};

use crate::{Seal, aligned::Aligned};

/// Bulk reads and writes go in pieces of this size, so that the log's syncs wait behind little.
pub(crate) const PIECE_BYTES: usize = 256 << 10;

/// A flat directory. A file's contents are durable once it is synced, and its name once the directory is.
pub trait Disk {
    type File: DiskFile;
    /// See [`Disk::open_direct`].
    const BLOCK_BYTES: usize = 1;

    /// Each file's name and size.
    fn list(&self) -> io::Result<Vec<(String, u64)>>;
    /// Reads up to `limit` bytes from the start of a file.
    fn read(&self, name: &str, limit: u64) -> io::Result<Vec<u8>>;
    /// Opens a file for writing, and creates it if need be. What it holds stays until overwritten.
    fn open(&self, name: &str) -> io::Result<Self::File>;
    /// Like [`Disk::open`], but past the page cache. Each write's offset, length and address must be whole blocks.
    fn open_direct(&self, name: &str) -> io::Result<Self::File> {
        self.open(name)
    }
    /// Like [`Disk::read`], but past the page cache, which must not be filled from a file that is being written so.
    fn read_direct(&self, name: &str, limit: u64) -> io::Result<impl Deref<Target = [u8]> + use<Self>> {
        self.read(name, limit)
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// Syncs these files, and the directory if `with_names`, in any order. A real disk is given them all at once.
    fn sync_together(&self, files: Vec<&mut Self::File>, with_names: bool) -> io::Result<()> {
        if with_names {
            self.sync()?;
        }
        files.into_iter().try_for_each(DiskFile::sync)
    }
    /// What ties the files to their data directory.
    fn seal(&self) -> Seal {
        Seal::default()
    }
    /// How much more may be written, if that is known.
    fn free_bytes(&self) -> Option<u64> {
        None
    }
}

pub trait DiskFile {
    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn truncate(&mut self, length: u64) -> io::Result<()>;
    /// Takes the room for an empty file to grow to this length. Where that cannot be done, the file is made sparse.
    fn allocate(&mut self, length: u64) -> io::Result<()> {
        self.truncate(length)
    }
    fn sync(&mut self) -> io::Result<()>;
}

/// A real directory.
#[derive(Clone, Debug)]
pub struct Folder {
    pub path: PathBuf,
    pub(crate) seal: Seal,
    /// If present, a bad sector does not fail a read. It is noted here, and comes back garbled, to fail its checksum.
    pub(crate) garbled: Option<Arc<Mutex<Vec<BadSector>>>>,
}

/// A read error in this file. It may pass, so it is not yet damage.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{} cannot be read: {}; check the disk", .0.display(), Errno::IO)]
pub(crate) struct BadSector(pub(crate) PathBuf);

impl Folder {
    /// A folder that is part of no data directory, or whose files have no seal.
    pub fn new(path: PathBuf) -> Self {
        Self { path, seal: Seal::default(), garbled: None }
    }

    /// The read errors that it has passed off as garbled bytes.
    pub(crate) fn bad_sectors(&self) -> Vec<BadSector> {
        self.garbled.iter().flat_map(|noted| noted.lock().expect("nothing panics under this lock").clone()).collect()
    }
}

impl Disk for Folder {
    type File = File;
    const BLOCK_BYTES: usize = 4096;

    fn seal(&self) -> Seal {
        self.seal.clone()
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            match entry.metadata() {
                Ok(metadata) => files.push((entry.file_name().to_string_lossy().into_owned(), metadata.len())),
                // Another thread has just removed it.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
        Ok(files)
    }

    fn read(&self, name: &str, limit: u64) -> io::Result<Vec<u8>> {
        let path = self.path.join(name);
        let file = File::open(&path)?;
        let length = file.metadata()?.len().min(limit) as usize;
        let mut bytes = Vec::with_capacity(length);
        match (&file).take(limit).read_to_end(&mut bytes) {
            Err(error) if is_bad_sector(&error) => {
                let Some(garbled) = &self.garbled else { return Err(io::Error::other(BadSector(path))) };
                tracing::error!(file = %path.display(), %error, "part of a file cannot be read; check the disk");
                garbled.lock().expect("nothing panics under this lock").push(BadSector(path));
                read_around_bad_sectors(&file, length)
            }
            read => read.map(|_| bytes),
        }
    }

    fn open(&self, name: &str) -> io::Result<File> {
        OpenOptions::new().write(true).create(true).truncate(false).open(self.path.join(name))
    }

    fn open_direct(&self, name: &str) -> io::Result<File> {
        bypass_cache(self.open(name)?)
    }

    fn read_direct(&self, name: &str, limit: u64) -> io::Result<impl Deref<Target = [u8]> + use<>> {
        let file = bypass_cache(File::open(self.path.join(name))?)?;
        let length = file.metadata()?.len().min(limit) as usize;
        let mut bytes = Aligned::zeros(length.next_multiple_of(Self::BLOCK_BYTES));
        let mut filled = 0;
        while filled < length {
            let piece = filled..bytes.len().min(filled + 4 * PIECE_BYTES);
            match file.read_at(&mut bytes[piece], filled as u64)? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                read => filled += read,
            }
        }
        bytes.keep(0..length);
        Ok(bytes)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_all()
    }

    fn sync_together(&self, files: Vec<&mut File>, with_names: bool) -> io::Result<()> {
        let targets = files.iter().map(Some).chain(with_names.then_some(None));
        in_parallel(targets.map(|file| move || file.map_or_else(|| self.sync(), |file| file.sync_data())))
    }

    fn free_bytes(&self) -> Option<u64> {
        let volume = rustix::fs::statvfs(&self.path).ok().filter(|volume| volume.f_blocks > 0)?;
        Some(volume.f_bavail.saturating_mul(volume.f_frsize))
    }
}

/// The first runs on this thread, as does any for which no thread can be started.
fn in_parallel(mut syncs: impl Iterator<Item = impl Fn() -> io::Result<()> + Copy + Send>) -> io::Result<()> {
    let Some(first) = syncs.next() else { return Ok(()) };
    thread::scope(|scope| {
        let mut others = Vec::new();
        for sync in syncs {
            match thread::Builder::new().spawn_scoped(scope, sync) {
                Ok(other) => others.push(other),
                Err(_) => sync()?,
            }
        }
        first()?;
        others.into_iter().try_for_each(|other| other.join().expect("a sync does not panic"))
    })
}

pub(crate) fn is_bad_sector(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

fn read_around_bad_sectors(file: &File, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    for (offset, block) in (0..).step_by(Folder::BLOCK_BYTES).zip(bytes.chunks_mut(Folder::BLOCK_BYTES)) {
        match file.read_exact_at(block, offset) {
            // Zeros would pass for the clean end of a segment.
            Err(error) if is_bad_sector(&error) => block.fill(0xff),
            read => read?,
        }
    }
    Ok(bytes)
}

/// A file system that has no direct I/O, such as an older tmpfs, takes the same reads and writes through its cache.
fn bypass_cache(file: File) -> io::Result<File> {
    match rustix::fs::fcntl_setfl(&file, OFlags::DIRECT) {
        Ok(()) | Err(Errno::INVAL) => Ok(file),
        Err(error) => Err(error.into()),
    }
}

impl DiskFile for File {
    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn allocate(&mut self, length: u64) -> io::Result<()> {
        // Allocating can take a while. Meanwhile the length says how much room is spoken for.
        self.truncate(length)?;
        match rustix::io::retry_on_intr(|| rustix::fs::fallocate(&*self, FallocateFlags::empty(), 0, length)) {
            Err(Errno::OPNOTSUPP | Errno::NOSYS | Errno::INVAL) => Ok(()),
            allocated => Ok(allocated?),
        }
    }

    fn sync(&mut self) -> io::Result<()> {
        self.sync_data()
    }
}

/// Gives a file new contents, such that a crash leaves either those or the old ones.
pub(crate) fn replace(disk: &impl Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    // Syncing as it goes keeps a large file from holding up the log's syncs behind one huge flush.
    const SYNC_EVERY: usize = 4 << 20;
    let draft = draft_of(name);
    let mut file = disk.open(&draft)?;
    file.truncate(0)?;
    if bytes.len() > SYNC_EVERY {
        // Nothing else can then take the room, or be promised it.
        file.allocate(bytes.len() as u64)?;
    }
    for (offset, chunk) in (0..).step_by(SYNC_EVERY).zip(bytes.chunks(SYNC_EVERY)) {
        file.write(offset, chunk)?;
        file.sync()?;
    }
    disk.rename(&draft, name)?;
    disk.sync()
}

pub(crate) fn draft_of(name: &str) -> String {
    format!("{name}.new")
}

pub(crate) fn unless_absent(done: io::Result<()>) -> io::Result<()> {
    done.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Reads a whole file, if it exists.
pub(crate) fn read_if_present(disk: &impl Disk, name: &str) -> io::Result<Option<Vec<u8>>> {
    match disk.read(name, u64::MAX) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some),
    }
}

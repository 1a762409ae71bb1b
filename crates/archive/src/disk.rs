//! What the archive needs from a directory. A simulator supplies its own.

use std::{
    fs::{self, File, OpenOptions},
    io,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::Arc,
};

use rustix::{fs::FallocateFlags, io::Errno};

/// A flat directory. A file's contents are durable once it is synced, and its name once the directory is.
pub trait Disk: Send + Sync {
    /// Each file's name.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Opens a file for reading. It stays readable after it is renamed or removed.
    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Opens a file for writing too, and creates it if need be. What it holds stays until overwritten.
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// How much more may be written, if that is known.
    fn free_bytes(&self) -> Option<u64> {
        None
    }
    /// Whether its pages can be repaired from elsewhere. If not, a read error, which may pass, is not taken for damage.
    fn has_copies(&self) -> bool {
        true
    }
}

pub trait DiskFile: Send + Sync {
    /// Fills `bytes`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Makes the file no longer than `length`.
    fn truncate(&self, length: u64) -> io::Result<()>;
    /// Gives back the room of these bytes, which may then read as zeros. The file keeps its length.
    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()>;
    /// Says that the file has reached this length, and will never be longer.
    fn finish(&self, _length: u64) -> io::Result<()> {
        Ok(())
    }
    fn sync(&self) -> io::Result<()>;
}

/// Whether a failed read means that the bytes are lost: a missing or short file, or an unreadable sector.
pub(crate) fn is_loss(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) || is_bad_sector(error)
}

pub(crate) fn is_bad_sector(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

pub(crate) fn remove_if_present(disk: &dyn Disk, name: &str) -> io::Result<()> {
    match disk.remove(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// A real directory, which must exist.
#[derive(Clone, Debug)]
pub struct Folder(pub PathBuf);

impl Disk for Folder {
    fn list(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.0)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(File::open(self.0.join(name))?))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(OpenOptions::new().read(true).write(true).create(true).truncate(false).open(self.0.join(name))?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.0.join(from), self.0.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.0.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        File::open(&self.0)?.sync_all()
    }

    fn free_bytes(&self) -> Option<u64> {
        let volume = rustix::fs::statvfs(&self.0).ok().filter(|volume| volume.f_blocks > 0)?;
        Some(volume.f_bavail.saturating_mul(volume.f_frsize))
    }
}

impl DiskFile for File {
    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(bytes, offset)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.set_len(length.min(self.metadata()?.len()))
    }

    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        match rustix::fs::fallocate(self, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length) {
            // A file system that has no holes gets the room back when the whole segment is deleted.
            Ok(()) | Err(Errno::OPNOTSUPP) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// XFS sets as much again aside for a file that grows, and a truncation gives that back.
    fn finish(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}

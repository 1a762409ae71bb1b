//! The cluster version in a data directory's identity file, which a binary reads before it touches anything else.

use std::sync::{Arc, Mutex, MutexGuard};

use gavel_core::ClusterVersion;

use crate::{Error, Folder, Owner, Result, disk, identity};

/// Changes the mark of a directory that is in use. Its clones share one lock.
#[derive(Clone)]
pub struct VersionMark {
    pub(crate) root: Folder,
    pub(crate) owner: Owner,
    pub(crate) marked: Arc<Mutex<Marked>>,
}

#[derive(Default)]
pub(crate) struct Marked {
    pub(crate) version: ClusterVersion,
    /// That of the snapshot, which an older binary would take for damaged.
    floor: ClusterVersion,
}

impl VersionMark {
    pub(crate) fn lock(&self) -> MutexGuard<'_, Marked> {
        self.marked.lock().expect("nothing panics under this lock")
    }

    pub fn get(&self) -> ClusterVersion {
        self.lock().version
    }

    /// Raises or lowers the mark, durably.
    pub fn set(&self, version: ClusterVersion) -> Result<()> {
        self.write(&mut self.lock(), version)
    }

    /// Keeps the mark at this version or above. It must come before a snapshot of that version is saved.
    pub fn keep_at_least(&self, version: ClusterVersion) -> Result<()> {
        if version > ClusterVersion::NEWEST {
            return Err(Error::TooOld(version));
        }
        let marked = &mut *self.lock();
        marked.floor = marked.floor.max(version);
        self.write(marked, marked.version)
    }

    fn write(&self, marked: &mut Marked, version: ClusterVersion) -> Result<()> {
        let version = version.max(marked.floor);
        if version != marked.version {
            disk::replace(&self.root, identity::NAME, self.owner.identity(&self.root.seal, version).as_bytes())?;
            marked.version = version;
        }
        Ok(())
    }
}

//! Makes room for catching up, so that a replica never needs two copies of itself.
//!
//! Nothing is freed while there is room for it, and nothing that the other replicas have not shown that they can replace.

use std::{io, thread, time::Duration};

use gavel_core::{Need, Replica};
use gavel_storage::{Disk, Folder, Pinned, Result, aside};

use super::KeyKeeper;
use crate::handle::{Event, Handle};

/// A fetch leaves this much, for the log.
const LEAST_FREE_BYTES: u64 = 16 << 20;
/// With less than this, the room is short.
const AMPLE_BYTES: u64 = 256 << 20;
/// While it stays short, a fetch frees more each time that it has stored this much.
const FREE_EVERY_BYTES: u64 = 32 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(250);

fn free_bytes(root: &Folder) -> u64 {
    root.free_bytes().unwrap_or(u64::MAX)
}

/// It is false once the replica has stopped.
pub(crate) fn ask(core: &Handle, question: impl FnOnce(&Replica) -> bool + Send + 'static) -> bool {
    let (reply, answer) = crossbeam_channel::bounded(1);
    core.replica.post(Event::Inspect(Box::new(move |replica| _ = reply.send(question(replica)))));
    answer.recv().unwrap_or(false)
}

/// Frees what a start has set aside, if that comes to take more room than it leaves. It returns once there is none.
pub(super) fn watch_set_aside(keys: &KeyKeeper, core: &Handle) -> Result<()> {
    let root = &keys.folder;
    let mut bytes = aside::bytes(root);
    while bytes > 0 {
        thread::sleep(LOOK_EVERY);
        if free_bytes(root) >= bytes.max(AMPLE_BYTES) {
            continue;
        }
        // The logs go first, since reading the pages can take long.
        let mut freed = if ask(core, Replica::is_spare) { aside::free_logs(root) } else { Ok(()) };
        if ask(core, Replica::is_rebuilt) && keys.store.is_intact()? {
            tracing::warn!("deleting the damaged files that were set aside, since the disk is short of room");
            freed = aside::free_all(root);
        }
        if let Err(error) = freed {
            tracing::error!(%error, "could not delete the damaged files that were set aside");
            break;
        }
        bytes = aside::bytes(root);
    }
    Ok(())
}

/// The room for one fetch of a snapshot.
pub(crate) struct FetchRoom<'a> {
    keys: &'a KeyKeeper,
    core: &'a Handle,
    need: Need,
    bytes_since_freeing: u64,
}

impl<'a> FetchRoom<'a> {
    pub(crate) fn new(keys: &'a KeyKeeper, core: &'a Handle, need: Need) -> Self {
        Self { keys, core, need, bytes_since_freeing: 0 }
    }

    /// A shortcut is not worth a full disk. The log frees pages as it goes.
    pub(crate) fn check_worth(&self, incoming: &Pinned) -> io::Result<()> {
        let root = &self.keys.folder;
        let fits =
            || free_bytes(root).saturating_add(aside::bytes(root)) >= incoming.missing_bytes() + LEAST_FREE_BYTES;
        if self.need == Need::LogIsGone || fits() { Ok(()) } else { Err(no_room(incoming.missing_bytes())) }
    }

    /// Makes room to write so many bytes for `incoming`, or else ends the fetch. A later one goes on from there.
    pub(crate) fn make(&mut self, bytes: u64, incoming: &Pinned) -> io::Result<()> {
        let keys = self.keys;
        let left = || free_bytes(&keys.folder).saturating_sub(bytes);
        self.bytes_since_freeing += bytes;
        let wanted = if self.bytes_since_freeing < FREE_EVERY_BYTES { LEAST_FREE_BYTES } else { AMPLE_BYTES };
        if left() >= wanted {
            return Ok(());
        }
        self.bytes_since_freeing = 0;
        // A replica whose log reaches the snapshot may be elected, and must then be able to send its own.
        if self.need == Need::LogIsGone {
            keys.store.free_obsolete(incoming).map_err(io::Error::other)?;
        }
        if ask(self.core, Replica::is_spare) {
            aside::free_replaced(&keys.folder, &keys.store, incoming).map_err(io::Error::other)?;
        }
        if left() >= LEAST_FREE_BYTES { Ok(()) } else { Err(no_room(bytes.max(incoming.missing_bytes()))) }
    }
}

fn no_room(bytes: u64) -> io::Error {
    let mib = bytes.div_ceil(1 << 20);
    io::Error::new(
        io::ErrorKind::StorageFull,
        format!("this replica's disk has no room for {mib} MiB of it; make room"),
    )
}

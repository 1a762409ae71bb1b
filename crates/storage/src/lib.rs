//! What a replica keeps on disk.
//!
//! The [`log`] and [`snapshot`]s are written against the [`Disk`] trait, so that a simulator can tear and lose their
//! writes. [`recover`] puts them together with the [`Witness`], and decides how far the disk can be trusted.
//! [`DataDirectory`] is all of that on a real file system, with the finished keys beside it.

mod aligned;
pub mod aside;
pub mod backup;
mod devices;
mod directory;
mod disk;
pub mod frame;
pub mod generations;
mod identity;
mod keys;
pub mod log;
mod place;
mod recovery;
mod seal;
pub mod snapshot;
pub mod standby;
mod version_mark;
mod witness;

use std::io;

use gavel_core::ClusterVersion;

pub use devices::disqualify_witness;
pub use directory::{
    DataDirectory, Opened, awaits_founding, bytes_under, is_indispensable, is_of_another_history, note_another_history,
    note_indispensable,
};
pub use disk::{Disk, DiskFile, Folder};
pub use gavel_archive::Stats;
pub use identity::Owner;
pub use keys::{
    Attention, Base, Extent, KeyFolder, KeySizes, KeyStore, Marks, Page, Part, Pinned, SetId, Span, Unsent,
};
pub use recovery::{Recovered, Start, format, recover};
pub use seal::Seal;
pub use version_mark::VersionMark;
pub use witness::{Witness, WitnessFile, WitnessPlace};

/// The layout of a data directory's files. It seeds their checksums, and stays as it is when the cluster version rises.
///
/// Each file says whether it is in this format or in format 4, and is read accordingly. Only this one is written.
pub const FORMAT: u32 = 5;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] io::Error),
    /// What was read is not what was written. The replica must be rebuilt from the others.
    #[error("the data is damaged: {0}")]
    Damaged(String),
    /// The directory is intact, and not for this replica to use.
    #[error("{0}")]
    Unusable(String),
    /// Some keys cannot be read until a repair or an index is done. Nothing is lost, and the replica goes on.
    #[error("{0}")]
    Unavailable(&'static str),
    /// With its size. None of it is on the disk, and the last one still holds.
    #[error("the disk has no room for a snapshot")]
    NoRoom(u64),
    /// The directory is fit for another start, which will catch up from the other replicas.
    #[error("its process has gone back in time, as when a virtual machine's snapshot is restored; start it again")]
    SetBack,
    /// The cluster has been raised to this version. The directory is fit for a binary that supports it.
    #[error("the cluster is at {}; upgrade gavel, and start it on the same directory", .0.beyond_this_build())]
    TooOld(ClusterVersion),
}

const UNREPAIRED: &str =
    "a block of this replica's keys is damaged, and awaits a good copy, which no replica has given";

impl Error {
    /// Whether a read has failed in a way that may pass. What it hid has been left as it was.
    pub fn is_bad_sector(&self) -> bool {
        matches!(self, Self::Io(error) if error.get_ref().is_some_and(|cause| cause.is::<disk::BadSector>()))
    }

    /// It is for a damaged page, for which every other replica has been asked in vain.
    pub fn is_unrepaired(&self) -> bool {
        matches!(self, Self::Unavailable(UNREPAIRED))
    }
}

pub type Result<T> = std::result::Result<T, Error>;

fn damaged<T>(what: impl Into<String>) -> Result<T> {
    Err(Error::Damaged(what.into()))
}

/// Bytes that pass their checksum are as they were written, and every replica may have the same. So they are no damage.
fn undecodable<T>(file: &str) -> Result<T> {
    Err(Error::Unusable(format!(
        "its file `{file}` is intact, but this build cannot decode it. Nothing has been changed; use the gavel that wrote it"
    )))
}

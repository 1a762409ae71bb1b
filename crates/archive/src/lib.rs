//! An append-only store of records by key, whose bytes are the same on every replica.
//!
//! Records are packed into *blocks* in the order of appending. A block takes one checksummed *page*, or several if a
//! record is large, and pages fill *segment* files. Those bytes depend only on the calls to [`Writer::append`],
//! [`Writer::set_version`] and [`Writer::expire`], and not on batching or restarts. So catching up, repair and backup
//! copy ranges of pages, and expiry deletes the oldest segment. The *index* is local, and can be rebuilt from the pages.
//!
//! The archive has no journal and no threads. The replicated log is its journal: a snapshot holds a [`Mark`], [`open`]
//! cuts the archive back to that mark, and replaying the log writes the same bytes again.
//!
//! ```
//! use gavel_archive::{Entry, Folder, Key, Layout, Mark, Raw, Settings};
//!
//! # let directory = tempfile::tempdir()?;
//! let disk = || std::sync::Arc::new(Folder(directory.path().into()));
//! let empty = Mark::empty(Layout::new(0x5ec2e7), 0)?;
//! let (archive, mut writer, _) = gavel_archive::open::<Raw>(disk(), Settings::default(), &empty)?;
//! let key = Key { digest: [7; 17], time: None };
//! writer.append(&[Entry { key, expires: None, record: b"committed".to_vec() }])?;
//!
//! let mark = writer.mark()?;
//! archive.sync()?;
//! let in_snapshot = mark.to_bytes();
//! archive.saved(&mark);
//!
//! let (archive, _, mut maintainer) =
//!     gavel_archive::open::<Raw>(disk(), Settings::default(), &Mark::from_bytes(&in_snapshot)?)?;
//! maintainer.warm_up()?;
//! assert_eq!(archive.get(key)?, Some(b"committed".to_vec()));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! # Who calls what
//!
//! | handle | thread | |
//! | --- | --- | --- |
//! | [`Writer`] | one, in the log's order | writes without syncing, and never waits for a merge or a read |
//! | [`Archive::may_hold`], [`Archive::probe`] | any | memory only. Rules out nearly every new key, and a fresh timed key at almost no cost |
//! | [`Archive::read`] | a pool | does the reads that a probe left, and holds no lock meanwhile |
//! | [`Maintainer`] | one in the background | call [`Maintainer::step`] until it is idle, and again after appending, [`Archive::saved`], a repair or [`Error::Indexing`]. Call [`Maintainer::scrub`] at a slow pace |
//!
//! A probe sees every append that returned before it began. Of several records under one key, the newest is found.
//!
//! # Procedures
//!
//! - **Snapshot.** Take [`Writer::mark`] at exactly the snapshot's entry. Then, on any thread: [`Archive::sync`],
//!   [`Maintainer::save_index`], save the snapshot, and [`Archive::saved`]. Nothing is merged or deleted until a saved mark allows it.
//! - **Start.** [`open`] with the newest saved mark, [`Maintainer::warm_up`], and replay the log.
//! - **Expiry.** Call [`Writer::expire`] at points that the log decides. A segment goes once all its records have
//!   expired, so those that are kept for good belong in a second archive, in a directory of its own. Write every record of
//!   a key to the same one. Any record is found until its segment goes, even after a newer one, so the caller checks its time.
//! - **Catching up.** Given a peer's mark, pass its [`Archive::pages`] to [`Writer::receive`] until
//!   [`Writer::missing`] is empty. Then [`Writer::adopt`] the mark, and save the peer's snapshot as above. The sender
//!   keeps an [`Archive::hold`] meanwhile, or the receiver may meet [`Error::OutOfRange`] and need a newer mark;
//!   what it has received still counts. A restart before the snapshot is saved discards what was received.
//! - **Backup.** The same, into an archive that is opened at the last backup's mark and whose maintainer never runs;
//!   or keep the bytes of each range, and receive them in order to restore.
//! - **Repair.** On [`Error::Damaged`], pass a peer's [`Archive::pages`] to [`Archive::repair`], and try again. A
//!   damaged index file needs no peer: look-ups that depend on it get [`Error::Indexing`] until the maintainer has
//!   rebuilt it. No error ever means "absent". If nobody has the page, a copy can take [`Archive::stand_in`] for it.
//! - **Full disk.** A failed append or sync stops the writer until the archive is opened again; look-ups go on. A
//!   failed [`Maintainer::step`] loses nothing and can be repeated. A merge waits until 16 bytes are free for each key in it.
//! - **A new record format.** See [`Codec`].
//!
//! # Sparse archives
//!
//! An archive that starts from [`Mark::sparse`] is for records that leave in no order. Its caller makes each block, of
//! some keys and any bytes, and numbers it: see [`Writer::append_block`], [`Writer::free_blocks`], [`Archive::block`]
//! and [`Archive::find_block`]. Its mark lists the blocks that are left. Once a saved mark lacks one, the maintainer
//! punches a hole in its place and later drops its keys from the index, and copies leave it out.
//!
//! # What to watch
//!
//! [`Stats::unfiltered_keys`] rises once an archive of untimed keys outgrows [`Settings::filter_bytes`], and each new
//! untimed key then costs reads. [`Archive::unwritten_tables`] rises if the maintainer falls behind; each takes 16 bytes
//! of memory for each of [`Settings::table_keys`], so slow the writer down above a few.
//!
//! # Limits
//!
//! Every record of a key stays in the index, so a key should be written a few times and not thousands. An old timed key
//! costs a read in each unfiltered run whose range of times includes it. Unless it is sparse, records are freed
//! a segment's worth at a time.

mod archive;
mod block;
mod catalog;
mod codec;
mod disk;
mod held;
mod index;
mod maintainer;
mod mark;
pub mod pack;
mod pages;
mod range_hold;
mod reclaim;
mod scrub;
mod sparse;
mod stand_in;
mod writer;

use std::{io, ops::Range, sync::Arc};

pub use archive::{Archive, Hold, Probe, Stats};
pub use codec::{Codec, Raw};
pub use disk::{Disk, DiskFile, Folder};
pub use index::run::is_index_file;
pub use maintainer::Maintainer;
pub use mark::{Layout, Mark};
pub use range_hold::RangeHold;
pub use reclaim::free_all_but;
pub use sparse::FoundBlock;
pub use stand_in::{checksum_before, count_stand_ins};
pub use writer::Writer;

/// The version of pages, marks and index files. Records have their own: see [`Codec`].
const FORMAT: u8 = 1;
const POISONED: &str = "nothing panics under this lock";

/// A key's 135 bits of hash, and its kind.
pub type Digest = [u8; 17];

/// What a record is stored and found under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key {
    pub digest: Digest,
    /// The time that the key carries. It only narrows a search, and must be the same whenever the digest is.
    pub time: Option<u64>,
}

/// A record to append.
#[derive(Clone, Debug, PartialEq)]
pub struct Entry<R> {
    pub key: Key,
    /// The record may be deleted once the horizon has passed this. With `None`, it and all later records stay.
    pub expires: Option<u64>,
    pub record: R,
}

/// One replica's choices. They change no page, and may differ between replicas and between starts.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// How many of the newest keys are indexed in memory, at 16 bytes each, before they go to an index file.
    pub table_keys: usize,
    /// Memory for filters, at 1.75 bytes a key, newest keys first.
    pub filter_bytes: u64,
    /// Index files stop merging at this many pages of records. One is deleted only when all its keys have expired.
    pub run_pages: u64,
    /// About how many pages one step of the maintainer reads or writes.
    pub step_pages: u64,
    /// Another process may be reading an older mark with [`read_pages`]. So opening the archive deletes no expired
    /// page, and only [`Maintainer::step`] does.
    pub has_outside_readers: bool,
}

impl Default for Settings {
    /// For keys that are kept for good.
    fn default() -> Self {
        Self {
            table_keys: 1 << 20,
            filter_bytes: 8 << 30,
            run_pages: index::MAX_SPAN,
            step_pages: 256,
            has_outside_readers: false,
        }
    }
}

impl Settings {
    /// For timed keys that expire. New ones need only the newest filters, so memory stays flat.
    pub fn expiring() -> Self {
        Self { filter_bytes: 32 << 20, run_pages: 1 << 20, ..Self::default() }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("page {page} of the archive is damaged or missing; fetch it from another replica")]
    Damaged { page: u64 },
    #[error("part of the archive's index is being rebuilt; try again shortly")]
    Indexing,
    #[error("pages {wanted:?} were wanted, and the archive has {held:?}")]
    OutOfRange { wanted: Range<u64>, held: Range<u64> },
    #[error("page {page} of the archive has been freed")]
    Freed { page: u64 },
    #[error("page {page} belongs to another history than this archive's, such as the other side of a restore")]
    Diverged { page: u64 },
    #[error("the archive uses version {version} of {what}, which this program does not know; run a newer one")]
    UnknownVersion { what: &'static str, version: u8 },
    #[error("the archive refused its input: {0}")]
    Invalid(&'static str),
    #[error("an earlier write to the archive failed; open it again")]
    Stopped,
    #[error("the archive's disk: {0}")]
    Io(#[from] io::Error),
}

pub type Result<T> = std::result::Result<T, Error>;

/// Whether every segment that the mark needs has a file. It reads none, and changes nothing.
pub fn has_segments(disk: &dyn Disk, mark: &Mark) -> Result<bool> {
    let (names, size) = (std::collections::BTreeSet::from_iter(disk.list()?), mark.layout.segment_pages);
    let mut segments = mark.pages.start / size..mark.pages.end.div_ceil(size);
    let is_needed = |segment| !mark.first_run(segment * size..(segment + 1) * size, 1).is_empty();
    Ok(segments.all(|segment| !is_needed(segment) || names.contains(&pages::segment_name(segment))))
}

/// Reads and checks pages of an archive that another process may have open. Any stand-in among them is given as it is.
pub fn read_pages(disk: Arc<dyn Disk>, layout: Layout, pages: Range<u64>) -> Result<Vec<u8>> {
    let store = pages::Pages::new(disk, layout);
    let read_one = |page| match store.read(page..page + 1) {
        Err(damaged @ Error::Damaged { .. }) => {
            store.read_stand_in(page)?.and_then(|stand_in| stand_in.to_bytes(&layout, page)).ok_or(damaged)
        }
        read => read,
    };
    match store.read(pages.clone()) {
        Err(Error::Damaged { .. }) => Ok(pages.map(read_one).collect::<Result<Vec<_>>>()?.concat()),
        read => read,
    }
}

/// Deletes the pages that came after `mark`, as [`open`] would. It needs no room.
pub fn cut_back(disk: Arc<dyn Disk>, mark: &Mark) -> Result<()> {
    pages::Pages::open(disk, mark, false).map(drop)
}

/// Opens the archive as it was at `mark`, and deletes whatever came later. No other handle may be using the directory.
///
/// It reads one page and each index file's header, and succeeds despite damage, so that damage can be repaired.
pub fn open<C: Codec>(
    disk: Arc<dyn Disk>,
    settings: Settings,
    mark: &Mark,
) -> Result<(Archive<C>, Writer<C>, Maintainer)> {
    if settings.table_keys == 0 || settings.step_pages == 0 || settings.run_pages > index::MAX_SPAN {
        return Err(Error::Invalid("table_keys and step_pages must be positive, and run_pages under 2^24"));
    }
    let codec = mark.tail.resume::<C>()?;
    let shared = Arc::new(archive::Shared::open(disk, settings, mark)?);
    Ok((Archive::new(shared.clone()), Writer::new(shared.clone(), mark.clone(), codec), Maintainer::new(shared)))
}

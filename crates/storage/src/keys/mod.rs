//! The records of finished transactions and jobs, by key, in archives whose bytes are the same on every replica.
//!
//! One more archive is the *shelf*, which holds pages of waiting jobs.
//!
//! The replicated log is their journal. A snapshot holds the archives' [`Marks`] at exactly its entry, a start cuts the
//! archives back to those, and replaying the log writes the same bytes again.
//!
//! The bytes depend on a secret, which is in the log's [`ArchiveFormat`]. Until that has been applied, the store uses a
//! *provisional* set of archives, where format 4's records are *staged*. See `import`.

mod attention;
mod codec;
mod copies;
pub(crate) mod format4;
mod import;
mod look_up;
mod set;
mod shelf;

use std::{
    borrow::Borrow,
    io::ErrorKind,
    sync::{
        Arc, Mutex, RwLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use gavel_archive::{Layout, Settings, Stats};
use gavel_core::{
    ArchiveFormat, Index, KeyId, Record, Secret, Snapshot,
    state::{Finished, Image},
};

pub use attention::{Attention, Page};
pub use copies::{Base, Extent, Pinned, Span, Unsent};
use set::Set;
pub use set::{Marks, Part, SetId};

use crate::{Disk, Error, Result, Seal, damaged, snapshot};

const POISONED: &str = "nothing panics under this lock";
const CATCHING_UP: Error = Error::Unavailable("this replica is catching up");

#[derive(Clone, Copy, Debug)]
pub struct KeySizes {
    /// It must be the same on every replica. Its secret is not used.
    pub layout: Layout,
    /// For the archive of keys that are kept for good.
    pub settings: Settings,
}

impl Default for KeySizes {
    fn default() -> Self {
        Self { layout: Layout::new(0), settings: Settings::default() }
    }
}

/// Where a store's files are.
#[derive(Clone)]
pub struct KeyFolder {
    pub disk: Arc<dyn gavel_archive::Disk>,
    pub seal: Seal,
    pub sizes: KeySizes,
}

impl KeyFolder {
    /// Fails if a file that the marks need is missing. It changes nothing.
    pub fn check(&self, marks: &Marks) -> Result<()> {
        match marks.has_files(self) {
            Ok(true) => Ok(()),
            Err(Error::Io(error)) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => damaged("a file of keys is missing, or is not this directory's"),
        }
    }

    /// Reads some pages of these marks without opening the store.
    pub(crate) fn read_pages(&self, marks: &Marks, Span { set, part, pages }: &Span) -> Result<Vec<u8>> {
        Ok(gavel_archive::read_pages(Arc::new(set.disk(*part, self)), marks.of(*part).layout(), pages.clone())?)
    }

    /// Deletes all that came after the marks, and any other set. It needs no room.
    pub(crate) fn cut_back(&self, marks: Option<&Marks>) -> Result<()> {
        self.remove_sets_but(marks.map(|marks| marks.set))?;
        marks.map_or(Ok(()), |marks| marks.cut_back(self))
    }

    fn remove_sets_but(&self, kept: Option<SetId>) -> Result<()> {
        let kept = kept.map(|set| set.prefix(self));
        self.remove_files(|name| name.starts_with(set::PREFIX) && kept.as_ref().is_none_or(|it| !name.starts_with(it)))
    }

    fn remove_files(&self, is_unwanted: impl Fn(&str) -> bool) -> Result<()> {
        Ok(self.disk.list()?.iter().filter(|name| is_unwanted(name)).try_for_each(|name| self.disk.remove(name))?)
    }
}

/// A handle that any number of threads may share. [`store`](Self::store), [`mark`](Self::mark) and
/// [`adopt`](Self::adopt) must be called one at a time, in the order in which the replica asked for them.
#[derive(Clone)]
pub struct KeyStore(Arc<Shared>);

struct Shared {
    folder: KeyFolder,
    current: RwLock<Arc<Set>>,
    /// That one, any that is being received, and any provisional one that is still in use.
    sets: Mutex<Vec<Arc<Set>>>,
    saved: Mutex<Option<(Arc<Set>, Marks)>>,
    /// Every key that finished by this entry can be looked up.
    through: AtomicU64,
    /// The entry of the last fetched snapshot. The state may be behind it for a while.
    adopted: AtomicU64,
    /// That of the saved snapshot. Expired records stay until their file goes, and this hides them.
    horizon: AtomicU64,
    random: u64,
}

impl KeyStore {
    /// Opens the store as of the saved snapshot, and deletes any other set. `random` must be drawn afresh.
    pub fn open(folder: KeyFolder, saved: Option<(&Image, &Marks)>, random: u64) -> Result<Self> {
        let empty = Marks::empty(SetId { secret: Secret(random), is_provisional: true }, &folder);
        let marks = saved.map_or(&empty, |(_, marks)| marks);
        folder.check(marks)?;
        folder.remove_sets_but(Some(marks.set))?;
        let set = Arc::new(Set::open(marks, &folder)?);
        set.warm_up()?;

        let (through, horizon) = saved.map(|(image, _)| (image.position().index, image.horizon())).unwrap_or_default();
        Ok(Self(Arc::new(Shared {
            folder,
            sets: vec![set.clone()].into(),
            saved: saved.map(|(_, marks)| (set.clone(), marks.clone())).into(),
            current: set.into(),
            through: through.0.into(),
            adopted: 0.into(),
            horizon: horizon.0.into(),
            random,
        })))
    }

    fn current(&self) -> Arc<Set> {
        self.0.current.read().expect(POISONED).clone()
    }

    /// The set with this id, which is empty if it is new.
    fn open_set(&self, id: SetId) -> Result<Arc<Set>> {
        let mut sets = self.0.sets.lock().expect(POISONED);
        if let Some(set) = sets.iter().find(|set| set.id == id) {
            return Ok(set.clone());
        }
        let set = Arc::new(Set::open(&Marks::empty(id, &self.0.folder), &self.0.folder)?);
        sets.push(set.clone());
        Ok(set)
    }

    /// Adds what the next entry has finished or shelved. It is durable once a later snapshot is saved.
    pub fn store(&self, finished: &Finished) -> Result<()> {
        // A fetched snapshot has brought the earlier ones.
        let through = self.through();
        if finished.through() > through {
            self.append_any(finished.iter().filter(|(_, record)| record.finished_at > through), finished.format())?;
            self.current().update_shelf(finished)?;
            self.0.through.store(finished.through().0, SeqCst);
        }
        Ok(())
    }

    /// Does the same if that needs no disk, and returns whether it has.
    pub fn store_if_empty(&self, finished: &Finished) -> bool {
        let is_quick = finished.is_empty() && !self.current().id.is_provisional;
        if is_quick {
            self.0.through.fetch_max(finished.through().0, SeqCst);
        }
        is_quick
    }

    /// Adds records in the order of finishing. Outside the log, only the one replica of a restored cluster may do so.
    pub fn append(
        &self,
        records: impl IntoIterator<Item = (KeyId, Record)>,
        format: Option<ArchiveFormat>,
    ) -> Result<()> {
        self.append_any(records, format)
    }

    fn append_any<R: Borrow<Record>>(
        &self,
        records: impl IntoIterator<Item = (KeyId, R)>,
        format: Option<ArchiveFormat>,
    ) -> Result<()> {
        let (mut records, mut set) = (records.into_iter().peekable(), self.current());
        if set.id.is_provisional {
            let is_earlier = |(_, record): &(KeyId, R)| format.is_none_or(|it| record.borrow().finished_at < it.since);
            set.append(std::iter::from_fn(|| records.next_if(is_earlier)))?;
            let Some(format) = format else { return Ok(()) };

            let staged = self.pin_current()?;
            set = self.open_set(SetId { secret: format.secret, is_provisional: false })?;
            set.set_version(format.version)?;
            match import::import(&staged, &set, format.import_horizon) {
                // No other replica has these pages to repair them with.
                Err(Error::Unavailable(_)) => return damaged("some keys of format 4 were damaged before their import"),
                imported => imported?,
            }
            if staged.marks.keys() > 0 {
                tracing::info!(keys = set.marks()?.keys(), "imported the keys of format 4");
            }
            *self.0.current.write().expect(POISONED) = set.clone();
        }
        assert_eq!(format.map(|format| format.secret), Some(set.id.secret), "the secret never changes");
        set.append(records)
    }

    /// Reads the staged records, if there are any, and fails on a read error. Their import reports any damage.
    pub(crate) fn check_staged(&self) -> Result<()> {
        let Some(staged) = self.pin_saved().filter(|saved| saved.set.id.is_provisional) else { return Ok(()) };
        match staged.scan(Part::Kept, |_| Ok(())) {
            Err(Error::Unavailable(_)) => Ok(()),
            read => read,
        }
    }

    /// The keys as of the image, whose entry is the last that was stored. `None` if a fetched snapshot has overtaken it.
    pub fn mark(&self, image: &Image) -> Result<Option<Pinned>> {
        let index = image.position().index;
        if index.0 < self.0.adopted.load(SeqCst) {
            return Ok(None);
        }
        assert_eq!(index, self.through(), "a mark is taken at exactly its snapshot's entry");
        self.current().of(Part::Expiring).writer().expire(image.horizon().0)?;
        self.pin_current().map(Some)
    }

    /// Jumps to the marks of a peer's snapshot, whose pages have been received. `None` if the store is that far already,
    /// or if another fetch has since made it lose track of those pages.
    pub fn adopt(&self, received: Pinned, image: &Image) -> Result<Option<Pinned>> {
        let index = image.position().index;
        let writers = Part::ALL.map(|part| (received.set.of(part).writer(), received.marks.of(part)));
        if index <= self.through() || writers.iter().any(|(writer, mark)| !writer.missing(mark).is_empty()) {
            return Ok(None);
        }
        self.0.adopted.store(index.0, SeqCst);
        for (mut writer, mark) in writers {
            writer.adopt(mark)?;
        }
        *self.0.current.write().expect(POISONED) = received.set.clone();
        self.0.through.store(index.0, SeqCst);
        Ok(Some(received))
    }

    /// Makes the keys durable, and then the snapshot that leaves them out. Snapshots must be saved in order.
    pub fn save(&self, root: &impl Disk, snapshot: &Snapshot, keys: Pinned) -> Result<()> {
        self.save_with(&snapshot.image, keys, |marks| snapshot::save(root, snapshot, marks))
    }

    /// The same, where `save_snapshot` makes the image and the marks durable in a file of its own kind.
    pub(crate) fn save_with(
        &self,
        image: &Image,
        Pinned { set, marks, .. }: Pinned,
        save_snapshot: impl FnOnce(&Marks) -> Result<()>,
    ) -> Result<()> {
        set.sync()?;
        set.save_index(&marks)?;
        save_snapshot(&marks)?;
        // Under the lock, so that nobody pins the older marks once their pages are released.
        let mut saved = self.0.saved.lock().expect(POISONED);
        for part in Part::ALL {
            set.of(part).archive.saved(marks.of(part));
        }
        self.0.horizon.fetch_max(image.horizon().0, SeqCst);
        *saved = Some((set, marks));
        Ok(())
    }

    /// Saves a snapshot whose keys did not come through the log, but from format 4's store or from a backup.
    pub fn save_first(&self, root: &impl Disk, snapshot: &Snapshot) -> Result<()> {
        self.0.through.store(snapshot.image.position().index.0, SeqCst);
        self.current().of(Part::Shelf).writer().fork(self.0.random);
        self.save(root, snapshot, self.mark(&snapshot.image)?.expect("nothing later has been adopted"))
    }

    /// Does a step of indexing, merging or deleting. Returns false if none is left.
    pub fn tidy(&self) -> Result<bool> {
        self.tidy_by(gavel_archive::Maintainer::step)
    }

    /// The same while nobody looks keys up, with few open files however many keys there are to index.
    pub(crate) fn tidy_offline(&self) -> Result<bool> {
        self.tidy_by(gavel_archive::Maintainer::step_offline)
    }

    fn tidy_by(&self, step: set::Step) -> Result<bool> {
        let is_unused = |set: &mut Arc<Set>| set.id.is_provisional && Arc::strong_count(set) == 1;
        for unused in self.0.sets.lock().expect(POISONED).extract_if(.., is_unused) {
            let prefix = unused.id.prefix(&self.0.folder);
            self.0.folder.remove_files(|name| name.starts_with(&prefix))?;
        }
        let set = self.current();
        Part::ALL.into_iter().try_fold(false, |has_worked, part| Ok(set.tidy(part, step)? || has_worked))
    }

    /// Indexes the pages that were adopted. Until then, look-ups that may need them are declined.
    pub fn warm_up(&self) -> Result<()> {
        self.current().warm_up()
    }

    pub fn through(&self) -> Index {
        Index(self.0.through.load(SeqCst))
    }

    pub fn stats(&self, part: Part) -> Stats {
        self.current().of(part).archive.stats()
    }
}

#[cfg(test)]
mod tests;

//! A standby's directory: one backup, which each increment brings up to date.
//!
//! ```text
//! latest    the newest increment without its pages: the marks, the snapshot and the label, in a backup's format
//! pages/    a key store, with every page that those marks need
//! another-history   present once the cluster has offered one. Nothing is taken until a person deletes it
//! ```
//!
//! Pages are only ever added beyond the marks in `latest`. They are synced before that file is replaced, and deleted
//! only once it no longer needs them. So a crash at any moment leaves one whole backup.
//!
//! A [`Standby`] is the one writer. Any number of [`StandbyCopy`]s, in any process, can read beside it.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Read, Write},
    path::Path,
    sync::Arc,
};

use gavel_core::{ClusterIdentity, ClusterVersion, Continuity, History, Lineage, Position};

use crate::{
    Base, Disk, Error, Folder, KeyFolder, KeySizes, KeyStore, Marks, Part, Result, Seal, Span,
    backup::{Backup, Header, Incoming, Label, Writer},
    damaged,
    directory::ANOTHER_HISTORY,
    disk,
};

const LATEST: &str = "latest";
const PAGES: &str = "pages";
const GONE_BACK: &str = "the cluster has gone back in time since this copy was taken, as on old disks";
const KEPT_APART: &str = "the cluster has gone back in time since this copy was taken, as on old disks, or remembers no \
    leader that the copy does. This may be the only copy of lost work, so it is kept as it is. To protect the cluster as it \
    is now, start the standby on an empty directory. If it is back on its right disks, delete the file `another-history` here";

/// What a standby's backup is of.
#[derive(Clone)]
pub struct Held {
    pub label: Label,
    pub position: Position,
    history: History,
    pub identity: ClusterIdentity,
    /// As a replica's status gives it.
    pub lineage: Lineage,
    pub marks: Marks,
}

impl Held {
    fn of(Backup { header, label, snapshot, .. }: &Backup) -> Self {
        let marks = header.as_ref().expect("format 4 has been refused").marks.clone();
        let image = &snapshot.image;
        Self {
            label: label.clone(),
            position: image.position(),
            history: image.history(),
            identity: image.identity(),
            lineage: image.lineage(),
            marks,
        }
    }

    /// Refuses pages of another history before any is stored. Each restore, and each drill, renames the shelf's.
    fn check_marks(&self, offered: &Marks) -> Result<()> {
        if offered.set != self.marks.set {
            return refused("that is another cluster than the one that this copy is of");
        }
        if offered.of(Part::Shelf).history() != self.marks.of(Part::Shelf).history() {
            return refused("that cluster, or the one that this copy is of, has been restored from a backup");
        }
        Ok(())
    }

    fn check_next(&self, backup: &Backup, root: &impl Disk) -> Result<()> {
        let next = Self::of(backup);
        if (&next.label.cluster, next.identity, next.lineage) != (&self.label.cluster, self.identity, self.lineage) {
            return refused("that cluster has another name, identity or lineage than the one that this copy is of");
        }
        match next.history.continues(&self.history) {
            Continuity::Continues if !backup.contradicts(&self.marks) => Ok(()),
            Continuity::FallsShort => refused(GONE_BACK),
            _ => {
                disk::replace(root, ANOTHER_HISTORY, &[])?;
                refused(KEPT_APART)
            }
        }
    }
}

fn refused<T>(why: &str) -> Result<T> {
    Err(Error::Unusable(why.into()))
}

/// The file `latest`, decoded.
struct Latest {
    version: ClusterVersion,
    backup: Backup,
    encoded_snapshot: Vec<u8>,
}

impl Latest {
    fn load(root: &impl Disk) -> Result<Option<Self>> {
        // A killed process may have renamed it into place without making that durable.
        root.sync()?;
        let Some(bytes) = disk::read_if_present(root, LATEST)? else { return Ok(None) };
        Self::read(Incoming::start(&bytes[..])?, |_, _| Ok(())).map(Some)
    }

    fn read(incoming: Incoming<impl Read>, on_pages: impl FnMut(&Span, &[u8]) -> Result<()>) -> Result<Self> {
        let version = incoming.version();
        let (backup, encoded_snapshot) = incoming.finish(on_pages)?;
        Ok(Self { version, backup, encoded_snapshot })
    }

    /// It is an increment of itself, so no restore takes it for a whole backup.
    fn save(&self, root: &impl Disk, marks: &Marks) -> Result<()> {
        let mut bytes = Vec::with_capacity(self.encoded_snapshot.len() + (1 << 16));
        let header = Header { marks: marks.clone(), base: Some(marks.extent()) };
        Writer::new(&mut bytes, self.version, &header)?
            .finish_encoded(&self.encoded_snapshot, self.backup.label.clone())?;
        Ok(disk::replace(root, LATEST, &bytes)?)
    }
}

pub struct Standby<D> {
    root: D,
    folder: KeyFolder,
    /// Absent after a failure, which may have left pages beyond the marks. Opening it again deletes those.
    keys: Option<KeyStore>,
    held: Option<Held>,
}

impl<D: Disk> Standby<D> {
    pub fn open(root: D, mut folder: KeyFolder) -> Result<Self> {
        folder.sizes.settings.has_outside_readers = true;
        let mut standby = Self { root, folder, keys: None, held: None };
        standby.keys()?;
        Ok(standby)
    }

    fn keys(&mut self) -> Result<KeyStore> {
        if let Some(keys) = &self.keys {
            return Ok(keys.clone());
        }
        let latest = Latest::load(&self.root)?;
        self.held = latest.as_ref().map(|latest| Held::of(&latest.backup));
        let image = latest.as_ref().map(|latest| &latest.backup.snapshot.image);
        let saved = image.zip(self.held.as_ref().map(|held| &held.marks));
        Ok(self.keys.insert(KeyStore::open(self.folder.clone(), saved, fastrand::u64(..))?).clone())
    }

    fn check_not_kept_apart(&self) -> Result<()> {
        if disk::read_if_present(&self.root, ANOTHER_HISTORY)?.is_some() { refused(KEPT_APART) } else { Ok(()) }
    }

    /// `None` until its first backup is whole.
    pub fn held(&self) -> Option<&Held> {
        self.held.as_ref()
    }

    /// What the next backup must continue.
    pub fn base(&mut self) -> Result<Option<Base>> {
        self.check_not_kept_apart()?;
        self.keys()?;
        Ok(self.held.as_ref().map(|held| held.marks.as_base()))
    }

    /// Stores a backup that continues [`Self::base`], durably. [`Error::Unusable`] means that it is of another history,
    /// or of a later release. After any error the directory holds this backup or the last.
    pub fn take(&mut self, from: impl Read) -> Result<()> {
        self.check_not_kept_apart()?;
        let keys = self.keys()?;
        let incoming = Incoming::start(from)?;
        let Header { marks, base } = incoming.header();
        if marks.set.is_provisional() {
            return Err(Error::Unavailable("the cluster has yet to apply its first entries"));
        }
        self.held.iter().try_for_each(|held| held.check_marks(marks))?;
        if *base != self.held.as_ref().map(|held| held.marks.extent()) {
            return refused("that backup does not continue this copy");
        }

        self.keys = None;
        let received = keys.expect(marks.clone())?;
        let latest = Latest::read(incoming, |span, bytes| received.receive(span, bytes))?;
        self.held.iter().try_for_each(|held| held.check_next(&latest.backup, &self.root))?;
        let next = Held::of(&latest.backup);
        if self.held.as_ref().is_none_or(|held| held.position != next.position) {
            let image = &latest.backup.snapshot.image;
            let Some(adopted) = keys.adopt(received, image)? else { return refused(GONE_BACK) };
            keys.save_with(image, adopted, |marks| latest.save(&self.root, marks))?;
            self.held = Some(next);
        }
        self.keys = Some(keys);
        Ok(())
    }

    /// Does a step of indexing, or of deleting what has expired. Returns false if none is left.
    pub fn tidy(&mut self) -> Result<bool> {
        self.keys()?.tidy_offline().inspect_err(|_| self.keys = None)
    }

    /// Checks some more pages, and returns all the damage that is known.
    pub fn scrub(&mut self) -> Result<Vec<Span>> {
        let keys = self.keys()?;
        for part in Part::ALL {
            keys.scrub(part)?;
        }
        keys.damage()
    }

    pub fn damage(&mut self) -> Result<Vec<Span>> {
        self.keys()?.damage()
    }

    /// Overwrites damaged pages with those of a whole backup, which it reads no further than it must.
    pub fn mend(&mut self, from: impl Read) -> Result<()> {
        let (keys, mut incoming) = (self.keys()?, Incoming::start(from)?);
        let marks = incoming.header().marks.clone();
        self.held.iter().try_for_each(|held| held.check_marks(&marks))?;
        let mut damage = keys.damage()?;
        while !damage.is_empty()
            && let Some((offered, bytes)) = incoming.next_pages()?
        {
            let layout = marks.of(offered.part).layout();
            for (page, bytes) in offered.pages.clone().zip(bytes.chunks(layout.page_bytes)) {
                let is_damaged = damage.iter().any(|span| span.part == offered.part && span.pages.contains(&page));
                if is_damaged && gavel_archive::count_stand_ins(layout, page, bytes) == 0 {
                    keys.repair(&Span { pages: page..page + 1, ..offered }, bytes)?;
                }
            }
            // A backup's pages come in order.
            damage.retain(|span| (span.part, span.pages.end) > (offered.part, offered.pages.end));
        }
        Ok(())
    }
}

/// A standby's directory, which this process alone may write for as long as the value lives.
pub struct StandbyDirectory {
    pub standby: Standby<Folder>,
    /// Each reader holds a shared lock on this folder.
    pages: File,
    _lock: File,
}

impl StandbyDirectory {
    /// Creates it if need be. It must be empty, or a standby's.
    pub fn lock(path: &Path) -> Result<Self> {
        gavel_folders::create(path)?;
        let lock = File::open(path)?;
        if !try_lock(&lock)? {
            return refused("it is in use by another process; stop that one, or choose another directory");
        }
        let names = fs::read_dir(path)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
        let has = |name: &str| names.iter().any(|found| found == name);
        if !has(PAGES) && names.iter().any(|name| name != "lost+found") {
            return refused("it is neither empty nor a standby's; choose another directory");
        }
        gavel_folders::create(&path.join(PAGES))?;
        let standby = Standby::open(Folder::new(path.into()), key_folder(path))?;
        Ok(Self { standby, pages: File::open(path.join(PAGES))?, _lock: lock })
    }

    /// Tidies while `has_time`. It does nothing beside a reader, which may need pages that have since expired.
    pub fn tidy(&mut self, has_time: impl Fn() -> bool) -> Result<()> {
        if !try_lock(&self.pages)? {
            return Ok(());
        }
        let mut step = self.standby.tidy();
        while matches!(step, Ok(true)) && has_time() {
            step = self.standby.tidy();
        }
        self.pages.unlock()?;
        step.map(drop)
    }
}

fn try_lock(file: &File) -> io::Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

fn key_folder(path: &Path) -> KeyFolder {
    let mut sizes = KeySizes::default();
    // A standby looks up no key.
    sizes.settings.filter_bytes = 0;
    KeyFolder { disk: Arc::new(gavel_archive::Folder(path.join(PAGES))), seal: Seal::default(), sizes }
}

/// The backup that a standby held when this was opened. It changes nothing, and the standby may be running.
pub struct StandbyCopy {
    pub held: Held,
    version: ClusterVersion,
    encoded_snapshot: Vec<u8>,
    folder: KeyFolder,
    _lock: Option<File>,
}

impl StandbyCopy {
    /// Also returns what the backup holds besides pages.
    pub fn open(path: &Path) -> Result<(Self, Backup)> {
        let lock = match File::open(path.join(PAGES)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return refused("it is not a standby's directory"),
            lock => lock?,
        };
        lock.lock_shared()?;
        let (copy, backup) = Self::read(&Folder::new(path.into()), key_folder(path))?;
        Ok((Self { _lock: Some(lock), ..copy }, backup))
    }

    /// The same on any disk, with no lock.
    pub fn read(root: &impl Disk, folder: KeyFolder) -> Result<(Self, Backup)> {
        let Some(Latest { version, mut backup, encoded_snapshot }) = Latest::load(root)? else {
            return refused("its standby has not finished a first copy");
        };
        let held = Held::of(&backup);
        backup.header = Some(Header { marks: held.marks.clone(), base: None });
        Ok((Self { held, version, encoded_snapshot, folder, _lock: None }, backup))
    }

    pub fn snapshot_bytes(&self) -> u64 {
        self.encoded_snapshot.len() as u64
    }

    /// Writes it as a backup file. With `since`, which must be this standby's earlier marks, that is an increment.
    pub fn write(&self, out: impl Write, since: Option<&Marks>) -> Result<()> {
        let marks = &self.held.marks;
        let header = Header { marks: marks.clone(), base: since.map(Marks::extent) };
        let mut writer = Writer::new(out, self.version, &header)?;
        for part in Part::ALL {
            let first = since.map_or(0, |since| since.of(part).pages().end);
            let spans = marks.of(part).runs(first).map(|pages| Span { set: marks.set, part, pages });
            for piece in spans.flat_map(|span| span.pieces()) {
                let pages = match self.folder.read_pages(marks, &piece) {
                    Err(Error::Unavailable(_)) => {
                        return damaged("a page of the standby's fails its checksum, or is missing");
                    }
                    pages => pages?,
                };
                writer.add(piece, pages)?;
            }
        }
        Ok(writer.finish_encoded(&self.encoded_snapshot, self.held.label.clone())?)
    }
}

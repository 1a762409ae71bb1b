//! A replica's data directory.
//!
//! ```text
//! identity        the version mark, the cluster, the replica and the seal that ties the files together, as text
//! founders        the names of the replicas, as of a founder's first start
//! not-alone       present if it must not found a group of one
//! indispensable   present while the other replicas are too few to rebuild this one
//! another-history present once it has been found not to be of the group's history; a person may delete it
//! generations     the newest that is known of each replica
//! log/            segments
//! snapshot        open work as of one entry
//! keys/           finished keys
//! scrubbed        how far the search for damage in the keys has got; safe to delete
//! damaged/        what was set aside each time damage or a torn write was found; see [`aside`]
//! ```

use std::{
    cell::Cell,
    fs::{self, File, TryLockError},
    hash::{BuildHasher, RandomState},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use gavel_core::{ClusterVersion, Snapshot, UnixMillis, consensus::Generations};

use crate::{
    Disk, Error, Folder, KeyFolder, KeySizes, KeyStore, Marks, Owner, Recovered, Result, Seal, Start, VersionMark,
    Witness, WitnessFile, WitnessPlace, aside, damaged,
    disk::{self, unless_absent},
    frame, generations,
    identity::{self, with_checksum},
    keys::format4,
    log::{self, Limits, Mark, Replay},
    place,
    recovery::{read_log, resume},
    snapshot,
    version_mark::Marked,
};

const FOUNDERS: &str = "founders";
const NOT_ALONE: &str = "not-alone";
const INDISPENSABLE: &str = "indispensable";
pub(crate) const ANOTHER_HISTORY: &str = "another-history";
pub(crate) const LOG: &str = "log";
pub(crate) const KEYS: &str = "keys";
/// Left by a replica that found damage while running, for its next start.
pub(crate) const DAMAGE_NOTE: &str = "damage-found";
/// The room that an upgrade needs besides its copies of the data: for new segments, and the index.
const UPGRADE_BYTES: u64 = 64 << 20;

/// A directory that this process has to itself for as long as the value lives.
pub struct DataDirectory {
    path: PathBuf,
    owner: Owner,
    seal: Seal,
    is_format4: Cell<bool>,
    marked: Arc<Mutex<Marked>>,
    pub key_sizes: KeySizes,
    /// The others have just shown that they can rebuild this replica, so what cannot be read may be taken for damage.
    pub is_spare: bool,
    _lock: File,
    witness_lock: Cell<Option<File>>,
}

pub struct Opened {
    pub recovered: Recovered<Folder, WitnessFile>,
    pub snapshot: Option<Snapshot>,
    pub keys: KeyStore,
    pub generations: Generations,
}

impl DataDirectory {
    /// Locks the directory, and creates it if need be. It must be empty or belong to `owner`.
    pub fn lock(path: &Path, owner: Owner) -> Result<Self> {
        gavel_folders::create(path)?;
        let lock = File::open(path)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                Error::Unusable("it is in use by another process; stop that one, or choose another directory".into())
            }
            TryLockError::Error(error) => error.into(),
        })?;
        let (seal, is_format4) = (Seal::new(fastrand::u32(..)), Cell::new(false));
        let mut directory = Self {
            path: path.to_owned(),
            owner,
            seal,
            is_format4,
            marked: Arc::default(),
            key_sizes: KeySizes::default(),
            is_spare: false,
            _lock: lock,
            witness_lock: Cell::default(),
        };
        directory.check_identity()?;
        Ok(directory)
    }

    /// Learns the seal. A directory that has none keeps the new one.
    fn check_identity(&mut self) -> Result<()> {
        let found = identity::mend(&disk::read_if_present(&self.root(), identity::NAME)?.unwrap_or_default());
        if found == self.owner.identity_in_format4() {
            self.is_format4.set(true);
            self.seal.inherited = self.checksums_of_files()?.into();
            return Ok(());
        }
        if !found.is_empty() || self.has_log() {
            let (seal, version) = self.owner.read(&found).map_err(Error::Unusable)?;
            self.seal = seal;
            self.version_mark().lock().version = version;
        }
        self.settle(identity::NAME, &self.owner.identity(&self.seal, self.version_mark().get()))?;
        // The directory itself may be new.
        Ok(Folder::new(self.path.join("..")).sync()?)
    }

    /// The checksum of the first frame of each file that a seal would cover.
    fn checksums_of_files(&self) -> Result<Vec<u32>> {
        let mut checksums = if self.has_log() { log::preamble_checksums(&self.log())? } else { Vec::new() };
        for name in [snapshot::NAME, generations::NAME].into_iter().filter(|name| self.path.join(name).exists()) {
            checksums.extend(frame::stated_checksum(&self.root().read(name, frame::HEADER_BYTES as u64)?));
        }
        Ok(checksums)
    }

    /// Claims a directory of format 4 for this format, so that the older release refuses it. Its log is read as
    /// it is, and replaced in the ordinary course.
    fn leave_format4(&self) -> Result<()> {
        let snapshot_bytes = fs::metadata(self.path.join(snapshot::NAME)).map_or(0, |file| file.len());
        let keys = self.path.join(KEYS);
        // Each check reads more than the last.
        self.check_room_for_upgrade(UPGRADE_BYTES + 2 * (snapshot_bytes + bytes_under(&keys)))?;
        // What is damaged will be set aside, and not converted.
        let unless_damaged = |bytes| if let Err(Error::Damaged(_)) = bytes { Ok(0) } else { bytes };
        // A job in the log can be in a snapshot, and then be staged and imported as a record, before any is deleted.
        let besides_keys = UPGRADE_BYTES + 2 * snapshot_bytes + 3 * unless_damaged(self.log_bytes_after_snapshot())?;
        self.check_room_for_upgrade(besides_keys + 2 * bytes_under(&keys))?;
        self.check_room_for_upgrade(besides_keys + 2 * unless_damaged(format4::uncompressed_bytes(&keys))?)?;
        tracing::info!("upgrading the data directory from format 4; earlier versions of gavel will refuse it");
        disk::replace(&self.root(), identity::NAME, self.owner.identity(&self.seal, ClusterVersion::FIRST).as_bytes())?;
        self.is_format4.set(false);
        Ok(())
    }

    fn log_bytes_after_snapshot(&self) -> Result<u64> {
        if !self.has_log() {
            return Ok(0);
        }
        let replay = self.read_log(None, snapshot::load(&self.root())?.0.as_ref())?;
        Ok(replay.and_then(|replay| replay.entries).iter().flatten().map(|entry| entry.bytes() as u64).sum())
    }

    fn check_room_for_upgrade(&self, needed: u64) -> Result<()> {
        let Some(free) = self.root().free_bytes().filter(|&free| free < needed) else { return Ok(()) };
        Err(Error::Unusable(format!(
            "upgrading it from format 4 needs at least {} MiB free on its disk, which has {}. Nothing has been changed; \
             make room, or start the version of gavel that wrote it",
            needed.div_ceil(1 << 20),
            free >> 20
        )))
    }

    /// Ties the directory to a group until its log has a roster. Under another list, majorities need not overlap.
    pub fn check_founders(&self, names: &[String]) -> Result<()> {
        if names.len() == 1 && self.path.join(NOT_ALONE).exists() {
            return Err(Error::Unusable(
                "it was formatted with a given --cluster, which may exist already, and --peers lists nobody else. To \
                 join that cluster, empty the directory, and start again without `gavel cluster init`. To found a \
                 cluster of one, empty it, and run that with --alone"
                    .into(),
            ));
        }
        let Some(other) = self.settle(FOUNDERS, &with_checksum(&format!("{}\n", names.join(","))))? else {
            return Ok(());
        };
        let recorded = other.lines().next().unwrap_or_default();
        Err(Error::Unusable(format!("its cluster's replicas are {recorded}; list exactly those in --peers")))
    }

    /// Makes sure that a file says what is expected, or returns what it says instead.
    fn settle(&self, name: &str, expected: &str) -> Result<Option<String>> {
        let found = disk::read_if_present(&self.root(), name)?.unwrap_or_default();
        let mended = identity::mend(&found);
        if !found.is_empty() && mended != expected {
            return Ok(Some(mended));
        }
        if found != expected.as_bytes() {
            disk::replace(&self.root(), name, expected.as_bytes())?;
        }
        Ok(None)
    }

    pub fn version_mark(&self) -> VersionMark {
        VersionMark { root: self.root(), owner: self.owner.clone(), marked: self.marked.clone() }
    }

    /// Where the snapshot is.
    pub fn root(&self) -> Folder {
        Folder { path: self.path.clone(), seal: self.seal.clone(), garbled: self.is_spare.then(Arc::default) }
    }

    pub fn log(&self) -> Folder {
        Folder { path: self.path.join(LOG), ..self.root() }
    }

    fn has_log(&self) -> bool {
        self.log().list().is_ok_and(|segments| !segments.is_empty())
    }

    fn create_log_folder(&self) -> Result<()> {
        fs::create_dir_all(self.log().path)?;
        Ok(self.root().sync()?)
    }

    /// Makes this a founding replica of a new cluster.
    pub fn format(&self) -> Result<()> {
        if self.is_format4.get() {
            return Err(crate::recovery::initialised_already());
        }
        self.create_log_folder()?;
        crate::format(self.log())
    }

    /// The same for a replica that founds one only with others, who would know if the cluster existed already.
    pub fn format_for_company(&self) -> Result<()> {
        let was_marked = self.path.join(NOT_ALONE).exists();
        disk::replace(&self.root(), NOT_ALONE, b"\n")?;
        let formatted = self.format();
        if formatted.is_err() && !was_marked {
            self.root().remove(NOT_ALONE)?;
        }
        formatted
    }

    /// The first step of a restore. Until the last, these keys must not pass for part of a later restore's history.
    pub fn create_keys(&self) -> Result<KeyStore> {
        self.note_damage("a restore into it did not finish; empty it, and restore again")?;
        self.open_keys(None, None)
    }

    fn key_folder(&self) -> KeyFolder {
        let disk = Arc::new(gavel_archive::Folder(self.path.join(KEYS)));
        KeyFolder { disk, seal: self.seal.clone(), sizes: self.key_sizes }
    }

    /// Opens the keys as of the snapshot. Those of format 4 are copied first, and deleted once the snapshot says so.
    fn open_keys(&self, snapshot: Option<&Snapshot>, marks: Option<&Marks>) -> Result<KeyStore> {
        let path = self.path.join(KEYS);
        gavel_folders::create(&path)?;
        let saved = snapshot.map(|snapshot| &snapshot.image).zip(marks);
        // The standard library seeds its hashers from the system's source of randomness.
        let keys = KeyStore::open(self.key_folder(), saved, RandomState::new().hash_one(()))?;
        if let Some(snapshot) = snapshot.filter(|_| marks.is_none()) {
            tracing::info!("copying the keys of format 4");
            format4::stage(&path, snapshot.image.position().index, &keys)?;
            keys.save_first(&self.root(), snapshot)?;
        }
        // A read error stops their import, and the replica. Only a start can ask whether the others would rebuild it.
        match marks.map_or(Ok(()), |_| keys.check_staged()) {
            Err(Error::Io(error)) if disk::is_bad_sector(&error) && self.is_spare => {
                return damaged("some keys of format 4 cannot be read");
            }
            Err(Error::Io(error)) if disk::is_bad_sector(&error) => {
                return Err(io::Error::other(disk::BadSector(path)).into());
            }
            checked => checked?,
        }
        format4::remove(&path)?;
        Ok(keys)
    }

    /// The last.
    pub fn format_from(&self, snapshot: &Snapshot, keys: &KeyStore) -> Result<()> {
        self.version_mark().keep_at_least(snapshot.image.version())?;
        keys.save_first(&self.root(), snapshot)?;
        while keys.tidy_offline()? {}
        self.format()?;
        note_indispensable(&self.root(), true)?;
        self.root().remove(DAMAGE_NOTE)?;
        Ok(self.root().sync()?)
    }

    /// Reads everything back. After [`Error::Damaged`], call [`DataDirectory::set_aside`] and try again.
    pub fn open(&self, witness: &WitnessPlace, limits: Limits, trust_disk: bool, wall: UnixMillis) -> Result<Opened> {
        if self.is_format4.get() {
            self.leave_format4()?;
        }
        if let Some(note) = disk::read_if_present(&self.root(), DAMAGE_NOTE)? {
            return Err(Error::Damaged(String::from_utf8_lossy(&note).into_owned()));
        }
        self.create_log_folder()?;
        let (snapshot, marks) = snapshot::load(&self.root())?;
        snapshot.iter().try_for_each(|snapshot| self.version_mark().keep_at_least(snapshot.image.version()))?;
        let generations = generations::load(&self.root())?;
        if snapshot.is_some() && marks.is_none() && !format4::is_in(&self.path.join(KEYS)) {
            return damaged("the keys of format 4 are missing");
        }
        marks.iter().try_for_each(|marks| self.key_folder().check(marks))?;
        let witness_path = witness.path.clone();
        // It names format 4 for good, so that a witness goes on vouching for its disk through an upgrade.
        let opened = witness.open(&self.owner.identity_in_format4(), &self.seal).and_then(|opened| {
            self.witness_lock.take();
            self.witness_lock.set(Some(WitnessFile::lock(&witness.path)?));
            Ok(opened)
        });
        let witness = opened.map_err(|error| {
            Error::Unusable(format!(
                "its witness {} cannot be opened: {error}; choose another with --witness",
                witness.path.display()
            ))
        })?;
        let is_new_drill = |it: &Snapshot| it.image.awaits_first_epoch() && it.image.identity().is_drill;
        if snapshot.as_ref().is_some_and(is_new_drill) && witness.is_of_another_directory() {
            let why = "it is a drill's, and its witness may be a live replica's; choose another with --witness";
            return Err(Error::Unusable(why.into()));
        }
        let start = Start { trust_disk, wall, place: Some(place::of(&self.log().path)?), generations };
        let witnessed = match witness.read() {
            Err(error) if disk::is_bad_sector(&error) && self.is_spare => Some(Mark::UNREADABLE),
            Err(error) if disk::is_bad_sector(&error) => {
                return Err(io::Error::other(disk::BadSector(witness_path)).into());
            }
            found => found?.map(|(mark, _)| mark),
        };
        let replay = self.read_log(witnessed, snapshot.as_ref())?;
        // This deletes the keys after the snapshot, so it waits until the log has proved able to finish them again.
        self.free_leftovers(marks.as_ref())?;
        let recovered = resume(replay, self.log(), witness, limits, snapshot.as_ref(), &start)?;
        self.set_cuts_aside()?;
        let keys = self.open_keys(snapshot.as_ref(), marks.as_ref())?;
        Ok(Opened { recovered, snapshot, keys, generations: start.generations.newest })
    }

    /// A read error may pass. So unless the replica is spare, this fails if one may have hidden anything that is needed.
    fn read_log(&self, witnessed: Option<Mark>, snapshot: Option<&Snapshot>) -> Result<Option<Replay>> {
        let log = Folder { garbled: Some(Arc::default()), ..self.log() };
        let replay = read_log(&log, witnessed, snapshot);
        let matters = |bad: &disk::BadSector| match &replay {
            Ok(Some(replay)) => replay.may_lack_part_of(&bad.0),
            _ => true,
        };
        match log.bad_sectors().into_iter().find(matters) {
            Some(bad) if !self.is_spare => Err(io::Error::other(bad).into()),
            _ => replay,
        }
    }

    /// Deletes what the last run had written towards its next snapshot, which may be what has filled the disk.
    fn free_leftovers(&self, marks: Option<&Marks>) -> Result<()> {
        unless_absent(self.root().remove(&disk::draft_of(snapshot::NAME)))?;
        if self.path.join(KEYS).exists() { self.key_folder().cut_back(marks) } else { Ok(()) }
    }

    /// Moves whatever recovery cut from the log to where a person will look for it.
    fn set_cuts_aside(&self) -> Result<()> {
        for (name, _) in self.log().list()?.iter().filter(|(name, _)| log::is_cut(name)) {
            let aside = aside::create_place(&self.root())?;
            fs::rename(self.log().path.join(name), aside.join(name))?;
            Folder::new(aside.clone()).sync()?;
            tracing::warn!(file = %aside.join(name).display(), "kept what was cut from the log");
        }
        Ok(())
    }

    /// Makes the next start treat the directory as damaged.
    pub fn note_damage(&self, what: &str) -> Result<()> {
        match disk::replace(&self.root(), DAMAGE_NOTE, what.as_bytes()) {
            // An empty file takes no room.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                Ok(disk::replace(&self.root(), DAMAGE_NOTE, &[])?)
            }
            noted => Ok(noted?),
        }
    }

    /// Empties the directory. The log goes first, and without it the replica knows that it is stale.
    pub fn set_aside(&self) -> Result<()> {
        let aside = aside::create_place(&self.root())?;
        for name in [LOG, snapshot::NAME, generations::NAME, KEYS, ANOTHER_HISTORY, DAMAGE_NOTE] {
            unless_absent(fs::rename(self.path.join(name), aside.join(name)))?;
            self.root().sync()?;
        }
        Ok(())
    }
}

/// The disk that a file or a folder takes. Files that vanish meanwhile count for nothing.
pub fn bytes_under(path: &Path) -> u64 {
    let Ok(metadata) = path.symlink_metadata() else { return 0 };
    if !metadata.is_dir() {
        return metadata.blocks() * 512;
    }
    fs::read_dir(path).into_iter().flatten().flatten().map(|entry| bytes_under(&entry.path())).sum()
}

/// Whether it has been formatted as a founder's, and no replica has run on it. Nothing is opened.
pub fn awaits_founding(data: &Path) -> bool {
    let has = |name| data.join(name).exists();
    has(LOG) && ![FOUNDERS, generations::NAME, snapshot::NAME].into_iter().any(has)
}

pub fn is_of_another_history(root: &Folder) -> bool {
    root.path.join(ANOTHER_HISTORY).exists()
}

/// The file is empty, so that a full disk can take it.
pub fn note_another_history(root: &Folder) -> Result<()> {
    Ok(disk::replace(root, ANOTHER_HISTORY, &[])?)
}

/// See [`note_indispensable`].
pub fn is_indispensable(root: &Folder) -> bool {
    root.path.join(INDISPENSABLE).exists()
}

/// Records whether the other replicas are too few to rebuild this one. The log knows too, but may be what is damaged.
pub fn note_indispensable(root: &Folder, is_indispensable: bool) -> Result<()> {
    match (root.path.join(INDISPENSABLE).exists(), is_indispensable) {
        (false, true) => disk::replace(root, INDISPENSABLE, b"\n")?,
        (true, false) => root.remove(INDISPENSABLE).and_then(|()| root.sync())?,
        _ => {}
    }
    Ok(())
}

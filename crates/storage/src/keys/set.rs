//! A *set*: the archives that share one secret, and their files.

use std::{
    borrow::Borrow,
    collections::BTreeMap,
    io,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use gavel_archive::{Archive, Codec, Disk, DiskFile, Entry, Key, Layout, Maintainer, Mark, Settings, Writer};
use gavel_core::{Fingerprint, KeyId, Record, Secret};
use serde::{Deserialize, Serialize};

use super::{
    CATCHING_UP, KeyFolder, POISONED,
    attention::{Listed, Unresolved},
    codec::{Item, ItemCodec},
};
use crate::{Error, Result};

/// Whoever appends does the maintainer's work while more tables than this wait for it, which bounds their memory.
const MOST_UNWRITTEN_TABLES: usize = 6;
/// Syncing this often keeps one huge flush from holding up the log's syncs.
const SYNC_EVERY_BYTES: u64 = 4 << 20;
const FIRST_VERSION: u8 = 1;
/// What the names of all sets' files start with.
pub(super) const PREFIX: &str = "archive-";

/// One of a set's archives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    /// Records that expire, in nearly the order in which they do.
    Expiring,
    /// Untimed keys, failed and lost jobs, and their resolutions.
    Kept,
    /// The ids of the failed and lost jobs, so that listing them is no scan of every key.
    Listed,
    /// Pages of waiting jobs, each a block of a sparse archive.
    Shelf,
}

impl Part {
    pub const ALL: [Self; 4] = [Self::Expiring, Self::Kept, Self::Listed, Self::Shelf];
    pub(super) const WITH_RECORDS: [Self; 2] = [Self::Expiring, Self::Kept];

    fn name(self) -> &'static str {
        match self {
            Self::Expiring => "expiring",
            Self::Kept => "kept",
            Self::Listed => "listed",
            Self::Shelf => "shelf",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetId {
    pub(super) secret: Secret,
    /// Its secret was drawn by one replica, and its records are staged until the log has an archive format.
    pub(super) is_provisional: bool,
}

impl SetId {
    pub(crate) fn is_provisional(self) -> bool {
        self.is_provisional
    }

    pub(super) fn derive(self, purpose: &str, salt: u32) -> u64 {
        let material = [&self.secret.0.to_le_bytes()[..], &[self.is_provisional.into()], &salt.to_le_bytes()].concat();
        u64::from_le_bytes(*blake3::derive_key(purpose, &material).first_chunk().expect("a key has 32 bytes"))
    }

    /// What its files' names start with. The seal is in it, so no other directory's file is ever taken for one of them.
    pub(super) fn prefix(self, folder: &KeyFolder) -> String {
        format!("{PREFIX}{:012x}-", self.derive("gavel archive names", folder.seal.seed) >> 16)
    }

    pub(super) fn disk(self, part: Part, folder: &KeyFolder) -> impl Disk + use<> {
        Prefixed {
            disk: folder.disk.clone(),
            prefix: format!("{}{}-", self.prefix(folder), part.name()),
            is_provisional: self.is_provisional,
        }
    }
}

/// The finished keys and the shelf as of one entry: what a snapshot holds of them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Marks {
    pub set: SetId,
    pub(super) parts: [Mark; Part::ALL.len()],
}

impl Marks {
    pub(super) fn empty(set: SetId, folder: &KeyFolder) -> Self {
        let parts = Part::ALL.map(|part| {
            let layout = Layout { secret: set.derive("gavel archive checksums", part as u32), ..folder.sizes.layout };
            let empty = if part == Part::Shelf { Mark::sparse } else { Mark::empty };
            empty(layout, FIRST_VERSION).expect("the sizes are valid")
        });
        Self { set, parts }
    }

    pub fn of(&self, part: Part) -> &Mark {
        &self.parts[part as usize]
    }

    /// With expired keys whose files have yet to be deleted.
    pub fn keys(&self) -> u64 {
        Part::WITH_RECORDS.iter().map(|&part| self.of(part).record_count()).sum()
    }

    /// Equal on two replicas only if they have finished the same keys, and stored the same bytes.
    pub fn digest(&self) -> String {
        blake3::hash(self.parts.each_ref().map(|mark| mark.digest().to_le_bytes()).as_flattened()).to_string()
    }

    pub(super) fn cut_back(&self, folder: &KeyFolder) -> Result<()> {
        let cut = |part| gavel_archive::cut_back(Arc::new(self.set.disk(part, folder)), self.of(part));
        Part::ALL.into_iter().try_for_each(cut).map_err(of_own_files)
    }

    pub(super) fn has_files(&self, folder: &KeyFolder) -> Result<bool> {
        for part in Part::ALL {
            if !gavel_archive::has_segments(&self.set.disk(part, folder), self.of(part))? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

pub(super) struct Member {
    pub(super) archive: Archive<ItemCodec>,
    writer: Mutex<Writer<ItemCodec>>,
    maintainer: Mutex<Maintainer>,
    synced_bytes: AtomicU64,
}

impl Member {
    pub(super) fn writer(&self) -> MutexGuard<'_, Writer<ItemCodec>> {
        self.writer.lock().expect(POISONED)
    }

    pub(super) fn maintainer(&self) -> MutexGuard<'_, Maintainer> {
        self.maintainer.lock().expect(POISONED)
    }
}

pub(super) struct Set {
    pub(super) id: SetId,
    members: Vec<Member>,
    /// The pages that have failed their checksums, each with whether every peer has been asked for it in vain.
    pub(super) damage: Mutex<BTreeMap<(Part, u64), bool>>,
    /// Whether `damage` has all that was in the pages at the start.
    pub(super) is_searched: AtomicBool,
    pub(super) unresolved: Mutex<Unresolved>,
}

impl From<gavel_archive::Error> for Error {
    fn from(error: gavel_archive::Error) -> Self {
        use gavel_archive::Error::*;
        match error {
            Io(error) => Self::Io(error),
            Stopped => Self::Io(io::Error::other(error)),
            Damaged { .. } => Self::Unavailable("a block of this replica's keys is damaged, and awaits a good copy"),
            Indexing => Self::Unavailable("this replica is rebuilding its index of keys"),
            OutOfRange { .. } | Freed { .. } | Diverged { .. } | UnknownVersion { .. } | Invalid(_) => {
                Self::Unusable(error.to_string())
            }
        }
    }
}

/// A directory's own pages that belong to another history are damage.
fn of_own_files(error: gavel_archive::Error) -> Error {
    match error {
        gavel_archive::Error::Diverged { .. } => Error::Damaged(error.to_string()),
        error => error.into(),
    }
}

/// An id's first seven bytes are its time, or else more hash than is promised.
pub(super) fn key_of(id: KeyId) -> Key {
    Key { digest: *id.0.last_chunk().expect("an id is longer than a digest"), time: id.time().map(|time| time.0) }
}

pub(super) type Step = fn(&mut Maintainer) -> gavel_archive::Result<bool>;

impl Set {
    /// Cuts the set's files back to the marks.
    pub(super) fn open(marks: &Marks, folder: &KeyFolder) -> Result<Self> {
        let open = |part| {
            let settings = folder.sizes.settings;
            let flat = Settings::expiring();
            let settings = match part {
                Part::Kept | Part::Shelf => settings,
                Part::Expiring | Part::Listed => Settings {
                    filter_bytes: flat.filter_bytes.min(settings.filter_bytes),
                    run_pages: flat.run_pages.min(settings.run_pages),
                    ..settings
                },
            };
            let (archive, writer, maintainer) =
                gavel_archive::open(Arc::new(marks.set.disk(part, folder)), settings, marks.of(part))?;
            let synced_bytes = archive.written_bytes().into();
            Ok(Member { archive, writer: writer.into(), maintainer: maintainer.into(), synced_bytes })
        };
        let members = Part::ALL.into_iter().map(open).collect::<gavel_archive::Result<_>>();
        let members = members.map_err(of_own_files)?;
        Ok(Self {
            id: marks.set,
            members,
            damage: Mutex::default(),
            is_searched: false.into(),
            unresolved: Mutex::default(),
        })
    }

    pub(super) fn of(&self, part: Part) -> &Member {
        &self.members[part as usize]
    }

    pub(super) fn note_damage(&self, part: Part, page: u64) {
        self.damage.lock().expect(POISONED).entry((part, page)).or_default();
    }

    pub(super) fn is_unrepaired(&self, part: Part, page: u64) -> bool {
        self.damage.lock().expect(POISONED).get(&(part, page)) == Some(&true)
    }

    /// Passes on the result of a read, and notes any damage that it has met, to be repaired.
    pub(super) fn checked<T>(&self, part: Part, result: gavel_archive::Result<T>) -> Result<T> {
        use gavel_archive::Error::{Damaged, OutOfRange};
        match result {
            Err(Damaged { page }) if self.is_unrepaired(part, page) => {
                return Err(Error::Unavailable(crate::UNREPAIRED));
            }
            Err(Damaged { page }) => self.note_damage(part, page),
            // The pages are yet to be written, or a fetched snapshot has passed over them.
            Err(OutOfRange { .. }) => return Err(CATCHING_UP),
            _ => {}
        }
        Ok(result?)
    }

    pub(super) fn get(&self, id: KeyId) -> Result<Option<Record>> {
        for part in Part::WITH_RECORDS {
            if let Some(item) = self.checked(part, self.of(part).archive.get(key_of(id)))? {
                return Ok(Some(self.record_in(item)));
            }
        }
        Ok(None)
    }

    pub(super) fn record_in(&self, item: Item) -> Record {
        match item {
            Item::Finished { tag, record } => {
                Record { fingerprint: Fingerprint::of_tag(tag, self.id.secret), ..record }
            }
            Item::Staged(_, record) => record,
            Item::Listed(_) => unreachable!("listed jobs have an archive of their own"),
        }
    }

    pub(super) fn append(&self, records: impl Iterator<Item = (KeyId, impl Borrow<Record>)>) -> Result<()> {
        let mut listed = Vec::new();
        self.append_records(records, &mut listed)?;
        self.append_listed(&listed)
    }

    /// Adds the failed and lost jobs among them to `listed`, which the caller appends in the order of finishing.
    pub(super) fn append_records<R: Borrow<Record>>(
        &self,
        records: impl Iterator<Item = (KeyId, R)>,
        listed: &mut Vec<Listed>,
    ) -> Result<()> {
        /// Few enough to stay in the processor's cache.
        const AT_ONCE: usize = 256;
        let mut batches = Part::WITH_RECORDS.map(|_| Vec::new());
        let encode = |codec: &mut ItemCodec, (id, record): &(KeyId, R), out: &mut Vec<u8>| match record.borrow() {
            record if self.id.is_provisional => codec.encode(&Item::Staged(*id, record.clone()), out),
            record => codec.put_record(record.fingerprint.tag(self.id.secret), record, out),
        };
        for (id, record) in records {
            listed.extend(Listed::of(id, record.borrow()));
            let expires = record.borrow().forgotten_at().filter(|_| !self.id.is_provisional).map(|time| time.0);
            let part = if expires.is_some() { Part::Expiring } else { Part::Kept };
            let batch = &mut batches[part as usize];
            batch.push(Entry { key: key_of(id), expires, record: (id, record) });
            if batch.len() == AT_ONCE {
                self.append_to(part, batch, encode)?;
                batch.clear();
            }
        }
        Part::WITH_RECORDS.into_iter().try_for_each(|part| self.append_to(part, &batches[part as usize], encode))
    }

    pub(super) fn append_listed(&self, listed: &[Listed]) -> Result<()> {
        let entry = |&listed: &Listed| Entry { key: key_of(listed.id), expires: None, record: Item::Listed(listed) };
        listed
            .chunks(256)
            .try_for_each(|some| self.append_to(Part::Listed, &Vec::from_iter(some.iter().map(entry)), Codec::encode))
    }

    fn append_to<R>(
        &self,
        part: Part,
        entries: &[Entry<R>],
        encode: impl Fn(&mut ItemCodec, &R, &mut Vec<u8>),
    ) -> Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        self.of(part).writer().append_with(entries, encode)?;
        self.limit_tables(part)
    }

    pub(super) fn limit_tables(&self, part: Part) -> Result<()> {
        while self.of(part).archive.unwritten_tables() > MOST_UNWRITTEN_TABLES {
            self.tidy(part, Maintainer::step)?;
        }
        Ok(())
    }

    /// Does a step of an archive's background work. Returns false if none is left that can be done.
    pub(super) fn tidy(&self, part: Part, step: Step) -> Result<bool> {
        let member = self.of(part);
        let end = member.archive.written_bytes();
        if end.saturating_sub(member.synced_bytes.load(Relaxed)) >= SYNC_EVERY_BYTES {
            member.synced_bytes.store(end, Relaxed);
            member.archive.sync()?;
        }
        let step = step(&mut member.maintainer());
        self.unless_damaged(part, step)
    }

    pub(super) fn warm_up(&self) -> Result<()> {
        Part::ALL.into_iter().try_for_each(|part| self.unless_damaged(part, self.of(part).maintainer().warm_up()))
    }

    /// Background work that meets damage goes on after the repair.
    fn unless_damaged<T: Default>(&self, part: Part, result: gavel_archive::Result<T>) -> Result<T> {
        match self.checked(part, result) {
            Err(Error::Unavailable(_)) => Ok(T::default()),
            result => result,
        }
    }

    pub(super) fn set_version(&self, version: u8) -> Result<()> {
        Ok(self.members.iter().try_for_each(|member| member.writer().set_version(version))?)
    }

    pub(super) fn sync(&self) -> Result<()> {
        Ok(self.members.iter().try_for_each(|member| member.archive.sync())?)
    }

    pub(super) fn save_index(&self, marks: &Marks) -> Result<()> {
        Part::ALL.into_iter().try_for_each(|part| match self.of(part).maintainer().save_index(marks.of(part)) {
            // The snapshot matters more, since it is what frees room.
            Err(gavel_archive::Error::Io(error)) if error.kind() == io::ErrorKind::StorageFull => Ok(()),
            saved => self.unless_damaged(part, saved),
        })
    }

    pub(super) fn marks(&self) -> Result<Marks> {
        let [expiring, kept, listed, shelf] = Part::ALL.map(|part| self.of(part).writer().mark());
        Ok(Marks { set: self.id, parts: [expiring?, kept?, listed?, shelf?] })
    }
}

/// The files in a folder whose names have one prefix.
struct Prefixed {
    disk: Arc<dyn Disk>,
    prefix: String,
    is_provisional: bool,
}

impl Prefixed {
    fn name(&self, name: &str) -> String {
        [&self.prefix, name].concat()
    }
}

impl Disk for Prefixed {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.disk.list()?.iter().filter_map(|name| name.strip_prefix(&self.prefix)).map(Into::into).collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.disk.open(&self.name(name))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.disk.create(&self.name(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(&self.name(from), &self.name(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(&self.name(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }

    fn free_bytes(&self) -> Option<u64> {
        self.disk.free_bytes()
    }

    fn has_copies(&self) -> bool {
        !self.is_provisional
    }
}

//! A replica's data directory.
//!
//! ```text
//! identity        the format, the cluster and the replica, as text
//! founders        the names of the replicas, as of a founder's first start
//! not-alone       present if it must not found a group of one
//! indispensable   present while the other replicas are too few to rebuild this one
//! generations     the newest that is known of each replica
//! log/            segments
//! snapshot        open work as of one entry
//! keys/           finished keys
//! damaged/        what was set aside each time damage or a torn write was found; safe to delete
//! ```

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
};

use gavel_core::{Index, Snapshot, UnixMillis, consensus::Generations};

use crate::{
    Disk, Error, FORMAT, Folder, KeyStore, Recovered, Result, WitnessFile, WitnessPlace, disk, generations,
    log::{self, Limits},
    recover, snapshot,
};

const IDENTITY: &str = "identity";
const FOUNDERS: &str = "founders";
const NOT_ALONE: &str = "not-alone";
const INDISPENSABLE: &str = "indispensable";
const LOG: &str = "log";
const KEYS: &str = "keys";
const SET_ASIDE: &str = "damaged";
/// Left by a replica that found damage while running, for its next start.
const DAMAGE_NOTE: &str = "damage-found";
/// The room that an upgrade needs besides its snapshots: for a new segment, and the keys that the old log finishes.
const UPGRADE_BYTES: u64 = 64 << 20;

/// Whose data it is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Owner {
    pub cluster: String,
    pub replica: String,
}

/// A directory that this process has to itself for as long as the value lives.
pub struct DataDirectory {
    path: PathBuf,
    owner: Owner,
    _lock: File,
}

pub struct Opened {
    pub recovered: Recovered<Folder, WitnessFile>,
    pub snapshot: Option<Snapshot>,
    pub keys: KeyStore,
    pub generations: Generations,
}

fn with_checksum(text: &str) -> String {
    format!("{text}checksum {:08x}\n", crc32fast::hash(text.as_bytes()))
}

fn identity_text(format: u32, owner: &Owner) -> String {
    with_checksum(&format!("format {format}\ncluster {}\nreplica {}\n", owner.cluster, owner.replica))
}

impl DataDirectory {
    /// Locks the directory, and creates it if need be. It must be empty or belong to `owner`.
    pub fn lock(path: &Path, owner: Owner) -> Result<Self> {
        fs::create_dir_all(path)?;
        let lock = File::open(path)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                Error::Unusable("it is in use by another process; stop that one, or choose another directory".into())
            }
            TryLockError::Error(error) => error.into(),
        })?;
        let directory = Self { path: path.to_owned(), owner, _lock: lock };
        directory.check_identity()?;
        Ok(directory)
    }

    fn check_identity(&self) -> Result<()> {
        if !self.is_format4()?
            && let Some(other) = self.settle(IDENTITY, &identity_text(FORMAT, &self.owner), !self.has_log())?
        {
            return Err(Error::Unusable(self.describe_stranger(&other)));
        }
        // The directory itself may be new.
        Ok(Folder(self.path.join("..")).sync()?)
    }

    fn is_format4(&self) -> Result<bool> {
        let found = disk::read_if_present(&self.root(), IDENTITY)?.unwrap_or_default();
        let expected = identity_text(gavel_format4::FORMAT, &self.owner);
        Ok(found.len() == expected.len() && differing_bits(&found, expected.as_bytes()) <= 1)
    }

    /// Claims a directory of format 4 for this format, so that the older release refuses it. Nothing else changes:
    /// its files are read as they are, and replaced in the ordinary course.
    fn leave_format4(&self) -> Result<()> {
        let snapshot_bytes = fs::metadata(self.path.join(snapshot::NAME)).map_or(0, |file| file.len());
        let needed = 2 * snapshot_bytes + UPGRADE_BYTES;
        if let Some(free) = self.root().free_bytes().filter(|&free| free < needed) {
            return Err(Error::Unusable(format!(
                "upgrading it from format 4 needs {} MiB free on its disk, which has {}. Nothing has been changed; make \
                 room, or start the version of gavel that wrote it",
                needed.div_ceil(1 << 20),
                free >> 20
            )));
        }
        tracing::info!("upgrading the data directory from format 4; earlier versions of gavel will refuse it");
        Ok(disk::replace(&self.root(), IDENTITY, identity_text(FORMAT, &self.owner).as_bytes())?)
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
        let Some(other) = self.settle(FOUNDERS, &with_checksum(&format!("{}\n", names.join(","))), true)? else {
            return Ok(());
        };
        let recorded = other.lines().next().unwrap_or_default();
        Err(Error::Unusable(format!("its cluster's replicas are {recorded}; list exactly those in --peers")))
    }

    /// See [`note_indispensable`].
    pub fn is_indispensable(&self) -> bool {
        self.path.join(INDISPENSABLE).exists()
    }

    /// Makes sure that a file says what is expected, or returns what it says instead.
    fn settle(&self, name: &str, expected: &str, may_create: bool) -> Result<Option<String>> {
        let found = disk::read_if_present(&self.root(), name)?.unwrap_or_default();
        // A file that means something else differs in its checksum as well, so one bit of difference is rot.
        let is_rotten = found.len() == expected.len() && differing_bits(&found, expected.as_bytes()) == 1;
        if is_rotten || (found.is_empty() && may_create) {
            disk::replace(&self.root(), name, expected.as_bytes())?;
        } else if found != expected.as_bytes() {
            return Ok(Some(String::from_utf8_lossy(&found).into_owned()));
        }
        Ok(None)
    }

    fn describe_stranger(&self, identity: &str) -> String {
        let field = |name: &str| identity.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        let Owner { cluster, replica } = &self.owner;
        match (field("format").and_then(|format| format.parse::<u32>().ok()), field("cluster"), field("replica")) {
            (Some(format), ..) if format > FORMAT => {
                format!("it is in format {format}, which is newer than this version's {FORMAT}; upgrade gavel")
            }
            (Some(format), ..) if format < gavel_format4::FORMAT => {
                format!("it is in format {format}, from before the first release; use the gavel that wrote it")
            }
            (_, Some(its_cluster), Some(its_replica)) if (its_cluster, its_replica) != (cluster, replica) => format!(
                "it belongs to replica {its_replica:?} of cluster {its_cluster:?}, not to {replica:?} of {cluster:?}; \
                 check --data, --name and --cluster"
            ),
            _ => "its identity file is missing or damaged; empty it, and the replica will be rebuilt from the others"
                .into(),
        }
    }

    /// Where the snapshot is.
    pub fn root(&self) -> Folder {
        Folder(self.path.clone())
    }

    pub fn log(&self) -> Folder {
        Folder(self.path.join(LOG))
    }

    fn has_log(&self) -> bool {
        self.log().list().is_ok_and(|segments| !segments.is_empty())
    }

    fn create_log_folder(&self) -> Result<()> {
        fs::create_dir_all(self.log().0)?;
        Ok(self.root().sync()?)
    }

    /// Makes this a founding replica of a new cluster.
    pub fn format(&self) -> Result<()> {
        if self.is_format4()? {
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
        KeyStore::open(&self.path.join(KEYS), Index(0))
    }

    /// The last.
    pub fn format_from(&self, snapshot: &Snapshot, keys: &KeyStore) -> Result<()> {
        keys.checkpoint(snapshot.image.position().index)?;
        snapshot::save(&self.root(), snapshot)?;
        self.format()?;
        note_indispensable(&self.root(), true)?;
        self.root().remove(DAMAGE_NOTE)?;
        Ok(self.root().sync()?)
    }

    /// Reads everything back. After [`Error::Damaged`], call [`DataDirectory::set_aside`] and try again.
    pub fn open(&self, witness: &WitnessPlace, limits: Limits, trust_disk: bool, wall: UnixMillis) -> Result<Opened> {
        if self.is_format4()? {
            self.leave_format4()?;
        }
        if let Some(note) = disk::read_if_present(&self.root(), DAMAGE_NOTE)? {
            return Err(Error::Damaged(String::from_utf8_lossy(&note).into_owned()));
        }
        self.create_log_folder()?;
        let snapshot = snapshot::load(&self.root())?;
        let generations = generations::load(&self.root())?;
        let index = snapshot.as_ref().map(|snapshot| snapshot.image.position().index);
        let keys = KeyStore::open(&self.path.join(KEYS), index.unwrap_or_default())?;
        // It names format 4 for good, so that a witness goes on vouching for its disk through an upgrade.
        let witness = witness.open(&identity_text(gavel_format4::FORMAT, &self.owner)).map_err(|error| {
            Error::Unusable(format!(
                "its witness {} cannot be opened: {error}; choose another with --witness",
                witness.path.display()
            ))
        })?;
        let recovered = recover(self.log(), witness, limits, snapshot.as_ref(), trust_disk, wall)?;
        self.set_cuts_aside()?;
        Ok(Opened { recovered, snapshot, keys, generations })
    }

    /// Moves whatever recovery cut from the log to where a person will look for it.
    fn set_cuts_aside(&self) -> Result<()> {
        for (name, _) in self.log().list()?.iter().filter(|(name, _)| log::is_cut(name)) {
            let aside = self.create_place_aside()?;
            fs::rename(self.log().0.join(name), aside.join(name))?;
            Folder(aside.clone()).sync()?;
            tracing::warn!(file = %aside.join(name).display(), "kept what was cut from the log");
        }
        Ok(())
    }

    fn create_place_aside(&self) -> Result<PathBuf> {
        let mut places = (1..).map(|nth: u32| self.path.join(SET_ASIDE).join(nth.to_string()));
        let aside = places.find(|place| !place.exists()).expect("the numbers do not run out");
        fs::create_dir_all(&aside)?;
        Folder(self.path.join(SET_ASIDE)).sync()?;
        self.root().sync()?;
        Ok(aside)
    }

    /// Makes the next start treat the directory as damaged.
    pub fn note_damage(&self, what: &str) -> Result<()> {
        Ok(disk::replace(&self.root(), DAMAGE_NOTE, what.as_bytes())?)
    }

    /// Empties the directory. The log goes first, and without it the replica knows that it is stale.
    pub fn set_aside(&self) -> Result<()> {
        let unless_absent =
            |done: io::Result<()>| done.or_else(|e| if e.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(e) });
        let aside = self.create_place_aside()?;
        for name in [LOG, snapshot::NAME, generations::NAME, KEYS, DAMAGE_NOTE] {
            unless_absent(fs::rename(self.path.join(name), aside.join(name)))?;
            self.root().sync()?;
        }
        Ok(())
    }
}

/// Records whether the other replicas are too few to rebuild this one. The log knows too, but may be what is damaged.
pub fn note_indispensable(root: &Folder, is_indispensable: bool) -> Result<()> {
    match (root.0.join(INDISPENSABLE).exists(), is_indispensable) {
        (false, true) => disk::replace(root, INDISPENSABLE, b"\n")?,
        (true, false) => root.remove(INDISPENSABLE).and_then(|()| root.sync())?,
        _ => {}
    }
    Ok(())
}

fn differing_bits(a: &[u8], b: &[u8]) -> u32 {
    a.iter().zip(b).map(|(a, b)| (a ^ b).count_ones()).sum()
}

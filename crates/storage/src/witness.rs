//! Evidence, kept outside the data directory, of how far the log had got.
//!
//! An old copy of a disk looks healthy from inside. The witness is updated after each sync and before any reply, so
//! a disk that reaches its mark holds everything that was acknowledged. Unless it is *lasting*, it is never synced,
//! and so is good for one boot of the machine only.
//!
//! The mark is followed by the seal of the directory that it is about. Release 0.2.0 neither writes nor reads that.
//! In a lasting witness the file's own place comes next, which 0.3.0 neither writes nor reads, and then a [`Proof`],
//! which 0.4.0 neither writes nor reads.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use gavel_core::consensus::Place;
use serde::{Deserialize, Serialize};

use crate::{Disk, Folder, Seal, frame, log::Mark, place};

/// More than the longest mark, seal, place and proof take with their frames.
const RECORD_BYTES: usize = 192;
/// A lasting witness moves to a new file this often, and at each start, at the cost of one more sync. So a backup that
/// is written over it, as by `cp` or `rsync --inplace`, names a place that it has left.
const MOVE_EVERY: Duration = Duration::from_secs(60);
/// Files' times move in ticks of up to 10 ms. No replica is stopped and restored this soon after a write.
const WRITTEN_WITHIN: Duration = Duration::from_millis(20);
const MOST_WRITES: usize = 8;

/// Shows that a lasting witness is the file that its replica wrote, where it wrote it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Proof {
    around: Place,
    /// The latest that the file's change time can be. No tool can set that, so a copy that is written over it is later.
    changed_by: Duration,
}

fn change_time(file: &File) -> io::Result<Duration> {
    let metadata = file.metadata()?;
    Ok(Duration::new(metadata.ctime().try_into().unwrap_or_default(), metadata.ctime_nsec() as u32))
}

pub trait Witness {
    /// The last mark recorded, unless a later one may have been lost.
    fn recall(&self) -> Option<Mark>;
    fn record(&mut self, mark: Mark) -> io::Result<()>;

    /// Whether that mark was not recorded for this directory, or a copy of it.
    fn is_of_another_directory(&self) -> bool {
        false
    }
}

/// For a log that acknowledges nothing.
pub(crate) struct NoWitness;

impl Witness for NoWitness {
    fn recall(&self) -> Option<Mark> {
        None
    }

    fn record(&mut self, _: Mark) -> io::Result<()> {
        Ok(())
    }
}

/// Where a replica keeps its witness.
pub struct WitnessPlace {
    pub path: PathBuf,
    /// It is synced with every write, and so outlives a reboot. It must never be set back together with the log.
    pub is_lasting: bool,
}

impl WitnessPlace {
    pub(crate) fn open(&self, subject: &str, seal: &Seal) -> io::Result<WitnessFile> {
        let witness = WitnessFile { seal: seal.seed, ..WitnessFile::open(&self.path, subject)? };
        if !self.is_lasting {
            return Ok(witness);
        }
        Folder::new(std::path::absolute(&self.path)?.with_file_name(".")).sync()?;
        let lasts_at = Some(place::of_file(&witness.file)?);
        // A link or a device must not be replaced.
        let next_move = witness.file.metadata()?.is_file().then_some((fs::canonicalize(&self.path)?, Instant::now()));
        let around = place::around(&witness.file)?;
        let witness = WitnessFile { seed: crc32fast::hash(subject.as_bytes()), lasts_at, around, next_move, ..witness };
        if witness.file.metadata()?.len() > 0 && matches!(witness.read(), Ok(None)) {
            tracing::warn!(
                "the lasting witness counts as none for this start: it is a copy, is on another disk or machine, or has \
                 been changed, as by chown, since this replica wrote it"
            );
        }
        Ok(witness)
    }
}

/// A witness in a small file, best kept in memory, as under `/dev/shm`.
#[derive(Debug)]
pub struct WitnessFile {
    file: File,
    /// Stands for the machine's boot and the replica, so that any other's record fails its checksum.
    seed: u32,
    seal: u32,
    /// The file's place, if the witness is lasting. A backup tool that restores the data may well restore this file too,
    /// and the copy must not vouch for the old disk.
    lasts_at: Option<Place>,
    around: Place,
    /// Its change time after the last write, and when that was. The file system's clock need not be this machine's.
    changed: Option<(Duration, Instant)>,
    /// Its path, and when a new file should take that.
    next_move: Option<(PathBuf, Instant)>,
}

impl WitnessFile {
    /// `subject` names the cluster and the replica.
    pub fn open(path: &Path, subject: &str) -> io::Result<Self> {
        let machine_boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let file = Self::create(path)?;
        let seed = crc32fast::hash(format!("{machine_boot}{subject}").as_bytes());
        Ok(Self { file, seed, seal: 0, lasts_at: None, around: Place(0), changed: None, next_move: None })
    }

    pub(crate) fn create(path: &Path) -> io::Result<File> {
        if let Some(parent) = path.parent() {
            fs::create_dir_all(parent)?;
        }
        File::options().read(true).write(true).create(true).truncate(false).open(path)
    }

    /// Keeps other replicas from it for as long as the result lives.
    pub(crate) fn lock(path: &Path) -> io::Result<File> {
        let file = File::open(path)?;
        file.try_lock().map(|()| file).map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another replica is using it"),
            TryLockError::Error(error) => error,
        })
    }

    pub(crate) fn read(&self) -> io::Result<Option<(Mark, Option<u32>)>> {
        let mut bytes = [0; RECORD_BYTES];
        let length = self.file.read_at(&mut bytes, 0)?;
        let mut rest = &bytes[..length];
        let Some((mark, checksum)) = frame::take(&mut rest, self.seed) else { return Ok(None) };
        let Some((seal, checksum)) = frame::take(&mut rest, checksum) else { return Ok(Some((mark, None))) };
        let Some((place, checksum)) = frame::take(&mut rest, checksum) else { return Ok(Some((mark, Some(seal)))) };
        let changed = change_time(&self.file)?;
        let is_disproved = |(proof, _): (Proof, _)| proof.around != self.around || changed > proof.changed_by;
        let is_copy = Some(place) != self.lasts_at || frame::take(&mut rest, checksum).is_some_and(is_disproved);
        Ok((!is_copy).then_some((mark, Some(seal))))
    }

    /// Does not sync. Returns what [`Self::changed`] becomes.
    fn write(&self, file: &File, place: Option<Place>, mark: Mark) -> io::Result<Option<(Duration, Instant)>> {
        let mut bytes = Vec::with_capacity(RECORD_BYTES);
        let checksum = frame::append(&mut bytes, self.seed, &mark);
        let checksum = frame::append(&mut bytes, checksum, &self.seal);
        let Some(place) = place else { return file.write_all_at(&bytes, 0).map(|()| None) };

        let checksum = frame::append(&mut bytes, checksum, &place);
        let mut changed = self.changed.map_or_else(|| change_time(file).map(|time| (time, Instant::now())), Ok)?;
        // It is written again if the thread was held up, or the clock has jumped. A write that is always slow, as over a
        // network, leaves a witness that counts as none.
        for _ in 0..MOST_WRITES {
            let proof = Proof { around: self.around, changed_by: changed.0 + changed.1.elapsed() + WRITTEN_WITHIN };
            let mut record = bytes.clone();
            frame::append(&mut record, checksum, &proof);
            file.write_all_at(&record, 0)?;
            changed = (change_time(file)?, Instant::now());
            if changed.0 <= proof.changed_by {
                break;
            }
        }
        Ok(Some(changed))
    }

    /// Puts a new file with this mark at `path`. After an error, the old one is still there.
    fn move_to_new_file(&mut self, path: &Path, mark: Mark) -> io::Result<()> {
        let mut draft = path.as_os_str().to_owned();
        draft.push(".draft");
        // One that a crash or a backup has left may have been the witness before.
        _ = fs::remove_file(&draft);
        let file = File::options().read(true).write(true).create_new(true).open(&draft)?;
        file.try_lock()?;
        let place = Some(place::of_file(&file)?);
        self.changed = self.write(&file, place, mark)?;
        file.sync_data()?;
        // The sync may have been slow, and renaming a file counts as a change.
        self.changed = self.write(&file, place, mark)?;
        fs::rename(&draft, path)?;
        (self.file, self.lasts_at) = (file, place);
        Ok(())
    }
}

impl Witness for WitnessFile {
    fn recall(&self) -> Option<Mark> {
        self.read().map_or(Some(Mark::UNREADABLE), |found| found.map(|(mark, _)| mark))
    }

    fn is_of_another_directory(&self) -> bool {
        matches!(self.read(), Ok(Some((_, seal))) if seal != Some(self.seal))
    }

    fn record(&mut self, mark: Mark) -> io::Result<()> {
        let mut has_moved_in = None;
        if let Some((path, _)) = self.next_move.take_if(|(_, at)| Instant::now() >= *at) {
            self.next_move = Some((path.clone(), Instant::now() + MOVE_EVERY));
            match self.move_to_new_file(&path, mark) {
                Ok(()) => has_moved_in = Some(Folder::new(path.with_file_name("."))),
                // A full disk, for one, must not stop the replica.
                Err(error) => tracing::warn!(%error, "the witness cannot move to a new file"),
            }
        }
        self.changed = self.write(&self.file, self.lasts_at, mark)?;
        self.lasts_at.map_or(Ok(()), |_| self.file.sync_data())?;
        has_moved_in.map_or(Ok(()), |folder| folder.sync())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `/dev/null` takes every write, and fails every sync.
    #[test]
    fn a_mark_is_synced_only_if_the_witness_is_lasting_and_a_failure_is_reported() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("witness");
        std::os::unix::fs::symlink("/dev/null", &path).unwrap();
        let record = |is_lasting| {
            let mut witness =
                WitnessPlace { path: path.clone(), is_lasting }.open("replica", &Seal::default()).unwrap();
            witness.record(Mark::default())
        };
        assert!(record(false).is_ok() && record(true).is_err());
    }

    #[test]
    fn a_copy_of_a_lasting_witness_vouches_for_nothing_but_one_in_a_renamed_folder_does() {
        let directory = tempfile::tempdir().unwrap();
        let path = |name| directory.path().join(name);
        let open = |name| WitnessPlace { path: path(name), is_lasting: true }.open("a", &Seal::default()).unwrap();
        open("first/witness").record(Mark::default()).unwrap();
        fs::copy(path("first/witness"), path("copy")).unwrap();
        fs::rename(path("first"), path("renamed")).unwrap();
        assert_eq!([open("copy").recall(), open("renamed/witness").recall()], [None, Some(Mark::default())]);

        open("copy").record(Mark::default()).unwrap();
        assert_eq!(open("copy").recall(), Some(Mark::default()), "it is a witness again once it has been written");
    }

    #[test]
    fn a_backup_that_is_written_over_a_lasting_witness_vouches_for_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let (path, link) = (directory.path().join("witness"), directory.path().join("link"));
        std::os::unix::fs::symlink(&path, &link).unwrap();
        let open = || WitnessPlace { path: link.clone(), is_lasting: true }.open("a", &Seal::default()).unwrap();
        for has_restarted in [true, false] {
            let mut witness = open();
            witness.record(Mark::default()).unwrap();
            let backup = fs::read(&path).unwrap();
            if has_restarted {
                witness = open();
            } else {
                witness.next_move.as_mut().unwrap().1 = Instant::now();
            }
            witness.record(Mark::default()).unwrap();
            assert!(link.is_symlink() && WitnessFile::lock(&link).is_err());
            assert_eq!(open().recall(), Some(Mark::default()));
            fs::write(&path, backup).unwrap();
            assert_eq!(open().recall(), None);
        }
    }

    #[test]
    fn a_copy_from_the_last_minute_that_is_written_over_a_lasting_witness_vouches_for_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let place = WitnessPlace { path: directory.path().join("witness"), is_lasting: true };
        let mut witness = place.open("a", &Seal::default()).unwrap();
        witness.record(Mark::default()).unwrap();
        let (backup, (written, _)) = (fs::read(&place.path).unwrap(), witness.changed.unwrap());
        // The replica goes on for longer than a write can take.
        while witness.changed.unwrap().0 < written + 50 * WRITTEN_WITHIN {
            witness.record(Mark::default()).unwrap();
            assert_eq!(witness.recall(), Some(Mark::default()));
        }
        fs::write(&place.path, backup).unwrap();
        assert_eq!(place.open("a", &Seal::default()).unwrap().recall(), None);
    }

    #[test]
    fn a_lasting_witness_in_an_image_of_its_disk_vouches_for_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let place = WitnessPlace { path: directory.path().join("witness"), is_lasting: true };
        let mut elsewhere = place.open("a", &Seal::default()).unwrap();
        elsewhere.around.0 ^= 1;
        elsewhere.record(Mark::default()).unwrap();
        assert_eq!(elsewhere.recall(), Some(Mark::default()));
        assert_eq!(place.open("a", &Seal::default()).unwrap().recall(), None);
    }

    #[test]
    fn a_lasting_witness_that_cannot_move_is_written_where_it_is() {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir(directory.path().join("witness.draft")).unwrap();
        let place = WitnessPlace { path: directory.path().join("witness"), is_lasting: true };
        place.open("a", &Seal::default()).unwrap().record(Mark::default()).unwrap();
        assert_eq!(place.open("a", &Seal::default()).unwrap().recall(), Some(Mark::default()));
    }

    /// No test can reboot, so this writes the file as each kind of run would have.
    #[test]
    fn a_mark_is_tied_to_its_replica_and_unless_it_is_lasting_to_this_boot() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let is_recalled = |is_lasting, written_as: &str| {
            let mut bytes = Vec::new();
            frame::append(&mut bytes, crc32fast::hash(written_as.as_bytes()), &Mark::default());
            fs::write(&path, bytes).unwrap();
            WitnessPlace { path: path.to_path_buf(), is_lasting }
                .open("a", &Seal::default())
                .unwrap()
                .recall()
                .is_some()
        };
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
        let writers = ["a", "b", &format!("{boot}a"), &format!("{boot}b")];
        assert_eq!(writers.map(|writer| is_recalled(true, writer)), [true, false, false, false]);
        assert_eq!(writers.map(|writer| is_recalled(false, writer)), [false, false, true, false]);
    }
}

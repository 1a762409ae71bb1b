//! Reads and checks backups, of which each may continue the one before.

use std::{
    fs::File,
    io::{self, BufReader, BufWriter},
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, ensure};
use gavel_core::{
    Continuity, History, UnixMillis,
    consensus::Member,
    state::{Restoration, State},
};
use gavel_storage::{
    Marks,
    backup::{self, Backup, Destination, Label},
    standby::StandbyCopy,
};
use serde::Serialize;

/// What a backup holds, or what restoring one has made of it.
#[derive(Serialize)]
pub struct Contents {
    pub cluster: String,
    /// The time of its last entry.
    pub time_ms: u64,
    /// It holds all that was acknowledged before it was taken.
    pub complete: bool,
    /// It can be restored only after the earlier backups that it continues.
    pub incremental: bool,
    /// It is a drill's, and cannot take the live cluster's place.
    pub drill: bool,
    /// A clock other than the replicas' dates it. Otherwise nothing shows that its delayed jobs have not run.
    pub has_second_clock: bool,
    pub keys: u64,
    /// Pages of finished keys or shelved jobs that it lacks, because no replica had them intact.
    pub damaged_pages: u64,
    pub open_transactions: usize,
    pub open_jobs: usize,
    pub shards: usize,
    pub transactions_in_doubt: usize,
    pub lost_jobs: u64,
    /// Delayed jobs that wait for the cluster to be reopened, in memory or on the shelf.
    pub held_jobs: usize,
    /// Those of the open jobs that are on the shelf. A restore judges them only as they are read back.
    pub shelved_jobs: usize,
    #[serde(skip)]
    pub(super) replicas: Vec<Member>,
}

impl Contents {
    pub(super) fn of(Backup { header, label, snapshot, keys, damaged_pages, .. }: Backup) -> Self {
        let by_clients = snapshot.image.time_by_clients();
        let state = State::restore(snapshot.image);
        let has_second_clock = has_second_clock(&label, by_clients, state.wall());
        Self {
            cluster: label.cluster,
            time_ms: state.wall().0,
            complete: label.is_complete,
            incremental: header.is_some_and(|header| header.base.is_some()),
            drill: state.identity().is_drill,
            has_second_clock,
            keys,
            damaged_pages,
            open_transactions: state.open_transactions(),
            open_jobs: state.open_jobs(),
            shards: state.shard_count(),
            transactions_in_doubt: state.doubts().len(),
            lost_jobs: 0,
            held_jobs: state.jobs_held_by_restore(),
            shelved_jobs: state.shelved_jobs(),
            replicas: state.members().cloned().collect(),
        }
    }
}

/// Whether the machine that took a backup has dated it, or else the cluster's clients. Their time stands still in an
/// outage, until the next timed key, and then dates nothing.
fn has_second_clock(label: &Label, by_clients: Option<UnixMillis>, by_replicas: UnixMillis) -> bool {
    let agrees = |time| by_replicas.since(time) <= Restoration::CLOCK_TOLERANCE;
    label.time_by_caller.is_some() || by_clients.is_some_and(agrees)
}

fn read(path: &Path, into: Option<Destination>) -> anyhow::Result<Backup> {
    let read = || backup::read(BufReader::new(File::open(path)?), into);
    read().with_context(|| format!("cannot use the backup {}", path.display()))
}

/// A sound backup, which another is to continue.
pub struct Base {
    path: PathBuf,
    marks: Marks,
    history: History,
    is_drill: bool,
}

impl Base {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let backup = read(path, None)?;
        // Nothing in a later backup would show that its chain lacks them.
        ensure!(
            backup.damaged_pages == 0,
            "{} lacks {} damaged pages, so no backup can continue it; take a whole one, or continue a sound one",
            path.display(),
            backup.damaged_pages
        );
        Self::of(path, &backup)
    }

    fn of(path: &Path, Backup { header, snapshot, .. }: &Backup) -> anyhow::Result<Self> {
        let in_format4 =
            || format!("{} is in format 4, which no backup can continue; take a whole one", path.display());
        let marks = header.as_ref().with_context(in_format4)?.marks.clone();
        let (history, is_drill) = (snapshot.image.history(), snapshot.image.identity().is_drill);
        Ok(Self { path: path.into(), marks, history, is_drill })
    }

    /// What a replica must be told for a backup that continues this one.
    pub fn request(&self) -> Vec<u8> {
        postcard::to_stdvec(&self.marks.as_base()).expect("numbers always encode")
    }

    fn check_next(&self, path: &Path, backup: &Backup, trust_chain: bool) -> anyhow::Result<()> {
        let Backup { header, snapshot, .. } = backup;
        let (next, earlier) = (path.display(), self.path.display());
        ensure!(
            header.as_ref().is_some_and(|header| header.base == Some(self.marks.extent())),
            "{next} was not made with --since {earlier}; give every backup of one chain, oldest first"
        );
        let continuity = snapshot.image.history().continues(&self.history);
        ensure!(
            continuity != Continuity::Diverges && !backup.contradicts(&self.marks),
            "the cluster has gone back in time since {earlier} was taken, so no backup can continue that; take a whole one, \
             or use the chain only as far as that file"
        );
        ensure!(snapshot.image.identity().is_drill == self.is_drill, "only one of {earlier} and {next} is a drill's");
        ensure!(
            snapshot.image.position().index >= self.history.last(),
            "{next} is older than {earlier}, and cannot continue it; give the oldest first, and take each from a \
             replica that has caught up"
        );
        ensure!(
            continuity == Continuity::Continues || trust_chain,
            "{next} remembers no leader that {earlier} does, so nothing shows that they are of one history; take a whole \
             backup. To verify or restore them if you know that the cluster has not gone back to old disks in between, \
             give --trust-chain"
        );
        Ok(())
    }
}

/// Reads a whole backup, and those that continue it, as if they were one.
pub(super) fn read_chain(paths: &[PathBuf], trust_chain: bool, into: Option<Destination>) -> anyhow::Result<Backup> {
    let mut chain = read(&paths[0], into)?;
    ensure!(
        chain.header.as_ref().is_none_or(|header| header.base.is_none()),
        "{} was made with --since; give the whole backup first, and then each that followed",
        paths[0].display()
    );
    for (earlier, path) in paths.iter().zip(&paths[1..]) {
        let (base, spans, damaged_pages) = (Base::of(earlier, &chain)?, chain.spans, chain.damaged_pages);
        chain = read(path, into)?;
        base.check_next(path, &chain, trust_chain)?;
        chain.spans.splice(..0, spans);
        chain.damaged_pages += damaged_pages;
    }
    if let Some(header) = &mut chain.header {
        ensure!(header.marks.is_covered_by(&chain.spans), "the last backup needs pages that none of these has");
        header.base = None;
    }
    Ok(chain)
}

/// Reads a standby's copy as the whole backup that it would export.
pub(super) fn read_standby(copy: &StandbyCopy, into: Option<Destination>) -> anyhow::Result<Backup> {
    let (from, to) = io::pipe()?;
    let (read, written) = thread::scope(|scope| {
        let writer = scope.spawn(|| copy.write(BufWriter::new(to), None));
        (backup::read(BufReader::new(from), into), writer.join().expect("writing does not panic"))
    });
    // Whichever end has failed first, the other only finds the pipe closed.
    match written {
        Err(gavel_storage::Error::Io(error)) if error.kind() == io::ErrorKind::BrokenPipe => {}
        written => written.context("cannot read the standby's copy")?,
    }
    Ok(read?)
}

/// Reads all that a restore would, and rebuilds the state.
pub fn verify_backup(paths: &[PathBuf], trust_chain: bool) -> anyhow::Result<Contents> {
    read_chain(paths, trust_chain, None).map(Contents::of)
}

/// The same for a standby's copy.
pub fn verify_standby(path: &Path) -> anyhow::Result<Contents> {
    read_standby(&open_standby(path)?.0, None).map(Contents::of)
}

pub(super) fn open_standby(path: &Path) -> anyhow::Result<(StandbyCopy, Backup)> {
    StandbyCopy::open(path).with_context(|| format!("cannot use the standby's directory {}", path.display()))
}

/// The same for one backup, of whose chain only the `base` is at hand.
pub fn verify_increment(path: &Path, base: &Base) -> anyhow::Result<Contents> {
    let backup = read(path, None)?;
    base.check_next(path, &backup, false)?;
    Ok(Contents::of(backup))
}

#[cfg(test)]
mod tests {
    use gavel_core::{
        BootId, EPOCH_HISTORY, Entry, Epoch, LogTime, Position, Snapshot,
        state::{Batch, Directive},
    };
    use gavel_storage::{
        DataDirectory, Owner,
        backup::{Header, Writer},
    };

    use super::*;

    /// A chain of two backups with no keys, each of a log with these leaders.
    fn verify(leaders: [&[&str]; 2], trust_chain: bool) -> Result<(), String> {
        let folder = tempfile::tempdir().unwrap();
        let owner = Owner { cluster: "shop".into(), replica: "a".into() };
        let keys = DataDirectory::lock(&folder.path().join("data"), owner).unwrap().create_keys().unwrap();
        let marks = keys.pin_current().unwrap().marks;
        let paths = ["whole", "increment"].map(|name| folder.path().join(name));
        for ((path, leaders), base) in paths.iter().zip(leaders).zip([None, Some(marks.extent())]) {
            let mut state = State::default();
            for (epoch, &leader) in (1..).map(Epoch).zip(leaders) {
                let directives = vec![Directive::Introduce(leader.into())];
                let batch = Batch { time: LogTime(1), wall: UnixMillis(1), directives, parcels: Vec::new() };
                for data in [Default::default(), batch.encode()] {
                    let position = Position { epoch, index: state.applied().next() };
                    state.apply(&Entry { position, data }, BootId(0), &mut Default::default());
                }
            }
            let snapshot = Snapshot { term: state.epoch(), image: state.image() };
            let label =
                Label { cluster: "shop".into(), is_complete: true, horizon: UnixMillis(0), time_by_caller: None };
            let header = Header { marks: marks.clone(), base };
            let writer = Writer::new(File::create(path).unwrap(), snapshot.image.version(), &header).unwrap();
            writer.finish(&snapshot, label).unwrap();
        }
        verify_backup(&paths, trust_chain).map(drop).map_err(|error| error.to_string())
    }

    #[test]
    fn a_chain_must_be_of_one_history_and_trust_stands_in_only_for_missing_evidence() {
        assert_eq!(verify([&["a"], &["a", "b"]], false), Ok(()));
        assert!(verify([&["a", "b"], &["a", "c", "b"]], true).unwrap_err().contains("gone back in time"));
        let many = ["a"; EPOCH_HISTORY + 1];
        assert!(verify([&["a"], &many], false).unwrap_err().contains("--trust-chain"));
        assert_eq!(verify([&["a"], &many], true), Ok(()));
    }
}

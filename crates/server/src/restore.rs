//! Checks a backup, and makes the first replica of a new group from one.

use std::{
    fs::{self, File},
    io::{self, BufReader},
    path::{Path, PathBuf},
    thread,
    time::Instant,
};

use anyhow::{Context, ensure};
use gavel_core::{
    Epoch, Snapshot,
    state::{RestorePlan, State},
};
use gavel_storage::{
    DataDirectory, Owner,
    backup::{self, Backup},
};
use serde::Serialize;

use crate::{
    config::{Peer, check_name, default_witness, listed_group},
    machine,
};

#[derive(clap::Args)]
#[group(skip)]
pub struct Restore {
    /// A file made by `gavel cluster backup`
    backup: PathBuf,

    /// An empty directory for the new group's first replica
    #[arg(long, value_name = "DIR")]
    data: PathBuf,

    /// That replica's name
    #[arg(long, value_parser = check_name)]
    name: String,

    /// Every replica of the new group, as for `gavel server`. The others start on empty directories
    #[arg(long, value_name = "NAME=HOST:PORT", value_delimiter = ',', required = true)]
    peers: Vec<Peer>,

    /// As for `gavel server`. One that is left from the lost cluster is deleted
    #[arg(long, value_name = "FILE")]
    witness: Option<PathBuf>,

    /// Run the backup's open jobs again if they allow retries, although they may have finished since. Otherwise they
    /// end as lost, for a person to retry
    #[arg(long)]
    rerun_jobs: bool,

    /// This machine's clock is right, although the backup's time is later
    #[arg(long)]
    trust_clock: bool,

    /// The last epoch of a cluster that was restored on a machine whose clock was fast, and is being discarded.
    /// Shards that have seen it refuse any lower one
    #[arg(long, value_name = "EPOCH", value_parser = clap::value_parser!(u64).range(..1 << 48))]
    epoch_above: Option<u64>,
}

/// What a backup holds, or what restoring one has made of it.
#[derive(Serialize)]
pub struct Contents {
    pub cluster: String,
    /// The time of its last entry.
    pub time_ms: u64,
    /// It holds all that was acknowledged before it was taken.
    pub complete: bool,
    pub keys: u64,
    pub open_transactions: usize,
    pub open_jobs: usize,
    pub shards: usize,
    pub transactions_in_doubt: usize,
    pub lost_jobs: u64,
}

impl Contents {
    fn of(Backup { label, snapshot, keys }: Backup) -> Self {
        let state = State::restore(snapshot.image);
        Self {
            cluster: label.cluster,
            time_ms: state.wall().0,
            complete: label.is_complete,
            keys,
            open_transactions: state.open_transactions(),
            open_jobs: state.open_jobs(),
            shards: state.shards().len(),
            transactions_in_doubt: state.doubts().len(),
            lost_jobs: 0,
        }
    }
}

fn open(path: &Path) -> io::Result<BufReader<File>> {
    File::open(path).map(BufReader::new)
}

/// Reads all of a backup, and rebuilds its state.
pub fn verify_backup(path: &Path) -> anyhow::Result<Contents> {
    let read = || backup::read(open(path)?, |_| Ok(()));
    read().map(Contents::of).with_context(|| format!("cannot use the backup {}", path.display()))
}

impl Restore {
    pub fn run(self) -> anyhow::Result<Contents> {
        let began = Instant::now();
        let (first, listed) = listed_group(&self.name, &self.peers)?;
        ensure!(listed.members.len() <= 7, "--peers lists {} replicas; list 7 at most", listed.members.len());
        let verified = verify_backup(&self.backup)?;
        let now = machine::wall_clock();
        ensure!(
            now.0 >= verified.time_ms || self.trust_clock,
            "this machine's clock is {} s behind the backup's time; set it or, if it is right and the lost cluster's \
             clocks were fast, give --trust-clock",
            (verified.time_ms - now.0).div_ceil(1000)
        );
        let is_empty =
            fs::read_dir(&self.data).map_or(true, |entries| entries.flatten().all(|it| it.file_name() == "lost+found"));
        ensure!(is_empty, "{} is not empty; move what it holds aside, or choose another", self.data.display());

        let witness = self.witness.unwrap_or_else(|| default_witness(&verified.cluster, &self.name));
        let directory =
            DataDirectory::lock(&self.data, Owner { cluster: verified.cluster.clone(), replica: self.name })?;
        let keys = directory.create_keys()?;
        let Backup { label, snapshot: Snapshot { image, .. }, keys: count } =
            backup::read(open(&self.backup)?, |records| keys.store(records))?;

        // The lost cluster had ended when this began. Until the directory is formatted, no replica can start on it.
        thread::sleep(image.wait_before_restore().saturating_sub(began.elapsed()));

        let others = listed.members.into_iter().filter(|member| member.id != first.id).collect();
        let (rerun_jobs, epoch_above) = (self.rerun_jobs, self.epoch_above.map(Epoch));
        let plan =
            RestorePlan { now: machine::wall_clock(), first, others, horizon: label.horizon, rerun_jobs, epoch_above };
        let (snapshot, lost) = image.restore_from_backup(plan);
        keys.store(&lost)?;
        if witness.exists() {
            fs::remove_file(&witness).with_context(|| format!("cannot delete the witness {}", witness.display()))?;
        }
        directory.format_from(&snapshot, &keys)?;
        let restored = Contents::of(Backup { label, snapshot, keys: count });
        Ok(Contents { time_ms: verified.time_ms, lost_jobs: lost.len() as u64, ..restored })
    }
}

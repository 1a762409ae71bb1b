//! Checks a backup, and makes the first replica of a new group from one.

use std::{
    fs::{self, File},
    io::{self, BufReader},
    net::{SocketAddr, TcpStream, ToSocketAddrs},
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use gavel_core::{
    Epoch, Snapshot, UnixMillis,
    consensus::Member,
    state::{Restoration, RestorePlan, State},
};
use gavel_storage::{
    DataDirectory, Owner,
    backup::{self, Backup, Destination},
};
use serde::Serialize;

use crate::{
    config::{Peer, check_name, default_witness, listed_group},
    machine,
};

/// Long enough for a first packet that is lost to be sent again.
const DIAL_WITHIN: Duration = Duration::from_secs(2);
/// A process that has just been killed keeps its port until its memory has been freed.
const EXIT_WITHIN: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[group(skip)]
pub struct Restore {
    /// A file made by `gavel cluster backup`, and then any that were made with --since, oldest first
    #[arg(required = true)]
    backup: Vec<PathBuf>,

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

    /// Run the backup's open jobs again if they allow retries, although they may have finished since. Otherwise those
    /// that may have run end as lost, for a person to retry
    #[arg(long)]
    rerun_jobs: bool,

    /// The time, from a clock other than this machine's, such as 2027-01-31T09:30:00Z. The two must be within a minute.
    /// A group of one needs it, since it has no other clock to compare
    #[arg(long, value_name = "RFC3339", value_parser = parse_time)]
    now: Option<UnixMillis>,

    /// Rehearse beside the live cluster. The copy gets an identity of its own, so it never serves the live cluster's
    /// gateways, clients, shards or workers, and cannot take its place
    #[arg(long)]
    drill: bool,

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
    /// It can be restored only after the earlier backups that it continues.
    pub incremental: bool,
    pub keys: u64,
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
    replicas: Vec<Member>,
}

impl Contents {
    fn of(Backup { header, label, snapshot, keys }: Backup) -> Self {
        let state = State::restore(snapshot.image);
        Self {
            cluster: label.cluster,
            time_ms: state.wall().0,
            complete: label.is_complete,
            incremental: header.is_some_and(|header| header.base.is_some()),
            keys,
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

fn open(path: &Path) -> io::Result<BufReader<File>> {
    File::open(path).map(BufReader::new)
}

fn cannot_use(path: &Path) -> String {
    format!("cannot use the backup {}", path.display())
}

/// Reads backups of which each continues the last, as if they were one.
fn read_chain(paths: &[PathBuf], into: Option<Destination>) -> anyhow::Result<Backup> {
    let read = |path: &Path| (|| backup::read(open(path)?, into))().with_context(|| cannot_use(path));
    let mut chain = read(&paths[0])?;
    for (earlier, path) in paths.iter().zip(&paths[1..]) {
        let mut next = read(path)?;
        match (&chain.header, &mut next.header) {
            (Some(before), Some(after)) if after.base == Some(before.marks.extent()) => after.base = before.base,
            _ => bail!(
                "{} was not made with --since {}; give every backup of one chain, oldest first",
                path.display(),
                earlier.display()
            ),
        }
        ensure!(
            next.snapshot.image.position() >= chain.snapshot.image.position(),
            "{} is older than {}; give the oldest first",
            path.display(),
            earlier.display()
        );
        chain = next;
    }
    Ok(chain)
}

/// Reads all of a backup, or of a chain of them, and rebuilds its state.
pub fn verify_backup(paths: &[PathBuf]) -> anyhow::Result<Contents> {
    read_chain(paths, None).map(Contents::of)
}

/// What a replica must be told for a backup that continues this one.
pub fn backup_base(path: &Path) -> anyhow::Result<Vec<u8>> {
    let read = || {
        let header = backup::read_header(open(path)?)?;
        let header = header.context("it is in format 4, which no backup can continue; take a whole one")?;
        anyhow::Ok(postcard::to_stdvec(&header.marks.as_base())?)
    };
    read().with_context(|| cannot_use(path))
}

fn parse_time(text: &str) -> Result<UnixMillis, String> {
    let time: jiff::Timestamp = text.parse().map_err(|why| format!("{why}; write it like 2027-01-31T09:30:00Z"))?;
    time.as_millisecond().try_into().map(UnixMillis).map_err(|_| "it is before 1970".into())
}

/// A replica that is paused or hung greets nobody, and may yet serve again. So it is enough that its port is open.
fn is_listening(address: &str) -> bool {
    let answers = |address: &SocketAddr| TcpStream::connect_timeout(address, DIAL_WITHIN).is_ok();
    let answering = Vec::from_iter(address.to_socket_addrs().into_iter().flatten().filter(answers));
    if !answering.is_empty() {
        thread::sleep(EXIT_WITHIN);
    }
    answering.iter().any(answers)
}

/// Two clusters from one history would each run the same keys and jobs.
fn check_stopped(replicas: &[Member]) -> anyhow::Result<()> {
    let running: Vec<_> = thread::scope(|scope| {
        let dials = Vec::from_iter(replicas.iter().map(|replica| scope.spawn(|| is_listening(&replica.address))));
        let answering = replicas.iter().zip(dials).filter_map(|(replica, dial)| {
            let is_running = dial.join().expect("dialling does not panic");
            is_running.then(|| format!("{} at {}", replica.name, replica.address))
        });
        answering.collect()
    });
    ensure!(
        running.is_empty(),
        "the old cluster is still running, and work could be done by both: {}. Stop each for good or, if this is a \
         drill or something else listens there, give --drill",
        running.join(", ")
    );
    Ok(())
}

impl Restore {
    /// How far the operator's time is ahead of this machine's clock. The later is used, since too early a time reuses numbers.
    fn check_time(&self, replicas: usize) -> anyhow::Result<Duration> {
        let clock = machine::wall_clock();
        let Some(stated) = self.now else {
            ensure!(
                replicas > 1,
                "a group of one has no second clock, and under a slow one it would reuse fencing tokens and run jobs \
                 again; give the time by another clock, as in --now 2027-01-31T09:30:00Z"
            );
            return Ok(Duration::ZERO);
        };
        ensure!(
            stated.distance_to(clock) <= Restoration::CLOCK_TOLERANCE,
            "this machine's clock is {} s {} --now; set the clock, or correct --now",
            stated.distance_to(clock).as_secs(),
            if clock < stated { "behind" } else { "ahead of" }
        );
        Ok(stated.since(clock))
    }

    pub fn run(self) -> anyhow::Result<Contents> {
        let (first, listed) = listed_group(&self.name, &self.peers)?;
        ensure!(listed.members.len() <= 7, "--peers lists {} replicas; list 7 at most", listed.members.len());
        let slow_by = self.check_time(listed.members.len())?;
        let chain = read_chain(&self.backup, None)?;
        let newest = chain.header.as_ref().map(|header| header.marks.clone());
        let verified = Contents::of(chain);
        ensure!(
            !verified.incremental,
            "{} was made with --since; give the whole backup first, and then each that followed",
            self.backup[0].display()
        );
        let now = machine::wall_clock() + slow_by;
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
        if self.drill {
            ensure!(
                !witness.exists(),
                "{} may be the witness of a replica that is running; give this command and the restored replicas \
                 another --witness, or delete it if its replica is gone for good",
                witness.display()
            );
        } else {
            check_stopped(&verified.replicas)?;
        }

        let directory =
            DataDirectory::lock(&self.data, Owner { cluster: verified.cluster.clone(), replica: self.name })?;
        let keys = directory.create_keys()?;
        let Backup { header, label, snapshot: Snapshot { image, .. }, keys: count } =
            read_chain(&self.backup, Some(Destination { store: &keys, newest: newest.as_ref() }))?;
        if let Some(header) = header {
            keys.adopt(keys.expect(header.marks)?, &image)?.context("the last backup needs pages that none has")?;
        }

        let others = listed.members.into_iter().filter(|member| member.id != first.id).collect();
        let (rerun_jobs, epoch_above) = (self.rerun_jobs, self.epoch_above.map(Epoch));
        let plan = RestorePlan {
            now: machine::wall_clock() + slow_by,
            backup_time_by_caller: label.time_by_caller,
            is_time_checked: self.now.is_some(),
            first,
            others,
            horizon: label.horizon,
            rerun_jobs,
            epoch_above,
        };
        let image = if self.drill { image.for_drill(machine::random()) } else { image };
        let (snapshot, lost) = image.restore_from_backup(plan);
        let lost_jobs = lost.len() as u64;
        keys.append(lost, snapshot.image.archive_format())?;
        if witness.exists() {
            fs::remove_file(&witness).with_context(|| format!("cannot delete the witness {}", witness.display()))?;
        }
        directory.format_from(&snapshot, &keys)?;
        let restored = Contents::of(Backup { header: None, label, snapshot, keys: count });
        Ok(Contents { time_ms: verified.time_ms, lost_jobs, ..restored })
    }
}

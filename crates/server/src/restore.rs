//! Makes the first replica of a new group from a backup.

mod chain;

use std::{
    collections::BTreeMap,
    fs,
    net::{SocketAddr, TcpStream, ToSocketAddrs},
    path::PathBuf,
    thread,
    time::Duration,
};

use anyhow::{Context, ensure};
use gavel_core::{
    Epoch, Snapshot, UnixMillis,
    consensus::Member,
    state::{Finished, Restoration, RestorePlan},
};
use gavel_storage::{
    DataDirectory, Owner,
    backup::{Backup, Destination},
};

pub use chain::{Base, Contents, verify_backup, verify_increment, verify_standby};
use chain::{open_standby, read_chain, read_standby};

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
    #[arg(required_unless_present = "standby")]
    backup: Vec<PathBuf>,

    /// Restore the copy in this directory of `gavel standby`, in place of files. It is only read
    #[arg(long, value_name = "DIR", conflicts_with = "backup")]
    standby: Option<PathBuf>,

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

    /// --now was read on another machine. Believe it even if the new replicas' clocks disagree, and so keep the delayed
    /// jobs that fall due before they start. If it is wrong, jobs can run again
    #[arg(long, requires = "now")]
    trust_now: bool,

    /// Rehearse beside the live cluster. The copy gets an identity of its own, so it never serves the live cluster's
    /// gateways, clients, shards or workers, and cannot take its place
    #[arg(long)]
    drill: bool,

    /// A replica's address, old or new, at which what answers is no replica, such as a proxy with none behind it.
    /// For a drill, also a live replica's that leads elsewhere on the drill's own network
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    ignore_address: Vec<String>,

    /// The backup's time, which `gavel cluster verify` prints, is right, although it has no second clock. Otherwise its
    /// delayed jobs may have run, and end as lost
    #[arg(long)]
    trust_backup_time: bool,

    /// The backups are of one history, although too many leaders came between two of them to prove it
    #[arg(long, conflicts_with = "standby")]
    trust_chain: bool,

    /// This machine's clock is right, although the backup's time is later
    #[arg(long)]
    trust_clock: bool,

    /// The last epoch of a cluster that was restored on a machine whose clock was fast, and is being discarded.
    /// Shards that have seen it refuse any lower one
    #[arg(long, value_name = "EPOCH", value_parser = clap::value_parser!(u64).range(..1 << 48))]
    epoch_above: Option<u64>,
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

impl Restore {
    /// Two clusters from one history would each run the same keys and jobs. The old one may have moved to the new
    /// addresses since its backup, and a new replica that is started early keeps to the old one if that calls on it.
    fn check_stopped<'a>(&self, replicas: impl Iterator<Item = &'a Member>) -> anyhow::Result<()> {
        let mut names = BTreeMap::from_iter(replicas.map(|replica| (replica.address.as_str(), &replica.name)));
        names.retain(|address, _| !self.ignore_address.iter().any(|ignored| ignored == address));
        let running: Vec<_> = thread::scope(|scope| {
            let dial =
                |(address, name)| scope.spawn(move || is_listening(address).then(|| format!("{name} at {address}")));
            let dials = Vec::from_iter(names.into_iter().map(dial));
            dials.into_iter().filter_map(|dial| dial.join().expect("dialling does not panic")).collect()
        });
        ensure!(
            running.is_empty(),
            "replicas are still running, and work could be done by two clusters: {}. Stop the old ones for good, and \
             start new ones only after this, on empty directories. To rehearse at other addresses, give --drill. If \
             what listens there is no replica, give --ignore-address",
            running.join(", ")
        );
        Ok(())
    }

    /// An empty replica keeps to whichever group calls it first by its name, so no replica may be in both.
    fn check_apart(&self, live: &[Member], drill: &[Member]) -> anyhow::Result<()> {
        for Member { name, address, .. } in drill {
            ensure!(
                self.ignore_address.iter().any(|ignored| ignored == address.as_str())
                    || !live.iter().any(|other| (&other.name, &other.address) == (name, address)),
                "{name} at {address} is a replica of the live cluster, and on an empty disk it would join whichever \
                 called it first; give the drill new addresses. If that one leads elsewhere on the drill's own \
                 network, give --ignore-address"
            );
        }
        Ok(())
    }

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
        let (count, most) = (listed.members.len(), crate::MOST_MEMBERS);
        ensure!(count <= most, "--peers lists {count} replicas; list {most} at most");
        let slow_by = self.check_time(listed.members.len())?;
        for path in &self.backup {
            let is_file = fs::metadata(path).map_or(true, |found| found.is_file());
            ensure!(is_file, "{} is not a regular file, and a restore reads it twice; copy it to one", path.display());
        }
        let (standby, chain) = match &self.standby {
            Some(path) => open_standby(path).map(|(copy, backup)| (Some(copy), backup))?,
            None => (None, read_chain(&self.backup, self.trust_chain, None)?),
        };
        let newest = chain.header.as_ref().map(|header| header.marks.clone());
        let verified = Contents::of(chain);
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
        let witness = self.witness.clone().unwrap_or_else(|| default_witness(&verified.cluster, &self.name));
        if self.drill {
            ensure!(
                !witness.exists(),
                "{} may be the witness of a replica that is running; give this command and the restored replicas \
                 another --witness, or delete it if its replica is gone for good",
                witness.display()
            );
            self.check_apart(&verified.replicas, &listed.members)?;
        }
        self.check_stopped(verified.replicas.iter().filter(|_| !self.drill).chain(&listed.members))?;
        // Files have been read through by now. Damage must leave `--data` empty, for a restore from the exports.
        if let Some(copy) = &standby {
            copy.write(std::io::sink(), None).context("cannot read the standby's copy")?;
        }

        let directory =
            DataDirectory::lock(&self.data, Owner { cluster: verified.cluster.clone(), replica: self.name })?;
        let keys = directory.create_keys()?;
        let into = Some(Destination { store: &keys, newest: newest.as_ref() });
        let Backup { header, label, snapshot: Snapshot { image, .. }, keys: count, damaged_pages, .. } = match standby {
            Some(copy) => read_standby(&copy, into)?,
            None => read_chain(&self.backup, self.trust_chain, into)?,
        };
        if let Some(header) = header {
            keys.adopt(keys.expect(header.marks)?, &image)?.context("the last backup needs pages that none has")?;
        }

        let others: Vec<_> = listed.members.into_iter().filter(|member| member.id != first.id).collect();
        let (rerun_jobs, epoch_above) = (self.rerun_jobs, self.epoch_above.map(Epoch));
        // One clock may have been fast by any amount that no client's has confirmed.
        let earliest = Some(image.time_by_clients().unwrap_or_default());
        let plan = RestorePlan {
            now: machine::wall_clock() + slow_by,
            backup_time_by_caller: label.time_by_caller.or(earliest.filter(|_| !self.trust_backup_time)),
            // `--now` may have been read from this machine's own clock. A group of one has nothing better.
            is_time_checked: self.trust_now || others.is_empty(),
            first,
            others,
            horizon: label.horizon,
            rerun_jobs,
            epoch_above,
        };
        let image = if self.drill { image.for_drill(machine::random()) } else { image };
        let mut lost_jobs = 0;
        let store = |losses: Finished| {
            lost_jobs += losses.ids().count() as u64;
            keys.store_losses(&losses)
        };
        let read = |number| match keys.page(number) {
            // The backup has only a stand-in for it.
            Err(gavel_storage::Error::Unavailable(_)) if damaged_pages > 0 => Ok(None),
            page => page,
        };
        let snapshot = image.at_served_version().restore_from_backup(plan, read, store)?;
        if witness.exists() {
            fs::remove_file(&witness).with_context(|| format!("cannot delete the witness {}", witness.display()))?;
        }
        directory.format_from(&snapshot, &keys)?;
        let restored = Contents::of(Backup {
            header: None,
            label,
            snapshot,
            keys: count,
            spans: Vec::new(),
            damaged_pages,
            seams: Vec::new(),
        });
        let has_second_clock = verified.has_second_clock || self.trust_backup_time;
        Ok(Contents { time_ms: verified.time_ms, has_second_clock, lost_jobs, ..restored })
    }
}

//! `gavel standby`: keeps one backup fresh, by storing an increment each second.
//!
//! It is no member of the group and applies no log, so the cluster never waits for it. One thread copies, another
//! exports, and the runtime's own carries the network and serves `--http`, so that a hung disk still shows.

mod export;
mod health;
mod source;

use std::{
    net::SocketAddr,
    path::PathBuf,
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, ensure};
use gavel_sdk::StandbyReport;
use gavel_server::check_name;
use gavel_storage::{
    Span,
    standby::{Held, StandbyDirectory},
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Handle;

use crate::{endpoints::Endpoints, process::StopSignals};
use export::Exporter;
use health::Health;
use source::Source;

/// The pause after a failure. It doubles, since a first copy that keeps failing costs the cluster all of it each time.
const FIRST_RETRY_AFTER: Duration = Duration::from_millis(100);
const SLOWEST_RETRY: Duration = Duration::from_secs(2);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);
/// Mending reads a whole backup, and is in vain if no replica has the page either.
const MEND_EVERY: Duration = Duration::from_secs(3600);
/// The pause after a mend that was broken off.
const MEND_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// Tidying gets at least this fraction of the time that copying takes, or nothing would ever be deleted.
const TIDYING_SHARE: u32 = 4;

#[derive(clap::Args)]
pub struct Args {
    /// Where it keeps its copy. It must be empty at first
    #[arg(long, value_name = "DIR")]
    data: PathBuf,

    /// How often to ask for an increment
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = interval)]
    every: Duration,

    /// Also write backup files here, for any tool to upload: a whole one each day, and increments in between
    #[arg(long, value_name = "DIR")]
    export: Option<PathBuf>,

    /// How often to export an increment
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = interval, requires = "export")]
    export_every: Duration,

    /// Delete a day's exports once its last file is this old, and a later day's whole backup has been written
    #[arg(long, value_name = "TIME", default_value = "7d", value_parser = humantime::parse_duration, requires = "export")]
    export_keep: Duration,

    /// What `gavel cluster status` and the metrics call it [default: this machine's name]
    #[arg(long, value_parser = check_name)]
    name: Option<String>,

    /// Serve /healthz, /readyz and /metrics here, with no TLS and no token
    #[arg(long, value_name = "IP:PORT")]
    http: Option<SocketAddr>,

    #[command(flatten)]
    endpoints: Endpoints,
}

fn interval(text: &str) -> anyhow::Result<Duration> {
    let interval = humantime::parse_duration(text)?;
    ensure!((10..=86_400_000).contains(&interval.as_millis()), "it must be from 10ms to 1d");
    Ok(interval)
}

fn machine_name() -> String {
    check_name(&rustix::system::uname().nodename().to_string_lossy()).unwrap_or_else(|_| "standby".into())
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let Args { data, every, export, export_every, export_keep, name, http, endpoints } = args;
    super::check_credential_files(&endpoints)?;
    for address in &endpoints.addresses {
        endpoints.admin(address, every)?;
    }
    // Release 0.4.0 may have left an index file for each increment.
    setrlimit(
        Resource::Nofile,
        Rlimit { current: getrlimit(Resource::Nofile).maximum, ..getrlimit(Resource::Nofile) },
    )?;
    let directory = StandbyDirectory::lock(&data).map_err(|error| {
        let is_damaged = matches!(error, gavel_storage::Error::Damaged(_));
        let remedy = if is_damaged { ", so move it aside, and the standby will copy afresh" } else { "" };
        anyhow::Error::new(error).context(format!("cannot use the standby's directory {}{remedy}", data.display()))
    })?;
    let name = name.unwrap_or_else(machine_name);
    let health = Health::new(&name, every, directory.standby.held().map(time_of), export.is_some());
    let http = super::listen(http, health.router()).await?;
    if let Some(folder) = export {
        let exporter = Exporter::new(data, folder, export_keep)?;
        let health = health.clone();
        thread::Builder::new().name("export".into()).spawn(move || exporter.run(export_every, &health))?;
    }

    let mut signals = StopSignals::catch()?;
    let source = Source::new(endpoints, Handle::current());
    let copier = Copier { directory, source, name, health, unmended: (Vec::new(), Instant::now()) };
    thread::Builder::new().name("copy".into()).spawn(move || copier.run(every))?;
    // The directory holds a whole backup at every moment, so nothing needs finishing.
    tokio::select! {
        () = signals.next() => Ok(()),
        failed = http => failed,
    }
}

/// When the copy was current, by this machine's clock.
fn time_of(held: &Held) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(held.label.time_by_caller.unwrap_or_default().0)
}

struct Copier {
    directory: StandbyDirectory,
    source: Source,
    name: String,
    health: Health,
    /// The damage that the last mend has left, and until when that alone starts no other.
    unmended: (Vec<Span>, Instant),
}

impl Copier {
    fn run(mut self, every: Duration) -> ! {
        let (mut pause, mut complained_at) = (FIRST_RETRY_AFTER, None::<Instant>);
        loop {
            let (began, had_copy) = (Instant::now(), self.health.age().is_some());
            if let Err(error) = self.copy() {
                self.health.note_failure();
                self.source.leave();
                if complained_at.is_none_or(|at| at.elapsed() >= COMPLAIN_EVERY) {
                    complained_at = Some(Instant::now());
                    let age_s = self.health.age().map(|age| age.as_secs());
                    tracing::error!(age_s, "the copy is as it was, and grows old: {error:#}");
                }
                // A full disk gets its room back here.
                self.maintain(Instant::now() + pause);
                pause = SLOWEST_RETRY.min(2 * pause);
                continue;
            }
            if complained_at.take().is_some() || !had_copy {
                tracing::info!("the copy is up to date");
            }
            pause = FIRST_RETRY_AFTER;
            self.scrub();
            // The cluster hears of a copy only with the next request, so one follows the first at once.
            if had_copy {
                self.maintain((began + every).max(Instant::now() + began.elapsed() / TIDYING_SHARE));
            }
        }
    }

    fn copy(&mut self) -> anyhow::Result<()> {
        let standby = &mut self.directory.standby;
        let base = standby.base()?;
        let report = StandbyReport { name: self.name.clone(), age: self.health.age() };
        let mut backup = self.source.ask(standby.held(), base, &report)?;
        standby.take(&mut backup).with_context(|| format!("cannot take the backup from {}", backup.address))?;
        self.health.note_copy(backup.asked_at, backup.bytes);
        self.source.note_success(backup.asked_at.elapsed());
        Ok(())
    }

    /// Uses the time until `next_copy` for tidying, as far as there is any to do.
    fn maintain(&mut self, next_copy: Instant) {
        if let Err(error) = self.directory.tidy(|| Instant::now() < next_copy) {
            self.health.note_failure();
            tracing::error!(%error, "cannot index or delete pages");
        }
        thread::sleep(next_copy.saturating_duration_since(Instant::now()));
    }

    fn scrub(&mut self) {
        if let Err(error) = self.find_and_mend_damage() {
            self.health.note_failure();
            tracing::error!("cannot check or mend the copy's pages: {error:#}");
        }
    }

    fn find_and_mend_damage(&mut self) -> anyhow::Result<()> {
        let standby = &mut self.directory.standby;
        let damage = standby.scrub()?;
        let pages = damage.iter().map(|span| span.pages.end - span.pages.start).sum();
        self.health.note_damage(pages);
        let (unmended, until) = &self.unmended;
        if damage.iter().any(|span| Instant::now() >= *until || !unmended.contains(span)) {
            tracing::error!(pages, "pages of the copy are damaged; fetching them again. Check the disk");
            let report = StandbyReport { name: self.name.clone(), age: self.health.age() };
            let mended = self.source.ask(standby.held(), None, &report).and_then(|backup| Ok(standby.mend(backup)?));
            let pause = if mended.is_ok() { MEND_EVERY } else { MEND_AGAIN_AFTER };
            self.unmended = (standby.damage()?, Instant::now() + pause);
            mended?;
        }
        Ok(())
    }
}

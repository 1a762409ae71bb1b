//! Chooses the replica that a standby copies from, and reads its backups as files are read.

use std::{
    io::{self, Read},
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use bytes::{Buf, Bytes};
use gavel_sdk::{
    Admin, Backup, Code, StandbyReport,
    proto::{Role, Status},
};
use gavel_storage::{Base, standby::Held};
use tokio::{runtime::Handle, time::timeout};

use crate::{
    client::survey::{self, Sighting},
    endpoints::Endpoints,
};

/// How long a replica may be silent before another is tried, besides twice the time that its last backup took.
/// A large snapshot takes long to encode, so each failure doubles it.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);
const MOST_PATIENCE: Duration = Duration::from_secs(60);
/// A source that never fails may outlast every other member that it was listed with.
const RELIST_EVERY: Duration = Duration::from_secs(1);
const START_AFRESH: &str = "If that is the cluster to protect, start the standby on an empty directory";

pub(super) struct Source {
    given: Endpoints,
    /// The members' addresses, as last listed. Those that were given may be gateways', which give no backups.
    members: Vec<String>,
    listed_at: Instant,
    runtime: Handle,
    current: Option<(String, Admin)>,
    /// The addresses that have failed since the last success, in that order.
    failed: Vec<String>,
    patience: Duration,
}

impl Source {
    pub(super) fn new(given: Endpoints, runtime: Handle) -> Self {
        let (members, listed_at) = (Vec::new(), Instant::now());
        Self { given, members, listed_at, runtime, current: None, failed: Vec::new(), patience: 5 * LEAST_PATIENCE }
    }

    /// Starts a backup of the cluster that `held` is of. It holds all that was acknowledged before this call.
    pub(super) fn ask(
        &mut self,
        held: Option<&Held>,
        base: Option<Base>,
        report: &StandbyReport,
    ) -> anyhow::Result<Download> {
        let runtime = self.runtime.clone();
        if self.current.is_none() {
            self.current = Some(runtime.block_on(self.connect(held))?);
        }
        let (address, admin) = self.current.clone().expect("it has just been chosen");
        if self.listed_at.elapsed() >= RELIST_EVERY && !self.given.fixed_endpoints {
            let status = runtime.block_on(async { timeout(self.patience, admin.status()).await });
            let status = status.with_context(|| format!("{address} does not answer"))?;
            let status = status.with_context(|| format!("{address} gives no status"))?;
            if status.unavailable.is_none() && held.is_some_and(|held| is_of(held, &status)) {
                self.note_members(&status);
            }
        }
        let since = base.map(|base| postcard::to_stdvec(&base)).transpose()?.unwrap_or_default();
        let (asked_at, patience) = (Instant::now(), self.patience);
        let answer = runtime.block_on(async { timeout(patience, admin.backup_for_standby(since, report)).await });
        let chunks = match answer.with_context(|| format!("{address} does not answer"))? {
            Err(problem) if problem.code() == Code::Invalid => {
                bail!(
                    "{address} cannot continue this copy, since it has gone back in time or been restored. {START_AFRESH}"
                )
            }
            answer => answer.with_context(|| format!("{address} gives no backup"))?,
        };
        Ok(Download { address, asked_at, bytes: 0, chunks, unread: Bytes::new(), patience, runtime })
    }

    fn note_members(&mut self, status: &Status) {
        let addresses = status.members.iter().map(|member| member.address.clone());
        (self.members, self.listed_at) = (addresses.filter(|address| !address.is_empty()).collect(), Instant::now());
    }

    pub(super) fn note_success(&mut self, took: Duration) {
        self.failed.clear();
        self.patience = MOST_PATIENCE.min(LEAST_PATIENCE + 2 * took);
    }

    /// After a failure, so that the next backup is asked of another replica.
    pub(super) fn leave(&mut self) {
        if let Some((address, _)) = self.current.take() {
            self.failed.retain(|failed| *failed != address);
            self.failed.push(address);
            self.patience = MOST_PATIENCE.min(2 * self.patience);
        }
    }

    async fn connect(&mut self, held: Option<&Held>) -> anyhow::Result<(String, Admin)> {
        let asked = self.members.clone();
        let mut chosen = self.choose(held).await;
        if chosen.is_err() && self.members != asked {
            chosen = self.choose(held).await;
        }
        let address = chosen?;
        tracing::debug!(address, "copying from a replica");
        let admin = self.given.admin(&address, MOST_PATIENCE)?;
        Ok((address, admin))
    }

    async fn choose(&mut self, held: Option<&Held>) -> anyhow::Result<String> {
        let mut endpoints = self.given.clone();
        endpoints.addresses.extend(self.members.iter().filter(|it| !self.given.addresses.contains(it)).cloned());
        self.failed.retain(|failed| endpoints.addresses.contains(failed));
        let sightings = survey::survey_patiently(&endpoints, MOST_PATIENCE).await?;
        let serving = Vec::from_iter(sightings.iter().filter_map(serving));

        // An empty standby that meets a lost cluster and its successor copies the successor.
        let newest = serving.iter().map(|(_, status)| status.lineage).max();
        let is_own = |status: &Status| held.map_or(Some(status.lineage) == newest, |held| is_of(held, status));
        let own = Vec::from_iter(serving.iter().filter(|(_, status)| is_own(status)));
        let Some((_, status)) = own.iter().max_by_key(|(_, status)| status.applied_index) else {
            let Some((address, _)) = serving.first() else { bail!(survey::trouble(&sightings)) };
            bail!(
                "{address} serves another cluster than this copy is of, or one that has been restored. {START_AFRESH}"
            );
        };
        if !self.given.fixed_endpoints {
            self.note_members(status);
        }

        // The leader's network is the busiest, and every write waits for that replica.
        let rank = |address: &str, status: &Status| {
            (self.failed.iter().position(|failed| failed == address), status.role() == Role::Leader)
        };
        let replicas = own.iter().filter(|(_, status)| status.gateway.is_empty());
        let best = replicas.min_by_key(|(address, status)| rank(address, status));
        let (address, _) = best.context("only gateways answer, which give no backups; list replicas in --endpoints")?;
        Ok((*address).into())
    }
}

fn serving(seen: &Sighting) -> Option<(&str, &Status)> {
    Some((&seen.address, seen.status.as_ref().filter(|status| status.unavailable.is_none())?))
}

/// The backup itself is checked too. This only saves asking a stranger for one.
fn is_of(held: &Held, status: &Status) -> bool {
    (&status.cluster, status.identity, status.is_drill, status.lineage)
        == (&held.label.cluster, held.identity.number, held.identity.is_drill, held.lineage.0)
}

/// One backup, as it arrives.
pub(super) struct Download {
    pub(super) address: String,
    pub(super) asked_at: Instant,
    /// How much has arrived.
    pub(super) bytes: u64,
    chunks: Backup,
    unread: Bytes,
    patience: Duration,
    runtime: Handle,
}

impl Read for Download {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while self.unread.is_empty() {
            // A first copy may take hours, and should not start again over a short stall.
            let patience = MOST_PATIENCE.min(self.patience + self.asked_at.elapsed());
            let next = self.runtime.block_on(async { timeout(patience, self.chunks.next()).await });
            let next = next.map_err(|_| io::Error::other("the replica has fallen silent"))?;
            let Some(chunk) = next.map_err(io::Error::other)? else { return Ok(0) };
            self.bytes += chunk.len() as u64;
            self.unread = chunk;
        }
        let length = into.len().min(self.unread.len());
        self.unread.copy_to_slice(&mut into[..length]);
        Ok(length)
    }
}

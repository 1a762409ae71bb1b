//! Sockets, threads and timers around Gavel's core.
//!
//! - `host` runs the parts of [`gavel_core`] on their threads, which everything else reaches through its `handle`;
//! - `disk` does its disk work on others;
//! - `peers` connects it to the other replicas, on threads of their own, so that no number of clients can delay a heartbeat;
//! - `gateway` runs a [`gavel_gateway::Gateway`], in a replica or `standalone`;
//! - `api` serves gRPC and HTTP on `loops`, and whatever may take long on the caller's Tokio runtime;
//! - `trust` holds the certificate and the keys that those two check others by;
//! - `meters` holds what the process counts and times;
//! - [`wire`] validates the public protocol, and translates it to and from the core's types.

mod amnesia;
mod api;
mod config;
mod disk;
mod gateway;
mod group;
mod handle;
mod host;
mod loops;
mod machine;
mod meters;
mod peers;
mod restore;
#[cfg(test)]
mod samples;
mod standalone;
mod tcp;
mod trust;
mod unread;
pub mod wire;

use std::{net::ToSocketAddrs, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, anyhow, ensure};
use gavel_core::{
    Input,
    consensus::{Entry, Roster, Standing},
};
use gavel_storage::{DataDirectory, Error, Opened, Owner, WitnessPlace};

pub use api::{decode::relayed as decode_request, is_from_another_site};
pub use config::{Config, Peer, Tuning, check_name};
pub use gavel_core::{MOST_MEMBERS, state::GROUP_IS_FULL};
use group::Group;
pub use machine::hurry;
pub use restore::{Base, Contents, Restore, verify_backup, verify_increment, verify_standby};
pub use standalone::{GatewayConfig, check_gateway, run_gateway};
pub use trust::Security;

/// The pause after a read error at a start. It doubles, since each try reads the snapshot and the log again.
const FIRST_REREAD_AFTER: Duration = Duration::from_secs(1);
const SLOWEST_REREAD: Duration = Duration::from_secs(8);

/// An id that no other cluster has, so that its data and its participants cannot be mistaken for another's.
pub fn new_cluster_id() -> String {
    format!("gavel-{:012x}", machine::random() >> 16)
}

/// Prepares the data directory of one replica of a new cluster.
///
/// A group of one asks nobody whether its cluster exists already, so founding one needs `may_be_alone`.
pub fn init(data: &Path, cluster: &str, name: &str, may_be_alone: bool) -> anyhow::Result<()> {
    config::check_name(cluster).map_err(|why| anyhow!("--cluster {why}"))?;
    config::check_name(name).map_err(|why| anyhow!("--name {why}"))?;
    let owner = Owner { cluster: cluster.into(), replica: name.into() };
    let format = if may_be_alone { DataDirectory::format } else { DataDirectory::format_for_company };
    DataDirectory::lock(data, owner).and_then(|directory| format(&directory)).with_context(|| cannot_use(data))
}

fn cannot_use(data: &Path) -> String {
    format!("cannot use the data directory {}", data.display())
}

/// Finds whatever [`run`] would refuse, as far as that is possible without opening its ports and its data directory.
pub fn check(config: &Config) -> anyhow::Result<()> {
    let group = config.group()?;
    // A replica that joins a group may list any number.
    if gavel_storage::awaits_founding(&config.data) {
        check_founders(&group)?;
    }
    // A name that does not resolve here may do so where the replica will run.
    let listed = || Vec::from_iter(group.own.address.to_socket_addrs().into_iter().flatten());
    let peer_port = config.peer_port(&group).map_or_else(listed, |address| vec![address]);
    [config.listen].into_iter().chain(peer_port).try_for_each(|address| config.security.check_exposure(address))
}

/// Runs a replica until `shutdown` completes and it has handed over, or until its disk fails.
///
/// Its threads and its peer port are only released when the process ends, which should follow.
pub async fn run(mut config: Config, shutdown: impl Future<Output = ()>) -> anyhow::Result<()> {
    let group = Arc::new(config.group()?);
    config.security.check_exposure(config.listen)?;
    let owner = Owner { cluster: config.cluster.clone(), replica: config.name.clone() };
    let mut directory = DataDirectory::lock(&config.data, owner).with_context(|| cannot_use(&config.data))?;
    config.give_up_unprovable_witness()?;
    directory.key_sizes.settings.filter_bytes = config.tuning.key_filter_mib << 20;
    let (mut shutdown, mut pause) = (std::pin::pin!(shutdown), FIRST_REREAD_AFTER);
    let (api_socket, peer_listener, opened) = loop {
        let api_socket = api::bind(config.listen)?;
        let peer_listener = peers::bind(config.peer_port(&group), &group)?;
        config.security.check_exposure(peer_listener.local_addr()?)?;
        match open(&directory, &config) {
            Err(error) if error.is_bad_sector() && !gavel_storage::is_indispensable(&directory.root()) => {
                tracing::error!(%error, "waiting until the data can be read, or the other replicas serve without it");
            }
            opened => break (api_socket, peer_listener, opened.with_context(|| cannot_use(&config.data))?),
        }
        // Callers are refused meanwhile, and so go elsewhere at once.
        drop((api_socket, peer_listener));
        if tokio::time::timeout(pause, &mut shutdown).await.is_ok() {
            return Ok(());
        }
        pause = SLOWEST_REREAD.min(2 * pause);
        directory.is_spare = peers::is_spare(&group);
    };
    directory.is_spare = false;
    settle_group(&group, &directory, &opened).with_context(|| cannot_use(&config.data))?;
    tracing::info!(name = config.name, cluster = config.cluster, disk = ?opened.recovered.contents.hard.standing, "starting");

    if opened.recovered.contents.hard.standing == Standing::Stale {
        tracing::warn!(
            witness = %config.witness().display(),
            "the data directory is empty, damaged or behind its witness, so this replica waits to be rebuilt from the others, \
             or added with `gavel cluster add`; \
             a new cluster needs `gavel cluster init`, and a new id"
        );
    }
    let may_lack_last_write = opened.recovered.may_lack_last_write;
    if may_lack_last_write && config.trust_disk {
        tracing::warn!("--trust-disk is not followed: {}", api::MAY_LACK_LAST_WRITE);
    }
    let hard = opened.recovered.contents.hard;
    if let Some(objection) =
        hard.caveats.objection().filter(|_| config.trust_disk && hard.standing == Standing::Unvouched)
    {
        tracing::warn!("--trust-disk is not followed: {}", api::explain_objection(objection));
    }
    let settings = config.settings(&group);
    let address = settings.address.to_string();
    let (replica, keys, mut ended) =
        host::start(&directory, opened, settings, group.clone(), peer_listener, config.trust_disk)?;
    let stop = async {
        shutdown.await;
        tracing::info!("stopping");
        replica.send(Input::Stop);
        std::future::pending().await
    };
    let serve = api::serve(api_socket, replica.clone(), keys, may_lack_last_write, group, &config, address);
    let mut serve = std::pin::pin!(serve);
    let outcome = tokio::select! {
        outcome = &mut ended => outcome.context("the replica's thread died")?,
        failed = &mut serve => return failed,
        () = stop => unreachable!("it never completes"),
    };
    match &outcome {
        Err(Error::Damaged(what)) => directory.note_damage(what)?,
        Err(Error::SetBack | Error::TooOld(_)) => return outcome.context("the replica has stopped"),
        _ => {}
    }
    outcome.context("the replica has stopped, because its disk cannot be relied on; mend that, and start it again")?;
    // The last answers are still on their way out.
    tokio::time::timeout(api::LAST_ANSWERS, serve).await.unwrap_or(Ok(()))
}

/// The log says who is in the group. Only a founder whose log does not yet goes by `--peers`.
fn settle_group(group: &Group, directory: &DataDirectory, opened: &Opened) -> anyhow::Result<()> {
    let names = |roster: &Roster| Vec::from_iter(roster.members.iter().map(|member| member.name.to_string()));
    let (log, listed) = (&opened.recovered.contents, names(&group.listed));
    let in_snapshot = || opened.snapshot.as_ref()?.image.roster().cloned();
    if let Some(roster) = log.entries.iter().rev().find_map(Entry::roster).or_else(in_snapshot) {
        if names(&roster) != listed {
            let replicas = names(&roster).join(",");
            tracing::info!(replicas, "the group is not as --peers lists it; only `gavel cluster` can change it");
        }
        group.adopt(roster);
    } else if log.hard.standing != Standing::Stale {
        check_founders(group)?;
        directory.check_founders(&listed)?;
        group.adopt(group.listed.clone());
    }
    Ok(())
}

fn check_founders(group: &Group) -> anyhow::Result<()> {
    let count = group.listed.members.len();
    ensure!(matches!(count, 1 | 3 | 5 | 7 | 9), "--peers lists {count} replicas; list 1, 3, 5, 7 or 9");
    Ok(())
}

fn open(directory: &DataDirectory, config: &Config) -> gavel_storage::Result<Opened> {
    let witness = WitnessPlace { path: config.witness(), is_lasting: config.lasting_witness };
    let open = || directory.open(&witness, config.tuning.log_limits(), config.trust_disk, machine::wall_clock());
    match open() {
        Err(Error::Damaged(what)) if gavel_storage::is_indispensable(&directory.root()) => {
            Err(Error::Damaged(format!(
                "{what}. The other replicas that it knows of are too few to rebuild it, and this may be the only copy, so \
             it is left as it is. Move it away, and then restore a backup, or start on an empty directory if the group \
             has other copies"
            )))
        }
        Err(Error::Damaged(what)) => {
            tracing::error!(what, "the data is damaged; setting it aside, to be rebuilt from the other replicas");
            directory.set_aside()?;
            open()
        }
        opened => opened,
    }
}

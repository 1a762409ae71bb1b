//! The commands of `gavel cluster` that prepare for losing a majority, and recover from it.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Context;
use gavel_sdk::proto::{ListDoubtsResponse, SettleRequest};
use gavel_server::{Contents, Restore, verify_backup};
use serde_json::json;

use super::Common;
use crate::{
    exit::Exit,
    output::{Format, cell, table},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy everything that the cluster holds to one file, while it serves, and check the copy
    Backup {
        file: PathBuf,
        /// Take it from this replica, even if that has no majority and may be behind
        #[arg(long, value_name = "NAME")]
        replica: Option<String>,
        #[command(flatten)]
        common: Common,
    },
    /// Check that a backup is whole, and say what it holds
    Verify {
        file: PathBuf,
        #[command(flatten)]
        format: Format,
    },
    /// Start a new group from a backup, when a majority is gone for good. Whatever came after the backup is lost
    ///
    /// Stop every replica of the old group first, and never start one again.
    Restore {
        #[command(flatten)]
        restore: Restore,
        #[command(flatten)]
        format: Format,
    },
    /// After a restore, say what was lost, and list the transactions that a person must settle
    Doubts(Common),
    /// Decide a transaction that a restore left in doubt. It must go the way that any shard has taken already
    Settle {
        key: String,
        outcome: Outcome,
        /// Abort one that began after the backup although some shards have not reported, and may have committed it
        #[arg(long)]
        despite_silent_shards: bool,
        #[command(flatten)]
        common: Common,
    },
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Outcome {
    Commit,
    Abort,
}

impl Command {
    pub async fn run(self) -> anyhow::Result<Exit> {
        match self {
            Self::Backup { file, replica, common } => return common.conclude(backup(&file, replica, &common).await),
            Self::Doubts(common) => return common.conclude(doubts(&common).await),
            Self::Settle { key, outcome, despite_silent_shards, common } => {
                let request = SettleRequest { key, commit: outcome == Outcome::Commit, despite_silent_shards };
                return common.conclude(settle(request, &common).await);
            }
            Self::Verify { file, format } => format.print(&verify_backup(&file)?, describe_backup),
            Self::Restore { restore, format } => format.print(&restore.run()?, describe_restore),
        }
        Ok(Exit::Success)
    }
}

/// The file appears under its name only once it is whole and durable.
async fn backup(path: &Path, replica: Option<String>, common: &Common) -> anyhow::Result<Exit> {
    let admin = if let Some(name) = &replica { common.admin_of(name).await? } else { common.admin().await? };
    let mut chunks = admin.backup(replica.is_some()).await?;
    let partial = path.with_added_extension("partial");
    let cannot_write = || format!("cannot write {}", partial.display());
    let mut file = File::options()
        .write(true)
        .create(true)
        .truncate(true)
        .mode(0o600)
        .open(&partial)
        .with_context(cannot_write)?;
    while let Some(bytes) = chunks.next().await? {
        file.write_all(&bytes).with_context(cannot_write)?;
    }
    file.sync_all().with_context(cannot_write)?;
    let contents = verify_backup(&partial)?;
    fs::rename(&partial, path)?;
    File::open(std::path::absolute(path)?.parent().context("a file is in a directory")?)?.sync_all()?;
    common.format.print(&contents, describe_backup);
    Ok(Exit::Success)
}

fn time(millis: u64) -> impl std::fmt::Display {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(millis))
}

fn describe_backup(contents: &Contents) -> String {
    let Contents { cluster, keys, open_transactions, open_jobs, shards, .. } = contents;
    let caveat = if contents.complete {
        ""
    } else {
        "\nits replica had no majority, so work from after that time may have been acknowledged"
    };
    format!(
        "a sound backup of cluster {cluster} as of {}\n\
         finished keys {keys}, open transactions {open_transactions}, open jobs {open_jobs}, shards {shards}{caveat}",
        time(contents.time_ms)
    )
}

fn what_is_lost(backup_time_ms: u64, lost_jobs: u64) -> String {
    format!(
        "LOST: all that the cluster was told after {}. Shards and workers may have acted on it.\n\
         - Jobs submitted since then will not run. Cancellations and revocations since then are undone.\n\
         - A key from since then that carries its time is refused as expired. ANY OTHER WOULD RUN AGAIN if it were resent.\n\
         - {lost_jobs} jobs that were open may have run, and have ended as lost: see `gavel job list --state lost`.",
        time(backup_time_ms)
    )
}

fn describe_restore(contents: &Contents) -> String {
    let Contents { cluster, keys, transactions_in_doubt, .. } = contents;
    format!(
        "restored cluster {cluster}, with {keys} finished keys\n{}\n\
         - {transactions_in_doubt} transactions that were open are in doubt, and shards may hold others.\n\
         Start this replica, then the others on empty directories, then the shards; then run `gavel cluster doubts`.",
        what_is_lost(contents.time_ms, contents.lost_jobs)
    )
}

async fn doubts(common: &Common) -> anyhow::Result<Exit> {
    common.format.print(&common.admin().await?.doubts().await?, describe_doubts);
    Ok(Exit::Success)
}

fn describe_doubts(list: &ListDoubtsResponse) -> String {
    let ListDoubtsResponse { lost_deliveries, silent_shards, total, doubts, .. } = list;
    if list.restore_time_ms == 0 {
        return "this cluster has never been restored, so nothing is in doubt".into();
    }
    let mut rows = vec![
        format!("restored at {}", time(list.restore_time_ms)),
        what_is_lost(list.backup_time_ms, list.lost_jobs),
        format!("- Shards have had {lost_deliveries} prepares and decisions that the backup knows nothing of."),
    ];
    if !silent_shards.is_empty() {
        let names = cell(silent_shards.join(", "));
        rows.push(format!(
            "\n{} shards have not said what they hold, and may add to the list: {names}",
            silent_shards.len()
        ));
    }
    rows.push(format!("\n{total} transactions are in doubt"));
    if !doubts.is_empty() {
        rows.push(
            "Look in the shards' own data for each. If any has committed it, run `gavel cluster settle KEY commit`."
                .into(),
        );
        rows.push("\nKEY\tBEGUN\tPARTS".into());
    }
    rows.extend(doubts.iter().map(|doubt| {
        let parts =
            Vec::from_iter(doubt.parts.iter().map(|part| format!("{}: {}", part.shard, part.evidence().name())));
        let (begun, more) =
            if doubt.in_backup { ("before the backup", "") } else { ("after the backup", ", perhaps others") };
        format!("{}\t{begun}\t{}{more}", cell(&doubt.key), cell(parts.join(", ")))
    }));
    table(rows)
}

async fn settle(request: SettleRequest, common: &Common) -> anyhow::Result<Exit> {
    let (key, commit) = (request.key.clone(), request.commit);
    common.admin().await?.settle(request).await?;
    let state = if commit { "committed" } else { "aborted" };
    common.format.print(&json!({"key": key, "state": state}), |_| format!("{key} is {state}"));
    Ok(Exit::Success)
}

//! The commands of `gavel cluster` that prepare for losing a majority, and recover from it.

use std::{
    collections::HashMap,
    fmt::Display,
    fs, mem,
    path::{Path, PathBuf},
    time::{Duration, Instant, SystemTime},
};

use anyhow::Context;
use gavel_sdk::{
    Admin, Code, Problem,
    proto::{ListDoubtsResponse, ReopenRequest, SettleRequest},
};
use gavel_server::{Contents, Restore, verify_backup, verify_standby};
use serde_json::json;
use tokio::{task::JoinSet, time::sleep};

use super::{Common, backup, millis};
use crate::{
    exit::Exit,
    output::{Format, cell, moment, table, warn},
};

const SETTLED_AT_ONCE: usize = 128;
const REOPEN_EVERY: Duration = Duration::from_millis(250);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy everything that the cluster holds to one file, while it serves, and check the copy
    Backup {
        file: PathBuf,
        /// Leave out the finished keys that this earlier backup has. A restore then needs that one too
        #[arg(long, value_name = "FILE")]
        since: Option<PathBuf>,
        /// Take it from this replica, even if that has no majority and may be behind
        #[arg(long, value_name = "NAME")]
        replica: Option<String>,
        #[command(flatten)]
        common: Common,
    },
    /// Check that a backup can be restored, and say what it holds
    Verify {
        /// A whole backup, and then any that were made with --since, oldest first
        #[arg(required_unless_present = "standby")]
        file: Vec<PathBuf>,
        /// Check the copy in this directory of `gavel standby`, in place of files
        #[arg(long, value_name = "DIR", conflicts_with = "file")]
        standby: Option<PathBuf>,
        /// The backups are of one history, although too many leaders came between two of them to prove it
        #[arg(long, conflicts_with = "standby")]
        trust_chain: bool,
        #[command(flatten)]
        format: Format,
    },
    /// Start a new group from a backup, when a majority is gone for good. Whatever came after the backup is lost
    ///
    /// Stop every replica of the old group first, and never start one again. The new group refuses keys that may have
    /// been used since the backup, until `gavel cluster reopen`.
    Restore {
        #[command(flatten)]
        restore: Restore,
        #[command(flatten)]
        format: Format,
    },
    /// After a restore, say what was lost, and list the transactions that a person must settle
    Doubts(Common),
    /// Decide a transaction that a restore left in doubt: commit it if any shard has, and otherwise abort it
    Settle(Settle),
    /// After a restore, take unknown keys again, and let delayed jobs start
    ///
    /// It is your word that no key from after the backup will be sent again: whatever could resend one has been stopped
    /// or checked. Cancellations since the backup were lost, so repeat them first. It waits until every replica has
    /// joined, and the first has run for 12 s.
    Reopen {
        /// The replicas' clocks are right, although this machine's differs by over a minute
        #[arg(long)]
        trust_clock: bool,
        #[command(flatten)]
        common: Common,
    },
}

#[derive(clap::Args)]
pub struct Settle {
    #[arg(required_unless_present = "from", requires = "outcome")]
    key: Option<String>,
    outcome: Option<Outcome>,
    /// Which transaction is meant, if `gavel cluster doubts` gives its key an origin
    #[arg(long, value_name = "HEX", requires = "key")]
    origin: Option<String>,
    /// Settle many, from a file whose lines are `commit KEY` or `abort KEY`. It is safe to run again
    #[arg(long, value_name = "FILE", conflicts_with = "key")]
    from: Option<PathBuf>,
    /// Abort one that began after the backup although a shard that may have committed it has not reported, or its
    /// shards are not known
    #[arg(long)]
    despite_silent_shards: bool,
    #[command(flatten)]
    common: Common,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Outcome {
    Commit,
    Abort,
}

impl Command {
    pub async fn run(self) -> anyhow::Result<Exit> {
        match self {
            Self::Backup { file, since, replica, common } => {
                return common.conclude(back_up(&file, since, replica, &common).await);
            }
            Self::Doubts(common) => return common.conclude(doubts(&common).await),
            Self::Settle(settle) => return settle.common.conclude(settle.run().await),
            Self::Reopen { trust_clock, common } => return common.conclude(reopen(trust_clock, &common).await),
            Self::Verify { file, standby, trust_chain, format } => {
                let contents =
                    standby.map_or_else(|| verify_backup(&file, trust_chain), |path| verify_standby(&path))?;
                format.print(&contents, describe_backup);
                if contents.damaged_pages > 0 {
                    return Ok(Exit::Failure);
                }
            }
            Self::Restore { restore, format } => format.print(&restore.run()?, describe_restore),
        }
        Ok(Exit::Success)
    }
}

async fn back_up(
    path: &Path,
    since: Option<PathBuf>,
    replica: Option<String>,
    common: &Common,
) -> anyhow::Result<Exit> {
    let contents = backup::take(path, since, replica, common).await?;
    let damaged = contents.damaged_pages;
    anyhow::ensure!(
        damaged == 0,
        "{} has been written, but lacks {damaged} damaged pages of which no replica has given a copy; keep earlier backups too",
        path.display()
    );
    common.format.print(&contents, describe_backup);
    Ok(Exit::Success)
}

fn describe_backup(contents: &Contents) -> String {
    let Contents { cluster, keys, open_transactions, open_jobs, shards, .. } = contents;
    let caveat = if contents.complete {
        ""
    } else {
        "\nits replica had no majority, so work from after that time may have been acknowledged"
    };
    let needs = if contents.incremental { "\nit is incremental, so a restore needs the backups before it" } else { "" };
    let kind = if contents.damaged_pages == 0 { "sound" } else { "partial" };
    format!(
        "a {kind} backup of cluster {cluster} as of {}\n\
         finished keys {keys}, open transactions {open_transactions}, open jobs {open_jobs}, shards {shards}{caveat}{needs}{}",
        moment(contents.time_ms),
        limits_of(contents)
    )
}

fn limits_of(contents: &Contents) -> String {
    let drill = "\nit is a DRILL's, and cannot take the live cluster's place";
    let one_clock =
        "\nno second clock dates it, so its delayed jobs are lost unless `restore` is given --trust-backup-time";
    let damaged = format!("\nit LACKS {} damaged pages, whose keys stay refused", contents.damaged_pages);
    let limits =
        [(contents.drill, drill), (!contents.has_second_clock, one_clock), (contents.damaged_pages > 0, &damaged)];
    limits.into_iter().filter_map(|(holds, limit)| holds.then_some(limit)).collect()
}

fn what_is_lost(backup_time_ms: u64, lost_jobs: u64) -> String {
    format!(
        "LOST: all that the cluster was told after {}. Shards and workers may have acted on it.\n\
         - Jobs submitted since then, alone or in a transaction, will not run.\n\
         - Cancellations and revocations since then are undone.\n\
         - {lost_jobs} jobs may have run since then, and have ended as lost: see `gavel job list --state lost`.",
        moment(backup_time_ms)
    )
}

fn while_closed(held_jobs: impl Display) -> String {
    format!(
        "CLOSED until `gavel cluster reopen`:\n\
         - Unknown keys get key_expired, unless an SDK made them for that very call.\n\
         - {held_jobs} delayed jobs go on waiting, and none starts. Cancel again any that was cancelled after the backup."
    )
}

fn since_reopening(cut_off_ms: u64) -> String {
    format!(
        "REOPENED, with a cut-off of {}:\n\
         - An unknown UUIDv7 or ULID that is dated before the cut-off is refused as expired.\n\
         - The cut-off does not cover a key with no time in it, or one that is kept like those: a key that was dated \
           ahead by years or by an SDK's fast clock, or from before the cluster began, as a hash may be. ANY SUCH KEY FROM AFTER THE BACKUP RUNS AGAIN if \
           it is resent.\n\
         - Delayed jobs from the backup start when they are due, EVEN IF THEY WERE CANCELLED after it: later \
           cancellations were lost.",
        moment(cut_off_ms)
    )
}

fn describe_restore(contents: &Contents) -> String {
    let Contents { cluster, keys, transactions_in_doubt, shelved_jobs, .. } = contents;
    let shelved = match shelved_jobs {
        0 => String::new(),
        _ => {
            format!("\n- {shelved_jobs} jobs wait on disk.")
        }
    };
    format!(
        "restored cluster {cluster}, with {keys} finished keys{}\n{}{shelved}\n\
         - {transactions_in_doubt} transactions that were open are in doubt, and shards may hold others.\n{}\n\
         Start this replica, then the others on empty directories, then the shards; then run `gavel cluster doubts`.",
        limits_of(contents),
        what_is_lost(contents.time_ms, contents.lost_jobs),
        while_closed(contents.held_jobs)
    )
}

async fn doubts(common: &Common) -> anyhow::Result<Exit> {
    common.format.print(&common.ask(async |admin| admin.doubts().await).await?, describe_doubts);
    Ok(Exit::Success)
}

async fn reopen(trust_clock: bool, common: &Common) -> anyhow::Result<Exit> {
    let send = async |admin: Admin| {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        admin.reopen(ReopenRequest { now_ms: (!trust_clock).then(|| millis(now)) }).await
    };
    let (began, mut has_said_why) = (Instant::now(), false);
    let reopened = loop {
        match common.order(send).await {
            Err(problem) if problem.code().is_retryable() && began.elapsed() + REOPEN_EVERY < common.timeout() => {
                if !mem::replace(&mut has_said_why, true) {
                    warn(format_args!("waiting, since the cluster says {problem}"));
                }
                sleep(REOPEN_EVERY).await;
            }
            outcome => break outcome?,
        }
    };
    common.format.print(&reopened, describe_doubts);
    Ok(Exit::Success)
}

fn describe_doubts(list: &ListDoubtsResponse) -> String {
    let ListDoubtsResponse { lost_deliveries, silent_shards, total, doubts, .. } = list;
    if list.restore_time_ms == 0 {
        return "this cluster has never been restored, so it is open, and nothing is in doubt".into();
    }
    let mut rows = vec![
        format!("restored at {}", moment(list.restore_time_ms)),
        what_is_lost(list.backup_time_ms, list.lost_jobs),
        format!("- Shards have had {lost_deliveries} prepares and decisions that the backup knows nothing of."),
        list.cut_off_ms.map_or_else(|| while_closed(list.held_jobs), since_reopening),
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
            "See that every shard is running, even one that joined after the backup: until then it may still commit.\n\
             Look in the shards' own data for each. If any has committed it, run `gavel cluster settle KEY commit`;\n\
             otherwise abort it, although its client may have been told that it committed. `settle --from` takes many.\n\
             Retry lost jobs only after that, since one of these may have done a job's work."
                .into(),
        );
        rows.push("\nKEY\tBEGUN\tPARTS".into());
    }
    rows.extend(doubts.iter().map(|doubt| {
        let parts =
            Vec::from_iter(doubt.parts.iter().map(|part| format!("{}: {}", part.shard, part.evidence().name())));
        let (begun, more) =
            if doubt.in_backup { ("before the backup", "") } else { ("after the backup", ", perhaps others") };
        let origin = match doubt.origin.as_str() {
            "" => String::new(),
            origin => format!("; another transaction had this key, so give --origin {}", cell(origin)),
        };
        format!("{}\t{begun}\t{}{more}{origin}", cell(&doubt.key), cell(parts.join(", ")))
    }));
    table(rows)
}

impl Settle {
    async fn run(&self) -> anyhow::Result<Exit> {
        let (Some(key), Some(outcome)) = (&self.key, self.outcome) else {
            return self.run_file(self.from.as_ref().expect("clap requires a key or a file")).await;
        };
        self.common.order(async |admin| admin.settle(self.request(key, outcome)).await).await?;
        let state = if outcome == Outcome::Commit { "committed" } else { "aborted" };
        self.common.format.print(&json!({"key": key, "state": state}), |_| format!("{key} is {state}"));
        Ok(Exit::Success)
    }

    fn request(&self, key: &str, outcome: Outcome) -> SettleRequest {
        let (despite_silent_shards, origin) = (self.despite_silent_shards, self.origin.clone().unwrap_or_default());
        SettleRequest { key: key.into(), commit: outcome == Outcome::Commit, despite_silent_shards, origin }
    }

    /// Nothing is sent unless every line is understood. One that is refused does not hold up the rest.
    async fn run_file(&self, path: &Path) -> anyhow::Result<Exit> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let request = |line: &str| match line.split_once(' ') {
            Some(("commit", key)) => Ok(self.request(key, Outcome::Commit)),
            Some(("abort", key)) => Ok(self.request(key, Outcome::Abort)),
            _ => Err(Problem::new(Code::Invalid, format!("{line:?} is neither `commit KEY` nor `abort KEY`"))),
        };
        let requests: Vec<_> = text.lines().filter(|line| !line.is_empty()).map(request).collect::<Result<_, _>>()?;
        let mut first_of_key = HashMap::new();
        for request in &requests {
            if *first_of_key.entry(&request.key).or_insert(request) != request {
                let detail = format!("the file both commits and aborts {:?}; remove one line", request.key);
                return Err(Problem::new(Code::Invalid, detail).into());
            }
        }

        let (admin, mut settled, mut refused) = (self.common.admin().await?, 0, 0);
        for some in requests.chunks(SETTLED_AT_ONCE) {
            let calls = some.iter().cloned().map(|request| {
                let admin = admin.clone();
                async move { admin.settle(request).await }
            });
            let mut failures = Vec::new();
            for outcome in JoinSet::from_iter(calls).join_all().await {
                match outcome {
                    Ok(()) => settled += 1,
                    Err(problem) if problem.code() == Code::Invalid => {
                        warn(format_args!("error: {problem}"));
                        refused += 1;
                    }
                    Err(problem) => failures.push(problem),
                }
            }
            // A refusal would say that nothing was done.
            match failures.into_iter().max_by_key(|problem| problem.code() == Code::OutcomeUnknown) {
                Some(problem) if settled == 0 => return Err(problem.into()),
                Some(problem) => {
                    let detail = format!("at least {settled} have been settled; run it again for the rest ({problem})");
                    return Err(Problem::new(Code::OutcomeUnknown, detail).into());
                }
                None => {}
            }
        }
        let counts = json!({"settled": settled, "refused": refused});
        self.common.format.print(&counts, |_| format!("{settled} settled, {refused} refused"));
        Ok(if refused == 0 { Exit::Success } else { Exit::Unsuccessful })
    }
}

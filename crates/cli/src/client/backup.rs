//! Copies a backup from a replica to a file, which keeps its old contents until the new ones are whole and durable.
//!
//! A disk can hang, so every use of it is on another thread than the one that keeps the time.

use std::{
    fs::{self, File, TryLockError},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, ensure};
use gavel_sdk::{Code, Problem};
use gavel_server::{Base, Contents, verify_backup, verify_increment};
use nix::fcntl::OFlag;
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::Common;

/// How long a backup that has failed waits for its draft to be removed. The next backup removes one that is left.
const TIDY_WITHIN: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_millis(100);

pub(super) async fn take(
    path: &Path,
    since: Option<PathBuf>,
    replica: Option<String>,
    common: &Common,
) -> anyhow::Result<Contents> {
    let (mut draft, mut is_whole) = (None, false);
    let backing_up = async {
        let [path, claimed, replaced] = [path; 3].map(Path::to_owned);
        let base = spawn_blocking(move || since.map(|since| read_base(&since, &replaced)).transpose()).await??;
        let draft_path = draft.insert(spawn_blocking(move || Draft::claim(&claimed)).await??).path.clone();
        let contents = copy(&draft_path, base, replica, common).await?;
        if contents.damaged_pages > 0 {
            let replaced = path.clone();
            ensure!(
                !spawn_blocking(move || replaced.try_exists()).await??,
                "{} pages are damaged, and no replica has given a copy. {} may hold one, and is as it was; back up the \
                 rest to a new file",
                contents.damaged_pages,
                path.display()
            );
        }
        is_whole = true;
        let whole = draft.take().expect("it has been claimed");
        spawn_blocking(move || whole.publish(&path)).await??;
        Ok(contents)
    };
    let taken = timeout(common.timeout.unwrap_or(Duration::MAX), backing_up).await;
    let _ = timeout(TIDY_WITHIN, spawn_blocking(move || drop(draft))).await;
    match taken {
        Ok(taken) => taken,
        Err(_) if is_whole => {
            let why = "the backup outlasted --timeout as it was being renamed; the file is the last one or this one";
            Err(Problem::new(Code::OutcomeUnknown, why).into())
        }
        Err(_) => Err(gave_up("the backup outlasted --timeout").into()),
    }
}

fn read_base(since: &Path, replaced: &Path) -> anyhow::Result<Base> {
    ensure!(
        !replaced.try_exists()?,
        "{} exists, and may be a backup that this one needs; with --since, choose a new file",
        replaced.display()
    );
    Base::read(since)
}

async fn copy(to: &Path, base: Option<Base>, replica: Option<String>, common: &Common) -> anyhow::Result<Contents> {
    let admin = if let Some(name) = &replica { common.admin_of(name).await? } else { common.admin().await? };
    let since = base.as_ref().map(Base::request).unwrap_or_default();
    let began = Instant::now();
    let mut chunks = loop {
        // A replica gives one backup at a time, and may still be tidying up after one that has ended.
        match admin.backup_since(since.clone(), replica.is_some(), true).await {
            Err(busy) if busy.code() == Code::Overloaded && began.elapsed() < common.retry_for => {
                sleep(ASK_EVERY).await
            }
            outcome => break outcome?,
        }
    };
    let path = to.to_owned();
    let creating = spawn_blocking(move || File::options().write(true).create_new(true).mode(0o600).open(path));
    let mut file = creating.await?.with_context(|| cannot_write(to))?;
    let silent = |_| gave_up("the replica fell silent in the middle of the backup");
    while let Some(bytes) = timeout(common.timeout(), chunks.next()).await.map_err(silent)?? {
        let writing = spawn_blocking(move || file.write_all(&bytes).map(|()| file));
        file = writing.await?.with_context(|| cannot_write(to))?;
    }
    let to = to.to_owned();
    spawn_blocking(move || {
        file.sync_all().with_context(|| cannot_write(&to))?;
        if let Some(base) = base { verify_increment(&to, &base) } else { verify_backup(&[to], false) }
    })
    .await?
}

fn gave_up(why: &str) -> Problem {
    Problem::new(Code::OutcomeUnknown, format!("{why}; the file is as it was"))
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

/// The name under which a backup is written and checked. It is this process's alone until it is dropped.
struct Draft {
    path: PathBuf,
    _lock: File,
}

impl Draft {
    fn claim(backup: &Path) -> anyhow::Result<Self> {
        // Renaming would replace a pipe, a device or a link, and give its reader nothing.
        ensure!(
            backup != "-" && backup.symlink_metadata().map_or(true, |found| found.is_file()),
            "{} is not a regular file; back up to one, which is then checked, and copy that",
            backup.display()
        );
        // It is never removed, or two processes could each lock a different file of this name.
        let lock_path = backup.with_added_extension("lock");
        // In a shared folder, somebody may have left a link or a pipe there.
        let flags = (OFlag::O_NOFOLLOW | OFlag::O_NONBLOCK).bits();
        let lock = File::options().append(true).create(true).mode(0o600).custom_flags(flags).open(&lock_path);
        let lock = lock.with_context(|| cannot_write(&lock_path))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                anyhow!("another backup is being written to {}; wait for it, or choose another file", backup.display())
            }
            TryLockError::Error(error) => anyhow!("cannot lock {}: {error}", lock_path.display()),
        })?;
        let path = backup.with_added_extension("partial");
        // Whatever is there was left by a backup that was killed, or is a link to somebody else's file.
        let _ = fs::remove_file(&path);
        Ok(Self { path, _lock: lock })
    }

    fn publish(self, backup: &Path) -> anyhow::Result<()> {
        fs::rename(&self.path, backup)?;
        Ok(File::open(std::path::absolute(backup)?.parent().context("a file is in a directory")?)?.sync_all()?)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

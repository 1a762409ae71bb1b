//! A node's own file system, on a loop device, which can lose power, hang or fill up.

use std::{
    fs::{self, File},
    io::{ErrorKind, Write},
    path::PathBuf,
    process::{Child, Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use nix::fcntl::{FallocateFlags, fallocate};

use super::sys::{self, tool};

/// The image is sparse, so it takes only what is written.
const SIZE_BYTES: u64 = 32 << 30;

pub struct Volume {
    mount_point: PathBuf,
    frozen: bool,
    stuck_write: Option<Child>,
    ballast: Option<File>,
}

impl Volume {
    pub fn create(mount_point: PathBuf) -> Result<Self> {
        let volume = Self { mount_point, frozen: false, stuck_write: None, ballast: None };
        File::create(volume.image())?.set_len(SIZE_BYTES)?;
        tool("mkfs.ext4 -q -m 0 -N 65536 -E lazy_itable_init=1,lazy_journal_init=1,nodiscard", &[&volume.image()])?;
        volume.mount().context("this workload's disk faults need root, and loop devices")?;
        Ok(volume)
    }

    fn image(&self) -> PathBuf {
        self.mount_point.with_extension("img")
    }

    fn mount(&self) -> Result<()> {
        tool("mount -t ext4 -o loop,noinit_itable", &[&self.image(), &self.mount_point]).map(drop)
    }

    /// From now on nothing reaches the disk. A canary is left in the page cache, to show that later.
    pub fn cut_power(&self) -> Result<()> {
        fs::write(self.mount_point.join("canary"), "never synced")?;
        sys::shut_down_without_flushing(&self.mount_point)
    }

    /// Its user must have died.
    pub fn restore_power(&self) -> Result<String> {
        tool("umount", &[&self.mount_point])?;
        self.mount()?;
        let canary = self.mount_point.join("canary");
        ensure!(fs::read(&canary).unwrap_or_default().is_empty(), "bytes that were never synced have survived");
        let _ = fs::remove_file(canary);
        Ok("an unsynced canary file was lost".into())
    }

    pub fn freeze(&mut self) -> Result<()> {
        tool("fsfreeze --freeze", &[&self.mount_point])?;
        self.frozen = true;
        Ok(())
    }

    /// The write is another process's. A thread stuck here would keep a killed lab's pipes open, and its janitor asleep.
    pub fn confirm_frozen(&mut self) -> Result<String> {
        let mut touch = Command::new("touch");
        touch.arg(self.mount_point.join("stalled")).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
        let write = self.stuck_write.insert(touch.spawn()?);
        thread::sleep(Duration::from_millis(50));
        ensure!(write.try_wait()?.is_none(), "a write to the frozen disk did not hang");
        Ok("a test write hung".into())
    }

    pub fn is_frozen(&self) -> bool {
        self.frozen
    }

    pub fn thaw(&mut self) -> Result<()> {
        if std::mem::take(&mut self.frozen) {
            tool("fsfreeze --unfreeze", &[&self.mount_point])?;
            self.stuck_write.take().map(|mut write| write.wait()).transpose()?;
        }
        Ok(())
    }

    pub fn fill(&mut self) -> Result<String> {
        ensure!(!self.frozen, "a disk cannot be filled while it is stalled");
        let mut test = File::create(self.mount_point.join("overflow"))?;
        self.ballast = Some(File::create(self.mount_point.join("ballast"))?);
        self.top_up()?;
        let written = test.write_all(&vec![1; 1 << 20]).and_then(|()| test.sync_data());
        ensure!(written.is_err_and(|error| error.kind() == ErrorKind::StorageFull), "the disk did not fill up");
        Ok("a test write failed for lack of space".into())
    }

    pub fn is_full(&self) -> bool {
        self.ballast.is_some()
    }

    /// Takes whatever room the node has made by deleting files.
    pub fn top_up(&self) -> Result<()> {
        if let (Some(ballast), false) = (&self.ballast, self.frozen) {
            for step in [1 << 30, 1 << 20, 1 << 12] {
                while fallocate(ballast, FallocateFlags::empty(), ballast.metadata()?.len() as i64, step).is_ok() {}
            }
        }
        Ok(())
    }

    pub fn make_room(&mut self) -> Result<()> {
        if self.ballast.take().is_some() {
            ensure!(!self.frozen, "a full disk cannot be emptied while it is stalled");
            fs::remove_file(self.mount_point.join("ballast"))?;
            tool("sync --file-system", &[&self.mount_point])?;
        }
        Ok(())
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        self.ballast = None;
        // Should this fail, the mount still ends with the namespace.
        let _ = tool("umount --lazy", &[&self.mount_point]);
    }
}

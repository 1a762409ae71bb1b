//! What a supervisor leaves if it is killed itself. The worker is a subreaper too, so it adopts those processes.
//!
//! Linux gives orphans to the main thread. Supervisors are started by another, so they are never among its children.

use std::{io, path::Path};

use anyhow::Context;
use rustix::process::{Pid, WaitOptions, getpid, set_child_subreaper, waitpid};
use tokio::time::{Instant, sleep};

use super::family::{KILL_AGAIN_AFTER, KILL_WITHIN, children_of_thread, kill_trees};

pub struct Orphans {
    /// The children of whatever became the worker by `exec`. They are never reaped, so their ids stay theirs.
    inherited: Vec<Pid>,
}

impl Orphans {
    pub fn adopt() -> anyhow::Result<Self> {
        let inherited = children_of_main_thread()
            .context("cannot list a process's children; that needs /proc, and CONFIG_PROC_CHILDREN in Linux")?;
        set_child_subreaper(Some(getpid()))?;
        Ok(Self { inherited })
    }

    fn list(&self) -> Vec<Pid> {
        let mut orphans = children_of_main_thread().unwrap_or_default();
        orphans.retain(|pid| !self.inherited.contains(pid));
        orphans
    }

    pub fn reap(&self) {
        for pid in self.list() {
            let _ = waitpid(Some(pid), WaitOptions::NOHANG);
        }
    }

    pub async fn kill(&self) {
        let deadline = Instant::now() + KILL_WITHIN;
        while let orphans = self.list()
            && !orphans.is_empty()
            && Instant::now() < deadline
        {
            kill_trees(orphans);
            sleep(KILL_AGAIN_AFTER).await;
            self.reap();
        }
    }
}

fn children_of_main_thread() -> io::Result<Vec<Pid>> {
    children_of_thread(Path::new(&format!("/proc/self/task/{}", getpid())))
}

//! Makes sure that nothing outlives a run, even one that is killed.
//!
//! Rules and mounts live in private namespaces, which the kernel destroys with their last process, and every process
//! dies with the lab. That leaves its folder in memory, and any frozen file system, whose waiters cannot even be killed.
//! A janitor process sees to those.

use std::{
    fs,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result};
use nix::{
    sched::{CloneFlags, unshare},
    unistd::{getegid, geteuid},
};

use super::sys::tool;
use crate::workload::{Action, Kind, Workload};

/// Enters the namespaces that the workload's faults need, if any. Must be called while the process has one thread.
pub fn enter(workload: &Workload) -> Result<()> {
    let has_disks = |kind| workload.has_fault(kind, Action::needs_volume);
    if has_disks(Kind::Replica) || has_disks(Kind::Shard) || workload.cluster.lasting_witness {
        unshare(CloneFlags::CLONE_NEWNS).context("this workload's disk faults need root, to mount file systems")?;
        tool("mount --make-rprivate /", &[])?;
    }
    if workload.needs_firewall() {
        private_network().context("this workload's network faults need root, or unprivileged user namespaces")?;
        tool("ip link set lo up", &[])?;
        tool("nft list tables", &[])?;
        // A socket that is bound before it connects cannot reuse a port in TIME_WAIT, so a storm of reconnections
        // would leave a load process without ports for a minute. Real clients each have a machine's worth.
        if let Err(error) = fs::write("/proc/sys/net/ipv4/tcp_max_tw_buckets", "0") {
            eprintln!("warning: cannot turn TIME_WAIT off ({error}), so thousands of clients may run out of ports");
        }
    }
    Ok(())
}

fn private_network() -> Result<()> {
    let (user, group) = (geteuid(), getegid());
    if user.is_root() {
        return Ok(unshare(CloneFlags::CLONE_NEWNET)?);
    }
    unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNET)?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("0 {user} 1"))?;
    fs::write("/proc/self/gid_map", format!("0 {group} 1"))?;
    Ok(())
}

/// Waits for its input to close, which happens however the lab ends. It tries the removal for a while, in case a
/// dying replica has just made its witness again.
const JANITOR: &str = r#"
trap '' INT TERM HUP
scratch=$1; shift
read -r _
for volume; do mountpoint -q "$volume" && PATH=$PATH:/usr/sbin:/sbin fsfreeze --unfreeze "$volume"; done
for _ in 1 2; do rm -rf "$scratch"; sleep 0.1; done
"#;

pub struct Janitor(Child);

impl Janitor {
    pub fn hire(scratch: &Path, freezable: &[PathBuf]) -> Result<Self> {
        let mut command = Command::new("sh");
        command.args(["-c", JANITOR, "gavel-lab-janitor"]).arg(scratch).args(freezable).process_group(0);
        Ok(Self(command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?))
    }
}

impl Drop for Janitor {
    fn drop(&mut self) {
        // Waiting closes its input first.
        let _ = self.0.wait();
    }
}

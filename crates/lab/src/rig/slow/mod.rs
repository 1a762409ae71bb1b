//! The faults that leave a node alive but slow. `run` and the shares of a run on several machines both use them.

mod cpu;
mod disk;
mod link;
mod seccomp;

use std::{path::Path, process::Command};

use anyhow::{Context, Result, bail};

pub use self::link::OutgoingPackets;
use self::{cpu::Cpu, disk::Disk, link::Link};
use super::process::Process;
use crate::workload::{Action, Fault, Kind, Workload};

/// The means to slow one node. They outlive its process, so a node that restarts is as slow as before.
#[derive(Default)]
pub struct Slowdowns {
    cpu: Option<Cpu>,
    disk: Option<Disk>,
    link: Option<Link>,
}

impl Slowdowns {
    /// Prepares only for the faults that may hit this kind of node, since being prepared has a small cost.
    pub fn prepare(workload: &Workload, kind: Kind, packets: OutgoingPackets) -> Result<Self> {
        let may_suffer = |wanted| workload.has_fault(kind, |action| action == wanted);
        Ok(Self {
            cpu: may_suffer(Action::SlowCpu).then(Cpu::default),
            disk: may_suffer(Action::SlowDisk).then(Disk::default),
            link: may_suffer(Action::SlowLink).then(|| Link::new(packets)).transpose()?,
        })
    }

    /// Starts the node's process, as [`Process::spawn`] does.
    pub fn spawn(&self, command: Command, log: &Path, piped: bool) -> Result<Process> {
        let process = match &self.disk {
            Some(disk) => disk.spawn(command, log, piped)?,
            None => Process::spawn(command, log, piped)?,
        };
        if let Some(cpu) = &self.cpu {
            cpu.attach(&process)?;
        }
        Ok(process)
    }

    pub fn begin(&mut self, fault: &Fault) -> Result<()> {
        match fault.action {
            Action::SlowCpu => prepared(&mut self.cpu)?.begin(fault.running_ms),
            Action::SlowDisk => prepared(&mut self.disk)?.begin(),
            Action::SlowLink => prepared(&mut self.link)?.begin(),
            other => bail!("{other} is not a slowdown"),
        }
    }

    /// Returns what the fault was measured to do, and fails if that was nothing.
    pub fn end(&mut self, action: Action) -> Result<String> {
        match action {
            Action::SlowCpu => prepared(&mut self.cpu)?.end(),
            Action::SlowDisk => prepared(&mut self.disk)?.end(),
            Action::SlowLink => prepared(&mut self.link)?.end(),
            other => bail!("{other} is not a slowdown"),
        }
    }
}

fn prepared<T>(means: &mut Option<T>) -> Result<&mut T> {
    means.as_mut().context("the node was not prepared for this fault")
}

/// Lets the calling thread wake on time on a busy machine. An ordinary user may not, which costs only precision.
fn raise_thread_priority() {
    let _ = rustix::process::setpriority_process(None, -15);
}

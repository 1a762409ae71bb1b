//! A program and every process that descends from it, whatever group or session they have moved to.
//!
//! The supervisor is a *subreaper*: an orphan becomes its child, so none can leave its tree.

use std::{
    fs, io,
    os::unix::process::{CommandExt, ExitStatusExt},
    path::Path,
    process::{Command, ExitStatus},
    time::Duration,
};

use rustix::process::{Pid, Signal, WaitOptions, getpid, kill_process, set_child_subreaper, wait};
use tokio::{
    signal::unix::{self, SignalKind},
    time::{Instant, timeout},
};

use super::guards::Guards;

/// A process that has become another user's, or is stuck in the kernel, may never die.
pub const KILL_WITHIN: Duration = Duration::from_secs(5);
pub const KILL_AGAIN_AFTER: Duration = Duration::from_millis(20);

pub struct Family {
    program: Option<Pid>,
    status: Option<ExitStatus>,
    exits: unix::Signal,
    guards: Option<Guards>,
}

impl Family {
    /// One that has no program yet.
    pub fn new() -> io::Result<Self> {
        set_child_subreaper(Some(getpid()))?;
        let exits = unix::signal(SignalKind::child())?;
        Ok(Self { program: None, status: None, exits, guards: Guards::start()? })
    }

    pub fn start(&mut self, program: &mut Command) -> io::Result<()> {
        match &self.guards {
            Some(guards) => guards.cover(program),
            // Or a signal to its own group would reach the supervisor.
            None => _ = program.process_group(0),
        }
        self.program = Some(Pid::from_child(&program.spawn()?));
        self.status = None;
        Ok(())
    }

    /// Whether its guards are alive, and nothing else is. A child that exits while the list is read stays in it, so
    /// no process can pass unseen from one parent to another.
    pub fn is_as_new(&mut self) -> bool {
        self.reap();
        let children = children_of_thread(Path::new("/proc/thread-self")).unwrap_or_default();
        let guards = Vec::from_iter(self.guards.iter().flat_map(Guards::pids));
        children.len() == guards.len() && guards.iter().all(|guard| children.contains(guard))
    }

    /// Waits for the program itself.
    pub async fn exit(&mut self) -> ExitStatus {
        loop {
            self.reap();
            if let Some(status) = self.status {
                return status;
            }
            self.exits.recv().await;
        }
    }

    /// Returns whether any process is left.
    fn reap(&mut self) -> bool {
        loop {
            match wait(WaitOptions::NOHANG) {
                Ok(Some((pid, status))) if Some(pid) == self.program => {
                    self.status.get_or_insert(ExitStatus::from_raw(status.as_raw()));
                }
                Ok(Some(_)) => {}
                Ok(None) => return true,
                Err(_) => return false,
            }
        }
    }

    pub async fn kill(&mut self) {
        let deadline = Instant::now() + KILL_WITHIN;
        while self.reap() {
            kill_trees(children(getpid()));
            if Instant::now() >= deadline {
                return;
            }
            let _ = timeout(KILL_AGAIN_AFTER, self.exits.recv()).await;
        }
    }
}

/// All are stopped first, or one could take another's death for the end of its input or of its wait, and act on that.
pub fn kill_trees(roots: Vec<Pid>) {
    let mut found = roots;
    let mut next = 0;
    while let Some(&pid) = found.get(next) {
        let _ = kill_process(pid, Signal::STOP);
        found.extend(children(pid));
        next += 1;
    }
    for pid in found {
        let _ = kill_process(pid, Signal::KILL);
    }
}

fn children(pid: Pid) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.flat_map(|thread| children_of_thread(&thread.path()).unwrap_or_default()).collect()
}

/// Takes the thread's folder in `/proc`.
pub fn children_of_thread(thread: &Path) -> io::Result<Vec<Pid>> {
    let listed = fs::read_to_string(thread.join("children"))?;
    Ok(listed.split_whitespace().filter_map(|child| Pid::from_raw(child.parse().ok()?)).collect())
}
